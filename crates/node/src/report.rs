//! Tells operators what a partition is doing, in the log and in metrics.

use std::time::Duration;

use chimera_consensus::{LedgerStatus, Note, Output, PartitionStatus, Repairs, VoteRefusal};
use chimera_types::PartitionId;
use tracing::{error, info, warn};

use crate::Replica;
use crate::metrics::Meters;

const PERIOD: Duration = Duration::from_millis(200);

/// A restart or an outage would have each of a thousand opened partitions say this, so there it is only for debugging.
macro_rules! routine {
    ($partition:expr, $level:ident, $($line:tt)*) => {
        if $partition.is_opened() { tracing::debug!($($line)*) } else { tracing::$level!($($line)*) }
    };
}
pub(crate) use routine;

pub(crate) struct Report {
    id: PartitionId,
    meters: Meters,
    /// What it has added to the gauges that it may share with other partitions.
    levels: [i64; 3],
    last: Option<PartitionStatus>,
    next_at: Duration,
    /// Something has happened since the last report.
    is_stale: bool,
    /// The reasons for refusing a vote that have been logged since the last report.
    refusals: Vec<VoteRefusal>,
}

impl Drop for Report {
    fn drop(&mut self) {
        self.set_levels([0; 3]);
    }
}

impl Report {
    pub fn new(id: PartitionId, meters: Meters) -> Report {
        Report { id, meters, levels: [0; 3], last: None, next_at: Duration::ZERO, is_stale: true, refusals: Vec::new() }
    }

    pub fn deadline(&self) -> Option<Duration> {
        self.is_stale.then_some(self.next_at)
    }

    pub fn observe(&mut self, replica: &Replica, output: &Output) {
        self.is_stale |=
            matches!(output, Output::Decided { .. } | Output::Changed | Output::Restored | Output::Noted(_));
        let name = |ledger| replica.sets().network().ledger(ledger).name.as_str();
        match output {
            Output::Noted(Note::Damaged { gaps, pieces } | Note::DamagedAfterLeaving { gaps, pieces }) => {
                self.meters.log_gaps_found.inc_by(*gaps as u64);
                self.meters.bad_pieces_found.inc_by(*pieces as u64);
            }
            Output::Noted(Note::Diverged(_)) => _ = self.meters.divergences.inc(),
            _ => {}
        }
        match output {
            Output::Executed { block, .. } => {
                self.meters.blocks_executed.inc();
                self.meters.ordered_bytes.inc_by(block.size() as u64);
            }
            Output::Changed => self.next_at = Duration::ZERO,
            Output::Restored => info!("caught up from a snapshot"),
            Output::Evidence(evidence) => {
                self.meters.double_signings.inc();
                warn!(offender = %evidence.offender, "a validator signed two blocks of one height");
            }
            Output::Noted(Note::TimedOut(reason)) => routine!(self.id, info, %reason, "asked for another ballot"),
            Output::Noted(Note::RefusedVote(height, refusal)) => {
                // One cause, such as a wrong clock, refuses many blocks a second.
                if self.refusals.contains(refusal) {
                    tracing::debug!(height, reason = refusal.explanation(), "refused a vote");
                } else {
                    self.refusals.push(*refusal);
                    info!(height, reason = refusal.explanation(), "refused a vote");
                }
            }
            Output::Noted(Note::Rejoined(ledger)) => routine!(self.id, info, ledger = name(*ledger), "votes again"),
            Output::Noted(Note::FeedsArchive(archive)) => info!(%archive, "an operator has permitted an archive"),
            Output::Noted(Note::RolledBack) => warn!("the disk is older than a vote of this key; abstaining"),
            Output::Noted(Note::InvalidBlock(problem)) => warn!(problem, "refused a block"),
            Output::Noted(Note::UnknownRules(rules)) => {
                error!(rules, "the partition's ledgers have agreed on newer rules than this program knows; upgrade it");
            }
            Output::Noted(Note::Damaged { gaps, pieces }) => {
                warn!(log_gaps = gaps, pieces, "found damage on the disk; repairing it. Check the disk");
            }
            Output::Noted(Note::DamagedAfterLeaving { gaps, pieces }) => warn!(
                log_gaps = gaps,
                pieces,
                "found damage in a partition that this validator has left; it is repaired only if it joins again. \
                 Check the disk"
            ),
            Output::Noted(Note::Repaired) => {
                self.meters.disk_repairs.inc();
                info!("repaired the damage on the disk");
            }
            Output::Noted(Note::Diverged(height)) => error!(
                height,
                "the state differs from the certified one; not voting or answering until it is replaced. Check the memory"
            ),
            Output::Noted(Note::DivergedWithoutSnapshot(_)) => warn!("no certified snapshot can replace the state"),
            Output::Noted(Note::BadExtract(validator, problem)) => {
                warn!(%validator, problem, "turning to another validator, since this one's extract is bad")
            }
            Output::Noted(Note::BadSnapshot(problem)) => warn!(problem, "cannot restore a snapshot"),
            Output::Noted(Note::LedgerForked(ledger)) => {
                error!(ledger = name(*ledger), "a ledger decided two conflicting blocks: it is beyond its fault bound");
            }
            Output::Noted(Note::RivalSets(ledger)) => {
                error!(
                    ledger = name(*ledger),
                    "a ledger signed two validator sets under one number: no bundles here while its partners' validators differ on them"
                );
            }
            Output::Noted(Note::Restricted(ledger)) => {
                warn!(ledger = name(*ledger), "a ledger has long been solo: it orders only moves home until it merges");
            }
            Output::Noted(Note::Overdrawn) => error!("a ledger has made this replica hold too much: no more bundles"),
            Output::Noted(note) => tracing::debug!(?note),
            _ => {}
        }
    }

