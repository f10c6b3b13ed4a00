//! Makes the blocks that the proposer calls for: picks their entries, executes, signs and sends them.

use std::sync::Arc;
use std::time::Duration;

use chimera_types::{
    Application, Ballot, Block, Disk, Draft, Entry, Hash, Header, Height, LedgerId, Link, Quorum, Rules, Signature,
};

use super::Replica;
use crate::acceptor::Chains;
use crate::durations::progress_deadline;
use crate::proposer::{Lead, Opening, Tip, can_inherit};
use crate::safety::settling::settleable;
use crate::safety::tree::Node;
use crate::{Note, Proposal};

/// Undecided blocks that a leader allows itself, in sixteenths of the window. With [`SETTLE_SIXTEENTHS`], it is less.
const IN_FLIGHT_SIXTEENTHS: Height = 8;
/// Validators verify a decision, and record it, after this much of the window at the latest.
const SETTLE_SIXTEENTHS: Height = 7;
const VERDICT_ATTEMPTS_MAX: usize = 2;
const ROUNDS_BEFORE_FRUGAL: u32 = 2;
const FILLERS_MAX: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum Content {
    Entries,
    Nothing,
}

impl<A: Application, D: Disk> Replica<A, D> {
    pub(super) fn lead(&mut self) {
        for ballot in self.proposer.ballots().cloned().collect::<Vec<_>>() {
            if self.proposer.get(&ballot).is_some_and(|lead| lead.last().is_none()) {
                self.open_ballot(&ballot);
            }
            if self.proposal_due(&ballot).is_some_and(|due| due <= self.cx.now.monotonic) {
                self.fill(&ballot);
                self.extend(&ballot, Content::Entries);
            }
        }
        self.send_heartbeats();
    }

    pub(super) fn next_proposal_at(&self) -> Option<Duration> {
        self.proposer.ballots().filter_map(|ballot| self.proposal_due(ballot)).min()
    }

    fn open_ballot(&mut self, ballot: &Ballot) {
        let Some(lead) = self.proposer.get(ballot).filter(|_| ballot.ledgers().all(|l| self.has_caught_up(l))) else {
            return;
        };
        // Whoever is locked on a polka has its block, and will serve it soon.
        if lead.age(&self.cx) < self.patience() && ballot.ledgers().any(|ledger| self.chain.awaits_polka(ledger)) {
            return;
        }
        let tip = |ledger: LedgerId| Tip {
            ledger,
            decided: self.chain.decided(ledger),
            polka: self.chain.polka(ledger),
            lock: self.voter.votes(ledger).lock,
        };
        let (tips, first): (Vec<_>, _) = (ballot.ledgers().map(tip).collect(), ballot.sets[0].ledger);
        let is_left = |last: &&Node| {
            let credible = |ledger| {
                self.sides[&ledger].inherited == Some(last.hash)
                    && self.voter.check_credible(&self.cx, &self.chain, &self.app, ledger, last).is_ok()
            };
            ballot.ledgers().all(credible) && can_inherit(self.chain.tree(), ballot, &tips, last)
        };
        if let Some(last) = self.sides[&first].inherited.and_then(|last| self.chain.tree().get(&last)).filter(is_left) {
            // The block extends every lock, so no polka is needed. Voters may have missed the last verdict, though.
            let certificate = ballot.ledgers().flat_map(|ledger| self.pacemaker.certificate(ledger));
            return self.propose(ballot, last.block.clone(), distinct(certificate.chain(self.chain.unanimous())));
        }
        let backoff = self.pacemaker.deadline(&self.cx, &self.detector, first) - progress_deadline(self.patience());
        match lead.opening(&self.cx, &self.detector, self.chain.tree(), (ballot, &tips), backoff / 4) {
            Some(Opening::Repropose(hash)) => {
                let Some(block) = self.block(&hash).cloned() else { return };
                self.propose(ballot, block, self.justification(ballot));
            }
            Some(Opening::Build(links)) => self.build(ballot, links, Content::Entries),
            None => {}
        }
    }

    /// When the next block of an open ballot should be made, if anything calls for one and nothing forbids it.
    fn proposal_due(&self, ballot: &Ballot) -> Option<Duration> {
        let (lead, tip) = (self.proposer.get(ballot)?, self.tip_of(ballot)?);
        let handed_over = ballot.sets.iter().all(|set| tip.child_link(set.ledger).is_some_and(|link| link.set == *set));
        let merging = ballot.is_joint() && tip.draft().is_merge();
        if !handed_over || (merging && !tip.committed) || tip.height() >= self.height_limit(ballot) {
            return None;
        }
        let padding = ballot.ledgers().any(|ledger| tip.height() < self.sides[&ledger].pad_to);
        let work = merging
            || padding
            || self.needs_snapshot(ballot)
            || self.mempool.has_work_for(&self.cx, ballot, self.is_frugal(ballot));
        let expiry = match ballot.sets[0].ledger {
            _ if ballot.is_joint() => self.app.due_ms(),
            ledger => self.app.solo_due_ms(ledger).filter(|_| !self.is_thrifty(ledger) && !self.is_frugal(ballot)),
        };
        let expiry =
            expiry.map(|due| self.cx.now.monotonic + Duration::from_millis(due.saturating_sub(self.cx.now.wall_ms)));
        lead.block_due(&self.cx, &self.detector, work, expiry)
    }

