use chimera_inventory::{Config, Inventory};
use chimera_types::{Application, Entry, Rejection};
use serde_json::{Value, json};

use crate::harness::*;

const SIDE_BYTES_MAX: u64 = 40_000;

fn small(world: &mut World) -> Inventory {
    let config =
        Config { seed: [1; 16], keep_receipts: true, snapshot_work: 1, side_bytes_max: SIDE_BYTES_MAX, cold: None };
    Inventory::new(NETWORK.clone(), world.main().id, config)
}

/// Stocks 40 pools of scattered units for `hotel+rail`, and returns the import that brings them.
fn send_stock(world: &mut World, round: usize) -> Entry {
    let pools: Vec<_> = (0..40).map(|pool| format!("{round}/{pool}")).collect();
    world.order(json!({"op": "stock", "key": format!("s{round}"), "ledger": "hotel", "pools": pools,
        "units": "0,2,4,6,8", "partition": "hotel+rail"}));
    world.imports(HOTEL, "hotel", "hotel+rail").remove(0)
}

fn all_home(key: &str) -> Value {
    json!({"op": "move", "key": key, "ledger": "hotel", "all": true, "from": "hotel+rail", "to": "hotel"})
}

/// Returns how many rounds of stock were admitted.
fn crowd(world: &mut World) -> usize {
    world.main().app = small(world);
    let takes = |round: &usize| {
        let import = send_stock(world, *round);
        let admitted = world.main().app.admit(&import);
        assert!(admitted.is_ok() || admitted == Err(Rejection::Early));
        admitted.map(|_| world.main().commit(vec![import])).is_ok()
    };
    (0..100).take_while(takes).count()
}

#[test]
fn stock_waits_outside_a_crowded_side_whose_units_can_still_go_home() {
    let mut world = World::new(u64::MAX);
    assert_eq!(crowd(&mut world), 3);
    world.order(all_home("home"));
    assert_eq!(world.main().pool(HOTEL, "2/39")[0], "");
    let import = world.imports(HOTEL, "hotel", "hotel+rail").remove(0);
    assert!(world.main().app.admit(&import).is_ok());
}

#[test]
fn a_ledger_that_orders_its_stock_anyway_stops_at_the_limit_on_every_replica() {
    let mut world = World::new(u64::MAX);
    let admitted = crowd(&mut world);
    let import = world.imports(HOTEL, "hotel", "hotel+rail").remove(0);
    let full = world.main().commit(vec![import]);
    assert_eq!(world.main().pool(HOTEL, &format!("{admitted}/0"))[0], "0,2,4,6,8");

    let mut restored = small(&mut world);
    let (header, pieces) = (world.main().blocks[&full].header.clone(), world.main().snapshots[&full].clone());
    restored.restore(&header, &mut pieces.into_iter()).unwrap();
    let import = send_stock(&mut world, admitted + 1);
    let block = world.main().solo(HOTEL, vec![import.clone()]);
    assert_eq!(world.main().pool(HOTEL, &format!("{}/0", admitted + 1))[0], "");
    let header = &world.main().blocks[&block].header;
    assert_eq!(restored.execute(&header.draft, &[import]).unwrap().results, header.results);
}

#[test]
fn only_what_brings_units_home_and_nobody_can_repeat_is_essential() {
    let mut world = World::stocked();
    let stock = send_stock(&mut world, 0);
    let chain = world.main();
    let batch = chain.batch(&[all_home("home")]);
    let essential = |chain: &mut Chain, entry| chain.app.admit(entry).unwrap().essential;
    assert!(essential(chain, &batch) && !essential(chain, &stock));
    chain.solo(HOTEL, vec![batch.clone()]);
    assert!(!essential(chain, &batch));
}

#[test]
fn an_operation_whose_key_may_have_been_pruned_is_not_essential() {
    let mut world = World::stocked();
    let home = |key| {
        json!({"op": "move", "key": key, "ledger": "hotel", "pools": ["room"], "count": 1,
        "from": "hotel+rail", "to": "hotel"})
    };
    let is_essential = |world: &mut World, operation| {
        let batch = world.main().batch(&[operation]);
        world.main().app.admit(&batch).unwrap().essential
    };
    assert!(is_essential(&mut world, home("before")));
    crate::retention::retire(&mut world, "hotel", "room");
    assert!(!is_essential(&mut world, home("after")));
    assert!(is_essential(&mut world, all_home("all")));
}
