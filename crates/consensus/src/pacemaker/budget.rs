//! Keeps a process's timeout votes within a budget, however many of its shared partitions are stuck.
//!
//! A stuck partition repeats its votes, probes and heartbeats and changes leaders for ever, at a pace that suits a few. So
//! when there are many, each runs its timers in only one of so many *slices* of time, and is *paused* in the others. It still
//! answers, votes and makes the blocks that are due. Slices go by the wall clock and their number is a power of two, so
//! processes with different budgets have one in common.
//!
//! Each ledger has a share of its own, so a partner that stalls all of its partitions slows down no other. Base chains are
//! outside the budget, and so is a partition for which a client waits.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Hash, LedgerId, PartitionId};

use crate::durations::{SLICE, SLICES_MAX};

/// So many of one ledger's partitions may be stuck at their usual pace.
const STUCK_PER_SHARE: usize = 4;

/// The number of slices of each partition that has several.
#[derive(Default)]
pub(crate) struct Budget(BTreeMap<PartitionId, u32>);

impl Budget {
    /// Takes the stuck partitions with their ledgers. Each counts against that of its ledgers which is in the most. Returns
    /// those that have fewer slices than before, and may be paused for too long.
    pub fn revise<'a>(&mut self, stuck: impl Iterator<Item = (PartitionId, &'a [LedgerId])>) -> Vec<PartitionId> {
        let stuck = Vec::from_iter(stuck.filter(|(_, ledgers)| ledgers.len() > 1));
        let memberships = count(stuck.iter().flat_map(|(_, ledgers)| ledgers.iter().copied()));
        let cause = |ledgers: &[LedgerId]| ledgers.iter().copied().max_by_key(|ledger| memberships[ledger]);
        let shares = count(stuck.iter().filter_map(|(_, ledgers)| cause(ledgers)));
        let slices = |ledgers| Some(shares[&cause(ledgers)?].div_ceil(STUCK_PER_SHARE).next_power_of_two() as u32);
        let new = stuck.iter().filter_map(|&(id, ledgers)| Some((id, slices(ledgers)?.min(SLICES_MAX))));
        let old = std::mem::replace(&mut self.0, new.filter(|&(_, slices)| slices > 1).collect());
        old.into_iter().filter(|&(id, slices)| self.slices(id) < slices).map(|(id, _)| id).collect()
    }

    pub fn slices(&self, id: PartitionId) -> u32 {
        self.0.get(&id).copied().unwrap_or(1)
    }
}

/// How long it is until a partition's next slice, unless it has the present one.
pub(crate) fn pause(id: PartitionId, slices: u32, wall_ms: u64) -> Option<Duration> {
    let (slice_ms, own) = (SLICE.as_millis() as u64, || u64::from(Hash::of("chimera/6/slice", &id).0[0]));
    let ahead = (slices > 1).then(|| own().wrapping_sub(wall_ms / slice_ms) % u64::from(slices))?;
    (ahead > 0).then(|| Duration::from_millis(ahead * slice_ms - wall_ms % slice_ms))
}

fn count(ledgers: impl Iterator<Item = LedgerId>) -> BTreeMap<LedgerId, usize> {
    let mut counts = BTreeMap::new();
    ledgers.for_each(|ledger| *counts.entry(ledger).or_default() += 1);
    counts
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_partner_that_stalls_all_of_its_partitions_pauses_no_other_and_no_base_chain() {
        let mut stuck = Vec::from_iter([1, 2].repeat(500).into_iter().map(|other| vec![other, 9]));
        stuck.extend([vec![1, 2], vec![9]]);
        let (mut budget, id) = (Budget::default(), |place: usize| PartitionId::listed(place as u16));
        let from =
            |first: usize| stuck.iter().enumerate().skip(first).map(|(place, ledgers)| (id(place), &ledgers[..]));
        assert!(budget.revise(from(0)).is_empty());
        assert_eq!([0, 1_000, 1_001].map(|place| budget.slices(id(place))), [SLICES_MAX, 1, 1]);
        assert_eq!(budget.revise(from(992)).len(), 1_000);
        assert_eq!([0, 999].map(|place| budget.slices(id(place))), [1, 2]);
    }

    #[test]
    fn a_pause_ends_in_a_slice_that_every_smaller_budget_has_too() {
        for (id, wall_ms) in (0..100).map(|number| (PartitionId::listed(number), 1_000_003 * u64::from(number))) {
            let wait = pause(id, SLICES_MAX, wall_ms).unwrap_or_default();
            assert!(wait < SLICE * SLICES_MAX);
            let end_ms = wall_ms + wait.as_millis() as u64;
            assert_eq!([1, 2, 16, SLICES_MAX].map(|slices| pause(id, slices, end_ms)), [None; 4]);
        }
    }
}
