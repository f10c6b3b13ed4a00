//! The index from pools to the records that have given some booking their units.
//!
//! Each full chunk has its own, which the thread that writes its first snapshot makes. So a booking pays nothing for it, and
//! no block has to undo it. It says nothing of what has become of a booking since. See journal/amending.md.

use std::collections::BTreeSet;
use std::ops::Range;

use borsh::BorshDeserialize;
use chimera_ops::Held;
use chimera_ops::codec::Var;
use chimera_types::LedgerId;

use crate::records::Records;
use crate::records::amended::Amended;
use crate::records::format::{Answer, Head, Ordinal, Role};
use crate::storage::{CHUNK_ITEMS, Chunk, GROUP_ITEMS, Postings};

/// What a search costs, in the pools that a block may release. The first is for a chunk that has no index yet.
const CHUNK_COST: usize = 4_096;
/// Records are fetched in groups, so the neighbours of one that was visited are nearly free.
const GROUP_COST: usize = 8;
const LOOKUPS_PER_COST: usize = 2;

fn key(ledger: LedgerId, pool: u64) -> u64 {
    u64::from(ledger) << u32::BITS | pool & u64::from(u32::MAX)
}

/// The head of a record that gives a booking units, which it leaves in `buffer`.
pub fn read_holds(record: &[u8], buffer: &mut Answer) -> Option<Head> {
    let mut rest = record;
    let head = Head::deserialize(&mut rest).ok()?;
    match head.role {
        Role::Booking => buffer.read_over(rest).ok()?,
        Role::Amended(_) => buffer.holds = Amended::read(record)?.holds.into_iter().collect(),
        _ => return None,
    }
    Some(head)
}

pub(super) fn postings_of(chunk: &Chunk) -> Postings {
    let (mut pairs, mut answer) = (Vec::new(), Answer::default());
    for slot in (0..chunk.count()).filter(|&slot| !chunk.get(slot).is_empty()) {
        if read_holds(chunk.get(slot), &mut answer).is_some() {
            pairs.extend(answer.holds.iter().map(|held| (key(held.ledger, held.pool.0), slot)));
        }
    }
    pairs.into_iter().collect()
}

/// A look for the bookings of some pools, which ends once it has spent its budget.
pub struct Search<'a> {
    pub ledger: LedgerId,
    pub pools: &'a BTreeSet<u32>,
    pub budget: usize,
    /// Chunks count as having their index up to this record. Otherwise the cost is that at this replica, which others don't share.
    pub indexed: Option<Ordinal>,
}

impl Records {
    /// Shows `visit` each record of `range` that has one of the pools, with its own ordinal and that of its booking. It returns
    /// what that has cost, or nothing if it has had enough. This returns where to go on.
    pub fn visit_pools(
        &self,
        range: Range<Ordinal>,
        search: &mut Search,
        mut visit: impl FnMut((Ordinal, Ordinal), &Head, &[Held<Var>]) -> Option<usize>,
    ) -> Ordinal {
        let (mut next, end, mut answer) = (range.start, range.end.min(self.len()), Answer::default());
        while next < end && search.budget > 0 {
            let stop = end.min((next / CHUNK_ITEMS + 1) * CHUNK_ITEMS);
            let (ordinals, cost) = self.look_up(next..stop, search);
            search.budget = search.budget.saturating_sub(cost);
            ordinals.iter().take(search.budget / GROUP_COST).for_each(|&ordinal| self.chunks.read_ahead(ordinal));
            let mut group = None;
            for ordinal in ordinals {
                let own = Some(ordinal / GROUP_ITEMS as u64);
                let fetching = if std::mem::replace(&mut group, own) == own { 0 } else { GROUP_COST };
                let Some(head) = read_holds(&self.raw(ordinal), &mut answer) else { continue };
                let booking = if let Role::Amended(booking) = head.role { booking.0 } else { ordinal };
                let cost = visit((ordinal, booking), &head, &answer.holds);
                search.budget = cost.map_or(0, |cost| search.budget.saturating_sub(fetching + cost.max(1)));
                if search.budget == 0 {
                    return ordinal + 1;
                }
            }
            next = stop;
        }
        next
    }

    /// Those of some records in one chunk that have one of the pools, and the cost of finding them.
    fn look_up(&self, range: Range<Ordinal>, Search { ledger, pools, indexed, .. }: &Search) -> (Vec<Ordinal>, usize) {
        let (number, mut found) = (range.start / CHUNK_ITEMS, Vec::new());
        let Some(full) = self.full_chunks().get(number as usize) else {
            let is_sought = |held: &Held<Var>| held.ledger == *ledger && pools.contains(&(held.pool.0 as u32));
            let mut answer = Answer::default();
            self.for_each_raw(range.clone(), |ordinal, record| {
                let has_one = read_holds(record, &mut answer).is_some() && answer.holds.iter().any(is_sought);
                found.extend(has_one.then_some(ordinal));
            });
            return (found, (range.end - range.start) as usize * CHUNK_COST / CHUNK_ITEMS as usize);
        };
        if full.count == 0 {
            return (found, 0);
        }
        // A search that goes on within a chunk has had its index made.
        let is_paid_for = |indexed| (number + 1) * CHUNK_ITEMS <= indexed || range.start > number * CHUNK_ITEMS;
        let is_ready = indexed.map_or(full.has_postings(), is_paid_for);
        let postings = self.chunks.postings(number as usize);
        let slots = pools.iter().flat_map(|&pool| postings.slots(key(*ledger, pool.into())));
        found.extend(slots.map(|slot| number * CHUNK_ITEMS + slot as u64).filter(|ordinal| range.contains(ordinal)));
        found.sort_unstable();
        found.dedup();
        (found, pools.len().div_ceil(LOOKUPS_PER_COST) + if is_ready { 0 } else { CHUNK_COST })
    }
}
