//! Executing a block that has its header already.
//!
//! Under rules 2 a move or a pull counts as work every effect that unsettled blocks have had on its pools, and a snapshot
//! lacks most of those. So the blocks that follow a snapshot, until it is settled, have *doubtful* work. That can decide
//! two things, and in both a replica goes by the header. See journal/bug-restored-replica-differs.md.
//!
//! - Which block has the next snapshot. Any may that the work without the doubtful part leaves open.
//! - Which operations are put off. A restored replica infers most of the effects from the records. If the results still
//!   differ, it tries ever more work for the rest. Each try is a sound execution that only puts off other operations.

use std::collections::{BTreeSet, VecDeque};

use chimera_types::{Entry, Execution, Hash, Header};

use crate::executor::execute::Failure;
use crate::inventory::Inventory;
use crate::local::import::Checks;
use crate::pools::guess::Guess;

/// A block whose results are false would otherwise take every combination of its authors' rates.
const GUESSES_MAX: usize = 4_096;

impl Inventory {
    /// Keeps the block only if it has its header's results.
    pub(crate) fn follow_block(
        &mut self,
        header: &Header,
        entries: (&[Entry], &[Hash]),
        checks: Checks,
    ) -> Result<Execution, Failure> {
        let mut guesses = VecDeque::from([Guess::without_inferred()]);
        let mut tried = BTreeSet::new();
        let result = loop {
            let result = self.execute_block(&header.draft, entries, checks, Some(&header.results));
            let meter = &self.scratch.meter;
            let Err(Failure::Differs(results)) = &result else { break result };
            if meter.doubtful_work() == 0 || !self.lacks_effects(header) || tried.len() >= GUESSES_MAX {
                break result;
            }
            if tried.insert(results.outcomes) {
                guesses.extend(meter.next_guesses());
            }
            let Some(guess) = guesses.pop_front() else { break result };
            self.scratch.meter.guess = guess;
        };
        self.scratch.meter.guess = Guess::default();
        result
    }

    /// Whether the snapshot that this replica was restored from is unsettled before the block.
    fn lacks_effects(&self, header: &Header) -> bool {
        header.draft.links.iter().any(|link| {
            let side = self.side(link.set.ledger).and_then(|side| side.mark(&link.parent).zip(Some(&side.state)));
            side.is_some_and(|(parent, side)| parent.summary.is_unsettled_at(side.restored_at))
        })
    }
}
