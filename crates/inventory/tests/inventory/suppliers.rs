//! An operator's say after stocking: closures, rules of sale and revocations.

use chimera_inventory::{Audience, View};
use chimera_ops::*;
use chimera_types::Application;
use serde_json::{Value, json};

use crate::harness::*;
use crate::merging::split;
use crate::replacing::{change, stay};

fn on_rooms(op: &str, key: &str) -> Value {
    json!({"op": op, "key": key, "ledger": "hotel", "pools": ["room"]})
}

fn rules(key: &str, rules: Value) -> Value {
    with(on_rooms("set_rules", key), "rules", rules)
}

pub fn revoke(key: &str, booking: &str) -> Value {
    json!({"op": "revoke", "key": key, "ledger": "hotel", "partition": "hotel+rail", "account": ACCOUNT, "booking": booking, "reason": "flood"})
}

/// The free, booked and closed rooms.
fn rooms(chain: &Chain) -> [String; 3] {
    let pool = chain.app.read_pool(View::Decided, HOTEL, "room");
    [pool.free, pool.booked, pool.closed].map(String::from)
}

#[test]
fn a_closed_unit_stays_closed_when_it_comes_free_or_moves() {
    let mut world = World::stocked();
    world.send(stay("a", &[0]));
    world.send(with(on_rooms("close", "c"), "units", "0-2"));
    assert_eq!(rooms(world.main()), ["3-9", "0", "1-2"]);
    assert_eq!(units(&world.send(trip("b", 2)))[0], [3, 4]);
    assert_eq!(world.send(with(stay("c", &[0]), "replaces", "a")).reason, Some(Reason::UnitUnavailable));
    world.send(amend("cancel", "n", "a"));
    assert_eq!(rooms(world.main()), ["5-9", "3-4", "0-2"]);

    world.main().commit(vec![]);
    world.send(move_rooms("m", 1, "hotel+rail", "hotel"));
    assert_eq!(rooms(world.chain("hotel")), ["", "", "0"]);
    world.send(on_rooms("close", "all"));
    assert_eq!(world.send(trip("d", 1)).reason, Some(Reason::SoldOut));
    world.send(with(on_rooms("reopen", "o"), "units", [0, 1]));
    assert_eq!((&*rooms(world.chain("hotel"))[0], units(&world.send(trip("e", 1)))[0][0]), ("0", 1));
}

#[test]
fn a_closure_of_an_unknown_pool_or_of_too_many_ranges_changes_nothing() {
    let mut world = World::stocked();
    assert_eq!(world.send(with(on_rooms("close", "u"), "pools", ["room", "none"])).reason, Some(Reason::UnknownPool));
    world.send(with(on_rooms("close", "a"), "units", Vec::from_iter((0..256).map(|n| 100 + 2 * n))));
    assert_eq!(world.send(with(on_rooms("close", "b"), "units", [0])).reason, Some(Reason::TooComplex));
    assert_eq!(rooms(world.main()), ["0-9", "", ""]);
}

#[test]
fn an_option_that_breaks_a_rule_is_passed_over_and_a_refusal_names_the_rule() {
    let mut world = World::stocked();
    world.stock("hotel", "next", "0-9", "hotel+rail");
    let closing_ms = world.main().time_ms + 10_000;
    world.send(rules("r", json!({"min_pools": 2, "max_hold_ms": 500, "sell_until_ms": closing_ms})));
    let book = |key, options: &[&[&str]]| {
        let any_of: Vec<_> = options.iter().map(|pools| json!({"pools": pools, "count": 1})).collect();
        let mut op = trip(key, 1);
        op["legs"][0] = json!({"ledger": "hotel", "any_of": any_of});
        op
    };
    let short = world.send(book("short", &[&["room"]]));
    assert_eq!((short.reason, short.leg), (Some(Reason::MinPools), Some(0)));
    assert_eq!(world.send(book("other", &[&["room"], &["next"]])).holds[0].pool, "next");
    let stay = |key, hold_ms| with(book(key, &[&["room", "next"]]), "hold_ms", hold_ms);
    assert_eq!(
        [501, 500].map(|ms| world.send(stay(if ms == 500 { "a" } else { "b" }, ms)).reason),
        [Some(Reason::MaxHoldMs), None]
    );
    world.main().time_ms = closing_ms - 1;
    assert_eq!(world.send(stay("late", 1)).reason, Some(Reason::SellUntilMs));
    world.send(rules("none", json!({})));
    assert_eq!(world.send(book("free", &[&["room"]])).reason, None);
}

