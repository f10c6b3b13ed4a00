//! Recoveries when no disk has some block any more.

use std::path::Path;

use chimera_consensus::Record;
use chimera_store::{Durability, Store};
use chimera_types::{Disk, Kind, Statement, encode};

use super::PLAN;
use super::backups::{damage_blocks_with, flip_a_bit_of};
use super::mishaps::started;
use crate::common::eventually;
use crate::site::*;

const DAMAGED: &str = "damaged-order";
const LOG: &str = "data/a/hotel.store";

/// A hotel whose blocks `a` has decided alone, and whose validators are stopped after the last of these commands. `b` has lost its disk.
fn stopped_after(commands: &[&str]) -> Site {
    let mut site = started(&[("a", 3, 0), ("b", 1, 0), ("r", 0, 1)]);
    site.kill("b");
    std::fs::remove_dir_all(site.path("data/b")).unwrap();
    site.run("account", "book --key early hotel:home").ok();
    site.run("account", "cancel early --partition hotel").ok();
    site.run("account", &format!("book --key {DAMAGED} hotel:home")).ok();
    commands.iter().for_each(|command| drop(site.run("account", command).ok()));
    site.stop("a");
    // Otherwise the shared partition would go on, and outrun the plan.
    let mut shared = Store::open(&site.path("data/a/hotel+rail.store"), Durability::Synced).unwrap();
    Record::Lost(vec![0, 1]).append_to(&mut shared);
    shared.close().unwrap();
    site.lose(&[GATEWAY]);
    site
}

fn is_first_booking(record: &Record) -> bool {
    String::from_utf8_lossy(&encode(record)).contains("early")
}

fn decided_by(record: &Record) -> Option<&Statement> {
    let Record::Quorum(quorum) = record else { return None };
    Some(&quorum.statement).filter(|statement| statement.kind == Kind::TwoA)
}

impl Site {
    /// Ends the base chain's log of `a` with its last decision, changes each record from the first booking on, and damages the last block.
    fn damage_last_block(&self, change: impl Fn(Record, &Statement) -> Vec<Record>) {
        let mut records = self.records();
        let last = records.iter().filter_map(decided_by).max_by_key(|decision| decision.height).unwrap().clone();
        records.truncate(records.iter().position(|record| decided_by(record) == Some(&last)).unwrap() + 1);
        records.retain(|record| match record {
            Record::Block(block) => block.header.draft.height < last.height || block.header.hash() == last.block,
            _ => true,
        });
        let victim = encode(records.iter().rfind(|record| matches!(record, Record::Block(_))).unwrap());
        let first = records.iter().position(is_first_booking);
        let tail = records.split_off(first.unwrap()).into_iter().flat_map(|record| change(record, &last));
        self.rewrite_log(records.into_iter().chain(tail));
        flip_a_bit_of(&victim, &self.path(LOG));
    }

    fn records(&self) -> Vec<Record> {
        let mut log = Store::open(&self.path(LOG), Durability::Synced).unwrap();
        log.recovered().into_iter().map(|at| Record::read(&mut log, at).unwrap()).collect()
    }

    fn rewrite_log(&self, records: impl IntoIterator<Item = Record>) {
        std::fs::remove_dir_all(self.path(LOG)).unwrap();
        std::fs::remove_file(self.path("data/a.votes/hotel")).unwrap();
        let mut new = Store::open(&self.path(LOG), Durability::Synced).unwrap();
        records.into_iter().for_each(|record| _ = record.append_to(&mut new));
        new.close().unwrap();
    }

    fn replace_by_backup(&self) {
        self.local("validator backup --config a.validator.toml --to a.backup --with-damage").ok();
        std::fs::remove_dir_all(self.path("data/a")).unwrap();
        std::fs::rename(self.path("a.backup"), self.path("data/a")).unwrap();
    }

    /// Recovers the hotel, and checks that it has its first booking and goes on, after a restart too. Returns the plan in words.
    fn give_up_missing(&mut self) -> String {
        let shown = self.without("a", &format!("{PLAN} --give-up-missing --out plan")).ok().out;
        assert!(shown.contains("It gives up the missing blocks"), "{shown}");
        self.approve("plan", "hotel").ok();
        ["a", "b"].iter().for_each(|name| drop(self.sign(name, "plan").ok()));
        self.finish("plan", &["a", "b"]).ok();
        ["a", "b"].iter().for_each(|name| self.stop(name));
        self.start_hotel();
        ["a", "b", GATEWAY].iter().for_each(|name| self.await_ready(name));
        assert_eq!(self.state("early", "hotel"), "cancelled");
        self.run("account", "book hotel:home").exits(3);
        self.run("hotel", "stock import plan.csv --restock").ok();
        self.run("account", "book hotel:room rail:seat").ok();
        shown
    }

