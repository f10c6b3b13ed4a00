//! A replacement that keeps some legs.

use chimera_inventory::{LAPSE_WAIT_MS, RETENTION_MS, plan};
use chimera_ops::wire::{Body, Command};
use chimera_ops::*;
use chimera_types::{Application, Rejection, Rules};
use serde_json::{Value, json};

use crate::capping::{capped_world, restore_all};
use crate::harness::*;
use crate::lapsing::{merge, solo_at};
use crate::merging::split;
use crate::pulling::{batch, compile, set_rules};
use crate::replacing::booked;
use crate::retention::{retire, wait};

/// Keeps leg 0, or these `parts` of it, and takes this seat.
pub fn rebook(key: &str, old: &str, parts: Value, seat: u16) -> Value {
    let legs = [
        with(with(parts, "ledger", "hotel"), "keep", 0),
        json!({"ledger": "rail", "pools": ["seat"], "units": [seat]}),
    ];
    json!({"op": "book", "key": key, "replaces": old, "legs": legs})
}

fn refusal(world: &mut World, op: Value) -> (Reason, u8) {
    let outcome = world.send(op);
    assert_eq!(outcome.status, Status::Refused);
    (outcome.reason.unwrap(), outcome.leg.unwrap())
}

pub fn counted(world: &mut World) -> [u64; 2] {
    [HOTEL, RAIL].map(|ledger| world.main().app.read_account(ledger, ACCOUNT).unwrap().units)
}

#[test]
fn a_kept_leg_is_no_new_sale_and_keeps_its_deadline() {
    let on_rooms = |op| json!({"op": op, "key": "bar", "ledger": "hotel", "pools": ["room"]});
    let rules = json!({"min_pools": 2, "max_hold_ms": 1, "sell_until_ms": 1, "max_per_account": 1});
    let limit = json!({"op": "limit_account", "key": "bar", "ledger": "hotel", "account": ACCOUNT, "max_units": 1});
    for bar in [on_rooms("close"), on_rooms("retire"), with(on_rooms("set_rules"), "rules", rules), limit] {
        let mut world = capped_world();
        set_rules(&mut world, &["room"], json!({"cancel_until_ms": 1}));
        world.send(trip("a", 2));
        world.send(bar);
        let outcome = world.send(rebook("b", "a", json!({}), 7));
        assert_eq!((units(&outcome), &*outcome.holds[0].pool), (vec![vec![0, 1], vec![7]], "room"));
        assert_eq!(world.send(with(rebook("c", "b", json!({}), 8), "hold_ms", 9_000)).reason, None);
        restore_all(&mut world);
        assert_eq!(world.send(amend("confirm", "y", "c")).effect, Some(Effect::Confirmed));
        assert_eq!(booked(&mut world), ["0-1", "8"]);
        assert_eq!(refusal(&mut world, amend("cancel", "n", "c")), (Reason::CancelUntilMs, 0));
        assert_eq!(world.send(rebook("b", "a", json!({}), 7)).holds, outcome.holds);
    }
}

#[test]
fn legs_and_their_deadlines_go_by_their_new_numbers() {
    let mut world = World::stocked();
    set_rules(&mut world, &["room"], json!({"cancel_until_ms": 5_000_000}));
    world.send(trip("a", 1));
    set_rules(&mut world, &["room"], json!({"cancel_until_ms": 1}));
    let change = |key: &str, rooms: u32| {
        json!({"op": "book", "key": key, "replaces": "a", "legs": [
            {"ledger": "rail", "keep": 1}, {"ledger": "rail", "pools": ["seat"], "count": 1},
            {"ledger": "hotel", "keep": 0}, {"ledger": "hotel", "pools": ["room"], "count": rooms}]})
    };
    assert_eq!(refusal(&mut world, change("many", 10)), (Reason::SoldOut, 3));
    let holds = world.send(change("b", 1)).holds.into_iter().map(|hold| (hold.leg, hold.units[0]));
    assert_eq!(Vec::from_iter(holds), [(0, 0), (1, 1), (2, 0), (3, 1)]);
    assert_eq!(refusal(&mut world, amend("cancel", "n", "b")), (Reason::CancelUntilMs, 3));
    world.main().time_ms = 5_000_000;
    assert_eq!(refusal(&mut world, amend("cancel", "later", "b")), (Reason::CancelUntilMs, 2));
}

