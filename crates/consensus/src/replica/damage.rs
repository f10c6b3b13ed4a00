//! What damage to the log means for a recovery.
//!
//! A quorum proves a block through its descendants, and a log can have a block long before any quorum. So damage can hide
//! that whole blocks were decided, on either side of it.

use chimera_types::{Application, CLOCK_TOLERANCE_MS, Disk, Hash, Height, LedgerId, Rules, SetId, Statement};

use super::Replica;
use crate::acceptor::{Chains, Mark};
use crate::facts::{distinct, facts};
use crate::safety::settling::settles_truly;
use crate::safety::tree::Node;
use crate::{Anchor, Repairs, salvage};

const ADVICE: &str = "Start a validator whose disk or backup has the damaged blocks, or restore another backup";

impl<A: Application, D: Disk> Replica<A, D> {
    /// Fails if a plan would drop whole blocks of this log, and damage may be the only reason.
    ///
    /// With a witness in every quorum, their locks show what a lost quorum could have, since each must sign the plan.
    pub(super) fn check_damage_hides_nothing(&self, ledger: LedgerId, is_witnessed: bool) -> Result<(), String> {
        let (decided, (proven, tip)) = (self.decided(ledger).0, salvage::tip(facts!(self), ledger));
        let stranded = self.storage.stranded().highest().filter(|_| self.is_damaged());
        if let Some(highest) = stranded.filter(|&highest| highest > decided) {
            return Err(format!(
                "this disk lacks blocks that damage has taken after height {decided}, and a plan would drop those that it \
                 has beyond them, up to height {highest}. {ADVICE}"
            ));
        }
        self.check_replayed()?;
        match self.chain.tree().get(&tip).and_then(|tip| self.last_before_damage(ledger, tip)).map(Node::height) {
            Some(last) if !is_witnessed => Err(format!(
                "this disk lacks blocks or quorums that damage has taken after height {last}, and a plan would drop the \
                 whole blocks that they proved, after height {proven}. {ADVICE}"
            )),
            _ if !is_witnessed && self.may_have_lost_last_block(ledger, (proven, tip)) => Err(format!(
                "this disk lacks blocks that its log names, and damage may have taken the block after height {proven}. \
                 {ADVICE}"
            )),
            _ => Ok(()),
        }
    }

    /// Whether a backup has a gap after its highest proven block, and a decision or a lock for a later one that it lacks.
    /// Its operator may well have another copy.
    fn may_have_lost_last_block(&self, ledger: LedgerId, (proven, tip): (Height, Hash)) -> bool {
        let (tree, gap) =
            (self.chain.tree(), self.storage.last_gap().filter(|&gap| gap < self.storage.stranded().backup_end));
        let is_lacking = |decision: &Statement| {
            decision.ballot.rank(ledger).is_some() && decision.height > proven && !tree.contains(&decision.block)
        };
        gap.zip(tree.get(&tip)).is_some_and(|(gap, tip)| tip.position < gap)
            && (self.storage.stranded().hearsay().iter().any(is_lacking)
                || salvage::lacks_locked_block(facts!(self), ledger))
    }

    /// The last block that can be kept once the operator gives up those that are missing.
    pub fn anchor_despite_missing(&self, ledger: LedgerId) -> Result<Anchor, String> {
        self.anchor_before_missing(ledger, None)
    }

    /// The same if nothing is known to be missing but the way to the last handover. Nobody need then give that up: a backup
    /// always lacks the later blocks, and only handovers are proof of them that outlives the disks.
    pub fn anchor_past_handovers(&self, ledger: LedgerId) -> Option<Anchor> {
        self.check_damage_hides_nothing(ledger, false).ok()?;
        let (anchor, sets) = (self.anchor_despite_missing(ledger).ok()?, self.sets());
        let later = |latest: SetId| {
            let all = (1..=latest.epoch).rev().map_while(move |epoch| sets.handover(SetId { epoch, ..latest }));
            all.take_while(|handover| handover.header.draft.height > anchor.height)
        };
        // A partner's counts too if its block was joint.
        let own = sets.latest_ids().into_iter().flat_map(later).filter(|to| to.header.draft.link(ledger).is_some());
        let handed_over = own.map(|handover| handover.header.draft.height).max();
        (anchor.given_up <= handed_over).then_some(anchor)
    }

    /// This replica's anchor on the terms of a plan.
    pub(super) fn anchor_under(&self, ledger: LedgerId, planned: &Anchor) -> Result<Anchor, String> {
        let whole = match planned.given_up {
            Some(_) => self.anchor_before_missing(ledger, Some(planned.tip().1)),
            None => self.anchor_of_plan(ledger, planned.is_witnessed),
        }?;
        match planned.refuted.last() {
            Some(&(from, _)) if whole.block == planned.tip().1 => self.anchor_before(ledger, whole, from),
            _ => Ok(whole),
        }
    }

    /// No quorum may lead to the anchor of a plan that gives up blocks, so it is fetched like a hole in the log.
    pub(super) fn fetch_unproven(&mut self, planned: &Anchor) {
        let (height, block) = planned.tip();
        // A partner's word may have brought the blocks, and the retired set's decisions of them must count too.
        if planned.given_up.is_some() && planned.passed > 0 {
            self.ancestry.trace_from(planned.ballot.sets[0], block, height);
        }
        if planned.given_up.is_some() && !self.chain.tree().contains(&block) {
            self.storage.await_block(height, block);
            self.schedule.want_tick();
        }
    }

