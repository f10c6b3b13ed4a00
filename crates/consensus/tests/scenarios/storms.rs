//! One event gives hundreds of partitions upkeep at once, on cores that can't do it all within a timeout.

use std::time::Duration;

use chimera_consensus::{Message, WINDOW};

use crate::crowd::{Crowd, GATEWAY, HUB, HUBS_OWN, PARTNER, Tally, VALIDATORS, hubs_set};
use crate::fakes::Command;

const PARTITIONS: usize = 300;
/// The crowd has no base chains, so the captain stays.
const CAPTAIN: usize = 3;
const SECOND: Duration = Duration::from_secs(1);

fn crowd() -> Crowd {
    Crowd::new(PARTITIONS as u64, None)
}

fn crowd_in_convoys() -> Crowd {
    Crowd::new(PARTITIONS as u64, Some(Duration::from_millis(25)))
}

/// Runs until every replica of the hub's partitions rests, which must be within so many seconds.
#[track_caller]
fn settle(crowd: &mut Crowd, processes: &[usize], seconds: u64) -> Tally {
    crowd.run(1_000 * seconds);
    let tally = crowd.take_tally();
    for &index in processes {
        assert_eq!(crowd.count(index, |replica| replica.deadline() == Duration::MAX), PARTITIONS, "{index}: {tally:?}");
    }
    tally
}

const EVERYONE: [usize; 6] = [0, 1, 2, 3, HUBS_OWN, GATEWAY];

#[test]
fn news_for_every_partition_holds_up_no_bystander_and_is_taken_for_no_failure() {
    let mut crowd = crowd();
    for news in [Command::News(HUB, 0), Command::NextSet(hubs_set(1))] {
        let heights = Vec::from_iter(crowd.hubs.clone().into_iter().map(|id| (id, crowd.replica(0, id).decided(HUB))));
        crowd.spread(&news);
        let tally = settle(&mut crowd, &EVERYONE, 40);
        assert!(tally.longest_wait < SECOND && tally.timeout_votes == 0, "{tally:?}");
        assert!(heights.into_iter().all(|(id, before)| crowd.replica(GATEWAY, id).decided(HUB) > before));
    }
    assert_eq!(crowd.count(GATEWAY, |replica| replica.sets().latest(HUB).id.epoch == 1), PARTITIONS);
}

#[test]
fn a_booking_takes_its_partition_out_of_the_queue() {
    book_out_of_turn(crowd(), false);
}

#[test]
fn with_convoys_a_booking_takes_its_partition_out_of_the_queue() {
    book_out_of_turn(crowd_in_convoys(), true);
}

fn book_out_of_turn(mut crowd: Crowd, has_sweeps: bool) {
    let last = crowd.hubs[PARTITIONS - 1];
    crowd.spread(&Command::NextSet(hubs_set(1)));
    crowd.run(500);
    assert_eq!(crowd.replica(0, last).sets().latest(HUB).id.epoch, 0);
    crowd.submit(GATEWAY, last, &Command::Bundle(0));
    // Sweeps need only two seconds for all, so the others are then counted as soon as it has committed.
    (0..150).find(|_| {
        crowd.run(10);
        let gateway = crowd.replica(GATEWAY, last);
        has_sweeps && gateway.status().oldest_pending.is_none() && gateway.sets().latest(HUB).id.epoch == 1
    });
    let gateway = crowd.replica(GATEWAY, last);
    assert_eq!((gateway.status().oldest_pending, gateway.sets().latest(HUB).id.epoch), (None, 1));
    assert!(crowd.count(0, |replica| replica.sets().latest(HUB).id.epoch == 1) < PARTITIONS / 2);
}

#[test]
fn holds_that_end_everywhere_while_a_ledger_is_dark_and_its_return_hold_up_no_bystander() {
    survive_outage(crowd());
}

