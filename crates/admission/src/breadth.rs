//! In how many partitions a gateway may have new bookings at once.
//!
//! Hundreds of partitions with a booking each fill the validators with blocks, and none of them has a backlog. A further
//! booking costs little where some are in flight, and whole blocks anywhere else. So while nearly all of a ledger's batches
//! are slow, fewer and fewer of its partitions may have bookings, and the rest are turned away at once.
//!
//! Each ledger is judged apart, and only by batches that finish. So a dark or slow partner narrows nobody else's way.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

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
pub struct Breadth<L, P>(Mutex<BTreeMap<L, Ledger<P>>>);

/// A partition counts for as long as any of its bookings has this.
#[derive(Clone)]
pub struct Seat(#[expect(dead_code, reason = "only its owners are counted")] Arc<()>);

struct Ledger<P> {
    seats: BTreeMap<P, Weak<()>>,
    limit: Option<usize>,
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

impl<P> Default for Ledger<P> {
    fn default() -> Self {
        Ledger { seats: BTreeMap::new(), limit: None, slow_spans: 0, span: Span::default(), finished_ms: 0 }
    }
}

impl<P: Ord> Ledger<P> {
    fn seats_taken(&mut self) -> usize {
        self.seats.retain(|_, seat| seat.strong_count() > 0);
        self.seats.len()
    }

    fn is_full(&mut self, now_ms: u64) -> bool {
        let limit = self.limit.filter(|_| now_ms < self.finished_ms + VERDICT_LIFE_MS);
        limit.is_some_and(|limit| self.seats_taken() >= limit)
    }

    fn finish(&mut self, took_ms: u64, now_ms: u64) {
        if now_ms >= std::mem::replace(&mut self.finished_ms, now_ms) + VERDICT_LIFE_MS {
            (self.limit, self.slow_spans, self.span) = (None, 0, Span { began_ms: now_ms, ..Span::default() });
        }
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
    }
}

impl<L: Ord + Copy, P: Ord + Copy> Breadth<L, P> {
    /// Admits a new booking in a partition of these ledgers.
    pub fn enter(&self, partition: P, members: &[L], now_ms: u64) -> Option<Seat> {
        let mut ledgers = self.0.lock();
        if let Some(seat) = members.iter().find_map(|member| ledgers.get(member)?.seats.get(&partition)?.upgrade()) {
            return Some(Seat(seat));
        }
        if members.iter().any(|&member| ledgers.entry(member).or_default().is_full(now_ms)) {
            return None;
        }
        let seat = Arc::new(());
        for &member in members {
            let ledger = ledgers.entry(member).or_default();
            ledger.seats_taken();
            ledger.seats.insert(partition, Arc::downgrade(&seat));
        }
        Some(Seat(seat))
    }

    /// A batch has been committed in a partition of these ledgers.
    pub fn finish(&self, members: &[L], took_ms: u64, now_ms: u64) {
        let mut ledgers = self.0.lock();
        members.iter().for_each(|&member| ledgers.entry(member).or_default().finish(took_ms, now_ms));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;
    use std::ops::Range;

    use super::*;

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
            breadth.finish(&[1, 2], 200, now_ms);
        }
        let admits = |partition, members: [u8; 2], now_ms| breadth.enter(partition, &members, now_ms).is_some();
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
}
