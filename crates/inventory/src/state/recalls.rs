//! Getting back the parts of a cap that lie in partitions where the account can't pull, since a ledger there doesn't admit it.
//!
//! The base chain can't tell which those are. So whenever the account asks it for quota, it *recalls* that from all but
//! the one that needs it. A sealed account goes by an *alias*, the id of its seals.
//!
//! Units of shared pools are recalled too, but only from the holder that the account's gateway names, and only as many as
//! its booking lacks.

use std::collections::BTreeSet;

use chimera_ops::wire::PoolDigest;
use chimera_ops::{Reason, Units, Wanted};
use chimera_types::{Hash, PartitionId};

use crate::channels::Item;
use crate::policy::pulled::{Look, PulledUnits};
use crate::policy::quotas::{Cap, News, Share};
use crate::policy::sealed::id_of;
use crate::pools::work::RUNS_PER_WORK;
use crate::state::side::Side;

/// A recall is repeated after this long, since a partition may have had older rules, or no open round, at the last.
const RECALL_INTERVAL_MS: u64 = 10_000;

impl Side {
    /// On the base chain: adds what has come back to the account's remainder, and asks for the rest.
    ///
    /// A sealed account's seal goes ahead, so that a partition which can open it knows the alias. `told` have had it.
    pub(super) fn recall(&mut self, (account, to): (&str, PartitionId), pool: u32, told: &mut BTreeSet<PartitionId>) {
        let Some(mut cap) = self.summary.v2.quotas.caps.get(&pool).cloned() else { return };
        let is_sealed = self.summary.v2.seals.keys.contains_key(account);
        let peers = Vec::from_iter(self.holders(pool).into_iter().filter(|&peer| peer != to));
        if peers.is_empty() {
            return;
        }
        let (alias, now_ms) = (self.merge_alias(account, &mut cap), self.pools.time_ms);
        let is_due = cap.shares.get(&alias).is_none_or(|last| last.sent_ms + RECALL_INTERVAL_MS <= now_ms);
        if is_due {
            cap.shares.insert_mut(alias.clone(), Share { sent_ms: now_ms, ..Share::default() });
        }
        let (round, name) = (cap.round, if is_sealed { alias } else { account.into() });
        self.summary.v2.quotas.set(pool, cap);
        for peer in peers.into_iter().filter(|_| is_due) {
            if self.may_grant_to(peer) {
                if let Some(own) = self.summary.account(account).filter(|_| is_sealed && told.insert(peer)) {
                    self.send(peer, &self.account_item(account, own));
                }
                self.tell(peer, (pool, round), News::Grant(name.clone(), 0));
            }
        }
    }

    pub(super) fn may_grant_to(&self, peer: PartitionId) -> bool {
        let until_ms = self.summary.v2.quotas.counts.quiet_until_ms.get(&peer);
        self.summary.serves_pulls_to(peer) && until_ms.is_none_or(|&until_ms| until_ms <= self.pools.time_ms)
    }

    /// On the base chain: adds what stands under an account's alias to its remainder, and returns that alias.
    pub(super) fn merge_alias(&self, account: &str, cap: &mut Cap) -> String {
        let seal = self.summary.v2.seals.keys.get(account).map(id_of);
        let alias = seal.unwrap_or_else(|| Hash::of("chimera/3/alias", account)).to_string();
        if let Some(recalled) = cap.remainders.get(&alias).copied() {
            let remainder = cap.remainder(account).saturating_add(recalled);
            cap.remainders.insert_mut(account.into(), remainder);
            cap.remainders.remove_mut(&alias);
        }
        alias
    }

    /// The name under which this partition has the share of the account that a recall names.
    pub(super) fn unmask(&self, recalled: String) -> String {
        let seals = &self.summary.v2.seals;
        let key = recalled.parse().ok().and_then(|id: Hash| seals.revealed.get(&id));
        key.and_then(|key| seals.keys.iter().find(|(_, own)| *own == key)).map_or(recalled, |(name, _)| name.clone())
    }

    /// Answers a recall, and returns how much less the partition is charged.
    ///
    /// An account that is still sealed here, or that an opened partition hasn't heard of, has never booked here. Of one that is
    /// known, only unused quota goes at once.
    pub(super) fn give_back(&self, account: &str, cap: &mut Cap) -> u32 {
        let share = cap.share(account);
        let is_sealed = account.parse().is_ok_and(|id: Hash| self.summary.v2.seals.closed.contains_key(&id));
        let returned = match self.summary.authority.accounts.contains_key(account) {
            true => share.quota,
            false if is_sealed || self.partition.is_opened() => share.charged,
            false => 0,
        };
        if returned > 0 {
            cap.shares.insert_mut(account.into(), Share { quota: 0, charged: share.charged - returned, ..share });
        }
        returned
    }

