//! The units that the account books in one partition while its units are being counted in all of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use chimera_consensus::Output;
use chimera_ops::OpKind;
use chimera_ops::wire::PoolDigest;
use chimera_types::LedgerId;

use crate::view::Context;

type Pool = (LedgerId, PoolDigest);

/// A running total for each pool that some booking watches. It is too high if a block is dropped.
#[derive(Default)]
pub struct Gains(BTreeMap<Pool, Arc<AtomicU64>>);

pub struct Watch {
    total: Arc<AtomicU64>,
    start: u64,
}

impl Watch {
    pub fn gained(&self) -> u32 {
        u32::try_from(self.total.load(Relaxed) - self.start).unwrap_or(u32::MAX)
    }
}

impl Gains {
    pub fn watch(&mut self, pool: Pool) -> Watch {
        let total = self.0.entry(pool).or_default().clone();
        Watch { start: total.load(Relaxed), total }
    }

    pub fn observe(&mut self, output: &Output, context: &Context) {
        if self.0.is_empty() || !matches!(output, Output::Executed { .. } | Output::Restored) {
            return;
        }
        self.0.retain(|_, total| Arc::strong_count(total) > 1);
        if let Output::Executed { hash, block } = output
            && let Some(receipts) = context.replica.app().receipts(hash)
            && let Some(leaves) = receipts.leaves()
        {
            let height = block.header.draft.height;
            let bookings = leaves.filter(|leaf| leaf.notes.is_some_and(|notes| notes.op == OpKind::Book));
            for leaf in bookings.filter(|leaf| leaf.height.0 == height) {
                for held in leaf.holds.iter() {
                    if let Some(total) = self.0.get(&(held.ledger, held.pool)) {
                        total.fetch_add(held.units.len() as u64, Relaxed);
                    }
                }
            }
        } else {
            // Anything may have been booked unseen.
            self.0.values().for_each(|total| _ = total.fetch_add(u32::MAX.into(), Relaxed));
        }
    }
}
