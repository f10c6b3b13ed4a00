//! Rules 1 to 3. Every promise of agreement rests on this file, and on its state being durable before a vote is sent.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_types::{Epoch, Hash, Height, Kind, LedgerId, Rank, Statement};

use crate::VoteRefusal;

/// A block in a ballot, as one ledger sees it. Marks are ordered by ballot and then height.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, std::hash::Hash, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    pub rank: Rank,
    pub height: Height,
    pub block: Hash,
}

impl Mark {
    pub fn of(statement: &Statement, ledger: LedgerId) -> Option<Mark> {
        Some(Mark { rank: statement.ballot.rank(ledger)?, height: statement.height, block: statement.block })
    }
}

/// What the acceptor has verified about each ledger's chain.
pub trait Chains {
    /// Whether `ancestor` is `block`, or is reached from it by this ledger's parents.
    fn extends(&self, ledger: LedgerId, block: &Hash, ancestor: &Hash) -> bool;

    /// The highest block known to be decided by this ledger.
    fn decided(&self, ledger: LedgerId) -> (Height, Hash);

    /// The highest polka known for this ledger.
    fn polka(&self, ledger: LedgerId) -> Option<Mark>;
}

#[derive(Debug, Clone, Default, PartialEq, Eq, std::hash::Hash, BorshSerialize, BorshDeserialize)]
pub struct Votes {
    /// The highest 1b.
    pub voted: Option<Mark>,
    /// The highest 2a, which need not be the latest.
    pub lock: Option<Mark>,
}

/// See [`Acceptor::end_epoch`].
#[derive(Debug, Clone, Copy)]
pub struct Ending {
    pub epoch: Epoch,
    pub height: Height,
    pub block: Hash,
    pub highest: Option<Mark>,
    pub decided: Height,
    pub is_lost: bool,
    pub abandon: bool,
}

/// One validator's votes in one partition, for each of its ledgers.
#[derive(Debug, Clone, Default, PartialEq, Eq, std::hash::Hash, BorshSerialize, BorshDeserialize)]
pub struct Acceptor(BTreeMap<LedgerId, Votes>);

impl Acceptor {
    pub fn votes(&self, ledger: LedgerId) -> Votes {
        self.0.get(&ledger).cloned().unwrap_or_default()
    }

    /// The highest vote of each kind, for each ledger.
    pub fn marks(&self) -> impl Iterator<Item = (LedgerId, Mark)> {
        let marks = self.0.iter().flat_map(|(&ledger, votes)| [(ledger, votes.voted), (ledger, votes.lock)]);
        marks.filter_map(|(ledger, mark)| Some((ledger, mark?)))
    }

    /// Why [`Acceptor::one_b`] would refuse, if it would.
    pub fn check_one_b(
        &self,
        statement: &Statement,
        mine: &[LedgerId],
        chains: &impl Chains,
    ) -> Result<(), VoteRefusal> {
        mine.iter().try_for_each(|&ledger| {
            let mark = Mark::of(statement, ledger).ok_or(VoteRefusal::WrongSets)?;
            self.votes(ledger).check_one_b(ledger, mark, chains)
        })
    }

    /// Casts a 1b if rules 1 and 2 allow it for all of `mine`: the ballot's ledgers that this validator belongs to.
    pub fn one_b(&mut self, statement: &Statement, mine: &[LedgerId], chains: &impl Chains) -> bool {
        self.cast(
            statement,
            mine,
            |ledger, votes, mark| votes.check_one_b(ledger, mark, chains).is_ok(),
            |votes| &mut votes.voted,
        )
    }

    /// Casts a 2a, on a polka of every ledger of the ballot, if rule 3 allows it for all of `mine`. It locks them all.
    pub fn two_a(&mut self, statement: &Statement, mine: &[LedgerId]) -> bool {
        // A 1b in a higher ballot may have been for a block that doesn't extend this one.
        let allowed = |_, votes: &Votes, mark: Mark| votes.voted.is_none_or(|voted| voted.rank <= mark.rank);
        self.cast(statement, mine, allowed, |votes| &mut votes.lock)
    }

