//! The least that a real replica needs around it: keys, a genesis, an application and a disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use chimera_consensus::{Config, Message, Now, Record, Replica, SideStatus, Standing, Status, Timing};
use chimera_types::testing::MemoryDisk;
use chimera_types::{
    Admission, Application, Card, Draft, Entry, Execution, GENESIS_FORMAT, Genesis, Hash, Header, Identity, Ledger,
    LedgerId, Network, PartitionId, Party, Rejection, Results, Scheme, Secret, SetId, Validator, ValidatorSet,
};

/// The partition of all the ledgers, in a network from [`network`].
pub const PARTITION: PartitionId = 0;

pub fn secret(name: &str) -> Secret {
    Secret::from_seed(Hash::of("stand-in", name).0)
}

/// A set of equal validators, each given by name and region.
pub fn validator_set<'a>(id: SetId, members: impl Iterator<Item = (&'a str, &'a str)>) -> Arc<ValidatorSet> {
    let validator = |(name, region): (&str, &str)| Validator {
        card: Card::new(name.into(), region.into(), "localhost:1".into(), &secret(name)),
        weight: 1,
    };
    Arc::new(ValidatorSet { id, validators: members.map(validator).collect(), min_margin: 1, require_overlap: false })
}

/// A network with these first sets. Its signatures are simulated, and of the real size.
pub fn network(sets: Vec<Arc<ValidatorSet>>) -> Arc<Network> {
    let all: Vec<LedgerId> = sets.iter().map(|set| set.id.ledger).collect();
    let mut partitions = vec![all.clone()];
    partitions.extend(all.iter().map(|&ledger| vec![ledger]).filter(|base| *base != all));
    let ledger = |set: Arc<ValidatorSet>| Ledger {
        name: format!("ledger-{}", set.id.ledger),
        operator: Identity([0; 32]),
        accounts: BTreeMap::new(),
        set,
    };
    let ledgers = sets.into_iter().map(ledger).collect();
    let genesis =
        Genesis { format: GENESIS_FORMAT, name: "model".into(), ledgers, partitions, round_trips_ms: BTreeMap::new() };
    Network::with_scheme(genesis, Scheme::Simulated).expect("the genesis is well formed")
}

/// A validator at its very first start.
pub fn replica(network: &Arc<Network>, secret: &Secret, region: &str) -> Replica<Inert, MemoryDisk> {
    let config = Config {
        network: network.clone(),
        partition: PARTITION,
        secret: secret.clone(),
        accounts: Vec::new(),
        region: region.into(),
        nonce: Hash(secret.identity().0),
        seeds: Vec::new(),
        history: Default::default(),
        timing: Timing::default(),
    };
    let mut log = MemoryDisk::default();
    Record::Born.append_to(&mut log);
    Replica::open(config, Inert, log, Now::default()).expect("the log is new")
}

/// Tells a replica that all its peers are starting too, so that it trusts its log.
pub fn start_together<'a>(replica: &mut Replica<Inert, MemoryDisk>, peers: impl Iterator<Item = &'a Identity>) {
    let side = |&ledger: &LedgerId| SideStatus {
        set: replica.sets().latest(ledger).id,
        line: replica.sets().line(replica.sets().latest(ledger).id).unwrap_or(Hash::ZERO),
        disputed: false,
        term: 0,
        round: 0,
        standing: Standing::Starting,
        lock: None,
    };
    let sides = replica.sets().ledgers().iter().map(side).collect();
    let status = Box::new(Status { reply: false, sides, quorums: Vec::new(), your_vote: None });
    peers.for_each(|&peer| replica.receive(peer, Message::Status(status.clone()), Now::default()));
    replica.tick(Now::default());
}

/// An application without state. An entry that holds a validator set makes its block a handover.
pub struct Inert;

impl Inert {
    pub fn run(entries: &[Entry]) -> Execution {
        let set = |entry: &Entry| match entry {
            Entry::Application(bytes) => borsh::from_slice::<Arc<ValidatorSet>>(bytes).ok(),
            _ => None,
        };
        let next_sets: Vec<_> = entries.iter().filter_map(set).collect();
        let handovers = next_sets.iter().map(|set| set.hash()).collect();
        let results = Results { outcomes: Hash::ZERO, outcome_count: 0, channels: Hash::ZERO, handovers };
        Execution { results, next_sets, frozen: None, footprint: Default::default(), work: Vec::new() }
    }
}

impl Application for Inert {
    fn admit(&mut self, _: &Entry) -> Result<Admission, Rejection> {
        Ok(Admission { owner: None, author: None, work: 1, essential: false })
    }

    fn execute(&mut self, _: &Draft, entries: &[Entry]) -> Result<Execution, String> {
        Ok(Inert::run(entries))
    }

    fn discard(&mut self, _: &Hash) {}

    fn decide(&mut self, _: LedgerId, _: &Hash) {}

    fn prune(&mut self, _: &Hash) {}

    fn due_ms(&self) -> Option<u64> {
        None
    }

    fn party_of(&self, _: &Identity) -> Option<Party> {
        Some(Party::Operator(0))
    }

    fn restore(&mut self, _: &Header, _: &mut dyn Iterator<Item = Bytes>) -> Result<(), String> {
        Err("this application makes no snapshots".into())
    }
}
