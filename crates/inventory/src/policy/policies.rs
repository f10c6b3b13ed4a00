//! What an operator has laid down for single pools: which units are closed, and the rules of sale.
//!
//! A closed unit stays among the pool's free ones, so moves, cancellations and merges need not know of closures. Only
//! bookings and reads look here, and they don't while no pool has a policy.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasherDefault, Hasher};
use std::sync::Arc;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::limits::CLOSED_RANGES;
use chimera_ops::wire::Bundle;
use chimera_ops::{PoolRules, Reason, Run, Units};
use chimera_types::{Hash, LedgerId};
use rpds::HashTrieMapSync;

use crate::pools::unit_set::LISTED_RUNS_MAX;
use crate::pools::work::RUNS_PER_WORK;

/// What a pool's policy counts for besides its runs, and a full node of their trie. Blocks depend on both, so a policy counts as
/// if no neighbour shared it.
const POLICY_BYTES: u64 = 192;
const NODE_BYTES: u64 = 600;
/// Each level of the trie takes so many bits of a hash, from the lowest on.
const LEVEL_BITS: u32 = 6;
const LEVELS: u32 = 4;
const PAGE_POOLS: u32 = 1 << LEVEL_BITS;

/// The trie's last level. Pools with equal policies share one, as most nights of a room do.
type Page = [Option<Arc<Policy>>; PAGE_POOLS as usize];

/// Puts neighbouring pages in the same nodes. They mostly change together, and a block then copies few.
#[derive(Default)]
struct ByNeighbourhood(u32);

impl Hasher for ByNeighbourhood {
    fn write(&mut self, bytes: &[u8]) {
        self.0 = u32::from_ne_bytes(bytes.try_into().expect("a key is a page's number"));
    }

    fn finish(&self) -> u64 {
        let digits = (0..LEVELS - 1).map(|level| (self.0 >> (level * LEVEL_BITS)) % (1 << LEVEL_BITS));
        digits.fold(self.0 >> ((LEVELS - 1) * LEVEL_BITS), |hash, digit| (hash << LEVEL_BITS) | digit).into()
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Policy {
    /// Whether or not they are in this partition.
    pub closed: Units,
    pub rules: PoolRules,
}

/// One side's policies, by pool. Every block keeps a copy, so the copies share their nodes.
#[derive(Clone, Default)]
pub struct Policies {
    pages: HashTrieMapSync<u32, Page, BuildHasherDefault<ByNeighbourhood>>,
    pub bytes: u64,
    /// How many have a cap for each account.
    caps: usize,
    /// How many are shared.
    shared: usize,
    /// How many owe units.
    debts: usize,
    /// The pools whose policies this block has set.
    changed: Arc<Vec<u32>>,
    /// The bytes of the policies that it has replaced, which its parent keeps.
    replaced: u64,
}

impl Policy {
    fn bytes(&self) -> u64 {
        POLICY_BYTES
            + (size_of_val(self.closed.runs()) + self.rules.offer_keys.as_deref().map_or(0, size_of_val)) as u64
    }

    /// The first of its rules that an option breaks, at this time.
    pub fn broken_rule(
        &self,
        bundle: &Bundle,
        pools: usize,
        nights: impl FnOnce() -> usize,
        now_ms: u64,
    ) -> Option<Reason> {
        let ended = self.rules.sell_until_ms.is_some_and(|until_ms| until_ms <= now_ms).then_some(Reason::SellUntilMs);
        let overlong = self.rules.max_hold_ms.is_some_and(|most| bundle.hold_ms.0 > most).then_some(Reason::MaxHoldMs);
        self.rules
            .stop_sell
            .then_some(Reason::StopSell)
            .or(ended)
            .or_else(|| unmet_minimum(&self.rules, pools, nights))
            .or(overlong)
    }

    /// The units that no booking or pull may take.
    #[inline]
    pub fn barred(&self) -> Cow<'_, Units> {
        if self.rules.owes_units() { Cow::Owned(Units::every()) } else { Cow::Borrowed(&self.closed) }
    }

    /// The same for an amendment of a leg that has these units. To get them again sells nothing, so no debt bars that.
    pub fn barred_beside(&self, own: Option<&Units>) -> Cow<'_, Units> {
        own.map_or_else(|| self.barred(), |own| Cow::Owned(self.barred().without(own).union(&self.closed)))
    }

