//! Shares out a partition's thread among the bookings that pull. A search can take many milliseconds, and thousands may wait.
//!
//! What has been begun is finished first, so the time from a booking's first turn to its outcome doesn't grow with the crowd.
//! The crowd waits as *newcomers*, whose clients take turns.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use chimera_admission::Queues;

/// After this much work, the thread sees to its blocks, reads and other bookings before it goes on.
pub const SLICE: Duration = Duration::from_millis(5);

/// First go the tasks that cost nothing special, the oldest first. Newcomers follow, and then searches by what they have cost.
pub struct Agenda<T, N> {
    due: BTreeMap<(usize, Instant, u64), T>,
    arrivals: u64,
    newcomers: Queues<N>,
    /// Each slice begins with one, or tasks that keep asking a dark source could shut all out.
    owes_newcomer: bool,
}

#[derive(Debug, PartialEq)]
pub enum Next<T, N> {
    Task(T),
    Newcomer(N),
}

impl<T, N> Default for Agenda<T, N> {
    fn default() -> Self {
        Agenda { due: BTreeMap::new(), arrivals: 0, newcomers: Queues::default(), owes_newcomer: false }
    }
}

impl<T, N> Agenda<T, N> {
    pub fn push(&mut self, (cost, begun): (usize, Instant), task: T) {
        self.arrivals += 1;
        self.due.insert((cost, begun, self.arrivals), task);
    }

    pub fn begin_slice(&mut self) {
        self.owes_newcomer = true;
    }

    pub fn pop(&mut self) -> Option<Next<T, N>> {
        let has_room = self.due.first_key_value().is_none_or(|(&(cost, ..), _)| cost > 0);
        let newcomer = (std::mem::take(&mut self.owes_newcomer) || has_room).then(|| self.newcomers.pop()).flatten();
        newcomer.map(Next::Newcomer).or_else(|| self.due.pop_first().map(|(_, task)| Next::Task(task)))
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&mut T) -> bool) {
        self.due.retain(|_, task| keep(task));
    }

    pub fn tasks(&self) -> usize {
        self.due.len()
    }

    pub fn newcomers(&mut self) -> &mut Queues<N> {
        &mut self.newcomers
    }

    pub fn is_empty(&self) -> bool {
        self.due.is_empty() && self.newcomers.is_empty()
    }

    pub fn into_parts(mut self) -> (impl Iterator<Item = T>, Vec<N>) {
        (self.due.into_values(), self.newcomers.withdraw(|_| true))
    }
}

#[cfg(test)]
mod tests {
    use chimera_admission::Client;

    use super::*;

    #[test]
    fn the_oldest_task_takes_all_of_its_steps_before_a_crowd_takes_any() {
        let (mut agenda, start) = (Agenda::default(), Instant::now());
        let rank = |task| (0, start + Duration::from_millis(task));
        (0..1_000).for_each(|task| agenda.push(rank(task), task));
        agenda.newcomers().push(Client::default(), ());
        for _step in 0..5 {
            assert_eq!(agenda.pop(), Some(Next::Task(0)));
            agenda.push(rank(0), 0);
        }
    }

    #[test]
    fn a_light_client_waits_neither_for_a_crowd_nor_for_searches_nor_for_tasks_that_never_end() {
        let (mut agenda, now) = (Agenda::default(), Instant::now());
        (0..1_000).for_each(|_| agenda.newcomers().push(Client::numbered(1), "crowd"));
        (0..2).for_each(|_| agenda.newcomers().push(Client::numbered(2), "light"));
        agenda.push((1, now), "search");
        assert_eq!([agenda.pop(), agenda.pop()], ["crowd", "light"].map(|own| Some(Next::Newcomer(own))));
        for newcomer in ["crowd", "light"] {
            agenda.push((0, now), "endless");
            agenda.begin_slice();
            assert_eq!([agenda.pop(), agenda.pop()], [Next::Newcomer(newcomer), Next::Task("endless")].map(Some));
        }
    }
}
