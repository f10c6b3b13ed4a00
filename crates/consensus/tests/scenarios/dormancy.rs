//! A partition that nobody uses has no timers and sends nothing, and yet nobody is left behind.

use std::time::Duration;

use chimera_consensus::{Lookout, Message, Note, Now, Replica, Standing, TimeoutReason, WINDOW};
use chimera_types::{Entry, Hash, PartitionId, SetId};

use crate::cluster::{A, B, Cluster, GATEWAY, secret};
use crate::fakes::{self, Command, MemoryDisk};
use crate::pacemaker::{term, time};
use crate::{disjoint, overlapping};

/// Stops the spares, which nobody serves and which so keep asking.
pub fn without_outsiders(mut cluster: Cluster) -> Cluster {
    let sets = cluster.replica(GATEWAY).sets().clone();
    let is_outsider =
        |index: &usize| sets.ledgers().iter().all(|&l| sets.latest(l).weight_of(&secret(*index).identity()) == 0);
    (0..GATEWAY).filter(is_outsider).for_each(|index| cluster.kill(index));
    cluster
}

#[track_caller]
fn assert_dormant(cluster: &mut Cluster, validators: impl IntoIterator<Item = usize>) {
    let before = cluster.messages;
    for index in validators.into_iter().chain([GATEWAY]) {
        assert_eq!(cluster.replica(index).deadline(), Duration::MAX, "{index} has a timer");
    }
    cluster.run(70_000);
    assert_eq!(cluster.messages, before);
}

#[test]
fn a_dormant_partition_sends_nothing_and_its_first_bundle_is_no_slower() {
    let mut cluster = without_outsiders(overlapping());
    time(&mut cluster, Command::Bundle(0));
    cluster.run(1_000);
    let awake_wait = time(&mut cluster, Command::Bundle(1));
    cluster.run(4_000);
    for number in 2..5 {
        assert_dormant(&mut cluster, 0..11);
        let before = cluster.messages;
        assert!(time(&mut cluster, Command::Bundle(number)) <= awake_wait);
        cluster.run(4_000);
        assert!(cluster.messages - before < 400, "{}", cluster.messages - before);
    }
    assert_eq!((term(&mut cluster), &cluster.notes[..]), (0, &[][..]));
}

#[test]
fn a_bundle_makes_one_block_when_bundles_are_few() {
    let mut cluster = overlapping();
    for (number, pause_ms) in (0..).zip([4_000, 4_000, 400, 400, 900]) {
        let before = cluster.tip(A).draft.height;
        cluster.submit(Command::Bundle(number));
        cluster.run(pause_ms);
        assert!(number == 0 || cluster.tip(A).draft.height == before + 1, "{number}");
    }
}

#[test]
fn a_dormant_partition_replaces_a_silent_leader_at_its_first_work_and_tells_those_who_restart_of_a_live_one() {
    use TimeoutReason::{LeaderDown, LeaderSilent};
    // A bundle takes 150 ms. A known death adds three trips of 20 ms: the complaint, the timeout votes and their certificate.
    for (reason, quiet_ms, wait_max_ms) in
        [(None, 3_000, 200), (Some(LeaderDown), 20_000, 210), (Some(LeaderSilent), 0, 1_500)]
    {
        let mut cluster = overlapping();
        cluster.run(100_000);
        let leader = cluster.leader();
        for index in [GATEWAY, (leader + 1) % 4].into_iter().filter(|_| reason.is_none()) {
            cluster.kill(index);
            cluster.start(index);
        }
        cluster.cut.extend(reason.map(|_| leader));
        cluster.run(quiet_ms);
        assert_eq!(term(&mut cluster), 0);
        let wait = time(&mut cluster, Command::Bundle(0));
        assert!(wait <= wait_max_ms, "{wait} ms after {quiet_ms} ms");
        assert!(reason.is_none_or(|reason| cluster.notes.iter().any(|(_, note)| *note == Note::TimedOut(reason))));
        assert_eq!(term(&mut cluster) > 0, reason.is_some());
    }
}

