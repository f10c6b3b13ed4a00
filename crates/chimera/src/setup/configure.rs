//! `chimera configure`: writes the config file of a validator, a gateway or an archive.

use std::net::SocketAddr;
use std::path::PathBuf;

use anyhow::{Context, Result};
use chimera_gateway::{ApiConfig, ArchiveConfig, GatewayConfig, StatusConfig, Tls, ValidatorConfig};

use crate::files::{self, PRIVATE};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    role: Role,
    /// The file to write [default: standard output]. The paths in it count from its directory
    #[arg(long, global = true, value_name = "FILE")]
    out: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
pub enum Role {
    Validator {
        #[command(flatten)]
        common: Common,
        /// Where to listen for peers. Give 0.0.0.0:PORT to be reached from other machines
        #[arg(long, default_value = "127.0.0.1:7400", value_name = "IP:PORT")]
        listen: SocketAddr,
        /// A ledger that it agrees to serve [default: those that have it in the genesis]
        #[arg(long = "ledger", value_name = "NAME")]
        ledgers: Vec<String>,
    },
    Gateway {
        #[command(flatten)]
        common: Common,
        /// Where it runs, so that it follows the nearest validators
        #[arg(long)]
        region: String,
        /// The marketplace's key, if this gateway books
        #[arg(long, value_name = "FILE", required_unless_present = "operator_key")]
        account_key: Option<PathBuf>,
        /// After a rotation, the account's first key, which keeps travelers' digests the same
        #[arg(long, value_name = "FILE", requires = "account_key")]
        traveler_key: Option<PathBuf>,
        /// An operator's key, if this gateway runs that ledger's own business
        #[arg(long, value_name = "LEDGER=FILE", value_parser = parse_operator_key)]
        operator_key: Vec<(String, PathBuf)>,
    },
    Archive {
        #[command(flatten)]
        process: Process,
        /// Where it runs, so that it follows the nearest validators
        #[arg(long)]
        region: String,
        /// The file that `chimera archive permit` wrote
        #[arg(long, value_name = "FILE")]
        permit: PathBuf,
    },
}

/// What every process needs.
#[derive(clap::Args)]
pub struct Process {
    #[arg(long, value_name = "FILE")]
    pub genesis: PathBuf,
    /// This process's own key
    #[arg(long, value_name = "FILE")]
    pub key: PathBuf,
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// Validator sets to take on trust, from `chimera validators checkpoint`, in place of verifying all since the genesis
    #[arg(long, value_name = "FILE")]
    pub checkpoint: Option<PathBuf>,
    /// Where to serve HTTP
    #[arg(long, default_value = "127.0.0.1:8080", value_name = "IP:PORT")]
    pub api: SocketAddr,
    /// The least time between blocks. Timeouts follow it, so give every process the same
    #[arg(long, value_name = "MS")]
    pub block_interval_ms: Option<u64>,
    /// A localnet's delays and cuts.
    #[arg(skip)]
    pub conditions: Option<PathBuf>,
}

/// What those need that serve clients.
#[derive(clap::Args)]
pub struct Common {
    #[command(flatten)]
    pub process: Process,
    /// The file that `chimera token add` wrote
    #[arg(long, value_name = "FILE")]
    pub tokens: PathBuf,
    /// The account that its tokens act for, where the genesis and the key don't tell
    #[arg(long, value_name = "NAME")]
    pub account: Option<String>,
    /// A PEM certificate chain, to serve HTTPS
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_certificate: Option<PathBuf>,
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    pub tls_key: Option<PathBuf>,
}

fn parse_operator_key(text: &str) -> Result<(String, PathBuf)> {
    let (ledger, path) = text.split_once('=').context("write LEDGER=FILE")?;
    Ok((ledger.to_lowercase(), path.into()))
}

pub fn run(args: Args) -> Result<()> {
    let text = args.role.config_text()?;
    match args.out {
        Some(path) => files::create(&path, &text, PRIVATE)?,
        None => print!("{text}"),
    }
    Ok(())
}

impl Role {
    pub fn config_text(self) -> Result<String> {
        Ok(match self {
            Role::Validator { common, listen, ledgers } => {
                let (mut node, api) = common.split();
                node.listen = listen;
                node.ledgers = ledgers.iter().map(|name| name.to_lowercase()).collect();
                toml::to_string(&ValidatorConfig { node, api })?
            }
            Role::Gateway { common, region, account_key, traveler_key, operator_key } => {
                let (mut node, api) = common.split();
                node.region = Some(region.to_lowercase());
                let operator_keys = operator_key.into_iter().collect();
                toml::to_string(&GatewayConfig { account_key, traveler_key, operator_keys, node, api })?
            }
            Role::Archive { process, region, permit } => {
                let (api, mut node) = (StatusConfig { listen: process.api }, process.node());
                node.region = Some(region.to_lowercase());
                toml::to_string(&ArchiveConfig { permit, node, api })?
            }
        })
    }
}

impl Process {
    fn node(self) -> chimera_node::Config {
        let mut node = chimera_node::Config::new(self.key, self.genesis, self.data_dir);
        node.block_interval_ms = self.block_interval_ms;
        (node.conditions, node.checkpoint) = (self.conditions, self.checkpoint);
        node
    }
}

impl Common {
    fn split(self) -> (chimera_node::Config, ApiConfig) {
        let mut api = ApiConfig::new(self.process.api, self.tokens);
        api.account = self.account;
        api.tls = self.tls_certificate.zip(self.tls_key).map(|(certificate, key)| Tls { certificate, key });
        (self.process.node(), api)
    }
}
