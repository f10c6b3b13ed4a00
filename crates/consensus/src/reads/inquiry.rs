//! The reads of one partition: when it needs a round, whom to ask, and what its replica must be told.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Height, Identity};

use super::{Claim, Peers, Roster, Row, Word};
use crate::durations::{ANSWER_LATE_BY, READER_ACTIVE_FOR, READER_RECENT_FOR, RECALL_INTERVAL};
use crate::safety::read_index::{Barrier, BySlot, ReadIndex};

/// Timeouts between rounds that go to every validator. In an outage each reader would otherwise keep asking them all.
const WIDEN_TIMEOUTS: u32 = 4;

#[derive(Default)]
pub(super) struct Inquiry {
    index: ReadIndex,
    /// The first round that serves all reads, and when the last of those began.
    needed: Option<(u64, Duration)>,
    /// The last round that asked, unless another is due at once.
    asked_in: u64,
    asked_at: Option<Duration>,
    /// A read of many partitions waits for the next round. The row's gap may date from a time of overload, since only the
    /// replica's own reads renew it, and the longest of all gaps would be that read's.
    pub skips_gap: bool,
    widened_at: Duration,
    recalled_at: Duration,
    /// Its entry in the agenda.
    pub due: Option<Duration>,
    /// For each seat, whether the replica has told it that it reads.
    greeted: Vec<bool>,
    /// The seats that were lately greeted or prompted, and when.
    urged_at: BTreeMap<usize, Duration>,
    /// Since when a seat has answered without a height for a slot. One that can't rejoin a dark ledger still answers for
    /// the others.
    missing_since: BTreeMap<(usize, usize), Duration>,
    /// When the replica was last called since it is behind, and the heights that it has been called for since.
    outdone: Option<(Duration, BySlot<Height>)>,
    word: Word,
    /// The replica needs a turn for that.
    pub has_news: bool,
}

impl Inquiry {
    /// Reads have begun, which `round` or a later one will serve.
    pub fn want(&mut self, round: u64, now: Duration) {
        self.needed = Some((round, now));
    }

    /// Asks again soon, without waiting for the answers that are owed.
    pub fn ask_anew(&mut self, row: &Row) {
        if (0..row.heights.len()).any(|slot| self.awaits(slot)) {
            self.asked_in = 0;
        }
    }

    pub fn on_new_roster(&mut self, old: &Roster, row: &Row) {
        let (before, placement) = (&old.placement.committee, &row.roster.placement);
        let ids = |roster: &Roster| Vec::from_iter(roster.placement.committee.sets().iter().map(|set| set.id));
        if old.lines == row.roster.lines && ids(old) == ids(&row.roster) {
            return;
        }
        let was_greeted = |member| before.index_of(&member).is_some_and(|seat| self.greeted.get(seat) == Some(&true));
        self.greeted = placement.members().map(was_greeted).collect();
        (self.urged_at, self.missing_since, self.asked_at) = Default::default();
        self.index.on_new_set();
        self.ask_anew(row);
    }

    pub fn is_fresh(&self, slot: usize, round: u64) -> bool {
        self.index.fresh()[slot].round >= round
    }

    fn awaits(&self, slot: usize) -> bool {
        self.needed.is_some_and(|(round, _)| !self.is_fresh(slot, round))
    }

    fn is_repeat(&self) -> bool {
        self.needed.is_some_and(|(round, _)| round <= self.asked_in)
    }

    /// When its next round is due.
    pub fn deadline(&self, Row { pace, heights, .. }: &Row, now: Duration) -> Option<Duration> {
        let (_, wanted_at) = self.needed.filter(|_| (0..heights.len()).any(|slot| self.awaits(slot)))?;
        let due = match self.asked_at {
            None => Duration::ZERO,
            Some(at) if self.is_repeat() => at + pace.patience,
            Some(at) => {
                let due = at + if self.skips_gap { pace.step } else { pace.gap };
                due - Duration::from_nanos((due.as_nanos() % pace.step.as_nanos().max(1)) as u64)
            }
        };
        (due.max(now) < wanted_at + READER_ACTIVE_FOR).then_some(due)
    }

    /// Returns the seats to ask.
    pub fn open_round(&mut self, row: &Row, (me, peers): (&Identity, &Peers), round: u64, now: Duration) -> Vec<usize> {
        let (all, patience) = (&row.roster.seats, row.pace.patience);
        self.urged_at.retain(|_, at| now < *at + patience);
        if (0..row.heights.len()).any(|slot| self.is_overdue(slot, patience, now)) {
            Vec::from_iter(self.index.ahead()).into_iter().for_each(|seat| self.prompt(row, seat, now));
        }
        let seats = self.whom_to_ask(row, peers, now);
        if all.index_of(me).is_none() {
            self.greeted.resize(all.members.len(), false);
            for &seat in &seats {
                if !std::mem::replace(&mut self.greeted[seat], true) {
                    self.urged_at.insert(seat, now);
                    self.word.to_greet.push(all.members[seat].0);
                    self.has_news = true;
                }
            }
        }
        (self.asked_in, self.asked_at, self.skips_gap) = (round, Some(now), false);
        self.index.open_round(all, Barrier { round, read: row.read }, now, READER_ACTIVE_FOR);
        seats
    }

