//! Validators that vote twice, forget their votes or flood the engine.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;

use chimera_consensus::convoy::*;
use chimera_consensus::{Message, Note};
use chimera_types::{Entry, Kind, Mac, Scheme};

use super::sea::*;
use super::{PROMPT_MS, all};
use crate::cluster::secret;
use crate::fakes::Command;

/// Each packet that `wanted` accepts from now on, with its sender and receiver.
fn record(sea: &mut Sea, wanted: fn(&Signal) -> bool) -> Rc<RefCell<Vec<(usize, usize, Signal)>>> {
    let signals = Rc::new(RefCell::new(Vec::new()));
    let seen = signals.clone();
    sea.meddler = Some(Box::new(move |from, to, packet| {
        if let Packet::Signal(signal) = packet {
            seen.borrow_mut().extend(wanted(signal).then(|| (from, to, signal.clone())));
        }
        true
    }));
    signals
}

#[test]
fn a_key_that_signs_two_lists_with_rival_blocks_is_accused_with_their_salts_and_paths() {
    let twinned = Sea::new(Some(BEAT)).leader(partition(&[0, 1])).0;
    let mut sea = Sea::with_twin(Some(BEAT), twinned);
    // The twins hear of different bundles, and of no convoy of the other's.
    for deaf in [TWIN, twinned] {
        sea.meddler = Some(Box::new(move |_, to, packet| match packet {
            Packet::Signal(Signal::Slice(_)) => to != TWIN,
            Packet::Message(..) => to != deaf,
            _ => true,
        }));
        sea.load(10, sea.partitions.len());
        sea.run(60);
    }
    sea.run(200);
    let evidence = sea.evidence.iter().find(|it| it.partition == partition(&[0, 1])).expect("nobody is accused");
    assert!(evidence.votes.iter().all(|vote| vote.place.as_ref().is_some_and(|place| !place.path.is_empty())));
}

#[test]
fn a_listed_vote_and_a_single_one_for_a_rival_are_evidence_in_either_order() {
    for is_single_first in [false, true] {
        let (mut sea, id, offender) = (Sea::with_twin(Some(BEAT), 8), partition(&[0, 1]), 8);
        sea.kill(TWIN);
        let (captain, _) = sea.leader(id);
        let slices = record(&mut sea, |signal| matches!(signal, Signal::Slice(_)));
        sea.load(10, sea.partitions.len());
        let cargo = loop {
            sea.run(1);
            let of_it = |(.., signal): &(_, _, Signal)| match signal {
                Signal::Slice(slice) => slice.cargo.iter().find(|cargo| cargo.partition == id).cloned(),
                _ => None,
            };
            if let Some(cargo) = slices.borrow().iter().find_map(of_it) {
                break cargo;
            }
        };
        sea.run(if is_single_first { 0 } else { 150 });
        let rival = chimera_types::Statement { block: chimera_types::Hash::ZERO, ..cargo.statement(Kind::OneB) };
        let share = secret(offender).share(Scheme::Simulated, &rival.digest(&sea.network, id));
        let (vote, now) = (Message::Vote(chimera_types::Vote::new(rival, share), Vec::new()), sea.clock());
        sea.replica(captain, id).receive(secret(offender).identity(), vote, now);
        sea.run(150);
        assert_eq!(sea.evidence.len(), 1, "{is_single_first}");
    }
}

#[test]
fn a_validator_on_an_old_disk_is_shown_its_last_listed_vote_however_long_ago_that_was() {
    for (victim, blocks_without_it) in [(3, 0), (8, 0), (8, 200)] {
        let (mut sea, id) = (Sea::new(Some(BEAT)), partition(&[0, 1]));
        let (copy, mut nonces) = (sea.disks[&(victim, id)].copy(), 1..);
        let mut book = |sea: &mut Sea, blocks| {
            for nonce in nonces.by_ref().take(blocks) {
                sea.submit(id, Command::Bundle(nonce));
                sea.submit(partition(&[0, 1, 2]), Command::Bundle(nonce << 32));
                sea.run(30);
            }
            sea.run(2_000);
        };
        book(&mut sea, 3);
        sea.kill(victim);
        book(&mut sea, blocks_without_it);
        sea.disks[&(victim, id)].roll_back_to(&copy);
        // No quorum gives it away, and it can't rejoin first.
        sea.meddler = Some(Box::new(move |_, to, packet| match packet {
            Packet::Message(_, Message::Status(status)) if to == victim => {
                status.quorums.clear();
                true
            }
            _ => to != victim,
        }));
        sea.restart(victim);
        sea.run(3_000);
        let shown = Vec::from_iter(sea.notes.iter().filter(|(.., note)| *note == Note::RolledBack));
        assert_eq!(shown, [&(victim, id, Note::RolledBack)], "after {blocks_without_it} blocks");
    }
}

