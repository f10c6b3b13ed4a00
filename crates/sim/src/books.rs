//! Keeps its own account of every unit, booking and key, from the outcomes of decided blocks.

use std::collections::{BTreeMap, BTreeSet};

use chimera_inventory::{LAPSE_WAIT_MS, RETENTION_MS};
use chimera_ops::wire::PoolDigest;
use chimera_ops::{
    Amend, AmendLeg, Attest, Author, Book, Effect, ExtendHold, Leaf, Move, OnRevoke, Operation, Outcome, Reason,
    Retire, SetCapacity, SetRules, Units, Withdraw,
};
use chimera_types::{Draft, Hash, Height, LedgerId, PartitionId};

use crate::amending::{as_replacement, owner_of};
use crate::chains::Known;
use crate::changing::{Intent, has_half_a_digest, is_same_outcome};
use crate::keeping::{Kept, sold_by};
use crate::rules::Deed;
use crate::workload::{POOLS, RULED, pool_named, stock_of};
use crate::world::World;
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
    /// Where each account has had an intent or a decision.
    pub changers: BTreeSet<(PartitionId, Author)>,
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

impl World {
    /// Enters the own business of a ledger that has decided a block, and accounts' operations if it is the last to.
    pub fn enter_in_books(&mut self, ledger: LedgerId, hash: Hash, committed: bool) -> Verdict {
        let known = &self.chains.blocks[&hash];
        let (block, leaves, signers) = (known.block.clone(), known.leaves.clone(), known.signers.clone());
        let (draft, held_before) = (&block.header.draft, self.books.bookings.len());
        self.books.note_arrivals();
        if committed && !draft.is_merge() {
            let has_lapsed = |b: &Booking| b.ends_above.is_some_and(|solo| solo < draft.height);
            let is_due = |b: &Booking| {
                b.partition == draft.partition && b.expires_ms.is_some_and(|at| at <= draft.time_ms || has_lapsed(b))
            };
            let due: Vec<_> =
                self.books.bookings.iter().filter(|(_, b)| is_due(b)).map(|(key, _)| key.clone()).collect();
            due.iter().for_each(|key| self.books.end(key));
        }
        if draft.links.len() < self.network.ledgers_of(draft.partition).len() {
            let in_doubt = self.held_without_verdict(draft);
            self.books.let_holds_lapse(ledger, draft, &in_doubt);
        }
        let expired = self.books.bookings.len() < held_before;
        if expired {
            self.coverage.reach(Path::HoldExpired);
        }
        let expired = (committed && !draft.is_merge() && self.expire_intents(draft)) || expired;
        let (versions, kept) = (self.rules.version_count(ledger), self.chains.blocks[&hash].kept_home.clone());
        let kept = kept.into_iter().map(|unit| (unit, self.books.places.insert(unit, draft.partition)));
        let moved = Vec::from_iter(kept.filter(|(unit, _)| !self.books.pulled.contains(unit)));
        self.tallies.matches = self.chains.blocks[&hash].matches.clone();
        for (leaf, signer) in leaves.iter().zip(signers) {
            if owner_of(leaf).map_or(committed, |owner| owner == ledger) {
                let kept = self.kept_by(leaf).unwrap_or_default();
                let gives_up = self.sales_given_up_by(leaf);
                let confirms = self.confirmed_by(leaf, &kept);
                let extends = self.extended_by(leaf);
                let repeat = self.is_repeat(leaf, draft)?;
                let would_hold = if repeat { BTreeMap::new() } else { self.would_hold(leaf, &kept, draft) };
                let (partition, height, sets) = (draft.partition, draft.height, draft.sets());
                self.rules.note(Deed {
                    leaf: leaf.clone(),
                    signer,
                    partition,
                    height,
                    sets,
                    repeat,
                    follows_change: self.books.changers.contains(&(partition, leaf.author.clone())),
                    would_hold,
                    confirms,
                    extends,
                    kept,
                    gives_up,
                });
                if !repeat {
                    self.enter_outcome(draft, ledger, leaf)?;
                    self.enter_late_replacement(hash, leaf)?;
                }
            }
        }
        let may_stay = |(unit, to): &(Unit, Option<PartitionId>)| {
            self.rules.retired_ms(ledger, unit.1).is_some()
                || to.is_some_and(|to| self.rules.has_left_since(versions, ledger, to, &self.network))
        };
        ensure!(moved.iter().all(may_stay), "the base chain has kept {moved:?}, which were moved elsewhere");
        for (_, pull) in self.chains.blocks[&hash].pulls.clone().iter().filter(|(owner, _)| *owner == ledger) {
            self.enter_pull(pull, ledger, draft, versions)?;
        }
        let sent_home = self.chains.blocks[&hash].sent_home.iter().copied().filter(|unit| unit.0 == ledger);
        self.enter_sent_home(&Vec::from_iter(sent_home), draft, versions)?;
        let Known { revoked_singly: shown, sweeping, .. } = &self.chains.blocks[&hash];
        let is_due = |order: &mut Revocation| {
            if !committed || draft.is_merge() || order.partition != draft.partition || order.height > draft.height {
                return false;
            }
            let waits = order.waited < order.ahead
                && sweeping.contains(&order.ledger)
                && !shown.contains(&(order.booking.clone(), order.ledger));
            order.waited += usize::from(waits);
            !waits
        };
        let mut revoked: BTreeSet<_> =
            self.books.orders.extract_if(.., is_due).map(|order| (order.booking, order.ledger)).collect();
        if committed {
            revoked.extend(self.judge_swept(hash)?);
        }
        for (booking, ledger) in &revoked {
            if self.books.revoke(booking, *ledger) {
                self.coverage.reach(Path::LegRevoked);
            }
        }
        self.enter_matches(draft)?;
        if committed {
            self.books.latest.insert(draft.partition, draft.height);
        }
        if committed && (expired || !revoked.is_empty() || !leaves.is_empty()) {
            let here = self.books.bookings.iter().filter(|(_, booking)| booking.partition == draft.partition);
            let live = |key, booking: &Booking| Live {
                units: booking.units.iter().copied().collect(),
                expires_ms: booking.expires_ms,
                has_intent: self.books.intents.contains_key(key),
            };
            let live = here.map(|(key, booking)| (key.clone(), live(key, booking))).collect();
            self.books.history.insert((draft.partition, draft.height), live);
        }
        if committed {
            self.judge_sightings(hash)?;
        }
        Ok(())
    }

