//! Has a partition's log and snapshots written, and holds back messages until their sync.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, sync_channel};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use chimera_consensus::{Manifest, Message, SnapshotJob};
use chimera_store::{Pieces, Store, StoreError, Ticket};
use chimera_types::{Identity, PieceStore};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;

use crate::journals::SharedLog;
use crate::mailbox::Bell;
use crate::shutdown::Shutdown;
use crate::writes::Writes;

/// Writes that no message waits for go out after this long, or at this size.
const LAZY_WRITE_DELAY: Duration = Duration::from_millis(500);
const LAZY_WRITE_BYTES: usize = 1 << 20;
/// A disk this fast is waited for in place, which saves waking two threads for each sync.
const INLINE_WRITE_MAX: Duration = Duration::from_millis(5);
const INLINE_WRITE_BYTES_MAX: usize = 256 << 10;
/// Beyond these, the partition stands still until its disk has caught up.
const BUFFERED_BYTES_MAX: usize = 64 << 20;
const HELD_MESSAGES_MAX: usize = 16_384;
/// A snapshot is written this many times as fast as the log was, so that it ends well before the next is due.
const SNAPSHOT_PACE: f64 = 5.0;
const SNAPSHOT_BYTES_PER_S_MIN: f64 = 2e6;
const SNAPSHOT_CHECK_PERIOD: Duration = Duration::from_millis(20);
/// Older pieces are read back this many times as fast, which at full load also ends before the next is due.
const SNAPSHOT_READ_SPEEDUP: f64 = 2.0;
const STALL_CHECK_PERIOD: Duration = Duration::from_millis(2);

pub(crate) type Letter = (Vec<Identity>, Message);

pub(crate) struct Storage {
    shutdown: Arc<Shutdown>,
    bell: Bell,
    pub writes: Writes,
    /// The name of the store's folder.
    folder: String,
    snapshots: Counter,
    /// What has been given to a job or to the journal.
    taken: Ticket,
    /// What a listed vote waits for.
    awaited: Ticket,
    write_at: Option<Duration>,
    /// When the last snapshot began, and the bytes logged since.
    logged: (Instant, usize),
    held: VecDeque<(Ticket, Letter)>,
    snapshot: Option<Receiver<Arc<Manifest>>>,
    /// A thread that is still checking pieces stops when the next begins.
    snapshot_threads: Vec<JoinHandle<()>>,
    snapshots_begun: Arc<AtomicU64>,
    wrong_memory: Arc<AtomicBool>,
}

impl Storage {
    pub fn new(shutdown: Arc<Shutdown>, bell: Bell, writes: Writes, folder: String, snapshots: Counter) -> Storage {
        Storage {
            shutdown,
            bell,
            writes,
            folder,
            snapshots,
            taken: 0,
            awaited: 0,
            write_at: None,
            logged: (Instant::now(), 0),
            held: VecDeque::new(),
            snapshot: None,
            snapshot_threads: Vec::new(),
            snapshots_begun: Arc::default(),
            wrong_memory: Arc::default(),
        }
    }

    /// Keeps a message until everything appended so far is synced.
    pub fn hold(&mut self, store: &Store, letter: Letter) {
        self.held.push_back((store.ticket(), letter));
        self.bell.await_sync(true);
    }

    /// Has everything appended so far synced, for a message that is kept elsewhere.
    pub fn await_all(&mut self, store: &Store) -> Ticket {
        self.awaited = store.ticket();
        self.awaited
    }

    pub fn release(&mut self, store: &Store) -> Option<Letter> {
        self.held.pop_front_if(|(ticket, _)| *ticket <= store.completed()).map(|(_, letter)| letter)
    }

    /// On a worker with no journal, all that the store's own files lack is due again.
    pub fn leave_journal(&mut self, store: &Store) {
        self.taken = store.written();
    }

    /// Starts a write if one is wanted and none is running. All that is appended during one write shares the next.
    pub fn write(
        &mut self,
        store: &mut Store,
        journal: Option<&Mutex<&mut SharedLog>>,
        may_wait: bool,
        now: Duration,
    ) -> Result<()> {
        if store.ticket() <= self.taken.max(store.written()) {
            self.write_at = None;
            return Ok(());
        }
        let bytes = store.buffered_bytes();
        let overflowing = bytes > BUFFERED_BYTES_MAX || self.held.len() > HELD_MESSAGES_MAX;
        while overflowing && store.is_writing() && !self.shutdown.has_ended() {
            std::thread::sleep(STALL_CHECK_PERIOD);
        }
        let awaited = self.held.back().map_or(0, |(ticket, _)| *ticket).max(self.awaited) > self.taken;
        let due = *self.write_at.get_or_insert(now + LAZY_WRITE_DELAY) <= now;
        let is_large = bytes >= LAZY_WRITE_BYTES && !store.is_writing();
        if !(awaited || due || is_large) {
            return Ok(());
        }
        // The births are told of a new log's first sync.
        self.bell.await_sync(!self.held.is_empty() || store.completed() == 0);
        if is_large || !journal.is_some_and(|journal| journal.lock().cover(&self.folder, store, &self.bell)) {
            let Some(job) = store.take_job() else { return Ok(()) };
            self.logged.1 += bytes;
            let patience = INLINE_WRITE_MAX * u32::from(may_wait && awaited && bytes <= INLINE_WRITE_BYTES_MAX);
            if let Some(job) = self.writes.try_in_place(job, patience)? {
                let bell = self.bell.clone();
                self.writes.start(job, move || bell.nudge());
            }
        }
        (self.taken, self.write_at) = (store.ticket(), None);
        Ok(())
    }

