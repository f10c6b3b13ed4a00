//! What an operator has laid down for single pools: which units are closed, and the rules of sale.
//!
//! A closed unit stays among the pool's free ones, so moves, cancellations and merges need not know of closures. Only
//! bookings and reads look here, and they don't while no pool has a policy.

use std::sync::Arc;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::Var;
use chimera_ops::limits::CLOSED_RANGES;
use chimera_ops::wire::{Bundle, Choice, PoolDigest};
use chimera_ops::{Held, Lot, PoolRules, Reason, Units};
use chimera_types::LedgerId;
use rpds::HashTrieMapSync;

use crate::business::{Office, Report};
use crate::channel::Item;
use crate::live::Live;
use crate::market::Market;
use crate::pools::Change;
use crate::prepare::UNKNOWN_POOL;
use crate::quotas::News;
use crate::records::Answer;
use crate::side::{Side, SideV2};
use crate::taking::{Offer, Refused, named, offers};

/// About what a pool's policy takes besides its runs, and what changing one copies.
const POLICY_BYTES: u64 = 192;
const CHANGE_BYTES: u64 = 1_024;

#[derive(Debug, Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub struct Policy {
    /// Whether or not they are in this partition.
    pub closed: Units,
    pub rules: PoolRules,
}

/// One side's policies, by pool. Every block keeps a copy, so the copies share their nodes.
#[derive(Clone, Default)]
pub struct Policies {
    by_pool: HashTrieMapSync<u32, Policy>,
    bytes: u64,
    /// How many have a cap for each account.
    caps: usize,
    /// The pools whose policies this block has set.
    changed: Arc<Vec<u32>>,
}

impl Policy {
    fn bytes(&self) -> u64 {
        POLICY_BYTES + size_of_val(self.closed.runs()) as u64
    }

    /// The first of its rules that an option breaks, at this time.
    pub fn broken_rule(&self, bundle: &Bundle, choice: &Choice, now_ms: u64) -> Option<Reason> {
        let verdicts = [
            (self.rules.sell_until_ms.is_some_and(|until_ms| until_ms <= now_ms), Reason::SellUntilMs),
            (self.rules.min_pools.is_some_and(|least| choice.pools < least), Reason::MinPools),
            (self.rules.max_hold_ms.is_some_and(|most| bundle.hold_ms.0 > most), Reason::MaxHoldMs),
        ];
        verdicts.into_iter().find_map(|(is_broken, reason)| is_broken.then_some(reason))
    }

    fn caps(&self) -> usize {
        self.rules.max_per_account.is_some().into()
    }

    /// The closed units after a close or a reopen, unless they would be too scattered.
    fn closed_after(&self, units: &Units, closes: bool) -> Option<Units> {
        let every = Units::every();
        let closed = if closes {
            every.without(&every.without(&self.closed).without(units))
        } else {
            self.closed.without(units)
        };
        CLOSED_RANGES.allows(closed.runs().len()).then_some(closed)
    }
}

impl Policies {
    #[inline]
    pub fn get(&self, pool: u32) -> Option<&Policy> {
        if self.by_pool.is_empty() { None } else { self.by_pool.get(&pool) }
    }

    fn in_order(&self) -> Vec<(&u32, &Policy)> {
        let mut all: Vec<_> = self.by_pool.iter().collect();
        all.sort_unstable_by_key(|(pool, _)| **pool);
        all
    }

    fn get_or_default(&self, pool: u32) -> Policy {
        self.get(pool).cloned().unwrap_or_default()
    }

    pub fn set(&mut self, pool: u32, policy: Policy) {
        if self.get(pool).map_or(policy == Policy::default(), |old| *old == policy) {
            return;
        }
        self.bytes -= self.get(pool).map_or(0, Policy::bytes);
        self.caps = self.caps + policy.caps() - self.get(pool).map_or(0, Policy::caps);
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
        let pools = std::collections::BTreeSet::from_iter(self.changed.iter().copied());
        pools.into_iter().map(|pool| (pool, self.get_or_default(pool))).collect()
    }

