//! Syncs the votes of many validators' partitions, to a log for each partition or to one for each validator.
//!
//! In a shared log, whoever finds no write running writes for all who wait.

use std::path::PathBuf;
use std::sync::{Condvar, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow};
use bytes::Bytes;
use chimera_store::{Durability, Store};
use chimera_types::Disk;
use clap::Parser;
use rustix::time::{ClockId, clock_gettime};

/// What a vote syncs in each of a validator's busy partitions: two that are shared, and a base chain.
const RECORD_BYTES: [usize; 3] = [16_000, 16_000, 2_000];

#[derive(Parser)]
struct Args {
    #[arg(long, default_value_t = 45)]
    validators: usize,
    /// The mean time between one partition's synced votes
    #[arg(long, default_value_t = 16.0)]
    gap_ms: f64,
    /// How long a vote in a shared log waits for others to join it
    #[arg(long, default_value_t = 0.0)]
    linger_ms: f64,
    #[arg(long)]
    shared: bool,
    #[arg(long, default_value_t = 5)]
    seconds: u64,
    /// A folder on a real disk
    #[arg(long, default_value = ".")]
    scratch: PathBuf,
}

struct Log {
    store: Mutex<Store>,
    written: Condvar,
}

impl Log {
    /// Returns once the record is synced, and says whether this call did the sync.
    fn sync(&self, record: Bytes, linger: Duration) -> Result<bool> {
        let lock = || self.store.lock().map_err(|_| anyhow!("a thread has panicked"));
        let mut store = lock()?;
        store.append(record);
        let ticket = store.ticket();
        if !linger.is_zero() {
            drop(store);
            std::thread::sleep(linger);
            store = lock()?;
        }
        while store.completed() < ticket {
            if let Some(job) = store.take_job() {
                drop(store);
                let done = job.run();
                // Nobody is between looking at the store and waiting.
                drop(lock()?);
                self.written.notify_all();
                return Ok(done.is_ok_and(|completed| completed >= ticket));
            }
            store = self.written.wait(store).map_err(|_| anyhow!("a thread has panicked"))?;
        }
        Ok(false)
    }
}

/// One partition's waits, and how many syncs it did.
fn vote(log: &Log, bytes: usize, seed: u64, args: &Args) -> Result<(Vec<Duration>, usize)> {
    let (mut rng, start, record) = (fastrand::Rng::with_seed(seed), Instant::now(), Bytes::from(vec![1; bytes]));
    let (mut due, mut waits, mut syncs) = (start, Vec::new(), 0);
    while due < start + Duration::from_secs(args.seconds) {
        due += Duration::from_secs_f64(args.gap_ms * (0.5 + rng.f64()) / 1e3);
        std::thread::sleep(due.saturating_duration_since(Instant::now()));
        syncs += usize::from(log.sync(record.clone(), Duration::from_secs_f64(args.linger_ms / 1e3))?);
        waits.push(due.elapsed());
    }
    Ok((waits, syncs))
}

fn main() -> Result<()> {
    let args = &Args::parse();
    let folder = tempfile::tempdir_in(&args.scratch)?;
    let (partitions, sharers) =
        (args.validators * RECORD_BYTES.len(), if args.shared { RECORD_BYTES.len() } else { 1 });
    let open = |number: usize| {
        let store = Store::open(&folder.path().join(number.to_string()), Durability::Synced)?;
        Ok(Log { store: store.into(), written: Condvar::new() })
    };
    let logs = &(0..partitions / sharers).map(open).collect::<Result<Vec<_>>>()?;
    let results = std::thread::scope(|scope| {
        let bytes = |number: usize| RECORD_BYTES[number % RECORD_BYTES.len()];
        let run = |number| scope.spawn(move || vote(&logs[number / sharers], bytes(number), number as u64, args));
        let threads: Vec<_> = (0..partitions).map(run).collect();
        threads.into_iter().map(|thread| thread.join().expect("no thread panics")).collect::<Result<Vec<_>>>()
    })?;
    let cpu = Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?;
    let syncs: usize = results.iter().map(|(_, syncs)| syncs).sum();
    let mut waits: Vec<_> = results.into_iter().flat_map(|(waits, _)| waits).collect();
    waits.sort_unstable();
    let [p50, p90, p99] = [50, 90, 99].map(|percent| waits[waits.len() * percent / 100].as_secs_f64() * 1e3);
    let (share, cpu_us) = (syncs as f64 / waits.len() as f64, cpu.as_secs_f64() * 1e6 / waits.len() as f64);
    println!("wait {p50:.2}/{p90:.2}/{p99:.2} ms, {share:.2} syncs and {cpu_us:.0} us of CPU for each vote");
    Ok(())
}
