//! What is wrong with this process, if anything. `/readyz`, the status, the metrics and the log all take it from here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use chimera_consensus::Repairs;
use chimera_node::roll::Attendance;
use chimera_ops::{ErrorCode, OpError};
use chimera_types::PartitionId;

use crate::shared::{Findings, Shared};
use crate::status::{Role, Trouble, TroubleKind};

const TURN_GAP_MAX: Duration = Duration::from_secs(5);
const STANDSTILL_MAX: Duration = Duration::from_secs(10);
const LOG_INTERVAL: Duration = Duration::from_millis(500);

pub fn cut_off() -> Trouble {
    let text = "this node is cut off: no other validator answers it, so it can't tell how the ledgers are";
    Trouble { kind: TroubleKind::CutOff, partition: None, text: text.into() }
}

pub fn troubles(shared: &Shared) -> Vec<Trouble> {
    use TroubleKind::*;
    let (health, network, mut troubles) = (&shared.health, shared.network(), Vec::new());
    let partitions = health.vitals();
    let findings = || partitions.values().map(|vitals| &vitals.findings);
    let is_silent = health.hears_nobody();
    let is_running = partitions.values().all(|vitals| vitals.overdue_by() <= TURN_GAP_MAX);
    let is_cut_off = is_silent && is_running && findings().any(|found| found.needs_others);
    troubles.extend(is_cut_off.then(cut_off));
    let mut add = |kind, partition: Option<&str>, text| {
        troubles.push(Trouble { kind, partition: partition.map(Into::into), text })
    };
    if shared.drain.admit().is_err() {
        add(Stopping, None, "stopping".into());
    }
    let is_out_of_reach =
        |&ledger: &_| partitions.get(&network.base_chain(ledger)).is_some_and(|base| base.findings.is_out_of_reach);
    let is_blocked = |&partition: &_| network.ledgers_of(partition).iter().any(is_out_of_reach);
    if shared.role() == Role::Gateway && !is_cut_off && !partitions.is_empty() && partitions.keys().all(is_blocked) {
        let cause = "it is cut off together with some validators, or the others are down";
        add(Stalled, None, format!("this gateway reaches too few validators to book in any partition: {cause}"));
    }
    if health.disk_is_stuck() {
        add(StuckDisk, None, "this node's disk is stuck: a write has not finished for seconds".into());
    }
    if health.has_twin() {
        add(SharedKey, None, "another process is running with this node's key; stop one of them".into());
    }
    let clock_error_ms = clock_error_ms(findings(), shared.role());
    if let Some(error_ms) = clock_error_ms {
        let (seconds, way) =
            (error_ms.unsigned_abs().div_ceil(1_000), if error_ms > 0 { "ahead of" } else { "behind" });
        add(WrongClock, None, format!("this node's clock is wrong: it is about {seconds} s {way} the validators'"));
    }
    for (&partition, vitals) in &partitions {
        let name = network.partition_name(partition);
        let mut add = |kind, text| add(kind, Some(&name), text);
        if vitals.overdue_by() > TURN_GAP_MAX {
            add(Stalled, format!("{name} has stood still on this node for seconds"));
        } else if vitals.stuck_since.is_some_and(|since| since.elapsed() > STANDSTILL_MAX) {
            add(Stalled, format!("this node lacks decided blocks of {name}, and has got no further for seconds"));
        }
        if let Some(ahead_ms) = vitals.time_ahead_ms.filter(|_| clock_error_ms.is_none()) {
            add(TimeAhead, format!("the time of {name} is {} s ahead of this node's clock", ahead_ms / 1_000));
        }
        if vitals.findings.is_unknown || vitals.account_is_refused {
            add(NotAdmitted, not_admitted(shared, partition));
        }
        if vitals.is_on_dropped_fork {
            let advice = "stop it, keep the data directory as evidence, and start it on an empty one";
            add(DroppedFork, format!("this node's copy of {name} has blocks that a recovery has dropped; {advice}"));
        }
        let Repairs { gaps, blocks, pieces, diverged } = vitals.repairs;
        if diverged {
            add(Damaged, format!("this node's state of {name} differs from the certified one, which it is fetching"));
        } else if gaps + blocks + pieces > 0 {
            let parts = format!("{gaps} stretches of the log, {blocks} blocks and {pieces} pieces");
            add(Damaged, format!("this node's copy of {name} is damaged: it is repairing {parts} from its peers"));
        }
    }
    troubles
}

