//! What a leader does: gather reports, choose where to build, and propose at a steady pace.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::{
    Application, Ballot, Block, Disk, Draft, Entry, Hash, Header, Height, Identity, LedgerId, Link, Quorum, Rules,
    Signature,
};

use super::Replica;
use super::tempo::Tempo;
use crate::acceptor::Mark;
use crate::durations::{SETTLE_INTERVAL, progress_deadline};
use crate::overlay::Planner;
use crate::tree::Node;
use crate::{Note, Proposal, SideStatus};

/// Undecided blocks that a leader allows itself, in sixteenths of the window. With [`SETTLE_SIXTEENTHS`], it is less.
const IN_FLIGHT_SIXTEENTHS: Height = 8;
/// Validators verify a decision, and record it, after this much of the window at the latest.
const SETTLE_SIXTEENTHS: Height = 7;
/// How long after a block with entries an empty one keeps the promise of more.
const TAIL_DELAY: Duration = Duration::from_millis(100);
const VERDICT_ATTEMPTS_MAX: usize = 2;
const ROUNDS_BEFORE_FRUGAL: u32 = 2;
const FILLERS_MAX: usize = 3;

#[derive(Clone, Copy, PartialEq)]
enum Content {
    Entries,
    Nothing,
}

pub(super) struct Lead {
    started_at: Duration,
    /// Members that are in this ballot and have reported their highest polka.
    reports: BTreeSet<Identity>,
    /// The locks in those reports.
    locks: BTreeMap<(Identity, LedgerId), Mark>,
    /// The newest proposal, once the ballot is open.
    last: Option<Arc<Proposal>>,
    tip: Hash,
    /// The ballot still owes a block of its own.
    opening: bool,
    /// It carries on from the last leader's last block.
    inherits: bool,
    pub proposed_at: Duration,
    settled_at: Duration,
    settled_early_at: Duration,
    /// The steps to the term that it has named for its handoff, and when. It proposes nothing for a while.
    pub handoff: Option<(u32, Duration)>,
    pub planner: Planner,
    pub tempo: Tempo,
}

impl Lead {
    pub fn tip_height(&self) -> Option<Height> {
        self.last.as_ref().map(|last| last.block.header.draft.height)
    }

    pub fn promises_more(&self) -> bool {
        self.last.as_ref().is_some_and(|last| last.more)
    }

    pub fn is_quiet(&self) -> bool {
        self.last.as_ref().is_some_and(|last| !last.more) && !self.opening
    }
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Starts and ends leaderships to match the current ballots.
    pub(super) fn review_leads(&mut self) {
        let mut old = std::mem::take(&mut self.leads);
        let now = self.cx.now.monotonic;
        for ballot in self.cx.ledgers().iter().map(|&ledger| self.ballot_of(ledger)).collect::<BTreeSet<_>>() {
            if !self.is_current(&ballot) || self.cx.members.leader(&ballot) != self.cx.me {
                continue;
            }
            // Across a handover the same leader carries on, with no new reports.
            let same = |known: &Ballot| {
                (known.term, known.round) == (ballot.term, ballot.round) && known.ledgers().eq(ballot.ledgers())
            };
            let kept = old.extract_if(.., |known, _| same(known)).next();
            let (placement, route) = (self.cx.members.placement(&ballot), self.overlay.route(ballot.sets[0].ledger));
            let planner = Planner::new(&self.cx, placement.clone(), route);
            let lead = match kept {
                Some((known, lead)) if known == ballot => lead,
                Some((_, lead)) if lead.last.is_some() => Lead { opening: true, inherits: false, planner, ..lead },
                _ => Lead {
                    started_at: now,
                    reports: BTreeSet::from([self.cx.me]),
                    locks: BTreeMap::new(),
                    last: None,
                    tip: Hash::ZERO,
                    opening: true,
                    inherits: false,
                    proposed_at: Duration::ZERO,
                    settled_at: now,
                    settled_early_at: Duration::ZERO,
                    tempo: Tempo::default(),
                    handoff: None,
                    planner,
                },
            };
            self.leads.insert(ballot, lead);
        }
    }

