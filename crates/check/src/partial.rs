//! Cancels of some of a booking's legs.

use crate::json::{Hold, Kind};
use crate::keys::{Legs, Place, Write, bookings_by_key};
use crate::report::{Promise, Report};

impl Write<'_> {
    /// Whether `shown` is what the booking held at some place between these two, of the holds that `counts`.
    /// It was shown by `done_ms`.
    pub fn held(&self, shown: &[Hold], between: [Place; 2], done_ms: f64, counts: impl Fn(&Hold) -> bool) -> bool {
        let is_known = |hold: &&Hold| done_ms < self.moved_unseen_ms(hold.leg) || self.amendments.is_none();
        let [gone, going] = between.map(|place| self.losses.as_ref().map_or(Legs(0), |losses| losses.by(place)));
        let is_doubtful = self.losses.as_ref().is_some_and(|losses| losses.doubt_ms.is_some());
        let kept = Legs::of(shown.iter().map(|hold| hold.leg as u64));
        let fits = |place| {
            (self.holds_before(place).filter(|hold| counts(hold)).filter(is_known))
                .filter(|hold| kept.has(hold) || !(going.has(hold) || is_doubtful || self.may_have_lost(hold, done_ms)))
                .eq(shown.iter().filter(is_known))
        };
        self.versions(between).any(fits) && kept.0 & gone.0 == 0
    }
}

/// Gives each booking its losses, and marks the cancels that say nothing of whether their booking has ended.
pub fn mark(writes: &mut [Write], report: &mut Report) {
    let is_partial = |write: &Write| write.op.op == Kind::Cancel && !write.op.legs.is_empty();
    let mut cancels: Vec<_> = (0..writes.len()).filter(|&number| is_partial(&writes[number])).collect();
    // Those without an answer come first, since any of them may precede the others.
    cancels.sort_by_key(|&number| (writes[number].outcome.is_some(), writes[number].place));
    let bookings = bookings_by_key(if cancels.is_empty() { &[] } else { writes });

    for number in cancels {
        let Write { op, chain, outcome, place, is_unresolved, sent_ms, line, .. } = writes[number];
        let effect = outcome.map_or("", |outcome| outcome.effect());
        let Some(&booking) = op.booking.as_deref().and_then(|key| bookings.get(&(chain, key))) else {
            writes[number].is_partial = matches!(effect, "released" | "already_cancelled" | "changed");
            continue;
        };
        let (all, named) = (Legs::of(0..writes[booking].op.legs.len() as u64), Legs::named_by(op));
        let named = if op.is_finish { Legs(named.0 & all.0) } else { named };
        let losses = &mut writes[booking].losses;
        let left = all.0 & !losses.as_ref().map_or(0, |losses| losses.by(place).0);
        if is_unresolved {
            let losses = losses.get_or_insert_default();
            losses.doubted.0 |= named.0;
            losses.doubt_ms = Some(losses.doubt_ms.map_or(sent_ms, |earlier| earlier.min(sent_ms)));
        } else if effect == "released" {
            report.require(Promise::BookingLifecycle, named.0 & left != 0 && named.0 & !all.0 == 0, line, || {
                format!("{:?} releases legs that its booking doesn't have", op.key)
            });
            if left & !named.0 != 0 {
                losses.get_or_insert_default().known.push((place, Legs(named.0 & left), number));
                writes[number].is_partial = true;
            }
        } else if effect == "changed" {
            writes[number].is_partial = true;
        } else if effect == "already_cancelled" {
            writes[number].is_partial =
                named.0 & left == 0 || losses.as_ref().is_some_and(|own| own.doubt_ms.is_some());
        }
    }
}
