//! Shared pools, their counts and caps, which no one partition's replay can judge. Pulls are in no history, so these checks rest on what
//! all partitions had together.

mod capacity;
mod census;
mod counts;
mod refusals;
mod serving;

use foldhash::{HashMap, HashSet};

use self::counts::Counts;
use crate::bookings::Fates;
use crate::history::History;
use crate::json::{Chain, Hold, Kind, Request};
use crate::keys::{Place, Write};
use crate::name::Name;
use crate::report::Report;
use crate::rulebook::Rulebook;
use crate::stock::{Origins, Pool};

/// The writes that name each pool.
struct Uses<'a> {
    writes: &'a [Write<'a>],
    fates: &'a Fates,
    origins: &'a Origins<'a>,
    rules: &'a Rulebook<'a>,
    counts: Counts<'a>,
    by_pool: HashMap<Pool, Vec<usize>>,
    /// Moves of every pool that got no final answer.
    blind_moves: Vec<&'a Write<'a>>,
    /// For each partition's places, in order: when that or a later one was first known to be final.
    reached: HashMap<Chain, Vec<(Place, f64)>>,
    /// Each account, with the ledgers that have answered one of its bookings.
    admitted: HashSet<(Option<Name>, Name)>,
}

pub fn check(history: &History, writes: &[Write], fates: &Fates, origins: &Origins, rules: &Rulebook) -> Report {
    let mut report = Report::default();
    if !rules.is_empty() || writes.iter().any(|write| matches!(write.op.op, Kind::LeavePartner | Kind::SetCapacity)) {
        let uses = Uses::new(writes, fates, origins, rules);
        writes.iter().for_each(|write| uses.check_refusal(write, &mut report));
        uses.check_reads(history, &mut report);
        uses.check_capacities(history, &mut report);
    }
    report
}

/// Every pool that one of a booking's options names.
fn wanted_pools(op: &Request) -> impl Iterator<Item = Pool> {
    op.legs.iter().flat_map(|leg| leg.options.iter().flat_map(|option| &option.pools).map(|pool| (leg.ledger, *pool)))
}

fn holds_of<'a>(write: &Write<'a>, pool: Pool) -> impl Iterator<Item = &'a Hold> + use<'a> {
    let holds = write.committed().into_iter().flat_map(|outcome| &outcome.holds);
    holds.filter(move |hold| (hold.ledger, hold.pool) == pool)
}

impl<'a> Uses<'a> {
    fn new(writes: &'a [Write], fates: &'a Fates, origins: &'a Origins, rules: &'a Rulebook) -> Self {
        let (mut by_pool, mut reached) = (HashMap::<_, Vec<_>>::default(), HashMap::<_, Vec<_>>::default());
        for (number, write) in writes.iter().enumerate() {
            let moved = write.outcome.iter().filter(|_| write.op.all).flat_map(|outcome| &outcome.holds);
            let named = write.op.pools.iter().copied().chain(moved.map(|hold| hold.pool));
            for pool in wanted_pools(write.op).chain(named.map(|pool| (write.op.ledger, pool))) {
                let numbers = by_pool.entry(pool).or_default();
                numbers.extend((numbers.last() != Some(&number)).then_some(number));
            }
            if write.chain.ledger.is_none() && write.outcome.is_some() {
                reached.entry(write.chain).or_default().push((write.place, write.done_ms));
            }
        }
        for places in reached.values_mut() {
            places.sort_unstable_by_key(|(place, _)| *place);
            (1..places.len()).rev().for_each(|at| places[at - 1].1 = places[at - 1].1.min(places[at].1));
        }
        let blind_moves = writes.iter().filter(|write| write.op.all && write.is_unresolved).collect();
        let answered = writes.iter().filter(|write| write.op.op == Kind::Book && write.outcome.is_some());
        let admitted = answered.flat_map(|write| write.op.legs.iter().map(|leg| (write.account, leg.ledger))).collect();
        Self {
            writes,
            fates,
            origins,
            rules,
            counts: Counts::new(writes, origins),
            by_pool,
            blind_moves,
            reached,
            admitted,
        }
    }

    fn of(&self, pool: Pool) -> impl Iterator<Item = (usize, &'a Write<'a>)> {
        self.by_pool.get(&pool).into_iter().flatten().map(|&number| (number, &self.writes[number]))
    }

    fn bookings_of(&self, pool: Pool) -> impl Iterator<Item = (usize, &'a Write<'a>)> {
        self.of(pool).filter(|(_, write)| write.takes_units())
    }

    /// By when a booking had certainly ended.
    fn ended_ms(&self, booking: usize) -> f64 {
        let ended = self.fates.of[booking].ended.zip(self.reached.get(&self.writes[booking].chain));
        let first = ended.and_then(|((end, _), places)| places.get(places.partition_point(|(place, _)| *place < end)));
        first.map_or(f64::INFINITY, |(_, ms)| *ms)
    }

    /// Whether the history has all that happened to the pool, and no unit of it was taken out of sale, but by a count.
    fn is_whole(&self, pool: Pool) -> bool {
        let spoils = |write: &Write| match write.op.op {
            Kind::Retire | Kind::Withdraw => write.may_count(),
            Kind::Move | Kind::Stock => write.is_unresolved,
            _ => false,
        };
        self.origins.all_units(pool).is_some()
            && !self.of(pool).any(|(_, write)| spoils(write))
            && self.blind_moves.iter().all(|write| write.op.ledger != pool.0)
    }
}
