//! Threads for work that blocks, or that would hold up a worker. They come when there is some, and go when there is none.

use std::collections::VecDeque;
use std::sync::mpsc::{Receiver, sync_channel};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Context, Result};
use chimera_net::Waker;
use chimera_types::PartitionId;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tracing::Span;

use crate::shutdown::Shutdown;

const LINGER: Duration = Duration::from_secs(8);
static IN_LINE_MAX: LazyLock<usize> =
    LazyLock::new(|| (std::thread::available_parallelism().map_or(1, usize::from) / 2).clamp(2, 8));

struct Task {
    /// The partition whose log it opens, unless somebody waits for that.
    in_line: Option<PartitionId>,
    span: Span,
    work: Box<dyn FnOnce() -> Result<()> + Send>,
}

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
    /// Convoys' signatures, and apart from them their pairings, which take longer and are seldom awaited.
    pub signers: Pool,
    pub checkers: Pool,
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
            signers: pool("signer", *IN_LINE_MAX),
            checkers: pool("checker", *IN_LINE_MAX),
        }
    }

    pub fn wait(&self) {
        let Pools { urgent, openers, fetchers, chores, partners, signers, checkers } = self;
        for Pool(pool) in [openers, fetchers, urgent, chores, partners, signers, checkers] {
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
    /// How many run that weren't in line, and how many that were.
    running: [usize; 2],
    threads: usize,
}

impl Pool {
    /// An error or a panic ends the node.
    pub fn run(&self, task: impl FnOnce() -> Result<()> + Send + 'static) {
        self.run_for(None, task);
    }

    /// Runs a task whose result a worker looks for after each wait.
    pub fn compute<T: Send + 'static>(&self, task: impl FnOnce() -> T + Send + 'static, worker: Waker) -> Receiver<T> {
        let (sender, result) = sync_channel(1);
        self.run(move || {
            _ = sender.send(task());
            worker.interrupt();
            Ok(())
        });
        result
    }

    /// Whether any task has yet to begin.
    pub fn has_queue(&self) -> bool {
        !self.0.state.lock().tasks.is_empty()
    }

    /// Has a partition that is in line opened at once.
    pub fn hasten(&self, partition: PartitionId) {
        let tasks = &mut self.0.state.lock().tasks;
        let place = tasks.iter().position(|task| task.in_line == Some(partition));
        if let Some(task) = place.and_then(|place| tasks.remove(place)) {
            tasks.push_front(Task { in_line: None, ..task });
            self.0.has_work.notify_one();
        }
    }

    /// A start opens thousands of logs. Those that are `in_line` leave half of the cores, and wait for all other tasks.
    pub fn run_for(&self, in_line: Option<PartitionId>, task: impl FnOnce() -> Result<()> + Send + 'static) {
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
        state.tasks.push_back(Task { in_line, span: Span::current(), work: Box::new(task) });
        drop(state);
        self.0.has_work.notify_one();
    }
}

impl State {
    fn may_begin_next(&self) -> bool {
        let has_room = || self.running[0] == 0 && self.running[1] < *IN_LINE_MAX;
        self.tasks.front().is_some_and(|task| task.in_line.is_none() || has_room())
    }
}

impl Inner {
    fn serve(&self) {
        let mut state = self.state.lock();
        loop {
            // After this wait it takes a task that is in line too, so one that hangs stops no others.
            self.has_work.wait_while_for(&mut state, |state| !state.may_begin_next(), LINGER);
            let Some(Task { in_line, span, work }) = state.tasks.pop_front() else { break };
            state.running[usize::from(in_line.is_some())] += 1;
            if state.may_begin_next() {
                self.has_work.notify_one();
            }
            MutexGuard::unlocked(&mut state, || span.in_scope(|| self.shutdown.guard(self.name, work)));
            state.running[usize::from(in_line.is_some())] -= 1;
            state.unfinished -= 1;
            if state.unfinished == 0 {
                self.is_done.notify_all();
            }
        }
        state.threads -= 1;
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[test]
    fn a_log_that_somebody_waits_for_is_opened_while_those_before_it_are_held_up() {
        let (pools, gate) = (Pools::new(&Arc::default()), Arc::new(Mutex::new(())));
        let ((opened, order), shut) = (mpsc::channel(), gate.lock());
        for number in 0..100 {
            let (gate, opened) = (gate.clone(), opened.clone());
            pools.openers.run_for(Some(PartitionId::listed(number)), move || {
                drop((number < 99).then(|| gate.lock()));
                Ok(opened.send(number)?)
            });
        }
        pools.openers.hasten(PartitionId::listed(99));
        assert_eq!(order.recv_timeout(Duration::from_secs(60)), Ok(99));
        drop(shut);
        pools.wait();
        assert_eq!(order.try_iter().count(), 99);
    }
}
