//! Shared pools and caps, over all partitions.

use super::control::{order, room_alone};
use super::*;

fn rules(rules: Value) -> Value {
    order("set_rules", 2, json!({"rules": rules}))
}

fn after(seconds: u64, line: Value) -> Value {
    during(seconds * 1_000, seconds * 1_000 + 5, line)
}

#[test]
fn a_refusal_needs_every_partition_to_lack_the_units() {
    let (shared, sold_out) = (rules(json!({"shared": true})), refused(room_alone("late", 9, 0), "sold_out"));
    let with_taken = |rooms, last: &[Value]| [&[shared.clone(), book("a", 1, rooms, &[0])], last].concat();
    let late = after(60, sold_out.clone());
    passes(&with_taken(&[0, 1, 2, 3], std::slice::from_ref(&late)));
    breaks(Promise::JustifiedRefusals, &with_taken(&[0, 1, 2], std::slice::from_ref(&late)));
    let passing = |partition| [with(late.clone(), json!({"outcome": {"passed_over": [partition]}}))];
    breaks(Promise::JustifiedRefusals, &with_taken(&[0, 1, 2], &passing(JOINT)));
    // The airline may never have admitted the account.
    passes(&with_taken(&[0, 1, 2], &passing("air+hotel")));
    breaks(Promise::JustifiedRefusals, &with_taken(&[0, 1, 2], &[after(59, pending(sold_out)), late.clone()]));
    let refused_too = after(60, refused(book("rival", 2, &[3], &[1, 2, 3, 4]), "sold_out"));
    breaks(Promise::JustifiedRefusals, &with_taken(&[0, 1, 2], &[refused_too, late.clone()]));
    passes(&with_taken(&[0, 1, 2], &[after(59, pending(book("rival", 2, &[3], &[1]))), late.clone()]));
    let cancelled = |seconds| [after(seconds, about("cancel", "a", 2, "released")), late.clone()];
    passes(&with_taken(&[0, 1, 2, 3], &cancelled(60)));
    breaks(Promise::JustifiedRefusals, &with_taken(&[0, 1, 2, 3], &cancelled(59)));
}

#[test]
fn legs_that_compete_are_refused_only_if_no_choice_serves_them_all() {
    let history = |legs: Value, reason, rule| {
        let late = with(refused(room_alone("late", 9, 0), reason), json!({"op": {"legs": legs}}));
        [rules(rule), book("a", 1, &[0, 1], &[0]), after(60, late)]
    };
    let (any, listed) = (
        |count: u32| json!({"ledger": "hotel", "pools": ["room"], "count": count}),
        json!({"ledger": "hotel", "pools": ["room"], "units": [2]}),
    );
    let shared = || json!({"shared": true});
    passes(&history(json!([any(2), listed]), "sold_out", shared()));
    breaks(Promise::JustifiedRefusals, &history(json!([any(1), listed]), "sold_out", shared()));
    let capped = |cap: u32| history(json!([any(1), listed]), "max_per_account", json!({"max_per_account": cap}));
    passes(&capped(3));
    breaks(Promise::JustifiedRefusals, &capped(4));
}

#[test]
fn a_refusal_names_a_leg_that_no_partition_could_serve() {
    let (shared, late) = (rules(json!({"shared": true})), after(60, refused(book("b", 2, &[1], &[1]), "sold_out")));
    breaks(Promise::JustifiedRefusals, &[shared.clone(), book("a", 1, &[0], &[0, 1, 2, 3]), late.clone()]);
    let late = with(late, json!({"outcome": {"leg": 1}}));
    passes(&[shared.clone(), book("a", 1, &[0], &[0, 1, 2, 3]), late.clone()]);
    breaks(Promise::JustifiedRefusals, &[shared, book("a", 1, &[0], &[0]), late]);
}

#[test]
fn a_cap_refuses_only_who_may_have_reached_it() {
    let (cap, late) =
        (rules(json!({"max_per_account": 2})), after(60, refused(room_alone("b", 9, 0), "max_per_account")));
    passes(&[cap.clone(), book("a", 1, &[0, 1], &[0]), late.clone()]);
    breaks(Promise::JustifiedRefusals, &[cap.clone(), book("a", 1, &[0], &[0]), late.clone()]);
    let cancel = after(59, about("cancel", "a", 2, "released"));
    breaks(Promise::JustifiedRefusals, &[cap, book("a", 1, &[0, 1], &[0]), cancel, late]);
}

#[test]
fn a_cap_refuses_no_booking_that_has_another_option() {
    let history = |suites: u32| {
        let options = json!([{"pools": ["room"], "count": 1}, {"pools": ["suite"], "count": suites}]);
        let legs = json!([{"ledger": "hotel", "any_of": options}, {"ledger": "rail", "pools": ["seat"], "count": 1}]);
        let late = with(refused(book("b", 9, &[1], &[1]), "max_per_account"), json!({"op": {"legs": legs}}));
        let cap = rules(json!({"max_per_account": 1}));
        [cap, stock("s3", "hotel", "suite", "0-0", 3), book("a", 1, &[0], &[0]), after(60, late)]
    };
    passes(&history(2));
    breaks(Promise::JustifiedRefusals, &history(1));
}

