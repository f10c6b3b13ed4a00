//! Combinations that nobody has set up, on a network whose genesis has only base chains.

mod common;

use chimera_localnet::{GatewayEntry, Request};
use common::*;
use serde_json::{Value, json};

const NETWORK: &str = "name,region,air,bus,hotel,rail
a,eu-west,1,1,1,0
b,eu-west,1,1,1,1
c,us-east,1,1,1,1
d,us-east,1,0,1,1
e,us-east,0,1,0,1";
const LEDGERS: [&str; 4] = ["air", "bus", "hotel", "rail"];

/// Each ledger has the shared pool `seats`.
fn up(marketplaces: &str) -> Net {
    let file = tempfile::NamedTempFile::with_suffix(".csv").unwrap();
    std::fs::write(&file, NETWORK).unwrap();
    let net = Net::up_empty(&["--network", file.path().to_str().unwrap(), "--marketplaces", marketplaces]);
    for ledger in LEDGERS {
        operate(
            &net,
            ledger,
            json!({"op": "stock", "key": "s", "ledger": ledger, "partition": ledger, "pool": "seats", "units": "0-99"}),
        );
        let rules = json!({"shared": true});
        operate(
            &net,
            ledger,
            json!({"op": "set_rules", "key": "r", "ledger": ledger, "pools": ["seats"], "rules": rules}),
        );
    }
    net
}

/// A new client sends it, and verifies the answer from the genesis.
fn send(net: &Net, gateway: &GatewayEntry, token: &str, request: Value) -> Value {
    let network = chimera_node::read_network(&net.manifest().genesis).unwrap();
    let config = chimera_client::Config::new(network, vec![gateway.url.clone()], token.into());
    let request = chimera_ops::Request::from_value(request).unwrap();
    let call = async { chimera_client::Client::new(config).unwrap().send(request).await.unwrap() };
    serde_json::to_value(tokio::runtime::Runtime::new().unwrap().block_on(call)).unwrap()
}

fn operate(net: &Net, ledger: &str, request: Value) -> Value {
    let manifest = net.manifest();
    let gateway = manifest.operator_gateways.get(ledger).unwrap_or(&manifest.gateways[0]);
    let answer = send(net, gateway, &manifest.operator_tokens[ledger], request);
    assert!(answer["status"] == "committed" || answer["status"] == "ok", "{answer}");
    answer
}

fn ask(net: &Net, gateway: usize, request: Value) -> Value {
    send(net, &net.manifest().gateways[gateway], &net.manifest().token, request)
}

fn bundle(key: &str, partition: &str) -> Value {
    let legs =
        Vec::from_iter(partition.split('+').map(|ledger| json!({"ledger": ledger, "pools": ["seats"], "count": 1})));
    json!({"op": "book", "key": key, "legs": legs})
}

fn book(net: &Net, key: &str, partition: &str) -> Value {
    let outcome = ask(net, 0, bundle(key, partition));
    assert_eq!((&outcome["status"], &outcome["partition"]), (&json!("committed"), &json!(partition)), "{outcome}");
    outcome
}

fn state(net: &Net, gateway: usize, key: &str, partition: &str) -> Value {
    let answer = ask(net, gateway, json!({"op": "read_booking", "partition": partition, "booking": key}));
    answer.pointer("/booking/state").unwrap_or(&answer).clone()
}

fn has_opened(net: &Net, partition: &str) -> bool {
    let folders = net.manifest().validators.into_iter().flat_map(|v| std::fs::read_dir(v.data_dir).unwrap());
    folders.flatten().any(|folder| folder.path().file_stem().is_some_and(|stem| stem == partition))
}