    /// Signs the handover `block` that ends a ledger's epoch after lost disks, and votes no more in that epoch.
    ///
    /// The block's parent, or the block itself, has the polka `highest`, and is or extends the block decided at height `decided`. A validator
    /// whose log is intact is a *witness*: it refuses if it is locked on anything later. So if every quorum has a witness,
    /// no other block can have been decided, or ever be. It signs one such block, unless it is told to `abandon` that.
    pub fn end_epoch(&mut self, ledger: LedgerId, ending: &Ending) -> bool {
        let &Ending { epoch, height, block, highest, decided, is_lost, abandon } = ending;
        let rank = (epoch, u32::MAX, u32::MAX - u32::from(is_lost));
        let Votes { voted, lock } = self.votes(ledger);
        if let Some(lock) = lock.filter(|lock| lock.rank.0 == epoch && self.is_pledged(ledger)) {
            return lock.block == block;
        }
        let allowed = match lock {
            // The record of that vote would be lost.
            _ if voted.is_some_and(|voted| voted.rank.0 > epoch) => false,
            Some(lock) if lock.rank >= (epoch, u32::MAX, 0) => lock.rank.0 == epoch && (abandon || lock.block == block),
            lock => is_lost || lock <= highest || lock.is_some_and(|lock| lock.height <= decided),
        };
        if allowed {
            let mark = Some(Mark { rank, height, block });
            self.0.insert(ledger, Votes { voted: mark, lock: mark });
        }
        allowed
    }

    /// Never abandons the end of an epoch that it has just signed. A handover leaves only once a quorum has pledged itself,
    /// so no two do.
    pub fn pledge(&mut self, ledger: LedgerId) {
        let votes = self.0.entry(ledger).or_default();
        votes.voted = votes.lock.map(|lock| Mark { height: 0, block: Hash::ZERO, ..lock });
    }

    pub fn is_pledged(&self, ledger: LedgerId) -> bool {
        let Votes { voted, lock } = self.votes(ledger);
        voted.zip(lock).is_some_and(|(voted, lock)| (voted.rank, voted.height, lock.rank.1) == (lock.rank, 0, u32::MAX))
    }

    /// Votes no more in an epoch, so that a recovery finds its chain at rest. It keeps its lock, and so is still a witness.
    pub fn halt(&mut self, ledger: LedgerId, epoch: Epoch) {
        let voted = &mut self.0.entry(ledger).or_default().voted;
        *voted = (*voted).max(Some(Mark { rank: (epoch, u32::MAX, 0), height: 0, block: Hash::ZERO }));
    }

    /// Whether it has halted in this epoch, or signed its end.
    pub fn has_left(&self, ledger: LedgerId, epoch: Epoch) -> bool {
        self.votes(ledger).voted.is_some_and(|voted| (voted.rank.0, voted.rank.1) == (epoch, u32::MAX))
    }

    /// The handover with which it has last signed the end of this epoch.
    pub fn signed_end(&self, ledger: LedgerId, epoch: Epoch) -> Option<Hash> {
        self.votes(ledger).lock.filter(|lock| (lock.rank.0, lock.rank.1) == (epoch, u32::MAX)).map(|lock| lock.block)
    }

    /// Whether it has ended this epoch without knowing its own votes in it.
    pub fn ended_blindly(&self, ledger: LedgerId, epoch: Epoch) -> bool {
        self.votes(ledger).lock.is_some_and(|lock| lock.rank == (epoch, u32::MAX, u32::MAX - 1))
    }

    /// Acts from now on as if it had cast both votes for a decided block.
    pub fn advance_to(&mut self, ledger: LedgerId, decision: Mark) {
        let votes = self.0.entry(ledger).or_default();
        (votes.voted, votes.lock) = (votes.voted.max(Some(decision)), votes.lock.max(Some(decision)));
    }

    /// Takes back into the record a vote of this key that a peer has shown, and the log had lost.
    pub fn recall(&mut self, ledger: LedgerId, vote: &Statement) {
        let votes = self.0.entry(ledger).or_default();
        let highest = if vote.kind == Kind::OneB { &mut votes.voted } else { &mut votes.lock };
        *highest = (*highest).max(Mark::of(vote, ledger));
    }

