//! Which of the blocks that have left the tree still keep their outcomes.
//!
//! Few validators feed a gateway. The others need only enough for a gateway whose source has just failed.

use std::collections::VecDeque;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use chimera_types::Hash;

/// A validator that feeds nobody keeps this share of the budget, and beyond it the blocks of this long a time.
const SPARE_SHARE: usize = 16;
const SPARE_MS: u64 = 1_500;
/// How long after its last extract it still keeps everything, for a gateway that comes back.
const FEEDS_FOR_MS: u64 = 30_000;

pub struct Retired {
    pub block: Hash,
    pub time_ms: u64,
    pub bytes: usize,
}

#[derive(Default)]
pub struct Recent {
    /// Oldest first.
    blocks: VecDeque<Retired>,
    bytes: usize,
    newest_ms: u64,
    feeds_until_ms: AtomicU64,
}

impl Recent {
    pub fn push(&mut self, block: Retired) {
        self.bytes += block.bytes;
        self.blocks.push_back(block);
    }

    /// A block of this time has been executed. It leaves the tree seconds later, so ages count from here.
    pub fn on_block(&mut self, time_ms: u64) {
        self.newest_ms = time_ms;
    }

    /// An extract of a block of this time has been made.
    pub fn on_extract(&self, time_ms: u64) {
        self.feeds_until_ms.fetch_max(time_ms.max(self.newest_ms).saturating_add(FEEDS_FOR_MS), Relaxed);
    }

    /// Drops the oldest blocks for as long as they are gone. An empty one takes none of the budget.
    pub fn forget(&mut self, is_gone: impl Fn(&Hash) -> bool) {
        while let Some(oldest) = self.blocks.pop_front_if(|oldest| is_gone(&oldest.block)) {
            self.bytes -= oldest.bytes;
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn feeds_gateway(&self) -> bool {
        self.newest_ms < self.feeds_until_ms.load(Relaxed)
    }

    /// The oldest block, if it need not be kept.
    pub fn pop_excess(&mut self, budget: usize) -> Option<Retired> {
        let is_spare = self.bytes > budget / SPARE_SHARE && !self.feeds_gateway();
        let goes =
            self.bytes > budget || (is_spare && self.newest_ms.saturating_sub(self.blocks.front()?.time_ms) > SPARE_MS);
        let oldest = goes.then(|| self.blocks.pop_front())??;
        self.bytes -= oldest.bytes;
        Some(oldest)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Adds a block every 100 ms, and returns how many are kept then.
    fn run(recent: &mut Recent, blocks: u64, bytes: usize) -> usize {
        for _ in 0..blocks {
            recent.on_block(recent.newest_ms + 100);
            recent.push(Retired { block: Hash::ZERO, time_ms: recent.newest_ms, bytes });
            while recent.pop_excess(16_000).is_some() {}
        }
        recent.blocks.len()
    }

    #[test]
    fn only_a_validator_that_feeds_a_gateway_fills_its_budget() {
        let mut recent = Recent::default();
        assert_eq!(run(&mut recent, 200, 100), 16);
        recent.on_extract(0);
        assert_eq!(run(&mut recent, 200, 100), 160);
        assert_eq!(run(&mut recent, 200, 100), 16);
    }

    #[test]
    fn empty_blocks_go_once_they_are_forgotten() {
        let mut recent = Recent::default();
        run(&mut recent, 200, 0);
        recent.push(Retired { block: Hash::of("kept", &1), time_ms: 0, bytes: 7 });
        recent.forget(|block| *block == Hash::ZERO);
        assert_eq!((recent.blocks.len(), recent.bytes), (1, 7));
    }

    #[test]
    fn small_blocks_stay_longer_and_large_ones_within_the_budget() {
        assert_eq!(run(&mut Recent::default(), 200, 10), 100);
        assert_eq!(run(&mut Recent::default(), 200, 4_000), 4);
    }
}
