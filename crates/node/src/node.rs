//! Starting and stopping a node, and a key's first start.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use chimera_consensus::Permit;
use chimera_net::{Listener, Settings, Transport, Trunk};
use chimera_ops::Author;
use chimera_types::{Card, Identity, LedgerId, Network, PartitionId, Secret};

use crate::additions::Additions;
use crate::data_dir::{DataDir, check_user};
use crate::duties::Duties;
use crate::handle::Shared;
use crate::label::Age;
use crate::launcher::Launcher;
use crate::lookout::{self, SharedLookout};
use crate::metrics::Metrics;
use crate::partners::open_lineages;
use crate::pool::Pools;
use crate::reads::{self, SharedReads};
use crate::sides::Sides;
use crate::worker::{self, Porch};
use crate::{Config, Handle, Hook, Replica, read_checkpoint_for, read_key, read_network_of};

#[derive(Clone)]
pub enum Role {
    Validator,
    /// Follows these partitions without voting, each with keys of accounts or operators, of which it must admit one.
    Follower {
        accounts: BTreeMap<PartitionId, Vec<(Author, Secret)>>,
    },
    /// Follows all of a ledger's partitions without voting, and keeps their whole blocks.
    Archive(Permit),
}

impl Role {
    pub fn archived(&self) -> Option<LedgerId> {
        self.permit().map(|permit| permit.ledger)
    }

    pub(crate) fn permit(&self) -> Option<Permit> {
        if let Role::Archive(permit) = self { Some(*permit) } else { None }
    }

    pub(crate) fn accounts_in(&self, partition: PartitionId) -> &[(Author, Secret)] {
        match self {
            Role::Validator | Role::Archive(_) => &[],
            Role::Follower { accounts } => accounts.get(&partition).map_or(&[], Vec::as_slice),
        }
    }
}

/// A running validator or follower. Dropping it stops it, and waits for its threads.
pub struct Node<R> {
    handle: Handle<R>,
    acceptor: Option<Listener>,
    join: Box<dyn Fn() + Send + Sync>,
    enter: Box<dyn Fn(LedgerId) -> Result<()> + Send + Sync>,
    reclaim: Box<dyn Fn(PartitionId, LedgerId) -> Result<()> + Send + Sync>,
}

/// Prepares an empty data directory for a validator's key that has never voted, so that its log counts as intact.
///
/// Without this step an empty directory is taken for a lost disk, which is always safe. With it, a key that *has* voted
/// could contradict itself, and on another machine nothing can tell: the caller must make sure that it happens once for each key.
/// It can be repeated until the first start.
pub fn initialize(config: &Config) -> Result<()> {
    let (data, partitions) = lock_validators_disk(config)?;
    let shown = config.data_dir.display();
    ensure!(data.is_empty()? || data.is_unused()?, "{shown} is not empty, so this is not the key's first start");
    if let Some(path) = data.votes.find(&data.network(), &read_key(&config.key)?, data.network().partitions())? {
        bail!("{} has a vote of this key, so this is not its first start. Start it without `init`", path.display());
    }
    data.mark_unused(false)?;
    data.claim()?;
    data.write_label()?;
    // Those of other ledgers too, which the validator may join later.
    partitions.into_iter().try_for_each(|partition| data.mark_born(partition))?;
    Additions::open(&data, &config.genesis, true)?;
    data.mark_unused(true)
}

/// The same for the base chain of a new ledger, on a disk that has been used for others and isn't the key's first.
pub fn initialize_ledger(config: &Config, name: &str) -> Result<()> {
    check_user(&config.data_dir)?;
    let (data, _) = lock_validators_disk(config)?;
    let (network, shown) = (data.network(), config.data_dir.display());
    let chartered = network.ledger_named(name).filter(|&ledger| network.charter_id(ledger).is_some());
    let base = PartitionId::chartered(chartered.with_context(|| format!("no charter of {name} is installed"))?);
    ensure!(!data.is_empty()?, "{shown} is empty, so it may be a lost disk");
    if let Some(path) = data.votes.find(&network, &read_key(&config.key)?, [base])? {
        bail!("{} has a vote of this key for {name}. Start it without `init`", path.display());
    }
    data.claim()?;
    data.mark_born(base)?;
    ensure!(data.is_unbroken(base)?, "this validator has run {name} on {shown} already");
    Ok(())
}

