//! One request, and the way from it to each partition's part.

use std::sync::Arc;
use std::time::Duration;

use chimera_admission::Client;
use chimera_ops::{Consistency, ErrorCode, OpError, Outcome, Places, Request, Status, Token};
use chimera_types::{LedgerId, Network, PartitionId};
use tokio::time::Instant;

use crate::budget::Holder;
use crate::errors;
use crate::queries::{Query, Read, Subject};
use crate::reply::{Answer, Class, Label, Mailbox, Outbox, Reply};
use crate::router::{Job, Router};
use crate::shared::Shared;
use crate::workflows::Workflow;

/// A partition that the answer can do without gets this long, so a dark ledger delays the others' answers no more.
pub const PART_WAIT_MAX: Duration = Duration::from_secs(3);

pub struct Span {
    pub request: Request,
    /// Those that the request's `after` names.
    places: Places,
    pub network: Arc<Network>,
    pub router: Arc<Router>,
    pub deadline: Instant,
    client: Client,
    holder: Arc<Holder>,
}

/// An answer with the status `error`.
#[derive(Clone)]
pub struct Failure(pub Box<Outcome>);

pub type Answered<T = Outcome> = Result<T, Failure>;

impl From<OpError> for Failure {
    fn from(error: OpError) -> Failure {
        Failure(Outcome::error(None, error).into())
    }
}

impl Failure {
    pub fn is(&self, code: ErrorCode) -> bool {
        self.0.error.as_ref().is_some_and(|error| error.code == code)
    }
}

/// Lets the partition drop a part that nobody awaits any more.
struct Awaited(Arc<Mailbox>);

impl Drop for Awaited {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl Span {
    pub fn new(request: Request, router: Arc<Router>, client: Client, holder: Arc<Holder>) -> Result<Span, OpError> {
        let (network, deadline) =
            (router.shared().network(), Instant::now() + Duration::from_millis(request.wait_ms()));
        Ok(Span { places: request.places(&network)?, request, network, router, deadline, client, holder })
    }

    pub fn shared(&self) -> &Shared {
        self.router.shared()
    }

    pub fn consistency(&self) -> Consistency {
        self.request.consistency.unwrap_or_default()
    }

    /// The partitions of which the answer must include some block.
    pub fn cited(&self) -> impl Iterator<Item = PartitionId> {
        self.places
            .iter()
            .filter(|place| place.height > 0)
            .map(|place| place.partition)
            .filter(|&id| self.network.knows(id))
    }

    pub fn cites(&self, partition: PartitionId) -> bool {
        self.places.iter().any(|place| place.partition == partition && place.height > 0)
    }

    pub fn name(&self, partition: PartitionId) -> String {
        self.network.partition_name(partition).into()
    }

    /// Reads a partition's side, or for `None` its bookings. A failure names the partition.
    pub async fn read(
        &self,
        place: (PartitionId, Option<LedgerId>),
        (subject, items): (Subject, u32),
        (consistency, wait_max): (Consistency, Duration),
    ) -> Answered {
        let mut read = Read::of(subject, &self.network, place, (&self.request.after, &self.places));
        (read.consistency, read.assurance, read.is_part) =
            (consistency, self.request.assurance.unwrap_or_default(), true);
        let outcome = self.send(read, items, wait_max).await.unwrap_or_else(|error| Outcome::error(None, error));
        match outcome.error {
            None => Ok(outcome),
            Some(_) => Err(Failure(Outcome { partition: Some(self.name(place.0)), ..outcome }.into())),
        }
    }

    async fn send(&self, mut read: Read, items: u32, wait_max: Duration) -> Result<Outcome, OpError> {
        let (first_stop, permit) = self.router.admit_read(&mut read, &self.network, self.client, (items, 0))?;
        let (awaited, now) = (Awaited(Mailbox::new(&self.holder)), Instant::now());
        let label = Label { line: 0, class: Class::Read, received: now.into_std() };
        let (reply, wait_ms) =
            (Reply { mailbox: awaited.0.clone(), label }, wait_max.min(self.deadline - now).as_millis() as u64);
        let mut outbox = Outbox::default();
        let job = Job::Query(Query { task: Workflow::Read(read), wait_ms, reply, permit });
        self.router.send(first_stop, &mut vec![job], &mut outbox);
        outbox.flush();
        awaited.0.arrival().await;
        match awaited.0.take().pop().map(|letter| letter.answer) {
            Some(Answer::Ready(outcome)) => Ok(*outcome),
            // The partition was cut short.
            _ => Err(errors::behind()),
        }
    }

    /// An answer that says nothing yet but where it is from, and which partitions it lacks.
    pub fn outcome<'a>(
        &self,
        tokens: impl IntoIterator<Item = &'a Token>,
        passed_over: impl IntoIterator<Item = PartitionId>,
    ) -> Outcome {
        let places = tokens.into_iter().flat_map(|token| token.claimed_places(&self.network));
        let places = Vec::from_iter(places);
        let token = (!places.is_empty()).then(|| Token::new(&self.network, places));
        let passed_over = passed_over.into_iter().map(|partition| self.name(partition)).collect();
        Outcome { status: Status::Ok, token, passed_over, ..Outcome::default() }
    }
}