    pub(super) fn on_report(&mut self, from: Identity, sides: &[SideStatus]) {
        for (ballot, lead) in &mut self.leads {
            let entered = |side: &SideStatus| {
                ballot.sets.contains(&side.set) && (side.term, side.round) == (ballot.term, ballot.round)
            };
            if sides.iter().filter(|side| entered(side)).count() == ballot.sets.len() {
                lead.reports.insert(from);
                let locks = sides
                    .iter()
                    .filter(|side| entered(side))
                    .filter_map(|side| Some(((from, side.set.ledger), side.lock?)));
                lead.locks.extend(locks);
            }
        }
    }

    pub(super) fn lead(&mut self) {
        for ballot in self.leads.keys().cloned().collect::<Vec<_>>() {
            if self.leads[&ballot].last.is_none() {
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
        self.leads.keys().filter_map(|ballot| self.proposal_due(ballot)).min()
    }

    /// Makes the first proposal, on each ledger's highest polka, once enough members have reported theirs.
    fn open_ballot(&mut self, ballot: &Ballot) {
        if let Some(block) = self.inheritance(ballot) {
            self.leads.entry(ballot.clone()).and_modify(|lead| lead.inherits = true);
            return self.propose(ballot, block);
        }
        let (lead, placement, first) = (&self.leads[ballot], self.cx.members.placement(ballot), ballot.sets[0].ledger);
        let reported = lead.reports.iter().filter_map(|member| placement.committee.index_of(member));
        // After failures, a lock that the first quorum hid may be the cause, so slower members are heard too.
        let patience =
            (self.pacemaker.deadline(&self.cx, &self.detector, first) - progress_deadline(self.patience())) / 4;
        let all = placement
            .members()
            .all(|member| lead.reports.contains(&member) || self.detector.is_down(&self.cx, &member));
        if placement.committee.quorate(reported).len() < ballot.sets.len()
            || (!all && self.cx.now.monotonic < lead.started_at + patience)
        {
            return;
        }
        let mut parents = Vec::new();
        for ledger in ballot.ledgers() {
            let side = &self.sides[&ledger];
            let best = self
                .unproven_lock(ballot, ledger)
                .or(self.best(ledger))
                .filter(|best| best.height > side.decided.0)
                .map(|best| best.block);
            let Some(parent) = self.tree.get(&best.unwrap_or(side.decided.1)).filter(|_| self.has_caught_up(ledger))
            else {
                return;
            };
            parents.push(parent);
        }
        let parent = parents[0];
        let undecided = |ledger| !parent.decided_through.contains_key(&ledger) && !parent.committed;
        let same_sets = ballot.sets.iter().all(|set| parent.draft().sets().contains(set));
        let one_parent = parents.iter().all(|other| other.hash == parent.hash);
        // A merge that only some ledgers kept is proposed again like any other block.
        if one_parent && same_sets && ballot.ledgers().any(undecided) {
            let block = parent.block.clone();
            return self.propose(ballot, block);
        }
        // A handover that its ledger hasn't decided can't be merged. That ledger will settle it in a solo round.
        let links: Option<Vec<Link>> =
            ballot.ledgers().zip(&parents).map(|(ledger, parent)| parent.child_link(ledger)).collect();
        if let Some(links) = links.filter(|links| links.iter().map(|link| link.set).eq(ballot.sets.iter().copied())) {
            self.build(ballot, links, Content::Entries);
        }
    }

    /// The last block of a leader that has stopped. If that leader was correct, it extends every lock, so reports
    /// needn't be waited for. If not, acceptors refuse it, and the next leader waits.
    fn inheritance(&self, ballot: &Ballot) -> Option<Arc<Block>> {
        let last = self.tree.get(&self.sides[&ballot.sets[0].ledger].inherited?)?;
        let fits = |ledger: LedgerId| {
            let (side, lock) = (&self.sides[&ledger], self.acceptor.votes(ledger).lock);
            let mut known = lock.into_iter().chain(self.best(ledger)).filter(|mark| mark.height > side.decided.0);
            let mut undecided = self.tree.chain(ledger, &last.hash).take_while(|node| node.height() > side.decided.0);
            side.inherited == Some(last.hash)
                && last.height() > side.decided.0
                && self.has_caught_up(ledger)
                && self.check_credible(ledger, last).is_ok()
                && self.tree.extends(ledger, &last.hash, &side.decided.1)
                && known.all(|mark| self.tree.extends(ledger, &last.hash, &mark.block))
                && undecided.all(|node| !node.draft().is_merge() && node.next_sets.is_empty())
        };
        (last.draft().sets() == ballot.sets && ballot.ledgers().all(fits)).then(|| last.block.clone())
    }

    /// A reported lock above every provable polka, to try building on. Only a faulty hub, which passed on good seals with
    /// a bad signature, or a lying reporter makes one. The real ones lie on one chain, so successive ballots try each
    /// highest claim in turn, and only the leader's own lock, until one wins a polka.
    fn unproven_lock(&self, ballot: &Ballot, ledger: LedgerId) -> Option<Mark> {
        let best = self.best(ledger)?;
        let reported = self.leads[ballot].locks.iter().filter(|((_, of), _)| *of == ledger).map(|(_, lock)| *lock);
        let plausible = |lock: &Mark| {
            let placed = self
                .tree
                .get(&lock.block)
                .is_some_and(|node| node.height() == lock.height && node.next_sets.is_empty());
            let mut above = self.tree.chain(ledger, &lock.block).take_while(|node| node.height() > best.height);
            let ordinary = above.all(|node| !node.draft().is_merge());
            lock.rank == best.rank
                && *lock > best
                && placed
                && ordinary
                && self.tree.extends(ledger, &lock.block, &best.block)
        };
        let own = self.acceptor.votes(ledger).lock.filter(plausible);
        let claims: BTreeSet<Mark> = reported.filter(plausible).chain(own).collect();
        let outdone = |lock: &&Mark| {
            claims.iter().any(|other| other > *lock && self.tree.extends(ledger, &other.block, &lock.block))
        };
        let highest: Vec<_> = claims.iter().filter(|lock| !outdone(lock)).collect();
        // Steps of the golden ratio reach each choice within a few ballots, and keep no rhythm with the cycle of leaders.
        let fraction = ballot.term.wrapping_add(ballot.round).wrapping_mul(0x9E37_79B9);
        let turn = (u64::from(fraction) * (highest.len() as u64 + 1)) >> u32::BITS;
        highest.get(turn as usize).map(|lock| **lock).or(own)
    }

    /// When the next block of an open ballot should be made, if anything calls for one and nothing forbids it.
    fn proposal_due(&self, ballot: &Ballot) -> Option<Duration> {
        let lead = self.leads.get(ballot)?;
        let (last, tip) = (lead.last.as_ref()?, self.tree.get(&lead.tip)?);
        let handed_over = ballot.sets.iter().all(|set| tip.child_link(set.ledger).is_some_and(|link| link.set == *set));
        let merging = ballot.is_joint() && tip.draft().is_merge();
        if !handed_over
            || self.is_handing_off(ballot).is_some()
            || (merging && !tip.committed)
            || tip.height() >= self.height_limit(ballot)
        {
            return None;
        }
        let timing = &self.cx.config.timing;
        let paced = lead.proposed_at + lead.tempo.gap_after(&last.block, timing, self.detector.ambient_delay());
        let padding = ballot.ledgers().any(|ledger| tip.height() < self.sides[&ledger].pad_to);
        if lead.opening
            || merging
            || padding
            || self.needs_snapshot(ballot)
            || self.mempool.has_work_for(ballot, self.is_frugal(ballot))
        {
            return Some(paced);
        }
        let expiry = match ballot.sets[0].ledger {
            _ if ballot.is_joint() => self.app.due_ms(),
            ledger => self.app.solo_due_ms(ledger).filter(|_| !self.is_thrifty(ledger) && !self.is_frugal(ballot)),
        };
        let expiry =
            expiry.map(|due| self.cx.now.monotonic + Duration::from_millis(due.saturating_sub(self.cx.now.wall_ms)));
        let tail = last.more.then_some(lead.proposed_at + TAIL_DELAY);
        expiry.into_iter().chain(tail).min().map(|due| due.max(paced))
    }

    /// A faulty leader can make some voters thrifty and not the rest, and those refuse all blocks after one that isn't
    /// vital. So once solo rounds keep failing, each begins with only vital entries.
    fn is_frugal(&self, ballot: &Ballot) -> bool {
        !ballot.is_joint()
            && self.pacemaker.failed_rounds(ballot.sets[0].ledger) >= ROUNDS_BEFORE_FRUGAL
            && self.cx.now.monotonic < self.leads[ballot].started_at + self.patience() / 2
    }

    /// How high a leader may propose before more is decided.
    fn height_limit(&self, ballot: &Ballot) -> Height {
        let decided = ballot.ledgers().map(|ledger| self.sides[&ledger].decided.0).min();
        decided.unwrap_or(0) + self.sixteenths(IN_FLIGHT_SIXTEENTHS)
    }

    fn sixteenths(&self, count: Height) -> Height {
        self.cx.config.timing.window * count / 16
    }

    /// While a validator waits for the chain to grow, sends empty blocks just ahead of the next. One vote covers them all.
    fn fill(&mut self, ballot: &Ballot) {
        for _ in 0..FILLERS_MAX {
            let Some(tip) = self.leads.get(ballot).and_then(|lead| self.tree.get(&lead.tip)) else { return };
            let padding = ballot.ledgers().any(|ledger| tip.height() + 1 < self.sides[&ledger].pad_to);
            // Fillers must leave room for the block with entries.
            if !padding || tip.height() + 1 >= self.height_limit(ballot) {
                return;
            }
            self.extend(ballot, Content::Nothing);
        }
    }

    fn extend(&mut self, ballot: &Ballot, content: Content) {
        if self.proposal_due(ballot).is_some() {
            let parent = self.leads[ballot].tip;
            self.build(ballot, ballot.sets.iter().map(|&set| Link { set, parent }).collect(), content);
        }
    }

    /// Executes and proposes a new block on these parents.
    fn build(&mut self, ballot: &Ballot, links: Vec<Link>, content: Content) {
        let now = self.cx.now.monotonic;
        let parents: Vec<&Node> = links.iter().filter_map(|link| self.tree.get(&link.parent)).collect();
        let mut draft = Draft {
            partition: self.cx.config.partition,
            height: parents.iter().map(|parent| parent.height() + 1).max().unwrap_or(0),
            time_ms: self.cx.now.wall_ms.max(self.tree.time_floor_ms(&links)),
            settled: parents.iter().map(|parent| parent.draft().settled).min().unwrap_or(0),
            body: Hash::ZERO,
            links,
        };
        let (parent, ledger) = (parents[0], ballot.sets[0].ledger);
        let after_merge = ballot.is_joint() && parent.draft().is_merge();
        // Entries wait for the block after, since the merge's child begins the era that they must name.
        let bare = content == Content::Nothing || draft.is_merge() || after_merge;
        let mut picked = match bare || self.must_settle(ballot) {
            true => Default::default(),
            false => self.mempool.pick(ballot, self.is_frugal(ballot), self.tree.chain(ledger, &parent.hash)),
        };
        if !bare && self.needs_snapshot(ballot) {
            picked.add_if_room(Entry::SnapshotRequest);
        }
        let early = picked.has_own_business && now >= self.leads[ballot].settled_early_at + SETTLE_INTERVAL / 3;
        let settled_early = early && !bare;
        draft.settled = self.height_to_settle(ballot, &draft, parent, early);
        // Under rules that this program lacks, execution fails and the lead is given up.
        let rules = Rules::for_new_block(self.app.agreed_rules(&draft));
        draft.body = rules.map_or(Hash::ZERO, |rules| rules.body_digest(&picked.hashes));
        let execution = self.app.execute(&draft, &picked.entries);
        let Some(lead) = self.leads.get_mut(ballot) else { return };
        lead.proposed_at = now;
        if settled_early {
            lead.settled_early_at = now;
        }
        match execution {
            Ok(execution) => {
                lead.opening = false;
                let block = Arc::new(Block {
                    header: Header { draft, results: execution.results.clone() },
                    entries: picked.entries,
                });
                let hash = block.header.hash();
                if !self.tree.contains(&hash) {
                    self.adopt_block(hash, block.clone(), picked.hashes, execution);
                }
                self.propose(ballot, block);
            }
            Err(problem) => {
                self.leads.remove(ballot);
                self.outbox.note(Note::InvalidBlock(problem));
            }
        }
    }

    /// Verdicts cost validators a pairing, so they are recorded seldom. A move can't take a unit whose cancellation is
    /// unsettled, so it brings the verdict `early`.
    fn height_to_settle(&self, ballot: &Ballot, draft: &Draft, parent: &Node, early: bool) -> Height {
        if draft.is_merge() {
            return draft.settled;
        }
        if ballot.is_joint() && parent.draft().is_merge() {
            return parent.height();
        }
        let settleable = self.settleable(draft, parent);
        let stale = settleable >= draft.settled + self.sixteenths(SETTLE_SIXTEENTHS)
            || self.cx.now.monotonic >= self.leads[ballot].settled_at + SETTLE_INTERVAL;
        let due = settleable != draft.settled && (stale || early);
        if due && !self.is_wary_of_verdicts(ballot, parent) { settleable } else { draft.settled }
    }

    /// A Byzantine partner can keep some validators from believing a verdict. So after a failed solo round the leader
    /// gets a block decided first, and once verdicts have failed repeatedly it leaves them to the merge.
    fn is_wary_of_verdicts(&self, ballot: &Ballot, parent: &Node) -> bool {
        let (ledger, settled) = (ballot.sets[0].ledger, parent.draft().settled);
        let failed = |node: &&Node| {
            let [link] = node.draft().links[..] else { return false };
            let below = self.tree.get(&link.parent).map(|below| below.draft().settled);
            link.set.ledger == ledger && node.draft().settled > settled && below == Some(settled)
        };
        ballot.round > 1
            && (!self.pacemaker.is_fruitful(ledger) || self.tree.nodes().filter(failed).count() >= VERDICT_ATTEMPTS_MAX)
    }

    fn propose(&mut self, ballot: &Ballot, block: Arc<Block>) {
        let (hash, now) = (block.header.hash(), self.cx.now.monotonic);
        let first = self.leads[ballot].last.as_ref().is_none_or(|last| last.ballot != *ballot);
        let parent = self.tree.get(&block.header.draft.links[0].parent);
        let settles = parent.is_some_and(|parent| parent.draft().settled < block.header.draft.settled);
        let mut quorums = match (first, self.leads[ballot].inherits) {
            (true, false) => self.justification(ballot),
            // The block extends every lock, and each further quorum would cost everyone a pairing.
            (true, true) => distinct(ballot.ledgers().flat_map(|ledger| self.pacemaker.certificate(ledger))),
            (false, _) => Vec::new(),
        };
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
        self.relay(&proposal);
        self.accept_proposal(&proposal, Self::statement_of(&proposal));
        if let Some(node) = self.tree.get_mut(&hash) {
            node.followed = more;
        }
        if let Some(lead) = self.leads.get_mut(ballot) {
            lead.settled_at = if settles { now } else { lead.settled_at };
            lead.planner.on_proposal(proposal.block.header.draft.height, now);
            lead.tempo.on_proposal(proposal.block.header.draft.height, now);
            (lead.last, lead.tip) = (Some(proposal), hash);
        }
        self.vote_on_offers();
    }

    /// What shows that this ballot has begun, and why it builds where it does.
    pub(super) fn justification(&self, ballot: &Ballot) -> Vec<Quorum> {
        let sides = ballot.ledgers().map(|ledger| &self.sides[&ledger]);
        let quorums = sides.flat_map(|side| [&side.best, &side.decision]).chain([&self.learning.unanimous]).flatten();
        distinct(ballot.ledgers().flat_map(|ledger| self.pacemaker.certificate(ledger)).chain(quorums))
    }

    /// The decisions that show the block at `draft.settled` committed.
    fn verdict(&self, draft: &Draft) -> Vec<Quorum> {
        if let Some(unanimous) = self.learning.unanimous.clone().filter(|_| self.tree.raises_base(draft)) {
            return vec![unanimous];
        }
        let link = draft.links[0];
        let settled = self.tree.chain(link.set.ledger, &link.parent).find(|node| node.height() <= draft.settled);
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
