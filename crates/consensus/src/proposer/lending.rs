//! A term's leader lends its ballot by falling dormant. Where work never pauses it makes that pause itself, or one election
//! would leave a popular partition outside the convoys for good.

use std::time::Duration;

use chimera_types::{Ballot, Block};

use super::Lead;
use super::building::is_padding;
use crate::context::Context;
use crate::durations::{TAIL_DELAY, WAKING};
use crate::facts::Facts;
use crate::mempool::Mempool;

impl Lead {
    /// Whether work comes so seldom that it needs no pause.
    pub(super) fn is_sparse(&self, cx: &Context) -> bool {
        cx.config.partition.is_opened() && self.usual_lull >= TAIL_DELAY
    }

    /// Takes a block just built for its last, if that leaves no entry behind. The term must have had a commit.
    pub(super) fn wind_down(&mut self, facts: Facts, mempool: &Mempool, ballot: &Ballot, Block { header, .. }: &Block) {
        let (cx, now) = (facts.cx, facts.cx.now.monotonic);
        if (cx.config.timing.beat.is_some() && cx.has_lookout && ballot.sets.len() > 1)
            && (facts.pacemaker.is_fruitful(ballot.sets[0].ledger)
                && self.pause_ends_at.is_none_or(|at| now >= at + WAKING))
            && (mempool.bulk.is_calm(cx.now.wall_ms) && !mempool.has_work_for(cx, ballot, false))
            && !(header.draft.is_merge() || is_padding(facts, ballot, header.draft.height))
            && header.results.handovers.is_empty()
        {
            self.pause_ends_at = Some(now + facts.patience() * 3 / 2);
        }
    }

    /// Until when entries wait for that block's decision. After that it goes on, since voters would soon replace it.
    pub(super) fn pauses_until(&self, cx: &Context) -> Option<Duration> {
        self.pause_ends_at.filter(|&until| cx.now.monotonic < until)
    }
}
