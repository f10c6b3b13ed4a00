//! Revocations of whole pools, and what the back office reads: lists of bookings, accounts' usage and notes in feeds.
//!
//! No outcome says which block carries a pool's revocation out. So a validator is asked whom each block has revoked, and
//! the books then see that those were covered, and that none was left.

use std::collections::BTreeSet;

use chimera_inventory::{Audience, View};
use chimera_ops::{Author, BookingState, Effect, FeedCursor, Leaf, Operation, Revoke, UnitList};
use chimera_types::{Hash, LedgerId, PartitionId};

use crate::books::{Booking, Unit};
use crate::cast::ACCOUNTS;
use crate::workload::{PAST, POOLS, pool_named, stock_of};
use crate::world::{Seat, World};
use crate::{Path, Verdict, ensure};

const REASON: &str = "the whole pool";
/// How many chunks of records a block looks through for one ledger's revocations of pools.
const CHUNKS_PER_BLOCK: usize = 2;

/// An order to revoke the bookings of some units, from its base chain's decision until it is known to be carried out.
pub struct Sweep {
    ledger: LedgerId,
    units: BTreeSet<Unit>,
    /// Those that stood when it was decided.
    bookings: Vec<String>,
}

impl Sweep {
    /// A booking doesn't escape by handing its units on to an `heir`.
    pub fn follow(&mut self, booking: &String, kept: &[Unit], heir: &str) {
        if self.bookings.contains(booking) && kept.iter().any(|unit| self.units.contains(unit)) {
            self.bookings.push(heir.into());
        }
    }

    /// A booking whose leg was moved away before the order arrived is none of its concern, even if that is moved back later.
    pub fn let_go(&mut self, key: &str, booking: &Booking) {
        if !self.covers(booking) {
            self.bookings.retain(|own| own != key);
        }
    }

    fn covers(&self, booking: &Booking) -> bool {
        booking.units.iter().any(|unit| self.units.contains(unit))
    }
}

impl World {
    pub fn order_a_sweep(&mut self, ledger: LedgerId) {
        let pools = Vec::from_iter(self.dice.any(POOLS.into_iter().filter(|&pool| pool != PAST)).map(String::from));
        let count = self.dice.pick(&[1, 3, 8]);
        let units = Some(UnitList::Numbers(
            (0..8).map(PartitionId::listed).flat_map(|partition| stock_of(partition).take(count)).collect(),
        ));
        let (key, ledger) = (self.clients.next_key(), self.network.ledger(ledger).name.clone());
        self.order(Operation::Revoke(Revoke { key, ledger, pools, units, reason: REASON.into(), ..Revoke::default() }));
    }

    pub fn enter_sweep(&mut self, ledger: LedgerId, revoke: &Revoke) {
        let numbers = revoke.units.as_ref().and_then(|units| units.parse().ok()).unwrap_or_default();
        let units =
            revoke.pools.iter().flat_map(|pool| numbers.iter().map(move |unit| (ledger, pool_named(pool), unit)));
        let mut sweep = Sweep { ledger, units: units.collect(), bookings: Vec::new() };
        let covered = self.books.bookings.iter().filter(|(_, booking)| sweep.covers(booking));
        sweep.bookings = covered.map(|(key, _)| key.clone()).collect();
        self.sweeps.push(sweep);
        self.books.revocations.push((ledger, None));
    }

    /// How many whole blocks of a partition the ledger's unfinished sweeps may take, with so many `new` ones.
    pub fn blocks_for_sweeps(&self, ledger: LedgerId, partition: PartitionId, new: usize) -> usize {
        let is_here =
            |&&(by, at): &&(LedgerId, Option<PartitionId>)| by == ledger && at.is_none_or(|at| at == partition);
        let ordered = self.books.revocations.iter().filter(is_here).count();
        let replicas = self.seats().filter(|seat| seat.partition == partition).filter_map(|seat| self.replica(seat));
        let done = replicas.map(|replica| replica.app().revocations(ledger).1 as usize).max().unwrap_or(0);
        let unfinished = self.open_sweeps(ledger).min(ordered.saturating_sub(done));
        (unfinished + new) * self.books.whole_chunks(partition) / CHUNKS_PER_BLOCK
    }

    /// A base chain begins a sweep in the block that orders it, which the books have only once it is decided.
    fn undecided_sweeps(&self, ledger: LedgerId) -> usize {
        let open = self.clients.orders.iter().filter(|(key, _)| self.books.outcomes(key).is_empty());
        let own = open.map(|(_, order)| order).filter(|order| order.author.operator() == Some(ledger));
        own.filter(|order| matches!(order.operation, Operation::Revoke(Revoke { booking: None, .. }))).count()
    }

