//! Pulled units that nobody uses go home.

use chimera_ops::wire::{Command, PoolDigest};
use chimera_ops::{Ask, Reason, Status, Units, Wanted};
use chimera_types::{Application, Rules};
use serde_json::json;

use crate::harness::*;
use crate::merging::split;
use crate::pulling::{any_rooms, batch, book, pull, send, set_rules};

/// Rooms 0 and 1 are placed in `hotel+rail`, and 2 to 5 are on the base chain.
fn world_with(snapshot_work: u64, rules: Rules) -> World {
    let mut world = World::new(snapshot_work);
    world.set_rules(rules);
    world.stock("rail", "seat", "0-9", "hotel+rail");
    world.stock("hotel", "room", "0-1", "hotel+rail");
    world.stock("hotel", "room", "2-5", "hotel");
    set_rules(&mut world, &["room"], json!({"shared": true}));
    world
}

fn world() -> World {
    world_with(u64::MAX, Rules::LATEST)
}

/// Lets time pass in `hotel+rail`, with the blocks that a leader would make by itself. Returns how many those were.
pub fn wait(world: &mut World, ms: u64) -> usize {
    let (chain, mut blocks) = (world.main(), 0);
    let until_ms = chain.time_ms + ms;
    while let Some(due_ms) = chain.app.due_ms().filter(|&due_ms| due_ms <= until_ms) {
        chain.time_ms = chain.time_ms.max(due_ms);
        chain.commit(vec![]);
        blocks += 1;
    }
    world.chains.iter_mut().for_each(|chain| chain.time_ms = chain.time_ms.max(until_ms));
    world.carry();
    blocks
}

/// In `hotel+rail`, and on the base chain.
pub fn free(world: &mut World) -> [String; 2] {
    ["hotel+rail", "hotel"].map(|name| world.chain(name).pool(HOTEL, "room")[0].clone())
}

fn pull_all(world: &mut World, key: &str) -> Option<Reason> {
    let now_ms = world.chain("hotel").time_ms;
    send(world, "hotel", pull(key, "hotel+rail", now_ms, any_rooms(4)))
}

#[test]
fn pulled_units_go_home_after_an_expiry_or_a_cancellation_and_placed_ones_stay() {
    let mut world = world();
    assert_eq!(book(&mut world, with(trip("held", 4), "hold_ms", 60_000)).0.status, Status::Committed);
    assert_eq!(book(&mut world, trip("paid", 1)).0.status, Status::Committed);
    assert_eq!(wait(&mut world, 59_000), 0, "units that are in use need no block");
    wait(&mut world, 4_000);
    assert_eq!(free(&mut world), ["0-3", "5"]);
    wait(&mut world, 4_000);
    assert_eq!(free(&mut world), ["0-1", "2-3,5"]);
    world.send(amend("cancel", "c", "paid"));
    assert_eq!((wait(&mut world, 600_000), free(&mut world)), (1, ["0-1", "2-5"].map(String::from)));
}

#[test]
fn what_follows_from_a_pull_is_housekeeping_and_what_an_operator_sends_is_not() {
    let mut world = world();
    let judge = |world: &mut World| {
        let imports = world.imports(HOTEL, "hotel", "hotel+rail");
        Vec::from_iter(imports.iter().map(|import| world.main().app.is_housekeeping(import)))
    };
    let rule = json!({"op": "close", "key": "c", "ledger": "hotel", "pools": ["room"], "units": [0]});
    for (key, write) in [("p", move_rooms("in", 1, "hotel", "hotel+rail")), ("q", rule)] {
        let base = world.chain("hotel");
        base.commit(vec![batch(base, &[pull(key, "hotel+rail", base.time_ms, any_rooms(1))])]);
        assert_eq!(judge(&mut world), [true]);
        world.order(write);
        assert_eq!(judge(&mut world), [false]);
        world.carry();
    }
    assert!(world.main().app.due_ms().is_some() && world.main().app.pressing_due_ms().is_none());
    book(&mut world, with(trip("held", 1), "hold_ms", 60_000));
    assert!(world.main().app.pressing_due_ms() > world.main().app.due_ms());
}