#[test]
fn a_merge_changes_only_the_rules_that_it_names() {
    let mut world = World::stocked();
    world.send(rules("r", json!({"shared": true, "max_per_account": 4, "max_hold_ms": 500})));
    let merge = |key, named| with(with(rules(key, named), "merge", true), "pools", ["room", "new"]);
    let shown = |chain: &Chain, pool| json!(chain.app.read_pool(View::Decided, HOTEL, pool).rules);
    assert_eq!(world.send(merge("a", json!({"shared": false}))).reason, Some(Reason::UnknownPool));

    world.send(with(merge("b", json!({"min_pools": 2, "max_hold_ms": null})), "create", true));
    assert_eq!(shown(world.main(), "room"), json!({"shared": true, "max_per_account": 4, "min_pools": 2}));
    assert_eq!(shown(world.chain("hotel"), "new"), json!({"min_pools": 2}));
    world.send(merge("c", json!({"shared": false})));
    assert_eq!(shown(world.main(), "room"), json!({"max_per_account": 4, "min_pools": 2}));
}

#[test]
fn only_the_adjoining_nights_of_one_room_make_a_minimum_stay() {
    const EVE: &str = "Graz/2027-12-31";
    let mut world = World::stocked();
    for pool in [EVE, "Graz/2027-12-30", "Graz/2028-01-01", "Graz/2028-01-02", "Graz/2027-12-32", "Wien/2028-01-01"] {
        world.stock("hotel", pool, "0-9", "hotel+rail");
    }
    crate::pulling::set_rules(&mut world, &[EVE], json!({"min_nights": 3}));
    for (others, reason) in [
        (&["Graz/2028-01-02", "Graz/2028-01-01"][..], None),
        (&["Graz/2028-01-01", "room", "Graz/2027-12-30"], None),
        (&["Graz/2027-12-30", "Graz/2028-01-02"], Some(Reason::MinNights)),
        (&["Graz/2027-12-30", "Wien/2028-01-01"], Some(Reason::MinNights)),
        (&["Graz/2027-12-30", "Graz/2027-12-32", "room"], Some(Reason::MinNights)),
        (&["Graz/2027-12-30", "Graz/2027-12-29"], Some(Reason::UnknownPool)),
    ] {
        let mut op = trip(&others.concat(), 1);
        op["legs"][0]["pools"] = json!([&[EVE], others].concat());
        let supply = world.main().app.own_supply(ACCOUNT, &crate::pulling::compile(&op).1);
        assert_eq!(world.send(op).reason, reason, "{others:?}");
        assert_eq!(supply[0].is_none(), reason == Some(Reason::MinNights), "a gateway goes by the same rule");
    }
}

#[test]
fn dated_pools_that_are_no_nights_count_toward_min_pools() {
    let mut world = World::stocked();
    for pools in [
        ["Chalet/2027-07-03", "Chalet/2027-07-10"],
        ["Wien-Linz/2027-07-14", "Linz-Salzburg/2027-07-14"],
        ["Wien-Graz/2027-07-14", "Graz-Wien/2027-07-19"],
    ] {
        pools.iter().for_each(|pool| _ = world.stock("hotel", pool, "0-9", "hotel+rail"));
        crate::pulling::set_rules(&mut world, &pools, json!({"min_pools": 2}));
        for (pools, reason) in [(&pools[..1], Some(Reason::MinPools)), (&pools[..], None)] {
            let mut op = trip(&pools.concat(), 1);
            op["legs"][0]["pools"] = json!(pools);
            assert_eq!(world.send(op).reason, reason, "{pools:?}");
        }
    }
}

