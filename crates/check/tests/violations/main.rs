//! Each test has a sound history, and changes it so that it breaks one promise.

mod amending;
mod capacity;
mod certifying;
mod changing;
mod control;
mod extending;
mod keeping;
mod lookups;
mod policies;
mod sharing;
mod states;

use chimera_check::{History, Inventory, Promise, Report, Scope, check};
use serde_json::{Value, json};

const JOINT: &str = "hotel+rail";

/// Lines that follow each other in real time, ten milliseconds apart, unless they have times of their own.
fn judge_in(scope: Scope, lines: &[Value]) -> Report {
    let timed = lines.iter().enumerate().map(|(number, line)| {
        with(json!({"sent_ms": number * 10, "done_ms": number * 10 + 5}), line.clone()).to_string() + "\n"
    });
    check(&History::read(timed.collect::<String>().as_bytes()).unwrap(), &Inventory::default(), scope)
}

/// Rooms 0 to 3 and seats 0 to 3 are in the joint partition before `lines`.
fn stocked(lines: &[Value]) -> Vec<Value> {
    [&[stock("s1", "hotel", "room", "0-3", 1), stock("s2", "rail", "seat", "0-3", 1)], lines].concat()
}

#[track_caller]
fn breaks(promise: Promise, lines: &[Value]) {
    let report = judge_in(Scope::Stocked, &stocked(lines));
    assert!(report.broken().contains(&promise), "{report}");
}

#[track_caller]
fn passes(lines: &[Value]) -> Report {
    let report = judge_in(Scope::Stocked, &stocked(lines));
    assert_eq!(report.violations(), 0, "{report}");
    report
}

fn with(mut base: Value, change: Value) -> Value {
    let Value::Object(fields) = change else { return change };
    for (name, value) in fields {
        base[&name] = with(base[&name].take(), value);
    }
    base
}

fn outcome(line: Value, outcome: Value) -> Value {
    with(with(line, json!({"outcome": null})), json!({"outcome": outcome}))
}

fn during(sent_ms: u64, done_ms: u64, line: Value) -> Value {
    with(line, json!({"sent_ms": sent_ms, "done_ms": done_ms}))
}

fn committed(op: Value, height: u64, rest: Value) -> Value {
    let token = format!("t{height}");
    json!({"op": op, "outcome": with(json!({"status": "committed", "height": height, "index": 0, "token": token}), rest)})
}

fn stock(key: &str, ledger: &str, pool: &str, units: &str, height: u64) -> Value {
    let op = json!({"op": "stock", "key": key, "ledger": ledger, "pool": pool, "units": units, "partition": JOINT});
    committed(op, height, json!({}))
}

fn book(key: &str, height: u64, rooms: &[u16], seats: &[u16]) -> Value {
    let legs = json!([{"ledger": "hotel", "pools": ["room"], "count": rooms.len()},
                      {"ledger": "rail", "pools": ["seat"], "count": seats.len()}]);
    let holds = json!([{"leg": 0, "ledger": "hotel", "pool": "room", "units": rooms},
                       {"leg": 1, "ledger": "rail", "pool": "seat", "units": seats}]);
    committed(json!({"op": "book", "key": key, "legs": legs}), height, json!({"holds": holds}))
}

fn hold(key: &str, height: u64, hold_ms: u64) -> Value {
    with(
        book(key, height, &[0], &[0]),
        json!({"op": {"hold_ms": hold_ms}, "outcome": {"expires_ms": 1_000_000 + hold_ms}}),
    )
}

fn refused(line: Value, reason: &str) -> Value {
    with(line, json!({"outcome": {"status": "refused", "reason": reason, "leg": 0, "holds": []}}))
}

fn pending(line: Value) -> Value {
    outcome(line, json!({"status": "pending"}))
}

fn error(line: Value, code: &str) -> Value {
    outcome(line, json!({"status": "error", "error": {"code": code}}))
}

fn about(op: &str, booking: &str, height: u64, effect: &str) -> Value {
    let op = json!({"op": op, "key": format!("{op}-{height}"), "partition": JOINT, "booking": booking});
    committed(op, height, json!({"effect": effect}))
}

