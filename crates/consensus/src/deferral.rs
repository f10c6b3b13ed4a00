//! A gateway is sent every block of its partitions, and most are other gateways' business. It puts off verifying those,
//! since one later decision covers them all. Until then they count as undecided, so nothing shows them.
//!
//! A base chain's decisions wait here. A convoy's wait in the engine, in `convoy/following.rs`, together with their blocks.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Application, Block, Entry, Height, Identity, Quorum};

use crate::durations::SETTLE_INTERVAL;
use crate::facts::Facts;
use crate::mempool::Mempool;
use crate::reader::Reader;
use crate::rejoin;

/// How soon a follower needs a block decided.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Urgency {
    /// A client waits for it.
    Awaited,
    /// A client may be following the records that it changes.
    Wanted,
    Foreign,
}

#[derive(Default)]
pub(crate) struct Deferral {
    /// The driver has said that clients wait for the next decision, whichever that is.
    pub has_waiting_clients: bool,
    /// The engine keeps blocks of this partition.
    pub has_parcels: bool,
    /// The highest from each validator, so that a false one displaces no true one.
    decisions: BTreeMap<Identity, Quorum>,
    verified_at: Option<Duration>,
}

impl Deferral {
    /// Whether somebody waits for blocks that are decided already.
    pub fn is_overdue(&self, facts: Facts, reader: &Reader) -> bool {
        self.has_waiting_clients
            || reader.needs_news(facts.cx, facts.chain)
            || !facts.cx.ledgers().iter().all(|&ledger| rejoin::has_started(facts, reader, ledger))
    }

    pub fn is_empty(&self) -> bool {
        self.decisions.is_empty() && !self.has_parcels
    }

    /// A lone decision doesn't wait, since no other may come to share its pairing.
    pub fn may_keep(&self, now: Duration) -> bool {
        self.verified_at.is_some_and(|at| now < at + SETTLE_INTERVAL)
    }

    pub fn has(&self, decision: &Quorum) -> bool {
        self.decisions.values().any(|kept| kept.statement == decision.statement)
    }

    pub fn keep(&mut self, from: Identity, decision: Quorum) {
        if self.decisions.get(&from).is_none_or(|old| old.statement.height <= decision.statement.height) {
            self.decisions.insert(from, decision);
        }
    }

    /// A block has been decided.
    pub fn on_decided(&mut self, height: Height, now: Duration) {
        self.decisions.retain(|_, decision| decision.statement.height > height);
        self.verified_at = Some(now);
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.verified_at.filter(|_| !self.decisions.is_empty()).map(|at| at + SETTLE_INTERVAL)
    }

    /// The highest first.
    pub fn take(&mut self) -> Vec<(Identity, Quorum)> {
        let mut all = Vec::from_iter(std::mem::take(&mut self.decisions));
        all.sort_by_key(|(_, decision)| std::cmp::Reverse(decision.statement.height));
        all
    }
}

/// By what the block's sender claims. A lie delays it no longer than silence would.
pub(crate) fn urgency(block: &Block, app: &mut dyn Application, mempool: &Mempool) -> Urgency {
    let glance = match (&block.entries[..], app.views()) {
        ([Entry::Extract(extract)], Some(views)) if block.header.results.handovers.is_empty() => views.glance(extract),
        _ => None,
    };
    match glance.filter(|glance| !glance.entries.iter().any(|entry| mempool.contains(entry))) {
        None => Urgency::Awaited,
        Some(glance) if glance.has_news => Urgency::Wanted,
        Some(_) => Urgency::Foreign,
    }
}
