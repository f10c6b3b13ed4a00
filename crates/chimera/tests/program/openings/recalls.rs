//! Bookings of shared rooms that lie in a partition that the account has never used, or that is closed to it.

use super::outcomes::{said, share, stay};
use super::*;

const NIGHTS: [&str; 3] = ["monday", "tuesday", "wednesday"];

pub(super) fn add(net: &Net, pool: &str, units: &str, partition: &str) {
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

#[test]
fn nor_does_a_later_option_beyond_its_cap_after_the_first_has_sought_quota() {
    let net = up_with(APART, "1");
    let (pools, rules) = (["room", "suite"], json!({"shared": true, "max_per_account": 1}));
    let cap =
        json!({"op": "set_rules", "key": "cap", "ledger": "hotel", "pools": pools, "rules": rules, "create": true});
    operate(&net, "hotel", cap);
    add(&net, "room", "0-9", "air+hotel");
    add(&net, "suite", "0-9", "hotel+rail");
    let seats = json!({"op": "stock", "key": "near", "ledger": "rail", "partition": "hotel+rail", "pool": "seats", "units": "100-119"});
    operate(&net, "rail", seats);
    assert_eq!(said(&net, "marketplace", numbered("room", "room", 0)), "committed");
    assert_eq!(said(&net, "marketplace", stay("suite", &["suite"], &["rail"])), "committed");
    for room in 1..6 {
        let mut trip = stay(&format!("trip {room}"), &[], &["rail"]);
        let options = json!([{"pools": ["suite"], "count": 1}, {"pools": ["room"], "units": [room]}]);
        trip["legs"][0] = json!({"ledger": "hotel", "any_of": options});
        assert_eq!(said(&net, "marketplace", trip), "max_per_account");
    }
    assert_eq!(placed(&net, "room")["free"], json!(Vec::from_iter(1..10)));
}

/// The ledger removes the account. Returns once its gateway knows that the partition is closed to it.
pub(super) fn close(net: &Net, ledger: &str, partition: &str) {
    let removal =
        json!({"op": "admit_account", "key": "out", "ledger": ledger, "account": "marketplace", "identities": []});
    operate(net, ledger, removal);
    let manifest = net.manifest();
    let read =
        json!({"op": "read_pool", "partition": partition, "ledger": "hotel", "pool": "seats", "consistency": "local"});
    eventually("the closure", || post_to(&manifest.gateways[0].url, &manifest.token, &read)?.get("error").cloned());
}

#[test]
fn a_pulled_room_that_is_on_its_way_out_of_a_closed_partition_is_waited_for() {
    let (net, partition) = (up_with(LISTED, "2"), "air+hotel+rail");
    close(&net, "rail", partition);
    let (manifest, control) = (net.manifest(), net.control());
    let desk = (&manifest.operator_gateways["hotel"].url, &manifest.operator_tokens["hotel"]);
    let mut served = 0;
    // Without the wait, a refusal races the room's arrival.
    for night in (0..12).map(|night| format!("night {night}")) {
        share(&net, &night, "0", "hotel");
        assert_eq!(said(&net, "marketplace-2", stay(&night, &[&night], &["air", "rail"])), "committed");
        let cancel = json!({"op": "cancel", "key": format!("no {night}"), "partition": partition, "booking": night});
        // The repeat's block settles the cancellation.
        (0..2).for_each(|_| assert_eq!(said(&net, "marketplace-2", cancel.clone()), "committed"));
        control.ask(Request::Pause("a".into())).unwrap();
        let home = json!({"op": "move", "key": format!("home {night}"), "ledger": "hotel", "pools": [night], "count": 1,
            "from": partition, "to": "hotel", "wait_ms": 100});
        post_to(desk.0, desk.1, &home);
        let (began, mut mine) = (std::time::Instant::now(), stay(&night, &[&night], &[]));
        mine["wait_ms"] = json!(500);
        post_to(&manifest.gateways[0].url, &manifest.token, &mine);
        control.ask(Request::Resume("a".into())).unwrap();
        let answer = said(&net, "marketplace", mine);
        // On a busy machine the move may come late, and a booking waits only so long for its own recall.
        assert!(answer == "committed" || began.elapsed().as_secs() >= 3, "{night}: {answer}");
        served += usize::from(answer == "committed");
    }
    assert!(served > 0);
}

#[test]
fn a_pools_first_booking_gets_the_room_that_a_rival_has_pulled_into_a_closed_partition() {
    let net = up_with(LISTED, "2");
    close(&net, "rail", "hotel+rail");
    for night in NIGHTS {
        share(&net, night, "0", "hotel");
        assert_eq!(said(&net, "marketplace-2", stay(night, &[night], &["rail"])), "committed");
        let cancel = json!({"op": "cancel", "key": format!("c {night}"), "partition": "hotel+rail", "booking": night});
        assert_eq!(said(&net, "marketplace-2", cancel), "committed");
        // A pulled unit stays with its account for a second.
        std::thread::sleep(std::time::Duration::from_secs(2));
        assert_eq!(said(&net, "marketplace", stay(night, &[night], &["air"])), "committed");
    }
}

#[test]
fn a_room_is_recalled_from_that_one_of_two_closed_partitions_which_has_it() {
    let net = up_with(LISTED, "2");
    share(&net, "room", "0-2", "hotel+rail");
    add(&net, "room", "3-5", "air+hotel+rail");
    close(&net, "rail", "hotel+rail");
    net.control().ask(Request::Kill("c".into())).unwrap();
    let outcomes = [1, 4, 9].map(|room| said(&net, "marketplace", numbered(&format!("room {room}"), "room", room)));
    assert_eq!(outcomes, ["committed", "committed", "unit_unavailable"]);
}

#[test]
fn stays_with_more_nights_than_one_inquiry_names_all_get_the_rooms_that_a_rival_has_pulled() {
    let net = up_with(LISTED, "2");
    close(&net, "rail", "hotel+rail");
    let nights = Vec::from_iter((0..210).map(|night| format!("night {night}")));
    let nights = Vec::from_iter(nights.iter().map(String::as_str));
    let rules = json!({"shared": true});
    let share =
        json!({"op": "set_rules", "key": "all", "ledger": "hotel", "pools": nights, "rules": rules, "create": true});
    operate(&net, "hotel", share);
    let stock =
        json!({"op": "stock", "key": "rooms", "ledger": "hotel", "partition": "hotel", "pools": nights, "units": "0"});
    operate(&net, "hotel", stock);
    let for_each_stay = |account, request: &(dyn Fn(&[&str]) -> Value + Sync)| {
        std::thread::scope(|scope| {
            for stay in nights.chunks(21) {
                scope.spawn(|| assert_eq!(said(&net, account, request(stay)), "committed"));
            }
        })
    };
    for_each_stay("marketplace-2", &|nights| stay(nights[0], nights, &["rail"]));
    for_each_stay(
        "marketplace-2",
        &|nights| json!({"op": "cancel", "key": format!("c {}", nights[0]), "partition": "hotel+rail", "booking": nights[0]}),
    );
    std::thread::sleep(std::time::Duration::from_secs(2));
    for_each_stay("marketplace", &|nights| stay(nights[0], nights, &[]));
}
