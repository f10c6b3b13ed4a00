//! What a query sees of a partition, from the partition's own thread or, while that sleeps, from any other.

use chimera_node::Replica;
use chimera_ops::{ErrorCode, OpError};
use chimera_types::{LedgerId, PartitionId};

use crate::job::Task;
use crate::office::Office;
use crate::reply::{Answer, Reply};

#[derive(Clone, Copy)]
pub struct Vantage<'a> {
    pub office: &'a Office,
    pub partition: PartitionId,
    pub replica: &'a Replica,
}

pub enum Step {
    Answer(Answer),
    /// Goes on at another partition's desk.
    Forward(PartitionId, Task),
    /// Tries again when the partition has advanced.
    Wait(Task),
}

impl<'a> Vantage<'a> {
    pub fn ledgers(self) -> &'a [LedgerId] {
        self.office.network.ledgers_of(self.partition)
    }

    /// The ledger's other partitions.
    pub fn peers(self, ledger: LedgerId) -> impl Iterator<Item = PartitionId> {
        let network = &self.office.network;
        network.partitions().filter(move |&peer| peer != self.partition && network.ledgers_of(peer).contains(&ledger))
    }

    /// Whether the replica has caught up with one ledger since it started, or for `None` with all.
    pub fn is_ready(self, side: Option<LedgerId>) -> bool {
        side.as_ref()
            .map_or(self.ledgers(), std::slice::from_ref)
            .iter()
            .all(|&ledger| self.replica.has_started(ledger))
    }

    pub fn is_lagging(self) -> bool {
        self.office.door(self.partition).lagging.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Takes a task as far as it goes here. A `patient` one still has time to wait.
    pub fn advance(self, task: Task, reply: &Reply, patient: bool) -> Step {
        match task {
            Task::Read(_) if reply.mailbox.is_congested() => {
                let message = "take the answers that are waiting on this stream first";
                Step::Answer(Answer::error(None, OpError::new(ErrorCode::Overloaded, message)))
            }
            Task::Read(read) => read.step(patient, self),
            Task::Survey(survey) => survey.step(self),
            Task::Arrival(arrival) => arrival.step(self),
        }
    }
}
