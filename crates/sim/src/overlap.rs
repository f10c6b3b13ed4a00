//! Reads that accept `overlap` assurance. They count a block before it is committed, so they are judged once it is.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use chimera_inventory::{Audience, PoolView, View};
use chimera_node::Replica;
use chimera_ops::{Author, Booking, BookingState, Change, FeedCursor, Hold, Operation, Place};
use chimera_types::{Block, Hash, Height, Kind, LedgerId, PartitionId};

use crate::audit::{decided_chain, recorded_height};
use crate::books::{Live, Unit};
use crate::cast::within_bound;
use crate::counting::owes_units;
use crate::wire::{EVERYONE, Group, Harm, Traffic, group};
use crate::workload::{POOLS, pool_named};
use crate::world::{MS, Micros, SECOND, Seat, World};
use crate::{Path, Verdict, ensure};

/// By the last block that they counted.
pub type Sightings = BTreeMap<Hash, Vec<Sighting>>;

/// All that one replica showed at one moment.
pub struct Sighting {
    seat: Seat,
    height: Height,
    /// The last block that it knew to be committed.
    committed: Height,
    /// No ledger had decided a later joint block, so nothing awaited a verdict.
    is_last: bool,
    sides: Vec<SideSighting>,
    bookings: Vec<(String, Booking)>,
}

struct SideSighting {
    ledger: LedgerId,
    /// How far its own ledger had decided. The units of a later block may be pending.
    decided: Height,
    /// Its pools, if its chain recorded no later verdict.
    pools: Vec<PoolView>,
    /// The last change of each booking in the operator's feed, if that was whole.
    feed: Option<BTreeMap<String, Change>>,
}

impl World {
    /// The block that such a read counts at a replica, and its height.
    fn assured_at(&self, seat: Seat) -> Option<(Hash, Height)> {
        let replica = self.replica(seat)?;
        let block = replica.assured().filter(|block| self.chains.assured.contains(block))?;
        Some((block, replica.app().assured_height(&block)?))
    }

    pub fn read_on_overlap(&mut self, seat: Seat) -> Verdict {
        let Some((block, height)) = self.assured_at(seat) else { return Ok(()) };
        let replica = &self.processes[seat.process].hosts[&seat.partition].replica;
        let (app, view) = (replica.app(), View::Assured(block));
        let is_later = |block: &Arc<Block>| block.header.draft.height > height && block.header.draft.links.len() > 1;
        let ledgers = self.network.ledgers_of(seat.partition);
        let is_last = !ledgers.iter().any(|&ledger| decided_chain(replica, ledger).any(is_later));
        let mut sighting =
            Sighting { seat, height, committed: app.height(None), is_last, sides: Vec::new(), bookings: Vec::new() };
        for &ledger in ledgers {
            let (decided, has_it) = (replica.decided(ledger).0, recorded_height(replica, ledger) <= height);
            let pools = POOLS.iter().filter(|_| has_it).map(|name| app.read_pool(view, ledger, name)).collect();
            let page = app.feed_in(view, Audience::Ledger(ledger), FeedCursor::START, 1_000);
            let is_whole = !page.more && app.pruned_ms().is_none() && self.covers(seat, &Author::Operator(ledger))?;
            let feed =
                is_whole.then(|| page.changes.into_iter().map(|change| (change.booking.clone(), change)).collect());
            sighting.sides.push(SideSighting { ledger, decided, pools, feed });
        }
        for (key, order) in self.clients.orders.iter().filter(|(_, order)| order.partition == seat.partition) {
            if let (Operation::Book(_), Author::Account(account)) = (&order.operation, &order.author)
                && self.covers(seat, &order.author)?
                && !self.may_seem_pruned(key, seat)
            {
                sighting.bookings.push((key.clone(), app.read_booking_at(account, key, view)));
            }
        }
        self.read_after(&sighting, &app.partners_places(view, None, &[]))?;
        self.sightings.entry(block).or_default().push(sighting);
        if self.books.latest(seat.partition) >= height { self.judge_sightings(block) } else { Ok(()) }
    }

