//! The common worker's *crew*: threads that help it while many partitions have work at once, as when a convoy comes.
//!
//! The worker takes its share, and goes on only when all is done. So nothing else of it needs a lock.
//! Without idle cores it would only wait for a helper that waits for one, so it then works alone.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use chimera_consensus::convoy::Convoys;
use chimera_types::PartitionId;
use parking_lot::Mutex;
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use super::{Links, Tools};
use crate::journals::SharedLog;
use crate::rate_limiter::RateLimiter;

/// With the worker itself.
const HANDS_MAX: usize = 4;
/// Waking a thread costs about as much as a fifth of one partition's step.
const STEPS_PER_HAND_MIN: usize = 4;

/// A worker's [`Tools`], as the partitions that are being visited share them.
pub(crate) struct Kit<'a> {
    pub links: Mutex<&'a mut Links>,
    pub rate_limiter: &'a RateLimiter,
    pub journal: Option<Mutex<&'a mut SharedLog>>,
    pub convoys: Option<Mutex<&'a mut Convoys>>,
}

impl Kit<'_> {
    /// While another partition has the links, that or the worker flushes them soon.
    pub fn flush(&self) {
        self.links.try_lock().into_iter().for_each(|mut links| links.flush());
    }
}

impl Tools {
    pub(super) fn kit(&mut self) -> Kit<'_> {
        let Tools { links, rate_limiter, journal, convoys } = self;
        let (journal, convoys) = (journal.as_mut().map(Mutex::new), convoys.as_mut().map(Mutex::new));
        Kit { links: Mutex::new(links), rate_limiter, journal, convoys }
    }
}

/// By default it has no threads.
#[derive(Default)]
pub(super) struct Crew {
    pool: Option<ThreadPool>,
    /// For how long the worker had run and waited for a core at the last review, in ns.
    times: [u64; 2],
    lacks_cores: bool,
}

/// Only Linux has these.
fn thread_times() -> Option<[u64; 2]> {
    let stat = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
    let mut fields = stat.split(' ').map(str::parse);
    Some([fields.next()?.ok()?, fields.next()?.ok()?])
}

impl Crew {
    /// Call it on the worker's thread.
    pub fn hire() -> Result<Crew> {
        let hands = std::thread::available_parallelism().map_or(1, usize::from).min(HANDS_MAX);
        let pool = ThreadPoolBuilder::new().num_threads(hands).use_current_thread().thread_name(|_| "crew".into());
        Ok(Crew { pool: Some(pool.build().context("cannot start a thread")?), ..Crew::default() })
    }

    /// Call it now and then, on the worker's thread.
    pub fn review(&mut self) {
        if let Some([ran, waited]) = self.pool.as_ref().and_then(|_| thread_times()) {
            let [ran_before, waited_before] = std::mem::replace(&mut self.times, [ran, waited]);
            self.lacks_cores = 2 * (waited - waited_before) > ran - ran_before;
        }
    }

    fn pool_for(&self, steps: usize) -> Option<&ThreadPool> {
        self.pool.as_ref().filter(|_| !self.lacks_cores && steps >= 2 * STEPS_PER_HAND_MIN)
    }

    /// Runs `work` once on each of as many threads as so many steps are worth.
    pub fn share<T: Send>(&self, steps: usize, work: impl Fn() -> T + Sync) -> Vec<T> {
        let Some(pool) = self.pool_for(steps) else { return vec![work()] };
        let hands = 0..pool.current_num_threads().min(steps / STEPS_PER_HAND_MIN);
        pool.install(|| hands.into_par_iter().with_max_len(1).map(|_| work()).collect())
    }

    /// Takes a step in each of these partitions. One that isn't there gives `None`.
    pub fn each<R: Send, I: Send, T: Send>(
        &self,
        residents: &mut BTreeMap<PartitionId, R>,
        inputs: Vec<(PartitionId, I)>,
        step: impl Fn(&mut R, I) -> T + Sync,
    ) -> Vec<Option<T>> {
        if self.pool_for(inputs.len()).is_none() {
            return inputs.into_iter().map(|(id, input)| Some(step(residents.get_mut(&id)?, input))).collect();
        }
        let mut jobs = Vec::from_iter(inputs.into_iter().map(|(id, it)| (residents.remove_entry(&id), Some(it), None)));
        let (count, open) = (jobs.len(), Mutex::new(jobs.iter_mut()));
        let next = || open.lock().next();
        self.share(count, || {
            while let Some((resident, input, result)) = next() {
                *result = resident.as_mut().zip(input.take()).map(|((_, resident), input)| step(resident, input));
            }
        });
        let put_back = |(resident, _, result): (Option<_>, _, _)| {
            residents.extend(resident);
            result
        };
        jobs.into_iter().map(put_back).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn several_threads_take_the_steps_and_each_result_keeps_its_place() {
        let (crew, ids) = (Crew::hire().unwrap(), (0..20).map(PartitionId::listed));
        let mut residents = BTreeMap::from_iter(ids.clone().zip(0..19));
        // The first two steps can end only together.
        let together = Barrier::new(crew.pool.as_ref().unwrap().current_num_threads().min(2));
        let results = crew.each(&mut residents, ids.zip(100..).collect(), |own, input| {
            (*own < 2).then(|| together.wait());
            std::mem::replace(own, input)
        });
        assert_eq!(results, Vec::from_iter((0..19).map(Some).chain([None])));
        assert!(residents.into_values().eq(100..119));
    }
}
