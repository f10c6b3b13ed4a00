//! What a gateway says once a partition accepts none of its keys, and so tells it nothing more.

use std::iter::repeat_with;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::{Duration, Instant};

use chimera_ops::Status;
use serde_json::{Value, json};

use crate::admissions::{admit, settled};
use crate::cluster::*;

/// The account has booked a trip, and has a gateway with no other key.
fn with_agency() -> Cluster {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    cluster.start_gateway("agency", |config| config.operator_keys.clear());
    cluster.await_ready("agency");
    assert_eq!(settled(&cluster, "agency", ACCOUNT, &bundle("trip")), "committed");
    cluster
}

fn await_error(cluster: &Cluster, token: &str, op: &Value, code: &str) {
    let op = with(op.clone(), json!({"wait_ms": 2_000}));
    eventually(&format!("{op} is {code}"), || or_null(&cluster.post("agency", token, &op), "/error/code") == code);
}

fn local(op: Value) -> Value {
    with(op, json!({"consistency": "local"}))
}

fn assert_shut_out(cluster: &Cluster) {
    let booking = json!({"op": "read_booking", "partition": SHARED, "booking": "trip"});
    let feed = json!({"op": "feed", "partition": SHARED, "cursor": "now", "follow": true});
    for op in [local(booking.clone()), booking, local(feed.clone()), feed, bundle("later")] {
        await_error(cluster, ACCOUNT, &op, "unauthorized");
    }
    await_error(cluster, ACCOUNT, &local(read_rooms(SHARED)), "partition_unavailable");
}

#[test]
fn a_removed_account_is_shown_nothing_stale_and_is_told_so_after_a_restart_too() {
    let mut cluster = with_agency();
    admit(&cluster, (RAIL, "rail"), "out", "market", &[]);
    assert_shut_out(&cluster);
    let search = json!({"op": "search", "partition": "hotel", "ledger": "hotel", "pools": ["room"]});
    assert_eq!(cluster.post("agency", ACCOUNT, &search).pools.unwrap()[0].elsewhere, [].into());
    cluster.stop("agency");
    cluster.start_gateway("agency", |config| config.operator_keys.clear());
    assert_shut_out(&cluster);

    admit(&cluster, (RAIL, "rail"), "in", "market", &["market"]);
    let read = local(json!({"op": "read_booking", "partition": SHARED, "booking": "trip"}));
    assert_eq!(settled(&cluster, "agency", ACCOUNT, &bundle("later")), "committed");
    assert_eq!(settled(&cluster, "agency", ACCOUNT, &read), "ok");
}

#[test]
fn so_is_one_whose_gateway_has_missed_its_removal() {
    let cluster = with_agency();
    cluster.cut_off(&["agency"]);
    await_error(&cluster, ACCOUNT, &read_rooms(SHARED), "partition_unavailable");
    admit(&cluster, (RAIL, "rail"), "out", "market", &[]);
    cluster.cut_off(&[]);
    assert_shut_out(&cluster);
}

#[test]
fn a_removed_accounts_booking_that_needs_a_pull_is_unauthorized() {
    let cluster = with_agency();
    let suite = json!({"ledger": "hotel", "pools": ["suite"]});
    cluster.commit(HOTEL, &with(json!({"op": "stock", "key": "s", "units": "0", "partition": "hotel"}), suite.clone()));
    cluster.commit(HOTEL, &with(json!({"op": "set_rules", "key": "r", "rules": {"shared": true}}), suite.clone()));
    admit(&cluster, (RAIL, "rail"), "out", "market", &[]);
    let legs = json!([with(suite, json!({"count": 1})), {"ledger": "rail", "pools": ["seat"], "count": 1}]);
    await_error(&cluster, ACCOUNT, &json!({"op": "book", "key": "pulled", "legs": legs}), "unauthorized");
}

