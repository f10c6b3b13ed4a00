//! When a linearizable read may be answered, as "Reads" in `docs/internals/protocol.md` has it.
//!
//! A block that was decided before a read began is locked by a quorum, so any other quorum holds a correct validator
//! whose lock is at least that high. A read is therefore fresh once a quorum has answered with heights that this replica
//! has decided. A false height only keeps its own answer from counting.

use std::array::from_fn;
use std::collections::VecDeque;
use std::time::Duration;

use chimera_types::trust::Weight;
use chimera_types::{Committee, Hash, Height, Identity, LEDGERS_PER_PARTITION_MAX, LedgerId, Member};

use super::acceptor::Chains;
use crate::facts::Facts;

const ROUNDS_MAX: usize = 64;

/// For each of a partition's ledgers, in their order.
pub(crate) type BySlot<T> = [T; LEDGERS_PER_PARTITION_MAX];

/// Where a replica stands on one ledger's chain.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct Heights {
    /// What it answers. It is `None` while its log may lack a lock.
    pub locked: Option<Height>,
    /// Answers up to this count. None does until it has decided the last handover, since a new set answers only for the
    /// blocks after that, which its members may not even have heard of.
    pub decided: Option<Height>,
}

impl Heights {
    pub fn of(Facts { cx, chain, voter, rejoin, snapshots, .. }: Facts, ledger: LedgerId) -> Heights {
        let handed_over_at = cx.sets().last_handover(ledger).map_or(0, |handover| handover.header.draft.height);
        let (decided, lock) = (chain.decided(ledger).0, voter.votes(ledger).lock.map_or(0, |lock| lock.height));
        let may_answer = rejoin.is_ready(ledger) && !snapshots.has_diverged();
        Heights {
            locked: may_answer.then_some(lock.max(decided).max(handed_over_at)),
            decided: (handed_over_at <= decided).then_some(decided),
        }
    }
}

/// Names a line of handovers in an answer, whose heights mean nothing on another. Nobody gains by forging one, since a
/// faulty validator can give any height anyway.
pub(crate) fn line_tag(line: Hash) -> u64 {
    u64::from_le_bytes(from_fn(|index| line.0[index]))
}

/// What counting needs of a committee, in one piece of memory. A round of thousands of partitions finds none in the cache.
#[derive(Clone)]
pub(crate) struct Seats {
    /// In the committee's order, which is that of the identities.
    pub members: Box<[(Identity, BySlot<Weight>)]>,
    quorums: BySlot<u64>,
    slots: usize,
}

impl Seats {
    pub fn of(committee: &Committee) -> Seats {
        let weights = |member: &Member| from_fn(|slot| member.weights.get(slot).copied().unwrap_or(0));
        let quorum =
            |slot: usize| committee.sets().get(slot).map_or(u64::MAX, |set| committee.quorum_of(set.id.ledger));
        let members = committee.members().iter().map(|member| (member.card.identity, weights(member))).collect();
        Seats { members, quorums: from_fn(quorum), slots: committee.sets().len() }
    }

    pub fn index_of(&self, identity: &Identity) -> Option<usize> {
        let seat = self.members.partition_point(|(member, _)| member < identity);
        (self.members.get(seat)?.0 == *identity).then_some(seat)
    }

    pub fn weights(&self, seat: usize) -> &[Weight] {
        &self.members[seat].1[..self.slots]
    }
}

/// A round of the process, and the last of the replica's reads that had begun before it.
#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub(crate) struct Barrier {
    pub round: u64,
    pub read: u64,
}

struct Round {
    barrier: Barrier,
    asked_at: Duration,
    /// For each seat, a bit for each slot that it has answered for.
    answered: Vec<u8>,
    /// The weight whose answers are decided here.
    covered: BySlot<u64>,
    /// The slot, seat and height of each other answer.
    ahead: Vec<(usize, usize, Height)>,
}

/// The rounds of one partition, under one committee.
#[derive(Default)]
pub(crate) struct ReadIndex {
    rounds: VecDeque<Round>,
    fresh: BySlot<Barrier>,
}

impl ReadIndex {
    /// The last barrier that each ledger has confirmed.
    pub fn fresh(&self) -> &BySlot<Barrier> {
        &self.fresh
    }

    /// When the oldest round that still lacks a ledger's quorum was asked.
    pub fn waiting_since(&self, slot: usize) -> Option<Duration> {
        self.rounds.iter().find(|round| round.barrier.round > self.fresh[slot].round).map(|round| round.asked_at)
    }

