//! Which calls may share a request, and how far apart requests start, so that those which wait tie up few connections.

use std::time::Duration;

use chimera_ops::{Operation, Request};

use crate::retry::attempt_time_max;

/// Requests start this far apart, times the square of those that are open. So a lone call waits for nothing, answers
/// that take 300 ms cost a call 2 ms on average, and answers that take `SHORT_WAIT_S` tie up under 500 connections.
const SPACING: Duration = Duration::from_nanos(500);
const SHORT_WAIT_S: u64 = 16;

/// Calls share a request only within a lane. A proxy that buffers a response holds every answer until the last, so
/// calls that are meant to wait keep apart from the others.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Lane {
    pub gateway: usize,
    /// How many short waits its calls may take, rounded up to a power of two.
    slowness: u32,
    /// The partition and ledger of a followed feed.
    feed: Option<(String, Option<String>)>,
}

impl Lane {
    pub fn new(gateway: usize, wait: Duration) -> Lane {
        Lane { gateway, slowness: wait.as_secs().div_ceil(SHORT_WAIT_S).next_power_of_two() as u32, feed: None }
    }

    pub fn of(gateway: usize, request: &Request) -> Lane {
        let feed = match &request.op {
            Operation::Feed(feed) if feed.follow => Some((feed.partition.clone(), feed.ledger.clone())),
            _ => None,
        };
        Lane { feed, ..Lane::new(gateway, attempt_time_max(request)) }
    }

    /// The time from its last request to the next. Lanes that are equally busy together go as fast as one alone would.
    pub fn spacing(&self, open: u32, open_in_each_lane: impl Iterator<Item = u32>) -> Duration {
        let load: u32 = open_in_each_lane.map(|other| other.min(open)).sum();
        (SPACING * self.slowness).mul_f64(f64::from(load).powi(3) / f64::from(open.max(1)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The most requests that are open in all, and the longest gap within a lane, if each always has calls.
    fn run(lanes: usize, answer_time: Duration) -> (usize, Duration) {
        let (mut open, mut now, mut most, mut longest) = (Vec::new(), Duration::ZERO, 0, Duration::ZERO);
        for _ in 0..5_000 {
            open.retain(|&began| now < began + answer_time);
            open.push(now);
            let count = open.len() as u32;
            let gap = Lane::new(0, answer_time).spacing(count, std::iter::repeat_n(count, lanes));
            (most, longest, now) = (most.max(lanes * open.len()), longest.max(gap), now + gap);
        }
        (most, longest)
    }

    #[test]
    fn waiting_calls_leave_a_process_half_of_its_usual_files() {
        for (lanes, seconds) in [(1, 12), (5, 12), (20, 12), (1, 600), (5, 600)] {
            let open = run(lanes, Duration::from_secs(seconds)).0;
            assert!(open < 512, "{open} connections for {lanes} lanes that take {seconds} s");
        }
    }

    #[test]
    fn prompt_calls_hardly_wait_even_beside_a_silent_gateway() {
        assert!(run(1, Duration::from_millis(300)).1 < Duration::from_millis(8));
        assert!(Lane::new(0, Duration::from_secs(12)).spacing(10, [10, 400].into_iter()) < Duration::from_millis(1));
    }
}
