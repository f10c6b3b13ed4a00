//! A random history is lost, the ledgers go on with another, and then the evidence of the first turns up.

use std::collections::{BTreeMap, BTreeSet};

use chimera_inventory::View;
use chimera_ops::BookingState::{Booked, Held, Revoked};
use chimera_ops::{BookingState, Lot, Outcome, Units};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::{RngSeed, TestCaseError};
use serde_json::{Value, json};

use crate::disaster::*;
use crate::full_evidence::{Step, history};
use crate::harness::*;

/// The operations before the backup, those that are lost, and those since the first recovery.
fn histories(first: &[Step], backup: usize, since: &[Step]) -> [Vec<Value>; 3] {
    let backup = backup.min(first.len() - 1);
    let (mut before, _) = history(first);
    let lost = before.split_off(backup);
    // The later history has keys of its own, and knows only the bookings of the backup.
    let unused = std::iter::repeat_n((13, 0, 0), lost.len());
    let (mut all, _) = history(&Vec::from_iter(first[..backup].iter().copied().chain(unused).chain(since.to_vec())));
    [before, lost, all.split_off(first.len())]
}

/// Each booking's state, and its units by pool.
type Book = BTreeMap<String, (BookingState, BTreeSet<(String, u16)>)>;

fn book(world: &mut World, keys: &[&str]) -> Book {
    let read = |key: &&str| {
        let booking = world.main().app.read_booking(ACCOUNT, key);
        let units = booking.holds.iter().flat_map(|hold| hold.units.iter().map(|&unit| (hold.pool.clone(), unit)));
        (key.to_string(), (booking.state, units.collect()))
    };
    keys.iter().map(read).collect()
}

/// No replica goes through a snapshot, so that a gateway can still follow from the first block.
fn settle(world: &mut World) {
    for _round in 0..8 {
        world.chains.iter_mut().for_each(|chain| _ = chain.commit(Vec::new()));
        world.carry();
    }
}

fn recover(disaster: &mut Disaster, papers: &Papers) -> [Recovered; 2] {
    let plans = [HOTEL, RAIL].map(|ledger| disaster.begin(ledger, papers));
    plans.iter().for_each(|plan| disaster.deliver(plan));
    settle(&mut disaster.kept);
    plans
}

/// Recovers both ledgers without evidence, and puts all of their units on sale, also the doubtful ones.
fn recover_blindly(disaster: &mut Disaster) {
    for (plan, ledger) in recover(disaster, &Vec::new()).iter().zip(["hotel", "rail"]) {
        let doubtful = &plan.restoration.doubtful.units;
        for (partition, Lot { pool, units }) in &plan.audit.off_sale {
            disaster.kept.stock(ledger, pool, &units.to_string(), &NETWORK.partition_name(*partition));
        }
        for (number, (_, Lot { pool, units })) in plan.audit.closed.iter().chain(doubtful).enumerate() {
            let (key, units) = (format!("reopen-{number}"), Vec::from_iter(units.iter()));
            disaster.kept.send(json!({"op": "reopen", "key": key, "ledger": ledger, "pools": [pool], "units": units}));
        }
    }
}

fn send_all(ops: &[Value], mut send: impl FnMut(Value) -> Outcome) -> Vec<(Value, Outcome)> {
    ops.iter().map(|op| (op.clone(), send(op.clone()))).filter(|(_, outcome)| outcome.is_final()).collect()
}

