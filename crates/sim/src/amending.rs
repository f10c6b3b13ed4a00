//! Operators move their legs of bookings, and either party has one attested.

use std::collections::BTreeSet;

use chimera_ops::{AmendLeg, Attest, Author, Book, Destination, Leaf, Leg, Operation, Reason};
use chimera_types::{Draft, LedgerId, PartitionId};

use crate::books::{Booking, Entered, Unit};
use crate::pulling::SHARED;
use crate::workload::{POOLS, RULED, pool_named};
use crate::world::World;
use crate::{Path, ensure};

/// The ledger whose own business it is. A joint operation has none.
pub fn owner_of(leaf: &Leaf) -> Option<LedgerId> {
    leaf.author.operator().filter(|_| leaf.notes.is_none_or(|notes| !notes.op.is_joint()))
}

/// To an account's limit, it is a replacement that keeps the other legs.
pub fn as_replacement(AmendLeg { booking, ledger, to, .. }: &AmendLeg) -> Book {
    let new =
        |to: &Destination| Leg { ledger: ledger.clone(), pools: to.pools.clone(), count: to.count, ..Leg::default() };
    Book { replaces: Some(booking.into()), legs: to.iter().map(new).collect(), ..Book::default() }
}

impl World {
    pub fn order_an_amendment(&mut self, ledger: LedgerId, partition: PartitionId) {
        let here = self.books.bookings.iter().filter(|(_, booking)| booking.partition == partition);
        let chosen = self.dice.any(here.map(|(key, booking)| (key.clone(), booking.author.clone())));
        let Some((booking, Author::Account(account))) = chosen else { return };
        if self.dice.percent(25) {
            let by = self.dice.percent(50).then(|| (self.network.ledger(ledger).name.clone(), account.clone()));
            let (key, partition, (ledger, named)) =
                (self.clients.next_key(), self.network.partition_name(partition).into(), by.unzip());
            let order = self.order(Operation::Attest(Attest { key, partition, booking, ledger, account: named }));
            order.author = order.author.operator().map_or(Author::Account(account), Author::Operator);
            return;
        }
        let (pools, count) = (vec![POOLS[self.dice.pick(&[0, 0, 1, 1, 2])].into()], Some(self.dice.pick(&[1, 1, 2])));
        self.order(Operation::Amend(AmendLeg {
            key: self.clients.next_key(),
            ledger: self.network.ledger(ledger).name.clone(),
            partition: self.network.partition_name(partition).into(),
            account,
            leg: self.leg_number(&booking, partition, ledger),
            booking,
            to: Some(Destination { pools, count, ..Destination::default() }),
            reason: "moved".into(),
            ..AmendLeg::default()
        }));
    }

    /// It has just what the books have.
    pub fn check_attestation(&self, attest: &Attest, leaf: &Leaf, units: Vec<Unit>, draft: &Draft) -> Entered {
        let author = attest.account.clone().map_or(leaf.author.clone(), Author::Account);
        let live = self.books.live(&attest.booking, &author);
        let is_shown = |unit: &Unit| leaf.author.operator().is_none_or(|ledger| ledger == unit.0);
        let right = BTreeSet::from_iter(live.iter().flat_map(|live| &live.units).copied().filter(is_shown));
        let is_right = match leaf.verdict.reason {
            Some(_) => right.is_empty() || self.may_be_pruned(&attest.booking, draft.time_ms),
            None => {
                right == BTreeSet::from_iter(units)
                    && live.is_some_and(|live| live.expires_ms == leaf.verdict.expires_ms)
            }
        };
        ensure!(is_right, "P4: {leaf:?} attests {live:?}");
        Ok(Some(Path::Attested))
    }

