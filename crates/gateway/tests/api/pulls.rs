//! Units and quotas follow demand, between the hotel's base chain and its partition with rail.

use chimera_ops::{Outcome, Reason, Status};
use serde_json::{Value, json};

use crate::cluster::*;

pub fn with_rooms_at_home(rooms: &str, rules: Value) -> Cluster {
    let cluster = Cluster::start();
    let stock = |ledger, pool, units, partition| json!({"op": "stock", "key": pool, "ledger": ledger, "pool": pool, "units": units, "partition": partition});
    cluster.commit(RAIL, &stock("rail", "seat", "0-999", SHARED));
    cluster.commit(HOTEL, &stock("hotel", "room", rooms, "hotel"));
    cluster
        .commit(HOTEL, &json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": ["room"], "rules": rules}));
    cluster
}

/// Sends `count` bookings from each side at once, through two gateways. Returns the rooms sold, and why others weren't.
pub fn rush(cluster: &mut Cluster, count: usize) -> (Vec<u16>, Vec<Reason>) {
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
fn a_check_calls_no_room_sold_out_that_a_booking_would_recall_from_a_closed_partition() {
    let cluster = with_rooms_at_home("0-0", json!({"shared": true}));
    let placed =
        json!({"op": "stock", "key": "p", "ledger": "hotel", "pool": "room", "units": "1-1", "partition": SHARED});
    cluster.commit(ACCOUNT, &bundle("trip"));
    cluster.commit(HOTEL, &placed);
    cluster.commit(
        RAIL,
        &json!({"op": "admit_account", "key": "out", "ledger": "rail", "account": "market", "identities": []}),
    );
    assert_eq!(cluster.send(&room_alone("early")).reason, Some(Reason::SoldOut));
    let check = json!({"op": "check", "options": [{"ledger": "hotel", "pools": ["room"], "count": 1}]});
    let reason = || or_null(&cluster.send(&check), "/options/0/reason");
    eventually("the placed room doesn't count", || reason() == "sold_out");

    let revoke = json!({"op": "revoke", "key": "v", "ledger": "rail", "partition": SHARED, "account": "market",
        "booking": "trip", "reason": "strike"});
    cluster.commit(RAIL, &revoke);
    eventually("the pulled room is at home", || {
        let reason = reason();
        assert_ne!(reason, "sold_out");
        reason.is_null()
    });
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
fn a_client_that_never_waits_gets_each_outcome_by_repeating_its_write() {
    let cluster = with_rooms_at_home("0-0", json!({"shared": true}));
    cluster.set_round_trip_to_r(100.0);
    let poll = |token, op: Value| {
        let (op, mut answer) = (with(op, json!({"wait_ms": 0})), chimera_ops::Outcome::default());
        eventually("it has an outcome", || {
            // A repeat that finds the last one in flight only takes its place.
            std::thread::sleep(std::time::Duration::from_millis(300));
            answer = cluster.post("gateway", token, &op);
            answer.is_final() || answer.error.as_ref().is_some_and(|error| !error.code.is_transient())
        });
        answer
    };
    assert_eq!(poll(ACCOUNT, bundle("first")).status, Status::Committed);
    assert_eq!(poll(ACCOUNT, bundle("second")).reason, Some(Reason::SoldOut));
    assert_eq!(at(&poll(ACCOUNT, with(bundle("first"), json!({"hold_ms": 9_000}))), "/error/code"), "key_reused");
    let stock =
        json!({"op": "stock", "key": "p", "ledger": "hotel", "pool": "placed", "units": "0-9", "partition": SHARED});
    assert_eq!(poll(HOTEL, stock).status, Status::Committed);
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

#[test]
fn a_rush_from_both_sides_sells_every_room_once() {
    let mut cluster = with_rooms_at_home("0-149", json!({"shared": true}));
    let (sold, reasons) = rush(&mut cluster, 100);
    assert_eq!((sold, reasons), (Vec::from_iter(0..150), vec![Reason::SoldOut; 50]));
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
