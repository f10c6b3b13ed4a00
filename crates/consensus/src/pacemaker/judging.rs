//! Judges a view, and chooses the timeout votes to cast against it.

use std::time::Duration;

use chimera_types::{Ballot, Identity, LedgerId};

use super::tenure::rank_of;
use super::timeouts::{self, Address, Exit, PROBED_TOGETHER, SKIPS_MAX, Timeouts};
use super::{Pace, Pacemaker, SHORT_VIEW_DEADLINES, STRIKES_MAX, STRIKES_PER_FAILURE, Situation};
use crate::context::Context;
use crate::durations::{
    SETTLE_INTERVAL, SOLO_WORK_MAX, TIMEOUT_REPEAT_MAX, VERDICT_QUESTION_LIFETIME, progress_deadline,
};
use crate::outbox::Outbox;
use crate::peers::FailureDetector;
use crate::{Note, TimeoutReason};

const SOLO_DOUBLINGS_MAX: u32 = 3;

impl Pace {
    fn timeouts(&mut self, exit: Exit) -> &mut Timeouts {
        if exit == Exit::Term { &mut self.for_term } else { &mut self.for_round }
    }

    fn is_voting(&self) -> bool {
        self.for_term.is_cast() || self.for_round.is_cast()
    }
}

impl Pacemaker {
    /// Who will lead next, if the current leader is silent or hands off.
    pub fn heir(&self, cx: &Context, detector: &FailureDetector, ledger: LedgerId) -> Option<Identity> {
        let pace = &self.paces[&ledger];
        let leader = self.leader(cx, ledger);
        let gone = detector.is_suspected(cx, &leader);
        let exit = Exit::first_from(pace.view);
        let since = detector.overdue_at(cx, &leader).filter(|_| detector.is_silent(cx, &leader));
        let live = || exit.first_live(cx, detector, ledger, pace.view, since);
        let (Ok(steps) | Err(steps)) = self.live_handoff(cx, detector, ledger).or(gone.then(live))?;
        Some(exit.leader(cx, ledger, pace.view, steps))
    }

    pub fn wants_another_view(&self, ledger: LedgerId) -> bool {
        self.paces[&ledger].is_voting()
    }

    pub fn may_lead_soon(&self, cx: &Context, ledger: LedgerId) -> bool {
        let view = self.view(ledger);
        let exit = Exit::first_from(view);
        (1..=SKIPS_MAX).any(|steps| exit.leader(cx, ledger, view, steps) == cx.me)
    }

    /// When the leader's silence will call for the next look.
    pub fn next_look_at(&self, cx: &Context, detector: &FailureDetector, ledger: LedgerId) -> Option<Duration> {
        let (pace, leader) = (&self.paces[&ledger], self.leader(cx, ledger));
        let next = (1..=SKIPS_MAX)
            .filter(|_| pace.doubted_at.is_some())
            .map(|steps| Exit::Term.leader(cx, ledger, pace.view, steps));
        let verdicts = next.chain([leader]).filter_map(|peer| detector.suspected_at(cx, &peer));
        verdicts.chain(late_at(cx, detector, &leader)).filter(|&at| at > cx.now.monotonic).min()
    }

    /// A partner's old timeout votes can certify several terms after it has gone, and those must not restart the wait.
    fn has_lost_partner(&self, cx: &Context, detector: &FailureDetector, ledger: LedgerId) -> bool {
        let (history, wait) = (&self.paces[&ledger].history, self.certificate_wait(cx, detector, ledger));
        history.lacks_partner && history.stuck_since.is_some_and(|at| cx.now.monotonic >= detector.end_of(at, wait))
    }

    /// How long a term's certificate is awaited before the ledger goes solo.
    fn certificate_wait(&self, cx: &Context, detector: &FailureDetector, ledger: LedgerId) -> Duration {
        let history = &self.paces[&ledger].history;
        if history.lacks_partner && !history.starting {
            // Partners that only this leader can't hear have voted by then.
            detector.patience(cx) / 2
        } else if history.solo_spells > 0 {
            detector.patience(cx)
        } else {
            self.deadline(cx, detector, ledger)
        }
    }

