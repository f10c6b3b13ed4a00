//! The present state of one side's pools, in about 40 bytes each.

use std::borrow::Cow;

use chimera_ops::wire::PoolDigest;
use chimera_ops::{Run, Units};

use crate::pools::change::Change;
use crate::pools::packed::{Column, Packed, Spill};
use crate::pools::pruned::PAGE_POOLS;
use crate::pools::unit_set::UnitSet;
use crate::storage::Paged;

/// A pool remembers this much of a position in the journal.
pub const STAMP_MASK: u32 = u32::MAX >> 1;
const RETIRED: u32 = !STAMP_MASK;
/// How much of its digest a retired pool keeps.
const KEPT_BYTES: usize = 8;

/// All that a booking touches. The nights of a stay are neighbors, and two share a cache line.
#[derive(Clone, Copy)]
#[repr(align(32))]
pub struct Pool {
    /// The digest. Once the pool is retired its second half is the time of that, which so takes no further room.
    id: [u8; 16],
    free: Packed<3>,
    /// The stamp, and `RETIRED`.
    marks: u32,
}

impl Pool {
    pub const PRUNED: Pool = Pool { id: [0; 16], free: Packed::EMPTY, marks: RETIRED };

    /// That of a retired pool has to be worked out from its name.
    #[inline]
    pub fn digest(&self) -> Option<PoolDigest> {
        (!self.is_retired()).then_some(PoolDigest(self.id))
    }

    #[inline]
    pub fn may_have(&self, digest: &PoolDigest) -> bool {
        self.id[..KEPT_BYTES] == digest.0[..KEPT_BYTES]
    }

    pub fn retired_ms(&self) -> Option<u64> {
        self.id.last_chunk().filter(|_| self.is_retired()).map(|time| u64::from_le_bytes(*time))
    }

    fn retire(&mut self, time_ms: u64) {
        self.marks |= RETIRED;
        self.id[KEPT_BYTES..].copy_from_slice(&time_ms.to_le_bytes());
    }

    pub fn reopen(&mut self, digest: PoolDigest) {
        (self.id, self.marks) = (digest.0, self.marks & !RETIRED);
    }

    #[inline]
    pub fn is_retired(&self) -> bool {
        self.marks & RETIRED != 0
    }

    /// The low bits of the journal's length just after this pool's latest effect.
    pub fn stamp(&self) -> u32 {
        self.marks & STAMP_MASK
    }

    /// Returns the stamp before.
    #[inline]
    pub fn set_stamp(&mut self, stamp: u32) -> u32 {
        let marks = self.marks & RETIRED | stamp & STAMP_MASK;
        std::mem::replace(&mut self.marks, marks) & STAMP_MASK
    }

    /// Whether any run that [`Pool::pop_run`] returns starts at this unit.
    #[inline]
    pub fn may_start_at(&self, unit: u16) -> bool {
        self.free.may_start_at(unit)
    }

    #[inline]
    pub fn pop_run(&mut self, count: usize) -> Option<Run> {
        self.free.pop_run(count)
    }
}

/// All of a pool but its name.
#[derive(Clone, Copy)]
pub struct Row {
    pub free: Packed<3>,
    pub present: Packed<1>,
    pub issued: Packed<1>,
    pub retired_ms: Option<u64>,
}

impl Row {
    pub const EMPTY: Row = Row { free: Packed::EMPTY, present: Packed::EMPTY, issued: Packed::EMPTY, retired_ms: None };
}

#[derive(Default)]
pub struct Table {
    pub pools: Paged<Pool>,
    free: Spill,
    /// The free units that some pools had before [`Table::hide`].
    hidden: Vec<(u32, Packed<3>)>,
    /// The units that are in this partition, free or booked.
    pub present: Column,
    /// On a base chain only: the units that the ledger has in any partition.
    pub issued: Option<Column>,
}

impl Table {
    pub fn new(on_base: bool) -> Table {
        Table { issued: on_base.then(Column::default), ..Table::default() }
    }

