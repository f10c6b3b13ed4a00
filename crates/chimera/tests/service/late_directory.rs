//! A validator that lost its disk gets an addition to the network. It is alone in the new ledger, which so runs only if
//! the validator takes itself never to have voted there.

use std::fs::File;
use std::io::Write;
use std::process::Command;

use crate::common::finish;
use crate::joining::{approve_by_all, install};
use crate::site::*;

/// Starts `a` on an empty directory and an empty `DATA_DIR.votes`, and waits until it votes again.
pub fn replace_machine(site: &mut Site) {
    site.kill("a");
    ["data/a", "data/a.votes"].iter().for_each(|folder| std::fs::remove_dir_all(site.path(folder)).unwrap());
    site.start("a");
    site.await_ready("a");
}

/// Restarts `a` as if it had run 0.2.0, which didn't record since when the key has had the disk.
fn upgrade(site: &mut Site) {
    site.kill("a");
    std::fs::remove_file(site.path("data/a/additions")).unwrap();
    site.start("a");
    site.await_ready("a");
}

fn approve_ferry(site: &Site) {
    site.local("keygen operator ferry").ok();
    site.propose("account", "ledger add ferry a=1 --cards ferry.operator.card.json").ok();
    approve_by_all(site, "ferry.proposal.json", &["hotel", "rail"], "");
}

/// What `a` makes of its log in the new ledger, once it has opened that.
fn standing_in_ferry(site: &Site) -> String {
    install(site, "ferry.proposal.json").ok();
    crate::common::eventually("the new ledger's log to be opened", || {
        let log = site.read("a.log");
        Some(log.split_once("ledger=\"ferry\" standing=Some(")?.1.split_once(')')?.0.to_owned())
    })
}

#[test]
fn a_disk_that_began_after_the_approval_counts_as_lost_in_the_new_partition() {
    let mut site = Site::up(&["a", "b", "c", "d"]);
    approve_ferry(&site);
    replace_machine(&mut site);
    assert_eq!(standing_in_ferry(&site), "Lost");
}

#[test]
fn it_does_so_even_if_the_approval_is_then_given_again() {
    let mut site = Site::up(&["a", "b", "c", "d"]);
    approve_ferry(&site);
    replace_machine(&mut site);
    approve_by_all(&site, "ferry.proposal.json", &["hotel", "rail"], "");
    assert_eq!(standing_in_ferry(&site), "Lost");
}

/// Every ledger approves the ferry, and the first two then go back to the addition before it.
fn approve_ferry_and_go_back(site: &Site) {
    site.local("keygen operator tram").ok();
    site.propose("account", "ledger add tram b=1 --cards tram.operator.card.json").ok();
    approve_by_all(site, "tram.proposal.json", &["hotel", "rail"], "");
    let (config, keys) = (site.read("gateway.gateway.toml"), "[operator_keys]\ntram = 'tram.operator.key'");
    site.write("gateway.gateway.toml", config.replace("[operator_keys]", keys));
    install(site, "tram.proposal.json").ok();
    site.write("../tram.token", site.local("token add --file tokens.toml --operator tram").ok().out);
    site.await_log(GATEWAY, "the network has grown");
    approve_ferry(site);
    approve_by_all(site, "ferry.proposal.json", &["tram"], "");
    approve_by_all(site, "tram.proposal.json", &["hotel", "rail"], " --replace");
}

#[test]
fn it_does_so_even_if_the_ledgers_had_gone_back_to_the_addition_before() {
    let mut site = Site::up(&["a", "b", "c", "d"]);
    approve_ferry_and_go_back(&site);
    replace_machine(&mut site);
    assert_eq!(standing_in_ferry(&site), "Lost");
}

