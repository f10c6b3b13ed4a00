//! Keeps replicas in touch: statuses, the news of handovers, and subscriptions.

mod listed;
mod subscriptions;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::{Application, Hash, Identity, Kind, LEDGERS_PER_PARTITION_MAX, LedgerId, Quorum, Vote};

use self::listed::ListedVotes;
pub(crate) use self::listed::{Leaf, Sheet};
pub(crate) use self::subscriptions::Subscriptions;
use crate::context::Context;
use crate::durations::{PROBE_INTERVAL, PROMPT_INTERVAL, WAKING};
use crate::facts::{Facts, distinct, highest_quorums};
use crate::outbox::{NOBODY, Outbox};
use crate::{Message, SideStatus, Status, lines};

/// While a ledger is quiet, one in this many statuses also goes to one of its validators.
const SECOND_OPINION_TURNS: usize = 4;
/// Each ledger may be in another term, whose certificate has a quorum of every ledger. A snapshot adds one quorum,
/// and overlap assurance two.
const QUORUMS_PER_STATUS_MAX: usize = LEDGERS_PER_PARTITION_MAX * (LEDGERS_PER_PARTITION_MAX + 2) + 3;
/// How many of the next leaders a replica keeps in touch with.
const HEIRS: usize = 3;

#[derive(Default)]
pub(crate) struct Gossip {
    status_at: Duration,
    turn: usize,
    /// When each was last sent a status that it hadn't asked for.
    prompted_at: BTreeMap<Identity, Duration>,
    /// Each is shown its own, so that it can tell whether its log is old.
    last_votes: BTreeMap<Identity, (Duration, Vote)>,
    pub listed: ListedVotes,
}

/// What a status is made from, and where it goes.
pub(crate) struct Surroundings<'a> {
    pub facts: Facts<'a>,
    pub app: &'a dyn Application,
    pub outbox: &'a mut Outbox,
}

/// How a peer's sets compare with this replica's.
#[derive(Clone, Copy)]
pub(crate) struct Comparison {
    /// The peer knows of a set that this replica doesn't.
    is_behind: bool,
    /// All that it shows of the sides which have begun here can be checked, so it counts as a witness and as a report.
    pub is_checkable: bool,
    /// It lacked handovers, and has been sent some.
    informed: bool,
}

/// Returns whether a peer's line differs for every ledger. It can't tell that from the status of a later set.
pub(crate) fn show_lines_if_estranged(cx: &Context, outbox: &mut Outbox, peer: Identity, sides: &[SideStatus]) -> bool {
    let is_estranged = sides.iter().all(|side| lines::differs(cx.sets(), side.set, side.line));
    let behind = sides.iter().filter(|side| is_estranged && cx.sets().has_retired(side.set));
    behind.for_each(|side| cx.members.on_fetch_line(peer, side.set, outbox));
    is_estranged
}

impl Gossip {
    pub fn on_vote(&mut self, from: Identity, vote: Vote, now: Duration) {
        self.last_votes.insert(from, (now, vote));
    }

    pub fn forget(&mut self, peer: &Identity) {
        self.prompted_at.remove(peer);
        self.last_votes.remove(peer);
        self.listed.forget(peer);
    }

    pub fn send_status(&self, around: &mut Surroundings, to: impl IntoIterator<Item = Identity>, reply: bool) {
        let Facts { cx, chain, pacemaker, voter, rejoin, followers, snapshots, .. } = around.facts;
        let to = BTreeSet::from_iter(to.into_iter().filter(|peer| *peer != cx.me));
        if to.is_empty() {
            return;
        }
        let report = |&ledger: &LedgerId| {
            let (set, (term, round)) = (cx.sets().latest(ledger).id, pacemaker.view(ledger));
            let (line, disputed) = (cx.sets().line(set).unwrap_or(Hash::ZERO), cx.members.is_disputed(ledger));
            let (standing, lock) = (rejoin.standing(ledger), voter.votes(ledger).lock);
            SideStatus { set, line, disputed, term, round, standing, lock }
        };
        let sides: Vec<_> = cx.ledgers().iter().map(report).collect();
        let others = snapshots.newest_quorum().into_iter().chain(chain.overlap_quorums(cx.sets()));
        let quorums = distinct(highest_quorums(cx, chain, pacemaker).chain(others));
        for peer in to {
            let votes = self.last_votes.get(&peer).cloned().into_iter().chain(self.listed.last_of(&peer));
            let your_vote = votes.max_by_key(|(at, _)| *at).map(|(_, vote)| vote);
            let quorums = if followers.knows(cx, around.app, &peer) { quorums.clone() } else { Vec::new() };
            let status = Status { reply, sides: sides.clone(), quorums, your_vote };
            around.outbox.send([peer], Message::Status(Box::new(status)));
        }
    }

