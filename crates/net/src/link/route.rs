//! Whether frames go in datagrams or on the stream.
//!
//! A link begins on the stream, and takes to datagrams once one of full size is acknowledged. It goes back only if they
//! stall while the stream answers. In a short outage neither does, and datagrams are the first to get through after it.

use std::time::Duration;

use super::Time;
use crate::SILENCE_MAX;

const PROBE_GAP_MIN: Duration = Duration::from_millis(100);
const PROBE_GAP_MAX: Duration = Duration::from_millis(3_200);
/// How many probes one use of the stream brings, so that an idle link stays silent.
const PROBES_PER_USE: u8 = 3;
/// A link counts as blocked once frames have come on the stream for this long. A silent peer proves nothing.
const BLOCKED_AFTER: Duration = Duration::from_secs(5);
/// How many probe timeouts datagrams may stall before the stream is tried, and how many more after it has answered.
const STALL_TIMEOUTS: u32 = 3;
const GRACE_TIMEOUTS: u32 = 2;

#[derive(Default)]
pub(super) struct Probing {
    /// When the first and the latest frame came on the stream.
    heard: Option<(Time, Time)>,
    left: u8,
    gap: Duration,
    next_at: Time,
    /// The first probe's packet number.
    first: Option<u64>,
}

pub(super) enum Route {
    Stream(Probing),
    Datagrams,
    /// Datagrams have stalled since the first time. The stream was pinged, and answered at the second.
    InDoubt(Time, Option<Time>),
}

pub(super) enum Step {
    PingStream,
    FallBack,
}

impl Default for Route {
    fn default() -> Route {
        Route::Stream(Probing::default())
    }
}

impl Route {
    pub fn is_stream(&self) -> bool {
        matches!(self, Route::Stream(_))
    }

    pub fn is_blocked(&self) -> bool {
        matches!(self, Route::Stream(Probing { heard: Some((first, latest)), .. }) if *latest > *first + BLOCKED_AFTER)
    }

    pub fn on_stream_used(&mut self) {
        if let Route::Stream(probing) = self {
            probing.left = PROBES_PER_USE;
        }
    }

    pub fn on_stream_heard(&mut self, now: Time) {
        self.on_stream_used();
        if let Route::Stream(probing) = self {
            probing.heard = Some((probing.heard.map_or(now, |(first, _)| first), now));
        }
    }

    /// The peer's packets get through, so a probe is worth sending at once, unless one has just gone.
    pub fn on_peer_probe(&mut self) {
        if let Route::Stream(probing) = self {
            (probing.next_at, probing.left) = (probing.next_at - probing.gap + PROBE_GAP_MIN, PROBES_PER_USE);
            probing.gap = PROBE_GAP_MIN;
        }
    }

    pub fn probe_at(&self) -> Option<Time> {
        match self {
            Route::Stream(probing) if probing.left > 0 && probing.first.is_none() => Some(Time::ZERO),
            Route::Stream(probing) if probing.left > 0 => Some(probing.next_at),
            _ => None,
        }
    }

    pub fn on_probe_sent(&mut self, number: u64, now: Time) {
        if let Route::Stream(probing) = self {
            probing.gap = (2 * probing.gap).clamp(PROBE_GAP_MIN, PROBE_GAP_MAX);
            (probing.left, probing.next_at) = (probing.left - 1, now + probing.gap);
            probing.first.get_or_insert(number);
        }
    }

    /// On the stream, only probes are packets that an acknowledgement can time.
    pub fn on_timed(&mut self, number: u64) {
        if matches!(self, Route::Stream(Probing { first: Some(first), .. }) if number >= *first) {
            *self = Route::Datagrams;
        }
    }

    pub fn on_pong(&mut self, now: Time) {
        if let Route::InDoubt(_, answered) = self {
            answered.get_or_insert(now);
        }
    }

    pub fn deadline(&self, stalled_since: Option<Time>, timeout: Duration) -> Option<Time> {
        let since = stalled_since?;
        match *self {
            Route::Stream(_) => None,
            Route::InDoubt(doubted, answered) if doubted == since => {
                Some(answered.map_or(since + SILENCE_MAX, |answered| answered + GRACE_TIMEOUTS * timeout))
            }
            _ => Some(since + STALL_TIMEOUTS * timeout),
        }
    }

    pub fn on_timer(&mut self, stalled_since: Option<Time>, timeout: Duration, now: Time) -> Option<Step> {
        let since = stalled_since.filter(|_| self.deadline(stalled_since, timeout).is_some_and(|at| at <= now))?;
        if matches!(self, Route::InDoubt(doubted, _) if *doubted == since) {
            return Some(Step::FallBack);
        }
        *self = Route::InDoubt(since, None);
        Some(Step::PingStream)
    }
}