    /// Those that a block's operations and revocations have made, changed or ended, or may have.
    pub fn bookings_touched_by(&self, known: &Known) -> BTreeSet<String> {
        let mut keys = BTreeSet::from_iter(known.revoked());
        for leaf in known.leaves.iter().filter(|leaf| leaf.verdict.reason.is_none()) {
            keys.extend(match self.clients.operation(&leaf.key.to_string()) {
                Some(Operation::Book(book)) => book.original().cloned(),
                Some(Operation::Cancel(amend) | Operation::Confirm(amend)) => Some(amend.booking.clone()),
                Some(Operation::Amend(amend)) => Some(amend.booking.clone()),
                Some(Operation::Extend(extend)) => Some(extend.booking.clone()),
                Some(Operation::Revoke(revoke)) => revoke.booking.clone(),
                _ => None,
            });
            keys.insert(leaf.key.to_string());
        }
        keys
    }

    /// The units of the holds that a solo block's unsettled joint blocks have made, changed or ended, or may have.
    fn held_without_verdict(&self, solo: &Draft) -> BTreeSet<Unit> {
        let ledger = solo.links[0].set.ledger;
        let parent = |draft: &Draft| self.chains.blocks.get(&draft.link(ledger)?.parent);
        let chain = std::iter::successors(parent(solo), |known| parent(&known.block.header.draft));
        let unsettled = chain.take_while(|known| known.block.header.draft.height > solo.settled);
        let (mut keys, mut time_ms) = (BTreeSet::new(), 0);
        for known in unsettled {
            let draft = &known.block.header.draft;
            if draft.links.len() == 1 || draft.is_merge() {
                continue;
            }
            time_ms = time_ms.max(draft.time_ms);
            keys.extend(self.bookings_touched_by(known));
        }
        let is_touched = |(key, hold): &(&String, &Booking)| {
            keys.contains(*key)
                || hold.original.as_ref().is_some_and(|original| keys.contains(original))
                || hold.expires_ms.is_some_and(|at| at <= time_ms)
                || self.books.outcomes(key).last().is_some_and(|leaf| leaf.height.0 > solo.settled)
        };
        self.books.bookings.iter().filter(is_touched).flat_map(|(_, hold)| hold.units.iter().copied()).collect()
    }

