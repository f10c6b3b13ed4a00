//! Casts this validator's votes: asks the voter's rules, logs what they allow, and sends it.

use std::collections::VecDeque;

use chimera_types::{Application, Ballot, Disk, Identity, LedgerId, Position, Quorum, SetId, Statement, Vote};

use crate::acceptor::{Mark, require};
use crate::context::Context;
use crate::safety::certs::{Signed, Verified};
use crate::safety::voter::{Candidate, Cast, is_over_a_third, may_follow};
use crate::{Message, Note, Output, Proposal, Record, VoteRefusal, authenticators};

steps! {
    Voting<D>, built by voting!;
    reads: cx, chain, executor, overlay, pacemaker, quota, rejoin;
    changes: outbox, detector, offers, penalties, storage, voter;
}

impl<D: Disk> Voting<'_, D> {
    /// The ballot's ledgers that this validator belongs to, if it may vote for them all.
    fn voting_for(&self, ballot: &Ballot) -> Result<Vec<LedgerId>, VoteRefusal> {
        let cx = self.cx;
        let member = |id: &&SetId| match cx.sets().latest(id.ledger).id == **id {
            true => cx.mine().contains(&id.ledger),
            false => cx.sets().get(**id).is_some_and(|set| set.weight_of(&cx.me) > 0),
        };
        let mine: Vec<_> = ballot.sets.iter().filter(member).map(|id| id.ledger).collect();
        require(mine.iter().all(|&ledger| self.rejoin.is_ready(ledger)), VoteRefusal::Rejoining)?;
        let shunned = if cx.members.is_split() { VoteRefusal::RivalSets } else { VoteRefusal::Overdrawn };
        require(!self.quota.shuns(cx, ballot), shunned).map(|()| mine)
    }

    /// Sends a 1b for each proposal that is ready. One that isn't waits, until a later one passes it.
    pub fn vote_on_offers(&mut self, app: &dyn Application) {
        let (cx, tree) = (self.cx, self.chain.tree());
        for &ledger in cx.ledgers() {
            let (mut offers, mut waiting) = (self.offers.take(ledger), VecDeque::new());
            while let Some(offer) = offers.pop_front() {
                let Some(node) = tree.get(&offer.block) else {
                    waiting.extend(Some(offer).filter(|offer| offer.height > tree.root().height()));
                    continue;
                };
                let ballot = &offer.ballot;
                if !self.pacemaker.is_current(cx, ballot) || !ballot.ledgers().any(|l| cx.mine().contains(&l)) {
                    continue;
                }
                // A proposal that was sent again may come after its descendants' decision.
                if offer.height < self.chain.decided_in(ballot) || node.unchecked {
                    continue;
                }
                // So may one that has waited behind others, after their polka. It needs no vote then, and isn't refused one.
                let is_passed = |own: &LedgerId| {
                    let marks = self.voter.votes(*own).lock.zip(Mark::of(&offer, *own));
                    marks.is_some_and(|(lock, offered)| lock.rank == offered.rank && lock.height > offered.height)
                };
                if cx.mine().iter().any(is_passed) {
                    continue;
                }
                // A vote on an empty block's child covers it too.
                let is_child = |next: &Statement| tree.extends(ledger, &next.block, &offer.block);
                if node.block.entries.is_empty()
                    && offers.front().is_some_and(is_child)
                    && offer.height <= self.executor.padding(ledger).allowed_to
                {
                    continue;
                }
                if !self.overlay.stands_by(cx, ballot) && self.vote_on(app, &offer) {
                    waiting.clear();
                } else {
                    waiting.push_back(offer);
                }
            }
            self.offers.put_back(ledger, waiting);
        }
        self.offers.sweep_refusals();
    }

    /// Casts a 1b on an executed block, or else notes why not. Returns whether it did.
    fn vote_on(&mut self, app: &dyn Application, offer: &Statement) -> bool {
        let verdict = self.voting_for(&offer.ballot).and_then(|mine| match self.one_b(app, offer, &mine, None) {
            Err(doubt) if may_follow(doubt) => {
                let partial_polka = self.checked_partial_polka(offer, &mine).ok_or(doubt)?;
                self.one_b(app, offer, &mine, Some(partial_polka))
            }
            verdict => verdict,
        });
        let has_voted = verdict.is_ok();
        match verdict {
            Ok(vote) => self.cast(vote),
            // Its standing says so already.
            Err(VoteRefusal::Rejoining) => {}
            Err(refusal) => self.offers.on_refusal(self.cx, self.outbox, offer, refusal),
        }
        has_voted
    }

    fn one_b(
        &mut self,
        app: &dyn Application,
        vote: &Statement,
        mine: &[LedgerId],
        partial_polka: Option<Signed>,
    ) -> Result<Cast, VoteRefusal> {
        let (cx, chain) = (self.cx, self.chain);
        let vouched = chain.blocks_with_quorums().chain([vote.block]);
        let is_overdrawn = vote.ballot.is_joint() && self.quota.is_overweight(chain.tree(), vouched);
        self.voter.one_b(&Candidate { cx, chain, app, vote, mine, is_overdrawn, partial_polka })
    }

    fn checked_partial_polka(&mut self, offer: &Statement, mine: &[LedgerId]) -> Option<Signed> {
        let cx = self.cx;
        let votes = self.voter.take_partial_polka(offer).filter(|votes| is_over_a_third(cx, votes, mine))?;
        let (voters, leader) = (&cx.members.placement(&offer.ballot).committee, cx.members.leader(&offer.ballot));
        self.penalties.check(cx, leader, || Signed::check(cx.sets(), voters, votes))
    }

    pub fn on_partial_polka(&mut self, from: Identity, votes: Quorum) {
        let (cx, ballot) = (self.cx, &votes.statement.ballot);
        let (partition, domain) = (cx.config.partition, cx.config.network.domain(cx.config.partition));
        if self.pacemaker.is_current(cx, ballot)
            && from == cx.members.leader(ballot)
            && votes.enclosed.is_empty()
            && cx.members.placement(ballot).committee.sums(&votes, domain, partition).is_some()
        {
            self.voter.on_partial_polka(votes);
        }
    }

    /// Sends a 2a on a real polka whose block is in the tree, and logs the polka. Returns whether the rules allowed it.
    pub fn lock_on(&mut self, polka: &Statement, record: Record) -> bool {
        // Anybody can make up the consent of a foreign set.
        if matches!(&record, Record::Quorum(quorum) if !quorum.enclosed.is_empty()) {
            return false;
        }
        let mine = self.voting_for(&polka.ballot).unwrap_or_default();
        let vote = (!self.storage.is_replaying()).then(|| self.voter.two_a(self.chain, polka, &mine));
        let Some(vote) = vote.flatten() else { return false };
        self.storage.log(record);
        self.cast(vote);
        true
    }

    /// Once a validator has reported its lock to a new leader, only that leader may ask it for a lower 2a.
    pub fn lock_in_view(&mut self, polka: &Verified) {
        let view = (polka.statement().ballot.term, polka.statement().ballot.round);
        let is_in_view = |&ledger: &LedgerId| !self.cx.mine().contains(&ledger) || self.pacemaker.view(ledger) == view;
        // Rule 3 needs a quorum of every ledger.
        if polka.is_complete() && polka.ledgers().iter().all(is_in_view) {
            self.lock_on(polka.statement(), Record::Quorum(polka.quorum().clone()));
        }
    }

    /// A solo leader attaches the joint polka that it builds on, so that its ledger may still decide in that ballot.
    pub fn lock_late(&mut self, proposal: &Proposal) {
        for Quorum { statement, .. } in proposal.quorums.iter().filter(|_| !proposal.ballot.is_joint()) {
            let verified = self.chain.tree().get(&statement.block).and_then(|node| node.joint_polka.clone());
            if let Some(polka) = verified.filter(|known| known.statement == *statement)
                && self.cx.mine().iter().any(|&ledger| self.voter.votes(ledger).lock < Mark::of(statement, ledger))
                && self.lock_on(statement, Record::Quorum(polka))
            {
                self.outbox.note(Note::LateTwoA);
            }
        }
    }

    fn cast(&mut self, vote: Cast) {
        let position = self.log_votes();
        self.detector.on_vote_logged(self.cx, position);
        self.send(vote);
    }

    pub fn log_votes(&mut self) -> Position {
        self.storage.log_votes(self.cx, self.chain, self.voter, self.rejoin)
    }

    /// Sends the highest votes of a ballot again.
    pub fn repeat(&mut self, ballot: &Ballot) {
        let mine = self.voting_for(ballot).unwrap_or_default();
        for vote in mine.first().map(|&ledger| self.voter.repeat(ledger, ballot)).unwrap_or_default() {
            self.send(vote);
        }
    }

    /// Signs a vote and sends it to the aggregators, once the log is synced. In a lent ballot the engine does that.
    pub fn send(&mut self, vote: Cast) {
        if vote.is_on_block() && self.cx.members.is_lent(vote.ballot()) {
            return self.voter.keep(vote, self.chain.committed());
        }
        let (vote, mut aggregators) = (sign(self.cx, vote), Vec::new());
        for ledger in vote.statement.ballot.ledgers() {
            aggregators.extend(&self.overlay.route(ledger).aggregators);
            aggregators.push(self.pacemaker.leader(self.cx, ledger));
        }
        aggregators.sort_unstable();
        aggregators.dedup();
        let has_macs = authenticators::go_with(self.cx, self.chain, &vote.statement);
        for aggregator in aggregators {
            let macs = has_macs.then(|| authenticators::make(self.cx, &aggregator, &vote.statement));
            let message = Message::Vote(vote.clone(), macs.unwrap_or_default());
            self.outbox.emit(Output::Send { to: vec![aggregator], message, durable: true });
        }
    }
}

