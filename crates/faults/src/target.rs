//! Where the clients send their requests, and how they read a status.

pub use chimera_harness::{Endpoint, Target};
use serde_json::Value;

/// The entry of that name in one of a status's lists.
pub fn named<'a>(list: &'a Value, name: &str) -> &'a Value {
    entries(list).find(|entry| entry["name"] == name).unwrap_or(&Value::Null)
}

pub fn entries(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().into_iter().flatten()
}

pub fn ledgers_of(partition: &str) -> impl Iterator<Item = &str> {
    partition.split('+')
}
