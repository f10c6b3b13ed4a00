//! A hotel sends its count of rooms while they sell.

use serde_json::{Value, json};

use crate::cluster::*;

fn count(units: u32, version: u32) -> Value {
    json!({"op": "set_capacity", "key": format!("count-{version}"), "ledger": "hotel", "pools": ["room"],
        "units": units, "version": version})
}

fn cluster_with_rooms(units: &str) -> Cluster {
    let cluster = Cluster::start();
    cluster.stock(units);
    let rules = json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": ["room"], "rules": {"shared": true}});
    cluster.commit(HOTEL, &rules);
    cluster
}

#[test]
fn a_cancelled_room_is_not_sold_again_beyond_the_count_and_reads_show_the_debt() {
    let cluster = cluster_with_rooms("0-9");
    ["a", "b", "c"].iter().for_each(|key| _ = cluster.commit(ACCOUNT, &bundle(key)));
    cluster.commit(HOTEL, &count(2, 7));
    assert_eq!(at(&cluster.post("gateway", HOTEL, &count(9, 6)), "/reason"), "stale_version");
    assert_eq!(at(&cluster.send(&room_alone("full")), "/reason"), "sold_out");
    let shown = json!({"units": 2, "version": 7, "owed": 1});
    eventually("the debt shows", || at(&cluster.send(&read_rooms(SHARED)), "/capacity") == shown);
    let search = json!({"op": "search", "partition": "hotel", "ledger": "hotel", "prefix": "room"});
    let page = cluster.send(&search);
    assert_eq!((at(&page, "/pools/0/capacity"), or_null(&page, "/pools/0/rules")), (shown, Value::Null));

    let cancel = |key: &str| json!({"op": "cancel", "key": format!("undo-{key}"), "partition": SHARED, "booking": key});
    cluster.commit(ACCOUNT, &cancel("a"));
    assert_eq!(at(&cluster.send(&bundle("owed")), "/reason"), "sold_out");
    cluster.commit(ACCOUNT, &cancel("b"));
    cluster.commit(ACCOUNT, &room_alone("last"));
}

#[test]
fn no_booking_is_refused_while_a_lower_count_fetches_the_free_rooms() {
    let cluster = cluster_with_rooms("0-199");
    for round in 0..20 {
        let place = json!({"op": "move", "key": format!("m{round}"), "ledger": "hotel", "pools": ["room"], "count": 200,
            "from": "hotel", "to": SHARED});
        cluster.post("gateway", HOTEL, &place);
        std::thread::scope(|scope| {
            for op in [bundle, room_alone] {
                let cluster = &cluster;
                scope.spawn(move || (0..3).for_each(|at| _ = cluster.commit(ACCOUNT, &op(&format!("{round}-{at}")))));
            }
            cluster.commit(HOTEL, &count(199 - round, round));
        });
    }
}
