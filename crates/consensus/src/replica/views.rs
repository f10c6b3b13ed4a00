//! Tells the pacemaker how each ledger stands, and the other modules when a view has changed.

use std::time::Duration;

use chimera_types::{
    Application, Ballot, Block, CLOCK_TOLERANCE_MS, Disk, Hash, Identity, Kind, LedgerId, Quorum, Statement,
};

use super::Replica;
use crate::acceptor::Chains;
use crate::pacemaker::{Situation, View};
use crate::safety::certs::Verified;
use crate::{Message, Output, Payer, Record, Standing};

impl<A: Application, D: Disk> Replica<A, D> {
    /// Takes in a verified quorum of `ledgers`, of any kind of vote in a ballot, and enters the view that it shows.
    pub(super) fn follow_view(&mut self, quorum: &Quorum, ledgers: &[LedgerId], payer: Payer) {
        let ballot = &quorum.statement.ballot;
        if !quorum.statement.is_timeout_for_term() {
            let view = (ballot.term, ballot.round);
            return self.enter_view(view, ledgers, std::slice::from_ref(quorum), payer);
        }
        self.pacemaker.on_term_quorum(&self.cx, quorum.clone());
        self.enter_certified_term();
    }

    fn enter_certified_term(&mut self) {
        if let Some((term, certificate)) = self.pacemaker.certified_term(&self.cx) {
            let ledgers: Vec<_> = certificate.iter().map(|quorum| quorum.statement.ballot.sets[0].ledger).collect();
            self.enter_view((term, 0), &ledgers, &certificate, Payer::Joint);
        }
    }

    fn enter_view(&mut self, view: View, ledgers: &[LedgerId], certificate: &[Quorum], payer: Payer) {
        let mut entered = Vec::new();
        for &ledger in ledgers.iter().filter(|&&ledger| self.pacemaker.view(ledger) < view).collect::<Vec<_>>() {
            let (old, last_block) =
                (self.pacemaker.view(ledger), self.block_to_inherit(ledger).filter(|_| view.1 == 0));
            if !self.pacemaker.enter(&self.cx, &mut self.detector, ledger, view, certificate) {
                continue;
            }
            let side = self.side_mut(ledger);
            (side.inherited, side.proposed) = (last_block, None);
            side.offers.clear();
            certificate.iter().for_each(|quorum| self.quota.charge_for_quorum(payer, quorum));
            if old.1 > 0 && view.1 == 0 && self.replaying.is_none() {
                self.quota.on_joint_term(ledger);
            }
            entered.push(ledger);
        }
        if entered.is_empty() {
            return;
        }
        for quorum in certificate {
            self.log(Record::Quorum(quorum.clone()));
            self.outbox.send(self.followers.subscribers(false), Message::Quorum(quorum.clone()));
        }
        self.on_new_ballots(&entered);
    }

    /// The last proposal of a joint leader that worked until it stopped or handed off. A silent successor passes it on.
    fn block_to_inherit(&self, ledger: LedgerId) -> Option<Hash> {
        let (side, leader) = (&self.sides[&ledger], self.cx.members.leader(&self.ballot_of(ledger)));
        let late = self.detector.overdue_at(&self.cx, &leader).is_some_and(|at| at <= self.cx.now.monotonic);
        let stopped = late || self.pacemaker.heir(&self.cx, &self.detector, ledger).is_some();
        let last =
            side.proposed.map_or(side.inherited, |last| self.pacemaker.is_fruitful(ledger).then_some(last.block));
        last.filter(|_| stopped && self.pacemaker.view(ledger).1 == 0)
    }

