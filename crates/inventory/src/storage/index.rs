//! A hash index from names to positions, at eight bytes a slot. The names stay with the caller, who checks each match.
//!
//! It is keyed with a secret, so nobody can aim at one slot. It is never iterated or saved, so the secret can't
//! affect the state. It is many small tables that grow one at a time, which keeps each pause short.

use chimera_types::Workers;
use prefetch_index::prefetch_index;
use siphasher::sip::SipHasher13;

const SLOTS_PER_LINE: usize = 8;
const SHARDS: usize = 256;
/// An index is one shard up to this many entries, since a process has thousands that are nearly empty.
const UNSHARDED_ENTRIES: usize = 256;
/// A shard is one table up to this many entries, and then [`TABLES_PER_LARGE_SHARD`].
const SMALL_SHARD_ENTRIES: usize = 1 << 12;
const TABLES_PER_LARGE_SHARD: usize = 32;
/// Not zero, so that a new table's pages are written before they are read. Reading first maps the kernel's page of zeros,
/// and replacing that interrupts every core.
const EMPTY: u64 = u64::MAX;
/// The rest of a slot is the tag. With less of that, new keys would often match old ones, which are on the disk.
pub const POSITION_BITS: u32 = 32;
const POSITION_MASK: u64 = (1 << POSITION_BITS) - 1;

/// A name's shard, and its tag, which is never that of [`EMPTY`], in the bits above a position.
#[derive(Clone, Copy)]
pub struct Probe {
    shard: usize,
    tag: u64,
}

/// Linear probing. A slot is [`EMPTY`], or a tag and a position. The tag's top bits give its home, so growing needs no names.
#[derive(Default, Clone)]
struct Table {
    slots: Box<[u64]>,
    used: usize,
}

/// A power of two of tables. A tag's low bits choose among them.
#[derive(Clone)]
struct Shard(Box<[Table]>);

pub struct Index {
    hasher: SipHasher13,
    /// One, or all.
    shards: Vec<Shard>,
    /// While there is one: each slot with the shard that it will go to.
    unsharded: Vec<(usize, u64)>,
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
    fn of(slots: &[u64]) -> Shard {
        let tables = if slots.len() < SMALL_SHARD_ENTRIES { 1 } else { TABLES_PER_LARGE_SHARD };
        let mut shard = Shard(vec![Table::default(); tables].into());
        slots.iter().for_each(|&slot| shard.table_mut(slot).used += 1);
        shard.0.iter_mut().for_each(|table| table.resize(table.used * 8 / 5 + table.used.min(1)));
        slots.iter().for_each(|&slot| shard.table_mut(slot).place(slot));
        shard
    }

    fn number(&self, slot: u64) -> usize {
        (slot >> POSITION_BITS) as usize & (self.0.len() - 1)
    }

    fn table(&self, slot: u64) -> &Table {
        &self.0[self.number(slot)]
    }

    fn table_mut(&mut self, slot: u64) -> &mut Table {
        &mut self.0[self.number(slot)]
    }
}

impl Table {
    fn home(&self, slot: u64) -> usize {
        (((slot >> POSITION_BITS) * self.slots.len() as u64) >> (u64::BITS - POSITION_BITS)) as usize
    }

    fn next(&self, at: usize) -> usize {
        if at + 1 == self.slots.len() { 0 } else { at + 1 }
    }

    /// The occupied slots from the home of `tag` on.
    fn cluster(&self, tag: u64) -> impl Iterator<Item = usize> {
        let all = std::iter::successors(Some(self.home(tag)), |&at| Some(self.next(at)));
        all.take_while(|&at| self.slots.get(at).is_some_and(|&slot| slot != EMPTY))
    }

    fn place(&mut self, slot: u64) {
        let mut at = self.home(slot);
        while self.slots[at] != EMPTY {
            at = self.next(at);
        }
        self.slots[at] = slot;
    }

    fn occupied(&self) -> impl Iterator<Item = u64> {
        self.slots.iter().copied().filter(|&slot| slot != EMPTY)
    }

    fn resize(&mut self, size: usize) {
        let old = std::mem::replace(self, Table { slots: vec![EMPTY; size].into(), used: self.used });
        old.occupied().for_each(|slot| self.place(slot));
    }

    /// Empties a slot, and moves back those behind it that would no longer be found.
    fn vacate(&mut self, mut hole: usize) {
        let size = self.slots.len();
        let distance = |from: usize, to: usize| if to >= from { to - from } else { to + size - from };
        let mut at = self.next(hole);
        while self.slots[at] != EMPTY {
            if distance(self.home(self.slots[at]), at) >= distance(hole, at) {
                self.slots[hole] = self.slots[at];
                hole = at;
            }
            at = self.next(at);
        }
        self.slots[hole] = EMPTY;
        self.used -= 1;
    }
}

impl Index {
    pub fn new(seed: &[u8; 16]) -> Index {
        Index { hasher: SipHasher13::new_with_key(seed), shards: vec![Shard::of(&[])], unsharded: Vec::new() }
    }

    /// Fills an empty index, one shard at a time. In their own order the entries would each miss every cache.
    pub fn load(&mut self, Entries(entries): Entries, workers: Workers) {
        if entries.iter().map(Vec::len).sum::<usize>() <= UNSHARDED_ENTRIES {
            let of_shard = |(shard, slots): (_, Vec<_>)| slots.into_iter().map(move |slot| (shard, slot));
            return self.insert_slots(entries.into_iter().enumerate().flat_map(of_shard).collect());
        }
        self.shards = vec![Shard::of(&[]); SHARDS];
        let workers = workers.only_if(entries[0].len() >= SMALL_SHARD_ENTRIES / 4);
        workers.map(self.shards.iter_mut().zip(entries), |(shard, slots)| *shard = Shard::of(&slots));
    }