    /// A key is kept until a week after both its outcome and the retirement of its pools. An amendment has the pools
    /// of the booking that it found, if it found one. A change of accounts or keys is kept for ever, or anybody could send it again.
    pub fn may_be_pruned(&self, key: &str, now_ms: u64) -> bool {
        let old = |since: u64| since + RETENTION_MS <= now_ms;
        let Some((_, leaves)) = self.books.keys.get(key).filter(|(since, _)| old(*since)) else { return false };
        let past = |ledger: &str, pools: &[String]| {
            let ledger = self.network.ledger_named(ledger).expect("the workload names real ledgers");
            pools.iter().all(|name| self.rules.retired_ms(ledger, pool_named(name)).is_some_and(old))
        };
        match self.clients.operation(key) {
            // A give-up by digest names no pools.
            Some(Operation::Book(_)) if has_half_a_digest(&leaves[0]) => true,
            Some(Operation::Book(book)) => {
                book.legs.iter().all(|leg| past(&leg.ledger, sold_by(leg)))
                    && units_of(&leaves[0], 0).iter().all(|unit| self.rules.retired_ms(unit.0, unit.1).is_some_and(old))
            }
            Some(
                Operation::Move(Move { ledger, pools, all: false, .. })
                | Operation::Withdraw(Withdraw { ledger, pools, .. })
                | Operation::Retire(Retire { ledger, pools, .. })
                | Operation::SetRules(SetRules { ledger, pools, .. })
                | Operation::SetCapacity(SetCapacity { ledger, pools, .. }),
            ) => past(ledger, pools),
            Some(
                Operation::Cancel(Amend { booking, .. })
                | Operation::Confirm(Amend { booking, .. })
                | Operation::Extend(ExtendHold { booking, .. }),
            ) => {
                let (first, found) = (&leaves[0], self.books.outcomes(booking).first());
                let before = |found: &&Leaf| (found.height, found.index) < (first.height, first.index);
                found.filter(before).is_none_or(|found| found.author != first.author)
                    || self.may_be_pruned(booking, now_ms)
            }
            Some(Operation::Amend(AmendLeg { booking, .. }) | Operation::Attest(Attest { booking, .. })) => {
                let (first, found) = (&leaves[0], self.books.outcomes(booking).first());
                found.is_none_or(|found| (found.height, found.index) > (first.height, first.index))
                    || self.may_be_pruned(booking, now_ms)
            }
            Some(Operation::Statement(_)) => true,
            _ => false,
        }
    }

    fn is_repeat(&mut self, leaf: &Leaf, draft: &Draft) -> Result<bool, String> {
        let key = leaf.key.to_string();
        match self.books.outcomes(&key).last() {
            Some(last) if is_same_outcome(last, leaf) => {
                self.coverage.reach(Path::KeyRepeated);
                return Ok(true);
            }
            Some(last) => {
                ensure!(self.may_be_pruned(&key, draft.time_ms), "{key} was answered with {last:?} and then {leaf:?}");
                self.coverage.reach(Path::KeyPruned);
            }
            None => {}
        }
        ensure!(leaf.height.0 == draft.height, "{key} repeats an outcome of height {}, and has none", leaf.height.0);
        self.books.keys.entry(key).or_insert((draft.time_ms, Vec::new())).1.push(leaf.clone());
        Ok(false)
    }

