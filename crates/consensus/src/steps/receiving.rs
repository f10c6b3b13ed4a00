//! Takes in what leaders and peers send of the chain, and has its blocks executed or fetched.

use std::sync::Arc;

use chimera_types::{Block, Disk, Hash, Height, Identity, Quorum, Statement};

use super::contacts::contacts;
use super::deciding::deciding;
use super::gossiping::gossiping;
use super::rejoining::rejoining;
use super::storing::storing;
use super::traffic::{QUORUMS_PER_PROPOSAL_MAX, offer_of, traffic};
use super::voting::voting;
use crate::executor::{Failure, surroundings};
use crate::facts::facts;
use crate::gossip;
use crate::orphans::Whole;
use crate::rejoin::Claim;
use crate::sync::{Assembly, FETCH_BLOCKS_MAX, Next};
use crate::{Heartbeat, LongBlocks, Proposal, Status};

steps! {
    Receiving<D>, built by receiving!;
    changes everything;
}

/// A proposal that has been checked and passed on, and not executed.
pub(crate) struct Unfinished {
    from: Identity,
    proposal: Arc<Proposal>,
    whole: Whole,
}

impl<D: Disk> Receiving<'_, D> {
    /// Checks a proposal and passes it on. Returns it if it may be of use.
    pub fn on_proposal(&mut self, from: Identity, proposal: Arc<Proposal>) -> Option<Unfinished> {
        if proposal.quorums.len() > QUORUMS_PER_PROPOSAL_MAX || self.extracts.distrusts(&from, self.cx.now.monotonic) {
            return None;
        }
        if !facts!(self).is_current(&proposal.ballot) {
            deciding!(self).on_quorums(from, &proposal.quorums);
            if !facts!(self).is_current(&proposal.ballot) {
                gossiping!(self).prompt(from);
                return None;
            }
        }
        self.subscriptions.on_proposal(&from);
        let offer = offer_of(&proposal);
        let whole = traffic!(self).check(from, &proposal, &offer)?;
        if traffic!(self).relay(&proposal) || !self.offers.is_stale(&offer) {
            self.accept(&proposal, offer);
        }
        Some(Unfinished { from, proposal, whole })
    }

    pub fn accept(&mut self, proposal: &Proposal, offer: Statement) {
        self.voter.on_header(self.cx, offer.block, &proposal.block.header);
        if traffic!(self).follow_route(proposal) {
            gossiping!(self).subscribe();
        }
        traffic!(self).accept(proposal, offer);
    }

    pub fn finish_proposal(&mut self, Unfinished { from, proposal, whole }: Unfinished) {
        let hash = whole.hash;
        deciding!(self).on_quorums(from, &proposal.quorums);
        self.fetcher.hint(self.cx, from);
        self.executor.receive(self.chain.tree(), whole);
        self.execute_wanted();
        self.chain.set_followed(&hash, proposal.more);
        if let Some(node) = self.chain.tree().get(&hash) {
            self.fetcher.on_fed(node.height(), self.cx.now.monotonic);
        }
        self.offers.drop_forks(self.chain.tree(), proposal.ballot.sets[0].ledger);
        voting!(self).lock_late(&proposal);
    }

    pub fn on_heartbeat(&mut self, from: Identity, heartbeat: &Heartbeat) {
        if !facts!(self).is_current(&heartbeat.ballot) {
            return gossiping!(self).prompt(from);
        }
        let Some(chores) = traffic!(self).on_heartbeat(from, heartbeat) else { return };
        self.subscriptions.on_heartbeat(self.cx.now.monotonic);
        if !self.proposer.leads_any() {
            self.mempool.inherit_account_rate(self.cx, heartbeat.account_rate);
        }
        if heartbeat.handoff.is_some() || heartbeat.dormant {
            self.schedule.step_at(self.cx.now.monotonic);
        }
        if chores.report {
            gossiping!(self).inform(from);
        }
        chores.quorums.into_iter().for_each(|quorum| deciding!(self).on_quorum(from, quorum));
        if chores.repeat_votes && facts!(self).is_current(&heartbeat.ballot) {
            voting!(self).repeat(&heartbeat.ballot);
        }
        if chores.route_changed {
            gossiping!(self).subscribe();
        }
    }

    pub fn on_status(&mut self, from: Identity, status: &Status) {
        let Some(comparison) = gossip::compare(self.cx, self.outbox, from, status) else { return };
        status.sides.iter().for_each(|side| self.cx.members.note_line(from, side.set, side.line));
        if gossip::show_lines_if_estranged(self.cx, self.outbox, from, &status.sides) {
            self.outbox.emit(crate::Output::Changed);
            return gossiping!(self).send_status(status.reply.then_some(from), false);
        }
        for claim in Claim::all_in(status) {
            if let Some(statement) = claim.prove(self.cx, self.voter, self.penalties, from) {
                rejoining!(self).on_unlogged_vote(statement);
            }
        }
        gossip::news(facts!(self), status).into_iter().for_each(|quorum| deciding!(self).on_quorum(from, quorum));
        deciding!(self).follow_past_rivals(from, &status.sides);
        if status.reply {
            self.proposer.on_inquiry(from);
        }
        if comparison.is_checkable {
            self.proposer.on_report(from, &status.sides);
            if self.rejoin.on_status(self.cx, from, &status.sides) {
                self.schedule.step_at(self.cx.now.monotonic);
            }
        }
        self.storage.vouchers().note_status(self.cx, from, &status.sides);
        gossiping!(self).with_gossip(|gossip, around| gossip.answer(around, from, status, comparison));
    }

    pub fn execute_wanted(&mut self) {
        if facts!(self).keeps_dropped_blocks() {
            return;
        }
        for (_, wanted) in self.executor.wanted(&surroundings!(self)) {
            match self.executor.reach(&mut surroundings!(self), wanted) {
                Err(Failure::Diverged(height)) => storing!(self).diverge(height, 0),
                Err(Failure::BadExtract(sender, problem)) => contacts!(self).turn_from(sender, problem),
                Ok(()) | Err(Failure::Refused | Failure::Premature) => {}
            }
        }
        deciding!(self).apply_waiting();
    }

    pub fn advance_fetches(&mut self) {
        match facts!(self).keeps_dropped_blocks() {
            true => self.fetcher.finish(),
            false => self.executor.fetch_wanted(&mut surroundings!(self), self.detector, self.overlay),
        }
        if !self.fetcher.is_fetching() {
            self.extracts.assembly = Assembly::default();
        }
        for (peer, above, block) in self.parked.take_due(self.cx, self.chain.tree(), self.fetcher.is_fetching()) {
            self.outbox.send([peer], self.storage.answer_fetch(self.cx, self.chain.tree(), above, Some(block)));
        }
    }

    pub fn on_fetch(&mut self, from: Identity, above: Height, block: Option<Hash>) {
        let may_wait = self.overlay.feeds_others() && self.fetcher.is_fetching() && !self.fetcher.was_asked(&from);
        if !(may_wait && self.parked.park(self.cx, self.chain.tree(), from, above, block)) {
            self.outbox.send([from], self.storage.answer_fetch(self.cx, self.chain.tree(), above, block));
        }
    }

    pub fn on_blocks(&mut self, from: Identity, blocks: Vec<Arc<Block>>, quorums: Vec<Quorum>, settled_to: Height) {
        if blocks.len() > 2 * FETCH_BLOCKS_MAX {
            return;
        }
        storing!(self).with_storage(|storage, around| storage.take_lost_blocks(around, from, &blocks, &quorums));
        let is_awaited = self.fetcher.was_asked(&from);
        if self.fetcher.take_answer(&from, blocks.is_empty(), self.cx.now.monotonic) || is_awaited {
            let arrival = self.executor.on_blocks(&surroundings!(self), from, blocks, quorums, settled_to);
            deciding!(self).on_quorums(from, &arrival.decisions);
            self.execute_wanted();
            if is_awaited {
                self.executor.judge(&mut surroundings!(self), from, arrival);
            }
        }
    }

    /// It counts even if it is late, since making a long extract can take every validator longer than a fetch may.
    pub fn on_long_blocks(&mut self, from: Identity, announced: LongBlocks) {
        let is_busy = self.extracts.assembly.source().is_some_and(|source| self.fetcher.awaits_slice(&source));
        if !self.cx.mirrors || is_busy || !self.fetcher.take_question(&from) {
            return;
        }
        match self.extracts.assembly.begin(self.cx, from, announced) {
            true => self.assemble(from),
            false => self.fetcher.give_up_on(&from),
        }
    }

    /// `place` is its block, the extract's length and the offset.
    pub fn on_slice(&mut self, from: Identity, place: (Hash, u64, u64), bytes: &[u8]) {
        if self.fetcher.awaits_slice(&from) && self.extracts.assembly.add(from, place, bytes) {
            self.assemble(from);
        }
    }

    fn assemble(&mut self, from: Identity) {
        let Some(next) = self.extracts.assembly.next(self.chain.tree()) else { return };
        self.fetcher.stay_with(self.cx, self.detector, from);
        match next {
            Next::Ask(question) => self.outbox.send([from], question),
            Next::Take(blocks, quorums, settled_to) => self.on_blocks(from, blocks, quorums, settled_to),
        }
    }
}
