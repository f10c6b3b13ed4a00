//! A stay in `hotel` swaps its shuttle for a train, which is in `rail`.

use chimera_ops::Outcome;
use serde_json::{Value, json};

use crate::cluster::*;

const HOTELS: [&str; 4] = ["s0", "s1", "s2", "h"];

/// The booking `stay` has a room and a shuttle. There is one seat.
fn cluster_with_stay() -> Cluster {
    let cluster = Cluster::start_apart();
    for (token, ledger, pool) in [(HOTEL, "hotel", "room"), (HOTEL, "hotel", "shuttle"), (RAIL, "rail", "seat")] {
        let stock =
            json!({"op": "stock", "key": pool, "ledger": ledger, "pool": pool, "units": "0", "partition": ledger});
        cluster.commit(token, &stock);
    }
    let legs = ["room", "shuttle"].map(|pool| json!({"ledger": "hotel", "pools": [pool], "count": 1}));
    cluster.commit(ACCOUNT, &json!({"op": "book", "key": "stay", "legs": legs}));
    cluster
}

fn swap(key: &str, seats: u32) -> Value {
    json!({"op": "book", "key": key, "replaces": {"partition": "hotel", "booking": "stay"},
        "legs": [{"ledger": "hotel", "keep": 0}, {"ledger": "rail", "pools": ["seat"], "count": seats}]})
}

/// Its state, and how many legs it has.
fn stay(cluster: &Cluster, gateway: &str) -> (Value, usize) {
    let read = json!({"op": "read_booking", "partition": "hotel", "booking": "stay", "wait_ms": 1_000});
    let mut answer = Outcome::default();
    // A read of a pending booking uses all of its wait, so that is short. Validators that have just started may take longer.
    eventually("the read is answered", || {
        answer = cluster.post(gateway, ACCOUNT, &read);
        answer.error.as_ref().is_none_or(|error| !error.code.is_transient())
    });
    (or_null(&answer, "/booking/state"), answer.booking.map_or(0, |booking| booking.holds.len()))
}

fn intents(cluster: &Cluster, gateway: &str) -> Vec<Value> {
    let page = cluster.post(gateway, ACCOUNT, &json!({"op": "feed", "partition": "hotel"}));
    page.changes.iter().flatten().filter_map(|change| Some(json!(change.intent.as_ref()?.state))).collect()
}

#[test]
fn a_change_answers_with_both_certificates_and_a_refused_one_leaves_the_trip_as_it_was() {
    let cluster = cluster_with_stay();
    let bad = |change: Value| at(&cluster.send(&change), "/error/field");
    assert_eq!(bad(with(swap("bad", 1), json!({"hold_ms": 1_000}))), "hold_ms");
    assert_eq!(bad(with(swap("bad", 1), json!({"replaces": {"partition": "hotel"}}))), "replaces");
    let elsewhere = json!({"replaces": {"partition": "nowhere", "booking": "stay"}});
    assert_eq!(bad(with(swap("bad", 1), elsewhere)), "replaces.partition");
    let unknown = json!({"replaces": {"partition": "hotel", "booking": "none"}});
    let stray = cluster.send(&with(swap("stray", 1), unknown));
    assert_eq!([at(&stray, "/partition"), at(&stray, "/reason")], ["hotel", "unknown_booking"]);
    let taken = json!({"op": "book", "key": "taken", "legs": [{"ledger": "rail", "pools": ["seat"], "count": 2}]});
    cluster.send(&taken);
    assert_eq!(at(&cluster.send(&swap("taken", 1)), "/error/code"), "key_reused");
    assert_eq!(intents(&cluster, "gateway"), [""; 0]);

    assert_eq!(at(&cluster.send(&swap("many", 2)), "/reason"), "sold_out");
    assert_eq!(at(&cluster.send(&with(swap("dropped", 1), json!({"give_up": true}))), "/reason"), "given_up");
    assert_eq!(stay(&cluster, "gateway"), (json!("booked"), 2));

    let changed = cluster.commit(ACCOUNT, &swap("train", 1));
    assert_eq!([at(&changed, "/holds/0/pool"), at(&changed, "/replaced/holds/0/pool")], ["seat", "shuttle"]);
    assert_eq!(stay(&cluster, "gateway"), (json!("booked"), 1));
    let place = |outcome: &Outcome| Vec::from_iter(outcome.parts().map(|part| (part.height, part.holds.clone())));
    assert_eq!(place(&cluster.commit(ACCOUNT, &swap("train", 1))), place(&changed));
    assert_eq!(intents(&cluster, "gateway").last().unwrap(), "confirmed");
}