fn move_rooms(height: u64, from: &str, to: &str, count: u64, units: &[u16]) -> Value {
    let key = format!("move-{height}");
    let op =
        json!({"op": "move", "key": key, "ledger": "hotel", "pools": ["room"], "count": count, "from": from, "to": to});
    committed(op, height, json!({"holds": [{"ledger": "hotel", "pool": "room", "units": units}]}))
}

fn read(height: u64, free: Value, booked: Value) -> Value {
    let op = json!({"op": "read_pool", "partition": JOINT, "ledger": "hotel", "pool": "room"});
    json!({"op": op, "outcome": {"status": "ok", "height": height, "free": free, "booked": booked}})
}

fn read_seats(height: u64, free: Value, booked: Value) -> Value {
    with(read(height, free, booked), json!({"op": {"ledger": "rail", "pool": "seat"}}))
}

fn read_home(height: u64, free: Value) -> Value {
    with(read(height, free, json!([])), json!({"op": {"partition": "hotel"}}))
}

fn read_booking(key: &str, height: u64, state: &str, holds: Value) -> Value {
    json!({"op": {"op": "read_booking", "partition": JOINT, "booking": key},
           "outcome": {"status": "ok", "height": height, "booking": {"state": state, "holds": holds}}})
}

fn local(line: Value, after: &[&str]) -> Value {
    with(line, json!({"op": {"consistency": "local", "after": after}}))
}

#[test]
fn a_unit_is_held_once() {
    let (first, second) = (book("a", 1, &[0], &[0]), book("b", 3, &[0], &[0]));
    passes(&[first.clone(), about("cancel", "a", 2, "released"), second.clone()]);
    passes(&[first.clone(), pending(about("cancel", "a", 2, "")), second.clone()]);
    breaks(Promise::HeldOnce, &[first.clone(), second.clone()]);
    breaks(Promise::HeldOnce, &[first.clone(), second.clone(), pending(about("cancel", "a", 4, ""))]);
    assert_eq!(judge_in(Scope::None, &[first, second]).broken(), [Promise::HeldOnce]);
}

#[test]
fn a_unit_is_not_held_in_two_partitions() {
    let op = json!({"op": "book", "key": "b", "legs": [{"ledger": "hotel", "pools": ["room"], "count": 1}]});
    let home = committed(op, 7, json!({"holds": [{"leg": 0, "ledger": "hotel", "pool": "room", "units": [0]}]}));
    assert_eq!(judge_in(Scope::None, &[book("a", 1, &[0], &[0]), home]).broken(), [Promise::HeldOnce]);
}

#[test]
fn holds_match_the_request() {
    let whole = book("a", 1, &[0, 1], &[0]);
    let holds = whole["outcome"]["holds"].clone();
    passes(&[whole.clone(), read_booking("a", 1, "booked", holds.clone())]);
    breaks(Promise::WholeBundles, &[whole.clone(), read_booking("a", 1, "booked", json!([holds[0]]))]);
    for wrong in [json!({"units": [0]}), json!({"units": [0, 0]}), json!({"pool": "suite"}), json!({"leg": 1})] {
        let holds = json!([with(holds[0].clone(), wrong), holds[1]]);
        breaks(Promise::WholeBundles, &[with(whole.clone(), json!({"outcome": {"holds": holds}}))]);
    }
    breaks(Promise::WholeBundles, &[with(whole, json!({"outcome": {"holds": [holds[0]]}}))]);
}

#[test]
fn keys_are_idempotent() {
    let first = book("a", 1, &[0], &[0]);
    passes(&[first.clone(), first.clone(), error(book("a", 2, &[1, 2], &[1]), "key_reused")]);
    breaks(Promise::IdempotentKeys, &[first.clone(), book("a", 2, &[1], &[1])]);
    breaks(Promise::IdempotentKeys, &[first.clone(), with(first.clone(), json!({"op": {"traveler": "other"}}))]);
    breaks(Promise::IdempotentKeys, &[first.clone(), error(first, "key_reused")]);
}