    fn cast(
        &mut self,
        statement: &Statement,
        mine: &[LedgerId],
        allowed: impl Fn(LedgerId, &Votes, Mark) -> bool,
        highest: impl Fn(&mut Votes) -> &mut Option<Mark>,
    ) -> bool {
        let allowed = |&ledger: &LedgerId| {
            Mark::of(statement, ledger).is_some_and(|mark| allowed(ledger, &self.votes(ledger), mark))
        };
        if mine.is_empty() || !mine.iter().all(allowed) {
            return false;
        }
        for &ledger in mine {
            let highest = highest(self.0.entry(ledger).or_default());
            *highest = (*highest).max(Mark::of(statement, ledger));
        }
        true
    }
}

impl Votes {
    fn check_one_b(&self, ledger: LedgerId, new: Mark, chains: &impl Chains) -> Result<(), VoteRefusal> {
        let (decided_height, decided) = chains.decided(ledger);
        let extends = |ancestor: &Hash| chains.extends(ledger, &new.block, ancestor);
        // A block no higher than the decided one is its ancestor, or can never be decided.
        let respects = |old: &Mark| old.height <= decided_height || extends(&old.block);
        let buries = |lock: &Mark| {
            chains
                .polka(ledger)
                .is_some_and(|polka| lock.rank < polka.rank && polka.rank <= new.rank && extends(&polka.block))
        };

        let not_below = [self.voted, self.lock].iter().flatten().all(|old| old.rank <= new.rank);
        let one_chain = self.voted.is_none_or(|voted| {
            voted.rank < new.rank || voted == new || (voted.height < new.height && respects(&voted))
        });
        let fresh = self.lock.is_none_or(|lock| respects(&lock) || buries(&lock));
        // Rule 2.
        require(extends(&decided), VoteRefusal::ForksFromDecided)?;
        // Rule 1.
        require(not_below, VoteRefusal::LowerRank)?;
        require(one_chain, VoteRefusal::SecondChain)?;
        // Rule 2.
        require(fresh, VoteRefusal::Locked)
    }
}

pub(crate) fn require(rule_holds: bool, otherwise: VoteRefusal) -> Result<(), VoteRefusal> {
    if rule_holds { Ok(()) } else { Err(otherwise) }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::safety::chain::Chain;
    use crate::testing::{A, Forest, joint_ballot, verified};

    /// Two blocks at height 1, and a child of the first.
    fn fork() -> (Chain, impl Fn(Kind, u32, usize) -> Statement) {
        let mut forest = Forest::new();
        let [left, right] = [1, 2].map(|time_ms| forest.joint(forest.root(), time_ms));
        let blocks = [(1, left), (1, right), (2, forest.joint(left, 3))];
        let vote = move |kind, term, index: usize| {
            let (height, block) = blocks[index];
            Statement { kind, ballot: joint_ballot(term), height, block }
        };
        (Chain::new(forest.tree), vote)
    }

    const LEFT: usize = 0;
    const RIGHT: usize = 1;
    const LEFTS_CHILD: usize = 2;

    #[test]
    fn a_1b_follows_one_chain_in_its_rank_and_bars_both_votes_in_lower_ones() {
        let ((chain, vote), mut acceptor) = (fork(), Acceptor::default());
        assert!(acceptor.one_b(&vote(Kind::OneB, 1, LEFT), &[A], &chain));
        let check = |term, block| acceptor.check_one_b(&vote(Kind::OneB, term, block), &[A], &chain);
        assert_eq!([check(1, LEFT), check(1, LEFTS_CHILD), check(2, RIGHT)], [Ok(()); 3]);
        assert_eq!(check(1, RIGHT), Err(VoteRefusal::SecondChain));
        assert_eq!(check(0, LEFTS_CHILD), Err(VoteRefusal::LowerRank));
        assert_eq!([0, 1].map(|term| acceptor.two_a(&vote(Kind::TwoA, term, LEFT), &[A])), [false, true]);
    }

    #[test]
    fn a_lock_holds_until_a_polka_of_a_higher_rank_buries_it() {
        let ((mut chain, vote), mut acceptor) = (fork(), Acceptor::default());
        assert!(acceptor.two_a(&vote(Kind::TwoA, 1, LEFT), &[A]));
        for (polka_term, verdict) in [(1, Err(VoteRefusal::Locked)), (2, Ok(()))] {
            chain.raise(&verified(vote(Kind::OneB, polka_term, RIGHT), 0..8));
            assert_eq!(acceptor.check_one_b(&vote(Kind::OneB, 3, RIGHT), &[A], &chain), verdict);
        }
    }
}
