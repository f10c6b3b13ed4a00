//! What a recovery keeps when it gives up missing blocks.

use chimera_consensus::{Fit, Record};

use crate::cluster::{A, Cluster, GATEWAY};
use crate::fakes::{Command, Records};

#[test]
fn an_abandoned_proposal_does_not_take_the_place_of_a_damaged_block() {
    let mut cluster = Cluster::base_chain(0..4);
    cluster.load(100, |_, _| {});
    let leader = cluster.leader();
    let (decided, entry) = (cluster.replica(leader).decided(A), Command::Own(A, 1).entry());
    cluster.cut.insert(leader);
    cluster.replica(leader).submit(entry.clone()).unwrap();
    cluster.run(200);
    cluster.load(100, |_, _| {});
    cluster.cut.clear();
    cluster.load(100, |_, _| {});
    (0..=GATEWAY).for_each(|index| cluster.kill(index));
    let is_next = |record: &Record, is_abandoned| match record {
        Record::Block(block) => {
            block.header.draft.height == decided.0 + 1 && block.entries.contains(&entry) == is_abandoned
        }
        _ => false,
    };
    assert!(!cluster.disks[leader].find(|record| is_next(record, true)).is_empty());
    cluster.disks[leader].lose_records(|record| is_next(record, false));
    cluster.start(leader);
    assert!(cluster.replica(leader).anchor(A).is_err());
    assert_eq!(cluster.replica(leader).anchor_despite_missing(A).unwrap().block, decided.1);
}

#[test]
fn a_lock_whose_block_is_damaged_bars_only_a_plan_that_drops_whole_blocks() {
    let mut cluster = Cluster::base_chain(0..4);
    cluster.load(100, |_, _| {});
    cluster.run(100);
    let follower = (cluster.leader() + 1) % 4;
    let last = cluster.replica(follower).decided(A).0;
    (0..=GATEWAY).for_each(|index| cluster.kill(index));
    cluster.disks[follower].lose_records(|record| match record {
        Record::Block(block) => block.header.draft.height >= last,
        Record::Quorum(quorum) => quorum.statement.height >= last,
        _ => false,
    });
    // The lock's polka was only authenticated, so it counts for nothing without its block.
    let disk = &mut cluster.disks[follower];
    let position = *disk.find(|record| matches!(record, Record::Voter { .. })).last().unwrap();
    let Some(Record::Voter { votes, lost, .. }) = Record::read(disk, position) else { unreachable!() };
    Record::Voter { votes, lost, polkas: Vec::new(), authenticated: Vec::new() }.append_to(disk);
    cluster.start(follower);
    let replica = cluster.replica(follower);
    assert!(replica.is_lost(A));
    let (set, anchor) = (replica.sets().latest(A).id, replica.anchor(A).unwrap());
    assert_eq!(anchor.height, last - 1);
    let mut header = replica.build_recovery(A, &anchor, Command::Own(A, 1).entry()).unwrap();
    assert_eq!(replica.fit(set, &header), Fit::Fits);
    header.draft.height -= 1;
    assert_eq!(replica.fit(set, &header), Fit::Overtaken);
}
