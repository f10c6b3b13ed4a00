//! Expiry, retirement, suspensions, caps and keys.

use super::lookups::{change, feed};
use super::*;

/// A hold of 500 ms in a block whose time is `time_ms`.
fn held(key: &str, height: u64, unit: u16, time_ms: u64) -> Value {
    let fields = json!({"op": {"hold_ms": 500}, "outcome": {"expires_ms": 1_000_000 + time_ms + 500}});
    during(time_ms, time_ms + 5, with(book(key, height, &[unit], &[unit]), fields))
}

#[test]
fn a_hold_expires_at_its_time() {
    let first = held("a", 1, 0, 100);
    let confirm =
        |time_ms| [first.clone(), held("b", 2, 1, time_ms), during(700, 705, about("confirm", "a", 3, "confirmed"))];
    passes(&confirm(599));
    breaks(Promise::ExactExpiry, &confirm(600));
    let expired = during(110, 700, read_booking("a", 2, "expired", json!([])));
    passes(&[first.clone(), expired.clone(), held("b", 3, 0, 600)]);
    breaks(Promise::ExactExpiry, &[first.clone(), expired, held("b", 3, 0, 599)]);
    let overlong = with(held("b", 2, 1, 200), json!({"outcome": {"expires_ms": 1_005_000}}));
    breaks(Promise::ExactExpiry, &[first, overlong]);
}

#[test]
fn a_feed_shows_each_expiry_in_its_place() {
    let first = held("a", 1, 0, 100);
    let (made, ended) = (change(&first, 1, "held"), change(&first, 3, "expired"));
    let with_feed = |line: Value, changes| {
        [first.clone(), during(700, 705, line), during(800, 805, feed(5, None, changes, "x", false))]
    };
    let both = [&made, &ended];
    passes(&with_feed(read_booking("a", 3, "expired", json!([])), &both));
    breaks(Promise::TrueFeeds, &with_feed(read_booking("a", 3, "expired", json!([])), &both[..1]));
    breaks(Promise::TrueFeeds, &with_feed(read_booking("a", 2, "expired", json!([])), &both[..1]));
    breaks(Promise::TrueReads, &with_feed(read_booking("a", 2, "expired", json!([])), &both));
    breaks(Promise::TrueReads, &with_feed(read(4, json!([1, 2, 3]), json!([0])), &both));
}

fn hotel_says(op: &str, height: u64, fields: Value) -> Value {
    committed(with(json!({"op": op, "key": format!("{op}-{height}"), "ledger": "hotel"}), fields), height, json!({}))
}

#[test]
fn a_retired_pool_is_closed_but_keeps_its_bookings() {
    let (booked, retire) = (book("a", 1, &[0], &[0]), hotel_says("retire", 5, json!({"pools": ["room"]})));
    let then = |line: Value| [booked.clone(), retire.clone(), line];
    let (late, restock) = (book("b", 2, &[1], &[1]), stock("s3", "hotel", "room", "7-7", 6));
    passes(&[booked.clone(), during(30, 90, retire.clone()), late.clone()]);
    let closed =
        [refused(late.clone(), "unknown_pool"), refused(restock.clone(), "retired"), read(2, json!(0), json!(1))];
    for line in closed.into_iter().chain([booked.clone(), about("cancel", "a", 2, "released")]) {
        assert!(passes(&then(line)).not_judged.keys().all(|why| why.contains("stock that the history does not")));
    }
    let found = json!({"op": {"op": "search", "partition": JOINT, "ledger": "hotel", "prefix": "r"},
        "outcome": {"status": "ok", "height": 2, "pools": [{"pool": "room", "free": 0, "booked": 1, "pending": 0}]}});
    for line in
        [late.clone(), restock.clone(), move_rooms(2, JOINT, "hotel", 1, &[1]), read(2, json!(3), json!(1)), found]
    {
        breaks(Promise::RetiredPools, &then(line));
    }
    breaks(Promise::TrueReads, &then(read(2, json!(0), json!(0))));
    breaks(Promise::IdempotentKeys, &then(refused(book("a", 2, &[0], &[0]), "unknown_pool")));
    breaks(Promise::JustifiedRefusals, &[refused(late, "unknown_pool"), retire]);
    breaks(Promise::JustifiedRefusals, &[refused(restock, "retired")]);
}

