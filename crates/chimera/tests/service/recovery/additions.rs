//! Recoveries on a network to which a partition is being added, or has been.

use super::PLAN;
use crate::joining::{approve_by_all, install};
use crate::site::*;

pub const PROPOSAL: &str = "ferry+hotel.proposal.json";

/// The ferry has joined, and every ledger has approved its partition with the hotel.
pub fn with_a_proposal(validators: &[(&str, u32, u32)]) -> Site {
    let mut site = Site::generate_with(validators);
    site.first_start();
    site.local("keygen operator ferry").ok();
    site.configure_validator("f", "ferry");
    let cards = ["f", "ferry.operator", "../keys/marketplace.account"].map(|of| format!("--cards {of}.card.json"));
    site.propose("account", &format!("ledger add ferry f=1 {}", cards.join(" "))).ok();
    approve_by_all(&site, "ferry.proposal.json", &["hotel", "rail"], "");
    site.give_the_gateway_ferrys_key();
    install(&site, "ferry.proposal.json").ok();
    site.write("../ferry.token", site.local("token add --file tokens.toml --operator ferry").ok().out);
    site.local("validator init --config f.validator.toml").ok();
    site.start("f");
    site.await_ferry();
    site.propose("account", "partition add ferry+hotel").ok();
    approve_by_all(&site, PROPOSAL, &["ferry", "hotel", "rail"], "");
    site
}

#[test]
fn nothing_is_recovered_without_a_partition_that_the_ledger_has_had() {
    let mut site = with_a_proposal(&[("a", 1, 0), ("r", 0, 1)]);
    let earlier = site.read("directory.json");
    install(&site, PROPOSAL).ok();
    site.await_log(GATEWAY, "ferry+hotel");
    site.run("hotel", "move --ledger hotel home --count 5 --from hotel --to ferry+hotel").ok();
    site.back_up("a");
    [GATEWAY, "a"].iter().for_each(|name| site.kill(name));
    site.write("directory.json", earlier);
    site.write("a.validator.toml", site.read("a.validator.toml").replace("data/a", "a.backup"));

    site.local(PLAN).fails_with("has the partition ferry+hotel, which directory.json beside the genesis lacks");
    // So it is with a validator that has copied the other partitions from a peer.
    std::fs::remove_dir_all(site.path("a.backup/ferry+hotel.store")).unwrap();
    site.local(PLAN).fails_with("hotel has a channel to a partition that directory.json beside the genesis lacks");
}

#[test]
fn the_status_calls_for_the_recovery_of_a_partition_that_was_approved_before_the_disks_were_lost() {
    let mut site = with_a_proposal(&[("a", 1, 0), ("b", 1, 0), ("r", 0, 1)]);
    site.kill("b");
    site.replace_disk("b", None);
    site.recover("first", &["a", "b"]);
    site.await_ready("b");
    install(&site, PROPOSAL).ok();
    ["a", "b", GATEWAY].iter().for_each(|name| site.await_log(name, "ferry+hotel"));
    site.book("in-the-new-epoch");
    site.await_command("status", 0, "b has lost its latest votes");
    assert!(site.recover("second", &["a", "b"]).contains("go off sale: 0."));
    site.run("hotel", "move --ledger hotel home --count 5 --from hotel --to ferry+hotel").ok();
}

/// A known issue: a new disk can't show that its key has never voted there.
#[test]
#[should_panic(expected = "the partition hasn't opened")]
fn a_proposal_that_was_open_in_a_recovery_with_witnesses_needs_no_other() {
    let mut site = with_a_proposal(&[("a", 1, 0), ("b", 1, 0), ("r", 0, 1)]);
    site.kill("b");
    site.replace_disk("b", None);
    site.recover("first", &["a", "b"]);
    site.await_ready("b");
    install(&site, PROPOSAL).ok();
    site.await_log(GATEWAY, "ferry+hotel");
    let moved = site.run("hotel", "move --ledger hotel home --count 5 --from hotel --to ferry+hotel --timeout 15");
    assert_eq!(moved.code, 0, "the partition hasn't opened");
}

#[test]
fn witnesses_with_under_a_third_of_the_weight_open_no_partition_for_a_new_disk() {
    let mut site = with_a_proposal(&[("a", 1, 0), ("b", 3, 0), ("r", 0, 1)]);
    site.kill("b");
    site.replace_disk("b", None);
    site.recover("first", &["a", "b"]);
    site.await_ready("b");
    install(&site, PROPOSAL).ok();
    ["a", "b", GATEWAY].iter().for_each(|name| site.await_log(name, "ferry+hotel"));
    site.await_command("status", 0, "b has lost its latest votes");
}
