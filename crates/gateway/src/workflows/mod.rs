//! Operations that go on from one partition to others. Each is a value that travels between the partitions' queues.

mod appeal;
mod arrival;
mod gate;
mod search;
mod stale;
mod untold;

use chimera_inventory::ColdStorage;
use chimera_ops::OpError;
use chimera_types::{Network, PartitionId};

use self::appeal::Appeal;
use self::arrival::Arrival;
use self::gate::{Gate, Passage};
use self::search::{Search, Stage};
use crate::batcher::{Unanswered, Write};
use crate::errors;
use crate::queries::{Progress, Query, Read, Step, Task, Untold};
use crate::reply::{Answer, Reply};
use crate::shared::Claim;
use crate::view::ReadView;

#[allow(clippy::large_enum_variant, reason = "most are reads, which should need no allocation")]
pub enum Workflow {
    Read(Read),
    Search(Box<Search>),
    Untold(Box<Untold>),
    Gate(Box<Gate<Workflow>>),
    Arrival(Box<Arrival>),
    Appeal(Box<Appeal>),
}

/// Waits for what an operator's write in `source` has sent to other partitions.
pub fn await_arrival(source: PartitionId, write: Unanswered) -> Query<Workflow> {
    let Unanswered { ledger, key, certified, wait_ms, reply, permit } = write;
    Query { task: Workflow::Arrival(Arrival::new(source, ledger, key, certified)), wait_ms, reply, permit }
}

/// Fails a write of an account whose key this replica doesn't know to be accepted.
pub fn turn_away(write: Write, view: ReadView) -> Option<Query<Workflow>> {
    let (key, reply) = (write.command.key.to_string(), write.reply?);
    let error = Answer::error(Some(&key), errors::key_not_accepted());
    let task = Workflow::Appeal(Appeal::new(Claim::OwnKey, Some(key), error, view));
    Some(Query { task, wait_ms: write.wait_ms, reply, permit: write.permit })
}

impl Workflow {
    /// Whether its next step needs no barrier, and is short enough to keep the partition's thread waiting.
    pub fn is_inline(&self) -> bool {
        match self {
            Workflow::Read(read) => read.is_inline(),
            Workflow::Search(_) | Workflow::Untold(_) => true,
            Workflow::Gate(_) | Workflow::Arrival(_) | Workflow::Appeal(_) => false,
        }
    }
}

impl From<Stage> for Workflow {
    fn from(stage: Stage) -> Workflow {
        match stage {
            Stage::Counting(search) => Workflow::Search(search),
            Stage::Gated(read, search) => Workflow::Gate(Gate::new(read, Workflow::Search(search))),
            Stage::Restarted(read) => Workflow::Read(read),
        }
    }
}

impl Task for Workflow {
    fn as_read(&mut self) -> Option<&mut Read> {
        match self {
            Workflow::Read(read) => Some(read),
            Workflow::Gate(gate) => gate.as_read(),
            _ => None,
        }
    }

    fn step(self, reply: &Reply, patient: bool, view: ReadView) -> Step<Workflow> {
        match self {
            Workflow::Read(_) if reply.mailbox.is_congested() => {
                Step::Answer(Answer::error(None, errors::unread_answers()))
            }
            Workflow::Read(read) => match ColdStorage::attempt(|| read.step(patient, view)) {
                None => Step::Answer(Answer::error(None, errors::unreadable())),
                Some(Progress::Answer(answer)) => Step::Answer(answer),
                Some(Progress::Unadmitted(claim, error)) => {
                    Appeal::new(claim, None, error, view).step().map(Workflow::Appeal)
                }
                Some(Progress::Wait(read)) => Step::Wait(Workflow::Read(read)),
                Some(Progress::Yield(read)) => Step::Forward(view.partition, Workflow::Read(read)),
                Some(Progress::Forward(to, read)) => Step::Forward(to, Workflow::Read(read)),
                Some(Progress::Page(read, ledger, state, page)) => {
                    Search::begin(read, ledger, state, *page, view).map(Into::into)
                }
                Some(Progress::Untold(mut read, untold)) => {
                    let next = match read.take_base_read(untold.ledger, view) {
                        _ if !view.shared.runs(view.network.base_chain(untold.ledger)) => {
                            return Step::Answer(untold::without_base_chain(*untold).into());
                        }
                        Some(read) => Workflow::Gate(Gate::new(read, Workflow::Untold(untold))),
                        None => Workflow::Untold(untold),
                    };
                    next.step(reply, patient, view)
                }
            },
            Workflow::Untold(ref untold) if view.partition != view.network.base_chain(untold.ledger) => {
                Step::Forward(view.network.base_chain(untold.ledger), self)
            }
            Workflow::Gate(gate) => match gate.step(patient, view) {
                Passage::Open(next) => next.step(reply, patient, view),
                Passage::Shut(step) => step.map(Workflow::Gate),
            },
            Workflow::Untold(untold) => Step::Answer(untold::complete(*untold, view).into()),
            Workflow::Search(search) => search.step(patient, view).map(Into::into),
            Workflow::Arrival(arrival) => arrival.step(view).map(Workflow::Arrival),
            Workflow::Appeal(appeal) => appeal.step().map(Workflow::Appeal),
        }
    }

    fn wait_max_ms(&self) -> Option<u64> {
        if let Workflow::Search(search) = self { Some(search.wait_max_ms()) } else { None }
    }

    fn give_up(self, network: &Network, error: OpError) -> Answer {
        match self {
            Workflow::Read(_) | Workflow::Gate(_) | Workflow::Untold(..) => Answer::error(None, error),
            Workflow::Search(search) if search.lacks_pools() => Answer::error(None, error),
            Workflow::Search(search) => search.into_page().into(),
            Workflow::Arrival(arrival) => arrival.give_up(network),
            Workflow::Appeal(appeal) => appeal.give_up(),
        }
    }
}
