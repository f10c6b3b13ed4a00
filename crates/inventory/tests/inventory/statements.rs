//! Certified totals of the changes between a ledger and an account.

use chimera_inventory::{Audience, RETENTION_MS};
use chimera_ops::*;
use chimera_types::{Hash, LedgerId, Rules};
use serde_json::{Value, json};

use crate::amending_legs::{amendment, reseat};
use crate::capping::{admit_rival, book_as_rival, capped_world, restore_all};
use crate::disaster::*;
use crate::extending::extend;
use crate::harness::*;
use crate::lapsing::merge;
use crate::merging::split;
use crate::offering::{demand_offers, offered};
use crate::retention::{retire, wait};
use crate::revoking_legs::{by_leg, cancel_train};

fn statement(key: &str, ledger: LedgerId) -> Value {
    json!({"op": "statement", "key": key, "partition": "hotel+rail", "ledger": NETWORK.ledger(ledger).name})
}

/// The account's, which must be the operator's too.
fn draw(world: &mut World, ledger: LedgerId) -> Outcome {
    let op = statement(&format!("statement-{}", world.main().time_ms), ledger);
    let [own, operators] = [op.clone(), with(op, "account", ACCOUNT)].map(|op| world.send(op));
    assert_eq!(own.statement, operators.statement);
    own
}

fn feeds(world: &mut World, ledger: LedgerId) -> [Vec<Change>; 2] {
    [Audience::Account(ACCOUNT), Audience::Ledger(ledger)]
        .map(|own| world.main().app.feed(own, FeedCursor::START, 1_000).changes)
}

fn reckon(statement: &Outcome, changes: &[Change], earlier: Option<&Outcome>) -> Result<(), Mismatch> {
    let mut reckoning = Reckoning::new(statement, earlier)?;
    // Only an account's feed has the legs of two ledgers.
    let ledgers = changes.iter().flat_map(|change| &change.holds).map(|hold| &hold.ledger);
    reckoning = reckoning.of_own_feed(std::collections::BTreeSet::from_iter(ledgers).len() > 1);
    changes.iter().for_each(|change| reckoning.add(change));
    reckoning.finish()
}

/// The counts of the hotel and the railway, once both feeds of each have added up.
fn counts(world: &mut World) -> [u64; 2] {
    [HOTEL, RAIL].map(|ledger| {
        let drawn = draw(world, ledger);
        assert_eq!(feeds(world, ledger).map(|changes| reckon(&drawn, &changes, None)), [Ok(()), Ok(())]);
        drawn.statement.unwrap().count
    })
}

/// Each with the changes that it adds for the hotel and for the railway.
fn trade() -> Vec<(Value, [u64; 2])> {
    let mut keeping = with(trip("b", 1), "replaces", "a");
    keeping["legs"][0] = json!({"ledger": "hotel", "keep": 0});
    vec![
        (with(with(trip("a", 2), "hold_ms", 60_000), "terms", Hash([7; 32]).to_string()), [1, 1]),
        (extend("wait", "a", 90_000), [1, 1]),
        (amend("confirm", "pay", "a"), [1, 1]),
        (trip("too many", 11), [0, 0]),
        (reseat("move", "a", "seat", 5), [0, 1]),
        (keeping, [2, 2]),
        (with(amend("cancel", "drop", "b"), "legs", [0]), [1, 0]),
        (with(amendment("note", "b"), "mark", "used"), [0, 1]),
        (by_leg("c"), [1, 1]),
        (trip("d", 1), [1, 1]),
        (cancel_train("0-9"), [1, 3]),
        (amend("cancel", "undo", "c"), [1, 0]),
    ]
}

#[test]
fn both_feeds_add_up_to_it_after_every_kind_of_change() {
    let (mut world, mut expected) = (World::stocked(), [0, 0]);
    admit_rival(&mut world, &["hotel", "rail"]);
    assert_eq!((book_as_rival(&mut world, trip("a", 1)), counts(&mut world)), (Status::Committed, expected));
    for (op, added) in trade() {
        world.send(op.clone());
        expected = [expected[0] + added[0], expected[1] + added[1]];
        assert_eq!(counts(&mut world), expected, "{op}");
    }
    demand_offers(&mut world, json!({}));
    world.send(offered(with(trip("e", 1), "hold_ms", 1), 3, |quote| quote.hold_ms = Some(1)));
    world.main().commit(vec![]);
    assert_eq!(counts(&mut world), expected.map(|count| count + 2));
}

#[test]
fn no_other_changes_add_up_to_it_and_its_certificate_covers_every_field() {
    let mut world = World::stocked();
    trade().into_iter().for_each(|(op, _)| _ = world.send(op));
    let (drawn, [_, changes]) = (draw(&mut world, RAIL), feeds(&mut world, RAIL));
    let edits: [fn(&mut Vec<Change>); 14] = [
        |all| _ = all.remove(2),
        |all| all.swap(4, 5),
        |all| all[0].height -= 1,
        |all| all[0].booking.push('x'),
        |all| all[0].state = BookingState::Booked,
        |all| all[0].time_ms = Some(1),
        |all| all[0].terms = None,
        |all| all[0].holds[0].pool.push('x'),
        |all| all[0].holds[0].units.push(1),
        |all| all[1].extended_to_ms = None,
        |all| all[3].released.clear(),
        |all| all[6].legs.clear(),
        |all| all[9].reason = Some("another".into()),
        |all| all.insert(0, Change { booking: String::new(), ..all[0].clone() }),
    ];
    for (number, edit) in edits.into_iter().enumerate() {
        let mut edited = changes.clone();
        edit(&mut edited);
        assert!(reckon(&drawn, &edited, None).is_err(), "edit {number}");
    }
    assert_eq!(reckon(&draw(&mut world, HOTEL), &changes, Some(&drawn)), Err(Mismatch::Unrelated));

    let forgeries: [fn(&mut Turnover); 4] = [
        |own| own.count += 1,
        |own| own.hash.0[0] ^= 1,
        |own| own.account.push('x'),
        |own| own.ledger = "hotel".into(),
    ];
    assert!(verify(&drawn, None, &world.main().sets).is_ok());
    for forge in forgeries {
        let mut forged = drawn.clone();
        forge(forged.statement.as_mut().unwrap());
        assert!(verify(&forged, None, &world.main().sets).is_err());
    }
}

