//! Replacements that keep legs, add pools to them or drop them, and bookings that are revoked leg by leg. A booking has at most one
//! leg for each ledger.

use chimera_ops::{Amend, Book, BookingIn, ExtendHold, Leaf, Leg, OnRevoke, Operation, Reason, Replaces};
use chimera_types::{LedgerId, PartitionId};

use crate::books::Unit;
use crate::workload::{POOLS, pool_named};
use crate::world::World;
use crate::{Path, Verdict, ensure};

/// What the books say that a replacement keeps.
#[derive(Default)]
pub struct Kept {
    pub units: Vec<Unit>,
    /// Those of legs that lose some others.
    pub narrowed: Vec<Unit>,
}

impl Kept {
    /// The numbers that a leg has in its last pool, which say what it wants of those that it adds.
    fn last_of(&self, ledger: LedgerId) -> Vec<u16> {
        let own = self.units.iter().filter(|unit| unit.0 == ledger);
        let last = own.clone().next_back().map(|unit| unit.1);
        own.filter(|unit| Some(unit.1) == last).map(|unit| unit.2).collect()
    }

    /// How many new units a leg wants.
    pub fn wanted_by(&self, leg: &Leg, ledger: LedgerId) -> usize {
        sold_by(leg).len() * leg.count.map_or_else(|| self.last_of(ledger).len(), |count| count as usize)
    }
}

/// The pools of which a leg buys units.
pub fn sold_by(leg: &Leg) -> &[String] {
    if leg.keep.is_some() { &leg.add } else { &leg.pools }
}

impl World {
    pub fn ledger_of(&self, leg: &Leg) -> LedgerId {
        self.network.ledger_named(&leg.ledger).expect("the workload names real ledgers")
    }

    /// The ledger of each of a booking's legs.
    pub fn ledgers_of_legs(&self, booking: &str) -> Vec<LedgerId> {
        let Some(Operation::Book(book)) = self.clients.operation(booking) else { unreachable!("it names a booking") };
        book.legs.iter().map(|leg| self.ledger_of(leg)).collect()
    }

    /// If the booking has no leg of this ledger, it is a number that no leg has, and another for each ledger.
    pub fn leg_number(&self, booking: &str, partition: PartitionId, ledger: LedgerId) -> u8 {
        let all = self.ledgers_of_legs(booking);
        let lacking = self.network.ledgers_of(partition).iter().copied().filter(|own| !all.contains(own)).collect();
        [all, lacking].concat().iter().take_while(|&&own| own != ledger).count() as u8
    }

    /// Has some bookings ask to be revoked by leg, and some replacements keep legs, whole or in part. Where trips change, some also
    /// add a pool to a kept leg, or do without a ledger.
    pub fn vary_legs(&mut self, book: &mut Book, partition: PartitionId) {
        book.on_revoke = self.dice.percent(50).then_some(OnRevoke::Leg);
        let Some(old) = book.original().cloned().filter(|_| self.dice.percent(60)) else { return };
        for (leg, &ledger) in book.legs.iter_mut().zip(self.network.ledgers_of(partition)) {
            if self.dice.percent(70) {
                let own = self.books.bookings.get(&old).into_iter().flat_map(|old| &old.units);
                let one = self.dice.any(own.filter(|unit| unit.0 == ledger).map(|unit| unit.2).chain([0]));
                let units = one.filter(|_| self.dice.percent(30)).map(|one| vec![one]);
                let keep = Some(self.leg_number(&old, partition, ledger));
                let adds = self.has_changes && self.dice.percent(40);
                let add = if adds { std::mem::take(&mut leg.pools) } else { Vec::new() };
                let same_units = adds && self.dice.percent(25);
                *leg = Leg { ledger: leg.ledger.clone(), keep, units, add, same_units, ..Leg::default() };
            }
        }
        if self.has_changes && book.legs.len() > 1 && self.dice.percent(40) {
            book.legs.remove(self.dice.below(book.legs.len()));
            let partition = self.network.partition_name(partition).into();
            book.replaces = Some(Replaces::In(BookingIn { partition, booking: old }));
        }
    }

    /// Most other replacements name a booking that has ended.
    pub fn replace_a_standing_trip(&mut self, partition: PartitionId) {
        let here = self.books.bookings.iter().filter(|(_, booking)| booking.partition == partition);
        let Some((old, author)) = self.dice.any(here.map(|(key, own)| (key.clone(), own.author.clone()))) else {
            return;
        };
        let hold_ms = self.dice.percent(30).then(|| self.dice.within(1..4_000));
        let mut book = Book { replaces: Some(old.into()), hold_ms, ..self.bundle(partition) };
        self.vary_legs(&mut book, partition);
        self.attach_offers(&mut book, partition, &author);
        self.order(Operation::Book(book)).author = author;
    }

