//! An opened partition with few bookings makes its blocks without heartbeats, and still mends what goes wrong.

use chimera_consensus::{Message, Note, TimeoutReason};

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
fn lone_blocks_bring_no_heartbeat_and_validators_rest_between_them() {
    let mut cluster = dormant();
    let leader = cluster.leader();
    cluster.cut.insert(GATEWAY);
    cluster.losing = Some(|from, message| {
        assert!(
            from == GATEWAY || !matches!(message, Message::Heartbeat(_) | Message::Status(_)),
            "{from}: {message:?}"
        );
        false
    });
    for _ in 0..20 {
        assert_eq!(block(&mut cluster, 400), 8);
        assert!((0..8).all(|index| cluster.replica(index).is_dormant()));
    }
    assert_eq!(cluster.leader(), leader);
}

#[test]
fn a_lone_block_is_decided_under_its_leader_whichever_of_its_messages_are_lost() {
    let losses: [fn(usize, &Message) -> bool; 3] = [
        |_, message| matches!(message, Message::Proposal(_)),
        |_, message| matches!(message, Message::Vote(..)),
        |_, message| matches!(message, Message::AuthenticatedPolka { .. }),
    ];
    for (case, loss) in losses.into_iter().enumerate() {
        let mut cluster = dormant();
        cluster.losing = Some(loss);
        assert_eq!(block(&mut cluster, 90), 0);
        cluster.losing = None;
        cluster.run(1_000);
        assert_eq!((cluster.replica(GATEWAY).decided(A).0, term(&mut cluster)), (2, 0), "{case}");
    }
}

#[test]
fn measuring_the_common_delay_raises_no_suspicion() {
    let mut cluster = dormant();
    cluster.losing = Some(|_, message| matches!(message, Message::Pong { .. }));
    assert_eq!([(); 10].map(|()| block(&mut cluster, 400)), [8; 10]);
    assert_eq!((term(&mut cluster), &cluster.notes[..]), (0, &[][..]));
}

#[test]
fn a_member_that_has_missed_lone_blocks_gets_the_later_ones_again() {
    let mut cluster = dormant();
    let member = (cluster.leader() + 1) % 8;
    cluster.cut.insert(member);
    assert_eq!([(); 6].map(|()| block(&mut cluster, 1_000)), [7; 6]);
    cluster.cut.clear();
    (0..5).for_each(|_| _ = block(&mut cluster, 1_000));
    assert_eq!([(); 3].map(|()| block(&mut cluster, 300)), [8; 3]);
}

#[test]
fn a_leader_that_falls_silent_within_a_lone_block_is_replaced() {
    let mut cluster = dormant();
    block(&mut cluster, 30);
    let leader = cluster.leader();
    let _memory = cluster.suspend(leader);
    cluster.run(1_500);
    assert!(term(&mut cluster) > 0);
    assert!(time(&mut cluster, Command::Bundle(0)) <= 200);
}

#[test]
fn a_leader_of_lone_blocks_hands_off_after_its_tenure() {
    let mut cluster = dormant();
    (0..45).for_each(|_| _ = block(&mut cluster, 3_000));
    assert_eq!(term(&mut cluster), 2);
    assert!(
        cluster.notes.iter().all(|(_, note)| *note == Note::TimedOut(TimeoutReason::Handoff)),
        "{:?}",
        cluster.notes
    );
}
