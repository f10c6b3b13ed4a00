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

#[test]
fn reads_show_the_shared_pools_that_their_partition_has_not_been_told_of() {
    let cluster = Cluster::start();
    for (pool, partition) in
        [("a", "hotel"), ("b", SHARED), ("c", "hotel"), ("d", SHARED), ("e", "hotel"), ("f", "hotel")]
    {
        let stock = json!({"op": "stock", "key": pool, "ledger": "hotel", "pool": format!("x/{pool}"), "units": "0-2"});
        cluster.commit(HOTEL, &with(stock, json!({"partition": partition})));
    }
    let share = json!({"op": "set_rules", "key": "r", "ledger": "hotel", "rules": {"shared": true}});
    cluster.commit(HOTEL, &with(share, json!({"pools": ["x/a", "x/d", "x/e", "x/f"]})));
    let [by_name, by_text] = [json!({"prefix": "x/"}), json!({"prefix": "", "containing": "/"})];
    let listed = json!({"pools": ["x/a", "x/b", "x/d", "x/e", "x/f"]});
    for (what, limit) in [&by_name, &by_text, &listed].into_iter().flat_map(|what| [1, 2, 9].map(|limit| (what, limit)))
    {
        let search =
            with(json!({"op": "search", "partition": SHARED, "ledger": "hotel", "limit": limit}), what.clone());
        let next = |page: &Outcome| Some(cluster.send(&with(search.clone(), json!({"cursor": page.next.as_ref()?}))));
        let pages = std::iter::successors(Some(cluster.send(&search)), next).map(|page| page.pools.unwrap());
        let pools = pages.inspect(|pools| assert!(pools.len() <= limit)).flatten();
        let mut found = Vec::from_iter(
            pools.map(|one| format!("{} {} {} {}", one.pool, one.free, one.elsewhere["hotel"], one.shared)),
        );
        found.sort();
        assert_eq!(
            found,
            ["x/a 0 3 true", "x/b 3 0 false", "x/d 3 0 true", "x/e 0 3 true", "x/f 0 3 true"],
            "{search}"
        );
    }
    for how in [json!({}), json!({"counts": true, "consistency": "local"})] {
        let read = |pool| cluster.send(&with(with(read_rooms(SHARED), json!({"pool": pool})), how.clone()));
        assert_eq!(["x/a", "x/c"].map(|pool| read(pool).rules.is_some_and(|rules| rules.shared)), [true, false]);
    }
}

/// Shares `x/a`, whose units stay on the base chain, with this cap. Returns the write's token.
fn share_with_cap(cluster: &Cluster, cap: u32) -> serde_json::Value {
    let stock =
        json!({"op": "stock", "key": "a", "ledger": "hotel", "pool": "x/a", "units": "0-9", "partition": "hotel"});
    cluster.commit(HOTEL, &stock);
    let rules = json!({"shared": true, "max_per_account": cap});
    let share = json!({"op": "set_rules", "key": cap.to_string(), "ledger": "hotel", "pools": ["x/a"], "rules": rules});
    json!(cluster.commit(HOTEL, &share).token)
}

/// The cap that each kind of read shows in the shared partition, or its error.
fn caps_at(cluster: &Cluster, node: &str, how: serde_json::Value) -> [serde_json::Value; 4] {
    let search = |what| with(json!({"op": "search"}), what);
    let [by_name, by_text, listed] =
        [json!({"prefix": "x/"}), json!({"prefix": "", "containing": "/"}), json!({"pools": ["x/a"]})].map(search);
    [json!({"op": "read_pool", "pool": "x/a"}), by_name, by_text, listed].map(|read| {
        let read = with(with(read, json!({"partition": SHARED, "ledger": "hotel"})), how.clone());
        let answer = cluster.post(node, ACCOUNT, &read);
        let paths = ["/error/code", "/rules/max_per_account", "/pools/0/rules/max_per_account"];
        paths.map(|path| or_null(&answer, path)).into_iter().find(|found| !found.is_null()).unwrap_or_default()
    })
}

#[test]
fn the_rules_of_such_a_pool_are_as_new_as_the_base_chains_token() {
    let cluster = Cluster::start();
    let token = share_with_cap(&cluster, 9);
    assert_eq!(caps_at(&cluster, "h", json!({"consistency": "local", "after": [token]})), [9; 4]);
    cluster.cut_off(&["h"]);
    let latest = with(read_rooms("hotel"), json!({"wait_ms": 200}));
    eventually("the cut holds", || cluster.post("h", ACCOUNT, &latest).error.is_some());
    let token = share_with_cap(&cluster, 2);
    let caps = caps_at(&cluster, "h", json!({"consistency": "local", "after": [token], "wait_ms": 100}));
    assert!(caps.iter().all(|cap| cap == "behind" || cap == 2), "{caps:?}");
}

#[test]
fn a_validator_that_has_left_the_ledger_takes_no_rules_from_its_old_copy() {
    let cluster = Cluster::start();
    share_with_cap(&cluster, 9);
    assert_eq!(caps_at(&cluster, "s0", json!({})), [9; 4]);
    let leave = json!({"op": "set_validators", "key": "leave", "ledger": "hotel", "force": true});
    cluster.commit(HOTEL, &with(leave, json!({"validators": [{"name": "s0", "weight": 0}]})));
    share_with_cap(&cluster, 2);
    eventually("it answers as the rail's validators do", || {
        let caps = caps_at(&cluster, "s0", json!({"wait_ms": 1_000}));
        assert!(!caps.contains(&json!(9)), "{caps:?}");
        caps.iter().all(serde_json::Value::is_null)
    });
}
