//! Checkpoints, and additions that a validator set approved which has since retired.

use std::process::Command;

use crate::common::{eventually, finish};
use crate::joining::{approve_by_all, install};
use crate::site::*;

const RETIRED: &str = "had retired before the checkpoint";

fn approve(site: &Site, name: &str) {
    site.local(&format!("keygen operator {name}")).ok();
    site.propose("account", &format!("ledger add {name} a=1 --cards {name}.operator.card.json")).ok();
    approve_by_all(site, &format!("{name}.proposal.json"), &["hotel", "rail"], "");
}

fn change_validators(site: &Site, weight: u32) {
    for ledger in ["hotel", "rail"] {
        site.run(ledger, &format!("validators set --ledger {ledger} a={weight} --force")).ok();
    }
}

fn take_checkpoint(site: &Site) {
    let whole = || Some(site.run("account", "validators checkpoint").ok()).filter(|ran| !ran.err.contains("warning"));
    site.write("checkpoint.json", eventually("a checkpoint of both ledgers", whole).out);
}

/// Kills the processes, runs a script on their files, and starts them again.
fn restart_after(site: &mut Site, script: &str) {
    [GATEWAY, "a"].iter().for_each(|name| site.kill(name));
    finish(Command::new("sh").args(["-ec", script]).current_dir(site.path("."))).ok();
    ["a", GATEWAY].iter().for_each(|name| site.start(name));
    site.await_ready(GATEWAY);
}

/// The first keys approve the ferry on a copy of the disks, after `prelude`. The true chains then go on without it.
fn site_with_false_ferry(prelude: impl Fn(&Site)) -> Site {
    let mut site = Site::up(&["a"]);
    restart_after(&mut site, "cp -a data true");
    prelude(&site);
    approve(&site, "ferry");
    restart_after(&mut site, "rm -rf data caches; mv true data");
    change_validators(&site, 2);
    take_checkpoint(&site);
    site
}

#[test]
fn commands_and_processes_with_a_checkpoint_refuse_what_retired_keys_approve() {
    let mut site = site_with_false_ferry(|_| {});
    install(&site, "ferry.proposal.json --checkpoint checkpoint.json").fails_with(RETIRED);
    let config = "gateway.gateway.toml";
    site.write(config, site.read(config).replace("[node]", "[node]\ncheckpoint = 'checkpoint.json'"));
    restart_after(&mut site, "mkdir elsewhere; cp genesis.json elsewhere");

    install(&site, "ferry.proposal.json").ok();
    site.await_log(GATEWAY, RETIRED);
    site.run("account", "status --checkpoint checkpoint.json").fails_with(RETIRED);
    site.await_log("a", "the network has grown");
    let misled =
        format!("--url http://{} --token-file ../account.token --genesis elsewhere/genesis.json", site.api("a"));
    site.local(&format!("validators checkpoint {misled} --checkpoint checkpoint.json --timeout 1")).fails_with(RETIRED);
    site.kill(GATEWAY);
    site.local(&format!("gateway --config {config}")).fails_with(RETIRED);
}

#[test]
fn retired_keys_cannot_hand_over_to_a_set_that_approves_for_them() {
    let site = site_with_false_ferry(|site| change_validators(site, 3));
    install(&site, "ferry.proposal.json --checkpoint checkpoint.json").fails_with(RETIRED);

    // A checkpoint of 0.2.0 still opens, and can't tell.
    let mut old: serde_json::Value = serde_json::from_str(&site.read("checkpoint.json")).unwrap();
    old.as_object_mut().unwrap().remove("directory");
    site.write("old.json", old.to_string());
    install(&site, "ferry.proposal.json --checkpoint old.json").ok();
}

#[test]
fn a_true_addition_is_taken_whether_it_was_approved_before_the_checkpoint_or_after() {
    for is_before in [true, false] {
        let site = Site::up(&["a"]);
        if is_before {
            approve(&site, "ferry");
        }
        change_validators(&site, 2);
        take_checkpoint(&site);
        if !is_before {
            approve(&site, "ferry");
        }
        install(&site, "ferry.proposal.json --checkpoint checkpoint.json").ok();
    }
}
