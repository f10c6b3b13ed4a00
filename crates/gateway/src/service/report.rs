//! What one partition contributes to the status.

use std::time::Instant;

use chimera_types::{CLOCK_TOLERANCE_MS, Height};
use tokio::sync::oneshot;

use super::roll::Roster;
use crate::batcher::Batcher;
use crate::router::{Report, Roll, Route, Statements};
use crate::shared::Vitals;
use crate::view::Context;

const ROLL_CALL_POLL_MS: u64 = 20;
/// Further requests for a report get none.
const WAITING_MAX: usize = 1_024;

#[derive(Default)]
pub(super) struct Reporter {
    /// With whether each needs a roll call.
    waiting: Vec<(oneshot::Sender<Report>, bool)>,
    /// The last write that the log had finished, and since when others have waited behind it.
    unwritten: Option<(u64, Instant)>,
    progress: Progress,
    behind_since: Option<Instant>,
    next_poll_ms: u64,
}

/// The sum of the decided heights at which a replica began to lag, and when.
#[derive(Default)]
struct Progress(Option<(Height, Instant)>);

impl Progress {
    fn stuck_since(&mut self, lags: bool, heights: Height, now: Instant) -> Option<Instant> {
        self.0 = lags.then(|| self.0.filter(|&(before, _)| before == heights).unwrap_or((heights, now)));
        self.0.map(|(_, since)| since)
    }
}

impl Reporter {
    pub fn enqueue(&mut self, sender: oneshot::Sender<Report>, roll_call: bool) {
        if self.waiting.len() < WAITING_MAX {
            self.waiting.push((sender, roll_call));
            self.next_poll_ms = 0;
        }
    }

    pub fn deadline_ms(&self) -> Option<u64> {
        (!self.waiting.is_empty()).then_some(self.next_poll_ms)
    }

    pub fn turn(&mut self, route: &Route, batchers: &[Batcher], roster: &mut Roster, context: &mut Context) {
        if self.deadline_ms().is_none_or(|due_ms| context.now_ms < due_ms) {
            return;
        }
        self.next_poll_ms = context.now_ms + ROLL_CALL_POLL_MS;
        let roll = self.waiting.iter().any(|(_, roll_call)| *roll_call).then(|| roster.roll(context)).flatten();
        for (sender, roll_call) in self.waiting.extract_if(.., |(_, roll_call)| !*roll_call || roll.is_some()) {
            let answers = roll.as_ref().filter(|_| roll_call).cloned().unwrap_or_default();
            // The client may have left.
            let _ = sender.send(report(route, batchers, answers, context));
        }
    }

    pub fn publish_vitals(&mut self, roster: &Roster, context: &mut Context) {
        let (at, log) = (Instant::now(), context.replica.disk_mut());
        let since = self.unwritten.filter(|&(completed, _)| completed == log.completed());
        self.unwritten = (log.ticket() > log.completed()).then(|| since.unwrap_or((log.completed(), at)));
        let replica = &*context.replica;
        let tips = context.ledgers().iter().filter_map(|&ledger| replica.block(&replica.decided(ledger).1));
        let ahead_ms = tips.map(|block| block.header.draft.time_ms.saturating_sub(context.wall_ms)).max();
        // A faulty partner can sign a decision for a block that nobody has, so its word alone doesn't count.
        let (ledgers, signers) = (context.ledgers(), &context.shared.authority.signers);
        let lags = ledgers.iter().all(|&ledger| replica.lags(ledger))
            || ledgers.iter().any(|&ledger| signers.get(&Some(ledger)).is_some() && replica.lags(ledger));
        let heights = ledgers.iter().map(|&ledger| replica.decided(ledger).0).sum();
        self.behind_since = (lags && context.is_lagging).then(|| self.behind_since.unwrap_or(at));
        let vitals = Vitals {
            behind_since: self.behind_since,
            stuck_since: self.progress.stuck_since(lags, heights, at),
            at,
            findings: roster.findings,
            unwritten_since: self.unwritten.map(|(_, since)| since),
            time_ahead_ms: ahead_ms.filter(|&ahead_ms| ahead_ms > CLOCK_TOLERANCE_MS),
            account_is_refused: context.view().is_ready(None) && context.view().refuses_account(),
            repairs: replica.repairs(),
            is_on_dropped_fork: context.ledgers().iter().any(|&ledger| replica.is_on_dropped_fork(ledger)),
        };
        context.shared.health.update(context.partition, Some(vitals));
    }
}

fn report(
    route: &Route,
    batchers: &[Batcher],
    (reachable, particulars): (Roll, Statements),
    context: &Context,
) -> Report {
    let ends =
        context.ledgers().iter().flat_map(|&ledger| context.view().peers(ledger).map(move |peer| (ledger, peer)));
    let app = context.replica.app();
    let planned =
        context.ledgers().iter().flat_map(|&ledger| app.planned_peers(ledger).map(move |peer| (ledger, peer)));
    let planned = planned.filter(|(_, peer)| !context.network.partitions().contains(peer));
    let counted = |(ledger, peer)| ((ledger, peer), app.channel(ledger, peer));
    let last_of = |&ledger: &_| (ledger, app.peers(ledger).fold(context.partition, Ord::max));
    let oldest_ms = batchers.iter().filter_map(Batcher::oldest_sealed_ms).min();
    Report {
        status: context.replica.status(),
        sets: context.replica.sets().clone(),
        rules: app.committed_rules(),
        ready: route.is_ready(None),
        oldest_pending_ms: oldest_ms.map(|sealed_ms| context.now_ms.saturating_sub(sealed_ms)),
        channels: ends.map(counted).collect(),
        planned_channels: planned.map(counted).collect(),
        last_partitions: context.ledgers().iter().map(last_of).collect(),
        reachable,
        particulars,
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_replica_is_stuck_only_since_it_last_advanced_or_began_to_lag() {
        let (mut progress, start) = (Progress::default(), Instant::now());
        let at = |second| start + Duration::from_secs(second);
        let steps = [(false, 4, None), (true, 4, Some(1)), (true, 4, Some(1)), (true, 5, Some(3)), (false, 5, None)];
        for (second, (lags, heights, since)) in (0..).zip(steps) {
            assert_eq!(progress.stuck_since(lags, heights, at(second)), since.map(at));
        }
    }
}
