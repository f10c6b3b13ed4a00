//! One story for each part of the protocol. Times are on the virtual clock.

mod archives;
mod base_chains;
mod catching_up;
mod cluster;
mod convoys;
mod crowd;
mod disks;
mod dormancy;
mod fakes;
mod faulty_leaders;
mod floods;
mod followers;
mod forgeries;
mod long_extracts;
mod long_lists;
mod long_solo;
mod missing_blocks;
mod old_rules;
mod openings;
mod pacemaker;
mod partner;
mod powers;
mod recoveries;
mod relays;
mod retired;
mod shared_link;
mod slow_blocks;
mod snapshots;
mod sparse_leaders;
mod standbys;
mod standings;
mod storms;
mod strangers;
mod verdicts;
mod waste;

use chimera_consensus::{Note, Record, Standing, Timing, WINDOW};
use cluster::{A, B, Cluster, GATEWAY, set};
use fakes::{Command, MemoryDisk};

/// Two ledgers of ten that share nine, so they are connected.
fn overlapping() -> Cluster {
    Cluster::new(0..10, 1..11)
}

fn disjoint() -> Cluster {
    Cluster::new(0..4, 4..8)
}

fn is_ready(cluster: &mut Cluster, index: usize) -> bool {
    cluster.replica(index).status().ledgers.iter().all(|ledger| ledger.standing.is_none_or(|s| s == Standing::Ready))
}

#[test]
fn bundles_commit_under_one_leader() {
    let mut cluster = overlapping();
    assert!(cluster.load(3_000, |_, _| {}) <= 160);
    assert_eq!(cluster.notes, []);
}

#[test]
fn a_killed_leader_is_replaced_without_a_timeout() {
    let mut cluster = overlapping();
    let leader = cluster.leader();
    let wait = cluster.load(2_000, |cluster, ms| {
        if ms == 500 {
            cluster.kill(leader);
        }
    });
    assert!(wait < 450, "{wait}");
    assert_ne!(cluster.leader(), leader);
}

#[test]
fn a_silent_leader_is_replaced() {
    let mut cluster = overlapping();
    let leader = cluster.leader();
    let wait = cluster.load(2_000, |cluster, ms| cluster.cut.extend((ms == 500).then_some(leader)));
    assert!(wait < 1_000, "{wait}");
}

#[test]
fn a_successor_that_is_cut_off_with_the_leader_gets_no_term() {
    let everyone = || Cluster::new(0..GATEWAY, 0..GATEWAY);
    let mut rehearsal = everyone();
    let leader = rehearsal.leader();
    rehearsal.kill(leader);
    rehearsal.load(10, |_, _| {});
    let successor = rehearsal.leader();

    let mut cluster = everyone();
    let wait = cluster.load(2_000, |cluster, ms| {
        if ms == 500 {
            cluster.cut.extend([leader, successor]);
        }
        assert_ne!(cluster.leader(), successor);
    });
    assert!(wait < 700, "{wait}");
}

#[test]
fn leaders_that_all_stall_now_and_then_are_given_more_time() {
    let mut cluster = Cluster::new(0..GATEWAY, 0..GATEWAY);
    cluster.load(20_000, |cluster, ms| match ms % 1_000 {
        500 => cluster.cut = [cluster.leader()].into(),
        950 => cluster.cut.clear(),
        _ => {}
    });
    let terms = cluster.replica(GATEWAY).status().ledgers[0].term;
    assert!(terms <= 12, "{terms} terms for 20 stalls");
}

#[test]
fn an_idle_partition_replaces_a_killed_leader_before_it_is_needed() {
    let mut cluster = overlapping();
    let leader = cluster.leader();
    cluster.kill(leader);
    cluster.run(2_000);
    assert_ne!(cluster.leader(), leader);
}

#[test]
fn an_idle_partition_replaces_a_silent_leader() {
    let mut cluster = overlapping();
    let leader = cluster.leader();
    cluster.cut.insert(leader);
    assert!(cluster.load(10, |_, _| {}) < 1_600);
}

