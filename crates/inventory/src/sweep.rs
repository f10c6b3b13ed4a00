//! Pruning the bookings and keys of retired pools, one chunk of records in a block.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::Var;
use chimera_ops::wire::Key;

use crate::book::Book;
use crate::live::Live;
use crate::market::Market;
use crate::pools::Pools;
use crate::prepare::UNKNOWN_POOL;
use crate::records::{Answer, Head, Name, Ordinal, Records, Role, head_of};
use crate::side::Side;
use crate::storage::{CHUNK_ITEMS, Chunk};

const DAY_MS: u64 = 24 * 60 * 60 * 1_000;
/// How long a key outlives its own operation, and the retirement of its last pool.
pub const RETENTION_MS: u64 = 7 * DAY_MS;
/// How long a cancellation waits for a booking that doesn't arrive, and whose pools are therefore unknown.
pub const PREEMPTION_MS: u64 = 366 * DAY_MS;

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

/// A chunk that is old enough to be pruned.
struct Old {
    number: usize,
    chunk: Chunk,
}

fn is_old(time_ms: u64, now: u64) -> bool {
    time_ms.saturating_add(RETENTION_MS) <= now
}

impl Sweep {
    pub fn due_ms(&self, records: &Records) -> Option<u64> {
        let oldest = records.full_chunks().first()?;
        Some(self.after_ms.max(oldest.time_ms.saturating_add(RETENTION_MS)))
    }

    /// The farthest that the passes up to `now` can have pruned, for a state that didn't record it.
    pub fn farthest(&self, records: &Records, now: u64) -> Pruned {
        let old = records.full_chunks().iter().take_while(|chunk| self.pruned > 0 && is_old(chunk.time_ms, now));
        let pruned = old.zip(1..).map(|(chunk, count)| Pruned { end: count * CHUNK_ITEMS, time_ms: chunk.time_ms });
        pruned.last().unwrap_or_default()
    }

    fn step(&mut self, records: &Records, now: u64) -> Option<Old> {
        self.due_ms(records).filter(|&due| due <= now)?;
        let (chunks, number) = (records.full_chunks(), self.chunk as usize);
        if !chunks.get(number).is_some_and(|chunk| is_old(chunk.time_ms, now)) {
            (self.chunk, self.after_ms) = (0, now.saturating_add(DAY_MS));
            return None;
        }
        self.chunk += 1 + chunks[number + 1..].iter().take_while(|chunk| chunk.count == 0).count() as u64;
        Some(Old { number, chunk: records.load_chunk(number) })
    }

    fn prune(&mut self, records: &mut Records, old: &Old, kept: &[bool], so_far: &mut Pruned) {
        let mut gone = (0..kept.len()).filter(|&slot| !kept[slot] && !old.chunk.get(slot).is_empty());
        if let Some(last) = gone.next_back() {
            self.pruned += 1 + gone.count() as u64;
            so_far.reach(records, old.first() + last as u64);
            records.replace_chunk(old.number, old.chunk.retaining(kept));
        }
    }
}

impl Old {
    fn first(&self) -> Ordinal {
        self.number as u64 * CHUNK_ITEMS
    }

    /// Which records stay. `keep` is also told that of the records before this one.
    fn sift(&self, mut keep: impl FnMut(Ordinal, Head, &[bool]) -> bool) -> Vec<bool> {
        let mut kept = Vec::new();
        for (slot, ordinal) in (0..self.chunk.count()).zip(self.first()..) {
            kept.push(head_of(self.chunk.get(slot)).is_some_and(|head| keep(ordinal, head, &kept)));
        }
        kept
    }
}

/// Whether all the pools that an answer names have long been retired. One that didn't exist may be on sale by now.
fn is_past<'a>(answer: &Answer, pools: impl Fn(u8) -> &'a Pools, now: u64) -> bool {
    let mut named = answer.holds.iter().map(|held| (held.ledger, held.pool)).chain(answer.others.iter().copied());
    named.all(|(ledger, pool)| {
        pool.0 != u64::from(UNKNOWN_POOL)
            && pools(ledger).retired_ms(pool.0 as u32).is_some_and(|time_ms| is_old(time_ms, now))
    })
}

impl Side {
    /// Takes one step of a pass over the operator's keys.
    pub fn sweep(&mut self, now: u64) {
        let Some(old) = self.summary.sweep.step(&self.keys, now) else { return };
        // Anybody can send an old batch again, so a change of accounts, keys or validators must never be forgotten.
        let is_past = |answer: Answer| !answer.others.is_empty() && is_past(&answer, |_| &self.pools, now);
        let kept = old.sift(|ordinal, _, _| !self.keys.answer(ordinal).is_some_and(is_past));
        self.summary.sweep.prune(&mut self.keys, &old, &kept, &mut self.summary.v2.pruned);
    }
}

impl Market<'_> {
    /// Takes one step of a pass over the accounts' records.
    pub fn sweep(&mut self) {
        let now = self.book.summary.time_ms;
        let Some(old) = self.book.summary.sweep.step(&self.book.records, now) else { return };
        let kept = old.sift(|ordinal, head, kept| {
            let stays = self.stays(&old, ordinal, &head, kept);
            if !stays && self.book.records.answer(ordinal).is_some_and(|answer| answer.time_ms.0 > 0) {
                let bytes = old.chunk.get((ordinal - old.first()) as usize).len();
                self.book.summary.usage_mut(head.name.account).remove(bytes);
            }
            stays
        });
        let Book { summary, records, .. } = &mut *self.book;
        summary.sweep.prune(records, &old, &kept, &mut summary.v2.pruned);
    }

    /// `kept` says which of the chunk's earlier records stay.
    fn stays(&mut self, old: &Old, ordinal: Ordinal, head: &Head, kept: &[bool]) -> bool {
        let (records, now) = (&self.book.records, self.book.summary.time_ms);
        let remains = |booking: Var| match booking.0.checked_sub(old.first()) {
            Some(slot) => kept.get(slot as usize).copied().unwrap_or(true),
            None => records.head(booking.0).is_some(),
        };
        let may_arrive = now < old.chunk.time_ms().saturating_add(PREEMPTION_MS);
        match head.role {
            Role::Booking => !self.write_off(ordinal, head),
            Role::Amendment(Some(booking)) | Role::Status(_, booking) | Role::Legs(booking, _) => remains(booking),
            Role::Link(link) => remains(link.original) && remains(link.replacement),
            // It stays for as long as the booking that it came before. One of 0.1.0 doesn't say which that was.
            Role::Amendment(None) if self.book.summary.rules.records_pruning() => {
                let name = |key: Box<Key>| Name { account: head.name.account, key: *key };
                let awaited = records.answer(ordinal).and_then(|answer| answer.trailer.awaited).map(name);
                may_arrive || awaited.is_none_or(|name| records.find(&name, Ordinal::MAX).booking(records).is_some())
            }
            Role::Amendment(None) | Role::Business | Role::Release(_) => false,
            // Once the booking has arrived, its own record has the refusal.
            Role::Preempted => may_arrive && records.find(&head.name, Ordinal::MAX).booking(records).is_none(),
        }
    }

    /// Says whether a booking can go, and if so stops counting its units against its account.
    fn write_off(&mut self, ordinal: Ordinal, head: &Head) -> bool {
        let (records, now) = (&self.book.records, self.book.summary.time_ms);
        if !records.answer(ordinal).is_some_and(|answer| is_past(&answer, |ledger| self.pools(ledger), now)) {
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
