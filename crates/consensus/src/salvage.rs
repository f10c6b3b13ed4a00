//! A replica's part in the recovery of a ledger that has lost too many disks to decide anything.
//!
//! The ledger's validators sign, by hand and outside any ballot, the decision of one handover block on top of the highest
//! polka, or of that polka's own block if it is a handover. If evidence shows that other blocks were decided in place of the
//! last ones, it follows the block before those. Nothing here runs unless an operator's command calls it.

use std::collections::BTreeSet;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{
    Application, Ballot, Block, Draft, Entry, Epoch, Handover, Hash, Header, Height, Kind, LedgerId, Link, Quorum,
    Rules, SetId, Statement, ValidatorSet,
};

use crate::Standing;
use crate::acceptor::{Chains, Ending, Mark};
use crate::executor::Built;
use crate::facts::Facts;
use crate::leaps::{self, Leap};
use crate::safety::tree::Node;
use crate::safety::voter::Voter;
use crate::witnesses::Stride;

pub(crate) const LOCKED: &str = "this validator is locked on a later block, or has signed another plan";
const OUTDATED: &str = "the highest polka is not of the latest validators";
pub(crate) const PLEDGED: &str = "`recover finish` has begun to carry out another plan; repeat that command";

/// The last block that a recovery keeps.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Anchor {
    pub height: Height,
    pub block: Hash,
    pub time_ms: u64,
    /// The last block that is known to be decided.
    pub decided: Height,
    /// The last that no lost block can have replaced. A handover's decision doesn't show that, since a plan may have made it.
    pub sure: Height,
    /// The blocks beyond that one, the last first, as far as this replica has them.
    pub unsure: Vec<Hash>,
    /// The operator gives up blocks up to this height, which are missing or lie beyond such. No quorum need then prove this one.
    pub given_up: Option<Height>,
    /// How many handovers lie among those. The recovery leaps over them.
    pub passed: Epoch,
    /// Every quorum has a witness that must sign the plan, and none does while it is locked on a later block.
    pub is_witnessed: bool,
    /// The block is an undecided handover to this set. Nothing can be built on it, so it is itself what is signed.
    pub next_set: Option<Arc<ValidatorSet>>,
    /// The ballot in whose name the handover is signed.
    pub ballot: Ballot,
    /// The highest polka and decision, for a signer that hasn't seen them.
    pub quorums: Vec<Quorum>,
    /// The undecided blocks beyond this one that evidence has refuted, the last first. A plan's file has them at its end.
    #[borsh(skip)]
    pub refuted: Vec<(Height, Hash)>,
}

impl Anchor {
    /// The last block that would be kept if there were no evidence.
    pub fn tip(&self) -> (Height, Hash) {
        self.refuted.first().copied().unwrap_or((self.height, self.block))
    }

    /// Whether it may drop a block on which a signer is locked. All then sign as if their disks were lost, and none is a witness.
    pub fn overrides_locks(&self) -> bool {
        self.given_up.is_some() || !self.refuted.is_empty()
    }
}

/// What a validator makes of a recovery's handover, before it is given that.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Fit {
    /// It has signed no plan.
    Fits,
    Signed,
    /// It has this handover already.
    Adopted,
    /// It has signed another plan last, which may be finished too.
    SignedAnother,
    /// It knows of a block that may be decided, and that the handover would drop.
    Overtaken,
    /// Another handover has ended the epoch.
    Rivalled,
    /// It is overtaken only by blocks that a plan can do without.
    Unless {
        /// Some are missing, or lie beyond such.
        missing: bool,
        /// The last of those that it has, and doesn't know to be decided.
        undecided: Option<Hash>,
        has_signed: bool,
    },
}

impl Fit {
    /// What it means for the plan with this anchor.
    pub fn for_plan(self, anchor: &Anchor) -> Fit {
        let is_refuted = |block| anchor.refuted.iter().any(|&(_, refuted)| refuted == block);
        match self {
            Fit::Unless { missing: true, .. } if anchor.given_up.is_none() => Fit::Overtaken,
            Fit::Unless { undecided: Some(block), .. } if !is_refuted(block) => Fit::Overtaken,
            fit => fit.at_best(),
        }
    }

    /// The same for a plan that does without all those blocks.
    pub fn at_best(self) -> Fit {
        match self {
            Fit::Unless { has_signed: true, .. } => Fit::Signed,
            Fit::Unless { has_signed: false, .. } => Fit::Fits,
            fit => fit,
        }
    }
}