#[test]
fn a_place_has_one_operation_on_each_chain() {
    breaks(Promise::OnePerPlace, &[during(20, 50, book("a", 1, &[0], &[0])), book("b", 1, &[1], &[1])]);
    let holds = json!([{"ledger": "rail", "pool": "seat", "units": [0]}]);
    let seats = json!({"op": {"ledger": "rail", "pools": ["seat"], "to": "rail"}, "outcome": {"holds": holds}});
    let rooms = move_rooms(1, JOINT, "hotel", 1, &[0]);
    passes(&[rooms.clone(), with(rooms, seats)]);
}

#[test]
fn the_order_respects_real_time() {
    passes(&[during(20, 50, book("b", 2, &[1], &[1])), book("a", 1, &[0], &[0])]);
    breaks(Promise::RealTime, &[book("b", 2, &[1], &[1]), book("a", 1, &[0], &[0])]);
    breaks(Promise::RealTime, &[read(5, json!(3), json!(1)), book("a", 1, &[0], &[0])]);
}

#[test]
fn refusals_need_a_reason() {
    let late = refused(book("b", 2, &[0, 0], &[0]), "sold_out");
    passes(&[book("a", 1, &[0, 1, 2], &[0]), late.clone()]);
    breaks(Promise::JustifiedRefusals, &[book("a", 1, &[0, 1], &[0]), late.clone()]);
    breaks(Promise::JustifiedRefusals, &[refused(book("a", 1, &[0], &[0]), "cancelled")]);
    let report = passes(&[pending(book("a", 1, &[0, 1, 2], &[0])), late.clone()]);
    assert!(report.not_judged.keys().any(|why| why.contains("no final answer could explain")), "{report}");
    assert_eq!(judge_in(Scope::None, &stocked(&[late])).violations(), 0);
}

#[test]
fn a_leg_takes_its_first_option_and_lowest_units() {
    breaks(Promise::LowestUnits, &[book("a", 1, &[1], &[0])]);
    let choice = |first: &str| {
        let any_of = json!([{"pools": [first], "count": 1}, {"pools": ["room"], "count": 1}]);
        let legs = json!([{"ledger": "hotel", "any_of": any_of}, {"ledger": "rail", "pools": ["seat"], "count": 1}]);
        [stock("s3", "hotel", "suite", "0-0", 2), with(book("a", 1, &[0], &[0]), json!({"op": {"legs": legs}}))]
    };
    passes(&choice("attic"));
    breaks(Promise::LowestUnits, &choice("suite"));
}

#[test]
fn same_units_keeps_one_room() {
    let stay = |first: u16, second: u16| {
        let legs = json!([{"ledger": "hotel", "pools": ["room", "next"], "count": 1, "same_units": true},
                          {"ledger": "rail", "pools": ["seat"], "count": 1}]);
        let holds = json!([{"leg": 0, "ledger": "hotel", "pool": "room", "units": [first]},
                           {"leg": 0, "ledger": "hotel", "pool": "next", "units": [second]},
                           {"leg": 1, "ledger": "rail", "pool": "seat", "units": [0]}]);
        let line = committed(json!({"op": "book", "key": "a", "legs": legs}), 1, json!({"holds": holds}));
        [stock("s3", "hotel", "next", "2-3", 2), line]
    };
    passes(&stay(2, 2));
    breaks(Promise::WholeBundles, &stay(0, 2));
    breaks(Promise::LowestUnits, &stay(3, 3));
}

#[test]
fn cancels_tell_the_truth() {
    let booked = book("a", 2, &[0], &[0]);
    passes(&[booked.clone(), about("cancel", "a", 3, "released"), about("cancel", "a", 4, "already_cancelled")]);
    passes(&[about("cancel", "a", 1, "preempted"), refused(booked.clone(), "cancelled")]);
    breaks(Promise::BookingLifecycle, &[about("cancel", "a", 1, "preempted"), booked.clone()]);
    breaks(Promise::BookingLifecycle, &[about("cancel", "old", 3, "released"), about("cancel", "old", 4, "released")]);
    for effect in ["already_cancelled", "was_refused", "preempted"] {
        breaks(Promise::BookingLifecycle, &[booked.clone(), about("cancel", "a", 3, effect)]);
    }
    let kept_its_seat = read_seats(3, json!([1, 2, 3]), json!([0]));
    breaks(Promise::TrueReads, &[booked, about("cancel", "a", 3, "released"), kept_its_seat]);
}

