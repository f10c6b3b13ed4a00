//! What happens around a booking: its terms, a cancel of some legs, caps, and an operator's reads.

use chimera_inventory::Audience;
use chimera_ops::*;
use chimera_types::{Application, Hash, Rules};
use serde_json::{Value, json};

use crate::harness::*;
use crate::replacing::{change, stay};

fn cancel_legs(key: &str, booking: &str, legs: &[u8]) -> Value {
    with(amend("cancel", key, booking), "legs", legs)
}

fn changes(world: &mut World, audience: Audience) -> Vec<Change> {
    world.main().app.feed(audience, Default::default(), 100).changes
}

fn rooms_counted(world: &mut World) -> u64 {
    world.main().app.read_account(HOTEL, ACCOUNT).unwrap().units
}

#[test]
fn terms_are_signed_and_a_booking_without_them_keeps_its_digest() {
    let mut world = World::stocked_under(Rules::V1);
    let old = world.send(trip("old", 1));
    world.set_rules(Rules::V2);
    assert_eq!(world.send(trip("old", 1)).height, old.height);

    let (op, terms) = (with(trip("a", 1), "terms", "ab".repeat(32)), Some(Hash([0xab; 32])));
    let outcome = world.send(op.clone());
    assert_eq!((outcome.terms, world.send(op).terms), (terms, terms));
    assert_eq!(changes(&mut world, Audience::Ledger(RAIL))[1].terms, terms);
    for terms in [None, Some(Hash::ZERO)] {
        assert!(verify(&Outcome { terms, ..outcome.clone() }, None, &world.main().sets).is_err());
    }
    assert_eq!(world.send(with(trip("a", 1), "terms", "cd".repeat(32))).error.unwrap().code, ErrorCode::KeyReused);
}

#[test]
fn a_cancel_of_some_legs_keeps_the_rest() {
    let mut world = World::stocked();
    world.send(with(trip("a", 2), "hold_ms", 9_000));
    assert_eq!(world.send(cancel_legs("c1", "a", &[0])).effect, Some(Effect::Released));
    assert_eq!(world.send(cancel_legs("c2", "a", &[0])).effect, Some(Effect::AlreadyCancelled));
    let refused = world.send(cancel_legs("c3", "a", &[1, 2]));
    assert_eq!((refused.reason, refused.leg), (Some(Reason::UnknownLeg), Some(2)));
    world.send(trip("b", 1));
    world.send(amend("confirm", "y", "a"));
    let chain = world.main();
    assert_eq!([&chain.pool(HOTEL, "room")[1], &chain.pool(RAIL, "seat")[1]], ["0", "0-2"]);
    assert_eq!(chain.app.read_booking(ACCOUNT, "a").holds.len(), 1);

    assert_eq!(world.send(cancel_legs("c4", "a", &[0, 1])).effect, Some(Effect::Released));
    assert_eq!((world.main().state("a"), rooms_counted(&mut world)), (BookingState::Cancelled, 1));
    assert_eq!([&world.main().pool(HOTEL, "room")[1], &world.main().pool(RAIL, "seat")[1]], ["0", "2"]);

    use BookingState::{Booked, Cancelled, Held};
    let mut story = |audience| -> Vec<_> {
        let own = changes(&mut world, audience).into_iter().filter(|change| change.booking == "a");
        own.map(|change| (change.state, change.holds.len(), change.released.len())).collect()
    };
    assert_eq!(story(Audience::Account(ACCOUNT)), [(Held, 2, 0), (Held, 1, 1), (Booked, 1, 0), (Cancelled, 1, 0)]);
    assert_eq!(story(Audience::Ledger(HOTEL)), [(Held, 1, 0), (Held, 0, 1)]);
    assert_eq!(story(Audience::Ledger(RAIL)), [(Held, 1, 0), (Booked, 1, 0), (Cancelled, 1, 0)]);
}

#[test]
fn a_feed_dates_each_change_and_names_what_replaced_a_booking() {
    let mut world = World::stocked();
    let ops = [
        stay("a", &[0]),
        change("b", &[1], "a", 9_000),
        cancel_legs("refused", "a", &[0]),
        amend("confirm", "y", "b"),
        change("c", &[2], "b", 9_000),
        with(stay("d", &[3]), "replaces", "b"),
    ];
    let outcomes = ops.map(|op| world.send(op));
    assert_eq!(outcomes[2].reason, Some(Reason::ReplacementOpen));
    let changes = changes(&mut world, Audience::Account(ACCOUNT));
    let replaced: Vec<_> = changes.iter().filter_map(|c| Some((&*c.booking, c.replaced_by.as_deref()?))).collect();
    assert_eq!(replaced, [("a", "b"), ("c", "d"), ("b", "d")]);
    for change in &changes {
        assert_eq!(change.time_ms, outcomes.iter().find(|o| o.height == Some(change.height)).unwrap().time_ms);
    }
}

