//! Sets of units in a few bytes each, which is enough for nearly all.

use std::borrow::Cow;

use chimera_ops::{Run, Units};

use crate::storage::{Paged, Sparse};

/// These are no runs, since they end before they start.
const UNUSED: Run = Run { first: 1, last: 0 };
const SPILLED: Run = Run { first: 2, last: 0 };

/// The sets that have too many runs, by their pools' numbers.
pub type Spill = Sparse<Units>;

/// Up to `N` runs, or the sign that the set is in a [`Spill`].
#[derive(Clone, Copy)]
pub struct Packed<const N: usize>([Run; N]);

impl<const N: usize> Packed<N> {
    fn fitting(units: &Units) -> Option<Packed<N>> {
        let runs = Some(units.runs()).filter(|runs| runs.len() <= N)?;
        Some(Packed(std::array::from_fn(|at| runs.get(at).copied().unwrap_or(UNUSED))))
    }

    pub fn new(units: Units, spill: &mut Spill, pool: u32) -> Packed<N> {
        Packed::fitting(&units).unwrap_or_else(|| {
            spill.insert(pool, units);
            Packed([SPILLED; N])
        })
    }

    fn is_spilled(&self) -> bool {
        self.0[0] == SPILLED
    }

    fn inline(&self) -> Units {
        self.0.into_iter().take_while(|run| run.first <= run.last).collect()
    }

    pub fn units<'a>(&self, spill: &'a Spill, pool: u32) -> Cow<'a, Units> {
        let spilled = self.is_spilled().then(|| spill.get(pool)).flatten();
        spilled.map_or_else(|| Cow::Owned(self.inline()), Cow::Borrowed)
    }

    pub fn edit(&mut self, spill: &mut Spill, pool: u32, change: impl FnOnce(&mut Units)) {
        let Some(units) = self.is_spilled().then(|| spill.get_mut(pool)).flatten() else {
            let mut units = self.inline();
            change(&mut units);
            *self = Packed::new(units, spill, pool);
            return;
        };
        change(units);
        if let Some(packed) = Packed::fitting(units) {
            *self = packed;
            spill.remove(pool);
        }
    }

    /// Removes and returns the lowest `count` units, if they are a run with more right above it, as is usual.
    #[inline]
    pub fn pop_run(&mut self, count: usize) -> Option<Run> {
        let lowest = &mut self.0[0];
        let rest = u16::try_from(count).ok().filter(|&count| count > 0)?.checked_add(lowest.first)?;
        (rest <= lowest.last).then(|| Run { first: std::mem::replace(&mut lowest.first, rest), last: rest - 1 })
    }
}

/// A set of units for each pool, which is seldom touched and nearly always one run.
#[derive(Default)]
pub struct Column {
    sets: Paged<Packed<1>>,
    spill: Spill,
}

impl Column {
    pub fn get(&self, pool: u32) -> Cow<'_, Units> {
        self.sets[pool].units(&self.spill, pool)
    }

    pub fn edit(&mut self, pool: u32, change: impl FnOnce(&mut Units)) {
        self.sets[pool].edit(&mut self.spill, pool, change);
    }

    pub fn push(&mut self, units: Units) {
        self.sets.push(Packed::new(units, &mut self.spill, self.sets.len()));
    }

    /// The sets that are dropped must be empty.
    pub fn truncate(&mut self, count: u32) {
        self.sets.truncate(count);
    }

    pub fn freeze(&mut self) -> Column {
        Column { sets: self.sets.freeze(), spill: self.spill.freeze() }
    }
}
