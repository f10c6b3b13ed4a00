//! Finding the execution that an older header records, where its rules leave it open.
//!
//! Under rules 2 a move or a pull counts as work every effect that unsettled blocks have had on its pools, and a snapshot
//! lacks most of those. So the blocks that follow a snapshot, until it is settled, have *doubtful* work. That can decide
//! two things, and in both a replica goes by the header. See journal/bugs/restored-replica-differs.md.
//!
//! - Which block has the next snapshot. Any may that the work without the doubtful part leaves open.
//! - Which operations are put off. A restored replica infers most of the effects from the records. If the results still
//!   differ, it tries ever more work for the rest. Each try is a sound execution that only puts off other operations.
//!
//! How far orders to revoke get also depends on whether the leader still had their pruned pools in memory. Both are tried.
//!
//! Under rules 4, whether evidence of double signing counted depended on the voters' charters. The header tells that too.

use std::collections::{BTreeSet, VecDeque};

use chimera_types::{Entry, Execution, Hash, Header};

use crate::executor::execute::Failure;
use crate::inventory::Inventory;
use crate::local::import::Checks;
use crate::pools::guess::Guess;
use crate::pools::work::Meter;

/// Of each kind. A block whose results are false would otherwise take every combination of guesses.
const GUESSES_MAX: usize = 4_096;

/// Few steps of the rates come near the true count, however many batches there are. Cuts can reach any count from there.
#[derive(Default)]
struct Search {
    by_rate: VecDeque<Guess>,
    by_cut: VecDeque<Guess>,
    outcomes: BTreeSet<Hash>,
    cuts: BTreeSet<Guess>,
    tries: usize,
}

impl Search {
    fn new() -> Search {
        Search { by_rate: [Guess::without_inferred()].into(), ..Search::default() }
    }

    /// What to try now that the meter's guess has given these wrong outcomes.
    fn after(&mut self, meter: &Meter, outcomes: Hash) -> Option<Guess> {
        let has_cuts = !meter.guess.cuts.is_empty();
        if has_cuts || self.outcomes.insert(outcomes) {
            self.by_rate.extend(meter.next_rates().filter(|_| !has_cuts));
            let room = GUESSES_MAX - self.cuts.len();
            self.by_cut.extend(meter.next_cuts().filter(|guess| self.cuts.insert(guess.clone())).take(room));
        }
        self.tries += 1;
        let mut queues = [&mut self.by_cut, &mut self.by_rate];
        queues.rotate_left(self.tries % 2);
        queues.into_iter().find_map(VecDeque::pop_front).filter(|_| self.tries < 2 * GUESSES_MAX)
    }
}

impl Inventory {
    /// Goes on from the `result` of a block's first execution, with each combination of verdicts on its evidence.
    pub(crate) fn guess_verdicts(
        &mut self,
        header: &Header,
        entries: (&[Entry], &[Hash]),
        checks: Checks,
        mut result: Result<Execution, Failure>,
    ) -> Result<Execution, Failure> {
        for guess in self.scratch.verdicts.guesses() {
            if self.scratch.verdicts.asked == 0 || !matches!(result, Err(Failure::Differs(_))) {
                break;
            }
            self.scratch.verdicts.guess = Some(guess);
            result = self.execute_block(&header.draft, entries, checks, Some(&header.results));
        }
        self.scratch.verdicts.guess = None;
        result
    }

    /// Goes on from the `result` of a block's first execution, until one has its header's results or no guess is left.
    pub(crate) fn guess_again(
        &mut self,
        header: &Header,
        entries: (&[Entry], &[Hash]),
        checks: Checks,
        mut result: Result<Execution, Failure>,
    ) -> Result<Execution, Failure> {
        let (mut search, mut of_pruned) = (None, [false, true].map(Guess::of_pruned).into_iter());
        while let Err(Failure::Differs(results)) = &result {
            let meter = &self.scratch.meter;
            let is_doubtful = meter.doubtful_work() > 0 && self.lacks_effects(header);
            let of_work = is_doubtful.then(|| search.get_or_insert_with(Search::new).after(meter, results.outcomes));
            let met_pruned = self.sides.iter().any(|side| side.state.pools.lookups.met_pruned);
            let Some(guess) = of_work.flatten().or_else(|| of_pruned.next().filter(|_| met_pruned)) else {
                break;
            };
            self.scratch.meter.guess = guess;
            result = self.execute_block(&header.draft, entries, checks, Some(&header.results));
        }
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
