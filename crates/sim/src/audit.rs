//! Compares what replicas show with the books.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_inventory::View;
use chimera_node::Replica;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Author, BookingState, Effect, Leaf, Operation, Units};
use chimera_types::{Block, Draft, Hash, Height, LedgerId, Link};

use crate::amending::owner_of;
use crate::books::{Booking, Unit, units_of};
use crate::chains::Known;
use crate::clients::Order;
use crate::counting::owes_units;
use crate::workload::POOLS;
use crate::world::{Seat, World};
use crate::{Path, Verdict, ensure};

/// The blocks that a replica has of a ledger's decided chain, newest first.
pub fn decided_chain(replica: &Replica, ledger: LedgerId) -> impl Iterator<Item = &Arc<Block>> {
    std::iter::successors(replica.block(&replica.decided(ledger).1), move |block| {
        replica.block(&block.header.draft.link(ledger)?.parent)
    })
}

/// A side's own chain may record verdicts whose quorums the replica hasn't seen yet. A merge names only what all sides
/// have settled, and takes none of them back.
pub fn recorded_height(replica: &Replica, ledger: LedgerId) -> Height {
    decided_chain(replica, ledger).map(|block| block.header.draft.settled).fold(replica.app().height(None), Height::max)
}

fn trades(draft: &Draft) -> bool {
    draft.links.len() > 1 && !draft.is_merge()
}

impl World {
    /// A read goes by the clock, since it already misses what an undecided block has pruned.
    pub fn may_seem_pruned(&self, key: &str, seat: Seat) -> bool {
        self.may_be_pruned(key, self.processes[seat.process].now(self.now).wall_ms)
    }

    /// A replica that has every committed block shows a booking as live, or as held, exactly if it is.
    fn check_a_booking(&mut self, seat: Seat) -> Verdict {
        let key = format!("k{}", self.dice.below(self.clients.orders.len()));
        // A finish has a number, and another key.
        let Some(order) = self.clients.orders.get(&key) else { return Ok(()) };
        let height = self.books.latest(seat.partition);
        let inventory = self.processes[seat.process].hosts[&seat.partition].replica.app();
        let (Operation::Book(_), Author::Account(account)) = (&order.operation, &order.author) else { return Ok(()) };
        if order.partition != seat.partition
            || !self.covers(seat, &order.author)?
            || inventory.height(None) != height
            || self.may_seem_pruned(&key, seat)
        {
            return Ok(());
        }
        let now_ms = self.processes[seat.process].now(self.now).wall_ms;
        let (state, live) = (inventory.read_booking_at(account, &key, now_ms).state, self.books.bookings.get(&key));
        let agrees = match state {
            BookingState::Pending => true,
            BookingState::Unknown => self.books.outcomes(&key).is_empty(),
            BookingState::Booked => live.is_some_and(|booking| booking.expires_ms.is_none()),
            BookingState::Held => live.is_some_and(|booking| booking.expires_ms > Some(now_ms)),
            BookingState::Expired if live.is_some_and(|booking| !booking.lapsed.is_empty()) => true,
            _ => live.is_none() && !self.books.outcomes(&key).is_empty(),
        };
        ensure!(agrees, "P4: at height {height}, {seat:?} shows {key} as {state:?}, and the books have {live:?}");
        Ok(())
    }

    /// P2 and P4: on every side, a replica shows as booked just what the committed blocks up to its height booked.
    pub fn check_reads(&mut self, seat: Seat) -> Verdict {
        if !self.is_sound(seat.partition) {
            return Ok(());
        }
        let process = &self.processes[seat.process];
        let replica = &process.hosts[&seat.partition].replica;
        let (inventory, height) = (replica.app(), replica.app().height(None));
        for &ledger in self.network.ledgers_of(seat.partition) {
            let recorded = recorded_height(replica, ledger);
            for (pool, name) in POOLS.iter().enumerate() {
                let [committed, booked] =
                    [height, recorded].map(|at| self.books.booked_at(seat.partition, at, ledger, pool));
                let [settled, latest] =
                    [View::Committed, View::Decided].map(|view| inventory.read_pool(view, ledger, name));
                let freed = self.books.lapsed_above(seat.partition, height, ledger, pool).without(&latest.booked);
                let booked = booked.without(&freed);
                let agrees = settled.booked == committed
                    && if owes_units(&settled) { &settled.free } else { &settled.pending }.is_empty()
                    && latest.booked == booked.without(&latest.pending)
                    && latest.free.intersection(&booked).is_empty();
                ensure!(
                    agrees,
                    "P2: at height {height} of {seat:?}, ledger {ledger} has {booked:?} of {name} booked, and {} shows \
                     {settled:?} and {latest:?}",
                    process.name
                );
                if !latest.pending.is_empty() {
                    self.coverage.reach(Path::PendingRead);
                }
            }
        }
        if self.dice.percent(20) {
            self.check_feeds(seat)?;
            self.check_statements(seat)?;
            self.check_back_office(seat)?;
        }
        self.check_overdue_units(seat)?;
        self.read_on_overlap(seat)?;
        (0..3).try_for_each(|_| self.check_a_booking(seat))
    }

