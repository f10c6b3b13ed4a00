//! Which account has booked each unit of a capped pool. It is a part of the book, and so is voided with the bookings.
//!
//! Bookings have no index by pool. So when a pool that has bookings gets a cap, a pass goes over the records, one chunk in
//! a block, and finds out whose they are.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::Var;
use chimera_ops::{Held, Units};
use chimera_types::LEDGERS_PER_PARTITION_MAX;

use super::{Cap, Round};
use crate::Inventory;
use crate::live::Live;
use crate::market::Market;
use crate::records::Ordinal;
use crate::storage::Tree;
use crate::work::RUNS_PER_WORK;

/// Each block looks at this many pools, to forget those whose cap is gone.
const TIDIED_PER_BLOCK: usize = 16;

/// A side's position in the partition, and a pool.
type Place = (usize, u32);

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Pass {
    /// The owners are known for the caps up to this round.
    done: Round,
    /// They will be up to this one, once the records from `next` on have been read.
    begun: Round,
    next: Ordinal,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Owners {
    /// By account, the units that it was the last to book in this round. Some may have come free since.
    pools: Tree<Place, (Round, Vec<(u32, Units)>)>,
    passes: [Pass; LEDGERS_PER_PARTITION_MAX],
    next_to_tidy: Place,
}

impl Owners {
    /// Nothing while the owners of some units are unknown.
    pub(super) fn units_of(&self, place: Place, cap: &Cap, account: Option<u32>) -> Option<Units> {
        let all = self.pools.get(&place).filter(|(round, _)| *round == cap.round).map_or(&[][..], |(_, all)| all);
        let own = all.iter().find(|(owner, _)| Some(*owner) == account).map(|(_, units)| units.clone());
        (!cap.has_older_bookings || self.passes[place.0].done >= cap.round).then(|| own.unwrap_or_default())
    }
}

impl Market<'_> {
    pub(super) fn note_owner(&mut self, account: Var, held: &Held<Var>) {
        let (place, account) = ((self.slot(held.ledger), held.pool.0 as u32), account.0 as u32);
        let (side, pools) = (&mut self.sides[place.0].state, &mut self.book.summary.v2.owners.pools);
        let Some(round) = side.summary.v2.quotas.round(place.1) else { return };
        let mut all =
            pools.get(&place).filter(|(own, _)| *own == round).map(|(_, all)| all.clone()).unwrap_or_default();
        if all.iter().all(|(owner, _)| *owner != account) {
            all.push((account, Units::default()));
        }
        for (owner, units) in &mut all {
            held.units.runs().iter().for_each(|&run| units.set(run, *owner == account));
            side.pools.work += 1 + (units.runs().len() / RUNS_PER_WORK) as u64;
        }
        all.retain(|(_, units)| !units.is_empty());
        pools.insert_mut(place, (round, all));
    }

    /// At the start of a joint block: takes one step of each pass that is due.
    pub fn find_owners(&mut self) {
        for slot in 0..self.sides.len() {
            let mut pass = self.book.summary.v2.owners.passes[slot];
            let (ledger, quotas) = (self.ledgers[slot], &self.sides[slot].state.summary.v2.quotas);
            if pass.done >= quotas.round_to_scan {
                continue;
            }
            if pass.begun == pass.done {
                pass.begun = quotas.round_to_scan;
            }
            let is_sought = |held: &Held<Var>| {
                held.ledger == ledger && quotas.round(held.pool.0 as u32).is_some_and(|round| round > pass.done)
            };
            let (records, mut found) = (&self.book.records, Vec::new());
            let next = records.visit_bookings(pass.next..Ordinal::MAX, |ordinal, _, answer| {
                let live = answer.holds.iter().any(is_sought).then(|| Live::at(records, ordinal, Ordinal::MAX));
                for live in live.flatten().into_iter() {
                    found.extend(
                        live.holds()
                            .iter()
                            .filter(|held| is_sought(held))
                            .map(|held| (live.name.account, held.clone())),
                    );
                }
                true
            });
            pass =
                if next == records.len() { Pass { done: pass.begun, next: 0, ..pass } } else { Pass { next, ..pass } };
            self.book.summary.v2.owners.passes[slot] = pass;
            found.iter().for_each(|(account, held)| self.note_owner(*account, held));
        }
        self.tidy_owners();
    }

    fn tidy_owners(&mut self) {
        let Owners { pools, next_to_tidy, .. } = &mut self.book.summary.v2.owners;
        let next = pools.range(*next_to_tidy..).take(TIDIED_PER_BLOCK + 1);
        let mut next: Vec<_> = next.map(|(&place, &(round, _))| (place, round)).collect();
        *next_to_tidy = next.drain(next.len().min(TIDIED_PER_BLOCK)..).next().unwrap_or_default().0;
        for (place, round) in next {
            if self.sides[place.0].state.summary.v2.quotas.round(place.1) != Some(round) {
                pools.remove_mut(&place);
            }
        }
    }
}

impl Inventory {
    pub(crate) fn has_owners_to_find(&self) -> bool {
        let mut sides = self.sides.iter().zip(self.book.state.summary.v2.owners.passes);
        sides.any(|(side, pass)| pass.done < side.state.summary.v2.quotas.round_to_scan)
    }
}
