//! Units and quotas follow demand, between the hotel's base chain and its partition with rail.

use std::os::unix::fs::PermissionsExt;

use chimera_ops::{ErrorCode, Outcome, Reason, Status};
use serde_json::{Value, json};

use crate::cluster::*;

fn with_rooms_at_home(rooms: &str, rules: Value) -> Cluster {
    let cluster = Cluster::start();
    let stock = |ledger, pool, units, partition| json!({"op": "stock", "key": pool, "ledger": ledger, "pool": pool, "units": units, "partition": partition});
    cluster.commit(RAIL, &stock("rail", "seat", "0-999", SHARED));
    cluster.commit(HOTEL, &stock("hotel", "room", rooms, "hotel"));
    cluster
        .commit(HOTEL, &json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": ["room"], "rules": rules}));
    cluster
}

/// Sends `count` bookings from each side at once, through two gateways. Returns the rooms sold, and why others weren't.
fn rush(cluster: &mut Cluster, count: usize) -> (Vec<u16>, Vec<Reason>) {
    cluster.start_gateway("second", |_| {});
    cluster.await_ready("second");
    let send = |gateway: &str| {
        let keys =
            (0..count / 2).flat_map(|n| [bundle(&format!("{gateway}-t{n}")), room_alone(&format!("{gateway}-r{n}"))]);
        let lines: String = keys.map(|op| format!("{}\n", with(op, json!({"wait_ms": 60_000})))).collect();
        let answers = cluster.call(gateway, ACCOUNT, "/v1/stream", Some(&lines)).into_body();
        Vec::from_iter(answers.lines().map(|line| serde_json::from_str::<chimera_ops::Outcome>(line).unwrap()))
    };
    let outcomes = std::thread::scope(|scope| {
        let second = scope.spawn(|| send("second"));
        [send("gateway"), second.join().unwrap()].concat()
    });
    assert!(outcomes.len() == 2 * count && outcomes.iter().all(|outcome| outcome.is_final()), "{outcomes:?}");
    let holds = outcomes.iter().flat_map(|outcome| &outcome.holds).filter(|hold| hold.pool == "room");
    let mut sold: Vec<_> = holds.flat_map(|hold| hold.units.clone()).collect();
    sold.sort_unstable();
    (sold, outcomes.iter().filter_map(|outcome| outcome.reason).collect())
}

#[test]
fn the_last_room_goes_back_and_forth_and_is_sold_while_rail_is_dark() {
    let mut cluster = with_rooms_at_home("0-0", json!({"shared": true}));
    let cancel = |booking: &str, partition| {
        cluster.commit(
            ACCOUNT,
            &json!({"op": "cancel", "key": format!("no {booking}"), "partition": partition, "booking": booking}),
        )
    };
    for round in 0..3 {
        let (train, alone) = (format!("train {round}"), format!("alone {round}"));
        let first = cluster.commit(ACCOUNT, &bundle(&train));
        assert_eq!(cluster.send(&room_alone(&format!("late {round}"))).reason, Some(Reason::SoldOut));
        cancel(&train, SHARED);
        cluster.commit(ACCOUNT, &room_alone(&alone));
        cancel(&alone, "hotel");
        assert_eq!(cluster.commit(ACCOUNT, &bundle(&train)).height, first.height);
        assert_eq!(at(&cluster.send(&read_rooms("hotel")), "/free"), json!([0]), "a repeated key pulls nothing");
    }
    let hasty = cluster.send(&with(bundle("hasty"), json!({"wait_ms": 0})));
    assert_eq!(hasty.status, Status::Pending);
    eventually("it is booked all the same", || at(&cluster.send(&read_rooms(SHARED)), "/booked") == json!([0]));
    cancel("hasty", SHARED);
    // A later block settles the cancellation.
    cancel("hasty", SHARED);

    cluster.stop("r");
    cluster.commit(ACCOUNT, &room_alone("dark"));
    assert_eq!(cluster.send(&room_alone("darker")).reason, Some(Reason::SoldOut));
}

#[test]
fn the_acknowledgment_of_a_pull_waits_for_a_block_and_comes_without_one() {
    let mut cluster = with_rooms_at_home("0-0", json!({"shared": true}));
    // It knows of an arrival only by the acknowledgment.
    cluster.start_gateway("narrow", |config| config.node.partitions = Some(vec!["hotel".into()]));
    cluster.await_ready("narrow");
    let start = std::time::Instant::now();
    cluster.commit(ACCOUNT, &bundle("trip"));
    assert_eq!(or_null(&cluster.post("narrow", ACCOUNT, &read_rooms("hotel")), "/free/0"), Value::Null);
    let is_acknowledged = || cluster.get::<Value>("narrow", "/v1/status")["moves"] == json!([]);
    let has_waited = || start.elapsed().as_secs() >= 3;
    eventually("the status shows the pull", || !is_acknowledged() || has_waited());
    assert!(!is_acknowledged() || start.elapsed().as_secs() >= 6);
    eventually("it is acknowledged", is_acknowledged);
}

#[test]
fn a_silent_source_leaves_a_booking_pending_at_every_gateway_until_it_answers() {
    let mut cluster = with_rooms_at_home("0-0", json!({"shared": true}));
    let away = json!({"op": "move", "key": "m", "ledger": "hotel", "pools": ["room"], "count": 1, "from": "hotel", "to": SHARED});
    cluster.commit(HOTEL, &away);
    let restart = |cluster: &mut Cluster, only| {
        for name in ["s0", "s1"] {
            cluster.stop(name);
            cluster.start_validator_in(name, only);
            let nothing = with(room_alone(&format!("{name} {only:?}")), json!({"give_up": true}));
            eventually("the base chain goes on", || cluster.send(&nothing).is_final());
        }
    };
    restart(&mut cluster, Some("hotel"));
    // The first gateway sees the room and gets no answer. The other can't catch up with the source.
    cluster.start_gateway("late", |_| {});
    // A gateway that doesn't follow the source can't know either.
    cluster.start_gateway("narrow", |config| config.node.partitions = Some(vec!["hotel".into(), "rail".into()]));
    for (gateway, wait_ms) in [("gateway", 7_000), ("late", 1_000), ("narrow", 1_000)] {
        let mut answer = Outcome::default();
        eventually("the base chain is ready", || {
            answer = cluster.post(gateway, ACCOUNT, &with(room_alone("stay"), json!({"wait_ms": wait_ms})));
            answer.error.is_none()
        });
        assert_eq!(
            (answer.status, answer.reason, answer.passed_over),
            (Status::Pending, Some(Reason::Busy), vec![SHARED.into()])
        );
    }
    restart(&mut cluster, None);
    assert_eq!(cluster.post("late", ACCOUNT, &room_alone("stay")).status, Status::Committed);
    let refusal = cluster.post("late", ACCOUNT, &room_alone("another"));
    assert_eq!((refusal.status, refusal.reason, refusal.passed_over), (Status::Refused, Some(Reason::SoldOut), vec![]));
}

#[test]
fn units_in_a_partition_that_a_gateway_does_not_follow_count_unless_that_is_closed_to_the_account() {
    let mut cluster = with_rooms_at_home("0-0", json!({"shared": true}));
    let away = json!({"op": "move", "key": "m", "ledger": "hotel", "pools": ["room"], "count": 1, "from": "hotel", "to": SHARED});
    cluster.commit(HOTEL, &away);
    cluster.start_gateway("narrow", |config| config.node.partitions = Some(vec!["hotel".into()]));
    cluster.await_ready("narrow");
    let answer = cluster.post("narrow", ACCOUNT, &with(room_alone("stay"), json!({"wait_ms": 2_000})));
    assert_eq!((answer.status, answer.passed_over), (Status::Pending, vec![SHARED.into()]));

    cluster.commit(
        RAIL,
        &json!({"op": "admit_account", "key": "out", "ledger": "rail", "account": "market", "identities": []}),
    );
    // The other gateway goes on following the partition with its operators' keys.
    for gateway in ["narrow", "gateway"] {
        let refusal = cluster.post(gateway, ACCOUNT, &room_alone(gateway));
        assert_eq!(
            (refusal.status, refusal.reason, refusal.passed_over),
            (Status::Refused, Some(Reason::SoldOut), vec![SHARED.into()])
        );
    }

    let identities = [secret("market").identity()];
    cluster.commit(
        RAIL,
        &json!({"op": "admit_account", "key": "in", "ledger": "rail", "account": "market", "identities": identities}),
    );
    let answer = cluster.post("narrow", ACCOUNT, &with(room_alone("admitted"), json!({"wait_ms": 1_000})));
    assert_eq!(answer.status, Status::Pending);
}

#[test]
fn the_first_option_is_taken_wherever_its_units_lie() {
    let cluster = with_rooms_at_home("0-0", json!({"shared": true}));
    for (pool, partition) in [("near", SHARED), ("far", "hotel")] {
        let stock = json!({"op": "stock", "key": pool, "ledger": "hotel", "pool": pool, "units": "0-999", "partition": partition});
        cluster.commit(HOTEL, &stock);
    }
    let got = |key: &str, fallback: &str, seats: usize| {
        let options = ["room", fallback].map(|pool| json!({"pools": [pool], "count": 1}));
        let legs =
            [json!({"ledger": "hotel", "any_of": options}), json!({"ledger": "rail", "pools": ["seat"], "count": 1})];
        let outcome = cluster.commit(ACCOUNT, &json!({"op": "book", "key": key, "legs": legs[..=seats]}));
        at(&outcome, "/holds/0/pool")
    };
    // A source that is slow counts as out of reach.
    let mut keys = (0..).map(|number| format!("k{number}"));
    eventually("a room comes from the base chain", || got(&keys.next().unwrap(), "near", 1) == "room");
    let away =
        json!({"op": "stock", "key": "m", "ledger": "hotel", "pool": "room", "units": "1-1", "partition": SHARED});
    cluster.commit(HOTEL, &away);
    eventually("one goes there", || got(&keys.next().unwrap(), "far", 0) == "room");
    assert_eq!([got("near", "near", 1), got("far", "far", 0)], ["near", "far"]);
}

#[test]
fn an_earlier_option_beyond_a_cap_is_not_pulled() {
    let cluster = with_rooms_at_home("0-9", json!({"shared": true, "max_per_account": 1}));
    let stock =
        json!({"op": "stock", "key": "n", "ledger": "hotel", "pool": "near", "units": "0-9", "partition": SHARED});
    cluster.commit(HOTEL, &stock);
    cluster.commit(ACCOUNT, &room_alone("all of the cap"));
    let mut trip = bundle("trip");
    trip["legs"][1] =
        json!({"ledger": "hotel", "any_of": [{"pools": ["room"], "count": 1}, {"pools": ["near"], "count": 1}]});
    assert_eq!(at(&cluster.commit(ACCOUNT, &trip), "/holds/1/pool"), "near");
    assert_eq!(at(&cluster.send(&read_rooms("hotel")), "/free"), json!(Vec::from_iter(1..10)));
}

#[test]
fn a_committed_amendment_is_repeated_without_the_units_that_it_once_pulled() {
    let mut cluster = with_rooms_at_home("0-0", json!({"shared": true}));
    let stock = json!({"op": "stock", "key": "suite", "ledger": "hotel", "pool": "suite", "units": "0-0", "partition": "hotel"});
    cluster.commit(HOTEL, &stock);
    cluster.commit(ACCOUNT, &room_alone("stay"));
    let amend = |pool| {
        json!({"op": "amend", "key": format!("to {pool}"), "ledger": "hotel", "partition": "hotel", "account": "market",
            "booking": "stay", "leg": 0, "reason": "leak", "to": {"pools": [pool], "count": 1}})
    };
    cluster.commit(HOTEL, &amend("suite"));
    let back = cluster.commit(HOTEL, &amend("room"));
    cluster.commit(HOTEL, &with(amend("suite"), json!({"key": "again"})));
    cluster.commit(ACCOUNT, &bundle("takes the room away"));
    // This gateway can't see whether the room is free there.
    cluster.start_gateway("narrow", |config| config.node.partitions = Some(vec!["hotel".into()]));
    cluster.await_ready("narrow");
    assert_eq!(cluster.post("narrow", HOTEL, &amend("room")).height, back.height);
}

#[test]
fn the_repeat_of_a_booking_whose_pulls_were_given_up_is_not_turned_away() {
    let mut cluster = with_rooms_at_home("0-0", json!({"shared": true}));
    let placed =
        json!({"op": "stock", "key": "p", "ledger": "hotel", "pool": "placed", "units": "0-999", "partition": SHARED});
    cluster.commit(HOTEL, &placed);
    let trip = |key: String| {
        let legs = [("rail", "seat"), ("hotel", "placed")];
        let legs = legs.map(|(ledger, pool)| json!({"ledger": ledger, "pools": [pool], "count": 1}));
        json!({"op": "book", "key": key, "legs": legs})
    };
    cluster.commit(ACCOUNT, &trip("first".into()));
    ["s0", "s1"].into_iter().for_each(|name| cluster.stop(name));
    let own = with(bundle("own"), json!({"wait_ms": 0}));
    assert_eq!(cluster.send(&own).status, Status::Pending);
    // These close the gate, and outlast the gateway's patience with the first.
    let line = |n| format!("{}\n", with(trip(format!("b{n}")), json!({"wait_ms": 8_000})));
    cluster.call("gateway", ACCOUNT, "/v1/stream", Some(&String::from_iter((0..200).map(line))));
    assert_eq!(cluster.send(&own).status, Status::Pending);
}

#[test]
fn a_partition_is_found_closed_although_its_first_leader_is_down() {
    let mut cluster = with_rooms_at_home("0-0", json!({"shared": true}));
    cluster.commit(ACCOUNT, &room_alone("last"));
    let out = json!({"op": "admit_account", "key": "out", "ledger": "rail", "account": "market", "identities": []});
    cluster.commit(RAIL, &out);
    cluster.start_gateway("agency", |config| config.operator_keys.clear());
    let book =
        |cluster: &Cluster, key| cluster.post("agency", ACCOUNT, &with(room_alone(key), json!({"wait_ms": 5_000})));
    eventually("a refusal", || book(&cluster, "before").reason == Some(Reason::SoldOut));
    let status: serde_json::Value = cluster.get("agency", "/v1/status");
    cluster.stop(status["partitions"][2]["leader"].as_str().unwrap());
    cluster.stop("agency");
    cluster.start_gateway("agency", |config| config.operator_keys.clear());
    eventually("a refusal without that leader", || book(&cluster, "after").reason == Some(Reason::SoldOut));
}

#[test]
fn a_gateway_that_is_behind_lets_nothing_be_refused_for_what_it_has_not_seen() {
    let mut cluster = with_rooms_at_home("0-0", json!({"shared": true}));
    let stock = |pool: &str, units| json!({"op": "stock", "key": format!("more {pool}"), "ledger": "hotel", "pool": pool, "units": units, "partition": "hotel"});
    cluster.commit(HOTEL, &stock("suite", "0-0"));
    cluster.commit(ACCOUNT, &room_alone("first"));
    cluster.start_gateway("behind", |_| {});
    cluster.await_ready("behind");
    cluster.cut_off(&["behind"]);
    let read = with(read_rooms(SHARED), json!({"consistency": "latest", "wait_ms": 200}));
    eventually("the cut holds", || cluster.post("behind", ACCOUNT, &read).error.is_some());

    cluster.commit(HOTEL, &stock("room", "1-1"));
    let rules = json!({"shared": true});
    cluster
        .commit(HOTEL, &json!({"op": "set_rules", "key": "s", "ledger": "hotel", "pools": ["suite"], "rules": rules}));
    let bookings = ["room", "suite"].map(|pool| {
        let legs = json!([{"ledger": "hotel", "pools": [pool], "count": 1}, {"ledger": "rail", "pools": ["seat"], "count": 1}]);
        json!({"op": "book", "key": pool, "legs": legs})
    });
    for booking in &bookings {
        assert!(!cluster.post("behind", ACCOUNT, &with(booking.clone(), json!({"wait_ms": 50}))).is_final());
    }
    cluster.cut_off(&[]);
    for booking in &bookings {
        let mut answer = Outcome::default();
        eventually("the gateway is back", || {
            answer = cluster.post("behind", ACCOUNT, booking);
            answer.is_final()
        });
        assert_eq!(answer.reason, None, "{booking}");
    }
}

#[test]
fn an_account_that_has_cancelled_can_use_its_cap_again_at_once_anywhere() {
    let cluster = with_rooms_at_home("0-9", json!({"shared": true, "max_per_account": 1}));
    for round in 0..12 {
        let (book, partition) =
            if round % 4 < 2 { (bundle as fn(&str) -> Value, SHARED) } else { (room_alone as _, "hotel") };
        let key = format!("stay {round}");
        cluster.commit(ACCOUNT, &book(&key));
        let over = if round % 2 == 0 { bundle(&format!("over {round}")) } else { room_alone(&format!("over {round}")) };
        let refusal = cluster.send(&over);
        assert_eq!((refusal.status, refusal.reason), (Status::Refused, Some(Reason::MaxPerAccount)));
        cluster.commit(
            ACCOUNT,
            &json!({"op": "cancel", "key": format!("no {key}"), "partition": partition, "booking": key}),
        );
    }
}

#[test]
fn a_booking_that_no_units_would_help_pulls_none() {
    let cluster = with_rooms_at_home("0-1", json!({"shared": true, "max_per_account": 1}));
    cluster.commit(ACCOUNT, &room_alone("first"));
    let refuses = |booking: Value, reason| {
        let refusal = cluster.send(&with(booking, json!({"wait_ms": PATIENCE.as_millis() as u64})));
        assert_eq!((refusal.status, refusal.reason), (Status::Refused, Some(reason)));
        assert_eq!(at(&cluster.send(&read_rooms("hotel")), "/free"), json!([1]), "{reason:?}");
    };
    refuses(bundle("capped"), Reason::MaxPerAccount);
    let mut either = bundle("either");
    let options = json!([{"pools": ["room"], "count": 1}, {"pools": ["none"], "count": 1}]);
    either["legs"] = json!([{"ledger": "hotel", "any_of": options}, {"ledger": "rail", "pools": ["seat"], "count": 1}]);
    refuses(either, Reason::MaxPerAccount);
    refuses(with(bundle("instead"), json!({"replaces": "nothing"})), Reason::UnknownBooking);
    let rules = json!({"shared": true});
    cluster
        .commit(HOTEL, &json!({"op": "set_rules", "key": "s", "ledger": "hotel", "pools": ["room"], "rules": rules}));
    cluster.commit(
        RAIL,
        &json!({"op": "limit_account", "key": "l", "ledger": "rail", "account": "market", "max_units": 0}),
    );
    refuses(bundle("limited"), Reason::AccountLimit);
}

#[test]
fn what_a_later_leg_lacks_or_breaks_is_not_reported_as_an_earlier_leg_being_sold_out() {
    let cluster = with_rooms_at_home("0-9", json!({"shared": true}));
    let legs = json!([{"ledger": "hotel", "pools": ["room"], "count": 1}, {"ledger": "rail", "pools": ["seat"], "units": [1_000]}]);
    let refusal =
        cluster.send(&json!({"op": "book", "key": "j", "legs": legs, "wait_ms": PATIENCE.as_millis() as u64}));
    assert_eq!((refusal.reason, refusal.leg), (Some(Reason::UnitUnavailable), Some(1)));
    let rules = json!({"min_pools": 2});
    cluster.commit(RAIL, &json!({"op": "set_rules", "key": "r", "ledger": "rail", "pools": ["seat"], "rules": rules}));
    let legs =
        json!([{"ledger": "hotel", "pools": ["room"], "count": 1}, {"ledger": "rail", "pools": ["seat"], "count": 1}]);
    let refusal =
        cluster.send(&json!({"op": "book", "key": "k", "legs": legs, "wait_ms": PATIENCE.as_millis() as u64}));
    assert_eq!((refusal.reason, refusal.leg), (Some(Reason::MinPools), Some(1)));
}

#[test]
fn a_later_legs_pool_that_is_not_on_sale_is_not_reported_as_an_earlier_leg_being_sold_out() {
    let cluster = with_rooms_at_home("0-9", json!({"shared": true}));
    cluster.commit(RAIL, &json!({"op": "retire", "key": "r", "ledger": "rail", "pools": ["seat"]}));
    for pool in ["seat", "none"] {
        let legs = json!([{"ledger": "hotel", "pools": ["room"], "count": 1}, {"ledger": "rail", "pools": [pool], "count": 1}]);
        let refusal =
            cluster.send(&json!({"op": "book", "key": pool, "legs": legs, "wait_ms": PATIENCE.as_millis() as u64}));
        assert_eq!((refusal.reason, refusal.leg), (Some(Reason::UnknownPool), Some(1)));
    }
}

/// A bundle with a seat, and with the same rooms for these nights.
fn stay(key: &str, nights: &[&str], count: u8) -> Value {
    let rooms = json!({"ledger": "hotel", "pools": nights, "count": count, "same_units": true});
    let legs = [rooms, json!({"ledger": "rail", "pools": ["seat"], "count": 1})];
    json!({"op": "book", "key": key, "legs": legs, "wait_ms": PATIENCE.as_millis() as u64})
}

fn limit_rooms(cluster: &Cluster, max_units: u32) {
    let limit =
        json!({"op": "limit_account", "key": "l", "ledger": "hotel", "account": "market", "max_units": max_units});
    cluster.commit(HOTEL, &limit);
}

#[test]
fn a_held_extension_at_a_cap_pulls_the_next_night_of_its_own_room() {
    let nights = ["room", "next", "last"];
    for (cap, max_units, reason) in
        [(1, 9, Reason::MaxPerAccount), (9, 2, Reason::AccountLimit), (0, 2, Reason::AccountLimit)]
    {
        let cluster = with_rooms_at_home("7-7", json!({"shared": true}));
        let stock = |key, pools: &[&str], units, partition| json!({"op": "stock", "key": key, "ledger": "hotel", "pools": pools, "units": units, "partition": partition});
        cluster.commit(ACCOUNT, &bundle("old"));
        cluster.commit(HOTEL, &stock("own", &["next"], "7-7", "hotel"));
        cluster.commit(HOTEL, &stock("other", &nights, "3-3", SHARED));
        let rules = json!({"shared": true, "max_per_account": (cap > 0).then_some(cap)});
        cluster
            .commit(HOTEL, &json!({"op": "set_rules", "key": "s", "ledger": "hotel", "pools": nights, "rules": rules}));
        limit_rooms(&cluster, max_units);
        let extend = |night| {
            cluster.send(&with(stay(night, &["room", night], 1), json!({"replaces": "old", "hold_ms": 600_000})))
        };
        let refusal = extend("last");
        assert_eq!((refusal.status, refusal.reason), (Status::Refused, Some(reason)));
        let held = extend("next");
        assert_eq!((held.status, held.reason), (Status::Committed, None));
        assert_eq!(held.holds[1].units, [7]);
    }
}

#[test]
fn a_change_of_a_booking_that_cannot_be_replaced_pulls_nothing() {
    let cluster = with_rooms_at_home("0-0", json!({"shared": true}));
    let pools = ["fixed", "changing"];
    cluster.commit(
        HOTEL,
        &json!({"op": "stock", "key": "o", "ledger": "hotel", "pools": pools, "units": "0-9", "partition": SHARED}),
    );
    let rules = json!({"cancel_until_ms": 1_000_000_000_000u64});
    cluster
        .commit(HOTEL, &json!({"op": "set_rules", "key": "s", "ledger": "hotel", "pools": ["fixed"], "rules": rules}));
    pools.into_iter().for_each(|pool| _ = cluster.commit(ACCOUNT, &stay(pool, &[pool], 1)));
    let change =
        |old, pool| with(stay(&format!("{old} to {pool}"), &[pool], 1), json!({"replaces": old, "hold_ms": 600_000}));
    cluster.commit(ACCOUNT, &change("changing", "changing"));
    for (old, reason) in pools.into_iter().zip([Reason::CancelUntilMs, Reason::ReplacementOpen]) {
        assert_eq!(cluster.send(&change(old, "room")).reason, Some(reason));
        assert_eq!(at(&cluster.send(&read_rooms("hotel")), "/free"), json!([0]));
    }
}

#[test]
fn an_option_past_the_accounts_limit_is_passed_over_wherever_the_units_lie() {
    let cluster = with_rooms_at_home("0-9", json!({"shared": true}));
    cluster.commit(
        HOTEL,
        &json!({"op": "stock", "key": "d", "ledger": "hotel", "pool": "double", "units": "0-9", "partition": SHARED}),
    );
    limit_rooms(&cluster, 2);
    let (small, large) = (json!({"pools": ["room"], "count": 1}), json!({"pools": ["double"], "count": 3}));
    let book = |key, options: [&Value; 2], replaces: Option<&str>| {
        let mut booking = with(bundle(key), json!({"replaces": replaces, "wait_ms": PATIENCE.as_millis() as u64}));
        booking["legs"][1] = json!({"ledger": "hotel", "any_of": options});
        let outcome = cluster.send(&booking);
        outcome.reason.map_or_else(|| Ok(outcome.holds[1].pool.clone()), |reason| Err((outcome.status, reason)))
    };
    assert_eq!(book("a", [&small, &large], None), Ok("room".into()));
    assert_eq!(book("b", [&large, &small], None), Ok("room".into()));
    assert_eq!(book("c", [&large, &small], Some("b")), Ok("room".into()));
    assert_eq!(book("d", [&small, &large], None), Err((Status::Refused, Reason::AccountLimit)));
}

#[test]
fn a_change_from_a_retired_pool_pulls_the_option_that_is_within_the_limit() {
    let cluster = with_rooms_at_home("0-9", json!({"shared": true}));
    let stock = json!({"op": "stock", "key": "d", "ledger": "hotel", "pools": ["past", "double"], "units": "0-9"});
    cluster.commit(HOTEL, &with(stock, json!({"partition": SHARED})));
    limit_rooms(&cluster, 2);
    let mut old = bundle("old");
    old["legs"][1] = json!({"ledger": "hotel", "pools": ["past"], "count": 2});
    cluster.commit(ACCOUNT, &old);
    cluster.commit(HOTEL, &json!({"op": "retire", "key": "gone", "ledger": "hotel", "pools": ["past"]}));
    let read = json!({"op": "read_account", "partition": SHARED, "ledger": "hotel"});
    eventually("they stop counting", || cluster.send(&read).account.is_some_and(|own| own.units == 0));
    let mut new = with(bundle("new"), json!({"replaces": "old", "wait_ms": PATIENCE.as_millis() as u64}));
    let options = json!([{"pools": ["double"], "count": 3}, {"pools": ["room"], "count": 1}]);
    new["legs"][1] = json!({"ledger": "hotel", "any_of": options});
    let outcome = cluster.send(&new);
    assert_eq!((outcome.status, outcome.reason), (Status::Committed, None));
}

#[test]
fn a_replacement_that_grows_past_the_accounts_limit_pulls_nothing() {
    let cluster = with_rooms_at_home("0-1", json!({"shared": true}));
    cluster.commit(
        HOTEL,
        &json!({"op": "stock", "key": "n", "ledger": "hotel", "pool": "next", "units": "5-5", "partition": "hotel"}),
    );
    let rules = json!({"shared": true});
    cluster
        .commit(HOTEL, &json!({"op": "set_rules", "key": "s", "ledger": "hotel", "pools": ["next"], "rules": rules}));
    cluster.commit(ACCOUNT, &bundle("old"));
    limit_rooms(&cluster, 1);
    let held = |booking| with(booking, json!({"hold_ms": 600_000}));
    for booking in [stay("more", &["room"], 2), held(stay("held", &["room"], 2)), held(stay("later", &["next"], 1))] {
        let refusal = cluster.send(&with(booking, json!({"replaces": "old"})));
        assert_eq!((refusal.status, refusal.reason), (Status::Refused, Some(Reason::AccountLimit)));
        for (pool, unit) in [("room", 1), ("next", 5)] {
            assert_eq!(at(&cluster.send(&with(read_rooms("hotel"), json!({"pool": pool}))), "/free"), json!([unit]));
        }
    }
}

#[test]
fn a_cap_refuses_no_booking_for_how_many_options_it_has_or_for_the_order_of_its_legs() {
    let cluster = with_rooms_at_home("0-9", json!({"max_per_account": 2}));
    let seat_0 = json!({"ledger": "hotel", "pools": ["room"], "units": [0]});
    let legs = json!([{"ledger": "hotel", "pools": ["room"], "count": 1}, seat_0]);
    let out = json!({"op": "move", "key": "m", "ledger": "hotel", "pools": ["room"], "units": [9], "from": "hotel", "to": SHARED});
    cluster.commit(HOTEL, &out);
    cluster.commit(ACCOUNT, &json!({"op": "book", "key": "party", "legs": legs}));

    let nights = |kind| Vec::from_iter((0..14).map(|night| format!("{kind}/{night}")));
    let pools = Vec::from_iter((0..32).flat_map(nights));
    cluster.commit(
        HOTEL,
        &json!({"op": "stock", "key": "s", "ledger": "hotel", "pools": pools, "units": "0-9", "partition": SHARED}),
    );
    let rules = json!({"max_per_account": 2});
    cluster
        .commit(HOTEL, &json!({"op": "set_rules", "key": "wide", "ledger": "hotel", "pools": pools, "rules": rules}));
    let options = Vec::from_iter((0..32).map(|kind| json!({"pools": nights(kind), "count": 2})));
    let legs = json!([{"ledger": "hotel", "any_of": options}, {"ledger": "rail", "pools": ["seat"], "count": 1}]);
    cluster.commit(ACCOUNT, &json!({"op": "book", "key": "any", "legs": legs}));
}

#[test]
fn a_search_that_is_cut_short_is_refused_under_a_cap_if_nothing_can_be_pulled() {
    let cluster = with_rooms_at_home("0-999", json!({"max_per_account": 10_000}));
    cluster.commit(
        HOTEL,
        &json!({"op": "stock", "key": "s", "ledger": "hotel", "pool": "suite", "units": "0-0", "partition": "hotel"}),
    );
    let party = |first: usize| json!({"pools": ["room"], "units": Vec::from_iter(first..first + 16)});
    let leg = |(leg, options): (usize, usize)| json!({"ledger": "hotel", "any_of": Vec::from_iter((0..options).map(|at| party(100 * leg + 16 * at)))});
    let mut legs = Vec::from_iter([1, 2, 4, 4, 4, 4, 4].into_iter().enumerate().map(leg));
    legs.push(json!({"ledger": "hotel", "pools": ["room", "suite"], "count": 1, "same_units": true}));
    let answer = cluster.post(
        "gateway",
        ACCOUNT,
        &json!({"op": "book", "key": "k", "legs": legs, "wait_ms": PATIENCE.as_millis() as u64}),
    );
    assert_eq!((answer.status, answer.reason), (Status::Refused, Some(Reason::TooComplex)));
}

#[test]
fn an_option_that_would_pass_a_cap_is_passed_over_for_one_whose_units_or_quota_are_elsewhere() {
    let cluster = with_rooms_at_home("0-9", json!({"shared": true, "max_per_account": 1}));
    let kinds = ["room", "suite", "loft", "tent"];
    for (pool, partition, rules) in [
        ("suite", SHARED, json!({"max_per_account": 1})),
        ("loft", "hotel", json!({"shared": true, "max_per_account": 1})),
        ("tent", "hotel", json!({"shared": true})),
    ] {
        let units = if pool == "tent" { "0-0" } else { "0-9" };
        cluster.commit(HOTEL, &json!({"op": "stock", "key": pool, "ledger": "hotel", "pool": pool, "units": units, "partition": partition}));
        cluster.commit(
            HOTEL,
            &json!({"op": "set_rules", "key": format!("r {pool}"), "ledger": "hotel", "pools": [pool], "rules": rules}),
        );
    }
    let any_kind = |key: &str| {
        let options = kinds.map(|pool| json!({"pools": [pool], "count": 1}));
        json!({"op": "book", "key": key, "legs": [{"ledger": "rail", "pools": ["seat"], "count": 1}, {"ledger": "hotel", "any_of": options}]})
    };
    cluster.commit(ACCOUNT, &room_alone("elsewhere"));
    for kind in &kinds[1..] {
        assert_eq!(cluster.commit(ACCOUNT, &any_kind(kind)).holds[1].pool, *kind);
    }
    let refusal = cluster.send(&any_kind("one too many"));
    assert_eq!((refusal.status, refusal.reason, refusal.leg), (Status::Refused, Some(Reason::MaxPerAccount), Some(1)));
}

#[test]
fn units_in_a_partition_that_has_removed_the_account_count_against_its_cap_until_they_are_revoked() {
    let cluster = with_rooms_at_home("0-9", json!({"shared": true, "max_per_account": 2}));
    cluster.commit(
        HOTEL,
        &json!({"op": "stock", "key": "t", "ledger": "hotel", "pool": "tent", "units": "0-9", "partition": "hotel"}),
    );
    cluster.commit(ACCOUNT, &bundle("there"));
    cluster.commit(ACCOUNT, &room_alone("here"));
    let out = json!({"op": "admit_account", "key": "out", "ledger": "rail", "account": "market", "identities": []});
    cluster.commit(RAIL, &out);
    let book = |key: &str, pools: &[&str]| {
        let options = Vec::from_iter(pools.iter().map(|pool| json!({"pools": [pool], "count": 1})));
        let legs = [json!({"ledger": "hotel", "any_of": options})];
        let outcome =
            cluster.send(&json!({"op": "book", "key": key, "legs": legs, "wait_ms": PATIENCE.as_millis() as u64}));
        outcome.reason.map_or_else(|| Ok(outcome.holds[0].pool.clone()), Err)
    };
    std::thread::scope(|scope| {
        scope.spawn(|| assert_eq!(book("either", &["room", "tent"]), Ok("tent".into())));
        assert_eq!(book("third", &["room"]), Err(Reason::MaxPerAccount));
    });
    let revoke = json!({"op": "revoke", "key": "v", "ledger": "hotel", "partition": SHARED, "account": "market", "booking": "there", "reason": "gone"});
    cluster.commit(HOTEL, &revoke);
    assert_eq!(book("second", &["room", "tent"]), Ok("room".into()));
}

#[test]
fn units_in_a_partition_that_has_removed_the_account_count_while_that_partner_is_dark() {
    let mut cluster = with_rooms_at_home("0-9", json!({"shared": true, "max_per_account": 1}));
    cluster.commit(ACCOUNT, &bundle("there"));
    let out = json!({"op": "admit_account", "key": "out", "ledger": "rail", "account": "market", "identities": []});
    cluster.commit(RAIL, &out);
    cluster.stop("r");
    // The first still follows the partition as an operator, and so gets its pulls through.
    cluster.start_gateway("second", |config| {
        config.operator_keys.clear();
        config.api.tokens.set_extension("second");
        std::fs::write(&config.api.tokens, format!("account = ['{ACCOUNT}']")).unwrap();
        std::fs::set_permissions(&config.api.tokens, PermissionsExt::from_mode(0o600)).unwrap();
    });
    let refused = (Status::Refused, Some(Reason::MaxPerAccount));
    eventually("the new gateway has caught up", || {
        let outcome = cluster.post("second", ACCOUNT, &room_alone("here"));
        let is_behind = outcome.error.as_ref().is_some_and(|error| error.code == ErrorCode::Behind);
        assert!(is_behind || (outcome.status, outcome.reason) == refused, "{outcome:?}");
        !is_behind
    });
    let outcome = cluster.send(&with(room_alone("again"), json!({"wait_ms": PATIENCE.as_millis() as u64})));
    assert_eq!((outcome.status, outcome.reason), refused);
}

#[test]
fn one_attempt_counts_the_units_in_a_partition_that_has_removed_the_account_without_a_second_recall() {
    let cluster = with_rooms_at_home("0-9", json!({"shared": true, "max_per_account": 1}));
    cluster.commit(ACCOUNT, &bundle("there"));
    let out = json!({"op": "admit_account", "key": "out", "ledger": "rail", "account": "market", "identities": []});
    cluster.commit(RAIL, &out);
    eventually("an attempt is refused", || {
        // Recalls are 10 s apart, so one is due as each attempt begins, and no other before it ends.
        std::thread::sleep(std::time::Duration::from_secs(10));
        let outcome = cluster.send(&with(room_alone("here"), json!({"wait_ms": 8_000})));
        (outcome.status, outcome.reason) == (Status::Refused, Some(Reason::MaxPerAccount))
    });
}

#[test]
fn clients_that_never_pass_a_cap_together_are_never_refused_as_they_change_partitions() {
    const CLIENTS: usize = 4;
    let cluster = with_rooms_at_home("0-19", json!({"max_per_account": CLIENTS}));
    cluster.commit(HOTEL, &json!({"op": "move", "key": "m", "ledger": "hotel", "pools": ["room"], "count": 10, "from": "hotel", "to": SHARED}));
    // The shared partition then answers long after the base chain.
    cluster.set_round_trip_to_r(60.0);
    let client = |client: usize| {
        for round in 0..10 {
            let key = format!("{client}-{round}");
            let (booking, partition) =
                if (client + round).is_multiple_of(2) { (bundle(&key), SHARED) } else { (room_alone(&key), "hotel") };
            cluster.commit(ACCOUNT, &booking);
            cluster.commit(
                ACCOUNT,
                &json!({"op": "cancel", "key": format!("no {key}"), "partition": partition, "booking": key}),
            );
        }
    };
    std::thread::scope(|scope| (0..CLIENTS).for_each(|number| drop(scope.spawn(move || client(number)))));
}

#[test]
fn an_account_at_its_cap_is_refused_while_its_units_elsewhere_keep_turning_over() {
    const CLIENTS: usize = 16;
    let cluster = with_rooms_at_home("0-39", json!({"max_per_account": CLIENTS + 1}));
    cluster.commit(HOTEL, &json!({"op": "move", "key": "m", "ledger": "hotel", "pools": ["room"], "count": 20, "from": "hotel", "to": SHARED}));
    cluster.commit(ACCOUNT, &room_alone("kept"));
    (0..CLIENTS).for_each(|client| _ = cluster.commit(ACCOUNT, &bundle(&format!("{client}-0"))));
    cluster.set_round_trip_to_r(60.0);
    let answer = std::thread::scope(|scope| {
        let (cluster, (begun, all_begun)) = (&cluster, std::sync::mpsc::channel());
        for (client, begun) in std::iter::repeat_n(begun, CLIENTS).enumerate() {
            scope.spawn(move || {
                let key = |round: usize| format!("{client}-{round}");
                for round in (0..).take_while(|_| begun.send(()).is_ok()) {
                    cluster.commit(ACCOUNT, &with(bundle(&key(round + 1)), json!({"replaces": key(round)})));
                }
            });
        }
        all_begun.iter().take(2 * CLIENTS).for_each(drop);
        cluster.post("gateway", ACCOUNT, &with(room_alone("over"), json!({"wait_ms": PATIENCE.as_millis() as u64})))
    });
    assert_eq!((answer.status, answer.reason), (Status::Refused, Some(Reason::MaxPerAccount)));
}

#[test]
fn a_rush_from_both_sides_sells_every_room_once() {
    let mut cluster = with_rooms_at_home("0-149", json!({"shared": true}));
    let (sold, reasons) = rush(&mut cluster, 100);
    assert_eq!((sold, reasons), (Vec::from_iter(0..150), vec![Reason::SoldOut; 50]));
}

#[test]
fn a_cap_holds_across_partitions_and_can_be_used_up() {
    let mut cluster = with_rooms_at_home("0-149", json!({"shared": true, "max_per_account": 31}));
    let (sold, reasons) = rush(&mut cluster, 30);
    assert_eq!((sold.len(), reasons), (31, vec![Reason::MaxPerAccount; 29]));
}

#[test]
fn a_search_counts_the_units_that_are_free_in_all_of_its_pools() {
    let cluster = with_rooms_at_home("0-9", json!({}));
    cluster.commit(
        HOTEL,
        &json!({"op": "stock", "key": "n", "ledger": "hotel", "pool": "next", "units": "7-20", "partition": "hotel"}),
    );
    let search =
        json!({"op": "search", "partition": "hotel", "ledger": "hotel", "pools": ["room", "next"], "same_units": true});
    assert_eq!(at(&cluster.send(&search), "/free"), 3);
}

#[test]
fn a_replacement_keeps_a_room_and_pulls_another_up_to_its_cap() {
    let cluster = with_rooms_at_home("0-9", json!({"shared": true, "max_per_account": 2}));
    let room = json!({"ledger": "hotel", "pools": ["room"], "count": 1});
    let mut legs = vec![json!({"ledger": "rail", "pools": ["seat"], "count": 1}), room.clone()];
    cluster.commit(ACCOUNT, &json!({"op": "book", "key": "a", "legs": legs}));
    legs = vec![json!({"ledger": "rail", "keep": 0}), json!({"ledger": "hotel", "keep": 1}), room];
    let second = cluster.commit(ACCOUNT, &json!({"op": "book", "key": "b", "replaces": "a", "legs": legs}));
    let holds = second.holds.iter().map(|hold| (&*hold.pool, hold.units[0]));
    assert_eq!(Vec::from_iter(holds), [("seat", 0), ("room", 0), ("room", 1)]);
    legs.insert(2, json!({"ledger": "hotel", "keep": 2}));
    let third = cluster.send(&json!({"op": "book", "key": "c", "replaces": "b", "legs": legs}));
    assert_eq!((third.reason, third.leg), (Some(Reason::MaxPerAccount), Some(3)));
}

#[test]
fn a_refusal_for_a_cap_does_not_blame_a_shared_pool_that_its_partition_has_never_had() {
    let cluster = with_rooms_at_home("0-9", json!({"shared": true}));
    let stock =
        json!({"op": "stock", "key": "s", "ledger": "rail", "pool": "capped", "units": "0-9", "partition": "rail"});
    cluster.commit(RAIL, &stock);
    let rules = json!({"shared": true, "max_per_account": 1});
    cluster
        .commit(RAIL, &json!({"op": "set_rules", "key": "r", "ledger": "rail", "pools": ["capped"], "rules": rules}));
    let options = ["none", "capped"].map(|pool| json!({"pools": [pool], "count": 2}));
    let legs = json!([{"ledger": "hotel", "pools": ["room"], "count": 1}, {"ledger": "rail", "any_of": options}]);
    let refusal =
        cluster.send(&json!({"op": "book", "key": "k", "legs": legs, "wait_ms": PATIENCE.as_millis() as u64}));
    assert_eq!((refusal.status, refusal.leg), (Status::Refused, Some(1)), "{refusal:?}");
}
