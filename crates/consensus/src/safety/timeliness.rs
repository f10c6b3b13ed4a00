//! Rules 5 and 6: what lets a validator believe a block's time, and with it the end of holds.
//!
//! A vote decides a block's ancestors too, so each of them must be timely, or have been when this validator voted for
//! it, or lie under a polka. That alone could deadlock: a polka with one bad signature locks validators on a block that
//! nobody can prove, and that grows old. Over a third of the ledger voted for it though, and will again. The rest then
//! follow their *partial polka*. `journal/block-time.md` shows how simpler rules fail.

use std::collections::{BTreeMap, VecDeque};

use chimera_types::{CLOCK_TOLERANCE_MS, Hash, Header, Height, LedgerId, Quorum, Statement};

use crate::acceptor::Mark;
use crate::safety::tree::{Node, Tree};
use crate::{VoteRefusal, WINDOW};

/// More proposals than can be undecided at once.
const REMEMBERED_MAX: usize = 2 * WINDOW as usize;

#[derive(Default)]
pub(crate) struct Timeliness {
    /// Blocks that were timely when their proposal came. Fetching and executing them may take longer than the tolerance.
    punctual: VecDeque<Hash>,
    /// The blocks under this validator's votes, on each ledger's chain, and whether any of those votes was for that ledger.
    endorsed: BTreeMap<(Height, Hash, LedgerId), bool>,
    /// Not yet verified, since most are never needed.
    partial_polkas: VecDeque<Quorum>,
}

fn remember<T>(queue: &mut VecDeque<T>, item: T) {
    queue.drain(..(queue.len() + 1).saturating_sub(REMEMBERED_MAX));
    queue.push_back(item);
}

impl Timeliness {
    pub fn on_header(&mut self, hash: Hash, header: &Header, clock_ms: u64) {
        if header.draft.time_ms.abs_diff(clock_ms) <= CLOCK_TOLERANCE_MS {
            remember(&mut self.punctual, hash);
        }
    }

    /// Whether a block has this validator's time, or else the least that it can have, when that is ahead.
    pub fn check(&self, tree: &Tree, node: &Node, clock_ms: u64) -> Result<(), VoteRefusal> {
        let time_ms = node.draft().time_ms;
        if time_ms.abs_diff(clock_ms) <= CLOCK_TOLERANCE_MS || self.punctual.contains(&node.hash) {
            Ok(())
        } else if time_ms < clock_ms {
            Err(VoteRefusal::TimeBehind)
        } else if time_ms == tree.time_floor_ms(&node.draft().links) {
            Ok(())
        } else {
            Err(VoteRefusal::TimeAhead)
        }
    }

    /// Notes a vote of either kind for one of this validator's ledgers. A joint one speaks for the partners' chains too.
    pub fn endorse(&mut self, tree: &Tree, ledger: LedgerId, vote: Mark) {
        let Some(node) = tree.get(&vote.block) else { return };
        let (_, _, round) = vote.rank;
        for chain in node.draft().links.iter().map(|link| link.set.ledger).filter(|&l| round == 0 || l == ledger) {
            for step in tree.chain(chain, &vote.block) {
                let (key, is_own) = ((step.height(), step.hash, chain), chain == ledger);
                if self.endorsed.get(&key).is_some_and(|&was_own| was_own || !is_own) {
                    break;
                }
                self.endorsed.insert(key, is_own);
            }
        }
    }

    pub fn is_endorsed(&self, ledger: LedgerId, node: &Node) -> bool {
        self.endorsed.contains_key(&(node.height(), node.hash, ledger))
    }

    /// Whether it lies under a vote that this validator has cast as one of that ledger's.
    pub fn is_endorsed_as_member(&self, ledger: LedgerId, node: &Node) -> bool {
        self.endorsed.get(&(node.height(), node.hash, ledger)) == Some(&true)
    }

    pub fn on_partial_polka(&mut self, votes: Quorum) {
        remember(&mut self.partial_polkas, votes);
    }

    /// Takes out the newest on this statement, which has the most votes.
    pub fn take_partial_polka(&mut self, statement: &Statement) -> Option<Quorum> {
        let newest = self.partial_polkas.iter().rposition(|votes| votes.statement == *statement)?;
        self.partial_polkas.remove(newest)
    }

    pub fn forget_below(&mut self, root: Height) {
        self.endorsed = self.endorsed.split_off(&(root, Hash::ZERO, 0));
    }
}

