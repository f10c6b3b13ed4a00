//! The ballots that this validator leads: when each may open, when its next block and heartbeat are due, and when it is
//! handed off.

mod building;
mod command;
mod dating;
mod heartbeats;
mod lending;
mod opening;
mod tempo;
#[cfg(test)]
mod tests;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use chimera_types::{BLOCK_WORK_MAX, Ballot, Hash, Height, Identity, Kind, LedgerId, Signers, Statement};

pub(crate) use self::building::{Content, Start, verdict};
use self::command::Command;
pub(crate) use self::command::{FILLERS_MAX, PRELUDES_MAX, Taking};
use self::dating::Held;
pub(crate) use self::dating::Release;
use self::opening::{Opening, Tip};
pub use self::tempo::Busiest;
use self::tempo::Tempo;
use self::window::Window;
use crate::acceptor::Mark;
use crate::context::Context;
use crate::durations::{
    BUSY_FOR, CROWDED_BY, DORMANT_AFTER, HEARTBEAT, IDLE_HEARTBEAT, MARGIN_MAX, SETTLE_INTERVAL, STANDBY_HEARTBEAT,
    TAIL_DELAY, TENURE_MIN, WAKING,
};
use crate::facts::Facts;
use crate::outbox::Outbox;
use crate::overlay::{Outlook, Overlay, Planner, has_tree};
use crate::pacemaker::{Fitness, Pacemaker};
use crate::peers::FailureDetector;
use crate::safety::tree::Tree;
use crate::{Heartbeat, Lack, Proposal, Route, SideStatus};

/// The margin for votes grows by this many times their usual lag, which shows overload before any probe does. Waking the
/// standbys and sending blocks again would only add to it.
const LAGS_PER_MARGIN: u32 = 3;

/// How long a block's work may keep a leader's thread from its timers, and the heartbeats over which its lateness is averaged.
const BUSY_TIME_PER_WORK: Duration = Duration::from_nanos(500);
const BEATS_PER_AVERAGE: u32 = 48;

/// So many heartbeats tell everyone that the leader is dormant, since one may be lost.
const DORMANT_BEATS: u32 = 2;

/// A ballot's newest proposal.
#[derive(Clone, Copy)]
struct Proposed {
    height: Height,
    block: Hash,
    /// It promised another.
    more: bool,
    bytes: usize,
}

pub(crate) struct Lead {
    started_at: Duration,
    /// Members that are in this ballot and have reported their highest polka, and the locks in those reports.
    reports: BTreeSet<Identity>,
    locks: BTreeMap<(Identity, LedgerId), Mark>,
    last: Option<Proposed>,
    held: Option<Held>,
    /// A slow block's height, and until when the next waits for its polka. It would grow too old in the voters' queues.
    awaited: Option<(Height, Duration)>,
    /// The ballot has had no proposal, or no block of its own. After a handover it has had neither, but has a `last`.
    is_new: bool,
    owes_block: bool,
    /// When it last built a block, and how long that kept its thread by the block's work.
    built_at: Duration,
    busy_for: Duration,
    /// When it last built one with entries, and a moving average of how long it has waited for work beyond its pace.
    worked_at: Duration,
    usual_lull: Duration,
    /// When a block last recorded a verdict, and when one last did so early.
    settled_at: Duration,
    settled_early_at: Duration,
    /// The steps to the term that it has named for its handoff, and when.
    handoff: Option<(u32, Duration)>,
    /// When it last probed the successor that it would name, if that has yet to answer.
    sounded_at: Option<Duration>,
    /// When the standbys last got a heartbeat, and whom it let rest.
    standbys_beat_at: Duration,
    told_to_stand_by: Signers,
    planner: Planner,
    tempo: Tempo,
    window: Window,
    /// When it last made a block that was to be its last before it lends the ballot.
    pause_ends_at: Option<Duration>,
    /// The height of its first proposal.
    first: Height,
}

impl Lead {
    fn has_promised_more(&self) -> bool {
        self.last.is_some_and(|last| last.more)
    }

