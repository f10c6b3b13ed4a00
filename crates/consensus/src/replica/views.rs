//! Entering a ballot, and judging whether it works. None of this bears on safety.

use std::time::Duration;

use chimera_types::{Application, Ballot, Block, CLOCK_TOLERANCE_MS, Disk, Hash, LedgerId, Quorum, Signers};

use super::leading::SETTLE_INTERVAL;
use super::pings::SLOW_PONGS;
use super::wishes::{JOINT_CANDIDATES, Wishes};
use super::{Peer, Replica};
use crate::{Message, Output, Record};

/// How many terms and rounds beyond the latest handover an older set's ticket may lead.
const RETIRED_VIEWS_MAX: u32 = 16;
const TIMEOUT_DOUBLINGS_MAX: u32 = 5;
const OUSTED_UNREST_MAX: u32 = 3;
/// A proposal takes one trip where a decision takes three, and faulty leaders may come several in a row.
const SILENT_TIMEOUTS_MAX: u32 = 16;
/// A leader that is under way may leave this much of a timeout between blocks. Its slowest pace takes half.
const SILENT_FIFTHS: u32 = 3;
/// That time doubles whenever a leader that seemed silent carries on, until this long after the last time.
const FALSE_ALARM_MEMORY: Duration = Duration::from_secs(10);
const FALSE_ALARMS_MAX: u32 = 3;
/// A view is short if it lasts fewer timeouts than this, and a spell is calm if it lasts as many.
const CALM_TIMEOUTS: u32 = 6;
/// How long a new view may take over its first block before the entries that it leaves out count against it.
const OPENING_TIMEOUTS: u32 = 3;
/// How long own business may put off a solo ledger's wish to be joint again.
const SOLO_WORK_MAX: Duration = Duration::from_secs(2);
const HEARD_LATELY: Duration = Duration::from_millis(100);
/// How long a working leader stays before a better placed one is called.
const TENURE_MIN: Duration = Duration::from_secs(10);
/// How long an idle partition keeps a leader that is down, so that busy ones have the CPU for replacing theirs first.
const IDLE_MOURNING: Duration = Duration::from_millis(1_500);

/// One ledger's timers.
#[derive(Default)]
pub(super) struct Pace {
    entered_at: Duration,
    pub progressed_at: Duration,
    /// Since when the leader owes a proposal.
    pub owed_since: Option<Duration>,
    /// Since when there has been something to decide.
    pub busy_since: Option<Duration>,
    /// Views entered since one did its job.
    pub failures: u32,
    /// Views that have followed each other quickly. Each lengthens the timeout. A view that does its job halves them,
    /// and a calm spell takes one off.
    pub unrest: u32,
    /// What halving leaves at least. If working leaders are thrown out one after another, the timeout is too short.
    unrest_min: u32,
    calm_since: Duration,
    /// This view has decided a block of its own kind.
    pub fruitful: bool,
    /// It has yet to decide an entry, so that entries must wait longer; and when that ended.
    opening: bool,
    opened_at: Duration,
    /// Times gone solo since the last commit.
    pub solo_spells: u32,
    /// It has rested in this view, and so may have seen no polka for a while.
    pub rested: bool,
    /// How often leaders have carried on after seeming silent, and when that is forgotten.
    false_alarms: (u32, Duration),
    pub slow_pongs: u32,
    pub wishes: Wishes,
}

impl Pace {
    pub fn on_proposal(&mut self, more: bool, now: Duration) {
        self.owed_since = more.then_some(now);
    }

    fn false_alarms(&self, now: Duration) -> u32 {
        Some(self.false_alarms).filter(|&(_, until)| now < until).map_or(0, |(count, _)| count)
    }
}

impl<A: Application, D: Disk> Replica<A, D> {
    /// Whether a ballot is later than the one that any of its ledgers is in.
    pub(super) fn is_ahead(&self, ballot: &Ballot) -> bool {
        ballot
            .ledgers()
            .any(|ledger| self.sides.get(&ledger).is_some_and(|side| side.view < (ballot.term, ballot.round)))
    }

