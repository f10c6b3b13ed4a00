//! `check` says what a booking would get, wherever the units lie.

use super::*;

#[test]
fn check_judges_each_option_as_a_booking_is_judged() {
    let net = up("2");
    let mut keys = 0..;
    let mut order = |mut op: Value| {
        (op["key"], op["ledger"]) = (json!(format!("k{:?}", keys.next())), json!("hotel"));
        operate(&net, "hotel", op);
    };
    let pools = [
        ("mon", "0-1", "hotel", json!({"shared": true})),
        ("tue", "2-3", "air+hotel", json!({"shared": true})),
        ("here", "0", "hotel+rail", json!({})),
        ("there", "0", "hotel", json!({})),
        ("closed", "0", "hotel", json!({"shared": true})),
        ("retired", "0", "hotel", json!({"shared": true})),
        ("weekly", "0", "hotel", json!({"shared": true, "min_pools": 2})),
        ("past", "0", "hotel", json!({"shared": true, "sell_until_ms": 1})),
        ("brief", "0", "hotel", json!({"shared": true, "max_hold_ms": 1_000})),
        ("capped", "0-9", "hotel", json!({"shared": true, "max_per_account": 2})),
    ];
    for (pool, units, partition, rules) in pools {
        order(json!({"op": "stock", "partition": partition, "pool": pool, "units": units}));
        order(json!({"op": "set_rules", "pools": [pool], "rules": rules}));
    }
    order(json!({"op": "close", "pools": ["closed"]}));
    order(json!({"op": "retire", "pools": ["retired"]}));
    let own = json!({"op": "book", "key": "own", "legs": [{"ledger": "hotel", "pools": ["capped"], "count": 1}]});
    let account = ask(&net, 0, own)["certificate"]["author"]["account"].take();
    order(json!({"op": "limit_account", "account": account, "max_units": 10}));

    let cases = [
        (json!({"pools": ["mon", "tue"], "count": 1, "same_units": true}), json!("sold_out")),
        (json!({"pools": ["mon"], "count": 3}), json!("sold_out")),
        (json!({"pools": ["tue"], "units": [1]}), json!("unit_unavailable")),
        (json!({"pools": ["there"], "count": 1}), json!("unknown_pool")),
        (json!({"pools": ["nowhere"], "count": 1}), json!("unknown_pool")),
        (json!({"pools": ["retired"], "count": 1}), json!("unknown_pool")),
        (json!({"pools": ["closed"], "count": 1}), json!("sold_out")),
        (json!({"pools": ["weekly"], "count": 1}), json!("min_pools")),
        (json!({"pools": ["past"], "count": 1}), json!("sell_until_ms")),
        (json!({"pools": ["brief"], "count": 1}), json!("max_hold_ms")),
        (json!({"pools": ["capped"], "count": 2}), json!("max_per_account")),
        (json!({"pools": ["seats"], "count": 11}), json!("account_limit")),
        (json!({"pools": ["capped"], "count": 1}), Value::Null),
        (json!({"pools": ["here"], "count": 1}), Value::Null),
        (json!({"pools": ["mon", "tue"], "count": 2}), Value::Null),
    ]
    .map(|(mut option, reason)| {
        option["ledger"] = "hotel".into();
        (option, reason)
    });
    let filler =
        (0..).map(|nth| json!({"ledger": "rail", "pools": [format!("a{nth}"), format!("b{nth}")], "count": 1}));
    let options = Vec::from_iter(cases.iter().map(|(option, _)| option.clone()).chain(filler).take(1_024));
    let check = json!({"op": "check", "partition": "hotel+rail", "hold_ms": 600_000, "options": options});
    let answer = ask(&net, 0, check.clone());
    assert_eq!(
        (&answer["options"][14]["free"], &answer["options"][1_023]["reason"]),
        (&json!(2), &json!("unknown_pool")),
        "{answer}"
    );
    for (at, (option, reason)) in cases.into_iter().enumerate() {
        let legs = json!([option, {"ledger": "rail", "pools": ["seats"], "count": 1}]);
        let booked = ask(&net, 0, json!({"op": "book", "key": at.to_string(), "hold_ms": 600_000, "legs": legs}));
        let judged = &answer["options"][at];
        assert_eq!((&judged["reason"], &booked["reason"]), (&reason, &reason), "{option}");
        assert_eq!(judged["available"], booked["status"] == "committed", "{option}: {booked}");
    }
    // A rival takes the last unit in a partition that this account has never used.
    order(json!({"op": "stock", "partition": "hotel", "pool": "last", "units": "0"}));
    order(json!({"op": "set_rules", "pools": ["last"], "rules": {"shared": true}}));
    let (rival, mut theirs) = (net.manifest().other_gateways[0].clone(), bundle("theirs", "bus+hotel"));
    theirs["legs"][1]["pools"] = json!(["last"]);
    let mut last = json!({"op": "check", "options": [theirs["legs"][1]]});
    let token = send(&net, &rival, rival.token.as_ref().unwrap(), theirs)["token"].take();
    for after in [json!([]), json!([token])] {
        last["after"] = after;
        let sure = ask(&net, 0, last.clone());
        assert!(sure["options"][0]["reason"] == "sold_out" && sure["passed_over"].is_null(), "{sure}");
    }

    let listed = net.run("available hotel:there or hotel:mon hotel:tue bus:seats", &[]).ok().out;
    assert_eq!(
        Vec::from_iter(listed.lines().skip(1).map(|line| line.ends_with("yes"))),
        [true, false, true],
        "{listed}"
    );
    operate(
        &net,
        "rail",
        json!({"op": "suspend_account", "key": "x", "ledger": "rail", "account": account, "suspended": true}),
    );
    assert_eq!(ask(&net, 0, check)["options"][0]["reason"], "account_suspended");
}

