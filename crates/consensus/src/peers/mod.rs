//! The failure detector. A peer is *suspected* when its connection has broken, or when a heartbeat or the answer to a
//! probe is overdue by more than the *margin*. Suspicion decides only who leads, relays and is asked, never what is safe.
//!
//! When validators are short of CPU or bandwidth a new leader doesn't help, and the change costs more of both. So the
//! margin grows with the *ambient delay*, which is how late several peers answer, and with the stalls of recent leaders.
//! All that is periodic is then *slowed*, so that the time goes to blocks.

mod stalls;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use chimera_types::{Ballot, Identity, LedgerId, Position};

use self::stalls::{CommonStalls, GROWTH_MAX, Longest, OwnStalls, Slowdown};
use crate::Message;
use crate::context::Context;
use crate::durations::{
    ANNOUNCED_MARGIN_MAX, ANNOUNCEMENT_LIFETIME, BEATS_SLOWED_FROM, HEARTBEAT, IDLE_HEARTBEAT, MARGIN_MAX, MARGIN_MIN,
    MISJUDGMENT_LIFETIME, OWN_STALL_MAX, PROBE_INTERVAL, SAMPLE_LIFETIME, SLOW_BY, SLOWDOWN_MAX, SUSPICION_LIFETIME,
    TAKEOVER,
};
use crate::outbox::Outbox;

const SAMPLES_MAX: usize = 5;
/// The margin is this many times the ambient delay, or the longest recent stall.
const DELAYS_PER_MARGIN: u32 = 3;
const STALLS_PER_MARGIN: u32 = 2;
/// The round trips to a peer's first answer, with the connection to make.
const COLD_TRIPS: u32 = 3;
const ANSWERS_KEPT: usize = 8;
const SLOW_ANSWERS: u32 = 3;

#[derive(Default)]
struct Peer {
    /// When it was first heard on the connection that it has now, and last heard at all.
    connected_at: Option<Duration>,
    heard_at: Option<Duration>,
    /// The sum of this replica's own delays by then.
    own_lateness: Duration,
    /// Its connection has broken since.
    broken: bool,
    /// When it should have answered the oldest probe, and when it was last probed or found broken.
    answer_due: Option<Duration>,
    doubted_at: Duration,
    /// The `sent_us` of the last probe that it has answered.
    answered_us: u64,
    /// When it was last sent one.
    pinged_at: Duration,
    /// When its next heartbeat is due, and how long before that it should be sent.
    heartbeat_due: Option<Duration>,
    slack: Duration,
    /// Its heartbeats may be this late, even if the margin is shorter.
    least_margin: Duration,
    leads: bool,
    /// This replica was solo when the peer last began to lead.
    led_solo: bool,
    /// Its last heartbeat in this ballot said so.
    dormant: bool,
    /// It has just succeeded another leader. Until when that excuses it, once its heartbeats have begun.
    takeover: Option<Option<Duration>>,
    /// Its slow answers in a row since it began to lead, and when the last came.
    slow_answers: (u32, Duration),
    /// How late its last few answers were, and when each came.
    answers: VecDeque<(Duration, Duration)>,
}

#[derive(Default)]
pub(crate) struct FailureDetector {
    peers: BTreeMap<Identity, Peer>,
    arriving: BTreeSet<Identity>,
    /// For a few peers: when each last answered a probe, and how much later than the round trip.
    samples: VecDeque<(Identity, Duration, Duration)>,
    /// Their lower median, that of the process's other partitions, and the greater of those.
    sampled_delay: Duration,
    common_delay: Duration,
    ambient_delay: Duration,
    /// The margin is at least this many times the least, and chores are as much slowed, for the process's own backlog.
    leniency: u32,
    /// The longest that a leader's heartbeat has been overdue lately.
    stall: Longest,
    /// Those of joint ballots, and those of solo rounds. Quick blocks of one kind say nothing about the other.
    common_stalls: [CommonStalls; 2],
    /// One of this replica's ledgers is in a solo round. Another may be the dark one, and never leave round 0.
    is_solo: bool,
    own_stalls: OwnStalls,
    slowdown: Slowdown,
    /// The last leader that came back after counting as silent, and when.
    misjudged: Option<(Identity, Duration)>,
    /// The margin that a leader has asked for, since it has large blocks on their way, and until when.
    announced: (Duration, Duration),
    /// The last time in which this replica was dormant, and whether that goes on.
    dormancy: (Range<Duration>, bool),
}

