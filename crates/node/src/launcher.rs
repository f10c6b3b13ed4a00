//! Decides which partitions run, starts their threads, and keeps the parcels between them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Release;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use chimera_net::{Transport, Waker};
use chimera_types::{Checkpoint, Height, LedgerId, PartitionId, Secret, Sets};

use crate::additions::Additions;
use crate::data_dir::DataDir;
use crate::duties::Duties;
use crate::handle::Shared;
use crate::partition::Partition;
use crate::peers::NewestSets;
use crate::relayer::Slot;
use crate::{Config, Hook, Parcel, REQUESTS_QUEUED_MAX, Replica, Role};

const UPGRADE_POLL_INTERVAL: Duration = Duration::from_millis(10);

type MakeHook<H> = Box<dyn Fn(PartitionId, &mut Replica) -> H + Send + Sync>;

pub(crate) struct Launcher<H: Hook> {
    pub shared: Arc<Shared<H::Request>>,
    pub config: Config,
    pub secret: Secret,
    pub checkpoint: Option<Checkpoint>,
    pub data: DataDir,
    pub additions: Additions,
    /// While the directory has an older format: the partitions whose logs have yet to be opened.
    pub unopened: Mutex<BTreeSet<PartitionId>>,
    pub transport: Transport,
    pub make_hook: MakeHook<H>,
    pub threads: Mutex<BTreeMap<PartitionId, Thread<H::Request>>>,
    /// The newest parcel of each slot, for partitions that may not be running yet.
    pub parcels: Mutex<BTreeMap<PartitionId, BTreeMap<Slot, Parcel>>>,
    /// Those that were taken, for a partition that is opened again.
    pub taken_parcels: Mutex<BTreeMap<PartitionId, BTreeMap<Slot, Parcel>>>,
    /// The height at which each partition last diverged with no snapshot to install.
    pub divergences: Mutex<BTreeMap<PartitionId, Height>>,
    pub newest_sets: NewestSets,
}

pub(crate) struct Thread<R> {
    handle: JoinHandle<()>,
    requests: SyncSender<R>,
    waker: Waker,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

impl<H: Hook> Launcher<H> {
    pub fn validates(&self) -> bool {
        matches!(self.shared.duties().role, Role::Validator)
    }

    /// Whether the process keeps only its own parties' share of each partition.
    pub fn mirrors(&self) -> bool {
        matches!(self.shared.duties().role, Role::Follower { .. })
    }

    /// A gateway runs the partitions that it has a key for, an archive its ledger's, and a validator those of the ledgers
    /// that it is or was in.
    pub fn is_wanted(&self, partition: PartitionId) -> bool {
        let duties = self.shared.duties();
        let is_own = |&ledger: &LedgerId| duties.role.archived() == Some(ledger) || self.data.has_joined(ledger);
        !duties.role.accounts_in(partition).is_empty() || duties.network.ledgers_of(partition).iter().any(is_own)
    }

    /// Starts the wanted partitions, and opens them to requests.
    pub fn start_wanted(self: &Arc<Self>) -> Result<()> {
        for &partition in self.shared.duties().allowed.iter().filter(|&&partition| self.is_wanted(partition)) {
            self.start(partition)?;
            if let Some(Thread { requests, waker, .. }) = lock(&self.threads).get(&partition) {
                let mut doors = self.shared.doors.write().unwrap_or_else(PoisonError::into_inner);
                doors.insert(partition, (requests.clone(), waker.clone()));
            }
        }
        Ok(())
    }

    /// No partition writes to a directory of an older format until all have opened their logs. If one can't, the program that
    /// wrote them still can.
    pub fn begin_upgrade(&self) -> Result<()> {
        let mut unopened = lock(&self.unopened);
        unopened.extend(self.shared.duties().allowed.iter().filter(|&&partition| self.is_wanted(partition)));
        if unopened.is_empty() { self.data.write_label() } else { Ok(()) }
    }

    /// Waits for that, once this partition's log is open. Returns whether it may now write.
    fn await_upgrade(&self, partition: PartitionId) -> Result<bool> {
        let mut unopened = lock(&self.unopened);
        if unopened.iter().eq([&partition]) {
            self.data.write_label()?;
        }
        unopened.remove(&partition);
        drop(unopened);
        while !lock(&self.unopened).is_empty() {
            if self.shared.shutdown.has_ended() {
                return Ok(false);
            }
            std::thread::sleep(UPGRADE_POLL_INTERVAL);
        }
        Ok(true)
    }

    /// Takes on the duties in a network that has grown.
    pub fn grow(self: &Arc<Self>, duties: Duties) -> Result<()> {
        self.additions.take_on(&self.data, duties.network.clone())?;
        let count = duties.network.partitions().len();
        *self.shared.duties.write().unwrap_or_else(PoisonError::into_inner) = Arc::new(duties);
        self.shared.partition_count.store(count, Release);
        lock(&self.threads).values().for_each(|thread| thread.waker.wake());
        self.warn_of_unserved_ledgers();
        self.start_wanted()
    }

