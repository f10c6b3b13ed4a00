//! Holds that are given more time.

use chimera_inventory::{Audience, LAPSE_WAIT_MS, View};
use chimera_ops::*;
use chimera_types::{Application, Rules};
use serde_json::{Value, json};

use crate::capping::{capped_world, restore_all};
use crate::disaster::*;
use crate::harness::*;
use crate::lapsing::{merge, solo_at};
use crate::merging::split;
use crate::offering::{demand_offers, offered};
use crate::pulling::set_rules;
use crate::replacing::{change, stay};

pub fn extend(key: &str, hold: &str, hold_ms: u64) -> Value {
    with(amend("extend", key, hold), "hold_ms", hold_ms)
}

fn hold(key: &str) -> Value {
    with(trip(key, 1), "hold_ms", 5_000)
}

fn deadline(world: &mut World, key: &str) -> Option<u64> {
    world.main().app.read_booking(ACCOUNT, key).expires_ms
}

#[test]
fn its_time_counts_from_the_booking_and_is_never_cut() {
    let mut world = capped_world();
    let made = world.send(hold("a"));
    let until_ms = made.time_ms.unwrap() + 60_000;
    let answers =
        [extend("e", "a", 60_000), extend("less", "a", 9_000), extend("e", "a", 60_000)].map(|op| world.send(op));
    let effects = [Effect::Extended, Effect::Unchanged, Effect::Extended];
    assert_eq!(answers.map(|own| (own.effect, own.expires_ms)), effects.map(|effect| (Some(effect), Some(until_ms))));
    restore_all(&mut world);
    assert_eq!((world.send(hold("a")).expires_ms, deadline(&mut world, "a")), (made.expires_ms, Some(until_ms)));

    let chain = world.main();
    let pending_at = |now_ms| chain.app.read_pool(View::Decided.at(now_ms), HOTEL, "room").pending.len();
    assert_eq!([until_ms - 1, until_ms + 1_000].map(pending_at), [0, 1]);
    chain.time_ms = until_ms - 2;
    chain.commit(vec![]);
    assert_eq!(chain.state("a"), BookingState::Held);
    assert_eq!(world.send(extend("late", "a", 90_000)).reason, Some(Reason::Expired));
    for audience in [Audience::Account(ACCOUNT), Audience::Ledger(RAIL)] {
        let changes = world.main().app.feed(audience, FeedCursor::START, 9).changes;
        let shown = Vec::from_iter(changes.iter().map(|change| (change.state, change.extended_to_ms)));
        assert_eq!(
            shown,
            [(BookingState::Held, None), (BookingState::Held, Some(until_ms)), (BookingState::Expired, None)]
        );
    }
}

#[test]
fn it_is_refused_where_a_confirmation_would_be_and_beyond_what_suppliers_allow() {
    let mut world = World::stocked();
    ["a", "paid", "dropped"].into_iter().for_each(|key| _ = world.send(hold(key)));
    world.send(extend("first", "paid", 6_000));
    world.send(amend("confirm", "y", "paid"));
    world.send(amend("cancel", "n", "dropped"));
    let paid = world.send(extend("e1", "paid", 9_000));
    assert_eq!((paid.effect, paid.expires_ms), (Some(Effect::AlreadyConfirmed), None));
    assert_eq!(world.send(extend("e2", "dropped", 9_000)).reason, Some(Reason::Cancelled));
    assert_eq!(world.send(extend("e3", "none", 9_000)).reason, Some(Reason::UnknownBooking));

    set_rules(&mut world, &["room"], json!({"max_hold_ms": 9_000}));
    let overlong = world.send(extend("e4", "a", 9_001));
    assert_eq!((overlong.reason, overlong.leg), (Some(Reason::MaxHoldMs), Some(0)));
    let reasons = Vec::from_iter((8_968..=9_000).map(|ms| world.send(extend(&ms.to_string(), "a", ms)).reason));
    assert_eq!((&reasons[..32], reasons[32]), (&[None; 32][..], Some(Reason::TooComplex)));

    demand_offers(&mut world, json!({}));
    assert_eq!(world.send(offered(hold("b"), 1, |quote| quote.hold_ms = Some(5_000))).reason, None);
    assert_eq!(world.send(extend("e5", "b", 9_000)).reason, Some(Reason::OfferKeys));
    crate::retention::retire(&mut world, "rail", "seat");
    assert_eq!(world.send(extend("e6", "a", 9_000)).reason, Some(Reason::Retired));
    world.main().time_ms += 10_000;
    world.main().commit(vec![]);
    assert_eq!(["a", "paid"].map(|key| world.main().state(key)), [BookingState::Expired, BookingState::Booked]);
}

