//! Failures and changes of validators, on real processes.

use std::process::Stdio;
use std::time::{Duration, Instant};

use crate::common::*;
use chimera_localnet::Request;
use rustix::process::Signal;
use serde_json::json;

#[test]
fn a_killed_leader_is_replaced_and_restarted() {
    let mut net = Net::up(&[]);
    let before = net.bundle("before", "rail");
    let leader = net.validator(net.partition("hotel+rail")["leader"].as_str().unwrap());
    signal(leader.pid, Signal::KILL);

    let after = net.bundle("after", "rail");
    assert_ne!(before["holds"], after["holds"]);
    net.assert_kept(&before, &[]);
    eventually("a new process", || (net.validator(&leader.name).pid != leader.pid).then_some(()));
    net.assert_kept(&after, &["--url", &leader.url]);

    let pids = net.pids();
    net.run("localnet up", &[]).fails_with("already running");
    signal(net.supervisor.0.id(), Signal::INT);
    assert!(net.supervisor.0.wait().unwrap().success());
    assert!(pids.into_iter().all(is_gone));
    assert!(!net.path("net/localnet.json").exists());
}

#[test]
fn every_certified_booking_survives_the_killing_of_everything() {
    let mut net = Net::up(&["--no-restart"]);
    let outcomes = [net.bundle("by-rail", "rail"), net.bundle("by-air", "air")];
    let (pids, genesis) = (net.pids(), std::fs::read(net.manifest().genesis).unwrap());
    // The supervisor's death must take the rest with it, even one that is paused.
    signal(pids[0], Signal::STOP);
    signal(net.supervisor.0.id(), Signal::KILL);
    eventually("every process to end", || pids.iter().all(|&pid| is_gone(pid)).then_some(()));

    net.run("localnet up --network tessera", &[]).fails_with("holds another network");
    net.supervisor = Net::supervise(net.home.path(), &[]);
    assert_eq!(std::fs::read(net.manifest().genesis).unwrap(), genesis);
    outcomes.iter().for_each(|outcome| net.assert_kept(outcome, &[]));
    let repeated = net.bundle("by-rail", "rail");
    assert_eq!((&repeated["holds"], &repeated["height"]), (&outcomes[0]["holds"], &outcomes[0]["height"]));
    assert_eq!(net.bundle("next", "rail")["holds"][1]["units"], json!([1]));
    assert_eq!(net.free_rooms(ROOM, "hotel+rail"), 38);
}

#[test]
fn a_localnet_resumes_from_a_directory_that_has_moved() {
    let mut net = Net::up(&[]);
    let booked = net.bundle("before", "rail");
    signal(net.supervisor.0.id(), rustix::process::Signal::TERM);
    net.supervisor.0.wait().unwrap();
    let home = tempfile::tempdir().unwrap();
    std::fs::rename(net.path("net"), home.path().join("net")).unwrap();

    let moved = Net::up_in(home, &[]);
    moved.assert_kept(&booked, &[]);
    moved.bundle("after", "rail");
    assert!(!net.path("net").exists());
}

#[test]
fn the_others_go_on_while_a_ledger_is_dark_and_it_rejoins_by_itself() {
    let net = Net::up(&[]);
    let before = net.bundle("before", "air");
    net.run("localnet cut nobody", &[]).fails_with("is no validator");
    net.run("localnet cut air-1 air-2", &[]).ok();
    eventually("the cut to show", || net.run("status --stop core-1", &[]).out.contains("Not safe").then_some(()));

    net.bundle("meanwhile", "rail");
    net.run("move --ledger hotel --all --from air+hotel --record home.json", &[]).ok();
    net.run("move --ledger hotel --all --from air+hotel --record home.json", &[]).fails_with("an earlier move");
    assert_eq!(net.partition("air+hotel")["mode"], "solo");
    let sold = net.run("book --json", &[&format!("hotel@41:{ROOM}")]).ok().json();
    assert_eq!(sold["partition"], "hotel");
    let turned_away = net.run("book --json --timeout 0", &[&format!("air:{FLIGHT}"), &format!("hotel:{ROOM}")]);
    assert_eq!(turned_away.exits(1).json()["error"]["code"], "partition_unavailable");

    net.run("localnet heal", &[]).ok();
    net.run("move --back home.json", &[]).ok();
    assert_eq!(net.bundle("after", "air")["holds"][1]["units"], json!([42]));
    net.assert_kept(&before, &[]);
    assert_eq!(net.free_rooms(ROOM, "hotel"), 20);
}

