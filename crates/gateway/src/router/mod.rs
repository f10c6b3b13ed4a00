//! Takes jobs to the partitions' services, and knows which of them are ready.

mod inbox;
mod index;
mod inline;
mod job;
mod parked;
mod readiness;
mod reads;
mod route;
mod routes;
mod synopsis;
mod writes;

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use chimera_node::{Connected, Handle};
use chimera_ops::{ErrorCode, OpError};
use chimera_types::{LedgerId, Network, PartitionId};
use parking_lot::Mutex;

pub use self::index::{Edition, Index};
pub use self::job::{Job, Recalled, Report, Roll, Statements};
use self::parked::Parked;
pub use self::readiness::watch;
pub use self::route::Route;
use self::routes::Routes;
pub use self::synopsis::{Blank, Finding, KeyTag, Sought, Synopsis};
pub use self::writes::WriteKind;
use crate::queries::Query;
use crate::reply::Outbox;
use crate::shared::{Phase, Shared};
use crate::workflows::Workflow;
use crate::{errors, troubles};
use chimera_admission::Gates;

pub struct Router {
    shared: Arc<Shared>,
    routes: Routes,
    pub index: Index,
    parked: Parked,
    growing: Mutex<()>,
    has_caught_up: AtomicBool,
}

impl Router {
    pub fn new(shared: Arc<Shared>) -> Router {
        let (routes, index, parked, growing, has_caught_up) = Default::default();
        let router = Router { shared, routes, index, parked, growing, has_caught_up };
        router.grow(router.shared.network());
        router
    }

    /// Serves `network` from now on, if it has further partitions. Those that are known must keep their ids.
    pub fn grow(&self, network: Arc<Network>) {
        let _alone = self.growing.lock();
        if self.routes.grow(&network) {
            self.shared.publish(network);
        }
    }

    pub fn shared(&self) -> &Shared {
        &self.shared
    }

    /// Routes stay, so ask only for a listed partition or one that runs here.
    pub fn route(&self, partition: PartitionId) -> &Route {
        self.routes.get_or_make(partition)
    }

    /// Has a gateway follow a partition that a base chain has opened, or is bound to.
    pub fn follow(&self, partition: PartitionId) {
        self.routes.confirm(partition);
        self.shared.node().inspect(|node| node.follow(partition));
    }

    /// Has a gateway follow the partition of a write, which may be about to open it. Returns false if a base chain must
    /// open it first.
    pub fn follow_for_write(&self, partition: PartitionId) -> Result<bool, OpError> {
        if !partition.is_opened() || self.shared.runs(partition) {
            return Ok(true);
        } else if !self.routes.expect(partition) {
            return Ok(false);
        }
        self.shared.node().inspect(|node| node.expect(partition));
        self.hasten(partition);
        if !self.shared.runs(partition) {
            self.routes.confirm(partition);
            return Err(self.not_ready(partition));
        }
        Ok(true)
    }

    /// A party's gates in the partition, if that is ready for it, or only just opening.
    pub fn gates(&self, partition: PartitionId, party: Option<LedgerId>) -> Result<&Gates, OpError> {
        let waits = || self.shared.runs(partition) && self.shared.sides.is_beginning(partition, party);
        let route = self.routes.get(partition).filter(|route| !route.hangs.load(Relaxed));
        let party = route.and_then(|route| route.parties.get(&party));
        let party = party.filter(|party| party.ready.load(Relaxed) || waits());
        party.map(|party| &party.gates).ok_or_else(|| self.not_ready(partition))
    }

    /// The ledger's partitions, besides `own`, that run here. Some may still be catching up.
    pub fn running_peers(&self, own: PartitionId, ledger: LedgerId) -> Vec<PartitionId> {
        let mut peers = self.running();
        peers.retain(|&partition| partition != own && self.route(partition).parties.contains_key(&Some(ledger)));
        peers
    }

    /// Whether a partition runs here for this ledger.
    pub fn follows(&self, ledger: LedgerId, partition: PartitionId) -> bool {
        let is_open = |route: &Route| !route.closed.load(Relaxed) && route.parties.contains_key(&Some(ledger));
        self.shared.runs(partition) && is_open(self.route(partition))
    }

    pub fn connected(&self) -> Connected {
        self.shared.node().map(|node| node.connected().clone()).unwrap_or_default()
    }

    pub fn running(&self) -> Vec<PartitionId> {
        let running = self.shared.node().into_iter().flat_map(Handle::running);
        running.filter(|&partition| !self.route(partition).closed.load(Relaxed)).collect()
    }

