//! A gateway erases no folder that may be the only record of a booking.

use serde_json::json;

use super::mishaps::started;
use crate::common::*;
use crate::site::*;

impl Site {
    /// The stopped gateway loses its operators' keys.
    fn leave_only_the_accounts_key(&self) {
        let name = format!("{GATEWAY}.gateway.toml");
        let config = self.read(&name);
        self.write(&name, Vec::from_iter(config.lines().filter(|line| !line.contains("operator.key"))).join("\n"));
    }

    fn former_stores(&self) -> usize {
        eventually("a listing", || chimera_node::former_stores(&self.path(&format!("data/{GATEWAY}"))).ok()).len()
    }

    /// Only the gateway, which is stopped, has the booking `lost`.
    fn with_a_lost_booking() -> Site {
        let mut site = started(&[("a", 1, 1)]);
        site.back_up("a");
        site.book("lost");
        site.stop(GATEWAY);
        site.lose(&["a"]);
        site
    }

    fn recover_from(&mut self, ledger: &str, evidence: &str) {
        let plan = format!("{ledger}.plan");
        let words =
            format!("recover plan --config a.validator.toml --ledger {ledger} --out {plan} --evidence {evidence}");
        self.without("a", &words).ok();
        self.approve(&plan, ledger).ok();
        self.sign("a", &plan).ok();
        self.finish(&plan, &["a"]).ok();
    }
}

#[test]
fn a_gateway_with_other_keys_removes_its_old_folders_once_the_ledgers_show_that_nothing_is_lost() {
    let mut site = started(&[("a", 1, 1)]);
    [GATEWAY, "a"].iter().for_each(|name| site.stop(name));
    site.leave_only_the_accounts_key();
    site.start(GATEWAY);
    eventually("three folders aside", || (site.former_stores() == 3).then_some(()));
    site.start("a");
    eventually("their removal", || (site.former_stores() == 0).then_some(()));
}

#[test]
fn a_gateway_that_has_started_with_other_keys_still_proves_a_lost_booking() {
    let mut site = Site::with_a_lost_booking();
    site.leave_only_the_accounts_key();
    site.start(GATEWAY);
    eventually("three folders aside", || (site.former_stores() == 3).then_some(()));
    site.stop(GATEWAY);
    ["hotel", "rail"].iter().for_each(|ledger| site.recover_from(ledger, &format!("data/{GATEWAY}")));
    site.start(GATEWAY);
    site.await_ready(GATEWAY);
    eventually("the booking", || (site.state("lost", "hotel+rail") == json!("booked")).then_some(()));
    assert_eq!(site.former_stores(), 3);
}

#[test]
fn a_gateway_keeps_a_copy_of_blocks_that_only_one_ledger_has_dropped() {
    let mut site = Site::with_a_lost_booking();
    site.recover("hotel.plan", &["a"]);
    site.start(GATEWAY);
    eventually("a copy", || (site.former_stores() == 1).then_some(()));
    site.stop(GATEWAY);
    // The gateway has told the validator of the rail's decision.
    site.recover_from("rail", &format!("data/{GATEWAY}/former --give-up-missing"));
    assert!(site.read("rail.plan.csv").contains("rail,seat,1-"), "the lost booking's seat is on sale");
}