    /// The view or the sets of these ledgers have changed, and so perhaps their leader.
    pub(super) fn on_new_ballots(&mut self, ledgers: &[LedgerId]) {
        if self.replaying.is_some() {
            return;
        }
        self.prove_sealed();
        let ballots: Vec<_> = self.cx.ledgers().iter().map(|&ledger| self.ballot_of(ledger)).collect();
        self.overlay.on_new_ballots(&mut self.outbox, ledgers, &ballots);
        let current: Vec<_> = ballots.into_iter().filter(|ballot| self.is_current(ballot)).collect();
        self.proposer.on_new_ballots(&self.cx, &self.overlay, current.into_iter());
        let leaders = |among: &[LedgerId]| -> Vec<_> {
            let served = among.iter().filter(|ledger| self.cx.mine().is_empty() || self.cx.mine().contains(ledger));
            served.map(|&ledger| self.cx.members.leader(&self.ballot_of(ledger))).collect()
        };
        let (watched, fresh) = (leaders(self.cx.ledgers()), leaders(ledgers));
        self.detector.watch(&self.cx, &watched, &fresh);
        if !self.cx.mine().is_empty() {
            self.send_status(fresh, false);
        }
        self.subscribe();
        self.with_mempool(|mempool, around| mempool.on_new_leaders(around, ledgers));
        self.outbox.emit(Output::Changed);
        self.next_step = self.cx.now.monotonic;
    }

    pub(super) fn on_progress(&mut self, ledger: LedgerId, block: &Block, committed: bool) {
        let joint = committed && self.pacemaker.view(ledger).1 == 0;
        for &ledger in self.cx.ledgers().iter().filter(|&&other| joint || other == ledger) {
            let overdue = |since: Duration| self.cx.now.monotonic > since + 2 * self.detector.patience(&self.cx);
            let starving = self.mempool.oldest_watched(ledger).is_some_and(overdue);
            self.pacemaker.on_decided(&self.cx, ledger, block, committed, starving);
        }
    }

    /// Whether this replica is keeping up with a ballot whose leader has just promised another block.
    pub(super) fn is_flowing(&self, ballot: &Ballot) -> bool {
        let promised = |ledger| {
            let lately = |at: Duration| self.cx.now.monotonic < at + self.patience() / 2 + self.lag(ledger);
            let proposed = self.sides[&ledger].proposed;
            self.pacemaker.promised_at(ledger).is_some_and(lately)
                && proposed.is_some_and(|mark| {
                    Some(mark.rank) == ballot.rank(ledger) && self.chain.tree().contains(&mark.block)
                })
        };
        self.is_current(ballot)
            && ballot.ledgers().all(promised)
            && self.sides.values().all(|side| side.offers.len() <= 1)
    }

    /// Whether the current ballot has something left to decide.
    pub(super) fn has_undecided(&self, ledger: LedgerId) -> bool {
        let (side, ballot) = (&self.sides[&ledger], self.ballot_of(ledger));
        let voted = self.voter.votes(ledger).voted.filter(|voted| Some(voted.rank) == ballot.rank(ledger));
        let goal = [voted, side.proposed, self.chain.polka(ledger)].iter().flatten().map(|mark| mark.height).max();
        // Entries are screened against the block executed last. An abandoned one can hide them until the next.
        let hidden = side.latest != self.chain.decided(ledger).1 && self.mempool.carries_early();
        // A leader with a slow clock, or a faulty one, would keep holds alive on a quiet partition.
        let is_overdue = |due_ms: u64| due_ms.saturating_add(CLOCK_TOLERANCE_MS) < self.cx.now.wall_ms;
        let overdue = ballot.is_joint() && self.app.due_ms().is_some_and(is_overdue);
        hidden || overdue || goal.is_some_and(|goal| ballot.ledgers().any(|ledger| self.chain.decided(ledger).0 < goal))
    }

    pub(super) fn awaits_progress(&self, ledger: LedgerId) -> bool {
        self.pacemaker.is_waiting(ledger) || self.has_undecided(ledger)
    }

    /// Whether the ledger's highest polka is on an undecided solo handover. No term can build on that.
    fn has_solo_handover_open(&self, ledger: LedgerId) -> bool {
        let best = self.chain.polka(ledger).filter(|best| best.height > self.chain.decided(ledger).0);
        best.and_then(|best| self.chain.tree().get(&best.block))
            .is_some_and(|node| node.hands_over(ledger) && node.draft().links.len() < self.cx.ledgers().len())
    }

