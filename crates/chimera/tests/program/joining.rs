//! A ledger and a partition join a localnet.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use crate::common::*;
use chimera_client::{Client, Config};
use chimera_localnet::Request;
use chimera_ops::Status;
use serde_json::{Value, json};

const DECK: &str = "Piraeus-Naxos/2027-07-14/deck";

fn cruise(net: &Net, key: &str) -> Value {
    net.run("book --json --key", &[key, &format!("ferry:{DECK}"), &format!("hotel:{ROOM}")]).ok().json()
}

fn move_rooms(net: &Net, count: u32, from: &str, to: &str) {
    net.run(&format!("move --ledger hotel --count {count} --from {from} --to {to}"), &[ROOM]).ok();
}

/// Adds `ferry`, and puts seats and ten rooms in `ferry+hotel`.
fn add_ferry(net: &Net) {
    let shared = net.manifest().validators.into_iter().find(|v| v.weights.contains_key("hotel")).unwrap().name;
    let added = net.run(&format!("ledger add ferry --json f1=1 f2=1 f3=1 {shared}=1"), &[]).ok().json();
    assert_eq!(added, json!({ "partition": "ferry", "ready": true }));
    net.write("ferry.csv", format!("ledger,pool,units,partition\nferry,{DECK},0-99,ferry+hotel\nferry,cars,0-9,ferry"));
    net.run("stock import ferry.csv", &[]).ok();
    move_rooms(net, 10, "hotel+rail", "ferry+hotel");
}

#[test]
fn a_ledger_joins_while_bookings_go_on() {
    let mut net = Net::up(&[]);
    std::fs::create_dir(net.path("outside")).unwrap();
    std::fs::copy(net.path("net/genesis.json"), net.path("outside/genesis.json")).unwrap();
    let (old, pids) = (net.bundle("old", "rail"), net.pids());
    // The new partition must start with these validators and this closure, and not with the genesis's.
    let retired = net.manifest().validators.into_iter().rfind(|v| v.weights.contains_key("hotel")).unwrap().name;
    net.run(&format!("validators set --ledger hotel {retired}=0 fresh=1"), &[]).ok();
    net.write("suites.csv", "ledger,pool,units,partition\nhotel,suite,0-1,hotel");
    net.run("stock import suites.csv", &[]).ok();
    net.run("close --ledger hotel suite", &[]).ok();

    let done = AtomicBool::new(false);
    let trip = |number| {
        let key = format!("meanwhile-{number}");
        net.bundle(&key, "rail");
        net.run("cancel --partition hotel+rail", &[&key]).ok();
    };
    std::thread::scope(|scope| {
        let joining = scope.spawn(|| add_ferry(&net));
        (0..).take_while(|_| !done.swap(joining.is_finished(), Relaxed)).for_each(trip);
    });
    let manifest = net.manifest();
    assert!(pids.iter().all(|pid| net.pids().contains(pid)), "a process was restarted");
    assert!(manifest.operator_tokens.contains_key("ferry"));
    net.run("ledger add ferry f1=1", &[]).fails_with("has a ledger ferry already");
    assert_eq!(net.run("partition add hotel+ferry --json", &[]).ok().json()["ready"], true);
    net.run("partition add rail+hotel", &[]).fails_with("has a partition hotel+rail already");
    net.run("partition add ferry+zeppelin", &[]).fails_with("zeppelin");

    let new = cruise(&net, "new");
    assert_eq!(new["certificate"]["proof"]["header"]["draft"]["links"][0]["set"]["epoch"], 1);
    net.run("move --ledger hotel suite --count 2 --from hotel --to ferry+hotel", &[]).ok();
    net.run("book hotel:suite", &[&format!("ferry:{DECK}")]).exits(3);
    move_rooms(&net, 2, "ferry+hotel", "air+hotel");
    assert_eq!(net.free_rooms(ROOM, "ferry+hotel"), 7);

    // Whoever has only the genesis and the charter verifies old and new certificates, online and offline.
    net.write("new.json", &new);
    net.run("verify new.json --fetch --genesis outside/genesis.json", &[]).fails_with("charter");
    std::fs::copy(net.path("net/charters.json"), net.path("outside/charters.json")).unwrap();
    net.run("validators set --ledger ferry f1=2", &[]).ok();
    let (network, url) =
        (chimera_node::read_network(&net.path("outside/genesis.json")).unwrap(), &manifest.gateways[0].url);
    let legs =
        json!([{ "ledger": "ferry", "pools": [DECK], "count": 1 }, { "ledger": "hotel", "pools": [ROOM], "count": 1 }]);
    let request = chimera_ops::Request::from_value(json!({ "op": "book", "key": "rust", "legs": legs })).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = || Client::new(Config::new(network.clone(), vec![url.clone()], manifest.token.clone())).unwrap();
        let mut stream = client().stream();
        stream.submit(request.clone(), ()).unwrap();
        assert_eq!(stream.next().await.unwrap().conclusion().unwrap().status, Status::Committed);
        assert_eq!(client().send(request).await.unwrap().status, Status::Committed);
    });
    let outside = |words: &str| net.run(&format!("{words} --genesis outside/genesis.json"), &[]);
    outside("book ferry:cars").ok();
    net.write("cabins.csv", "ledger,pool,units,partition\nhotel,cabin,0-9,ferry+hotel");
    outside(&format!("stock import cabins.csv --dry-run --url {url}")).ok();
    net.write("old.json", &old);
    net.write("sets.json", net.run("validators history", &[]).ok().out);
    outside("verify old.json").ok();
    outside("verify new.json").fails_with("handovers are needed; give --sets or --fetch");
    outside("verify new.json old.json --sets sets.json").ok();
    outside("verify new.json --fetch").ok();

    // A lost disk and a restart of everything lose nothing.
    net.control().ask(Request::Wipe("f2".into())).unwrap();
    net.control().ask(Request::Start("f2".into())).unwrap();
    signal(net.supervisor.0.id(), rustix::process::Signal::INT);
    net.supervisor.0.wait().unwrap();
    net.supervisor = Net::supervise(net.home.path(), &[]);
    net.assert_kept(&old, &[]);
    net.assert_kept(&new, &[]);
    cruise(&net, "after the restart");

    // The hotel brings its rooms home when the newcomer goes dark.
    net.control().cut(&["f1", "f2", "f3"].map(String::from)).unwrap();
    net.run("move --ledger hotel --all --from ferry+hotel", &[]).ok();
    assert_eq!(net.free_rooms(ROOM, "ferry+hotel"), 0);
}

