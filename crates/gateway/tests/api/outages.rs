use std::os::unix::fs::PermissionsExt;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use chimera_gateway::status::{Mode, Status};
use chimera_ops::{Assurance, BookingState, Outcome, Reason};
use serde_json::{Value, json};

use crate::cluster::*;

#[test]
fn a_restarted_node_says_behind_until_it_hears_a_quorum() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    ["gateway", "s0", "s1", "s2", "h", "r"].iter().for_each(|name| cluster.stop(name));
    cluster.start_validator("h");
    cluster.start_gateway("gateway", |_| {});
    cluster.start_gateway("new", |_| {});
    let (nodes, local) = (["h", "gateway", "new"], with(read_rooms(SHARED), json!({"consistency": "local"})));
    for node in nodes {
        assert_eq!(cluster.call(node, "", "/healthz", None).status(), 200);
        assert_eq!(cluster.call(node, "", "/readyz", None).status(), 503);
        eventually("it says so", || {
            let answer = cluster.post(node, ACCOUNT, &local);
            assert_eq!(at(&answer, "/status"), "error");
            at(&answer, "/error/code") == "behind"
        });
    }
    assert_eq!(at(&cluster.send(&bundle("early")), "/error/code"), "behind");

    ["s0", "s1", "s2", "r"].iter().for_each(|name| cluster.start_validator(name));
    for node in nodes {
        cluster.await_ready(node);
        assert_eq!(at(&cluster.post(node, ACCOUNT, &local), "/free"), json!([0, 1, 2, 3, 4, 5, 6, 7, 8, 9]));
    }
}

#[test]
fn a_write_is_pending_without_quorums_and_takes_effect_once() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    let stopped = ["s0", "s1"];
    stopped.iter().for_each(|name| cluster.stop(name));
    let pending = cluster.send(&with(bundle("slow"), json!({"wait_ms": 200})));
    assert_eq!(json!(pending), json!({"key": "slow", "partition": SHARED, "status": "pending"}));
    let read = with(read_rooms(SHARED), json!({"wait_ms": 200}));
    assert_eq!(at(&cluster.send(&read), "/error/code"), "partition_unavailable");
    let status: Status = cluster.get("gateway", "/v1/status");
    assert!(status.partitions[2].in_flight == 1 && status.partitions[2].oldest_pending_ms >= Some(200));

    stopped.iter().for_each(|name| cluster.start_validator(name));
    cluster.commit(ACCOUNT, &bundle("slow"));
    assert_eq!(at(&cluster.send(&read_rooms(SHARED)), "/booked"), json!([0]));
}

#[test]
fn a_lone_read_outlasts_a_long_outage() {
    let mut cluster = Cluster::start();
    cluster.stock("0-2");
    let stopped = ["s0", "s1"];
    stopped.iter().for_each(|name| cluster.stop(name));
    let url = format!("http://{}/v1/ops", cluster.address("gateway"));
    let read = with(read_rooms(SHARED), json!({"wait_ms": PATIENCE.as_millis() as u64})).to_string();
    let agent = ureq::Agent::config_builder().proxy(None).build().new_agent();
    let reader =
        std::thread::spawn(move || agent.post(url).header("authorization", format!("Bearer {ACCOUNT}")).send(read));
    // Longer than a replica asks on behalf of one read.
    std::thread::sleep(std::time::Duration::from_secs(12));
    stopped.iter().for_each(|name| cluster.start_validator(name));
    let answer: Value = serde_json::from_reader(reader.join().unwrap().unwrap().body_mut().as_reader()).unwrap();
    assert_eq!(answer["free"], json!([0, 1, 2]));
}

