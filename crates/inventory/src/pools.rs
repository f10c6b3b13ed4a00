//! One side's pools, and the journal of their recent changes, which serves undo, voiding and reads of older state.

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::Range;

use chimera_ops::codec::append;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Run, Units};
use chimera_types::Piece;

use crate::packed::Packed;
use crate::storage::{Blob, BlobReader, CHUNK_ITEMS, Chunks, Entries, Index, Paged};

/// All that a booking touches, in one cache line.
#[derive(Clone)]
#[repr(align(64))]
pub struct Pool {
    pub digest: PoolDigest,
    pub free: Units,
    /// 0 while the pool is on sale.
    pub retired_ms: u64,
    /// The journal's length just after this pool's latest effect.
    touched: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Change {
    /// A booking takes free units.
    Take,
    /// A booking gives units back.
    Free,
    /// Units enter the partition, free.
    Arrive,
    /// Free units leave the partition.
    Leave,
    /// The base chain learns that the ledger has these units somewhere.
    Issue,
    Revoke,
    Retire,
    Reopen,
}

impl Change {
    fn inverse(self) -> Change {
        match self {
            Change::Take => Change::Free,
            Change::Free => Change::Take,
            Change::Arrive => Change::Leave,
            Change::Leave => Change::Arrive,
            Change::Issue => Change::Revoke,
            Change::Revoke => Change::Issue,
            Change::Retire => Change::Reopen,
            Change::Reopen => Change::Retire,
        }
    }

    fn is_marketplace(self) -> bool {
        matches!(self, Change::Take | Change::Free)
    }

    fn apply_to_free(self, free: &mut Units, run: Run) {
        match self {
            Change::Take | Change::Leave => free.remove(run),
            Change::Free | Change::Arrive => free.insert(run),
            _ => {}
        }
    }

