//! Keeps replicas in touch: statuses, subscriptions and the news of handovers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Application, Disk, Handover, Hash, Identity, Kind, LEDGERS_PER_PARTITION_MAX, Quorum, SetId};

use super::Replica;
use super::leading::distinct;
use crate::durations::PROBE_INTERVAL;
use crate::{Message, Note, Output, Record, SideStatus, Status};

const FOLLOW_INTERVAL: Duration = Duration::from_millis(500);
/// While a ledger is quiet, one in this many statuses also goes to one of its validators.
const SECOND_OPINION_TURNS: usize = 4;
const PROMPT_INTERVAL: Duration = Duration::from_millis(200);
const HANDOVERS_PER_MESSAGE_MAX: usize = 8;
/// A message takes no further handover once it has this size, since a stranger's frames must be small.
const HANDOVER_BYTES_FULL: usize = 128 << 10;
/// Each ledger may be in another term, whose certificate has a quorum of every ledger.
const QUORUMS_PER_STATUS_MAX: usize = LEDGERS_PER_PARTITION_MAX * (LEDGERS_PER_PARTITION_MAX + 2) + 1;
/// How many of the next leaders a replica keeps in touch with.
const HEIRS: usize = 3;

#[derive(Default)]
pub(super) struct Gossip {
    /// Whom this replica follows.
    sources: BTreeMap<Identity, bool>,
    followed_at: Duration,
    status_at: Duration,
    turn: usize,
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// What shows each ledger's view, its highest polka and its highest decision.
    pub(super) fn highest_quorums(&self) -> impl Iterator<Item = &Quorum> {
        let certificates = self.cx.ledgers().iter().flat_map(|&ledger| self.pacemaker.certificate(ledger));
        certificates.chain(self.cx.ledgers().iter().flat_map(|&ledger| self.chain.highest_quorums(ledger)))
    }

    pub(super) fn send_status(&mut self, to: impl IntoIterator<Item = Identity>, reply: bool) {
        let report = |(&ledger, side): (_, &super::Side)| SideStatus {
            set: self.cx.sets().latest(ledger).id,
            line: self.cx.sets().line(self.cx.sets().latest(ledger).id).unwrap_or(Hash::ZERO),
            disputed: self.cx.members.is_disputed(ledger),
            term: self.pacemaker.view(ledger).0,
            round: self.pacemaker.view(ledger).1,
            standing: side.standing,
            lock: self.voter.votes(ledger).lock,
        };
        let sides: Vec<_> = self.sides.iter().map(report).collect();
        let quorums = distinct(self.highest_quorums().chain(self.snapshots.newest_quorum()));
        for peer in to.into_iter().filter(|peer| *peer != self.cx.me).collect::<BTreeSet<_>>() {
            let your_vote = self.peers.get(&peer).and_then(|peer| peer.last_vote.clone());
            let quorums = if self.knows(&peer) { quorums.clone() } else { Vec::new() };
            self.outbox
                .send([peer], Message::Status(Box::new(Status { reply, sides: sides.clone(), quorums, your_vote })));
        }
    }

    /// Exchanges statuses with a peer that seems to know more or less than this replica, at a limited rate.
    pub(super) fn prompt(&mut self, peer: Identity) {
        self.send_status_unasked(peer, true);
    }

    /// The same, for a peer that knows less.
    pub(super) fn inform(&mut self, peer: Identity) {
        self.send_status_unasked(peer, false);
    }

    fn send_status_unasked(&mut self, peer: Identity, reply: bool) {
        let now = self.cx.now.monotonic;
        let prompted_at = &mut self.peers.entry(peer).or_default().prompted_at;
        if prompted_at.is_none_or(|at| now >= at + PROMPT_INTERVAL + 2 * self.detector.ambient_delay()) {
            *prompted_at = Some(now);
            self.send_status([peer], reply);
        }
    }

    pub(super) fn on_status(&mut self, from: Identity, status: Status) {
        if status.sides.len() != self.cx.ledgers().len() || status.quorums.len() > QUORUMS_PER_STATUS_MAX {
            return;
        }
        self.cx.members.compare_lines(from, &status.sides, &mut self.outbox);
        let informed = self.send_handovers(from, &status);
        let unknown =
            |side: &SideStatus| !self.cx.members.is_disputed(side.set.ledger) && self.cx.sets().get(side.set).is_none();
        let behind = status.sides.iter().any(unknown);
        self.check_for_rollback(from, &status);
        // While proposals flow they bring all that is needed, and each newer quorum here would cost a pairing.
        let routine = |quorum: &Quorum| {
            matches!(quorum.statement.kind, Kind::OneB | Kind::TwoA) && self.is_flowing(&quorum.statement.ballot)
        };
        let news: Vec<_> = status.quorums.iter().filter(|quorum| !routine(quorum)).cloned().collect();
        self.on_quorums(from, &news);
        if !behind {
            self.proposer.on_report(from, &status.sides);
            self.on_witness(from, &status.sides);
        }
        if status.reply {
            self.send_status([from], false);
        } else if behind || informed {
            self.prompt(from);
        }
    }