    /// The block just built is about to go out. An import's few bytes can keep every thread as long as many bookings.
    pub fn turns_bulky(&mut self, cx: &Context, bytes: usize) -> bool {
        self.window.turns_bulky(bytes, self.busy_for >= HEARTBEAT / 4, cx.now.monotonic)
    }

    pub fn is_bulky(&self, cx: &Context) -> bool {
        self.window.is_bulky(cx.now.monotonic)
    }

    /// How much later than they could all recent polkas have come.
    pub fn lateness(&self) -> Duration {
        self.tempo.lateness()
    }

    pub fn is_new(&self) -> bool {
        self.is_new
    }

    pub fn age(&self, cx: &Context) -> Duration {
        cx.now.monotonic.saturating_sub(self.started_at)
    }

    /// The first proposal, once a quorum of each ledger has reported. After failures, a lock that the first quorum hid
    /// may be the cause, so slower members are heard too, for up to `patience`.
    pub fn opening(
        &self,
        cx: &Context,
        detector: &FailureDetector,
        tree: &Tree,
        (ballot, tips): (&Ballot, &[Tip]),
        patience: Duration,
        is_credible: impl Fn(LedgerId, &Mark) -> bool,
    ) -> Option<Opening> {
        let placement = cx.members.placement(ballot);
        let reported = self.reports.iter().filter_map(|member| placement.committee.index_of(member));
        let all = || placement.members().all(|member| self.reports.contains(&member) || detector.is_down(cx, &member));
        // An opened partition's first ballot has none before it, and so no lock to hear of.
        let is_first = cx.config.partition.is_opened()
            && (ballot.term, ballot.round) == (0, 0)
            && ballot.sets == cx.sets().first_ids()
            && tree.nodes().all(|node| node.height() == 0);
        if !is_first
            && (placement.committee.quorate(reported).len() < ballot.sets.len() || (self.age(cx) < patience && !all()))
        {
            return None;
        }
        let locks = self.locks.iter().map(|(&(_, ledger), &lock)| (ledger, lock));
        let locks: Vec<_> = locks.filter(|(ledger, lock)| is_credible(*ledger, lock)).collect();
        opening::choose(tree, ballot, tips, &locks)
    }

    /// When the next block is due: at the pace if there is `work`, and otherwise at `expiry` or to keep a promise.
    /// So many batches are `awaited`, beside pulls and imports.
    pub fn block_due(
        &self,
        cx: &Context,
        detector: &FailureDetector,
        (work, awaited): (bool, usize),
        expiry: Option<Duration>,
    ) -> Option<Duration> {
        // More blocks would only wait in the queues of starved threads, until they are too old for a vote.
        let is_queued = detector.is_slowed() && self.window.is_overdue(cx.now.monotonic);
        let last =
            self.last.filter(|_| !is_queued && !self.window.is_full() && self.handing_off(cx, detector).is_none())?;
        let paced = self.built_at + self.gap(cx, detector, awaited);
        let paced = self.awaited.map_or(paced, |(_, until)| paced.max(until));
        let tail = last.more.then(|| self.built_at + self.own_beat(cx, 0) + TAIL_DELAY);
        if work || self.owes_block {
            Some(paced)
        } else {
            expiry.into_iter().chain(tail).min().map(|due| due.max(paced))
        }
    }

    fn gap(&self, cx: &Context, detector: &FailureDetector, awaited: usize) -> Duration {
        let bytes = self.last.map_or(0, |last| last.bytes);
        let gap = self.tempo.gap_after(bytes, &cx.config.timing, cx.busiest, detector.ambient_delay());
        gap.max(tempo::part_of_beat(bytes, cx.beat.max(self.own_beat(cx, awaited))))
    }

    /// Only a base chain has one, and only after a block with entries.
    fn own_beat(&self, cx: &Context, awaited: usize) -> Duration {
        self.tempo.own_beat(awaited) * u32::from(cx.is_base_chain() && self.built_at == self.worked_at)
    }

    /// A long rest counts only so much, so that a rush is noticed within a few blocks.
    fn note_lull(&mut self, cx: &Context, detector: &FailureDetector) {
        // Where a shortage of CPU spaces hundreds of partitions' blocks out, they must not beat through the pauses.
        let pace_max = if cx.config.partition.is_opened() { TAIL_DELAY / 2 } else { Duration::MAX };
        let lull = cx.now.monotonic.saturating_sub(self.worked_at + self.gap(cx, detector, 0).min(pace_max));
        (self.worked_at, self.usual_lull) = (cx.now.monotonic, ((3 * self.usual_lull + lull) / 4).min(2 * TAIL_DELAY));
    }

