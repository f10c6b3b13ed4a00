//! What answers say once records have been pruned.

use chimera_inventory::{Audience, PREEMPTION_MS, RETENTION_MS};
use chimera_ops::*;
use chimera_types::{Application, Rules};
use serde_json::{Value, json};

use crate::harness::*;
use crate::retention::{busy_world, retire, wait};

fn retire_both(world: &mut World) {
    retire(world, "hotel", "room");
    retire(world, "rail", "seat");
}

/// Fills a chunk of records, since only full ones are pruned.
fn fill(chain: &mut Chain, name: &str) {
    for batch in 0..9 {
        chain
            .commit(vec![chain.batch(&(0..1_000).map(|n| trip(&format!("{name}{batch}-{n}"), 1)).collect::<Vec<_>>())]);
    }
}

/// Follows the account's feed through cursors in their text form. Fails with the `pruned_ms` of a refused page.
fn follow(chain: &Chain, mut cursor: Option<String>) -> Result<(Vec<Change>, Option<u64>, String), Option<u64>> {
    let (mut changes, mut pruned_ms) = (Vec::new(), None);
    loop {
        let start = Feed { cursor, ..Feed::default() }.start().unwrap();
        let page = chain.app.feed(Audience::Account(ACCOUNT), start, 1_000);
        if page.is_cursor_pruned {
            return Err(page.pruned_ms);
        }
        changes.extend(page.changes);
        pruned_ms = pruned_ms.or(page.pruned_ms);
        if !page.more {
            return Ok((changes, pruned_ms, page.next.to_string()));
        }
        cursor = Some(page.next.to_string());
    }
}

#[test]
fn a_cursor_older_than_the_pruning_is_refused_and_a_new_reader_is_told_of_the_gap() {
    let mut world = busy_world();
    let (all, pruned_ms, end) = follow(world.main(), Some("0".into())).unwrap();
    assert_eq!((all.len(), pruned_ms), (17_002, None));
    retire_both(&mut world);
    let chain = world.main();
    let sold_ms = chain.time_ms;
    wait(chain, 2 * RETENTION_MS);

    let pruned_ms = follow(chain, Some("5".into())).unwrap_err();
    assert!(pruned_ms.is_some_and(|ms| ms <= sold_ms) && pruned_ms == chain.app.pruned_ms());
    let (left, told, _) = follow(chain, None).unwrap();
    assert_eq!((&*left[0].booking, told), ("lasting", pruned_ms));
    assert_eq!(left.len(), 1);
    assert!(follow(chain, Some(end)).is_ok_and(|(changes, told, _)| changes.is_empty() && told.is_none()));
}

#[test]
fn a_late_cancellation_stays_in_the_feed_although_its_pools_were_retired_long_before() {
    let mut world = busy_world();
    retire_both(&mut world);
    wait(world.main(), RETENTION_MS - 60_000);
    let (.., cursor) = follow(world.main(), Some(Feed::NOW.into())).unwrap();
    world.send(amend("cancel", "late", "0-7"));
    wait(world.main(), RETENTION_MS / 2);
    assert_eq!(world.main().state("0-6"), BookingState::Unknown);
    let (changes, ..) = follow(world.main(), Some(cursor)).unwrap();
    assert_eq!(changes.iter().map(|c| (&*c.booking, c.state)).collect::<Vec<_>>(), [("0-7", BookingState::Cancelled)]);
}

#[test]
fn an_answer_that_rests_on_there_being_no_record_says_what_was_pruned() {
    let mut world = busy_world();
    let sale = world.send(trip("0-0", 1));
    assert_eq!(world.send(amend("cancel", "c0", "none")).pruned_ms, None);
    retire_both(&mut world);
    wait(world.main(), 2 * RETENTION_MS);
    let answers =
        [trip("0-0", 1), amend("cancel", "c1", "0-0"), amend("cancel", "c2", "0-2"), amend("confirm", "c3", "0-3")];
    let answers = answers.map(|op| world.send(op));
    assert_eq!((answers[0].reason, answers[1].effect), (Some(Reason::UnknownPool), Some(Effect::WasRefused)));
    assert_eq!((answers[2].reason, answers[3].reason), (Some(Reason::Preempted), Some(Reason::UnknownBooking)));
    for answer in answers {
        assert!(sale.time_ms.is_some() && answer.pruned_ms >= sale.time_ms);
        assert!(verify(&Outcome { pruned_ms: None, ..answer }, None, &world.main().sets).is_err());
    }
}

#[test]
fn an_outcome_keeps_its_first_time_unless_0_1_0_made_it() {
    let mut world = World::stocked_under(Rules::V1);
    let old = world.send(trip("old", 1));
    world.set_rules(Rules::V2);
    let ops = [trip("new", 1), move_rooms("m", 1, "hotel+rail", "hotel")];
    let firsts = ops.clone().map(|op| (world.order(op).time_ms, Some(world.main().time_ms)));
    wait(world.main(), 60_000);
    for (op, (first_ms, block_ms)) in ops.into_iter().zip(firsts) {
        assert_eq!([first_ms, world.order(op).time_ms], [block_ms; 2]);
    }
    let facts = |outcome: Outcome| (outcome.height, outcome.time_ms, outcome.certificate.unwrap().format);
    assert_eq!([old.clone(), world.send(trip("old", 1))].map(facts), [(old.height, None, 1), (old.height, None, 2)]);
}

#[test]
fn what_0_1_0_pruned_is_not_passed_over_in_silence() {
    let mut world = World::stocked_under(Rules::V1);
    fill(world.main(), "");
    retire_both(&mut world);
    world.main().time_ms += 2 * RETENTION_MS;
    world.main().commit(vec![]);
    assert_eq!(world.main().state("0-0"), BookingState::Unknown);
    world.set_rules(Rules::V2);
    assert!(world.send(trip("0-0", 1)).pruned_ms.is_some());
    assert!(follow(world.main(), Some("3".into())).is_err());
}

