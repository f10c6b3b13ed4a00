//! What an account is told just after its last `admit_account` is answered.

use chimera_ops::{Outcome, Reason, Status};
use serde_json::{Value, json};

use crate::cluster::*;

/// The first answer that a client wouldn't retry, as its error code or status.
pub fn settled(cluster: &Cluster, node: &str, token: &str, op: &Value) -> Value {
    let mut outcome = Outcome::default();
    eventually("a lasting answer", || {
        outcome = cluster.post(node, token, op);
        at(&outcome, "/status") != "pending" && outcome.error.as_ref().is_none_or(|error| !error.code.is_transient())
    });
    at(&outcome, if outcome.error.is_some() { "/error/code" } else { "/status" })
}

pub fn admit(cluster: &Cluster, (token, ledger): (&str, &str), key: &str, account: &str, keys: &[&str]) {
    let identities = Vec::from_iter(keys.iter().map(|name| secret(name).identity()));
    let op = json!({"op": "admit_account", "key": key, "ledger": ledger, "account": account, "identities": identities});
    cluster.commit(token, &op);
}

pub fn start_agency_of_tours(cluster: &mut Cluster, with_operators: bool) {
    let key = cluster.key("tours");
    cluster.start_gateway("agency", |config| {
        (config.account_key, config.traveler_key) = (Some(key.clone()), Some(key));
        config.api.account = Some("tours".into());
        config.operator_keys.retain(|_, _| with_operators);
    });
}

#[test]
fn an_account_that_is_admitted_again_is_not_called_unauthorized() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    cluster.start_gateway("agency", |config| config.operator_keys.clear());
    cluster.await_ready("agency");
    admit(&cluster, (RAIL, "rail"), "out", "market", &[]);
    assert_eq!(settled(&cluster, "agency", ACCOUNT, &with(bundle("out"), json!({"wait_ms": 5_000}))), "unauthorized");

    // It may not hear of the admission before the booking, nor learn anything from the validators.
    cluster.cut_off(&["agency"]);
    let read = with(read_rooms("hotel"), json!({"wait_ms": 200}));
    eventually("the cut holds", || cluster.post("agency", ACCOUNT, &read).error.is_some());
    admit(&cluster, (RAIL, "rail"), "in", "market", &["market"]);
    let early = cluster.post("agency", ACCOUNT, &with(bundle("in"), json!({"wait_ms": 200})));
    assert!(early.error.as_ref().is_none_or(|error| error.code.is_transient()), "{early:?}");
    cluster.cut_off(&[]);
    assert_eq!(settled(&cluster, "agency", ACCOUNT, &bundle("in")), "committed");
}

#[test]
fn an_account_that_every_ledger_has_admitted_is_not_invalid_while_it_is_sealed() {
    let mut cluster = Cluster::start();
    let read = json!({"op": "read_account", "partition": SHARED, "ledger": "hotel", "account": "tours"});
    admit(&cluster, (HOTEL, "hotel"), "in", "tours", &["tours"]);
    cluster.stock("0-9");
    start_agency_of_tours(&mut cluster, true);
    let answers = |key| {
        let requests = [("gateway", HOTEL, &read), ("h", HOTEL, &read), ("agency", ACCOUNT, &bundle(key))];
        std::thread::scope(|scope| {
            let cluster = &cluster;
            let asking = requests.map(|(node, token, op)| scope.spawn(move || settled(cluster, node, token, op)));
            asking.map(|thread| thread.join().unwrap())
        })
    };
    assert_eq!(answers("early"), ["invalid", "invalid", "unauthorized"]);
    // The block that reveals it then takes long enough to ask.
    cluster.set_round_trip_to_r(300.0);
    admit(&cluster, (RAIL, "rail"), "in", "tours", &["tours"]);
    assert_eq!(answers("first"), ["ok", "ok", "committed"]);
}

