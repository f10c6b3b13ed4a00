//! How soon a partition works again after its leader or its partner has gone.

use chimera_consensus::{Note, TimeoutReason};

use crate::cluster::{A, Cluster, GATEWAY};
use crate::fakes::Command;
use crate::{disjoint, overlapping};

/// Runs until the gateway holds a proof of the command, and returns the milliseconds that took.
pub fn time(cluster: &mut Cluster, command: Command) -> u128 {
    let (entry, began) = (cluster.submit(command), cluster.now);
    while cluster.proven(&entry).is_none() {
        cluster.run(10);
        assert!((cluster.now - began).as_secs() < 30, "{:?}", cluster.notes);
    }
    (cluster.now - began).as_millis()
}

pub fn term(cluster: &mut Cluster) -> u32 {
    cluster.replica(GATEWAY).status().ledgers[0].term
}

#[test]
fn a_partner_that_keeps_going_dark_costs_no_more_each_time() {
    for (dark_ms, light_ms) in [(0, 0), (3_000, 300), (500, 5_000)] {
        let mut cluster = disjoint();
        for spell in 0..6 {
            cluster.cut.extend(4..8);
            let wait = time(&mut cluster, Command::Own(A, spell));
            assert!(wait <= 2_300, "own business took {wait} ms in spell {spell} of {dark_ms} ms");
            cluster.run(dark_ms);
            cluster.cut.clear();
            let wait = time(&mut cluster, Command::Bundle(spell));
            assert!(wait <= 3_000, "a bundle took {wait} ms after spell {spell} of {dark_ms} ms");
            cluster.run(light_ms);
        }
    }
}

/// A partner that passes over many silent leaders leaves timeout votes behind for as many terms.
#[test]
fn nor_does_it_whichever_validators_lead_first() {
    for members in (0u32..256).filter(|members| members.count_ones() == 4).step_by(3) {
        let (own, partners): (Vec<usize>, Vec<usize>) = (0..8).partition(|index| members >> index & 1 == 1);
        let mut cluster = Cluster::new(own, partners.clone());
        for spell in 0..5 {
            cluster.cut.extend(&partners);
            let alone = time(&mut cluster, Command::Own(A, spell));
            cluster.cut.clear();
            let together = time(&mut cluster, Command::Bundle(spell));
            assert!(alone.max(together) <= 3_000, "{alone} and {together} ms in spell {spell} without {partners:?}");
        }
    }
}

#[test]
fn a_leader_that_steps_down_is_replaced_with_no_timeout() {
    let mut cluster = overlapping();
    let leader = cluster.leader();
    let wait = cluster.load(1_500, |cluster, ms| {
        if ms == 500 {
            cluster.replica(leader).step_down();
        }
    });
    assert!(wait <= 260 && !cluster.replica(leader).is_leader(), "{wait}");
    assert!(
        cluster.notes.iter().all(|(_, note)| *note == Note::TimedOut(TimeoutReason::Handoff)),
        "{:?}",
        cluster.notes
    );
}

#[test]
fn a_sole_validator_that_steps_down_stays_in_its_term() {
    let mut cluster = Cluster::base_chain(0..1);
    cluster.load(100, |_, _| {});
    cluster.replica(0).step_down();
    cluster.run(1_000);
    assert_eq!(cluster.replica(0).status().ledgers[0].term, 0);
}

#[test]
fn a_handoff_passes_over_a_successor_that_has_crashed_or_hangs() {
    let after = |tenure_ms| {
        let mut cluster = Cluster::base_chain(0..7);
        cluster.load(100, |_, _| {});
        cluster.run(tenure_ms);
        cluster
    };
    let hand_off = |cluster: &mut Cluster| {
        let leader = cluster.leader();
        cluster.replica(leader).step_down();
        for _ in 0..1_000 {
            cluster.run(1);
            if cluster.leader() != leader {
                return cluster.leader();
            }
        }
        panic!("the leader has stayed: {:?}", cluster.notes);
    };
    // The leader is too new to choose its successor, may choose, or is dormant.
    for tenure_ms in [0, 12_000, 50_000] {
        let successor = hand_off(&mut after(tenure_ms));
        for hangs in [false, true] {
            let mut cluster = after(tenure_ms);
            match hangs {
                true => cluster.cut.extend([successor]),
                false => cluster.kill(successor),
            }
            cluster.run(200);
            assert_ne!(hand_off(&mut cluster), successor, "after {tenure_ms} ms, hanging: {hangs}");
            assert!(cluster.commits_within(300));
            let is_handoff = |(_, note): &(usize, Note)| *note == Note::TimedOut(TimeoutReason::Handoff);
            assert!(cluster.notes.iter().filter(|(index, _)| *index != successor).all(is_handoff));
        }
    }
}

#[test]
fn leaders_take_turns_under_load_and_an_idle_one_stays() {
    let mut cluster = Cluster::base_chain(0..4);
    cluster.run(70_000);
    assert_eq!(term(&mut cluster), 0);
    let waits: Vec<_> = (0..700).map(|number| time(&mut cluster, Command::Bundle(number))).collect();
    assert!(waits.iter().all(|&wait| wait <= 260), "{waits:?}");
    assert_eq!(term(&mut cluster), 2);
}

#[test]
fn validators_that_start_one_by_one_keep_their_first_leader() {
    let mut cluster = overlapping();
    cluster.load(100, |_, _| {});
    let leader = cluster.leader();
    (0..GATEWAY).for_each(|index| cluster.kill(index));
    for index in [leader].into_iter().chain((0..GATEWAY).filter(|&index| index != leader)) {
        cluster.start(index);
        cluster.run(400);
    }
    cluster.run(6_000);
    cluster.load(100, |_, _| {});
    assert!(term(&mut cluster) <= 1 && cluster.replica(GATEWAY).is_joint(), "{:?}", cluster.notes);
}
