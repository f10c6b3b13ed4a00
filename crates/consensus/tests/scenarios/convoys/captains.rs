//! Captains that fail, whom their base chain replaces, and what a captain spares a dark ledger's partners.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;

use chimera_consensus::convoy::Signal;
use chimera_consensus::{Message, Note, TimeoutReason};
use chimera_types::PartitionId;

use super::sea::*;
use super::{PROMPT_MS, all, through};
use crate::cluster::{secret, set};
use crate::fakes::Command;

/// The first ledger's.
fn base_term(sea: &mut Sea) -> u32 {
    let chain = sea.network.base_chain(0);
    (0..4).map(|index| sea.replica(index, chain).base_term().unwrap().1).max().unwrap()
}

fn cut_off(sea: &mut Sea, index: usize) {
    sea.meddler = Some(Box::new(move |from, to, _| (from == index) == (to == index)));
}

#[test]
fn a_busy_captain_that_falls_silent_is_replaced_as_a_busy_leader_is() {
    let mut sea = Sea::new(Some(BEAT));
    let (captain, _) = sea.leader(partition(&[0, 1]));
    sea.load(1_000, 2);
    let longest = through(&mut sea, 2_000, |sea| cut_off(sea, captain));
    sea.notes.retain(|(index, ..)| *index != captain);
    assert!(longest < 1_000 && sea.timed_out().is_empty(), "{longest} {:?}", sea.notes);
    assert_eq!(base_term(&mut sea), 1);
}

#[test]
fn a_dormant_captain_that_is_cut_off_is_replaced_at_the_next_booking() {
    let mut sea = Sea::new(Some(BEAT));
    let (id, since) = (partition(&[0, 1]), sea.now);
    let (captain, _) = sea.leader(id);
    cut_off(&mut sea, captain);
    sea.submit(id, Command::Bundle(1));
    sea.run(4_000);
    let longest = sea.longest(since, all);
    assert!(longest < 1_100 && sea.timed_out().is_empty(), "{longest} {:?}", sea.notes);
}

#[test]
fn a_new_captain_fetches_a_reported_block_from_its_reporter_however_far_that_is() {
    // One is in each region. The partner's fourth validator doesn't report, so the captain hears all three.
    let (holders, mute) = (&LEDGERS[5][..3], LEDGERS[5][3]);
    for &holder in holders {
        let (mut sea, id) = (Sea::new(Some(BEAT)), partition(&[0, 5]));
        let (since, (captain, _)) = (sea.now, sea.leader(id));
        sea.meddler = Some(Box::new(move |from, to, packet| match packet {
            Packet::Signal(Signal::Slice(slice)) if slice.head.id.captain == secret(captain).identity() => {
                to == holder || slice.head.aggregators.contains(&secret(to).identity())
            }
            Packet::Signal(Signal::Report { .. }) => from != mute,
            _ => true,
        }));
        sea.submit(id, Command::Bundle(1));
        sea.run(150);
        sea.kill(captain);
        sea.run(2_000);
        let longest = sea.longest(since, all);
        assert!(!sea.has_seen_rivals() && longest < 1_000 && sea.timed_out().is_empty(), "{holder}: {longest}");
    }
}

#[test]
fn a_base_chain_rests_through_a_lone_convoy_and_again_after_many() {
    let mut sea = Sea::new(Some(BEAT));
    sea.traffic.clear();
    sea.submit(partition(&[0, 1]), Command::Bundle(1));
    sea.run(3_000);
    assert!(!sea.traffic.contains_key("heartbeat"));
    sea.load(1_000, 2);
    sea.run(4_000);
    let chain = sea.network.base_chain(0);
    assert!(sea.traffic.contains_key("heartbeat") && LEDGERS[0].iter().all(|&it| sea.replica(it, chain).is_dormant()));
}

#[test]
fn a_busy_captain_hands_off_after_its_tenure() {
    let mut sea = Sea::new(Some(BEAT));
    let (id, since) = (partition(&[0, 1]), sea.now);
    let (captain, _) = sea.leader(id);
    for nonce in 0..220 {
        sea.submit(id, Command::Bundle(nonce));
        sea.run(250);
    }
    assert!(sea.leader(id).0 != captain && sea.timed_out().is_empty() && sea.longest(since, all) < 1_000);
}

#[test]
fn a_captain_of_lone_convoys_hands_off_before_it_is_voted_out() {
    let mut sea = Sea::new(Some(BEAT));
    let (id, since) = (partition(&[0, 1]), sea.now);
    let (captain, _) = sea.leader(id);
    for nonce in 0..32 {
        sea.submit(id, Command::Bundle(nonce));
        sea.run(4_000);
    }
    let is_vote = |(.., note): &&(_, _, Note)| matches!(note, Note::TimedOut(why) if *why != TimeoutReason::Handoff);
    assert_eq!(sea.notes.iter().find(is_vote).map(|it| format!("{it:?}")), None);
    assert!(sea.leader(id).0 != captain && sea.longest(since, all) < 1_000);
}