    /// Why a ledger's view has failed, if it has. (Rule 2.)
    fn failure(
        &self,
        cx: &Context,
        detector: &FailureDetector,
        ledger: LedgerId,
        situation: &Situation,
    ) -> Option<TimeoutReason> {
        let (pace, now) = (&self.paces[&ledger], cx.now.monotonic);
        let (leader, deadline) = (self.leader(cx, ledger), self.deadline(cx, detector, ledger));
        let expired = |since: Duration| now >= detector.end_of(since, deadline + situation.lag);
        // A standby sees progress late. But a leader that lacks a partner makes none, and no repair of its route will help.
        let is_stalled = |since: Duration| match pace.history.lacks_partner {
            true => now >= detector.end_of(since, deadline * 2 / 3 + situation.lag),
            false => expired(since + SETTLE_INTERVAL * u32::from(pace.rested)),
        };
        // An idle partition waits for the missing heartbeat, so that busy ones have the CPU for their changes first.
        let missed = pace.busy_since.or(situation.omitted_since).is_some() || cx.has_convoys();
        // After a stall of this validator's own, the heartbeats are probably waiting to be read.
        let has_listened = pace.noticed_at.is_some_and(|at| now >= at + detector.margin(cx) / 2);
        let apart = pace.view.1 == 0 && self.paces.values().any(|other| other.view != pace.view);
        [
            (missed && detector.is_down(cx, &leader) && !situation.is_lent, TimeoutReason::LeaderDown),
            (detector.is_silent(cx, &leader) && has_listened && !situation.is_lent, TimeoutReason::LeaderSilent),
            (
                pace.busy_since.is_some_and(|since| is_stalled(since.max(pace.history.progressed_at))),
                TimeoutReason::NoProgress,
            ),
            // A view's first blocks may be old ones, which hold no new entry.
            (
                situation.omitted_since.is_some_and(|since| {
                    expired(since.max(pace.entered_at + deadline).max(pace.history.rejoining_at.unwrap_or_default()))
                }),
                TimeoutReason::EntryOmitted,
            ),
            // The leader may have had to ask for it.
            (
                pace.verdict.awaited_since().is_some_and(|since| expired(since + VERDICT_QUESTION_LIFETIME)),
                TimeoutReason::VerdictOmitted,
            ),
            // Unless others have made a polka of them, only a new leader's blocks will do, however slow everyone is.
            (
                situation.refusing_since.is_some_and(|since| {
                    now >= since.max(pace.history.progressed_at) + progress_deadline(cx.config.timing.timeout)
                }),
                TimeoutReason::BlocksRefused,
            ),
            (self.has_lost_partner(cx, detector, ledger), TimeoutReason::PartnerAbsent),
            // The process has found that out once, for all of its partitions.
            (
                pace.view.1 == 0 && !cx.known_dark.is_empty() && (missed || situation.has_block_due),
                TimeoutReason::PartnerAbsent,
            ),
            (pace.view.1 == 0 && self.misses_a_side(cx, detector, ledger), TimeoutReason::PartnerAbsent),
            (apart, TimeoutReason::PartnerLeft),
            (situation.restarted, TimeoutReason::Restarted),
            (pace.view.1 == 0 && situation.shunned, TimeoutReason::PartnerBeyondBound),
        ]
        .into_iter()
        .find_map(|(holds, reason)| holds.then_some(reason))
    }

    /// Why a new term would be better than a working view, if it would. (Rule 4.)
    fn preference(
        &self,
        cx: &Context,
        detector: &FailureDetector,
        ledger: LedgerId,
        situation: &Situation,
    ) -> Option<TimeoutReason> {
        let (pace, timeout) = (&self.paces[&ledger], cx.config.timing.timeout);
        let age = cx.now.monotonic.saturating_sub(pace.entered_at);
        if pace.view.1 > 0 {
            let spells = pace.history.solo_spells.saturating_sub(1).min(SOLO_DOUBLINGS_MAX);
            let least = timeout * (1 << spells) * situation.reluctance;
            let served = !pace.owes_block && (situation.omitted_since.is_none() || age >= least + SOLO_WORK_MAX);
            return ((pace.keeps_term_vote || (served && age >= least))
                && !cx.members.is_split()
                && !cx.members.lacks_a_side())
            .then_some(TimeoutReason::SoloWorkDone);
        }
        if situation.is_lent {
            let objection = pace.service.objection().filter(|&reason| reason != TimeoutReason::TenureOver);
            return objection.or(situation.is_bulky.then_some(TimeoutReason::TooBusyForConvoys));
        }
        let slow = detector.is_slow(&self.leader(cx, ledger));
        let handoff = pace.handoff.map(|_| TimeoutReason::Handoff);
        let objection = pace.service.objection().or(pace.objection_to_captain(cx.now.monotonic));
        handoff.or(slow.then_some(TimeoutReason::LeaderSlow)).or(objection)
    }

