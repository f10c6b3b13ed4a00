//! A supplier's counts.

use super::control::{order, room_alone};
use super::*;

const BROKEN: Promise = Promise::WithinCapacity;

fn count(height: u64, units: u64, version: u64) -> Value {
    order("set_capacity", height, json!({"units": units, "version": version}))
}

fn lift(height: u64, version: u64) -> Value {
    order("set_capacity", height, json!({"lift": true, "version": version}))
}

fn turned_down(line: Value, reason: &str) -> Value {
    with(line, json!({"outcome": {"status": "refused", "reason": reason}}))
}

/// The rooms are shared, and the trips `a` and `b` have two of the four.
fn half_full(lines: &[Value]) -> Vec<Value> {
    let shared = order("set_rules", 2, json!({"rules": {"shared": true}}));
    [&[shared, book("a", 1, &[0], &[0]), book("b", 2, &[1], &[1])], lines].concat()
}

#[test]
fn nothing_is_sold_beyond_a_count_in_all_partitions_together() {
    let (third, sold_out) = (room_alone("c", 9, 2), refused(room_alone("c", 9, 2), "sold_out"));
    passes(&half_full(&[count(3, 3, 1), third.clone()]));
    passes(&half_full(&[count(3, 2, 1), sold_out.clone()]));
    breaks(BROKEN, &half_full(&[count(3, 2, 1), third.clone()]));
    breaks(Promise::JustifiedRefusals, &half_full(&[count(3, 3, 1), sold_out]));

    // It binds from its answer on, and no longer once a higher one is sent.
    passes(&half_full(&[during(50, 70, count(3, 2, 1)), third.clone()]));
    passes(&half_full(&[pending(count(3, 2, 1)), third.clone()]));
    passes(&half_full(&[count(3, 2, 1), pending(count(4, 3, 2)), third.clone()]));
    passes(&half_full(&[count(3, 2, 1), lift(4, 2), third.clone()]));
    breaks(BROKEN, &half_full(&[count(3, 2, 1), third, count(10, 3, 2)]));
}

#[test]
fn two_partitions_do_not_each_sell_the_last_unit() {
    let both = |units| {
        half_full(&[
            count(3, units, 1),
            during(60, 80, room_alone("c", 9, 2)),
            during(60, 81, book("d", 3, &[3], &[2])),
        ])
    };
    passes(&both(4));
    breaks(BROKEN, &both(3));
}

#[test]
fn a_cancelled_unit_is_not_sold_again_while_the_pool_is_over_its_count() {
    let then = |units| half_full(&[count(3, units, 1), about("cancel", "a", 3, "released"), book("c", 4, &[0], &[0])]);
    passes(&then(2));
    breaks(BROKEN, &then(1));
}

#[test]
fn a_hold_counts_and_a_kept_leg_is_no_sale() {
    let held = with(book("h", 3, &[2], &[2]), json!({"op": {"hold_ms": 60_000}, "outcome": {"expires_ms": 1_060_000}}));
    passes(&half_full(&[held.clone(), count(3, 1, 1), about("confirm", "h", 4, "confirmed")]));
    breaks(BROKEN, &half_full(&[count(3, 2, 1), held.clone()]));
    breaks(BROKEN, &half_full(&[held, count(3, 3, 1), room_alone("c", 9, 3)]));

    let again = with(book("c", 3, &[0], &[0]), json!({"op": {"replaces": "a"}}));
    let mut keeping = again.clone();
    keeping["op"]["legs"][0] = json!({"ledger": "hotel", "keep": 0});
    passes(&half_full(&[count(3, 1, 1), keeping]));
    passes(&half_full(&[count(3, 2, 1), again.clone()]));
    breaks(BROKEN, &half_full(&[count(3, 1, 1), again]));
}

#[test]
fn a_count_stocks_only_the_lowest_numbers() {
    passes(&half_full(&[count(3, 6, 1), room_alone("c", 9, 5)]));
    breaks(Promise::UnitsConserved, &half_full(&[count(3, 6, 1), room_alone("c", 9, 6)]));
}