#[test]
fn the_hotel_goes_on_while_rail_is_dark() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    let status: Status = cluster.get("gateway", "/v1/status");
    let safe = |name: &str| status.ledgers.iter().flat_map(|l| &l.validators).any(|v| v.name == name && v.safe_to_stop);
    assert_eq!((safe("h"), safe("s0"), safe("r")), (true, true, false));

    cluster.stop("r");
    assert_eq!(at(&cluster.send(&bundle("doomed")), "/error/code"), "partition_unavailable");
    assert_eq!(at(&cluster.send(&bundle("late")), "/error/code"), "partition_unavailable");
    let status: Status = cluster.get("gateway", "/v1/status");
    assert_eq!(status.partitions[2].mode, Mode::Solo);
    assert_eq!((status.ledgers[1].reachable_weight, &status.ledgers[1].missing[..]), (Some(3), &["r".into()][..]));
    let metrics = cluster.call("gateway", "", "/metrics", None).into_body();
    assert!(metrics.contains("chimera_status_spare_weight{ledger=\"rail\"} -1"), "{metrics}");
    assert_eq!(Vec::from_iter(status.peer_versions.keys()), [&status.version]);
    assert!(metrics.contains(&format!("chimera_peers{{version=\"{}\"}}", status.version)), "{metrics}");

    let home = json!({"op": "move", "key": "home", "ledger": "hotel", "pools": ["room"], "count": 4, "from": SHARED, "to": "hotel"});
    cluster.commit(HOTEL, &home);
    cluster.commit(
        ACCOUNT,
        &json!({"op": "book", "key": "room", "legs": [{"ledger": "hotel", "pools": ["room"], "count": 4}]}),
    );
    assert_eq!(at(&cluster.send(&with(read_rooms(SHARED), json!({"counts": true}))), "/free"), 6);

    cluster.start_validator("r");
    cluster.commit(ACCOUNT, &bundle("late"));
    let doomed = json!({"op": "read_booking", "partition": SHARED, "booking": "doomed"});
    assert_eq!(at(&cluster.send(&doomed), "/booking/state"), "unknown", "an error means that nothing changed");
}

#[test]
fn gateways_that_start_while_rail_is_dark_get_ready() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    ["r", "gateway"].iter().for_each(|name| cluster.stop(name));
    cluster.start_gateway("gateway", |_| {});
    cluster.start_gateway("hotels", |config| {
        config.account_key = None;
        config.operator_keys.remove("rail");
        config.api.tokens.set_file_name("hotels.toml");
        std::fs::write(&config.api.tokens, format!("[operators]\nhotel = ['{HOTEL}']")).unwrap();
        std::fs::set_permissions(&config.api.tokens, PermissionsExt::from_mode(0o600)).unwrap();
    });
    let home = json!({"op": "move", "key": "home", "ledger": "hotel", "pools": ["room"], "count": 4, "from": SHARED, "to": "hotel"});
    cluster.commit(HOTEL, &home);
    ["gateway", "hotels"].iter().for_each(|name| cluster.await_ready(name));
}

#[test]
fn a_repeated_revocation_does_not_wait_for_a_later_one() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    let revoke = |key| json!({"op": "revoke", "key": key, "ledger": "hotel", "pools": ["room"], "reason": "flood"});
    cluster.commit(ACCOUNT, &bundle("trip"));
    cluster.commit(HOTEL, &revoke("first"));
    // A revocation awaits a partner only where it has a booking to end.
    cluster.commit(HOTEL, &json!({"op": "reopen", "key": "dry", "ledger": "hotel", "pools": ["room"]}));
    cluster.commit(ACCOUNT, &bundle("next trip"));
    cluster.stop("r");
    let close = json!({"op": "close", "key": "close", "ledger": "hotel", "pools": ["room"]});
    cluster.commit(HOTEL, &close);
    let second = cluster.post("gateway", HOTEL, &with(revoke("second"), json!({"wait_ms": 2_000})));
    assert_eq!(at(&second, "/status"), "pending");
    // This arrives behind the second order.
    cluster.commit(HOTEL, &with(close, json!({"key": "close-again"})));
    cluster.commit(HOTEL, &revoke("first"));
    let second = cluster.post("gateway", HOTEL, &with(revoke("second"), json!({"wait_ms": 1_000})));
    assert_eq!(at(&second, "/status"), "pending");
}

