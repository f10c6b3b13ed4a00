//! Bookings of which each proof shows only a part.

use chimera_ops::BookingState::*;
use chimera_ops::{Effect, ErrorCode};
use serde_json::{Value, json};

use crate::amending_legs::{of_room, reseat};
use crate::disaster::*;
use crate::evidence::{feed, held, home, on_sale};
use crate::harness::*;

fn lose(disaster: &mut Disaster, op: Value) -> (Value, chimera_ops::Outcome) {
    (op.clone(), disaster.lose(op))
}

fn attest_as(ledger: &str) -> Value {
    with(with(amend("attest", "voucher", "anna"), "ledger", ledger), "account", ACCOUNT)
}

fn assert_has_her_units(Disaster { lost, kept }: &mut Disaster) {
    let [then, now] = [lost, &mut *kept].map(|world| world.main().app.read_booking(ACCOUNT, "anna"));
    assert_eq!((now.state, now.holds), (Booked, then.holds));
    assert!(feed(kept).iter().any(|change| change.booking == "anna"));
    assert_eq!(kept.send(amend("cancel", "at-last", "anna")).effect, Some(Effect::Released));
}

#[test]
fn a_replacements_operation_ends_a_kept_booking_of_other_units() {
    for is_held in [false, true] {
        let mut disaster = Disaster::after(|world| _ = world.send(home("old", &[0])));
        let op = with(home("new", &[5]), "replaces", "old");
        let shown = lose(&mut disaster, if is_held { held(op) } else { op });
        let plan = disaster.recover(&certificates_with_operations(&[shown]));
        disaster.load_lists(&plan);
        disaster.kept.send(with(amend("confirm", "pay", "new"), "partition", "hotel"));
        assert_eq!(["old", "new"].map(|key| disaster.kept.chain("hotel").state(key)), [Replaced, Booked]);
        assert_eq!(on_sale(&mut disaster.kept, "hotel", "home"), "0-4,6-9");
    }
}

#[test]
fn an_attested_bundle_comes_back_though_one_ledger_has_no_leg_left() {
    for leg in [0, 1] {
        let mut disaster = Disaster::after(|_| ());
        disaster.lose(trip("anna", 1));
        disaster.lose(with(amend("cancel", "shorten", "anna"), "legs", vec![leg]));
        let shown = lose(&mut disaster, amend("attest", "voucher", "anna"));
        disaster.recover(&certificates_with_operations(&[shown]));
        assert_has_her_units(&mut disaster);
    }
}

#[test]
fn the_operators_attestations_restore_a_bundle_together() {
    let mut disaster = Disaster::after(|_| ());
    disaster.lose(held(trip("anna", 1)));
    let first = lose(&mut disaster, attest_as("hotel"));
    disaster.lose(amend("confirm", "pay", "anna"));
    let second = lose(&mut disaster, attest_as("rail"));
    disaster.recover(&certificates_with_operations(&[first, second]));
    assert_has_her_units(&mut disaster);
}

#[test]
fn one_operators_attestation_restores_no_half_of_a_bundle() {
    let mut disaster = Disaster::after(|_| ());
    disaster.lose(trip("anna", 1));
    let shown = lose(&mut disaster, attest_as("hotel"));
    let plan = disaster.recover(&certificates_with_operations(&[shown]));
    disaster.load_lists(&plan);
    assert_eq!(disaster.kept.main().state("anna"), Unknown);
    assert_eq!(on_sale(&mut disaster.kept, "hotel+rail", "room"), "1-9");
}

#[test]
fn an_attestation_adds_the_leg_that_a_partners_gateway_lacks() {
    let mut disaster = Disaster::after(|_| ());
    disaster.lose(held(trip("anna", 1)));
    disaster.lose(amend("confirm", "pay", "anna"));
    let gateway = disaster.gateway(operator(RAIL), |_| ());
    // Her room was another's after she had booked.
    let other = lose(&mut disaster, trip("ben", 1));
    disaster.lose(amend("cancel", "unseen", "ben"));
    let moved = disaster.lose(of_room(reseat("leak", "anna", "room", 1)));
    assert_eq!(moved.reason, None);
    let shown = lose(&mut disaster, amend("attest", "voucher", "anna"));
    disaster.recover(&[gateway, certificates_with_operations(&[other, shown])].concat());
    assert_has_her_units(&mut disaster);
}

