//! What is wrong with this process, if anything. `/readyz`, the status, the metrics and the log all take it from here.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::{Duration, SystemTime};

use chimera_consensus::Repairs;
use chimera_node::roll::Attendance;
use chimera_ops::{ErrorCode, OpError};
use chimera_types::{LedgerId, PartitionId};

use crate::shared::{Findings, Shared, Vitals};
use crate::status::{Role, Trouble, TroubleKind, few};

const TURN_GAP_MAX: Duration = Duration::from_secs(5);
const STANDSTILL_MAX: Duration = Duration::from_secs(10);
/// Or the last quarter of a certificate's life, if that is shorter. Tools renew one when a third is left.
const EXPIRY_NOTICE_S: i64 = 14 * 86_400;

pub fn cut_off() -> Trouble {
    let text = "this node is cut off: no other validator answers it, so it can't tell how the ledgers are";
    Trouble { kind: TroubleKind::CutOff, partition: None, text: text.into() }
}

pub fn troubles(shared: &Shared) -> Vec<Trouble> {
    let (mut troubles, hung, setbacks) = (of_process(shared), hung(shared), setbacks(shared));
    let has_wrong_clock = troubles.iter().any(|trouble| trouble.kind == TroubleKind::WrongClock);
    for &partition in &hung {
        let name = shared.network().partition_name(partition).into_owned();
        let text = match setbacks.get(&partition) {
            Some(cause) => format!("this node cannot open {name}, and keeps trying: {cause}"),
            None => format!("{name} has stood still on this node for seconds"),
        };
        troubles.push(Trouble { kind: TroubleKind::Stalled, partition: Some(name), text });
    }
    for (partition, mut vitals) in shared.health.vitals() {
        vitals.time_ahead_ms.take_if(|_| has_wrong_clock);
        vitals.stuck_since.take_if(|_| hung.contains(&partition));
        troubles.extend(of_partition(shared, partition, &vitals));
    }
    troubles
}

/// The partitions that can't be opened, or whose worker owes them a turn. A dormant one is owed none until something calls it.
pub fn hung(shared: &Shared) -> BTreeSet<PartitionId> {
    let silent = shared.health.vitals().into_iter().filter(|(_, vitals)| vitals.overdue_by() > TURN_GAP_MAX);
    let called = shared.node().into_iter().flat_map(|node| node.unanswered_for(TURN_GAP_MAX));
    silent.map(|(partition, _)| partition).chain(called).chain(setbacks(shared).into_keys()).collect()
}

fn setbacks(shared: &Shared) -> BTreeMap<PartitionId, String> {
    shared.node().map(|node| node.setbacks()).unwrap_or_default()
}

fn of_process(shared: &Shared) -> Vec<Trouble> {
    use TroubleKind::*;
    let (health, network, mut troubles) = (&shared.health, shared.network(), Vec::new());
    let partitions = health.listed_vitals();
    let findings = || partitions.values().map(|vitals| &vitals.findings);
    let is_silent = health.hears_nobody();
    let is_running = partitions.values().all(|vitals| vitals.overdue_by() <= TURN_GAP_MAX);
    let is_cut_off = is_silent && is_running && findings().any(|found| found.needs_others);
    troubles.extend(is_cut_off.then(cut_off));
    let mut add = |kind, text| troubles.push(Trouble { kind, partition: None, text });
    if shared.drain.admit().is_err() {
        add(Stopping, "stopping".into());
    }
    let is_out_of_reach =
        |&ledger: &_| partitions.get(&network.base_chain(ledger)).is_some_and(|base| base.findings.is_out_of_reach);
    let is_blocked = |&partition: &_| network.ledgers_of(partition).iter().any(is_out_of_reach);
    if shared.role() == Role::Gateway && !is_cut_off && !partitions.is_empty() && partitions.keys().all(is_blocked) {
        let cause = "it is cut off together with some validators, or the others are down";
        add(Stalled, format!("this gateway reaches too few validators to book in any partition: {cause}"));
    }
    if !partitions.is_empty() && partitions.values().all(|vitals| vitals.overdue_by() > TURN_GAP_MAX) {
        add(Stalled, "all of this node's base chains have stood still for seconds".into());
    }
    if health.disk_is_stuck() {
        add(StuckDisk, "this node's disk is stuck: a write has not finished for seconds".into());
    }
    if health.has_twin() {
        add(SharedKey, "another process is running with this node's key; stop one of them".into());
    }
    if let Some(error_ms) = clock_error_ms(findings(), shared.role()) {
        let (seconds, way) =
            (error_ms.unsigned_abs().div_ceil(1_000), if error_ms > 0 { "ahead of" } else { "behind" });
        add(WrongClock, format!("this node's clock is wrong: it is about {seconds} s {way} the validators'"));
    }
    let now_s = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
    troubles.extend(health.certificate_valid_s.lock().clone().and_then(|valid_s| of_certificate(valid_s, now_s())));
    troubles
}

