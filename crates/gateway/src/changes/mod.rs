//! A [change of suppliers](chimera_ops::TripChange): its intent, its decision and its finish, one after the other.
//!
//! The gateway stores nothing. Each step has a key that follows from the request, so a repeat at any gateway gets the outcomes so
//! far and goes on from there. If no repeat comes, a gateway finds the intent among the account's records, as an [orphan](orphans).

pub mod orphans;
mod steps;

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use chimera_admission::{Gate, Permit};
use chimera_ops::wire::Command;
use chimera_ops::{
    Book, Check, CheckOption, DECISION_MARGIN_MS, ErrorCode, FinishBody, ORPHAN_MS, OpError, Operation, Outcome,
    PoolNames, Reason, Request, Salt, Status, TripChange,
};
use tokio::time::{Instant, sleep_until};

use self::steps::{Step, Steps, is_booked};
use crate::reply::{Outbox, Reply};
use crate::router::{Router, WriteKind};
use crate::{errors, spanning};

/// What a change counts while it is under way, besides its step of the moment. That makes room for 10,000.
pub const WORK: u64 = 50;

struct Change {
    steps: Steps,
    plan: TripChange,
    salt: Option<Salt>,
    /// Those of the decision.
    names: PoolNames,
    kind: WriteKind,
    /// Asks the new partition's ledgers whether they would serve the account there.
    inquiry: Check,
    reads: Arc<Gate>,
}

/// The request is a change of suppliers, which the client may send. Its `permit` has its key.
pub fn begin(
    request: &Request,
    router: &Arc<Router>,
    (reads, mut permit): (&Arc<Gate>, Permit),
    reply: Reply,
) -> Result<(), OpError> {
    let (network, authority, op) = (router.shared().network(), &router.shared().authority, &request.op);
    let Operation::Book(book) = op else { unreachable!("only a booking changes suppliers") };
    let salt = authority.travelers.as_ref().and_then(|travelers| travelers.salt(op));
    let plan = book.change(&network, salt)?;
    authority.vet(&plan.intent, (&network, plan.old), None)?;
    authority.vet(&plan.decision, (&network, plan.venue.partition), None)?;

    // Like any write, it goes on once its client has stopped waiting.
    let (now, wait) = (Instant::now(), Duration::from_millis(request.wait_ms()));
    let steps = Steps::new(router.clone(), permit.client(), now + wait.max(Duration::from_millis(ORPHAN_MS)));
    let name = network.partition_name(plan.venue.partition).to_string();
    let (names, kind) = (PoolNames::of_compiled(op, &plan.decision.body), WriteKind::of(op));
    let (pending, inquiry) = (Outcome::pending(&book.key, &name), inquiry(book, name));
    let change = Change { steps, plan, salt, names, kind, inquiry, reads: reads.clone() };
    tokio::spawn(async move {
        let (mut run, mut outbox) = (std::pin::pin!(change.run()), Outbox::default());
        let answer = tokio::select! {
            answer = &mut run => Some(answer),
            () = sleep_until(now + wait) => None,
        };
        let is_over = answer.is_some();
        let outcome = match answer {
            Some(Ok(outcome)) => outcome,
            Some(Err(Halt::Untouched(error))) if !(error.code == ErrorCode::Overloaded && permit.has_twin()) => {
                Outcome::error(pending.key.as_deref(), error)
            }
            Some(Err(Halt::Unfinished(reason))) => Outcome { reason: reason.or(Some(Reason::Busy)), ..pending },
            Some(Err(Halt::Untouched(_))) => Outcome { reason: Some(Reason::Busy), ..pending },
            None => pending,
        };
        (outcome.status == Status::Pending).then(|| permit.keep_key());
        outbox.post(reply, outcome.into());
        outbox.flush();
        if !is_over {
            _ = run.await;
        }
    });
    Ok(())
}

/// Any one option will do, since only the partition is in question.
fn inquiry(book: &Book, partition: String) -> Check {
    let options = book.legs.iter().flat_map(|leg| leg.options().map(|option| (&leg.ledger, option.pools)));
    let options = options.take(1).map(|(ledger, pools)| CheckOption {
        ledger: ledger.clone(),
        pools: pools[..1].to_vec(),
        count: Some(1),
        ..CheckOption::default()
    });
    Check { options: options.collect(), partition, hold_ms: None }
}

/// Why an attempt has no final answer.
enum Halt {
    /// It has changed nothing.
    Untouched(OpError),
    Unfinished(Option<Reason>),
}

impl Change {
    async fn run(self) -> Result<Outcome, Halt> {
        self.make_sure_of_venue().await.map_err(Halt::Untouched)?;
        let Change { steps, plan, salt, names, kind, .. } = self;
        let TripChange { old, booking, intent, venue, mut decision } = plan;
        let key = intent.key.clone();

        let intent = steps.take(old, Step { salt, ..Step::settling(intent) }).await;
        let expires_ms = match (intent.status, intent.expires_ms) {
            (Status::Committed, Some(expires_ms)) => expires_ms,
            (Status::Refused, _) => return Ok(intent),
            _ => return Err(intent.error.map_or(Halt::Unfinished(intent.reason), Halt::Untouched)),
        };

        let until_ms = NonZeroU64::new(expires_ms.saturating_sub(DECISION_MARGIN_MS)).unwrap_or(NonZeroU64::MIN);
        decision.body.bundle_mut().into_iter().for_each(|bundle| bundle.until_ms = Some(until_ms));
        let decision = steps.take(venue.partition, Step { command: decision, kind, names, salt }).await;
        let is_booked = is_booked(&decision).ok_or(Halt::Unfinished(decision.reason))?;

        let finish: Command = FinishBody { booking, is_booked }.command(&key);
        match steps.take(old, Step::settling(finish)).await {
            // The refusal is final, and the intent will end one way or another.
            _ if !is_booked => Ok(decision),
            finish if finish.is_final() => Ok(Outcome { replaced: Some(finish.into()), ..decision }),
            finish => Err(Halt::Unfinished(finish.reason)),
        }
    }

    /// Only the new partition can end an intent early. So none is made while that is known not to take the decision.
    async fn make_sure_of_venue(&self) -> Result<(), OpError> {
        let (steps, partition) = (&self.steps, self.plan.venue.partition);
        let (router, network) = (&steps.router, &steps.network);
        let is_followed = !partition.is_opened() || router.shared().runs(partition);
        let is_ready = || router.route(partition).is_ready(None) && router.route(partition).gates_to_appeal().is_none();
        if is_followed && is_ready() && router.shared().sides.strangers(partition).is_empty() {
            let gate = router.write_gate((network, partition), None, self.kind)?;
            return if gate.refuses(steps.client) { Err(errors::overloaded()) } else { Ok(()) };
        }
        let request = Operation::Check(self.inquiry.clone()).into();
        let answer =
            steps.ask(|reply| spanning::begin(request, (1, 0), router, (&self.reads, steps.client), reply)).await;
        match answer.options.iter().flatten().find_map(|option| option.reason) {
            Some(reason @ (Reason::NotAllowed | Reason::AccountSuspended)) => {
                Err(errors::not_opened("a ledger", &self.inquiry.partition, reason))
            }
            _ => answer.error.map_or(Ok(()), Err),
        }
    }
}
