use chimera_gateway::status::{Mode, Status};
use chimera_ops::{Place, Token};
use serde_json::{Value, json};

use crate::cluster::*;

fn amend(op: &str, key: &str, booking: &str) -> Value {
    json!({"op": op, "key": key, "partition": SHARED, "booking": booking})
}

fn state(cluster: &Cluster, node: &str, booking: &str) -> Value {
    let read = json!({"op": "read_booking", "partition": SHARED, "booking": booking});
    at(&cluster.post(node, ACCOUNT, &read), "/booking/state")
}

#[test]
fn the_metrics_time_every_stage_of_a_booking() {
    let cluster = Cluster::start();
    cluster.stock("0-9");
    cluster.commit(ACCOUNT, &bundle("timed"));
    let count = |names: &[&str], series: String| -> f64 {
        let texts = names.iter().map(|name| cluster.call(name, "", "/metrics", None).into_body());
        texts
            .filter_map(|text| text.lines().find_map(|line| line.strip_prefix(&series)?.trim().parse::<f64>().ok()))
            .sum()
    };
    let of_booking = |stage| count(&["gateway"], format!("chimera_booking_stage_seconds_count{{stage=\"{stage}\"}}"));
    eventually("each stage once", || {
        ["admit", "pull", "batch", "order", "decide", "answer"].map(of_booking) == [1., 0., 1., 1., 1., 1.]
    });
    let validators = &["s0", "s1", "s2", "h", "r"];
    for stage in ["queue", "build", "spread", "execute", "sync_1b", "polka", "sync_2a", "decide"] {
        eventually(stage, || count(validators, format!("chimera_block_stage_seconds_count{{stage=\"{stage}\"}}")) > 0.);
    }
    assert!(count(validators, "chimera_signatures_total{kind=\"bls_signed\"}".into()) > 0.);
}

#[test]
fn a_bundle_is_certified_repeated_read_and_cancelled() {
    let mut cluster = Cluster::start();
    cluster.stock("0-0");
    let booked = cluster.commit(ACCOUNT, &bundle("first"));
    assert_eq!(at(&booked, "/holds/1"), json!({"leg": 1, "ledger": "hotel", "pool": "room", "units": [0]}));
    for node in ["gateway", "h", "r"] {
        assert_eq!(at(&cluster.post(node, ACCOUNT, &read_rooms(SHARED)), "/booked"), json!([0]), "{node}");
        assert_eq!(state(&cluster, node, "first"), "booked");
    }
    assert_eq!(at(&cluster.send(&bundle("second")), "/reason"), "sold_out");

    cluster.start_gateway("other", |_| {});
    cluster.await_ready("other");
    let repeated = cluster.post("other", ACCOUNT, &bundle("first"));
    assert_eq!((repeated.height, repeated.index, &repeated.holds), (booked.height, booked.index, &booked.holds));
    let changed = with(bundle("first"), json!({"traveler": "t-2"}));
    assert_eq!(at(&cluster.post("other", ACCOUNT, &changed), "/error/code"), "key_reused");

    let cancelled = cluster.commit(ACCOUNT, &amend("cancel", "undo", "first"));
    assert_eq!(at(&cancelled, "/effect"), "released");
    for after in [json!(cancelled.token), json!(cancelled.certificate)] {
        let read = with(read_rooms(SHARED), json!({"consistency": "local", "after": [after], "counts": true}));
        assert_eq!(at(&cluster.post("s2", ACCOUNT, &read), "/free"), 1);
    }
}

#[test]
fn a_cancel_in_another_partition_is_refused_and_giving_up_finds_the_booking() {
    let cluster = Cluster::start();
    cluster.stock("0-9");
    let booked = cluster.commit(ACCOUNT, &bundle("trip"));
    let astray = cluster.send(&with(amend("cancel", "undo", "trip"), json!({"partition": "hotel"})));
    assert_eq!([at(&astray, "/status"), at(&astray, "/reason")], ["refused", "preempted"]);
    let give_up = |key| cluster.send(&with(bundle(key), json!({"give_up": true})));
    assert_eq!(give_up("trip").holds, booked.holds);
    assert_eq!(
        [give_up("late"), cluster.send(&bundle("late"))].map(|outcome| at(&outcome, "/reason")),
        ["given_up"; 2]
    );
}

