//! Writes of shared pools reach their outcomes, wherever the units lie.

use super::*;

pub(super) fn share(net: &Net, pool: &str, units: &str, partition: &str) {
    let rules = json!({"shared": true});
    operate(
        net,
        "hotel",
        json!({"op": "stock", "key": pool, "ledger": "hotel", "partition": partition, "pool": pool, "units": units}),
    );
    operate(
        net,
        "hotel",
        json!({"op": "set_rules", "key": format!("r {pool}"), "ledger": "hotel", "pools": [pool], "rules": rules}),
    );
}

/// A room for these nights, and a seat of each partner.
pub(super) fn stay(key: &str, nights: &[&str], partners: &[&str]) -> Value {
    let seats = partners.iter().map(|ledger| json!({"ledger": ledger, "pools": ["seats"], "count": 1}));
    let legs = Vec::from_iter([json!({"ledger": "hotel", "pools": nights, "count": 1})].into_iter().chain(seats));
    json!({"op": "book", "key": key, "legs": legs})
}

pub(super) fn said(net: &Net, account: &str, request: Value) -> Value {
    let manifest = net.manifest();
    let gateway = if account == "marketplace" { &manifest.gateways[0] } else { &manifest.other_gateways[0] };
    let ask = || send(net, gateway, gateway.token.as_ref().unwrap_or(&manifest.token), request.clone());
    let outcome = eventually("an outcome", || Some(ask()).filter(|outcome| outcome["status"] != "pending"));
    outcome[if outcome["status"] == "refused" { "reason" } else { "status" }].clone()
}

#[test]
fn a_sold_out_night_refuses_a_stay_whose_other_night_a_rival_has_pulled() {
    let net = up_with(APART, "2");
    share(&net, "monday", "0-2", "hotel");
    share(&net, "tuesday", "0-0", "hotel");
    assert_eq!(said(&net, "marketplace-2", stay("theirs", &["monday"], &["air"])), "committed");
    assert_eq!(said(&net, "marketplace", stay("last", &["tuesday"], &[])), "committed");
    for partners in [&[][..], &["rail"]] {
        assert_eq!(said(&net, "marketplace", stay("both", &["monday", "tuesday"], partners)), "sold_out");
    }
}

#[test]
fn a_suspended_account_is_refused_units_that_would_have_to_be_recalled() {
    let net = up_with(APART, "2");
    share(&net, "room", "0-9", "air+hotel");
    assert_eq!(said(&net, "marketplace-2", stay("theirs", &["room"], &["air"])), "committed");
    operate(
        &net,
        "hotel",
        json!({"op": "suspend_account", "key": "out", "ledger": "hotel", "account": "marketplace", "suspended": true}),
    );
    assert_eq!(said(&net, "marketplace", stay("mine", &["room"], &[])), "account_suspended");
}

fn remove_account(net: &Net, ledger: &str) {
    let removal =
        json!({"op": "admit_account", "key": "out", "ledger": ledger, "account": "marketplace", "identities": []});
    operate(net, ledger, removal);
}

fn await_removal(net: &Net, repeat: &Value) {
    let manifest = net.manifest();
    eventually("the removal", || {
        post_to(&manifest.gateways[0].url, &manifest.token, repeat)
            .filter(|answer| answer["error"]["code"] == "unauthorized")
    });
}

#[test]
fn an_amendment_pulls_from_a_partition_that_has_turned_the_account_away() {
    let net = up_with(APART, "1");
    share(&net, "suite", "0-9", "air+hotel");
    assert_eq!(said(&net, "marketplace", stay("flier", &["suite"], &["air"])), "committed");
    assert_eq!(said(&net, "marketplace", stay("guest", &["seats"], &["rail"])), "committed");
    remove_account(&net, "hotel");
    await_removal(&net, &stay("flier", &["suite"], &["air"]));
    let amend = json!({"op": "amend", "key": "move", "ledger": "hotel", "partition": "hotel+rail", "account": "marketplace",
        "booking": "guest", "leg": 0, "reason": "leak", "to": {"pools": ["suite"], "count": 1}});
    assert_eq!(operate(&net, "hotel", amend)["status"], "committed");
}

/// The account has one of the two rooms that it may have, with a flight. Returns a booking of two more, and a check of one.
fn with_half_a_cap_used(net: &Net) -> (Value, Value) {
    share(net, "room", "0-9", "hotel");
    let rules = json!({"shared": true, "max_per_account": 2});
    operate(
        net,
        "hotel",
        json!({"op": "set_rules", "key": "cap", "ledger": "hotel", "pools": ["room"], "rules": rules}),
    );
    assert_eq!(said(net, "marketplace", stay("flier", &["room"], &["air"])), "committed");
    let rooms = |count| json!([{"ledger": "hotel", "pools": ["room"], "count": count}]);
    (json!({"op": "book", "key": "more", "legs": rooms(2)}), json!({"op": "check", "options": rooms(1)}))
}

#[test]
fn units_in_an_opened_partition_count_against_the_cap_of_an_account_that_its_partner_has_removed() {
    let net = up_with(APART, "1");
    let (beyond, check) = with_half_a_cap_used(&net);
    remove_account(&net, "air");
    await_removal(&net, &stay("flier", &["room"], &["air"]));
    assert_eq!(said(&net, "marketplace", beyond), "max_per_account");
    eventually("a check", || (ask(&net, 0, check.clone())["options"][0]["available"] == true).then_some(()));
    assert_eq!(said(&net, "marketplace", stay("within", &["room"], &["rail"])), "committed");
}

