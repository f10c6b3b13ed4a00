use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Hash, Kind, Network, PartitionId, Place, Scheme, Vote, VoteKey};

/// Two 1b votes by one key, in one ballot, for different blocks of the same height. No correct validator signs both.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Evidence {
    pub partition: PartitionId,
    pub offender: VoteKey,
    pub votes: [Vote; 2],
}

impl Evidence {
    /// Checks the evidence from the genesis and its partition's charters, at the cost of two pairings.
    pub fn verify(&self, network: &Network) -> bool {
        self.verify_in(network.scheme(), network.domain(self.partition))
    }

    /// The same for a given [`Network::domain`] of its partition.
    pub fn verify_in(&self, scheme: Scheme, domain: Hash) -> bool {
        let [one, other] = self.votes.each_ref().map(|vote| &vote.statement);
        (one.kind, other.kind) == (Kind::OneB, Kind::OneB)
            && (&one.ballot, one.height) == (&other.ballot, other.height)
            && one.block != other.block
            && self.votes.iter().all(|vote| vote.signed_in(&self.offender, scheme, domain, self.partition))
    }
}

impl Vote {
    /// Checks this one vote, at the cost of a pairing.
    pub fn signed_by(&self, key: &VoteKey, network: &Network, partition: PartitionId) -> bool {
        self.signed_in(key, network.scheme(), network.domain(partition), partition)
    }

    fn signed_in(&self, key: &VoteKey, scheme: Scheme, domain: Hash, partition: PartitionId) -> bool {
        let place = self.place.as_ref().unwrap_or(const { &Place::ALONE });
        if !place.is_well_formed() {
            return false;
        }
        let digest = place.digest(&self.statement, domain, partition);
        let decoded = scheme.decode(key).zip(scheme.aggregate([&self.share].into_iter()));
        decoded.is_some_and(|(key, signature)| scheme.verify(&[&key], &digest, &signature))
    }
}
