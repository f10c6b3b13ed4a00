//! A replacement that is only held, which leaves its original standing.

use chimera_ops::*;
use chimera_types::{Application, Rules};
use serde_json::{Value, json};

use crate::harness::*;

/// A bundle of these rooms and one seat.
pub fn stay(key: &str, rooms: &[u16]) -> Value {
    json!({"op": "book", "key": key, "legs": [
        {"ledger": "hotel", "pools": ["room"], "units": rooms}, {"ledger": "rail", "pools": ["seat"], "count": 1}]})
}

pub fn change(key: &str, rooms: &[u16], old: &str, hold_ms: u64) -> Value {
    with(with(stay(key, rooms), "replaces", old), "hold_ms", hold_ms)
}

/// `a` has rooms 0 and 1, and `b` would have 1 and 2 instead. Both have seat 0.
fn changing(first: Value) -> World {
    let mut world = World::stocked();
    world.send(first);
    assert_eq!(units(&world.send(change("b", &[1, 2], "a", 500))), [vec![1, 2], vec![0]]);
    assert_eq!(booked(&mut world), ["0-2", "0"]);
    world
}

pub fn booked(world: &mut World) -> [String; 2] {
    [(HOTEL, "room"), (RAIL, "seat")].map(|(ledger, pool)| world.main().pool(ledger, pool)[1].clone())
}

fn states(world: &mut World) -> [BookingState; 2] {
    ["a", "b"].map(|key| world.main().state(key))
}

fn pass(world: &mut World, ms: u64) {
    world.main().time_ms += ms;
    world.main().commit(vec![]);
}

#[test]
fn a_booking_outlives_a_replacement_that_expires_or_is_cancelled() {
    let mut world = changing(stay("a", &[0, 1]));
    assert_eq!(states(&mut world), [BookingState::Booked, BookingState::Held]);
    pass(&mut world, 500);
    assert_eq!(states(&mut world), [BookingState::Booked, BookingState::Expired]);
    assert_eq!(booked(&mut world), ["0-1", "0"]);

    assert_eq!(world.send(change("c", &[0, 5], "a", 500)).status, Status::Committed);
    assert_eq!(world.send(amend("cancel", "n", "c")).effect, Some(Effect::Released));
    assert_eq!((world.main().state("a"), booked(&mut world)), (BookingState::Booked, ["0-1", "0"].map(String::from)));
}

#[test]
fn confirming_the_replacement_ends_the_booking_and_frees_only_what_they_do_not_share() {
    for first in [stay("a", &[0, 1]), with(stay("a", &[0, 1]), "hold_ms", 400)] {
        let mut world = changing(first);
        assert_eq!(world.send(amend("confirm", "y", "b")).effect, Some(Effect::Confirmed));
        pass(&mut world, 1_000);
        assert_eq!(states(&mut world), [BookingState::Replaced, BookingState::Booked]);
        assert_eq!(booked(&mut world), ["1-2", "0"]);
        assert_eq!(world.send(change("c", &[2], "b", 500)).status, Status::Committed);
    }
}

#[test]
fn whatever_ends_a_booking_ends_its_replacement() {
    let mut world = changing(stay("a", &[0, 1]));
    world.send(amend("cancel", "n", "a"));
    assert_eq!((states(&mut world), booked(&mut world)), ([BookingState::Cancelled; 2], Default::default()));
    assert_eq!(world.send(amend("confirm", "y", "b")).reason, Some(Reason::Cancelled));

    let mut world = changing(with(stay("a", &[0, 1]), "hold_ms", 100));
    pass(&mut world, 100);
    assert_eq!((states(&mut world), booked(&mut world)), ([BookingState::Expired; 2], Default::default()));
    assert_eq!(world.main().app.due_ms(), None);

    let mut world = changing(stay("a", &[0, 1]));
    assert_eq!(world.send(with(stay("c", &[2, 3]), "replaces", "a")).status, Status::Committed);
    assert_eq!(states(&mut world), [BookingState::Replaced; 2]);
    assert_eq!(booked(&mut world), ["2-3", "0"]);
}

