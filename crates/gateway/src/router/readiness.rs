//! Whether the process should be sent requests.
//!
//! It is *ready* once it has caught up, for as long as it has its disk and its peers and isn't stopping. What goes wrong in
//! one partition shows only there, which answers `behind`. All gateways may share such a lag, and a load balancer that
//! dropped them for it would stop the other partitions too. A gateway that serves none has nothing to lose by that.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use chimera_types::{LedgerId, Network, PartitionId};

use super::{Job, Router};
use crate::reply::Outbox;
use crate::status::{TroubleKind, few};
use crate::troubles::{self, Logger};

const WATCH_INTERVAL: Duration = Duration::from_millis(500);

/// Notices what no partition can say of itself, and logs the troubles.
pub async fn watch(router: Arc<Router>) {
    let (mut logger, mut hung) = (Logger::default(), BTreeSet::new());
    loop {
        tokio::time::sleep(WATCH_INTERVAL).await;
        logger.log_changes(&router.shared);
        router.mark_hung(&mut hung);
        router.answer_for_unopened();
        router.review_parked();
        if !router.has_caught_up.load(Relaxed) {
            _ = router.readiness();
        }
    }
}

impl Router {
    fn mark_hung(&self, marked: &mut BTreeSet<PartitionId>) {
        let before = std::mem::replace(marked, troubles::hung(&self.shared));
        before.union(marked).for_each(|id| self.route(*id).hangs.store(marked.contains(id), Relaxed));
        self.index.note_hung(marked);
    }

    /// Jobs may have come before a partition's log failed to open. The next one takes them all back.
    fn answer_for_unopened(&self) {
        let mut outbox = Outbox::default();
        for partition in self.shared.node().into_iter().flat_map(|node| node.setbacks().into_keys()) {
            self.send(partition, &mut vec![Job::Hangup], &mut outbox);
        }
        outbox.flush();
    }

    /// The error says why it isn't ready.
    pub fn readiness(&self) -> Result<(), String> {
        self.readiness_among(|| self.running())
    }

    fn readiness_among(&self, running: impl Fn() -> Vec<PartitionId>) -> Result<(), String> {
        let troubles = troubles::troubles(&self.shared);
        if let Some(trouble) = troubles.iter().find(|trouble| trouble.disables_process()) {
            return Err(trouble.text.clone());
        }
        let (running, network) = (running(), self.shared.network());
        let serves_none = || !running.is_empty() && running.iter().all(|&one| !self.route(one).is_ready(None));
        if self.has_caught_up.load(Relaxed) && !(self.shared.authority.is_gateway() && serves_none()) {
            return Ok(());
        }
        let awaited = self.awaited_among(&running);
        if running.is_empty() {
            Err("replicating no partition yet".into())
        } else if awaited.is_empty() {
            self.has_caught_up.store(true, Relaxed);
            Ok(())
        } else if let Some(trouble) = troubles.iter().find(|trouble| trouble.kind == TroubleKind::NotAdmitted) {
            Err(trouble.text.clone())
        } else {
            let names = awaited.into_iter().map(|partition| network.partition_name(partition).into());
            Err(format!("catching up with {}", few(names, "partitions").join(", ")))
        }
    }

    /// The partitions that it has yet to catch up with.
    ///
    /// One that was added or opened may be waiting for other parties, or never admit this gateway. So it counts only if none is
    /// ready. The same goes for one in which a gateway waits only for a dark ledger, which no other gateway can serve either.
    pub fn awaited_among(&self, running: &[PartitionId]) -> Vec<PartitionId> {
        let (mut awaited, network) = (running.to_vec(), self.shared.network());
        awaited.retain(|&partition| !self.route(partition).is_ready(None));
        if awaited.len() < running.len() {
            let is_gateway = self.shared.authority.is_gateway();
            awaited.retain(|&partition| network.began_with(partition));
            awaited.retain(|&partition| !(is_gateway && self.awaits_only_the_dark(&network, partition, running)));
        }
        awaited
    }

    /// Whether it can't catch up with a partition until a dark ledger returns, as no other node could.
    pub(super) fn is_held_up_in(&self, network: &Network, partition: PartitionId) -> bool {
        !self.route(partition).is_ready(None) && self.awaits_only_the_dark(network, partition, &self.running())
    }

