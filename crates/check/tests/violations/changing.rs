//! Changes of suppliers, added nights, and replacements with fewer ledgers.

use super::control::order;
use super::*;

fn held(leg: usize, ledger: &str, pool: &str, unit: u16) -> Value {
    json!({"leg": leg, "ledger": ledger, "pool": pool, "units": [unit]})
}

fn room() -> Value {
    held(0, "hotel", "room", 0)
}

fn seat() -> Value {
    held(1, "rail", "seat", 0)
}

fn replacement(legs: Value) -> Value {
    json!({"op": "book", "key": "b", "replaces": {"partition": JOINT, "booking": "a"}, "legs": legs})
}

/// The trip `a` keeps its room, takes a flight, and releases these at height 3.
fn flight(released: Value) -> Value {
    let op = replacement(json!([{"ledger": "hotel", "keep": 0}, {"ledger": "air", "pools": ["flight"], "count": 1}]));
    let replaced = json!({"status": "committed", "effect": "changed", "height": 3, "index": 0, "holds": released});
    committed(op, 1, json!({"partition": "air", "holds": [held(0, "air", "flight", 0)], "replaced": replaced}))
}

fn no_flight(partition: &str, reason: &str) -> Value {
    let refusal = json!({"status": "refused", "reason": reason, "partition": partition, "height": 3, "index": 0});
    outcome(flight(json!([])), with(refusal, if reason == "sold_out" { json!({"leg": 0}) } else { json!({}) }))
}

fn after_trip(lines: &[Value]) -> Vec<Value> {
    [&[book("a", 1, &[0], &[0])], lines].concat()
}

fn reads(holds: Value) -> Value {
    read_booking("a", 4, "booked", holds)
}

#[test]
fn a_change_releases_just_the_legs_that_it_does_not_keep() {
    let change = flight(json!([seat()]));
    passes(&after_trip(&[change.clone(), reads(json!([room()])), book("c", 5, &[1], &[0])]));
    breaks(Promise::WholeBundles, &after_trip(&[change.clone(), reads(json!([room(), seat()]))]));
    breaks(Promise::HeldOnce, &after_trip(&[change.clone(), book("c", 5, &[0], &[0])]));
    for released in [json!([]), json!([room(), seat()]), json!([held(1, "rail", "seat", 1)])] {
        breaks(Promise::WholeChanges, &after_trip(&[flight(released)]));
    }
    breaks(Promise::WholeChanges, &after_trip(&[with(change, json!({"outcome": {"replaced": null}}))]));
    let cancel = with(about("cancel", "a", 2, "released"), json!({"op": {"legs": [1]}}));
    passes(&after_trip(&[cancel, flight(json!([]))]));
}

#[test]
fn a_refused_change_leaves_the_trip_as_it_was() {
    let attempt = pending(flight(json!([])));
    passes(&after_trip(&[attempt.clone(), reads(json!([room()]))]));
    for refusal in [no_flight("air", "sold_out"), no_flight(JOINT, "replacement_open")] {
        passes(&after_trip(&[attempt.clone(), refusal.clone(), reads(json!([room(), seat()]))]));
        breaks(Promise::WholeBundles, &after_trip(&[attempt.clone(), refusal, reads(json!([room()]))]));
    }
    passes(&after_trip(&[attempt, book("c", 5, &[1], &[1]), no_flight(JOINT, "replacement_open")]));
    breaks(Promise::JustifiedRefusals, &after_trip(&[no_flight(JOINT, "sold_out")]));
    breaks(Promise::BookingLifecycle, &after_trip(&[no_flight(JOINT, "unconfirmed")]));
    breaks(Promise::OperatorControl, &after_trip(&[no_flight(JOINT, "marked")]));
    let both = [no_flight(JOINT, "replacement_open"), flight(json!([seat()]))];
    breaks(Promise::WholeChanges, &after_trip(&both));
}

