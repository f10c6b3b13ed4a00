//! Threads for work that blocks. They come when there is some, and go when there is none.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tracing::Span;

use crate::shutdown::Shutdown;

const LINGER: Duration = Duration::from_secs(8);

type Task = (Span, Box<dyn FnOnce() -> Result<()> + Send>);

pub(crate) struct Pools {
    /// Writes of logs, and all else that a vote or a base chain waits for.
    pub urgent: Pool,
    /// Opening and closing logs.
    pub openers: Pool,
    /// Fetching old handovers, which can wait long for a peer.
    pub fetchers: Pool,
    /// Checking and removing files.
    pub chores: Pool,
    /// Verifying partners' handovers, of which a faulty one can make any number.
    pub partners: Pool,
}

impl Pools {
    pub fn new(shutdown: &Arc<Shutdown>) -> Pools {
        let pool = |name, threads_max| {
            let (state, has_work, is_done) = Default::default();
            Pool(Arc::new(Inner { name, threads_max, shutdown: shutdown.clone(), state, has_work, is_done }))
        };
        Pools {
            urgent: pool("log", 256),
            openers: pool("opener", 16),
            fetchers: pool("handovers", 8),
            chores: pool("chores", 8),
            partners: pool("partners", 1),
        }
    }

    pub fn wait(&self) {
        for Pool(pool) in [&self.openers, &self.fetchers, &self.urgent, &self.chores, &self.partners] {
            pool.is_done.wait_while(&mut pool.state.lock(), |state| state.unfinished > 0);
        }
    }
}

#[derive(Clone)]
pub(crate) struct Pool(Arc<Inner>);

struct Inner {
    name: &'static str,
    threads_max: usize,
    shutdown: Arc<Shutdown>,
    state: Mutex<State>,
    has_work: Condvar,
    is_done: Condvar,
}

#[derive(Default)]
struct State {
    tasks: VecDeque<Task>,
    /// The tasks that wait or run.
    unfinished: usize,
    threads: usize,
}

impl Pool {
    /// An error or a panic ends the node.
    pub fn run(&self, task: impl FnOnce() -> Result<()> + Send + 'static) {
        let mut state = self.0.state.lock();
        if state.threads <= state.unfinished && state.threads < self.0.threads_max {
            let pool = self.0.clone();
            match std::thread::Builder::new().name(pool.name.into()).spawn(move || pool.serve()) {
                Ok(_) => state.threads += 1,
                Err(_) if state.threads > 0 => {}
                Err(error) => return self.0.shutdown.end(Err(error).context("cannot start a thread")),
            }
        }
        state.unfinished += 1;
        state.tasks.push_back((Span::current(), Box::new(task)));
        drop(state);
        self.0.has_work.notify_one();
    }
}

impl Inner {
    fn serve(&self) {
        let mut state = self.state.lock();
        loop {
            self.has_work.wait_while_for(&mut state, |state| state.tasks.is_empty(), LINGER);
            let Some((span, task)) = state.tasks.pop_front() else { break };
            MutexGuard::unlocked(&mut state, || span.in_scope(|| self.shutdown.guard(self.name, task)));
            state.unfinished -= 1;
            if state.unfinished == 0 {
                self.is_done.notify_all();
            }
        }
        state.threads -= 1;
    }
}