    fn start_hotel(&mut self) {
        for name in ["a", "b"] {
            self.start(name);
            eventually("its API", || self.get(name, "/healthz"));
        }
    }
}

/// The tail of a follower's log has no decisions, and its polkas are only authenticated.
fn as_followers(record: Record) -> Vec<Record> {
    match record {
        Record::Voter { votes, lost, .. } => {
            vec![Record::Voter { votes, lost, polkas: Vec::new(), authenticated: Vec::new() }]
        }
        Record::Quorum(polka) if polka.statement.kind == Kind::OneB => vec![Record::Authenticated(polka)],
        record if decided_by(&record).is_some() => Vec::new(),
        record => vec![record],
    }
}

#[test]
fn damage_to_the_block_that_a_follower_is_locked_on_costs_none_before_it() {
    let mut site = stopped_after(&[]);
    site.damage_last_block(|record, _| as_followers(record));
    site.start_hotel();
    assert!(site.recover("plan", &["a", "b"]).contains("hotel may have decided blocks after"));
    site.await_ready(GATEWAY);
    assert_eq!(site.state("early", "hotel"), "cancelled");
    site.run("account", "book hotel:home").exits(3);
}

#[test]
fn a_backups_damaged_last_block_is_given_up_only_at_the_operators_word() {
    for is_followers in [false, true] {
        let mut site = stopped_after(&[]);
        site.damage_last_block(|record, _| if is_followers { as_followers(record) } else { vec![record] });
        site.replace_by_backup();
        site.start_hotel();
        site.without("a", &format!("{PLAN} --out own")).fails_with("--give-up-missing");
        site.give_up_missing();
    }
}

#[test]
fn damage_to_the_last_of_some_fetched_blocks_drops_none_of_the_others() {
    let mut site = stopped_after(&[]);
    // They come with one quorum, on the last.
    site.damage_last_block(|record, last| {
        let stays = matches!(record, Record::Block(_)) || decided_by(&record) == Some(last);
        Vec::from_iter(stays.then_some(record))
    });
    site.replace_by_backup();
    site.start_hotel();
    let damage = "hotel: this disk lacks blocks or quorums that damage has taken";
    let refusal = site.without("a", &format!("{PLAN} --out own")).err;
    assert!(refusal.contains(damage), "{refusal}");

    // Nor does a plan get past it that was made on a disk without those blocks.
    site.without("b", "recover plan --config b.validator.toml --ledger hotel --out short").ok();
    site.approve("short", "hotel").ok();
    let refusal = site.sign("a", "short").err;
    assert!(refusal.contains(damage), "{refusal}");

    assert!(site.give_up_missing().contains("hotel may never have decided the blocks that it keeps"));
}

#[test]
fn a_sole_backup_with_a_damaged_middle_block_is_recovered_from_at_the_operators_word() {
    let mut site = stopped_after(&[&format!("cancel {DAMAGED} --partition hotel")]);
    site.replace_by_backup();
    damage_blocks_with(DAMAGED, &site.path(LOG));
    site.start_hotel();
    let refusal = site.without("a", &format!("{PLAN} --out own")).err;
    assert!(refusal.contains("beyond them") && refusal.contains("--give-up-missing"), "{refusal}");
    site.give_up_missing();
}

#[test]
fn a_damaged_last_block_whose_decision_everybody_has_heard_of_can_be_given_up() {
    let mut site = stopped_after(&[]);
    site.damage_last_block(|record, _| vec![record]);
    site.start_hotel();
    site.give_up_missing();
}

#[test]
fn a_solo_block_of_which_a_partner_has_only_the_decision_can_be_given_up() {
    let mut site = started(&[("a", 3, 0), ("b", 1, 0), ("r", 0, 1)]);
    site.kill("b");
    site.run("account", "book --key early hotel:home").ok();
    site.run("account", "cancel early --partition hotel").ok();
    site.back_up("a");
    site.run("account", "book --key bundle hotel:room rail:seat").ok();
    site.stop("r");
    site.run("hotel", "move --ledger hotel room --count 1 --from hotel+rail --to hotel").ok();
    site.stop("a");
    let open =
        |name: &str| Store::open(&site.path(&format!("data/{name}/hotel+rail.store")), Durability::Synced).unwrap();
    let (mut own, mut partners) = (open("a"), open("r"));
    let records = own.recovered().into_iter().filter_map(|at| Record::read(&mut own, at));
    records.max_by_key(|record| decided_by(record).map(|decision| decision.height)).unwrap().append_to(&mut partners);
    [own, partners].into_iter().for_each(|store| store.close().unwrap());
    site.lose(&[GATEWAY]);
    site.start("r");
    for (name, backup) in [("a", Some("a.backup")), ("b", None)] {
        site.replace_disk(name, backup);
    }
    ["a", "b", "r"].iter().for_each(|name| drop(eventually("its API", || site.get(name, "/healthz"))));
    site.give_up_missing();
    assert_eq!(site.state("bundle", "hotel+rail"), "booked");
}

