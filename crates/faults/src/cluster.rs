//! The localnet that a run starts or borrows, and the ways to hurt it.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use chimera_localnet::{Localnet, Manifest, Request};
use futures_util::future::join_all;
use rustix::process::{Pid, Signal, kill_process};

const START_MAX: Duration = Duration::from_secs(180);
const POLL: Duration = Duration::from_millis(100);

/// A supervisor that this run started. Dropping it stops the network.
pub struct Supervisor(Child);

impl Supervisor {
    pub async fn start(dir: &Path, network: &str, wan: bool, loss: Option<f64>, log: &Path) -> Result<Self> {
        let output = fs::File::create(log)?;
        let mut command = Command::new(std::env::current_exe()?);
        command.args(["localnet", "up", "--no-restart", "--network", network, "--dir"]).arg(dir);
        command.args(loss.map(|percent| format!("--loss={percent}")));
        command.args(wan.then_some("--wan")).stdin(Stdio::null()).stdout(output.try_clone()?).stderr(output);
        let mut supervisor = Self(command.spawn().context("cannot start a localnet")?);
        let started = Instant::now();
        while Manifest::read(dir).is_err() {
            if supervisor.0.try_wait()?.is_some() || started.elapsed() > START_MAX {
                bail!("the localnet did not come up: see {}", log.display());
            }
            tokio::time::sleep(POLL).await;
        }
        Ok(supervisor)
    }
}

impl Drop for Supervisor {
    fn drop(&mut self) {
        if matches!(self.0.try_wait(), Ok(None)) && kill_process(Pid::from_child(&self.0), Signal::TERM).is_ok() {
            let _ = self.0.wait();
        }
    }
}

pub struct Cluster {
    pub localnet: Localnet,
    pub dir: PathBuf,
    /// Where copies of disks are kept.
    copies: tempfile::TempDir,
}

impl Cluster {
    pub fn open(dir: &Path) -> Result<Self> {
        Ok(Self { localnet: Localnet::open(dir)?, dir: dir.into(), copies: tempfile::tempdir_in(dir)? })
    }

    /// Asks for all at once, and goes on past a failure.
    pub async fn ask(&self, requests: impl IntoIterator<Item = Request>) -> Result<()> {
        let ask = |request| {
            let localnet = self.localnet.clone();
            tokio::task::spawn_blocking(move || localnet.ask(request))
        };
        join_all(requests.into_iter().map(ask)).await.into_iter().try_for_each(|reply| reply?.map(drop))
    }

    pub async fn each(&self, names: &[String], request: fn(String) -> Request) -> Result<()> {
        self.ask(names.iter().cloned().map(request)).await
    }

    pub fn process_names(&self) -> Result<Vec<String>> {
        let Manifest { gateways, validators, .. } = self.localnet.manifest()?;
        Ok(validators.into_iter().map(|v| v.name).chain(gateways.into_iter().map(|gateway| gateway.name)).collect())
    }

    /// Fails if a member or a gateway other than the `victims` has died.
    pub fn ensure_alive(&self, victims: &[String]) -> Result<()> {
        let Manifest { gateways, validators, .. } = self.localnet.manifest()?;
        let members = validators.into_iter().filter(|v| !v.weights.is_empty()).map(|v| (v.name, v.pid));
        let is_dead =
            |pid: u32| Pid::from_raw(pid as i32).is_none_or(|pid| rustix::process::test_kill_process(pid).is_err());
        let processes = members.chain(gateways.into_iter().map(|gateway| (gateway.name, gateway.pid)));
        let dead: Vec<_> = processes.filter(|(name, pid)| is_dead(*pid) && !victims.contains(name)).collect();
        ensure!(dead.is_empty(), "crash: these died unprovoked: {dead:?}");
        Ok(())
    }

    /// Leaves every process running and connected.
    pub async fn mend(&self) -> Result<()> {
        let names = self.process_names()?;
        self.ask([Request::Cut(Vec::new())]).await?;
        self.each(&names, Request::Start).await?;
        self.each(&names, Request::Resume).await
    }

    /// Copies a validator's disk as a crash would leave it.
    pub async fn copy_disk(&self, name: &str) -> Result<()> {
        self.ask([Request::Pause(name.into())]).await?;
        // The signal takes a moment to stop every thread.
        tokio::time::sleep(POLL).await;
        let copied = self.data_dir(name).and_then(|data| replace_dir(&data, &self.copies.path().join(name)));
        self.ask([Request::Resume(name.into())]).await?;
        copied
    }

    /// Puts the copy in place of a stopped validator's disk.
    pub fn restore_disk(&self, name: &str) -> Result<()> {
        replace_dir(&self.copies.path().join(name), &self.data_dir(name)?)
    }

    fn data_dir(&self, name: &str) -> Result<PathBuf> {
        let validator = self.localnet.manifest()?.validators.into_iter().find(|validator| validator.name == name);
        Ok(validator.with_context(|| format!("no validator is named {name}"))?.data_dir)
    }

    /// Runs `chimera validators set` with these weights and flags.
    pub async fn set_validators(&self, ledger: &str, changes: &[String]) -> Result<()> {
        let mut command = chimera()?;
        command.args(["validators", "set", "--ledger", ledger, "--dir"]).arg(&self.dir).args(changes);
        let output = command.output().await?;
        let words = [output.stdout, output.stderr].concat();
        ensure!(output.status.success(), "cannot change validators: {}", String::from_utf8_lossy(&words));
        Ok(())
    }
}

/// This program, as a child that ends when it is dropped.
pub fn chimera() -> Result<tokio::process::Command> {
    let mut command = tokio::process::Command::new(std::env::current_exe()?);
    command.stdin(Stdio::null()).kill_on_drop(true);
    Ok(command)
}

fn replace_dir(from: &Path, to: &Path) -> Result<()> {
    if to.exists() {
        fs::remove_dir_all(to)?;
    }
    fs::create_dir(to)?;
    fs::set_permissions(to, fs::metadata(from)?.permissions())?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (from, to) = (entry.path(), to.join(entry.file_name()));
        if entry.file_type()?.is_dir() {
            replace_dir(&from, &to)?;
        } else {
            fs::copy(&from, &to).with_context(|| format!("cannot copy {}", from.display()))?;
        }
    }
    Ok(())
}
