//! A replica's side of its process's queue of [upkeep](crate::upkeep): what waits for a shift, and when that begins and ends.

use std::time::Duration;

use chimera_types::{Application, Disk, Hash, Identity, LedgerId, Party};

use super::Replica;
use crate::durations::{CLIENT_WAITS_FOR, DARK_AFTER, STUCK_AFTER};
use crate::duties::Asker;
use crate::facts::facts;
use crate::pacemaker::pause;
use crate::upkeep::{Lane, Need, Ranks};
use crate::{Message, Output};

/// While upkeep waits, it fills the workers on purpose. Its replicas then give their peers this many times as long.
const LENIENCY_IN_BACKLOG: u32 = 3;
/// Any message may be lost, so further ones are.
const UNSENT_MAX: usize = 32;
/// A rank that is later than any time.
const AFTER_CLIENTS: u64 = 1 << 62;

#[derive(Default)]
pub(super) struct Shifts {
    ranks: Ranks,
    /// When a block fell due that has no rank yet. Its lane depends on who is dark, which the lookout has yet to say.
    due_ms: Option<u64>,
    /// The validators that the process hasn't heard for a while.
    gone: Vec<Identity>,
    is_on: bool,
    /// The queue has called this shift and counts it as a whole one, so the replica may [leave](super::leaving) its view.
    may_leave: bool,
    ended_at: Option<Duration>,
    /// The shift has yet to have a whole turn, in which the driver hands over what it has kept back.
    is_new: bool,
    /// Who has yet to show how soon it answers, and when it was asked. Then how long each took.
    pinged: (Vec<Identity>, u64),
    answers: Vec<(Identity, Duration)>,
    /// It runs its timers in one of so many slices of time, unless a client has lately been waiting.
    slices: u32,
    awaited_at: Option<Duration>,
    next_call_at: Duration,
    /// What it would have sent before its first shift, and so have begun its peers'.
    unsent: Vec<Output>,
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Whether to [carry](Replica::carry) a ledger's news now, if it is from `time_ms` and many partitions get it at once.
    /// If not, ask again once [`Replica::is_on_shift`].
    pub fn takes_news(&mut self, ledger: LedgerId, time_ms: u64) -> bool {
        self.is_at_work() || self.may_begin(Lane::Party(Party::Operator(ledger)), time_ms)
    }

    pub fn is_on_shift(&self) -> bool {
        self.shifts.is_on
    }

    /// Whether it is awake for upkeep that no client waits for. A driver should then let other replicas go first.
    pub fn can_wait(&self) -> bool {
        let winds_down = self.shifts.ended_at.is_some_and(|at| self.cx.now.monotonic < at + STUCK_AFTER);
        (self.has_upkeep() || self.shifts.is_on || winds_down) && !self.is_awaited()
    }

    /// Whether a client has lately been waiting for it.
    pub fn is_awaited(&self) -> bool {
        self.shifts.awaited_at.is_some_and(|at| self.cx.now.monotonic < at + CLIENT_WAITS_FOR)
    }

    /// A client waits for this partition, so whatever upkeep it has goes first.
    pub fn hasten(&mut self) {
        self.note_client();
        self.move_up();
    }

    /// The same for a client that has been turned away, and so has no entry that would tell the validators.
    pub fn hasten_everywhere(&mut self) {
        self.hasten();
        let (cx, now) = (&self.cx, self.cx.now.monotonic);
        let serves = self.is_joint() && cx.ledgers().iter().all(|&ledger| self.has_started(ledger));
        if !serves && cx.ledgers().len() > 1 && now >= self.shifts.next_call_at {
            self.shifts.next_call_at = now + CLIENT_WAITS_FOR / 2;
            self.outbox.send(cx.members.everyone().members().filter(|member| *member != cx.me), Message::Awaited);
        }
    }

