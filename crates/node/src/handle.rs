//! How other threads reach a running node.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use std::sync::atomic::AtomicUsize;
use std::sync::{Arc, PoisonError, RwLock};
use std::time::{Duration, Instant};

use anyhow::Result;
use chimera_types::{Charter, Handover, Identity, LedgerId, Lineages, Network, PartitionId, ValidatorSet};
use prometheus_client::registry::Registry;

use crate::duties::Duties;
use crate::mailbox::{Mailbox, Refused};
use crate::metrics::Metrics;
use crate::shutdown::Shutdown;
use crate::{Config, Role};
use crate::{Connected, Handovers};

/// A side's signed opening, and its latest set.
type BegunSide = (Arc<Handover>, Arc<ValidatorSet>);

/// Reaches a running node from any thread.
pub struct Handle<R>(pub(crate) Arc<Shared<R>>);

/// Is also told whether the partition is known to be open.
type Follow = Box<dyn Fn(PartitionId, bool) -> Result<()> + Send + Sync>;

pub(crate) struct Shared<R> {
    pub duties: RwLock<Arc<Duties>>,
    /// Tells without a lock that the network has grown.
    pub partition_count: AtomicUsize,
    pub genesis: PathBuf,
    pub grow: OnceLock<Box<dyn Fn(Duties) -> Result<()> + Send + Sync>>,
    pub follow: OnceLock<Follow>,
    /// By own ledger, the charters that its base chain has decided on.
    pub consented: parking_lot::Mutex<BTreeMap<LedgerId, Vec<Arc<Charter>>>>,
    pub lineages: Lineages,
    /// Of each opened partition whose log is open.
    pub begun: parking_lot::Mutex<BTreeMap<PartitionId, Vec<BegunSide>>>,
    /// The ledgers that have or had this validator, and that its config omits.
    pub omitted: parking_lot::Mutex<BTreeSet<LedgerId>>,
    pub identity: Identity,
    pub metrics: Metrics,
    pub connected: Connected,
    pub reads: Arc<crate::reads::SharedReads>,
    pub loads: crate::load::Loads,
    pub setbacks: crate::setbacks::Setbacks,
    pub openers: crate::pool::Pool,
    pub shutdown: Arc<Shutdown>,
    /// The partitions that take requests.
    pub doors: RwLock<BTreeMap<PartitionId, Arc<Mailbox<R>>>>,
    pub handovers: RwLock<BTreeMap<PartitionId, Arc<Handovers>>>,
}

impl<R> Shared<R> {
    pub fn duties(&self) -> Arc<Duties> {
        self.duties.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub fn network(&self) -> Arc<Network> {
        self.duties().network.clone()
    }
}

impl<R> Clone for Handle<R> {
    fn clone(&self) -> Self {
        Handle(self.0.clone())
    }
}

impl<R> Handle<R> {
    /// Queues a request for a partition's hook. It never blocks.
    pub fn send(&self, partition: PartitionId, request: R) -> Result<(), Refused<R>> {
        if self.0.setbacks.has(partition) {
            return Err(Refused::NotRunning(request));
        }
        let doors = self.0.doors.read().unwrap_or_else(PoisonError::into_inner);
        let Some(mailbox) = doors.get(&partition) else { return Err(Refused::NotRunning(request)) };
        mailbox.send(request)
    }

    /// Gives a partition's hook a turn, and its replica none. Returns whether the partition is running.
    pub fn call_hook(&self, partition: PartitionId) -> bool {
        let doors = || self.0.doors.read().unwrap_or_else(PoisonError::into_inner);
        !self.0.setbacks.has(partition) && doors().get(&partition).is_some_and(|mailbox| mailbox.call_hook())
    }

    /// A client waits for a partition to catch up or to merge, so that goes before other upkeep.
    pub fn hasten(&self, partition: PartitionId) {
        self.0.openers.hasten(partition);
        self.0.doors.read().unwrap_or_else(PoisonError::into_inner).get(&partition).inspect(|door| door.hasten());
    }

    pub fn runs(&self, partition: PartitionId) -> bool {
        self.0.doors.read().unwrap_or_else(PoisonError::into_inner).contains_key(&partition)
    }