#[test]
fn a_read_never_answers_from_before_its_token() {
    let cluster = Cluster::start();
    cluster.stock("0-9");
    let future = |partition| Token::new(&cluster.network, [Place::new(partition, None, 1 << 40)]);
    let read = |token| with(read_rooms(SHARED), json!({"after": [token], "wait_ms": 100, "consistency": "local"}));
    assert_eq!(at(&cluster.send(&read(future(chimera_types::PartitionId::listed(2)))), "/error/code"), "behind");
    assert_eq!(
        at(&cluster.send(&read(future(chimera_types::PartitionId::listed(0)))), "/status"),
        "ok",
        "another partition's token is ignored"
    );
    let added = cluster.network.partitions().end;
    assert_eq!(at(&cluster.send(&read(future(added))), "/status"), "ok", "even if this node lacks that partition");
    let both = future(added).and(Place::new(chimera_types::PartitionId::listed(2), None, 1 << 40));
    assert_eq!(at(&cluster.send(&read(both)), "/error/code"), "behind");
    assert_eq!(at(&cluster.send(&read(Token("junk".into()))), "/error/field"), "after[0]");
}

#[test]
fn holds_and_replacements_show_in_a_feed_that_resumes_at_any_node() {
    let cluster = Cluster::start();
    cluster.stock("0-9");
    cluster.commit(ACCOUNT, &with(bundle("kept"), json!({"hold_ms": 600_000})));
    assert_eq!(state(&cluster, "gateway", "kept"), "held");
    cluster.commit(ACCOUNT, &amend("confirm", "pay", "kept"));
    cluster.commit(ACCOUNT, &with(bundle("changed"), json!({"replaces": "kept"})));
    cluster.commit(ACCOUNT, &with(bundle("lapsed"), json!({"hold_ms": 50})));
    eventually("the hold expires", || state(&cluster, "gateway", "lapsed") == "expired");

    let (mut seen, mut cursor) = (Vec::new(), None);
    for node in ["gateway", "s0", "h", "r"].into_iter().cycle() {
        let page =
            cluster.post(node, ACCOUNT, &json!({"op": "feed", "partition": SHARED, "limit": 2, "cursor": cursor}));
        seen.extend(page.changes.unwrap().iter().map(|change| format!("{} {:?}", change.booking, change.state)));
        cursor = page.next;
        if page.more == Some(false) {
            break;
        }
    }
    seen[2..4].sort();
    assert_eq!(seen, ["kept Held", "kept Booked", "changed Booked", "kept Replaced", "lapsed Held", "lapsed Expired"]);
    let own = cluster.post("gateway", HOTEL, &json!({"op": "feed", "partition": SHARED, "ledger": "hotel"}));
    assert_eq!(at(&own, "/changes/0/holds"), json!([{"leg": 1, "ledger": "hotel", "pool": "room", "units": [0]}]));
}

fn move_rooms(key: &str, count: u32, from: &str, to: &str) -> Value {
    json!({"op": "move", "key": key, "ledger": "hotel", "pools": ["room"], "count": count, "from": from, "to": to})
}

#[test]
fn moved_units_are_sellable_once_answered_and_never_counted_twice() {
    let cluster = Cluster::start();
    cluster.stock("0-9");
    let search =
        json!({"op": "search", "partition": SHARED, "ledger": "hotel", "prefix": "ro", "consistency": "local"});
    std::thread::scope(|scope| {
        let mover = scope.spawn(|| {
            for round in 0..10 {
                let (from, to) = if round % 2 == 0 { (SHARED, "hotel") } else { ("hotel", SHARED) };
                cluster.commit(HOTEL, &move_rooms(&format!("move-{round}"), 10, from, to));
                let read = with(read_rooms(to), json!({"consistency": "local", "counts": true}));
                assert_eq!(at(&cluster.send(&read), "/free"), 10);
            }
        });
        while !mover.is_finished() {
            for pool in ["gateway", "h"].iter().flat_map(|node| cluster.post(node, ACCOUNT, &search).pools).flatten() {
                assert!(pool.free + pool.elsewhere.values().sum::<u32>() <= 10, "{pool:?}");
            }
        }
    });
    cluster.commit(HOTEL, &move_rooms("some", 3, SHARED, "hotel"));
    let expected = json!([{"pool": "room", "free": 7, "booked": 0, "pending": 0, "elsewhere": {"hotel": 3}}]);
    assert_eq!(at(&cluster.send(&search), "/pools"), expected);
    let partial = cluster.post("r", ACCOUNT, &with(search, json!({"consistency": "latest"})));
    assert!(partial.pools.unwrap()[0].elsewhere.is_empty(), "r does not replicate the hotel's base chain");
}

