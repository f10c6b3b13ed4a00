//! Turns a stream's lines away while they come faster than the gateway can serve them.
//!
//! Unread input has no date, and most of it may still be at the client. But none of it is older than the time for which
//! the stream has had input without a break, which is its *lag*. Once that is long, lines are turned away, which is quick,
//! until the input runs out. A stream that sends no more than its share of a thread runs out at each turn, and never lags.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::Rank;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// The lags from which searches, other reads and new bookings are turned away, where they make up most of the load. From
/// twice as much, all are.
const PATIENCE: [Duration; 3] = [ms(100), ms(150), ms(300)];
const LAG_MAX: Duration = ms(700);
/// Once a line has this lag, lower ranks make way for it for the second time, on each stream with the third lag.
const PRESSING_FROM: Duration = ms(50);
const PRESSING_FOR: Duration = ms(100);
const YIELDING_FROM: Duration = ms(50);
/// Below this lag a stream has time for work that other threads could do.
const LEISURE_BELOW: Duration = ms(5);
/// No turn counts for more, or a pause of the process would look like overload.
const TURN_MAX: Duration = ms(40);
/// A break takes this many times its length off the lag. A short one may only be the client refilling its socket.
const RELIEF: u32 = 20;
/// One line in this many is served in any case, so that not even a flood too large to turn away stops all work.
const SERVED_ONE_IN: u32 = 32;
/// Lines are counted in this many groups of destinations, and the counts halved at the second figure.
const GROUPS: usize = 31;
const COUNTED_MAX: u32 = 4_096;

/// Until when, in ms, each rank makes way for a higher one. All of a process's streams share it.
#[derive(Default)]
pub struct Pressure([AtomicU64; 3]);

#[derive(Default)]
pub struct Door {
    lag: Duration,
    now: Duration,
    has_run_out: bool,
    /// The recent lines of each rank, by destination.
    loads: [Load; 3],
    turned_away: u32,
}

#[derive(Default)]
struct Load {
    counts: [u32; GROUPS],
    most: u32,
}

impl Load {
    /// Counts a line, and returns whether its destination is among the busiest.
    fn count(&mut self, destination: u64) -> bool {
        if self.most >= COUNTED_MAX {
            (self.counts, self.most) = (self.counts.map(|count| count / 2), self.most / 2);
        }
        let count = &mut self.counts[(destination.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32) as usize % GROUPS];
        *count += 1;
        self.most = self.most.max(*count);
        2 * *count >= self.most
    }
}

impl Door {
    /// The stream takes some input. All doors with one [`Pressure`] need the same clock.
    pub fn on_input(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.now, now));
        self.lag = match std::mem::take(&mut self.has_run_out) {
            true => self.lag.saturating_sub(elapsed * RELIEF),
            false => LAG_MAX.min(self.lag + elapsed.min(TURN_MAX)),
        };
    }

    pub fn on_running_out(&mut self, now: Duration) {
        self.on_input(now);
        self.has_run_out = true;
    }

    /// Whether the stream keeps up so well that it may do more for a line than to pass it on.
    pub fn has_leisure(&self) -> bool {
        self.lag < LEISURE_BELOW
    }

    /// Whether lines need a [`crate::Glance`], for [`Door::admits`].
    pub fn lags(&self) -> bool {
        self.lag >= PRESSING_FROM.min(YIELDING_FROM)
    }

    pub fn admits(&mut self, rank: Rank, destination: u64, Pressure(yielding): &Pressure) -> bool {
        let (rank, now_ms) = (rank as usize, self.now.as_millis() as u64);
        if self.lag >= PRESSING_FROM {
            // Settlements come among the bookings that they follow, and press no harder than those.
            let (lower, until_ms) =
                (&yielding[..rank.min(Rank::Booking as usize)], now_ms + PRESSING_FOR.as_millis() as u64);
            lower
                .iter()
                .filter(|until| until.load(Relaxed) < until_ms)
                .for_each(|until| until.store(until_ms, Relaxed));
        }
        let Some(&patience) = PATIENCE.get(rank) else { return true };
        let is_busiest = self.loads[rank].count(destination);
        let patience = if now_ms < yielding[rank].load(Relaxed) { YIELDING_FROM } else { patience };
        if self.lag < if is_busiest { patience } else { 2 * patience } {
            return true;
        }
        self.turned_away = (self.turned_away + 1) % SERVED_ONE_IN;
        self.turned_away == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RANKS: [Rank; 4] = [Rank::Search, Rank::Read, Rank::Booking, Rank::Settlement];

    fn lagging(lag_ms: u64) -> Door {
        let mut door = Door { now: ms(1_000 - lag_ms), ..Door::default() };
        (1_000 - lag_ms..=1_000).for_each(|at| door.on_input(ms(at)));
        door
    }

    #[test]
    fn searches_go_first_and_settlements_never() {
        let served =
            |lag_ms| RANKS.iter().filter(|&&rank| lagging(lag_ms).admits(rank, 1, &Pressure::default())).count();
        assert_eq!([90, 120, 200, 1_000].map(served), [4, 3, 2, 1]);
    }

    #[test]
    fn a_heavy_reader_makes_way_for_another_streams_bookings_and_a_light_one_need_not() {
        let pressure = Pressure::default();
        assert!(lagging(60).admits(Rank::Read, 1, &pressure) && lagging(60).admits(Rank::Booking, 1, &pressure));
        assert_eq!([5, 60].map(|lag_ms| lagging(lag_ms).admits(Rank::Read, 1, &pressure)), [true, false]);
    }

    #[test]
    fn the_partition_that_causes_the_load_loses_first() {
        let (mut door, pressure, mut served) = (lagging(400), Pressure::default(), [0; 2]);
        for destination in (1..=3_520).map(|line| usize::from(line % 11 == 0)) {
            served[destination] += u32::from(door.admits(Rank::Booking, 1 << destination, &pressure));
        }
        assert_eq!(served, [3_200 / SERVED_ONE_IN, 320]);
    }

    #[test]
    fn a_break_ends_the_lag_and_a_pause_of_the_process_begins_none() {
        let mut door = lagging(1_000);
        door.on_running_out(ms(1_000));
        door.on_input(ms(1_050));
        door.on_input(ms(9_000));
        assert!(!door.lags());
    }
}
