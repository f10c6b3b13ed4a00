//! What a search offers, and which read a cursor belongs to.

use serde_json::{Value, json};

use crate::cluster::*;

#[test]
fn a_search_offers_no_unit_that_the_pools_rules_keep_from_sale() {
    let cluster = Cluster::start();
    cluster.stock("0-9");
    let room = json!({"ledger": "hotel", "pools": ["room"]});
    let more = json!({"op": "stock", "key": "more", "units": "10-12", "partition": "hotel"});
    cluster.commit(HOTEL, &with(more, room.clone()));
    let cases = [
        (json!({"sell_until_ms": 1}), json!([0, 0, 10, 0])),
        (json!({"max_per_account": 0}), json!([0, 0, 10, 0])),
        (json!({"sell_until_ms": 1u64 << 50, "max_hold_ms": 5_000}), json!([10, 10, null, 3])),
    ];
    for (number, (rules, counts)) in cases.into_iter().enumerate() {
        cluster
            .commit(HOTEL, &with(json!({"op": "set_rules", "key": number.to_string(), "rules": rules}), room.clone()));
        let page = cluster.send(&with(json!({"op": "search", "partition": SHARED, "same_units": true}), room.clone()));
        let shown =
            ["/free", "/pools/0/free", "/pools/0/closed", "/pools/0/elsewhere/hotel"].map(|path| or_null(&page, path));
        assert_eq!((json!(shown), or_null(&page, "/pools/0/rules")), (counts, rules));
    }
}

#[test]
fn nor_does_it_in_a_partition_that_has_never_had_the_pool() {
    let cluster = Cluster::start();
    let room = |op| with(op, json!({"ledger": "hotel", "pools": ["room"]}));
    cluster.commit(HOTEL, &room(json!({"op": "stock", "key": "stock", "units": "0-2", "partition": "hotel"})));
    for (key, until_ms, free) in [("later", 1u64 << 50, 3), ("ended", 1, 0)] {
        cluster.commit(HOTEL, &room(json!({"op": "set_rules", "key": key, "rules": {"sell_until_ms": until_ms}})));
        let page = cluster.send(&room(json!({"op": "search", "partition": SHARED})));
        assert_eq!(or_null(&page, "/pools/0/elsewhere/hotel"), json!(free), "{key}");
    }
}

#[test]
fn a_cursor_goes_on_only_in_the_read_that_gave_it() {
    let cluster = Cluster::start();
    cluster.stock("0-9");
    let stock = |pool: &str| json!({"op": "stock", "key": pool, "ledger": "hotel", "pool": pool, "units": "0", "partition": SHARED});
    cluster.commit(HOTEL, &stock("roof"));
    for key in ["one", "two"] {
        cluster.commit(ACCOUNT, &bundle(key));
    }
    let reads = [
        (ACCOUNT, json!({"op": "feed", "partition": SHARED})),
        (ACCOUNT, json!({"op": "feed", "partition": "hotel"})),
        (HOTEL, json!({"op": "feed", "partition": SHARED, "ledger": "hotel"})),
        (RAIL, json!({"op": "feed", "partition": SHARED, "ledger": "rail"})),
        (HOTEL, json!({"op": "list_bookings", "ledger": "hotel", "pools": ["room"]})),
        (HOTEL, json!({"op": "list_bookings", "ledger": "hotel", "pools": ["room", "roof"]})),
        (ACCOUNT, json!({"op": "search", "partition": SHARED, "ledger": "hotel", "prefix": "", "containing": "oo"})),
        (ACCOUNT, json!({"op": "search", "partition": "hotel", "ledger": "hotel", "prefix": "", "containing": "oo"})),
        (ACCOUNT, json!({"op": "search", "partition": SHARED, "ledger": "hotel", "prefix": ""})),
    ];
    let page = |(token, op): &(&str, Value), cursor: Option<&str>| {
        cluster.post("gateway", token, &with(op.clone(), json!({"limit": 1, "cursor": cursor})))
    };
    for source in &reads {
        let cursor = page(source, None).next.unwrap();
        for read in &reads {
            let field = or_null(&page(read, Some(&cursor)), "/error/field");
            assert_eq!(field, json!((read != source).then_some("cursor")), "{} with {cursor} of {}", read.1, source.1);
        }
        // Earlier releases gave only the position.
        let [new, old] = [&cursor, cursor.rsplit(':').next().unwrap()].map(|cursor| page(source, Some(cursor)));
        assert_eq!((old.error, old.next, old.changes, old.pools), (None, new.next, new.changes, new.pools));
    }
    let name = page(&reads[0], None).next.unwrap();
    cluster.commit(HOTEL, &stock(&name));
    assert_eq!(page(reads.last().unwrap(), Some(&name)).error, None, "a pool may have any name");
}

#[test]
fn a_local_read_with_a_cursor_or_token_of_unknown_recoveries_is_refused_once_a_quorum_has_confirmed_that() {
    let cluster = Cluster::start();
    cluster.stock("0-9");
    let token = cluster.commit(ACCOUNT, &bundle("trip")).token.unwrap().0;
    let (chain, height) = token.rsplit_once('-').unwrap();
    let feed = json!({"op": "feed", "partition": SHARED, "consistency": "local"});
    let reads = [json!({"after": [format!("{chain}-00{height}")]}), json!({"cursor": "0.0.0.0.1.7"})];
    let codes = |wait_ms: u64| {
        let feed = with(feed.clone(), json!({"wait_ms": wait_ms}));
        reads.clone().map(|read| or_null(&cluster.post("gateway", ACCOUNT, &with(feed.clone(), read)), "/error/code"))
    };
    assert_eq!(codes(30_000), ["cursor_pruned"; 2]);
    cluster.cut_off(&["gateway"]);
    eventually("it may be the gateway that has missed them", || codes(200) == ["behind"; 2]);
}