#[test]
fn a_cancel_that_is_refused_as_preempted_found_nothing_and_bars_the_key() {
    let booked = book("a", 2, &[0], &[0]);
    let preempted =
        |height| with(refused(about("cancel", "a", height, ""), "preempted"), json!({"outcome": {"effect": null}}));
    passes(&[preempted(1), refused(booked.clone(), "cancelled")]);
    breaks(Promise::BookingLifecycle, &[preempted(1), booked.clone()]);
    breaks(Promise::BookingLifecycle, &[booked, preempted(3)]);
}

#[test]
fn giving_up_books_nothing_and_ends_nothing() {
    let (booked, giving_up) = (book("a", 1, &[0], &[0]), |line| with(line, json!({"op": {"give_up": true}})));
    let given_up = refused(booked.clone(), "given_up");
    passes(&[pending(booked.clone()), giving_up(given_up.clone()), given_up.clone()]);
    passes(&[pending(booked.clone()), giving_up(booked.clone())]);
    breaks(Promise::BookingLifecycle, &[error(booked.clone(), "overloaded"), giving_up(booked.clone())]);
    breaks(Promise::IdempotentKeys, &[booked, giving_up(given_up.clone())]);
    breaks(Promise::JustifiedRefusals, &[given_up]);
}

#[test]
fn a_held_replacement_lasts_no_longer_than_its_original_allows() {
    let change = |expires_ms: u64| {
        with(
            hold("b", 3, 60_000),
            json!({"op": {"replaces": "a"}, "outcome": {"time_ms": 1_000_000, "expires_ms": expires_ms}}),
        )
    };
    passes(&[hold("a", 1, 5_000), change(1_005_000)]);
    passes(&[hold("a", 1, 5_000), about("confirm", "a", 2, "confirmed"), change(1_060_000)]);
    breaks(Promise::ExactExpiry, &[hold("a", 1, 5_000), about("confirm", "a", 2, "confirmed"), change(1_005_000)]);
    breaks(Promise::ExactExpiry, &[hold("a", 1, 5_000), change(1_060_000)]);
    breaks(Promise::ExactExpiry, &[hold("a", 1, 5_000), change(1_004_000)]);
    let bound = control::order("set_rules", 2, json!({"rules": {"cancel_until_ms": 1_007_000}}));
    passes(&[bound.clone(), book("a", 1, &[0], &[0]), change(1_007_000)]);
    breaks(Promise::OperatorControl, &[bound, book("a", 1, &[0], &[0]), change(1_060_000)]);
}

#[test]
fn confirming_a_hold_cancels_just_a_replacement_that_would_outlast_its_deadline() {
    let history = |until_ms: u64, last: Value| {
        let rules = control::order("set_rules", 2, json!({"rules": {"cancel_until_ms": until_ms}}));
        let change = with(hold("b", 3, 4_000), json!({"op": {"replaces": "a"}, "outcome": {"time_ms": 1_000_000}}));
        [rules, hold("a", 1, 5_000), change, about("confirm", "a", 4, "confirmed"), last]
    };
    let (gone, confirmed) = (read_booking("b", 4, "cancelled", json!([])), about("confirm", "b", 5, "confirmed"));
    passes(&history(1_003_999, gone.clone()));
    passes(&history(1_004_000, confirmed.clone()));
    breaks(Promise::TrueReads, &history(1_004_000, gone));
    breaks(Promise::OperatorControl, &history(1_003_999, confirmed));
}

