//! Message authentication codes between two validators. They convince only their recipient, at a thousandth of the
//! cost of a pairing.

use std::ops::BitXor;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::memo::Memo;
use crate::{Hash, Identity, Scheme, Secret};

/// One sender's code on a digest, or the exclusive or of several senders' for the same recipient. Forging such a sum
/// is as hard as forging one of its parts.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mac(pub u128);

impl BitXor for Mac {
    type Output = Mac;

    fn bitxor(self, other: Mac) -> Mac {
        Mac(self.0 ^ other.0)
    }
}

/// The keys that one validator shares with one peer, for each direction.
#[derive(Clone)]
pub struct MacKeys {
    outgoing: Hash,
    incoming: Hash,
}

impl MacKeys {
    /// Agrees on keys by X25519 between the two identities, with no message. Fails if the peer's is no curve point,
    /// or one for which anybody could work the keys out.
    pub fn new(scheme: Scheme, secret: &Secret, peer: &Identity) -> Option<MacKeys> {
        // The same two meet in hundreds of partitions.
        static SHARED: Memo<(Identity, Identity), [u8; 32]> = Memo::new();
        let shared = match scheme {
            Scheme::Bls => SHARED.get_or((secret.identity(), *peer), || secret.shared_with(peer))?,
            #[cfg(feature = "testing")]
            Scheme::Simulated => [0; 32],
        };
        let key = |from: &Identity, to: &Identity| Hash::of("chimera/1/seal", &(shared, from, to));
        Some(MacKeys { outgoing: key(&secret.identity(), peer), incoming: key(peer, &secret.identity()) })
    }

    /// This validator's MAC for the peer.
    pub fn make(&self, digest: &Hash) -> Mac {
        mac(&self.outgoing, digest)
    }

    /// What the peer's MAC for this validator must be.
    pub fn expect(&self, digest: &Hash) -> Mac {
        mac(&self.incoming, digest)
    }
}

fn mac(key: &Hash, digest: &Hash) -> Mac {
    let code = blake3::keyed_hash(&key.0, &digest.0);
    Mac(u128::from_le_bytes(std::array::from_fn(|i| code.as_bytes()[i])))
}