fn by_tours(lines: &[Value]) -> Vec<Value> {
    lines.iter().map(|line| with(line.clone(), json!({"account": "tours"}))).collect()
}

#[test]
fn a_suspended_account_can_only_cancel() {
    let suspend =
        |height, suspended| hotel_says("suspend_account", height, json!({"account": "tours", "suspended": suspended}));
    let (booked, cancel) = (book("a", 1, &[0], &[0]), about("cancel", "a", 2, "released"));
    let barred = refused(booked.clone(), "account_suspended");
    passes(&by_tours(&[suspend(2, true), barred.clone()]));
    passes(&by_tours(&[during(20, 90, suspend(2, true)), booked.clone()]));
    passes(&by_tours(&[suspend(2, true), suspend(3, false), booked.clone()]));
    passes(&by_tours(&[booked.clone(), suspend(2, true), booked.clone(), cancel.clone()]));
    passes(&by_tours(&[with(suspend(2, true), json!({"op": {"account": "rival"}})), booked.clone()]));
    let wrong: [&[Value]; 5] = [
        &[suspend(2, true), booked.clone()],
        &[hold("a", 1, 60_000), suspend(2, true), about("confirm", "a", 2, "confirmed")],
        &[booked, suspend(2, true), refused(cancel, "account_suspended")],
        &[suspend(2, true), suspend(3, false), barred.clone()],
        &[with(suspend(2, true), json!({"op": {"ledger": "air"}})), barred],
    ];
    wrong.into_iter().for_each(|lines| breaks(Promise::AccountStanding, &by_tours(lines)));
}

#[test]
fn a_cap_binds() {
    let cap = |max_units: u32| hotel_says("limit_account", 2, json!({"account": "tours", "max_units": max_units}));
    let (first, second) = (book("a", 1, &[0], &[0]), book("b", 3, &[1], &[1]));
    passes(&by_tours(&[first.clone(), cap(2), second.clone()]));
    passes(&by_tours(&[first.clone(), cap(1), refused(second.clone(), "account_limit")]));
    breaks(Promise::AccountStanding, &by_tours(&[first.clone(), cap(1), second.clone()]));
    breaks(Promise::AccountStanding, &by_tours(&[first, refused(second, "account_limit")]));
}

#[test]
fn a_held_replacement_passes_over_what_is_free_only_if_its_own_limit_demands_that() {
    let limit = |height, account: &str, max_units: Option<u32>| {
        hotel_says("limit_account", height, json!({"account": account, "max_units": max_units}))
    };
    let change = |room| with(book("new", 4, &[room], &[0]), json!({"op": {"replaces": "old"}}));
    let held = |room| with(change(room), json!({"op": {"hold_ms": 60_000}, "outcome": {"expires_ms": 1_060_000}}));
    let mut second_option = held(1);
    let options = [0, 1].map(|room| json!({"pools": ["room"], "units": [room]}));
    second_option["op"]["legs"][0] = json!({"ledger": "hotel", "any_of": options});
    let broken = |scope, between: &[Value], change: &Value| {
        let before = [book("a", 1, &[0], &[0]), book("old", 2, &[1], &[1]), about("cancel", "a", 3, "released")];
        judge_in(scope, &stocked(&by_tours(&[&before, between, std::slice::from_ref(change)].concat()))).broken()
    };
    let [tight, loose] = [1, 2].map(|max_units| [limit(2, "tours", Some(max_units))]);
    for keeps in [held(1), second_option] {
        assert_eq!(broken(Scope::All, &tight, &keeps), []);
        assert_eq!(broken(Scope::All, &loose, &keeps), [Promise::LowestUnits]);
        // The account may have units that the history doesn't show.
        assert_eq!(broken(Scope::Stocked, &loose, &keeps), []);
        let mut unanswered = pending(book("b", 0, &[0], &[0]));
        (0..2).for_each(|leg| unanswered["op"]["legs"][leg]["pools"] = json!(["other"]));
        assert_eq!(broken(Scope::All, &[loose[0].clone(), unanswered], &keeps), []);
        for no_limit in [
            &[][..],
            &[limit(2, "rival", Some(1))],
            &[with(tight[0].clone(), json!({"op": {"ledger": "rail", "max_units": 2}}))],
            &[tight[0].clone(), limit(3, "tours", None)],
        ] {
            assert_eq!(broken(Scope::Stocked, no_limit, &keeps), [Promise::LowestUnits]);
        }
    }
    for wrong in [held(2), change(1)] {
        assert_eq!(broken(Scope::Stocked, &tight, &wrong), [Promise::LowestUnits]);
    }
}

