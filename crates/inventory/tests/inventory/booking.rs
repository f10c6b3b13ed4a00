use chimera_ops::*;
use chimera_types::Rules;
use chimera_types::{Application, Rejection};
use serde_json::{Value, json};

use crate::harness::*;

fn hotel_leg(key: &str, leg: Value) -> Value {
    let legs = json!([{"ledger": "rail", "pools": ["seat"], "count": 1}, with(leg, "ledger", "hotel")]);
    json!({"op": "book", "key": key, "legs": legs})
}

#[test]
fn a_bundle_takes_the_lowest_units_of_every_leg_or_nothing() {
    let mut world = World::stocked();
    assert_eq!(units(&world.send(trip("a", 2))), [[0, 1], [0, 1]]);
    for (leg, reason) in [
        (json!({"pools": ["room"], "count": 9}), Reason::SoldOut),
        (json!({"pools": ["room"], "units": [1, 2]}), Reason::UnitUnavailable),
        (json!({"pools": ["room"], "units": [10]}), Reason::UnitUnavailable),
        (json!({"pools": ["room", "seat"], "count": 1}), Reason::UnknownPool),
        (json!({"any_of": [{"pools": ["x"], "count": 1}, {"pools": ["room"], "count": 9}]}), Reason::SoldOut),
    ] {
        let outcome = world.send(hotel_leg(&leg.to_string()[..].replace(['"', ':', '{'], ""), leg));
        assert_eq!((outcome.status, outcome.reason, outcome.leg), (Status::Refused, Some(reason), Some(1)));
        assert_eq!(world.main().pool(HOTEL, "room"), ["2-9", "0-1", ""]);
        assert_eq!(world.main().pool(RAIL, "seat"), ["2-9", "0-1", ""]);
    }
}

#[test]
fn any_of_takes_the_first_option_that_is_wholly_available() {
    let mut world = World::stocked();
    world.stock("hotel", "suite", "5", "hotel+rail");
    let options = json!([
        {"pools": ["nowhere"], "count": 1},
        {"pools": ["room", "suite"], "count": 2},
        {"pools": ["suite", "room"], "units": [5]},
        {"pools": ["room"], "count": 1}]);
    let outcome = world.send(hotel_leg("a", json!({"any_of": options})));
    let holds: Vec<_> = outcome.holds.iter().map(|hold| (hold.leg, &*hold.pool, hold.units.clone())).collect();
    assert_eq!(holds, [(0, "seat", vec![0]), (1, "suite", vec![5]), (1, "room", vec![5])]);
    assert_eq!(world.main().pool(HOTEL, "room"), ["0-4,6-9", "5", ""]);
}

#[test]
fn same_units_finds_the_lowest_room_that_is_free_every_night() {
    let mut world = World::stocked();
    world.stock("hotel", "tuesday", "3,7-8,20", "hotel+rail");
    let stay = json!({"pools": ["room", "tuesday"], "count": 2, "same_units": true});
    assert_eq!(units(&world.send(hotel_leg("a", stay.clone())))[1..], [[3, 7], [3, 7]]);
    assert_eq!(world.send(hotel_leg("b", stay)).reason, Some(Reason::SoldOut));
}

#[test]
fn a_repeated_key_gets_its_first_outcome_and_another_body_is_an_error() {
    let mut world = World::stocked();
    let uuid = "0f8fad5b-d9cb-469f-a165-70867728950e";
    let firsts = [trip(uuid, 6), trip("b", 6)].map(|op| (world.send(op.clone()), op));
    world.send(amend("cancel", "undo", uuid));
    for (first, op) in firsts {
        let again = world.send(op);
        assert_ne!(again.certificate, first.certificate);
        assert_eq!(Outcome { certificate: None, ..again }, Outcome { certificate: None, ..first });
    }
    for other in [trip(uuid, 1), with(trip(uuid, 6), "traveler", "u"), amend("cancel", "b", uuid), trip("undo", 1)] {
        assert_eq!(world.send(other).error.unwrap().code, ErrorCode::KeyReused);
    }
    assert_eq!(world.send(trip(&uuid.to_uppercase(), 10)).status, Status::Committed);
}

#[test]
fn a_body_is_the_same_whether_its_pools_travel_as_digests_or_numbers() {
    let mut world = World::new(u64::MAX);
    // Batches have a date from the first block on.
    world.main().commit(vec![]);
    let by_digest = world.main().batch(&[trip("a", 1)]);
    world.stock("hotel", "room", "0-9", "hotel+rail");
    world.stock("rail", "seat", "0-9", "hotel+rail");
    let by_number = world.main().batch(&[trip("a", 1)]);
    assert_eq!(by_digest.size(), by_number.size() + 32 + chimera_types::encode(&chimera_ops::Advice::default()).len());
    let [first, again] = [by_digest, by_number.clone()].map(|batch| world.main().send_batch(batch, &trip("a", 1)));
    assert_eq!((again.status, again.height, again.holds), (Status::Committed, first.height, first.holds));

    let mut behind = World::new(u64::MAX);
    let chain = behind.main();
    assert_eq!(chain.app.admit(&by_number), Err(Rejection::Early));
    let block = chain.commit(vec![by_number]);
    assert!(!chain.app.receipts(&block).unwrap().had_effect(0));
}

