//! Which packets have arrived. That both keeps replays out and makes the acknowledgements.
//!
//! A packet that others have overtaken is still accepted for a second. It counts as lost after 40 ms, or on a path that has
//! lately reordered packets, after twice the longest such delay. So reordering costs repeated shards, but is not taken for
//! congestion.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::packet::{Ack, Losses};
use super::{GAP_AGE_MAX, Time};

pub(super) const GAPS_MAX: usize = 16;
const UNACKED_BYTES_MAX: usize = 32 << 10;
/// For how long an overtaken packet is still taken, and in how many gaps at most.
const LATENESS_MAX: Duration = Duration::from_secs(1);
const OLD_GAPS_MAX: usize = 2_048;
/// How long a late packet makes the path count as one that reorders.
const DISORDER_LIFE: Duration = Duration::from_secs(10);

/// Missing packets, oldest first, and since when.
type Gaps = VecDeque<(Range<u64>, Time)>;

/// Takes a packet out of its gap, and returns since when it was missing.
fn fill(gaps: &mut Gaps, number: u64) -> Option<Time> {
    let place = gaps.partition_point(|(gap, _)| gap.end <= number);
    gaps.get(place).filter(|(gap, _)| gap.contains(&number))?;
    let (gap, since) = gaps.remove(place)?;
    let rests = [number + 1..gap.end, gap.start..number].into_iter().filter(|rest| !rest.is_empty());
    rests.for_each(|rest| gaps.insert(place, (rest, since)));
    Some(since)
}

#[derive(Default)]
pub(super) struct Arrivals {
    /// Acknowledgements say nothing of the packets below this.
    floor: u64,
    next: u64,
    largest_at: Time,
    /// The gaps that acknowledgements list, the older ones that may only be late, and those that count as losses.
    gaps: Gaps,
    awaited: Gaps,
    lost: Gaps,
    /// The longest that a packet below the floor has lately been missing, and until when that counts.
    disorder: Option<(Duration, Time)>,
    losses: Losses,
    unacked_bytes: usize,
    ack_at: Option<Time>,
}

impl Arrivals {
    pub fn is_newest(&self, number: u64) -> bool {
        number >= self.next
    }

    /// Returns whether the packet is new.
    pub fn admit(&mut self, number: u64, arrived: Time) -> bool {
        if number >= self.next {
            if number > self.next {
                self.gaps.push_back((self.next..number, arrived));
                self.ack_by(arrived);
            }
            (self.next, self.largest_at) = (number.saturating_add(1), arrived);
        } else if fill(&mut self.gaps, number).is_none() {
            let Some(since) = fill(&mut self.awaited, number).or_else(|| fill(&mut self.lost, number)) else {
                return false;
            };
            self.note_lateness(arrived.saturating_sub(since), arrived);
        }
        self.give_up(arrived);
        true
    }

    fn note_lateness(&mut self, lateness: Duration, now: Time) {
        let longest = self.disorder.map_or(lateness, |(longest, _)| longest.max(lateness));
        if 2 * lateness >= longest {
            self.disorder = Some((longest, now + DISORDER_LIFE));
        }
    }

    /// The sender takes heavy loss for congestion, so a packet doesn't count as lost while others have come later still.
    fn give_up(&mut self, now: Time) {
        let pop_old = |gaps: &mut Gaps, count_max: usize, age_max: Option<Duration>| {
            let is_full = gaps.len() > count_max;
            gaps.pop_front_if(|(_, since)| is_full || age_max.is_none_or(|age| now > *since + age))
        };
        while let Some(gap) = pop_old(&mut self.gaps, GAPS_MAX, Some(GAP_AGE_MAX)) {
            self.floor = gap.0.end;
            self.awaited.push_back(gap);
        }
        self.disorder.take_if(|(_, until)| now >= *until);
        let patience = self.disorder.map(|(longest, _)| LATENESS_MAX.min(2 * longest));
        while let Some((gap, since)) = pop_old(&mut self.awaited, OLD_GAPS_MAX, patience) {
            self.losses.packets = self.losses.packets.wrapping_add((gap.end - gap.start) as u32);
            self.losses.bursts = self.losses.bursts.wrapping_add(1);
            self.lost.push_back((gap, since));
        }
        while pop_old(&mut self.lost, OLD_GAPS_MAX, Some(LATENESS_MAX)).is_some() {}
    }

