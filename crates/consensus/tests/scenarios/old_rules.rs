//! Logs that have blocks of older rules. Under rules 2 a restarted validator may even be unable to reproduce one.

use chimera_consensus::{Note, Record};
use chimera_types::Rules;

use crate::cluster::{A, Cluster, GATEWAY};
use crate::disjoint;
use crate::fakes::{Command, Records};

fn restart_under(cluster: &mut Cluster, rules: Rules) {
    (0..=GATEWAY).for_each(|index| cluster.kill(index));
    // No message of the old program arrives, but its blocks are still timely.
    cluster.run(100);
    cluster.tape.rules = rules;
    cluster.restart_with(cluster.timing);
}

/// The cluster itself checks that no two replicas ever decide different blocks.
#[test]
fn a_network_that_is_stopped_at_any_moment_goes_on_under_the_new_rules() {
    for (stop_ms, is_partner_dark) in (0..160).step_by(20).flat_map(|ms| [(ms, false), (ms, true)]) {
        let mut cluster = disjoint();
        restart_under(&mut cluster, Rules::V2);
        cluster.submit(Command::Bundle(0));
        cluster.run(stop_ms);
        cluster.cut.extend((4..8).filter(|_| is_partner_dark));
        cluster.run(15);
        restart_under(&mut cluster, Rules::FLOOR);
        let own = cluster.submit(Command::Own(A, 0));
        cluster.run(3_000);
        assert!(cluster.proven(&own).is_some(), "after {stop_ms} ms: {:?}", cluster.notes);
        cluster.cut.clear();
        assert!(cluster.commits_within(10_000), "after {stop_ms} ms: {:?}", cluster.notes);
    }
}

#[test]
fn a_recovery_keeps_the_whole_blocks_of_older_rules_whose_quorums_damage_has_taken() {
    for rules in [Rules::FLOOR, Rules::V3] {
        let mut cluster = Cluster::base_chain(0..4);
        restart_under(&mut cluster, rules);
        cluster.load(200, |_, _| {});
        let lost = cluster.replica(0).decided(A).0 - 2;
        (0..=GATEWAY).for_each(|index| cluster.kill(index));
        cluster.disks[0].lose_records(|record| match record {
            Record::Block(block) => block.header.draft.height == lost,
            Record::Quorum(quorum) | Record::Authenticated(quorum) => {
                (lost - 3..=lost).contains(&quorum.statement.height)
            }
            _ => false,
        });
        cluster.tape.rules = Rules::FLOOR;
        cluster.start(0);
        assert_eq!(cluster.replica(0).anchor_despite_missing(A).unwrap().height, lost - 1, "{rules:?}");
    }
}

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
