//! What a base chain has kept from the ledger's shared partitions, and what they hold of it sealed.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use chimera_types::Hash;

use crate::storage::Tree;

/// Any account fits, so the length shows nothing.
pub const SEALED_BYTES: usize = 384;

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
pub struct Sealed {
    /// See [`id_of`].
    pub id: Hash,
    pub tags: Vec<Hash>,
    pub nonce: Hash,
    pub ciphertext: Bytes,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Seals {
    /// On a base chain, by account. Those of the genesis have none, and nor do those that older rules made known.
    /// Elsewhere, those that have opened a seal under rules 3.
    pub keys: Tree<String, Hash>,
    /// Elsewhere, by id: the latest of each account that is still unknown, and the keys of the others.
    pub closed: Tree<Hash, Sealed>,
    pub revealed: Tree<Hash, Hash>,
}

pub fn id_of(key: &Hash) -> Hash {
    Hash::of("chimera/2/seal-id", key)
}

/// Encrypts or decrypts, with a keyed hash of a counter as the key stream. It proves nothing of who wrote it.
pub fn cipher(key: &Hash, nonce: &Hash, text: &[u8]) -> Vec<u8> {
    let stream = (0u8..).flat_map(|counter| Hash::of("chimera/2/seal-stream", &(key, nonce, counter)).0);
    stream
        .zip(text.iter().chain(std::iter::repeat(&0)))
        .take(SEALED_BYTES)
        .map(|(stream, byte)| stream ^ byte)
        .collect()
}

/// A bitmap by pool number. Only a base chain has any. Rules 4 add none, and list [holders](super::holders) instead.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct PrivatePools(Tree<u32, u128>);

impl PrivatePools {
    pub fn contains(&self, pool: u32) -> bool {
        self.word(pool) >> (pool % u128::BITS) & 1 == 1
    }

    pub fn set(&mut self, pool: u32, is_private: bool) {
        if self.contains(pool) != is_private {
            match self.word(pool) ^ 1 << (pool % u128::BITS) {
                0 => drop(self.0.remove_mut(&(pool / u128::BITS))),
                word => self.0.insert_mut(pool / u128::BITS, word),
            }
        }
    }

    fn word(&self, pool: u32) -> u128 {
        self.0.get(&(pool / u128::BITS)).copied().unwrap_or(0)
    }
}
