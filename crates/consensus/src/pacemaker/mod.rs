//! Decides when a view has failed, and which comes next. None of this bears on safety.
//!
//! Each ledger has a view: a term, and a round that is 0 while the term is joint. A *timeout vote* names one ledger and
//! counts only for it. It is for a later term or for a later round, and a validator may cast both. One ledger's quorum is
//! a round's *timeout certificate*, and one of every ledger is a term's. The numbers cite "Changing the leader" in
//! this crate's `README.md`.

mod backlogs;
mod budget;
mod captaincy;
mod certificates;
mod holding;
mod judging;
mod tenure;
#[cfg(test)]
mod tests;
mod timeouts;
mod verdict_watch;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use chimera_types::{Ballot, Block, Height, Identity, LedgerId, Quorum};

pub(crate) use self::backlogs::Backlogs;
pub(crate) use self::budget::{Budget, pause};
pub use self::captaincy::Conduct;
use self::certificates::{TermQuorums, is_credible};
use self::judging::late_at;
pub(crate) use self::tenure::Fitness;
use self::tenure::{Evictions, Service, Slights};
use self::timeouts::{SKIPS_MAX, Signed, Timeouts};
use self::verdict_watch::VerdictWatch;
use crate::context::Context;
use crate::durations::{BACKOFF_DECAY, MARGIN_MIN, SUSPICION_LIFETIME, TENURE, TENURE_MIN, progress_deadline};
use crate::peers::FailureDetector;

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
const EARLY_HANDOFFS_MAX: u32 = 3;

/// What the pacemaker needs to know of one ledger's chain and of the work that waits.
#[derive(Default)]
pub(crate) struct Situation {
    /// This validator is still rejoining. It doesn't judge a leader then, since its own votes may be what is missing.
    pub rejoining: bool,
    /// It is rejoining another of its ledgers, and so could cast no vote in a new term.
    pub partly_rejoining: bool,
    pub stands_by: bool,
    /// A captain leads. Its anchor replaces it if it is gone, slow or has served its time.
    pub is_lent: bool,
    /// Many partitions may be stalled like this one, and its turn to leave the view hasn't come.
    pub lacks_shift: bool,
    /// The partition orders too much for convoys.
    pub is_bulky: bool,
    pub undecided: bool,
    /// Since when the leader has left out an entry that this validator vouches for.
    pub omitted_since: Option<Duration>,
    /// From the settled height to the one that the leader of a solo round could record, and whether it owes a block for that.
    pub unrecorded_verdict: Option<Range<Height>>,
    pub affords_empty_blocks: bool,
    /// Since when this validator has refused the leader's blocks as too old, or as on a dead fork.
    pub refusing_since: Option<Duration>,
    /// This validator has come back on the strength of its log, or is about to, and may not vote again in the view.
    pub restarted: bool,
    /// How late this validator is sent blocks, as a standby.
    pub lag: Duration,
    /// A partner has signed rival sets or overdrawn its quota, so no joint ballot gets a vote.
    pub shunned: bool,
    /// Whether this ledger has a quorum present and a partner hasn't, if the leader has said who is absent.
    pub lacks_partner: Option<bool>,
    /// A partner is known to be dark, and the state calls for a block.
    pub has_block_due: bool,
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
    partly_rejoining: bool,
    /// When the first term failed since one decided a block, and whether the last leader to say so lacked a partner.
    stuck_since: Option<Duration>,
    lacks_partner: bool,
    /// For the terms that have failed since one did its work.
    strikes: u32,
    /// Views that have failed in quick succession under a live leader. From the second on, each doubles the deadline.
    backoff: u32,
    /// Times gone solo since the last commit, and rounds that have failed in a row.
    solo_spells: u32,
    failed_rounds: u32,
    /// Handoffs since a leader served its whole tenure.
    early_handoffs: u32,
    /// At a base chain: when the first and the last of its captains' convoys came since a pause.
    convoys: Option<(Duration, Duration)>,
    /// And when it last deposed one for starving a partition.
    deposed_at: Option<Duration>,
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
    /// It is solo, and this validator's vote for the next term stands from the start.
    keeps_term_vote: bool,
    /// When the last proposal came, if it promised another.
    promised_at: Option<Duration>,
    /// Since when there has been something to decide.
    busy_since: Option<Duration>,
    verdict: VerdictWatch,
    /// This validator has rested, and so sees no polkas, only the decisions that proposals bring now and then.
    rested: bool,
    service: Service,
    /// The steps to the term that the leader hands off to.
    handoff: Option<u32>,
    /// Those are fewer than it has named, so the successor must have been heard since this time.
    substitute_since: Option<Duration>,
    /// When this validator first saw that the leader was late.
    noticed_at: Option<Duration>,
    /// Since when the leader has been in doubt, and since when the view has failed.
    doubted_at: Option<Duration>,
    failed_at: Option<Duration>,
    for_term: Timeouts,
    for_round: Timeouts,
    signed: Signed,
    /// Until when others' votes for a round, and for a term, are known to stand. Every collector shows the same ones.
    proven_until: [Duration; 2],
    /// In a shared partition: what its anchor's base chain has yet to be told, and whether its captain has failed it.
    conduct: Option<Conduct>,
    is_starved: bool,
    /// When its votes against the view last had to wait for a shift, and whether a member has been dark since the last commit.
    held_back_at: Option<Duration>,
    has_seen_outage: bool,
    /// At a base chain: when its leader was last found to starve a partition.
    starved_at: Option<Duration>,
}