    /// A peer has asked for a partition, perhaps because this validator has joined one of its ledgers. Only the
    /// partition's replica can check that, so it runs on probation, unseen by clients.
    pub fn wake(self: &Arc<Self>, partition: PartitionId) {
        if self.shared.duties().allowed.contains(&partition)
            && let Err(error) = self.start(partition)
        {
            tracing::warn!("{error:#}");
        }
    }

    /// Records any ledger that these sets show this validator to have joined, and starts its partitions.
    pub fn notice_membership(self: &Arc<Self>, sets: &Sets) -> Result<()> {
        for &ledger in sets.ledgers().iter().filter(|&&ledger| !self.data.has_joined(ledger)) {
            if sets.in_memory(ledger).any(|step| step.handover.set.weight_of(&self.shared.identity) > 0) {
                ensure!(self.validates(), "this key was made a validator's; this process needs its own");
                tracing::info!(ledger = self.shared.network().ledger(ledger).name, "a ledger has named this validator");
                self.enter(ledger)?;
            }
        }
        Ok(())
    }

    /// Runs a ledger's partitions from now on.
    pub fn enter(self: &Arc<Self>, ledger: LedgerId) -> Result<()> {
        self.data.mark_joined(ledger)?;
        self.warn_of_unserved_ledgers();
        self.start_wanted()
    }

    /// Such a ledger counts this validator as down, though the process is ready.
    pub fn warn_of_unserved_ledgers(&self) {
        let network = self.shared.network();
        for (ledger, id) in network.ledgers().iter().zip(0..) {
            if self.data.has_joined(id) && !self.shared.duties().allowed.contains(&network.base_chain(id)) {
                tracing::warn!(ledger = ledger.name, "the config omits a ledger that has or had this validator");
            }
        }
    }

    fn start(self: &Arc<Self>, partition: PartitionId) -> Result<()> {
        let (mut threads, shutdown) = (lock(&self.threads), &self.shared.shutdown);
        if threads.contains_key(&partition) || shutdown.has_ended() {
            return Ok(());
        }
        let network = self.shared.network();
        let name = network.partition_name(partition);
        let failed = || format!("cannot start partition {name}");
        let endpoint = self.transport.endpoint(partition).with_context(failed)?;
        let (waker, (requests, queue)) = (endpoint.waker(), sync_channel(REQUESTS_QUEUED_MAX));
        shutdown.wake_at_end(partition, waker.clone());
        let launcher = self.clone();
        let work = move || {
            let opened = Partition::open(launcher.clone(), partition, endpoint, queue)?;
            if launcher.await_upgrade(partition)? {
                opened.run()?;
            }
            if launcher.shared.shutdown.has_ended() {
                return Ok(());
            }
            launcher.put_back_parcels(partition);
            lock(&launcher.threads).remove(&partition);
            // It may be due to open again, or the validator may have joined just as the probation ran out.
            launcher.start_wanted()
        };
        // The level makes warnings name their partition even when the log shows nothing less.
        let span = tracing::error_span!(parent: None, "replica", partition = &*name);
        let handle = span.in_scope(|| shutdown.spawn(name.to_string(), work)).with_context(failed)?;
        threads.insert(partition, Thread { handle, requests, waker });
        Ok(())
    }

    /// A divergence that comes again at the same block isn't the memory's, so another opening wouldn't help.
    pub fn is_new_divergence(&self, partition: PartitionId, height: Height) -> bool {
        lock(&self.divergences).insert(partition, height) != Some(height)
    }

    pub fn leave_parcel(&self, to: PartitionId, parcel: Parcel) {
        lock(&self.parcels).entry(to).or_default().insert(parcel.slot(), parcel);
        lock(&self.threads).get(&to).inspect(|thread| thread.waker.wake());
    }

    pub fn take_parcels(&self, partition: PartitionId) -> impl Iterator<Item = Parcel> + use<H> {
        let parcels = lock(&self.parcels).remove(&partition).unwrap_or_default();
        if !parcels.is_empty() {
            lock(&self.taken_parcels).entry(partition).or_default().extend(parcels.clone());
        }
        parcels.into_values()
    }

    fn put_back_parcels(&self, partition: PartitionId) {
        let mut taken = lock(&self.taken_parcels).remove(&partition).unwrap_or_default();
        let mut parcels = lock(&self.parcels);
        taken.extend(parcels.remove(&partition).unwrap_or_default());
        parcels.insert(partition, taken);
    }

    /// Waits for the partitions' threads, once the node has ended.
    pub fn join(&self) {
        let threads = std::mem::take(&mut *lock(&self.threads));
        for thread in threads.into_values() {
            let _ = thread.handle.join();
        }
    }
}
