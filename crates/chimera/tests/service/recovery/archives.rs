//! A ledger's archive, and recoveries from it.

use chimera_node::{PermitFile, read_key, read_network};
use serde_json::Value;

use super::additions::{PROPOSAL, with_a_proposal};
use super::mishaps::started;
use crate::common::eventually;
use crate::handovers::{CHANGES, await_handovers, reweigh};
use crate::joining::install;
use crate::site::*;

impl Site {
    fn archived(&self, name: &str, partition: &str) -> Option<Value> {
        let status: Value = serde_json::from_str(&self.get(name, "/v1/status")?.1).ok()?;
        Some(status["partitions"][partition].clone())
    }

    /// Waits until an archive has the block of an outcome.
    pub fn await_archived(&self, name: &str, outcome: &Value) {
        let (partition, height) = (outcome["partition"].as_str().unwrap(), outcome["height"].as_u64());
        eventually("the archive", || self.archived(name, partition).filter(|own| own["height"].as_u64() >= height));
        self.await_ready(name);
    }

    /// Whether a partition's files at a process have the text.
    pub fn has_stored(&self, name: &str, partition: &str, text: &str) -> bool {
        let files = std::fs::read_dir(self.path(&format!("data/{name}/{partition}.store"))).unwrap();
        let mut contents = files.filter_map(|file| std::fs::read(file.unwrap().path()).ok());
        contents.any(|bytes| bytes.windows(text.len()).any(|window| window == text.as_bytes()))
    }
}

#[test]
fn a_copy_of_the_archive_brings_back_a_ledger_whose_validators_are_all_new_and_all_empty() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.add_archive("vault", "hotel");
    site.book("early");
    for number in 1..=CHANGES {
        reweigh(&site, number);
        if number % 20 == 0 {
            site.local(&format!("archive copy --config vault.archive.toml --to copy-{number}")).ok();
        }
    }
    await_handovers(&site);
    ["b", "c"].iter().for_each(|name| site.add_validator(name, "hotel", true));
    site.run("hotel", "validators set --ledger hotel a=0 b=1 c=1 --card b.card.json --card c.card.json --force").ok();
    ["b", "c"].iter().for_each(|name| site.await_ready(name));
    // This one has only a snapshot of the first blocks.
    site.add_archive("late", "hotel");
    let outcomes = [site.book("bundle"), site.run("account", "book --json --key single hotel:home").ok().json()];
    for name in ["vault", "late"] {
        outcomes.iter().for_each(|outcome| site.await_archived(name, outcome));
        site.stop(name);
    }
    site.local("archive copy --config vault.archive.toml --to copy").ok();
    assert!(!site.path("copy/hotel.store/0000000001.log").exists(), "the archive drops no blocks");
    let files = std::fs::read_dir(site.path("data/late/hotel.store")).unwrap().map(|file| file.unwrap().path());
    files.filter(|file| file.extension() == Some("piece".as_ref())).for_each(|file| std::fs::write(file, "?").unwrap());
    site.local("archive copy --config late.archive.toml --to spoilt").fails_with("the snapshot of hotel is damaged");

    site.kill("a");
    site.lose(&["b", "c", GATEWAY]);
    eventually("its API", || site.get("b", "/healthz"));
    let plan = "recover plan --config b.validator.toml --ledger hotel --out hotel.plan";
    site.without("b", &format!("{plan} --evidence copy-100 --evidence copy")).ok();
    site.carry_through("hotel", &["b", "c"]);
    site.await_ready(GATEWAY);
    for (key, partition) in [("early", "hotel+rail"), ("bundle", "hotel+rail"), ("single", "hotel")] {
        assert_eq!(site.state(key, partition), "booked");
    }
    site.start("vault");
    site.await_archived("vault", &site.run("account", "cancel single --partition hotel --json").ok().json());
}

#[test]
fn only_the_operators_present_key_lets_an_archive_have_blocks() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.add_archive("vault", "hotel");
    site.await_archived("vault", &site.book("first-order"));
    assert!(site.has_stored("vault", "hotel+rail", "first-order") && !site.path("data/vault/rail.store").exists());
    assert!(site.get("vault", "/metrics").unwrap().1.contains("chimera_archive_lag_seconds{ledger=\"hotel\""));

    site.local("keygen operator hotel --out next").ok();
    let rotate = "operator rotate --ledger hotel --card next/hotel.operator.card.json";
    site.run("hotel", &format!("{rotate} --card ../keys/hotel.operator.card.json")).ok();
    site.stop(GATEWAY);
    site.write("hotel.operator.key", site.read("next/hotel.operator.key"));
    site.start(GATEWAY);
    site.await_ready(GATEWAY);
    site.run("hotel", rotate).ok();
    let second = site.book("second-order");
    site.await_unready("vault", "refuse its permit");

    // A marketplace may follow, but can't permit an archive.
    site.permit("vault", "hotel", "marketplace.account.key").fails_with("not a key of the operator");
    let [account, own] = ["marketplace.account", "vault.archive"].map(|of| read_key(&site.path(&format!("{of}.key"))));
    let network = read_network(&site.path("genesis.json")).unwrap();
    let forged =
        PermitFile::sign(&network, network.ledger_named("hotel").unwrap(), &account.unwrap(), own.unwrap().identity());
    site.write("vault.permit.json", serde_json::to_string(&forged).unwrap());
    site.stop("vault");
    site.start("vault");
    site.await_unready("vault", "refuse its permit");
    site.stop("vault");
    assert!(!site.has_stored("vault", "hotel+rail", "second-order"));

    site.permit("vault", "hotel", "next/hotel.operator.key").ok();
    site.start("vault");
    site.await_archived("vault", &second);
}

#[test]
fn an_archive_asks_for_the_directory_of_an_added_partition_and_then_keeps_that_too() {
    let mut site = with_a_proposal(&[("a", 1, 0), ("r", 0, 1)]);
    site.add_archive("vault", "hotel");
    site.await_ready("vault");
    site.stop("vault");
    std::fs::create_dir(site.path("far")).unwrap();
    ["genesis.json", "directory.json"].iter().for_each(|file| site.write(&format!("far/{file}"), site.read(file)));
    site.write("vault.archive.toml", site.read("vault.archive.toml").replace("genesis.json", "far/genesis.json"));
    site.start("vault");

    install(&site, PROPOSAL).ok();
    site.await_log(GATEWAY, "ferry+hotel");
    site.await_unready("vault", "directory.json");
    site.local(&format!("directory install {PROPOSAL} --genesis far/genesis.json")).ok();
    eventually("the partition", || {
        site.archived("vault", "ferry+hotel").filter(|own| own["height"].as_u64() > Some(0))
    });
    site.await_ready("vault");
}
