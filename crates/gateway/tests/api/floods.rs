//! More than a partition can serve.

use chimera_gateway::status::Status;
use serde_json::json;

use crate::cluster::*;

#[test]
fn searches_beyond_what_a_partition_can_serve_are_turned_away_while_bookings_go_on() {
    let cluster = Cluster::start();
    cluster.stock("0-65535");
    for page in 0..64 {
        let pools = Vec::from_iter((0..1_024).map(|pool| format!("City {page}/Hotel {pool}/Double")));
        let stock = json!({"op": "stock", "key": page.to_string(), "ledger": "hotel", "pools": pools, "units": "0"});
        cluster.commit(HOTEL, &with(stock, json!({"partition": SHARED})));
    }
    // Each looks at every name, and admission has room for all.
    let search = json!({"op": "search", "partition": SHARED, "ledger": "hotel", "prefix": "", "containing": "Suite"});
    let searches = format!("{}\n", with(search, json!({"limit": 1, "wait_ms": 60_000}))).repeat(40_000);
    std::thread::scope(|scope| {
        let flood = scope.spawn(|| cluster.call("gateway", ACCOUNT, "/v1/stream", Some(&searches)).into_body());
        for number in (0..).take_while(|_| !flood.is_finished()) {
            cluster.commit(ACCOUNT, &bundle(&number.to_string()));
        }
        let answers = flood.join().unwrap();
        assert!(answers.contains("overloaded") && answers.contains("\"ok\"") && answers.lines().count() == 40_000);
    });
}

#[test]
fn writes_are_turned_away_while_a_backlog_has_waited_long() {
    let mut cluster = Cluster::start();
    cluster.stock("0-999");
    let burst = |cluster: &Cluster, name: &str, wait_ms: u64| {
        let book = |number| format!("{}\n", with(bundle(&format!("{name}-{number}")), json!({"wait_ms": wait_ms})));
        cluster.call("gateway", ACCOUNT, "/v1/stream", Some(&String::from_iter((0..300).map(book)))).into_body()
    };
    let stopped = ["s0", "s1"];
    stopped.iter().for_each(|name| cluster.stop(name));
    assert_eq!(burst(&cluster, "early", 4_500).matches("pending").count(), 300);
    assert_eq!(at(&cluster.send(&with(bundle("late"), json!({"wait_ms": 100}))), "/error/code"), "overloaded");

    stopped.iter().for_each(|name| cluster.start_validator(name));
    let in_flight = || cluster.get::<Status>("gateway", "/v1/status").partitions[2].in_flight;
    eventually("the backlog is gone", || in_flight() == 0);
    eventually("a burst is admitted", || burst(&cluster, "early", 10_000).matches("committed").count() == 300);
    assert_eq!(at(&cluster.send(&read_rooms(SHARED)), "/booked"), json!(Vec::from_iter(0..300)));
}

#[test]
fn so_are_an_operators() {
    let mut cluster = Cluster::start();
    let stock = |number: u32, wait_ms: u64| {
        json!({"op": "stock", "key": format!("k{number}"), "ledger": "hotel", "pool": format!("p{number}"), "units": "0-9",
            "partition": "hotel", "wait_ms": wait_ms})
    };
    ["s0", "s1"].iter().for_each(|name| cluster.stop(name));
    let burst = String::from_iter((1..=1_000).map(|number| format!("{}\n", stock(number, 4_500))));
    assert!(cluster.call("gateway", HOTEL, "/v1/stream", Some(&burst)).body().contains("pending"));
    let late = cluster.post("gateway", HOTEL, &stock(0, 100));
    assert_ne!(at(&late, "/status"), "pending", "an operator's write joins the backlog");
    assert_eq!(at(&late, "/error/code"), "overloaded");
}

