//! What the HTTP side and the desks of one process share.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use chimera_node::{Connected, Handle, Refused, SharedReplica};
use chimera_ops::OpError;
use chimera_types::{Identity, LedgerId, Network, PartitionId};
use parking_lot::RwLock;

use crate::admission::{BULKY_WORK_IN_FLIGHT_MAX, Gate};
use crate::authority::Authority;
use crate::desk::{Step, Vantage};
use crate::drain::Drain;
use crate::health::{self, Health};
use crate::inbox::Inbox;
use crate::job::{self, Job, Query};
use crate::reply::Outbox;
use crate::status::Role;

pub struct Office {
    pub network: Arc<Network>,
    pub authority: Authority,
    pub drain: Drain,
    pub health: Health,
    doors: Vec<Door>,
    node: OnceLock<Handle<()>>,
}

/// The way into one partition. Its desk keeps the signs up to date.
#[derive(Default)]
pub struct Door {
    /// Each ledger has a counter apart from the account's (`None`), so that bundles can't starve its own business,
    /// and a dark ledger's readers can't starve another's.
    pub counters: BTreeMap<Option<LedgerId>, Counter>,
    pub solo: AtomicBool,
    /// The replica is catching up, and gives no local reads.
    pub lagging: AtomicBool,
    /// This validator has left the partition, and may never catch up with it.
    pub closed: AtomicBool,
    pub leads: AtomicBool,
    pub inbox: Inbox,
    pub replica: RwLock<Option<SharedReplica>>,
}

pub struct Counter {
    pub writes: Arc<Gate>,
    /// Only the account uses it.
    pub bulky_writes: Arc<Gate>,
    pub reads: Arc<Gate>,
    /// Whether the replica has caught up with this ledger, or for the account with all.
    pub ready: AtomicBool,
}

impl Default for Counter {
    fn default() -> Counter {
        let (writes, reads, ready) = Default::default();
        Counter { writes, bulky_writes: Gate::with_room(BULKY_WORK_IN_FLIGHT_MAX).into(), reads, ready }
    }
}

impl Office {
    pub fn new(network: Arc<Network>, authority: Authority) -> anyhow::Result<Office> {
        let door = |partition| {
            let owners = network.ledgers_of(partition).iter().copied().map(Some).chain([None]);
            Door { counters: owners.map(|owner| (owner, Counter::default())).collect(), ..Door::default() }
        };
        let doors = network.partitions().map(door).collect();
        Ok(Office { doors, network, authority, drain: Drain::default(), health: Health::new()?, node: OnceLock::new() })
    }

    pub fn connect(&self, node: Handle<()>) {
        self.node.get_or_init(|| node);
    }

    /// This process's own, once its node has started.
    pub fn identity(&self) -> Option<Identity> {
        self.node.get().map(Handle::identity)
    }

    pub fn role(&self) -> Role {
        if self.authority.is_gateway() { Role::Gateway } else { Role::Validator }
    }

    pub fn door(&self, partition: PartitionId) -> &Door {
        &self.doors[usize::from(partition)]
    }

    /// A counter of the partition, if it is open.
    pub fn counter(&self, partition: PartitionId, owner: Option<LedgerId>) -> Result<&Counter, OpError> {
        let counter = self.door(partition).counters.get(&owner);
        counter.filter(|counter| counter.ready.load(Relaxed)).ok_or_else(|| self.not_ready(partition))
    }

    pub fn connected(&self) -> Connected {
        self.node.get().map(|node| node.connected().clone()).unwrap_or_default()
    }

    pub fn running(&self) -> Vec<PartitionId> {
        let running = self.node.get().into_iter().flat_map(Handle::running);
        running.filter(|&partition| !self.door(partition).closed.load(Relaxed)).collect()
    }

    /// Hands jobs to a partition's desk, or else answers them.
    pub fn send(&self, partition: PartitionId, jobs: &mut Vec<Job>, outbox: &mut Outbox) {
        let inbox = &self.door(partition).inbox;
        let must_wake = inbox.put(jobs);
        self.turn_away(jobs, job::overloaded, outbox);
        if must_wake && self.node.get().is_none_or(|node| node.send(partition, ()) == Err(Refused::NotRunning(()))) {
            inbox.take(jobs);
            self.turn_away(jobs, || self.not_ready(partition), outbox);
        }
    }

    fn turn_away(&self, jobs: &mut Vec<Job>, error: impl Fn() -> OpError, outbox: &mut Outbox) {
        for (reply, answer) in jobs.drain(..).filter_map(|job| job.turn_away(&self.network, error())) {
            outbox.post(reply, answer);
        }
    }

    /// Answers local reads of pools on this thread, if the partition's is asleep. Those that are left become `jobs`.
    pub fn glance(&self, partition: PartitionId, reads: &mut Vec<Query>, jobs: &mut Vec<Job>, outbox: &mut Outbox) {
        let shared = self.door(partition).replica.read();
        let Some(replica) = shared.as_ref().and_then(|replica| replica.try_lock()) else {
            return jobs.extend(reads.drain(..).map(Job::Query));
        };
        let vantage = Vantage { office: self, partition, replica: &replica };
        for query in reads.drain(..) {
            match vantage.advance(query.task, &query.reply, true) {
                Step::Answer(answer) => outbox.post(query.reply, answer),
                Step::Wait(task) | Step::Forward(_, task) => jobs.push(Job::Query(Query { task, ..query })),
            }
        }
    }

    /// Why a partition that isn't ready can't be served here.
    pub fn not_ready(&self, partition: PartitionId) -> OpError {
        if self.health.is_unknown_in(partition) {
            return OpError::new(chimera_ops::ErrorCode::PartitionUnavailable, health::not_admitted(self, partition));
        }
        if self.running().contains(&partition) {
            return job::behind();
        }
        let message = format!("this node does not replicate {}", self.network.partition_name(partition));
        OpError::new(chimera_ops::ErrorCode::PartitionUnavailable, message)
    }
}