#[test]
fn validators_join_and_leave() {
    let net = Net::up(&[]);
    let before = net.bundle("before", "rail");
    let dry = net.run("validators set --ledger rail newcomer=1000 --dry-run", &[]).ok();
    assert!(dry.out.contains("disconnects hotel and rail"), "{dry:?}");
    assert!(dry.out.contains("rail will decide nothing until enough of these have caught up: newcomer"), "{dry:?}");
    assert_eq!(net.manifest().validators.len(), 7);
    net.run("validators set --ledger rail nobody=0", &[]).fails_with("not a validator of rail");

    let change = net.run("validators set --json --ledger rail newcomer=1000 rail-1=0", &[]).ok().json();
    assert_eq!((&change["epoch"], &change["handed_over"]), (&json!(1), &json!(true)));
    assert_eq!(net.validator("newcomer").weights, [("rail".into(), 1000)].into());
    assert!(net.validator("rail-1").weights.is_empty());
    net.control().ask(Request::Kill("rail-1".into())).unwrap();

    // No quorum of rail can now do without the newcomer.
    net.write("after.json", net.bundle("after", "rail"));
    net.assert_kept(&before, &["--url", &net.validator("newcomer").url]);
    net.write("sets.json", net.run("validators history", &[]).ok().out);
    let verify = "verify --genesis net/genesis.json after.json";
    run(net.home.path(), verify.split(' ')).fails_with("newer handovers are needed; give --sets or --fetch");
    assert!(net.run("verify --current after.json", &[]).ok().out.contains("It still stands"));
    run(net.home.path(), verify.split(' ').chain(["--sets", "sets.json"])).ok();

    net.run("validators set --ledger hotel --require-overlap", &[]).ok();
    let apart = net.run("book --json --timeout 0 --key apart", &[&format!("rail:{TRAIN}"), &format!("hotel:{ROOM}")]);
    assert_eq!(apart.exits(4).json()["error"]["code"], "partition_unavailable");
    assert_eq!(net.free_rooms(ROOM, "hotel+rail"), 38);
    assert_eq!(net.bundle("before", "rail")["holds"], before["holds"]);
    net.run("book", &[&format!("hotel:{ROOM}")]).ok();
    net.run("validators set --ledger rail newcomer=24", &[]).ok();
    net.bundle("apart", "rail");
}

/// The steps of docs/validators.md, for a validator that three ledgers share.
#[test]
fn a_validator_rotates_its_key() {
    let net = Net::up(&["--no-restart"]);
    let (before, old) = (net.bundle("before", "rail"), net.validator("core-2"));
    let chimera = |words: &str| run(net.home.path(), words.split(' '));
    let [peer, api] = free_ports().map(|port| format!("127.0.0.1:{port}"));
    chimera(&format!("keygen validator core-2 --region {} --address {peer} --out new", old.region)).ok();
    let files = "--genesis net/genesis.json --key new/core-2.key --data-dir new/data --tokens net/tokens.toml";
    let ledgers: String = old.weights.keys().map(|ledger| format!(" --ledger {ledger}")).collect();
    chimera(&format!("configure validator --out new.toml {files} --listen {peer} --api {api}{ledgers}")).ok();
    chimera("validator init --config new.toml").ok();
    let mut start = command(net.home.path());
    let _new = Guard(start.args(["validator", "--config", "new.toml"]).stderr(Stdio::null()).spawn().unwrap());

    let retired = || net.run("status --retired net/keys/core-2.card.json", &[]);
    net.run("status --retired new/core-2.card.json", &[]).fails_with("ever had that key");
    for (ledger, weight) in &old.weights {
        assert!(retired().exits(3).out.contains(&format!("it has weight {weight} in {ledger}")));
        net.run("validators rotate --card new/core-2.card.json --ledger", &[ledger]).ok();
        net.bundle(ledger, "rail");
    }
    eventually("the old key to retire", || (retired().code == 0).then_some(()));
    net.control().ask(Request::Kill("core-2".into())).unwrap();
    assert_eq!(net.validator("core-2").weights, old.weights);
    net.assert_kept(&before, &["--url", &format!("http://{api}")]);

    // Without core-1, every quorum of the hotel needs the new key's vote.
    net.control().ask(Request::Kill("core-1".into())).unwrap();
    net.bundle("after", "rail");
}

#[test]
fn a_validator_recovers_from_an_empty_disk_and_votes_again() {
    let net = Net::up(&["--no-restart"]);
    let before = net.bundle("before", "rail");
    net.control().ask(Request::Wipe("core-2".into())).unwrap();
    let meanwhile = net.bundle("meanwhile", "rail");
    let wiped = net.validator("core-2");
    run(net.home.path(), ["validator", "init", "--config", &wiped.command[3]]).fails_with("may have run before");

    let _process = Guard(command(net.home.path()).args(&wiped.command[1..]).stderr(Stdio::null()).spawn().unwrap());
    net.assert_kept(&before, &["--url", &wiped.url]);
    net.assert_kept(&meanwhile, &["--url", &wiped.url]);
    eventually("core-1 to be dispensable", || (net.run("status --stop core-1", &[]).code == 0).then_some(()));

    // Without core-1, every quorum of the hotel needs the wiped validator's vote.
    net.control().ask(Request::Kill("core-1".into())).unwrap();
    net.bundle("after", "rail");
}

#[test]
fn a_validator_that_cannot_vote_yet_counts_as_missing() {
    let net = Net::up(&["--no-restart"]);
    // Without core-1 the hotel has no quorum to vouch for the empty disk.
    for request in [Request::Kill("core-1".into()), Request::Wipe("core-2".into()), Request::Start("core-2".into())] {
        net.control().ask(request).unwrap();
    }
    let missing = || net.run("status --json", &[]).ok().json()["ledgers"][1]["missing"].clone();
    let url = net.validator("core-2").url;
    eventually("core-2 to serve", || (net.run("status --url", &[&url]).code == 0).then_some(()));
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(4) {
        assert_eq!(missing(), json!(["core-1", "core-2"]));
    }
    net.control().ask(Request::Start("core-1".into())).unwrap();
    eventually("all to vote", || (missing() == json!([])).then_some(()));
}