    pub(super) fn watch_views(&mut self) {
        // The last quorum that was missing may be that of a ledger which has just turned out to have rival sets.
        if self.cx.members.has_rivals() {
            self.enter_certified_term();
        }
        for ledger in self.cx.mine().to_vec() {
            let ballot = self.ballot_of(ledger);
            let situation = Situation {
                rejoining: self.sides[&ledger].standing != Standing::Ready,
                rests: self.overlay.rests(&self.cx, &ballot),
                undecided: self.has_undecided(ledger),
                omitted_since: self.mempool.watched_since(ledger, ballot.is_joint()),
                restarted: self.sides[&ledger].standing == Standing::Ready && self.voter.is_spent(ledger, &ballot),
                lag: self.lag(ledger),
                shunned: self.is_shunned(&self.cx.members.ballot_at(ledger, (ballot.term, 0))),
                needs_solo: self.has_solo_handover_open(ledger),
                reluctance: self.quota.reluctance(ledger),
            };
            let aggregators = &self.overlay.route(ledger).aggregators;
            self.pacemaker.on_timer(&self.cx, &mut self.outbox, &mut self.detector, ledger, &situation, aggregators);
        }
    }

    /// What was on its way to a leader that is silent, or hands off, can be waiting for the next when its term begins.
    pub(super) fn watch_heirs(&mut self) {
        let heirs: Vec<_> = self
            .cx
            .ledgers()
            .iter()
            .filter_map(|&ledger| self.pacemaker.heir(&self.cx, &self.detector, ledger))
            .collect();
        if heirs.iter().any(|heir| !self.heirs.contains(heir)) {
            self.mempool.on_new_heir(&self.cx);
        }
        self.heirs = heirs;
    }

    /// When a leader's silence, or its successors', will next change what this replica thinks of it.
    pub(super) fn next_look_at(&self) -> Option<Duration> {
        let served = if self.cx.mine().is_empty() { self.cx.ledgers() } else { self.cx.mine() };
        served.iter().filter_map(|&ledger| self.pacemaker.next_look_at(&self.cx, &self.detector, ledger)).min()
    }

    /// This collector has a quorum of timeout votes. If that completes a certificate, everyone is sent it.
    pub(super) fn on_timeout_quorum(&mut self, cert: Verified) {
        let (ledger, view) = (cert.ledgers()[0], self.pacemaker.view(cert.ledgers()[0]));
        self.learn(cert);
        for quorum in self.pacemaker.certificate(ledger).iter().filter(|_| self.pacemaker.view(ledger) != view) {
            let others = self.cx.members.everyone().members().filter(|member| *member != self.cx.me);
            self.outbox.send(others, Message::Quorum(quorum.clone()));
        }
    }

    /// A timeout vote has come again, so no certificate came of it. Others may follow once they see the votes so far.
    pub(super) fn show_timeouts(&mut self, statement: &Statement) {
        if let Some(votes) = self.aggregator.timeouts_to_show(statement, self.cx.sets(), self.cx.now.monotonic) {
            self.outbox.send(self.cx.members.everyone().members(), Message::Timeouts(votes));
        }
    }

    pub(super) fn on_timeouts(&mut self, from: Identity, votes: Quorum) {
        let (statement, sets) = (&votes.statement, self.cx.sets());
        let plain = statement.kind == Kind::Wish && statement.ballot.sets.len() == 1 && votes.enclosed.is_empty();
        let Some(voters) = sets.signatories(&votes).ok().filter(|_| plain) else { return };
        let is_quorum = !voters.quorate(votes.signers.iter()).is_empty();
        let shunned =
            statement.ballot.is_joint() && self.is_shunned(&Ballot { sets: sets.latest_ids(), ..statement.ballot });
        let following = self.pacemaker.would_follow(&self.cx, &statement.ballot, is_quorum);
        if !following.is_empty() && !shunned && !voters.vouched(votes.signers.iter()).is_empty() {
            let digest = statement.digest(sets.network(), sets.partition());
            if self
                .check_signatures(from, |_| voters.signed(&votes.signers, &digest, &votes.signature).then_some(()))
                .is_none()
            {
                return;
            }
            for ledger in following {
                self.pacemaker.follow(&self.cx, &mut self.outbox, ledger, &statement.ballot, &[from]);
            }
        }
        if is_quorum {
            self.on_quorum(from, votes);
        }
    }
}