    fn apply_to_present(self, present: &mut Units, run: Run) {
        match self {
            Change::Leave => present.remove(run),
            Change::Arrive => present.insert(run),
            _ => {}
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub struct Effect {
    pub pool: u32,
    pub run: Run,
    pub change: Change,
    /// How far back in the journal the pool's effect before this one is, or 0.
    back: u32,
}

/// A pool's units in one partition. No unit is in two of the sets.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PoolView {
    /// Empty once the pool is retired.
    pub free: Units,
    pub booked: Units,
    /// Touched by a block that awaits its verdict.
    pub pending: Units,
    pub retired: bool,
}

#[derive(Clone, Copy)]
pub struct PoolsMark {
    pub count: u32,
    pub journal: u64,
}

pub struct PoolsStash {
    created: Vec<Vec<u8>>,
    effects: Vec<Effect>,
}

/// Pools are numbered in order of creation, and keep their numbers for ever.
pub struct Pools {
    pools: Paged<Pool>,
    /// The units that are in this partition, free or booked.
    present: Paged<Packed>,
    /// On a base chain only: the units that the ledger has in any partition.
    issued: Option<Paged<Packed>>,
    names: Chunks,
    numbers: Index,
    journal: VecDeque<Effect>,
    journal_start: u64,
    /// The time of the block being applied.
    pub time_ms: u64,
}

impl Pools {
    pub fn new(seed: &[u8; 16], on_base: bool) -> Pools {
        Pools {
            pools: Paged::default(),
            present: Paged::default(),
            issued: on_base.then(Paged::default),
            names: Chunks::default(),
            numbers: Index::new(seed),
            journal: VecDeque::new(),
            journal_start: 0,
            time_ms: 0,
        }
    }

    pub fn mark(&self) -> PoolsMark {
        PoolsMark { count: self.pools.len(), journal: self.journal_start + self.journal.len() as u64 }
    }

    #[inline]
    pub fn get(&self, number: u32) -> &Pool {
        &self.pools[number]
    }

    /// Starts loading a pool.
    #[inline]
    pub fn prefetch(&self, number: u32) {
        prefetch_index::prefetch_index(std::slice::from_ref(self.get(number)), 0);
    }

    pub fn name(&self, number: u32) -> Cow<'_, [u8]> {
        self.names.get(number.into())
    }

    pub fn name_text(&self, number: u32) -> String {
        String::from_utf8_lossy(&self.name(number)).into_owned()
    }

    pub fn present(&self, number: u32) -> Units {
        self.present[number].units()
    }

    pub fn issued(&self, number: u32) -> Option<Units> {
        self.issued.as_ref().map(|issued| issued[number].units())
    }

    pub fn find(&self, digest: &PoolDigest) -> Option<u32> {
        let mut candidates = self.numbers.candidates(self.numbers.probe(&digest.0)).map(|number| number as u32);
        candidates.find(|&number| self.pools[number].digest == *digest)
    }

    pub fn find_or_create(&mut self, name: &str) -> u32 {
        let digest = PoolDigest::of(name);
        self.find(&digest).unwrap_or_else(|| {
            self.names.push(0, |bytes| bytes.extend_from_slice(name.as_bytes()));
            self.numbers.insert(self.numbers.probe(&digest.0), self.pools.len().into());
            self.push(digest, Default::default())
        })
    }

    fn push(&mut self, digest: PoolDigest, (free, present, issued, retired_ms): (Units, Units, Units, u64)) -> u32 {
        let number = self.pools.len();
        self.pools.push(Pool { digest, free, retired_ms, touched: 0 });
        self.present.push(present.into());
        if let Some(all) = &mut self.issued {
            all.push(issued.into());
        }
        number
    }

    /// The caller sees to it that the change is possible for every one of the units, so that its inverse undoes it.
    #[inline]
    pub fn change(&mut self, pool: u32, change: Change, units: &Units) {
        units.runs().iter().for_each(|&run| self.change_run(pool, change, run));
    }

    /// Takes the lowest `count` free units, if there are that many.
    #[inline]
    pub fn take_lowest(&mut self, pool: u32, count: usize) -> Option<Units> {
        if let Some(run) = self.pools[pool].free.pop_run(count) {
            self.note(pool, Change::Take, run);
            return Some(run.into());
        }
        self.take(pool, self.pools[pool].free.lowest(count), count)
    }

    /// Takes these free units, unless they are fewer than `count`.
    pub fn take(&mut self, pool: u32, units: Units, count: usize) -> Option<Units> {
        (units.len() >= count).then_some(units).inspect(|units| self.change(pool, Change::Take, units))
    }

    pub fn retire(&mut self, pool: u32) {
        if self.pools[pool].retired_ms == 0 {
            self.change_run(pool, Change::Retire, Run { first: 0, last: 0 });
        }
    }

    #[inline]
    fn change_run(&mut self, pool: u32, change: Change, run: Run) {
        self.apply(pool, change, run);
        self.note(pool, change, run);
    }

    /// Adds an effect to the journal without applying it.
    #[inline]
    pub fn note(&mut self, pool: u32, change: Change, run: Run) {
        let length = self.mark().journal + 1;
        let before = std::mem::replace(&mut self.pools[pool].touched, length);
        let back = if before > self.journal_start { (length - before) as u32 } else { 0 };
        self.journal.push_back(Effect { pool, run, change, back });
    }

    #[inline]
    fn apply(&mut self, pool: u32, change: Change, run: Run) {
        change.apply_to_free(&mut self.pools[pool].free, run);
        match (change, &mut self.issued) {
            (Change::Arrive | Change::Leave, _) => self.present[pool].edit(|units| change.apply_to_present(units, run)),
            (Change::Issue, Some(issued)) => issued[pool].edit(|units| units.insert(run)),
            (Change::Revoke, Some(issued)) => issued[pool].edit(|units| units.remove(run)),
            (Change::Retire, _) => self.pools[pool].retired_ms = self.time_ms.max(1),
            (Change::Reopen, _) => self.pools[pool].retired_ms = 0,
            _ => {}
        }
    }

    /// Takes back the effects after the journal had this length.
    pub fn undo_to(&mut self, journal: u64) {
        while self.mark().journal > journal
            && let Some(Effect { pool, run, change, back }) = self.journal.pop_back()
        {
            self.apply(pool, change.inverse(), run);
            self.pools[pool].touched = if back == 0 { 0 } else { self.mark().journal + 1 - u64::from(back) };
        }
    }

    pub fn effects(&self, span: Range<u64>) -> impl DoubleEndedIterator<Item = &Effect> {
        self.journal.range((span.start - self.journal_start) as usize..(span.end - self.journal_start) as usize)
    }

    /// Reverses what marketplaces did in a span of the journal, newest first, as new effects.
    pub fn void(&mut self, span: Range<u64>) {
        let voided: Vec<Effect> = self.effects(span).rev().filter(|e| e.change.is_marketplace()).copied().collect();
        voided.into_iter().for_each(|effect| self.change_run(effect.pool, effect.change.inverse(), effect.run));
    }

    /// One pool's effects at or after `start`, newest first, with their positions.
    fn history(&self, pool: u32, start: u64) -> impl Iterator<Item = (u64, &Effect)> {
        let start = start.max(self.journal_start);
        let at = move |position: Option<u64>| {
            let position = position.filter(|&position| position >= start)?;
            Some((position, &self.journal[(position - self.journal_start) as usize]))
        };
        let earlier = move |&(position, effect): &(u64, &Effect)| {
            at(position.checked_sub(effect.back.into()).filter(|_| effect.back != 0))
        };
        std::iter::successors(at(self.pools[pool].touched.checked_sub(1)), earlier)
    }

    /// The free units that no booking gave back at or after `unsettled` in the journal.
    pub fn movable(&self, pool: u32, unsettled: u64) -> Units {
        let mut units = self.pools[pool].free.clone();
        let freed = self.history(pool, unsettled).filter(|(_, effect)| effect.change == Change::Free);
        freed.for_each(|(_, effect)| units.remove(effect.run));
        units
    }

    /// The pool as it was when the journal's length was `pending.end`. Bookings in that span await a verdict.
    pub fn view(&self, pool: u32, pending: Range<u64>) -> PoolView {
        let (mut free, mut present) = (self.pools[pool].free.clone(), self.present(pool));
        let (mut waiting, mut retired) = (Units::default(), self.pools[pool].retired_ms != 0);
        for (position, &Effect { change, run, .. }) in self.history(pool, pending.start) {
            if position >= pending.end {
                change.inverse().apply_to_free(&mut free, run);
                change.inverse().apply_to_present(&mut present, run);
                retired &= change != Change::Retire;
            } else if change.is_marketplace() {
                waiting.insert(run);
            }
        }
        if !waiting.is_empty() {
            (free, present) = (free.without(&waiting), present.without(&waiting));
        }
        let booked = present.without(&free);
        PoolView { free: if retired { Units::default() } else { free }, booked, pending: waiting, retired }
    }

    pub fn rewind(&mut self, to: PoolsMark) -> PoolsStash {
        let effects = self.effects(to.journal..self.mark().journal).copied().collect();
        self.undo_to(to.journal);
        let mut created = Vec::new();
        for number in (to.count..self.pools.len()).rev() {
            self.numbers.remove(self.numbers.probe(&self.pools[number].digest.0), number.into());
            created.push(self.names.pop());
        }
        self.pools.truncate(to.count);
        self.present.truncate(to.count);
        self.issued.iter_mut().for_each(|issued| issued.truncate(to.count));
        PoolsStash { created, effects }
    }

    pub fn replay(&mut self, stash: PoolsStash) {
        for name in stash.created.iter().rev() {
            self.find_or_create(&String::from_utf8_lossy(name));
        }
        stash.effects.into_iter().for_each(|effect| self.change_run(effect.pool, effect.change, effect.run));
    }

    /// Drops the journal before `position`.
    pub fn forget(&mut self, position: u64) {
        self.journal.drain(..position.saturating_sub(self.journal_start) as usize);
        self.journal_start = self.journal_start.max(position);
    }

    pub fn freeze(&mut self) -> impl Iterator<Item = Piece> + Send + use<> {
        let (pools, present) = (self.pools.freeze(), self.present.freeze());
        let issued = self.issued.as_mut().map(Paged::freeze);
        let groups = (0..pools.len()).step_by(CHUNK_ITEMS as usize).map(move |start| {
            Blob::build(0, |bytes| {
                for number in start..pools.len().min(start + CHUNK_ITEMS as u32) {
                    let issued = issued.as_ref().map(|issued| issued[number].units()).unwrap_or_default();
                    let retired_ms = Some(pools[number].retired_ms).filter(|&time| time != 0);
                    append(bytes, &(&pools[number].free, present[number].units(), issued, retired_ms));
                }
            })
        });
        self.names.freeze().chain(groups.flat_map(Blob::pieces).map(Piece::from))
    }

    /// Fills pools that are still empty.
    pub fn restore(&mut self, reader: &mut BlobReader) -> Result<(), String> {
        self.names.restore(reader, |_, _| {})?;
        let mut entries = Entries::default();
        while u64::from(self.pools.len()) < self.names.len() {
            let blob = reader.blob()?;
            let mut rest = blob.contents();
            while !rest.is_empty() {
                let (free, present, issued, retired_ms): (_, _, _, Option<u64>) =
                    borsh::BorshDeserialize::deserialize(&mut rest).map_err(|error| error.to_string())?;
                let digest = PoolDigest::of(&String::from_utf8_lossy(&self.name(self.pools.len())));
                let number = self.push(digest, (free, present, issued, retired_ms.unwrap_or(0)));
                entries.push(self.numbers.probe(&digest.0), number.into());
            }
        }
        self.numbers.load(entries);
        Ok(())
    }
}
