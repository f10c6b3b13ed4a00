//! In which order a worker visits the partitions that have something to do.
//!
//! One account can keep thousands of them at work. So the turns go to the parties, and each party's partitions share its turns.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{Excluded, Unbounded};

use chimera_types::{PartitionId, Party};

/// How long before a partition's last block an author still counts as its user.
const USE_LIFE_MS: u64 = 10_000;

/// The parties that have lately had entries in a partition, each with the time of its last.
#[derive(Default)]
pub(crate) struct Users {
    parties: BTreeMap<Party, u64>,
    /// It only has upkeep to do, which takes none of their turns.
    pub can_wait: bool,
}

impl Users {
    pub fn note_block(&mut self, authors: &[Party], time_ms: u64) {
        if !authors.is_empty() {
            self.parties.retain(|_, last_ms| time_ms < last_ms.saturating_add(USE_LIFE_MS));
            self.parties.extend(authors.iter().map(|&author| (author, time_ms)));
        }
    }
}

#[derive(Default)]
pub(super) struct Rota {
    /// None is empty. The partitions without users, and those that can wait, have one together.
    queues: BTreeMap<Option<Party>, VecDeque<PartitionId>>,
    last_turn: Option<Party>,
}

impl Rota {
    /// It joins the shortest of its users' queues, so no party can slow another down by using the same partition.
    pub fn push(&mut self, partition: PartitionId, users: &Users) {
        let parties = users.parties.keys().copied().filter(|_| !users.can_wait);
        let user = parties.min_by_key(|&user| self.queues.get(&Some(user)).map_or(0, VecDeque::len));
        self.queues.entry(user).or_default().push_back(partition);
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

    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many visits come before that of a partition with these blocks, behind 400 of one account and 100 unused ones.
    fn wait(blocks: &[(&str, u64)]) -> usize {
        let users = |blocks: &[(&str, u64)]| {
            let mut users = Users::default();
            blocks.iter().for_each(|&(author, time_ms)| users.note_block(&[Party::account(author)], time_ms));
            users.note_block(&[], u64::MAX);
            users
        };
        let mut rota = Rota::default();
        (0..400).for_each(|number| rota.push(PartitionId::listed(number), &users(&[("hog", 0)])));
        (400..500).for_each(|number| rota.push(PartitionId::listed(number), &users(&[])));
        rota.push(PartitionId::listed(500), &users(blocks));
        let order = Vec::from_iter(std::iter::from_fn(|| rota.pop()));
        assert!(order.len() == 501 && rota.is_empty());
        order.iter().position(|&partition| partition == PartitionId::listed(500)).unwrap()
    }

    #[test]
    fn an_account_in_many_partitions_has_no_more_turns_than_its_rival_even_in_the_rivals_partition() {
        assert!(wait(&[("rival", 0)]) <= 2 && wait(&[("rival", 0), ("hog", 1)]) <= 2);
        assert_eq!([wait(&[("hog", 0)]), wait(&[("rival", 0), ("hog", USE_LIFE_MS)])], [500; 2]);
    }
}