/// How late the next heartbeat may be, after one that gives this as the leader's margin.
pub(crate) fn excused_silence(margin: Duration) -> Duration {
    margin.min(STALLS_PER_MARGIN * OWN_STALL_MAX).saturating_sub(BEATS_SLOWED_FROM)
}

/// One slow or lying peer doesn't move it, so it takes two.
pub(crate) fn lower_median(delays: impl Iterator<Item = Duration>) -> Duration {
    let mut delays = Vec::from_iter(delays);
    delays.sort_unstable();
    if delays.len() < 2 { Duration::ZERO } else { delays[(delays.len() - 1) / 2] }
}

impl FailureDetector {
    pub fn on_message(&mut self, cx: &Context, from: Identity) {
        let now = cx.now.monotonic;
        let peer = self.peers.entry(from).or_default();
        // A leader whose ballot has ended sends no heartbeats either, so only a time without any message counts.
        let lost = self.own_stalls.lateness - std::mem::replace(&mut peer.own_lateness, self.own_stalls.lateness);
        if let Some(since) = peer.heartbeat_due.zip(peer.heard_at).map(|(due, heard_at)| due.max(heard_at)) {
            self.common_stalls[usize::from(peer.led_solo)].note(cx, from, now.saturating_sub(since + lost));
        }
        (peer.heard_at, peer.broken, peer.answer_due) = (Some(now), false, None);
        peer.connected_at.get_or_insert(now);
        // A leader that was replaced for its silence had only stalled.
        if let Some(due) = peer.heartbeat_due.take_if(|_| !peer.leads) {
            self.note_stall(cx, from, now.saturating_sub(due));
        }
    }

    /// A leader will send its next heartbeat after `interval`, and promises it within `promised`.
    pub fn on_heartbeat(&mut self, cx: &Context, from: Identity, interval: Duration, promised: Duration) {
        let takeover = self.slowed(TAKEOVER[0]);
        let (peer, now) = (self.peers.entry(from).or_default(), cx.now.monotonic);
        peer.dormant = false;
        let is_new = peer.takeover.as_mut().is_some_and(|until| now < *until.get_or_insert(now + takeover));
        let promised = promised + TAKEOVER[1] * u32::from(is_new);
        if peer.leads
            && let Some(due) = peer.heartbeat_due.replace(now + promised)
        {
            let slack = std::mem::replace(&mut peer.slack, promised - interval);
            self.note_stall(cx, from, (now + slack).saturating_sub(due));
        }
    }

    /// A leader has far more to do than its members, so it is the first to starve, and then beats less often. That excuses
    /// only its silence, and not a lack of progress.
    pub fn on_leaders_margin(&mut self, cx: &Context, leader: &Identity, margin: Duration) {
        let for_successor = self.margin_of_successor();
        let Some(peer) = self.peers.get_mut(leader) else { return };
        let is_new = peer.takeover.flatten().is_some_and(|until| cx.now.monotonic < until);
        peer.least_margin = excused_silence(margin).max(for_successor * u32::from(is_new));
    }

    fn margin_of_successor(&self) -> Duration {
        self.slowed(TAKEOVER[1]) - TAKEOVER[1]
    }

    /// The heartbeat that has just come says that its leader is dormant.
    pub fn on_last_heartbeat(&mut self, leader: &Identity) {
        if let Some(peer) = self.peers.get_mut(leader) {
            (peer.dormant, peer.heartbeat_due) = (true, None);
        }
    }

    /// A dormant leader is about to be asked for news, and must answer. Returns whether this is one.
    pub fn expect_heartbeat(&mut self, cx: &Context, leader: &Identity) -> bool {
        let due = cx.now.monotonic + self.time_to_answer(cx, leader) + IDLE_HEARTBEAT;
        let peer = self.peers.get_mut(leader).filter(|peer| peer.leads && peer.dormant);
        peer.map(|peer| (peer.dormant, peer.heartbeat_due) = (false, Some(due))).is_some()
    }

    /// Whether a leader has said that it is dormant, and owes no answer. A broken connection matters only once there is work.
    pub fn has_dormant_leader(&self, cx: &Context, leader: &Identity) -> bool {
        self.peers.get(leader).is_some_and(|peer| peer.leads && peer.dormant) && !self.is_silent(cx, leader)
    }

