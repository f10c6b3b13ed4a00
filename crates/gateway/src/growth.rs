//! Takes on the ledgers and partitions that are added to the directory while the process runs.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use chimera_node::{Handle, Role, directory_path, extend_network, read_checkpoint_for};
use chimera_types::Network;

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
    let (directory, mut tried) = (directory_path(node.genesis()), None);
    std::thread::Builder::new().name("directory".into()).spawn(move || {
        while !node.has_ended() {
            let stamps = stamp(&directory).map(|directory| (directory, stamp(&config)));
            if std::mem::replace(&mut tried, stamps) != stamps
                && let Err(error) = take_on(&node, &grow)
            {
                tracing::warn!("keeping the ledgers and partitions as they are: {error:#}");
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    })?;
    Ok(())
}

fn take_on(node: &Handle<()>, grow: impl Fn(Arc<Network>) -> Result<()>) -> Result<()> {
    let known = node.network();
    let network = extend_network(&known, node.genesis())?;
    let added: Vec<_> =
        network.partitions().skip(known.partitions().len()).map(|id| network.partition_name(id)).collect();
    if !added.is_empty() {
        grow(network.clone())?;
        tracing::info!(partitions = added.join(", "), "the network has grown");
    }
    Ok(())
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
        authority.add_operators(&config, &network, known.ledgers().len())?;
        (vetted, Role::Follower { accounts: authority.keys_to_follow(&network) })
    } else {
        (vetted(ValidatorConfig::read(config)?.node)?, Role::Validator)
    };
    router.grow(network.clone());
    node.grow(network, &config, role)
}
