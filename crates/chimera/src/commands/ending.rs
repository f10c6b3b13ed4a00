//! The ways in which a command ends without its job done, other than an error.

use std::fmt;
use std::process::ExitCode;

use anyhow::Error;
use chimera_ops::{Outcome, Status};

pub const EXIT_REFUSED: u8 = 3;
pub const EXIT_PENDING: u8 = 4;

/// An error, or the context of one, that has an exit code of its own.
#[derive(Debug, Clone)]
pub enum Undone {
    Refused(String),
    /// It may yet take effect, so only the same key is safe to try again.
    Pending(String),
}

impl fmt::Display for Undone {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (Undone::Refused(why) | Undone::Pending(why)) = self;
        f.write_str(why)
    }
}

impl std::error::Error for Undone {}

/// An error that says that the token or the gateway's key may not do this.
#[derive(Debug)]
pub struct Unauthorized(pub String);

impl fmt::Display for Unauthorized {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// An error that may pass, and that speaks only of this attempt.
#[derive(Debug)]
pub struct TurnedAway(pub String);

impl fmt::Display for TurnedAway {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// For a command that was given its key, under which an earlier run may have written.
pub fn of_repeat(error: Error) -> Error {
    let advice = "an earlier attempt with this key may have taken effect; to learn that, repeat the command";
    let may_pass = error.is::<TurnedAway>() || error.downcast_ref().is_some_and(may_pass);
    if may_pass && error.downcast_ref::<Undone>().is_none() {
        error.context(Undone::Pending(advice.into()))
    } else {
        error
    }
}

pub fn may_pass(error: &chimera_client::Error) -> bool {
    use chimera_client::Error::{Rejected, Unreachable};
    matches!(error, Unreachable { .. } | Rejected { status: 429 | 500.., .. })
}

pub fn is_pending(error: &Error) -> bool {
    matches!(error.downcast_ref(), Some(Undone::Pending(_)))
}

pub fn exit_code(error: &Error) -> ExitCode {
    match error.downcast_ref() {
        Some(Undone::Refused(_)) => EXIT_REFUSED.into(),
        Some(Undone::Pending(_)) => EXIT_PENDING.into(),
        None => ExitCode::FAILURE,
    }
}

/// For a write that got no outcome. Unless it could not even be sent, it may have been taken.
pub fn unanswered(error: chimera_client::Error, words: String) -> Error {
    match error {
        chimera_client::Error::Config(_) => error.into(),
        _ => Error::from(error).context(Undone::Pending(words)),
    }
}

/// Whether a read failed only for now, as it does while a ledger is dark.
pub fn is_out_of_reach(answer: &Result<Outcome, chimera_client::Error>) -> bool {
    match answer {
        Ok(outcome) => {
            outcome.status == Status::Pending || outcome.error.as_ref().is_some_and(|error| error.code.is_transient())
        }
        Err(error) => matches!(error, chimera_client::Error::Unreachable { .. }),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_repeat_is_pending_if_a_read_before_its_write_fails_for_now() {
        let failed = |status| Error::from(chimera_client::Error::Rejected { status, message: "no".into() });
        assert_eq!([503, 401].map(|status| is_pending(&of_repeat(failed(status).context("read")))), [true, false]);
    }
}
