//! A block's results follow from it and its ancestors, whatever else a replica has been through.

use chimera_inventory::RETENTION_MS;
use chimera_ops::BookingState;
use chimera_types::{Application, Block};
use serde_json::json;

use crate::harness::*;
use crate::retention::next_snapshot;

#[test]
fn a_restored_replica_counts_an_operators_work_as_the_others_do() {
    let mut snapshots = [0, 0];
    // One of these thresholds is exactly the block's work, so that a single unit decides whether it has a snapshot.
    for snapshot_work in 201..500 {
        let mut world = World::new(snapshot_work);
        for pool in ["before", "after"] {
            world.stock("hotel", pool, "0", "hotel");
        }
        // Each retirement has an odd number of effects.
        let retire = |pool: &str| json!({"op": "retire", "key": pool, "ledger": "hotel", "pools": [pool]});
        world.send(retire("before"));
        let chain = world.chain("hotel");
        let root = next_snapshot(chain);
        let mut restored = inventory(chain.id, 2, snapshot_work);
        restored.restore(&chain.blocks[&root].header, &mut chain.snapshots[&root].clone().into_iter()).unwrap();

        let block = chain.commit(vec![chain.batch(&[retire("after")])]);
        let Block { header, entries } = &chain.blocks[&block];
        assert_eq!(restored.execute(&header.draft, entries).unwrap().results, header.results, "at {snapshot_work}");
        snapshots[usize::from(chain.snapshots.contains_key(&block))] += 1;
    }
    assert!(!snapshots.contains(&0), "the thresholds must lie on both sides of the block's work");
}

#[test]
fn a_block_has_the_same_results_after_another_branch_has_pruned_its_records() {
    let mut world = World::stocked();
    let chain = world.main();
    let fork = chain.tips.clone();
    let abandoned = chain.joint(vec![chain.batch(&[trip("abandoned", 1)])]);
    chain.app.discard(&abandoned);
    chain.tips = fork;

    for batch in 0..9 {
        chain.joint(vec![chain.batch(&(0..1_000).map(|n| trip(&format!("{batch}-{n}"), 1)).collect::<Vec<_>>())]);
    }
    let ledgers = chain.ledgers();
    for (ledger, pool) in [("hotel", "room"), ("rail", "seat")] {
        let retirement = world.order(json!({"op": "retire", "key": "r", "ledger": ledger, "pools": [pool]}));
        assert_eq!(retirement.reason, None);
        let id = NETWORK.ledger_named(ledger).unwrap();
        let imports = world.imports(id, ledger, "hotel+rail");
        world.main().joint(imports);
    }
    let chain = world.main();
    chain.time_ms += 2 * RETENTION_MS;
    // The first only closes the open chunk.
    let last = [(); 2].map(|()| chain.joint(vec![]))[1];
    chain.decide(&ledgers, last);
    assert_eq!(chain.state("0-0"), BookingState::Unknown);

    let Block { header, entries } = &chain.blocks[&abandoned];
    assert_eq!(chain.app.execute(&header.draft, entries).unwrap().results, header.results);
}
