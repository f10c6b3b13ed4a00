//! What is wrong with this process, if anything. `/readyz`, the status, the metrics and the log all take it from here.
//!
//! None of it is asked of a partition's thread, which may be the very thing that hangs.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use chimera_consensus::Repairs;
use chimera_node::roll::Attendance;
use chimera_types::{LedgerId, PartitionId};
use parking_lot::Mutex;

use crate::office::Office;
use crate::status::{Trouble, TroubleKind};

/// An idle partition writes nothing, so the disk is tried with this file.
const PROBE_FILE: &str = ".probe";
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const WRITE_TIME_MAX: Duration = Duration::from_secs(3);
const TURN_GAP_MAX: Duration = Duration::from_secs(5);
const SILENCE_MAX: Duration = Duration::from_secs(7);
const TWIN_LIFE: Duration = Duration::from_secs(10);
const LOG_INTERVAL: Duration = Duration::from_millis(500);

/// What a partition's roll calls have shown.
#[derive(Clone, Copy, Default)]
pub struct Findings {
    /// How far this process's clock is ahead of its ledger's, if that is too far either way.
    pub clock_error_ms: Option<i64>,
    pub attendance: Option<(LedgerId, Attendance)>,
    /// It should hear from other validators, since it is no quorum alone.
    pub needs_others: bool,
    /// Validators admit none of this gateway's keys.
    pub is_unknown: bool,
}

/// What a partition's thread last said of itself.
#[derive(Clone, Copy)]
pub struct Vitals {
    pub at: Instant,
    pub findings: Findings,
    /// Since when the log has had writes waiting, and finished none.
    pub unwritten_since: Option<Instant>,
    /// How far the last decided block's time is ahead of this process's clock, if that is too far.
    pub time_ahead_ms: Option<u64>,
    /// By this replica's own state.
    pub account_is_refused: bool,
    pub repairs: Repairs,
    pub is_on_dropped_fork: bool,
}

pub struct Health {
    /// Tells this process from another with its key.
    pub process: u64,
    probing_since: Mutex<Option<Instant>>,
    answered_at: Mutex<Instant>,
    twin_at: Mutex<Option<Instant>>,
    partitions: Mutex<BTreeMap<PartitionId, Vitals>>,
}

impl Health {
    pub fn new() -> Result<Health> {
        let random = chimera_node::random()?;
        let (probing_since, twin_at, partitions) = Default::default();
        let process = u64::from_le_bytes(std::array::from_fn(|i| random[i]));
        Ok(Health { process, probing_since, answered_at: Instant::now().into(), twin_at, partitions })
    }

