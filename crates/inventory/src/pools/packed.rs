//! Sets of units in a few bytes each, which is enough for nearly all.

use std::borrow::Cow;

use chimera_ops::{Run, Units};

use crate::pools::pruned::PAGE_POOLS;
use crate::pools::unit_set::UnitSet;
use crate::storage::Paged;

/// It is no run, since it ends before it starts.
const UNUSED: Run = Run { first: 1, last: 0 };
/// A slot's number is written as two halves of this many bits, with a further bit that makes them no run either.
const HALF_BITS: u32 = 15;
const SPILLED: u16 = 1 << HALF_BITS;

/// The sets that have too many runs.
#[derive(Default)]
pub struct Spill {
    slots: Paged<UnitSet>,
    vacant: Vec<u32>,
    /// In all the slots.
    pub runs: usize,
    pub bitmaps: usize,
}

impl Spill {
    fn insert(&mut self, units: UnitSet) -> u32 {
        (self.runs, self.bitmaps) = (self.runs + units.run_count(), self.bitmaps + usize::from(units.is_bitmap()));
        let Some(slot) = self.vacant.pop() else {
            self.slots.push(units);
            return self.slots.len() - 1;
        };
        self.slots[slot] = units;
        slot
    }

    fn remove(&mut self, slot: u32) {
        let units = std::mem::take(&mut self.slots[slot]);
        (self.runs, self.bitmaps) = (self.runs - units.run_count(), self.bitmaps - usize::from(units.is_bitmap()));
        self.vacant.push(slot);
    }

    pub fn freeze(&mut self) -> Spill {
        Spill { slots: self.slots.freeze(), vacant: Vec::new(), runs: self.runs, bitmaps: self.bitmaps }
    }
}

/// Up to `N` runs, or a slot in a [`Spill`].
#[derive(Clone, Copy)]
pub struct Packed<const N: usize>([Run; N]);

impl<const N: usize> Packed<N> {
    pub const EMPTY: Packed<N> = Packed([UNUSED; N]);

    /// Frees its slot, if it has one. It must not be used again.
    pub fn release(self, spill: &mut Spill) {
        self.slot().into_iter().for_each(|slot| spill.remove(slot));
    }

    fn fitting(units: &UnitSet) -> Option<Packed<N>> {
        let UnitSet::Listed(units) = units else { return None };
        let runs = Some(units.runs()).filter(|runs| runs.len() <= N)?;
        Some(Packed(std::array::from_fn(|at| runs.get(at).copied().unwrap_or(UNUSED))))
    }

    pub fn new(units: impl Into<UnitSet>, spill: &mut Spill) -> Packed<N> {
        let units = units.into();
        Packed::fitting(&units).unwrap_or_else(|| {
            let slot = spill.insert(units);
            Packed([Run { first: SPILLED | (slot >> HALF_BITS) as u16, last: slot as u16 & !SPILLED }; N])
        })
    }

    fn slot(&self) -> Option<u32> {
        let Run { first, last } = self.0[0];
        (first >= SPILLED && last < SPILLED).then(|| u32::from(first - SPILLED) << HALF_BITS | u32::from(last))
    }

    fn inline(&self) -> Units {
        Units::of_runs(&self.0[..self.0.iter().filter(|run| run.first <= run.last).count()])
    }

    pub fn units<'a>(&self, spill: &'a Spill) -> Cow<'a, UnitSet> {
        self.slot().map_or_else(|| Cow::Owned(UnitSet::Listed(self.inline())), |slot| Cow::Borrowed(&spill.slots[slot]))
    }

    pub fn to_units(self, spill: &Spill) -> Units {
        self.slot().map_or_else(|| self.inline(), |slot| spill.slots[slot].to_units())
    }

    /// Whether they have the same units. Both belong to that spill.
    #[inline]
    pub fn equals(&self, other: &Packed<N>, spill: &Spill) -> bool {
        self.0 == other.0 || (self.slot().or(other.slot()).is_some() && self.to_units(spill) == other.to_units(spill))
    }

    /// The same set, for another spill.
    #[inline]
    pub fn copy(self, from: &Spill, to: &mut Spill) -> Packed<N> {
        self.slot().map_or(self, |slot| Packed::new(from.slots[slot].clone(), to))
    }

    /// 0 unless the set is in the spill.
    #[inline]
    pub fn spilled_runs(&self, spill: &Spill) -> usize {
        self.slot().map_or(0, |slot| spill.slots[slot].run_count())
    }

    /// Puts a run in, or else takes it out.
    pub fn set(&mut self, spill: &mut Spill, run: Run, member: bool) {
        let Some(slot) = self.slot() else {
            let mut units = self.inline();
            units.set(run, member);
            *self = Packed::new(units, spill);
            return;
        };
        let set = &mut spill.slots[slot];
        let (runs, bitmaps) = (spill.runs - set.run_count(), spill.bitmaps - usize::from(set.is_bitmap()));
        set.set(run, member);
        (spill.runs, spill.bitmaps) = (runs + set.run_count(), bitmaps + usize::from(set.is_bitmap()));
        if let Some(packed) = Packed::fitting(set) {
            *self = packed;
            spill.remove(slot);
        }
    }

    #[inline]
    pub fn may_start_at(&self, unit: u16) -> bool {
        self.0[0].first == unit
    }

    /// Removes and returns the lowest `count` units, if they are a run and the set isn't spilled, as is usual.
    #[inline]
    pub fn pop_run(&mut self, count: usize) -> Option<Run> {
        let lowest = &mut self.0[0];
        let rest = u16::try_from(count).ok().filter(|&count| count > 0)?.checked_add(lowest.first)?;
        let run = Run { first: lowest.first, last: rest - 1 };
        if rest <= lowest.last {
            lowest.first = rest;
        } else if run.last == lowest.last {
            self.0 = std::array::from_fn(|at| self.0.get(at + 1).copied().unwrap_or(UNUSED));
        } else {
            return None;
        }
        Some(run)
    }
}

/// A set of units for each pool, which is seldom touched and nearly always one run.
#[derive(Default)]
pub struct Column {
    pub(super) sets: Paged<Packed<1>>,
    pub(super) spill: Spill,
}

impl Column {
    pub fn get(&self, pool: u32) -> Cow<'_, UnitSet> {
        self.sets[pool].units(&self.spill)
    }

    pub fn set(&mut self, pool: u32, run: Run, member: bool) {
        self.sets[pool].set(&mut self.spill, run, member);
    }

    pub fn spilled_runs(&self) -> usize {
        self.spill.runs
    }

    pub fn push(&mut self, units: Packed<1>, from: &Spill) {
        self.sets.push(units.copy(from, &mut self.spill));
    }

    pub fn spilled_runs_of(&self, pool: u32) -> usize {
        self.sets[pool].spilled_runs(&self.spill)
    }

    /// Empties a page's sets and gives their memory back, or appends such a page.
    pub fn blank(&mut self, page: u32) {
        let pools = page * PAGE_POOLS..self.sets.len().min((page + 1) * PAGE_POOLS);
        pools.for_each(|pool| self.sets[pool].release(&mut self.spill));
        self.sets.blank(page, Packed::EMPTY);
    }

    /// The sets that are dropped must be empty.
    pub fn truncate(&mut self, count: u32) {
        self.sets.truncate(count);
    }

    pub fn freeze(&mut self) -> Column {
        Column { sets: self.sets.freeze(), spill: self.spill.freeze() }
    }
}
