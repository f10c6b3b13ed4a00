//! Which of a supplier's counts a pool may have had. Each binds everywhere from some time between its request and its answer,
//! unless the pool has had a higher version by then.

use foldhash::HashMap;

use crate::json::Kind;
use crate::keys::Write;
use crate::rulebook::{Orders, by_pool};
use crate::stock::{Origins, Pool};

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Count {
    /// Nothing before the first, and once it is lifted.
    pub units: Option<u64>,
    pub version: u64,
}

/// One pool's.
#[derive(Default)]
struct Timeline<'a> {
    first: Count,
    /// The answered orders that no earlier one has outdated, in order.
    taken: Orders<'a>,
    unanswered: Orders<'a>,
}

pub struct Counts<'a>(HashMap<Pool, Timeline<'a>>);

fn count_of(order: &Write) -> Count {
    Count { units: order.op.capacity, version: order.op.version }
}

impl<'a> Counts<'a> {
    pub fn new(writes: &'a [Write], origins: &Origins) -> Self {
        let mut all = HashMap::<_, Timeline>::default();
        for (&pool, first) in origins.first_capacities() {
            all.entry(pool).or_default().first = Count { units: Some(first.units), version: first.version };
        }
        for (pool, orders) in by_pool(writes, &[Kind::SetCapacity]) {
            let Timeline { first, taken, unanswered } = all.entry(pool).or_default();
            for order in orders {
                if order.is_unresolved {
                    unanswered.push(order);
                } else if taken.last().map_or(first.version, |last| last.op.version) <= order.op.version {
                    taken.push(order);
                }
            }
        }
        Self(all)
    }

    /// Whether the pool may ever have had a count.
    pub fn covers(&self, pool: Pool) -> bool {
        self.0.contains_key(&pool)
    }

    pub fn pools(&self) -> impl Iterator<Item = Pool> {
        self.0.keys().copied()
    }

    /// All that may have bound some partition at some time between these two.
    pub fn between(&self, pool: Pool, [from_ms, until_ms]: [f64; 2]) -> impl Iterator<Item = Count> {
        let Some(Timeline { first, taken, unanswered }) = self.0.get(&pool) else {
            return vec![Count::default()].into_iter();
        };
        let may_be_outdated = |order: &Write| {
            order.committed().is_some_and(|outcome| outcome.effect() == "superseded")
                && unanswered.iter().any(|other| other.op.version > order.op.version && other.sent_ms <= order.known_ms)
        };
        let sure = taken.iter().rposition(|order| order.done_ms < from_ms && !may_be_outdated(order));
        let oldest = sure.map_or(*first, |at| count_of(taken[at]));
        let later = taken[sure.map_or(0, |at| at + 1)..].iter().chain(unanswered);
        let later = later.filter(|order| order.sent_ms <= until_ms && order.op.version >= oldest.version);
        Vec::from_iter(later.map(|order| count_of(order)).chain([oldest])).into_iter()
    }

    /// The least and the most that the pool's version can have been just before an order's place.
    pub fn version_before(&self, pool: Pool, order: &Write) -> [u64; 2] {
        let Some(Timeline { first, taken, unanswered }) = self.0.get(&pool) else { return [0; 2] };
        let last = taken[..taken.partition_point(|other| other.place < order.place)].last();
        let least = last.map_or(first.version, |last| last.op.version);
        let sent = unanswered.iter().filter(|other| other.sent_ms <= order.known_ms);
        [least, sent.map(|other| other.op.version).fold(least, u64::max)]
    }
}
