//! Bounds what a shared partition's replica holds, whatever a ledger signs.
//!
//! Blocks leave memory only when every ledger has settled them, and the log only when every ledger has signed a
//! snapshot. So each ledger has an *allowance* for the time until then, and a replica ignores one that goes far beyond.
//! A correct ledger never does: it becomes *thrifty* halfway, and keeps the rest for bringing its items home.

use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Application, Ballot, Block, Disk, Entry, Footprint, Hash, Height, LedgerId, Quorum};

use super::Replica;
use super::waypoints::Vouched;
use crate::bills::{Bills, Charge, Payer};
use crate::orphans::Whole;
use crate::tree::Node;
use crate::{Manifest, Note, Output, Record};

/// What a block and a quorum take besides their contents.
const BLOCK_BYTES: u64 = 4_096;
const QUORUM_BYTES: u64 = 512;
const RECORD_BYTES: u64 = 512;
/// The limits, in eighths of the allowance. Leaders hold back before voters object, since their bills differ a little.
const THRIFTY_LEADER: u64 = 4;
const THRIFTY_VOTER: u64 = 5;
const PROPOSALS_MAX: u64 = 8;
const SOLO_QUORUMS_MAX: u64 = 16;
const SETTLING_LEADER: u64 = 6;
const SETTLING_VOTER: u64 = 8;
const LOG_LONG: u64 = 64;
const LOG_SPARING_LEADER: u64 = 104;
const LOG_SPARING_VOTER: u64 = 112;
const LOG_MAX: u64 = 128;
const SNAPSHOT_VOTE_INTERVAL: Duration = Duration::from_secs(2);
/// Weighing walks the whole tree.
const WEIGHING_INTERVAL: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Spending {
    bills: Bills,
    /// About how much the log has grown since the newest certified snapshot, which is at this height.
    logged: u64,
    certified: Height,
    /// The thrifty ledgers, and how often each has tried a joint term since it became so.
    thrifty: BTreeMap<LedgerId, u32>,
    /// Whether the blocks under quorums were too many when last weighed, and when to weigh them again.
    overweight: bool,
    weigh_at: Duration,
    overdrawn: bool,
    snapshot_vote_at: Duration,
}

impl<A: Application, D: Disk> Replica<A, D> {
    fn eighths(&self, count: u64) -> u64 {
        // A base chain prunes all that it decides, and has no partner.
        if self.cx.ledgers().len() == 1 {
            u64::MAX
        } else {
            (self.cx.config.timing.allowance / 8).saturating_mul(count)
        }
    }

    fn owes(&self, payer: Payer, eighths: u64) -> bool {
        self.spending.bills.of(payer) >= self.eighths(eighths)
    }

    /// A faulty leader can fill a base chain's log too.
    fn has_logged(&self, eighths: u64) -> bool {
        self.spending.logged >= (self.cx.config.timing.allowance / 8).saturating_mul(eighths)
    }

    /// Whether the log is this long, with no snapshot to prune it that the validators in office could still certify.
    fn lacks_snapshot_after(&self, eighths: u64) -> bool {
        let is_outdated = |written: &Arc<Manifest>| written.header.draft.sets() != self.cx.sets().latest_ids();
        self.has_logged(eighths) && self.snapshots.uncertified().is_none_or(is_outdated)
    }

    /// Room for every ledger's solo chain, and for the joint blocks.
    fn total_max(&self) -> u64 {
        8 * (self.cx.ledgers().len() as u64 + 1)
    }

    /// Whether more is held than correct ledgers could have caused. Joint ballots then get no vote.
    pub(super) fn is_overdrawn(&self) -> bool {
        self.spending.overweight || self.spending.logged >= self.eighths(LOG_MAX)
    }

    fn may_be_overweight(&self) -> bool {
        self.spending.bills.total() >= self.eighths(self.total_max())
    }

