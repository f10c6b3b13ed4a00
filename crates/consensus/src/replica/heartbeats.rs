//! Sends a leader's heartbeats, and routes them and their acknowledgements to the failure detector and the overlay.

use std::time::Duration;

use chimera_types::{Application, Ballot, Disk, Height, Identity, Kind, LedgerId, Quorum};

use super::Replica;
use super::proposals::QUORUMS_PER_PROPOSAL_MAX;
use crate::acceptor::{Chains, Mark};
use crate::durations::{
    HEARTBEAT, IDLE_HEARTBEAT, IDLE_HEARTBEAT_PROMISED, MARGIN_MAX, MARGIN_MIN, SHARED_STANDBY_PROMISED,
    STANDBY_PROMISED,
};
use crate::overlay::{Holdings, Progress};
use crate::{Heartbeat, Lack, Message, Route};

impl<A: Application, D: Disk> Replica<A, D> {
    /// Hands off whatever this validator leads, now and from here on, since its process is about to stop. It still votes
    /// and relays. Stop once [`Replica::is_leader`] is false, or after a second if the others can't take over.
    pub fn step_down(&mut self) {
        self.proposer.step_down();
    }

    pub fn is_leader(&self) -> bool {
        self.proposer.leads_any()
    }

    pub(super) fn next_heartbeat_at(&self) -> Option<Duration> {
        self.proposer.heartbeat_due(&self.cx, |ballot| self.chain.decided_in(ballot))
    }

    /// Revises a led ballot's route, for the proposals from `height` on. A new aggregator is sent those that it may lack.
    pub(super) fn plan_route(&mut self, ballot: &Ballot, height: Height, may_rest: bool) -> Route {
        let Some(lead) = self.proposer.get_mut(ballot) else { return Route::default() };
        let route = lead.plan(&self.cx, &self.detector, height, may_rest);
        let old = &self.overlay.route(ballot.sets[0].ledger).aggregators;
        let new = route.aggregators[1..].iter().filter(|new| !old.contains(new));
        let lacking: Vec<_> = new.filter_map(|&new| Some((new, lead.first_lacked_by(&new)?))).collect();
        if self.overlay.adopt(&self.cx, &mut self.outbox, ballot, &route, height) {
            self.proposer.beat_at_once();
        }
        lacking.into_iter().for_each(|(new, from)| self.overlay.resend(&self.cx, &mut self.outbox, ballot, new, from));
        route
    }

    pub(super) fn send_heartbeats(&mut self) {
        if self.next_heartbeat_at().is_none_or(|at| self.cx.now.monotonic < at) {
            return;
        }
        let ballots: Vec<_> = self.proposer.ballots().cloned().collect();
        let heartbeats: Vec<_> = ballots.into_iter().filter_map(|ballot| self.heartbeat(ballot)).collect();
        let idle = self.proposer.on_heartbeats(&self.cx, |ballot| self.chain.decided_in(ballot));
        for heartbeat in heartbeats {
            let members = self.proposer.get_mut(&heartbeat.ballot).map(|lead| lead.audience(&self.cx, &heartbeat));
            let to = members
                .into_iter()
                .flatten()
                .chain(self.followers.subscribers(false))
                .filter(|peer| *peer != self.cx.me);
            self.outbox.send(to, Message::Heartbeat(Heartbeat { idle, ..heartbeat }.into()));
        }
    }

    fn heartbeat(&mut self, ballot: Ballot) -> Option<Heartbeat> {
        let (decided, lead) = (self.chain.decided_in(&ballot), self.proposer.get_mut(&ballot)?);
        let (last, stalled) = (lead.last(), lead.check_for_stall(&self.cx, &self.detector, decided));
        let (margin, first, bulky) = (lead.margin(&self.cx, &self.detector), lead.first(), lead.is_bulky(&self.cx));
        if bulky {
            self.detector.on_announced_margin(&self.cx, margin);
        }
        let (tip, more) = (last.map(|last| last.height), last.is_some_and(|last| last.more));
        let route = self.plan_route(&ballot, tip.unwrap_or(0), more);
        let handoff = self.proposer.handoff(&self.cx, &self.detector, &self.pacemaker, &ballot);
        ballot.ledgers().for_each(|ledger| self.pacemaker.on_heartbeat(&self.cx, ledger, handoff));
        let quorums = if stalled {
            self.prove_sealed();
            self.justification(&ballot)
        } else {
            let (chain, first) = (&self.chain, ballot.sets[0].ledger);
            let is_polka = |quorum: &&Quorum| quorum.statement.kind == Kind::OneB && quorum.statement.ballot == ballot;
            let polka = chain
                .best(first)
                .into_iter()
                .chain(chain.unverified(first))
                .filter(is_polka)
                .max_by_key(|polka| polka.statement.height);
            // Later proposals bring the other decisions.
            let decision = chain.decision(first).filter(|decision| !more && Some(decision.statement.height) == tip);
            polka.into_iter().chain(decision).cloned().collect()
        };
        Some(Heartbeat {
            ballot,
            tip,
            route,
            first,
            idle: false,
            margin_ms: margin.as_millis() as u16,
            bulky,
            stalled,
            handoff,
            quorums,
        })
    }

