//! Ledger A works solo for a very long time, while B is away.

use std::time::Duration;

use chimera_consensus::{Message, Note, TimeoutReason, Timing};
use chimera_types::{CLOCK_TOLERANCE_MS, Draft, Entry, Hash, Height};

use crate::cluster::{A, Cluster, GATEWAY};
use crate::disjoint;
use crate::fakes::{Command, MemoryDisk};

fn merges_again(cluster: &mut Cluster) {
    cluster.cut.clear();
    cluster.run(20_000);
    assert!(cluster.replica(GATEWAY).is_joint(), "{:?}", cluster.notes);
    assert!(cluster.load(500, |_, _| {}) <= 160);
}

#[test]
fn a_chain_longer_than_its_partner_can_hold_unexecuted_is_merged() {
    let mut cluster = disjoint();
    cluster.restart_with(Timing { block_interval: Duration::from_millis(1), ..Timing::default() });
    cluster.cut.extend(4..8);
    for number in 0.. {
        cluster.submit(Command::Own(A, number));
        cluster.run(4);
        if cluster.replica(GATEWAY).decided(A).0 > 5_000 {
            break;
        }
    }
    merges_again(&mut cluster);
}

fn with_a_restricted_ledger() -> Cluster {
    let mut cluster = disjoint();
    cluster.restart_with(Timing { quota_bytes: 4 << 20, ..Timing::default() });
    cluster.cut.extend(4..8);
    // Each marker asks A to pad its chain with a window of blocks.
    for marker in 0..40 {
        let entry = Entry::Marker { ledger: A, nonce: Hash::of("marker", &marker), rejoin: true };
        cluster.replica(0).submit(entry).unwrap();
        cluster.run(1_000);
    }
    assert!(cluster.notes.iter().any(|(_, note)| *note == Note::Restricted(A)));
    cluster
}

#[test]
fn a_restricted_ledgers_leader_is_not_replaced_for_making_no_block_for_a_hold() {
    let mut cluster = with_a_restricted_ledger();
    cluster.run(5_000);
    let (before, due_ms) = ((cluster.leader(), cluster.tip(A)), cluster.clock().wall_ms);
    (0..4).for_each(|index| cluster.replica(index).app_mut().due_ms = Some(due_ms));
    cluster.run(10_000);
    assert_eq!((cluster.leader(), cluster.tip(A)), before);
}

fn wipe_and_rejoin(cluster: &mut Cluster) {
    cluster.disks[3] = MemoryDisk::default();
    cluster.start(3);
    cluster.run(20_000);
    assert!(!cluster.replica(3).is_lost(A), "it doesn't vote");
}

#[test]
fn a_wiped_validator_of_a_restricted_ledger_votes_before_the_merge() {
    let mut cluster = disjoint();
    cluster.restart_with(Timing { quota_bytes: 12 << 20, ..Timing::default() });
    cluster.cut.extend(4..8);
    cluster.submit(Command::Own(A, 0));
    for _ in 0..30 {
        // Only a lost log spends enough blocks. Once the ledger is restricted, intact ones must leave it the last room.
        if !cluster.notes.contains(&(0, Note::Restricted(A))) {
            cluster.disks[2] = MemoryDisk::default();
        }
        cluster.start(2);
        cluster.run(8_000);
    }
    assert!(cluster.notes.contains(&(0, Note::Restricted(A))));
    wipe_and_rejoin(&mut cluster);
    merges_again(&mut cluster);
}

/// A known limit: rejoining takes a window of blocks, and the rest of the quota is kept for bringing items home.
#[test]
#[should_panic = "it doesn't vote"]
fn so_do_any_number_of_them() {
    let mut cluster = with_a_restricted_ledger();
    (0..3).for_each(|_| wipe_and_rejoin(&mut cluster));
}

#[test]
fn a_few_faulty_leaders_in_a_row_do_not_put_off_a_restricted_ledgers_merge() {
    let mut cluster = with_a_restricted_ledger();
    let term = |cluster: &mut Cluster| cluster.replica(GATEWAY).status().ledgers[0].term;
    let first = term(&mut cluster);
    cluster.losing = Some(|_, message| matches!(message, Message::Proposal(proposal) if proposal.ballot.is_joint()));
    cluster.cut.clear();
    while term(&mut cluster) < first + 5 || cluster.replica(GATEWAY).is_joint() {
        cluster.run(100);
    }
    cluster.losing = None;
    merges_again(&mut cluster);
}

#[test]
fn no_amount_of_news_keeps_a_ledger_from_its_own_business() {
    let mut cluster = with_a_restricted_ledger();
    for number in 0..500 {
        _ = cluster.replica(GATEWAY).submit(Command::News(A, number).entry());
        cluster.run(200);
    }
    let own = cluster.submit(Command::Own(A, 0));
    cluster.run(5_000);
    assert!(cluster.proven(&own).is_some());
    merges_again(&mut cluster);
}

#[test]
fn a_ledger_keeps_half_of_its_quota_for_its_own_business() {
    let mut cluster = with_a_restricted_ledger();
    assert!(cluster.replica(GATEWAY).decided(A).0 < 700);
    for number in 0..300 {
        let own = cluster.submit(Command::Own(A, number));
        cluster.run(200);
        assert_eq!(
            cluster.proven(&own).map(|proven| proven.decided_by.clone()),
            Some(vec![A]),
            "{number}: {:?}",
            cluster.notes
        );
    }
    merges_again(&mut cluster);
}