    /// It goes as far as `planned`, if that drops nothing of what this replica would keep.
    fn anchor_before_missing(&self, ledger: LedgerId, planned: Option<Hash>) -> Result<Anchor, String> {
        self.check_replayed()?;
        let (facts, tree) = (facts!(self), self.chain.tree());
        let shown = tree.get(&salvage::tip(facts, ledger).1).or(tree.get(&self.decided(ledger).1));
        let shown = shown.ok_or("the last decided block is gone")?;
        let proven = self.highest_polka_here(ledger, shown).unwrap_or(shown);
        let (missing, executed) =
            (self.missing_heights(ledger, proven.height()), self.last_before_damage(ledger, proven));
        // One that is as high as a missing block is on a fork that was abandoned.
        let leads_there = |node: &&Node| missing.iter().all(|&height| node.height() < height);
        let further = [executed.filter(leads_there), planned.and_then(|block| tree.get(&block))].into_iter().flatten();
        let goal =
            further.fold(proven, |last, next| if tree.extends(ledger, &next.hash, &last.hash) { next } else { last });
        let path = Vec::from_iter(tree.chain(ledger, &goal.hash).take_while(|node| node.hash != shown.hash));
        let kept = path.into_iter().rev().take_while(|node| self.needs_no_polka(node)).last().unwrap_or(shown);

        let snapshot = self.storage.highest_snapshot();
        if facts.snapshots.has_diverged() || snapshot > kept.height() {
            return Err(format!("no recovery can go back beyond the snapshot at height {snapshot}"));
        }
        let known = missing.into_iter().chain(self.storage.stranded().highest()).chain(executed.map(Node::height));
        let given_up = Some(known.fold(goal.height(), Height::max));
        // The highest decisions may be those of missing blocks, which lead a signer nowhere.
        let decided = self.cx.ledgers().iter().filter_map(|&ledger| tree.get(&self.decided(ledger).1));
        let decisions = decided.flat_map(|node| &node.decisions).map(|decision| &decision.quorum);
        let quorums = distinct(self.chain.highest_quorums(ledger).chain(decisions).chain(self.chain.unanimous()));
        Ok(Anchor { given_up, quorums, ..salvage::anchor_at(facts, ledger, kept)? })
    }

    /// The decision of a missing block hides every lower polka from peers. A lock stands for one too.
    fn highest_polka_here(&self, ledger: LedgerId, above: &Node) -> Option<&Node> {
        let (tree, best, epoch) = (self.chain.tree(), self.chain.polka(ledger), self.sets().latest(ledger).id.epoch);
        let lock = self.voter.votes(ledger).lock.filter(|_| self.voter.record().signed_end(ledger, epoch).is_none());
        let is_buried = |mark: &Mark| best.is_some_and(|best| best > *mark && best.height <= mark.height);
        let mut marks = Vec::from_iter(self.chain.polkas(ledger).chain(lock).filter(|mark| !is_buried(mark)));
        marks.sort_unstable();
        tree.get(&marks.into_iter().rfind(|mark| tree.extends(ledger, &mark.block, &above.hash))?.block)
    }

    /// Where a quorum or a child names a block that isn't executed.
    fn missing_heights(&self, ledger: LedgerId, above: Height) -> Vec<Height> {
        let (tree, stranded) = (self.chain.tree(), self.storage.stranded());
        let named = self.chain.waiting().iter().map(|cert| cert.statement()).chain(stranded.hearsay());
        let is_missing = |named: &&Statement| named.ballot.rank(ledger).is_some() && !tree.contains(&named.block);
        let heights = named.filter(is_missing).map(|named| named.height);
        heights.chain(stranded.holes().map(|(height, _)| height)).filter(|&height| height > above).collect()
    }

    /// Whether a voter would have had no doubt of a block, beyond executing it. A faulty leader's may be in any log.
    fn needs_no_polka(&self, node: &Node) -> bool {
        let draft = node.draft();
        let is_plain = !draft.is_merge() && node.next_sets.is_empty() && !node.concerns.is_recovery;
        let latest_ms = self.chain.tree().time_floor_ms(&draft.links).max(self.cx.now.wall_ms + CLOCK_TOLERANCE_MS);
        // An earlier release may have made it. Execution has shown that its rules are no older than its parents'.
        let has_due_rules =
            draft.height > 1 || Rules::of(draft, &node.entry_hashes) == Rules::numbered(self.app.agreed_rules(draft));
        // On a base chain the recovery itself makes every verdict true.
        is_plain
            && draft.time_ms <= latest_ms
            && has_due_rules
            && (self.cx.ledgers().len() == 1 || settles_truly(&self.chain, node))
    }

    fn is_damaged(&self) -> bool {
        let Repairs { gaps, pieces, .. } = self.storage.repairs();
        gaps + pieces > 0
    }

    fn check_replayed(&self) -> Result<(), String> {
        match self.is_damaged() && self.storage.stranded().has_due() {
            true => Err("the log beyond this disk's damage is still being replayed".into()),
            false => Ok(()),
        }
    }

    /// The ledger's last block before a gap in the log, if it came after `proven`.
    fn last_before_damage(&self, ledger: LedgerId, proven: &Node) -> Option<&Node> {
        let (tree, gap, decided) = (self.chain.tree(), self.storage.last_gap()?, self.decided(ledger));
        let is_open = |node: &&Node| node.height() > decided.0 && !node.concerns.is_recovery;
        let mut open = Vec::from_iter(tree.nodes().filter(is_open).filter(|node| node.position < gap));
        open.sort_by_key(|node| node.position);
        let last = open.into_iter().rfind(|node| tree.extends(ledger, &node.hash, &decided.1))?;
        // A block that was fetched again lies after its descendants.
        let is_later = last.position > proven.position || tree.extends(ledger, &last.hash, &proven.hash);
        (is_later && !tree.extends(ledger, &proven.hash, &last.hash)).then_some(last)
    }
}