#[test]
fn a_booking_passes_over_a_larger_option_only_if_its_limit_demands_that() {
    let mut smaller = book("a", 4, &[0], &[0]);
    let options = [2, 1].map(|count| json!({"pools": ["room"], "count": count}));
    smaller["op"]["legs"][0] = json!({"ledger": "hotel", "any_of": options});
    for (max_units, broken) in [(1, &[][..]), (2, &[Promise::LowestUnits])] {
        let limit = hotel_says("limit_account", 2, json!({"account": "tours", "max_units": max_units}));
        let history = stocked(&by_tours(&[limit, smaller.clone()]));
        assert_eq!(judge_in(Scope::All, &history).broken(), broken);
        // Other clients may have used up the limit in other pools. The report then says what it leaves open.
        let report = judge_in(Scope::Stocked, &history);
        assert_eq!(report.broken(), []);
        assert_eq!(report.not_judged.keys().filter(|why| why.contains("a limit made")).count(), broken.len());
    }
    assert_eq!(judge_in(Scope::Stocked, &stocked(&by_tours(&[smaller]))).broken(), [Promise::LowestUnits]);
}

#[test]
fn no_limit_excuses_a_smaller_option_if_the_account_goes_on_to_book_the_difference() {
    let limit =
        |height, max_units| hotel_says("limit_account", height, json!({"account": "tours", "max_units": max_units}));
    let at = |index: u32, line| with(during(100, 110, line), json!({"outcome": {"index": index}}));
    let smaller = |larger: u32| {
        let mut line = at(0, book("a", 4, &[0], &[0]));
        let options = [larger, 1].map(|count| json!({"pools": ["room"], "count": count}));
        line["op"]["legs"][0] = json!({"ledger": "hotel", "any_of": options});
        line
    };
    let history = |lines: &[Value]| stocked(&by_tours(&[&[limit(2, 1_000_000)], lines].concat()));
    let broken = |lines: &[Value]| judge_in(Scope::Stocked, &history(lines)).broken();
    let (second, third) = (book("b", 4, &[1], &[1]), book("c", 4, &[2], &[2]));
    assert_eq!(broken(&[smaller(2), at(1, second.clone())]), [Promise::LowestUnits]);
    assert_eq!(broken(&[smaller(3), at(1, second.clone()), at(2, third)]), [Promise::LowestUnits]);
    let open: [&[Value]; 5] = [
        &[smaller(3), at(1, second.clone())],
        // Another client may have cancelled in between.
        &[smaller(2), at(2, second.clone())],
        &[smaller(2), at(1, book("b", 5, &[1], &[1]))],
        &[smaller(2), at(1, about("cancel", "a", 4, "released")), at(2, book("b", 4, &[0], &[0]))],
        &[smaller(2), during(90, 120, limit(3, 1_000_001)), at(1, second.clone())],
    ];
    open.into_iter().for_each(|lines| assert_eq!(broken(lines), []));
    let by_rival = [history(&[smaller(2)]), vec![with(at(1, second), json!({"account": "rival"}))]].concat();
    assert_eq!(judge_in(Scope::Stocked, &by_rival).broken(), []);
}