#[test]
fn a_unit_that_is_used_again_waits_anew_and_holds_no_other_up() {
    let mut world = world();
    assert_eq!(pull_all(&mut world, "p"), None);
    wait(&mut world, 4_000);
    book(&mut world, trip("a", 3));
    world.send(amend("cancel", "c", "a"));
    wait(&mut world, 2_000);
    assert_eq!(free(&mut world), ["0-2", "3-5"]);
    wait(&mut world, 6_000);
    assert_eq!(free(&mut world), ["0-1", "2-5"]);
}

#[test]
fn a_unit_that_the_operator_moves_back_stays() {
    let mut world = world();
    pull_all(&mut world, "p");
    world.send(move_rooms("out", 6, "hotel+rail", "hotel"));
    world.send(move_rooms("in", 5, "hotel", "hotel+rail"));
    assert_eq!((wait(&mut world, 60_000), free(&mut world)), (0, ["0-4", "5"].map(String::from)));
}

#[test]
fn going_home_gives_an_account_no_more_pulls_in_vain() {
    let mut world = world();
    for key in ["a", "b", "c"] {
        assert_eq!(pull_all(&mut world, key), None);
        wait(&mut world, 6_000);
    }
    assert_eq!(pull_all(&mut world, "d"), Some(Reason::SoldOut));
    assert_eq!(free(&mut world), ["0-1", "2-5"]);
}

#[test]
fn each_further_pull_in_vain_needs_twice_the_rest() {
    let mut world = world();
    for key in ["a", "b", "c"] {
        assert_eq!(pull_all(&mut world, key), None);
        wait(&mut world, 6_000);
    }
    for rest_ms in [4_000, 8_000, 16_000] {
        wait(&mut world, rest_ms - 3_000);
        assert_eq!(pull_all(&mut world, &format!("early/{rest_ms}")), Some(Reason::SoldOut));
        wait(&mut world, 3_000);
        assert_eq!(pull_all(&mut world, &format!("rested/{rest_ms}")), None);
        wait(&mut world, 6_000);
    }
}

#[test]
fn units_go_only_while_they_are_open_and_shared() {
    let mut world = world();
    pull_all(&mut world, "p");
    world.send(json!({"op": "close", "key": "c", "ledger": "hotel", "pools": ["room"], "units": [2]}));
    set_rules(&mut world, &["room"], json!({}));
    assert_eq!((wait(&mut world, 60_000), free(&mut world)), (0, ["0-1,3-5", ""].map(String::from)));
    set_rules(&mut world, &["room"], json!({"shared": true}));
    wait(&mut world, 6_000);
    assert_eq!(free(&mut world), ["0-1", "3-5"]);
    world.send(json!({"op": "reopen", "key": "r", "ledger": "hotel", "pools": ["room"], "units": [2]}));
    wait(&mut world, 6_000);
    assert_eq!(free(&mut world), ["0-1", "2-5"]);
}

#[test]
fn a_solo_ledger_sends_home_all_but_the_units_that_a_merge_may_give_back() {
    let mut world = world();
    pull_all(&mut world, "p");
    book(&mut world, trip("a", 3));
    let chain = world.main();
    split(chain, HOTEL, &[amend("cancel", "c", "a")]);
    for blocks in 0.. {
        let Some(due_ms) = chain.app.solo_due_ms(HOTEL) else { break };
        assert!(blocks < 2, "it keeps making solo blocks");
        chain.time_ms = due_ms;
        chain.solo(HOTEL, vec![]);
    }
    let imports = world.imports(HOTEL, "hotel+rail", "hotel");
    world.chain("hotel").commit(imports);
    assert_eq!(free(&mut world)[1], "3-5");
    (0..2).for_each(|_| _ = world.main().commit(vec![]));
    wait(&mut world, 60_000);
    assert_eq!(world.main().pool(HOTEL, "room"), ["", "0-2", ""]);
}

pub fn recall(world: &mut World, key: &str, count: u8) -> Command {
    let wanted = Wanted { pools: vec![PoolDigest::of("room")], count, among: Units::every() };
    let (holder, now_ms) = (world.main().id, world.chain("hotel").time_ms);
    pull(key, "hotel", now_ms, Ask::RecallSome(holder, vec![wanted]))
}

