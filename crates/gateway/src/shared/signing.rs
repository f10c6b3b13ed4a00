//! How a gateway begins to sign batches.

use std::sync::Arc;

use chimera_ops::{Author, BatchSigner};
use chimera_types::{Hash, Network, PartitionId, Secret};

/// Its batches are unlike those of any other gateway or run with the same key. A copy of one that a block has already
/// would be dropped, and its writes never answered.
pub fn batch_signer(network: &Arc<Network>, partition: PartitionId, author: Author, secret: Secret) -> BatchSigner {
    let nonce = chimera_node::random().expect("the system has given random bytes since the start");
    BatchSigner::new(network.clone(), partition, author, secret).starting_from(Hash(nonce))
}

#[cfg(test)]
mod tests {
    use chimera_types::{Card, GENESIS_FORMAT, Genesis, Ledger, SetId, Validator, ValidatorSet};

    use super::*;

    #[test]
    fn two_gateways_with_one_key_never_sign_the_same_first_batch() {
        let key = Secret::from_seed([1; 32]);
        let validators = vec![Validator { card: Card::new("v".into(), "r".into(), "v:1".into(), &key), weight: 1 }];
        let set = ValidatorSet { id: SetId { ledger: 0, epoch: 0 }, validators, min_margin: 1, require_overlap: false };
        let hotel = Ledger { name: "hotel".into(), operator: key.identity(), accounts: [].into(), set: set.into() };
        let (ledgers, partitions, round_trips_ms) = (vec![hotel], vec![vec![0]], Default::default());
        let genesis = Genesis { format: GENESIS_FORMAT, name: "n".into(), ledgers, partitions, round_trips_ms };
        let network = Network::new(genesis).unwrap();
        let first_batch =
            || batch_signer(&network, PartitionId::listed(0), Author::Operator(0), key.clone()).seal(0, []).0;
        assert_ne!(first_batch(), first_batch());
    }
}
