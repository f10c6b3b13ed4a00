//! The arithmetic of [`crate::Scheme::Simulated`].

use std::cell::{Cell, RefCell};

use crate::keys::DecodedKey;
use crate::{Aggregate, Hash, Identity, Scheme, Secret, Share, Signature, VoteKey};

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

/// What has become of a vote key's signature on a digest.
#[derive(Debug)]
pub enum Signing {
    Made(VoteKey, Hash),
    /// This module's helpers have made it in the voter's name.
    Forged(VoteKey, Hash),
    /// A sum of these keys' signatures has passed a check.
    Accepted(Vec<VoteKey>, Hash),
}

thread_local!(static SIGNINGS: RefCell<Option<Vec<Signing>>> = const { RefCell::new(None) });

/// From now on this thread keeps a record for [`take_signings`].
pub fn watch_signings() {
    SIGNINGS.set(Some(Vec::new()));
}

/// Those since the last call, in order.
pub fn take_signings() -> Vec<Signing> {
    SIGNINGS.with_borrow_mut(|all| all.as_mut().map(std::mem::take)).unwrap_or_default()
}

pub(super) fn forge(scheme: Scheme, key: &Secret, digest: &Hash) -> Share {
    let (record, share) = (SIGNINGS.take(), key.share(scheme, digest));
    SIGNINGS.set(record);
    report(|| Signing::Forged(key.vote_key(), *digest));
    share
}

fn report(signing: impl FnOnce() -> Signing) {
    SIGNINGS.with_borrow_mut(|all| all.as_mut().map(|all| all.push(signing())));
}

pub(crate) fn signature(signer: &Identity, digest: &Hash) -> Signature {
    Signature(padded(checksum(&signer.0, digest)))
}

pub(crate) fn share(voter: &VoteKey, digest: &Hash) -> Share {
    WORK.with(|cell| cell.update(|work| SimulatedWork { shares: work.shares + 1, ..work }));
    report(|| Signing::Made(*voter, *digest));
    Share(padded(checksum(&voter.0, digest)))
}

pub(crate) fn sum<'a>(shares: impl Iterator<Item = &'a Share>) -> Aggregate {
    let values = shares.map(|share| u128::from_le_bytes(std::array::from_fn(|i| share.0[i])));
    Aggregate(padded(values.fold(0, u128::wrapping_add)))
}

pub(crate) fn verify(keys: &[&DecodedKey], digest: &Hash, signature: &Aggregate) -> bool {
    WORK.with(|cell| cell.update(|work| SimulatedWork { pairings: work.pairings + 1, ..work }));
    let plain = || keys.iter().filter_map(|key| if let DecodedKey::Simulated(key) = key { Some(key) } else { None });
    let sum = plain().map(|key| checksum(&key.0, digest)).fold(0, u128::wrapping_add);
    let is_right = !keys.is_empty() && signature.0 == padded(sum);
    if is_right {
        report(|| Signing::Accepted(plain().copied().collect(), *digest));
    }
    is_right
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
