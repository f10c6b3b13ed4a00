//! In a long outage a base chain holds back the news of pools, and tells it after the merge.

use chimera_inventory::{SIDE_BYTES_DEFAULT, View};
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Ask, Outcome, Reason, Status};
use chimera_types::Application;
use serde_json::{Value, json};

use crate::harness::*;
use crate::pulling::{batch, pull, refusal, set_rules};
use crate::room::{carry_alone, free_at_home, stocked_with_room, with_room};

fn ten_rooms() -> World {
    stocked_with_room(SIDE_BYTES_DEFAULT, 10)
}

fn stay_solo_for_long(world: &mut World) {
    (0..26).for_each(|_| _ = world.main().solo(HOTEL, vec![]));
    carry_alone(world);
}

fn merge(world: &mut World) {
    (0..2).for_each(|_| _ = world.main().commit(vec![]));
}

fn closure(op: &str, unit: u16) -> Value {
    json!({"op": op, "key": format!("{op}{unit}"), "ledger": "hotel", "pools": ["room"], "units": [unit]})
}

fn change_rules(world: &mut World, key: usize, rules: Value) {
    world.order(
        json!({"op": "set_rules", "key": key.to_string(), "ledger": "hotel", "pools": ["room"], "rules": rules}),
    );
    carry_alone(world);
}

fn room_of(outcome: &Outcome) -> u16 {
    assert_eq!(outcome.status, Status::Committed);
    units(outcome)[0][0]
}

#[test]
fn changes_of_rules_take_only_so_many_solo_blocks_and_a_suspension_passes_them() {
    let mut world = ten_rooms();
    let start = world.main().blocks.len();
    (0..100).for_each(|key| change_rules(&mut world, key, json!({"max_hold_ms": 1_000 + key})));
    let made = world.main().blocks.len() - start;
    assert!(made < 25, "{made} blocks");
    world.order(json!({"op": "suspend_account", "key": "s", "ledger": "hotel", "account": ACCOUNT, "suspended": true}));
    assert_eq!(world.imports(HOTEL, "hotel", "hotel+rail").len(), 1);
}

#[test]
fn nothing_is_sold_after_the_merge_until_the_side_has_all_that_it_missed() {
    let mut world = ten_rooms();
    world.send(closure("close", 1));
    stay_solo_for_long(&mut world);
    [closure("close", 0), closure("reopen", 1)].into_iter().for_each(|op| _ = world.order(op));
    assert_eq!(world.imports(HOTEL, "hotel", "hotel+rail"), []);
    merge(&mut world);

    let (mut restored, chain) = (with_room(&mut world, SIDE_BYTES_DEFAULT), world.main());
    let tip = chain.tips[&HOTEL];
    restored.restore(&chain.blocks[&tip].header, &mut chain.snapshots[&tip].clone().into_iter()).unwrap();
    chain.app = restored;
    assert_eq!(world.order(trip("t", 1)).reason, Some(Reason::Busy));
    world.carry();
    assert_eq!(room_of(&world.send(trip("t", 1))), 1);
}

#[test]
fn the_end_of_one_outages_news_does_not_count_for_the_next() {
    let mut world = ten_rooms();
    stay_solo_for_long(&mut world);
    merge(&mut world);
    (0..26).for_each(|_| _ = world.main().solo(HOTEL, vec![]));
    world.deliver("hotel+rail", "hotel");
    world.order(closure("close", 0));
    merge(&mut world);
    world.deliver("hotel", "hotel+rail");
    assert_eq!(world.order(trip("t", 1)).reason, Some(Reason::Busy));
    world.carry();
    assert_eq!(room_of(&world.send(trip("t", 1))), 1);
}

#[test]
fn counts_take_no_solo_blocks_and_the_last_holds_after_the_merge() {
    let mut world = ten_rooms();
    set_rules(&mut world, &["room"], json!({"shared": true}));
    ["a", "b"].into_iter().for_each(|key| _ = world.send(trip(key, 1)));
    stay_solo_for_long(&mut world);
    carry_alone(&mut world);
    for (version, units) in [5, 0, 7, 1].into_iter().enumerate() {
        world.order(json!({"op": "set_capacity", "key": version.to_string(), "ledger": "hotel", "pools": ["room"],
            "units": units, "version": version}));
    }
    assert_eq!(world.imports(HOTEL, "hotel", "hotel+rail"), []);
    merge(&mut world);
    world.order(amend("cancel", "c", "a"));
    assert_eq!(world.order(trip("t", 1)).reason, Some(Reason::Busy));
    world.carry();
    assert_eq!(world.main().pool(HOTEL, "room"), ["", "1", ""]);
    assert_eq!(world.chain("hotel").pool(HOTEL, "room"), ["", "", ""]);
}

