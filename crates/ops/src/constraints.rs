//! The rules of [`Operation::validate`] in JSON Schema, as far as that can say them.
//!
//! It can't count bytes, compare two fields, order a range's ends, or know a network's names, tokens and cards.

use serde_json::{Map, Value, json};

use crate::Operation;
use crate::limits::*;

/// What a JSON object must meet. A field that isn't named here has the [`usual`] limits of its name.
#[derive(Clone, Default)]
pub(crate) struct Constraints {
    fields: Map<String, Value>,
    alternatives: Vec<Value>,
    parts: Vec<(&'static str, Constraints)>,
}

impl Constraints {
    pub fn field(mut self, name: &str, limits: Value) -> Constraints {
        self.fields.insert(name.into(), limits);
        self
    }

    /// The combinations of optional fields that it takes; see [`given`].
    pub fn any_of(self, alternatives: impl Into<Vec<Value>>) -> Constraints {
        Constraints { alternatives: alternatives.into(), ..self }
    }

    /// Constrains another schema, to which this one refers.
    pub fn part(mut self, schema: &'static str, constraints: Constraints) -> Constraints {
        self.parts.push((schema, constraints));
        self
    }

    fn apply(&self, object: &mut Value) {
        for (field, schema) in object["properties"].as_object_mut().into_iter().flatten() {
            let limits = self.fields.get(field).cloned().unwrap_or_else(|| usual(field));
            if let (Some(schema), Value::Object(limits)) = (schema.as_object_mut(), limits) {
                // The formats of OpenAPI's integers are signed.
                schema.remove("format");
                schema.extend(limits);
            }
        }
        if !self.alternatives.is_empty() {
            object["anyOf"] = self.alternatives[..].into();
        }
    }
}

/// Adds the limits to the request's parts among an OpenAPI document's schemas.
pub fn constrain(schemas: &mut Value) {
    schemas["UnitList"]["oneOf"] = json!([units(POOL_UNITS), ranges()]);
    let mut parts = Vec::new();
    for request in schemas["Request"]["oneOf"].as_array_mut().into_iter().flatten() {
        let name = request["properties"]["op"]["enum"][0].as_str();
        let constraints = name.and_then(Operation::constraints).expect("the table spells each name as serde does");
        constraints.apply(request);
        parts.extend(constraints.parts);
        if request["properties"].get("key").is_some() {
            for field in ["consistency", "after"] {
                request["properties"][field] = json!({"type": "null", "description": "For reads only."});
            }
        }
    }
    parts.iter().for_each(|(name, constraints)| constraints.apply(&mut schemas[name]));
}

/// A field counts as absent when it is null, an empty list or false.
pub(crate) fn given(present: &[&str], absent: &[&str]) -> Value {
    let rule = |field: &str, is_present: bool| match (field, is_present) {
        ("pools" | "add" | "any_of" | "validators", true) => json!({"minItems": 1}),
        ("pools" | "add" | "any_of" | "validators", false) => json!({"maxItems": 0}),
        ("all" | "same_units" | "all_or_none" | "waive" | "lift", _) => json!({"const": is_present}),
        (_, true) => json!({"not": {"type": "null"}}),
        (_, false) => json!({"type": "null"}),
    };
    let fields = present.iter().map(|field| (field, true)).chain(absent.iter().map(|field| (field, false)));
    let properties: Map<_, _> =
        fields.map(|(field, is_present)| (field.to_string(), rule(field, is_present))).collect();
    json!({"required": present, "properties": properties})
}

fn usual(field: &str) -> Value {
    match field {
        "key" | "traveler" | "replaces" | "booking" | "account" => text(KEY),
        "pool" => text(POOL_NAME),
        "pools" => pools(POOLS),
        "count" => between(POOL_UNITS),
        "cursor" => json!({"pattern": crate::cursor::pattern(&format!("now|{}", feed_position()))}),
        "reason" => text(REASON),
        "terms" => hash(),
        "after" => items(AFTER),
        "hold_ms" => between(HOLD),
        "wait_ms" => between(WAIT),
        "limit" => between(PAGE),
        "max_hold_ms" | "sell_until_ms" | "cancel_until_ms" => json!({"minimum": 0, "maximum": u64::MAX}),
        "page" | "max_units" | "max_per_account" | "weight" => json!({"minimum": 0, "maximum": u32::MAX}),
        _ => Value::Null,
    }
}

pub(crate) fn feed_position() -> String {
    format!(r"[+]?[0-9]+(\.[+]?[0-9]+){{0,{}}}", crate::FeedCursor::NUMBERS - 1)
}

/// An empty list counts as absent, so only the alternatives say where one must have items.
pub(crate) fn pools(limit: Limit) -> Value {
    json!({"maxItems": limit.most, "uniqueItems": true, "items": with_type("string", text(POOL_NAME))})
}

pub(crate) fn hash() -> Value {
    json!({"pattern": "^[0-9a-fA-F]{64}$"})
}

pub(crate) fn keys(limit: Limit) -> Value {
    let mut keys = items(limit);
    keys["items"] = with_type("string", hash());
    keys
}

pub(crate) fn text(limit: Limit) -> Value {
    json!({"minLength": limit.least, "maxLength": limit.most, "$comment": "The limit counts bytes of UTF-8."})
}

pub(crate) fn between(limit: Limit) -> Value {
    json!({"minimum": limit.least, "maximum": limit.most})
}

pub(crate) fn items(limit: Limit) -> Value {
    json!({"minItems": limit.least, "maxItems": limit.most})
}

pub(crate) fn units(limit: Limit) -> Value {
    let mut list = with_type("array", items(limit));
    list["uniqueItems"] = true.into();
    list["items"] = json!({"type": "integer", "minimum": 0, "maximum": u16::MAX});
    list
}

pub(crate) fn ranges() -> Value {
    let range = r"\s*[+]?[0-9]+\s*(-\s*[+]?[0-9]+\s*)?";
    json!({"type": "string", "pattern": format!("^{range}(,{range})*$")})
}

pub(crate) fn with_type(kind: impl Into<Value>, mut schema: Value) -> Value {
    schema["type"] = kind.into();
    schema
}

#[cfg(test)]
mod tests {
    use regex_automata::meta::Regex;

    use crate::FeedCursor;

    #[test]
    fn the_cursor_of_a_recovered_chain_fits_the_schema_and_no_longer_one_does() {
        let pattern = Regex::new(super::usual("cursor")["pattern"].as_str().unwrap()).unwrap();
        let cursor = FeedCursor { lineage: u64::MAX, ..FeedCursor::START }.to_string();
        assert!(pattern.is_match(&cursor) && !pattern.is_match(&format!("{cursor}.1")));
    }
}
