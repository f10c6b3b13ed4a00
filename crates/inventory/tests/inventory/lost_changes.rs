//! A recovery puts the lost changes of bookings in their order, and infers those that no certificate shows by itself.

use chimera_ops::BookingState::*;
use chimera_ops::{Outcome, Reason};
use serde_json::{Value, json};

use crate::amending_legs::{amendment, of_room, reseat};
use crate::disaster::*;
use crate::evidence::{held, on_sale};
use crate::harness::*;
use crate::keeping::rebook;
use crate::pulling::set_rules;
use crate::revoking_legs::by_leg;

pub fn lose_all(disaster: &mut Disaster, ops: impl IntoIterator<Item = Value>) -> Vec<(Value, Outcome)> {
    ops.into_iter().map(|op| (op.clone(), disaster.lose(op))).collect()
}

pub fn papers(shown: &[(Value, Outcome)], has_operations: bool) -> Papers {
    match has_operations {
        true => certificates_with_operations(shown),
        false => certificates(shown.iter().map(|(_, outcome)| outcome)),
    }
}

pub fn assert_as_before(Disaster { lost, kept }: &mut Disaster, keys: &[&str]) {
    for key in keys {
        assert_eq!(kept.main().app.read_booking(ACCOUNT, key), lost.main().app.read_booking(ACCOUNT, key), "{key}");
    }
}

#[test]
fn a_revocation_that_only_the_base_chain_has_kept_ends_just_the_bookings_that_were_in_its_pool() {
    let mut disaster = Disaster::after(|world| {
        world.stock("hotel", "suite", "0-3", "hotel+rail");
        ["left", "stayed", "returned"].into_iter().for_each(|key| _ = world.send(trip(key, 1)));
    });
    let moves = [
        reseat("out", "left", "suite", 0),
        reseat("aside", "returned", "suite", 1),
        with(amendment("sorry", "stayed"), "waive", true),
    ];
    let mut history = lose_all(&mut disaster, moves.map(of_room));
    disaster.lose(json!({"op": "revoke", "key": "flood", "ledger": "hotel", "pools": ["room"], "reason": "flood"}));
    history.extend(lose_all(&mut disaster, [of_room(reseat("back", "returned", "room", 2)), trip("later", 1)]));
    std::mem::swap(disaster.kept.chain("hotel"), disaster.lost.chain("hotel"));
    disaster.recover(&certificates_with_operations(&history));
    let keys = ["left", "stayed", "returned", "later"];
    assert_eq!(keys.map(|key| disaster.kept.main().state(key)), [Booked, Revoked, Booked, Booked]);
    assert_as_before(&mut disaster, &keys);
}

#[test]
#[should_panic(expected = "the order has missed one")]
fn such_a_revocation_ends_what_lost_blocks_had_booked_or_moved_in_its_pool_before_it() {
    let mut disaster = Disaster::after(|world| {
        world.stock("hotel", "suite", "0-3", "hotel+rail");
        [trip("moved", 1), by_leg("split"), trip("entered", 1)].into_iter().for_each(|op| _ = world.send(op));
        world.send(of_room(reseat("out", "entered", "suite", 0)));
    });
    let moves = [("moved", 5), ("split", 6), ("entered", 7)].map(|(key, room)| reseat(key, key, "room", room));
    let mut history = lose_all(&mut disaster, moves.map(of_room).into_iter().chain([trip("new", 1)]));
    disaster.lose(json!({"op": "revoke", "key": "flood", "ledger": "hotel", "pools": ["room"], "reason": "flood"}));
    history.extend(lose_all(&mut disaster, [trip("later", 1)]));
    std::mem::swap(disaster.kept.chain("hotel"), disaster.lost.chain("hotel"));
    disaster.recover(&certificates_with_operations(&history));
    let keys = ["moved", "split", "entered", "new", "later"];
    assert_eq!(
        keys.map(|key| disaster.kept.main().state(key)),
        [Revoked, Booked, Revoked, Revoked, Booked],
        "the order has missed one"
    );
    assert_eq!(disaster.kept.main().pool(HOTEL, "room")[1], disaster.lost.main().pool(HOTEL, "room")[1]);
    assert_as_before(&mut disaster, &["split", "later"]);
}

