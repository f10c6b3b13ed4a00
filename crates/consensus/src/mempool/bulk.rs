//! Whether a partition orders so much that it should leave the convoys. Its blocks then save little by sharing a list, and
//! keep the thread of all other partitions. With a leader of its own it gets a thread, standbys and a throttle.
//!
//! It goes by the blocks' own times, so all voters find it out at the same block.

/// About 3,000 bookings a second.
const COST_PER_MS_MAX: u64 = 60;
const BURST_MAX: u64 = 40_000;
/// So one heavy block isn't worth a change of leader, and a series is.
const BLOCK_COST_MAX: u64 = BURST_MAX * 3 / 4;
/// Leaving the convoys and returning each cost a pause, so a short dip doesn't count.
const CALM_AFTER_MS: u64 = 10_000;

#[derive(Default)]
pub(crate) struct Bulk {
    /// The cost beyond that rate, as of a time.
    excess: u64,
    at_ms: u64,
    calm_from_ms: u64,
}

impl Bulk {
    pub fn on_block(&mut self, work: u64, bytes: usize, time_ms: u64) {
        let excess = self.excess_at(time_ms) + super::cost_of(work, bytes).min(BLOCK_COST_MAX);
        (self.excess, self.at_ms) = (excess.min(2 * BURST_MAX), time_ms);
        if excess > BURST_MAX {
            self.calm_from_ms = time_ms.saturating_add(CALM_AFTER_MS);
        }
    }

    fn excess_at(&self, time_ms: u64) -> u64 {
        self.excess.saturating_sub(COST_PER_MS_MAX.saturating_mul(time_ms.saturating_sub(self.at_ms)))
    }

    pub fn is_great(&self, wall_ms: u64) -> bool {
        self.excess_at(wall_ms) > BURST_MAX
    }

    pub fn is_growing(&self, wall_ms: u64) -> bool {
        self.excess_at(wall_ms) > BURST_MAX / 2
    }

    pub fn is_calm(&self, wall_ms: u64) -> bool {
        wall_ms >= self.calm_from_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_steady_flood_or_a_series_of_heavy_blocks_is_great_and_soon_forgotten() {
        let after = |blocks: u64, work: u64, gap_ms: u64, rest_ms: u64| {
            let mut bulk = Bulk::default();
            (1..=blocks).for_each(|block| bulk.on_block(work, 0, block * gap_ms));
            bulk.is_great(blocks * gap_ms + rest_ms)
        };
        assert_eq!([after(1_000, 1_400, 25, 0), after(1, 200_000, 25, 0)], [false; 2]);
        assert_eq!([after(20, 6_000, 25, 100), after(4, 200_000, 200, 100)], [true; 2]);
        assert!(!after(1_000, 6_000, 25, 700));
    }
}