    /// Judges one of this validator's ledgers, and casts or repeats its timeout votes. (Rules 2 to 5.)
    pub fn on_timer(
        &mut self,
        cx: &Context,
        outbox: &mut Outbox,
        detector: &mut FailureDetector,
        ledger: LedgerId,
        situation: &Situation,
        aggregators: &[Identity],
    ) {
        self.slights.review(cx, outbox, detector);
        let (now, pace) = (cx.now.monotonic, self.pace(ledger));
        pace.history.partly_rejoining = situation.partly_rejoining;
        // No leader can do anything for the first term until every side has begun.
        if cx.members.lacks_a_side() && !situation.shunned {
            return;
        }
        if situation.rejoining {
            (pace.history.rejoining_at, pace.busy_since, pace.doubted_at) = (Some(now), None, None);
            pace.verdict.update(situation.unrecorded_verdict.as_ref(), false, now);
            // The view can't go on, so it is changed while the last witnesses are awaited. The next leader may be one.
            let (view, exit) = (pace.view, Exit::first_from(pace.view));
            if situation.restarted
                && !situation.shunned
                && let Some(attempt) = pace.timeouts(exit).take_turn(1, detector, now)
            {
                timeouts::cast(cx, outbox, &Address { ledger, view, aggregators }, &mut pace.signed, exit, 1, attempt);
            }
            return;
        }
        let busy = situation.undecided || pace.owes_block || pace.promised_at.is_some();
        pace.busy_since = pace.busy_since.or(Some(now)).filter(|_| busy);
        pace.verdict.update(situation.unrecorded_verdict.as_ref(), situation.affords_empty_blocks, now);
        pace.rested |= situation.stands_by;
        // A new leader takes a moment to hear from everyone.
        let has_heard_all = now >= pace.entered_at + detector.patience(cx) / 2;
        let word = situation.lacks_partner.filter(|&lacks| !lacks || has_heard_all);
        pace.history.lacks_partner = word.unwrap_or(pace.history.lacks_partner);
        let failure = self.failure(cx, detector, ledger, situation);
        if situation.is_lent {
            self.pace(ledger).watch_captain(situation, failure, now.saturating_sub(detector.margin(cx)));
        }
        let reason = failure.or_else(|| self.preference(cx, detector, ledger, situation));
        let (failure, reason) =
            if self.hold_back(cx, ledger, situation, reason) { (None, None) } else { (failure, reason) };
        let address = Address { ledger, view: self.view(ledger), aggregators };
        self.doubt(cx, outbox, detector, &address, failure.is_some());

        let exits = if reason.is_some() { self.exits(cx, detector, ledger, situation, failure) } else { Vec::new() };
        let was_voting = self.paces[&ledger].is_voting();
        for exit in [Exit::Term, Exit::Round] {
            match exits.contains(&exit) {
                true => self.vote(cx, outbox, detector, &address, (exit, &exits), (failure, reason)),
                false => *self.pace(ledger).timeouts(exit) = Timeouts::default(),
            }
        }
        if let Some(reason) = reason.filter(|_| !was_voting && self.paces[&ledger].is_voting()) {
            outbox.note(Note::TimedOut(reason));
        }
    }

