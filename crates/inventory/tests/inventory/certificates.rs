use std::sync::Arc;

use chimera_ops::*;
use chimera_types::{Kind, Sets, Statement};
use serde_json::{Value, json};

use crate::harness::*;

/// Every way to alter one number, string or flag in `value`, or to drop one field or item.
fn alterations(value: &Value) -> Vec<Value> {
    match value {
        Value::Number(number) => vec![json!(number.as_u64().unwrap() + 1)],
        Value::String(text) => {
            vec![json!(format!("{}{}", &text[..text.len() - 1], if text.ends_with('0') { '1' } else { '0' }))]
        }
        Value::Array(items) => {
            let of_item = |at: usize| {
                let around = move |middle: &[Value]| Value::Array([&items[..at], middle, &items[at + 1..]].concat());
                alterations(&items[at]).into_iter().map(move |item| around(&[item])).chain([around(&[])])
            };
            (0..items.len()).flat_map(of_item).collect()
        }
        Value::Object(fields) => {
            let of_field = |(name, field): (&String, &Value)| -> Vec<Value> {
                // Without these an outcome claims less, and nothing false.
                let dropped = (!["token", "assurance"].contains(&name.as_str())).then_some(Value::Null);
                alterations(field).into_iter().chain(dropped).map(|field| with(value.clone(), name, field)).collect()
            };
            fields.iter().flat_map(of_field).collect()
        }
        _ => vec![json!(value.as_bool() != Some(true))],
    }
}

#[test]
fn no_part_of_an_outcome_its_certificate_or_its_operation_can_be_altered() {
    let mut world = World::stocked();
    let all = json!({"op": "move", "key": "all", "ledger": "hotel", "all": true, "from": "hotel+rail", "to": "hotel"});
    let held = with(trip("held", 2), "hold_ms", 60_000);
    let rooms = move_rooms("m", 2, "hotel+rail", "hotel");
    for op in [held, trip("refused", 11), amend("cancel", "c", "refused"), rooms, all] {
        let chain = world.main();
        let filler = chain.batch(&["x", "y", "z"].map(|key| trip(key, 16)));
        let block = chain.commit(vec![filler, chain.batch(std::slice::from_ref(&op))]);
        let (outcome, parsed) = (chain.outcome(block, (1, 0), &op, &[HOTEL, RAIL]), operation(op.clone()));
        assert_eq!(verify(&outcome, Some(&parsed), &chain.sets), Ok(()));

        let altered = alterations(&json!(outcome)).into_iter().filter_map(|json| serde_json::from_value(json).ok());
        let altered: Vec<Outcome> = altered.collect();
        assert!(altered.len() > 30);
        for altered in altered {
            assert!(verify(&altered, Some(&parsed), &chain.sets).is_err(), "{}", json!(altered));
        }
        for other in alterations(&op).into_iter().filter_map(|json| Request::from_value(json).ok()) {
            assert_eq!(verify(&outcome, Some(&other.op), &chain.sets), Err(VerifyError::Operation), "{other:?}");
        }
        let elsewhere = Sets::new(NETWORK.clone(), NETWORK.partition_named("air+hotel").unwrap());
        assert!(verify(&outcome, None, &elsewhere).is_err());
    }
}

#[test]
fn an_outcome_cannot_gain_a_claim() {
    let mut world = World::stocked();
    let outcome = json!(world.send(trip("a", 1)));
    let sets = &world.main().sets;
    for (field, claim) in [
        ("status", json!("refused")),
        ("effect", json!("released")),
        ("leg", json!(0)),
        ("expires_ms", json!(0)),
        ("epoch", json!(1)),
        ("moved", json!([{"pool": "room", "units": "1"}])),
        ("free", json!([1])),
    ] {
        let claimed = serde_json::from_value(with(outcome.clone(), field, claim)).unwrap();
        assert!(matches!(verify(&claimed, None, sets), Err(VerifyError::Outcome(_))), "{field}");
    }
}

#[test]
fn one_verified_proof_serves_every_outcome_of_its_block_and_no_other() {
    let mut world = World::stocked();
    let earlier = world.send(trip("earlier", 1));
    let chain = world.main();
    let ops: Vec<_> = (0..13).map(|n| trip(&n.to_string(), 1)).collect();
    let block = chain.commit(vec![chain.batch(&ops)]);
    let proven = ProvenBlock::verify(&chain.proof(block, &[HOTEL, RAIL]), &chain.sets).unwrap();
    for (index, op) in ops.into_iter().enumerate() {
        let mut outcome = chain.outcome(block, (0, index), &op, &[HOTEL, RAIL]);
        outcome.certificate.as_mut().unwrap().proof = None;
        assert_eq!((outcome.index, proven.check(&outcome, Some(&operation(op)))), (Some(index as u32), Ok(())));
        assert_eq!(verify(&outcome, None, &chain.sets), Err(VerifyError::Missing));
    }
    assert!(proven.check(&earlier, None).is_err());
}

#[test]
fn overlap_assurance_needs_a_joint_polka_and_a_ledgers_own_business_needs_that_ledger() {
    let mut world = World::stocked();
    // So that validators 0 and 3 are a quorum of the hotel, and not of rail.
    world.send(
        json!({"op": "set_validators", "key": "v", "ledger": "hotel", "validators": [{"name": "v0", "weight": 6}]}),
    );
    let chain = world.main();
    let (bundle, home) = (trip("a", 1), move_rooms("m", 1, "hotel+rail", "hotel"));
    let block = chain.commit([&bundle, &home].map(|op| chain.batch(std::slice::from_ref(op))).into());
    let mut outcome = chain.outcome(block, (0, 0), &bundle, &[HOTEL]);
    outcome.assurance = Some(Assurance::Overlap);
    assert_eq!(verify(&outcome, None, &chain.sets), Err(VerifyError::Assurance));

    let mut proof = chain.proof(block, &[HOTEL, RAIL]);
    let statement = proof.quorums[0].statement.clone();
    let polka = chain.quorum(Statement { kind: Kind::OneB, ..statement.clone() }, |_| true);
    proof.quorums = vec![polka, chain.quorum(statement, |seed| seed != 4 && seed != 1)];
    outcome.certificate.as_mut().unwrap().proof = Some(Arc::new(proof));
    assert_eq!(verify(&outcome, None, &chain.sets), Ok(()));
    outcome.assurance = Some(Assurance::Full);
    assert_eq!(verify(&outcome, None, &chain.sets), Err(VerifyError::Assurance));
    assert_eq!(verify(&chain.outcome(block, (1, 0), &home, &[RAIL]), None, &chain.sets), Err(VerifyError::Assurance));
}
