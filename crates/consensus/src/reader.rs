//! Whom to ask for a read index and when, and how a validator answers.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Entry, Hash, Height, Identity, LedgerId};

use crate::acceptor::{Chains, Mark};
use crate::context::Context;
use crate::durations::{ANSWER_LATE_BY, READER_ACTIVE_FOR, READER_RECENT_FOR, RECALL_INTERVAL};
use crate::facts::Facts;
use crate::outbox::Outbox;
use crate::safety::read_index::{self, ReadIndex};
use crate::{Message, Output};

/// Timeouts between rounds that go to every validator. In an outage each reader would otherwise keep asking them all.
const WIDEN_TIMEOUTS: u32 = 4;
const INTERVALS_BETWEEN_ROUNDS_MAX: u32 = 2;
/// Rounds were half of all messages, and each wakes the voters that bundles wait for. More of them in the network's longest
/// round trip would shorten a read by little.
const ROUNDS_PER_TRIP_MAX: u32 = 5;

#[derive(Default)]
pub(crate) struct Reader {
    index: ReadIndex,
    /// The highest round that a read waits for.
    needed: u64,
    asked_at: Duration,
    widened_at: Duration,
    recalled_at: Duration,
    begun_at: Option<Duration>,
    /// When an answer last had a height that this replica hadn't decided.
    outdone_at: Option<Duration>,
    /// Since when each has given no answer for a ledger. One that can't rejoin a dark ledger still answers for the others.
    unanswered_since: BTreeMap<(Identity, LedgerId), Duration>,
    /// The lock above its decided block that this validator last answered with, and since when it has.
    undecided: BTreeMap<LedgerId, (Mark, Duration)>,
}

impl Reader {
    pub fn new(nonce: &Hash) -> Reader {
        Reader { index: ReadIndex::new(nonce), ..Reader::default() }
    }

    pub fn is_active(&self, cx: &Context) -> bool {
        self.begun_at.is_some_and(|at| cx.now.monotonic < at + READER_ACTIVE_FOR)
    }

    pub fn is_recent(&self, cx: &Context) -> bool {
        self.begun_at.is_some_and(|at| cx.now.monotonic < at + READER_RECENT_FOR)
    }

    pub fn note_higher_answer(&mut self, cx: &Context) {
        self.outdone_at = Some(cx.now.monotonic).filter(|_| self.is_active(cx));
    }

    /// Whether reads may be waiting for blocks, and not just for answers.
    pub fn needs_news(&self, cx: &Context) -> bool {
        self.outdone_at.is_some_and(|at| cx.now.monotonic < at + 2 * READER_RECENT_FOR)
    }

    pub fn is_fresh(&self, id: u64, ledger: LedgerId) -> bool {
        self.index.is_fresh(id, ledger)
    }

    pub fn has_been_fresh(&self, ledger: LedgerId) -> bool {
        self.index.has_been_fresh(ledger)
    }

    /// Asks again under a new set.
    pub fn restart(&mut self) {
        self.index.on_new_set();
        self.asked_at = Duration::ZERO;
    }

    pub fn forget(&mut self, peer: &Identity) {
        self.unanswered_since.retain(|(of, _), _| of != peer);
    }

    /// Returns the read's id.
    pub fn begin(&mut self, cx: &Context) -> u64 {
        self.begun_at = Some(cx.now.monotonic);
        self.needed = self.index.next_round();
        self.needed
    }

    /// When the next round of questions is due.
    pub fn deadline(&self, facts: Facts) -> Option<Duration> {
        let (cx, timing) = (facts.cx, &facts.cx.config.timing);
        if self.needed >= self.index.next_round() {
            // A leader slows down when validators are short of time, and rounds then slow down with its blocks.
            let awaits_block =
                |&ledger: &LedgerId| facts.pacemaker.promised_at(ledger).is_some_and(|since| since <= self.asked_at);
            let intervals = if cx.ledgers().iter().all(awaits_block) { INTERVALS_BETWEEN_ROUNDS_MAX } else { 1 };
            let trips = cx.config.network.genesis().round_trips_ms.values().flat_map(BTreeMap::values);
            let longest_trip = Duration::from_millis(trips.max().copied().unwrap_or(0).into());
            let gap = (timing.read_interval * intervals).max(longest_trip / ROUNDS_PER_TRIP_MAX);
            return Some(self.asked_at + gap + facts.detector.ambient_delay());
        }
        let waiting = cx.ledgers().iter().any(|&ledger| !self.is_fresh(self.needed, ledger));
        (waiting && self.is_active(cx)).then(|| self.asked_at + facts.patience().min(READER_ACTIVE_FOR / 3))
    }

