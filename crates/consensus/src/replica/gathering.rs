//! Counts others' votes, and passes on the quorums that they make.
//!
//! A hub knows from its connections who has voted, so for an ordinary block it passes on the sum of the signatures
//! without a pairing. Validators believe a polka for its seals and followers verify a decision themselves. The hub
//! *audits* a sum, which finds any voter with a bad signature, when a receiver says that it is spoiled.

use chimera_types::{Application, Disk, Hash, Identity, Kind, Seal, Statement, Vote};

use super::Replica;
use crate::Output;
use crate::safety::certs::Authenticated;

/// Good seals can hide a bad signature, so a hub audits one in this many polkas, chosen in secret.
const POLKAS_PER_AUDIT: u8 = 32;

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn on_vote(&mut self, from: Identity, vote: Vote, seals: Vec<Seal>) {
        let statement = &vote.statement;
        if statement.ballot.sets.len() > self.cx.ledgers().len() {
            return;
        }
        if statement.ballot.sets.iter().any(|&set| self.cx.sets().get(set).is_none()) {
            return self.prompt(from);
        }
        if statement.kind == Kind::Wish && !self.pacemaker.is_ahead(&statement.ballot) {
            return self.inform(from);
        }
        if statement.kind == Kind::OneB
            && !self.peers.get(&from).is_some_and(|peer| peer.caught)
            && let Some(evidence) = self.aggregator.double_vote(&from, &vote, self.cx.sets())
            && self
                .check_signatures(from, |replica| evidence.verify(&replica.cx.config.network).then_some(()))
                .is_some()
        {
            self.peers.entry(from).or_default().caught = true;
            self.outbox.emit(Output::Evidence(evidence.into()));
        }
        let seals =
            Some(seals).filter(|seals| !seals.is_empty() && Some(seals.len()) == self.seals_expected(statement));
        let repeated = statement.kind == Kind::Wish && self.aggregator.has_vote(&from, statement);
        if self.aggregator.add(from, &vote, seals, self.cx.sets(), self.cx.now.monotonic) {
            self.on_complete(from, statement);
        } else if statement.kind == Kind::OneB && self.proposer.leads(&statement.ballot) {
            self.relay_partial_polka(statement);
        }
        if repeated && self.pacemaker.is_ahead(&statement.ballot) {
            self.show_timeouts(statement);
        }
        if matches!(statement.kind, Kind::OneB | Kind::TwoA) {
            self.proposer.on_vote(&self.cx, &from, statement);
            // A log may lack the last 1b votes of a ballot, so a 2a is the better sign of an old disk.
            let last = &mut self.peers.entry(from).or_default().last_vote;
            let is_better =
                |last: &Vote| (last.statement.kind, &last.statement.ballot) == (Kind::TwoA, &statement.ballot);
            if statement.kind == Kind::TwoA || !last.as_ref().is_some_and(is_better) {
                *last = Some(vote);
            }
        }
    }

    /// A statement has the votes of a quorum of each of its ledgers.
    fn on_complete(&mut self, last_voter: Identity, statement: &Statement) {
        let followed = || self.chain.tree().get(&statement.block).is_some_and(|node| node.followed);
        if self.may_skip_pairing(statement)
            && followed()
            && let Some(quorum) = self.aggregator.pass_on(statement, self.cx.sets())
        {
            return self.pass_on(quorum);
        }
        if statement.kind == Kind::Wish && !self.pacemaker.is_news(&self.cx, &statement.ballot) {
            return;
        }
        let Some(cert) = self.aggregator.audit(statement, self.cx.sets()) else { return };
        if statement.kind == Kind::Wish {
            return self.on_timeout_quorum(cert);
        }
        self.fetching.hint(last_voter);
        self.learn(cert);
    }

    fn pass_on(&mut self, sum: Authenticated) {
        let (statement, now) = (sum.quorum().statement.clone(), self.cx.now.monotonic);
        self.announce(sum.quorum(), &statement.ballot.ledgers().collect::<Vec<_>>());
        let audits = if statement.kind == Kind::OneB {
            self.believe(&sum);
            Hash::of("chimera/1/audit", &(self.cx.config.nonce, statement.height)).0[0].is_multiple_of(POLKAS_PER_AUDIT)
        } else {
            // Others learn of decisions from later proposals.
            self.proposer.leads(&statement.ballot) || self.reads.is_recent(now)
        };
        if audits {
            self.aggregator.audit_at(&statement, now);
        }
    }

    pub(super) fn on_spoiled(&mut self, statement: &Statement) {
        if self.aggregator.was_passed_on(statement) {
            self.aggregator.audit_at(statement, self.cx.now.monotonic);
        }
    }

    /// Audits the sums that were asked for, and the decisions of ledgers that have waited long enough for their partners.
    pub(super) fn audit_due(&mut self) {
        for statement in self.aggregator.take_due(self.cx.now.monotonic) {
            let Some(cert) = self.aggregator.audit(&statement, self.cx.sets()) else { continue };
            // Overlap assurance needs the joint polka too.
            if !cert.is_complete()
                && let Some(polka) = self.aggregator.audit(&Statement { kind: Kind::OneB, ..statement }, self.cx.sets())
            {
                self.learn(polka);
            }
            self.learn(cert);
        }
    }
}
