//! Pruning the bookings and keys of retired pools, in daily passes over the old records, a few of them in a block.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::Var;
use chimera_ops::wire::Key;
use chimera_types::{Height, LedgerId, Rules};

use crate::book::Book;
use crate::live::Live;
use crate::market::Market;
use crate::pools::Pools;
use crate::prepare::UNKNOWN_POOL;
use crate::pruned::PAGE_POOLS;
use crate::records::{Answer, Head, Name, Ordinal, Records, Role};
use crate::side::Side;
use crate::storage::CHUNK_ITEMS;

const DAY_MS: u64 = 24 * 60 * 60 * 1_000;
/// How long a key outlives its own operation, and the retirement of its last pool.
pub const RETENTION_MS: u64 = 7 * DAY_MS;
/// How long a cancellation waits for a booking that doesn't arrive, and whose pools are therefore unknown.
pub const PREEMPTION_MS: u64 = 366 * DAY_MS;
/// Between two steps of a pass, so that few blocks have one.
pub const STEP_GAP_MS: u64 = 50;

/// How far the passes over some records have come. They are a day apart.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Sweep {
    /// The next chunk to look at, and when.
    chunk: u64,
    after_ms: u64,
    pub pruned: u64,
}

/// How far pruning has gone. No record from `end` on is missing, and none that was made after `time_ms`.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Pruned {
    pub end: Ordinal,
    pub time_ms: u64,
}

impl Pruned {
    /// The record must be in a full chunk.
    fn reach(&mut self, records: &Records, ordinal: Ordinal) {
        self.end = self.end.max(ordinal + 1);
        self.time_ms = self.time_ms.max(records.filled_ms(ordinal).unwrap_or(0));
    }
}

/// How much of a pass one block takes on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Pace {
    /// Little, since somebody waits for the block.
    Busy,
    Idle,
}

impl Pace {
    pub fn records(self) -> u64 {
        if self == Pace::Busy { 256 } else { 2_048 }
    }

    pub fn pages(self) -> u32 {
        if self == Pace::Busy { 2 } else { 64 }
    }
}

/// What a pass has found out about the pools that its records hold units of.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Findings {
    /// They are complete for the pools that were retired before this time.
    pub before_ms: u64,
    /// The pages of those pools.
    pages: Arc<BTreeSet<(LedgerId, u32)>>,
    pub ended_ms: u64,
    pub height: Height,
}

impl Findings {
    pub fn holds(&self, ledger: LedgerId, page: u32) -> bool {
        self.pages.contains(&(ledger, page))
    }
}

/// The part of a [`Sweep`] that rules 2 have added.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Pass {
    /// Where it goes on in the sweep's chunk.
    slot: u64,
    /// Those of the pass under way, if there is one, and of the last.
    current: Option<Findings>,
    last: Findings,
    /// Every record that no pass has come to was made at this time or later.
    reached_ms: u64,
    /// How many records there were at the last look, and when that was.
    seen: Ordinal,
    seen_ms: u64,
    /// The open chunk's records were all made between these times.
    opened_after_ms: u64,
    appended_ms: u64,
}

impl Pass {
    pub fn findings(&self) -> &Findings {
        &self.last
    }

    /// Must see the records before and after each joint block.
    pub fn note(&mut self, records: &Records, now: u64) {
        if self.seen.div_ceil(CHUNK_ITEMS) != records.len().div_ceil(CHUNK_ITEMS) {
            self.opened_after_ms = self.seen_ms;
        }
        if self.seen != records.len() {
            self.appended_ms = now;
        }
        (self.seen, self.seen_ms) = (records.len(), now);
    }

    /// Only full chunks are pruned, and on a quiet partition one would take years to fill.
    /// Returns how many empty records that took.
    fn begin(&mut self, records: &mut Records, now: u64) -> u64 {
        let mut padding = 0;
        if is_old(self.opened_after_ms, now) {
            padding = records.len().next_multiple_of(CHUNK_ITEMS) - records.len();
            records.close_chunk(self.appended_ms);
            self.seen = records.len();
        }
        self.current = Some(Findings { before_ms: now.saturating_sub(RETENTION_MS), ..Findings::default() });
        padding
    }

    fn end(&mut self, records: &Records, next_chunk: usize, (height, now): (Height, u64)) {
        let is_whole = next_chunk >= records.full_chunks().len();
        let unseen_ms = match (is_whole, records.len().is_multiple_of(CHUNK_ITEMS)) {
            (true, true) => now,
            (true, false) => self.opened_after_ms,
            (false, _) => self.reached_ms,
        };
        let found = self.current.take().unwrap_or_default();
        self.last = Findings { before_ms: found.before_ms.min(unseen_ms), ended_ms: now, height, ..found };
    }

