//! Two ledgers that are lost together, and have kept their shared partition up to different blocks.

use std::os::unix::fs::PermissionsExt;

use super::mishaps::started;
use crate::common::eventually;
use crate::handovers::{await_handovers, reweigh};
use crate::site::*;

impl Site {
    /// Loses every disk but the gateway's, and recovers each ledger in turn, with any further flags of its plan.
    fn recover_both(&mut self, plans: [(&str, &str, &str); 2], keys: &[&str]) {
        self.stop(GATEWAY);
        self.lose(&["a", "r"]);
        for (ledger, name, flags) in plans {
            eventually("its API", || self.get(name, "/healthz"));
            let plan = format!("recover plan --config {name}.validator.toml --ledger {ledger} --out {ledger}.plan");
            self.without(name, format!("{plan} --evidence data/{GATEWAY} {flags}").trim_end()).ok();
            self.carry_through(ledger, &[name]);
        }
        self.replace_disk(GATEWAY, None);
        self.await_ready(GATEWAY);
        for key in keys {
            eventually("the bundle", || (self.state(key, "hotel+rail") == "booked").then_some(()));
        }
    }
}

#[test]
fn an_archive_that_has_more_than_the_partner_has_kept_loses_no_proven_bundle() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.add_archive("short", "hotel");
    site.add_archive("long", "rail");
    for (name, key) in [("short", "early"), ("long", "late")] {
        site.book(key);
        // A move of a freed room waits until the blocks before it are settled.
        site.book(name);
        site.run("account", &format!("cancel {name} --partition hotel+rail")).ok();
        let moved = site.run("hotel", "move --ledger hotel room --count 1 --from hotel+rail --to hotel --json");
        site.await_archived(name, &moved.ok().json());
        site.stop(name);
    }
    site.recover_both(
        [("hotel", "a", "--evidence data/short"), ("rail", "r", "--evidence data/long")],
        &["early", "late"],
    );
    assert_eq!(
        site.path("rail.plan").metadata().unwrap().permissions().mode() & 0o077,
        0,
        "others can read the evidence"
    );
}

#[test]
fn both_plans_pass_a_joint_handover_in_either_order() {
    let [hotel, rail] = [("hotel", "a", ""), ("rail", "r", "")];
    let recover = |plans| {
        let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
        site.book("early");
        ["a", "r"].iter().for_each(|name| site.back_up(name));
        site.book("between");
        reweigh(&site, 1);
        site.await_log("r", "a new validator set took over");
        site.book("late");
        site.recover_both(plans, &["early", "between", "late"]);
    };
    std::thread::scope(|scope| [[hotel, rail], [rail, hotel]].map(|plans| _ = scope.spawn(move || recover(plans))));
}

#[test]
fn a_planner_that_passes_a_handover_can_sign_its_own_plan_though_the_partners_backup_is_later() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.book("early");
    site.back_up("a");
    site.book("between");
    site.back_up("r");
    site.book("lost");
    reweigh(&site, 1);
    site.await_log("r", "a new validator set took over");
    site.book("late");
    [GATEWAY, "a"].iter().for_each(|name| site.stop(name));
    site.lose(&["r"]);
    eventually("its API", || site.get("r", "/healthz"));
    // It hears of the handover before it hears of the partner's blocks.
    std::fs::remove_dir_all(site.path("data/a")).unwrap();
    std::fs::rename(site.path("a.backup"), site.path("data/a")).unwrap();
    site.local(&format!("{} --out hotel.plan --evidence data/{GATEWAY}", super::PLAN)).ok();
    site.start("a");
    eventually("its API", || site.get("a", "/healthz"));
    site.carry_through("hotel", &["a"]);
}

#[test]
fn an_emptied_validator_signs_a_plan_whose_blocks_it_has_only_on_the_partners_word() {
    let mut site = started(&[("a", 3, 0), ("b", 3, 0), ("r", 0, 1)]);
    (0..4).for_each(|number| drop(site.book(&format!("early-{number}"))));
    ["a", "r"].iter().for_each(|name| site.back_up(name));
    site.book("between");
    site.kill("r");
    (1..=2).for_each(|number| reweigh(&site, number));
    await_handovers(&site);
    site.stop(GATEWAY);
    site.start("r");
    site.lose(&["a", "b", "r"]);
    ["a", "b", "r"].iter().for_each(|name| drop(eventually("its API", || site.get(name, "/healthz"))));
    site.without("a", &format!("{} --out hotel.plan --evidence data/{GATEWAY}", super::PLAN)).ok();
    site.approve("hotel.plan", "hotel").ok();
    // So it hears of the handovers before it has any block.
    site.stop("b");
    std::fs::remove_dir_all(site.path("data/b")).unwrap();
    site.local("recover sign hotel.plan --config b.validator.toml --out signature").ok();
}