#[test]
fn a_change_runs_out_or_is_given_up_only_after_its_time() {
    let refusal = json!({"status": "refused", "reason": "change_expired", "effect": null});
    let both = with(flight(json!([])), json!({"outcome": {"replaced": refusal}}));
    for (line, promise) in [(both, Promise::WholeChanges), (no_flight("air", "given_up"), Promise::JustifiedRefusals)] {
        passes(&after_trip(&[during(30, 40_000, line.clone())]));
        breaks(promise, &after_trip(&[line]));
    }
}

#[test]
fn nobody_reads_the_old_legs_after_the_new() {
    let new =
        with(read_booking("b", 1, "booked", json!([held(0, "air", "flight", 0)])), json!({"op": {"partition": "air"}}));
    let then = |old| after_trip(&[during(30, 100, flight(json!([seat()]))), new.clone(), old]);
    passes(&then(read_booking("a", 2, "pending", json!([]))));
    breaks(Promise::WholeChanges, &then(read_booking("a", 2, "booked", json!([room(), seat()]))));
}

#[test]
fn a_revocation_takes_a_leg_alone_only_if_a_change_gives_that_up() {
    let strike = |ledger, pool| during(32, 38, strike(ledger, pool));
    let change = |released| during(30, 45, flight(released));
    passes(&after_trip(&[change(json!([])), strike("rail", "seat"), reads(json!([room()]))]));
    let alone = read_booking("a", 2, "booked", json!([seat()]));
    breaks(
        Promise::WholeBundles,
        &after_trip(&[change(json!([seat()])), strike("hotel", "room"), during(39, 42, alone)]),
    );
}

fn strike(ledger: &str, pool: &str) -> Value {
    order("revoke", 2, json!({"ledger": ledger, "pools": [pool], "reason": "x"}))
}

#[test]
fn a_refused_change_spares_no_booking_from_a_revocation() {
    let (gone, released) = (read_booking("a", 4, "revoked", json!([])), about("cancel", "a", 5, "released"));
    for refusal in [no_flight("air", "sold_out"), no_flight(JOINT, "replacement_open")] {
        for (order, rest) in [(strike("hotel", "room"), seat()), (strike("rail", "seat"), room())] {
            let then = |line| after_trip(&[refusal.clone(), order.clone(), line]);
            passes(&then(gone.clone()));
            breaks(Promise::OperatorControl, &then(reads(json!([room(), seat()]))));
            breaks(Promise::OperatorControl, &then(reads(json!([rest]))));
            // The read shows that the intent is over.
            let whole = read_booking("a", 3, "booked", json!([room(), seat()]));
            breaks(Promise::OperatorControl, &after_trip(&[refusal.clone(), whole, order, released.clone()]));
        }
    }
}

#[test]
fn a_leg_that_is_revoked_during_a_change_takes_the_others_just_if_that_fails() {
    let gone = read_booking("a", 4, "revoked", json!([]));
    let then = |change, line| after_trip(&[during(30, 45, change), during(32, 38, strike("rail", "seat")), line]);
    passes(&then(no_flight("air", "sold_out"), gone.clone()));
    breaks(Promise::OperatorControl, &then(no_flight("air", "sold_out"), reads(json!([room()]))));
    breaks(Promise::TrueReads, &then(flight(json!([])), gone.clone()));
    breaks(Promise::OperatorControl, &then(flight(json!([])), reads(json!([room(), seat()]))));

    let later = |order, line| after_trip(&[flight(json!([seat()])), order, line]);
    passes(&later(strike("hotel", "room"), gone.clone()));
    breaks(Promise::OperatorControl, &later(strike("hotel", "room"), reads(json!([room()]))));
    breaks(Promise::TrueReads, &later(strike("rail", "seat"), gone));
}

fn deadline(ledger: &str, pool: &str, until_ms: u64) -> Value {
    order("set_rules", 2, json!({"ledger": ledger, "pools": [pool], "rules": {"cancel_until_ms": until_ms}}))
}

#[test]
fn a_change_lifts_no_deadline_of_the_legs_that_stay() {
    let cancel = with(about("cancel", "a", 5, "released"), json!({"outcome": {"time_ms": 300}}));
    let then = |rule, change| [vec![rule], after_trip(&[change, cancel.clone()])].concat();
    for change in [no_flight("air", "sold_out"), no_flight(JOINT, "replacement_open"), flight(json!([seat()]))] {
        passes(&then(deadline("hotel", "room", 301), change.clone()));
        breaks(Promise::OperatorControl, &then(deadline("hotel", "room", 300), change));
    }
    passes(&then(deadline("rail", "seat", 300), flight(json!([seat()]))));
}

