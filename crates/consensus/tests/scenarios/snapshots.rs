//! A snapshot that is due gets written, though no entry calls for a block, and it is copied at the pace of the link.

use chimera_consensus::{Record, Timing};
use chimera_types::{Entry, Hash, Height, Kind};

use crate::cluster::{A, Cluster};
use crate::disjoint;
use crate::fakes::{Command, MemoryDisk, Records};

const DUE: Height = 101;

/// A cluster whose next block is due for a snapshot.
fn just_before_a_snapshot() -> Cluster {
    let mut cluster = disjoint();
    cluster.tape.snapshot_every = DUE;
    cluster.restart_with(Timing::default());
    while height(&mut cluster) < DUE - 1 {
        order(&mut cluster);
    }
    cluster.run(500);
    assert_eq!(height(&mut cluster), DUE - 1);
    cluster
}

fn height(cluster: &mut Cluster) -> Height {
    cluster.replica(0).decided(A).0
}

/// Returns as soon as one more block is decided.
fn order(cluster: &mut Cluster) {
    let before = height(cluster);
    cluster.submit(Command::Bundle(before));
    while height(cluster) == before {
        cluster.run(1);
    }
}

fn is_certified(cluster: &mut Cluster) -> bool {
    let is_it = |record: &Record| matches!(record, Record::Quorum(quorum) if quorum.statement.kind == Kind::Snapshot);
    !cluster.disks[0].find(is_it).is_empty()
}

fn assert_idle(cluster: &mut Cluster) {
    let before = height(cluster);
    cluster.run(3_000);
    assert_eq!(height(cluster), before);
}

#[test]
fn an_idle_partition_writes_the_snapshot_that_is_due() {
    let mut cluster = just_before_a_snapshot();
    order(&mut cluster);
    cluster.run(2_000);
    assert!(is_certified(&mut cluster));
    assert_idle(&mut cluster);
}

#[test]
fn a_snapshot_that_an_outage_forestalls_is_made_up_for_after_the_merge() {
    let mut cluster = just_before_a_snapshot();
    order(&mut cluster);
    cluster.cut.extend(4..8);
    for ledger in [0, 1] {
        cluster.replica(4 * usize::from(ledger)).submit(Command::Own(ledger, 0).entry()).unwrap();
    }
    cluster.run(5_000);
    cluster.cut.clear();
    cluster.run(20_000);
    assert!(cluster.replica(0).is_joint() && is_certified(&mut cluster));
    assert_idle(&mut cluster);
}

#[test]
fn a_narrow_link_is_not_filled_with_copies_of_the_same_pieces() {
    for (mbit, piece_bytes) in [(50, 2 << 20), (10, 2 << 20), (10, 1 << 20), (2, 1 << 20)] {
        let mut cluster = disjoint();
        (cluster.tape.snapshot_every, cluster.tape.piece_bytes) = (50, piece_bytes);
        cluster.restart_with(Timing::default());
        // With this window of blocks the first are pruned, so that only a snapshot will do.
        cluster.replica(0).submit(Entry::Marker { ledger: A, nonce: Hash::ZERO, rejoin: true }).unwrap();
        cluster.run(2_000);
        cluster.kill(2);
        cluster.load(1_500, |_, _| {});
        cluster.narrow = Some((2, 125 * mbit, cluster.now));
        cluster.disks[2] = MemoryDisk::default();
        cluster.start(2);
        // A snapshot has 20 pieces.
        let bytes_max = 30 * piece_bytes;
        cluster.run(1_000 + bytes_max as u64 / u64::from(125 * mbit));
        assert!(cluster.narrow_bytes < bytes_max, "{} bytes at {mbit} Mbit/s", cluster.narrow_bytes);
        assert!(cluster.restored.contains(&2), "at {mbit} Mbit/s");
    }
}