    pub fn set_dormant(&mut self, cx: &Context, dormant: bool) {
        let ((span, was_dormant), now) = (&mut self.dormancy, cx.now.monotonic);
        if dormant || *was_dormant {
            *span = if *was_dormant { span.start } else { now }..now;
        }
        *was_dormant = dormant;
        if dormant {
            // No more heartbeats will show that the stalls are over.
            self.common_stalls[usize::from(self.is_solo)] = CommonStalls::default();
        }
    }

    /// When it was this long ago, not counting the time in which peers had no reason to be heard.
    pub fn ago(&self, cx: &Context, time: Duration) -> Duration {
        let ((span, is_dormant), then) = (&self.dormancy, cx.now.monotonic.saturating_sub(time));
        if *is_dormant || then < span.end { span.start.saturating_sub(time) } else { then }
    }

    /// A leader's proposal has come through others, and stands for a heartbeat.
    pub fn on_sign_of_life(&mut self, cx: &Context, leader: Identity, promised: Duration) {
        if let Some(peer) = self.peers.get_mut(&leader).filter(|peer| peer.leads) {
            peer.heartbeat_due = peer.heartbeat_due.max(Some(cx.now.monotonic + promised));
        }
    }

    /// One stall can at most triple the margin, and one that no margin would cover was an outage. But when a second
    /// leader in a row comes back after counting as silent, the margin is too short for anybody, and at least doubles.
    fn note_stall(&mut self, cx: &Context, leader: Identity, overdue: Duration) {
        let (margin, now) = (self.measured_margin(cx), cx.now.monotonic);
        // A partner that keeps going dark must not make a ledger slow to go solo, though some validators may be in both.
        let is_own = |&ledger: &LedgerId| cx.sets().latest(ledger).weight_of(&leader) > 0;
        let misjudged = (margin..MARGIN_MAX).contains(&overdue) && cx.mine().iter().any(is_own);
        let earlier = if misjudged { self.misjudged.replace((leader, now)) } else { None };
        let counted = if earlier.is_some_and(|(other, at)| other != leader && now < at + MISJUDGMENT_LIFETIME) {
            overdue.min(MARGIN_MAX / STALLS_PER_MARGIN)
        } else {
            overdue.min(margin * GROWTH_MAX / STALLS_PER_MARGIN) * u32::from(overdue * STALLS_PER_MARGIN < MARGIN_MAX)
        };
        self.stall.raise(counted, now);
    }

    /// A block that is no merge has been committed.
    pub fn on_commit(&mut self, cx: &Context) {
        self.common_stalls[0].on_decided(cx.now.monotonic);
    }

    pub fn on_solo_decision(&mut self, cx: &Context, ledger: LedgerId) {
        if cx.mine().contains(&ledger) {
            self.common_stalls[1].on_decided(cx.now.monotonic);
        }
    }

    /// A ballot's leader, which may be this replica, has sent a heartbeat.
    pub fn on_pace_kept(&mut self, cx: &Context, ballot: &Ballot, idle: bool) {
        self.common_stalls[usize::from(!ballot.is_joint())].on_heartbeat(idle, cx.now.monotonic);
    }

    pub fn set_solo(&mut self, is_solo: bool) {
        self.is_solo = is_solo;
    }

    /// The driver should begin the next turn then. If it is late, this replica has stalled.
    pub fn expect_turn(&self, cx: &Context, at: Duration) {
        self.own_stalls.expect_turn(at.max(cx.now.monotonic));
    }

    pub fn on_clock(&mut self, cx: &Context) {
        let stall = self.own_stalls.on_clock(cx.now.monotonic);
        self.common_stalls[usize::from(self.is_solo)].note(cx, cx.me, stall);
        self.slowdown.on_turn(stall, cx.now.monotonic);
    }

    /// The time between two rounds of a chore that is usually done in each `period`. Chores at a fixed rate would take all
    /// the time that a starved thread gets, and its peers' too.
    pub fn slowed(&self, period: Duration) -> Duration {
        period * self.slowdown()
    }

    pub fn slowdown(&self) -> u32 {
        let common = (DELAYS_PER_MARGIN * self.common_delay).as_millis() / MARGIN_MIN.as_millis();
        self.slowdown.times().max(common.min(SLOWDOWN_MAX.into()) as u32).max(self.leniency)
    }

