//! No read takes a partition that its node hasn't heard of for an empty one.

use super::*;

/// The first gateway's first answer to the account.
fn first_answer(net: &Net, request: &Value) -> Value {
    eventually("an answer", || post_to(&net.manifest().gateways[0].url, &net.manifest().token, request))
}

#[test]
fn a_node_that_has_not_heard_of_a_partition_ends_no_list_that_cites_it_or_began_with_it() {
    let net = up("1");
    let list =
        json!({"op": "list_bookings", "ledger": "hotel", "pools": ["seats"], "consistency": "local", "wait_ms": 200});
    let at_second = |field: &str, value: Value| {
        let mut list = list.clone();
        list[field] = value;
        post(&net, (1, "hotel"), &list).unwrap()
    };
    net.control().ask(Request::Cut(vec![net.manifest().gateways[1].name.clone()])).unwrap();
    eventually("the cut", || (at_second("consistency", json!("latest"))["status"] == "error").then_some(()));
    let booked = book(&net, "trip", "hotel+rail");
    let cursor = operate(&net, "hotel", list.clone())["next"].take();
    for (field, value) in
        [("after", json!([booked["token"]])), ("after", json!([booked["certificate"]])), ("cursor", cursor)]
    {
        assert_eq!(at_second(field, value)["error"]["code"], "behind", "{field}");
    }
}

#[test]
fn a_feed_that_is_followed_from_now_has_the_booking_that_opens_its_partition() {
    let net = up_with(APART, "1");
    let feed = json!({"op": "feed", "partition": "air+bus", "cursor": "now", "follow": true, "wait_ms": 30_000});
    std::thread::scope(|scope| {
        let follower = scope.spawn(|| first_answer(&net, &feed));
        std::thread::sleep(std::time::Duration::from_secs(3));
        book(&net, "first", "air+bus");
        assert_eq!(follower.join().unwrap()["changes"][0]["booking"], "first");
    });
}

#[test]
fn a_validator_that_has_left_one_member_reads_a_partition_that_opens_later() {
    let net = up_with(APART, "1");
    net.run("validators set --ledger hotel a=1 c=0 --force", &[]).ok();
    book(&net, "trip", "hotel+rail");
    let read = json!({"op": "read_booking", "partition": "hotel+rail", "booking": "trip", "wait_ms": 1_000});
    let answer = || post_to(&net.validator("c").url, &net.manifest().token, &read);
    eventually("the booking", || answer().filter(|answer| answer["booking"]["state"] == "booked"));
}

#[test]
fn a_read_is_not_refused_for_a_suspension_that_has_ended() {
    let net = up_with(APART, "2");
    let stock =
        json!({"op": "stock", "key": "t", "ledger": "hotel", "partition": "hotel+rail", "pool": "x", "units": "0"});
    operate(&net, "hotel", stock);
    book(&net, "flight", "air");
    let account = ask(&net, 0, json!({"op": "feed", "partition": "air"}))["changes"][0]["account"].take();
    let read = json!({"op": "read_pool", "partition": "hotel+rail", "ledger": "hotel", "pool": "x"});
    let [during, after] = [true, false].map(|suspended| {
        let key = suspended.to_string();
        operate(
            &net,
            "rail",
            json!({"op": "suspend_account", "key": key, "ledger": "rail", "account": account, "suspended": suspended}),
        );
        ask(&net, 0, read.clone())
    });
    assert_eq!((&during["error"]["code"], &after["free"]), (&json!("unauthorized"), &json!([0])), "{after}");
}

#[test]
fn a_new_gateway_that_has_heard_only_the_ledger_that_left_does_not_call_a_repeat_unauthorized() {
    let net = up_with(APART, "1");
    let (gateway, control) = (net.manifest().gateways[0].clone(), |request| _ = net.control().ask(request).unwrap());
    book(&net, "trip", "air+bus");
    operate(&net, "air", json!({"op": "leave_partner", "key": "l", "ledger": "air", "partner": "bus"}));
    [Request::Kill(gateway.name.clone()), Request::Pause("b".into())].into_iter().for_each(control);
    std::fs::remove_dir_all(net.path("net/data").join(&gateway.name)).unwrap();
    control(Request::Start(gateway.name));
    assert_eq!(state(&net, 0, "trip", "air"), "unknown");
    let mut repeat = bundle("trip", "air+bus");
    repeat["wait_ms"] = json!(3_000);
    let answer = first_answer(&net, &repeat);
    assert_ne!(answer["error"]["code"], "unauthorized", "{answer}");
    control(Request::Resume("b".into()));
    book(&net, "trip", "air+bus");
}

#[test]
fn invented_partitions_in_a_token_cost_a_lookup_no_reads() {
    let net = up_with(APART, "1");
    let token = book(&net, "flight", "air")["token"].take();
    let invented = |from: u32| {
        (from..from + 8_000).fold(token.as_str().unwrap().to_owned(), |all, serial| all + &format!(".0+1@{serial}-0-1"))
    };
    let read = json!({"op": "read_booking", "booking": "flight", "after": [invented(0), invented(8_000)]});
    assert_eq!(first_answer(&net, &read)["booking"]["state"], "booked");
}

#[test]
fn a_feed_takes_no_cursor_of_another_opening_of_its_partition() {
    let net = up_with(APART, "1");
    book(&net, "trip", "air+bus");
    let page = |cursor: Option<&str>| ask(&net, 0, json!({"op": "feed", "partition": "air+bus", "cursor": cursor}));
    let next = page(None)["next"].take();
    let of_0_4_0 = next.as_str().unwrap().strip_suffix(".0.0.0.0.1").unwrap();
    assert_eq!([next.as_str(), Some(of_0_4_0)].map(|cursor| page(cursor)["next"] == next), [true; 2]);
    assert_eq!(page(Some(&format!("{of_0_4_0}.0.0.0.0.2")))["error"]["code"], "cursor_pruned");
}
