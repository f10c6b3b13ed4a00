//! Keeps a ballot's latest proposals, and sends them to those whom the route has failed.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Height, Identity};

use crate::durations::{DIRECT_FEED_MAX, DIRECT_FEED_MIN, PROPOSAL_LIFETIME, RESENT_LOST_AFTER};
use crate::outbox::Outbox;
use crate::{Message, Proposal, WINDOW};

/// All that a leader may have in flight, and a few more.
const PROPOSALS_MAX: Height = WINDOW / 2 + 8;
/// Repairs must not feed the congestion that makes blocks late, and faulty replicas can ask for everything at any time. So
/// they share a budget, which grows with time and by two copies of each proposal. Aggregators may overdraw it.
const BYTES_PER_MS: i64 = 1_000;
const COPIES_EARNED: i64 = 2;
const BUDGET_MAX: i64 = 6 << 20;

/// A replica that is sent each proposal directly.
struct Feed {
    until: Duration,
    length: Duration,
    /// The lowest height that it was sent again.
    resent_from: Height,
    resent_at: Duration,
    urgent: bool,
}

#[derive(Default)]
pub(super) struct Resender {
    proposals: BTreeMap<Height, (Duration, Arc<Proposal>)>,
    feeds: BTreeMap<Identity, Feed>,
    /// How much of the budget was used up, and when.
    spent: (i64, Duration),
}

impl Resender {
    /// Returns whether it is the first proposal at its height, and recent.
    pub fn keep(&mut self, proposal: &Arc<Proposal>, now: Duration) -> bool {
        let height = proposal.block.header.draft.height;
        let floor =
            self.proposals.keys().next_back().map_or(height, |&top| top.max(height)).saturating_sub(PROPOSALS_MAX);
        let is_new = height > floor && !self.proposals.contains_key(&height);
        self.proposals.extend(is_new.then(|| (height, (now, proposal.clone()))));
        self.spent.0 = (self.spent.0 - COPIES_EARNED * i64::from(is_new) * proposal.block.size() as i64).max(0);
        self.proposals.retain(|&kept, _| kept > floor);
        is_new
    }

    /// The lowest proposal that hasn't come, of those up to `tip` that a leader would still have. Blocks up to
    /// `executed` are at hand, but voting on the tip takes its proposal.
    pub fn first_gap(&self, executed: Height, tip: Height) -> Option<Height> {
        let lowest = executed.saturating_add(1).max(tip.saturating_sub(PROPOSALS_MAX - 1));
        let lacks_tip = self.proposals.range(tip..).next().is_none();
        (lowest..=tip).find(|height| !self.proposals.contains_key(height)).or(lacks_tip.then_some(tip))
    }

    /// Sends a replica the proposals from a height on, and the coming ones for a while: for longer at each relapse, so
    /// that a relay gains little by working now and then.
    pub fn resend(&mut self, outbox: &mut Outbox, to: Identity, from: Height, urgent: bool, now: Duration) {
        let earlier = self.feeds.remove(&to);
        let mut feed = match earlier {
            Some(feed) if now < feed.until => Feed { until: feed.until.max(now + DIRECT_FEED_MIN), ..feed },
            _ => {
                let relapsed = earlier.filter(|feed| now < feed.until + 2 * feed.length);
                let length = relapsed.map_or(DIRECT_FEED_MIN, |feed| (2 * feed.length).min(DIRECT_FEED_MAX));
                Feed { until: now + length, length, resent_from: Height::MAX, resent_at: now, urgent }
            }
        };
        // It asks with every heartbeat, also while the answer is on its way. But a broken connection may lose that too.
        if now >= feed.resent_at + RESENT_LOST_AFTER {
            feed.resent_from = Height::MAX;
        }
        let unsent = self.proposals.range(from.min(feed.resent_from)..feed.resent_from);
        let unsent: Vec<_> = unsent.map(|(_, (_, proposal))| proposal.clone()).collect();
        if self.afford(unsent.iter().map(|proposal| proposal.block.size()).sum(), urgent, now) {
            feed.resent_at = if unsent.is_empty() { feed.resent_at } else { now };
            unsent.into_iter().for_each(|proposal| outbox.send([to], Message::Proposal(proposal)));
            feed.resent_from = feed.resent_from.min(from);
        }
        self.feeds.insert(to, feed);
    }

    /// Those who are fed directly and aren't among `served`, as far as the budget goes.
    pub fn fed(&mut self, proposal: &Proposal, served: &[Identity], now: Duration) -> Vec<Identity> {
        let running = self.feeds.iter().filter(|(peer, feed)| now < feed.until && !served.contains(peer));
        let mut fed: Vec<_> = running.map(|(&peer, feed)| (peer, feed.urgent)).collect();
        fed.retain(|&(_, urgent)| self.afford(proposal.block.size(), urgent, now));
        fed.into_iter().map(|(peer, _)| peer).collect()
    }

    fn afford(&mut self, bytes: usize, urgent: bool, now: Duration) -> bool {
        let (spent, at) = self.spent;
        let earned_ms = now.saturating_sub(at).as_millis() as i64;
        let spent = (spent - earned_ms * BYTES_PER_MS).max(0);
        let affordable = spent < BUDGET_MAX * (1 + i64::from(urgent));
        self.spent = (spent + bytes as i64 * i64::from(affordable), at + Duration::from_millis(earned_ms as u64));
        affordable
    }

    /// The height of the newest proposal, and when it came.
    pub fn newest(&self) -> Option<(Height, Duration)> {
        self.proposals.last_key_value().map(|(&height, &(at, _))| (height, at))
    }

    /// The newest proposal stays, since it shows what has come.
    pub fn sweep(&mut self, decided: Height, now: Duration) {
        let newest = self.proposals.keys().next_back().copied();
        self.proposals
            .retain(|&height, (at, _)| height > decided || Some(height) == newest || now < *at + PROPOSAL_LIFETIME);
        self.feeds.retain(|_, feed| now < feed.until + 2 * feed.length);
    }
}
