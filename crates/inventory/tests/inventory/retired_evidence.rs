//! Evidence that other validator sets than the kept one have signed.

use chimera_inventory::Flaw;
use chimera_ops::BookingState::{self, Booked, Unknown};
use chimera_types::SetId;
use serde_json::{Value, json};

use crate::disaster::*;
use crate::evidence::home;
use crate::harness::*;

/// What a second recovery makes of a certificate that the first wasn't shown, after these changes of validators.
fn after(validators: Value) -> (BookingState, Vec<Flaw>) {
    let mut disaster = Disaster::after(|_| ());
    let papers = certificates([&disaster.lose(home("late", &[1]))]);
    disaster.recover(&Vec::new());
    let change = json!({"op": "set_validators", "key": "v", "ledger": "hotel", "validators": validators});
    assert_eq!(disaster.kept.send(change).reason, None);
    disaster.resume();
    let flaws = disaster.recover(&papers).appraisals.into_iter().flat_map(|own| own.flaws.into_keys());
    (disaster.kept.chain("hotel").state("late"), flaws.collect())
}

#[test]
fn older_evidence_counts_while_a_correct_validator_must_be_among_its_signers_that_remain() {
    assert_eq!(after(json!([{"name": "v0", "weight": 0}])), (Booked, Vec::new()));
}

#[test]
fn older_evidence_is_ignored_if_leaked_keys_and_faulty_validators_could_have_signed_it() {
    let newcomer = json!({"name": "v9", "weight": 3, "card": card(9)});
    let outcome = after(json!([{"name": "v0", "weight": 0}, {"name": "v1", "weight": 0}, newcomer]));
    assert_eq!(outcome, (Unknown, vec![Flaw::RetiredSet(SetId { ledger: HOTEL, epoch: 0 })]));
}

#[test]
fn a_certificate_from_after_a_lost_recovery_counts_though_nothing_proves_its_sets() {
    let mut first = Disaster::after(|_| ());
    let plan = first.recover(&Vec::new());
    first.load_lists(&plan);
    first.kept.stock("rail", "seat", "0-9", "hotel+rail");
    let mut second = Disaster { lost: first.kept, kept: Disaster::after(|_| ()).kept };
    let papers = certificates(&[home("room", &[0]), trip("bundle", 1)].map(|op| second.lose(op)));
    second.recover(&papers);
    assert_eq!([second.kept.chain("hotel").state("room"), second.kept.main().state("bundle")], [Booked; 2]);
}

#[test]
#[should_panic(expected = "two lines")]
fn whoever_has_a_handover_that_nobody_showed_can_follow_the_recovery() {
    let mut disaster = Disaster::after(|_| ());
    let validators = json!([{"name": "v0", "weight": 2}]);
    disaster.lose(json!({"op": "set_validators", "key": "v", "ledger": "hotel", "validators": validators}));
    disaster.recover(&Vec::new());
    let recovery = disaster.kept.chain("hotel").sets.last_handover(HOTEL).unwrap().clone();
    assert!(matches!(disaster.lost.chain("hotel").sets.adopt(&recovery), Ok(true)), "there are two lines of sets");
}
