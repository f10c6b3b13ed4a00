//! Bounds what a shared partition's replica holds, whatever a ledger signs.
//!
//! Blocks leave memory only when every ledger has settled them, and the log only when every ledger has signed a
//! snapshot. So each ledger has a quota for the time until then, and a replica ignores one that goes far beyond. A
//! correct ledger never does: it is *restricted* from halfway on, and keeps the rest for bringing its items home.

use std::collections::{BTreeMap, btree_map};
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Admission, Ballot, Block, Draft, Entry, Footprint, Hash, Height, LedgerId, Quorum};

use crate::context::Context;
use crate::durations::{SNAPSHOT_VOTE_INTERVAL, WEIGHING_INTERVAL};
use crate::outbox::Outbox;
use crate::safety::tree::{Node, Tree};
use crate::{Note, Output};

/// What a block and a quorum take besides their contents.
const BLOCK_BYTES: u64 = 4_096;
const QUORUM_BYTES: u64 = 512;
const RECORD_BYTES: u64 = 512;
/// The limits, in eighths of the quota. Leaders hold back before voters object, and after voters have stopped waiting
/// for blocks without entries, since their counts differ a little.
const WAITING_VOTER: u64 = 3;
const RESTRICTED_LEADER: u64 = 4;
const RESTRICTED_VOTER: u64 = 5;
const NEWS_LEADER: u64 = 6;
const NEWS_VOTER: u64 = 7;
const PROPOSALS_MAX: u64 = 8;
const SOLO_QUORUMS_MAX: u64 = 16;
const SETTLING_LEADER: u64 = 6;
const SETTLING_VOTER: u64 = 8;
const LOG_LONG: u64 = 64;
const LOG_SPARING_LEADER: u64 = 104;
const LOG_SPARING_VOTER: u64 = 112;
const LOG_MAX: u64 = 128;
/// A merge also fails when its leader is faulty or gone, so a whole cycle of leaders gets to try at each pace. Years of
/// failures still cost under 200 blocks.
const MERGES_PER_DOUBLING: u32 = 6;

/// Whose word made a replica keep something.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Payer {
    /// A ledger's, for its own solo work.
    Solo(LedgerId),
    /// A ledger's quorum's, for anything else that not every ledger has signed.
    Voucher(LedgerId),
    /// A quorum's of every ledger, or else a leader's.
    Joint,
}

/// What a proposed block must be like, if only its leader vouches for it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Terms {
    Any,
    /// It has no entries, and keeps up with the verdicts that let the root move.
    Settling,
    /// It has only what its ledger needs to bring its items home, and at first also essential news.
    Essential {
        with_news: bool,
    },
}

/// What one block costs.
#[derive(Clone, Copy)]
struct Charge {
    payer: Payer,
    bytes: u64,
    /// The part that is refunded when a solo block is decided; see [`Footprint::released`].
    refundable: u64,
    /// What it adds to the log's count only until it is settled.
    logged_on_trust: u64,
}

pub(crate) struct Quota {
    quota_bytes: u64,
    ledgers: usize,
    usage: BTreeMap<Payer, u64>,
    /// For each block in the tree that isn't settled.
    charges: BTreeMap<Hash, Charge>,
    /// About how much the log has grown since the newest certified snapshot, which is at this height.
    logged: u64,
    certified: Height,
    /// The restricted ledgers, and how often each has tried a joint term since it became so.
    restricted: BTreeMap<LedgerId, u32>,
    /// Whether the blocks under quorums were too many when last weighed, and when to weigh them again.
    overweight: bool,
    weigh_at: Duration,
    overdrawn: bool,
    snapshot_vote_at: Duration,
}

/// The limits.
impl Quota {
    pub fn new(quota_bytes: u64, ledgers: usize) -> Quota {
        Quota {
            quota_bytes,
            ledgers,
            usage: BTreeMap::new(),
            charges: BTreeMap::new(),
            logged: 0,
            certified: 0,
            restricted: BTreeMap::new(),
            overweight: false,
            weigh_at: Duration::ZERO,
            overdrawn: false,
            snapshot_vote_at: Duration::ZERO,
        }
    }

    fn eighths(&self, count: u64) -> u64 {
        // A base chain prunes all that it decides, and has no partner.
        if self.ledgers == 1 { u64::MAX } else { (self.quota_bytes / 8).saturating_mul(count) }
    }

