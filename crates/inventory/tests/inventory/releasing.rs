//! Moves and withdrawals that can't take every free unit at once.

use chimera_ops::*;
use chimera_types::{Application, Entry, Hash, Height, Rules};
use serde_json::{Value, json};

use crate::harness::*;

fn move_all(key: &str) -> Value {
    json!({"op": "move", "key": key, "ledger": "hotel", "all": true, "from": "hotel+rail", "to": "hotel"})
}

/// An operator's batch that waits for the units freed up to this height.
fn patient(chain: &Chain, op: &Value, height: Height) -> Entry {
    let command = operation(op.clone()).compile(&NETWORK, None).unwrap();
    BatchSigner::new(NETWORK.clone(), chain.id, Author::Operator(HOTEL), secret(111).clone()).seal(height, [&command]).0
}

/// A joint block that every ledger decides, and that the next doesn't settle.
fn unsettled(chain: &mut Chain, entries: Vec<Entry>) -> Hash {
    let block = chain.joint(entries);
    chain.decide(&[HOTEL, RAIL], block);
    block
}

#[test]
fn a_move_waits_for_the_cancellations_before_it_and_not_for_later_ones() {
    let mut world = World::stocked();
    ["a", "b"].iter().for_each(|key| drop(world.send(trip(key, 3))));
    let (chain, op) = (world.main(), move_rooms("m", 10, "hotel+rail", "hotel"));
    unsettled(chain, vec![chain.batch(&[amend("cancel", "undo-a", "a")])]);
    let first = unsettled(chain, vec![patient(chain, &op, Height::MAX)]);
    assert_eq!(chain.app.receipts(&first).unwrap().put_off(0, 0), Some(Reason::Unsettled));
    assert_eq!(chain.pool(HOTEL, "room")[0], "0-2,6-9");

    chain.settled = chain.height(&first);
    unsettled(chain, vec![chain.batch(&[amend("cancel", "undo-b", "b")])]);
    let second = unsettled(chain, vec![patient(chain, &op, chain.settled)]);
    let outcome = chain.outcome(second, (0, 0), &op, &[HOTEL]);
    assert_eq!((units(&outcome), outcome.unsettled), (vec![vec![0, 1, 2, 6, 7, 8, 9]], true));
    verify(&outcome, Some(&operation(op)), &chain.sets).unwrap();
}

#[test]
fn a_move_that_has_enough_settled_units_waits_for_nothing() {
    let mut world = World::stocked();
    world.send(trip("a", 3));
    let (chain, op) = (world.main(), move_rooms("m", 7, "hotel+rail", "hotel"));
    let block = unsettled(chain, vec![chain.batch(&[amend("cancel", "c", "a")]), patient(chain, &op, Height::MAX)]);
    let outcome = chain.outcome(block, (1, 0), &op, &[HOTEL]);
    assert_eq!((units(&outcome), outcome.unsettled), (vec![(3..10).collect()], false));
}

#[test]
fn a_solo_block_takes_what_is_settled_and_never_calls_a_free_unit_sold_out() {
    let mut world = World::stocked();
    world.send(trip("a", 3));
    let chain = world.main();
    unsettled(chain, vec![chain.batch(&[amend("cancel", "c", "a")])]);
    let mut solo = |op: &Value| {
        let batch = patient(chain, op, Height::MAX);
        let essential = chain.app.admit(&batch).unwrap().essential;
        let block = chain.solo(HOTEL, vec![batch]);
        (chain.outcome(block, (0, 0), op, &[HOTEL]), essential)
    };
    let (all, _) = solo(&move_all("all"));
    assert_eq!((all.moved[0].units.to_string(), all.unsettled), ("3-9".into(), true));
    let (again, _) = solo(&move_all("again"));
    assert_eq!((again.status, again.reason, again.pages), (Status::Refused, Some(Reason::Unsettled), Some(1)));
    // Anybody could replay one that stores nothing, so it must not use the room that is kept for essential entries.
    let op = move_rooms("listed", 1, "hotel+rail", "hotel");
    let (listed, essential) = solo(&op);
    assert_eq!((listed.status, listed.reason, essential), (Status::Pending, Some(Reason::Unsettled), false));

    let _merge_and_child = [(); 2].map(|()| chain.commit(vec![]));
    assert_eq!(units(&world.order(op)), [[0]]);
}

/// 700 pools of 100 separate units, of which the first `retired` are retired.
fn aisles(rules: Rules, retired: usize) -> (World, Vec<String>) {
    let (mut world, pools) = (World::new(u64::MAX), (0..700).map(|n| format!("p{n:03}")).collect::<Vec<_>>());
    world.set_rules(rules);
    let units = Units::from_iter((0..200).step_by(2)).to_string();
    world.send(json!({"op": "stock", "key": "s", "ledger": "hotel", "pools": pools, "units": units, "partition": "hotel+rail"}));
    if retired > 0 {
        world.send(json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": pools[..retired]}));
    }
    (world, pools)
}

#[test]
fn an_operation_that_stops_at_its_limit_says_that_more_remain() {
    let (mut world, pools) = aisles(Rules::V2, 0);
    let [first, second] = ["1", "2"].map(|key| world.order(move_all(key)));
    assert_eq!([(first.moved.len(), first.more), (second.moved.len(), second.more)], [(655, Some(true)), (45, None)]);

    let (mut world, _) = aisles(Rules::V2, 0);
    let op = json!({"op": "withdraw", "key": "w", "ledger": "hotel", "pools": pools, "count": 200, "partition": "hotel+rail"});
    let [first, repeated] = [(); 2].map(|()| world.order(op.clone()));
    assert_eq!((first.holds.len(), first.more, repeated.more), (655, Some(true), Some(true)));
}

#[test]
fn retired_pools_count_toward_the_limit_only_in_a_block_of_0_1_0() {
    let moved = |rules| aisles(rules, 690).0.order(move_all("m")).moved.len();
    assert_eq!([Rules::V1, Rules::V2].map(moved), [0, 10]);
}