    /// See [`Deed::would_hold`].
    fn would_hold(&self, leaf: &Leaf, kept: &Kept, draft: &Draft) -> BTreeMap<LedgerId, (usize, usize)> {
        let (book, author) = match self.clients.operation(&leaf.key.to_string()) {
            Some(Operation::Book(book)) => (book.clone(), leaf.author.clone()),
            Some(Operation::Amend(amend)) => (as_replacement(amend), Author::Account(amend.account.clone())),
            _ => return BTreeMap::new(),
        };
        let mut bounds = BTreeMap::new();
        for leg in book.legs.iter().filter(|leg| !sold_by(leg).is_empty()) {
            let ledger = self.ledger_of(leg);
            let wanted = kept.wanted_by(leg, ledger) + kept.units.iter().filter(|unit| unit.0 == ledger).count();
            // A unit stops counting some time after its pool is retired.
            let counts = |unit: &Unit| self.rules.retired_ms(unit.0, unit.1).is_none();
            let [mut surely, mut perhaps, mut given_back, mut surely_given_back] =
                [(); 4].map(|()| BTreeSet::<Unit>::new());
            let own = |(_, b): &(_, &Booking)| b.partition == draft.partition && b.author == author;
            for (key, booking) in self.books.bookings.iter().filter(own) {
                let units = booking.units.iter().filter(|unit| unit.0 == ledger);
                let replaced = |old| old == key || Some(old) == booking.original.as_ref();
                if book.hold_ms.is_none() && book.original().is_some_and(replaced) {
                    given_back.extend(units.clone());
                    surely_given_back.extend(units.filter(|unit| counts(unit)));
                } else {
                    perhaps.extend(units.clone());
                    surely.extend(units.filter(|unit| counts(unit)));
                }
            }
            // A held replacement adds only what its original lacks. A refusal doesn't say what that would have been.
            let original = book.original().and_then(|old| self.books.bookings.get(old));
            let shared = |unit: &&Unit| unit.0 == ledger && original.is_some_and(|old| old.units.contains(unit));
            let both = BTreeSet::from_iter(units_of(leaf, ledger).into_iter().chain(kept.units.iter().copied()));
            let added = if book.hold_ms.is_some() { wanted - both.iter().filter(shared).count() } else { wanted };
            let least = if added > given_back.len() { surely.len() + added } else { 0 };
            bounds.extend((added > surely_given_back.len()).then_some((ledger, (least, perhaps.len() + added))));
        }
        bounds
    }

