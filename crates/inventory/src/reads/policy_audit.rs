//! Compares what a ledger's sides have been told by its base chain, for a recovery.
//!
//! A partition that has received more than the base chain remembers sending is *ahead*, and the base chain learns from it.
//! Otherwise the base chain's word holds. Either way every side ends up with the same.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use chimera_ops::{PoolRules, Units};
use chimera_types::{Hash, PartitionId, encode};

use crate::channels::Item;
use crate::local::amends::Amends;
use crate::policy::heard::Heard;
use crate::policy::policies::Policy;
use crate::reads::census::Census;

pub struct PolicyAudit<'a> {
    sides: &'a BTreeMap<PartitionId, Census>,
    base: PartitionId,
    /// The latest first.
    ahead: Vec<&'a Census>,
    /// By pool, what an earlier recovery has closed, if the base chain has yet to hear of it.
    withheld: BTreeMap<String, Units>,
}

impl<'a> PolicyAudit<'a> {
    /// The sides must include the base chain's.
    pub fn new(sides: &'a BTreeMap<PartitionId, Census>, base: PartitionId) -> PolicyAudit<'a> {
        let own = &sides[&base];
        let (mut ahead, mut withheld) = (Vec::new(), BTreeMap::<_, Units>::new());
        for (&at, side) in sides {
            // An added partition is told the accounts last.
            let is_ahead =
                side.received(base) > own.sent(at) && (at.is_opened() || !side.authority.accounts.is_empty());
            if is_ahead || own.mending.retelling.is_some_and(|retelling| retelling.informant == Some(at)) {
                ahead.push(side);
            }
            for item in side.undelivered(base, own.received(at)) {
                if let Item::Withheld(lot, _) = item {
                    let units = withheld.entry(lot.pool).or_default();
                    *units = units.union(&lot.units);
                }
            }
        }
        let heard = Vec::from_iter(ahead.iter().map(|side| side.heard));
        let later_than = |side: &Census| heard.iter().filter(|&&other| side.heard.is_surely_before(other)).count();
        ahead.sort_by_key(|side| (later_than(side), Reverse((side.newest_round, side.time_ms))));
        PolicyAudit { sides, base, ahead, withheld }
    }

    /// The partition that has heard the most, if the base chain has forgotten any of that.
    pub fn informant(&self) -> Option<PartitionId> {
        self.ahead.first().map(|side| side.introduction.peer())
    }

    /// The units of a pool that earlier recoveries have closed.
    pub fn doubtful(&self, name: &str) -> Units {
        let known = self.sides[&self.base].pools.get(name).map(|holding| &holding.doubtful);
        known.into_iter().chain(self.withheld.get(name)).fold(Units::default(), |all, more| all.union(more))
    }

    /// What a pool is to have on every side.
    pub fn policy(&self, name: &str) -> Policy {
        let own = &self.sides[&self.base];
        let remembered = own.policy(name).cloned().unwrap_or_default();
        // Under rules 4 a recovery's list could make a pool on a side that nobody ever told its policy.
        let was_told = |side: &&&Census| {
            side.policy(name) != Some(&Policy::default())
                || own.pools.get(name).is_none_or(|pool| pool.holders.contains(&side.introduction.peer()))
                || side.mending.plan.is_none()
        };
        let is_aware = |side: &&&Census| {
            !side.is_stale || own.pools.get(name).is_none_or(|pool| !pool.unaware.contains(&side.introduction.peer()))
        };
        let knowing = || {
            self.ahead
                .iter()
                .filter(was_told)
                .filter(is_aware)
                .filter_map(|side| Some((side.heard, side.policy(name)?)))
        };
        let is_outdated = |own: Heard| knowing().any(|(other, _)| own.is_surely_before(other));
        let mut later = knowing().filter(|&(heard, _)| !is_outdated(heard)).map(|(_, policy)| policy);
        let policy = later.next().unwrap_or(&remembered);
        // Which of these is the latest isn't certain, so all of their closures stay.
        let withheld = self.withheld.get(name).cloned().unwrap_or_default();
        let mut closed = later.fold(withheld, |all, other| all.union(&other.closed));
        for (&at, side) in self.sides {
            // An earlier recovery may have closed units there, of which the base chain has forgotten hearing.
            let has_told_all =
                side.mending.plan.is_none() || (side.mending.plan == own.mending.plan && own.mending.is_over());
            let may_know_more = !has_told_all && side.acknowledged(self.base) > own.received(at);
            if let Some(other) = side.policy(name).filter(|_| may_know_more) {
                closed = closed.union(&other.closed.without(&remembered.closed));
            }
        }
        // Their versions tell which count is the latest.
        let counts = knowing().map(|(_, other)| other).chain([policy]).filter_map(|one| one.rules.capacity);
        let mut rules = PoolRules { capacity: counts.max_by_key(|count| count.version), ..policy.rules.clone() };
        rules.shared |= rules.count().is_some();
        Policy { closed: policy.closed_after(&closed, true).unwrap_or_else(Units::every), rules }
    }

    /// Each side's amends, in about `room` bytes, and how many pools and orders didn't fit. `dropped` are the partitions to
    /// which the base chain won't deliver what it has sent.
    pub fn amends(
        &self,
        dropped: &BTreeSet<PartitionId>,
        mut room: usize,
        lists_pools: bool,
    ) -> (BTreeMap<PartitionId, Amends>, u64) {
        let (mut all, mut left_out) = (BTreeMap::from_iter(self.sides.keys().map(|&at| (at, Amends::default()))), 0);
        let mut fits = |bytes: usize| {
            let left = room.checked_sub(bytes);
            (room, left_out) = (left.unwrap_or(room), left_out + u64::from(left.is_none()));
            left.is_some()
        };
        let (base, own) = (self.base, &self.sides[&self.base]);
        let highest = |number: fn(&Census) -> u64| self.sides.values().map(number).max().unwrap_or(0);
        let (newest_round, last_fence) = (highest(|side| side.newest_round), highest(|side| side.last_fence));
        all.insert(base, Amends { newest_round, last_fence, ..Amends::default() });

        let mut accounts = BTreeMap::new();
        accounts.extend(self.ahead.iter().rev().flat_map(|side| &side.authority.accounts));
        for (name, account) in accounts {
            let remembered = own.authority.accounts.get(name);
            let key = remembered.is_none().then(|| Hash::of("chimera/3/seal-key", &(own.secret, name, account)));
            let entry = (name.clone(), account.clone(), key);
            if remembered != Some(account) && fits(encode(&entry).len()) {
                let knows = |at: &PartitionId| *at == base || self.sides[at].authority.accounts.contains_key(name);
                all.iter_mut().filter(|(at, _)| knows(at)).for_each(|(_, amends)| amends.accounts.push(entry.clone()));
            }
        }

        for (&at, amends) in all.iter_mut().filter(|(at, _)| dropped.contains(at)) {
            let received = self.sides[&at].received(base);
            for item in own.lost_orders(at, received).chain(own.undelivered(at, received)) {
                if let Item::Revoke(pools, units, reason) = item
                    && fits(encode(&(&pools, &units, &reason)).len())
                {
                    amends.revocations.push((pools, units, reason));
                }
            }
        }

        let mut groups = BTreeMap::<Vec<u8>, (Policy, BTreeMap<PartitionId, Vec<String>>)>::new();
        for (name, policy, places) in self.differences(dropped).take_while(|_| lists_pools) {
            let key = encode(&policy);
            if fits(encode(name).len() + if groups.contains_key(&key) { 0 } else { key.len() + size_of::<u32>() }) {
                let (_, names) = groups.entry(key).or_insert((policy, BTreeMap::new()));
                places.into_iter().for_each(|at| names.entry(at).or_default().push(name.clone()));
            }
        }
        for (policy, names) in groups.into_values() {
            for (at, names) in names {
                all.entry(at).and_modify(|amends| amends.policies.push((policy.clone(), names)));
            }
        }
        (all, left_out)
    }

    /// The pools whose policy some sides must change, each with that policy and those sides. The base chain is among them.
    fn differences(
        &self,
        dropped: &BTreeSet<PartitionId>,
    ) -> impl Iterator<Item = (&String, Policy, BTreeSet<PartitionId>)> {
        let names = BTreeSet::from_iter(self.sides.values().flat_map(|side| side.pools.keys()));
        let is_on_sale =
            |name: &&String| self.sides.values().all(|side| side.pools.get(*name).is_none_or(|pool| !pool.retired));
        names.into_iter().filter(is_on_sale).filter_map(|name| {
            let (policy, own) = (self.policy(name), &self.sides[&self.base]);
            // One that is only behind will get all that the base chain has.
            let is_behind = |at, side: &Census| side.received(self.base) < own.sent(at) && !dropped.contains(&at);
            let differs = |&(&at, side): &(&PartitionId, &Census)| match side.policy(name) {
                Some(present) => *present != policy && !is_behind(at, side),
                None => at == self.base && policy != Policy::default(),
            };
            let mut places = self.sides.iter().filter(differs).map(|(&at, _)| at).peekable();
            places.peek()?;
            let places = places.chain([self.base]).collect();
            Some((name, policy, places))
        })
    }
}
