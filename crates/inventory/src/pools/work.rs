//! Counts the work that depends on the state, and not on an operation's size. See journal/work.md.

use chimera_ops::Author;
use chimera_types::BLOCK_WORK_MAX;

use crate::pools::guess::Guess;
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
    pub guess: Guess,
    extra: u64,
    /// In the order of their first batches.
    shares: Vec<Share>,
    /// The share of the batch being executed.
    current: usize,
    is_doubtful: bool,
    /// How many operations have asked whether they are put off since the first doubtful lookup.
    operations: usize,
    /// For each batch, the last of those that wasn't, and that missing work could have put off.
    next_cuts: Vec<Option<usize>>,
}

/// An author has one for its new batches, and one for those that somebody may have replayed.
struct Share {
    author: Author,
    is_new: bool,
    paid: u64,
    extra: u64,
    doubtful_lookups: u64,
    /// The least rate for those at which the block would have put off one more operation.
    next_rate: Option<u64>,
}

impl Meter {
    pub fn begin_block(&mut self) {
        (self.extra, self.is_doubtful, self.operations) = (0, false, 0);
        self.next_cuts.clear();
        self.shares.clear();
    }

    pub fn begin_batch(&mut self, author: &Author, is_new: bool, paid: u64) {
        self.current =
            self.shares.iter().rposition(|share| share.is_new == is_new && share.author == *author).unwrap_or_else(
                || {
                    self.shares.push(Share {
                        author: author.clone(),
                        is_new,
                        paid: 0,
                        extra: 0,
                        doubtful_lookups: 0,
                        next_rate: None,
                    });
                    self.shares.len() - 1
                },
            );
        self.shares[self.current].paid += paid;
        self.next_cuts.push(None);
    }

    pub fn extra(&self) -> u64 {
        self.extra
    }

    #[inline]
    pub fn count(&mut self, extra: u64) {
        self.extra += extra;
        self.shares[self.current].extra += extra;
    }

    /// Whether the author's further operations must wait for another block. That takes a block beyond its budget, and
    /// an author that has cost twice what it paid, so nobody's ordinary operations wait because of another's.
    #[inline]
    pub fn puts_off(&mut self) -> bool {
        let (share, budget) = (&self.shares[self.current], self.lower_budget.unwrap_or(BLOCK_WORK_MAX));
        let (in_block, in_share) =
            ((budget + 1).saturating_sub(self.extra), (share.paid + 1).saturating_sub(share.extra));
        let is_spent = in_block == 0 && in_share == 0;
        self.operations += usize::from(self.is_doubtful);
        is_spent || self.is_doubtful && self.is_guessed_spent(in_block, in_share)
    }
}

/// Only blocks of rules 2 have doubtful lookups.
impl Meter {
    /// Adds what the guess says for an operation's lookups.
    pub fn count_doubtful(&mut self, lookups: u64) {
        let own = &mut self.shares[self.current].doubtful_lookups;
        let before = std::mem::replace(own, *own + lookups);
        self.is_doubtful |= lookups > 0;
        self.count(self.guess.work(self.current, before + lookups) - self.guess.work(self.current, before));
    }

    /// How much of the extra work other replicas may not have counted. Unless that is 0, they may also have counted more.
    pub fn doubtful_work(&self) -> u64 {
        if self.is_doubtful { self.extra.max(1) } else { 0 }
    }

    /// The operation in hand would be put off with this much more work in the block and in its author's share.
    fn is_guessed_spent(&mut self, in_block: u64, in_share: u64) -> bool {
        let share = &mut self.shares[self.current];
        if self.guess.cuts.contains(&self.operations) {
            self.extra += in_block;
            share.extra += in_share;
            return true;
        }
        if let Some(next) = self.next_cuts.last_mut().filter(|_| in_share == 0 || share.doubtful_lookups > 0) {
            *next = Some(self.operations);
        }
        self.note_next_rates(in_block, in_share);
        false
    }

    fn note_next_rates(&mut self, in_block: u64, in_share: u64) {
        for (author, share) in self.shares.iter_mut().enumerate() {
            if share.doubtful_lookups > 0 && (author == self.current || in_share == 0) {
                let rate = self.guess.rate_for(author, share.doubtful_lookups, in_block.max(in_share));
                share.next_rate = Some(share.next_rate.map_or(rate, |least| least.min(rate)));
            }
        }
    }

    /// The nearest rates under which the last block would have put off more.
    pub fn next_rates(&self) -> impl Iterator<Item = Guess> {
        let shares = self.shares.iter().enumerate();
        shares.filter_map(|(author, share)| Some(self.guess.with_rate(author, share.next_rate?)))
    }

    /// The guesses under which one of its batches would have been put off one operation sooner.
    pub fn next_cuts(&self) -> impl Iterator<Item = Guess> {
        self.next_cuts.iter().flatten().map(|&operation| self.guess.with_cut(operation))
    }
}
