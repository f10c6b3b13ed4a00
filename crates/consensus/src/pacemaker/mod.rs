//! Decides when a view has failed, and which comes next. None of this bears on safety.
//!
//! Each ledger has a view: a term, and a round that is 0 while the term is joint. A *timeout vote* names one ledger and
//! counts only for it. It is for a later term or for a later round, and a validator may cast both. One ledger's quorum is
//! a round's *timeout certificate*, and one of every ledger is a term's. The numbers cite "Changing the leader" in
//! `docs/protocol.md`.

mod certificates;
mod tenure;
#[cfg(test)]
mod tests;
mod timeouts;

use std::collections::BTreeMap;
use std::time::Duration;

use chimera_types::{Ballot, Block, Identity, LedgerId, Quorum};

use self::certificates::{TermQuorums, is_credible};
use self::tenure::Evictions;
pub(crate) use self::tenure::Fitness;
use self::timeouts::{Address, Exit, PROBED_TOGETHER, SKIPS_MAX, Timeouts};
use crate::context::Context;
use crate::durations::{BACKOFF_DECAY, SETTLE_INTERVAL, SOLO_WORK_MAX, TENURE, TENURE_MIN, progress_deadline};
use crate::outbox::Outbox;
use crate::peers::FailureDetector;
use crate::{Note, TimeoutReason};

/// A term and a round.
pub(crate) type View = (u32, u32);

/// A ledger stops trying its partners' leaders after five failed terms. One whose leader was silent counts a third as
/// much: it costs little time, and with a third of the validators gone several in a row are likely.
const STRIKES_MAX: u32 = 15;
const STRIKES_PER_FAILURE: u32 = 3;
const DOUBLINGS_MAX: u32 = 4;
/// A view that fails within this many deadlines suggests that the deadline is too short.
const SHORT_VIEW_DEADLINES: u32 = 4;
/// Until a block is decided after a start, everyone may be starting, with every connection to make.
const DOUBLINGS_AT_START: u32 = 2;
const SOLO_DOUBLINGS_MAX: u32 = 3;
const EARLY_HANDOFFS_MAX: u32 = 3;

/// What the pacemaker needs to know of one ledger's chain and of the work that waits.
#[derive(Default)]
pub(crate) struct Situation {
    /// This validator is still rejoining. It doesn't judge a leader then, since its own votes may be what is missing.
    pub rejoining: bool,
    pub rests: bool,
    pub undecided: bool,
    /// Since when the leader has left out an entry that this validator vouches for.
    pub omitted_since: Option<Duration>,
    /// This validator has come back on the strength of its log, and may not vote again in the view.
    pub restarted: bool,
    /// How late this validator is sent blocks, as a standby.
    pub lag: Duration,
    /// A partner has signed rival sets or overdrawn its quota, so no joint ballot gets a vote.
    pub shunned: bool,
    /// No term can build on the ledger's highest polka.
    pub needs_solo: bool,
    /// How many times as long as usual a solo round should last.
    pub reluctance: u32,
}

/// What outlasts a ledger's views.
#[derive(Default, Clone, Copy)]
struct History {
    progressed_at: Duration,
    /// No view has decided a block since this replica started.
    starting: bool,
    /// When this validator was last rejoining.
    rejoining_at: Option<Duration>,
    /// For the terms that have failed since one did its work.
    strikes: u32,
    /// Views that have failed in quick succession under a live leader. From the second on, each doubles the deadline.
    backoff: u32,
    /// Times gone solo since the last commit, and rounds that have failed in a row.
    solo_spells: u32,
    failed_rounds: u32,
    /// Handoffs since a leader served its whole tenure.
    early_handoffs: u32,
}

