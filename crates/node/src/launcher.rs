//! Decides which partitions run, has them opened and closed, and keeps the parcels between them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering::Release;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use chimera_consensus::Timing;
use chimera_net::{Endpoint, Transport, Trunk};
use chimera_types::{Card, Checkpoint, Height, LedgerId, PartitionId, Secret, Sets};

use crate::additions::Additions;
use crate::contacts::Contacts;
use crate::data_dir::DataDir;
use crate::duties::Duties;
use crate::handle::Shared;
use crate::last_votes::Unwritable;
use crate::lookout::SharedLookout;
use crate::mailbox::{Bell, Mailbox};
use crate::partition::Partition;
use crate::peers::NewestSets;
use crate::pool::Pools;
use crate::relayer::Slot;
use crate::shutdown::{is_failed_io, may_pass};
use crate::worker::{self, Arrival, Porch};
use crate::writes::Writes;
use crate::{Config, Hook, Parcel, Replica, Role, journals};

type MakeHook<H> = Box<dyn Fn(PartitionId, &mut Replica) -> H + Send + Sync>;

pub(crate) struct Launcher<H: Hook> {
    pub shared: Arc<Shared<H::Request>>,
    pub config: Config,
    pub secret: Secret,
    pub checkpoint: Option<Checkpoint>,
    pub data: DataDir,
    pub additions: Additions,
    pub upgrade: Mutex<Upgrade<H>>,
    pub transport: Transport,
    pub make_hook: MakeHook<H>,
    pub contacts: Contacts,
    pub lookout: SharedLookout,
    pub pools: Pools,
    pub harbor: worker::Harbor,
    pub memory: chimera_inventory::MemoryBudget,
    pub decisions: chimera_inventory::Decisions,
    /// Those of the common workers, by their trunks' numbers.
    pub porch: Porch<H>,
    pub workers: Mutex<Vec<JoinHandle<()>>>,
    /// The partitions that are being opened, running or being closed.
    pub started: Mutex<BTreeMap<PartitionId, Arc<Mailbox<H::Request>>>>,
    /// The newest parcel of each slot, for partitions that may not be running yet.
    pub parcels: Mutex<BTreeMap<PartitionId, BTreeMap<Slot, Parcel>>>,
    /// Those that were taken, for a partition that is opened again.
    pub taken_parcels: Mutex<BTreeMap<PartitionId, BTreeMap<Slot, Parcel>>>,
    /// The partitions that will soon take their parcels unasked, and are in no hurry for exports.
    pub collectors: Mutex<BTreeSet<PartitionId>>,
    /// The height at which each partition last diverged with no snapshot to install.
    pub divergences: Mutex<BTreeMap<PartitionId, Height>>,
    pub newest_sets: NewestSets,
    pub accuser: parking_lot::Mutex<crate::accuser::Accuser>,
    pub sides: parking_lot::Mutex<crate::sides::Sides>,
}

/// While the directory has an older format: the partitions whose logs have yet to be opened, and those that wait for them.
type Upgrade<H> = (BTreeSet<PartitionId>, Vec<Opened<H>>);
/// A base chain comes with its endpoint.
type Opened<H> = (Box<Partition<H>>, Option<Endpoint>);

