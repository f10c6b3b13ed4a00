//! Takes in a current ballot's proposals and heartbeats, and tells the overlay, the failure detector and the pacemaker.

use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Ballot, Identity, Kind, LedgerId, Quorum, Statement};

use crate::acceptor::{Chains, Mark};
use crate::durations::{
    HEARTBEAT, IDLE_HEARTBEAT, IDLE_HEARTBEAT_PROMISED, MARGIN_MAX, MARGIN_MIN, SHARED_STANDBY_PROMISED,
    STANDBY_PROMISED,
};
use crate::orphans::Whole;
use crate::overlay::{Holdings, Progress};
use crate::{Heartbeat, Proposal};

pub(crate) const QUORUMS_PER_PROPOSAL_MAX: usize = 32;

steps! {
    Traffic, built by traffic!;
    reads: cx, chain, executor, followers, voter;
    changes: outbox, detector, fetcher, offers, overlay, pacemaker;
}

/// What a replica must still do about a heartbeat.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct Chores {
    /// The leader still lacks new-view messages.
    pub report: bool,
    /// Those that haven't come the usual way.
    pub quorums: Vec<Quorum>,
    pub repeat_votes: bool,
    pub route_changed: bool,
}

/// The 1b that a proposal asks for.
pub(crate) fn offer_of(proposal: &Proposal) -> Statement {
    let header = &proposal.block.header;
    Statement { kind: Kind::OneB, ballot: proposal.ballot.clone(), height: header.draft.height, block: header.hash() }
}

