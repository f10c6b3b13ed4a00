//! A term's leader of an opened partition with few bookings rests between its blocks, and still mends what goes wrong.

use chimera_consensus::Message;

use crate::cluster::{A, Cluster, GATEWAY};
use crate::dormancy::without_outsiders;
use crate::fakes::Command;
use crate::openings::opened;
use crate::pacemaker::{term, time};

fn dormant() -> Cluster {
    let mut cluster = opened();
    cluster.start(GATEWAY);
    cluster.run(1_000);
    let mut cluster = without_outsiders(cluster);
    cluster.run(5_000);
    assert!((0..8).all(|index| cluster.replica(index).is_dormant()));
    cluster
}

/// Has the leader make a block, and returns how many validators have decided it after this long.
fn block(cluster: &mut Cluster, ms: u64) -> usize {
    let (leader, nonce) = (cluster.leader(), cluster.now.as_millis() as u64);
    let (before, now) = (cluster.replica(leader).decided(A).0, cluster.clock());
    cluster.replica(leader).tick(now);
    cluster.replica(leader).submit(Command::Bundle(nonce).entry()).unwrap();
    cluster.run(ms);
    (0..8).filter(|&index| cluster.replica(index).decided(A).0 > before).count()
}

#[test]
fn measuring_the_common_delay_raises_no_suspicion() {
    let mut cluster = dormant();
    cluster.losing = Some(|_, message| matches!(message, Message::Pong { .. }));
    assert_eq!([(); 10].map(|()| block(&mut cluster, 400)), [8; 10]);
    assert_eq!((term(&mut cluster), &cluster.notes[..]), (0, &[][..]));
}

#[test]
fn a_member_that_has_missed_blocks_gets_the_later_ones_again() {
    let mut cluster = dormant();
    let member = (cluster.leader() + 1) % 8;
    cluster.cut.insert(member);
    assert_eq!([(); 6].map(|()| block(&mut cluster, 1_000)), [7; 6]);
    cluster.cut.clear();
    (0..5).for_each(|_| _ = block(&mut cluster, 1_000));
    assert_eq!([(); 3].map(|()| block(&mut cluster, 300)), [8; 3]);
}

#[test]
fn a_leader_that_falls_silent_within_a_block_is_replaced() {
    let mut cluster = dormant();
    block(&mut cluster, 30);
    let leader = cluster.leader();
    let _memory = cluster.suspend(leader);
    cluster.run(1_500);
    assert!(term(&mut cluster) > 0);
    assert!(time(&mut cluster, Command::Bundle(0)) <= 200);
}
