//! Accounts give their holds more time.

use chimera_ops::{Effect, ExtendHold, Leaf, Operation, Reason};
use chimera_types::{Draft, PartitionId};

use crate::books::{Entered, Unit};
use crate::world::World;
use crate::{Path, ensure};

impl World {
    /// Mostly of a hold that is open, and otherwise of any booking.
    pub fn order_an_extension(&mut self, partition: PartitionId) {
        let is_any = self.dice.percent(15);
        let orders = self.clients.orders.iter().filter(|(key, order)| {
            let Operation::Book(book) = &order.operation else { return false };
            let is_open = self.books.bookings.contains_key(*key) || self.books.outcomes(key).is_empty();
            order.partition == partition && (is_any || (book.hold_ms.is_some() && is_open))
        });
        let Some((booking, author)) = self.dice.any(orders).map(|(key, order)| (key.clone(), order.author.clone()))
        else {
            return;
        };
        let (key, partition) = (self.clients.next_key(), self.network.partition_name(partition).into());
        let hold_ms = self.dice.within(1..8_000);
        self.order(Operation::Extend(ExtendHold { key, partition, booking, hold_ms })).author = author;
    }

    /// The hold to which an outcome gives a deadline, and that deadline.
    pub fn deadline_from(&self, leaf: &Leaf) -> Option<(&String, u64)> {
        match self.clients.operation(&leaf.key.to_string())? {
            Operation::Book(book) => Some((&book.key, leaf.verdict.expires_ms?)),
            Operation::Extend(extend) => Some((&extend.booking, leaf.verdict.expires_ms?)),
            _ => None,
        }
    }

    /// Before an extension is entered: the units that its hold didn't carry over, and so holds under their pools' rules.
    pub fn extended_by(&self, leaf: &Leaf) -> Vec<Unit> {
        let Some(Operation::Extend(extend)) = self.clients.operation(&leaf.key.to_string()) else { return Vec::new() };
        let Some(hold) = self.books.live(&extend.booking, &leaf.author) else { return Vec::new() };
        hold.units.iter().copied().filter(|unit| !hold.kept.contains(unit)).collect()
    }

    /// A live hold gets just the time that was asked for, as far as its original has that, and nothing else changes.
    pub fn enter_extension(&mut self, extend: &ExtendHold, leaf: &Leaf, draft: &Draft) -> Entered {
        let ExtendHold { key, booking, hold_ms, .. } = extend;
        let Some(Operation::Book(book)) = self.clients.operation(booking) else { unreachable!("it names a booking") };
        let is_offered = |unit: &Unit| {
            book.legs.iter().any(|leg| leg.offer.is_some() && leg.ledger == self.network.ledger(unit.0).name)
        };
        let has_offer = self.extended_by(leaf).iter().any(is_offered);
        if let Some(reason) = leaf.verdict.reason {
            let is_fair = match reason {
                Reason::OfferKeys => has_offer,
                Reason::MaxHoldMs => true,
                _ => self.may_bar_confirmation(booking, leaf, draft),
            };
            ensure!(is_fair, "{key} was refused as {reason:?}, and {booking} is live");
            return Ok(None);
        }
        let hold = self
            .books
            .live(booking, &leaf.author)
            .ok_or_else(|| format!("{key} extended {booking}, which held nothing"))?;
        ensure!(hold.resold.is_empty(), "P3: {key} extended {booking}, whose units a solo ledger has used");
        let made_ms =
            self.books.outcomes(booking).last().and_then(|made| made.notes).map_or(0, |notes| notes.time_ms.0);
        let original = hold.original.as_ref().and_then(|key| self.books.bookings.get(key));
        // The workload's deadlines for cancelling are all past.
        let may_be_barred = hold.original.as_ref().is_some_and(|key| self.books.may_be_bound(key));
        let asked_ms = (made_ms + hold_ms).min(original.and_then(|old| old.expires_ms).unwrap_or(u64::MAX));
        let got = (leaf.verdict.effect, leaf.verdict.expires_ms);
        let (effect, expires_ms) = match hold.expires_ms {
            None => (Effect::AlreadyConfirmed, None),
            Some(at_ms) if asked_ms <= at_ms || (may_be_barred && got.0 == Some(Effect::Unchanged)) => {
                (Effect::Unchanged, Some(at_ms))
            }
            Some(_) => (Effect::Extended, Some(asked_ms)),
        };
        ensure!(got == (Some(effect), expires_ms), "{key} got {got:?}, and not {effect:?} with {expires_ms:?}");
        ensure!(!has_offer || expires_ms.is_none(), "{key} extended {booking}, whose offer has fixed its time");
        self.books.bookings.entry(booking.clone()).and_modify(|hold| hold.expires_ms = expires_ms);
        Ok((effect == Effect::Extended).then_some(Path::HoldExtended))
    }
}