    pub fn usage_of(&self, payer: Payer) -> u64 {
        self.usage.get(&payer).copied().unwrap_or(0)
    }

    fn owes(&self, payer: Payer, eighths: u64) -> bool {
        self.usage_of(payer) >= self.eighths(eighths)
    }

    /// A faulty leader can fill a base chain's log too.
    fn has_logged(&self, eighths: u64) -> bool {
        self.logged >= (self.quota_bytes / 8).saturating_mul(eighths)
    }

    /// Room for every ledger's solo chain, and for the joint blocks.
    fn total_max(&self) -> u64 {
        8 * (self.ledgers as u64 + 1)
    }

    /// Whether more is held than correct ledgers could have caused. Joint ballots then get no vote.
    pub fn is_overdrawn(&self) -> bool {
        self.overweight || self.logged >= self.eighths(LOG_MAX)
    }

    fn may_be_overweight(&self) -> bool {
        self.usage.values().sum::<u64>() >= self.eighths(self.total_max())
    }

    /// Whether too much lies under these blocks, which have quorums or are about to. What only a leader vouches for
    /// doesn't count, or a few faulty leaders could end the bundles of correct ledgers.
    pub fn is_overweight(&self, tree: &Tree, vouched: impl Iterator<Item = Hash>) -> bool {
        let bytes = |node: &Node| self.charges.get(&node.hash).map_or(0, |charge| charge.bytes);
        self.may_be_overweight()
            && tree.ancestry(vouched, 0).into_iter().map(bytes).sum::<u64>() >= self.eighths(self.total_max())
    }

    /// Whether a ballot is joint although a ledger has signed rival sets, or has made this replica hold too much.
    pub fn shuns(&self, cx: &Context, ballot: &Ballot) -> bool {
        ballot.sets.len() > 1 && (cx.members.is_split() || self.is_overdrawn())
    }

    /// Whether a ledger orders only essential entries while it is solo.
    pub fn is_restricted(&self, ledger: LedgerId) -> bool {
        self.owes(Payer::Solo(ledger), RESTRICTED_LEADER)
    }

    /// Whether a restricted ledger still orders an entry. The last quarter is for bringing items home. A leader that is a
    /// quorum by itself has no voters to stop it at the end, and no partner would merge with what lies beyond.
    pub fn has_room_for(&self, ledger: LedgerId, admission: Admission) -> bool {
        let limit = if admission.can_wait { NEWS_LEADER } else { PROPOSALS_MAX };
        admission.essential && !self.owes(Payer::Solo(ledger), limit)
    }

    /// Whether it still orders the markers of validators that have lost their logs. Those have no other way back, so they
    /// get half of the room that is left before voters object.
    pub fn has_room_to_rejoin(&self, ledger: LedgerId) -> bool {
        self.usage_of(Payer::Solo(ledger)) < self.eighths(RESTRICTED_LEADER + RESTRICTED_VOTER) / 2
    }

    /// Whether a correct leader's count may say that it is restricted.
    pub fn may_be_restricted(&self, ledger: LedgerId) -> bool {
        self.owes(Payer::Solo(ledger), WAITING_VOTER)
    }

    /// Whether a joint leader should order nothing until more blocks are settled, or the log is pruned. A long log
    /// doesn't count while a snapshot that would prune it `is_pending`.
    pub fn must_settle(&self, is_pending: bool) -> bool {
        self.owes(Payer::Joint, SETTLING_LEADER) || (self.has_logged(LOG_SPARING_LEADER) && !is_pending)
    }

    /// Whether a joint leader should ask for a snapshot. Abandoned blocks lengthen the log, but bring none nearer.
    pub fn is_log_long(&self) -> bool {
        self.has_logged(LOG_LONG)
    }

    /// How many times as long as usual a ledger stays solo. Each failed merge costs it a block.
    pub fn reluctance(&self, ledger: LedgerId) -> u32 {
        self.restricted.get(&ledger).map_or(1, |&attempts| 2u32.saturating_pow(attempts / MERGES_PER_DOUBLING))
    }

    /// Who pays for a block in the ordinary course.
    pub fn usual_payer(&self, draft: &Draft) -> Payer {
        match draft.links[..] {
            [link] if self.ledgers > 1 => Payer::Solo(link.set.ledger),
            _ => Payer::Joint,
        }
    }

