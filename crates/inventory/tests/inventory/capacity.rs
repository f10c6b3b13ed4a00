//! A supplier's count of a shared pool.

use chimera_inventory::{LAPSE_WAIT_MS, PoolView, View};
use chimera_ops::*;
use chimera_types::Application;
use proptest::prelude::*;
use serde_json::{Value, json};

use crate::amending_legs::{amendment, of_room};
use crate::disaster::{Disaster, certificates};
use crate::harness::*;
use crate::homing::{free, wait};
use crate::lapsing::{merge, solo_at};
use crate::pulling::{book, rooms_by_air, set_rules};

const SIDES: [&str; 3] = ["hotel", "hotel+rail", "air+hotel"];

/// Rooms 0 to 3 are placed in `hotel+rail`, and 4 and 5 are on the base chain.
fn world() -> World {
    let mut world = World::new(1);
    world.stock("rail", "seat", "0-99", "hotel+rail");
    world.stock("air", "flight", "0-99", "air+hotel");
    world.stock("hotel", "room", "0-3", "hotel+rail");
    world.stock("hotel", "room", "4-5", "hotel");
    set_rules(&mut world, &["room"], json!({"shared": true}));
    crate::pulling::ask_for_pools(&mut world, "air+hotel", &["room"]);
    world
}

fn count(units: u32, version: u64) -> Value {
    json!({"op": "set_capacity", "key": format!("count/{version}/{units}"), "ledger": "hotel", "pools": ["room"],
        "units": units, "version": version})
}

fn view(world: &mut World, side: &str) -> PoolView {
    world.chain(side).app.read_pool(View::Decided, HOTEL, "room")
}

fn owed(world: &mut World) -> [u32; 3] {
    SIDES.map(|side| view(world, side).capacity.unwrap().owed)
}

fn booked(world: &mut World) -> usize {
    SIDES.map(|side| view(world, side).booked.len()).iter().sum()
}

fn is_sold(world: &mut World, op: Value) -> bool {
    book(world, op).0.status == Status::Committed
}

#[test]
fn a_count_stocks_and_withdraws_on_the_base_chain_and_fetches_what_that_lacks() {
    let mut world = world();
    world.send(count(8, 1));
    assert_eq!(free(&mut world), ["0-3", "4-7"]);
    world.send(count(5, 2));
    assert_eq!((free(&mut world), owed(&mut world)), (["0-3", "4"].map(String::from), [0; 3]));
    assert!(is_sold(&mut world, trip("a", 1)));

    world.order(count(3, 3));
    assert_eq!(view(&mut world, "hotel").capacity, Some(Capacity { units: 3, version: 3, owed: 1 }));
    world.carry();
    assert_eq!((free(&mut world), owed(&mut world)), (["1-2", ""].map(String::from), [0; 3]));
    assert!(!is_sold(&mut world, rooms_by_air("b", 3)) && is_sold(&mut world, rooms_by_air("c", 2)));
}

#[test]
fn a_room_that_comes_free_pays_the_debt_and_is_never_for_sale_meanwhile() {
    let mut world = world();
    assert!(["a", "b", "c"].into_iter().all(|key| is_sold(&mut world, trip(key, 1))));
    assert!(is_sold(&mut world, with(trip("held", 1), "hold_ms", 60_000)));
    world.send(count(2, 1));
    assert_eq!(owed(&mut world), [2; 3]);
    let again = with(trip("again", 1), "replaces", "a");
    let mut kept = with(again.clone(), "key", "kept");
    kept["legs"][0] = json!({"ledger": "hotel", "keep": 0});
    assert_eq!([again, kept].map(|op| book(&mut world, op).0.reason), [Some(Reason::SoldOut), None]);

    // Not even in the block that frees it.
    let chain = world.main();
    let ops = [amend("cancel", "undo", "b"), trip("late", 1)];
    let block = chain.commit(vec![chain.batch(&ops)]);
    assert_ne!(chain.state("late"), BookingState::Booked);
    assert_eq!(chain.pool(HOTEL, "room"), ["", "0,2-3", "1"]);
    chain.app.restore(&chain.blocks[&block].header, &mut chain.snapshots[&block].iter().cloned()).unwrap();
    assert_eq!((wait(&mut world, 1_000), owed(&mut world)), (1, [1; 3]));
    wait(&mut world, 60_000);
    assert_eq!((free(&mut world), owed(&mut world)), (["", ""].map(String::from), [0; 3]));
    assert!(!is_sold(&mut world, trip("full", 1)));
    world.send(amend("cancel", "last", "c"));
    assert!(is_sold(&mut world, trip("next", 1)));
}

