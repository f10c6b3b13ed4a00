//! A *leap* is a recovery's block that passes over handovers whose blocks are lost.
//!
//! A handover that anybody can prove must stand: verifiers and partners have it, and would take another for a rival. So the
//! newest proven set signs the recovery, at the height after its own handover, on top of the last block that is left. To all
//! who follow only handovers that is an ordinary one. Only a replica sees that its parent is of an earlier epoch.

use std::collections::VecDeque;

use chimera_types::{Draft, Hash, Header, Height, LedgerId, Link, SetId, Sets};

use crate::safety::tree::{Node, Tree};

/// Centuries of blocks. A faulty partner can make up a handover at any height, and must not use up the rest.
const HEIGHT_MAX: Height = 1 << 40;
/// Only a faulty ledger makes more in the life of a process.
const REMEMBERED_MAX: usize = 64;

/// For a block that has the form of a leap, the ordinary child of its parent that it stands for.
pub(crate) fn without_gap(tree: &Tree, Header { draft, results }: &Header) -> Option<Draft> {
    let &[link] = &draft.links[..] else { return None };
    let parent = tree.get(&link.parent)?;
    let ordinary = match parent.child_link(link.set.ledger)? {
        // Any set can begin a side.
        origin if origin.set.is_unknown() => link,
        ordinary => (ordinary.set < link.set).then_some(ordinary)?,
    };
    let fits = (parent.height() + 2..HEIGHT_MAX).contains(&draft.height) && results.handovers.len() == 1;
    fits.then(|| Draft { height: parent.height() + 1, links: vec![ordinary], ..draft.clone() })
}

/// The link and the height of a recovery's block on `parent`. It is a leap unless the parent leads to the latest set.
pub(crate) fn place_after(sets: &Sets, ledger: LedgerId, parent: &Node) -> (Link, Height) {
    let handed_over = sets.last_handover(ledger).map_or(0, |last| last.header.draft.height);
    (Link { set: sets.latest(ledger).id, parent: parent.hash }, parent.height().max(handed_over) + 1)
}

/// What the handovers alone show of a leap.
#[derive(Clone, Copy)]
pub(crate) struct Leap {
    set: SetId,
    block: Hash,
    height: Height,
    time_ms: u64,
}

impl Leap {
    /// `header` is that of a handover which ends the epoch of `set`.
    pub fn of(sets: &Sets, set: SetId, header: &Header) -> Option<Leap> {
        let (passed, &Draft { height, time_ms, .. }) =
            (sets.handover(set).filter(|passed| !passed.is_opening())?, &header.draft);
        let is_next = height.checked_sub(1) == Some(passed.header.draft.height);
        let is_leap = is_next && header.draft.link(set.ledger)?.parent != passed.header.hash();
        is_leap.then(|| Leap { set, block: header.hash(), height, time_ms })
    }

    /// Whether it has passed over an executed block. It has its parent's time, and no committed ancestor is later.
    pub fn drops(&self, tree: &Tree, block: &Hash) -> bool {
        let mut chain = tree.chain(self.set.ledger, block).peekable();
        let is_earlier = |node: &&&Node| node.draft().link(self.set.ledger).is_some_and(|link| link.set <= self.set);
        let Some(node) = chain.peek().filter(is_earlier).filter(|node| node.hash != self.block) else { return false };
        node.height() + 1 >= self.height
            || chain.find(|node| node.committed).is_some_and(|node| node.draft().time_ms > self.time_ms)
    }
}

/// The leaps beyond a replica's root. Their handovers may no longer be in memory.
#[derive(Default)]
pub(crate) struct Leaps(VecDeque<Leap>);

impl Leaps {
    /// Looks at the handovers from the end of a set's epoch on.
    pub fn note_from(&mut self, sets: &Sets, first: SetId) {
        let first = if first.is_unknown() { sets.first(first.ledger).id } else { first };
        for set in (first.epoch..sets.latest(first.ledger).id.epoch)
            .take_while(|_| sets.has_begun(first.ledger))
            .map(|epoch| SetId { epoch, ..first })
        {
            self.0.extend(sets.handover(set.next()).and_then(|end| Leap::of(sets, set, &end.header)));
            self.0.drain(..self.0.len().saturating_sub(REMEMBERED_MAX));
        }
    }

    /// Whether a block is from the epochs that one of them ends, and later than its parent.
    pub fn pass_over(&self, Header { draft, .. }: &Header) -> bool {
        let is_ended = |leap: &&Leap| draft.link(leap.set.ledger).is_some_and(|link| link.set <= leap.set);
        self.0.iter().filter(is_ended).any(|leap| draft.time_ms > leap.time_ms)
    }

    pub fn have_dropped(&self, tree: &Tree, ledger: LedgerId, block: &Hash) -> bool {
        self.0.iter().any(|leap| leap.set.ledger == ledger && leap.drops(tree, block))
    }
}
