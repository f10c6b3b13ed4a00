//! A read without a partition accounts for each one, and is charged for each.

use serde_json::{Value, json};

use crate::admissions::{admit, settled, start_agency_of_tours};
use crate::cluster::*;

/// The account has booked a trip, whose token this gives, and a room alone.
fn with_bookings() -> (Cluster, Value) {
    let cluster = Cluster::start();
    cluster.stock("0-9");
    let stock =
        json!({"op": "stock", "key": "own", "ledger": "hotel", "pool": "room", "units": "10", "partition": "hotel"});
    cluster.commit(HOTEL, &stock);
    cluster.commit(ACCOUNT, &room_alone("room"));
    let token = at(&cluster.commit(ACCOUNT, &bundle("trip")), "/token");
    (cluster, token)
}

fn find(key: &str) -> Value {
    json!({"op": "read_booking", "booking": key})
}

fn assert_only_rail_is_hidden(cluster: &Cluster, token: &Value, code: &str) {
    let (ask, feed) = (|op| cluster.post("agency", ACCOUNT, &op), json!({"op": "feed"}));
    eventually("the room is found", || or_null(&ask(find("room")), "/booking/state") == "booked");
    for op in
        [find("trip"), with(find("room"), json!({"after": [token]})), with(feed.clone(), json!({"after": [token]}))]
    {
        eventually(&format!("{op} is {code}"), || at(&ask(op.clone()), "/error/code") == code);
    }
    let page = ask(feed);
    assert_eq!((at(&page, "/changes/0/booking"), at(&page, "/passed_over")), (json!("room"), json!(["rail", SHARED])));
}

#[test]
fn a_gateway_denies_no_booking_in_a_partition_that_it_does_not_run() {
    let (mut cluster, token) = with_bookings();
    cluster.start_gateway("agency", |config| config.node.partitions = Some(vec!["hotel".into()]));
    assert_only_rail_is_hidden(&cluster, &token, "partition_unavailable");

    cluster.start_gateway("narrow", |config| config.node.partitions = Some(vec![SHARED.into()]));
    assert_eq!(
        settled(&cluster, "narrow", ACCOUNT, &json!({"op": "feed", "cursor": "now", "follow": true, "wait_ms": 300})),
        "ok"
    );
}

#[test]
fn nor_in_one_that_has_removed_its_account() {
    let (mut cluster, token) = with_bookings();
    admit(&cluster, (RAIL, "rail"), "out", "market", &[]);
    cluster.start_gateway("agency", |config| config.operator_keys.clear());
    assert_only_rail_is_hidden(&cluster, &token, "unauthorized");
}

#[test]
fn nor_does_one_whose_disk_has_no_trace_of_that_admission() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    [(HOTEL, "hotel"), (RAIL, "rail")].into_iter().for_each(|by| admit(&cluster, by, "in", "tours", &["tours"]));
    start_agency_of_tours(&mut cluster, false);
    assert_eq!(settled(&cluster, "agency", ACCOUNT, &bundle("trip")), "committed");
    cluster.stop("agency");
    admit(&cluster, (RAIL, "rail"), "out", "tours", &[]);
    std::fs::remove_dir_all(cluster.gateway_config("agency").node.data_dir).unwrap();
    start_agency_of_tours(&mut cluster, false);
    assert_eq!(settled(&cluster, "agency", ACCOUNT, &find("trip")), "unauthorized");
}

#[test]
fn a_feed_starts_at_now_while_a_ledger_is_dark_and_its_follower_is_told_of_that_ledger() {
    let (mut cluster, _) = with_bookings();
    cluster.stop("r");
    let start = cluster.send(&json!({"op": "feed", "cursor": "now", "wait_ms": 1_000}));
    let feed = json!({"op": "feed", "cursor": at(&start, "/next"), "follow": true, "wait_ms": 500});
    eventually("rail is passed over", || {
        let page = cluster.send(&feed);
        assert!(page.changes.iter().all(Vec::is_empty), "{page:?}");
        page.passed_over.first().is_some_and(|name| name == "rail")
    });
}