/// One ledger's current view.
#[derive(Default)]
struct Pace {
    view: View,
    /// What shows that the ledger entered it.
    certificate: Vec<Quorum>,
    history: History,
    entered_at: Duration,
    /// It must still decide a block of its own kind. After a restart nothing shows whether it has.
    owes_block: bool,
    /// When it first did, or when the back-off last shrank since.
    fruitful_at: Option<Duration>,
    /// It ends an outage, so it has connections to make, blocks to fetch and a merge to decide before any entry.
    merging: bool,
    /// When the last proposal came, if it promised another.
    promised_at: Option<Duration>,
    /// Since when there has been something to decide.
    busy_since: Option<Duration>,
    /// This validator has rested, and so sees no polkas, only the decisions that proposals bring now and then.
    rested: bool,
    /// The steps to the term that the leader hands off to.
    handoff: Option<u32>,
    /// When this validator first saw that the leader was late.
    noticed_at: Option<Duration>,
    /// Since when the leader has been in doubt, and since when the view has failed.
    doubted_at: Option<Duration>,
    failed_at: Option<Duration>,
    for_term: Timeouts,
    for_round: Timeouts,
}

pub(crate) struct Pacemaker {
    paces: BTreeMap<LedgerId, Pace>,
    term_quorums: TermQuorums,
    evictions: Evictions,
}

impl Pacemaker {
    pub fn new(cx: &Context) -> Pacemaker {
        let paces = cx.ledgers().iter().map(|&ledger| (ledger, Pace::default())).collect();
        Pacemaker { paces, term_quorums: TermQuorums::default(), evictions: Evictions::default() }
    }

    /// Keeps only the views, once the log has been replayed.
    pub fn restart(&mut self, cx: &Context) {
        for pace in self.paces.values_mut() {
            *pace = Pace {
                view: pace.view,
                certificate: std::mem::take(&mut pace.certificate),
                entered_at: cx.now.monotonic,
                history: History { starting: true, ..History::default() },
                ..Pace::default()
            };
        }
        self.evictions = Evictions::default();
    }

    fn pace(&mut self, ledger: LedgerId) -> &mut Pace {
        self.paces.get_mut(&ledger).expect("only the partition's ledgers get this far")
    }

    pub fn view(&self, ledger: LedgerId) -> View {
        self.paces[&ledger].view
    }

    pub fn ballot(&self, cx: &Context, ledger: LedgerId) -> Ballot {
        cx.members.ballot_at(ledger, self.view(ledger))
    }

    pub fn certificate(&self, ledger: LedgerId) -> &[Quorum] {
        &self.paces[&ledger].certificate
    }

    pub fn progressed_at(&self, ledger: LedgerId) -> Duration {
        self.paces[&ledger].history.progressed_at
    }

    pub fn promised_at(&self, ledger: LedgerId) -> Option<Duration> {
        self.paces[&ledger].promised_at
    }

    /// Whether the view has decided a block of its own kind.
    pub fn is_fruitful(&self, ledger: LedgerId) -> bool {
        self.paces[&ledger].fruitful_at.is_some()
    }

    pub fn failed_rounds(&self, ledger: LedgerId) -> u32 {
        self.paces[&ledger].history.failed_rounds
    }

    /// Whether the view's first block, or a promised one, is outstanding, or this validator wants another view.
    pub fn is_waiting(&self, ledger: LedgerId) -> bool {
        let pace = &self.paces[&ledger];
        pace.owes_block || pace.promised_at.or(pace.busy_since).or(pace.doubted_at).is_some()
    }

    /// Whether a ballot is later than the one that any of its ledgers is in.
    pub fn is_ahead(&self, ballot: &Ballot) -> bool {
        ballot
            .ledgers()
            .any(|ledger| self.paces.get(&ledger).is_some_and(|pace| pace.view < (ballot.term, ballot.round)))
    }

    /// Whether a quorum of timeout votes for a ballot would help toward a later view.
    pub fn is_news(&self, cx: &Context, ballot: &Ballot) -> bool {
        match ballot.is_joint() && ballot.sets.len() == 1 {
            true => self.paces.values().any(|pace| pace.view.0 < ballot.term) && self.term_quorums.is_news(cx, ballot),
            false => self.is_ahead(ballot),
        }
    }

