//! What the partitions and the disk have shown of this process's health.
//!
//! None of it is asked of a partition's thread, which may be the very thing that hangs.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::Weak;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use chimera_consensus::Repairs;
use chimera_node::roll::Attendance;
use chimera_types::{LedgerId, Members, PartitionId};
use parking_lot::Mutex;

/// An idle partition writes nothing, so the disk is tried with this file.
const PROBE_FILE: &str = ".probe";
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const WRITE_TIME_MAX: Duration = Duration::from_secs(3);
pub const SILENCE_MAX: Duration = Duration::from_secs(7);
const TWIN_LIFE: Duration = Duration::from_secs(10);

/// What a partition's roll calls have shown.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Findings {
    /// How far this process's clock is ahead of its ledger's, if that is too far either way.
    pub clock_error_ms: Option<i64>,
    pub attendance: Option<(LedgerId, Attendance)>,
    /// That ledger's leader has vouched for no quorum for seconds, and none has answered the roll call.
    pub is_out_of_reach: bool,
    /// In a shared partition: no quorum answers of any ledger that a gateway has yet to catch up with.
    pub awaits_only_the_dark: bool,
    /// It should hear from other validators, since it is no quorum alone.
    pub needs_others: bool,
    /// Validators admit none of this gateway's keys.
    pub is_unknown: bool,
}

/// What a partition's thread last said of itself.
#[derive(Clone, Copy)]
pub struct Vitals {
    pub at: Instant,
    /// It has no timer, so it says nothing more until it has work.
    pub is_dormant: bool,
    pub findings: Findings,
    /// How long the log has had writes waiting, and finished none.
    pub unwritten_for: Duration,
    /// How far the last decided block's time is ahead of this process's clock, if that is too far.
    pub time_ahead_ms: Option<u64>,
    /// By this replica's own state.
    pub account_is_refused: bool,
    pub repairs: Repairs,
    pub is_on_dropped_fork: bool,
    /// The ledgers for which its log may lack votes.
    pub lost_for: Option<Members>,
    /// Since when it has got no further, although it lacks decided blocks.
    pub stuck_since: Option<Instant>,
}

impl Vitals {
    /// How long the partition has owed newer ones.
    pub fn overdue_by(&self) -> Duration {
        if self.is_dormant { Duration::ZERO } else { self.at.elapsed() }
    }

    /// Whether it has nothing to tell. Such a partition is left out, so that a look at the others costs little.
    fn is_at_rest(&self) -> bool {
        self.is_dormant
            && !(self.findings.is_unknown || self.account_is_refused || self.is_on_dropped_fork)
            && self.unwritten_for.is_zero()
            && self.time_ahead_ms.is_none()
            && self.stuck_since.is_none()
            && self.lost_for.is_none()
            && self.repairs == Repairs::default()
    }

    #[cfg(test)]
    pub fn sound() -> Vitals {
        Vitals {
            at: Instant::now(),
            is_dormant: false,
            findings: Findings::default(),
            unwritten_for: Duration::ZERO,
            time_ahead_ms: None,
            account_is_refused: false,
            repairs: Repairs::default(),
            is_on_dropped_fork: false,
            lost_for: None,
            stuck_since: None,
        }
    }
}

pub struct Health {
    /// Tells this process from another with its key.
    pub process: u64,
    /// When the API's certificate is valid, in seconds since 1970.
    pub certificate_valid_s: Mutex<Option<std::ops::Range<i64>>>,
    probing_since: Mutex<Option<Instant>>,
    /// When another validator last answered a call, or none had to.
    answered_at: Mutex<Instant>,
    twin_at: Mutex<Option<Instant>>,
    partitions: Mutex<BTreeMap<PartitionId, Vitals>>,
}

