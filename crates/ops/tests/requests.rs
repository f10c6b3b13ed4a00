use chimera_ops::*;
use serde_json::{Value, json};

fn parse(json: &Value) -> Result<Request, OpError> {
    // With `op` first the text is read in one pass. Anywhere else it takes a tree. Both must agree.
    let mut fields: Vec<_> = json.as_object().unwrap().iter().collect();
    fields.sort_by_key(|(name, _)| *name != "op");
    let fields: Vec<_> = fields.iter().map(|(name, value)| format!("{name:?}:{value}")).collect();
    let parsed = Request::parse(format!("{{{}}}", fields.join(",")).as_bytes());
    assert_eq!(parsed, Request::from_value(json.clone()));
    parsed
}

fn book(leg: Value) -> Value {
    json!({"op": "book", "key": "k", "legs": [{"ledger": "rail", "pools": ["a"], "count": 1}, leg]})
}

#[test]
fn every_operation_survives_a_trip_through_json() {
    let identity = "11".repeat(32);
    for json in [
        json!({"op": "book", "key": "k", "traveler": "t", "hold_ms": 5, "replaces": "j", "wait_ms": 0,
            "assurance": "overlap",
            "legs": [{"ledger": "hotel", "same_units": true, "any_of": [{"pools": ["a"], "units": [3]}]}]}),
        json!({"op": "book", "key": "k", "replaces": "j", "on_revoke": "leg",
            "legs": [{"ledger": "rail", "keep": 1, "units": [40]}, {"ledger": "hotel", "keep": 0, "pools": ["a"]}]}),
        json!({"op": "cancel", "key": "k", "partition": "hotel", "booking": "j"}),
        json!({"op": "confirm", "key": "k", "partition": "hotel", "booking": "j"}),
        json!({"op": "stock", "key": "k", "ledger": "hotel", "pool": "a", "units": "0-199", "partition": "hotel"}),
        json!({"op": "move", "key": "k", "ledger": "hotel", "pools": ["a"], "count": 20, "from": "x", "to": "y"}),
        json!({"op": "move", "key": "k", "ledger": "hotel", "all": true, "page": 2, "from": "x", "to": "y"}),
        json!({"op": "withdraw", "key": "k", "ledger": "hotel", "pools": ["a"], "units": "1,3-4", "partition": "x"}),
        json!({"op": "retire", "key": "k", "ledger": "hotel", "pools": ["a"]}),
        json!({"op": "set_capacity", "key": "k", "ledger": "hotel", "pools": ["a"], "units": 0, "version": 7}),
        json!({"op": "set_capacity", "key": "k", "ledger": "hotel", "pools": ["a"], "lift": true, "version": 7}),
        json!({"op": "admit_account", "key": "k", "ledger": "hotel", "account": "m", "identities": [identity]}),
        json!({"op": "limit_account", "key": "k", "ledger": "hotel", "account": "m", "max_units": 9}),
        json!({"op": "suspend_account", "key": "k", "ledger": "hotel", "account": "m", "suspended": false}),
        json!({"op": "allow_partners", "key": "k", "ledger": "hotel", "partners": ["rail"]}),
        json!({"op": "leave_partner", "key": "k", "ledger": "hotel", "partner": "rail"}),
        json!({"op": "rotate_operator", "key": "k", "ledger": "hotel", "identities": [identity]}),
        json!({"op": "set_validators", "key": "k", "ledger": "hotel", "validators": [{"name": "v", "weight": 0}]}),
        json!({"op": "read_pool", "partition": "x", "ledger": "l", "pool": "a", "consistency": "local", "after": ["t"]}),
        json!({"op": "read_booking", "partition": "x", "booking": "k"}),
        json!({"op": "search", "partition": "x", "ledger": "hotel", "prefix": "", "cursor": "a", "limit": 5}),
        json!({"op": "feed", "partition": "x", "cursor": "12"}),
    ] {
        let request = parse(&json).unwrap();
        assert_eq!(json!(request), json);
        assert_eq!(serde_json::from_value::<Operation>(json!(request.op)).unwrap(), request.op);
    }
}