#[test]
fn a_read_with_the_certificate_of_an_operators_write_has_what_that_did_in_other_partitions() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    cluster.commit(ACCOUNT, &bundle("trip"));
    cluster.start_gateway("behind", |_| {});
    cluster.await_ready("behind");
    cluster.cut_off(&["behind"]);
    let latest = with(read_rooms(SHARED), json!({"consistency": "latest", "wait_ms": 200}));
    eventually("the cut holds", || cluster.post("behind", ACCOUNT, &latest).error.is_some());
    let revoke = json!({"op": "revoke", "key": "flood", "ledger": "hotel", "pools": ["room"], "reason": "flood"});
    let home = json!({"op": "move", "key": "home", "ledger": "hotel", "pools": ["room"], "units": [9], "from": SHARED, "to": "hotel"});
    let booking = json!({"op": "read_booking", "partition": SHARED, "booking": "trip"});
    let cases =
        [(revoke, booking, "/booking/state", json!("revoked")), (home, read_rooms("hotel"), "/free", json!([9]))];
    let cases = cases.map(|(write, read, part, expected)| {
        let read = with(read, json!({"consistency": "local", "after": [cluster.commit(HOTEL, &write).certificate]}));
        let stale = cluster.post("behind", ACCOUNT, &with(read.clone(), json!({"wait_ms": 100})));
        assert_eq!(at(&stale, "/error/code"), "behind");
        (read, part, expected)
    });
    cluster.cut_off(&[]);
    for (read, part, expected) in cases {
        eventually("it has caught up", || cluster.post("behind", ACCOUNT, &read).error.is_none());
        assert_eq!(at(&cluster.post("behind", ACCOUNT, &read), part), expected);
    }
}

#[test]
fn a_hold_runs_out_and_its_room_comes_home_while_rail_is_dark() {
    let mut cluster = Cluster::start();
    cluster.stock("0-0");
    cluster.commit(ACCOUNT, &with(bundle("held"), json!({"hold_ms": 3_000})));
    cluster.stop("r");
    let local = |op: Value| with(op, json!({"consistency": "local"}));
    let booking = json!({"op": "read_booking", "partition": SHARED, "booking": "held"});
    let state = |cluster: &Cluster| at(&cluster.send(&local(booking.clone())), "/booking/state");
    eventually("the hold is overdue", || at(&cluster.send(&local(read_rooms(SHARED))), "/pending") == json!([0]));
    assert_eq!(state(&cluster), "pending");
    let asked = std::time::Instant::now();
    assert_eq!(at(&cluster.send(&read_rooms(SHARED)), "/free"), json!([0]));
    assert!(asked.elapsed() < PATIENCE, "a read that waits for the hold is woken by its lapse");
    assert_eq!(at(&cluster.send(&local(read_rooms(SHARED))), "/free"), json!([0]));
    assert_eq!(state(&cluster), "expired");

    let home = json!({"op": "move", "key": "home", "ledger": "hotel", "all": true, "from": SHARED, "to": "hotel"});
    let moved = cluster.commit(HOTEL, &home);
    let feed = json!({"op": "feed", "partition": SHARED, "ledger": "hotel"});
    let feed = cluster.post("gateway", HOTEL, &local(feed));
    assert_eq!((at(&feed, "/moves/0/height"), feed.height), (json!(moved.height), moved.height));
    let room = json!({"op": "book", "key": "room", "legs": [{"ledger": "hotel", "pools": ["room"], "count": 1}]});
    cluster.commit(ACCOUNT, &room);

    cluster.start_validator("r");
    let confirm = json!({"op": "confirm", "key": "late", "partition": SHARED, "booking": "held"});
    eventually("the confirmation is refused", || cluster.send(&confirm).reason == Some(Reason::Expired));
}