    /// P2: given that read's token, no replica shows a leg of its bookings as free, even if it lacks the block's proof.
    fn read_after(&self, first: &Sighting, after: &[Place]) -> Verdict {
        for seat in self.seats().filter(|seat| seat.partition == first.seat.partition) {
            let Some(app) = self.replica(seat).map(Replica::app) else { continue };
            if app.height(None) < first.committed || !after.iter().all(|place| app.has_reached(place)) {
                continue;
            }
            for (key, booking) in &first.bookings {
                for (ledger, pool, unit) in self.units_in(&booking.holds) {
                    let view = app.view_for(Some(ledger), Some(None), after);
                    let is_free = app.read_pool(view, ledger, POOLS[pool]).free.iter().any(|free| free == unit);
                    ensure!(
                        !is_free || app.height_in(view, Some(ledger)) >= first.height,
                        "P2: {seat:?} shows a unit of {key} as free, after {:?} has shown it with overlap",
                        first.seat
                    );
                }
            }
        }
        Ok(())
    }

    /// P2 and P4: each read that counted this block showed just what the books have, now that it is committed.
    pub fn judge_sightings(&mut self, block: Hash) -> Verdict {
        for sighting in self.sightings.remove(&block).unwrap_or_default() {
            let Sighting { seat, height, .. } = sighting;
            let fault = |problem| format!("P4: {seat:?} read with overlap at height {height}, and {problem}");
            sighting.sides.iter().try_for_each(|side| self.judge_side(&sighting, side)).map_err(fault)?;
            self.judge_bookings(&sighting).map_err(fault)?;
        }
        Ok(())
    }

    fn judge_side(
        &self,
        &Sighting { seat, height, committed, is_last, .. }: &Sighting,
        side: &SideSighting,
    ) -> Verdict {
        for (pool, shown) in side.pools.iter().enumerate() {
            let freed = self.books.lapsed_above(seat.partition, committed, side.ledger, pool).without(&shown.booked);
            let booked = self.books.booked_at(seat.partition, height, side.ledger, pool).without(&freed);
            let unsure = if owes_units(shown) { shown.pending.intersection(&booked) } else { shown.pending.clone() };
            let agrees = shown.booked == booked.without(&shown.pending)
                && shown.free.intersection(&booked).is_empty()
                && (unsure.is_empty() || !is_last || side.decided < height);
            ensure!(agrees, "saw {shown:?} where ledger {} has {booked:?} of {} booked", side.ledger, POOLS[pool]);
        }
        let Some(feed) = &side.feed else { return Ok(()) };
        let is_live = |change: &Change| matches!(change.state, BookingState::Booked | BookingState::Held);
        let shown = feed.iter().filter(|(key, change)| is_live(change) && self.clients.operation(key).is_some());
        let own = |live: &Live| live.units.iter().filter(|unit| unit.0 == side.ledger).copied().collect();
        let has_units = |(_, units): &(_, BTreeSet<Unit>)| !units.is_empty();
        let shown: Vec<_> = shown.map(|(key, change)| (key, self.units_in(&change.holds))).filter(has_units).collect();
        let right = self.books.live_at(seat.partition, height).map(|(key, live)| (key, own(live)));
        let right: Vec<_> = right.filter(has_units).collect();
        ensure!(shown == right, "ledger {}'s feed had {shown:?} for {right:?}", side.ledger);
        Ok(())
    }

    fn judge_bookings(&mut self, Sighting { seat, height, committed, is_last, sides, bookings }: &Sighting) -> Verdict {
        let live: BTreeMap<_, _> = self.books.live_at(seat.partition, *height).collect();
        for (key, shown) in bookings {
            let first = self.books.outcomes(key).first().map(|leaf| leaf.height.0).filter(|first| first <= height);
            let agrees = match (shown.state, live.get(key)) {
                (BookingState::Pending, live) => !is_last || live.is_some_and(|live| live.has_intent),
                (BookingState::Unknown, _) => first.is_none(),
                (BookingState::Booked | BookingState::Held, live) => {
                    let (units, expires_ms) = (self.units_in(&shown.holds), shown.expires_ms);
                    live == Some(&&Live { units, expires_ms, has_intent: false })
                }
                (BookingState::Expired, Some(live)) => {
                    let lapse = |ledger| self.books.first_lapses.get(key)?.get(&ledger);
                    let had_lapsed = |side: &SideSighting| lapse(side.ledger).is_some_and(|&at| at <= side.decided);
                    live.expires_ms.is_some() && sides.iter().any(had_lapsed)
                }
                (_, live) => live.is_none() && first.is_some(),
            };
            ensure!(agrees, "saw {key} as {shown:?}, where the books have {:?}", live.get(key));
        }
        if !self.books.live_at(seat.partition, *committed).eq(live) {
            self.coverage.reach(Path::OverlapRead);
        }
        Ok(())
    }