    fn is_overdue(&self, slot: usize, patience: Duration, now: Duration) -> bool {
        self.index.waiting_since(slot).is_some_and(|since| now >= since + patience)
    }

    /// The fewest validators that make a quorum soonest, with some to spare. All of a ledger's are asked if a round is
    /// repeated, and now and then if those who answer aren't enough.
    fn whom_to_ask(&mut self, row: &Row, peers: &Peers, now: Duration) -> Vec<usize> {
        let (placement, patience, repeated) = (&row.roster.placement, row.pace.patience, self.is_repeat());
        let (members, may_widen) = (&row.roster.seats.members, now >= self.widened_at + WIDEN_TIMEOUTS * patience);
        let (mut reachable, mut failing) = (Vec::with_capacity(members.len()), Vec::new());
        for (region, &round_trip) in placement.regions.iter().zip(&row.roster.round_trips) {
            let late_since = now.saturating_sub(round_trip + ANSWER_LATE_BY + 2 * row.pace.ambient_delay);
            for &seat in &region.seats {
                match peers.get(&members[seat].0).is_none_or(|peer| peer.has_answered_since(late_since)) {
                    true => reachable.push((round_trip, seat)),
                    false => failing.push(seat),
                }
            }
        }
        let (mut seats, mut recall_interval) = (Vec::new(), RECALL_INTERVAL);
        for slot in Vec::from_iter((0..row.heights.len()).filter(|&slot| self.awaits(slot))) {
            let has_row = |&(round_trip, seat): &(Duration, usize)| {
                self.missing_since.get(&(seat, slot)).is_none_or(|&at| now < at + round_trip + ANSWER_LATE_BY)
            };
            let nearest = placement.nearest_quorum(slot, &Vec::from_iter(reachable.iter().copied().filter(has_row)));
            // A steady reader repeats no round, and would never get past a validator that answers with false heights.
            let overdue = self.is_overdue(slot, patience, now);
            // If a quorum answers and the read still waits, there is no outage, and only others can outweigh such a one.
            if (repeated && nearest.is_some()) || ((overdue || nearest.is_none()) && may_widen) {
                self.widened_at = now;
                seats.extend((0..members.len()).filter(|&seat| members[seat].1[slot] > 0));
            }
            if nearest.is_none() {
                recall_interval = patience;
            }
            seats.extend(nearest.into_iter().flat_map(|(_, seats)| seats));
        }
        if now >= self.recalled_at + recall_interval {
            self.recalled_at = now;
            seats.extend(failing.into_iter().chain(self.missing_since.keys().map(|&(seat, _)| seat)));
        }
        seats.sort_unstable();
        seats.dedup();
        seats
    }

    /// Takes what a validator has said of this partition in answer to a round. Returns whether it owes no more.
    pub fn on_answer(&mut self, row: &Row, (from, round): (&Identity, u64), claims: &[Claim], now: Duration) -> bool {
        let Some(seat) = row.roster.seats.index_of(from) else { return true };
        let mut is_whole = true;
        for (slot, _) in row.roster.seats.weights(seat).iter().enumerate().filter(|(_, weight)| **weight > 0) {
            let claim = claims.iter().find(|claim| usize::from(claim.slot) == slot);
            let Some(claim) = claim.filter(|claim| row.roster.lines[slot].contains(&claim.line)) else {
                // It may have answered for another set, which no greeting mends.
                if claim.is_some() && !self.missing_since.contains_key(&(seat, slot)) {
                    self.urged_at.remove(&seat);
                }
                self.missing_since.entry((seat, slot)).or_insert(now);
                self.prompt(row, seat, now);
                is_whole = false;
                continue;
            };
            self.missing_since.remove(&(seat, slot));
            self.index.on_answer(round, (seat, slot), claim.height);
            if Some(claim.height) > row.heights[slot].decided {
                self.word.is_outdone = true;
                self.word.claimed[slot] = self.word.claimed[slot].max(claim.height);
                self.outdone.take_if(|(at, _)| now >= *at + READER_RECENT_FOR);
                self.has_news |= self.outdone.is_none_or(|(_, told)| told[slot] < claim.height);
                let (_, told) = self.outdone.get_or_insert((now, BySlot::default()));
                told[slot] = told[slot].max(claim.height);
            }
        }
        self.count(row);
        is_whole
    }

    fn prompt(&mut self, row: &Row, seat: usize, now: Duration) {
        if self.urged_at.get(&seat).is_none_or(|&at| now >= at + row.pace.patience) {
            self.urged_at.insert(seat, now);
            self.word.to_prompt.push(row.roster.placement.member(seat));
            self.has_news = true;
        }
    }

    pub fn count(&mut self, row: &Row) {
        self.index.count(&row.roster.seats, |slot| row.heights[slot].decided);
        let fresh: BySlot<_> = self.index.fresh().map(|barrier| barrier.read);
        self.has_news |= std::mem::replace(&mut self.word.fresh, fresh) != fresh;
    }

    pub fn take_word(&mut self) -> Word {
        let fresh = self.word.fresh;
        std::mem::replace(&mut self.word, Word { fresh, ..Word::default() })
    }
}
