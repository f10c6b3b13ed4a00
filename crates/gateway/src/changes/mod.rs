//! A [change of suppliers](chimera_ops::TripChange): its intent, its decision and its finish, one after the other.
//!
//! The gateway stores nothing. Each step has a key that follows from the request, so a repeat at any gateway gets the outcomes so
//! far and goes on from there. If no repeat comes, a gateway finds the intent among the account's records, as an [orphan](orphans).

pub mod orphans;
mod runs;
mod steps;
mod venue;

use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use chimera_admission::Permit;
use chimera_ops::wire::Command;
use chimera_ops::{
    Check, DECISION_MARGIN_MS, ErrorCode, FinishBody, ORPHAN_MS, OpError, Operation, Outcome, PoolNames, Reason,
    Request, Salt, Status, TripChange,
};
use tokio::time::{Instant, sleep, timeout_at};

pub use self::runs::Runs;
use self::runs::{End, Halt};
use self::steps::{Step, Steps, is_booked};
use crate::errors;
use crate::reply::{Outbox, Reply};
use crate::router::{Router, WriteKind};

/// What a change counts while it is under way, besides its step of the moment. That makes room for 10,000.
pub const WORK: u64 = 50;

struct Change {
    steps: Steps,
    plan: TripChange,
    salt: Option<Salt>,
    /// Those of the decision.
    names: PoolNames,
    kind: WriteKind,
    inquiry: Check,
}

/// The request is a change of suppliers, which the client may send. Its `permit` has its key.
pub fn begin(
    request: &Request,
    (router, runs): (&Arc<Router>, &Runs),
    mut permit: Permit,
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
    let (pending, inquiry) = (Outcome::pending(&book.key, &name), venue::inquiry(book, name));
    let change = Change { steps, plan, salt, names, kind, inquiry };
    let (end, run) = runs.join((change.plan.intent.key.clone(), change.plan.venue, book.give_up));
    let answer = async move {
        let outcome = match timeout_at(now + wait, end).await {
            Ok(Ok(outcome)) => outcome,
            Ok(Err(Halt::Untouched(error))) if !(error.code == ErrorCode::Overloaded && permit.has_twin()) => {
                Outcome::error(pending.key.as_deref(), error)
            }
            Ok(Err(Halt::Unfinished(reason))) => Outcome { reason: reason.or(Some(Reason::Busy)), ..pending },
            Ok(Err(Halt::Untouched(_))) => Outcome { reason: Some(Reason::Busy), ..pending },
            Err(_) => pending,
        };
        (outcome.status == Status::Pending).then(|| permit.keep_key());
        let mut outbox = Outbox::default();
        outbox.post(reply, outcome.into());
        outbox.flush();
        permit
    };
    let work = async move {
        let run = run?;
        run.end(change.run().await).then_some(run)
    };
    tokio::spawn(async move {
        let (permit, unheard) = tokio::join!(answer, work);
        drop(permit);
        if let Some(_run) = unheard {
            sleep(Duration::from_millis(ORPHAN_MS)).await;
        }
    });
    Ok(())
}

impl Change {
    async fn run(self) -> End {
        let Change { steps, plan, salt, names, kind, inquiry } = self;
        let TripChange { old, booking, intent, venue, mut decision } = plan;
        let key = intent.key.clone();
        let sure = venue::make_sure(&steps, (venue, &key), kind, &inquiry).await;
        let is_decided = sure.map_err(|failure| match failure.0.error {
            // The client has asked for no records, and there are two partitions that it might mean.
            Some(error) if [errors::records_not_shown(), errors::key_not_accepted()].contains(&error) => {
                Halt::Untouched(errors::key_not_accepted_in(&inquiry.partition))
            }
            error => error.map_or(Halt::Unfinished(None), Halt::Untouched),
        })?;

        let intent = steps.take(old, Step { salt, ..Step::settling(intent) }).await;
        let expires_ms = match (intent.status, intent.expires_ms) {
            (Status::Committed, Some(expires_ms)) => expires_ms,
            (Status::Refused, _) => return Ok(intent),
            // Its keys go only once the intent has ended, and the old partition will never say how.
            _ if is_decided && intent.error.as_ref().is_some_and(|error| error.code == ErrorCode::Unauthorized) => {
                decision.body.bundle_mut().into_iter().for_each(|bundle| bundle.until_ms = Some(NonZeroU64::MIN));
                let mut decision = steps.take(venue.partition, Step { command: decision, kind, names, salt }).await;
                if decision.status == Status::Committed {
                    decision.passed_over = vec![steps.network.partition_name(old).into()];
                }
                return if decision.is_final() { Ok(decision) } else { Err(Halt::Unfinished(decision.reason)) };
            }
            // An error would pass for a change that has failed.
            _ if is_decided => return Err(Halt::Unfinished(intent.reason)),
            _ => return Err(intent.error.map_or(Halt::Unfinished(intent.reason), Halt::Untouched)),
        };

        let until_ms = NonZeroU64::new(expires_ms.saturating_sub(DECISION_MARGIN_MS)).unwrap_or(NonZeroU64::MIN);
        decision.body.bundle_mut().into_iter().for_each(|bundle| bundle.until_ms = Some(until_ms));
        let decision = steps.take(venue.partition, Step { command: decision, kind, names, salt }).await;
        let is_booked = is_booked(&decision).ok_or(Halt::Unfinished(decision.reason))?;

        let finish: Command = FinishBody { booking, is_booked }.command(&key);
        match steps.take(old, Step::settling(finish)).await {
            // Another booking has taken the key since the intent. The error is left to a repeat, which changes nothing.
            _ if decision.error.is_some() => Err(Halt::Unfinished(None)),
            // A refusal waits too, since the client's next change would find the intent open, and be refused for good.
            finish if finish.is_final() => Ok(Outcome { replaced: is_booked.then(|| finish.into()), ..decision }),
            finish => Err(Halt::Unfinished(finish.reason)),
        }
    }
}