    pub fn on_tick(&mut self, facts: Facts, outbox: &mut Outbox) {
        let (cx, now) = (facts.cx, facts.cx.now.monotonic);
        if self.deadline(facts).is_some_and(|at| at <= now) {
            let asked = self.whom_to_ask(facts);
            let round = self.index.open_round(now);
            self.asked_at = now;
            for &ledger in cx.ledgers() {
                asked.iter().for_each(|&peer| _ = self.unanswered_since.entry((peer, ledger)).or_insert(now));
            }
            outbox.send(asked, Message::Ask { round });
        }
        for &ledger in cx.ledgers() {
            let is_first = !self.has_been_fresh(ledger);
            if self.index.count(cx, ledger, facts.chain.decided(ledger).0) {
                outbox.emit(Output::ReadsFresh);
                if is_first {
                    outbox.emit(Output::Changed);
                }
            }
        }
        self.index.sweep(cx, READER_ACTIVE_FOR);
    }

    /// The fewest validators that make a quorum soonest, with some to spare. All of a ledger's are asked if a round is
    /// repeated, and now and then if those who answer aren't enough.
    fn whom_to_ask(&mut self, facts: Facts) -> Vec<Identity> {
        let (everyone, now, patience) = (facts.cx.members.everyone(), facts.cx.now.monotonic, facts.patience());
        let members = everyone.committee.members();
        let repeated = self.needed < self.index.next_round();
        let may_widen = now >= self.widened_at + WIDEN_TIMEOUTS * patience;
        let (mut seats, mut recall_interval) = (Vec::new(), RECALL_INTERVAL);
        for (slot, &ledger) in facts.cx.ledgers().iter().enumerate() {
            if repeated && self.is_fresh(self.needed, ledger) {
                continue;
            }
            let nearest = everyone.nearest_quorum(slot, &self.responsive(facts, ledger));
            // A steady reader repeats no round, and would never get past a validator that answers with false heights.
            let overdue = self.index.waiting_since(ledger).is_some_and(|since| now >= since + patience);
            // If a quorum answers and the read still waits, there is no outage, and only others can outweigh such a one.
            if (repeated && nearest.is_some()) || ((overdue || nearest.is_none()) && may_widen) {
                self.widened_at = now;
                seats.extend((0..members.len()).filter(|&seat| members[seat].weights[slot] > 0));
            }
            if nearest.is_none() {
                recall_interval = patience;
            }
            seats.extend(nearest.into_iter().flat_map(|(_, seats)| seats));
        }
        let mut asked: Vec<_> = seats.into_iter().map(|seat| everyone.member(seat)).collect();
        if now >= self.recalled_at + recall_interval {
            self.recalled_at = now;
            let owes = |peer: &Identity| {
                facts.cx.ledgers().iter().any(|&ledger| self.unanswered_since.contains_key(&(*peer, ledger)))
            };
            asked.extend(everyone.members().filter(owes));
        }
        asked
    }

    /// The seats of those who have been answering for a ledger in time, each with its round trip.
    fn responsive(&self, Facts { cx, detector, .. }: Facts, ledger: LedgerId) -> Vec<(Duration, usize)> {
        let mut seats = Vec::new();
        for region in &cx.members.everyone().regions {
            let round_trip = cx.round_trip_to_region(&region.name);
            let late_since =
                cx.now.monotonic.saturating_sub(round_trip + ANSWER_LATE_BY + 2 * detector.ambient_delay());
            let answers = |(_, member): &(&usize, &Identity)| {
                !detector.is_down(cx, member)
                    && self.unanswered_since.get(&(**member, ledger)).is_none_or(|&at| at > late_since)
            };
            seats.extend(region.seats.iter().zip(&region.members).filter(answers).map(|(&seat, _)| (round_trip, seat)));
        }
        seats
    }

    /// Returns whether its round may now make reads fresh.
    pub fn on_answer(&mut self, cx: &Context, from: Identity, id: u64, heights: &[(LedgerId, Height)]) -> bool {
        let committee = &cx.members.everyone().committee;
        let Some(member) = committee.index_of(&from).map(|index| &committee.members()[index]) else { return false };
        for (&ledger, &weight) in cx.ledgers().iter().zip(&member.weights) {
            if weight == 0 || heights.iter().any(|&(of, _)| of == ledger) {
                self.unanswered_since.remove(&(from, ledger));
            }
        }
        self.index.on_answer(cx, from, id, heights);
        self.index.has_quorum_to_count(cx, id)
    }

