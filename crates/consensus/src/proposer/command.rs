//! A captain's command of one lent ballot: where it builds, and when. The beat is its only pace, and it sends no heartbeats.

use std::time::Duration;

use chimera_types::{Application, Ballot, Hash, Height, Identity, Link, Statement};

use super::Proposer;
use super::building::{Plan, expiry_at, is_owed, is_padding, make_block};
use crate::acceptor::Chains;
use crate::executor::Built;
use crate::facts::Facts;
use crate::mempool::{Aim, Mempool};
use crate::safety::tree::Node;

/// Decisions are verified only now and then, so a captain has more undecided blocks than a term's leader.
const IN_FLIGHT_SIXTEENTHS: u64 = 13;
const BLOCK_BYTES: usize = 1 << 20;
/// Two leaves with so many are in flight at once.
pub(crate) const FILLERS_MAX: usize = crate::WINDOW as usize * 3 / 8;
/// A first bundle can be screened only after the block with its imports, and those only after the one with the openings.
pub(crate) const PRELUDES_MAX: usize = 2;

#[derive(Default)]
pub(crate) struct Command {
    /// The ballot, and the block that the next one extends. That is gone if building has failed.
    tip: Option<(Ballot, Option<Hash>)>,
    /// Since when it has had the reports, and waited for a block that they name.
    fetching_since: Option<Duration>,
    /// The highest decision that voters have had the time to verify, from a list of tips.
    pub listed: Height,
}

/// What comes of an attempt to take command.
pub(crate) enum Taking {
    Done,
    Unheard(Vec<Identity>),
    /// This voter has reported a block that isn't here.
    Lacks(Identity, Statement),
    /// The ledgers' chains have parted, so only a term's own leader can go on.
    Impossible,
}

impl Command {
    pub fn has_begun(&self, ballot: &Ballot) -> bool {
        self.tip.as_ref().is_some_and(|(own, _)| own == ballot)
    }

    pub fn is_tip(&self, block: &Hash) -> bool {
        self.tip.as_ref().is_some_and(|(_, tip)| *tip == Some(*block))
    }

    pub fn due(&self, facts: Facts, app: &dyn Application, mempool: &Mempool) -> Option<Duration> {
        let Facts { cx, chain, pacemaker, offers, voter, .. } = facts;
        let (first, now) = (cx.ledgers()[0], cx.now.monotonic);
        let ballot = facts.ballot(first);
        if cx.members.lacks_a_side() || !cx.ledgers().iter().all(|&ledger| facts.has_caught_up(ledger)) {
            return None;
        }
        let (tip, is_left_open) = match &self.tip {
            Some((own, tip)) if *own == ballot => (chain.tree().get(tip.as_ref()?)?, false),
            _ => {
                let is_expected = pacemaker.owes_block(first) || pacemaker.promised_at(first).is_some();
                let voted = cx.mine().iter().filter_map(|&own| voter.votes(own).voted).map(|mark| mark.height);
                let is_open = voted.fold(offers.tip(first), u64::max) > chain.committed();
                (chain.tree().get(&chain.decided(first).1)?, is_expected || is_open)
            }
        };
        let awaits_merge = tip.draft().is_merge() && !tip.committed;
        (tip.height() < height_limit(facts, &ballot) && is_under(tip, &ballot) && !awaits_merge).then_some(())?;
        if is_left_open || is_owed(facts, &ballot, tip, false) {
            return Some(now);
        }
        let for_entries =
            mempool.has_work_for(cx, &ballot, false).then(|| mempool.gathers_until(app, now).unwrap_or(now));
        for_entries.into_iter().chain(expiry_at(facts, app, &ballot)).min()
    }

    /// Executes an empty block that goes ahead of the next, if a validator waits for the chain to grow beyond both.
    pub fn fill(
        &mut self,
        facts: Facts,
        state: (&mut dyn Application, &mut Mempool),
        ballot: &Ballot,
    ) -> Option<Built> {
        let tip = self.tip.as_mut()?.1.as_mut()?;
        let next = facts.chain.tree().get(tip).filter(|parent| !parent.draft().is_merge())?.height() + 1;
        (is_padding(facts, ballot, next) && next < height_limit(facts, ballot)).then_some(())?;
        let (links, aim) = (links_to(*tip, ballot), Aim::new(0, Duration::ZERO));
        let plan = Plan {
            is_bare: true,
            needs_entries: false,
            is_frugal: false,
            aim,
            wants_verdict: false,
            settles_up_to: 0,
            may_settle_early: false,
        };
        let (built, _) = make_block(facts, state, ballot, links, plan).ok()??;
        *tip = built.block.header.hash();
        Some(built)
    }

