//! Whether a replica that lacks decided blocks should take its process out of service.
//!
//! When a ledger returns from an outage, all gateways fetch its solo chain at once. A load balancer that dropped them for
//! that would stop the other partitions too.

use std::time::{Duration, Instant};

use chimera_types::Height;

/// By then a replica has connected to a ledger that is back, and knows what it has missed.
const AFTERMATH: Duration = Duration::from_secs(15);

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
    /// It operates several of the partition's ledgers, so each is the partner of one that it operates.
    pub operates_several: bool,
    /// The quorum of one of the partition's ledgers is out of reach.
    pub has_dark_ledger: bool,
}

impl Sample {
    fn excuses_lag(self) -> bool {
        self.is_apart && (self.lags_on_partner || !self.lags)
    }

    pub fn excuses_standstill(self) -> bool {
        self.excuses_lag() || (self.is_apart && self.operates_several)
    }
}

#[derive(Default)]
pub(super) struct Backlog {
    /// The heights at which it began to lag or last advanced, and when.
    stuck: Option<(Height, Instant)>,
    pub behind_since: Option<Instant>,
    /// The same, whatever may excuse it.
    pub trails_since: Option<Instant>,
    is_in_outage: bool,
    /// When it last saw an outage, or was still behind since one, if that was lately.
    outage_at: Option<Instant>,
}

impl Backlog {
    pub fn note(&mut self, sample: Sample, now: Instant) {
        let Sample { heights, lags, is_fetching, is_apart, .. } = sample;
        self.stuck = lags.then(|| self.stuck.filter(|&(before, _)| before == heights).unwrap_or((heights, now)));
        let go_on = |since: Option<Instant>| {
            (lags && (is_fetching || (is_apart && since.is_some()))).then(|| since.unwrap_or(now))
        };
        self.trails_since = go_on(self.trails_since);
        self.behind_since = go_on(self.behind_since).filter(|_| !sample.excuses_lag());
        // A merge can hold up the thread, so an outage lasts until the first sample without it.
        let was_in_outage = std::mem::replace(&mut self.is_in_outage, is_apart || sample.has_dark_ledger);
        if was_in_outage || self.is_in_outage || (self.follows_outage() && self.behind_since.is_some()) {
            self.outage_at = Some(now);
        }
        let lacks_only_its_own = is_apart && !sample.excuses_standstill();
        self.outage_at.take_if(|at| lacks_only_its_own || now >= *at + AFTERMATH);
    }

    pub fn follows_outage(&self) -> bool {
        self.outage_at.is_some()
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
    fn a_lag_is_put_down_to_an_outage_only_if_it_begins_soon_after_one() {
        let calm = Sample::default();
        let (apart, dark) = (Sample { is_apart: true, ..calm }, Sample { has_dark_ledger: true, ..calm });
        let lag = Sample { lags: true, is_fetching: true, ..calm };
        let follows_outage = |steps: &[(u64, Sample)]| {
            let (mut backlog, start) = (Backlog::default(), Instant::now());
            steps.iter().for_each(|&(second, sample)| backlog.note(sample, start + Duration::from_secs(second)));
            backlog.follows_outage()
        };
        assert!(!follows_outage(&[(0, calm), (1, lag)]));
        assert!(!follows_outage(&[(0, apart), (1, Sample { is_apart: true, ..lag })]));
        for outage in [apart, dark] {
            assert!(follows_outage(&[(0, outage), (30, calm), (40, calm), (41, lag), (300, lag)]));
            assert!(!follows_outage(&[(0, outage), (1, calm), (20, calm), (21, lag)]));
        }
    }

    #[test]
    fn a_merge_may_hold_up_a_gateway_that_operates_both_ledgers() {
        let both = Sample { lags: true, is_apart: true, operates_several: true, ..Sample::default() };
        let samples = [both, Sample { is_apart: false, ..both }, Sample { operates_several: false, ..both }];
        assert_eq!(samples.map(Sample::excuses_standstill), [true, false, false]);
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
            assert_eq!(backlog.trails_since.is_some(), is_behind || sample.is_fetching, "step {step}");
        }
    }
}
