//! When a replica next needs a tick, and when a tick also takes a *step*, in which it looks at the timeouts.

use std::time::Duration;

use crate::durations::{IDLE_STEP, RELAXED_STEP, SHARED_STANDBY_PROMISED};

pub(crate) struct Schedule {
    next_step: Duration,
    /// A step is due then too, unless a heartbeat comes first.
    look_at: Option<Duration>,
    /// An input since the last tick has left work for one.
    wants_tick: bool,
}

impl Schedule {
    pub fn new(now: Duration) -> Schedule {
        Schedule { next_step: now, look_at: None, wants_tick: true }
    }

    pub fn wants_tick(&self) -> bool {
        self.wants_tick
    }

    pub fn want_tick(&mut self) {
        self.wants_tick = true;
    }

    pub fn want_tick_if(&mut self, has_work: bool) {
        self.wants_tick |= has_work;
    }

    pub fn step_at(&mut self, at: Duration) {
        self.next_step = at;
    }

    pub fn is_step_due(&self, now: Duration) -> bool {
        now >= self.next_step || self.look_at.is_some_and(|at| now >= at)
    }

    pub fn on_step(&mut self, now: Duration) {
        self.next_step = now + IDLE_STEP;
    }

    pub fn on_tick(&mut self, now: Duration, busy_step: Option<Duration>, look_at: Option<Duration>) {
        if let Some(step) = busy_step {
            self.next_step = self.next_step.min(now + step);
        }
        (self.look_at, self.wants_tick) = (look_at, false);
    }

    /// While blocks flow, they wake a replica often enough for its timeouts, and a wake-up costs as much as a message.
    /// A standby whose blocks are held back waits for its next heartbeat, unless the leader is already silent.
    pub fn deadline(&self, now: Duration, blocks_flow: bool, are_held_back: bool) -> Duration {
        let relaxed = if are_held_back && self.look_at.is_some() { SHARED_STANDBY_PROMISED } else { RELAXED_STEP };
        let is_relaxed = blocks_flow && self.next_step > now;
        let step = if is_relaxed { self.next_step.max(now + relaxed) } else { self.next_step };
        self.look_at.map_or(step, |at| at.min(step))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::durations::BUSY_STEP;

    #[test]
    fn flowing_blocks_put_off_a_routine_step_but_not_a_look_at_the_leader_or_a_step_that_is_due() {
        let now = Duration::from_secs(1);
        let mut schedule = Schedule::new(now);
        assert_eq!(schedule.deadline(now, true, false), now);
        schedule.on_step(now);
        schedule.on_tick(now, Some(BUSY_STEP), None);
        assert_eq!([false, true].map(|flow| schedule.deadline(now, flow, true) - now), [BUSY_STEP, RELAXED_STEP]);
        schedule.on_tick(now, Some(BUSY_STEP), Some(2 * now));
        let waits = [false, true].map(|held_back| schedule.deadline(now, true, held_back) - now);
        assert_eq!(waits, [RELAXED_STEP, SHARED_STANDBY_PROMISED]);
        let look_at = now + BUSY_STEP / 2;
        schedule.on_tick(now, Some(BUSY_STEP), Some(look_at));
        assert_eq!(schedule.deadline(now, true, true), look_at);
        assert!(schedule.is_step_due(look_at) && !schedule.is_step_due(now) && !schedule.wants_tick());
    }
}