    /// A validator has just executed the block. Its word on single bookings is taken only if their orders can have queued.
    pub fn note_swept(&mut self, seat: Seat, hash: Hash) {
        let ledgers = self
            .network
            .ledgers_of(seat.partition)
            .iter()
            .copied()
            .filter(|_| self.books.whole_chunks(seat.partition) > 0);
        let sweeping = Vec::from_iter(
            ledgers.filter(|&ledger| self.blocks_for_sweeps(ledger, seat.partition, self.undecided_sweeps(ledger)) > 0),
        );
        let may_queue = !sweeping.is_empty() || self.books.may_have_queued(seat.partition);
        let process = &self.processes[seat.process];
        let app = process.hosts[&seat.partition].replica.app();
        let Some((known, height)) = self.chains.blocks.get_mut(&hash).zip(app.assured_height(&hash)) else { return };
        for &ledger in self.network.ledgers_of(seat.partition).iter().filter(|_| process.validator.is_some()) {
            known.sweeping.extend(&sweeping);
            let (audience, mut more) = (Audience::Ledger(ledger), true);
            let (mut cursor, mut cancelled) = (app.feed(audience, FeedCursor::NOW, 1).next, None);
            while more {
                let page = app.feed_in(View::Assured(hash), audience, cursor, usize::MAX);
                for change in page.changes.into_iter().filter(|change| change.height == height) {
                    let booked = (change.state == BookingState::Booked).then(|| change.booking.clone());
                    let read =
                        |key: &String| app.read_booking_at(&change.account, key, View::Assured(hash)).cancel_until_ms;
                    known.deadlines_ms.extend(booked.clone().zip(booked.as_ref().and_then(read)));
                    known.cancelled_before.extend(cancelled.zip(booked));
                    cancelled = (change.state == BookingState::Cancelled).then(|| change.booking.clone());
                    let Some(by) = change.revoked_by.and_then(|name| self.network.ledger_named(&name)) else {
                        continue;
                    };
                    match change.reason.as_deref() {
                        Some(REASON) => known.swept.insert((change.booking, by)),
                        Some(_) if may_queue => known.revoked_singly.insert((change.booking, by)),
                        _ => false,
                    };
                }
                (cursor, more) = (page.next, page.more);
            }
        }
    }

    /// Confirming a hold cancels its open replacement, if and only if that would outlast the deadline of a leg that it gives up.
    pub fn enter_late_replacement(&mut self, hash: Hash, leaf: &Leaf) -> Verdict {
        let Some(Operation::Confirm(confirm)) = self.clients.operation(&leaf.key.to_string()) else { return Ok(()) };
        let (hold, bookings) = (&confirm.booking, &self.books.bookings);
        let open = bookings.iter().find(|(_, open)| open.original.as_ref() == Some(hold));
        let Some((key, open)) = open.filter(|_| leaf.verdict.effect == Some(Effect::Confirmed)) else { return Ok(()) };
        let (known, confirmed) = (&self.chains.blocks[&hash], &bookings[hold]);
        let bound = confirmed.units.iter().filter(|unit| confirmed.binds(unit));
        let (kept, given_up): (Vec<&Unit>, Vec<_>) = bound.partition(|unit| open.kept.contains(unit));
        // The read lacks it if the same block has waived it, and doesn't say which leg has it.
        let is_late = known.deadlines_ms.get(hold).map(|&until_ms| Some(until_ms) < open.expires_ms);
        if !known.cancelled_before.contains(&(key.clone(), hold.clone())) {
            ensure!(
                is_late != Some(true) || !kept.is_empty(),
                "{key} outlasts the deadline of {hold}, which is confirmed"
            );
        } else {
            let is_fair = !given_up.is_empty() && is_late != Some(false);
            ensure!(is_fair, "confirming {hold} has cancelled {key} for no deadline");
            self.books.bookings.remove(&key.clone());
        }
        Ok(())
    }

    /// The bookings that a committed block has revoked with their pools. Each must have been covered.
    pub fn judge_swept(&mut self, hash: Hash) -> Result<BTreeSet<(String, LedgerId)>, String> {
        let swept = self.chains.blocks[&hash].swept.clone();
        for (key, by, booking) in swept.iter().filter_map(|(key, by)| Some((key, *by, self.books.bookings.get(key)?))) {
            // A held replacement ends with its original.
            let is_covered = self.sweeps.iter().any(|sweep| sweep.ledger == by && sweep.covers(booking))
                || booking.original.as_ref().is_some_and(|original| swept.contains(&(original.clone(), by)));
            ensure!(is_covered, "{key} was revoked, and no order covers {booking:?}");
            self.coverage.reach(Path::PoolRevoked);
        }
        Ok(swept)
    }