#[test]
fn a_recall_brings_pulled_units_home_that_short_holds_keep_in_use_and_no_placed_ones() {
    let mut world = world();
    pull_all(&mut world, "p");
    for round in 0..12 {
        book(&mut world, with(trip(&round.to_string(), 6), "hold_ms", 1));
        wait(&mut world, 1_000);
    }
    assert_eq!(free(&mut world), ["0-5", ""]);
    let command = recall(&mut world, "r", 6);
    assert_eq!(send(&mut world, "hotel", command), None);
    wait(&mut world, 0);
    assert_eq!(free(&mut world), ["0-1", "2-5"]);
}

#[test]
fn while_the_partner_is_silent_each_recall_takes_its_own_placed_unit() {
    let mut world = world();
    world.stock("hotel", "room", "6-7", "hotel+rail");
    let commands = ["r", "s"].map(|key| recall(&mut world, key, 1));
    let base = world.chain("hotel");
    let entry = batch(base, &commands);
    base.commit(vec![entry]);
    let imports = world.imports(HOTEL, "hotel", "hotel+rail");
    world.main().solo(HOTEL, imports);
    world.deliver("hotel+rail", "hotel");
    assert_eq!(free(&mut world), ["6-7", "0-5"]);
}

#[test]
fn a_restored_replica_sends_the_same_units_home() {
    let mut world = world_with(1, Rules::LATEST);
    pull_all(&mut world, "p");
    let chain = world.main();
    let tip = chain.tips[&HOTEL];
    chain.app = inventory(chain.id, 2, 1);
    chain.app.restore(&chain.blocks[&tip].header, &mut chain.snapshots[&tip].iter().cloned()).unwrap();
    wait(&mut world, 6_000);
    assert_eq!(free(&mut world), ["0-1", "2-5"]);
}

#[test]
fn blocks_of_rules_3_send_none() {
    let mut world = world_with(u64::MAX, Rules::V3);
    pull_all(&mut world, "p");
    wait(&mut world, 60_000);
    world.main().commit(vec![]);
    assert_eq!(free(&mut world), ["0-5", ""]);
}

/// How many of [`pull_widely`]'s pulls fit a budget of 262,144 units.
const WIDE_PULLS: usize = (1 << 18) / (31 * 16);

/// Plenty of rooms on the base chain, at the start of a budget's minute.
fn large_world(rules: Rules) -> World {
    let mut world = World::new(u64::MAX);
    world.set_rules(rules);
    world.stock("rail", "seat", "0-29999", "hotel+rail");
    world.stock("hotel", "room", "0-29999", "hotel");
    set_rules(&mut world, &["room"], json!({"shared": true}));
    wait(&mut world, 21_000);
    world
}

/// Sends pulls that could take 16 units of 31 pools, and do take those of `rooms`, until the account is at its limit.
/// Returns how many were served.
fn pull_widely(world: &mut World, rooms: &[&str], (from, to): (&str, &str)) -> usize {
    let Ask::Units(mut needs) = any_rooms(16) else { unreachable!() };
    let others = (rooms.len()..31).map(|number| PoolDigest::of(&format!("other/{number}")));
    needs[0].pools = rooms.iter().map(|room| PoolDigest::of(room)).chain(others).collect();
    needs[0].candidates[0].lacking = (1 << rooms.len()) - 1;
    let is_served = |_: &usize| {
        let now_ms = world.chain(from).time_ms;
        let refusal = send(world, from, pull(&now_ms.to_string(), to, now_ms, Ask::Units(needs.clone())));
        assert!(matches!(refusal, None | Some(Reason::AccountLimit)), "{refusal:?}");
        refusal.is_none()
    };
    (0..2 * WIDE_PULLS).take_while(is_served).count()
}

const OUTWARD: (&str, &str) = ("hotel", "hotel+rail");

#[test]
fn an_account_pays_nothing_for_pulled_units_that_are_booked() {
    for (rules, later) in [(Rules::V3, 0), (Rules::LATEST, WIDE_PULLS)] {
        let mut world = large_world(rules);
        assert_eq!(pull_widely(&mut world, &["room"], OUTWARD), WIDE_PULLS);
        for number in 0..WIDE_PULLS {
            assert_eq!(book(&mut world, trip(&number.to_string(), 16)).0.status, Status::Committed);
        }
        wait(&mut world, 9_000);
        assert_eq!(pull_widely(&mut world, &["room"], OUTWARD), 0, "they may yet come home");
        wait(&mut world, 5_000);
        assert_eq!(pull_widely(&mut world, &["room"], OUTWARD), later);
    }
}