fn survive_outage(mut crowd: Crowd) {
    crowd.kill(HUBS_OWN);
    crowd.hold_until(crowd.clock().wall_ms + 2_000);
    let tally = settle(&mut crowd, &[0, 1, 2, 3, GATEWAY], 60);
    // Each validator votes for the partner's solo round, and seldom has to repeat that.
    assert!(tally.longest_wait < SECOND && tally.timeout_votes < 2 * 4 * PARTITIONS, "{tally:?}");
    assert_eq!(crowd.count(0, |replica| !replica.is_joint() && replica.app().due_ms.is_none()), PARTITIONS);

    crowd.start(HUBS_OWN);
    let tally = settle(&mut crowd, &EVERYONE, 90);
    assert!(tally.longest_wait < SECOND, "{tally:?}");
    assert_eq!(crowd.count(GATEWAY, |it| it.is_joint() && it.decided(HUB) == it.decided(PARTNER)), PARTITIONS);
}

#[test]
fn after_a_restart_of_all_processes_a_bystander_goes_first() {
    let mut crowd = crowd();
    EVERYONE.into_iter().for_each(|index| crowd.kill(index));
    EVERYONE.into_iter().for_each(|index| crowd.start(index));
    let tally = settle(&mut crowd, &EVERYONE, 90);
    assert!(tally.longest_wait < 3 * SECOND, "{tally:?}");
    assert!(VALIDATORS.map(|index| crowd.count(index, |replica| replica.has_started(HUB))).all(|n| n == PARTITIONS));
}

#[test]
fn partitions_that_stay_stuck_keep_to_a_budget_and_recover() {
    stay_stuck(crowd(), 0);
}

#[test]
fn with_convoys_partitions_that_stay_stuck_keep_to_a_budget_and_recover() {
    // They leave their lent ballots in shifts, which take the spare CPU until the last has had its own.
    stay_stuck(crowd_in_convoys(), 30_000);
}

/// A known issue.
#[test]
#[should_panic(expected = "beyond the budget")]
fn with_convoys_stuck_partitions_keep_to_the_budget_as_soon_as_without() {
    stay_stuck(crowd_in_convoys(), 0);
}

fn stay_stuck(mut crowd: Crowd, last_shifts_ms: u64) {
    // The hub is heard, and yet has no quorum for anything.
    crowd.losing = |from, _, message| from == HUBS_OWN && matches!(message, Message::Vote(..) | Message::Proposal(_));
    crowd.signs_no_lists = Some(HUBS_OWN);
    crowd.spread(&Command::News(HUB, 0));
    crowd.run(90_000);
    let tally = crowd.take_tally();
    assert!(tally.longest_wait < 5 * SECOND, "{tally:?}");
    crowd.run(last_shifts_ms);
    let tally = crowd.take_tally();
    assert!(tally.longest_wait < SECOND && tally.cpu <= 2 * Duration::from_millis(last_shifts_ms), "{tally:?}");
    // All are stuck by now, and together they take less than one of the six cores.
    crowd.run(20_000);
    let tally = crowd.take_tally();
    assert!(tally.longest_wait < SECOND, "{tally:?}");
    assert!(tally.cpu < 20 * SECOND, "beyond the budget: {tally:?}");
    crowd.losing = |_, _, _| false;
    crowd.signs_no_lists = None;
    settle(&mut crowd, &EVERYONE, 120);
    assert_eq!(crowd.count(GATEWAY, |replica| replica.is_joint()), PARTITIONS);
}

/// Settles an event that must need no election, and returns its tally and how long its blocks took.
#[track_caller]
fn sweep(crowd: &mut Crowd, event: impl FnOnce(&mut Crowd)) -> (Tally, Duration) {
    let began = crowd.now;
    event(crowd);
    let tally = settle(crowd, &EVERYONE, 40);
    let length = tally.decided_at.saturating_sub(began);
    assert!(tally.longest_wait < SECOND && tally.timeout_votes == 0, "{tally:?}");
    (tally, length)
}