    /// How long the view may go without progress.
    pub fn deadline(&self, cx: &Context, detector: &FailureDetector, ledger: LedgerId) -> Duration {
        let pace = &self.paces[&ledger];
        let doublings = pace.history.backoff.saturating_sub(1).max(pace.merging.into());
        let doublings = doublings.max(DOUBLINGS_AT_START * u32::from(pace.history.starting));
        progress_deadline(detector.patience(cx)) * (1 << doublings)
    }

    /// Takes one ledger's verified quorum for a term.
    pub fn on_term_quorum(&mut self, cx: &Context, quorum: Quorum) {
        self.term_quorums.insert(cx, quorum);
    }

    /// The highest term that the ledgers' quorums certify, and those quorums. (Rule 7.)
    pub fn certified_term(&self, cx: &Context) -> Option<(u32, Vec<Quorum>)> {
        self.term_quorums.certificate(cx)
    }

    /// Moves a ledger to a view that `certificate` shows it to have entered. Returns whether that is later. (Rule 8.)
    pub fn enter(
        &mut self,
        cx: &Context,
        detector: &mut FailureDetector,
        ledger: LedgerId,
        view: View,
        certificate: &[Quorum],
    ) -> bool {
        let (old, now) = (&self.paces[&ledger], cx.now.monotonic);
        if old.view >= view || !certificate.iter().all(|quorum| is_credible(cx, &quorum.statement.ballot, ledger)) {
            return false;
        }
        let (leader, was_solo, is_solo) = (cx.members.leader(&self.ballot(cx, ledger)), old.view.1 > 0, view.1 > 0);
        // A leader that is gone or gives way says nothing about the deadline. Nor does a solo round that did its work.
        let left = old.handoff.is_some() || detector.is_suspected(cx, &leader);
        let served = was_solo && !is_solo && old.fruitful_at.is_some();
        let short = now < old.entered_at + SHORT_VIEW_DEADLINES * self.deadline(cx, detector, ledger);
        let mut history = old.history;
        history.backoff += u32::from(short && !left && !served && !old.certificate.is_empty());
        history.backoff = history.backoff.min(DOUBLINGS_MAX + 1);
        let early = now < old.entered_at + TENURE * 9 / 10;
        history.early_handoffs =
            EARLY_HANDOFFS_MAX.min(history.early_handoffs + u32::from(old.handoff.is_some())) * u32::from(early);
        history.solo_spells += u32::from(is_solo && !was_solo);
        history.failed_rounds = if is_solo && was_solo { history.failed_rounds + 1 } else { 0 };
        history.strikes = match (is_solo, was_solo) {
            // Once there is something to merge anyway, going solo again costs little.
            (true, _) | (_, true) => STRIKES_MAX - STRIKES_PER_FAILURE,
            _ => STRIKES_MAX.min(history.strikes + if left { 1 } else { STRIKES_PER_FAILURE }),
        };
        // A certificate that this solo ledger isn't asking for was made of votes from before the outage.
        let merging = was_solo && !is_solo && (old.for_term.is_cast() || !cx.mine().contains(&ledger));
        if merging {
            detector.acquit(&cx.members.leader(&cx.members.ballot_at(ledger, view)));
        }
        if !was_solo && (early || old.handoff.is_none()) && ledger == cx.ledgers()[0] {
            self.evictions.add(leader, now);
        }
        let certificate = certificate.to_vec();
        *self.pace(ledger) =
            Pace { view, certificate, history, entered_at: now, owes_block: true, merging, ..Pace::default() };
        true
    }

    /// A handover has changed the ballot, though not the view, and its leader owes a block again.
    pub fn on_handover(&mut self, cx: &Context, ledger: LedgerId) {
        let pace = self.pace(ledger);
        (pace.promised_at, pace.handoff) = (Some(cx.now.monotonic), None);
    }

    pub fn on_proposal(&mut self, cx: &Context, ledger: LedgerId, more: bool) {
        self.pace(ledger).promised_at = more.then_some(cx.now.monotonic);
    }

