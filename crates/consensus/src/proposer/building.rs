//! Makes the blocks that a lead calls for: where they go, which entries they take, and what they settle.

use std::sync::Arc;
use std::time::Duration;

use chimera_types::{Application, Ballot, Block, Draft, Entry, Hash, Header, Height, LedgerId, Link, Quorum, Rules};

use super::Lead;
use super::dating::holds_blocks;
use super::opening::{Opening, Tip, can_inherit};
use crate::acceptor::{Chains, Mark};
use crate::durations::{TAIL_DELAY, progress_deadline};
use crate::duties::Asker;
use crate::executor::Built;
use crate::facts::{Facts, distinct};
use crate::mempool::{Aim, Mempool};
use crate::safety::settling::settleable;
use crate::safety::tree::Node;

/// Undecided blocks that a leader allows itself, in sixteenths of the window. With [`SETTLE_SIXTEENTHS`], it is less.
const IN_FLIGHT_SIXTEENTHS: Height = 8;
/// Validators verify a decision, and record it, after this much of the window at the latest.
const SETTLE_SIXTEENTHS: Height = 7;
const ROUNDS_BEFORE_FRUGAL: u32 = 2;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Content {
    Entries,
    Nothing,
}

/// How a ballot begins.
pub(crate) enum Start {
    /// With a block that is executed already, and the quorums that justify it.
    Propose(Arc<Block>, Vec<Quorum>),
    Build(Vec<Link>),
}

impl Lead {
    /// `None` while it must wait, and once it has begun.
    pub fn start(&self, facts: Facts, app: &dyn Application, ballot: &Ballot) -> Option<Start> {
        let Facts { cx, chain, voter, pacemaker, detector, offers, .. } = facts;
        if self.last.is_some() || self.held.is_some() || !ballot.ledgers().all(|ledger| facts.has_caught_up(ledger)) {
            return None;
        }
        // Whoever is locked on a polka has its block, and will serve it soon.
        if self.age(cx) < facts.patience() && ballot.ledgers().any(|ledger| chain.awaits_polka(ledger)) {
            return None;
        }
        let tip = |ledger: LedgerId| Tip {
            ledger,
            decided: chain.decided(ledger),
            polka: chain.polka(ledger),
            lock: voter.votes(ledger).lock,
        };
        let (tips, first): (Vec<_>, _) = (ballot.ledgers().map(tip).collect(), ballot.sets[0].ledger);
        let is_left = |last: &&Node| {
            let credible = |ledger| {
                offers.inherited(ledger) == Some(last.hash)
                    && voter.check_credible(cx, chain, app, ledger, last).is_ok()
            };
            ballot.ledgers().all(credible) && can_inherit(chain.tree(), ballot, &tips, last)
        };
        if let Some(last) = offers.inherited(first).and_then(|last| chain.tree().get(&last)).filter(is_left) {
            // The block extends every lock, so no polka is needed. Voters may have missed the last verdict, though.
            let certificate = ballot.ledgers().flat_map(|ledger| pacemaker.certificate(ledger));
            return Some(Start::Propose(last.block.clone(), distinct(certificate.chain(chain.unanimous()))));
        }
        let backoff = pacemaker.deadline(cx, detector, first) - progress_deadline(facts.patience());
        // A liar could waste ballots on a block that voters refuse. A real lock had voters, who will build on it.
        let is_credible = |ledger, lock: &Mark| {
            chain.tree().get(&lock.block).is_some_and(|node| {
                voter.believes_verdicts(chain, ledger, node) && voter.check_imports(chain, app, ledger, node).is_ok()
            })
        };
        Some(match self.opening(cx, detector, chain.tree(), (ballot, &tips), backoff / 4, is_credible)? {
            Opening::Repropose(hash) => {
                Start::Propose(chain.tree().get(&hash)?.block.clone(), facts.justification(ballot))
            }
            Opening::Build(links) => Start::Build(links),
        })
    }