pub(crate) fn sign(cx: &Context, vote: Cast) -> Vote {
    let (network, statement) = (&cx.config.network, vote.into_statement());
    let share = cx.config.secret.share(network.scheme(), &statement.digest(network, cx.config.partition));
    Vote::new(statement, share)
}

#[cfg(test)]
mod tests {
    use chimera_types::{Hash, Height, Kind};

    use super::*;
    use crate::offers::Offers;
    use crate::outbox::Outbox;
    use crate::safety::chain::Chain;
    use crate::safety::voter::Voter;
    use crate::testing::{A, B, Forest, Modules, joint_ballot, one_b, quorum, set, verified};

    #[test]
    fn no_lock_is_taken_on_a_foreign_set() {
        let (mut modules, [block]) = Modules::with_blocks(0);
        modules.rejoin.finish(&modules.cx, &modules.voter, A, false);
        let own = quorum(one_b(1, block), 0..8);
        let foreign = Quorum { enclosed: vec![set(B, 0, 4..7)], ..own.clone() };
        let locks = [foreign, own].map(|polka| voting!(modules).lock_on(&one_b(1, block), Record::Quorum(polka)));
        assert_eq!(locks, [false, true]);
    }

    #[test]
    fn no_lock_is_taken_on_the_quorum_of_only_one_ledger() {
        let (mut modules, [block]) = Modules::with_blocks(0);
        modules.rejoin.finish(&modules.cx, &modules.voter, A, false);
        let locks = [0..5, 3..8, 0..8].map(|voters| {
            voting!(modules).lock_in_view(&verified(one_b(1, block), voters));
            modules.voter.votes(A).lock.is_some()
        });
        assert_eq!(locks, [false, false, true]);
    }

