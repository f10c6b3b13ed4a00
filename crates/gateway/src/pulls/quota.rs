//! A round that seeks quota under a cap, and counts the account's units in the other partitions.
//!
//! The booking is sent with those counts. Its block adds the units that the account has there, and refuses it only if the
//! cap is then reached. So no quota that is out of reach or on its way can lead to a refusal.

use chimera_ops::wire::PoolDigest;
use chimera_ops::{Ask, Reason};
use chimera_types::LedgerId;

use super::sender::Heard;
use super::task::{Peers, PullTask, Step};
use crate::view::Context;

impl PullTask {
    /// No gateway is shown quotas, so every partition is asked.
    pub(super) fn seek_quota(&mut self, peers: Peers, context: &Context) {
        let account = context.shared.authority.account.as_deref().unwrap_or_default();
        let capped = context.replica.app().capped_pools(account, self.bundle());
        if capped.is_empty() {
            return self.seek_units(peers, context);
        }
        let mut sources = self.begin_round(capped.keys().copied(), peers, context);
        let own = Vec::from_iter(capped.keys().map(|&ledger| (self.home, ledger)));
        self.round.sources.extend(&own);
        sources.extend(own);
        self.steps.push((self.home, Step::BookWithQuota));
        let bases = sources.iter().filter(|&&(source, ledger)| source == context.network.base_chain(ledger));
        self.steps.extend(bases.map(|&(base, ledger)| (base, Step::FollowGrant(ledger))));
        let ask = |(source, ledger)| (source, Step::Ask(ledger, Ask::Quota(capped[&ledger].clone())));
        self.steps.extend(sources.into_iter().map(ask));
    }

    pub(super) fn count(&mut self, ledger: LedgerId, pools: &[PoolDigest], heard: Option<&Heard>, context: &Context) {
        let Some(heard) = heard else { return self.round.has_hope = true };
        let (app, here) = (context.replica.app(), context.partition);
        self.round.heard.insert((here, ledger));
        self.round.is_uncounted |= !heard.is_counted;
        self.round.has_hope |= pools.iter().any(|pool| app.has_unsettled_releases(ledger, pool));
        for &(pool, count) in heard.held.iter().filter(|_| here != self.home) {
            // Until the block is committed, a merge may void some of the bookings that it has counted.
            let is_committed = heard.height <= app.height(None);
            let pending =
                if is_committed { 0 } else { app.read_pool_by_digest(context.wall_ms, ledger, &pool).pending.len() };
            *self.round.held.entry((ledger, pool)).or_default() += count.saturating_sub(pending as u32);
        }
        self.hear(ledger, heard, context);
    }

    pub(super) fn advise_on_quota(&mut self, context: &Context) {
        let (silent, proves) = (self.silent(), context.replica.app().committed_rules().proves_refusals());
        // Under older rules all that can be known is that no partition has any quota to give.
        let is_exhausted = (self.round.is_uncounted || !proves) && silent.is_empty() && !self.round.has_hope;
        let held = (proves && !is_exhausted).then(|| Vec::from_iter(std::mem::take(&mut self.round.held)));
        self.advise(!is_exhausted, context);
        self.bundle().advice.iter_mut().for_each(|advice| advice.held = held.clone());
        self.pulling().closed = self.round.closed.iter().filter(|_| is_exhausted).map(|&(source, _)| source).collect();
        let reason = if silent.is_empty() { Reason::Unsettled } else { Reason::Busy };
        self.doubt(reason, silent.into_iter().map(|(source, _)| source));
    }
}
