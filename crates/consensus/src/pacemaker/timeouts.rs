//! Casts and repeats one ledger's timeout votes. They bind nobody, so they aren't logged.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use chimera_types::{Ballot, Hash, Identity, Kind, LedgerId, Share, Statement, Vote};

use super::View;
use crate::Message;
use crate::context::Context;
use crate::durations::{COLLECTORS_TURN, TIMEOUT_REPEAT_MAX, TIMEOUT_REPEAT_MIN};
use crate::outbox::Outbox;
use crate::peers::FailureDetector;

/// How many of the next views' leaders may be passed over at once, and how many are probed together.
pub(super) const SKIPS_MAX: u32 = 6;
pub(super) const PROBED_TOGETHER: u32 = 3;
/// How many more validators each repeat goes to, in case those before were faulty.
const COLLECTORS_PER_ATTEMPT: usize = 2;

/// The two ways out of a view.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Exit {
    Term,
    Round,
}

impl Exit {
    /// The way that a failed view is left first.
    pub fn first_from((_, round): View) -> Exit {
        if round == 0 { Exit::Term } else { Exit::Round }
    }

    pub fn after(self, (term, round): View, steps: u32) -> View {
        match self {
            Exit::Term => (term.saturating_add(steps), 0),
            Exit::Round => (term, round.saturating_add(steps)),
        }
    }

    pub fn leader(self, cx: &Context, ledger: LedgerId, view: View, steps: u32) -> Identity {
        cx.members.leader_at(ledger, self.after(view, steps))
    }

    /// The steps to the first view whose leader has been heard `since`, passing over those who are suspected. `Err` has
    /// the steps to a leader of whom it is too soon to tell.
    pub fn first_live(
        self,
        cx: &Context,
        detector: &FailureDetector,
        ledger: LedgerId,
        view: View,
        since: Option<Duration>,
    ) -> Result<u32, u32> {
        let leader = |steps| self.leader(cx, ledger, view, steps);
        let heard = |steps| leader(steps) == cx.me || detector.heard_at(&leader(steps)) >= since;
        // Those who are next speak up when they miss the leader, so one who hasn't while a later one has is gone too.
        let silent = detector.is_silent(cx, &cx.members.leader_at(ledger, view));
        let spoke = |&steps: &u32| leader(steps) != cx.me && heard(steps) && !detector.is_suspected(cx, &leader(steps));
        if let Some(last) = (1..=PROBED_TOGETHER).find(spoke).filter(|_| silent) {
            return Ok((1..last).find(|&steps| leader(steps) == cx.me).unwrap_or(last));
        }
        // If all are suspected, this validator is probably the one that is cut off.
        let Some(steps) = (1..=SKIPS_MAX).find(|&steps| !detector.is_suspected(cx, &leader(steps))) else {
            return Ok(1);
        };
        if heard(steps) { Ok(steps) } else { Err(steps) }
    }
}

/// The votes for one way out of the current view.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Timeouts {
    steps: u32,
    attempts: usize,
    next_at: Duration,
}

impl Timeouts {
    pub fn is_cast(&self) -> bool {
        self.attempts > 0
    }

    /// Returns the number of the attempt, if votes for this many steps should go out now.
    pub fn take_turn(&mut self, steps: u32, detector: &FailureDetector, now: Duration) -> Option<usize> {
        if now < self.next_at && steps <= self.steps {
            return None;
        }
        (self.steps, self.attempts) = (steps, self.attempts + 1);
        let pause = detector.slowed(TIMEOUT_REPEAT_MIN) * self.attempts.min(100) as u32 + detector.ambient_delay();
        self.next_at = now + pause.min(detector.slowed(TIMEOUT_REPEAT_MAX));
        Some(self.attempts - 1)
    }
}

/// This validator's timeout votes in one view. Each goes out many times, and is signed once.
#[derive(Default)]
pub(super) struct Signed(BTreeMap<Ballot, Share>);

impl Signed {
    fn vote(&mut self, cx: &Context, ballot: Ballot) -> Vote {
        let statement = Statement { kind: Kind::Timeout, ballot: ballot.clone(), height: 0, block: Hash::ZERO };
        let network = &cx.config.network;
        let sign = || cx.config.secret.share(network.scheme(), &statement.digest(network, cx.config.partition));
        let share = *self.0.entry(ballot).or_insert_with(sign);
        Vote::new(statement, share)
    }
}

/// Where one ledger's timeout votes go.
pub(super) struct Address<'a> {
    pub ledger: LedgerId,
    pub view: View,
    pub aggregators: &'a [Identity],
}

impl Address<'_> {
    /// Probes the leaders of the views that lie these steps ahead.
    pub fn probe(
        &self,
        cx: &Context,
        outbox: &mut Outbox,
        detector: &mut FailureDetector,
        exit: Exit,
        steps: RangeInclusive<u32>,
    ) {
        detector.probe(cx, outbox, steps.map(|steps| exit.leader(cx, self.ledger, self.view, steps)));
    }
}

/// Votes for each view up to `steps` ahead, so that validators who pass over different leaders still agree on one.
///
/// The votes go to those who will lead and to the aggregators, and each repeat to a few more validators in turn. A
/// collector that sees a third relays their sum, so the traffic stays linear in the number of validators.
pub(super) fn cast(
    cx: &Context,
    outbox: &mut Outbox,
    address: &Address,
    signed: &mut Signed,
    exit: Exit,
    steps: u32,
    attempt: usize,
) {
    let &Address { ledger, view, aggregators } = address;
    let mut to: Vec<_> = (1..=steps + 1).map(|steps| exit.leader(cx, ledger, view, steps)).collect();
    to.extend(aggregators);
    if attempt > 0 {
        // Voters don't count attempts in step, but the clock gives them the same collectors for a while.
        let own = cx.members.placement(&cx.members.ballot_at(ledger, Exit::Round.after(view, 1)));
        for turn in [(cx.now.wall_ms / COLLECTORS_TURN.as_millis() as u64) as usize, attempt] {
            to.extend((0..COLLECTORS_PER_ATTEMPT).map(|place| own.member(turn * COLLECTORS_PER_ATTEMPT + place)));
        }
    }
    // The highest goes first, so that its certificate is the first to form.
    for (term, round) in (1..=steps).rev().map(|steps| exit.after(view, steps)) {
        let ballot = Ballot { term, round, sets: vec![cx.sets().latest(ledger).id] };
        outbox.send(to.iter().copied(), Message::Vote(signed.vote(cx, ballot), Vec::new()));
    }
}