#[test]
fn a_booking_has_one_open_replacement_which_has_none_of_its_own() {
    let mut world = changing(stay("a", &[0, 1]));
    for op in [change("c", &[5], "a", 500), change("d", &[5], "b", 500), with(stay("e", &[5]), "replaces", "b")] {
        assert_eq!(world.send(op).reason, Some(Reason::ReplacementOpen));
    }
    assert_eq!(booked(&mut world), ["0-2", "0"]);
}

#[test]
fn shared_units_count_once_against_a_cap() {
    let mut world = World::stocked();
    world.send(json!({"op": "limit_account", "key": "l", "ledger": "hotel", "account": ACCOUNT, "max_units": 3}));
    world.send(stay("a", &[0, 1]));
    assert_eq!(world.send(change("wide", &[2, 3], "a", 500)).reason, Some(Reason::AccountLimit));
    assert_eq!(world.send(change("b", &[1, 2], "a", 500)).status, Status::Committed);
    assert_eq!(world.send(stay("c", &[7])).reason, Some(Reason::AccountLimit));
    world.send(amend("confirm", "y", "b"));
    assert_eq!(world.send(stay("d", &[7, 8])).reason, Some(Reason::AccountLimit));
    assert_eq!(world.send(stay("e", &[7])).status, Status::Committed);
}

#[test]
fn under_the_old_rules_a_held_replacement_ends_the_booking_at_once() {
    let mut world = World::stocked_under(Rules::V1);
    world.send(stay("a", &[0, 1]));
    world.send(change("b", &[1, 2], "a", 500));
    assert_eq!(states(&mut world), [BookingState::Replaced, BookingState::Held]);
    assert_eq!(booked(&mut world), ["1-2", "0"]);
}

