//! Snapshots whose lists fit in no message and in no record of the log.

use chimera_consensus::{Message, Record, Repairs, Timing};
use chimera_types::{Disk, Hash};

use crate::cluster::{A, Cluster, GATEWAY};
use crate::fakes::{self, MemoryDisk, Records};
use crate::{disjoint, is_ready};

/// A snapshot has 20 pieces.
const LISTED_MAX: usize = 6;
const SHORT_LISTS: usize = LISTED_MAX * size_of::<Hash>();

/// A cluster that has dropped its first blocks.
fn with_snapshots(list_bytes: usize, guide_bytes: Option<usize>) -> Cluster {
    let mut cluster = disjoint();
    cluster.tape.snapshot_every = 50;
    cluster.restart_with(Timing { list_bytes, ..Timing::default() });
    cluster.load(2_000, |_, _| {});
    (cluster.tape.extract_bytes, cluster.tape.guide_bytes) = (guide_bytes.and(Some(0)), guide_bytes);
    cluster
}

#[track_caller]
fn assert_restored(cluster: &mut Cluster, index: usize) {
    assert!(cluster.restored.contains(&index));
    assert_eq!(cluster.replica(index).decided(A), cluster.replica(1).decided(A));
}

fn is_too_long(_: usize, message: &Message) -> bool {
    matches!(message, Message::Snapshot { manifest, .. } if manifest.pieces.len() > LISTED_MAX)
}

#[test]
fn a_wiped_validator_is_sent_the_list_in_parts() {
    let mut cluster = with_snapshots(SHORT_LISTS, None);
    cluster.losing = Some(is_too_long);
    cluster.disks[0] = MemoryDisk::default();
    cluster.start(0);
    cluster.run(10_000);
    assert_restored(&mut cluster, 0);
    assert!(is_ready(&mut cluster, 0));
}

#[test]
fn a_new_gateway_is_sent_a_guide_of_several_frames() {
    // The second is more than one validator's word counts for.
    for guide_bytes in [9 << 20, 30 << 20] {
        let mut cluster = with_snapshots(Timing::default().list_bytes, Some(guide_bytes));
        cluster.losing = Some(|_, message| borsh::object_length(message).unwrap() > 8 << 20);
        cluster.disks[GATEWAY] = fakes::new_disk();
        cluster.restart_with(Timing::default());
        assert_restored(&mut cluster, GATEWAY);
    }
}

#[test]
fn a_false_outline_only_costs_time() {
    let lies: [fn(&mut Message, _) -> _; 2] = [
        |message, _| {
            if let Message::Outline(outline) = message {
                outline.parts.swap(2, 3);
            }
            Default::default()
        },
        |message, _| {
            if let Message::Outline(outline) = message {
                outline.parts.push(Hash([1; 32]));
            }
            Default::default()
        },
    ];
    for lie in lies {
        let mut cluster = with_snapshots(SHORT_LISTS, None);
        (cluster.tampering, cluster.cut, cluster.disks[0]) = (Some((3, lie)), [0, 3].into(), MemoryDisk::default());
        cluster.start(0);
        cluster.run(5_000);
        assert!(cluster.replica(0).status().behind && !cluster.restored.contains(&0));
        cluster.cut.clear();
        cluster.run(15_000);
        assert_restored(&mut cluster, 0);
    }
}

#[test]
fn the_log_has_the_list_in_parts_and_one_that_lacks_a_part_is_repaired() {
    let mut cluster = with_snapshots(SHORT_LISTS, None);
    let is_too_long = |record: &Record| match record {
        Record::Snapshot(manifest) => manifest.pieces.len() > LISTED_MAX,
        Record::Pieces(_, pieces) => pieces.len() > LISTED_MAX,
        _ => false,
    };
    assert_eq!(cluster.disks[0].find(is_too_long), []);
    let decided = cluster.replica(0).decided(A);
    cluster.start(0);
    assert_eq!(cluster.replica(0).decided(A), decided);

    cluster.disks[0].lose_records(|record| matches!(record, Record::Pieces(first, _) if *first == LISTED_MAX as u64));
    cluster.start(0);
    assert_eq!(cluster.replica(0).decided(A).0, 0);
    cluster.run(10_000);
    assert_restored(&mut cluster, 0);
    assert_eq!(cluster.replica(0).repairs(), Repairs::default());
}

#[test]
fn a_gateway_that_repairs_its_log_does_not_take_the_validators_list_for_its_own() {
    let mut cluster = with_snapshots(Timing::default().list_bytes, Some(1));
    cluster.disks[GATEWAY] = MemoryDisk::default();
    cluster.restart_with(cluster.timing);
    for serial in 0..400 {
        cluster.replica(0).submit(fakes::Command::Bundle(serial).entry()).unwrap();
        cluster.run(10);
    }
    cluster.run(3_000);
    let position = cluster.disks[GATEWAY].find(|record| matches!(record, Record::Block(_)))[0];
    cluster.disks[GATEWAY].lose_record(position);
    assert!(Record::read(cluster.replica(GATEWAY).disk_mut(), position).is_none());
    let lists = |cluster: &mut Cluster| {
        let disk = &mut cluster.disks[GATEWAY];
        let records = disk.recovered().into_iter().filter_map(|position| Record::read(disk, position));
        let height = |record| if let Record::Snapshot(own) = record { Some(own.header.draft.height) } else { None };
        records.filter_map(height).max()
    };
    let own = lists(&mut cluster);
    cluster.run(3_000);
    assert!(own.is_some());
    assert_eq!(lists(&mut cluster), own);
}
