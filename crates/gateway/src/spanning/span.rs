//! One request, and the way from it to each partition's part.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use chimera_admission::Client;
use chimera_inventory::{Moment, View};
use chimera_ops::{After, Assurance, Consistency, ErrorCode, OpError, Outcome, Place, Places, Request, Status, Token};
use chimera_types::{LedgerId, Network, PartitionId};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::errors;
use crate::queries::{Query, Read, Subject};
use crate::reply::{Answer, Class, Gathering, Label, Mailbox, Outbox, Reply};
use crate::router::{Job, Router};
use crate::shared::Shared;
use crate::view::ReadView;
use crate::workflows::Workflow;

/// A partition that the answer can do without gets this long, so a dark ledger delays the others' answers no more.
pub const PART_WAIT_MAX: Duration = Duration::from_secs(3);

pub struct Span {
    /// Its `after` has only the certificates.
    pub request: Request,
    /// The places of those.
    certified: Places,
    /// The places of its tokens, in order. They may be thousands, so each part is given only its own.
    named: Vec<Place>,
    cited: BTreeSet<PartitionId>,
    /// The partitions that its client knows and this node doesn't, or knows by another charter. A place at height 0 names
    /// one, and demands no block.
    pub lacking: BTreeSet<PartitionId>,
    pub network: Arc<Network>,
    pub router: Arc<Router>,
    pub deadline: Instant,
    client: Client,
    gathering: Arc<Gathering>,
    /// Some part has counted a block that has only overlap assurance.
    rests_on_overlap: AtomicBool,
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
    pub fn new(
        mut request: Request,
        router: Arc<Router>,
        client: Client,
        gathering: Arc<Gathering>,
    ) -> Result<Span, OpError> {
        let (network, deadline) =
            (router.shared().network(), Instant::now() + Duration::from_millis(request.wait_ms()));
        let places = request.places(&network)?;
        let cited = places.iter().filter(|one| one.height > 0).map(|one| one.partition).collect();
        let mut lacking =
            BTreeSet::from_iter(places.iter().map(|one| one.partition).filter(|&one| !network.knows(one)));
        let mut named = Vec::new();
        request.after.retain(|after| {
            let After::Token(token) = after else { return true };
            lacking.extend(token.rival_ledgers(&network).map(|ledger| network.base_chain(ledger)));
            named.extend(token.claimed_places(&network).filter(|place| place.height > 0 || place.cuts.count > 0));
            false
        });
        named.sort_unstable();
        let (certified, rests_on_overlap) = (request.places(&network)?, AtomicBool::new(false));
        Ok(Span {
            request,
            certified,
            named,
            cited,
            lacking,
            network,
            router,
            deadline,
            client,
            gathering,
            rests_on_overlap,
        })
    }

    pub fn shared(&self) -> &Shared {
        self.router.shared()
    }

    pub fn consistency(&self) -> Consistency {
        self.request.consistency.unwrap_or_default()
    }

    /// The partitions of which the answer must include some block.
    pub fn cited(&self) -> impl Iterator<Item = PartitionId> {
        self.all_cited().filter(|&id| self.network.knows(id))
    }

    /// The same, with those that this node doesn't know.
    pub fn all_cited(&self) -> impl Iterator<Item = PartitionId> {
        self.cited.iter().copied()
    }

    pub fn cites(&self, partition: PartitionId) -> bool {
        self.cited.contains(&partition)
    }

    /// A token may name a recovery in a partition of which it demands no block.
    pub fn names_place_in(&self, partition: PartitionId) -> bool {
        !self.named_in(partition).is_empty()
    }

    fn named_in(&self, partition: PartitionId) -> &[Place] {
        let rest = &self.named[self.named.partition_point(|place| place.partition < partition)..];
        &rest[..rest.partition_point(|place| place.partition == partition)]
    }

    pub fn name(&self, partition: PartitionId) -> String {
        self.network.partition_name(partition).into()
    }

    /// All partitions that this node doesn't know have one name.
    pub fn names(&self, partitions: impl IntoIterator<Item = PartitionId>) -> Vec<String> {
        let mut given = BTreeSet::new();
        partitions.into_iter().map(|partition| self.name(partition)).filter(|name| given.insert(name.clone())).collect()
    }

    pub fn failure_in(&self, partition: PartitionId, Failure(mut outcome): Failure) -> Failure {
        outcome.partition = Some(self.name(partition));
        Failure(outcome)
    }

    /// Reads a partition's side, or for `None` its bookings. A failure names the partition.
    pub async fn read(
        &self,
        place: (PartitionId, Option<LedgerId>),
        (subject, items): (Subject, u32),
        (consistency, wait_max): (Consistency, Duration),
    ) -> Answered {
        let mut read = Read::of(subject, &self.network, place, (&self.request.after, &self.certified));
        read.add_tokens(self.named_in(place.0));
        (read.consistency, read.assurance, read.is_part) =
            (consistency, self.request.assurance.unwrap_or_default(), true);
        let outcome = self.send(read, items, wait_max).await.unwrap_or_else(|error| Outcome::error(None, error));
        self.rests_on_overlap.fetch_or(outcome.assurance == Some(Assurance::Overlap), Relaxed);
        match outcome.error {
            None => Ok(outcome),
            Some(_) => Err(self.failure_in(place.0, Failure(outcome.into()))),
        }
    }

    /// `look` also says whether what it has found awaits a verdict. A partition that hasn't opened gives the default.
    pub async fn probe<T: Default + Send + 'static>(
        &self,
        place: (PartitionId, Option<LedgerId>),
        (look, items): (impl Fn(View, Moment, ReadView) -> (bool, T) + Send + 'static, u32),
        how: (Consistency, Duration),
    ) -> Answered<(T, Option<Token>)> {
        let found = Arc::<Mutex<T>>::default();
        let kept = found.clone();
        let subject = Subject::Probe(Box::new(move |state, at, view| {
            let awaits_verdict;
            (awaits_verdict, *kept.lock()) = look(state, at, view);
            awaits_verdict
        }));
        let answer = self.read(place, (subject, items), how).await?;
        Ok((std::mem::take(&mut found.lock()), answer.token))
    }

    async fn send(&self, mut read: Read, items: u32, wait_max: Duration) -> Result<Outcome, OpError> {
        let (first_stop, permit) = self.router.admit_read(&mut read, &self.network, self.client, (items, 0))?;
        let (awaited, now) = (Awaited(self.gathering.mailbox_for_part()), Instant::now());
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
        let (passed_over, assurance) =
            (self.names(passed_over), self.rests_on_overlap.load(Relaxed).then_some(Assurance::Overlap));
        Outcome { status: Status::Ok, token, passed_over, assurance, ..Outcome::default() }
    }
}
