//! When newer rules take effect, and what a chain's first block under them does to the state, before anything else.
//!
//! Each side is upgraded by its own chain, solo or not, and the book by a joint block. An upgrade is undone with its
//! block, so it may change only the summaries and what is journalled.

use std::sync::Arc;

use chimera_ops::codec::Var;
use chimera_types::Rules;

use crate::policy::approvals::Approvals;
use crate::policy::retention::is_long_retired;
use crate::state::book::Book;
use crate::state::side::Side;

impl Side {
    pub fn upgrade(&mut self, rules: Rules) -> Result<(), String> {
        if rules < self.summary.rules {
            return Err("the block has older rules than a parent".into());
        }
        let old = std::mem::replace(&mut self.summary.rules, rules);
        self.pools.rules = rules;
        if rules.refuses_weak_keys() && !old.refuses_weak_keys() {
            Arc::make_mut(&mut self.summary.authority).drop_weak_keys();
        }
        if rules.records_pruning() && !old.records_pruning() {
            self.summary.v2.pruned = self.summary.sweep.farthest(&self.keys, self.pools.time_ms);
        }
        if rules.retiring_frees_caps() && !old.retiring_frees_caps() && self.pools.mark().count > 0 {
            // Any of them may have been retired.
            self.summary.v2.retired_ms = 1;
        }
        if rules.prunes_pools() && !old.prunes_pools() && self.pools.mark().count > 0 && self.partition != self.base {
            // No fence has followed those retirements, so they wait for the next.
            self.summary.v2.fences.note(0, None);
        }
        if rules.forgets_abandoned_partners() && !old.forgets_abandoned_partners() && self.summary.v2.approved.is_some()
        {
            self.summary.approvals = Approvals::unlisted(self.summary.set.id.epoch);
        }
        if rules.opens_sides() && !old.opens_sides() {
            for (&peer, channel) in self.summary.channels.clone().iter() {
                channel.peer_sets.iter().for_each(|sets| self.note_addition(peer, sets.ledgers(), channel.is_open));
            }
        }
        if rules.shares_out_openings() && !old.shares_out_openings() {
            // Others may have left next to nothing, of which an account that has long been in use needs its share too.
            self.summary.openings.counts = Default::default();
        }
        if rules.refuses_forgotten_revocations()
            && !old.refuses_forgotten_revocations()
            && self.summary.sweep.pruned > 0
        {
            let pools = &self.pools;
            let is_old = |pool: u32| is_long_retired(pools, Var(pool.into()), pools.time_ms);
            self.summary.v2.orders.note_keyless(|digest| pools.find(digest).is_none_or(is_old));
        }
        if rules.voters_check_imports() && !old.voters_check_imports() {
            self.upgrade_channels();
        }
        Ok(())
    }
}

impl Book {
    pub fn upgrade(&mut self, rules: Rules) {
        if rules.records_pruning() && !self.summary.rules.records_pruning() {
            self.summary.v2.pruned = self.summary.sweep.farthest(&self.records, self.summary.time_ms);
        }
        if rules.lapses_replacements() {
            self.summary.told_deadlines = Default::default();
        }
        let at_origin = self.summary.time_ms == 0;
        if std::mem::replace(&mut self.summary.rules, rules) < rules && !at_origin {
            // Makes a snapshot due, so that the blocks under the old rules can leave the log.
            self.summary.work_since_snapshot = u64::MAX;
        }
    }
}
