//! In seeds with [`LEAVING_BIT`], a ledger leaves a partner amid a storm, and later returns amid another.

use std::collections::BTreeSet;

use chimera_ops::{AllowPartners, LeavePartner, Operation};
use chimera_types::LedgerId;

use crate::world::{SECOND, World};
use crate::{Path, Verdict, ensure};

/// It can be added to a seed of any other kind.
pub const LEAVING_BIT: u64 = 1 << 29;

impl World {
    pub fn leave_and_return(&mut self) -> Verdict {
        let own = self.any_sound_ledger();
        let Some(other) = self.cast.rogue.or(self.dice.any(self.cast.ledgers().filter(|&other| other != own))) else {
            return Ok(());
        };
        let [ledger, partner] = [own, other].map(|id| self.network.ledger(id).name.clone());
        self.rage(3 * SECOND)?;
        let key = self.clients.next_key();
        self.order(Operation::LeavePartner(LeavePartner {
            key: key.clone(),
            ledger: ledger.clone(),
            partner: partner.clone(),
        }));
        let is_dark = self.dice.percent(50);
        if !is_dark {
            self.rage(4 * SECOND)?;
        }
        self.heal()?;
        if is_dark {
            self.darken_all_but(own);
        }
        self.demand("P5: the ledger leaves", |world| world.is_answered(&key))?;
        self.demand("P6: its units come home", |world| world.check_sides_are_empty(own, other))?;
        if is_dark || self.cast.rogue.is_some() {
            self.coverage.reach(Path::LeftAlone);
        }
        self.reconnect();
        self.heal()?;
        self.calm_down()?;
        self.demand("only its booked units stay", |world| world.check_only_bookings_stay(own, other))?;
        // Those no longer count as placed there.
        let stay = self
            .books
            .places
            .iter()
            .filter(|(unit, at)| unit.0 == own && self.network.ledgers_of(**at).contains(&other));
        self.books.pulled.extend(stay.map(|(unit, _)| unit));

        let key = self.clients.next_key();
        self.order(Operation::AllowPartners(AllowPartners { key, ledger, partners: vec![partner], charter: None }));
        self.rage(4 * SECOND)?;
        self.heal()?;
        self.calm_down()
    }

    fn check_sides_are_empty(&self, ledger: LedgerId, partner: LedgerId) -> Verdict {
        let elsewhere = self.books.places.iter().filter(|(_, at)| !self.network.ledgers_of(**at).contains(&partner));
        self.check_all_came_home(ledger, &BTreeSet::from_iter(elsewhere.map(|(&unit, _)| unit)))
    }

    /// Where no partner is Byzantine, every block gets its verdict.
    fn check_only_bookings_stay(&self, ledger: LedgerId, partner: LedgerId) -> Verdict {
        for (unit, &at) in self.books.places.iter().filter(|(unit, at)| unit.0 == ledger && self.is_sound(**at)) {
            let may_stay = !self.network.ledgers_of(at).contains(&partner)
                || self.rules.retired_ms(ledger, unit.1).is_some()
                || self.books.bookings.values().any(|booking| booking.units.contains(unit));
            ensure!(may_stay, "{unit:?} is free in partition {at}");
        }
        Ok(())
    }
}
