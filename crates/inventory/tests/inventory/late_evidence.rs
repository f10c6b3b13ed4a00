//! Evidence that a second recovery gets is older than what the ledger has done since the first.

use chimera_ops::BookingState::*;
use chimera_ops::{BookingState, Effect, Reason};
use serde_json::{Value, json};

use crate::disaster::*;
use crate::harness::*;
use crate::keeping::counted;
use crate::lost_changes::{assert_as_before, lose_all, papers};

fn hold(key: &str) -> Value {
    with(trip(key, 1), "hold_ms", 60_000)
}

fn pay(key: &str) -> Value {
    amend("confirm", &format!("pay-{key}"), key)
}

/// The first recovery has no evidence, and then all holds expire.
fn let_expire(disaster: &mut Disaster) {
    let plan = disaster.recover(&Vec::new());
    disaster.load_lists(&plan);
    disaster.kept.main().time_ms += 700_000;
    disaster.resume();
}

#[test]
fn a_late_confirmation_of_a_hold_that_was_given_up_since_is_not_answered_as_confirmed() {
    for has_operations in [true, false] {
        let mut disaster = Disaster::after(|world| {
            world.send(with(trip("anna", 1), "hold_ms", 60_000));
            world.send(with(trip("ben", 1), "hold_ms", 600_000));
        });
        let payments = ["anna", "ben"].map(|key| amend("confirm", &format!("pay-{key}"), key));
        let late = lose_all(&mut disaster, payments.clone());
        disaster.recover(&Vec::new());
        disaster.kept.main().time_ms += 120_000;
        disaster.resume();
        assert_eq!(disaster.kept.send(amend("cancel", "undo", "anna")).effect, Some(Effect::AlreadyExpired));
        let plan = disaster.recover(&papers(&late, has_operations));
        assert_eq!((plan.named(), &*plan.lists("room")[2]), (["anna"].into(), "0"));
        assert_eq!(["anna", "ben"].map(|key| disaster.kept.main().state(key)), [Expired, Booked]);
        let answers = payments.map(|op| disaster.kept.send(op)).map(|outcome| (outcome.effect, outcome.reason));
        assert_eq!(answers, [(None, Some(Reason::Expired)), (Some(Effect::Confirmed), None)]);
    }
}

#[test]
fn a_late_confirmation_brings_back_a_hold_that_has_expired_since() {
    let mut disaster = Disaster::after(|world| _ = world.send(hold("anna")));
    let late = lose_all(&mut disaster, [pay("anna")]);
    let_expire(&mut disaster);
    assert!(disaster.is_late(&papers(&late, false)));
    let plan = disaster.recover(&papers(&late, false));
    assert_eq!(disaster.kept.main().state("anna"), Booked, "the paid hold stays expired");
    assert_as_before(&mut disaster, &["anna"]);
    assert!(!disaster.is_late(&papers(&late, false)));
    let kept = &mut disaster.kept;
    assert_eq!((kept.send(pay("anna")).effect, &*plan.lists("room")[0]), (Some(Effect::Confirmed), "1-9"));
    assert_eq!(counted(kept), [1, 1]);
    kept.send(amend("cancel", "last", "anna"));
    assert_eq!(counted(kept), [0, 0]);
}

#[test]
fn an_expired_hold_whose_unit_is_sold_again_comes_back_revoked() {
    let mut disaster = Disaster::after(|world| _ = world.send(hold("anna")));
    let late = lose_all(&mut disaster, [pay("anna")]);
    let_expire(&mut disaster);
    disaster.kept.send(json!({"op": "reopen", "key": "doubtful", "ledger": "hotel", "pools": ["room"], "units": [0]}));
    disaster.kept.order(with(move_rooms("home", 0, "hotel+rail", "hotel"), "count", 10));
    disaster.resume();
    let room = json!({"op": "book", "key": "ben", "legs": [{"ledger": "hotel", "pools": ["room"], "units": [0]}]});
    assert_eq!(disaster.kept.send(room).reason, None);
    assert_eq!(disaster.recover(&papers(&late, false)).named(), ["anna"].into());
    let states = [("hotel+rail", "anna"), ("hotel", "ben")].map(|(at, key)| disaster.kept.chain(at).state(key));
    assert_eq!((states, counted(&mut disaster.kept)), ([Revoked, Booked], [0, 0]));
}

#[test]
fn an_original_stands_if_its_paid_replacement_has_expired_since() {
    let mut disaster = Disaster::after(|world| {
        with_berths(world);
        world.send(held_change());
    });
    lose_all(&mut disaster, [pay("new")]);
    let late = disaster.gateway(account(), |_| ());
    let_expire(&mut disaster);
    assert_eq!(disaster.recover(&late).named(), ["new", "old"].into());
    assert_eq!(["old", "new"].map(|key| disaster.kept.main().state(key)), [Booked, Expired]);
}

