//! A block's changes to one side's pools, as every follower is told them.
//!
//! They are in the order of the pools, with neighbouring runs joined, so that nothing shows which were one booking's. Each
//! is the distance from the last pool times eight plus its change, and then its run.

use borsh::BorshDeserialize;
use chimera_ops::Run;
use chimera_ops::codec::{Var, Word, append};

use crate::extracts::radix;
use crate::pools::change::{Change, Effect};

/// The changes that bear on reads, in the order of their numbers.
const CHANGES: [Change; 6] = [Change::Take, Change::Free, Change::Arrive, Change::Leave, Change::Retire, Change::Lapse];
/// A buffer that has grown larger isn't kept for the next block.
pub const BUFFER_BYTES_MAX: usize = 1 << 20;

/// A pool, the number of a change, and its run.
type Numbered = (u32, u8, Run);

/// Buffers that one block leaves to the next.
#[derive(Default)]
pub struct Packer {
    effects: Vec<Numbered>,
    spare: Vec<Numbered>,
}

impl Packer {
    /// The side has this many `pools`.
    pub fn pack<'a>(&mut self, journal: impl Iterator<Item = &'a Effect>, pools: u32) -> Vec<u8> {
        self.effects.clear();
        journal.for_each(|&Effect { pool, change, run, .. }| {
            if let Some(number) = CHANGES.iter().position(|&known| known == change) {
                self.effects.push((pool, number as u8, run));
            }
        });
        radix::sort(&mut self.effects, &mut self.spare, u32::BITS - pools.leading_zeros(), |&(pool, ..)| pool.into());
        let (mut bytes, mut last_pool, mut rest) = (Vec::with_capacity(6 * self.effects.len()), 0, &self.effects[..]);
        while let Some(&(pool, change, mut run)) = rest.split_off_first() {
            while let Some(&(next_pool, next_change, next)) = rest.first()
                && (next_pool, next_change, u32::from(next.first)) == (pool, change, u32::from(run.last) + 1)
            {
                (run.last, rest) = (next.last, &rest[1..]);
            }
            let code = u64::from(pool - std::mem::replace(&mut last_pool, pool)) * 8 + u64::from(change);
            match u16::try_from(code) {
                Ok(short @ ..0x4000) => Word::short(short).then(run.word()).push(&mut bytes),
                _ => append(&mut bytes, &(Var(code), run)),
            }
        }
        if size_of::<Numbered>() * self.effects.capacity() > BUFFER_BYTES_MAX {
            *self = Packer::default();
        }
        bytes
    }
}

pub fn unpack(mut bytes: &[u8]) -> Option<Vec<(u32, Change, Run)>> {
    let (mut effects, mut pool) = (Vec::with_capacity(bytes.len() / 3), 0u32);
    while !bytes.is_empty() {
        let (Var(code), run) = BorshDeserialize::deserialize(&mut bytes).ok()?;
        pool = pool.checked_add(u32::try_from(code / 8).ok()?)?;
        effects.push((pool, *CHANGES.get(code as usize % 8)?, run));
    }
    Some(effects)
}