    /// The seats whose heights the last round waits for.
    pub fn ahead(&self) -> impl Iterator<Item = usize> {
        let waiting =
            self.rounds.back().into_iter().flat_map(|round| {
                round.ahead.iter().filter(|(slot, ..)| round.barrier.round > self.fresh[*slot].round)
            });
        waiting.map(|&(_, seat, _)| seat)
    }

    /// Rounds that are older than `lifetime` are given up.
    pub fn open_round(&mut self, seats: &Seats, barrier: Barrier, now: Duration, lifetime: Duration) {
        self.rounds.retain(|round| now < round.asked_at + lifetime);
        if self.rounds.len() >= ROUNDS_MAX {
            self.rounds.remove(ROUNDS_MAX / 2);
        }
        let (answered, covered, ahead) = (vec![0; seats.members.len()], BySlot::default(), Vec::new());
        self.rounds.push_back(Round { barrier, asked_at: now, answered, covered, ahead });
    }

    /// Takes a member's height for one ledger. It counts at the next [`ReadIndex::count`].
    pub fn on_answer(&mut self, round: u64, (seat, slot): (usize, usize), height: Height) {
        if let Some(round) = self.rounds.iter_mut().rfind(|open| open.barrier.round == round)
            && round.answered[seat] & 1 << slot == 0
        {
            round.answered[seat] |= 1 << slot;
            round.ahead.push((slot, seat, height));
        }
    }

    /// Counts the answers that are decided here by now, and forgets the rounds that are done for every ledger.
    pub fn count(&mut self, seats: &Seats, decided: impl Fn(usize) -> Option<Height>) {
        for Round { barrier, covered, ahead, .. } in &mut self.rounds {
            for (slot, seat, _) in ahead.extract_if(.., |(slot, _, height)| Some(*height) <= decided(*slot)) {
                covered[slot] += u64::from(seats.weights(seat)[slot]);
                if covered[slot] >= seats.quorums[slot] && barrier.round > self.fresh[slot].round {
                    self.fresh[slot] = *barrier;
                }
            }
        }
        let done = self.fresh[..seats.slots].iter().map(|fresh| fresh.round).min();
        self.rounds.retain(|round| Some(round.barrier.round) > done);
        if self.rounds.is_empty() {
            self.rounds = VecDeque::new();
        }
    }

    /// A new set's members may have decided what the old one doesn't know of.
    pub fn on_new_set(&mut self) {
        self.rounds.clear();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{context, peer};

    const BARRIER: Barrier = Barrier { round: 7, read: 3 };

    fn answered(round: u64, answers: &[(u8, Height)]) -> (ReadIndex, Seats) {
        let (committee, mut index) = (Seats::of(&context(9).members.everyone().committee), ReadIndex::default());
        index.open_round(&committee, BARRIER, Duration::ZERO, Duration::MAX / 2);
        for &(voter, height) in answers {
            (0..2).for_each(|slot| index.on_answer(round, (committee.index_of(&peer(voter)).unwrap(), slot), height));
        }
        (index, committee)
    }

    #[test]
    fn a_read_is_fresh_once_a_quorums_heights_are_decided_whatever_the_rest_say() {
        let (mut index, committee) = answered(BARRIER.round, &[(0, Height::MAX), (1, 3), (2, 5), (3, 0)]);
        let fresh = [None, Some(4), Some(5)].map(|decided| {
            index.count(&committee, |_| decided);
            [index.fresh()[0], index.fresh()[1]].map(|fresh| fresh == BARRIER)
        });
        assert_eq!(fresh, [[false; 2], [false; 2], [true, false]]);
    }

    #[test]
    fn repeated_foreign_and_earlier_answers_count_for_nothing() {
        let counts = |(mut index, committee): (ReadIndex, Seats)| {
            index.count(&committee, |_| Some(0));
            index.fresh()[0] == BARRIER
        };
        let quorum = [(0, 0), (1, 0), (2, 0)];
        assert!(counts(answered(BARRIER.round, &quorum)));
        assert!(!counts(answered(BARRIER.round, &[(0, 0), (1, 0), (1, 0), (4, 0)])));
        assert!(!counts(answered(BARRIER.round - 1, &quorum)));
        let mut restarted = answered(BARRIER.round, &quorum);
        restarted.0.on_new_set();
        assert!(!counts(restarted));
    }
}
