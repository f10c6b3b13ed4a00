//! Many partitions that stall at once, and don't all elect leaders of their own.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeSet, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use chimera_consensus::convoy::Signal;
use chimera_consensus::{Message, Note};
use chimera_types::{LedgerId, PartitionId};

use super::sea::*;
use super::{PROMPT_MS, all, is_lent_everywhere, through};
use crate::fakes::Command;

fn darken(sea: &mut Sea, ledger: usize) {
    let is_dark = move |index| LEDGERS[ledger][..3].contains(&index);
    sea.meddler = Some(Box::new(move |from, to, _| is_dark(from) == is_dark(to)));
}

#[test]
fn bundles_wait_out_a_dark_ledger_with_no_election() {
    for ledger in [0, 5] {
        let mut sea = Sea::new(Some(BEAT));
        darken(&mut sea, ledger);
        sea.run(4_000);
        let since = sea.now;
        sea.load(500, 2);
        sea.run(10_000);
        sea.meddler = None;
        sea.run(4_000);
        assert_eq!(sea.timed_out(), BTreeSet::new(), "{ledger}");
        assert!(sea.longest(since, all) < 14_500, "{:?}", sea.waits(since, all));
    }
}

#[test]
fn all_are_soon_lent_again_after_an_anchors_outage_under_load() {
    let mut sea = Sea::new(Some(BEAT));
    sea.load(500, 2);
    darken(&mut sea, 0);
    let since = sea.now;
    sea.load(3_000, 2);
    sea.run(7_000);
    sea.meddler = None;
    sea.run(8_000);
    assert!(is_lent_everywhere(&mut sea) && sea.longest(since, all) < u128::MAX, "{:?}", sea.waits(since, all));
    assert!(through(&mut sea, 0, |_| {}) <= PROMPT_MS);
}

#[test]
fn own_business_still_goes_solo_in_a_partition_whose_bundles_wait() {
    let mut sea = Sea::new(Some(BEAT));
    let id = partition(&[0, 4]);
    sea.load(500, 2);
    darken(&mut sea, 0);
    sea.load(1_000, 2);
    sea.run(6_000);
    let decided = sea.replica(17, id).decided(4).0;
    sea.submit(id, Command::Own(4, 1));
    sea.run(3_000);
    assert!(sea.replica(17, id).decided(4).0 > decided);
}

/// In each partition of the first ledger, the last has pulled units to import, and idle ones to send home in 3 s.
fn leave_housekeeping(sea: &mut Sea) -> Vec<(PartitionId, LedgerId)> {
    let members = sea.partitions.iter().map(|&id| (id, sea.network.ledgers_of(id)));
    let sides = Vec::from_iter(members.filter(|(_, all)| all[0] == 0).map(|(id, all)| (id, all[all.len() - 1])));
    let now = sea.clock();
    for &(id, ledger) in &sides {
        for &index in sea.network.clone().ledgers_of(id).iter().flat_map(|&it| LEDGERS[usize::from(it)]) {
            let replica = sea.replica(index, id);
            replica.tick(now);
            (replica.app_mut().lacks_imports, replica.app_mut().idle_ms) = (1 << ledger, Some(now.wall_ms + 3_000));
            if LEDGERS[usize::from(ledger)].contains(&index) {
                replica.carry(Command::Import(ledger).entry()).unwrap();
            }
        }
    }
    sides
}

fn count_kept(sea: &mut Sea, sides: &[(PartitionId, LedgerId)]) -> usize {
    let is_kept = |&&(id, ledger): &&(_, LedgerId)| {
        let tape = sea.replica(LEDGERS[usize::from(ledger)][1], id).app();
        tape.lacks_imports == 0 && tape.idle_ms.is_none()
    };
    sides.iter().filter(is_kept).count()
}

fn warm_sea() -> Sea {
    let mut sea = Sea::new(Some(BEAT));
    sea.load(500, 2);
    sea.run(3_000);
    sea
}

#[test]
fn housekeeping_waits_out_a_dark_ledger_with_no_election() {
    let mut sea = warm_sea();
    darken(&mut sea, 0);
    sea.run(3_000);
    let sides = leave_housekeeping(&mut sea);
    sea.run(15_000);
    sea.meddler = None;
    sea.run(6_000);
    let is_in_first_view = |id| sea.replica(4, id).status().ledgers.iter().all(|it| (it.term, it.round) == (0, 0));
    assert!(sides.iter().map(|side| side.0).all(is_in_first_view), "{:?}", sea.notes);
    assert_eq!(count_kept(&mut sea, &sides), sides.len());
}

