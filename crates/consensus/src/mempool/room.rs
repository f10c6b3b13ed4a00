//! The room in a leader's queue that all other validators share, however many they are.
//!
//! Refusing entries once it is full would let faulty validators shut out the rest, who would then blame the leader. So an
//! entry is always taken, and whoever has sent the most for its weight makes way. What each has queued is no good measure,
//! since many small floods could then outlast one large transfer.

use std::collections::BTreeMap;

use chimera_types::{Committee, Identity, Member};

use super::{QUEUED_MAX, Usage};

/// What keeping an entry takes besides its bytes.
const ENTRY_BYTES: usize = QUEUED_MAX.bytes / QUEUED_MAX.count;

impl Usage {
    pub(super) fn room(self) -> u64 {
        (self.bytes + self.count * ENTRY_BYTES) as u64
    }
}

#[derive(Default)]
pub(super) struct Room {
    pub usage: Usage,
    /// What each validator has sent since it was last empty.
    pub sent: BTreeMap<Identity, Usage>,
}

impl Room {
    /// Who must give an entry up, if they take more `bytes`. Nobody does while it `holds` no more than its weight's part.
    pub fn evictee(&self, committee: &Committee, bytes: u64, holds: impl Fn(Identity) -> Usage) -> Option<Identity> {
        if self.usage.room() <= bytes {
            return None;
        }
        let part_of = |member: &Member| -> u64 {
            let per_ledger = bytes / committee.sets().len() as u64;
            let weights = member.weights.iter().zip(committee.totals());
            weights.map(|(&weight, total)| per_ledger * u64::from(weight) / total).sum()
        };
        let excess = |(&validator, sent): (&Identity, &Usage)| {
            let part = committee.index_of(&validator).map_or(0, |seat| part_of(&committee.members()[seat]));
            (holds(validator).room() > part)
                .then(|| ((u128::from(sent.room()) << 32) / u128::from(part + 1), validator))
        };
        self.sent.iter().filter_map(excess).max().map(|(_, validator)| validator)
    }
}
