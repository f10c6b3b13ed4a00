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

/// The digest of a list whose leaves have all been cast.
pub(crate) struct CastList(Hash);

impl CastList {
    pub fn new(votes: &[(&Listed, VoteSalt)]) -> CastList {
        let leaf = |(vote, salt): &(&Listed, VoteSalt)| vote.statement.leaf(vote.domain, vote.partition, *salt);
        let list = List::new(votes.iter().map(leaf).collect()).expect("a list is checked before its votes are cast");
        let (first, salt) = votes[0];
        assert!(votes.iter().all(|(it, _)| it.statement.kind == first.statement.kind), "a leaf leaves out its kind");
        CastList(list.place(0, salt).digest(&first.statement, first.domain, first.partition))
    }

    pub fn digest(&self) -> Hash {
        self.0
    }

    /// The log of each partition must be synced before this leaves. (Rule 4.)
    pub fn sign(&self, scheme: Scheme, secret: &Secret) -> Share {
        secret.share(scheme, &self.0)
    }
}
