//! Stands in for one validator of a loopback localnet, and casts no vote. It answers each fetch with the one block that
//! was named, and with blocks that nobody wants. With `silent` it answers no fetch.
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chimera_consensus::Message;
use chimera_net::{Endpoint, Event, Settings, Transport};
use chimera_types::*;

fn receive(endpoint: &mut Endpoint, ms: u64) -> Vec<(Identity, Message)> {
    let mut events = Vec::new();
    endpoint.poll(Some(Duration::from_millis(ms)), &mut events).unwrap();
    let decode = |event| {
        if let Event::Frame(from, frame) = event { Some((from, borsh::from_slice(&frame).ok()?)) } else { None }
    };
    events.into_iter().filter_map(decode).collect()
}

fn main() {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let [genesis, partition, key, ahead, behind, mode] = &args[..] else { panic!("wrong arguments") };
    let network = chimera_node::read_genesis(Path::new(genesis)).unwrap();
    let (partition, secret) =
        (network.partition_named(partition).unwrap(), chimera_node::read_key(Path::new(key)).unwrap());
    let mut endpoint = Transport::new(Settings::new(network.id(), secret)).unwrap().endpoint(partition).unwrap();
    let [ahead, behind] = [ahead, behind].map(|name| {
        let set = &network.ledger(network.ledgers_of(partition)[0]).set;
        let card = &set.validators.iter().find(|validator| validator.card.name == *name).unwrap().card;
        assert!(card.address.starts_with("127."), "only for a localnet");
        endpoint.know(card.identity, vec![card.address.clone()]);
        card.identity
    });

    let (mut blocks, mut decision, mut above) = (BTreeMap::new(), None::<Quorum>, 0);
    let end = Instant::now() + Duration::from_secs(3);
    while Instant::now() < end {
        endpoint.send(ahead, encode(&Message::Fetch { above, block: None }).into());
        std::thread::sleep(Duration::from_millis(20));
        for (_, message) in receive(&mut endpoint, 20) {
            let Message::Blocks { blocks: found, quorums, settled_to } = message else { continue };
            blocks.extend(found.into_iter().map(|block| (block.header.hash(), block)));
            let known = quorums.into_iter().filter(|quorum| quorum.statement.kind == Kind::TwoA).chain(decision.take());
            (decision, above) = (known.max_by_key(|quorum| quorum.statement.height), above.max(settled_to));
        }
    }
    let decision = decision.expect("no decision came");
    let model: Arc<Block> = blocks[&decision.statement.block].clone();
    println!("{}", decision.statement.height);

    let (mut told, mut due, mut serial) = (Instant::now(), None, 0);
    loop {
        if told.elapsed() > Duration::from_millis(100) {
            told = Instant::now();
            endpoint.send(behind, encode(&Message::Quorum(decision.clone())).into());
        }
        for (from, message) in receive(&mut endpoint, 10).into_iter().filter(|(from, _)| *from == behind) {
            match message {
                Message::Ping { sent_us } => endpoint.send(from, encode(&Message::Pong { sent_us }).into()),
                Message::Fetch { block, .. } if mode != "silent" => {
                    due = Some((Instant::now() + Duration::from_millis(100), block))
                }
                _ => {}
            }
        }
        if let Some((_, wanted)) = due.take_if(|(at, _)| Instant::now() >= *at) {
            let unwanted = |_| {
                let mut block = Block::clone(&model);
                serial += 1;
                block.header.draft.time_ms = serial;
                Arc::new(block)
            };
            let real = wanted.and_then(|hash| blocks.get(&hash)).unwrap_or(&model).clone();
            let blocks = (0..255).map(unwanted).chain([real]).collect();
            endpoint.send(behind, encode(&Message::Blocks { blocks, quorums: Vec::new(), settled_to: 0 }).into());
            println!("answered");
        }
    }
}
