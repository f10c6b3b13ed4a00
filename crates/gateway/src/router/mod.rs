//! Takes jobs to the partitions' services, and knows which of them are ready.

mod inbox;
mod job;
mod reads;
mod route;
mod routes;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use chimera_node::{Connected, Handle, Refused};
use chimera_ops::{ErrorCode, OpError};
use chimera_types::{LedgerId, Network, PartitionId};
use parking_lot::Mutex;

pub use self::job::{Job, Report, Roll, Statements};
pub use self::route::Route;
use self::routes::Routes;
use crate::queries::{Query, Step, TURN, Task};
use crate::reply::Outbox;
use crate::shared::Shared;
use crate::status::TroubleKind;
use crate::view::ReadView;
use crate::workflows::Workflow;
use crate::{errors, troubles};
use chimera_admission::Gates;

pub struct Router {
    shared: Arc<Shared>,
    routes: Routes,
    growing: Mutex<()>,
}

impl Router {
    pub fn new(shared: Arc<Shared>) -> Router {
        let router = Router { shared, routes: Routes::default(), growing: Mutex::new(()) };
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

    /// Has a gateway follow the partition of a write, which may be about to open it.
    pub fn follow_for_write(&self, partition: PartitionId) -> Result<(), OpError> {
        if !partition.is_opened() || self.shared.runs(partition) {
            return Ok(());
        } else if !self.routes.expect(partition) {
            return Err(errors::too_many_unopened());
        }
        self.shared.node().inspect(|node| node.follow(partition));
        if !self.shared.runs(partition) {
            self.routes.confirm(partition);
            return Err(self.not_ready(partition));
        }
        Ok(())
    }

    /// A party's gates in the partition, if that is ready for it, or only just opening.
    pub fn gates(&self, partition: PartitionId, party: Option<LedgerId>) -> Result<&Gates, OpError> {
        let waits = || self.shared.runs(partition) && self.shared.sides.is_beginning(partition, party);
        let party = self.routes.get(partition).and_then(|route| route.parties.get(&party));
        let party = party.filter(|party| party.ready.load(Relaxed) || waits());
        party.map(|party| &party.gates).ok_or_else(|| self.not_ready(partition))
    }

    /// The ledger's partitions, besides `own`, that run here. Some may still be catching up.
    pub fn running_peers(&self, own: PartitionId, ledger: LedgerId) -> Vec<PartitionId> {
        let mut peers = self.running();
        peers.retain(|&partition| partition != own && self.route(partition).parties.contains_key(&Some(ledger)));
        peers
    }

    pub fn connected(&self) -> Connected {
        self.shared.node().map(|node| node.connected().clone()).unwrap_or_default()
    }

    pub fn running(&self) -> Vec<PartitionId> {
        let running = self.shared.node().into_iter().flat_map(Handle::running);
        running.filter(|&partition| !self.route(partition).closed.load(Relaxed)).collect()
    }

    /// The running partitions that keep the process from being ready.
    ///
    /// One that was added may be waiting for other parties, or never admit this gateway. So it counts only if none is ready.
    /// The same goes for one in which a gateway waits only for a dark ledger, which no other gateway can serve either.
    ///
    /// A partner's return leaves all gateways behind at once, and a load balancer that dropped them would stop
    /// the other partitions too. So while a gateway serves some partition, that lag counts only if it has been away itself,
    /// or another has caught up.
    pub fn awaited(&self) -> Vec<PartitionId> {
        self.awaited_among(&self.running())
    }

    fn awaited_among(&self, running: &[PartitionId]) -> Vec<PartitionId> {
        let (mut awaited, network) = (running.to_vec(), self.shared.network());
        let is_returning = self.shared.health.is_returning();
        awaited.retain(|&partition| !self.route(partition).is_ready(None));
        if awaited.len() < running.len() {
            awaited.retain(|&partition| network.addition_of(partition).is_none() && !partition.is_opened());
            if self.shared.authority.is_gateway() {
                let was_away = self.shared.health.is_back_from_absence();
                let may_wait = |&mut partition: &mut _| {
                    (self.route(partition).is_deferred.load(Relaxed) && !was_away)
                        || self.awaits_only_the_dark(&network, partition, running)
                };
                for partition in Vec::from_iter(awaited.extract_if(.., may_wait)) {
                    let is_sure = !is_returning || (!was_away && self.has_waited_out(&network, partition, running));
                    self.route(partition).is_deferred.fetch_or(awaited.is_empty() && is_sure, Relaxed);
                }
            }
        }
        let serves = |&partition: &_| self.route(partition).is_ready(None) && !self.has_fallen_behind_in(partition);
        let lag_counts = !self.shared.authority.is_gateway() || is_returning || !running.iter().any(serves);
        for &partition in running {
            let counts = lag_counts || !self.shared.health.follows_outage_in(partition);
            let straggles = self.trails_in(partition) && self.shared.health.is_relieved();
            if (straggles || (counts && self.has_fallen_behind_in(partition))) && !awaited.contains(&partition) {
                awaited.push(partition);
            }
        }
        awaited
    }

    /// If this gateway is behind or stalled anywhere: the partitions that another must serve to take its place.
    ///
    /// That includes one that has never caught up, since its question tells its neighbors that they can't leave the region to it.
    pub fn needs_relief(&self, running: &[PartitionId]) -> Option<Vec<PartitionId>> {
        let offered =
            Vec::from_iter(self.shared.health.vitals().into_keys().filter(|&partition| self.offers(partition)));
        let is_stalled = troubles::troubles(&self.shared).iter().any(|trouble| trouble.kind == TroubleKind::Stalled);
        let trails = offered.iter().any(|&partition| self.trails_in(partition));
        (is_stalled || trails || !self.awaited_among(running).is_empty()).then_some(offered)
    }

    /// Whether this gateway serves those partitions, and is ready without any excuse.
    pub fn can_relieve(&self, partitions: &[PartitionId]) -> bool {
        let vitals = self.shared.health.vitals();
        partitions.iter().all(|partition| vitals.contains_key(partition) && self.route(*partition).is_ready(None))
            && vitals.values().all(|vitals| vitals.trails_since.is_none())
            && !troubles::troubles(&self.shared).iter().any(|trouble| trouble.kind.disables())
            && self.awaited().is_empty()
    }

    fn offers(&self, partition: PartitionId) -> bool {
        self.route(partition).is_ready(None) || self.route(partition).is_deferred.load(Relaxed)
    }

    fn trails_in(&self, partition: PartitionId) -> bool {
        self.offers(partition) && self.shared.health.trails_in(partition)
    }

    pub fn has_fallen_behind_in(&self, partition: PartitionId) -> bool {
        let had_caught_up = self.route(partition).parties.values().any(|party| party.ready.load(Relaxed));
        had_caught_up && self.shared.health.has_fallen_behind_in(partition)
    }

    fn awaits_only_the_dark(&self, network: &Network, partition: PartitionId, running: &[PartitionId]) -> bool {
        let (route, attendance) = (self.route(partition), self.shared.health.attendance());
        let (ready, awaited): (Vec<LedgerId>, Vec<_>) =
            network.ledgers_of(partition).iter().partition(|&&ledger| route.is_ready(Some(ledger)));
        // A quorum is watched on its base chain, which an operator's gateway follows only for its own ledger.
        let is_dark = |&ledger: &LedgerId| match running.contains(&network.base_chain(ledger)) {
            true => attendance.iter().any(|(of, counted)| *of == ledger && counted.spare_weight < 0),
            false => !ready.is_empty() && route.solo.load(Relaxed),
        };
        !awaited.is_empty() && awaited.iter().all(is_dark)
    }

    /// Whether the ledgers that it lacks have been silent for longer than a new process takes to connect to them.
    fn has_waited_out(&self, network: &Network, partition: PartitionId, running: &[PartitionId]) -> bool {
        let route = self.route(partition);
        let lacked = network.ledgers_of(partition).iter().filter(|&&ledger| !route.is_ready(Some(ledger)));
        let mut watched = lacked.map(|&ledger| network.base_chain(ledger)).filter(|base| running.contains(base));
        watched.all(|base| self.shared.health.is_out_of_reach(base))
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
        if must_wake && self.shared.node().is_none_or(|node| node.send(partition, ()) == Err(Refused::NotRunning(()))) {
            inbox.take(jobs);
            self.turn_away(jobs, || self.not_ready(partition), outbox);
        }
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

    /// Answers local reads of pools on this thread, if the partition's is asleep. Those that are left become `jobs`.
    pub fn read_inline(
        &self,
        (network, partition): (&Network, PartitionId),
        reads: &mut Vec<Query<Workflow>>,
        jobs: &mut Vec<Job>,
        outbox: &mut Outbox,
    ) {
        let route = self.route(partition);
        let lent = route.replica.read();
        let Some(replica) = lent.as_ref().and_then(|replica| replica.try_lock()) else {
            return jobs.extend(reads.drain(..).map(Job::Query));
        };
        let (is_lagging, is_shut_out) = (route.lagging.load(Relaxed), route.shut_out.load(Relaxed));
        let view = ReadView { shared: &self.shared, network, partition, replica: &replica, is_lagging, is_shut_out };
        let start = Instant::now();
        for query in reads.drain(..) {
            if start.elapsed() >= TURN {
                jobs.push(Job::Query(query));
                continue;
            }
            match query.task.step(&query.reply, true, view) {
                Step::Answer(answer) => outbox.post(query.reply, answer),
                Step::Wait(task) | Step::Forward(_, task) => jobs.push(Job::Query(Query { task, ..query })),
            }
        }
    }

    /// Why a partition that isn't ready can't be served here.
    pub fn not_ready(&self, partition: PartitionId) -> OpError {
        if self.shared.health.is_unknown_in(partition) {
            return troubles::shut_out(&self.shared, partition);
        }
        if self.running().contains(&partition) {
            return errors::behind();
        }
        let message = format!("this node does not replicate {}", self.shared.network().partition_name(partition));
        OpError::new(ErrorCode::PartitionUnavailable, message)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use chimera_node::roll::Attendance;
    use chimera_types::{Card, Genesis, Ledger, Secret, SetId, Validator, ValidatorSet};

    use super::*;
    use crate::shared::{Authority, Fellow, Findings, Vitals};

    fn network(partitions: &[&[LedgerId]]) -> Arc<Network> {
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
    fn a_partition_that_had_caught_up_is_awaited_again_once_it_has_been_behind_for_seconds() {
        let router = Router::new(Shared::new(network(&[&[0], &[1]]), Default::default()).unwrap().into());
        router.route(PartitionId::listed(1)).parties[&None].ready.store(true, Relaxed);
        let awaited = |behind_s| {
            let behind_since = Some(Instant::now() - Duration::from_secs(behind_s));
            let vitals = Vitals { behind_since, ..Vitals::sound() };
            router.shared.health.update(PartitionId::listed(1), Some(vitals));
            router.awaited_among(&[PartitionId::listed(1)])
        };
        assert_eq!([0, 5].map(awaited), [vec![], vec![PartitionId::listed(1)]]);
    }

    #[test]
    fn so_is_one_that_has_caught_up_only_with_the_ledger_that_is_not_dark() {
        let authority = Authority::operating(1, Secret::from_seed([1; 32]));
        let router = Router::new(Shared::new(network(&[&[0], &[1], &[0, 1]]), authority).unwrap().into());
        router.route(PartitionId::listed(1)).parties[&None].ready.store(true, Relaxed);
        router.route(PartitionId::listed(2)).parties[&Some(1)].ready.store(true, Relaxed);
        router.route(PartitionId::listed(2)).solo.store(true, Relaxed);
        assert!(router.awaited_among(&[PartitionId::listed(1), PartitionId::listed(2)]).is_empty());
        let behind_since = Some(Instant::now() - Duration::from_secs(5));
        router.shared.health.update(PartitionId::listed(2), Some(Vitals { behind_since, ..Vitals::sound() }));
        assert_eq!(router.awaited_among(&[PartitionId::listed(1), PartitionId::listed(2)]), [PartitionId::listed(2)]);
    }

    #[test]
    fn after_an_outage_a_gateway_that_was_never_away_stays_in_service_until_it_lags_in_every_partition() {
        let authority = Authority::operating(1, Secret::from_seed([1; 32]));
        let router = Router::new(Shared::new(network(&[&[0], &[1], &[0, 1]]), authority).unwrap().into());
        let (running, behind_since) = ([2, 1], Some(Instant::now() - Duration::from_secs(5)));
        running.iter().for_each(|&partition| {
            router.route(PartitionId::listed(partition)).parties[&None].ready.store(true, Relaxed)
        });
        let awaited = running.map(|partition| {
            router.shared.health.update(
                PartitionId::listed(partition),
                Some(Vitals { behind_since, follows_outage: true, ..Vitals::sound() }),
            );
            router.shared.health.forget_start();
            assert!(router.has_fallen_behind_in(PartitionId::listed(partition)));
            router.awaited_among(&running.map(PartitionId::listed))
        });
        assert_eq!(awaited, [vec![], vec![PartitionId::listed(2), PartitionId::listed(1)]]);
    }

    #[test]
    fn a_thread_that_is_busy_with_a_partners_outage_is_reported_and_leaves_the_gateway_ready() {
        let shared = Shared::new(network(&[&[0], &[1], &[0, 1]]), Default::default()).unwrap();
        let at = Instant::now() - Duration::from_secs(6);
        for is_excused in [false, true] {
            shared.health.update(PartitionId::listed(2), Some(Vitals { at, is_excused, ..Vitals::sound() }));
            let found = troubles::troubles(&shared);
            let found =
                Vec::from_iter(found.iter().map(|trouble| (trouble.kind, troubles::disables(&shared, trouble))));
            assert_eq!(found, [(TroubleKind::Stalled, !is_excused)]);
        }
    }

    #[test]
    fn but_not_for_ever() {
        let shared = Shared::new(network(&[&[0], &[1], &[0, 1]]), Default::default()).unwrap();
        let (excused, at) = (Vitals { is_excused: true, ..Vitals::sound() }, Instant::now() - Duration::from_secs(61));
        for vitals in [Vitals { at, ..excused }, Vitals { stuck_since: Some(at), ..excused }] {
            shared.health.update(PartitionId::listed(2), Some(vitals));
            assert!(troubles::troubles(&shared).iter().any(|trouble| troubles::disables(&shared, trouble)));
        }
    }

    #[test]
    fn a_gateway_that_started_in_an_outage_stays_in_service_when_the_partner_returns() {
        let authority = Authority::operating(1, Secret::from_seed([1; 32]));
        let router = Router::new(Shared::new(network(&[&[0], &[1], &[0, 1]]), authority).unwrap().into());
        router.route(PartitionId::listed(1)).parties[&None].ready.store(true, Relaxed);
        router.route(PartitionId::listed(2)).parties[&Some(1)].ready.store(true, Relaxed);
        router.shared.health.forget_start();
        let awaited = [false, true, false].map(|is_solo| {
            router.route(PartitionId::listed(2)).solo.store(is_solo, Relaxed);
            router.awaited_among(&[PartitionId::listed(1), PartitionId::listed(2)])
        });
        assert_eq!(awaited, [vec![PartitionId::listed(2)], vec![], vec![]]);
    }

    /// A gateway that has just started, and has caught up with these partitions.
    fn gateway(ready: &[PartitionId]) -> Router {
        let authority = Authority::operating(1, Secret::from_seed([1; 32]));
        let router = Router::new(Shared::new(network(&[&[0], &[1], &[0, 1]]), authority).unwrap().into());
        let parties = ready.iter().flat_map(|&partition| router.route(partition).parties.values());
        parties.for_each(|party| party.ready.store(true, Relaxed));
        router
    }

    fn watch(router: &Router, ledger: LedgerId, spare_weight: i64, is_out_of_reach: bool) {
        let attendance = Some((ledger, Attendance { spare_weight, missing: 0 }));
        let findings = Findings { attendance, is_out_of_reach, needs_others: true, ..Findings::default() };
        let base_chain = router.shared.network().base_chain(ledger);
        router.shared.health.update(base_chain, Some(Vitals { findings, ..Vitals::sound() }));
    }

    fn behind_after_outage() -> Vitals {
        let since = Some(Instant::now() - Duration::from_secs(5));
        Vitals { behind_since: since, trails_since: since, follows_outage: true, ..Vitals::sound() }
    }

    #[test]
    fn a_gateway_that_reached_no_ledgers_quorum_was_away_although_a_validator_answered() {
        let awaited = [&[0][..], &[0, 1]].map(|unreached| {
            let router = gateway(&[PartitionId::listed(0), PartitionId::listed(1), PartitionId::listed(2)]);
            (0..2).for_each(|ledger| watch(&router, ledger, 0, false));
            router.shared.health.forget_start();
            unreached.iter().for_each(|&ledger| watch(&router, ledger, -1, true));
            (0..2).for_each(|ledger| watch(&router, ledger, 0, false));
            router.shared.health.update(PartitionId::listed(2), Some(behind_after_outage()));
            router.awaited_among(&[PartitionId::listed(0), PartitionId::listed(1), PartitionId::listed(2)])
        });
        assert_eq!(awaited, [vec![], vec![PartitionId::listed(2)]]);
    }

    #[test]
    fn a_young_gateway_stays_in_service_at_a_return_unless_it_may_have_been_the_absent_one() {
        let awaited = [(true, false), (false, false), (true, true)].map(|(has_waited, was_cut_off)| {
            let router = gateway(&[PartitionId::listed(1)]);
            router.route(PartitionId::listed(2)).parties[&Some(1)].ready.store(true, Relaxed);
            watch(&router, 1, -i64::from(was_cut_off), was_cut_off);
            watch(&router, 0, -1, has_waited);
            watch(&router, 1, 0, false);
            assert!(
                router
                    .awaited_among(&[PartitionId::listed(0), PartitionId::listed(1), PartitionId::listed(2)])
                    .is_empty()
            );
            watch(&router, 0, 0, false);
            router.awaited_among(&[PartitionId::listed(0), PartitionId::listed(1), PartitionId::listed(2)])
        });
        assert_eq!(
            awaited,
            [
                vec![],
                vec![PartitionId::listed(0), PartitionId::listed(2)],
                vec![PartitionId::listed(0), PartitionId::listed(2)]
            ]
        );
    }

    /// Whether each of two gateways that were never away is ready, with these vitals in the shared partition.
    fn readiness(vitals: [Vitals; 2]) -> [bool; 2] {
        let routers = vitals.map(|vitals| {
            let router = gateway(&[PartitionId::listed(0), PartitionId::listed(1), PartitionId::listed(2)]);
            router.shared.health.update(PartitionId::listed(2), Some(vitals));
            router.shared.health.forget_start();
            router
        });
        [0, 1].map(|own| {
            let (router, fellow, shared) = (&routers[own], &routers[1 - own], routers[own].shared());
            if router
                .needs_relief(&[PartitionId::listed(0), PartitionId::listed(1), PartitionId::listed(2)])
                .is_some_and(|partitions| fellow.can_relieve(&partitions))
            {
                shared.health.note_fellow(Fellow::ReadyNearby);
            }
            let is_disabled = troubles::troubles(shared).iter().any(|trouble| troubles::disables(shared, trouble));
            router.awaited_among(&[PartitionId::listed(0), PartitionId::listed(1), PartitionId::listed(2)]).is_empty()
                && !is_disabled
        })
    }

    #[test]
    fn a_gateway_that_alone_is_too_slow_for_one_partition_is_unready() {
        let slow = Vitals { follows_outage: false, ..behind_after_outage() };
        assert_eq!(readiness([slow, Vitals::sound()]), [false, true]);
    }

    #[test]
    fn so_is_one_that_is_still_behind_after_a_return_when_the_others_have_caught_up() {
        assert_eq!(readiness([behind_after_outage(), Vitals::sound()]), [false, true], "the straggler is ready");
    }

    #[test]
    fn a_merge_excuses_a_lag_or_a_standstill_only_while_no_other_gateway_is_past_it() {
        let fetching = Vitals { behind_since: None, is_excused: true, ..behind_after_outage() };
        let merging = Vitals { at: Instant::now() - Duration::from_secs(6), is_excused: true, ..Vitals::sound() };
        for excused in [fetching, merging] {
            assert_eq!(readiness([excused, Vitals::sound()]), [false, true]);
            for other in [fetching, merging, behind_after_outage()] {
                assert_eq!(readiness([excused, other]), [true; 2]);
            }
        }
    }

    #[test]
    fn a_regions_gateways_that_are_behind_together_do_not_give_way_to_another_region() {
        let router = gateway(&[PartitionId::listed(0), PartitionId::listed(1), PartitionId::listed(2)]);
        router.shared.health.update(PartitionId::listed(2), Some(behind_after_outage()));
        let readiness = [Fellow::ReadyElsewhere, Fellow::BehindNearby, Fellow::ReadyNearby].map(|fellow| {
            router.shared.health.forget_start();
            router.shared.health.note_fellow(fellow);
            router.awaited_among(&[PartitionId::listed(0), PartitionId::listed(1), PartitionId::listed(2)]).is_empty()
        });
        assert_eq!(readiness, [false, true, false]);
    }

    #[test]
    fn a_gateway_that_has_yet_to_catch_up_after_its_start_tells_its_fellows() {
        let questions = [&[1][..], &[0, 1, 2]].map(|ready| {
            let router = gateway(&Vec::from_iter(ready.iter().copied().map(PartitionId::listed)));
            (0..3).for_each(|partition| {
                router.shared.health.update(PartitionId::listed(partition), Some(Vitals::sound()))
            });
            router.needs_relief(&[PartitionId::listed(0), PartitionId::listed(1), PartitionId::listed(2)])
        });
        assert_eq!(questions, [Some(vec![PartitionId::listed(1)]), None]);
    }

    /// A known issue. No gateway could both say so and stay in service for the other partitions.
    #[test]
    #[should_panic = "they are ready"]
    fn gateways_that_are_all_behind_after_a_return_are_unready() {
        assert_eq!(readiness([behind_after_outage(); 2]), [false; 2], "they are ready");
    }

    #[test]
    #[should_panic = "no gateway is ready"]
    fn a_partition_that_is_too_busy_for_every_gateway_leaves_one_in_service() {
        let slow = Vitals { follows_outage: false, ..behind_after_outage() };
        assert!(readiness([slow; 2]).contains(&true), "no gateway is ready");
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
