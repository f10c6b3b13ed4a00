//! Works out, from what a leader was sent, in which of its blocks a flood's victim was rightly in no queue.
//!
//! The limits are stated again here, so that a leader that drops a batch sooner gets no excuse.

use std::collections::BTreeMap;

use chimera_ops::limits::ACCOUNT_BATCH_WORK_MAX;
use chimera_types::{Hash, Height};

use crate::world::{Micros, SECOND};

/// How long a leader keeps an entry. A repeat in that time doesn't prolong it.
const LIFETIME: Micros = 5 * SECOND;
/// Fewer batches can't fill a throttled account's room.
const ROOM_BATCHES: usize = 250_000_u64.div_ceil(ACCOUNT_BATCH_WORK_MAX) as usize;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Absence {
    /// Each offer so far met a backlog that could fill its account's room.
    TurnedAway,
    /// Its time in the queue ran out, and it hasn't been offered since.
    Expired,
    /// The block follows a merge that is later than the era of every copy offered, so none of them could book in it.
    Stale,
}

/// One validator's queue, as far as the victim's gateway fills it.
#[derive(Default)]
pub struct Queue {
    /// When each batch of the backlog was last offered.
    backlog: BTreeMap<Hash, Micros>,
    victim: Option<Wait>,
    /// The blocks that it made without the victim, since the last offer and before it.
    unconfirmed: BTreeMap<Hash, Absence>,
    confirmed: BTreeMap<Hash, Absence>,
}

struct Wait {
    since: Micros,
    found_room: bool,
    /// The latest for which it came sealed.
    era: Height,
}

impl Queue {
    pub fn forget_victim(&mut self) {
        *self = Queue { backlog: std::mem::take(&mut self.backlog), ..Queue::default() };
    }

    pub fn on_backlog(&mut self, batch: Hash, now: Micros) {
        self.backlog.insert(batch, now);
    }

    pub fn may_hold(&self, batch: &Hash, now: Micros) -> bool {
        self.backlog.get(batch).is_some_and(|at| now < at + LIFETIME)
    }

    /// What `is_relayed` uses a validator's room, and not the account's.
    pub fn on_victim(&mut self, is_relayed: bool, era: Height, now: Micros) {
        self.confirmed.append(&mut self.unconfirmed);
        self.backlog.retain(|_, at| now < *at + LIFETIME);
        self.victim.take_if(|wait| now >= wait.since + LIFETIME);
        let wait = self.victim.get_or_insert(Wait { since: now, found_room: false, era });
        wait.era = wait.era.max(era);
        wait.found_room |= is_relayed || self.backlog.len() < ROOM_BATCHES;
    }

    /// The validator has executed a block with this batch.
    pub fn on_ordered(&mut self, batch: &Hash) {
        self.backlog.remove(batch);
    }

    pub fn on_own_block(&mut self, block: Hash, has_victim: bool, era: Height, now: Micros) {
        let Some(wait) = &self.victim else { return };
        if has_victim {
            // So it has had the batch ever since the last offer.
            self.unconfirmed.clear();
            self.victim = None;
        } else if wait.era < era {
            self.unconfirmed.insert(block, Absence::Stale);
        } else if now >= wait.since + LIFETIME {
            self.unconfirmed.insert(block, Absence::Expired);
        } else if !wait.found_room {
            self.unconfirmed.insert(block, Absence::TurnedAway);
        }
    }

    pub fn absence_in(&self, block: &Hash) -> Option<Absence> {
        self.confirmed.get(block).or(self.unconfirmed.get(block)).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn hash(number: u64) -> Hash {
        Hash::of("", &number)
    }

    fn behind(backlog: usize) -> Queue {
        let mut queue = Queue::default();
        (0..backlog as u64).for_each(|number| queue.on_backlog(hash(number), 0));
        queue.on_victim(false, 0, 0);
        queue
    }

    fn pass_over(queue: &mut Queue, now: Micros) -> Option<Absence> {
        queue.on_own_block(hash(now), false, 0, now);
        queue.absence_in(&hash(now))
    }

    #[test]
    fn a_batch_counts_as_turned_away_only_until_an_offer_finds_room() {
        assert_eq!(pass_over(&mut behind(ROOM_BATCHES - 1), 1), None);
        for is_relayed in [false, true] {
            let mut queue = behind(ROOM_BATCHES);
            if !is_relayed {
                queue.on_ordered(&hash(0));
            }
            assert_eq!(pass_over(&mut queue, 1), Some(Absence::TurnedAway));
            queue.on_victim(is_relayed, 0, 2);
            assert_eq!(pass_over(&mut queue, 3), None);
        }
    }

    #[test]
    fn a_batch_counts_as_expired_only_from_the_end_of_its_time_to_the_next_offer() {
        let mut queue = behind(1);
        queue.on_victim(false, 0, SECOND);
        assert_eq!(pass_over(&mut queue, LIFETIME - 1), None);
        assert_eq!(pass_over(&mut queue, LIFETIME), Some(Absence::Expired));
        queue.on_victim(false, 0, LIFETIME + 1);
        assert_eq!(pass_over(&mut queue, LIFETIME + 2), None);
    }

    #[test]
    fn a_leader_that_orders_the_batch_without_another_offer_loses_its_excuse() {
        for (at, is_offered_again) in [(1, false), (1, true), (LIFETIME, false), (LIFETIME, true)] {
            let mut queue = behind(ROOM_BATCHES);
            pass_over(&mut queue, at);
            if is_offered_again {
                queue.on_victim(false, 0, at + 1);
            }
            queue.on_own_block(hash(0), true, 0, at + 2);
            assert_eq!(queue.absence_in(&hash(at)).is_some(), is_offered_again);
        }
    }

    #[test]
    fn a_batch_counts_as_stale_only_from_the_leaders_new_era_until_it_comes_sealed_for_that() {
        let mut queue = behind(0);
        let pass_over_in = |queue: &mut Queue, era, now| {
            queue.on_own_block(hash(now), false, era, now);
            queue.absence_in(&hash(now))
        };
        assert_eq!(pass_over_in(&mut queue, 0, 1), None);
        assert_eq!(pass_over_in(&mut queue, 7, 2), Some(Absence::Stale));
        // The stale copy may be offered again, before the fresh one or after it.
        for (now, era, absence) in [(3, 0, Some(Absence::Stale)), (4, 7, None), (5, 0, None)] {
            queue.on_victim(false, era, now);
            assert_eq!(pass_over_in(&mut queue, 7, now), absence);
        }
    }

    #[test]
    fn a_leader_that_kept_a_stale_batch_and_ordered_it_late_has_no_excuse() {
        let mut queue = behind(0);
        queue.on_own_block(hash(1), false, 7, 1);
        queue.on_own_block(hash(2), true, 7, 2);
        assert_eq!(queue.absence_in(&hash(1)), None);
    }
}