#[test]
fn a_cancellation_says_what_it_found() {
    let mut world = World::stocked();
    world.send(trip("a", 3));
    world.send(trip("big", 8));
    for (key, booking, effect) in [
        ("c1", "a", Effect::Released),
        ("c2", "a", Effect::AlreadyCancelled),
        ("c3", "big", Effect::WasRefused),
        ("c1", "a", Effect::Released),
    ] {
        assert_eq!(world.send(amend("cancel", key, booking)).effect, Some(effect), "{key}");
    }
    assert_eq!(world.send(amend("cancel", "c4", "late")).reason, Some(Reason::Preempted));
    assert_eq!(world.send(amend("cancel", "c5", "c1")).reason, Some(Reason::UnknownBooking));
    assert_eq!(world.send(trip("late", 1)).reason, Some(Reason::Cancelled));
    assert_eq!(world.main().pool(HOTEL, "room"), ["0-9", "", ""]);
    let states = ["a", "big", "late", "never"].map(|key| world.main().state(key));
    assert_eq!(states, [BookingState::Cancelled, BookingState::Refused, BookingState::Refused, BookingState::Unknown]);
}

#[test]
fn a_cancel_that_finds_nothing_is_refused_unless_its_key_has_an_older_answer() {
    let mut world = World::stocked_under(Rules::V3);
    let first = world.send(amend("cancel", "old", "late"));
    world.set_rules(Rules::LATEST);
    let again = world.send(amend("cancel", "old", "late"));
    assert_eq!((again.status, again.effect, again.height), (Status::Committed, Some(Effect::Preempted), first.height));
    for op in [amend("cancel", "new", "late"), with(amend("cancel", "leg", "other"), "legs", [0])] {
        let refusal = world.send(op);
        assert_eq!((refusal.status, refusal.reason, refusal.effect), (Status::Refused, Some(Reason::Preempted), None));
    }
    assert_eq!(["late", "other"].map(|key| world.send(trip(key, 1)).reason), [Some(Reason::Cancelled); 2]);
}

#[test]
fn giving_up_refuses_a_key_that_has_no_outcome_and_changes_no_other() {
    let (mut world, give_up) = (World::stocked(), |op| with(op, "give_up", true));
    let made = world.send(trip("made", 1));
    let again = world.send(give_up(trip("made", 1)));
    assert_eq!((again.status, again.height, again.holds), (Status::Committed, made.height, made.holds));
    assert_eq!(world.send(give_up(trip("made", 2))).error.unwrap().code, ErrorCode::KeyReused);
    for op in [trip("late", 1), with(trip("change", 2), "replaces", "made")] {
        assert_eq!([give_up(op.clone()), op].map(|op| world.send(op).reason), [Some(Reason::GivenUp); 2]);
    }
    assert_eq!(["made", "late"].map(|key| world.main().state(key)), [BookingState::Booked, BookingState::Refused]);
    assert_eq!(world.main().pool(HOTEL, "room"), ["1-9", "0", ""]);
}

#[test]
fn a_replacement_may_reuse_units_and_changes_nothing_when_refused() {
    let mut world = World::stocked();
    world.send(trip("old", 6));
    assert_eq!(world.send(with(trip("huge", 11), "replaces", "old")).reason, Some(Reason::SoldOut));
    assert_eq!(world.main().state("old"), BookingState::Booked);
    assert_eq!(world.main().pool(HOTEL, "room"), ["6-9", "0-5", ""]);

    assert_eq!(world.send(with(trip("new", 8), "replaces", "old")).status, Status::Committed);
    assert_eq!(world.main().state("old"), BookingState::Replaced);
    assert_eq!(world.send(with(trip("rival", 1), "replaces", "old")).reason, Some(Reason::Replaced));
    assert_eq!(world.send(with(trip("stray", 1), "replaces", "none")).reason, Some(Reason::UnknownBooking));
    assert_eq!(world.send(amend("cancel", "c", "old")).effect, Some(Effect::AlreadyReplaced));
    assert_eq!(world.main().pool(RAIL, "seat"), ["8-9", "0-7", ""]);
}

#[test]
fn the_largest_bundle_fits_a_batch_and_the_last_unit_can_be_sold() {
    let mut world = World::stocked();
    let nights: Vec<_> = (0..31).map(|night| format!("n{night}")).collect();
    world.send(json!({"op": "stock", "key": "s", "ledger": "hotel", "pools": nights, "units": "1-65535", "partition": "hotel"}));
    let mut options = vec![json!({"pools": nights, "units": (0..32).step_by(2).collect::<Vec<_>>()}); 31];
    options.push(json!({"pools": nights, "count": 16}));
    let outcome =
        world.send(json!({"op": "book", "key": "a", "legs": vec![json!({"ledger": "hotel", "any_of": options}); 8]}));
    assert_eq!(outcome.holds.len(), 8 * 31);
    let chain = world.chain("hotel");
    let [large, unknown] = ["a", "z"].map(|key| chain.batch(&[with(amend("cancel", "c", key), "partition", "hotel")]));
    assert!(chain.app.admit(&large).unwrap().work >= chain.app.admit(&unknown).unwrap().work + 8 * 31);
    world.send(json!({"op": "book", "key": "b", "legs": [{"ledger": "hotel", "pools": ["n0"], "units": [65535]}]}));
    assert_eq!(world.chain("hotel").pool(HOTEL, "n0"), ["129-65534", "1-128,65535", ""]);
}
