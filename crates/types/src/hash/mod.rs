#[cfg(target_arch = "x86_64")]
mod avx512;
mod padded;

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

/// Declares a fixed-size byte string that is written as hexadecimal in text.
#[macro_export]
macro_rules! byte_string {
    ($(#[$doc:meta])* $name:ident, $len:expr) => {
        $(#[$doc])*
        #[derive(Clone, Copy, PartialEq, Eq, std::hash::Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize, serde::Deserialize)]
        pub struct $name(#[serde(with = "hex")] pub [u8; $len]);

        impl Ord for $name {
            /// By bytes. The first eight nearly always decide, without a call to `memcmp`.
            #[inline]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let head = |bytes: &[u8; $len]| u64::from_be_bytes(std::array::from_fn(|index| bytes[index]));
                head(&self.0).cmp(&head(&other.0)).then_with(|| self.0.cmp(&other.0))
            }
        }

        impl PartialOrd for $name {
            #[inline]
            fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
                Some(self.cmp(other))
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.write_str(&hex::encode(&self.0[..4]))
            }
        }

        impl std::str::FromStr for $name {
            type Err = hex::FromHexError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let mut bytes = [0; $len];
                hex::decode_to_slice(text, &mut bytes)?;
                Ok(Self(bytes))
            }
        }
    };
}

byte_string!(
    /// A 256-bit digest: SHA-256 wherever a client must recompute it, BLAKE3 for bulk data.
    Hash,
    32
);

/// The most messages that [`Hash::of_each`] hashes at once.
pub const SIDE_BY_SIDE: usize = 64;

impl Default for Hash {
    fn default() -> Hash {
        Hash::ZERO
    }
}

struct Hasher(Sha256);

impl std::io::Write for Hasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

impl Hash {
    pub const ZERO: Hash = Hash([0; 32]);

    /// SHA-256 of the borsh encoding of `(domain, value)`.
    pub fn of(domain: &str, value: &(impl BorshSerialize + ?Sized)) -> Hash {
        let mut hasher = Hasher(Sha256::new());
        (domain, value).serialize(&mut hasher).expect("hashing cannot fail");
        Hash(hasher.0.finalize().into())
    }

    /// Appends the SHA-256 of `prefix` and each message. They are hashed side by side, with the vector or hash
    /// instructions that the processor has. See journal/booking-cost.md.
    #[inline]
    pub fn of_each<'a, const PREFIX: usize>(
        prefix: &[u8; PREFIX],
        messages: impl IntoIterator<Item = &'a [u8]>,
        hashes: &mut impl Extend<Hash>,
    ) {
        let (mut messages, mut digests) = (messages.into_iter(), [Hash::ZERO; SIDE_BY_SIDE]);
        loop {
            let count = padded::hash(prefix, &mut messages, &mut digests);
            hashes.extend(digests[..count].iter().copied());
            if count < SIDE_BY_SIDE {
                return;
            }
        }
    }

    /// BLAKE3 of bytes that only replicas hash.
    pub fn of_bulk(bytes: &[u8]) -> Hash {
        Hash(blake3::hash(bytes).into())
    }
}

/// The borsh encoding of `value`.
pub fn encode(value: &(impl BorshSerialize + ?Sized)) -> Vec<u8> {
    // Growing the buffer would copy a block several times, and leave up to half of it unused.
    let mut bytes = Vec::with_capacity(borsh::object_length(value).unwrap_or(0));
    value.serialize(&mut bytes).expect("writing to memory cannot fail");
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hashing_side_by_side_agrees_with_hashing_one_by_one() {
        let bytes: Vec<u8> = (0..2_000u32).map(|at| (at * at % 251) as u8).collect();
        for (count, step) in (0..150).flat_map(|count| [0, 1, 7, 113].map(|step| (count, step))) {
            let messages = (0..count).map(|at| &bytes[at..][..(count + at * step) % 1_300]);
            let one = |message| Hash(Sha256::new().chain_update(b"pre").chain_update(message).finalize().into());
            let mut hashes = Vec::new();
            Hash::of_each(b"pre", messages.clone(), &mut hashes);
            assert_eq!(hashes, messages.map(one).collect::<Vec<_>>());
        }
    }
}
