//! The rules of [`crate::Operation::validate`] in JSON Schema, as far as that can say them.
//!
//! It can't count bytes, compare two fields, order a range's ends, or know a network's names, tokens and cards.

use serde_json::{Map, Value, json};

use crate::limits::*;

/// Adds the limits to the request's parts among an OpenAPI document's schemas.
pub fn constrain(schemas: &mut Value) {
    let unit_rules = [given(&["pools", "count"], &["units"]), given(&["pools", "units"], &["count"])];
    let mut leg_rules = vec![given(&["any_of"], &["pools", "count", "units"])];
    leg_rules
        .extend([given(&["pools", "count"], &["units", "any_of"]), given(&["pools", "units"], &["count", "any_of"])]);
    for (name, rules) in [("Leg", &leg_rules[..]), ("LegOption", &unit_rules), ("ValidatorChange", &[])] {
        constrain_object(name, &mut schemas[name], rules);
    }
    schemas["UnitList"]["oneOf"] = json!([units(UNITS_PER_POOL_MAX), ranges()]);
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
            given(&["all"], &["pools", "count", "units"]),
        ],
        "withdraw" => vec![given(&["pools", "count"], &["units"]), given(&["pools", "units"], &["count"])],
        "retire" => vec![given(&["pools"], &[])],
        "set_validators" => ["validators", "min_margin", "require_overlap"].map(|one| given(&[one], &[])).into(),
        "search" => vec![given(&["pools"], &["prefix"]), given(&["prefix"], &["pools"])],
        _ => Vec::new(),
    }
}

/// A field counts as absent when it is null, an empty list or, for `all`, false.
fn given(present: &[&str], absent: &[&str]) -> Value {
    let rule = |field: &str, is_present: bool| match (field, is_present) {
        ("pools" | "any_of" | "validators", true) => json!({"minItems": 1}),
        ("pools" | "any_of" | "validators", false) => json!({"maxItems": 0}),
        ("all", _) => json!({"const": is_present}),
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
    let pools = |most: usize, distinct: bool| json!({"maxItems": most, "uniqueItems": distinct, "items": with_type("string", text(POOL_NAME_BYTES_MAX))});
    match (parent, field) {
        (_, "key" | "traveler" | "replaces" | "booking" | "account") => text(KEY_BYTES_MAX),
        (_, "pool") | ("search", "cursor") => text(POOL_NAME_BYTES_MAX),
        (_, "prefix") => json!({"maxLength": POOL_NAME_BYTES_MAX}),
        (_, "cursor") => json!({"pattern": r"^(now|[+]?[0-9]+(\.[+]?[0-9]+){0,3})$"}),
        (_, "legs") => json!({"minItems": 1, "maxItems": LEGS_MAX}),
        (_, "any_of") => json!({"maxItems": OPTIONS_PER_LEG_MAX}),
        (_, "pools") if in_leg => pools(POOLS_PER_OPTION_MAX, false),
        (_, "pools") => pools(POOLS_PER_OPERATION_MAX, parent != "search"),
        (_, "count") => between(1, if in_leg { UNITS_PER_LEG_MAX } else { UNITS_PER_POOL_MAX } as u64),
        (_, "units") if in_leg => with_type(["array", "null"], units(UNITS_PER_LEG_MAX)),
        ("stock", "units") => ranges(),
        (_, "identities") => json!({
            "minItems": usize::from(parent == "rotate_operator"),
            "maxItems": IDENTITIES_MAX,
            "items": {"type": "string", "pattern": "^[0-9a-fA-F]{64}$"},
        }),
        (_, "validators") => json!({"maxItems": VALIDATOR_CHANGES_MAX}),
        (_, "after") => json!({"maxItems": AFTER_MAX}),
        (_, "hold_ms") => between(1, HOLD_MS_MAX),
        (_, "wait_ms") => between(0, WAIT_MS_MAX),
        (_, "limit") => between(1, PAGE_MAX.into()),
        (_, "min_margin") => between(1, MARGIN_MAX.into()),
        (_, "page" | "max_units" | "weight") => between(0, u32::MAX.into()),
        _ => Value::Null,
    }
}

fn text(bytes_max: usize) -> Value {
    json!({"minLength": 1, "maxLength": bytes_max, "$comment": "The limit counts bytes of UTF-8."})
}

fn between(least: u64, most: u64) -> Value {
    json!({"minimum": least, "maximum": most})
}

fn units(most: usize) -> Value {
    let unit = with_type("integer", between(0, u16::MAX.into()));
    json!({"type": "array", "minItems": 1, "maxItems": most, "uniqueItems": true, "items": unit})
}

fn ranges() -> Value {
    let range = r"\s*[+]?[0-9]+\s*(-\s*[+]?[0-9]+\s*)?";
    json!({"type": "string", "pattern": format!("^{range}(,{range})*$")})
}

fn with_type(kind: impl Into<Value>, mut schema: Value) -> Value {
    schema["type"] = kind.into();
    schema
}
