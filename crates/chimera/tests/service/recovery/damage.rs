//! Recoveries when no disk has some block any more.

use chimera_consensus::Record;
use chimera_store::{Durability, Store};
use chimera_types::{Disk, Kind, Statement, encode};

use super::PLAN;
use super::backups::flip_a_bit_of;
use super::mishaps::started;
use crate::common::eventually;
use crate::site::*;

const DAMAGED: &str = "damaged-order";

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

fn decided_by(record: &Record) -> Option<&Statement> {
    let Record::Quorum(quorum) = record else { return None };
    Some(&quorum.statement).filter(|statement| statement.kind == Kind::TwoA)
}

impl Site {
    /// Ends the base chain's log of `a` with its last decision, changes each record from the first booking on, and damages the last block.
    fn damage_last_block(&self, change: impl Fn(Record, &Statement) -> Vec<Record>) {
        let path = self.path("data/a/hotel.store");
        let mut old = Store::open(&path, Durability::Synced).unwrap();
        let mut records = Vec::from_iter(old.recovered().into_iter().map(|at| Record::read(&mut old, at).unwrap()));
        drop(old);
        let last = records.iter().filter_map(decided_by).max_by_key(|decision| decision.height).unwrap().clone();
        records.truncate(records.iter().position(|record| decided_by(record) == Some(&last)).unwrap() + 1);
        records.retain(|record| match record {
            Record::Block(block) => block.header.draft.height < last.height || block.header.hash() == last.block,
            _ => true,
        });
        let victim = encode(records.iter().rfind(|record| matches!(record, Record::Block(_))).unwrap());
        let first = records.iter().position(|record| String::from_utf8_lossy(&encode(record)).contains("early"));
        let tail = records.split_off(first.unwrap()).into_iter().flat_map(|record| change(record, &last));
        std::fs::remove_dir_all(&path).unwrap();
        std::fs::remove_file(self.path("data/a.votes/hotel")).unwrap();
        let mut new = Store::open(&path, Durability::Synced).unwrap();
        records.into_iter().chain(tail).for_each(|record| _ = record.append_to(&mut new));
        new.close().unwrap();
        flip_a_bit_of(&victim, &path);
    }

    fn replace_by_backup(&self) {
        self.local("validator backup --config a.validator.toml --to a.backup").ok();
        std::fs::remove_dir_all(self.path("data/a")).unwrap();
        std::fs::rename(self.path("a.backup"), self.path("data/a")).unwrap();
    }

    fn start_hotel(&mut self) {
        for name in ["a", "b"] {
            self.start(name);
            eventually("its API", || self.get(name, "/healthz"));
        }
    }
}

#[test]
fn damage_to_the_block_that_a_follower_is_locked_on_costs_none_before_it() {
    let mut site = stopped_after(&[]);
    // The tail of a follower's log has no decisions, and its polkas are only authenticated.
    site.damage_last_block(|record, _| match record {
        Record::Voter { votes, lost, .. } => {
            vec![Record::Voter { votes, lost, polkas: Vec::new(), authenticated: Vec::new() }]
        }
        Record::Quorum(polka) if polka.statement.kind == Kind::OneB => vec![Record::Authenticated(polka)],
        record if decided_by(&record).is_some() => Vec::new(),
        record => vec![record],
    });
    site.start_hotel();
    assert!(site.recover("plan", &["a", "b"]).contains("hotel may have decided blocks after"));
    site.await_ready(GATEWAY);
    assert_eq!(site.state("early", "hotel"), "cancelled");
    site.run("account", "book hotel:home").exits(3);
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
}