#[test]
fn news_and_handovers_travel_in_sweeps() {
    let mut crowd = crowd_in_convoys();
    for (news, most) in [(Command::News(HUB, 0), 4 * SECOND), (Command::NextSet(hubs_set(1)), 8 * SECOND)] {
        let (_, length) = sweep(&mut crowd, |crowd| crowd.spread(&news));
        assert!(length > Duration::ZERO && length < most, "{length:?}");
    }
    assert_eq!(crowd.count(GATEWAY, |replica| replica.sets().latest(HUB).id.epoch == 1), PARTITIONS);
}

#[test]
fn with_convoys_a_restart_of_all_processes_makes_few_blocks_in_idle_partitions() {
    let mut crowd = crowd_in_convoys();
    sweep(&mut crowd, |crowd| crowd.spread(&Command::News(HUB, 0)));
    let height = crowd.replica(0, crowd.hubs[0]).decided(HUB).0;
    assert_eq!(crowd.count(0, |replica| replica.decided(HUB).0 == height), PARTITIONS);
    sweep(&mut crowd, |crowd| {
        EVERYONE.into_iter().for_each(|index| crowd.kill(index));
        EVERYONE.into_iter().for_each(|index| crowd.start(index));
    });
    assert!(VALIDATORS.map(|index| crowd.count(index, |replica| replica.has_started(HUB))).all(|n| n == PARTITIONS));
    let grown = crowd.count(0, |replica| replica.decided(HUB).0 > height);
    assert!(grown < PARTITIONS / 10, "{grown}");
}

#[test]
fn with_convoys_a_lost_disk_is_padded_many_blocks_at_a_time() {
    for index in [0, CAPTAIN] {
        let mut crowd = crowd_in_convoys();
        let (tally, length) = sweep(&mut crowd, |crowd| {
            crowd.kill(index);
            crowd.start_on_empty_disk(index);
        });
        assert_eq!(crowd.count(index, |it| it.has_started(HUB) && it.decided(HUB).0 > WINDOW), PARTITIONS);
        assert!(length < 12 * SECOND, "{tally:?}");
    }
}

#[test]
fn with_convoys_holds_that_end_together_wait_for_their_shifts() {
    let mut crowd = crowd_in_convoys();
    crowd.hold_until(crowd.clock().wall_ms + 1_000);
    crowd.run(1_100);
    assert!((1..PARTITIONS / 2).contains(&crowd.count(CAPTAIN, |replica| replica.app().due_ms.is_none())));
    sweep(&mut crowd, |_| {});
    assert_eq!(crowd.count(0, |replica| replica.app().due_ms.is_none()), PARTITIONS);
}

#[test]
fn with_convoys_holds_that_end_while_a_ledger_is_dark_and_its_return_hold_up_no_bystander() {
    survive_outage(crowd_in_convoys());
}

#[test]
fn with_convoys_a_rule_a_change_of_weight_and_a_restart_at_once_hold_up_no_bystander() {
    let mut crowd = crowd_in_convoys();
    sweep(&mut crowd, |crowd| {
        crowd.spread(&Command::News(HUB, 0));
        crowd.run(500);
        crowd.kill(0);
        crowd.start(0);
        crowd.run(500);
        crowd.spread(&Command::NextSet(hubs_set(1)));
    });
    assert_eq!(crowd.count(0, |it| it.has_started(HUB) && it.sets().latest(HUB).id.epoch == 1), PARTITIONS);
}

#[test]
fn a_client_goes_before_the_reads_of_a_gateway_that_catches_up() {
    let mut crowd = crowd();
    crowd.spread(&Command::News(HUB, 0));
    crowd.run(100);
    let (last, height) = (crowd.hubs[PARTITIONS - 1], crowd.replica(0, crowd.hubs[PARTITIONS - 1]).decided(HUB).0);
    for id in crowd.hubs.clone() {
        crowd.tell_validators(id, if id == last { Message::Awaited } else { Message::Reading });
    }
    crowd.run(500);
    assert!(crowd.replica(0, last).decided(HUB).0 > height);
    assert!(crowd.count(0, |replica| replica.decided(HUB).0 > height) < PARTITIONS / 2);
}
