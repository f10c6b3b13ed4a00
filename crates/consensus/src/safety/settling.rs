//! Rule 8: what a block may record as settled.

use chimera_types::{Draft, Height};

use super::chain::Chain;
use super::tree::Node;

/// Whether the verdict that a block records is one that this replica has seen, or for a merge, stays in force.
pub(crate) fn settles_truly(chain: &Chain, node: &Node) -> bool {
    let draft = node.draft();
    if draft.is_merge() {
        return chain.tree().stands_on_base(node);
    }
    let Some(parent) = chain.tree().get(&draft.links[0].parent) else { return true };
    if parent.draft().is_merge() && draft.links.len() > 1 {
        return parent.committed;
    }
    draft.settled == parent.draft().settled || draft.settled <= settleable(chain, draft, parent)
}

/// The greatest height that `draft` may settle on top of `parent`, unless it is the joint child of a merge.
pub(crate) fn settleable(chain: &Chain, draft: &Draft, parent: &Node) -> Height {
    let (ledger, settled) = (draft.links[0].set.ledger, parent.draft().settled);
    // This spares a walk down a long solo chain.
    if chain.committed() <= settled {
        return settled;
    }
    // What a joint block settles becomes the base of all that follows.
    let limit = if draft.links.len() > 1 { chain.unanimous_height() } else { Height::MAX };
    let unsettled: Vec<_> = chain.tree().chain(ledger, &parent.hash).take_while(|n| n.height() > settled).collect();
    let committed = unsettled.iter().rev().take_while(|node| node.committed && !node.draft().is_merge());
    committed.take_while(|node| node.height() <= limit).last().map_or(settled, |node| node.height())
}

#[cfg(test)]
mod tests {
    use chimera_types::{Kind, Statement};

    use super::*;
    use crate::testing::{A, B, Forest, joint_ballot, solo_ballot, verified};

    #[test]
    fn a_solo_block_settles_what_every_ledger_decided_and_a_joint_one_only_what_they_decided_together() {
        let mut forest = Forest::new();
        let block = forest.joint(forest.root(), 0);
        let children = [forest.solo(A, block, 0), forest.joint(block, 0)].map(|c| forest.node(c).draft().clone());
        let mut chain = Chain::new(forest.tree);
        let mut after = |ballot, voters: std::ops::Range<u8>| {
            chain.record_decision(&verified(Statement { kind: Kind::TwoA, ballot, height: 1, block }, voters), 0);
            children.each_ref().map(|child| settleable(&chain, child, chain.tree().get(&block).unwrap()))
        };
        assert_eq!(after(solo_ballot(A, 1), 0..4), [0, 0]);
        assert_eq!(after(solo_ballot(B, 1), 4..8), [1, 0]);
        assert_eq!(after(joint_ballot(1), 0..8), [1, 1]);
    }
}
