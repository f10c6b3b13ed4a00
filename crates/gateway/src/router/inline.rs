//! Runs queries on the calling thread, in partitions that nobody is visiting. A search goes through half a dozen, and a
//! visit to each would cost ten times as much as the looks themselves.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use chimera_inventory::ColdStorage;
use chimera_types::{Network, PartitionId};

use super::{Job, Router};
use crate::errors;
use crate::queries::{Query, Step, TURN, Task};
use crate::reply::{Answer, Outbox, Reply};
use crate::view::ReadView;
use crate::workflows::Workflow;

impl Router {
    /// Takes queries for a partition as far as they go on this thread, and hands each that is left to the service where it stands.
    pub fn take_along(
        &self,
        (network, first): (&Network, PartitionId),
        queries: impl Iterator<Item = Query<Workflow>>,
        outbox: &mut Outbox,
    ) {
        let (until, mut left) = (Instant::now() + TURN, BTreeMap::<_, Vec<_>>::new());
        for Query { mut task, wait_ms, reply, permit } in queries {
            let mut at = first;
            let task = loop {
                let step = match task.is_inline() && Instant::now() < until {
                    true => self.step_in((network, at), task, &reply),
                    false => Step::Wait(task),
                };
                match step {
                    Step::Forward(next, goes_on) if next != at => (at, task) = (next, goes_on),
                    Step::Wait(task) | Step::Forward(_, task) => break Ok(task),
                    Step::Answer(answer) => break Err(answer),
                }
            };
            match task {
                Ok(task) => left.entry(at).or_default().push(Job::Query(Query { task, wait_ms, reply, permit })),
                Err(answer) => outbox.post(reply, answer),
            }
        }
        left.into_iter().for_each(|(partition, mut jobs)| self.send(partition, &mut jobs, outbox));
    }

    /// A partition that isn't ready must hear of each client, so that it catches up first.
    fn step_in(&self, (network, partition): (&Network, PartitionId), task: Workflow, reply: &Reply) -> Step<Workflow> {
        let Some(route) = self.routes.get(partition).filter(|route| route.is_ready(None)) else {
            return Step::Wait(task);
        };
        let lent = route.replica.read();
        // The engine gives it blocks between visits, and no client may see those before the index and the atlases have.
        let replica = lent.as_ref().and_then(|replica| replica.try_lock()).filter(|replica| !replica.has_outputs());
        let Some(replica) = replica else { return Step::Wait(task) };
        let (is_lagging, is_shut_out) = (route.lagging.load(Relaxed), route.shut_out.load(Relaxed));
        let view = ReadView { shared: &self.shared, network, partition, replica: &replica, is_lagging, is_shut_out };
        ColdStorage::attempt(|| task.step(reply, true, view))
            .unwrap_or_else(|| Step::Answer(Answer::error(None, errors::unreadable())))
    }
}