    pub(super) fn move_up(&mut self) {
        // A gateway that catches up reads in all of its partitions, and no client need be waiting for those.
        let rank = self.cx.now.wall_ms + if self.is_awaited() { 0 } else { AFTER_CLIENTS };
        let is_behind = |&old: &u64| old >= AFTER_CLIENTS && rank < AFTER_CLIENTS;
        if self.has_upkeep() && self.shifts.ranks.get(&Lane::Awaited).is_none_or(is_behind) {
            self.shifts.ranks.insert(Lane::Awaited, rank);
            self.schedule.want_tick();
        }
    }

    /// Asks for a shift if need be.
    pub(super) fn may_begin(&mut self, lane: Lane, rank: u64) -> bool {
        if self.must_wait() {
            self.shifts.ranks.entry(lane).or_insert(rank);
        }
        !self.must_wait()
    }

    pub(crate) fn set_gone(&mut self, validators: Vec<Identity>) {
        self.shifts.gone = validators;
    }

    pub(crate) fn may_compare(&mut self) -> bool {
        self.may_begin(Lane::Chores, self.cx.now.wall_ms)
    }

    pub(super) fn lacks_shift_to_leave(&self) -> bool {
        self.cx.has_lookout && self.cx.config.partition.is_opened() && !self.shifts.may_leave
    }

    fn must_wait(&self) -> bool {
        self.cx.has_lookout && self.cx.ledgers().len() > 1 && !self.shifts.is_on
    }

    /// An account has a place for its next hold even if that isn't due, so another's backlog never stands before it.
    fn line_up_due_block(&mut self, due_ms: u64) {
        if let Some(&dark) = self.cx.dark.first() {
            self.shifts.ranks.insert(Lane::Outage(dark), due_ms);
            return;
        }
        let holders = self.app.first_deadlines();
        let cause = holders.iter().all(|&(_, until_ms)| until_ms > due_ms).then_some((Lane::Chores, due_ms));
        self.shifts
            .ranks
            .extend(holders.into_iter().map(|(party, until_ms)| (Lane::Party(party), until_ms)).chain(cause));
    }

    /// The shift begins with the leader too. Its answer, and that of one more validator, show whether there is room for more.
    pub(crate) fn on_called(&mut self) {
        self.shifts.may_leave = !self.has_light_upkeep();
        self.pacemaker.release();
        self.begin_shift();
        let (cx, is_live) = (&self.cx, |ledger: &&LedgerId| !self.cx.dark.contains(ledger));
        let leader = self.pacemaker.leader(cx, *cx.served().iter().find(is_live).unwrap_or(&cx.ledgers()[0]));
        let others = cx.members.everyone().members().filter(|&peer| ![leader, cx.me].contains(&peer));
        let others = Vec::from_iter(others.filter(|peer| !self.is_silent(peer)));
        let draw =
            usize::from(Hash::of("chimera/6/sounding", &(cx.config.nonce, cx.config.partition, cx.now.wall_ms)).0[0]);
        let peers = others.get(draw % others.len().max(1)).copied().into_iter().chain([leader]);
        self.shifts.pinged = (peers.collect(), cx.now.monotonic.as_micros() as u64);
        self.outbox.send(
            self.shifts.pinged.0.iter().copied().filter(|peer| *peer != cx.me),
            Message::Ping { sent_us: self.shifts.pinged.1 },
        );
        // With nobody else to ask, only its own workers set the pace.
        self.shifts.answers.extend((self.shifts.pinged.0 == [cx.me]).then_some((cx.me, Duration::ZERO)));
    }

    pub(super) fn on_pong(&mut self, from: Identity, sent_us: u64) {
        self.detector.on_pong(&self.cx, from, sent_us);
        let (peers, pinged_us) = &mut self.shifts.pinged;
        if *pinged_us == sent_us && peers.extract_if(.., |peer| *peer == from).count() > 0 {
            self.shifts.answers.push((from, self.cx.now.monotonic - Duration::from_micros(sent_us)));
        }
    }

    pub(crate) fn take_answers(&mut self) -> Vec<(Identity, Duration)> {
        std::mem::take(&mut self.shifts.answers)
    }

    /// A number that grows while the partition gets anywhere.
    pub(super) fn headway(&self) -> u64 {
        self.chain.committed() + self.storage.download_steps()
    }

