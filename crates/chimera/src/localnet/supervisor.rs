//! Runs a localnet's processes, and keeps `localnet.json` true.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use chimera_client::{Client, Connections};
use chimera_localnet::{ArchiveEntry, GatewayEntry, MANIFEST_FILE, Manifest, Request, ValidatorEntry};
use chimera_types::{Card, ValidatorSet};
use rustix::process::Signal;
use tokio::sync::mpsc;

use super::control::{self, Call};
use super::plan::{Member, Site};
use super::process::Process;
use crate::commands::target::Connection;
use crate::files::{self, PRIVATE};
use crate::progress::{self, Progress};
use crate::setup::tokens;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const SETS_POLL_INTERVAL: Duration = Duration::from_millis(500);
const READY_WAIT_MAX: Duration = Duration::from_secs(600);
const PROBE_WAIT_MAX: Duration = Duration::from_secs(5);
const STOP_WAIT_MAX: Duration = Duration::from_secs(2);
const PROCESSES_MAX: usize = 2_000;

/// Dropping it kills every process. It must stay on one thread, which its processes don't outlive.
pub struct Supervisor {
    site: Site,
    /// In the order of the plan's members.
    processes: Vec<Process>,
    /// The newest known, by ledger.
    sets: Vec<Arc<ValidatorSet>>,
    /// Of the further marketplaces, by account.
    other_tokens: BTreeMap<String, String>,
    calls: mpsc::Receiver<Call>,
    /// As last built. It is on disk only from [`Supervisor::supervise`] on.
    manifest: Manifest,
}