fn of_certificate(valid_s: Range<i64>, now_s: i64) -> Option<Trouble> {
    let (kind, news) = match valid_s.end - now_s {
        ..0 => (TroubleKind::CertificateExpired, "has expired, so clients reject it".into()),
        left_s if left_s < EXPIRY_NOTICE_S.min((valid_s.end - valid_s.start) / 4) => {
            (TroubleKind::CertificateExpiring, format!("expires within {} h", left_s / 3_600 + 1))
        }
        _ => return None,
    };
    Some(Trouble { kind, partition: None, text: format!("the API's certificate {news}; renew its files") })
}

fn of_partition(shared: &Shared, partition: PartitionId, vitals: &Vitals) -> Vec<Trouble> {
    use TroubleKind::*;
    let (network, mut troubles) = (shared.network(), Vec::new());
    let name = network.partition_name(partition);
    let mut add = |kind, text| troubles.push(Trouble { kind, partition: Some(name.to_string()), text });
    if vitals.stuck_since.is_some_and(|since| since.elapsed() > STANDSTILL_MAX) {
        add(Stalled, format!("this node lacks decided blocks of {name}, and has got no further for seconds"));
    }
    if let Some(ahead_ms) = vitals.time_ahead_ms {
        add(TimeAhead, format!("the time of {name} is {} s ahead of this node's clock", ahead_ms / 1_000));
    }
    if (vitals.findings.is_unknown || vitals.account_is_refused) && !is_admitted_by_members(shared, partition) {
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
    troubles
}

/// An opened partition admits whom its members do. It may just have yet to be told of this gateway's party, or to be shown its key.
fn is_admitted_by_members(shared: &Shared, partition: PartitionId) -> bool {
    let (network, signers) = (shared.network(), &shared.authority.signers);
    let counts = |&&ledger: &&LedgerId| signers.get(&None).or(signers.get(&Some(ledger))).is_some();
    let admits = |base| shared.health.vitals_of(base).is_some() && !shared.health.is_turned_away_from(base);
    partition.members().is_some_and(|members| members.iter().filter(counts).all(|&own| admits(network.base_chain(own))))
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
    let own =
        shared.health.vitals_of(partition).into_iter().flat_map(|vitals| of_partition(shared, partition, &vitals));
    own.chain(of_process(shared)).any(|trouble| matches!(trouble.kind, CutOff | Stalled | DroppedFork))
}

pub fn shut_out(shared: &Shared, partition: PartitionId) -> OpError {
    OpError::new(ErrorCode::PartitionUnavailable, not_admitted(shared, partition))
}

fn not_admitted(shared: &Shared, partition: PartitionId) -> String {
    let holder = shared.authority.account.as_ref().map_or("its operator".into(), |name| format!("the account {name}"));
    format!("{} does not admit this gateway's key for {holder}", shared.network().partition_name(partition))
}

/// The troubles in words, with only a few of each kind.
pub fn in_words<'a>(troubles: impl Iterator<Item = &'a Trouble> + Clone) -> Vec<String> {
    let of_kind = |kind| troubles.clone().filter(move |one| one.kind == kind).map(|one| one.text.clone());
    TroubleKind::ALL.into_iter().flat_map(|kind| few(of_kind(kind), "partitions")).collect()
}

/// Logs each trouble when it begins and when it ends, and each ledger's loss of its quorum.
#[derive(Default)]
pub struct Logger {
    known: BTreeMap<(TroubleKind, Option<String>), Trouble>,
    quorate: BTreeMap<LedgerId, bool>,
}

impl Logger {
    pub fn log_changes(&mut self, shared: &Shared) {
        // These have lines of their own.
        let is_logged = |trouble: &Trouble| !matches!(trouble.kind, TroubleKind::Stopping | TroubleKind::Damaged);
        let found = troubles(shared).into_iter().filter(is_logged).map(|one| ((one.kind, one.partition.clone()), one));
        let before = std::mem::replace(&mut self.known, found.collect());
        let only_in = |one: &BTreeMap<_, Trouble>, other: &BTreeMap<_, _>| {
            in_words(one.iter().filter(|(key, _)| !other.contains_key(*key)).map(|(_, trouble)| trouble))
        };
        only_in(&self.known, &before).iter().for_each(|text| tracing::warn!("{text}"));
        only_in(&before, &self.known).iter().for_each(|text| tracing::info!("no longer so: {text}"));
        if self.known.contains_key(&(TroubleKind::CutOff, None)) {
            return;
        }
        for (id, Attendance { spare_weight, missing }) in shared.health.attendance() {
            let ledger = shared.network().ledger(id).name.clone();
            match (self.quorate.insert(id, spare_weight >= 0), spare_weight >= 0) {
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
    fn a_certificate_is_a_trouble_once_it_should_have_been_renewed() {
        use TroubleKind::*;
        let at = |life_h: i64, age_h: i64| of_certificate(0..life_h * 3_600, age_h * 3_600).map(|trouble| trouble.kind);
        let story = [None, Some(CertificateExpiring), Some(CertificateExpired)];
        assert_eq!([75, 77, 91].map(|days| at(90 * 24, days * 24)), story);
        assert_eq!([17, 19, 25].map(|hours| at(24, hours)), story);
    }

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
