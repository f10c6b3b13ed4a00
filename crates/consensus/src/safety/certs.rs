//! Sums of votes that have been checked. The chain and the voter take no others, and only this file can make one.
//!
//! So the polka of rule 3, the partial polka of rule 6 and the decision of rule 10 are all real.

use chimera_types::{Committee, LedgerId, Mac, MacKeys, Quorum, Sets, Statement};

/// Votes whose signature is right. They need not be a quorum.
#[derive(Clone)]
pub(crate) struct Signed(Quorum);

impl Signed {
    /// `voters` are those of the statement's ballot. This costs a pairing.
    pub fn check(sets: &Sets, voters: &Committee, votes: Quorum) -> Option<Signed> {
        let digest = votes.statement.digest(sets.network(), sets.partition());
        (votes.enclosed.is_empty() && voters.signed(&votes.signers, &digest, &votes.signature)).then_some(Signed(votes))
    }

    pub fn votes(&self) -> &Quorum {
        &self.0
    }

    pub fn into_votes(self) -> Quorum {
        self.0
    }

    /// `None` unless they are some ledger's quorum.
    pub fn into_quorum(self, sets: &Sets) -> Option<Verified> {
        Some(Verified { ledgers: sets.weigh(&self.0).ok()?, quorum: self.0 })
    }
}

/// A quorum whose signature is right.
#[derive(Clone)]
pub(crate) struct Verified {
    quorum: Quorum,
    ledgers: Vec<LedgerId>,
}

impl Verified {
    /// This costs a pairing.
    pub fn check(sets: &Sets, quorum: &Quorum) -> Option<Verified> {
        Some(Verified { ledgers: sets.verify(quorum).ok()?, quorum: quorum.clone() })
    }

    /// One that this replica verified before it logged it.
    pub fn from_log(sets: &Sets, quorum: Quorum) -> Option<Verified> {
        Some(Verified { ledgers: sets.weigh(&quorum).ok()?, quorum })
    }

    /// The same, counting only for some of its ledgers.
    pub fn narrowed_to(mut self, ledgers: &[LedgerId]) -> Option<Verified> {
        self.ledgers.retain(|ledger| ledgers.contains(ledger));
        Some(self).filter(|narrowed| !narrowed.ledgers.is_empty())
    }

    pub fn quorum(&self) -> &Quorum {
        &self.quorum
    }

    pub fn statement(&self) -> &Statement {
        &self.quorum.statement
    }

    /// The ledgers whose quorum it is. There is at least one.
    pub fn ledgers(&self) -> &[LedgerId] {
        &self.ledgers
    }

    /// Whether that is all of the ballot's.
    pub fn is_complete(&self) -> bool {
        self.ledgers.len() == self.statement().ballot.sets.len()
    }
}

/// A quorum of each of a ballot's ledgers whose signers did all vote, though its signature may be wrong. It is enough
/// for this replica's own 2a, and proves nothing to others.
#[derive(Clone)]
pub(crate) struct Authenticated(Quorum);

impl Authenticated {
    /// `mac` must be the sum of the signers' codes for this replica. `keys` are its keys with each of the ballot's voters.
    pub fn check(sets: &Sets, keys: &[Option<MacKeys>], polka: &Quorum, mac: Mac) -> Option<Authenticated> {
        let digest = polka.statement.digest(sets.network(), sets.partition());
        let add = |sum: Mac, seat: usize| Some(sum ^ keys.get(seat)?.as_ref()?.expect(&digest));
        Authenticated::counted(sets, polka.clone())
            .filter(|_| polka.signers.iter().try_fold(Mac::default(), add) == Some(mac))
    }

    /// Each signer's vote came to this replica over the signer's own connection, in this life or a logged one.
    pub fn counted(sets: &Sets, quorum: Quorum) -> Option<Authenticated> {
        let is_complete = |ledgers: Vec<_>| ledgers.len() == quorum.statement.ballot.sets.len();
        (quorum.enclosed.is_empty() && sets.weigh(&quorum).is_ok_and(is_complete)).then_some(Authenticated(quorum))
    }

    pub fn quorum(&self) -> &Quorum {
        &self.0
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::{Hash, Kind, Scheme};

    use super::*;
    use crate::testing::{A, B, context, joint_ballot, quorum, secret};

    fn votes(voters: impl IntoIterator<Item = u8>) -> Quorum {
        quorum(Statement { kind: Kind::OneB, ballot: joint_ballot(0), height: 1, block: Hash::ZERO }, voters)
    }

    #[test]
    fn a_quorum_counts_for_the_ledgers_that_signed_it_and_only_with_their_signatures() {
        let cx = context(0);
        let ledgers = |quorum: Quorum| Verified::check(cx.sets(), &quorum).map(|verified| verified.ledgers);
        assert_eq!([0..2, 0..6, 1..7].map(|voters| ledgers(votes(voters))), [None, Some(vec![A]), Some(vec![A, B])]);
        assert_eq!(ledgers(Quorum { signature: votes(0..7).signature, ..votes(0..8) }), None);
    }

    #[test]
    fn codes_authenticate_a_polka_whatever_its_signature_but_only_with_every_signers() {
        let cx = context(0);
        let keys = |own, peer| MacKeys::new(Scheme::Simulated, own, &peer);
        let own: Vec<_> = cx.members.everyone().members().map(|peer| keys(secret(0), peer)).collect();
        let digest = votes(0..8).statement.digest(cx.sets().network(), cx.sets().partition());
        let passes = |named: u8, coding: u8| {
            let codes = (0..coding).map(|voter| keys(secret(voter), cx.me).unwrap().make(&digest));
            let polka = Quorum { signature: votes(0..1).signature, ..votes(0..named) };
            Authenticated::check(cx.sets(), &own, &polka, codes.fold(Mac::default(), |sum, code| sum ^ code)).is_some()
        };
        assert_eq!([passes(8, 8), passes(8, 7), passes(6, 6)], [true, false, false]);
    }
}