    /// Whether a leg may lack units where it is to go, or its account a part of the cap.
    fn may_need_a_pull(&self, (ledger, booking): (LedgerId, &str), to: &Destination, draft: &Draft) -> bool {
        let (books, pool) = (&self.books, pool_named(&to.pools[0]));
        let here = books.arrived.iter().filter(|(unit, at)| (unit.0, unit.1, **at) == (ledger, pool, draft.partition));
        // An earlier move in this block may have taken one.
        let here = here.filter(|(unit, at)| books.places.get(unit) == Some(at));
        let is_at_hand = |unit: &Unit| match books.bookings.iter().find(|(_, holder)| holder.units.contains(unit)) {
            Some((key, _)) => key == booking,
            // This very block may send it home.
            None => !books.pulled.contains(unit) && !self.rules.may_have_left(draft, ledger, &self.network),
        };
        let sure = here.clone().filter(|(unit, _)| is_at_hand(unit) && !self.rules.may_be_closed(draft, **unit));
        let may_be_shared = [SHARED, RULED].contains(&POOLS[pool]) || self.has_counts || here.count() == 0;
        (may_be_shared && Some(sure.count() as u32) < to.count)
            || (POOLS[pool] == RULED && self.rules.tightest_cap(ledger).is_some())
    }

    /// It changes just its own leg of a permanent booking, to units that nobody else holds, and ends any held replacement.
    pub fn enter_amendment(&mut self, amend: &AmendLeg, leaf: &Leaf, units: Vec<Unit>, draft: &Draft) -> Entered {
        let AmendLeg { key, booking, account, to: Some(to), .. } = amend else {
            unreachable!("the workload moves legs")
        };
        let ledger = self.network.ledger_named(&amend.ledger).expect("the workload names real ledgers");
        let author = Author::Account(account.clone());
        let has_leg = |live: &&Booking| live.units.iter().any(|unit| unit.0 == ledger);
        let live = self.books.live(booking, &author).filter(has_leg);
        if let Some(reason) = leaf.verdict.reason {
            use Reason::*;
            let is_fair = match reason {
                Cancelled | Expired | Replaced | Revoked | UnknownLeg => live.is_none(),
                UnknownBooking => live.is_none() || self.may_be_pruned(booking, draft.time_ms),
                Unconfirmed => live.is_some_and(|live| live.expires_ms.is_some()),
                SoldOut | UnitUnavailable | UnknownPool | AccountLimit | MaxPerAccount => live.is_some(),
                NotAllowed => {
                    let has_left = |ledger| self.rules.may_have_left(draft, ledger, &self.network);
                    live.is_some()
                        && draft.links.iter().any(|link| has_left(link.set.ledger))
                        && self.may_need_a_pull((ledger, booking), to, draft)
                }
                _ => false,
            };
            ensure!(is_fair, "{key} was refused as {reason:?}, and {booking} is {live:?}");
            return Ok(None);
        }
        ensure!(live.is_some_and(|live| live.expires_ms.is_none()), "{key} amended {booking}, which is {live:?}");
        let is_wanted = |unit: &Unit| (unit.0, unit.1) == (ledger, pool_named(&to.pools[0]));
        ensure!(Some(units.len() as u32) == to.count && units.iter().all(is_wanted), "P2: {key} got {units:?}");
        let old = live.iter().flat_map(|live| &live.units);
        let sold = Vec::from_iter(units.iter().copied().filter(|unit| !old.clone().any(|own| own == unit)));
        let replacement = self.books.bookings.values().filter(|other| other.original.as_ref() == Some(booking));
        let old = BTreeSet::from_iter(old.chain(replacement.flat_map(|other| &other.units)));
        let ruled_before = old.iter().filter(|unit| (unit.0, POOLS[unit.1]) == (ledger, RULED)).count();
        self.books.bookings.retain(|_, other| other.original.as_ref() != Some(booking));
        self.books.bookings.entry(booking.clone()).and_modify(|live| live.units.retain(|unit| unit.0 != ledger));
        self.books.take(key, &units, draft.partition, None)?;
        let grows = to.pools == [RULED] && units.len() > ruled_before;
        self.books.bookings.entry(booking.clone()).and_modify(|live| live.units.extend(&units));
        self.check_counts(key, &sold, draft)?;
        self.sweeps.iter_mut().for_each(|sweep| sweep.let_go(booking, &self.books.bookings[booking]));
        if grows {
            self.check_cap(key, ledger, &author, draft)?;
        }
        Ok(Some(Path::LegAmended))
    }
}
