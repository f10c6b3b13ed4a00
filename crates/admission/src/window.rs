//! How much work a gateway may have with a partition's validators.
//!
//! A batch that took `t` with `w` of work in flight shows that they finish `w / t`. The window is what they finish at that
//! rate within a target time. So it grows while batches are quicker than the target, and shrinks while they are slower.

use crate::gate::WORK_IN_FLIGHT_MAX;

/// What may go out before anything is known of the rate: about 1,000 bookings.
const WORK_AT_START: u64 = 12_000;
/// Each gateway adds this much to what fits. That evens out their shares, and keeps a slow partition busy.
const SPARE_WORK: u64 = 4_000;
/// Without a crowd it may have this much however slow batches are, which is a good half of a block. Their time then goes to
/// the fixed cost of blocks, so turning a few away would make the rest hardly quicker.
const WORK_MIN: u64 = 36_000;
/// But neither is more than takes this long.
const SPARE_MS: u64 = 2_000;
/// The target leaves room for surges and a change of leader. Under overload there is nothing to leave room for, so it is
/// only as much above the quickest batch as full blocks need.
pub(crate) const TARGET_MS: u64 = 650;
const CROWDED_SLACK_MS: u64 = 400;
/// A wait that no change of leader explains.
pub(crate) const STALLED_FROM_MS: u64 = 4_000;
/// The quickest batch is that of the last one or two such spans without overload.
const QUICKEST_SPAN_MS: u64 = 10_000;
/// A longer time in which nothing finishes is a stall, and says nothing about load.
const GAP_MAX_MS: u64 = 250;
/// But full validators commit in lumps, which a larger window would only draw further apart.
const CROWDED_GAP_MAX_MS: u64 = 2 * TARGET_MS;

/// What a batch remembers of its start.
#[derive(Clone, Copy)]
pub struct Sent {
    pub at_ms: u64,
    pub work: u64,
    /// All that was in flight with it.
    in_flight: u64,
    served_ms: u64,
}

impl Sent {
    /// When its partition counts as stalled, unless it has finished.
    pub fn stalls_at_ms(&self) -> u64 {
        self.at_ms + STALLED_FROM_MS + 1
    }
}

#[derive(Default)]
pub(crate) struct Window {
    /// The work that fits.
    work: u64,
    quickest_ms: [Option<u64>; 2],
    span_began_ms: u64,
    /// When a batch last finished, and [`Window::served_ms`] then.
    finished_ms: (u64, u64),
    /// Whether the partition was crowded then.
    was_crowded: bool,
}

impl Window {
    pub fn work(&self, is_crowded: bool) -> u64 {
        if is_crowded && self.work > 0 { self.work } else { self.work.max(WORK_AT_START) }
    }

    /// A clock that stands still during stalls.
    pub fn served_ms(&self, now_ms: u64) -> u64 {
        let gap_max_ms = if self.was_crowded { CROWDED_GAP_MAX_MS } else { GAP_MAX_MS };
        self.finished_ms.1 + now_ms.saturating_sub(self.finished_ms.0).min(gap_max_ms)
    }

    pub fn send(&self, work: u64, ahead: u64, now_ms: u64) -> Sent {
        Sent { at_ms: now_ms, work, in_flight: (ahead + work).max(1), served_ms: self.served_ms(now_ms) }
    }

    pub fn finish(&mut self, sent: Sent, is_crowded: bool, now_ms: u64) {
        self.finished_ms = (now_ms, self.served_ms(now_ms));
        self.was_crowded = is_crowded;
        if !is_crowded && now_ms >= self.span_began_ms + QUICKEST_SPAN_MS {
            (self.quickest_ms, self.span_began_ms) = ([self.quickest_ms[1], None], now_ms);
        }
        let lately_ms = now_ms.saturating_sub(sent.at_ms).min(self.quickest_ms[1].unwrap_or(TARGET_MS)).max(1);
        self.quickest_ms[1] = Some(lately_ms);
        let quickest_ms = lately_ms.min(self.quickest_ms[0].unwrap_or(lately_ms));

        let took_ms = (self.finished_ms.1 - sent.served_ms).max(quickest_ms);
        let target_ms = if is_crowded { TARGET_MS.min(quickest_ms + CROWDED_SLACK_MS) } else { TARGET_MS };
        let done_in = |ms: u64| (sent.in_flight * ms).div_ceil(took_ms);
        let [spare, least] = [SPARE_WORK, WORK_MIN].map(|work| work.min(done_in(SPARE_MS)));
        let fits = (done_in(target_ms) + spare).clamp(if is_crowded { 0 } else { least }, WORK_IN_FLIGHT_MAX);
        // Each batch speaks for its part of what was in flight.
        self.work = (self.work * (sent.in_flight - sent.work) + fits * sent.work).div_ceil(sent.in_flight);
    }
}
