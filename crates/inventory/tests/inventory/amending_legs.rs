//! An operator changes its own leg of a booking.

use chimera_inventory::{Audience, LAPSE_WAIT_MS, RETENTION_MS, View};
use chimera_ops::BookingState::{Booked, Pending, Revoked, Unknown};
use chimera_ops::wire::{Body, Command, Key, PoolDigest};
use chimera_ops::*;
use chimera_types::{Application, Rejection, Rules};
use serde_json::{Value, json};

use crate::capping::{capped_world, restore_all};
use crate::harness::*;
use crate::keeping::{counted, rebook};
use crate::lapsing::{merge, solo_at};
use crate::merging::split;
use crate::pulling::{any_rooms, pull, set_rules};
use crate::replacing::booked;
use crate::retention::{retire, wait};
use crate::revoking_legs::{by_leg, cancel_train};
use crate::suppliers::revoke;

/// The railway's amendment of leg 1, which has yet to say what it does.
pub fn amendment(key: &str, booking: &str) -> Value {
    json!({"op": "amend", "key": key, "ledger": "rail", "partition": "hotel+rail", "account": ACCOUNT, "booking": booking,
        "leg": 1, "reason": "landslide"})
}

pub fn reseat(key: &str, booking: &str, pool: &str, seat: u16) -> Value {
    with(amendment(key, booking), "to", json!({"pools": [pool], "units": [seat]}))
}

pub fn of_room(op: Value) -> Value {
    with(with(op, "ledger", "hotel"), "leg", 0)
}

fn seats(world: &mut World, booking: &str) -> Vec<(String, Vec<u16>)> {
    let holds = world.main().app.read_legs(RAIL, ACCOUNT, booking, 0).holds;
    holds.into_iter().map(|hold| (hold.pool, hold.units)).collect()
}

fn changes(world: &mut World, audience: Audience) -> Vec<Change> {
    world.main().app.feed(audience, FeedCursor::default(), 100).changes
}

pub fn manifest(world: &mut World, pool: &str) -> Vec<String> {
    let page = world.main().app.list_bookings((RAIL, &[pool.into()], None), 0, 100, View::Decided);
    page.bookings.into_iter().map(|listed| listed.booking).collect()
}

fn with_relief_train() -> World {
    let mut world = capped_world();
    world.stock("rail", "relief", "0-3", "hotel+rail");
    world
}

#[test]
fn a_leg_moves_the_others_stand_and_every_key_keeps_its_answer() {
    let mut world = with_relief_train();
    let first = world.send(trip("a", 2));
    let options = json!({"any_of": [{"pools": ["relief"], "count": 5}, {"pools": ["relief"], "count": 3}]});
    let op = with(amendment("m", "a"), "to", options);
    let moved = world.send(op.clone());
    assert_eq!((moved.holds[0].leg, &*moved.holds[0].pool, units(&moved)), (1, "relief", vec![vec![0, 1, 2]]));
    assert_eq!(moved.certificate.as_ref().unwrap().scope, Some(Scope::All));
    restore_all(&mut world);
    assert_eq!((booked(&mut world), counted(&mut world)), (["0-1", ""].map(String::from), [2, 3]));
    assert_eq!([manifest(&mut world, "seat"), manifest(&mut world, "relief")], [&[][..], &["a"]]);

    // It may get its own units again.
    assert_eq!(units(&world.send(reseat("n", "a", "relief", 2))), [[2]]);
    assert_eq!(manifest(&mut world, "relief"), ["a"]);
    assert_eq!([world.send(trip("a", 2)).holds, world.send(op).holds], [first.holds, moved.holds]);
    assert_eq!(world.send(reseat("n", "a", "relief", 3)).error.unwrap().code, ErrorCode::KeyReused);
    for (audience, holds) in [(Audience::Account(ACCOUNT), 2), (Audience::Ledger(RAIL), 1)] {
        let last = changes(&mut world, audience).remove(2);
        assert_eq!((last.state, last.holds.len(), &last.released[0].units[..]), (Booked, holds, &[0, 1][..]));
        assert_eq!((last.amended.map(|own| own.leg), last.reason), (Some(1), Some("landslide".into())));
    }
    assert_eq!(changes(&mut world, Audience::Ledger(HOTEL)).len(), 1);

    world.send(amend("cancel", "c", "a"));
    assert_eq!((world.main().pool(RAIL, "relief")[0].as_str(), counted(&mut world)), ("0-3", [0, 0]));
    assert_eq!(changes(&mut world, Audience::Ledger(RAIL))[3].holds[0].units, [2]);
}

