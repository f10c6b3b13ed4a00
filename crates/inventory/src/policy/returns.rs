//! The pools of a shared partition that [owe units](crate::state::debts), and may have free ones to return to the base chain.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::storage::Tree;

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct Returns {
    due: Tree<u32, ()>,
    /// A merge could still give their free units back to a booking.
    unsettled: Tree<u32, ()>,
}

impl Returns {
    pub fn add(&mut self, pool: u32) {
        self.due.insert_mut(pool, ());
    }

    pub fn await_verdict(&mut self, pool: u32) {
        self.unsettled.insert_mut(pool, ());
    }

    pub fn note_verdict(&mut self) {
        if !self.unsettled.is_empty() {
            std::mem::take(&mut self.unsettled).keys().for_each(|&pool| self.add(pool));
        }
    }

    /// Whether a block should come for them. A solo one brings no verdict.
    pub fn need_block(&self, is_solo: bool) -> bool {
        !self.due.is_empty() || !(is_solo || self.unsettled.is_empty())
    }

    pub fn take_next(&mut self) -> Option<u32> {
        let pool = *self.due.first()?.0;
        self.due.remove_mut(&pool);
        Some(pool)
    }
}