    /// Takes its part of the [budget](crate::pacemaker::Budget), whether other replicas wait for a shift, whether several
    /// wait to leave their views, and its captain's [backlog](crate::pacemaker::Backlogs).
    pub(crate) fn restrain(&mut self, slices: u32, has_backlog: bool, (has_stalls, backlog): (bool, u32)) {
        self.cx.backlog = if self.cx.dark.is_empty() && !self.is_bulky() { backlog } else { 1 };
        self.shifts.slices = if self.is_awaited() { 1 } else { slices };
        let is_crowded = (has_backlog && self.can_wait()) || (has_stalls && self.cx.config.partition.is_opened());
        // Its own leaders are the same busy hosts, and each that is thrown out adds to their work.
        let for_hosts = 2 * (self.cx.backlog - 1) * u32::from(!self.is_lent());
        let leniency = for_hosts.max(LENIENCY_IN_BACKLOG * u32::from(is_crowded));
        self.detector.set_leniency(self.shifts.slices.max(leniency));
        if self.cx.is_paused && self.paused_until().is_none() {
            self.look_again();
        }
    }

    pub(super) fn paused_until(&self) -> Option<Duration> {
        let for_budget = pause(self.cx.config.partition, self.shifts.slices, self.cx.now.wall_ms);
        for_budget.map(|pause| self.cx.now.monotonic + pause).or_else(|| self.held_until())
    }

    fn note_client(&mut self) {
        (self.shifts.awaited_at, self.shifts.slices) = (Some(self.cx.now.monotonic), 1);
        self.schedule.want_tick_if(self.cx.is_paused);
    }

    /// The outputs that needn't wait for the first shift.
    pub(super) fn take_outputs(&mut self) -> Vec<Output> {
        let (mut outputs, unsent) = (self.outbox.take(), &mut self.shifts.unsent);
        if self.dormancy.is_queued {
            let waits = |output: &mut Output| matches!(output, Output::Send { message, .. } if !matches!(message, Message::RollCall(_)));
            unsent.extend(outputs.extract_if(.., waits));
            unsent.truncate(UNSENT_MAX);
        } else if !unsent.is_empty() {
            outputs.splice(..0, std::mem::take(unsent));
        }
        outputs
    }

    pub(super) fn begin_shift(&mut self) {
        let shifts = &mut self.shifts;
        (shifts.ranks, shifts.due_ms, shifts.is_on, shifts.is_new) = (Ranks::new(), None, true, true);
        (self.dormancy.is_queued, self.cx.defers_blocks) = (false, false);
        self.review_dark();
        self.look_again();
    }

    /// Whether it has entries or blocks to see through, so that its upkeep adds little.
    fn is_at_work(&self) -> bool {
        !self.mempool.is_empty() || (!self.is_dormant() && self.is_busy())
    }

    /// Blocks that have fallen due in a dormant partition are upkeep.
    pub(super) fn defer_due_block(&mut self) {
        if self.dormancy.is_dormant && self.must_wait() && self.is_block_due(Asker::Leader) {
            (self.shifts.due_ms, self.cx.defers_blocks) = (self.block_due_ms(Asker::Leader), true);
            self.schedule.want_tick();
        }
    }

    /// At the start of a tick.
    pub(super) fn review_upkeep(&mut self) {
        self.defer_due_block();
        self.cx.is_paused = self.paused_until().is_some();
        let has_gone_solo = !std::mem::take(&mut self.cx.known_dark).is_empty() && !self.is_joint();
        if (self.shifts.is_on || has_gone_solo) && !self.shifts.gone.is_empty() {
            let is_heard = |peer: &Identity| self.detector.heard_within(&self.cx, peer, DARK_AFTER);
            let dark = self.dark_without(&Vec::from_iter(self.shifts.gone.iter().copied().filter(|it| !is_heard(it))));
            // If all seem dark, this process is probably the one that is cut off.
            self.cx.known_dark = if dark.len() < self.cx.ledgers().len() { dark } else { Vec::new() };
        }
        let has_woken = self.cx.defers_blocks && !self.is_dormant();
        if self.has_upkeep() && (has_woken || self.is_at_work()) {
            self.begin_shift();
        }
    }

