//! The barrier for linearizable reads.
//!
//! A block that was decided before a read began is locked by a quorum, so any other quorum holds a correct validator
//! whose lock is at least that high. A read is therefore fresh once a quorum has answered with heights that this replica
//! has decided. A false height only keeps its own answer from counting.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use chimera_types::{Application, Disk, Entry, Hash, Height, Identity, LedgerId};

use super::Replica;
use crate::acceptor::{Chains, Mark};
use crate::{Message, Output, Standing};

const ROUNDS_MAX: usize = 64;
/// How often those who have stopped answering are asked as well.
const RECALL_INTERVAL: Duration = Duration::from_secs(2);
/// Timeouts between rounds that go to every validator. In an outage each reader would otherwise keep asking them all.
const WIDEN_TIMEOUTS: u32 = 4;
const INTERVALS_BETWEEN_ROUNDS_MAX: u32 = 2;
/// Rounds were half of all messages, and each wakes the voters that bundles wait for. More of them in the network's longest
/// round trip would shorten a read by little.
const ROUNDS_PER_TRIP_MAX: u32 = 5;
const ANSWER_LATE_BY: Duration = Duration::from_millis(100);
/// How long after the last read a replica still asks.
const ACTIVE_FOR: Duration = Duration::from_secs(10);
/// How long after the last read a validator still follows decisions closely.
const RECENT_FOR: Duration = Duration::from_millis(500);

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
pub(super) struct Reads {
    /// The highest round that was asked, and the highest that a read waits for.
    asked: u64,
    needed: u64,
    asked_at: Duration,
    widened_at: Duration,
    recalled_at: Duration,
    begun_at: Option<Duration>,
    rounds: VecDeque<Round>,
    fresh: BTreeMap<LedgerId, u64>,
    /// The lock above its decided block that this validator last answered with, and since when it has.
    undecided: BTreeMap<LedgerId, (Mark, Duration)>,
}

impl Reads {
    /// Rounds are numbered from the start's nonce, so that an answer to an earlier life never counts.
    pub fn new(nonce: &Hash) -> Reads {
        let asked = u64::from_le_bytes(std::array::from_fn(|i| nonce.0[i])) >> 1;
        Reads { asked, ..Reads::default() }
    }

    pub fn is_active(&self, now: Duration) -> bool {
        self.begun_at.is_some_and(|at| now < at + ACTIVE_FOR)
    }

    pub fn is_recent(&self, now: Duration) -> bool {
        self.begun_at.is_some_and(|at| now < at + RECENT_FOR)
    }

    pub fn has_been_fresh(&self, ledger: LedgerId) -> bool {
        self.fresh.contains_key(&ledger)
    }

    /// Asks again under a new set, whose members may have decided what the old one doesn't know of.
    pub fn restart(&mut self) {
        self.rounds.clear();
        self.asked_at = Duration::ZERO;
    }
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Begins a linearizable read, and returns what to ask [`Replica::read_is_fresh`] about. Later reads get no lower ids.
    pub fn begin_read(&mut self) -> u64 {
        let idle = !self.reads.is_recent(self.cx.now.monotonic);
        self.reads.begun_at = Some(self.cx.now.monotonic);
        self.reads.needed = self.reads.asked + 1;
        if idle {
            self.subscribe();
        }
        self.reads.needed
    }

    /// Keeps asking for reads that were begun long ago, which would otherwise be given up.
    pub fn renew_reads(&mut self) {
        if !self.reads.is_active(self.cx.now.monotonic) {
            self.begin_read();
        }
    }

    /// Whether the decided state holds all that `ledger` had decided, anywhere, when the read began.
    pub fn read_is_fresh(&self, id: u64, ledger: LedgerId) -> bool {
        self.reads.fresh.get(&ledger).is_some_and(|&fresh| fresh >= id)
    }

