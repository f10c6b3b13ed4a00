//! What the HTTP side, or another partition, hands to a partition's service.

use std::collections::BTreeMap;
use std::sync::Arc;

use chimera_consensus::PartitionStatus;
use chimera_inventory::Counts;
use chimera_node::particulars::Particulars;
use chimera_ops::OpError;
use chimera_ops::wire::Key;
use chimera_types::{Charter, Identity, LedgerId, Network, PartitionId, Sets, ValidatorSet};
use tokio::sync::oneshot;

use crate::batcher::Write;
use crate::pulls::PullTask;
use crate::queries::{Query, Task};
use crate::reply::{Answer, Reply};
use crate::status::Absence;
use crate::workflows::Workflow;

#[expect(clippy::large_enum_variant, reason = "the common read travels without an allocation")]
pub enum Job {
    Write(Box<Write>),
    Query(Query<Workflow>),
    PullTask(Box<PullTask>),
    /// A client has hung up, and its reads may be waiting here.
    Hangup,
    /// A roll call asks every validator, to see who is reachable.
    Report {
        sender: oneshot::Sender<Report>,
        roll_call: bool,
    },
    /// Asks a chain where it stands.
    Recall {
        ledger: LedgerId,
        key: Key,
        sender: oneshot::Sender<Recalled>,
    },
    /// Asks a base chain for a member of a partition that it doesn't allow.
    Consent {
        ledger: LedgerId,
        to: PartitionId,
        sender: oneshot::Sender<Option<LedgerId>>,
    },
}

pub struct Recalled {
    pub set: Arc<ValidatorSet>,
    /// The operator has used the key.
    pub is_repeat: bool,
    /// Of all partners that the ledger has ever allowed, each with whether it still does or has a side with it.
    pub charters: Vec<(Arc<Charter>, bool)>,
    pub sides: Vec<PartitionId>,
}

/// Why each validator of each ledger can't vote, if it can't.
pub type Roll = BTreeMap<(LedgerId, Identity), Option<Absence>>;

/// What each validator of each ledger has said of its records, if anything.
pub type Statements = BTreeMap<(LedgerId, Identity), Particulars>;

/// What one partition contributes to the status.
pub struct Report {
    pub status: PartitionStatus,
    pub sets: Sets,
    pub rules: chimera_types::Rules,
    pub ready: bool,
    /// In an opened partition, which stays joint meanwhile: a member that has opened it is dark.
    pub has_dark_member: bool,
    pub oldest_pending_ms: Option<u64>,
    pub channels: BTreeMap<(LedgerId, PartitionId), Counts>,
    /// Those to partitions that a ledger has approved, and this process has not installed.
    pub planned_channels: BTreeMap<(LedgerId, PartitionId), Counts>,
    /// The last partition that each ledger has opened, whether or not this process knows it.
    pub last_partitions: BTreeMap<LedgerId, PartitionId>,
    /// How many sides a base chain has opened. It is `None` while this replica's state may be of any age.
    pub side_count: Option<u32>,
    /// Those of them that this process may follow, or that the operator has stocked for any account to book.
    pub sides: Vec<PartitionId>,
    /// The ledgers that a base chain doesn't allow, as far as this process is told.
    pub disallowed: Vec<LedgerId>,
    /// Empty without a roll call.
    pub reachable: Roll,
    pub particulars: Statements,
}

impl Report {
    /// The set of each of the partition's ledgers, as far as their openings are known.
    pub fn serving(&self) -> impl Iterator<Item = &Arc<ValidatorSet>> {
        self.sets.ledgers().iter().map(|&ledger| self.sets.latest(ledger)).filter(|set| !set.id.is_unknown())
    }
}

impl Job {
    /// Whether it could be done at once. The others wait for the next batch or read barrier anyway.
    pub fn is_urgent(&self) -> bool {
        match self {
            Job::Write(write) => write.operator.is_some(),
            Job::Query(Query { task: Workflow::Read(read), .. }) => !read.needs_barrier(),
            _ => true,
        }
    }

    /// The answer for a job that `partition` did not take.
    pub fn turn_away(self, network: &Network, error: OpError) -> Option<(Reply, Answer)> {
        match self {
            Job::Write(write) => write.fail(error),
            Job::PullTask(task) => task.write.fail(error),
            Job::Query(query) => Some((query.reply, query.task.give_up(network, error))),
            Job::Hangup | Job::Report { .. } | Job::Recall { .. } | Job::Consent { .. } => None,
        }
    }
}
