//! What a recovery keeps off sale, and how the base chain learns of the pools and units that it has forgotten.

use chimera_inventory::View;
use chimera_ops::{BookingState, Lot, Reason};
use chimera_types::{Rules, encode};
use serde_json::{Value, json};

use crate::amending::{closed, forgetting, on_rooms, recover};
use crate::capping::{capped_world, restore_all};
use crate::harness::*;
use crate::mending::rolled_back;

fn room(key: &str) -> Value {
    json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "pools": ["room"], "count": 1}]})
}

#[test]
fn a_pool_that_the_base_chain_forgot_is_known_to_it_and_never_private() {
    let after = |world: &mut World| {
        world.stock("hotel", "suite", "0-9", "hotel+rail");
    };
    let mut world = forgetting(|_| (), after);
    let close = |unit| with(on_rooms("close", &[unit]), "pools", vec!["suite"]);
    assert_eq!(world.send(close(0)).reason, None);
    world.stock("hotel", "suite", "0-9", "hotel");
    world.send(json!({"op": "retire", "key": "retire", "ledger": "hotel", "pools": ["suite"]}));
    assert!(world.main().app.read_pool(View::Decided, HOTEL, "suite").retired);
}

#[test]
fn units_that_differ_in_more_pools_than_a_block_can_list_all_go_off_sale_and_are_counted_anew() {
    let [mut backup, mut world] = [(); 2].map(|()| capped_world());
    [&mut backup, &mut world].into_iter().for_each(|world| _ = world.stock("hotel", "room", "40-41", "hotel"));
    world.send(move_rooms("home", 20, "hotel+rail", "hotel"));
    let mut out = with(move_rooms("out", 1, "hotel", "hotel+rail"), "units", vec![40]);
    out.as_object_mut().unwrap().remove("count");
    world.send(out);
    world.stock("hotel", "room", "50-51", "hotel+rail");
    assert_eq!(units(&world.send(trip("kept", 2)))[0], [40, 50]);
    let page = |page: u32| Vec::from_iter((0..1_000).map(|pool| format!("{page:064}{pool:064}")));
    for number in 0..17 {
        let op =
            json!({"op": "stock", "ledger": "hotel", "pools": page(number), "units": "0-0", "partition": "hotel+rail"});
        assert_eq!(world.send(with(op, "key", number.to_string())).reason, None);
    }
    std::mem::swap(world.chain("hotel"), backup.chain("hotel"));

    world.chain("air+hotel+rail").commit(Vec::new());
    let audit = recover(&mut world, &["hotel"]);
    assert!(audit.repairs.values().all(|repair| encode(repair).len() < 1_000));
    assert_eq!(audit.off_sale.iter().map(|(_, lot)| lot.units.len()).sum::<usize>(), 17_000 + 42);
    assert_eq!(world.main().state("kept"), BookingState::Booked);
    assert_eq!(world.send(trip("none", 1)).reason, Some(Reason::SoldOut));
    assert_eq!(world.send(with(on_rooms("close", &[0]), "pools", page(16))).reason, None);
    let restock = |units| world.stock("hotel", "room", units, "hotel").reason;
    let taken = Some(Reason::AlreadyStocked);
    assert_eq!(["40-40", "50-50", "0-39,41-41,51-51"].map(restock), [taken, taken, None]);
}

#[test]
fn a_pool_that_was_made_sold_and_retired_after_the_backup_is_not_stocked_again() {
    let after = |world: &mut World| {
        world.stock("hotel", "suite", "0-0", "hotel+rail");
        let mut suite = trip("sold", 1);
        suite["legs"][0]["pools"] = json!(["suite"]);
        assert_eq!(world.send(suite).reason, None);
        world.send(json!({"op": "retire", "key": "retire", "ledger": "hotel", "pools": ["suite"]}));
    };
    assert_eq!(forgetting(|_| (), after).stock("hotel", "suite", "0-0", "hotel").reason, Some(Reason::Retired));
}

#[test]
fn only_a_reopening_that_names_them_opens_the_units_that_a_recovery_has_closed() {
    let whole = |op: &str, key: &str| json!({"op": op, "key": key, "ledger": "hotel", "pools": ["room"]});
    for was_closed in [false, true] {
        let mut world = capped_world();
        world.send(trip("held", 2));
        was_closed.then(|| world.send(whole("close", "before")));
        let audit = recover(&mut world, &["hotel+rail"]);
        let lists = [audit.closed, audit.closed_twice]
            .map(|list| String::from_iter(list.iter().map(|(_, lot)| lot.units.to_string())));
        assert_eq!(lists, if was_closed { ["", "0-1"] } else { ["0-1", ""] });
        world.send(amend("cancel", "undo", "held"));
        world.stock("hotel", "room", "2-3", "hotel+rail");
        restore_all(&mut world);
        [whole("close", "works"), whole("reopen", "done")].into_iter().for_each(|op| _ = world.send(op));
        assert_eq!(closed(&mut world, "hotel+rail"), "0-1");
        world.send(on_rooms("reopen", &[1]));
        [whole("close", "more"), whole("reopen", "again")].into_iter().for_each(|op| _ = world.send(op));
        assert_eq!(closed(&mut world, "hotel+rail"), "0");
    }
}

/// The base chain has forgotten that its booking of room 50 was cancelled, and that `hotel+rail` has sold the room since.
fn booked_twice() -> World {
    let before = |world: &mut World| {
        world.stock("hotel", "room", "50-59", "hotel");
        world.send(room("first"));
    };
    rolled_back(&["hotel"], before, |world| {
        world.send(with(amend("cancel", "undo", "first"), "partition", "hotel"));
        world.send(move_rooms("out", 1, "hotel", "hotel+rail"));
        ["a", "b", "c"].into_iter().for_each(|key| assert_eq!(world.send(trip(key, 7)).reason, None));
    })
}

#[test]
fn units_that_travel_with_the_twin_of_a_booked_one_arrive() {
    let mut world = booked_twice();
    recover(&mut world, &["hotel"]);
    world.stock("hotel", "room", "51-59", "hotel");
    world.send(with(amend("cancel", "undo", "first"), "partition", "hotel"));
    assert_eq!(world.send(move_rooms("all", 10, "hotel", "hotel+rail")).reason, None);
    assert_eq!(world.main().pool(HOTEL, "room"), ["51-59", "0-19,50", ""]);
}

#[test]
fn a_unit_that_is_booked_twice_is_named_although_its_pool_is_retired() {
    let mut world = booked_twice();
    world.order(json!({"op": "retire", "key": "retire", "ledger": "hotel", "pools": ["room"]}));
    assert_eq!(
        recover(&mut world, &["hotel"]).booked_twice,
        [Lot { pool: "room".into(), units: "50".parse().unwrap() }]
    );
}

/// A booking's cancellation and its room's next sale may be lost.
#[test]
fn a_recovery_from_a_backup_under_rules_2_closes_the_taken_units() {
    let [mut backup, mut world] = [(); 2].map(|()| {
        let mut world = World::stocked_under(Rules::V2);
        world.stock("hotel", "room", "50-50", "hotel");
        world.send(room("first"));
        world
    });
    std::mem::swap(world.chain("hotel"), backup.chain("hotel"));
    world.set_rules(Rules::FLOOR);
    recover(&mut world, &["hotel"]);
    world.send(with(amend("cancel", "undo", "first"), "partition", "hotel"));
    assert_eq!(world.send(room("again")).reason, Some(Reason::SoldOut));
}