    /// The units whose bookings the unsettled joint blocks below a solo block have ended, or may have.
    pub fn freed_without_verdict(&self, solo: &Draft) -> BTreeSet<Unit> {
        let ledger = solo.links[0].set.ledger;
        let parent = |draft: &Draft| self.chains.blocks.get(&draft.link(ledger)?.parent);
        let chain = std::iter::successors(parent(solo), |known| parent(&known.block.header.draft));
        let (unsettled, settled): (Vec<_>, Vec<_>) = chain
            .filter(|known| trades(&known.block.header.draft))
            .partition(|known| known.block.header.draft.height > solo.settled);
        let time_ms = |known: Option<&&Known>| known.map_or(0, |known| known.block.header.draft.time_ms);
        // A hold that ran out in a void block is back after the merge, and runs out again.
        let is_void = |known: &Known| {
            self.is_sound(solo.partition) && known.deciders.len() < known.block.header.draft.links.len()
        };
        let period = time_ms(settled.iter().find(|known| !is_void(known)))..=time_ms(unsettled.first());
        let operation = |leaf: &Leaf| self.clients.operation(&leaf.key.to_string());
        let original_of = |key: &str| match self.clients.operation(key) {
            Some(Operation::Book(book)) => book.original().cloned(),
            _ => None,
        };
        let ends = |leaf: &Leaf| match (operation(leaf)?, leaf.verdict.effect) {
            (Operation::Cancel(cancel), Some(Effect::Released)) => Some(cancel.booking.clone()),
            (Operation::Cancel(finish), Some(Effect::Changed | Effect::Abandoned)) => Some(finish.booking.clone()),
            (Operation::Confirm(confirm), Some(Effect::Confirmed)) => original_of(&confirm.booking),
            (Operation::Book(book), _) if book.hold_ms.is_none() => book.original().cloned(),
            (Operation::Amend(amend), _) => Some(amend.booking.clone()),
            (Operation::Revoke(revoke), _) => revoke.booking.clone(),
            _ => None,
        };
        let is_done = |leaf: &&Leaf| leaf.verdict.reason.is_none();
        let done = unsettled.iter().chain(&settled).flat_map(|known| &known.leaves).filter(is_done);
        // A revocation is carried out in its own block or the next.
        let is_recent = |leaf: &&Leaf| match operation(leaf) {
            Some(Operation::Revoke(_)) => !unsettled.is_empty(),
            _ => leaf.height.0 > solo.settled,
        };
        // The books have no bookings of a partition with a Byzantine ledger.
        let live = BTreeMap::from_iter(self.books.live_at(solo.partition, solo.settled));
        let is_in_books = |leaf: &Leaf| self.is_sound(solo.partition) && leaf.height.0 <= solo.settled;
        let runs_out = |leaf: &&Leaf| {
            let Some((hold, first_ms)) = self.deadline_from(leaf) else { return false };
            let later = done.clone().filter(|leaf| !is_in_books(leaf)).filter_map(|leaf| self.deadline_from(leaf));
            let later = later.filter_map(|(key, at_ms)| (key == hold).then_some(at_ms));
            let at_ms = later.chain(live.get(hold).and_then(|live| live.expires_ms)).fold(first_ms, u64::max);
            period.contains(&at_ms)
        };
        let bookings =
            done.clone().filter(|leaf| matches!(operation(leaf), Some(Operation::Book(_) | Operation::Amend(_))));
        let booking_of = |leaf: &Leaf| match operation(leaf) {
            Some(Operation::Amend(amend)) => amend.booking.clone(),
            _ => leaf.key.to_string(),
        };
        let expired = bookings.clone().filter(runs_out).map(|leaf| leaf.key.to_string());
        let swept = unsettled.iter().flat_map(|known| known.revoked());
        let merged = unsettled.iter().flat_map(|known| self.revoked_through_merge(&known.block.header.draft, ledger));
        let confirms = |known: &Known, hold: &String| {
            let mut confirmed = known.leaves.iter().filter(|leaf| leaf.verdict.effect == Some(Effect::Confirmed));
            confirmed
                .any(|leaf| matches!(operation(leaf), Some(Operation::Confirm(confirm)) if confirm.booking == *hold))
        };
        let dropped = unsettled.iter().flat_map(|known| {
            let pairs = known.cancelled_before.iter();
            pairs
                .filter(|(key, hold)| original_of(key).as_ref() == Some(hold) && confirms(known, hold))
                .map(|(key, _)| key.clone())
        });
        let ended = done.clone().filter(is_recent).filter_map(ends).chain(expired).chain(swept).chain(dropped);
        let ended: BTreeSet<_> = ended.chain(merged).collect();
        // A held replacement ends with its original.
        let has_ended = |leaf: &&Leaf| {
            let key = booking_of(leaf);
            ended.contains(&key)
                || (leaf.verdict.expires_ms.is_some() && original_of(&key).is_some_and(|old| ended.contains(&old)))
        };
        let still_held = |leaf: &Leaf| {
            let is_in_books = is_in_books(leaf);
            let booking = live.get(&booking_of(leaf));
            let is_held = move |unit: &Unit| !is_in_books || booking.is_some_and(|live| live.units.contains(unit));
            units_of(leaf, ledger).into_iter().filter(is_held)
        };
        bookings.filter(has_ended).flat_map(still_held).collect()
    }

