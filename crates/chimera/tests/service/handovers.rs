//! More changes of validators than any process keeps in memory or in its log.

use std::io::Write;

use serde_json::{Value, json};

use crate::common::*;
use crate::site::*;

/// Enough for two snapshots, and so for the first blocks to be gone.
pub const CHANGES: u64 = 180;

pub fn reweigh(site: &Site, number: u64) {
    let change = json!([{ "name": "a", "weight": 1 + number % 2 }]);
    let op = json!({ "op": "set_validators", "key": format!("set-{number}"), "ledger": "hotel", "validators": change });
    let head =
        format!("POST /v1/ops HTTP/1.1\r\nhost: test\r\nauthorization: Bearer {}", site.read("../hotel.token").trim());
    eventually("a change", || {
        let (mut socket, body) = (site.connect(GATEWAY)?, op.to_string());
        write!(socket, "{head}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len()).ok()?;
        answer(socket).filter(|(_, body)| body.contains("\"committed\""))
    });
}

pub fn await_handovers(site: &Site) {
    eventually("every partition to follow", || {
        let status: Value = serde_json::from_str(&site.get(GATEWAY, "/v1/status")?.1).ok()?;
        (status["handovers"] == json!([]) && status["unrecorded_handovers"] == json!([])).then_some(())
    });
}

fn start_from_checkpoint(site: &Site, config: &str) {
    site.write(config, site.read(config).replace("[node]", "[node]\ncheckpoint = 'checkpoint.json'"));
}

#[test]
fn old_handovers_stay_with_their_ledger_and_others_start_from_a_checkpoint() {
    let mut site = Site::up(&["a", "b"]);
    (1..=3).for_each(|number| reweigh(&site, number));
    await_handovers(&site);
    site.write("old.json", site.book("old").to_string());
    (4..=CHANGES).for_each(|number| reweigh(&site, number));
    await_handovers(&site);
    site.book("after");
    site.run("hotel", "move --ledger hotel --from hotel+rail --to hotel --count 1 room").ok();
    site.write("checkpoint.json", site.run("account", "validators checkpoint").ok().out);
    let first = |name: &str, partition: &str| format!("data/{name}/{partition}.handovers/0/0/1");

    // A new gateway never has the early handovers, and still gets them for a client that has only the genesis.
    site.add_gateway("late");
    start_from_checkpoint(&site, "late.gateway.toml");
    site.start("late");
    site.await_ready("late");
    std::fs::remove_dir_all(site.path("caches")).unwrap();
    site.run_at(site.api("late"), "account", "book --key late hotel:room rail:seat").ok();
    assert!(site.path(&first(GATEWAY, "hotel+rail")).exists() && !site.path(&first("late", "hotel+rail")).exists());

    // The command now remembers only the latest sets, and reaches the old ones by their hashes.
    site.local("verify old.json --genesis genesis.json --checkpoint checkpoint.json").fails_with("earlier handovers");
    let verified = site.run_at(site.api("late"), "account", "verify old.json --fetch --json").ok().json();
    assert_eq!(verified["retired"], json!([{ "ledger": "hotel", "epoch": 3 }]));
    site.write("sets.json", site.run_at(site.api("late"), "account", "validators history").ok().out);
    site.local("verify old.json --genesis genesis.json --checkpoint checkpoint.json --sets sets.json").ok();

    // A new validator votes at once, and then fetches its ledger's past. So does one whose copy is damaged.
    site.configure_validator("c", "hotel");
    start_from_checkpoint(&site, "c.validator.toml");
    site.local("validator init --config c.validator.toml").ok();
    site.start("c");
    site.run("hotel", "validators set --ledger hotel c=1 --card c.card.json").ok();
    site.kill("b");
    let whole = std::fs::read(site.path(&first("b", "hotel"))).unwrap();
    site.write(&first("b", "hotel"), &whole[..100]);
    site.start("b");
    for name in ["b", "c"] {
        site.await_ready(name);
        let is_whole = || std::fs::read(site.path(&first(name, "hotel"))).ok().filter(|now| now.len() == whole.len());
        eventually("the first handover", is_whole);
    }
    eventually("the shared partition's past", || site.path(&first("c", "hotel+rail")).exists().then_some(()));
    site.book("last");
}

#[test]
fn a_checkpoint_is_trusted_only_by_the_command_that_is_given_it() {
    let site = Site::up(&["a"]);
    reweigh(&site, 1);
    await_handovers(&site);
    site.write("checkpoint.json", site.run("account", "validators checkpoint").ok().out);
    site.run("account", "book --key one hotel:room rail:seat --checkpoint checkpoint.json").ok();
    assert!(!site.path("caches").exists(), "later commands would trust the checkpoint's sets");
    site.run("account", "book --key two hotel:room rail:seat").ok();
    assert!(site.path("caches").exists());
}

#[test]
fn an_old_key_stays_until_newcomers_have_copied_the_handovers_before_their_checkpoint() {
    let mut site = Site::up(&["a"]);
    (1..=CHANGES).for_each(|number| reweigh(&site, number));
    await_handovers(&site);
    site.write("checkpoint.json", site.run("account", "validators checkpoint").ok().out);
    site.configure_validator("next", "hotel");
    start_from_checkpoint(&site, "next.validator.toml");
    site.local("validator init --config next.validator.toml").ok();
    site.start("next");
    // The only copy is out of reach for now.
    let [first, aside, copy] =
        ["data/a/hotel.handovers/0/0/1", "aside", "data/next/hotel.handovers/0/0/1"].map(|name| site.path(name));
    std::fs::rename(&first, &aside).unwrap();
    site.run("hotel", "validators set --ledger hotel a=0 next=1 --card next.card.json").ok();
    site.add_validator("r", "rail", true);
    site.run("rail", "validators set --ledger rail a=0 r=1 --card r.card.json").ok();
    let retired = "status --retired ../keys/a.card.json";
    site.await_command(retired, 3, "too few of hotel's validators have all its old handovers");

    site.kill("a");
    std::fs::rename(&aside, &first).unwrap();
    site.start("a");
    site.await_command(retired, 0, "is retired");
    assert!(copy.exists() && site.path("data/next/hotel+rail.handovers/0/0/1").exists());
}