#[test]
fn a_search_comes_in_pages() {
    let cluster = Cluster::start();
    let pools = ["a/1", "a/2", "a/3", "b/1"];
    let stock =
        json!({"op": "stock", "key": "s", "ledger": "hotel", "pools": pools, "units": "0-4", "partition": "hotel"});
    cluster.commit(HOTEL, &stock);
    let search = json!({"op": "search", "partition": "hotel", "ledger": "hotel", "prefix": "a/", "limit": 2});
    let first = cluster.send(&search);
    let second = cluster.send(&with(search, json!({"cursor": first.next})));
    assert_eq!(second.next, None);
    let names: Vec<_> = [first, second].into_iter().flat_map(|page| page.pools.unwrap()).map(|p| p.pool).collect();
    assert_eq!(names, pools[..3]);
}

#[test]
fn required_overlap_closes_the_partition_until_the_margin_is_back() {
    let cluster = Cluster::start();
    cluster.stock("0-9");
    let change = |key, min_margin| {
        let op = json!({"op": "set_validators", "key": key, "ledger": "hotel", "require_overlap": true, "min_margin": min_margin});
        let epoch = cluster.commit(HOTEL, &op).epoch.unwrap();
        let mut status: Status = cluster.get("gateway", "/v1/status");
        eventually("every partition has handed over", || {
            status = cluster.get("gateway", "/v1/status");
            status.ledgers[0].epoch == epoch && status.handovers.is_empty()
        });
        status
    };
    let before = cluster.commit(ACCOUNT, &bundle("before"));
    let status = change("strict", 9_000);
    assert!(status.warnings.iter().any(|warning| warning.contains("bundles are refused")), "{:?}", status.warnings);
    assert_eq!(at(&cluster.send(&bundle("early")), "/error/code"), "partition_unavailable");
    assert_eq!(cluster.commit(ACCOUNT, &bundle("before")).holds, before.holds);
    cluster.commit(HOTEL, &move_rooms("home", 1, SHARED, "hotel"));

    let shared = change("lenient", 1_000).partitions.pop().unwrap();
    assert!(shared.mode == Mode::Joint && shared.margins.iter().all(|margin| margin.connected));
    cluster.commit(ACCOUNT, &bundle("early"));
    assert_eq!(cluster.sets("gateway", SHARED).history().len(), 2);
}

#[test]
fn an_account_is_suspended_and_changes_its_key_without_losing_bookings() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    let booked = cluster.commit(ACCOUNT, &bundle("old"));
    let suspend = |key, suspended| json!({"op": "suspend_account", "key": key, "ledger": "rail", "account": "market", "suspended": suspended});
    cluster.commit(RAIL, &suspend("stop", true));
    assert_eq!(at(&cluster.send(&bundle("barred")), "/reason"), "account_suspended");
    cluster.commit(RAIL, &suspend("go", false));

    for (token, ledger) in [(HOTEL, "hotel"), (RAIL, "rail")] {
        let identities = [secret("market").identity(), secret("next").identity()];
        let op = json!({"op": "admit_account", "key": "both", "ledger": ledger, "account": "market", "identities": identities});
        cluster.commit(token, &op);
    }
    let mut config = cluster.gateway_config("rotated");
    (config.account_key, config.api.account) = (Some(cluster.key("next")), Some("market".into()));
    let error = chimera_gateway::Server::gateway(&config).err().unwrap();
    assert!(error.to_string().contains("traveler_key"), "{error}");
    config.traveler_key = Some(cluster.key("market"));
    cluster.start_gateway("rotated", |default| *default = config);
    cluster.await_ready("rotated");
    assert_eq!(cluster.post("rotated", ACCOUNT, &bundle("old")).holds, booked.holds);
}