#[test]
fn such_a_revocation_ends_no_later_booking_whatever_the_base_chains_clock_says() {
    let mut disaster = Disaster::after(|_| ());
    disaster.lost.chain("hotel").time_ms += 3_600_000;
    disaster
        .lost
        .send(json!({"op": "revoke", "key": "flood", "ledger": "hotel", "pools": ["room"], "reason": "flood"}));
    let later = disaster.lost.send(trip("later", 1));
    std::mem::swap(disaster.kept.chain("hotel"), disaster.lost.chain("hotel"));
    disaster.recover(&certificates([&later]));
    assert_eq!(disaster.kept.main().state("later"), Booked);
}

#[test]
fn an_extension_is_restored_from_its_certificate_alone() {
    let mut disaster = Disaster::after(|world| _ = world.send(with(trip("kept", 1), "hold_ms", 60_000)));
    let extend = |key: &str, hold_ms| with(amend("extend", &format!("more-{key}"), key), "hold_ms", hold_ms);
    let ops = [with(trip("lost", 1), "hold_ms", 60_000), extend("kept", 600_000), extend("lost", 900_000)];
    let history = lose_all(&mut disaster, ops);
    disaster.recover(&papers(&history, false));
    assert_as_before(&mut disaster, &["kept", "lost"]);
}

#[test]
#[should_panic(expected = "the room is gone")]
fn a_certificate_alone_shows_that_a_bundle_is_revoked_by_leg() {
    let mut disaster = Disaster::after(|_| ());
    let made = lose_all(&mut disaster, [by_leg("split")]);
    disaster.recover(&papers(&made, false));
    disaster
        .kept
        .send(json!({"op": "revoke", "key": "strike", "ledger": "rail", "pools": ["seat"], "reason": "strike"}));
    assert_eq!(disaster.kept.main().state("split"), Booked, "the room is gone");
}

#[test]
#[should_panic(expected = "both stand")]
fn a_certificate_alone_shows_which_booking_it_has_replaced() {
    let mut disaster = Disaster::after(|world| {
        world.stock("hotel", "suite", "0-3", "hotel+rail");
        world.stock("rail", "berth", "0-3", "hotel+rail");
        world.send(trip("old", 1));
    });
    let mut new = with(trip("new", 1), "replaces", "old");
    (new["legs"][0]["pools"], new["legs"][1]["pools"]) = (json!(["suite"]), json!(["berth"]));
    let made = lose_all(&mut disaster, [new]);
    disaster.recover(&papers(&made, false));
    assert_eq!(disaster.kept.main().state("old"), Replaced, "both stand");
}

#[test]
fn an_attestation_restores_the_booking_as_it_found_it() {
    let keys = ["moved", "paid", "cut", "gone", "new"];
    for has_operations in [true, false] {
        let mut disaster = Disaster::after(|world| {
            let ops = [trip("moved", 1), held(trip("paid", 1)), trip("cut", 1), trip("gone", 1)];
            ops.into_iter().for_each(|op| _ = world.send(op));
        });
        let unseen = [
            trip("new", 1),
            of_room(reseat("leak", "moved", "room", 5)),
            amend("confirm", "pay", "paid"),
            with(amend("cancel", "shorten", "cut"), "legs", vec![1]),
            amend("cancel", "undo", "gone"),
        ];
        lose_all(&mut disaster, unseen);
        let shown = lose_all(&mut disaster, keys.map(|key| amend("attest", &format!("of-{key}"), key)));
        let plan = disaster.recover(&papers(&shown, has_operations));
        disaster.load_lists(&plan);
        // Only the operation has the key of a booking that nothing else proves.
        assert_as_before(&mut disaster, &keys[..4 + usize::from(has_operations)]);
        assert_eq!(on_sale(&mut disaster.kept, "hotel+rail", "room"), "0,3,6-9");
    }
}

#[test]
fn a_held_replacement_stays_revoked_once_its_original_was_amended_or_lost_a_leg() {
    let revoke = json!({"op": "revoke", "key": "k", "ledger": "hotel", "partition": "hotel+rail", "account": ACCOUNT,
        "booking": "old", "reason": "leak"});
    for change in [of_room(reseat("k", "old", "room", 5)), revoke] {
        let mut disaster = Disaster::after(|_| ());
        let history = lose_all(&mut disaster, [by_leg("old"), held(rebook("open", "old", json!({}), 9)), change]);
        disaster.recover(&certificates_with_operations(&history));
        assert_eq!(disaster.kept.main().state("open"), Revoked);
        assert_as_before(&mut disaster, &["old", "open"]);
    }
}