/// Rail has removed the account, and admitted it again while it is cut off from the hotel and the gateway `agency`.
fn admitted_in_a_cut() -> Cluster {
    let mut cluster = Cluster::start_apart();
    cluster.stock("0-9");
    let rules = json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": ["room"], "rules": {"shared": true}});
    cluster.commit(HOTEL, &rules);
    cluster.start_gateway("agency", |config| config.operator_keys.clear());
    cluster.await_ready("agency");
    admit(&cluster, (HOTEL, "hotel"), "tours", "tours", &["tours"]);
    admit(&cluster, (RAIL, "rail"), "out", "market", &[]);
    assert_eq!(cluster.post("agency", ACCOUNT, &room_alone("out")).reason, Some(Reason::SoldOut));
    eventually("the agency knows", || {
        let outcome = cluster.post("agency", ACCOUNT, &with(bundle("out"), json!({"wait_ms": 2_000})));
        outcome.error.is_some_and(|error| !error.code.is_transient())
    });

    cluster.cut_off(&["r", "gateway"]);
    let read = json!({"op": "read_pool", "partition": SHARED, "ledger": "rail", "pool": "seat", "wait_ms": 1_000});
    for name in ["s0", "s1", "s2", "h"] {
        eventually("the cut holds", || cluster.post(name, ACCOUNT, &read).error.is_some());
    }
    admit(&cluster, (RAIL, "rail"), "in", "market", &["market"]);
    cluster
}

#[test]
fn no_ledger_denies_what_its_partner_may_have_admitted_in_a_cut() {
    let cluster = admitted_in_a_cut();
    admit(&cluster, (RAIL, "rail"), "tours", "tours", &["tours"]);
    let read = json!({"op": "read_account", "partition": SHARED, "ledger": "hotel", "account": "tours", "assurance": "overlap"});
    for (node, token, op) in [("agency", ACCOUNT, bundle("in")), ("h", HOTEL, read.clone())] {
        let early = cluster.post(node, token, &with(op, json!({"wait_ms": 2_000})));
        assert!(early.error.as_ref().is_none_or(|error| error.code.is_transient()), "{early:?}");
    }
    cluster.cut_off(&[]);
    assert_eq!(settled(&cluster, "agency", ACCOUNT, &bundle("in")), "committed");
    assert_eq!(settled(&cluster, "h", HOTEL, &read), "ok");
}

#[test]
fn a_partition_is_not_closed_to_an_account_that_the_partner_may_have_admitted_in_a_cut() {
    let cluster = admitted_in_a_cut();
    assert_eq!(settled(&cluster, "agency", ACCOUNT, &room_alone("in")), "committed");
}

#[test]
fn a_pool_with_no_units_in_a_closed_partition_is_sold_out_while_the_partner_is_dark() {
    let mut cluster = Cluster::start_apart();
    let stock =
        json!({"op": "stock", "key": "s", "ledger": "hotel", "pool": "room", "units": "0", "partition": "hotel"});
    let rules = json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": ["room"], "rules": {"shared": true}});
    cluster.commit(HOTEL, &stock);
    cluster.commit(HOTEL, &rules);
    cluster.commit(ACCOUNT, &room_alone("last"));
    admit(&cluster, (RAIL, "rail"), "out", "market", &[]);
    cluster.start_gateway("narrow", |config| config.node.partitions = Some(vec!["hotel".into()]));
    cluster.await_ready("narrow");
    assert_eq!(settled(&cluster, "narrow", ACCOUNT, &room_alone("before")), "refused");
    cluster.stop("r");
    let during = cluster.post("narrow", ACCOUNT, &room_alone("during"));
    assert_eq!(during.reason, Some(Reason::SoldOut), "it waits for the dark partner");
}

#[test]
fn so_is_one_whose_units_there_are_booked_until_more_are_stocked_there() {
    let mut cluster = Cluster::start_apart();
    cluster.stock("0");
    let rules = json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": ["room"], "rules": {"shared": true}});
    cluster.commit(HOTEL, &rules);
    for operator in [(HOTEL, "hotel"), (RAIL, "rail")] {
        admit(&cluster, operator, "in", "tours", &["tours"]);
    }
    start_agency_of_tours(&mut cluster, false);
    // The room is free in the last state that it is shown.
    eventually("the agency sees the room", || cluster.post("agency", ACCOUNT, &read_rooms(SHARED)).error.is_none());
    cluster.cut_off(&["agency"]);
    let read = with(read_rooms(SHARED), json!({"wait_ms": 1_000}));
    eventually("the cut holds", || cluster.post("agency", ACCOUNT, &read).error.is_some());
    admit(&cluster, (RAIL, "rail"), "out", "tours", &[]);
    cluster.commit(ACCOUNT, &bundle("last"));
    cluster.cut_off(&[]);
    assert_eq!(settled(&cluster, "agency", ACCOUNT, &room_alone("before")), "refused");
    cluster.stop("r");
    let during = cluster.post("agency", ACCOUNT, &room_alone("during"));
    assert_eq!((during.reason, during.passed_over), (Some(Reason::SoldOut), vec![SHARED.into()]));

    let more = json!({"op": "stock", "key": "s", "ledger": "hotel", "pool": "room", "units": "1", "partition": SHARED});
    cluster.commit(HOTEL, &more);
    assert_eq!(settled(&cluster, "agency", ACCOUNT, &room_alone("later")), "committed");
}

