//! Pulled units that nobody uses go home.

use chimera_ops::{Reason, Status};
use chimera_types::{Application, Rules};
use serde_json::json;

use crate::harness::*;
use crate::merging::split;
use crate::pulling::{any_rooms, book, pull, send, set_rules};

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
fn wait(world: &mut World, ms: u64) -> usize {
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
fn free(world: &mut World) -> [String; 2] {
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