#[test]
fn a_hold_on_a_retired_pool_is_confirmed_only_under_the_old_rules() {
    for (rules, reason) in [(Rules::V1, None), (Rules::V2, Some(Reason::Retired))] {
        let mut world = World::stocked_under(rules);
        world.send(with(trip("a", 1), "hold_ms", 500));
        world.send(json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": ["room"]}));
        assert_eq!(world.send(amend("confirm", "y", "a")).reason, reason);
    }
}

#[test]
fn a_booking_has_at_most_32_held_replacements() {
    let mut world = World::stocked();
    world.send(stay("a", &[0]));
    let reasons: Vec<_> = (0..33).map(|n| world.order(change(&format!("b{n}"), &[1], "a", 1)).reason).collect();
    assert_eq!(reasons, [vec![None; 32], vec![Some(Reason::TooComplex)]].concat());
    assert_eq!(world.send(with(stay("c", &[1]), "replaces", "a")).status, Status::Committed);
}

#[test]
fn a_held_replacement_is_certified_only_until_its_original_expires() {
    for (rules, first_ms, is_cut_short) in
        [(Rules::LATEST, 100, true), (Rules::LATEST, 900, false), (Rules::V3, 100, false)]
    {
        let mut world = World::stocked_under(rules);
        let first = world.send(with(stay("a", &[0]), "hold_ms", first_ms));
        let second = world.send(change("b", &[1], "a", 500));
        let expires_ms = if is_cut_short { first.expires_ms } else { second.time_ms.map(|time_ms| time_ms + 500) };
        assert_eq!(second.expires_ms, expires_ms);
        assert_eq!(world.main().app.read_booking(ACCOUNT, "b").expires_ms, expires_ms.min(first.expires_ms));
    }
}

#[test]
fn a_held_replacement_can_be_confirmed_until_it_expires_though_its_original_has_a_deadline() {
    for (released, is_cut_short) in [(1, true), (0, false)] {
        let mut world = World::stocked();
        let deadline = world.main().time_ms + 100;
        crate::pulling::set_rules(&mut world, &["room"], json!({"cancel_until_ms": deadline}));
        world.send(stay("a", &[0]));
        world.send(with(amend("cancel", "leg", "a"), "legs", [released]));
        let expires_ms = world.send(change("b", &[1], "a", 500)).expires_ms.unwrap();
        assert_eq!(expires_ms == deadline, is_cut_short);
        world.main().time_ms = expires_ms - 2;
        assert_eq!(world.send(amend("confirm", "y", "b")).effect, Some(Effect::Confirmed));
    }
}

/// Under these rules `a` is held with a deadline for cancelling, which this returns. `b` would replace it, and `a` is confirmed.
fn confirmed_beside(rules: Rules, deadline_in_ms: u64, b: Value) -> (World, u64) {
    let mut world = World::stocked_under(rules);
    let deadline = world.main().time_ms + deadline_in_ms;
    crate::pulling::set_rules(&mut world, &["room"], json!({"cancel_until_ms": deadline}));
    world.send(with(stay("a", &[0]), "hold_ms", 900));
    assert_eq!(world.send(with(b, "hold_ms", 500)).reason, None);
    assert_eq!(world.send(amend("confirm", "x", "a")).effect, Some(Effect::Confirmed));
    (world, deadline)
}

fn assert_a_is_bound(world: &mut World) {
    for late in [amend("cancel", "n", "a"), with(stay("c", &[2]), "replaces", "a")] {
        assert_eq!(world.send(late).reason, Some(Reason::CancelUntilMs));
    }
}

#[test]
fn confirming_a_hold_cancels_a_replacement_that_would_outlast_its_deadline() {
    for deadline_in_ms in [0, 100] {
        let (mut world, deadline) = confirmed_beside(Rules::LATEST, deadline_in_ms, change("b", &[1], "a", 500));
        assert_eq!(states(&mut world), [BookingState::Booked, BookingState::Cancelled]);
        assert_eq!(world.send(amend("confirm", "y", "b")).reason, Some(Reason::Cancelled));
        world.main().time_ms = world.main().time_ms.max(deadline);
        assert_a_is_bound(&mut world);
        assert_eq!(booked(&mut world), ["0", "0"]);
    }
}

#[test]
fn confirming_a_hold_takes_no_time_from_any_other_replacement() {
    let keeps_the_room = crate::keeping::rebook("b", "a", json!({}), 5);
    for (deadline_in_ms, b) in [(800, change("b", &[1], "a", 500)), (0, keeps_the_room)] {
        let (mut world, _) = confirmed_beside(Rules::LATEST, deadline_in_ms, b);
        world.main().time_ms = world.main().app.read_booking(ACCOUNT, "b").expires_ms.unwrap() - 2;
        assert_eq!(world.send(amend("confirm", "y", "b")).effect, Some(Effect::Confirmed));
    }
}

/// What a read, an attestation and an extension say of `b`'s deadline.
fn deadlines_of_b(world: &mut World) -> [Option<u64>; 3] {
    let [attested, extended] =
        [amend("attest", "t", "b"), crate::extending::extend("e", "b", 600)].map(|op| world.send(op).expires_ms);
    [world.main().app.read_booking(ACCOUNT, "b").expires_ms, attested, extended]
}

#[test]
fn a_replacement_that_rules_4_left_beside_a_confirmed_hold_is_bound_by_its_deadline() {
    for (rules, reason) in [(Rules::V4, None), (Rules::V5, Some(Reason::CancelUntilMs))] {
        let (mut world, deadline) = confirmed_beside(Rules::V4, 100, change("b", &[1], "a", 500));
        world.set_rules(rules);
        assert_eq!(deadlines_of_b(&mut world) == [Some(deadline); 3], rules == Rules::V5);
        world.main().time_ms = deadline;
        assert_a_is_bound(&mut world);
        assert_eq!(world.send(amend("confirm", "y", "b")).reason, reason);
    }
}

#[test]
fn a_replacement_of_rules_3_is_shown_to_end_with_its_original() {
    let mut world = World::stocked_under(Rules::V3);
    let first = world.send(with(stay("a", &[0]), "hold_ms", 100));
    world.send(change("b", &[1], "a", 500));
    world.set_rules(Rules::LATEST);
    assert_eq!(deadlines_of_b(&mut world), [first.expires_ms; 3]);
}
