//! Evidence for chains that were kept up to different moments.

use chimera_ops::BookingState::{Booked, Cancelled, Held, Replaced, Revoked};
use chimera_ops::Reason;
use serde_json::{Value, json};

use crate::disaster::*;
use crate::evidence::{assert_is_whole, at_home, held, home, on_sale};
use crate::harness::*;
use crate::revoking_legs::by_leg;

#[test]
fn a_proven_block_counts_once_whichever_ledgers_have_kept_it() {
    for railways_blocks in 0..3 {
        let mut disaster = Disaster::after(|world| {
            [held(trip("paid", 1)), trip("gone", 1), trip("cut", 1)].into_iter().for_each(|op| _ = world.send(op))
        });
        let ops = [
            trip("new", 1),
            held(trip("paid-later", 1)),
            trip("gone-later", 1),
            amend("confirm", "pay", "paid"),
            amend("cancel", "undo", "gone"),
            with(amend("cancel", "shorten", "cut"), "legs", vec![1]),
            amend("cancel", "early", "never"),
        ];
        let (lost, kept) = (disaster.lost.main(), disaster.kept.main());
        lost.commit(vec![lost.batch(&ops)]);
        let (before, block) = (kept.tips[&RAIL], kept.joint(vec![kept.batch(&ops)]));
        kept.decide(&[HOTEL, RAIL][..railways_blocks.min(1) + 1], block);
        match railways_blocks {
            0 => _ = kept.tips.insert(RAIL, before),
            1 => {}
            _ => {
                kept.settled = kept.height(&block);
                kept.solo(RAIL, Vec::new());
            }
        }
        let later = [amend("confirm", "a", "paid-later"), amend("cancel", "b", "gone-later"), trip("again", 2)];
        let history = Vec::from_iter(ops.into_iter().chain(later).map(|op| (op.clone(), disaster.lose(op))));
        let papers = disaster.gateway(account(), |_| ());
        let plan = disaster.recover(&papers);
        disaster.load_lists(&plan);
        let [now, then] = [&mut disaster.kept, &mut disaster.lost].map(|world| on_sale(world, "hotel+rail", "room"));
        assert_eq!(now, then, "{railways_blocks}");
        assert_is_whole(&mut disaster, &history, true);
    }
}

#[test]
fn a_unit_that_two_kept_chains_have_booked_never_goes_on_sale_in_both() {
    let resold = || {
        let mut disaster = Disaster::after(|world| _ = world.send(home("first", &[0])));
        let shown = vec![disaster.lose(at_home("cancel", "undo", "first"))];
        disaster.lose(with(move_rooms("out", 1, "hotel", "hotel+rail"), "pools", vec!["home"]));
        let mut bundle = trip("bundle", 1);
        bundle["legs"][0]["pools"] = json!(["home"]);
        disaster.lose(bundle);
        (disaster, shown)
    };
    for ends in 0..3 {
        let (mut disaster, mut shown) = resold();
        // The railway has kept the shared partition.
        std::mem::swap(disaster.kept.main(), resold().0.lost.main());
        shown.push(disaster.lose(amend("cancel", "undo", "bundle")));
        let plan = disaster.recover(&certificates(&shown[..ends]));
        disaster.load_lists(&plan);
        let world = &mut disaster.kept;
        [at_home("cancel", "late", "first"), amend("cancel", "late", "bundle")]
            .into_iter()
            .for_each(|op| _ = world.send(op));
        let free = ["hotel", "hotel+rail"].map(|partition| on_sale(world, partition, "home"));
        assert_eq!(free, [["1-9", ""], ["1-9", "0"], ["0-9", ""]][ends]);
        assert_eq!(plan.audit.booked_twice.is_empty(), ends > 0);
    }
}

#[test]
fn a_booking_that_was_cancelled_while_it_was_lost_comes_back_cancelled() {
    let mut disaster = Disaster::after(|_| ());
    let late = disaster.lose(home("late", &[0]));
    disaster.recover(&Vec::new());
    assert_eq!(disaster.kept.send(at_home("cancel", "undo", "late")).reason, Some(Reason::Preempted));
    disaster.recover(&certificates([&late]));
    assert_eq!(disaster.kept.chain("hotel").state("late"), Cancelled);
}

fn trip_in(key: &str, unit: u16) -> Value {
    let leg = |ledger, pool| json!({"ledger": ledger, "pools": [pool], "units": [unit]});
    json!({"op": "book", "key": key, "legs": [leg("hotel", "room"), leg("rail", "seat")]})
}

