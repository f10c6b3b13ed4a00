//! A change of suppliers. The test plays the gateway: a trip in `hotel+rail` swaps its train for a flight.

use std::num::NonZeroU64;

use chimera_inventory::{Audience, LAPSE_WAIT_MS, RETENTION_MS, View};
use chimera_ops::wire::{Body, Command, Key};
use chimera_ops::*;
use chimera_types::Application;
use serde_json::{Value, json};

use crate::capping::restore_all;
use crate::harness::*;
use crate::keeping::counted;
use crate::lapsing::{merge, solo_at};
use crate::pulling::set_rules;
use crate::replacing::booked;
use crate::retention::{retire, wait};

pub fn swap(key: &str, old: &str) -> Value {
    json!({"op": "book", "key": key, "replaces": {"partition": "hotel+rail", "booking": old},
        "legs": [{"ledger": "hotel", "keep": 0}, {"ledger": "air", "pools": ["flight"], "count": 1}]})
}

pub fn plan(request: &Value) -> TripChange {
    let op = operation(request.clone());
    let Operation::Book(book) = &op else { panic!("it is no booking") };
    book.change(&NETWORK, salt(&op)).unwrap()
}

pub fn finish_of(request: &Value, is_booked: bool) -> Command {
    let TripChange { booking, intent, .. } = plan(request);
    FinishBody { booking, is_booked }.command(&intent.key)
}

pub fn signed(chain: &Chain, command: Command) -> chimera_types::Entry {
    let (author, secret) = (Author::Account(ACCOUNT.into()), secret(ACCOUNT_SEED).clone());
    let mut signer = BatchSigner::new(NETWORK.clone(), chain.id, author, secret);
    signer.date_ms = Some(chain.app.batch_date(None));
    signer.seal(chain.app.era(), &[command]).0
}

/// Commits one step of `request`.
pub fn take(chain: &mut Chain, command: Command, request: &Value) -> Outcome {
    let block = chain.commit(vec![signed(chain, command)]);
    let outcome = chain.outcome(block, (0, 0), request, &chain.ledgers());
    outcome.is_final().then(|| verify(&outcome, None, &chain.sets).unwrap());
    outcome
}

pub fn intend(world: &mut World, request: &Value) -> Outcome {
    take(world.main(), plan(request).intent, request)
}

pub fn finish(world: &mut World, request: &Value, is_booked: bool) -> Outcome {
    take(world.main(), finish_of(request, is_booked), request)
}

fn decide(world: &mut World, request: &Value, until_ms: u64) -> Outcome {
    let mut decision = plan(request).decision;
    decision.body.bundle_mut().unwrap().until_ms = NonZeroU64::new(until_ms);
    take(world.chain("air"), decision, request)
}

fn give_up(world: &mut World, request: &Value) -> Outcome {
    let TripChange { venue, intent, .. } = plan(request);
    let body = Body::GiveUp(GiveUpBody { operation: venue.operation });
    take(world.chain("air"), Command { key: intent.key, body }, request)
}

/// Like [`World::stocked`], with a snapshot at every block.
pub fn stocked() -> World {
    let mut world = World::new(1);
    world.stock("hotel", "room", "0-9", "hotel+rail");
    world.stock("rail", "seat", "0-9", "hotel+rail");
    world
}

/// The booking `a` has room 0 and seat 0.
fn world_with_trip(trip: Value) -> World {
    let mut world = stocked();
    world.stock("air", "flight", "0-9", "air");
    world.send(trip);
    world
}

pub fn intents(world: &mut World, audience: Audience) -> Vec<IntentState> {
    let changes = world.main().app.feed(audience, FeedCursor::START, 100).changes;
    changes.iter().filter_map(|change| Some(change.intent.as_ref()?.state)).collect()
}

fn revoke(ledger: &str, pool: &str) -> Value {
    json!({"op": "revoke", "key": "gone", "ledger": ledger, "pools": [pool], "reason": "strike"})
}