#[test]
fn so_it_does_at_a_gateway_that_has_restarted_since() {
    let (mut cluster, token) = with_bookings();
    assert_eq!(settled(&cluster, "gateway", ACCOUNT, &json!({"op": "feed", "after": [token]})), "ok");
    cluster.stop("r");
    cluster.stop("gateway");
    cluster.start_gateway("gateway", |_| {});
    let mut start = Value::Null;
    eventually("the feed starts", || {
        start = json!(cluster.send(&json!({"op": "feed", "cursor": "now", "wait_ms": 1_000})));
        start["status"] == "ok"
    });
    assert!(start["passed_over"].as_array().unwrap().contains(&json!(SHARED)), "{start}");

    cluster.start_validator("r");
    let token = at(&cluster.commit(ACCOUNT, &bundle("later")), "/token");
    eventually("it has the later booking", || {
        let page = cluster.send(&json!({"op": "feed", "cursor": start["next"], "after": [token]}));
        page.changes.is_some_and(|changes| changes.last().is_some_and(|last| last.booking == "later"))
    });
}

#[test]
fn waiting_lookups_are_charged_for_each_partition() {
    let (cluster, token) = with_bookings();
    let ahead = format!("{}-1000000", token.as_str().unwrap().rsplit_once('-').unwrap().0);
    let waiting = json!({"consistency": "local", "after": [ahead], "wait_ms": 3_000});
    // These pages leave room for about 650 parts.
    let pages = format!("{}\n", with(json!({"op": "feed", "limit": 1_021}), waiting.clone())).repeat(97);
    let lookups = format!("{}\n", with(find("trip"), waiting)).repeat(400);
    let answers = cluster.call("gateway", ACCOUNT, "/v1/stream", Some(&(pages + &lookups))).into_body();
    assert!(answers.matches("overloaded").count() >= 200, "{answers}");
}

#[test]
fn a_dark_ledger_that_uses_up_a_pages_time_ends_no_other_partitions_feed() {
    let (mut cluster, _) = with_bookings();
    cluster.commit(ACCOUNT, &json!({"op": "cancel", "key": "undo", "partition": "hotel", "booking": "room"}));
    cluster.stop("r");
    let feed = json!({"op": "feed", "assurance": "overlap", "limit": 5, "wait_ms": 1_000});
    eventually("the hotel answers", || {
        let page = cluster.send(&feed);
        let shown = page.changes.iter().flatten().filter(|change| change.booking == "room").count();
        assert!(shown != 1 || page.more == Some(true), "{page:?}");
        shown > 0
    });
}

#[test]
fn a_gateway_that_visits_only_some_partitions_misses_no_booking_of_another_gateway_nor_any_from_before_its_start() {
    let (mut cluster, _) = with_bookings();
    cluster.start_gateway("agency", |_| {});
    cluster.await_ready("agency");
    let mut cursor = at(&cluster.post("agency", ACCOUNT, &json!({"op": "feed", "cursor": "now"})), "/next");
    for key in (0..8).map(|number| format!("trip{number}")) {
        assert_eq!(at(&cluster.post("agency", ACCOUNT, &find(&key)), "/booking/state"), "unknown");
        cluster.commit(ACCOUNT, &bundle(&key));
        assert_eq!(at(&cluster.post("agency", ACCOUNT, &find(&key)), "/booking/state"), "booked");
        let page = cluster.post("agency", ACCOUNT, &json!({"op": "feed", "cursor": cursor}));
        assert_eq!(Vec::from_iter(page.changes.iter().flatten().map(|change| &change.booking)), [&key]);
        // A page that visits nothing ends where a visit would.
        cursor = at(&page, "/next");
        let again = cluster.send(&json!({"op": "feed", "cursor": cursor}));
        assert_eq!((at(&again, "/changes"), at(&again, "/next")), (json!([]), cursor.clone()));
    }
    cluster.stop("agency");
    cluster.start_gateway("agency", |_| {});
    cluster.await_ready("agency");
    for key in ["room", "trip", "trip7"] {
        assert_eq!(at(&cluster.post("agency", ACCOUNT, &find(key)), "/booking/state"), "booked");
    }
}
