//! Bookings whose searches are costly share the gateway with all others.

use chimera_ops::{Outcome, Status};
use serde_json::json;

use crate::cluster::*;

#[test]
fn bookings_that_use_up_the_search_for_their_pulls_keep_no_others_waiting() {
    let cluster = Cluster::start();
    for (pool, units) in [("a", "0-999"), ("b", "0"), ("room", "0-9"), ("cot", "0-9")] {
        let stock = json!({"op": "stock", "key": pool, "ledger": "hotel", "pool": pool, "units": units});
        cluster.commit(HOTEL, &with(stock, json!({"partition": SHARED})));
    }
    let share = json!({"op": "set_rules", "key": "r", "ledger": "hotel", "rules": {"shared": true}});
    cluster.commit(HOTEL, &with(share, json!({"pools": ["a", "b", "room", "cot"]})));
    // These have 4,096 combinations, and in each the first and the last leg both need unit 0.
    let option = |first: usize| json!({"pools": ["a"], "units": Vec::from_iter(first..first + 16)});
    let leg = |(leg, count)| json!({"ledger": "hotel", "any_of": Vec::from_iter((0..count).map(|at| option(100 * leg + 16 * at)))});
    let last = json!({"ledger": "hotel", "pools": ["a", "b"], "count": 1, "same_units": true});
    let legs = Vec::from_iter([1, 2, 4, 4, 4, 4, 4].into_iter().enumerate().map(leg).chain([last]));

    let groups = (0..1_000).map(|n| json!({"op": "book", "key": format!("group {n}"), "legs": legs}));
    let rooms = ["room", "cot"].map(|pool| json!({"ledger": "hotel", "pools": [pool], "units": [3]}));
    let ops = groups
        .chain([json!({"op": "book", "key": "plain", "legs": rooms})])
        .map(|op| format!("{}\n", with(op, json!({"wait_ms": 5_000}))));
    let answers = cluster.call("gateway", ACCOUNT, "/v1/stream", Some(&String::from_iter(ops))).into_body();
    let outcomes = answers.lines().map(|line| serde_json::from_str::<Outcome>(line).unwrap());
    let (plain, groups): (Vec<_>, Vec<_>) = outcomes.partition(|outcome| outcome.key.as_deref() == Some("plain"));
    assert_eq!(plain[0].status, Status::Committed, "{plain:?}");
    assert_eq!(groups.iter().filter(|outcome| outcome.status == Status::Pending).count(), 1_000);
}