#[test]
fn a_check_finds_a_unit_that_a_rival_has_freed_all_along_its_way_home() {
    let net = up("2");
    let rival = net.manifest().other_gateways[0].clone();
    let of_rival =
        |request| assert_eq!(send(&net, &rival, rival.token.as_ref().unwrap(), request)["status"], "committed");
    let (seat, mut theirs) = (json!({"ledger": "hotel", "pools": ["seats"], "units": [7]}), bundle("b", "bus+hotel"));
    theirs["legs"][1] = seat.clone();
    let check = || ask(&net, 0, json!({"op": "check", "options": [seat]}))["options"][0].take();
    of_rival(theirs);
    assert_eq!(check()["reason"], "unit_unavailable");
    of_rival(json!({"op": "cancel", "key": "c", "partition": "bus+hotel", "booking": "b"}));
    eventually("the seat's return", || {
        let home = ask(&net, 0, json!({"op": "read_pool", "partition": "hotel", "ledger": "hotel", "pool": "seats"}));
        assert_eq!(check(), json!({"available": true, "free": 1}));
        home["free"].as_array().unwrap().contains(&json!(7)).then_some(())
    });
}

#[test]
fn a_check_offers_nothing_beyond_a_cap_while_a_partner_is_dark_or_the_gateway_starts() {
    let net = up_with(APART, "1");
    let rules = json!({"shared": true, "max_per_account": 1});
    operate(&net, "air", json!({"op": "set_rules", "key": "cap", "ledger": "air", "pools": ["seats"], "rules": rules}));
    let mut hold = bundle("held", "air+bus");
    hold["hold_ms"] = 600_000.into();
    assert_eq!(ask(&net, 0, hold)["status"], "committed");
    let check = json!({"op": "check", "options": [{"ledger": "air", "pools": ["seats"], "count": 1}]});
    let (reason, gateway) =
        (|| ask(&net, 0, check.clone())["options"][0]["reason"].take(), net.manifest().gateways[0].name.clone());
    net.control().ask(Request::Kill("b".into())).unwrap();
    assert_eq!(reason(), "max_per_account");

    // The airline's only validator returns with its base chain alone.
    let pid = net.validator("a").pid;
    net.control().ask(Request::Kill(gateway.clone())).unwrap();
    signal(pid, rustix::process::Signal::TERM);
    eventually("its end", || is_gone(pid).then_some(()));
    net.control().ask(Request::Kill("a".into())).unwrap();
    for name in ["a".into(), gateway] {
        std::fs::remove_dir_all(net.path("net/data").join(&name).join("air+bus.store")).unwrap();
        net.control().ask(Request::Start(name)).unwrap();
    }
    assert_eq!(reason(), "busy");
}

#[test]
fn check_counts_what_another_member_bars_and_units_that_are_no_longer_shared() {
    let net = up_with(APART, "2");
    let reason = |partition: &str, pool: &str| {
        let option = json!({"ledger": "hotel", "pools": [pool], "count": 1});
        let check = json!({"op": "check", "partition": partition, "options": [option]});
        let verdict = || ask(&net, 0, check.clone())["options"][0].take();
        eventually("a verdict", || Some(verdict()).filter(|one| one.is_object() && one["reason"] != "busy"))["reason"]
            .take()
    };
    assert_eq!(reason("air+hotel", "seats"), Value::Null);
    operate(&net, "air", json!({"op": "leave_partner", "key": "l", "ledger": "air", "partner": "hotel"}));
    assert_eq!(reason("air+hotel", "seats"), "not_allowed");
    assert!(!has_opened(&net, "air+hotel"));

    book(&net, "first", "hotel+rail");
    operate(
        &net,
        "rail",
        json!({"op": "limit_account", "key": "l", "ledger": "rail", "account": "marketplace", "max_units": 1}),
    );
    assert_eq!(reason("hotel+rail", "seats"), "account_limit");

    let rival = net.manifest().other_gateways[0].clone();
    let as_rival =
        |request| assert_eq!(send(&net, &rival, rival.token.as_ref().unwrap(), request)["status"], "committed");
    as_rival(bundle("pulled", "bus+hotel"));
    operate(&net, "hotel", json!({"op": "set_rules", "key": "u", "ledger": "hotel", "pools": ["seats"], "rules": {}}));
    as_rival(json!({"op": "cancel", "key": "c", "partition": "bus+hotel", "booking": "pulled"}));
    assert_eq!(reason("bus+hotel", "seats"), Value::Null);
}
