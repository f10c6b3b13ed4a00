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

#[test]
fn an_account_reads_what_others_have_in_a_partition_that_it_has_never_used() {
    let net = up("2");
    let rival = net.manifest().other_gateways[0].clone();
    let booked = send(&net, &rival, rival.token.as_ref().unwrap(), bundle("theirs", "air+rail"));
    operate(
        &net,
        "air",
        json!({"op": "limit_account", "key": "l", "ledger": "air", "account": "marketplace", "max_units": 7}),
    );
    operate(
        &net,
        "air",
        json!({"op": "stock", "key": "x", "ledger": "air", "partition": "air+bus", "pool": "x", "units": "0"}),
    );
    book(&net, "own", "air");
    for partition in ["air+rail", "air+bus", "air+hotel"] {
        let read = operate(
            &net,
            "air",
            json!({"op": "read_account", "partition": partition, "ledger": "air", "account": "marketplace"}),
        );
        assert_eq!((&read["account"]["units"], &read["account"]["max_units"]), (&json!(0), &json!(7)), "{read}");
    }
    net.run("account show marketplace --ledger air", &[]).ok();
    let validator = GatewayEntry { url: net.manifest().validators[0].url.clone(), ..rival };
    let own = json!({"op": "read_booking", "partition": "air+rail", "booking": "theirs"});
    let read = send(&net, &validator, &net.manifest().token, own);
    assert!(read["booking"]["state"] == "unknown" && read["height"].as_u64() >= booked["height"].as_u64(), "{read}");
    let read = ask(&net, 0, json!({"op": "read_pool", "partition": "air+rail", "ledger": "air", "pool": "seats"}));
    assert_eq!(read["booked"], booked["holds"][0]["units"], "{read}");
    assert!(read["height"].as_u64() >= booked["height"].as_u64());
    assert_eq!(state(&net, 0, "theirs", "air+rail"), "unknown");

    for (partition, units) in [("bus+hotel", "100-101"), ("air+hotel", "102-104")] {
        let stock = json!({"op": "stock", "key": units, "ledger": "hotel", "partition": partition, "pool": "seats", "units": units});
        operate(&net, "hotel", stock);
        operate(&net, "hotel", json!({"op": "feed", "ledger": "hotel", "partition": partition}));
    }
    let read = ask(&net, 0, json!({"op": "read_pool", "partition": "bus+hotel", "ledger": "hotel", "pool": "seats"}));
    assert_eq!(read["free"], json!([100, 101]), "{read}");
    let found = ask(&net, 0, json!({"op": "search", "partition": "hotel+rail", "ledger": "hotel", "prefix": "s"}));
    assert_eq!(found["pools"][0]["elsewhere"], json!({"air+hotel": 3, "bus+hotel": 2, "hotel": 100}));
    assert!(!has_opened(&net, "hotel+rail"));
}

/// The partitions and keys of a feed of all partitions from `cursor` on, and where it ends.
fn whole_feed(ask: impl Fn(Value) -> Value, mut request: Value) -> (Vec<String>, Value) {
    let mut all = Vec::new();
    loop {
        let mut page = ask(request.clone());
        let changes = page["changes"].as_array().unwrap_or_else(|| panic!("{page}"));
        assert!(changes.len() <= 2 && page["passed_over"].is_null(), "{page}");
        all.extend(changes.iter().map(|one| format!("{} {}", one["partition"], one["booking"]).replace('"', "")));
        request["cursor"] = page["next"].take();
        if page["more"] == false {
            all.sort();
            return (all, request["cursor"].take());
        }
    }
}

