//! What a process reports on the word of validators.

use std::net::TcpListener;
use std::time::{Duration, Instant};

use chimera_consensus::Message;
use chimera_net::{Endpoint, Event, Listener, Settings, Transport};
use chimera_node::roll::{Presence, RollCall};
use chimera_types::{PartitionId, encode};
use serde_json::Value;

use crate::cluster::*;

/// Stands in for a validator of the hotel's base chain, and tells every caller that it is unknown and has a twin.
struct Accuser {
    endpoint: Endpoint,
    answers: Vec<Instant>,
    _listener: Listener,
}

impl Accuser {
    fn new(cluster: &Cluster, name: &str) -> Accuser {
        let own = cluster.network.ledger(0).set.validators.iter().find(|own| own.card.name == name).unwrap();
        let transport = Transport::new(Settings::new(cluster.network.id(), secret(name))).unwrap();
        let endpoint = transport.endpoint(chimera_net::Trunk::Own(PartitionId::listed(0))).unwrap();
        let _listener = transport.listen(TcpListener::bind(&own.card.address).unwrap(), |_| {}).unwrap();
        Accuser { endpoint, answers: Vec::new(), _listener }
    }

    fn turn(&mut self) {
        let mut events = Vec::new();
        self.endpoint.poll(Some(Duration::from_millis(5)), &mut events).unwrap();
        for event in events {
            if let Event::Frame(from, frame) = event
                && let Ok(Message::RollCall(bytes)) = borsh::from_slice(&frame)
                && let Some(RollCall::Call(call)) = RollCall::decode(&bytes)
            {
                let presence = Presence { sent_ms: call.sent_ms, caller_has_twin: true, ..Presence::default() };
                self.endpoint.send(from, encode(&Message::RollCall(RollCall::Presence(presence).encode())).into());
                self.answers.push(Instant::now());
            }
        }
    }
}

fn reports(cluster: &Cluster, accusers: &mut [Accuser]) -> [bool; 2] {
    std::thread::scope(|scope| {
        let status = scope.spawn(|| cluster.get::<Value>("gateway", "/v1/status").to_string());
        while !status.is_finished() {
            accusers.iter_mut().for_each(Accuser::turn);
        }
        let status = status.join().unwrap();
        ["shared_key", "not_admitted"].map(|kind| status.contains(kind))
    })
}

#[test]
fn a_shared_or_refused_key_is_reported_on_the_word_of_a_third_and_not_of_one_validator() {
    let mut cluster = Cluster::unstarted();
    let mut accusers = vec![Accuser::new(&cluster, "h")];
    cluster.start_gateway("gateway", |_| {});
    eventually("it has been accused in three turns", || {
        assert_eq!(reports(&cluster, &mut accusers), [false; 2]);
        matches!(accusers[0].answers[..], [first, .., last] if last - first > Duration::from_secs(5))
    });
    accusers.push(Accuser::new(&cluster, "s0"));
    eventually("both are reported", || reports(&cluster, &mut accusers) == [true; 2]);
}