    /// The ledger's first `count` sweeps have arrived everywhere. They must be carried out, and then cover no more.
    pub fn await_sweeps(&mut self, ledger: LedgerId, count: usize) -> Verdict {
        for partition in self.partitions_of(ledger).into_iter().filter(|_| count > 0) {
            self.demand("revocations are carried out", |world| {
                let replica = world.replica(world.gateway_seat(partition)).ok_or("the gateway isn't running")?;
                let (ordered, done) = replica.app().revocations(ledger);
                ensure!(ordered == done, "{done} of ledger {ledger}'s {ordered} are, in partition {partition}");
                Ok(())
            })?;
        }
        for sweep in self.sweeps.extract_if(.., |sweep| sweep.ledger == ledger).take(count) {
            let stands = |key: &&String| self.books.bookings.get(*key).is_some_and(|booking| sweep.covers(booking));
            sweep
                .bookings
                .iter()
                .find(stands)
                .map_or(Ok(()), |key| Err(format!("{key} outlived its pool's revocation")))?;
        }
        Ok(())
    }

    pub fn open_sweeps(&self, ledger: LedgerId) -> usize {
        self.sweeps.iter().filter(|sweep| sweep.ledger == ledger).count()
    }

    /// At a replica that has every committed block, those reads agree with the books.
    pub fn check_back_office(&self, seat: Seat) -> Verdict {
        let app = self.processes[seat.process].hosts[&seat.partition].replica.app();
        if app.height(None) != self.books.latest(seat.partition) || app.pruned_ms().is_some() {
            return Ok(());
        }
        for &ledger in self.network.ledgers_of(seat.partition) {
            if self.covers(seat, &Author::Operator(ledger))? {
                self.check_list(seat, ledger)?;
                self.check_notes(seat, ledger)?;
            }
            for account in ACCOUNTS {
                let author = Author::Account(account.into());
                let Some(shown) = app.read_account(ledger, account) else { continue };
                let own = self.books.bookings.values().filter(|b| b.partition == seat.partition && b.author == author);
                let units: BTreeSet<_> =
                    own.flat_map(|booking| &booking.units).filter(|unit| unit.0 == ledger).collect();
                // A unit stops counting some time after its pool is retired.
                let least = units.iter().filter(|unit| self.rules.retired_ms(ledger, unit.1).is_none()).count();
                let agrees = (least..=units.len()).contains(&(shown.units as usize)) || !self.covers(seat, &author)?;
                ensure!(agrees, "P4: {seat:?} shows {shown:?} on ledger {ledger}, and the books have {units:?}");
            }
        }
        Ok(())
    }

    /// A list has the bookings that stand, each with this ledger's units.
    fn check_list(&self, seat: Seat, ledger: LedgerId) -> Verdict {
        let (app, pools) = (self.processes[seat.process].hosts[&seat.partition].replica.app(), POOLS.map(String::from));
        let page = app.list_bookings((ledger, &pools, None), 0, usize::MAX, View::Committed);
        for listed in page.bookings.iter().filter(|listed| listed.details.state != BookingState::Pending) {
            let all = self.books.bookings.get(&listed.booking).into_iter().flat_map(|booking| &booking.units);
            let right: BTreeSet<_> = all.filter(|unit| unit.0 == ledger).copied().collect();
            ensure!(self.units_in(&listed.details.holds) == right, "P4: {seat:?} lists {listed:?} for {right:?}");
        }
        let is_missing = |(key, booking): &(&String, &Booking)| {
            (booking.partition == seat.partition && booking.lapsed.is_empty() && page.next.is_none())
                && booking.units.iter().any(|unit| unit.0 == ledger)
                && page.bookings.iter().all(|listed| listed.booking != **key)
        };
        let missing = self.books.bookings.iter().find(is_missing);
        missing.map_or(Ok(()), |missing| Err(format!("P4: ledger {ledger}'s list at {seat:?} lacks {missing:?}")))
    }

    /// A change has the time of its block, and a replaced booking names the one that took its place.
    fn check_notes(&self, seat: Seat, ledger: LedgerId) -> Verdict {
        let app = self.processes[seat.process].hosts[&seat.partition].replica.app();
        let original = |key: &str| match self.clients.operation(key) {
            Some(Operation::Book(book)) => book.replaces.as_deref(),
            _ => None,
        };
        for change in app.feed(Audience::Ledger(ledger), FeedCursor::default(), 1_000).changes {
            let replaced = change.replaced_by.as_deref().and_then(original);
            // A held replacement ends with its original.
            let is_named = change.state != BookingState::Replaced
                || replaced.is_some_and(|old| old == change.booking || Some(old) == original(&change.booking));
            let made = self.books.outcomes(&change.booking).iter().find(|leaf| leaf.height.0 == change.height);
            let is_timed = made.and_then(|leaf| leaf.notes).is_none_or(|notes| Some(notes.time_ms.0) == change.time_ms);
            ensure!(is_named && is_timed && change.time_ms.is_some(), "P4: {seat:?} has {change:?} in a feed");
        }
        Ok(())
    }
}
