//! A supplier's signed offers, and the rule `stop_sell`.

use chimera_inventory::Audience;
use chimera_ops::*;
use chimera_types::{Application, Hash, Rejection, Rules};
use serde_json::{Value, json};

use crate::amending_legs::{of_room, reseat};
use crate::capping::{capped_world, restore_all};
use crate::disaster::*;
use crate::extending::extend;
use crate::harness::*;
use crate::keeping::rebook;
use crate::pulling::set_rules;

const SIGNER: u8 = 90;
const LATER: u64 = 9_000_000_000;

pub fn demand_offers(world: &mut World, rules: Value) {
    set_rules(world, &["room"], with(rules, "offer_keys", json!([secret(SIGNER).identity()])));
}

/// For the hotel's leg of `op`, or for this option of it.
fn quote(op: &Value, option: &Value, terms: u8) -> Quote {
    Quote {
        partition: "hotel+rail".into(),
        account: ACCOUNT.into(),
        key: op["key"].as_str().unwrap().into(),
        option: serde_json::from_value(with(option.clone(), "ledger", "hotel")).unwrap(),
        replaces: option.get("keep").and(op["replaces"].as_str()).map(String::from),
        terms: Hash([terms; 32]),
        expires_ms: LATER,
        ..Quote::default()
    }
}

fn sign(quote: Quote, seed: u8) -> Value {
    json!(quote.sign(&NETWORK, secret(seed)).unwrap())
}

pub fn offered(mut op: Value, terms: u8, change: impl FnOnce(&mut Quote)) -> Value {
    let mut quote = quote(&op, &op["legs"][0], terms);
    change(&mut quote);
    op["legs"][0]["offer"] = sign(quote, SIGNER);
    op
}

fn terms_of(world: &mut World, key: &str) -> Vec<(u8, u8)> {
    world.main().app.read_booking(ACCOUNT, key).legs.iter().map(|note| (note.leg, note.terms.unwrap().0[0])).collect()
}

#[test]
fn a_pool_with_keys_sells_only_on_a_current_offer_of_one_and_no_other_pool_takes_any() {
    let mut world = World::stocked();
    assert_eq!(world.send(offered(trip("unasked", 1), 1, |_| {})).reason, Some(Reason::OfferKeys));
    demand_offers(&mut world, json!({}));
    let mut strange = trip("strange", 1);
    strange["legs"][0]["offer"] = sign(quote(&strange, &strange["legs"][0], 1), SIGNER + 1);
    let stale = offered(trip("stale", 1), 1, |quote| quote.expires_ms = 1);
    let refusals = [trip("bare", 1), strange, stale].map(|op| world.send(op)).map(|no| (no.reason.unwrap(), no.leg));
    assert_eq!(refusals, [Reason::OfferKeys, Reason::OfferKeys, Reason::OfferExpired].map(|reason| (reason, Some(0))));
    assert_eq!(units(&world.send(offered(trip("a", 1), 7, |_| {}))), [[0], [0]]);

    let app = &world.main().app;
    let notes = |audience| app.feed(audience, FeedCursor::default(), 9).changes[0].legs.len();
    assert_eq!([Audience::Account(ACCOUNT), Audience::Ledger(HOTEL), Audience::Ledger(RAIL)].map(notes), [1, 1, 0]);
    assert_eq!(app.read_legs(RAIL, ACCOUNT, "a", 0).legs, []);
}