    /// Answers a reader, and returns the no-op entries that this validator should offer.
    pub fn on_ask(&mut self, facts: Facts, outbox: &mut Outbox, from: Identity, round: u64) -> Vec<Entry> {
        let Facts { cx, chain, voter, rejoin, .. } = facts;
        let height = |&ledger: &LedgerId| (ledger, read_index::answer(cx, chain, ledger, voter.votes(ledger).lock));
        let heights = cx.ledgers().iter().filter(|&&ledger| rejoin.is_ready(ledger)).map(height).collect();
        outbox.send([from], Message::Answer { round, heights });
        cx.mine().iter().filter_map(|&ledger| self.no_op_if_stuck(facts, ledger)).collect()
    }

    /// A lock that will never be decided holds reads up until a new block replaces it. Its holders ask for that, all for
    /// the same one. Readers can't, or any follower could make a solo ledger use up its quota.
    fn no_op_if_stuck(&mut self, facts: Facts, ledger: LedgerId) -> Option<Entry> {
        let ((decided, nonce), now) = (facts.chain.decided(ledger), facts.cx.now.monotonic);
        let lock = facts.voter.votes(ledger).lock.filter(|lock| lock.height > decided)?;
        let (reported, since) = self.undecided.entry(ledger).or_insert((lock, now));
        if *reported != lock {
            (*reported, *since) = (lock, now);
        }
        let is_stuck = now - *since >= 2 * facts.patience() && facts.has_caught_up(ledger);
        is_stuck.then_some(Entry::Marker { ledger, nonce, rejoin: false })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::facts::facts;
    use crate::testing::{A, B, Modules};

    #[test]
    fn a_read_is_fresh_for_the_ledger_whose_quorum_has_answered_and_the_other_is_asked_again() {
        let ((mut modules, []), mut reader) = (Modules::with_blocks(9), Reader::new(&Hash::ZERO));
        let id = reader.begin(&modules.cx);
        reader.on_tick(facts!(modules), &mut modules.outbox);
        let is_of = |ledger, peer: &Identity| crate::testing::NETWORK.ledger(ledger).set.weight_of(peer) > 0;
        for (peer, message) in modules.outbox.take_messages().into_iter().filter(|(peer, _)| is_of(A, peer)) {
            let Message::Ask { round } = message else { panic!("{message:?}") };
            reader.on_answer(&modules.cx, peer, round, &[(A, 0)]);
        }
        reader.on_tick(facts!(modules), &mut modules.outbox);
        assert_eq!([A, B].map(|ledger| reader.is_fresh(id, ledger)), [true, false]);

        modules.cx.now.monotonic = reader.deadline(facts!(modules)).unwrap();
        reader.on_tick(facts!(modules), &mut modules.outbox);
        let asked = modules.outbox.take_messages();
        assert!(asked.len() == 4 && asked.iter().all(|(peer, _)| is_of(B, peer)));
    }

    #[test]
    fn validators_that_answer_for_one_ledger_only_are_asked_for_it_in_every_round() {
        let ((mut modules, []), mut reader) = (Modules::with_blocks(9), Reader::new(&Hash::ZERO));
        for read in 0..20 {
            let id = reader.begin(&modules.cx);
            modules.cx.now.monotonic += Duration::from_millis(300);
            reader.on_tick(facts!(modules), &mut modules.outbox);
            for (peer, message) in modules.outbox.take_messages() {
                let Message::Ask { round } = message else { panic!("{message:?}") };
                reader.on_answer(&modules.cx, peer, round, &[(A, 0)]);
            }
            reader.on_tick(facts!(modules), &mut modules.outbox);
            assert!(reader.is_fresh(id, A), "read {read} needs another round");
        }
    }

    #[test]
    fn every_read_that_false_heights_hold_up_is_repeated_to_all() {
        let ((mut modules, []), mut reader) = (Modules::with_blocks(9), Reader::new(&Hash::ZERO));
        for _ in 0..3 {
            reader.begin(&modules.cx);
            let mut ask = || {
                modules.cx.now.monotonic = reader.deadline(facts!(modules)).unwrap();
                reader.on_tick(facts!(modules), &mut modules.outbox);
                let asked = modules.outbox.take_messages();
                for (peer, message) in &asked {
                    let Message::Ask { round } = message else { panic!("{message:?}") };
                    reader.on_answer(&modules.cx, *peer, *round, &[(A, 9), (B, 9)]);
                }
                asked.into_iter().map(|(peer, _)| peer).collect::<std::collections::BTreeSet<_>>().len()
            };
            ask();
            assert_eq!(ask(), modules.cx.members.everyone().members().count());
        }
    }
}
