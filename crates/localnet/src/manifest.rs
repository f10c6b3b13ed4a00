use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

pub const MANIFEST_FILE: &str = "localnet.json";

/// The contents of `localnet.json`. The supervisor replaces the file whenever a process or a weight changes.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub genesis: PathBuf,
    /// The first marketplace's token, which its gateways and every validator accept.
    pub token: String,
    /// By ledger.
    pub operator_tokens: BTreeMap<String, String>,
    pub gateways: Vec<GatewayEntry>,
    /// Those of further marketplaces.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_gateways: Vec<GatewayEntry>,
    /// By ledger. With a single marketplace there are none, and its gateways act for the operators too.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub operator_gateways: BTreeMap<String, GatewayEntry>,
    pub validators: Vec<ValidatorEntry>,
    /// By ledger, for a localnet that has them.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub archives: BTreeMap<String, ArchiveEntry>,
    /// By ledger, the number of the validator set that the weights are from.
    pub epochs: BTreeMap<String, u32>,
    /// Where the supervisor takes [`crate::Request`]s.
    pub control: SocketAddr,
    pub supervisor_pid: u32,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayEntry {
    pub name: String,
    pub region: String,
    pub url: String,
    /// The token of a further marketplace.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
    /// The process that the supervisor last started.
    pub pid: u32,
    pub command: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ValidatorEntry {
    pub name: String,
    pub region: String,
    /// By ledger, for the ledgers that it belongs to. Empty before it joins and after it leaves.
    pub weights: BTreeMap<String, u32>,
    pub url: String,
    /// The process that the supervisor last started.
    pub pid: u32,
    pub data_dir: PathBuf,
    /// Starts it again, from any directory.
    pub command: Vec<String>,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArchiveEntry {
    pub name: String,
    pub url: String,
    /// The process that the supervisor last started.
    pub pid: u32,
    pub data_dir: PathBuf,
    pub command: Vec<String>,
}

impl Manifest {
    pub fn read(dir: &Path) -> Result<Manifest> {
        let path = dir.join(MANIFEST_FILE);
        let text = std::fs::read(&path).with_context(|| {
            format!("cannot read {}: is `chimera localnet up` running there, and ready?", path.display())
        })?;
        serde_json::from_slice(&text).with_context(|| format!("{} is damaged", path.display()))
    }
}