#[test]
fn losing_any_other_validator_keeps_the_leader() {
    for victim in 0..11 {
        let mut cluster = overlapping();
        let leader = cluster.leader();
        let wait =
            cluster.load(1_500, |cluster, ms| cluster.cut.extend((ms == 500 && victim != leader).then_some(victim)));
        assert!(wait < 1_000, "{victim}: {wait}");
        assert_eq!(cluster.leader(), leader, "{victim}");
    }
}

#[test]
fn a_ledger_works_solo_and_merges_when_its_partner_returns() {
    let mut cluster = disjoint();
    cluster.load(200, |_, _| {});
    cluster.cut.extend(4..8);
    let (bundle, own) = (cluster.submit(Command::Bundle(1)), cluster.submit(Command::Own(A, 1)));
    cluster.run(4_000);
    assert!(!cluster.replica(GATEWAY).is_joint());
    assert_eq!(cluster.proven(&own).map(|proven| proven.decided_by.clone()), Some(vec![A]), "{:?}", cluster.notes);
    assert_eq!(cluster.proven(&bundle), None);

    cluster.cut.clear();
    cluster.run(4_000);
    assert!(cluster.replica(GATEWAY).is_joint(), "{:?}", cluster.notes);
    assert!(cluster.proven(&bundle).unwrap().full);
    assert!(cluster.load(500, |_, _| {}) <= 160);
}

#[test]
fn overlap_answers_bundles_in_flight_and_full_follows() {
    let mut cluster = overlapping();
    let leader = cluster.leader();
    // B loses four validators and A three, just after their 1b votes have left.
    let victims: Vec<usize> = [10].into_iter().chain((1..10).filter(|&v| v != leader).rev().take(3)).collect();
    let bundle = cluster.submit(Command::Bundle(1));
    cluster.run(90);
    cluster.cut.extend(victims);
    cluster.run(4_000);
    let proven = cluster.proven(&bundle).unwrap();
    assert!(proven.overlap && !proven.full, "{proven:?}");
    cluster.cut.clear();
    cluster.run(4_000);
    assert!(cluster.proven(&bundle).unwrap().full);
}

#[test]
fn a_ledger_hands_over_to_all_new_validators_under_load() {
    let mut cluster = disjoint();
    let next = set(B, 1, 8..12);
    let wait = cluster.load(1_500, |cluster, ms| {
        if ms == 300 {
            cluster.submit(Command::NextSet(next.clone()));
        }
    });
    assert!(wait < 1_000, "{wait} {:?}", cluster.notes);
    (4..8).for_each(|retired| cluster.kill(retired));
    cluster.load(300, |_, _| {});
    assert_eq!(cluster.replica(GATEWAY).sets().latest(B).id.epoch, 1);
}

#[test]
fn the_whole_cluster_restarts_by_itself() {
    let mut cluster = overlapping();
    cluster.load(5_000, |_, _| {});
    let height = cluster.replica(GATEWAY).status().committed;
    (0..=GATEWAY).for_each(|index| cluster.kill(index));
    cluster.run(100);
    (0..=GATEWAY).for_each(|index| cluster.start(index));
    assert_eq!(cluster.replica(GATEWAY).status().committed, height);
    cluster.load(300, |_, _| {});
    assert!((0..11).all(|index| is_ready(&mut cluster, index)));
}

#[test]
fn a_wiped_validator_restores_a_snapshot_and_votes_again() {
    let mut cluster = disjoint();
    cluster.load(7_000, |_, _| {});
    cluster.kill(1);
    cluster.disks[1] = MemoryDisk::default();
    cluster.start(1);
    assert!(!is_ready(&mut cluster, 1));
    cluster.run(5_000);
    assert_eq!(cluster.restored, [1]);
    let unpaid = [0, 1].map(|index| cluster.replica(index).download_steps());
    assert!(unpaid[0] == 0 && unpaid[1] >= 2, "the offer and its pieces are the replica's own work: {unpaid:?}");
    assert!(cluster.notes.contains(&(1, Note::Rejoined(A))), "{:?}", cluster.notes);
    cluster.kill(2);
    cluster.load(300, |_, _| {});
}

