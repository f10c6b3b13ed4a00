//! The offline verifier. Whatever it accepts must say what a real outcome said.

use std::sync::{Arc, LazyLock};

use chimera_ops::{Operation, Outcome, verify};
use chimera_types::Sets;
use serde_json::Value;

use crate::harness::*;
use crate::operations::EXAMPLES;
use crate::tape::Tape;
use crate::{bend, forge};

/// A real outcome of each example that gets one.
static GENUINE: LazyLock<Vec<(Operation, Outcome, Sets)>> = LazyLock::new(|| {
    let mut world = World::stocked();
    let mut answer = |json: &Value| {
        let (op, outcome) = (operation(json.clone()), world.send(json.clone()));
        let sets = world.chain(outcome.partition.as_deref()?).sets.clone();
        Some((op, outcome, sets))
    };
    EXAMPLES.iter().filter(|json| json.get("key").is_some()).filter_map(&mut answer).collect()
});

pub fn certificates(input: &[u8]) {
    let tape = &mut Tape(input);
    let (op, genuine, sets) = &GENUINE[tape.below(GENUINE.len())];
    let (mut json, signs) = (serde_json::to_value(genuine).unwrap(), tape.flag());
    (0..tape.below(5)).for_each(|_| bend::json(&mut json, tape));
    let mut text = json.to_string().into_bytes();
    (0..tape.below(3)).for_each(|_| bend::bytes(&mut text, tape));
    let Ok(mut outcome) = serde_json::from_slice::<Outcome>(&text) else { return };

    if let Some(proof) = outcome.certificate.as_mut().and_then(|c| c.proof.as_mut()).map(Arc::make_mut) {
        (0..tape.below(4)).for_each(|_| forge::bend_proof(proof, tape));
        // Validators may sign any ballot, so this checks all but the signature. They still sign no other block.
        proof.quorums.iter_mut().filter(|_| signs).for_each(|quorum| forge::sign_quorum(quorum, sets));
    }
    if verify(&outcome, tape.flag().then_some(op), sets).is_ok() {
        let claims = |outcome: &Outcome| {
            let author = outcome.certificate.as_ref().map(|certificate| certificate.author.clone());
            (author, Outcome { certificate: None, token: None, assurance: None, ..outcome.clone() })
        };
        assert_eq!(claims(&outcome), claims(genuine));
    }
}