#[test]
fn an_account_pays_nothing_for_the_parts_of_its_cap_that_it_pulls() {
    for (rules, later) in [(Rules::V4, Some(Reason::AccountLimit)), (Rules::LATEST, None)] {
        let mut world = large_world(rules);
        set_rules(&mut world, &["room"], json!({"shared": true, "max_per_account": 10}));
        let others = (1..128).map(|number| PoolDigest::of(&format!("other/{number}")));
        let ask = Ask::Quota([PoolDigest::of("room")].into_iter().chain(others).map(|pool| (pool, 10)).collect());
        let pull_quota = |world: &mut World, (from, to): (&str, &str), number: usize| {
            let now_ms = world.chain(from).time_ms;
            send(world, from, pull(&number.to_string(), to, now_ms, ask.clone()))
        };
        let is_served = |&number: &usize| {
            pull_quota(&mut world, ("hotel+rail", "hotel"), number);
            pull_quota(&mut world, OUTWARD, number).is_none()
        };
        assert_eq!((0..4_096).take_while(is_served).count(), (1 << 18) / 128);
        wait(&mut world, 14_000);
        assert_eq!(send(&mut world, "hotel", pull("late", "hotel+rail", 1_040_000, any_rooms(1))), later);
    }
}

#[test]
fn it_pays_for_those_that_go_home_or_that_it_pulls_back() {
    for pulls_back in [false, true] {
        let mut world = large_world(Rules::LATEST);
        pull_widely(&mut world, &["room"], OUTWARD);
        if pulls_back {
            wait(&mut world, 1_000);
            assert_eq!(pull_widely(&mut world, &["room"], ("hotel+rail", "hotel")), WIDE_PULLS);
        }
        wait(&mut world, 15_000);
        assert_eq!(pull_widely(&mut world, &["room"], OUTWARD), ((1 << 18) - 16 * WIDE_PULLS) / (31 * 16));
    }
}

#[test]
fn an_account_that_has_wasted_its_budget_gets_no_units_from_any_partition_until_the_next_minute() {
    let (mut world, names) = (large_world(Rules::LATEST), Vec::from_iter((0..31).map(|at| format!("night/{at}"))));
    let nights = Vec::from_iter(names.iter().map(String::as_str));
    nights.iter().for_each(|night| _ = world.stock("hotel", night, "0-9999", "hotel"));
    world.stock("hotel", "room", "30000-30001", "air+hotel");
    set_rules(&mut world, &nights, json!({"shared": true}));
    let pull_rooms = |world: &mut World, from, count| {
        let now_ms = world.chain(from).time_ms;
        send(world, from, pull(&now_ms.to_string(), "hotel+rail", now_ms, any_rooms(count)))
    };
    assert_eq!(pull_widely(&mut world, &nights, OUTWARD), WIDE_PULLS);
    while pull_rooms(&mut world, "hotel", 16).is_none() {}
    wait(&mut world, 15_000);
    assert_eq!(pull_rooms(&mut world, "hotel", 1), Some(Reason::AccountLimit));
    pull_rooms(&mut world, "air+hotel", 1);
    assert_eq!(free(&mut world), ["", "0-30000"]);
    wait(&mut world, 45_000);
    pull_rooms(&mut world, "air+hotel", 1);
    assert_eq!(free(&mut world)[0], "30001");
}

#[test]
fn only_the_blocks_that_send_a_pulled_unit_on_its_way_are_urgent() {
    let mut world = world();
    let source = world.main();
    source.commit(vec![batch(source, &[pull("p", "air+hotel", source.time_ms, any_rooms(1))])]);
    assert!(source.concerns.is_urgent);
    world.order(trip("a", 1));
    assert!(!world.main().concerns.is_urgent);
    for (from, to) in [("hotel+rail", "hotel"), ("hotel", "air+hotel")] {
        let imports = world.imports(HOTEL, from, to);
        world.chain(to).commit(imports);
        assert_eq!(world.chain(to).concerns.is_urgent, to == "hotel");
    }
}
