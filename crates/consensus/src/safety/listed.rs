//! The only place where a list is signed. It takes nothing but votes that the rules have allowed, and hashes each itself, so
//! a signature covers no leaf that its signer hasn't cast. `models/convoy_voting.py` shows what forks otherwise.

use chimera_types::{Hash, List, PartitionId, Scheme, Secret, Share, Statement, VoteSalt};

use super::voter::Cast;
use crate::context::Context;

/// A cast vote, with the partition in which it was cast.
pub(crate) struct Listed {
    domain: Hash,
    partition: PartitionId,
    statement: Statement,
}

impl Listed {
    pub fn new(cx: &Context, vote: Cast) -> Listed {
        let partition = cx.config.partition;
        Listed { domain: cx.config.network.domain(partition), partition, statement: vote.into_statement() }
    }
}

/// Returns the digest and its signature. The log of each partition must be synced before that leaves. (Rule 4.)
pub(crate) fn sign_list(scheme: Scheme, secret: &Secret, votes: &[(&Listed, VoteSalt)]) -> (Hash, Share) {
    let leaf = |(vote, salt): &(&Listed, VoteSalt)| vote.statement.leaf(vote.domain, vote.partition, *salt);
    let list = List::new(votes.iter().map(leaf).collect()).expect("a list has been checked before its votes are cast");
    let (first, salt) = votes[0];
    assert!(votes.iter().all(|(vote, _)| vote.statement.kind == first.statement.kind), "a leaf leaves out its kind");
    let digest = list.place(0, salt).digest(&first.statement, first.domain, first.partition);
    (digest, secret.share(scheme, &digest))
}