/// Two rooms as two legs, and a seat.
fn two_rooms() -> Value {
    let mut op = trip("anna", 1);
    op["legs"] = json!([op["legs"][0], op["legs"][1], op["legs"][0]]);
    op
}

#[test]
fn an_attestation_restores_every_leg_that_had_moved() {
    let mut disaster = Disaster::after(|world| _ = world.send(two_rooms()));
    disaster.lose(of_room(reseat("first", "anna", "room", 5)));
    disaster.lose(with(of_room(reseat("second", "anna", "room", 6)), "leg", 2));
    let shown = lose(&mut disaster, amend("attest", "voucher", "anna"));
    disaster.recover(&certificates_with_operations(&[shown]));
    assert_has_her_units(&mut disaster);
}

#[test]
fn an_operators_attestation_shows_which_of_its_legs_are_gone() {
    for is_kept in [true, false] {
        let mut disaster = Disaster::after(|world| _ = is_kept.then(|| world.send(two_rooms())));
        let made = (!is_kept).then(|| lose(&mut disaster, two_rooms()));
        disaster.lose(with(amend("cancel", "shorten", "anna"), "legs", vec![2]));
        let shown = lose(&mut disaster, attest_as("hotel"));
        disaster.recover(&certificates_with_operations(&Vec::from_iter(made.into_iter().chain([shown]))));
        assert_has_her_units(&mut disaster);
    }
}

#[test]
fn on_a_base_chain_an_operators_attestation_shows_the_end_of_a_booking() {
    let mut disaster = Disaster::after(|world| _ = world.send(home("anna", &[0])));
    disaster.lose(with(amend("cancel", "undo", "anna"), "partition", "hotel"));
    let shown = lose(&mut disaster, with(attest_as("hotel"), "partition", "hotel"));
    disaster.recover(&certificates_with_operations(&[shown]));
    assert_eq!(disaster.kept.chain("hotel").state("anna"), Cancelled);
}

#[test]
fn an_amendment_that_was_dated_by_an_attestation_revokes_no_hold_in_the_next_recovery() {
    let backup = || Disaster::after(|world| _ = world.send(trip("anna", 1)));
    let mut first = backup();
    first.lose(of_room(reseat("leak", "anna", "room", 5)));
    let ops = [held(with(trip("change", 2), "replaces", "anna")), amend("attest", "voucher", "anna")];
    let papers = certificates_with_operations(&ops.map(|op| lose(&mut first, op)));
    for ledger in [HOTEL, RAIL] {
        let plan = first.begin(ledger, &papers);
        first.deliver(&plan);
    }
    // A replica that has gone through a snapshot has no extracts for a gateway.
    (0..8).for_each(|_| first.kept.chains.iter_mut().for_each(|chain| _ = chain.commit(Vec::new())));
    assert_eq!(first.kept.main().state("change"), Held);

    let mut second = Disaster { lost: first.kept, kept: backup().kept };
    let gateway = second.gateway(account(), |log| log.blocks.clear());
    second.recover(&[papers, gateway].concat());
    assert_eq!(["anna", "change"].map(|key| second.kept.main().state(key)), [Booked, Held]);
}

#[test]
fn a_booking_that_had_changed_before_its_attestation_can_be_repeated() {
    let changes = [
        (two_rooms(), with(amend("cancel", "shorten", "anna"), "legs", vec![2])),
        (with(two_rooms(), "hold_ms", 60_000), amend("confirm", "pay", "anna")),
        (two_rooms(), of_room(reseat("leak", "anna", "suite", 1))),
    ];
    for (op, change) in changes {
        let mut disaster = Disaster::after(|world| _ = world.stock("hotel", "suite", "0-3", "hotel+rail"));
        [op.clone(), change].into_iter().for_each(|op| assert_eq!(disaster.lose(op).reason, None));
        let shown = lose(&mut disaster, amend("attest", "voucher", "anna"));
        disaster.recover(&certificates_with_operations(std::slice::from_ref(&shown)));
        assert_eq!(disaster.kept.send(op).holds, shown.1.holds);
        assert_eq!(disaster.kept.send(trip("anna", 2)).error.unwrap().code, ErrorCode::KeyReused);
    }
}
