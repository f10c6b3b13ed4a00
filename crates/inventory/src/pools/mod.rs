//! One side's pools, and the journal of their recent changes, which serves undo, voiding and reads of older state.

pub mod catalog;
pub mod change;
pub mod guess;
pub mod numbers;
pub mod packed;
pub mod picking;
pub mod pruned;
pub mod releases;
mod rows;
pub mod table;
pub mod unit_set;
pub mod work;

use std::borrow::Cow;
use std::collections::VecDeque;
use std::ops::Range;

use chimera_ops::limits::POOL_NAME_BYTES_MAX;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Capacity, PoolRules, Run, Units};
use chimera_types::{Piece, Rules};
use memchr::memmem::Finder;
use smallvec::SmallVec;

use crate::pools::change::{Change, Effect, PRUNED_POOL};
use crate::pools::guess::Lookups;
use crate::pools::packed::Spill;
use crate::pools::pruned::{PAGE_POOLS, PrunedPages, pools_of, unpruned};
use crate::pools::rows::Rows;
use crate::pools::table::{Pool, Row, STAMP_MASK, Table};
use crate::pools::unit_set::UnitSet;
use crate::storage::{Blob, BlobReader, CHUNK_ITEMS, Entries, Index, NameBytes, Names, Pieces, Probe};

const POOL_BYTES: usize = 96;
pub const RUN_BYTES: usize = 16;
const JOURNAL_KEPT_MIN: usize = 1_024;
/// Beyond this the journal gives back the room that a burst took, such as that of retiring many pools.
const SPARE_EFFECTS: usize = 1 << 16;

/// A pool's units in one partition. No unit is in two of the sets.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct PoolView {
    /// Empty once the pool is retired.
    pub free: Units,
    pub booked: Units,
    /// Touched by a block that awaits its verdict, or free while the pool owes units.
    pub pending: Units,
    /// Neither booked nor for sale.
    pub closed: Units,
    pub rules: PoolRules,
    pub capacity: Option<Capacity>,
    pub retired: bool,
    /// The side may have missed changes of the closures and rules, so only those of the base chain count.
    pub is_stale: bool,
}

#[derive(Clone, Copy)]
pub struct PoolsMark {
    pub count: u32,
    pub journal: u64,
    /// How many pages are pruned.
    pub pruned: u32,
}

pub struct PoolsStash {
    created: Vec<Vec<u8>>,
    effects: Vec<Effect>,
    pruned: Vec<u32>,
}

impl PoolsStash {
    /// What the block's bookings took from a pool or gave back.
    pub fn bookings_of(&self, pool: u32) -> impl Iterator<Item = Run> {
        let own = self.effects.iter().filter(move |effect| effect.pool == pool && effect.change.is_marketplace());
        own.map(|effect| effect.run)
    }
}

/// Pools are numbered in order of creation, and no number is used twice.
pub struct Pools {
    table: Table,
    names: Names,
    numbers: Index,
    pruned: PrunedPages,
    journal: VecDeque<Effect>,
    journal_start: u64,
    freed: releases::Freed,
    /// The time and the rules of the block being applied.
    pub time_ms: u64,
    pub rules: Rules,
    /// Grows by the work that fragmented pools and searches take. It is no part of the state.
    pub work: u64,
    pub lookups: Lookups,
}

impl Pools {
    pub fn new(seed: &[u8; 16], on_base: bool) -> Pools {
        Pools {
            table: Table::new(on_base),
            names: Names::default(),
            numbers: Index::new(seed),
            pruned: PrunedPages::default(),
            journal: VecDeque::new(),
            journal_start: 0,
            freed: releases::Freed::default(),
            time_ms: 0,
            rules: Rules::default(),
            work: 0,
            lookups: Lookups::default(),
        }
    }

    pub fn mark(&self) -> PoolsMark {
        let journal = self.journal_start + self.journal.len() as u64;
        PoolsMark { count: self.table.pools.len(), journal, pruned: self.pruned.count() }
    }

