//! Verifies quorums, gives them to the chain, and tells the other modules what follows from them.

use std::sync::Arc;

use chimera_types::{
    Application, Disk, Handover, Hash, Identity, Kind, LedgerId, ProofError, Quorum, SetId, Statement,
};

use super::Replica;
use crate::acceptor::Chains;
use crate::safety::certs::Verified;
use crate::safety::chain::Consequence;
use crate::{Message, Note, Output, Record};

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn on_quorums(&mut self, from: Identity, quorums: &[Quorum]) {
        quorums.iter().for_each(|quorum| self.on_quorum(from, quorum.clone()));
    }

    pub(super) fn on_quorum(&mut self, from: Identity, mut quorum: Quorum) {
        if !self.cx.members.unwrap_enclosed(&mut quorum) {
            return self.prompt(from);
        }
        let ledgers = match self.cx.sets().weigh(&quorum) {
            Ok(ledgers) => ledgers,
            Err(ProofError::UnknownSet(_)) => return self.prompt(from),
            Err(_) => return,
        };
        if quorum.statement.kind != Kind::TwoA && !self.is_of_every_ledger(&quorum) {
            return;
        }
        let trusted = self.trusted(&quorum.statement, &ledgers);
        let shows_view = trusted.len() < ledgers.len() && self.shows_newer_view(&quorum.statement);
        let is_news = shows_view || (!trusted.is_empty() && self.is_news(&quorum.statement, &trusted));
        if !is_news || self.quota.payer_of_quorum(&quorum, &ledgers).is_none() || !self.cx.members.can_afford(&quorum) {
            return;
        }
        let Some(cert) = self.check_signatures(from, |replica| Verified::check(replica.cx.sets(), &quorum)) else {
            return self.outbox.send([from], Message::Spoiled(quorum.statement));
        };
        self.fetching.hint(from);
        self.learn(cert);
    }

    /// Whether the signers are a quorum of all the ballot's sets, even of one that has since handed over below that height.
    /// The other ledgers may still be locked on such a polka, or need such a snapshot.
    pub(super) fn is_of_every_ledger(&self, quorum: &Quorum) -> bool {
        let ballot = &quorum.statement.ballot;
        self.cx
            .sets()
            .signatories(quorum)
            .is_ok_and(|voters| voters.quorate(quorum.signers.iter()).len() == ballot.sets.len())
    }

    /// Those of a quorum's ledgers whose word on its block counts. What is in this replica's own log did at the time.
    fn trusted(&mut self, statement: &Statement, ledgers: &[LedgerId]) -> Vec<LedgerId> {
        let exempt = self.replaying.is_some() || !matches!(statement.kind, Kind::OneB | Kind::TwoA);
        let sets = statement.ballot.sets.iter().filter(|set| ledgers.contains(&set.ledger));
        let counts =
            |set: &&SetId| exempt || self.ancestry.trusts(&self.cx, self.chain.tree(), **set, &statement.block);
        sets.filter(counts).map(|set| set.ledger).collect()
    }

    /// A retired set's polka on an abandoned block may be the ticket that others have followed.
    fn shows_newer_view(&self, statement: &Statement) -> bool {
        statement.kind == Kind::OneB && self.pacemaker.is_ahead(&statement.ballot)
    }

    fn is_news(&self, statement: &Statement, ledgers: &[LedgerId]) -> bool {
        match statement.kind {
            Kind::Wish => self.pacemaker.is_news(&self.cx, &statement.ballot),
            Kind::Snapshot => !self.cx.mirrors && self.snapshots.is_news(statement),
            Kind::OneB | Kind::TwoA => self.chain.is_news(statement, ledgers),
        }
    }

    pub(super) fn learn(&mut self, cert: Verified) {
        let (quorum, signers) = (cert.quorum(), cert.ledgers());
        self.check_signers(quorum);
        let Some(payer) = self.quota.payer_of_quorum(quorum, signers) else { return };
        match quorum.statement.kind {
            Kind::Snapshot => return self.on_snapshot_quorum(quorum.clone()),
            Kind::Wish => return self.follow_view(quorum, signers, payer),
            Kind::OneB | Kind::TwoA => {}
        }
        let trusted = self.trusted(&quorum.statement, signers);
        if trusted.len() < signers.len() && self.shows_newer_view(&quorum.statement) {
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
        for &ledger in trusted.iter().filter(|&&ledger| self.chain.would_raise(cert.statement(), ledger)) {
            self.pacemaker.on_polka(&self.cx, ledger);
        }
        self.chain.raise_decision(&cert);
        if self.chain.tree().contains(&cert.statement().block) {
            return self.apply(&cert);
        }
        self.chain.raise(&cert);
        if let Some(dropped) = self.chain.keep_waiting(cert) {
            self.quota.refund_quorum(dropped.quorum(), dropped.ledgers());
        }
    }

    /// Passes a polka or decision on to subscribers and, from a hub, to its region.
    pub(super) fn announce(&mut self, quorum: &Quorum, ledgers: &[LedgerId]) {
        let statement = &quorum.statement;
        let node = self.chain.tree().get(&statement.block);
        let (followed, polka) = node.map_or((false, None), |node| (node.followed, node.joint_polka.clone()));
        let partial = ledgers.len() < statement.ballot.sets.len();
        let mut to = Vec::new();
        // Validators spend a pairing on a decision only when no later proposal will bring them one.
        if statement.kind == Kind::OneB || partial || !followed {
            for ledger in statement
                .ballot
                .ledgers()
                .filter(|&ledger| self.overlay.route(ledger).aggregators.contains(&self.cx.me))
            {
                let ballot = self.ballot_of(ledger);
                let placement = if statement.kind == Kind::OneB {
                    self.cx.members.placement(&ballot)
                } else {
                    self.cx.members.everyone()
                };
                let route = self.overlay.route(ledger);
                to = route.audience(placement, &self.cx.me);
                to.retain(|member| statement.kind != Kind::OneB || !route.lets_rest(placement, member));
            }
        }
        self.proposer.on_quorum(&self.cx, statement);
        if statement.kind == Kind::OneB {
            self.mempool.on_polka(&self.cx, &statement.block);
            self.send_sealed(quorum, &mut to);
        } else {
            to.extend(self.followers.subscribers(false));
            if let Some(polka) = polka.filter(|_| partial) {
                self.outbox.send(self.followers.subscribers(false).collect::<Vec<_>>(), Message::Quorum(polka));
            }
        }
        self.outbox.send(to, Message::Quorum(quorum.clone()));
    }

    pub(super) fn apply_waiting(&mut self) {
        let (ready, tree) = (self.chain.take_ready(), self.chain.tree());
        self.waypoints.retain(|waypoint| waypoint.height > tree.root().height() && !tree.contains(&waypoint.block));
        ready.iter().for_each(|cert| self.apply(cert));
    }

    /// Acts on a polka or decision whose block has been executed.
    fn apply(&mut self, cert: &Verified) {
        self.chain.raise(cert);
        let Some(node) = self.chain.block_of(cert) else { return };
        let (statement, block, next_sets) = (cert.statement(), node.block.clone(), node.next_sets.clone());
        if statement.kind == Kind::TwoA {
            let position = self.log(Record::Quorum(cert.quorum().clone()));
            self.chain.record_decision(cert, position).into_iter().for_each(|consequence| self.act_on(consequence));
            for set in next_sets.into_iter().filter(|set| cert.ledgers().contains(&set.id.ledger)) {
                let (header, decision) = (block.header.clone(), cert.quorum().clone());
                self.adopt_handover(&Arc::new(Handover { set, header, decision }));
            }
        } else if cert.is_complete() {
            self.chain.record_polka(cert);
            // Once a validator has reported its lock to a new leader, only that leader may ask it for a lower 2a.
            let view = (statement.ballot.term, statement.ballot.round);
            let is_current =
                |&ledger: &LedgerId| !self.cx.mine().contains(&ledger) || self.pacemaker.view(ledger) == view;
            if cert.ledgers().iter().all(is_current) && !self.aggregator.was_passed_on(statement) {
                self.lock_on(statement, Record::Quorum(cert.quorum().clone()));
            }
        } else {
            return;
        }
        for hash in self.chain.assure_by_overlap(self.cx.sets(), &statement.block) {
            self.block(&hash).cloned().into_iter().for_each(|block| self.outbox.emit(Output::Overlap { hash, block }));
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
        let block = node.block.clone();
        self.mempool.on_decided(node, ledger);
        self.verdicts.on_decided(&block.header.draft);
        self.quota.on_decided(node);
        self.app.decide(ledger, &hash);
        self.look_for_nonce(ledger, &block);
        self.on_progress(ledger, &block, committed);
        self.outbox.emit(Output::Decided { ledger, hash, block: block.clone() });
        if committed {
            self.outbox.emit(Output::Committed { hash, block });
        }
    }

    /// Moves the root up, and what lies below it into the archive.
    pub(super) fn prune(&mut self) {
        let Some((height, root)) = self.chain.due_root() else { return };
        let settled = self.chain.tree().ancestry([root], self.chain.tree().root().height());
        // Below a merge, a block may be no root for the blocks that follow.
        let frozen = settled.iter().take_while(|node| !node.draft().is_merge()).find(|node| node.frozen.is_some());
        let frozen = frozen.map(|node| node.hash);
        for node in settled.iter().rev() {
            self.archive.add_block(node.height(), node.hash, node.position);
            node.decisions.iter().for_each(|decision| self.archive.add_decision(node.height(), decision.position));
        }
        if let Some(hash) = frozen {
            self.queue_snapshot(hash);
        }
        self.quota.on_pruned(&self.chain.prune());
        self.app.prune(&root);
        self.orphans.drop_up_to(height);
        self.voter.forget_below(height);
        self.stranded.drop_up_to(height);
        for (&ledger, side) in self.sides.iter_mut().filter(|(_, side)| !self.chain.tree().contains(&side.latest)) {
            side.latest = self.chain.decided(ledger).1;
        }
    }
}