#[test]
fn partners_leave_their_housekeeping_to_the_anchor_but_not_for_ever() {
    for is_heard in [false, true] {
        let mut sea = warm_sea();
        sea.meddler = Some(Box::new(move |from, to, packet| {
            (from < 3) == (to < 3) || (is_heard && matches!(packet, Packet::Pulse(_)))
        }));
        let sides = leave_housekeeping(&mut sea);
        sea.run(25_000);
        let is_timeout = |(_, id, note): &&(_, PartitionId, _)| id.is_opened() && matches!(note, Note::TimedOut(_));
        assert!(sea.notes.iter().filter(is_timeout).all(|(index, ..)| LEDGERS[0].contains(index)), "{is_heard}");
        sea.run(25_000);
        assert_eq!(count_kept(&mut sea, &sides), sides.len(), "{is_heard}");
    }
}

#[test]
fn no_partition_complains_of_a_busy_captain_or_leaves_it() {
    let mut sea = warm_sea();
    let (captain, since) = (sea.leader(partition(&[0, 1])).0, sea.now);
    let (backlog, complaints) = (Rc::new(RefCell::new(VecDeque::new())), Rc::new(Cell::new(0)));
    let (queue, count) = (backlog.clone(), complaints.clone());
    // Its worker gets to its partitions' messages later and later, and in the end 3 s late.
    sea.meddler = Some(Box::new(move |from, to, packet| {
        count.set(count.get() + usize::from(matches!(packet, Packet::Message(_, Message::Complain(_)))));
        let is_queued = to == captain && matches!(packet, Packet::Message(id, _) if id.is_opened());
        queue.borrow_mut().extend(is_queued.then(|| (from, packet.clone())));
        !is_queued
    }));
    for step in 0..1_200 {
        complaints.set(complaints.get() * usize::from(step != 600));
        sea.load(10, 2);
        for (from, packet) in std::mem::take(&mut *backlog.borrow_mut()) {
            sea.inject_late(from, captain, packet, Duration::from_millis(3_000.min(10 * step)));
        }
    }
    assert_eq!((sea.timed_out(), complaints.get()), (BTreeSet::new(), 0));
    sea.meddler = None;
    sea.run(5_000);
    assert!(sea.longest(since, all) < 5_000 && through(&mut sea, 0, |_| {}) <= PROMPT_MS);
}

#[test]
fn a_captain_that_feigns_a_backlog_loses_its_partitions_within_a_quarter_of_a_minute() {
    let mut sea = warm_sea();
    let (served, since) = (partition(&[0, 1]), sea.now);
    let (captain, _) = sea.leader(served);
    sea.meddler = Some(Box::new(move |_, to, packet| {
        to != captain || !matches!(packet, Packet::Message(id, _) if id.is_opened() && *id != served)
    }));
    sea.load(15_000, 1);
    sea.run(2_000);
    assert!(sea.leader(served).0 != captain && sea.longest(since, all) < 15_000, "{:?}", sea.longest(since, all));
}

#[test]
fn a_busy_partition_is_lent_again_after_its_leaders_first_commit() {
    let mut sea = Sea::new(Some(BEAT));
    let id = partition(&[0, 1]);
    sea.meddler = Some(Box::new(|_, _, packet| !matches!(packet, Packet::Signal(_))));
    let book = |sea: &mut Sea| {
        sea.submit(id, Command::Bundle(sea.now.as_millis() as u64));
        sea.run(20);
    };
    while sea.leader(id).1 == 0 {
        book(&mut sea);
    }
    sea.meddler = None;
    (0..50).for_each(|_| book(&mut sea));
    assert!(sea.replica(0, id).is_lent());
}

#[test]
fn only_the_anchor_leaves_for_the_sake_of_bundles_and_only_in_some_partitions_at_a_time() {
    let mut sea = Sea::new(Some(BEAT));
    let (network, since) = (sea.network.clone(), sea.now);
    let is_anchored = |id: &_| network.ledgers_of(*id).contains(&0);
    sea.meddler = Some(Box::new(
        |_, _, packet| !matches!(packet, Packet::Signal(Signal::Slice(slice)) if slice.head.anchor.ledger == 0),
    ));
    sea.load(10, sea.partitions.len());
    while sea.timed_out().is_empty() {
        sea.run(10);
    }
    sea.run(300);
    let first = sea.timed_out();
    assert!(first.iter().all(is_anchored) && first.len() < sea.partitions.iter().filter(|id| is_anchored(id)).count());
    sea.run(6_000);
    assert!(sea.longest(since, all) < u128::MAX);
    let is_timeout = |(_, id, note): &&(_, PartitionId, _)| id.is_opened() && matches!(note, Note::TimedOut(_));
    assert!(sea.notes.iter().filter(is_timeout).all(|(index, ..)| LEDGERS[0].contains(index)), "{:?}", sea.notes);
}
