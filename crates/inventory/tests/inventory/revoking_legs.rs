//! A booking with `on_revoke` of `leg`.

use chimera_inventory::Audience;
use chimera_ops::BookingState::{Booked, Revoked};
use chimera_ops::*;
use serde_json::{Value, json};

use crate::capping::{book_capped, capped_world, restore_all};
use crate::harness::*;
use crate::keeping::{counted, rebook};
use crate::lapsing::merge;
use crate::merging::split;
use crate::pulling::{rooms_by_air, set_rules};
use crate::replacing::booked;
use crate::suppliers::revoke;

pub fn by_leg(key: &str) -> Value {
    with(trip(key, 1), "on_revoke", "leg")
}

pub fn cancel_train(units: &str) -> Value {
    json!({"op": "revoke", "key": units, "ledger": "rail", "pools": ["seat"], "units": units, "reason": "landslide"})
}

fn changes(world: &mut World, audience: Audience) -> Vec<Change> {
    world.main().app.feed(audience, FeedCursor::default(), 100).changes
}

#[test]
fn a_revocation_releases_only_the_legs_that_it_covers_and_the_feeds_say_so() {
    let (mut world, mut both_ways) = (capped_world(), by_leg("a"));
    both_ways["legs"].as_array_mut().unwrap().push(json!({"ledger": "rail", "pools": ["seat"], "count": 2}));
    world.send(both_ways);
    restore_all(&mut world);
    world.send(cancel_train("2"));
    restore_all(&mut world);
    assert_eq!((booked(&mut world), counted(&mut world)), (["0", "0"].map(String::from), [1, 1]));
    for audience in [Audience::Account(ACCOUNT), Audience::Ledger(RAIL)] {
        let Change { state, released, revoked_by, reason, .. } = changes(&mut world, audience).remove(1);
        assert_eq!((state, released[0].leg, &released[0].units[..]), (Booked, 2, &[1, 2][..]));
        assert_eq!(revoked_by.zip(reason), Some(("rail".into(), "landslide".into())));
    }
    assert_eq!(changes(&mut world, Audience::Ledger(HOTEL)).len(), 1);
    assert_eq!(world.main().app.read_booking(ACCOUNT, "a").on_revoke, Some(OnRevoke::Leg));
    assert_eq!(world.send(with(amend("cancel", "n", "a"), "legs", [2])).effect, Some(Effect::AlreadyRevoked));

    world.send(revoke("v", "a"));
    assert_eq!((world.main().state("a"), booked(&mut world)), (Booked, ["", "0"].map(String::from)));
    assert_eq!(world.send(revoke("again", "a")).reason, Some(Reason::Revoked));
    assert_eq!(world.send(rebook("b", "a", json!({}), 5)).reason, Some(Reason::UnknownLeg));
    world.send(cancel_train("0"));
    assert_eq!((world.main().state("a"), counted(&mut world)), (Revoked, [0, 0]));
}

#[test]
fn a_hold_and_an_open_replacement_end_whole_and_a_replacement_chooses_anew() {
    let mut world = World::stocked();
    let held = |op| with(with(op, "hold_ms", 9_000), "on_revoke", "leg");
    let ops = [by_leg("a"), held(rebook("a2", "a", json!({}), 9)), held(by_leg("b")), held(by_leg("c"))];
    ops.into_iter().for_each(|op| assert_eq!(world.send(op).reason, None));
    [amend("confirm", "y", "c"), by_leg("d"), rebook("d2", "d", json!({}), 3)]
        .into_iter()
        .for_each(|op| _ = world.send(op));
    world.send(cancel_train("0-8"));
    assert_eq!(
        ["a", "a2", "b", "c", "d2"].map(|key| world.main().state(key)),
        [Booked, Revoked, Revoked, Booked, Revoked]
    );
    assert_eq!((booked(&mut world), counted(&mut world)), (["0,2", ""].map(String::from), [2, 0]));
    assert_eq!(units(&world.send(rebook("a3", "a", json!({}), 9))), [[0], [9]]);
}

#[test]
fn an_order_whose_legs_have_gone_meanwhile_leaves_the_others() {
    let mut world = World::stocked();
    world.send(by_leg("a"));
    let chain = world.main();
    chain.commit(vec![chain.batch(&[revoke("u", "a"), revoke("v", "a")])]);
    assert_eq!((chain.state("a"), chain.app.revocations(HOTEL)), (Booked, (2, 2)));
    assert_eq!(changes(&mut world, Audience::Account(ACCOUNT)).len(), 2);
}

#[test]
fn a_leg_is_revoked_again_after_a_merge_has_voided_that_and_its_part_of_a_cap_comes_back() {
    let mut world = capped_world();
    set_rules(&mut world, &["room"], json!({"max_per_account": 1}));
    assert_eq!(book_capped(&mut world, by_leg("a")), None);
    let chain = world.main();
    split(chain, HOTEL, &[revoke("v", "a")]);
    chain.solo(HOTEL, vec![]);
    assert_eq!(chain.pool(HOTEL, "room")[2], "0");
    merge(chain);
    assert_eq!((booked(&mut world), counted(&mut world)), (["", "0"].map(String::from), [0, 1]));
    assert_eq!(book_capped(&mut world, rooms_by_air("b", 1)), None);
}

#[test]
fn a_leg_is_not_kept_while_an_order_to_revoke_its_pool_waits() {
    let mut world = World::stocked();
    ["a", "b"].into_iter().for_each(|key| _ = world.send(trip(key, 1)));
    world.order(cancel_train("0-1"));
    let mut keeps_seat = rebook("a2", "a", json!({}), 0);
    keeps_seat["legs"][1] = json!({"ledger": "rail", "keep": 1});
    let mut entries = world.imports(RAIL, "rail", "hotel+rail");
    let (chain, at) = (world.main(), entries.len());
    entries.push(chain.batch(&[keeps_seat.clone(), rebook("b2", "b", json!({}), 5)]));
    let block = chain.commit(entries);
    assert_eq!((chain.app.receipts(&block).unwrap().put_off(at, 0), chain.state("b2")), (Some(Reason::Busy), Booked));
    assert_eq!(world.send(keeps_seat).reason, Some(Reason::Revoked));
}

#[test]
fn an_operator_reads_how_its_last_leg_has_ended() {
    let mut world = crate::capping::capped_world();
    world.send(by_leg("revoked"));
    world.send(by_leg("cancelled"));
    world.send(json!({"op": "cancel", "key": "c", "partition": "hotel+rail", "booking": "cancelled", "legs": [1]}));
    world.send(cancel_train("0"));
    world.main().commit(Vec::new());
    let mut states = |key| [HOTEL, RAIL].map(|ledger| world.main().app.read_legs(ledger, ACCOUNT, key, 0).state);
    assert_eq!(states("revoked"), [BookingState::Booked, BookingState::Revoked]);
    assert_eq!(states("cancelled"), [BookingState::Booked, BookingState::Cancelled]);
}