    /// Sends a status to a peer that seems to know more or less than this replica, at a limited rate.
    pub fn send_unasked(&mut self, around: &mut Surroundings, peer: Identity, reply: bool) {
        let (now, delay) = (around.facts.cx.now.monotonic, around.facts.detector.ambient_delay());
        if self.prompted_at.get(&peer).is_none_or(|&at| now >= at + PROMPT_INTERVAL + 2 * delay) {
            self.prompted_at.insert(peer, now);
            self.send_status(around, [peer], reply);
        }
    }

    /// Answers a status that has been acted on.
    pub fn answer(&mut self, around: &mut Surroundings, from: Identity, status: &Status, comparison: Comparison) {
        if status.reply {
            self.send_status(around, [from], false);
        } else if comparison.is_behind || comparison.informed {
            self.send_unasked(around, from, true);
        }
    }

    /// An unknown peer may be a validator of a set that this replica hasn't heard of, or one that retired long ago.
    pub fn on_unknown_peer(&self, around: &mut Surroundings, from: Identity, message: &Message) {
        let cx = around.facts.cx;
        match message {
            Message::Status(status) if status.sides.len() == cx.ledgers().len() => {
                cx.members.compare_lines(from, &status.sides, around.outbox);
                let behind = status.sides.iter().any(|side| !cx.sets().has_reached(side.set));
                let is_estranged = show_lines_if_estranged(cx, around.outbox, from, &status.sides);
                if !cx.members.send_handovers(from, &status.sides, around.outbox)
                    && (behind || is_estranged)
                    && status.reply
                {
                    self.send_status(around, [from], false);
                }
                // An idle follower whose leader has gone dark sends the others nothing else.
                if status.reply {
                    around.outbox.send([from], Message::Unknown);
                }
            }
            Message::Follow { .. }
            | Message::Reading
            | Message::Submit(_)
            | Message::SubmitAfter(..)
            | Message::Complain(_)
            | Message::Fetch { .. } => {
                around.outbox.send([from], Message::Unknown);
            }
            Message::Proposal(_) | Message::Quorum(_) | Message::Vote(..) => self.send_status(around, [from], false),
            _ => {}
        }
    }

    /// The leader has woken this replica. If it stays awake, its first status goes there.
    pub fn on_woken(&mut self, now: Duration) {
        (self.status_at, self.turn) = (now + WAKING, self.turn | 1);
    }

    /// Sends the routine statuses, if they are due, and returns whether they were.
    pub fn on_timer(&mut self, around: &mut Surroundings, leads_solo: bool) -> bool {
        let Facts { cx, pacemaker, detector, .. } = around.facts;
        let (now, everyone) = (cx.now.monotonic, cx.members.everyone());
        let interval = detector.slowed(PROBE_INTERVAL);
        let quiet = cx.ledgers().iter().any(|&ledger| now > pacemaker.progressed_at(ledger) + 3 * interval);
        // A captain's status would have its receiver verify a decision that the next list of tips covers anyway.
        let is_ready = cx.mine().iter().all(|&ledger| around.facts.rejoin.is_ready(ledger));
        let sails = !quiet && is_ready && around.facts.is_captain() && around.facts.excused_until().is_some();
        if sails || now + PROBE_INTERVAL < self.status_at + interval {
            return false;
        }
        self.status_at = now + PROBE_INTERVAL;
        self.turn += 1;
        let ballot = pacemaker.ballot(cx, cx.ledgers()[self.turn / 2 % cx.ledgers().len()]);
        let leader = cx.members.leader(&ballot);
        // Asking the next leaders keeps connections ready for them.
        let heir = everyone.leader(ballot.term.saturating_add(1 + (self.turn / 2 % HEIRS) as u32), 0);
        let mut peers = vec![if self.turn.is_multiple_of(2) { leader } else { heir }];
        if leader != cx.me && !detector.heard_within(cx, &leader, 3 * interval) {
            let turn = self.turn + usize::from(cx.me.0[0]);
            peers.push(everyone.member(turn));
            peers.extend(cx.config.seeds.iter().cycle().nth(turn % cx.config.seeds.len().max(1)));
        }
        // Leaders may all be a Byzantine partner's, and say that nothing has happened.
        if quiet && self.turn.is_multiple_of(SECOND_OPINION_TURNS) {
            peers.push(second_opinion(cx, self.turn / SECOND_OPINION_TURNS));
        }
        // Either side may have restarted, and forgotten the split or left it.
        peers.extend(cx.members.misled().nth(self.turn % cx.members.misled().count().max(1)));
        // A solo leader tells its partners, who may have been cut off and know nothing.
        if leads_solo {
            peers.extend(everyone.members().filter(|member| !detector.heard_within(cx, member, 2 * interval)));
        }
        self.send_status(around, peers, true);
        true
    }
}

