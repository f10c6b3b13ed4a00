//! A leader's turn: builds and proposes the blocks that are due, and sends heartbeats.

use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Application, Ballot, Block, Disk, Identity, Link, Quorum, Signature};

use super::deciding::deciding;
use super::receiving::receiving;
use super::traffic::{offer_of, traffic};
use super::voting::voting;
use crate::executor::surroundings;
use crate::facts::{Facts, facts};
use crate::mempool::Mempool;
use crate::proposer::{self, Content, Proposer, Release, Start};
use crate::{Heartbeat, Lack, Note, Proposal};

steps! {
    Leading<D>, built by leading!;
    changes everything;
}

const FILLERS_MAX: u32 = 3;

impl<D: Disk> Leading<'_, D> {
    pub fn lead(&mut self) {
        for ballot in &self.proposer.ballots().cloned().collect::<Vec<_>>() {
            if self.release(ballot) {
                continue;
            }
            match self.proposer.get(ballot).and_then(|lead| lead.start(facts!(self), self.app, ballot)) {
                Some(Start::Propose(block, quorums)) => self.propose(ballot, block, quorums),
                Some(Start::Build(links)) => self.build(ballot, links, Content::Entries),
                None => {}
            }
            if self.proposal_due(ballot).is_some_and(|due| due <= self.cx.now.monotonic) {
                // A slowed leader has fewer rounds of votes, and a rejoining validator needs as many heights as ever.
                for _ in 0..FILLERS_MAX * self.detector.slowdown() {
                    if self.proposer.get(ballot).is_some_and(|lead| lead.needs_filler(facts!(self), ballot)) {
                        self.extend(ballot, Content::Nothing);
                    }
                }
                self.extend(ballot, Content::Entries);
            }
        }
        self.send_heartbeats();
    }

    fn proposal_due(&self, ballot: &Ballot) -> Option<Duration> {
        self.proposer.get(ballot)?.proposal_due(facts!(self), self.app, self.mempool, ballot)
    }

    fn extend(&mut self, ballot: &Ballot, content: Content) {
        if let Some(links) = self.proposal_due(ballot).and_then(|_| self.proposer.get(ballot)?.next_links(ballot)) {
            self.build(ballot, links, content);
        }
    }

    fn build(&mut self, ballot: &Ballot, links: Vec<Link>, content: Content) {
        let Some(lead) = self.proposer.get_mut(ballot) else { return };
        match lead.build(facts!(self), (self.app, self.mempool), ballot, links, content) {
            Ok(built) => {
                let block = self.executor.adopt_own(&mut surroundings!(self), built);
                match lead.hold(facts!(self), &block) {
                    true => self.proposer.beat_at_once(),
                    false => self.propose_own(ballot, block),
                }
            }
            Err(problem) => self.abandon(ballot, problem),
        }
    }

    /// Returns whether a block was held. Another must wait for the next turn then, or this one would leave only after it.
    fn release(&mut self, ballot: &Ballot) -> bool {
        match self.proposer.get_mut(ballot).map_or(Ok(None), |lead| lead.release(facts!(self), self.app)) {
            Ok(None) => return false,
            Ok(Some(Release::Propose(block))) => self.propose_own(ballot, block),
            Ok(Some(Release::Adopt(built))) => drop(self.executor.adopt_own(&mut surroundings!(self), *built)),
            Err(problem) => self.abandon(ballot, problem),
        }
        true
    }

    fn abandon(&mut self, ballot: &Ballot, problem: String) {
        self.proposer.abandon(ballot);
        self.outbox.note(Note::InvalidBlock(problem));
    }

    fn propose_own(&mut self, ballot: &Ballot, block: Arc<Block>) {
        let is_new = self.proposer.get(ballot).is_some_and(|lead| lead.is_new());
        self.propose(ballot, block, if is_new { facts!(self).justification(ballot) } else { Vec::new() });
    }

    fn propose(&mut self, ballot: &Ballot, block: Arc<Block>, mut quorums: Vec<Quorum>) {
        let verdict = proposer::verdict(facts!(self), &block.header.draft);
        let settles = verdict.is_some();
        let more = self.proposer.get(ballot).is_some_and(|lead| lead.promises_more(facts!(self), ballot, &block));
        quorums.extend(verdict.into_iter().flatten());
        let route = self.proposer.plan_route(&mut traffic!(self), ballot, block.header.draft.height, more);
        let mut proposal =
            Proposal { ballot: ballot.clone(), block, route, more, signature: Signature([0; 64]), quorums };
        proposal.sign(&self.cx.config.network, &self.cx.config.secret);
        let (offer, proposal) = (offer_of(&proposal), Arc::new(proposal));
        let hash = offer.block;

        voting!(self).lock_late(&proposal);
        if self.proposer.get_mut(ballot).is_some_and(|lead| lead.turns_bulky(self.cx, proposal.block.size())) {
            // The warning must not queue behind the block.
            self.proposer.beat_at_once();
            self.send_heartbeats();
        }
        traffic!(self).relay(&proposal);
        receiving!(self).accept(&proposal, offer);
        self.chain.set_followed(&hash, more);
        self.proposer
            .get_mut(ballot)
            .into_iter()
            .for_each(|lead| lead.on_proposed(facts!(self), &proposal, hash, settles));
        voting!(self).vote_on_offers(self.app);
    }

    fn send_heartbeats(&mut self) {
        if heartbeat_due(facts!(self), self.proposer).is_none_or(|at| self.cx.now.monotonic < at) {
            return;
        }
        let mut heartbeats = Vec::new();
        for ballot in self.proposer.ballots().cloned().collect::<Vec<_>>() {
            let Some(heartbeat) = self.proposer.heartbeat(&mut traffic!(self), ballot) else { continue };
            if heartbeat.stalled {
                deciding!(self).prove_locks();
            }
            let quorums = self.proposer.quorums(facts!(self), &heartbeat);
            heartbeats.push(Heartbeat { quorums, account_rate: self.mempool.account_rate(), ..heartbeat });
        }
        self.proposer.send_heartbeats(facts!(self), self.outbox, heartbeats);
    }

    pub fn on_ack(&mut self, from: Identity, ballot: &Ballot, lack: Lack) {
        if facts!(self).is_current(ballot) {
            self.proposer.on_ack(self.cx, self.detector, &from, ballot, lack);
            if let Lack::Proposals { from: height, resend: true } = lack {
                self.overlay.resend(self.cx, self.outbox, ballot, from, height);
            }
        }
    }
}

/// When the next block or heartbeat is due.
pub(crate) fn deadline(
    facts: Facts,
    app: &dyn Application,
    proposer: &Proposer,
    mempool: &Mempool,
) -> Option<Duration> {
    let proposals =
        proposer.ballots().filter_map(|ballot| proposer.get(ballot)?.proposal_due(facts, app, mempool, ballot));
    proposals.chain(heartbeat_due(facts, proposer)).min()
}

fn heartbeat_due(facts: Facts, proposer: &Proposer) -> Option<Duration> {
    proposer.heartbeat_due(facts.cx, |ballot| facts.chain.decided_in(ballot)).filter(|_| !facts.cx.is_paused)
}
