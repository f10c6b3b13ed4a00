//! A recovery of sides that have kept different rules, closures, accounts and orders.

use std::collections::{BTreeMap, BTreeSet};

use chimera_inventory::{Audit, Repair, View, reconcile};
use chimera_ops::{BookingState, Reason, Status};
use chimera_types::encode;
use serde_json::{Value, json};

use crate::capping::{PARTITIONS, admit_rival, book_as_rival, book_capped, capped_world, pull_as_rival, restore_all};
use crate::harness::*;
use crate::pulling::set_rules;
use crate::rewinding::repair;

pub fn audit(world: &mut World, doubtful: &[&str]) -> Audit {
    let doubtful = BTreeSet::from_iter(doubtful.iter().map(|name| world.chain(name).id));
    let sides = BTreeMap::from(PARTITIONS.map(|name| {
        let chain = world.chain(name);
        (chain.id, chain.app.census(HOTEL, chain.tips[&HOTEL], &chain.sets).unwrap())
    }));
    reconcile(&NETWORK, &sides, NETWORK.base_chain(HOTEL), &doubtful)
}

/// No partition hears from another yet.
pub fn repair_all(world: &mut World, doubtful: &[&str]) -> Audit {
    let audit = audit(world, doubtful);
    audit.repairs.iter().for_each(|(&at, own)| repair(&mut world.chains[at.index()], own.clone()));
    audit
}

pub fn recover(world: &mut World, doubtful: &[&str]) -> Audit {
    let audit = repair_all(world, doubtful);
    world.carry();
    audit
}

/// The hotel's base chain is recovered from a backup that was made between the two stories.
pub fn forgetting(before: impl Fn(&mut World), after: impl Fn(&mut World)) -> World {
    let [mut backup, mut world] = [(); 2].map(|()| capped_world());
    [&mut backup, &mut world].into_iter().for_each(before);
    world.chain("hotel").time_ms += 5_000;
    after(&mut world);
    std::mem::swap(world.chain("hotel"), backup.chain("hotel"));
    recover(&mut world, &["hotel"]);
    world
}

fn cap(world: &mut World, pool: &str, most: Option<u32>) {
    set_rules(world, &[pool], most.map_or(json!({}), |most| json!({"max_per_account": most})));
}

pub fn on_rooms(op: &str, units: &[u16]) -> Value {
    json!({"op": op, "key": format!("{op}{units:?}"), "ledger": "hotel", "pools": ["room"], "units": units})
}

pub fn closed(world: &mut World, partition: &str) -> String {
    world.chain(partition).app.read_pool(View::Decided, HOTEL, "room").closed.into()
}

#[test]
fn the_latest_cap_holds_exactly_however_it_changed_after_the_backup() {
    for (first, later) in
        [(None, &[Some(4)][..]), (Some(4), &[Some(5), Some(4)]), (Some(9), &[None, Some(4)]), (Some(3), &[None])]
    {
        let before = |world: &mut World| {
            world.send(trip("older", 3));
            cap(world, "room", first);
        };
        let mut world = forgetting(before, |world| later.iter().for_each(|&most| cap(world, "room", most)));
        if later == [None] {
            assert_eq!(world.send(trip("many", 9)).status, Status::Committed);
            continue;
        }
        assert_eq!(["a", "b"].map(|key| book_capped(&mut world, trip(key, 1))), [None, Some(Reason::MaxPerAccount)]);
    }
}

#[test]
fn older_bookings_count_although_another_pool_had_a_cap_after_the_backup() {
    let before = |world: &mut World| {
        world.stock("hotel", "suite", "0-9", "hotel+rail");
        let mut both = trip("older", 3);
        both["legs"][0]["pools"] = json!(["room", "suite"]);
        world.send(both);
        cap(world, "room", Some(4));
    };
    let mut world = forgetting(before, |world| [Some(4), None].into_iter().for_each(|most| cap(world, "suite", most)));
    assert_eq!(["a", "b"].map(|key| book_capped(&mut world, trip(key, 1))), [None, Some(Reason::MaxPerAccount)]);
}

#[test]
fn the_base_chain_learns_of_the_closures_and_reopenings_that_it_forgot() {
    let after = |world: &mut World| {
        [on_rooms("reopen", &[0, 50]), on_rooms("close", &[1, 51])].into_iter().for_each(|op| _ = world.send(op))
    };
    let mut world = forgetting(|world| _ = world.send(on_rooms("close", &[0, 50])), after);
    world.stock("hotel", "room", "50-59", "hotel");
    assert_eq!(["hotel+rail", "hotel"].map(|partition| closed(&mut world, partition)), ["1", "51"]);
}

#[test]
fn of_two_partitions_that_are_ahead_the_one_that_has_heard_more_counts() {
    let after = |world: &mut World| {
        world.send(on_rooms("close", &[50, 51]));
        world.order(on_rooms("reopen", &[50]));
        let reopening = world.imports(HOTEL, "hotel", "hotel+rail");
        world.main().commit(reopening);
        restore_all(world);
    };
    let mut world = forgetting(|_| {}, after);
    world.stock("hotel", "room", "50-59", "hotel");
    assert_eq!(closed(&mut world, "hotel"), "51");
}

