//! What a base chain keeps from the ledger's shared partitions, whose validators work for other ledgers too.
//!
//! They learn of a pool only once they may come to sell it, and of an account only once all their ledgers admit it.
//! See journal/what-partners-are-told.md.

mod accounts;
mod pools;

pub(crate) use self::accounts::{REVEAL_TAG, REVEAL_WORK, Reveal, SealKeys, Sealed, Seals};
pub(crate) use self::pools::PrivatePools;