    /// Acknowledgements wait for the clock's next multiple of `period`, so that one wake-up serves all peers.
    pub fn owe_ack(&mut self, bytes: usize, period: Duration, now: Time) {
        self.unacked_bytes += bytes;
        let wait = period - Duration::from_nanos((now.as_nanos() % period.as_nanos()) as u64);
        self.ack_by(if self.unacked_bytes > UNACKED_BYTES_MAX { now } else { now + wait });
    }

    pub fn ack_by(&mut self, time: Time) {
        self.ack_at = Some(self.ack_at.map_or(time, |at| at.min(time)));
    }

    pub fn ack_at(&self) -> Option<Time> {
        self.ack_at
    }

    /// The most that [`Arrivals::ack`] takes in a packet.
    pub fn ack_bytes(&self) -> usize {
        45 + 16 * self.gaps.len()
    }

    pub fn ack(&mut self, next_part: u64, buffer_bytes: u32, now: Time) -> Ack {
        (self.unacked_bytes, self.ack_at) = (0, None);
        Ack {
            floor: self.floor,
            next_packet: self.next,
            gaps: self.gaps.iter().map(|(gap, _)| gap.clone()).collect(),
            delay_us: now.saturating_sub(self.largest_at).as_micros().try_into().unwrap_or(u32::MAX),
            next_part,
            losses: self.losses,
            buffer_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_counts_once_and_a_late_one_is_no_loss() {
        let (mut arrivals, now) = (Arrivals::default(), Time::ZERO);
        let admitted = [0, 5, 2, 2, 5, 0, 6].map(|number| arrivals.admit(number, now));
        assert_eq!(admitted, [true, true, true, false, false, false, true]);
        let (bytes, ack) = (arrivals.ack_bytes(), arrivals.ack(0, 0, now));
        assert_eq!((ack.floor, ack.next_packet, &ack.gaps[..], ack.losses.packets), (0, 7, &[1..2, 3..5][..], 0));
        assert_eq!(1 + borsh::to_vec(&ack).unwrap().len(), bytes);

        assert!(arrivals.admit(7, 2 * GAP_AGE_MAX));
        assert_eq!([3, 3, 2, 0].map(|number| arrivals.admit(number, 2 * GAP_AGE_MAX)), [true, false, false, false]);
        let ack = arrivals.ack(0, 0, now);
        assert_eq!((ack.floor, ack.gaps.len(), ack.losses.packets, ack.losses.bursts), (5, 0, 3, 2));
    }

    #[test]
    fn gaps_take_bounded_room_and_all_count_as_losses_in_the_end() {
        let (mut arrivals, count) = (Arrivals::default(), 8 * OLD_GAPS_MAX as u64);
        assert!(arrivals.admit(1, Time::ZERO));
        let numbers = [2, 0].into_iter().chain((2..count + 2).map(|half| 2 * half));
        numbers.for_each(|number| assert!(arrivals.admit(number, 2 * GAP_AGE_MAX)));
        assert_eq!([arrivals.awaited.len(), arrivals.lost.len()], [OLD_GAPS_MAX; 2]);
        assert!(arrivals.admit(2 * count + 3, 2 * LATENESS_MAX) && !arrivals.admit(2 * count + 1, 2 * LATENESS_MAX));
        assert_eq!(u64::from(arrivals.losses.packets), count + 1, "the first late one is taken for a loss too");
    }
}
