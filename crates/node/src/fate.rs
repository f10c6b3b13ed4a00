//! Ends all of a node's threads together.

use std::collections::BTreeMap;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::JoinHandle;

use anyhow::{Result, anyhow};
use chimera_net::Waker;
use chimera_types::PartitionId;

/// Whether the node has ended. One partition's failure ends them all.
#[derive(Default)]
pub(crate) struct Fate {
    state: Mutex<FateState>,
    changed: Condvar,
}

#[derive(Default)]
struct FateState {
    end: Option<Result<(), String>>,
    sleepers: BTreeMap<PartitionId, Waker>,
}

impl Fate {
    fn state(&self) -> MutexGuard<'_, FateState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn wake_at_end(&self, partition: PartitionId, waker: Waker) {
        self.state().sleepers.insert(partition, waker);
    }

    pub fn has_ended(&self) -> bool {
        self.state().end.is_some()
    }

    pub fn wait(&self) -> Result<()> {
        let state = self.changed.wait_while(self.state(), |state| state.end.is_none());
        state.unwrap_or_else(PoisonError::into_inner).end.clone().unwrap_or(Ok(())).map_err(|error| anyhow!(error))
    }

    /// The first failure stands.
    pub fn end(&self, outcome: Result<()>) {
        let mut state = self.state();
        if !matches!(state.end, Some(Err(_))) {
            let outcome = outcome.map_err(|error| format!("{error:#}"));
            state.end = Some(outcome.inspect_err(|error| tracing::error!(%error, "the node has failed")));
        }
        state.sleepers.values().for_each(Waker::wake);
        self.changed.notify_all();
    }

    /// Starts a thread whose error or panic ends the node.
    pub fn spawn(
        self: &Arc<Self>,
        name: String,
        work: impl FnOnce() -> Result<()> + Send + 'static,
    ) -> std::io::Result<JoinHandle<()>> {
        let (fate, span) = (self.clone(), tracing::Span::current());
        std::thread::Builder::new().name(name.clone()).spawn(move || {
            let _entered = span.enter();
            let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(work));
            if let Err(error) = outcome.unwrap_or_else(|_| Err(anyhow!("the thread {name} panicked"))) {
                fate.end(Err(error));
            }
        })
    }
}
