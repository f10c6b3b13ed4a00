//! Casts this validator's votes.

use chimera_types::{Application, Ballot, Disk, Draft, Height, Kind, LedgerId, Quorum, Statement, Vote};

use super::{Knowledge, Replica};
use crate::acceptor::Mark;
use crate::tree::Node;
use crate::{Message, Note, Record, Standing};

/// How far a new block's time may be from this validator's clock. It bounds a leader's power over holds.
const CLOCK_TOLERANCE_MS: i128 = 30_000;

impl<A: Application, D: Disk> Replica<A, D> {
    /// The ballot's ledgers that this validator belongs to, or none unless it may vote for them all.
    fn voting_for(&self, ballot: &Ballot) -> Vec<LedgerId> {
        let member = |id: &&chimera_types::SetId| match self.cx.sets().latest(id.ledger).id == **id {
            true => self.cx.mine().contains(&id.ledger),
            false => self.cx.sets().get(**id).is_some_and(|set| set.weight_of(&self.cx.me) > 0),
        };
        let mine: Vec<_> = ballot.sets.iter().filter(member).map(|id| id.ledger).collect();
        let ready = mine.iter().all(|ledger| self.sides[ledger].standing == Standing::Ready);
        if ready && !self.is_shunned(ballot) { mine } else { Vec::new() }
    }

    /// Sends a 1b for each proposal that is ready. One that isn't waits, until a later one passes it.
    pub(super) fn vote_on_offers(&mut self) {
        for ledger in self.cx.ledgers().to_vec() {
            let mut waiting = std::collections::VecDeque::new();
            let mut offers = std::mem::take(&mut self.side_mut(ledger).offers);
            while let Some(offer) = offers.pop_front() {
                let Some(node) = self.tree.get(&offer.block) else {
                    waiting.extend(Some(offer).filter(|offer| offer.height > self.tree.root().height()));
                    continue;
                };
                if !self.is_current(&offer.ballot) || !offer.ballot.ledgers().any(|l| self.cx.mine().contains(&l)) {
                    continue;
                }
                // A vote on an empty block's child covers it too.
                let is_child = |next: &Statement| self.tree.extends(ledger, &next.block, &offer.block);
                if node.block.entries.is_empty()
                    && offers.front().is_some_and(is_child)
                    && offer.height <= self.sides[&ledger].pad_to
                {
                    continue;
                }
                let mine = self.voting_for(&offer.ballot);
                let side = &self.sides[&ledger];
                if !self.rests(&offer.ballot, &self.cx.me, &side.resting, &side.hubs)
                    && self.may_endorse(node, &offer.ballot)
                    && self.acceptor.one_b(&offer, &mine, &Knowledge(&self.tree, &self.sides))
                {
                    waiting.clear();
                    self.cast(offer);
                } else {
                    waiting.push_back(offer);
                }
            }
            self.side_mut(ledger).offers = waiting;
        }
    }

    /// The conditions for a 1b that depend on what this replica has seen decided.
    fn may_endorse(&self, node: &Node, ballot: &Ballot) -> bool {
        let draft = node.draft();
        let joint_block = draft.links.len() == self.cx.ledgers().len();
        let on_every_chain = ballot.sets.iter().all(|set| {
            let (ledger, side) = (set.ledger, &self.sides[&set.ledger]);
            let (decided_height, decided) = side.decided;
            let has_polka = |node: &Node| {
                side.best.as_ref().is_some_and(|best| self.tree.extends(ledger, &best.statement.block, &node.hash))
            };
            let mut undecided = self.tree.chain(ledger, &node.hash).take_while(|step| step.height() > decided_height);
            let handed_over =
                self.cx.sets().handovers(ledger).last().is_none_or(|h| h.header.draft.height <= decided_height);
            let voted = self.acceptor.votes(ledger).voted;
            let endorsed = |node: &Node| voted.is_some_and(|voted| self.tree.extends(ledger, &voted.block, &node.hash));
            // A vote decides the block's ancestors too, so those that nothing vouches for need the same checks.
            let mut unvouched = undecided.clone().take_while(|step| !endorsed(step) && !has_polka(step));
            // A ballot's first block may be an old one.
            let may_be_old = voted.is_none_or(|voted| Some(voted.rank) < ballot.rank(ledger));
            draft.link(ledger).is_some_and(|link| link.set == *set)
                && unvouched.all(|step| self.settles_truly(step) && self.clock_lead_ms(step) <= CLOCK_TOLERANCE_MS)
                && (may_be_old || self.clock_lead_ms(node) >= -CLOCK_TOLERANCE_MS)
                && handed_over
                && self.tree.extends(ledger, &node.hash, &decided)
                && (ballot.is_joint() || !draft.is_merge() || has_polka(node))
                && (draft.is_merge() || draft.height <= decided_height + self.cx.config.timing.window || has_polka(node))
                // A merge that a later polka has passed over may have a parent that others have pruned.
                && undecided.all(|step| !step.draft().is_merge() || step.hash == node.hash || has_polka(step))
        });
        // A partner's false handover can hide a verdict from a validator that is locked on the block which records it.
        // The polka vouches for that verdict, as it would in a vote for a child.
        let best = self.sides[&ballot.sets[0].ledger].best.as_ref();
        let vouched =
            !ballot.is_joint() && !draft.is_merge() && best.is_some_and(|best| best.statement.block == node.hash);
        on_every_chain
            && (!ballot.is_joint() || (joint_block && !self.is_overweight_with(Some(node.hash))))
            && (vouched || self.settles_truly(node))
    }

