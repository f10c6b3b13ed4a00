//! The failure detector. A peer is *suspected* when its connection has broken, or when a heartbeat or the answer to a
//! probe is overdue by more than the *margin*. Suspicion decides only who leads, relays and is asked, never what is safe.
//!
//! When validators are short of CPU or bandwidth a new leader doesn't help, and the change costs more of both. So the
//! margin grows with the *ambient delay*, which is how late several peers answer, and with the stalls of recent leaders.

mod stalls;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use chimera_types::{Ballot, Identity, LedgerId, Position};

use self::stalls::{CommonStalls, GROWTH_MAX, Longest, OwnStalls};
use crate::Message;
use crate::context::Context;
use crate::durations::{
    ANNOUNCED_MARGIN_MAX, ANNOUNCEMENT_LIFETIME, DORMANT_HEARTBEAT, HEARTBEAT, MARGIN_MAX, MARGIN_MIN,
    MISJUDGMENT_LIFETIME, SAMPLE_LIFETIME, SLOW_BY, SUSPICION_LIFETIME, TAKEOVER,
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
    /// When its next heartbeat is due, and how long before that it should be sent.
    heartbeat_due: Option<Duration>,
    slack: Duration,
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
    /// For a few peers: when each last answered a probe, and how much later than the round trip.
    samples: VecDeque<(Identity, Duration, Duration)>,
    /// Their lower median, which one slow or lying peer doesn't move.
    ambient_delay: Duration,
    /// The longest that a leader's heartbeat has been overdue lately.
    stall: Longest,
    /// Those of joint ballots, and those of solo rounds. Quick blocks of one kind say nothing about the other.
    common_stalls: [CommonStalls; 2],
    /// None of this replica's ledgers is in a joint ballot.
    is_solo: bool,
    own_stalls: OwnStalls,
    /// The last leader that came back after counting as silent, and when.
    misjudged: Option<(Identity, Duration)>,
    /// The margin that a leader has asked for, since it has large blocks on their way, and until when.
    announced: (Duration, Duration),
    /// The last time in which this replica was dormant, and whether that goes on.
    dormancy: (Range<Duration>, bool),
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
        let (peer, now) = (self.peers.entry(from).or_default(), cx.now.monotonic);
        peer.dormant = interval >= DORMANT_HEARTBEAT;
        let is_new = peer.takeover.as_mut().is_some_and(|until| now < *until.get_or_insert(now + TAKEOVER[0]));
        let promised = promised + TAKEOVER[1] * u32::from(is_new);
        if peer.leads
            && let Some(due) = peer.heartbeat_due.replace(now + promised)
        {
            let slack = std::mem::replace(&mut peer.slack, promised - interval);
            self.note_stall(cx, from, (now + slack).saturating_sub(due));
        }
    }

    /// Whether a leader has said that it is dormant, and has kept its promise since.
    pub fn has_dormant_leader(&self, cx: &Context, leader: &Identity) -> bool {
        self.peers.get(leader).is_some_and(|peer| peer.leads && peer.dormant) && !self.is_suspected(cx, leader)
    }

    pub fn set_dormant(&mut self, cx: &Context, dormant: bool) {
        let ((span, was_dormant), now) = (&mut self.dormancy, cx.now.monotonic);
        if dormant || *was_dormant {
            *span = if *was_dormant { span.start } else { now }..now;
        }
        *was_dormant = dormant;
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
            let peer = self.peers.entry(leader).or_default();
            if !std::mem::replace(&mut peer.leads, true) || fresh.contains(&leader) {
                (peer.dormant, peer.led_solo) = (false, self.is_solo);
                (peer.heartbeat_due, peer.slack, peer.slow_answers) = (Some(first_due), Duration::ZERO, (0, now));
                peer.takeover = follows_another.then_some(None);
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
        let (peers, now): (Vec<_>, _) = (peers.into_iter().filter(|peer| *peer != cx.me).collect(), cx.now.monotonic);
        for &id in &peers {
            let due = now + self.time_to_answer(cx, &id);
            let peer = self.peers.entry(id).or_default();
            let unbroken = now < std::mem::replace(&mut peer.doubted_at, now) + SUSPICION_LIFETIME;
            peer.answer_due = peer.answer_due.filter(|_| unbroken).or(Some(due));
        }
        outbox.send(peers, Message::Ping { sent_us: now.as_micros() as u64 });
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
    }

    /// Whether a peer has answered a probe that was `sent` then or later, and is still connected.
    pub fn has_answered_probe(&self, peer: &Identity, sent: Duration) -> bool {
        self.peers.get(peer).is_some_and(|peer| !peer.broken && peer.answered_us >= sent.as_micros() as u64)
    }

    fn revise_ambient_delay(&mut self, now: Duration) {
        self.samples.retain(|&(_, at, _)| now < at + SAMPLE_LIFETIME);
        let mut delays: Vec<_> = self.samples.iter().map(|&(.., lateness)| lateness).collect();
        delays.sort_unstable();
        let median = if delays.len() < 2 { Duration::ZERO } else { delays[(delays.len() - 1) / 2] };
        self.ambient_delay = median.min(MARGIN_MAX * 3 / 4);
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
        let remembered = cx.now.monotonic < peer.doubted_at + SUSPICION_LIFETIME;
        let heartbeat_due = peer.heartbeat_due.filter(|_| remembered || peer.leads);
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::durations::{STALL_HALF_LIFE, STEADY_AFTER};
    use crate::testing::{A, context, joint_ballot, peer, solo_ballot};

    fn ms(count: u64) -> Duration {
        Duration::from_millis(count)
    }

    /// A detector that has heard validators 1 to 7, and a heartbeat from 1.
    fn watching() -> (Context, FailureDetector) {
        let (cx, mut detector) = (context(0), FailureDetector::default());
        (1..8).for_each(|index| detector.on_message(&cx, peer(index)));
        detector.watch(&cx, &[peer(1)], &[]);
        detector.on_heartbeat(&cx, peer(1), HEARTBEAT, HEARTBEAT);
        (cx, detector)
    }

    fn answer_late(cx: &mut Context, detector: &mut FailureDetector, peers: std::ops::Range<u8>, lateness: Duration) {
        let sent = cx.now.monotonic;
        cx.now.monotonic += cx.round_trip_to(&peer(1)) + lateness;
        peers.for_each(|index| detector.on_pong(cx, peer(index), sent.as_micros() as u64));
    }

    #[test]
    fn only_heartbeats_keep_a_leader_from_suspicion() {
        let (mut cx, mut detector) = watching();
        cx.now.monotonic += HEARTBEAT + MARGIN_MIN;
        detector.on_message(&cx, peer(1));
        assert!(detector.is_suspected(&cx, &peer(1)) && !detector.is_suspected(&cx, &peer(2)));
        detector.on_heartbeat(&cx, peer(1), HEARTBEAT, HEARTBEAT);
        assert!(!detector.is_suspected(&cx, &peer(1)));
    }

    #[test]
    fn a_probe_or_a_broken_connection_raises_suspicion_until_the_peer_is_heard_or_it_lapses() {
        let (mut cx, mut detector) = watching();
        detector.probe(&cx, &mut Outbox::default(), [peer(2), peer(3)]);
        assert!(detector.on_broken(&cx, peer(4)) && !detector.on_broken(&cx, peer(4)));
        let suspects =
            |cx: &Context, detector: &FailureDetector| [2, 3, 4].map(|index| detector.is_suspected(cx, &peer(index)));
        assert_eq!(suspects(&cx, &detector), [false, false, true]);
        cx.now.monotonic += cx.round_trip_to(&peer(2)) + MARGIN_MIN;
        detector.on_message(&cx, peer(3));
        assert_eq!(suspects(&cx, &detector), [true, false, true]);
        cx.now.monotonic += SUSPICION_LIFETIME;
        assert_eq!(suspects(&cx, &detector), [false; 3]);
    }

    #[test]
    fn the_margin_grows_when_many_answer_late_and_not_for_one() {
        let (mut cx, mut detector) = watching();
        answer_late(&mut cx, &mut detector, 2..4, ms(0));
        answer_late(&mut cx, &mut detector, 4..5, ms(900));
        assert_eq!(detector.margin(&cx), MARGIN_MIN);
        answer_late(&mut cx, &mut detector, 2..4, ms(200));
        assert_eq!(detector.margin(&cx), ms(600));
    }

    #[test]
    fn a_leader_that_had_only_stalled_lengthens_the_margin_for_a_while() {
        let (mut cx, mut detector) = watching();
        cx.now.monotonic += HEARTBEAT + ms(400);
        detector.watch(&cx, &[peer(2)], &[]);
        detector.on_message(&cx, peer(1));
        assert_eq!(detector.margin(&cx), 3 * MARGIN_MIN);
        cx.now.monotonic += 2 * STALL_HALF_LIFE;
        assert_eq!(detector.margin(&cx), MARGIN_MIN);
    }

    #[test]
    fn two_leaders_that_come_back_from_long_silences_make_the_margin_cover_them() {
        let (mut cx, mut detector) = watching();
        for (leader, margin) in [(1, MARGIN_MIN), (2, MARGIN_MAX)] {
            cx.now.monotonic += ms(1_700);
            detector.watch(&cx, &[peer(leader + 1)], &[]);
            detector.on_message(&cx, peer(leader));
            assert_eq!(detector.margin(&cx), margin);
        }
    }

    #[test]
    fn long_stalls_count_once_over_a_third_of_its_own_ledger_has_had_them() {
        let (mut cx, mut detector) = watching();
        let margins = [1, 4, 5, 1, 2].map(|leader| {
            detector.watch(&cx, &[peer(leader)], &[peer(leader)]);
            cx.now.monotonic = detector.overdue_at(&cx, &peer(leader)).unwrap() + ms(30_000);
            detector.on_message(&cx, peer(leader));
            detector.on_heartbeat(&cx, peer(leader), HEARTBEAT, HEARTBEAT);
            detector.margin(&cx)
        });
        assert_eq!(margins, [MARGIN_MIN, MARGIN_MIN, MARGIN_MIN, MARGIN_MIN, ms(60_000)]);
    }

    #[test]
    fn a_replica_that_was_paused_does_not_take_that_for_a_stall_of_its_leader_too() {
        let (mut cx, mut detector) = watching();
        detector.expect_turn(&cx, cx.now.monotonic + ms(10));
        cx.now.monotonic += ms(30_000);
        detector.on_clock(&cx);
        detector.on_message(&cx, peer(1));
        detector.on_heartbeat(&cx, peer(1), HEARTBEAT, HEARTBEAT);
        assert_eq!(detector.margin(&cx), 3 * MARGIN_MIN);
    }

    /// Validators 1 and 2 lead in turn, and each sends no heartbeat for so many periods, but a message after each.
    fn after_two_leaders_without_heartbeats(periods: u32, period: Duration) -> (Context, FailureDetector) {
        let (mut cx, mut detector) = watching();
        for leader in [peer(1), peer(2)] {
            detector.watch(&cx, &[leader], &[leader]);
            cx.now.monotonic = detector.overdue_at(&cx, &leader).unwrap();
            for _ in 0..periods {
                cx.now.monotonic += period;
                detector.on_message(&cx, leader);
            }
        }
        (cx, detector)
    }

    #[test]
    fn a_leader_that_sends_other_messages_has_not_stalled() {
        let (cx, detector) = after_two_leaders_without_heartbeats(10, ms(1_000));
        assert_eq!(detector.margin(&cx), MARGIN_MIN);
    }

    #[test]
    fn the_margin_for_common_stalls_is_a_minute_at_most_and_longer_ones_are_outages() {
        for (stall, margin) in [(ms(50_000), ms(60_000)), (ms(300_000), MARGIN_MIN)] {
            let (cx, detector) = after_two_leaders_without_heartbeats(1, stall);
            assert_eq!(detector.margin(&cx), margin);
        }
    }

    #[test]
    fn stalls_of_joint_leaders_neither_count_nor_end_in_a_solo_round() {
        let (mut cx, mut detector) = after_two_leaders_without_heartbeats(1, ms(10_000));
        detector.set_solo(true);
        assert_eq!(detector.margin(&cx), MARGIN_MIN);
        detector.set_solo(false);
        for (ballot, ends) in [(solo_ballot(A, 1), false), (joint_ballot(1), true)] {
            detector.on_pace_kept(&cx, &ballot, true);
            cx.now.monotonic += STEADY_AFTER;
            detector.on_pace_kept(&cx, &ballot, false);
            assert_eq!(detector.margin(&cx) == MARGIN_MIN, ends);
        }
    }

    #[test]
    fn a_pause_of_everyone_is_no_stall_of_the_leader_although_a_short_delay_follows_it() {
        let (mut cx, mut detector) = watching();
        for delay in [ms(20_000), ms(60)] {
            detector.expect_turn(&cx, cx.now.monotonic);
            cx.now.monotonic += delay;
            detector.on_clock(&cx);
        }
        detector.on_message(&cx, peer(1));
        assert!(detector.margin(&cx) <= 3 * MARGIN_MIN);
    }

    #[test]
    fn a_successor_that_has_begun_may_stall_for_a_moment_in_its_first_second() {
        let (mut cx, mut detector) = watching();
        detector.watch(&cx, &[peer(2)], &[peer(2)]);
        for excuse in [TAKEOVER[1], Duration::ZERO] {
            detector.on_heartbeat(&cx, peer(2), HEARTBEAT, HEARTBEAT);
            assert_eq!(detector.overdue_at(&cx, &peer(2)), Some(cx.now.monotonic + HEARTBEAT + excuse));
            cx.now.monotonic += TAKEOVER[0];
        }
    }

    #[test]
    fn each_of_its_own_stalls_triples_the_margin_until_that_covers_them() {
        let (mut cx, mut detector) = watching();
        for margin in [300, 900, 2_700, 3_000, 3_000] {
            detector.expect_turn(&cx, cx.now.monotonic + ms(10));
            cx.now.monotonic += ms(1_510);
            detector.on_clock(&cx);
            assert!((ms(margin * 3 / 5)..=ms(margin)).contains(&detector.margin(&cx)), "{margin}");
        }
        cx.now.monotonic += ms(90_000);
        assert_eq!(detector.margin(&cx), MARGIN_MIN);
    }

    #[test]
    fn the_margin_keeps_ahead_of_a_disk_that_hangs() {
        let (mut cx, mut detector) = watching();
        detector.on_vote_logged(&cx, 7);
        for step in 1..=80 {
            cx.now.monotonic += ms(25);
            detector.watch_disk(&cx, |position| position < 7 || step > 40);
        }
        assert!((ms(1_800)..=ms(2_000)).contains(&detector.margin(&cx)));
    }

    #[test]
    fn one_stall_makes_one_slow_answer_however_many_probes_it_delays() {
        let (mut cx, mut detector) = watching();
        let sent_us = cx.now.monotonic.as_micros() as u64;
        cx.now.monotonic += ms(900);
        (0..5).for_each(|probe| detector.on_pong(&cx, peer(1), sent_us + probe));
        assert!(!detector.is_slow(&peer(1)));
    }

    #[test]
    fn a_peer_is_slow_if_it_keeps_answering_later_than_the_others() {
        for (others, slow) in [(ms(0), true), (ms(200), false)] {
            let (mut cx, mut detector) = watching();
            for _ in 0..4 {
                answer_late(&mut cx, &mut detector, 2..5, others);
                answer_late(&mut cx, &mut detector, 1..2, ms(200));
                cx.now.monotonic += ms(300);
            }
            assert_eq!(detector.is_slow(&peer(1)), slow);
        }
    }
}
