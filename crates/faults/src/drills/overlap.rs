//! A ledger requires overlap, and its partner's validators change until there is none, and then change back.

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use futures_util::future::try_join_all;

use crate::load::ample_booking;
use crate::probes;
use crate::rounds::Scene;
use crate::session::Session;
use crate::target::{entries, ledgers_of, named};

pub async fn run(scene: &mut Scene<'_, '_>, ledger: &str) -> Result<()> {
    let (session, cluster, members) = (scene.striker.session, scene.striker.cluster, scene.striker.members()?);
    let status = session.status(&session.target().gateways[0]).await?;
    let is_connected =
        |pair: &str| entries(&named(&status["partitions"], pair)["margins"]).all(|m| m["connected"] == true);
    let outsiders = |partner: &str| -> Vec<(String, u32)> {
        let outside = members.all().iter().filter(|validator| !validator.weights.contains_key(ledger));
        outside.filter_map(|validator| Some((validator.name.clone(), *validator.weights.get(partner)?))).collect()
    };
    let pairs = session.partitions_of(ledger).filter(|name| ledgers_of(name).count() == 2);
    let pairs = pairs.filter_map(|pair| Some((pair, ledgers_of(pair).find(|other| *other != ledger)?)));
    let best = pairs.max_by_key(|(pair, partner)| (is_connected(pair), !outsiders(partner).is_empty()));
    let (pair, partner) = best.with_context(|| format!("{ledger} has no partner"))?;

    // A newcomer's weight is all outside the ledger. Together the outsiders become a quorum of the partner.
    let (outsiders, newcomer) = (outsiders(partner), format!("new-{}", session.fresh_key()));
    let total: u32 = members.all().iter().filter_map(|validator| validator.weights.get(partner)).sum();
    let factor = 2 * total / outsiders.iter().map(|(_, weight)| weight).sum::<u32>().max(1) + 1;
    let weights = |factor: u32, newcomers: u32| -> Vec<String> {
        let outsiders = outsiders.iter().map(|(name, weight)| format!("{name}={}", weight * factor));
        outsiders.chain([format!("{newcomer}={newcomers}")]).collect()
    };
    let require =
        async |is_required| cluster.set_validators(ledger, &[format!("--require-overlap={is_required}")]).await;
    require(true).await?;
    if is_connected(pair) {
        book_in(session, pair, &mut scene.rng).await?;
    }
    cluster.set_validators(partner, &weights(factor, if outsiders.is_empty() { factor } else { 1 })).await?;

    let barred = session.partitions_of(ledger).filter(|name| ledgers_of(name).any(|own| own == partner));
    let barred = try_join_all(barred.map(|partition| height_without_overlap(session, partition))).await?;
    let bases: Vec<_> = session.ledgers().cloned().collect();
    let (barred_ms, lasts) = (session.now_ms(), tokio::time::sleep(scene.lasts));
    tokio::join!(probes::commit_in(session, &bases, &mut scene.rng), lasts).0?;
    scene.round.undone_ms = session.now_ms();
    scene.note("refused", count_refusals(session, &barred, barred_ms)?);

    cluster.set_validators(partner, &weights(1, 0)).await?;
    if is_connected(pair) {
        book_in(session, pair, &mut scene.rng).await?;
        scene.round.notes.insert("resumed after ms", session.now_ms() - scene.round.undone_ms);
    }
    require(false).await?;
    scene.undo().await
}

/// A certified refusal doesn't count here, since it may be for want of overlap.
async fn book_in(session: &Session, partition: &str, rng: &mut Rng) -> Result<()> {
    probes::wait_for("a bundle to be booked", async || {
        let outcome = probes::insist(session, &ample_booking(session, partition), rng).await.ok()?;
        (outcome["status"] == "committed").then_some(())
    })
    .await
}

/// A height of the partition at which the handover that took the margin away is behind it.
async fn height_without_overlap<'a>(session: &Session, partition: &'a str) -> Result<(&'a str, u64)> {
    probes::wait_for("the margin to go", async || {
        let status = session.status(&session.target().gateways[0]).await.ok()?;
        let shown = named(&status["partitions"], partition);
        let is_gone = entries(&shown["margins"]).any(|margin| margin["connected"] == false);
        Some((partition, shown["height"].as_u64()?)).filter(|_| is_gone && entries(&status["handovers"]).count() == 0)
    })
    .await
}

/// Fails if a bundle has been booked above one of those heights.
fn count_refusals(session: &Session, barred: &[(&str, u64)], since_ms: f64) -> Result<usize> {
    let mut refusals = 0;
    for sample in session.samples().iter() {
        let Some((partition, height)) = barred.iter().find(|(name, _)| *name == sample.partition) else { continue };
        let is_booked = matches!(&*sample.answer, "committed" | "overlap") && sample.height > *height;
        ensure!(!is_booked, "{partition} lacks overlap from height {height}, but booked at {}", sample.height);
        refusals +=
            usize::from(sample.sent_ms > since_ms && matches!(&*sample.answer, "partition_unavailable" | "refused"));
    }
    Ok(refusals)
}
