//! The configuration files of gateways, validators and archives. Relative paths start at the file's directory.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use chimera_node::read_toml;
use serde::{Deserialize, Serialize};

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorConfig {
    pub node: chimera_node::Config,
    pub api: ApiConfig,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    /// The marketplace's key. An operator's own gateway has none.
    #[serde(default)]
    pub account_key: Option<PathBuf>,
    /// The key that hides travelers' ids, if it isn't `account_key`. It must outlive rotations of that key, or a
    /// repeated booking would have another body.
    #[serde(default)]
    pub traveler_key: Option<PathBuf>,
    /// The keys of the operators that this gateway acts for, by ledger name.
    #[serde(default)]
    pub operator_keys: BTreeMap<String, PathBuf>,
    pub node: chimera_node::Config,
    pub api: ApiConfig,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiConfig {
    #[serde(default = "loopback")]
    pub listen: SocketAddr,
    /// A file of tokens, which other users may not read.
    pub tokens: PathBuf,
    /// The account that the account tokens stand for. By default it is the one that the genesis names: a gateway's by
    /// its key, and on a validator the only one.
    #[serde(default)]
    pub account: Option<String>,
    #[serde(default)]
    pub tls: Option<Tls>,
    /// The threads that parse requests and write answers.
    #[serde(default)]
    pub workers: Option<NonZeroUsize>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    /// The file that `chimera archive permit` wrote, which names the ledger.
    pub permit: PathBuf,
    pub node: chimera_node::Config,
    pub api: StatusConfig,
}

/// Where an archive serves its status and metrics.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StatusConfig {
    #[serde(default = "loopback")]
    pub listen: SocketAddr,
}

/// PEM files for HTTPS.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tls {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

fn loopback() -> SocketAddr {
    (Ipv4Addr::LOCALHOST, 8080).into()
}

fn directory_of(file: &Path) -> &Path {
    file.parent().unwrap_or(Path::new("."))
}

impl ApiConfig {
    pub fn new(listen: SocketAddr, tokens: PathBuf) -> ApiConfig {
        ApiConfig { listen, tokens, account: None, tls: None, workers: None }
    }

    fn files(&self) -> impl Iterator<Item = &PathBuf> {
        self.tls.iter().flat_map(|tls| [&tls.certificate, &tls.key]).chain([&self.tokens])
    }

    fn relative_to(self, dir: &Path) -> ApiConfig {
        let tls = self.tls.map(|tls| Tls { certificate: dir.join(tls.certificate), key: dir.join(tls.key) });
        ApiConfig { tokens: dir.join(self.tokens), tls, ..self }
    }
}

impl ValidatorConfig {
    /// The files that it names, without which the process can't start again.
    pub fn files(&self) -> impl Iterator<Item = &PathBuf> {
        self.api.files().chain([&self.node.key, &self.node.genesis])
    }

    pub fn read(path: &Path) -> anyhow::Result<ValidatorConfig> {
        let (config, dir) = (read_toml::<ValidatorConfig>(path)?, directory_of(path));
        Ok(ValidatorConfig { node: config.node.relative_to(dir), api: config.api.relative_to(dir) })
    }
}

impl ArchiveConfig {
    /// The files that it names, without which the process can't start again.
    pub fn files(&self) -> impl Iterator<Item = &PathBuf> {
        [&self.permit, &self.node.key, &self.node.genesis].into_iter()
    }

    pub fn read(path: &Path) -> anyhow::Result<ArchiveConfig> {
        let (config, dir) = (read_toml::<ArchiveConfig>(path)?, directory_of(path));
        Ok(ArchiveConfig { permit: dir.join(config.permit), node: config.node.relative_to(dir), api: config.api })
    }
}

impl GatewayConfig {
    /// The files that it names, without which the process can't start again.
    pub fn files(&self) -> impl Iterator<Item = &PathBuf> {
        let keys = self.account_key.iter().chain(&self.traveler_key).chain(self.operator_keys.values());
        self.api.files().chain([&self.node.key, &self.node.genesis]).chain(keys)
    }

    pub fn read(path: &Path) -> anyhow::Result<GatewayConfig> {
        let (config, dir) = (read_toml::<GatewayConfig>(path)?, directory_of(path));
        Ok(GatewayConfig {
            account_key: config.account_key.map(|key| dir.join(key)),
            traveler_key: config.traveler_key.map(|key| dir.join(key)),
            operator_keys: config.operator_keys.into_iter().map(|(ledger, key)| (ledger, dir.join(key))).collect(),
            node: config.node.relative_to(dir),
            api: config.api.relative_to(dir),
        })
    }
}
