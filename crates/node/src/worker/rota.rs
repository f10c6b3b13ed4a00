//! In which order a worker visits the partitions that have something to do.
//!
//! One account can keep thousands of them at work. So the turns go to the parties, and each party's partitions share its turns.
//! A status or a scrape calls all of them at once, so those that are in use have turns apart from the rest.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::{Duration, Instant};

use chimera_types::{PartitionId, Party};

/// How long before a partition's last block an author still counts as its user.
const USE_LIFE_MS: u64 = 10_000;

/// The parties that have lately had entries in a partition, each with the time of its last.
#[derive(Default)]
pub(crate) struct Users {
    parties: BTreeMap<Party, u64>,
    used_at: Option<Instant>,
    /// It only has upkeep to do, which takes none of their turns.
    pub can_wait: bool,
    /// A client waits for it, who may have had no entry there yet.
    pub is_awaited: bool,
}

impl Users {
    pub fn waiting(can_wait: bool) -> Users {
        Users { can_wait, ..Users::default() }
    }

    pub fn note_block(&mut self, authors: &[Party], time_ms: u64, now: Instant) {
        if !authors.is_empty() {
            self.used_at = Some(now);
            self.parties.retain(|_, last_ms| time_ms < last_ms.saturating_add(USE_LIFE_MS));
            self.parties.extend(authors.iter().map(|&author| (author, time_ms)));
        }
    }
}

#[derive(Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    #[default]
    CanWait,
    /// No block with an author has come since the start.
    Unused,
    Awaited,
    Idle(Party),
    InUse(Party),
}

#[derive(Default)]
pub(super) struct Rota {
    /// None is empty.
    queues: BTreeMap<Queue, VecDeque<PartitionId>>,
    last_turn: Queue,
}

impl Rota {
    /// It joins the shortest of its users' queues, so no party can slow another down by using the same partition.
    pub fn push(&mut self, partition: PartitionId, users: &Users, now: Instant) {
        let is_in_use = users.used_at.is_some_and(|at| now < at + Duration::from_millis(USE_LIFE_MS));
        let own = users.parties.keys().map(|&party| if is_in_use { Queue::InUse(party) } else { Queue::Idle(party) });
        let queue = match own.min_by_key(|queue| self.queues.get(queue).map_or(0, VecDeque::len)) {
            _ if users.can_wait => Queue::CanWait,
            Some(queue @ Queue::InUse(_)) => queue,
            _ if users.is_awaited => Queue::Awaited,
            queue => queue.unwrap_or(Queue::Unused),
        };
        self.queues.entry(queue).or_default().push_back(partition);
    }

    pub fn pop(&mut self) -> Option<PartitionId> {
        self.last_turn = *self.queues.range((Excluded(self.last_turn), Unbounded)).chain(&self.queues).next()?.0;
        let queue = self.queues.get_mut(&self.last_turn)?;
        let partition = queue.pop_front();
        if queue.is_empty() {
            self.queues.remove(&self.last_turn);
        }
        partition
    }

    pub fn len(&self) -> usize {
        self.queues.values().map(VecDeque::len).sum()
    }

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many visits come before that of a partition with these blocks, behind 400 of one account and 100 unused ones.
    fn wait(blocks: &[(&str, u64)]) -> usize {
        let now = Instant::now();
        let users = |blocks: &[(&str, u64)]| {
            let mut users = Users::default();
            blocks.iter().for_each(|&(author, time_ms)| users.note_block(&[Party::account(author)], time_ms, now));
            users.note_block(&[], u64::MAX, now);
            users
        };
        let mut rota = Rota::default();
        (0..400).for_each(|number| rota.push(PartitionId::listed(number), &users(&[("hog", 0)]), now));
        (400..500).for_each(|number| rota.push(PartitionId::listed(number), &users(&[]), now));
        rota.push(PartitionId::listed(500), &users(blocks), now);
        let order = Vec::from_iter(std::iter::from_fn(|| rota.pop()));
        assert!(order.len() == 501 && rota.is_empty());
        order.iter().position(|&partition| partition == PartitionId::listed(500)).unwrap()
    }

    #[test]
    fn an_account_in_many_partitions_has_no_more_turns_than_its_rival_even_in_the_rivals_partition() {
        assert!(wait(&[("rival", 0)]) <= 2 && wait(&[("rival", 0), ("hog", 1)]) <= 2);
        assert_eq!([wait(&[("hog", 0)]), wait(&[("rival", 0), ("hog", USE_LIFE_MS)])], [500; 2]);
    }

    #[test]
    fn a_partition_in_use_does_not_wait_behind_its_accounts_idle_ones() {
        let (start, mut rota) = (Instant::now(), Rota::default());
        let now = start + Duration::from_millis(USE_LIFE_MS);
        for (number, used_at) in (0..400).map(|number| (number, start)).chain([(400, now)]) {
            let mut users = Users::default();
            users.note_block(&[Party::account("one")], 0, used_at);
            rota.push(PartitionId::listed(number), &users, now);
        }
        assert!([rota.pop(), rota.pop()].contains(&Some(PartitionId::listed(400))));
    }
}
