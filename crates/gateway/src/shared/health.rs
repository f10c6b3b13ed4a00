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
use chimera_types::{LedgerId, PartitionId};
use parking_lot::Mutex;

/// An idle partition writes nothing, so the disk is tried with this file.
const PROBE_FILE: &str = ".probe";
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const WRITE_TIME_MAX: Duration = Duration::from_secs(3);
pub const SILENCE_MAX: Duration = Duration::from_secs(7);
/// A busy network has replicas fetch blocks for a moment, which must not take them all out of service.
const BEHIND_MAX: Duration = Duration::from_secs(3);
/// Validators are called every 2 s, so a process without an answer for this long is cut off or paused.
const ABSENCE_MIN: Duration = Duration::from_secs(3);
/// By then a process that is back has all its connections, and knows what it has missed.
const RETURN_MAX: Duration = Duration::from_secs(15);
/// No merge explains a longer standstill.
const MERGE_MAX: Duration = Duration::from_secs(60);
/// A gateway that is behind asks its fellows every second.
const RELIEF_LIFE: Duration = Duration::from_secs(4);
const TWIN_LIFE: Duration = Duration::from_secs(10);

/// What a partition's roll calls have shown.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Findings {
    /// How far this process's clock is ahead of its ledger's, if that is too far either way.
    pub clock_error_ms: Option<i64>,
    pub attendance: Option<(LedgerId, Attendance)>,
    /// That ledger's leader has vouched for no quorum for seconds, and none has answered the roll call.
    pub is_out_of_reach: bool,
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
    /// Since when it has got no further, although it lacks decided blocks.
    pub stuck_since: Option<Instant>,
    /// Since when it has been catching up with those.
    pub behind_since: Option<Instant>,
    /// The same, counting a returning partner's solo chain too.
    pub trails_since: Option<Instant>,
    /// An outage of one of its ledgers may be what holds it up. Every gateway then has the same backlog at the same time.
    pub is_excused: bool,
    /// Any lag goes back to such an outage.
    pub follows_outage: bool,
}

impl Vitals {
    /// How long the partition has owed newer ones.
    pub fn overdue_by(&self) -> Duration {
        if self.is_dormant { Duration::ZERO } else { self.at.elapsed() }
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
            stuck_since: None,
            behind_since: None,
            trails_since: None,
            is_excused: false,
            follows_outage: false,
        }
    }
}

/// Tells a lag that this process has brought on by being away from one that all who follow the partition may share.
struct Contact {
    answered_at: Instant,
    /// When it last started, came back, or was still behind since then.
    returning_at: Instant,
    has_been_away: bool,
}

impl Contact {
    fn since(start: Instant) -> Contact {
        Contact { answered_at: start, returning_at: start, has_been_away: false }
    }

    fn is_returning(&self, now: Instant) -> bool {
        now > self.answered_at + ABSENCE_MIN || now < self.returning_at + RETURN_MAX
    }

    fn is_back_from_absence(&self, now: Instant) -> bool {
        now > self.answered_at + ABSENCE_MIN || (self.has_been_away && self.is_returning(now))
    }

    fn note_answer(&mut self, now: Instant) {
        if now > std::mem::replace(&mut self.answered_at, now) + ABSENCE_MIN {
            self.note_absence(now);
        }
    }

    fn note_absence(&mut self, now: Instant) {
        (self.returning_at, self.has_been_away) = (now, true);
    }

    fn note_lag(&mut self, now: Instant) {
        if self.is_returning(now) {
            self.returning_at = now;
        }
    }
}

/// How another gateway with the same keys fares, in this one's region or elsewhere.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fellow {
    ReadyNearby,
    ReadyElsewhere,
    BehindNearby,
}

pub struct Health {
    /// Tells this process from another with its key.
    pub process: u64,
    probing_since: Mutex<Option<Instant>>,
    contact: Mutex<Contact>,
    twin_at: Mutex<Option<Instant>>,
    /// When each was last heard of.
    fellows: Mutex<BTreeMap<Fellow, Instant>>,
    partitions: Mutex<BTreeMap<PartitionId, Vitals>>,
}

impl Health {
    pub fn new() -> Result<Health> {
        let random = chimera_node::random()?;
        let (probing_since, twin_at, fellows, partitions) = Default::default();
        let process = u64::from_le_bytes(std::array::from_fn(|i| random[i]));
        Ok(Health {
            process,
            probing_since,
            contact: Contact::since(Instant::now()).into(),
            twin_at,
            fellows,
            partitions,
        })
    }

