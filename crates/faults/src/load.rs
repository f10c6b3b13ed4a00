//! The clients: short stories that start at a fixed rate and fight over scarce pools.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use fastrand::Rng;
use futures_util::future::try_join_all;
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::task::{JoinError, JoinSet};
use tokio::time::{MissedTickBehavior, sleep};

use crate::session::{Session, is_final};
use crate::target::ledgers_of;

/// Each ledger's scarce pools, and the units that each has in each partition at first.
pub const SCARCE_POOLS: u32 = 6;
const SCARCE_UNITS: u32 = 6;
/// Bookings in this pool are never cancelled, so that a lost one shows at the end.
pub const AMPLE: &str = "ample";
/// Only probes use this pool.
pub const RESERVE: &str = "reserve";
const RESERVE_UNITS: u32 = 500;
const POOL_UNITS_MAX: u32 = 65_536;
/// Past this many unfinished stories, new ones are skipped.
const STORIES_MAX: usize = 2_000;
/// How long a story keeps repeating one operation. What it leaves open, the audit resolves.
const INSISTENCE: Duration = Duration::from_secs(15);
const STOCKING_MAX: Duration = Duration::from_secs(60);

pub async fn stock(session: &Session, rng: &mut Rng) -> Result<()> {
    let mut ops = Vec::new();
    for ledger in session.ledgers() {
        let ample_units = POOL_UNITS_MAX / session.partitions_of(ledger).count() as u32;
        let scarce = (0..SCARCE_POOLS).map(|number| (session.pool(number), SCARCE_UNITS));
        for (pool, each) in scarce.chain([(session.pool(AMPLE), ample_units), (session.pool(RESERVE), RESERVE_UNITS)]) {
            for (share, partition) in (0..).zip(session.partitions_of(ledger)) {
                let units = format!("{}-{}", share * each, (share + 1) * each - 1);
                let key = session.fresh_key();
                ops.push(json!({"op": "stock", "key": key, "ledger": ledger, "pool": pool, "units": units, "partition": partition}));
            }
        }
    }
    let stock = async |op: &Value, mut rng: Rng| {
        let outcome = session.insist(op, "stock", STOCKING_MAX, &mut rng).await;
        ensure!(outcome["status"] == "committed", "cannot stock the pools: {op} got {outcome}");
        Ok(())
    };
    try_join_all(ops.iter().map(|op| stock(op, rng.fork()))).await.map(drop)
}

/// Starts `rate` stories a second until `stop` changes, and then lets them finish. Returns how many it skipped.
pub async fn run<F: Future<Output = ()> + Send + 'static>(
    session: Arc<Session>,
    tell: impl Fn(Story) -> F,
    rate: u32,
    mut rng: Rng,
    mut stop: watch::Receiver<()>,
) -> u64 {
    let mut ticks = tokio::time::interval(Duration::from_secs(1) / rate);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Burst);
    let (mut stories, mut skipped) = (JoinSet::new(), 0);
    loop {
        tokio::select! {
            _ = ticks.tick() => {}
            _ = stop.changed() => break,
        }
        std::iter::from_fn(|| stories.try_join_next()).for_each(pass_on_panic);
        let mut rng = rng.fork();
        let partition = session.partitions[rng.usize(..session.partitions.len())].clone();
        if stories.len() < STORIES_MAX {
            stories.spawn(tell(Story { session: session.clone(), rng, partition }));
        } else {
            skipped += 1;
        }
    }
    while let Some(ending) = stories.join_next().await {
        pass_on_panic(ending);
    }
    skipped
}

/// A story that an interrupted run has cancelled is no failure.
fn pass_on_panic(ending: Result<(), JoinError>) {
    if let Err(Ok(panic)) = ending.map_err(JoinError::try_into_panic) {
        std::panic::resume_unwind(panic);
    }
}

/// A booking of one unit of the ample pool on each of the partition's ledgers.
pub fn ample_booking(session: &Session, partition: &str) -> Value {
    let leg = |ledger| json!({"ledger": ledger, "pools": [session.pool(AMPLE)], "count": 1});
    json!({"op": "book", "key": session.fresh_key(), "traveler": "t", "legs": Value::from_iter(ledgers_of(partition).map(leg))})
}

/// The same, but with the ledger's unit from `pool`.
pub fn booking_of(session: &Session, partition: &str, ledger: &str, pool: &str) -> Value {
    let mut op = ample_booking(session, partition);
    let legs = op["legs"].as_array_mut().into_iter().flatten();
    legs.filter(|leg| leg["ledger"] == ledger).for_each(|leg| leg["pools"] = json!([pool]));
    op
}

pub fn read_pool(partition: &str, ledger: &str, pool: &str) -> Value {
    json!({"op": "read_pool", "partition": partition, "ledger": ledger, "pool": pool, "counts": pool.ends_with(AMPLE)})
}