    pub(super) fn next_ask_at(&self) -> Option<Duration> {
        let (reads, timing) = (&self.reads, &self.cx.config.timing);
        if reads.needed > reads.asked {
            // A leader slows down when validators are short of time, and rounds then slow down with its blocks.
            let awaits_block =
                |&ledger: &LedgerId| self.pacemaker.promised_at(ledger).is_some_and(|since| since <= reads.asked_at);
            let intervals = if self.cx.ledgers().iter().all(awaits_block) { INTERVALS_BETWEEN_ROUNDS_MAX } else { 1 };
            let trips = self.cx.config.network.genesis().round_trips_ms.values().flat_map(BTreeMap::values);
            let longest_trip = Duration::from_millis(trips.max().copied().unwrap_or(0).into());
            let gap = (timing.read_interval * intervals).max(longest_trip / ROUNDS_PER_TRIP_MAX);
            return Some(reads.asked_at + gap + self.detector.ambient_delay());
        }
        let waiting = self.cx.ledgers().iter().any(|&ledger| !self.read_is_fresh(reads.needed, ledger));
        (waiting && reads.is_active(self.cx.now.monotonic)).then_some(reads.asked_at + self.patience())
    }

    pub(super) fn advance_reads(&mut self) {
        let now = self.cx.now.monotonic;
        if self.next_ask_at().is_some_and(|at| at <= now) {
            let asked = self.whom_to_ask();
            let reads = &mut self.reads;
            (reads.asked, reads.asked_at) = (reads.asked + 1, now);
            if reads.rounds.len() >= ROUNDS_MAX {
                reads.rounds.remove(ROUNDS_MAX / 2);
            }
            reads.rounds.push_back(Round {
                id: reads.asked,
                asked_at: now,
                answered: BTreeSet::new(),
                counts: BTreeMap::new(),
            });
            for peer in &asked {
                self.peers.entry(*peer).or_default().unanswered_since.get_or_insert(now);
            }
            self.outbox.send(asked, Message::Ask { round: self.reads.asked });
        }
        if !self.reads.rounds.is_empty() {
            self.cx.ledgers().to_vec().into_iter().for_each(|ledger| self.count_answers(ledger));
            let done = self.cx.ledgers().iter().map(|ledger| self.reads.fresh.get(ledger).copied()).min().flatten();
            self.reads.rounds.retain(|round| Some(round.id) > done && now < round.asked_at + ACTIVE_FOR);
        }
    }

    /// The fewest validators that make a quorum soonest, with some to spare. Now and then all of a ledger's are asked,
    /// if those who answer aren't enough or a round is repeated.
    fn whom_to_ask(&mut self) -> Vec<Identity> {
        let (everyone, now) = (self.cx.members.everyone().clone(), self.cx.now.monotonic);
        let (committee, responsive) = (&everyone.committee, self.responsive());
        let repeated = self.reads.needed <= self.reads.asked;
        let may_widen = now >= self.reads.widened_at + WIDEN_TIMEOUTS * self.patience();
        let (mut seats, mut recall_interval) = (Vec::new(), RECALL_INTERVAL);
        for (slot, &ledger) in self.cx.ledgers().iter().enumerate() {
            if repeated && self.read_is_fresh(self.reads.needed, ledger) {
                continue;
            }
            let nearest = everyone.nearest_quorum(slot, &responsive);
            // A steady reader repeats no round, and would never get past a validator that answers with false heights.
            let open = self.reads.rounds.iter().find(|round| !self.read_is_fresh(round.id, ledger));
            let overdue = open.is_some_and(|round| now >= round.asked_at + self.patience());
            if (repeated || overdue || nearest.is_none()) && may_widen {
                self.reads.widened_at = now;
                seats
                    .extend((0..committee.members().len()).filter(|&seat| committee.members()[seat].weights[slot] > 0));
            }
            if nearest.is_none() {
                recall_interval = self.patience();
            }
            seats.extend(nearest.into_iter().flat_map(|(_, seats)| seats));
        }
        let mut asked: Vec<_> = seats.into_iter().map(|seat| everyone.member(seat)).collect();
        if now >= self.reads.recalled_at + recall_interval {
            self.reads.recalled_at = now;
            let silent = |peer: &Identity| self.peers.get(peer).is_some_and(|peer| peer.unanswered_since.is_some());
            asked.extend(everyone.members().filter(silent));
        }
        asked
    }

    /// The seats of those who have been answering in time, each with its round trip.
    fn responsive(&self) -> Vec<(Duration, usize)> {
        let mut seats = Vec::new();
        for region in &self.cx.members.everyone().regions {
            let round_trip = self.cx.round_trip_to_region(&region.name);
            let late_since =
                self.cx.now.monotonic.saturating_sub(round_trip + ANSWER_LATE_BY + 2 * self.detector.ambient_delay());
            let answers = |(_, member): &(&usize, &Identity)| {
                let since = self.peers.get(member).and_then(|peer| peer.unanswered_since);
                !self.detector.is_down(&self.cx, member) && since.is_none_or(|since| since > late_since)
            };
            seats.extend(region.seats.iter().zip(&region.members).filter(answers).map(|(&seat, _)| (round_trip, seat)));
        }
        seats
    }

