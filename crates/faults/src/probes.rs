//! Checks of progress and of catching up, which a history alone cannot show.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use fastrand::Rng;
use futures_util::future::try_join_all;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::load::{AMPLE, RESERVE, ample_booking, read_pool};
use crate::session::{Session, is_final};
use crate::target::{Endpoint, entries, ledgers_of, named};

/// Progress that takes longer than this is a stall.
pub const STALL: Duration = Duration::from_secs(30);
pub const POLL: Duration = Duration::from_millis(100);

/// Repeats `op` at one process until it has a final answer.
pub async fn demand(session: &Session, at: &Endpoint, op: &Value) -> Result<Value> {
    let started = Instant::now();
    loop {
        let outcome = session.attempt(at, op, "probe").await;
        if is_final(&outcome) {
            return Ok(outcome);
        }
        ensure!(started.elapsed() < STALL, "stall: for {STALL:?}, {} did not answer {op}: {outcome}", at.name);
        sleep(POLL).await;
    }
}

pub async fn insist(session: &Session, op: &Value, rng: &mut Rng) -> Result<Value> {
    let outcome = session.insist(op, "probe", STALL, rng).await;
    ensure!(is_final(&outcome), "stall: for {STALL:?}, no gateway answered {op}: {outcome}");
    Ok(outcome)
}

/// An operator's operation, under a fresh key, which must commit.
pub async fn decree(session: &Session, mut op: Value, rng: &mut Rng) -> Result<()> {
    op["key"] = session.fresh_key().into();
    let outcome = insist(session, &op, rng).await?;
    ensure!(outcome["status"] == "committed", "{op} got {outcome}");
    Ok(())
}

/// Asks again and again until there is an answer.
pub async fn wait_for<T>(what: &str, mut ask: impl AsyncFnMut() -> Option<T>) -> Result<T> {
    let started = Instant::now();
    loop {
        if let Some(answer) = ask().await {
            return Ok(answer);
        }
        ensure!(started.elapsed() < STALL, "stall: for {STALL:?}, the run waited for {what}");
        sleep(POLL).await;
    }
}

/// Some gateway books in each of `partitions`.
pub async fn commit_in(session: &Session, partitions: &[String], rng: &mut Rng) -> Result<()> {
    let book =
        async |partition: &str, mut rng: Rng| insist(session, &ample_booking(session, partition), &mut rng).await;
    try_join_all(partitions.iter().map(|partition| book(partition, rng.fork()))).await.map(drop)
}

/// Every gateway books in every partition, and every validator is ready.
pub async fn recover(session: &Session) -> Result<()> {
    let target = session.target();
    let book = async |gateway, partition: &str| demand(session, gateway, &ample_booking(session, partition)).await;
    let pairs = target.gateways.iter().flat_map(|gateway| session.partitions.iter().map(move |name| (gateway, name)));
    let be_ready = async |validator: &Endpoint| {
        let started = Instant::now();
        while let Err(error) = session.get(validator, "/readyz").await {
            ensure!(started.elapsed() < STALL, "stall: for {STALL:?}, {} was not ready: {error}", validator.name);
            sleep(POLL).await;
        }
        Ok(())
    };
    let bookings = try_join_all(pairs.map(|(gateway, partition)| book(gateway, partition)));
    tokio::try_join!(bookings, try_join_all(target.validators.iter().map(be_ready))).map(drop)
}

/// The highest certified booking of each partition so far.
pub fn certified_heights(session: &Session) -> BTreeMap<String, u64> {
    let mut heights = BTreeMap::<String, u64>::new();
    for sample in session.samples().iter().filter(|sample| sample.answer == "committed") {
        let height = heights.entry(sample.partition.clone()).or_default();
        *height = sample.height.max(*height);
    }
    heights
}

/// A restarted process's first answer to even a local read includes all that was certified before it stopped.
pub async fn catch_up_first(session: &Session, names: &[String], certified: &BTreeMap<String, u64>) -> Result<()> {
    let target = session.target();
    let restarted = target.validators.iter().filter(|validator| names.contains(&validator.name));
    let read = async |at: &Endpoint, partition: &str, floor: u64| {
        let own = |ledger: &&str| at.serves(ledger);
        let ledger = ledgers_of(partition).find(own).ok_or_else(|| anyhow!("{} has no ledger", at.name))?;
        let mut op = read_pool(partition, ledger, &session.pool(AMPLE));
        op["consistency"] = "local".into();
        let height = demand(session, at, &op).await?["height"].as_u64().unwrap_or_default();
        ensure!(height >= floor, "old answer: restarted {} read {partition} at {height}, before {floor}", at.name);
        Ok(())
    };
    let reads = restarted.flat_map(|at| {
        certified.iter().filter(|(partition, _)| at.serves(partition)).map(|(name, floor)| read(at, name, *floor))
    });
    try_join_all(reads).await.map(drop)
}

/// A validator that contradicts its earlier votes is dropped from its ledgers, so these must still be in theirs.
pub async fn still_members(session: &Session, names: &[String]) -> Result<()> {
    let target = session.target();
    let status = wait_for("a status", async || session.status(&target.gateways[0]).await.ok()).await?;
    let is_member = |name: &&String| entries(&status["ledgers"]).any(|l| !named(&l["validators"], name).is_null());
    let dropped: Vec<_> = names.iter().filter(|name| !is_member(name)).collect();
    ensure!(dropped.is_empty(), "double signing: {dropped:?} were dropped from their ledgers");
    Ok(())
}

/// The ledger brings a free unit home from the partition, and sells it there.
pub async fn sell_at_home(session: &Session, ledger: &str, partition: &str, mut rng: Rng) -> Result<()> {
    let (key, pools) = (session.fresh_key(), [session.pool(RESERVE)]);
    let op = json!({"op": "move", "key": key, "ledger": ledger, "pools": pools, "count": 1, "from": partition, "to": ledger});
    let moved = insist(session, &op, &mut rng).await?;
    ensure!(moved["status"] == "committed", "{ledger} could not bring a unit home from {partition}: {moved}");
    let legs = json!([{"ledger": ledger, "pools": pools, "units": moved["holds"][0]["units"]}]);
    let sold = insist(session, &json!({"op": "book", "key": session.fresh_key(), "legs": legs}), &mut rng).await?;
    ensure!(sold["status"] == "committed", "{ledger} could not sell a unit from {partition}: {sold}");
    Ok(())
}
