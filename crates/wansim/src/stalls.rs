//! Threads that stand still for long and uneven times, as on a machine with far too much to do.

use std::collections::VecDeque;
use std::ops::Range;

use crate::world::World;
use crate::{MS, Micros, SECOND};

/// The shortest stall is the longest halved this many times, and each doubling is as likely as the next.
const HALVINGS: u64 = 6;
const RUNNING_MEAN: Micros = SECOND;

#[derive(Clone, Default)]
pub struct Stalls(VecDeque<Range<Micros>>);

impl Stalls {
    /// When a thread that is due to run `at` does.
    pub fn end(&mut self, at: Micros) -> Micros {
        while self.0.pop_front_if(|stall| stall.end <= at).is_some() {}
        self.0.front().filter(|stall| stall.contains(&at)).map_or(at, |stall| stall.end)
    }
}

impl World {
    pub fn plan_stalls(&mut self, until: Micros) {
        for seat in (0..self.seats.len()).filter(|_| self.scenario.stall_ms > 0).collect::<Vec<_>>() {
            let is_shared = self.scenario.together && seat > 0;
            self.seats[seat].stalls = if is_shared { self.seats[0].stalls.clone() } else { self.draw_stalls(until) };
        }
    }

    fn draw_stalls(&mut self, until: Micros) -> Stalls {
        let (mut stalls, mut at) = (VecDeque::new(), self.now + self.draw(2 * RUNNING_MEAN));
        while at < until {
            let least = (self.scenario.stall_ms * MS) >> (1 + self.draw(HALVINGS));
            let end = at + least + self.draw(least.max(1));
            stalls.push_back(at..end);
            at = end + self.draw(2 * RUNNING_MEAN);
        }
        Stalls(stalls)
    }
}