#[test]
fn a_rival_proposal_that_was_approved_before_the_disk_began_does_not_count_against_it() {
    let mut site = Site::up(&["a", "b", "c", "d"]);
    for name in ["tram", "ferry"] {
        site.local(&format!("keygen operator {name}")).ok();
        site.propose("account", &format!("ledger add {name} a=1 --cards {name}.operator.card.json")).ok();
    }
    approve_by_all(&site, "tram.proposal.json", &["hotel"], "");
    replace_machine(&mut site);
    approve_by_all(&site, "ferry.proposal.json", &["hotel", "rail"], " --replace");
    assert_ne!(standing_in_ferry(&site), "Lost");
}

#[test]
fn a_disk_that_had_caught_up_before_the_approval_has_never_voted_there() {
    let mut site = Site::up(&["a", "b", "c", "d"]);
    replace_machine(&mut site);
    approve_ferry(&site);
    site.kill("a");
    site.start("a");
    site.await_ready("a");
    assert_ne!(standing_in_ferry(&site), "Lost");
}

#[test]
fn a_disk_of_0_2_0_that_is_upgraded_after_the_approval_has_never_voted_there() {
    let mut site = Site::up(&["a", "b", "c", "d"]);
    approve_ferry(&site);
    upgrade(&mut site);
    assert_ne!(standing_in_ferry(&site), "Lost", "the disk was never lost");
}

#[test]
fn a_backup_of_the_first_disk_is_not_taken_for_that() {
    let mut site = Site::up(&["a", "b", "c", "d"]);
    approve_ferry(&site);
    site.kill("a");
    site.local("validator backup --config a.validator.toml --to a.backup").ok();
    std::fs::remove_dir_all(site.path("data/a")).unwrap();
    std::fs::rename(site.path("a.backup"), site.path("data/a")).unwrap();
    site.start("a");
    site.await_ready("a");
    upgrade(&mut site);
    assert_eq!(standing_in_ferry(&site), "Lost");
}

#[test]
#[should_panic(expected = "the disk is older than the approval")]
fn a_disk_that_replaced_another_under_0_2_0_before_the_approval_has_never_voted_there() {
    let mut site = Site::up(&["a", "b", "c", "d"]);
    replace_machine(&mut site);
    approve_ferry(&site);
    upgrade(&mut site);
    assert_ne!(standing_in_ferry(&site), "Lost", "the disk is older than the approval");
}

#[test]
fn an_addition_that_is_installed_while_a_gateway_starts_is_taken_on() {
    let mut site = Site::up(&["a"]);
    site.local("keygen operator ferry").ok();
    let cards = "--cards ferry.operator.card.json --cards ../keys/marketplace.account.card.json";
    site.propose("account", &format!("ledger add ferry a=1 {cards}")).ok();
    approve_by_all(&site, "ferry.proposal.json", &["hotel", "rail"], "");
    site.kill(GATEWAY);
    // The gateway reads this key after the directory, and a pipe makes it wait there.
    let (name, config) = ("marketplace.account.key", "gateway.gateway.toml");
    finish(Command::new("mkfifo").arg("-m600").arg(site.path("slow.key"))).ok();
    site.write(config, site.read(config).replace(name, "slow.key"));
    site.start(GATEWAY);
    let mut pipe = File::options().write(true).open(site.path("slow.key")).unwrap();
    install(&site, "ferry.proposal.json").ok();
    pipe.write_all(site.read(name).as_bytes()).unwrap();
    std::fs::rename(site.path(name), site.path("slow.key")).unwrap();
    drop(pipe);
    site.await_log(GATEWAY, "the network has grown");
    assert!(site.get(GATEWAY, "/v1/directory").unwrap().1.contains("ferry"));
    site.run("account", "pool cabin --ledger ferry").fails_with("1 unknown pool in ferry");
    // Only the ferry's own chain can certify this.
    let refused = site.run("account", "book --json ferry:cabin").json();
    assert_eq!([&refused["status"], &refused["partition"]], ["refused", "ferry"]);
    assert!(refused["certificate"].is_object());
}
