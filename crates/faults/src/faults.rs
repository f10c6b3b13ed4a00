//! The kinds of fault, and how each is brought about.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use chimera_localnet::Request;
use fastrand::Rng;

use crate::cluster::Cluster;
use crate::damage::damage_disks;
use crate::session::Session;
use crate::target::named;
use crate::victims::Members;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Kind {
    /// kill -9 of validators, within every ledger's fault bound
    Kill,
    /// kill -9 of one partition's leader
    KillLeader,
    /// SIGSTOP of validators, within the bound
    Pause,
    PauseLeader,
    /// Cuts validators off, within the bound
    Cut,
    /// Cuts a region off, with its gateway
    CutRegion,
    /// Cuts off so many of one ledger's validators that it has no quorum
    Dark,
    /// Restarts validators on empty disks, within the bound
    Wipe,
    /// Restarts validators on old copies of their disks, within the bound
    Rollback,
    KillGateway,
    /// kill -9 of every process
    KillAll,
    /// Replaces one of a ledger's validators with a new one, and changes another's weight
    Churn,
    /// Restarts any number of validators with flipped bits, zeroed or misplaced pages and missing files
    Damage,
}

impl Kind {
    /// The kinds that may strike on top of any other. They cost no disk, so they keep safety's assumptions.
    pub const EXTRAS: [Kind; 5] = [Kind::Kill, Kind::KillLeader, Kind::Pause, Kind::PauseLeader, Kind::KillGateway];
}

/// The name that a fault or a drill has on the command line.
pub fn name_of(value: impl clap::ValueEnum) -> String {
    value.to_possible_value().map(|value| value.get_name().into()).unwrap_or_default()
}

/// A fault that is under way.
#[derive(Default)]
pub struct Fault {
    /// The ledger, partition or region that it aims at.
    pub aim: Option<String>,
    pub victims: Vec<String>,
    /// The victims that will start again.
    pub restarts: bool,
}

pub struct Striker<'a> {
    pub cluster: &'a Cluster,
    pub session: &'a Arc<Session>,
    /// The stories that clients start each second.
    pub rate: u32,
    /// The only ledger to darken or churn, and the only partition whose leader is hit.
    pub ledger: Option<String>,
    pub partition: Option<String>,
    /// The validators of whose disks there is an old copy.
    pub copied: Vec<String>,
    /// When those copies are old enough to be brought back, and how long that takes.
    pub copies_ripen: Instant,
    pub copy_age: Duration,
}

