//! Receives the leader's proposals.

use std::sync::Arc;

use chimera_types::{Application, Disk, Identity, Kind, Statement};

use super::Replica;
use crate::acceptor::Mark;
use crate::durations::STANDBY_PROMISED;
use crate::orphans::Whole;
use crate::{Proposal, WINDOW};

pub(super) const QUORUMS_PER_PROPOSAL_MAX: usize = 32;

pub(super) type Unfinished = (Identity, Arc<Proposal>, Whole);

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn on_proposal(&mut self, from: Identity, proposal: Arc<Proposal>) {
        let ballot = &proposal.ballot;
        if proposal.quorums.len() > QUORUMS_PER_PROPOSAL_MAX || self.extracts.distrusts(&from, self.cx.now.monotonic) {
            return;
        }
        if !self.is_current(ballot) {
            self.on_quorums(from, &proposal.quorums);
            if !self.is_current(ballot) {
                return self.prompt(from);
            }
        }
        self.overlay.on_copy(&from, &proposal);
        let leader = self.cx.members.leader(ballot);
        let statement = Self::statement_of(&proposal);
        let first = ballot.sets[0].ledger;
        let mark = Mark::of(&statement, first);
        let stale = self.sides[&first]
            .proposed
            .zip(mark)
            .is_some_and(|(old, new)| old.rank == new.rank && old.height >= new.height);
        if stale && self.chain.tree().contains(&statement.block) {
            return;
        }
        if !proposal.route.fits(self.cx.members.placement(ballot), &leader)
            || !proposal.is_signed_by(&self.cx.config.network, &leader)
        {
            return;
        }
        let Some(whole) = Whole::check(&self.cx, proposal.block.clone(), Some(from)) else { return };
        if self.relay(&proposal) || !stale {
            self.accept_proposal(&proposal, statement);
        }
        self.unfinished = Some((from, proposal, Whole { is_proposed: true, ..whole }));
        if !self.overlay.feeds_others() {
            self.finish_proposal();
        }
    }

    /// The costly part. A relay does it at its next input or tick, so that the block can leave first.
    pub fn finish_proposal(&mut self) {
        let Some((from, proposal, whole)) = self.unfinished.take() else { return };
        self.on_quorums(from, &proposal.quorums);
        self.fetching.hint(from);
        let hash = whole.hash;
        if !self.chain.tree().contains(&hash) {
            self.orphans.insert(whole);
        }
        self.execute_wanted();
        self.chain.set_followed(&hash, proposal.more);
        if let Some(node) = self.chain.tree().get(&hash) {
            self.fetching.on_fed(node.height(), self.cx.now.monotonic);
        }
        // A proposal that was overtaken gets a vote only as an ancestor of the newest.
        let (ledger, tree) = (proposal.ballot.sets[0].ledger, self.chain.tree());
        if let Some(offers) = self.sides.get_mut(&ledger).map(|side| &mut side.offers)
            && let Some(newest) = offers.back().map(|offer| offer.block).filter(|newest| tree.contains(newest))
        {
            offers.retain(|offer| tree.extends(ledger, &newest, &offer.block));
        }
        if !proposal.ballot.is_joint() {
            proposal.quorums.iter().for_each(|quorum| self.lock_late(quorum));
        }
    }

    pub(super) fn statement_of(proposal: &Proposal) -> Statement {
        let header = &proposal.block.header;
        Statement {
            kind: Kind::OneB,
            ballot: proposal.ballot.clone(),
            height: header.draft.height,
            block: header.hash(),
        }
    }

    /// Passes a proposal on, before executing it. Returns whether it is the first at its height.
    pub(super) fn relay(&mut self, proposal: &Arc<Proposal>) -> bool {
        let heir = self.cx.members.successor(&proposal.ballot);
        let may_wait = |member: &Identity| *member != heir && !self.followers.is_subscriber(member);
        self.overlay.relay(
            &self.cx,
            &mut self.outbox,
            &self.detector,
            proposal,
            self.followers.subscribers(true),
            may_wait,
        )
    }

    /// Queues a proposal for this validator's vote. Proposals may overtake each other on the way.
    pub(super) fn accept_proposal(&mut self, proposal: &Proposal, statement: Statement) {
        let (ballot, height) = (&proposal.ballot, statement.height);
        let first = ballot.sets[0].ledger;
        self.voter.on_header(&self.cx, statement.block, &proposal.block.header);
        if self.overlay.is_newer(proposal) && *self.overlay.route(first) != proposal.route {
            self.overlay.adopt(&self.cx, &mut self.outbox, ballot, &proposal.route, height);
            self.subscribe();
        }
        let rests = self.overlay.rests(&self.cx, ballot);
        if rests && self.sides[&first].proposed < Mark::of(&statement, first) {
            self.detector.on_sign_of_life(&self.cx, proposal.route.aggregators[0], STANDBY_PROMISED);
        }
        for ledger in ballot.ledgers() {
            let (side, mark) = (self.side_mut(ledger), Mark::of(&statement, ledger));
            if side.proposed < mark {
                side.proposed = mark;
                self.pacemaker.on_proposal(&self.cx, ledger, proposal.more);
            }
        }
        let offers = &mut self.side_mut(first).offers;
        offers.insert(offers.partition_point(|offer| offer.height <= height), statement);
        offers.drain(..offers.len().saturating_sub(if rests { 1 } else { WINDOW as usize }));
    }
}
