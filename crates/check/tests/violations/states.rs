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

/// Room 0 and seat 0 are booked as "a", and "b" is held in its place, with room 1 besides.
fn beside(lines: &[Value]) -> Vec<Value> {
    let terms = json!({"op": {"replaces": "a", "hold_ms": 5_000}, "outcome": {"expires_ms": 1_005_000}});
    [&[book("a", 1, &[0], &[0]), with(book("b", 2, &[0, 1], &[0]), terms)], lines].concat()
}

#[test]
fn a_booking_stands_until_its_held_replacement_is_confirmed() {
    let (confirm, gone) = (about("confirm", "b", 3, "confirmed"), |key, state| read_booking(key, 4, state, json!([])));
    let rooms = |booked: &[u16]| read(4, json!(Vec::from_iter((0..4).filter(|n| !booked.contains(n)))), json!(booked));
    passes(&beside(&[confirm.clone(), gone("a", "replaced"), rooms(&[0, 1])]));
    passes(&beside(&[pending(confirm.clone()), gone("a", "replaced"), rooms(&[0, 1])]));
    passes(&beside(&[about("cancel", "b", 3, "released"), rooms(&[0]), about("cancel", "a", 5, "released")]));
    passes(&beside(&[about("cancel", "a", 3, "released"), gone("b", "cancelled"), rooms(&[])]));
    passes(&beside(&[during(9_000, 9_005, gone("b", "expired")), during(9_010, 9_015, rooms(&[0]))]));

    breaks(Promise::TrueReads, &beside(&[gone("a", "replaced")]));
    breaks(Promise::TrueReads, &beside(&[during(9_000, 9_005, rooms(&[]))]));
    breaks(Promise::HeldOnce, &beside(&[confirm.clone(), book("c", 4, &[0], &[1])]));
    breaks(Promise::BookingLifecycle, &beside(&[confirm, about("cancel", "a", 4, "released")]));
    breaks(
        Promise::BookingLifecycle,
        &beside(&[about("cancel", "a", 3, "released"), about("confirm", "b", 4, "confirmed")]),
    );
}

#[test]
fn a_hold_that_one_ledger_has_released_can_only_expire() {
    let released = during(16_000, 16_005, read_booking("a", 1, "expired", json!([])));
    let home = during(16_010, 16_015, move_rooms(2, JOINT, "hotel", 1, &[0]));
    let late = |line| during(20_000, 20_005, line);
    passes(&[hold("a", 1, 5_000), released.clone(), home, late(about("cancel", "a", 5, "already_expired"))]);
    breaks(Promise::BookingLifecycle, &[hold("a", 1, 5_000), released, late(about("confirm", "a", 5, "confirmed"))]);
}

#[test]
fn a_cancel_of_some_legs_releases_just_those() {
    let booked = book("a", 1, &[0], &[0]);
    let holds = &booked["outcome"]["holds"];
    let drop = |height, leg, effect| with(about("cancel", "a", height, effect), json!({"op": {"legs": [leg]}}));
    let after = |lines: &[Value]| [&[booked.clone(), drop(2, 0, "released")], lines].concat();
    let rest = read_booking("a", 3, "booked", json!([holds[1]]));
    passes(&after(&[rest.clone(), book("b", 4, &[0], &[1]), drop(5, 0, "already_cancelled"), drop(6, 1, "released")]));
    passes(&after(&[drop(3, 1, "released"), read_booking("a", 3, "cancelled", json!([]))]));
    passes(&[booked.clone(), pending(drop(2, 0, "")), rest.clone(), book("b", 4, &[0], &[1])]);

    breaks(Promise::WholeBundles, &[booked.clone(), rest]);
    breaks(Promise::WholeBundles, &after(&[read_booking("a", 3, "booked", holds.clone())]));
    breaks(Promise::TrueReads, &after(&[read_booking("a", 3, "cancelled", json!([]))]));
    breaks(Promise::HeldOnce, &after(&[book("b", 4, &[0], &[0])]));
    breaks(Promise::LowestUnits, &after(&[book("b", 4, &[1], &[1])]));
    breaks(Promise::BookingLifecycle, &after(&[drop(3, 0, "released")]));
    breaks(Promise::BookingLifecycle, &after(&[drop(3, 1, "already_cancelled")]));
}