pub struct Story {
    pub session: Arc<Session>,
    pub rng: Rng,
    pub partition: String,
}

impl Story {
    pub async fn tell(mut self) {
        let kind = self.rng.u8(..100);
        self.tell_kind(kind).await;
    }

    /// A story that needs no operator.
    pub async fn tell_as_marketplace(mut self) {
        let kind = self.rng.u8(..62);
        self.tell_kind(kind).await;
    }

    async fn tell_kind(&mut self, kind: u8) {
        match kind {
            0..25 => self.book_for_good().await,
            25..45 => self.book_and_cancel().await,
            45..52 => self.hold().await,
            52..57 => self.swap().await,
            57..62 => self.give_up().await,
            62..69 => self.move_units().await,
            69..70 => self.withdraw_and_restock().await,
            _ => self.browse().await,
        }
    }

    async fn book_for_good(&mut self) {
        let mut op = ample_booking(&self.session, &self.partition);
        if self.rng.bool() {
            op["assurance"] = "overlap".into();
        }
        let outcome = match self.rng.u8(..6) {
            // A client that never comes back, whatever it was told.
            0 => self.once(&op).await,
            1 => {
                let session = &self.session;
                let (one, other) = (session.any_gateway(&mut self.rng), session.any_gateway(&mut self.rng));
                tokio::join!(session.attempt(&one, &op, "twin"), session.attempt(&other, &op, "twin")).0
            }
            _ => self.insist(&op).await,
        };
        self.read_booking(&op, &outcome).await;
        let (ledger, pool) = (self.ledger(), self.session.pool(AMPLE));
        self.read(read_pool(&self.partition, &ledger, &pool), &outcome).await;
        // The key of a bundle that only has overlap assurance might yet be freed.
        if outcome["assurance"] == "full" && self.rng.u8(..8) == 0 {
            op["legs"][0]["count"] = 2.into();
            self.once(&op).await;
        }
    }

    async fn book_and_cancel(&mut self) {
        let op = self.scarce_booking();
        let outcome = self.insist(&op).await;
        self.read_scarce(&outcome).await;
        self.linger(600).await;
        self.certify(&op).await;
        let cancelled = self.amend("cancel", &op).await;
        self.read_booking(&op, &cancelled).await;
        self.read_scarce(&cancelled).await;
    }

    /// Now and then has a booking attested, or draws a statement.
    async fn certify(&mut self, book: &Value) {
        let mut op = match self.rng.u8(..8) {
            0 => json!({"op": "attest", "booking": book["key"]}),
            1 => json!({"op": "statement", "ledger": self.ledger()}),
            _ => return,
        };
        (op["key"], op["partition"]) = (json!(self.session.fresh_key()), json!(self.partition));
        self.insist(&op).await;
    }

    async fn hold(&mut self) {
        let mut op = self.scarce_booking();
        op["hold_ms"] = self.rng.u64(200..2_000).into();
        let outcome = self.insist(&op).await;
        if self.rng.u8(..3) == 0 {
            self.linger(1_000).await;
            let extend = json!({"op": "extend", "key": self.session.fresh_key(), "partition": self.partition,
                                "booking": op["key"], "hold_ms": self.rng.u64(200..4_000)});
            let extended = self.insist(&extend).await;
            self.read_booking(&op, &extended).await;
        }
        self.linger(2_000).await;
        if self.rng.bool() {
            self.amend("confirm", &op).await;
            self.linger(1_000).await;
            self.amend("cancel", &op).await;
        }
        self.read_booking(&op, &outcome).await;
    }

    async fn swap(&mut self) {
        let (old, mut new) = (self.scarce_booking(), self.scarce_booking());
        new["replaces"] = old["key"].clone();
        self.insist(&old).await;
        let swapped = self.insist(&new).await;
        self.read_booking(&old, &swapped).await;
        self.amend("cancel", &old).await;
        self.amend("cancel", &new).await;
    }

    /// A cancel races its own booking. Then another booking races its `give_up`, and is cancelled if it wins.
    async fn give_up(&mut self) {
        let op = self.scarce_booking();
        let (session, gateway) = (self.session.clone(), self.session.any_gateway(&mut self.rng));
        let (_, cancelled) = tokio::join!(session.attempt(&gateway, &op, "load"), self.amend("cancel", &op));
        self.read_booking(&op, &cancelled).await;

        let op = self.scarce_booking();
        let mut giving_up = op.clone();
        giving_up["give_up"] = true.into();
        let (_, outcome) = tokio::join!(session.attempt(&gateway, &op, "load"), self.insist(&giving_up));
        self.read_booking(&op, &outcome).await;
        if outcome["status"] != "refused" {
            self.amend("cancel", &op).await;
        }
    }

