//! The units that a side can give to a pull.

use chimera_ops::Units;
use chimera_types::{Height, PartitionId, Rules};

use crate::pools::change::{Change, UNKNOWN_POOL};
use crate::pools::unit_set::UnitSet;
use crate::state::side::{Side, SideSummary};

impl Side {
    /// The time and the rules by which claims are judged.
    pub fn now(&self) -> (u64, Rules) {
        (self.pools.time_ms, self.summary.rules)
    }

    pub fn is_shared(&self, pool: u32) -> bool {
        self.summary.v2.policies.get(pool).is_some_and(|policy| policy.rules.shared)
    }

    /// Whether this is a pool that the side lacks, and that its base chain may share.
    pub fn may_be_untold(&self, pool: u32) -> bool {
        pool == UNKNOWN_POOL && self.partition != self.base
    }

    pub fn units_for_sale(&self, pool: u32) -> Units {
        self.for_sale(pool).to_units()
    }

    pub fn for_sale(&self, pool: u32) -> UnitSet {
        if pool == UNKNOWN_POOL || self.pools.get(pool).is_retired() || self.summary.v2.withheld.contains(&pool) {
            return UnitSet::default();
        }
        let (free, policy) = (self.pools.free(pool), self.summary.v2.policies.get(pool));
        policy.and_then(|policy| free.without(&policy.barred())).map_or_else(|| free.into_owned(), |(open, _)| open)
    }

    pub fn shared_units(&self, pool: u32) -> Option<Units> {
        self.is_shared(pool).then(|| self.units_for_sale(pool))
    }

    /// The units of a pool that the unsettled blocks above `height` have released.
    pub fn released_above(&self, pool: u32, height: Height) -> Units {
        let releases = self.summary.unsettled_above(height).map(|start| self.pools.releases(pool, start).0);
        releases.into_iter().flatten().map(|(_, run)| run).collect()
    }

    /// Notes the departures among a mirrored block's `effects`. It `sends` to these peers, each up to a count of transfers.
    pub(crate) fn note_departures<T>(&mut self, effects: &[(u32, Change, T)], sends: Vec<(PartitionId, u64)>) {
        let SideSummary { departures, channels, .. } = &mut self.summary;
        departures.sweep(self.pools.time_ms, |to| channels[&to].acknowledged_as_seen());
        // A pool may become shared while its units are on their way.
        let left = effects.iter().filter(|(_, change, _)| *change == Change::Leave);
        departures.note(left.map(|&(pool, ..)| pool), sends);
    }
}