#[test]
fn it_obeys_closures_retirements_and_limits_but_no_other_rule_and_a_refusal_changes_nothing() {
    let on_relief = |op| json!({"op": op, "key": "bar", "ledger": "rail", "pools": ["relief"]});
    let on_account = |op| json!({"op": op, "key": "bar", "ledger": "rail", "account": ACCOUNT});
    let rules = |rules| with(on_relief("set_rules"), "rules", rules);
    let cases = [
        (on_relief("close"), Some(Reason::SoldOut)),
        (on_relief("retire"), Some(Reason::UnknownPool)),
        (with(on_account("limit_account"), "max_units", 1), Some(Reason::AccountLimit)),
        (rules(json!({"min_pools": 2, "min_nights": 2, "sell_until_ms": 1})), None),
        (with(on_account("suspend_account"), "suspended", true), None),
    ];
    for (bar, reason) in cases {
        let mut world = with_relief_train();
        world.send(trip("a", 1));
        world.send(bar.clone());
        let outcome = world.send(with(amendment("m", "a"), "to", json!({"pools": ["relief"], "count": 2})));
        assert_eq!((outcome.reason, outcome.leg), (reason, reason.map(|_| 1)), "{bar}");
        assert_eq!(seats(&mut world, "a")[0].0, if reason.is_some() { "seat" } else { "relief" });
        assert_eq!(counted(&mut world), [1, if reason.is_some() { 1 } else { 2 }]);
    }
}

#[test]
fn a_leg_keeps_the_pools_that_it_is_told_to_even_if_they_are_retired_or_closed() {
    for bar in ["retire", "close"] {
        let mut world = with_relief_train();
        world.stock("rail", "later", "7-9", "hotel+rail");
        let mut journey = trip("a", 1);
        journey["legs"][1]["pools"] = json!(["seat", "relief"]);
        world.send(journey);
        world.send(with(with(trip("b", 1), "replaces", "a"), "hold_ms", 9_000));
        world.send(json!({"op": bar, "key": "bar", "ledger": "rail", "pools": ["seat"]}));
        let keeping = |key, pool| with(reseat(key, "a", "later", 8), "keep", json!([pool]));
        let refusal = world.send(keeping("wrong", "other"));
        assert_eq!((refusal.reason, refusal.leg), (Some(Reason::NotInLeg), Some(1)));

        assert_eq!(units(&world.send(keeping("m", "seat"))), [[0], [8]]);
        restore_all(&mut world);
        assert_eq!(seats(&mut world, "a"), [("seat".into(), vec![0]), ("later".into(), vec![8])]);
        assert_eq!([&world.main().pool(RAIL, "seat")[1], &world.main().pool(RAIL, "relief")[0]], ["0", "0-3"]);
        let last = changes(&mut world, Audience::Ledger(RAIL)).pop().unwrap();
        assert_eq!(Vec::from_iter(last.released.iter().map(|hold| &*hold.pool)), ["relief"]);
        assert_eq!((manifest(&mut world, "seat"), world.main().state("b")), (vec!["a".into()], Revoked));
        world.send(amend("cancel", "c", "a"));
        assert_eq!((&*world.main().pool(RAIL, "seat")[1], counted(&mut world)), ("", [0, 0]));
    }
}