/// The ledgers take turns, and so do the validators of each.
fn second_opinion(cx: &Context, turn: usize) -> Identity {
    let sides = cx.ledgers().len();
    let validators = &cx.sets().latest(cx.ledgers()[turn % sides]).validators;
    validators
        .get((turn / sides + usize::from(cx.me.0[0])) % validators.len().max(1))
        .map_or(NOBODY, |it| it.card.identity)
}

/// Sends a peer the handovers that its status lacks. `None` for a status of the wrong shape.
pub(crate) fn compare(cx: &Context, outbox: &mut Outbox, from: Identity, status: &Status) -> Option<Comparison> {
    if status.sides.len() != cx.ledgers().len() || status.quorums.len() > QUORUMS_PER_STATUS_MAX {
        return None;
    }
    cx.members.compare_lines(from, &status.sides, outbox);
    let unknown = |side: &SideStatus| !cx.members.is_disputed(side.set.ledger) && !cx.sets().has_reached(side.set);
    // A validator of two ledgers has a side on its base chain's word, and can't prove that while its partner is dark.
    let matters = |side: &SideStatus| {
        let is_named = |quorum: &Quorum| quorum.statement.ballot.ledgers().any(|ledger| ledger == side.set.ledger);
        !cx.ledgers().contains(&side.set.ledger)
            || cx.sets().has_begun(side.set.ledger)
            || status.quorums.iter().any(|quorum| quorum.statement.ballot.sets.len() > 1 && is_named(quorum))
    };
    Some(Comparison {
        informed: cx.members.send_handovers(from, &status.sides, outbox),
        is_behind: status.sides.iter().any(unknown),
        is_checkable: !status.sides.iter().any(|side| unknown(side) && matters(side)),
    })
}

/// The quorums of a status that are worth a look. While proposals flow they bring all that is needed, and each newer
/// quorum here would cost a pairing.
pub(crate) fn news(facts: Facts, status: &Status) -> Vec<Quorum> {
    let routine = |Quorum { statement, .. }: &Quorum| {
        matches!(statement.kind, Kind::OneB | Kind::TwoA) && facts.is_flowing(&statement.ballot)
    };
    status.quorums.iter().filter(|quorum| !routine(quorum)).cloned().collect()
}

/// A follower that complains may only have missed a change of leader. One in several validators is enough to tell it.
pub(crate) fn should_tell_complainer(cx: &Context, from: &Identity, entry: &Hash) -> bool {
    let one_in = cx.members.validator_count().isqrt().max(1);
    usize::from(entry.0[0] ^ cx.me.0[0]).is_multiple_of(one_in) && !cx.members.is_validator(from)
}

/// Whom to probe while there is work on a ledger: its leader, the successor, and an aggregator to compare them with.
pub(crate) fn peers_to_probe(facts: Facts, has_work: impl Fn(LedgerId) -> bool) -> Vec<Identity> {
    let (cx, mut peers) = (facts.cx, Vec::new());
    let turn = (cx.now.wall_ms / 1_000) as usize + usize::from(cx.me.0[0]);
    for &ledger in cx.ledgers().iter().filter(|&&ledger| has_work(ledger)) {
        let (ballot, aggregators) = (facts.ballot(ledger), &facts.overlay.route(ledger).aggregators);
        peers.extend([cx.members.leader(&ballot), cx.members.successor(&ballot)]);
        peers.extend(aggregators.get(1 + turn % aggregators.len().saturating_sub(1).max(1)));
    }
    peers
}