pub(crate) struct Pacemaker {
    paces: BTreeMap<LedgerId, Pace>,
    term_quorums: TermQuorums,
    evictions: Evictions,
    slights: Slights,
}

impl Pacemaker {
    pub fn new(cx: &Context) -> Pacemaker {
        let paces = cx.ledgers().iter().map(|&ledger| (ledger, Pace::default())).collect();
        Pacemaker {
            paces,
            term_quorums: TermQuorums::default(),
            evictions: Evictions::default(),
            slights: Slights::default(),
        }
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

    pub fn expect_block(&mut self, ledger: LedgerId) {
        self.pace(ledger).owes_block = true;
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

    pub fn leader(&self, cx: &Context, ledger: LedgerId) -> Identity {
        cx.members.leader_at(ledger, self.view(ledger))
    }

    /// Whether all of the ballot's ledgers are in it now.
    pub fn is_current(&self, cx: &Context, ballot: &Ballot) -> bool {
        cx.members.placement_of(&ballot.sets).is_some()
            && ballot.sets.len() == if ballot.is_joint() { cx.ledgers().len() } else { 1 }
            && ballot.ledgers().all(|ledger| self.view(ledger) == (ballot.term, ballot.round))
    }

    /// Whether every ledger is in round 0 of the same term.
    pub fn is_joint(&self) -> bool {
        let term = self.paces.values().next().map_or(0, |pace| pace.view.0);
        self.paces.values().all(|pace| pace.view == (term, 0))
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

    /// Whether the view has yet to decide a block of its own kind. One in which this replica started is taken to have.
    pub fn owes_block(&self, ledger: LedgerId) -> bool {
        self.paces[&ledger].owes_block
    }

    /// Whether the view has decided a block of its own kind.
    pub fn is_fruitful(&self, ledger: LedgerId) -> bool {
        self.paces[&ledger].fruitful_at.is_some()
    }

    /// Whether the verdict above a `settled` height is left to the merge.
    pub fn is_verdict_hopeless(&self, cx: &Context, ledger: LedgerId, settled: Height) -> bool {
        self.paces[&ledger].verdict.is_hopeless(cx.sets().latest(ledger), settled)
    }

    pub fn failed_rounds(&self, ledger: LedgerId) -> u32 {
        self.paces[&ledger].history.failed_rounds
    }

    /// Whether the view's first block, or a promised one, is outstanding, or this validator wants another view.
    pub fn is_waiting(&self, ledger: LedgerId) -> bool {
        let pace = &self.paces[&ledger];
        pace.owes_block || pace.promised_at.or(pace.busy_since).or(pace.doubted_at).or(pace.substitute_since).is_some()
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
    pub fn certified_term(&self, cx: &Context, ledgers: &[LedgerId]) -> Option<(u32, Vec<Quorum>)> {
        self.term_quorums.certificate(cx, ledgers)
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
        let (leader, was_solo, is_solo) = (self.leader(cx, ledger), old.view.1 > 0, view.1 > 0);
        // A leader that is gone or gives way says nothing about the deadline. Nor does a solo round that did its work.
        let left = old.handoff.is_some() || detector.is_suspected(cx, &leader);
        let served = was_solo && !is_solo && old.fruitful_at.is_some();
        let short = now < old.entered_at + SHORT_VIEW_DEADLINES * self.deadline(cx, detector, ledger);
        let mut history = old.history;
        history.backoff +=
            u32::from(short && !left && !history.lacks_partner && !served && !old.certificate.is_empty());
        history.backoff = history.backoff.min(DOUBLINGS_MAX + 1);
        let early = now < old.entered_at + TENURE * 9 / 10;
        history.early_handoffs =
            EARLY_HANDOFFS_MAX.min(history.early_handoffs + u32::from(old.handoff.is_some())) * u32::from(early);
        history.deposed_at = old.objection_to_captain(now).map(|_| now).or(history.deposed_at);
        if is_solo {
            (history.stuck_since, history.lacks_partner) = (None, false);
        }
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
        // A partner that returns completes both certificates at once, and the term's must not lose that race.
        let keeps_term_vote = is_solo && history.solo_spells == 1 && view.0 == old.view.0 && old.for_term.is_cast();
        if old.handoff.is_some() && !is_solo && ledger == cx.ledgers()[0] {
            self.slights
                .note(self.passed_over(cx, ledger, view.0 - old.view.0).map(|(_, leader)| leader).collect(), view.0);
        }
        let (certificate, conduct) = (certificate.to_vec(), (old.is_starved && !is_solo).then_some(Conduct::Starves));
        // A leader that has crashed or hangs shows nothing about the verdict. Others may have found it silent sooner.
        let is_gone = detector.is_down(cx, &leader) || late_at(cx, detector, &leader).is_some_and(|at| now >= at);
        let failed = (is_solo && !is_gone).then_some(leader);
        let verdict = std::mem::take(&mut self.pace(ledger).verdict).for_next_view(failed);
        *self.pace(ledger) = Pace {
            view,
            certificate,
            history,
            entered_at: now,
            owes_block: true,
            merging,
            keeps_term_vote,
            verdict,
            conduct,
            ..Pace::default()
        };
        true
    }

    /// A handover has changed the ballot, and its leader owes a block again. The view stays, unless retired keys have led
    /// this replica to one that nobody who knew of the handover would follow it into.
    pub fn on_handover(&mut self, cx: &Context, ledger: LedgerId) {
        let pace = self.pace(ledger);
        if let Some(decision) = cx.sets().last_handover(ledger).map(|handover| &handover.decision)
            && let view = (decision.statement.ballot.term, decision.statement.ballot.round)
            && view < pace.view
            && !pace.certificate.iter().all(|quorum| is_credible(cx, &quorum.statement.ballot, ledger))
        {
            *pace = Pace { view, certificate: vec![decision.clone()], entered_at: cx.now.monotonic, ..Pace::default() };
        }
        (pace.promised_at, pace.handoff, pace.substitute_since) = (Some(cx.now.monotonic), None, None);
    }

    /// A side has begun, so the wait for the others begins anew. The processes are running already, unlike at a start.
    pub fn on_opening(&mut self, cx: &Context, ledger: LedgerId) {
        let pace = self.pace(ledger);
        (pace.entered_at, pace.owes_block, pace.busy_since) = (cx.now.monotonic, true, None);
        pace.history.starting = false;
    }

    /// Whether a member's opening is so late that it counts as dark.
    pub fn misses_a_side(&self, cx: &Context, detector: &FailureDetector, ledger: LedgerId) -> bool {
        let pace = &self.paces[&ledger];
        cx.members.lacks_a_side()
            && (pace.view != (0, 0) || cx.now.monotonic >= detector.end_of(pace.entered_at, 2 * detector.patience(cx)))
    }

    pub fn on_proposal(&mut self, cx: &Context, ledger: LedgerId, more: bool) {
        self.pace(ledger).promised_at = more.then_some(cx.now.monotonic);
    }

    /// The leader may pass over its successors only after a good tenure, or faulty ones could keep correct ones out.
    pub fn on_heartbeat(&mut self, cx: &Context, ledger: LedgerId, handoff: Option<u32>) {
        let pace = &self.paces[&ledger];
        // Finding a substitute silent can take longer than the leader waits, and would have to begin again at each try.
        let is_checking = pace.substitute_since.is_some_and(|since| cx.now.monotonic < since + SUSPICION_LIFETIME);
        if handoff.is_none() && is_checking && !pace.for_term.is_cast() {
            return;
        }
        let is_good = pace.fruitful_at.is_some() && pace.service.is_blameless();
        let has_served = is_good && cx.now.monotonic >= pace.entered_at + TENURE_MIN * 9 / 10;
        let allowed =
            |steps: u32| if has_served { self.fair_handoff(cx, ledger, steps.clamp(1, SKIPS_MAX)) } else { 1 };
        let steps = handoff.filter(|_| pace.view.1 == 0).map(allowed);
        // No leader can have found a validator silent that was heard within the least margin.
        let (pace, lately) = (self.pace(ledger), cx.now.monotonic.saturating_sub(MARGIN_MIN));
        pace.substitute_since = pace.substitute_since.or(Some(lately)).filter(|_| steps.is_some() && steps != handoff);
        pace.handoff = steps;
    }

    /// A ledger has decided a block that asks for a snapshot, although this replica's log is short.
    pub fn on_needless_request(&mut self, ledger: LedgerId) {
        self.pace(ledger).service.needless_requests += 1;
    }

    pub fn on_polka(&mut self, cx: &Context, ledger: LedgerId) {
        self.pace(ledger).history.progressed_at = cx.now.monotonic;
    }

    /// A ledger has decided a block. `starving` is whether its own business is overdue all the same. (Rule 8.)
    pub fn on_decided(&mut self, cx: &Context, ledger: LedgerId, block: &Block, committed: bool, starving: bool) {
        let (pace, now, draft) = (self.pace(ledger), cx.now.monotonic, &block.header.draft);
        pace.service.on_decided(cx, draft);
        // A captain promises only the block after a handover. One who has fetched that will see no proposal of it.
        let is_lent = cx.members.lent_term() == Some(pace.view.0) && pace.view.1 == 0;
        pace.promised_at.take_if(|_| is_lent && committed && draft.sets() == cx.sets().latest_ids());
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
        (pace.held_back_at, pace.has_seen_outage) = (None, false);
        (pace.owes_block, pace.merging) = (false, pace.merging && draft.is_merge());
        (history.starting, history.stuck_since) = (false, None);
        history.failed_rounds *= u32::from(starving);
        // A Byzantine partner can vote for every merge, and for nothing after it.
        if !(solo || starving || draft.is_merge()) {
            (history.strikes, history.solo_spells) = (0, 0);
        }
    }
}