#[test]
fn a_hold_that_was_answered_late_is_still_judged() {
    let slow = during(100, 20_000, hold("a", 1, 2_000));
    let held = |sent_ms| during(sent_ms, 20_025, read_booking("a", 9, "held", slow["outcome"]["holds"].clone()));
    let resold = during(20_010, 20_015, book("b", 2, &[0], &[0]));
    passes(&[slow.clone(), resold.clone()]);
    breaks(Promise::HeldOnce, &[slow.clone(), resold.clone(), held(20_020)]);
    breaks(Promise::HeldOnce, &[slow.clone(), resold, held(200)]);

    // The other ledger's solo chain may have been higher, but only before the release.
    let home = during(20_010, 20_015, move_rooms(2, JOINT, "hotel", 1, &[0]));
    passes(&[slow.clone(), home.clone(), held(200)]);
    breaks(Promise::Moves, &[slow.clone(), home, held(20_020)]);
}

#[test]
fn a_hold_is_overdue_by_its_certified_deadline() {
    // This one shows that the partition's clock is 999,900 ms ahead.
    let prompt = during(100, 105, hold("clock", 1, 60_000));
    let ends = |expires_ms: u64| {
        let terms = json!({"op": {"hold_ms": 2_000}, "outcome": {"expires_ms": expires_ms}});
        let slow = during(200, 20_000, with(book("a", 2, &[1], &[1]), terms));
        let seats = during(20_020, 20_025, read_seats(4, json!([2, 3]), json!([0, 1])));
        [prompt.clone(), slow, during(20_010, 20_015, move_rooms(3, JOINT, "hotel", 1, &[1])), seats]
    };
    passes(&ends(1_002_200));
    breaks(Promise::WholeBundles, &ends(1_021_800));
}

#[test]
fn the_legs_that_remain_are_held_in_one_partition_and_end_together() {
    let drop = |leg| with(about("cancel", "a", 2, "released"), json!({"op": {"legs": [leg]}}));
    let (legs, holds) = (
        json!([{"ledger": "hotel", "pools": ["room"]}]),
        json!([{"leg": 0, "ledger": "hotel", "pool": "room", "units": [0]}]),
    );
    let at_home = committed(json!({"op": "book", "key": "b", "legs": legs}), 1, json!({"holds": holds}));
    let broken = |cancel| judge_in(Scope::None, &[book("a", 1, &[0], &[0]), cancel, at_home.clone()]).broken();
    assert_eq!(broken(drop(1)), [Promise::HeldOnce]);
    assert_eq!(broken(drop(0)), []);
    assert_eq!(broken(pending(drop(0))), []);

    let mut three = hold("a", 1, 2_000);
    three["op"]["legs"].as_array_mut().unwrap().push(legs[0].clone());
    three["outcome"]["holds"].as_array_mut().unwrap().push(with(holds[0].clone(), json!({"leg": 2, "units": [1]})));
    let rooms = during(3_000, 3_005, read(3, json!([0, 1, 2, 3]), json!([])));
    let seats = |free, booked| during(3_010, 3_015, read_seats(3, free, booked));
    passes(&[three.clone(), drop(2), rooms.clone(), seats(json!([0, 1, 2, 3]), json!([]))]);
    breaks(Promise::WholeBundles, &[three, drop(2), rooms, seats(json!([1, 2, 3]), json!([0]))]);
}

#[test]
fn legs_that_are_read_one_after_another_with_overlap_agree() {
    let assured = |line| with(line, json!({"op": {"assurance": "overlap"}, "outcome": {"assurance": "overlap"}}));
    let first = |line| with(assured(local(line, &[])), json!({"outcome": {"token": "seen"}}));
    let seats = |height, free, booked, pending| {
        local(with(read_seats(height, free, booked), json!({"outcome": {"pending": pending}})), &["seen"])
    };
    let (none, one, others, all) = (|| json!([]), || json!([0]), || json!([1, 2, 3]), || json!([0, 1, 2, 3]));
    let made = |last| [assured(book("a", 2, &[0], &[0])), first(read(2, others(), one())), last];
    passes(&made(seats(1, others(), none(), one())));
    breaks(Promise::TokenReads, &made(seats(1, all(), none(), none())));
    breaks(Promise::TokenReads, &made(local(read_booking("a", 1, "unknown", none()), &["seen"])));

    let cancel = || assured(about("cancel", "a", 3, "released"));
    let ended = |last| [book("a", 2, &[0], &[0]), cancel(), first(read(3, all(), none())), last];
    passes(&ended(seats(2, others(), none(), one())));
    breaks(Promise::TokenReads, &ended(seats(2, others(), one(), none())));
}

#[test]
fn an_operator_reads_a_refused_booking_as_refused() {
    let history = |state| {
        let read = with(read_booking("a", 1, state, json!([])), json!({"op": {"ledger": "hotel", "account": "acme"}}));
        [refused(book("a", 1, &[0, 1, 2, 3, 4], &[0]), "sold_out"), read]
            .map(|line| with(line, json!({"account": "acme"})))
    };
    passes(&history("refused"));
    breaks(Promise::TrueReads, &history("unknown"));
}