    fn tip_of(&self, ballot: &Ballot) -> Option<&Node> {
        self.chain.tree().get(&self.proposer.get(ballot)?.last()?.block)
    }

    /// A faulty leader can make some voters thrifty and not the rest, and those refuse all blocks after one that isn't
    /// vital. So once solo rounds keep failing, each begins with only vital entries.
    fn is_frugal(&self, ballot: &Ballot) -> bool {
        !ballot.is_joint()
            && self.pacemaker.failed_rounds(ballot.sets[0].ledger) >= ROUNDS_BEFORE_FRUGAL
            && self.proposer.get(ballot).is_some_and(|lead| lead.age(&self.cx) < self.patience() / 2)
    }

    fn needs_snapshot(&self, ballot: &Ballot) -> bool {
        ballot.is_joint() && self.quota.is_log_long() && !self.is_snapshot_pending()
    }

    /// How high a leader may propose before more is decided.
    fn height_limit(&self, ballot: &Ballot) -> Height {
        self.chain.decided_in(ballot) + self.sixteenths(IN_FLIGHT_SIXTEENTHS)
    }

    fn sixteenths(&self, count: Height) -> Height {
        self.cx.config.timing.window * count / 16
    }

    /// While a validator waits for the chain to grow, sends empty blocks just ahead of the next. One vote covers them all.
    fn fill(&mut self, ballot: &Ballot) {
        for _ in 0..FILLERS_MAX {
            let Some(tip) = self.tip_of(ballot) else { return };
            let padding = ballot.ledgers().any(|ledger| tip.height() + 1 < self.sides[&ledger].pad_to);
            // Fillers must leave room for the block with entries.
            if !padding || tip.height() + 1 >= self.height_limit(ballot) {
                return;
            }
            self.extend(ballot, Content::Nothing);
        }
    }

    fn extend(&mut self, ballot: &Ballot, content: Content) {
        if let Some(parent) = self.proposal_due(ballot).and(self.tip_of(ballot)).map(|tip| tip.hash) {
            self.build(ballot, ballot.sets.iter().map(|&set| Link { set, parent }).collect(), content);
        }
    }

    /// Executes and proposes a new block on these parents.
    fn build(&mut self, ballot: &Ballot, links: Vec<Link>, content: Content) {
        let Some((is_new, (stale, may_be_early))) =
            self.proposer.get(ballot).map(|lead| (lead.is_new(), lead.verdict_due(&self.cx)))
        else {
            return;
        };
        let parents: Vec<&Node> = links.iter().filter_map(|link| self.chain.tree().get(&link.parent)).collect();
        let mut draft = Draft {
            partition: self.cx.config.partition,
            height: parents.iter().map(|parent| parent.height() + 1).max().unwrap_or(0),
            time_ms: self.cx.now.wall_ms.max(self.chain.tree().time_floor_ms(&links)),
            settled: parents.iter().map(|parent| parent.draft().settled).min().unwrap_or(0),
            body: Hash::ZERO,
            links,
        };
        let (parent, ledger) = (parents[0], ballot.sets[0].ledger);
        let after_merge = ballot.is_joint() && parent.draft().is_merge();
        // Entries wait for the block after, since the merge's child begins the era that they must name.
        let bare = content == Content::Nothing || draft.is_merge() || after_merge;
        let bytes_aim = self.proposer.get(ballot).map_or(0, Lead::block_bytes);
        let mut picked = match bare || (ballot.is_joint() && self.quota.must_settle(self.is_snapshot_pending())) {
            true => Default::default(),
            false => self.mempool.pick(
                &self.cx,
                ballot,
                self.is_frugal(ballot),
                bytes_aim,
                self.chain.tree().chain(ledger, &parent.hash),
            ),
        };
        if !bare && self.needs_snapshot(ballot) {
            picked.add_if_room(Entry::SnapshotRequest);
        }
        let early = picked.has_own_business && may_be_early;
        draft.settled = self.height_to_settle(ballot, &draft, parent, stale || early);
        // Under rules that this program lacks, execution fails and the lead is given up.
        let rules = Rules::for_new_block(self.app.agreed_rules(&draft));
        draft.body = rules.map_or(Hash::ZERO, |rules| rules.body_digest(&picked.hashes));
        let execution = self.app.execute_hashed(&draft, &picked.entries, &picked.hashes);
        let work = execution.iter().flat_map(|execution| &execution.work).map(|(_, work)| work).sum();
        self.proposer.get_mut(ballot).into_iter().for_each(|lead| lead.on_built(&self.cx, work, early));
        match execution {
            Ok(execution) => {
                let block = Arc::new(Block {
                    header: Header { draft, results: execution.results.clone() },
                    entries: picked.entries,
                });
                let hash = block.header.hash();
                if !self.chain.tree().contains(&hash) {
                    self.adopt_block(hash, block.clone(), picked.hashes, execution);
                }
                self.propose(ballot, block, if is_new { self.justification(ballot) } else { Vec::new() });
            }
            Err(problem) => {
                self.proposer.abandon(ballot);
                self.outbox.note(Note::InvalidBlock(problem));
            }
        }
    }

