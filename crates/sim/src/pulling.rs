//! Pulls of shared units and of quotas, which are sent once and never followed up, as by gateways that die.

use std::collections::{BTreeMap, BTreeSet};

use chimera_inventory::{PULL_LIFE_MS, plan};
use chimera_ops::wire::{Body, Bundle, Command, Key, PoolDigest};
use chimera_ops::{
    Ask, Author, Book, Leaf, Leg, OpKind, Operation, PoolRules, Pull, Reason, Seniority, SetRules, Units,
};
use chimera_types::{Draft, Height, LedgerId, PartitionId};

use crate::books::{Unit, units_of};
use crate::cast::{ACCOUNTS, HOUSE};
use crate::keeping::sold_by;
use crate::workload::{POOLS, RULED, pool_named};
use crate::world::{Micros, SECOND, World};
use crate::{Path, Verdict, ensure};

/// The pool that is shared from the start, in some runs.
pub const SHARED: &str = POOLS[0];
/// Pulls are dated this far back, so that they run out soon, and at the latest after that long.
const AGE_MS: u64 = 22_000;
const LIFE: Micros = 18 * SECOND;

#[derive(Default)]
pub struct Pulls {
    /// Where each was to send its units, and until when it may take effect.
    sent: BTreeMap<String, (PartitionId, Micros)>,
    /// The time that each is dated.
    since_ms: BTreeMap<String, u64>,
    /// Those that ask for quota. Their holds only count the account's units.
    of_quota: BTreeSet<String>,
    /// Those that ask only for policies, and may run again.
    of_pools: BTreeSet<String>,
    decided: BTreeSet<String>,
    served: BTreeSet<String>,
    /// The bookings that were sent at least once as unable to pull, or with no advice.
    given_up: BTreeSet<String>,
    /// Where and at which height each unit was last pulled.
    units: BTreeMap<Unit, (PartitionId, Height)>,
}

impl Pulls {
    pub fn note_advice(&mut self, key: &Key, bundle: &Bundle) {
        self.given_up.extend(bundle.advice.as_ref().is_none_or(|advice| !advice.may_pull).then(|| key.to_string()));
    }

    /// The units that were pulled, but for those of [`World::forget_seen_pulls`].
    pub fn units(&self) -> impl Iterator<Item = Unit> {
        self.units.keys().copied()
    }
}

pub fn is_pull(leaf: &Leaf) -> bool {
    leaf.notes.is_some_and(|notes| notes.op == OpKind::Pull)
}

impl World {
    pub fn order_first_rules(&mut self) {
        let ledgers = self.cast.ledgers().filter(|_| self.dice.percent(50)).collect::<Vec<_>>();
        for ledger in ledgers {
            let max_per_account = self.dice.pick(&[None, Some(2), Some(4)]);
            for (pool, max_per_account) in [(SHARED, None), (RULED, max_per_account)] {
                let (key, ledger) = (self.clients.next_key(), self.network.ledger(ledger).name.clone());
                let rules = PoolRules { shared: true, max_per_account, ..PoolRules::default() };
                self.order(Operation::SetRules(SetRules {
                    key,
                    ledger,
                    pools: vec![pool.into()],
                    rules: rules.into(),
                    merge: false,
                    create: true,
                }));
            }
        }
    }

    /// Pulls what a new bundle would need if `home` had nothing on `ledger`, or else its account's quota.
    pub fn order_a_pull(&mut self, ledger: LedgerId, home: PartitionId) -> Verdict {
        let (author, mut book) = (Author::Account(self.dice.pick(&ACCOUNTS[..2]).into()), self.bundle(home));
        book.legs.iter_mut().for_each(|leg| leg.same_units = self.dice.percent(50));
        let running = |at: &PartitionId| self.replica(self.gateway_seat(*at)).is_some();
        let sources: Vec<_> = self.partitions_of(ledger).into_iter().filter(running).collect();
        let asks: Vec<_> = if self.dice.percent(40) {
            sources.into_iter().map(|at| (at, Ask::Quota(vec![(PoolDigest::of(RULED), 2)]))).collect()
        } else if self.dice.percent(20) {
            let base = sources.into_iter().filter(|&at| at == self.network.base_chain(ledger) && at != home);
            base.map(|at| (at, Ask::Pools(POOLS.map(PoolDigest::of).into()))).collect()
        } else {
            self.plan_a_pull(&book, ledger, sources.into_iter().filter(|&at| at != home))
        };
        asks.into_iter().try_for_each(|(source, ask)| self.send_a_pull(&author, ledger, (source, home), ask))?;
        self.order(Operation::Book(book)).author = author;
        Ok(())
    }