#[test]
fn a_late_count_changes_nothing() {
    let (late, third) = (turned_down(count(4, 3, 4), "stale_version"), room_alone("c", 9, 2));
    passes(&half_full(&[count(3, 2, 5), late.clone()]));
    passes(&half_full(&[lift(3, 5), late.clone()]));
    passes(&half_full(&[pending(count(3, 2, 5)), late.clone()]));
    passes(&half_full(&[count(3, 2, 4), count(4, 3, 4), third.clone()]));
    breaks(BROKEN, &half_full(&[count(3, 2, 5), count(4, 3, 4)]));
    breaks(BROKEN, &half_full(&[count(3, 2, 4), late.clone()]));
    breaks(BROKEN, &half_full(&[count(3, 2, 5), late, third.clone()]));
    breaks(BROKEN, &half_full(&[count(3, 2, 5), pending(count(4, 3, 4)), third.clone()]));

    let suites = order("set_rules", 4, json!({"pools": ["suite"], "rules": {"shared": true}, "create": true}));
    let both = with(count(5, 3, 4), json!({"op": {"pools": ["room", "suite"]}}));
    let in_part = with(both.clone(), json!({"outcome": {"effect": "superseded"}}));
    passes(&half_full(&[count(3, 2, 5), suites.clone(), in_part.clone()]));
    breaks(BROKEN, &half_full(&[count(3, 2, 5), suites.clone(), both]));
    breaks(BROKEN, &half_full(&[count(3, 2, 4), suites.clone(), in_part.clone()]));
    breaks(BROKEN, &half_full(&[count(3, 2, 5), suites, in_part, third]));
}

#[test]
fn only_a_shared_pool_has_a_count_and_it_stays_shared() {
    let refusal = turned_down(count(3, 2, 1), "not_shared");
    passes(std::slice::from_ref(&refusal));
    breaks(BROKEN, &half_full(&[refusal]));
    breaks(BROKEN, &[count(3, 2, 1)]);
    passes(&half_full(&[order("retire", 3, json!({})), count(4, 2, 1)]));

    for change in [order("set_rules", 5, json!({"rules": {"shared": false}})), stock("more", "hotel", "room", "4-6", 5)]
    {
        let refusal = turned_down(change.clone(), "has_capacity");
        passes(&half_full(&[count(3, 2, 1), refusal.clone()]));
        passes(&half_full(&[count(3, 2, 1), lift(4, 2), change.clone()]));
        breaks(BROKEN, &half_full(&[count(3, 2, 1), change]));
        breaks(BROKEN, &half_full(&[count(3, 2, 1), lift(4, 2), refusal]));
    }
}

#[test]
fn the_units_of_a_pool_with_a_count_are_tokens() {
    for how in [json!({"same_units": true}), json!({"count": null, "units": [2]})] {
        let mut named = room_alone("c", 9, 2);
        named["op"]["legs"][0] = with(named["op"]["legs"][0].take(), how);
        passes(&half_full(&[count(3, 4, 1), refused(named.clone(), "has_capacity")]));
        breaks(BROKEN, &half_full(&[refused(named.clone(), "has_capacity")]));
        breaks(BROKEN, &half_full(&[count(3, 4, 1), named]));
    }
    breaks(BROKEN, &half_full(&[count(3, 4, 1), refused(room_alone("c", 9, 2), "has_capacity")]));
}

#[test]
fn a_read_shows_the_count_that_binds() {
    let shown = |capacity| with(read_home(9, json!([])), json!({"outcome": {"capacity": capacity}}));
    let then = |line| half_full(&[count(3, 3, 1), count(4, 2, 2), line]);
    let (old, new) = (json!({"units": 3, "version": 1}), json!({"units": 2, "version": 2}));
    passes(&then(shown(new)));
    passes(&then(local(shown(old.clone()), &[])));
    breaks(BROKEN, &then(shown(old)));
    breaks(BROKEN, &then(shown(Value::Null)));
    passes(&half_full(&[count(3, 3, 1), order("retire", 4, json!({})), shown(Value::Null)]));
}

#[test]
fn an_amendment_that_gets_only_its_own_units_again_sells_nothing() {
    let amended = |units: &[u16]| {
        let op = json!({"op": "amend", "key": "m", "ledger": "hotel", "partition": JOINT, "account": "tours",
            "booking": "a", "leg": 0, "reason": "overbooked", "to": {"pools": ["room"], "count": units.len()}});
        let holds = json!({"holds": [{"leg": 0, "ledger": "hotel", "pool": "room", "units": units}]});
        half_full(&[count(3, 1, 1), committed(op, 3, holds)])
    };
    passes(&amended(&[0]));
    breaks(BROKEN, &amended(&[2]));
    breaks(BROKEN, &amended(&[0, 2]));
}
