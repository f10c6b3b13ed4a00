//! Casts this validator's votes.

use chimera_types::{
    Application, Ballot, Disk, Draft, Height, Identity, Kind, LedgerId, Quorum, Rules, Statement, Vote,
};

use super::Replica;
use crate::acceptor::Chains;
use crate::acceptor::{Mark, require};
use crate::safety::timeliness::is_doubtful;
use crate::safety::tree::Node;
use crate::{Message, Note, Output, Record, Standing, VoteRefusal};

impl<A: Application, D: Disk> Replica<A, D> {
    /// The ballot's ledgers that this validator belongs to, if it may vote for them all.
    fn voting_for(&self, ballot: &Ballot) -> Result<Vec<LedgerId>, VoteRefusal> {
        let member = |id: &&chimera_types::SetId| match self.cx.sets().latest(id.ledger).id == **id {
            true => self.cx.mine().contains(&id.ledger),
            false => self.cx.sets().get(**id).is_some_and(|set| set.weight_of(&self.cx.me) > 0),
        };
        let mine: Vec<_> = ballot.sets.iter().filter(member).map(|id| id.ledger).collect();
        let ready = mine.iter().all(|ledger| self.sides[ledger].standing == Standing::Ready);
        require(ready, VoteRefusal::Rejoining)?;
        let shunned = if self.cx.members.has_rivals() { VoteRefusal::RivalSets } else { VoteRefusal::Overdrawn };
        require(!self.is_shunned(ballot), shunned).map(|()| mine)
    }

    /// Sends a 1b for each proposal that is ready. One that isn't waits, until a later one passes it.
    pub(super) fn vote_on_offers(&mut self) {
        for ledger in self.cx.ledgers().to_vec() {
            let mut waiting = std::collections::VecDeque::new();
            let mut offers = std::mem::take(&mut self.side_mut(ledger).offers);
            while let Some(offer) = offers.pop_front() {
                let Some(node) = self.chain.tree().get(&offer.block) else {
                    waiting.extend(Some(offer).filter(|offer| offer.height > self.chain.tree().root().height()));
                    continue;
                };
                if !self.is_current(&offer.ballot) || !offer.ballot.ledgers().any(|l| self.cx.mine().contains(&l)) {
                    continue;
                }
                // A proposal that was sent again may come after its descendants' decision.
                if offer.height < self.chain.decided_in(&offer.ballot) {
                    continue;
                }
                // A vote on an empty block's child covers it too.
                let is_child = |next: &Statement| self.chain.tree().extends(ledger, &next.block, &offer.block);
                if node.block.entries.is_empty()
                    && offers.front().is_some_and(is_child)
                    && offer.height <= self.sides[&ledger].pad_to
                {
                    continue;
                }
                if !self.overlay.rests(&self.cx, &offer.ballot) && self.vote_on(&offer) {
                    waiting.clear();
                } else {
                    waiting.push_back(offer);
                }
            }
            self.side_mut(ledger).offers = waiting;
        }
        let is_offered = |block: &_| self.sides.values().flat_map(|side| &side.offers).any(|o| o.block == *block);
        self.refused.retain(|block, _| is_offered(block));
    }

    /// Casts a 1b on an executed block, or else notes why not. Returns whether it did.
    fn vote_on(&mut self, offer: &Statement) -> bool {
        let verdict = self.voting_for(&offer.ballot).and_then(|mine| {
            let node = self.chain.tree().get(&offer.block).expect("only executed blocks get this far");
            require(
                !mine.iter().any(|&ledger| self.durability.is_spent(ledger, &offer.ballot)),
                VoteRefusal::RankSpent,
            )?;
            self.check_place(node, &offer.ballot, &mine)?;
            let credible = offer.ballot.ledgers().try_for_each(|ledger| self.check_credible(ledger, node));
            if credible.is_err() {
                self.acceptor.check_one_b(offer, &mine, &self.chain)?;
                credible.or_else(|doubt| require(self.has_partial_polka(offer, &mine), doubt))?;
            }
            let chains = &self.chain;
            match self.acceptor.one_b(offer, &mine, chains) {
                true => Ok(()),
                false => self.acceptor.check_one_b(offer, &mine, chains).and(Err(VoteRefusal::WrongSets)),
            }
        });
        match verdict {
            Ok(()) => self.cast(offer.clone()),
            // Its standing says so already.
            Err(VoteRefusal::Rejoining) => {}
            Err(refusal) if self.refused.insert(offer.block, refusal) != Some(refusal) => {
                self.outbox.note(Note::RefusedVote(offer.height, refusal));
            }
            Err(_) => {}
        }
        verdict.is_ok()
    }

    fn has_polka(&self, ledger: LedgerId, node: &Node) -> bool {
        self.chain.has_polka(ledger, &node.hash)
    }

