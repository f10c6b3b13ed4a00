//! Whom a base chain tells of a pool.
//!
//! A partition is told the policy ahead of its first unit, which makes it a [holder](crate::policy::holders), and from then
//! on of every change. A `shared` pool's policy goes to all partitions, since a booking in any of them may pull. A pool
//! that nobody has been told of is *private*.
//!
//! Before rules 4 units passed between siblings without the base chain's knowledge, so all were told once any was.

use std::collections::BTreeSet;

use chimera_ops::wire::Body;
use chimera_ops::{Lot, OpKind, Pools, Reach};
use chimera_types::PartitionId;

use crate::channels::Item;
use crate::policy::quotas::News;
use crate::state::side::Side;

impl Side {
    /// The other partitions that may have units or bookings of a pool, in order. A mirror may name more.
    pub fn holders(&self, pool: u32) -> Vec<PartitionId> {
        let (holders, was_disclosed) = (&self.summary.holders, !self.summary.v2.private_pools.contains(pool));
        if !self.summary.rules.forms_a_star() {
            return self.summary.peers().filter(|_| was_disclosed).collect();
        }
        let presumed = holders.presumed(pool).filter(|_| was_disclosed);
        BTreeSet::from_iter(holders.listed(pool).chain(presumed)).into_iter().collect()
    }

    /// The other partitions that are told of a pool's policy and its retirement, in order.
    pub fn told_of(&self, pool: u32) -> Vec<PartitionId> {
        if self.summary.rules.forms_a_star() && self.is_shared(pool) { self.peers() } else { self.holders(pool) }
    }

    /// Whether an operator's operation may send that partition anything. New rules may share a pool with all.
    pub fn may_concern(&self, body: &Body, peer: PartitionId) -> bool {
        match (body.reach(), body.pools()) {
            (Reach::Pools, Pools::Digests(digests)) if body.kind() != OpKind::SetRules => digests
                .iter()
                .filter_map(|digest| self.pools.find(digest))
                .any(|pool| self.told_of(pool).contains(&peer)),
            _ => true,
        }
    }

    /// Like [`Side::send`], for units of `pool`.
    pub fn send_units(&mut self, to: PartitionId, pool: u32, lot: Lot) -> u64 {
        if !self.summary.rules.forms_a_star() {
            self.disclose_to_mesh(pool);
            self.introduce_pool(to, pool);
        } else if self.partition == self.base {
            self.make_holder(to, pool);
        }
        self.tell_ahead(to, pool);
        self.send(to, &Item::Units(lot))
    }

    fn make_holder(&mut self, to: PartitionId, pool: u32) {
        let told = self.told_of(pool);
        self.summary.holders.add(pool, to);
        // The first holder gets a part of a cap. A later one must pull it, since a round would hold up the others' sales.
        if told.is_empty() {
            self.restart_cap(pool);
        }
        if !told.contains(&to) {
            self.send_all(&[to], self.policy_items(pool));
            // A grant would be lost if it came before the round has opened there.
            if let Some(cap) = self.summary.v2.quotas.caps.get(&pool).filter(|cap| cap.is_open) {
                self.send(to, &Item::Quota(self.pools.digest(pool), cap.round, News::Open(0)));
            }
        }
    }

    /// Comes before a pool's new rules, and returns the other partitions that must be told of them.
    pub fn prepare_for_rules(&mut self, pool: u32, will_be_shared: bool) -> Vec<PartitionId> {
        let (told, peers) = (self.told_of(pool), self.peers());
        match (self.summary.rules.forms_a_star(), will_be_shared) {
            (false, true) => self.disclose_to_mesh(pool),
            (true, true) if told != peers => {
                // The rules then begin a round among all.
                self.summary.v2.quotas.lift(pool);
                let untold = Vec::from_iter(peers.iter().copied().filter(|peer| !told.contains(peer)));
                self.send_all(&untold, self.policy_items(pool));
            }
            // Their copies of the policy would go stale, and a unit might be sold by one.
            (true, false) if self.is_shared(pool) => self.make_all_holders(pool),
            _ => {}
        }
        if will_be_shared { peers } else { told }
    }

    /// For a pool that any partition may know already.
    pub fn make_all_holders(&mut self, pool: u32) {
        self.peers().into_iter().for_each(|peer| self.summary.holders.add(pool, peer));
    }

    /// The same for every pool that older rules haven't kept private.
    pub fn presume_all_holders(&mut self) {
        let (peers, count) = (self.peers(), self.pools.mark().count);
        self.summary.holders.presume(peers.into_iter(), count);
    }
}