#[test]
fn a_block_that_a_partner_has_decided_is_not_given_up_behind_its_back() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.back_up("a");
    site.book(DAMAGED);
    // The partner serves a block from its memory until that is old, and enough others follow.
    std::thread::sleep(std::time::Duration::from_secs(2));
    (0..80).for_each(|n| drop(site.book(&format!("later-{n}"))));
    // Until then only the journal has them, and there is nothing to damage.
    eventually("the blocks in the partner's own log", || {
        let mut log = Store::open_read_only(&site.path("data/r/hotel+rail.store")).ok()?;
        let mut records = log.recovered().into_iter().filter_map(|at| Record::read(&mut log, at));
        records.find(|record| String::from_utf8_lossy(&encode(record)).contains("later-79"))
    });
    site.kill("a");
    site.lose(&[GATEWAY]);
    damage_blocks_with(DAMAGED, &site.path("data/r/hotel+rail.store"));
    site.replace_disk("a", Some("a.backup"));
    eventually("its API", || site.get("a", "/healthz"));
    site.without("a", &format!("{PLAN} --give-up-missing --out plan")).fails_with("rail may have decided bundles");
}

#[test]
fn damage_after_proposals_that_the_witnesses_show_undecided_costs_nothing() {
    let mut site = started(&[("a", 1, 0), ("b", 1, 0), ("r", 0, 1)]);
    site.run("account", "book --key early hotel:home").ok();
    site.run("account", "cancel early --partition hotel").ok();
    site.stop("a");
    site.kill("b");
    std::fs::remove_dir_all(site.path("data/b")).unwrap();
    site.lose(&[GATEWAY]);
    // The log becomes that of an outage, in which those blocks were only proposed.
    let mut records = site.records();
    let tail = records.split_off(records.iter().position(is_first_booking).unwrap());
    let votes = records.iter().rfind(|record| matches!(record, Record::Voter { .. })).unwrap().clone();
    records.extend(tail.into_iter().filter(|record| matches!(record, Record::Block(_))));
    let victim = records.last().unwrap().clone();
    // The second copy is the one that a peer has supplied.
    site.rewrite_log(records.into_iter().chain([victim.clone(), votes]));
    flip_a_bit_of(&encode(&victim), &site.path(LOG));
    site.start_hotel();
    site.recover("plan", &["a", "b"]);
    site.await_ready(GATEWAY);
    site.run("account", "book hotel:home").ok();
}

/// Recovers from a backup that ends with a proposal, after damage to the files of its two marks.
fn recover_despite(damage: impl Fn(&Path, &Path)) {
    let mut site = stopped_after(&[]);
    let mut records = site.records();
    records.truncate(records.iter().position(is_first_booking).unwrap() + 1);
    site.rewrite_log(records);
    site.replace_by_backup();
    let files = std::fs::read_dir(site.path(LOG)).unwrap().map(|entry| entry.unwrap().path());
    let mut files = Vec::from_iter(files.filter(|path| path.extension().is_some_and(|end| end == "log")));
    files.sort();
    let [first, second] = files.last_chunk().unwrap();
    damage(first, second);
    site.start_hotel();
    site.recover("plan", &["a", "b"]);
    site.await_ready(GATEWAY);
    site.run("account", "book hotel:home").exits(3);
}

#[test]
fn damage_that_is_too_short_for_a_quorum_bars_no_recovery() {
    recover_despite(|first, _| {
        let (mut bytes, mark) = (std::fs::read(first).unwrap(), encode(&Record::Lost(vec![0])));
        let at = bytes.windows(mark.len()).rposition(|window| *window == mark[..]).unwrap();
        bytes[at] ^= 1;
        std::fs::write(first, bytes).unwrap();
    });
}

#[test]
#[should_panic(expected = "--give-up-missing keeps the blocks")]
fn the_loss_of_a_file_with_only_a_backups_mark_bars_no_recovery() {
    recover_despite(|_, second| std::fs::remove_file(second).unwrap());
}
