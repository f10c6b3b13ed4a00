//! What the last votes show of a log, and when a loss stops counting for a ledger that the validator didn't serve.

use std::ops::Range;

use chimera_consensus::acceptor::Acceptor;
use chimera_consensus::{Note, Record, Standing, decode_last_votes};
use chimera_types::*;

use crate::cluster::{A, B, Cluster, GATEWAY, set};
use crate::fakes::{Command, MemoryDisk, new_disk};
use crate::openings::{begin, hand_over, works};

fn standing(cluster: &mut Cluster, index: usize, ledger: LedgerId) -> Standing {
    cluster.replica(index).status().ledgers[usize::from(ledger)].standing.unwrap()
}

/// A copy of a log, with each record as `change` leaves it.
fn rewritten(disk: &mut MemoryDisk, mut change: impl FnMut(&mut Record)) -> MemoryDisk {
    let mut copy = MemoryDisk::default();
    for position in disk.recovered() {
        let mut record = Record::read(disk, position).unwrap();
        change(&mut record);
        record.append_to(&mut copy);
    }
    copy
}

/// Four validators serve both ledgers, and only A has opened its side.
fn half_open() -> Cluster {
    let mut cluster = Cluster::unopened(0..4, 0..4);
    cluster.last_votes = Some(Default::default());
    begin(&mut cluster, (A, 0), 0..4, Standing::Ready);
    assert!(works(&mut cluster, 0, A));
    cluster
}

/// Starts validators 0 and 1 on backups, one after the other.
fn restore_two(cluster: &mut Cluster) {
    for index in 0..2 {
        Record::Lost(vec![A, B]).append_to(&mut cluster.disks[index]);
        cluster.start(index);
        cluster.run(15_000);
        assert_eq!(standing(cluster, index, A), Standing::Ready);
    }
}

/// Restarts all validators, with the logs of 0 and 1 as version 0.4.0 left them: lost for B ever since their repair.
fn upgrade(cluster: &mut Cluster) {
    for disk in &mut cluster.disks[..2] {
        let mut was_lost = false;
        *disk = rewritten(disk, |record| match record {
            Record::Lost(_) => was_lost = true,
            Record::Voter { votes, lost, .. } if was_lost => {
                let lock = std::mem::take::<Acceptor>(votes).votes(A).lock;
                lock.into_iter().for_each(|lock| votes.advance_to(A, lock));
                lost.extend((!lost.contains(&B)).then_some(B));
            }
            _ => {}
        });
    }
    (0..8).for_each(|index| cluster.start(index));
}

#[test]
fn a_side_whose_log_lacks_the_last_votes_is_lost_and_the_latest_log_is_still_intact() {
    let mut cluster = half_open();
    let latest = cluster.disks.clone();
    for word in [Standing::Starting, Standing::Ready] {
        for index in 0..4 {
            cluster.disks[index] = new_disk();
            cluster.start(index);
        }
        begin(&mut cluster, (A, 0), 0..4, word);
        assert!(!works(&mut cluster, 0, A));
        assert!(cluster.replica(0).is_lost(A), "it would pass for a witness");
    }
    cluster.disks = latest;
    (0..4).for_each(|index| cluster.start(index));
    cluster.run(8_000);
    assert!(works(&mut cluster, 0, A));
}

#[test]
fn last_votes_in_the_format_of_0_4_0_count() {
    let mut cluster = half_open();
    let bytes = cluster.last_votes.as_mut().unwrap().get_mut(&0).unwrap();
    *bytes = encode(&[None, decode_last_votes(bytes).pop()]);
    cluster.disks[0] = new_disk();
    cluster.start(0);
    begin(&mut cluster, (A, 0), 0..1, Standing::Starting);
    assert_eq!(standing(&mut cluster, 0, A), Standing::Lost);
}

#[test]
fn neither_a_runs_first_1b_nor_a_repeated_vote_takes_the_place_of_a_higher_2a() {
    let mut cluster = half_open();
    let earlier = decode_last_votes(&cluster.last_votes.as_ref().unwrap()[&0]);
    assert!(works(&mut cluster, 0, A));
    let highest = decode_last_votes(&cluster.last_votes.as_ref().unwrap()[&0]);
    assert_eq!((earlier.len(), highest.len()), (2, 2));
    cluster.start(0);
    for vote in &earlier {
        let kept = decode_last_votes(&cluster.replica(0).note_last_vote(vote).unwrap());
        assert!(highest.iter().all(|vote| kept.contains(vote)));
    }
}

#[test]
fn a_rejoin_keeps_the_votes_that_show_up_a_copy_from_before_the_loss() {
    let mut cluster = half_open();
    let old = rewritten(&mut cluster.disks[0], |_| {});
    assert!(works(&mut cluster, 0, A));
    cluster.disks[0] = MemoryDisk::default();
    cluster.start(0);
    begin(&mut cluster, (A, 0), 0..1, Standing::Lost);
    while !cluster.notes.contains(&(0, Note::Rejoined(A))) {
        cluster.run(1);
        assert!(cluster.now.as_secs() < 200);
    }
    cluster.disks[0] = old;
    cluster.start(0);
    assert_eq!(standing(&mut cluster, 0, A), Standing::Lost);
}

