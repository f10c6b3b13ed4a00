//! How much may be in flight, and how fast it may leave.
//!
//! TCP's controllers start small, shrink when idle and take every loss for congestion, so a block waits round trips for
//! its window. This one starts with room for any usual burst. It shrinks as CUBIC does, but only when loss comes with a
//! queue, or is too heavy to be chance.
//!
//! A link counts as congested when more loss than usual comes with a standing queue of 8 ms, or when over 15% is lost in
//! two round trips in a row. Its window then shrinks by 30%, or by the share lost if that is more. For the next 5 s packets
//! are evenly spaced, the window grows in equal steps, and loss adds no parity.
//!
//! Round trips are measured between the kernel's timestamps, so a busy thread doesn't look like a queue.

use std::time::Duration;

use super::packet::{Ack, Losses};
use super::redundancy::{Redundancy, Tally};
use super::{SPAN_BYTES_MAX, Time};

const ROUND_TRIP_GUESS: Duration = Duration::from_millis(200);
/// A longer one was a pause, and mustn't stretch the timeouts.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);
const NEAR_ROUND_TRIP_MAX: Duration = Duration::from_millis(8);
const ROUND_MIN: Duration = Duration::from_millis(50);
/// The shortest round trip is that of the last one or two such periods.
const BASE_PERIOD: Duration = Duration::from_secs(10);
/// A round whose quickest packet took this much longer than the shortest round trip has met a standing queue.
const QUEUE_MIN: Duration = Duration::from_millis(8);
const HEAVY_LOSS: f64 = 0.15;
const SHRINK: f64 = 0.7;
/// For how long after shrinking the window grows in steps and doesn't double, packets are evenly
/// spaced, and loss isn't taken for chance.
const CAUTION: Duration = Duration::from_secs(5);
/// A window is so many bytes, plus so many a second for one round trip.
const WINDOW_INITIAL: (f64, f64) = (256e3, 4e6);
const WINDOW_STEP: (f64, f64) = (1e3, 100e3);
const WINDOW_MIN: (f64, f64) = (2.7e3, 40e3);
/// Pacing sends a few packets at each wake-up, and not one.
const PAUSE_MIN: Duration = Duration::from_millis(1);
const RATE_MAX: f64 = 100e6;
const BUFFER_GUESS: f64 = 200e3;

#[derive(Default)]
struct Round {
    start: Time,
    quickest: Option<Duration>,
    tally: Tally,
    peak_in_flight: usize,
    was_limited: bool,
}

pub(super) struct Congestion {
    pub redundancy: Redundancy,
    smoothed: Option<Duration>,
    variation: Duration,
    /// The shortest round trip of this period and of the last, and when this one ends.
    base: (Duration, Duration, Time),
    round: Round,
    last_round: (Option<Duration>, bool),
    counted: (u64, Losses),
    window: f64,
    /// Losses are reported late, so those until this time may predate the last shrinking.
    calm_until: Time,
    cautious_until: Time,
    peer_buffer: f64,
    tokens: f64,
    filled_at: Time,
}

impl Default for Congestion {
    fn default() -> Congestion {
        Congestion {
            redundancy: Redundancy::default(),
            smoothed: None,
            variation: ROUND_TRIP_GUESS / 4,
            base: (ROUND_TRIP_GUESS, Duration::MAX, Time::ZERO),
            round: Round::default(),
            last_round: (None, false),
            counted: Default::default(),
            window: WINDOW_INITIAL.0,
            calm_until: Time::ZERO,
            cautious_until: Time::ZERO,
            peer_buffer: BUFFER_GUESS,
            tokens: 0.0,
            filled_at: Time::ZERO,
        }
    }
}

impl Congestion {
    pub fn round_trip(&self) -> Duration {
        self.smoothed.unwrap_or(ROUND_TRIP_GUESS)
    }

    /// A time that few round trips exceed.
    pub fn slow_round_trip(&self) -> Duration {
        self.round_trip() + 4 * self.variation
    }

    pub fn is_far(&self) -> bool {
        self.base() > NEAR_ROUND_TRIP_MAX
    }

    fn base(&self) -> Duration {
        self.base.0.min(self.base.1)
    }

    fn sized(&self, (bytes, rate): (f64, f64)) -> f64 {
        bytes + rate * self.base().as_secs_f64()
    }

    /// A receiver that is busy for a while must find all that was sent meanwhile in its socket.
    fn window_max(&self) -> f64 {
        self.sized((self.peer_buffer, RATE_MAX)).min(SPAN_BYTES_MAX as f64)
    }

    /// When the next packet may leave, unless that depends on an acknowledgement.
    pub fn next_send(&self, in_flight: usize) -> Option<Time> {
        let debt = (self.tokens < 0.0).then(|| Duration::from_secs_f64(-self.tokens / self.rate()));
        let wait = debt.map_or(Duration::ZERO, |debt| debt.max(PAUSE_MIN));
        ((in_flight as f64) < self.window).then(|| self.filled_at + wait)
    }