    pub fn is_slowed(&self) -> bool {
        self.slowdown() > 1
    }

    pub fn on_vote_logged(&mut self, cx: &Context, position: Position) {
        self.own_stalls.on_vote_logged(position, cx.now.monotonic);
    }

    /// A vote that waits for the disk is a stall too.
    pub fn watch_disk(&mut self, cx: &Context, is_durable: impl Fn(Position) -> bool) {
        self.own_stalls.watch_disk(is_durable, cx.now.monotonic);
    }

    /// The margin by the stalls that faulty peers can't feign.
    fn proven_margin(&self, cx: &Context) -> Duration {
        let (common, now) = (&self.common_stalls[usize::from(self.is_solo)], cx.now.monotonic);
        STALLS_PER_MARGIN * self.own_stalls.longest(now).max(common.get(now))
    }

    /// When a wait that began `since` has lasted for this `length`, not counting this replica's last stall.
    pub fn end_of(&self, since: Duration, length: Duration) -> Duration {
        since + length + self.own_stalls.lost_since(since)
    }

    /// Returns whether that is news.
    pub fn on_broken(&mut self, cx: &Context, peer: Identity) -> bool {
        let was_down = self.is_down(cx, &peer);
        let peer = self.peers.entry(peer).or_default();
        (peer.broken, peer.connected_at, peer.doubted_at) = (true, None, cx.now.monotonic);
        !was_down
    }

    /// Expects heartbeats from these leaders, and from nobody else. Those among `fresh` have just begun a ballot.
    pub fn watch(&mut self, cx: &Context, leaders: &[Identity], fresh: &[Identity]) {
        let (now, follows_another) = (cx.now.monotonic, self.peers.values().any(|peer| peer.leads));
        for (_, peer) in self.peers.iter_mut().filter(|(id, peer)| peer.leads && !leaders.contains(id)) {
            peer.leads = false;
            peer.heartbeat_due.take_if(|due| now < *due || peer.broken);
            peer.doubted_at = now;
        }
        for &leader in leaders.iter().filter(|&&leader| leader != cx.me) {
            // One that has never been heard may be starting, and has every connection to make.
            let cold = self.peers.get(&leader).is_none_or(|peer| peer.heard_at.is_none());
            let first_due =
                now + self.time_to_answer(cx, &leader) + if cold { cx.config.timing.timeout } else { HEARTBEAT };
            let least_margin = self.margin_of_successor();
            let peer = self.peers.entry(leader).or_default();
            if !std::mem::replace(&mut peer.leads, true) || fresh.contains(&leader) {
                (peer.dormant, peer.led_solo) = (false, self.is_solo);
                (peer.heartbeat_due, peer.slack, peer.slow_answers) = (Some(first_due), Duration::ZERO, (0, now));
                (peer.takeover, peer.least_margin) = (follows_another.then_some(None), least_margin);
            }
        }
    }

    /// Drops what speaks against a peer that may have been cut off until now.
    pub fn acquit(&mut self, peer: &Identity) {
        if let Some(peer) = self.peers.get_mut(peer) {
            (peer.answer_due, peer.doubted_at) = (None, Duration::ZERO);
        }
    }

    pub fn forget(&mut self, peer: &Identity) {
        self.peers.remove(peer);
    }

    fn time_to_answer(&self, cx: &Context, peer: &Identity) -> Duration {
        let connected = self.peers.get(peer).is_some_and(|peer| peer.connected_at.is_some());
        cx.round_trip_to(peer) * if connected { 1 } else { COLD_TRIPS }
    }

    /// Asks peers for a sign of life.
    pub fn probe(&mut self, cx: &Context, outbox: &mut Outbox, peers: impl IntoIterator<Item = Identity>) {
        let (mut pinged, now) = (Vec::new(), cx.now.monotonic);
        // While everyone is slow, an unanswered probe is probably still in the peer's queue.
        let queued_for = self.slowed(PROBE_INTERVAL / 2) - PROBE_INTERVAL / 2;
        for id in peers.into_iter().filter(|peer| *peer != cx.me) {
            let (due, lifetime) = (now + self.time_to_answer(cx, &id), self.slowed(SUSPICION_LIFETIME));
            let peer = self.peers.entry(id).or_default();
            let unbroken = now < std::mem::replace(&mut peer.doubted_at, now) + lifetime;
            peer.answer_due = peer.answer_due.filter(|_| unbroken).or(Some(due));
            if peer.answered_us >= peer.pinged_at.as_micros() as u64 || now >= peer.pinged_at + queued_for {
                peer.pinged_at = now;
                pinged.push(id);
            }
        }
        self.sound(cx, outbox, pinged);
    }