    /// If `draft` is a merge's child: the bookings that partners ordered revoked in blocks which `ledger`'s chain lacks.
    /// Such an order is own business and outlasts the merge, so the child carries it out.
    fn revoked_through_merge(&self, draft: &Draft, ledger: LedgerId) -> Vec<String> {
        let parent = |draft: &Draft, of| {
            let hash = draft.link(of)?.parent;
            self.chains.blocks.get(&hash).map(|known| (hash, known))
        };
        let chain = |top: &Draft, of| {
            std::iter::successors(parent(top, of), move |(_, known)| parent(&known.block.header.draft, of))
        };
        let below = parent(draft, ledger).map(|(_, known)| &known.block.header.draft);
        let Some(merge) = below.filter(|below| below.is_merge()) else { return Vec::new() };
        let own: BTreeSet<_> = chain(merge, ledger).map(|(hash, _)| hash).collect();
        // The orders of earlier outages were carried out by a block that every ledger's chain has.
        let has_traded = |(hash, known): &(Hash, &Known)| {
            let is_below = |link: &Link| chain(merge, link.set.ledger).any(|(below, _)| below == *hash);
            trades(&known.block.header.draft) && merge.links.iter().all(is_below)
        };
        let mut bookings = Vec::new();
        for partner in merge.links.iter().map(|link| link.set.ledger) {
            let apart =
                chain(merge, partner).take_while(|block| !has_traded(block)).filter(|(hash, _)| !own.contains(hash));
            let is_done = |leaf: &&Leaf| leaf.author.operator() == Some(partner) && leaf.verdict.reason.is_none();
            for leaf in apart.flat_map(|(_, known)| &known.leaves).filter(is_done) {
                if let Some(Operation::Revoke(revoke)) = self.clients.operation(&leaf.key.to_string()) {
                    bookings.extend(revoke.booking.clone());
                }
            }
        }
        bookings
    }

    /// P6: after the moves home, a unit is still away only if it is retired, was sent out `late`, or some block, decided or not, has booked it there.
    pub fn check_all_came_home(&self, ledger: LedgerId, late: &BTreeSet<Unit>) -> Verdict {
        let mut booked = BTreeSet::new();
        for known in self.chains.blocks.values() {
            let bookings = known.leaves.iter().filter(|leaf| owner_of(leaf).is_none());
            let partition = known.block.header.draft.partition;
            booked.extend(bookings.flat_map(|leaf| units_of(leaf, ledger)).map(|unit| (unit, partition)));
        }
        let home = self.network.base_chain(ledger);
        let mut away = self.books.places.iter().filter(|(unit, place)| unit.0 == ledger && **place != home);
        let open = |pool| self.rules.retired_ms(ledger, pool).is_none();
        let left =
            away.find(|&(&unit, &place)| open(unit.1) && !late.contains(&unit) && !booked.contains(&(unit, place)));
        left.map_or(Ok(()), |(unit, place)| Err(format!("P6: {unit:?} is free, and was left in partition {place}")))
    }