impl Supervisor {
    pub async fn start(site: Site) -> Result<Supervisor> {
        let tokens = tokens::read(&site.layout.tokens())?;
        let token = tokens.account.first().context("the localnet's tokens file has no account token")?.clone();
        let (control, calls) = control::listen(&token).await?;
        let manifest = Manifest {
            genesis: site.layout.genesis(),
            token,
            operator_tokens: operator_tokens(tokens),
            gateways: Vec::new(),
            other_gateways: Vec::new(),
            operator_gateways: BTreeMap::new(),
            validators: Vec::new(),
            archives: BTreeMap::new(),
            epochs: BTreeMap::new(),
            control,
            supervisor_pid: std::process::id(),
        };
        let sets = site.network.ledgers().iter().map(|ledger| ledger.set.clone()).collect();
        let mut other_tokens = BTreeMap::new();
        for member in site.plan.members.iter().filter(|member| member.account.is_some()) {
            let tokens = tokens::read(&site.layout.tokens_of(&member.party()))?;
            other_tokens.extend(member.account.clone().zip(tokens.account.into_iter().next()));
        }
        let mut supervisor = Supervisor { site, processes: Vec::new(), sets, other_tokens, calls, manifest };
        supervisor.site.write_conditions()?;
        for member in supervisor.site.plan.members.clone() {
            supervisor.launch(&member)?;
        }
        supervisor.manifest = supervisor.current_manifest();
        Ok(supervisor)
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Waits until every gateway, and every validator that has weight, has caught up.
    pub async fn ready(&mut self) -> Result<()> {
        let bar = progress::bar("Starting processes", self.processes.len());
        let deadline = Instant::now() + READY_WAIT_MAX;
        let serving = self.site.plan.members.iter().filter(|member| member.archive.is_none());
        let (gateways, validators): (Vec<_>, Vec<_>) = serving.cloned().partition(|member| member.peer.is_none());
        for gateway in &gateways {
            self.wait_for(gateway, deadline, &bar).await?;
        }
        self.learn_sets(base_chain_sets(&Connection::to_localnet(&self.manifest)?.client, true).await);
        for validator in &validators {
            if !self.weights_of(&validator.name).is_empty() {
                self.wait_for(validator, deadline, &bar).await?;
            }
        }
        self.manifest = self.current_manifest();
        Ok(())
    }

    fn learn_sets(&mut self, seen: Vec<Arc<ValidatorSet>>) {
        for set in seen {
            if let Some(known) =
                self.sets.iter_mut().find(|known| known.id.ledger == set.id.ledger && known.id < set.id)
            {
                *known = set;
            }
        }
    }

    fn weights_of(&self, validator: &str) -> BTreeMap<String, u32> {
        let weight = |set: &Arc<ValidatorSet>| {
            let weight = set.validators.iter().find(|member| member.card.name == validator)?.weight;
            Some((self.site.network.ledger(set.id.ledger).name.clone(), weight))
        };
        self.sets.iter().filter_map(weight).collect()
    }

    async fn wait_for(&mut self, member: &Member, deadline: Instant, bar: &Progress) -> Result<()> {
        let connections = Connections::new(None, false)?;
        while connections.get(&url(member), "/readyz", &self.manifest.token, PROBE_WAIT_MAX).await.is_err() {
            for (member, process) in self.site.plan.members.iter().zip(&mut self.processes) {
                if let Some(status) = process.reap() {
                    let (log, words) = (process.log.display(), process.last_words());
                    bail!("{} stopped as it started ({status}). {log} ends:\n{words}", member.name);
                }
            }
            let log = self.site.layout.log(&member.name);
            ensure!(Instant::now() < deadline, "{} is still not ready; see {}", member.name, log.display());
            bar.inc(0);
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        bar.inc(1);
        Ok(())
    }

    /// Writes `localnet.json`.
    pub fn publish(&self) -> Result<()> {
        files::replace(&self.site.layout.0.join(MANIFEST_FILE), &files::json_text(&self.manifest)?, PRIVATE)
    }

    /// Serves requests and restarts processes, until an error or until the caller drops the future.
    pub async fn supervise(&mut self, restart: bool) -> Result<()> {
        let (connection, (sender, mut seen)) = (Connection::to_localnet(&self.manifest)?, mpsc::channel(1));
        let gateways = connection.urls().iter().map(|url| connection.probe(url)).collect::<Result<_>>()?;
        tokio::spawn(follow_sets(gateways, self.manifest.genesis.clone(), sender));
        let mut poll = tokio::time::interval(POLL_INTERVAL);
        loop {
            tokio::select! {
                _ = poll.tick() => self.tend(restart),
                Some(sets) = seen.recv() => self.learn_sets(sets),
                Some((request, reply)) = self.calls.recv() => {
                    let result = self.obey(request);
                    self.republish();
                    // The caller may have stopped waiting.
                    reply.send(result).ok();
                }
            }
            self.republish();
        }
    }

    /// A full disk is no reason to stop the network, so a failure is only reported.
    fn republish(&mut self) {
        let current = self.current_manifest();
        if current != self.manifest {
            self.manifest = current;
            self.publish().unwrap_or_else(|error| tracing::error!("{error:#}"));
        }
    }

    fn tend(&mut self, restart: bool) {
        for (member, process) in self.site.plan.members.iter().zip(&mut self.processes) {
            if let Some(status) = process.reap() {
                tracing::warn!("{} stopped ({status}); its log is {}", member.name, process.log.display());
                if restart {
                    process.schedule_restart(status);
                }
            }
            if process.restart_is_due() {
                process.start().unwrap_or_else(|error| tracing::error!("{}: {error:#}", member.name));
            }
        }
    }

    pub fn obey(&mut self, request: Request) -> Result<Option<Card>> {
        match request {
            Request::AddValidator { name, region } => return self.add_validator(&name, region.as_deref()).map(Some),
            Request::InstallCharter => self.grow()?,
            Request::Cut(names) => self.site.cut(&names)?,
            Request::Kill(name) => self.process(&name)?.kill(),
            Request::Start(name) => self.process(&name)?.start()?,
            Request::Pause(name) => self.process(&name)?.signal(Signal::STOP)?,
            Request::Resume(name) => self.process(&name)?.signal(Signal::CONT)?,
            Request::Wipe(name) => {
                self.process(&name)?.kill();
                std::fs::remove_dir_all(self.site.layout.data(&name))?;
                files::create_private_dir(&self.site.layout.data(&name))?;
            }
        }
        Ok(None)
    }

    fn process(&mut self, name: &str) -> Result<&mut Process> {
        let index = self.site.plan.members.iter().position(|member| member.name == name);
        index.and_then(|index| self.processes.get_mut(index)).with_context(|| format!("no process is named {name:?}"))
    }

    fn add_validator(&mut self, name: &str, region: Option<&str>) -> Result<Card> {
        if self.process(name).is_err() {
            ensure!(self.processes.len() < PROCESSES_MAX, "a localnet has at most {PROCESSES_MAX} processes");
            let member = self.site.add_validator(name, region)?;
            self.launch(&member)?;
        }
        self.site.layout.card(name)
    }

    fn grow(&mut self) -> Result<()> {
        let newcomers = self.site.grow()?;
        let first = self.site.network.ledgers().iter().map(|ledger| ledger.set.clone()).collect();
        let known = std::mem::replace(&mut self.sets, first);
        self.learn_sets(known);
        self.manifest.operator_tokens = operator_tokens(tokens::read(&self.site.layout.tokens())?);
        newcomers.iter().try_for_each(|member| self.launch(member))?;
        self.manifest = self.current_manifest();
        self.publish()
    }

    fn launch(&mut self, member: &Member) -> Result<()> {
        let text = |path: std::path::PathBuf| path.to_str().map(String::from).context("paths must be UTF-8");
        let program = match self.processes.first() {
            // Asking again would name a deleted file once the binary is rebuilt.
            Some(process) => process.command[0].clone(),
            None => text(std::env::current_exe()?)?,
        };
        let command =
            vec![program, member.role().into(), "--config".into(), text(self.site.layout.config(&member.name))?];
        self.processes.push_mut(Process::new(command, self.site.layout.log(&member.name))).start()
    }

    fn current_manifest(&self) -> Manifest {
        let epoch = |set: &Arc<ValidatorSet>| (self.site.network.ledger(set.id.ledger).name.clone(), set.id.epoch);
        let epochs = self.sets.iter().map(epoch).collect();
        let mut manifest = Manifest { epochs, ..self.manifest.clone() };
        (manifest.gateways, manifest.other_gateways, manifest.validators) = Default::default();
        for (member, process) in self.site.plan.members.iter().zip(&self.processes) {
            let (name, region, url) = (member.name.clone(), member.region.clone(), url(member));
            let (pid, command) = (process.pid, process.command.clone());
            let data_dir = self.site.layout.data(&name);
            if let Some(ledger) = &member.archive {
                manifest.archives.insert(ledger.clone(), ArchiveEntry { name, url, pid, data_dir, command });
                continue;
            } else if member.peer.is_none() {
                let token = member.account.as_ref().and_then(|account| self.other_tokens.get(account)).cloned();
                let entry = GatewayEntry { name, region, url, token, pid, command };
                match (&member.operator, &member.account) {
                    (Some(ledger), _) => drop(manifest.operator_gateways.insert(ledger.clone(), entry)),
                    (None, Some(_)) => manifest.other_gateways.push(entry),
                    (None, None) => manifest.gateways.push(entry),
                }
                continue;
            }
            let weights = self.weights_of(&name);
            manifest.validators.push(ValidatorEntry { name, region, weights, url, pid, data_dir, command });
        }
        manifest
    }
}

impl Drop for Supervisor {
    /// Gives the processes a moment to close their logs. Dropping them kills the rest.
    fn drop(&mut self) {
        std::fs::remove_file(self.site.layout.0.join(MANIFEST_FILE)).ok();
        for process in &self.processes {
            process.signal(Signal::TERM).and_then(|()| process.signal(Signal::CONT)).ok();
        }
        let deadline = Instant::now() + STOP_WAIT_MAX;
        while self.processes.iter_mut().any(Process::is_running) && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL / 5);
        }
    }
}