#[test]
fn no_latest_feed_lacks_the_end_of_a_hold_that_reads_as_expired() {
    let mut cluster = Cluster::start_apart();
    cluster.stock("0-0");
    cluster.commit(ACCOUNT, &with(bundle("held"), json!({"hold_ms": 3_000})));
    // The gateway hears both quorums, and they can't merge.
    cluster.set_round_trip_to_r(60_000.0);
    let booking = json!({"op": "read_booking", "partition": SHARED, "booking": "held", "wait_ms": 1_000});
    eventually("the hold lapses", || or_null(&cluster.send(&booking), "/booking/state") == "expired");
    let feed = json!({"op": "feed", "partition": SHARED});
    assert_eq!(
        at(&cluster.send(&with(feed.clone(), json!({"wait_ms": 2_000}))), "/error/code"),
        "partition_unavailable"
    );
    assert_eq!(at(&cluster.send(&json!({"op": "feed", "limit": 1})), "/passed_over"), json!([SHARED]));
    cluster.stop("r");
    cluster.set_round_trip_to_r(0.0);
    cluster.start_validator("r");
    assert_eq!(at(&cluster.send(&feed), "/changes/1/state"), "expired");
}

#[test]
fn a_latest_read_shows_a_hold_only_on_the_word_of_every_ledger() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    cluster.commit(ACCOUNT, &bundle("booked"));
    cluster.commit(ACCOUNT, &with(bundle("held"), json!({"hold_ms": 3_600_000})));
    let rooms = |cluster: &Cluster, node, wait_ms: u64| {
        let answer = json!(cluster.post(node, ACCOUNT, &with(read_rooms(SHARED), json!({"wait_ms": wait_ms}))));
        json!([answer["booked"], answer["pending"]])
    };
    let (nodes, patience_ms) = (["gateway", "h"], PATIENCE.as_millis() as u64);
    cluster.set_round_trip_to_r(100.0);
    nodes.iter().for_each(|node| assert_eq!(rooms(&cluster, node, patience_ms), json!([[0, 1], []])));

    // For all that the others know, rail is solo with clocks that are an hour ahead.
    cluster.stop("r");
    for node in nodes {
        eventually("the held room is pending", || rooms(&cluster, node, 500) == json!([[0], [1]]));
    }
    cluster.start_validator("r");
    for node in nodes {
        eventually("it is booked again", || rooms(&cluster, node, patience_ms) == json!([[0, 1], []]));
    }
}

#[test]
fn a_solo_partition_says_at_once_that_a_cancelled_room_awaits_its_verdict() {
    let mut cluster = Cluster::start();
    cluster.stock("0-99");
    cluster.set_round_trip_to_r(350.0);
    let (mut attempts, mut room) = (0, json!([]));
    eventually("only the hotel has decided a cancellation", || {
        attempts += 1;
        let key = format!("b-{attempts}");
        room = at(&cluster.commit(ACCOUNT, &bundle(&key)), "/holds/1/units");
        let cancel = json!({"op": "cancel", "key": format!("undo-{key}"), "partition": SHARED, "booking": key, "assurance": "overlap"});
        cluster.send(&cancel).assurance == Some(Assurance::Overlap)
    });
    cluster.stop("r");

    let home = json!({"op": "move", "key": "home", "ledger": "hotel", "pools": ["room"], "units": room, "from": SHARED, "to": "hotel"});
    let answer = cluster.post("gateway", HOTEL, &home);
    // Rail's vote may have left before it stopped, and then the room can go.
    let (status, reason) = (at(&answer, "/status"), answer.reason);
    assert!(status == "committed" || (status == "pending" && reason == Some(Reason::Unsettled)), "{answer:?}");
    cluster.start_validator("r");
    eventually("the same request is answered", || cluster.post("gateway", HOTEL, &home).is_final());
    assert_eq!(at(&cluster.commit(HOTEL, &home), "/holds/0/units"), room);
}