/// Whether [`initialize`] has finished, and no process has started since.
pub fn is_initialized(config: &Config) -> bool {
    config.data_dir.exists() && lock_validators_disk(config).is_ok_and(|(data, _)| data.is_prepared())
}

/// Also returns the partitions that the configuration allows.
pub(crate) fn lock_validators_disk(config: &Config) -> Result<(DataDir, Vec<PartitionId>)> {
    let (network, secret) = (read_network_of(config)?, read_key(&config.key)?);
    let partitions = config.check(&network)?;
    config.served_ledgers(&network, &secret.identity())?;
    Ok((DataDir::lock(&config.data_dir, network, secret.identity())?, partitions))
}

impl<R: Send + 'static> Node<R> {
    /// Returns before the logs are replayed. `make_hook` runs on another thread for each partition, once its log has been.
    pub fn start<H: Hook<Request = R>>(
        config: &Config,
        role: Role,
        make_hook: impl Fn(PartitionId, &mut Replica) -> H + Send + Sync + 'static,
    ) -> Result<Node<R>> {
        Node::start_in(read_network_of(config)?, config, role, make_hook)
    }

    /// The same for a caller that has read the network. The directory may have grown since.
    pub fn start_in<H: Hook<Request = R>>(
        network: Arc<Network>,
        config: &Config,
        role: Role,
        make_hook: impl Fn(PartitionId, &mut Replica) -> H + Send + Sync + 'static,
    ) -> Result<Node<R>> {
        let secret = read_key(&config.key)?;
        let (identity, validates, mut config) = (secret.identity(), matches!(role, Role::Validator), config.clone());
        let (duties, card) = (Duties::new(network.clone(), &config, role, &identity)?, first_card(&network, &identity));
        let checkpoint = config
            .checkpoint
            .as_deref()
            .map(|path| read_checkpoint_for(path, &network, &config.genesis))
            .transpose()?;
        config.region = config.region.or(card.map(|card| card.region.clone()));

        let transport = Transport::new(Settings {
            conditions: config.conditions.clone(),
            ..Settings::new(network.id(), secret.clone())
        })?;
        let data = DataDir::lock(&config.data_dir, network.clone(), identity)?;
        let listener = validates.then(|| TcpListener::bind(config.listen)).transpose();
        let listener = listener.with_context(|| format!("cannot listen for peers on {}", config.listen))?;
        let age = claim(&data, validates)?;
        let additions = Additions::open(&data, &config.genesis, validates)?;
        data.mark_used()?;
        let sides = Sides::open(data.path(), additions.is_first_disk())?.into();

        let (connected, shutdown, doors, handovers, grow) = Default::default();
        let (duties, genesis, metrics) = (Arc::new(duties).into(), config.genesis.clone(), Metrics::new());
        let partition_count = network.partitions().len().into();
        let pools = Pools::new(&shutdown);
        let reads_endpoint = transport.endpoint(Trunk::Reads)?;
        let shared = Arc::new(Shared {
            duties,
            partition_count,
            genesis,
            grow,
            follow: Default::default(),
            consented: Default::default(),
            begun: Default::default(),
            omitted: Default::default(),
            lineages: open_lineages(data.path(), &shutdown)?,
            identity,
            metrics,
            connected,
            reads: SharedReads::new(identity, &reads_endpoint)?.into(),
            loads: Default::default(),
            setbacks: Default::default(),
            openers: pools.openers.clone(),
            shutdown,
            doors,
            handovers,
        });
        let endpoint = transport.endpoint(Trunk::Common)?;
        let lookouts_endpoint = transport.endpoint(Trunk::Process)?;
        let launcher = Arc::new(Launcher {
            shared: shared.clone(),
            config,
            secret,
            checkpoint,
            data,
            additions,
            upgrade: Default::default(),
            transport,
            make_hook: Box::new(make_hook),
            contacts: Default::default(),
            lookout: SharedLookout::new(&lookouts_endpoint)?,
            pools,
            harbor: crate::worker::Harbor::new(),
            porch: Porch::new(&endpoint),
            workers: Default::default(),
            memory: Default::default(),
            decisions: Default::default(),
            started: Default::default(),
            parcels: Default::default(),
            taken_parcels: Default::default(),
            collectors: Default::default(),
            divergences: Default::default(),
            newest_sets: Default::default(),
            accuser: Default::default(),
            sides,
        });
        let weak = Arc::downgrade(&launcher);
        shared.follow.get_or_init(|| {
            Box::new(move |id, is_open| weak.upgrade().map_or(Ok(()), |launcher| launcher.follow(id, is_open)))
        });
        let weak = Arc::downgrade(&launcher);
        shared
            .grow
            .get_or_init(|| Box::new(move |duties| weak.upgrade().map_or(Ok(()), |launcher| launcher.grow(duties))));
        let (joined, woken) = (launcher.clone(), launcher.clone());
        let weak = Arc::downgrade(&launcher);
        let enter = Box::new(move |ledger| weak.upgrade().map_or(Ok(()), |launcher| launcher.enter(ledger)));
        let weak = Arc::downgrade(&launcher);
        let reclaim =
            Box::new(move |id, ledger| weak.upgrade().map_or(Ok(()), |launcher| launcher.reclaim(id, ledger)));
        let mut node =
            Node { handle: Handle(shared), acceptor: None, enter, reclaim, join: Box::new(move || joined.join()) };
        launcher.note_omitted_ledgers();
        if age != Age::Current {
            launcher.begin_upgrade()?;
        }
        worker::start_common(&launcher, endpoint)?;
        let watching = launcher.clone();
        launcher.spawn("lookout".into(), move || lookout::run(&watching, lookouts_endpoint))?;
        let answering = launcher.clone();
        launcher.spawn("reads".into(), move || reads::run(&answering, reads_endpoint))?;
        launcher.start_wanted()?;
        launcher.recall_lineages();
        launcher.recall_cases()?;
        launcher.data.reclaimed()?.into_iter().try_for_each(|(side, ledger)| launcher.reclaim(side, ledger))?;
        let wake = move |trunk| {
            if let Trunk::Own(partition) = trunk {
                woken.wake(partition)
            }
        };
        let listen = |listener| launcher.transport.listen(listener, wake);
        node.acceptor = listener.map(listen).transpose()?;
        Ok(node)
    }

    /// Has a validator run a ledger's partitions, although no decided handover has named it yet.
    pub fn enter(&self, ledger: LedgerId) -> Result<()> {
        (self.enter)(ledger)
    }

    /// Has a validator run a side that its ledger's base chain has lost, across restarts too, so that it can be recovered.
    pub fn reclaim(&self, side: PartitionId, ledger: LedgerId) -> Result<()> {
        (self.reclaim)(side, ledger)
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

fn first_card<'a>(network: &'a Network, identity: &Identity) -> Option<&'a Card> {
    let validators = network.ledgers().iter().flat_map(|ledger| &ledger.set.validators);
    validators.map(|validator| &validator.card).find(|card| card.identity == *identity)
}

fn claim(data: &DataDir, validates: bool) -> Result<Age> {
    if validates && data.is_empty()? {
        tracing::warn!(
            "the data directory is empty: taking it for a lost disk, and abstaining until peers have vouched"
        );
    }
    let age = data.claim()?;
    // A backup has no other record of the additions that it has had.
    data.partitions()?;
    data.take_over_backup(age)?;
    Ok(age)
}