#[test]
fn a_booking_keeps_the_cancellation_deadline_that_it_was_made_under() {
    let mut world = World::stocked();
    world.send(stay("before", &[0]));
    let deadline = world.main().time_ms + 1_000;
    world.send(rules("r", json!({"cancel_until_ms": deadline})));
    for op in [
        stay("a", &[1]),
        stay("early", &[2]),
        with(stay("held", &[3]), "hold_ms", 9_000),
        change("b", &[4], "a", 9_000),
    ] {
        world.send(op);
    }
    world.send(rules("none", json!({})));
    assert_eq!(world.main().app.read_booking(ACCOUNT, "a").cancel_until_ms, Some(deadline));
    assert_eq!(world.send(amend("cancel", "n0", "early")).effect, Some(Effect::Released));

    world.main().time_ms = deadline;
    for op in [amend("cancel", "n1", "a"), with(stay("c", &[5]), "replaces", "a")] {
        assert_eq!(world.send(op).reason, Some(Reason::CancelUntilMs));
    }
    assert_eq!(world.send(amend("confirm", "y", "b")).reason, Some(Reason::Expired));
    for op in [amend("cancel", "n2", "before"), amend("cancel", "n3", "held")] {
        assert_eq!(world.send(op).effect, Some(Effect::Released));
    }
    assert_eq!(world.send(with(amend("cancel", "seat", "a"), "legs", [1])).effect, Some(Effect::Released));
}