#[test]
fn with_rival_marketplaces_the_newcomer_gets_its_own_gateway_and_archive() {
    let net = Net::up(&["--marketplaces", "2", "--archives"]);
    add_ferry(&net);
    assert!(net.manifest().operator_gateways.contains_key("ferry"));
    net.assert_kept(&cruise(&net, "new"), &[]);
    let archive = &net.manifest().archives["ferry"];
    eventually("the archive", || archive.data_dir.join("ferry+hotel.store").exists().then_some(()));
}

/// The roll call waits for the dead validator, and the gateway takes the charter on meanwhile.
#[test]
fn a_gateway_survives_a_ledger_that_joins_while_it_gathers_its_status() {
    let table = tempfile::Builder::new().suffix(".csv").tempfile().unwrap();
    std::fs::write(&table, "name,region,hotel\na,eu,1\nb,eu,1\nc,eu,1\nd,eu,1\n").unwrap();
    let net = Net::up_empty(&["--network", table.path().to_str().unwrap()]);
    net.control().ask(Request::Kill("d".into())).unwrap();
    let added = net.run("ledger add ferry a=1 b=1 c=1 d=1", &[]);
    assert!(!is_gone(net.manifest().gateways[0].pid), "the gateway has ended");
    added.ok();
}

#[test]
fn a_dead_ledger_holds_up_no_newcomer() {
    let net = Net::up(&[]);
    let add = |name: &str| net.run(&format!("ledger add {name} {name}-1=1"), &[]).ok();
    add("zeppelin");
    net.control().ask(Request::Kill("zeppelin-1".into())).unwrap();
    eventually("the status", || net.run("status", &[]).out.contains("no quorum").then_some(()));
    assert!(add("ferry").err.contains("zeppelin has no quorum"));
    add("bus");
    net.write("new.csv", "ledger,pool,units,partition\nferry,deck,0-9,bus+ferry\nbus,seat,0-9,bus+ferry");
    net.run("stock import new.csv", &[]).ok();
    net.run("book ferry:deck bus:seat", &[]).ok();
}
