//! Secrets that two parties share by X25519, with no message. An identity is an Ed25519 key, and so serves for that too.

use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::montgomery::MontgomeryPoint;
use sha2::{Digest, Sha512};

use crate::{Hash, Identity, Secret};

/// An Ed25519 key's scalar is the first half of the SHA-512 of its seed, clamped.
fn scalar_of(secret: &Secret) -> [u8; 32] {
    let expanded = Sha512::digest(secret.seed());
    std::array::from_fn(|at| expanded[at])
}

/// `None` if the peer's key is no curve point, or one for which anybody could work the secret out.
fn agree(scalar: [u8; 32], peer: &Identity) -> Option<[u8; 32]> {
    let point = CompressedEdwardsY(peer.0).decompress().filter(|point| !point.is_small_order())?;
    Some(point.to_montgomery().mul_clamped(scalar).to_bytes())
}

/// A key for writing to others once. Those who see its public half can't tell for whom it was used.
pub struct OneTimeKey(pub Hash);

impl OneTimeKey {
    pub fn public(&self) -> [u8; 32] {
        MontgomeryPoint::mul_base_clamped(self.0.0).to_bytes()
    }

    pub fn shared_with(&self, reader: &Identity) -> Option<[u8; 32]> {
        agree(self.0.0, reader)
    }
}

impl Secret {
    pub(crate) fn shared_with(&self, peer: &Identity) -> Option<[u8; 32]> {
        agree(scalar_of(self), peer)
    }

    /// What a [`OneTimeKey`] with this public half shares with this identity.
    pub fn shared_once(&self, public: [u8; 32]) -> [u8; 32] {
        MontgomeryPoint(public).mul_clamped(scalar_of(self)).to_bytes()
    }
}
