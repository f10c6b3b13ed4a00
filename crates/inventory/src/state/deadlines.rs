//! When each held unit stops reading as booked. A mirror lacks others' holds, so it is told this unit by unit. A validator
//! keeps the same, so that no snapshot or read has to go through the holds' records.

use std::sync::Arc;

use chimera_ops::Units;
use chimera_types::LedgerId;

use crate::policy::expiry::STEP_MS;

const STACKS: usize = 32;

/// A ledger, a pool and a unit, in one number that sorts like them.
type Unit = u64;

/// A deadline in steps of [`STEP_MS`], or 0 for none.
pub type Step = u64;

/// In order of unit, so that nothing shows which were booked together.
///
/// It is encoded as the latest step, and then as bytes: for each unit its distance from the last, and 0 or else one more
/// than its step's distance from the latest.
#[derive(Default)]
pub struct Changes(pub Vec<(Unit, Step)>);

/// Every block keeps a copy, so each adds a layer of changes to those that it shares with its parent. A persistent tree
/// took ten times as long. The pools are divided among several stacks, so that no block has very large layers to merge.
#[derive(Clone, Default)]
pub struct Deadlines(Option<Arc<[Stack; STACKS]>>);

type Stack = Option<Arc<Layer>>;

/// It has at most about half as many changes as the one below, which it overrides.
struct Layer {
    changes: Vec<(Unit, Step)>,
    below: Stack,
}

pub fn unit_of(ledger: LedgerId, pool: u32, unit: u16) -> Unit {
    u64::from(ledger) << 48 | u64::from(pool) << 16 | u64::from(unit)
}

fn stack_of(unit: Unit) -> usize {
    (unit >> 16) as usize % STACKS
}

/// Sorts changes, and leaves only the last of each unit. Parts that are in order already are only merged.
pub fn keep_last(changes: &mut Vec<(Unit, Step)>) {
    changes.sort_by_key(|&(unit, _)| unit);
    changes.dedup_by(|later, kept| (later.0 == kept.0).then(|| *kept = *later).is_some());
}

impl Deadlines {
    pub fn apply(&mut self, changes: &Changes) {
        if changes.0.is_empty() {
            return;
        }
        let mut shares = [const { Vec::new() }; STACKS];
        changes.0.iter().for_each(|&change| shares[stack_of(change.0)].push(change));
        let stacks = Arc::make_mut(self.0.get_or_insert_default());
        // Each has its own ratio, from 1.5 to 3. Stacks grow alike, and would otherwise merge their largest layers in one block.
        let ratios = (3 * STACKS..).step_by(3);
        for ((stack, ratio), mut changes) in
            stacks.iter_mut().zip(ratios).zip(shares).filter(|(_, changes)| !changes.is_empty())
        {
            let mut below = stack.take();
            while let Some(layer) = below.take_if(|layer| 2 * STACKS * layer.changes.len() <= ratio * changes.len()) {
                (changes, below) = ([&layer.changes[..], &changes].concat(), layer.below.clone());
                keep_last(&mut changes);
            }
            if below.is_none() {
                changes.retain(|&(_, step)| step > 0);
            }
            *stack = Some(Arc::new(Layer { changes, below }));
        }
    }

    /// The deadlines of the units from `first` to `last` in some stacks.
    fn among(stacks: &[Stack], first: Unit, last: Unit) -> Vec<(Unit, Step)> {
        let mut found = Vec::new();
        for layer in stacks.iter().flat_map(|top| std::iter::successors(top.as_deref(), |layer| layer.below.as_deref()))
        {
            let rest = &layer.changes[layer.changes.partition_point(|&(unit, _)| unit < first)..];
            found.extend(rest.iter().take_while(|&&(unit, _)| unit <= last));
        }
        found.sort_by_key(|&(unit, _)| unit);
        found.dedup_by_key(|&mut (unit, _)| unit);
        found.retain(|&(_, step)| step > 0);
        found
    }

    pub fn all(&self) -> Changes {
        Changes(self.0.as_ref().map_or_else(Vec::new, |stacks| Deadlines::among(&stacks[..], 0, Unit::MAX)))
    }

    /// The units of a pool whose holds have run out by a time, which is a whole number of steps.
    pub fn overdue(&self, ledger: LedgerId, pool: u32, until_ms: u64) -> Units {
        let [first, last] = [0, u16::MAX].map(|unit| unit_of(ledger, pool, unit));
        let held = self.0.iter().flat_map(|stacks| Deadlines::among(&stacks[stack_of(first)..][..1], first, last));
        held.filter(|&(_, step)| step <= until_ms / STEP_MS).map(|(unit, _)| unit as u16).collect()
    }
}
