//! A backup serves for a recovery, whenever it was made.

use std::process::Command;

use chimera_consensus::Record;
use chimera_store::{Durability, Store};
use chimera_types::{Disk, Kind};

use super::mishaps::started;
use crate::common::finish;
use crate::site::*;

fn last<T>(store: &mut Store, pick: impl Fn(Record) -> Option<T>) -> T {
    store.recovered().into_iter().rev().find_map(|at| pick(Record::read(store, at)?)).unwrap()
}

#[test]
fn a_backup_that_had_heard_of_a_decision_before_its_block_is_recovered_from() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.run("account", "book --key early hotel:home").ok();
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
    site.lose(&[GATEWAY]);
    site.replace_disk("a", Some("a.backup"));
    site.await_log("a", "opened the log");
    assert!(site.recover("plan", &["a"]).contains("hotel may have decided blocks after"));
    site.await_ready(GATEWAY);
    assert_eq!(site.state("early", "hotel"), "booked");
    site.run("account", "book hotel:home").exits(3);
}
