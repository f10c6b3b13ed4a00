//! Jobs on their way to a partition. Waking its thread costs more than most jobs do, so a busy service fetches them itself.

use parking_lot::Mutex;

use super::job::Job;

/// Admission keeps it far below this.
const JOBS_MAX: usize = 1 << 19;

#[derive(Default)]
pub struct Inbox(Mutex<Contents>);

#[derive(Default)]
struct Contents {
    jobs: Vec<Job>,
    /// The service will look before it seals a batch or asks for a read barrier, and soon in any case.
    watched: bool,
}

impl Inbox {
    /// Takes all of `jobs`, or none if it is full. Returns whether the service must be woken.
    pub fn put(&self, jobs: &mut Vec<Job>) -> bool {
        let urgent = jobs.iter().any(Job::is_urgent);
        let mut contents = self.0.lock();
        if contents.jobs.len() < JOBS_MAX {
            contents.jobs.append(jobs);
        }
        urgent || !contents.watched
    }

    /// Exchanges the jobs for an empty list, whose room is used again.
    pub fn take(&self, empty: &mut Vec<Job>) {
        std::mem::swap(&mut self.0.lock().jobs, empty);
    }

    /// Says whether the service is watching. Returns whether jobs have come that counted on it, and it isn't.
    pub fn watch(&self, watched: bool) -> bool {
        let mut contents = self.0.lock();
        contents.watched = watched;
        !watched && !contents.jobs.is_empty()
    }
}
