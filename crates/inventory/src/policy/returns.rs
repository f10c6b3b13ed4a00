//! The pools of a shared partition that [owe units](crate::state::debts), and may have free ones to return to the base chain.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::storage::Tree;

/// A leader records a verdict only about once a second, however many blocks it makes.
const VERDICT_GAP_MS: u64 = 250;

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

    /// When a block should come for them, after one of this time. A solo one brings no verdict.
    pub fn due_ms(&self, time_ms: u64, is_solo: bool) -> Option<u64> {
        let for_verdict = (!is_solo && !self.unsettled.is_empty()).then_some(time_ms.saturating_add(VERDICT_GAP_MS));
        (!self.due.is_empty()).then_some(time_ms).or(for_verdict)
    }

    pub fn take_next(&mut self) -> Option<u32> {
        let pool = *self.due.first()?.0;
        self.due.remove_mut(&pool);
        Some(pool)
    }
}