    /// How many aren't pruned.
    pub fn len(&self) -> u32 {
        self.table.pools.len() - self.pruned.count() * PAGE_POOLS
    }

    /// The numbers of those.
    pub fn numbers(&self) -> impl Iterator<Item = u32> + use<'_> {
        self.numbers_from(0)
    }

    pub fn numbers_from(&self, first: u32) -> impl Iterator<Item = u32> + use<'_> {
        unpruned(&self.pruned, first..self.table.pools.len())
    }

    #[inline]
    pub fn has(&self, number: u32) -> bool {
        number < self.table.pools.len() && !self.pruned.has(number / PAGE_POOLS)
    }

    pub fn was_pruned(&self, mark: PoolsMark, number: u32) -> bool {
        self.is_pruned(number) && !self.pruned.since(mark.pruned).contains(&(number / PAGE_POOLS))
    }

    #[inline]
    pub fn is_pruned(&self, number: u32) -> bool {
        number == PRUNED_POOL || self.pruned.has(number / PAGE_POOLS)
    }

    /// About what the pools take, with their indexes. A run counts for what moving it would take.
    pub fn bytes(&self) -> usize {
        let varying = self.names.bytes(self.pruned.count()) + self.table.spilled_runs() * RUN_BYTES;
        self.len() as usize * POOL_BYTES + varying - self.pruned.held_bytes()
    }

    #[inline]
    pub fn get(&self, number: u32) -> &Pool {
        &self.table.pools[number]
    }

    /// A pool that is pruned has none, whether or not its memory is released.
    #[inline]
    pub fn digest(&self, number: u32) -> PoolDigest {
        let of_retired = || if self.is_pruned(number) { PoolDigest([0; 16]) } else { digest_in(&self.names, number) };
        self.get(number).digest().unwrap_or_else(of_retired)
    }

    #[inline]
    fn has_digest(&self, number: u32, digest: &PoolDigest) -> bool {
        let pool = self.get(number);
        pool.may_have(digest) && pool.digest().unwrap_or_else(|| digest_in(&self.names, number)) == *digest
    }

    /// Starts loading a pool.
    #[inline]
    pub fn prefetch(&self, number: u32) {
        prefetch_index::prefetch_index(std::slice::from_ref(self.get(number)), 0);
    }

    pub fn name(&self, number: u32) -> NameBytes {
        self.names.get(number)
    }

    /// The same in three parts, which copies nothing.
    #[inline]
    pub fn with_name<R>(&self, number: u32, look: impl FnOnce([&[u8]; 3]) -> R) -> R {
        self.names.with_parts(number, look)
    }

    pub fn name_text(&self, number: u32) -> String {
        String::from_utf8_lossy(&self.name(number)).into_owned()
    }

    pub fn free(&self, number: u32) -> Cow<'_, UnitSet> {
        self.table.free(number)
    }

    /// How many runs a pool's free units have, or 0 if they are few.
    #[inline]
    pub fn fragments(&self, number: u32) -> usize {
        self.table.fragments(number)
    }

    /// Whether some pool's free units are so fragmented that they are kept as a bitmap.
    pub fn has_bitmaps(&self) -> bool {
        self.table.has_bitmaps()
    }

    /// The lowest `count` units that are free in all these pools, or all of those if there are fewer.
    pub fn lowest_in_all(&self, numbers: &[u32], count: usize) -> Units {
        let sets: SmallVec<[_; 8]> = numbers.iter().map(|&number| self.free(number)).collect();
        UnitSet::lowest_in_all(&sets, count)
    }

    pub fn present(&self, number: u32) -> Cow<'_, UnitSet> {
        self.table.present.get(number)
    }

    pub fn issued(&self, number: u32) -> Option<Cow<'_, UnitSet>> {
        self.table.issued.as_ref().map(|issued| issued.get(number))
    }

    pub fn issued_count(&self, number: u32) -> usize {
        self.issued(number).map_or(0, |issued| issued.count())
    }

    pub fn retired_ms(&self, number: u32) -> Option<u64> {
        if self.is_pruned(number) { Some(0) } else { self.get(number).retired_ms() }
    }

    pub fn find(&self, digest: &PoolDigest) -> Option<u32> {
        self.find_at(self.numbers.probe(&digest.0), digest)
    }

    /// For reads of older state, in which a pool that a recent block has pruned is still there.
    pub fn find_before(&self, mark: PoolsMark, digest: &PoolDigest) -> Option<u32> {
        let was_there =
            |&number: &u32| number < mark.count && self.has_digest(number, digest) && !self.was_pruned(mark, number);
        self.numbers.candidates(self.numbers.probe(&digest.0)).map(|number| number as u32).find(was_there)
    }

    /// The first of these pools whose name has the text, unless it is pruned.
    pub fn find_containing(&self, numbers: Range<u32>, text: &Finder) -> Option<u32> {
        let pages = numbers.start / PAGE_POOLS..numbers.end.div_ceil(PAGE_POOLS);
        let within = |page| pools_of(page).start.max(numbers.start)..pools_of(page).end.min(numbers.end);
        pages.filter(|&page| !self.pruned.has(page)).find_map(|page| self.names.find(within(page), text))
    }

    /// Where about `count` pools from `start` on end, not counting those that are pruned.
    pub fn end_of(&self, start: u32, count: u32) -> u32 {
        let pages = start / PAGE_POOLS..self.table.pools.len() / PAGE_POOLS;
        let last = pages.filter(|&page| !self.pruned.has(page)).nth((count / PAGE_POOLS) as usize);
        last.map_or(self.table.pools.len(), |page| page * PAGE_POOLS)
    }

    /// The first of three steps that do what [`Pools::find`] does. Taking each step for many pools lets their cache
    /// misses overlap.
    pub fn start_finding(&self, digest: &PoolDigest) -> Probe {
        let probe = self.numbers.probe(&digest.0);
        self.numbers.prefetch(probe);
        probe
    }

    /// Takes that step for pools that are about to be stocked. A new pool's slot is in no cache.
    pub fn expect<'a>(&self, names: impl IntoIterator<Item = &'a String>) {
        let digests = PoolDigest::of_each(names.into_iter().map(String::as_bytes));
        digests.iter().for_each(|digest| _ = self.start_finding(digest));
    }

    pub fn go_on_finding(&self, probe: Probe) {
        self.numbers.candidates(probe).take(1).for_each(|number| self.prefetch(number as u32));
    }

    pub fn find_at(&self, probe: Probe, digest: &PoolDigest) -> Option<u32> {
        let mut candidates = self.numbers.candidates(probe).map(|number| number as u32);
        let is_gone = |number| self.get(number).is_retired() && self.is_pruned(number);
        candidates.find(|&number| self.has_digest(number, digest) && !is_gone(number))
    }

    pub fn find_or_create(&mut self, name: &str) -> u32 {
        let digest = PoolDigest::of(name);
        self.find(&digest).unwrap_or_else(|| {
            let number = self.table.push(digest, &Row::EMPTY, &Spill::default());
            self.names.push(name.as_bytes());
            self.numbers.insert(self.numbers.probe(&digest.0), number.into());
            number
        })
    }

    /// Adds a pool, unless its name is too long or taken.
    pub fn create(&mut self, name: &str) -> bool {
        let count = self.mark().count;
        name.len() <= POOL_NAME_BYTES_MAX && self.find_or_create(name) == count
    }

    /// Makes changes on another's word, as far as each is one that its inverse undoes. Returns whether all were.
    pub fn try_changes(&mut self, changes: &[(u32, Change, Run)]) -> bool {
        const AHEAD: usize = 8;
        let count = self.mark().count;
        changes.iter().enumerate().all(|(index, &(pool, change, run))| {
            changes.get(index + AHEAD).filter(|next| next.0 < count).inspect(|next| self.prefetch(next.0));
            let exists = pool < count && !self.is_pruned(pool);
            let takes_lowest = exists && change == Change::Take && self.get(pool).may_start_at(run.first);
            if takes_lowest && self.take_lowest_run(pool, run.size()).is_some() {
                return true;
            }
            let among = |set: Cow<UnitSet>| set.intersection(&run.into()).len();
            let is_possible = exists
                && match change {
                    Change::Take => among(self.free(pool)) == run.size(),
                    Change::Leave => among(self.free(pool)).min(among(self.present(pool))) == run.size(),
                    Change::Free | Change::Lapse => among(self.free(pool)) == 0,
                    Change::Arrive => among(self.free(pool)) + among(self.present(pool)) == 0,
                    Change::Retire => !self.get(pool).is_retired(),
                    _ => false,
                };
            if is_possible {
                self.change_run(pool, change, run);
            }
            is_possible
        })
    }

    /// The caller sees to it that the change is possible for every one of the units, so that its inverse undoes it.
    #[inline]
    pub fn change(&mut self, pool: u32, change: Change, units: &Units) {
        units.runs().iter().for_each(|&run| self.change_run(pool, change, run));
    }

    /// Has those of the units arrive that aren't here, and returns them.
    pub fn supply(&mut self, pool: u32, units: &Units) -> Units {
        let new = units.without(&self.present(pool).intersection(units));
        self.change(pool, Change::Arrive, &new);
        new
    }

    /// Takes the lowest `count` free units, if they are a run that is quickly found.
    #[inline(always)]
    pub fn take_lowest_run(&mut self, pool: u32, count: usize) -> Option<Run> {
        let (length, row) = (self.journal_start + self.journal.len() as u64 + 1, &mut self.table.pools[pool]);
        let run = row.pop_run(count)?;
        self.journal.push_back(Effect { pool, run, change: Change::Take, stamp: row.set_stamp(length as u32) });
        Some(run)
    }

    /// Takes these free units, unless they are fewer than `count`.
    pub fn take(&mut self, pool: u32, units: Units, count: usize) -> Option<Units> {
        (units.len() >= count).then_some(units).inspect(|units| self.change(pool, Change::Take, units))
    }

    pub fn retire(&mut self, pool: u32) {
        if !self.get(pool).is_retired() {
            self.change_run(pool, Change::Retire, Run { first: 0, last: 0 });
        }
    }

    #[inline]
    fn change_run(&mut self, pool: u32, change: Change, run: Run) {
        self.table.apply(pool, change, run, self.time_ms);
        self.note(pool, change, run);
    }

    /// Adds an effect to the journal without applying it.
    #[inline]
    pub fn note(&mut self, pool: u32, change: Change, run: Run) {
        let length = self.mark().journal + 1;
        let stamp = self.table.pools[pool].set_stamp(length as u32);
        self.journal.push_back(Effect { pool, run, change, stamp });
    }

    /// Takes back the effects after the journal had this length.
    pub fn undo_to(&mut self, journal: u64) {
        while self.mark().journal > journal
            && let Some(Effect { pool, run, change, stamp }) = self.journal.pop_back()
        {
            if change == Change::Retire {
                let digest = digest_in(&self.names, pool);
                self.table.pools[pool].reopen(digest);
            } else {
                self.table.apply(pool, change.inverse(), run, self.time_ms);
            }
            self.table.pools[pool].set_stamp(stamp);
            self.freed.undo(pool, self.mark().journal);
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
        // The last position before `end` that fits a stamp. If another pool's effect is there, the stamp is older
        // than the journal.
        let stamped = move |stamp: u32, end: u64| {
            let back = (end as u32).wrapping_sub(stamp) & STAMP_MASK;
            let position = end.checked_sub(u64::from(back) + 1).filter(|&position| position >= start)?;
            let effect = &self.journal[(position - self.journal_start) as usize];
            (effect.pool == pool).then_some((position, effect))
        };
        let newest = stamped(self.get(pool).stamp(), self.mark().journal);
        std::iter::successors(newest, move |&(position, effect)| stamped(effect.stamp, position))
    }

    /// The units of a pool that bookings have taken from `start` in the journal on.
    pub fn taken_since(&self, pool: u32, start: u64) -> Units {
        self.history(pool, start).filter(|(_, effect)| effect.change == Change::Take).map(|(_, own)| own.run).collect()
    }

    /// The units of a pool that anything has happened to from `start` in the journal on.
    pub fn touched_since(&self, pool: u32, start: u64) -> Units {
        self.history(pool, start).map(|(_, effect)| effect.run).collect()
    }

    /// The pool as it was when the journal's length was `pending.end`. Bookings in that span await a verdict.
    pub fn view(&self, pool: u32, pending: Range<u64>) -> PoolView {
        let (mut free, mut present) = (self.free(pool).to_units(), self.present(pool).to_units());
        let (mut waiting, mut retired) = (Units::default(), self.get(pool).is_retired());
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
        PoolView {
            free: if retired { Units::default() } else { free },
            booked,
            pending: waiting,
            retired,
            ..PoolView::default()
        }
    }

    pub fn rewind(&mut self, to: PoolsMark) -> PoolsStash {
        let effects = self.effects(to.journal..self.mark().journal).copied().collect();
        let pruned = self.pruned.since(to.pruned);
        self.pruned.unmark_down_to(to.pruned);
        self.undo_to(to.journal);
        let mut created = Vec::new();
        for number in (to.count..self.mark().count).rev() {
            self.numbers.remove(self.numbers.probe(&self.digest(number).0), number.into());
            created.push(self.names.pop());
        }
        self.table.truncate(to.count);
        PoolsStash { created, effects, pruned }
    }

    pub fn replay(&mut self, stash: PoolsStash) {
        for name in stash.created.iter().rev() {
            self.find_or_create(&String::from_utf8_lossy(name));
        }
        stash.effects.into_iter().for_each(|effect| self.change_run(effect.pool, effect.change, effect.run));
        stash.pruned.into_iter().for_each(|page| self.prune(page));
    }

    /// The pages below this can be pruned.
    pub fn full_pages(&self) -> u32 {
        self.names.full_pages()
    }

    /// Nothing may change the page's pools after this.
    pub fn prune(&mut self, page: u32) {
        let runs = pools_of(page).map(|pool| self.fragments(pool) + self.table.present.spilled_runs_of(pool));
        self.pruned.mark(page, self.names.bytes_of(pools_of(page)) + runs.sum::<usize>() * RUN_BYTES);
    }

    /// Prunes pages on another's word, as far as they are all retired. Returns whether all were.
    pub fn try_pruning(&mut self, pages: &[u32]) -> bool {
        pages.iter().all(|&page| {
            let is_past = |pool| self.get(pool).is_retired();
            let is_possible = page < self.full_pages() && !self.pruned.has(page) && pools_of(page).all(is_past);
            is_possible.then(|| self.prune(page)).is_some()
        })
    }

    pub fn pruned_since(&self, mark: PoolsMark) -> Vec<u32> {
        self.pruned.since(mark.pruned)
    }

    /// Frees the memory of the pages that were pruned up to `root`. `forget` sees each of their pools first.
    pub fn release(&mut self, root: PoolsMark, mut forget: impl FnMut(&Pools, u32)) {
        let pages = self.pruned.take_held(root.pruned);
        for number in pages.iter().flat_map(|&page| pools_of(page)) {
            forget(self, number);
            self.numbers.remove(self.numbers.probe(&digest_in(&self.names, number).0), number.into());
        }
        pages.iter().for_each(|&page| self.table.blank(page));
        self.names.remove(&pages);
    }

    /// Drops the journal before `position`.
    pub fn forget(&mut self, position: u64) {
        // A ring passes through all its room, so what one burst needed would stay in memory and never be in the cache.
        let needed = self.journal.len().max(JOURNAL_KEPT_MIN);
        if self.journal.capacity() > 4 * needed {
            self.journal.shrink_to(2 * needed);
        }
        if position > self.journal_start {
            self.freed.forget(position);
        }
        self.journal.drain(..position.saturating_sub(self.journal_start) as usize);
        self.journal_start = self.journal_start.max(position);
        if self.journal.capacity() > SPARE_EFFECTS.max(4 * self.journal.len()) {
            self.journal.shrink_to(2 * self.journal.len());
        }
    }

    /// Returns what encodes the pools. Until that has run, a booking copies the pages that it touches.
    pub fn freeze(&mut self, rules: Rules) -> impl FnOnce() -> Pieces + Send + use<> {
        let held: Vec<_> = self.pruned.held().collect();
        let (table, names, pruned) = (self.table.freeze(), self.names.freeze(&held), self.pruned.freeze());
        move || {
            let rows = |numbers| Blob::build(0, |bytes| rows::write(&table, unpruned(&pruned, numbers), rules, bytes));
            let rows = stretches(&pruned, table.pools.len()).into_iter().map(rows);
            let blobs: Vec<_> = [Blob::of(&pruned.bits())].into_iter().chain(rows).collect();
            Box::new(names.chain(blobs.into_iter().flat_map(Blob::pieces).map(Piece::from)))
        }
    }

    /// Fills pools that are still empty.
    pub fn restore(&mut self, reader: &mut BlobReader) -> Result<(), String> {
        self.names.restore(reader)?;
        self.pruned = PrunedPages::of(reader.since(Rules::V2)?);
        if self.pruned.bits().len() as u32 * u64::BITS > self.full_pages() {
            return Err("the snapshot prunes pools that it doesn't have".into());
        }
        let stretches = stretches(&self.pruned, self.names.len());
        let rules = reader.rules;
        let open = |position: u64, blob: Blob| {
            let numbers = unpruned(&self.pruned, stretches[position as usize].clone());
            let digests = digests_in(&self.names, numbers);
            let probes = Vec::from_iter(digests.iter().map(|digest| self.numbers.probe(&digest.0)));
            Ok((Rows::read(blob.contents(), digests.into_iter(), rules).map_err(|error| error.to_string())?, probes))
        };
        let (mut entries, table) = (Entries::default(), &mut self.table);
        let skip_pruned = |table: &mut Table| {
            while self.pruned.has(table.pools.len() / PAGE_POOLS) {
                table.blank(table.pools.len() / PAGE_POOLS);
            }
        };
        skip_pruned(table);
        reader.blobs(stretches.len() as u64, open, |(rows, probes): (Rows, Vec<_>)| {
            for (at, probe) in probes.into_iter().enumerate() {
                entries.push(probe, rows.push_onto(table, at).into());
                skip_pruned(table);
            }
        })?;
        self.numbers.load(entries, reader.workers);
        Ok(())
    }
}

fn digest_in(names: &Names, number: u32) -> PoolDigest {
    PoolDigest::of(&String::from_utf8_lossy(&names.get(number)))
}

fn digests_in(names: &Names, numbers: impl Iterator<Item = u32>) -> Vec<PoolDigest> {
    let (mut bytes, mut ends) = (Vec::new(), vec![0]);
    for number in numbers {
        names.with_parts(number, |parts| parts.into_iter().for_each(|part| bytes.extend_from_slice(part)));
        ends.push(bytes.len());
    }
    PoolDigest::of_each(ends.array_windows().map(|&[start, end]| &bytes[start..end]))
}

/// The numbers that each blob of a snapshot covers. There is none for pools that are all pruned.
fn stretches(pruned: &PrunedPages, count: u32) -> Vec<Range<u32>> {
    let all = (0..count).step_by(CHUNK_ITEMS as usize).map(|first| first..count.min(first + CHUNK_ITEMS as u32));
    all.filter(|numbers| unpruned(pruned, numbers.clone()).next().is_some()).collect()
}