#[test]
fn a_hold_ends_once_and_on_all_ledgers() {
    let reuse = during(9_000, 9_005, book("b", 3, &[0], &[0]));
    passes(&[hold("a", 1, 5_000), reuse.clone()]);
    breaks(Promise::HeldOnce, &[hold("a", 1, 60_000), reuse.clone()]);
    breaks(Promise::HeldOnce, &[hold("a", 1, 5_000), about("confirm", "a", 2, "confirmed"), reuse.clone()]);
    breaks(
        Promise::HeldOnce,
        &[hold("a", 1, 5_000), reuse, during(9_010, 9_015, about("confirm", "a", 4, "confirmed"))],
    );
    let expired = |ms| during(ms, ms + 5, refused(about("confirm", "a", 2, ""), "expired"));
    let expired = |ms| with(expired(ms), json!({"outcome": {"effect": null}}));
    passes(&[hold("a", 1, 5_000), expired(9_000)]);
    breaks(Promise::BookingLifecycle, &[hold("a", 1, 5_000), expired(100)]);
    let room_free = during(9_000, 9_005, read(2, json!([0, 1, 2, 3]), json!([])));
    let seat_held = |height| during(9_000, 9_005, read_seats(height, json!([1, 2, 3]), json!([0])));
    passes(&[hold("a", 1, 5_000), room_free.clone(), seat_held(1)]);
    breaks(Promise::WholeBundles, &[hold("a", 1, 5_000), room_free, seat_held(2)]);
}

#[test]
fn a_swap_is_atomic() {
    let (old, swap) = (book("a", 1, &[0], &[0]), with(book("b", 3, &[0, 1], &[0]), json!({"op": {"replaces": "a"}})));
    passes(&[old.clone(), swap.clone(), about("cancel", "a", 4, "already_replaced")]);
    breaks(Promise::BookingLifecycle, &[old.clone(), swap.clone(), about("cancel", "a", 4, "released")]);
    breaks(Promise::BookingLifecycle, &[old.clone(), about("cancel", "a", 2, "released"), swap]);
    let too_big = refused(with(book("b", 3, &[0; 5], &[0]), json!({"op": {"replaces": "a"}})), "sold_out");
    breaks(Promise::TrueReads, &[old, too_big, read(3, json!([0, 1, 2, 3]), json!([]))]);
}

#[test]
fn moves_take_just_the_free_units() {
    let booked = book("a", 1, &[0], &[0]);
    let bring_home = |count, units| move_rooms(3, JOINT, "hotel", count, units);
    passes(&[booked.clone(), bring_home(9, &[1, 2, 3]), read_home(2, json!([1, 2, 3]))]);
    passes(&[booked.clone(), about("cancel", "a", 2, "released"), bring_home(9, &[1, 2, 3])]);
    breaks(Promise::Moves, &[booked.clone(), bring_home(9, &[0, 1, 2, 3])]);
    breaks(Promise::Moves, &[booked.clone(), bring_home(9, &[1, 2])]);
    breaks(Promise::Moves, &[booked.clone(), bring_home(1, &[1, 2])]);
    breaks(Promise::Moves, &[booked, with(bring_home(1, &[0]), json!({"op": {"op": "withdraw"}}))]);
}

#[test]
fn a_move_that_waits_for_unsettled_units_may_still_take_effect_unless_it_was_refused() {
    let moved = move_rooms(1, JOINT, "hotel", 1, &[0]);
    passes(&[outcome(moved.clone(), json!({"status": "pending", "reason": "unsettled"})), read_home(2, json!([0]))]);
    breaks(Promise::UnitsConserved, &[refused(moved, "unsettled"), read_home(2, json!([0]))]);
}

#[test]
fn units_are_conserved() {
    let moved = move_rooms(1, JOINT, "hotel", 1, &[0]);
    passes(&[during(20, 90, moved.clone()), read_home(2, json!([])), read_home(3, json!([0]))]);
    breaks(
        Promise::UnitsConserved,
        &[during(20, 90, moved.clone()), read_home(2, json!([0])), read_home(3, json!([]))],
    );
    breaks(Promise::UnitsConserved, &[moved.clone(), read_home(2, json!([]))]);
    breaks(Promise::UnitsConserved, &[moved.clone(), book("a", 2, &[0], &[0])]);
    breaks(Promise::UnitsConserved, &[moved, read(1, json!([0, 1, 2, 3]), json!([]))]);
    breaks(Promise::UnitsConserved, &[read(1, json!(3), json!(0))]);
    breaks(Promise::UnitsConserved, &[read(1, json!(4), json!(0)), read(2, json!(5), json!(0))]);
    breaks(Promise::UnitsConserved, &[stock("again", "hotel", "room", "3-5", 2)]);
    breaks(Promise::UnitsConserved, &[read(1, json!([0, 1, 2, 3, 9]), json!([])), read_home(2, json!([9]))]);
}

