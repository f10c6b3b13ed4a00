//! Runs a partition's log writes and snapshots on other threads, and holds back messages until their sync.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use chimera_consensus::{Manifest, Message, SnapshotJob};
use chimera_net::Waker;
use chimera_store::{Job, Pieces, Store, StoreError, Ticket};
use chimera_types::{Identity, PieceStore};

use crate::metrics::Meters;
use crate::random;
use crate::shutdown::Shutdown;

/// Writes that no message waits for go out after this long, or at this size.
const LAZY_WRITE_DELAY: Duration = Duration::from_millis(500);
const LAZY_WRITE_BYTES: usize = 1 << 20;
/// A disk this fast is waited for in place, which saves waking two threads for each sync.
const INLINE_WRITE_MAX: Duration = Duration::from_millis(5);
const INLINE_WRITE_BYTES_MAX: usize = 256 << 10;
/// Beyond these, the partition stands still until its disk has caught up.
const BUFFERED_BYTES_MAX: usize = 64 << 20;
const HELD_MESSAGES_MAX: usize = 16_384;
/// Beyond this many removals at once, the log waits for the next.
const SWEEPERS_MAX: usize = 4;
/// A snapshot is written this many times as fast as the log was, so that it ends well before the next is due.
const SNAPSHOT_PACE: f64 = 5.0;
const SNAPSHOT_BYTES_PER_S_MIN: f64 = 2e6;
const SNAPSHOT_CHECK_PERIOD: Duration = Duration::from_millis(20);
/// Older pieces are read back this many times as fast, which at full load also ends before the next is due.
const SNAPSHOT_READ_SPEEDUP: f64 = 2.0;
/// The scrub checks 11 GB in two days, and a small store within a minute.
const SCRUB_BYTES_PER_S: f64 = 65_536.0;
const SCRUB_PAUSE_MIN: Duration = Duration::from_secs(5);
const STALL_CHECK_PERIOD: Duration = Duration::from_millis(2);

pub(crate) type Letter = (Vec<Identity>, Message);

pub(crate) struct Storage {
    shutdown: Arc<Shutdown>,
    waker: Waker,
    runner: Arc<Runner>,
    jobs: SyncSender<Job>,
    writer: JoinHandle<()>,
    /// What the last job covers.
    taken: Ticket,
    write_at: Option<Duration>,
    /// When the last snapshot began, and the bytes logged since.
    logged: (Instant, usize),
    held: VecDeque<(Ticket, Letter)>,
    snapshot: Option<Receiver<Arc<Manifest>>>,
    /// A thread that is still checking pieces stops when the next begins.
    snapshot_threads: Vec<JoinHandle<()>>,
    snapshots_begun: Arc<AtomicU64>,
    wrong_memory: Arc<AtomicBool>,
    scrub: Option<(JoinHandle<()>, Receiver<usize>)>,
    scrub_at: Duration,
}

impl Storage {
    pub fn start(shutdown: Arc<Shutdown>, waker: Waker, meters: Meters) -> Result<Storage> {
        let (jobs, queue) = sync_channel::<Job>(1);
        let runner =
            Arc::new(Runner { shutdown: shutdown.clone(), meters, write_us: 0.into(), sweepers: Mutex::default() });
        let (done, own) = (waker.clone(), runner.clone());
        let writer = shutdown.spawn("log".into(), move || {
            for job in queue {
                own.run(job)?;
                done.interrupt();
            }
            Ok(())
        })?;
        Ok(Storage {
            shutdown,
            waker,
            runner,
            jobs,
            writer,
            taken: 0,
            write_at: None,
            logged: (Instant::now(), 0),
            held: VecDeque::new(),
            snapshot: None,
            snapshot_threads: Vec::new(),
            snapshots_begun: Arc::default(),
            wrong_memory: Arc::default(),
            scrub: None,
            // Replicas have the same files, and shouldn't all read them at the same time.
            scrub_at: SCRUB_PAUSE_MIN.mul_f64(1.0 + f64::from(random()?[0]) / 256.0),
        })
    }

    /// Keeps a message until everything appended so far is synced.
    pub fn hold(&mut self, store: &Store, letter: Letter) {
        self.held.push_back((store.ticket(), letter));
    }

    pub fn release(&mut self, store: &Store) -> Option<Letter> {
        self.held.pop_front_if(|(ticket, _)| *ticket <= store.completed()).map(|(_, letter)| letter)
    }

    /// Starts a write if one is wanted and none is running. All that is appended during one write shares the next.
    pub fn write(&mut self, store: &mut Store, may_wait: bool, now: Duration) -> Result<()> {
        if store.ticket() == self.taken {
            return Ok(());
        }
        let bytes = store.buffered_bytes();
        let overflowing = bytes > BUFFERED_BYTES_MAX || self.held.len() > HELD_MESSAGES_MAX;
        while overflowing && store.completed() < self.taken && !self.shutdown.has_ended() {
            std::thread::sleep(STALL_CHECK_PERIOD);
        }
        let awaited = self.held.back().is_some_and(|(ticket, _)| *ticket > self.taken);
        let due = *self.write_at.get_or_insert(now + LAZY_WRITE_DELAY) <= now;
        if (awaited || due || bytes >= LAZY_WRITE_BYTES)
            && let Some(job) = store.take_job()
        {
            (self.taken, self.write_at) = (store.ticket(), None);
            self.logged.1 += bytes;
            let quick = Duration::from_micros(self.runner.write_us.load(Relaxed)) <= INLINE_WRITE_MAX;
            if may_wait && awaited && quick && bytes <= INLINE_WRITE_BYTES_MAX {
                return self.runner.run(job);
            }
            // The writer is gone only after a failure, which has ended the node.
            let _ = self.jobs.send(job);
        }
        Ok(())
    }