    /// While a write is running there is none, since its end brings a visit.
    pub fn deadline(&self, store: &Store) -> Option<Duration> {
        self.write_at.filter(|_| !store.is_writing())
    }

    pub fn start_snapshot(&mut self, job: SnapshotJob, pieces: Pieces) -> Result<()> {
        // Every replica takes the same snapshot at the same time, so a burst would delay the syncs of a whole quorum.
        let (since, logged) = std::mem::replace(&mut self.logged, (Instant::now(), 0));
        let bytes_per_s = (SNAPSHOT_PACE * logged as f64 / since.elapsed().as_secs_f64()).max(SNAPSHOT_BYTES_PER_S_MIN);
        let (finished, manifest) = sync_channel(1);
        let (shutdown, bell, snapshots) = (self.shutdown.clone(), self.bell.clone(), self.snapshots.clone());
        let number = self.snapshots_begun.fetch_add(1, Relaxed) + 1;
        let (begun, wrong_memory, alarm) = (self.snapshots_begun.clone(), self.wrong_memory.clone(), bell.clone());
        let write = move || {
            lower_priority();
            let (start, mut shared) = (Instant::now(), Vec::new());
            let mut due = start;
            // Returns whether to go on.
            let mut pace = |bytes: usize, bytes_per_s: f64| {
                due += Duration::from_secs_f64(bytes as f64 / bytes_per_s);
                let is_wanted = || !shutdown.has_ended() && begun.load(Relaxed) == number;
                while Instant::now() < due && is_wanted() {
                    std::thread::sleep(SNAPSHOT_CHECK_PERIOD);
                }
                is_wanted()
            };
            let written = job.run(|hash, piece| {
                if pieces.has(&hash) {
                    shared.push((hash, piece));
                    return Ok(());
                }
                ensure!(pace(piece.len(), bytes_per_s), Abandoned);
                Ok(pieces.put(hash, &piece)?)
            });
            let manifest = match written {
                Err(error) if error.is::<Abandoned>() => return Ok(()),
                written => written?,
            };
            pieces.sync()?;
            snapshots.inc();
            let (height, seconds) = (manifest.header.draft.height, start.elapsed().as_secs_f64());
            tracing::info!(height, pieces = manifest.pieces.len(), seconds, "wrote a snapshot");
            let _ = finished.send(manifest);
            bell.ring();
            // The pieces of earlier snapshots are checked last, since a restart replays all that came before this one
            // was written. Their bytes stay in memory until then, and the oldest, which leave it next, come first.
            for (hash, piece) in shared {
                if !pace(piece.len(), SNAPSHOT_READ_SPEEDUP * bytes_per_s) {
                    break;
                }
                pieces.put(hash, &piece).and_then(|()| pieces.sync())?;
            }
            anyhow::Ok(())
        };
        let thread = self.shutdown.spawn("snapshot".into(), tracing::Span::current(), move || match write() {
            Err(error) if matches!(error.downcast_ref(), Some(StoreError::WrongMemory { .. })) => {
                wrong_memory.store(true, Relaxed);
                alarm.ring();
                Ok(())
            }
            written => written,
        })?;
        self.snapshot_threads.retain(|thread| !thread.is_finished());
        self.snapshot_threads.push(thread);
        self.snapshot = Some(manifest);
        Ok(())
    }

    pub fn finished_snapshot(&mut self) -> Option<Arc<Manifest>> {
        self.snapshot.as_ref()?.try_recv().ok().inspect(|_| self.snapshot = None)
    }

    /// Whether a part of the state no longer has the bytes that it was hashed and stored with.
    pub fn has_found_wrong_memory(&self) -> bool {
        self.wrong_memory.load(Relaxed)
    }

    /// Gives up a snapshot, and waits for the running write, scrub and removals.
    pub fn finish(self) {
        self.snapshots_begun.fetch_add(1, Relaxed);
        self.snapshot_threads.into_iter().for_each(|thread| drop(thread.join()));
        self.writes.wait();
    }
}

/// Linux keeps a priority for each thread. Failing to lower it harms nothing.
fn lower_priority() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(10);
}

#[derive(Debug, thiserror::Error)]
#[error("the node is stopping")]
struct Abandoned;