    /// Notes the long retired pools that a record which stays has units of.
    fn keep<'a>(&mut self, answer: &Answer, pools: impl Fn(u8) -> &'a Pools, now: u64) {
        let Some(found) = &mut self.current else { return };
        for held in answer.holds.iter().filter(|held| is_long_retired(pools(held.ledger), held.pool, now)) {
            let page = (held.ledger, held.pool.0 as u32 / PAGE_POOLS);
            if !found.pages.contains(&page) {
                Arc::make_mut(&mut found.pages).insert(page);
            }
        }
    }
}

/// The block in which a pass takes a step.
#[derive(Clone, Copy)]
pub struct Turn {
    pub rules: Rules,
    pub height: Height,
    pub now: u64,
    pub pace: Pace,
    /// Whether any pool that the records can name has been retired.
    pub has_retired: bool,
}

/// Records of one chunk that are old enough to be pruned.
struct Old {
    ordinals: Range<Ordinal>,
    filled_ms: u64,
}

fn is_old(time_ms: u64, now: u64) -> bool {
    time_ms.saturating_add(RETENTION_MS) <= now
}

fn is_long_retired(pools: &Pools, pool: Var, now: u64) -> bool {
    pool.0 != u64::from(UNKNOWN_POOL) && pools.retired_ms(pool.0 as u32).is_some_and(|time_ms| is_old(time_ms, now))
}

impl Sweep {
    pub fn due_ms(&self, records: &Records, has_retired: bool) -> Option<u64> {
        let oldest = records.full_chunks().first().map(|oldest| oldest.time_ms.saturating_add(RETENTION_MS));
        has_retired.then_some(0).or(oldest).map(|due_ms| self.after_ms.max(due_ms))
    }

    /// The farthest that the passes up to `now` can have pruned, for a state that didn't record it.
    pub fn farthest(&self, records: &Records, now: u64) -> Pruned {
        let old = records.full_chunks().iter().take_while(|chunk| self.pruned > 0 && is_old(chunk.time_ms, now));
        let pruned = old.zip(1..).map(|(chunk, count)| Pruned { end: count * CHUNK_ITEMS, time_ms: chunk.time_ms });
        pruned.last().unwrap_or_default()
    }

    fn step(&mut self, pass: &mut Pass, records: &mut Records, turn: Turn) -> Option<Old> {
        let (now, is_paced) = (turn.now, turn.rules.prunes_pools());
        is_paced.then(|| pass.note(records, now));
        self.due_ms(records, turn.has_retired && is_paced).filter(|&due| due <= now)?;
        if is_paced && pass.current.is_none() {
            // A pass under older rules has noted no pools.
            self.chunk = 0;
            if let padding @ 1.. = pass.begin(records, now) {
                // A mirror prunes only chunks that were full before the block.
                self.pruned += padding;
                return None;
            }
        }
        let chunks = records.full_chunks();
        let empty_from = |first: usize| chunks.iter().skip(first).take_while(|chunk| chunk.count == 0).count();
        let number = self.chunk as usize + if is_paced { empty_from(self.chunk as usize) } else { 0 };
        let Some(chunk) = chunks.get(number).filter(|chunk| is_old(chunk.time_ms, now)) else {
            (self.chunk, self.after_ms) = (0, now.saturating_add(DAY_MS));
            is_paced.then(|| pass.end(records, number, (turn.height, now)));
            return None;
        };
        let (first, count, start) = (number as u64 * CHUNK_ITEMS, chunk.count as u64, pass.slot);
        let mut end = start;
        // The padding of a chunk that was closed early costs next to nothing.
        let mut left = if is_paced { turn.pace.records() } else { CHUNK_ITEMS };
        while end < count && left > 0 {
            left -= u64::from(!is_paced || !records.raw(first + end).is_empty());
            end += 1;
        }
        (self.chunk, pass.slot) =
            if end < count { (number as u64, end) } else { ((number + 1 + empty_from(number + 1)) as u64, 0) };
        if is_paced {
            self.after_ms = now + STEP_GAP_MS;
            pass.reached_ms = pass.reached_ms.max(if end < count { 0 } else { chunk.time_ms });
        }
        Some(Old { ordinals: first + start..first + end, filled_ms: chunk.time_ms })
    }

    /// Returns whether any record went.
    fn prune(&mut self, records: &mut Records, gone: &[Ordinal], so_far: &mut Pruned) -> bool {
        let Some(&last) = gone.last() else { return false };
        self.pruned += gone.len() as u64;
        so_far.reach(records, last);
        records.prune((last / CHUNK_ITEMS) as usize, gone.iter().copied());
        true
    }
}

/// Whether all the pools that an answer names have long been retired. One that didn't exist may be on sale by now.
fn is_past<'a>(answer: &Answer, pools: impl Fn(u8) -> &'a Pools, now: u64) -> bool {
    let mut named = answer.holds.iter().map(|held| (held.ledger, held.pool)).chain(answer.others.iter().copied());
    named.all(|(ledger, pool)| is_long_retired(pools(ledger), pool, now))
}

