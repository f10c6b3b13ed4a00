//! A replacement that names only some of its partition's ledgers, or adds pools to a leg that it keeps.

use chimera_ops::wire::{Body, Want};
use chimera_ops::*;
use chimera_types::{Application, Rejection, Rules};
use serde_json::{Value, json};

use crate::capping::restore_all;
use crate::changing::stocked;
use crate::harness::*;
use crate::keeping::counted;
use crate::pulling::set_rules;

const NIGHTS: [&str; 5] = ["R/2027-07-11", "R/2027-07-12", "R/2027-07-13", "R/2027-07-14", "R/2027-07-15"];

/// The booking `a` has rooms 4 and 5 for the first three nights, and a seat.
fn world_with_stay(rules: Value) -> World {
    let mut world = stocked();
    NIGHTS.iter().for_each(|night| _ = world.stock("hotel", night, "0-9", "hotel+rail"));
    set_rules(&mut world, &NIGHTS, rules);
    let mut stay = trip("a", 1);
    stay["legs"][0] = json!({"ledger": "hotel", "pools": NIGHTS[..3], "units": [4, 5]});
    assert_eq!(world.send(stay).reason, None);
    world
}

fn lengthen(key: &str, old: &str, parts: Value) -> Value {
    let legs = [with(with(parts, "ledger", "hotel"), "keep", 0), json!({"ledger": "rail", "keep": 1})];
    json!({"op": "book", "key": key, "replaces": old, "legs": legs})
}

fn refusal(world: &mut World, parts: Value) -> Option<Reason> {
    let key = world.main().time_ms.to_string();
    world.send(lengthen(&key, "a", parts)).reason
}

#[test]
fn a_booking_that_has_lost_a_ledger_can_be_replaced_but_not_under_older_rules() {
    let change = json!({"op": "book", "key": "b", "replaces": {"partition": "hotel+rail", "booking": "a"},
        "legs": [{"ledger": "hotel", "keep": 0, "units": [1]}]});
    let mut world = stocked();
    world.send(trip("a", 2));
    world.send(with(amend("cancel", "no train", "a"), "legs", json!([1])));
    let outcome = world.send(change.clone());
    assert_eq!((outcome.partition.as_deref(), units(&outcome)), (Some("hotel+rail"), vec![vec![1]]));
    restore_all(&mut world);
    assert_eq!((world.main().state("a"), counted(&mut world)), (BookingState::Replaced, [1, 0]));
    assert_eq!(world.main().app.read_legs(RAIL, ACCOUNT, "b", chimera_inventory::View::Decided).holds, []);

    let mut world = World::stocked_under(Rules::V5);
    world.send(trip("a", 2));
    let batch = world.main().batch(&[change]);
    assert_eq!(world.main().try_extend(&[HOTEL, RAIL], vec![batch]), Err("a batch is malformed".into()));
}

#[test]
fn added_nights_meet_the_minimum_together_with_the_stay() {
    let mut world = world_with_stay(json!({"min_nights": 3, "cancel_until_ms": 1}));
    assert_eq!(refusal(&mut world, json!({"add": [NIGHTS[4]]})), Some(Reason::MinNights));
    assert_eq!(refusal(&mut world, json!({"add": [NIGHTS[2]]})), Some(Reason::Invalid));
    assert_eq!(refusal(&mut world, json!({"add": ["nowhere"]})), Some(Reason::UnknownPool));
    let same = lengthen("b", "a", json!({"add": [NIGHTS[3]], "same_units": true}));
    let outcome = world.send(same.clone());
    assert_eq!(units(&outcome), [vec![4, 5], vec![4, 5], vec![4, 5], vec![4, 5], vec![0]]);
    assert_eq!(Vec::from_iter(outcome.holds.iter().map(|hold| hold.leg)), [0, 0, 0, 0, 1]);
    let any = world.send(lengthen("c", "b", json!({"add": [NIGHTS[4]]})));
    assert_eq!((&*any.holds[4].pool, &*any.holds[4].units), (NIGHTS[4], &[0, 1][..]));
    restore_all(&mut world);
    assert_eq!((world.send(same).holds, counted(&mut world)), (outcome.holds, [10, 1]));
}

