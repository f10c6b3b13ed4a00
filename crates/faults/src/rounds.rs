//! One round: a fault strikes, lasts and is undone, and the network must recover.

use std::time::Duration;

use anyhow::Result;
use chimera_localnet::Request;
use fastrand::Rng;
use futures_util::future::try_join_all;
use tokio::time::sleep;

use crate::faults::{Fault, Kind, Striker};
use crate::probes;
use crate::summary::Round;
use crate::target::{Target, ledgers_of};

const CALM: Duration = Duration::from_secs(1);

/// Runs a round. What it measures goes into `round`, even if it then fails.
pub async fn run(
    striker: &mut Striker<'_>,
    kinds: &[Kind],
    lasts: Duration,
    round: &mut Round,
    rng: &mut Rng,
) -> Result<()> {
    let session = striker.session;
    sleep(CALM).await;
    let certified = probes::certified_heights(session);
    let mut faults = Vec::<Fault>::new();
    let mut victims = Vec::new();
    for kind in kinds {
        let mut fault = striker.aim(*kind, &victims, rng).await?;
        fault.victims.retain(|name| !victims.contains(name));
        if faults.is_empty() {
            round.start_ms = session.now_ms();
        }
        round.describe(*kind, &fault);
        victims.extend(fault.victims.iter().cloned());
        striker.strike(*kind, &fault, rng).await?;
        session.retarget(Target { victims: victims.clone(), ..Target::from(&striker.cluster.localnet.manifest()?) });
        faults.push(fault);
    }
    let (during, ()) = tokio::join!(endure(striker, kinds, &victims, round, rng), sleep(lasts));
    during?;

    striker.cluster.ensure_alive(&victims)?;
    round.undone_ms = session.now_ms();
    striker.cluster.mend().await?;
    let restarted: Vec<_> =
        faults.iter().filter(|fault| fault.restarts).flat_map(|fault| fault.victims.clone()).collect();
    tokio::try_join!(probes::catch_up_first(session, &restarted, &certified), probes::recover(session))?;
    round.end_ms = session.now_ms();
    round.recovered_ms = Some(round.end_ms - round.undone_ms);

    if matches!(kinds[0], Kind::Wipe | Kind::Rollback) {
        vote_again(striker, &faults[0].victims, round, rng).await?;
    }
    if kinds[0] == Kind::Rollback {
        striker.prepare_rollback(rng).await?;
    }
    Ok(())
}

/// While the fault lasts, ledgers with a quorum keep committing, and can bring their units home from the others.
async fn endure(
    striker: &Striker<'_>,
    kinds: &[Kind],
    victims: &[String],
    round: &mut Round,
    rng: &mut Rng,
) -> Result<()> {
    let (session, members) = (striker.session, striker.members()?);
    let is_lit = |ledger: &str| members.keeps_quorum(ledger, victims);
    let (whole, split): (Vec<_>, Vec<_>) =
        session.partitions.iter().cloned().partition(|name| ledgers_of(name).all(is_lit));
    // A validator that has just joined holds weight before it has caught up, so the quorums aren't known.
    if kinds.contains(&Kind::Churn) && !victims.is_empty() {
        return Ok(());
    }
    let sides = split.iter().flat_map(|name| ledgers_of(name).filter(|ledger| is_lit(ledger)).map(move |l| (l, name)));
    let sales: Vec<_> = sides.map(|(ledger, name)| probes::sell_at_home(session, ledger, name, rng.fork())).collect();
    let sell = async {
        if !try_join_all(sales).await?.is_empty() {
            round.sold_at_home_ms = Some(session.now_ms() - round.start_ms);
        }
        Ok(())
    };
    tokio::try_join!(probes::commit_in(session, &whole, rng), sell).map(drop)
}

/// Shows that validators vote again, by cutting off so many others that a ledger can't commit without them.
async fn vote_again(striker: &Striker<'_>, names: &[String], round: &mut Round, rng: &mut Rng) -> Result<()> {
    let Some((ledger, others)) = striker.members()?.making_essential(names, rng) else { return Ok(()) };
    let session = striker.session;
    striker.cluster.ask([Request::Cut(others.clone())]).await?;
    // Processes take a moment to notice a cut.
    sleep(CALM / 2).await;
    let committed = probes::commit_in(session, &[ledger], rng).await;
    committed.map_err(|error| error.context(format!("{names:?} did not vote in place of {others:?}")))?;
    round.voted_ms = Some(session.now_ms() - round.undone_ms);
    striker.cluster.ask([Request::Cut(Vec::new())]).await?;
    probes::recover(session).await
}
