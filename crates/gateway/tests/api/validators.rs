//! Changes of validators that could end a ledger. Hotel has four validators of equal weight.

use std::net::TcpListener;
use std::time::Duration;

use chimera_gateway::status::Absence;
use chimera_gateway::succession::{objection, yields_to_force};
use chimera_ops::{Outcome, Status};
use chimera_types::{Card, Rules, ValidatorSet};
use serde_json::{Value, json};

use crate::cluster::*;

fn change(key: &str, validator: Value) -> Value {
    json!({"op": "set_validators", "key": key, "ledger": "hotel", "validators": [validator], "wait_ms": 4_000})
}

/// Repeats the change, as clients do, until its answer is final.
fn settle(cluster: &Cluster, gateway: &str, op: &Value) -> Outcome {
    let mut outcome = Outcome::default();
    eventually("a change is answered", || {
        outcome = cluster.post(gateway, HOTEL, op);
        outcome.status != Status::Pending && outcome.error.as_ref().is_none_or(|error| !error.code.is_transient())
    });
    outcome
}

#[track_caller]
fn assert_refused(outcome: &Outcome, why: &str) {
    assert_eq!(at(outcome, "/error/field"), "validators", "{outcome:?}");
    let message = &outcome.error.as_ref().unwrap().message;
    assert!(message.contains(why), "{outcome:?}");
    assert_eq!(yields_to_force(message), why != "another change");
}

#[test]
fn a_change_without_a_running_quorum_is_an_error_unless_it_is_a_repeat_or_forced() {
    let mut cluster = Cluster::start();
    let card = Card::new("absent".into(), "here".into(), "127.0.0.1:1".into(), &secret("absent"));
    let absent = change("absent", json!({"name": "absent", "weight": 4, "card": card}));
    assert_refused(&settle(&cluster, "gateway", &absent), "absent doesn't answer");

    let heavy = change("heavy", json!({"name": "h", "weight": 3}));
    assert_eq!(settle(&cluster, "gateway", &heavy).epoch, Some(1));
    cluster.commit(HOTEL, &change("light", json!({"name": "h", "weight": 1})));
    eventually("every partition has handed over", || {
        cluster.get::<Value>("gateway", "/v1/status")["handovers"] == json!([])
    });
    cluster.stop("h");
    assert_refused(&settle(&cluster, "gateway", &with(heavy.clone(), json!({"key": "anew"}))), "h doesn't answer");
    assert_eq!(settle(&cluster, "gateway", &heavy).epoch, Some(1));
    assert_eq!(settle(&cluster, "gateway", &with(absent, json!({"force": true}))).epoch, Some(3));
}

#[test]
fn every_partition_reports_while_a_validator_is_silent_and_the_set_keeps_changing() {
    let mut cluster = Cluster::start();
    cluster.stop("h");
    let reweigh = |n: u32| {
        let op = change(&format!("change-{n}"), json!({"name": "s0", "weight": 2 + n % 2}));
        assert_eq!(settle(&cluster, "gateway", &with(op, json!({"force": true}))).epoch, Some(n));
    };
    reweigh(1);
    let mut epochs = 2..;
    eventually("a status that was asked for amid changes is whole", || {
        let status = std::thread::scope(|scope| {
            let asked = scope.spawn(|| cluster.get::<Value>("gateway", "/v1/status"));
            while !asked.is_finished() {
                reweigh(epochs.next().unwrap());
                std::thread::sleep(Duration::from_millis(200));
            }
            asked.join().unwrap()
        });
        status["partitions"].as_array().unwrap().len() == 3
    });
}

#[test]
fn a_rotation_undoes_no_change_that_came_first() {
    let cluster = Cluster::start();
    let card = Card::new("h".into(), "here".into(), "127.0.0.1:1".into(), &secret("next"));
    let rotation = |key, force| {
        with(
            change(key, json!({"name": "h", "weight": 1, "card": card})),
            json!({"same_weights": true, "force": force}),
        )
    };
    assert_eq!(settle(&cluster, "gateway", &rotation("first", true)).epoch, Some(1));
    assert_eq!(settle(&cluster, "gateway", &change("out", json!({"name": "h", "weight": 0}))).epoch, Some(2));
    for force in [false, true] {
        assert_refused(&settle(&cluster, "gateway", &rotation("late", force)), "another change");
    }
    let reweighed = with(change("late", json!({"name": "s0", "weight": 2})), json!({"same_weights": true}));
    assert_refused(&settle(&cluster, "gateway", &reweighed), "another change");
    assert_eq!(settle(&cluster, "gateway", &rotation("first", false)).epoch, Some(1));
}

