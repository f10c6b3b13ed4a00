//! A first booking that a ledger is known to refuse moves nothing.

use super::*;

fn free_at_home(net: &Net, ledger: &str) -> usize {
    let read = json!({"op": "read_pool", "partition": ledger, "ledger": ledger, "pool": "seats"});
    operate(net, ledger, read)["free"].as_array().unwrap().len()
}

#[test]
fn a_first_booking_opens_nothing_while_suspended_and_pulls_nothing_beyond_its_limit() {
    let net = up("1");
    let account = ask(&net, 0, bundle("room", "bus"))["certificate"]["author"]["account"].clone();
    let suspend = json!({"op": "suspend_account", "key": "x", "ledger": "rail", "account": account, "suspended": true});
    operate(&net, "rail", suspend);
    assert_eq!(ask(&net, 0, bundle("suspended", "hotel+rail"))["error"]["code"], "unauthorized");
    operate(
        &net,
        "hotel",
        json!({"op": "limit_account", "key": "l", "ledger": "hotel", "account": account, "max_units": 0}),
    );
    assert_eq!((free_at_home(&net, "hotel"), has_opened(&net, "hotel+rail")), (100, false));

    assert_eq!(ask(&net, 0, bundle("limited", "air+hotel"))["status"], "refused");
    assert_eq!([free_at_home(&net, "air"), free_at_home(&net, "hotel")], [100, 100]);
}

#[test]
fn a_first_booking_opens_nothing_if_a_suspension_was_sent_before_it_and_is_decided_after() {
    // With two marketplaces, their gateways have no operator's key.
    ["1", "2"].into_iter().for_each(|marketplaces| book_behind_a_suspension(up_with(APART, marketplaces)));
}

fn book_behind_a_suspension(net: Net) {
    let account = book(&net, "seat", "bus")["certificate"]["author"]["account"].clone();
    let manifest = net.manifest();
    let suspend = json!({"op": "suspend_account", "key": "x", "ledger": "bus", "account": account, "suspended": true});
    let hasty = |mut op: Value| {
        op["wait_ms"] = json!(1_000);
        op
    };
    net.control().ask(Request::Pause("b".into())).unwrap();
    let desk = manifest.operator_gateways.get("bus").unwrap_or(&manifest.gateways[0]);
    post_to(&desk.url, &manifest.operator_tokens["bus"], &hasty(suspend.clone()));
    post_to(&manifest.gateways[0].url, &manifest.token, &hasty(bundle("first", "air+bus")));
    net.control().ask(Request::Resume("b".into())).unwrap();
    operate(&net, "bus", suspend);
    let attempt = || post_to(&manifest.gateways[0].url, &manifest.token, &bundle("first", "air+bus"));
    eventually("its error", || attempt().filter(|answer| answer["error"]["code"] == "unauthorized"));
    assert_eq!((free_at_home(&net, "air"), has_opened(&net, "air+bus")), (100, false));
}

#[test]
fn writes_to_a_thousand_combinations_that_never_open_keep_no_first_booking_out() {
    let others = ["p0", "p1", "p2", "p3", "p4", "p5", "p6", "p7", "p8"];
    let net =
        up_with(&format!("name,region,air,bus,hotel,rail,{}\na,eu-west{}", others.join(","), ",1".repeat(13)), "1");
    operate(&net, "air", json!({"op": "leave_partner", "key": "x", "ledger": "air", "partner": "rail"}));
    let (manifest, between) = (net.manifest(), [&["bus", "hotel"], &others[..]].concat());
    let send = |request: Value| post_to(&manifest.gateways[0].url, &manifest.token, &request).unwrap();
    for bits in (0..1_u32 << 11).filter(|bits| bits.count_ones() <= 6).take(1_024) {
        let chosen = (0..11).filter(|at| bits >> at & 1 == 1).map(|at| format!("{}+", between[at]));
        let partition = format!("air+{}rail", String::from_iter(chosen));
        send(json!({"op": "cancel", "key": "c", "partition": partition, "booking": "b", "wait_ms": 0}));
    }
    let mut first = bundle("first", "bus+hotel");
    first["wait_ms"] = json!(60_000);
    assert_ne!(send(first)["error"]["code"], "overloaded");
    book(&net, "first", "bus+hotel");
}

#[test]
fn an_operators_statement_is_turned_down_for_good_until_the_partner_has_opened() {
    let net = up("1");
    let account = book(&net, "room", "bus")["certificate"]["author"]["account"].clone();
    let stock = json!({"op": "stock", "key": "t", "ledger": "hotel", "partition": "hotel+rail", "pool": "suites", "units": "0"});
    operate(&net, "hotel", stock);
    let statement =
        json!({"op": "statement", "key": "s", "partition": "hotel+rail", "ledger": "hotel", "account": account});
    let manifest = net.manifest();
    let answer = send(&net, &manifest.gateways[0], &manifest.operator_tokens["hotel"], statement.clone());
    assert_eq!(answer["error"]["code"], "invalid", "{answer}");
    book(&net, "first", "hotel+rail");
    operate(&net, "hotel", statement);
}

#[test]
fn a_first_booking_opens_nothing_if_a_partner_has_left_or_requires_overlap() {
    // With two marketplaces, their gateways have no operator's key.
    let net = up_with(APART, "2");
    operate(&net, "rail", json!({"op": "leave_partner", "key": "p", "ledger": "rail", "partner": "bus"}));
    let strict =
        json!({"op": "set_validators", "key": "v", "ledger": "hotel", "validators": [], "require_overlap": true});
    operate(&net, "hotel", strict);
    // The gateway has now seen both.
    ["rail", "hotel"].into_iter().for_each(|ledger| _ = book(&net, ledger, ledger));
    let manifest = net.manifest();
    for (partition, code) in [("bus+rail", "unauthorized"), ("air+hotel", "partition_unavailable")] {
        let attempt = || post_to(&manifest.gateways[0].url, &manifest.token, &bundle("first", partition));
        eventually("its error", || attempt().filter(|answer| answer["error"]["code"] == code));
        assert!(!has_opened(&net, partition));
    }
    assert_eq!(LEDGERS.map(|ledger| free_at_home(&net, ledger)), [100, 100, 99, 99]);
}