    /// The work of hiding those from a booking, if the pool's free ones have this many runs.
    pub fn work(&self, fragments: usize) -> u64 {
        let pass = if self.barred().is_empty() { 0 } else { self.closed.runs().len() + fragments.min(LISTED_RUNS_MAX) };
        1 + (pass / (2 * RUNS_PER_WORK)) as u64
    }

    fn caps(&self) -> usize {
        self.rules.max_per_account.is_some().into()
    }

    /// The closed units after a close or a reopen, unless they would be too scattered.
    pub fn closed_after(&self, units: &Units, closes: bool) -> Option<Units> {
        let every = Units::every();
        let closed = if closes {
            every.without(&every.without(&self.closed).without(units))
        } else {
            self.closed.without(units)
        };
        CLOSED_RANGES.allows(closed.runs().len()).then_some(closed)
    }
}

/// For an option of so many `pools`, which has one with these rules in a stay of so many `nights`.
pub fn unmet_minimum(rules: &PoolRules, pools: usize, nights: impl FnOnce() -> usize) -> Option<Reason> {
    let few = rules.min_pools.is_some_and(|least| pools < least.into()).then_some(Reason::MinPools);
    few.or_else(|| rules.min_nights.is_some_and(|least| nights() < least.into()).then_some(Reason::MinNights))
}

/// See [`chimera_ops::Grounds::rules`].
pub fn rules_digest<'a>(
    policies: impl Iterator<Item = Option<&'a Policy>>,
    limits: &BTreeMap<LedgerId, usize>,
) -> Hash {
    let rules = Vec::from_iter(policies.map(|policy| policy.map(|own| own.rules.clone()).unwrap_or_default()));
    Hash::of("chimera/3/rules", &(rules, limits))
}

impl Policies {
    #[inline]
    pub fn get(&self, pool: u32) -> Option<&Policy> {
        if self.pages.is_empty() {
            return None;
        }
        self.pages.get(&(pool / PAGE_POOLS))?[(pool % PAGE_POOLS) as usize].as_deref()
    }

    pub fn in_order(&self) -> impl Iterator<Item = (u32, &Policy)> {
        BTreeMap::from_iter(self.pages.iter()).into_iter().flat_map(|(number, page)| {
            let slots = (0..PAGE_POOLS).map(move |at| number * PAGE_POOLS + at).zip(page);
            slots.filter_map(|(pool, policy)| Some((pool, policy.as_deref()?)))
        })
    }

    pub fn get_or_default(&self, pool: u32) -> Policy {
        self.get(pool).cloned().unwrap_or_default()
    }

    pub fn set(&mut self, pool: u32, policy: Policy) {
        if self.get(pool).map_or(policy == Policy::default(), |old| *old == policy) {
            return;
        }
        let replaced = self.get(pool).map_or(0, Policy::bytes);
        (self.bytes, self.replaced) = (self.bytes - replaced, self.replaced + replaced);
        self.caps = self.caps + policy.caps() - self.get(pool).map_or(0, Policy::caps);
        self.shared += usize::from(policy.rules.shared);
        self.shared -= usize::from(self.get(pool).is_some_and(|old| old.rules.shared));
        self.debts += usize::from(policy.rules.owes_units());
        self.debts -= usize::from(self.get(pool).is_some_and(|old| old.rules.owes_units()));
        Arc::make_mut(&mut self.changed).push(pool);
        let policy = Some(policy).filter(|policy| *policy != Policy::default());
        self.bytes += policy.as_ref().map_or(0, Policy::bytes);
        self.put(pool, policy);
    }

    fn put(&mut self, pool: u32, policy: Option<Policy>) {
        let (number, at) = (pool / PAGE_POOLS, (pool % PAGE_POOLS) as usize);
        if !self.pages.contains_key(&number) {
            self.pages.insert_mut(number, [const { None }; _]);
        }
        let page = self.pages.get_mut(&number).expect("it was just made");
        page[at] = policy.map(|policy| {
            let equal = page.iter().flatten().rfind(|other| ***other == policy);
            equal.cloned().unwrap_or_else(|| Arc::new(policy))
        });
        if page.iter().all(Option::is_none) {
            self.pages.remove_mut(&number);
        }
    }

