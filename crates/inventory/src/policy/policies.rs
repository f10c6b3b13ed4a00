//! What an operator has laid down for single pools: which units are closed, and the rules of sale.
//!
//! A closed unit stays among the pool's free ones, so moves, cancellations and merges need not know of closures. Only
//! bookings and reads look here, and they don't while no pool has a policy.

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

/// About what a pool's policy takes besides its runs, and what a full node of their trie does.
const POLICY_BYTES: u64 = 192;
const NODE_BYTES: u64 = 600;
/// Each level of the trie takes so many bits of a hash, from the lowest on.
const LEVEL_BITS: u32 = 6;
const LEVELS: u32 = 4;

/// Puts neighbouring pools in the same nodes. They mostly change together, and a block then copies few.
#[derive(Default)]
struct ByNeighbourhood(u32);

impl Hasher for ByNeighbourhood {
    fn write(&mut self, bytes: &[u8]) {
        self.0 = u32::from_ne_bytes(bytes.try_into().expect("a key is a pool's number"));
    }

    fn finish(&self) -> u64 {
        let digits = (0..LEVELS).map(|level| (self.0 >> (level * LEVEL_BITS)) % (1 << LEVEL_BITS));
        digits.fold(self.0 >> (LEVELS * LEVEL_BITS), |hash, digit| (hash << LEVEL_BITS) | digit).into()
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
    by_pool: HashTrieMapSync<u32, Policy, BuildHasherDefault<ByNeighbourhood>>,
    pub bytes: u64,
    /// How many have a cap for each account.
    caps: usize,
    /// How many are shared.
    shared: usize,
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

    /// The work of hiding the closed units from a booking, if the pool's free ones have this many runs.
    pub fn work(&self, fragments: usize) -> u64 {
        let pass = if self.closed.is_empty() { 0 } else { self.closed.runs().len() + fragments.min(LISTED_RUNS_MAX) };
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
        if self.by_pool.is_empty() { None } else { self.by_pool.get(&pool) }
    }

    pub fn in_order(&self) -> Vec<(&u32, &Policy)> {
        let mut all: Vec<_> = self.by_pool.iter().collect();
        all.sort_unstable_by_key(|(pool, _)| **pool);
        all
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
        Arc::make_mut(&mut self.changed).push(pool);
        if policy == Policy::default() {
            self.by_pool.remove_mut(&pool);
        } else {
            self.bytes += policy.bytes();
            self.by_pool.insert_mut(pool, policy);
        }
    }

    /// What this block has set, in order of pool.
    pub fn changes(&self) -> Vec<(u32, Policy)> {
        let pools = BTreeSet::from_iter(self.changed.iter().copied());
        pools.into_iter().map(|pool| (pool, self.get_or_default(pool))).collect()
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
        self.in_order().serialize(writer)
    }
}

impl BorshDeserialize for Policies {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Policies> {
        let mut policies = Policies::default();
        Vec::deserialize_reader(reader)?.into_iter().for_each(|(pool, policy)| policies.set(pool, policy));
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
