//! Finds a running localnet through its `localnet.json`, and asks its supervisor for faults and new validators.
//!
//! Every call blocks until the supervisor has done the work.

mod manifest;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use chimera_types::{CHARTERS_FILE, Card, Network};
use serde::{Deserialize, Serialize};

pub use manifest::*;

/// The longest line that either end of the control connection reads.
pub const CONTROL_LINE_BYTES_MAX: u64 = 1 << 20;
const CONTROL_WAIT_MAX: Duration = Duration::from_secs(60);

/// What a supervisor can be asked. A process is a validator, or a gateway such as `gateway-us-east`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Request {
    /// Cuts these processes or regions off from the rest, in place of any earlier cut. No names heals.
    Cut(Vec<String>),
    /// Gives a new name keys, an empty disk and a process. A known name keeps what it has.
    AddValidator {
        name: String,
        region: Option<String>,
    },
    /// Starts the ledger of `charter.json` in the localnet's directory.
    InstallCharter,
    /// Kills a process with SIGKILL, and keeps it down until `Start`.
    Kill(String),
    /// Starts a process unless it is running.
    Start(String),
    /// Freezes a process with SIGSTOP.
    Pause(String),
    Resume(String),
    /// Kills a validator, empties its disk, and keeps it down until `Start`.
    Wipe(String),
}

/// A genesis with the charters beside it. A client learns any additions from its gateway.
pub fn client_network(genesis: &Path) -> Result<Arc<Network>> {
    let (charters, unreadable) =
        (genesis.with_file_name(CHARTERS_FILE), |path: &Path| format!("cannot read {}", path.display()));
    let begin = || Network::new(serde_json::from_slice(&std::fs::read(genesis)?)?).map_err(anyhow::Error::msg);
    let network = begin().with_context(|| unreadable(genesis))?;
    let grow =
        || network.accept(&serde_json::from_slice::<Vec<_>>(&std::fs::read(&charters)?)?).map_err(anyhow::Error::msg);
    if charters.exists() { grow().with_context(|| unreadable(&charters)) } else { Ok(network) }
}

/// One line of JSON to the supervisor.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Envelope {
    pub token: String,
    pub request: Request,
}

/// One line of JSON back. Only `AddValidator` is answered with a card.
pub type Reply = Result<Option<Card>, String>;

/// A handle on the localnet in one directory.
#[derive(Debug, Clone)]
pub struct Localnet {
    dir: PathBuf,
}

impl Localnet {
    pub fn open(dir: &Path) -> Result<Localnet> {
        Manifest::read(dir)?;
        Ok(Localnet { dir: dir.to_owned() })
    }

    /// Reads `localnet.json` afresh.
    pub fn manifest(&self) -> Result<Manifest> {
        Manifest::read(&self.dir)
    }

    pub fn network(&self) -> Result<Arc<Network>> {
        client_network(&self.manifest()?.genesis)
    }

    pub fn cut(&self, names: &[String]) -> Result<()> {
        self.ask(Request::Cut(names.to_vec())).map(drop)
    }

    pub fn heal(&self) -> Result<()> {
        self.cut(&[])
    }

    /// Returns the card to name in a change of validators. Without a region, the one with the fewest validators is used.
    pub fn add_validator(&self, name: &str, region: Option<&str>) -> Result<Card> {
        let request = Request::AddValidator { name: name.into(), region: region.map(Into::into) };
        self.ask(request)?.context("the supervisor sent no card")
    }

    pub fn ask(&self, request: Request) -> Result<Option<Card>> {
        let Manifest { control, token, .. } = self.manifest()?;
        let mut stream = TcpStream::connect_timeout(&control, CONTROL_WAIT_MAX)
            .with_context(|| format!("the localnet in {} is not running", self.dir.display()))?;
        stream.set_read_timeout(Some(CONTROL_WAIT_MAX))?;
        stream.write_all((serde_json::to_string(&Envelope { token, request })? + "\n").as_bytes())?;
        let mut line = String::new();
        BufReader::new(stream.take(CONTROL_LINE_BYTES_MAX)).read_line(&mut line)?;
        serde_json::from_str::<Reply>(&line).context("the supervisor gave no answer")?.map_err(anyhow::Error::msg)
    }
}
