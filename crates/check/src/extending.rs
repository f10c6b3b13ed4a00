//! An extension gives a hold just the time that it asks for, counted from the booking, if its suppliers allow that.

use crate::control::offers_taken;
use crate::expiry::block_time_ms;
use crate::json::Kind;
use crate::keys::{Extension, Place, Write, bookings_by_key};
use crate::report::{Promise, Report};
use crate::rulebook::Rulebook;

const EXTENSIONS_MAX: usize = 32;

impl Write<'_> {
    /// The least and the most that a hold's `expires_ms` can be just before this place.
    pub fn deadline_before(&self, place: Place) -> Option<[u64; 2]> {
        let known = self.extensions.iter().filter(|own| own.place < place).map(|own| own.until_ms);
        let least_ms = known.fold(self.committed()?.expires_ms?, u64::max);
        let unanswered = self.extensions.iter().filter(|own| own.place == Place::NEVER).map(|own| own.until_ms);
        Some([least_ms, unanswered.fold(least_ms, u64::max)])
    }

    pub fn may_have_deadline(&self, expires_ms: Option<u64>, place: Place) -> bool {
        self.deadline_before(place).zip(expires_ms).is_some_and(|([least, most], ms)| (least..=most).contains(&ms))
    }

    /// The least and the most time that a hold has gained in all. It can't have expired before it gained any.
    pub fn gained_ms(&self) -> [f64; 2] {
        let first_ms = self.committed().and_then(|outcome| outcome.expires_ms).unwrap_or(0);
        self.deadline_before(Place::NEVER).map_or([0.0; 2], |last| last.map(|ms| (ms - first_ms) as f64))
    }
}

/// Each extension with its hold, as numbers of writes.
fn pairs(writes: &[Write]) -> Vec<(usize, usize)> {
    let mut extensions = writes.iter().enumerate().filter(|(_, write)| write.op.op == Kind::Extend).peekable();
    let bookings = extensions.peek().map(|_| bookings_by_key(writes)).unwrap_or_default();
    extensions
        .filter_map(|(at, write)| Some((at, *bookings.get(&(write.chain, write.op.booking.as_deref()?))?)))
        .collect()
}

/// Gives each hold its [`Write::extensions`].
pub fn mark(writes: &mut [Write]) {
    for (extension, hold) in pairs(writes) {
        let Write { op, outcome, place, is_unresolved, .. } = writes[extension];
        let asked_ms = block_time_ms(&writes[hold]).zip(op.hold_ms).map(|(made_ms, hold_ms)| made_ms + hold_ms);
        let given_ms = outcome.filter(|outcome| outcome.effect() == "extended").and_then(|outcome| outcome.expires_ms);
        let until_ms = if is_unresolved { asked_ms } else { given_ms };
        writes[hold].extensions.extend(until_ms.map(|until_ms| Extension { place, until_ms }));
    }
}

pub fn check(writes: &[Write], rules: &Rulebook, report: &mut Report) {
    for (write, hold) in pairs(writes).into_iter().map(|(extension, hold)| (&writes[extension], &writes[hold])) {
        let Some((outcome, hold_ms)) = write.outcome.zip(write.op.hold_ms) else { continue };
        let sold = || hold.holds().iter().filter(|held| hold.op.sells(held));
        // For each of the hold's pools, whether it may bar the extension, or else may not.
        let is_kept_on_offer =
            hold.holds().iter().any(|held| hold.op.keep(held.leg).is_some_and(|keep| keep.offer.is_some()));
        let by_offer = |bars| {
            let of_sold = sold().map(move |held| offers_taken(hold, held).any(|offer| offer.is_some() == bars));
            of_sold.chain(is_kept_on_offer.then_some(bars))
        };
        let by_rule = |bars| {
            sold().map(move |held| {
                let mut possible = rules.between((held.ledger, held.pool), write.span());
                possible.any(|rules| rules.max_hold_ms.is_some_and(|most| hold_ms > most) == bars)
            })
        };
        let is_allowed = match (outcome.effect(), outcome.reason()) {
            ("extended", _) => hold.losses.is_some() || by_offer(false).chain(by_rule(false)).all(|allows| allows),
            (_, "offer_keys") => by_offer(true).any(|bars| bars),
            (_, "max_hold_ms") => by_rule(true).any(|bars| bars),
            (_, "too_complex") => hold.extensions.len() >= EXTENSIONS_MAX,
            _ => true,
        };
        report.require(Promise::OperatorControl, is_allowed, write.line, || {
            format!("the answer to {:?} doesn't fit the limits on the time of {:?}", write.op.key, hold.op.key)
        });

        let asked_ms = block_time_ms(hold).map(|made_ms| made_ms + hold_ms);
        let before_ms = hold.deadline_before(write.place).map(|[least_ms, _]| least_ms);
        // A held replacement gets no more than its original allows.
        let is_enough = asked_ms <= outcome.expires_ms || hold.op.original().is_some();
        let is_exact = match outcome.effect() {
            "extended" => before_ms < outcome.expires_ms && outcome.expires_ms <= asked_ms,
            "unchanged" => hold.may_have_deadline(outcome.expires_ms, write.place),
            _ => continue,
        };
        report.require(Promise::ExactExpiry, is_exact && is_enough, write.line, || {
            format!(
                "{:?} doesn't leave {:?} with {hold_ms} ms from its booking, or more if it had that",
                write.op.key, hold.op.key
            )
        });
    }
}
