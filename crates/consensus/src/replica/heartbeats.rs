//! Sends a leader's heartbeats, and routes them and their acknowledgements to the failure detector and the overlay.

use std::time::Duration;

use chimera_types::{Application, Ballot, Disk, Height, Identity, Kind, LedgerId, Quorum};

use super::Replica;
use super::proposals::QUORUMS_PER_PROPOSAL_MAX;
use crate::acceptor::Mark;
use crate::durations::{BUSY_FOR, HEARTBEAT, IDLE_HEARTBEAT, IDLE_HEARTBEAT_PROMISED, TENURE_MIN};
use crate::overlay::{Holdings, Outlook};
use crate::{Heartbeat, Lack, Message, Route};

/// When this replica last sent heartbeats, and whether they said that it was idle.
#[derive(Default)]
pub(super) struct Pulse {
    sent_at: Duration,
    idle: bool,
    /// The process is about to stop.
    leaving: bool,
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Hands off whatever this validator leads, now and from here on, since its process is about to stop. It still votes
    /// and relays. Stop once [`Replica::is_leader`] is false, or after a second if the others can't take over.
    pub fn step_down(&mut self) {
        (self.pulse.leaving, self.pulse.sent_at) = (true, Duration::ZERO);
    }

    pub fn is_leader(&self) -> bool {
        !self.leads.is_empty()
    }

    /// The steps to the term that a led ballot is being handed off to. If no certificate comes, the leader carries on.
    pub(super) fn is_handing_off(&self, ballot: &Ballot) -> Option<u32> {
        let (steps, since) = self.leads.get(ballot)?.handoff?;
        (self.cx.now.monotonic < since + self.patience()).then_some(steps)
    }

    fn consider_handoff(&mut self, ballot: &Ballot, busy: bool) {
        let (lead, now) = (&self.leads[ballot], self.cx.now.monotonic);
        let must = self.pulse.leaving || lead.planner.is_deaf(self.vote_margin(ballot), now);
        let pause = if must { 2 * self.patience() } else { TENURE_MIN };
        if lead.handoff.is_none_or(|(_, at)| now >= at + pause)
            && let Some(steps) =
                self.pacemaker.handoff(&self.cx, ballot.sets[0].ledger, must, busy, |m| lead.planner.is_fit(m))
        {
            self.leads.entry(ballot.clone()).and_modify(|lead| lead.handoff = Some((steps, now)));
        }
    }

    /// Peers expect one pace of a leader, however many ballots it leads.
    fn is_idle_leader(&self) -> bool {
        self.leads.iter().all(|(ballot, lead)| {
            let decided = lead.tip_height().is_some_and(|tip| tip <= self.decided_in(ballot));
            decided && self.cx.now.monotonic >= lead.proposed_at + BUSY_FOR
        })
    }

    pub(super) fn next_heartbeat_at(&self) -> Option<Duration> {
        let interval = if self.pulse.idle && self.is_idle_leader() { IDLE_HEARTBEAT } else { HEARTBEAT };
        (!self.leads.is_empty()).then_some(self.pulse.sent_at + interval)
    }

    /// The height that all of a ballot's ledgers have decided.
    pub(super) fn decided_in(&self, ballot: &Ballot) -> Height {
        ballot.ledgers().filter_map(|ledger| self.sides.get(&ledger)).map(|side| side.decided.0).min().unwrap_or(0)
    }

    /// How late a vote may be. The leader sees validators fall behind before its probes do.
    fn vote_margin(&self, ballot: &Ballot) -> Duration {
        self.detector.margin(&self.cx) + 4 * self.leads[ballot].tempo.drag()
    }

    /// Revises a led ballot's route, for the proposals from `height` on. A new aggregator is sent those that it may lack.
    pub(super) fn plan_route(&mut self, ballot: &Ballot, height: Height, may_rest: bool) -> Route {
        let outlook = Outlook { margin: self.vote_margin(ballot), may_rest };
        let Some(lead) = self.leads.get_mut(ballot) else { return Route::default() };
        let route = lead.planner.plan(&self.cx, &self.detector, height, &outlook);
        let old = self.overlay.route(ballot.sets[0].ledger).aggregators.clone();
        if self.overlay.adopt(&self.cx, &mut self.outbox, ballot, &route, height) {
            self.pulse.sent_at = Duration::ZERO;
        }
        for new in route.aggregators[1..].iter().filter(|new| !old.contains(new) && lead.tip_height().is_some()) {
            self.overlay.resend(&self.cx, &mut self.outbox, ballot, *new, lead.planner.first_lacked_by(new));
        }
        route
    }

