//! A ledger that comes back after an outage.

use serde_json::{Value, json};

use crate::common::eventually;
use crate::recovery::sides::open_site;

#[test]
fn a_gateway_takes_a_ledgers_bundles_once_that_has_committed_a_booking_again() {
    let mut site = open_site(&["a"]);
    let legs = ["hotel", "rail"].map(|ledger| json!({"ledger": ledger, "pools": ["seats"], "count": 1}));
    let is_dark = |answer: &Value| answer["error"]["message"].as_str().is_some_and(|text| text.contains("is dark"));
    for round in 0..3 {
        let bundle = json!({"op": "book", "key": format!("bundle-{round}"), "legs": legs, "wait_ms": 100});
        site.kill("r");
        eventually("the outage to be noticed", || site.post(&bundle).filter(is_dark));
        site.start("r");
        site.book_in(&format!("single-{round}"), "rail");
        let answer = site.post(&bundle).unwrap();
        assert!(!is_dark(&answer), "{answer}");
        assert_eq!(site.settle(&bundle)["status"], "committed");
    }
}
