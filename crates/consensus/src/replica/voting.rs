//! Casts this validator's votes.

use chimera_types::{Application, Ballot, Disk, Identity, Kind, LedgerId, Quorum, Statement, Vote};

use super::Replica;
use crate::acceptor::{Chains, Mark, require};
use crate::safety::certs::Signed;
use crate::safety::timeliness::is_doubtful;
use crate::safety::voter::{Candidate, Cast, is_over_a_third};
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
                if offer.height < self.chain.decided_in(&offer.ballot) || node.unchecked {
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
        let verdict = self.voting_for(&offer.ballot).and_then(|mine| match self.one_b(offer, &mine, None) {
            Err(doubt @ (VoteRefusal::TimeAhead | VoteRefusal::TimeBehind | VoteRefusal::WrongRules)) => {
                let partial_polka = self.checked_partial_polka(offer, &mine).ok_or(doubt)?;
                self.one_b(offer, &mine, Some(partial_polka))
            }
            verdict => verdict,
        });
        let has_voted = verdict.is_ok();
        match verdict {
            Ok(vote) => self.cast(vote),
            // Its standing says so already.
            Err(VoteRefusal::Rejoining) => {}
            Err(refusal) if self.refused.insert(offer.block, refusal) != Some(refusal) => {
                self.outbox.note(Note::RefusedVote(offer.height, refusal));
            }
            Err(_) => {}
        }
        has_voted
    }

    fn one_b(
        &mut self,
        vote: &Statement,
        mine: &[LedgerId],
        partial_polka: Option<Signed>,
    ) -> Result<Cast, VoteRefusal> {
        let Replica { voter, cx, chain, app, quota, .. } = self;
        let vouched = chain.blocks_with_quorums().chain([vote.block]);
        let is_overdrawn = vote.ballot.is_joint() && quota.is_overweight(chain.tree(), vouched);
        let candidate = Candidate { cx, chain, app, vote, mine, is_overdrawn, partial_polka };
        voter.one_b(&candidate)
    }

    fn checked_partial_polka(&mut self, offer: &Statement, mine: &[LedgerId]) -> Option<Signed> {
        let votes = self.voter.take_partial_polka(offer).filter(|votes| is_over_a_third(&self.cx, votes, mine))?;
        let voters = self.cx.members.placement(&offer.ballot).committee.clone();
        let leader = self.cx.members.leader(&offer.ballot);
        self.check_signatures(leader, |replica| Signed::check(replica.cx.sets(), &voters, votes))
    }

    pub(super) fn on_partial_polka(&mut self, from: Identity, votes: Quorum) {
        let ballot = &votes.statement.ballot;
        let is_plain = |voters: usize| votes.enclosed.is_empty() && votes.signers.0.len() == voters.div_ceil(8);
        if self.is_current(ballot)
            && from == self.cx.members.leader(ballot)
            && is_plain(self.cx.members.placement(ballot).committee.members().len())
        {
            self.voter.on_partial_polka(votes);
        }
    }

    /// A leader shows the first votes on a block of doubtful time to everyone, itself included.
    pub(super) fn relay_partial_polka(&mut self, statement: &Statement) {
        let doubtful =
            |l| is_doubtful(self.chain.tree(), l, &statement.block, self.chain.polka(l), self.cx.now.wall_ms);
        if statement.ballot.ledgers().any(doubtful)
            && let Some(votes) = self.aggregator.partial_polka(statement, self.cx.sets())
        {
            self.outbox.send(self.cx.members.placement(&statement.ballot).members(), Message::PartialPolka(votes));
        }
    }

    /// Sends a 2a on a real polka whose block is in the tree, and logs the polka. Returns whether the rules allowed it.
    pub(super) fn lock_on(&mut self, polka: &Statement, record: Record) -> bool {
        let mine = self.voting_for(&polka.ballot).unwrap_or_default();
        let vote = self.replaying.is_none().then(|| self.voter.two_a(&self.chain, polka, &mine));
        let Some(vote) = vote.flatten() else { return false };
        self.log(record);
        self.cast(vote);
        true
    }

    /// A solo leader attaches the joint polka that it builds on, so that its ledger may still decide in that ballot.
    pub(super) fn lock_late(&mut self, polka: &Quorum) {
        let statement = &polka.statement;
        let verified = self.chain.tree().get(&statement.block).and_then(|node| node.joint_polka.clone());
        if let Some(polka) = verified.filter(|known| known.statement == *statement)
            && self.cx.mine().iter().any(|&ledger| self.voter.votes(ledger).lock < Mark::of(statement, ledger))
            && self.lock_on(statement, Record::Quorum(polka))
        {
            self.outbox.note(Note::LateTwoA);
        }
    }

    fn cast(&mut self, vote: Cast) {
        self.log_votes();
        self.post_vote(vote.into_statement());
    }

    /// Sends the highest votes of a ballot again.
    pub(super) fn repeat_votes(&mut self, ballot: &Ballot) {
        let mine = self.voting_for(ballot).unwrap_or_default();
        for kind in [Kind::OneB, Kind::TwoA] {
            let highest = |&ledger: &LedgerId| {
                let votes = self.voter.votes(ledger);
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
        self.post_vote(statement);
    }

    fn post_vote(&mut self, statement: Statement) {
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
            self.outbox.emit(Output::Send { to: vec![hub], message, durable: true });
        }
    }

    pub(super) fn sign(&self, statement: Statement) -> Vote {
        let network = &self.cx.config.network;
        let share = self.cx.config.secret.share(network.scheme(), &statement.digest(network, self.cx.config.partition));
        Vote { statement, share }
    }
}
