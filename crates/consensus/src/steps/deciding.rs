//! Everything that follows from a quorum: polkas and decisions, new views and new validators.
//!
//! This is the only step that calls itself. A new ballot has the polkas verified that were only believed, and a handover
//! brings a decision.

use std::sync::Arc;
use std::time::Duration;

use chimera_types::{
    Disk, Entry, Handover, Hash, Identity, Kind, LedgerId, Quorum, Statement, VALIDATORS_PER_LEDGER_MAX,
};

use super::gathering::gathering;
use super::gossiping::gossiping;
use super::learner::{Unused, learner};
use super::rejoining::rejoining;
use super::storing::storing;
use super::views::views;
use super::voting::voting;
use crate::deferral::{Urgency, urgency};
use crate::facts::facts;
use crate::membership::HANDOVERS_PER_MESSAGE_MAX;
use crate::pacemaker::View;
use crate::quota::Payer;
use crate::rejoin;
use crate::safety::certs::Verified;
use crate::safety::chain::Consequence;
use crate::{Note, Output, Record, SideStatus, openings};

steps! {
    Deciding<D>, built by deciding!;
    changes everything;
}

impl<D: Disk> Deciding<'_, D> {
    pub fn on_quorums(&mut self, from: Identity, quorums: &[Quorum]) {
        quorums.iter().for_each(|quorum| self.on_quorum(from, quorum.clone()));
    }

    pub fn on_quorum(&mut self, from: Identity, quorum: Quorum) {
        match self.can_wait(&from, &quorum) {
            true => self.deferral.keep(from, quorum),
            false => self.verify(from, quorum),
        }
    }

    /// Whether it is a decision of a base chain that a gateway can [put off](crate::deferral) verifying.
    fn can_wait(&mut self, from: &Identity, quorum: &Quorum) -> bool {
        let (cx, Statement { kind, ballot, height, block }) = (&*self.cx, &quorum.statement);
        let is_plain = cx.mirrors
            && (*kind, cx.ledgers().len()) == (Kind::TwoA, 1)
            && (quorum.enclosed.is_empty() && quorum.parts.is_empty())
            && quorum.signers.0.len() <= VALIDATORS_PER_LEDGER_MAX.div_ceil(8)
            && cx.members.is_validator(from)
            && facts!(self).is_current(ballot);
        let node = self.chain.tree().get(block).filter(|node| is_plain && !node.committed && node.height() == *height);
        let Some(node) = node.filter(|_| self.deferral.may_keep(cx.now.monotonic)) else { return false };
        !self.deferral.is_overdue(facts!(self), self.reader)
            && (self.deferral.has(quorum) || urgency(&node.block, self.app, self.mempool) == Urgency::Foreign)
    }

    pub fn verify_deferred(&mut self) {
        let is_due = |at| self.cx.now.monotonic >= at || self.deferral.is_overdue(facts!(self), self.reader);
        if self.deferral.deadline().is_some_and(is_due) {
            self.deferral.take().into_iter().for_each(|(from, decision)| self.verify(from, decision));
        }
    }

    fn verify(&mut self, from: Identity, quorum: Quorum) {
        match learner!(self).verify(from, quorum) {
            Ok(cert) => {
                self.fetcher.hint(self.cx, from);
                self.learn(cert);
            }
            Err(Unused::UnknownSets) => gossiping!(self).prompt(from),
            Err(Unused::Ignored | Unused::Forged) => {}
        }
    }

    pub fn prove_locks(&mut self) {
        for ledger in self.cx.ledgers().to_vec() {
            self.chain.take_unverified(ledger).into_iter().for_each(|polka| self.on_quorum(self.cx.me, polka));
        }
    }

    pub fn learn(&mut self, cert: Verified) {
        self.schedule.want_tick();
        let (quorum, statement, signers) = (cert.quorum(), cert.statement(), cert.ledgers());
        if !self.storage.is_replaying() && rejoin::has_unlogged_vote(self.cx, self.voter, quorum) {
            rejoining!(self).on_unlogged_vote(statement);
        }
        let Some(payer) = self.quota.payer_of_quorum(quorum, signers) else { return };
        match statement.kind {
            Kind::Snapshot => return storing!(self).on_snapshot_quorum(quorum),
            Kind::Timeout => return self.follow_view(quorum, signers, payer),
            Kind::OneB | Kind::TwoA => {}
        }
        let trusted = learner!(self).trusted(statement, signers);
        if trusted.len() < signers.len() && learner!(self).shows_newer_view(statement) {
            self.follow_view(quorum, signers, payer);
        }
        let Some(cert) = cert.narrowed_to(&trusted).filter(|cert| !self.chain.knows(cert.statement(), &trusted)) else {
            return;
        };
        let is_remembered = self.chain.remember(&cert);
        if is_remembered {
            self.quota.charge_for_quorum(payer, cert.quorum());
        }
        self.follow_view(cert.quorum(), &trusted, payer);
        // One that isn't remembered is news each time, and aggregators that disagree on the route would pass it round for ever.
        if is_remembered && !self.aggregator.was_passed_on(cert.statement()) {
            self.announce(cert.quorum(), &trusted);
        }
        learner!(self).raise(cert).iter().for_each(|cert| self.apply(cert));
    }

    pub fn announce(&mut self, quorum: &Quorum, ledgers: &[LedgerId]) {
        // A leader's window may have opened.
        self.schedule.want_tick_if(self.proposer.leads_any());
        self.proposer.on_quorum(self.cx, &quorum.statement);
        if quorum.statement.kind == Kind::OneB
            && let Some(lead) = self.proposer.get(&quorum.statement.ballot)
        {
            self.mempool.on_polka(lead.lateness());
        }
        // A standby here may lead the partition that waits.
        if self.chain.tree().get(&quorum.statement.block).is_some_and(|node| node.concerns.is_urgent) {
            self.overlay.release_all(self.outbox);
        }
        gathering!(self).announce(quorum, ledgers);
    }

    pub fn apply_waiting(&mut self) {
        self.executor.sweep_anchors(self.chain.tree());
        self.chain.take_ready().iter().for_each(|cert| self.apply(cert));
        self.chain.drop_disproved(self.cx.sets(), self.cx.mine());
    }

    /// Acts on a polka or decision whose block has been executed.
    fn apply(&mut self, cert: &Verified) {
        self.chain.raise(cert);
        let Some(node) = self.chain.block_of(cert) else { return };
        let (statement, block, next_sets) = (cert.statement(), node.block.clone(), node.next_sets.clone());
        if statement.kind == Kind::TwoA {
            self.chain.confirmed_by(cert).iter().for_each(|earlier| self.apply(earlier));
            let position = self.storage.log(Record::Quorum(cert.quorum().clone()));
            self.chain.record_decision(cert, position).into_iter().for_each(|consequence| self.act_on(consequence));
            for set in next_sets.into_iter().filter(|set| cert.ledgers().contains(&set.id.ledger)) {
                self.adopt_handover(
                    self.cx.me,
                    Handover { set, header: block.header.clone(), decision: cert.quorum().clone() },
                );
            }
        } else if cert.is_complete() {
            self.chain.record_polka(cert);
            if !self.aggregator.was_passed_on(statement) {
                voting!(self).lock_in_view(cert);
            }
        } else {
            return;
        }
        for hash in self.chain.assure_by_overlap(self.cx.sets(), &statement.block) {
            if let Some(node) = self.chain.tree().get(&hash) {
                self.outbox.emit(Output::Overlap { hash, block: node.block.clone() });
            }
        }
    }

    fn act_on(&mut self, consequence: Consequence) {
        match consequence {
            Consequence::Decided { ledger, block, committed } => self.on_decided(ledger, block, committed),
            Consequence::Forked(ledger) => self.outbox.note(Note::LedgerForked(ledger)),
            Consequence::Settled { root, above } => self.quota.on_settled(&self.chain.tree().ancestry([root], above)),
        }
    }

    fn on_decided(&mut self, ledger: LedgerId, hash: Hash, committed: bool) {
        let node = self.chain.tree().get(&hash).expect("only executed blocks are decided");
        let (cx, block) = (&*self.cx, node.block.clone());
        self.mempool.on_decided(node, ledger);
        self.deferral.on_decided(node.height(), cx.now.monotonic);
        self.verdicts.on_decided(&block.header.draft);
        self.quota.on_decided(node);
        if block.entries.contains(&Entry::SnapshotRequest) && !self.quota.is_log_long() {
            self.pacemaker.on_needless_request(ledger);
        }
        if committed && !block.header.draft.is_merge() {
            self.detector.on_commit(cx);
        }
        self.app.decide(ledger, &hash);
        self.rejoin.on_decided(ledger, &block);
        let joint = committed && self.pacemaker.view(ledger).1 == 0;
        for &ledger in cx.ledgers().iter().filter(|&&other| joint || other == ledger) {
            let overdue = |since: Duration| cx.now.monotonic > since + 2 * self.detector.patience(cx);
            let starving = self.mempool.oldest_watched(ledger).is_some_and(overdue);
            self.pacemaker.on_decided(cx, ledger, &block, committed, starving);
        }
        self.outbox.emit(Output::Decided { ledger, hash, block: block.clone() });
        if committed {
            self.outbox.emit(Output::Committed { hash, block });
        }
    }

    /// Takes in a verified quorum of `ledgers`, of any kind of vote in a ballot, and enters the view that it shows.
    fn follow_view(&mut self, quorum: &Quorum, ledgers: &[LedgerId], payer: Payer) {
        let ballot = &quorum.statement.ballot;
        if !quorum.statement.is_timeout_for_term() {
            return self.enter_view((ballot.term, ballot.round), ledgers, std::slice::from_ref(quorum), payer);
        }
        self.pacemaker.on_term_quorum(self.cx, quorum.clone());
        self.enter_certified_term();
    }

    pub fn enter_certified_term(&mut self) {
        self.enter_term_of(self.cx.ledgers().into());
        if self.cx.members.is_split() || (self.cx.members.has_rivals() && self.storage.is_replaying()) {
            self.enter_term_of(self.cx.members.undisputed().collect());
        }
    }

    /// Joins a validator that is in a later term. It may have entered that on the word of a rival set, or without the
    /// word of a ledger that has rivals, and neither can be verified here.
    pub fn follow_past_rivals(&mut self, from: Identity, sides: &[SideStatus]) {
        let members = &self.cx.members;
        let is_ahead = |ledger| {
            members.sets().latest(ledger).weight_of(&from) > 0
                && sides.iter().any(|side| side.set.ledger == ledger && side.term > self.pacemaker.view(ledger).0)
        };
        if members.has_rivals() && members.undisputed().any(is_ahead) {
            self.enter_term_of(members.undisputed().collect());
        }
    }

    fn enter_term_of(&mut self, ledgers: Vec<LedgerId>) {
        if let Some((term, certificate)) = self.pacemaker.certified_term(self.cx, &ledgers) {
            self.enter_view((term, 0), &ledgers, &certificate, Payer::Joint);
        }
    }

    fn enter_view(&mut self, view: View, ledgers: &[LedgerId], certificate: &[Quorum], payer: Payer) {
        let entered = learner!(self).enter_view(view, ledgers, certificate, payer);
        if !entered.is_empty() {
            for quorum in certificate {
                self.outbox.send_certificate(self.followers.subscribers(false), quorum);
            }
            self.on_new_ballots(&entered);
        }
    }

    /// A status goes to the new leader, and it must hold only polkas that prove themselves.
    pub fn on_new_ballots(&mut self, ledgers: &[LedgerId]) {
        if self.storage.is_replaying() {
            return;
        }
        self.prove_locks();
        views!(self).on_new_ballots(ledgers);
    }

    pub fn on_handovers(&mut self, from: Identity, handovers: &[Arc<Handover>]) {
        let (before, mut may_ask) = (self.cx.sets().latest_ids(), true);
        for handover in handovers.iter().take(HANDOVERS_PER_MESSAGE_MAX) {
            if !openings::follow_lineage(self.cx, self.outbox, from, handover, &mut may_ask)
                && self.cx.members.can_afford_handover(handover)
            {
                self.take_handover(from, handover);
            }
        }
        if self.cx.sets().latest_ids() != before {
            gossiping!(self).send_status([from], true);
        }
    }

    pub fn take_handover(&mut self, from: Identity, handover: &Handover) {
        if self.adopt_handover(from, handover.clone()) && !handover.is_opening() {
            self.on_quorum(from, handover.decision.clone());
        }
    }

    /// Returns whether the handover was valid and new.
    fn adopt_handover(&mut self, from: Identity, handover: Handover) -> bool {
        let Some(changed) = views!(self).hand_over(from, handover) else { return false };
        if !changed.is_empty() {
            self.on_new_ballots(&changed);
        }
        true
    }
}