    /// Whether too much lies under quorums, or would with one on `proposed`. What only a leader vouches for doesn't
    /// count, or a few faulty leaders could end the bundles of correct ledgers.
    pub(super) fn is_overweight_with(&self, proposed: Option<Hash>) -> bool {
        let vouched = || self.tree.ancestry(self.learning.blocks_with_quorums().chain(proposed), 0);
        self.may_be_overweight()
            && vouched().iter().map(|node| node.charge.bytes).sum::<u64>() >= self.eighths(self.total_max())
    }

    /// Whether a ledger is solo, and orders only vital entries.
    pub(super) fn is_thrifty(&self, ledger: LedgerId) -> bool {
        self.pacemaker.view(ledger).1 > 0 && self.owes(Payer::Solo(ledger), THRIFTY_LEADER)
    }

    /// Whether a leader should order nothing until more blocks are settled, or the log is pruned.
    pub(super) fn must_settle(&self, ballot: &Ballot) -> bool {
        ballot.is_joint() && (self.owes(Payer::Joint, SETTLING_LEADER) || self.lacks_snapshot_after(LOG_SPARING_LEADER))
    }

    /// Whether a leader should ask for a snapshot. Abandoned blocks lengthen the log, but bring none nearer.
    pub(super) fn needs_snapshot(&self, ballot: &Ballot) -> bool {
        ballot.is_joint() && self.lacks_snapshot_after(LOG_LONG)
    }

    /// How many times as long as usual a ledger stays solo. Each failed merge costs it a block.
    pub(super) fn reluctance(&self, ledger: LedgerId) -> u32 {
        self.spending.thrifty.get(&ledger).map_or(1, |&attempts| 2u32.saturating_pow(attempts))
    }

    /// Who of `signers` can still pay for something that is normally `usual`'s.
    fn payer_among(&self, signers: &[LedgerId], usual: Payer) -> Option<Payer> {
        if signers.len() == self.cx.ledgers().len() {
            return Some(Payer::Joint);
        }
        // A correct ledger's chain has no more of the others' blocks than its voters held when they last voted jointly.
        let solvent = |&payer: &Payer| match payer {
            Payer::Solo(_) => !self.owes(payer, SOLO_QUORUMS_MAX),
            _ => !self.owes(payer, self.total_max() + 8),
        };
        let payer = |&ledger: &LedgerId| if usual == Payer::Solo(ledger) { usual } else { Payer::Voucher(ledger) };
        signers.iter().map(payer).find(solvent)
    }

    /// Who pays for a quorum of `signers`. If nobody can, it is ignored.
    pub(super) fn payer_of_quorum(&self, quorum: &Quorum, signers: &[LedgerId]) -> Option<Payer> {
        // It costs nothing until every ledger has one.
        if quorum.statement.is_timeout_for_term() {
            return Some(Payer::Joint);
        }
        let solo = signers.first().filter(|_| !quorum.statement.ballot.is_joint());
        self.payer_among(signers, solo.map_or(Payer::Joint, |&ledger| Payer::Solo(ledger)))
    }

    pub(super) fn charge_for_quorum(&mut self, payer: Payer, quorum: &Quorum) {
        let bytes = size_of_quorum(quorum);
        self.spending.logged += bytes;
        // Joint quorums are no more than the joint blocks and terms, which the log's limit covers.
        if payer != Payer::Joint {
            self.spending.bills.charge(payer, bytes);
        }
    }

    pub(super) fn refund_quorum(&mut self, quorum: &Quorum, signers: &[LedgerId]) {
        let bytes = size_of_quorum(quorum);
        self.spending.logged = self.spending.logged.saturating_sub(bytes);
        if let Some(payer) = self.payer_of_quorum(quorum, signers).filter(|&payer| payer != Payer::Joint) {
            self.spending.bills.refund(payer, bytes);
        }
    }

    pub(super) fn note_joint_term(&mut self, ledger: LedgerId) {
        if let Some(attempts) = self.spending.thrifty.get_mut(&ledger).filter(|_| self.replaying.is_none()) {
            *attempts += 1;
        }
    }

