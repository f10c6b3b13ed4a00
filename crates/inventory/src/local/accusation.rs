//! Evidence of double signing, as a base chain takes it.
//!
//! A vote's signature covers the charters of its partition, which the chain and its replicas may never have heard of. So the
//! evidence brings their ids. Those need no proof: a correct validator signs twice under no charters at all.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Entry, Evidence, Hash, LEDGERS_PER_PARTITION_MAX, LedgerId, Network, encode};

pub const ACCUSATION_TAG: u8 = 10;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Accusation {
    pub evidence: Arc<Evidence>,
    charters: BTreeMap<LedgerId, Hash>,
}

impl Accusation {
    /// `network` must know the evidence's partition.
    pub fn new(evidence: Arc<Evidence>, network: &Network) -> Accusation {
        let members = network.ledgers_of(evidence.partition);
        let charters = members.iter().filter_map(|&ledger| Some((ledger, network.charter_id(ledger)?))).collect();
        Accusation { evidence, charters }
    }

    pub(crate) fn without_charters(evidence: Arc<Evidence>) -> Accusation {
        Accusation { evidence, charters: BTreeMap::new() }
    }

    pub(crate) fn open(bytes: &[u8]) -> Option<Accusation> {
        let fits = |found: &Accusation| (1..=LEDGERS_PER_PARTITION_MAX).contains(&found.charters.len());
        borsh::from_slice(bytes).ok().filter(fits)
    }

    pub fn entry(&self) -> Entry {
        match self.names_charters() {
            true => Entry::Application(encode(&(ACCUSATION_TAG, self)).into()),
            false => Entry::Evidence(self.evidence.clone()),
        }
    }

    pub(crate) fn names_charters(&self) -> bool {
        !self.charters.is_empty()
    }

    /// Only the network's genesis counts.
    pub fn verify(&self, network: &Network) -> bool {
        let domain = network.domain_with(self.evidence.partition, |ledger| self.charters.get(&ledger).copied());
        self.charters.len() <= LEDGERS_PER_PARTITION_MAX && self.evidence.verify_in(network.scheme(), domain)
    }
}