    fn enter_outcome(&mut self, draft: &Draft, ledger: LedgerId, leaf: &Leaf) -> Verdict {
        let (key, units, network) = (&leaf.key.to_string(), units_of(leaf, ledger), self.network.clone());
        let named = |name: &str| network.combination_named(name).expect("the workload names real partitions");
        if leaf.verdict.reason.is_some() {
            ensure!(units.is_empty(), "{key} was refused, and took {units:?}");
            self.coverage.reach(Path::Refused);
        }
        let order = self.clients.orders.get(key).ok_or_else(|| format!("nobody sent {key}"))?;
        let (operation, step, is_stand_in) = (order.operation.clone(), order.step.clone(), order.is_stand_in());
        step.iter().try_for_each(|step| self.enter_step(step, leaf, &units, draft))?;
        if let Operation::SetRules(set) = &operation {
            self.check_sharing(ledger, set, leaf)?;
        }
        let path = match operation {
            _ if is_stand_in => None,
            Operation::Book(book) => self.enter_booking(&book, leaf, units, draft)?,
            Operation::Cancel(cancel) => self.enter_cancellation(&cancel, leaf, draft)?,
            Operation::Confirm(confirm) => self.enter_confirmation(&confirm, leaf, draft)?,
            Operation::Extend(extend) => self.enter_extension(&extend, leaf, draft)?,
            Operation::Amend(amend) => self.enter_amendment(&amend, leaf, units, draft)?,
            Operation::Statement(draw) => self.enter_statement(&draw, leaf, draft)?,
            Operation::Attest(attest) => self.check_attestation(&attest, leaf, units, draft)?,
            Operation::SetCapacity(set) => self.enter_count(&set, leaf, (ledger, draft))?,
            _ if leaf.verdict.reason.is_some() => None,
            Operation::Move(moved) => {
                let resold = self.books.take_out(key, &units, draft.partition)?;
                let of = |name: &String| Vec::from_iter(units.iter().filter(|u| u.1 == pool_named(name)).map(|u| u.2));
                let lots: Vec<_> = moved.pools.iter().map(of).collect();
                let fits = |lot: &Vec<u16>| {
                    (!moved.same_units || *lot == lots[0])
                        && (!moved.all_or_none || Some(lot.len() as u32) == moved.count)
                };
                ensure!(lots.iter().all(fits), "{key} took {units:?}, against its conditions");
                if units.iter().any(|unit| POOLS[unit.1] == RULED || self.has_counts) {
                    self.rules.note_shipment(ledger, draft, named(&moved.to));
                }
                self.books.places.extend(units.into_iter().map(|unit| (unit, named(&moved.to))));
                let path = if moved.same_units { Path::MovedTogether } else { Path::Moved };
                Some(if resold { Path::HoldLapsed } else { path })
            }
            Operation::Withdraw(_) => {
                self.books.take_out(key, &units, draft.partition)?;
                self.books.places.retain(|unit, _| !units.contains(unit));
                self.tallies.short.extend(units.iter().map(|unit| (unit.0, unit.1)));
                Some(Path::Withdrawn)
            }
            Operation::Revoke(revoke) if revoke.booking.is_none() => {
                self.enter_sweep(ledger, &revoke);
                None
            }
            Operation::Revoke(revoke) => {
                let Draft { partition, height, .. } = *draft;
                let ahead = self.blocks_for_sweeps(ledger, partition, 0);
                self.books.revocations.push((ledger, Some(partition)));
                self.books.orders.extend(revoke.booking.map(|booking| Revocation {
                    ledger,
                    partition,
                    height,
                    booking,
                    ahead,
                    waited: 0,
                }));
                Some(Path::Revoked)
            }
            Operation::Stock(stock) => {
                let to = named(&stock.partition);
                let units = (0..POOLS.len()).flat_map(|pool| stock_of(to).map(move |unit| (ledger, pool, unit)));
                self.books.places.extend(units.map(|unit| (unit, to)));
                None
            }
            other => self.rules.change(ledger, &other, leaf, draft.time_ms),
        };
        path.into_iter().for_each(|path| self.coverage.reach(path));
        Ok(())
    }

    /// Whether the author must still be able to find this booking.
    pub fn is_surely_live(&self, booking: &str, leaf: &Leaf, draft: &Draft) -> bool {
        self.books.live(booking, &leaf.author).is_some() && !self.may_be_pruned(booking, draft.time_ms)
    }