#[test]
fn a_party_finds_its_bookings_and_follows_them_without_naming_a_partition() {
    let net = up("1");
    let find = |key: &str| ask(&net, 1, json!({"op": "read_booking", "booking": key}));
    assert_eq!((&find("a")["booking"]["state"], &find("a")["bookings"]), (&json!("unknown"), &json!([])));
    let now = ask(&net, 0, json!({"op": "feed", "cursor": "now"}))["next"].take();
    let followed = std::thread::scope(|scope| {
        let follower =
            scope.spawn(|| ask(&net, 1, json!({"op": "feed", "cursor": now, "follow": true, "wait_ms": 60_000})));
        book(&net, "a", "air+rail");
        follower.join().unwrap()
    });
    assert_eq!(followed["changes"][0]["partition"], "air+rail", "{followed}");
    for (key, partition) in [("b", "air+rail"), ("c", "air+rail"), ("d", "bus"), ("e", "bus+hotel+rail")] {
        book(&net, key, partition);
        assert_eq!(find(key)["partition"], partition);
    }
    net.run("cancel a", &[]).ok();
    book(&net, "a", "hotel");
    let both = find("a");
    assert_eq!((&both["partition"], &both["bookings"][1]["state"]), (&json!("hotel"), &json!("cancelled")), "{both}");
    assert!(net.run("booking a", &[]).ok().out.contains("cancelled in air+rail"));
    assert!(net.run("cancel a", &[]).err.contains("give --partition"));

    let (all, end) = whole_feed(|page| ask(&net, 1, page), json!({"op": "feed", "limit": 2}));
    assert_eq!(all, ["air+rail a", "air+rail a", "air+rail b", "air+rail c", "bus d", "bus+hotel+rail e", "hotel a"]);
    book(&net, "f", "air+bus");
    assert_eq!(whole_feed(|page| ask(&net, 0, page), json!({"op": "feed", "cursor": end})).0, ["air+bus f"]);
    // Only bus opens this one.
    let stock =
        json!({"op": "stock", "key": "t", "ledger": "bus", "partition": "bus+hotel", "pool": "x", "units": "0"});
    operate(&net, "bus", stock);
    let (own, cursor) =
        whole_feed(|page| operate(&net, "bus", page), json!({"op": "feed", "ledger": "bus", "limit": 1}));
    assert_eq!(own, ["air+bus f", "bus d", "bus+hotel+rail e"]);
    assert_eq!(ask(&net, 0, json!({"op": "feed", "cursor": cursor}))["error"]["field"], "cursor");

    // A dark ledger hides only its own partitions, and nobody is told that they have nothing.
    net.run("validators set --ledger bus e=9", &[]).ok();
    net.control().ask(Request::Kill("e".into())).unwrap();
    let found = ask(&net, 1, json!({"op": "read_booking", "booking": "b"}));
    assert!(found["booking"]["state"] == "booked" && found["passed_over"][0] == "bus", "{found}");
    assert!(net.run("booking d --timeout 1", &[]).err.contains("partition unavailable"));
}

#[test]
fn a_gateway_finds_every_key_and_resumes_a_feed_after_a_restart_and_on_an_empty_disk() {
    let net = up_with(APART, "1");
    let (gateway, control) = (net.manifest().gateways[0].clone(), |request| _ = net.control().ask(request).unwrap());
    let whole = |cursor: &Value| {
        let page = |page: Value| {
            Some(first_answer(&net, &page)).filter(|it| it["passed_over"].is_null() && it["status"] == "ok")
        };
        let ask = |request: Value| eventually("a page of all", || page(request.clone()));
        whole_feed(ask, json!({"op": "feed", "limit": 2, "consistency": "local", "cursor": cursor}))
    };
    let bookings = [("a", "air+bus"), ("b", "hotel"), ("c", "hotel+rail"), ("d", "air+bus")];
    bookings[..2].iter().for_each(|(key, partition)| _ = book(&net, key, partition));
    let (_, cursor) = whole(&Value::Null);
    bookings[2..].iter().for_each(|(key, partition)| _ = book(&net, key, partition));
    for loses_disk in [false, true] {
        control(Request::Kill(gateway.name.clone()));
        if loses_disk {
            std::fs::remove_dir_all(net.path("net/data").join(&gateway.name)).unwrap();
        }
        control(Request::Start(gateway.name.clone()));
        for consistency in ["latest", "local"] {
            for (key, partition) in bookings {
                let find = json!({"op": "read_booking", "booking": key, "consistency": consistency});
                let found =
                    eventually("a lookup", || Some(first_answer(&net, &find)).filter(|it| it["status"] == "ok"));
                assert_eq!(found["partition"], partition, "{found}");
            }
        }
        assert_eq!(whole(&cursor).0, ["air+bus d", "hotel+rail c"]);
    }
}