#[test]
fn any_ledgers_are_booked_together_with_no_set_up() {
    let net = up("1");
    assert_eq!(state(&net, 1, "first", "air+rail"), "unknown");
    let found = ask(&net, 1, json!({"op": "search", "partition": "air+rail", "ledger": "air", "prefix": "s"}));
    assert_eq!((&found["pools"][0]["shared"], &found["pools"][0]["elsewhere"]["air"]), (&json!(true), &json!(100)));
    let cursor = ask(&net, 1, json!({"op": "feed", "partition": "air+rail", "cursor": "now"}))["next"].take();
    assert!(!has_opened(&net, "air+rail"));

    net.write("first.json", book(&net, "first", "air+rail"));
    assert!(has_opened(&net, "air+rail"));
    run(net.home.path(), "verify first.json --genesis net/genesis.json".split(' ')).ok();
    assert_eq!(state(&net, 1, "first", "air+rail"), "booked");
    let feed = ask(&net, 1, json!({"op": "feed", "partition": "air+rail", "cursor": cursor}));
    assert_eq!(feed["changes"][0]["booking"], "first", "{feed}");
    book(&net, "all", "air+bus+hotel+rail");

    // The operator opens one side, and the bundle the other.
    operate(
        &net,
        "hotel",
        json!({"op": "stock", "key": "t", "ledger": "hotel", "partition": "bus+hotel", "pool": "suites", "units": "0-1"}),
    );
    net.run("book --key suite bus:seats hotel:suites", &[]).ok();
    let listed = net.run("bookings --ledger rail seats", &[]).ok().out;
    assert!(listed.contains("first") && listed.contains("air+bus+hotel+rail"), "{listed}");

    // Clients follow only the base chain's handover.
    net.run("validators set --ledger air a=0 e=1", &[]).ok();
    book(&net, "later", "air+rail");
    book(&net, "new", "air+bus");

    let second = net.manifest().gateways[1].name.clone();
    net.control().ask(Request::Kill(second.clone())).unwrap();
    std::fs::remove_dir_all(net.path("net/data").join(&second)).unwrap();
    net.control().ask(Request::Start(second)).unwrap();
    assert_eq!(state(&net, 1, "new", "air+bus"), "booked");

    operate(&net, "rail", json!({"op": "allow_partners", "key": "p", "ledger": "rail", "partners": ["air", "hotel"]}));
    let refusal = ask(&net, 0, bundle("barred", "bus+rail"));
    assert!(refusal["error"]["message"].as_str().is_some_and(|text| text.contains("allow")), "{refusal}");
}

#[test]
fn an_account_reads_what_others_have_in_a_partition_that_it_has_never_used() {
    let net = up("2");
    let rival = net.manifest().other_gateways[0].clone();
    let booked = send(&net, &rival, rival.token.as_ref().unwrap(), bundle("theirs", "air+rail"));
    let validator = GatewayEntry { url: net.manifest().validators[0].url.clone(), ..rival };
    let own = json!({"op": "read_booking", "partition": "air+rail", "booking": "theirs"});
    let read = send(&net, &validator, &net.manifest().token, own);
    assert!(read["booking"]["state"] == "unknown" && read["height"].as_u64() >= booked["height"].as_u64(), "{read}");
    let read = ask(&net, 0, json!({"op": "read_pool", "partition": "air+rail", "ledger": "air", "pool": "seats"}));
    assert_eq!(read["booked"], booked["holds"][0]["units"], "{read}");
    assert!(read["height"].as_u64() >= booked["height"].as_u64());
    assert_eq!(state(&net, 0, "theirs", "air+rail"), "unknown");

    for (partition, units) in [("bus+hotel", "100-101"), ("air+hotel", "102-104")] {
        let stock = json!({"op": "stock", "key": units, "ledger": "hotel", "partition": partition, "pool": "seats", "units": units});
        operate(&net, "hotel", stock);
        operate(&net, "hotel", json!({"op": "feed", "ledger": "hotel", "partition": partition}));
    }
    let read = ask(&net, 0, json!({"op": "read_pool", "partition": "bus+hotel", "ledger": "hotel", "pool": "seats"}));
    assert_eq!(read["free"], json!([100, 101]), "{read}");
    let found = ask(&net, 0, json!({"op": "search", "partition": "hotel+rail", "ledger": "hotel", "prefix": "s"}));
    assert_eq!(found["pools"][0]["elsewhere"], json!({"air+hotel": 3, "bus+hotel": 2, "hotel": 100}));
    assert!(!has_opened(&net, "hotel+rail"));
}

/// Neither a new folder nor the name of its owner is synced before the first vote, so a power cut can take them.
#[test]
fn validators_that_are_killed_return_without_a_new_partitions_folder_or_with_no_disk() {
    let net = up("1");
    book(&net, "first", "air+hotel");
    for (lost, other) in [("air+hotel.store", "b"), ("air+hotel.store/owner.toml", "c"), ("", "d")] {
        net.control().ask(Request::Kill("a".into())).unwrap();
        let path = net.validator("a").data_dir.join(lost);
        std::fs::remove_file(&path).or_else(|_| std::fs::remove_dir_all(&path)).unwrap();
        net.control().ask(Request::Start("a".into())).unwrap();
        eventually("its return", || (net.run("status --stop", &[other]).code == 0).then_some(()));
        // Every quorum now has its vote.
        net.control().ask(Request::Kill(other.into())).unwrap();
        book(&net, other, "air+hotel");
        assert_eq!(state(&net, 1, "first", "air+hotel"), "booked");
        net.control().ask(Request::Start(other.into())).unwrap();
        eventually("the other's return", || (net.run("status --stop a", &[]).code == 0).then_some(()));
    }
}
