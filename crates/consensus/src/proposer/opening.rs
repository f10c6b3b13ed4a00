//! Where a new leader builds. A wrong choice only costs the ballot: voters check their own locks.

use std::collections::BTreeSet;

use chimera_types::{Ballot, Hash, Height, LedgerId, Link};

use crate::acceptor::Mark;
use crate::safety::tree::{Node, Tree};

/// What a leader knows of one ledger's chain, once it has executed the highest decision.
pub(crate) struct Tip {
    pub ledger: LedgerId,
    pub decided: (Height, Hash),
    /// The highest polka that can be proved, and the leader's own lock.
    pub polka: Option<Mark>,
    pub lock: Option<Mark>,
}

/// A ballot's first proposal.
#[derive(Debug, PartialEq)]
pub(crate) enum Opening {
    Repropose(Hash),
    Build(Vec<Link>),
}

/// Whether the last block of a leader that has stopped can be proposed again at once. If that leader was correct, it
/// extends every lock, so reports needn't be waited for. If not, voters refuse it, and the next leader waits.
pub(crate) fn can_inherit(tree: &Tree, ballot: &Ballot, tips: &[Tip], last: &Node) -> bool {
    let fits = |&Tip { ledger, decided, polka, lock }: &Tip| {
        let mut known = lock.into_iter().chain(polka).filter(|mark| mark.height > decided.0);
        let mut undecided = tree.chain(ledger, &last.hash).take_while(|node| node.height() > decided.0);
        last.height() > decided.0
            && tree.extends(ledger, &last.hash, &decided.1)
            && known.all(|mark| tree.extends(ledger, &last.hash, &mark.block))
            && undecided.all(|node| !node.draft().is_merge() && node.next_sets.is_empty())
    };
    last.draft().sets() == ballot.sets && tips.iter().all(fits)
}

/// Builds on each ledger's highest polka. `None` while a block is missing, or if the ballot can't be opened at all.
pub(super) fn choose(tree: &Tree, ballot: &Ballot, tips: &[Tip], locks: &[(LedgerId, Mark)]) -> Option<Opening> {
    let parent_of = |tip: &Tip| {
        let reported = locks.iter().filter(|(ledger, _)| *ledger == tip.ledger).map(|&(_, lock)| lock);
        let best = unproven_lock(tree, ballot, tip, reported).or(tip.polka).filter(|best| best.height > tip.decided.0);
        tree.get(&best.map_or(tip.decided.1, |best| best.block))
    };
    let parents: Vec<_> = tips.iter().map(parent_of).collect::<Option<_>>()?;
    // A leader that is still catching up may know less of one chain than another has settled. That merge would be invalid.
    let settled = parents.iter().map(|parent| parent.draft().settled).max()?;
    if parents.iter().any(|parent| parent.height() < settled) {
        return None;
    }
    let parent = parents[0];
    let undecided = |ledger| !parent.decided_through.contains_key(&ledger) && !parent.committed;
    let same_sets = ballot.sets.iter().all(|set| parent.draft().sets().contains(set));
    // A merge that only some ledgers kept is proposed again like any other block.
    if parents.iter().all(|other| other.hash == parent.hash) && same_sets && ballot.ledgers().any(undecided) {
        return Some(Opening::Repropose(parent.hash));
    }
    // A handover that its ledger hasn't decided can't be merged. That ledger will settle it in a solo round.
    let links = ballot.sets.iter().zip(&parents).map(|(&set, parent)| parent.child_link_under(set));
    links.collect::<Option<_>>().map(Opening::Build)
}

/// A reported lock above every provable polka, to try building on. It comes of a faulty aggregator, which passed on good
/// MACs with a bad signature, of a damaged disk that held the only copy of a polka, or of a lying reporter. Successive
/// ballots try each highest claim in turn, and only the leader's own lock, until one wins a polka.
fn unproven_lock(tree: &Tree, ballot: &Ballot, tip: &Tip, reported: impl Iterator<Item = Mark>) -> Option<Mark> {
    let (ledger, best) = (tip.ledger, tip.polka?);
    let plausible = |lock: &Mark| {
        let placed =
            tree.get(&lock.block).is_some_and(|node| node.height() == lock.height && node.next_sets.is_empty());
        let mut above = tree.chain(ledger, &lock.block).take_while(|node| node.height() > best.height);
        let ordinary = above.all(|node| !node.draft().is_merge());
        *lock > best && placed && ordinary && tree.extends(ledger, &lock.block, &best.block)
    };
    let own = tip.lock.filter(plausible);
    let claims: BTreeSet<Mark> = reported.filter(plausible).chain(own).collect();
    let outdone =
        |lock: &&Mark| claims.iter().any(|other| other > *lock && tree.extends(ledger, &other.block, &lock.block));
    let highest: Vec<_> = claims.iter().filter(|lock| !outdone(lock)).collect();
    // Steps of the golden ratio reach each choice within a few ballots, and keep no rhythm with the cycle of leaders.
    let fraction = ballot.term.wrapping_add(ballot.round).wrapping_mul(0x9E37_79B9);
    let turn = (u64::from(fraction) * (highest.len() as u64 + 1)) >> u32::BITS;
    highest.get(turn as usize).map(|lock| **lock).or(own)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::testing::{A, B, Forest, joint_ballot};

    #[test]
    fn no_merge_is_built_on_less_of_a_chain_than_another_has_settled() {
        let mut forest = Forest::new();
        let first = forest.joint(forest.root(), 0);
        let second = forest.joint(first, 0);
        let solo = forest.solo(B, second, 0);
        let mut settling = forest.node(solo).block.clone();
        Arc::make_mut(&mut settling).header.draft.settled = 2;
        let solo = settling.header.hash();
        forest.tree.insert(Node::new(solo, settling, 0));
        let tip =
            |ledger, block| Tip { ledger, decided: (forest.node(block).height(), block), polka: None, lock: None };
        let opens = |own| choose(&forest.tree, &joint_ballot(1), &[tip(A, own), tip(B, solo)], &[]).is_some();
        assert_eq!([first, second].map(opens), [false, true]);
    }
}