impl Health {
    pub fn new() -> Result<Health> {
        let random = chimera_node::random()?;
        let (certificate_valid_s, probing_since, twin_at, partitions) = Default::default();
        let process = u64::from_le_bytes(std::array::from_fn(|i| random[i]));
        Ok(Health {
            process,
            certificate_valid_s,
            probing_since,
            answered_at: Instant::now().into(),
            twin_at,
            partitions,
        })
    }

    /// `None` once the partition has stopped.
    pub fn update(&self, partition: PartitionId, vitals: Option<Vitals>) {
        let mut partitions = self.partitions.lock();
        // Silence counts only from when somebody should have answered.
        if !partitions.values().any(|vitals| vitals.findings.needs_others) {
            self.note_answer();
        }
        match vitals.filter(|vitals| !vitals.is_at_rest()) {
            Some(vitals) => partitions.insert(partition, vitals),
            None => partitions.remove(&partition),
        };
    }

    /// Another validator has answered a call.
    pub fn note_answer(&self) {
        *self.answered_at.lock() = Instant::now();
    }

    pub fn note_twin(&self) {
        *self.twin_at.lock() = Some(Instant::now());
    }

    pub fn disk_is_stuck(&self) -> bool {
        let probing_since = *self.probing_since.lock();
        probing_since.is_some_and(|since| since.elapsed() > WRITE_TIME_MAX)
            || self.partitions.lock().values().any(|vitals| vitals.unwritten_for > WRITE_TIME_MAX)
    }

    /// No other validator has answered a call for seconds.
    pub fn hears_nobody(&self) -> bool {
        self.answered_at.lock().elapsed() > SILENCE_MAX
    }

    pub fn has_twin(&self) -> bool {
        self.twin_at.lock().is_some_and(|at| at.elapsed() < TWIN_LIFE)
    }

    /// Those of the partitions that are awake or have a trouble.
    pub fn vitals(&self) -> BTreeMap<PartitionId, Vitals> {
        self.partitions.lock().clone()
    }

    pub fn vitals_of(&self, partition: PartitionId) -> Option<Vitals> {
        self.partitions.lock().get(&partition).copied()
    }

    /// Those of the base chains, which watch their ledgers, and of the other partitions that somebody set up.
    pub fn listed_vitals(&self) -> BTreeMap<PartitionId, Vitals> {
        let partitions = self.partitions.lock();
        partitions.iter().take_while(|(id, _)| !id.is_opened()).map(|(&id, &vitals)| (id, vitals)).collect()
    }

    pub fn is_unknown_in(&self, partition: PartitionId) -> bool {
        self.partitions.lock().get(&partition).is_some_and(|vitals| vitals.findings.is_unknown)
    }

    /// Whether the partition doesn't accept the account's key, though it may accept an operator's.
    pub fn is_turned_away_from(&self, partition: PartitionId) -> bool {
        let partitions = self.partitions.lock();
        partitions.get(&partition).is_some_and(|vitals| vitals.findings.is_unknown || vitals.account_is_refused)
    }

    pub fn attendance(&self) -> Vec<(LedgerId, Attendance)> {
        self.listed_vitals().values().filter_map(|vitals| vitals.findings.attendance).collect()
    }
}

/// Writes to the data directory now and then, for as long as `health` lasts.
pub fn probe_disk(health: Weak<Health>, data_dir: &Path) -> Result<()> {
    let path = data_dir.join(PROBE_FILE);
    let file = File::options().create(true).truncate(false).write(true).mode(chimera_node::PRIVATE).open(&path);
    let file = file.with_context(|| format!("cannot write {}", path.display()))?;
    let note = move |since| health.upgrade().map(|health| *health.probing_since.lock() = since);
    std::thread::Builder::new().name("probe".into()).spawn(move || {
        while note(Some(Instant::now())).is_some() {
            // An error is for the log's own writes to find, and to end the process with.
            let _ = file.write_all_at(b"probe\n", 0).and_then(|()| file.sync_data());
            note(None);
            std::thread::sleep(PROBE_INTERVAL);
        }
    })?;
    Ok(())
}