#[test]
fn an_amendment_that_came_early_keeps_its_key_for_as_long_as_its_booking() {
    let mut world = World::stocked();
    let early = [amend("cancel", "undo", "a"), amend("confirm", "pay", "b"), amend("confirm", "stray", "never")];
    let heights =
        |world: &mut World, ops: &[Value]| ops.iter().map(|op| world.send(op.clone()).height).collect::<Vec<_>>();
    let first = heights(&mut world, &early);
    heights(&mut world, &[trip("a", 1), trip("b", 1)]);
    fill(world.main(), "");
    wait(world.main(), 2 * RETENTION_MS);
    assert_eq!(heights(&mut world, &early), first);

    wait(world.main(), PREEMPTION_MS);
    let later = heights(&mut world, &early);
    assert!(later[..2] == first[..2] && later[2] != first[2]);

    retire_both(&mut world);
    (0..3).for_each(|_| wait(world.main(), RETENTION_MS));
    assert_ne!(heights(&mut world, &early)[1], first[1]);
}

#[test]
fn an_old_cancellation_does_not_end_a_new_booking_that_has_its_pruned_key() {
    for first_rules in [Rules::V2, Rules::LATEST] {
        let mut world = World::stocked_under(first_rules);
        world.stock("hotel", "new", "0", "hotel+rail");
        world.stock("rail", "new", "0", "hotel+rail");
        world.send(trip("order", 1));
        let cancel = amend("cancel", "undo", "order");
        let first = world.main().batch(std::slice::from_ref(&cancel));
        world.main().commit(vec![first.clone()]);
        wait(world.main(), 10 * RETENTION_MS);
        retire_both(&mut world);
        // A client repeats it on the last day, at a gateway that is cut off.
        wait(world.main(), RETENTION_MS - 3_600_000);
        let repeat = world.main().batch(std::slice::from_ref(&cancel));
        world.main().app.admit(&repeat).unwrap();
        world.set_rules(Rules::LATEST);
        wait(world.main(), RETENTION_MS);
        // Neither may take its key again, which would preempt the new booking.
        assert!([&first, &repeat].iter().all(|&old| !world.main().send_batch(old.clone(), &cancel).is_final()));
        assert_eq!(world.main().state("order"), BookingState::Unknown);

        let legs = ["hotel", "rail"].map(|ledger| json!({"ledger": ledger, "pools": ["new"], "count": 1}));
        assert_eq!(world.send(json!({"op": "book", "key": "order", "legs": legs})).status, Status::Committed);
        for old in [first, repeat] {
            assert!(!world.main().send_batch(old, &cancel).is_final());
            assert_eq!(world.main().state("order"), BookingState::Booked);
        }
        assert_eq!(world.send(amend("cancel", "undo", "order")).effect, Some(Effect::Released));
    }
}

#[test]
fn nor_does_a_repeat_that_was_signed_just_before_the_pruning() {
    repeat_before_the_pruning(0);
}

#[test]
fn however_far_ahead_the_clock_of_its_gateway_is() {
    [60_000, 10 * RETENTION_MS].into_iter().for_each(repeat_before_the_pruning);
}

fn repeat_before_the_pruning(clock_ahead_ms: u64) {
    let mut world = World::stocked();
    ["hotel", "rail"].iter().for_each(|ledger| _ = world.stock(ledger, "new", "0", "hotel+rail"));
    let cancel = amend("cancel", "undo", "order");
    [trip("order", 1), cancel.clone()].into_iter().for_each(|op| _ = world.send(op));
    retire_both(&mut world);
    let chain = world.main();
    let repeat = loop {
        chain.time_ms += 3_600_000 + clock_ahead_ms;
        let repeat = chain.batch(std::slice::from_ref(&cancel));
        chain.time_ms -= clock_ahead_ms;
        chain.commit(Vec::new());
        if chain.state("order") == BookingState::Unknown {
            break repeat;
        }
    };
    let legs = ["hotel", "rail"].map(|ledger| json!({"ledger": ledger, "pools": ["new"], "count": 1}));
    assert_eq!(world.send(json!({"op": "book", "key": "order", "legs": legs})).status, Status::Committed);
    assert!(!world.main().send_batch(repeat, &cancel).is_final());
    assert_eq!(world.main().state("order"), BookingState::Booked);
    assert_eq!(world.send(cancel).effect, Some(Effect::Released));
}

#[test]
fn a_batch_that_is_dated_after_its_block_is_put_off() {
    let (mut ahead, mut world) = (World::stocked(), World::stocked());
    ahead.main().time_ms += RETENTION_MS;
    ahead.main().commit(Vec::new());
    assert!(!world.main().send_batch(ahead.main().batch(&[trip("k", 1)]), &trip("k", 1)).is_final());
}

#[test]
fn a_batch_outlasts_any_wait_in_which_nothing_is_pruned() {
    let mut world = World::stocked();
    let batch = world.main().batch(&[trip("patient", 1)]);
    wait(world.main(), 10 * RETENTION_MS);
    assert_eq!(world.main().send_batch(batch, &trip("patient", 1)).status, Status::Committed);
}

#[test]
fn a_block_of_rules_2_has_no_dated_batch() {
    let dated = World::stocked().main().batch(&[trip("early", 1)]);
    let mut world = World::stocked_under(Rules::V2);
    assert!(world.main().try_extend(&[HOTEL, RAIL], vec![dated]).is_err());
}