    fn tip<'a>(&self, facts: Facts<'a>) -> Option<&'a Node> {
        facts.chain.tree().get(&self.last?.block)
    }

    /// When the next block of an open ballot should be made, if anything calls for one and nothing forbids it.
    pub fn proposal_due(
        &self,
        facts: Facts,
        app: &dyn Application,
        mempool: &Mempool,
        ballot: &Ballot,
    ) -> Option<Duration> {
        if self.held.is_some() {
            return Some(facts.cx.now.monotonic);
        }
        let (cx, tip) = (facts.cx, self.tip(facts)?);
        let handed_over = ballot.sets.iter().all(|set| tip.child_link(set.ledger).is_some_and(|link| link.set == *set));
        let merging = ballot.is_joint() && tip.draft().is_merge();
        if !handed_over || (merging && !tip.committed) || tip.height() >= height_limit(facts, ballot) {
            return None;
        }
        let frugal = self.is_frugal(facts, ballot);
        let has_entries = mempool.has_work_for(cx, ballot, frugal);
        let pause = self.pauses_until(cx).filter(|_| has_entries);
        let work = (has_entries && pause.is_none()) || is_owed(facts, ballot, tip, frugal);
        let expiry = expiry_at(facts, app, ballot).filter(|_| !frugal);
        let awaited = if is_padding(facts, ballot, tip.height()) { usize::MAX } else { mempool.awaited_count() };
        self.block_due(cx, facts.detector, (work, awaited), expiry.into_iter().chain(pause).min())
    }

    /// A faulty leader can put some voters in restricted mode and not the rest, and those refuse all blocks after one that
    /// isn't essential. So once solo rounds keep failing, each begins with only essential entries. That ends well within
    /// the deadline for any other block that it owes.
    fn is_frugal(&self, facts: Facts, ballot: &Ballot) -> bool {
        !ballot.is_joint()
            && facts.pacemaker.failed_rounds(ballot.sets[0].ledger) >= ROUNDS_BEFORE_FRUGAL
            && self.age(facts.cx) < facts.patience() / 2
    }

    /// While a validator waits for the chain to grow, empty blocks go just ahead of the next, and one vote covers them all.
    /// They must leave room for the block with entries, and one that is held would take its turn.
    pub fn needs_filler(&self, facts: Facts, ballot: &Ballot) -> bool {
        let next = self.tip(facts).map(|tip| tip.height() + 1);
        !holds_blocks(facts)
            && next.is_some_and(|next| is_padding(facts, ballot, next) && next < height_limit(facts, ballot))
    }

    /// Whether a proposal promises another, which saves validators a pairing. If no work comes, keeping the promise costs a
    /// whole block. Solo blocks are few, and their decisions go to every ledger at once.
    pub fn promises_more(&self, facts: Facts, ballot: &Ballot, Block { header, entries }: &Block) -> bool {
        let gated = header.draft.is_merge() || !header.results.handovers.is_empty();
        // The promise saves a base chain's few voters little. A shared partition verifies an urgent block's decision anyway.
        let is_urgent = facts.chain.tree().get(&header.hash()).is_some_and(|node| node.concerns.is_urgent);
        let lull_max = if is_urgent || facts.cx.is_base_chain() { TAIL_DELAY / 4 } else { TAIL_DELAY };
        let expects_work = !entries.is_empty()
            && self.pauses_until(facts.cx).is_none()
            && (self.usual_lull < lull_max || self.is_bulky(facts.cx));
        ballot.is_joint() && !gated && (is_padding(facts, ballot, header.draft.height) || expects_work)
    }

    /// The links of a block on top of the last proposal.
    pub fn next_links(&self, ballot: &Ballot) -> Option<Vec<Link>> {
        self.last
            .filter(|_| self.held.is_none())
            .map(|last| ballot.sets.iter().map(|&set| Link { set, parent: last.block }).collect())
    }

    /// Executes a new block on these parents.
    pub fn build(
        &mut self,
        facts: Facts,
        (app, mempool): (&mut dyn Application, &mut Mempool),
        ballot: &Ballot,
        links: Vec<Link>,
        content: Content,
    ) -> Result<Built, String> {
        let (cx, (wants_verdict, may_settle_early)) = (facts.cx, self.verdict_due(facts.cx));
        // Between hosts a larger block only waits longer at each relay.
        let is_crowded = cx.members.placement(ballot).on_one_host && self.has_promised_more();
        let pause = if is_crowded { cx.now.monotonic.saturating_sub(self.built_at) } else { Duration::ZERO };
        let (is_frugal, aim) = (self.is_frugal(facts, ballot), Aim::new(self.window.block_bytes(), pause));
        let (is_bare, settles_up_to) = (content == Content::Nothing, Height::MAX);
        // No merge can void a base chain's block, so no unit waits for its verdict.
        let may_settle_early = may_settle_early && !cx.is_base_chain();
        let plan =
            Plan { is_bare, needs_entries: false, is_frugal, aim, wants_verdict, settles_up_to, may_settle_early };
        let (built, settles_early) =
            make_block(facts, (app, mempool), ballot, links, plan)?.ok_or("no block was made")?;
        if !built.block.entries.is_empty() {
            self.note_lull(cx, facts.detector);
            self.wind_down(facts, mempool, ballot, &built.block);
        }
        self.on_built(cx, built.execution.work.iter().map(|served| served.work).sum(), settles_early);
        Ok(built)
    }
}

