//! Replacements that keep legs, and bookings that are revoked leg by leg. A booking has one leg for each ledger, in order.

use chimera_ops::{Amend, Book, ExtendHold, Leaf, Leg, OnRevoke, Operation, Reason};
use chimera_types::{Draft, PartitionId};

use crate::books::Unit;
use crate::world::World;
use crate::{Path, Verdict, ensure};

/// What the books say that a replacement keeps.
#[derive(Default)]
pub struct Kept {
    pub units: Vec<Unit>,
    /// Those of legs that lose some others.
    pub narrowed: Vec<Unit>,
}

impl World {
    /// Has some bookings ask to be revoked by leg, and some replacements keep legs, whole or in part.
    pub fn vary_legs(&mut self, book: &mut Book, partition: PartitionId) {
        book.on_revoke = self.dice.percent(50).then_some(OnRevoke::Leg);
        let Some(old) = book.original().cloned().filter(|_| self.dice.percent(60)) else { return };
        for ((leg, number), &ledger) in book.legs.iter_mut().zip(0..).zip(self.network.ledgers_of(partition)) {
            if self.dice.percent(70) {
                let own = self.books.bookings.get(&old).into_iter().flat_map(|old| &old.units);
                let one = self.dice.any(own.filter(|unit| unit.0 == ledger).map(|unit| unit.2).chain([0]));
                let units = one.filter(|_| self.dice.percent(30)).map(|one| vec![one]);
                *leg = Leg { ledger: leg.ledger.clone(), keep: Some(number), units, ..Leg::default() };
            }
        }
    }

    /// Before the outcome is entered. It fails with the reason for which the first leg that can't be kept is refused.
    pub fn kept_by(&self, leaf: &Leaf, draft: &Draft) -> Result<Kept, Reason> {
        let mut kept = Kept::default();
        let Some(Operation::Book(book)) = self.clients.operation(&leaf.key.to_string()) else { return Ok(kept) };
        let Some(old) = book.original().and_then(|old| self.books.live(old, &leaf.author)) else {
            return Ok(kept);
        };
        // A refusal for a kept leg says nothing of those after it.
        let is_for_kept = matches!(leaf.verdict.reason, Some(Reason::MinPools | Reason::OfferKeys | Reason::Retired));
        let last = leaf.verdict.leg.map(usize::from).filter(|&leg| is_for_kept && book.legs[leg].keep.is_some());
        let legs = book.legs.iter().zip(&draft.links).take(last.map_or(usize::MAX, |last| last + 1));
        for (leg, link) in legs.filter(|(leg, _)| leg.keep.is_some()) {
            let all = old.units.iter().filter(|unit| unit.0 == link.set.ledger);
            let (own, rest): (Vec<Unit>, Vec<Unit>) =
                all.partition(|unit| leg.units.as_ref().is_none_or(|units| units.contains(&unit.2)));
            if own.is_empty() {
                return Err(if rest.is_empty() { Reason::UnknownLeg } else { Reason::NotInLeg });
            }
            kept.narrowed.extend(own.iter().filter(|_| !rest.is_empty()));
            kept.units.extend(own);
        }
        Ok(kept)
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

    /// A booking has just the units that it was to keep, and is refused for a leg only if it can't keep it. Returns those units.
    pub fn check_kept(&mut self, book: &Book, leaf: &Leaf, units: &[Unit], draft: &Draft) -> Result<Vec<Unit>, String> {
        let (key, expected) = (&book.key, self.kept_by(leaf, draft).map(|kept| kept.units));
        if let Some(reason) = leaf.verdict.reason {
            return self.check_not_kept(book, reason, expected).map(|()| Vec::new());
        }
        let kept = expected.map_err(|reason| format!("{key} wasn't refused as {reason:?}"))?;
        ensure!(kept.iter().all(|unit| units.contains(unit)), "P2: {key} was to keep {kept:?}, and got {units:?}");
        if let Some(old) = book.original().filter(|_| !kept.is_empty()) {
            self.coverage.reach(Path::LegsKept);
            self.sweeps.iter_mut().for_each(|sweep| sweep.follow(old, &kept, key));
        }
        Ok(kept)
    }

    fn check_not_kept(&self, book: &Book, reason: Reason, expected: Result<Vec<Unit>, Reason>) -> Verdict {
        let old = book.original().and_then(|old| self.books.bookings.get(old));
        let is_fair = match reason {
            Reason::UnknownLeg | Reason::NotInLeg => expected == Err(reason),
            Reason::CancelUntilMs => old
                .zip(expected.as_ref().ok())
                .is_some_and(|(old, kept)| old.units.iter().any(|unit| old.binds(unit) && !kept.contains(unit))),
            _ => true,
        };
        ensure!(is_fair, "{} was refused as {reason:?}, and would have kept {expected:?} of {old:?}", book.key);
        Ok(())
    }
}