/// Whether a voter with a good clock might refuse a block for its time, or for that of an ancestor above `polka`.
pub(crate) fn is_doubtful(tree: &Tree, ledger: LedgerId, block: &Hash, polka: Option<Mark>, clock_ms: u64) -> bool {
    let is_fresh = |node: &Node| node.draft().time_ms.abs_diff(clock_ms) <= CLOCK_TOLERANCE_MS / 2;
    let is_plain = |hash: &Hash| tree.get(hash).is_some_and(|node| is_fresh(node) && !node.draft().is_merge());
    // Times rise along a chain, so the usual case needs no walk.
    let usual = is_plain(block) && polka.is_some_and(|polka| is_plain(&polka.block));
    let floor = polka.map_or(0, |polka| polka.height);
    !usual && !tree.chain(ledger, block).take_while(|node| node.height() > floor).all(is_fresh)
}

/// Whether voters may be waiting for keys, to check a block or an ancestor above `polka` that was made before `late_ms`.
pub(crate) fn awaits_keys(tree: &Tree, ledger: LedgerId, block: &Hash, polka: Option<Mark>, late_ms: u64) -> bool {
    let floor = polka.map_or(0, |polka| polka.height);
    let mut unvouched = tree.chain(ledger, block).take_while(|node| node.height() > floor);
    unvouched.any(|node| node.concerns.cites_partners && node.draft().time_ms < late_ms)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{A, B, Forest, mark};

    const NOON: u64 = 1_000_000;

    #[test]
    fn a_time_is_judged_against_the_clock_and_never_against_the_parent() {
        let mut forest = Forest::new();
        let ahead = forest.joint(forest.root(), NOON + CLOCK_TOLERANCE_MS);
        let further = forest.joint(ahead, NOON + CLOCK_TOLERANCE_MS + 1);
        let same = forest.joint(further, NOON + CLOCK_TOLERANCE_MS + 1);
        let check = |block, clock_ms| Timeliness::default().check(&forest.tree, forest.node(block), clock_ms);
        assert_eq!(check(ahead, NOON), Ok(()));
        assert_eq!(check(further, NOON), Err(VoteRefusal::TimeAhead));
        assert_eq!(check(same, NOON), Ok(()));
        assert_eq!(check(same, NOON + 2 * CLOCK_TOLERANCE_MS + 2), Err(VoteRefusal::TimeBehind));
    }

    #[test]
    fn a_block_that_came_in_time_stays_timely() {
        let (mut forest, mut timeliness) = (Forest::new(), Timeliness::default());
        let block = forest.joint(forest.root(), NOON);
        timeliness.on_header(block, &forest.node(block).block.header, NOON + CLOCK_TOLERANCE_MS + 1);
        assert!(timeliness.check(&forest.tree, forest.node(block), 2 * NOON).is_err());
        timeliness.on_header(block, &forest.node(block).block.header, NOON);
        assert!(timeliness.check(&forest.tree, forest.node(block), 2 * NOON).is_ok());
    }

    #[test]
    fn a_merge_may_not_inherit_a_solo_parents_time() {
        let mut forest = Forest::new();
        let shared = forest.joint(forest.root(), NOON);
        let (own, partners) = (forest.solo(A, shared, NOON), forest.solo(B, shared, 2 * NOON));
        let merge = forest.merge([own, partners], 2 * NOON);
        assert_eq!(forest.tree.time_floor_ms(&forest.node(merge).draft().links), NOON);
        assert_eq!(Timeliness::default().check(&forest.tree, forest.node(merge), NOON), Err(VoteRefusal::TimeAhead));
    }

    #[test]
    fn every_vote_is_remembered_and_a_solo_one_only_for_its_ledger() {
        let (mut forest, mut timeliness) = (Forest::new(), Timeliness::default());
        let first = forest.joint(forest.root(), NOON);
        let (second, rival) = (forest.joint(first, NOON), forest.joint(forest.root(), NOON + 1));
        timeliness.endorse(&forest.tree, A, mark(&forest, (0, 0), second));
        timeliness.endorse(&forest.tree, A, mark(&forest, (0, 1), rival));
        let endorsed = |block| [A, B].map(|ledger| timeliness.is_endorsed(ledger, forest.node(block)));
        assert_eq!([first, second, rival].map(endorsed), [[true, true], [true, true], [true, false]]);
    }
}