    /// Notes since when the leader has been late, or its view has failed. The next leaders are probed, and speak up, while
    /// it is only late, so that everyone knows who is there by the time it counts as silent. (Rule 5.)
    fn doubt(
        &mut self,
        cx: &Context,
        outbox: &mut Outbox,
        detector: &mut FailureDetector,
        address: &Address,
        failed: bool,
    ) {
        let (ballot, now, exit) = (self.ballot(cx, address.ledger), cx.now.monotonic, Exit::first_from(address.view));
        let (pace, leader) = (self.pace(address.ledger), cx.members.leader(&ballot));
        let late = late_at(cx, detector, &leader).is_some_and(|at| now >= at);
        if pace.doubted_at.is_none() && (late || failed) {
            address.probe(cx, outbox, detector, exit, 1..=PROBED_TOGETHER);
            if late && (1..=PROBED_TOGETHER).any(|steps| exit.leader(cx, address.ledger, address.view, steps) == cx.me)
            {
                detector.probe(cx, outbox, cx.members.placement(&ballot).members());
            }
        }
        let missed_at = detector.overdue_at(cx, &leader).filter(|_| late).unwrap_or(now);
        pace.doubted_at = pace.doubted_at.or(Some(missed_at)).filter(|_| late || failed);
        pace.noticed_at = pace.noticed_at.or(Some(now)).filter(|_| late);
        pace.failed_at = pace.failed_at.or(Some(now)).filter(|_| failed);
        let is_stuck = pace.view.1 == 0 && (failed || pace.owes_block);
        pace.history.stuck_since = pace.history.stuck_since.or(pace.failed_at).filter(|_| is_stuck);
    }

    /// The ways out of a view that this validator has reason to leave. (Rules 3 and 4.)
    fn exits(
        &self,
        cx: &Context,
        detector: &FailureDetector,
        ledger: LedgerId,
        situation: &Situation,
        failure: Option<TimeoutReason>,
    ) -> Vec<Exit> {
        let (pace, shared) = (&self.paces[&ledger], cx.ledgers().len() > 1);
        let gone = matches!(failure, Some(TimeoutReason::LeaderDown | TimeoutReason::LeaderSilent));
        let strikes = pace.history.strikes + if gone { 1 } else { STRIKES_PER_FAILURE };
        let is_hopeless = situation.shunned || !cx.known_dark.is_empty();
        let alone = shared && (pace.view.1 > 0 || strikes >= STRIKES_MAX || situation.needs_solo || is_hopeless);
        let wait = self.certificate_wait(cx, detector, ledger);
        let has_waited =
            |time: Duration| pace.failed_at.is_some_and(|at| cx.now.monotonic >= detector.end_of(at, time));
        let for_round = shared
            && (has_waited(if alone { Duration::ZERO } else { wait }) || self.has_lost_partner(cx, detector, ledger));
        // A round that gets no certificate may lack only validators who are waiting in the next term.
        let for_term = !is_hopeless
            && !situation.partly_rejoining
            && (failure.is_none() || !alone || has_waited(SHORT_VIEW_DEADLINES * wait));
        [for_term.then_some(Exit::Term), for_round.then_some(Exit::Round)].into_iter().flatten().collect()
    }