#[test]
fn a_suspension_stands_and_an_account_that_the_base_chain_forgot_gets_its_whole_cap() {
    let after = |world: &mut World| {
        admit_rival(world, &["hotel", "rail"]);
        world.send(
            json!({"op": "suspend_account", "key": "s", "ledger": "hotel", "account": ACCOUNT, "suspended": true}),
        );
    };
    let mut world = forgetting(|world| cap(world, "room", Some(8)), after);
    assert!(PARTITIONS.iter().all(|name| world.chain(name).app.read_account(HOTEL, ACCOUNT).unwrap().suspended));
    ["a", "b", "c"].iter().for_each(|round| pull_as_rival(&mut world, round, &["hotel", "hotel+rail"]));
    assert_eq!(
        [8, 1].map(|count| book_as_rival(&mut world, trip(&count.to_string(), count))),
        [Status::Committed, Status::Refused]
    );
    let blocks = Vec::from_iter(world.chain("air+hotel").blocks.values().map(encode)).concat();
    assert!(!blocks.windows(5).any(|bytes| bytes == b"rival"));
}

#[test]
fn dropped_transfers_still_revoke_reopen_and_lift_but_reopen_nothing_that_the_recovery_closes() {
    let mut world = capped_world();
    world.send(trip("older", 1));
    world.send(on_rooms("close", &[0, 5]));
    cap(&mut world, "room", Some(1));
    world.order(on_rooms("reopen", &[0, 5]));
    world.order(with(on_rooms("revoke", &[0]), "reason", "flood"));
    world.order(json!({"op": "set_rules", "key": "lift", "ledger": "hotel", "pools": ["room"], "rules": {}}));
    let audit = recover(&mut world, &PARTITIONS);
    assert_eq!(world.main().state("older"), BookingState::Revoked);
    world.stock("hotel", "room", "5-6", "hotel+rail");
    assert_eq!(units(&world.send(trip("new", 2)))[0], [5, 6]);
    assert_eq!([closed(&mut world, "hotel+rail"), audit.closed[0].1.units.to_string()], ["0", "0"]);
}

#[test]
fn a_revocation_that_a_partition_has_acknowledged_and_lost_is_carried_out_but_none_that_it_has_kept() {
    let revoke = |world: &mut World, unit| _ = world.send(with(on_rooms("revoke", &[unit]), "reason", "flood"));
    let [mut backup, mut world] = [(); 2].map(|()| capped_world());
    for world in [&mut backup, &mut world] {
        revoke(world, 0);
        ["later", "flooded"].iter().for_each(|key| _ = world.send(trip(key, 1)));
    }
    (1..5).for_each(|unit| revoke(&mut world, unit));
    restore_all(&mut world);
    std::mem::swap(world.main(), backup.main());
    recover(&mut world, &["hotel+rail"]);
    assert_eq!(["later", "flooded"].map(|key| world.main().state(key)), [BookingState::Booked, BookingState::Revoked]);
}

#[test]
fn a_pool_that_is_retired_after_a_recovery_sells_none_of_the_units_that_were_on_their_way() {
    let retire = |pool: &str| json!({"op": "retire", "key": pool, "ledger": "hotel", "pools": [pool]});
    let before = |world: &mut World| {
        ["past", "suite"].iter().for_each(|pool| _ = world.stock("hotel", pool, "0-9", "air+hotel"))
    };
    let mut world = forgetting(before, |world| _ = world.send(retire("past")));
    assert_eq!(world.order(with(move_rooms("m", 5, "air+hotel", "hotel+rail"), "pools", vec!["suite"])).reason, None);
    world.order(retire("suite"));
    let retirement = world.imports(HOTEL, "hotel", "hotel+rail");
    world.main().commit(retirement);
    world.carry();
    let mut suite = trip("late", 1);
    suite["legs"][0]["pools"] = json!(["suite"]);
    assert_eq!(world.send(suite).reason, Some(Reason::UnknownPool));
}

#[test]
fn more_differences_than_a_block_can_list_do_not_bar_a_recovery() {
    let mut world = World::new(u64::MAX);
    for page in 0..13 {
        let pools = Vec::from_iter((0..1_000).map(|pool| format!("{page:064}{pool:064}")));
        let op =
            json!({"op": "set_rules", "ledger": "hotel", "pools": pools, "create": true, "rules": {"shared": true}});
        world.send(with(op, "key", page.to_string()));
        pools.chunks(100).for_each(|pools| crate::pulling::ask_for_pools(&mut world, "hotel+rail", pools));
    }
    std::mem::swap(world.chain("hotel"), World::new(u64::MAX).chain("hotel"));
    world.chain("hotel").commit(Vec::new());
    recover(&mut world, &["hotel"]);
    let last = format!("{:064}{:064}", 12, 999);
    assert!(world.chain("hotel").app.read_pool(View::Decided, HOTEL, &last).rules.shared);
    // The base chain knows even the pools whose rules didn't fit.
    assert_eq!(world.send(with(on_rooms("close", &[0]), "pools", vec![last])).reason, None);
}

#[test]
fn a_repair_under_rules_2_keeps_its_encoding() {
    // Eight empty lists, a flag and an empty option.
    assert_eq!(encode(&Repair::default()), [0; 34]);
    assert_eq!(borsh::from_slice::<Repair>(&[0; 34]).unwrap(), Repair::default());
}
