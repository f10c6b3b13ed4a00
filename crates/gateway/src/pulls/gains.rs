//! The units that the account books in one partition while its units are being counted in all of them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use chimera_consensus::Output;
use chimera_inventory::Receipts;
use chimera_ops::OpKind;
use chimera_ops::wire::PoolDigest;
use chimera_types::{Height, LedgerId};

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
    /// How many of the units that the account now holds were surely held when the watch began.
    pub fn held_throughout(&self, count: u32) -> u32 {
        count.saturating_sub(u32::try_from(self.total.load(Relaxed) - self.start).unwrap_or(u32::MAX))
    }
}

impl Gains {
    pub fn watch(&mut self, pool: Pool) -> Watch {
        let total = self.0.entry(pool).or_default().clone();
        Watch { start: total.load(Relaxed), total }
    }

    pub fn observe(&mut self, output: &Output, context: &Context) {
        match output {
            _ if self.0.is_empty() => {}
            Output::Executed { hash, block } => {
                self.add(context.replica.app().receipts(hash).as_deref(), block.header.draft.height)
            }
            Output::Restored => self.add(None, 0),
            _ => {}
        }
    }

    fn add(&mut self, receipts: Option<&Receipts>, height: Height) {
        self.0.retain(|_, total| Arc::strong_count(total) > 1);
        if let Some(leaves) = receipts.and_then(Receipts::leaves) {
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

#[cfg(test)]
mod tests {
    use chimera_inventory::{Config, Inventory, SIDE_BYTES_DEFAULT};
    use chimera_ops::{Author, BatchSigner, Request};
    use chimera_types::*;
    use serde_json::{Value, json};

    use super::*;

    /// One key is the hotel's validator, its operator and its account.
    fn network(secret: &Secret) -> Arc<Network> {
        let card = Card::new("v".into(), "here".into(), "localhost:1".into(), secret);
        let (id, validators) = (SetId { ledger: 0, epoch: 0 }, vec![Validator { card, weight: 1 }]);
        let set = ValidatorSet { id, validators, min_margin: MIN_MARGIN_DEFAULT, require_overlap: false }.into();
        let (operator, accounts) = (secret.identity(), [("market".into(), secret.identity())].into());
        let (ledgers, partitions) = (vec![Ledger { name: "hotel".into(), operator, accounts, set }], vec![vec![0]]);
        let round_trips_ms = BTreeMap::new();
        Network::new(Genesis { format: GENESIS_FORMAT, name: "test".into(), ledgers, partitions, round_trips_ms })
            .unwrap()
    }

    #[test]
    fn a_count_leaves_out_what_was_booked_after_the_watch_began_or_may_have_been() {
        let secret = Secret::from_seed([1; 32]);
        let (network, side_bytes_max, quota_bytes) = (network(&secret), SIDE_BYTES_DEFAULT, QUOTA_BYTES);
        let config = Config {
            seed: [1; 16],
            keep_receipts: true,
            snapshot_work: u64::MAX,
            side_bytes_max,
            quota_bytes,
            cold: None,
        };
        let (mut app, mut parent, mut height) = (
            Inventory::new(network.clone(), PartitionId::listed(0), config),
            network.origin(PartitionId::listed(0)),
            0,
        );
        let mut run = |gains: &mut Gains, op: Value| {
            let op = Request::from_value(op).unwrap().op;
            let author = op.operator().map_or(Author::Account("market".into()), |_| Author::Operator(0));
            let mut signer = BatchSigner::new(network.clone(), PartitionId::listed(0), author, secret.clone());
            let (entry, _) = signer.seal(0, &[op.compile(&network, None).unwrap()]);
            let (links, body) =
                (vec![Link { set: SetId { ledger: 0, epoch: 0 }, parent }], Rules::LATEST.body_digest(&[entry.hash()]));
            height += 1;
            let draft =
                Draft { partition: PartitionId::listed(0), height, links, time_ms: height, settled: height - 1, body };
            let results = app.execute(&draft, &[entry]).unwrap().results;
            parent = Header { draft, results }.hash();
            gains.add(app.receipts(&parent).as_deref(), height);
        };
        let book = |key, pool, count| json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "pools": [pool], "count": count}]});
        let (mut gains, rooms) = (Gains::default(), (0, PoolDigest::of("room")));
        run(
            &mut gains,
            json!({"op": "stock", "key": "s", "ledger": "hotel", "pools": ["room", "suite"], "units": "0-9", "partition": "hotel"}),
        );
        run(&mut gains, book("before", "room", 3));
        let early = gains.watch(rooms);
        let refused = book("refused", "room", 9);
        for op in [book("before", "room", 3), book("other", "suite", 1), refused, book("after", "room", 2)] {
            run(&mut gains, op);
        }
        let late = gains.watch(rooms);
        assert_eq!([&early, &late].map(|watch| watch.held_throughout(5)), [3, 5]);
        gains.add(None, 0);
        assert_eq!(late.held_throughout(5), 0);
    }
}
