//! Queries that are ready to run. What a read costs depends on the state, so they take turns by the time that they use.

use std::collections::VecDeque;
use std::time::Duration;

/// How long reads keep a partition from its other work, and then one more.
pub const TURN: Duration = Duration::from_millis(1);
/// A read is late once the queries before it have run for this long.
const BACKLOG_MAX: Duration = Duration::from_secs(2);
/// No turn counts for more, or a pause of the process would make every read late.
const COUNTED_TURN_MAX: Duration = Duration::from_millis(50);

pub struct Queue<T> {
    /// Each with the time that had been spent when it came.
    items: VecDeque<(Duration, T)>,
    spent: Duration,
}

impl<T> Default for Queue<T> {
    fn default() -> Queue<T> {
        Queue { items: VecDeque::new(), spent: Duration::ZERO }
    }
}

impl<T> Queue<T> {
    pub fn extend(&mut self, items: impl IntoIterator<Item = T>) {
        self.items.extend(items.into_iter().map(|item| (self.spent, item)));
    }

    /// The next, and whether it is late.
    pub fn pop(&mut self) -> Option<(T, bool)> {
        self.items.pop_front().map(|(came, item)| (item, self.spent - came > BACKLOG_MAX))
    }

    pub fn spend(&mut self, turn: Duration) {
        self.spent += turn.min(COUNTED_TURN_MAX);
    }

    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    pub fn into_items(self) -> impl Iterator<Item = T> {
        self.items.into_iter().map(|(_, item)| item)
    }
}