    /// Who pays for executing a block on the way to `wanted`, which a quorum or a proposal names. Without one it is refused.
    ///
    /// A solo block below a joint one isn't its own ledger's to pay for: a Byzantine partner may have made it up.
    pub(super) fn payer_of_block(
        &mut self,
        whole: &Whole,
        below_joint: bool,
        wanted: &Hash,
        vouchers: &[Vouched],
    ) -> Option<Payer> {
        let usual =
            if below_joint { Payer::Joint } else { Payer::of(&whole.block.header.draft, self.cx.ledgers().len()) };
        let payer =
            |word: &Vouched| self.payer_among(&word.signers, if word.below_joint { Payer::Joint } else { usual });
        if let Some(payer) = vouchers.iter().filter_map(payer).min() {
            return Some(payer);
        }
        let mut offers = self.sides.values().flat_map(|side| &side.offers);
        let ballot = &offers.find(|offer| offer.block == *wanted)?.ballot;
        let ledger = ballot.sets[0].ledger;
        let (payer, allowed) = if ballot.is_joint() {
            let sparing = self.owes(Payer::Joint, SETTLING_VOTER) || self.lacks_snapshot_after(LOG_SPARING_VOTER);
            let modest = !sparing || (self.is_next(whole) && self.settles(whole));
            (Payer::Joint, modest && !self.is_overdrawn())
        } else if usual == Payer::Solo(ledger) {
            let modest = !self.owes(usual, THRIFTY_VOTER) || (self.is_next(whole) && self.is_vital(ledger, whole));
            (usual, modest && !self.owes(usual, PROPOSALS_MAX))
        } else {
            (Payer::Voucher(ledger), !self.owes(Payer::Voucher(ledger), PROPOSALS_MAX))
        };
        allowed.then_some(payer)
    }

    /// Whether a block was itself proposed, near the decided ones. A ballot can have only a few such in vain.
    fn is_next(&self, whole: &Whole) -> bool {
        let draft = &whole.block.header.draft;
        let sides = || draft.links.iter().filter_map(|link| self.sides.get(&link.set.ledger));
        sides().any(|side| side.offers.iter().any(|offer| offer.block == whole.hash))
            && sides().any(|side| draft.height <= side.decided.0 + 2 * self.cx.config.timing.window)
    }

    /// Whether a joint block adds nothing, and keeps up with the verdicts that let the root move.
    fn settles(&self, whole: &Whole) -> bool {
        let Block { header, entries } = &*whole.block;
        let unsettled = header.draft.height.saturating_sub(header.draft.settled);
        matches!(entries[..], [] | [Entry::SnapshotRequest])
            && (header.draft.is_merge() || unsettled <= 2 * self.cx.config.timing.window)
    }

    /// Whether a solo block has only vital entries, each for the first time, or is one that its round needs.
    fn is_vital(&mut self, ledger: LedgerId, whole: &Whole) -> bool {
        let (side, draft) = (&self.sides[&ledger], &whole.block.header.draft);
        let parent = draft.links[0].parent;
        if whole.block.entries.is_empty() {
            let opens = !self.pacemaker.is_fruitful(ledger)
                || self.tree.get(&parent).is_some_and(|parent| parent.hands_over(ledger));
            return opens || draft.height <= side.pad_to;
        }
        let undecided = self.tree.chain(ledger, &parent).take_while(|node| node.height() > side.decided.0);
        let mut seen: BTreeSet<_> = undecided.flat_map(|node| &node.entry_hashes).collect();
        whole.entry_hashes.iter().all(|hash| seen.insert(hash))
            && whole
                .block
                .entries
                .iter()
                .all(|entry| self.with_mempool(|_, around| around.screen(entry)).is_ok_and(|admission| admission.vital))
    }

    /// Charges a new block to its usual payer.
    pub(super) fn charge_for_block(&mut self, block: &Block, footprint: Footprint) -> Charge {
        let entries = block.entries.iter().map(Entry::size).sum::<usize>() as u64;
        let payer = Payer::of(&block.header.draft, self.cx.ledgers().len());
        let bytes = BLOCK_BYTES + entries + footprint.other + footprint.released;
        self.spending.logged += RECORD_BYTES + entries;
        self.spending.bills.charge(payer, bytes);
        Charge { payer, bytes, refundable: footprint.released }
    }

