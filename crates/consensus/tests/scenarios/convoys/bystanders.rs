//! A gateway that is sent the blocks of others.

use chimera_consensus::Message;
use chimera_consensus::convoy::Signal;
use chimera_types::{Height, PartitionId};

use super::sea::*;
use crate::fakes::{Command, Tape};

/// A validator of the first ledger, which anchors all of its partitions.
const ANCHOR: usize = 1;

fn sea(are_foreign: bool) -> Sea {
    Sea::with_tape(Some(BEAT), TWIN, Tape { extract_bytes: Some(0), are_foreign, ..Tape::default() })
}

/// Has a block made in each of these partitions, and waits until the gateway has been sent it.
fn order(sea: &mut Sea, partitions: &[PartitionId]) {
    for &id in partitions {
        let now = sea.clock();
        sea.replica(ANCHOR, id).tick(now);
        sea.replica(ANCHOR, id).submit(Command::Own(0, now.wall_ms).entry()).unwrap();
    }
    sea.run(300);
}

fn height(sea: &mut Sea, index: usize, id: PartitionId) -> Height {
    sea.replica(index, id).status().committed
}

fn forbid_fetches(sea: &mut Sea) {
    sea.meddler = Some(Box::new(|from, _, packet| {
        assert!(from != GATEWAY || !matches!(packet, Packet::Message(_, Message::Fetch { .. })));
        true
    }));
}

#[test]
fn the_blocks_of_others_wait_for_the_list_of_tips_and_those_with_own_records_do_not() {
    for are_foreign in [true, false] {
        let (mut sea, partitions) = (sea(are_foreign), [partition(&[0, 1]), partition(&[0, 2, 3])]);
        let before = partitions.map(|id| height(&mut sea, GATEWAY, id));
        forbid_fetches(&mut sea);
        for _ in 0..2 {
            order(&mut sea, &partitions);
        }
        let shown = partitions.map(|id| height(&mut sea, GATEWAY, id));
        assert_eq!(shown, before.map(|height| height + if are_foreign { 0 } else { 2 }));
        // The first parcels would be kept for longer than this.
        sea.run(650);
        for (id, before) in partitions.into_iter().zip(before) {
            assert!(height(&mut sea, GATEWAY, id) >= before + 2 && !sea.replica(GATEWAY, id).has_unverified());
        }
    }
}

#[test]
fn a_read_or_a_waiting_client_has_them_verified_at_once() {
    let (mut sea, partitions @ [read, awaited, idle]) = (sea(true), [1, 2, 3].map(|other| partition(&[0, other])));
    let before = partitions.map(|id| height(&mut sea, GATEWAY, id));
    forbid_fetches(&mut sea);
    order(&mut sea, &partitions);
    let now = sea.clock();
    sea.replica(GATEWAY, read).tick(now);
    let barrier = sea.replica(GATEWAY, read).begin_read();
    sea.replica(GATEWAY, awaited).set_waiting_clients(true);
    sea.run(100);
    assert!(sea.replica(GATEWAY, read).read_is_fresh(barrier, 0) && sea.replica(GATEWAY, idle).has_unverified());
    assert_eq!(partitions.map(|id| height(&mut sea, GATEWAY, id)), [before[0] + 1, before[1] + 1, before[2]]);
}

#[test]
fn a_false_decision_shows_nothing_and_hides_no_true_one() {
    let (mut sea, id) = (sea(true), partition(&[0, 1]));
    let before = height(&mut sea, GATEWAY, id);
    order(&mut sea, &[id]);
    sea.meddler = Some(Box::new(|_, _, packet| {
        if let Packet::Signal(Signal::Delivery { parcels, .. }) = packet {
            parcels[0].decision.parts[1].signature.0[0] ^= 1;
        }
        true
    }));
    order(&mut sea, &[id]);
    sea.replica(GATEWAY, id).set_waiting_clients(true);
    sea.run(5);
    assert_eq!(height(&mut sea, GATEWAY, id), before + 1);
    assert!(sea.traffic["spoiled"] > 0);
}