fn operator_tokens(tokens: chimera_gateway::Tokens) -> BTreeMap<String, String> {
    let first = |(ledger, tokens): (String, Vec<String>)| Some((ledger, tokens.into_iter().next()?));
    tokens.operators.into_iter().filter_map(first).collect()
}

fn url(member: &Member) -> String {
    format!("http://{}", member.api)
}

/// The newest set of each ledger that the gateway answers for. Unless the client `is_new`, this asks no validator.
async fn base_chain_sets(gateway: &Client, is_new: bool) -> Vec<Arc<ValidatorSet>> {
    gateway.fetch_directory().await.ok();
    // The gateway is the supervisor's own, and verifying a long history again would hold up a start.
    if is_new && let Ok(checkpoint) = gateway.get("/v1/checkpoint").await {
        gateway.verifier().trust(&checkpoint).ok();
    }
    let (network, mut newest) = (gateway.network(), Vec::new());
    for ledger in network.ledgers().iter().map(|ledger| ledger.set.id.ledger) {
        newest.extend(gateway.sets(network.base_chain(ledger)).await.ok().map(|sets| sets.latest(ledger).clone()));
    }
    newest
}

/// Anyone with an operator's token can change the validators, so the supervisor asks each gateway in turn.
async fn follow_sets(gateways: Vec<Client>, genesis: std::path::PathBuf, seen: mpsc::Sender<Vec<Arc<ValidatorSet>>>) {
    for (turn, gateway) in gateways.iter().cycle().enumerate() {
        tokio::time::sleep(SETS_POLL_INTERVAL).await;
        for charter in chimera_node::read_charters(&chimera_node::charters_path(&genesis)).unwrap_or_default() {
            gateway.verifier().accept(Arc::unwrap_or_clone(charter)).ok();
        }
        if seen.send(base_chain_sets(gateway, turn < gateways.len()).await).await.is_err() {
            return;
        }
    }
}