#[test]
fn an_operators_statement_passes_only_for_its_account_and_with_nothing_added() {
    let (mut world, op) = (World::stocked(), with(statement("june", HOTEL), "account", ACCOUNT));
    let (drawn, request) = (world.send(op.clone()), chimera_ops::Request::from_value(op).unwrap());
    let mut passes = |outcome: &Outcome, account| {
        let expected = chimera_ops::Expected { account: Some(account), ..(&request).into() };
        verify(outcome, expected, &world.main().sets).is_ok()
    };
    assert!(passes(&drawn, ACCOUNT));
    assert!(!passes(&drawn, "somebody-else"));
    assert!(!passes(&Outcome { options: Some(Vec::new()), ..drawn }, ACCOUNT));
}

#[test]
fn it_covers_the_heights_below_its_own_and_keeps_its_answer_through_a_snapshot() {
    let mut world = capped_world();
    world.send(trip("a", 1));
    let chain = world.main();
    chain.commit(vec![chain.batch(&[trip("b", 1), statement("s", RAIL), trip("c", 1)])]);
    restore_all(&mut world);
    let (first, second) = (world.send(statement("s", RAIL)), draw(&mut world, RAIL));
    assert_eq!([&first, &second].map(|own| own.statement.as_ref().unwrap().count), [1, 3]);
    assert_eq!(reckon(&second, &feeds(&mut world, RAIL)[0], Some(&first)), Ok(()));
}

#[test]
fn a_merge_takes_back_what_it_voids_and_older_rules_count_nothing() {
    let mut world = World::stocked();
    world.send(trip("a", 1));
    split(world.main(), HOTEL, &[trip("void", 1), amend("cancel", "undo", "a")]);
    merge(world.main());
    assert_eq!(counts(&mut world), [1, 1]);

    let mut world = World::stocked_under(Rules::V3);
    world.send(trip("old", 1));
    world.set_rules(Rules::V4);
    let first = draw(&mut world, RAIL);
    world.send(amend("cancel", "undo", "old"));
    let second = draw(&mut world, RAIL);
    assert_eq!([&first, &second].map(|own| own.statement.as_ref().unwrap().count), [0, 1]);
    assert_eq!(reckon(&second, &feeds(&mut world, RAIL)[1], Some(&first)), Ok(()));
}

#[test]
fn a_block_that_fails_after_its_bookings_adds_nothing() {
    let mut world = World::stocked();
    let chain = world.main();
    let batch = chain.batch(&[trip("a", 1), offered(trip("b", 1), 1, |quote| quote.key = "another".into())]);
    assert_eq!(chain.try_extend(&chain.ledgers(), vec![batch]), Err("an offer has a bad signature".into()));
    world.send(trip("c", 1));
    assert_eq!(counts(&mut world), [1, 1]);
}

#[test]
fn a_feed_that_was_kept_adds_up_after_its_bookings_are_pruned() {
    let mut world = World::stocked();
    trade().into_iter().for_each(|(op, _)| _ = world.send(op));
    let kept = feeds(&mut world, HOTEL);
    retire(&mut world, "hotel", "room");
    retire(&mut world, "rail", "seat");
    (0..4).for_each(|_| wait(world.main(), RETENTION_MS));
    let drawn = draw(&mut world, HOTEL);
    assert_eq!(feeds(&mut world, HOTEL), [[], []]);
    assert_eq!(kept.map(|changes| reckon(&drawn, &changes, None)), [Ok(()), Ok(())]);
}

#[test]
fn the_feeds_add_up_after_a_recovery_from_any_point() {
    for backup in 0..trade().len() {
        let mut disaster = Disaster::after(|world| trade().drain(..backup).for_each(|(op, _)| _ = world.send(op)));
        trade().drain(backup..).for_each(|(op, _)| _ = disaster.lose(op));
        disaster.lose(statement("lost", RAIL));
        let papers = disaster.gateway(account(), |_| {});
        disaster.recover(&papers);
        assert_eq!(disaster.kept.main().state("c"), BookingState::Cancelled);
        counts(&mut disaster.kept);
    }
}

#[test]
fn a_bill_cannot_hide_a_change_behind_another_ledgers_amendment_or_release() {
    let mut world = capped_world();
    world.send(trip("a", 1));
    let (drawn, [_, bill]) = (draw(&mut world, HOTEL), feeds(&mut world, HOTEL));
    let added = Change { booking: "never made".into(), ..bill[0].clone() };
    let amended = Some(Amendment { ledger: "rail".into(), leg: 1, waive: false, mark: None });
    let released = vec![Hold { leg: 1, ledger: "rail".into(), pool: "seat".into(), units: vec![7] }];
    assert_eq!(reckon(&drawn, &bill, None), Ok(()));
    for forged in [Change { amended, ..added.clone() }, Change { released, ..added }] {
        assert_eq!(reckon(&drawn, &[bill[0].clone(), forged], None), Err(Mismatch::Uncovered));
    }
}
