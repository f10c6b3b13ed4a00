//! When an operation is tried again, and what its sender is told in the end.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use chimera_ops::{ErrorCode, Operation, Outcome, Request, Status};

use crate::tokens::Attached;
use crate::turn::error_code;
use crate::{Error, lock};

const PAUSE_FIRST: Duration = Duration::from_millis(50);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// How long past its `wait_ms` an attempt may go unanswered before the gateway counts as lost.
const SILENCE_MAX: Duration = Duration::from_secs(2);

pub(crate) fn attempt_time_max(request: &Request) -> Duration {
    Duration::from_millis(request.wait_ms()).saturating_add(SILENCE_MAX)
}

fn is_turned_away(outcome: &Outcome) -> bool {
    outcome.status == Status::Error && outcome.error.as_ref().is_some_and(|error| error.code.is_transient())
}

/// Bounds how many operations wait to try an overloaded gateway again. Without a bound, a crowd's retries grow until
/// patience runs out, and keep the gateways full for that long after it has gone.
#[derive(Default)]
pub(crate) struct Budget(Mutex<BinaryHeap<Reverse<Instant>>>);

/// As many as `send_all` has in flight in Python and TypeScript. A program that waits for its answers adds no load.
const RETRIES_WAITING_MAX: usize = 2_048;

impl Budget {
    fn take(&self, pause: Duration, now: Instant) -> bool {
        let mut due = lock(&self.0);
        while due.peek().is_some_and(|&Reverse(at)| at <= now) {
            due.pop();
        }
        let has_room = due.len() < RETRIES_WAITING_MAX;
        due.extend(has_room.then_some(Reverse(now + pause)));
        has_room
    }
}

/// One operation's attempts so far.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Retry {
    pub started: Instant,
    pub attempts: u32,
    /// Some attempt may have reached the ledgers.
    in_doubt: bool,
    /// Some gateway has not reached the read's tokens.
    was_behind: bool,
}

impl Retry {
    pub fn new(now: Instant) -> Retry {
        Retry { started: now, attempts: 0, in_doubt: false, was_behind: false }
    }

    /// Counts an attempt, and returns the pause before the next, if there is to be one.
    pub fn after(&mut self, result: &Result<Outcome, Error>, patience: Duration, now: Instant) -> Option<Duration> {
        self.attempts += 1;
        let error = result.as_ref().ok().and_then(|outcome| outcome.error.as_ref());
        self.was_behind |= error.is_some_and(|error| error.code == ErrorCode::Behind);
        match result {
            Ok(outcome) if is_turned_away(outcome) => {}
            Ok(outcome) if outcome.status != Status::Pending => return None,
            Err(Error::Config(_)) => return None,
            _ => self.in_doubt = true,
        }
        // The next gateway is tried at once when the first is gone. Jitter keeps clients from retrying in step.
        let pause = match (result, self.attempts) {
            (Err(_), 1) => Duration::ZERO,
            (_, attempts) => (PAUSE_FIRST * (1 << (attempts - 1).min(8))).min(PAUSE_MAX),
        };
        let pause = pause.mul_f32(0.5 + fastrand::f32() / 2.0);
        (pause < self.time_left(patience, now)).then_some(pause)
    }

    /// Whether the budget allows another attempt. Only reads, and new bookings that have had no effect, draw on it.
    pub fn can_afford(&self, budget: &Budget, op: &Operation, last: &Result<Outcome, Error>, pause: Duration) -> bool {
        let is_optional = op.is_read() || matches!(op, Operation::Book(book) if !book.give_up && !self.in_doubt);
        !is_optional || error_code(last) != Some(ErrorCode::Overloaded) || budget.take(pause, Instant::now())
    }

    /// Whether no gateway reaches the read's tokens: each has been asked, or there is no time to ask more.
    /// A read of all partitions loses nothing by doing without them, so one partition's failure is enough.
    pub fn is_out_of_reach(
        &self,
        attached: Attached,
        last: &Result<Outcome, Error>,
        gateways: usize,
        is_over: bool,
    ) -> bool {
        if attached.spans_partitions {
            use ErrorCode::{Behind, PartitionUnavailable, Unauthorized};
            return matches!(error_code(last), Some(Behind | PartitionUnavailable | Unauthorized));
        }
        let has_failed = last.as_ref().ok().is_none_or(is_turned_away);
        attached.has_claims && self.was_behind && has_failed && (is_over || self.attempts as usize >= gateways)
    }

    /// Gives a read that has changed its patience anew. Returns the pause before its next attempt, if any.
    pub fn restart(&mut self, patience: Duration, now: Instant) -> Option<Duration> {
        self.started = now;
        (!patience.is_zero()).then_some(Duration::ZERO)
    }

    pub fn time_left(&self, patience: Duration, now: Instant) -> Duration {
        patience.saturating_sub(now - self.started)
    }

    /// An error says that nothing changed, which is untrue if an earlier attempt may yet commit.
    pub fn conclude(&self, request: &Request, last: Result<Outcome, Error>) -> Result<Outcome, Error> {
        let (Ok(outcome), Some(key), true) = (&last, request.op.key(), self.in_doubt) else { return last };
        match &outcome.error {
            Some(_) if is_turned_away(outcome) => {
                Ok(Outcome { key: Some(key.into()), partition: outcome.partition.clone(), ..Outcome::default() })
            }
            // Only the ledgers say that a key is reused, and they say it of every attempt.
            Some(error) if outcome.status == Status::Error && error.code != ErrorCode::KeyReused => {
                Err(Error::Rejected { status: error.code.http_status(), message: error.message.clone() })
            }
            _ => last,
        }
    }
}

#[cfg(test)]
mod tests {
    use chimera_ops::OpError;

    use super::*;

    #[test]
    fn a_crowd_uses_up_the_budget_and_payments_need_none() {
        let (budget, pause) = (Budget::default(), Duration::from_secs(3_600));
        let retried = |json: &str, code, in_doubt| {
            let (op, last) =
                (Request::parse(json.as_bytes()).unwrap().op, Ok(Outcome::error(None, OpError::new(code, ""))));
            let retry = Retry { in_doubt, ..Retry::new(Instant::now()) };
            (0..5_000).filter(|_| retry.can_afford(&budget, &op, &last, pause)).count()
        };
        let book = r#"{"op":"book","key":"k","legs":[{"ledger":"rail","pools":["p"],"count":1}]}"#;
        assert_eq!(retried(book, ErrorCode::Overloaded, false), RETRIES_WAITING_MAX);
        assert_eq!(retried(book, ErrorCode::Overloaded, true), 5_000);
        assert_eq!(retried(book, ErrorCode::Behind, false), 5_000);
        assert_eq!(
            retried(r#"{"op":"confirm","key":"c","partition":"rail","booking":"k"}"#, ErrorCode::Overloaded, false),
            5_000
        );
        assert!(budget.take(pause, Instant::now() + pause));
    }
}
