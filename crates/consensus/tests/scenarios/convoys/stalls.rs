//! Many partitions that stall at once, and don't all elect leaders of their own.

use std::collections::BTreeSet;

use chimera_consensus::Note;
use chimera_consensus::convoy::Signal;
use chimera_types::PartitionId;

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
