//! Writes that wait while a partition's replica starts afresh.
//!
//! Other jobs get an error meanwhile, which clients repeat. These may have taken effect, so they could only be `pending`, and
//! that is no answer before their wait has ended.

use std::time::{Duration, Instant};

use chimera_types::PartitionId;
use parking_lot::Mutex;

use super::job::Job;
use crate::queries::Query;
use crate::workflows::Workflow;

#[derive(Default)]
pub struct Parked(Mutex<Vec<(PartitionId, Instant, Job)>>);

/// The time that is left to a job which can't be given an error.
fn wait_ms(job: &mut Job) -> Option<&mut u64> {
    match job {
        Job::Write(write) if write.put_off.is_some() => Some(&mut write.wait_ms),
        Job::Query(Query { task: Workflow::Arrival(_), wait_ms, .. }) => Some(wait_ms),
        _ => None,
    }
}

impl Parked {
    /// Takes those of `jobs` that must wait.
    pub fn put(&self, partition: PartitionId, jobs: &mut Vec<Job>) {
        for mut job in std::mem::take(jobs) {
            match wait_ms(&mut job).map(|left| Instant::now() + Duration::from_millis(*left)) {
                Some(until) => self.0.lock().push((partition, until, job)),
                None => jobs.push(job),
            }
        }
    }

    /// Each has the time that it has left now.
    pub fn take(&self) -> Vec<(PartitionId, Instant, Job)> {
        let mut all = std::mem::take(&mut *self.0.lock());
        for (_, until, job) in &mut all {
            let left = until.saturating_duration_since(Instant::now());
            wait_ms(job).into_iter().for_each(|ms| *ms = left.as_millis() as u64);
        }
        all
    }
}
