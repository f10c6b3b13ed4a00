//! Setting a host up: what is durable, what can be repeated, and what is refused.

use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use rustix::process::Signal;

use crate::common::*;
use crate::site::*;

const INIT: &str = "validator init --config a.validator.toml";

fn copy(site: &Site, from: &str, to: &str) {
    finish(Command::new("cp").current_dir(site.path("")).args(["-a", from, to])).ok();
}

#[test]
fn init_and_every_start_sync_the_files_that_they_need() {
    let mut site = Site::generate(&["a"]);
    let check = |site: &Site, name: &str, files: &[&str]| {
        let synced = std::fs::read_to_string(site.trouble(name, "synced")).unwrap();
        for file in files.iter().chain(&["genesis.json", "tokens.toml", ".", "..", "../.."]) {
            let path = site.path(file).canonicalize().unwrap();
            assert!(synced.lines().any(|line| *line == path), "{name} has not synced {file}");
        }
        std::fs::write(site.trouble(name, "synced"), "").unwrap();
    };
    ["a", GATEWAY].iter().for_each(|name| std::fs::write(site.trouble(name, "synced"), "").unwrap());
    finish(&mut site.shell("a", &format!("\"$0\" {INIT}"))).ok();
    check(&site, "a", &["a.key", "a.validator.toml"]);
    ["a", GATEWAY].iter().for_each(|name| site.start(name));
    site.await_ready(GATEWAY);
    check(&site, "a", &["a.key", "a.validator.toml"]);
    check(&site, GATEWAY, &["gateway.gateway.toml", "marketplace.account.key", "hotel.operator.key"]);
}

#[test]
fn init_can_be_repeated_after_a_kill_at_any_sync() {
    let mut site = Site::generate(&["a"]);
    copy(&site, "a.key.unused", "pass");
    for syncs in 0.. {
        std::fs::remove_dir_all(site.path("data")).ok();
        copy(&site, "pass", "a.key.unused");
        std::fs::write(site.trouble("a", "killed-at-sync"), vec![0; syncs]).unwrap();
        let finished = finish(&mut site.shell("a", &format!("exec \"$0\" {INIT}"))).code == 0;
        std::fs::remove_file(site.trouble("a", "killed-at-sync")).unwrap();
        site.local(INIT).ok();
        // Alone in its ledgers, it gets ready only if every log counts as intact.
        site.start("a");
        site.await_ready("a");
        site.kill("a");
        if finished {
            assert!(syncs > 10, "nothing was interrupted");
            break;
        }
    }
    site.local(INIT).fails_with("may have run before");
    copy(&site, "pass", "a.key.unused");
    site.local(INIT).fails_with("not the key's first start");
}

#[test]
fn keys_may_be_read_only_and_shared_with_a_group() {
    let mut site = Site::generate(&["a"]);
    let chmod = |site: &Site, file, mode| std::fs::set_permissions(site.path(file), PermissionsExt::from_mode(mode));
    std::fs::rename(site.path("a.key.unused"), site.path("../pass")).unwrap();
    site.local(&format!("{INIT} --pass a.key")).fails_with("no pass");
    for mode in [0o460, 0o444] {
        chmod(&site, "a.key", mode).unwrap();
        site.local(&format!("{INIT} --pass ../pass")).fails_with("chmod 600");
    }
    ["a.key", "tokens.toml", "marketplace.account.key"].iter().for_each(|file| chmod(&site, file, 0o440).unwrap());
    site.local(&format!("{INIT} --pass ../pass")).ok();
    assert!(!site.path("../pass").exists());
    site.first_start();
    site.book("b");
}

#[test]
fn the_start_script_fails_if_a_process_dies_at_once() {
    let site = Site::generate(&["a"]);
    let start = |args: &[&str]| finish(Command::new(site.path("start.sh")).args(args).env("CHIMERA", PROGRAM));
    start(&["a"]).fails_with("a has stopped: error: ");
    start(&["typo"]).fails_with("no config for typo");
    start(&["--first", "a"]).ok();
    let pid = site.read("a.pid");
    let again = start(&["a"]);
    signal(pid.trim().parse().unwrap(), Signal::KILL);
    again.fails_with("a has stopped");
    assert_eq!(site.read("a.pid"), pid);
}

