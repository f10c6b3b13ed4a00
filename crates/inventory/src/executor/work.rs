//! The work that depends on the state: reading large or old records, fragmented pools, and searches among choices.
//!
//! An operation's own size pays for the usual case. Admission adds what the latest state suggests, so that a correct
//! leader's blocks stay within their budget. Execution counts the real amount, which bounds any other block too.
//! See journal/work.md.

use chimera_ops::codec::Var;
use chimera_ops::wire::{Body, Command};
use chimera_ops::{Author, StockBody};
use chimera_types::LedgerId;

use crate::inventory::Inventory;
use crate::joint::rivalry;
use crate::pools::change::UNKNOWN_POOL;
use crate::pools::numbers::number_of;
use crate::pools::work::lookup_work;
use crate::records::format::operator_number;
use crate::state::side::Side;

/// A record takes this many bytes for each unit of its booking's work, if it has many units of each pool.
const HELD_BYTES_PER_WORK: usize = 2;

impl Inventory {
    /// For tests, whose blocks are too small to use up the real budget for extra work. All replicas must have the same.
    pub fn lower_work_budget(&mut self, budget: u64) {
        self.scratch.meter.lower_budget = Some(budget);
    }

    /// The extra work of the block executed last. It is the same on every replica, though no header has it.
    pub fn counted_work(&self) -> u64 {
        self.scratch.meter.extra()
    }

    /// The extra work that the batch just decoded would take on the latest state. Old records start loading.
    /// `own_business` is the ledger whose operator sent it, unless it is joint.
    pub(crate) fn extra_work(&mut self, author: &Author, own_business: Option<LedgerId>) -> u64 {
        let book = &self.book.state;
        let side = own_business.and_then(|ledger| self.sides.iter().find(|side| side.state.ledger == ledger));
        let (records, account) = match (side, author) {
            (Some(side), _) => (&side.state.keys, Some(Var(0))),
            (None, Author::Account(name)) => (&book.records, book.summary.number_of(name)),
            (None, &Author::Operator(ledger)) => (&book.records, Some(operator_number(ledger))),
        };
        let named = |Command { body, .. }: &Command| {
            let key = body.booking()?;
            Some(records.probe(body.account().map_or(account, |name| book.summary.number_of(name))?, key))
        };
        let probes = &mut self.scratch.probes;
        probes.clear();
        probes.extend(self.commands.iter().filter_map(|command| Some(records.probe(account?, &command.key))));
        probes.extend(self.commands.iter().filter_map(named));
        records.prefetch(probes);

        let pools = |command: &Command| match side {
            Some(side) => side.state.business_work(&command.body),
            None => self.booking_work(&command.body),
        };
        let pools: u64 = self.commands.iter().map(pools).sum();
        let amended = self.commands.iter().filter_map(named);
        let units: usize = amended.map(|probe| records.excess_bytes(probe) / HELD_BYTES_PER_WORK).sum();
        pools + units as u64 + self.scratch.probes.iter().map(|&probe| records.read_ahead(probe)).sum::<u64>()
    }

    fn booking_work(&self, body: &Body) -> u64 {
        let Some(bundle) = body.bundle() else { return 0 };
        let may_search = rivalry::may_compete(bundle);
        let is_plain = |side: &Side| !side.pools.has_bitmaps() && side.summary.v2.policies.bytes() == 0;
        if !may_search && self.sides.iter().all(|side| is_plain(&side.state)) {
            return 0;
        }
        let (mut numbers, mut lookups) = (Vec::with_capacity(bundle.pools.len()), 0);
        for (choice, references) in bundle.options() {
            let Some(Side { pools, summary, .. }) = self.side(choice.ledger).map(|side| &side.state) else { return 0 };
            for number in references.iter().map(|reference| number_of(pools, reference)) {
                let fragments = if number == UNKNOWN_POOL { 0 } else { pools.fragments(number) };
                lookups +=
                    lookup_work(fragments) + summary.v2.policies.get(number).map_or(0, |own| own.work(fragments));
                numbers.push(number);
            }
        }
        lookups + if may_search && rivalry::compete(bundle, &numbers) { rivalry::budget(bundle) } else { 0 }
    }
}

impl Side {
    fn business_work(&self, body: &Body) -> u64 {
        let runs = match body {
            Body::Stock(StockBody { pools, units, .. }) => pools.len() * units.runs().len(),
            Body::Move(_) | Body::MoveAll(_) | Body::Withdraw(_) => {
                let known = self
                    .named_pools(body)
                    .into_iter()
                    .filter(|&pool| pool != UNKNOWN_POOL && !self.pools.is_pruned(pool));
                crate::local::release::most_runs(body, known.map(|pool| self.pools.fragments(pool)))
            }
            _ => 0,
        };
        runs as u64 / crate::local::operator::EFFECTS_PER_WORK
    }
}