/// What an empty log means.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Birth {
    /// This key can't have voted in the partition.
    Unvoted,
    /// It may have, on a disk that is lost.
    Unknown,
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
        if partition.is_opened() {
            return self.sides.lock().wants(partition);
        }
        let duties = self.shared.duties();
        let is_own = |&ledger: &LedgerId| duties.role.archived() == Some(ledger) || self.data.has_joined(ledger);
        !duties.role.accounts_in(partition).is_empty() || duties.network.ledgers_of(partition).iter().any(is_own)
    }

    /// Starts the wanted partitions, and opens them to requests.
    pub fn start_wanted(self: &Arc<Self>) -> Result<()> {
        for &partition in self.shared.duties().allowed.iter().filter(|&&partition| self.is_wanted(partition)) {
            self.start(partition, Birth::Unknown)?;
            self.open_door(partition);
        }
        Ok(())
    }

    /// Lets requests into a partition that has been started.
    pub fn open_door(&self, partition: PartitionId) {
        if let Some(mailbox) = lock(&self.started).get(&partition) {
            self.shared.doors.write().unwrap_or_else(PoisonError::into_inner).insert(partition, mailbox.clone());
        }
    }

    /// No partition writes to a directory of an older format until all have opened their logs. If one can't, the program that
    /// wrote them still can.
    pub fn begin_upgrade(&self) -> Result<()> {
        let unopened = &mut lock(&self.upgrade).0;
        unopened.extend(self.shared.duties().allowed.iter().filter(|&&partition| self.is_wanted(partition)));
        if unopened.is_empty() { self.data.write_label() } else { Ok(()) }
    }

    /// Returns the partitions that may write, now that this one's log is open.
    fn await_upgrade(&self, opened: Opened<H>) -> Result<Vec<Opened<H>>> {
        let (unopened, waiting) = &mut *lock(&self.upgrade);
        if unopened.iter().eq([&opened.0.id()]) {
            self.data.write_label()?;
        }
        unopened.remove(&opened.0.id());
        waiting.push(opened);
        Ok(if unopened.is_empty() { std::mem::take(waiting) } else { Vec::new() })
    }

    /// Takes on the duties in a network that has grown.
    pub fn grow(self: &Arc<Self>, duties: Duties) -> Result<()> {
        self.additions.take_on(&self.data, duties.network.clone())?;
        let count = duties.network.partitions().len();
        *self.shared.duties.write().unwrap_or_else(PoisonError::into_inner) = Arc::new(duties);
        self.shared.partition_count.store(count, Release);
        self.review_sides();
        lock(&self.started).values().for_each(|mailbox| mailbox.bell.ring());
        self.note_omitted_ledgers();
        self.start_wanted()
    }

    /// A peer has asked for a partition, perhaps because this validator has joined one of its ledgers. Only the
    /// partition's replica can check that, so it runs on probation, unseen by clients.
    pub fn wake(self: &Arc<Self>, partition: PartitionId) {
        if self.validates()
            && self.shared.duties().allowed.contains(&partition)
            && let Err(error) = self.start(partition, Birth::Unknown)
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
        self.note_omitted_ledgers();
        self.start_wanted()
    }

    /// Such a ledger counts this validator as down, though the process is ready.
    pub fn note_omitted_ledgers(&self) {
        let network = self.shared.network();
        for (ledger, id) in network.ledgers().iter().zip(network.ledger_ids()) {
            if self.data.has_joined(id) && !self.shared.duties().allowed.contains(&network.base_chain(id)) {
                self.shared.omitted.lock().insert(id);
                tracing::warn!(ledger = ledger.name, "the config omits a ledger that has or had this validator");
            }
        }
    }

    /// Has a partition opened on another thread and given to its worker, unless it has been. It returns at once.
    pub fn start(self: &Arc<Self>, partition: PartitionId, birth: Birth) -> Result<()> {
        let mut started = lock(&self.started);
        if started.contains_key(&partition) || self.shared.shutdown.has_ended() {
            return Ok(());
        }
        let (endpoint, mailbox) = (self.own_endpoint(partition)?, Arc::new(Mailbox::new(partition)));
        started.insert(partition, mailbox.clone());
        self.open((partition, birth), mailbox, endpoint);
        Ok(())
    }

    /// Only a base chain has one.
    fn own_endpoint(&self, partition: PartitionId) -> Result<Option<Endpoint>> {
        let endpoint = self.porch(partition).is_none().then(|| self.transport.endpoint(Trunk::Own(partition)));
        let failed = || format!("cannot start partition {}", self.shared.network().partition_name(partition));
        endpoint.transpose().with_context(failed)
    }

    pub fn retry_setbacks(self: &Arc<Self>, now: Instant) {
        for (partition, birth) in self.shared.setbacks.take_due(now) {
            match self.own_endpoint(partition) {
                Ok(endpoint) => self.open((partition, birth), lock(&self.started)[&partition].clone(), endpoint),
                Err(cause) => self.shared.setbacks.note((partition, birth), &cause, Duration::ZERO),
            }
        }
    }

    /// All else depends on the base chains, so a process that can open none has nothing to serve.
    fn may_run_a_base_chain(&self) -> bool {
        let (duties, failed) = (self.shared.duties(), self.shared.setbacks.causes());
        duties.allowed.iter().any(|&id| self.porch(id).is_none() && self.is_wanted(id) && !failed.contains_key(&id))
    }

    fn open(
        self: &Arc<Self>,
        (partition, birth): (PartitionId, Birth),
        mailbox: Arc<Mailbox<H::Request>>,
        endpoint: Option<Endpoint>,
    ) {
        let (launcher, network) = (self.clone(), self.shared.network());
        let is_urgent = endpoint.is_some() || birth == Birth::Unvoted;
        let pool = if is_urgent { &self.pools.urgent } else { &self.pools.openers };
        // The level makes warnings name their partition even when the log shows nothing less.
        let span = tracing::error_span!(parent: None, "replica", partition = &*network.partition_name(partition));
        let _entered = span.entered();
        pool.run_for((partition.is_opened() && !is_urgent).then_some(partition), move || {
            let (shared, began) = (&launcher.shared, Instant::now());
            if shared.shutdown.has_ended() {
                return Ok(());
            }
            // An upgrade waits for every listed partition.
            let can_wait = lock(&launcher.upgrade).0.is_empty();
            let opened = match Partition::open(launcher.clone(), (partition, birth), mailbox) {
                Err(cause) if (partition.is_opened() && !is_failed_io(&cause)) || (can_wait && may_pass(&cause)) => {
                    // The next attempt makes another.
                    let is_base_chain = endpoint.map(drop).is_some();
                    shared.setbacks.note((partition, birth), &cause, began.elapsed());
                    let is_set_up_wrongly = || cause.is::<Unwritable>() || !launcher.may_run_a_base_chain();
                    return if is_base_chain && is_set_up_wrongly() { Err(cause) } else { Ok(()) };
                }
                opened => opened?,
            };
            shared.setbacks.clear(partition);
            launcher.await_upgrade((opened.into(), endpoint))?.into_iter().try_for_each(|opened| launcher.house(opened))
        });
    }

    fn house(self: &Arc<Self>, (partition, endpoint): Opened<H>) -> Result<()> {
        let Some(endpoint) = endpoint else {
            self.porch(partition.id()).expect("it is no base chain").leave(Arrival::Running(partition));
            return Ok(());
        };
        let (launcher, name) = (self.clone(), self.shared.network().partition_name(partition.id()).into());
        self.spawn(name, move || worker::run_base_chain(launcher, endpoint, partition))
    }

    pub fn spawn(&self, name: String, worker: impl FnOnce() -> Result<()> + Send + 'static) -> Result<()> {
        let mut workers = lock(&self.workers);
        workers.retain(|worker| !worker.is_finished());
        workers.push(self.shared.shutdown.spawn(name, tracing::Span::none(), worker).context("cannot start a worker")?);
        Ok(())
    }

    /// Has a partition that its worker has let go closed, and opened again if it is wanted.
    pub fn retire(self: &Arc<Self>, partition: Box<Partition<H>>) {
        self.close(partition, true);
    }

    pub fn close(self: &Arc<Self>, partition: Box<Partition<H>>, may_reopen: bool) {
        let (launcher, id) = (self.clone(), partition.id());
        let pool = if self.porch(id).is_none() { &self.pools.urgent } else { &self.pools.openers };
        pool.run(move || {
            launcher.lookout.forget(id);
            launcher.shared.reads.forget(id);
            partition.close()?;
            launcher.put_back_parcels(id);
            launcher.sides.lock().note_closing(id);
            lock(&launcher.started).remove(&id);
            // It may be due to open again, or the validator may have joined just as the probation ran out.
            if may_reopen && launcher.is_wanted(id) {
                launcher.start(id, Birth::Unknown)?;
                launcher.open_door(id);
            }
            Ok(())
        });
    }

    /// `None` for a base chain.
    pub fn porch(&self, partition: PartitionId) -> Option<&Porch<H>> {
        (Trunk::of(&self.shared.network(), partition) == Trunk::Common).then_some(&self.porch)
    }

    /// Makes the links that a partition will need, before it starts.
    #[allow(dead_code, reason = "it is for openings that are proposed")]
    pub fn dial_ahead<'a>(&self, partition: PartitionId, cards: impl Iterator<Item = &'a Card>) {
        let others = cards.filter(|card| card.identity != self.shared.identity);
        let contacts = others.map(|card| self.contacts.add(card.identity, std::slice::from_ref(&card.address)));
        self.porch(partition).inspect(|porch| porch.seek(contacts));
    }

    pub fn bell(&self, partition: PartitionId) -> Option<Bell> {
        lock(&self.started).get(&partition).map(|mailbox| mailbox.bell.clone())
    }

    pub fn timing(&self, partition: PartitionId) -> Timing {
        Timing::of(&self.shared.network(), partition, self.config.block_interval_ms.map(Duration::from_millis))
    }

    pub fn new_writes(&self) -> Writes {
        Writes::new(&self.pools, self.shared.metrics.totals.log_write_seconds.clone())
    }

    /// A divergence that comes again at the same block isn't the memory's, so another opening wouldn't help.
    pub fn is_new_divergence(&self, partition: PartitionId, height: Height) -> bool {
        lock(&self.divergences).insert(partition, height) != Some(height)
    }

    pub fn leave_parcel(&self, to: PartitionId, parcel: Parcel) {
        let slot = parcel.slot();
        lock(&self.parcels).entry(to).or_default().insert(slot, parcel);
        if !(matches!(slot, Slot::Export(..)) && lock(&self.collectors).contains(&to)) {
            self.bell(to).inspect(Bell::ring);
        }
    }

    /// One that `collects` isn't called for the next exports. That is noted first, so none is left behind when it ends.
    pub fn take_parcels(&self, partition: PartitionId, collects: bool) -> impl Iterator<Item = Parcel> + use<H> {
        match collects {
            true => lock(&self.collectors).insert(partition),
            false => lock(&self.collectors).remove(&partition),
        };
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

    /// Waits until every log is closed, once the node has ended.
    pub fn join(self: &Arc<Self>) {
        loop {
            self.pools.wait();
            let Some(worker) = lock(&self.workers).pop() else { break };
            let _ = worker.join();
        }
        for Arrival::Running(partition) | Arrival::Stopped(partition) in self.porch.take() {
            self.retire(partition);
        }
        self.pools.wait();
        lock(&self.upgrade).1.clear();
        lock(&self.started).values().for_each(|mailbox| mailbox.close());
        if self.shared.shutdown.wait().is_ok() {
            self.shared.shutdown.end(journals::remove(self.data.path()));
        }
    }
}