    /// `None` once the partition has stopped.
    pub fn update(&self, partition: PartitionId, vitals: Option<Vitals>) {
        let mut partitions = self.partitions.lock();
        // Silence counts only from when somebody should have answered.
        if !partitions.values().any(|vitals| vitals.findings.needs_others) {
            self.note_answer();
        }
        match vitals {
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
        let is_long = |since: Option<Instant>| since.is_some_and(|since| since.elapsed() > WRITE_TIME_MAX);
        let probing_since = *self.probing_since.lock();
        is_long(probing_since) || self.partitions.lock().values().any(|vitals| is_long(vitals.unwritten_since))
    }

    pub fn is_unknown_in(&self, partition: PartitionId) -> bool {
        self.partitions.lock().get(&partition).is_some_and(|vitals| vitals.findings.is_unknown)
    }

    pub fn attendance(&self) -> Vec<(LedgerId, Attendance)> {
        self.partitions.lock().values().filter_map(|vitals| vitals.findings.attendance).collect()
    }
}

pub fn cut_off() -> Trouble {
    let text = "this node is cut off: no other validator answers it, so it can't tell how the ledgers are";
    Trouble { kind: TroubleKind::CutOff, partition: None, text: text.into() }
}

pub fn troubles(office: &Office) -> Vec<Trouble> {
    use TroubleKind::*;
    let (health, mut troubles) = (&office.health, Vec::new());
    let partitions = health.partitions.lock().clone();
    let findings = || partitions.values().map(|vitals| &vitals.findings);
    let is_silent = health.answered_at.lock().elapsed() > SILENCE_MAX;
    let is_running = partitions.values().all(|vitals| vitals.at.elapsed() <= TURN_GAP_MAX);
    troubles.extend((is_silent && is_running && findings().any(|found| found.needs_others)).then(cut_off));
    let mut add = |kind, partition: Option<&str>, text| {
        troubles.push(Trouble { kind, partition: partition.map(Into::into), text })
    };
    if office.drain.admit().is_err() {
        add(Stopping, None, "stopping".into());
    }
    if health.disk_is_stuck() {
        add(StuckDisk, None, "this node's disk is stuck: a write has not finished for seconds".into());
    }
    if health.twin_at.lock().is_some_and(|at| at.elapsed() < TWIN_LIFE) {
        add(SharedKey, None, "another process is running with this node's key; stop one of them".into());
    }
    let clock_error_ms = findings().find_map(|found| found.clock_error_ms);
    if let Some(error_ms) = clock_error_ms {
        let (seconds, way) =
            (error_ms.unsigned_abs().div_ceil(1_000), if error_ms > 0 { "ahead of" } else { "behind" });
        add(WrongClock, None, format!("this node's clock is wrong: it is about {seconds} s {way} the validators'"));
    }
    for (&partition, vitals) in &partitions {
        let name = office.network.partition_name(partition);
        let mut add = |kind, text| add(kind, Some(name), text);
        if vitals.at.elapsed() > TURN_GAP_MAX {
            add(Stalled, format!("{name} has stood still on this node for seconds"));
        }
        if let Some(ahead_ms) = vitals.time_ahead_ms.filter(|_| clock_error_ms.is_none()) {
            add(TimeAhead, format!("the time of {name} is {} s ahead of this node's clock", ahead_ms / 1_000));
        }
        if vitals.findings.is_unknown || vitals.account_is_refused {
            add(NotAdmitted, not_admitted(office, partition));
        }
        if vitals.is_on_dropped_fork {
            let advice = "stop it, keep the data directory as evidence, and start it on an empty one";
            add(DroppedFork, format!("this node's copy of {name} has blocks that a recovery has dropped; {advice}"));
        }
        let Repairs { gaps, blocks, pieces, diverged } = vitals.repairs;
        if diverged {
            add(Damaged, format!("this node's state of {name} differs from the certified one, which it is fetching"));
        } else if gaps + blocks + pieces > 0 {
            let parts = format!("{gaps} stretches of the log, {blocks} blocks and {pieces} pieces");
            add(Damaged, format!("this node's copy of {name} is damaged: it is repairing {parts} from its peers"));
        }
    }
    troubles
}

pub fn not_admitted(office: &Office, partition: PartitionId) -> String {
    let holder = office.authority.account.as_ref().map_or("its operator".into(), |name| format!("the account {name}"));
    format!("{} does not admit this gateway's key for {holder}", office.network.partition_name(partition))
}

/// Writes to the data directory now and then, until the office is gone.
pub fn probe_disk(office: Weak<Office>, data_dir: &Path) -> Result<()> {
    let path = data_dir.join(PROBE_FILE);
    let file = File::options().create(true).truncate(false).write(true).mode(chimera_node::PRIVATE).open(&path);
    let file = file.with_context(|| format!("cannot write {}", path.display()))?;
    let note = move |since| office.upgrade().map(|office| *office.health.probing_since.lock() = since);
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

/// Logs each trouble when it begins and when it ends, and each ledger's loss of its quorum.
pub async fn log_changes(office: Arc<Office>) {
    let (mut known, mut quorate) = (Vec::<Trouble>::new(), BTreeMap::new());
    let is_in =
        |list: &[Trouble], one: &Trouble| list.iter().any(|t| (t.kind, &t.partition) == (one.kind, &one.partition));
    loop {
        tokio::time::sleep(LOG_INTERVAL).await;
        let mut found = troubles(&office);
        // These have lines of their own.
        found.retain(|trouble| !matches!(trouble.kind, TroubleKind::Stopping | TroubleKind::Damaged));
        found.iter().filter(|new| !is_in(&known, new)).for_each(|new| tracing::warn!("{}", new.text));
        known.iter().filter(|old| !is_in(&found, old)).for_each(|old| tracing::info!("no longer so: {}", old.text));
        known = found;
        if is_in(&known, &cut_off()) {
            continue;
        }
        for (id, Attendance { spare_weight, missing }) in office.health.attendance() {
            let ledger = &office.network.ledger(id).name;
            match (quorate.insert(id, spare_weight >= 0), spare_weight >= 0) {
                (None | Some(true), false) => tracing::warn!(ledger, missing, "a ledger has no quorum"),
                (Some(false), true) => tracing::info!(ledger, missing, "a ledger has its quorum again"),
                _ => {}
            }
        }
    }
}
