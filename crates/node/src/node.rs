//! Starting and stopping a node, and a key's first start.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use chimera_consensus::Record;
use chimera_net::{Acceptor, Settings, Transport};
use chimera_ops::Author;
use chimera_store::{Durability, Store};
use chimera_types::{Card, Identity, Network, PartitionId, Secret};

use crate::data_dir::DataDir;
use crate::handle::Shared;
use crate::launcher::Launcher;
use crate::metrics::Metrics;
use crate::{Config, Handle, Hook, Replica, read_checkpoint, read_genesis, read_key};

pub enum Role {
    Validator,
    /// Follows these partitions without voting, each with keys of accounts or operators, of which it must admit one.
    Follower {
        accounts: BTreeMap<PartitionId, Vec<(Author, Secret)>>,
    },
}

impl Role {
    pub(crate) fn accounts_in(&self, partition: PartitionId) -> &[(Author, Secret)] {
        match self {
            Role::Validator => &[],
            Role::Follower { accounts } => accounts.get(&partition).map_or(&[], Vec::as_slice),
        }
    }
}

/// A running validator or follower. Dropping it stops it, and waits for its threads.
pub struct Node<R> {
    handle: Handle<R>,
    acceptor: Option<Acceptor>,
    join: Box<dyn Fn() + Send + Sync>,
}

/// Prepares an empty data directory for a validator's key that has never voted, so that its log counts as intact.
///
/// Without this step an empty directory is taken for a lost disk, which is always safe. With it, a key that *has* voted
/// could contradict itself, and no disk can tell: the caller must make sure that it happens once for each key.
/// It can be repeated until the first start.
pub fn initialize(config: &Config) -> Result<()> {
    let (data, partitions) = lock_validators_disk(config)?;
    let shown = config.data_dir.display();
    ensure!(data.is_empty()? || data.is_unused(), "{shown} is not empty, so this is not the key's first start");
    data.mark_unused(false)?;
    data.claim()?;
    // Those of other ledgers too, which the validator may join later.
    for partition in partitions {
        let mut store = Store::open(&data.store(partition)?, Durability::Synced)?;
        Record::Born.append_to(&mut store);
        store.close()?;
    }
    data.mark_unused(true)
}

/// Whether [`initialize`] has finished, and no process has started since.
pub fn is_initialized(config: &Config) -> bool {
    config.data_dir.exists() && lock_validators_disk(config).is_ok_and(|(data, _)| data.is_prepared())
}

/// Also returns the partitions that the configuration allows.
pub(crate) fn lock_validators_disk(config: &Config) -> Result<(DataDir, Vec<PartitionId>)> {
    let (network, secret) = (read_genesis(&config.genesis)?, read_key(&config.key)?);
    let partitions = config.check(&network)?;
    config.served_ledgers(&network, &secret.identity())?;
    Ok((DataDir::lock(&config.data_dir, network, secret.identity())?, partitions))
}

impl<R: Send + 'static> Node<R> {
    /// Returns before the logs are replayed. `make_hook` runs on each partition's thread, once its log has been.
    pub fn start<H: Hook<Request = R>>(
        config: &Config,
        role: Role,
        make_hook: impl Fn(PartitionId, &mut Replica) -> H + Send + Sync + 'static,
    ) -> Result<Node<R>> {
        let (network, secret) = (read_genesis(&config.genesis)?, read_key(&config.key)?);
        let (identity, mut allowed, mut config) = (secret.identity(), config.check(&network)?, config.clone());
        let (validates, card) = (matches!(role, Role::Validator), genesis_card(&network, &identity));
        // A follower doesn't sync its log, and a replica votes wherever its key has weight.
        ensure!(validates || card.is_none(), "{} is a validator's key; a gateway needs its own", config.key.display());
        ensure!(validates || config.ledgers.is_empty(), "`ledgers` is for validators; a gateway follows its keys");
        let served = if validates { config.served_ledgers(&network, &identity)? } else { Vec::new() };
        let checkpoint = config.checkpoint.as_deref().map(|path| read_checkpoint(path, &network)).transpose()?;
        if validates {
            allowed.retain(|&partition| network.ledgers_of(partition).iter().any(|ledger| served.contains(ledger)));
        }
        config.region = config.region.or(card.map(|card| card.region.clone()));

        let transport = Transport::new(Settings {
            conditions: config.conditions.clone(),
            ..Settings::new(network.id(), secret.clone())
        })?;
        let data = DataDir::lock(&config.data_dir, network.clone(), identity)?;
        let listener = validates.then(|| TcpListener::bind(config.listen)).transpose();
        let listener = listener.with_context(|| format!("cannot listen for peers on {}", config.listen))?;
        claim(&data, validates)?;

        let (connected, fate, doors, handovers) = Default::default();
        let shared = Arc::new(Shared { network, identity, metrics: Metrics::new(), connected, fate, doors, handovers });
        let launcher = Arc::new(Launcher {
            shared: shared.clone(),
            config,
            secret,
            role,
            allowed,
            served,
            checkpoint,
            data,
            transport,
            make_hook: Box::new(make_hook),
            threads: Default::default(),
            parcels: Default::default(),
            newest_sets: Default::default(),
        });
        let (joined, woken) = (launcher.clone(), launcher.clone());
        let mut node = Node { handle: Handle(shared), acceptor: None, join: Box::new(move || joined.join()) };
        launcher.warn_of_unserved_ledgers();
        launcher.start_wanted()?;
        let listen = |listener| launcher.transport.listen(listener, move |partition| woken.wake(partition));
        node.acceptor = listener.map(listen).transpose()?;
        Ok(node)
    }

    pub fn handle(&self) -> Handle<R> {
        self.handle.clone()
    }
}

impl<R> Drop for Node<R> {
    fn drop(&mut self) {
        self.handle.stop();
        self.acceptor = None;
        (self.join)();
    }
}

fn genesis_card<'a>(network: &'a Network, identity: &Identity) -> Option<&'a Card> {
    let validators = network.genesis().ledgers.iter().flat_map(|ledger| &ledger.set.validators);
    validators.map(|validator| &validator.card).find(|card| card.identity == *identity)
}

fn claim(data: &DataDir, validates: bool) -> Result<()> {
    if validates && data.is_empty()? {
        tracing::warn!(
            "the data directory is empty: taking it for a lost disk, and abstaining until peers have vouched"
        );
    }
    data.claim()?;
    data.mark_used()
}
