//! When a working leader gives way, and to whom. A handoff waits for no deadline.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Identity, LedgerId};

use super::Pacemaker;
use super::timeouts::{Exit, SKIPS_MAX};
use crate::context::Context;
use crate::durations::{BAN_MAX, BAN_MIN, TENURE, TENURE_MIN};

/// The leaders that were thrown out or left early: until when each gets no handoff, and how long that was. The best region may be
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

/// What the blocks of one view say against its leader's staying.
#[derive(Default)]
pub(super) struct Service {
    /// When the first and the last block were decided since a pause that no leader could make under load.
    spell: Option<(Duration, Duration)>,
    /// See [`chimera_types::Concerns::crowds_out`].
    pub has_crowded_out: bool,
}

impl Service {
    pub fn on_decided(&mut self, now: Duration) {
        let first = self.spell.filter(|&(_, last)| now < last + TENURE_MIN).map_or(now, |(first, _)| first);
        self.spell = Some((first, now));
    }

    /// A correct leader has handed off long before.
    pub fn is_overlong(&self) -> bool {
        self.spell.is_some_and(|(first, last)| last >= first + 2 * TENURE)
    }
}

/// How a leader is doing, by its own measure.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fitness {
    Idle,
    Busy,
    /// Its thread waits for a core, or can't keep up.
    Crowded,
    /// Its process is about to stop, or it can't hear.
    Unable,
}

impl Pacemaker {
    /// The steps to the term that a joint leader should hand off to now, if any: that of the best placed successor who
    /// `is_fit`. A busy leader gives way after its tenure, so that nobody decides every rush.
    pub fn handoff(
        &self,
        cx: &Context,
        ledger: LedgerId,
        fitness: Fitness,
        is_fit: impl Fn(&Identity) -> bool,
    ) -> Option<u32> {
        let (pace, now) = (&self.paces[&ledger], cx.now.monotonic);
        let age = now.saturating_sub(pace.entered_at);
        let tenure = match fitness {
            Fitness::Idle => Duration::MAX,
            Fitness::Busy => TENURE,
            // All may be crowded, and each handoff costs a round trip.
            Fitness::Crowded => TENURE.min(TENURE_MIN * (1 << pace.history.early_handoffs)),
            Fitness::Unable => Duration::ZERO,
        };
        if pace.view.1 > 0 || age < tenure.min(TENURE_MIN) {
            return None;
        }
        let placed = !cx.config.network.genesis().round_trips_ms.is_empty();
        let rank = |member: &Identity| cx.members.everyone().region_of(member).filter(|_| placed);
        let reach = if age >= TENURE_MIN { SKIPS_MAX } else { 1 };
        let successors = (1..=reach).map(|steps| (steps, Exit::Term.leader(cx, ledger, pace.view, steps)));
        let fit = successors.filter(|(_, next)| *next != cx.me && is_fit(next) && !self.evictions.bans(next, now));
        let will_do = |&(next, _): &(Option<usize>, u32)| {
            next < rank(&cx.me) || (age >= tenure && (fitness == Fitness::Unable || next == rank(&cx.me)))
        };
        let best = fit.map(|(steps, next)| (rank(&next), steps)).min().filter(will_do);
        best.map(|(_, steps)| steps).or((fitness == Fitness::Unable).then_some(1))
    }
}