    /// Casts or repeats the votes for one of the `exits`, once it is known how many leaders to pass over. (Rule 5.)
    fn vote(
        &mut self,
        cx: &Context,
        outbox: &mut Outbox,
        detector: &mut FailureDetector,
        address: &Address,
        (exit, exits): (Exit, &[Exit]),
        (failure, reason): (Option<TimeoutReason>, Option<TimeoutReason>),
    ) {
        let handoff = self.live_handoff(cx, detector, address.ledger).filter(|_| failure.is_none());
        let (&Address { ledger, view, .. }, pace) = (address, self.pace(address.ledger));
        // A broken connection shows that one process has ended, and its successor is most likely there.
        let since = pace.doubted_at.filter(|_| failure != Some(TimeoutReason::LeaderDown));
        let steps = match handoff.unwrap_or_else(|| exit.first_live(cx, detector, ledger, view, since)) {
            // Partners that were dark would only vote for the next term.
            _ if exit == Exit::Term && (view.1 > 0 || exits.contains(&Exit::Round)) => 1,
            // The next term may be that same captain's, in the partition and on its base chain.
            Ok(steps) if pace.is_starved || pace.objection_to_captain(cx.now.monotonic).is_some() => {
                let leader = |steps| exit.leader(cx, ledger, view, steps);
                (steps..=SKIPS_MAX).find(|&steps| leader(steps) != leader(0)).unwrap_or(steps)
            }
            // Nobody has failed, and a worse placed leader would hand off again amid the flood.
            Ok(steps) if reason == Some(TimeoutReason::TooBusyForConvoys) => {
                let leader = |steps| exit.leader(cx, ledger, view, steps);
                let live = (steps..=SKIPS_MAX).filter(|&steps| !detector.is_suspected(cx, &leader(steps)));
                live.min_by_key(|&steps| rank_of(cx, &leader(steps))).unwrap_or(steps)
            }
            Ok(steps) => steps,
            Err(steps) => {
                if detector.overdue_at(cx, &exit.leader(cx, ledger, view, steps)).is_none() {
                    address.probe(cx, outbox, detector, exit, steps..=SKIPS_MAX.min(steps + PROBED_TOGETHER - 1));
                }
                return;
            }
        };
        let Some(attempt) = pace.timeouts(exit).take_turn(steps, detector, cx.now.monotonic) else {
            return;
        };
        timeouts::cast(cx, outbox, address, &mut pace.signed, exit, steps, attempt);
        if failure.is_some() {
            address.probe(cx, outbox, detector, exit, 1..=steps);
            // Most votes for a term have their certificate before the first repeat.
            if exit == Exit::Term && attempt == 1 && cx.ledgers().len() > 1 {
                address.probe(cx, outbox, detector, Exit::Round, 1..=PROBED_TOGETHER);
            }
        }
    }

    /// This validator's ledgers that would follow others' timeout votes for a ballot of one ledger, and don't vote that
    /// way already. A ledger joins over a third of itself, and in round 0 seconds a partner's quorum for a term. (Rule 6.)
    pub fn would_follow(&self, cx: &Context, ballot: &Ballot, is_quorum: bool) -> Vec<LedgerId> {
        let follows = |&ledger: &LedgerId| {
            let (pace, own) = (&self.paces[&ledger], ballot.sets[0] == cx.sets().latest(ledger).id);
            // Others' complaints may be from before it could vote.
            if pace.history.rejoining_at.is_some_and(|at| cx.now.monotonic < at + cx.config.timing.timeout) {
                return false;
            }
            let seconds = is_quorum && pace.view.1 == 0 && pace.history.strikes + STRIKES_PER_FAILURE < STRIKES_MAX;
            match ballot.is_joint() {
                true if pace.history.partly_rejoining => false,
                true => pace.view.0 < ballot.term && !pace.for_term.is_cast() && (own || seconds),
                false => {
                    own && Exit::Round.after(pace.view, 1) == (ballot.term, ballot.round) && !pace.for_round.is_cast()
                }
            }
        };
        cx.mine().iter().copied().filter(follows).collect()
    }

    /// Whether a ledger has just seen proof of votes that it would follow the same way, and so needs none of these.
    pub fn has_proof(&self, cx: &Context, ledger: LedgerId, ballot: &Ballot) -> bool {
        cx.now.monotonic < self.paces[&ledger].proven_until[usize::from(ballot.is_joint())]
    }

    pub fn on_proof(&mut self, cx: &Context, detector: &FailureDetector, ledger: LedgerId, ballot: &Ballot) {
        self.pace(ledger).proven_until[usize::from(ballot.is_joint())] =
            cx.now.monotonic + detector.slowed(TIMEOUT_REPEAT_MAX);
    }

    /// Casts one such vote. It isn't repeated, since the collector shows the others' again for as long as they are.
    pub fn follow(
        &mut self,
        cx: &Context,
        outbox: &mut Outbox,
        ledger: LedgerId,
        ballot: &Ballot,
        collectors: &[Identity],
    ) {
        let (view, exit) = (self.view(ledger), if ballot.is_joint() { Exit::Term } else { Exit::Round });
        let address = Address { ledger, view, aggregators: collectors };
        timeouts::cast(cx, outbox, &address, &mut self.pace(ledger).signed, exit, 1, 0);
    }
}

/// When a leader's heartbeat is late enough to ask after its successors.
pub(super) fn late_at(cx: &Context, detector: &FailureDetector, leader: &Identity) -> Option<Duration> {
    Some(detector.overdue_at(cx, leader)? + detector.margin(cx) / 5)
}
