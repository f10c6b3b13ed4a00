//! The least that a real replica needs around it: keys, a genesis and a start.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_consensus::fakes::{self, Tape};
use chimera_consensus::{Config, Message, Now, Replica, SideStatus, Standing, Status};
use chimera_types::testing::MemoryDisk;
use chimera_types::{
    Card, GENESIS_FORMAT, Genesis, Hash, Identity, Ledger, LedgerId, Network, PartitionId, Scheme, Secret, SetId,
    Validator, ValidatorSet,
};

/// The partition of all the ledgers, in a network from [`network`].
pub const PARTITION: PartitionId = PartitionId::listed(0);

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
pub fn replica(network: &Arc<Network>, secret: &Secret, region: &str) -> Replica<Tape, MemoryDisk> {
    replica_with(fakes::config(network, PARTITION, secret, region))
}

pub(crate) fn replica_with(config: Config) -> Replica<Tape, MemoryDisk> {
    let app = Tape { admits_all: true, ..Tape::default() };
    Replica::open(config, app, fakes::new_disk(), Now::default()).expect("the log is new")
}

/// Tells a replica that all its peers are starting too, so that it trusts its log.
pub fn start_together<'a>(replica: &mut Replica<Tape, MemoryDisk>, peers: impl Iterator<Item = &'a Identity>) {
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