#[test]
fn padded_slices_and_early_shares_fill_only_their_senders_room() {
    let mut sea = Sea::new(Some(BEAT));
    let slices = record(&mut sea, |signal| matches!(signal, Signal::Slice(_)));
    sea.load(1_000, 2);
    sea.run(3_000);
    let (captain, _) = sea.leader(partition(&[0, 1]));
    let relayed = |(from, _, signal): &&(usize, usize, Signal)| {
        *from != captain
            && matches!(signal, Signal::Slice(it) if it.head.anchor.ledger == 0 && it.cargo[0].block.is_some())
    };
    let (from, to, _) = *slices.borrow().iter().find(relayed).unwrap();
    let replays =
        Vec::from_iter(slices.borrow().iter().filter(relayed).filter(|it| (it.0, it.1) == (from, to)).cloned());
    let (padding, mut peak) = (Entry::Application(vec![0; 7 << 20].into()), 0);
    assert!(replays.len() * (7 << 20) > 2 * CAPTAIN_BYTES_MAX);
    for (number, (.., signal)) in (0..).zip(replays) {
        let Signal::Slice(mut slice) = signal else { unreachable!() };
        Arc::make_mut(Arc::make_mut(&mut slice.cargo[0]).block.as_mut().unwrap()).entries.push(padding.clone());
        let share = secret(from).share(Scheme::Simulated, &slice.cargo[0].hash);
        let shares =
            vec![ListShare { set: slice.head.anchor, digest: slice.cargo[0].hash, share, macs: vec![Mac(0); 10_000] }];
        let convoy = ConvoyId { number, ..slice.head.id };
        for signal in [Signal::Slice(slice), Signal::Shares { convoy, kind: Kind::OneB, shares }] {
            peak = peak.max(sea.signal(from, to, signal).held_bytes());
        }
    }
    assert!((CAPTAIN_BYTES_MAX / 2..CAPTAIN_BYTES_MAX + EARLY_BYTES_MAX).contains(&peak), "{peak}");
    let since = sea.now;
    sea.load(500, 2);
    sea.run(2_000);
    assert!(sea.longest(since, all) <= PROMPT_MS);
}

#[test]
fn no_peer_pays_for_healthy_convoys_and_each_pays_for_replays() {
    let mut sea = Sea::new(Some(BEAT));
    let deliveries = record(&mut sea, |signal| matches!(signal, Signal::Delivery { .. }));
    sea.charged.clear();
    sea.load(2_000, 10);
    sea.run(2_000);
    assert_eq!(
        Vec::from_iter(sea.charged.keys().filter(|&&name| name != "ask_reign" && name != "reign")),
        [""; 0].each_ref()
    );
    let (from, to, delivery) = deliveries.borrow()[0].clone();
    sea.signal(from, to, delivery);
    assert_eq!(sea.charged["delivery"], 1);
}

/// Two validators lock on a polka that nobody can prove. The fourth first sees its block when that is too old to vote for.
#[test]
fn a_locked_block_that_has_grown_old_is_followed_in_a_ballot_that_is_not_lent() {
    let (mut sea, id) = (Sea::new(Some(BEAT)), partition(&[4, 5]));
    let (since, (forger, absent)) = (sea.now, (23, 24));
    sea.meddler = Some(Box::new(move |from, to, packet| match packet {
        Packet::Signal(Signal::Shares { kind: Kind::TwoA, .. }) => false,
        Packet::Signal(Signal::Shares { shares, .. }) if from == forger => {
            shares.iter_mut().for_each(|it| it.share.0[0] ^= 1);
            true
        }
        _ => from != absent && to != absent,
    }));
    sea.submit(id, Command::Bundle(1));
    sea.run(200);
    sea.kill(forger);
    sea.meddler = Some(Box::new(|_, _, _| false));
    sea.run(6_000);
    sea.meddler = None;
    sea.run(20_000);
    let refusal =
        |(index, of, note): &(_, _, Note)| (*index, *of) == (absent, id) && format!("{note:?}").contains("TimeBehind");
    assert!(sea.notes.iter().any(refusal) && sea.traffic["partial_polka"] > 0, "{:?}", sea.notes);
    assert!(sea.longest(since, all) < u128::MAX);
}