    pub(super) fn change_payer(&mut self, block: Hash, payer: Payer) {
        let Some(Node { charge, .. }) = self.tree.get_mut(&block).filter(|node| node.charge.payer != payer) else {
            return;
        };
        self.spending.bills.refund(std::mem::replace(&mut charge.payer, payer), charge.bytes);
        self.spending.bills.charge(payer, charge.bytes);
        self.log(Record::Payer(block, payer));
    }

    /// Bringing items home must not use up the allowance, however many they are.
    pub(super) fn refund_releases(&mut self, block: &Hash) {
        if let Some(Node { charge, .. }) = self.tree.get_mut(block).filter(|node| node.draft().links.len() == 1) {
            let refund = std::mem::take(&mut charge.refundable);
            charge.bytes -= refund;
            self.spending.bills.refund(charge.payer, refund);
        }
    }

    /// Refunds the blocks above `old` that go when `root` becomes the root. That is a turn later, which is too late for a
    /// replica that catches up on many blocks at once.
    pub(super) fn refund_settled(&mut self, root: Hash, old: Height) {
        let settled: Vec<_> = self.tree.ancestry([root], old).into_iter().map(|node| node.hash).collect();
        for hash in settled {
            let Some(node) = self.tree.get_mut(&hash) else { continue };
            let Charge { payer, bytes, .. } = std::mem::replace(&mut node.charge, Charge::NONE);
            self.spending.bills.refund(payer, bytes);
        }
    }

    /// Moves the root up. A ledger's abandoned blocks stay on its bill, since they stay in the log.
    pub(super) fn reroot(&mut self, root: Hash) {
        let abandoned = self.tree.reroot(root).into_iter().filter(|node| node.charge.payer == Payer::Joint);
        self.spending.bills.refund(Payer::Joint, abandoned.map(|node| node.charge.bytes).sum());
    }

    /// Starts the bills afresh once the log has been pruned, and acts on them.
    pub(super) fn review_spending(&mut self) {
        let certified = self.snapshots.certified_height();
        if std::mem::replace(&mut self.spending.certified, certified) != certified {
            (self.spending.bills, self.spending.logged) = Default::default();
            self.tree.nodes().for_each(|node| self.spending.bills.charge(node.charge.payer, node.charge.bytes));
            self.learning.forget_dead(&self.tree);
        }
        for ledger in self.cx.ledgers().to_vec() {
            if !self.owes(Payer::Solo(ledger), THRIFTY_LEADER) {
                self.spending.thrifty.remove(&ledger);
            } else if let btree_map::Entry::Vacant(attempts) = self.spending.thrifty.entry(ledger) {
                attempts.insert(0);
                self.outbox.note(Note::Thrifty(ledger));
            }
        }
        if !self.may_be_overweight() {
            self.spending.overweight = false;
        } else if self.cx.now.monotonic >= self.spending.weigh_at {
            self.spending.weigh_at = self.cx.now.monotonic + WEIGHING_INTERVAL;
            self.spending.overweight = self.is_overweight_with(None);
        }
        let overdrawn = self.is_overdrawn();
        if std::mem::replace(&mut self.spending.overdrawn, overdrawn) != overdrawn && overdrawn {
            self.outbox.note(Note::Overdrawn);
            self.outbox.emit(Output::Changed);
        }
        // No later snapshot may come to make up for lost votes on this one.
        if let Some(written) = self.snapshots.uncertified()
            && (overdrawn || self.has_logged(LOG_LONG))
            && !self.cx.mine().is_empty()
            && self.cx.now.monotonic >= self.spending.snapshot_vote_at
        {
            self.spending.snapshot_vote_at = self.cx.now.monotonic + SNAPSHOT_VOTE_INTERVAL;
            self.send_vote(written.statement());
        }
    }
}

fn size_of_quorum(quorum: &Quorum) -> u64 {
    QUORUM_BYTES + borsh::object_length(&quorum.enclosed).unwrap_or(0) as u64
}
