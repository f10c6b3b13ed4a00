//! The arithmetic of [`crate::Scheme::Simulated`].

use std::cell::Cell;

use crate::keys::DecodedKey;
use crate::{Aggregate, Hash, Identity, Share, Signature, VoteKey};

/// The costly operations that the scheme has stood in for, so that a simulation can charge their time.
#[derive(Debug, Clone, Copy, Default)]
pub struct SimulatedWork {
    pub shares: u64,
    pub pairings: u64,
}

thread_local!(static WORK: Cell<SimulatedWork> = Cell::default());

/// What this thread has done since it last asked.
pub fn take_simulated_work() -> SimulatedWork {
    WORK.take()
}

pub(crate) fn signature(signer: &Identity, digest: &Hash) -> Signature {
    Signature(padded(checksum(&signer.0, digest)))
}

pub(crate) fn share(voter: &VoteKey, digest: &Hash) -> Share {
    WORK.with(|cell| cell.update(|work| SimulatedWork { shares: work.shares + 1, ..work }));
    Share(padded(checksum(&voter.0, digest)))
}

pub(crate) fn sum<'a>(shares: impl Iterator<Item = &'a Share>) -> Aggregate {
    let values = shares.map(|share| u128::from_le_bytes(std::array::from_fn(|i| share.0[i])));
    Aggregate(padded(values.fold(0, u128::wrapping_add)))
}

pub(crate) fn verify(keys: &[&DecodedKey], digest: &Hash, signature: &Aggregate) -> bool {
    WORK.with(|cell| cell.update(|work| SimulatedWork { pairings: work.pairings + 1, ..work }));
    let value = |key: &&DecodedKey| if let DecodedKey::Simulated(key) = key { checksum(&key.0, digest) } else { 0 };
    !keys.is_empty() && signature.0 == padded(keys.iter().map(value).fold(0, u128::wrapping_add))
}

fn checksum(key: &[u8], digest: &Hash) -> u128 {
    let hash = Hash::of("simulated", &(&key[..16], digest));
    u128::from_le_bytes(std::array::from_fn(|i| hash.0[i]))
}

fn padded<const N: usize>(value: u128) -> [u8; N] {
    let mut bytes = [0; N];
    bytes[..16].copy_from_slice(&value.to_le_bytes());
    bytes
}