impl Side {
    /// Takes one step of a pass over the operator's keys, and returns whether any went.
    pub fn sweep(&mut self, turn: Turn) -> bool {
        let turn = Turn { has_retired: self.has_retired(), ..turn };
        let (summary, pools, now) = (&mut self.summary, &self.pools, turn.now);
        let Some(old) = summary.sweep.step(&mut summary.v2.pass, &mut self.keys, turn) else { return false };
        let goes = |&ordinal: &Ordinal| {
            let Some(answer) = self.keys.answer(ordinal) else { return false };
            // Anybody can send an old batch again, so a change of accounts, keys or validators must never be forgotten.
            let goes = !answer.others.is_empty() && is_past(&answer, |_| pools, now);
            (!goes).then(|| summary.v2.pass.keep(&answer, |_| pools, now));
            goes
        };
        let gone: Vec<_> = old.ordinals.clone().filter(goes).collect();
        summary.sweep.prune(&mut self.keys, &gone, &mut summary.v2.pruned)
    }
}

impl Market<'_> {
    /// Takes one step of a pass over the accounts' records, and returns whether any went.
    pub fn sweep(&mut self, turn: Turn) -> bool {
        let Book { summary, records, .. } = &mut *self.book;
        let Some(old) = summary.sweep.step(&mut summary.v2.pass, records, turn) else { return false };
        let (mut pass, mut gone) = (std::mem::take(&mut summary.v2.pass), Vec::new());
        for ordinal in old.ordinals.clone() {
            let Some(head) = self.book.records.head(ordinal) else { continue };
            let answer = self.book.records.answer(ordinal);
            if self.stays(&old, &head, answer.as_deref(), &gone) {
                answer.iter().for_each(|answer| pass.keep(answer, |ledger| self.pools(ledger), turn.now));
                continue;
            }
            if answer.is_some_and(|answer| answer.time_ms.0 > 0) {
                let bytes = self.book.records.raw(ordinal).len();
                self.book.summary.usage_mut(head.name.account).remove(bytes);
            }
            gone.push(ordinal);
        }
        let Book { summary, records, .. } = &mut *self.book;
        summary.v2.pass = pass;
        summary.sweep.prune(records, &gone, &mut summary.v2.pruned)
    }

    /// `gone` has the earlier records of this step that go.
    fn stays(&mut self, old: &Old, head: &Head, answer: Option<&Answer>, gone: &[Ordinal]) -> bool {
        let (records, now) = (&self.book.records, self.book.summary.time_ms);
        let remains = |booking: Var| gone.binary_search(&booking.0).is_err() && records.head(booking.0).is_some();
        let may_arrive = now < old.filled_ms.saturating_add(PREEMPTION_MS);
        match head.role {
            Role::Booking => !answer.is_some_and(|answer| self.write_off(head, answer)),
            Role::Amendment(Some(booking)) | Role::Status(_, booking) | Role::Legs(booking, _) => remains(booking),
            Role::Link(link) => remains(link.original) && remains(link.replacement),
            // It stays for as long as the booking that it came before. One of 0.1.0 doesn't say which that was.
            Role::Amendment(None) if self.book.summary.rules.records_pruning() => {
                let name = |key: Box<Key>| Name { account: head.name.account, key: *key };
                let awaited = answer.and_then(|answer| answer.trailer.awaited.clone()).map(name);
                may_arrive || awaited.is_none_or(|name| records.find(&name, Ordinal::MAX).booking(records).is_some())
            }
            Role::Amendment(None) | Role::Business | Role::Release(_) => false,
            // Once the booking has arrived, its own record has the refusal.
            Role::Preempted => may_arrive && records.find(&head.name, Ordinal::MAX).booking(records).is_none(),
        }
    }

    /// Says whether a booking can go, and if so stops counting its units against its account.
    fn write_off(&mut self, head: &Head, answer: &Answer) -> bool {
        let (records, now) = (&self.book.records, self.book.summary.time_ms);
        if !is_past(answer, |ledger| self.pools(ledger), now) {
            return false;
        }
        // A feed can show a booking's later states only for as long as it has the booking.
        let newest =
            records.find(&head.name, Ordinal::MAX).newest.filter(|_| self.book.summary.rules.records_pruning());
        if newest.is_some_and(|newest| !records.filled_ms(newest).is_some_and(|time_ms| is_old(time_ms, now))) {
            return false;
        }
        match Live::find(records, head.name.clone(), Ordinal::MAX) {
            Ok(live) if live.hold_until.0 > 0 || self.partner(&live).is_some() => return false,
            Ok(live) => self.uncount(&live, None),
            Err(_) => {}
        }
        let Book { summary, records, .. } = &mut *self.book;
        newest.into_iter().for_each(|newest| summary.v2.pruned.reach(records, newest));
        true
    }
}
