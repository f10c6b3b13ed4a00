//! The parts that need no node.

use std::collections::VecDeque;
use std::sync::Arc;

use chimera_gateway::admission::{BYTES_IN_FLIGHT_MAX, Gate, Throttle, WORK_IN_FLIGHT_MAX, WORK_IN_FLIGHT_MIN};
use chimera_gateway::lines::{Line, Lines};

#[test]
fn lines_are_the_same_however_the_input_is_cut() {
    let input = b"one\n\n \r\nfar too long\n12345\n123456\nlast\n";
    for size in 1..=input.len() {
        let (mut lines, mut seen) = (Lines::new(5), Vec::new());
        for chunk in input.chunks(size) {
            lines.feed(chunk, |line| match line {
                Line::Whole(bytes) => seen.push(String::from_utf8(bytes.to_vec()).unwrap()),
                Line::TooLong => seen.push("!".into()),
            });
        }
        assert_eq!(seen, ["one", "!", "12345", "!", "last"], "in chunks of {size}");
    }
}

fn room(gate: &Arc<Gate>) -> u64 {
    1_000 * std::iter::from_fn(|| gate.admit(1_000, 0)).collect::<Vec<_>>().len() as u64
}

#[test]
fn a_gate_bounds_work_and_bytes_until_permits_are_dropped() {
    let gate = Arc::<Gate>::default();
    let large = gate.admit(1, BYTES_IN_FLIGHT_MAX).unwrap();
    assert_eq!((room(&gate), gate.in_flight()), (0, 1));
    drop(large);
    assert_eq!((room(&gate), gate.in_flight()), (WORK_IN_FLIGHT_MAX, 0));
}

#[test]
fn a_throttle_follows_the_pace_of_an_overloaded_partition_and_lets_go() {
    let (gate, mut throttle) = (Arc::<Gate>::default(), Throttle::default());
    throttle.finish(100_000);
    throttle.adjust(&gate, 2_000, 1_000);
    assert_eq!(room(&gate), 75_000);
    throttle.adjust(&gate, 700, 2_000);
    assert_eq!(room(&gate), WORK_IN_FLIGHT_MIN, "a stalled partition still takes some");
    throttle.adjust(&gate, 100, 3_000);
    throttle.adjust(&gate, 100, 5_000);
    assert_eq!(room(&gate), WORK_IN_FLIGHT_MAX);
}

/// Offers bookings for two minutes to a partition that finishes so many in each 50 ms. Returns how many were refused, and
/// the longest wait.
fn serve(offered: u64, capacity_at: impl Fn(u64) -> usize) -> (u64, u64) {
    let (gate, mut throttle, mut queue) = (Arc::<Gate>::default(), Throttle::default(), VecDeque::new());
    let (mut refused, mut longest_ms) = (0, 0);
    for now_ms in (0..120_000).step_by(50) {
        for _ in 0..offered {
            gate.admit(12, 0).map_or_else(|| refused += 1, |permit| queue.push_back((now_ms, permit)));
        }
        queue.drain(..capacity_at(now_ms).min(queue.len())).for_each(|(_, permit)| throttle.finish(permit.work()));
        let oldest_wait_ms = queue.front().map_or(0, |(since_ms, _)| now_ms - since_ms);
        throttle.adjust(&gate, oldest_wait_ms, now_ms);
        longest_ms = longest_ms.max(oldest_wait_ms);
    }
    (refused, longest_ms)
}

#[test]
fn what_a_slow_partition_cannot_finish_is_turned_away() {
    let (refused, longest_ms) = serve(6, |_| 2);
    assert!(longest_ms < 13_000, "{longest_ms} ms");
    assert!(refused <= 4 * 2_400, "the partition is kept busy");
}

#[test]
fn a_change_of_leader_turns_nothing_away_and_an_outage_only_while_it_lasts() {
    let with_gap = |ms: u64| serve(25, |now_ms| if (10_000..10_000 + ms).contains(&now_ms) { 0 } else { 1_000 }).0;
    assert_eq!(with_gap(3_900), 0);
    assert!((12_000..13_200).contains(&with_gap(30_000)));
}

/// A known limit: until a write has waited long, a slow partition looks like one that is changing its leader.
#[test]
#[should_panic = "the first writes wait for over 30 s"]
fn a_burst_that_a_slow_partition_cannot_finish_is_turned_away_from_the_start() {
    assert!(serve(60, |_| 2).1 < 30_000, "the first writes wait for over 30 s");
}