#[test]
fn so_is_a_booking_that_the_free_units_there_could_not_serve() {
    let cluster = admitted_in_a_cut();
    let legs = json!([{"ledger": "hotel", "pools": ["room"], "count": 11}]);
    let many = with(room_alone("many"), json!({"legs": legs}));
    assert_eq!(settled(&cluster, "agency", ACCOUNT, &many), "refused");
    eventually("its reason", || cluster.post("agency", ACCOUNT, &many).reason == Some(Reason::SoldOut));
}

#[test]
fn a_room_that_is_not_free_there_is_refused_although_others_are() {
    let cluster = admitted_in_a_cut();
    let legs = json!([{"ledger": "hotel", "pools": ["room"], "units": [500]}]);
    assert_eq!(settled(&cluster, "agency", ACCOUNT, &with(room_alone("that"), json!({"legs": legs}))), "refused");
}

#[test]
fn an_account_that_the_ledgers_have_admitted_with_different_keys_is_invalid() {
    let cluster = Cluster::start();
    admit(&cluster, (HOTEL, "hotel"), "in", "tours", &["tours"]);
    admit(&cluster, (RAIL, "rail"), "in", "tours", &["others"]);
    let read = json!({"op": "read_account", "partition": SHARED, "ledger": "hotel", "account": "tours"});
    assert_eq!(settled(&cluster, "gateway", HOTEL, &read), "invalid");
}

#[test]
fn many_reads_of_unknown_accounts_are_all_answered_and_hold_up_no_answer_to_the_gateways_own() {
    let cluster = Cluster::start();
    cluster.stock("0-9");
    admit(&cluster, (RAIL, "rail"), "out", "market", &[]);
    assert_eq!(settled(&cluster, "gateway", ACCOUNT, &bundle("out")), "unauthorized");
    let read = |n| json!({"op": "read_account", "partition": SHARED, "ledger": "hotel", "account": format!("a{n}"), "wait_ms": 30_000});
    let lines: String = (0..3_000).map(|n| format!("{}\n", read(n))).collect();
    std::thread::scope(|scope| {
        let flood = scope.spawn(|| cluster.call("gateway", HOTEL, "/v1/stream", Some(&lines)).into_body());
        while !flood.is_finished() {
            let outcome = cluster.send(&with(bundle("out"), json!({"wait_ms": 15_000})));
            assert_eq!(at(&outcome, "/error/code"), "unauthorized");
        }
        let answers = flood.join().unwrap();
        assert_eq!((answers.lines().count(), answers.matches("partition_unavailable").count()), (3_000, 0));
    });
}

/// The gateway starts its replicas afresh when its key is admitted again.
#[test]
fn an_operators_writes_wait_through_the_admission_of_its_gateways_account() {
    let cluster = Cluster::start();
    cluster.stock("0-9");
    let is_done = std::sync::OnceLock::new();
    let stock = |writer: usize| {
        let names = (0..).take_while(|_| is_done.get().is_none()).map(|number| format!("{writer}-{number}"));
        let op = |name| json!({"op": "stock", "key": name, "ledger": "rail", "pool": name, "units": "0", "partition": "rail"});
        // Writers in step would all be answered by the block that admits the account.
        let names = names.inspect(|_| std::thread::sleep(std::time::Duration::from_millis(writer as u64)));
        let answers = names.map(|name| cluster.post("gateway", RAIL, &with(op(name), json!({"wait_ms": 30_000}))));
        answers.filter(|answer| answer.status == Status::Pending).count()
    };
    std::thread::scope(|scope| {
        let writers: [_; 24] = std::array::from_fn(|writer| scope.spawn(move || stock(writer)));
        let admissions = scope.spawn(|| {
            for round in 0..3 {
                for (step, keys, booking) in [("out", &[][..], "unauthorized"), ("in", &[secret("market").identity()], "committed")] {
                    let key = format!("{step}-{round}");
                    let op = json!({"op": "admit_account", "key": key, "ledger": "rail", "account": "market", "identities": keys});
                    assert_eq!(settled(&cluster, "gateway", RAIL, &op), "committed");
                    assert_eq!(settled(&cluster, "gateway", ACCOUNT, &bundle(&key)), booking);
                }
            }
        });
        let admitted = admissions.join();
        is_done.set(()).unwrap();
        assert_eq!(writers.map(|writer| writer.join().unwrap()), [0; 24]);
        admitted.unwrap();
    });
}
