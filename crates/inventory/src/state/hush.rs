//! Closures and changes of rules have no end, and solo blocks do. So in a long outage a side *hushes* its base chain.
//!
//! The base chain then only notes which pools have changed, and answers wait only for what it has sent before. After the merge the side asks
//! for what it has missed, and is told the present state of each such pool, some in each block. From its hush to the end of
//! that it is *stale*, its partition puts off whatever depends on a policy, and reads take the policies from the base chain.

use chimera_ops::Lot;
use chimera_ops::wire::PoolDigest;
use chimera_types::{Draft, PartitionId};

use crate::channels::Item;
use crate::policy::hush::{Hearing, Ticket};
use crate::state::side::{Side, SideSummary};

/// One block tells of so many pools.
const STEP_POOLS: usize = 8_192;
/// No side has asked with this.
const UNASKED: Ticket = 0;

impl SideSummary {
    pub fn is_stale(&self) -> bool {
        self.hearing != Hearing::Current
    }

    /// A side that catches up, and has acknowledged enough to be told more. After a recovery the base chain listens first.
    pub fn next_to_catch_up(&self) -> Option<(PartitionId, Ticket)> {
        self.held_back.sides.iter().find_map(|(&side, hearing)| match *hearing {
            Hearing::CatchingUp(ticket) if self.serves_pulls_to(side) && !self.mending.awaits(side) => {
                Some((side, ticket))
            }
            _ => None,
        })
    }
}

/// In a shared partition.
impl Side {
    pub fn hush(&mut self) {
        if self.summary.rules.hushes_solo_sides() && self.summary.hearing != Hearing::Hushed {
            self.declare(Hearing::Hushed, &Item::Hush);
        }
    }

    /// In a joint block.
    pub fn ask_for_missed_news(&mut self, draft: &Draft) {
        if self.summary.hearing == Hearing::Hushed {
            // Blocks can share a time, and after a recovery a height.
            let ticket = draft.time_ms.wrapping_add(draft.height);
            self.declare(Hearing::CatchingUp(ticket), &Item::CatchUp(ticket));
        }
    }

    fn declare(&mut self, hearing: Hearing, item: &Item) {
        self.summary.hearing = hearing;
        self.send(self.base, item);
        self.summary.v2.pulls.urgent_sends += 1;
    }

    pub fn on_caught_up(&mut self, ticket: Ticket) {
        if self.summary.hearing == Hearing::CatchingUp(ticket) {
            self.summary.hearing = Hearing::Current;
        }
    }

    /// In a recovery, since either end may have lost what the other remembers. Only a side that says so again stays hushed.
    pub fn renew_hush(&mut self) {
        if self.summary.is_stale() {
            self.declare(Hearing::Hushed, &Item::Hush);
        }
        let sides = &mut self.summary.held_back.sides;
        sides.clone().keys().for_each(|&side| sides.insert_mut(side, Hearing::CatchingUp(UNASKED)));
    }
}

/// On the base chain.
impl Side {
    pub fn on_hush(&mut self, side: PartitionId) {
        // So whoever sees the arrival of what is held back also sees that the side is stale.
        self.send(side, &Item::Hush);
        self.summary.v2.pulls.urgent_sends += 1;
        self.summary.held_back.sides.insert_mut(side, Hearing::Hushed);
        self.heed_wish_for_no_pulls(side);
    }

    pub fn on_catch_up(&mut self, side: PartitionId, ticket: Ticket) {
        self.summary.held_back.sides.insert_mut(side, Hearing::CatchingUp(ticket));
        self.forget_wishes_of(side);
        self.go_on_catching_up();
    }

    /// Takes one step, if one is due.
    pub fn go_on_catching_up(&mut self) {
        let Some((side, ticket)) = self.summary.next_to_catch_up() else { return };
        for pool in Vec::from_iter(self.summary.held_back.pools_of(side).take(STEP_POOLS)) {
            self.tell_missed(side, pool);
        }
        if self.summary.held_back.pools_of(side).next().is_none() {
            self.summary.held_back.sides.remove_mut(&side);
            self.send(side, &Item::CaughtUp(ticket));
        }
        self.summary.v2.pulls.urgent_sends += 1;
    }

    /// Like [`Side::send`], for an item that the base chain has yet to apply.
    pub fn send_or_hold_back(&mut self, side: PartitionId, item: &Item) -> u64 {
        self.hold_back(side, item).unwrap_or_else(|| self.send(side, item))
    }

    /// Keeps an operator's item, which the base chain has yet to apply, from a hushed side, and returns the count of transfers
    /// so far. It counts as having arrived with those, so changes still come into force in their order.
    ///
    /// A solo side still sends units home and answers the rounds of caps. What bears on those goes there, behind all that
    /// it has missed of the pool.
    fn hold_back(&mut self, side: PartitionId, item: &Item) -> Option<u64> {
        let hearing = *self.summary.held_back.sides.get(&side)?;
        let pool = self.pools.find(&match item {
            Item::Close(Lot { pool: name, .. }, _) | Item::PoolRules(name, _) | Item::Retire(name) => {
                PoolDigest::of(name)
            }
            Item::Quota(digest, ..) => *digest,
            _ => return None,
        })?;
        let only_bears_on_sales = match item {
            Item::Close(..) => !self.is_shared(pool),
            Item::PoolRules(_, rules) => rules.shared == self.is_shared(pool),
            _ => false,
        };
        if hearing == Hearing::Hushed && only_bears_on_sales {
            self.summary.held_back.missed.insert_mut((side, pool), ());
            return Some(self.summary.channels.get(&side)?.head.sent + u64::from(self.sending.contains_key(&side)));
        }
        self.tell_missed(side, pool);
        None
    }

    /// Tells a side the present policy of a pool, if it has missed a change. A recovery may have retired it everywhere.
    pub fn tell_missed(&mut self, side: PartitionId, pool: u32) {
        let was_missed = self.summary.held_back.missed.remove_mut(&(side, pool));
        if was_missed && self.pools.has(pool) && !self.pools.get(pool).is_retired() {
            self.send(side, &Item::Restated(self.pools.name_text(pool), self.summary.v2.policies.get_or_default(pool)));
        }
    }

    /// Whether what a side says of a pool after a recovery is older than what the base chain remembers.
    pub fn knows_better_than(&self, side: PartitionId, name: &str) -> bool {
        let held_back = &self.summary.held_back;
        held_back.is_hushed(side)
            && self.pools.find(&PoolDigest::of(name)).is_some_and(|pool| held_back.missed.contains_key(&(side, pool)))
    }
}
