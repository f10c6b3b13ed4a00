//! When a query stops waiting.

#[derive(Clone, Copy)]
pub struct Deadline {
    /// For its present wait.
    pub ms: u64,
    clients_ms: u64,
}

impl Deadline {
    pub fn at(ms: u64) -> Deadline {
        Deadline { ms, clients_ms: ms }
    }

    /// Cuts the wait in this partition short.
    pub fn no_later_than(self, ms: u64) -> Deadline {
        Deadline { ms: self.ms.min(ms), ..self }
    }

    /// What the next partition gets. A search that starts over there must wait for verdicts as long as its client does.
    pub fn left_ms(self, now_ms: u64) -> u64 {
        self.clients_ms.saturating_sub(now_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_short_wait_in_one_partition_leaves_the_next_all_of_the_clients_time() {
        let deadline = Deadline::at(10_000).no_later_than(250).no_later_than(350);
        assert_eq!((deadline.ms, deadline.left_ms(200)), (250, 9_800));
    }
}