#[test]
fn an_error_names_its_field() {
    let hotel = |fields: &str| book(serde_json::from_str(&format!(r#"{{"ledger": "hotel", {fields}}}"#)).unwrap());
    let stock =
        |units: &str| json!({"op": "stock", "key": "k", "ledger": "l", "pool": "a", "units": units, "partition": "l"});
    let cancel = |field: &str, value: Value| {
        let mut json = json!({"op": "cancel", "key": "k", "partition": "x", "booking": "j"});
        json[field] = value;
        json
    };
    let keeping = |fields| {
        let mut json = hotel(fields);
        (json["replaces"], json["legs"][0]) = ("j".into(), json!({"ledger": "rail", "keep": 0}));
        json
    };
    let count = |field: &str, value: Value| {
        let mut json =
            json!({"op": "set_capacity", "key": "k", "ledger": "l", "pools": ["a"], "units": 1, "version": 1});
        json[field] = value;
        json
    };
    let twice =
        json!({"op": "move", "key": "k", "ledger": "l", "pools": ["a", "a"], "count": 1, "from": "x", "to": "y"});
    for (json, field) in [
        (json!({"key": "k"}), "op"),
        (json!({"op": "fly"}), "op"),
        (json!({"op": "book", "legs": []}), "key"),
        (json!({"op": "book", "key": "k", "legs": []}), "legs"),
        (book(json!({"pools": ["a"], "count": 1})), "legs[1].ledger"),
        (hotel(r#""pools": ["\u00e9", "b", "e\u0301"], "count": 1"#), "legs[1].pools[2]"),
        (hotel(r#""any_of": [{"pools": ["a", "a"], "count": 1}]"#), "legs[1].any_of[0].pools[1]"),
        (hotel(r#""pools": ["a"], "count": 17"#), "legs[1].count"),
        (hotel(r#""pools": ["a"], "count": -1"#), "legs[1].count"),
        (hotel(r#""pools": ["a"], "count": 1, "units": [1]"#), "legs[1].count"),
        (hotel(r#""pools": ["a"], "units": [1, 1]"#), "legs[1].units"),
        (hotel(r#""pools": ["a"], "units": [65536]"#), "legs[1].units[0]"),
        (hotel(r#""pools": ["a"], "count": 1, "colour": 1"#), "legs[1].colour"),
        (hotel(r#""count": 1, "any_of": [{"pools": ["a"], "count": 1}]"#), "legs[1].any_of"),
        (hotel(r#""any_of": [{"pools": ["a", ""], "count": 1}]"#), "legs[1].any_of[0].pools[1]"),
        (book(json!({"ledger": "hotel", "pools": vec!["a"; 32], "count": 1})), "legs[1].pools"),
        (book(json!({"ledger": "hotel", "pools": ["é".repeat(65)], "count": 1})), "legs[1].pools[0]"),
        (hotel(r#""keep": 1"#), "legs[1].keep"),
        (keeping(r#""keep": 0"#), "legs[1].keep"),
        (keeping(r#""keep": 8"#), "legs[1].keep"),
        (keeping(r#""keep": 1, "count": 1"#), "legs[1].keep"),
        (keeping(r#""keep": 1, "units": []"#), "legs[1].units"),
        (keeping(r#""keep": 1, "pools": ["a", "a"]"#), "legs[1].pools[1]"),
        (json!({"op": "book", "key": "k", "legs": [], "on_revoke": "legs"}), "on_revoke"),
        (stock("9-1"), "units"),
        (stock("0-65536"), "units"),
        (cancel("key", json!("k".repeat(65))), "key"),
        (cancel("booking", json!("k")), "booking"),
        (cancel("wait_ms", json!("soon")), "wait_ms"),
        (cancel("assurance", json!("some")), "assurance"),
        (cancel("after", json!([])), "after"),
        (twice, "pools[1]"),
        (count("units", Value::Null), "units"),
        (count("units", json!(-1)), "units"),
        (count("units", json!(65_537)), "units"),
        (count("lift", json!(true)), "lift"),
        (count("version", Value::Null), "version"),
        (count("version", json!(1u64 << 53)), "version"),
        (count("pools", json!([])), "pools"),
        (json!({"op": "rotate_operator", "key": "k", "ledger": "l", "identities": ["00".repeat(32)]}), "identities[0]"),
        (json!({"op": "move", "key": "k", "ledger": "l", "all": true, "from": "x", "to": "x"}), "to"),
        (json!({"op": "feed", "partition": "x", "cursor": "start"}), "cursor"),
    ] {
        let error = parse(&json).unwrap_err();
        assert_eq!((error.code, error.field.as_deref()), (ErrorCode::Invalid, Some(field)), "{json}");
        assert!(error.message.starts_with(field), "{error}");
    }
}

#[test]
fn a_feed_resumes_from_a_place_in_each_of_a_ledgers_partitions_and_no_write_is_so_long() {
    let sides = (0..limits::SIDES_MAX).map(|at| format!(",{at}=123456789.12345.0.0.0.{}", u64::MAX));
    let read = json!({"op": "feed", "cursor": format!("all{}", String::from_iter(sides))}).to_string();
    assert!(read.len() > limits::OPERATION_BYTES_MAX);
    let Operation::Feed(feed) = Request::parse(read.as_bytes()).unwrap().op else { panic!("not a feed") };
    assert_eq!(feed.starts().unwrap().unwrap().positions.len(), limits::SIDES_MAX);

    let write =
        json!({"op": "stock", "key": "k", "ledger": "hotel", "pool": "room", "units": "0-9", "partition": "hotel"});
    let padded = |json: &str, length: usize| Request::parse((" ".repeat(length - json.len()) + json).as_bytes());
    for (json, most) in [(write.to_string(), limits::OPERATION_BYTES_MAX), (read, limits::READ_BYTES_MAX)] {
        assert!(padded(&json, most).is_ok());
        assert_eq!(padded(&json, most + 1).unwrap_err().code, ErrorCode::TooLarge);
    }
}

#[test]
fn what_is_no_object_or_too_large_is_turned_away() {
    for text in ["", "[]", "{\"op\":", &"[".repeat(100_000)] {
        assert_eq!(Request::parse(text.as_bytes()).unwrap_err().code, ErrorCode::Invalid);
    }
    assert_eq!(Request::parse(&vec![b' '; limits::OPERATION_BYTES_MAX + 1]).unwrap_err().code, ErrorCode::TooLarge);
}

#[test]
fn pool_names_are_normalized_before_they_are_measured() {
    let named = |name: &str| parse(&book(json!({"ledger": "hotel", "pools": [name.repeat(64)], "count": 1}))).unwrap();
    assert_eq!(named("e\u{301}"), named("é"));
    let below_combining: String = ('\0'..'\u{300}').collect();
    assert!(unicode_normalization::is_nfc(&below_combining), "such names are taken as they are");
    assert_eq!(nfc("A\u{300}"), "À");
}

#[test]
fn escapes_repeats_and_trailing_text_mean_the_same_wherever_op_is() {
    let read = r#""op":"read_booking","partition":"x""#;
    let plain = Request::parse(format!(r#"{{{read},"booking":"k","wait_ms":2}}"#).as_bytes()).unwrap();
    for rest in [
        r#""\u0062ooking":"\u006b","wait_ms":2"#,
        r#""booking":"j","booking":"k","wait_ms":1,"wait_ms":2"#,
        r#""wait_ms":2,"booking":"k","after":null"#,
    ] {
        assert_eq!(Request::parse(format!("{{{read},{rest}}}").as_bytes()).unwrap(), plain, "{rest}");
    }
    assert!(Request::parse(format!(r#"{{{read},"booking":"k"}} 1"#).as_bytes()).is_err());
}

#[test]
fn rules_are_an_object() {
    let parse = |rules| {
        let text = format!(r#"{{"op":"set_rules","key":"k","ledger":"hotel","pools":["a"],"rules":{rules}}}"#);
        Request::parse(text.as_bytes()).map(drop).map_err(|error| error.field)
    };
    assert_eq!([parse("{}"), parse("[]")], [Ok(()), Err(Some("rules".into()))]);
}

#[test]
fn a_rule_that_is_to_be_lifted_stays_in_the_request() {
    let text = r#"{"op":"set_rules","key":"k","ledger":"hotel","pools":["a"],"rules":{"shared":false,"min_pools":null},"merge":true}"#;
    assert_eq!(serde_json::to_string(&Request::parse(text.as_bytes()).unwrap()).unwrap(), text);
    let error = Request::parse(text.replace("min_pools", "min_stay").as_bytes()).unwrap_err();
    assert!(error.message.contains("unknown field"), "{error:?}");
}