    /// A quorum of `ledgers` has signed something in a ballot, so they have entered it.
    pub(super) fn enter_view(&mut self, quorum: &Quorum, ledgers: &[LedgerId]) {
        let (ballot, now) = (&quorum.statement.ballot, self.cx.now.monotonic);
        let view = (ballot.term, ballot.round);
        let enters = |&ledger: &LedgerId| self.sides[&ledger].view < view && self.is_credible(ballot, ledger);
        let entering: Vec<_> = ledgers.iter().copied().filter(enters).collect();
        // A ticket that this validator's solo ledger isn't asking for was made of wishes from before the outage.
        let ends_outage = |(ledger, side): (_, &super::Side)| {
            side.view.1 > 0 && (side.pace.wishes.is_wishing() || !self.cx.mine().contains(ledger))
        };
        let after_outage = view.1 == 0 && self.sides.iter().any(ends_outage);
        for &ledger in &entering {
            let calm = CALM_TIMEOUTS * self.timeout(ledger);
            let follows = view.1 == 0 && view.0 <= self.sides[&ledger].view.0.saturating_add(JOINT_CANDIDATES);
            let bequest = self.bequest(ledger).filter(|_| follows);
            // A leader that is gone says nothing about the timeout. One that has proposed may only be starved.
            let (old, leader) = (&self.sides[&ledger], self.cx.members.leader(&self.ballot_of(ledger)));
            let gone = self.is_down(&leader) || (old.proposed.is_none() && self.ignores_hail(ledger, &leader));
            let absent = gone && old.pace.failures <= 2;
            let side = self.side_mut(ledger);
            side.bequest = bequest;
            // A solo round that did its work is meant to be short.
            let served = side.view.1 > 0 && side.pace.fruitful && view.1 == 0;
            let short = side.ticket.is_some() && !served && !absent && now < side.pace.entered_at + calm;
            // A term that follows an outage has connections to make, blocks to fetch and a merge to decide.
            let least = if after_outage { 3 } else { 0 };
            let unrest = (side.pace.unrest + u32::from(short)).clamp(least, TIMEOUT_DOUBLINGS_MAX + 1);
            let ousted = short && side.pace.fruitful && side.view.1 == 0 && view.1 == 0;
            let solo_spells = side.pace.solo_spells + u32::from(side.view.1 == 0 && view.1 > 0);
            let failures = if (side.view.1 == 0) == (view.1 == 0) { side.pace.failures + 1 } else { 1 };
            side.pace = Pace {
                entered_at: now,
                progressed_at: side.pace.progressed_at,
                owed_since: Some(now),
                failures,
                unrest,
                unrest_min: if ousted { unrest.min(OUSTED_UNREST_MAX) } else { 0 },
                calm_since: now,
                opening: true,
                solo_spells,
                false_alarms: side.pace.false_alarms,
                ..Pace::default()
            };
            (side.view, side.ticket, side.proposed) = (view, Some(quorum.clone()), None);
            side.offers.clear();
            side.resting = Signers::default();
        }
        if !entering.is_empty() {
            self.log(Record::Quorum(quorum.clone()));
            self.outbox.send(self.followers.subscribers(false).collect::<Vec<_>>(), Message::Quorum(quorum.clone()));
            self.on_new_ballots(&entering);
        }
    }

    fn bequest(&self, ledger: LedgerId) -> Option<Hash> {
        let side = &self.sides[&ledger];
        let stopped = self.has_owed_for(ledger, self.patience() / 2)
            || self.is_down(&self.cx.members.leader(&self.ballot_of(ledger)));
        side.proposed.filter(|_| stopped && side.view.1 == 0 && side.pace.fruitful).map(|last| last.block)
    }

    /// Whether the leader has owed a proposal for this long.
    pub(super) fn has_owed_for(&self, ledger: LedgerId, time: Duration) -> bool {
        self.sides[&ledger].pace.owed_since.is_some_and(|since| self.cx.now.monotonic >= since + time)
    }

    fn is_leader_silent(&self, ledger: LedgerId) -> bool {
        let side = &self.sides[&ledger];
        let timeout = self.timeout(ledger).min(SILENT_TIMEOUTS_MAX * self.patience());
        let allowed = match side.pace.fruitful && side.proposed.is_some() {
            true => (timeout * SILENT_FIFTHS / 5)
                .max(self.patience() * (SILENT_FIFTHS << side.pace.false_alarms(self.cx.now.monotonic)) / 5),
            false => timeout,
        };
        self.has_owed_for(ledger, allowed + self.lag(ledger))
    }

    /// A proposal has come. On starved machines every validator's blocks are late now and then, and their wishes would
    /// add up to a ticket against each leader in turn.
    pub(super) fn note_false_alarm(&mut self, ledger: LedgerId) {
        let now = self.cx.now.monotonic;
        if self.is_leader_silent(ledger) && self.sides[&ledger].pace.fruitful {
            let pace = &mut self.side_mut(ledger).pace;
            pace.false_alarms = (FALSE_ALARMS_MAX.min(pace.false_alarms(now) + 1), now + FALSE_ALARM_MEMORY);
        }
    }

    /// When a leader that is under way will be half way to counting as silent.
    pub(super) fn leader_late_at(&self, ledger: LedgerId) -> Option<Duration> {
        let pace = &self.sides[&ledger].pace;
        Some(pace.owed_since.filter(|_| pace.fruitful)? + self.timeout(ledger) * SILENT_FIFTHS / 10 + self.lag(ledger))
    }

