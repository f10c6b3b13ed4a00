//! How long records and retired pools are kept, and where the passes stand that prune them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::Held;
use chimera_ops::codec::Var;
use chimera_types::{Height, LedgerId, Rules};

use crate::pools::Pools;
use crate::pools::change::UNKNOWN_POOL;
use crate::pools::pruned::PAGE_POOLS;
use crate::records::Records;
use crate::records::format::{Ordinal, Pruned};
use crate::storage::CHUNK_ITEMS;

/// The blocks that follow the last pruning: how long after the one before each comes, and whether it has a snapshot.
/// A shared partition writes a snapshot only once a later block has settled it, which one that follows at once may not.
const AFTERMATH: [(u64, bool); 4] = [(500, true), (1_000, false), (60_000, true), (1_000, false)];
const DAY_MS: u64 = 24 * 60 * 60 * 1_000;
/// How long a key outlives its own operation, and the retirement of its last pool.
pub const RETENTION_MS: u64 = 7 * DAY_MS;
/// For this long after its date a batch counts although keys were pruned since, or none would get through during a pass.
pub const BATCH_LIFE_MS: u64 = 10 * 60_000;
/// How long a cancellation waits for a booking that doesn't arrive, and whose pools are therefore unknown.
pub const PREEMPTION_MS: u64 = 366 * DAY_MS;
/// Between two steps of a pass, so that few blocks have one.
pub const STEP_GAP_MS: u64 = 50;

/// How far the look over a side's pages has come. It follows each pass over the records.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Clearing {
    pub page: u32,
    /// When the last pass ended that it had the findings of from its start.
    pub informed_ms: u64,
    pub after_ms: u64,
}

/// Pruned data leaves the disk when it is in neither of the last two snapshots. A quiet partition would make none.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct OwedSnapshots {
    /// How many of those blocks are still to come.
    count: u8,
    since_ms: u64,
}

impl OwedSnapshots {
    pub fn after_pruning(now_ms: u64) -> OwedSnapshots {
        OwedSnapshots { count: AFTERMATH.len() as u8, since_ms: now_ms }
    }

    pub fn due_ms(&self) -> Option<u64> {
        self.next().map(|(gap_ms, _)| self.since_ms.saturating_add(gap_ms))
    }

    fn next(&self) -> Option<(u64, bool)> {
        AFTERMATH.get(AFTERMATH.len().checked_sub(self.count.into())?).copied()
    }

    /// Whether one is due now, which then counts as made.
    pub fn take(&mut self, now_ms: u64) -> bool {
        let Some((_, has_snapshot)) = self.next().filter(|_| self.due_ms() <= Some(now_ms)) else { return false };
        *self = OwedSnapshots { count: self.count - 1, since_ms: now_ms };
        has_snapshot
    }
}

/// How far the passes over some records have come. They are a day apart.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Sweep {
    /// The next chunk to look at, and when.
    chunk: u64,
    after_ms: u64,
    pub pruned: u64,
}

impl Pruned {
    /// The record must be in a full chunk.
    pub fn reach(&mut self, records: &Records, ordinal: Ordinal) {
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
    pub fn keep<'a>(&mut self, holds: &[Held<Var>], pools: impl Fn(u8) -> &'a Pools, now: u64) {
        let Some(found) = &mut self.current else { return };
        for held in holds.iter().filter(|held| is_long_retired(pools(held.ledger), held.pool, now)) {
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
pub struct Old {
    pub ordinals: Range<Ordinal>,
    pub filled_ms: u64,
}

pub fn is_old(time_ms: u64, now: u64) -> bool {
    time_ms.saturating_add(RETENTION_MS) <= now
}

pub fn is_long_retired(pools: &Pools, pool: Var, now: u64) -> bool {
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

    pub fn step(&mut self, pass: &mut Pass, records: &mut Records, turn: Turn) -> Option<Old> {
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
    pub fn prune(&mut self, records: &mut Records, gone: &[Ordinal], so_far: &mut Pruned) -> bool {
        let Some(&last) = gone.last() else { return false };
        self.pruned += gone.len() as u64;
        so_far.reach(records, last);
        records.prune((last / CHUNK_ITEMS) as usize, gone.iter().copied());
        true
    }
}
