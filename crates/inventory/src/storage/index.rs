//! A hash index from names to positions, at eight bytes a slot. The names stay with the caller, who checks each match.
//!
//! It is keyed with a secret, so nobody can aim at one slot. It is never iterated or saved, so the secret can't
//! affect the state. Its shards grow one at a time, which keeps each pause short.

use prefetch_index::prefetch_index;
use siphasher::sip::SipHasher13;

const SHARDS: usize = 256;
pub const POSITION_BITS: u32 = 40;
const POSITION_MASK: u64 = (1 << POSITION_BITS) - 1;

/// A name's shard, and its tag, which is never zero, in the bits above a position.
#[derive(Clone, Copy)]
pub struct Probe {
    shard: usize,
    tag: u64,
}

/// Linear probing. A slot is zero, or a tag and a position. The tag's top bits give its home, so growing needs no names.
#[derive(Default, Clone)]
struct Shard {
    slots: Box<[u64]>,
    used: usize,
}

pub struct Index {
    hasher: SipHasher13,
    shards: Vec<Shard>,
}

impl Shard {
    fn home(&self, slot: u64) -> usize {
        (((slot >> POSITION_BITS) * self.slots.len() as u64) >> (u64::BITS - POSITION_BITS)) as usize
    }

    /// The occupied slots from the home of `tag` on.
    fn cluster(&self, tag: u64) -> impl Iterator<Item = usize> {
        let (home, size) = (self.home(tag), self.slots.len());
        (home..home + size).map(move |at| at & (size - 1)).take_while(|&at| self.slots[at] != 0)
    }

    fn place(&mut self, slot: u64) {
        let free = (self.home(slot) + self.cluster(slot).count()) & (self.slots.len() - 1);
        self.slots[free] = slot;
    }

    fn grow(&mut self) {
        let bigger = vec![0; (self.slots.len() * 2).max(8)].into();
        std::mem::replace(&mut self.slots, bigger).iter().filter(|&&slot| slot != 0).for_each(|&slot| self.place(slot));
    }

    /// Empties a slot, and moves back those behind it that would no longer be found.
    fn vacate(&mut self, mut hole: usize) {
        let mask = self.slots.len() - 1;
        let mut at = (hole + 1) & mask;
        while self.slots[at] != 0 {
            if at.wrapping_sub(self.home(self.slots[at])) & mask >= at.wrapping_sub(hole) & mask {
                self.slots[hole] = self.slots[at];
                hole = at;
            }
            at = (at + 1) & mask;
        }
        self.slots[hole] = 0;
        self.used -= 1;
    }
}

impl Index {
    pub fn new(seed: &[u8; 16]) -> Index {
        Index { hasher: SipHasher13::new_with_key(seed), shards: vec![Shard::default(); SHARDS] }
    }

    pub fn probe(&self, name: &[u8]) -> Probe {
        let hash = self.hasher.hash(name);
        Probe { shard: hash as usize % SHARDS, tag: (hash >> POSITION_BITS).max(1) << POSITION_BITS }
    }

    /// Starts loading the probe's slot.
    #[inline]
    pub fn prefetch(&self, probe: Probe) {
        let shard = &self.shards[probe.shard];
        prefetch_index(&*shard.slots, shard.home(probe.tag));
    }

    /// The positions of the name, modulo 2^40, and seldom those of another.
    pub fn candidates(&self, probe: Probe) -> impl Iterator<Item = u64> {
        let shard = &self.shards[probe.shard];
        let slots = shard.cluster(probe.tag).map(|at| shard.slots[at]);
        slots.filter(move |slot| slot & !POSITION_MASK == probe.tag).map(|slot| slot & POSITION_MASK)
    }

    pub fn insert(&mut self, probe: Probe, position: u64) {
        let shard = &mut self.shards[probe.shard];
        // Limits from 60% to 80%, or all shards would grow at about the same time.
        if (shard.used + 1) * 5 * SHARDS > shard.slots.len() * (3 * SHARDS + probe.shard) {
            shard.grow();
        }
        shard.place(probe.tag | position & POSITION_MASK);
        shard.used += 1;
    }

    pub fn remove(&mut self, probe: Probe, position: u64) {
        let shard = &mut self.shards[probe.shard];
        let found = shard.cluster(probe.tag).find(|&at| shard.slots[at] == probe.tag | position & POSITION_MASK);
        if let Some(at) = found {
            shard.vacate(at);
        }
    }
}