    fn awaits_only_the_dark(&self, network: &Network, partition: PartitionId, running: &[PartitionId]) -> bool {
        let route = self.route(partition);
        let (ready, awaited): (Vec<LedgerId>, Vec<_>) =
            network.ledgers_of(partition).iter().partition(|&&ledger| route.is_ready(Some(ledger)));
        // A quorum is watched on its base chain, which an operator's gateway follows only for its own ledger.
        let is_dark = |&ledger: &LedgerId| match network.base_chain(ledger) {
            base if running.contains(&base) => {
                let attendance = self.shared.health.vitals_of(base).and_then(|vitals| vitals.findings.attendance);
                attendance.is_some_and(|(_, counted)| counted.spare_weight < 0)
            }
            // An idle partition goes solo only at its next write.
            _ => {
                let is_silent =
                    self.shared.health.vitals_of(partition).is_some_and(|own| own.findings.awaits_only_the_dark);
                !ready.is_empty() && (route.solo.load(Relaxed) || is_silent)
            }
        };
        !awaited.is_empty() && awaited.iter().all(is_dark)
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use chimera_node::roll::Attendance;
    use chimera_types::Secret;

    use super::*;
    use crate::router::tests::network;
    use crate::shared::{Authority, Findings, Shared, Vitals};

    const ALL: [PartitionId; 3] = [PartitionId::listed(0), PartitionId::listed(1), PartitionId::listed(2)];
    const SHARED: PartitionId = ALL[2];

    /// A gateway that has just started, and has caught up with these partitions.
    fn gateway(ready: &[PartitionId]) -> Router {
        let authority = Authority::operating(1, Secret::from_seed([1; 32]));
        let router = Router::new(Shared::new(network(&[&[0], &[1], &[0, 1]]), authority).unwrap().into());
        ALL.iter().for_each(|&id| set_ready(&router, id, ready.contains(&id)));
        ALL.iter().for_each(|&id| router.shared.health.update(id, Some(Vitals::sound())));
        router
    }

    fn set_ready(router: &Router, partition: PartitionId, is_ready: bool) {
        router.route(partition).parties.values().for_each(|party| party.ready.store(is_ready, Relaxed));
    }

    fn readiness(router: &Router) -> Result<(), String> {
        router.readiness_among(|| ALL.into())
    }

    #[test]
    fn a_process_that_has_caught_up_once_stays_ready_while_a_partition_turns_its_clients_away() {
        let router = gateway(&ALL[..2]);
        assert_eq!(readiness(&router), Err("catching up with air+hotel".into()));
        for is_ready in [true, false] {
            set_ready(&router, SHARED, is_ready);
            assert_eq!(readiness(&router), Ok(()));
            assert_eq!(ALL.map(|id| router.gates(id, None).is_ok()), [true, true, is_ready]);
        }
    }

    #[test]
    fn a_gateway_that_lags_in_every_partition_is_unready_until_it_serves_one() {
        let router = gateway(&ALL);
        assert_eq!(readiness(&router), Ok(()));
        ALL.iter().for_each(|&id| set_ready(&router, id, false));
        assert!(readiness(&router).is_err_and(|why| why.starts_with("catching up")));
        set_ready(&router, ALL[0], true);
        assert_eq!(readiness(&router), Ok(()));
    }

    #[test]
    fn a_partition_that_hangs_takes_no_requests_and_the_process_is_unready_only_if_all_do() {
        let (router, mut marked) = (gateway(&ALL), BTreeSet::new());
        for hung in [&ALL[2..], &ALL, &[]] {
            for id in ALL {
                let at = Instant::now() - Duration::from_secs(6 * u64::from(hung.contains(&id)));
                router.shared.health.update(id, Some(Vitals { at, ..Vitals::sound() }));
            }
            router.mark_hung(&mut marked);
            assert!(ALL.iter().all(|id| router.gates(*id, None).is_err() == hung.contains(id)));
            assert_eq!(readiness(&router).is_err(), hung == ALL);
            assert_eq!(troubles::troubles(&router.shared).is_empty(), hung.is_empty());
        }
    }

    #[test]
    fn an_opened_partition_is_said_not_to_admit_a_gateway_only_if_its_member_does_not_either() {
        let (router, opened) = (gateway(&ALL), PartitionId::opened(&[0, 1], 0).unwrap());
        let counts = [opened, SHARED, ALL[1]].map(|partition| {
            let findings = Findings { is_unknown: true, ..Findings::default() };
            router.shared.health.update(partition, Some(Vitals { findings, ..Vitals::sound() }));
            troubles::troubles(&router.shared).iter().filter(|one| one.kind == TroubleKind::NotAdmitted).count()
        });
        assert_eq!(counts, [0, 1, 3]);
    }

    #[test]
    fn a_gateway_that_starts_in_an_outage_waits_only_for_the_living_and_stays_ready_at_the_return() {
        let router = gateway(&ALL[1..2]);
        router.route(SHARED).parties[&Some(1)].ready.store(true, Relaxed);
        let seen = [0, -1, 0].map(|spare_weight| {
            let attendance = Some((0, Attendance { spare_weight, missing: 0 }));
            let findings = Findings { attendance, ..Findings::default() };
            router.shared.health.update(ALL[0], Some(Vitals { findings, ..Vitals::sound() }));
            readiness(&router).is_ok()
        });
        assert_eq!(seen, [false, true, true]);
    }
}