    /// P6: after the moves home, a ledger has the units of the holds that ran out by `since_ms`. Only a booking that
    /// shares a unit, or a block that awaits its verdict, can keep it away.
    pub fn check_holds_came_home(&self, ledger: LedgerId, since_ms: u64) -> Verdict {
        let has_run_out = |booking: &Booking| booking.expires_ms.is_some_and(|at| at <= since_ms);
        for (key, hold) in self.books.bookings.iter().filter(|(_, booking)| has_run_out(booking)) {
            if !self.network.ledgers_of(hold.partition).contains(&ledger) {
                continue;
            }
            let tip = self.chains.blocks.get(&self.chains.tip(hold.partition, ledger));
            let settled = tip.map_or(0, |tip| tip.block.header.draft.settled);
            let replaces_it = |(_, order): &(&String, &Order)| match &order.operation {
                Operation::Book(book) => book.original() == Some(key),
                _ => false,
            };
            // A held replacement ends with its original.
            let linked = self.clients.orders.iter().filter(replaces_it).map(|(key, _)| key).chain(&hold.original);
            let outcomes = self.clients.orders.keys().flat_map(|key| self.books.outcomes(key));
            let changes = outcomes
                .filter(|leaf| self.deadline_from(leaf).is_some_and(|(of, _)| linked.clone().any(|key| key == of)));
            let changes = Vec::from_iter(changes);
            let is_linked = |other: &String| other == key || linked.clone().any(|linked| linked == other);
            let awaits_verdict = self.chains.blocks.values().any(|known| {
                let draft = &known.block.header.draft;
                let parent = self.chains.blocks.get(&draft.links[0].parent).map(|parent| &parent.block.header.draft);
                let since_ms = parent.filter(|parent| !parent.is_merge()).map_or(0, |parent| parent.time_ms);
                let ends_here =
                    |leaf: &Leaf| leaf.verdict.expires_ms.is_some_and(|at| since_ms < at && at <= draft.time_ms);
                let acts = self
                    .bookings_touched_by(known)
                    .iter()
                    .chain(&self.revoked_through_merge(draft, ledger))
                    .any(is_linked)
                    || hold.expires_ms <= Some(draft.time_ms)
                    || changes.iter().copied().any(ends_here);
                (draft.partition == hold.partition && draft.links.len() > 1 && draft.height > settled)
                    && (acts && known.deciders.contains(&ledger))
            });
            let is_kept = |unit: &Unit| {
                self.rules.retired_ms(ledger, unit.1).is_some()
                    || self.pulls.units().any(|pulled| pulled == *unit)
                    || self.books.bookings.values().any(|other| other.units.contains(unit) && !has_run_out(other))
            };
            let home = self.network.base_chain(ledger);
            let is_away = |unit: &&Unit| unit.0 == ledger && self.books.places.get(unit).is_some_and(|at| *at != home);
            let left = hold.units.iter().filter(is_away).find(|unit| !awaits_verdict && !is_kept(unit));
            ensure!(left.is_none(), "P6: {key} ran out, and {left:?} was left in partition {}", hold.partition);
        }
        Ok(())
    }

    /// Once nothing is on its way: a replica's side has exactly the units that belong there, and its policy.
    pub fn check_stock(&self, seat: Seat, ledger: LedgerId) -> Verdict {
        let Some(replica) = self.replica(seat) else { return Ok(()) };
        let set = replica.sets().latest(ledger);
        let policy = (set.min_margin, set.require_overlap);
        ensure!(policy == self.rules.policy(set.id), "{seat:?} has the policy {policy:?} in {:?}", set.id);
        for (pool, name) in POOLS.iter().enumerate() {
            let view = replica.app().read_pool(View::Decided, ledger, name);
            let retired = self.rules.retired_ms(ledger, pool).is_some();
            // A shared partition doesn't make a pool only to retire it. Nor is it told of what was retired before it joined.
            let lacks_it = seat.partition != self.network.base_chain(ledger)
                && replica.app().pool_number(ledger, &PoolDigest::of(name)).is_none();
            let is_unheard_of = (lacks_it || self.network.addition_of(seat.partition).is_some())
                && [&view.free, &view.booked, &view.pending, &view.closed].iter().all(|units| units.is_empty());
            ensure!(
                view.retired == retired || (retired && is_unheard_of),
                "{seat:?} shows ledger {ledger}'s {name} as retired: {}",
                view.retired
            );
            let shown: Units =
                [view.free, view.booked, view.pending, view.closed].iter().flat_map(Units::iter).collect();
            let placed = self.books.places.range((ledger, pool, 0)..=(ledger, pool, u16::MAX));
            let expected: Units =
                placed.filter(|(_, place)| **place == seat.partition).map(|(unit, _)| unit.2).collect();
            // A hold may have run out since, and its pulled units have left for the base chain.
            let late =
                self.pulls.units().filter(|unit| (unit.0, unit.1) == (ledger, pool)).map(|unit| unit.2).collect();
            let (shown, expected) = (shown.without(&late), expected.without(&late));
            let base = self.network.base_chain(ledger);
            let is_holder = || self.gateway(base).holders(ledger, &PoolDigest::of(name)).contains(&seat.partition);
            ensure!(
                shown.is_empty() || retired || seat.partition == base || is_holder(),
                "{seat:?} has {shown:?} of ledger {ledger}'s {name}, unknown to the base chain"
            );
            ensure!(
                if retired { shown.without(&expected).is_empty() } else { shown == expected },
                "{seat:?} has {shown:?} of ledger {ledger}'s {name}, and should have {expected:?}"
            );
        }
        Ok(())
    }
}
