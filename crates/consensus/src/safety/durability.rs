//! Rule 4: what a validator may sign, given that its record has more than its votes.
//!
//! Every vote is synced before it leaves; `journal/unsynced-votes.md` says why a 1b must be too. The record also has the
//! decision on which the validator rejoined, and its real vote at that height may have been for a rival. So it signs again
//! only what it has cast in this run.
//!
//! A restarted validator casts no 1b in the last rank in its log, unless that ballot is lent and so has no leader to replace.
//! Safety doesn't rest on that, as `models/rejoining.py` shows.

use std::collections::BTreeMap;

use chimera_types::{Ballot, Kind, LedgerId, Statement};

use crate::acceptor::{Acceptor, Mark};

pub(crate) struct Durability {
    /// The highest 1b in the log at the start.
    spent: BTreeMap<LedgerId, Mark>,
    /// The highest 1b and 2a that this run has cast for each ledger.
    cast: BTreeMap<(LedgerId, Kind), Statement>,
}

impl Durability {
    pub fn after(log: &Acceptor, ledgers: &[LedgerId]) -> Durability {
        let spent = ledgers.iter().filter_map(|&ledger| Some((ledger, log.votes(ledger).voted?))).collect();
        Durability { spent, cast: BTreeMap::new() }
    }

    /// Whether this validator has voted for a ledger in a ballot, and only before its start.
    pub fn is_spent(&self, ledger: LedgerId, ballot: &Ballot) -> bool {
        self.spent.get(&ledger).is_some_and(|last| Some(last.rank) == ballot.rank(ledger))
    }

    /// Whether it must not cast this 1b, while `voted` is the highest in its record.
    pub fn bars(&self, ledger: LedgerId, vote: &Statement, voted: Option<Mark>) -> bool {
        voted == Mark::of(vote, ledger) && self.highest(ledger, Kind::OneB) != Some(vote)
    }

    pub fn on_cast(&mut self, ledger: LedgerId, vote: &Statement) {
        if vote.kind == Kind::OneB {
            self.spent.remove(&ledger);
        }
        if self.highest(ledger, vote.kind).is_none_or(|last| Mark::of(last, ledger) < Mark::of(vote, ledger)) {
            self.cast.insert((ledger, vote.kind), vote.clone());
        }
    }

    pub fn highest(&self, ledger: LedgerId, kind: Kind) -> Option<&Statement> {
        self.cast.get(&(ledger, kind))
    }

    /// The ledger has decided a new block without this validator, which makes all its earlier votes harmless.
    pub fn on_rejoined(&mut self, ledger: LedgerId) {
        self.spent.remove(&ledger);
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::{Hash, Height};

    use super::*;
    use crate::testing::{A, B, joint_ballot};

    fn one_b(term: u32, height: Height) -> Statement {
        Statement { kind: Kind::OneB, ballot: joint_ballot(term), height, block: Hash::ZERO }
    }

    #[test]
    fn a_restart_spends_the_logged_rank_until_the_validator_has_rejoined() {
        let mut log = Acceptor::default();
        log.advance_to(A, Mark::of(&one_b(3, 10), A).unwrap());
        let mut durability = Durability::after(&log, &[A, B]);
        assert_eq!(
            [(A, 3), (A, 4), (B, 3)].map(|(l, term)| durability.is_spent(l, &joint_ballot(term))),
            [true, false, false]
        );
        durability.on_rejoined(A);
        assert!(!durability.is_spent(A, &joint_ballot(3)));
    }

    #[test]
    fn the_block_on_which_a_validator_rejoined_gets_no_vote_in_that_ballot() {
        let (durability, decision) = (Durability::after(&Acceptor::default(), &[A]), Mark::of(&one_b(3, 10), A));
        let votes = [one_b(3, 10), one_b(3, 11), one_b(4, 10)];
        assert_eq!(votes.map(|vote| durability.bars(A, &vote, decision)), [true, false, false]);
    }
}
