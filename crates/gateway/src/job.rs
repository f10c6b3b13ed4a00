//! What the HTTP side, or another desk, hands to a partition's desk.

use chimera_ops::wire::Command;
use chimera_ops::{Assurance, ErrorCode, OpError, Operation, Outcome, Salt};
use chimera_types::{LedgerId, Network, PartitionId};
use tokio::sync::oneshot;

use crate::admission::Permit;
use crate::desk::{Arrival, Read, Report, Survey};
use crate::reply::{Answer, Reply};

pub enum Job {
    Write(Box<Write>),
    Query(Box<Query>),
    /// A roll call asks every validator, to see who is reachable.
    Report {
        sender: oneshot::Sender<Report>,
        roll_call: bool,
    },
}

pub struct Write {
    pub op: Operation,
    pub command: Command,
    pub salt: Option<Salt>,
    /// Whose own business this is. `None` is the account's.
    pub operator: Option<LedgerId>,
    pub assurance: Assurance,
    pub wait_ms: u64,
    /// Gone once the client has an answer. The write itself stays in flight until its fate is known.
    pub reply: Option<Reply>,
    pub permit: Permit,
}

/// Anything that only waits for a partition's state.
pub struct Query {
    pub task: Task,
    /// The time that is left.
    pub wait_ms: u64,
    pub reply: Reply,
    pub _permit: Permit,
}

pub enum Task {
    Read(Read),
    Survey(Box<Survey>),
    Arrival(Arrival),
}

impl Job {
    /// The answer for a job that `partition` did not take.
    pub fn turn_away(self, network: &Network, error: OpError) -> Option<(Reply, Answer)> {
        match self {
            Job::Write(write) => Some((write.reply?, Answer::error(write.op.key(), error))),
            Job::Query(query) => Some((query.reply, query.task.give_up(network, error))),
            Job::Report { .. } => None,
        }
    }
}

impl Task {
    /// The best answer there is without going further.
    pub fn give_up(self, network: &Network, error: OpError) -> Answer {
        match self {
            Task::Read(_) => Answer::error(None, error),
            Task::Survey(survey) => survey.give_up().into(),
            Task::Arrival(arrival) => pending(network, arrival.source, &arrival.certified.op),
        }
    }
}

pub fn pending(network: &Network, partition: PartitionId, op: &Operation) -> Answer {
    Outcome::pending(op.key().unwrap_or_default(), network.partition_name(partition)).into()
}

pub fn overloaded() -> OpError {
    OpError::new(ErrorCode::Overloaded, "too much is in flight in this partition; try again shortly")
}

pub fn behind() -> OpError {
    OpError::new(ErrorCode::Behind, "this node is catching up with the partition")
}

pub fn solo() -> OpError {
    OpError::new(ErrorCode::PartitionUnavailable, "the partition's ledgers are working apart, so it takes no bundles")
}

pub fn lacks_overlap() -> OpError {
    OpError::new(ErrorCode::PartitionUnavailable, "a ledger of this partition requires more overlap than it has")
}
