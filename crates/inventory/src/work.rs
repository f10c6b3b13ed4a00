//! The work that depends on the state: reading large or old records, fragmented pools, and searches among choices.
//!
//! An operation's own size pays for the usual case. Admission adds what the latest state suggests, so that a correct
//! leader's blocks stay within their budget. Execution counts the real amount, which bounds any other block too.
//! See journal/work.md.

use chimera_ops::Author;
use chimera_ops::codec::Var;
use chimera_ops::wire::{Body, Command};
use chimera_types::BLOCK_WORK_MAX;

use crate::Inventory;
use crate::prepare::{UNKNOWN_POOL, number_of};
use crate::search;
use crate::side::Side;
use crate::unit_set::LISTED_RUNS_MAX;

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
    extra: u64,
    /// The last is that of the batch being executed.
    shares: Vec<Share>,
}

struct Share {
    author: Author,
    paid: u64,
    extra: u64,
}

impl Meter {
    pub fn begin_block(&mut self) {
        self.extra = 0;
        self.shares.clear();
    }

    pub fn begin_batch(&mut self, author: &Author, paid: u64) {
        let known = self.shares.iter().rposition(|share| share.author == *author).map(|at| self.shares.swap_remove(at));
        let mut share = known.unwrap_or_else(|| Share { author: author.clone(), paid: 0, extra: 0 });
        share.paid += paid;
        self.shares.push(share);
    }

    pub fn extra(&self) -> u64 {
        self.extra
    }

    #[inline]
    pub fn count(&mut self, extra: u64) {
        self.extra += extra;
        self.shares.last_mut().into_iter().for_each(|share| share.extra += extra);
    }

    /// Whether the author's further operations must wait for another block. That takes a block beyond its budget, and
    /// an author that has cost twice what it paid, so nobody's ordinary operations wait because of another's.
    #[inline]
    pub fn is_spent(&self) -> bool {
        self.extra > BLOCK_WORK_MAX && self.shares.last().is_some_and(|share| share.extra > share.paid)
    }
}

impl Inventory {
    /// The extra work that the batch just decoded would take on the latest state. Old records start loading.
    pub(crate) fn extra_work(&mut self, author: &Author) -> u64 {
        let (records, account) = match author {
            Author::Account(name) => {
                let book = &self.book.state;
                (&book.records, book.summary.accounts.get(name).map(|&number| Var(number.into())))
            }
            Author::Operator(ledger) => match self.slot(*ledger) {
                Some(slot) => (&self.sides[slot].state.keys, Some(Var(0))),
                None => return 0,
            },
        };
        let probes = &mut self.scratch.probes;
        let keys = self.commands.iter().flat_map(|command| [&command.key].into_iter().chain(command.body.booking()));
        probes.clear();
        probes.extend(account.into_iter().flat_map(|account| keys.clone().map(move |key| records.probe(account, key))));
        records.prefetch(probes);

        let side = author.operator().and_then(|ledger| self.side(ledger));
        let pools = |command: &Command| match side {
            Some(side) => side.state.business_work(&command.body),
            None => self.booking_work(&command.body),
        };
        let pools: u64 = self.commands.iter().map(pools).sum();
        pools + self.scratch.probes.iter().map(|&probe| records.read_ahead(probe)).sum::<u64>()
    }

    fn booking_work(&self, body: &Body) -> u64 {
        let Body::Book(bundle) = body else { return 0 };
        let may_search = search::may_compete(bundle);
        if !may_search && !self.sides.iter().any(|side| side.state.pools.has_bitmaps()) {
            return 0;
        }
        let (mut numbers, mut lookups) = (Vec::with_capacity(bundle.pools.len()), 0);
        for (choice, references) in bundle.options() {
            let Some(pools) = self.side(choice.ledger).map(|side| &side.state.pools) else { return 0 };
            for number in references.iter().map(|reference| number_of(pools, reference)) {
                lookups += if number == UNKNOWN_POOL { 0 } else { lookup_work(pools.fragments(number)) };
                numbers.push(number);
            }
        }
        lookups + if may_search && search::compete(bundle, &numbers) { search::budget(bundle) } else { 0 }
    }
}

impl Side {
    fn business_work(&self, body: &Body) -> u64 {
        let runs = match body {
            Body::Stock { pools, units, .. } => pools.len() * units.runs().len(),
            Body::Move { .. } | Body::MoveAll { .. } | Body::Withdraw { .. } => {
                let known = self
                    .named_pools(body)
                    .into_iter()
                    .filter(|&pool| pool != UNKNOWN_POOL && !self.pools.is_pruned(pool));
                crate::release::most_runs(body, known.map(|pool| self.pools.fragments(pool)))
            }
            _ => 0,
        };
        runs as u64 / crate::business::EFFECTS_PER_WORK
    }
}
