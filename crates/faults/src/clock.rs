//! The clock that dates a history's lines.

use std::sync::Mutex;
use std::time::{Duration, Instant, SystemTime};

/// Never goes back, since the history's order rests on it. It jumps ahead with the system's clock, as after a pause of
/// a virtual machine, since holds expire by that one.
pub struct HistoryClock {
    started: Instant,
    started_wall: SystemTime,
    jumped: Mutex<Duration>,
}

impl HistoryClock {
    pub fn start() -> Self {
        Self { started: Instant::now(), started_wall: SystemTime::now(), jumped: Mutex::default() }
    }

    pub fn now_ms(&self) -> f64 {
        // The system's clock is read first here and last at the start, so a delay between the two never counts as a jump.
        self.date(self.started_wall.elapsed().unwrap_or_default(), self.started.elapsed()).as_micros() as f64 / 1e3
    }

    fn date(&self, wall: Duration, monotonic: Duration) -> Duration {
        let mut jumped = crate::session::lock(&self.jumped);
        *jumped = wall.saturating_sub(monotonic).max(*jumped);
        monotonic + *jumped
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_jumps_ahead_with_the_systems_clock_and_never_back() {
        let clock = HistoryClock::start();
        let date = |(wall, monotonic)| clock.date(Duration::from_secs(wall), Duration::from_secs(monotonic)).as_secs();
        assert_eq!([(1, 1), (9, 2), (10, 3), (2, 4), (3, 5)].map(date), [1, 9, 10, 11, 12]);
    }
}
