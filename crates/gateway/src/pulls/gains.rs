//! The units that an account gets in one partition while its units are being counted in all of them.
//!
//! They are taken from the records, since its bookings and the operator's amendments have different authors, and a gateway
//! has only its own party's outcomes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use chimera_consensus::Output;
use chimera_inventory::Inventory;
use chimera_ops::wire::PoolDigest;
use chimera_types::LedgerId;

type Pool = (LedgerId, PoolDigest);

#[derive(Default)]
pub struct Gains {
    /// A running total for each pool and account that some write watches.
    totals: BTreeMap<Pool, BTreeMap<String, Arc<AtomicU64>>>,
    /// The first record that is not in them.
    next: u64,
}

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
    pub fn watch(&mut self, account: &str, pool: Pool, app: &Inventory) -> Watch {
        self.catch_up(app);
        let total = self.totals.entry(pool).or_default().entry(account.into()).or_default().clone();
        Watch { start: total.load(Relaxed), total }
    }

    pub fn observe(&mut self, output: &Output, app: &Inventory) {
        match output {
            Output::Restored => self.lose_track(app),
            _ => self.catch_up(app),
        }
    }

    /// Adds what was committed since the last call.
    pub fn catch_up(&mut self, app: &Inventory) {
        let end = app.committed_records();
        if end < self.next {
            return self.lose_track(app);
        } else if end > self.next {
            self.totals.retain(|_, totals| {
                totals.retain(|_, total| Arc::strong_count(total) > 1);
                !totals.is_empty()
            });
        }
        let start = std::mem::replace(&mut self.next, end);
        if !self.totals.is_empty() {
            app.visit_gains(start..end, |pool, units, is_for| {
                let own = self.totals.get(&pool).into_iter().flatten().filter(|(account, _)| is_for(account));
                own.for_each(|(_, total)| _ = total.fetch_add(units as u64, Relaxed));
            });
        }
    }

    /// Anything may have been booked unseen.
    fn lose_track(&mut self, app: &Inventory) {
        self.next = app.committed_records();
        self.totals.values().flat_map(BTreeMap::values).for_each(|total| _ = total.fetch_add(u32::MAX.into(), Relaxed));
    }
}

#[cfg(test)]
mod tests {
    use chimera_inventory::{Config, SIDE_BYTES_DEFAULT};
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
    fn a_count_leaves_out_what_was_booked_or_amended_after_the_watch_began_or_may_have_been() {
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
        let mut run = |app: &mut Inventory, op: Value| {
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
            app.decide(0, &parent);
            app.prune(&parent);
        };
        let book = |key, pool, count| json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "pools": [pool], "count": count}]});
        let (mut gains, rooms) = (Gains::default(), (0, PoolDigest::of("room")));
        run(
            &mut app,
            json!({"op": "stock", "key": "s", "ledger": "hotel", "pools": ["room", "suite"], "units": "0-9", "partition": "hotel"}),
        );
        run(&mut app, book("before", "room", 3));
        let [early, strange] = ["market", "rival"].map(|account| gains.watch(account, rooms, &app));
        let refused = book("refused", "room", 9);
        for op in [book("before", "room", 3), book("other", "suite", 1), refused, book("after", "room", 2)] {
            run(&mut app, op);
        }
        let late = gains.watch("market", rooms, &app);
        assert_eq!([&early, &late, &strange].map(|watch| watch.held_throughout(5)), [3, 5, 5]);
        let amend = json!({"op": "amend", "key": "m", "ledger": "hotel", "partition": "hotel", "account": "market",
            "booking": "other", "leg": 0, "to": {"pools": ["room"], "count": 1}, "reason": "leak"});
        run(&mut app, amend);
        gains.catch_up(&app);
        assert_eq!([&early, &late].map(|watch| watch.held_throughout(6)), [3, 5]);
        gains.observe(&Output::Restored, &app);
        assert_eq!(late.held_throughout(5), 0);
    }
}