#[test]
fn a_client_that_never_waits_gets_the_outcome_of_a_change_by_repeating_it() {
    let cluster = cluster_with_stay();
    cluster.set_round_trip_to_r(100.0);
    let request = with(swap("train", 1), json!({"wait_ms": 0}));
    eventually("it is committed", || at(&cluster.send(&request), "/status") == "committed");
}

/// Has the railway go dark once the change has begun, and before its decision. Returns the request.
fn open_intent(cluster: &mut Cluster) -> Value {
    open_intent_for(cluster, 1)
}

fn open_intent_for(cluster: &mut Cluster, seats: u32) -> Value {
    let request = with(swap("train", seats), json!({"wait_ms": 4_000}));
    HOTELS.iter().for_each(|name| cluster.stop(name));
    eventually("the intent is on its way", || cluster.send(&request).error.is_none());
    cluster.stop("r");
    HOTELS.iter().for_each(|name| cluster.start_validator(name));
    eventually("the intent is open", || intents(cluster, "gateway") == ["open"]);
    assert_eq!(stay(cluster, "gateway").0, "pending");
    request
}

fn await_train(cluster: &Cluster) {
    let read = json!({"op": "read_booking", "partition": "rail", "booking": "train"});
    eventually("the train is booked", || or_null(&cluster.send(&read), "/booking/state") == "booked");
}

fn removal(ledger: &str) -> Value {
    json!({"op": "admit_account", "key": "out", "ledger": ledger, "account": "market", "identities": []})
}

#[test]
fn no_change_begins_while_its_new_partition_is_dark_or_has_removed_the_account() {
    let mut cluster = cluster_with_stay();
    cluster.stop("r");
    assert_eq!(at(&cluster.send(&swap("train", 1)), "/error/code"), "partition_unavailable");
    cluster.start_validator("r");
    cluster.commit(RAIL, &removal("rail"));
    eventually("it is turned away", || at(&cluster.send(&swap("train", 1)), "/error/code") == "unauthorized");
    assert!(cluster.send(&swap("train", 1)).error.unwrap().message.starts_with("some ledger of rail"));
    assert_eq!((intents(&cluster, "gateway").len(), stay(&cluster, "gateway")), (0, (json!("booked"), 2)));
}

#[test]
fn no_change_begins_where_a_removed_account_keeps_its_keys_only_for_an_earlier_one() {
    let cluster = cluster_with_stay();
    for (token, ledger, pool) in [(HOTEL, "hotel", "room"), (RAIL, "rail", "seat")] {
        let stock =
            json!({"op": "stock", "key": "more", "ledger": ledger, "pool": pool, "units": "1-9", "partition": SHARED});
        cluster.commit(token, &stock);
    }
    let into_bundle = |key: &str, kept: &[u8]| {
        let mut legs = Vec::from_iter(kept.iter().map(|leg| json!({"ledger": "hotel", "keep": leg})));
        legs.extend(bundle(key)["legs"].as_array().unwrap().clone());
        with(swap(key, 1), json!({"legs": legs}))
    };
    cluster.commit(ACCOUNT, &into_bundle("first", &[0]));
    cluster.commit(RAIL, &removal("rail"));
    let alone = json!({"op": "read_booking", "partition": "rail", "booking": "none"});
    eventually("the gateway has heard of it", || or_null(&cluster.send(&alone), "/error/code") == "unauthorized");
    assert_eq!(at(&cluster.send(&into_bundle("second", &[])), "/error/code"), "unauthorized");
    assert_eq!(intents(&cluster, "gateway"), ["open", "confirmed"]);
}

#[test]
fn an_account_that_is_removed_during_a_change_finishes_it_and_can_do_nothing_else() {
    let mut cluster = cluster_with_stay();
    open_intent(&mut cluster);
    cluster.commit(HOTEL, &removal("hotel"));
    let cancel = json!({"op": "cancel", "key": "c", "partition": "hotel", "booking": "stay"});
    assert_eq!(at(&cluster.send(&cancel), "/status"), "pending");
    cluster.start_validator("r");
    eventually("its keys are gone", || or_null(&cluster.send(&cancel), "/error/code") == "unauthorized");
    let booked = |token, ledger, pool| {
        let read = json!({"op": "read_pool", "partition": ledger, "ledger": ledger, "pool": pool, "counts": true});
        cluster.post("gateway", token, &read).booked.unwrap().count()
    };
    let [room, shuttle] = ["room", "shuttle"].map(|pool| booked(HOTEL, "hotel", pool));
    assert_eq!((room, shuttle + booked(RAIL, "rail", "seat")), (1, 1));
    assert_eq!(cluster.send(&with(swap("train", 1), json!({"give_up": true}))).error, None);
}

