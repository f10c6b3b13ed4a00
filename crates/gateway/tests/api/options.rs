//! A leg gets its first option that is available, wherever that one's units lie.

use serde_json::{Value, json};

use crate::cluster::*;
use crate::pulls::with_rooms_at_home;

fn stock(cluster: &Cluster, pool: &str, partition: &str) {
    let op =
        json!({"op": "stock", "key": pool, "ledger": "hotel", "pool": pool, "units": "0-999", "partition": partition});
    cluster.commit(HOTEL, &op);
}

fn trip(key: &str, pools: &[&str]) -> Value {
    let mut trip = with(bundle(key), json!({"wait_ms": PATIENCE.as_millis() as u64}));
    let options = Vec::from_iter(pools.iter().map(|pool| json!({"pools": [pool], "count": 1})));
    trip["legs"][1] = json!({"ledger": "hotel", "any_of": options});
    trip
}

/// Whether a try has had the right result. One that a busy machine has held up for seconds may take a later option.
fn is_right_unless_slow(is_right: impl FnOnce() -> bool) -> bool {
    let began = std::time::Instant::now();
    let is_right = is_right();
    assert!(is_right || began.elapsed().as_secs() >= 3, "a later option was taken");
    is_right
}

#[test]
fn bookings_that_count_on_one_unit_all_get_their_first_option() {
    let cluster = with_rooms_at_home("0-999", json!({"shared": true}));
    stock(&cluster, "near", SHARED);
    let mut turns = 0..;
    let all_get_rooms = || {
        let turn = turns.next().unwrap();
        let one = json!({"op": "move", "key": format!("m{turn}"), "ledger": "hotel", "pools": ["room"], "count": 1,
            "from": "hotel", "to": SHARED});
        cluster.commit(HOTEL, &one);
        let lines =
            String::from_iter((0..8).map(|nth| format!("{}\n", trip(&format!("{turn}/{nth}"), &["room", "near"]))));
        is_right_unless_slow(|| {
            let answers = cluster.call("gateway", ACCOUNT, "/v1/stream", Some(&lines)).into_body();
            let got = answers.lines().map(|line| at(&serde_json::from_str(line).unwrap(), "/holds/1/pool"));
            Vec::from_iter(got) == ["room"; 8]
        })
    };
    eventually("seven rooms are pulled", all_get_rooms);
}

#[test]
fn an_option_after_one_that_has_reached_its_cap_is_pulled_too() {
    let cluster = with_rooms_at_home("0-999", json!({"shared": true}));
    ["capped", "near"].into_iter().for_each(|pool| stock(&cluster, pool, SHARED));
    let cap =
        json!({"op": "set_rules", "key": "c", "ledger": "hotel", "pools": ["capped"], "rules": {"max_per_account": 1}});
    cluster.commit(HOTEL, &cap);
    cluster.commit(ACCOUNT, &trip("all of the cap", &["capped"]));
    let mut keys = (0..).map(|number| format!("k{number}"));
    let mut got =
        || at(&cluster.commit(ACCOUNT, &trip(&keys.next().unwrap(), &["capped", "room", "near"])), "/holds/1/pool");
    eventually("a room comes from the base chain", || is_right_unless_slow(|| got() == "room"));
}
