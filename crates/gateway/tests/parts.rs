//! The parts that need no node.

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
