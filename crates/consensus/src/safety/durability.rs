//! Which 1b votes may leave before the log has them.
//!
//! A later rank needs to know only the rank of a validator's last 1b. Which blocks it voted for matters only within that
//! rank, where it must keep to one chain. So once a 1b is synced, the next few of its ballot needn't be, if a restarted
//! validator casts no more in that rank. `journal/unsynced-votes.md` has what else follows from that.

use std::collections::{BTreeMap, VecDeque};

use chimera_types::{Ballot, Height, LedgerId, Position, Statement};

use crate::WINDOW;
use crate::acceptor::{Acceptor, Mark};

/// How far an unsynced vote's block may be beyond a synced one's, in time. In height that is a [`WINDOW`].
pub(crate) const UNSYNCED_MS_MAX: u64 = 2_000;

#[derive(Clone)]
struct Cast {
    ballot: Ballot,
    height: Height,
    time_ms: u64,
}

#[derive(Default)]
pub(crate) struct Durability {
    /// The last 1b, unless it is logged already; those that are on their way to the disk; and the last that is there.
    unlogged: Option<Cast>,
    logged: VecDeque<(Position, Cast)>,
    synced: Option<Cast>,
    /// The highest 1b in the log at the start. An earlier life may have sent later ones in that rank.
    spent: BTreeMap<LedgerId, Mark>,
}

impl Durability {
    pub fn after(log: &Acceptor, ledgers: &[LedgerId]) -> Durability {
        let spent = ledgers.iter().filter_map(|&ledger| Some((ledger, log.votes(ledger).voted?))).collect();
        Durability { spent, ..Durability::default() }
    }

    /// Takes a new 1b for a block with this time, and returns whether it must be logged and synced before it is sent.
    pub fn on_one_b(&mut self, vote: &Statement, time_ms: u64, is_durable: impl Fn(Position) -> bool) -> bool {
        while let Some((_, cast)) = self.logged.pop_front_if(|(position, _)| is_durable(*position)) {
            self.synced = Some(cast);
        }
        self.unlogged = Some(Cast { ballot: vote.ballot.clone(), height: vote.height, time_ms });
        !self.synced.as_ref().is_some_and(|synced| {
            synced.ballot == vote.ballot
                && vote.height <= synced.height + WINDOW
                && time_ms <= synced.time_ms.saturating_add(UNSYNCED_MS_MAX)
        })
    }

    /// All votes so far have been appended to the log.
    pub fn on_logged(&mut self, position: Position) {
        self.logged.truncate(WINDOW as usize);
        self.logged.extend(self.unlogged.take().map(|cast| (position, cast)));
    }

    /// Whether this validator must cast no 1b in a ballot for one of its ledgers.
    pub fn is_spent(&self, ledger: LedgerId, ballot: &Ballot) -> bool {
        self.spent.get(&ledger).is_some_and(|last| Some(last.rank) == ballot.rank(ledger))
    }

    /// Whether an intact log may lack this 1b, so that it is no sign of an old disk.
    pub fn may_have_lost(&self, ledger: LedgerId, vote: &Statement) -> bool {
        self.is_spent(ledger, &vote.ballot) && vote.height <= self.spent[&ledger].height.saturating_add(WINDOW)
    }

    /// The ledger has decided a window of new blocks without this validator, which makes all its earlier votes harmless.
    pub fn on_rejoined(&mut self, ledger: LedgerId) {
        self.spent.remove(&ledger);
    }
}

#[cfg(test)]
mod tests {
    use chimera_types::{Hash, Kind};

    use super::*;
    use crate::testing::{A, B, joint_ballot};

    fn one_b(term: u32, height: Height) -> Statement {
        Statement { kind: Kind::OneB, ballot: joint_ballot(term), height, block: Hash::ZERO }
    }

    #[test]
    fn a_vote_waits_for_a_sync_unless_a_recent_one_of_its_ballot_has_had_it() {
        let mut durability = Durability::default();
        assert!(durability.on_one_b(&one_b(0, 1), 0, |_| true));
        durability.on_logged(7);
        assert!(durability.on_one_b(&one_b(0, 2), 0, |position| position < 7));
        let mut waits = |vote, time_ms| durability.on_one_b(&vote, time_ms, |_| true);
        assert!(!waits(one_b(0, 3), UNSYNCED_MS_MAX) && waits(one_b(0, 4), UNSYNCED_MS_MAX + 1));
        assert!(!waits(one_b(0, 1 + WINDOW), 0) && waits(one_b(0, 2 + WINDOW), 0));
        assert!(waits(one_b(1, 2), 0));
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
        durability.on_rejoined(A);
        assert!(!durability.is_spent(A, &joint_ballot(3)));
    }
}
