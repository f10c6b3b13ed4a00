//! Takes on ledgers and partitions while the process runs: those that its user installs, and its own ledgers' new partners.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use chimera_node::{Handle, Role, charters_path, directory_path, read_checkpoint_for, with_installed};
use chimera_types::{Network, Source};

use crate::config::{GatewayConfig, ValidatorConfig};
use crate::router::Router;

const POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Calls `grow` on another thread with each larger network, until the node ends. A file that is refused changes nothing,
/// and is tried again when it or the config changes.
pub fn follow_directory(
    node: Handle<()>,
    config: PathBuf,
    grow: impl Fn(Arc<Network>) -> Result<()> + Send + 'static,
) -> Result<()> {
    let stamp = |path: &Path| -> Option<(SystemTime, u64)> {
        path.metadata().ok().and_then(|file| Some((file.modified().ok()?, file.len())))
    };
    let (files, mut tried) = ([directory_path(node.genesis()), charters_path(node.genesis()), config], None);
    std::thread::Builder::new().name("directory".into()).spawn(move || {
        while !node.has_ended() {
            let stamps = Some((files.each_ref().map(|file| stamp(file)), node.consented_charters().len()));
            if std::mem::replace(&mut tried, stamps) != stamps {
                // A wrong file doesn't keep the process from its ledgers' partners.
                let given = with_installed(&node.network(), node.genesis());
                take_on(&node.network(), given, &grow);
                take_on(&node.network(), Ok(with_partners(&node)), &grow);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    })?;
    Ok(())
}

/// The base chains have checked their cards.
fn with_partners(node: &Handle<()>) -> Arc<Network> {
    node.consented_charters().iter().fold(node.network(), |network, charter| {
        network.with_charter(charter, Source::Consent).unwrap_or_else(|problem| {
            tracing::warn!("this process takes no part in a partner's partitions: {problem}");
            network
        })
    })
}

fn take_on(known: &Arc<Network>, network: Result<Arc<Network>>, grow: impl Fn(Arc<Network>) -> Result<()>) {
    let grown = network.and_then(|network| {
        if !Arc::ptr_eq(known, &network) {
            grow(network.clone())?;
            let added = network.partitions().filter(|&id| !known.knows(id)).map(|id| network.partition_name(id));
            tracing::info!(partitions = Vec::from_iter(added).join(", "), "the network has grown");
        }
        Ok(())
    });
    grown.unwrap_or_else(|error| tracing::warn!("keeping the ledgers and partitions as they are: {error:#}"));
}

/// The config is read again, since it may name a new ledger: one that a validator serves, or a gateway operates.
pub fn grow(router: &Router, node: &Handle<()>, config: &Path, network: Arc<Network>) -> Result<()> {
    let (known, authority) = (node.network(), &router.shared().authority);
    let vetted = |config: chimera_node::Config| {
        let checkpoint = config.checkpoint.as_ref().map(|path| read_checkpoint_for(path, &network, node.genesis()));
        checkpoint.transpose().map(|_| config)
    };
    let (config, role) = if authority.is_gateway() {
        let config = GatewayConfig::read(config)?;
        let vetted = vetted(config.node.clone())?;
        authority.add_operators(&config, &network, known.ledgers())?;
        (vetted, Role::Follower { accounts: authority.keys_to_follow(&network) })
    } else {
        (vetted(ValidatorConfig::read(config)?.node)?, Role::Validator)
    };
    router.grow(network.clone());
    node.grow(network, &config, role)
}