#[test]
fn no_amendment_keeps_a_pool_that_it_takes_too_or_keeps_any_under_older_rules() {
    let op = with(reseat("m", "a", "relief", 1), "keep", json!(["seat"]));
    assert!(Request::parse(with(op.clone(), "keep", json!(["relief"])).to_string().as_bytes()).is_err());
    let Body::Amend(sound) = operation(op.clone()).compile(&NETWORK, None).unwrap().body else { panic!() };
    let mut world = World::stocked();
    let chain = world.main();
    let is_admitted = |chain: &mut Chain, body| {
        let mut signer =
            BatchSigner::new(NETWORK.clone(), chain.id, Author::Operator(RAIL), secret(110 + RAIL).clone());
        let (entry, ..) =
            signer.seal(chain.app.era(), &[Command { key: Key::new("m").unwrap(), body: Body::Amend(body) }]);
        chain.app.admit(&entry).is_ok()
    };
    let flaws: [fn(&mut Keep); 4] = [
        |keep| keep.pools.push(PoolDigest::of("relief")),
        |keep| keep.pools.clear(),
        |keep| keep.from = 0,
        |keep| keep.pools = vec![keep.pools[0]; limits::OPTION_POOLS.most],
    ];
    assert!(is_admitted(chain, sound.clone()));
    for flaw in flaws {
        let mut body = sound.clone();
        flaw(&mut body.bundle.kept[0]);
        assert!(!is_admitted(chain, body));
    }
    let mut world = World::stocked_under(Rules::V5);
    let chain = world.main();
    assert!(chain.try_extend(&chain.ledgers(), vec![chain.batch(&[op])]).is_err());
}

#[test]
fn only_a_standing_leg_of_its_own_ledger_in_a_permanent_booking_can_be_amended() {
    let mut world = World::stocked();
    let ops =
        [trip("a", 1), with(trip("held", 1), "hold_ms", 9_000), trip("gone", 1), by_leg("cut"), cancel_train("3")];
    ops.into_iter().chain([amend("cancel", "c", "gone")]).for_each(|op| _ = world.send(op));
    let cases = [
        (with(reseat("1", "a", "seat", 9), "leg", 0), Reason::UnknownLeg),
        (with(reseat("2", "a", "seat", 9), "account", "nobody"), Reason::UnknownBooking),
        (reseat("3", "held", "seat", 9), Reason::Unconfirmed),
        (reseat("4", "gone", "seat", 9), Reason::Cancelled),
        (reseat("5", "cut", "seat", 9), Reason::Revoked),
        (reseat("6", "never", "seat", 9), Reason::UnknownBooking),
        (reseat("7", "a", "seat", 1), Reason::UnitUnavailable),
    ];
    cases.into_iter().for_each(|(op, reason)| assert_eq!(world.send(op.clone()).reason, Some(reason), "{op}"));
    assert_eq!((booked(&mut world), world.send(trip("never", 1)).reason), (["0-1,3", "0-1"].map(String::from), None));
    let reasons = Vec::from_iter((0..65).map(|n| world.send(reseat(&format!("n{n}"), "a", "seat", 8 + n % 2)).reason));
    assert_eq!((reasons[63], reasons[64]), (None, Some(Reason::TooComplex)));
    assert_eq!(world.send(of_room(reseat("own", "a", "room", 9))).reason, None, "each ledger has its own allowance");
}

