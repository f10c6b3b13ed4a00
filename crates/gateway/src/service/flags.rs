//! Shows the replica's condition on the partition's route, where other threads see it without asking.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use chimera_node::must_start_afresh;

use super::backlog::{Backlog, Sample};
use crate::router::Route;
use crate::shared::Phase;
use crate::view::Context;

/// How often the flags are refreshed, besides when the replica reports a change.
const REFRESH_INTERVAL_MS: u64 = 100;
/// A write that nothing waits for begins only after half a second.
const DISK_LOOK_DELAY_MS: u64 = 800;
/// A replica that has been fetching blocks for this long is catching up, and gives no local reads.
const LAG_MAX_MS: u64 = 1_000;

#[derive(Default)]
pub(super) struct Flags {
    due_ms: u64,
    is_invalid: bool,
    /// The replica has had a tick since the last look.
    has_ticked: bool,
    behind_since_ms: Option<u64>,
    is_lagging: bool,
    is_shut_out: bool,
    lacks_overlap: bool,
    backlog: Backlog,
}

impl Flags {
    pub fn is_lagging(&self) -> bool {
        self.is_lagging
    }

    pub fn is_shut_out(&self) -> bool {
        self.is_shut_out
    }

    pub fn lacks_overlap(&self) -> bool {
        self.lacks_overlap
    }

    pub fn stuck_since(&self) -> Option<Instant> {
        self.backlog.stuck_since()
    }

    pub fn note_tick(&mut self) {
        self.has_ticked = true;
    }

    pub fn invalidate(&mut self) {
        (self.due_ms, self.is_invalid) = (0, true);
    }

    pub fn deadline_ms(&self, awaits_disk: bool) -> Option<u64> {
        self.is_invalid.then_some(0).or(awaits_disk.then_some(self.due_ms + DISK_LOOK_DELAY_MS))
    }

    /// Returns whether that was due. A gateway `is_unknown` if validators say that they accept none of its keys.
    pub fn refresh(&mut self, route: &Route, is_unknown: bool, context: &mut Context) -> bool {
        // At every turn, so that no client finds a ledger dark that has just answered it.
        route.dark.store(context.ledgers().len() == 1 && context.replica.has_dark_ledger(), Relaxed);
        // A dormant replica brings no further turn.
        let may_be_last = std::mem::take(&mut self.has_ticked) && context.replica.is_dormant();
        if context.now_ms < self.due_ms && !may_be_last {
            return false;
        }
        (self.due_ms, self.is_invalid) = (context.now_ms + REFRESH_INTERVAL_MS, false);
        let status = context.replica.status();
        route.solo.store(!status.joint, Relaxed);
        route.half_open.store(context.view().unopened_member().is_some(), Relaxed);
        // A validator asks the other ledgers for their state only when a read needs it.
        let mut own = status.ledgers.iter().filter(|ledger| ledger.standing.is_some()).peekable();
        let validating = own.peek().is_some() && own.all(|ledger| ledger.ready);
        // A gateway learns that it must start afresh just as it catches up, and would be ready until it has stopped.
        let goes_on = !must_start_afresh(context.replica);
        let now = Instant::now();
        self.backlog.note(sample(context, status.behind), now);
        for (&side, party) in &route.parties {
            let is_behind = self.backlog.has_fallen_behind(now) && side.is_none_or(|own| context.replica.lags(own));
            party.ready.store(goes_on && !is_behind && (validating || context.view().is_ready(side)), Relaxed);
        }
        route.hangs.store(false, Relaxed);
        route.closed.store(context.replica.has_left(), Relaxed);
        // The others replace a leader that has gone at the partition's next work, which spares a stop hundreds of handoffs.
        let may_just_go = context.partition.is_opened() && context.replica.is_dormant();
        if context.shared.drain.has_reached(Phase::Draining) && !may_just_go {
            context.replica.step_down();
        }
        route.leads.store((context.replica.is_leader() || context.replica.is_captain()) && !may_just_go, Relaxed);
        // While solo, the blocks that it lacks may be a dark ledger's, which must not hold up the others' reads.
        let since_ms = self.behind_since_ms.unwrap_or(context.now_ms);
        self.behind_since_ms = (status.behind && status.joint).then_some(since_ms);
        self.is_lagging = self.behind_since_ms.is_some() && context.now_ms >= since_ms + LAG_MAX_MS;
        self.lacks_overlap = context.replica.app().lacks_overlap();
        route.lagging.store(self.is_lagging, Relaxed);
        (context.is_lagging, context.lacks_overlap) = (self.is_lagging, self.lacks_overlap);
        let (view, sides) = (context.view(), context.ledgers().iter().copied().map(Some));
        let has_lost_keys = sides.clone().any(|side| view.is_ready(side))
            && !sides.chain([None]).any(|party| view.accepts_key_for(party));
        self.is_shut_out = context.shared.authority.is_gateway() && (is_unknown || has_lost_keys);
        context.is_shut_out = self.is_shut_out;
        route.shut_out.store(self.is_shut_out, Relaxed);
        publish_admissions(context);
        publish_destinations(context);
        true
    }
}

fn sample(context: &Context, is_fetching: bool) -> Sample {
    let (replica, ledgers, authority) = (&*context.replica, context.ledgers(), &context.shared.authority);
    // A faulty partner can sign a decision for a block that nobody has, so its word alone doesn't count.
    // A validator that has left is told of later handovers, but is sent no blocks.
    let lacked = ledgers.iter().filter(|&&ledger| replica.lags(ledger) && !replica.has_left());
    let partners = lacked.clone().filter(|&&ledger| authority.signers.get(&Some(ledger)).is_none()).count();
    let mut tips = ledgers.iter().filter_map(|&ledger| replica.block(&replica.decided(ledger).1));
    let is_apart = authority.is_gateway()
        && ledgers.len() > 1
        && (!replica.is_joint() || tips.any(|block| block.header.draft.links.len() < ledgers.len()));
    Sample {
        heights: ledgers.iter().map(|&ledger| replica.decided(ledger).0).sum(),
        lags: lacked.count() > partners || partners == ledgers.len(),
        lags_on_partner: partners > 0,
        is_fetching: context.is_lagging || (is_apart && is_fetching),
        is_apart,
    }
}

pub(super) fn publish_admissions(context: &Context) {
    let has_started = context.ledgers().iter().any(|&ledger| context.view().is_ready(Some(ledger)));
    let can_testify = has_started && !context.is_lagging && !context.shared.authority.is_gateway();
    context.shared.exclusions.publish(context.partition, can_testify.then(|| context.replica.app().admissions()));
}

pub(super) fn publish_destinations(context: &Context) {
    if let [ledger] = *context.ledgers()
        && context.shared.authority.signers.get(&Some(ledger)).is_some()
    {
        context.shared.destinations.publish(ledger, context.replica.app().destinations(ledger));
    }
}