#[test]
fn a_pool_that_is_shared_meanwhile_comes_home() {
    let mut world = ten_rooms();
    stay_solo_for_long(&mut world);
    change_rules(&mut world, 0, json!({"shared": true}));
    assert_eq!(free_at_home(&mut world, "room"), "0-9");
}

#[test]
fn a_cap_that_is_set_meanwhile_holds_up_no_sale_on_the_base_chain() {
    let mut world = ten_rooms();
    world.stock("hotel", "room", "100-109", "hotel");
    stay_solo_for_long(&mut world);
    change_rules(&mut world, 0, json!({"max_per_account": 8}));
    let legs = json!([{"ledger": "hotel", "pools": ["room"], "count": 1}]);
    assert_eq!(room_of(&world.order(json!({"op": "book", "key": "b", "legs": legs}))), 100);
}

#[test]
fn no_account_can_have_a_long_solo_side_told_of_more_pools() {
    let mut world = ten_rooms();
    world.stock("hotel", "suite", "0-9", "hotel");
    set_rules(&mut world, &["suite"], json!({"shared": true}));
    stay_solo_for_long(&mut world);
    let base = world.chain("hotel");
    let ask = pull("p", "hotel+rail", base.time_ms, Ask::Pools(vec![PoolDigest::of("suite")]));
    let block = base.commit(vec![batch(base, &[ask])]);
    assert_eq!(refusal(base, block), Some(Reason::Busy));
    assert_eq!(world.imports(HOTEL, "hotel", "hotel+rail"), []);
}

#[test]
fn a_side_that_has_lost_its_outage_in_a_recovery_is_told_all_again() {
    let [mut backup, mut world] = [(); 2].map(|()| ten_rooms());
    stay_solo_for_long(&mut world);
    world.order(closure("close", 20));
    std::mem::swap(world.main(), backup.main());
    crate::amending::recover(&mut world, &["hotel+rail"]);
    world.stock("hotel", "room", "20-29", "hotel+rail");
    world.send(closure("close", 21));
    assert_eq!(room_of(&world.send(trip("t", 1))), 22);
}

#[test]
fn a_recovery_takes_no_policy_from_a_side_that_has_missed_a_later_one() {
    let [mut backup, mut world] = [(); 2].map(|()| {
        let mut world = ten_rooms();
        stay_solo_for_long(&mut world);
        world.order(closure("close", 2));
        world
    });
    world.order(json!({"op": "limit_account", "key": "l", "ledger": "hotel", "account": ACCOUNT, "max_units": 9}));
    carry_alone(&mut world);
    std::mem::swap(world.chain("hotel"), backup.chain("hotel"));
    crate::amending::recover(&mut world, &["hotel"]);
    assert_eq!(crate::amending::closed(&mut world, "hotel+rail"), "2");
}

#[test]
fn a_stale_side_says_so_and_puts_off_no_cancel() {
    let mut world = ten_rooms();
    world.send(trip("t", 1));
    let is_stale = |world: &mut World| world.main().app.read_pool(View::Decided, HOTEL, "room").is_stale;
    assert!(!is_stale(&mut world));
    stay_solo_for_long(&mut world);
    merge(&mut world);
    assert!(is_stale(&mut world));
    let cancel = json!({"op": "cancel", "key": "c", "partition": "hotel+rail", "booking": "t"});
    assert_eq!(world.order(cancel).status, Status::Committed);
    world.carry();
    assert!(!is_stale(&mut world));
}

#[test]
fn a_change_that_is_held_back_does_not_overtake_one_that_is_on_its_way() {
    let mut world = ten_rooms();
    stay_solo_for_long(&mut world);
    let limit = json!({"op": "limit_account", "key": "l", "ledger": "hotel", "account": ACCOUNT, "max_units": 9});
    let base = world.chain("hotel");
    let [earlier, later] = [limit, closure("close", 0)].map(|op| {
        let block = base.commit(vec![base.batch(&[op])]);
        let leaf = base.app.receipts(&block).unwrap().receipt(0, 0).unwrap().leaf;
        leaf.verdict.sent().to_vec()
    });
    assert!(matches!(&later[..], [sent] if earlier.contains(sent)), "{earlier:?}, then {later:?}");
}