#[test]
fn a_late_cancel_spares_a_hold_that_was_paid_for_since() {
    let mut disaster = Disaster::after(|world| _ = world.send(hold("anna")));
    let late = papers(&lose_all(&mut disaster, [amend("cancel", "undo", "anna")]), false);
    disaster.recover(&Vec::new());
    disaster.kept.send(pay("anna"));
    assert!(!disaster.is_late(&late));
    assert_eq!(disaster.recover(&late).named(), ["anna"].into());
    assert_eq!(disaster.kept.main().state("anna"), Booked);
}

#[test]
fn a_late_cancel_ends_a_hold_whose_payment_the_first_recovery_has_restored() {
    let mut disaster = Disaster::after(|world| _ = world.send(hold("anna")));
    let lost = lose_all(&mut disaster, [pay("anna"), amend("cancel", "undo", "anna")]);
    disaster.recover(&papers(&lost[..1], false));
    assert_eq!(disaster.recover(&papers(&lost, false)).named(), [].into());
    assert_eq!(disaster.kept.main().state("anna"), Cancelled);
}

#[test]
fn a_revocation_spares_other_units_and_what_a_later_recovery_has_lost() {
    let flood = |key, unit| json!({"op": "revoke", "key": key, "ledger": "hotel", "pools": ["room"], "units": [unit], "reason": "flood"});
    let recovered = || {
        let mut disaster = Disaster::after(|_| ());
        let late = lose_all(&mut disaster, [trip("anna", 1), trip("ben", 1)]);
        let plan = disaster.recover(&Vec::new());
        disaster.load_lists(&plan);
        disaster.kept.stock("rail", "seat", "5-9", "hotel+rail");
        [("first", 1), ("second", 7)].into_iter().for_each(|(key, unit)| _ = disaster.kept.send(flood(key, unit)));
        disaster.resume();
        (disaster.kept, late)
    };
    let [(lost, mut late), (kept, _)] = [recovered(), recovered()];
    let (mut disaster, mut carl) = (Disaster { lost, kept }, trip("carl", 1));
    carl["legs"][0] = json!({"ledger": "hotel", "pools": ["room"], "units": [7]});
    late.extend(lose_all(&mut disaster, [carl]));
    disaster.recover(&Vec::new());
    assert_eq!(disaster.recover(&papers(&late, true)).named(), ["ben"].into());
    assert_eq!(["anna", "ben", "carl"].map(|key| disaster.kept.main().state(key)), [Booked, Revoked, Booked]);
}

/// What becomes of Anna's paid hold if its pool is revoked between the two recoveries.
fn after_flood(is_hold_kept: bool) -> BookingState {
    let mut disaster = Disaster::after(|world| _ = is_hold_kept.then(|| world.send(hold("anna"))));
    let late = lose_all(&mut disaster, [hold("anna"), pay("anna")]);
    let_expire(&mut disaster);
    let flood = json!({"op": "revoke", "key": "flood", "ledger": "hotel", "pools": ["room"], "reason": "flood"});
    assert_eq!(disaster.kept.send(flood).reason, None);
    disaster.resume();
    disaster.recover(&papers(&late[usize::from(is_hold_kept)..], true));
    disaster.kept.main().state("anna")
}

#[test]
fn an_expired_hold_does_not_come_back_in_a_pool_that_was_revoked_since() {
    assert!(matches!(after_flood(true), Expired | Revoked));
}

#[test]
fn a_lost_booking_does_not_come_back_in_a_pool_that_was_revoked_since() {
    assert_eq!(after_flood(false), Revoked, "it stands in a revoked pool");
}

#[test]
fn a_late_confirmation_of_an_expired_and_cancelled_replacement_leaves_one_of_the_two() {
    let mut disaster = Disaster::after(|world| {
        with_berths(world);
        world.send(held_change());
    });
    let late = lose_all(&mut disaster, [pay("new")]);
    let_expire(&mut disaster);
    assert_eq!(disaster.kept.send(amend("cancel", "undo", "new")).effect, Some(Effect::AlreadyExpired));
    disaster.recover(&papers(&late, false));
    assert!(["old", "new"].map(|key| disaster.kept.main().state(key)).contains(&Booked));
    assert_eq!(counted(&mut disaster.kept), [1, 1]);
}

