//! Tells a replica that has fallen behind from one that only fetches a block now and then.

use std::time::{Duration, Instant};

use chimera_types::Height;

/// A busy network has replicas fetch blocks for a moment, which must not turn their clients away.
const BEHIND_MAX: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Default)]
pub(super) struct Sample {
    /// The sum of the decided heights.
    pub heights: Height,
    /// It lacks blocks of every ledger, or of one that it operates.
    pub lags: bool,
    /// It lacks blocks of a ledger that it doesn't operate.
    pub lags_on_partner: bool,
    /// It is fetching blocks, and in a joint term has been for a while.
    pub is_fetching: bool,
    /// It is a gateway's, and the partition is solo or it has yet to execute the merge.
    pub is_apart: bool,
}

#[derive(Default)]
pub(super) struct Backlog {
    /// The heights at which it began to lag or last advanced, and when.
    stuck: Option<(Height, Instant)>,
    behind_since: Option<Instant>,
}

impl Backlog {
    pub fn note(&mut self, sample: Sample, now: Instant) {
        let Sample { heights, lags, lags_on_partner, is_fetching, is_apart } = sample;
        self.stuck = lags.then(|| self.stuck.filter(|&(before, _)| before == heights).unwrap_or((heights, now)));
        // A returning partner's solo chain must not hold up a ledger's own business.
        let is_behind = lags
            && if is_apart { !lags_on_partner && (is_fetching || self.behind_since.is_some()) } else { is_fetching };
        self.behind_since = is_behind.then(|| self.behind_since.unwrap_or(now));
    }

    pub fn has_fallen_behind(&self, now: Instant) -> bool {
        self.behind_since.is_some_and(|since| now > since + BEHIND_MAX)
    }

    pub fn stuck_since(&self) -> Option<Instant> {
        self.stuck.map(|(_, since)| since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_is_stuck_only_since_it_last_advanced_or_began_to_lag() {
        let (mut backlog, start) = (Backlog::default(), Instant::now());
        let at = |second| start + Duration::from_secs(second);
        let steps = [(false, 4, None), (true, 4, Some(1)), (true, 4, Some(1)), (true, 5, Some(3)), (false, 5, None)];
        for (second, (lags, heights, since)) in (0..).zip(steps) {
            backlog.note(Sample { lags, heights, ..Sample::default() }, at(second));
            assert_eq!(backlog.stuck_since(), since.map(at));
        }
    }

    #[test]
    fn a_replica_has_fallen_behind_after_seconds_of_fetching_and_until_it_has_caught_up() {
        let (mut backlog, start) = (Backlog::default(), Instant::now());
        for (second, lags, is_behind) in [(0, true, false), (2, true, false), (5, true, true), (6, false, false)] {
            let now = start + Duration::from_secs(second);
            backlog.note(Sample { lags, is_fetching: true, ..Sample::default() }, now);
            assert_eq!(backlog.has_fallen_behind(now), is_behind, "second {second}");
        }
    }

    #[test]
    fn a_gateway_is_behind_on_its_own_solo_chain_and_not_on_a_returning_partners() {
        let (mut backlog, own) = (Backlog::default(), Sample { lags: true, is_apart: true, ..Sample::default() });
        let steps = [
            (own, false),
            (Sample { is_fetching: true, ..own }, true),
            (own, true),
            (Sample { lags: false, ..own }, false),
            (Sample { is_fetching: true, lags_on_partner: true, ..own }, false),
            (Sample { is_fetching: true, lags_on_partner: true, is_apart: false, ..own }, true),
        ];
        for (step, (sample, is_behind)) in steps.into_iter().enumerate() {
            backlog.note(sample, Instant::now());
            assert_eq!(backlog.behind_since.is_some(), is_behind, "step {step}");
        }
    }
}