    /// `None` if it was due only for entries, and those are no news.
    pub fn build(
        &mut self,
        facts: Facts,
        state: (&mut dyn Application, &mut Mempool),
        ballot: &Ballot,
        is_first: bool,
    ) -> Result<Option<Built>, String> {
        let (_, tip) = self.tip.as_mut().ok_or("the captain has no block to build on")?;
        let parent = tip.take().ok_or("the captain has given up this ballot")?;
        let links = links_to(parent, ballot);
        let is_wanted = is_first
            || facts.chain.tree().get(&parent).is_some_and(|tip| is_owed(facts, ballot, tip, false))
            || expiry_at(facts, state.0, ballot) == Some(facts.cx.now.monotonic);
        let plan = Plan {
            is_bare: false,
            needs_entries: !is_wanted,
            is_frugal: false,
            aim: Aim::new(BLOCK_BYTES, Duration::ZERO),
            wants_verdict: true,
            settles_up_to: self.listed,
            may_settle_early: false,
        };
        let built = make_block(facts, state, ballot, links, plan)?.map(|(built, _)| built);
        *tip = Some(built.as_ref().map_or(parent, |built| built.block.header.hash()));
        Ok(built)
    }
}

fn links_to(parent: Hash, ballot: &Ballot) -> Vec<Link> {
    ballot.sets.iter().map(|&set| Link { set, parent }).collect()
}

fn height_limit(facts: Facts, ballot: &Ballot) -> u64 {
    facts.chain.decided_in(ballot) + facts.cx.config.timing.window * IN_FLIGHT_SIXTEENTHS / 16
}

/// Whether a block's child is under the ballot's sets.
fn is_under(tip: &Node, ballot: &Ballot) -> bool {
    ballot.sets.iter().all(|&set| tip.child_link_under(set).is_some())
}

impl Proposer {
    pub fn command(&self) -> &Command {
        &self.command
    }

    pub fn command_mut(&mut self) -> &mut Command {
        &mut self.command
    }

    pub fn end_command(&mut self) {
        self.command = Command::default();
    }

    /// Finds the block to build on, once a quorum of each ledger has reported. Within a ballot a voter keeps to one chain,
    /// so that is the highest 1b which any has reported, and not the highest polka.
    pub fn take_command<'a>(
        &mut self,
        Facts { cx, chain, voter, detector, .. }: Facts,
        ballot: &Ballot,
        report: impl Fn(&Identity) -> Option<Option<&'a Statement>>,
    ) -> Taking {
        let (placement, tree, first) = (cx.members.placement(ballot), chain.tree(), ballot.sets[0].ledger);
        let reports = Vec::from_iter(placement.members().map(|member| (member, report(&member))));
        let heard = (0..reports.len()).filter(|&seat| reports[seat].1.is_some());
        if placement.committee.quorate(heard).len() < ballot.sets.len() {
            return Taking::Unheard(reports.iter().filter(|(_, it)| it.is_none()).map(|(member, _)| *member).collect());
        }
        let extends = |block: &Hash, below: &Hash| ballot.ledgers().all(|ledger| tree.extends(ledger, block, below));
        let own = ballot
            .ledgers()
            .flat_map(|ledger| [chain.polka(ledger), voter.votes(ledger).lock, voter.votes(ledger).voted]);
        let mut own = Vec::from_iter(own.flatten());
        own.sort_unstable_by_key(|mark| std::cmp::Reverse((mark.rank.1, mark.rank.2, mark.height)));
        let decided = ballot.ledgers().map(|ledger| chain.decided(ledger)).max().unwrap_or(chain.decided(first));
        let mut tip = own
            .iter()
            .filter(|mark| extends(&mark.block, &decided.1))
            .map(|it| (it.height, it.block))
            .next()
            .unwrap_or(decided);
        let is_near = |vote: &Statement| vote.ballot == *ballot && vote.height <= decided.0 + cx.config.timing.window;
        let mut votes =
            Vec::from_iter(reports.iter().filter_map(|(member, it)| Some((*member, (*it)?.filter(|it| is_near(it))?))));
        votes.sort_by_key(|(_, vote)| vote.height);
        // A liar may name a block that nobody has.
        let may_wait =
            cx.now.monotonic < *self.command.fetching_since.get_or_insert(cx.now.monotonic) + detector.patience(cx) / 2;
        for (member, vote) in votes {
            match tree.get(&vote.block) {
                None if may_wait && vote.height > tip.0 => return Taking::Lacks(member, vote.clone()),
                Some(node) if extends(&node.hash, &tip.1) => tip = (node.height(), node.hash),
                _ => {}
            }
        }
        let is_joint = ballot.ledgers().all(|ledger| tree.extends(ledger, &tip.1, &chain.decided(ledger).1));
        if !is_joint || !tree.get(&tip.1).is_some_and(|node| is_under(node, ballot)) {
            return Taking::Impossible;
        }
        self.command = Command { tip: Some((ballot.clone(), Some(tip.1))), ..Command::default() };
        Taking::Done
    }
}
