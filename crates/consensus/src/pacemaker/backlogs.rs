//! Tells a busy captain from one that starves a partition.
//!
//! A full worker makes all of its partitions late together. If each then complained, had every validator pass its entry on,
//! and elected a leader, that work would keep the worker full long after the load had gone. No measure of peers shows the
//! cause, since most of them are idle. So a process counts each anchor's late partitions, and while that anchor's captain
//! still gets blocks committed, they all wait longer before they complain or leave. A captain that feigns this gains a bounded time.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::{LedgerId, PartitionId};

use crate::durations::STUCK_AFTER;

/// A few that are late together share some other cause, such as a partner.
const LATE_PER_WAIT: usize = 3;
const WAITS_MAX: usize = 8;

#[derive(Default)]
struct Backlog {
    late: BTreeSet<PartitionId>,
    served_until: Duration,
}

#[derive(Default)]
pub(crate) struct Backlogs(BTreeMap<LedgerId, Backlog>);

impl Backlogs {
    /// `is_served` if the captain has just had one of the partition's blocks committed. Returns how many times as long
    /// as usual the partition should wait.
    pub fn note(
        &mut self,
        (anchor, id): (LedgerId, PartitionId),
        is_late: bool,
        is_served: bool,
        now: Duration,
    ) -> u32 {
        let Backlog { late, served_until } = self.0.entry(anchor).or_default();
        _ = if is_late { late.insert(id) } else { late.remove(&id) };
        *served_until = if is_served { now + STUCK_AFTER } else { *served_until };
        if now < *served_until { (late.len() / LATE_PER_WAIT).clamp(1, WAITS_MAX) as u32 } else { 1 }
    }

    pub fn forget(&mut self, id: PartitionId) {
        self.0.values_mut().for_each(|backlog| _ = backlog.late.remove(&id));
    }
}