#[test]
fn a_lost_booking_shows() {
    let booked = book("a", 1, &[0], &[0]);
    breaks(Promise::TrueReads, &[booked.clone(), read(2, json!([0, 1, 2, 3]), json!([]))]);
    breaks(Promise::TrueReads, &[booked.clone(), read(2, json!(4), json!(0))]);
    breaks(Promise::TrueReads, &[booked, read_booking("a", 2, "unknown", json!([]))]);
}

#[test]
fn latest_reads_are_linearizable() {
    let (booked, stale) = (book("a", 2, &[0], &[0]), read(1, json!([0, 1, 2, 3]), json!([])));
    passes(&[booked.clone(), local(stale.clone(), &[])]);
    passes(&[during(20, 90, booked.clone()), stale.clone()]);
    breaks(Promise::FreshReads, &[booked.clone(), stale.clone()]);
    // One reader has seen the seat taken, so the next must see the room taken.
    breaks(Promise::FreshReads, &[during(20, 90, booked), read_seats(2, json!([1, 2, 3]), json!([0])), stale]);
}

#[test]
fn reads_include_their_tokens() {
    let booked = book("a", 2, &[0], &[0]);
    passes(&[booked.clone(), local(read(2, json!(3), json!(1)), &["t2"])]);
    breaks(Promise::TokenReads, &[booked, local(read(1, json!(4), json!(0)), &["t2"])]);
}

#[test]
fn errors_change_nothing() {
    let (booked, shown) = (book("a", 1, &[0], &[0]), read_booking("a", 1, "booked", json!([])));
    breaks(Promise::ErrorsChangeNothing, &[error(booked.clone(), "overloaded"), shown.clone()]);
    passes(&[error(booked.clone(), "connection_reset"), shown]);
    let next = book("b", 2, &[1], &[1]);
    passes(&[pending(booked.clone()), next.clone(), booked.clone()]);
    breaks(Promise::ErrorsChangeNothing, &[error(booked.clone(), "partition_unavailable"), next, booked]);
}

#[test]
fn overlap_answers_are_upheld() {
    let full = book("a", 1, &[0], &[0]);
    let early = with(full.clone(), json!({"op": {"assurance": "overlap"}, "outcome": {"assurance": "overlap"}}));
    passes(&[early.clone(), full]);
    breaks(Promise::OverlapUpheld, &[early, book("a", 9, &[0], &[0])]);
}

#[test]
fn answers_are_sound() {
    let booked = book("a", 1, &[0], &[0]);
    breaks(Promise::SoundAnswers, &[outcome(booked.clone(), json!({"status": "pending", "unverified": true}))]);
    breaks(Promise::SoundAnswers, &[with(booked.clone(), json!({"outcome": {"partition": "air"}}))]);
    breaks(Promise::SoundAnswers, &[with(booked, json!({"outcome": {"height": null}}))]);
}

#[test]
fn an_inventory_stands_for_stock_lines() {
    let mut inventory = Inventory::default();
    inventory.add("hotel", "room", JOINT, 0..=3);
    let line = during(0, 5, refused(book("a", 1, &[0], &[0]), "sold_out")).to_string();
    let history = History::read(line.as_bytes()).unwrap();
    assert_eq!(check(&history, &Inventory::default(), Scope::Stocked).violations(), 0);
    let report = check(&history, &inventory, Scope::Stocked);
    assert_eq!(report.broken(), [Promise::JustifiedRefusals]);
}

#[test]
fn a_bad_line_is_named() {
    let text = format!("{}\n\n{{\"op\":", during(0, 5, book("a", 1, &[0], &[0])));
    assert!(History::read(text.as_bytes()).err().unwrap().to_string().starts_with("line 3 "));
}