    /// A set that retired long ago may have lost its keys, so it can't send a ledger far. It can't be ignored either:
    /// those who followed its ticket in time would wait for the rest for ever.
    fn is_credible(&self, ballot: &Ballot, ledger: LedgerId) -> bool {
        let Some(((epoch, term, round), handover)) = ballot.rank(ledger).zip(self.cx.sets().handovers(ledger).last())
        else {
            return true;
        };
        let last = &handover.decision.statement.ballot;
        epoch + 1 >= handover.set.id.epoch
            || (term <= last.term.saturating_add(RETIRED_VIEWS_MAX)
                && round <= last.round.saturating_add(RETIRED_VIEWS_MAX))
    }

    /// The view or the sets of these ledgers have changed, and so perhaps their leader.
    pub(super) fn on_new_ballots(&mut self, ledgers: &[LedgerId]) {
        if self.replaying.is_some() {
            return;
        }
        self.prove_sealed();
        self.send_backlogs(&self.backlogs.keys().copied().collect::<Vec<_>>());
        self.review_leads();
        let mine = ledgers.iter().filter(|ledger| self.cx.mine().contains(ledger));
        let leaders: Vec<_> = mine.map(|&ledger| self.cx.members.leader(&self.ballot_of(ledger))).collect();
        for &leader in &leaders {
            if !self.heard_within(&leader, HEARD_LATELY) {
                self.hail(leader);
            }
        }
        self.send_status(leaders, false);
        self.subscribe();
        self.with_mempool(|mempool, around| mempool.on_new_leaders(around, ledgers));
        self.outbox.emit(Output::Changed);
    }

    pub(super) fn on_progress(&mut self, ledger: LedgerId, block: &Block, committed: bool) {
        let now = self.cx.now.monotonic;
        let starving = self.mempool.oldest_watched(ledger).is_some_and(|since| now > since + 2 * self.patience());
        let solo = self.sides[&ledger].view.1 > 0;
        let fruit = if solo { block.header.draft.links.len() == 1 } else { committed };
        let ledgers = if committed && !solo { self.cx.ledgers().to_vec() } else { vec![ledger] };
        for ledger in ledgers {
            let calm = CALM_TIMEOUTS * self.cx.config.timing.timeout;
            let pace = &mut self.side_mut(ledger).pace;
            pace.progressed_at = now;
            if fruit {
                let spells = (now.saturating_sub(pace.calm_since).as_millis() / calm.as_millis().max(1)) as u32;
                (pace.unrest, pace.calm_since) = (pace.unrest.saturating_sub(spells), pace.calm_since + calm * spells);
                // A merge and its child can hold no entries, so they don't show that those waiting have had their turn.
                if !block.entries.is_empty() && std::mem::take(&mut pace.opening) {
                    pace.opened_at = now;
                }
                if !std::mem::replace(&mut pace.fruitful, true) {
                    pace.unrest = (pace.unrest / 2).max(pace.unrest_min);
                }
                // A Byzantine partner can vote for every merge, and for nothing after it.
                pace.failures *= u32::from(starving || block.header.draft.is_merge());
                pace.solo_spells *= u32::from(solo || starving);
            }
        }
    }

    pub(super) fn timeout(&self, ledger: LedgerId) -> Duration {
        let doublings = self.sides[&ledger].pace.unrest.saturating_sub(1);
        self.patience() * (1 << doublings)
    }

    /// Whether this replica is keeping up with a ballot whose leader has just promised another block.
    pub(super) fn is_flowing(&self, ballot: &Ballot) -> bool {
        let promised = |ledger| {
            let side: &super::Side = &self.sides[&ledger];
            let lately = side
                .pace
                .owed_since
                .is_some_and(|since| self.cx.now.monotonic < since + self.patience() / 2 + self.lag(ledger));
            lately
                && side
                    .proposed
                    .is_some_and(|mark| Some(mark.rank) == ballot.rank(ledger) && self.tree.contains(&mark.block))
        };
        self.is_current(ballot)
            && ballot.ledgers().all(promised)
            && self.sides.values().all(|side| side.offers.len() <= 1)
    }