/// What a leader has chosen for its next block.
pub(super) struct Plan {
    pub is_bare: bool,
    /// No block is made if all that was queued turns out to be in its ancestors.
    pub needs_entries: bool,
    /// It takes only essential entries.
    pub is_frugal: bool,
    pub aim: Aim,
    pub wants_verdict: bool,
    /// Unless a verdict is owed or early.
    pub settles_up_to: Height,
    /// It may record a verdict for the sake of a ledger's own business.
    pub may_settle_early: bool,
}

/// Executes a new block on these parents. Also returns whether it was to settle early.
pub(super) fn make_block(
    facts: Facts,
    (app, mempool): (&mut dyn Application, &mut Mempool),
    ballot: &Ballot,
    links: Vec<Link>,
    plan: Plan,
) -> Result<Option<(Built, bool)>, String> {
    let (cx, tree) = (facts.cx, facts.chain.tree());
    let parents: Vec<&Node> = links.iter().filter_map(|link| tree.get(&link.parent)).collect();
    let mut draft = Draft {
        partition: cx.config.partition,
        height: parents.iter().map(|parent| parent.height() + 1).max().unwrap_or(0),
        time_ms: cx.now.wall_ms.max(tree.time_floor_ms(&links)),
        settled: parents.iter().map(|parent| parent.draft().settled).min().unwrap_or(0),
        body: Hash::ZERO,
        links,
    };
    let (parent, ledger) = (parents[0], ballot.sets[0].ledger);
    let after_merge = ballot.is_joint() && parent.draft().is_merge();
    // Entries wait for the block after, since the merge's child begins the era that they must name.
    // Nor can any be screened before their side has its set.
    let bare = plan.is_bare || draft.is_merge() || after_merge || !tree.openings_due(&draft).is_empty();
    let mut picked = match bare || (ballot.is_joint() && facts.quota.must_settle(facts.snapshots.is_pending(cx))) {
        true => Default::default(),
        false => mempool.pick((cx, app), ballot, plan.is_frugal, plan.aim, tree.chain(ledger, &parent.hash)),
    };
    if !bare && needs_snapshot(facts, ballot, parent) {
        picked.add_if_room(Entry::SnapshotRequest);
    }
    for id in tree.openings_due(&draft).into_iter().rev() {
        let opening = Entry::Opening(cx.sets().get(id).ok_or("a side's first set is unknown")?);
        picked.hashes.insert(0, opening.hash());
        picked.entries.insert(0, opening);
    }
    if plan.needs_entries && !bare && picked.entries.is_empty() {
        return Ok(None);
    }
    let early = picked.has_own_business && plan.may_settle_early;
    let is_owed = facts.owes_verdict(ballot, parent, Asker::Leader) || can_settle_snapshot(facts, ballot, parent);
    let wanted = plan.wants_verdict || early || is_owed;
    let most = if early || is_owed { Height::MAX } else { plan.settles_up_to };
    draft.settled = height_to_settle(facts, ballot, &draft, parent, (wanted, most));
    // Under rules that this program lacks, execution fails and the lead is given up.
    let rules = Rules::numbered(app.agreed_rules(&draft));
    draft.body = rules.map_or(Hash::ZERO, |rules| rules.body_digest(&picked.hashes));
    let execution = app.execute_hashed(&draft, &picked.entries, &picked.hashes)?;
    let block = Block { header: Header { draft, results: execution.results.clone() }, entries: picked.entries };
    Ok(Some((Built { block: Arc::new(block), entry_hashes: picked.hashes, execution }, early)))
}

/// Whether a block is due on top of `tip` although no entry may call for one.
pub(super) fn is_owed(facts: Facts, ballot: &Ballot, tip: &Node, is_frugal: bool) -> bool {
    (ballot.is_joint() && tip.draft().is_merge())
        || is_padding(facts, ballot, tip.height())
        || needs_snapshot(facts, ballot, tip)
        || (!is_frugal && facts.owes_verdict(ballot, tip, Asker::Leader))
        || can_settle_snapshot(facts, ballot, tip)
}