/// With `kept`, only the blocks up to that one count, since the others are given up or refuted. A lock whose block damage
/// has taken doesn't count, just as when this validator signs.
pub(crate) fn fit(facts: Facts, set: SetId, header: &Header, kept: Option<(Height, Hash)>, has_lost_lock: bool) -> Fit {
    let (Facts { cx, chain, voter, .. }, ledger, block) = (facts, set.ledger, header.hash());
    if !cx.ledgers().contains(&ledger) {
        return Fit::Rivalled;
    } else if cx.sets().latest(ledger).id > set {
        let is_rival = cx.sets().handover(set.next()).is_some_and(|known| known.header.hash() != block);
        return if is_rival { Fit::Rivalled } else { Fit::Adopted };
    }
    let is_beyond = |decision: &Quorum| decision.statement.height >= header.draft.height;
    let is_beside = |Link { parent, .. }: &Link| {
        chain.tree().contains(parent) && !chain.tree().extends(ledger, parent, &chain.decided(ledger).1)
    };
    // A log that ended in a crash may lack the decision of its last polka.
    let lock =
        voter.votes(ledger).lock.filter(|_| !has_lost_lock && voter.record().signed_end(ledger, set.epoch).is_none());
    let may_be_decided = |best: Mark| best.height >= header.draft.height && best.block != block;
    let knows_more = match kept {
        Some((height, kept)) => height >= header.draft.height && kept != block,
        None => {
            chain.decision(ledger).is_some_and(is_beyond) || chain.polka(ledger).max(lock).is_some_and(may_be_decided)
        }
    };
    let passes_over = |leap: Leap| leap.drops(chain.tree(), &chain.decided(ledger).1);
    if knows_more
        || Leap::of(cx.sets(), set, header).is_some_and(passes_over)
        || chain.decided(ledger).0 >= header.draft.height
        || header.draft.link(ledger).is_some_and(is_beside)
    {
        Fit::Overtaken
    } else if let Some(signed) = voter.record().signed_end(ledger, set.epoch) {
        if signed == block { Fit::Signed } else { Fit::SignedAnother }
    } else {
        Fit::Fits
    }
}

/// The block of the ledger's highest polka, unless a later one is decided.
pub(crate) fn tip(facts: Facts, ledger: LedgerId) -> (Height, Hash) {
    let decided = facts.chain.decided(ledger);
    let best = facts.chain.polka(ledger).filter(|best| best.height > decided.0);
    best.map_or(decided, |best| (best.height, best.block))
}

/// Whether the chain that ends in `kept` has settled a block that a partner's handover has dropped. No merge can void that.
pub(crate) fn bars_merge(facts: Facts, (ledger, kept): (LedgerId, Hash), partner: LedgerId) -> bool {
    let tree = facts.chain.tree();
    let settled = tree.get(&kept).map_or(0, |node| node.draft().settled).max(tree.root().height());
    let last = tree.chain(ledger, &kept).find(|node| node.height() <= settled && node.draft().link(partner).is_some());
    last.is_some_and(|node| facts.is_dropped(partner, node.hash))
}

/// A partner's blocks that the chain which ends in `kept` lacks. There is no answer while some are missing.
pub(crate) fn beyond(facts: Facts, (ledger, kept): (LedgerId, Hash), partner: LedgerId) -> Option<Vec<Stride>> {
    let is_known = facts.has_caught_up(partner) && !facts.is_dropped(partner, facts.chain.decided(partner).1);
    let (tree, mut beyond) = (facts.chain.tree(), Vec::new());
    let own: BTreeSet<_> = tree.chain(ledger, &kept).map(|node| node.hash).collect();
    for node in tree.chain(partner, &tip(facts, partner).1) {
        if own.contains(&node.hash) {
            return is_known.then_some(beyond);
        }
        beyond.push(match node.draft().links.len() {
            _ if node.concerns.is_recovery => Stride::Recovery,
            1 => Stride::Solo,
            _ => Stride::Joint,
        });
    }
    None
}

