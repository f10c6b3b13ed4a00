//! Certificates of what a booking holds now.

use chimera_inventory::RETENTION_MS;
use chimera_ops::{BookingState, Reason};
use chimera_types::Hash;
use serde_json::Value;

use crate::amending_legs::reseat;
use crate::capping::{capped_world, restore_all};
use crate::disaster::*;
use crate::harness::*;
use crate::retention::{retire, wait};

fn by_railway(key: &str, booking: &str) -> Value {
    with(with(amend("attest", key, booking), "ledger", "rail"), "account", ACCOUNT)
}

#[test]
fn it_certifies_the_present_legs_and_an_operator_gets_only_its_own() {
    let (mut world, terms) = (capped_world(), Hash([7; 32]));
    let held = world.send(with(with(trip("a", 1), "hold_ms", 60_000), "terms", terms.to_string()));
    let first = world.send(amend("attest", "t1", "a"));
    assert_eq!((&first.holds, first.expires_ms, first.terms), (&held.holds, held.expires_ms, Some(terms)));
    world.send(amend("confirm", "pay", "a"));
    world.send(reseat("m", "a", "seat", 5));
    restore_all(&mut world);
    world.main().time_ms += 100_000;
    let [own, railways] = [amend("attest", "t2", "a"), by_railway("t2", "a")].map(|op| world.send(op));
    assert_eq!((units(&own), own.expires_ms, units(&railways)), (vec![vec![0], vec![5]], None, vec![vec![5]]));
    assert_eq!(world.send(amend("attest", "t1", "a")).holds, first.holds);
    assert_eq!(world.send(trip("b", 1)).reason, None);

    world.send(with(amend("cancel", "drop", "a"), "legs", [1]));
    assert_eq!(world.send(by_railway("t3", "a")).reason, Some(Reason::Cancelled));
    world.send(amend("cancel", "undo", "a"));
    let reasons = [("t4", "a"), ("t5", "none")].map(|(key, booking)| world.send(amend("attest", key, booking)).reason);
    assert_eq!(reasons, [Some(Reason::Cancelled), Some(Reason::UnknownBooking)]);
    assert_eq!(world.send(trip("none", 1)).reason, None);
}

#[test]
fn its_key_keeps_its_answer_after_the_booking_is_pruned() {
    let mut world = World::stocked();
    world.send(trip("a", 1));
    retire(&mut world, "hotel", "room");
    retire(&mut world, "rail", "seat");
    let mut answers = Vec::new();
    while world.main().state("a") == BookingState::Booked {
        let op = amend("attest", &format!("t{}", answers.len()), "a");
        answers.push((world.send(op.clone()).holds, op));
        wait(world.main(), RETENTION_MS / 3);
    }
    let (holds, op) = answers.pop().unwrap();
    let is_kept = |_: &u8| {
        wait(world.main(), RETENTION_MS / 7);
        let outcome = world.send(op.clone());
        assert!(outcome.holds == holds || outcome.pruned_ms.is_some(), "{outcome:?}");
        outcome.reason.is_none()
    };
    assert!((4..30).contains(&(0..30).take_while(is_kept).count()));
}

#[test]
fn a_recovery_passes_over_it() {
    let mut disaster = Disaster::after(|_| {});
    let held = disaster.lose(crate::evidence::held(trip("a", 1)));
    disaster.lose(amend("attest", "t", "a"));
    disaster.lose(amend("confirm", "pay", "a"));
    let papers = disaster.gateway(account(), |_| {});
    disaster.recover(&papers);
    assert_eq!(disaster.kept.send(amend("attest", "t", "a")).holds, held.holds);
}
