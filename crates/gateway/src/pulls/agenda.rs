//! Shares out a partition's thread among the tasks that are due. A search can take many milliseconds, and thousands may wait.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// After this much work, the thread sees to its blocks, reads and other bookings before it goes on.
pub const SLICE: Duration = Duration::from_millis(5);

/// Those that have cost the least go first, and otherwise the oldest. So a task that comes back for its next step goes
/// before all that have yet to begin, and its time from first turn to outcome doesn't grow with their number.
pub struct Agenda<T> {
    due: BTreeMap<(usize, Instant, u64), T>,
    arrivals: u64,
}

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Agenda { due: BTreeMap::new(), arrivals: 0 }
    }
}

impl<T> Agenda<T> {
    pub fn push(&mut self, (cost, begun): (usize, Instant), task: T) {
        self.arrivals += 1;
        self.due.insert((cost, begun, self.arrivals), task);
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_task_takes_all_of_its_steps_before_a_crowd_takes_any() {
        let (mut agenda, start) = (Agenda::default(), Instant::now());
        let rank = |task| (0, start + Duration::from_millis(task));
        (0..1_000).for_each(|task| agenda.push(rank(task), task));
        for _step in 0..5 {
            assert_eq!(agenda.pop(), Some(0));
            agenda.push(rank(0), 0);
        }
    }
}