#[test]
fn an_offer_for_anything_else_makes_its_batch_and_its_block_invalid() {
    let mut world = World::stocked();
    demand_offers(&mut world, json!({}));
    let others: [fn(&mut Quote); 8] = [
        |quote| quote.partition = "air+hotel".into(),
        |quote| quote.account = "rival".into(),
        |quote| quote.key = "b".into(),
        |quote| quote.leg = 1,
        |quote| quote.hold_ms = Some(5),
        |quote| quote.option.ledger = "rail".into(),
        |quote| quote.option.count = Some(2),
        |quote| quote.option.pools = vec!["suite".into()],
    ];
    let altered = [("terms", json!(Hash::ZERO)), ("expires_ms", json!(LATER + 1)), ("cancel_until_ms", json!(LATER))];
    let altered = altered.map(|(field, value)| {
        let mut op = offered(trip("a", 1), 1, |_| {});
        op["legs"][0]["offer"][field] = value;
        op
    });
    let (chain, many) = (world.main(), Vec::from_iter((0..99).map(|n| offered(trip(&n.to_string(), 1), 1, |_| {}))));
    for op in others.map(|change| offered(trip("a", 1), 1, change)).into_iter().chain(altered) {
        for batch in [chain.batch(std::slice::from_ref(&op)), chain.batch(&[&many[..], &[op]].concat())] {
            assert_eq!(chain.app.admit(&batch), Err(Rejection::Invalid));
            assert_eq!(chain.try_extend(&chain.ledgers(), vec![batch]), Err("an offer has a bad signature".into()));
        }
    }
    chain.commit(vec![chain.batch(&many)]);
    assert_eq!(chain.pool(HOTEL, "room")[1], "0-9");
    let mut older = World::stocked_under(Rules::V3);
    let chain = older.main();
    assert!(chain.try_extend(&chain.ledgers(), vec![chain.batch(&many)]).is_err());
}

#[test]
fn a_leg_has_the_terms_and_the_deadline_of_the_option_that_it_got() {
    let mut world = capped_world();
    demand_offers(&mut world, json!({"cancel_until_ms": 1}));
    let mut op = trip("a", 1);
    let [taken, any] = [json!({"pools": ["room"], "units": [30]}), json!({"pools": ["room"], "count": 1})];
    let options =
        [(&any, 1, 1), (&taken, 2, LATER), (&any, 3, LATER), (&any, 4, LATER)].map(|(option, terms, expires_ms)| {
            let quote =
                Quote { expires_ms, cancel_until_ms: Some(LATER + u64::from(terms)), ..quote(&op, option, terms) };
            with(option.clone(), "offer", sign(quote, SIGNER))
        });
    op["legs"][0] = json!({"ledger": "hotel", "any_of": options});
    world.send(op);
    world.send(offered(trip("saver", 1), 5, |_| {}));
    restore_all(&mut world);
    assert_eq!(terms_of(&mut world, "a"), [(0, 3)]);
    assert_eq!(world.main().app.read_booking(ACCOUNT, "a").cancel_until_ms, Some(LATER + 3));
    let reasons = ["a", "saver"].map(|key| world.send(amend("cancel", &format!("undo {key}"), key)).reason);
    assert_eq!(reasons, [None, Some(Reason::CancelUntilMs)]);
}

#[test]
fn a_kept_or_amended_leg_keeps_its_terms_and_a_part_of_it_needs_a_new_offer() {
    let mut world = World::stocked();
    demand_offers(&mut world, json!({}));
    world.send(offered(trip("a", 2), 1, |_| {}));
    world.send(rebook("b", "a", json!({}), 5));
    assert_eq!(terms_of(&mut world, "b"), [(0, 1)]);
    assert_eq!(world.send(rebook("c", "b", json!({"units": [1]}), 6)).reason, Some(Reason::OfferKeys));
    world.send(offered(rebook("d", "b", json!({"units": [1]}), 6), 2, |_| {}));
    assert_eq!(units(&world.send(of_room(reseat("m", "d", "room", 9)))), [[9]]);
    assert_eq!(terms_of(&mut world, "d"), [(0, 2)]);

    let (mut op, room) = (rebook("e", "d", json!({}), 7), json!({"ledger": "hotel", "pools": ["room"], "count": 1}));
    let offer = sign(Quote { leg: 2, ..quote(&op, &room, 3) }, SIGNER);
    op["legs"].as_array_mut().unwrap().push(with(room, "offer", offer));
    world.send(op);
    assert_eq!(terms_of(&mut world, "e"), [(0, 2), (2, 3)]);
}

