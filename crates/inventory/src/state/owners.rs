//! The pass that finds the [owners](crate::policy::owners) of units which were booked before their pool got its cap.

use std::collections::BTreeMap;

use chimera_ops::codec::Var;
use chimera_ops::{Held, Run, Units};

use crate::policy::owners::{Owners, Pass};
use crate::records::Records;
use crate::records::format::Ordinal;
use crate::records::live::Live;
use crate::state::book::Book;
use crate::state::side::Side;
use crate::state::track::Track;

/// A step ends once the bookings that it has read have this many runs of units.
const RUNS_PER_STEP: usize = 50_000;

impl Side {
    /// Takes one step of a pass, and returns whether one was due. `slot` is the side's place in the book.
    pub fn find_owners(&self, owners: &mut Owners, slot: usize, records: &Records) -> bool {
        let (mut pass, quotas) = (owners.passes[slot], &self.summary.v2.quotas);
        if !self.seeks_owners(owners, slot) {
            return false;
        } else if self.summary.restoring.is_some() {
            return true;
        }
        if pass.begun == pass.done {
            pass.begun = quotas.round_to_scan;
        }
        let is_sought = |held: &&Held<Var>| {
            held.ledger == self.ledger && quotas.round(held.pool.0 as u32).is_some_and(|round| round > pass.done)
        };
        // By pool, with the accounts in the order of their first bookings.
        let (mut found, mut runs) = (BTreeMap::<u32, Vec<(u32, Vec<Run>)>>::new(), 0);
        let next = records.visit_bookings(pass.next..Ordinal::MAX, |ordinal, head, answer| {
            let is_touched = answer.holds.iter().any(|held| is_sought(&held));
            let (live, account) = (is_touched.then(|| Live::at(records, ordinal, Ordinal::MAX)), head.name.account);
            for held in live.iter().flatten().flat_map(Live::holds).filter(is_sought) {
                entry(found.entry(held.pool.0 as u32).or_default(), account.0 as u32).extend(held.units.runs());
            }
            runs += answer.holds.iter().map(|held| held.units.runs().len()).sum::<usize>();
            runs < RUNS_PER_STEP || !self.summary.rules.finds_owners_in_steps()
        });
        owners.passes[slot] =
            if next == records.len() { Pass { done: pass.begun, next: 0, ..pass } } else { Pass { next, ..pass } };
        for (pool, accounts) in found {
            let round = quotas.round(pool).unwrap_or_default();
            let mut all = owners.all((slot, pool), round).to_vec();
            // These bookings stand, so nobody else has booked their units since.
            for (account, runs) in accounts {
                let own = entry(&mut all, account);
                *own = own.union(&Units::from_iter(runs));
            }
            owners.pools.insert_mut((slot, pool), (round, all));
        }
        true
    }

    pub fn seeks_owners(&self, owners: &Owners, slot: usize) -> bool {
        owners.passes[slot].done < self.summary.v2.quotas.round_to_scan
    }

    /// At the start of a solo block, which can't change the book: goes on with a pass on a copy of the owners.
    pub fn find_owners_alone(&mut self, book: &mut Track<Book>, slot: usize) -> Result<(), String> {
        const LACKING: &str = "the last joint block of a solo block's chain is unknown";
        let joint = &book.mark(&self.summary.book).ok_or(LACKING)?.summary.v2.owners;
        let known = self.summary.solo_owners.as_ref().unwrap_or(joint);
        if self.seeks_owners(known, slot) {
            let mut owners = known.clone();
            book.seek(self.summary.book).then_some(()).ok_or(LACKING)?;
            self.find_owners(&mut owners, slot, &book.state.records);
            self.summary.solo_owners = Some(owners);
        }
        Ok(())
    }
}

fn entry<T: Default>(all: &mut Vec<(u32, T)>, account: u32) -> &mut T {
    let at = all.iter().position(|(own, _)| *own == account).unwrap_or_else(|| {
        all.push((account, T::default()));
        all.len() - 1
    });
    &mut all[at].1
}