#[test]
fn bookings_that_wait_for_another_partition_crowd_out_no_others() {
    let mut cluster = Cluster::start();
    let nights = Vec::from_iter((0..7).map(|night| format!("suite/{night}")));
    let stock =
        json!({"op": "stock", "key": "away", "ledger": "hotel", "pools": nights, "units": "0", "partition": SHARED});
    cluster.commit(HOTEL, &stock);
    cluster.commit(HOTEL, &with(stock, json!({"key": "home", "pools": ["room"], "partition": "hotel"})));
    let rules = json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": nights, "rules": {"shared": true}});
    cluster.commit(HOTEL, &rules);
    cluster.start_gateway("narrow", |config| config.node.partitions = Some(vec!["hotel".into()]));
    cluster.await_ready("narrow");
    // They are more than a gate holds, and go on for seconds after they are answered.
    let legs = json!([{"ledger": "hotel", "any_of": vec![json!({"pools": nights, "count": 1}); 32]}]);
    let book = |key: u32| format!("{}\n", json!({"op": "book", "key": key.to_string(), "legs": legs, "wait_ms": 0}));
    let answers = cluster.call("narrow", ACCOUNT, "/v1/stream", Some(&String::from_iter((0..3_000).map(book))));
    assert!(answers.body().contains("pending"));
    assert_eq!(at(&cluster.post("narrow", ACCOUNT, &room_alone("other")), "/status"), "committed");
}

#[test]
fn a_full_gateway_takes_payments_and_never_tells_a_pending_key_that_it_had_no_effect() {
    let mut cluster = Cluster::start();
    cluster.stock("0-999");
    cluster.commit(ACCOUNT, &with(bundle("held"), json!({"hold_ms": 600_000})));
    ["s0", "s1"].iter().for_each(|name| cluster.stop(name));
    let burst = |wait_ms: u64| {
        let book = |number: u32| format!("{}\n", with(bundle(&number.to_string()), json!({"wait_ms": wait_ms})));
        cluster.call("gateway", ACCOUNT, "/v1/stream", Some(&String::from_iter((0..300).map(book)))).into_body()
    };
    for wait_ms in [0, 0, 4_500, 0] {
        assert_eq!(burst(wait_ms).matches("pending").count(), 300);
    }
    assert_eq!(cluster.get::<Status>("gateway", "/v1/status").partitions[2].in_flight, 300, "repeats were sent on");
    assert_eq!(at(&cluster.send(&bundle("late")), "/error/code"), "overloaded");
    let payment = json!({"op": "confirm", "key": "paid", "partition": SHARED, "booking": "held", "wait_ms": 0});
    assert_eq!(at(&cluster.send(&payment), "/status"), "pending");
}

#[test]
fn nor_does_it_tell_one_whose_write_an_outage_has_ended() {
    let mut cluster = Cluster::start();
    cluster.stock("0-999");
    let burst = |cluster: &Cluster, name: &str, wait_ms: u64| {
        let book = |number| format!("{}\n", with(bundle(&format!("{name}-{number}")), json!({"wait_ms": wait_ms})));
        cluster.call("gateway", ACCOUNT, "/v1/stream", Some(&String::from_iter((0..300).map(book)))).into_body()
    };
    let in_flight = |cluster: &Cluster| cluster.get::<Status>("gateway", "/v1/status").partitions[2].in_flight;
    cluster.stop("r");
    assert_eq!(burst(&cluster, "early", 0).matches("pending").count(), 300);
    eventually("the solo partition has ended them", || in_flight(&cluster) == 0);
    cluster.start_validator("r");
    eventually("bundles resume", || at(&cluster.send(&bundle("between")), "/status") == "committed");

    ["s0", "s1"].iter().for_each(|name| cluster.stop(name));
    assert_eq!(burst(&cluster, "other", 4_500).matches("pending").count(), 300);
    assert_eq!(at(&cluster.send(&bundle("late")), "/error/code"), "overloaded");
    let answers = burst(&cluster, "early", 60_000);
    assert_eq!([answers.matches("pending").count(), answers.matches("busy").count()], [300; 2], "{answers}");
}