    async fn move_units(&mut self) {
        let ledger = self.ledger();
        let others: Vec<_> = self.session.partitions_of(&ledger).filter(|other| **other != self.partition).collect();
        let Some(to) = self.rng.choice(others).cloned() else { return };
        let (key, pools) = (self.session.fresh_key(), self.scarce_pools());
        let mut op =
            json!({"op": "move", "key": key, "ledger": ledger, "pools": pools, "from": self.partition, "to": to});
        match self.rng.bool() {
            true => op["count"] = self.rng.u32(1..=3).into(),
            false => op["units"] = json!([self.scarce_unit(&ledger)]),
        }
        let outcome = if self.rng.u8(..4) == 0 { self.once(&op).await } else { self.insist(&op).await };
        self.read(read_pool(&self.partition, &ledger, &pools[0]), &outcome).await;
        self.partition = to;
        self.read(read_pool(&self.partition, &ledger, &pools[0]), &Value::Null).await;
    }

    async fn withdraw_and_restock(&mut self) {
        let (ledger, pool, partition) = (self.ledger(), self.session.pool(0), self.partition.clone());
        let key = self.session.fresh_key();
        let op = json!({"op": "withdraw", "key": key, "ledger": ledger, "pools": [pool], "count": 1, "partition": partition});
        if let Some(unit) = self.insist(&op).await["holds"][0]["units"][0].as_u64() {
            let (key, units) = (self.session.fresh_key(), format!("{unit}-{unit}"));
            let op = json!({"op": "stock", "key": key, "ledger": ledger, "pool": pool, "units": units, "partition": partition});
            self.insist(&op).await;
        }
    }

    async fn browse(&mut self) {
        let first = self.read_scarce(&Value::Null).await;
        self.read_scarce(&first).await;
    }

    fn scarce_booking(&mut self) -> Value {
        let mut ledgers: Vec<_> = ledgers_of(&self.partition).map(String::from).collect();
        if self.rng.u8(..8) == 0 {
            ledgers.push(self.ledger());
        }
        self.rng.shuffle(&mut ledgers);
        let legs = Value::from_iter(ledgers.iter().map(|ledger| {
            let mut leg = match self.rng.u8(..4) {
                0 => json!({"any_of": [self.option(ledger), self.option(ledger), self.option(ledger)]}),
                _ => self.option(ledger),
            };
            leg["ledger"] = ledger.as_str().into();
            leg
        }));
        json!({"op": "book", "key": self.session.fresh_key(), "legs": legs})
    }

    fn option(&mut self, ledger: &str) -> Value {
        let pools = self.scarce_pools();
        match self.rng.u8(..8) {
            0 => json!({"pools": pools, "units": [self.scarce_unit(ledger)]}),
            kind => json!({"pools": pools, "count": self.rng.u32(1..=2), "same_units": kind == 1}),
        }
    }

    fn scarce_pools(&mut self) -> Vec<String> {
        let first = self.rng.u32(..SCARCE_POOLS);
        (0..self.rng.u32(1..=2)).map(|night| self.session.pool((first + night) % SCARCE_POOLS)).collect()
    }

    fn scarce_unit(&mut self, ledger: &str) -> u32 {
        self.rng.u32(..SCARCE_UNITS * self.session.partitions_of(ledger).count() as u32)
    }

    pub fn ledger(&mut self) -> String {
        self.rng.choice(ledgers_of(&self.partition).collect::<Vec<_>>()).unwrap_or_default().into()
    }

    pub async fn linger(&mut self, most_ms: u64) {
        sleep(Duration::from_millis(self.rng.u64(..most_ms))).await;
    }

    pub async fn once(&mut self, op: &Value) -> Value {
        self.session.insist(op, "load", Duration::ZERO, &mut self.rng).await
    }

    pub async fn insist(&mut self, op: &Value) -> Value {
        self.session.insist(op, "load", INSISTENCE, &mut self.rng).await
    }

    pub async fn amend(&mut self, kind: &str, book: &Value) -> Value {
        let op =
            json!({"op": kind, "key": self.session.fresh_key(), "partition": self.partition, "booking": book["key"]});
        self.insist(&op).await
    }

    pub async fn read_booking(&mut self, book: &Value, after: &Value) {
        self.read(json!({"op": "read_booking", "partition": self.partition, "booking": book["key"]}), after).await;
    }

    async fn read_scarce(&mut self, after: &Value) -> Value {
        let (ledger, pool) = (self.ledger(), self.session.pool(self.rng.u32(..SCARCE_POOLS)));
        self.read(read_pool(&self.partition, &ledger, &pool), after).await
    }

    /// Reads linearizably, or else from one replica with the token of an earlier outcome.
    pub async fn read(&mut self, mut op: Value, after: &Value) -> Value {
        if self.rng.bool() {
            op["consistency"] = "local".into();
            op["after"] = Value::from_iter(after["token"].as_str().filter(|_| is_final(after)));
        }
        let reader = self.session.any_reader(&self.partition, &mut self.rng);
        self.session.attempt(&reader, &op, "load").await
    }
}
