//! The units that unsettled blocks have freed, and what looking for them counts as.
//!
//! Of those blocks' effects a snapshot holds only the releases, so nothing else of them may bear on a later block.

use chimera_ops::Run;

use crate::pools::Pools;
use crate::pools::change::Change;

impl Pools {
    /// The runs that bookings gave back at or after `start` in the journal, with their positions there. Also how many
    /// effects that counts as looking at.
    pub fn releases(&self, pool: u32, start: u64) -> (Vec<(u64, Run)>, usize) {
        let run_at = |&(_, at): &(u32, u64)| (at, self.journal[(at - self.journal_start) as usize].run);
        let releases: Vec<_> = self.freed.range((pool, start)..=(pool, u64::MAX)).map(run_at).collect();
        let seen = if self.rules.counts_only_releases() { releases.len() } else { self.count_effects(pool, start) };
        (releases, seen)
    }

    fn count_effects(&self, pool: u32, start: u64) -> usize {
        self.lookups.note();
        let counts = |change| change != Change::Inferred || !self.lookups.skips_inferred;
        self.history(pool, start).filter(|(_, effect)| counts(effect.change)).count()
    }
}
