//! What a ledger's sides tell each other [after a recovery](crate::policy::mending).

use chimera_ops::wire::{Body, PoolDigest};
use chimera_ops::{Pools, Reach};
use chimera_types::{Hash, PartitionId};

use crate::channels::Item;
use crate::policy::policies::Policy;
use crate::policy::rewinds::end_retelling;
use crate::state::side::Side;

impl Side {
    /// Whether the operation depends on pools, units or closures that the base chain may have yet to hear of.
    pub fn awaits_news_for(&self, body: &Body) -> bool {
        let changes_pools = body.reach() == Reach::Pools || matches!(body.pools(), Pools::Names(_));
        changes_pools && self.summary.mending.is_under_way()
    }

    /// Whether an item from a shared partition counts.
    pub fn heeds(&self, source: PartitionId, item: &Item) -> bool {
        let mending = &self.summary.mending;
        match item {
            // The base chain has passed all of those on, and may have reopened the units since.
            Item::Withheld(..) => !mending.is_over(),
            Item::Restated(name, _) if self.knows_better_than(source, name) => false,
            Item::Retire(_) | Item::Restated(..) if mending.retelling.is_some() && mending.awaits(source) => true,
            _ => !(item.is_policy() && self.summary.rules.distrusts_retired_sets()),
        }
    }

    /// Tells of every retired pool, and `with_policies` of every other pool's policy.
    pub fn retell(&mut self, peers: &[PartitionId], with_policies: bool) {
        for pool in Vec::from_iter(self.pools.numbers()) {
            let name = self.pools.name_text(pool);
            let item = match self.pools.get(pool).is_retired() {
                true => Item::Retire(name),
                false if with_policies => Item::Restated(name, self.summary.v2.policies.get_or_default(pool)),
                false => continue,
            };
            peers.iter().for_each(|&peer| _ = self.send(peer, &item));
        }
    }

    /// What a base chain knows that this recovery has closed stays so.
    pub fn restate(&mut self, name: &str, policy: Policy) {
        let pool = self.pools.find(&PoolDigest::of(name));
        if pool.is_some() || policy != Policy::default() {
            let doubtful = pool.and_then(|pool| self.summary.doubtful_units.get(&pool)).cloned().unwrap_or_default();
            self.set_rules(name, policy.rules);
            self.edit_policy(name, |own| own.closed = policy.closed);
            self.withhold(name, &doubtful);
        }
    }

    pub fn on_end_of_news(&mut self, source: PartitionId, plan: Hash) {
        if !self.summary.mending.note_end(source, plan) {
            return;
        }
        if self.partition != self.base {
            return end_retelling(&mut self.summary.rewinds);
        }
        let peers = self.peers();
        if self.summary.mending.retelling.take().is_some() {
            for (&pool, units) in std::mem::take(&mut self.summary.mending.earlier_doubts).iter() {
                let closed = units.intersection(&self.summary.v2.policies.get_or_default(pool).closed);
                self.edit_doubts(pool, |units| units.union(&closed));
            }
            self.retell(&peers, true);
            if !self.summary.rules.forms_a_star() {
                let fence = Item::Fence(self.summary.v2.fences.next());
                self.send_all(&peers, vec![fence]);
            }
            self.restart_caps();
            self.tell_policy(&peers);
        }
        for peer in std::mem::take(&mut self.summary.mending.listeners) {
            self.send(peer, &Item::EndOfNews(plan));
        }
    }
}