#[test]
fn an_amendment_gets_its_own_rooms_again_while_the_pool_owes_some_and_no_others() {
    let mut world = world();
    assert!(is_sold(&mut world, trip("a", 1)) && is_sold(&mut world, trip("b", 3)));
    world.send(count(1, 1));
    let to = |key, count: u32| with(of_room(amendment(key, "b")), "to", json!({"pools": ["room"], "count": count}));
    let command = operation(to("fewer", 2)).compile(&NETWORK, None).unwrap();
    assert_eq!(world.main().app.own_supply(ACCOUNT, command.body.bundle().unwrap()), ["1-3".parse().ok()]);
    // Room 0 is free in this block, and isn't the leg's.
    let chain = world.main();
    chain.commit(vec![chain.batch(&[amend("cancel", "undo", "a")]), chain.batch(&[to("more", 4)])]);
    assert_eq!(chain.pool(HOTEL, "room")[1], "1-3");
    assert_eq!(units(&world.send(to("fewer", 2))), [[1, 2]]);
    wait(&mut world, 60_000);
    assert_eq!((free(&mut world), owed(&mut world)), (["", ""].map(String::from), [1; 3]));

    world.send(json!({"op": "close", "key": "c", "ledger": "hotel", "pools": ["room"], "units": [1]}));
    assert_eq!(units(&world.send(to("last", 1))), [[2]]);
}

#[test]
fn an_owed_room_that_awaits_a_verdict_asks_for_no_block_at_once() {
    let mut world = world();
    assert!(is_sold(&mut world, trip("a", 4)));
    world.send(count(1, 1));
    let chain = world.main();
    let block = chain.commit(vec![chain.batch(&[amend("cancel", "undo", "a")])]);
    let gap_ms = chain.app.due_ms().unwrap() - chain.blocks[&block].header.draft.time_ms;
    assert!((100..=500).contains(&gap_ms), "{gap_ms}");
}

#[test]
fn a_higher_count_first_cancels_the_debt() {
    let mut world = world();
    book(&mut world, trip("a", 4));
    world.send(count(1, 1));
    world.send(count(3, 2));
    assert_eq!((free(&mut world), owed(&mut world)), (["", ""].map(String::from), [1; 3]));
    world.send(count(5, 3));
    assert_eq!((free(&mut world), owed(&mut world)), (["", "4"].map(String::from), [0; 3]));
}

#[test]
fn each_pool_keeps_its_latest_count_even_after_that_is_lifted() {
    let mut world = world();
    let rules = json!({"op": "set_rules", "key": "new", "ledger": "hotel", "pools": ["suite"], "create": true,
        "rules": {"shared": true}});
    world.send(rules);
    world.send(count(7, 5));
    assert_eq!(world.send(count(1, 4)).reason, Some(Reason::StaleVersion));
    let both = world.send(with(count(2, 4), "pools", json!(["room", "suite"])));
    assert_eq!((both.status, both.effect), (Status::Committed, Some(Effect::Superseded)));
    assert_eq!(["room", "suite"].map(|pool| world.chain("hotel").pool(HOTEL, pool)[0].clone()), ["4-6", "0-1"]);

    world.send(with(with(count(0, 6), "units", Value::Null), "lift", true));
    assert_eq!(view(&mut world, "hotel+rail").capacity, None);
    assert_eq!(world.stock("hotel", "room", "7-9", "hotel").reason, None);
    set_rules(&mut world, &["room"], json!({}));
    assert_eq!(view(&mut world, "hotel").rules, PoolRules::default());
    assert_eq!(world.send(count(1, 5)).reason, Some(Reason::StaleVersion));
}

#[test]
fn what_a_count_rules_out_is_refused_and_changes_nothing() {
    let mut world = world();
    world.stock("hotel", "own", "0-3", "hotel");
    world.send(count(6, 1));
    for (version, other, reason) in [(2, "own", Reason::NotShared), (3, "none", Reason::UnknownPool)] {
        assert_eq!(world.send(with(count(0, version), "pools", json!(["room", other]))).reason, Some(reason));
    }
    assert_eq!(world.stock("hotel", "room", "6-6", "hotel").reason, Some(Reason::HasCapacity));
    let rules =
        json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": ["own", "room"], "rules": {"min_pools": 2}});
    assert_eq!(world.send(rules).reason, Some(Reason::HasCapacity));
    assert_eq!(view(&mut world, "hotel").rules, PoolRules { shared: true, ..PoolRules::default() });
    assert_eq!(world.chain("hotel").app.read_pool(View::Decided, HOTEL, "own").rules, PoolRules::default());
    for (key, want) in [("listed", json!({"units": [0]})), ("same", json!({"count": 1, "same_units": true}))] {
        let leg = with(with(want, "ledger", "hotel"), "pools", json!(["room"]));
        let op = json!({"op": "book", "key": key, "legs": [leg, {"ledger": "rail", "pools": ["seat"], "count": 1}]});
        assert_eq!(book(&mut world, op).0.reason, Some(Reason::HasCapacity));
    }
    set_rules(&mut world, &["room"], json!({"shared": true, "max_hold_ms": 1}));
    assert_eq!(view(&mut world, "hotel+rail").capacity, Some(Capacity { units: 6, version: 1, owed: 0 }));
    assert_eq!(free(&mut world), ["0-3", "4-5"]);
}