    /// Who of `signers` can still pay for something that is normally `usual`'s.
    pub fn payer_among(&self, signers: &[LedgerId], usual: Payer) -> Option<Payer> {
        if signers.len() == self.ledgers {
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
    pub fn payer_of_quorum(&self, quorum: &Quorum, signers: &[LedgerId]) -> Option<Payer> {
        // It costs nothing until every ledger has one.
        if quorum.statement.is_timeout_for_term() {
            return Some(Payer::Joint);
        }
        let solo = signers.first().filter(|_| !quorum.statement.ballot.is_joint());
        self.payer_among(signers, solo.map_or(Payer::Joint, |&ledger| Payer::Solo(ledger)))
    }

    /// Who pays for a block that is normally `usual`'s, on the word of a ballot's leader, and on what terms.
    pub fn payer_of_proposal(&self, ballot: &Ballot, usual: Payer, is_pending: bool) -> Option<(Payer, Terms)> {
        let ledger = ballot.sets[0].ledger;
        if ballot.is_joint() {
            let sparing =
                self.owes(Payer::Joint, SETTLING_VOTER) || (self.has_logged(LOG_SPARING_VOTER) && !is_pending);
            return (!self.is_overdrawn())
                .then_some((Payer::Joint, if sparing { Terms::Settling } else { Terms::Any }));
        }
        let (payer, terms) = match usual == Payer::Solo(ledger) {
            true if self.owes(usual, RESTRICTED_VOTER) => {
                (usual, Terms::Essential { with_news: !self.owes(usual, NEWS_VOTER) })
            }
            true => (usual, Terms::Any),
            false => (Payer::Voucher(ledger), Terms::Any),
        };
        (!self.owes(payer, PROPOSALS_MAX)).then_some((payer, terms))
    }
}

/// The counting.
impl Quota {
    fn charge(&mut self, payer: Payer, bytes: u64) {
        *self.usage.entry(payer).or_default() += bytes;
    }

    fn refund(&mut self, payer: Payer, bytes: u64) {
        self.usage.entry(payer).and_modify(|used| *used = used.saturating_sub(bytes));
    }

    pub fn charge_for_quorum(&mut self, payer: Payer, quorum: &Quorum) {
        self.logged += size_of_quorum(quorum);
        // Joint quorums are no more than the joint blocks and terms, which the log's limit covers.
        if payer != Payer::Joint {
            self.charge(payer, size_of_quorum(quorum));
        }
    }

    pub fn refund_quorum(&mut self, quorum: &Quorum, signers: &[LedgerId]) {
        self.logged = self.logged.saturating_sub(size_of_quorum(quorum));
        if let Some(payer) = self.payer_of_quorum(quorum, signers).filter(|&payer| payer != Payer::Joint) {
            self.refund(payer, size_of_quorum(quorum));
        }
    }

    /// Charges a new block to its usual payer.
    pub fn charge_for_block(&mut self, hash: Hash, block: &Block, footprint: Footprint) {
        let (payer, entries) = (self.usual_payer(&block.header.draft), block.size() as u64);
        let bytes = BLOCK_BYTES + entries + footprint.other + footprint.released;
        self.logged += RECORD_BYTES + entries;
        self.charge(payer, bytes);
        // An extract can be many times its block, and a follower has no say in what is settled or when a snapshot comes.
        let is_extract = matches!(block.entries[..], [Entry::Extract(_)]);
        let logged_on_trust = if is_extract { RECORD_BYTES + entries } else { 0 };
        self.charges.insert(hash, Charge { payer, bytes, refundable: footprint.released, logged_on_trust });
    }

    /// Returns whether that is a change, which the log must then have.
    pub fn change_payer(&mut self, block: &Hash, payer: Payer) -> bool {
        let Some(charge) = self.charges.get_mut(block).filter(|charge| charge.payer != payer) else { return false };
        let (old, bytes) = (std::mem::replace(&mut charge.payer, payer), charge.bytes);
        self.refund(old, bytes);
        self.charge(payer, bytes);
        true
    }

    /// Bringing items home must not use up the quota, however many they are.
    pub fn on_decided(&mut self, node: &Node) {
        if let Some(charge) = self.charges.get_mut(&node.hash).filter(|_| node.draft().links.len() == 1) {
            let (payer, refund) = (charge.payer, std::mem::take(&mut charge.refundable));
            charge.bytes -= refund;
            self.refund(payer, refund);
        }
    }

    /// Refunds the blocks that will go when the root moves. That is a turn later, which is too late for a replica that
    /// catches up on many blocks at once.
    pub fn on_settled(&mut self, blocks: &[&Node]) {
        for node in blocks {
            if let Some(Charge { payer, bytes, logged_on_trust, .. }) = self.charges.remove(&node.hash) {
                self.refund(payer, bytes);
                self.logged = self.logged.saturating_sub(logged_on_trust);
            }
        }
    }

    /// These blocks have left the tree. A ledger still pays for those that it abandoned, since they stay in the log.
    pub fn on_pruned(&mut self, blocks: &[Node]) {
        for node in blocks {
            if let Some(Charge { payer: Payer::Joint, bytes, .. }) = self.charges.remove(&node.hash) {
                self.refund(Payer::Joint, bytes);
            }
        }
    }

    /// A snapshot has replaced the tree.
    pub fn on_restored(&mut self) {
        self.charges.clear();
    }

    pub fn on_joint_term(&mut self, ledger: LedgerId) {
        self.restricted.entry(ledger).and_modify(|attempts| *attempts += 1);
    }

    /// Starts the count afresh if this snapshot, which prunes the log, is new. Returns whether it is.
    pub fn on_certified(&mut self, height: Height) -> bool {
        let is_new = std::mem::replace(&mut self.certified, height) != height;
        if is_new {
            (self.usage, self.logged) = Default::default();
            self.charges.values().for_each(|charge| *self.usage.entry(charge.payer).or_default() += charge.bytes);
        }
        is_new
    }

    /// Notes who has come to a limit. `vouched` are the blocks that have quorums.
    pub fn review(&mut self, cx: &Context, outbox: &mut Outbox, tree: &Tree, vouched: impl Iterator<Item = Hash>) {
        for &ledger in cx.ledgers() {
            if !self.is_restricted(ledger) {
                self.restricted.remove(&ledger);
            } else if let btree_map::Entry::Vacant(attempts) = self.restricted.entry(ledger) {
                attempts.insert(0);
                outbox.note(Note::Restricted(ledger));
            }
        }
        if !self.may_be_overweight() {
            self.overweight = false;
        } else if cx.now.monotonic >= self.weigh_at {
            (self.overweight, self.weigh_at) =
                (self.is_overweight(tree, vouched), cx.now.monotonic + WEIGHING_INTERVAL);
        }
        let overdrawn = self.is_overdrawn() && (self.overdrawn || !lacks_handover(cx, tree));
        if std::mem::replace(&mut self.overdrawn, overdrawn) != overdrawn && overdrawn {
            outbox.note(Note::Overdrawn);
            outbox.emit(Output::Changed);
        }
    }

    /// Whether to vote again on a snapshot that lacks its quorum. No later one may come to make up for lost votes.
    pub fn take_snapshot_vote(&mut self, now: Duration) -> bool {
        let is_due = self.needs_snapshot() && now >= self.snapshot_vote_at;
        if is_due {
            self.snapshot_vote_at = now + SNAPSHOT_VOTE_INTERVAL;
        }
        is_due
    }

    pub fn needs_snapshot(&self) -> bool {
        self.overdrawn || self.is_log_long()
    }
}

/// Whether a ledger's decisions may not count here yet. The blocks that they settle are then nobody's fault.
fn lacks_handover(cx: &Context, tree: &Tree) -> bool {
    let mut last = cx.ledgers().iter().filter_map(|&ledger| cx.sets().last_handover(ledger));
    last.any(|last| last.header.draft.height > tree.root().height() && !tree.contains(&last.header.hash()))
}

fn size_of_quorum(quorum: &Quorum) -> u64 {
    let parts: usize = quorum.parts.iter().map(|part| borsh::object_length(part).unwrap_or(0)).sum();
    QUORUM_BYTES + (parts + borsh::object_length(&quorum.enclosed).unwrap_or(0)) as u64
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{A, B, Forest, context, handover_to, joint_ballot, set, solo_ballot};

    const EIGHTH: u64 = 1 << 20;

    fn charge(quota: &mut Quota, forest: &Forest, block: Hash, [other, released]: [u64; 2]) {
        quota.charge_for_block(
            block,
            &forest.node(block).block,
            Footprint { other: other * EIGHTH, released: released * EIGHTH },
        );
    }

    #[test]
    fn a_solo_ledger_meets_each_limit_in_turn_and_its_partner_none() {
        let (mut quota, mut forest, mut seen) = (Quota::new(8 * EIGHTH, 2), Forest::new(), Vec::new());
        let mut tip = forest.root();
        for eighths in 1..=16 {
            tip = forest.solo(A, tip, 0);
            charge(&mut quota, &forest, tip, [1, 0]);
            let terms = quota.payer_of_proposal(&solo_ballot(A, 1), Payer::Solo(A), false).map(|(_, terms)| terms);
            seen.push((eighths, (quota.is_restricted(A), terms, quota.payer_among(&[A], Payer::Solo(A)).is_some())));
        }
        seen.dedup_by_key(|(_, state)| *state);
        let expected = [
            (1, (false, Some(Terms::Any), true)),
            (4, (true, Some(Terms::Any), true)),
            (5, (true, Some(Terms::Essential { with_news: true }), true)),
            (7, (true, Some(Terms::Essential { with_news: false }), true)),
            (8, (true, None, true)),
            (16, (true, None, false)),
        ];
        assert_eq!(seen, expected);
        assert_eq!(
            quota.payer_of_proposal(&solo_ballot(B, 1), Payer::Solo(B), false),
            Some((Payer::Solo(B), Terms::Any))
        );
        assert_eq!(quota.payer_among(&[A, B], Payer::Solo(A)), Some(Payer::Joint));
    }

    #[test]
    fn a_followers_log_counts_only_the_extracts_that_are_not_settled() {
        for (is_settled, is_overdrawn) in [(true, false), (false, true)] {
            let (mut quota, mut forest) = (Quota::new(8 << 10, 2), Forest::new());
            let hash = forest.joint(forest.root(), 0);
            let (header, entries) =
                (forest.node(hash).block.header.clone(), vec![Entry::Extract(vec![0; 1 << 17].into())]);
            quota.charge_for_block(hash, &Block { header, entries }, Footprint::default());
            quota.on_settled(&[forest.node(hash)][..usize::from(is_settled)]);
            assert_eq!(quota.is_overdrawn(), is_overdrawn);
        }
    }

    #[test]
    fn a_replica_that_has_yet_to_reach_a_handover_holds_back_but_blames_nobody() {
        for is_behind in [false, true] {
            let (mut quota, mut forest, mut cx) = (Quota::new(8 * EIGHTH, 2), Forest::new(), context(0));
            assert!(!is_behind || cx.members.adopt(&handover_to(set(B, 1, 4..7))));
            let (block, mut outbox) = (forest.joint(forest.root(), 0), Outbox::default());
            charge(&mut quota, &forest, block, [24, 0]);
            quota.review(&cx, &mut outbox, &forest.tree, [block].into_iter());
            assert_eq!((quota.is_overdrawn(), outbox.take().is_empty()), (true, is_behind));
        }
    }

    #[test]
    fn released_items_and_settled_blocks_are_refunded_and_an_abandoned_solo_block_only_at_a_snapshot() {
        let (mut quota, mut forest) = (Quota::new(8 * EIGHTH, 2), Forest::new());
        let [home, abandoned] = [A, B].map(|ledger| forest.solo(ledger, forest.root(), 0));
        let joint = forest.joint(forest.root(), 0);
        [(home, [0, 100]), (abandoned, [4, 0]), (joint, [8, 0])]
            .into_iter()
            .for_each(|(block, size)| charge(&mut quota, &forest, block, size));
        assert_eq!(
            quota.payer_of_proposal(&joint_ballot(0), Payer::Joint, false),
            Some((Payer::Joint, Terms::Settling))
        );
        quota.on_decided(forest.node(home));
        quota.on_settled(&[forest.node(joint)]);
        quota.on_pruned(&forest.tree.reroot(joint));
        assert_eq!([quota.is_restricted(A), quota.must_settle(false), quota.is_restricted(B)], [false, false, true]);
        assert!(quota.on_certified(1) && !quota.is_restricted(B));
    }
}