    /// An account that was sealed is known from now on, and has only what is left under its alias.
    pub(super) fn drop_alias(&mut self, id: &Hash, account: &str) {
        let quotas = &mut self.summary.v2.quotas;
        quotas
            .shares_under(&id.to_string())
            .into_iter()
            .for_each(|(pool, share)| quotas.set_share(pool, account, share));
    }
}

/// Units.
impl Side {
    pub fn recall_units(&mut self, holder: PartitionId, digests: &[PoolDigest]) -> Result<(), Reason> {
        let held = Vec::from_iter(digests.iter().copied().filter(|digest| self.is_shared_with(holder, digest)));
        self.send_recalls(holder, Vec::from_iter((!held.is_empty()).then_some(Item::Recall(held))))
    }

    pub fn recall_wanted(&mut self, holder: PartitionId, all: &[Wanted]) -> Result<(), Reason> {
        let held = all.iter().filter(|wanted| wanted.pools.iter().all(|digest| self.is_shared_with(holder, digest)));
        self.send_recalls(holder, held.cloned().map(Item::Wanted).collect())
    }

    fn is_shared_with(&self, holder: PartitionId, digest: &PoolDigest) -> bool {
        self.pools.find(digest).is_some_and(|pool| self.is_shared(pool) && self.is_holder(holder, pool))
    }

    fn send_recalls(&mut self, holder: PartitionId, items: Vec<Item>) -> Result<(), Reason> {
        // Each takes a solo block there, and in so long an outage the free units come home anyway.
        let wants_none = self.summary.v2.quotas.counts.without_pulls.contains_key(&holder);
        if items.is_empty() {
            return Err(Reason::SoldOut);
        } else if !self.may_grant_to(holder) || (wants_none && self.summary.rules.recalls_what_is_lacking()) {
            return Err(Reason::Busy);
        }
        items.iter().for_each(|item| _ = self.send(holder, item));
        self.summary.v2.pulls.urgent_sends += 1;
        Ok(())
    }

    /// The free units count as [idle](crate::policy::pulled) from now on, but for those that a booking has just pulled.
    pub(super) fn heed_recall(&mut self, digest: &PoolDigest) {
        let Some(pool) = self.recalled_pool(digest) else { return };
        let idle = self.unclaimed(pool, !self.summary.rules.recalls_what_is_lacking());
        self.make_idle(pool, idle);
    }

    /// The same for just these units. Those that the operator has placed in a partition of the genesis are kept for the
    /// accounts that it admits, unless a partner is silent and can't say who those are.
    pub(super) fn give_up_wanted(&mut self, Wanted { pools, count, among }: &Wanted) {
        self.discourage_pulls(self.base);
        let Some(pools) = pools.iter().map(|digest| self.recalled_pool(digest)).collect::<Option<Vec<_>>>() else {
            return;
        };
        let (mut open, mut idle) = (among.clone(), Vec::new());
        for &pool in &pools {
            let free = self.unclaimed(pool, self.partition.is_opened() || self.is_solo);
            let look = self.summary.pulled.get(pool).and_then(|units| units.look.as_ref());
            // Those that another booking has recalled are about to leave.
            let due = look.filter(|look| look.due_ms <= self.pools.time_ms).map(|look| look.idle.clone());
            open = open.intersection(&free.without(&self.released_above(pool, 0)).without(&due.unwrap_or_default()));
            idle.push(look.map(|look| look.idle.intersection(&free)).unwrap_or_default());
            self.pools.work += (free.runs().len() / RUNS_PER_WORK) as u64;
        }
        let chosen = open.lowest((*count).into());
        for (pool, idle) in pools.into_iter().zip(idle).filter(|_| !chosen.is_empty()) {
            self.make_idle(pool, idle.union(&chosen));
        }
    }

    fn recalled_pool(&self, digest: &PoolDigest) -> Option<u32> {
        self.pools.find(digest).filter(|&pool| self.partition != self.base && self.is_shared(pool))
    }

    /// The free units that no booking has just pulled, `with_placed` ones or without.
    pub fn unclaimed(&self, pool: u32, with_placed: bool) -> Units {
        let claimed = self.summary.v2.pulls.barred(pool, (None, None), self.now()).0;
        let free = self.units_for_sale(pool).without(&claimed);
        let pulled = || self.summary.pulled.get(pool).map(|units| units.all.intersection(&free)).unwrap_or_default();
        if with_placed { free } else { pulled() }
    }

    fn make_idle(&mut self, pool: u32, idle: Units) {
        if !idle.is_empty() {
            let (all, due_ms) = (self.summary.pulled.take(pool).all.union(&idle), self.pools.time_ms);
            self.summary.pulled.put(pool, PulledUnits { all, look: Some(Look { due_ms, idle }) });
        }
    }
}