    /// A stranger may be a validator of a set that this replica hasn't heard of, or one that retired long ago.
    pub(super) fn on_stranger(&mut self, from: Identity, message: Message) {
        match message {
            Message::Handovers(handovers) => self.on_handovers(from, &handovers),
            Message::RollCall(bytes) => self.outbox.emit(crate::Output::RollCall { from, bytes }),
            Message::FetchLine(id) => self.cx.members.on_fetch_line(from, id, &mut self.outbox),
            Message::Line { handover, line } => self.on_line(from, &handover, line),
            Message::Status(status) if status.sides.len() == self.cx.ledgers().len() => {
                self.cx.members.compare_lines(from, &status.sides, &mut self.outbox);
                let behind = status.sides.iter().any(|side| self.cx.sets().get(side.set).is_none());
                if !self.send_handovers(from, &status) && behind && status.reply {
                    self.send_status([from], false);
                }
            }
            Message::Introduce { account, signature } => self.on_introduction(from, account, &signature),
            Message::Follow { .. } | Message::Ask { .. } | Message::Submit(_) | Message::Fetch { .. } => {
                self.outbox.send([from], Message::Unknown);
            }
            Message::Proposal(_) | Message::Quorum(_) | Message::Vote(..) => self.send_status([from], false),
            _ => {}
        }
    }

    /// Returns whether the peer lacked any.
    fn send_handovers(&mut self, to: Identity, status: &Status) -> bool {
        // A peer on another line of a ledger's handovers can use none of them, and they would crowd out the rest.
        let follows = |side: &&SideStatus| self.cx.sets().line(side.set) == Some(side.line);
        let lacks = |id: SetId| {
            status.sides.iter().filter(follows).any(|side| side.set.ledger == id.ledger && side.set.epoch < id.epoch)
        };
        if !self.cx.sets().latest_ids().into_iter().any(lacks) {
            return false;
        }
        let missing = self.cx.sets().history().into_iter().filter(|handover| lacks(handover.set.id));
        let mut bytes = 0;
        let fitting = missing.take(HANDOVERS_PER_MESSAGE_MAX).take_while(|handover| {
            let room = bytes < HANDOVER_BYTES_FULL;
            bytes += borsh::object_length(handover).unwrap_or(HANDOVER_BYTES_FULL);
            room
        });
        self.outbox.send([to], Message::Handovers(fitting.collect()));
        true
    }

    pub(super) fn on_handovers(&mut self, from: Identity, handovers: &[Arc<Handover>]) {
        let before = self.cx.sets().latest_ids();
        for handover in handovers.iter().take(HANDOVERS_PER_MESSAGE_MAX) {
            if self.cx.members.can_afford_handover(handover) && self.adopt_handover(handover) {
                self.on_quorum(from, handover.decision.clone());
            }
        }
        if self.cx.sets().latest_ids() != before {
            self.send_status([from], true);
        }
    }

    /// Moves a ledger to its next set. Returns whether the handover was valid and new.
    pub(super) fn adopt_handover(&mut self, handover: &Arc<Handover>) -> bool {
        let old = self.cx.members.everyone().clone();
        let mut handover = Handover::clone(handover);
        let readable = self.cx.members.unwrap_enclosed(&mut handover.decision);
        let handover = &Arc::new(handover);
        if !readable || !self.cx.members.adopt(handover) {
            if !self.cx.members.is_disputed(handover.set.id.ledger) && self.cx.sets().is_rival(handover) {
                self.expose(handover);
            }
            return false;
        }
        self.log(Record::Handover(handover.clone()));
        let ledger = handover.set.id.ledger;
        if self.overlay.route(ledger).aggregators.contains(&self.cx.me) {
            let joiners: Vec<_> = self
                .cx
                .members
                .everyone()
                .members()
                .filter(|member| old.committee.index_of(member).is_none())
                .collect();
            self.send_status(joiners, true);
        }
        // A joint ballot changes for every ledger when one of them hands over.
        let changed: Vec<_> = self.ballot_of(ledger).ledgers().collect();
        for &ledger in &changed {
            self.pacemaker.on_handover(&self.cx, ledger);
        }
        self.reads.restart();
        self.on_new_ballots(&changed);
        true
    }

    pub(super) fn on_line(&mut self, from: Identity, handover: &Arc<Handover>, line: Hash) {
        if self.cx.members.on_line(from, handover, line, &mut self.outbox) {
            self.expose(handover);
        }
    }

    /// Tells everyone that a ledger has signed two sets under one number.
    fn expose(&mut self, rival: &Arc<Handover>) {
        if self.cx.members.add_rival(rival) {
            self.log(Record::Rival(rival.clone()));
            self.outbox.note(Note::RivalSets(rival.set.id.ledger));
            let everyone: Vec<_> =
                self.cx.members.everyone().members().chain(self.followers.subscribers(false)).collect();
            self.send_status(everyone, true);
            self.outbox.emit(Output::Changed);
        }
    }