    /// The partitions that take requests. A validator gains more when it joins a ledger.
    pub fn running(&self) -> Vec<PartitionId> {
        self.0.doors.read().unwrap_or_else(PoisonError::into_inner).keys().copied().collect()
    }

    pub fn partition_count(&self) -> usize {
        self.0.doors.read().unwrap_or_else(PoisonError::into_inner).len()
    }

    /// Those that were called so long ago, and that their worker has yet to visit.
    pub fn unanswered_for(&self, time: Duration) -> Vec<PartitionId> {
        let (doors, now) = (self.0.doors.read().unwrap_or_else(PoisonError::into_inner), Instant::now());
        let is_late = |mailbox: &Mailbox<R>| mailbox.bell.called_at().is_some_and(|at| now > at + time);
        doors.iter().filter(|(_, mailbox)| is_late(mailbox)).map(|(&partition, _)| partition).collect()
    }

    /// Those of the running ones whose logs can't be opened, each with the cause.
    pub fn setbacks(&self) -> BTreeMap<PartitionId, String> {
        self.0.setbacks.causes()
    }

    /// `None` until the partition takes requests and has opened its log.
    pub fn handovers(&self, partition: PartitionId) -> Option<Arc<Handovers>> {
        let all = self.0.handovers.read().unwrap_or_else(PoisonError::into_inner);
        all.get(&partition).filter(|_| self.runs(partition)).cloned()
    }

    pub fn network(&self) -> Arc<Network> {
        self.0.network()
    }

    /// Whether that ledger has or had this validator, although its config omits it.
    pub fn omits(&self, ledger: LedgerId) -> bool {
        self.0.omitted.lock().contains(&ledger)
    }

    /// Whether its config lists partitions, and not this one.
    pub fn omits_partition(&self, partition: PartitionId) -> bool {
        self.0.duties().omits(partition)
    }

    /// The ledgers that its config agrees to serve.
    pub fn configured_ledgers(&self) -> Vec<LedgerId> {
        self.0.duties().served.clone()
    }

    pub fn genesis(&self) -> &Path {
        &self.0.genesis
    }

    /// The charters of the partners that this process's own ledgers have allowed.
    pub fn consented_charters(&self) -> Vec<Arc<Charter>> {
        self.0.consented.lock().values().flatten().cloned().collect()
    }

    /// Starts the partitions that `network` adds, as far as `config` allows. A config that doesn't fit changes nothing.
    pub fn grow(&self, network: Arc<Network>, config: &Config, role: Role) -> Result<()> {
        let duties = Duties::new(network, config, role, &self.0.identity)?;
        if let Some(Err(error)) = self.0.grow.get().map(|grow| grow(duties)) {
            self.0.shutdown.end(Err(error));
        }
        Ok(())
    }

    /// Has a gateway follow an opened partition until it stops, as far as its config allows. It never blocks.
    pub fn follow(&self, partition: PartitionId) {
        self.start_following(partition, true);
    }

    /// The same for one that may be about to open. It stops after a minute, unless it is [followed](Handle::follow) by then.
    pub fn expect(&self, partition: PartitionId) {
        self.start_following(partition, false);
    }

    fn start_following(&self, partition: PartitionId, is_open: bool) {
        if let Some(Err(error)) = self.0.follow.get().map(|follow| follow(partition, is_open)) {
            self.0.shutdown.end(Err(error));
        }
    }

    pub fn lineages(&self) -> &Lineages {
        &self.0.lineages
    }

    pub fn has_ended(&self) -> bool {
        self.0.shutdown.has_ended()
    }

    pub fn identity(&self) -> Identity {
        self.0.identity
    }

    pub fn connected(&self) -> &Connected {
        &self.0.connected
    }

    pub fn register_metrics(&self, registry: &mut Registry) {
        self.0.metrics.register(registry);
        registry.register_collector(Box::new(self.0.connected.clone()));
    }

    /// Blocks until the node is told to stop, or fails. After a failure the process should exit.
    pub fn wait(&self) -> Result<()> {
        self.0.shutdown.wait()
    }

    pub fn stop(&self) {
        self.0.shutdown.end(Ok(()));
    }
}
