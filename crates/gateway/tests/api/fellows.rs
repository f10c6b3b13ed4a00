//! How a gateway that has fallen behind learns that another can serve in its place.

use std::time::Duration;

use chimera_consensus::Message;
use chimera_net::{Event, Settings, Transport};
use chimera_node::roll::{Call, RollCall};
use chimera_types::{PartitionId, encode};

use crate::cluster::*;

#[test]
fn validators_bring_a_straggler_the_answer_of_a_gateway_with_its_keys() {
    let mut cluster = Cluster::start();
    cluster.start_gateway("agency", |config| {
        config.operator_keys.clear();
        config.node.region = Some("here".into());
    });
    let transport = Transport::new(Settings::new(cluster.network.id(), secret("market"))).unwrap();
    let (mut endpoint, me) =
        (transport.endpoint(chimera_net::Trunk::Own(PartitionId::listed(0))).unwrap(), secret("market").identity());
    let cards = cluster.network.ledger(0).set.validators.iter().map(|validator| &validator.card);
    cards.clone().for_each(|card| endpoint.know(card.identity, vec![card.address.clone()]));
    let question = RollCall::Straggler {
        gateway: me,
        region: "east".into(),
        parties: vec![None],
        partitions: vec![PartitionId::listed(0), PartitionId::listed(1), PartitionId::listed(2)],
    };
    let frame = |message: &RollCall| encode(&Message::RollCall(message.encode()));
    let answer = frame(&RollCall::Relief(me, "here".into()));
    eventually("it is relieved", || {
        for message in [&RollCall::Call(Call::default()), &question] {
            cards.clone().for_each(|card| endpoint.send(card.identity, frame(message).into()));
        }
        let mut events = Vec::new();
        endpoint.poll(Some(Duration::from_millis(25)), &mut events).unwrap();
        events.iter().any(|event| matches!(event, Event::Frame(_, bytes) if *bytes == answer))
    });
}
