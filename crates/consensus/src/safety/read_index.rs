//! When a linearizable read may be answered, as "Reads" in `docs/protocol.md` has it.
//!
//! A block that was decided before a read began is locked by a quorum, so any other quorum holds a correct validator
//! whose lock is at least that high. A read is therefore fresh once a quorum has answered with heights that this replica
//! has decided. A false height only keeps its own answer from counting.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use chimera_types::{Hash, Height, Identity, LedgerId};

use super::acceptor::{Chains, Mark};
use crate::context::Context;

const ROUNDS_MAX: usize = 64;

#[derive(Default)]
struct Count {
    /// The weight whose answers are decided here.
    covered: u64,
    ahead: Vec<(Height, u64)>,
}

struct Round {
    id: u64,
    asked_at: Duration,
    answered: BTreeSet<Identity>,
    counts: BTreeMap<LedgerId, Count>,
}

#[derive(Default)]
pub(crate) struct ReadIndex {
    last_round: u64,
    rounds: VecDeque<Round>,
    fresh: BTreeMap<LedgerId, u64>,
}

/// What a validator with this lock answers. A retired one gives the height of a handover that the asker may not know of.
pub(crate) fn answer(cx: &Context, chain: &impl Chains, ledger: LedgerId, lock: Option<Mark>) -> Height {
    lock.map_or(0, |lock| lock.height).max(chain.decided(ledger).0).max(handed_over_at(cx, ledger))
}

fn handed_over_at(cx: &Context, ledger: LedgerId) -> Height {
    cx.sets().last_handover(ledger).map_or(0, |handover| handover.header.draft.height)
}

impl ReadIndex {
    /// Rounds are numbered from the start's nonce, so that an answer to an earlier life never counts.
    pub fn new(nonce: &Hash) -> ReadIndex {
        ReadIndex { last_round: u64::from_le_bytes(std::array::from_fn(|i| nonce.0[i])) >> 1, ..ReadIndex::default() }
    }

    /// The first round that can serve a read which begins now.
    pub fn next_round(&self) -> u64 {
        self.last_round + 1
    }

    pub fn is_fresh(&self, round: u64, ledger: LedgerId) -> bool {
        self.fresh.get(&ledger).is_some_and(|&fresh| fresh >= round)
    }

    pub fn has_been_fresh(&self, ledger: LedgerId) -> bool {
        self.fresh.contains_key(&ledger)
    }

    /// When the oldest round that still lacks a ledger's quorum was asked.
    pub fn waiting_since(&self, ledger: LedgerId) -> Option<Duration> {
        self.rounds.iter().find(|round| !self.is_fresh(round.id, ledger)).map(|round| round.asked_at)
    }

    pub fn open_round(&mut self, now: Duration) -> u64 {
        self.last_round += 1;
        if self.rounds.len() >= ROUNDS_MAX {
            self.rounds.remove(ROUNDS_MAX / 2);
        }
        let (answered, counts) = Default::default();
        self.rounds.push_back(Round { id: self.last_round, asked_at: now, answered, counts });
        self.last_round
    }

    pub fn on_answer(&mut self, cx: &Context, from: Identity, id: u64, heights: &[(LedgerId, Height)]) {
        let committee = &cx.members.everyone().committee;
        let Some(member) = committee.index_of(&from).map(|seat| &committee.members()[seat]) else { return };
        let Some(round) = self.rounds.iter_mut().find(|round| round.id == id) else { return };
        if !round.answered.insert(from) {
            return;
        }
        for (ledger, &weight) in cx.ledgers().iter().zip(&member.weights).filter(|(_, weight)| **weight > 0) {
            if let Some(&(_, height)) = heights.iter().find(|(answered, _)| answered == ledger) {
                round.counts.entry(*ledger).or_default().ahead.push((height, weight.into()));
            }
        }
    }

    /// Whether a ledger's quorum has answered a round that isn't fresh yet. Until then, counting it changes nothing.
    pub fn has_quorum_to_count(&self, cx: &Context, id: u64) -> bool {
        let mut counts = self.rounds.iter().filter(|round| round.id == id).flat_map(|round| &round.counts);
        counts.any(|(&ledger, count)| {
            let answered = count.covered + count.ahead.iter().map(|(_, weight)| weight).sum::<u64>();
            answered >= cx.members.everyone().committee.quorum_of(ledger) && !self.is_fresh(id, ledger)
        })
    }

    /// Counts the answers that are decided here by now, and returns whether more reads are fresh.
    pub fn count(&mut self, cx: &Context, ledger: LedgerId, decided: Height) -> bool {
        // A new set answers only for the blocks after its handover, which its members may not even have heard of.
        if self.rounds.is_empty() || handed_over_at(cx, ledger) > decided {
            return false;
        }
        let (quorum, before) = (cx.members.everyone().committee.quorum_of(ledger), self.fresh.get(&ledger).copied());
        for round in self.rounds.iter_mut().filter(|round| Some(round.id) > before) {
            let Some(count) = round.counts.get_mut(&ledger) else { continue };
            let reached = count.ahead.extract_if(.., |(height, _)| *height <= decided);
            count.covered += reached.map(|(_, weight)| weight).sum::<u64>();
            if count.covered >= quorum {
                self.fresh.insert(ledger, round.id);
            }
        }
        self.fresh.get(&ledger).copied() > before
    }

    /// Forgets the rounds that are done for every ledger, or older than `lifetime`.
    pub fn sweep(&mut self, cx: &Context, lifetime: Duration) {
        let done = cx.ledgers().iter().map(|ledger| self.fresh.get(ledger).copied()).min().flatten();
        self.rounds.retain(|round| Some(round.id) > done && cx.now.monotonic < round.asked_at + lifetime);
    }

    /// A new set's members may have decided what the old one doesn't know of.
    pub fn on_new_set(&mut self) {
        self.rounds.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{A, B, context, secret};

    fn answered(round_offset: u64, answers: &[(u8, Height)]) -> (ReadIndex, u64) {
        let (cx, mut index) = (context(9), ReadIndex::new(&Hash([7; 32])));
        let round = index.open_round(Duration::ZERO);
        for &(voter, height) in answers {
            index.on_answer(&cx, secret(voter).identity(), round - round_offset, &[(A, height), (B, height)]);
        }
        (index, round)
    }

    #[test]
    fn a_read_is_fresh_once_a_quorums_heights_are_decided_whatever_the_rest_say() {
        let (mut index, round) = answered(0, &[(0, Height::MAX), (1, 3), (2, 5), (3, 0)]);
        assert_eq!([4, 5, 6].map(|decided| index.count(&context(9), A, decided)), [false, true, false]);
        assert!(index.is_fresh(round, A) && !index.is_fresh(round, B) && !index.is_fresh(index.next_round(), A));
    }

    #[test]
    fn repeated_foreign_and_earlier_answers_count_for_nothing() {
        let counts = |(mut index, _): (ReadIndex, u64)| index.count(&context(9), A, 0);
        assert!(!counts(answered(0, &[(0, 0), (1, 0), (1, 0), (4, 0), (9, 0)])));
        assert!(!counts(answered(1, &[(0, 0), (1, 0), (2, 0)])));
        let mut restarted = answered(0, &[(0, 0), (1, 0), (2, 0)]);
        restarted.0.on_new_set();
        assert!(!counts(restarted));
    }
}
