//! Replicas that have fallen behind.

use std::sync::Arc;
use std::time::Duration;

use chimera_consensus::{Message, Record, Repairs, Timing};
use chimera_types::{Block, Height};

use crate::cluster::{A, Cluster, GATEWAY};
use crate::fakes::{Command, MemoryDisk, Records};
use crate::shared_link::SharedLink;

const MISSED_BYTES: usize = 24 << 20;

/// Its last blocks were lost to the cut, and others now have their heights.
#[test]
fn a_deposed_leader_finds_where_the_chain_left_its_own() {
    let mut cluster = Cluster::base_chain(0..4);
    let (leader, mut decided_at_healing) = (cluster.leader(), 0);
    cluster.load(2_000, |cluster, ms| match ms {
        200 => _ = cluster.cut.insert(leader),
        1_500 => {
            cluster.cut.clear();
            decided_at_healing = cluster.replica(GATEWAY).decided(A).0;
        }
        1_990 => assert!(cluster.replica(leader).decided(A).0 >= decided_at_healing),
        _ => {}
    });
}

/// Leaves of an answer only the first block and its decision, and sends it just in time.
fn drip(message: &mut Message, _: Duration) -> Duration {
    let Message::Blocks { blocks, quorums, settled_to } = message else { return Duration::ZERO };
    blocks.truncate(1);
    let height = blocks.first().map_or(0, |block| block.header.draft.height);
    quorums.retain(|quorum| quorum.statement.height == height);
    *settled_to = height.min(*settled_to);
    Duration::from_millis(300)
}

/// The same, with blocks that nobody wants.
fn drip_and_pad(message: &mut Message, now: Duration) -> Duration {
    let delay = drip(message, now);
    if let Message::Blocks { blocks, .. } = message
        && let Some(mut copy) = blocks.first().map(|block| Block::clone(block))
    {
        for serial in 0..255 {
            copy.header.draft.time_ms = now.as_micros() as u64 + serial;
            blocks.push(Arc::new(copy.clone()));
        }
    }
    delay
}

#[test]
fn a_source_that_gives_one_block_at_a_time_does_not_keep_a_validator_from_the_others() {
    for trick in [drip, drip_and_pad] {
        let mut cluster = Cluster::base_chain(0..4);
        cluster.kill(2);
        cluster.load(8_000, |_, _| {});
        let goal = cluster.replica(GATEWAY).decided(A).0;
        // It hears of its lack from the faulty one.
        (cluster.tampering, cluster.cut) = (Some((3, trick)), [2, 3].into());
        cluster.start(2);
        cluster.run(1_500);
        assert!(cluster.replica(2).status().behind && cluster.replica(2).decided(A).0 + 200 < goal);
        cluster.cut.clear();
        cluster.run(5_000);
        assert!(cluster.replica(2).decided(A).0 >= goal);
    }
}

/// Has [`MISSED_BYTES`] ordered, and returns the height.
fn order_large_blocks(cluster: &mut Cluster) -> Height {
    for serial in 0..96 {
        cluster.submit(Command::Large(serial, vec![0; MISSED_BYTES / 96]));
        cluster.run(100);
    }
    cluster.run(3_000);
    cluster.replica(GATEWAY).decided(A).0
}

/// Starts validator 2 behind a link of so many kbit/s, and gives it twice the time that the large blocks take there.
fn start_behind_a_narrow_link(cluster: &mut Cluster, kbit: u32) {
    cluster.narrow = Some((2, kbit / 8, cluster.now));
    cluster.start(2);
    cluster.run(2 * MISSED_BYTES as u64 / u64::from(kbit / 8));
    assert!(cluster.narrow_bytes < 2 * MISSED_BYTES, "{} bytes at {kbit} kbit/s", cluster.narrow_bytes);
}

#[test]
fn a_narrow_link_is_not_filled_with_copies_of_the_same_blocks() {
    for kbit in [10_000, 2_000, 800] {
        let mut cluster = Cluster::base_chain(0..7);
        cluster.kill(2);
        let goal = order_large_blocks(&mut cluster);
        start_behind_a_narrow_link(&mut cluster, kbit);
        assert!(cluster.replica(2).decided(A).0 >= goal);
    }
}

#[test]
fn nor_with_copies_of_those_that_damage_has_taken() {
    let mut cluster = Cluster::base_chain(0..7);
    order_large_blocks(&mut cluster);
    let is_large = |record: &Record| matches!(record, Record::Block(block) if block.size() > 100_000);
    let position = cluster.disks[2].find(is_large)[3];
    cluster.disks[2].lose_record(position);
    cluster.narrow = Some((2, 1_250, cluster.now));
    assert!(Record::read(cluster.replica(2).disk_mut(), position).is_none());
    cluster.run(500);
    assert_eq!(cluster.replica(2).repairs().blocks, 1);
    cluster.run(10_000);
    assert_eq!(cluster.replica(2).repairs(), Repairs::default());
}

/// Starts validator 2 behind the link, and returns whether it reaches the height within so many seconds.
fn catches_up(cluster: &mut Cluster, link: SharedLink, goal: Height, seconds: usize) -> bool {
    cluster.shared_link = Some(link);
    cluster.start(2);
    (0..seconds).any(|_| {
        cluster.run(1_000);
        cluster.replica(2).decided(A).0 >= goal
    })
}

