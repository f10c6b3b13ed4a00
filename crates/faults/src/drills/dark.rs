//! A ledger goes dark with many bundles in flight.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use fastrand::Rng;
use futures_util::future::{FutureExt, join_all, ready, try_join_all};
use futures_util::stream::{self, StreamExt};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::{RUSH_BEFORE_FAULT, rush};
use crate::faults::{Fault, Kind};
use crate::load::ample_booking;
use crate::probes::{self, POLL, STALL};
use crate::rounds::Scene;
use crate::session::{Session, is_final, partition_of};
use crate::target::{Endpoint, Target, entries, ledgers_of, named};

/// The rush has as many bundles as clients start stories in this many seconds, up to a limit.
const RUSH_WORTH_SECONDS: usize = 10;
const BUNDLES_MAX: usize = 5_000;
const BUNDLES_READ_MAX: usize = 10;
/// The validators that are asked, besides the gateways, whether a partition has gone solo.
const WATCHED_VALIDATORS: usize = 3;

/// How a bundle of the rush stood when the ledger came back.
#[derive(Clone, Copy, PartialEq)]
enum Answer {
    Full,
    Overlap,
    Pending,
    TurnedAway,
}

struct Bundle {
    op: Value,
    has_margin: bool,
    sent_ms: f64,
    answer: Answer,
}

pub async fn run(scene: &mut Scene<'_, '_>, ledger: &str) -> Result<()> {
    let (session, members) = (scene.striker.session, scene.striker.members()?);
    let fault = Fault { aim: Some(ledger.into()), victims: members.quorum_breakers(ledger), restarts: false };
    let has_lit_ledger = |name: &&String| ledgers_of(name).any(|own| members.keeps_quorum(own, &fault.victims));
    let split: Vec<_> = session.partitions_of(ledger).filter(has_lit_ledger).collect();
    ensure!(!split.is_empty(), "no partner of {ledger} keeps its quorum when it goes dark");
    let status = session.status(&session.target().gateways[0]).await?;

    let (is_over, seed) = (Arc::new(AtomicBool::new(false)), scene.rng.u64(..));
    let bundles = (scene.striker.rate as usize * RUSH_WORTH_SECONDS).min(BUNDLES_MAX);
    // Each client is a task, since one thread can't verify certificates at this rate.
    let client = async |number: usize| {
        let (partition, rng) = (split[number % split.len()], Rng::with_seed(seed ^ number as u64));
        let (has_margin, sent_ms) = (has_connected_ledger(&status, partition), session.now_ms());
        let mut op = ample_booking(session, partition);
        op["assurance"] = "overlap".into();
        let answer = tokio::spawn(book(session.clone(), op.clone(), is_over.clone(), rng)).await?;
        anyhow::Ok(Bundle { op, has_margin, sent_ms, answer })
    };
    let darken = async {
        sleep(RUSH_BEFORE_FAULT).await;
        scene.strike(Kind::Dark, &fault).await?;
        let watches = try_join_all(split.iter().map(|partition| watch(session, partition, &fault.victims)));
        scene.endure(watches).await
    };
    let darken = darken.inspect(|_| is_over.store(true, Ordering::Relaxed));
    let (bundles, watches) = tokio::join!(rush(bundles, client), darken);
    let (solo_ms, lag_ms) = watches?.into_iter().fold((0.0_f64, 0.0_f64), |a, b| (a.0.max(b.0), a.1.max(b.1)));
    scene.round.notes.insert("solo after ms", solo_ms - scene.round.start_ms);
    scene.round.notes.insert("unavailable after solo ms", lag_ms);
    let bundles = bundles.into_iter().collect::<Result<Vec<_>>>()?;
    tally(scene, &bundles)?;
    let assured = bundles.iter().rev().filter(|bundle| bundle.answer == Answer::Overlap).take(BUNDLES_READ_MAX);
    try_join_all(assured.map(|bundle| read_on_overlap(session, &bundle.op, &fault.victims))).await?;
    // The clients' last attempts, and those reads, have kept the ledger dark a little longer.
    scene.round.undone_ms = session.now_ms();
    scene.undo().await
}

/// Every gateway, and some validators that are up, show a bundle with an `overlap` answer as booked to a reader who accepts that.
async fn read_on_overlap(session: &Session, book: &Value, dark: &[String]) -> Result<()> {
    let (target, partition) = (session.target(), partition_of(book));
    let read = json!({"op": "read_booking", "partition": partition, "booking": book["key"], "assurance": "overlap"});
    for at in watched(&target, &partition, dark) {
        let is_booked =
            async || (session.attempt(at, &read, "probe").await["booking"]["state"] == "booked").then_some(());
        probes::wait_for(&format!("{} to show {} as booked", at.name, book["key"]), is_booked).await?;
    }
    Ok(())
}

