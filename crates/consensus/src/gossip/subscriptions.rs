//! Whom this replica follows. A follower takes blocks from its region's tree, and hears the aggregator, the leader and the
//! next two. A validator follows its aggregator only while it has reads waiting.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Height, Identity, LedgerId};

use crate::Message;
use crate::durations::FEEDER_LEFT_FOR;
use crate::extracts::Extracts;
use crate::facts::Facts;
use crate::outbox::Outbox;

/// A feeder is judged over this many decided blocks at least, and should have sent half of them.
const JUDGED_BLOCKS_MIN: Height = 4;
/// One miss proves nothing: a follower that was cut off learns of many blocks at once.
const MISSES_MAX: u8 = 2;

/// What has come from the source of one ledger's proposals since it was last judged.
struct Feed {
    source: Identity,
    decided: Height,
    proposals: u64,
    misses: u8,
}

#[derive(Default)]
pub(crate) struct Subscriptions {
    /// Each with whether it is followed for proposals.
    sources: BTreeMap<Identity, bool>,
    renewed_at: Duration,
    dormant: bool,
    feeds: BTreeMap<LedgerId, Feed>,
    /// Feeders that sent too few proposals, and until when others are preferred.
    left: BTreeMap<Identity, Duration>,
}

impl Subscriptions {
    /// Returns whether it is time to subscribe to every source again, which the next [`Subscriptions::update`] then does.
    pub fn expire(&mut self, now: Duration, interval: Duration, dormant: bool) -> bool {
        let is_due = if dormant { !self.dormant } else { now >= self.renewed_at + interval };
        if is_due {
            (self.sources, self.renewed_at, self.dormant) = (BTreeMap::new(), now, dormant);
            self.left.retain(|_, until| now < *until);
        }
        is_due
    }

    /// Subscribes to a peer again, if it is a source.
    pub fn renew(&self, outbox: &mut Outbox, peer: Identity) {
        if let Some(&proposals) = self.sources.get(&peer) {
            outbox.send([peer], Message::Follow { proposals, dormant: self.dormant });
        }
    }

    pub fn on_proposal(&mut self, from: &Identity) {
        self.feeds.values_mut().filter(|feed| feed.source == *from).for_each(|feed| feed.proposals += 1);
    }

    /// Subscribes to any new sources.
    pub fn update(&mut self, facts: Facts, outbox: &mut Outbox, extracts: &Extracts, is_reading: bool) {
        let listens = facts.cx.mine().is_empty() || is_reading;
        let sources = if listens { self.choose(facts, extracts) } else { BTreeMap::new() };
        for (&peer, &proposals) in &sources {
            if self.sources.get(&peer) != Some(&proposals) {
                outbox.send([peer], Message::Follow { proposals, dormant: self.dormant && facts.cx.mine().is_empty() });
            }
        }
        self.sources = sources;
    }

    fn choose(&mut self, facts: Facts, extracts: &Extracts) -> BTreeMap<Identity, bool> {
        let (Facts { cx, detector, overlay, .. }, mut sources) = (facts, BTreeMap::new());
        self.judge_feeds(facts);
        let mut feeds = std::mem::take(&mut self.feeds);
        for (ledger, ballot) in cx.ledgers().iter().map(|&ledger| (ledger, facts.ballot(ledger))) {
            let ([feeder, aggregator], placement) =
                (overlay.sources(cx, detector, &ballot), cx.members.placement(&ballot));
            sources.entry(aggregator).or_default();
            if ballot.ledgers().any(|ledger| cx.mine().contains(&ledger)) {
                continue;
            }
            let has_failed =
                |peer: &Identity| extracts.distrusts(peer, cx.now.monotonic) || self.left.contains_key(peer);
            let is_spare = |peer: &Identity| !has_failed(peer) && !detector.is_down(cx, peer);
            // Aggregators have each block at once, and another member may be a standby that gets it late.
            let aggregators = [aggregator].into_iter().chain(overlay.route(ledger).aggregators.iter().copied());
            let nearest = || aggregators.filter(is_spare).min_by_key(|peer| cx.round_trip_to(peer));
            let spare = || nearest().or_else(|| placement.members().find(is_spare));
            let source = has_failed(&feeder).then(spare).flatten().unwrap_or(feeder);
            sources.insert(source, true);
            let fresh = Feed { source, decided: known_decision(facts, ledger), proposals: 0, misses: 0 };
            self.feeds.insert(ledger, feeds.remove(&ledger).filter(|feed| feed.source == source).unwrap_or(fresh));
            // The leader after next is in another region, in case this one's is lost.
            let leader = |step| placement.leader(ballot.term.saturating_add(step), ballot.round);
            (0..=2).for_each(|step| _ = sources.entry(leader(step)).or_default());
        }
        sources.remove(&cx.me);
        sources
    }

    /// A feeder may vote and answer probes, and still send nothing. Each block then comes late, once it has been missed.
    fn judge_feeds(&mut self, facts: Facts) {
        for (&ledger, feed) in &mut self.feeds {
            let blocks = known_decision(facts, ledger).saturating_sub(feed.decided);
            if blocks >= JUDGED_BLOCKS_MIN {
                feed.misses = if 2 * feed.proposals < blocks { feed.misses.saturating_add(1) } else { 0 };
                (feed.decided, feed.proposals) = (feed.decided + blocks, 0);
                self.left.extend(
                    (feed.misses >= MISSES_MAX).then_some((feed.source, facts.cx.now.monotonic + FEEDER_LEFT_FOR)),
                );
            }
        }
    }
}

/// The height of the ledger's highest decision, whether or not its block is here.
fn known_decision(facts: Facts, ledger: LedgerId) -> Height {
    facts.chain.decision(ledger).map_or(0, |decision| decision.statement.height)
}