#[test]
fn a_gateway_on_an_empty_disk_counts_the_units_that_are_held_with_a_dark_partner() {
    let net = up_with(APART, "2");
    let (beyond, check) = with_half_a_cap_used(&net);
    let gateway = net.manifest().gateways[0].name.clone();
    ["a".into(), gateway.clone()].into_iter().for_each(|name| _ = net.control().ask(Request::Kill(name)).unwrap());
    std::fs::remove_dir_all(net.path("net/data").join(&gateway)).unwrap();
    net.control().ask(Request::Start(gateway)).unwrap();
    assert_eq!(said(&net, "marketplace", beyond), "max_per_account");
    eventually("a check", || (ask(&net, 0, check.clone())["options"][0]["available"] == true).then_some(()));
}

#[test]
fn a_first_booking_that_plans_beyond_the_accounts_limit_reaches_its_outcome() {
    let net = up_with(APART, "1");
    share(&net, "suite", "0-9", "air+hotel");
    operate(
        &net,
        "hotel",
        json!({"op": "limit_account", "key": "l", "ledger": "hotel", "account": "marketplace", "max_units": 2}),
    );
    let book = |partner: &str, options: Value| {
        let legs = json!([{"ledger": "hotel", "any_of": options}, {"ledger": partner, "pools": ["seats"], "count": 1}]);
        said(&net, "marketplace", json!({"op": "book", "key": partner, "legs": legs}))
    };
    let option = |pool, count| json!({"pools": [pool], "count": count});
    assert_eq!(book("bus", json!([option("suite", 3), option("seats", 3)])), "account_limit");
    assert_eq!(book("rail", json!([option("seats", 3), option("suite", 2)])), "committed");
}

#[test]
fn a_partner_opens_its_side_where_a_ledger_has_long_been_alone() {
    let net = up_with(APART, "1");
    let pools = Vec::from_iter((0..1_024).map(|number| format!("night/{number}")));
    let on_all = |op: &str, key: &str, units: Value| json!({"op": op, "key": key, "ledger": "hotel", "pools": pools, "units": units});
    let mut stock = on_all("stock", "t", json!("0"));
    stock["partition"] = json!("air+hotel");
    operate(&net, "hotel", stock);
    // Each of the closures after this one replaces a megabyte of policies, and a quarter of the quota is 128 MiB.
    operate(&net, "hotel", on_all("close", "scatter", json!(Vec::from_iter((1..256).map(|unit| 2 * unit)))));
    for round in 0..128 {
        operate(&net, "hotel", on_all(["close", "reopen"][round % 2], &round.to_string(), json!([0])));
    }
    let statement =
        json!({"op": "statement", "key": "s", "partition": "air+hotel", "ledger": "hotel", "account": "marketplace"});
    eventually("air has opened", || {
        post(&net, (0, "hotel"), &statement).filter(|answer| answer["status"] == "committed")
    });
}

#[test]
fn the_first_option_is_taken_even_if_its_units_need_a_recall() {
    let net = up_with(APART, "2");
    let stock =
        json!({"op": "stock", "key": "t", "ledger": "hotel", "partition": "air+hotel", "pool": "suite", "units": "0"});
    operate(&net, "hotel", stock);
    let rules =
        json!({"op": "set_rules", "key": "u", "ledger": "hotel", "pools": ["suite"], "rules": {"shared": true}});
    operate(&net, "hotel", rules);
    let options = ["suite", "seats"].map(|pool| json!({"pools": [pool], "count": 1}));
    let booked = ask(&net, 0, json!({"op": "book", "key": "k", "legs": [{"ledger": "hotel", "any_of": options}]}));
    assert_eq!(booked["status"], "committed");
    assert_eq!(booked["holds"][0]["pool"], "suite", "it has got the later option");
}

#[test]
fn a_booking_that_nothing_can_serve_is_refused_although_a_rivals_units_are_in_doubt() {
    let net = up_with(APART, "2");
    share(&net, "room", "0-9", "air+hotel");
    let mut hold = stay("theirs", &["room"], &["air"]);
    hold["hold_ms"] = 3_000.into();
    assert_eq!(said(&net, "marketplace-2", hold), "committed");
    net.control().ask(Request::Kill("a".into())).unwrap();
    let read =
        json!({"op": "read_pool", "partition": "air+hotel", "ledger": "hotel", "pool": "room", "consistency": "local"});
    // The hold is in doubt for ten seconds from its deadline.
    eventually("the deadline", || (operate(&net, "hotel", read.clone())["booked"] == json!([])).then_some(()));

    let (manifest, legs) = (net.manifest(), json!([{"ledger": "hotel", "pools": ["room"], "count": 11}]));
    let booking = json!({"op": "book", "key": "mine", "legs": legs, "wait_ms": 6_000});
    let answer = post_to(&manifest.gateways[0].url, &manifest.token, &booking).unwrap();
    assert_eq!(answer["reason"], "sold_out", "{answer}");
}
