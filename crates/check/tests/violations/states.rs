//! Answers that are wrong in their very words, or that sell what was never stocked.

use super::*;

#[test]
fn a_stocked_pool_has_no_other_units() {
    let all = book("a", 1, &[0, 1, 2, 3], &[0]);
    breaks(Promise::UnitsConserved, &[all.clone(), book("b", 2, &[4], &[1])]);
    breaks(Promise::UnitsConserved, &[all.clone(), read(2, json!([7, 8]), json!([0, 1, 2, 3]))]);
    breaks(Promise::UnitsConserved, &[all, read(2, json!(500), json!(4))]);
}

#[test]
fn a_refusal_fits_its_operation() {
    let booking = book("a", 1, &[0], &[0]);
    for reason in ["expired", "replaced", "unknown_booking", "unknown_pool", "already_stocked"] {
        breaks(Promise::JustifiedRefusals, &[refused(booking.clone(), reason)]);
    }
    for reason in ["account_suspended", "account_limit"] {
        breaks(Promise::AccountStanding, &[refused(booking.clone(), reason)]);
    }
    breaks(
        Promise::JustifiedRefusals,
        &[with(refused(booking.clone(), "sold_out"), json!({"outcome": {"leg": null}}))],
    );
    breaks(Promise::JustifiedRefusals, &[refused(book("a", 1, &[0; 5], &[0]), "unit_unavailable")]);

    let for_overlap = refused(booking, "insufficient_overlap");
    passes(std::slice::from_ref(&for_overlap));
    let legs = json!([{"ledger": "hotel", "pools": ["room"], "count": 1}]);
    breaks(Promise::JustifiedRefusals, &[with(for_overlap, json!({"op": {"legs": legs}}))]);
}

#[test]
fn a_booking_is_in_the_state_that_it_was_put_in() {
    let (booked, held) = (book("a", 1, &[0], &[0]), hold("a", 1, 60_000));
    let shown = |state| read_booking("a", 3, state, booked["outcome"]["holds"].clone());
    breaks(Promise::TrueReads, &[booked.clone(), shown("held")]);
    breaks(Promise::TrueReads, &[held.clone(), shown("booked")]);
    passes(&[held.clone(), pending(about("confirm", "a", 2, "")), shown("booked")]);
    breaks(Promise::TrueReads, &[held.clone(), about("confirm", "a", 2, "confirmed"), shown("held")]);
    breaks(Promise::BookingLifecycle, &[held.clone(), about("confirm", "a", 2, "already_confirmed")]);
    breaks(Promise::BookingLifecycle, &[booked.clone(), about("confirm", "a", 2, "confirmed")]);

    let cancel = about("cancel", "a", 2, "released");
    passes(&[held.clone(), cancel.clone(), read_booking("a", 3, "cancelled", json!([]))]);
    breaks(Promise::TrueReads, &[held.clone(), cancel.clone(), read_booking("a", 3, "replaced", json!([]))]);
    breaks(Promise::SoundAnswers, &[held.clone(), cancel.clone(), shown("cancelled")]);
    breaks(Promise::BookingLifecycle, &[held, cancel, about("cancel", "a", 3, "already_replaced")]);
}

#[test]
fn only_holds_expire_and_overlap_must_be_asked_for() {
    let wrong = |line, outcome| breaks(Promise::SoundAnswers, &[with(line, json!({"outcome": outcome}))]);
    wrong(hold("a", 1, 60_000), json!({"expires_ms": null}));
    wrong(book("a", 1, &[0], &[0]), json!({"expires_ms": 1}));
    wrong(book("a", 1, &[0], &[0]), json!({"assurance": "overlap"}));
}