    pub fn free(&self, pool: u32) -> Cow<'_, UnitSet> {
        self.pools[pool].free.units(&self.free)
    }

    /// How many runs a pool's free units have, or 0 if they are few.
    #[inline]
    pub fn fragments(&self, pool: u32) -> usize {
        self.pools[pool].free.spilled_runs(&self.free)
    }

    /// See [`crate::pools::Pools::hide`].
    pub fn hide(&mut self, pool: u32, units: &Units) -> usize {
        let Some((rest, runs)) = self.free(pool).without(units) else { return 0 };
        let rest = Packed::new(rest, &mut self.free);
        self.hidden.push((pool, std::mem::replace(&mut self.pools[pool].free, rest)));
        runs
    }

    pub fn show_hidden(&mut self) {
        while let Some((pool, free)) = self.hidden.pop() {
            std::mem::replace(&mut self.pools[pool].free, free).release(&mut self.free);
        }
    }

    pub fn has_bitmaps(&self) -> bool {
        self.free.bitmaps > 0
    }

    pub fn spilled_runs(&self) -> usize {
        self.free.runs + self.present.spilled_runs()
    }

    #[inline]
    pub fn row(&self, pool: u32) -> Row {
        Row {
            free: self.pools[pool].free,
            present: self.present.sets[pool],
            issued: self.issued.as_ref().map_or(Packed::EMPTY, |issued| issued.sets[pool]),
            retired_ms: self.pools[pool].retired_ms(),
        }
    }

    /// Those of a row's three sets.
    pub fn spills(&self) -> [Option<&Spill>; 3] {
        [Some(&self.free), Some(&self.present.spill), self.issued.as_ref().map(|issued| &issued.spill)]
    }

    /// All of the row's sets belong to the spill `from`.
    pub fn push(&mut self, digest: PoolDigest, row: &Row, from: &Spill) -> u32 {
        let pool = self.pools.len();
        self.pools.push(Pool { id: digest.0, free: row.free.copy(from, &mut self.free), marks: 0 });
        self.present.push(row.present, from);
        if let Some(issued) = &mut self.issued {
            issued.push(row.issued, from);
        }
        row.retired_ms.into_iter().for_each(|time_ms| self.pools[pool].retire(time_ms));
        pool
    }

    /// Gives a page's memory back, or appends such a page. Its pools are then retired and empty, and have no digest.
    pub fn blank(&mut self, page: u32) {
        for pool in page * PAGE_POOLS..self.pools.len().min((page + 1) * PAGE_POOLS) {
            self.pools[pool].free.release(&mut self.free);
        }
        self.pools.blank(page, Pool::PRUNED);
        self.issued.iter_mut().chain([&mut self.present]).for_each(|column| column.blank(page));
    }

    /// The pools that are dropped must be as they were made.
    pub fn truncate(&mut self, count: u32) {
        self.pools.truncate(count);
        self.issued.iter_mut().chain([&mut self.present]).for_each(|column| column.truncate(count));
    }

    /// Any change but [`Change::Reopen`], which needs the digest.
    #[inline]
    pub fn apply(&mut self, pool: u32, change: Change, run: Run, time_ms: u64) {
        if matches!(
            change,
            Change::Take | Change::Free | Change::Arrive | Change::Leave | Change::Lapse | Change::Unlapse
        ) {
            self.pools[pool].free.set(
                &mut self.free,
                run,
                matches!(change, Change::Free | Change::Arrive | Change::Lapse),
            );
        }
        match (change, &mut self.issued) {
            (Change::Arrive | Change::Leave, _) => self.present.set(pool, run, change == Change::Arrive),
            (Change::Issue | Change::Revoke, Some(issued)) => issued.set(pool, run, change == Change::Issue),
            (Change::Retire, _) => self.pools[pool].retire(time_ms),
            _ => {}
        }
    }

    pub fn freeze(&mut self) -> Table {
        Table {
            pools: self.pools.freeze(),
            free: self.free.freeze(),
            hidden: Vec::new(),
            present: self.present.freeze(),
            issued: self.issued.as_mut().map(Column::freeze),
        }
    }
}