    /// Whether the last verdict is old, and whether another may be recorded early for a ledger's own business.
    pub fn verdict_due(&self, cx: &Context) -> (bool, bool) {
        let now = cx.now.monotonic;
        (now >= self.settled_at + SETTLE_INTERVAL, now >= self.settled_early_at + SETTLE_INTERVAL / 3)
    }

    pub fn on_built(&mut self, cx: &Context, work: u64, settles_early: bool) {
        self.busy_for = BUSY_TIME_PER_WORK * work.min(BLOCK_WORK_MAX) as u32;
        (self.built_at, self.owes_block) = (cx.now.monotonic, false);
        self.settled_early_at = if settles_early { cx.now.monotonic } else { self.settled_early_at };
    }

    pub fn on_proposed(&mut self, facts: Facts, proposal: &Proposal, block: Hash, settles: bool) {
        let (height, bytes, now) = (proposal.block.header.draft.height, proposal.block.size(), facts.cx.now.monotonic);
        self.first = if self.is_new { height } else { self.first };
        self.window.on_proposal(height, bytes, now);
        (self.last, self.is_new) = (Some(Proposed { height, block, more: proposal.more, bytes }), false);
        self.settled_at = if settles { now } else { self.settled_at };
        self.planner.on_proposal(height, now);
        self.tempo.on_proposal(height, bytes, now);
    }

    /// How late a vote may be.
    pub fn margin(&self, cx: &Context, detector: &FailureDetector) -> Duration {
        let lag = (LAGS_PER_MARGIN * self.planner.usual_lag()).max(self.window.delay(cx.now.monotonic));
        let measured = detector.measured_margin(cx);
        (measured + lag).min(MARGIN_MAX).max(measured)
    }

    /// The route for the proposals from `height` on.
    pub fn plan(&mut self, cx: &Context, detector: &FailureDetector, height: Height, may_stand_by: bool) -> Route {
        let (outlook, absent) =
            (Outlook { margin: self.margin(cx, detector), may_stand_by }, self.planner.absent_count());
        let route = self.planner.plan(cx, detector, height, &outlook);
        if self.planner.absent_count() > absent {
            self.tempo.on_repair();
            self.window.on_repair(cx.now.monotonic);
        }
        route
    }

    /// The lowest proposal that a new aggregator may lack, if any has been made.
    pub fn first_lacked_by(&self, aggregator: &Identity) -> Option<Height> {
        self.last.map(|_| self.planner.first_lacked_by(aggregator))
    }

    pub fn check_for_stall(&mut self, cx: &Context, detector: &FailureDetector, decided: Height) -> bool {
        self.planner.check_for_stall(cx, decided, self.margin(cx, detector))
    }

    /// The members who are sent a heartbeat. While all is well, a standby that has just been sent a small block needs few.
    /// On one host it gets few anyway, once it knows that it rests: its blocks are held back so that it seldom wakes.
    pub fn audience(&mut self, cx: &Context, heartbeat: &Heartbeat) -> Vec<Identity> {
        let Some(placement) = cx.members.placement_of(&heartbeat.ballot.sets) else { return Vec::new() };
        let (route, now) = (&heartbeat.route, cx.now.monotonic);
        let is_assured = if placement.on_one_host {
            route.on_standby == self.told_to_stand_by
        } else {
            now < self.built_at + HEARTBEAT / 2
        };
        let routine = is_assured
            && self.has_promised_more()
            && !heartbeat.stalled
            && !heartbeat.bulky
            && heartbeat.handoff.is_none()
            && now < self.standbys_beat_at + STANDBY_HEARTBEAT;
        if !routine {
            (self.standbys_beat_at, self.told_to_stand_by) = (now, route.on_standby.clone());
        }
        let members = placement.regions.iter().flat_map(|region| {
            let spares = routine && (placement.on_one_host || has_tree(placement, region));
            let spared = move |member: &&Identity| spares && route.puts_on_standby(placement, member);
            region.members.iter().filter(move |member| !spared(member))
        });
        members.copied().collect()
    }