    pub(super) fn on_heartbeat(&mut self, from: Identity, heartbeat: &Heartbeat) {
        let ballot = &heartbeat.ballot;
        if !self.is_current(ballot) {
            return self.prompt(from);
        }
        let placement = self.cx.members.placement(ballot);
        if from != self.cx.members.leader(ballot)
            || !heartbeat.route.fits(placement, &from)
            || heartbeat.quorums.len() > QUORUMS_PER_PROPOSAL_MAX
        {
            return;
        }
        let (first, is_member) = (ballot.sets[0].ledger, placement.committee.index_of(&self.cx.me).is_some());
        let (interval, promised) = match heartbeat.route.lets_rest(placement, &self.cx.me) {
            _ if heartbeat.idle => (IDLE_HEARTBEAT, IDLE_HEARTBEAT_PROMISED),
            true if placement.on_one_host => (SHARED_STANDBY_PROMISED, SHARED_STANDBY_PROMISED),
            true => (STANDBY_PROMISED, STANDBY_PROMISED),
            false => (HEARTBEAT, HEARTBEAT),
        };
        if heartbeat.bulky {
            self.detector.on_announced_margin(&self.cx, Duration::from_millis(heartbeat.margin_ms.into()));
        }
        self.detector.on_heartbeat(&self.cx, from, interval, promised);
        ballot.ledgers().for_each(|ledger| self.pacemaker.on_heartbeat(&self.cx, ledger, heartbeat.handoff));
        if heartbeat.handoff.is_some() {
            self.next_step = self.cx.now.monotonic;
        }
        if heartbeat.tip.is_none() && is_member {
            // The leader still lacks new-view messages.
            return self.inform(from);
        }
        let voting = ballot.ledgers().find(|ledger| self.cx.mine().contains(ledger));
        let executed = self.chain.tree().get(&self.sides[&first].latest).map_or(0, |node| node.height());
        let holdings = Holdings {
            executed: executed.max(heartbeat.first.saturating_sub(1)),
            voted: voting.map(|ledger| self.votes_in(ballot, ledger)),
        };
        let margin =
            Duration::from_millis(heartbeat.margin_ms.into()).clamp(self.detector.margin(&self.cx), MARGIN_MAX);
        let moved = *self.overlay.route(first) != heartbeat.route;
        let repairs = self.overlay.on_heartbeat(&self.cx, &mut self.outbox, heartbeat, holdings, margin);
        if repairs.awaits_proposals && executed + 1 >= heartbeat.first {
            self.fetching.on_fed(executed, self.cx.now.monotonic + self.detector.margin(&self.cx) - MARGIN_MIN);
        }
        let needed = |quorum: &&Quorum| match quorum.statement.kind {
            Kind::OneB => repairs.take_polka || (heartbeat.stalled && is_member),
            _ => heartbeat.stalled || Some(quorum.statement.height) == heartbeat.tip,
        };
        heartbeat.quorums.iter().filter(needed).for_each(|quorum| self.on_quorum(from, quorum.clone()));
        if repairs.repeat_votes && self.is_current(ballot) {
            self.repeat_votes(ballot);
        }
        if moved {
            self.subscribe();
        }
    }

    /// The heights of this validator's highest 1b in a ballot, and of the highest polka that it has seen there.
    fn votes_in(&self, ballot: &Ballot, ledger: LedgerId) -> Progress {
        let height =
            |mark: Option<Mark>| mark.filter(|mark| Some(mark.rank) == ballot.rank(ledger)).map_or(0, |m| m.height);
        let sealed = self.chain.unverified(ledger).and_then(|polka| Mark::of(&polka.statement, ledger));
        Progress {
            block: height(self.voter.votes(ledger).voted),
            polka: height(sealed).max(height(self.chain.polka(ledger))),
        }
    }

    pub(super) fn on_ack(&mut self, from: Identity, ballot: &Ballot, lack: Lack) {
        if !self.is_current(ballot) {
            return;
        }
        self.proposer.on_ack(&self.cx, &self.detector, &from, ballot, lack);
        if let Lack::Proposals { from: height, resend: true } = lack {
            self.overlay.resend(&self.cx, &mut self.outbox, ballot, from, height);
        }
    }

    /// While there is work, probes the leader, one of its successors, and an aggregator to compare them with.
    pub(super) fn probe_routinely(&mut self) {
        let busy = !self.mempool.is_empty() || self.reads.is_recent(self.cx.now.monotonic);
        let turn = (self.cx.now.wall_ms / 1_000) as usize + usize::from(self.cx.me.0[0]);
        let mut peers = Vec::new();
        for &ledger in self.cx.ledgers().iter().filter(|&&ledger| busy || self.awaits_progress(ledger)) {
            let (ballot, aggregators) = (self.ballot_of(ledger), &self.overlay.route(ledger).aggregators);
            peers.extend([self.cx.members.leader(&ballot), self.cx.members.successor(&ballot)]);
            peers.extend(aggregators.get(1 + turn % aggregators.len().saturating_sub(1).max(1)));
        }
        self.detector.probe(&self.cx, &mut self.outbox, peers);
    }
}
