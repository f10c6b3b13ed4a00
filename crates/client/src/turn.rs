//! At which gateway the next call starts.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use chimera_ops::{ErrorCode, Outcome, Status};

use crate::Error;

/// The gateway for the next write, and for the next read. A validator may serve only the second.
#[derive(Default)]
pub(crate) struct Turns([AtomicUsize; 2]);

/// One call's way through the gateways.
pub(crate) struct Tour {
    pub first: usize,
    is_read: bool,
    unheard: BTreeSet<usize>,
}

impl Turns {
    pub fn begin(&self, is_read: bool) -> Tour {
        Tour { first: self.0[usize::from(is_read)].load(Relaxed), is_read, unheard: BTreeSet::new() }
    }

    /// After a call's last attempt. A gateway that answered it in vain may well serve others, and a dead one won't.
    pub fn end(&self, tour: &Tour, gateway: usize, gateways: usize, result: &Result<Outcome, Error>) {
        let after = |step| (gateway + step) % gateways;
        let next = match has_served(result) {
            true => gateway,
            false => (1..=gateways).map(after).find(|next| !tour.unheard.contains(next)).unwrap_or(after(1)),
        };
        // A call that began later knows better.
        let _ = self.0[usize::from(tour.is_read)].compare_exchange(tour.first, next, Relaxed, Relaxed);
    }
}

impl Tour {
    pub fn note(&mut self, gateway: usize, result: &Result<Outcome, Error>) {
        match result {
            Ok(_) => self.unheard.remove(&gateway),
            Err(_) => self.unheard.insert(gateway),
        };
    }
}

/// New connections let a load balancer choose anew, but would only add to an overloaded gateway's work.
pub(crate) fn calls_for_reconnecting(result: &Result<Outcome, Error>) -> bool {
    !has_served(result) && error_code(result) != Some(ErrorCode::Overloaded)
}

fn has_served(result: &Result<Outcome, Error>) -> bool {
    let is_own_failing = |code: ErrorCode| code.is_transient() || code == ErrorCode::Unauthorized;
    result.as_ref().is_ok_and(|outcome| outcome.status != Status::Pending)
        && !error_code(result).is_some_and(is_own_failing)
}

pub(crate) fn error_code(result: &Result<Outcome, Error>) -> Option<ErrorCode> {
    Some(result.as_ref().ok()?.error.as_ref()?.code)
}