    pub(super) fn send_heartbeats(&mut self) {
        let now = self.cx.now.monotonic;
        if self.next_heartbeat_at().is_none_or(|at| now < at) {
            return;
        }
        let idle = self.is_idle_leader();
        for ballot in self.leads.keys().cloned().collect::<Vec<_>>() {
            let (margin, decided) = (self.vote_margin(&ballot), self.decided_in(&ballot));
            let Some(lead) = self.leads.get_mut(&ballot) else { continue };
            let stalled = lead.planner.check_for_stall(&self.cx, decided, margin);
            let (tip, more) = (lead.tip_height(), lead.promises_more());
            let route = self.plan_route(&ballot, tip.unwrap_or(0), more);
            self.consider_handoff(&ballot, !idle);
            let handoff = self.is_handing_off(&ballot);
            ballot.ledgers().for_each(|ledger| self.pacemaker.on_heartbeat(&self.cx, ledger, handoff));
            let side = &self.sides[&ballot.sets[0].ledger];
            let quorums = if stalled {
                self.prove_sealed();
                self.justification(&ballot)
            } else {
                let in_ballot = |quorum: &&Quorum| quorum.statement.ballot == ballot;
                let polkas = [&side.best, &side.sealed].into_iter().flatten().filter(in_ballot);
                let polka = polkas.max_by_key(|polka| polka.statement.height);
                // Later proposals bring the other decisions.
                let last_decision =
                    side.decision.iter().filter(|decision| !more && Some(decision.statement.height) == tip);
                polka
                    .filter(|polka| polka.statement.kind == Kind::OneB)
                    .into_iter()
                    .chain(last_decision)
                    .cloned()
                    .collect()
            };
            let members = self.cx.members.placement(&ballot).members();
            let to: Vec<_> =
                members.chain(self.followers.subscribers(false)).filter(|peer| *peer != self.cx.me).collect();
            self.outbox
                .send(to, Message::Heartbeat(Heartbeat { ballot, tip, route, idle, stalled, handoff, quorums }.into()));
        }
        self.pulse = Pulse { sent_at: now, idle, ..self.pulse };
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
        self.detector.on_heartbeat(&self.cx, from, if heartbeat.idle { IDLE_HEARTBEAT_PROMISED } else { HEARTBEAT });
        ballot.ledgers().for_each(|ledger| self.pacemaker.on_heartbeat(&self.cx, ledger, heartbeat.handoff));
        if heartbeat.handoff.is_some() {
            self.next_step = self.cx.now.monotonic;
        }
        if heartbeat.tip.is_none() && is_member {
            // The leader still lacks new-view messages.
            return self.inform(from);
        }
        let voting = ballot.ledgers().find(|ledger| self.cx.mine().contains(ledger));
        let executed = self.tree.get(&self.sides[&first].latest).map_or(0, |node| node.height());
        let holdings = Holdings { executed, voting: voting.map(|ledger| self.votes_in(ballot, ledger)) };
        let (margin, moved) = (self.detector.margin(&self.cx), *self.overlay.route(first) != heartbeat.route);
        let repairs = self.overlay.on_heartbeat(&self.cx, &mut self.outbox, heartbeat, &holdings, margin);
        if repairs.awaits_proposals {
            self.fetching.fed = Some((executed, self.cx.now.monotonic));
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
    fn votes_in(&self, ballot: &Ballot, ledger: LedgerId) -> (Height, Height) {
        let height =
            |mark: Option<Mark>| mark.filter(|mark| Some(mark.rank) == ballot.rank(ledger)).map_or(0, |m| m.height);
        let sealed = self.sides[&ledger].sealed.as_ref().and_then(|polka| Mark::of(&polka.statement, ledger));
        (height(self.acceptor.votes(ledger).voted), height(sealed).max(height(self.best(ledger))))
    }

    pub(super) fn on_ack(&mut self, from: Identity, ballot: &Ballot, lack: Lack) {
        if !self.is_current(ballot) {
            return;
        }
        let margin = self.detector.margin(&self.cx);
        if let Some(lead) = self.leads.get_mut(ballot) {
            lead.planner.on_ack(&from, lack, margin, self.cx.now.monotonic);
        }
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
