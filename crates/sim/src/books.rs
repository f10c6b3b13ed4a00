//! Keeps its own account of every unit, from the outcomes of decided blocks, and compares what replicas show.

use std::collections::{BTreeMap, BTreeSet};

use chimera_inventory::View;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Effect, Leaf, Operation, Units};
use chimera_types::{Hash, Height, LedgerId, PartitionId};

use crate::workload::POOLS;
use crate::world::{Seat, World};
use crate::{Path, Verdict, ensure};

/// A ledger, a position in [`POOLS`], and a number.
pub type Unit = (LedgerId, usize, u16);

struct Booking {
    partition: PartitionId,
    units: Vec<Unit>,
    expires_ms: Option<u64>,
}

#[derive(Default)]
pub struct Books {
    /// Where each unit is, or is on its way to.
    places: BTreeMap<Unit, PartitionId>,
    /// The committed bookings that hold units, by key. No two operations of a run have the same key.
    bookings: BTreeMap<String, Booking>,
    first_outcomes: BTreeMap<String, Leaf>,
    /// The units booked in a partition after each committed block that changed them.
    history: BTreeMap<(PartitionId, Height), BTreeSet<Unit>>,
}

impl Books {
    pub fn first_outcome(&self, key: &str) -> Option<&Leaf> {
        self.first_outcomes.get(key)
    }

    fn holder(&self, unit: &Unit) -> Option<&String> {
        self.bookings.iter().find(|(_, booking)| booking.units.contains(unit)).map(|(key, _)| key)
    }

    fn booked_at(&self, partition: PartitionId, height: Height, ledger: LedgerId, pool: usize) -> Units {
        let latest = self.history.range((partition, 0)..=(partition, height)).next_back();
        let units = latest.into_iter().flat_map(|(_, units)| units.range((ledger, pool, 0)..=(ledger, pool, u16::MAX)));
        units.map(|unit| unit.2).collect()
    }

    /// P3: whoever takes a unit finds it in that partition, and held by nobody.
    fn take(&self, key: &str, units: &[Unit], partition: PartitionId) -> Verdict {
        for unit in units {
            ensure!(self.holder(unit).is_none(), "P3: {key} took {unit:?}, which {:?} holds", self.holder(unit));
            let place = self.places.get(unit);
            ensure!(
                place == Some(&partition),
                "P3: {key} took {unit:?} in partition {partition}, but it is in {place:?}"
            );
        }
        Ok(())
    }
}

fn units_of(leaf: &Leaf, ledger: LedgerId) -> Vec<Unit> {
    let pool =
        |digest: &PoolDigest| POOLS.iter().position(|name| PoolDigest::of(name) == *digest).unwrap_or(usize::MAX);
    let held = leaf.holds.iter().map(|held| (held.ledger, pool(&held.pool), &held.units));
    let lots = leaf.verdict.business.iter().flat_map(|business| &business.moved);
    let moved = lots.map(|lot| (ledger, pool(&PoolDigest::of(&lot.pool)), &lot.units));
    held.chain(moved).flat_map(|(ledger, pool, units)| units.iter().map(move |unit| (ledger, pool, unit))).collect()
}

impl World {
    /// Enters the own business of a ledger that has decided a block, and accounts' operations if it is the last to.
    pub fn enter_in_books(&mut self, ledger: LedgerId, hash: Hash, committed: bool) -> Verdict {
        let known = &self.chains.blocks[&hash];
        let (block, leaves) = (known.block.clone(), known.leaves.clone());
        let (draft, held_before) = (&block.header.draft, self.books.bookings.len());
        if committed && !draft.is_merge() {
            let ended = |booking: &Booking| booking.expires_ms.is_some_and(|at| at <= draft.time_ms);
            self.books.bookings.retain(|_, booking| booking.partition != draft.partition || !ended(booking));
        }
        let expired = self.books.bookings.len() < held_before;
        if expired {
            self.coverage.reach(Path::HoldExpired);
        }
        for leaf in leaves.iter().filter(|leaf| leaf.author.operator().map_or(committed, |owner| owner == ledger)) {
            let key = leaf.key.to_string();
            if let Some(first) = self.books.first_outcomes.get(&key) {
                ensure!(first == leaf, "{key} was answered with {first:?} and then with {leaf:?}");
                self.coverage.reach(Path::KeyRepeated);
                continue;
            }
            ensure!(
                leaf.height.0 == draft.height,
                "{key} repeats an outcome of height {}, where it has none",
                leaf.height.0
            );
            self.enter_outcome(draft.partition, ledger, &key, leaf)?;
            self.books.first_outcomes.insert(key, leaf.clone());
        }
        if committed && (expired || !leaves.is_empty()) {
            let here = self.books.bookings.values().filter(|booking| booking.partition == draft.partition);
            let booked = here.flat_map(|booking| &booking.units).copied().collect();
            self.books.history.insert((draft.partition, draft.height), booked);
        }
        Ok(())
    }

