//! What a worker does for all of its partitions, so that none needs a timer for it: it has their files checked and closed,
//! and reports on its links.

use std::collections::VecDeque;
use std::ops::Bound::{Excluded, Unbounded};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::Result;
use chimera_net::Traffic;
use chimera_types::PartitionId;
use parking_lot::Mutex;

use super::Worker;
use crate::{Hook, random};

/// This long after a visit, a partition writes to its own files what only the journal has, and closes them.
const REST_AFTER: Duration = Duration::from_secs(5);
/// So many do that at once. More would delay the journal's syncs.
const RESTING_MAX: usize = 2;
/// The scrub checks 11 GB in two days, and a small store within a minute unless it has many neighbors.
const SCRUB_BYTES_PER_S: f64 = 65_536.0;
const SCRUB_PAUSE: Duration = Duration::from_secs(5);
const SCRUBS_PER_PAUSE_MAX: usize = 5;
const CENSUS_PERIOD: Duration = Duration::from_secs(1);

pub(super) struct Housekeeping {
    /// When each partition that has been visited is to rest.
    stirred: VecDeque<(Instant, PartitionId)>,
    resting: Arc<AtomicUsize>,
    scrubbed: PartitionId,
    /// `None` while a file is being checked.
    scrub_at: Arc<Mutex<Option<Instant>>>,
    census_at: Instant,
    counted: Traffic,
}

impl Housekeeping {
    pub fn new() -> Result<Housekeeping> {
        // Replicas have the same files, and shouldn't all read them at the same time.
        let scrub_at = Instant::now() + SCRUB_PAUSE.mul_f64(1.0 + f64::from(random()?[0]) / 256.0);
        let (stirred, resting, scrubbed, counted) = Default::default();
        Ok(Housekeeping {
            stirred,
            resting,
            scrubbed,
            scrub_at: Arc::new(Some(scrub_at).into()),
            census_at: Instant::now(),
            counted,
        })
    }

    fn next_rest(&self) -> Option<Instant> {
        self.stirred.front().filter(|_| self.resting.load(Relaxed) < RESTING_MAX).map(|(due, _)| *due)
    }
}

impl<H: Hook> Worker<H> {
    pub(super) fn housekeeping_due(&self) -> Instant {
        self.housekeeping.next_rest().into_iter().fold(self.housekeeping.census_at, Instant::min)
    }

    pub(super) fn stir(&mut self, id: PartitionId, now: Instant) {
        if self.residents.get_mut(&id).is_some_and(|resident| !std::mem::replace(&mut resident.is_stirred, true)) {
            self.housekeeping.stirred.push_back((now + REST_AFTER, id));
        }
    }

    pub(super) fn keep_up(&mut self) {
        let now = Instant::now();
        while self.housekeeping.next_rest().is_some_and(|due| due <= now) {
            self.rest_next();
        }
        if self.tools.links.endpoint.traffic().greetings > self.housekeeping.counted.greetings {
            self.count_links();
        }
        if now >= self.housekeeping.census_at {
            self.housekeeping.census_at = now + CENSUS_PERIOD;
            self.count_links();
            self.crew.review();
            self.scrub(now);
            self.launcher.retry_setbacks(now);
            self.tools.journal.iter_mut().for_each(|journal| journal.trim());
        }
    }

    fn rest_next(&mut self) {
        let next = self.housekeeping.stirred.pop_front().and_then(|(_, id)| self.residents.get_mut(&id));
        let Some(resident) = next else { return };
        resident.is_stirred = false;
        let Some(job) = resident.partition.rest() else { return };
        let (resting, bell) = (self.housekeeping.resting.clone(), resident.partition.mailbox().bell.clone());
        resting.fetch_add(1, Relaxed);
        resident.partition.writes().start(job, move || {
            resting.fetch_sub(1, Relaxed);
            bell.nudge();
        });
    }

    /// Has the next partition's next file checked, if it is time. The replica learns of any damage from its store.
    fn scrub(&mut self, now: Instant) {
        let Housekeeping { scrubbed, scrub_at, .. } = &mut self.housekeeping;
        let next = self.residents.range((Excluded(*scrubbed), Unbounded)).chain(&self.residents).next();
        let Some((&id, resident)) = next.filter(|_| scrub_at.lock().is_some_and(|due| due <= now)) else { return };
        *scrubbed = id;
        let Some(scrub) = resident.partition.next_scrub() else { return };
        let pause = SCRUB_PAUSE / self.residents.len().min(SCRUBS_PER_PAUSE_MAX) as u32;
        let (scrub_at, bell) = (scrub_at.clone(), resident.partition.mailbox().bell.clone());
        let scrubbed_bytes = self.launcher.shared.metrics.totals.scrubbed_bytes.clone();
        *scrub_at.lock() = None;
        resident.partition.writes().chore(move || {
            let bytes = scrub.run();
            scrubbed_bytes.inc_by(bytes as u64);
            *scrub_at.lock() = Some(now + pause.max(Duration::from_secs_f64(bytes as f64 / SCRUB_BYTES_PER_S)));
            bell.ring();
            Ok(())
        });
    }

    fn count_links(&mut self) {
        self.tools.links.forget_strangers();
        let (shared, endpoint) = (&self.launcher.shared, &self.tools.links.endpoint);
        shared.connected.record(self.trunk, endpoint.census(), endpoint.connection_count());
        let (new, totals) = (endpoint.traffic(), &shared.metrics.totals);
        let old = std::mem::replace(&mut self.housekeeping.counted, new);
        for (counter, more) in [
            (&totals.peer_messages_sent, new.frames_sent - old.frames_sent),
            (&totals.peer_messages_received, new.frames_received - old.frames_received),
            (&totals.peer_sent_bytes, new.bytes_sent - old.bytes_sent),
            (&totals.peer_datagram_sent_bytes, new.datagram_bytes_sent - old.datagram_bytes_sent),
            (&totals.peer_parts_rebuilt, new.repairs.rebuilt - old.repairs.rebuilt),
            (&totals.peer_packets_resent, new.repairs.resent - old.repairs.resent),
            (&totals.peer_received_bytes, new.bytes_received - old.bytes_received),
            (&totals.peer_failures, std::mem::take(&mut self.tools.links.breaks)),
        ] {
            counter.inc_by(more);
        }
    }
}