    /// Only measures how late they answer. No peer is suspected for that.
    pub fn sound(&mut self, cx: &Context, outbox: &mut Outbox, peers: Vec<Identity>) {
        let now = cx.now.monotonic;
        outbox.send(peers.into_iter().filter(|peer| *peer != cx.me), Message::Ping { sent_us: now.as_micros() as u64 });
        self.revise_ambient_delay(now);
    }

    pub fn on_pong(&mut self, cx: &Context, from: Identity, sent_us: u64) {
        let (sent, now) = (Duration::from_micros(sent_us), cx.now.monotonic);
        let proven_margin = self.proven_margin(cx);
        let is_member = cx.members.everyone().committee.index_of(&from).is_some();
        let Some(peer) = self.peers.get_mut(&from) else { return };
        peer.answered_us = sent_us;
        if !is_member || peer.connected_at.is_none_or(|at| at > sent) {
            return;
        }
        let lateness = now.saturating_sub(sent + cx.round_trip_to(&from));
        let slow = lateness > SLOW_BY + (2 * DELAYS_PER_MARGIN * self.ambient_delay).max(proven_margin);
        peer.answers.truncate(ANSWERS_KEPT - 1);
        peer.answers.push_front((lateness, now));
        // One stall delays the answers to all the probes that were sent during it.
        if sent >= peer.slow_answers.1 {
            peer.slow_answers = if slow { (peer.slow_answers.0 + 1, now) } else { (0, sent) };
        }
        self.samples.retain(|&(other, ..)| other != from);
        self.samples.truncate(SAMPLES_MAX - 1);
        self.samples.push_front((from, now, lateness));
        self.revise_ambient_delay(now);
        self.slowdown.on_answer(sent, DELAYS_PER_MARGIN * self.ambient_delay.min(lateness), now);
    }

    /// Whether a peer has answered a probe that was `sent` then or later, and is still connected.
    pub fn has_answered_probe(&self, peer: &Identity, sent: Duration) -> bool {
        self.peers.get(peer).is_some_and(|peer| !peer.broken && peer.answered_us >= sent.as_micros() as u64)
    }

    pub fn set_arriving(&mut self, peers: BTreeSet<Identity>) {
        self.arriving = peers;
    }

    /// Whether a part of the peer's next message has come. That is no sign of life, since it can be drawn out at will.
    pub fn is_arriving(&self, peer: &Identity) -> bool {
        self.arriving.contains(peer)
    }

    fn revise_ambient_delay(&mut self, now: Duration) {
        let lifetime = SAMPLE_LIFETIME + self.slowed(PROBE_INTERVAL) - PROBE_INTERVAL;
        self.samples.retain(|&(_, at, _)| now < at + lifetime);
        self.sampled_delay = lower_median(self.samples.iter().map(|&(.., lateness)| lateness));
        self.ambient_delay = self.sampled_delay.max(self.common_delay).min(MARGIN_MAX * 3 / 4);
    }

    pub fn sampled_delay(&self, cx: &Context) -> Option<Duration> {
        let is_fresh = |&&(_, at, _): &&_| cx.now.monotonic < at + self.slowed(SAMPLE_LIFETIME);
        self.samples.get(1).filter(is_fresh).map(|_| self.sampled_delay)
    }

    pub fn set_common_delay(&mut self, cx: &Context, delay: Duration) {
        if std::mem::replace(&mut self.common_delay, delay) != delay {
            self.revise_ambient_delay(cx.now.monotonic);
        }
    }

    pub fn set_leniency(&mut self, times: u32) {
        self.leniency = times.min(SLOWDOWN_MAX);
    }

    pub fn ambient_delay(&self) -> Duration {
        self.ambient_delay
    }

    /// How long anything may be overdue before its sender is suspected.
    pub fn margin(&self, cx: &Context) -> Duration {
        self.measured_margin(cx).max(self.announced.0 * u32::from(self.expects_queues(cx)))
    }