#[test]
fn a_part_of_a_leg_must_meet_the_minimum_stay_and_the_rest_its_deadline() {
    let (mut world, nights) = (World::stocked(), ["room", "tue", "wed"]);
    nights[1..].iter().for_each(|night| _ = world.stock("hotel", night, "0-9", "hotel+rail"));
    set_rules(&mut world, &nights, json!({"min_pools": 2, "cancel_until_ms": 5_000_000}));
    let mut stay = trip("a", 3);
    stay["legs"][0]["pools"] = json!(nights);
    world.send(stay);
    for (parts, reason) in [
        (json!({"pools": ["room"]}), Reason::MinPools),
        (json!({"pools": ["room", "thu"]}), Reason::NotInLeg),
        (json!({"units": [2, 3]}), Reason::NotInLeg),
    ] {
        assert_eq!(refusal(&mut world, rebook(&parts.to_string(), "a", parts, 0)), (reason, 0));
    }
    let shorter = world.send(rebook("b", "a", json!({"pools": ["tue", "room"], "units": [0, 2]}), 0));
    assert_eq!((units(&shorter), counted(&mut world)), (vec![vec![0, 2], vec![0, 2], vec![0]], [4, 1]));
    assert_eq!(["room", "wed"].map(|night| world.main().pool(HOTEL, night)[1].clone()), ["0,2", ""]);

    world.main().time_ms = 5_000_000;
    assert_eq!(refusal(&mut world, rebook("c", "b", json!({"units": [0]}), 0)), (Reason::CancelUntilMs, 0));
    assert_eq!(world.send(rebook("d", "b", json!({"units": [0, 2]}), 1)).reason, None);
}

#[test]
fn only_a_leg_that_stands_on_that_ledger_can_be_kept() {
    let mut world = World::stocked();
    world.send(trip("a", 2));
    let keeping = |key: &str, old: &str, [hotel, rail]: [u8; 2]| {
        json!({"op": "book", "key": key, "replaces": old,
            "legs": [{"ledger": "hotel", "keep": hotel}, {"ledger": "rail", "keep": rail, "units": [1]}]})
    };
    assert_eq!(refusal(&mut world, keeping("crossed", "a", [1, 0])), (Reason::UnknownLeg, 0));
    assert_eq!(refusal(&mut world, keeping("beyond", "a", [0, 7])), (Reason::UnknownLeg, 1));
    assert_eq!(world.send(keeping("stray", "none", [0, 1])).reason, Some(Reason::UnknownBooking));
    assert_eq!(units(&world.send(keeping("b", "a", [0, 1]))), [vec![0, 1], vec![1]]);
    world.send(with(amend("cancel", "n", "b"), "legs", [1]));
    assert_eq!(refusal(&mut world, keeping("released", "b", [0, 1])), (Reason::UnknownLeg, 1));
    assert_eq!(booked(&mut world), ["0-1", ""]);

    // They name no pool, and their keys last all the same.
    let refused = [keeping("stray", "none", [0, 1]), keeping("beyond", "a", [0, 7])];
    let firsts = refused.clone().map(|op| world.send(op).height);
    retire(&mut world, "rail", "seat");
    (0..3).for_each(|_| wait(world.main(), RETENTION_MS));
    assert_eq!(refused.map(|op| world.send(op).height), firsts);
}