#[test]
fn the_old_leg_goes_with_the_finish_and_only_the_account_sees_the_change() {
    let (mut world, request) = (world_with_trip(trip("a", 1)), swap("b", "a"));
    let intent = intend(&mut world, &request);
    assert_eq!(intent.expires_ms, Some(world.main().time_ms + INTENT_MS));
    restore_all(&mut world);
    assert_eq!((world.main().state("a"), booked(&mut world)), (BookingState::Pending, ["0", "0"].map(String::from)));
    assert_eq!(world.main().app.read_legs(HOTEL, ACCOUNT, "a", View::Decided).state, BookingState::Booked);
    let [open] = Vec::from_iter(world.main().app.open_intents(ACCOUNT)).try_into().unwrap();
    let salt = salt(&operation(request.clone())).unwrap();
    assert_eq!(Venue::open(&open.sealed, &NETWORK, salt), Some(plan(&request).venue));
    assert_eq!(Venue::open(&open.sealed, &NETWORK, Salt([1; 16])), None);

    let mut answer = decide(&mut world, &request, u64::MAX);
    assert_eq!(give_up(&mut world, &request).holds, answer.holds);
    let finished = finish(&mut world, &request, true);
    assert_eq!(Vec::from_iter(finished.holds.iter().map(|hold| (hold.leg, &*hold.pool))), [(1, "seat")]);
    assert_eq!((world.main().state("a"), booked(&mut world)), (BookingState::Booked, ["0", ""].map(String::from)));
    assert_eq!((counted(&mut world), world.main().app.has_open_intents(ACCOUNT)), ([1, 0], false));
    assert_eq!(intents(&mut world, Audience::Account(ACCOUNT)), [IntentState::Open, IntentState::Confirmed]);
    assert_eq!([HOTEL, RAIL].map(|ledger| intents(&mut world, Audience::Ledger(ledger))), [[], []]);
    assert_eq!(intend(&mut world, &request).expires_ms, intent.expires_ms);
    assert_eq!(finish(&mut world, &request, true).holds, finished.holds);

    let op = operation(request);
    verify(&answer, Some(&op), &world.chain("air").sets).unwrap();
    assert!(answer.check_finish(Some(&op), &NETWORK).is_err());
    let passing = |name: &str| Outcome { passed_over: vec![name.into()], ..answer.clone() };
    verify(&passing("hotel+rail"), Some(&op), &world.chain("air").sets).unwrap();
    passing("hotel+rail").check_finish(Some(&op), &NETWORK).unwrap();
    assert!(passing("hotel").check_finish(Some(&op), &NETWORK).is_err());
    assert!(passing("hotel+rail").check_finish(Some(&operation(trip("b", 1))), &NETWORK).is_err());
    answer.replaced = Some(finished.into());
    answer.check_finish(Some(&op), &NETWORK).unwrap();
    assert!(answer.check_finish(Some(&operation(swap("b", "other"))), &NETWORK).is_err());
    assert!(verify(&answer, Some(&op), &world.chain("air").sets).is_err(), "one block can't prove both");
    assert!(verify(&intent, Some(&op), &world.main().sets).is_err(), "an intent is no answer");
}

#[test]
fn a_decision_that_is_given_up_or_late_or_of_another_change_books_nothing() {
    let mut world = world_with_trip(trip("a", 1));
    let [early, late, made] = ["early", "late", "made"].map(|key| swap(key, "a"));
    assert_eq!(give_up(&mut world, &early).reason, Some(Reason::GivenUp));
    assert_eq!(decide(&mut world, &early, u64::MAX).reason, Some(Reason::GivenUp));
    assert_eq!(decide(&mut world, &late, 1).reason, Some(Reason::ChangeExpired));
    assert_eq!(world.chain("air").pool(AIR, "flight")[1], "");
    decide(&mut world, &made, u64::MAX);
    assert_eq!(give_up(&mut world, &swap("made", "other")).error.unwrap().code, ErrorCode::KeyReused);

    intend(&mut world, &early);
    assert_eq!(finish(&mut world, &made, true).reason, Some(Reason::ChangeExpired));
    assert_eq!(finish(&mut world, &early, false).effect, Some(Effect::Abandoned));
    assert_eq!(finish(&mut world, &early, true).reason, Some(Reason::ChangeExpired));
    assert_eq!((world.main().state("a"), booked(&mut world)), (BookingState::Booked, ["0", "0"].map(String::from)));
}

#[test]
fn a_decision_that_another_gateway_has_given_up_stays_so() {
    let (mut world, request) = (world_with_trip(trip("a", 1)), swap("b", "a"));
    world.stock("air", "past", "0-9", "air");
    give_up(&mut world, &request);
    retire(&mut world, "air", "past");
    (0..3).for_each(|_| wait(world.chain("air"), RETENTION_MS));
    assert_eq!(decide(&mut world, &request, u64::MAX).reason, Some(Reason::GivenUp));
}