#[test]
fn a_late_confirmation_of_another_hold_under_the_key_is_not_answered_as_confirmed() {
    let mut disaster = Disaster::after(|_| ());
    let late = lose_all(&mut disaster, [hold("anna"), pay("anna")]);
    disaster.recover(&Vec::new());
    disaster.kept.stock("hotel", "room", "0-9", "hotel+rail");
    disaster.kept.stock("rail", "seat", "0-9", "hotel+rail");
    disaster.kept.send(hold("anna"));
    let_expire(&mut disaster);
    disaster.recover(&papers(&late[1..], true));
    assert_eq!(disaster.kept.main().state("anna"), Expired);
    assert_eq!(disaster.kept.send(pay("anna")).reason, Some(Reason::Expired));
}

#[test]
fn a_booking_from_between_two_recoveries_from_one_backup_comes_back() {
    // The lost block may be below the kept chain's end or above it, and below the second backup's too.
    for (blocks_since, blocks_before) in [(0, 0), (30, 0), (0, 40)] {
        let mut first = Disaster::after(|_| ());
        let plan = first.recover(&Vec::new());
        first.load_lists(&plan);
        let home = json!({"op": "book", "key": "anna", "legs": [{"ledger": "hotel", "pools": ["home"], "count": 1}]});
        let late = certificates([&first.kept.send(home)]);

        let go_on = |world: &mut World, blocks| (0..blocks).for_each(|_| _ = world.chain("hotel").commit(Vec::new()));
        let mut second = Disaster { lost: first.kept, ..Disaster::after(|world| go_on(world, blocks_before)) };
        second.recover(&Vec::new());
        go_on(&mut second.kept, blocks_since);
        let chain = second.kept.chain("hotel");
        let edge = edge_of(chain, HOTEL);
        let (mut facts, _) = chain.app.examine(edge, &chain.sets, &mut [late[0].1.clone()]).unwrap();
        chain.app.add_kept(edge, &mut facts, &Default::default()).unwrap();
        assert!(facts.has_late_booking() && !facts.refutation.lacks_block, "{blocks_since} {blocks_before}");
        second.recover(&late);
        assert_eq!(second.kept.chain("hotel").state("anna"), Booked);
    }
}

fn with_berths(world: &mut World) {
    world.stock("rail", "berth", "0-3", "hotel+rail");
    world.send(trip("old", 1));
}

/// It keeps the room, and takes a berth for the seat.
fn held_change() -> Value {
    let legs = json!([{"ledger": "hotel", "keep": 0}, {"ledger": "rail", "pools": ["berth"], "units": [0]}]);
    json!({"op": "book", "key": "new", "replaces": "old", "hold_ms": 600_000, "legs": legs})
}

fn cancel_seat(key: &str) -> Value {
    with(amend("cancel", key, "old"), "legs", vec![1])
}

/// The cancel of the seat comes back after `change` was made.
fn late_cancel(change: Value) -> World {
    late_end(cancel_seat("shorten"), change)
}

fn late_end(end: Value, change: Value) -> World {
    let mut disaster = Disaster::after(with_berths);
    let late = lose_all(&mut disaster, [end]);
    assert_eq!(late[0].1.reason, None);
    disaster.recover(&Vec::new());
    disaster.kept.stock("rail", "couch", "0-3", "hotel+rail");
    disaster.kept.stock("hotel", "suite", "0-3", "hotel+rail");
    disaster.kept.send(change);
    assert_eq!(disaster.kept.main().state("new"), Held);
    disaster.recover(&papers(&late, true));
    disaster.kept
}

#[test]
fn a_late_cancel_of_a_leg_spares_a_replacement_that_was_held_since() {
    let mut change = held_change();
    change["legs"][1]["pools"] = json!(["couch"]);
    for (op, states, units) in [("confirm", [Replaced, Booked], [1, 1]), ("cancel", [Booked, Cancelled], [1, 0])] {
        let mut world = late_cancel(change.clone());
        assert_eq!(["old", "new"].map(|key| world.main().state(key)), [Booked, Held]);
        assert_eq!(counted(&mut world), [1, 1]);
        assert_eq!(world.send(cancel_seat("again")).effect, Some(Effect::AlreadyCancelled));
        assert_eq!(world.send(amend(op, "last", "new")).reason, None);
        assert_eq!((["old", "new"].map(|key| world.main().state(key)), counted(&mut world)), (states, units));
    }
}

#[test]
fn a_late_cancel_frees_no_unit_that_a_standing_replacement_has() {
    let mut change = held_change();
    change["legs"][1] = json!({"ledger": "rail", "keep": 1});
    let mut world = late_cancel(change);
    assert_eq!((["old", "new"].map(|key| world.main().state(key)), counted(&mut world)), ([Booked, Held], [1, 1]));
    // The lost cancel's key is free, so that it can be repeated.
    world.send(amend("cancel", "undo", "new"));
    assert_eq!((world.send(cancel_seat("shorten")).effect, counted(&mut world)), (Some(Effect::Released), [1, 0]));
}