fn check([before, lost, since]: [Vec<Value>; 3], has_gateway: bool) -> Result<(), TestCaseError> {
    let story = json!([before, lost, since]);
    let books = [&before, &lost, &since].into_iter().flatten().filter(|op| op["op"] == "book");
    let keys = Vec::from_iter(books.map(|op| op["key"].as_str().unwrap()));
    let backed_up = || Disaster::after(|world| before.iter().for_each(|op| _ = world.send(op.clone())));
    let mut disaster = backed_up();
    let shown = send_all(&lost, |op| {
        disaster.lost.main().time_ms += 1_000;
        disaster.lose(op)
    });
    (0..3).for_each(|_| _ = disaster.lost.main().commit(Vec::new()));
    let papers = if has_gateway { disaster.gateway(account(), |_| ()) } else { certificates_with_operations(&shown) };
    recover_blindly(&mut disaster);
    let done = send_all(&since, |op| disaster.kept.send(op));
    disaster.kept.main().time_ms += 60_000;
    settle(&mut disaster.kept);
    let (proven, earlier) = (book(&mut disaster.lost, &keys), book(&mut disaster.kept, &keys));
    let plans = recover(&mut disaster, &papers);
    disaster.load_lists(&plans[0]);
    settle(&mut disaster.kept);
    let now = book(&mut disaster.kept, &keys);

    for (op, _) in done.iter().filter(|(_, outcome)| outcome.reason.is_none()) {
        let key = op[if op["op"] == "book" { "key" } else { "booking" }].as_str().unwrap();
        let Some(then @ (Booked | Held, _)) = earlier.get(key) else { continue };
        match op["op"].as_str().unwrap() {
            "book" => prop_assert_eq!(&now[key], then, "{} was made since, in {}", key, story),
            "amend" => prop_assert_eq!(now[key].0, Booked, "{} was amended since, in {}", key, story),
            _ => {}
        }
    }
    let is_named = |key: &str| plans.iter().any(|plan| plan.named().contains(key));
    let (mut owners, mut taken) = (BTreeMap::new(), Units::default());
    for (key, (state, units)) in &now {
        // What the marketplace or a supplier has ended since stays ended.
        let has_ended = !matches!(earlier[key].0, Booked | Held | BookingState::Expired | BookingState::Unknown);
        let cuts = |op: &Value| (op["op"] == "cancel" || op["op"] == "revoke") && op["booking"] == *key;
        let was_cut = done.iter().any(|(op, _)| cuts(op));
        if proven[key].0 == Booked && !(is_named(key) || has_ended || was_cut) {
            prop_assert_eq!(*state, Booked, "{} is lost without a word, in {}", key, story);
        }
        prop_assert!(earlier[key].0 != Revoked || *state == Revoked, "{} is back, in {}", key, story);
        for unit @ (pool, number) in units {
            prop_assert!(
                *state == Held || owners.insert(unit, key).is_none(),
                "{:?} is sold twice, in {}",
                unit,
                story
            );
            taken = taken.union(&Units::from_iter((pool == "room").then_some(*number)));
        }
    }
    prop_assert_eq!(disaster.kept.main().app.read_pool(View::Decided, HOTEL, "room").booked, taken, "{}", story);
    prop_assert!(!disaster.is_late(&papers), "one more plan would be made, in {}", story);

    let mut again = Disaster { lost: disaster.kept, ..backed_up() };
    let all = [again.gateway(account(), |_| ()), papers].concat();
    again.recover(&all);
    // Nothing tells such a change from one that came before a later use on the same chain.
    let may_be_partial = |op: &Value| op["op"] == "revoke" || (op["op"] == "cancel" && op["legs"].is_array());
    let is_due = |key: &String| is_named(key) && lost.iter().any(|op| may_be_partial(op) && op["booking"] == *key);
    for (key, (state, _)) in
        book(&mut again.kept, &keys).iter().filter(|(key, _)| now[*key].0 == Booked && !is_due(key))
    {
        prop_assert_eq!(*state, Booked, "a further recovery has ended {}, in {}", key, story);
    }
    Ok(())
}

#[test]
fn a_replacement_whose_legs_were_cancelled_in_vain_is_not_taken_for_confirmed() {
    let lost = [(0, 0, 0), (5, 0, 0), (8, 0, 0), (9, 0, 0)];
    check(histories(&lost, 1, &[]), false).unwrap();
}

#[test]
fn a_further_recovery_leaves_out_an_amendment_that_a_later_replacement_shows_to_be_of_another_chain() {
    let (lost, since) = ([(0, 0, 0), (10, 0, 1)], [(5, 0, 7), (0, 0, 0)]);
    check(histories(&lost, 1, &since), false).unwrap();
}

#[test]
fn nor_does_it_confirm_a_replacement_that_an_amendment_has_ended_since() {
    let (lost, since) = ([(0, 0, 0), (5, 0, 1), (7, 0, 0)], [(10, 1, 0)]);
    check(histories(&lost, 2, &since), false).unwrap();
}

#[test]
fn a_late_amendment_takes_no_unit_from_a_booking_that_was_used_since() {
    let (lost, since) = ([(0, 0, 0), (0, 0, 0), (3, 0, 0), (8, 0, 0), (10, 2, 1)], [(5, 0, 1)]);
    check(histories(&lost, 2, &since), false).unwrap();
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn later_blocks_stand_and_each_proven_booking_is_restored_or_named(
        first in vec((0..15u8, 0..3usize, 0..10u16), 3..14),
        backup in 1..6usize,
        since in vec((0..15u8, 0..3usize, 0..10u16), 0..8),
        has_gateway: bool,
    ) {
        check(histories(&first, backup, &since), has_gateway)?;
    }
}