#[test]
fn a_hold_that_keeps_a_leg_is_extended_unless_it_took_a_new_offer() {
    let mut world = World::stocked();
    demand_offers(&mut world, json!({}));
    world.send(offered(trip("a", 2), 1, |_| {}));
    world.send(with(rebook("whole", "a", json!({}), 5), "hold_ms", 3_000));
    assert_eq!(world.send(extend("e1", "whole", 9_000)).effect, Some(Effect::Extended));
    world.send(amend("cancel", "n", "whole"));
    let part = with(rebook("part", "a", json!({"units": [1]}), 5), "hold_ms", 3_000);
    assert_eq!(world.send(offered(part, 1, |quote| quote.hold_ms = Some(3_000))).reason, None);
    assert_eq!(world.send(extend("e2", "part", 9_000)).reason, Some(Reason::OfferKeys));
}

#[test]
fn an_old_offer_does_not_fix_the_time_of_a_hold_that_changes_its_leg_without_one() {
    for change in [json!({"add": ["suite"]}), json!({"units": [1]})] {
        let mut world = World::stocked();
        world.stock("hotel", "suite", "0-9", "hotel+rail");
        demand_offers(&mut world, json!({}));
        world.send(offered(trip("a", 2), 1, |_| {}));
        set_rules(&mut world, &["room"], json!({}));
        assert_eq!(world.send(with(rebook("b", "a", change, 5), "hold_ms", 3_000)).reason, None);
        assert_eq!(world.send(extend("e", "b", 9_000)).effect, Some(Effect::Extended));
        assert_eq!(terms_of(&mut world, "b"), [(0, 1)]);
    }
}

#[test]
fn a_retired_night_neither_bars_nor_waives_the_offer_for_a_shorter_stay() {
    let nights = ["first", "second", "third"];
    for (kept, retired) in [(1, 1), (2, 1), (2, 3)].map(|(kept, retired)| (&nights[..kept], &nights[..retired])) {
        let (mut world, mut stay) = (World::stocked(), trip("a", 1));
        nights.iter().for_each(|night| _ = world.stock("hotel", night, "0-3", "hotel+rail"));
        set_rules(&mut world, &nights, json!({"offer_keys": [secret(SIGNER).identity()]}));
        stay["legs"][0]["pools"] = json!(nights);
        world.send(offered(stay, 1, |_| {}));
        world.send(json!({"op": "retire", "key": "r", "ledger": "hotel", "pools": retired}));
        let cut = |key| rebook(key, "a", json!({"pools": kept}), 5);
        let mut strange = cut("strange");
        strange["legs"][0]["offer"] = sign(quote(&strange, &strange["legs"][0], 2), SIGNER + 1);
        let reasons = [cut("bare"), strange, offered(cut("b"), 2, |_| {})].map(|op| world.send(op).reason);
        assert_eq!(reasons, [Some(Reason::OfferKeys), Some(Reason::OfferKeys), None], "{kept:?}");
    }
}

#[test]
fn the_operators_gateways_restore_an_offers_terms_and_deadline() {
    let mut disaster = Disaster::after(|world| demand_offers(world, json!({"cancel_until_ms": 1})));
    disaster.lose(offered(trip("a", 1), 7, |quote| quote.cancel_until_ms = Some(LATER)));
    let [hotels, railways] = [HOTEL, RAIL].map(|ledger| disaster.gateway(operator(ledger), |_| {}));
    disaster.recover_each(&hotels, &railways);
    assert_eq!(terms_of(&mut disaster.kept, "a"), [(0, 7)]);
    assert_eq!(disaster.kept.main().app.read_booking(ACCOUNT, "a").cancel_until_ms, Some(LATER));
}

#[test]
fn stop_sell_bars_only_new_sales_and_outlasts_a_reopening() {
    let mut world = World::stocked();
    world.send(with(trip("a", 1), "hold_ms", 60_000));
    set_rules(&mut world, &["room"], json!({"stop_sell": true}));
    world.send(json!({"op": "reopen", "key": "o", "ledger": "hotel", "pools": ["room"]}));
    assert_eq!(world.send(trip("b", 1)).reason, Some(Reason::StopSell));
    for op in [amend("confirm", "pay", "a"), rebook("c", "a", json!({}), 5), of_room(reseat("m", "c", "room", 9))] {
        assert_eq!(world.send(op).reason, None);
    }
    set_rules(&mut world, &["room"], json!({}));
    assert_eq!(world.send(trip("d", 1)).reason, None);
}