    /// Whether the current ballot has something left to decide.
    pub(super) fn has_undecided(&self, ledger: LedgerId) -> bool {
        let (side, ballot) = (&self.sides[&ledger], self.ballot_of(ledger));
        let voted = self.acceptor.votes(ledger).voted.filter(|voted| Some(voted.rank) == ballot.rank(ledger));
        let goal = [voted, side.proposed, self.best(ledger)].iter().flatten().map(|mark| mark.height).max();
        // Entries are screened against the block executed last. An abandoned one can hide them until the next.
        let hidden = side.latest != side.decided.1 && self.mempool.carries_early();
        // A leader with a slow clock, or a faulty one, would keep holds alive on a quiet partition.
        let is_overdue = |due_ms: u64| due_ms.saturating_add(CLOCK_TOLERANCE_MS) < self.cx.now.wall_ms;
        let overdue = ballot.is_joint() && self.app.due_ms().is_some_and(is_overdue);
        hidden
            || overdue
            || goal.is_some_and(|goal| ballot.ledgers().any(|ledger| self.sides[&ledger].decided.0 < goal))
    }

    pub(super) fn awaits_progress(&self, ledger: LedgerId) -> bool {
        let pace = &self.sides[&ledger].pace;
        pace.owed_since.is_some() || pace.busy_since.is_some() || self.has_undecided(ledger)
    }

    /// Why this ledger's ballot has failed, if it has.
    pub(super) fn grievance(&self, ledger: LedgerId) -> Option<&'static str> {
        let (pace, ballot) = (&self.sides[&ledger].pace, self.ballot_of(ledger));
        let lag = self.lag(ledger);
        let expired = |since: Duration| self.cx.now.monotonic >= since + self.timeout(ledger) + lag;
        let ignored = self.mempool.watched_since(ledger, ballot.is_joint());
        // One that rests sees no polkas, only the decisions that proposals bring now and then.
        let side = &self.sides[&ledger];
        let unseen = SETTLE_INTERVAL * u32::from(pace.rested);
        let opened_at =
            if pace.opening { pace.entered_at + OPENING_TIMEOUTS * self.timeout(ledger) } else { pace.opened_at };
        let leader = self.cx.members.leader(&ballot);
        // The leader of a term that ends an outage may have been in it, and so has missed earlier hails.
        let reachable_at = if ballot.is_joint() && pace.solo_spells > 0 { pace.entered_at } else { Duration::ZERO };
        let mourned = |peer: &Peer| peer.heard_at.is_some() && self.cx.now.monotonic >= peer.down_since + IDLE_MOURNING;
        let missed =
            pace.owed_since.or(pace.busy_since).or(ignored).is_some() || self.peers.get(&leader).is_some_and(mourned);
        [
            (missed && self.is_down(&leader), "the leader is down"),
            (
                side.proposed.is_none() && pace.opening && self.ignores_hail_since(ledger, &leader, reachable_at),
                "the new leader is gone too",
            ),
            (self.is_leader_silent(ledger), "the leader is silent"),
            (
                pace.busy_since.is_some_and(|since| expired(since.max(pace.progressed_at) + unseen)),
                "nothing is decided",
            ),
            (ignored.is_some_and(|since| expired(since.max(opened_at))), "an entry is ignored"),
            (!self.is_current(&ballot), "a partner has left the ballot"),
            (self.is_shunned(&ballot), "a ledger is beyond its fault bound"),
        ]
        .into_iter()
        .find_map(|(holds, reason)| holds.then_some(reason))
    }

    /// Why a new term would be better than this working ballot, if it would.
    pub(super) fn preference(&self, ledger: LedgerId) -> Option<&'static str> {
        let (side, ballot, now) = (&self.sides[&ledger], self.ballot_of(ledger), self.cx.now.monotonic);
        let age = now.saturating_sub(side.pace.entered_at);
        if !ballot.is_joint() {
            let back_off = self.cx.config.timing.timeout * (1 << side.pace.solo_spells.saturating_sub(1).min(3));
            let back_off = back_off * self.reluctance(ledger);
            let drained = self.mempool.watched_since(ledger, false).is_none() || age >= back_off + SOLO_WORK_MAX;
            // After a restart nothing shows what the round has done, and an idle leader owes nothing.
            let idle = !self.awaits_progress(ledger) && age >= CALM_TIMEOUTS * self.timeout(ledger);
            return ((side.pace.fruitful || idle) && age >= back_off && drained && !self.cx.members.has_rivals())
                .then_some("partners may be back");
        }
        let (placement, next) = (self.cx.members.placement(&ballot), self.cx.members.successor(&ballot));
        let alive = next == self.cx.me
            || self.peers.get(&next).and_then(|peer| peer.heard_at).is_some_and(|at| now < at + TENURE_MIN / 2);
        let placed = !self.cx.config.network.genesis().round_trips_ms.is_empty();
        let better = placed && placement.region_of(&next) < placement.region_of(&self.cx.members.leader(&ballot));
        (side.pace.slow_pongs >= SLOW_PONGS)
            .then_some("the leader is slow")
            .or((better && alive && age >= TENURE_MIN).then_some("a better placed leader is up"))
    }
}
