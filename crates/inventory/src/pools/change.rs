//! What an effect in the journal does to a pool.

use chimera_ops::{Run, Units};

/// In place of the number of a pool that the side doesn't have.
pub const UNKNOWN_POOL: u32 = u32::MAX;
/// In place of the number of a pool that has only its tombstone.
pub const PRUNED_POOL: u32 = u32::MAX - 1;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Change {
    /// A booking takes free units.
    Take,
    /// A booking gives units back.
    Free,
    /// Units enter the partition, free.
    Arrive,
    /// Free units leave the partition.
    Leave,
    /// The base chain learns that the ledger has these units somewhere.
    Issue,
    Revoke,
    Retire,
    Reopen,
    /// A solo ledger frees the units of an overdue hold. That is its own business, and never voided.
    Lapse,
    Unlapse,
    /// Stands for an effect that a snapshot left out, so that it is counted. It changes nothing.
    Inferred,
}

impl Change {
    pub fn inverse(self) -> Change {
        match self {
            Change::Take => Change::Free,
            Change::Free => Change::Take,
            Change::Arrive => Change::Leave,
            Change::Leave => Change::Arrive,
            Change::Issue => Change::Revoke,
            Change::Revoke => Change::Issue,
            Change::Retire => Change::Reopen,
            Change::Reopen => Change::Retire,
            Change::Lapse => Change::Unlapse,
            Change::Unlapse => Change::Lapse,
            Change::Inferred => Change::Inferred,
        }
    }

    pub fn is_marketplace(self) -> bool {
        matches!(self, Change::Take | Change::Free)
    }

    pub fn apply_to_free(self, free: &mut Units, run: Run) {
        match self {
            Change::Take | Change::Leave | Change::Unlapse => free.remove(run),
            Change::Free | Change::Arrive | Change::Lapse => free.insert(run),
            _ => {}
        }
    }

    pub fn apply_to_present(self, present: &mut Units, run: Run) {
        match self {
            Change::Leave => present.remove(run),
            Change::Arrive => present.insert(run),
            _ => {}
        }
    }
}

#[derive(Debug, Clone, Copy)]
pub struct Effect {
    pub pool: u32,
    pub run: Run,
    pub change: Change,
    /// The pool's stamp before this effect.
    pub stamp: u32,
}
