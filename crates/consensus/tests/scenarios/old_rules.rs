//! Under rules 2 a restarted validator may be unable to reproduce a block in its own log.

use chimera_consensus::Note;
use chimera_types::Rules;

use crate::cluster::{A, Cluster, GATEWAY};
use crate::disjoint;
use crate::fakes::Command;

/// It is quiet, and whoever starts from now on gives one of the blocks since the last snapshot other results.
fn with_an_irreproducible_block() -> Cluster {
    let mut cluster = disjoint();
    cluster.tape.rules = Rules::V2;
    cluster.restart_with(cluster.timing);
    while cluster.tip(A).draft.height < 220 {
        cluster.load(500, |_, _| {});
    }
    cluster.tape.differs_at = Some(210);
    cluster
}

fn assert_back(cluster: &mut Cluster, index: usize) {
    cluster.run(20_000);
    assert!(cluster.replica(index).has_started(A), "it waits for a snapshot");
    assert!(cluster.notes.contains(&(index, Note::Diverged(210))));
    // Every quorum now has its vote.
    cluster.kill((index + 1) % 4);
    cluster.load(300, |_, _| {});
}

#[test]
fn a_validator_that_cannot_reproduce_its_log_comes_back_by_a_snapshot_that_its_peers_make() {
    for index in 0..4 {
        let mut cluster = with_an_irreproducible_block();
        cluster.kill(index);
        cluster.start(index);
        assert!(cluster.replica(index).repairs().diverged);
        assert_back(&mut cluster, index);
    }
}

#[test]
fn it_makes_no_solo_blocks_while_it_waits_for_the_partner() {
    let mut cluster = with_an_irreproducible_block();
    cluster.kill(3);
    cluster.cut.extend(4..8);
    cluster.submit(Command::Own(A, 0));
    cluster.run(10_000);
    let before = cluster.replica(GATEWAY).decided(A);
    cluster.start(3);
    cluster.run(20_000);
    assert!(cluster.replica(GATEWAY).decided(A) == before && !cluster.replica(3).has_started(A));
    cluster.cut.clear();
    assert_back(&mut cluster, 3);
}

/// A known issue: what the block was executed on is then in nobody's memory, and on no disk.
#[test]
#[should_panic = "it waits for a snapshot"]
fn a_ledger_comes_back_even_if_no_quorum_can_reproduce_its_log() {
    let mut cluster = with_an_irreproducible_block();
    (0..4).for_each(|index| cluster.start(index));
    assert_back(&mut cluster, 0);
}
