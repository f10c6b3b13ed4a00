//! When a working leader gives way, and to whom. A handoff waits for no deadline.

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Draft, Height, Identity, LedgerId, REQUESTS_PER_SNAPSHOT};

use super::Pacemaker;
use super::timeouts::{Exit, SKIPS_MAX};
use crate::TimeoutReason;
use crate::context::Context;
use crate::durations::{BAN_MAX, BAN_MIN, TENURE, TENURE_MIN};
use crate::outbox::Outbox;
use crate::peers::FailureDetector;

/// After a slight, this many terms go without another.
const TERMS_PER_SLIGHT: u32 = 2 * SKIPS_MAX;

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
    /// When the first and the last block or convoy came since a pause that no leader could make under load.
    spell: Option<(Duration, Duration)>,
    pub needless_requests: u64,
    /// The height of the first block, and whether a joint one has left too many since then unsettled.
    first: Option<Height>,
    has_left_unsettled: bool,
}

impl Service {
    pub fn on_work(&mut self, now: Duration) {
        let first = self.spell.filter(|&(_, last)| now < last + TENURE_MIN).map_or(now, |(first, _)| first);
        self.spell = Some((first, now));
    }

    pub fn on_decided(&mut self, cx: &Context, draft: &Draft) {
        self.on_work(cx.now.monotonic);
        // A correct leader leaves less than one window.
        let unsettled = draft.height.saturating_sub(draft.settled.max(*self.first.get_or_insert(draft.height)));
        self.has_left_unsettled |=
            draft.links.len() > 1 && !draft.is_merge() && unsettled > 2 * cx.config.timing.window;
    }

    fn has_lasted(&self, length: Duration) -> bool {
        self.spell.is_some_and(|(first, last)| last >= first + length)
    }

    /// Whether the leader must hand off now, or be voted out. Voters count lone blocks and convoys too.
    pub fn is_ending(&self) -> bool {
        self.has_lasted(2 * TENURE - TENURE_MIN)
    }

    /// Why the leader should go although its view works. A correct one hands off long before twice its tenure, and may need
    /// one snapshot for a reason that others can't see.
    pub fn objection(&self) -> Option<TimeoutReason> {
        [
            (self.has_left_unsettled, TimeoutReason::VerdictOmitted),
            (self.needless_requests > 2 * REQUESTS_PER_SNAPSHOT, TimeoutReason::NeedlessSnapshots),
            (self.has_lasted(2 * TENURE), TimeoutReason::TenureOver),
        ]
        .into_iter()
        .find_map(|(holds, reason)| holds.then_some(reason))
    }

    pub fn is_blameless(&self) -> bool {
        self.objection().is_none()
    }
}

/// Whether handoffs have lately passed over a validator that was up and as well placed. A correct leader does so only for
/// one that lags, and faulty ones could keep the lead among themselves that way.
#[derive(Default)]
pub(super) struct Slights {
    /// Whom the handoff to this term has passed over, and when they were probed.
    passed_over: Vec<Identity>,
    term: u32,
    probed_at: Option<Duration>,
    /// The last such term, of which one has answered.
    last: Option<u32>,
}

impl Slights {
    pub fn note(&mut self, passed_over: Vec<Identity>, term: u32) {
        *self = Slights { passed_over, term, probed_at: None, last: self.last };
    }

    pub fn review(&mut self, cx: &Context, outbox: &mut Outbox, detector: &mut FailureDetector) {
        if self.probed_at.is_none() && !self.passed_over.is_empty() {
            self.probed_at = Some(cx.now.monotonic);
            detector.probe(cx, outbox, self.passed_over.iter().copied());
        }
        if self.passed_over.iter().any(|peer| *peer == cx.me || detector.heard_at(peer) >= self.probed_at) {
            *self = Slights { last: Some(self.term), ..Slights::default() };
        }
    }
}

