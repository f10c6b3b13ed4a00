//! Quorums made from secret keys.

use std::borrow::Borrow;
use std::sync::Arc;

use super::signatures::forge;
use crate::{
    Aggregate, Committee, Hash, List, Part, Place, Quorum, Scheme, Secret, Sets, Signers, Statement, ValidatorSet,
    Vote, VoteSalt,
};

/// The simulated sum of the votes of those keys that are in the committee. `digest` is the statement's.
pub fn sum_of_votes(
    committee: &Committee,
    digest: &Hash,
    statement: Statement,
    keys: impl IntoIterator<Item = impl Borrow<Secret>>,
) -> Option<Quorum> {
    sum(Scheme::Simulated, committee, digest, keys)
        .map(|(signers, signature)| Quorum::new(statement, signers, signature))
}

fn sum(
    scheme: Scheme,
    committee: &Committee,
    digest: &Hash,
    keys: impl IntoIterator<Item = impl Borrow<Secret>>,
) -> Option<(Signers, Aggregate)> {
    let (mut signers, mut shares) = (Signers::none(committee.members().len()), Vec::new());
    for key in keys {
        if let Some(seat) = committee.index_of(&key.borrow().identity()) {
            signers.insert(seat);
            shares.push(forge(scheme, key.borrow(), digest));
        }
    }
    Some((signers, scheme.aggregate(shares.iter())?))
}

/// The same for keys that must all be voters of the statement's ballot.
pub fn signed_by(sets: &Sets, statement: Statement, keys: impl IntoIterator<Item = impl Borrow<Secret>>) -> Quorum {
    let committee = sets.voters(&statement.ballot).expect("the ballot's sets are known");
    let is_voter = |key: &Secret| committee.index_of(&key.identity()).is_some();
    let keys = keys.into_iter().inspect(|key| assert!(is_voter(key.borrow()), "a key has no vote in this ballot"));
    sum_of_votes(&committee, &statement.digest(sets.network(), sets.partition()), statement, keys)
        .expect("somebody signs")
}

/// The place of a statement in a list of `count` leaves. The others are made up from `seed`.
pub fn place_among(sets: &Sets, statement: &Statement, count: usize, seed: u64) -> Place {
    let mut leaves = Vec::from_iter((0..count as u64).map(|index| Hash::of("a leaf", &(seed, index))));
    let (index, salt) = (seed as usize % count, VoteSalt(*leaves[0].0.first_chunk().expect("a hash is longer")));
    leaves[index] = statement.leaf(sets.network().domain(sets.partition()), sets.partition(), salt);
    List::new(leaves).expect("a list can be that long").place(index, salt)
}

/// One key's vote at this place in a list.
pub fn vote_at(sets: &Sets, statement: Statement, place: Place, key: &Secret) -> Vote {
    let digest = place.digest(&statement, sets.network().domain(sets.partition()), sets.partition());
    Vote::listed(statement, forge(sets.network().scheme(), key, &digest), place)
}

/// The part that those keys make which are in the set, if any is.
pub fn part_of(
    sets: &Sets,
    set: &Arc<ValidatorSet>,
    statement: &Statement,
    place: Place,
    keys: impl IntoIterator<Item = impl Borrow<Secret>>,
) -> Option<Part> {
    let (scheme, partition) = (sets.network().scheme(), sets.partition());
    let digest = place.digest(statement, sets.network().domain(partition), partition);
    let (signers, signature) = sum(scheme, &Committee::new(scheme, vec![set.clone()]), &digest, keys)?;
    (!signers.is_empty()).then_some(Part { ledger: set.id.ledger, place, signers, signature })
}

/// A quorum with a part for each of the ballot's sets that any of the keys is in. Each set has its own list of `count`.
pub fn listed_by(
    sets: &Sets,
    statement: Statement,
    count: usize,
    keys: impl IntoIterator<Item = impl Borrow<Secret>>,
) -> Quorum {
    let (keys, voters) = (Vec::from_iter(keys), sets.voters_on(&statement).expect("the ballot's sets are known"));
    let part = |set: &Arc<ValidatorSet>| {
        let place = place_among(sets, &statement, count, set.id.ledger.into());
        part_of(sets, set, &statement, place, keys.iter().map(Borrow::borrow))
    };
    let parts = voters.sets().iter().filter_map(part).collect();
    Quorum::of_parts(statement, parts)
}