    /// The steps to the term that the ballot is being handed off to. If no certificate comes, the leader carries on.
    fn handing_off(&self, cx: &Context, detector: &FailureDetector) -> Option<u32> {
        self.handoff.filter(|&(_, since)| cx.now.monotonic < since + detector.patience(cx)).map(|(steps, _)| steps)
    }
}

#[derive(Default)]
pub(crate) struct Proposer {
    leads: BTreeMap<Ballot, Lead>,
    command: Command,
    /// When heartbeats last went out, and whether they said that this leader was idle.
    beat_at: Duration,
    idle: bool,
    /// How long the next may wait, by the margin that they gave.
    respite: Duration,
    /// How many in a row have said that it is dormant, and when it last stopped saying so.
    dormant_beats: u32,
    woke_at: Option<Duration>,
    /// The peers that have asked a dormant leader for news since its last heartbeat.
    inquirers: BTreeSet<Identity>,
    /// A moving average of how late they went out, beyond what the work of a block explains.
    lateness: Duration,
    /// The process is about to stop.
    leaving: bool,
}

impl Proposer {
    pub fn leads(&self, ballot: &Ballot) -> bool {
        self.leads.contains_key(ballot)
    }

    pub fn leads_any(&self) -> bool {
        !self.leads.is_empty()
    }

    pub fn ballots(&self) -> impl Iterator<Item = &Ballot> {
        self.leads.keys()
    }

    pub fn get(&self, ballot: &Ballot) -> Option<&Lead> {
        self.leads.get(ballot)
    }

    pub fn get_mut(&mut self, ballot: &Ballot) -> Option<&mut Lead> {
        self.leads.get_mut(ballot)
    }

    /// Falls silent in a ballot, so that another leader takes over.
    pub fn abandon(&mut self, ballot: &Ballot) {
        self.leads.remove(ballot);
    }

    /// Starts and ends leaderships to match the `current` ballots.
    pub fn on_new_ballots(&mut self, cx: &Context, overlay: &Overlay, current: impl Iterator<Item = Ballot>) {
        let (mut old, now) = (std::mem::take(&mut self.leads), cx.now.monotonic);
        for ballot in current.filter(|ballot| cx.members.leader(ballot) == cx.me).collect::<BTreeSet<_>>() {
            // Across a handover the same leader carries on, with no new reports.
            let same = |known: &Ballot| {
                (known.term, known.round) == (ballot.term, ballot.round) && known.ledgers().eq(ballot.ledgers())
            };
            let planner = Planner::new(cx, cx.members.placement(&ballot).clone(), overlay.route(ballot.sets[0].ledger));
            let lead = match old.extract_if(.., |known, _| same(known)).next() {
                Some((known, lead)) if known == ballot => lead,
                Some((_, lead)) if lead.last.is_some() => Lead {
                    held: None,
                    is_new: true,
                    owes_block: true,
                    planner,
                    window: Window::new(cx.config.timing.on_one_host),
                    ..lead
                },
                _ => Lead {
                    started_at: now,
                    reports: BTreeSet::from([cx.me]),
                    locks: BTreeMap::new(),
                    last: None,
                    held: None,
                    awaited: None,
                    is_new: true,
                    owes_block: true,
                    built_at: Duration::ZERO,
                    busy_for: Duration::ZERO,
                    worked_at: now,
                    usual_lull: 2 * TAIL_DELAY * u32::from(cx.config.partition.is_opened()),
                    settled_at: now,
                    settled_early_at: Duration::ZERO,
                    handoff: None,
                    sounded_at: None,
                    pause_ends_at: None,
                    standbys_beat_at: Duration::ZERO,
                    told_to_stand_by: Signers::default(),
                    planner,
                    window: Window::new(cx.config.timing.on_one_host),
                    first: 0,
                    tempo: Tempo::new(cx.members.placement(&ballot).on_one_host),
                },
            };
            self.leads.insert(ballot, lead);
        }
        if self.leads.is_empty() {
            (self.beat_at, self.respite, self.lateness, self.dormant_beats) = Default::default();
        }
    }