    pub fn units_in(&self, holds: &[Hold]) -> BTreeSet<Unit> {
        let ledger = |hold: &Hold| self.network.ledger_named(&hold.ledger).expect("a read names real ledgers");
        holds
            .iter()
            .flat_map(|hold| hold.units.iter().map(|&unit| (ledger(hold), pool_named(&hold.pool), unit)))
            .collect()
    }

    /// A ledger is left with a bare quorum, between its partners' 1b and 2a votes on some bundles, and some process may
    /// restart after that. All who are left must come to count a block that any of them counts.
    pub fn read_while_partners_are_dark(&mut self) -> Verdict {
        let sides = self.cast.ledgers().flat_map(|l| self.partitions_of(l).into_iter().map(move |at| (at, l)));
        let connected: Vec<_> = sides.filter(|&(partition, ledger)| self.is_connected(partition, ledger)).collect();
        let Some((partition, ledger)) = self.dice.any(connected) else { return Ok(()) };
        self.trace(|| format!("ledger {ledger} is left with overlap in partition {partition}"));
        for _ in 0..2 {
            let bundle = self.bundle(partition);
            self.order(Operation::Book(bundle));
            self.demand("every operation is answered", |world| world.all_answered(|_| true))?;
        }
        let Some(lit) = self.quorum_without_partners(partition, ledger) else { return Ok(()) };
        self.trouble(
            !lit,
            EVERYONE,
            Traffic::Votes(Kind::TwoA),
            Harm::Lose { percent: 100, refused: false },
            Micros::MAX,
        );
        for _ in 0..self.dice.within(3..12) {
            self.order_for_an_account(partition);
            self.send_orders()?;
            self.run_for(40 * MS)?;
        }
        self.isolate(!lit, Traffic::All, Micros::MAX);
        self.run_for(SECOND)?;
        let mut seats = self.witnesses(partition, ledger);
        seats.retain(|seat| lit >> seat.process & 1 == 1);
        if let Some(seat) = self.dice.any(&seats).filter(|_| self.dice.percent(50)) {
            self.crash_until(seat.process, self.now + SECOND);
        }
        self.run_for(2 * SECOND)?;
        let known = seats.iter().filter_map(|&seat| self.replica(seat)?.assured());
        let known = known.filter(|block| self.chains.assured.contains(block));
        if let Some(goal) = known.map(|block| self.chains.blocks[&block].block.header.draft.height).max() {
            self.demand("readers who accept overlap see its blocks", |world| world.all_count(&seats, goal))?;
            seats.iter().try_for_each(|&seat| self.read_on_overlap(seat))?;
            if seats.iter().any(|&seat| self.assured_at(seat).is_some()) {
                self.coverage.reach(Path::OverlapReadInOutage);
            }
        }
        self.heal()
    }

    /// The gateways and a bare quorum of the ledger that is none of some partner, with the leader if possible.
    fn quorum_without_partners(&mut self, partition: PartitionId, ledger: LedgerId) -> Option<Group> {
        let gateways = group((0..self.processes.len()).filter(|&id| self.processes[id].validator.is_none()));
        let leads = |seat: &Seat| seat.partition == partition && self.replica(*seat).is_some_and(Replica::is_leader);
        let leaders = group(self.seats().filter(leads).map(|seat| seat.process));
        let quorums = [(); 8].map(|()| self.bare_quorum(ledger, None) | gateways);
        let darkens_a_partner = |lit: &Group| {
            let is_dark = |&other: &LedgerId| !within_bound(self.chains.latest_weights(other), |id| lit >> id & 1 == 0);
            self.network.ledgers_of(partition).iter().any(is_dark)
        };
        quorums.into_iter().filter(darkens_a_partner).max_by_key(|lit| lit & leaders != 0)
    }

    fn is_connected(&self, partition: PartitionId, ledger: LedgerId) -> bool {
        let ledgers = self.network.ledgers_of(partition);
        let connects = |other| self.chains.latest_set(ledger).connected_to(self.chains.latest_set(other));
        ledgers.len() > 1 && ledgers.iter().all(|&other| other == ledger || connects(other))
    }

    fn all_count(&self, seats: &[Seat], goal: Height) -> Verdict {
        for &seat in seats {
            let replica = self.replica(seat).ok_or_else(|| format!("{seat:?} isn't running"))?;
            let assured = replica.assured().and_then(|block| replica.app().assured_height(&block));
            let height = assured.unwrap_or(replica.app().height(None));
            ensure!(height >= goal, "{seat:?} counts height {height}, and not {goal}");
        }
        Ok(())
    }
}