#[test]
fn a_kept_replacement_that_ended_before_its_original_keeps_its_own_end() {
    for last in [rebook("new", "old", json!({}), 8), of_room(reseat("k", "old", "room", 5))] {
        let mut disaster = Disaster::after(|world| {
            [trip("old", 1), held(rebook("open", "old", json!({}), 9))].into_iter().for_each(|op| _ = world.send(op))
        });
        lose_all(&mut disaster, [amend("cancel", "undo", "open"), last]);
        let papers = disaster.gateway(account(), |_| ());
        disaster.recover(&papers);
        assert_eq!(disaster.kept.main().state("open"), Cancelled);
        assert_as_before(&mut disaster, &["old", "open", "new"]);
    }
}

#[test]
fn a_kept_leg_has_its_mark_and_its_waiver_through_any_number_of_replacements() {
    for (field, value, refusal) in [("mark", json!("used"), Some(Reason::Marked)), ("waive", json!(true), None)] {
        for kept in 0..=2 {
            let note = of_room(with(amendment("note", "a"), field, value.clone()));
            let ops = [trip("a", 1), note, rebook("b", "a", json!({}), 8), rebook("c", "b", json!({}), 9)];
            let mut disaster = Disaster::after(|world| {
                set_rules(world, &["room"], json!({"cancel_until_ms": 5}));
                ops[..kept].iter().for_each(|op| _ = world.send(op.clone()));
            });
            let history = lose_all(&mut disaster, ops[kept..].to_vec());
            disaster.recover(&certificates_with_operations(&history));
            assert_as_before(&mut disaster, &["c"]);
            assert_eq!(disaster.kept.send(amend("cancel", "refund", "c")).reason, refusal);
        }
    }
}

#[test]
fn every_ledger_infers_the_same_from_one_ledgers_amendment() {
    let mut disaster = Disaster::after(|_| ());
    let mut history =
        lose_all(&mut disaster, [held(trip("paid", 1)), trip("old", 1), held(rebook("open", "old", json!({}), 9))]);
    disaster.lose(amend("confirm", "unseen", "paid"));
    let moves = [reseat("j", "paid", "room", 4), reseat("k", "old", "room", 5)].map(of_room);
    history.extend(lose_all(&mut disaster, moves.into_iter().chain([rebook("new", "old", json!({}), 8)])));
    disaster.recover(&certificates_with_operations(&history));
    assert_eq!(["paid", "open"].map(|key| disaster.kept.main().state(key)), [Booked, Revoked]);
}

#[test]
fn a_booking_ends_as_its_last_leg_did() {
    let revoke = json!({"op": "revoke", "key": "k", "ledger": "rail", "partition": "hotel+rail", "account": ACCOUNT,
        "booking": "a", "reason": "strike"});
    let cancel = with(amend("cancel", "undo", "a"), "legs", vec![0]);
    for (ops, end) in [([revoke.clone(), cancel.clone()], Cancelled), ([cancel, revoke], Revoked)] {
        let mut disaster = Disaster::after(|_| ());
        let history = lose_all(&mut disaster, [by_leg("a")].into_iter().chain(ops));
        disaster.recover(&certificates_with_operations(&history));
        assert_eq!([&mut disaster.lost, &mut disaster.kept].map(|world| world.main().state("a")), [end; 2]);
    }
}

#[test]
fn an_attestation_of_its_original_takes_no_unit_from_a_replacement() {
    for (is_kept, has_operations) in [(true, true), (true, false), (false, true)] {
        let mut disaster = Disaster::after(|world| _ = is_kept.then(|| world.send(trip("old", 1))));
        lose_all(&mut disaster, [trip("old", 1), of_room(reseat("unseen", "old", "room", 5))]);
        let ops = [
            held(rebook("new", "old", json!({}), 9)),
            amend("attest", "voucher", "old"),
            amend("confirm", "pay", "new"),
        ];
        let shown = lose_all(&mut disaster, ops);
        disaster.recover(&papers(&shown, has_operations));
        assert_eq!(disaster.kept.main().state("new"), Booked);
        assert_as_before(&mut disaster, &["old", "new"]);
    }
}

