//! Keeps its own account of every unit, booking and key. `blocks` and `outcomes` enter what is decided, and judge it by that.

mod blocks;
mod outcomes;

use std::collections::{BTreeMap, BTreeSet};

use chimera_inventory::LAPSE_WAIT_MS;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Author, Leaf, Outcome, Units};
use chimera_types::{Draft, Height, LedgerId, PartitionId};

use crate::changing::Intent;
use crate::parting::Partings;
use crate::workload::POOLS;
use crate::{Path, Verdict, ensure};

/// A ledger, a position in [`POOLS`], and a number.
pub type Unit = (LedgerId, usize, u16);

/// The path that an outcome took, unless it breaks a promise.
pub type Entered = Result<Option<Path>, String>;

#[derive(Debug)]
pub struct Booking {
    pub partition: PartitionId,
    pub author: Author,
    pub units: Vec<Unit>,
    pub expires_ms: Option<u64>,
    /// The booking that stands until this hold is confirmed.
    pub original: Option<String>,
    /// Those of its units that it has carried over.
    pub kept: Vec<Unit>,
    /// The ledgers whose legs were sold in the pool that has rules, each with the booking that bought it. A leg keeps its deadline
    /// wherever it is moved.
    pub bound: BTreeSet<(LedgerId, String)>,
    pub is_revoked_by_leg: bool,
    /// The ledgers that have revoked only their own legs.
    revoked: BTreeSet<LedgerId>,
    pub had_intent: bool,
    /// The ledgers that have decided a solo block long after its deadline, and so may have freed their units.
    pub lapsed: BTreeSet<LedgerId>,
    /// Those of its units that such a ledger has moved or withdrawn.
    pub resold: Vec<Unit>,
    /// The lowest solo block in which it must have lapsed. A later joint block ends it, even if its time is earlier.
    ends_above: Option<Height>,
}

impl Booking {
    /// Whether this unit's leg can have a deadline.
    pub fn binds(&self, unit: &Unit) -> bool {
        self.bound.iter().any(|(ledger, _)| *ledger == unit.0)
    }
}

/// What a read shows of a booking that holds units.
#[derive(Debug, PartialEq, Eq)]
pub struct Live {
    pub units: BTreeSet<Unit>,
    pub expires_ms: Option<u64>,
    pub has_intent: bool,
}

/// An order to revoke one booking, which the first committed block from its height on carries out.
struct Revocation {
    ledger: LedgerId,
    partition: PartitionId,
    height: Height,
    booking: String,
    /// It may let this many blocks pass, which its ledger's unfinished revocations of pools may take.
    ahead: usize,
    waited: usize,
}

#[derive(Default)]
pub struct Books {
    /// Where each unit is, or is on its way to.
    pub places: BTreeMap<Unit, PartitionId>,
    /// Those that have surely arrived there, since a booking has had them.
    pub arrived: BTreeMap<Unit, PartitionId>,
    /// Those that a pull has taken there, and no move.
    pub pulled: BTreeSet<Unit>,
    /// The committed bookings that hold units, by key. No two operations of a run have the same key.
    pub bookings: BTreeMap<String, Booking>,
    /// By their bookings.
    pub intents: BTreeMap<String, Intent>,
    pub partings: Partings,
    /// When each key got its first outcome, and all that it has had. Only one that was pruned gets another.
    keys: BTreeMap<String, (u64, Vec<Leaf>)>,
    /// A partition's live bookings after each committed block that changed them.
    history: BTreeMap<(PartitionId, Height), BTreeMap<String, Live>>,
    latest: BTreeMap<PartitionId, Height>,
    orders: Vec<Revocation>,
    /// By ledger and account, oldest first.
    pub statements: BTreeMap<(PartitionId, LedgerId, String), Vec<Outcome>>,
    /// Where a chunk of records was filled as the run grew old.
    pub old_partition: Option<PartitionId>,
    /// A week closes the open chunk of every partition, however few records it has.
    pub is_week_old: bool,
    /// A ledger's revocations so far: those of one booking with their partition, and those of pools with none.
    pub revocations: Vec<(LedgerId, Option<PartitionId>)>,
    /// For each unit of a hold that has lapsed, the last solo block that may have freed it.
    lapsed: BTreeMap<(PartitionId, Unit), Height>,
    /// For each hold, the first solo block of each ledger in which it may have lapsed.
    pub first_lapses: BTreeMap<String, BTreeMap<LedgerId, Height>>,
}