    /// Hands jobs to a partition's service, or else answers them.
    pub fn send(&self, partition: PartitionId, jobs: &mut Vec<Job>, outbox: &mut Outbox) {
        // A move from a sibling opens its destination only as it passes the base chain.
        let arrives = |job: &Job| matches!(job, Job::Query(Query { task: Workflow::Arrival(_), .. }));
        let route = self.routes.get(partition).or_else(|| {
            jobs.iter().any(arrives).then(|| self.follow(partition));
            (partition.is_opened() && self.shared.runs(partition)).then(|| self.route(partition))
        });
        // A chain can send to a partition that this process's directory lacks.
        let Some(Route { inbox, .. }) = route else {
            return self.turn_away(jobs, errors::behind, outbox);
        };
        let must_wake = inbox.put(jobs);
        self.turn_away(jobs, errors::overloaded, outbox);
        if must_wake && self.shared.node().is_none_or(|node| !node.call_hook(partition)) {
            inbox.take(jobs);
            self.park(partition, jobs, outbox);
        }
    }

    /// For the jobs of a partition that has stopped: keeps those that must wait for its next service, and answers the others.
    pub fn park(&self, partition: PartitionId, jobs: &mut Vec<Job>, outbox: &mut Outbox) {
        if self.will_run(partition) {
            self.parked.put(partition, jobs);
        }
        self.turn_away(jobs, || self.not_ready(partition), outbox);
    }

    fn will_run(&self, partition: PartitionId) -> bool {
        self.shared.runs(partition) && !self.shared.drain.has_reached(Phase::Closing)
    }

    /// Answers the parked jobs whose wait has ended, and offers the others to their partitions again.
    fn review_parked(&self) {
        let (now, mut outbox) = (Instant::now(), Outbox::default());
        for (partition, until, job) in self.parked.take() {
            let is_early = matches!(&job, Job::Write(write) if self.gates(partition, write.operator).is_err());
            match (until <= now, is_early) {
                (true, _) => self.turn_away(&mut vec![job], errors::behind, &mut outbox),
                (false, true) => self.park(partition, &mut vec![job], &mut outbox),
                (false, false) => self.send(partition, &mut vec![job], &mut outbox),
            }
        }
        outbox.flush();
    }

    pub fn drop_abandoned_queries(&self) {
        for partition in self.running() {
            self.send(partition, &mut vec![Job::Hangup], &mut Outbox::default());
        }
    }

    fn turn_away(&self, jobs: &mut Vec<Job>, error: impl Fn() -> OpError, outbox: &mut Outbox) {
        for (reply, answer) in jobs.drain(..).filter_map(|job| job.turn_away(&self.shared.network(), error())) {
            outbox.post(reply, answer);
        }
    }

    /// For a partition that turns a client away until it has caught up or merged.
    pub fn hasten(&self, partition: PartitionId) {
        self.shared.node().inspect(|node| node.hasten(partition));
    }

    /// Why a partition that isn't ready can't be served here.
    pub fn not_ready(&self, partition: PartitionId) -> OpError {
        if self.shared.health.is_unknown_in(partition) {
            return troubles::shut_out(&self.shared, partition);
        }
        if self.shared.runs(partition) && !self.route(partition).closed.load(Relaxed) {
            self.hasten(partition);
            return errors::behind();
        }
        let message = format!("this node does not replicate {}", self.shared.network().partition_name(partition));
        OpError::new(ErrorCode::PartitionUnavailable, message)
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::{Card, Genesis, Ledger, Secret, SetId, Validator, ValidatorSet};

    use super::*;

    pub(super) fn network(partitions: &[&[LedgerId]]) -> Arc<Network> {
        let secret = Secret::from_seed([1; 32]);
        let ledger = |(name, ledger): (&str, LedgerId)| {
            let validators =
                vec![Validator { card: Card::new("v".into(), "r".into(), "v:1".into(), &secret), weight: 1 }];
            let set =
                ValidatorSet { id: SetId { ledger, epoch: 0 }, validators, min_margin: 1, require_overlap: false };
            Ledger { name: name.into(), operator: secret.identity(), accounts: Default::default(), set: set.into() }
        };
        let genesis = Genesis {
            format: chimera_types::GENESIS_FORMAT,
            name: "growing".into(),
            ledgers: [("air", 0), ("hotel", 1)].map(ledger).into(),
            partitions: partitions.iter().map(|ledgers| ledgers.to_vec()).collect(),
            round_trips_ms: Default::default(),
        };
        Network::new(genesis).unwrap()
    }

    #[test]
    fn a_router_takes_on_partitions_and_never_forgets_one() {
        let (old, new) = (network(&[&[0], &[1]]), network(&[&[0], &[1], &[0, 1]]));
        let router = Router::new(Shared::new(old.clone(), Default::default()).unwrap().into());
        router.route(PartitionId::listed(1)).parties[&Some(1)].ready.store(true, Relaxed);
        router.grow(new);
        router.grow(old);
        assert_eq!(router.shared().network().partition_named("air+hotel"), Some(PartitionId::listed(2)));
        assert_eq!(
            Vec::from_iter(router.route(PartitionId::listed(2)).parties.keys().copied()),
            [None, Some(0), Some(1)]
        );
        assert!(router.gates(PartitionId::listed(1), Some(1)).is_ok());
        assert_eq!(router.gates(PartitionId::listed(2), None).err().unwrap().code, ErrorCode::PartitionUnavailable);
    }
}
