//! How many bytes a leader may have on their way. Every block is copied several times on each machine that relays it, so
//! blocks that leave faster than the slowest link of a quorum can carry them only fill queues, and hold up the votes there.

use std::collections::VecDeque;
use std::time::Duration;

use chimera_types::Height;

use crate::durations::{BULKY_MARGIN, CONGESTED_BY, QUEUE_LIFETIME};

const BYTES_MIN: usize = 128 << 10;
/// Enough for what piles up while a leader is replaced at peak load.
const BYTES_AT_START: usize = 512 << 10;
/// One host has no link to protect. Late polkas there mean too little CPU, which more and smaller blocks make worse.
const SHARED_BYTES_MIN: usize = 2 << 20;
const BYTES_MAX: usize = 64 << 20;
/// A relay takes in all of a block before it passes it on, so several small ones arrive sooner than one large one.
const BLOCKS_PER_WINDOW: usize = 4;
/// What each byte of a block, beyond the usual, may add to a vote's time.
const USUAL_BLOCK_BYTES: usize = 160 << 10;
const TIME_PER_BYTE: Duration = Duration::from_nanos(1_000);

pub(super) struct Window {
    limit: usize,
    least: usize,
    /// The blocks without a polka: their size, and when they went out.
    in_flight: VecDeque<(Height, usize, Duration)>,
    /// Blocks that went out before then say nothing about the present limit.
    judged_from: Duration,
    used_at: Duration,
    bulky_until: Duration,
}

impl Window {
    pub fn new(on_one_host: bool) -> Window {
        let least = if on_one_host { SHARED_BYTES_MIN } else { BYTES_MIN };
        Window {
            limit: BYTES_AT_START.max(least),
            least,
            in_flight: VecDeque::new(),
            judged_from: Duration::ZERO,
            used_at: Duration::ZERO,
            bulky_until: Duration::ZERO,
        }
    }

    fn bytes_in_flight(&self) -> usize {
        self.in_flight.iter().map(|&(_, bytes, _)| bytes).sum()
    }

    pub fn is_full(&self) -> bool {
        self.bytes_in_flight() >= self.limit
    }

    /// Whether the oldest block without a polka has been on its way for longer than one should take.
    pub fn is_overdue(&self, now: Duration) -> bool {
        self.in_flight.front().is_some_and(|&(.., at)| now >= at + CONGESTED_BY)
    }

    /// The size beyond which a block takes no further entry.
    pub fn block_bytes(&self) -> usize {
        self.limit / BLOCKS_PER_WINDOW
    }

    /// Whether unusually large blocks may still be queued somewhere.
    pub fn is_bulky(&self, now: Duration) -> bool {
        now < self.bulky_until
    }

    /// How much longer than usual votes may take.
    pub fn delay(&self, now: Duration) -> Duration {
        let unusual = self.in_flight.iter().map(|&(_, bytes, _)| bytes.saturating_sub(USUAL_BLOCK_BYTES));
        (TIME_PER_BYTE * unusual.sum::<usize>() as u32).max(BULKY_MARGIN * u32::from(self.is_bulky(now)))
    }

    /// A block is about to go out. Returns whether it is the first large one for some time.
    pub fn turns_bulky(&mut self, bytes: usize, is_costly: bool, now: Duration) -> bool {
        (bytes > USUAL_BLOCK_BYTES || is_costly)
            && now >= std::mem::replace(&mut self.bulky_until, now + QUEUE_LIFETIME)
    }

    pub fn on_proposal(&mut self, height: Height, bytes: usize, now: Duration) {
        if now >= std::mem::replace(&mut self.used_at, now) + QUEUE_LIFETIME {
            self.limit = BYTES_AT_START.max(self.least);
        }
        self.in_flight.push_back((height, bytes, now));
    }

    /// The way has failed and was mended, so the blocks so far say nothing about its capacity.
    pub fn on_repair(&mut self, now: Duration) {
        self.judged_from = now;
    }

    /// A quorum has the blocks up to `height`. A window that is in use doubles in each round trip until polkas are late,
    /// and then shrinks by a third in each.
    pub fn on_delivered(&mut self, height: Height, round_trip: Duration, now: Duration) {
        let in_use = 2 * self.bytes_in_flight() >= self.limit;
        while let Some((_, bytes, at)) = self.in_flight.pop_front_if(|(sent, ..)| *sent <= height) {
            let late = now.saturating_sub(at + round_trip);
            if at >= self.judged_from && late >= CONGESTED_BY {
                (self.limit, self.judged_from) = (self.least.max(self.limit * 2 / 3), now);
            } else if in_use && late < CONGESTED_BY * 2 / 3 {
                self.limit = BYTES_MAX.min(self.limit + if late < CONGESTED_BY / 3 { bytes } else { bytes / 4 });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROUND_TRIP: Duration = Duration::from_millis(70);

    /// Fills the window, and has a quorum take all of it that much later than the round trip.
    fn round(window: &mut Window, now: &mut Duration, late: Duration) {
        while !window.is_full() {
            window.on_proposal(1, window.block_bytes(), *now);
        }
        *now += ROUND_TRIP + late;
        window.on_delivered(1, ROUND_TRIP, *now);
    }

    #[test]
    fn it_doubles_while_polkas_are_prompt_and_shrinks_once_for_each_late_round() {
        let (mut window, mut now) = (Window::new(false), Duration::ZERO);
        round(&mut window, &mut now, Duration::ZERO);
        assert_eq!(window.limit, 2 * BYTES_AT_START);
        round(&mut window, &mut now, CONGESTED_BY);
        assert_eq!(window.limit, 2 * BYTES_AT_START * 2 / 3);
        (0..10).for_each(|_| round(&mut window, &mut now, CONGESTED_BY));
        assert_eq!(window.limit, BYTES_MIN);
    }

    #[test]
    fn on_one_host_late_polkas_leave_room_for_large_blocks() {
        let (mut window, mut now) = (Window::new(true), Duration::ZERO);
        (0..10).for_each(|_| round(&mut window, &mut now, CONGESTED_BY));
        assert_eq!(window.limit, SHARED_BYTES_MIN);
    }

    #[test]
    fn it_learns_nothing_from_small_blocks_or_a_broken_route() {
        let mut window = Window::new(false);
        window.on_proposal(1, 1_000, Duration::ZERO);
        window.on_delivered(1, ROUND_TRIP, ROUND_TRIP);
        window.on_proposal(2, 1_000, ROUND_TRIP);
        window.on_repair(CONGESTED_BY);
        window.on_delivered(2, ROUND_TRIP, 4 * CONGESTED_BY);
        assert_eq!((window.limit, window.delay(Duration::ZERO)), (BYTES_AT_START, Duration::ZERO));
    }
}