impl Traffic<'_> {
    /// The block of a proposal, if its leader has signed it and it may be of use.
    pub fn check(&mut self, from: Identity, proposal: &Proposal, offer: &Statement) -> Option<Whole> {
        self.overlay.on_copy(&from, proposal);
        let (cx, leader) = (self.cx, self.cx.members.leader(&proposal.ballot));
        if (self.offers.is_stale(offer) && self.chain.tree().contains(&offer.block))
            || !proposal.route.fits(cx.members.placement(&proposal.ballot), &leader)
            || !proposal.is_signed_by(&cx.config.network, &leader)
        {
            return None;
        }
        Whole::check(cx, proposal.block.clone(), Some(from)).map(|whole| Whole { is_proposed: true, ..whole })
    }

    /// Passes a proposal on, before it is executed. Returns whether it is the first at its height.
    pub fn relay(&mut self, proposal: &Arc<Proposal>) -> bool {
        let heir = self.cx.members.successor(&proposal.ballot);
        let may_wait = |member: &Identity| *member != heir && !self.followers.is_subscriber(member);
        self.overlay.relay(self.cx, self.outbox, self.detector, proposal, self.followers.subscribers(true), may_wait)
    }

    /// Takes a proposal's route, and returns whether that is another.
    pub fn follow_route(&mut self, proposal: &Proposal) -> bool {
        let Proposal { ballot, route, block, .. } = proposal;
        let is_news = self.overlay.is_newer(proposal) && self.overlay.route(ballot.sets[0].ledger) != route;
        if is_news {
            self.overlay.adopt(self.cx, self.outbox, ballot, route, block.header.draft.height);
        }
        is_news
    }

    /// Queues a proposal for this validator's vote.
    pub fn accept(&mut self, proposal: &Proposal, offer: Statement) {
        let stands_by = self.overlay.stands_by(self.cx, &proposal.ballot);
        let raised = self.offers.accept(offer, stands_by);
        if stands_by && raised.contains(&proposal.ballot.sets[0].ledger) {
            self.detector.on_sign_of_life(self.cx, proposal.route.aggregators[0], STANDBY_PROMISED);
        }
        raised.into_iter().for_each(|ledger| self.pacemaker.on_proposal(self.cx, ledger, proposal.more));
    }

    /// `None` unless it is the leader's, and in good form.
    pub fn on_heartbeat(&mut self, from: Identity, heartbeat: &Heartbeat) -> Option<Chores> {
        let (cx, ballot) = (self.cx, &heartbeat.ballot);
        let placement = cx.members.placement(ballot);
        if from != cx.members.leader(ballot)
            || !heartbeat.route.fits(placement, &from)
            || heartbeat.quorums.len() > QUORUMS_PER_PROPOSAL_MAX
        {
            return None;
        }
        let (first, is_member) = (ballot.sets[0].ledger, placement.committee.index_of(&cx.me).is_some());
        let (interval, promised) = match heartbeat.route.puts_on_standby(placement, &cx.me) {
            _ if heartbeat.idle => (IDLE_HEARTBEAT, IDLE_HEARTBEAT_PROMISED),
            true if placement.on_one_host => (SHARED_STANDBY_PROMISED, SHARED_STANDBY_PROMISED),
            true => (STANDBY_PROMISED, STANDBY_PROMISED),
            false => (HEARTBEAT, HEARTBEAT),
        };
        let announced = Duration::from_millis(heartbeat.margin_ms.into());
        if heartbeat.bulky {
            self.detector.on_announced_margin(cx, announced);
        }
        self.detector.on_heartbeat(cx, from, interval, promised);
        if heartbeat.dormant {
            self.detector.on_last_heartbeat(&from);
        }
        self.detector.on_leaders_margin(cx, &from, announced);
        self.detector.on_pace_kept(cx, ballot, heartbeat.idle);
        for ledger in ballot.ledgers() {
            self.pacemaker.on_heartbeat(cx, ledger, heartbeat.handoff);
            self.offers.on_heartbeat(ledger, heartbeat.tip);
        }
        if heartbeat.tip.is_none() && is_member {
            return Some(Chores { report: true, ..Chores::default() });
        }
        let voting = ballot.ledgers().find(|ledger| cx.mine().contains(ledger));
        let executed = self.chain.tree().get(&self.executor.latest(first)).map_or(0, |node| node.height());
        let holdings = Holdings {
            executed: executed.max(heartbeat.first.saturating_sub(1)),
            voted: voting.map(|ledger| self.votes_in(ballot, ledger)),
        };
        let (margin, route_changed) = (self.detector.margin(cx), *self.overlay.route(first) != heartbeat.route);
        let repairs =
            self.overlay.on_heartbeat(cx, self.outbox, heartbeat, holdings, announced.min(MARGIN_MAX).max(margin));
        if repairs.awaits_proposals && executed + 1 >= heartbeat.first {
            self.fetcher.on_fed(executed, cx.now.monotonic + margin - MARGIN_MIN);
        }
        let needed = |quorum: &&Quorum| match quorum.statement.kind {
            Kind::OneB => repairs.take_polka || (heartbeat.stalled && is_member),
            _ => heartbeat.stalled || Some(quorum.statement.height) == heartbeat.tip,
        };
        let quorums = heartbeat.quorums.iter().filter(needed).cloned().collect();
        Some(Chores { report: false, quorums, repeat_votes: repairs.repeat_votes, route_changed })
    }

    /// The heights of this validator's highest 1b in a ballot, and of the highest polka that it has seen there.
    fn votes_in(&self, ballot: &Ballot, ledger: LedgerId) -> Progress {
        let height =
            |mark: Option<Mark>| mark.filter(|mark| Some(mark.rank) == ballot.rank(ledger)).map_or(0, |m| m.height);
        let unverified = self.chain.unverified(ledger).and_then(|polka| Mark::of(&polka.statement, ledger));
        Progress {
            block: height(self.voter.votes(ledger).voted),
            polka: height(unverified).max(height(self.chain.polka(ledger))),
        }
    }

    /// These ledgers have new ballots. Returns those of their leaders that this replica depends on.
    pub fn on_new_ballots(&mut self, ledgers: &[LedgerId], ballots: &[Ballot]) -> Vec<Identity> {
        let cx = self.cx;
        self.overlay.on_new_ballots(self.outbox, ledgers, ballots);
        let leaders = |among: &[LedgerId]| -> Vec<_> {
            let served = among.iter().filter(|ledger| cx.served().contains(ledger));
            served.map(|&ledger| self.pacemaker.leader(cx, ledger)).collect()
        };
        let (watched, fresh) = (leaders(cx.ledgers()), leaders(ledgers));
        self.detector.set_solo(cx.served().iter().any(|&ledger| self.pacemaker.view(ledger).1 > 0));
        self.detector.watch(cx, &watched, &fresh);
        fresh
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Route;
    use crate::testing::{A, Modules, joint_ballot, peer};

    #[test]
    fn only_the_leaders_heartbeat_counts_and_one_without_a_tip_asks_for_a_report() {
        let (mut modules, []) = Modules::with_blocks(0);
        let leader = modules.pacemaker.leader(&modules.cx, A);
        let heartbeat = Heartbeat {
            ballot: joint_ballot(0),
            tip: None,
            route: Route { aggregators: vec![leader], ..Route::default() },
            first: 0,
            idle: false,
            dormant: false,
            margin_ms: 0,
            bulky: false,
            stalled: false,
            handoff: None,
            account_rate: None,
            quorums: Vec::new(),
        };
        let other = [peer(1), peer(2)].into_iter().find(|other| *other != leader).unwrap();
        assert_eq!(traffic!(modules).on_heartbeat(other, &heartbeat), None);
        assert!(traffic!(modules).on_heartbeat(leader, &heartbeat).is_some_and(|chores| chores.report));
    }
}