#[test]
fn a_held_replacement_gets_no_more_time_than_its_original_has() {
    let mut world = World::stocked();
    let first = world.send(with(stay("a", &[0, 1]), "hold_ms", 5_000)).expires_ms;
    world.send(change("b", &[1, 2], "a", 1_000));
    assert_eq!(world.send(extend("e1", "b", 60_000)).expires_ms, first);
    assert_eq!(world.send(extend("e2", "b", 60_000)).effect, Some(Effect::Unchanged));
    let later = world.send(extend("e3", "a", 30_000)).expires_ms;
    let overdue = |world: &mut World| {
        world.main().app.read_pool(View::Decided.at(first.unwrap() + 2_000), HOTEL, "room").pending.to_string()
    };
    assert_eq!(overdue(&mut world), "2");
    assert_eq!((world.send(extend("e4", "b", 60_000)).expires_ms, &*overdue(&mut world)), (later, ""));

    let until_ms = world.main().time_ms + 20_000;
    set_rules(&mut world, &["room"], json!({"cancel_until_ms": until_ms}));
    world.send(stay("c", &[5]));
    world.send(change("d", &[6], "c", 1_000));
    assert_eq!(world.send(extend("e5", "d", 60_000)).expires_ms, Some(until_ms));
}

#[test]
fn a_hold_does_not_lapse_while_its_extension_is_unsettled_and_a_merge_takes_that_back() {
    let mut world = World::stocked();
    let first_ms = world.send(hold("a")).expires_ms.unwrap();
    split(world.main(), HOTEL, &[extend("e", "a", 90_000)]);
    solo_at(world.main(), HOTEL, first_ms + LAPSE_WAIT_MS);
    assert_eq!(world.main().pool(HOTEL, "room")[0], "1-9");
    merge(world.main());
    assert_eq!((deadline(&mut world, "a"), world.main().app.due_ms()), (Some(first_ms), Some(first_ms)));

    let later_ms = world.send(extend("e", "a", 90_000)).expires_ms.unwrap();
    let chain = world.main();
    for (time_ms, state) in [(later_ms - 1, BookingState::Held), (later_ms, BookingState::Expired)] {
        solo_at(chain, RAIL, time_ms + LAPSE_WAIT_MS);
        assert_eq!(chain.state("a"), state);
    }
}

#[test]
fn a_recovery_restores_it_if_every_ledger_has_seen_it_proven() {
    for source in ["certificates", "account", "operators", "hotel alone"] {
        let mut disaster = Disaster::after(|world| _ = world.send(hold("kept")));
        let first = deadline(&mut disaster.kept, "kept");
        let ops =
            [extend("e1", "kept", 60_000), hold("lost"), extend("e2", "lost", 9_000), extend("e3", "lost", 70_000)];
        let history = ops.map(|op| (op.clone(), disaster.lose(op)));
        let [hotels, railways] = [HOTEL, RAIL].map(|ledger| match source {
            "account" => disaster.gateway(account(), |_| {}),
            "operators" => disaster.gateway(operator(ledger), |_| {}),
            "hotel alone" if ledger == RAIL => certificates([&history[1].1]),
            _ => certificates_with_operations(&history),
        });
        disaster.recover_each(&hotels, &railways);
        let expected = match source {
            "hotel alone" => [first, history[1].1.expires_ms],
            _ => [history[0].1.expires_ms, history[3].1.expires_ms],
        };
        assert_eq!(["kept", "lost"].map(|key| deadline(&mut disaster.kept, key)), expected, "{source}");
        for (op, outcome) in history.iter().filter(|_| matches!(source, "certificates" | "account")) {
            let again = disaster.kept.send(op.clone());
            assert_eq!((again.effect, again.expires_ms), (outcome.effect, outcome.expires_ms), "{source}");
        }
        disaster.kept.main().time_ms += 80_000;
        disaster.kept.main().commit(vec![]);
        assert_eq!(["kept", "lost"].map(|key| disaster.kept.main().state(key)), [BookingState::Expired; 2]);
    }
}

#[test]
fn a_hold_of_rules_1_has_no_time_of_booking_and_counts_from_its_first_extension() {
    let mut world = World::stocked_under(Rules::V1);
    world.send(hold("a"));
    world.set_rules(Rules::LATEST);
    let first = world.send(extend("e", "a", 60_000));
    let until_ms = first.time_ms.map(|time_ms| time_ms + 60_000);
    assert_eq!((first.effect, first.expires_ms), (Some(Effect::Extended), until_ms));
    world.main().time_ms += 9_000;
    assert_eq!(world.send(extend("more", "a", 60_001)).expires_ms, until_ms.map(|time_ms| time_ms + 1));
    assert_eq!(world.send(extend("again", "a", 60_001)).effect, Some(Effect::Unchanged));
}
