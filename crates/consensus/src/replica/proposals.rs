//! Receives the leader's proposals.

use std::sync::Arc;

use chimera_types::{Application, Disk, Identity, Kind, Signers, Statement};

use super::Replica;
use crate::acceptor::Mark;
use crate::orphans::Whole;
use crate::placement::HUBS_MAX;
use crate::{Proposal, WINDOW};

const QUORUMS_PER_PROPOSAL_MAX: usize = 32;

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn on_proposal(&mut self, from: Identity, proposal: Arc<Proposal>) {
        let ballot = &proposal.ballot;
        if proposal.quorums.len() > QUORUMS_PER_PROPOSAL_MAX || proposal.hubs.len() > HUBS_MAX {
            return;
        }
        if !self.is_current(ballot) {
            self.on_quorums(from, &proposal.quorums);
            if !self.is_current(ballot) {
                return self.prompt(from);
            }
        }
        if proposal.resting.0.len() > self.cx.members.placement(ballot).committee.members().len().div_ceil(8) {
            return;
        }
        self.on_copy(from, &proposal);
        let leader = self.cx.members.leader(ballot);
        let statement = Self::statement_of(&proposal);
        let first = ballot.sets[0].ledger;
        let mark = Mark::of(&statement, first);
        let stale = self.sides[&first]
            .proposed
            .zip(mark)
            .is_some_and(|(old, new)| old.rank == new.rank && old.height >= new.height);
        if stale && self.tree.contains(&statement.block) {
            // The leader repeats itself when it lacks votes.
            if from == leader {
                self.on_quorums(from, &proposal.quorums);
                ballot.ledgers().for_each(|ledger| self.side_mut(ledger).resting = Signers::default());
                self.repeat_votes(ballot);
            }
            return;
        }
        if proposal.hubs.first() != Some(&leader) || !proposal.is_signed_by(&self.cx.config.network, &leader) {
            return;
        }
        let Some(whole) = Whole::check(proposal.block.clone()) else { return };
        if !stale {
            self.relay(&proposal);
            self.accept_proposal(&proposal, statement);
        }
        self.relaying.unfinished = Some((from, proposal, whole));
        if !self.relaying.feeds_others {
            self.finish_proposal();
        }
    }

    /// The costly part. A relay does it at its next input or tick, so that the block can leave first.
    pub(super) fn finish_proposal(&mut self) {
        let Some((from, proposal, whole)) = self.relaying.unfinished.take() else { return };
        self.on_quorums(from, &proposal.quorums);
        self.fetching.hint(from);
        if !self.tree.contains(&whole.hash) {
            self.orphans.insert(whole);
        }
        self.execute_wanted();
        if let Some(node) = self.tree.get_mut(&proposal.block.header.hash()) {
            node.followed = proposal.more;
            self.fetching.fed = Some((node.height(), self.cx.now.monotonic));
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

    pub(super) fn accept_proposal(&mut self, proposal: &Proposal, statement: Statement) {
        let now = self.cx.now.monotonic;
        self.timeliness.on_header(statement.block, &proposal.block.header, self.cx.now.wall_ms);
        let mut moved = false;
        let rests = self.rests(&proposal.ballot, &self.cx.me, &proposal.resting, &proposal.hubs);
        for ledger in proposal.ballot.ledgers() {
            self.note_false_alarm(ledger);
            let side = self.side_mut(ledger);
            side.proposed = Mark::of(&statement, ledger);
            side.pace.on_proposal(proposal.more, now);
            moved |= side.hubs != proposal.hubs;
            side.hubs.clone_from(&proposal.hubs);
            side.resting.clone_from(&proposal.resting);
            side.pace.rested |= rests;
        }
        let offers = &mut self.side_mut(proposal.ballot.sets[0].ledger).offers;
        if offers.len() >= WINDOW as usize {
            offers.pop_front();
        }
        if rests {
            offers.clear();
        }
        offers.push_back(statement);
        if moved {
            self.note_sources(proposal);
            self.subscribe();
        }
    }
}
