//! Whether this log has all the votes that its key has cast for each ledger. Nothing else decides that.
//!
//! A log is *lost* if it says so, if damage may hide its end, or if it lacks a vote that the last votes or a peer show. One log
//! serves all of a partition's ledgers, so it is then lost for them all. It comes back for a ledger that the validator serves
//! by a rejoin or a recovery. For any other, it is *cleared* once the key can't have voted in that ledger's present epoch.

use std::collections::BTreeMap;

use chimera_types::{Height, LedgerId, SetId, Statement};

use super::last_votes::{LastVotes, own_set};
use super::rollback::unlogged;
use crate::Standing;
use crate::context::Context;
use crate::facts::Facts;
use crate::safety::voter::Voter;
use crate::wal::{Comeback, Survey};

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) enum Log {
    /// It has no vote for this side of an opened partition, which may not have opened. Only the base chain can tell whether the
    /// key has voted there on another disk. Until it has, peers are told that the log is lost, but the log doesn't say so.
    Unborn,
    Born(Standing),
}

const LOST: Log = Log::Born(Standing::Lost);
const STARTING: Log = Log::Born(Standing::Starting);
const READY: Log = Log::Born(Standing::Ready);

/// What has come of a doubt about the log.
#[derive(Debug, PartialEq)]
#[must_use]
pub(crate) enum Finding {
    Nothing,
    /// It passed for intact, and lacks a vote.
    Rollback,
}

#[derive(Default)]
pub(crate) struct Standings {
    logs: BTreeMap<LedgerId, Log>,
    comeback: Option<Comeback>,
    pub last_votes: LastVotes,
}

impl Standings {
    pub fn open(cx: &Context, survey: &Survey, voter: &Voter) -> (Standings, Finding) {
        let log = |ledger| match survey.standing(ledger) {
            Standing::Starting if cx.config.partition.is_opened() && !voter.has_record(ledger) => Log::Unborn,
            standing => Log::Born(standing),
        };
        let mut standings = Standings {
            logs: cx.ledgers().iter().map(|&ledger| (ledger, log(ledger))).collect(),
            comeback: survey.comeback(),
            last_votes: LastVotes::decode(cx, &cx.config.history.last_votes),
        };
        // A vote that the log lacks for one ledger may have counted for another too, under a set that the log lacks as well.
        let is_news = |vote: &Statement| {
            let lacks = |(&ledger, &log): (&LedgerId, &Log)| log == STARTING && may_lack(cx, voter, vote, ledger);
            !unlogged(cx, voter, vote).is_empty() && standings.logs.iter().any(lacks)
        };
        let finding = if standings.last_votes.has(cx, is_news) { standings.lose_all() } else { Finding::Nothing };
        (standings, finding)
    }

    #[cfg(test)]
    pub fn all(ledgers: &[LedgerId], standing: Standing) -> Standings {
        Standings {
            logs: ledgers.iter().map(|&ledger| (ledger, Log::Born(standing))).collect(),
            ..Standings::default()
        }
    }

    pub fn of(&self, ledger: LedgerId) -> Standing {
        if let Some(&Log::Born(standing)) = self.logs.get(&ledger) { standing } else { Standing::Lost }
    }

    /// What the log must say.
    pub fn lost_ledgers(&self) -> Vec<LedgerId> {
        self.logs.iter().filter(|(_, log)| **log == LOST).map(|(ledger, _)| *ledger).collect()
    }

    fn lose_all(&mut self) -> Finding {
        let was_intact = self.logs.keys().any(|&ledger| self.of(ledger) != Standing::Lost);
        self.logs.values_mut().for_each(|log| *log = LOST);
        self.comeback = None;
        if was_intact { Finding::Rollback } else { Finding::Nothing }
    }

    pub fn lose(&mut self, ledger: LedgerId) {
        self.logs.insert(ledger, LOST);
        self.comeback = None;
    }

    /// The validator must rejoin, as after a start.
    pub fn suspend(&mut self) {
        self.logs.values_mut().filter(|log| **log == READY).for_each(|log| *log = STARTING);
    }

