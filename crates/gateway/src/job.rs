//! What the HTTP side, or another desk, hands to a partition's desk.

use std::time::Instant;

use chimera_ops::wire::{Command, Key};
use chimera_ops::{Assurance, ErrorCode, OpError, Outcome, PoolNames, Salt};
use chimera_types::{Height, LedgerId, Network, PartitionId};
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
    /// The height of the block that first put it off. Anybody who has that batch can send it again.
    pub put_off_at: Option<Height>,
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
    /// One that was put off is `pending` instead, since it may yet take effect.
    pub fn fail(self, error: OpError) -> Option<(Reply, Answer)> {
        let key = self.command.key.to_string();
        let answer = match self.put_off_at {
            Some(_) => Outcome { key: Some(key), ..Outcome::default() }.into(),
            None => Answer::error(Some(&key), error),
        };
        Some((self.reply?, answer))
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

pub fn account_full() -> OpError {
    let message = "the account is suspended or has used up its room, so the ledgers keep no more of its keys";
    OpError::new(ErrorCode::AccountFull, message)
}

pub fn lacks_overlap() -> OpError {
    OpError::new(ErrorCode::PartitionUnavailable, "a ledger of this partition requires more overlap than it has")
}