#[test]
fn validators_take_no_keep_that_a_gateway_would_refuse_and_older_rules_none_at_all() {
    let mut world = World::stocked();
    let (key, bundle) = compile(&rebook("b", "a", json!({}), 1));
    let spoilers: [fn(&mut wire::Bundle); 6] = [
        |bundle| bundle.replaces = None,
        |bundle| bundle.kept[0].from = 8,
        |bundle| bundle.kept[0].leg = 2,
        |bundle| bundle.kept[0].ledger = AIR,
        |bundle| bundle.kept[0].units = Some(Units::default()),
        |bundle| bundle.kept.push(Keep { leg: 1, ..bundle.kept[0].clone() }),
    ];
    for spoil in spoilers {
        let mut bundle = bundle.clone();
        spoil(&mut bundle);
        let entry = batch(world.main(), &[Command { key: key.clone(), body: Body::Book(bundle) }]);
        assert_eq!(world.main().app.admit(&entry), Err(Rejection::Invalid));
    }
    let by_leg = compile(&with(trip("a", 1), "on_revoke", "leg")).1;
    assert_eq!([bundle, by_leg].map(|bundle| Body::Book(bundle).is_known_to(Rules::V3)), [false; 2]);
}

#[test]
fn kept_units_count_once_and_serve_no_other_leg() {
    let one_more = |key: &str, old: &str, hold_ms: Option<u64>| {
        let mut op = with(rebook(key, old, json!({}), 0), "hold_ms", hold_ms);
        op["legs"].as_array_mut().unwrap().push(json!({"ledger": "hotel", "pools": ["room"], "count": 1}));
        op
    };
    let limit = |most: u32| json!({"op": "limit_account", "key": most.to_string(), "ledger": "hotel", "account": ACCOUNT, "max_units": most});
    let mut world = World::stocked();
    world.send(trip("a", 2));
    world.send(limit(2));
    assert_eq!(refusal(&mut world, one_more("b", "a", None)), (Reason::AccountLimit, 2));
    world.send(limit(3));
    for (key, hold_ms) in [("held", Some(9_000)), ("c", None)] {
        assert_eq!(units(&world.send(one_more(key, "a", hold_ms))), [vec![0, 1], vec![0], vec![2]]);
        assert_eq!(counted(&mut world)[0], 3);
    }
    world.send(amend("cancel", "n", "c"));
    assert_eq!((counted(&mut world), booked(&mut world)), Default::default());

    for (most, reason) in [(2, Some(Reason::MaxPerAccount)), (3, None)] {
        let mut world = capped_world();
        world.send(trip("a", 2));
        set_rules(&mut world, &["room"], json!({"max_per_account": most}));
        (0..3).for_each(|_| _ = (world.main().commit(vec![]), world.carry()));
        assert_eq!(crate::capping::book_capped(&mut world, one_more("b", "a", None)), reason);
    }

    // A gateway doesn't count on them either, and pulls.
    let mut world = World::stocked();
    world.stock("hotel", "room", "10", "hotel");
    world.send(trip("a", 10));
    set_rules(&mut world, &["room"], json!({"shared": true}));
    let (bundle, base) = (compile(&one_more("b", "a", None)).1, world.chain("hotel"));
    let others = [(base.id, base.app.sight(&bundle, HOTEL, 0).pullable)];
    let own = world.main().app.own_supply(ACCOUNT, &bundle);
    assert_eq!(plan(&bundle, (&own, &Default::default()), &others, 0).ok().map(|pulls| pulls.len()), Some(1));
}

#[test]
fn units_of_a_retired_pool_stop_counting_once_although_they_change_hands_during_the_pass() {
    let mut world = World::new(u64::MAX);
    for (ledger, pool) in [("hotel", "room"), ("hotel", "other"), ("rail", "seat")] {
        world.stock(ledger, pool, "0-9999", "hotel+rail");
    }
    ["a", "b"].into_iter().for_each(|key| _ = world.send(trip(key, 1)));
    for thousand in 0..9 {
        let mut fillers = Vec::from_iter((0..1_000).map(|n| trip(&format!("{thousand}-{n}"), 1)));
        fillers.iter_mut().for_each(|op| op["legs"][0]["pools"] = json!(["other"]));
        let entry = world.main().batch(&fillers);
        world.main().commit(vec![entry]);
    }
    world.send(with(rebook("b2", "b", json!({}), 1), "hold_ms", 60_000));
    retire(&mut world, "hotel", "room");
    world.main().commit(vec![]);
    assert_eq!(counted(&mut world)[0], 9_000);
    world.send(rebook("a2", "a", json!({}), 0));
    assert_eq!(world.send(amend("confirm", "y", "b2")).effect, Some(Effect::Confirmed));
    wait(world.main(), 1_000);
    assert_eq!(counted(&mut world)[0], 9_000);
}