#[test]
fn a_dead_leader_wakes_only_a_base_chain() {
    for (cluster, count, is_replaced) in [(disjoint(), 8, false), (Cluster::base_chain(0..4), 4, true)] {
        let mut cluster = without_outsiders(cluster);
        cluster.run(10_000);
        let leader = cluster.leader();
        cluster.kill(leader);
        cluster.run(10_000);
        assert_eq!(cluster.leader() != leader, is_replaced);
        assert_dormant(&mut cluster, (0..count).filter(|&index| index != leader));
    }
}

#[test]
fn those_who_were_cut_off_from_a_whole_waking_catch_up_with_no_further_block() {
    let mut cluster = without_outsiders(overlapping());
    cluster.run(10_000);
    let (leader, before) = (cluster.leader(), cluster.replica(GATEWAY).decided(A));
    let absent = [GATEWAY, (leader + 1) % 10];
    cluster.cut.extend(absent);
    cluster.replica(leader).submit(Command::Own(A, 0).entry()).unwrap();
    cluster.run(20_000);
    cluster.cut.clear();
    cluster.run(4_000);
    let decided = cluster.replica(leader).decided(A);
    assert!(decided > before);
    assert_eq!(absent.map(|index| cluster.replica(index).decided(A)), [decided; 2]);
    cluster.run(4_000);
    assert_dormant(&mut cluster, 0..11);
}

#[test]
fn a_validator_whose_leader_lets_it_sleep_through_a_busy_spell_catches_up() {
    let mut cluster = without_outsiders(overlapping());
    cluster.run(10_000);
    let leader = cluster.leader();
    let sleeper = (1..10).find(|&index| index != leader && index % 3 == leader % 3).unwrap();
    cluster.severed.insert((leader, sleeper));
    cluster.starved.insert(sleeper);
    let before = cluster.replica(sleeper).decided(A);
    cluster.load(8_000, |cluster, ms| assert!(ms < 7_500 || cluster.replica(sleeper).decided(A) > before));
}

#[test]
fn a_ledger_whose_partner_is_dark_becomes_dormant_and_merges_once_that_is_back() {
    let mut cluster = without_outsiders(disjoint());
    cluster.run(10_000);
    cluster.cut.extend(4..8);
    for number in 0..2 {
        time(&mut cluster, Command::Own(A, number));
        cluster.run(10_000);
        assert!(!cluster.replica(GATEWAY).is_joint());
        assert_dormant(&mut cluster, 0..8);
    }
    cluster.cut.clear();
    cluster.run(3_000);
    assert!(cluster.replica(GATEWAY).is_joint() && cluster.commits_within(200));
    assert_eq!(cluster.replica(GATEWAY).decided(A), cluster.replica(GATEWAY).decided(B));
}

#[test]
fn a_hold_ends_in_time_although_its_dormant_leader_has_died() {
    let mut cluster = without_outsiders(disjoint());
    let (leader, due_ms) = (cluster.leader(), cluster.clock().wall_ms + 20_000);
    (0..8).for_each(|index| cluster.replica(index).app_mut().due_ms = Some(due_ms));
    cluster.run(10_000);
    cluster.cut.insert(leader);
    cluster.run(11_500);
    assert!(cluster.tip(A).draft.time_ms >= due_ms);
}

#[test]
fn an_intact_log_rejoins_with_two_blocks_and_only_a_lost_one_needs_a_window() {
    for (is_lost, leads) in [(false, false), (false, true), (true, false)] {
        let mut cluster = without_outsiders(overlapping());
        cluster.run(10_000);
        let (index, before) = ((cluster.leader() + usize::from(!leads)) % 10, cluster.tip(A).draft.height);
        cluster.kill(index);
        if is_lost {
            cluster.disks[index] = MemoryDisk::default();
        }
        cluster.run(100);
        cluster.start(index);
        cluster.run(10_000);
        assert!(cluster.notes.contains(&(index, Note::Rejoined(A))), "{:?}", cluster.notes);
        let blocks = cluster.tip(A).draft.height - before;
        assert!(if is_lost { blocks > WINDOW } else { blocks <= 2 + u64::from(leads) }, "{blocks}");
        assert_dormant(&mut cluster, 0..11);
    }
}