    /// A base chain has opened its side under `first`, and by its word a log with no vote has this `standing`. Returns nothing
    /// unless the side was unborn.
    pub fn on_birth(&mut self, cx: &Context, first: SetId, standing: Standing) -> Option<Finding> {
        *self.logs.get_mut(&first.ledger).filter(|log| **log == Log::Unborn)? = Log::Born(standing);
        Some(if standing != Standing::Lost && self.has_voted_since(cx, first) {
            self.lose_all()
        } else {
            Finding::Nothing
        })
    }

    /// Whether the last votes have one under this set or a later one. Before a side's first set, they can only have those of
    /// an opening that a recovery has lost.
    fn has_voted_since(&self, cx: &Context, set: SetId) -> bool {
        self.last_votes.has(cx, |vote| own_set(cx, vote, set.ledger) >= Some(set))
    }

    /// A peer has shown a vote of this key that the log lacks.
    pub fn on_unlogged_vote(&mut self, cx: &Context, voter: &mut Voter, vote: &Statement) -> Finding {
        let ledgers = unlogged(cx, voter, vote);
        // Then nobody can show this vote again as proof of another rollback.
        ledgers.iter().for_each(|&ledger| voter.recall(ledger, vote));
        self.comeback.take_if(|_| !ledgers.is_empty());
        if ledgers.iter().all(|ledger| self.logs[ledger] == LOST) { Finding::Nothing } else { self.lose_all() }
    }

    /// The log makes up for every vote that it may lack: it has rejoined, is trusted or cleared, or has signed the epoch's end.
    pub fn restore(&mut self, cx: &Context, voter: &Voter, ledger: LedgerId, standing: Standing) {
        if self.of(ledger) == Standing::Lost {
            // The others still show up a copy from before the loss.
            self.last_votes.forget(|vote| may_lack(cx, voter, vote, ledger));
        }
        self.logs.insert(ledger, Log::Born(standing));
    }

    /// A ledger has decided this run's marker, at this height or before.
    pub fn on_rejoined(&mut self, ledger: LedgerId, height: Height) {
        self.comeback.get_or_insert(Comeback::new(ledger, height));
    }

    /// The ledgers for which a log that has come back is lost for no reason, each with what it is instead.
    pub fn to_clear(&self, facts: Facts) -> Vec<(LedgerId, Log)> {
        let (Facts { cx, chain, voter, .. }, Some(comeback)) = (facts, &self.comeback) else { return Vec::new() };
        // Had the key voted for a side, the rejoin would have brought its opening. The birth asks the last votes too.
        let opened_later = |ledger| {
            let is_new = comeback.opened_since.contains(&ledger) && chain.highest_quorums(ledger).next().is_none();
            !voter.has_record(ledger) && (is_new || !cx.sets().has_begun(ledger))
        };
        // Such a block was made after the loss, so no set after the one that has decided it had begun by then.
        let has_new_block = self.of(comeback.ledger) == Standing::Ready && chain.committed() >= comeback.height;
        let joined_later = |ledger| {
            let began_at = cx.sets().last_handover(ledger).map(|handover| handover.header.draft.height);
            (!cx.mine().contains(&ledger) || began_at >= Some(chain.committed()))
                && facts.has_caught_up(ledger)
                && !facts.has_dropped_blocks(ledger)
                && !self.has_voted_since(cx, cx.sets().latest(ledger).id)
        };
        let cleared = |ledger| match opened_later(ledger) {
            true => Some((ledger, Log::Unborn)),
            false => (has_new_block && joined_later(ledger)).then_some((ledger, STARTING)),
        };
        self.lost_ledgers().into_iter().filter_map(cleared).collect()
    }

    pub fn await_birth(&mut self, ledger: LedgerId) {
        self.logs.insert(ledger, Log::Unborn);
    }
}

/// Whether a vote of this key may count for a ledger, and is later than the log's for it.
fn may_lack(cx: &Context, voter: &Voter, vote: &Statement, ledger: LedgerId) -> bool {
    own_set(cx, vote, ledger).is_some() && voter.has_forgotten(ledger, vote)
}
