//! Reads that cost far more than their size suggests.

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
