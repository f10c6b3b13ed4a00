//! Who the slowest 1% of the bookings were.

use std::collections::BTreeMap;

use serde::Serialize;

use super::tally::{Measurements, Tally};

/// Counts of the bookings that waited longer than 99% of all, or got no final answer.
#[derive(Debug, Serialize)]
pub struct Slowest {
    /// `None` if over 1% were missed. The counts are then of those alone.
    pub above_ms: Option<f64>,
    pub by_region: BTreeMap<String, u64>,
    pub by_tag: BTreeMap<String, u64>,
    /// By when they were due.
    pub by_second: Vec<u64>,
}

impl Slowest {
    pub fn of(run: &Measurements, p99_ms: Option<f64>) -> Slowest {
        let above_ms = p99_ms.unwrap_or(f64::INFINITY);
        let count = |(name, tally): (&String, &Tally)| {
            let answered = tally.committed.count_above(above_ms) + tally.refused.count_above(above_ms);
            (name.clone(), answered + tally.missed.values().sum::<u64>())
        };
        let seconds = run.by_time.by_second.iter();
        Slowest {
            above_ms: p99_ms,
            by_region: run.bookings.by_region.iter().map(count).collect(),
            by_tag: run.by_tag.iter().filter(|(tag, _)| run.booking_tags.contains(*tag)).map(count).collect(),
            by_second: seconds.map(|second| second.answered.count_above(above_ms) + second.missed).collect(),
        }
    }
}
