//! Charges bookings to the [quotas](crate::policy::quotas) of capped pools, and finds their owners.

use std::collections::BTreeMap;

use chimera_ops::codec::Var;
use chimera_ops::{Author, Held, Reason, Units};

use crate::joint::{Market, Permissions, Refusal};
use crate::policy::owners::{Owners, Pass, TIDIED_PER_BLOCK};
use crate::policy::quotas::Share;
use crate::pools::work::RUNS_PER_WORK;
use crate::records::format::Ordinal;
use crate::records::live::Live;

impl Market<'_> {
    /// Takes out of the account's quotas what a booking's `new` units are more than the `old` ones that it gives up.
    #[inline]
    pub fn draw_on_quotas(
        &mut self,
        permissions: &Permissions,
        old: &[Held<Var>],
        new: &[Held<Var>],
    ) -> Result<(), Refusal> {
        match permissions.author {
            Author::Account(name) if self.sides.iter().any(|side| side.state.summary.v2.policies.has_caps()) => {
                self.draw((name, permissions.account), old, new)
            }
            _ => Ok(()),
        }
    }

    fn draw(&mut self, (name, number): (&str, Var), old: &[Held<Var>], new: &[Held<Var>]) -> Result<(), Refusal> {
        let place = |held: &Held<Var>| (self.slot(held.ledger), held.pool.0 as u32);
        let capped = new.iter().filter(|held| self.sides[place(held).0].state.cap_of(place(held).1).is_some());
        let (capped, mut added): (Vec<_>, BTreeMap<_, (usize, u8)>) = (capped.collect(), BTreeMap::new());
        capped.iter().for_each(|held| added.entry(place(held)).or_insert((0, held.leg)).0 += held.units.len());
        for held in old {
            added.entry(place(held)).and_modify(|(count, _)| *count = count.saturating_sub(held.units.len()));
        }
        let mut shares = Vec::new();
        for ((slot, pool), (count, leg)) in added {
            let cap = self.sides[slot].state.summary.v2.quotas.caps.get(&pool);
            let share = cap.filter(|cap| cap.is_open).ok_or((Reason::Busy, None))?.share(name);
            let quota = share.quota.checked_sub(count as u32).ok_or((Reason::MaxPerAccount, Some(leg)))?;
            shares.push((slot, pool, Share { quota, ..share }));
        }
        for (slot, pool, share) in shares {
            self.sides[slot].state.summary.v2.quotas.set_share(pool, name, share);
        }
        capped.into_iter().for_each(|held| self.note_owner(number, held));
        Ok(())
    }
}

impl Market<'_> {
    pub fn note_owner(&mut self, account: Var, held: &Held<Var>) {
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
