//! Ends all of a node's threads together.

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;

use anyhow::{Result, anyhow};
use chimera_consensus::OpenError;
use chimera_net::{Trunk, Waker};
use chimera_store::StoreError;

/// The error of a node that ended because its disk failed, or holds a log that it can't replay. Another start won't help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct DiskFailure(String);

/// Whether the disk itself has failed. The page cache may then show what never reached it, so nothing may be tried again.
pub(crate) fn is_failed_io(error: &anyhow::Error) -> bool {
    error.chain().any(|cause| matches!(cause.downcast_ref(), Some(StoreError::Io { .. })))
}

/// Whether the system has only refused something, as for a lack of permission or memory. Another attempt may succeed.
pub(crate) fn may_pass(error: &anyhow::Error) -> bool {
    !is_failed_io(error)
        && error.chain().any(|cause| {
            cause.is::<std::io::Error>()
                || matches!(cause.downcast_ref(), Some(StoreError::Unavailable { .. }))
                || matches!(cause.downcast_ref(), Some(OpenError::Unread(_)))
        })
}

#[derive(Clone)]
struct Failure {
    text: String,
    of_disk: bool,
}

/// Whether the node has ended. A running partition's failure ends them all.
#[derive(Default)]
pub(crate) struct Shutdown {
    state: Mutex<ShutdownState>,
    changed: Condvar,
}

#[derive(Default)]
struct ShutdownState {
    end: Option<Result<(), Failure>>,
    sleepers: BTreeMap<Trunk, Waker>,
}

impl Shutdown {
    fn state(&self) -> MutexGuard<'_, ShutdownState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn wake_at_end(&self, trunk: Trunk, waker: Option<Waker>) {
        let sleepers = &mut self.state().sleepers;
        sleepers.remove(&trunk);
        sleepers.extend(waker.map(|waker| (trunk, waker)));
    }

    pub fn has_ended(&self) -> bool {
        self.state().end.is_some()
    }

    pub fn wait(&self) -> Result<()> {
        let state = self.changed.wait_while(self.state(), |state| state.end.is_none());
        let end = state.unwrap_or_else(PoisonError::into_inner).end.clone().unwrap_or(Ok(()));
        end.map_err(|Failure { text, of_disk }| if of_disk { DiskFailure(text).into() } else { anyhow!(text) })
    }

    /// The first failure stands.
    pub fn end(&self, outcome: Result<()>) {
        let mut state = self.state();
        if !matches!(state.end, Some(Err(_))) {
            state.end = Some(outcome.map_err(|error| {
                let mut refusals = error.chain().filter_map(|cause| cause.downcast_ref());
                let of_disk = is_failed_io(&error) || refusals.any(|refusal| !matches!(refusal, &OpenError::Unread(_)));
                let text = format!("{error:#}");
                tracing::error!(error = text, "the node has failed");
                Failure { text, of_disk }
            }));
        }
        state.sleepers.values().for_each(Waker::wake);
        self.changed.notify_all();
    }

    /// Starts a thread whose error or panic ends the node.
    pub fn spawn(
        self: &Arc<Self>,
        name: String,
        span: tracing::Span,
        work: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> std::io::Result<JoinHandle<()>> {
        let shutdown = self.clone();
        std::thread::Builder::new().name(name.clone()).spawn(move || {
            span.in_scope(|| shutdown.guard(&name, work));
        })
    }

    pub fn guard(&self, thread: &str, work: impl FnOnce() -> Result<()>) {
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
        if let Err(error) = outcome.unwrap_or_else(|_| Err(anyhow!("the thread {thread} panicked"))) {
            self.end(Err(error));
        }
    }
}
