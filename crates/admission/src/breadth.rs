//! In how many partitions a gateway may have new bookings at once.
//!
//! Hundreds of partitions with a booking each fill the validators with blocks, and none of them has a backlog. A further
//! booking costs little where some are in flight, and whole blocks anywhere else. So while nearly all of a ledger's batches
//! are slow, fewer and fewer of its partitions may have bookings, and the rest are turned away at once.
//!
//! Each ledger is judged apart, and only by batches that finish. A partner that is in all of its slow batches may be their
//! cause, so that partner's partitions alone are turned away. So a dark or slow partner narrows nobody else's way.
//!
//! Busy partitions never leave their seats. So the others take turns with single bookings, at the pace at which batches finish.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use crate::turns::Turns;
use crate::window::TARGET_MS;

/// Batches are judged in spans of at least this time and number.
const SPAN_MS: u64 = 500;
const SPAN_BATCHES_MIN: u32 = 4;
/// A span is slow unless one in this many was prompt.
const PROMPT_ONE_IN: u32 = 4;
/// The end of an outage makes one slow span.
const SLOW_SPANS_MIN: u32 = 2;
const PARTITIONS_MIN: usize = 4;
/// When nothing finishes for this long, the partitions that hold the seats may only be stalled.
const VERDICT_LIFE_MS: u64 = 3_000;

/// By ledger `L` and partition `P`.
pub struct Breadth<L, P>(Mutex<BTreeMap<L, Ledger<L, P>>>);

