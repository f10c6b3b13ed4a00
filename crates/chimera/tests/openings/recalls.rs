//! Bookings of shared rooms that lie in `air+hotel`, which the account has never used.

use super::outcomes::{said, share, stay};
use super::*;

const NIGHTS: [&str; 3] = ["monday", "tuesday", "wednesday"];

fn add(net: &Net, pool: &str, units: &str, partition: &str) {
    let key = format!("{pool} {partition} {}", units.len());
    operate(
        net,
        "hotel",
        json!({"op": "stock", "key": key, "ledger": "hotel", "partition": partition, "pool": pool, "units": units}),
    );
}

fn one_room(key: &str) -> Value {
    json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "pools": NIGHTS, "count": 1, "same_units": true}]})
}

fn numbered(key: &str, pool: &str, room: u16) -> Value {
    json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "pools": [pool], "units": [room]}]})
}

fn placed(net: &Net, pool: &str) -> Value {
    let read =
        json!({"op": "read_pool", "partition": "air+hotel", "ledger": "hotel", "pool": pool, "consistency": "local"});
    operate(net, "hotel", read)
}

#[test]
fn a_booking_gets_its_outcome_however_scattered_the_rooms_are() {
    let net = up_with(APART, "1");
    for (first, night) in (0..).zip(NIGHTS) {
        let every_third = Vec::from_iter((first..900).step_by(3).map(|room: u16| room.to_string()));
        share(&net, night, &every_third.join(","), "air+hotel");
    }
    assert_eq!(said(&net, "marketplace", one_room("none")), "sold_out");
    assert_eq!(said(&net, "marketplace", numbered("taken", "monday", 1)), "unit_unavailable");
    for (night, partition) in NIGHTS.into_iter().zip(["hotel", "air+hotel", "air+hotel"]) {
        add(&net, night, "2000", partition);
    }
    assert_eq!(said(&net, "marketplace", one_room("last")), "committed");
    assert_eq!(placed(&net, "monday")["free"].as_array().unwrap().len(), 300);
}

#[test]
fn a_stay_gets_the_free_room_while_others_are_in_doubt() {
    let net = up_with(APART, "2");
    for (night, rooms) in NIGHTS.into_iter().zip(["30-39", "0-19,50", "0-19,50"]) {
        share(&net, night, rooms, "air+hotel");
    }
    add(&net, "monday", "50", "hotel");
    // An overdue hold is in doubt for 10 s, so some room is for as long as the stay is tried.
    for turn in (0..14).rev() {
        let mut hold = stay(&format!("theirs {turn}"), &NIGHTS[1..], &["air"]);
        hold["hold_ms"] = (3_000 + 8_000 * turn).into();
        assert_eq!(said(&net, "marketplace-2", hold), "committed");
    }
    net.control().ask(Request::Kill("a".into())).unwrap();
    eventually("the doubt", || placed(&net, "tuesday")["pending"].get(0).cloned());

    let mut trip = one_room("mine");
    trip["legs"].as_array_mut().unwrap().push(json!({"ledger": "rail", "pools": ["seats"], "count": 1}));
    assert_eq!(said(&net, "marketplace", trip), "committed");
}

/// The account has one room, and `limit` allows no more.
fn recalls_nothing_beyond(limit: Value, reason: &str) {
    let net = up_with(APART, "1");
    share(&net, "room", "0-9", "air+hotel");
    let trip = |room| {
        let mut trip = numbered(&format!("trip {room}"), "room", room);
        trip["legs"].as_array_mut().unwrap().push(json!({"ledger": "rail", "pools": ["seats"], "count": 1}));
        trip
    };
    operate(&net, "hotel", limit);
    assert_eq!(said(&net, "marketplace", trip(0)), "committed");
    for room in 1..4 {
        assert_eq!(said(&net, "marketplace", trip(room)), reason);
    }
    assert_eq!(placed(&net, "room")["free"], json!(Vec::from_iter(1..10)));
}

#[test]
fn a_booking_beyond_a_cap_recalls_nothing() {
    let rules = json!({"shared": true, "max_per_account": 1});
    let cap = json!({"op": "set_rules", "key": "cap", "ledger": "hotel", "pools": ["room"], "rules": rules});
    recalls_nothing_beyond(cap, "max_per_account");
}

#[test]
fn nor_does_one_beyond_the_accounts_limit() {
    let limit =
        json!({"op": "limit_account", "key": "cap", "ledger": "hotel", "account": "marketplace", "max_units": 1});
    recalls_nothing_beyond(limit, "account_limit");
}
