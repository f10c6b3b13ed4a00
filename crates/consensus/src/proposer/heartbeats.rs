//! What a leader tells its members directly: the route, how far the ballot has got, and whether it hands off.

use std::time::Duration;

use chimera_types::{Ballot, Height, Identity, Kind, Quorum};

use super::{DORMANT_BEATS, Proposer};
use crate::durations::HEARTBEAT;
use crate::facts::Facts;
use crate::outbox::Outbox;
use crate::peers::excused_silence;
use crate::steps::traffic::Traffic;
use crate::{Heartbeat, Message, Route};

impl Proposer {
    /// Revises a led ballot's route, for the proposals from `height` on. A new aggregator is sent those that it may lack.
    pub fn plan_route(&mut self, traffic: &mut Traffic, ballot: &Ballot, height: Height, may_stand_by: bool) -> Route {
        let (cx, Some(lead)) = (traffic.cx, self.leads.get_mut(ballot)) else { return Route::default() };
        let route = lead.plan(cx, traffic.detector, height, may_stand_by);
        let old = &traffic.overlay.route(ballot.sets[0].ledger).aggregators;
        let new = route.aggregators[1..].iter().filter(|new| !old.contains(new));
        let lacking: Vec<_> = new.filter_map(|&new| Some((new, lead.first_lacked_by(&new)?))).collect();
        if traffic.overlay.adopt(cx, traffic.outbox, ballot, &route, height) {
            self.beat_at_once();
        }
        lacking.into_iter().for_each(|(new, from)| traffic.overlay.resend(cx, traffic.outbox, ballot, new, from));
        route
    }

    /// A led ballot's next heartbeat, which has yet to get its [`Proposer::quorums`] and the accounts' rate.
    pub fn heartbeat(&mut self, traffic: &mut Traffic, ballot: Ballot) -> Option<Heartbeat> {
        let (cx, lead) = (traffic.cx, self.leads.get_mut(&ballot)?);
        let stalled = lead.check_for_stall(cx, traffic.detector, traffic.chain.decided_in(&ballot));
        let (margin, first, bulky) = (lead.margin(cx, traffic.detector), lead.first, lead.is_bulky(cx));
        if bulky {
            traffic.detector.on_announced_margin(cx, margin);
        }
        let (tip, more) = (lead.last.map(|last| last.height), lead.has_promised_more());
        if more {
            traffic.detector.probe(cx, traffic.outbox, lead.planner.survey(cx.now.monotonic));
        }
        let route = self.plan_route(traffic, &ballot, tip.unwrap_or(0), more);
        let handoff = self.handoff(cx, traffic.outbox, traffic.detector, traffic.pacemaker, &ballot);
        ballot.ledgers().for_each(|ledger| traffic.pacemaker.on_heartbeat(cx, ledger, handoff));
        traffic.detector.on_pace_kept(cx, &ballot, self.idle && self.is_quiet());
        let (margin_ms, quorums) = (margin.as_millis().try_into().unwrap_or(u16::MAX), Vec::new());
        Some(Heartbeat {
            ballot,
            tip,
            route,
            first,
            idle: false,
            dormant: false,
            margin_ms,
            bulky,
            stalled,
            handoff,
            account_rate: None,
            quorums,
        })
    }

    /// The newest polka, for those whose aggregator has failed. When the ballot has stalled, all that justifies it.
    pub fn quorums(&self, facts: Facts, Heartbeat { ballot, tip, stalled, .. }: &Heartbeat) -> Vec<Quorum> {
        if *stalled {
            return facts.justification(ballot);
        }
        let (chain, first) = (facts.chain, ballot.sets[0].ledger);
        let is_polka = |quorum: &&Quorum| quorum.statement.kind == Kind::OneB && quorum.statement.ballot == *ballot;
        let polkas = chain.best(first).into_iter().chain(chain.unverified(first)).filter(is_polka);
        // Later proposals bring the other decisions.
        let more = self.leads.get(ballot).is_some_and(|lead| lead.has_promised_more());
        let decision = chain.decision(first).filter(|decision| !more && Some(decision.statement.height) == *tip);
        polkas.max_by_key(|polka| polka.statement.height).into_iter().chain(decision).cloned().collect()
    }

    pub fn send_heartbeats(&mut self, facts: Facts, outbox: &mut Outbox, heartbeats: Vec<Heartbeat>) {
        let inquirers = std::mem::take(&mut self.inquirers);
        let (cx, idle) = (facts.cx, self.on_heartbeats(facts.cx, |ballot| facts.chain.decided_in(ballot)));
        let margin = Duration::from_millis(heartbeats.iter().map(|beat| beat.margin_ms).min().unwrap_or(0).into());
        // After a fifth of that silence, members begin to ask after its successors.
        self.respite = facts.detector.slowed(HEARTBEAT).min(HEARTBEAT + excused_silence(margin) / 5);
        for heartbeat in heartbeats {
            let members = self.leads.get_mut(&heartbeat.ballot).map(|lead| lead.audience(cx, &heartbeat));
            let to = members.into_iter().flatten().chain(facts.followers.subscribers(false));
            let is_due =
                |peer: &Identity| *peer != cx.me && (self.dormant_beats <= DORMANT_BEATS || inquirers.contains(peer));
            let heartbeat = Heartbeat { idle, dormant: self.is_dormant(), ..heartbeat };
            outbox.send(to.filter(is_due), Message::Heartbeat(heartbeat.into()));
        }
    }
}
