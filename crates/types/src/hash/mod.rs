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
            /// By bytes. The first eight nearly always decide, or the two are equal, and neither case calls `memcmp`.
            #[inline(always)]
            fn cmp(&self, other: &Self) -> std::cmp::Ordering {
                let head = |bytes: &[u8; $len]| bytes.first_chunk().copied().map(u64::from_be_bytes);
                match head(&self.0).cmp(&head(&other.0)) {
                    std::cmp::Ordering::Equal if self != other => self.0.cmp(&other.0),
                    order => order,
                }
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
                let mut digits = [0; 2 * $len];
                hex::encode_to_slice(self.0, &mut digits).map_err(|_| std::fmt::Error)?;
                f.write_str(std::str::from_utf8(&digits).map_err(|_| std::fmt::Error)?)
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

/// Borsh writes a field at a time. Gathered here, each is a copy of a known size, and not a call into SHA-256.
struct Hasher {
    sha: Sha256,
    gathered: [u8; 256],
    length: usize,
}

impl Hasher {
    #[inline(never)]
    fn spill(&mut self, more: &[u8]) {
        self.sha.update(&self.gathered[..std::mem::take(&mut self.length)]);
        self.sha.update(more);
    }

    fn finish(mut self) -> Hash {
        self.sha.update(&self.gathered[..self.length]);
        Hash(self.sha.finalize().into())
    }
}

impl std::io::Write for Hasher {
    #[inline]
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.write_all(bytes).map(|()| bytes.len())
    }

    #[inline]
    fn write_all(&mut self, bytes: &[u8]) -> std::io::Result<()> {
        match self.gathered.get_mut(self.length..self.length + bytes.len()) {
            Some(space) => {
                space.copy_from_slice(bytes);
                self.length += bytes.len();
            }
            None => self.spill(bytes),
        }
        Ok(())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

impl Hash {
    pub const ZERO: Hash = Hash([0; 32]);

    /// SHA-256 of the borsh encoding of `(domain, value)`.
    pub fn of(domain: &str, value: &(impl BorshSerialize + ?Sized)) -> Hash {
        let mut hasher = Hasher { sha: Sha256::new(), gathered: [0; _], length: 0 };
        (domain, value).serialize(&mut hasher).expect("hashing cannot fail");
        hasher.finish()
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
    fn a_value_is_hashed_as_its_encoding_wherever_its_fields_end() {
        for (first, second) in (0..600).flat_map(|first| [0, 1, 255, 256, 257].map(|second| (first, second))) {
            let value = (vec![1u8; first], 7u64, vec![2u8; second], Hash([3; 32]));
            assert_eq!(Hash::of("test", &value).0[..], Sha256::digest(encode(&("test", &value)))[..]);
        }
    }

    #[test]
    fn byte_strings_sort_by_their_bytes() {
        let with_one_at = |place| Hash(std::array::from_fn(|at| u8::from(at == place)));
        for (one, other) in (0..33).flat_map(|one| (0..33).map(move |other| (with_one_at(one), with_one_at(other)))) {
            assert_eq!(one.cmp(&other), one.0.cmp(&other.0));
        }
    }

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