#[test]
fn a_repeated_marker_brings_no_second_window_of_blocks() {
    let mut cluster = Cluster::base_chain(0..4);
    cluster.run(3_000);
    let are_padded = [1, 2, 1, 2].map(|nonce| {
        let (before, clock) = (cluster.tip(A).draft.height, cluster.clock());
        let (leader, marker) = (cluster.leader(), Entry::Marker { ledger: A, nonce: Hash([nonce; 32]), rejoin: true });
        cluster.replica(leader).receive(secret((leader + 1) % 4).identity(), Message::Submit(marker), clock);
        cluster.run(5_000);
        let blocks = cluster.tip(A).draft.height - before;
        assert!(blocks > 0);
        blocks > WINDOW
    });
    assert_eq!(are_padded, [true, true, false, false]);
}

#[test]
fn a_lost_log_rejoins_a_quiet_chain_although_a_snapshot_has_hidden_its_first_marker() {
    let mut cluster = disjoint();
    cluster.run(3_000);
    let (index, before) = ((cluster.leader() + 1) % 4, cluster.tip(A).draft.height);
    cluster.kill(index);
    cluster.disks[index] = MemoryDisk::default();
    cluster.starved.insert(index);
    cluster.start(index);
    let is_marked = (0..10_000).any(|_| {
        cluster.run(1);
        cluster.replica((index + 1) % 4).decided(A).0 > before
    });
    assert!(is_marked);
    (cluster.cut, cluster.starved) = ([index].into(), [].into());
    cluster.load(7_000, |_, _| {});
    cluster.run(3_000);
    cluster.cut.clear();
    cluster.run(20_000);
    assert_eq!(cluster.restored, [index]);
    assert!(cluster.notes.contains(&(index, Note::Rejoined(A))), "{:?}", cluster.notes);
}

#[test]
fn a_read_wakes_only_a_reader_that_has_missed_a_block() {
    let mut cluster = without_outsiders(overlapping());
    cluster.run(10_000);
    let read = cluster.replica(GATEWAY).begin_read();
    cluster.run(50);
    assert!(cluster.replica(GATEWAY).read_is_fresh(read, A));
    assert_dormant(&mut cluster, 0..11);

    let leader = cluster.leader();
    cluster.cut.insert(GATEWAY);
    cluster.replica(leader).submit(Command::Own(A, 0).entry()).unwrap();
    cluster.run(500);
    cluster.cut.clear();
    cluster.severed.insert((leader, GATEWAY));
    let read = cluster.replica(GATEWAY).begin_read();
    cluster.run(50);
    assert!(!cluster.replica(GATEWAY).read_is_fresh(read, A));
    cluster.run(500);
    assert!(cluster.replica(GATEWAY).read_is_fresh(read, A));
}

#[test]
fn a_replica_that_is_visited_long_after_its_call_still_rejoins() {
    let (cluster, mut lookout) = (Cluster::unopened(0..4, 4..8), Lookout::new(1, Duration::ZERO));
    let at = |seconds| Now { monotonic: Duration::from_secs(seconds), wall_ms: seconds * 1_000 };
    let restarted = |serial| {
        let side = PartitionId::opened(&[A, B], serial).unwrap();
        let config = fakes::config(&cluster.network, side, &secret(0), "r0");
        let mut replica = Replica::open(config, cluster.tape, fakes::new_disk(), at(0)).unwrap();
        replica.begin_side(SetId { ledger: A, epoch: 0 }, Standing::Starting, at(0));
        lookout.attend(&mut replica, Duration::ZERO);
        replica
    };
    // Sixteen others have the first turn.
    let mut last = Vec::from_iter((0..17).map(restarted)).pop().unwrap();
    assert!(last.is_dormant());
    (0..10).for_each(|second| lookout.tick(at(second)));
    lookout.attend(&mut last, at(10).monotonic);
    assert!(!last.is_dormant());
}