#[test]
fn a_mark_bars_releasing_its_leg_and_goes_with_it_and_a_waiver_lifts_only_its_deadline() {
    let mut world = capped_world();
    set_rules(&mut world, &["room"], json!({"cancel_until_ms": 1}));
    world.send(trip("a", 1));
    world.send(of_room(reseat("move", "a", "room", 5)));
    assert_eq!(world.send(amend("cancel", "late", "a")).reason, Some(Reason::CancelUntilMs));
    assert_eq!(units(&world.send(of_room(with(with(amendment("m", "a"), "waive", true), "mark", "used")))), [[5]]);
    let refusal = |world: &mut World, op| Some(world.send(op)).map(|outcome| (outcome.reason, outcome.leg)).unwrap();
    assert_eq!(refusal(&mut world, with(trip("x", 1), "replaces", "a")), (Some(Reason::Marked), Some(0)));

    let mut swapped = rebook("b", "a", json!({}), 7);
    swapped["legs"].as_array_mut().unwrap().reverse();
    assert_eq!(world.send(swapped).reason, None);
    restore_all(&mut world);
    let booking = world.main().app.read_booking(ACCOUNT, "b");
    assert_eq!(
        (booking.legs[0].leg, booking.legs[0].mark.as_deref(), booking.cancel_until_ms),
        (1, Some("used"), None)
    );
    assert_eq!(refusal(&mut world, amend("cancel", "c", "b")), (Some(Reason::Marked), Some(1)));
    assert_eq!(refusal(&mut world, with(amend("cancel", "seat", "b"), "legs", [0])), (None, None));
    world.send(with(with(amendment("lift", "b"), "ledger", "hotel"), "mark", ""));
    assert_eq!(world.send(amend("cancel", "d", "b")).effect, Some(Effect::Released));
}

#[test]
fn a_held_replacement_ends_only_if_the_amendment_succeeds_and_its_units_can_be_taken() {
    for (op, seat) in [(reseat("m", "a", "seat", 7), "7"), (with(amendment("m", "a"), "waive", true), "0")] {
        let mut world = capped_world();
        world.send(trip("a", 1));
        world.send(with(with(trip("b", 2), "replaces", "a"), "hold_ms", 9_000));
        world.send(with(rebook("c", "a", json!({}), 7), "hold_ms", 9_000));
        world.send(amend("cancel", "drop", "b"));
        world.send(with(rebook("d", "a", json!({}), 7), "hold_ms", 9_000));
        assert_eq!(world.send(reseat("full", "a", "seat", 200)).reason, Some(Reason::UnitUnavailable));
        assert_eq!((world.main().state("d"), booked(&mut world)[1].as_str()), (BookingState::Held, "0,7"));
        assert_eq!((world.send(op).reason, world.main().state("d")), (None, Revoked));
        assert_eq!((booked(&mut world), counted(&mut world)), (["0", seat].map(String::from), [1, 1]));
        let chain = world.main();
        assert!(chain.app.read_pool(View::Decided.at(chain.time_ms + 60_000), RAIL, "seat").pending.is_empty());
    }
}

#[test]
fn it_is_joint_business_that_a_merge_voids_and_its_freed_units_stay_until_then() {
    let mut world = World::stocked();
    world.send(trip("a", 1));
    let (chain, op) = (world.main(), reseat("m", "a", "seat", 5));
    let old_batch = chain.batch(std::slice::from_ref(&op));
    assert_eq!(chain.app.admit(&old_batch).unwrap().owner, None);
    split(chain, RAIL, std::slice::from_ref(&op));
    assert!(chain.try_extend(&[RAIL], vec![old_batch.clone()]).is_err());
    let home = json!({"op": "move", "key": "h", "ledger": "rail", "pools": ["seat"], "count": 10, "from": "hotel+rail", "to": "rail"});
    let block = chain.solo(RAIL, vec![chain.batch(std::slice::from_ref(&home))]);
    assert_eq!(units(&chain.outcome(block, (0, 0), &home, &[RAIL])), [[1, 2, 3, 4, 6, 7, 8, 9]]);
    assert_eq!((chain.state("a"), chain.pool(RAIL, "seat")[2].as_str()), (Pending, "0,5"));
    merge(chain);
    assert_eq!(chain.app.admit(&old_batch), Err(Rejection::Stale));
    assert_eq!(seats(&mut world, "a")[0].1, [0]);
    assert_eq!((units(&world.send(op)), booked(&mut world)[1].as_str()), (vec![vec![5]], "5"));
}

