//! The compact form in which validators receive a write.

mod key;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Hash, SIDE_BY_SIDE, byte_string};
use sha2::{Digest, Sha256};

pub use self::key::Key;
use crate::codec::{Var, append};
use crate::operation::Tag;
pub use crate::operation::{Amount, Body, Bundle, Choice, Want, option_work};

byte_string!(
    /// Stands for a pool's name wherever the name itself would be too long.
    PoolDigest,
    16
);

/// The first half of the SHA-256 of the parts, joined.
pub(crate) fn short_digest(parts: &[&[u8]]) -> [u8; 16] {
    let digest = parts.iter().fold(Sha256::new(), Digest::chain_update).finalize();
    std::array::from_fn(|index| digest[index])
}

impl PoolDigest {
    /// The digest of a name that is already in NFC.
    pub fn of(name: &str) -> PoolDigest {
        PoolDigest(short_digest(&[POOL_DOMAIN, name.as_bytes()]))
    }

    /// The same for many, which is several times faster.
    pub fn of_each<'a>(names: impl IntoIterator<Item = &'a [u8]>) -> Vec<PoolDigest> {
        let mut hashes = Vec::new();
        chimera_types::Hash::of_each(POOL_DOMAIN, names, &mut hashes);
        hashes.iter().map(|hash| PoolDigest(std::array::from_fn(|index| hash.0[index]))).collect()
    }
}

const POOL_DOMAIN: &[u8; 14] = b"chimera/1/pool";
const BODY_DOMAIN: &[u8; 12] = b"chimera/1/op";

/// A pool, by its number on its side of the partition or by its digest.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PoolRef {
    Number(u32),
    Digest(PoolDigest),
}

impl BorshSerialize for PoolRef {
    #[inline(always)]
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        match self {
            PoolRef::Number(number) => Var(u64::from(*number) + 1).serialize(writer),
            PoolRef::Digest(digest) => {
                let mut bytes = [0; 1 + size_of::<PoolDigest>()];
                bytes[1..].copy_from_slice(&digest.0);
                writer.write_all(&bytes)
            }
        }
    }
}

impl BorshDeserialize for PoolRef {
    #[inline(always)]
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<PoolRef> {
        match Var::read::<u32>(reader)?.checked_sub(1) {
            Some(number) => Ok(PoolRef::Number(number)),
            None => PoolDigest::deserialize_reader(reader).map(PoolRef::Digest),
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Command {
    pub key: Key,
    pub body: Body,
}

impl Command {
    /// Decodes in place. A booking is large, and building it elsewhere first would double the cost.
    #[inline]
    pub(crate) fn read_over(&mut self, bytes: &mut &[u8]) -> io::Result<()> {
        const BOOK_TAG: u8 = Tag::Book as u8;
        self.key = Key::deserialize_reader(bytes)?;
        match (*bytes, &mut self.body) {
            ([BOOK_TAG, rest @ ..], Body::Book(bundle)) => {
                *bytes = rest;
                bundle.read_over(bytes)
            }
            (_, body) => Body::deserialize_reader(bytes).map(|read| *body = read),
        }
    }
}

impl Body {
    /// The operation's digest, if every pool in it is a digest. `scratch` only saves an allocation.
    pub fn digest(&self, scratch: &mut Vec<u8>) -> Hash {
        if let Body::GiveUp(body) = self {
            return body.digest();
        }
        scratch.clear();
        scratch.extend_from_slice(BODY_DOMAIN);
        self.append_digested(scratch);
        Hash(Sha256::digest(scratch).into())
    }

    #[inline]
    fn append_digested(&self, bytes: &mut Vec<u8>) {
        match self {
            Body::Book(bundle) if let Some(bare) = bundle.bare() => append(bytes, &Body::Book(bare)),
            Body::Amend(amend) if amend.bundle.advice.is_some() => {
                let mut bare = amend.clone();
                bare.bundle.advice = None;
                append(bytes, &Body::Amend(bare))
            }
            _ => append(bytes, self),
        }
    }

    /// Replaces the contents of `digests` with the [`Body::digest`] of each, in less time.
    pub fn digest_each<'a>(bodies: impl Iterator<Item = &'a Body>, scratch: &mut Vec<u8>, digests: &mut Vec<Hash>) {
        let (mut bodies, mut bounds) = (bodies.peekable(), [0; SIDE_BY_SIDE + 1]);
        let mut stated = Vec::new();
        digests.clear();
        while bodies.peek().is_some() {
            scratch.clear();
            let write = |((end, body), at): ((&mut usize, &Body), usize)| {
                if let Body::GiveUp(body) = body {
                    stated.push((at, body.digest()));
                }
                body.append_digested(scratch);
                *end = scratch.len();
            };
            let count = bounds[1..].iter_mut().zip(&mut bodies).zip(digests.len()..).map(write).count();
            Hash::of_each(
                BODY_DOMAIN,
                bounds[..=count].windows(2).map(|bounds| &scratch[bounds[0]..bounds[1]]),
                digests,
            );
        }
        stated.into_iter().for_each(|(at, digest)| digests[at] = digest);
    }
}