#[test]
fn a_partitions_folder_of_another_network_partition_or_key_is_refused() {
    let kept = tempfile::tempdir().unwrap();
    let foreign = kept.path().join("store").display().to_string();
    let mut other = Site::up(&["a"]);
    other.book("elsewhere");
    other.stop("a");
    copy(&other, "data/a/hotel+rail.store", &foreign);
    drop(other);

    let (mut site, store) = (Site::up(&["a"]), "data/a/hotel+rail.store");
    site.book("here");
    site.kill("a");
    std::fs::rename(site.path(store), site.path("own")).unwrap();
    let mut start_on = |folder: &str, owner: Option<&str>| {
        std::fs::remove_dir_all(site.path(store)).ok();
        copy(&site, folder, store);
        owner.iter().for_each(|text| site.write(&format!("{store}/owner.toml"), text));
        site.write("a.log", "");
        site.start("a");
        eventually("an answer or an error", || {
            match site.read("a.log").lines().find(|line| line.starts_with("error")) {
                Some(error) => Some(error.to_owned()),
                None => site.get("a", "/readyz").filter(|answer| answer.0 == 200).map(|answer| answer.1),
            }
        })
    };
    assert!(start_on(&foreign, None).contains("belongs to another network"));
    assert!(start_on("data/a/hotel.store", None).contains("belongs to another partition"));
    assert!(start_on("data/gateway/hotel+rail.store", None).contains("belongs to another key"));
    // A folder of 0.1.0 names no owner, and one whose file is damaged is judged in the same way.
    assert!(start_on(&foreign, Some("")).contains("belongs to another network or partition"));
    assert!(start_on("data/a/hotel.store", Some("")).contains("belongs to another network or partition"));
    assert_eq!(start_on("own", Some("")), "ready\n");
    site.run("account", "booking here --partition hotel+rail").ok();
}

#[test]
fn hosts_that_are_set_up_again_with_copies_of_their_passes_count_as_old_disks() {
    let mut site = Site::generate(&FOUR);
    ["a", "b", "c"].iter().for_each(|name| copy(&site, &format!("{name}.key.unused"), &format!("{name}.pass")));
    site.first_start();
    site.run("account", "book --key first hotel:home").ok();
    for name in ["a", "b", "c"] {
        site.kill(name);
        for folder in [format!("data/{name}"), format!("data/{name}.votes")] {
            std::fs::remove_dir_all(site.path(&folder)).unwrap();
        }
        copy(&site, &format!("{name}.pass"), &format!("{name}.key.unused"));
        site.local(&format!("validator init --config {name}.validator.toml")).ok();
    }
    // The three are a quorum, and the only witness is slow.
    site.kill(GATEWAY);
    site.signal("d", Signal::STOP);
    ["a", "b", "c"].iter().for_each(|name| site.start(name));
    std::thread::sleep(std::time::Duration::from_secs(1));
    let ready =
        |site: &Site| ["a", "b", "c"].map(|name| site.get(name, "/readyz").is_some_and(|answer| answer.0 == 200));
    assert_eq!(ready(&site), [false; 3]);
    site.signal("d", Signal::CONT);
    let log = |name: &str| site.read(&format!("{name}.log"));
    let caught = || ["a", "b", "c"].iter().filter(|name| log(name).contains("the disk is older than a vote")).count();
    eventually("the witness to show their votes", || (caught() >= 2).then_some(()));
    assert_eq!(ready(&site), [false; 3]);
}

