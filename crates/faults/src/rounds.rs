//! One round: a fault strikes, lasts and is undone, and the network must recover.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chimera_localnet::Request;
use fastrand::Rng;
use futures_util::future::try_join_all;
use tokio::time::sleep;

use crate::damage::{metric, must_be_whole, samples};
use crate::faults::{Fault, Kind, Striker, name_of};
use crate::probes;
use crate::summary::Round;
use crate::target::{Endpoint, Target, ledgers_of};

const CALM: Duration = Duration::from_secs(1);

/// A round that is under way. What it measures goes into `round`, even if it then fails.
pub struct Scene<'a, 'b> {
    pub striker: &'a mut Striker<'b>,
    pub round: &'a mut Round,
    pub lasts: Duration,
    pub rng: Rng,
    certified: BTreeMap<String, u64>,
    kinds: Vec<Kind>,
    victims: Vec<String>,
    restarting: Vec<String>,
}

impl<'a, 'b> Scene<'a, 'b> {
    pub async fn open(striker: &'a mut Striker<'b>, round: &'a mut Round, lasts: Duration, rng: Rng) -> Self {
        sleep(CALM).await;
        let certified = probes::certified_heights(striker.session);
        round.start_ms = striker.session.now_ms();
        let (kinds, victims, restarting) = Default::default();
        Self { striker, round, lasts, rng, certified, kinds, victims, restarting }
    }

    /// A plain round of one fault, or of several together.
    pub async fn play(mut self, kinds: &[Kind]) -> Result<()> {
        let mut first_victims = None;
        for kind in kinds {
            let mut fault = self.striker.aim(*kind, &self.victims, &mut self.rng).await?;
            fault.victims.retain(|name| !self.victims.contains(name));
            self.strike(*kind, &fault).await?;
            first_victims.get_or_insert(fault.victims);
        }
        self.endure(async { Ok(()) }).await?;
        self.undo().await?;
        if let (Kind::Damage, Some(victims)) = (kinds[0], &first_victims) {
            self.check_repairs(victims).await?;
        }
        if let (Kind::Wipe | Kind::Rollback, Some(victims)) = (kinds[0], first_victims) {
            vote_again(self.striker, &victims, self.round, &mut self.rng).await?;
            probes::still_members(self.striker.session, &victims).await?;
        }
        if kinds[0] == Kind::Rollback {
            self.striker.prepare_rollback(&mut self.rng).await?;
        }
        Ok(())
    }

    /// The damage is found and repaired, and the logs show none at the next start.
    async fn check_repairs(&mut self, victims: &[String]) -> Result<()> {
        let Striker { session, cluster, .. } = *self.striker;
        let target = session.target();
        let damaged = Vec::from_iter(target.validators.iter().filter(|validator| victims.contains(&validator.name)));
        let each = async |name: &str| try_join_all(damaged.iter().map(|at| samples(session, at, name))).await;
        let total = async |name: &str| {
            anyhow::Ok(try_join_all(damaged.iter().map(|at| metric(session, at, name))).await?.into_iter().sum::<f64>())
        };
        let is_whole = async || total("chimera_disk_damage_unrepaired").await.ok().filter(|&left| left == 0.0);
        probes::wait_for("the repair of all damage", is_whole).await?;
        self.note("repaired_ms", (session.now_ms() - self.round.undone_ms) as usize);
        for (what, name) in [("log_gaps", "chimera_log_gaps_found_total"), ("pieces", "chimera_bad_pieces_found_total")]
        {
            self.note(what, total(name).await? as usize);
        }
        let repairs = each("chimera_disk_repairs_total").await?;
        // The record of a repair waits for the next write.
        sleep(CALM).await;
        cluster.each(victims, Request::Kill).await?;
        cluster.mend().await?;
        probes::recover(session).await?;
        let (found, members) = (each("chimera_log_gaps_found_total").await?, self.striker.members()?);
        for ((Endpoint { name, .. }, found), repairs) in damaged.iter().zip(found).zip(repairs) {
            let member = members.all().iter().find(|member| member.name == *name).context("a victim is no member")?;
            for (partition, again) in found {
                ensure!(
                    again == 0.0 || !must_be_whole(&partition, |ledger| member.weights.contains_key(ledger), &repairs),
                    "damage that had been repaired was found again, in {again} places of {partition} on {name}"
                );
            }
        }
        probes::still_members(session, victims).await
    }

    pub async fn strike(&mut self, kind: Kind, fault: &Fault) -> Result<()> {
        let Striker { session, cluster, .. } = *self.striker;
        if self.kinds.is_empty() {
            self.round.start_ms = session.now_ms();
        }
        self.round.describe(name_of(kind), fault);
        self.kinds.push(kind);
        self.victims.extend(fault.victims.iter().cloned());
        self.restarting.extend(fault.victims.iter().filter(|_| fault.restarts).cloned());
        self.striker.strike(kind, fault, &mut self.rng).await?;
        session.retarget(Target::from(&cluster.localnet.manifest()?), &self.victims);
        Ok(())
    }

    /// Lets the faults last, and at least until `meanwhile` is done.
    pub async fn endure<T>(&mut self, meanwhile: impl Future<Output = Result<T>>) -> Result<T> {
        let progress = make_progress(self.striker, &self.kinds, &self.victims, self.round, &mut self.rng);
        let (progress, meanwhile, ()) = tokio::join!(progress, meanwhile, sleep(self.lasts));
        progress?;
        self.striker.cluster.ensure_alive(&self.victims)?;
        self.round.undone_ms = self.striker.session.now_ms();
        meanwhile
    }

    pub async fn undo(&mut self) -> Result<()> {
        let session = self.striker.session;
        self.striker.cluster.mend().await?;
        tokio::try_join!(probes::catch_up_first(session, &self.restarting, &self.certified), probes::recover(session))?;
        self.round.end_ms = session.now_ms();
        self.round.recovered_ms = Some(self.round.end_ms - self.round.undone_ms);
        Ok(())
    }

    pub fn note(&mut self, what: &'static str, count: usize) {
        self.round.notes.insert(what, count as f64);
    }
}

/// While the fault lasts, ledgers with a quorum keep committing, and can bring their units home from the others.
async fn make_progress(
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
