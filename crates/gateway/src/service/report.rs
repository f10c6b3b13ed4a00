//! What one partition contributes to the status.

use std::time::{Duration, Instant};

use chimera_types::{CLOCK_TOLERANCE_MS, LedgerId, Members, PartitionId};
use tokio::sync::oneshot;

use super::roll::{Roster, is_unwatched};
use crate::batcher::Batcher;
use crate::router::{Report, Roll, Route, Statements};
use crate::shared::{Known, Vitals};
use crate::view::Context;

const ROLL_CALL_POLL_MS: u64 = 20;
/// Further requests for a report get none.
const WAITING_MAX: usize = 1_024;
/// A thread that is busy for longer neither starts writes nor sees them finish, which isn't the disk's fault.
const LOOK_GAP_MAX: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Reporter {
    /// With whether each needs a roll call.
    waiting: Vec<(oneshot::Sender<Report>, bool)>,
    unwritten: Option<Unwritten>,
    next_poll_ms: u64,
}

/// Writes that wait behind the last that the log has `completed`.
#[derive(Clone, Copy)]
struct Unwritten {
    completed: u64,
    waited: Duration,
    seen_at: Instant,
}

impl Unwritten {
    fn after(before: Option<Unwritten>, completed: u64, seen_at: Instant) -> Unwritten {
        let before = before.filter(|before| before.completed == completed);
        let waited = before.map(|before| before.waited + (seen_at - before.seen_at).min(LOOK_GAP_MAX));
        Unwritten { completed, waited: waited.unwrap_or_default(), seen_at }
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
        // A finished roll call is used at once, before the validators can change again.
        let is_calling = roster.is_calling();
        if self.deadline_ms().is_none_or(|due_ms| is_calling && context.now_ms < due_ms) {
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

    pub fn awaits_disk(&self) -> bool {
        self.unwritten.is_some()
    }

    pub fn publish_vitals(&mut self, roster: &Roster, stuck_since: Option<Instant>, context: &mut Context) {
        let (at, log) = (Instant::now(), context.replica.disk_mut());
        self.unwritten =
            (log.ticket() > log.completed()).then(|| Unwritten::after(self.unwritten, log.completed(), at));
        let replica = &*context.replica;
        let tips = context.ledgers().iter().filter_map(|&ledger| replica.block(&replica.decided(ledger).1));
        let ahead_ms = tips.map(|block| block.header.draft.time_ms.saturating_sub(context.wall_ms)).max();
        let is_lost = |&ledger: &LedgerId| !context.shared.authority.is_gateway() && replica.would_be_lost(ledger);
        let vitals = Vitals {
            lost_for: Members::new(&Vec::from_iter(context.ledgers().iter().copied().filter(is_lost))),
            stuck_since,
            at,
            is_dormant: is_unwatched(context),
            findings: roster.findings,
            unwritten_for: self.unwritten.map_or(Duration::ZERO, |unwritten| unwritten.waited),
            time_ahead_ms: ahead_ms.filter(|&ahead_ms| ahead_ms > CLOCK_TOLERANCE_MS),
            account_is_refused: context.view().is_ready(None) && context.view().refuses_account(),
            repairs: replica.repairs(),
            is_on_dropped_fork: context.ledgers().iter().any(|&ledger| replica.is_on_dropped_fork(ledger)),
        };
        context.shared.health.update(context.partition, Some(vitals));
    }
}

fn disallowed(context: &Context) -> Vec<LedgerId> {
    let [own] = *context.ledgers() else { return Vec::new() };
    let pairs =
        context.network.ledger_ids().filter_map(|other| PartitionId::opened(&[own.min(other), own.max(other)], 0));
    pairs.filter_map(|pair| context.replica.app().disallowed(pair)).collect()
}

fn named_sides(context: &Context) -> Vec<PartitionId> {
    let [ledger] = *context.ledgers() else { return Vec::new() };
    let app = context.replica.app();
    let is_stocked =
        |side: PartitionId| side.is_opened() && app.has_stocked(side) && app.agrees_on(side, context.network);
    let is_named = |&side: &_| context.shared.sides.has(ledger, Known::Side, side) || is_stocked(side);
    context.view().peers(ledger).filter(is_named).collect()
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
    let planned = planned.filter(|(_, peer)| !(context.network.knows(*peer) || peer.is_alias()));
    let counted = |(ledger, peer)| ((ledger, peer), app.channel(ledger, peer));
    let last_of = |&ledger: &_| {
        (ledger, app.peers(ledger).chain([context.partition]).filter(|id| !id.is_opened()).max().unwrap_or_default())
    };
    let oldest_ms = batchers.iter().filter_map(Batcher::oldest_sealed_ms).min();
    Report {
        status: context.replica.status(),
        sets: context.replica.sets().clone(),
        rules: app.committed_rules(),
        ready: route.is_ready(None),
        has_dark_member: context.partition.is_opened()
            && context.view().unopened_member().is_none()
            && context.replica.has_dark_ledger(),
        oldest_pending_ms: oldest_ms.map(|sealed_ms| context.now_ms.saturating_sub(sealed_ms)),
        channels: ends.map(counted).collect(),
        planned_channels: planned.map(counted).collect(),
        last_partitions: context.ledgers().iter().map(last_of).collect(),
        side_count: (route.is_ready(None) && !context.is_shut_out).then(|| context.view().side_count()),
        sides: named_sides(context),
        disallowed: disallowed(context),
        reachable,
        particulars,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_turn_of_the_thread_is_not_held_against_the_disk() {
        let (mut unwritten, start) = (None, Instant::now());
        for (second, completed, waited) in [(0, 7, 0), (20, 7, 1), (21, 7, 2), (22, 7, 3), (23, 8, 0)] {
            let next = Unwritten::after(unwritten, completed, start + Duration::from_secs(second));
            assert_eq!(unwritten.insert(next).waited.as_secs(), waited);
        }
    }
}
