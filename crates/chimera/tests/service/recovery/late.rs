//! What turns up once a recovery is finished.

use serde_json::{Value, json};

use super::mishaps::started;
use crate::common::eventually;
use crate::site::*;

const LEDGERS: [(&str, &str); 2] = [("hotel", "a"), ("rail", "r")];

/// Both ledgers have lost a bundle whose certificate is `order.json`, and are recovered, the hotel with these flags.
fn recovered(hotels: &str, railways: &str) -> (Site, Value) {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    ["a", "r"].iter().for_each(|name| site.back_up(name));
    // Its block is then higher than the recovery's.
    (0..3).for_each(|number| drop(site.book(&format!("unproven-{number}"))));
    let order = site.book("order");
    site.write("order.json", order.to_string());
    site.lose(&["a", "r", GATEWAY]);
    for ((ledger, name), flags) in LEDGERS.into_iter().zip([hotels, railways]) {
        ["a", "r"].iter().for_each(|name| drop(eventually("its API", || site.get(name, "/healthz"))));
        site.without(name, &plan(ledger, name, &format!("--out {ledger}.plan{flags}"))).ok();
        site.carry_through(ledger, &[name]);
    }
    site.await_ready(GATEWAY);
    (site, order)
}

fn plan(ledger: &str, name: &str, flags: &str) -> String {
    format!("recover plan --config {name}.validator.toml --ledger {ledger} {flags}")
}

#[test]
fn a_bundle_that_only_one_plan_had_proven_comes_back_by_two_more() {
    let (mut site, order) = recovered(" --evidence order.json", "");
    LEDGERS.iter().for_each(|(ledger, _)| site.load_lists(ledger));
    assert_eq!(site.state("order", "hotel+rail"), "unknown");
    site.run("account", "verify --current order.json").exits(1);
    let newer = site.book("newer");

    site.stop(GATEWAY);
    site.without("a", &plan("hotel", "a", "--out idle.plan")).fails_with("needs no recovery");
    for step in ["halt", "late"] {
        for (ledger, name) in LEDGERS {
            let file = format!("{ledger}.{step}");
            site.without(name, &plan(ledger, name, &format!("--out {file} --evidence hotel.plan"))).ok();
            site.approve(&file, ledger).ok();
            match (site.sign(name, &file), step) {
                (signed, "halt") => signed.fails_with("must first come to rest"),
                (signed, _) => drop(signed.ok()),
            }
        }
    }
    LEDGERS.iter().for_each(|(ledger, name)| drop(site.finish(&format!("{ledger}.late"), &[name]).ok()));
    site.start(GATEWAY);
    site.await_ready(GATEWAY);
    for (key, outcome) in [("order", order), ("newer", newer)] {
        let read = site.settle(&json!({"op": "read_booking", "partition": "hotel+rail", "booking": key}));
        assert_eq!((&read["booking"]["state"], &read["booking"]["holds"]), (&json!("booked"), &outcome["holds"]));
    }
    site.without("a", &plan("hotel", "a", "--out again.plan --evidence order.json")).fails_with("needs no recovery");
}

#[test]
fn only_the_recoverys_own_list_spares_a_closure_that_was_repeated() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.run("account", "book --key early hotel:home").ok();
    site.back_up("a");
    site.lose(&["a", GATEWAY]);
    eventually("its API", || site.get("a", "/healthz"));
    site.recover("hotel.plan", &["a"]);
    site.await_ready(GATEWAY);
    site.write("works.csv", "ledger,pool,units,partition\nhotel,home,0-0,hotel");
    site.run("hotel", "close --ledger hotel --list works.csv").ok();
    site.load_lists("hotel");
    site.run("account", "cancel early --partition hotel").ok();
    let book = |key| json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "pools": ["home"], "units": [0]}]});
    assert_eq!(site.settle(&book("during"))["status"], "refused");
    site.run("hotel", "reopen --ledger hotel --list works.csv").ok();
    assert_eq!(site.settle(&book("after"))["status"], "committed");
}

#[test]
fn the_first_certificate_of_a_restored_booking_verifies_on_the_networks_word() {
    let (site, mut order) = recovered(" --evidence order.json", " --evidence order.json");
    for flag in ["--fetch", "--current"] {
        let said = site.run("account", &format!("verify {flag} order.json")).ok().out;
        assert!(said.contains("It still stands"), "{said}");
    }
    order["holds"][0]["units"] = json!([9]);
    site.write("altered.json", order.to_string());
    site.run("account", "verify --current altered.json").exits(1);
}