#[test]
fn a_validator_that_left_one_ledger_is_ready_for_its_other_after_a_restart() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    // After the second change the hotel's base chain no longer answers it.
    for (name, weight) in [("s0", 0), ("h", 2)] {
        let validators = json!([{"name": name, "weight": weight}]);
        let op = json!({"op": "set_validators", "key": name, "ledger": "hotel", "validators": validators});
        cluster.commit(HOTEL, &op);
    }
    cluster.stop("s0");
    cluster.start_validator("s0");
    cluster.await_ready("s0");

    assert_eq!(at(&cluster.post("s0", ACCOUNT, &read_rooms("hotel")), "/error/code"), "partition_unavailable");
    let seats = json!({"op": "read_pool", "partition": SHARED, "ledger": "rail", "pool": "seat", "counts": true});
    assert_eq!(at(&cluster.post("s0", ACCOUNT, &seats), "/free"), 10);
}

#[test]
fn a_unit_can_be_withdrawn_as_soon_as_its_cancellation_is_certified() {
    let cluster = Cluster::start();
    cluster.stock("0-4");
    for left in (2..=5).rev() {
        let key = format!("order-{left}");
        cluster.commit(ACCOUNT, &bundle(&key));
        cluster.commit(
            ACCOUNT,
            &json!({"op": "cancel", "key": format!("undo-{left}"), "partition": SHARED, "booking": key}),
        );
        // The last time it asks for more than the cancelled unit, and must not settle for less.
        let units = if left == 2 { json!([3, 4]) } else { json!([5 - left]) };
        let withdraw = json!({"op": "withdraw", "key": key, "ledger": "hotel", "pools": ["room"], "units": units, "partition": SHARED});
        assert_eq!(at(&cluster.commit(HOTEL, &withdraw), "/holds/0/units"), units);
    }
}

#[test]
fn the_token_of_a_revocation_names_the_block_by_which_it_was_carried_out() {
    let cluster = Cluster::start();
    cluster.stock("0-999");
    let nights = Vec::from_iter((0..217).map(|night| format!("night/{night}")));
    let stock =
        json!({"op": "stock", "key": "n", "ledger": "hotel", "pools": nights, "units": "0-299", "partition": SHARED});
    cluster.commit(HOTEL, &stock);
    let mut legs =
        Vec::from_iter(nights.chunks(31).map(|pools| json!({"ledger": "hotel", "pools": pools, "count": 1})));
    legs.push(json!({"ledger": "rail", "pools": ["seat"], "count": 1}));
    let keys = Vec::from_iter((0..200).map(|number| format!("tour {number}")));
    keys.iter().for_each(|key| _ = cluster.commit(ACCOUNT, &json!({"op": "book", "key": key, "legs": legs})));

    // Together they release more pools than one block may.
    let revoke = |key: &String| {
        json!({"op": "revoke", "key": key, "ledger": "hotel", "partition": SHARED, "account": "market", "booking": key,
            "reason": "fraud", "wait_ms": 60_000})
    };
    let lines: String = keys.iter().map(|key| format!("{}\n", revoke(key))).collect();
    let answers = cluster.call("gateway", HOTEL, "/v1/stream", Some(&lines)).into_body();
    let (mut revoked_at, mut feed) = (std::collections::BTreeMap::new(), json!({"op": "feed", "partition": SHARED}));
    eventually("the feed has every revocation", || {
        let page = cluster.send(&feed);
        feed["cursor"] = page.next.into();
        let ended =
            page.changes.into_iter().flatten().filter(|change| change.state == chimera_ops::BookingState::Revoked);
        revoked_at.extend(ended.map(|change| (change.booking, change.height)));
        revoked_at.len() == keys.len()
    });
    let sets = cluster.sets("gateway", SHARED);
    for line in answers.lines() {
        let outcome = chimera_ops::Outcome { line: None, ..serde_json::from_str(line).unwrap() };
        let key = outcome.key.as_ref().unwrap();
        chimera_ops::verify(&outcome, &chimera_ops::Request::from_value(revoke(key)).unwrap(), &sets).unwrap();
        let places = outcome.token.as_ref().unwrap().places(&cluster.network).unwrap();
        assert!(places.iter().any(|place| place.height >= revoked_at[key]), "{places:?} precede {}", revoked_at[key]);
    }
}
