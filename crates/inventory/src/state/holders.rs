//! Whom a base chain tells of a pool.
//!
//! A partition is told the policy ahead of its first unit, which makes it a [holder](crate::policy::holders), and from then
//! on of every change. A pull of a shared pool does the same even if no unit is left, so that the block which refuses the
//! booking knows the rules. A pool that nobody has been told of is *private*.
//!
//! Before rules 4 units passed between siblings without the base chain's knowledge, so all were told once any was.

use std::collections::BTreeSet;

use chimera_ops::wire::{Body, PoolDigest};
use chimera_ops::{Lot, OpKind, Pools, Reach};
use chimera_types::{Alias, PartitionId};

use crate::channels::Item;
use crate::policy::quotas::News;
use crate::state::side::Side;

impl Side {
    pub fn alias(&self, peer: PartitionId) -> Alias {
        self.summary.openings.aliases.of(peer)
    }

    /// A mirror has its channels under aliases.
    pub fn channel_key(&self, peer: PartitionId) -> PartitionId {
        if self.summary.channels.contains_key(&peer) { peer } else { self.alias(peer).0 }
    }

    /// The partition that an id stands for, if it is an alias that this replica knows.
    pub fn resolve(&self, peer: PartitionId) -> PartitionId {
        self.summary.openings.aliases.resolve(Alias(peer))
    }

    /// The other partitions that may have units or bookings of a pool, in order. A mirror may name more.
    pub fn holders(&self, pool: u32) -> Vec<PartitionId> {
        let (holders, was_disclosed) = (&self.summary.holders, !self.summary.v2.private_pools.contains(pool));
        if !self.summary.rules.forms_a_star() {
            return self.summary.peers().filter(|_| was_disclosed).collect();
        }
        let presumed = holders.presumed(pool).filter(|_| was_disclosed);
        BTreeSet::from_iter(holders.listed(pool).chain(presumed).map(|holder| self.resolve(holder.0)))
            .into_iter()
            .collect()
    }

    /// Whether [`Side::holders`] has this partition. That list may be thousands long.
    pub fn is_told_of(&self, peer: PartitionId, pool: u32) -> bool {
        let (holders, was_disclosed) = (&self.summary.holders, !self.summary.v2.private_pools.contains(pool));
        if !self.summary.rules.forms_a_star() {
            return self.holders(pool).contains(&peer);
        }
        let mut names = [self.alias(peer), Alias(peer)].into_iter().filter(|name| self.resolve(name.0) == peer);
        names.any(|name| holders.lists(pool, name) || (was_disclosed && holders.presumes(pool, name)))
    }

    /// Whether it has any.
    pub fn has_holders(&self, pool: u32) -> bool {
        (self.summary.rules.forms_a_star() && self.summary.holders.listed(pool).next().is_some())
            || !self.holders(pool).is_empty()
    }

    /// Whether an operator's operation may send that partition anything.
    pub fn may_concern(&self, body: &Body, peer: PartitionId) -> bool {
        let holds = |digest: &PoolDigest| match self.pools.find(digest) {
            Some(pool) => self.is_holder(peer, pool),
            // A revocation of a pruned pool goes everywhere.
            None => {
                body.kind() == OpKind::Revoke && self.summary.rules.revokes_pruned_pools() && self.has_tombstone(digest)
            }
        };
        match (body.reach(), body.pools()) {
            (Reach::Pools, Pools::Digests(digests)) => digests.iter().any(holds),
            (Reach::Pools, Pools::Names(names)) => names.iter().any(|name| holds(&PoolDigest::of(name))),
            _ => true,
        }
    }

    pub fn is_holder(&self, peer: PartitionId, pool: u32) -> bool {
        self.summary.holders.lists(pool, self.alias(peer)) || self.is_told_of(peer, pool)
    }

    /// Like [`Side::send`], for units of `pool`.
    pub fn send_units(&mut self, to: PartitionId, pool: u32, lot: Lot) -> u64 {
        if !self.summary.rules.forms_a_star() {
            self.disclose_to_mesh(pool);
            self.introduce_pool(to, pool);
        } else if self.partition == self.base {
            self.open_side(to);
            self.make_holder(to, pool);
        }
        self.tell_ahead(to, pool);
        self.send(to, &Item::Units(lot))
    }

    /// The same for an operator's stock or move.
    pub fn place_units(&mut self, to: PartitionId, pool: u32, lot: Lot) -> u64 {
        let count = self.send_units(to, pool, lot);
        self.note_stocked(to);
        count
    }

    pub fn note_stocked(&mut self, peer: PartitionId) {
        self.summary.openings.aliases.find(peer).into_iter().for_each(|alias| self.summary.holders.note_stocked(alias));
    }

    fn make_holder(&mut self, to: PartitionId, pool: u32) {
        if self.summary.holders.lists(pool, self.alias(to)) {
            return;
        }
        let (is_first, was_told) = (!self.has_holders(pool), self.is_told_of(to, pool));
        self.summary.holders.add(pool, self.alias(to));
        // Only an unshared pool's first holder gets a part of a cap. Any other must pull it, since a round holds up sales.
        if is_first && !self.is_shared(pool) {
            self.restart_cap(pool);
        }
        if !was_told {
            self.send_all(&[to], self.policy_items(pool));
            // A grant would be lost if it came before the round has opened there.
            if let Some(cap) = self.summary.v2.quotas.caps.get(&pool).filter(|cap| cap.is_open) {
                self.send(to, &Item::Quota(self.pools.digest(pool), cap.round, News::Open(0)));
            }
        }
    }

    /// On the base chain, for a pull: makes its partition a holder of those of these pools that are shared.
    pub fn tell_of_shared<'a>(&mut self, to: PartitionId, digests: impl IntoIterator<Item = &'a PoolDigest>) {
        for digest in digests {
            let pool = self.pools.find(digest).filter(|&pool| self.is_shared(pool) && !self.is_holder(to, pool));
            let Some(pool) = pool else { continue };
            self.make_holder(to, pool);
            self.summary.v2.pulls.urgent_sends += 1;
        }
    }

    /// Comes before a pool's new rules, and returns the other partitions that must be told of them.
    pub fn prepare_for_rules(&mut self, pool: u32, will_be_shared: bool) -> Vec<PartitionId> {
        if will_be_shared && !self.summary.rules.forms_a_star() {
            self.disclose_to_mesh(pool);
            return self.peers();
        }
        self.holders(pool)
    }

    /// For a pool that any partition may know already.
    pub fn make_all_holders(&mut self, pool: u32) {
        self.peers().into_iter().for_each(|peer| self.summary.holders.add(pool, self.alias(peer)));
    }

    /// The same for every pool that older rules haven't kept private.
    pub fn presume_all_holders(&mut self) {
        let (peers, count) = (self.peers(), self.pools.mark().count);
        self.summary.holders.presume(peers.into_iter().map(|peer| self.summary.openings.aliases.of(peer)), count);
    }
}