/// A replacement with other units than the original's is held after `end` was lost.
fn expect_newer_hold_to_outlast(end: Value) {
    let legs =
        [("hotel", "suite"), ("rail", "couch")].map(|(at, pool)| json!({"ledger": at, "pools": [pool], "count": 1}));
    assert_eq!(
        late_end(end, with(held_change(), "legs", json!(legs))).main().state("new"),
        Held,
        "the newer hold has ended"
    );
}

#[test]
fn a_late_cancel_spares_a_replacement_that_was_held_since() {
    expect_newer_hold_to_outlast(amend("cancel", "undo", "old"));
}

#[test]
fn a_late_replacement_spares_one_that_was_held_since() {
    expect_newer_hold_to_outlast(with(trip("other", 1), "replaces", "old"));
}

#[test]
fn a_late_amendment_spares_a_replacement_that_was_held_since() {
    let to = json!({"pools": ["room"], "units": [7]});
    expect_newer_hold_to_outlast(json!({"op": "amend", "key": "move", "ledger": "hotel", "partition": "hotel+rail",
        "account": ACCOUNT, "booking": "old", "leg": 0, "to": to, "reason": "leak"}));
}

#[test]
fn a_lost_replacement_ends_with_an_original_that_was_revoked_since() {
    let mut disaster = Disaster::after(with_berths);
    let late = lose_all(&mut disaster, [held_change()]);
    disaster.recover(&Vec::new());
    let revoke = json!({"op": "revoke", "key": "fraud", "ledger": "hotel", "partition": "hotel+rail", "account": ACCOUNT,
        "booking": "old", "reason": "fraud"});
    assert_eq!(disaster.kept.send(revoke).reason, None);
    disaster.resume();
    disaster.recover(&papers(&late, true));
    assert_eq!(disaster.kept.send(pay("new")).reason, Some(Reason::Revoked), "it can be confirmed");
}

#[test]
fn a_lost_cancel_of_a_leg_shows_that_an_older_replacement_had_ended() {
    for shown in 0..2 {
        let mut disaster = Disaster::after(|world| {
            with_berths(world);
            world.send(held_change());
        });
        disaster.lose(amend("cancel", "unseen", "new"));
        let cancels = lose_all(&mut disaster, ["shorten", "again"].map(cancel_seat));
        disaster.recover(&papers(&cancels[shown..=shown], true));
        assert_eq!(["old", "new"].map(|key| disaster.kept.main().state(key)), [Booked, Expired]);
        assert_eq!(counted(&mut disaster.kept), [1, 0]);
    }
}

#[test]
#[should_panic(expected = "the hold stays expired")]
fn a_late_extension_brings_back_a_hold_that_has_expired_since() {
    let mut disaster = Disaster::after(|world| _ = world.send(hold("anna")));
    let late = lose_all(&mut disaster, [with(amend("extend", "longer", "anna"), "hold_ms", 3_600_000)]);
    assert_eq!(late[0].1.effect, Some(Effect::Extended));
    let_expire(&mut disaster);
    disaster.recover(&papers(&late, true));
    assert_eq!(disaster.kept.main().state("anna"), Held, "the hold stays expired");
}

#[test]
fn a_late_extension_of_a_hold_that_has_expired_since_is_not_answered_as_extended() {
    let mut disaster = Disaster::after(|world| _ = world.send(hold("anna")));
    let longer = with(amend("extend", "longer", "anna"), "hold_ms", 3_600_000);
    let late = lose_all(&mut disaster, [longer.clone()]);
    let_expire(&mut disaster);
    assert_eq!(disaster.recover(&papers(&late, true)).named(), ["anna"].into());
    assert_eq!(disaster.kept.send(longer).reason, Some(Reason::Expired));
}

#[test]
fn a_late_cancel_is_reason_enough_for_a_plan() {
    let mut disaster = Disaster::after(with_berths);
    let (_, mut late) = certificates([&disaster.lose(amend("cancel", "undo", "old"))]).remove(0);
    disaster.recover(&Vec::new());
    let chain = disaster.kept.main();
    let edge = edge_of(chain, HOTEL);
    let (mut facts, _) = chain.app.examine(edge, &chain.sets, std::slice::from_mut(&mut late)).unwrap();
    chain.app.add_kept(edge, &mut facts, &Default::default()).unwrap();
    assert!(facts.has_late_booking(), "no plan would be made");
}