#[test]
fn a_gateway_that_missed_the_decision_to_remove_its_key_denies_no_later_admission() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    cluster.start_gateway("agency", |config| config.operator_keys.clear());
    cluster.await_ready("agency");
    let admit = |key: &str, identities: Value| json!({"op": "admit_account", "key": key, "ledger": "rail", "account": "market", "identities": identities});
    let book = |key, wait_ms: u64| cluster.post("agency", ACCOUNT, &with(bundle(key), json!({"wait_ms": wait_ms})));
    cluster.set_round_trip_to_r(700.0);
    eventually("rail is slow", || {
        let read = json!({"op": "read_pool", "partition": SHARED, "ledger": "rail", "pool": "seat", "wait_ms": 500});
        cluster.post("h", ACCOUNT, &read).error.is_some()
    });
    eventually("the agency has the block that removes it", || {
        cluster.post("gateway", RAIL, &with(admit("out", json!([])), json!({"wait_ms": 0})));
        book("out", 20).error.is_some()
    });
    cluster.cut_off(&["agency"]);
    let read = with(read_rooms("hotel"), json!({"wait_ms": 1_000}));
    eventually("the cut holds", || cluster.post("agency", ACCOUNT, &read).error.is_some());
    cluster.commit(RAIL, &admit("out", json!([])));
    cluster.commit(RAIL, &admit("in", json!([secret("market").identity()])));

    let status_within = |wait_ms| {
        let outcome = book("in", wait_ms);
        assert!(outcome.error.as_ref().is_none_or(|error| error.code.is_transient()), "{outcome:?}");
        at(&outcome, "/status")
    };
    assert_ne!(status_within(500), "committed");
    cluster.cut_off(&[]);
    eventually("it books again", || status_within(5_000) == "committed");
}

/// Books until an answer comes that has only the hotel's quorum, which takes a slow rail.
fn book_on_overlap(cluster: &Cluster) -> (Value, Outcome) {
    // A key of an earlier call would only repeat a booking that is committed by now.
    static ATTEMPTS: AtomicU32 = AtomicU32::new(0);
    let mut found = None;
    eventually("an outcome has overlap assurance", || {
        let op = bundle(&format!("b-{}", ATTEMPTS.fetch_add(1, Relaxed)));
        let outcome = cluster.send(&with(op.clone(), json!({"assurance": "overlap"})));
        found = (outcome.assurance == Some(Assurance::Overlap)).then_some((op, outcome));
        found.is_some()
    });
    found.unwrap()
}

#[test]
fn overlap_answers_first_and_readers_wait_for_the_verdict() {
    let cluster = Cluster::start();
    cluster.stock("0-9999");
    cluster.set_round_trip_to_r(350.0);
    eventually("a local read sees the bundle pending", || {
        let (op, early) = book_on_overlap(&cluster);
        let room = early.holds[1].units[0];
        let local = cluster.send(&with(read_rooms(SHARED), json!({"consistency": "local"})));
        assert!(!at(&local, "/free").as_array().unwrap().contains(&json!(room)));
        let pending_seen = at(&local, "/pending") == json!([room]);

        let latest = cluster.send(&read_rooms(SHARED));
        assert_eq!(at(&latest, "/pending"), json!([]));
        assert!(at(&latest, "/booked").as_array().unwrap().contains(&json!(room)));
        let full = cluster.commit(ACCOUNT, &op);
        assert_eq!((full.assurance, full.height, full.holds), (Some(Assurance::Full), early.height, early.holds));
        pending_seen
    });
}

