//! Blocks that take every validator longer than the clocks' tolerance.

use std::time::Duration;

use chimera_consensus::Timing;
use chimera_types::CLOCK_TOLERANCE_MS;

use crate::cluster::{A, Cluster};
use crate::fakes::Command;
use crate::{disjoint, overlapping};

/// Runs until a command is committed, and checks that no decided block is ahead of the clocks meanwhile.
#[track_caller]
fn commit(cluster: &mut Cluster, command: Command, within_ms: u64) {
    let (bundle, began) = (cluster.submit(command), cluster.now);
    while !cluster.proven(&bundle).is_some_and(|proven| proven.full) {
        assert!((cluster.now - began).as_millis() < within_ms.into(), "{:?}", cluster.notes);
        cluster.run(100);
        assert!(cluster.tip(A).draft.time_ms <= cluster.clock().wall_ms);
    }
}

#[test]
fn a_slow_entry_commits_in_the_end() {
    for mut cluster in [Cluster::base_chain(0..4), overlapping(), disjoint()] {
        for ms in [CLOCK_TOLERANCE_MS + 1_000, 4 * CLOCK_TOLERANCE_MS] {
            commit(&mut cluster, Command::Slow(ms), 20 * ms);
            cluster.run(5_000);
        }
    }
}

#[test]
fn so_does_slow_work_that_every_leader_owes() {
    for (mut cluster, validators) in [(overlapping(), 0..11), (disjoint(), 0..8)] {
        validators.for_each(|index| cluster.replica(index).app_mut().slowness_ms = 7_000);
        (0..3).for_each(|number| commit(&mut cluster, Command::Bundle(number), 140_000));
    }
}

#[test]
fn a_silent_leader_is_soon_replaced_again_once_blocks_are_quick() {
    let mut cluster = overlapping();
    commit(&mut cluster, Command::Slow(6_000), 120_000);
    cluster.run(5_000);
    let leader = cluster.leader();
    cluster.cut.insert(leader);
    // Validators still allow up to 8 s for their own stalls, but not twice the block's time.
    assert!(cluster.commits_within(10_000), "{:?}", cluster.notes);
}

/// Cuts A's leader off until A has decided an entry without it, and for `least_ms`. Returns how long the entry took.
fn pause_leader(cluster: &mut Cluster, least_ms: u64) -> u64 {
    let (leader, mut waited_ms) = (cluster.leader(), 0);
    cluster.cut.insert(leader);
    let own = cluster.submit(Command::Own(A, cluster.clock().wall_ms));
    while cluster.proven(&own).is_none() && waited_ms < 100_000 {
        cluster.run(100);
        waited_ms += 100;
    }
    cluster.run(least_ms.saturating_sub(waited_ms));
    cluster.cut.remove(&leader);
    waited_ms
}

#[test]
fn a_ledger_whose_partner_is_dark_forgets_the_stalls_of_its_leaders() {
    for mut cluster in [disjoint(), Cluster::new(0..4, 0..8)] {
        (4..8).for_each(|index| cluster.kill(index));
        cluster.submit(Command::Own(A, 0));
        for _ in 0..6 {
            cluster.run(5_000);
            let waited_ms = pause_leader(&mut cluster, 12_000);
            assert!(waited_ms <= 2_500, "{waited_ms}");
        }
    }
}

/// A known issue. Two leaders' pauses look like slow blocks, and only a steady leader shows that those are over.
#[test]
#[should_panic(expected = "it waits for twice the pause")]
fn a_ledger_soon_goes_solo_although_two_of_its_leaders_have_just_been_paused() {
    let mut cluster = Cluster::new(0..4, 0..8);
    let work = |cluster: &mut Cluster, ms: u64| {
        for _ in 0..ms / 250 {
            cluster.submit(Command::Bundle(cluster.clock().wall_ms));
            cluster.run(250);
        }
    };
    cluster.run(3_000);
    cluster.kill(0);
    for _ in 0..2 {
        work(&mut cluster, 250);
        let leader = cluster.leader();
        let paused = cluster.suspend(leader);
        cluster.cut.insert(leader);
        work(&mut cluster, 3_000);
        cluster.run(12_000);
        cluster.cut.clear();
        cluster.resume(leader, paused);
        work(&mut cluster, 500);
    }
    (4..8).for_each(|index| cluster.kill(index));
    let own = cluster.submit(Command::Own(A, 0));
    cluster.run(10_000);
    assert!(cluster.proven(&own).is_some(), "it waits for twice the pause");
}

#[test]
fn a_restarted_validator_soon_votes_again_although_every_turn_is_late() {
    let mut cluster = Cluster::base_chain(0..4);
    let turn = |cluster: &mut Cluster| {
        cluster.now += Duration::from_millis(500);
        cluster.run(1);
    };
    (0..20).for_each(|_| turn(&mut cluster));
    let restarted = (cluster.leader() + 1) % 4;
    cluster.disks[restarted] = Default::default();
    cluster.start(restarted);
    let turns = (0..400).position(|_| {
        turn(&mut cluster);
        !cluster.replica(restarted).is_lost(A)
    });
    assert!(turns.is_some_and(|turns| turns <= 30), "{turns:?}");
}

#[test]
fn a_leader_that_has_stalled_takes_entries_while_a_validator_waits_for_heights() {
    let mut cluster = disjoint();
    cluster.restart_with(Timing { block_interval: Duration::from_millis(100), ..Timing::default() });
    cluster.run(20_000);
    for _ in 0..6 {
        cluster.now += Duration::from_secs(3);
        cluster.run(300);
    }
    let restarted = (cluster.leader() + 1) % 4;
    cluster.disks[restarted] = Default::default();
    cluster.start(restarted);
    let mut while_lost = 0;
    for number in 0..10 {
        commit(&mut cluster, Command::Bundle(number), 1_000);
        while_lost += usize::from(cluster.replica(restarted).is_lost(A));
        cluster.run(1_000);
    }
    assert!(while_lost > 1 && !cluster.replica(restarted).is_lost(A), "{while_lost}");
}