    pub fn turn(&mut self, replica: &Replica, now: Duration) {
        // That costs less than another visit.
        if now < self.next_at && !(self.is_stale && replica.is_dormant()) {
            return;
        }
        self.is_stale = false;
        if now >= self.next_at {
            self.next_at = now + PERIOD;
            self.refusals.clear();
        }
        let status = replica.status();
        let Repairs { gaps, pieces, diverged, .. } = status.repairs;
        self.set_levels([status.committed as i64, (gaps + pieces) as i64, diverged.into()]);
        let meters = &self.meters;
        meters.joint.set(status.joint.into());
        // A validator finds out whether it is up to date with another's ledger only when a client reads from it.
        let validates = status.ledgers.iter().any(|side| side.standing.is_some());
        meters.ready.set(status.ledgers.iter().all(|side| side.ready || (validates && side.standing.is_none())).into());

        let last = self.last.take();
        match (last.as_ref().map(|last| last.joint), status.joint) {
            (Some(false), true) => routine!(self.id, info, "the partition is joint again"),
            (None | Some(true), false) => {
                routine!(self.id, warn, "the partition's ledgers are not in one joint ballot")
            }
            _ => {}
        }
        for (index, side) in status.ledgers.iter().enumerate() {
            let name = &replica.sets().network().ledger(side.set.ledger).name;
            self.compare(name, last.as_ref().and_then(|last| last.ledgers.get(index)), side);
        }
        self.last = Some(status);
    }

    fn set_levels(&mut self, new: [i64; 3]) {
        let gauges = [&self.meters.committed_height, &self.meters.disk_damage_unrepaired, &self.meters.diverged];
        for ((gauge, new), old) in gauges.into_iter().zip(new).zip(std::mem::replace(&mut self.levels, new)) {
            gauge.inc_by(new - old);
        }
    }

    fn compare(&self, ledger: &str, old: Option<&LedgerStatus>, new: &LedgerStatus) {
        if old.is_some_and(|old| old.set != new.set) {
            routine!(self.id, info, ledger, epoch = new.set.epoch, "a new validator set took over");
        }
        let ballot = |side: &LedgerStatus| (side.term, side.round, side.leader.identity);
        if old.is_none_or(|old| ballot(old) != ballot(new)) {
            self.meters.leader_changes.inc_by(old.is_some().into());
            routine!(self.id, info, ledger, leader = new.leader.name, term = new.term, round = new.round, "leader");
        }
        if old.is_none_or(|old| (old.standing, old.ready) != (new.standing, new.ready)) {
            routine!(self.id, info, ledger, standing = ?new.standing, ready = new.ready, height = new.decided, "standing");
        }
    }
}
