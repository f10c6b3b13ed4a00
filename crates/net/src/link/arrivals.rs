//! Which packets have arrived. That both keeps replays out and makes the acknowledgements.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use super::packet::{Ack, Losses};
use super::{GAP_AGE_MAX, Time};

pub(super) const GAPS_MAX: usize = 16;
const UNACKED_BYTES_MAX: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Arrivals {
    /// Packets below this are refused, whether they have come before or not.
    floor: u64,
    next: u64,
    largest_at: Time,
    /// Missing packets, oldest first, and since when.
    gaps: VecDeque<(Range<u64>, Time)>,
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
        } else {
            let Some(place) = self.gaps.iter().position(|(gap, _)| gap.contains(&number)) else { return false };
            let (gap, since) = self.gaps[place].clone();
            self.gaps[place].0 = number + 1..gap.end;
            self.gaps.insert(place, (gap.start..number, since));
            self.gaps.retain(|(gap, _)| !gap.is_empty());
        }
        self.give_up(arrived);
        true
    }

    fn give_up(&mut self, now: Time) {
        let mut count = self.gaps.len();
        while let Some((gap, _)) = self.gaps.pop_front_if(|(_, since)| count > GAPS_MAX || now > *since + GAP_AGE_MAX) {
            self.losses.packets = self.losses.packets.wrapping_add((gap.end - gap.start) as u32);
            self.losses.bursts = self.losses.bursts.wrapping_add(1);
            (self.floor, count) = (gap.end, count - 1);
        }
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

        assert!(arrivals.admit(7, 2 * GAP_AGE_MAX) && !arrivals.admit(3, 2 * GAP_AGE_MAX));
        let ack = arrivals.ack(0, 0, now);
        assert_eq!((ack.floor, ack.gaps.len(), ack.losses.packets, ack.losses.bursts), (5, 0, 3, 2));
    }
}