#[test]
fn bundles_wait_while_a_ledger_signs_no_snapshot_and_the_log_is_long() {
    let mut cluster = disjoint();
    cluster.restart_with(Timing { quota_bytes: 1 << 20, ..Timing::default() });
    cluster.shy_of_snapshots.extend(4..8);
    let mut step = 0;
    while (0..4).filter(|&index| cluster.notes.contains(&(index, Note::Overdrawn))).count() < 2 {
        assert!(cluster.disks[0].bytes() < 17 << 20);
        step += 1;
        cluster.submit(Command::Large(step, vec![0; 10_000]));
        cluster.run(20);
    }
    cluster.run(3_000);
    let (bundle, own) = (cluster.submit(Command::Bundle(1)), cluster.submit(Command::Own(A, 1)));
    cluster.run(5_000);
    assert_eq!(cluster.proven(&bundle), None);
    assert!(cluster.proven(&own).is_some(), "{:?}", cluster.notes);

    cluster.shy_of_snapshots.clear();
    merges_again(&mut cluster);
    assert!(cluster.proven(&bundle).unwrap().full);
}

#[test]
fn catching_up_on_more_than_every_quota_at_once_is_no_overdraft() {
    let mut cluster = disjoint();
    cluster.restart_with(Timing { quota_bytes: 1 << 18, ..Timing::default() });
    let laggard = (cluster.leader() + 1) % 8;
    cluster.cut.insert(laggard);
    for number in 0..250 {
        cluster.submit(Command::Bundle(number));
        cluster.run(20);
    }
    merges_again(&mut cluster);
    assert!(cluster.replica(laggard).decided(A).0 > 250);
    assert!(cluster.notes.iter().all(|(_, note)| *note != Note::Overdrawn), "{:?}", cluster.notes);
}

#[test]
fn a_solo_leader_is_replaced_if_its_clock_keeps_a_hold_alive_beyond_the_tolerance() {
    for (error_ms, is_replaced) in [(-3_600_000, true), (100 - CLOCK_TOLERANCE_MS as i64, false)] {
        let mut cluster = disjoint();
        cluster.cut.extend(4..8);
        cluster.submit(Command::Own(A, 0));
        cluster.run(10_000);
        let (leader, due_ms) = (cluster.leader(), cluster.clock().wall_ms + 1_000);
        assert_eq!(cluster.tip(A).draft.links.len(), 1);
        cluster.clock_errors_ms.insert(leader, error_ms);
        (0..4).for_each(|index| cluster.replica(index).app_mut().due_ms = Some(due_ms));
        cluster.run(1_000 + CLOCK_TOLERANCE_MS + 2_500);
        assert!(cluster.tip(A).draft.time_ms >= due_ms);
        assert_eq!(cluster.leader() != leader, is_replaced);
    }
}

/// B goes dark just as a bundle is committed, and so before any block has recorded that. Returns the bundle's height.
///
/// It is the last of a busy spell, so a promised block is undecided. Otherwise A would have no cause to go solo.
fn darken_before_a_verdict(cluster: &mut Cluster) -> Height {
    for number in 1..=6 {
        cluster.submit(Command::Bundle(number));
        cluster.run(50);
    }
    let bundle = cluster.submit(Command::Bundle(0));
    while !cluster.proven(&bundle).is_some_and(|proven| proven.full) {
        cluster.run(1);
    }
    cluster.cut.extend(4..8);
    let Draft { height, settled, .. } = cluster.tip(A).draft;
    assert!(settled < height);
    height
}

#[test]
fn a_lone_holds_verdict_is_recorded_without_any_entry_once_it_is_due() {
    let mut cluster = disjoint();
    cluster.run(5_000);
    crate::pacemaker::time(&mut cluster, Command::Bundle(0));
    cluster.cut.extend(4..8);
    let (height, due_ms) = (cluster.tip(A).draft.height, cluster.clock().wall_ms + 1_000);
    (0..4).for_each(|index| cluster.replica(index).app_mut().due_ms = Some(due_ms));
    cluster.run(10_000);
    assert!(cluster.tip(A).draft.settled >= height);
}

#[test]
fn the_last_verdict_is_recorded_without_any_entry_and_a_solo_leader_that_omits_it_is_replaced() {
    let mut cluster = disjoint();
    let height = darken_before_a_verdict(&mut cluster);
    cluster.run(10_000);
    assert!(cluster.tip(A).draft.settled >= height);
    assert_eq!(cluster.replica(GATEWAY).status().ledgers[0].round, 1);

    // With so small a quota, the same leader takes itself for restricted after its first block.
    let (leader, mut cluster) = (cluster.leader(), disjoint());
    cluster.timing.quota_bytes = 10 << 10;
    cluster.start(leader);
    cluster.run(5_000);
    let height = darken_before_a_verdict(&mut cluster);
    cluster.run(10_000);
    assert!(
        cluster.notes.iter().any(|(_, note)| *note == Note::TimedOut(TimeoutReason::VerdictOmitted)),
        "{:?}",
        cluster.notes
    );
    assert!(cluster.tip(A).draft.settled >= height);
}
