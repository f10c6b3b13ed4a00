//! Legs that are kept, and legs that are revoked singly.

use super::control::order;
use super::*;

/// Keeps the hotel's leg of `old`, and gets these rooms and this seat.
fn rebook(key: &str, old: &str, height: u64, rooms: &[u16], seat: u16) -> Value {
    let mut line = with(book(key, height, rooms, &[seat]), json!({"op": {"replaces": old}}));
    line["op"]["legs"][0] = json!({"ledger": "hotel", "keep": 0});
    line
}

fn only(units: &[u16], mut line: Value) -> Value {
    line["op"]["legs"][0]["units"] = json!(units);
    line
}

#[test]
fn a_kept_leg_has_just_its_units_whatever_bars_a_sale() {
    let (first, kept) = (book("a", 1, &[0, 1], &[0]), rebook("b", "a", 2, &[0, 1], 0));
    let rules = json!({"rules": {"min_pools": 2, "max_per_account": 1}});
    for bar in [order("close", 2, json!({})), order("retire", 2, json!({})), order("set_rules", 2, rules)] {
        passes(&[first.clone(), bar.clone(), kept.clone()]);
        for reason in ["sold_out", "unknown_pool", "max_per_account", "retired", "unknown_leg", "not_in_leg"] {
            breaks(Promise::JustifiedRefusals, &[first.clone(), bar.clone(), refused(kept.clone(), reason)]);
        }
    }
    breaks(Promise::WholeBundles, &[first.clone(), rebook("b", "a", 2, &[0, 2], 0)]);
    breaks(Promise::HeldOnce, &[first.clone(), kept.clone(), book("c", 3, &[0], &[1])]);
    passes(&[
        first.clone(),
        pending(kept.clone()),
        read_booking("a", 2, "replaced", json!([])),
        book("c", 3, &[2], &[1]),
    ]);

    let cancel = with(about("cancel", "a", 2, "released"), json!({"op": {"legs": [0]}}));
    let late = rebook("b", "a", 3, &[0, 1], 0);
    passes(&[first.clone(), cancel.clone(), refused(late.clone(), "unknown_leg")]);
    breaks(Promise::WholeBundles, &[first, cancel, late]);
}

#[test]
fn a_part_of_a_leg_is_within_it_and_meets_the_minimum_stay() {
    let (first, part) = (book("a", 1, &[0, 1], &[0]), only(&[1], rebook("b", "a", 2, &[1], 0)));
    passes(&[first.clone(), part.clone(), book("c", 3, &[0], &[1])]);
    let beyond = only(&[2], rebook("b", "a", 2, &[2], 0));
    passes(&[first.clone(), refused(beyond.clone(), "not_in_leg")]);
    breaks(Promise::WholeBundles, &[first.clone(), beyond]);

    let then = |line| [first.clone(), order("set_rules", 2, json!({"rules": {"min_pools": 2}})), line];
    passes(&then(refused(part.clone(), "min_pools")));
    breaks(Promise::OperatorControl, &then(part));
    breaks(Promise::OperatorControl, &then(refused(rebook("b", "a", 2, &[0, 1], 0), "min_pools")));
}

#[test]
fn a_kept_leg_has_the_deadline_of_its_first_sale() {
    let late = |line| with(line, json!({"outcome": {"time_ms": 300}}));
    let then = |line| {
        let rules = |height, rules| order("set_rules", height, json!({"rules": rules}));
        let sale = [rules(2, json!({"cancel_until_ms": 200})), book("a", 1, &[0, 1], &[0]), rules(3, json!({}))];
        [&sale[..], &[late(rebook("b", "a", 2, &[0, 1], 0)), late(rebook("c", "b", 3, &[0, 1], 0)), late(line)]]
            .concat()
    };
    for release in [about("cancel", "c", 4, "released"), only(&[0], rebook("d", "c", 4, &[0], 0))] {
        passes(&then(with(refused(release.clone(), "cancel_until_ms"), json!({"outcome": {"effect": null}}))));
        breaks(Promise::OperatorControl, &then(release));
    }
}

#[test]
fn a_revocation_by_leg_takes_that_leg_and_no_other() {
    let by_leg = |line| with(line, json!({"op": {"on_revoke": "leg"}}));
    let (first, revoke) =
        (by_leg(book("a", 1, &[0], &[0])), order("revoke", 2, json!({"ledger": "rail", "pools": ["seat"]})));
    let [room, seat] = [0, 1].map(|leg| first["outcome"]["holds"][leg].clone());
    let after = |lines: &[Value]| [&[first.clone(), revoke.clone()], lines].concat();
    let cancel = |leg: u8, effect| with(about("cancel", "a", 4, effect), json!({"op": {"legs": [leg]}}));
    let without_seat = read_booking("a", 3, "booked", json!([room]));
    passes(&after(&[
        without_seat.clone(),
        cancel(1, "already_revoked"),
        book("b", 5, &[1], &[0]),
        rebook("c", "a", 6, &[0], 1),
    ]));
    passes(&after(&[cancel(0, "released"), read_booking("a", 4, "cancelled", json!([]))]));
    breaks(Promise::WholeBundles, &[first.clone(), without_seat, revoke.clone()]);
    breaks(Promise::TrueReads, &after(&[read_booking("a", 3, "revoked", json!([]))]));
    breaks(Promise::OperatorControl, &after(&[read_booking("a", 3, "booked", json!([room, seat]))]));
    breaks(Promise::HeldOnce, &after(&[book("b", 5, &[0], &[0])]));

    let feed = |holds: &Value, released: &Value| {
        let made = json!({"height": 1, "account": "tours", "booking": "a", "state": "booked", "holds": [room, seat]});
        let lost =
            with(made.clone(), json!({"height": 2, "holds": [holds], "released": [released], "revoked_by": "rail"}));
        json!({"op": {"op": "feed", "partition": JOINT}, "outcome": {"status": "ok", "height": 3, "changes": [made, lost], "next": "2"}})
    };
    passes(&after(&[feed(&room, &seat)]));
    breaks(Promise::TrueFeeds, &after(&[feed(&seat, &room)]));

    let held = |line| [by_leg(hold("a", 1, 60_000)), revoke.clone(), line];
    passes(&held(read_booking("a", 3, "revoked", json!([]))));
    breaks(Promise::OperatorControl, &held(read_booking("a", 3, "held", json!([room]))));
}
