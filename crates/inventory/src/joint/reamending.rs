//! Restores the [amendments](crate::joint::amending) of lost blocks.
//!
//! Stories come in the order of their bookings, so a leg's new units may still be another kept booking's, and two may even have
//! swapped theirs. Such a leg gives up its old units at once, and takes the new ones in a second story. So does one that an
//! older order to revoke would otherwise find there, since it may have moved in after that.

use chimera_ops::codec::Var;
use chimera_ops::{BookingState, Held};

use crate::joint::Market;
use crate::policy::restoring::{End, Story};
use crate::pools::change::Change;
use crate::records::amended::{AMENDMENTS_MAX, Amended};
use crate::records::format::{Ordinal, Revocation};
use crate::records::live::{Live, only_in};

impl Market<'_> {
    /// Those of each side's story, with the numbers of their pools.
    pub fn amendments_in(&mut self, versions: &[Option<Story>]) -> Vec<Amended<Var>> {
        let mut all = Vec::new();
        for (side, story) in self.sides.iter_mut().zip(versions) {
            let number = |own: &Amended<String>| own.with_pools(|name| Some(Var(side.state.pool_for(name)?.into())));
            all.extend(story.iter().flat_map(|story| &story.amended).filter_map(number));
        }
        all
    }

    /// Takes those of the `holds` that the booking lacks, unless another has one or they repeat one. No rule of sale applies.
    pub fn take_again(&mut self, (account, booking): (Var, Ordinal), holds: &[Held<Var>], has: &[Held<Var>]) -> bool {
        let count = |holds: &[Held<Var>]| holds.iter().map(|held| held.units.len()).sum::<usize>();
        let own = only_in([holds], [has]);
        let is_taken = |held: &Held<Var>| {
            let (pools, pool) = (self.pools(held.ledger), held.pool.0 as u32);
            pools.present(pool).intersection(&held.units) != pools.free(pool).intersection(&held.units)
        };
        if own.iter().any(is_taken) || count(&only_in([holds], [])) != count(holds) {
            return false;
        }
        for Held { ledger, pool, units, .. } in &own {
            self.pools_mut(*ledger).supply(pool.0 as u32, units);
            self.pools_mut(*ledger).change(pool.0 as u32, Change::Take, units);
        }
        self.count(account, &self.counted(booking, &own), u64::saturating_add);
        true
    }

    /// Amends a booking that the kept blocks have, unless they have that or a later amendment too.
    pub fn amend_again(&mut self, booking: Live, change: Amended<Var>, may_wait: bool) {
        let earlier = booking.amendments(&self.book.records, Ordinal::MAX);
        let last = earlier.iter().rfind(|last| (last.ledger, last.leg) == (change.ledger, change.leg));
        let old = Vec::from_iter(booking.holds().iter().filter(|held| held.leg == change.leg).cloned());
        let is_due = match (old.first(), last) {
            (Some(held), last) => held.ledger == change.ledger && last.is_none_or(|last| last.moment < change.moment),
            (None, Some(last)) => last.holds.is_empty() && booking.released >> change.leg & 1 == 0,
            (None, None) => false,
        };
        if !is_due
            || booking.hold_until.0 > 0
            || (!old.is_empty() && self.amendments_used(&earlier, change.ledger) >= 2 * AMENDMENTS_MAX)
        {
            return;
        }
        if let Some(open) = self.partner(&booking) {
            self.end_because(&open, BookingState::Revoked, Some(&Revocation::for_amendment(change.ledger)));
        }
        let pools = change.holds.iter().map(|held| held.pool.0 as u32);
        let is_only_noted = old == change.holds && (change.waives || change.mark.is_some());
        let must_wait = (may_wait && !is_only_noted && self.book.summary.rules.revokes_after_lost_changes())
            && self.await_orders_on(change.ledger, pools).is_err();
        let holds = match !must_wait && self.take_again((booking.name.account, booking.ordinal), &change.holds, &old) {
            true => change.holds.clone(),
            false if may_wait => Vec::new(),
            false => {
                let side = &mut self.sides[self.slot(change.ledger)].state;
                let lots = Vec::from_iter(change.holds.iter().map(|held| side.lot(held)));
                lots.iter().for_each(|lot| side.keep_off_sale(&lot.pool, &lot.units));
                let End { state, revocation, .. } = End::unseen(change.ledger);
                return self.end_because(&booking, state, revocation.as_ref());
            }
        };
        let gone = only_in([&old[..]], [&holds[..]]);
        self.free(&gone);
        self.count(booking.name.account, &self.counted(booking.ordinal, &gone), u64::saturating_sub);
        self.record_amendment(&booking, &Amended { holds, ..change });
    }
}