#[test]
fn a_reader_who_accepts_overlap_sees_the_bundle_booked_while_rail_is_dark() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9999");
    cluster.set_round_trip_to_r(700.0);
    let accepting = |read: Value| with(read, json!({"assurance": "overlap"}));
    eventually("rail goes dark before it has decided the bundle", || {
        let (op, early) = book_on_overlap(&cluster);
        // It may still vote while it stops.
        cluster.cut_off(&["r"]);
        cluster.stop("r");
        let (room, key) = (early.holds[1].units[0], &op["key"]);
        let booking = json!({"op": "read_booking", "partition": SHARED, "booking": key});
        let front_desk = with(booking.clone(), json!({"ledger": "hotel", "account": "market"}));
        let feed = json!({"op": "feed", "partition": SHARED});
        std::thread::sleep(std::time::Duration::from_secs(1));
        let strict = cluster.send(&with(booking.clone(), json!({"consistency": "local"})));
        cluster.cut_off(&[]);
        if at(&strict, "/booking/state") != "pending" {
            cluster.start_validator("r");
            cluster.commit(ACCOUNT, &bundle(&format!("after-{room}")));
            return false;
        }
        let has_it = |page: &Outcome| page.changes.iter().flatten().any(|change| *key == change.booking);
        assert!(!has_it(&cluster.send(&with(feed.clone(), json!({"consistency": "local"})))));

        eventually("the hotel goes solo", || {
            cluster.get::<Status>("gateway", "/v1/status").partitions[2].mode == Mode::Solo
        });
        cluster.start_gateway("late", |_| {});
        for name in ["late", "h"] {
            eventually(&format!("{name} counts the bundle"), || {
                let read = cluster.post(name, HOTEL, &accepting(front_desk.clone()));
                read.booking.is_some_and(|booking| booking.state == BookingState::Booked)
            });
        }
        cluster.stop("late");
        for booking in [booking, json!({"op": "read_booking", "booking": key})] {
            let read = cluster.send(&accepting(booking));
            assert_eq!((at(&read, "/booking/state"), read.assurance), (json!("booked"), Some(Assurance::Overlap)));
        }
        let rooms = cluster.send(&accepting(read_rooms(SHARED)));
        assert_eq!(at(&rooms, "/pending"), json!([]));
        assert!(at(&rooms, "/booked").as_array().unwrap().contains(&json!(room)));
        let after = json!({"consistency": "local", "after": [early.token, rooms.token]});
        let seats = with(read_rooms(SHARED), json!({"ledger": "rail", "pool": "seat"}));
        for pool in [read_rooms(SHARED), seats] {
            assert_eq!(cluster.send(&accepting(with(pool, after.clone()))).booked, rooms.booked);
        }
        let account = cluster.send(&accepting(json!({"op": "read_account", "partition": SHARED, "ledger": "hotel"})));
        assert_eq!(at(&account, "/account/units"), at(&rooms, "/booked").as_array().unwrap().len());
        let page = cluster.send(&accepting(feed.clone()));
        assert!(has_it(&page));

        cluster.start_validator("r");
        assert_eq!(cluster.commit(ACCOUNT, &op).holds, early.holds);
        assert_eq!(cluster.send(&with(feed, json!({"cursor": page.next}))).changes, Some(Vec::new()));
        true
    });
}

#[test]
fn a_latest_read_with_overlap_lacks_nothing_of_a_ledgers_own_business() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    cluster.commit(ACCOUNT, &bundle("first"));
    cluster.stop("r");
    let read = |node, token, op| {
        cluster.post(node, token, &with(json!({"partition": SHARED, "assurance": "overlap", "wait_ms": 500}), op))
    };
    let account = |ledger| json!({"op": "read_account", "ledger": ledger, "account": "market"});
    // For all that they know, rail goes on without them.
    for op in [json!({"op": "feed", "ledger": "rail"}), account("rail")] {
        for node in ["gateway", "h"] {
            assert_eq!(at(&read(node, RAIL, op.clone()), "/error/code"), "partition_unavailable");
        }
    }
    cluster.commit(
        HOTEL,
        &json!({"op": "suspend_account", "key": "s", "ledger": "hotel", "account": "market", "suspended": true}),
    );
    let patient = with(account("hotel"), json!({"wait_ms": PATIENCE.as_millis() as u64}));
    for (node, consistency) in [("gateway", "local"), ("gateway", "latest"), ("h", "latest")] {
        let op = with(patient.clone(), json!({"consistency": consistency}));
        assert_eq!(at(&read(node, HOTEL, op), "/account/suspended"), true, "{node}, {consistency}");
    }
}
