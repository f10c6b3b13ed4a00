//! What the HTTP side, or another desk, hands to a partition's desk.

use std::time::Instant;

use chimera_ops::wire::{Command, Key};
use chimera_ops::{Assurance, ErrorCode, OpError, Outcome, PoolNames, Salt};
use chimera_types::{LedgerId, Network, PartitionId};
use tokio::sync::oneshot;

use crate::admission::Permit;
use crate::desk::{Arrival, Read, Report, Survey};
use crate::reply::{Answer, Reply};

pub enum Job {
    Write(Box<Write>),
    Query(Query),
    /// A roll call asks every validator, to see who is reachable.
    Report {
        sender: oneshot::Sender<Report>,
        roll_call: bool,
    },
}

pub struct Write {
    pub command: Command,
    pub names: PoolNames,
    pub salt: Option<Salt>,
    /// Whose own business this is. `None` is the account's.
    pub operator: Option<LedgerId>,
    pub assurance: Assurance,
    pub wait_ms: u64,
    /// When its batch left for the leader.
    pub sealed: Option<Instant>,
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
    pub permit: Permit,
}

pub enum Task {
    Read(Read),
    Survey(Box<Survey>),
    Arrival(Box<Arrival>),
}

impl Write {
    pub fn fail(self, error: OpError) -> Option<(Reply, Answer)> {
        Some((self.reply?, Answer::error(Some(&self.command.key.to_string()), error)))
    }
}

impl Job {
    /// Whether it could be done at once. The others wait for the next batch or read barrier anyway.
    pub fn is_urgent(&self) -> bool {
        match self {
            Job::Write(write) => write.operator.is_some(),
            Job::Query(Query { task: Task::Read(read), .. }) => !read.needs_barrier(),
            _ => true,
        }
    }

    /// The answer for a job that `partition` did not take.
    pub fn turn_away(self, network: &Network, error: OpError) -> Option<(Reply, Answer)> {
        match self {
            Job::Write(write) => write.fail(error),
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
            Task::Arrival(arrival) => pending(network, arrival.source, &arrival.key),
        }
    }
}

pub fn pending(network: &Network, partition: PartitionId, key: &Key) -> Answer {
    Outcome::pending(&key.to_string(), network.partition_name(partition)).into()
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