#[test]
fn a_held_replacement_that_lapsed_in_an_outage_frees_nothing_twice() {
    let mut world = World::stocked();
    world.send(trip("a", 1));
    world.send(with(rebook("b", "a", json!({}), 7), "hold_ms", 1_000));
    let chain = world.main();
    chain.commit(vec![]);
    solo_at(chain, RAIL, chain.time_ms + 2_000 + LAPSE_WAIT_MS);
    merge(chain);
    assert_eq!(units(&world.send(reseat("m", "a", "seat", 7))), [[7]]);
    assert_eq!((booked(&mut world), counted(&mut world)), (["0", "7"].map(String::from), [1, 1]));
}

#[test]
fn a_revocation_follows_the_leg_and_an_amendment_waits_for_one() {
    let mut world = with_relief_train();
    ["a", "b", "c"].into_iter().for_each(|key| _ = world.send(trip(key, 1)));
    world.send(reseat("m", "a", "relief", 0));
    world.order(cancel_train("0-1"));
    let mut entries = world.imports(RAIL, "rail", "hotel+rail");
    let (chain, at) = (world.main(), entries.len());
    let ops =
        [reseat("away", "b", "relief", 1), reseat("back", "a", "seat", 1), of_room(reseat("room", "c", "room", 9))];
    entries.extend([chain.batch(&ops[..2]), chain.batch(&[revoke("v", "c")]), chain.batch(&ops[2..])]);
    let receipts = Some(chain.commit(entries)).and_then(|block| chain.app.receipts(&block)).unwrap();
    assert_eq!([(at, 0), (at, 1), (at + 2, 0)].map(|(entry, at)| receipts.put_off(entry, at)), [Some(Reason::Busy); 3]);
    assert_eq!(["a", "b", "c"].map(|key| chain.state(key)), [Booked, Revoked, Revoked]);
    world.send(with(cancel_train("0"), "pools", ["relief"]));
    assert_eq!((world.main().state("a"), counted(&mut world)), (Revoked, [0, 0]));
}

/// Commits the hotel's own pull, on behalf of the account.
fn pull_as_operator(world: &mut World, (from, to): (&str, &str), ask: Ask) -> Option<Reason> {
    let chain = world.chain(from);
    let Command { key, body: Body::Pull(pull) } = pull(&chain.time_ms.to_string(), to, chain.time_ms, ask) else {
        panic!()
    };
    let account = pull.ask.is_for_quota().then(|| ACCOUNT.into());
    let command = Command { key, body: Body::OperatorPull(OperatorPull { pull: *pull, account }.into()) };
    let mut signer = BatchSigner::new(NETWORK.clone(), chain.id, Author::Operator(HOTEL), secret(110 + HOTEL).clone());
    let entry = signer.seal(0, [&command]).0;
    assert_eq!(chain.app.admit(&entry).map(|own| (own.owner, own.essential)), Ok((Some(HOTEL), false)));
    let refusal = Some(chain.commit(vec![entry])).and_then(|block| crate::pulling::refusal(chain, block));
    world.carry();
    refusal
}

#[test]
fn it_is_put_off_until_its_operator_has_pulled_the_units_and_the_part_of_a_cap() {
    let mut world = capped_world();
    world.send(trip("a", 1));
    set_rules(&mut world, &["room"], json!({"shared": true, "max_per_account": 3}));
    let grow = |key, count| of_room(with(amendment(key, "a"), "to", json!({"pools": ["room"], "count": count})));
    world.send(move_rooms("out", 19, "hotel+rail", "air+hotel"));
    let outcome = world.send(grow("m", 3));
    assert_eq!((outcome.status, outcome.reason), (Status::Pending, Some(Reason::SoldOut)));
    assert_eq!(pull_as_operator(&mut world, ("air+hotel", "hotel+rail"), any_rooms(3)), None);
    let outcome = world.send(grow("m", 3));
    assert_eq!((outcome.status, outcome.reason), (Status::Pending, Some(Reason::MaxPerAccount)));
    for from in ["hotel+rail", "air+hotel", "hotel"] {
        pull_as_operator(&mut world, (from, "hotel+rail"), Ask::Quota(vec![(PoolDigest::of("room"), 3)]));
    }
    assert_eq!(units(&world.send(grow("m", 3))), [[0, 1, 2]]);
    assert_eq!(world.send(grow("more", 4)).reason, Some(Reason::MaxPerAccount));
}