fn mark(leg: u8, ledger: &str) -> Value {
    json!({"op": "amend", "key": "mark", "ledger": ledger, "partition": "hotel+rail", "account": ACCOUNT,
        "booking": "a", "leg": leg, "mark": "used", "reason": "seen"})
}

fn suspend() -> Value {
    json!({"op": "suspend_account", "key": "s", "ledger": "rail", "account": ACCOUNT, "suspended": true})
}

#[test]
fn the_intent_judges_what_may_go() {
    let held = with(with(trip("h", 1), "replaces", "a"), "hold_ms", 9_000);
    let cancel = with(amend("cancel", "c", "a"), "legs", json!([0]));
    for (before, reason) in [
        (mark(0, "hotel"), None),
        (mark(1, "rail"), Some(Reason::Marked)),
        (suspend(), Some(Reason::AccountSuspended)),
        (held, Some(Reason::ReplacementOpen)),
        (cancel, Some(Reason::UnknownLeg)),
        (amend("cancel", "c", "a"), Some(Reason::Cancelled)),
    ] {
        let (mut world, request) = (world_with_trip(trip("a", 1)), swap("b", "a"));
        world.send(before);
        let outcome = intend(&mut world, &request);
        assert_eq!((outcome.reason, world.main().app.has_open_intents(ACCOUNT)), (reason, reason.is_none()));
        assert_eq!(verify(&outcome, Some(&operation(request)), &world.main().sets).is_ok(), reason.is_some());
    }
    let mut world = world_with_trip(with(trip("a", 1), "hold_ms", 9_000));
    assert_eq!(intend(&mut world, &swap("b", "a")).reason, Some(Reason::Unconfirmed));
}

#[test]
fn an_open_intent_bars_other_changes_and_a_booking_has_only_so_many() {
    let mut world = world_with_trip(trip("a", 1));
    for number in 0..32 {
        let request = swap(&format!("b{number}"), "a");
        assert_eq!(intend(&mut world, &request).reason, None);
        assert_eq!(intend(&mut world, &swap(&format!("c{number}"), "a")).reason, Some(Reason::ReplacementOpen));
        let outright = with(trip(&format!("d{number}"), 1), "replaces", "a");
        assert_eq!(world.send(outright).reason, Some(Reason::ReplacementOpen));
        finish(&mut world, &request, false);
    }
    assert_eq!(intend(&mut world, &swap("last", "a")).reason, Some(Reason::TooComplex));
}

#[test]
fn nothing_that_suppliers_do_meanwhile_bars_the_finish() {
    let to =
        |ledger, leg, pool| with(with(mark(leg, ledger), "mark", ""), "to", json!({"pools": [pool], "units": [7]}));
    let retirement = json!({"op": "retire", "key": "r", "ledger": "rail", "pools": ["seat"]});
    let limit = json!({"op": "limit_account", "key": "l", "ledger": "hotel", "account": ACCOUNT, "max_units": 0});
    let events = [mark(1, "rail"), to("rail", 1, "seat"), suspend(), retirement, limit, revoke("rail", "seat")];
    for (event, room) in events.map(|event| (event, "0")).into_iter().chain([(to("hotel", 0, "room"), "7")]) {
        let (mut world, request) = (world_with_trip(trip("a", 1)), swap("b", "a"));
        intend(&mut world, &request);
        assert_eq!(world.send(event).reason, None);
        assert_eq!(finish(&mut world, &request, true).effect, Some(Effect::Changed));
        assert_eq!((world.main().state("a"), booked(&mut world)), (BookingState::Booked, [room, ""].map(String::from)));
    }
}

fn removal(ledger: &str) -> Value {
    json!({"op": "admit_account", "key": "out", "ledger": ledger, "account": ACCOUNT, "identities": []})
}

fn has_keys(chain: &Chain) -> bool {
    chain.app.may_sign(&Author::Account(ACCOUNT.into()), &secret(ACCOUNT_SEED).identity())
}