fn watched<'a>(target: &'a Target, partition: &str, dark: &[String]) -> Vec<&'a Endpoint> {
    let lit =
        target.validators.iter().filter(|validator| validator.serves(partition) && !dark.contains(&validator.name));
    lit.take(WATCHED_VALIDATORS).chain(&target.gateways).collect()
}

fn tally(scene: &mut Scene, bundles: &[Bundle]) -> Result<()> {
    let with = |answer| bundles.iter().filter(move |bundle| bundle.answer == answer);
    scene.note("full", with(Answer::Full).count());
    scene.note("overlap", with(Answer::Overlap).count());
    scene.note("pending", with(Answer::Pending).count());
    scene.note("turned away", with(Answer::TurnedAway).count());
    // A bundle that was sent too late for a joint polka stays pending even with a margin.
    for (has_margin, what) in [(true, "oldest pending with margin ms"), (false, "oldest pending without ms")] {
        let pending = with(Answer::Pending).filter(|bundle| bundle.has_margin == has_margin);
        let age_ms = pending.map(|bundle| scene.round.start_ms - bundle.sent_ms).reduce(f64::max);
        scene.round.notes.extend(age_ms.map(|age_ms| (what, age_ms)));
    }
    ensure!(with(Answer::Overlap).all(|bundle| bundle.has_margin), "a partition with no margin gave an overlap answer");
    Ok(())
}

async fn book(session: Arc<Session>, op: Value, is_over: Arc<AtomicBool>, mut rng: Rng) -> Answer {
    let gateway = session.any_gateway(&mut rng);
    let mut answer = Answer::TurnedAway;
    while !is_over.load(Ordering::Relaxed) {
        let outcome = session.attempt(&gateway, &op, "rush").await;
        if is_final(&outcome) {
            return if outcome["assurance"] == "overlap" { Answer::Overlap } else { Answer::Full };
        } else if outcome["status"] == "pending" {
            answer = Answer::Pending;
        } else if answer == Answer::TurnedAway {
            break;
        }
        sleep(10 * POLL).await;
    }
    answer
}

/// Whether one of the partition's ledgers is connected to all the others.
fn has_connected_ledger(status: &Value, partition: &str) -> bool {
    let margins = &named(&status["partitions"], partition)["margins"];
    ledgers_of(partition).any(|own| entries(margins).filter(|m| m["ledger"] == own).all(|m| m["connected"] == true))
}

/// When a process first called the partition solo, and how much later the last gateway first turned a new bundle away.
async fn watch(session: &Session, partition: &str, dark: &[String]) -> Result<(f64, f64)> {
    let target = session.target();
    let watched = watched(&target, partition, dark);
    let is_solo = async |at| {
        let status = session.status(at).await.unwrap_or_default();
        (named(&status["partitions"], partition)["mode"] == "solo").then(|| session.now_ms())
    };
    let solo = probes::wait_for("a partition to go solo", async || {
        join_all(watched.iter().map(|at| is_solo(at))).await.into_iter().flatten().reduce(f64::min)
    });
    let refusals = try_join_all(target.gateways.iter().map(|gateway| first_refusal(session, gateway, partition)));
    let (solo_ms, refused_ms) = tokio::join!(solo, refusals);
    let solo_ms = solo_ms?;
    Ok((solo_ms, refused_ms?.into_iter().fold(solo_ms, f64::max) - solo_ms))
}

/// Sends new bundles, without waiting for the last, until one gets `partition_unavailable`.
async fn first_refusal(session: &Session, gateway: &Endpoint, partition: &str) -> Result<f64> {
    let (refused_ms, tries) = (Cell::new(None), STALL.div_duration_f64(POLL) as usize);
    let ticks = stream::iter(0..tries).then(|_| sleep(POLL)).take_while(|()| ready(refused_ms.get().is_none()));
    let attempt = async |()| {
        let outcome = session.attempt(gateway, &ample_booking(session, partition), "probe").await;
        if outcome["error"]["code"] == "partition_unavailable" {
            refused_ms.set(refused_ms.get().or(Some(session.now_ms())));
        }
    };
    ticks.for_each_concurrent(None, attempt).await;
    refused_ms.get().ok_or_else(|| anyhow::anyhow!("stall: {} turned nothing away in {partition}", gateway.name))
}
