//! A side that has long been solo is told no closures or rules, and reads must show them all the same.

use chimera_ops::Outcome;
use serde_json::{Value, json};

use crate::cluster::*;

/// Each of these closures replaces a megabyte of policies, and a quarter of the quota is 128 MiB.
fn make_the_outage_long(cluster: &Cluster) {
    let pools = Vec::from_iter((0..1_024).map(|number| format!("filler/{number}")));
    let on_all = |op: &str, key: &str, units: Value| json!({"op": op, "key": key, "ledger": "hotel", "pools": pools, "units": units});
    cluster.commit(HOTEL, &with(on_all("stock", "fill", json!("0-0")), json!({"partition": SHARED})));
    cluster.commit(HOTEL, &on_all("close", "scatter", json!(Vec::from_iter((1..256).map(|unit| 2 * unit)))));
    for round in 0..128 {
        cluster.commit(HOTEL, &on_all(["close", "reopen"][round % 2], &round.to_string(), json!([0])));
    }
}

#[test]
fn reads_show_the_closures_and_rules_that_a_solo_side_has_missed() {
    let mut cluster = Cluster::start_apart();
    cluster.stock("0-4");
    let on_rooms = |op: &str, units: Value| json!({"op": op, "key": format!("{op}{units}"), "ledger": "hotel", "pools": ["room"], "units": units});
    cluster.commit(HOTEL, &on_rooms("close", json!([4])));
    cluster.stop("r");
    make_the_outage_long(&cluster);

    cluster.commit(HOTEL, &on_rooms("reopen", json!([4])));
    let rules = json!({"max_hold_ms": 60_000});
    cluster
        .commit(HOTEL, &json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": ["room"], "rules": rules}));
    let closure = cluster.commit(HOTEL, &on_rooms("close", json!([0, 1])));
    let search = json!({"op": "search", "partition": SHARED, "ledger": "hotel", "pools": ["room"]});
    for how in [json!({}), json!({"consistency": "local", "after": [at(&closure, "/token")]})] {
        let read = |op: &Value, more: Value, pointers: [&str; 3]| {
            let (op, mut answer) = (with(with(op.clone(), more), how.clone()), Outcome::default());
            eventually("a read is answered", || {
                answer = cluster.send(&op);
                answer.error.is_none()
            });
            json!(pointers.map(|pointer| or_null(&answer, pointer)))
        };
        let of_pool = ["/free", "/closed", "/rules"];
        assert_eq!(read(&read_rooms(SHARED), json!({}), of_pool), json!([[2, 3, 4], [0, 1], rules]));
        assert_eq!(read(&read_rooms(SHARED), json!({"counts": true}), of_pool), json!([3, 2, rules]));
        let of_page = ["/free", "/pools/0/closed", "/pools/0/rules"];
        assert_eq!(read(&search, json!({"same_units": true}), of_page), json!([3, 2, rules]));
    }
    let from_home = with(search, json!({"partition": "hotel"}));
    eventually("three are free there", || {
        or_null(&cluster.send(&from_home), "/pools/0/elsewhere") == json!({SHARED: 3})
    });

    cluster.start_validator("r");
    let booked = cluster.commit(ACCOUNT, &bundle("later"));
    assert_eq!(at(&booked, "/holds/1/units"), json!([2]));
}
