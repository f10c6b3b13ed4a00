//! Which of an operator's orders may have been in force. Each is, everywhere, from some time between request and answer.

use std::collections::BTreeSet;

use foldhash::HashMap;

use crate::json::{Kind, Request};
use crate::keys::{Place, Write};
use crate::rules::Rules;
use crate::stock::{Origins, Pool};

/// Operations that may have taken effect, in their base chain's order.
pub type Orders<'a> = Vec<&'a Write<'a>>;

pub fn by_pool<'a>(writes: &'a [Write], kinds: &[Kind]) -> HashMap<Pool, Orders<'a>> {
    let mut orders = HashMap::<_, Orders>::default();
    for write in writes.iter().filter(|write| kinds.contains(&write.op.op) && write.may_count()) {
        write.op.pools.iter().for_each(|pool| orders.entry((write.op.ledger, *pool)).or_default().push(write));
    }
    orders.values_mut().for_each(|orders| orders.sort_by_key(|order| order.place));
    orders
}

/// Those of `orders` that may have been the last in force at some time between these two. `None` stands for there being none.
pub fn in_force<'a>(
    orders: impl IntoIterator<Item = &'a Write<'a>>,
    [from_ms, until_ms]: [f64; 2],
) -> impl Iterator<Item = Option<&'a Request>> {
    let orders: Vec<_> = orders.into_iter().filter(|order| order.sent_ms <= until_ms).collect();
    let certain = orders.iter().rposition(|order| order.done_ms < from_ms);
    let later = orders.into_iter().skip(certain.unwrap_or(0)).map(|order| Some(order.op));
    certain.is_none().then_some(None).into_iter().chain(later)
}

/// The rules of pools, from the inventory and from `set_rules`.
pub struct Rulebook<'a> {
    orders: HashMap<Pool, Orders<'a>>,
    origins: &'a Origins<'a>,
}

impl<'a> Rulebook<'a> {
    pub fn new(writes: &'a [Write], origins: &'a Origins) -> Self {
        Self { orders: by_pool(writes, &[Kind::SetRules]), origins }
    }

    pub fn is_empty(&self) -> bool {
        self.orders.is_empty() && !self.origins.has_rules()
    }

    /// Whether the pool has ever had rules.
    pub fn covers(&self, pool: Pool) -> bool {
        self.orders.contains_key(&pool) || self.origins.first_rules(pool).is_some()
    }

    /// All that the pool may have had at some time between these two.
    pub fn between(&self, pool: Pool, [from_ms, until_ms]: [f64; 2]) -> impl Iterator<Item = Rules> {
        let orders = self.orders.get(&pool).into_iter().flatten().filter(|order| order.sent_ms <= until_ms);
        let (placed, unplaced): (Orders, Orders) = orders.partition(|order| order.place != Place::NEVER);
        let after = |order: &Write, earlier: Rules| match order.op.rules.as_deref() {
            Some(given) if order.op.merge => given.merged_into(earlier),
            given => given.map(|given| given.rules).unwrap_or_default(),
        };
        let mut possible = BTreeSet::from([self.origins.first_rules(pool).copied().unwrap_or_default()]);
        let last_replacement = placed.iter().rposition(|order| order.done_ms < from_ms && !order.op.merge);
        let mut placed = placed[last_replacement.unwrap_or(0)..].iter();
        loop {
            // One that got no answer may have come at any point after it was sent.
            let (next, mut fresh) = (placed.next(), Vec::from_iter(possible.iter().copied()));
            while let Some(earlier) = fresh.pop() {
                let sent = unplaced.iter().filter(|order| next.is_none_or(|next| order.sent_ms <= next.done_ms));
                fresh.extend(sent.map(|order| after(order, earlier)).filter(|&rules| possible.insert(rules)));
            }
            let Some(order) = next else { return possible.into_iter() };
            let changed = Vec::from_iter(possible.iter().map(|&earlier| after(order, earlier)));
            possible.retain(|_| order.done_ms >= from_ms);
            possible.extend(changed);
        }
    }

    pub fn ever(&self, pool: Pool) -> impl Iterator<Item = Rules> {
        self.between(pool, [f64::NEG_INFINITY, f64::INFINITY])
    }
}
