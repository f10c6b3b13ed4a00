//! Counts and waits in a form that adds up, across threads and across generators.

use std::collections::{BTreeMap, BTreeSet};

use chimera_types::PartitionId;
use serde::{Deserialize, Serialize};

use super::gaps::Timeline;
use super::network::{Coverage, Traffic};
use super::periods::ByTime;
use super::waits::Waits;

/// How one group of operations ended.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Tally {
    pub committed: Waits,
    /// The committed bookings of shared pools, by whether their units came from another partition.
    #[serde(default)]
    pub pulled: Waits,
    #[serde(default)]
    pub in_place: Waits,
    pub refused: Waits,
    /// Reads that were answered.
    pub ok: Waits,
    pub attempts: u64,
    /// Refusals, by reason.
    pub reasons: BTreeMap<String, u64>,
    /// Operations with no final answer, by how their last attempt ended.
    pub missed: BTreeMap<String, u64>,
    /// Stands in for the timelines in a report file.
    pub longest_gap_ms: u32,
    #[serde(skip)]
    pub timelines: BTreeMap<PartitionId, Timeline>,
}

impl Tally {
    pub fn add(&mut self, other: &Tally) {
        self.committed.add(&other.committed);
        self.pulled.add(&other.pulled);
        self.in_place.add(&other.in_place);
        self.refused.add(&other.refused);
        self.ok.add(&other.ok);
        self.attempts += other.attempts;
        other.reasons.iter().for_each(|(reason, &count)| bump(&mut self.reasons, reason, count));
        other.missed.iter().for_each(|(cause, &count)| bump(&mut self.missed, cause, count));
        self.longest_gap_ms = self.longest_gap_ms.max(other.longest_gap_ms);
        other.timelines.iter().for_each(|(&id, timeline)| self.timelines.entry(id).or_default().add(timeline));
    }

    /// Reduces the timelines to their longest gap.
    fn close(&mut self) {
        let timelines = std::mem::take(&mut self.timelines);
        self.longest_gap_ms = timelines.values().map(Timeline::longest_gap_ms).fold(self.longest_gap_ms, u32::max);
    }
}

pub fn bump(counts: &mut BTreeMap<String, u64>, name: &str, by: u64) {
    match counts.get_mut(name) {
        Some(count) => *count += by,
        None => drop(counts.insert(name.into(), by)),
    }
}

/// A tally, and its parts by region.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Regional {
    pub all: Tally,
    pub by_region: BTreeMap<String, Tally>,
}

impl Regional {
    fn record(&mut self, region: &str, tally: &Tally) {
        self.all.add(tally);
        self.by_region.entry(region.into()).or_default().add(tally);
    }

    fn add(&mut self, other: &Regional) {
        self.all.add(&other.all);
        add_groups(&mut self.by_region, &other.by_region);
    }

    fn close(&mut self) {
        self.by_region.values_mut().chain([&mut self.all]).for_each(Tally::close);
    }
}

fn add_groups(groups: &mut BTreeMap<String, Tally>, others: &BTreeMap<String, Tally>) {
    others.iter().for_each(|(name, tally)| groups.entry(name.clone()).or_default().add(tally));
}

/// The kinds of operation that a report keeps apart.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Booking,
    LinearizableRead,
    LocalRead,
    Other,
}

/// What one generator measured of itself.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Effort {
    pub hardware: String,
    pub threads: usize,
    pub cpu_s: Option<f64>,
    /// The longest that one thread waited for a core, in all.
    pub starved_s: Option<f64>,
    /// From when an operation was due until its first attempt was sent.
    pub lag: Waits,
}

/// All that a report is computed from.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Measurements {
    pub workload: String,
    pub seed: Option<u64>,
    /// The time that is 0 in the history, and when the load began.
    pub origin_unix_ms: u64,
    pub start_unix_ms: u64,
    /// How long load was offered.
    pub seconds: f64,
    /// When the last final answer came, from the start of the load.
    pub last_answer_s: f64,
    pub bookings: Regional,
    pub linearizable_reads: Regional,
    pub local_reads: Regional,
    pub by_tag: BTreeMap<String, Tally>,
    #[serde(default)]
    pub booking_tags: BTreeSet<String>,
    #[serde(flatten)]
    pub by_time: ByTime,
    /// Answers whose certificate did not verify.
    pub unverified: u64,
    pub validator_cpu_s: BTreeMap<String, f64>,
    pub gateway_cpu_s: Option<f64>,
    pub generators: Vec<Effort>,
    pub changes: Vec<Change>,
    /// The marketplaces that the load came from.
    #[serde(default)]
    pub accounts: BTreeSet<String>,
    /// Of bookings.
    #[serde(default)]
    pub by_marketplace: BTreeMap<String, Tally>,
    /// By tag.
    #[serde(default)]
    pub coverage: BTreeMap<String, Coverage>,
    pub traffic: Option<Traffic>,
}

/// One change of validators that the `churn` workload made.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Change {
    pub at_s: f64,
    pub took_s: f64,
    pub ledger: String,
    pub what: String,
    /// The hotel's margin toward rail afterwards.
    pub margin_percent: f64,
}

impl Measurements {
    pub fn record(&mut self, class: Class, tag: &str, region: &str, tally: &Tally) {
        self.by_tag.entry(tag.into()).or_default().add(tally);
        match class {
            Class::Booking => {
                self.booking_tags.insert(tag.into());
                self.bookings.record(region, tally);
            }
            Class::LinearizableRead => self.linearizable_reads.record(region, tally),
            Class::LocalRead => self.local_reads.record(region, tally),
            Class::Other => {}
        }
    }

    /// Ends recording.
    pub fn close(&mut self) {
        [&mut self.bookings, &mut self.linearizable_reads, &mut self.local_reads].into_iter().for_each(Regional::close);
        self.by_tag.values_mut().chain(self.by_marketplace.values_mut()).for_each(Tally::close);
    }

    /// Adds a generator that ran at the same time. The gap becomes the longest that any one generator saw.
    pub fn add(&mut self, other: &Measurements) {
        self.seconds = self.seconds.max(other.seconds);
        self.last_answer_s = self.last_answer_s.max(other.last_answer_s);
        self.bookings.add(&other.bookings);
        self.linearizable_reads.add(&other.linearizable_reads);
        self.local_reads.add(&other.local_reads);
        add_groups(&mut self.by_tag, &other.by_tag);
        self.booking_tags.extend(other.booking_tags.iter().cloned());
        add_groups(&mut self.by_marketplace, &other.by_marketplace);
        other.coverage.iter().for_each(|(tag, coverage)| self.coverage.entry(tag.clone()).or_default().add(coverage));
        self.by_time.add(&other.by_time);
        self.unverified += other.unverified;
        // Generators that can see the processes all see the same ones.
        if self.validator_cpu_s.is_empty() {
            (self.validator_cpu_s, self.gateway_cpu_s) = (other.validator_cpu_s.clone(), other.gateway_cpu_s);
        }
        self.traffic = self.traffic.take().or_else(|| other.traffic.clone());
        self.generators.extend_from_slice(&other.generators);
        self.accounts.extend(other.accounts.iter().cloned());
        self.changes.extend_from_slice(&other.changes);
    }
}
