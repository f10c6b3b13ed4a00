//! What the HTTP side and the desks of one process share.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use chimera_node::{Handle, Refused};
use chimera_ops::OpError;
use chimera_types::{LedgerId, Network, PartitionId};

use crate::admission::Gate;
use crate::authority::Authority;
use crate::job::{self, Job};
use crate::reply::Outbox;

pub struct Office {
    pub network: Arc<Network>,
    pub authority: Authority,
    doors: Vec<Door>,
    node: OnceLock<Handle<Vec<Job>>>,
}

/// The way into one partition. Its desk keeps the signs up to date.
#[derive(Default)]
pub struct Door {
    /// Each ledger has a counter apart from the account's (`None`), so that bundles can't starve its own business,
    /// and a dark ledger's readers can't starve another's.
    pub counters: BTreeMap<Option<LedgerId>, Counter>,
    pub solo: AtomicBool,
}

#[derive(Default)]
pub struct Counter {
    pub writes: Arc<Gate>,
    pub reads: Arc<Gate>,
    /// Whether the replica has caught up with this ledger, or for the account with all.
    pub ready: AtomicBool,
}

impl Office {
    pub fn new(network: Arc<Network>, authority: Authority) -> Office {
        let door = |partition| {
            let owners = network.ledgers_of(partition).iter().copied().map(Some).chain([None]);
            Door { counters: owners.map(|owner| (owner, Counter::default())).collect(), ..Door::default() }
        };
        Office { doors: network.partitions().map(door).collect(), network, authority, node: OnceLock::new() }
    }

    pub fn connect(&self, node: Handle<Vec<Job>>) {
        self.node.get_or_init(|| node);
    }

    pub fn door(&self, partition: PartitionId) -> &Door {
        &self.doors[usize::from(partition)]
    }

    /// A counter of the partition, if it is open.
    pub fn counter(&self, partition: PartitionId, owner: Option<LedgerId>) -> Result<&Counter, OpError> {
        let counter = self.door(partition).counters.get(&owner);
        counter.filter(|counter| counter.ready.load(Relaxed)).ok_or_else(|| self.not_ready(partition))
    }

    pub fn running(&self) -> Vec<PartitionId> {
        self.node.get().map(Handle::running).unwrap_or_default()
    }

    /// Hands jobs to a partition's desk, or else answers them.
    pub fn send(&self, partition: PartitionId, jobs: Vec<Job>, outbox: &mut Outbox) {
        let sent = match self.node.get() {
            Some(node) => node.send(partition, jobs),
            None => Err(Refused::NotRunning(jobs)),
        };
        let (jobs, error) = match sent {
            Ok(()) => return,
            Err(Refused::Full(jobs)) => (jobs, job::overloaded()),
            Err(Refused::NotRunning(jobs)) => (jobs, self.not_ready(partition)),
        };
        for (reply, answer) in jobs.into_iter().filter_map(|job| job.turn_away(&self.network, error.clone())) {
            outbox.post(reply, answer);
        }
    }

    /// Why a partition that isn't ready can't be served here.
    pub fn not_ready(&self, partition: PartitionId) -> OpError {
        if self.running().contains(&partition) {
            return job::behind();
        }
        let message = format!("this node does not replicate {}", self.network.partition_name(partition));
        OpError::new(chimera_ops::ErrorCode::PartitionUnavailable, message)
    }
}
