//! The hotel leaves the railway.

use chimera_inventory::Repair;
use chimera_ops::{BookingState, Effect, Reason};
use chimera_types::Application;
use serde_json::{Value, json};

use crate::amending_legs::{amendment, of_room, reseat};
use crate::disaster::{Disaster, certificates};
use crate::harness::*;
use crate::homing::{free, wait};
use crate::merging::split;
use crate::pulling::set_rules;
use crate::rewinding::repair;

fn leave() -> Value {
    json!({"op": "leave_partner", "key": "leave", "ledger": "hotel", "partner": "rail"})
}

fn allow() -> Value {
    json!({"op": "allow_partners", "key": "allow", "ledger": "hotel", "partners": ["rail"]})
}

/// Orders this on the hotel's base chain while the railway is dead, and makes the solo blocks that follow.
fn send_alone(world: &mut World, op: Value) {
    assert_eq!(world.order(op).reason, None);
    let imports = world.imports(HOTEL, "hotel", "hotel+rail");
    let chain = world.main();
    chain.solo(HOTEL, imports);
    for blocks in 0.. {
        let Some(due_ms) = chain.app.solo_due_ms(HOTEL) else { break };
        assert!(blocks < 3, "it keeps making solo blocks");
        chain.time_ms = chain.time_ms.max(due_ms);
        chain.solo(HOTEL, vec![]);
    }
    world.deliver("hotel+rail", "hotel");
}

#[test]
fn leaving_a_dead_partner_after_a_recovery_brings_home_the_free_units() {
    let mut disaster = Disaster::after(|_| ());
    let lost = disaster.lose(trip("lost", 1));
    let plan = disaster.begin(HOTEL, &certificates([&lost]));
    disaster.deliver(&plan);
    let world = &mut disaster.kept;
    for _round in 0..4 {
        world.chain("hotel").commit(Vec::new());
        world.chain("air+hotel").commit(Vec::new());
        world.chain("air+hotel+rail").commit(Vec::new());
        for side in ["air+hotel", "air+hotel+rail", "hotel+rail"] {
            let imports = world.imports(HOTEL, "hotel", side);
            world.chain(side).solo(HOTEL, imports);
            world.deliver(side, "hotel");
        }
    }
    let restock = json!({"op": "stock", "key": "s", "ledger": "hotel", "pool": "room", "units": "1-9", "partition": "hotel+rail"});
    send_alone(world, restock);
    assert_eq!(free(world), ["1-9", ""]);
    send_alone(world, leave());
    assert_eq!(free(world), ["", "1-9"]);
}

#[test]
fn a_side_that_has_left_sells_nothing_and_keeps_only_its_bookings_until_it_returns() {
    let mut world = World::stocked();
    world.stock("hotel", "room", "10-11", "air+hotel");
    world.send(trip("paid", 1));
    world.send(with(trip("held", 1), "hold_ms", 60_000));
    world.send(with(trip("forgotten", 1), "hold_ms", 60_000));
    world.send(json!({"op": "close", "key": "c", "ledger": "hotel", "pools": ["room"], "units": [9]}));
    world.send(leave());
    world.send(json!({"op": "reopen", "key": "r", "ledger": "hotel", "pools": ["room"], "units": [9]}));
    assert_eq!(free(&mut world), ["", "3-9"]);
    assert_eq!(
        [("hotel+rail", RAIL, "seat"), ("air+hotel", HOTEL, "room")]
            .map(|(at, ledger, pool)| world.chain(at).pool(ledger, pool)[0].clone()),
        ["3-9", "10-11"]
    );
    for barred in
        [trip("late", 1), with(trip("swap", 1), "replaces", "paid"), move_rooms("m", 1, "hotel", "hotel+rail")]
    {
        assert_eq!(world.send(barred).reason, Some(Reason::NotAllowed));
    }
    assert_eq!(units(&world.send(trip("paid", 1))), [[0], [0]]);
    assert_eq!(world.send(amend("confirm", "y", "held")).effect, Some(Effect::Confirmed));
    assert_eq!(world.send(amend("cancel", "n", "paid")).effect, Some(Effect::Released));
    assert_eq!(world.send(move_rooms("sibling", 1, "air+hotel", "hotel+rail")).reason, None);
    wait(&mut world, 80_000);
    assert_eq!(
        (free(&mut world), world.main().state("held")),
        (["", "0,2-10"].map(String::from), BookingState::Booked)
    );
    assert_eq!(wait(&mut world, 600_000), 0);

    world.send(allow());
    world.send(move_rooms("back", 2, "hotel", "hotel+rail"));
    assert_eq!([trip("late", 1), trip("again", 1)].map(|op| world.send(op).reason), [Some(Reason::NotAllowed), None]);
    wait(&mut world, 60_000);
    assert_eq!(free(&mut world), ["2", "3-10"]);
}

#[test]
fn a_dead_partner_keeps_only_the_units_that_a_merge_may_give_back() {
    let mut world = World::stocked();
    world.send(trip("a", 2));
    split(world.main(), HOTEL, &[amend("cancel", "c", "a"), trip("b", 3)]);
    send_alone(&mut world, leave());
    assert_eq!(free(&mut world)[1], "3-9");

    (0..2).for_each(|_| _ = world.main().commit(vec![]));
    wait(&mut world, 60_000);
    assert_eq!((world.main().pool(HOTEL, "room"), &*free(&mut world)[1]), (["", "0-1", ""].map(String::from), "2-9"));
    assert_eq!(world.send(trip("b", 3)).reason, Some(Reason::NotAllowed));
}

