//! A booking that pulls stays within its pools' caps and its account's limit, and is refused only beyond them.

use std::os::unix::fs::PermissionsExt;

use chimera_ops::{ErrorCode, Reason, Status};
use serde_json::{Value, json};

use crate::cluster::*;
use crate::pulls::{rush, with_rooms_at_home};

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
fn a_cap_holds_across_partitions_and_can_be_used_up() {
    let mut cluster = with_rooms_at_home("0-149", json!({"shared": true, "max_per_account": 31}));
    let (sold, reasons) = rush(&mut cluster, 30);
    assert_eq!((sold.len(), reasons), (31, vec![Reason::MaxPerAccount; 29]));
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
