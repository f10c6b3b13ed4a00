use super::*;
use crate::lookups::{change, feed};

#[test]
fn an_attestation_has_just_what_its_booking_has() {
    let booked = book("a", 1, &[0], &[0]);
    let holds = &booked["outcome"]["holds"];
    let attest = |holds| with(about("attest", "a", 3, ""), json!({"outcome": {"effect": null, "holds": holds}}));
    let by_hotel = |line| with(line, json!({"op": {"ledger": "hotel", "account": "tours"}}));
    passes(&[booked.clone(), attest(holds.clone())]);
    passes(&[booked.clone(), by_hotel(attest(json!([holds[0]])))]);
    breaks(Promise::WholeBundles, &[booked.clone(), attest(json!([holds[0]]))]);
    breaks(Promise::WholeBundles, &[booked.clone(), by_hotel(attest(holds.clone()))]);
    breaks(Promise::BookingLifecycle, &[booked.clone(), about("cancel", "a", 2, "released"), attest(holds.clone())]);
    breaks(Promise::BookingLifecycle, &[booked.clone(), refused(attest(json!([])), "cancelled")]);
    breaks(Promise::BookingLifecycle, &[booked.clone(), refused(by_hotel(attest(json!([]))), "cancelled")]);
}

#[test]
fn a_feed_adds_up_to_each_statement() {
    // Worked out from the format's description, with another language's SHA-256.
    const AFTER_ONE: &str = "c515cb7ad0f26f01902479cb06ff19a91f412e6bb41765bb2e4e9ba87cf6f59e";
    let booked = book("a", 2, &[0], &[0]);
    let statement = |height: u64, count: u64, hash: &str| {
        let op = json!({"op": "statement", "key": format!("s{height}"), "partition": JOINT, "ledger": "hotel"});
        committed(
            op,
            height,
            json!({"statement": {"ledger": "hotel", "account": "tours", "count": count, "hash": hash}}),
        )
    };
    let (none, shown) =
        ("0".repeat(64), with(change(&booked, 2, "booked"), json!({"account": "tours", "time_ms": 300})));
    let then = |last| [statement(1, 0, &none), booked.clone(), last, feed(3, None, &[&shown], "x", false)];
    passes(&then(statement(3, 1, AFTER_ONE)));
    let anothers = with(statement(3, 1, AFTER_ONE), json!({"op": {"ledger": "rail"}}));
    for wrong in [statement(3, 0, &none), statement(3, 1, &none), statement(3, 2, AFTER_ONE), anothers] {
        breaks(Promise::TrueStatements, &then(wrong));
    }
}