#[test]
fn a_cap_excuses_sold_out_only_if_some_option_lacks_units() {
    let history = |rooms: u32| {
        let options = json!([{"pools": ["room"], "count": 1}, {"pools": ["room"], "count": rooms}]);
        let legs = json!([{"ledger": "hotel", "any_of": options}, {"ledger": "rail", "pools": ["seat"], "count": 1}]);
        let late = with(refused(book("b", 9, &[1], &[1]), "sold_out"), json!({"op": {"legs": legs}}));
        [rules(json!({"max_per_account": 1})), book("a", 1, &[0], &[0]), after(60, late)]
    };
    passes(&history(4));
    breaks(Promise::JustifiedRefusals, &history(3));
}

#[test]
fn a_rule_that_a_booking_keeps_excuses_no_refusal() {
    for rule in [json!({"max_per_account": 9}), json!({"shared": true, "max_hold_ms": 1}), json!({"min_pools": 1})] {
        let late = after(60, refused(book("b", 9, &[3], &[1]), "sold_out"));
        passes(&[rules(rule.clone()), book("a", 1, &[0, 1, 2, 3], &[0]), late.clone()]);
        breaks(Promise::JustifiedRefusals, &[rules(rule), book("a", 1, &[0, 1, 2], &[0]), late]);
    }
}

#[test]
fn a_partition_that_is_closed_to_an_account_excuses_no_refusal_within_its_cap() {
    let late = refused(room_alone("b", 9, 0), "max_per_account");
    let late = after(60, with(late, json!({"outcome": {"passed_over": ["air+hotel"]}})));
    let history = |rooms| [rules(json!({"max_per_account": 2})), book("a", 1, rooms, &[0]), late.clone()];
    passes(&history(&[0, 1]));
    breaks(Promise::JustifiedRefusals, &history(&[0]));
}

#[test]
fn an_inventorys_cap_binds() {
    let mut inventory = Inventory::default();
    inventory.add("hotel", "room", "hotel", 0..4);
    inventory.add_rules("hotel", "room", json!({"max_per_account": 1})).unwrap();
    let lines = [after(1, room_alone("a", 1, 0)), after(2, room_alone("b", 2, 1))].map(|line| line.to_string());
    let history = History::read(lines.join("\n").as_bytes()).unwrap();
    assert_eq!(check(&history, &inventory, Scope::Stocked).broken(), [Promise::OperatorControl]);
}

#[test]
fn a_pulled_unit_has_left_its_source() {
    let pulled = |line| [rules(json!({"shared": true})), room_alone("a", 3, 2), line];
    passes(&pulled(read(1, json!(3), json!(0))));
    passes(&pulled(local(read(1, json!([0, 1, 2, 3]), json!([])), &[])));
    breaks(Promise::UnitsConserved, &pulled(read(1, json!([0, 1, 2, 3]), json!([]))));
    breaks(Promise::UnitsConserved, &pulled(read(1, json!(4), json!(0))));
    breaks(Promise::TrueReads, &pulled(read(1, json!([0, 1]), json!([3]))));
}

#[test]
fn once_pulls_are_over_each_unit_is_in_one_partition() {
    let census = |seconds, away: Value, home: Value| {
        let home = with(read_home(3, home), json!({"outcome": {"booked": [2]}}));
        let reads = [after(seconds, read(1, away, json!([]))), after(seconds, home)];
        [&[rules(json!({"shared": true})), room_alone("a", 3, 2)], &reads[..]].concat()
    };
    passes(&census(60, json!([0, 3]), json!([1])));
    passes(&census(1, json!([0, 3]), json!([])));
    breaks(Promise::UnitsConserved, &census(60, json!([0, 3]), json!([])));
    breaks(Promise::UnitsConserved, &census(60, json!([0, 1, 3]), json!([1])));
}

#[test]
fn a_unit_may_be_on_its_way_home_only_for_a_while_after_its_hold() {
    let census = |seconds, home: Value| {
        let reads = [read(9, json!([1, 2, 3]), json!([])), read_home(9, home)].map(|read| after(seconds, read));
        [&[rules(json!({"shared": true})), hold("a", 1, 100_000)], &reads[..]].concat()
    };
    passes(&census(110, json!([])));
    passes(&census(200, json!([0])));
    breaks(Promise::UnitsConserved, &census(200, json!([])));
}

#[test]
fn nor_for_long_after_its_leg_was_cancelled_or_revoked() {
    let (booking, revoke) = (book("a", 1, &[0], &[0]), order("revoke", 3, json!({})));
    let by_leg = with(booking.clone(), json!({"op": {"on_revoke": "leg"}}));
    let cancel = with(about("cancel", "a", 2, "released"), json!({"op": {"legs": [0]}}));
    for story in [[booking.clone(), cancel], [booking, revoke.clone()], [by_leg, revoke]] {
        let census = |home: Value| {
            let reads = [read(9, json!([1, 2, 3]), json!([])), read_home(9, home)].map(|read| after(61, read));
            [&[rules(json!({"shared": true}))], &story[..], &reads[..]].concat()
        };
        passes(&census(json!([0])));
        breaks(Promise::UnitsConserved, &census(json!([])));
    }
}

#[test]
fn a_search_counts_the_units_that_are_free_in_all() {
    let found = |in_all: u32| {
        let rows = ["next", "room"].map(|pool| json!({"pool": pool, "free": 4, "booked": 0, "pending": 0}));
        let op = json!({"op": "search", "partition": JOINT, "ledger": "hotel", "pools": ["room", "next"], "same_units": true});
        let search = json!({"op": op, "outcome": {"status": "ok", "height": 1, "pools": rows, "free": in_all}});
        [stock("s3", "hotel", "next", "2-5", 2), search]
    };
    passes(&found(2));
    breaks(Promise::TrueReads, &found(3));
}
