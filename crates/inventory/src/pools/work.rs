//! Counts the work that depends on the state, and not on an operation's size. See journal/work.md.

use chimera_ops::Author;
use chimera_types::BLOCK_WORK_MAX;

use crate::pools::unit_set::LISTED_RUNS_MAX;

/// Runs of units that are copied or compared in one unit of work.
pub const RUNS_PER_WORK: usize = 8;
/// A pass over a whole bitmap.
const BITMAP_WORK: usize = 4;

/// The work of finding a few free units in a pool, beyond the usual.
#[inline]
pub fn lookup_work(fragments: usize) -> u64 {
    (fragments.min(LISTED_RUNS_MAX) * BITMAP_WORK / LISTED_RUNS_MAX) as u64
}

/// Counts one block's work beyond what its operations' sizes paid for.
#[derive(Default)]
pub struct Meter {
    /// In place of [`BLOCK_WORK_MAX`].
    pub lower_budget: Option<u64>,
    extra: u64,
    /// The last is that of the batch being executed.
    shares: Vec<Share>,
    /// What the batch being executed has paid for and not used, unless it has overrun.
    batch_credit: Option<u64>,
    has_crowded_out: bool,
}

struct Share {
    author: Author,
    paid: u64,
    extra: u64,
}

impl Meter {
    pub fn begin_block(&mut self) {
        (self.extra, self.has_crowded_out) = (0, false);
        self.shares.clear();
    }

    pub fn begin_batch(&mut self, author: &Author, paid: u64) {
        let known = self.shares.iter().rposition(|share| share.author == *author).map(|at| self.shares.swap_remove(at));
        let mut share = known.unwrap_or_else(|| Share { author: author.clone(), paid: 0, extra: 0 });
        share.paid += paid;
        self.shares.push(share);
        self.batch_credit = Some(paid);
    }

    pub fn extra(&self) -> u64 {
        self.extra
    }

    /// Whether an operation was put off although its own batch had not overrun.
    pub fn has_crowded_out(&self) -> bool {
        self.has_crowded_out
    }

    #[inline]
    pub fn count(&mut self, extra: u64) {
        self.extra += extra;
        self.batch_credit = self.batch_credit.and_then(|credit| credit.checked_sub(extra));
        self.shares.last_mut().into_iter().for_each(|share| share.extra += extra);
    }

    /// Whether the author's further operations must wait for another block. That takes a block beyond its budget, and
    /// an author that has cost twice what it paid, so nobody's ordinary operations wait because of another's.
    #[inline]
    pub fn puts_off(&mut self) -> bool {
        let budget = self.lower_budget.unwrap_or(BLOCK_WORK_MAX);
        let is_spent = self.extra > budget && self.shares.last().is_some_and(|share| share.extra > share.paid);
        self.has_crowded_out |= is_spent && self.batch_credit.is_some();
        is_spent
    }
}
