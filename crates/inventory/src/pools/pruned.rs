//! Which of a side's pages of pools are pruned.
//!
//! A block that prunes a page only marks it, so that this can be undone and older state can still be read. The page's
//! memory is released once the block is at or below the root.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use crate::storage::PAGE_ITEMS;

pub const PAGE_POOLS: u32 = PAGE_ITEMS as u32;

pub fn pools_of(page: u32) -> Range<u32> {
    page * PAGE_POOLS..(page + 1) * PAGE_POOLS
}

pub fn unpruned(pruned: &PrunedPages, numbers: Range<u32>) -> impl Iterator<Item = u32> {
    let pages = (numbers.start / PAGE_POOLS..numbers.end.div_ceil(PAGE_POOLS)).filter(|&page| !pruned.has(page));
    pages.map(pools_of).flat_map(move |page| page.start.max(numbers.start)..page.end.min(numbers.end))
}

#[derive(Default)]
pub struct PrunedPages {
    /// A bit for each page.
    bits: Arc<Vec<u64>>,
    count: u32,
    /// Those that are marked and not released, oldest first, each with the bytes that it still takes.
    held: VecDeque<(u32, usize)>,
    held_bytes: usize,
}

impl PrunedPages {
    /// All of them count as released.
    pub fn of(bits: Vec<u64>) -> PrunedPages {
        PrunedPages {
            count: bits.iter().map(|word| word.count_ones()).sum(),
            bits: bits.into(),
            ..PrunedPages::default()
        }
    }

    #[inline]
    pub fn has(&self, page: u32) -> bool {
        self.bits.get(page as usize / 64).is_some_and(|word| word >> (page % 64) & 1 == 1)
    }

    pub fn count(&self) -> u32 {
        self.count
    }

    pub fn held(&self) -> impl Iterator<Item = u32> {
        self.held.iter().map(|&(page, _)| page)
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// Those that were marked after there were `count`, oldest first. They must still be held.
    pub fn since(&self, count: u32) -> Vec<u32> {
        self.held().skip(self.held.len() - (self.count - count) as usize).collect()
    }

    pub fn mark(&mut self, page: u32, bytes: usize) {
        let (bits, word) = (Arc::make_mut(&mut self.bits), page as usize / 64);
        bits.resize(bits.len().max(word + 1), 0);
        bits[word] |= 1 << (page % 64);
        self.held.push_back((page, bytes));
        (self.count, self.held_bytes) = (self.count + 1, self.held_bytes + bytes);
    }

    pub fn unmark_down_to(&mut self, count: u32) {
        while let Some((page, bytes)) = self.held.pop_back_if(|_| self.count > count) {
            let bits = Arc::make_mut(&mut self.bits);
            bits[page as usize / 64] &= !(1 << (page % 64));
            // A snapshot has these words, so they must not depend on what was undone.
            while bits.pop_if(|word| *word == 0).is_some() {}
            (self.count, self.held_bytes) = (self.count - 1, self.held_bytes - bytes);
        }
    }

    /// Those among the first `count` that are held, which the caller must now release.
    pub fn take_held(&mut self, count: u32) -> Vec<u32> {
        let due: Vec<_> = self.held.drain(..self.held.len() - (self.count - count) as usize).collect();
        self.held_bytes -= due.iter().map(|&(_, bytes)| bytes).sum::<usize>();
        due.into_iter().map(|(page, _)| page).collect()
    }

    pub fn freeze(&self) -> PrunedPages {
        PrunedPages { bits: self.bits.clone(), count: self.count, ..PrunedPages::default() }
    }

    pub fn bits(&self) -> &[u64] {
        &self.bits
    }
}
