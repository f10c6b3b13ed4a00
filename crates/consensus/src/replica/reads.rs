//! Whom to ask for a read index, and when.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Application, Disk, Entry, Hash, Height, Identity, LedgerId};

use super::Replica;
use crate::acceptor::{Chains, Mark};
use crate::safety::read_index::{self, ReadIndex};
use crate::{Message, Output, Standing};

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
pub(super) struct Reads {
    index: ReadIndex,
    /// The highest round that a read waits for.
    needed: u64,
    asked_at: Duration,
    widened_at: Duration,
    recalled_at: Duration,
    begun_at: Option<Duration>,
    /// The lock above its decided block that this validator last answered with, and since when it has.
    undecided: BTreeMap<LedgerId, (Mark, Duration)>,
}

impl Reads {
    pub fn new(nonce: &Hash) -> Reads {
        Reads { index: ReadIndex::new(nonce), ..Reads::default() }
    }

    pub fn is_active(&self, now: Duration) -> bool {
        self.begun_at.is_some_and(|at| now < at + ACTIVE_FOR)
    }

    pub fn is_recent(&self, now: Duration) -> bool {
        self.begun_at.is_some_and(|at| now < at + RECENT_FOR)
    }

    pub fn has_been_fresh(&self, ledger: LedgerId) -> bool {
        self.index.has_been_fresh(ledger)
    }

    /// Asks again under a new set.
    pub fn restart(&mut self) {
        self.index.on_new_set();
        self.asked_at = Duration::ZERO;
    }
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Begins a linearizable read, and returns what to ask [`Replica::read_is_fresh`] about. Later reads get no lower ids.
    pub fn begin_read(&mut self) -> u64 {
        let idle = !self.reads.is_recent(self.cx.now.monotonic);
        self.reads.begun_at = Some(self.cx.now.monotonic);
        self.reads.needed = self.reads.index.next_round();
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
        self.reads.index.is_fresh(id, ledger)
    }

    pub(super) fn next_ask_at(&self) -> Option<Duration> {
        let (reads, timing) = (&self.reads, &self.cx.config.timing);
        if reads.needed >= reads.index.next_round() {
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
            let round = self.reads.index.open_round(now);
            self.reads.asked_at = now;
            for peer in &asked {
                self.peers.entry(*peer).or_default().unanswered_since.get_or_insert(now);
            }
            self.outbox.send(asked, Message::Ask { round });
        }
        for &ledger in self.cx.ledgers() {
            let is_first = !self.reads.has_been_fresh(ledger);
            if self.reads.index.count(&self.cx, ledger, self.chain.decided(ledger).0) {
                self.outbox.emit(Output::ReadsFresh);
                if is_first {
                    self.outbox.emit(Output::Changed);
                }
            }
        }
        self.reads.index.sweep(&self.cx, ACTIVE_FOR);
    }

    /// The fewest validators that make a quorum soonest, with some to spare. Now and then all of a ledger's are asked,
    /// if those who answer aren't enough or a round is repeated.
    fn whom_to_ask(&mut self) -> Vec<Identity> {
        let (everyone, now) = (self.cx.members.everyone().clone(), self.cx.now.monotonic);
        let (committee, responsive) = (&everyone.committee, self.responsive());
        let repeated = self.reads.needed < self.reads.index.next_round();
        let may_widen = now >= self.reads.widened_at + WIDEN_TIMEOUTS * self.patience();
        let (mut seats, mut recall_interval) = (Vec::new(), RECALL_INTERVAL);
        for (slot, &ledger) in self.cx.ledgers().iter().enumerate() {
            if repeated && self.read_is_fresh(self.reads.needed, ledger) {
                continue;
            }
            let nearest = everyone.nearest_quorum(slot, &responsive);
            // A steady reader repeats no round, and would never get past a validator that answers with false heights.
            let overdue = self.reads.index.waiting_since(ledger).is_some_and(|since| now >= since + self.patience());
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
            (ledger, read_index::answer(&self.cx, &self.chain, ledger, self.voter.votes(ledger).lock))
        };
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
        self.reads.index.on_answer(&self.cx, from, id, heights);
    }
}