fn seat_is_used() -> Value {
    let op = json!({"op": "amend", "key": "m", "ledger": "rail", "partition": JOINT, "account": "tours", "booking": "a",
        "leg": 1, "reason": "x", "mark": "used"});
    committed(op, 2, json!({"holds": [seat()]}))
}

#[test]
fn a_mark_or_a_deadline_that_bars_a_replacement_names_its_leg_in_the_old_booking() {
    let op = replacement(json!([{"ledger": "hotel", "pools": ["room"], "count": 1}]));
    let barred = |reason, leg: u8| {
        with(refused(committed(op.clone(), 3, json!({"time_ms": 300})), reason), json!({"outcome": {"leg": leg}}))
    };
    let by_mark = |leg| after_trip(&[seat_is_used(), barred("marked", leg)]);
    let by_time = |leg| [vec![deadline("rail", "seat", 300)], after_trip(&[barred("cancel_until_ms", leg)])].concat();
    passes(&by_mark(1));
    passes(&by_time(1));
    for leg in [0, 2] {
        breaks(Promise::OperatorControl, &by_mark(leg));
        breaks(Promise::OperatorControl, &by_time(leg));
    }
}

#[test]
fn a_change_reaches_its_new_partition_only_if_the_old_booking_allows_it() {
    let bars = [
        about("cancel", "a", 2, "released"),
        with(about("cancel", "a", 2, "released"), json!({"op": {"legs": [0]}})),
        strike("hotel", "room"),
        seat_is_used(),
    ];
    for bar in bars {
        passes(&after_trip(&[during(30, 50, bar.clone()), no_flight("air", "sold_out")]));
        breaks(Promise::WholeChanges, &after_trip(&[bar, no_flight("air", "sold_out")]));
    }
    let (held, change) = (hold("a", 1, 60_000), flight(json!([seat()])));
    passes(&[held.clone(), about("confirm", "a", 2, "confirmed"), change.clone()]);
    breaks(Promise::WholeChanges, &[held, change]);
}

#[test]
fn an_intent_lasts_for_half_a_minute_to_an_hour_and_outlasts_no_deadline() {
    let then = |until_ms, expires_ms: u64| {
        let item =
            json!({"height": 1, "account": "tours", "booking": "a", "state": "booked", "holds": [room(), seat()]});
        let intent = json!({"key": "b", "state": "open", "expires_ms": expires_ms});
        let open = with(item.clone(), json!({"height": 2, "time_ms": 1_000, "intent": intent}));
        let page = json!({"status": "ok", "height": 2, "changes": [item, open], "next": "2"});
        let feed = json!({"op": {"op": "feed", "partition": JOINT}, "outcome": page});
        [vec![deadline("rail", "seat", until_ms)], after_trip(&[pending(flight(json!([]))), feed])].concat()
    };
    passes(&then(50_000, 50_000));
    passes(&then(u64::MAX, 3_601_000));
    for (until_ms, expires_ms) in [(50_000, 50_001), (31_000, 31_000), (u64::MAX, 3_601_001)] {
        breaks(Promise::WholeChanges, &then(until_ms, expires_ms));
    }
}

#[test]
fn a_cancel_or_an_amendment_of_one_leg_that_got_no_answer_may_have_freed_that_leg_and_no_other() {
    let op = json!({"op": "amend", "key": "m", "ledger": "rail", "partition": JOINT, "account": "tours", "booking": "a",
        "leg": 1, "reason": "x", "to": {"pools": ["seat"], "units": [3]}});
    let cancel = with(about("cancel", "a", 2, ""), json!({"op": {"legs": [1]}}));
    for unanswered in [committed(op, 2, json!({})), cancel].map(pending) {
        let end = about("cancel", "a", 6, "released");
        passes(&after_trip(&[unanswered.clone(), book("c", 5, &[1], &[0]), end.clone()]));
        breaks(Promise::HeldOnce, &after_trip(&[unanswered.clone(), book("c", 5, &[0], &[1]), end.clone()]));
        breaks(Promise::HeldOnce, &after_trip(&[book("c", 5, &[1], &[0]), unanswered, end]));
    }
}