    /// Takes a member's status as its report, if it shows that the member has entered a led ballot.
    pub fn on_report(&mut self, from: Identity, sides: &[SideStatus]) {
        for (ballot, lead) in &mut self.leads {
            let is_in = |side: &&SideStatus| {
                ballot.sets.contains(&side.set) && (side.term, side.round) == (ballot.term, ballot.round)
            };
            if sides.iter().filter(is_in).count() == ballot.sets.len() {
                lead.reports.insert(from);
                lead.locks
                    .extend(sides.iter().filter(is_in).filter_map(|side| Some(((from, side.set.ledger), side.lock?))));
            }
        }
    }

    pub fn on_vote(&mut self, cx: &Context, from: &Identity, statement: &Statement) {
        if let Some(lead) = self.leads.get_mut(&statement.ballot) {
            lead.planner.on_vote(cx, from, statement);
        }
    }

    pub fn on_ack(&mut self, cx: &Context, detector: &FailureDetector, from: &Identity, ballot: &Ballot, lack: Lack) {
        if let Some(lead) = self.leads.get_mut(ballot) {
            lead.planner.on_ack(from, lack, lead.margin(cx, detector), cx.now.monotonic);
        }
    }

    /// A polka, or a decision, shows that a quorum has a block.
    pub fn on_quorum(&mut self, cx: &Context, statement: &Statement) {
        let Some(lead) = self.leads.get_mut(&statement.ballot) else { return };
        let (round_trip, now) = (lead.planner.quorum_round_trip(cx), cx.now.monotonic);
        if statement.kind == Kind::OneB {
            lead.tempo.on_polka(statement.height, round_trip, now);
        }
        lead.awaited.take_if(|(height, _)| *height <= statement.height);
        lead.window.on_delivered(statement.height, round_trip, now);
    }

    /// Whether no led ballot has a block to make.
    pub fn is_quiet(&self) -> bool {
        self.leads.values().all(|lead| lead.last.is_some_and(|last| !last.more) && !lead.owes_block)
    }

    /// Peers expect one pace of heartbeats from a leader, however many ballots it leads.
    fn is_idle(&self, cx: &Context, decided: impl Fn(&Ballot) -> Height) -> bool {
        self.leads.iter().all(|(ballot, lead)| {
            // Otherwise half of a lone booking's messages would be heartbeats.
            let busy_for = self.woke_at.map_or(BUSY_FOR, |at| lead.built_at.saturating_sub(at).min(BUSY_FOR));
            let busy_for = busy_for * u32::from(!lead.is_sparse(cx) && lead.pauses_until(cx).is_none());
            lead.last.is_some_and(|last| last.height <= decided(ballot) && cx.now.monotonic >= lead.built_at + busy_for)
                && lead.held.is_none()
                && !cx.has_convoys()
        })
    }

    pub fn heartbeat_due(&self, cx: &Context, decided: impl Fn(&Ballot) -> Height) -> Option<Duration> {
        let interval = match self.idle && self.is_idle(cx, decided) {
            true if self.leaving && self.leads.values().any(|lead| lead.sounded_at.is_some()) => HEARTBEAT,
            true if self.dormant_beats >= DORMANT_BEATS && self.inquirers.is_empty() => return None,
            true => IDLE_HEARTBEAT,
            false => HEARTBEAT,
        };
        self.leads_any().then(|| self.beat_at + interval.max(self.respite))
    }

    /// Members must learn of a change before the next heartbeat is due.
    pub fn beat_at_once(&mut self) {
        (self.beat_at, self.respite) = Default::default();
        self.dormant_beats = self.dormant_beats.min(1);
    }