    /// Before the outcome is entered. It fails with the reason for which the first leg that can't be kept is refused.
    pub fn kept_by(&self, leaf: &Leaf) -> Result<Kept, Reason> {
        let mut kept = Kept::default();
        let Some(Operation::Book(book)) = self.clients.operation(&leaf.key.to_string()) else { return Ok(kept) };
        let Some(old) = book.original().and_then(|old| self.books.live(old, &leaf.author)) else {
            return Ok(kept);
        };
        let legs = book.legs.iter().zip(0..).filter(|(leg, _)| leg.keep.is_some());
        for (leg, _) in legs.clone() {
            let all = Vec::from_iter(old.units.iter().filter(|unit| unit.0 == self.ledger_of(leg)));
            let (own, rest): (Vec<Unit>, Vec<Unit>) =
                all.iter().copied().partition(|unit| leg.units.as_ref().is_none_or(|units| units.contains(&unit.2)));
            if all.is_empty() {
                return Err(Reason::UnknownLeg);
            } else if rest.iter().any(|unit| own.iter().all(|own| own.1 != unit.1)) {
                return Err(Reason::NotInLeg);
            }
            kept.narrowed.extend(own.iter().filter(|_| !rest.is_empty()));
            kept.units.extend(own);
        }
        // A refusal for a kept leg says nothing of those after it.
        let is_for_kept = matches!(leaf.verdict.reason, Some(Reason::MinPools | Reason::OfferKeys | Reason::Retired));
        let has = |leg: &Leg, pool: &String| {
            kept.units.iter().any(|unit| (unit.0, unit.1) == (self.ledger_of(leg), pool_named(pool)))
        };
        match legs.into_iter().find(|(leg, _)| leg.add.iter().any(|pool| has(leg, pool))) {
            Some((_, number)) if !is_for_kept || leaf.verdict.leg >= Some(number) => Err(Reason::Invalid),
            _ => Ok(kept),
        }
    }

    /// The units that are only held, and that this operation would book for good.
    pub fn confirmed_by(&self, leaf: &Leaf, kept: &Kept) -> Vec<Unit> {
        let live = |key: &String| self.books.live(key, &leaf.author);
        match self.clients.operation(&leaf.key.to_string()) {
            Some(Operation::Book(Book { replaces: Some(old), hold_ms: None, .. }))
                if live(old.key()).is_some_and(|old| old.expires_ms.is_some()) =>
            {
                kept.units.clone()
            }
            Some(Operation::Confirm(Amend { booking, .. }) | Operation::Extend(ExtendHold { booking, .. }))
                if let Some(hold) = live(booking) =>
            {
                let was_sold = hold.original.as_ref().and_then(live).is_some_and(|old| old.expires_ms.is_none());
                hold.units.iter().copied().filter(|unit| !(was_sold && hold.kept.contains(unit))).collect()
            }
            _ => Vec::new(),
        }
    }

    /// A booking has just the units that it was to keep and to buy, and is refused for a leg only if it can't keep it. Returns those
    /// that it has kept.
    pub fn check_kept(&mut self, book: &Book, leaf: &Leaf, units: &[Unit]) -> Result<Vec<Unit>, String> {
        let (key, expected) = (&book.key, self.kept_by(leaf));
        if let Some(reason) = leaf.verdict.reason {
            return self.check_not_kept(book, reason, expected.map(|kept| kept.units)).map(|()| Vec::new());
        }
        let kept = expected.map_err(|reason| format!("{key} wasn't refused as {reason:?}"))?;
        let mut wanted = kept.units.len();
        for leg in &book.legs {
            let ledger = self.ledger_of(leg);
            let is_sold = |unit: &&Unit| unit.0 == ledger && sold_by(leg).iter().any(|pool| pool == POOLS[unit.1]);
            let sold = Vec::from_iter(units.iter().filter(is_sold).map(|unit| unit.2));
            let fits = leg.add.is_empty() || !leg.same_units || sold == kept.last_of(ledger);
            ensure!(fits && sold.len() == kept.wanted_by(leg, ledger), "P2: {key} wanted {leg:?}, and got {units:?}");
            wanted += sold.len();
        }
        let kept = kept.units;
        let has_kept = kept.iter().all(|unit| units.contains(unit));
        ensure!(has_kept && units.len() == wanted, "P2: {key} was to keep {kept:?}, and got {units:?}");
        if book.legs.iter().any(|leg| !leg.add.is_empty()) {
            self.coverage.reach(Path::PoolAdded);
        }
        if book.replaces.as_ref().is_some_and(|old| old.partition().is_some()) {
            self.coverage.reach(Path::LedgerDropped);
        }
        if let Some(old) = book.original().filter(|_| !kept.is_empty()) {
            self.coverage.reach(Path::LegsKept);
            self.sweeps.iter_mut().for_each(|sweep| sweep.follow(old, &kept, key));
        }
        Ok(kept)
    }

    fn check_not_kept(&self, book: &Book, reason: Reason, expected: Result<Vec<Unit>, Reason>) -> Verdict {
        let old = book.original().and_then(|old| self.books.bookings.get(old));
        let is_fair = match reason {
            Reason::UnknownLeg | Reason::NotInLeg | Reason::Invalid => expected == Err(reason),
            Reason::CancelUntilMs => old
                .zip(expected.as_ref().ok())
                .is_some_and(|(old, kept)| old.units.iter().any(|unit| old.binds(unit) && !kept.contains(unit))),
            _ => true,
        };
        ensure!(is_fair, "{} was refused as {reason:?}, and would have kept {expected:?} of {old:?}", book.key);
        Ok(())
    }
}