impl Striker<'_> {
    pub fn members(&self) -> Result<Members> {
        Ok(Members::new(self.cluster.localnet.manifest()?.validators))
    }

    /// Copies the disks that the next rollback will bring back.
    pub async fn prepare_rollback(&mut self, rng: &mut Rng) -> Result<()> {
        self.copied = self.members()?.within_bounds(rng.usize(1..=3), &[], rng);
        for name in &self.copied {
            self.cluster.copy_disk(name).await?;
        }
        self.copies_ripen = Instant::now() + self.copy_age;
        Ok(())
    }

    /// The ledger that the command names, or else any.
    pub fn choose_ledger(&self, rng: &mut Rng) -> Result<String> {
        let any = rng.choice(self.session.ledgers().collect::<Vec<_>>()).cloned();
        self.ledger.clone().or(any).context("the network has no ledger")
    }

    /// Chooses a fault's victims, other than those `spared` if it has the choice.
    pub async fn aim(&self, kind: Kind, spared: &[String], rng: &mut Rng) -> Result<Fault> {
        let (members, manifest) = (self.members()?, self.cluster.localnet.manifest()?);
        let ledger = self.choose_ledger(rng)?;
        let gateway = rng.choice(&manifest.gateways).context("the network has no gateway")?;
        let (aim, victims) = match kind {
            Kind::Kill | Kind::Pause | Kind::Cut | Kind::Wipe => {
                (None, members.within_bounds(rng.usize(1..=members.all().len()), spared, rng))
            }
            Kind::KillLeader | Kind::PauseLeader => {
                let partition = self.partition.as_ref().or(rng.choice(&self.session.partitions)).cloned();
                (partition.clone(), self.leader(&partition.unwrap_or_default()).await.into_iter().collect())
            }
            Kind::CutRegion => {
                let local = members.all().iter().filter(|validator| validator.region == gateway.region);
                (Some(gateway.region.clone()), local.map(|validator| validator.name.clone()).collect())
            }
            Kind::Dark => (Some(ledger.clone()), members.quorum_breakers(&ledger)),
            Kind::Rollback => {
                // Weights may have changed since the copies were made.
                let most = (0..=self.copied.len()).rfind(|count| members.are_within_bounds(&self.copied[..*count]));
                (None, self.copied[..most.unwrap_or_default()].to_vec())
            }
            Kind::KillGateway => (None, vec![gateway.name.clone()]),
            Kind::KillAll => (None, self.cluster.process_names()?),
            Kind::Damage => {
                let mut names: Vec<_> = members.all().iter().map(|validator| validator.name.clone()).collect();
                rng.shuffle(&mut names);
                // Half of the time it is all of them.
                names.truncate(rng.usize(1..=2 * names.len()));
                (None, names)
            }
            Kind::Churn => (Some(ledger), Vec::new()),
        };
        let restarts = !matches!(kind, Kind::Pause | Kind::PauseLeader | Kind::Cut | Kind::CutRegion | Kind::Dark);
        Ok(Fault { aim, victims, restarts })
    }

    pub async fn strike(&self, kind: Kind, Fault { aim, victims, .. }: &Fault, rng: &mut Rng) -> Result<()> {
        match kind {
            Kind::Kill | Kind::KillLeader | Kind::KillGateway | Kind::KillAll => {
                self.cluster.each(victims, Request::Kill).await
            }
            Kind::Pause | Kind::PauseLeader => self.cluster.each(victims, Request::Pause).await,
            Kind::Cut | Kind::Dark => self.cluster.ask([Request::Cut(victims.clone())]).await,
            Kind::CutRegion => self.cluster.ask([Request::Cut(aim.iter().cloned().collect())]).await,
            Kind::Wipe => self.cluster.each(victims, Request::Wipe).await,
            Kind::Rollback => {
                self.cluster.each(victims, Request::Kill).await?;
                victims.iter().try_for_each(|name| self.cluster.restore_disk(name))
            }
            Kind::Damage => {
                self.cluster.each(victims, Request::Kill).await?;
                let members = self.members()?;
                tokio::task::block_in_place(|| damage_disks(&members, &self.session.partitions, victims, rng))
            }
            Kind::Churn => self.churn(aim.as_deref().unwrap_or_default(), rng).await,
        }
    }

    async fn churn(&self, ledger: &str, rng: &mut Rng) -> Result<()> {
        let members = self.members()?;
        let mut own: Vec<_> = members.all().iter().filter(|validator| validator.weights.contains_key(ledger)).collect();
        rng.shuffle(&mut own);
        let [leaver, other, ..] = own[..] else { return Ok(()) };
        let weights = [
            format!("{}=0", leaver.name),
            format!("new-{}={}", self.session.fresh_key(), leaver.weights[ledger]),
            format!("{}={}", other.name, (u64::from(other.weights[ledger]) * rng.u64(90..=110)).div_ceil(100)),
        ];
        self.cluster.set_validators(ledger, &weights).await
    }

    pub async fn leader(&self, partition: &str) -> Option<String> {
        for gateway in &self.session.target().gateways {
            let Ok(status) = self.session.status(gateway).await else { continue };
            if let Some(leader) = named(&status["partitions"], partition)["leader"].as_str() {
                return Some(leader.into());
            }
        }
        None
    }
}
