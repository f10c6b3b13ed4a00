//! The rules of [`crate::Operation::validate`] in JSON Schema, as far as that can say them.
//!
//! It can't count bytes, compare two fields, order a range's ends, or know a network's names, tokens and cards.

use serde_json::{Map, Value, json};

use crate::limits::*;

/// The texts that parse as a `u32`.
const U32_PATTERN: &str = "^[+]?0*([0-3]?[0-9]{1,9}|4[01][0-9]{8}|42[0-8][0-9]{7}|429[0-3][0-9]{6}|4294[0-8][0-9]{5}\
    |42949[0-5][0-9]{4}|429496[0-6][0-9]{3}|4294967[01][0-9]{2}|42949672[0-8][0-9]|429496729[0-5])$";

/// Adds the limits to the request's parts among an OpenAPI document's schemas.
pub fn constrain(schemas: &mut Value) {
    let unit_rules = [given(&["pools", "count"], &["units"]), given(&["pools", "units"], &["count"])];
    let mut leg_rules = vec![given(&["any_of"], &["pools", "count", "units"])];
    leg_rules
        .extend([given(&["pools", "count"], &["units", "any_of"]), given(&["pools", "units"], &["count", "any_of"])]);
    for (name, rules) in [
        ("Leg", &leg_rules[..]),
        ("LegOption", &unit_rules),
        ("ValidatorChange", &[]),
        ("PoolRules", &[]),
        ("Approval", &[]),
    ] {
        constrain_object(name, &mut schemas[name], rules);
    }
    schemas["UnitList"]["oneOf"] = json!([units(POOL_UNITS), ranges()]);
    for request in schemas["Request"]["oneOf"].as_array_mut().into_iter().flatten() {
        let op = request["properties"]["op"]["enum"][0].as_str().unwrap_or_default().to_owned();
        constrain_object(&op, request, &alternatives(&op));
        if request["properties"].get("key").is_some() {
            for field in ["consistency", "after"] {
                request["properties"][field] = json!({"type": "null", "description": "For reads only."});
            }
        }
    }
}

fn constrain_object(name: &str, object: &mut Value, alternatives: &[Value]) {
    for (field, schema) in object["properties"].as_object_mut().into_iter().flatten() {
        if let (Some(schema), Value::Object(limits)) = (schema.as_object_mut(), limits(name, field)) {
            // The formats of OpenAPI's integers are signed.
            schema.remove("format");
            schema.extend(limits);
        }
    }
    if !alternatives.is_empty() {
        object["anyOf"] = alternatives.into();
    }
}

/// The combinations of optional fields that an operation takes.
fn alternatives(op: &str) -> Vec<Value> {
    match op {
        "stock" => vec![given(&["pool"], &["pools"]), given(&["pools"], &["pool"])],
        "move" => vec![
            given(&["pools", "count"], &["units", "all", "page"]),
            given(&["pools", "units"], &["count", "all", "page"]),
            given(&["all"], &["pools", "count", "units", "same_units", "all_or_none"]),
        ],
        "withdraw" => vec![given(&["pools", "count"], &["units"]), given(&["pools", "units"], &["count"])],
        "confirm" => vec![given(&[], &["legs"])],
        "read_booking" => vec![given(&["ledger", "account"], &[]), given(&[], &["ledger", "account"])],
        "revoke" => vec![
            given(&["partition", "account", "booking"], &["pools", "units"]),
            given(&["pools"], &["partition", "account", "booking"]),
        ],
        "retire" | "close" | "reopen" | "set_rules" | "list_bookings" => vec![given(&["pools"], &[])],
        "set_validators" => ["validators", "min_margin", "require_overlap"].map(|one| given(&[one], &[])).into(),
        "search" => {
            let mut scan = given(&["prefix", "containing"], &["pools", "same_units"]);
            scan["properties"]["cursor"] = json!({"pattern": U32_PATTERN});
            vec![
                given(&["pools"], &["prefix", "containing"]),
                given(&["prefix"], &["pools", "same_units", "containing"]),
                scan,
            ]
        }
        _ => Vec::new(),
    }
}

/// A field counts as absent when it is null, an empty list or false.
fn given(present: &[&str], absent: &[&str]) -> Value {
    let rule = |field: &str, is_present: bool| match (field, is_present) {
        ("pools" | "any_of" | "validators", true) => json!({"minItems": 1}),
        ("pools" | "any_of" | "validators", false) => json!({"maxItems": 0}),
        ("all" | "same_units" | "all_or_none", _) => json!({"const": is_present}),
        (_, true) => json!({"not": {"type": "null"}}),
        (_, false) => json!({"type": "null"}),
    };
    let fields = present.iter().map(|field| (field, true)).chain(absent.iter().map(|field| (field, false)));
    let properties: Map<_, _> =
        fields.map(|(field, is_present)| (field.to_string(), rule(field, is_present))).collect();
    json!({"required": present, "properties": properties})
}

