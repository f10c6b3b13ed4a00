//! What unit tests share.

use std::sync::Arc;

use chimera_types::{Card, Genesis, Ledger, LedgerId, Network, Secret, SetId, Validator, ValidatorSet};

/// Of the ledgers `air` and `hotel`.
pub fn network(partitions: &[&[LedgerId]]) -> Arc<Network> {
    let secret = Secret::from_seed([1; 32]);
    let ledger = |(name, ledger): (&str, LedgerId)| {
        let validators = vec![Validator { card: Card::new("v".into(), "r".into(), "v:1".into(), &secret), weight: 1 }];
        let set = ValidatorSet { id: SetId { ledger, epoch: 0 }, validators, min_margin: 1, require_overlap: false };
        Ledger { name: name.into(), operator: secret.identity(), accounts: Default::default(), set: set.into() }
    };
    let genesis = Genesis {
        format: chimera_types::GENESIS_FORMAT,
        name: "growing".into(),
        ledgers: [("air", 0), ("hotel", 1)].map(ledger).into(),
        partitions: partitions.iter().map(|ledgers| ledgers.to_vec()).collect(),
        round_trips_ms: Default::default(),
    };
    Network::new(genesis).unwrap()
}