#[test]
fn a_rotation_undoes_no_change_that_another_gateway_made_while_it_waited_for_its_newcomer() {
    let mut cluster = Cluster::start();
    cluster.start_gateway("other", |_| {});
    cluster.await_ready("other");
    cluster.stop("h");
    let newcomer = TcpListener::bind("127.0.0.1:0").unwrap();
    newcomer.set_nonblocking(true).unwrap();
    let card = Card::new("s0".into(), "here".into(), newcomer.local_addr().unwrap().to_string(), &secret("next"));
    let rotation = change("rotation", json!({"name": "s0", "weight": 1, "card": card}));
    let rotation = with(rotation, json!({"same_weights": true, "wait_ms": 30_000}));
    // After this, the rotation's set has a quorum without the newcomer.
    let weights = json!([{"name": "s0", "weight": 2}, {"name": "s1", "weight": 3}, {"name": "s2", "weight": 3}]);
    let reweighing = with(change("weights", Value::Null), json!({"validators": weights, "force": true}));
    std::thread::scope(|scope| {
        let rotating = scope.spawn(|| settle(&cluster, "gateway", &rotation));
        eventually("the newcomer is called", || newcomer.accept().is_ok());
        assert_eq!(settle(&cluster, "other", &reweighing).epoch, Some(1));
        assert_eq!(at(&rotating.join().unwrap(), "/error/field"), "validators");
    });
    assert_refused(&settle(&cluster, "gateway", &rotation), "another change");
}

#[test]
fn of_two_changes_that_are_safe_only_alone_one_is_refused() {
    for other in ["gateway", "other"] {
        let mut cluster = Cluster::start();
        cluster.start_gateway("other", |_| {});
        cluster.await_ready("other");
        cluster.commit(HOTEL, &change("five", json!({"name": "s0", "weight": 2})));
        eventually("every partition has handed over", || {
            cluster.get::<Value>("gateway", "/v1/status")["handovers"] == json!([])
        });
        cluster.stop("h");
        // Either leaves weight 3 of 4 running, and both 2 of 3.
        let mut outcomes = std::thread::scope(|scope| {
            let remove = |(gateway, name)| {
                let cluster = &cluster;
                scope.spawn(move || settle(cluster, gateway, &change(name, json!({"name": name, "weight": 0}))))
            };
            [("gateway", "s1"), (other, "s2")].map(remove).map(|thread| thread.join().unwrap())
        });
        outcomes.sort_by_key(|outcome| outcome.epoch);
        assert_refused(&outcomes[0], "weight 2 of 3 can vote");
        assert_eq!(outcomes[1].epoch, Some(2));
        cluster.commit(
            HOTEL,
            &json!({"op": "stock", "key": "k", "ledger": "hotel", "pool": "p", "units": "0", "partition": "hotel"}),
        );
    }
}

#[test]
fn a_consent_is_not_signed_until_a_quorum_is_seen_to_know_the_rules() {
    let mut cluster = Cluster::start();
    let consent =
        json!({"op": "upgrade", "key": "up", "ledger": "hotel", "rules": Rules::LATEST.number(), "wait_ms": 4_000});
    ["h", "s0"].iter().for_each(|name| cluster.stop(name));
    assert_eq!(cluster.post("gateway", HOTEL, &consent).status, Status::Error);
    ["h", "s0"].iter().for_each(|name| cluster.start_validator(name));
    eventually("the consent commits", || cluster.post("gateway", HOTEL, &consent).status == Status::Committed);
    eventually("the status has the rules", || {
        cluster.get::<Value>("gateway", "/v1/status")["ledgers"][0]["rules"] == Rules::LATEST.number()
    });
}