#[test]
fn a_removed_accounts_keys_linger_only_where_it_changes_a_trip_and_book_nothing() {
    let removal = order("admit_account", 2, json!({"pools": [], "account": "tours", "identities": []}));
    let signed = |line| with(line, json!({"account": "tours", "signer": "old"}));
    let (trip, change) = (signed(book("a", 1, &[0], &[0])), signed(pending(flight(json!([])))));
    let booking = signed(book("c", 5, &[1], &[1]));
    let refusal = with(refused(booking.clone(), "account_suspended"), json!({"outcome": {"leg": null}}));
    passes(&[trip.clone(), change.clone(), removal.clone(), refusal.clone()]);
    breaks(Promise::AcceptedKeys, &[trip.clone(), change.clone(), removal.clone(), booking]);
    breaks(Promise::AccountStanding, &[trip.clone(), change, refusal.clone()]);
    for promise in [Promise::AcceptedKeys, Promise::AccountStanding] {
        breaks(promise, &[trip.clone(), removal.clone(), refusal.clone()]);
    }
}

#[test]
fn a_removed_accounts_keys_go_half_a_minute_after_its_last_step_or_with_its_intent() {
    let removal = |ledger: &str| {
        order("admit_account", 2, json!({"ledger": ledger, "pools": [], "account": "tours", "identities": []}))
    };
    let signed = |line| with(line, json!({"account": "tours", "signer": "old"}));
    let (done, open) = (flight(json!([seat()])), pending(flight(json!([]))));
    // Of two refusals at that time, the first one's block must have ended the keys.
    let refusals = |change: &Value, at_ms: u64, (ledger, booking): (&str, &Value)| {
        let refusal = |height: u64| {
            let rest = json!({"op": {"key": format!("c{height}")}, "outcome": {"leg": null, "height": height}});
            during(at_ms, at_ms + 5, signed(with(refused(booking.clone(), "account_suspended"), rest)))
        };
        vec![signed(book("a", 1, &[0], &[0])), signed(change.clone()), removal(ledger), refusal(5), refusal(6)]
    };
    let in_old = book("c", 5, &[1], &[1]);
    let in_new =
        committed(json!({"op": "book", "legs": [{"ledger": "air", "pools": ["flight"], "count": 1}]}), 5, json!({}));
    let (old, new) = (("hotel", &in_old), ("air", &in_new));
    for (change, place, until_ms) in
        [(&done, old, 30_000), (&done, new, 30_000), (&open, new, 30_000), (&open, old, 3_600_000)]
    {
        passes(&refusals(change, until_ms, place));
        let late = refusals(change, until_ms + 2_000, place);
        passes(&late[..4]);
        [Promise::AcceptedKeys, Promise::AccountStanding].into_iter().for_each(|promise| breaks(promise, &late));
    }
}

#[test]
fn only_the_accounts_feed_shows_how_a_change_has_ended() {
    let item = |height: u64, holds, more| {
        with(json!({"height": height, "account": "tours", "booking": "a", "state": "booked", "holds": holds}), more)
    };
    let intent = |state| json!({"intent": {"key": "b", "state": state, "expires_ms": 9}});
    let then = |state, op| {
        let whole = json!([room(), seat()]);
        let changes = [
            item(1, whole.clone(), json!({})),
            item(2, whole, intent("open")),
            item(3, json!([room()]), json!({"released": [seat()]})),
            item(3, json!([room()]), intent(state)),
        ];
        let page = json!({"status": "ok", "height": 3, "changes": changes, "next": "3"});
        after_trip(&[
            flight(json!([seat()])),
            json!({"op": with(json!({"op": "feed", "partition": JOINT}), op), "outcome": page}),
        ])
    };
    passes(&then("confirmed", json!({})));
    breaks(Promise::WholeChanges, &then("confirmed", json!({"ledger": "hotel"})));
    ["cancelled", "expired"].into_iter().for_each(|state| breaks(Promise::WholeChanges, &then(state, json!({}))));
}

