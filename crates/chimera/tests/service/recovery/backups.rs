//! A backup serves for a recovery, whenever it was made.

use std::path::Path;
use std::process::Command;

use chimera_consensus::Record;
use chimera_store::{Durability, Store};
use chimera_types::{Disk, Kind, encode};

use super::PLAN;
use super::mishaps::started;
use super::tokens::Caller;
use crate::common::{eventually, finish};
use crate::handovers::{await_handovers, reweigh};
use crate::site::*;

fn last<T>(store: &mut Store, pick: impl Fn(Record) -> Option<T>) -> T {
    store.recovered().into_iter().rev().find_map(|at| pick(Record::read(store, at)?)).unwrap()
}

/// Backs up `a` as if it had heard of the next booking's decision and lacked the block. It stays stopped.
fn back_up_while_lagging(site: &mut Site) {
    site.stop("a");
    finish(Command::new("cp").current_dir(site.path("")).args(["-a", "data/a", "lagging"])).ok();
    site.start("a");
    site.await_ready("a");
    site.run("account", "book --key late hotel:home").ok();
    site.stop("a");
    {
        let open = |disk: &str| Store::open(&site.path(disk).join("hotel.store"), Durability::Synced).unwrap();
        let decision = last(&mut open("data/a"), |record| match record {
            Record::Quorum(quorum) if quorum.statement.kind == Kind::TwoA => Some(quorum),
            _ => None,
        });
        let mut lagging = open("lagging");
        let votes =
            last(&mut lagging, |record| if let Record::Voter { votes, .. } = record { Some(votes) } else { None });
        // It is logged as the proof of a view, and as the highest polka.
        Record::Quorum(decision.clone()).append_to(&mut lagging);
        Record::Voter { votes, lost: Vec::new(), polkas: vec![decision], authenticated: Vec::new() }
            .append_to(&mut lagging);
        lagging.close().unwrap();
    }
    site.local("validator backup --config a.validator.toml --from lagging --to a.backup").ok();
}

#[test]
fn a_backup_that_had_heard_of_a_decision_before_its_block_is_recovered_from() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.run("account", "book --key early hotel:home").ok();
    back_up_while_lagging(&mut site);
    site.lose(&[GATEWAY]);
    site.replace_disk("a", Some("a.backup"));
    site.await_log("a", "opened the log");
    assert!(site.recover("plan", &["a"]).contains("hotel may have decided blocks after"));
    site.await_ready(GATEWAY);
    assert_eq!(site.state("early", "hotel"), "booked");
    site.run("account", "book hotel:home").exits(3);
}

/// A log also has the proposals of an operation that were abandoned, so this damages every block that has the key.
pub fn damage_blocks_with(key: &str, store: &Path) {
    flip_a_bit_of(key.as_bytes(), store);
    while flip_first_copy(key.as_bytes(), store) {}
}

pub fn flip_a_bit_of(text: &[u8], store: &Path) {
    assert!(flip_first_copy(text, store), "no log has the text");
}

fn flip_first_copy(text: &[u8], store: &Path) -> bool {
    let files = std::fs::read_dir(store).unwrap().map(|entry| entry.unwrap().path());
    let flipped = files.filter(|path| path.extension().is_some_and(|end| end == "log")).find_map(|path| {
        let mut bytes = std::fs::read(&path).unwrap();
        let at = bytes.windows(text.len()).position(|window| window == text)?;
        bytes[at] ^= 1;
        Some(std::fs::write(path, bytes))
    });
    flipped.transpose().unwrap().is_some()
}