#[test]
fn a_hold_that_may_replace_either_of_two_bookings_ends_neither() {
    let mut disaster =
        Disaster::after(|world| ["gone", "old"].into_iter().for_each(|key| _ = world.send(trip(key, 1))));
    disaster.lose(amend("cancel", "unseen", "gone"));
    let hold = disaster.lose(with(held(trip("new", 2)), "replaces", "old"));
    let plan = disaster.recover(&certificates([&hold]));
    assert_eq!((disaster.kept.main().state("old"), &*plan.lists("room")[2]), (Booked, "0-1"));
}

#[test]
fn a_hold_whose_original_the_ledgers_guess_differently_keeps_its_key() {
    let mut disaster = Disaster::after(|world| _ = world.send(trip("old", 1)));
    disaster.lose(with(amend("cancel", "unseen", "old"), "legs", vec![1]));
    let shown = lose_all(&mut disaster, [held(trip("a", 1)), with(held(trip("b", 2)), "replaces", "a")]);
    disaster.recover(&papers(&shown, false));
    assert_eq!(["old", "b"].map(|key| disaster.kept.main().state(key)), [Booked, Revoked]);
}

/// Loses the last few of these, and recovers with their certificates. The replacement `new` must stay cancelled.
fn assert_replacement_stays_cancelled(rules: Value, ops: [Value; 3]) {
    for kept in 0..ops.len() {
        let mut disaster = Disaster::after(|world| {
            world.stock("hotel", "suite", "0-3", "hotel+rail");
            set_rules(world, &["room"], rules.clone());
            ops[..kept].iter().for_each(|op| _ = world.send(op.clone()));
        });
        let history = lose_all(&mut disaster, ops[kept..].to_vec());
        disaster.recover(&papers(&history, true));
        assert_eq!(disaster.kept.main().state("new"), Cancelled, "{kept}");
        assert_as_before(&mut disaster, &["old", "new"]);
    }
}

fn held_upgrade() -> Value {
    let legs = json!([{"ledger": "hotel", "pools": ["suite"], "count": 1}, {"ledger": "rail", "keep": 1}]);
    json!({"op": "book", "key": "new", "replaces": "old", "hold_ms": 600_000, "legs": legs})
}

#[test]
fn a_lost_cancel_that_lists_every_leg_ends_the_held_replacement_too() {
    let cancel = with(amend("cancel", "undo", "old"), "legs", vec![0, 1]);
    assert_replacement_stays_cancelled(json!({"min_pools": 1}), [trip("old", 1), held_upgrade(), cancel]);
}

#[test]
fn a_lost_confirmation_cancels_a_replacement_that_would_outlast_the_deadline() {
    let ops = [with(trip("old", 1), "hold_ms", 600_000), held_upgrade(), amend("confirm", "pay", "old")];
    assert_replacement_stays_cancelled(json!({"cancel_until_ms": 1}), ops);
}

#[test]
fn operators_gateways_restore_a_held_replacement_that_has_kept_a_leg_past_its_deadline() {
    for (ledger, pool, leg) in [("hotel", "room", 0), ("rail", "seat", 1)] {
        let mut disaster = Disaster::after(|world| {
            let rules = json!({"cancel_until_ms": 1});
            world.send(json!({"op": "set_rules", "key": "final", "ledger": ledger, "pools": [pool], "rules": rules}));
            world.send(trip("old", 1));
        });
        let mut change = held(with(trip("new", 1), "replaces", "old"));
        change["legs"][1 - leg] =
            json!({"ledger": (["rail", "hotel"][leg]), "pools": [(["seat", "room"][leg])], "units": [9]});
        change["legs"][leg] = json!({"ledger": ledger, "keep": leg});
        assert_eq!(disaster.lose(change).reason, None);
        let [hotels, railways] = [HOTEL, RAIL].map(|ledger| disaster.gateway(operator(ledger), |_| ()));
        disaster.recover_each(&hotels, &railways);
        assert_eq!(disaster.kept.send(amend("confirm", "pay", "new")).reason, None, "{ledger}");
        assert_eq!(["old", "new"].map(|key| disaster.kept.main().state(key)), [Replaced, Booked]);
    }
}

#[test]
fn no_list_has_the_doubtful_units_of_a_retired_pool() {
    let mut disaster = Disaster::after(|world| {
        world.send(held(trip("unsure", 1)));
        world.send(json!({"op": "retire", "key": "past", "ledger": "hotel", "pools": ["room"]}));
    });
    assert_eq!(disaster.recover(&Vec::new()).lists("room"), ["", "", ""]);
}
