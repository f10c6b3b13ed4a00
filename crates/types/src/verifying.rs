//! Checks the signatures of quorums, many at once.
//!
//! All partitions of a convoy have the same few signatures, one for each ledger's list. Each distinct one is checked once,
//! and all of them in one product of pairings.

use std::collections::BTreeMap;

use crate::keys::Claim;
use crate::{Aggregate, Committee, Hash, LedgerId, PartitionId, ProofError, Quorum, Scheme, Sets, Signers, Sum};

impl Committee {
    /// Whether each of the signatures in `votes` is right, whatever they weigh. This costs a pairing, and about half
    /// of one for each further part.
    pub fn has_signed(&self, votes: &Quorum, domain: Hash, partition: PartitionId) -> bool {
        let claims = |sums: Vec<Sum>| sums.iter().map(|sum| self.claim(sum)).collect::<Option<Vec<_>>>();
        self.sums(votes, domain, partition).and_then(claims).is_some_and(|claims| self.scheme().verify_all(&claims))
    }
}

/// That exactly these members of a committee have signed a digest.
pub struct Claimed<'a> {
    pub committee: &'a Committee,
    pub digest: Hash,
    pub signers: &'a Signers,
    pub signature: Aggregate,
}

/// Whether each is true. They are checked together, and one by one only if that fails.
pub fn verify_each(claimed: &[Claimed]) -> Vec<bool> {
    let mut distinct = Distinct::default();
    let add = |it: &Claimed<'_>| it.committee.sum(it.signers, it.digest, it.signature);
    let places = Vec::from_iter(claimed.iter().map(|it| distinct.add(it.committee, &add(it)?)));
    let is_right = claimed.first().map(|it| distinct.verify(it.committee.scheme())).unwrap_or_default();
    places.into_iter().map(|place| place.is_some_and(|place| is_right[place])).collect()
}

/// What [`Sets::verify`] says of each quorum, in order. They may be of any partitions of one network.
///
/// If any signature is wrong, each distinct one is then checked by itself, so a forgery takes no other quorum with it.
pub fn verify_together<'a>(
    quorums: impl IntoIterator<Item = (&'a Sets, &'a Quorum)>,
) -> Vec<Result<Vec<LedgerId>, ProofError>> {
    let quorums = Vec::from_iter(quorums);
    let weighed = Vec::from_iter(quorums.iter().map(|(sets, quorum)| sets.weigh_with_voters(quorum)));
    let mut distinct = Distinct::default();
    let needs = Vec::from_iter(quorums.iter().zip(&weighed).map(|((sets, quorum), weighed)| {
        let (voters, _) = weighed.as_ref().ok()?;
        let sums = voters.sums(quorum, sets.network().domain(sets.partition()), sets.partition())?;
        sums.iter().map(|sum| distinct.add(voters, sum)).collect::<Option<Vec<_>>>()
    }));
    let Some(scheme) = quorums.first().map(|(sets, _)| sets.network().scheme()) else { return Vec::new() };
    let is_right = distinct.verify(scheme);
    let judge = |at: usize| {
        let ((sets, quorum), (_, ledgers)) = (quorums[at], weighed[at].clone()?);
        let is_signed = needs[at].as_ref().is_some_and(|needs| needs.iter().all(|&claim| is_right[claim]));
        if is_signed && sets.encloses_sound_cards(quorum) { Ok(ledgers) } else { Err(ProofError::BadSignature) }
    };
    (0..quorums.len()).map(judge).collect()
}

#[derive(Default)]
struct Distinct<'a> {
    claims: Vec<Claim<'a>>,
    /// The places in `claims`, by digest and signature.
    known: BTreeMap<(Hash, Aggregate), Vec<usize>>,
}

impl<'a> Distinct<'a> {
    fn verify(&self, scheme: Scheme) -> Vec<bool> {
        let are_all_right = self.claims.len() > 1 && scheme.verify_all(&self.claims);
        self.claims.chunks(1).map(|claim| are_all_right || scheme.verify_all(claim)).collect()
    }

    /// Returns the claim's place. Two are the same only with the same keys, whatever their sets are called.
    fn add(&mut self, voters: &'a Committee, sum: &Sum) -> Option<usize> {
        let claim = voters.claim(sum)?;
        let alike = self.known.entry((claim.digest, claim.signature)).or_default();
        if let Some(&at) = alike.iter().find(|&&at| self.claims[at].keys == claim.keys) {
            return Some(at);
        }
        alike.push(self.claims.len());
        self.claims.push(claim);
        alike.last().copied()
    }
}
