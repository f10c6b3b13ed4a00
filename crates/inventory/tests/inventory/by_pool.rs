//! Manifests and revocations find a pool's bookings by an index, and so don't read the other records.

use chimera_inventory::{Inventory, View};
use chimera_ops::BookingState::{Booked, Revoked};
use chimera_types::Application;
use serde_json::json;

use crate::amending_legs::reseat;
use crate::harness::*;
use crate::retention::next_snapshot;

/// Returns the bookings of the pool `relief`, and how many pages they took.
fn pages(app: &Inventory, limit: usize) -> (Vec<String>, usize) {
    let (mut keys, mut start, mut count) = (Vec::new(), Some(0), 0);
    while let Some(from) = start {
        let page = app.list_bookings((RAIL, &["relief".into()], None), from, limit, View::Decided);
        keys.extend(page.bookings.into_iter().map(|listed| listed.booking));
        (start, count) = (page.next, count + 1);
    }
    (keys, count)
}

#[test]
fn a_trains_manifest_takes_one_page_and_its_revocation_one_block_among_many_chunks() {
    let mut world = World::new(1);
    for (ledger, pool) in [("hotel", "room"), ("rail", "seat"), ("rail", "relief")] {
        world.stock(ledger, pool, "0-65535", "hotel+rail");
    }
    let mut expected = Vec::new();
    for thousand in 0..50 {
        let mut ops = Vec::from_iter((0..1_000).map(|n| trip(&format!("{thousand}/{n}"), 1)));
        ops[7]["legs"][1]["pools"] = json!(["relief"]);
        let chain = world.main();
        chain.commit(vec![chain.batch(&ops)]);
        expected.push(format!("{thousand}/7"));
    }
    for op in [
        reseat("in", "3/0", "relief", 900),
        reseat("within", "0/7", "relief", 901),
        reseat("out", "1/7", "seat", 60_000),
    ] {
        assert_eq!(world.send(op).reason, None);
    }
    expected.remove(1);
    expected.push("3/0".into());
    let chain = world.main();
    next_snapshot(chain);
    assert_eq!((pages(&chain.app, 100), pages(&chain.app, 7).0), ((expected.clone(), 1), expected.clone()));
    let block = next_snapshot(chain);
    chain.app.restore(&chain.blocks[&block].header, &mut chain.snapshots[&block].iter().cloned()).unwrap();
    assert_eq!(pages(&chain.app, 100), (expected.clone(), 1));

    world.order(json!({"op": "revoke", "key": "v", "ledger": "rail", "pools": ["relief"], "reason": "strike"}));
    let entries = world.imports(RAIL, "rail", "hotel+rail");
    let chain = world.main();
    chain.commit(entries);
    assert!(expected.iter().all(|key| chain.state(key) == Revoked));
    assert_eq!((chain.app.revocations(RAIL), chain.state("1/7")), ((1, 1), Booked));
}