    /// Whether the verdict that a block records is one that this replica has seen, or for a merge, stays in force.
    fn settles_truly(&self, node: &Node) -> bool {
        let draft = node.draft();
        let link = draft.links[0];
        if draft.is_merge() {
            return self.tree.stands_on_base(node);
        }
        let Some(parent) = self.tree.get(&link.parent) else { return true };
        if parent.draft().is_merge() && draft.links.len() > 1 {
            return parent.committed;
        }
        draft.settled == parent.draft().settled || draft.settled <= self.settleable(draft, parent)
    }

    /// The greatest height that `draft` may settle on top of `parent`, unless it is the joint child of a merge.
    pub(super) fn settleable(&self, draft: &Draft, parent: &Node) -> Height {
        let (ledger, settled) = (draft.links[0].set.ledger, parent.draft().settled);
        // This spares a walk down a long solo chain.
        if self.learning.committed <= settled {
            return settled;
        }
        // What a joint block settles becomes the base of all that follows.
        let limit = if draft.links.len() > 1 { self.learning.unanimous_height() } else { Height::MAX };
        let unsettled: Vec<_> =
            self.tree.chain(ledger, &parent.hash).take_while(|node| node.height() > settled).collect();
        let committed = unsettled.iter().rev().take_while(|node| node.committed && !node.draft().is_merge());
        committed.take_while(|node| node.height() <= limit).last().map_or(settled, |node| node.height())
    }

    /// How far a block's time is ahead of what this validator would have given it.
    fn clock_lead_ms(&self, node: &Node) -> i128 {
        let parents = node.draft().links.iter().filter_map(|link| self.tree.get(&link.parent));
        let ours = parents.map(|parent| parent.draft().time_ms).fold(self.cx.now.wall_ms, u64::max);
        i128::from(node.draft().time_ms) - i128::from(ours)
    }

    /// Sends a 2a on a real polka whose block is in the tree, and logs the polka. Returns whether the rules allowed it.
    pub(super) fn lock_on(&mut self, polka: &Statement, record: Record) -> bool {
        let statement = Statement { kind: Kind::TwoA, ..polka.clone() };
        let mine = self.voting_for(&statement.ballot);
        // This keeps a validator that lost its disk from locking on anything older than its return.
        let alive =
            mine.iter().all(|&ledger| self.tree.extends(ledger, &statement.block, &self.sides[&ledger].decided.1));
        if self.replaying.is_some() || !alive || !self.acceptor.two_a(&statement, &mine) {
            return false;
        }
        self.log(record);
        self.cast(statement);
        true
    }

    /// A solo leader attaches the joint polka that it builds on, so that its ledger may still decide in that ballot.
    pub(super) fn lock_late(&mut self, polka: &Quorum) {
        let statement = &polka.statement;
        let verified = self.tree.get(&statement.block).and_then(|node| node.joint_polka.clone());
        if let Some(polka) = verified.filter(|known| known.statement == *statement)
            && self.cx.mine().iter().any(|&ledger| self.acceptor.votes(ledger).lock < Mark::of(statement, ledger))
            && self.lock_on(statement, Record::Quorum(polka))
        {
            self.outbox.note(Note::LateTwoA);
        }
    }

    fn cast(&mut self, statement: Statement) {
        self.log(Record::Votes(self.acceptor.clone()));
        self.send_vote(statement);
    }

    /// Sends the highest votes of a ballot again.
    pub(super) fn repeat_votes(&mut self, ballot: &Ballot) {
        let mine = self.voting_for(ballot);
        for kind in [Kind::OneB, Kind::TwoA] {
            let highest = |&ledger: &LedgerId| {
                let votes = self.acceptor.votes(ledger);
                let mark = if kind == Kind::OneB { votes.voted } else { votes.lock };
                mark.filter(|mark| Some(mark.rank) == ballot.rank(ledger)).map(|mark| (mark.height, mark.block))
            };
            let Some((height, block)) = mine.first().and_then(highest) else { continue };
            let sets = self.tree.get(&block).map_or_else(Vec::new, |node| node.draft().sets());
            // One signature counts for all of this validator's ledgers, so each must have that vote on record.
            if mine.iter().all(|ledger| highest(ledger) == Some((height, block)))
                && ballot.sets.iter().all(|set| sets.contains(set))
            {
                self.send_vote(Statement { kind, ballot: ballot.clone(), height, block });
            }
        }
    }

    /// Signs a statement and sends it to the hubs, once the log is synced.
    pub(super) fn send_vote(&mut self, statement: Statement) {
        let mut hubs = Vec::new();
        for ledger in statement.ballot.ledgers() {
            hubs.extend(&self.sides[&ledger].hubs);
            hubs.push(self.cx.members.leader(&self.ballot_of(ledger)));
        }
        let vote = self.sign(statement);
        hubs.sort_unstable();
        hubs.dedup();
        for hub in hubs {
            self.outbox.send_durable([hub], Message::Vote(vote.clone(), self.seals_for(&hub, &vote.statement)));
        }
    }

    pub(super) fn sign(&self, statement: Statement) -> Vote {
        let network = &self.cx.config.network;
        let share = self.cx.config.secret.share(network.scheme(), &statement.digest(network, self.cx.config.partition));
        Vote { statement, share }
    }
}
