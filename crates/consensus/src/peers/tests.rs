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

#[test]
fn chores_slow_down_while_peers_keep_answering_late_and_not_for_one_pause() {
    let (mut cx, mut detector) = watching();
    let slowdowns = [(); 4].map(|()| {
        answer_late(&mut cx, &mut detector, 2..6, ms(600));
        detector.slowed(ms(1)).as_millis()
    });
    assert_eq!(slowdowns, [1, 4, 11, 16]);
    cx.now.monotonic += ms(60_000);
    detector.on_clock(&cx);
    assert!(!detector.is_slowed());
}

#[test]
fn a_slowed_replica_sends_no_probe_after_one_that_is_unanswered() {
    let (mut cx, mut detector) = watching();
    for (lateness, pings) in [(ms(0), 3), (ms(600), 1)] {
        (0..3).for_each(|_| answer_late(&mut cx, &mut detector, 2..6, lateness));
        let mut outbox = Outbox::default();
        (0..3).for_each(|_| detector.probe(&cx, &mut outbox, [peer(2)]));
        assert_eq!(outbox.take_messages().len(), pings);
    }
}