/// A partition counts for as long as any of its bookings has this.
#[derive(Clone)]
pub struct Seat(#[expect(dead_code, reason = "only its owners are counted")] Arc<()>);

struct Ledger<L, P> {
    seats: BTreeMap<P, Weak<()>>,
    limit: Option<usize>,
    /// The members of every slow batch, since the last prompt span without a limit.
    suspects: Option<Vec<L>>,
    turns: Turns<P>,
    slow_spans: u32,
    span: Span,
    finished_ms: u64,
}

#[derive(Default)]
struct Span {
    began_ms: u64,
    batches: u32,
    prompt: u32,
}

impl<L, P> Default for Breadth<L, P> {
    fn default() -> Self {
        Breadth(Mutex::default())
    }
}

impl<L, P> Default for Ledger<L, P> {
    fn default() -> Self {
        let (seats, limit, suspects, turns, slow_spans, span, finished_ms) = Default::default();
        Ledger { seats, limit, suspects, turns, slow_spans, span, finished_ms }
    }
}

impl<L: Ord + Copy, P: Ord + Copy> Ledger<L, P> {
    fn seats_taken(&mut self) -> usize {
        self.seats.retain(|_, seat| seat.strong_count() > 0);
        self.seats.len() + self.turns.guests()
    }

    fn is_full_for(&mut self, members: &[L], now_ms: u64) -> bool {
        let is_suspect = self.suspects.iter().flatten().all(|suspect| members.contains(suspect));
        let limit = self.limit.filter(|_| is_suspect && now_ms < self.finished_ms + VERDICT_LIFE_MS);
        limit.is_some_and(|limit| self.seats_taken() >= limit)
    }

    fn finish(&mut self, members: &[L], took_ms: u64, now_ms: u64) {
        if now_ms >= std::mem::replace(&mut self.finished_ms, now_ms) + VERDICT_LIFE_MS {
            (self.limit, self.slow_spans, self.span) = (None, 0, Span { began_ms: now_ms, ..Span::default() });
            (self.suspects, self.turns) = Default::default();
        }
        if took_ms > TARGET_MS {
            self.suspects.get_or_insert_with(|| members.into()).retain(|suspect| members.contains(suspect));
        }
        self.turns.earn(now_ms);
        self.span.batches += 1;
        self.span.prompt += u32::from(took_ms <= TARGET_MS);
        if now_ms < self.span.began_ms + SPAN_MS || self.span.batches < SPAN_BATCHES_MIN {
            return;
        }
        let span = std::mem::replace(&mut self.span, Span { began_ms: now_ms, ..Span::default() });
        let taken = self.seats_taken();
        self.slow_spans = if span.prompt * PROMPT_ONE_IN < span.batches { self.slow_spans + 1 } else { 0 };
        self.limit = match self.slow_spans {
            0 => self.limit.map(|limit| limit + limit / 8 + 1).filter(|&limit| limit <= 2 * taken),
            spans => {
                self.limit.or((spans >= SLOW_SPANS_MIN).then_some(taken)).map(|limit| PARTITIONS_MIN.max(limit * 2 / 3))
            }
        };
        if self.limit.is_none() && self.slow_spans == 0 {
            (self.suspects, self.turns) = Default::default();
        }
    }
}

impl<L: Ord + Copy, P: Ord + Copy> Breadth<L, P> {
    /// Admits a new booking in a partition of these ledgers.
    pub fn enter(&self, partition: P, members: &[L], now_ms: u64) -> Option<Seat> {
        let mut ledgers = self.0.lock();
        if let Some(seat) = members.iter().find_map(|member| ledgers.get(member)?.seats.get(&partition)?.upgrade()) {
            return Some(Seat(seat));
        }
        let (mut is_full, mut must_wait) = (false, false);
        for &member in members {
            let ledger = ledgers.entry(member).or_default();
            if ledger.is_full_for(members, now_ms) {
                is_full = true;
                must_wait |= !ledger.turns.ask(partition);
            }
        }
        if must_wait {
            return None;
        }
        let seat = Arc::new(());
        for &member in members {
            let ledger = ledgers.entry(member).or_default();
            ledger.seats_taken();
            if is_full {
                ledger.turns.take(partition, Arc::downgrade(&seat), now_ms);
            } else {
                ledger.seats.insert(partition, Arc::downgrade(&seat));
            }
        }
        Some(Seat(seat))
    }

    /// A batch has been committed in a partition of these ledgers.
    pub fn finish(&self, members: &[L], took_ms: u64, now_ms: u64) {
        let mut ledgers = self.0.lock();
        members.iter().for_each(|&member| ledgers.entry(member).or_default().finish(members, took_ms, now_ms));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::ops::Range;

    use super::*;
    use crate::turns::TURNS_SAVED_MAX;

    /// Validators need 20 ms for each booking's block, and the network 200. Bookings for 500 partitions come twice as fast as
    /// that for 20 s, and then half as fast. Returns the waits of those that came in this time, and how many were turned away.
    fn overload(counted_ms: Range<u64>) -> (Vec<u64>, usize) {
        let (breadth, mut in_flight, mut free_ms) = (Breadth::default(), VecDeque::<(u64, u64, Seat)>::new(), 0);
        let (mut waits, mut turned_away) = (Vec::new(), 0);
        for now_ms in (0..30_000).step_by(10) {
            while let Some((_, came_ms, _seat)) = in_flight.pop_front_if(|(done_ms, ..)| *done_ms <= now_ms) {
                breadth.finish(&[0], now_ms - came_ms, now_ms);
            }
            if now_ms >= 20_000 && now_ms % 40 > 0 {
                continue;
            }
            let Some(seat) = breadth.enter(now_ms % 5_000, &[0], now_ms) else {
                turned_away += usize::from(counted_ms.contains(&now_ms));
                continue;
            };
            free_ms = now_ms.max(free_ms) + 20;
            in_flight.push_back((free_ms + 200, now_ms, seat));
            waits.extend(counted_ms.contains(&now_ms).then_some(free_ms + 200 - now_ms));
        }
        (waits, turned_away)
    }

    #[test]
    fn under_overload_nearly_all_that_fits_commits_promptly_and_afterwards_nobody_is_turned_away() {
        let (waits, _) = overload(5_000..20_000);
        let longest = waits.iter().max().unwrap();
        assert!(waits.len() >= 750 * 9 / 10 && *longest < 1_000, "{} within {longest} ms", waits.len());
        assert_eq!(overload(22_000..30_000).1, 0);
    }

    #[test]
    fn a_slow_ledger_narrows_only_its_own_way_and_not_where_bookings_are_in_flight() {
        let breadth = Breadth::default();
        let _seats = Vec::from_iter((0..10).map(|partition| breadth.enter(partition, &[0, 1], 0)));
        for now_ms in (0..2_000).step_by(50) {
            breadth.finish(&[0, 1], 5_000, now_ms);
            breadth.finish(&[0, 3], 5_000, now_ms);
            breadth.finish(&[1, 2], 200, now_ms);
        }
        let admits = |partition, members: [u8; 2], now_ms| breadth.enter(partition, &members, now_ms).is_some();
        (0..TURNS_SAVED_MAX).for_each(|_| _ = admits(10, [0, 2], 2_000));
        assert!(!admits(10, [0, 2], 2_000) && admits(11, [1, 2], 2_000) && admits(9, [0, 1], 2_000));
        assert!(admits(10, [0, 2], 2_000 + VERDICT_LIFE_MS));
    }

    #[test]
    fn the_end_of_an_outage_turns_nobody_away() {
        let breadth = Breadth::default();
        let _seats = Vec::from_iter((0..100).map(|partition| breadth.enter(partition, &[0], 0)));
        (0..100).for_each(|ms| breadth.finish(&[0], 1_500, 1_500 + ms));
        for now_ms in (1_600..4_000).step_by(10) {
            breadth.finish(&[0], 250, now_ms);
            assert!(breadth.enter(100, &[0], now_ms).is_some());
        }
    }

    /// Ledger 0 has had only slow batches for two seconds, in these partitions, which keep their seats.
    fn narrowed(partitions: &[&[u8]]) -> (Breadth<u8, usize>, Vec<Seat>) {
        let breadth = Breadth::default();
        let seats = Vec::from_iter((0..).zip(partitions).filter_map(|(id, members)| breadth.enter(id, members, 0)));
        for (now_ms, members) in (0..2_000).step_by(50).zip(partitions.iter().cycle()) {
            breadth.finish(members, 1_500, now_ms);
        }
        (breadth, seats)
    }

    #[test]
    fn a_slow_partner_in_all_slow_batches_keeps_out_only_its_own_partitions() {
        let (breadth, _seats) = narrowed(&[&[0, 1], &[0, 1, 2], &[0, 1, 3], &[0, 1, 2, 3]]);
        let admitted = |id, members: &[u8]| (0..100).filter(|_| breadth.enter(id, members, 2_000).is_some()).count();
        assert_eq!([admitted(10, &[0, 2]), admitted(11, &[0, 1, 4])], [100, TURNS_SAVED_MAX as usize]);
    }

    #[test]
    fn partitions_without_a_seat_get_turns_however_rarely_they_ask_and_however_many_ledgers_they_have() {
        let (breadth, _seats) = narrowed(&[&[0, 1], &[0, 1], &[0, 2], &[0, 2], &[1, 2], &[1, 2]]);
        let (mut eager, mut quiet) = (0, 0);
        for (step, now_ms) in (2_000..12_000).step_by(25).enumerate() {
            breadth.finish(&[[0, 1], [0, 2], [1, 2]][step % 3], 1_500, now_ms);
            eager += (0..50).filter(|&id| breadth.enter(10 + id % 3, &[0, 1], now_ms).is_some()).count();
            quiet += usize::from(now_ms % 1_000 == 0 && breadth.enter(20, &[0, 1, 2], now_ms).is_some());
        }
        assert!(quiet >= 4 && (40..=100).contains(&eager), "{quiet} and {eager}");
    }

    #[test]
    fn turns_go_on_beside_bookings_that_have_had_one_and_never_end() {
        let (breadth, mut stuck) = narrowed(&[&[0, 1], &[0, 1], &[0, 2], &[0, 2]]);
        for now_ms in (2_000..12_000).step_by(25) {
            breadth.finish(&[0, 1], 1_500, now_ms);
            stuck.extend(breadth.enter(10, &[0, 3], now_ms));
        }
        assert_eq!(stuck.len(), 4 + 3 * 4);
    }
}
