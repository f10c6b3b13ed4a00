//! SHA-256, as in FIPS 180-4, on sixteen padded messages at once: one in each lane of the AVX-512 registers.

use std::arch::x86_64::*;

use fearless_simd::prelude::*;
use fearless_simd::{Level, kernel, u8x64, u32x16};

use super::padded::{BLOCK_BYTES, BLOCKS_MAX, Block, INITIAL_STATE, Padded, roots};
use super::{Hash, SIDE_BY_SIDE};

const LANES: usize = 16;
/// The processor's hash instructions are quicker for fewer.
const MESSAGES_MIN: usize = 8;
static ROUND_CONSTANTS: [u32; 64] = roots(3);

/// Returns whether the processor could, and it was worth it.
pub fn compress(blocks: &[Block], messages: &[Padded], hashes: &mut [Hash]) -> bool {
    let Some(avx512) = Level::new().as_avx512().filter(|_| messages.len() >= MESSAGES_MIN) else { return false };
    // Every lane waits for the longest, so the messages are sorted by their lengths.
    let (mut sorted, mut ends) = ([Padded::default(); SIDE_BY_SIDE], [0u8; BLOCKS_MAX + 1]);
    messages.iter().for_each(|message| ends[usize::from(message.blocks)] += 1);
    (1..ends.len()).for_each(|length| ends[length] += ends[length - 1]);
    for &message in messages {
        let end = &mut ends[usize::from(message.blocks)];
        *end -= 1;
        sorted[usize::from(*end)] = message;
    }
    for group in sorted[..messages.len()].rchunks(LANES) {
        let digests = hash_lanes(avx512, &std::array::from_fn(|lane| group[lane.min(group.len() - 1)].among(blocks)));
        for (message, digest) in group.iter().zip(&digests) {
            hashes[usize::from(message.place)].0.copy_from_slice(&digest[..size_of::<Hash>()]);
        }
    }
    true
}

/// Three rotations, or two and a shift, combined by exclusive or.
macro_rules! sigma {
    ($x:expr, $one:literal, $two:literal, $last:ident $three:literal) => {
        _mm512_ternarylogic_epi32::<0x96>(
            _mm512_ror_epi32::<$one>($x),
            _mm512_ror_epi32::<$two>($x),
            $last::<$three>($x),
        )
    };
}

macro_rules! sum {
    ($last:expr) => { $last };
    ($first:expr, $($rest:expr),+) => { _mm512_add_epi32($first, sum!($($rest),+)) };
}

/// Unrolls a loop, so that its indexes are constants and its arrays stay in registers.
macro_rules! for_each_lane {
    ($index:ident => $body:block) => { for_each_lane!($index => $body 0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15) };
    ($index:ident => $body:block $($value:literal)+) => { $({ let $index: usize = $value; $body })+ };
}

kernel!(
    /// Swaps rows and columns, and the order of the bytes in each word.
    #[inline(always)]
    fn transpose(avx512: Avx512, rows: [__m512i; LANES]) -> [__m512i; LANES] {
        let low: __m512i = u32x16::from_fn(avx512, |at| (at / 2 + at % 2 * LANES) as u32).into();
        let halves = [low, sum!(low, _mm512_set1_epi32(8))];
        let mut rows = rows;
        for _ in 0..LANES.ilog2() {
            let old = rows;
            for_each_lane!(at => { rows[at] = _mm512_permutex2var_epi32(old[at / 2], halves[at % 2], old[at / 2 + 8]) });
        }
        let reversed: __m512i = u8x64::from_fn(avx512, |at| ((at % 16) ^ 3) as u8).into();
        for_each_lane!(at => { rows[at] = _mm512_shuffle_epi8(rows[at], reversed) });
        rows
    }
);

kernel!(
    /// Each digest is the first half of its row.
    fn hash_lanes(avx512: Avx512, messages: &[&[Block]; LANES]) -> [Block; LANES] {
        let mut state = [_mm512_setzero_si512(); LANES];
        (0..8).for_each(|at| state[at] = _mm512_set1_epi32(INITIAL_STATE[at] as i32));
        let counts: __m512i = u32x16::from_fn(avx512, |lane| messages[lane].len() as u32).into();
        for block in 0.._mm512_reduce_max_epu32(counts) {
            let mut rows = state;
            for_each_lane!(lane => {
                let own = messages[lane];
                rows[lane] = u8x64::from_slice(avx512, &own[(block as usize).min(own.len() - 1)]).into();
            });
            let mut words = transpose(avx512, rows);
            let [mut a, mut b, mut c, mut d, mut e, mut f, mut g, mut h, ..] = state;
            for (pass, constants) in ROUND_CONSTANTS.as_chunks::<LANES>().0.iter().enumerate() {
                for_each_lane!(at => {
                    let choice = _mm512_ternarylogic_epi32::<0xca>(e, f, g);
                    let majority = _mm512_ternarylogic_epi32::<0xe8>(a, b, c);
                    let early = sum!(h, words[at], _mm512_set1_epi32(constants[at] as i32));
                    let one = sum!(sigma!(e, 6, 11, _mm512_ror_epi32 25), choice, early);
                    let two = sum!(sigma!(a, 2, 13, _mm512_ror_epi32 22), majority);
                    (a, b, c, d, e, f, g, h) = (sum!(one, two), a, b, c, sum!(d, one), e, f, g);
                    if pass < 3 {
                        let near = sigma!(words[(at + 1) % LANES], 7, 18, _mm512_srli_epi32 3);
                        let far = sigma!(words[(at + 14) % LANES], 17, 19, _mm512_srli_epi32 10);
                        words[at] = sum!(far, near, words[(at + 9) % LANES], words[at]);
                    }
                });
            }
            let unfinished = _mm512_cmpgt_epu32_mask(counts, _mm512_set1_epi32(block as i32));
            for (word, more) in state.iter_mut().zip([a, b, c, d, e, f, g, h]) {
                *word = _mm512_mask_add_epi32(*word, unfinished, *word, more);
            }
        }
        let (rows, mut digests) = (transpose(avx512, state), [[0; BLOCK_BYTES]; LANES]);
        for_each_lane!(lane => { u8x64::simd_from(avx512, rows[lane]).store_slice(&mut digests[lane]) });
        digests
    }
);
