//! Adopts new validator sets, and tells every module of a new ballot.

use std::sync::Arc;

use chimera_types::{Disk, Handover, Hash, Identity, LedgerId, ValidatorSet};

use super::contacts::contacts;
use super::gossiping::gossiping;
use super::rejoining::rejoining;
use super::submitting::submitting;
use super::traffic::traffic;
use crate::facts::facts;
use crate::{Note, Output, Record, lines, salvage};

steps! {
    Views<D>, built by views!;
    reads: chain, executor, quota;
    changes: cx, outbox, app, credentials, detector, extracts, fetcher, followers, gossip, mempool, offers, overlay,
        pacemaker, penalties, proposer, reader, rejoin, schedule, storage, subscriptions, voter;
}

impl<D: Disk> Views<'_, D> {
    /// The view or the sets of these ledgers have changed, and so perhaps their leader.
    pub fn on_new_ballots(&mut self, ledgers: &[LedgerId]) {
        let mut ballots: Vec<_> = self.cx.ledgers().iter().map(|&ledger| facts!(self).ballot(ledger)).collect();
        let new_leaders = traffic!(self).on_new_ballots(ledgers, &ballots);
        ballots.retain(|ballot| facts!(self).is_current(ballot) && !self.cx.members.is_lent(ballot));
        self.proposer.on_new_ballots(self.cx, self.overlay, ballots.into_iter());
        if !self.cx.mine().is_empty() {
            gossiping!(self).send_status(new_leaders, false);
        }
        gossiping!(self).subscribe();
        submitting!(self).on_new_leaders(ledgers);
        self.outbox.emit(Output::Changed);
        self.schedule.step_at(self.cx.now.monotonic);
    }

    /// The ballot has been lent, or taken back by its term's leader, which goes on where it was and needs no status.
    pub fn on_new_leader(&mut self) {
        let (cx, first) = (&*self.cx, self.cx.ledgers()[0]);
        let (ballot, leader) = (facts!(self).ballot(first), self.pacemaker.leader(cx, first));
        self.detector.watch(cx, &[leader], &[leader]);
        self.proposer.on_new_ballots(cx, self.overlay, (!cx.members.is_lent(&ballot)).then_some(ballot).into_iter());
        self.mempool.offer_again(cx.now.monotonic);
        gossiping!(self).subscribe();
        self.outbox.emit(Output::Changed);
        self.schedule.want_tick();
        self.schedule.step_at(self.cx.now.monotonic);
    }

    /// Moves a ledger to its next set. If the handover was valid and new, returns the ledgers whose ballot it changes.
    pub fn hand_over(&mut self, from: Identity, mut handover: Handover) -> Option<Vec<LedgerId>> {
        let (old, ledger) = (self.cx.members.everyone().clone(), handover.set.id.ledger);
        let readable = self.cx.members.unwrap_enclosed(&mut handover.decision);
        let (handover, had_begun) =
            (Arc::new(handover), self.cx.ledgers().contains(&ledger) && self.cx.sets().has_begun(ledger));
        if !readable || !self.cx.members.adopt(&handover) {
            if !self.cx.members.is_disputed(ledger) && self.cx.sets().is_rival(&handover) {
                self.expose(from, &handover);
            }
            return None;
        }
        if handover.is_opening() {
            return Some(self.on_opening(ledger, had_begun));
        }
        self.cx.config.history.lineages.note(self.cx.sets());
        if salvage::has_signed_in_vain(self.voter, &handover) {
            rejoining!(self).give_up_standing(ledger);
        }
        let long_gone = self.cx.sets().get(handover.set.id.previous().previous());
        long_gone
            .iter()
            .flat_map(|set| &set.validators)
            .for_each(|gone| contacts!(self).forget_unless_known(&gone.card.identity));
        self.storage.log(Record::Handover(handover));
        if self.overlay.route(ledger).aggregators.contains(&self.cx.me) {
            let everyone = self.cx.members.everyone().clone();
            gossiping!(self)
                .send_status(everyone.members().filter(|member| old.committee.index_of(member).is_none()), true);
        }
        // A joint ballot changes for every ledger when one of them hands over.
        let changed: Vec<_> = facts!(self).ballot(ledger).ledgers().collect();
        changed.iter().for_each(|&ledger| self.pacemaker.on_handover(self.cx, ledger));
        Some(changed)
    }

    /// Like [`Views::hand_over`], on the word of this validator's own base chain.
    pub fn begin_side(&mut self, set: Arc<ValidatorSet>) -> Option<Vec<LedgerId>> {
        let (ledger, had_begun) = (set.id.ledger, self.cx.sets().has_begun(set.id.ledger));
        self.cx.members.begin(set).then(|| self.on_opening(ledger, had_begun))
    }

    /// If the side `had_begun`, only the signatures are new.
    fn on_opening(&mut self, ledger: LedgerId, had_begun: bool) -> Vec<LedgerId> {
        let step = self.cx.sets().step(self.cx.sets().first(ledger).id).expect("an opening stays in memory");
        self.storage.log(Record::Step(step));
        if had_begun {
            return Vec::new();
        }
        let ballot = facts!(self).ballot(ledger);
        let changed = Vec::from_iter(ballot.ledgers().filter(|&other| self.pacemaker.view(other).1 == ballot.round));
        changed.iter().for_each(|&ledger| self.pacemaker.on_opening(self.cx, ledger));
        changed
    }

    pub fn on_line(&mut self, from: Identity, handover: &Arc<Handover>, line: Hash) {
        if handover.is_opening() {
            self.cx.members.note_opening(from, handover);
        }
        if lines::differs(self.cx.sets(), handover.set.id, line) {
            self.cx.members.note_line(from, handover.set.id, line);
            self.outbox.emit(Output::Changed);
        }
        // Only a partner needs the proof.
        if self.cx.ledgers().len() > 1 && self.cx.members.on_line(from, handover, line, self.outbox) {
            self.expose(from, handover);
        }
    }

    /// Tells everyone that a ledger has signed two sets under one number.
    ///
    /// That stops the bundles, for the sake of validators who have taken the rival. Once every ledger has built on this
    /// replica's handover, the present ones can speak for themselves, and anybody else may just have retired keys.
    /// A follower is then only sent the sets that it needs to read joint quorums.
    fn expose(&mut self, from: Identity, rival: &Arc<Handover>) {
        let own = self.cx.members.counterpart(rival);
        let is_built_on = own.is_some_and(|own| own.header.draft.height < self.chain.committed());
        let is_member = self.cx.members.everyone().committee.index_of(&from).is_some() || from == self.cx.me;
        if (is_member || !is_built_on) && self.cx.members.add_rival(rival) {
            self.storage.log(Record::Rival(rival.clone()));
            self.outbox.note(Note::RivalSets(rival.set.id.ledger));
            let everyone = self.cx.members.everyone().members().chain(self.followers.subscribers(false));
            gossiping!(self).send_status(everyone.collect::<Vec<_>>(), true);
            self.outbox.emit(Output::Changed);
        } else if self.followers.knows(self.cx, self.app, &from) {
            self.followers.note_dispute(from, rival.set.id.ledger);
        }
    }
}