#[test]
fn a_stay_can_lose_a_night_and_gain_another_at_once() {
    let mut world = world_with_stay(json!({"min_nights": 3}));
    assert_eq!(refusal(&mut world, json!({"pools": NIGHTS[2..3], "add": [NIGHTS[3]]})), Some(Reason::MinNights));
    assert_eq!(refusal(&mut world, json!({"pools": NIGHTS[1..3], "add": [NIGHTS[3]]})), None);
    assert_eq!([0, 1, 3].map(|night| world.main().pool(HOTEL, NIGHTS[night])[1].clone()), ["", "4-5", "0-1"]);
}

#[test]
fn an_added_night_is_a_new_sale() {
    let on_night = |op| json!({"op": op, "key": "bar", "ledger": "hotel", "pools": [NIGHTS[3]]});
    let ruled = |rules| with(on_night("set_rules"), "rules", rules);
    let limit = json!({"op": "limit_account", "key": "bar", "ledger": "hotel", "account": ACCOUNT, "max_units": 7});
    let mut rival = trip("rival", 1);
    rival["legs"][0] = json!({"ledger": "hotel", "pools": [NIGHTS[3]], "units": [5]});
    for (bar, reason) in [
        (with(on_night("close"), "units", "5"), Reason::UnitUnavailable),
        (rival, Reason::UnitUnavailable),
        (on_night("retire"), Reason::UnknownPool),
        (ruled(json!({"stop_sell": true})), Reason::StopSell),
        (ruled(json!({"offer_keys": [secret(7).identity()]})), Reason::OfferKeys),
        (limit, Reason::AccountLimit),
    ] {
        let mut world = world_with_stay(json!({}));
        world.send(bar);
        assert_eq!(refusal(&mut world, json!({"add": [NIGHTS[3]], "same_units": true})), Some(reason));
        assert_eq!(world.main().state("a"), BookingState::Booked);
    }
}

#[test]
fn the_leg_takes_the_earlier_deadline_and_the_offer_of_its_added_night() {
    let mut world = world_with_stay(json!({"cancel_until_ms": 9_000_000}));
    set_rules(&mut world, &NIGHTS[3..4], json!({"offer_keys": [secret(7).identity()]}));
    let option = json!({"ledger": "hotel", "keep": 0, "add": [NIGHTS[3]]});
    let quote = json!({"partition": "hotel+rail", "account": ACCOUNT, "key": "b", "leg": 0, "option": option,
        "replaces": "a", "terms": "07".repeat(32), "expires_ms": u64::MAX, "cancel_until_ms": 8_000_000});
    let offer = json!(serde_json::from_value::<Quote>(quote).unwrap().sign(&NETWORK, secret(7)).unwrap());
    let other = lengthen("b", "a", json!({"add": [NIGHTS[3]], "same_units": true, "offer": offer}));
    let batch = world.main().batch(&[other]);
    assert_eq!(world.main().app.admit(&batch).err(), Some(Rejection::Invalid));
    assert_eq!(world.send(lengthen("b", "a", json!({"add": [NIGHTS[3]], "offer": offer}))).reason, None);
    let booking = world.main().app.read_booking(ACCOUNT, "b");
    assert_eq!((booking.cancel_until_ms, booking.legs.len()), (Some(8_000_000), 1));
}

#[test]
fn a_held_addition_is_bound_by_its_own_pool_and_not_by_the_kept_ones() {
    for (night, barred) in [(0, None), (3, Some(Reason::Retired))] {
        let mut world = world_with_stay(json!({"max_hold_ms": 60_000}));
        world.send(with(lengthen("b", "a", json!({"add": [NIGHTS[3]]})), "hold_ms", 9_000));
        assert_eq!(counted(&mut world), [8, 1]);
        assert_eq!(world.send(with(amend("extend", "more", "b"), "hold_ms", 70_000)).reason, Some(Reason::MaxHoldMs));
        world.send(json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": [NIGHTS[night]]}));
        assert_eq!(world.send(amend("confirm", "y", "b")).reason, barred);
    }
}

#[test]
fn a_gateway_guesses_what_an_addition_wants_and_that_changes_no_digest() {
    let mut world = world_with_stay(json!({}));
    let op = operation(lengthen("b", "a", json!({"add": [NIGHTS[3]], "same_units": true})));
    let stated = op.compile(&NETWORK, None).unwrap().body;
    let mut bundle = stated.bundle().unwrap().clone();
    world.main().app.fit_additions(ACCOUNT, &mut bundle);
    assert_eq!(bundle.choices[0].want, Want::Units([4, 5].into_iter().collect()));
    assert_eq!(Body::Book(bundle).digest(&mut Vec::new()), stated.digest(&mut Vec::new()));
}
