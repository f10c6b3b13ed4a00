//! The units that unsettled blocks have freed, and what looking for them counts as.
//!
//! Of those blocks' effects a snapshot holds only the releases, so nothing else of them may bear on a later block.

use std::collections::BTreeSet;
use std::sync::{Mutex, PoisonError};

use chimera_ops::Run;

use crate::pools::Pools;
use crate::pools::change::Change;

/// An index of the journal's releases. Many bookings make one and few blocks ask for any, so only a question brings it up to date.
#[derive(Default)]
pub(super) struct Freed(Mutex<Indexed>);

#[derive(Default)]
struct Indexed {
    /// The pool and the position of each [`Change::Free`] before `end`.
    places: BTreeSet<(u32, u64)>,
    end: u64,
}

impl Freed {
    fn indexed(&mut self) -> &mut Indexed {
        self.0.get_mut().unwrap_or_else(PoisonError::into_inner)
    }

    /// The journal's last effect was taken back.
    pub fn undo(&mut self, pool: u32, position: u64) {
        let Indexed { places, end } = self.indexed();
        if position < *end {
            places.remove(&(pool, position));
            *end = position;
        }
    }

    pub fn forget(&mut self, before: u64) {
        self.indexed().places.retain(|&(_, at)| at >= before);
    }
}

impl Pools {
    /// The runs that bookings gave back at or after `start` in the journal, with their positions there. Also how many
    /// effects that counts as looking at.
    pub fn releases(&self, pool: u32, start: u64) -> (Vec<(u64, Run)>, usize) {
        let Indexed { places, end } = &mut *self.freed.0.lock().unwrap_or_else(PoisonError::into_inner);
        let new = std::mem::replace(end, self.mark().journal).max(self.journal_start)..*end;
        let freeing = self.effects(new.clone()).zip(new).filter(|(effect, _)| effect.change == Change::Free);
        places.extend(freeing.map(|(effect, at)| (effect.pool, at)));
        let run_at = |&(_, at): &(u32, u64)| (at, self.journal[(at - self.journal_start) as usize].run);
        let releases: Vec<_> = places.range((pool, start)..=(pool, u64::MAX)).map(run_at).collect();
        let seen = if self.rules.counts_only_releases() { releases.len() } else { self.count_effects(pool, start) };
        (releases, seen)
    }

    fn count_effects(&self, pool: u32, start: u64) -> usize {
        self.lookups.note();
        let counts = |change| change != Change::Inferred || !self.lookups.skips_inferred;
        self.history(pool, start).filter(|(_, effect)| counts(effect.change)).count()
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_index_agrees_with_the_journal_whenever_it_is_asked(steps in vec((0..8u8, 0..2u32, 0..4u64), 0..200)) {
            let mut pools = Pools::new(&[0; 16], false);
            for name in ["one", "two"] {
                pools.create(name);
            }
            for (step, pool, count) in steps {
                let (start, end) = (pools.journal_start, pools.mark().journal);
                let (run, inside) = (Run { first: end as u16, last: end as u16 }, end.min(start + count));
                match step {
                    0..4 => pools.note(pool, Change::Free, run),
                    4 => pools.note(pool, Change::Take, run),
                    5 => pools.undo_to(start.max(end.saturating_sub(count))),
                    6 => pools.forget(inside),
                    _ => {
                        let all = (inside..).zip(pools.effects(inside..end));
                        let own = all.filter(|(_, effect)| (effect.pool, effect.change) == (pool, Change::Free));
                        let expected = Vec::from_iter(own.map(|(at, effect)| (at, effect.run)));
                        prop_assert_eq!(pools.releases(pool, inside).0, expected);
                    }
                }
            }
        }
    }
}