#[test]
fn a_plan_waits_for_a_damaged_block_of_a_backup_and_keeps_those_beyond_it() {
    for is_lagging in [false, true] {
        let mut site = started(&[("a", 3, 0), ("b", 1, 0), ("r", 0, 1)]);
        site.run("account", "book --key damaged-order hotel:home").ok();
        site.run("account", "cancel damaged-order --partition hotel").ok();
        // Once it is ready again, it has those blocks.
        site.stop("b");
        site.start("b");
        site.await_ready("b");
        site.back_up("b");
        site.run("account", "book --key beyond hotel:home").ok();
        if is_lagging {
            back_up_while_lagging(&mut site);
        } else {
            site.back_up("a");
            site.kill("a");
        }
        damage_blocks_with("damaged-order", &site.path("a.backup/hotel.store"));
        site.kill("b");
        site.lose(&[GATEWAY]);
        site.replace_disk("a", Some("a.backup"));
        eventually("its API", || site.get("a", "/healthz"));
        let refusal = site.without("a", &format!("{PLAN} --out early")).err;
        assert!(refusal.contains("hotel: this disk lacks blocks"), "lagging: {is_lagging}, {refusal}");
        site.replace_disk("b", Some("b.backup"));
        site.await_log("a", "repaired the damage");
        site.recover("plan", &["a", "b"]);
        site.await_ready(GATEWAY);
        assert_eq!(site.state("beyond", "hotel"), "booked");
    }
}

#[test]
fn no_recovery_drops_blocks_beyond_damage_even_if_they_have_no_quorums() {
    let mut site = started(&[("a", 1, 0), ("b", 3, 0), ("r", 0, 1)]);
    site.stop("a");
    finish(Command::new("cp").current_dir(site.path("")).args(["-a", "data/a", "bare"])).ok();
    site.run("account", "book --key damaged-order hotel:home").ok();
    site.run("account", "cancel damaged-order --partition hotel").ok();
    site.run("account", "book --key beyond hotel:home").ok();
    site.stop("b");
    site.local("validator backup --config b.validator.toml --to b.backup").ok();
    {
        // A follower logs blocks before it is sent any proof of them.
        let open = |disk: &str| Store::open(&site.path(disk).join("hotel.store"), Durability::Synced).unwrap();
        let (mut whole, mut bare) = (open("data/b"), open("bare"));
        let records = whole.recovered().into_iter().filter_map(|at| Record::read(&mut whole, at));
        records.filter(|record| matches!(record, Record::Block(_))).for_each(|block| _ = block.append_to(&mut bare));
        bare.close().unwrap();
    }
    site.local("validator backup --config a.validator.toml --from bare --to a.backup").ok();
    damage_blocks_with("damaged-order", &site.path("a.backup/hotel.store"));
    site.lose(&[GATEWAY]);
    for (name, backup) in [("a", Some("a.backup")), ("b", None)] {
        site.replace_disk(name, backup);
        eventually("its API", || site.get(name, "/healthz"));
    }
    let damage = "hotel: this disk lacks blocks that damage has taken";
    let refusal = site.without("a", &format!("{PLAN} --out own")).err;
    assert!(refusal.contains(damage), "{refusal}");

    // Nor does a plan get past it that was made on a disk without those blocks.
    site.without("b", "recover plan --config b.validator.toml --ledger hotel --out short").ok();
    site.approve("short", "hotel").ok();
    let refusal = site.sign("a", "short").err;
    assert!(refusal.contains(damage), "{refusal}");
    site.sign("b", "short").ok();
    let refusal = site.finish("short", &["b"]).err;
    assert!(refusal.contains("blocks that this plan would drop, and these know of them: a."), "{refusal}");

    site.stop("b");
    std::fs::remove_dir_all(site.path("b.lost")).unwrap();
    site.replace_disk("b", Some("b.backup"));
    site.await_log("a", "repaired the damage");
    site.recover("plan", &["a", "b"]);
    site.await_ready(GATEWAY);
    assert_eq!(site.state("beyond", "hotel"), "booked");
}

