//! Questions for a block that this relay is still fetching itself.
//!
//! When a leader dies, a whole region may lack its last blocks. They then cross the ocean once, and go down the tree.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Hash, Height, Identity};

use crate::context::Context;
use crate::durations::PARKED_FOR;
use crate::safety::tree::Tree;

/// One for each validator: the height above which it wants blocks, the highest, and when it is answered in any case.
#[derive(Default)]
pub(crate) struct ParkedFetches(BTreeMap<Identity, (Height, Hash, Duration)>);

impl ParkedFetches {
    /// Returns whether the answer will come later.
    pub fn park(&mut self, cx: &Context, tree: &Tree, from: Identity, above: Height, block: Option<Hash>) -> bool {
        let lacked = block.filter(|block| !tree.contains(block) && above >= tree.root().height());
        let Some(block) = lacked.filter(|_| cx.members.is_validator(&from)) else { return false };
        self.0.insert(from, (above, block, cx.now.monotonic + PARKED_FOR));
        true
    }

    /// Those whose block has come, or won't.
    pub fn take_due(&mut self, cx: &Context, tree: &Tree, is_fetching: bool) -> Vec<(Identity, Height, Hash)> {
        let is_due = |_: &_, (_, block, until): &mut (_, _, _)| {
            !is_fetching || tree.contains(block) || cx.now.monotonic >= *until
        };
        self.0.extract_if(.., is_due).map(|(peer, (above, block, _))| (peer, above, block)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Forest, context, peer};

    #[test]
    fn a_validators_question_waits_for_its_block_but_not_for_long() {
        let (mut cx, mut parked, mut ours, mut theirs) =
            (context(0), ParkedFetches::default(), Forest::new(), Forest::new());
        let block = theirs.joint(theirs.root(), 0);
        let questions = [(1, block), (2, Hash::ZERO), (3, ours.root()), (9, block)];
        let waits = questions.map(|(asker, block)| parked.park(&cx, &ours.tree, peer(asker), 0, Some(block)));
        assert!(waits == [true, true, false, false] && parked.take_due(&cx, &ours.tree, true).is_empty());
        ours.joint(ours.root(), 0);
        assert_eq!(parked.take_due(&cx, &ours.tree, true), [(peer(1), 0, block)]);
        cx.now.monotonic += PARKED_FOR;
        assert_eq!(parked.take_due(&cx, &ours.tree, true), [(peer(2), 0, Hash::ZERO)]);
    }
}
