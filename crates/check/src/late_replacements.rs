//! Confirming a hold cancels a held replacement that would outlast the deadline of a leg that it gives up.

use foldhash::HashMap;

use crate::json::Kind;
use crate::keeping;
use crate::keys::{Write, bookings_by_key};
use crate::report::{Promise, Report};
use crate::rulebook::Rulebook;
use crate::stock::Origins;

/// Gives each held replacement its [`Write::dropped_ms`]. One that was surely cancelled so can't be confirmed.
pub fn mark(writes: &mut [Write], origins: &Origins, report: &mut Report) {
    if writes.iter().all(|write| write.op.original().is_none()) {
        return;
    }
    let (bookings, mut confirms) = (bookings_by_key(writes), HashMap::<_, Vec<&Write>>::default());
    for write in writes.iter().filter(|write| write.op.op == Kind::Confirm && write.may_count()) {
        confirms.entry((write.chain, write.op.booking.as_deref())).or_default().push(write);
    }
    let confirms_of = |hold: &Write<'_>| {
        let all = confirms.get(&(hold.chain, Some(&*hold.op.key))).into_iter().flatten().copied();
        Vec::from_iter(all.filter(|write| write.committed().is_none_or(|outcome| outcome.effect() == "confirmed")))
    };
    let (rules, mut dropped) = (&Rulebook::new(writes, origins), Vec::new());
    for (number, write) in writes.iter().enumerate() {
        let Some(&original) = write.op.original().and_then(|key| bookings.get(&(write.chain, key))) else { continue };
        let (original, given_ms) = (&writes[original], write.committed().and_then(|outcome| outcome.expires_ms));
        let mut later = confirms_of(original);
        later.retain(|confirm| confirm.is_unresolved || write.is_unresolved || write.place < confirm.place);
        let pools = Vec::from_iter(keeping::given_up(write, original).flat_map(|leg| {
            keeping::deadlines(writes, rules, original, leg).unwrap_or_else(|| vec![vec![None, Some(0)]])
        }));
        let most_ms = write.extensions.iter().map(|own| own.until_ms).fold(given_ms.unwrap_or(u64::MAX), u64::max);
        if pools.iter().flatten().flatten().any(|&until_ms| until_ms < most_ms) {
            dropped.extend(later.iter().map(|confirm| (number, confirm.sent_ms)));
        }
        let is_early =
            |until_ms: &Option<u64>| until_ms.zip(given_ms).is_some_and(|(until_ms, end_ms)| until_ms < end_ms);
        if original.losses.is_none()
            && pools.iter().any(|possible| !possible.is_empty() && possible.iter().all(is_early))
            && later.iter().any(|confirm| confirm.committed().is_some())
        {
            let is_right = confirms_of(write).iter().all(|confirm| confirm.committed().is_none());
            report.require(Promise::OperatorControl, is_right, write.line, || {
                format!(
                    "{:?} is confirmed, though {:?} was before, with an earlier deadline",
                    write.op.key, original.op.key
                )
            });
        }
    }
    for (number, sent_ms) in dropped {
        writes[number].dropped_ms = writes[number].dropped_ms.min(sent_ms);
    }
}
