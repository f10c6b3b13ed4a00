//! An operator's amendments.

use super::control::order;
use super::*;

fn rooms(units: &[u16]) -> Value {
    json!({"leg": 0, "ledger": "hotel", "pool": "room", "units": units})
}

fn with_seat(units: &[u16]) -> Value {
    json!([rooms(units), {"leg": 1, "ledger": "rail", "pool": "seat", "units": [0]}])
}

/// The hotel amends its leg of `a`, which then has these rooms.
fn amend(height: u64, change: Value, units: &[u16]) -> Value {
    let op = json!({"op": "amend", "key": format!("m{height}"), "ledger": "hotel", "partition": JOINT, "account": "tours",
        "booking": "a", "leg": 0, "reason": "leak"});
    committed(with(op, change), height, json!({"holds": [rooms(units)]}))
}

fn moved(height: u64, units: &[u16]) -> Value {
    amend(height, json!({"to": {"pools": ["room"], "units": units}}), units)
}

#[test]
fn a_moved_leg_gives_up_its_units_and_has_the_new_ones_until_its_booking_ends() {
    let then = |lines: &[Value]| [&[book("a", 1, &[0], &[0]), moved(2, &[1])], lines].concat();
    passes(&then(&[book("b", 3, &[0], &[1]), read_booking("a", 3, "booked", with_seat(&[1]))]));
    passes(&then(&[about("cancel", "a", 3, "released"), book("b", 4, &[0, 1], &[0])]));
    breaks(Promise::HeldOnce, &then(&[book("b", 3, &[0, 1], &[1])]));
    breaks(Promise::HeldOnce, &then(&[book("b", 3, &[0], &[0])]));
    breaks(Promise::WholeBundles, &then(&[read_booking("a", 3, "booked", with_seat(&[0]))]));
    breaks(Promise::HeldOnce, &[book("a", 1, &[0], &[0]), book("b", 2, &[1], &[1]), moved(3, &[1])]);
    let other = with(moved(2, &[1]), json!({"outcome": {"holds": [rooms(&[2])]}}));
    breaks(Promise::WholeBundles, &[book("a", 1, &[0], &[0]), other]);

    let unanswered = [book("a", 1, &[0], &[0]), pending(moved(2, &[1]))];
    for room in [0, 1] {
        passes(&[&unanswered[..], &[read_booking("a", 3, "booked", with_seat(&[room]))]].concat());
    }
}

#[test]
fn only_a_standing_leg_of_a_permanent_booking_is_amended_and_no_rule_of_sale_refuses_that() {
    let first = book("a", 1, &[0], &[0]);
    breaks(Promise::BookingLifecycle, &[first.clone(), about("cancel", "a", 2, "released"), moved(3, &[1])]);
    breaks(Promise::BookingLifecycle, &[hold("a", 1, 60_000), moved(2, &[1])]);
    breaks(Promise::WholeBundles, &[first.clone(), amend(2, json!({"waive": true}), &[1])]);
    for reason in ["unknown_leg", "unit_unavailable", "sell_until_ms"] {
        breaks(Promise::JustifiedRefusals, &[first.clone(), refused(moved(2, &[1]), reason)]);
    }
    passes(&[first.clone(), order("set_rules", 2, json!({"rules": {"min_pools": 2}})), moved(3, &[1])]);
    breaks(Promise::OperatorControl, &[first.clone(), order("close", 2, json!({})), moved(3, &[1])]);

    let open = with(hold("b", 2, 60_000), json!({"op": {"replaces": "a"}}));
    let history = [first, open, amend(3, json!({"waive": true}), &[0])];
    passes(&[&history[..], &[read_booking("b", 3, "revoked", json!([]))]].concat());
    breaks(Promise::BookingLifecycle, &[&history[..], &[about("confirm", "b", 4, "confirmed")]].concat());
}

#[test]
fn a_mark_bars_a_cancel_and_a_waiver_lifts_a_deadline() {
    let (first, marked) = (book("a", 1, &[0], &[0]), amend(2, json!({"mark": "used"}), &[0]));
    let cancel = with(about("cancel", "a", 5, "released"), json!({"outcome": {"time_ms": 300}}));
    let barred = |reason| with(refused(cancel.clone(), reason), json!({"outcome": {"effect": null}}));
    passes(&[first.clone(), marked.clone(), barred("marked")]);
    passes(&[first.clone(), marked.clone(), amend(3, json!({"mark": ""}), &[0]), cancel.clone()]);
    breaks(Promise::OperatorControl, &[first.clone(), marked.clone(), cancel.clone()]);
    breaks(Promise::OperatorControl, &[first.clone(), barred("marked")]);
    breaks(Promise::TrueReads, &[first, marked, read_booking("a", 3, "booked", with_seat(&[0]))]);

    let deadline = order("set_rules", 2, json!({"rules": {"cancel_until_ms": 200}}));
    let waived = [deadline, book("a", 3, &[0], &[0]), amend(4, json!({"waive": true}), &[0])];
    passes(&[&waived[..], std::slice::from_ref(&cancel)].concat());
    breaks(Promise::OperatorControl, &[&waived[..], &[barred("cancel_until_ms")]].concat());
}

#[test]
fn a_revocation_goes_by_the_units_that_a_leg_has_then() {
    let then = |room: u16, state, holds| {
        let revoke = order("revoke", 3, json!({"units": [room], "reason": "flood"}));
        [book("a", 1, &[0], &[0]), moved(2, &[1]), revoke, read_booking("a", 4, state, holds)]
    };
    passes(&then(0, "booked", with_seat(&[1])));
    passes(&then(1, "revoked", json!([])));
    breaks(Promise::TrueReads, &then(0, "revoked", json!([])));
    breaks(Promise::OperatorControl, &then(1, "booked", with_seat(&[1])));
}

#[test]
fn a_feed_shows_each_amendment() {
    let change = |height: u64, room| json!({"height": height, "account": "tours", "booking": "a", "state": "booked", "holds": with_seat(&[room])});
    let amended =
        |room| with(change(2, room), json!({"released": [rooms(&[0])], "amended": {"ledger": "hotel", "leg": 0}}));
    let then = |changes: Value| {
        let page = json!({"status": "ok", "height": 2, "changes": changes, "next": "2"});
        [book("a", 1, &[0], &[0]), moved(2, &[1]), json!({"op": {"op": "feed", "partition": JOINT}, "outcome": page})]
    };
    passes(&then(json!([change(1, 0), amended(1)])));
    breaks(Promise::TrueFeeds, &then(json!([change(1, 0)])));
    breaks(Promise::TrueFeeds, &then(json!([change(1, 0), amended(2)])));
}

#[test]
fn a_move_of_a_leg_is_not_allowed_only_where_a_ledger_has_left() {
    let leave = |partner| {
        let op = json!({"op": "leave_partner", "key": "leave", "ledger": "hotel", "partner": partner});
        committed(op, 9, json!({"partition": "hotel"}))
    };
    let (first, barred) = (book("a", 1, &[0], &[0]), refused(moved(2, &[1]), "not_allowed"));
    let marked = amend(2, json!({"mark": "used"}), &[0]);
    passes(&[first.clone(), leave("rail"), barred.clone()]);
    passes(&[first.clone(), leave("rail"), marked.clone()]);
    breaks(Promise::JustifiedRefusals, &[first.clone(), leave("air"), barred]);
    breaks(Promise::JustifiedRefusals, &[first, leave("rail"), refused(marked, "not_allowed")]);
}