    /// Pulls a unit out of the ledger's base chain, which the storm's pulls are hardly ever late enough to do in an outage.
    pub fn pull_behind_the_moves(&mut self, ledger: LedgerId) -> Verdict {
        let home = self.network.base_chain(ledger);
        let away = self.partitions_of(ledger).into_iter().filter(|&partition| partition != home);
        let Some(to) = self.dice.any(away) else { return Ok(()) };
        let book = self.bundle_of(to, Some(SHARED));
        for (source, ask) in self.plan_a_pull(&book, ledger, [home]) {
            self.send_a_pull(&Author::Account(HOUSE.into()), ledger, (source, to), ask)?;
            self.demand("pulls are over", World::pulls_are_over)?;
        }
        Ok(())
    }

    fn gateway_ms(&self) -> u64 {
        self.processes[self.cast.cards.len()].now(self.now).wall_ms
    }

    /// What to ask of these sources, if a booking's partition had nothing on `ledger`.
    fn plan_a_pull(
        &mut self,
        book: &Book,
        ledger: LedgerId,
        sources: impl IntoIterator<Item = PartitionId>,
    ) -> Vec<(PartitionId, Ask)> {
        let compiled = Operation::Book(book.clone()).compile(&self.network, None).expect("the workload is valid");
        let Body::Book(bundle) = compiled.body else { unreachable!("a booking has a bundle") };
        let now_ms = self.gateway_ms();
        let supply =
            |at| Some((at, self.replica(self.gateway_seat(at))?.app().sight(&bundle, ledger, now_ms).possible));
        let others: Vec<_> = sources.into_iter().filter_map(supply).collect();
        let own =
            bundle.choices.iter().map(|leg| Some(if leg.ledger == ledger { Units::default() } else { Units::every() }));
        let plan = plan(&bundle, (&Vec::from_iter(own), &Default::default()), &others, self.dice.below(3));
        plan.unwrap_or_default().into_iter().map(|((at, _), needs)| (at, Ask::Units(needs))).collect()
    }

    pub fn send_a_pull(
        &mut self,
        author: &Author,
        ledger: LedgerId,
        (source, home): (PartitionId, PartitionId),
        ask: Ask,
    ) -> Verdict {
        if !self.openings.allows(ledger, home) {
            return Ok(());
        }
        let (key, seat) = (format!("pull {}", self.pulls.sent.len()), self.gateway_seat(source));
        let seniority =
            Seniority { since_ms: self.gateway_ms().saturating_sub(AGE_MS), lot: self.dice.below(9) as u64 };
        let is_for_pools = matches!(ask, Ask::Pools(_));
        // One that only introduces its account is repeated for as long as its ledger is dark, and nothing waits for it.
        let life = if matches!(&ask, Ask::Pools(pools) if pools.is_empty()) { 0 } else { LIFE };
        let is_for_quota = matches!(ask, Ask::Quota(_));
        let base = Some(self.network.base_chain(ledger)).filter(|&base| ![base, home].contains(&source));
        let alias = base.and_then(|base| self.replica(self.gateway_seat(base))?.app().alias(home));
        let body = Body::Pull(Pull { ledger, to: alias.map_or(home, |alias| alias.0), seniority, ask }.into());
        let command = [Command { key: Key::new(&key).expect("it is short"), body }];
        let Some(place) = self.replica(seat).is_some().then(|| self.valid_key(seat, author)).flatten() else {
            return Ok(());
        };
        self.pulls.of_pools.extend(is_for_pools.then(|| key.clone()));
        self.pulls.of_quota.extend(is_for_quota.then(|| key.clone()));
        self.pulls.since_ms.insert(key.clone(), seniority.since_ms);
        self.pulls.sent.insert(key, (home, self.now + life));
        (0..self.dice.pick(&[1, 1, 2])).try_for_each(|_| self.submit(seat, author, place, &command))
    }

