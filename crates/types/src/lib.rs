//! What every part of Chimera agrees on: keys, the genesis, blocks, votes, proofs and their verifier.
//!
//! Everything that is hashed or signed is encoded with borsh, behind a domain string that carries the format version.

mod agreement;
mod application;
mod block;
mod charter;
mod checkpoint;
mod committee;
mod disk;
mod effort;
mod evidence;
mod genesis;
mod handover;
mod hash;
mod keys;
mod lineages;
mod list;
mod listed_table;
mod mac;
mod manifest;
mod memo;
pub mod merkle;
mod network;
mod partition;
mod proof;
mod rules;
mod sets;
#[cfg(feature = "testing")]
pub mod testing;
pub mod trust;
mod validators;
mod verifying;
mod views;
mod vote;
mod vote_encoding;
mod workers;

pub use agreement::OneTimeKey;
pub use application::*;
pub use block::*;
pub use charter::*;
pub use checkpoint::*;
pub use committee::*;
pub use disk::*;
pub use effort::Effort;
pub use evidence::*;
pub use genesis::*;
pub use handover::*;
pub use hash::*;
pub use keys::*;
pub use lineages::*;
pub use list::*;
pub use listed_table::*;
pub use mac::*;
pub use manifest::Manifest;
pub use network::*;
pub use partition::*;
pub use proof::*;
pub use rules::*;
pub use sets::*;
pub use validators::*;
pub use verifying::*;
pub use views::*;
pub use vote::*;
pub use workers::*;

/// The number of a ledger's validator set. The genesis holds set 0.
pub type Epoch = u32;
/// A block's highest parent's height plus one. The origin of a partition has height 0.
pub type Height = u64;
