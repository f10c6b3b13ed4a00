//! Closures, rules and revocations.

use super::*;

pub fn order(op: &str, height: u64, fields: Value) -> Value {
    let op = json!({"op": op, "key": format!("{op}-{height}"), "ledger": "hotel", "pools": ["room"]});
    committed(with(op, fields), height, json!({}))
}

#[test]
fn a_closed_unit_is_skipped_until_it_is_reopened() {
    let close = order("close", 2, json!({"units": [0]}));
    let shown = |closed| with(read(1, json!([2, 3]), json!([1])), json!({"outcome": {"closed": closed}}));
    passes(&[close.clone(), book("a", 1, &[1], &[0]), shown(json!([0]))]);
    passes(&[close.clone(), order("reopen", 3, json!({})), book("a", 1, &[0], &[0])]);
    breaks(Promise::OperatorControl, &[close.clone(), book("a", 1, &[0], &[0])]);
    breaks(Promise::UnitsConserved, &[close, book("a", 1, &[1], &[0]), shown(json!([]))]);
}

#[test]
fn rules_bind_and_only_they() {
    let (rules, booking) =
        (|height, rules| order("set_rules", height, json!({"rules": rules})), book("a", 1, &[0], &[0]));
    let two_nights = rules(2, json!({"min_pools": 2}));
    passes(&[two_nights.clone(), refused(booking.clone(), "min_pools")]);
    passes(&[two_nights.clone(), rules(3, json!({})), booking.clone()]);
    breaks(Promise::OperatorControl, &[two_nights.clone(), booking.clone()]);
    breaks(Promise::OperatorControl, &[rules(2, json!({"max_hold_ms": 10})), hold("a", 1, 60_000)]);
    breaks(Promise::OperatorControl, &[two_nights, refused(booking, "sell_until_ms")]);
}

#[test]
fn a_merge_lifts_only_the_rules_that_it_names() {
    let (two_nights, booking) = (order("set_rules", 2, json!({"rules": {"min_pools": 2}})), book("a", 1, &[0], &[0]));
    let answers = [refused(booking.clone(), "min_pools"), booking];
    for (rules, lifts) in [(json!({"max_hold_ms": 10}), false), (json!({"min_pools": null}), true)] {
        let merge = order("set_rules", 3, json!({"rules": rules, "merge": true}));
        passes(&[two_nights.clone(), merge.clone(), answers[usize::from(lifts)].clone()]);
        breaks(Promise::OperatorControl, &[two_nights.clone(), merge, answers[usize::from(!lifts)].clone()]);
    }
}

#[test]
fn only_adjoining_nights_make_a_minimum_stay() {
    const NIGHT: &str = "Graz/2027-12-31";
    for (other, counts) in [("Graz/2028-01-01", true), ("Graz/2028-01-02", false), ("Wien/2028-01-01", false)] {
        let holds = [NIGHT, other].map(|pool| json!({"leg": 0, "ledger": "hotel", "pool": pool, "units": [0]}));
        let mut stay = book("a", 1, &[0], &[0]);
        stay["op"]["legs"][0]["pools"] = json!([NIGHT, other]);
        stay["outcome"]["holds"].as_array_mut().unwrap().splice(..1, holds);
        for (name, counts) in [("min_nights", counts), ("min_pools", true)] {
            let rule = order("set_rules", 4, json!({"pools": [NIGHT], "rules": {name: 2}}));
            let after =
                |line| [stock("n", "hotel", NIGHT, "0-0", 2), stock("o", "hotel", other, "0-0", 3), rule.clone(), line];
            let answers = [refused(stay.clone(), name), stay.clone()];
            passes(&after(answers[usize::from(counts)].clone()));
            breaks(Promise::OperatorControl, &after(answers[usize::from(!counts)].clone()));
        }
    }
}

#[test]
fn sales_and_cancels_end_at_their_times() {
    let at = |time_ms: u64, line| with(line, json!({"outcome": {"time_ms": time_ms}}));
    let rules = order("set_rules", 2, json!({"rules": {"sell_until_ms": 100, "cancel_until_ms": 200}}));
    let (booking, cancel) = (book("a", 1, &[0], &[0]), about("cancel", "a", 2, "released"));
    let too_late = with(refused(cancel.clone(), "cancel_until_ms"), json!({"outcome": {"effect": null}}));
    let then = |line| [rules.clone(), at(99, booking.clone()), line];
    passes(&then(at(199, cancel.clone())));
    passes(&then(at(200, too_late.clone())));
    passes(&[booking.clone(), rules.clone(), at(200, cancel.clone())]);
    breaks(Promise::OperatorControl, &then(at(200, cancel)));
    breaks(Promise::OperatorControl, &then(at(199, too_late)));
    breaks(Promise::OperatorControl, &[rules.clone(), at(100, booking.clone())]);
    breaks(Promise::OperatorControl, &[rules.clone(), at(99, refused(booking.clone(), "sell_until_ms"))]);
}

