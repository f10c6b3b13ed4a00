//! What is left of the rules of retired pools, until they are pruned.
//!
//! Nothing can be sold there, but a replacement can still keep a part of a leg that has them.

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::PoolRules;

use crate::storage::Tree;

/// About what a pool's entry takes, with as many keys as it can have.
const ENTRY_BYTES: u64 = 256;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct LastTerms(Tree<u32, PoolRules>);

impl LastTerms {
    pub fn note(&mut self, pool: u32, PoolRules { min_pools, min_nights, offer_keys, .. }: PoolRules) {
        let terms = PoolRules { min_pools, min_nights, offer_keys, ..PoolRules::default() };
        if terms != PoolRules::default() {
            self.0.insert_mut(pool, terms);
        }
    }

    pub fn get(&self, pool: u32) -> Option<&PoolRules> {
        self.0.get(&pool)
    }

    pub fn forget(&mut self, pool: u32) {
        self.0.remove_mut(&pool);
    }

    pub fn bytes(&self) -> u64 {
        self.0.size() as u64 * ENTRY_BYTES
    }
}
