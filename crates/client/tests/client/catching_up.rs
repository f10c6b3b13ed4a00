//! A client learns by itself of the validator sets and additions that an answer rests on.

use std::sync::Arc;
use std::time::Duration;

use chimera_client::{Client, Config};
use chimera_ops::*;
use chimera_types::{Checkpoint, Handover, Kind, SetId, Sets, Step, ValidatorSet};
use serde_json::json;

use crate::behaviour::*;
use crate::forge::*;
use crate::gateway::{Gateway, TOKEN};

fn steps(forge: &Forge, handovers: &[Arc<Handover>]) -> Vec<Step> {
    let mut sets = Sets::new(forge.network.clone(), HOTEL_RAIL);
    handovers.iter().for_each(|handover| assert_eq!(sets.adopt(handover), Ok(true)));
    sets.tail(usize::MAX)
}

/// A client that starts from these steps, and a gateway that has all of them.
async fn client_from(forge: &Forge, checkpoint: &[Step], all: &[Step]) -> (Client, Gateway) {
    let gateway = Gateway::start(honest).await;
    *gateway.steps.lock().unwrap() = all.to_vec();
    let config = Config::new(forge.network.clone(), vec![gateway.url.clone()], TOKEN.into());
    let partitions = [("hotel+rail".into(), checkpoint.to_vec())].into();
    config
        .verifier
        .trust(&Checkpoint { network: forge.network.id(), partitions, directory: Default::default() })
        .unwrap();
    (Client::new(config).unwrap(), gateway)
}

#[tokio::test]
async fn a_handover_that_was_decided_with_a_set_before_the_checkpoint_is_followed() {
    let steps = steps(&FORGE, &FORGE.handovers());
    let (client, gateway) = client_from(&FORGE, &steps[1..], &steps).await;
    let first = SetId { ledger: RAIL, epoch: 0 };
    let set = Arc::new(ValidatorSet { id: first.next(), ..ValidatorSet::clone(&FORGE.sets[&first]) });
    let mut header = FORGE.header(HOTEL_RAIL, HANDOVER_HEIGHT + 5);
    header.results.handovers.push(set.hash());
    let late = Handover { set, decision: FORGE.quorum(Kind::TwoA, &header, RAIL_ONLY), header };
    *gateway.sets.lock().unwrap() = history(vec![late.into()]);
    assert_eq!(client.sets(HOTEL_RAIL).await.unwrap().latest(RAIL).id, first.next());
}

#[tokio::test]
async fn the_sets_of_one_old_certificate_stay_while_those_of_the_next_are_fetched() {
    // Nothing verifies a checkpoint, so the steps that fill the memory need no signatures.
    let mut steps = steps(&FORGE, &FORGE.handovers());
    while steps.len() < 520 {
        let last = &steps[steps.len() - 1];
        let set = ValidatorSet { id: last.id().next(), ..ValidatorSet::clone(&last.handover.set) };
        let handover = Handover { set: set.into(), ..Handover::clone(&last.handover) };
        steps.push(Step { handover: handover.into(), ..last.clone() });
    }
    let (client, _gateway) = client_from(&FORGE, &steps[1..], &steps).await;
    for key in ["a", "b"] {
        let old = FORGE.certify(&Record::bundle(key).at(HANDOVER_HEIGHT + 5));
        client.fetch_sets_for(&old).await.unwrap();
        assert_eq!(client.verifier().check(&old, None), Ok(()), "{key}");
    }
}

#[tokio::test]
async fn a_certificates_sets_are_fetched_past_a_gateway_that_is_behind() {
    let outcome = FORGE.certify(&Record::bundle("order-81").at(500));
    let (behind, healthy) = (Gateway::start(|_| None).await, Gateway::start(|_| None).await);
    *healthy.sets.lock().unwrap() = history(FORGE.handovers());
    let client = Client::new(config(&[&behind.url, &Gateway::broken().await, &healthy.url])).unwrap();
    client.fetch_sets_for(&outcome).await.unwrap();
    assert_eq!(client.verifier().check(&outcome, None), Ok(()));
}

#[tokio::test]
async fn no_further_gateway_is_asked_once_a_certificates_sets_are_known() {
    let outcome = FORGE.certify(&Record::bundle("order-81").at(500));
    let (healthy, spare) = (Gateway::start(|_| None).await, Gateway::start(|_| None).await);
    *healthy.sets.lock().unwrap() = history(FORGE.handovers());
    Client::new(config(&[&healthy.url, &spare.url])).unwrap().fetch_sets_for(&outcome).await.unwrap();
    assert_eq!(spare.fetches.lock().unwrap().0, 0);
}

#[tokio::test]
async fn concurrent_calls_share_a_slow_fetch_of_handovers() {
    let outcome = FORGE.certify(&Record::bundle("order-81").at(500));
    let gateway = Gateway::start(move |_| Some(outcome.clone())).await;
    *gateway.sets.lock().unwrap() = history(FORGE.handovers());
    gateway.fetches.lock().unwrap().1 = Duration::from_millis(1_500);
    let client = Client::new(once(&gateway.url)).unwrap();
    client.send_all(vec![booking(); 20], 20, |_, result| assert_eq!(result.unwrap().status, Status::Committed)).await;
    assert_eq!(gateway.fetches.lock().unwrap().0, 1);
}

#[tokio::test]
async fn the_refusal_of_a_move_to_a_partition_that_was_added_is_believed() {
    let (forge, first, directory) = Forge::grown("grown");
    let op = json!({"op": "move", "key": "m", "ledger": "hotel", "pools": ["p"], "count": 1, "from": "hotel", "to": "hotel+rail"});
    let mut record = Record::of(op);
    record.verdict.reason = Some(Reason::SoldOut);
    let refusal = forge.certify(&record);
    let gateway = Gateway::start(move |_| Some(refusal.clone())).await;
    *gateway.directory.lock().unwrap() = Some(directory);
    for streamed in BOTH_WAYS {
        let config = Config::new(first.clone(), vec![gateway.url.clone()], TOKEN.into());
        let config = Config { patience: Duration::ZERO, ..config };
        assert_eq!(send(&config, streamed, record.op.clone().into()).await.unwrap().status, Status::Refused);
    }
}

#[test]
fn a_history_that_lists_an_opened_partition_still_teaches_the_listed_ones() {
    let (verifier, mut saved) = (config(&[]).verifier, history(FORGE.handovers()));
    let mut handover = Handover::clone(&FORGE.handovers()[0]);
    handover.header.draft.partition = FORGE.network.combination_named("air+hotel+rail").unwrap();
    assert!(handover.header.draft.partition.is_opened());
    saved.partitions.insert("air+hotel+rail".into(), vec![handover.into()]);
    assert_eq!(verifier.adopt(&saved), Ok(()));
    assert_eq!(verifier.check(&FORGE.certify(&Record::bundle("late").at(500)), None), Ok(()));
}
