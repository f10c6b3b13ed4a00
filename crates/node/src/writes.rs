//! Runs the jobs of one log: in place if the disk is quick, which saves waking two threads, and otherwise on a pool.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use chimera_store::Job;
use parking_lot::{Condvar, Mutex};
use prometheus_client::metrics::histogram::Histogram;

use crate::pool::{Pool, Pools};

#[derive(Clone)]
pub(crate) struct Writes(Arc<Inner>);

struct Inner {
    urgent: Pool,
    chores: Pool,
    seconds: Histogram,
    /// A moving average of how long writes take, in microseconds.
    write_us: AtomicU64,
    /// Tasks on the pools that use the log's files.
    unfinished: Mutex<usize>,
    finished: Condvar,
}

struct Unfinished(Writes);

impl Drop for Unfinished {
    fn drop(&mut self) {
        let Writes(log) = &self.0;
        *log.unfinished.lock() -= 1;
        log.finished.notify_all();
    }
}

impl Writes {
    pub fn new(pools: &Pools, seconds: Histogram) -> Writes {
        let (urgent, chores) = (pools.urgent.clone(), pools.chores.clone());
        let (write_us, unfinished, finished) = Default::default();
        Writes(Arc::new(Inner { urgent, chores, seconds, write_us, unfinished, finished }))
    }

    /// Runs the job now if writes have lately taken less than the caller's `patience`, and otherwise hands it back.
    pub fn try_in_place(&self, job: Job, patience: Duration) -> Result<Option<Job>> {
        match job.is_plain() && Duration::from_micros(self.0.write_us.load(Relaxed)) < patience {
            true => self.write(job).map(|()| None),
            false => Ok(Some(job)),
        }
    }

    pub fn start(&self, job: Job, done: impl FnOnce() + Send + 'static) {
        self.hand_to(&self.0.urgent, |writes| writes.write(job).map(|()| done()));
    }

    fn write(&self, job: Job) -> Result<()> {
        let (start, Inner { seconds, write_us, .. }) = (Instant::now(), &*self.0);
        let litter = job.write()?;
        let took = start.elapsed();
        seconds.observe(took.as_secs_f64());
        write_us.store((write_us.load(Relaxed) * 7 + took.as_micros() as u64) / 8, Relaxed);
        litter.into_iter().for_each(|litter| self.chore(|| Ok(litter.clear()?)));
        Ok(())
    }

    /// Other work on the log's files, for which nobody waits.
    pub fn chore(&self, task: impl FnOnce() -> Result<()> + Send + 'static) {
        self.hand_to(&self.0.chores, |_| task());
    }

    fn hand_to(&self, pool: &Pool, task: impl FnOnce(&Writes) -> Result<()> + Send + 'static) {
        *self.0.unfinished.lock() += 1;
        let unfinished = Unfinished(self.clone());
        pool.run(move || task(&unfinished.0));
    }

    pub fn wait(&self) {
        self.0.finished.wait_while(&mut self.0.unfinished.lock(), |count| *count > 0);
    }
}
