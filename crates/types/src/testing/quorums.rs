//! Quorums with simulated signatures.

use std::borrow::Borrow;

use crate::{Committee, Hash, Quorum, Scheme, Secret, Sets, Signers, Statement};

/// The sum of the votes of those keys that are in the committee. `digest` is the statement's.
pub fn sum_of_votes(
    committee: &Committee,
    digest: &Hash,
    statement: Statement,
    keys: impl IntoIterator<Item = impl Borrow<Secret>>,
) -> Option<Quorum> {
    let (mut signers, mut shares) = (Signers::none(committee.members().len()), Vec::new());
    for key in keys {
        if let Some(seat) = committee.index_of(&key.borrow().identity()) {
            signers.insert(seat);
            shares.push(key.borrow().share(Scheme::Simulated, digest));
        }
    }
    Some(Quorum::new(statement, signers, Scheme::Simulated.aggregate(shares.iter())?))
}

/// The same for keys that must all be voters of the statement's ballot.
pub fn signed_by(sets: &Sets, statement: Statement, keys: impl IntoIterator<Item = impl Borrow<Secret>>) -> Quorum {
    let committee = sets.voters(&statement.ballot).expect("the ballot's sets are known");
    let is_voter = |key: &Secret| committee.index_of(&key.identity()).is_some();
    let keys = keys.into_iter().inspect(|key| assert!(is_voter(key.borrow()), "a key has no vote in this ballot"));
    sum_of_votes(&committee, &statement.digest(sets.network(), sets.partition()), statement, keys)
        .expect("somebody signs")
}