    /// While a write is running there is none, since its end wakes the thread.
    pub fn deadline(&self, store: &Store) -> Option<Duration> {
        self.write_at.filter(|_| store.completed() >= self.taken)
    }

    pub fn start_snapshot(&mut self, job: SnapshotJob, pieces: Pieces) -> Result<()> {
        // Every replica takes the same snapshot at the same time, so a burst would delay the syncs of a whole quorum.
        let (since, logged) = std::mem::replace(&mut self.logged, (Instant::now(), 0));
        let bytes_per_s = (SNAPSHOT_PACE * logged as f64 / since.elapsed().as_secs_f64()).max(SNAPSHOT_BYTES_PER_S_MIN);
        let (finished, manifest) = sync_channel(1);
        let (shutdown, waker, meters) = (self.shutdown.clone(), self.waker.clone(), self.runner.meters.clone());
        let number = self.snapshots_begun.fetch_add(1, Relaxed) + 1;
        let (begun, wrong_memory, alarm) = (self.snapshots_begun.clone(), self.wrong_memory.clone(), waker.clone());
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
            meters.snapshots.inc();
            let (height, seconds) = (manifest.header.draft.height, start.elapsed().as_secs_f64());
            tracing::info!(height, pieces = manifest.pieces.len(), seconds, "wrote a snapshot");
            let _ = finished.send(manifest);
            waker.wake();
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
        let thread = self.shutdown.spawn("snapshot".into(), move || match write() {
            Err(error) if matches!(error.downcast_ref(), Some(StoreError::WrongMemory { .. })) => {
                wrong_memory.store(true, Relaxed);
                alarm.wake();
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

    /// Has the next file checked when it is time. The replica learns of any damage from the store.
    pub fn scrub(&mut self, store: &mut Store, now: Duration) -> Result<()> {
        if let Some(bytes) = self.scrub.as_ref().and_then(|(_, checked)| checked.try_recv().ok()) {
            self.runner.meters.scrubbed_bytes.inc_by(bytes as u64);
            self.scrub_at = now + SCRUB_PAUSE_MIN.max(Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_PER_S));
            self.scrub = None;
        }
        if self.scrub.is_none()
            && now >= self.scrub_at
            && let Some(scrub) = store.next_scrub()
        {
            let (done, checked) = sync_channel(1);
            let thread = self.shutdown.spawn("scrub".into(), move || {
                lower_priority();
                let _ = done.send(scrub.run());
                Ok(())
            })?;
            self.scrub = Some((thread, checked));
        }
        Ok(())
    }

    /// Gives up a snapshot, and waits for the running write, scrub and removals.
    pub fn finish(self) {
        self.snapshots_begun.fetch_add(1, Relaxed);
        drop(self.jobs);
        let scrub = self.scrub.map(|(thread, _)| thread);
        for thread in self.snapshot_threads.into_iter().chain(scrub).chain([self.writer]) {
            let _ = thread.join();
        }
        self.runner.sweepers().drain(..).for_each(|sweeper| drop(sweeper.join()));
    }
}

/// Linux keeps a priority for each thread. Failing to lower it harms nothing.
fn lower_priority() {
    #[cfg(target_os = "linux")]
    let _ = rustix::process::nice(10);
}

/// Runs jobs, on the log's thread or on the partition's.
struct Runner {
    shutdown: Arc<Shutdown>,
    meters: Meters,
    /// A moving average of how long writes take, in microseconds.
    write_us: AtomicU64,
    /// The threads that remove old files, about one for each snapshot.
    sweepers: Mutex<Vec<JoinHandle<()>>>,
}

impl Runner {
    fn run(&self, job: Job) -> Result<()> {
        let start = Instant::now();
        let litter = job.write()?;
        let took = start.elapsed();
        self.meters.log_write_seconds.observe(took.as_secs_f64());
        self.write_us.store((self.write_us.load(Relaxed) * 7 + took.as_micros() as u64) / 8, Relaxed);
        let Some(litter) = litter else { return Ok(()) };
        let mut sweepers = self.sweepers();
        sweepers.retain(|sweeper| !sweeper.is_finished());
        if sweepers.len() >= SWEEPERS_MAX {
            return Ok(litter.clear()?);
        }
        sweepers.push(self.shutdown.spawn("sweeper".into(), move || Ok(litter.clear()?))?);
        Ok(())
    }

    fn sweepers(&self) -> MutexGuard<'_, Vec<JoinHandle<()>>> {
        self.sweepers.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the node is stopping")]
struct Abandoned;
