//! The orders to revoke that a base chain has kept, and another partition has lost.
//!
//! The recovery delivers those again, but they then miss the bookings that it restores or moves, which may be later than they.
//! Only the base chain's records tell when each was given, so the plan itself ends what it had covered by then.

use std::collections::{BTreeMap, BTreeSet};

use chimera_ops::wire::PoolDigest;
use chimera_ops::{Held, Sent, Units};

use crate::state::side::Side;

pub struct DatedOrder {
    pub time_ms: u64,
    pub transfers: Vec<Sent>,
    pools: BTreeSet<PoolDigest>,
    units: Units,
    pub reason: String,
}

impl DatedOrder {
    /// Those of a base chain, oldest first.
    pub fn all_of(base: &Side) -> Vec<DatedOrder> {
        let sent = &base.summary.v2.orders.sent;
        let places =
            sent.values().flat_map(|order| order.transfers.iter().map(move |one| ((one.to, one.count), order)));
        let (mut undated, mut all) = (BTreeMap::from_iter(places), Vec::new());
        for ordinal in 0..base.keys.len() {
            if undated.is_empty() {
                break;
            }
            let Some(answer) = base.keys.answer(ordinal) else { continue };
            let mut transfers = answer.verdict.business.iter().flat_map(|business| business.sent.iter());
            let Some(order) = transfers.find_map(|one| undated.get(&(one.to, one.count)).copied()) else { continue };
            order.transfers.iter().for_each(|one| _ = undated.remove(&(one.to, one.count)));
            all.push(DatedOrder {
                time_ms: answer.time_ms.0,
                transfers: order.transfers.clone(),
                pools: order.pools.iter().copied().collect(),
                units: order.units.clone(),
                reason: order.reason.clone(),
            });
        }
        all
    }

    pub fn covers(&self, held: &Held<PoolDigest>) -> bool {
        self.pools.contains(&held.pool) && !self.units.intersection(&held.units).is_empty()
    }
}
