//! One bound on what all of a process's partitions keep in memory only to be quicker. It has no effect on the state.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

const BYTES_DEFAULT: usize = 512 << 20;

#[derive(Clone)]
pub struct MemoryBudget {
    limit: usize,
    used: Arc<AtomicUsize>,
}

/// What one cache holds of a budget, until it is dropped.
#[derive(Default)]
pub struct Claim {
    budget: MemoryBudget,
    held: usize,
}

/// Whether a cache will soon be asked again to fit its room.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Activity {
    Working,
    Resting,
}

impl Default for MemoryBudget {
    fn default() -> MemoryBudget {
        MemoryBudget::new(BYTES_DEFAULT)
    }
}

impl MemoryBudget {
    pub fn new(limit: usize) -> MemoryBudget {
        MemoryBudget { limit, used: Arc::default() }
    }

    pub fn used(&self) -> usize {
        self.used.load(Relaxed)
    }

    pub fn claim(&self) -> Claim {
        Claim { budget: self.clone(), held: 0 }
    }
}

impl Claim {
    /// A cache at work may hold as much as it leaves free, so those come to even shares. One at rest gives nothing back
    /// later, so all such leave half of the budget.
    pub fn room(&self, activity: Activity) -> usize {
        let (limit, others) = (self.budget.limit, self.budget.used().saturating_sub(self.held));
        match activity {
            Activity::Working => limit.saturating_sub(others) / 2,
            Activity::Resting => (limit / 2).saturating_sub(others),
        }
    }

    pub fn hold(&mut self, bytes: usize) {
        let change = bytes.wrapping_sub(std::mem::replace(&mut self.held, bytes));
        self.budget.used.fetch_add(change, Relaxed);
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.hold(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_resting_caches_leave_working_ones_even_shares_of_half() {
        let budget = MemoryBudget::new(8_000);
        let mut claims = Vec::from_iter((0..2_003).map(|_| budget.claim()));
        let (resting, working) = claims.split_at_mut(2_000);
        resting.iter_mut().for_each(|claim| claim.hold(claim.room(Activity::Resting).min(300)));
        for _ in 0..20 {
            working.iter_mut().for_each(|claim| claim.hold(claim.room(Activity::Working)));
        }
        assert!(working.iter().all(|claim| claim.held.abs_diff(1_000) <= 1) && budget.used() <= 7_003);
        drop(claims);
        assert_eq!(budget.used(), 0);
    }
}