#[test]
fn a_restarted_validator_waits_for_fewer_slow_blocks_than_it_sits_out() {
    let mut cluster = disjoint();
    let block_interval = std::time::Duration::from_millis(100);
    cluster.restart_with(Timing { block_interval, ..Timing::default() });
    cluster.run(20_000);
    let victim = (cluster.leader() + 1) % 8;
    cluster.kill(victim);
    cluster.notes.clear();
    cluster.start(victim);
    cluster.run(WINDOW * block_interval.as_millis() as u64);
    assert!(cluster.notes.iter().any(|note| matches!(note, (index, Note::Rejoined(_)) if *index == victim)));
}

#[test]
fn an_old_disk_is_noticed_and_never_trusted() {
    let mut cluster = disjoint();
    let copy = cluster.disks[1].copy();
    cluster.load(300, |_, _| {});
    [1, 2].into_iter().for_each(|index| cluster.kill(index));
    cluster.disks[1].roll_back_to(&copy);
    cluster.start(1);
    cluster.run(8_000);
    assert!(cluster.notes.contains(&(1, Note::RolledBack)));
    assert!(!is_ready(&mut cluster, 1));
    cluster.start(2);
    cluster.run(20_000);
    assert!(is_ready(&mut cluster, 2) && cluster.notes.contains(&(1, Note::Rejoined(A))));
}

#[test]
fn a_read_is_fresh_only_with_the_ledgers_quorum() {
    let mut cluster = disjoint();
    cluster.cut.extend([4, 5]);
    let read = cluster.replica(GATEWAY).begin_read();
    assert!(!cluster.replica(GATEWAY).read_is_fresh(read, A));
    cluster.run(60);
    assert!(cluster.replica(GATEWAY).read_is_fresh(read, A));
    cluster.run(2_000);
    assert!(!cluster.replica(GATEWAY).read_is_fresh(read, B));
    cluster.cut.clear();
    cluster.run(1_000);
    assert!(cluster.replica(GATEWAY).read_is_fresh(read, B));
}

/// Restarts validator 1 on a disk that was copied before its first start.
fn restore_unborn_copy(cluster: &mut Cluster) {
    cluster.kill(1);
    cluster.disks[1] = MemoryDisk::default();
    Record::Born.append_to(&mut cluster.disks[1]);
    cluster.start(1);
}

#[test]
fn a_disk_from_before_the_first_start_is_noticed_by_its_votes() {
    let mut cluster = disjoint();
    cluster.kill(2);
    cluster.load(300, |_, _| {});
    restore_unborn_copy(&mut cluster);
    cluster.run(8_000);
    assert!(cluster.notes.contains(&(1, Note::RolledBack)));
    assert!(!is_ready(&mut cluster, 1));
}

#[test]
fn a_disk_from_before_the_first_start_waits_to_hear_from_a_quorum() {
    let mut cluster = disjoint();
    cluster.load(300, |_, _| {});
    cluster.cut.insert(1);
    restore_unborn_copy(&mut cluster);
    cluster.run(8_000);
    assert!(!is_ready(&mut cluster, 1));
}

#[test]
fn a_first_start_in_a_running_partition_rejoins_like_a_restart() {
    let mut cluster = disjoint();
    // Peers that restart forget its votes.
    (0..=GATEWAY).for_each(|index| cluster.kill(index));
    cluster.run(100);
    (0..=GATEWAY).filter(|&index| index != 1).for_each(|index| cluster.start(index));
    cluster.run(10_000);
    cluster.load(300, |_, _| {});
    restore_unborn_copy(&mut cluster);
    cluster.run(8_000);
    assert!(cluster.notes.contains(&(1, Note::Rejoined(A))) && !cluster.notes.contains(&(1, Note::RolledBack)));
    cluster.kill(2);
    cluster.load(300, |_, _| {});
}