/// What stands against handing the hotel over to `h` alone, as a newcomer, under these rules.
fn objection_to_newcomer(cluster: &Cluster, rules: u32, wait_max: Duration) -> Option<String> {
    let all = &*cluster.network.ledger(0).set;
    let (next, set) = all.validators.iter().cloned().partition(|validator| validator.card.name == "h");
    let [set, next] = [set, next].map(|validators| ValidatorSet { validators, ..all.clone() });
    objection(&cluster.network, (&set, &next), (rules, None), &mut Default::default(), wait_max).unwrap()
}

#[test]
fn a_newcomer_counts_only_under_rules_that_it_knows() {
    let mut cluster = Cluster::unstarted();
    let rules = [Rules::LATEST.number(), Rules::LATEST.number() + 1];
    for rules in rules {
        let silent = objection_to_newcomer(&cluster, rules, Duration::from_millis(100));
        assert!(silent.is_some_and(|why| why.contains("h doesn't answer")));
    }
    let is_too_old = |cluster: &Cluster| {
        let objections = rules.map(|rules| objection_to_newcomer(cluster, rules, PATIENCE));
        objections.map(|why| why.map(|why| why.contains(Absence::OldRelease.words())))
    };
    cluster.start_validator("h");
    assert_eq!(is_too_old(&cluster), [None, Some(true)]);
}

/// A chain looks just so between a plan that has decided a handover in place of a lost block, and the next plan.
#[test]
fn a_local_read_passes_with_a_handovers_token_only_once_the_new_set_answers() {
    let cluster = Cluster::start();
    let read = |token: &Outcome, wait_ms: u64| {
        let more = json!({"consistency": "local", "after": [token.token], "wait_ms": wait_ms});
        or_null(&cluster.post("gateway", HOTEL, &with(read_rooms("hotel"), more)), "/error/code")
    };
    let answered = settle(&cluster, "gateway", &change("heavy", json!({"name": "h", "weight": 2})));
    assert_eq!(read(&answered, 30_000), Value::Null);
    eventually("every partition has handed over", || {
        cluster.get::<Value>("gateway", "/v1/status")["handovers"] == json!([])
    });
    let card = Card::new("absent".into(), "here".into(), "127.0.0.1:1".into(), &secret("absent"));
    let absent = change("absent", json!({"name": "absent", "weight": 9, "card": card}));
    let silent = settle(&cluster, "gateway", &with(absent, json!({"force": true})));
    assert_eq!((silent.epoch, read(&silent, 300)), (Some(2), json!("behind")));
}

#[test]
fn a_validator_that_left_a_ledger_many_sets_ago_gets_ready_again() {
    let mut cluster = Cluster::start();
    cluster.stop("r");
    cluster.start_validator_of("r", &["hotel", "rail"]);
    let card = cluster.network.ledger(1).set.validators.last().unwrap().card.clone();
    let comes_and_goes = [json!({"name": "r", "weight": 1, "card": card}), json!({"name": "r", "weight": 0})];
    let later = (0..40).map(|turn| json!({"name": "s0", "weight": 2 - turn % 2}));
    for (validator, epoch) in comes_and_goes.into_iter().chain(later).zip(1..) {
        cluster.commit(HOTEL, &with(change(&epoch.to_string(), validator), json!({"force": true})));
        if epoch == 1 {
            eventually("it has joined", || cluster.post("r", ACCOUNT, &read_rooms("hotel")).status == Status::Ok);
        }
    }
    for _ in 0..2 {
        cluster.stop("r");
        cluster.start_validator_of("r", &["hotel", "rail"]);
        cluster.await_ready("r");
    }
}

#[test]
fn an_operators_gateway_gets_ready_while_an_idle_partitions_partner_is_dark() {
    let mut cluster = Cluster::start_apart();
    cluster.stock("0-9");
    // A partition that is still at work would go solo.
    std::thread::sleep(Duration::from_secs(5));
    cluster.stop("r");
    cluster.start_gateway("hotels", |config| {
        config.account_key = None;
        config.operator_keys.remove("rail");
    });
    cluster.await_ready("hotels");
}
