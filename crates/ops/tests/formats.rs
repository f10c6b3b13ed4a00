//! Pins the example in `FORMAT.md`, whose bytes were computed from that page's rules by another program.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_ops::codec::Var;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Place, *};
use chimera_types::*;

fn network() -> Arc<Network> {
    let card = Card::new("v".into(), "here".into(), "localhost:1".into(), &Secret::from_seed([1; 32]));
    let ledger = |(name, ledger): (&str, LedgerId)| {
        let validators = vec![Validator { card: card.clone(), weight: 1 }];
        let set = ValidatorSet { id: SetId { ledger, epoch: 0 }, validators, min_margin: 1, require_overlap: false };
        Ledger { name: name.into(), operator: card.identity, accounts: BTreeMap::new(), set: Arc::new(set) }
    };
    let (ledgers, partitions) = ([("hotel", 0), ("rail", 1)].map(ledger).into(), vec![vec![0], vec![1], vec![0, 1]]);
    let round_trips_ms = BTreeMap::new();
    Network::new(Genesis { format: 1, name: "example".into(), ledgers, partitions, round_trips_ms }).unwrap()
}

#[test]
fn the_documented_example_has_the_documented_digests() {
    let json = r#"{"op":"book","key":"order-81","traveler":"t-204","legs":[
        {"ledger":"rail","pools":["MR12"],"count":2},{"ledger":"hotel","pools":["Köln"],"units":[3,300]}]}"#;
    let op = Request::parse(json.as_bytes()).unwrap().op;
    let wire::Command { key, body } = op.compile(&network(), TravelerKey([7; 32]).salt(&op)).unwrap();
    let operation = body.digest(&mut Vec::new());
    assert_eq!(operation.to_string(), "17c566d16e5f0918749c1ab67b546757e765e139c782b088d3e041518a03f156");

    let held = |(leg, ledger, pool, units): (_, _, _, &str)| Held {
        leg,
        ledger,
        pool: PoolDigest::of(pool),
        units: units.parse().unwrap(),
    };
    let holds = [(0, 1, "MR12", "40-41"), (1, 0, "Köln", "3,300")].into_iter().map(held).collect();
    let (author, verdict, mut bytes) = (Author::Account("acme".into()), Verdict::default(), Vec::new());
    Leaf { author, key, operation, height: Var(412), index: Var(17), verdict, holds, notes: None, stated: None }
        .write(&mut bytes);
    assert_eq!(merkle::leaf(&bytes).to_string(), "634a326cb8827ca8ffb4482b77c72bb29a84e59524ff17789720231d63975575");
}

#[test]
fn a_token_names_places_of_its_own_network_only() {
    let network = network();
    let places = [Place::new(PartitionId::listed(2), None, 412), Place::new(PartitionId::listed(0), Some(0), 7)];
    let token = Token::new(&network, places);
    assert_eq!(token.0, format!("1.{:?}.2-all-412.0-0-7", network.id()));
    assert_eq!(*token.places(&network).unwrap(), places);
    for (from, to) in [("1.", "1.0"), (".2-all", ".3-all"), (".0-0", ".0-1"), ("412", "x"), ("-7", "")] {
        assert!(Token(token.0.replacen(from, to, 1)).places(&network).is_err(), "{to}");
    }
}

/// Each pair of lines in `operations.txt` is a write, and then its kind's number, partition, work and wire form.
#[test]
fn every_write_keeps_its_wire_form_and_its_work() {
    let (network, lines) = (network(), Vec::from_iter(include_str!("operations.txt").lines()));
    for [json, expected] in lines.as_chunks().0 {
        let op = Request::parse(json.replace("HEX", &"11".repeat(32)).as_bytes()).unwrap().op;
        let command = op.compile(&network, TravelerKey([7; 32]).salt(&op)).unwrap();
        let (partition, body, bytes) = (op.partition(&network).unwrap(), &command.body, encode(&command));
        let found = format!("{} {partition} {} {}", encode(&body.kind())[0], body.work(), hex::encode(&bytes));
        assert_eq!(found, *expected, "{json}");
        assert_eq!(borsh::from_slice::<wire::Command>(&bytes).unwrap(), command);
        assert_eq!(serde_json::json!(body.kind()), serde_json::json!(op)["op"]);

        let operator = op.operator().and_then(|name| network.ledger_named(name));
        assert!(body.is_valid(&network, partition, operator), "{json}");
        assert!(!body.is_valid(&network, partition, operator.xor(Some(1))), "the other party may not send {json}");
    }
}

#[test]
fn a_place_names_its_recoveries_and_one_of_any_release_is_understood() {
    let network = network();
    let token = |place: &str| Token(format!("1.{:?}.{place}", network.id()));
    let cuts = chimera_ops::Cuts::of(&chimera_types::Hash(std::array::from_fn(|at| at as u8 + 3)));
    let new = Token::new(&network, [Place { cuts, ..Place::new(PartitionId::listed(2), None, 412) }]);
    assert_eq!(new, token("2-all-412-1-03242126000c101c"));
    let spellings =
        [("2-all-0412", "2-all-412"), ("0002-all-00412", "2-all-412-1-03"), ("2-all-412-1-03", "2-all-412-1-03")];
    for (given, written) in
        spellings.map(|(given, written)| (token(given), token(written))).into_iter().chain([(new.clone(), new)])
    {
        assert_eq!(Token::new(&network, given.places(&network).unwrap()), written);
    }
    assert_eq!(token("2-all-412.77-charter-0a0b0c0d").places(&network), token("2-all-412").places(&network));
    for damaged in [
        "77-charter-0a0b0c0d",
        "2-all-412.77-charter-0a",
        "2-all-412-1",
        "2-all-412-0-03",
        "2-all-412-1-0303",
        "2-all-412-256-03",
    ] {
        assert!(token(damaged).places(&network).is_err(), "{damaged}");
    }
}
