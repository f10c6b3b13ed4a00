//! When a working leader gives way, and to whom. A handoff waits for no deadline.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Identity, LedgerId};

use super::Pacemaker;
use super::timeouts::{Exit, SKIPS_MAX};
use crate::context::Context;
use crate::durations::{BAN_MAX, BAN_MIN, TENURE, TENURE_MIN};

/// The leaders that were thrown out: until when each gets no handoff, and how long that was. The best region may be
/// wholly faulty, so the time doubles.
#[derive(Default)]
pub(super) struct Evictions(BTreeMap<Identity, (Duration, Duration)>);

impl Evictions {
    pub fn add(&mut self, leader: Identity, now: Duration) {
        self.0.retain(|_, (until, length)| now < *until + *length);
        let length = self.0.get(&leader).map_or(BAN_MIN, |&(_, length)| (2 * length).min(BAN_MAX));
        self.0.insert(leader, (now + length, length));
    }

    fn bans(&self, member: &Identity, now: Duration) -> bool {
        self.0.get(member).is_some_and(|&(until, _)| now < until)
    }
}

impl Pacemaker {
    /// The steps to the term that a joint leader should hand off to now, if any.
    ///
    /// One that `must` go names the first successor that `is_fit`. Otherwise it gives way to a better placed one, and
    /// once it has been `busy` for its tenure to one that is as well placed, so that nobody decides every rush.
    pub fn handoff(
        &self,
        cx: &Context,
        ledger: LedgerId,
        must: bool,
        busy: bool,
        is_fit: impl Fn(&Identity) -> bool,
    ) -> Option<u32> {
        let (pace, now) = (&self.paces[&ledger], cx.now.monotonic);
        let age = now.saturating_sub(pace.entered_at);
        if pace.view.1 > 0 || (age < TENURE_MIN && !must) {
            return None;
        }
        let placed = !cx.config.network.genesis().round_trips_ms.is_empty();
        let rank = |member: &Identity| cx.members.everyone().region_of(member).filter(|_| placed);
        let successors = (1..=SKIPS_MAX).map(|steps| (steps, Exit::Term.leader(cx, ledger, pace.view, steps)));
        let fit = successors.filter(|(_, next)| *next != cx.me && is_fit(next) && !self.evictions.bans(next, now));
        let best = fit.map(|(steps, next)| (rank(&next), steps)).min();
        let due =
            |&(next, _): &(Option<usize>, u32)| next < rank(&cx.me) || (next == rank(&cx.me) && busy && age >= TENURE);
        match must {
            true => Some(best.filter(|_| age >= TENURE_MIN).map_or(1, |(_, steps)| steps)),
            false => best.filter(due).map(|(_, steps)| steps),
        }
    }
}