#[test]
fn a_search_with_containing_shows_each_pool_once_although_some_are_pulled_between_its_pages() {
    let net = up("1");
    let names = ["a/may", "b/may", "c/may", "d/may", "e/may"];
    for pool in names {
        operate(
            &net,
            "air",
            json!({"op": "stock", "key": pool, "ledger": "air", "partition": "air", "pool": pool, "units": "0"}),
        );
    }
    operate(
        &net,
        "air",
        json!({"op": "set_rules", "key": "m", "ledger": "air", "pools": names, "rules": {"shared": true}}),
    );
    let pull = |pool: &str, partition| {
        let mut request = bundle(pool, partition);
        request["legs"][0]["pools"] = json!([pool]);
        assert_eq!(ask(&net, 0, request)["status"], "committed");
    };
    pull("c/may", "air+rail");
    for (partition, late) in [("air+rail", "e/may"), ("air+bus", "d/may")] {
        let mut search = json!({"op": "search", "partition": partition, "ledger": "air", "prefix": "", "containing": "may", "limit": 2});
        let mut found = Vec::new();
        while found.is_empty() || !search["cursor"].is_null() {
            let mut page = ask(&net, 0, search.clone());
            if found.is_empty() {
                pull(late, partition);
            }
            found.append(page["pools"].as_array_mut().unwrap());
            search["cursor"] = page["next"].take();
        }
        found.sort_by_key(|one| one["pool"].to_string());
        assert_eq!(Vec::from_iter(found.iter().map(|one| one["pool"].clone())), names);
        assert!(found.iter().any(|one| one["pool"] == late && one["booked"] == 1), "{found:?}");
    }
}

#[test]
fn a_read_of_all_partitions_names_one_whose_ledger_has_removed_the_account() {
    let net = up("2");
    let rival = net.manifest().other_gateways[0].clone();
    let as_rival = |request: Value| post_to(&rival.url, rival.token.as_ref().unwrap(), &request).unwrap();
    let booked = send(&net, &rival, rival.token.as_ref().unwrap(), bundle("trip", "air+rail"));
    let account = &booked["certificate"]["author"]["account"];
    let removal = json!({"op": "admit_account", "key": "out", "ledger": "rail", "account": account, "identities": []});
    operate(&net, "rail", removal);
    let is_named =
        |answer: &Value| answer["passed_over"].as_array().is_some_and(|all| all.contains(&json!("air+rail")));
    for request in [json!({"op": "feed"}), json!({"op": "read_booking", "booking": "trip"})] {
        eventually("the partition's name", || {
            let answer = as_rival(request.clone());
            assert!(
                is_named(&answer) || answer.to_string().contains("booked") || answer["status"] == "error",
                "{answer}"
            );
            is_named(&answer).then_some(())
        });
    }
}

#[test]
fn a_local_check_knows_that_a_member_has_left_a_partition_that_the_account_has_never_used() {
    let net = up_with(APART, "2");
    let left = operate(&net, "air", json!({"op": "leave_partner", "key": "l", "ledger": "air", "partner": "hotel"}));
    let options = json!([{"ledger": "hotel", "pools": ["seats"], "count": 1}]);
    for (partition, reason) in [("air+hotel", json!("not_allowed")), ("bus+hotel", Value::Null)] {
        let mut check = json!({"op": "check", "partition": partition, "options": options, "consistency": "local"});
        check["after"] = json!([left["token"]]);
        let verdict = || ask(&net, 0, check.clone())["options"][0].take();
        let sure = eventually("a verdict", || Some(verdict()).filter(|one| one.is_object() && one["reason"] != "busy"));
        assert_eq!(sure["reason"], reason, "{partition}");
    }
}

#[test]
#[should_panic(expected = "a unit is in no row")]
fn an_accounts_pool_command_shows_the_units_that_others_have_pulled() {
    let net = up_with(APART, "2");
    let (manifest, rival) = (net.manifest(), net.manifest().other_gateways[0].clone());
    assert_eq!(send(&net, &rival, rival.token.as_ref().unwrap(), bundle("theirs", "air+hotel"))["status"], "committed");
    let target = ["--url", &manifest.gateways[0].url, "--token", &manifest.token];
    let rows = net.run("pool --ledger hotel seats --json", &target).ok().out;
    let rows = rows.lines().map(|row| serde_json::from_str::<Value>(row).unwrap());
    let count = |row: Value| ["free", "booked", "pending"].map(|state| row[state].as_array().map_or(0, Vec::len));
    assert_eq!(rows.flat_map(count).sum::<usize>(), 100, "a unit is in no row");
}