/// The trip loses its seat, and its stay gains these holds.
fn longer(added: &[Value]) -> Value {
    let op = replacement(json!([{"ledger": "hotel", "keep": 0, "add": ["suite"]}]));
    committed(op, 3, json!({"holds": ([&[room()], added].concat())}))
}

fn with_suites(lines: &[Value]) -> Vec<Value> {
    after_trip(&[&[stock("s3", "hotel", "suite", "0-1", 2)], lines].concat())
}

#[test]
fn an_added_night_is_a_new_sale_of_as_many_units() {
    let (suite, on_suite) = (held(0, "hotel", "suite", 0), json!({"pools": ["suite"]}));
    let stay = longer(std::slice::from_ref(&suite));
    passes(&with_suites(&[stay.clone(), book("c", 4, &[1], &[0])]));
    breaks(Promise::WholeBundles, &with_suites(&[longer(&[])]));
    breaks(Promise::WholeBundles, &with_suites(&[longer(&[with(suite, json!({"units": [0, 1]}))])]));
    breaks(Promise::JustifiedRefusals, &with_suites(&[refused(stay.clone(), "sold_out")]));
    passes(&with_suites(&[order("close", 3, json!({})), stay.clone()]));
    breaks(Promise::OperatorControl, &with_suites(&[order("close", 3, on_suite.clone()), stay.clone()]));
    breaks(Promise::RetiredPools, &with_suites(&[order("retire", 3, on_suite.clone()), stay.clone()]));
    let shared = order("set_rules", 3, with(on_suite.clone(), json!({"rules": {"shared": true}})));
    let lacking = refused(stay.clone(), "unknown_pool");
    passes(&with_suites(&[shared.clone(), order("retire", 4, on_suite.clone()), lacking.clone()]));
    breaks(Promise::JustifiedRefusals, &with_suites(&[shared, lacking]));
    let least = |pools: u8| order("set_rules", 3, with(on_suite.clone(), json!({"rules": {"min_pools": pools}})));
    passes(&with_suites(&[least(2), stay.clone()]));
    breaks(Promise::OperatorControl, &with_suites(&[least(3), stay.clone()]));

    let deadline = order("set_rules", 3, with(on_suite, json!({"rules": {"cancel_until_ms": 200}})));
    let cancel = with(about("cancel", "b", 5, "released"), json!({"outcome": {"time_ms": 300}}));
    breaks(Promise::OperatorControl, &with_suites(&[deadline, stay, cancel]));
}

#[test]
fn an_amendment_keeps_the_units_of_the_pools_that_it_names() {
    let suite = held(0, "hotel", "suite", 0);
    let moved = |kept: &str, holds| {
        let op = json!({"op": "amend", "key": "m", "ledger": "hotel", "partition": JOINT, "account": "tours", "booking": "a",
            "leg": 0, "reason": "leak", "keep": [kept], "to": {"pools": ["suite"], "count": 1}});
        committed(op, 3, json!({"holds": holds}))
    };
    let right = moved("room", json!([room(), suite]));
    passes(&with_suites(&[order("retire", 3, json!({})), right.clone(), reads(json!([room(), suite, seat()]))]));
    for holds in [json!([suite]), json!([room()]), json!([held(0, "hotel", "room", 1), suite])] {
        breaks(Promise::WholeBundles, &with_suites(&[moved("room", holds)]));
    }
    passes(&with_suites(&[refused(moved("attic", json!([])), "not_in_leg")]));
    breaks(Promise::JustifiedRefusals, &with_suites(&[refused(right.clone(), "not_in_leg")]));

    let expecting = |units| with(right.clone(), json!({"op": {"from": [{"pool": "room", "units": units}]}}));
    passes(&with_suites(&[expecting("0")]));
    passes(&with_suites(&[refused(expecting("1"), "unknown_leg")]));
    breaks(Promise::WholeBundles, &with_suites(&[expecting("1")]));
}