    /// The leader may pass over its successors only after a good tenure, or faulty ones could keep correct ones out.
    pub fn on_heartbeat(&mut self, cx: &Context, ledger: LedgerId, handoff: Option<u32>) {
        let pace = self.pace(ledger);
        let has_served = pace.fruitful_at.is_some() && cx.now.monotonic >= pace.entered_at + TENURE_MIN * 9 / 10;
        pace.handoff =
            handoff.filter(|_| pace.view.1 == 0).map(|steps| if has_served { steps.clamp(1, SKIPS_MAX) } else { 1 });
    }

    pub fn on_polka(&mut self, cx: &Context, ledger: LedgerId) {
        self.pace(ledger).history.progressed_at = cx.now.monotonic;
    }

    /// A ledger has decided a block. `starving` is whether its own business is overdue all the same. (Rule 8.)
    pub fn on_decided(&mut self, cx: &Context, ledger: LedgerId, block: &Block, committed: bool, starving: bool) {
        let (pace, now, draft) = (self.pace(ledger), cx.now.monotonic, &block.header.draft);
        let (history, solo) = (&mut pace.history, pace.view.1 > 0);
        history.progressed_at = now;
        if !if solo { draft.links.len() == 1 } else { committed } {
            return;
        }
        match pace.fruitful_at {
            None => history.backoff /= 2,
            Some(at) if now >= at + BACKOFF_DECAY => {
                let spells = ((now - at).as_millis() / BACKOFF_DECAY.as_millis()) as u32;
                (history.backoff, pace.fruitful_at) = (history.backoff.saturating_sub(spells), None);
            }
            _ => {}
        }
        pace.fruitful_at.get_or_insert(now);
        (pace.owes_block, pace.merging) = (false, pace.merging && draft.is_merge());
        history.starting = false;
        history.failed_rounds *= u32::from(starving);
        // A Byzantine partner can vote for every merge, and for nothing after it.
        if !(solo || starving || draft.is_merge()) {
            (history.strikes, history.solo_spells) = (0, 0);
        }
    }

    /// Who will lead next, if the current leader is silent or hands off.
    pub fn heir(&self, cx: &Context, detector: &FailureDetector, ledger: LedgerId) -> Option<Identity> {
        let pace = &self.paces[&ledger];
        let leader = cx.members.leader(&self.ballot(cx, ledger));
        let gone = detector.is_suspected(cx, &leader);
        let exit = if pace.view.1 == 0 { Exit::Term } else { Exit::Round };
        let since = detector.overdue_at(cx, &leader).filter(|_| detector.is_silent(cx, &leader));
        let live = || exit.first_live(cx, detector, ledger, pace.view, since).unwrap_or_else(|steps| steps);
        pace.handoff.or(gone.then(live)).map(|steps| exit.leader(cx, ledger, pace.view, steps))
    }

    pub fn may_lead_soon(&self, cx: &Context, ledger: LedgerId) -> bool {
        let view = self.view(ledger);
        let exit = if view.1 == 0 { Exit::Term } else { Exit::Round };
        (1..=SKIPS_MAX).any(|steps| exit.leader(cx, ledger, view, steps) == cx.me)
    }