#[test]
fn damage_to_the_last_block_of_a_followers_backup_costs_none_before_it() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.stop("a");
    finish(Command::new("cp").current_dir(site.path("")).args(["-a", "data/a", "follower"])).ok();
    site.start("a");
    site.await_ready("a");
    site.run("account", "book --key early hotel:home").ok();
    site.run("account", "cancel early --partition hotel").ok();
    site.run("account", "book --key damaged-order hotel:home").ok();
    site.stop("a");
    {
        // The tail of a follower's log has only blocks and authenticated polkas.
        let open = |disk: &str| Store::open(&site.path(disk).join("hotel.store"), Durability::Synced).unwrap();
        let (mut whole, mut follower, mut top) = (open("data/a"), open("follower"), u64::MAX);
        for record in whole.recovered().into_iter().filter_map(|at| Record::read(&mut whole, at)) {
            match record {
                Record::Block(ref block) if top == u64::MAX => {
                    if String::from_utf8_lossy(&encode(block)).contains("damaged-order") {
                        top = block.header.draft.height;
                    }
                    record.append_to(&mut follower);
                }
                Record::Quorum(polka) | Record::Authenticated(polka)
                    if polka.statement.kind == Kind::OneB && polka.statement.height <= top =>
                {
                    Record::Authenticated(polka).append_to(&mut follower);
                }
                _ => {}
            }
        }
        follower.close().unwrap();
    }
    site.local("validator backup --config a.validator.toml --from follower --to a.backup").ok();
    damage_blocks_with("damaged-order", &site.path("a.backup/hotel.store"));
    site.lose(&[GATEWAY]);
    site.replace_disk("a", Some("a.backup"));
    eventually("its API", || site.get("a", "/healthz"));
    site.recover("plan", &["a"]);
    site.await_ready(GATEWAY);
    assert_eq!(site.state("early", "hotel"), "cancelled");
}

#[test]
fn a_backup_from_before_a_change_of_validators_is_recovered_from() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.run("account", "book --key early hotel:home").ok();
    site.back_up("a");
    let lost = site.run("account", "book --json --key lost-order hotel:home").ok().json();
    site.add_validator("new", "hotel", true);
    site.run("hotel", "validators set --ledger hotel new=1 --card new.card.json --force").ok();
    site.run("hotel", "validators set --ledger hotel a=2 --force").ok();
    site.book("bundle");
    site.lose(&["a", "new", GATEWAY]);
    eventually("its API", || site.get("a", "/healthz"));
    assert!(site.recover("plan", &["a", "new"]).contains("and that stand: 2."));

    site.await_ready(GATEWAY);
    assert_eq!([site.state("early", "hotel"), site.state("bundle", "hotel+rail")], ["booked", "booked"]);
    site.run("account", "book hotel:home").exits(3);
    assert!(Caller::new(&site, "account").is_refused("hotel", &[lost["token"].clone()]));
    // Both channels carry on, and so does the line of sets that the commands have verified before.
    site.run("hotel", "stock import plan.csv --restock").ok();
    site.run("hotel", "move --ledger hotel room --count 8 --from hotel+rail --to hotel").ok();
    assert!(site.run("hotel", "validators set --ledger hotel new=2 --force").ok().out.contains("Every partition"));
    site.book("later");
}

#[test]
fn a_history_of_the_sets_proves_the_handovers_that_no_partition_has_kept() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.back_up("a");
    (1..=40).for_each(|number| reweigh(&site, number));
    await_handovers(&site);
    site.write("order.json", site.run("account", "book --json --key order hotel:home").ok().out);
    site.write("sets.json", site.run("account", "validators history").ok().out);
    site.lose(&["a", GATEWAY]);
    eventually("its API", || site.get("a", "/healthz"));
    let plan = format!("{PLAN} --out hotel.plan --evidence order.json");
    site.without("a", &plan).fails_with("older than its change to validator set 40");
    site.without("a", &format!("{plan} --evidence sets.json")).ok();
    site.carry_through("hotel", &["a"]);
    site.await_ready(GATEWAY);
    assert_eq!(site.state("order", "hotel"), "booked");
}
