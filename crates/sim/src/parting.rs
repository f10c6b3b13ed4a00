//! Where and until when a change of suppliers would let a removed account keep its last keys.
//!
//! They go at the end of the first joint block that finds no need for them, so each block is judged by the one before it.

use std::collections::BTreeMap;

use chimera_ops::{Author, DECISION_MARGIN_MS};
use chimera_types::{Draft, Height, PartitionId};

/// What an outcome's block shows of its account's changes.
#[derive(Clone, Copy)]
pub struct Underway {
    /// One of its intents was open, or had ended in a block without a verdict.
    has_intent: bool,
    /// The time of the joint block before.
    earlier_ms: u64,
    /// That of its own block, if it is a new decision.
    decided_ms: Option<u64>,
}

#[derive(Default)]
pub struct Partings {
    /// The time and the settled height of each partition's joint block before the present one, and of that.
    blocks: BTreeMap<PartitionId, [(u64, Height); 2]>,
    /// The last block that began with an open intent of the account.
    intents: BTreeMap<(PartitionId, Author), Height>,
    /// Of the decisions that have been judged.
    decided_ms: BTreeMap<(PartitionId, Author), u64>,
}

impl Partings {
    /// A joint block begins, in which these accounts have open intents.
    pub fn begin(&mut self, draft: &Draft, intending: impl Iterator<Item = Author>) {
        let blocks = self.blocks.entry(draft.partition).or_default();
        *blocks = [blocks[1], (draft.time_ms, draft.settled)];
        self.intents.extend(intending.map(|author| ((draft.partition, author), draft.height)));
    }

    pub fn underway(&self, draft: &Draft, author: &Author, decides: bool) -> Underway {
        let [(earlier_ms, settled), _] = self.blocks.get(&draft.partition).copied().unwrap_or_default();
        let has_intent = self.intents.get(&(draft.partition, author.clone())).is_some_and(|&last| last > settled);
        Underway { has_intent, earlier_ms, decided_ms: decides.then_some(draft.time_ms) }
    }

    /// Takes each outcome in order, and returns whether its account still needed its keys. One that `is_removed` gains no time.
    pub fn needs_keys(&mut self, account: (PartitionId, Author), underway: Underway, is_removed: bool) -> bool {
        let is_recent = self.decided_ms.get(&account).is_some_and(|at| underway.earlier_ms < at + DECISION_MARGIN_MS);
        self.decided_ms.extend(underway.decided_ms.filter(|_| !is_removed).map(|at| (account, at)));
        underway.has_intent || is_recent
    }
}