    /// Verdicts cost validators a pairing, so they are recorded seldom. A move can't take a unit whose cancellation is
    /// unsettled, so one is `wanted` early for it.
    fn height_to_settle(&self, ballot: &Ballot, draft: &Draft, parent: &Node, wanted: bool) -> Height {
        if draft.is_merge() {
            return draft.settled;
        }
        if ballot.is_joint() && parent.draft().is_merge() {
            return parent.height();
        }
        let settleable = settleable(&self.chain, draft, parent);
        let due =
            settleable != draft.settled && (wanted || settleable >= draft.settled + self.sixteenths(SETTLE_SIXTEENTHS));
        if due && !self.is_wary_of_verdicts(ballot, parent) { settleable } else { draft.settled }
    }

    /// A Byzantine partner can keep some validators from believing a verdict. So after a failed solo round the leader
    /// gets a block decided first, and once verdicts have failed repeatedly it leaves them to the merge.
    fn is_wary_of_verdicts(&self, ballot: &Ballot, parent: &Node) -> bool {
        let (ledger, settled) = (ballot.sets[0].ledger, parent.draft().settled);
        let failed = |node: &&Node| {
            let [link] = node.draft().links[..] else { return false };
            let below = self.chain.tree().get(&link.parent).map(|below| below.draft().settled);
            link.set.ledger == ledger && node.draft().settled > settled && below == Some(settled)
        };
        ballot.round > 1
            && (!self.pacemaker.is_fruitful(ledger)
                || self.chain.tree().nodes().filter(failed).count() >= VERDICT_ATTEMPTS_MAX)
    }

    fn propose(&mut self, ballot: &Ballot, block: Arc<Block>, mut quorums: Vec<Quorum>) {
        let hash = block.header.hash();
        let parent = self.chain.tree().get(&block.header.draft.links[0].parent);
        let settles = parent.is_some_and(|parent| parent.draft().settled < block.header.draft.settled);
        if settles {
            quorums.extend(self.verdict(&block.header.draft));
        }
        let gated = block.header.draft.is_merge() || !block.header.results.handovers.is_empty();
        let padding = ballot.ledgers().any(|ledger| block.header.draft.height < self.sides[&ledger].pad_to);
        // Solo blocks are few, and their decisions go to every ledger at once.
        let more = ballot.is_joint() && !gated && (padding || !block.entries.is_empty());
        let route = self.plan_route(ballot, block.header.draft.height, more);
        let mut proposal =
            Proposal { ballot: ballot.clone(), block, route, more, signature: Signature([0; 64]), quorums };
        proposal.sign(&self.cx.config.network, &self.cx.config.secret);
        let proposal = Arc::new(proposal);

        if !ballot.is_joint() {
            proposal.quorums.iter().for_each(|quorum| self.lock_late(quorum));
        }
        if self.proposer.get_mut(ballot).is_some_and(|lead| lead.turns_bulky(&self.cx, proposal.block.size())) {
            // The warning must not queue behind the block.
            self.proposer.beat_at_once();
            self.send_heartbeats();
        }
        self.relay(&proposal);
        self.accept_proposal(&proposal, Self::statement_of(&proposal));
        self.chain.set_followed(&hash, more);
        self.proposer.get_mut(ballot).into_iter().for_each(|lead| lead.on_proposed(&self.cx, &proposal, hash, settles));
        self.vote_on_offers();
    }

    /// What shows that this ballot has begun, and why it builds where it does.
    pub(super) fn justification(&self, ballot: &Ballot) -> Vec<Quorum> {
        let quorums =
            ballot.ledgers().flat_map(|ledger| self.chain.highest_quorums(ledger)).chain(self.chain.unanimous());
        distinct(ballot.ledgers().flat_map(|ledger| self.pacemaker.certificate(ledger)).chain(quorums))
    }

    /// The decisions that show the block at `draft.settled` committed.
    fn verdict(&self, draft: &Draft) -> Vec<Quorum> {
        if let Some(unanimous) = self.chain.unanimous().cloned().filter(|_| self.chain.tree().raises_base(draft)) {
            return vec![unanimous];
        }
        let link = draft.links[0];
        let settled =
            self.chain.tree().chain(link.set.ledger, &link.parent).find(|node| node.height() <= draft.settled);
        settled.and_then(|node| self.proof(&node.hash)).map_or_else(Vec::new, |proof| proof.quorums)
    }
}

pub(super) fn distinct<'a>(quorums: impl Iterator<Item = &'a Quorum>) -> Vec<Quorum> {
    let mut found = Vec::new();
    for quorum in quorums {
        if !found.contains(quorum) {
            found.push(quorum.clone());
        }
    }
    found
}