    /// When the leader's silence will call for the next look.
    pub fn next_look_at(&self, cx: &Context, detector: &FailureDetector, ledger: LedgerId) -> Option<Duration> {
        let (pace, leader) = (&self.paces[&ledger], cx.members.leader(&self.ballot(cx, ledger)));
        let next = (1..=SKIPS_MAX)
            .filter(|_| pace.doubted_at.is_some())
            .map(|steps| Exit::Term.leader(cx, ledger, pace.view, steps));
        let verdicts = next.chain([leader]).filter_map(|peer| detector.suspected_at(cx, &peer));
        verdicts.chain(late_at(cx, detector, &leader)).filter(|&at| at > cx.now.monotonic).min()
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
        let (leader, deadline) = (cx.members.leader(&self.ballot(cx, ledger)), self.deadline(cx, detector, ledger));
        let expired = |since: Duration| now >= since + deadline + situation.lag;
        let unseen = SETTLE_INTERVAL * u32::from(pace.rested);
        // An idle partition waits for the missing heartbeat, so that busy ones have the CPU for their changes first.
        let missed = pace.busy_since.or(situation.omitted_since).is_some();
        // After a stall of this validator's own, the heartbeats are probably waiting to be read.
        let has_listened = pace.noticed_at.is_some_and(|at| now >= at + detector.margin(cx) / 2);
        let apart = pace.view.1 == 0 && self.paces.values().any(|other| other.view != pace.view);
        [
            (missed && detector.is_down(cx, &leader), TimeoutReason::LeaderDown),
            (detector.is_silent(cx, &leader) && has_listened, TimeoutReason::LeaderSilent),
            (
                pace.busy_since.is_some_and(|since| expired(since.max(pace.history.progressed_at) + unseen)),
                TimeoutReason::NoProgress,
            ),
            // A view's first blocks may be old ones, which hold no new entry.
            (
                situation.omitted_since.is_some_and(|since| {
                    expired(since.max(pace.entered_at + deadline).max(pace.history.rejoining_at.unwrap_or_default()))
                }),
                TimeoutReason::EntryOmitted,
            ),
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
            return (served && age >= least && !cx.members.has_rivals()).then_some(TimeoutReason::SoloWorkDone);
        }
        let slow = detector.is_slow(&cx.members.leader(&self.ballot(cx, ledger)));
        let handoff = pace.handoff.map(|_| TimeoutReason::Handoff);
        // A correct leader has handed off long before.
        let overstays = pace.busy_since.is_some_and(|since| cx.now.monotonic >= since + 2 * TENURE);
        handoff.or(slow.then_some(TimeoutReason::LeaderSlow)).or(overstays.then_some(TimeoutReason::TenureOver))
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
        let (now, pace) = (cx.now.monotonic, self.pace(ledger));
        if situation.rejoining {
            (pace.history.rejoining_at, pace.busy_since, pace.doubted_at) = (Some(now), None, None);
            return;
        }
        let busy = situation.undecided || pace.owes_block || pace.promised_at.is_some();
        pace.busy_since = pace.busy_since.or(Some(now)).filter(|_| busy);
        pace.rested |= situation.rests;
        let failure = self.failure(cx, detector, ledger, situation);
        let reason = failure.or_else(|| self.preference(cx, detector, ledger, situation));
        let leader = cx.members.leader(&self.ballot(cx, ledger));
        let (late, deadline) =
            (late_at(cx, detector, &leader).is_some_and(|at| now >= at), self.deadline(cx, detector, ledger));
        let pace = self.pace(ledger);
        let (view, solo, shared) = (pace.view, pace.view.1 > 0, cx.ledgers().len() > 1);
        let probe = |detector: &mut FailureDetector, outbox: &mut Outbox, exit: Exit, from: u32, to: u32| {
            detector.probe(
                cx,
                outbox,
                (from..=to).map(|steps| exit.leader(cx, ledger, view, steps)).collect::<Vec<_>>(),
            );
        };
        // The next leaders are probed while this one is only late, so that the answers are in when it counts as silent.
        if pace.doubted_at.is_none() && (late || failure.is_some()) {
            let exit = if solo { Exit::Round } else { Exit::Term };
            probe(detector, outbox, exit, 1, PROBED_TOGETHER);
            if late && (1..=PROBED_TOGETHER).any(|steps| exit.leader(cx, ledger, view, steps) == cx.me) {
                detector.probe(cx, outbox, cx.members.placement(&cx.members.ballot_at(ledger, view)).members());
            }
        }
        let missed_at = detector.overdue_at(cx, &leader).filter(|_| late).unwrap_or(now);
        pace.doubted_at = pace.doubted_at.or(Some(missed_at)).filter(|_| late || failure.is_some());
        pace.noticed_at = pace.noticed_at.or(Some(now)).filter(|_| late);
        pace.failed_at = pace.failed_at.or(Some(now)).filter(|_| failure.is_some());

        let gone = matches!(failure, Some(TimeoutReason::LeaderDown | TimeoutReason::LeaderSilent));
        let strikes = pace.history.strikes + if gone { 1 } else { STRIKES_PER_FAILURE };
        let given_up = shared && (strikes >= STRIKES_MAX || situation.needs_solo || situation.shunned);
        let waited = if pace.history.solo_spells > 0 { detector.patience(cx) } else { deadline };
        let for_round = shared && pace.failed_at.is_some_and(|at| solo || given_up || now >= at + waited);
        // A vote for the term outlasts solo rounds: the rest of the ledger may be waiting in that term.
        let in_vain = pace.failed_at.is_some_and(|at| now >= at + SHORT_VIEW_DEADLINES * waited);
        let for_term = reason.is_some() && !situation.shunned && (failure.is_none() || in_vain || !(solo || given_up));

        let (address, was_cast) =
            (Address { ledger, view, aggregators }, pace.for_term.is_cast() || pace.for_round.is_cast());
        for (exit, wanted, timeouts) in
            [(Exit::Term, for_term, &mut pace.for_term), (Exit::Round, for_round, &mut pace.for_round)]
        {
            // A broken connection shows that one process has ended, and its successor is most likely there.
            let since = pace.doubted_at.filter(|_| failure != Some(TimeoutReason::LeaderDown));
            let steps = match exit.first_live(cx, detector, ledger, view, since) {
                _ if !wanted => {
                    *timeouts = Timeouts::default();
                    continue;
                }
                // Partners that were dark would only vote for the next term.
                _ if exit == Exit::Term && (solo || for_round) => 1,
                Ok(steps) => pace.handoff.filter(|_| failure.is_none()).unwrap_or(steps),
                Err(steps) => {
                    if detector.overdue_at(cx, &exit.leader(cx, ledger, view, steps)).is_none() {
                        probe(detector, outbox, exit, steps, SKIPS_MAX.min(steps + PROBED_TOGETHER - 1));
                    }
                    continue;
                }
            };
            let Some(attempt) = timeouts.take_turn(steps, detector.ambient_delay(), now) else { continue };
            timeouts::cast(cx, outbox, &address, exit, steps, attempt);
            if failure.is_some() {
                probe(detector, outbox, exit, 1, steps);
            }
            if exit == Exit::Term && attempt == 1 && shared && failure.is_some() {
                probe(detector, outbox, Exit::Round, 1, PROBED_TOGETHER);
            }
        }
        if let Some(reason) = reason.filter(|_| !was_cast && (pace.for_term.is_cast() || pace.for_round.is_cast())) {
            outbox.note(Note::TimedOut(reason));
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
                true => pace.view.0 < ballot.term && !pace.for_term.is_cast() && (own || seconds),
                false => {
                    own && Exit::Round.after(pace.view, 1) == (ballot.term, ballot.round) && !pace.for_round.is_cast()
                }
            }
        };
        cx.mine().iter().copied().filter(follows).collect()
    }

    /// Casts one such vote. It isn't repeated, since the collector shows the others' again for as long as they are.
    pub fn follow(
        &self,
        cx: &Context,
        outbox: &mut Outbox,
        ledger: LedgerId,
        ballot: &Ballot,
        collectors: &[Identity],
    ) {
        let (view, exit) = (self.view(ledger), if ballot.is_joint() { Exit::Term } else { Exit::Round });
        timeouts::cast(cx, outbox, &Address { ledger, view, aggregators: collectors }, exit, 1, 0);
    }
}

/// When a leader's heartbeat is late enough to ask after its successors.
fn late_at(cx: &Context, detector: &FailureDetector, leader: &Identity) -> Option<Duration> {
    Some(detector.overdue_at(cx, leader)? + detector.margin(cx) / 5)
}
