//! Whom this replica follows. A follower takes blocks from its region's tree, and hears the aggregator, the leader and the
//! next two. A validator follows its aggregator only while it has reads waiting.
//!
//! A follower that is being served subscribes once, for as long as its connections last. Only one that has waited in vain
//! takes leases and renews them, which repairs any loss and brings it its sources' statuses.

use std::collections::{BTreeMap, BTreeSet};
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
    are_lasting: bool,
    /// Those that have a lasting subscription. Each keeps it until it is told otherwise.
    lasting: BTreeSet<Identity>,
    /// The sources that may have forgotten this replica. While it is dormant, its lookout sees to those.
    lost: BTreeSet<Identity>,
    /// The sum of the decided heights while it waits for news, and since when it has waited at those.
    waiting: Option<(Height, Duration)>,
    heartbeat_at: Option<Duration>,
    feeds: BTreeMap<LedgerId, Feed>,
    /// Feeders that sent too few proposals, and until when others are preferred.
    left: BTreeMap<Identity, Duration>,
}

impl Subscriptions {
    /// How long it has waited for news with nothing decided. `awaited` is the sum of the decided heights, if it waits.
    pub fn waited(&mut self, now: Duration, awaited: Option<Height>) -> Duration {
        self.waiting = awaited.map(|at| self.waiting.filter(|&(before, _)| before == at).unwrap_or((at, now)));
        self.waiting.map_or(Duration::ZERO, |(_, since)| now - since)
    }

    pub fn on_heartbeat(&mut self, now: Duration) {
        self.heartbeat_at = Some(now);
    }

    /// A leader answers probes whether or not it has the subscription.
    pub fn has_had_heartbeat(&self, now: Duration, within: Duration) -> bool {
        self.heartbeat_at.is_some_and(|at| now < at + within)
    }

    pub fn note_lost(&mut self, peer: &Identity) {
        self.lost.extend(self.sources.contains_key(peer).then_some(peer));
    }

    /// Returns whether an [`Subscriptions::update`] is due. That subscribes to every source again, unless they all last.
    pub fn expire(&mut self, now: Duration, interval: Duration, is_served: bool, dormant: bool) -> bool {
        let may_last = is_served || dormant;
        let is_due = may_last != self.are_lasting || (!dormant && now >= self.renewed_at + interval);
        if is_due {
            let lost = std::mem::take(&mut self.lost);
            self.sources.retain(|peer, _| may_last && self.are_lasting && !lost.contains(peer));
            (self.renewed_at, self.are_lasting) = (now, may_last);
            self.left.retain(|_, until| now < *until);
        }
        is_due
    }

    /// Subscribes to a peer again, if it is a source.
    pub fn renew(&self, outbox: &mut Outbox, peer: Identity) {
        if let Some(&proposals) = self.sources.get(&peer) {
            outbox.send([peer], Message::Follow { proposals, dormant: self.are_lasting });
        }
    }

    pub fn is_feeder(&self, peer: &Identity) -> bool {
        self.sources.get(peer) == Some(&true)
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
                outbox.send(
                    [peer],
                    Message::Follow { proposals, dormant: self.are_lasting && facts.cx.mine().is_empty() },
                );
            }
        }
        let lasting = sources.keys().copied().filter(|_| self.are_lasting && facts.cx.mine().is_empty()).collect();
        // A lease that isn't renewed ends it.
        let is_dropped = |peer: &Identity| !sources.contains_key(peer) && !facts.detector.is_down(facts.cx, peer);
        outbox.send(
            std::mem::replace(&mut self.lasting, lasting).into_iter().filter(is_dropped),
            Message::Follow { proposals: false, dormant: false },
        );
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
            // A newcomer knows no route, and a neighbour tells it of the first decision a trip before the leader could.
            // In a lent ballot every validator has each decision.
            let is_new =
                (cx.config.partition.is_opened() && self.heartbeat_at.is_none()) || cx.members.is_lent(&ballot);
            let is_usable = |peer: &Identity| is_spare(peer) && !detector.is_suspected(cx, peer);
            // One validator of the anchor then feeds it all blocks of a convoy, in one frame. Each follower draws its own.
            let is_partner = |peer: &Identity| cx.sets().latest(cx.anchor()).weight_of(peer) == 0;
            let draw = |peer: &Identity| [0, 1, 2, 3].map(|at| peer.0[at] ^ cx.me.0[at]);
            let rank = |peer: &Identity| (cx.round_trip_to(peer), is_partner(peer), draw(peer));
            let neighbour = || placement.members().filter(is_usable).min_by_key(rank);
            let feeder = is_new.then(neighbour).flatten().unwrap_or(feeder);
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
