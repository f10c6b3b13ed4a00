//! A captain's beat. A convoy costs its voters about the same however many blocks it has, so when they are short of CPU, fewer
//! convoys help. A booking waits half a beat on average, and in the voters' queues at each of its hops.
//!
//! Beyond the longest beat they set the pace themselves: a captain leaves out beats while they are far behind. So an overload
//! queues at the captain, where it makes fuller blocks, and not at the voters, where it would look like a failure.
//!
//! Only the anchor's own quorum is timed, so no partner can slow it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use chimera_types::SetId;

use crate::Now;
use crate::durations::{BASELINE_MAX, BASELINE_WINDOW, BEAT_MAX, QUEUE_LIFETIME};

/// The beat is doubled until it is this many times the voters' queue.
const BEATS_PER_QUEUE: u32 = 3;
/// So many beats may be overdue. One alone may have a leaf that voters can't cast, and the next shows whether they keep up.
const OVERDUE_MAX: usize = 1;
const CONVOYS_PER_AVERAGE: u32 = 8;
/// A queue is soon back if the beat follows it down as fast as up.
const CONVOYS_PER_RECOVERY: u32 = 32;

#[derive(Default)]
pub(super) struct Beat {
    /// How long a quorum of first votes usually takes.
    usual: Duration,
    /// The least that it took beyond the round trip in the last window and in this one, and when this one began.
    least: ([Option<Duration>; 2], Duration),
    /// How much longer than that it usually takes, and when that was last measured.
    queue: (Duration, Duration),
    /// For each anchor, the beats since the last that has had its quorum.
    unanswered: BTreeMap<SetId, VecDeque<Sailing>>,
}

struct Sailing {
    at: Duration,
    /// From when it is overdue, and when it is given up.
    overdue: std::ops::Range<Duration>,
}

fn average(old: Duration, new: Duration, count: u32) -> Duration {
    (old * (count - 1) + new) / count
}

impl Beat {
    pub fn usual(&self) -> Duration {
        self.usual
    }

    pub fn on_sailing(&mut self, anchor: SetId, now: Duration, round_trip: Duration, patience: Duration) {
        self.unanswered.retain(|_, beats| {
            beats.retain(|beat| now < beat.overdue.end);
            !beats.is_empty()
        });
        let beats = self.unanswered.entry(anchor).or_default();
        if beats.back().is_none_or(|last| last.at < now) {
            beats.push_back(Sailing { at: now, overdue: now + round_trip..now + 2 * patience });
        }
    }

    /// The anchor has its quorum on a convoy of that time.
    pub fn on_answer(&mut self, anchor: SetId, sent_at: Duration) {
        self.unanswered.entry(anchor).and_modify(|beats| beats.retain(|beat| beat.at > sent_at));
    }

    pub fn has_room(&self, anchor: SetId, now: Duration) -> bool {
        let beats = self.unanswered.get(&anchor).into_iter().flatten();
        beats.filter(|beat| beat.overdue.contains(&now)).count() <= OVERDUE_MAX
    }

    /// `round_trip` is the one within which that quorum lies.
    pub fn on_quorum(&mut self, took: Duration, round_trip: Duration, now: Duration) {
        self.usual = average(self.usual, took, CONVOYS_PER_AVERAGE);
        let (excess, ([last, this], since)) = (took.saturating_sub(round_trip), &mut self.least);
        if now >= *since + BASELINE_WINDOW {
            (*last, *since) = (this.take(), now);
        }
        let least = *this.insert(this.map_or(excess, |least| least.min(excess)));
        // The baseline is bounded, so that no lasting overload becomes it. One lost packet counts only so much.
        let late = (excess - least.min(last.unwrap_or(least)).min(BASELINE_MAX)).min(BEAT_MAX / 2);
        let queue = self.queue(now);
        self.queue = (average(queue, late, if late > queue { CONVOYS_PER_AVERAGE } else { CONVOYS_PER_RECOVERY }), now);
    }

    fn queue(&self, now: Duration) -> Duration {
        if now < self.queue.1 + QUEUE_LIFETIME { self.queue.0 } else { Duration::ZERO }
    }

    pub fn length(&self, shortest: Duration, now: Duration) -> Duration {
        let (mut length, wanted) = (shortest.max(Duration::from_millis(1)), BEATS_PER_QUEUE * self.queue(now));
        while length < wanted && 2 * length <= BEAT_MAX {
            length *= 2;
        }
        length
    }

    /// The first beat after `due`. Beats fall on multiples of the wall clock, so that a voter gets several captains' convoys
    /// in one wake-up.
    pub fn next(&self, due: Duration, shortest: Duration, now: Now) -> Duration {
        let (at, beat_ms) = (due.max(now.monotonic), self.length(shortest, now.monotonic).as_millis() as u64);
        let wall_ms = now.wall_ms.saturating_add((at - now.monotonic).as_millis() as u64);
        at + Duration::from_millis(beat_ms - wall_ms % beat_ms)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHORTEST: Duration = Duration::from_millis(12);
    const ROUND_TRIP: Duration = Duration::from_millis(70);

    /// The beat in ms after a quorum for each of these times beyond the round trip.
    fn after(beat: &mut Beat, now: &mut Duration, excesses_ms: impl IntoIterator<Item = u64>) -> u128 {
        for excess_ms in excesses_ms {
            *now += beat.length(SHORTEST, *now);
            beat.on_quorum(ROUND_TRIP + Duration::from_millis(excess_ms), ROUND_TRIP, *now);
        }
        beat.length(SHORTEST, *now).as_millis()
    }

    #[test]
    fn it_follows_a_queue_up_and_down_but_not_a_longer_way_or_a_lost_packet() {
        let (beat, now) = (&mut Beat::default(), &mut Duration::default());
        assert_eq!(after(beat, now, [15; 50]), 12);
        assert!(after(beat, now, [400]) <= 24);
        assert_eq!(after(beat, now, [15; 50]), 12);
        assert_eq!(after(beat, now, [27; 30]), 48);
        assert_eq!(after(beat, now, [45; 500]), 96);
        assert_eq!(after(beat, now, [80; 50]), 96);
        assert_eq!(after(beat, now, [15; 100]), 12);
    }

    #[test]
    fn beats_are_left_out_while_two_are_overdue_and_no_later_one_is_answered() {
        let (mut beat, ms) = (Beat::default(), Duration::from_millis);
        let [anchor, other] = [0, 1].map(|ledger| SetId { ledger, epoch: 0 });
        [0, 0, 50, 100].into_iter().for_each(|at| beat.on_sailing(anchor, ms(at), ms(100), ms(300)));
        assert_eq!([149, 150, 649, 650].map(|at| beat.has_room(anchor, ms(at))), [true, false, false, true]);
        assert!(beat.has_room(other, ms(200)));
        beat.on_answer(anchor, ms(50));
        assert!(beat.has_room(anchor, ms(200)));
    }

    #[test]
    fn a_queue_is_forgotten_after_a_rest() {
        let (beat, now) = (&mut Beat::default(), &mut Duration::default());
        assert_eq!(after(beat, now, [200; 20]), 96);
        assert_eq!(beat.length(SHORTEST, *now + QUEUE_LIFETIME), SHORTEST);
    }
}
