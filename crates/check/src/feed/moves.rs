//! The moves and withdrawals in a ledger's feed.

use foldhash::HashMap;

use super::Sequence;
use crate::json::{Chain, Kind, Movement};
use crate::keys::{Place, Write};
use crate::report::{Promise, Report};
use crate::stock::Origins;

pub fn check(sequence: &Sequence<Movement>, side: Chain, writes: &[Write], origins: &Origins, report: &mut Report) {
    let own = writes.iter().filter(|write| write.chain == side && matches!(write.op.op, Kind::Move | Kind::Withdraw));
    let by_key: HashMap<&str, &Write> =
        own.filter(|write| write.is_unresolved || write.committed().is_some()).map(|w| (&*w.op.key, w)).collect();
    let (mut positions, mut last) = (HashMap::default(), None::<Place>);
    for (position, (shown, read)) in sequence.items.iter().enumerate() {
        let is_private =
            || shown.moved.iter().any(|lot| side.ledger.is_some_and(|l| origins.is_private((l, lot.pool))));
        let has_happened = match by_key.get(&*shown.key) {
            Some(write) if write.is_unresolved => true,
            Some(write) => is_as_answered(shown, write) && last.replace(write.place) < Some(write.place),
            None => !is_private(),
        };
        let is_first = positions.insert(&*shown.key, position).is_none();
        report.require(Promise::TrueFeeds, has_happened && is_first, read.line, || {
            format!("{:?} did not move these units at this place, at height {}", shown.key, shown.height)
        });
    }
    let answered: Vec<_> = by_key.into_values().filter(|write| !write.is_unresolved).collect();
    for (read, _, end) in sequence.pages.iter().filter(|(_, page, _)| !page.more) {
        let is_due =
            |write: &Write| write.place.height <= read.height || (read.is_latest && write.done_ms < read.sent_ms);
        let is_shown = |write: &Write| positions.get(&*write.op.key).is_some_and(|position| position < end);
        let missing = answered.iter().filter(|write| is_due(write) && !is_shown(write)).map(|write| write.line).min();
        report.require(Promise::TrueFeeds, missing.is_none(), read.line, || {
            format!("the feed has no more, but lacks the move of line {}", missing.unwrap_or_default())
        });
    }
}

fn is_as_answered(shown: &Movement, write: &Write) -> bool {
    let holds = write.outcome.iter().flat_map(|outcome| &outcome.holds).map(|hold| (hold.pool, hold.set()));
    (shown.height, shown.to) == (write.place.height, write.op.to)
        && holds.eq(shown.moved.iter().map(|lot| (lot.pool, lot.units.0.clone())))
}