#[test]
fn a_revocation_ends_every_leg_and_the_feeds_say_who_did_it_and_why() {
    let mut world = World::stocked();
    world.send(stay("a", &[0]));
    world.send(change("b", &[1], "a", 9_000));
    assert_eq!(world.send(revoke("v", "a")).status, Status::Committed);
    let chain = world.main();
    assert_eq!([chain.state("a"), chain.state("b")], [BookingState::Revoked; 2]);
    assert_eq!([chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat")], [["0-9", "", ""]; 2]);
    let last = chain.app.feed(Audience::Ledger(RAIL), Default::default(), 10).changes.pop().unwrap();
    assert_eq!(
        (last.state, last.revoked_by, last.reason),
        (BookingState::Revoked, Some("hotel".into()), Some("flood".into()))
    );

    assert_eq!(world.send(amend("cancel", "n", "a")).effect, Some(Effect::AlreadyRevoked));
    assert_eq!(world.send(amend("confirm", "y", "b")).reason, Some(Reason::Revoked));
    assert_eq!(world.send(revoke("again", "a")).reason, Some(Reason::Revoked));
    assert_eq!(world.send(revoke("typo", "z")).reason, Some(Reason::UnknownBooking));
}

#[test]
fn a_revocation_waits_for_every_ledger_and_outlives_a_voided_block() {
    let mut world = World::stocked();
    world.send(stay("a", &[0]));
    world.send(stay("b", &[1]));
    let chain = world.main();
    let block = split(chain, HOTEL, &[revoke("v", "a"), amend("cancel", "n", "b"), revoke("w", "b")]);
    assert_eq!(chain.app.receipts(&block).unwrap().put_off(2, 0), Some(Reason::Unsettled));
    assert_eq!((chain.state("a"), chain.app.revocations(HOTEL)), (BookingState::Pending, (1, 0)));
    let solo = chain.solo(HOTEL, vec![chain.batch(&[revoke("w", "b")])]);
    assert_eq!(chain.app.receipts(&solo).unwrap().put_off(0, 0), Some(Reason::Unsettled));

    chain.commit(vec![]);
    chain.commit(vec![]);
    assert_eq!([chain.state("a"), chain.state("b")], [BookingState::Revoked, BookingState::Booked]);
    assert_eq!((&*rooms(chain)[1], &*chain.pool(RAIL, "seat")[1], chain.app.revocations(HOTEL)), ("1", "1", (1, 1)));
}

#[test]
fn many_bookings_are_revoked_whole_a_step_at_a_time_through_a_restore() {
    let mut world = World::new(1);
    world.stock("hotel", "room", "0-24999", "hotel+rail");
    world.stock("rail", "seat", "0-24999", "hotel+rail");
    let chain = world.main();
    for keys in Vec::from_iter(0..25_000).chunks(1_000) {
        let trips: Vec<_> = keys.iter().map(|n| trip(&n.to_string(), 1)).collect();
        chain.commit(vec![chain.batch(&trips)]);
    }
    world.order(with(with(on_rooms("revoke", "v"), "units", "1-24999"), "reason", "flood"));
    let imports = world.imports(HOTEL, "hotel", "hotel+rail");
    let chain = world.main();
    let (mut block, mut steps) = (chain.commit(imports), 1);
    while chain.app.due_ms().is_some_and(|due_ms| due_ms <= chain.time_ms) {
        assert_eq!(chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat"));
        if let Some(pieces) = chain.snapshots.get(&block) {
            chain.app.restore(&chain.blocks[&block].header, &mut pieces.iter().cloned()).unwrap();
        }
        (block, steps) = (chain.commit(vec![]), steps + 1);
    }
    assert_eq!((steps, chain.app.revocations(HOTEL)), (4, (1, 1)));
    assert_eq!([chain.pool(HOTEL, "room"), chain.pool(RAIL, "seat")], [["1-24999", "0", ""]; 2]);
}

#[test]
fn an_order_for_each_pool_takes_no_more_blocks_than_one_for_all() {
    let nights = Vec::from_iter((0..20).map(|night| format!("night-{night}")));
    let blocks = |pools_per_order| {
        let mut world = World::new(1);
        nights.iter().for_each(|night| _ = world.stock("hotel", night, "0-999", "hotel+rail"));
        world.stock("rail", "seat", "0-19999", "hotel+rail");
        let chain = world.main();
        for night in &nights {
            let mut trips = Vec::from_iter((0..1_000).map(|n| trip(&format!("{night}/{n}"), 1)));
            trips.iter_mut().for_each(|trip| trip["legs"][0]["pools"] = json!([night]));
            chain.commit(vec![chain.batch(&trips)]);
        }
        for pools in nights.chunks(pools_per_order) {
            let order = with(with(on_rooms("revoke", &pools[0]), "pools", pools), "reason", "flood");
            world.order(with(order, "units", [7]));
        }
        let imports = world.imports(HOTEL, "hotel", "hotel+rail");
        let (chain, mut blocks) = (world.main(), 1);
        chain.commit(imports);
        while nights.iter().any(|night| chain.state(&format!("{night}/7")) != BookingState::Revoked) {
            chain.commit(vec![]);
            blocks += 1;
            assert!(blocks < 100);
        }
        assert!(nights.iter().all(|night| chain.pool(HOTEL, night)[1] == "0-6,8-999"));
        blocks
    };
    assert_eq!(blocks(1), blocks(nights.len()));
}

#[test]
fn a_booking_cannot_be_replaced_while_its_revocation_waits() {
    let mut world = World::stocked();
    for op in [stay("a", &[0]), stay("b", &[1]), stay("c", &[2]), stay("d", &[3])] {
        world.send(op);
    }
    [change("b2", &[1], "b", 9_000), change("c2", &[2], "c", 9_000)].into_iter().for_each(|op| _ = world.send(op));
    let replace = |key, unit, old| with(stay(key, &[unit]), "replaces", old);
    let attempts = [replace("a2", 0, "a"), amend("confirm", "y", "b2"), replace("c3", 2, "c"), replace("d2", 3, "d")];
    let chain = world.main();
    let orders = chain.batch(&[revoke("u", "a"), revoke("v", "b"), revoke("w", "c2")]);
    let block = chain.commit(vec![orders, chain.batch(&attempts)]);
    let states = ["a", "b", "b2", "c", "c2", "d"].map(|key| chain.state(key));
    use BookingState::{Booked, Replaced, Revoked};
    assert_eq!(states, [Revoked, Revoked, Revoked, Booked, Revoked, Replaced]);
    assert!((0..3).all(|at| chain.app.receipts(&block).unwrap().put_off(1, at) == Some(Reason::Busy)));
    assert_eq!(attempts.map(|op| world.send(op).reason), [Some(Reason::Revoked), Some(Reason::Revoked), None, None]);
}