#[test]
fn a_room_that_a_limit_makes_a_held_extension_keep_need_not_be_the_lowest_on_the_added_night() {
    let stay = |key, height, leg: Value, nights: &[&str]| {
        let mut line = book(key, height, &[1], &[0]);
        line["op"]["legs"][0] = with(json!({"ledger": "hotel", "pools": nights}), leg);
        let rooms = nights.iter().map(|night| json!({"leg": 0, "ledger": "hotel", "pool": night, "units": [1]}));
        line["outcome"]["holds"] = rooms.chain([line["outcome"]["holds"][1].clone()]).collect();
        line
    };
    let held = json!({"op": {"replaces": "old", "hold_ms": 60_000}, "outcome": {"expires_ms": 1_060_000}});
    for (max_units, broken) in [(2, vec![]), (3, vec![Promise::LowestUnits])] {
        let lines = [
            stock("s3", "hotel", "next", "0-3", 2),
            hotel_says("limit_account", 3, json!({"account": "tours", "max_units": max_units})),
            stay("old", 1, json!({"units": [1]}), &["room"]),
            with(stay("new", 2, json!({"count": 1, "same_units": true}), &["room", "next"]), held.clone()),
        ];
        assert_eq!(judge_in(Scope::All, &stocked(&by_tours(&lines))).broken(), broken);
    }
}

#[test]
fn a_key_that_was_rotated_out_signs_nothing() {
    let admit = hotel_says("admit_account", 2, json!({"account": "tours", "identities": ["new"]}));
    let rotate = hotel_says("rotate_operator", 2, json!({"identities": ["new"]}));
    for (change, write) in [(admit, book("a", 1, &[0], &[0])), (rotate, move_rooms(1, JOINT, "hotel", 1, &[0]))] {
        let signed = |signer| with(write.clone(), json!({"signer": signer}));
        passes(&by_tours(&[signed("old"), change.clone(), signed("new")]));
        passes(&by_tours(&[change.clone(), error(signed("old"), "unauthorized"), signed("new")]));
        breaks(Promise::AcceptedKeys, &by_tours(&[change, signed("old")]));
    }
}

#[test]
fn only_the_booking_account_cancels() {
    let booked = with(book("a", 1, &[0], &[0]), json!({"account": "tours"}));
    let rivals = |line| [booked.clone(), with(line, json!({"account": "rival"}))];
    passes(&[&rivals(about("cancel", "a", 2, "preempted"))[..], &[read(2, json!(3), json!(1))]].concat());
    passes(&rivals(read_booking("a", 2, "unknown", json!([]))));
    let cancelled = [&rivals(about("cancel", "a", 2, "released"))[..], &[read(2, json!(4), json!(0))]].concat();
    breaks(Promise::TrueReads, &cancelled);
}

#[test]
fn a_ledger_that_has_left_sells_nothing_with_that_partner_and_loses_no_unit() {
    let leave = |partner| hotel_says("leave_partner", 2, json!({"partner": partner}));
    let allow = hotel_says("allow_partners", 3, json!({"partners": ["rail"]}));
    let booked = book("a", 1, &[0], &[0]);
    let barred = refused(booked.clone(), "not_allowed");
    passes(&[leave("rail"), barred.clone()]);
    passes(&[during(20, 90, leave("rail")), booked.clone()]);
    passes(&[leave("air"), booked.clone()]);
    passes(&[booked.clone(), leave("rail"), booked.clone(), about("cancel", "a", 2, "released")]);
    breaks(Promise::OperatorControl, &[leave("rail"), booked.clone()]);
    breaks(Promise::JustifiedRefusals, &[leave("air"), barred.clone()]);
    breaks(Promise::JustifiedRefusals, &[leave("rail"), allow, barred]);

    let ends_with = |partner, at_home| {
        let reads = [read(5, json!([]), json!([0])), read_home(5, at_home)].map(|read| during(100_000, 100_005, read));
        [[booked.clone(), leave(partner)], reads].concat()
    };
    passes(&ends_with("rail", json!([1, 2, 3])));
    breaks(Promise::UnitsConserved, &ends_with("air", json!([1, 2, 3])));
    breaks(Promise::UnitsConserved, &ends_with("rail", json!([1, 2])));
    breaks(Promise::UnitsConserved, &ends_with("rail", json!([0, 1, 2, 3])));
}