#[test]
fn a_removed_account_keeps_its_keys_for_the_finish_alone_until_that_is_settled() {
    let (mut world, request) = (world_with_trip(trip("a", 1)), swap("b", "a"));
    intend(&mut world, &request);
    world.send(removal("rail"));
    // Nor does this let it book again, or keep its keys for good.
    world.send(with(suspend(), "suspended", false));
    restore_all(&mut world);
    assert!(!has_keys(world.chain("rail")));
    assert_eq!(world.send(trip("new", 1)).reason, Some(Reason::AccountSuspended));
    assert_eq!(world.send(amend("cancel", "c", "a")).status, Status::Pending);

    // Only the railway decides the first finish.
    let chain = world.main();
    let (hotels_tip, block) = (chain.tips[&HOTEL], chain.joint(vec![signed(chain, finish_of(&request, true))]));
    chain.decide(&[RAIL], block);
    chain.tips.insert(HOTEL, hotels_tip);
    [HOTEL, RAIL].into_iter().for_each(|ledger| _ = chain.solo(ledger, Vec::new()));
    merge(chain);
    assert_eq!(finish(&mut world, &request, true).effect, Some(Effect::Changed));
    assert!(world.main().app.due_ms() <= Some(world.main().time_ms));
    world.main().commit(Vec::new());
    assert_eq!((has_keys(world.main()), booked(&mut world)), (false, ["0", ""].map(String::from)));
}

#[test]
fn a_removal_waits_for_no_intent_beyond_its_expiry_and_spares_no_key_that_was_rotated_out() {
    for is_rotated in [false, true] {
        let mut world = world_with_trip(trip("a", 1));
        let expires_ms = intend(&mut world, &swap("b", "a")).expires_ms.unwrap();
        let rotation = with(with(removal("rail"), "key", "other"), "identities", json!([secret(99).identity()]));
        is_rotated.then(|| world.order(rotation));
        world.send(removal("rail"));
        assert_eq!(has_keys(world.main()), !is_rotated);
        assert_eq!(world.main().app.solo_due_ms(RAIL), Some(expires_ms));
        solo_at(world.main(), RAIL, expires_ms);
        assert!(!has_keys(world.main()) && world.main().app.solo_due_ms(RAIL) != Some(expires_ms));
    }
}

#[test]
fn a_removed_account_can_look_up_a_decision_that_was_just_made() {
    let (mut world, request) = (world_with_trip(trip("a", 1)), swap("b", "a"));
    let decided = decide(&mut world, &request, u64::MAX);
    world.send(removal("air"));
    assert!(!has_keys(world.chain("air+hotel")));
    assert_eq!(give_up(&mut world, &request).holds, decided.holds);
    // No further decision gives it more time.
    world.chain("air").time_ms += 20_000;
    assert_eq!(decide(&mut world, &swap("c", "a"), u64::MAX).reason, Some(Reason::AccountSuspended));
    let chain = world.chain("air");
    chain.time_ms = chain.app.due_ms().unwrap();
    assert_eq!(chain.time_ms, decided.time_ms.unwrap() + DECISION_MARGIN_MS);
    chain.commit(Vec::new());
    assert!(!has_keys(chain));
}

#[test]
fn a_revocation_of_a_leg_that_was_to_go_takes_the_bundle_only_if_the_change_fails() {
    for (on_revoke, has_expired, room) in [("bundle", false, ""), ("bundle", true, ""), ("leg", false, "0")] {
        let (mut world, request) = (world_with_trip(with(trip("a", 1), "on_revoke", on_revoke)), swap("b", "a"));
        intend(&mut world, &request);
        world.send(revoke("rail", "seat"));
        assert_eq!(booked(&mut world), ["0", ""]);
        world.main().time_ms += if has_expired { INTENT_MS } else { 0 };
        finish(&mut world, &request, false);
        assert_eq!(booked(&mut world), [room, ""]);
        assert_eq!(world.main().state("a") == BookingState::Revoked, room.is_empty());
    }
    let (mut world, request) = (world_with_trip(trip("a", 1)), swap("b", "a"));
    intend(&mut world, &request);
    world.send(revoke("hotel", "room"));
    assert_eq!((world.main().state("a"), booked(&mut world)), (BookingState::Revoked, ["", ""].map(String::from)));
    assert_eq!(finish(&mut world, &request, true).holds, []);
    assert!(!world.main().app.has_open_intents(ACCOUNT));
}