    fn enter_booking(&mut self, book: &Book, leaf: &Leaf, units: Vec<Unit>, draft: &Draft) -> Entered {
        let (key, partition) = (&book.key, draft.partition);
        ensure!(leaf.notes.is_some_and(|notes| notes.remarks.terms == book.terms), "{key} has other terms in its leaf");
        let kept = self.check_kept(book, leaf, &units)?;
        let is_open = |old: &String| {
            let has_intent = self.books.intents.contains_key(old);
            self.books.live(old, &leaf.author).is_some_and(|old| old.original.is_some() || has_intent)
                || (book.hold_ms.is_some() && self.books.is_changing(old))
        };
        let is_given_up = leaf.verdict.reason == Some(Reason::GivenUp);
        ensure!(
            self.clients.intents.contains(&(key.clone(), is_given_up)),
            "{key} was given up: {is_given_up}, unasked"
        );
        let meets_open_change = book.original().is_some_and(is_open);
        if let Some(reason) = leaf.verdict.reason {
            ensure!(reason != Reason::ReplacementOpen || meets_open_change, "{key} met no open replacement");
            let denied =
                matches!(reason, Reason::Expired | Reason::Replaced | Reason::Revoked | Reason::UnknownBooking);
            let live = book.original().is_some_and(|old| self.is_surely_live(old, leaf, draft));
            ensure!(!(denied && live), "{key} was refused as {reason:?}, and what it replaces is live");
            self.check_lack(book, leaf, draft)?;
            return Ok(is_given_up.then_some(Path::GivenUp));
        }
        // The workload's deadlines for cancelling are all past, so only a hold can cut its replacement short.
        let inherited_ms = book.original().and_then(|old| self.books.bookings.get(old)?.expires_ms);
        let inherited_ms = inherited_ms.unwrap_or(u64::MAX);
        let expires_ms = book.hold_ms.map(|hold| inherited_ms.min(draft.time_ms + hold));
        ensure!(leaf.verdict.expires_ms == expires_ms, "{key} expires at {:?}", leaf.verdict.expires_ms);
        ensure!(!meets_open_change, "{key} replaced a booking that is part of an open replacement");
        let old = book.original().and_then(|old| self.books.bookings.get(old));
        let inherited = old.iter().flat_map(|old| &old.bound).filter(|own| kept.iter().any(|unit| unit.0 == own.0));
        let sold = units.iter().filter(|unit| POOLS[unit.1] == RULED && !kept.contains(unit));
        let bound = sold.map(|unit| (unit.0, key.clone())).chain(inherited.cloned()).collect();
        let original = book.original().cloned().filter(|_| expires_ms.is_some());
        if let Some(old) = book.original() {
            ensure!(self.books.live(old, &leaf.author).is_some(), "{key} replaced {old}, which held nothing of its");
            if original.is_none() {
                self.books.end(old);
            }
        }
        self.books.take(key, &units, partition, original.as_ref())?;
        let path = match (&book.replaces, &original) {
            (None, _) => Path::Booked,
            (_, None) => Path::Replaced,
            _ => Path::ReplacementHeld,
        };
        let (author, sold) =
            (leaf.author.clone(), Vec::from_iter(units.iter().copied().filter(|unit| !kept.contains(unit))));
        self.books.bookings.insert(
            key.clone(),
            Booking {
                partition,
                author,
                units,
                expires_ms,
                original,
                kept,
                bound,
                is_revoked_by_leg: book.on_revoke == Some(OnRevoke::Leg),
                revoked: BTreeSet::new(),
                had_intent: false,
                lapsed: BTreeSet::new(),
                resold: Vec::new(),
                ends_above: None,
            },
        );
        if book.legs.iter().any(|leg| leg.offer.is_some()) {
            self.coverage.reach(Path::SoldOnOffer);
        }
        self.check_caps(book, &leaf.author, draft)?;
        self.check_counts(key, &sold, draft)?;
        Ok(Some(path))
    }

