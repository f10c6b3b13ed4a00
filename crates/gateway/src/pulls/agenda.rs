//! Shares out a partition's thread among the tasks that are due. A search can take many milliseconds, and thousands may wait.

use std::collections::BTreeMap;
use std::time::Duration;

/// After this much work, the thread sees to its blocks, reads and other bookings before it goes on.
pub const SLICE: Duration = Duration::from_millis(5);

/// Those that have cost the least go first, and otherwise those that have been due the longest.
pub struct Agenda<T> {
    due: BTreeMap<(usize, u64), T>,
    arrivals: u64,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Agenda { due: BTreeMap::new(), arrivals: 0 }
    }
}

impl<T> Agenda<T> {
    pub fn push(&mut self, cost: usize, task: T) {
        self.arrivals += 1;
        self.due.insert((cost, self.arrivals), task);
    }

    pub fn pop(&mut self) -> Option<T> {
        self.due.pop_first().map(|(_, task)| task)
    }

    pub fn retain(&mut self, mut keep: impl FnMut(&mut T) -> bool) {
        self.due.retain(|_, task| keep(task));
    }

    pub fn len(&self) -> usize {
        self.due.len()
    }

    pub fn into_tasks(self) -> impl Iterator<Item = T> {
        self.due.into_values()
    }
}
