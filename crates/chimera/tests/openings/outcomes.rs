//! Writes of shared pools reach their outcomes, wherever the units lie.

use super::*;

fn share(net: &Net, pool: &str, units: &str, partition: &str) {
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
fn stay(key: &str, nights: &[&str], partners: &[&str]) -> Value {
    let seats = partners.iter().map(|ledger| json!({"ledger": ledger, "pools": ["seats"], "count": 1}));
    let legs = Vec::from_iter([json!({"ledger": "hotel", "pools": nights, "count": 1})].into_iter().chain(seats));
    json!({"op": "book", "key": key, "legs": legs})
}

fn said(net: &Net, account: &str, request: Value) -> Value {
    let manifest = net.manifest();
    let gateway = if account == "marketplace" { &manifest.gateways[0] } else { &manifest.other_gateways[0] };
    let outcome = send(net, gateway, gateway.token.as_ref().unwrap_or(&manifest.token), request);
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

#[test]
fn an_amendment_pulls_from_a_partition_that_has_turned_the_account_away() {
    let net = up_with(APART, "1");
    share(&net, "suite", "0-9", "air+hotel");
    assert_eq!(said(&net, "marketplace", stay("flier", &["suite"], &["air"])), "committed");
    assert_eq!(said(&net, "marketplace", stay("guest", &["seats"], &["rail"])), "committed");
    remove_account(&net, "hotel");
    let (manifest, repeat) = (net.manifest(), stay("flier", &["suite"], &["air"]));
    eventually("the removal", || {
        post_to(&manifest.gateways[0].url, &manifest.token, &repeat)
            .filter(|answer| answer["error"]["code"] == "unauthorized")
    });
    let amend = json!({"op": "amend", "key": "move", "ledger": "hotel", "partition": "hotel+rail", "account": "marketplace",
        "booking": "guest", "leg": 0, "reason": "leak", "to": {"pools": ["suite"], "count": 1}});
    assert_eq!(operate(&net, "hotel", amend)["status"], "committed");
}