#[test]
fn a_booking_is_counted_and_kept_by_the_pools_that_it_was_moved_to() {
    let mut world = with_relief_train();
    world.send(trip("a", 1));
    let (op, day_ms) = (reseat("m", "a", "relief", 0), RETENTION_MS / 7);
    world.send(op.clone());
    restore_all(&mut world);
    [("hotel", "room"), ("rail", "seat")].into_iter().for_each(|(ledger, pool)| _ = retire(&mut world, ledger, pool));
    (0..16).for_each(|_| wait(world.main(), day_ms));
    assert_eq!((world.main().state("a"), counted(&mut world)), (Booked, [0, 1]));
    assert_eq!(units(&world.send(op.clone())), [[0]]);
    retire(&mut world, "rail", "relief");
    wait(world.main(), day_ms);
    assert_eq!((world.main().state("a"), counted(&mut world)), (Booked, [0, 0]));
    (0..16).for_each(|_| wait(world.main(), day_ms));
    assert_eq!((world.main().state("a"), changes(&mut world, Audience::Ledger(RAIL)).len()), (Unknown, 0));
    assert_eq!(world.send(op).reason, Some(Reason::UnknownBooking));
}

#[test]
fn the_refusal_for_an_unknown_booking_outlasts_pruning_for_a_year() {
    let mut world = with_relief_train();
    let (op, day_ms) = (reseat("m", "none", "relief", 0), RETENTION_MS / 7);
    let first = world.send(op.clone());
    assert_eq!(first.reason, Some(Reason::UnknownBooking));
    retire(&mut world, "hotel", "room");
    (0..32).for_each(|_| wait(world.main(), day_ms));
    assert_eq!(world.send(op.clone()).height, first.height);
    (0..32).for_each(|_| wait(world.main(), 12 * day_ms));
    assert!(world.send(op).height > first.height);
}

#[test]
fn validators_take_no_amendment_of_another_ledger_or_by_an_account_or_under_older_rules() {
    let mut world = World::stocked();
    let (chain, op) = (world.main(), reseat("m", "a", "seat", 5));
    let own = json!({"op": "revoke", "key": "v", "ledger": "rail", "partition": "hotel+rail", "account": ACCOUNT, "booking": "a", "reason": "r"});
    let false_ones = [
        chain.batch_by(Author::Operator(HOTEL), 110 + HOTEL, std::slice::from_ref(&op)),
        chain.batch_by(Author::Account(ACCOUNT.into()), ACCOUNT_SEED, std::slice::from_ref(&op)),
        chain.batch(&[op.clone(), own.clone()]),
        chain.batch(&[own, op.clone()]),
    ];
    false_ones.iter().for_each(|entry| assert_eq!(chain.app.admit(entry), Err(Rejection::Invalid)));
    let Body::Book(mut bundle) =
        operation(with(trip("b", 1), "replaces", "a")).compile(&NETWORK, Some(Salt([0; 16]))).unwrap().body
    else {
        panic!()
    };
    bundle.amended_leg = Some(0);
    let lawless = crate::pulling::batch(chain, &[Command { key: Key::new("b").unwrap(), body: Body::Book(bundle) }]);
    assert_eq!(chain.app.admit(&lawless), Err(Rejection::Invalid));
    let mut world = World::stocked_under(Rules::V3);
    let chain = world.main();
    assert!(chain.try_extend(&chain.ledgers(), vec![chain.batch(&[op])]).is_err());
}