    pub fn begin_block(&mut self) {
        if !self.changed.is_empty() {
            self.changed = Arc::default();
        }
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    #[inline]
    pub fn has_caps(&self) -> bool {
        self.caps > 0
    }

    /// What this block's copy doesn't share with its parent's.
    pub fn copied_bytes(&self) -> u64 {
        self.changed.len() as u64 * CHANGE_BYTES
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

impl Side {
    /// The items that give another partition a pool's policy, if it has one.
    pub fn policy_items(&self, pool: u32) -> Vec<Item> {
        let SideV2 { policies, quotas, .. } = &self.summary.v2;
        let policy = policies.get(pool).map(|policy| Item::Policy(self.pools.name_text(pool), policy.clone()));
        let begin = quotas.round(pool).map(|round| Item::Quota(self.pools.digest(pool), round, News::Begin));
        policy.into_iter().chain(begin).collect()
    }

    /// The same for every pool that isn't private.
    pub fn pool_policy_items(&self) -> Vec<Item> {
        let pools = self.summary.v2.policies.in_order().into_iter().map(|(&pool, _)| pool);
        pools.filter(|&pool| !self.is_private(pool)).flat_map(|pool| self.policy_items(pool)).collect()
    }

    pub fn replace_policy(&mut self, name: &str, Policy { closed, rules }: Policy) {
        self.set_rules(name, rules);
        self.edit_policy(name, |policy| policy.closed = closed);
    }

    /// Changes a pool's policy. The pool is created if need be, since its units may arrive later.
    fn edit_policy(&mut self, name: &str, edit: impl FnOnce(&mut Policy)) {
        if let Some(pool) = self.pool_for(name).filter(|&pool| !self.pools.get(pool).is_retired()) {
            let policies = &mut self.summary.v2.policies;
            let mut policy = policies.get_or_default(pool);
            edit(&mut policy);
            policies.set(pool, policy);
        }
    }

    pub fn close(&mut self, Lot { pool, units }: &Lot, closes: bool) {
        self.edit_policy(pool, |policy| {
            policy.closed_after(units, closes).into_iter().for_each(|after| policy.closed = after)
        });
    }

    pub fn set_rules(&mut self, name: &str, rules: PoolRules) {
        let Some(pool) = self.pool_for(name) else { return };
        if self.summary.v2.policies.get(pool).is_some_and(|old| old.rules.max_per_account != rules.max_per_account) {
            self.summary.v2.quotas.lift(pool);
        }
        self.edit_policy(name, |policy| policy.rules = rules);
    }
}

impl Office<'_> {
    /// The numbers of these pools, all of which the ledger must have.
    pub fn known_pools(&self, digests: &[PoolDigest]) -> Result<Vec<u32>, Reason> {
        digests.iter().map(|digest| self.side.pools.find(digest).ok_or(Reason::UnknownPool)).collect()
    }

    /// Those of them that aren't retired. Another partition may have pruned the rest.
    fn pools_on_sale(&self, digests: &[PoolDigest]) -> Result<Vec<u32>, Reason> {
        Ok(self.known_pools(digests)?.into_iter().filter(|&pool| !self.side.pools.get(pool).is_retired()).collect())
    }

    pub fn close(
        &mut self,
        pools: &[PoolDigest],
        units: &Units,
        closes: bool,
        report: &mut Report,
    ) -> Result<(), Reason> {
        let (pools, policies) = (self.pools_on_sale(pools)?, &self.side.summary.v2.policies);
        if pools.iter().any(|&pool| policies.get_or_default(pool).closed_after(units, closes).is_none()) {
            return Err(Reason::TooComplex);
        }
        for pool in pools {
            self.announce(
                pool,
                Item::Close(Lot { pool: self.side.pools.name_text(pool), units: units.clone() }, closes),
                report,
            );
        }
        Ok(())
    }

    pub fn set_rules(&mut self, pools: &[PoolDigest], rules: PoolRules, report: &mut Report) -> Result<(), Reason> {
        for pool in self.pools_on_sale(pools)? {
            if rules.shared {
                self.side.disclose(pool);
            }
            self.announce(pool, Item::PoolRules(self.side.pools.name_text(pool), rules), report);
            self.side.new_round(pool).into_iter().for_each(|begin| self.announce(pool, begin, report));
        }
        Ok(())
    }
}

impl Market<'_> {
    #[inline]
    fn policy(&self, ledger: LedgerId, pool: u32) -> Option<&Policy> {
        self.sides[self.slot(ledger)].state.summary.v2.policies.get(pool)
    }

    /// The first rule that an option breaks.
    fn broken_rule(&self, bundle: &Bundle, Offer { choice, numbers }: Offer) -> Option<Reason> {
        let mut policies = numbers.iter().filter_map(|&pool| self.policy(choice.ledger, pool));
        policies.find_map(|policy| policy.broken_rule(bundle, choice, self.book.summary.time_ms))
    }

    /// Like [`Market::take_legs`], but passes over closed units, and options that break a rule.
    #[inline]
    pub fn take_allowed(&mut self, bundle: &Bundle, numbers: &[u32], answer: &mut Answer) -> Result<(), Refused> {
        let has_policy =
            |offer: Offer| offer.numbers.iter().any(|&pool| self.policy(offer.choice.ledger, pool).is_some());
        if self.sides.iter().all(|side| side.state.summary.v2.policies.bytes == 0)
            || !offers(bundle, numbers).any(has_policy)
        {
            return self.take_legs(bundle, numbers, answer);
        }
        self.take_under_policies(bundle, numbers, answer)
    }

    /// Chooses the units on trial, with the closed and claimed ones taken and the barred options' pools made unknown.
    fn take_under_policies(&mut self, bundle: &Bundle, numbers: &[u32], answer: &mut Answer) -> Result<(), Refused> {
        let (before, mut allowed, mut broken) = (self.journals(), Vec::with_capacity(numbers.len()), Vec::new());
        for offer @ Offer { choice, numbers } in offers(bundle, numbers) {
            if let Some(rule) = self.broken_rule(bundle, offer) {
                broken.push((rule, choice.leg));
                allowed.extend(numbers.iter().map(|_| UNKNOWN_POOL));
                continue;
            }
            allowed.extend(numbers);
            for &pool in numbers {
                let Some(closed) = self.policy(choice.ledger, pool).map(|policy| &policy.closed) else { continue };
                let (hidden, looked_at) =
                    (self.pools(choice.ledger).free(pool).intersection(closed), closed.runs().len());
                let pools = self.pools_mut(choice.ledger);
                pools.work += 1 + (looked_at + hidden.runs().len()) as u64;
                pools.change(pool, Change::Take, &hidden);
                let claimed = self.claimed_by_others(bundle, choice.ledger, pool);
                let pools = self.pools_mut(choice.ledger);
                pools.change(pool, Change::Take, &pools.free(pool).intersection(&claimed));
            }
        }
        let fitted = self.fit_snugly(bundle, &allowed);
        let chosen = self.take_legs(fitted.as_ref().unwrap_or(bundle), &allowed, answer);
        self.undo_to(before);
        chosen.map_err(|refused| match refused {
            (Reason::UnknownPool, leg) => broken.into_iter().find(|(_, own)| *own == leg).unwrap_or(refused),
            other => other,
        })?;
        answer.others.clear();
        let all = offers(bundle, numbers).flat_map(|offer| named(offer.choice.ledger, offer.numbers));
        let mut taken: Vec<_> = answer.holds.iter().map(|held| (held.ledger, held.pool)).collect();
        taken.sort_unstable();
        answer.others.extend(all.filter(|pool| taken.binary_search(pool).is_err()));
        for Held { leg, ledger, pool, units } in answer.holds.iter() {
            self.pools_mut(*ledger).change(pool.0 as u32, Change::Take, units);
            let deadline = self.policy(*ledger, pool.0 as u32).and_then(|policy| policy.rules.cancel_until_ms);
            match (deadline, answer.trailer.cancel_until.last_mut().filter(|(last, _)| last == leg)) {
                (Some(until_ms), Some((_, earlier))) => earlier.0 = earlier.0.min(until_ms),
                (Some(until_ms), None) => answer.trailer.cancel_until.push((*leg, Var(until_ms))),
                (None, _) => {}
            }
        }
        Ok(())
    }

    /// Refuses to release any of these `legs` of a booking after the deadline that it was made under. A hold has none.
    pub fn check_cancel_deadline(&self, booking: &Live, legs: u8) -> Result<(), (Reason, Option<u8>)> {
        let is_late = |(leg, until_ms): &&(u8, Var)| {
            (legs & !booking.released) >> leg & 1 == 1 && until_ms.0 <= self.book.summary.time_ms
        };
        let late = booking.answer.trailer.cancel_until.iter().find(is_late).filter(|_| booking.hold_until.0 == 0);
        late.map_or(Ok(()), |&(leg, _)| Err((Reason::CancelUntilMs, Some(leg))))
    }
}
