//! The barrier for linearizable reads.
//!
//! A block that was decided before a read began is locked by a quorum, so any other quorum holds a correct validator
//! whose lock is at least that high. A read is therefore fresh once a quorum has answered with heights that this replica
//! has decided. A false height only keeps its own answer from counting.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use chimera_types::{Application, Disk, Entry, Hash, Height, Identity, LedgerId, Member};

use super::Replica;
use crate::{Message, Output, Standing};

const ROUNDS_MAX: usize = 64;
/// How often those who have stopped answering are asked as well.
const RECALL_INTERVAL: Duration = Duration::from_secs(2);
const INTERVALS_BETWEEN_ROUNDS_MAX: u32 = 2;
const ANSWER_LATE_BY: Duration = Duration::from_millis(100);
/// Weight beyond a quorum is asked too, by this part of it.
const SPARE_PART: u64 = 12;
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
    roll_call: bool,
    widened_at: Duration,
    recalled_at: Duration,
    begun_at: Option<Duration>,
    rounds: VecDeque<Round>,
    fresh: BTreeMap<LedgerId, u64>,
    nudges: BTreeMap<LedgerId, Hash>,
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
        let idle = !self.reads.is_recent(self.now.monotonic);
        self.reads.begun_at = Some(self.now.monotonic);
        self.reads.needed = self.reads.asked + 1;
        if idle {
            self.subscribe();
        }
        self.reads.needed
    }

    /// Begins a read that asks every validator, so that [`Replica::silence_of`] tells who is reachable.
    pub fn call_roll(&mut self) -> u64 {
        self.reads.roll_call = true;
        self.begin_read()
    }

    /// Whether the decided state holds all that `ledger` had decided, anywhere, when the read began.
    pub fn read_is_fresh(&self, id: u64, ledger: LedgerId) -> bool {
        self.reads.fresh.get(&ledger).is_some_and(|&fresh| fresh >= id)
    }

    pub(super) fn next_ask_at(&self) -> Option<Duration> {
        let (reads, timing) = (&self.reads, &self.config.timing);
        if reads.needed > reads.asked {
            // A leader slows down when validators are short of time, and rounds then slow down with its blocks.
            let awaits_block = |side: &super::Side| side.pace.owed_since.is_some_and(|since| since <= reads.asked_at);
            let intervals = if self.sides.values().all(awaits_block) { INTERVALS_BETWEEN_ROUNDS_MAX } else { 1 };
            return Some(reads.asked_at + timing.read_interval * intervals);
        }
        let waiting = self.ledgers.iter().any(|&ledger| !self.read_is_fresh(reads.needed, ledger));
        (waiting && reads.is_active(self.now.monotonic)).then_some(reads.asked_at + timing.timeout)
    }

    pub(super) fn advance_reads(&mut self) {
        let now = self.now.monotonic;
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
            self.send(asked, Message::Ask { round: self.reads.asked });
        }
        if !self.reads.rounds.is_empty() {
            self.ledgers.clone().into_iter().for_each(|ledger| self.count_answers(ledger));
            let done = self.ledgers.iter().map(|ledger| self.reads.fresh.get(ledger).copied()).min().flatten();
            self.reads.rounds.retain(|round| Some(round.id) > done && now < round.asked_at + ACTIVE_FOR);
        }
    }

    /// The fewest validators that make a quorum soonest, with some to spare. All of a ledger's are asked when those who
    /// answer aren't enough, or a round is repeated.
    fn whom_to_ask(&mut self) -> Vec<Identity> {
        let (everyone, now) = (self.everyone().clone(), self.now.monotonic);
        if std::mem::take(&mut self.reads.roll_call) {
            return everyone.members().collect();
        }
        let members = everyone.committee.members();
        let distance = |member: &Member| self.round_trip_to(&member.card.region);
        let answers = |member: &&Member| {
            let since = self.peers.get(&member.card.identity).and_then(|peer| peer.unanswered_since);
            !self.is_down(&member.card.identity)
                && since.is_none_or(|since| now < since + distance(member) + ANSWER_LATE_BY)
        };
        let mut candidates: Vec<_> = members.iter().filter(answers).map(|member| (distance(member), member)).collect();
        let (mut asked, mut widened) = (Vec::new(), false);
        for (slot, &ledger) in self.ledgers.iter().enumerate() {
            let quorum = everyone.committee.quorum_of(ledger);
            let enough = |candidates: &[(Duration, &Member)], goal: u64| {
                let mut sum = 0;
                let short = |(_, member): &&(Duration, &Member)| {
                    let before = sum;
                    sum += u64::from(member.weights[slot]);
                    before < goal
                };
                candidates.iter().take_while(short).count()
            };
            let available: u64 = candidates.iter().map(|(_, member)| u64::from(member.weights[slot])).sum();
            let repeated = self.reads.needed <= self.reads.asked;
            if repeated && self.read_is_fresh(self.reads.needed, ledger) {
                continue;
            }
            if (repeated || available < quorum) && now >= self.reads.widened_at + self.config.timing.timeout {
                widened = true;
                asked.extend(
                    members.iter().filter(|member| member.weights[slot] > 0).map(|member| member.card.identity),
                );
            }
            if available < quorum {
                continue;
            }
            candidates.sort_by_key(|&(distance, _)| distance);
            let radius =
                candidates[..enough(&candidates, quorum)].last().map_or(Duration::MAX, |&(distance, _)| distance);
            candidates.sort_by_key(|&(distance, member)| (distance > radius, Reverse(member.weights[slot])));
            let chosen = &candidates[..enough(&candidates, quorum + quorum / SPARE_PART)];
            asked.extend(
                chosen.iter().filter(|(_, member)| member.weights[slot] > 0).map(|(_, member)| member.card.identity),
            );
        }
        if now >= self.reads.recalled_at + RECALL_INTERVAL {
            self.reads.recalled_at = now;
            let silent = |peer: &Identity| self.peers.get(peer).is_some_and(|peer| peer.unanswered_since.is_some());
            asked.extend(everyone.members().filter(silent));
        }
        if widened {
            self.reads.widened_at = now;
        }
        asked
    }

    fn count_answers(&mut self, ledger: LedgerId) {
        let (decided, now) = (self.sides[&ledger].decided.0, self.now.monotonic);
        // A new set answers only for the blocks after its handover, which its members may not even have heard of.
        if self.sets.handovers(ledger).last().is_some_and(|handover| handover.header.draft.height > decided) {
            return;
        }
        let quorum = self.everyone().committee.quorum_of(ledger);
        let (mut fresh, mut stuck) = (self.reads.fresh.get(&ledger).copied(), false);
        let before = fresh;
        for round in self.reads.rounds.iter_mut().filter(|round| Some(round.id) > before) {
            let Some(count) = round.counts.get_mut(&ledger) else { continue };
            count.covered +=
                count.ahead.extract_if(.., |(height, _)| *height <= decided).map(|(_, weight)| weight).sum::<u64>();
            if count.covered >= quorum {
                (fresh, stuck) = (Some(round.id), false);
            } else if now >= round.asked_at + 2 * self.config.timing.timeout {
                stuck |= count.covered + count.ahead.iter().map(|(_, weight)| weight).sum::<u64>() >= quorum;
            }
        }
        if let Some(fresh) = fresh.filter(|_| fresh != before) {
            self.reads.fresh.insert(ledger, fresh);
            self.emit(Output::ReadsFresh);
            if before.is_none() {
                self.emit(Output::Changed);
            }
        }
        // A lock that will never be decided is replaced only by a new block.
        if stuck
            && self.has_caught_up(ledger)
            && !self.reads.nudges.get(&ledger).is_some_and(|nudge| self.pending.contains(nudge))
        {
            let nonce = Hash::of("chimera/1/nudge", &(self.config.nonce, self.reads.asked));
            if let Ok(nudge) = self.submit(Entry::Marker { ledger, nonce, rejoin: false }) {
                self.reads.nudges.insert(ledger, nudge);
            }
        }
    }

    pub(super) fn on_ask(&mut self, from: Identity, round: u64) {
        let height = |&ledger: &LedgerId| {
            let locked = self.acceptor.votes(ledger).lock.map_or(0, |lock| lock.height);
            let handed_over = self.sets.handovers(ledger).last().map_or(0, |handover| handover.header.draft.height);
            (ledger, locked.max(self.sides[&ledger].decided.0).max(handed_over))
        };
        // A retired validator answers too, with the height of a handover that the asker has yet to learn of.
        let ready = self.ledgers.iter().filter(|ledger| self.sides[ledger].standing == Standing::Ready);
        let heights = ready.map(height).collect();
        self.send([from], Message::Answer { round, heights });
    }

    pub(super) fn on_answer(&mut self, from: Identity, id: u64, heights: &[(LedgerId, Height)]) {
        let committee = self.everyone().committee.clone();
        let Some(member) = committee.index_of(&from).map(|index| &committee.members()[index]) else { return };
        if self
            .ledgers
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
        for (ledger, &weight) in self.ledgers.iter().zip(&member.weights).filter(|(_, weight)| **weight > 0) {
            if let Some(&(_, height)) = heights.iter().find(|(answered, _)| answered == ledger) {
                round.counts.entry(*ledger).or_default().ahead.push((height, weight.into()));
            }
        }
    }
}
