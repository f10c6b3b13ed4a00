//! Sends one write of a change to its partition, as a client's would be, and awaits its outcome.

use std::sync::Arc;

use chimera_admission::Client;
use chimera_ops::wire::Command;
use chimera_ops::{ErrorCode, OpError, Outcome, PoolNames, Salt, Status};
use chimera_types::{Network, PartitionId};
use tokio::time::Instant;

use crate::batcher::Write;
use crate::reply::{Answer, Class, Label, Mailbox, Outbox, Reply};
use crate::router::{Job, Router, WriteKind};
use crate::{errors, introduction};

pub struct Step {
    pub command: Command,
    pub kind: WriteKind,
    pub names: PoolNames,
    pub salt: Option<Salt>,
}

impl Step {
    /// One that takes no units.
    pub fn settling(command: Command) -> Step {
        Step { command, kind: WriteKind::Settlement, names: PoolNames::default(), salt: None }
    }
}

/// What an answer to the decision says, if it is for good. A key that another booking has can never be this one's.
pub fn is_booked(decision: &Outcome) -> Option<bool> {
    let is_taken = decision.error.as_ref().is_some_and(|error| error.code == ErrorCode::KeyReused);
    (decision.is_final() || is_taken).then_some(decision.status == Status::Committed)
}

pub struct Steps {
    pub router: Arc<Router>,
    pub network: Arc<Network>,
    pub client: Client,
    deadline: Instant,
}

impl Steps {
    pub fn new(router: Arc<Router>, client: Client, deadline: Instant) -> Steps {
        Steps { network: router.shared().network(), router, client, deadline }
    }

    pub async fn take(&self, partition: PartitionId, step: Step) -> Outcome {
        let following = match self.router.follow_for_write(partition) {
            Ok(false) => introduction::await_following(self.router.shared(), partition, self.deadline.into()).await,
            result => result.map(drop),
        };
        self.ask(|reply| following.and_then(|()| self.send(partition, step, reply))).await
    }

    fn send(&self, partition: PartitionId, step: Step, reply: Reply) -> Result<(), OpError> {
        let (Step { command, kind, names, salt }, router) = (step, &self.router);
        let seat = (kind != WriteKind::Settlement).then(|| router.shared().seats.take(partition)).transpose();
        let seat = seat.map_err(|_| errors::overloaded())?.flatten();
        let gate = router.write_gate((&self.network, partition), None, kind)?;
        let mut permit = gate.admit(self.client, command.body.work(), 0).ok_or_else(errors::overloaded)?;
        permit.seat = seat;
        let wait_ms = self.deadline.saturating_duration_since(Instant::now()).as_millis() as u64;
        let (write, mut outbox) =
            (Write { names, salt, ..Write::new(command, wait_ms, reply, permit) }, Outbox::default());
        router.send(partition, &mut vec![Job::Write(write.into())], &mut outbox);
        outbox.flush();
        Ok(())
    }

    /// Returns the answer to the reply that `send` is given.
    async fn ask(&self, send: impl FnOnce(Reply) -> Result<(), OpError>) -> Outcome {
        let mailbox = Mailbox::new(&Arc::default());
        let label = Label { line: 0, class: Class::Book, received: std::time::Instant::now() };
        if let Err(error) = send(Reply { mailbox: mailbox.clone(), label }) {
            return Outcome::error(None, error);
        }
        mailbox.arrival().await;
        match mailbox.take().pop().map(|letter| letter.answer) {
            Some(Answer::Ready(outcome)) => *outcome,
            Some(Answer::Certified(certified)) => certified.whole_outcome(&self.router.shared().network()),
            // The partition was cut short, so the write may yet take effect.
            _ => Outcome::default(),
        }
    }
}