#[test]
fn a_check_just_after_a_readmission_counts_the_units_and_the_bookings_there() {
    let cluster = with_agency();
    let suite = json!({"ledger": "hotel", "pools": ["suite"]});
    cluster.commit(HOTEL, &with(json!({"op": "stock", "key": "s", "units": "0", "partition": SHARED}), suite.clone()));
    cluster.commit(HOTEL, &with(json!({"op": "set_rules", "key": "r", "rules": {"shared": true}}), suite.clone()));
    let room = json!({"ledger": "hotel", "pools": ["room"]});
    cluster.commit(HOTEL, &with(json!({"op": "stock", "key": "t", "units": "10", "partition": "hotel"}), room.clone()));
    cluster.commit(HOTEL, &with(json!({"op": "set_rules", "key": "c", "rules": {"max_per_account": 1}}), room.clone()));
    let reason = |option: &Value| {
        let check = json!({"op": "check", "options": [with(option.clone(), json!({"count": 1}))]});
        let outcome = cluster.post("agency", ACCOUNT, &check);
        if outcome.error.is_some() { "busy".into() } else { or_null(&outcome, "/options/0/reason") }
    };
    for (turn, (option, right)) in [(&suite, Value::Null), (&room, "max_per_account".into())].into_iter().enumerate() {
        admit(&cluster, (RAIL, "rail"), &format!("out {turn}"), "market", &[]);
        assert_shut_out(&cluster);
        eventually("the partition is closed", || reason(&suite) == "sold_out");
        admit(&cluster, (RAIL, "rail"), &format!("in {turn}"), "market", &["market"]);
        let first = reason(option);
        assert!(first == right || first == "busy", "{first}");
        eventually("it is sure", || reason(option) == right);
    }
}

#[test]
fn a_gateway_whose_operators_key_is_dropped_shows_no_stale_booking() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    cluster.commit(ACCOUNT, &bundle("trip"));
    let rotate = |cluster: &Cluster, names: &[&str]| {
        let identities = Vec::from_iter(names.iter().map(|name| secret(name).identity()));
        let op = json!({"op": "rotate_operator", "key": names.concat(), "ledger": "hotel", "identities": identities});
        cluster.commit(HOTEL, &op);
    };
    rotate(&cluster, &["hotel", "desk"]);
    let key = cluster.key("desk");
    cluster.start_gateway("agency", |config| {
        (config.account_key, config.traveler_key, config.api.account) = (None, None, None);
        config.operator_keys = [("hotel".into(), key)].into();
    });
    let read =
        json!({"op": "read_booking", "partition": SHARED, "ledger": "hotel", "account": "market", "booking": "trip"});
    assert_eq!(settled(&cluster, "agency", HOTEL, &read), "ok");
    rotate(&cluster, &["hotel"]);
    eventually("it stops answering", || cluster.post("agency", HOTEL, &local(read.clone())).error.is_some());
}

#[test]
fn a_gateway_that_would_not_hear_of_the_merge_calls_no_partition_solo() {
    let mut cluster = with_agency();
    cluster.stop("r");
    let gauge = |cluster: &Cluster, value: u8| {
        let line = format!("chimera_status_solo{{partition=\"{SHARED}\"}} {value}");
        eventually(&line, || cluster.call("agency", "", "/metrics", None).body().contains(&line));
    };
    await_error(&cluster, ACCOUNT, &bundle("doomed"), "partition_unavailable");
    gauge(&cluster, 1);
    admit(&cluster, (HOTEL, "hotel"), "out", "market", &[]);
    gauge(&cluster, 0);
}

#[test]
fn a_booking_that_its_accounts_removal_overtakes_says_why_it_is_pending_early() {
    let (cluster, keys) = (with_agency(), AtomicU32::new(0));
    let key = || keys.fetch_add(1, Relaxed).to_string();
    let book = || {
        let began = Instant::now();
        let outcome = cluster.post("agency", ACCOUNT, &with(room_alone(&key()), json!({"wait_ms": 3_000})));
        (outcome.status == Status::Pending && began.elapsed().as_millis() < 2_900).then_some(outcome)
    };
    eventually("a removal overtakes a booking", || {
        admit(&cluster, (HOTEL, "hotel"), &key(), "market", &["market"]);
        assert_eq!(settled(&cluster, "agency", ACCOUNT, &room_alone(&key())), "refused");
        let is_removed = AtomicBool::new(false);
        let early = std::thread::scope(|scope| {
            // Clients that book as soon as they are answered all send at one moment of the chain's beat.
            let go_on = |pause_ms| {
                let answers = repeat_with(book).inspect(|_| std::thread::sleep(Duration::from_millis(pause_ms)));
                Vec::from_iter(answers.take_while(|got| got.is_some() || !is_removed.load(Relaxed)).flatten())
            };
            let clients = Vec::from_iter((0..16).map(|pause_ms| scope.spawn(move || go_on(pause_ms))));
            std::thread::sleep(Duration::from_millis(50));
            admit(&cluster, (HOTEL, "hotel"), &key(), "market", &[]);
            is_removed.store(true, Relaxed);
            Vec::from_iter(clients.into_iter().flat_map(|client| client.join().unwrap()))
        });
        assert!(early.iter().all(|outcome| outcome.reason.is_some()), "{early:?}");
        !early.is_empty()
    });
}