#[test]
fn in_an_outage_only_what_no_merge_can_take_back_pays_a_debt() {
    let mut world = world();
    book(&mut world, trip("a", 1));
    let expires_ms = book(&mut world, with(trip("held", 1), "hold_ms", 500)).0.expires_ms.unwrap();
    // Only the hotel decides the cancel.
    let chain = world.main();
    let (rails_tip, block) = (chain.tips[&RAIL], chain.joint(vec![chain.batch(&[amend("cancel", "c", "a")])]));
    chain.decide(&[HOTEL], block);
    chain.tips.insert(RAIL, rails_tip);
    chain.solo(RAIL, Vec::new());

    world.order(count(0, 1));
    let news = world.imports(HOTEL, "hotel", "hotel+rail");
    world.main().solo(HOTEL, news);
    assert_eq!(world.main().app.solo_due_ms(HOTEL), Some(expires_ms + LAPSE_WAIT_MS), "no block comes in vain");
    solo_at(world.main(), HOTEL, expires_ms + LAPSE_WAIT_MS);
    world.deliver("hotel+rail", "hotel");
    assert_eq!(view(&mut world, "hotel").capacity.unwrap().owed, 1);
    world.main().time_ms = expires_ms + LAPSE_WAIT_MS;
    merge(world.main());
    wait(&mut world, 1_000);
    assert_eq!((world.main().state("a"), owed(&mut world)), (BookingState::Booked, [1; 3]));
}

#[test]
fn a_recovery_counts_the_bookings_that_it_restores_against_the_count() {
    let mut disaster = Disaster::after(|world| {
        set_rules(world, &["room"], json!({"shared": true}));
        world.send(count(2, 1));
        world.send(json!({"op": "move", "key": "m", "ledger": "hotel", "pools": ["room"], "count": 2, "from": "hotel",
            "to": "hotel+rail"}));
    });
    disaster.lose(count(3, 2));
    disaster.lose(move_rooms("more", 1, "hotel", "hotel+rail"));
    let made = [("a", 1), ("b", 2)].map(|(key, rooms)| disaster.lose(trip(key, rooms)));
    let plan = disaster.recover(&certificates(&made));
    disaster.load_lists(&plan);
    let kept = &mut disaster.kept;
    assert_eq!(view(kept, "hotel+rail").capacity, Some(Capacity { units: 2, version: 1, owed: 1 }));
    kept.send(amend("cancel", "c", "a"));
    wait(kept, 1_000);
    assert_eq!((free(kept), booked(kept)), (["", ""].map(String::from), 2));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    /// A step's last part says whether the channels are carried after it.
    #[test]
    fn nothing_is_sold_beyond_a_count_and_all_within_it_is(steps in prop::collection::vec((0..8u8, 0..7u32, any::<bool>()), 1..30)) {
        let (mut world, mut made) = (world(), Vec::new());
        world.send(count(6, 0));
        // The last count that has reached every holder, and those that have come since.
        let mut counts = vec![6];
        for (at, (step, number, is_carried)) in steps.into_iter().enumerate() {
            let (key, [from, to]) = (format!("k{at}"), [number, number + 1].map(|side| SIDES[side as usize % 3]));
            let alone = json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "pools": ["room"], "count": 1}]});
            match step {
                0 | 1 => {
                    world.order(count(number, at as u64 + 1));
                    counts.push(number);
                }
                2..=4 => {
                    let op = [alone, trip(&key, 1), rooms_by_air(&key, 1)][number as usize % 3].clone();
                    if world.order(op).status == Status::Committed {
                        made.push((from, key));
                        prop_assert!(booked(&mut world) <= *counts.iter().max().unwrap() as usize);
                    }
                }
                5 if !made.is_empty() => {
                    let (side, booking) = made.swap_remove(number as usize % made.len());
                    world.order(with(amend("cancel", &key, &booking), "partition", side));
                }
                6 => _ = world.order(move_rooms(&key, 2, from, to)),
                _ => world.deliver(from, to),
            }
            if is_carried {
                world.carry();
                counts.drain(..counts.len() - 1);
            }
        }
        world.carry();
        SIDES.iter().for_each(|side| _ = world.chain(side).commit(Vec::new()));
        world.carry();
        let (last, free) = (counts[counts.len() - 1], SIDES.map(|side| view(&mut world, side).free.len()));
        prop_assert_eq!(free.iter().sum::<usize>(), (last as usize).saturating_sub(made.len()));
        prop_assert_eq!(view(&mut world, "hotel").capacity.unwrap().owed, (made.len() as u32).saturating_sub(last));
    }
}