#[test]
fn a_partners_validator_that_has_left_the_anchor_learns_of_its_next_captain() {
    let (mut sea, leaver) = (Sea::new(Some(BEAT)), 6);
    let (left, kept, chain) = (partition(&[0, 1]), partition(&[0, 3]), sea.network.base_chain(0));
    let (leader, _) = sea.leader(left);
    // It is known there until the set after the next.
    for epoch in [1, 2] {
        [left, kept].into_iter().for_each(|id| _ = sea.submit(id, Command::NextSet(set(0, epoch, 0..leaver))));
        sea.run(3_000);
    }
    let (last, now) = (sea.replica(0, left).sets().last_handover(0).unwrap().clone(), sea.clock());
    sea.replica(leaver, left).receive(secret(0).identity(), Message::Handovers(vec![last]), now);
    assert_eq!(sea.replica(leaver, left).sets().latest(0).id.epoch, 2);
    // Nobody keeps a former validator's base chain up to date.
    sea.meddler =
        Some(Box::new(move |_, to, it| to != leaver || !matches!(it, Packet::Message(id, _) if *id == chain)));
    sea.run(20_000);
    let before = sea.leader(kept);
    sea.kill(leader);
    sea.run(6_000);
    let captain = sea.leader(kept);
    assert!(
        left < kept && leader != leaver && captain.0 != before.0 && captain.1 == before.1,
        "{before:?} {captain:?}"
    );
    assert_eq!(sea.replica(leaver, kept).status().ledgers[0].leader.name, format!("v{}", captain.0));
}

/// Whoever is the first ledger's captain gets no entry of that partition.
fn starve(sea: &mut Sea, starved: PartitionId) -> usize {
    let (captain, _) = sea.leader(partition(&[0, 1]));
    sea.meddler = Some(Box::new(move |_, to, packet| {
        to != captain
            || !matches!(packet, Packet::Message(id, Message::Submit(_) | Message::Complain(_)) if *id == starved)
    }));
    captain
}

#[test]
fn a_captain_that_starves_a_partition_is_deposed_but_not_twice_in_ten_seconds() {
    let mut sea = Sea::new(Some(BEAT));
    sea.run(2_000);
    let starved = partition(&[0, 4]);
    let captain = starve(&mut sea, starved);
    sea.submit(starved, Command::Bundle(1));
    sea.run(5_000);
    let (term, since) = (base_term(&mut sea), sea.now);
    sea.submit(starved, Command::Bundle(2));
    sea.run(1_000);
    assert!(sea.leader(starved).0 != captain && sea.longest(since, all) <= 2 * PROMPT_MS, "{:?}", sea.notes);

    let (_, own_term) = sea.leader(starved);
    starve(&mut sea, starved);
    sea.submit(starved, Command::Bundle(3));
    sea.run(4_000);
    assert!(sea.leader(starved).1 > own_term && base_term(&mut sea) == term);
}

#[test]
fn a_dark_ledgers_partitions_get_few_blocks_and_cost_no_captain_its_office() {
    let mut sea = Sea::new(Some(BEAT));
    sea.run(2_000);
    let (listed, since) = (Rc::new(RefCell::new(BTreeSet::new())), sea.now);
    let (seen, is_dark) = (listed.clone(), |index| LEDGERS[5].contains(&index));
    sea.meddler = Some(Box::new(move |from, to, packet| {
        if let Packet::Signal(Signal::Slice(slice)) = packet {
            let blocks = slice.cargo.iter().filter(|it| it.ballot.ledgers().any(|ledger| ledger == 5));
            seen.borrow_mut().extend(blocks.filter(|_| slice.head.anchor.ledger == 0).map(|it| it.hash));
        }
        is_dark(from) == is_dark(to)
    }));
    sea.load(600, 10);
    let noticed = listed.borrow().len();
    sea.load(900, 10);
    let scouts = listed.borrow().len() - noticed;
    assert!((1..=3).contains(&scouts), "{scouts}");
    sea.run(6_000);
    assert_eq!(base_term(&mut sea), 0);

    sea.meddler = None;
    sea.run(10_000);
    assert!(sea.longest(since, all) < u128::MAX && through(&mut sea, 0, |_| {}) <= PROMPT_MS);
}

#[test]
fn a_new_captain_that_is_cut_off_from_a_partner_stalls_their_bundles_once() {
    let mut sea = Sea::new(Some(BEAT));
    let id = partition(&[0, 4]);
    let (first, _) = sea.leader(id);
    through(&mut sea, 1_000, |sea| sea.kill(first));
    let (captain, _) = sea.leader(id);
    let is_cut = move |one, other| one == captain && LEDGERS[4].contains(&other);
    sea.meddler = Some(Box::new(move |from, to, _| !is_cut(from, to) && !is_cut(to, from)));
    sea.load(4_500, 1);
    let since = sea.now;
    sea.load(4_000, 1);
    sea.run(1_000);
    assert!(sea.leader(id).0 != captain && sea.longest(since, all) < 800, "{:?}", sea.notes);
}
