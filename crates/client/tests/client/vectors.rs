//! `clients/vectors.json`, which the clients of all three languages run.

use chimera_client::Verifier;
use chimera_ops::{Expected, Outcome, Request, VerifyError};
use chimera_types::{Network, ProofError};
use serde_json::{Value, from_value, json};

use crate::cases::{cases, histories};
use crate::forge::Forge;

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/vectors.json");

fn vectors() -> Value {
    serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap()
}

fn verifier(vectors: &Value) -> Verifier {
    Verifier::new(Network::new(from_value(vectors["genesis"].clone()).unwrap()).unwrap())
}

/// A line for each case keeps the file small and its changes readable.
#[test]
fn the_file_is_what_this_code_makes() {
    let forge = Forge::new("vectors");
    let sets = histories(&forge);
    let sets: Vec<_> =
        sets.as_object().unwrap().iter().map(|(name, entry)| format!("{}:{entry}", json!(name))).collect();
    let cases: Vec<_> = cases(&forge).iter().map(Value::to_string).collect();
    let (genesis, sets, cases) = (json!(forge.network.genesis()), sets.join(",\n"), cases.join(",\n"));
    let text = format!("{{\"genesis\":{genesis},\n\"sets\":{{\n{sets}\n}},\n\"cases\":[\n{cases}\n]}}\n");
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(PATH, &text).unwrap();
    }
    let made: Value = serde_json::from_str(&text).unwrap();
    assert!(vectors() == made, "a format has changed: if that is meant, run this test with UPDATE_VECTORS=1");
}

#[test]
fn handovers_are_judged_as_listed() {
    let vectors = vectors();
    for (name, sets) in vectors["sets"].as_object().unwrap() {
        let adopted = verifier(&vectors).adopt(&from_value(sets["answer"].clone()).unwrap());
        assert_eq!(adopted.is_ok(), sets["valid"], "{name}: {adopted:?}");
    }
}

#[test]
fn outcomes_are_judged_as_listed() {
    let vectors = vectors();
    for case in vectors["cases"].as_array().unwrap() {
        let verifier = verifier(&vectors);
        verifier
            .adopt(&from_value(vectors["sets"][case["sets"].as_str().unwrap()]["answer"].clone()).unwrap())
            .unwrap();
        let request: Request = from_value(case["op"].clone()).unwrap();
        let mut expected = if case["alone"] == true { Expected::default() } else { Expected::from(&request) };
        expected.account = case["account"].as_str();
        let parsed = Outcome::parse_exact(&case["outcome"].to_string());
        let judged = match parsed.map(|outcome| verifier.check(&outcome, expected)) {
            Ok(Ok(())) => "valid",
            Ok(Err(VerifyError::Proof(ProofError::UnknownSet(_)))) => "unknown_set",
            _ => "invalid",
        };
        assert_eq!(judged, case["expect"], "{}", case["name"]);
    }
}