    /// `None` once the partition has stopped.
    pub fn update(&self, partition: PartitionId, vitals: Option<Vitals>) {
        let mut partitions = self.partitions.lock();
        // Silence counts only from when somebody should have answered.
        if !partitions.values().any(|vitals| vitals.findings.needs_others) {
            *self.contact.lock() = Contact::since(Instant::now());
        }
        if vitals.is_some_and(|vitals| vitals.behind_since.is_some()) {
            self.contact.lock().note_lag(Instant::now());
        }
        match vitals {
            Some(vitals) => partitions.insert(partition, vitals),
            None => partitions.remove(&partition),
        };
        // Validators that are cut off together with this process still answer it.
        let mut watched = partitions.values().filter(|vitals| vitals.findings.attendance.is_some()).peekable();
        if watched.peek().is_some() && watched.all(|vitals| vitals.findings.is_out_of_reach) {
            self.contact.lock().note_absence(Instant::now());
        }
    }

    /// Another validator has answered a call.
    pub fn note_answer(&self) {
        self.contact.lock().note_answer(Instant::now());
    }

    /// Whether any lag goes back to this process's start, or to a time when it was cut off or paused.
    pub fn is_returning(&self) -> bool {
        self.contact.lock().is_returning(Instant::now())
    }

    /// The same, but for its start.
    pub fn is_back_from_absence(&self) -> bool {
        self.contact.lock().is_back_from_absence(Instant::now())
    }

    pub fn is_out_of_reach(&self, base_chain: PartitionId) -> bool {
        self.partitions.lock().get(&base_chain).is_some_and(|vitals| vitals.findings.is_out_of_reach)
    }

    #[cfg(test)]
    pub fn forget_start(&self) {
        *self.contact.lock() = Contact { answered_at: Instant::now(), ..Contact::since(Instant::now() - RETURN_MAX) };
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
        self.contact.lock().answered_at.elapsed() > SILENCE_MAX
    }

    pub fn has_twin(&self) -> bool {
        self.twin_at.lock().is_some_and(|at| at.elapsed() < TWIN_LIFE)
    }

    pub fn partition_count(&self) -> usize {
        self.partitions.lock().len()
    }

    pub fn vitals(&self) -> BTreeMap<PartitionId, Vitals> {
        self.partitions.lock().clone()
    }

    pub fn has_fallen_behind_in(&self, partition: PartitionId) -> bool {
        let since = self.partitions.lock().get(&partition).and_then(|vitals| vitals.behind_since);
        since.is_some_and(|since| since.elapsed() > BEHIND_MAX)
    }

    pub fn trails_in(&self, partition: PartitionId) -> bool {
        let since = self.partitions.lock().get(&partition).and_then(|vitals| vitals.trails_since);
        since.is_some_and(|since| since.elapsed() > BEHIND_MAX)
    }

    pub fn note_fellow(&self, fellow: Fellow) {
        self.fellows.lock().insert(fellow, Instant::now());
    }

    pub fn forget_relief(&self) {
        self.fellows.lock().retain(|&fellow, _| fellow == Fellow::BehindNearby);
    }

    /// Another gateway has just said that it can serve in this one's place, so no outage excuses this one. A region's gateways
    /// may have a load balancer of their own, so they don't all give way to another region.
    pub fn is_relieved(&self) -> bool {
        let fellows = self.fellows.lock();
        let has = |fellow| fellows.get(&fellow).is_some_and(|at| at.elapsed() < RELIEF_LIFE);
        has(Fellow::ReadyNearby) || (has(Fellow::ReadyElsewhere) && !has(Fellow::BehindNearby))
    }

    pub fn follows_outage_in(&self, partition: PartitionId) -> bool {
        self.partitions.lock().get(&partition).is_some_and(|vitals| vitals.follows_outage)
    }

    pub fn is_excused_in(&self, partition: PartitionId) -> bool {
        let standstill = |vitals: &Vitals| vitals.stuck_since.unwrap_or(vitals.at).elapsed();
        self.partitions.lock().get(&partition).is_some_and(|vitals| vitals.is_excused && standstill(vitals) < MERGE_MAX)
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
        self.partitions.lock().values().filter_map(|vitals| vitals.findings.attendance).collect()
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

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    /// Whether a lag in these seconds is still put down to an absence when it ends.
    fn is_own_lag(silence: Range<u64>, lag: Range<u64>) -> bool {
        let start = Instant::now();
        let (mut contact, at) = (Contact::since(start), |second| start + Duration::from_secs(second));
        for second in (0..lag.end).step_by(2).filter(|second| !silence.contains(second)) {
            contact.note_answer(at(second));
            if lag.contains(&second) {
                contact.note_lag(at(second));
            }
        }
        contact.is_returning(at(lag.end))
    }

    #[test]
    fn a_lag_is_the_processs_own_only_if_it_follows_a_start_or_a_silence() {
        assert!(is_own_lag(0..0, 4..300));
        assert!(is_own_lag(100..104, 110..300));
        assert!(is_own_lag(200..204, 110..300));
        assert!(!is_own_lag(0..0, 110..300));
        assert!(!is_own_lag(40..80, 110..300));
    }
}
