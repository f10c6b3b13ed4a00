//! Evidence from a chain that parts from the kept one before its end, or that an earlier recovery has lost.

use chimera_inventory::{Appraisal, Edge, GatewayLog, Refutation};
use chimera_ops::BookingState::Booked;
use chimera_types::Height;
use serde_json::{Value, json};

use crate::disaster::*;
use crate::evidence::{at_home, home};
use crate::harness::*;

/// Gives the kept base chain a block for each operation, of which nobody knows whether it was decided.
fn add_undecided(disaster: &mut Disaster, ops: &[Value]) -> Edge {
    let chain = disaster.kept.chain("hotel");
    let decided = edge_of(chain, HOTEL).decided;
    ops.iter().for_each(|op| _ = chain.joint(vec![chain.batch(std::slice::from_ref(op))]));
    Edge { decided, ..edge_of(chain, HOTEL) }
}

fn examine(disaster: &mut Disaster, edge: Edge, papers: &Papers) -> (Refutation, Appraisal) {
    let chain = disaster.kept.chain("hotel");
    let (mut facts, mut appraisals) = chain.app.examine(edge, &chain.sets, &mut [papers[0].1.clone()]).unwrap();
    chain.app.add_kept(edge, &mut facts, &Default::default()).unwrap();
    (facts.refutation, appraisals.remove(0))
}

fn replaced_from(height: Option<Height>) -> Refutation {
    Refutation { replaced_from: height, lacks_block: true, lacks_committed_block: true }
}

fn suite(key: &str) -> Value {
    json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "pools": ["suite"], "count": 1}]})
}

#[test]
fn a_gateways_log_counts_and_refutes_the_kept_blocks_that_it_has_others_for() {
    let mut disaster = Disaster::after(|_| ());
    disaster.lose(home("first", &[0]));
    disaster.lost.stock("hotel", "suite", "0-3", "hotel");
    disaster.lose(suite("second"));
    let papers = disaster.gateway(account(), |log| log.snapshots.clear());
    let attic =
        json!({"op": "stock", "key": "k", "ledger": "hotel", "pool": "attic", "units": "0-3", "partition": "hotel"});
    let edge = add_undecided(&mut disaster, &[attic, home("other", &[5])]);
    let (refutation, appraisal) = examine(&mut disaster, edge, &papers);
    assert_eq!(appraisal, Appraisal { proven: 2, ..Appraisal::default() });
    assert_eq!(refutation, replaced_from(Some(edge.decided + 1)));
}

#[test]
fn a_certificate_far_beyond_refutes_just_the_block_that_answers_its_key_otherwise_and_those_after_it() {
    for (op, refuted) in
        [(home("b", &[7]), Some(2)), (at_home("cancel", "undo", "b"), Some(2)), (home("d", &[7]), None)]
    {
        let mut disaster = Disaster::after(|_| ());
        (0..9).for_each(|_| _ = disaster.lost.chain("hotel").commit(Vec::new()));
        let papers = certificates([&disaster.lose(op)]);
        let edge = add_undecided(&mut disaster, &[home("a", &[0]), home("b", &[1]), home("c", &[2])]);
        assert_eq!(examine(&mut disaster, edge, &papers).0, replaced_from(refuted.map(|block| edge.decided + block)));
    }
}

#[test]
fn the_proof_of_a_kept_block_refutes_nothing() {
    let mut disaster = Disaster::after(|_| ());
    let chain = disaster.lost.chain("hotel");
    chain.commit(vec![chain.batch(&[home("a", &[0])])]);
    let papers = disaster.gateway(account(), |_| ());
    let edge = add_undecided(&mut disaster, &[home("a", &[0]), home("b", &[1])]);
    assert_eq!(examine(&mut disaster, edge, &papers).0, Refutation::default());
}

#[test]
fn a_gateways_log_from_before_an_earlier_recovery_restores_its_bookings_and_refutes_nothing() {
    let spoilers: [fn(&mut GatewayLog); 2] = [|log| log.snapshots.clear(), |_| ()];
    for spoil in spoilers {
        let mut disaster = Disaster::after(|_| ());
        disaster.lose(home("first", &[0]));
        disaster.lost.stock("hotel", "suite", "0-3", "hotel");
        disaster.lose(suite("second"));
        disaster.recover(&Vec::new());
        disaster.kept.stock("hotel", "attic", "0-3", "hotel");

        let (papers, edge) = (disaster.gateway(account(), spoil), edge_of(disaster.kept.chain("hotel"), HOTEL));
        let (refutation, appraisal) = examine(&mut disaster, edge, &papers);
        assert_eq!((refutation, appraisal.flaws), Default::default());
        disaster.recover(&papers);
        for (key, pool) in [("first", "home"), ("second", "suite")] {
            let booking = disaster.kept.chain("hotel").app.read_booking(ACCOUNT, key);
            assert_eq!((booking.state, &*booking.holds[0].pool), (Booked, pool));
        }
    }
}