    /// P3: a pull runs once and in time, and takes only units of a shared pool that are there and that no booking holds.
    /// The ledger's rules had this many `versions` before the block.
    pub fn enter_pull(&mut self, leaf: &Leaf, ledger: LedgerId, draft: &Draft, versions: usize) -> Verdict {
        let key = leaf.key.to_string();
        let units = if self.pulls.of_quota.contains(&key) { Default::default() } else { units_of(leaf, ledger) };
        let &(to, _) = self.pulls.sent.get(&key).ok_or_else(|| format!("nobody sent {key}"))?;
        self.pulls.decided.insert(key.clone());
        if leaf.is_put_off() {
            return Ok(());
        }
        if self.pulls.of_pools.contains(&key) {
            ensure!(units.is_empty(), "{key} asked for no units, and took {units:?}");
            return Ok(());
        }
        ensure!(self.pulls.served.insert(key.clone()), "{key} was served twice");
        ensure!(draft.time_ms < self.pulls.since_ms[&key] + PULL_LIFE_MS, "{key} was served after it had run out");
        let is_shared = |unit: &Unit| self.rules.may_be_shared(draft, versions, *unit);
        ensure!(units.iter().all(is_shared), "{key} took {units:?}, which are closed or not shared");
        self.send_units(&key, (&units, to), draft)?;
        self.books.pulled.extend(&units);
        if self.pulls.of_quota.contains(&key) || units.iter().any(|unit| POOLS[unit.1] == RULED || self.has_counts) {
            self.rules.note_shipment(ledger, draft, to);
        }
        self.coverage.reach(if units.is_empty() { Path::QuotaPulled } else { Path::Pulled });
        if !units.is_empty() && draft.links.len() < self.network.ledgers_of(draft.partition).len() {
            self.coverage.reach(Path::PulledWhileSolo);
        }
        Ok(())
    }

    /// P3: a block sends home only what a pull could take, and only in an outage what the operator has placed. Beyond that it sends
    /// at most as many as a pool owes.
    pub fn enter_sent_home(&mut self, units: &[Unit], draft: &Draft, versions: usize) -> Verdict {
        let Some(&(ledger, ..)) = units.first() else { return Ok(()) };
        let (base, from) = (self.network.base_chain(ledger), draft.partition);
        if self.rules.may_have_left(draft, ledger, &self.network) {
            return self.send_units("a side that has left", (units, base), draft);
        }
        let is_solo = draft.links.len() < self.network.ledgers_of(from).len();
        for pool in BTreeSet::from_iter(units.iter().map(|unit| unit.1)) {
            let own = units.iter().filter(|unit| unit.1 == pool);
            let is_placed = |unit: &Unit| !self.books.pulled.contains(unit);
            let must_stay =
                |unit: &&Unit| (is_placed(unit) && !is_solo) || !self.rules.may_be_shared(draft, versions, **unit);
            let (kept, owed) =
                (Vec::from_iter(own.clone().filter(must_stay)), self.tallies.debts.most_in(draft, ledger, pool));
            ensure!(
                kept.len() <= owed,
                "{kept:?} went home from {from}, are placed or not shared, and {owed} are owed"
            );
            self.coverage.reach(match (own.copied().any(|unit| is_placed(&unit)), owed > 0, is_solo) {
                (false, ..) => Path::IdleWentHome,
                (true, false, _) => Path::SentHome,
                (true, true, false) => Path::OwedUnitsReturned,
                (true, true, true) => Path::OwedUnitsReturnedWhileSolo,
            });
        }
        self.send_units("a block", (units, base), draft)
    }

    /// No account keeps units from others by pulling: those that nobody has booked end up on the base chain.
    pub fn idle_units_are_home(&self, ledger: LedgerId) -> Verdict {
        let is_stranded = |unit: &&Unit| {
            let is_away = |&place: &PartitionId| place != self.network.base_chain(ledger) && self.is_sound(place);
            (unit.0 == ledger && self.books.places.get(unit).is_some_and(is_away) && self.rules.is_shared(**unit))
                && self.books.bookings.values().all(|booking| !booking.units.contains(unit))
        };
        for (unit, &(source, height)) in self.pulls.units.iter().filter(|(unit, _)| unit.0 == ledger) {
            ensure!(
                height <= self.chains.seen(source, ledger),
                "no replica has seen {unit:?} leave partition {source}"
            );
        }
        let stranded = self.books.pulled.iter().find(is_stranded);
        stranded.map_or(Ok(()), |unit| Err(format!("{unit:?} is idle in partition {}", self.books.places[unit])))
    }

