//! Sums of votes that have been checked. The chain and the voter take no others, and only this file can make one.
//!
//! So the polka of rule 3, the partial polka of rule 6 and the decision of rule 10 are all real.

use std::sync::Arc;

use chimera_types::{
    Aggregate, Claimed, Committee, Hash, Identity, LedgerId, Mac, MacKeys, Quorum, Sets, Signers, Statement,
    ValidatorSet, verify_each,
};

/// Votes whose signature is right. They need not be a quorum.
#[derive(Clone)]
pub(crate) struct Signed(Quorum);

impl Signed {
    /// `voters` are those of the statement's ballot. This costs a pairing.
    pub fn check(sets: &Sets, voters: &Committee, votes: Quorum) -> Option<Signed> {
        (votes.enclosed.is_empty() && sets.are_signed(voters, &votes)).then_some(Signed(votes))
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

    /// Each of its parts must have been paired already.
    pub fn of_parts(sets: &Sets, quorum: Quorum, attested: &[&Attested]) -> Option<Verified> {
        Some(Verified {
            ledgers: sets.weigh(&quorum).ok().filter(|_| are_attested(sets, &quorum, attested, true))?,
            quorum,
        })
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
    /// `macs` must have, for each of the polka's signatures, the sum of its signers' codes for this replica. In one sum of all
    /// parts, the codes of a signer of two would cancel. `keys` are this replica's with each of the ballot's voters.
    pub fn check(sets: &Sets, keys: &[Option<MacKeys>], polka: &Quorum, macs: &[Mac]) -> Option<Authenticated> {
        let counted = Authenticated::counted(sets, polka.clone())?;
        let sums =
            sets.signatories(polka).ok()?.sums(polka, sets.network().domain(sets.partition()), sets.partition())?;
        let expected = sums.iter().map(|sum| {
            let add = |mac: Mac, &seat: &usize| Some(mac ^ keys.get(seat)?.as_ref()?.expect(&sum.digest));
            sum.seats.iter().try_fold(Mac::default(), add)
        });
        expected.eq(macs.iter().copied().map(Some)).then_some(counted)
    }

    /// Each of its parts must have been attested already.
    pub fn of_parts(sets: &Sets, polka: Quorum, attested: &[&Attested]) -> Option<Authenticated> {
        Authenticated::counted(sets, polka).filter(|polka| are_attested(sets, &polka.0, attested, false))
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

/// That some validators of one set have signed a list. It is found out once, for all the partitions on that list.
pub(crate) struct Attested {
    set: Arc<ValidatorSet>,
    digest: Hash,
    signers: Signers,
    /// If that was verified, and not only the signers' codes.
    signature: Option<Aggregate>,
}

impl Attested {
    fn of(claim: &Claimed, signature: Option<Aggregate>) -> Option<Attested> {
        let [set] = claim.committee.sets() else { return None };
        Some(Attested { set: set.clone(), digest: claim.digest, signers: claim.signers.clone(), signature })
    }

    /// `mac` must be the sum of the signers' codes for this validator.
    pub fn by_codes(claim: Claimed, mac: Mac, mut keys: impl FnMut(&Identity) -> Option<MacKeys>) -> Option<Attested> {
        let members = claim.committee.members();
        let add = |sum: Mac, seat: usize| Some(sum ^ keys(&members.get(seat)?.card.identity)?.expect(&claim.digest));
        Attested::of(&claim, None).filter(|_| claim.signers.iter().try_fold(Mac::default(), add) == Some(mac))
    }

    pub fn by_pairing(claims: &[Claimed]) -> Vec<Option<Attested>> {
        let attest =
            |(claim, is_right): (&Claimed, bool)| Attested::of(claim, Some(claim.signature)).filter(|_| is_right);
        claims.iter().zip(verify_each(claims)).map(attest).collect()
    }
}

/// Whether each part leads from this partition's own statement to a list that these very validators have signed.
fn are_attested(sets: &Sets, quorum: &Quorum, attested: &[&Attested], needs_signatures: bool) -> bool {
    let (statement, partition) = (&quorum.statement, sets.partition());
    let domain = sets.network().domain(partition);
    !quorum.parts.is_empty()
        && quorum.enclosed.is_empty()
        && quorum.parts.iter().all(|part| {
            let id = statement.ballot.sets.iter().find(|id| id.ledger == part.ledger);
            let (own, digest) = (id.and_then(|&id| sets.get(id)), part.place.digest(statement, domain, partition));
            attested.iter().any(|it| {
                (it.digest, &it.signers, Some(&it.set)) == (digest, &part.signers, own.as_ref())
                    && (!needs_signatures || it.signature == Some(part.signature))
            })
        })
}

#[cfg(test)]
mod tests {
    use chimera_types::testing::listed_by;
    use chimera_types::{Hash, Kind, Part, Scheme};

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
            Authenticated::check(cx.sets(), &own, &polka, &[codes.fold(Mac::default(), |sum, code| sum ^ code)])
                .is_some()
        };
        assert_eq!([passes(8, 8), passes(8, 7), passes(6, 6)], [true, false, false]);
    }

    #[test]
    fn each_part_of_a_polka_needs_its_own_signers_codes() {
        let (cx, statement) = (context(0), votes(0..1).statement);
        let (sets, partition) = (cx.sets(), cx.config.partition);
        let keys = |own, peer| MacKeys::new(Scheme::Simulated, own, &peer);
        let own: Vec<_> = cx.members.everyone().members().map(|peer| keys(secret(0), peer)).collect();
        let polka = listed_by(sets, statement.clone(), 3, (0..8).map(secret));
        let sum = |part: &Part| {
            let digest = part.place.digest(&statement, sets.network().domain(partition), partition);
            let voters = (0..8).map(secret).filter(|it| sets.latest(part.ledger).weight_of(&it.identity()) > 0);
            voters.fold(Mac::default(), |sum, voter| sum ^ keys(voter, cx.me).unwrap().make(&digest))
        };
        let ([a, b], none) = ([0, 1].map(|at| sum(&polka.parts[at])), Mac::default());
        let passes = |polka, macs: &[Mac]| Authenticated::check(sets, &own, polka, macs).is_some();
        assert!(passes(&polka, &[a, b]));
        assert!(![&[none][..], &[a], &[a ^ b], &[a, none], &[b, a]].iter().any(|macs| passes(&polka, macs)));
        assert!(!passes(&Quorum::of_parts(statement.clone(), polka.parts[..1].to_vec()), &[a]));
    }
}