    fn enter_cancellation(&mut self, cancel: &Amend, leaf: &Leaf, draft: &Draft) -> Entered {
        let Amend { key, booking, legs, .. } = cancel;
        if leaf.verdict.reason == Some(Reason::CancelUntilMs) {
            ensure!(self.books.may_be_bound(booking), "{key} came too late for {booking}, which has no deadline");
            return Ok(Some(Path::RefusedByRule));
        }
        if leaf.verdict.reason == Some(Reason::Preempted) {
            let is_known = self.books.outcomes(booking).last().is_some_and(|found| found.author == leaf.author);
            ensure!(!is_known || self.may_be_pruned(booking, draft.time_ms), "{key} didn't find {booking}");
            return Ok(None);
        }
        ensure!(leaf.verdict.effect != Some(Effect::Preempted), "{key} found nothing, and is committed");
        // Only a booking that was pruned can be live in the books and not found.
        let is_found = leaf.verdict.reason.is_some()
            || self.is_surely_live(booking, leaf, draft)
            || leaf.verdict.effect == Some(Effect::Released);
        if let Some((legs, live)) = legs.as_ref().zip(self.books.live(booking, &leaf.author).filter(|_| is_found)) {
            let all = self.ledgers_of_legs(booking);
            let ledgers: Option<Vec<_>> = legs.iter().map(|&leg| all.get(usize::from(leg)).copied()).collect();
            let goes = |unit: &Unit| ledgers.as_ref().is_some_and(|ledgers| ledgers.contains(&unit.0));
            let expected = match (live.units.iter().any(goes), live.units.iter().all(goes)) {
                _ if ledgers.is_none() => Err(Reason::UnknownLeg),
                (false, _) if ledgers.iter().flatten().any(|ledger| live.revoked.contains(ledger)) => {
                    Ok(Effect::AlreadyRevoked)
                }
                (false, _) => Ok(Effect::AlreadyCancelled),
                (_, false) if live.original.is_some() || self.books.is_changing(booking) => {
                    Err(Reason::ReplacementOpen)
                }
                _ => Ok(Effect::Released),
            };
            let got = (leaf.verdict.effect, leaf.verdict.reason);
            ensure!(got == (expected.ok(), expected.err()), "{key} got {got:?}, and not {expected:?}");
            if expected != Ok(Effect::Released) {
                return Ok(None);
            }
            if !live.units.iter().all(goes) {
                self.books.bookings.entry(booking.clone()).and_modify(|live| live.units.retain(|unit| !goes(unit)));
                return Ok(Some(Path::LegsCancelled));
            }
        }
        ensure!(leaf.verdict.reason.is_none(), "the cancellation {key} was refused: {:?}", leaf.verdict.reason);
        if leaf.verdict.effect != Some(Effect::Released) {
            ensure!(!self.is_surely_live(booking, leaf, draft), "{key} left {booking} live: {:?}", leaf.verdict.effect);
            return Ok(None);
        }
        ensure!(self.books.live(booking, &leaf.author).is_some(), "{key} released {booking}, which isn't its to end");
        self.books.end(booking);
        Ok(Some(Path::Cancelled))
    }

    /// Whether the leaf's reason can be why a hold isn't confirmed.
    pub fn may_bar_confirmation(&self, hold: &str, leaf: &Leaf, draft: &Draft) -> bool {
        matches!(leaf.verdict.reason, Some(Reason::AccountSuspended | Reason::Retired))
            || !self.is_surely_live(hold, leaf, draft)
    }

    fn enter_confirmation(&mut self, Amend { key, booking, .. }: &Amend, leaf: &Leaf, draft: &Draft) -> Entered {
        if let Some(reason) = leaf.verdict.reason {
            let fair = self.may_bar_confirmation(booking, leaf, draft);
            ensure!(fair, "{key} was refused as {reason:?}, and {booking} is live");
            return Ok((reason == Reason::Expired).then_some(Path::ConfirmedTooLate));
        }
        let live = self.books.bookings.get_mut(booking).filter(|booking| booking.author == leaf.author);
        let live = live.ok_or_else(|| format!("{key} confirmed {booking}, which held nothing"))?;
        ensure!(live.resold.is_empty(), "P3: {key} confirmed {booking}, whose units a solo ledger has used");
        let (held, original) = (live.expires_ms.take(), live.original.take());
        original.iter().for_each(|original| self.books.end(original));
        let effect = if held.is_some() { Effect::Confirmed } else { Effect::AlreadyConfirmed };
        ensure!(leaf.verdict.effect == Some(effect), "{key} had the wrong effect, {:?}", leaf.verdict.effect);
        Ok(held.map(|_| Path::Confirmed))
    }
}