    pub fn may_send(&mut self, in_flight: usize, now: Time) -> bool {
        let earned = now.saturating_sub(self.filled_at).as_secs_f64() * self.rate();
        (self.tokens, self.filled_at) = ((self.tokens + earned).min(self.burst()), now);
        self.round.peak_in_flight = self.round.peak_in_flight.max(in_flight);
        self.round.was_limited |= in_flight as f64 >= self.window / 2.0;
        self.next_send(in_flight).is_some_and(|at| at <= now)
    }

    fn is_cautious(&self) -> bool {
        self.filled_at < self.cautious_until
    }

    /// A block leaves all at once, unless the path has lately shown that its queue is full or short.
    fn burst(&self) -> f64 {
        let usual = self.window.min(self.peer_buffer) / 2.0;
        if self.is_cautious() { usual.min(self.rate() * 2.0 * PAUSE_MIN.as_secs_f64()) } else { usual }
    }

    fn rate(&self) -> f64 {
        let haste = if self.is_cautious() { 1.1 } else { 2.0 };
        haste * self.window / self.round_trip().as_secs_f64().max(1e-4)
    }

    pub fn on_sent(&mut self, bytes: usize) {
        self.tokens -= bytes as f64;
    }

    /// `timed` is when the ack's largest packet was sent, and its round trip without the receiver's delay.
    pub fn on_ack(&mut self, ack: &Ack, timed: Option<(Time, Duration)>, now: Time) {
        let (packets, losses) = std::mem::replace(&mut self.counted, (ack.next_packet, ack.losses));
        self.round.tally.packets += ack.next_packet.saturating_sub(packets) as f64;
        self.round.tally.lost += f64::from(ack.losses.packets.wrapping_sub(losses.packets));
        self.round.tally.bursts += f64::from(ack.losses.bursts.wrapping_sub(losses.bursts));
        self.peer_buffer = f64::from(ack.buffer_bytes).max(WINDOW_MIN.0);
        let Some((sent, sample)) = timed.map(|(sent, sample)| (sent, sample.min(ROUND_TRIP_MAX))) else { return };
        let Some(smoothed) = self.smoothed else {
            (self.smoothed, self.variation, self.base) =
                (Some(sample), sample / 8, (sample, sample, now + BASE_PERIOD));
            self.window = self.sized(WINDOW_INITIAL).min(self.window_max());
            return;
        };
        self.variation = (3 * self.variation + smoothed.abs_diff(sample)) / 4;
        self.smoothed = Some((7 * smoothed + sample) / 8);
        let quickest = self.round.quickest.map_or(sample, |quickest| quickest.min(sample));
        self.round.quickest = Some(quickest);
        if sent >= self.round.start && now >= self.round.start + ROUND_MIN {
            self.end_round(quickest, now);
        }
    }

    fn end_round(&mut self, quickest: Duration, now: Time) {
        let round = std::mem::replace(&mut self.round, Round { start: now, ..Round::default() });
        let Tally { packets, lost, .. } = round.tally;
        let heavy = lost > 2.0 && lost > HEAVY_LOSS * packets;
        let (last_quickest, was_heavy) = std::mem::replace(&mut self.last_round, (Some(quickest), heavy));
        // One sample can be too short, if the wall clock that stamps arrivals has jumped.
        let shortest = quickest.max(last_quickest.unwrap_or(quickest));
        let (current, _, until) = self.base;
        self.base = match now < until {
            true => (current.min(shortest), self.base.1, until),
            false => (shortest, current, now + BASE_PERIOD),
        };
        let initial = self.sized(WINDOW_INITIAL);
        let queued = shortest > self.base() + QUEUE_MIN;
        let congested = (heavy && was_heavy) || (queued && lost > 1.0 + 2.0 * self.redundancy.loss() * packets);
        if congested && now >= self.calm_until {
            self.window = SHRINK.min(1.0 - lost / packets.max(lost)) * self.window.min(round.peak_in_flight as f64);
            (self.calm_until, self.cautious_until) = (now + self.round_trip() + super::GAP_AGE_MAX, now + CAUTION);
        } else if queued || heavy || self.is_cautious() {
            // Equal steps let links that share a queue converge on equal shares.
            self.window += if round.was_limited || self.window < initial { self.sized(WINDOW_STEP) } else { 0.0 };
        } else {
            self.redundancy.observe(round.tally);
            self.window = if round.was_limited { 2.0 * self.window } else { 0.97 * self.window }.max(initial);
        }
        self.window = self.window.clamp(self.sized(WINDOW_MIN).min(self.window_max()), self.window_max());
    }
}
