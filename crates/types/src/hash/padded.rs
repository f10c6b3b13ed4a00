//! Pads short messages for SHA-256 in one buffer, so that a kernel only has whole blocks to load.

use std::cell::RefCell;

use sha2::block_api::compress256;
use sha2::{Digest, Sha256};

use super::{Hash, SIDE_BY_SIDE};

pub const BLOCK_BYTES: usize = 64;
/// A longer message is hashed alone, since all others would wait for it.
pub const BLOCKS_MAX: usize = 16;
const LENGTH_BYTES: usize = size_of::<u64>();
const PADDING: [u8; BLOCK_BYTES + LENGTH_BYTES] = {
    let mut padding = [0; _];
    padding[0] = 0x80;
    padding
};

pub type Block = [u8; BLOCK_BYTES];

/// Where a message's blocks are, and its place among the hashes.
#[derive(Clone, Copy, Default)]
pub struct Padded {
    first: u16,
    pub blocks: u8,
    pub place: u8,
}

impl Padded {
    pub fn among(self, blocks: &[Block]) -> &[Block] {
        &blocks[self.first.into()..][..self.blocks.into()]
    }
}

/// The first 32 bits of the fractions of the square or cube roots of the first primes.
pub const fn roots<const COUNT: usize>(degree: u32) -> [u32; COUNT] {
    let (mut roots, mut found, mut number) = ([0; COUNT], 0, 2u128);
    while found < COUNT {
        let mut divisor = 2;
        while !number.is_multiple_of(divisor) {
            divisor += 1;
        }
        if divisor == number {
            let (mut root, mut bit) = (0u128, 1 << 36);
            while bit > 0 {
                root |= if (root | bit).pow(degree) <= number << (32 * degree) { bit } else { 0 };
                bit /= 2;
            }
            (roots[found], found) = (root as u32, found + 1);
        }
        number += 1;
    }
    roots
}

pub const INITIAL_STATE: [u32; 8] = roots(2);

/// Hashes as many of the next messages as there is room for, and returns how many that was.
#[inline]
pub fn hash<'a, const PREFIX: usize>(
    prefix: &[u8; PREFIX],
    messages: impl Iterator<Item = &'a [u8]>,
    hashes: &mut [Hash; SIDE_BY_SIDE],
) -> usize {
    thread_local!(static BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });
    let (mut bytes, mut padded) = (BUFFER.take(), [Padded::default(); SIDE_BY_SIDE]);
    let (mut count, mut short) = (0, 0);
    bytes.clear();
    for message in messages.take(SIDE_BY_SIDE) {
        let (start, length) = (bytes.len(), PREFIX + message.len());
        let blocks = (length + 1 + LENGTH_BYTES).div_ceil(BLOCK_BYTES);
        if blocks <= BLOCKS_MAX {
            bytes.extend_from_slice(prefix);
            bytes.extend_from_slice(message);
            // A copy of fixed length needs no call.
            bytes.extend_from_slice(&PADDING);
            bytes.truncate(start + blocks * BLOCK_BYTES - LENGTH_BYTES);
            bytes.extend_from_slice(&(8 * length as u64).to_be_bytes());
            padded[short] = Padded { first: (start / BLOCK_BYTES) as u16, blocks: blocks as u8, place: count as u8 };
            short += 1;
        } else {
            hashes[count] = Hash(Sha256::new().chain_update(prefix).chain_update(message).finalize().into());
        }
        count += 1;
    }
    compress(bytes.as_chunks().0, &padded[..short], hashes);
    BUFFER.set(bytes);
    count
}

fn compress(blocks: &[Block], messages: &[Padded], hashes: &mut [Hash]) {
    #[cfg(target_arch = "x86_64")]
    if super::avx512::compress(blocks, messages, hashes) {
        return;
    }
    for message in messages {
        let mut state = INITIAL_STATE;
        compress256(&mut state, message.among(blocks));
        hashes[usize::from(message.place)].0.copy_from_slice(state.map(u32::to_be_bytes).as_flattened());
    }
}