/// Whether the trouble keeps this process from being ready.
pub fn disables(shared: &Shared, trouble: &Trouble) -> bool {
    let partition = trouble.partition.as_deref().and_then(|name| shared.network().combination_named(name));
    let is_excused = partition.is_some_and(|partition| shared.health.is_excused_in(partition));
    trouble.kind.disables() && !(trouble.kind == TroubleKind::Stalled && is_excused && !shared.health.is_relieved())
}

/// A validator can't vote in a ledger whose time it doesn't keep. A gateway's clock is wrong only if no ledger with a quorum
/// agrees with it, or one ledger's validators could take every other ledger's gateways out of service.
fn clock_error_ms<'a>(mut findings: impl Iterator<Item = &'a Findings> + Clone, role: Role) -> Option<i64> {
    let agrees = |found: &Findings| {
        found.clock_error_ms.is_none() && found.attendance.is_some_and(|(_, counted)| counted.spare_weight >= 0)
    };
    let is_vouched_for = role == Role::Gateway && findings.clone().any(agrees);
    findings.find_map(|found| found.clock_error_ms).filter(|_| !is_vouched_for)
}

/// Whether the partition may go on without this process learning of it.
pub fn is_out_of_touch(shared: &Shared, partition: PartitionId) -> bool {
    use TroubleKind::*;
    let network = shared.network();
    let is_here =
        |trouble: &Trouble| trouble.partition.as_deref().is_none_or(|name| name == network.partition_name(partition));
    troubles(shared).iter().any(|trouble| matches!(trouble.kind, CutOff | Stalled | DroppedFork) && is_here(trouble))
}

pub fn shut_out(shared: &Shared, partition: PartitionId) -> OpError {
    OpError::new(ErrorCode::PartitionUnavailable, not_admitted(shared, partition))
}

fn not_admitted(shared: &Shared, partition: PartitionId) -> String {
    let holder = shared.authority.account.as_ref().map_or("its operator".into(), |name| format!("the account {name}"));
    format!("{} does not admit this gateway's key for {holder}", shared.network().partition_name(partition))
}

/// Logs each trouble when it begins and when it ends, and each ledger's loss of its quorum.
pub async fn log_changes(shared: Arc<Shared>) {
    let (mut known, mut quorate) = (Vec::<Trouble>::new(), BTreeMap::new());
    let is_in =
        |list: &[Trouble], one: &Trouble| list.iter().any(|t| (t.kind, &t.partition) == (one.kind, &one.partition));
    loop {
        tokio::time::sleep(LOG_INTERVAL).await;
        let mut found = troubles(&shared);
        // These have lines of their own.
        found.retain(|trouble| !matches!(trouble.kind, TroubleKind::Stopping | TroubleKind::Damaged));
        found.iter().filter(|new| !is_in(&known, new)).for_each(|new| tracing::warn!("{}", new.text));
        known.iter().filter(|old| !is_in(&found, old)).for_each(|old| tracing::info!("no longer so: {}", old.text));
        known = found;
        if is_in(&known, &cut_off()) {
            continue;
        }
        for (id, Attendance { spare_weight, missing }) in shared.health.attendance() {
            let ledger = shared.network().ledger(id).name.clone();
            match (quorate.insert(id, spare_weight >= 0), spare_weight >= 0) {
                (None | Some(true), false) => tracing::warn!(ledger, missing, "a ledger has no quorum"),
                (Some(false), true) => tracing::info!(ledger, missing, "a ledger has its quorum again"),
                _ => {}
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_ledgers_clocks_dont_make_a_gateways_wrong_while_another_ledger_agrees_with_it() {
        let of_ledger = |clock_error_ms, spare_weight| {
            let attendance = Some((0, Attendance { spare_weight, missing: 0 }));
            Findings { clock_error_ms, attendance, ..Findings::default() }
        };
        let (differs, agrees, dark) = (of_ledger(Some(9_000), 0), of_ledger(None, 0), of_ledger(None, -1));
        assert_eq!(clock_error_ms([differs, agrees].iter(), Role::Gateway), None);
        assert_eq!(clock_error_ms([differs, agrees].iter(), Role::Validator), Some(9_000));
        assert_eq!(clock_error_ms([dark, Findings::default(), differs].iter(), Role::Gateway), Some(9_000));
    }
}
