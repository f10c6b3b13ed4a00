//! Pairs of histories that leave the same evidence, and need different results. Whatever is done is wrong for one of them.

use chimera_inventory::Flaw;
use chimera_ops::BookingState::{self, *};
use chimera_types::{SetId, encode};
use serde_json::{Value, json};

use crate::amending_legs::{of_room, reseat};
use crate::disaster::*;
use crate::evidence::home;
use crate::harness::*;
use crate::revoking_legs::{by_leg, cancel_train};

/// All that an outcome or a header says, but for hashes of what nobody has kept, and the signatures on those.
fn in_the_clear(mut all: Value) -> Value {
    fn blank(value: &mut Value) {
        match value {
            Value::Object(fields) => {
                let opaque = ["operation", "block", "parent", "body", "outcomes", "channels", "signature", "token"];
                fields.retain(|name, _| !opaque.contains(&name.as_str()));
                fields.values_mut().for_each(blank)
            }
            Value::Array(items) => items.iter_mut().for_each(blank),
            _ => {}
        }
    }
    blank(&mut all);
    all
}

fn assert_indistinct<E: PartialEq + std::fmt::Debug>([one, other]: [(E, BookingState); 2], due: [BookingState; 2]) {
    assert_eq!(one.0, other.0);
    assert_eq!([one.1, other.1], due);
}

/// The digest covers a traveler's name, which nobody but the marketplace has.
#[test]
fn only_a_digest_shows_whether_a_travelers_bundle_is_revoked_by_leg_or_has_replaced_another() {
    let after = |op: Value, booking| {
        let mut disaster = Disaster::after(|world| {
            world.stock("hotel", "suite", "0-0", "hotel+rail");
            world.stock("rail", "berth", "0-0", "hotel+rail");
            let mut old = trip("old", 1);
            (old["legs"][0]["pools"], old["legs"][1]["pools"]) = (json!(["suite"]), json!(["berth"]));
            world.send(old);
        });
        let shown = in_the_clear(json!(disaster.lose(op)));
        disaster.lose(cancel_train("0-9"));
        (shown, disaster.lost.main().state(booking))
    };
    assert_indistinct([trip("new", 1), by_leg("new")].map(|op| after(op, "new")), [Revoked, Booked]);
    let replacement = with(trip("new", 1), "replaces", "old");
    assert_indistinct([trip("new", 1), replacement].map(|op| after(op, "old")), [Booked, Replaced]);
}

#[test]
fn nothing_that_is_kept_shows_whether_an_order_arrived_before_a_leg_was_moved_into_its_pool() {
    let after = |arrives_first: bool| {
        let Disaster { mut lost, .. } = Disaster::after(|world| {
            world.stock("hotel", "suite", "0-0", "hotel+rail");
            [trip("a", 1), of_room(reseat("out", "a", "suite", 0))].into_iter().for_each(|op| _ = world.send(op));
        });
        lost.order(json!({"op": "revoke", "key": "flood", "ledger": "hotel", "pools": ["room"], "reason": "flood"}));
        let order = lost.imports(HOTEL, "hotel", "hotel+rail");
        let [before, later] = if arrives_first { [order, Vec::new()] } else { [Vec::new(), order] };
        lost.main().commit(before);
        let moved = in_the_clear(json!(lost.order(of_room(reseat("in", "a", "room", 5)))));
        lost.main().commit(later);
        let base_chain = lost.chain("hotel").tips[&HOTEL];
        ((moved, base_chain), lost.main().state("a"))
    };
    assert_indistinct([true, false].map(after), [Booked, Revoked]);
}

/// So it wouldn't help if the partition told the base chain at which height each order had arrived.
#[test]
fn nothing_that_is_kept_shows_whether_a_leg_was_still_in_its_pool_when_the_order_arrived() {
    let after = |has_left: bool| {
        let Disaster { mut lost, .. } = Disaster::after(|world| {
            world.stock("hotel", "suite", "0-0", "hotel+rail");
            world.send(trip("a", 1));
        });
        let papers = encode(&certificates([&lost.order(of_room(reseat("within", "a", "room", 5)))]));
        match has_left {
            true => _ = lost.order(of_room(reseat("out", "a", "suite", 0))),
            false => _ = lost.main().commit(Vec::new()),
        }
        lost.order(json!({"op": "revoke", "key": "flood", "ledger": "hotel", "pools": ["room"], "reason": "flood"}));
        let order = lost.imports(HOTEL, "hotel", "hotel+rail");
        let block = lost.main().commit(order);
        // An acknowledgement would bring the base chain this header.
        let arrival = in_the_clear(json!(lost.main().blocks[&block].header));
        ((papers, arrival, lost.chain("hotel").tips[&HOTEL]), lost.main().state("a"))
    };
    assert_indistinct([true, false].map(after), [Booked, Revoked]);
}