/// The block of the ledger's highest polka, or why nothing can be built on it.
pub(crate) fn anchor(facts: Facts, ledger: LedgerId) -> Result<Anchor, String> {
    let (height, block) = tip(facts, ledger);
    let node =
        facts.chain.tree().get(&block).filter(|_| facts.has_caught_up(ledger) && !facts.snapshots.has_diverged());
    let node =
        node.ok_or_else(|| format!("this disk lacks blocks up to height {height}, which a quorum has signed"))?;
    Some(anchor_at(facts, ledger, node)?).filter(|anchor| anchor.passed == 0).ok_or(OUTDATED.into())
}

pub(crate) fn anchor_at(facts: Facts, ledger: LedgerId, node: &Node) -> Result<Anchor, String> {
    let (Facts { cx, chain, .. }, height, block) = (facts, node.height(), node.hash);
    let (set, decided) = (cx.sets().latest(ledger).id, chain.decided(ledger));
    if !chain.tree().extends(ledger, &block, &decided.1) || facts.is_on_dropped_fork(ledger) {
        return Err("the highest polka and the last decided block are on different forks".into());
    }
    let next_set = node.next_sets.iter().find(|next| next.id.ledger == ledger && next.id > set).cloned();
    let own_set = if next_set.is_some() { node.draft().link(ledger).copied() } else { node.child_link(ledger) };
    // An opened partition's origin names no set.
    let own_set = own_set.map(|link| if link.set.is_unknown() { cx.sets().first(ledger).id } else { link.set });
    let passed = own_set.and_then(|own| set.epoch.checked_sub(own.epoch));
    let passed = passed.filter(|_| !facts.is_dropped(ledger, block)).ok_or(OUTDATED)?;
    let (term, round) = facts.pacemaker.view(ledger);
    let round = if cx.ledgers().len() > 1 { round.max(1) } else { 0 };
    let (ballot, time_ms) = (Ballot { term, round, sets: vec![set] }, node.draft().time_ms);
    let quorums = chain.highest_quorums(ledger).cloned().collect();
    let is_handover = cx.sets().last_handover(ledger).is_some_and(|last| last.header.hash() == block);
    let sure = if is_handover && !node.concerns.is_recovery { node.draft().settled.min(decided.0) } else { decided.0 };
    let unsure = chain.tree().chain(ledger, &block).take_while(|node| node.height() > sure);
    Ok(Anchor {
        height,
        block,
        time_ms,
        decided: decided.0,
        sure,
        unsure: unsure.map(|node| node.hash).collect(),
        given_up: None,
        passed,
        is_witnessed: false,
        next_set,
        ballot,
        quorums,
        refuted: Vec::new(),
    })
}

/// The same anchor without its blocks from this height on, which must be undecided.
pub(crate) fn cut(facts: Facts, ledger: LedgerId, whole: Anchor, from: Height) -> Result<Anchor, String> {
    let (mut chain, mut refuted) = (facts.chain.tree().chain(ledger, &whole.block).peekable(), Vec::new());
    while let Some(node) = chain.next_if(|node| node.height() >= from) {
        refuted.push((node.height(), node.hash));
    }
    let last = chain.next().filter(|_| from > whole.decided).ok_or("the plan would drop a block that is decided")?;
    let (given_up, quorums) = (whole.given_up, whole.quorums.clone());
    Ok(Anchor { given_up, quorums, refuted, ..anchor_at(facts, ledger, last)? })
}

/// The block of the plan's anchor, if that is this replica's `own` too.
pub(crate) fn confirm<'a>(facts: Facts<'a>, own: &Anchor, planned: &Anchor) -> Result<&'a Node, String> {
    if (own.block, &own.ballot.sets, &own.next_set) != (planned.block, &planned.ballot.sets, &planned.next_set)
        || own.refuted != planned.refuted
    {
        let (planned, own) = (planned.height, own.height);
        return Err(format!("the plan keeps a block at height {planned}, and this validator one at {own}"));
    }
    facts.chain.tree().get(&own.block).ok_or("the block is gone".into())
}

