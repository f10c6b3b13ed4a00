//! A gateway that knows of a decision in one partition, and can't get its block.

use std::net::TcpListener;
use std::time::Duration;

use chimera_consensus::Message;
use chimera_net::{Settings, Transport};
use chimera_ops::Status;
use chimera_types::encode;
use serde_json::json;

use crate::cluster::*;

#[test]
fn a_lagging_partition_answers_behind_until_it_has_caught_up_and_the_others_go_on() {
    let mut cluster = Cluster::start();
    cluster.stock("0-9");
    cluster.start_gateway("lagging", |_| {});
    cluster.await_ready("lagging");
    let local = |partition| with(read_rooms(partition), json!({"consistency": "local", "wait_ms": 50}));
    let latest = with(read_rooms(SHARED), json!({"wait_ms": 300}));
    eventually("it reads", || cluster.post("lagging", ACCOUNT, &latest).error.is_none());
    cluster.stop("h");
    cluster.cut_off(&["lagging", "h"]);
    let (mut keys, mut booked) = (0.., None);
    eventually("it misses a booking", || {
        let outcome = cluster.commit(ACCOUNT, &bundle(&format!("k{}", keys.next().unwrap())));
        let read = with(local(SHARED), json!({"after": [outcome.token], "wait_ms": 500}));
        booked = outcome.certificate;
        cluster.post("lagging", ACCOUNT, &read).error.is_some()
    });
    assert_eq!(cluster.post("lagging", ACCOUNT, &local(SHARED)).error, None, "it can't know yet");

    // The one validator in its reach shows it that decision, and has no blocks.
    let card = &cluster.network.ledger(0).set.validators.iter().find(|own| own.card.name == "h").unwrap().card;
    let transport = Transport::new(Settings::new(cluster.network.id(), secret("h"))).unwrap();
    let mut endpoint =
        transport.endpoint_for(&cluster.network, cluster.network.partition_named(SHARED).unwrap()).unwrap();
    let _listener = transport.listen(TcpListener::bind(&card.address).unwrap(), |_| {}).unwrap();
    let mut proof = booked.unwrap().proof.unwrap();
    for op in [local(SHARED), with(bundle("late"), json!({"wait_ms": 50}))] {
        eventually("it says that it is behind", || {
            // If the cut came between a block and its decision, it has now caught up, and must miss another.
            if cluster.post("lagging", ACCOUNT, &local(SHARED)).height >= Some(proof.header.draft.height) {
                let outcome = cluster.commit(ACCOUNT, &bundle(&format!("k{}", keys.next().unwrap())));
                proof = outcome.certificate.unwrap().proof.unwrap();
            }
            cluster.post("lagging", ACCOUNT, &latest);
            let mut events = Vec::new();
            (0..10).for_each(|_| endpoint.poll(Some(Duration::from_millis(5)), &mut events).unwrap());
            // A dormant gateway connects, but says nothing to the partition.
            for quorum in &proof.quorums {
                endpoint.send(secret("lagging").identity(), encode(&Message::Quorum(quorum.clone())).into());
            }
            or_null(&cluster.post("lagging", ACCOUNT, &op), "/error/code") == "behind"
        });
    }
    assert_eq!(cluster.post("lagging", ACCOUNT, &local("hotel")).error, None);

    cluster.cut_off(&[]);
    eventually("it books again", || cluster.post("lagging", ACCOUNT, &bundle("late")).status == Status::Committed);
    eventually("it reads again", || cluster.post("lagging", ACCOUNT, &local(SHARED)).error.is_none());
}