/// Starts `a` on a copy of `folder`, with the label of an older release.
fn upgrade_from(site: &mut Site, folder: &str) {
    std::fs::remove_dir_all(site.path("data/a")).unwrap();
    copy(site, folder, "data/a");
    let label = format!("format = 1\n{}", site.read("data/a/node.toml").split_once('\n').unwrap().1);
    site.write("data/a/node.toml", label.split("check =").next().unwrap());
    site.write("a.log", "");
    site.start("a");
}

fn book_and_stop(site: &mut Site, count: usize) {
    std::fs::remove_dir_all(site.path("data/gateway")).unwrap();
    site.start(GATEWAY);
    (0..count).for_each(|_| drop(site.run("account", "book hotel:home").ok()));
    [GATEWAY, "a"].iter().for_each(|name| site.kill(name));
}

/// `a` was copied to `before`, upgraded, and has voted since. Nothing runs.
fn site_after_an_upgrade() -> Site {
    let mut site = Site::up(&["a"]);
    [GATEWAY, "a"].iter().for_each(|name| site.kill(name));
    std::fs::remove_dir_all(site.path("data/a.votes")).unwrap();
    copy(&site, "data/a", "before");
    upgrade_from(&mut site, "before");
    book_and_stop(&mut site, 1);
    // Each start takes every partition to a later view.
    for _ in 0..3 {
        site.start("a");
        site.await_ready("a");
        book_and_stop(&mut site, 1);
    }
    site
}

/// `a` books on the copy `before`, as an older release would, and is then upgraded.
fn go_back_and_upgrade(mut site: Site, keeps_votes: bool) -> Site {
    let replace = |site: &Site, from: &str, to: &str| {
        std::fs::remove_dir_all(site.path(to)).ok();
        std::fs::rename(site.path(from), site.path(to)).unwrap();
    };
    // An older release neither reads nor writes the last votes.
    replace(&site, "data/a.votes", "votes");
    std::fs::remove_dir_all(site.path("data/a")).unwrap();
    copy(&site, "before", "data/a");
    site.start("a");
    book_and_stop(&mut site, 1);
    replace(&site, "votes", "data/a.votes");
    if !keeps_votes {
        std::fs::remove_dir_all(site.path("data/a.votes")).unwrap();
    }

    std::fs::remove_dir_all(site.path("after")).ok();
    copy(&site, "data/a", "after");
    upgrade_from(&mut site, "after");
    site
}

/// Its disk could as well be a copy that was tried before the last votes were cast.
#[test]
#[should_panic(expected = "it counts as an old disk")]
fn a_network_that_has_gone_back_with_its_last_votes_can_be_upgraded_again() {
    let site = go_back_and_upgrade(site_after_an_upgrade(), true);
    let is_old = || site.read("a.log").contains("the disk is older than a vote");
    eventually("a verdict", || (is_old() || site.get("a", "/readyz")?.0 == 200).then_some(()));
    assert!(!is_old(), "it counts as an old disk");
}

#[test]
fn a_network_that_has_gone_back_without_them_can() {
    let mut site = go_back_and_upgrade(site_after_an_upgrade(), false);
    site.start(GATEWAY);
    site.book("again");
}

#[test]
fn a_mere_copy_from_before_an_upgrade_is_an_old_disk() {
    let mut site = site_after_an_upgrade();
    upgrade_from(&mut site, "before");
    site.await_log("a", "the disk is older than a vote");
}

#[test]
fn so_is_one_that_is_later_than_the_disk_which_was_upgraded() {
    let mut site = Site::up(&FOUR);
    for name in ["earlier", "later"] {
        site.book(name);
        site.kill("a");
        copy(&site, "data/a", name);
        site.start("a");
        site.await_ready("a");
    }
    site.kill("a");
    std::fs::remove_dir_all(site.path("data/a.votes")).unwrap();
    upgrade_from(&mut site, "earlier");
    site.await_ready("a");
    site.kill("b");
    site.book("upgraded");
    // No peer can show it a vote.
    [GATEWAY, "a", "c", "d"].iter().for_each(|name| site.kill(name));
    upgrade_from(&mut site, "later");
    site.await_log("a", "the disk is older than a vote");
}