/// Answers as one does that is behind itself.
fn know_nothing(message: &mut Message, _: Duration) -> Duration {
    if matches!(message, Message::Blocks { .. }) {
        *message = Message::Blocks { blocks: Vec::new(), quorums: Vec::new(), settled_to: 0 };
    }
    Duration::ZERO
}

#[test]
fn blocks_are_fetched_over_a_link_on_which_one_answer_takes_over_a_minute() {
    for (validators, has_stale_source) in [(4, false), (10, true)] {
        let mut cluster = Cluster::base_chain(0..validators);
        cluster.kill(2);
        let goal = order_large_blocks(&mut cluster);
        cluster.tampering = has_stale_source.then_some((3, know_nothing));
        let seconds = 2 * MISSED_BYTES / 30_000;
        assert!(catches_up(&mut cluster, SharedLink::new(2, 240), goal, seconds), "{validators} {has_stale_source}");
    }
}

#[test]
fn so_are_the_pieces_of_a_snapshot() {
    let mut cluster = crate::disjoint();
    (cluster.tape.snapshot_every, cluster.tape.piece_bytes) = (50, 2 << 20);
    cluster.restart_with(Timing::default());
    cluster.kill(2);
    cluster.load(1_500, |_, _| {});
    cluster.disks[2] = MemoryDisk::default();
    // A snapshot has 20 pieces.
    let (goal, seconds) = (cluster.replica(GATEWAY).decided(A).0, 40 * cluster.tape.piece_bytes / 30_000);
    assert!(catches_up(&mut cluster, SharedLink::new(2, 240), goal, seconds) && cluster.restored.contains(&2));
}

/// A process's readiness rests on this.
#[test]
fn a_gateway_knows_that_it_lags_while_answers_clog_its_link_to_every_validator() {
    let mut cluster = Cluster::base_chain(0..4);
    order_large_blocks(&mut cluster);
    cluster.kill(GATEWAY);
    cluster.disks[GATEWAY] = MemoryDisk::default();
    cluster.shared_link = Some(SharedLink::new(GATEWAY, 240));
    cluster.start(GATEWAY);
    cluster.run(3_000);
    for second in 0..120 {
        cluster.run(1_000);
        assert!(cluster.replica(GATEWAY).lags(A), "after {second} s");
    }
}

#[test]
fn sources_whose_bytes_only_trickle_are_soon_left() {
    for slow in [[0, 1], [3, 4], [5, 6], [0, 5], [1, 4], [3, 6]] {
        let mut cluster = Cluster::base_chain(0..7);
        cluster.kill(2);
        let (goal, mut link) = (order_large_blocks(&mut cluster), SharedLink::new(2, 50_000));
        link.slow = slow.into();
        assert!(catches_up(&mut cluster, link, goal, 20), "{slow:?}");
    }
}

/// A known limit: several peers send the first answer.
#[test]
#[should_panic = "copies fill the link"]
fn a_gateway_catches_up_over_a_megabit_in_little_more_time_than_the_link_needs() {
    let (mut cluster, bytes) = (Cluster::base_chain(0..4), 11_000_000);
    for serial in 0..44 {
        cluster.submit(Command::Large(serial, vec![0; bytes / 44]));
        cluster.run(100);
    }
    cluster.run(3_000);
    cluster.kill(GATEWAY);
    cluster.disks[GATEWAY] = MemoryDisk::default();
    cluster.shared_link = Some(SharedLink::new(GATEWAY, 1_000));
    cluster.start(GATEWAY);
    let (goal, needed) = (cluster.replica(0).decided(A).0, bytes / 125_000);
    let seconds = (0..4 * needed).position(|_| {
        cluster.run(1_000);
        cluster.replica(GATEWAY).decided(A).0 >= goal
    });
    assert!(seconds.unwrap() < needed * 3 / 2, "copies fill the link: {seconds:?} s for {needed}");
}

/// B's chain has 1 MB, and validator 8 has a link of 200 KB a second. Returns the longest wait of a bundle while B goes
/// through these sets.
fn longest_wait_for_a_slow_newcomer(sets: &[std::ops::Range<usize>]) -> u64 {
    let mut cluster = crate::disjoint();
    for number in 0..20 {
        cluster.submit(Command::Large(number, vec![0; 50_000]));
        cluster.run(100);
    }
    cluster.narrow = Some((8, 200, cluster.now));
    let mut longest_ms = 0;
    for (members, epoch) in sets.iter().zip(1..) {
        cluster.submit(Command::NextSet(crate::cluster::set(crate::cluster::B, epoch, members.clone())));
        for _ in 0..20 {
            cluster.run(1_000);
            let began_ms = cluster.clock().wall_ms;
            assert!(cluster.commits_within(60_000));
            longest_ms = longest_ms.max(cluster.clock().wall_ms - began_ms);
        }
    }
    longest_ms
}

#[test]
fn all_validators_are_replaced_in_two_steps_with_no_wait_for_the_state() {
    assert!(longest_wait_for_a_slow_newcomer(&[4..9, 8..9]) < 1_000);
}

/// A known limit: a newcomer may copy nothing until it is in a set.
#[test]
#[should_panic = "bundles wait for the copy"]
fn all_validators_are_replaced_at_once_with_no_wait_for_the_state() {
    assert!(longest_wait_for_a_slow_newcomer(&[8..9, 8..9]) < 1_000, "bundles wait for the copy");
}
