//! Rule 4: the rank that a restarted validator sits out.
//!
//! Every vote is synced before it leaves; `journal/unsynced-votes.md` says why a 1b must be too. A restarted validator
//! still casts no 1b in the last rank in its log, so a log that lacks its last 1b votes can't make it sign two chains.

use std::collections::BTreeMap;

use chimera_types::{Ballot, LedgerId, Statement};

use crate::WINDOW;
use crate::acceptor::{Acceptor, Mark};

pub(crate) struct Durability {
    /// The highest 1b in the log at the start.
    spent: BTreeMap<LedgerId, Mark>,
    /// The decision on which it rejoined.
    rejoined: BTreeMap<LedgerId, Mark>,
}

impl Durability {
    pub fn after(log: &Acceptor, ledgers: &[LedgerId]) -> Durability {
        let spent = ledgers.iter().filter_map(|&ledger| Some((ledger, log.votes(ledger).voted?))).collect();
        Durability { spent, rejoined: BTreeMap::new() }
    }

    /// Whether this validator must cast no 1b in a ballot for one of its ledgers.
    pub fn is_spent(&self, ledger: LedgerId, ballot: &Ballot) -> bool {
        self.spent.get(&ledger).is_some_and(|last| Some(last.rank) == ballot.rank(ledger))
    }

    /// The record shows the decision on which it rejoined as a vote of its own, but its real vote at that height may have
    /// been for a rival. A decided block needs no more votes.
    pub fn bars(&self, ledger: LedgerId, vote: &Statement) -> bool {
        let is_rejoining_block = self.rejoined.get(&ledger).is_some_and(|&mark| Some(mark) == Mark::of(vote, ledger));
        is_rejoining_block || self.is_spent(ledger, &vote.ballot)
    }

    /// Whether a log that lacks this 1b does no harm, since the rank is sat out.
    pub fn may_have_lost(&self, ledger: LedgerId, vote: &Statement) -> bool {
        self.is_spent(ledger, &vote.ballot) && vote.height <= self.spent[&ledger].height.saturating_add(WINDOW)
    }

    /// The ledger has decided a new block without this validator, which makes all its earlier votes harmless.
    pub fn on_rejoined(&mut self, ledger: LedgerId, decision: Option<Mark>) {
        self.spent.remove(&ledger);
        self.rejoined.extend(decision.map(|mark| (ledger, mark)));
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::{Hash, Height, Kind};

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
        assert_eq!(
            [10 + WINDOW, 11 + WINDOW].map(|height| durability.may_have_lost(A, &one_b(3, height))),
            [true, false]
        );
        durability.on_rejoined(A, None);
        assert!(!durability.is_spent(A, &joint_ballot(3)));
    }

    #[test]
    fn the_block_on_which_a_validator_rejoined_gets_no_vote_in_that_ballot() {
        let mut durability = Durability::after(&Acceptor::default(), &[A]);
        durability.on_rejoined(A, Mark::of(&one_b(3, 10), A));
        let votes = [one_b(3, 10), one_b(3, 11), one_b(4, 10)];
        assert_eq!(votes.map(|vote| durability.bars(A, &vote)), [true, false, false]);
    }
}