    /// Notes that heartbeats go out now, and returns whether they say that this leader is idle.
    pub fn on_heartbeats(&mut self, cx: &Context, decided: impl Fn(&Ballot) -> Height) -> bool {
        if !self.idle && !self.beat_at.is_zero() {
            let excused = self.leads.values().map(|lead| lead.busy_for).max().unwrap_or_default();
            let late = cx.now.monotonic.saturating_sub(self.beat_at + HEARTBEAT.max(self.respite) + excused);
            self.lateness = (self.lateness * (BEATS_PER_AVERAGE - 1) + late.min(CROWDED_BY[1])) / BEATS_PER_AVERAGE;
        }
        (self.beat_at, self.idle) = (cx.now.monotonic, self.is_idle(cx, decided));
        let (now, was_dormant) = (self.beat_at, self.is_dormant());
        let is_done = |(ballot, lead): (&Ballot, &Lead)| {
            // Only a new partition has no member that must still learn of a change of leader.
            let rests_at_once = lead.pauses_until(cx).is_some()
                || (lead.is_sparse(cx) && ballot.is_joint() && (ballot.term == 0 || lead.age(cx) >= WAKING));
            let built_at = (!rests_at_once).then_some(lead.built_at);
            let last_act = built_at.max(lead.handoff.map(|(_, at)| at));
            last_act.is_none_or(|at| now >= at + DORMANT_AFTER) && lead.sounded_at.is_none()
        };
        let is_dormant = cx.has_lookout && self.idle && !self.leaving && self.leads.iter().all(is_done);
        self.dormant_beats = if is_dormant { self.dormant_beats.saturating_add(1) } else { 0 };
        self.woke_at = (was_dormant && !is_dormant).then_some(now).or(self.woke_at);
        self.idle
    }

    pub fn on_inquiry(&mut self, from: Identity) {
        self.inquirers.extend(self.is_dormant().then_some(from));
    }

    /// Whether its last heartbeats said so.
    pub fn is_dormant(&self) -> bool {
        self.dormant_beats > 0
    }

    pub fn step_down(&mut self) {
        self.leaving = true;
        self.beat_at_once();
    }

    /// The steps to the term that a led ballot is handed off to, if it is. A successor that has had no reason to speak
    /// may be long gone, so it is probed first.
    pub fn handoff(
        &mut self,
        cx: &Context,
        outbox: &mut Outbox,
        detector: &mut FailureDetector,
        pacemaker: &Pacemaker,
        ballot: &Ballot,
    ) -> Option<u32> {
        let (is_dormant, lead, now) = (self.is_dormant(), self.leads.get_mut(ballot)?, cx.now.monotonic);
        // A lone booking must not wait for a change of leader, nor bring one about.
        let is_waking = is_dormant || (!self.idle && self.woke_at.is_some_and(|at| now < at + WAKING));
        // On a single host no other leader has cores of its own.
        let lateness = self.lateness * u32::from(!cx.members.placement(ballot).on_one_host);
        // After a stall of its own, or while everyone is slow, the votes are probably in a queue.
        let deaf = lead.planner.is_deaf(lead.margin(cx, detector), now) && now < self.beat_at + HEARTBEAT * 3 / 2;
        let fitness = match () {
            _ if self.leaving || (deaf && !detector.is_slowed()) => Fitness::Unable,
            _ if pacemaker.is_tenure_ending(ballot.sets[0].ledger) => Fitness::Spent,
            _ if self.idle => Fitness::Idle,
            _ if lateness >= CROWDED_BY[0] => Fitness::Crowded,
            _ => Fitness::Busy,
        };
        let pause = if fitness == Fitness::Unable { 2 * detector.patience(cx) } else { TENURE_MIN };
        if (fitness >= Fitness::Spent || !is_waking) && lead.handoff.is_none_or(|(_, at)| now >= at + pause) {
            let steps = pacemaker.handoff(cx, ballot.sets[0].ledger, fitness, |next| lead.planner.is_fit(next));
            let since = lead.sounded_at.take().unwrap_or(now).saturating_sub(detector.margin(cx));
            let next = steps.map(|steps| cx.members.placement(ballot).leader(ballot.term.saturating_add(steps), 0));
            if let Some(quiet) = next.filter(|next| !deaf && *next != cx.me && lead.planner.is_fit(next))
                && detector.heard_at(&quiet) < Some(since)
            {
                detector.probe(cx, outbox, [quiet]);
                lead.sounded_at = Some(now);
            } else {
                lead.handoff = steps.map(|steps| (steps, now)).or(lead.handoff);
            }
        }
        lead.handing_off(cx, detector)
    }
}