    /// A validator that is at work here needs this replica's part. Followers greet a restarted validator in all of its
    /// partitions at once, which shows no work in any.
    pub(super) fn heed(&mut self, from: &Identity, message: &Message) {
        let is_write = matches!(message, Message::Submit(_) | Message::SubmitAfter(..) | Message::Complain(_));
        if is_write && !self.is_validator(from) {
            self.note_client();
        }
        match message {
            _ if !(self.is_dormant() && self.has_upkeep()) || *from == self.cx.me => {}
            _ if is_write => self.begin_shift(),
            Message::Reading | Message::Follow { dormant: false, .. } => self.move_up(),
            Message::RollCall(_) => {}
            _ if self.is_validator(from) => self.begin_shift(),
            _ => {}
        }
    }

    pub(crate) fn need(&mut self) -> Need {
        self.shifts.due_ms.take().into_iter().for_each(|due_ms| self.line_up_due_block(due_ms));
        if std::mem::take(&mut self.shifts.is_new) {
            self.schedule.want_tick();
        } else if self.shifts.is_on && self.has_done_upkeep() {
            (self.shifts.is_on, self.shifts.ended_at) = (false, Some(self.cx.now.monotonic));
            self.shifts.may_leave = false;
        } else if self.shifts.may_leave && self.is_lent() && self.cx.dark.is_empty() && !self.pacemaker.has_failed() {
            self.shifts.may_leave = false;
        }
        // No leader can order a dark ledger's news.
        let is_dark = |lane: &Lane| self.cx.dark.iter().any(|&dark| *lane == Lane::Party(Party::Operator(dark)));
        let ranks =
            Ranks::from_iter(self.shifts.ranks.iter().filter(|(lane, _)| !is_dark(lane)).map(|(l, r)| (*l, *r)));
        match self.place_to_leave() {
            Some(place) => Need::Shift(ranks.into_iter().chain([place]).collect()),
            _ if self.shifts.is_on => Need::OnShift,
            _ if ranks.is_empty() => Need::Nothing,
            _ => Need::Shift(ranks),
        }
    }

    /// Whether a captain can make the blocks that its upkeep needs.
    pub(crate) fn has_light_upkeep(&self) -> bool {
        self.is_lent()
            && self.cx.dark.is_empty()
            && !(self.is_held_back() || self.shifts.may_leave)
            && !self.cx.mine().iter().any(|&ledger| self.pacemaker.wants_another_view(ledger))
    }

    /// Such a shift takes a step at each tick, and so needs no quick timer.
    pub(super) fn is_in_sweep(&self) -> bool {
        self.shifts.is_on && self.has_light_upkeep() && !self.is_awaited() && !self.cx.is_paused
    }

    pub(super) fn has_upkeep(&self) -> bool {
        !self.shifts.ranks.is_empty() || self.cx.defers_blocks
    }

    /// Whether the decision of a captain's last block has come, and only waits for the next list of tips to be verified.
    fn awaits_only_tips(&self) -> bool {
        let (now, first) = (self.cx.now.monotonic, self.cx.ledgers()[0]);
        let decided = self.lending.unchecked.as_ref().map(|(_, decision)| decision.statement.height);
        facts!(self).excused_until().is_some()
            && decided >= Some(self.offers.tip(first).max(self.executor.padding(first).owed_to))
            && self.mempool.only_waits(now)
    }

    /// Its leader's last heartbeats cost little, and needn't be waited for. Nor need a list of tips.
    fn has_done_upkeep(&self) -> bool {
        let is_settled = |ledger| self.has_started(ledger) && !self.expects_block(ledger);
        let is_idle = || {
            (self.is_joint() || self.awaits_partner())
                && !(self.has_work() || self.is_block_due(Asker::Voter))
                && self.live_ledgers().all(is_settled)
        };
        self.awaits_only_tips() || (self.mempool.is_empty() && (self.dormancy.is_dormant || is_idle()))
    }
}
