//! Verifies quorums, and gives the chain and the pacemaker what is new in them.

use chimera_types::{Ballot, Disk, Hash, Identity, Kind, LedgerId, ProofError, Quorum, SetId, Statement};

use crate::pacemaker::View;
use crate::quota::Payer;
use crate::safety::certs::{Authenticated, Verified};
use crate::{Message, Record};

steps! {
    Learner<D>, built by learner!;
    reads: cx, voter;
    changes: outbox, ancestry, chain, detector, offers, pacemaker, penalties, quota, storage;
}

/// Why a peer's quorum goes no further.
#[derive(Debug, PartialEq)]
pub(crate) enum Unused {
    /// It names sets that this replica doesn't know, so the two should compare statuses.
    UnknownSets,
    /// It is no news, no quorum, or not worth a pairing.
    Ignored,
    Forged,
}

impl<D: Disk> Learner<'_, D> {
    pub fn verify(&mut self, from: Identity, mut quorum: Quorum) -> Result<Verified, Unused> {
        let cx = self.cx;
        if !cx.members.unwrap_enclosed(&mut quorum) {
            return Err(Unused::UnknownSets);
        }
        if cx.members.lines().is_foreign(from, &quorum.statement) {
            return Err(Unused::Ignored);
        }
        let ledgers = cx.sets().weigh(&quorum).map_err(|error| match error {
            ProofError::UnknownSet(_) => Unused::UnknownSets,
            _ => Unused::Ignored,
        })?;
        if quorum.statement.kind != Kind::TwoA && !cx.members.is_of_every_ledger(&quorum) {
            return Err(Unused::Ignored);
        }
        let trusted = self.trusted(&quorum.statement, &ledgers);
        let shows_view = trusted.len() < ledgers.len() && self.shows_newer_view(&quorum.statement);
        let is_news = shows_view || (!trusted.is_empty() && self.is_news(&quorum.statement, &trusted));
        if !is_news || self.quota.payer_of_quorum(&quorum, &ledgers).is_none() || !cx.members.can_afford(&quorum) {
            return Err(Unused::Ignored);
        }
        self.penalties.check(cx, from, || Verified::check(cx.sets(), &quorum)).ok_or_else(|| {
            self.outbox.send([from], Message::Spoiled(quorum.statement));
            Unused::Forged
        })
    }

    /// Those of a quorum's ledgers whose word on its block counts. What is in this replica's own log did at the time.
    pub fn trusted(&mut self, statement: &Statement, ledgers: &[LedgerId]) -> Vec<LedgerId> {
        let exempt = self.storage.is_replaying() || !matches!(statement.kind, Kind::OneB | Kind::TwoA);
        let sets = statement.ballot.sets.iter().filter(|set| ledgers.contains(&set.ledger));
        let counts = |set: &&SetId| exempt || self.ancestry.trusts(self.cx, self.chain.tree(), **set, &statement.block);
        sets.filter(counts).map(|set| set.ledger).collect()
    }

    /// A retired set's polka on an abandoned block may be the certificate that others have followed.
    pub fn shows_newer_view(&self, statement: &Statement) -> bool {
        statement.kind == Kind::OneB && self.pacemaker.is_ahead(&statement.ballot)
    }

    fn is_news(&self, statement: &Statement, ledgers: &[LedgerId]) -> bool {
        match statement.kind {
            Kind::Timeout => self.pacemaker.is_news(self.cx, &statement.ballot),
            Kind::Snapshot => !self.cx.mirrors && self.storage.snapshots().is_news(statement),
            Kind::OneB | Kind::TwoA => self.chain.is_news(statement, ledgers),
        }
    }

    /// Raises the chain's highest quorums. Returns this one if its block is executed, and otherwise keeps it until then.
    pub fn raise(&mut self, cert: Verified) -> Option<Verified> {
        for &ledger in cert.ledgers().iter().filter(|&&ledger| self.chain.would_raise(cert.statement(), ledger)) {
            self.pacemaker.on_polka(self.cx, ledger);
        }
        let Statement { kind, ballot, .. } = cert.statement();
        if *kind == Kind::TwoA && !ballot.is_joint() {
            self.detector.on_solo_decision(self.cx, ballot.sets[0].ledger);
        }
        self.chain.raise_decision(&cert);
        if self.chain.tree().contains(&cert.statement().block) {
            return Some(cert);
        }
        self.chain.raise(&cert);
        if let Some(dropped) = self.chain.keep_waiting(cert) {
            self.quota.refund_quorum(dropped.quorum(), dropped.ledgers());
        }
        None
    }

    /// Takes a polka whose signers did vote, though its signature may be wrong.
    pub fn believe(&mut self, authenticated: &Authenticated) {
        let ballot = &authenticated.quorum().statement.ballot;
        for ledger in ballot.ledgers() {
            if self.chain.on_authenticated(ledger, authenticated) {
                self.pacemaker.on_polka(self.cx, ledger);
            }
            // The provable polka below the lock on this one must outlast a restart too.
            let first = self.voter.votes(ledger).lock.map(|lock| lock.rank) < ballot.rank(ledger);
            if let Some(best) = self.chain.best(ledger).filter(|_| first && self.cx.mine().contains(&ledger)) {
                self.storage.log(Record::Quorum(best.clone()));
            }
        }
    }

    /// Moves `ledgers` to a view that `certificate` shows them in, and logs it. Returns those for which it is later.
    pub fn enter_view(
        &mut self,
        view: View,
        ledgers: &[LedgerId],
        certificate: &[Quorum],
        payer: Payer,
    ) -> Vec<LedgerId> {
        let mut entered = Vec::new();
        for &ledger in ledgers.iter().filter(|&&ledger| self.pacemaker.view(ledger) < view).collect::<Vec<_>>() {
            let (old, last_block) =
                (self.pacemaker.view(ledger), self.block_to_inherit(ledger).filter(|_| view.1 == 0));
            if !self.pacemaker.enter(self.cx, self.detector, ledger, view, certificate) {
                continue;
            }
            self.offers.on_new_view(ledger, last_block);
            certificate.iter().for_each(|quorum| self.quota.charge_for_quorum(payer, quorum));
            if old.1 > 0 && view.1 == 0 && !self.storage.is_replaying() {
                self.quota.on_joint_term(ledger);
            }
            entered.push(ledger);
        }
        for quorum in certificate.iter().filter(|_| !entered.is_empty()) {
            self.storage.log(Record::Quorum(quorum.clone()));
        }
        entered
    }

    /// The last proposal of a joint leader that worked until it stopped or handed off. A silent successor passes it on.
    fn block_to_inherit(&self, ledger: LedgerId) -> Option<Hash> {
        let (cx, pacemaker) = (self.cx, &*self.pacemaker);
        let late = self.detector.overdue_at(cx, &pacemaker.leader(cx, ledger)).is_some_and(|at| at <= cx.now.monotonic);
        let stopped = late || pacemaker.heir(cx, self.detector, ledger).is_some();
        let own = self.offers.proposed(ledger).map(|last| pacemaker.is_fruitful(ledger).then_some(last.block));
        own.unwrap_or(self.offers.inherited(ledger)).filter(|_| stopped && pacemaker.view(ledger).1 == 0)
    }

    /// Joins the timeout votes that a collector shows, if they are enough. Returns them if they are a quorum.
    pub fn on_timeouts(&mut self, from: Identity, votes: Quorum) -> Option<Quorum> {
        let (cx, statement, sets) = (self.cx, &votes.statement, self.cx.sets());
        let plain = statement.kind == Kind::Timeout && statement.ballot.sets.len() == 1 && votes.enclosed.is_empty();
        let voters = sets.signatories(&votes).ok().filter(|_| plain)?;
        let is_quorum = !voters.quorate_in(&votes).is_empty();
        let shunned = statement.ballot.is_joint()
            && self.quota.shuns(cx, &Ballot { sets: sets.latest_ids(), ..statement.ballot });
        let following = self.pacemaker.would_follow(cx, &statement.ballot, is_quorum);
        if !following.is_empty() && !shunned && !voters.vouched_in(&votes).is_empty() {
            if !following.iter().all(|&ledger| self.pacemaker.has_proof(cx, ledger, &statement.ballot)) {
                self.penalties.check(cx, from, || sets.are_signed(&voters, &votes).then_some(()))?;
                following.iter().for_each(|&l| self.pacemaker.on_proof(cx, self.detector, l, &statement.ballot));
            }
            for ledger in following {
                self.pacemaker.follow(cx, self.outbox, ledger, &statement.ballot, &[from]);
            }
        }
        is_quorum.then_some(votes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rejoin::Claim;
    use crate::testing::{A, B, Modules, one_b, peer, quorum};

    #[test]
    fn a_validator_on_another_line_shows_nothing_of_that_ledger() {
        let (mut modules, []) = Modules::with_blocks(0);
        let ballot = modules.cx.members.ballot_at(A, (0, 1));
        modules.cx.members.note_line(peer(1), ballot.sets[0], Hash([1; 32]));
        let decision = quorum(Statement { kind: Kind::TwoA, ballot, ..one_b(5, Hash::ZERO) }, 0..4);
        for (from, counts) in [(peer(1), false), (peer(2), true)] {
            assert_eq!(learner!(modules).verify(from, decision.clone()).is_ok(), counts);
            let proven = Claim::Quorum(&decision).prove(&modules.cx, &modules.voter, &mut modules.penalties, from);
            assert_eq!(proven.is_some(), counts);
        }
    }

    #[test]
    fn only_a_real_polka_of_every_ledger_is_taken_and_it_waits_for_its_block() {
        let (mut modules, [block]) = Modules::with_blocks(0);
        let polka = |height, block, voters| quorum(one_b(height, block), voters);
        let mut unknown = polka(1, block, 0..8);
        unknown.statement.ballot.sets[1].epoch = 1;
        let forged = Quorum { signature: polka(1, block, 0..7).signature, ..polka(1, block, 0..8) };
        let unused = [polka(1, block, 0..5), unknown, forged].map(|q| learner!(modules).verify(peer(1), q).err());
        assert_eq!(unused, [Unused::Ignored, Unused::UnknownSets, Unused::Forged].map(Some));
        assert_eq!(modules.outbox.take_messages(), [(peer(1), Message::Spoiled(one_b(1, block)))]);

        for (polka, is_executed) in [(polka(1, block, 0..8), true), (polka(2, Hash::ZERO, 0..8), false)] {
            let cert = learner!(modules).verify(peer(1), polka).unwrap();
            assert_eq!(learner!(modules).raise(cert).is_some(), is_executed);
        }
        assert!(modules.chain.awaits_polka(A) && modules.chain.awaits_polka(B));
    }
}