    pub(super) fn on_follow(&mut self, from: Identity, proposals: bool) {
        if let Some(payer) = self.followers.payer_of(&self.cx, &self.app, &from) {
            self.followers.subscribe(&self.cx, from, payer, proposals);
        }
        self.overlay.release(&mut self.outbox, &from);
        self.send_status([from], false);
    }

    /// Whom to follow, and whether for proposals. A follower takes blocks from its region's tree, and hears the
    /// aggregator, the leader and the next two. A validator follows its aggregator only while it has reads waiting.
    fn sources(&self) -> BTreeMap<Identity, bool> {
        let mut sources = BTreeMap::new();
        let listens = self.cx.mine().is_empty() || self.reads.is_recent(self.cx.now.monotonic);
        for ballot in self.cx.ledgers().iter().filter(|_| listens).map(|&ledger| self.ballot_of(ledger)) {
            let [feeder, aggregator] = self.overlay.sources(&self.cx, &self.detector, &ballot);
            sources.entry(aggregator).or_default();
            if !ballot.ledgers().any(|ledger| self.cx.mine().contains(&ledger)) {
                let others = self.cx.members.placement(&ballot).members();
                let trusted = |peer: &Identity| {
                    !self.extracts.distrusts(peer, self.cx.now.monotonic) && !self.detector.is_down(&self.cx, peer)
                };
                let spare = || [aggregator].into_iter().chain(others).find(trusted);
                let distrusted = self.extracts.distrusts(&feeder, self.cx.now.monotonic);
                sources.insert(distrusted.then(spare).flatten().unwrap_or(feeder), true);
                // The leader after next is in another region, in case this one's is lost.
                let leader =
                    |step| self.cx.members.placement(&ballot).leader(ballot.term.saturating_add(step), ballot.round);
                (0..=2).for_each(|step| _ = sources.entry(leader(step)).or_default());
            }
        }
        sources.remove(&self.cx.me);
        sources
    }

    /// Subscribes to any new sources.
    pub(super) fn subscribe(&mut self) {
        let sources = self.sources();
        for (&peer, &proposals) in &sources {
            if self.gossip.sources.get(&peer) != Some(&proposals) {
                self.outbox.send([peer], Message::Follow { proposals });
            }
        }
        self.gossip.sources = sources;
    }

    pub(super) fn on_source_down(&mut self, peer: &Identity) {
        self.followers.unsubscribe(peer);
        self.fetching.give_up_on(peer);
        self.subscribe();
    }

    pub(super) fn keep_in_touch(&mut self) {
        let now = self.cx.now.monotonic;
        self.followers.on_timer(&self.cx);
        if now >= self.gossip.followed_at + FOLLOW_INTERVAL {
            self.gossip.followed_at = now;
            self.gossip.sources = self.sources();
            for (peer, proposals) in self.gossip.sources.clone() {
                self.outbox.send([peer], Message::Follow { proposals });
            }
        }
        if now < self.gossip.status_at {
            return;
        }
        self.gossip.status_at = now + PROBE_INTERVAL;
        self.gossip.turn += 1;
        let ledger = self.cx.ledgers()[self.gossip.turn / 2 % self.cx.ledgers().len()];
        let ballot = self.ballot_of(ledger);
        let leader = self.cx.members.leader(&ballot);
        // Asking the next leaders keeps connections ready for them.
        let steps = 1 + (self.gossip.turn / 2 % HEIRS) as u32;
        let heir = self.cx.members.everyone().leader(ballot.term.saturating_add(steps), 0);
        let mut peers = vec![if self.gossip.turn.is_multiple_of(2) { leader } else { heir }];
        let heard_at = self.detector.heard_at(&leader);
        if leader != self.cx.me && heard_at.is_none_or(|at| now > at + 3 * PROBE_INTERVAL) {
            let turn = self.gossip.turn + usize::from(self.cx.me.0[0]);
            peers.push(self.cx.members.everyone().member(turn));
            peers.extend(self.cx.config.seeds.iter().cycle().nth(turn % self.cx.config.seeds.len().max(1)));
        }
        // Leaders may all be a Byzantine partner's, and say that nothing has happened.
        let quiet =
            self.cx.ledgers().iter().any(|&ledger| now > self.pacemaker.progressed_at(ledger) + 3 * PROBE_INTERVAL);
        if quiet && self.gossip.turn.is_multiple_of(SECOND_OPINION_TURNS) {
            let (turn, sides) = (self.gossip.turn / SECOND_OPINION_TURNS, self.cx.ledgers().len());
            let validators = &self.cx.sets().latest(self.cx.ledgers()[turn % sides]).validators;
            peers.push(validators[(turn / sides + usize::from(self.cx.me.0[0])) % validators.len()].card.identity);
        }
        // A solo leader tells its partners, who may have been cut off and know nothing.
        if self.proposer.ballots().any(|ballot| !ballot.is_joint()) {
            peers.extend(
                self.cx
                    .members
                    .everyone()
                    .members()
                    .filter(|member| !self.detector.heard_within(&self.cx, member, 2 * PROBE_INTERVAL)),
            );
        }
        self.send_status(peers, true);
        self.probe_routinely();
    }
}