/// Executes the block of `entry` on top of the plan's anchor. Every signer gets the same.
pub(crate) fn build(
    facts: Facts,
    app: &mut dyn Application,
    ledger: LedgerId,
    parent: &Node,
    entry: Entry,
) -> Result<Built, String> {
    let (link, height) = leaps::place_after(facts.cx.sets(), ledger, parent);
    let (partition, links, settled) = (facts.cx.config.partition, vec![link], parent.draft().settled);
    let mut draft = Draft { partition, height, links, time_ms: parent.draft().time_ms, settled, body: Hash::ZERO };
    let rules = Rules::numbered(app.agreed_rules(&draft)).ok_or("this program lacks the chain's rules")?;
    let opening = |_| Entry::Opening(facts.cx.sets().latest(ledger).clone());
    let entries = Vec::from_iter(facts.chain.tree().openings_due(&draft).into_iter().map(opening).chain([entry]));
    let entry_hashes = Vec::from_iter(entries.iter().map(Entry::hash));
    draft.body = rules.body_digest(&entry_hashes);
    let execution = app.execute(&draft, &entries)?;
    let header = Header { draft, results: execution.results.clone() };
    Ok(Built { block: Arc::new(Block { header, entries }), entry_hashes, execution })
}

/// The decision of a block from [`build`] or of the anchor itself, and what the voter must allow before it is signed.
pub(crate) fn decision(
    facts: Facts,
    (own, planned): (&Anchor, &Anchor),
    header: &Header,
    is_lost: bool,
    abandon: bool,
) -> Result<(Statement, Ending), String> {
    let (set, height, block) = (planned.ballot.sets[0], header.draft.height, header.hash());
    let own = Some(own).filter(|own| own.block == planned.block).ok_or(LOCKED)?;
    let highest = facts.chain.polka(set.ledger);
    let ending = Ending { epoch: set.epoch, height, block, highest, decided: own.decided, is_lost, abandon };
    Ok((Statement { kind: Kind::TwoA, ballot: planned.ballot.clone(), height, block }, ending))
}

/// Whether a lost log got its standing back by signing another handover than this one. That rested on the next epoch not
/// having begun, and this one may have begun it before the loss.
pub(crate) fn has_signed_in_vain(voter: &Voter, handover: &Handover) -> bool {
    let (old, record) = (handover.set.id.previous(), voter.record());
    record.ended_blindly(old.ledger, old.epoch)
        && record.votes(old.ledger).lock.is_some_and(|signed| signed.block != handover.header.hash())
}

/// Whether the log may lack votes for a ledger, so that this replica can't vote until others have decided without it.
pub(crate) fn may_lack_votes(facts: Facts, ledger: LedgerId) -> bool {
    facts.rejoin.standing(ledger) == Standing::Lost
        || facts.voter.record().ended_blindly(ledger, facts.cx.sets().latest(ledger).id.epoch)
}

/// Whether this validator has cast a 2a for a block that it doesn't have, and that may be the last one decided.
pub(crate) fn lacks_locked_block(Facts { cx, chain, voter, .. }: Facts, ledger: LedgerId) -> bool {
    let epoch = cx.sets().latest(ledger).id.epoch;
    let lock = voter.votes(ledger).lock.filter(|_| voter.record().signed_end(ledger, epoch).is_none());
    let is_open = |lock: &Mark| lock.rank.0 == epoch && lock.height > chain.decided(ledger).0;
    lock >= chain.polka(ledger) && lock.filter(is_open).is_some_and(|lock| !chain.tree().contains(&lock.block))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::facts::facts;
    use crate::testing::{A, Modules, one_b, verified};

    #[test]
    fn a_polka_beyond_a_handover_overtakes_it_even_without_its_decision() {
        let (mut modules, [first, second]) = Modules::with_blocks(0);
        let (set, header) =
            (modules.cx.sets().latest(A).id, modules.chain.tree().get(&first).unwrap().block.header.clone());
        for (polka, expected) in [(one_b(1, first), Fit::Fits), (one_b(2, second), Fit::Overtaken)] {
            modules.chain.raise(&verified(polka, 0..8));
            assert_eq!(fit(facts!(modules), set, &header, None, false), expected);
        }
    }

    #[test]
    fn the_anchor_is_the_highest_polkas_block_and_there_is_none_while_a_decided_block_is_missing() {
        let (mut modules, [first, _]) = Modules::with_blocks(0);
        modules.chain.raise(&verified(one_b(1, first), 0..8));
        let found = anchor(facts!(modules), A).unwrap();
        assert_eq!((found.block, found.decided, found.ballot.round), (first, 0, 1));
        modules.chain.raise_decision(&verified(Statement { kind: Kind::TwoA, ..one_b(3, Hash::ZERO) }, 0..8));
        assert!(anchor(facts!(modules), A).is_err());
    }
}
