//! A hash index from names to positions, at eight bytes a slot. The names stay with the caller, who checks each match.
//!
//! It is keyed with a secret, so nobody can aim at one slot. It is never iterated or saved, so the secret can't
//! affect the state. Its shards grow one at a time, which keeps each pause short.

use chimera_types::Workers;
use prefetch_index::prefetch_index;
use siphasher::sip::SipHasher13;

const SHARDS: usize = 256;
const SMALL_SHARD_SLOTS: usize = 1 << 14;
/// The rest of a slot is the tag. With less of that, new keys would often match old ones, which are on the disk.
pub const POSITION_BITS: u32 = 32;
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

/// What [`Index::load`] takes: each shard's slots.
pub struct Entries(Vec<Vec<u64>>);

impl Default for Entries {
    fn default() -> Entries {
        Entries(vec![Vec::new(); SHARDS])
    }
}

impl Entries {
    pub fn push(&mut self, probe: Probe, position: u64) {
        self.0[probe.shard].push(probe.slot(position));
    }
}

impl Probe {
    fn slot(self, position: u64) -> u64 {
        self.tag | position & POSITION_MASK
    }
}

impl Shard {
    fn home(&self, slot: u64) -> usize {
        (((slot >> POSITION_BITS) * self.slots.len() as u64) >> (u64::BITS - POSITION_BITS)) as usize
    }

    fn next(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }

    /// The occupied slots from the home of `tag` on.
    fn cluster(&self, tag: u64) -> impl Iterator<Item = usize> {
        let all = std::iter::successors(Some(self.home(tag)), |&at| Some(self.next(at)));
        all.take_while(|&at| self.slots.get(at).is_some_and(|&slot| slot != 0))
    }

    fn place(&mut self, slot: u64) {
        let mut at = self.home(slot);
        while self.slots[at] != 0 {
            at = self.next(at);
        }
        self.slots[at] = slot;
    }

    /// A large shard grows in small steps, since its spare room is much of a validator's memory.
    fn grow(&mut self) {
        let size = self.slots.len();
        self.resize(if size < SMALL_SHARD_SLOTS { (2 * size).max(8) } else { size + size / 4 });
    }

    fn resize(&mut self, size: usize) {
        let old = std::mem::replace(&mut self.slots, vec![0; size].into());
        old.iter().filter(|&&slot| slot != 0).for_each(|&slot| self.place(slot));
    }

    /// Empties a slot, and moves back those behind it that would no longer be found.
    fn vacate(&mut self, mut hole: usize) {
        let size = self.slots.len();
        let distance = |from: usize, to: usize| if to >= from { to - from } else { to + size - from };
        let mut at = self.next(hole);
        while self.slots[at] != 0 {
            if distance(self.home(self.slots[at]), at) >= distance(hole, at) {
                self.slots[hole] = self.slots[at];
                hole = at;
            }
            at = self.next(at);
        }
        self.slots[hole] = 0;
        self.used -= 1;
    }
}

impl Index {
    pub fn new(seed: &[u8; 16]) -> Index {
        Index { hasher: SipHasher13::new_with_key(seed), shards: vec![Shard::default(); SHARDS] }
    }

    /// Fills an empty index, one shard at a time. In their own order the entries would each miss every cache.
    pub fn load(&mut self, Entries(entries): Entries, workers: Workers) {
        let workers = workers.only_if(entries[0].len() >= SMALL_SHARD_SLOTS / 16);
        workers.map(self.shards.iter_mut().zip(entries), |(shard, slots)| {
            shard.resize(slots.len() * 8 / 5 + usize::from(!slots.is_empty()));
            slots.iter().for_each(|&slot| shard.place(slot));
            shard.used = slots.len();
        });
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

    /// The positions of the name, modulo 2^32, and seldom those of another.
    pub fn candidates(&self, probe: Probe) -> impl Iterator<Item = u64> {
        let shard = &self.shards[probe.shard];
        let slots = shard.cluster(probe.tag).map(|at| shard.slots[at]);
        slots.filter(move |slot| slot & !POSITION_MASK == probe.tag).map(|slot| slot & POSITION_MASK)
    }

    pub fn insert(&mut self, probe: Probe, position: u64) {
        let shard = &mut self.shards[probe.shard];
        // Limits from 65% to 80%, or all shards would grow at about the same time.
        if (shard.used + 1) * 20 * SHARDS > shard.slots.len() * (13 * SHARDS + 3 * probe.shard) {
            shard.grow();
        }
        shard.place(probe.slot(position));
        shard.used += 1;
    }

    pub fn remove(&mut self, probe: Probe, position: u64) {
        let shard = &mut self.shards[probe.shard];
        let found = shard.cluster(probe.tag).find(|&at| shard.slots[at] == probe.slot(position));
        if let Some(at) = found {
            shard.vacate(at);
        }
    }
}
