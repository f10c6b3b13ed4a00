//! Whom this replica follows. A follower takes blocks from its region's tree, and hears the aggregator, the leader and the
//! next two. A validator follows its aggregator only while it has reads waiting.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::Identity;

use crate::Message;
use crate::durations::{DORMANT_PROBE_INTERVAL, RENEWAL_INTERVAL};
use crate::extracts::Extracts;
use crate::facts::Facts;
use crate::outbox::Outbox;

#[derive(Default)]
pub(crate) struct Subscriptions {
    /// Each with whether it is followed for proposals.
    sources: BTreeMap<Identity, bool>,
    renewed_at: Duration,
    dormant: bool,
}

impl Subscriptions {
    /// Returns whether it is time to subscribe to every source again, which the next [`Subscriptions::update`] then does.
    pub fn expire(&mut self, now: Duration, dormant: bool) -> bool {
        let is_due =
            now >= self.renewed_at + if dormant && self.dormant { DORMANT_PROBE_INTERVAL } else { RENEWAL_INTERVAL };
        if is_due {
            *self = Subscriptions { sources: BTreeMap::new(), renewed_at: now, dormant };
        }
        is_due
    }

    /// Subscribes to any new sources.
    pub fn update(&mut self, facts: Facts, outbox: &mut Outbox, extracts: &Extracts, is_reading: bool) {
        let listens = facts.cx.mine().is_empty() || is_reading;
        let sources = if listens { sources(facts, extracts) } else { BTreeMap::new() };
        for (&peer, &proposals) in &sources {
            if self.sources.get(&peer) != Some(&proposals) {
                outbox.send([peer], Message::Follow { proposals, dormant: self.dormant });
            }
        }
        self.sources = sources;
    }
}

fn sources(facts: Facts, extracts: &Extracts) -> BTreeMap<Identity, bool> {
    let (Facts { cx, detector, overlay, .. }, mut sources) = (facts, BTreeMap::new());
    for ballot in cx.ledgers().iter().map(|&ledger| facts.ballot(ledger)) {
        let ([feeder, aggregator], placement) = (overlay.sources(cx, detector, &ballot), cx.members.placement(&ballot));
        sources.entry(aggregator).or_default();
        if !ballot.ledgers().any(|ledger| cx.mine().contains(&ledger)) {
            let trusted = |peer: &Identity| !extracts.distrusts(peer, cx.now.monotonic) && !detector.is_down(cx, peer);
            let spare = || [aggregator].into_iter().chain(placement.members()).find(trusted);
            sources.insert(extracts.distrusts(&feeder, cx.now.monotonic).then(spare).flatten().unwrap_or(feeder), true);
            // The leader after next is in another region, in case this one's is lost.
            let leader = |step| placement.leader(ballot.term.saturating_add(step), ballot.round);
            (0..=2).for_each(|step| _ = sources.entry(leader(step)).or_default());
        }
    }
    sources.remove(&cx.me);
    sources
}
