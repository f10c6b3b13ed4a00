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