    #[test]
    fn a_vote_waits_until_its_validator_has_rejoined_and_then_for_its_record_in_the_log() {
        let (mut modules, [block]) = Modules::with_blocks(0);
        modules.rejoin.start_over(&modules.cx, &mut Outbox::default(), &modules.chain);
        modules.offers.accept(one_b(1, block), false);
        voting!(modules).vote_on_offers(&*modules.app);
        assert!(modules.outbox.take().is_empty() && modules.records().is_empty());

        modules.rejoin.finish(&modules.cx, &modules.voter, A, false);
        voting!(modules).vote_on_offers(&*modules.app);
        let [Output::Send { message: Message::Vote(vote, _), durable: true, .. }] = &modules.outbox.take()[..] else {
            panic!("no vote, or one that needn't wait for the log");
        };
        assert_eq!(vote.statement, one_b(1, block));
        assert!(matches!(modules.records()[..], [Record::Voter { .. }]));
    }

    fn one_bs_sent(modules: &mut Modules) -> Vec<Vote> {
        let vote = |(_, message)| if let Message::Vote(vote, _) = message { Some(vote) } else { None };
        let mut votes = Vec::from_iter(modules.outbox.take_messages().into_iter().filter_map(vote));
        votes.retain(|vote| vote.statement.kind == Kind::OneB);
        votes.dedup();
        votes
    }

    fn offer(modules: &mut Modules, height: Height, block: Hash) -> Vec<Vote> {
        modules.offers = Offers::new(&modules.cx);
        modules.offers.accept(one_b(height, block), false);
        voting!(modules).vote_on_offers(&*modules.app);
        one_bs_sent(modules)
    }

    #[test]
    fn a_real_vote_is_repeated_and_the_decision_on_which_a_validator_rejoined_is_not() {
        let ((mut modules, []), mut forest) = (Modules::with_blocks(0), Forest::new());
        let mut rivals = [0, 1].map(|ms| forest.joint(forest.root(), 100_000 + ms));
        rivals.sort();
        modules.chain = Chain::new(forest.tree);
        let real = offer(&mut modules, 1, rivals[0]);
        voting!(modules).repeat(&joint_ballot(0));
        assert_eq!((real.len(), one_bs_sent(&mut modules)), (1, real));

        modules.voter = Voter::from_log(modules.voter.record().clone(), &[A, B]);
        let decision = verified(Statement { kind: Kind::TwoA, ..one_b(1, rivals[1]) }, 1..8);
        modules.chain.raise_decision(&decision);
        modules.chain.record_decision(&decision, 0);
        modules.voter.on_rejoined(&modules.chain, A);
        voting!(modules).repeat(&joint_ballot(0));
        assert_eq!(offer(&mut modules, 1, rivals[1]), []);
    }

    #[test]
    fn a_log_that_lacks_only_a_1b_of_its_last_rank_is_old() {
        let ((mut modules, []), mut forest) = (Modules::with_blocks(0), Forest::new());
        let first = forest.joint(forest.root(), 100_000);
        let second = forest.joint(first, 100_001);
        modules.chain = Chain::new(forest.tree);
        offer(&mut modules, 1, first);
        let copy = Voter::from_log(modules.voter.record().clone(), &[A, B]);
        let last = offer(&mut modules, 2, second).remove(0).statement;
        assert_eq!([&copy, &modules.voter].map(|voter| voter.has_forgotten(A, &last)), [true, false]);
    }
}
