//! What it takes for every one of a single learner's acceptors to learn a decision on 32 bytes.
//!
//! Bytes are those of the borsh encoding, without framing or encryption. Messages to oneself are free.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chimera_consensus::{Message, Now, Output};
use chimera_modelcheck::stand_ins;
use chimera_types::{Entry, Hash, Identity, SetId, encode};

use crate::{AcceptorId, Learner, Step, published};

const DELAY_MS: u64 = 10;
const BLOCK_INTERVAL_MS: u64 = 10;
const WARM_UP_MS: u64 = 1_500;
const RUN_MS_MAX: u64 = 10_000;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Traffic {
    pub messages: usize,
    pub bytes: usize,
}

impl Traffic {
    fn add(&mut self, copies: usize, bytes: usize) {
        self.messages += copies;
        self.bytes += copies * bytes;
    }
}

/// The first ballot of the published protocol. With `relayed`, each receiver passes each message on to those that
/// may lack it, which is how the protocol makes sure that histories arrive when a sender is faulty.
pub fn published(acceptors: AcceptorId, relayed: bool) -> Traffic {
    let all: Vec<_> = (0..acceptors).collect();
    let mut network = published::Network::new(vec![Learner(all.iter().copied().collect())]);
    network.run(&Step { value: "v", get_1a: all.clone(), get_1b: all });
    network.heal();
    assert_eq!(network.decisions(0), ["v"].into());
    let others = usize::from(acceptors) - 1;
    let mut traffic = Traffic::default();
    for message in &network.sent {
        traffic.add(if relayed { others * others } else { others }, message.bytes());
    }
    traffic
}

/// Real replicas on a virtual clock, from the first of `values` entries, given to the leader one block apart, until
/// all have decided the last. Everything sent meanwhile is counted, housekeeping too, and divided by `values`.
pub fn chimera(acceptors: AcceptorId, regions: AcceptorId, values: usize) -> Traffic {
    let places: Vec<_> = (0..acceptors).map(|i| (format!("v{i}"), format!("r{}", i % regions))).collect();
    let members = places.iter().map(|(name, region)| (name.as_str(), region.as_str()));
    let network = stand_ins::network(vec![stand_ins::validator_set(SetId { ledger: 0, epoch: 0 }, members.clone())]);
    let secrets = members.map(|(name, region)| (stand_ins::secret(name), region));
    let mut replicas: BTreeMap<_, _> =
        secrets.map(|(secret, region)| (secret.identity(), stand_ins::replica(&network, &secret, region))).collect();
    let leader = replicas.values().next().expect("there are acceptors").status().ledgers[0].leader.identity;

    let mut wire = VecDeque::<(u64, Identity, Identity, Message)>::new();
    let (mut traffic, mut submitted, mut learned) = (Traffic::default(), 0, 0);
    for ms in 0..RUN_MS_MAX {
        let now = Now { monotonic: Duration::from_millis(ms), wall_ms: ms };
        while let Some((_, from, to, message)) = wire.pop_front_if(|(due, ..)| *due <= ms) {
            replicas.get_mut(&to).expect("only validators are addressed").receive(from, message, now);
        }
        for (&me, replica) in &mut replicas {
            if me == leader && submitted < values && ms >= WARM_UP_MS + submitted as u64 * BLOCK_INTERVAL_MS {
                let value = Hash::of("value", &(submitted as u64)).0.to_vec();
                replica.submit(Entry::Application(value.into())).expect("the leader has room");
                submitted += 1;
            }
            replica.tick(now);
            for output in replica.outputs() {
                match output {
                    Output::Send { to, message, .. } => {
                        let copies = to.iter().filter(|peer| **peer != me && ms >= WARM_UP_MS).count();
                        traffic.add(copies, encode(&message).len());
                        wire.extend(to.into_iter().map(|peer| (ms + DELAY_MS, me, peer, message.clone())));
                    }
                    Output::Decided { block, .. } => learned += block.entries.len(),
                    _ => {}
                }
            }
        }
        if learned == values * replicas.len() {
            return Traffic { messages: traffic.messages.div_ceil(values), bytes: traffic.bytes.div_ceil(values) };
        }
    }
    panic!("the replicas learned {learned} values in all, and then stopped");
}
