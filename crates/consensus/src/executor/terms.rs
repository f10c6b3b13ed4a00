//! Who pays for executing a block, and whether it meets the terms that the quota sets.

use std::collections::BTreeSet;

use chimera_types::{Admission, Ballot, Block, Disk, Entry, Hash, Height, LedgerId};

use super::anchors::Vouched;
use super::{Executor, Surroundings};
use crate::acceptor::Chains;
use crate::mempool::screen;
use crate::orphans::Whole;
use crate::quota::{Payer, Terms};

impl Executor {
    /// Who pays for executing a block on the way to `wanted`, which a quorum or a proposal names. Without one it is refused.
    ///
    /// A solo block below a joint one isn't its own ledger's to pay for: a Byzantine partner may have made it up.
    pub(super) fn payer_of_block(
        &mut self,
        around: &mut Surroundings<impl Disk>,
        whole: &Whole,
        below_joint: bool,
        wanted: &Hash,
        vouchers: &[Vouched],
    ) -> Option<Payer> {
        let quota = &*around.quota;
        let usual = if below_joint { Payer::Joint } else { quota.usual_payer(&whole.block.header.draft) };
        let payer =
            |word: &Vouched| quota.payer_among(&word.signers, if word.below_joint { Payer::Joint } else { usual });
        if let Some(payer) = vouchers.iter().filter_map(payer).min() {
            return Some(payer);
        }
        let ballot = around.offers.find(wanted)?.ballot.clone();
        let (payer, terms) =
            quota.payer_of_proposal(&ballot, usual, around.storage.snapshots().is_pending(around.cx))?;
        let ledger = ballot.sets[0].ledger;
        let meets_terms = match terms {
            Terms::Any => true,
            Terms::Settling => is_next(around, whole) && settles(&whole.block, around.cx.config.timing.window),
            Terms::Essential { with_news } => {
                is_next(around, whole)
                    && self.is_essential(around, ledger, whole, with_news)
                    && self.follow_line(around, ballot, whole)
            }
        };
        meets_terms.then_some(payer)
    }

    /// Whether a solo block continues the one chain that a restricted ledger's ballot may have. On forks, a faulty leader
    /// could use up the quota with copies of one move.
    fn follow_line(&mut self, around: &Surroundings<impl Disk>, ballot: Ballot, whole: &Whole) -> bool {
        let (ledger, parent) = (ballot.sets[0].ledger, whole.block.header.draft.links[0].parent);
        let Some(side) = self.sides.get_mut(&ledger) else { return false };
        let tree = around.chain.tree();
        let last = side.last_essential.as_ref().filter(|(old, last)| *old == ballot && tree.contains(last));
        let follows = last.is_none_or(|(_, last)| tree.extends(ledger, &parent, last));
        if follows {
            side.last_essential = Some((ballot, whole.hash));
        }
        follows
    }

    /// Whether a solo block has only essential entries, each for the first time, or is one that its round needs.
    fn is_essential(
        &self,
        around: &mut Surroundings<impl Disk>,
        ledger: LedgerId,
        whole: &Whole,
        with_news: bool,
    ) -> bool {
        let (tree, draft) = (around.chain.tree(), &whole.block.header.draft);
        let parent = draft.links[0].parent;
        if whole.block.entries.is_empty() {
            let opens =
                !around.pacemaker.is_fruitful(ledger) || tree.get(&parent).is_some_and(|node| node.hands_over(ledger));
            return opens || draft.height <= self.padding(ledger).allowed_to;
        }
        let undecided = tree.chain(ledger, &parent).take_while(|node| node.height() > around.chain.decided(ledger).0);
        let mut seen: BTreeSet<_> = undecided.flat_map(|node| &node.entry_hashes).collect();
        let is_due = |admission: Admission| admission.essential && (with_news || !admission.can_wait);
        let passes = |entry| screen(around.cx, around.app, entry).is_ok_and(is_due);
        whole.entry_hashes.iter().all(|hash| seen.insert(hash)) && whole.block.entries.iter().all(passes)
    }
}

/// Whether a block was itself proposed, near the decided ones. A ballot can have only a few such in vain.
fn is_next(around: &Surroundings<impl Disk>, whole: &Whole) -> bool {
    let (cx, draft) = (around.cx, &whole.block.header.draft);
    let ledgers = || draft.links.iter().map(|link| link.set.ledger).filter(|ledger| cx.ledgers().contains(ledger));
    ledgers().any(|ledger| around.offers.contains(ledger, &whole.hash))
        && ledgers().any(|ledger| draft.height <= around.chain.decided(ledger).0 + 2 * cx.config.timing.window)
}

/// Whether a joint block adds nothing, and keeps up with the verdicts that let the root move.
fn settles(Block { header, entries }: &Block, window: Height) -> bool {
    let unsettled = header.draft.height.saturating_sub(header.draft.settled);
    matches!(entries[..], [] | [Entry::SnapshotRequest]) && (header.draft.is_merge() || unsettled <= 2 * window)
}