impl Books {
    pub fn outcomes(&self, key: &str) -> &[Leaf] {
        self.keys.get(key).map_or(&[], |(_, leaves)| leaves)
    }

    /// The height of the partition's last committed block.
    pub fn latest(&self, partition: PartitionId) -> Height {
        self.latest.get(&partition).copied().unwrap_or_default()
    }

    pub fn whole_chunks(&self, partition: PartitionId) -> usize {
        usize::from(self.is_week_old) + usize::from(self.old_partition == Some(partition))
    }

    /// Whether the revocation of one booking may be waiting behind those of pools.
    pub fn may_have_queued(&self, partition: PartitionId) -> bool {
        self.orders.iter().any(|order| order.partition == partition && order.ahead > 0)
    }

    /// Another account's booking is as good as none.
    pub fn live(&self, key: &str, author: &Author) -> Option<&Booking> {
        self.bookings.get(key).filter(|booking| booking.author == *author)
    }

    /// Whether a booking has an open replacement.
    pub fn is_changing(&self, key: &str) -> bool {
        self.bookings.values().any(|booking| booking.original.as_deref() == Some(key))
    }

    /// Whether a booking is one that can have a cancellation deadline.
    pub fn may_be_bound(&self, key: &str) -> bool {
        let is_ruled = |booking: &Booking| booking.units.iter().any(|unit| booking.binds(unit));
        self.bookings.get(key).is_some_and(|booking| booking.expires_ms.is_none() && is_ruled(booking))
    }

    /// Ends a booking, and its open replacement.
    pub fn end(&mut self, key: &str) {
        self.bookings.retain(|own, booking| own != key && booking.original.as_deref() != Some(key));
    }

    /// Returns whether the booking has lost that ledger's leg, and stands on.
    fn revoke(&mut self, key: &str, ledger: LedgerId) -> bool {
        let is_giving_up = self.bookings.get(key).is_some_and(|booking| self.is_giving_up(key, booking, ledger));
        if let Some(booking) = self.bookings.get_mut(key).filter(|one| one.expires_ms.is_none())
            && (booking.is_revoked_by_leg || is_giving_up)
            && booking.units.iter().any(|unit| unit.0 != ledger)
        {
            let loses = booking.units.extract_if(.., |unit| unit.0 == ledger).count() > 0;
            booking.revoked.extend(loses.then_some(ledger));
            self.intents.entry(key.into()).and_modify(|intent| intent.has_lost_a_leg |= loses);
            self.bookings.retain(|_, other| !loses || other.original.as_deref() != Some(key));
            return loses;
        }
        self.end(key);
        false
    }

    pub fn live_at(&self, partition: PartitionId, height: Height) -> impl Iterator<Item = (&String, &Live)> {
        self.history.range((partition, 0)..=(partition, height)).next_back().into_iter().flat_map(|(_, live)| live)
    }

    pub fn booked_at(&self, partition: PartitionId, height: Height, ledger: LedgerId, pool: usize) -> Units {
        let units = self.live_at(partition, height).flat_map(|(_, live)| &live.units);
        let units = units.filter(|unit| (unit.0, unit.1) == (ledger, pool)).map(|unit| unit.2);
        BTreeSet::from_iter(units).into_iter().collect()
    }

