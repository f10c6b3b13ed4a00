//! The network under test, and the credentials for it.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use chimera_client::{Config, Connections};
use chimera_localnet::{GatewayEntry, Manifest, ValidatorEntry};

/// One process's API.
#[derive(Clone, Debug)]
pub struct Endpoint {
    pub name: String,
    /// Empty if it is not known.
    pub region: String,
    pub url: String,
    /// For a gateway of another marketplace than the target's.
    pub token: Option<String>,
    /// A validator's ledgers. `None` for a process that is asked about every partition.
    pub ledgers: Option<Vec<String>>,
}

impl Endpoint {
    pub fn at(url: &str) -> Endpoint {
        let (name, url) = (url.into(), url.trim_end_matches('/').into());
        Endpoint { name, region: String::new(), url, token: None, ledgers: None }
    }

    pub fn serves(&self, partition: &str) -> bool {
        self.ledgers.as_ref().is_none_or(|own| partition.split('+').any(|ledger| own.iter().any(|name| name == ledger)))
    }
}

impl From<&GatewayEntry> for Endpoint {
    fn from(GatewayEntry { name, region, url, token, .. }: &GatewayEntry) -> Endpoint {
        Endpoint { name: name.clone(), region: region.clone(), token: token.clone(), ..Endpoint::at(url) }
    }
}

impl From<&ValidatorEntry> for Endpoint {
    fn from(ValidatorEntry { name, region, url, weights, .. }: &ValidatorEntry) -> Endpoint {
        let ledgers = Some(weights.keys().cloned().collect());
        Endpoint { name: name.clone(), region: region.clone(), ledgers, ..Endpoint::at(url) }
    }
}

#[derive(Clone)]
pub struct Target {
    pub genesis: PathBuf,
    /// Certificate authorities for HTTPS, in place of the system's.
    pub ca: Option<PathBuf>,
    /// The marketplace's.
    pub token: String,
    pub operator_tokens: BTreeMap<String, String>,
    pub gateways: Vec<Endpoint>,
    /// Ledgers with the URLs of their operators' own gateways. The other operators use `gateways`.
    pub operator_gateways: Vec<(String, String)>,
    pub validators: Vec<Endpoint>,
}

/// A localnet's first marketplace, and the validators that have weight.
impl From<&Manifest> for Target {
    fn from(manifest: &Manifest) -> Target {
        let members = manifest.validators.iter().filter(|validator| !validator.weights.is_empty());
        Target {
            genesis: manifest.genesis.clone(),
            ca: None,
            token: manifest.token.clone(),
            operator_tokens: manifest.operator_tokens.clone(),
            gateways: manifest.gateways.iter().map(Endpoint::from).collect(),
            operator_gateways: manifest.operator_gateways.iter().map(|(of, at)| (of.clone(), at.url.clone())).collect(),
            validators: members.map(Endpoint::from).collect(),
        }
    }
}

impl Target {
    /// For a client of the marketplace, at all the gateways.
    pub fn config(&self) -> Result<Config> {
        let network = chimera_localnet::client_network(&self.genesis)?;
        let urls = self.gateways.iter().map(|gateway| gateway.url.clone()).collect();
        Ok(Config {
            ca_pem: self.ca.as_deref().map(read).transpose()?,
            ..Config::new(network, urls, self.token.clone())
        })
    }

    pub fn gateways_of<'a>(&'a self, ledger: &'a str) -> impl Iterator<Item = &'a String> {
        self.operator_gateways.iter().filter(move |(of, _)| of == ledger).map(|(_, url)| url)
    }

    /// For single requests to any of its processes.
    pub fn connections(&self) -> Result<Connections> {
        let is_secure = self.gateways.iter().chain(&self.validators).any(|endpoint| endpoint.url.starts_with("https:"));
        Ok(Connections::new(self.ca.as_deref().map(read).transpose()?.as_deref(), is_secure)?)
    }
}

fn read(path: &Path) -> Result<Vec<u8>> {
    std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))
}

/// Parses a flag's `NAME=VALUE`.
pub fn pair(text: &str) -> Result<(String, String), &'static str> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).ok_or("it needs a name, = and a value")
}
