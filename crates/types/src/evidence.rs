use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Kind, Network, PartitionId, Vote, VoteKey};

/// Two 1b votes by one key, in one ballot, for different blocks of the same height. No correct validator signs both.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Evidence {
    pub partition: PartitionId,
    pub offender: VoteKey,
    pub votes: [Vote; 2],
}

impl Evidence {
    /// Checks the evidence from the genesis alone, at the cost of two pairings.
    pub fn verify(&self, network: &Network) -> bool {
        let [one, other] = self.votes.each_ref().map(|vote| &vote.statement);
        (one.kind, other.kind) == (Kind::OneB, Kind::OneB)
            && (&one.ballot, one.height) == (&other.ballot, other.height)
            && one.block != other.block
            && self.votes.iter().all(|vote| vote.signed_by(&self.offender, network, self.partition))
    }
}

impl Vote {
    /// Checks this one vote, at the cost of a pairing.
    pub fn signed_by(&self, key: &VoteKey, network: &Network, partition: PartitionId) -> bool {
        let (scheme, digest) = (network.scheme(), self.statement.digest(network, partition));
        let decoded = scheme.decode(key).zip(scheme.aggregate([&self.share].into_iter()));
        decoded.is_some_and(|(key, signature)| scheme.verify(&[&key], &digest, &signature))
    }
}
