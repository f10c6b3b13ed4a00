//! What a process or a client may start from, in place of the genesis.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Epoch, Hash, Network, PartitionId, Step};

/// Steps to start from in place of the genesis's sets. Nothing proves them, so their source must be trusted.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    pub network: Hash,
    pub partitions: BTreeMap<String, Vec<Step>>,
    /// 0.2.0 wrote none.
    #[serde(default, skip_serializing_if = "Horizon::is_empty")]
    pub directory: Horizon,
}

/// The additions that retired sets had approved. Their signatures count for no other.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Horizon {
    /// Those that were installed, oldest first.
    pub additions: Vec<Hash>,
    /// By name. Nothing is known of a ledger that is left out.
    pub ledgers: BTreeMap<String, Approver>,
    /// The ids of the charters that the checkpoint's names stand for.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub charters: BTreeMap<String, Hash>,
}

/// A ledger's present set, and what the ledger had approved beyond the installed additions.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Approver {
    pub epoch: Epoch,
    pub set: Hash,
    pub approved: Option<Hash>,
}

impl Checkpoint {
    /// Fails if it is another network's, or has a set that no partition can have.
    pub fn check(&self, network: &Network) -> Result<(), String> {
        if self.network != network.id() {
            return Err(format!("the checkpoint is of another network, {}", self.network));
        }
        self.directory.check(network)?;
        self.partitions.values().flatten().try_for_each(|step| step.handover.set.check_shape())
    }

    pub fn steps(&self, network: &Network, partition: PartitionId) -> &[Step] {
        self.partitions.get(&*network.partition_name(partition)).map_or(&[], Vec::as_slice)
    }
}

impl Horizon {
    fn is_empty(&self) -> bool {
        *self == Horizon::default()
    }

    /// Records which ledgers the network's chartered names stand for.
    #[must_use]
    pub fn with_charters_of(mut self, network: &Network) -> Horizon {
        self.charters.extend(network.charters().map(|(charter, _)| (charter.ledger.name.clone(), charter.id())));
        self
    }

    /// Fails if the network has another addition in the place of one that was installed, or another ledger of a charter's name.
    pub fn check(&self, network: &Network) -> Result<(), String> {
        for (name, &id) in &self.charters {
            if network.ledger_named(name).is_some_and(|ledger| network.charter_id(ledger) != Some(id)) {
                return Err(format!("the checkpoint is of another ledger named {name}"));
            }
        }
        let rival = network.additions().iter().zip(&self.additions).find(|(addition, hash)| addition.hash() != **hash);
        rival.map_or(Ok(()), |(addition, _)| {
            Err(format!(
                "the checkpoint has another addition in place of {}",
                network.partition_name(addition.partition)
            ))
        })
    }

    /// Takes what is later in `other`.
    pub fn advance(&mut self, other: &Horizon) {
        self.additions.extend(other.additions.iter().skip(self.additions.len()));
        self.charters.extend(other.charters.clone());
        for (name, approver) in &other.ledgers {
            if self.ledgers.get(name).is_none_or(|known| known.epoch <= approver.epoch) {
                self.ledgers.insert(name.clone(), *approver);
            }
        }
    }
}