#[test]
fn a_revocation_awaits_a_dead_partner_only_where_the_pool_may_have_bookings() {
    let mut world = World::stocked();
    world.stock("hotel", "suite", "0-1", "hotel+rail");
    world.send(trip("a", 1));
    split(world.main(), HOTEL, &[amend("cancel", "c", "a")]);
    for (pool, waiting) in [("suite", 0), ("room", 1)] {
        send_alone(
            &mut world,
            json!({"op": "revoke", "key": pool, "ledger": "hotel", "pools": [pool], "reason": "fire"}),
        );
        assert_eq!(world.main().app.revocations(HOTEL), (waiting, 0));
    }
}

#[test]
fn a_revocation_that_needs_no_order_does_not_wait_behind_one_that_does() {
    let mut world = World::stocked();
    world.stock("hotel", "suite", "0-1", "hotel+rail");
    world.send(trip("a", 1));
    split(world.main(), HOTEL, &[amend("cancel", "c", "a")]);
    for (pool, awaited) in [("room", 1), ("suite", 0)] {
        send_alone(
            &mut world,
            json!({"op": "revoke", "key": pool, "ledger": "hotel", "pools": [pool], "reason": "fire"}),
        );
        let (app, base) = (&world.main().app, NETWORK.base_chain(HOTEL));
        assert_eq!(app.orders_by(HOTEL, 0, (base, app.channel(HOTEL, base).received)), Some(awaited));
    }
}

/// A known issue. A gateway is told only how many orders each block has added.
#[test]
#[should_panic(expected = "it waits for the other")]
fn nor_does_it_if_both_come_in_one_block() {
    let mut world = World::stocked();
    world.stock("hotel", "suite", "0-1", "hotel+rail");
    world.send(trip("a", 1));
    split(world.main(), HOTEL, &[amend("cancel", "c", "a")]);
    let revoke = |pool| json!({"op": "revoke", "key": pool, "ledger": "hotel", "pools": [pool], "reason": "fire"});
    assert_eq!(world.order(revoke("room")).reason, None);
    send_alone(&mut world, revoke("suite"));
    let (app, base) = (&world.main().app, NETWORK.base_chain(HOTEL));
    assert_eq!(app.orders_by(HOTEL, 0, (base, app.channel(HOTEL, base).received)), Some(0), "it waits for the other");
}

#[test]
fn a_large_side_leaves_in_steps_that_a_restored_replica_goes_on_with() {
    let (mut world, pools) = (World::new(1), ["a", "b", "c", "d"]);
    pools.iter().for_each(|pool| _ = world.stock("hotel", pool, "0-9999", "hotel+rail"));
    world.order(leave());
    world.deliver("hotel", "hotel+rail");
    assert_eq!(world.main().pool(HOTEL, "d")[0], "0-9999");
    let chain = world.main();
    let tip = chain.tips[&HOTEL];
    chain.app = inventory(chain.id, 2, 1);
    chain.app.restore(&chain.blocks[&tip].header, &mut chain.snapshots[&tip].iter().cloned()).unwrap();
    wait(&mut world, 1_000);
    assert_eq!(pools.map(|pool| world.chain("hotel").pool(HOTEL, pool)[0].clone()), ["0-9999"; 4]);
}

#[test]
fn a_recovery_tells_each_side_again_whether_it_has_left() {
    let mut world = World::stocked();
    let (side, base) = (world.main().id, NETWORK.base_chain(HOTEL));
    world.order(leave());
    let next = world.chain("hotel").app.channel(HOTEL, side).sent;
    repair(world.chain("hotel"), Repair { sent: vec![(side, next)], ..Repair::default() });
    repair(world.main(), Repair { received: vec![(base, next)], ..Repair::default() });
    world.carry();
    assert_eq!(free(&mut world), ["", "0-9"]);
}

#[test]
fn where_a_ledger_has_left_an_amendment_is_not_allowed_only_if_it_needs_a_pull() {
    let mut world = World::stocked();
    world.send(trip("a", 1));
    world.send(leave());
    let rooms = |key, count| of_room(with(amendment(key, "a"), "to", json!({"pools": ["room"], "count": count})));
    assert_eq!(world.send(rooms("unshared", 2)).reason, Some(Reason::SoldOut));
    set_rules(&mut world, &["room"], json!({"shared": true}));
    world.send(json!({"op": "set_rules", "key": "r", "ledger": "rail", "pools": ["seat"], "rules": {"shared": true}}));
    for (op, reason) in [
        (rooms("more", 2), Some(Reason::NotAllowed)),
        (rooms("same", 1), None),
        (reseat("far", "a", "seat", 50), Some(Reason::NotAllowed)),
        (reseat("near", "a", "seat", 5), None),
    ] {
        let outcome = world.send(op);
        assert_eq!((outcome.reason, outcome.certificate.is_some()), (reason, true));
    }
}
