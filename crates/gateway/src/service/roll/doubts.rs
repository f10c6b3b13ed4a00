//! When a process calls the roll unasked.

use super::attendant::WATCH_INTERVAL_MS;

/// A doubt about the quorum must outlast a change of leader, which is no time for everyone to dial everyone.
const DOUBT_MIN_MS: u64 = 3 * WATCH_INTERVAL_MS;
pub(super) const DOUBTFUL_ROLL_GAP_MS: u64 = 10_000;

#[derive(Default)]
pub(super) struct Doubts {
    /// Since when the leader hasn't reported a quorum.
    pub quorum_ms: Option<u64>,
    pub clock: bool,
}

impl Doubts {
    pub fn doubts_quorum(&self, now_ms: u64) -> bool {
        self.quorum_ms.is_some_and(|ms| now_ms >= ms + DOUBT_MIN_MS)
    }

    /// The first roll call of a doubt about the quorum raises the alarm, so only the others wait for `slowed_gap_ms`.
    pub fn is_roll_due(&self, now_ms: u64, last_roll_ms: Option<u64>, slowed_gap_ms: u64) -> bool {
        let has_rested = |last_ms| {
            let is_first = self.doubts_quorum(now_ms) && !self.doubts_quorum(last_ms);
            now_ms >= last_ms + if is_first { DOUBTFUL_ROLL_GAP_MS } else { slowed_gap_ms }
        };
        (self.clock || self.doubts_quorum(now_ms)) && last_roll_ms.is_none_or(has_rested)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds, from 100 to 300, in which a process with the greatest slowdown calls the roll.
    fn rolls(doubts: &Doubts, mut last_ms: Option<u64>) -> Vec<u64> {
        let mut seconds = Vec::new();
        for second in 100..300 {
            if doubts.is_roll_due(1_000 * second, last_ms, 16 * DOUBTFUL_ROLL_GAP_MS) {
                last_ms = Some(1_000 * second);
                seconds.push(second);
            }
        }
        seconds
    }

    #[test]
    fn a_slowdown_puts_off_only_the_repeats_of_a_roll_call_for_a_lost_quorum() {
        let doubts = Doubts { quorum_ms: Some(100_000), clock: false };
        assert_eq!(rolls(&doubts, None), [106, 266]);
        assert_eq!(rolls(&doubts, Some(90_000)), [106, 266]);
        assert_eq!(rolls(&doubts, Some(99_000)), [109, 269]);
    }

    #[test]
    fn a_doubt_about_the_clock_waits_for_the_slowdown_and_no_doubt_calls_no_roll() {
        assert_eq!(rolls(&Doubts { quorum_ms: None, clock: true }, Some(90_000)), [250]);
        assert!(rolls(&Doubts::default(), None).is_empty());
    }
}
