//! Compares what the leader's heartbeats announce with what the route delivers.

use std::time::Duration;

use chimera_types::Height;

use super::resender::Resender;
use crate::Lack;

/// The heights of a ballot's newest proposal and polka, or of a voter's newest 1b and the newest polka that it has seen.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Progress {
    pub block: Height,
    pub polka: Height,
}

/// What a replica has of the ballot that a heartbeat is for.
pub(crate) struct Holdings {
    /// The height up to which it needs no proposal.
    pub executed: Height,
    /// `None` unless it is asked to vote.
    pub voted: Option<Progress>,
}

/// How long the route may take longer than a heartbeat, and how long the aggregator then has for a repair.
pub(super) struct Patience {
    pub route: Duration,
    pub aggregator: Duration,
}

#[derive(Default)]
pub(super) struct Watch {
    /// What an earlier heartbeat announced, and when.
    announced: Option<(Progress, Duration)>,
    /// Since when proposals have been missing.
    lagging_since: Option<Duration>,
    /// The last polka that had to be taken from a heartbeat.
    polka_taken: Option<Height>,
}

impl Watch {
    /// Returns what the replica lacks, if anything, and whether it should take this heartbeat's polka. Proposals are to
    /// be sent again by the leader once the aggregator's time has run out.
    pub fn on_heartbeat(
        &mut self,
        newest: Progress,
        holdings: &Holdings,
        received: &Resender,
        patience: &Patience,
        now: Duration,
    ) -> (Option<Lack>, bool) {
        let (announced, announced_at) = *self.announced.get_or_insert((newest, now));
        let overdue = now >= announced_at + patience.route;
        // Once the aggregator has stopped sending polkas, each heartbeat's is taken until it resumes.
        let take_polka = holdings.voted.is_some_and(|Progress { polka, .. }| {
            polka < newest.polka && (self.polka_taken == Some(polka) || (overdue && polka < announced.polka))
        });
        self.polka_taken = if take_polka { Some(newest.polka) } else { self.polka_taken };

        let gap = received.first_gap(holdings.executed, announced.block);
        // While proposals keep coming in order, the rest are in the same queue, and a second copy would only lengthen it.
        let is_queued = received.newest().is_some_and(|(height, at)| Some(height) < gap && now < at + patience.route);
        self.lagging_since = gap.and(self.lagging_since.or((overdue && !is_queued).then_some(now)));
        if let Some((from, since)) = gap.zip(self.lagging_since) {
            let resend = now >= since + patience.aggregator;
            // What was lost for good is fetched, and then only the newest proposal is missing.
            let block = if resend { newest.block } else { announced.block };
            self.announced = Some((Progress { block, ..announced }, announced_at));
            return (Some(Lack::Proposals { from, resend }), take_polka);
        }
        let kept_up =
            holdings.voted.is_none_or(|voted| voted.block >= announced.block && voted.polka >= announced.polka);
        if gap.is_none() && (overdue || kept_up) {
            self.announced = Some((newest, now));
        }
        let owes_vote = overdue && holdings.voted.is_some_and(|voted| voted.block < announced.block);
        (take_polka.then_some(Lack::Polka).or(owes_vote.then_some(Lack::Nothing)), take_polka)
    }
}