    fn insert_slots(&mut self, slots: Vec<(usize, u64)>) {
        slots.into_iter().for_each(|(shard, slot)| self.insert(Probe { shard, tag: slot & !POSITION_MASK }, slot));
    }

    #[inline]
    fn shard_of(&self, probe: Probe) -> usize {
        probe.shard & (self.shards.len() - 1)
    }

    pub fn probe(&self, name: &[u8]) -> Probe {
        let hash = self.hasher.hash(name);
        Probe {
            shard: hash as usize % SHARDS,
            tag: (hash >> POSITION_BITS).min((EMPTY >> POSITION_BITS) - 1) << POSITION_BITS,
        }
    }

    /// Starts loading the probe's slot, and the cache line after it, into which a search for a new name often runs.
    #[inline]
    pub fn prefetch(&self, probe: Probe) {
        let table = self.shards[self.shard_of(probe)].table(probe.tag);
        let home = table.home(probe.tag);
        prefetch_index(&*table.slots, home);
        prefetch_index(&*table.slots, home + SLOTS_PER_LINE);
    }

    /// Whether there are no [`Index::candidates`].
    #[inline]
    pub fn lacks(&self, probe: Probe) -> bool {
        let table = self.shards[self.shard_of(probe)].table(probe.tag);
        let (before, after) = table.slots.split_at(table.home(probe.tag));
        let ends = |slot: &&u64| **slot == EMPTY || **slot & !POSITION_MASK == probe.tag;
        after.iter().find(ends).or_else(|| before.iter().find(ends)).is_none_or(|&slot| slot == EMPTY)
    }

    /// The positions of the name, modulo 2^32, and seldom those of another.
    pub fn candidates(&self, probe: Probe) -> impl Iterator<Item = u64> {
        let table = self.shards[self.shard_of(probe)].table(probe.tag);
        let slots = table.cluster(probe.tag).map(|at| table.slots[at]);
        slots.filter(move |slot| slot & !POSITION_MASK == probe.tag).map(|slot| slot & POSITION_MASK)
    }

    pub fn insert(&mut self, probe: Probe, position: u64) {
        if self.unsharded.len() == UNSHARDED_ENTRIES {
            self.shards = vec![Shard::of(&[]); SHARDS];
            let slots = std::mem::take(&mut self.unsharded);
            self.insert_slots(slots);
        } else if self.shards.len() == 1 {
            self.unsharded.push((probe.shard, probe.slot(position)));
        }
        let number = self.shard_of(probe);
        let shard = &mut self.shards[number];
        if let [only] = &*shard.0
            && only.used >= SMALL_SHARD_ENTRIES + probe.shard * SMALL_SHARD_ENTRIES / SHARDS
        {
            *shard = Shard::of(&only.occupied().collect::<Vec<_>>());
        }
        let is_small = shard.0.len() == 1;
        let table = shard.table_mut(probe.tag);
        // Limits from 65% to 80%, or all shards would grow at about the same time.
        let size = table.slots.len();
        if (table.used + 1) * 20 * SHARDS > size * (13 * SHARDS + 3 * probe.shard) {
            // A large shard grows in small steps, since its spare room is much of a validator's memory.
            table.resize(size + if is_small { size } else { size / 4 }.max(8));
        }
        table.place(probe.slot(position));
        table.used += 1;
    }

    pub fn remove(&mut self, probe: Probe, position: u64) {
        if let Some(at) = self.unsharded.iter().position(|&entry| entry == (probe.shard, probe.slot(position))) {
            self.unsharded.swap_remove(at);
        }
        let number = self.shard_of(probe);
        let table = self.shards[number].table_mut(probe.tag);
        let found = table.cluster(probe.tag).find(|&at| table.slots[at] == probe.slot(position));
        if let Some(at) = found {
            table.vacate(at);
            if table.slots.len() > SLOTS_PER_LINE.max(4 * table.used) {
                table.resize(SLOTS_PER_LINE.max(2 * table.used));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_index_keeps_just_its_entries_when_it_is_sharded() {
        let mut index = Index::new(&[7; 16]);
        let probes = Vec::from_iter((0..4 * UNSHARDED_ENTRIES).map(|name| index.probe(&name.to_le_bytes())));
        for (&probe, position) in probes.iter().zip(0..) {
            assert!(index.shards.len() == 1 || position >= 2 * UNSHARDED_ENTRIES as u64);
            index.insert(probe, position);
            if position % 2 == 0 {
                index.remove(probe, position);
            }
        }
        assert_eq!((index.shards.len(), index.unsharded.len()), (SHARDS, 0));
        for (&probe, position) in probes.iter().zip(0..) {
            assert!(index.candidates(probe).eq((position % 2 == 1).then_some(position)));
        }
    }

    #[test]
    fn entries_survive_splitting_and_no_table_is_large() {
        const COUNT: u64 = 100_000;
        let mut index = Index::new(&[7; 16]);
        // All in one shard, which is then as large as among 25 million names.
        let probes: Vec<_> = (0..COUNT).map(|name| Probe { shard: 3, ..index.probe(&name.to_le_bytes()) }).collect();
        probes.iter().zip(0..).for_each(|(&probe, position)| index.insert(probe, position));
        assert!(index.shards[3].0.iter().all(|table| table.slots.len() <= 2 * SMALL_SHARD_ENTRIES));

        probes.iter().zip(0..).step_by(2).for_each(|(&probe, position)| index.remove(probe, position));
        for (&probe, position) in probes.iter().zip(0..) {
            assert_eq!(index.lacks(probe), index.candidates(probe).next().is_none());
            assert_eq!(index.candidates(probe).any(|found| found == position), position % 2 == 1);
        }
    }
}