/// Validator 0 serves both ledgers by itself. Its log is copied before it has voted for B, and A then hands over to `next`.
fn handed_over_since_a_copy(next: Range<usize>) -> (Cluster, MemoryDisk) {
    let mut cluster = Cluster::unopened(0..1, 0..1);
    cluster.last_votes = Some(Default::default());
    begin(&mut cluster, (A, 0), 0..1, Standing::Ready);
    assert!(works(&mut cluster, 0, A));
    begin(&mut cluster, (B, 0), 0..1, Standing::Ready);
    let old = rewritten(&mut cluster.disks[0], |_| {});
    assert!(works(&mut cluster, 0, B));
    let set = hand_over(&cluster, A, next.clone(), 0..GATEWAY + 1);
    cluster.replica(0).submit(Command::NextSet(set).entry()).unwrap();
    begin(&mut cluster, (A, 0), next, Standing::Starting);
    cluster.run(10_000);
    cluster.load(100, |_, _| {});
    (cluster, old)
}

#[test]
fn the_last_vote_for_a_ledger_that_a_validator_has_left_still_shows_up_an_old_copy() {
    let (mut cluster, old) = handed_over_since_a_copy(8..9);
    cluster.kill(8);
    assert!(works(&mut cluster, 0, B));
    let latest = std::mem::replace(&mut cluster.disks[0], old);
    cluster.start(0);
    assert_eq!(standing(&mut cluster, 0, A), Standing::Lost);
    cluster.disks[0] = latest;
    cluster.start(0);
    assert_eq!(standing(&mut cluster, 0, B), Standing::Starting);
}

#[test]
fn so_does_a_joint_vote_under_a_set_that_the_copy_lacks_beside_a_side_in_which_it_has_no_vote() {
    let (mut cluster, old) = handed_over_since_a_copy(0..1);
    cluster.disks[0] = old;
    cluster.start(0);
    assert_eq!(standing(&mut cluster, 0, A), Standing::Lost);
}

#[test]
fn the_votes_of_an_opening_that_a_recovery_has_lost_bar_no_later_one() {
    let mut cluster = half_open();
    hand_over(&cluster, A, 0..4, 0..GATEWAY + 1);
    cluster.decided.clear();
    for index in 0..=GATEWAY {
        cluster.disks[index] = new_disk();
        cluster.start(index);
    }
    begin(&mut cluster, (A, 1), 0..4, Standing::Ready);
    assert!(works(&mut cluster, 0, A));
}

#[test]
fn repaired_logs_are_not_lost_for_a_side_that_opens_later() {
    let mut cluster = half_open();
    restore_two(&mut cluster);
    begin(&mut cluster, (B, 0), 0..4, Standing::Ready);
    assert!(works(&mut cluster, 2, B));
}

#[test]
fn nor_are_those_that_0_4_0_has_left_lost_for_a_side_which_has_opened() {
    let mut cluster = half_open();
    restore_two(&mut cluster);
    begin(&mut cluster, (B, 0), 0..4, Standing::Ready);
    upgrade(&mut cluster);
    begin(&mut cluster, (B, 0), 0..4, Standing::Starting);
    cluster.run(8_000);
    assert!(works(&mut cluster, 2, B));
}

/// Validators 0 and 1 of A have been restored, and B then takes them on with a third of its weight.
fn joined_after_repairs(are_they_up: bool) -> Cluster {
    let mut cluster = Cluster::new([0, 1, 2, 3, 8, 9, 10], 4..8);
    cluster.last_votes = Some(Default::default());
    cluster.load(100, |_, _| {});
    restore_two(&mut cluster);
    if !are_they_up {
        cluster.last_votes = None;
        cluster.losing = Some(|from, message| {
            from < 2
                && matches!(message, chimera_consensus::Message::Vote(vote, _) if vote.statement.ballot.sets.iter().any(|set| set.epoch > 0))
        });
    }
    cluster.submit(Command::NextSet(set(B, 1, [0, 1, 4, 5, 6, 7])));
    cluster.run(8_000);
    cluster
}

#[test]
fn repaired_logs_are_not_lost_for_a_ledger_that_their_validators_join_later() {
    let mut cluster = joined_after_repairs(true);
    assert!(works(&mut cluster, 4, B));
}

#[test]
fn nor_are_those_that_0_4_0_has_left_lost_for_a_ledger_which_they_have_joined() {
    let mut cluster = joined_after_repairs(false);
    assert!(!works(&mut cluster, 4, B));
    upgrade(&mut cluster);
    assert_eq!(standing(&mut cluster, 0, B), Standing::Lost);
    cluster.losing = None;
    cluster.run(15_000);
    assert!(works(&mut cluster, 4, B));
}

#[test]
fn a_log_stays_lost_for_a_ledger_that_has_decided_nothing_with_the_others_since() {
    let mut cluster = Cluster::new(0..4, 4..8);
    cluster.load(100, |_, _| {});
    cluster.cut.extend(4..8);
    restore_two(&mut cluster);
    assert!(cluster.replica(0).is_lost(B));
    cluster.cut.clear();
    cluster.run(15_000);
    cluster.load(100, |_, _| {});
    assert!(!cluster.replica(0).is_lost(B));
}