    fn count_answers(&mut self, ledger: LedgerId) {
        let decided = self.chain.decided(ledger).0;
        // A new set answers only for the blocks after its handover, which its members may not even have heard of.
        if self.cx.sets().handovers(ledger).last().is_some_and(|handover| handover.header.draft.height > decided) {
            return;
        }
        let quorum = self.cx.members.everyone().committee.quorum_of(ledger);
        let before = self.reads.fresh.get(&ledger).copied();
        let mut fresh = before;
        for round in self.reads.rounds.iter_mut().filter(|round| Some(round.id) > before) {
            let Some(count) = round.counts.get_mut(&ledger) else { continue };
            count.covered +=
                count.ahead.extract_if(.., |(height, _)| *height <= decided).map(|(_, weight)| weight).sum::<u64>();
            if count.covered >= quorum {
                fresh = Some(round.id);
            }
        }
        if let Some(fresh) = fresh.filter(|_| fresh != before) {
            self.reads.fresh.insert(ledger, fresh);
            self.outbox.emit(Output::ReadsFresh);
            if before.is_none() {
                self.outbox.emit(Output::Changed);
            }
        }
    }

    /// A lock that will never be decided holds reads up until a new block replaces it. Its holders ask for that, all for
    /// the same one. Readers can't, or any follower could make a solo ledger use up its allowance.
    fn nudge_if_stuck(&mut self, ledger: LedgerId) {
        let ((decided, nonce), now) = (self.chain.decided(ledger), self.cx.now.monotonic);
        let Some(lock) = self.voter.votes(ledger).lock.filter(|lock| lock.height > decided) else { return };
        let (reported, since) = self.reads.undecided.entry(ledger).or_insert((lock, now));
        if *reported != lock {
            (*reported, *since) = (lock, now);
        }
        let waited = now - *since;
        if waited >= 2 * self.patience() && self.has_caught_up(ledger) {
            let nudge = Entry::Marker { ledger, nonce, rejoin: false };
            if !self.mempool.contains(&nudge.hash()) {
                _ = self.submit(nudge);
            }
        }
    }

    pub(super) fn on_ask(&mut self, from: Identity, round: u64) {
        let height = |&ledger: &LedgerId| {
            let locked = self.voter.votes(ledger).lock.map_or(0, |lock| lock.height);
            let handed_over =
                self.cx.sets().handovers(ledger).last().map_or(0, |handover| handover.header.draft.height);
            (ledger, locked.max(self.chain.decided(ledger).0).max(handed_over))
        };
        // A retired validator answers too, with the height of a handover that the asker has yet to learn of.
        let ready = self.cx.ledgers().iter().filter(|ledger| self.sides[ledger].standing == Standing::Ready);
        let heights = ready.map(height).collect();
        self.outbox.send([from], Message::Answer { round, heights });
        self.cx.mine().to_vec().into_iter().for_each(|ledger| self.nudge_if_stuck(ledger));
    }

    pub(super) fn on_answer(&mut self, from: Identity, id: u64, heights: &[(LedgerId, Height)]) {
        let committee = self.cx.members.everyone().committee.clone();
        let Some(member) = committee.index_of(&from).map(|index| &committee.members()[index]) else { return };
        if self
            .cx
            .ledgers()
            .iter()
            .zip(&member.weights)
            .all(|(l, &weight)| weight == 0 || heights.iter().any(|(of, _)| of == l))
        {
            self.peers.entry(from).or_default().unanswered_since = None;
        }
        let Some(round) = self.reads.rounds.iter_mut().find(|round| round.id == id) else { return };
        if !round.answered.insert(from) {
            return;
        }
        for (ledger, &weight) in self.cx.ledgers().iter().zip(&member.weights).filter(|(_, weight)| **weight > 0) {
            if let Some(&(_, height)) = heights.iter().find(|(answered, _)| answered == ledger) {
                round.counts.entry(*ledger).or_default().ahead.push((height, weight.into()));
            }
        }
    }
}
