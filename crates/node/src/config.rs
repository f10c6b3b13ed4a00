//! The `[node]` table of a validator's or gateway's configuration file.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use chimera_types::{Identity, LedgerId, Network, PartitionId};
use serde::{Deserialize, Serialize};

const PORT_DEFAULT: u16 = 7400;
const BLOCK_INTERVAL_MS_MAX: u64 = 1_000;

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// This process's own key. No other process may run with it.
    pub key: PathBuf,
    pub genesis: PathBuf,
    pub data_dir: PathBuf,
    /// Validator sets to take on trust, so that a new process needn't verify every change since the genesis.
    pub checkpoint: Option<PathBuf>,
    /// Where a validator accepts its peers. A gateway only dials.
    #[serde(default = "listen_default")]
    pub listen: SocketAddr,
    /// Which aggregator a gateway follows. A validator's region is on its card.
    pub region: Option<String>,
    /// The least time between two blocks while this validator leads. It also sets the timeout and the pace of reads.
    pub block_interval_ms: Option<u64>,
    /// A file of delays and cuts to inject, for a network on one machine.
    pub conditions: Option<PathBuf>,
    /// The ledgers that a validator agrees to serve. By default they are those that began with it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ledgers: Vec<String>,
    /// Restricts the process to these partitions.
    pub partitions: Option<Vec<String>>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub seeds: Vec<Seed>,
}

/// A validator to ask when none of those that this process knows of is left. Its address is tried before its card's.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seed {
    pub identity: Identity,
    /// As `host:port`.
    pub address: String,
}

fn listen_default() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, PORT_DEFAULT).into()
}

impl Config {
    pub fn new(key: impl Into<PathBuf>, genesis: impl Into<PathBuf>, data_dir: impl Into<PathBuf>) -> Config {
        Config {
            key: key.into(),
            genesis: genesis.into(),
            data_dir: data_dir.into(),
            checkpoint: None,
            listen: listen_default(),
            region: None,
            block_interval_ms: None,
            conditions: None,
            ledgers: Vec::new(),
            partitions: None,
            seeds: Vec::new(),
        }
    }

    /// Resolves relative paths against the directory of the file that named them.
    #[must_use]
    pub fn relative_to(mut self, directory: &Path) -> Config {
        let optional = self.conditions.iter_mut().chain(&mut self.checkpoint);
        for path in [&mut self.key, &mut self.genesis, &mut self.data_dir].into_iter().chain(optional) {
            *path = directory.join(&path);
        }
        self
    }

    /// Being named in a set isn't enough, or any ledger could fill any validator's disk with its base chain.
    pub(crate) fn served_ledgers(&self, network: &Network, validator: &Identity) -> Result<Vec<LedgerId>> {
        if !self.ledgers.is_empty() {
            let find = |name: &String| {
                let given = network.ledger_named(name).filter(|&ledger| !network.is_only_a_partner(ledger));
                given.with_context(|| format!("the network has no ledger {name:?}. If it is new, install its charter"))
            };
            return self.ledgers.iter().filter(|name| !network.passed_over().contains(name)).map(find).collect();
        }
        let sets = network.ledgers().iter().map(|ledger| &ledger.set);
        let sets = sets.filter(|set| !network.is_only_a_partner(set.id.ledger));
        let founded: Vec<_> = sets.filter(|set| set.weight_of(validator) > 0).map(|set| set.id.ledger).collect();
        ensure!(
            !(founded.is_empty() && network.passed_over().is_empty()),
            "the genesis doesn't have the key {}, so list the ledgers that it will serve: `ledgers` under [node], or \
             `chimera configure validator --ledger NAME`",
            self.key.display()
        );
        Ok(founded)
    }

    /// Checks the values, and returns the partitions that the process may run.
    pub(crate) fn check(&self, network: &Network) -> Result<Vec<PartitionId>> {
        let paced = self.block_interval_ms.is_none_or(|ms| (1..=BLOCK_INTERVAL_MS_MAX).contains(&ms));
        ensure!(paced, "block_interval_ms must be 1 to {BLOCK_INTERVAL_MS_MAX}");
        for Seed { address, .. } in &self.seeds {
            let port = address.rsplit_once(':').and_then(|(_, port)| port.parse::<u16>().ok());
            ensure!(port.is_some(), "the seed address {address:?} is not host:port");
        }
        let Some(names) = &self.partitions else { return Ok(network.partitions().collect()) };
        ensure!(!names.is_empty(), "the list of partitions is empty; leave it out to run all of them");
        let find = |name: &String| {
            network.combination_named(name).with_context(|| format!("the network has no partition {name:?}"))
        };
        let is_passed_over = |name: &String| {
            find(name).is_err() && name.split('+').any(|ledger| network.passed_over().iter().any(|one| one == ledger))
        };
        let mut partitions = names.iter().filter(|name| !is_passed_over(name)).map(find).collect::<Result<Vec<_>>>()?;
        partitions.sort_unstable();
        partitions.dedup();
        Ok(partitions)
    }
}