/// When a block would change the state by itself.
pub(super) fn expiry_at(facts: Facts, app: &dyn Application, ballot: &Ballot) -> Option<Duration> {
    let (due_ms, now) = (facts.block_due_ms(app, ballot, Asker::Leader)?, facts.cx.now);
    Some(now.monotonic + Duration::from_millis(due_ms.saturating_sub(now.wall_ms)))
}

/// Whether some restarted validator waits for the chain to grow beyond `height`.
pub(super) fn is_padding(facts: Facts, ballot: &Ballot, height: Height) -> bool {
    ballot.ledgers().any(|ledger| height < facts.executor.padding(ledger).owed_to)
}

fn needs_snapshot(facts: Facts, ballot: &Ballot, tip: &Node) -> bool {
    let Facts { cx, quota, snapshots, .. } = facts;
    let is_under_way =
        || snapshots.is_being_written() || snapshots.is_pending(cx) || last_to_settle(facts, ballot, tip).is_some();
    ballot.is_joint() && (quota.is_log_long() || snapshots.is_missed()) && !is_under_way()
}

/// The last block above the root that waits to be written as a snapshot, or else the child of the last merge. Whether
/// that merge has forestalled a snapshot shows only when the root passes it.
fn last_to_settle<'a>(facts: Facts<'a>, ballot: &Ballot, tip: &Node) -> Option<&'a Node> {
    let (tree, mut child) = (facts.chain.tree(), None);
    for node in tree.chain(ballot.sets[0].ledger, &tip.hash).take_while(|node| node.height() > tree.root().height()) {
        if node.draft().is_merge() {
            return child;
        } else if node.frozen.is_some() {
            return Some(node);
        }
        child = Some(node);
    }
    None
}

/// A shared partition writes a snapshot only once a later block has settled it, and an idle one would make none.
fn can_settle_snapshot(facts: Facts, ballot: &Ballot, tip: &Node) -> bool {
    let is_due =
        |last: &Node| last.height() > tip.draft().settled && settleable(facts.chain, tip.draft(), tip) >= last.height();
    ballot.sets.len() > 1 && tip.draft().links.len() > 1 && last_to_settle(facts, ballot, tip).is_some_and(is_due)
}

/// How high a leader may propose before more is decided.
fn height_limit(facts: Facts, ballot: &Ballot) -> Height {
    facts.chain.decided_in(ballot) + sixteenths(facts, IN_FLIGHT_SIXTEENTHS)
}

fn sixteenths(facts: Facts, count: Height) -> Height {
    facts.cx.config.timing.window * count / 16
}

/// Verdicts cost validators a pairing, so they are recorded seldom. A move can't take a unit whose cancellation is
/// unsettled, so one is `wanted` early for it.
fn height_to_settle(
    facts: Facts,
    ballot: &Ballot,
    draft: &Draft,
    parent: &Node,
    (wanted, most): (bool, Height),
) -> Height {
    if draft.is_merge() {
        return draft.settled;
    }
    if ballot.is_joint() && parent.draft().is_merge() {
        return parent.height();
    }
    let settleable = settleable(facts.chain, draft, parent).min(most).max(draft.settled);
    let due =
        settleable != draft.settled && (wanted || settleable >= draft.settled + sixteenths(facts, SETTLE_SIXTEENTHS));
    if due && !facts.is_wary_of_verdicts(ballot, parent) { settleable } else { draft.settled }
}

/// The decisions that show the block at `draft.settled` committed. `None` unless the draft settles more than its parent.
pub(crate) fn verdict(facts: Facts, draft: &Draft) -> Option<Vec<Quorum>> {
    let (tree, link) = (facts.chain.tree(), draft.links[0]);
    tree.get(&link.parent).filter(|parent| parent.draft().settled < draft.settled)?;
    if let Some(unanimous) = facts.chain.unanimous().filter(|_| tree.raises_base(draft)) {
        return Some(vec![unanimous.clone()]);
    }
    let settled = tree.chain(link.set.ledger, &link.parent).find(|node| node.height() <= draft.settled);
    Some(settled.and_then(|node| tree.proof(&node.hash, facts.cx.sets())).map_or_else(Vec::new, |proof| proof.quorums))
}
