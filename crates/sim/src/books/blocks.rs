//! Enters a decided block in the books: what time and revocations do in it, and which of its outcomes are new.

use std::collections::{BTreeMap, BTreeSet};

use chimera_inventory::RETENTION_MS;
use chimera_ops::{
    Amend, AmendLeg, Attest, Author, ExtendHold, Leaf, Move, Operation, Retire, SetCapacity, SetRules, Withdraw,
};
use chimera_types::{Draft, Hash, LedgerId, PartitionId};

use super::{Booking, Live, Revocation, Unit, units_of};
use crate::amending::{as_replacement, owner_of};
use crate::chains::Known;
use crate::changing::{has_half_a_digest, is_same_outcome};
use crate::keeping::{Kept, sold_by};
use crate::rules::Deed;
use crate::workload::pool_named;
use crate::world::World;
use crate::{Path, Verdict, ensure};

impl World {
    /// Enters the own business of a ledger that has decided a block, and accounts' operations if it is the last to.
    pub fn enter_in_books(&mut self, ledger: LedgerId, hash: Hash, committed: bool) -> Verdict {
        let known = &self.chains.blocks[&hash];
        let (block, leaves, signers) = (known.block.clone(), known.leaves.clone(), known.signers.clone());
        let (draft, held_before) = (&block.header.draft, self.books.bookings.len());
        self.books.note_arrivals();
        if committed && !draft.is_merge() {
            self.books.begin_partings(draft);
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
                    underway: self.books.partings.underway(draft, &leaf.author, !repeat && self.is_decision(leaf)),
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
        self.note_debts(ledger, draft);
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
            let is_kept_retired = |unit: &&Unit| book.hold_ms.is_none() && unit.0 == ledger && !counts(unit);
            let retired = kept.units.iter().filter(is_kept_retired).count();
            let least = if added > given_back.len() { surely.len() + added - retired } else { 0 };
            bounds.extend((added > surely_given_back.len()).then_some((ledger, (least, perhaps.len() + added))));
        }
        bounds
    }
}