#[test]
fn an_order_to_revoke_that_the_finish_overtakes_leaves_the_room() {
    let (mut world, request) = (world_with_trip(trip("a", 1)), swap("b", "a"));
    intend(&mut world, &request);
    let order = json!({"op": "revoke", "key": "gone", "ledger": "rail", "partition": "hotel+rail", "account": ACCOUNT,
        "booking": "a", "reason": "strike"});
    let chain = world.main();
    let block = chain.commit(vec![chain.batch(std::slice::from_ref(&order)), signed(chain, finish_of(&request, true))]);
    assert_eq!(chain.outcome(block, (0, 0), &order, &chain.ledgers()).status, Status::Committed);
    assert_eq!(booked(&mut world), ["0", ""]);
}

#[test]
fn an_intent_expires_by_the_deadline_of_the_leg_that_it_gives_up() {
    let mut world = World::stocked();
    set_rules(&mut world, &["room"], json!({"cancel_until_ms": 1}));
    let rules = json!({"cancel_until_ms": 2_000_000});
    world.send(json!({"op": "set_rules", "key": "r", "ledger": "rail", "pools": ["seat"], "rules": rules}));
    world.send(trip("a", 1));
    world.send(trip("other", 1));
    let request = swap("b", "a");
    assert_eq!(intend(&mut world, &request).expires_ms, Some(2_000_000));
    world.main().time_ms = 2_000_000 - DECISION_MARGIN_MS;
    let refusal = intend(&mut world, &swap("c", "other"));
    assert_eq!((refusal.reason, refusal.leg), (Some(Reason::CancelUntilMs), Some(1)));

    world.main().time_ms = 2_000_000;
    world.main().commit(Vec::new());
    assert_eq!(intents(&mut world, Audience::Account(ACCOUNT)), [IntentState::Open, IntentState::Expired]);
    assert_eq!(finish(&mut world, &request, true).reason, Some(Reason::ChangeExpired));
    assert_eq!((world.main().state("a"), booked(&mut world)), (BookingState::Booked, ["0-1"; 2].map(String::from)));
}

#[test]
fn an_intent_outlasts_an_outage_and_frees_nothing_in_it() {
    for (outage_ms, seat) in [(INTENT_MS / 2, ""), (INTENT_MS + 2 * LAPSE_WAIT_MS, "0")] {
        let (mut world, request) = (world_with_trip(trip("a", 1)), swap("b", "a"));
        intend(&mut world, &request);
        let (chain, end_ms) = (world.main(), 1_000_000 + outage_ms);
        // Only the railway decides the first finish.
        let (hotels_tip, block) = (chain.tips[&HOTEL], chain.joint(vec![signed(chain, finish_of(&request, true))]));
        chain.decide(&[RAIL], block);
        chain.tips.insert(HOTEL, hotels_tip);
        [HOTEL, RAIL].into_iter().for_each(|ledger| solo_at(chain, ledger, end_ms));
        assert_eq!(chain.pool(HOTEL, "room")[0], "1-9");
        chain.time_ms = end_ms;
        merge(chain);
        finish(&mut world, &request, true);
        assert_eq!(booked(&mut world), ["0", seat]);
    }
}

#[test]
fn a_change_that_keeps_nothing_cancels_the_booking_and_its_records_go_with_that() {
    let mut request = swap("b", "a");
    request["legs"].as_array_mut().unwrap().remove(0);
    let mut world = world_with_trip(trip("a", 1));
    intend(&mut world, &request);
    assert_eq!(finish(&mut world, &request, true).holds.len(), 2);
    assert_eq!(world.main().state("a"), BookingState::Cancelled);
    let statement = world.send(json!({"op": "statement", "key": "s", "partition": "hotel+rail", "ledger": "rail"}));
    let mut reckoning = Reckoning::new(&statement, None).unwrap().of_own_feed(true);
    let changes = world.main().app.feed(Audience::Account(ACCOUNT), FeedCursor::START, 100).changes;
    changes.iter().for_each(|change| reckoning.add(change));
    reckoning.finish().unwrap();

    [("hotel", "room"), ("rail", "seat")].into_iter().for_each(|(ledger, pool)| _ = retire(&mut world, ledger, pool));
    (0..3).for_each(|_| wait(world.main(), RETENTION_MS));
    let mut keys = Vec::<Key>::new();
    let app = &world.main().app;
    app.visit_keys(0..app.committed_records(), |_, key| keys.push(key.clone()));
    assert_eq!(keys, []);
}