    fn send_units(&mut self, key: &str, (units, to): (&[Unit], PartitionId), draft: &Draft) -> Verdict {
        self.books.take_out(key, units, draft.partition)?;
        self.books.places.extend(units.iter().map(|&unit| (unit, to)));
        self.pulls.units.extend(units.iter().map(|&unit| (unit, (draft.partition, draft.height))));
        Ok(())
    }

    /// The books have a pull as soon as its votes are sent, but nobody can wait for its units until a replica has seen those.
    pub fn forget_seen_pulls(&mut self, ledger: LedgerId) {
        self.pulls
            .units
            .retain(|unit, (source, height)| unit.0 != ledger || *height > self.chains.seen(*source, ledger));
    }

    pub fn pulls_are_over(&self) -> Verdict {
        let is_open =
            |(key, (_, until)): &(&String, &(_, Micros))| !self.pulls.decided.contains(*key) && self.now < *until;
        self.pulls.sent.iter().find(is_open).map_or(Ok(()), |(key, _)| Err(format!("{key} may yet be served")))
    }

    /// Unless its gateway has given up, a booking is never refused for units or pools, and for a cap only if its account's units in
    /// its own partition reach that.
    pub fn check_lack(&self, book: &Book, leaf: &Leaf, draft: &Draft) -> Verdict {
        let is_retired = |leg: u8| {
            let leg = &book.legs[usize::from(leg)];
            let is_retired = |pool: &String| self.rules.retired_ms(self.ledger_of(leg), pool_named(pool)).is_some();
            sold_by(leg).is_empty() || sold_by(leg).iter().any(is_retired)
        };
        // Only a base chain knows that a pool doesn't exist.
        let is_untold = |reason| {
            reason == Reason::UnknownPool && draft.links.len() > 1 && !leaf.verdict.leg.is_some_and(is_retired)
        };
        let (key, lack) =
            (&book.key, leaf.verdict.reason.filter(|&reason| reason.can_be_pulled_for() || is_untold(reason)));
        let Some((reason, leg)) = lack.zip(leaf.verdict.leg).filter(|_| !self.pulls.given_up.contains(key)) else {
            return Ok(());
        };
        ensure!(reason == Reason::MaxPerAccount, "{key} could pull, and was refused as {reason:?}");
        let (ledger, leg) = (self.ledger_of(&book.legs[usize::from(leg)]), &book.legs[usize::from(leg)]);
        let wanted = self.kept_by(leaf).unwrap_or_default().wanted_by(leg, ledger);
        let own =
            self.books.bookings.values().filter(|own| own.author == leaf.author && own.partition == draft.partition);
        let units = own.flat_map(|own| &own.units).filter(|unit| (unit.0, unit.1) == (ledger, pool_named(RULED)));
        let (total, cap) = ((units.count() + wanted) as u32, self.rules.tightest_cap(ledger));
        ensure!(cap.is_some_and(|cap| total > cap), "{key} was refused for {total} units, and the cap is {cap:?}");
        Ok(())
    }

    /// A booking that has just been entered hasn't taken its account beyond a cap, counting every partition.
    pub fn check_caps(&self, book: &Book, author: &Author, draft: &Draft) -> Verdict {
        let grows = |leg: &&Leg| (leg.pools == [RULED] && book.replaces.is_none()) || leg.add == [RULED];
        book.legs.iter().filter(grows).try_for_each(|leg| self.check_cap(&book.key, self.ledger_of(leg), author, draft))
    }

    pub fn check_cap(&self, key: &str, ledger: LedgerId, author: &Author, draft: &Draft) -> Verdict {
        if let Some(cap) = self.rules.loosest_cap(draft.partition, ledger, draft.height)
            && self.cast.rogue.is_none()
        {
            let own = self.books.bookings.values().filter(|own| own.author == *author && !own.lapsed.contains(&ledger));
            let units = own.flat_map(|own| &own.units).filter(|unit| (unit.0, unit.1) == (ledger, pool_named(RULED)));
            let units = BTreeSet::from_iter(units);
            ensure!(units.len() <= cap as usize, "{key} took {author:?} to {units:?}, and the cap is {cap}");
        }
        Ok(())
    }
}
