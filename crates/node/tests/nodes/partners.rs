//! What a validator keeps of other ledgers, and what it tells them.

use std::time::Duration;

use crate::common::*;
use chimera_consensus::Message;
use chimera_net::{Settings, Transport};
use chimera_node::Config;
use chimera_types::*;
use serde_json::json;

/// Validator 1 sends validator 0 two votes for one height of the hotel's chain, until that has had its effect.
fn sign_twice(cluster: &Cluster, has_effect: impl Fn() -> bool) {
    let (network, witness) = (cluster.network.clone(), cluster.card(0));
    let transport = Transport::new(Settings::new(network.id(), secret(1))).unwrap();
    let mut endpoint = transport.endpoint_for(&network, HOTEL).unwrap();
    endpoint.know(witness.identity, vec![witness.address]);
    let vote = |block| {
        let ballot = Ballot { term: 0, round: 0, sets: vec![SetId { ledger: 0, epoch: 0 }] };
        let statement = Statement { kind: Kind::OneB, ballot, height: 1, block: Hash([block; 32]) };
        Vote::new(statement.clone(), secret(1).share(network.scheme(), &statement.digest(&network, HOTEL)))
    };
    let frames = [1, 2].map(|block| encode(&Message::Vote(vote(block), Vec::new())));
    eventually("the votes' effect", || {
        frames.iter().for_each(|frame| endpoint.send(witness.identity, frame.clone().into()));
        endpoint.poll(Some(Duration::from_millis(100)), &mut Vec::new()).unwrap();
        has_effect()
    });
}

fn rail_has_dropped_it(cluster: &Cluster) -> bool {
    cluster.ask(2, RAIL, |replica| replica.sets().latest(1).weight_of(&secret(1).identity())) == Some(0)
}

#[test]
fn a_double_signer_is_dropped_by_a_ledger_that_its_witness_does_not_serve() {
    let mut cluster = Cluster::new(&[0, 1], &[1, 2, 3, 4]);
    [0, 2, 3, 4].into_iter().for_each(|number| cluster.start_first(number));
    sign_twice(&cluster, || rail_has_dropped_it(&cluster));
}

#[test]
fn so_it_is_by_one_that_is_down_until_the_witness_has_restarted() {
    let mut cluster = Cluster::new(&[0, 1], &[1, 2, 3, 4]);
    cluster.start_first(0);
    sign_twice(&cluster, || cluster.config(0).data_dir.join("accusations").exists());
    cluster.stop(0);
    cluster.start(0);
    [2, 3, 4].into_iter().for_each(|number| cluster.start_first(number));
    eventually("rail drops it", || rail_has_dropped_it(&cluster));
}

#[test]
fn a_validator_remembers_the_sets_of_a_base_chain_that_it_runs_no_more() {
    let mut cluster = Cluster::running(&[0], &[0, 1]);
    let reweigh = json!([{"name": "v1", "weight": 5}]);
    cluster.submit(GATEWAY, [json!({"op": "set_validators", "key": "s", "ledger": "rail", "validators": reweigh})]);
    cluster.wait(0, RAIL, |replica| replica.sets().latest(1).id.epoch == 1);
    [0, 1].into_iter().for_each(|number| cluster.stop(number));
    cluster.start_with(0, &Config { ledgers: vec!["hotel".into()], ..cluster.config(0) });
    let node = cluster.nodes[&0].handle();
    eventually("rail's new set", || node.lineages().latest(&cluster.network, 1).id.epoch == 1);
}