    /// What this block has set, in order of pool.
    pub fn changes(&self) -> Vec<(u32, Policy)> {
        let pools = BTreeSet::from_iter(self.changed.iter().copied());
        pools.into_iter().map(|pool| (pool, self.get_or_default(pool))).collect()
    }

    /// Those pools alone, some perhaps twice.
    pub fn changed(&self) -> impl Iterator<Item = u32> {
        self.changed.iter().copied()
    }

    pub fn begin_block(&mut self) {
        if !self.changed.is_empty() {
            (self.changed, self.replaced) = Default::default();
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    #[inline]
    pub fn has_caps(&self) -> bool {
        self.caps > 0
    }

    pub fn has_debts(&self) -> bool {
        self.debts > 0
    }

    pub fn has_shared(&self) -> bool {
        self.shared > 0
    }

    /// What this block's copy adds to its parent's, besides the growth of [`Policies::bytes`]. All replicas agree on it.
    pub fn copied_bytes(&self) -> u64 {
        let nodes_at = |level| BTreeSet::from_iter(self.changed.iter().map(|pool| pool >> (level * LEVEL_BITS))).len();
        let nodes: usize = (1..=LEVELS).map(nodes_at).sum();
        // A trie of few policies has no full nodes.
        self.replaced + (nodes as u64 * NODE_BYTES).min(NODE_BYTES + self.bytes)
    }
}

/// As a list, in order of pool.
impl BorshSerialize for Policies {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.in_order().count() as u32).serialize(writer)?;
        self.in_order().try_for_each(|entry| entry.serialize(writer))
    }
}

impl BorshDeserialize for Policies {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Policies> {
        let mut policies = Policies::default();
        for _ in 0..u32::deserialize_reader(reader)? {
            let (pool, policy) = BorshDeserialize::deserialize_reader(reader)?;
            policies.set(pool, policy);
        }
        policies.begin_block();
        Ok(policies)
    }
}

/// Half of what a pool's closures may have.
const CLOSED_RUNS_MAX: usize = CLOSED_RANGES.most / 2;

/// What is closed for the sake of these units: just they, or if they are too scattered, all from the first to the last.
pub fn covering(units: Units) -> Units {
    match *units.runs() {
        [Run { first, .. }, .., Run { last, .. }] if units.runs().len() > CLOSED_RUNS_MAX => Run { first, last }.into(),
        _ => units,
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn policy(kind: u64) -> Policy {
        Policy {
            rules: PoolRules { max_hold_ms: (kind > 0).then_some(kind), ..PoolRules::default() },
            ..Policy::default()
        }
    }

    #[test]
    fn neighbours_with_equal_policies_share_one() {
        let mut policies = Policies::default();
        (0..10 * PAGE_POOLS).for_each(|pool| policies.set(pool, policy(1 + u64::from(pool % 2))));
        let restored: Policies = borsh::from_slice(&borsh::to_vec(&policies).unwrap()).unwrap();
        let copies = |all: &Policies| BTreeSet::from_iter(all.in_order().map(|(_, one)| std::ptr::from_ref(one))).len();
        assert_eq!([copies(&policies), copies(&restored)], [20, 20]);
    }

    proptest! {
        #[test]
        fn it_is_a_map_whose_copies_stay_as_they_were(steps in prop::collection::vec((0..3u32, 0..70u32, 0..3u64), 0..200)) {
            let (mut policies, mut model, mut copies) = (Policies::default(), BTreeMap::new(), Vec::new());
            for (far, near, kind) in steps {
                let pool = [0, 1 << 24, u32::MAX - 69][far as usize] + near;
                policies.set(pool, policy(kind));
                model.insert(pool, policy(kind));
                model.retain(|_, own| *own != Policy::default());
                prop_assert_eq!(policies.get(pool), model.get(&pool));
                copies.push((policies.clone(), borsh::to_vec(&model).unwrap()));
            }
            for (copy, bytes) in copies {
                prop_assert_eq!(borsh::to_vec(&copy).unwrap(), bytes);
            }
        }
    }
}