#[test]
fn an_operator_is_shown_its_own_legs_of_the_bookings_that_stand() {
    let (booking, cancel) = (book("a", 1, &[0], &[0]), about("cancel", "a", 2, "released"));
    let shown = |height, leg: usize| {
        let holds = json!([booking["outcome"]["holds"][leg]]);
        let item = json!({"account": "tours", "booking": "a", "partition": JOINT, "state": "booked", "holds": holds});
        let list = json!({"op": {"op": "list_bookings", "ledger": "hotel", "pools": ["room"]},
                          "outcome": {"status": "ok", "height": height, "bookings": [item]}});
        let as_operator = json!({"op": {"ledger": "hotel", "account": "tours"}});
        [with(read_booking("a", height, "booked", holds), as_operator), list]
    };
    for kind in 0..2 {
        passes(&[booking.clone(), shown(1, 0)[kind].clone()]);
        breaks(Promise::WholeBundles, &[booking.clone(), shown(1, 1)[kind].clone()]);
        breaks(Promise::TrueReads, &[booking.clone(), cancel.clone(), shown(2, 0)[kind].clone()]);
    }
}

#[test]
fn a_read_of_an_account_shows_its_cap_and_its_units() {
    let booking = with(book("a", 1, &[0, 1], &[0]), json!({"account": "tours"}));
    let limit = order("limit_account", 2, json!({"pools": [], "account": "tours", "max_units": 5}));
    let shown = |max_units: u32, units: u32| {
        let account = json!({"name": "tours", "suspended": false, "max_units": max_units, "units": units});
        let read = json!({"op": {"op": "read_account", "partition": JOINT, "ledger": "hotel"},
                          "outcome": {"status": "ok", "height": 1, "account": account}});
        [booking.clone(), limit.clone(), read]
    };
    passes(&shown(5, 2));
    breaks(Promise::TrueReads, &shown(5, 1));
    breaks(Promise::TrueReads, &shown(4, 2));
}

#[test]
fn a_revocation_ends_just_what_it_covers() {
    let (booking, gone) = (book("a", 1, &[0], &[0]), read_booking("a", 3, "revoked", json!([])));
    let stands = read_booking("a", 3, "booked", booking["outcome"]["holds"].clone());
    let by_key = json!({"pools": [], "partition": JOINT, "account": "tours", "booking": "a"});
    for revoke in [order("revoke", 2, json!({})), order("revoke", 2, by_key)] {
        let after = |lines: &[Value]| [&[booking.clone(), revoke.clone()], lines].concat();
        passes(&after(&[gone.clone(), about("cancel", "a", 4, "already_revoked"), book("b", 5, &[0], &[0])]));
        breaks(Promise::OperatorControl, &after(std::slice::from_ref(&stands)));
        breaks(Promise::OperatorControl, &after(&[about("cancel", "a", 4, "released")]));
    }
    breaks(Promise::TrueReads, &[booking, order("revoke", 2, json!({"units": [3]})), gone]);
}

pub fn room_alone(key: &str, height: u64, room: u16) -> Value {
    let op = json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "pools": ["room"], "count": 1}]});
    committed(op, height, json!({"holds": [{"leg": 0, "ledger": "hotel", "pool": "room", "units": [room]}]}))
}

#[test]
fn a_shared_pools_units_are_sold_anywhere_but_only_once() {
    let (shared, alone) = (order("set_rules", 2, json!({"rules": {"shared": true}})), room_alone("a", 3, 2));
    passes(&[shared.clone(), alone.clone(), read(1, json!([0, 1, 3]), json!([]))]);
    breaks(Promise::UnitsConserved, std::slice::from_ref(&alone));
    breaks(Promise::UnitsConserved, &[shared.clone(), room_alone("a", 3, 4)]);
    breaks(Promise::HeldOnce, &[shared, alone, book("b", 1, &[2], &[0])]);
}

#[test]
fn a_cap_counts_an_accounts_units_in_all_partitions() {
    let cap = order("set_rules", 2, json!({"rules": {"shared": true, "max_per_account": 2}}));
    let (two, third) = (book("a", 1, &[0, 1], &[0]), room_alone("b", 3, 2));
    breaks(Promise::OperatorControl, &[two.clone(), cap.clone(), third.clone()]);
    passes(&[two.clone(), cap.clone(), refused(third.clone(), "max_per_account")]);
    passes(&[two.clone(), cap, about("cancel", "a", 2, "released"), third]);
    breaks(Promise::OperatorControl, &[refused(two, "max_per_account")]);
}

#[test]
fn a_move_keeps_its_conditions() {
    let strict = |count, units| with(move_rooms(1, JOINT, "hotel", count, units), json!({"op": {"all_or_none": true}}));
    passes(&[strict(2, &[0, 1])]);
    breaks(Promise::Moves, &[strict(5, &[0, 1, 2, 3])]);
}

#[test]
fn a_pool_with_offer_keys_is_sold_only_on_a_current_offer_of_one() {
    let rule = |rules| order("set_rules", 2, json!({ "rules": rules }));
    let offered = |signer, expires_ms| {
        let mut line = with(book("a", 3, &[0], &[0]), json!({"outcome": {"time_ms": 300}}));
        line["op"]["legs"][0]["offer"] = json!({"signer": signer, "terms": "t", "expires_ms": expires_ms});
        line
    };
    let (keys, bare) = (rule(json!({"offer_keys": ["k"]})), book("a", 3, &[0], &[0]));
    let barred = |line, reason| with(refused(line, reason), json!({"outcome": {"leg": 0}}));
    passes(&[keys.clone(), offered("k", 301)]);
    passes(&[keys.clone(), barred(bare.clone(), "offer_keys")]);
    for wrong in [bare.clone(), offered("other", 301), offered("k", 300), barred(offered("k", 301), "offer_expired")] {
        breaks(Promise::OperatorControl, &[keys.clone(), wrong]);
    }
    breaks(Promise::OperatorControl, &[rule(json!({"stop_sell": true})), bare]);
}
