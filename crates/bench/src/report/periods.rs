//! The bookings' waits, by the time at which they were due.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::waits::Waits;

/// Each second takes about 20 KB in each lane.
pub const SECONDS_KEPT_MAX: usize = 1_200;

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct Period {
    pub answered: Waits,
    pub missed: u64,
}

impl Period {
    fn nth(periods: &mut Vec<Period>, index: usize, waits: fn() -> Waits) -> &mut Period {
        if periods.len() <= index {
            periods.resize_with(index + 1, || Period { answered: waits(), missed: 0 });
        }
        &mut periods[index]
    }

    fn record(&mut self, wait: Option<Duration>) {
        match wait {
            Some(wait) => self.answered.record(wait),
            None => self.missed += 1,
        }
    }

    fn add(&mut self, other: &Period) {
        self.answered.add(&other.answered);
        self.missed += other.missed;
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct ByTime {
    pub by_minute: Vec<Period>,
    #[serde(default)]
    pub by_second: Vec<Period>,
}

impl ByTime {
    /// `None` is a miss.
    pub fn record(&mut self, due: Duration, wait: Option<Duration>) {
        let second = due.as_secs() as usize;
        Period::nth(&mut self.by_minute, second / 60, Waits::default).record(wait);
        if second < SECONDS_KEPT_MAX {
            Period::nth(&mut self.by_second, second, Waits::coarse).record(wait);
        }
    }

    pub fn add(&mut self, other: &ByTime) {
        for (index, minute) in other.by_minute.iter().enumerate() {
            Period::nth(&mut self.by_minute, index, Waits::default).add(minute);
        }
        for (index, second) in other.by_second.iter().enumerate() {
            Period::nth(&mut self.by_second, index, Waits::coarse).add(second);
        }
    }

    /// All that was due from that second on, which is below [`SECONDS_KEPT_MAX`].
    pub fn since(&self, second: usize) -> Period {
        let mut total = Period::default();
        let later_minutes = self.by_minute.iter().skip(SECONDS_KEPT_MAX / 60);
        self.by_second.iter().skip(second).chain(later_minutes).for_each(|period| total.add(period));
        total
    }
}