#[test]
fn a_hold_on_a_retired_pool_does_not_become_permanent_by_being_kept() {
    let mut world = World::stocked();
    world.send(with(trip("a", 1), "hold_ms", 9_000));
    retire(&mut world, "hotel", "room");
    assert_eq!(refusal(&mut world, rebook("b", "a", json!({}), 1)), (Reason::Retired, 0));
    world.send(with(rebook("c", "a", json!({}), 1), "hold_ms", 5_000));
    assert_eq!(world.send(amend("confirm", "y", "c")).reason, Some(Reason::Retired));
}

#[test]
fn kept_units_stay_booked_through_an_outage_whatever_becomes_of_the_replacement() {
    let mut world = World::stocked();
    world.send(trip("a", 1));
    let ends_ms = world.send(with(rebook("held", "a", json!({}), 4), "hold_ms", 500)).expires_ms.unwrap();
    world.main().commit(vec![]);
    solo_at(world.main(), HOTEL, ends_ms + LAPSE_WAIT_MS);
    assert_eq!((world.main().state("held"), &*booked(&mut world)[0]), (BookingState::Expired, "0"));
    merge(world.main());

    let chain = world.main();
    split(chain, HOTEL, &[rebook("b", "a", json!({}), 5)]);
    chain.solo(HOTEL, vec![chain.batch(&[move_rooms("home", 10, "hotel+rail", "hotel")])]);
    assert_eq!(chain.pool(HOTEL, "room"), ["", "0", ""]);
    merge(chain);
    assert_eq!([chain.state("a"), chain.state("b")], [BookingState::Booked, BookingState::Unknown]);
    assert_eq!(units(&world.send(rebook("b", "a", json!({}), 5))), [[0], [5]]);
}

#[test]
fn a_retired_night_keeps_its_minimum_stay() {
    let nights = ["room/2027-07-14", "room/2027-07-15", "room/2027-07-16"];
    for (rule, reason) in [("min_nights", Reason::MinNights), ("min_pools", Reason::MinPools)] {
        let (mut world, mut stay) = (capped_world(), trip("a", 1));
        nights.iter().for_each(|night| _ = world.stock("hotel", night, "0-9", "hotel+rail"));
        set_rules(&mut world, &nights[..1], json!({rule: 2}));
        stay["legs"][0]["pools"] = json!(nights);
        world.send(stay);
        // A second retirement finds no rules any more.
        for key in ["r", "again"] {
            world.send(json!({"op": "retire", "key": key, "ledger": "hotel", "pools": nights[..1]}));
        }
        restore_all(&mut world);
        assert_eq!(refusal(&mut world, rebook("b", "a", json!({"pools": nights[..1]}), 5)), (reason, 0));
        assert_eq!(world.send(rebook("c", "a", json!({"pools": nights[..2]}), 5)).reason, None);
    }
}

#[test]
#[should_panic(expected = "the minimum is evaded")]
fn so_does_one_that_an_earlier_release_has_retired() {
    let nights = ["room/2027-07-14", "room/2027-07-15"];
    let (mut world, mut stay) = (World::stocked_under(chimera_types::Rules::V4), trip("a", 1));
    nights.iter().for_each(|night| _ = world.stock("hotel", night, "0-9", "hotel+rail"));
    set_rules(&mut world, &nights[..1], json!({"min_nights": 2}));
    stay["legs"][0]["pools"] = json!(nights);
    assert_eq!(world.send(stay).reason, None);
    world.send(json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": nights[..1]}));
    world.set_rules(chimera_types::Rules::LATEST);
    let shorter = world.send(rebook("b", "a", json!({"pools": nights[..1]}), 5));
    assert_eq!(shorter.reason, Some(Reason::MinNights), "the minimum is evaded");
}