    /// A leader lets votes be this late. Up to twice the least margin, that is only the usual lag.
    pub fn on_announced_margin(&mut self, cx: &Context, margin: Duration) {
        let beyond_usual = margin.saturating_sub(MARGIN_MIN).min(ANNOUNCED_MARGIN_MAX);
        self.announced = (beyond_usual, cx.now.monotonic + ANNOUNCEMENT_LIFETIME);
    }

    /// Whether a leader has lately said that large blocks are on their way.
    pub fn expects_queues(&self, cx: &Context) -> bool {
        cx.now.monotonic < self.announced.1
    }

    /// The margin by what this replica has seen for itself.
    pub fn measured_margin(&self, cx: &Context) -> Duration {
        (DELAYS_PER_MARGIN * self.ambient_delay)
            .max(STALLS_PER_MARGIN * self.stall.get(cx.now.monotonic))
            .max(MARGIN_MIN * self.leniency)
            .clamp(MARGIN_MIN, MARGIN_MAX)
            .max(self.proven_margin(cx))
    }

    /// How long to wait for what takes a few round trips and some work.
    pub fn patience(&self, cx: &Context) -> Duration {
        cx.config.timing.timeout + (2 * DELAYS_PER_MARGIN * self.ambient_delay).max(self.margin(cx) - MARGIN_MIN)
    }

    /// Whether the peer's connection has broken lately, and nothing has come since.
    pub fn is_down(&self, cx: &Context, peer: &Identity) -> bool {
        self.peers.get(peer).is_some_and(|peer| peer.broken && cx.now.monotonic < peer.doubted_at + SUSPICION_LIFETIME)
    }

    pub fn is_suspected(&self, cx: &Context, peer: &Identity) -> bool {
        self.is_down(cx, peer) || self.is_silent(cx, peer)
    }

    /// Whether a heartbeat or an answer is overdue by the margin.
    pub fn is_silent(&self, cx: &Context, peer: &Identity) -> bool {
        self.suspected_at(cx, peer).is_some_and(|at| cx.now.monotonic >= at)
    }

    /// When the peer will count as silent, unless it is heard first.
    pub fn suspected_at(&self, cx: &Context, peer: &Identity) -> Option<Duration> {
        self.overdue_at(cx, peer).map(|due| due + self.margin(cx))
    }

    /// When something that is expected of the peer begins to be overdue.
    pub fn overdue_at(&self, cx: &Context, peer: &Identity) -> Option<Duration> {
        let peer = self.peers.get(peer)?;
        let remembered = cx.now.monotonic < peer.doubted_at + self.slowed(SUSPICION_LIFETIME);
        let excused = |due| due + peer.least_margin.saturating_sub(self.margin(cx));
        let heartbeat_due = peer.heartbeat_due.filter(|_| remembered || peer.leads).map(excused);
        peer.answer_due.filter(|_| remembered).into_iter().chain(heartbeat_due).min()
    }

    /// Whether the peer has answered its last few probes much later than others.
    pub fn is_slow(&self, peer: &Identity) -> bool {
        self.peers.get(peer).is_some_and(|peer| peer.slow_answers.0 >= SLOW_ANSWERS)
    }

    /// The median and the upper quartile of how late a peer has answered, if it has often enough lately.
    pub fn usual_lateness(&self, cx: &Context, peer: &Identity) -> Option<[Duration; 2]> {
        let recent = self.peers.get(peer)?.answers.iter().filter(|(_, at)| cx.now.monotonic < *at + SAMPLE_LIFETIME);
        let mut delays: Vec<_> = recent.map(|&(lateness, _)| lateness).collect();
        delays.sort_unstable();
        (delays.len() == ANSWERS_KEPT).then(|| [delays[ANSWERS_KEPT / 2], delays[ANSWERS_KEPT * 3 / 4]])
    }

    /// When a peer was last heard, unless its connection has broken since.
    pub fn heard_at(&self, peer: &Identity) -> Option<Duration> {
        self.peers.get(peer).filter(|peer| !peer.broken)?.heard_at
    }

    pub fn heard_within(&self, cx: &Context, peer: &Identity, time: Duration) -> bool {
        self.heard_at(peer).is_some_and(|at| cx.now.monotonic <= at + time)
    }
}
