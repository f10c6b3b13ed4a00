//! Blocks that need no heartbeats, where no convoy engine runs. Every node has one, so only tests still make them.
//!
//! A process may be in hundreds of opened partitions that have a block every second or two. Heartbeats, and the statuses and
//! probes of the replicas that they keep awake, would cost more than those blocks. So a *lone* block leaves its leader as
//! idle or dormant as it was. Members wake for the proposal and rest at the decision, and the leader watches the votes. If
//! one is overdue it *announces* the block after all, and heartbeats bring the usual repairs.

use std::time::Duration;

use chimera_types::Height;

use super::{Lead, Proposer};
use crate::Proposal;
use crate::context::Context;
use crate::durations::{TAIL_DELAY, TENURE};
use crate::facts::Facts;
use crate::mempool::Mempool;
use crate::pacemaker::Fitness;

/// A ballot's newest block that isn't lone, and when it was built.
#[derive(Clone, Copy)]
pub(super) struct Announced {
    pub height: Height,
    pub at: Duration,
}

impl Lead {
    pub(super) fn is_sparse(&self, cx: &Context) -> bool {
        cx.config.partition.is_opened() && self.usual_lull >= TAIL_DELAY
    }

    /// Whether its tenure is over, though it was never busy.
    pub(super) fn has_served_sparsely(&self, cx: &Context) -> bool {
        self.is_sparse(cx) && self.built_at >= self.spell_began_at + TENURE
    }

    /// The imports for a bundle come from several ledgers at about the same time, and the booking with them. The first waits
    /// as long as the others would otherwise wait for the pace, so that they make one block.
    pub(super) fn gathers_until(&self, Facts { cx, detector, .. }: Facts, mempool: &Mempool) -> Option<Duration> {
        let since = self.is_sparse(cx).then(|| mempool.has_only_carried_since())??;
        Some(since + self.tempo.gap_after(0, &cx.config.timing, None, detector.ambient_delay()))
    }

    /// Of the proposal that is about to become the last.
    pub(super) fn is_lone(&self, facts: Facts, Proposal { ballot, block, more, .. }: &Proposal) -> bool {
        let Facts { cx, detector, pacemaker, .. } = facts;
        let fitness = if self.has_served_sparsely(cx) { Fitness::Busy } else { Fitness::Idle };
        self.is_sparse(cx)
            && ballot.is_joint()
            && cx.config.timing.beat.is_none()
            && !(*more || self.is_new || self.has_promised_more() || self.is_bulky(cx))
            && block.header.results.handovers.is_empty()
            && !self.planner.misses_anybody(detector)
            && pacemaker.handoff(cx, ballot.sets[0].ledger, fitness, |next| self.planner.is_fit(next)).is_none()
    }

    pub(super) fn announce(&mut self) {
        self.announced = self.last.map(|last| Announced { height: last.height, at: self.built_at });
    }
}

impl Proposer {
    pub fn announce_if_due(&mut self, facts: Facts) {
        let now = facts.cx.now.monotonic;
        if self.announcement_due(facts).is_some_and(|at| now >= at) {
            self.answers_due_at = now + facts.patience();
            self.beat_at_once();
        }
    }

    /// When lone blocks must be announced, unless their votes come first.
    pub fn announcement_due(&self, Facts { cx, chain, detector, .. }: Facts) -> Option<Duration> {
        let has_lone = |lead: &Lead| lead.announced.map(|last| last.height) < lead.last.map(|last| last.height);
        let (ballot, lead) = self.leads.iter().find(|(_, lead)| has_lone(lead))?;
        lead.planner.overdue_at(cx, chain.decided_in(ballot), lead.margin(cx, detector))
    }
}
