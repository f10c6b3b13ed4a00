//! What a recovery keeps when it gives up missing blocks.

use chimera_consensus::Record;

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