/// Recovers from backups that end with the `unsettled` blocks, which the railway's may lack. The last of those is the only
/// operation whose certificate isn't shown.
fn recovered(settled: &[Value], unsettled: &[Value], lost: &[Value], has_railway_kept: bool) -> World {
    let mut disaster = Disaster::after(|world| settled.iter().for_each(|op| _ = world.send(op.clone())));
    let (before, mut shown) = (disaster.kept.main().tips[&RAIL], Vec::new());
    for op in unsettled {
        shown.push((op.clone(), disaster.lost.order(op.clone())));
        let kept = disaster.kept.main();
        let block = kept.joint(vec![kept.batch(std::slice::from_ref(op))]);
        kept.decide(&[HOTEL, RAIL][..1 + usize::from(has_railway_kept)], block);
    }
    if !has_railway_kept {
        disaster.kept.main().tips.insert(RAIL, before);
    }
    shown.extend(lost.iter().map(|op| (op.clone(), disaster.lose(op.clone()))));
    assert!(shown.iter().all(|(_, outcome)| outcome.reason.is_none()));
    shown.remove(unsettled.len() - 1);
    let plan = disaster.recover(&certificates_with_operations(&shown));
    disaster.load_lists(&plan);
    disaster.kept
}

#[test]
fn a_kept_release_of_a_leg_needs_no_certificate() {
    for (leg, settled) in [(0, 0), (0, 1), (1, 0), (1, 1)] {
        let ops = [trip("cut", 1), with(amend("cancel", "shorten", "cut"), "legs", vec![leg])];
        for (is_kept, state) in [(false, Revoked), (true, Booked)] {
            let mut world = recovered(&ops[..settled], &ops[settled..], &[trip("next", 1)], is_kept);
            assert_eq!(["cut", "next"].map(|key| world.main().state(key)), [state, Booked]);
            assert_eq!(on_sale(&mut world, "hotel+rail", "room"), ["1-9", "2-9"][leg]);
        }
    }
}

#[test]
#[should_panic(expected = "named")]
fn a_plan_names_no_booking_that_stands_once_the_partner_has_kept_its_change() {
    let mut disaster = Disaster::after(|world| _ = world.send(trip("cut", 1)));
    let shorten = with(amend("cancel", "shorten", "cut"), "legs", vec![1]);
    disaster.lost.order(shorten.clone());
    let kept = disaster.kept.main();
    let block = kept.joint(vec![kept.batch(&[shorten])]);
    kept.decide(&[HOTEL, RAIL], block);
    let papers = certificates([&disaster.lose(trip("next", 1))]);
    let plans = [HOTEL, RAIL].map(|ledger| disaster.begin(ledger, &papers));
    let mut restored = plans.iter().flat_map(|plan| plan.restoration.restored.values());
    assert!(restored.all(|own| own.overtaken.is_empty()), "the booking is named");
}

#[test]
fn a_kept_confirmation_of_a_replacement_needs_no_certificate() {
    let ops = [trip_in("old", 0), with(held(trip_in("new", 1)), "replaces", "old"), amend("confirm", "pay", "new")];
    for settled in 0..3 {
        for (is_kept, states) in [(false, [Revoked, Revoked, Booked]), (true, [Replaced, Booked, Booked])] {
            let mut world = recovered(&ops[..settled], &ops[settled..], &[trip_in("next", 0)], is_kept);
            assert_eq!(["old", "new", "next"].map(|key| world.main().state(key)), states);
            assert_eq!(on_sale(&mut world, "hotel+rail", "room"), "2-9");
        }
    }
}

#[test]
fn a_lost_hold_of_a_unit_that_a_kept_block_has_freed_ends_no_booking() {
    let cut = vec![trip_in("own", 0), with(amend("cancel", "shorten", "own"), "legs", vec![0])];
    let paid =
        vec![trip_in("old", 0), with(held(trip_in("own", 1)), "replaces", "old"), amend("confirm", "pay", "own")];
    for ops in [cut, paid] {
        for settled in 0..ops.len() {
            let mut world = recovered(&ops[..settled], &ops[settled..], &[held(trip("next", 1))], true);
            world.send(amend("confirm", "pay-next", "next"));
            assert_eq!(["own", "next"].map(|key| world.main().state(key)), [Booked; 2]);
        }
    }
}

#[test]
fn lost_holds_pass_for_no_replacements_of_a_booking_that_a_kept_block_has_ended() {
    let ops = [trip("gone", 2), amend("cancel", "undo", "gone")];
    for settled in 0..2 {
        let mut world = recovered(&ops[..settled], &ops[settled..], &["a", "b"].map(|key| held(trip(key, 1))), true);
        assert_eq!(["gone", "a", "b"].map(|key| world.main().state(key)), [Cancelled, Held, Held]);
    }
}