    fn enter_outcome(&mut self, partition: PartitionId, ledger: LedgerId, key: &str, leaf: &Leaf) -> Verdict {
        let (books, units) = (&mut self.books, units_of(leaf, ledger));
        let named = |name: &str| self.network.partition_named(name).expect("the workload names real partitions");
        if leaf.verdict.reason.is_some() {
            ensure!(units.is_empty(), "{key} was refused, and took {units:?}");
            self.coverage.reach(Path::Refused);
            return Ok(());
        }
        match self.clients.operation(key).ok_or_else(|| format!("nobody sent {key}"))? {
            Operation::Book(book) => {
                let wanted: u32 = book.legs.iter().filter_map(|leg| Some(leg.count? * leg.pools.len() as u32)).sum();
                ensure!(units.len() == wanted as usize, "P2: {key} wanted {wanted} units, and got {units:?}");
                if let Some(old) = &book.replaces {
                    ensure!(books.bookings.remove(old).is_some(), "{key} replaced {old}, which held nothing");
                }
                books.take(key, &units, partition)?;
                books.bookings.insert(key.into(), Booking { partition, units, expires_ms: leaf.verdict.expires_ms });
                self.coverage.reach(Path::Booked);
            }
            Operation::Cancel(cancel) => {
                let released = books.bookings.remove(&cancel.booking).is_some();
                let effect = leaf.verdict.effect;
                ensure!(released == (effect == Some(Effect::Released)), "{key} had the wrong effect, {effect:?}");
                self.coverage.reach(Path::Cancelled);
            }
            Operation::Confirm(confirm) => {
                let booking = books.bookings.get_mut(&confirm.booking);
                booking.ok_or_else(|| format!("{key} confirmed a booking that held nothing"))?.expires_ms = None;
            }
            Operation::Move(moved) => {
                books.take(key, &units, partition)?;
                books.places.extend(units.into_iter().map(|unit| (unit, named(&moved.to))));
                self.coverage.reach(Path::Moved);
            }
            Operation::Withdraw(_) => {
                books.take(key, &units, partition)?;
                books.places.retain(|unit, _| !units.contains(unit));
            }
            Operation::Stock(stock) => {
                let to = named(&stock.partition);
                let units = (0..POOLS.len())
                    .flat_map(|pool| crate::workload::stock_of(to).map(move |unit| (ledger, pool, unit)));
                books.places.extend(units.map(|unit| (unit, to)));
            }
            _ => {}
        }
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
            // A side's own chain may record verdicts whose quorums this replica hasn't seen yet. A merge names
            // only what all sides have settled, and takes none of them back.
            let chain = std::iter::successors(replica.block(&replica.decided(ledger).1), |block| {
                replica.block(&block.header.draft.link(ledger)?.parent)
            });
            let recorded = chain.map(|block| block.header.draft.settled).fold(height, Height::max);
            for (pool, name) in POOLS.iter().enumerate() {
                let [committed, booked] =
                    [height, recorded].map(|at| self.books.booked_at(seat.partition, at, ledger, pool));
                let [settled, latest] =
                    [View::Committed, View::Decided].map(|view| inventory.read_pool(view, ledger, name));
                let agrees = settled.booked == committed
                    && settled.pending.is_empty()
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
        Ok(())
    }

    /// P6: after the moves home, a unit is still away only if some block, decided or not, has booked it there.
    pub fn check_all_came_home(&self, ledger: LedgerId) -> Verdict {
        let mut booked = BTreeSet::new();
        for known in self.chains.blocks.values() {
            let bookings = known.leaves.iter().filter(|leaf| leaf.author.operator().is_none());
            let partition = known.block.header.draft.partition;
            booked.extend(bookings.flat_map(|leaf| units_of(leaf, ledger)).map(|unit| (unit, partition)));
        }
        let home = self.network.base_chain(ledger);
        let mut away = self.books.places.iter().filter(|(unit, place)| unit.0 == ledger && **place != home);
        let left = away.find(|&(&unit, &place)| !booked.contains(&(unit, place)));
        left.map_or(Ok(()), |(unit, place)| Err(format!("P6: {unit:?} is free, and was left in partition {place}")))
    }

    /// Once nothing is on its way: a replica's side has exactly the units that belong there.
    pub fn check_stock(&self, seat: Seat, ledger: LedgerId) -> Verdict {
        let Some(replica) = self.replica(seat) else { return Ok(()) };
        for (pool, name) in POOLS.iter().enumerate() {
            let view = replica.app().read_pool(View::Decided, ledger, name);
            let shown: Units = [view.free, view.booked, view.pending].iter().flat_map(Units::iter).collect();
            let placed = self.books.places.range((ledger, pool, 0)..=(ledger, pool, u16::MAX));
            let expected: Units =
                placed.filter(|(_, place)| **place == seat.partition).map(|(unit, _)| unit.2).collect();
            ensure!(
                shown == expected,
                "{seat:?} has {shown:?} of ledger {ledger}'s {name}, and should have {expected:?}"
            );
        }
        Ok(())
    }
}
