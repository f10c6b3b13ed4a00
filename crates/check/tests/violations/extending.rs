use super::*;
use crate::lookups::{change, feed};

/// Of the hold "a", which was made at 1,000,000.
fn extend(height: u64, hold_ms: u64, effect: &str, lasts_ms: u64) -> Value {
    let times = json!({"op": {"hold_ms": hold_ms}, "outcome": {"expires_ms": 1_000_000 + lasts_ms}});
    with(about("extend", "a", height, effect), times)
}

#[test]
fn an_extension_gives_just_the_time_that_it_asks_for() {
    let (held, longer) = (hold("a", 1, 5_000), extend(2, 60_000, "extended", 60_000));
    passes(&[held.clone(), longer.clone(), extend(3, 9_000, "unchanged", 60_000)]);
    passes(&[held.clone(), pending(longer.clone()), extend(3, 9_000, "unchanged", 60_000)]);
    for (effect, lasts_ms) in [("extended", 60_001), ("extended", 59_999), ("unchanged", 5_000), ("unchanged", 60_000)]
    {
        breaks(Promise::ExactExpiry, &[held.clone(), extend(2, 60_000, effect, lasts_ms)]);
    }
    breaks(Promise::ExactExpiry, &[held.clone(), longer.clone(), extend(3, 9_000, "extended", 9_000)]);
    breaks(
        Promise::BookingLifecycle,
        &[held.clone(), about("cancel", "a", 2, "released"), extend(3, 9_000, "extended", 9_000)],
    );
    for reason in ["max_hold_ms", "offer_keys", "too_complex"] {
        let refusal = with(refused(longer.clone(), reason), json!({"outcome": {"effect": null, "expires_ms": null}}));
        breaks(Promise::OperatorControl, &[held.clone(), refusal]);
    }
    let rule =
        json!({"op": "set_rules", "key": "r", "ledger": "hotel", "pools": ["room"], "rules": {"max_hold_ms": 9_000}});
    breaks(Promise::OperatorControl, &[committed(rule, 2, json!({})), held, longer]);
}

#[test]
fn an_extended_hold_keeps_its_units_and_reads_with_its_new_deadline() {
    let (held, longer) = (hold("a", 1, 5_000), extend(2, 60_000, "extended", 60_000));
    let resold = during(30_000, 30_005, book("b", 3, &[0], &[0]));
    passes(&[held.clone(), pending(longer.clone()), resold.clone()]);
    breaks(Promise::HeldOnce, &[held.clone(), longer.clone(), resold]);
    let read = |expires_ms: u64| {
        let shown = read_booking("a", 2, "held", held["outcome"]["holds"].clone());
        with(shown, json!({"outcome": {"booking": {"expires_ms": expires_ms}}}))
    };
    passes(&[held.clone(), longer.clone(), read(1_060_000)]);
    breaks(Promise::ExactExpiry, &[held.clone(), longer, read(1_005_000)]);
}

#[test]
fn a_feed_has_each_extension_once() {
    let (held, longer) = (hold("a", 1, 5_000), extend(2, 60_000, "extended", 60_000));
    let (made, extended) =
        (change(&held, 1, "held"), |ms: u64| with(change(&held, 2, "held"), json!({"extended_to_ms": ms})));
    let shown = |changes: &[&Value]| [held.clone(), longer.clone(), feed(2, None, changes, "x", false)];
    let (right, wrong) = (extended(1_060_000), extended(1_050_000));
    passes(&shown(&[&made, &right]));
    for changes in [&[&made][..], &[&made, &right, &right], &[&made, &right, &wrong]] {
        breaks(Promise::TrueFeeds, &shown(changes));
    }
}