/// How a leader is doing, by its own measure.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Fitness {
    Idle,
    Busy,
    /// Its thread waits for a core, or can't keep up.
    Crowded,
    /// It is about to be voted out for its tenure, so a worse placed successor will do.
    Spent,
    /// Its process is about to stop, or it can't hear.
    Unable,
}

/// Lower is better placed. Without round trips all are alike.
pub(super) fn rank_of(cx: &Context, member: &Identity) -> Option<usize> {
    cx.members.everyone().region_of(member).filter(|_| !cx.config.network.genesis().round_trips_ms.is_empty())
}

impl Pacemaker {
    /// The successors whom a handoff of so many `steps` passes over for no reason that is known here, with their own steps.
    pub(super) fn passed_over(
        &self,
        cx: &Context,
        ledger: LedgerId,
        steps: u32,
    ) -> impl Iterator<Item = (u32, Identity)> {
        let leader = move |steps| Exit::Term.leader(cx, ledger, self.view(ledger), steps);
        let least = rank_of(cx, &leader(steps));
        (1..steps.min(SKIPS_MAX)).map(move |steps| (steps, leader(steps))).filter(move |(_, next)| {
            *next != leader(0) && rank_of(cx, next) <= least && !self.evictions.bans(next, cx.now.monotonic)
        })
    }

    /// How many of a handoff's `steps` get this validator's vote.
    pub(super) fn fair_handoff(&self, cx: &Context, ledger: LedgerId, steps: u32) -> u32 {
        let is_too_soon =
            self.slights.last.is_some_and(|last| self.view(ledger).0 < last.saturating_add(TERMS_PER_SLIGHT));
        self.passed_over(cx, ledger, steps).find(|_| is_too_soon).map_or(steps, |(steps, _)| steps)
    }

    /// The steps of the handoff under way, carried past successors that are gone. `Err` has the steps to one of whom it
    /// is too soon to tell. Only the leader's own choice is taken to be up without a sign of life.
    pub(super) fn live_handoff(
        &self,
        cx: &Context,
        detector: &FailureDetector,
        ledger: LedgerId,
    ) -> Option<Result<u32, u32>> {
        let pace = &self.paces[&ledger];
        let (least, leader) = (pace.handoff?, |steps| Exit::Term.leader(cx, ledger, pace.view, steps));
        let will_do = |&steps: &u32| leader(steps) != leader(0) && !detector.is_suspected(cx, &leader(steps));
        let Some(steps) = (least..=SKIPS_MAX).find(will_do) else { return Some(Ok(least)) };
        let is_up = leader(steps) == cx.me || detector.heard_at(&leader(steps)) >= pace.substitute_since;
        Some(if is_up { Ok(steps) } else { Err(steps) })
    }

    pub fn is_tenure_ending(&self, ledger: LedgerId) -> bool {
        self.paces[&ledger].service.is_ending()
    }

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
            Fitness::Spent | Fitness::Unable => Duration::ZERO,
        };
        // A sole validator would succeed itself again and again, and leave each term's block undecided.
        if pace.view.1 > 0 || age < tenure.min(TENURE_MIN) || cx.members.validator_count() == 1 {
            return None;
        }
        let rank = |member: &Identity| rank_of(cx, member);
        let reach = if age >= TENURE_MIN { SKIPS_MAX } else { 1 };
        let successors = (1..=SKIPS_MAX).map(|steps| (steps, Exit::Term.leader(cx, ledger, pace.view, steps)));
        let mut fit = successors.filter(|(_, next)| *next != cx.me && is_fit(next));
        let eligible = fit.clone().filter(|(steps, next)| *steps <= reach && !self.evictions.bans(next, now));
        let will_do = |&(next, _): &(Option<usize>, u32)| {
            next < rank(&cx.me) || (age >= tenure && (fitness >= Fitness::Spent || next == rank(&cx.me)))
        };
        let best = eligible.map(|(steps, next)| (rank(&next), steps)).min().filter(will_do);
        let last_resort = (fitness == Fitness::Unable).then(|| fit.next().map_or(1, |(steps, _)| steps));
        best.map(|(_, steps)| steps).or(last_resort)
    }
}