#[test]
fn a_held_replacement_names_its_original_until_it_is_confirmed_or_ends() {
    let mut world = World::stocked();
    for op in [stay("a", &[0]), change("b", &[0], "a", 9_000)] {
        world.send(op);
    }
    let listed =
        world.main().app.list_bookings((HOTEL, &["room".into()], None), 0, 9, chimera_inventory::View::Decided);
    assert_eq!(Vec::from_iter(listed.bookings.into_iter().map(|one| one.details.replaces)), [None, Some("a".into())]);
    for op in [amend("cancel", "x", "b"), change("c", &[0], "a", 9_000), amend("confirm", "y", "c")] {
        world.send(op);
    }
    assert_eq!(world.main().app.read_booking(ACCOUNT, "c").replaces, None);
    world.send(amend("cancel", "z", "c"));
    for audience in [Audience::Account(ACCOUNT), Audience::Ledger(HOTEL)] {
        let told = changes(&mut world, audience);
        let linked = told.iter().filter_map(|c| Some(format!("{} {:?} {}", c.booking, c.state, c.replaces.as_ref()?)));
        assert_eq!(Vec::from_iter(linked), ["b Held a", "b Cancelled a", "c Held a", "c Booked a"]);
    }
}

#[test]
fn units_of_retired_pools_stop_counting_once_and_also_after_an_upgrade() {
    for rules in [Rules::V1, Rules::V2] {
        let mut world = World::stocked_under(rules);
        world.stock("hotel", "suite", "0-9", "hotel+rail");
        world.send(json!({"op": "limit_account", "key": "l", "ledger": "hotel", "account": ACCOUNT, "max_units": 4}));
        let suites = |key, count| {
            let mut op = trip(key, count);
            op["legs"][0]["pools"] = json!(["suite"]);
            op
        };
        world.send(trip("past", 3));
        world.send(suites("a", 1));
        assert_eq!(world.send(suites("b", 1)).reason, Some(Reason::AccountLimit));
        world.send(json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": ["room"]}));
        world.set_rules(Rules::V2);
        assert_eq!(world.send(suites("c", 2)).reason, None);
        assert_eq!(rooms_counted(&mut world), 3);
        assert!(world.main().app.due_ms() > Some(world.main().time_ms + 3_600_000), "only the daily pruning is due");
        assert_eq!(world.send(with(suites("d", 2), "replaces", "past")).reason, Some(Reason::AccountLimit));
        world.send(amend("cancel", "n", "past"));
        assert_eq!(rooms_counted(&mut world), 3);
    }
}

#[test]
fn a_long_recount_and_cancels_on_either_side_of_it_agree() {
    let mut world = World::stocked();
    world.stock("hotel", "room", "10-19999", "hotel+rail");
    world.stock("rail", "seat", "10-19999", "hotel+rail");
    let chain = world.main();
    for keys in Vec::from_iter(0..20_000).chunks(1_000) {
        let trips: Vec<_> = keys.iter().map(|n| trip(&n.to_string(), 1)).collect();
        chain.commit(vec![chain.batch(&trips)]);
    }
    world.order(json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": ["room"]}));
    let imports = world.imports(HOTEL, "hotel", "hotel+rail");
    let chain = world.main();
    chain.commit(imports);
    chain.commit(vec![chain.batch(&[amend("cancel", "first", "0"), amend("cancel", "last", "19999")])]);
    assert_eq!(rooms_counted(&mut world), 20_000 - 1_024 - 1);
    assert_eq!(world.main().app.due_ms(), Some(world.main().time_ms + 1_000), "a booking's block may come first");
    world.main().time_ms += 50;
    world.main().commit(vec![]);
    assert_eq!(rooms_counted(&mut world), 20_000 - 8_192 - 1);
    crate::retention::wait(world.main(), 1_000);
    assert_eq!((rooms_counted(&mut world), world.main().app.read_account(RAIL, ACCOUNT).unwrap().units), (0, 19_998));
}

#[test]
fn an_operator_lists_what_stands_on_its_pools_with_only_its_own_legs() {
    let mut world = World::stocked();
    for (key, room) in [("a", 0), ("b", 1), ("c", 2), ("d", 3), ("e", 4)] {
        world.send(stay(key, &[room]));
    }
    world.send(amend("cancel", "n", "b"));
    world.send(cancel_legs("m", "c", &[0]));
    let (app, pools) = (&world.main().app, ["room".to_owned()]);
    let list = |units: Option<&Units>| {
        let (mut keys, mut next) = (Vec::new(), Some(0));
        while let Some(start) = next {
            let page = app.list_bookings((HOTEL, &pools, units), start, 2, 0);
            assert!(page.bookings.iter().flat_map(|listed| &listed.details.holds).all(|hold| hold.ledger == "hotel"));
            keys.extend(page.bookings.into_iter().map(|listed| listed.booking));
            next = page.next;
        }
        keys
    };
    assert_eq!(list(None), ["a", "d", "e"]);
    assert_eq!(list(Some(&"1-3".parse().unwrap())), ["d"]);
}