    /// The units of a pool that solo blocks above this height may have freed.
    pub fn lapsed_above(&self, partition: PartitionId, height: Height, ledger: LedgerId, pool: usize) -> Units {
        let units = self.lapsed.range((partition, (ledger, pool, 0))..=(partition, (ledger, pool, u16::MAX)));
        units.filter(|(_, last)| **last > height).map(|((_, unit), _)| unit.2).collect()
    }

    /// Holds with a unit that is `in_doubt` may be passed over.
    fn let_holds_lapse(&mut self, ledger: LedgerId, solo: &Draft, in_doubt: &BTreeSet<Unit>) {
        let is_due = |booking: &Booking| booking.expires_ms.is_some_and(|at| at + LAPSE_WAIT_MS <= solo.time_ms);
        let due: BTreeSet<_> =
            self.bookings.iter().filter(|(_, booking)| is_due(booking)).map(|(key, _)| key.clone()).collect();
        for (key, booking) in self.bookings.iter_mut().filter(|(_, booking)| booking.partition == solo.partition) {
            // A held replacement goes with its original.
            if is_due(booking) || booking.original.as_ref().is_some_and(|original| due.contains(original)) {
                booking.lapsed.insert(ledger);
                self.first_lapses.entry(key.clone()).or_default().entry(ledger).or_insert(solo.height);
                let own = booking.units.iter().filter(|unit| unit.0 == ledger);
                self.lapsed.extend(own.map(|&unit| ((solo.partition, unit), solo.height)));
                if is_due(booking) && booking.units.iter().all(|unit| !in_doubt.contains(unit)) {
                    booking.ends_above = Some(booking.ends_above.unwrap_or(solo.height).min(solo.height));
                }
            }
        }
    }

    /// An operator takes units out of a partition. Returns whether some were those of a hold that had lapsed.
    pub fn take_out(&mut self, key: &str, units: &[Unit], partition: PartitionId) -> Result<bool, String> {
        let mut resold = false;
        self.pulled.retain(|unit| !units.contains(unit));
        for booking in self.bookings.values_mut().filter(|booking| booking.partition == partition) {
            for unit in units.iter().filter(|unit| booking.units.contains(unit) && booking.lapsed.contains(&unit.0)) {
                booking.resold.push(*unit);
                resold = true;
            }
        }
        self.take(key, units, partition, None).map(|()| resold)
    }

    fn note_arrivals(&mut self) {
        for Booking { units, resold, partition, .. } in self.bookings.values() {
            self.arrived.extend(units.iter().filter(|unit| !resold.contains(unit)).map(|&unit| (unit, *partition)));
        }
        self.arrived.retain(|unit, at| self.places.get(unit) == Some(at));
    }

    /// P3: whoever takes a unit finds it in that partition, and held by nobody but its `original`.
    pub fn take(&self, key: &str, units: &[Unit], partition: PartitionId, original: Option<&String>) -> Verdict {
        for unit in units {
            let holds = |booking: &Booking| booking.units.contains(unit) && !booking.resold.contains(unit);
            let holder = self.bookings.iter().find(|(key, booking)| holds(booking) && Some(*key) != original);
            ensure!(holder.is_none(), "P3: {key} took {unit:?}, which {holder:?} holds");
            let place = self.places.get(unit);
            ensure!(
                place == Some(&partition),
                "P3: {key} took {unit:?} in partition {partition}, but it is in {place:?}"
            );
        }
        Ok(())
    }
}

pub fn units_of(leaf: &Leaf, ledger: LedgerId) -> Vec<Unit> {
    let pool =
        |digest: &PoolDigest| POOLS.iter().position(|name| PoolDigest::of(name) == *digest).unwrap_or(usize::MAX);
    let held = leaf.holds.iter().map(|held| (held.ledger, pool(&held.pool), &held.units));
    let lots = leaf.verdict.business.iter().flat_map(|business| &business.moved);
    let moved = lots.map(|lot| (ledger, pool(&PoolDigest::of(&lot.pool)), &lot.units));
    held.chain(moved).flat_map(|(ledger, pool, units)| units.iter().map(move |unit| (ledger, pool, unit))).collect()
}