#[test]
fn a_booking_whose_confirmation_is_kept_stands_beside_its_held_replacement() {
    let replacing = |key, old| with(held(trip_in(key, 1)), "replaces", old);
    let ops = [trip_in("old", 0), replacing("paid", "old"), amend("confirm", "pay", "paid")];
    for settled in 0..3 {
        let mut world = recovered(&ops[..settled], &ops[settled..], &[replacing("next", "paid")], false);
        assert_eq!(["paid", "next"].map(|key| world.main().state(key)), [Revoked; 2]);
        let mut world = recovered(&ops[..settled], &ops[settled..], &[replacing("next", "paid")], true);
        assert_eq!(["paid", "next"].map(|key| world.main().state(key)), [Booked, Held]);
    }
}

#[test]
fn a_booking_whose_confirmation_is_kept_is_revoked_by_leg() {
    let ops = [held(by_leg("paid")), amend("confirm", "pay", "paid")];
    let revoke = json!({"op": "revoke", "key": "k", "ledger": "rail", "partition": "hotel+rail", "account": ACCOUNT,
        "booking": "paid", "reason": "strike"});
    for settled in 0..2 {
        for (is_kept, state) in [(false, Revoked), (true, Booked)] {
            let mut world = recovered(&ops[..settled], &ops[settled..], std::slice::from_ref(&revoke), is_kept);
            assert_eq!(world.main().state("paid"), state);
        }
    }
}

#[test]
fn a_unit_that_is_withdrawn_before_the_base_chain_has_finished_can_be_restocked() {
    let mut disaster = Disaster::after(|world| _ = world.send(trip("old", 1)));
    let shorten = with(amend("cancel", "shorten", "new"), "legs", vec![1]);
    let [new, _unseen, next] =
        [with(trip("new", 2), "replaces", "old"), shorten, trip("next", 1)].map(|op| disaster.lose(op));
    let plan = disaster.recover(&certificates([&new, &next]));
    disaster.load_lists(&plan);
    assert_eq!(disaster.kept.main().state("new"), Revoked);
    assert_eq!(disaster.kept.stock("hotel", "room", "0-0", "hotel").reason, None);
}

/// A held replacement that shares a room with its original, then `unseen`, and then a cancel of these legs.
fn replaced_and_cut(unseen: &Value, legs: &[u8], is_hold_kept: bool, has_operations: bool) -> World {
    let mut new = with(held(trip_in("new", 0)), "replaces", "old");
    new["legs"][1]["units"] = json!([1]);
    let cut = with(amend("cancel", "shorten", "new"), "legs", legs.to_vec());
    let (ops, kept) = ([trip_in("old", 0), new, unseen.clone(), cut], 1 + usize::from(is_hold_kept));
    let mut disaster = Disaster::after(|world| ops[..kept].iter().for_each(|op| _ = world.send(op.clone())));
    let mut shown = Vec::from_iter(ops[kept..].iter().map(|op| (op.clone(), disaster.lose(op.clone()))));
    shown.retain(|(op, _)| op["key"] != "unseen");
    let plan = disaster.recover(&match has_operations {
        true => certificates_with_operations(&shown),
        false => certificates(shown.iter().map(|(_, outcome)| outcome)),
    });
    disaster.load_lists(&plan);
    disaster.kept
}

#[test]
fn a_replacement_that_has_released_some_of_its_legs_was_confirmed() {
    // Without its operation it may as well be a plain hold, which came after the other had ended.
    for (is_hold_kept, has_operations, states) in
        [(false, true, [Replaced, Booked]), (true, false, [Replaced, Booked]), (false, false, [Revoked, Held])]
    {
        let mut world = replaced_and_cut(&amend("confirm", "unseen", "new"), &[1], is_hold_kept, has_operations);
        assert_eq!(["old", "new"].map(|key| world.main().state(key)), states);
        assert_eq!(on_sale(&mut world, "hotel+rail", "room"), "1-9");
    }
}

#[test]
fn no_cancel_that_an_abandoned_replacement_can_have_ends_its_original() {
    let [nothing, cancel] = ["never", "new"].map(|key| amend("cancel", "unseen", key));
    for (unseen, legs, state) in
        [(&nothing, &[0, 1][..], Cancelled), (&cancel, &[0, 1], Cancelled), (&cancel, &[1], Revoked)]
    {
        for (is_hold_kept, has_operations) in [(false, true), (true, false), (false, false)] {
            let mut world = replaced_and_cut(unseen, legs, is_hold_kept, has_operations);
            assert_eq!(["old", "new"].map(|key| world.main().state(key)), [Booked, state]);
        }
    }
}