#[test]
fn the_first_planner_cannot_see_whether_its_partner_will_keep_the_last_blocks() {
    let after = |has_railway_kept: bool| {
        let mut disaster = Disaster::after(|world| _ = world.send(trip("cut", 1)));
        let shorten = with(amend("cancel", "shorten", "cut"), "legs", vec![1]);
        disaster.lost.order(shorten.clone());
        let kept = disaster.kept.main();
        let (before, block) = (kept.tips[&RAIL], kept.joint(vec![kept.batch(&[shorten])]));
        kept.decide(&[HOTEL, RAIL][..1 + usize::from(has_railway_kept)], block);
        kept.tips.insert(RAIL, if has_railway_kept { block } else { before });
        let papers = certificates([&disaster.lose(trip("next", 1))]);
        let tips = Vec::from_iter(disaster.kept.chains.iter().filter_map(|chain| chain.tips.get(&HOTEL).copied()));
        disaster.recover(&papers);
        ((tips, encode(&papers)), disaster.kept.main().state("cut"))
    };
    assert_indistinct([true, false].map(after), [Booked, Revoked]);
}

#[test]
fn leaked_keys_and_one_faulty_validator_can_make_the_very_certificate_that_a_retired_set_has_made() {
    let mut real = Disaster::after(|_| ());
    let sold = real.lose(home("late", &[1]));

    // Here nothing was sold. Whoever has the keys of v0 and v1 runs the block on a copy, and v3 signs it too.
    let mut forged = Disaster::after(|_| ());
    let mut copy = Disaster::after(|_| ());
    let invented = copy.lose(home("late", &[1]));
    assert_eq!(encode(&certificates([&invented])), encode(&certificates([&sold])));

    forged.recover(&Vec::new());
    let validators =
        json!([{"name": "v0", "weight": 0}, {"name": "v1", "weight": 0}, {"name": "v9", "weight": 3, "card": card(9)}]);
    forged.kept.send(json!({"op": "set_validators", "key": "v", "ledger": "hotel", "validators": validators}));
    forged.resume();
    let present = forged.kept.chain("hotel").sets.latest(HOTEL).clone();
    let signers = NETWORK.ledger(HOTEL).set.validators.iter().map(|validator| validator.card.identity);
    assert!(!present.has_correct_among(signers), "all that remain of its signers may be faulty");
    let flaws = forged.recover(&certificates([&invented])).appraisals.remove(0).flaws;
    assert_eq!(Vec::from_iter(flaws.into_keys()), [Flaw::RetiredSet(SetId { ledger: HOTEL, epoch: 0 })]);
    assert_eq!([&mut real.lost, &mut forged.kept].map(|world| world.chain("hotel").state("late")), [Booked, Unknown]);
}

#[test]
fn a_recovery_that_has_missed_a_handover_is_the_very_handover_that_leaked_keys_can_sign() {
    let validators =
        json!([{"name": "v0", "weight": 0}, {"name": "v1", "weight": 0}, {"name": "v9", "weight": 3, "card": card(9)}]);
    let change = json!({"op": "set_validators", "key": "v", "ledger": "hotel", "validators": validators});

    // The ledger has lost the change with its disks, and whoever has kept it should follow the recovery.
    let mut disaster = Disaster::after(|_| ());
    assert_eq!(disaster.lose(change.clone()).reason, None);
    let mut forgery = Disaster::after(|_| ());
    forgery.lose(change);
    let followed = |world: &mut World| encode(world.chain("hotel").sets.last_handover(HOTEL).unwrap());
    assert_eq!(followed(&mut disaster.lost), followed(&mut forgery.lost));
    disaster.recover(&Vec::new());

    // The ledger has lost nothing and sells on. Whoever has the leavers' keys signs a handover on a copy from before.
    forgery.begin(HOTEL, &Vec::new());
    assert_eq!(forgery.lose(home("sold", &[1])).reason, None);
    assert_eq!(followed(&mut disaster.kept), followed(&mut forgery.kept));
    let false_one = forgery.kept.chain("hotel").sets.last_handover(HOTEL).unwrap().clone();
    assert!(!matches!(forgery.lost.chain("hotel").sets.adopt(&false_one), Ok(true)));
}