fn limits(parent: &str, field: &str) -> Value {
    let in_leg = matches!(parent, "Leg" | "LegOption");
    // An empty list counts as absent, so only the alternatives say where one must have items.
    let pools = |limit: Limit, distinct: bool| json!({"maxItems": limit.most, "uniqueItems": distinct, "items": with_type("string", text(POOL_NAME))});
    match (parent, field) {
        (_, "key" | "traveler" | "replaces" | "booking" | "account") => text(KEY),
        (_, "pool") | ("search", "cursor") => text(POOL_NAME),
        (_, "prefix" | "containing") => text(PREFIX),
        (_, "cursor") => {
            json!({"pattern": format!(r"^(now|[+]?[0-9]+(\.[+]?[0-9]+){{0,{}}})$", crate::FeedCursor::NUMBERS - 1)})
        }
        (_, "reason") => text(REASON),
        (_, "min_pools") => between(OPTION_POOLS),
        (_, "max_hold_ms" | "sell_until_ms" | "cancel_until_ms") => json!({"minimum": 0, "maximum": u64::MAX}),
        ("Approval", "partition") => json!({"minimum": 0, "maximum": u16::MAX}),
        (_, "partners") => items(PARTNERS),
        (_, "terms") | ("Approval", "addition" | "previous" | "set") => json!({"pattern": "^[0-9a-fA-F]{64}$"}),
        ("cancel" | "confirm", "legs") => {
            let mut legs = items(LEGS);
            (legs["uniqueItems"], legs["items"]) =
                (true.into(), json!({"type": "integer", "minimum": 0, "maximum": LEGS.most - 1}));
            legs
        }
        (_, "legs") => items(LEGS),
        (_, "any_of") => json!({"maxItems": OPTIONS.most}),
        (_, "pools") => pools(if in_leg { OPTION_POOLS } else { POOLS }, parent != "search"),
        (_, "count") => between(if in_leg { OPTION_UNITS } else { POOL_UNITS }),
        (_, "units") if in_leg => with_type(["array", "null"], units(OPTION_UNITS)),
        ("stock", "units") => ranges(),
        (_, "identities") => {
            let mut keys = items(if parent == "rotate_operator" { OPERATOR_KEYS } else { ACCOUNT_KEYS });
            keys["items"] = json!({"type": "string", "pattern": "^[0-9a-fA-F]{64}$"});
            keys
        }
        (_, "validators") => items(VALIDATOR_CHANGES),
        (_, "after") => items(AFTER),
        (_, "hold_ms") => between(HOLD),
        (_, "wait_ms") => between(WAIT),
        (_, "limit") => between(PAGE),
        (_, "min_margin") => between(MARGIN),
        (_, "page" | "max_units" | "max_per_account" | "weight") => json!({"minimum": 0, "maximum": u32::MAX}),
        ("upgrade", "rules") => json!({"minimum": 1, "maximum": chimera_types::Rules::LATEST.number()}),
        _ => Value::Null,
    }
}

fn text(limit: Limit) -> Value {
    json!({"minLength": limit.least, "maxLength": limit.most, "$comment": "The limit counts bytes of UTF-8."})
}

fn between(limit: Limit) -> Value {
    json!({"minimum": limit.least, "maximum": limit.most})
}

fn items(limit: Limit) -> Value {
    json!({"minItems": limit.least, "maxItems": limit.most})
}

fn units(limit: Limit) -> Value {
    let mut list = with_type("array", items(limit));
    list["uniqueItems"] = true.into();
    list["items"] = json!({"type": "integer", "minimum": 0, "maximum": u16::MAX});
    list
}

fn ranges() -> Value {
    let range = r"\s*[+]?[0-9]+\s*(-\s*[+]?[0-9]+\s*)?";
    json!({"type": "string", "pattern": format!("^{range}(,{range})*$")})
}

fn with_type(kind: impl Into<Value>, mut schema: Value) -> Value {
    schema["type"] = kind.into();
    schema
}

#[cfg(test)]
mod tests {
    use regex_automata::meta::Regex;

    use crate::FeedCursor;

    #[test]
    fn a_search_with_containing_takes_just_the_cursors_that_its_schema_does() {
        let rules = super::alternatives("search");
        let pattern = rules.iter().find_map(|rule| rule["properties"]["cursor"]["pattern"].as_str());
        let (pattern, most) = (Regex::new(pattern.unwrap()).unwrap(), u64::from(u32::MAX));
        let numbers = (0..10).flat_map(|digit| [most - 10u64.pow(digit), most, most + 10u64.pow(digit)]);
        for text in numbers.map(|number| number.to_string()).chain(["", "0", "+07", "Graz"].map(String::from)) {
            assert_eq!(pattern.is_match(&text), text.parse::<u32>().is_ok(), "{text}");
        }
    }

    #[test]
    fn the_cursor_of_a_recovered_chain_fits_the_schema_and_no_longer_one_does() {
        let pattern = Regex::new(super::limits("feed", "cursor")["pattern"].as_str().unwrap()).unwrap();
        let cursor = FeedCursor { lineage: u64::MAX, ..FeedCursor::START }.to_string();
        assert!(pattern.is_match(&cursor) && !pattern.is_match(&format!("{cursor}.1")));
    }
}