    /// A block and its ancestors, down to what the ledger has decided.
    fn undecided(&self, ledger: LedgerId, node: &Node) -> impl Iterator<Item = &Node> + use<'_, A, D> {
        let decided = self.chain.decided(ledger).0;
        self.chain.tree().chain(ledger, &node.hash).take_while(move |step| step.height() > decided)
    }

    /// A vote decides the block's ancestors too. These are the ones that no earlier vote or polka vouches for.
    fn unvouched(&self, ledger: LedgerId, node: &Node) -> impl Iterator<Item = &Node> + use<'_, A, D> {
        let is_vouched = move |step: &Node| self.timeliness.is_endorsed(ledger, step) || self.has_polka(ledger, step);
        self.undecided(ledger, node).take_while(move |step| !is_vouched(step))
    }

    /// The conditions for a 1b that depend on what this replica has seen decided.
    fn check_place(&self, node: &Node, ballot: &Ballot, mine: &[LedgerId]) -> Result<(), VoteRefusal> {
        let draft = node.draft();
        for set in &ballot.sets {
            let (ledger, (decided_height, decided)) = (set.ledger, self.chain.decided(set.ledger));
            require(draft.link(ledger).is_some_and(|link| link.set == *set), VoteRefusal::WrongSets)?;
            let handover = self.cx.sets().handovers(ledger).last();
            require(handover.is_none_or(|h| h.header.draft.height <= decided_height), VoteRefusal::HandoverUndecided)?;
            require(self.chain.tree().extends(ledger, &node.hash, &decided), VoteRefusal::ForksFromDecided)?;
            let near = draft.is_merge() || draft.height <= decided_height + self.cx.config.timing.window;
            require(near || self.has_polka(ledger, node), VoteRefusal::BeyondWindow)?;
            // A merge that a later polka has passed over may have a parent that others have pruned.
            let is_new = |merge: &Node| ballot.is_joint() && merge.hash == node.hash;
            let is_sound = |step: &Node| !step.draft().is_merge() || is_new(step) || self.has_polka(ledger, step);
            require(self.undecided(ledger, node).all(is_sound), VoteRefusal::MergeWithoutPolka)?;
            require(self.unvouched(ledger, node).all(|step| self.settles_truly(step)), VoteRefusal::FalseVerdict)?;
        }
        // Each merge makes the waiting batches stale, so a leader that could merge at will would never have to order one.
        let has_begun = |&ledger: &LedgerId| {
            let voted = self.acceptor.votes(ledger).voted;
            voted.is_some_and(|voted| Some(voted.rank) == ballot.rank(ledger) && voted.block != node.hash)
        };
        require(!(draft.is_merge() && mine.iter().any(has_begun)), VoteRefusal::MergeNotFirst)?;
        let vouched = self.chain.blocks_with_quorums().chain([node.hash]);
        require(!(ballot.is_joint() && self.quota.is_overweight(self.chain.tree(), vouched)), VoteRefusal::Overdrawn)?;
        // A partner's false handover can hide a verdict from a validator that is locked on the block which records it.
        // The polka vouches for that verdict, as it would in a vote for a child.
        let is_best = self.chain.polka(ballot.sets[0].ledger).is_some_and(|best| best.block == node.hash);
        let vouched = !ballot.is_joint() && !draft.is_merge() && is_best;
        require(vouched || self.settles_truly(node), VoteRefusal::FalseVerdict)
    }

    /// Whether a correct leader could have made the block and its ancestors just now, unless they are vouched for.
    pub(super) fn check_credible(&self, ledger: LedgerId, node: &Node) -> Result<(), VoteRefusal> {
        self.unvouched(ledger, node).try_for_each(|step| {
            self.timeliness.check(self.chain.tree(), step, self.cx.now.wall_ms)?;
            let agreed = Rules::for_new_block(self.app.agreed_rules(step.draft()));
            require(Rules::of(step.draft(), &step.entry_hashes) == agreed, VoteRefusal::WrongRules)
        })
    }

    /// Whether over a third of each of `mine` has cast this very vote.
    fn has_partial_polka(&mut self, offer: &Statement, mine: &[LedgerId]) -> bool {
        let Some(votes) = self.timeliness.take_partial_polka(offer) else { return false };
        let voters = self.cx.members.placement(&offer.ballot).committee.clone();
        let (vouched, digest) =
            (voters.vouched(votes.signers.iter()), offer.digest(&self.cx.config.network, self.cx.config.partition));
        let is_signed = |_: &Self| voters.signed(&votes.signers, &digest, &votes.signature).then_some(());
        mine.iter().all(|ledger| vouched.contains(ledger))
            && self.check_signatures(self.cx.members.leader(&offer.ballot), is_signed).is_some()
    }

    pub(super) fn on_partial_polka(&mut self, from: Identity, votes: Quorum) {
        let ballot = &votes.statement.ballot;
        let is_plain = |voters: usize| votes.enclosed.is_empty() && votes.signers.0.len() == voters.div_ceil(8);
        if self.is_current(ballot)
            && from == self.cx.members.leader(ballot)
            && is_plain(self.cx.members.placement(ballot).committee.members().len())
        {
            self.timeliness.on_partial_polka(votes);
        }
    }

    /// A leader shows the first votes on a block of doubtful time to everyone, itself included.
    pub(super) fn relay_partial_polka(&mut self, statement: &Statement) {
        let doubtful =
            |l| is_doubtful(self.chain.tree(), l, &statement.block, self.chain.polka(l), self.cx.now.wall_ms);
        if statement.ballot.ledgers().any(doubtful)
            && let Some(votes) = self.tallies.partial_polka(statement, self.cx.sets())
        {
            self.outbox.send(self.cx.members.placement(&statement.ballot).members(), Message::PartialPolka(votes));
        }
    }

    /// Whether the verdict that a block records is one that this replica has seen, or for a merge, stays in force.
    fn settles_truly(&self, node: &Node) -> bool {
        let draft = node.draft();
        let link = draft.links[0];
        if draft.is_merge() {
            return self.chain.tree().stands_on_base(node);
        }
        let Some(parent) = self.chain.tree().get(&link.parent) else { return true };
        if parent.draft().is_merge() && draft.links.len() > 1 {
            return parent.committed;
        }
        draft.settled == parent.draft().settled || draft.settled <= self.settleable(draft, parent)
    }

    /// The greatest height that `draft` may settle on top of `parent`, unless it is the joint child of a merge.
    pub(super) fn settleable(&self, draft: &Draft, parent: &Node) -> Height {
        let (ledger, settled) = (draft.links[0].set.ledger, parent.draft().settled);
        // This spares a walk down a long solo chain.
        if self.chain.committed() <= settled {
            return settled;
        }
        // What a joint block settles becomes the base of all that follows.
        let limit = if draft.links.len() > 1 { self.chain.unanimous_height() } else { Height::MAX };
        let unsettled: Vec<_> =
            self.chain.tree().chain(ledger, &parent.hash).take_while(|node| node.height() > settled).collect();
        let committed = unsettled.iter().rev().take_while(|node| node.committed && !node.draft().is_merge());
        committed.take_while(|node| node.height() <= limit).last().map_or(settled, |node| node.height())
    }

    /// Sends a 2a on a real polka whose block is in the tree, and logs the polka. Returns whether the rules allowed it.
    pub(super) fn lock_on(&mut self, polka: &Statement, record: Record) -> bool {
        let statement = Statement { kind: Kind::TwoA, ..polka.clone() };
        let mine = self.voting_for(&statement.ballot).unwrap_or_default();
        // This keeps a validator that lost its disk from locking on anything older than its return.
        let alive = mine
            .iter()
            .all(|&ledger| self.chain.tree().extends(ledger, &statement.block, &self.chain.decided(ledger).1));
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
        let verified = self.chain.tree().get(&statement.block).and_then(|node| node.joint_polka.clone());
        if let Some(polka) = verified.filter(|known| known.statement == *statement)
            && self.cx.mine().iter().any(|&ledger| self.acceptor.votes(ledger).lock < Mark::of(statement, ledger))
            && self.lock_on(statement, Record::Quorum(polka))
        {
            self.outbox.note(Note::LateTwoA);
        }
    }

    fn cast(&mut self, statement: Statement) {
        self.acceptor.marks().for_each(|(ledger, vote)| self.timeliness.endorse(self.chain.tree(), ledger, vote));
        let time_ms = self.chain.tree().get(&statement.block).map_or(u64::MAX, |node| node.draft().time_ms);
        let is_durable = |position| self.disk.is_durable(position);
        let durable = statement.kind == Kind::TwoA || self.durability.on_one_b(&statement, time_ms, is_durable);
        if durable {
            self.log_votes();
        }
        self.post_vote(statement, durable);
    }

    /// Sends the highest votes of a ballot again.
    pub(super) fn repeat_votes(&mut self, ballot: &Ballot) {
        let mine = self.voting_for(ballot).unwrap_or_default();
        for kind in [Kind::OneB, Kind::TwoA] {
            let highest = |&ledger: &LedgerId| {
                let votes = self.acceptor.votes(ledger);
                let mark = if kind == Kind::OneB { votes.voted } else { votes.lock };
                mark.filter(|mark| Some(mark.rank) == ballot.rank(ledger)).map(|mark| (mark.height, mark.block))
            };
            let Some((height, block)) = mine.first().and_then(highest) else { continue };
            let sets = self.chain.tree().get(&block).map_or_else(Vec::new, |node| node.draft().sets());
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
        self.post_vote(statement, true);
    }

    fn post_vote(&mut self, statement: Statement, durable: bool) {
        let mut hubs = Vec::new();
        for ledger in statement.ballot.ledgers() {
            hubs.extend(&self.overlay.route(ledger).aggregators);
            hubs.push(self.cx.members.leader(&self.ballot_of(ledger)));
        }
        let vote = self.sign(statement);
        hubs.sort_unstable();
        hubs.dedup();
        for hub in hubs {
            let message = Message::Vote(vote.clone(), self.seals_for(&hub, &vote.statement));
            self.outbox.emit(Output::Send { to: vec![hub], message, durable });
        }
    }

    pub(super) fn sign(&self, statement: Statement) -> Vote {
        let network = &self.cx.config.network;
        let share = self.cx.config.secret.share(network.scheme(), &statement.digest(network, self.cx.config.partition));
        Vote { statement, share }
    }
}