#[test]
fn the_repeat_of_a_change_has_its_decision_once_the_old_partition_has_removed_the_account() {
    let cluster = cluster_with_stay();
    assert_eq!(at(&cluster.send(&swap("many", 2)), "/reason"), "sold_out");
    let first = cluster.commit(ACCOUNT, &swap("train", 1));
    cluster.commit(HOTEL, &removal("hotel"));
    let cancel = json!({"op": "cancel", "key": "c", "partition": "hotel", "booking": "stay"});
    eventually("its keys are gone", || or_null(&cluster.send(&cancel), "/error/code") == "unauthorized");
    let repeat = cluster.commit(ACCOUNT, &swap("train", 1));
    assert_eq!((repeat.holds, repeat.replaced, repeat.passed_over), (first.holds, None, vec!["hotel".into()]));
    assert_eq!(at(&cluster.send(&swap("many", 2)), "/reason"), "sold_out");
}

#[test]
fn a_change_is_not_answered_as_refused_while_its_intent_bars_the_next() {
    let mut cluster = cluster_with_stay();
    let request = open_intent_for(&mut cluster, 2);
    HOTELS.iter().for_each(|name| cluster.stop(name));
    cluster.start_validator("r");
    let read = json!({"op": "read_booking", "partition": "rail", "booking": "train"});
    eventually("the train is refused", || or_null(&cluster.send(&read), "/booking/state") == "refused");
    // The gateway gives the finish up meanwhile.
    let attempts = chimera_ops::ORPHAN_MS / 4_000 + 1;
    (0..attempts).for_each(|_| assert_eq!(at(&cluster.send(&request), "/status"), "pending"));
    HOTELS.iter().for_each(|name| cluster.start_validator(name));
    eventually("it is refused", || or_null(&cluster.send(&request), "/reason") == "sold_out");
    cluster.commit(ACCOUNT, &swap("next", 1));
}

#[test]
fn another_gateway_finishes_a_change_that_was_left_before_or_after_its_decision() {
    for is_decided in [false, true] {
        let mut cluster = cluster_with_stay();
        let mut request = open_intent(&mut cluster);
        if is_decided {
            HOTELS.iter().for_each(|name| cluster.stop(name));
            cluster.start_validator("r");
            await_train(&cluster);
            cluster.stop("gateway");
            HOTELS.iter().for_each(|name| cluster.start_validator(name));
        } else {
            // The others would pass the decision on.
            ["gateway"].iter().chain(&HOTELS).for_each(|name| cluster.stop(name));
            cluster.start_validator("r");
            HOTELS.iter().for_each(|name| cluster.start_validator(name));
        }
        cluster.start_gateway("other", |_| {});
        cluster.await_ready("other");
        eventually("it is finished", || stay(&cluster, "other").0 == "booked");
        assert_eq!(stay(&cluster, "other").1, if is_decided { 1 } else { 2 });
        request["wait_ms"] = Value::Null;
        let repeat = cluster.post("other", ACCOUNT, &request);
        assert_eq!(or_null(&repeat, "/reason"), if is_decided { Value::Null } else { json!("given_up") });
        assert_eq!(intents(&cluster, "other"), ["open", if is_decided { "confirmed" } else { "cancelled" }]);
    }
}

#[test]
fn an_added_night_of_a_shared_pool_is_pulled_in_the_same_rooms() {
    let cluster = Cluster::start();
    cluster.stock("0-9");
    let mut trip = bundle("trip");
    trip["legs"][1] = json!({"ledger": "hotel", "pools": ["room"], "units": [6, 8]});
    cluster.commit(ACCOUNT, &trip);
    cluster.commit(
        HOTEL,
        &json!({"op": "stock", "key": "s", "ledger": "hotel", "pool": "more", "units": "0-9", "partition": "hotel"}),
    );
    cluster.commit(
        HOTEL,
        &json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": ["more"], "rules": {"shared": true}}),
    );
    let longer = json!({"op": "book", "key": "longer", "replaces": {"partition": SHARED, "booking": "trip"},
        "legs": [{"ledger": "hotel", "keep": 1, "add": ["more"], "same_units": true}]});
    assert_eq!(
        at(&cluster.commit(ACCOUNT, &longer), "/holds/1"),
        json!({"leg": 0, "ledger": "hotel", "pool": "more", "units": [6, 8]})
    );
}
