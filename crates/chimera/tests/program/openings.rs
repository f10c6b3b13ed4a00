//! Combinations that nobody has set up, on a network whose genesis has only base chains.

mod checks;
mod crowds;
mod outcomes;
mod reads;
mod recalls;
mod refusals;
mod searches;

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::common::*;
use chimera_localnet::{GatewayEntry, Request};
use serde_json::{Value, json};

const NETWORK: &str = "name,region,air,bus,hotel,rail
a,eu-west,1,1,1,0
b,eu-west,1,1,1,1
c,us-east,1,1,1,1
d,us-east,1,0,1,1
e,us-east,0,1,0,1";
const APART: &str = "name,region,air,bus,hotel,rail
a,eu-west,1,0,0,0
b,eu-west,0,1,0,0
c,eu-west,0,0,1,1";
/// With three ledgers the genesis lists every partition.
const LISTED: &str = "name,region,air,hotel,rail
a,eu-west,1,0,0
b,eu-west,0,1,0
c,eu-west,0,0,1";
const LEDGERS: [&str; 4] = ["air", "bus", "hotel", "rail"];

fn up(marketplaces: &str) -> Net {
    up_with(NETWORK, marketplaces)
}

/// Each ledger has the shared pool `seats`.
fn up_with(network: &str, marketplaces: &str) -> Net {
    let file = tempfile::NamedTempFile::with_suffix(".csv").unwrap();
    std::fs::write(&file, network).unwrap();
    let net = Net::up_empty(&["--network", file.path().to_str().unwrap(), "--marketplaces", marketplaces]);
    for ledger in network.lines().take(1).flat_map(|head| head.split(',').skip(2)) {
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

/// The gateway's first answer to an operator, which no client repeats.
fn post(net: &Net, (gateway, ledger): (usize, &str), request: &Value) -> Option<Value> {
    let manifest = net.manifest();
    post_to(&manifest.gateways[gateway].url, &manifest.operator_tokens[ledger], request)
}

fn post_to(url: &str, token: &str, request: &Value) -> Option<Value> {
    let (body, mut answer) = (request.to_string(), String::new());
    let mut socket = TcpStream::connect(url.trim_start_matches("http://")).ok()?;
    let headers = format!("Authorization: Bearer {token}\r\nContent-Length: {}", body.len());
    write!(socket, "POST /v1/ops HTTP/1.0\r\n{headers}\r\n\r\n{body}").ok()?;
    socket.read_to_string(&mut answer).ok()?;
    serde_json::from_str(answer.split_once("\r\n\r\n")?.1).ok()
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

    operate(&net, "rail", json!({"op": "leave_partner", "key": "p", "ledger": "rail", "partner": "bus"}));
    let refusal = ask(&net, 0, bundle("barred", "bus+rail"));
    assert!(refusal["error"]["message"].as_str().is_some_and(|text| text.contains("allow")), "{refusal}");
}

#[test]
fn a_gateway_stops_following_a_partition_that_never_opened() {
    let net = up("1");
    let is_followed = || net.run("status --json --url", &[&net.manifest().gateways[0].url]).out.contains("bus+rail");
    operate(&net, "rail", json!({"op": "leave_partner", "key": "none", "ledger": "rail", "partner": "bus"}));
    let early = json!({"op": "cancel", "key": "c", "partition": "bus+rail", "booking": "b"});
    assert_eq!(ask(&net, 0, early)["status"], "error");
    assert!(is_followed());
    std::thread::sleep(std::time::Duration::from_secs(60));
    eventually("its end", || (!is_followed()).then_some(()));
    operate(&net, "rail", json!({"op": "allow_partners", "key": "bus", "ledger": "rail", "partners": ["bus"]}));
    book(&net, "early", "bus+rail");
}

#[test]
fn a_first_visit_commits_at_its_first_attempt_whether_or_not_the_partition_has_been_solo() {
    let net = up("2");
    let stock = |key: &str, partition: &str, units: &str| json!({"op": "stock", "key": key, "ledger": "air", "partition": partition, "pool": "seats", "units": units});
    // Only a solo block can bring these units, since rail has yet to open its side.
    operate(&net, "air", stock("solo", "air+rail", "100-101"));
    let read = json!({"op": "read_pool", "partition": "air+rail", "ledger": "air", "pool": "seats"});
    eventually("their arrival", || (operate(&net, "air", read.clone())["free"] == json!([100, 101])).then_some(()));
    let rival = net.manifest().other_gateways[0].clone();
    let network = chimera_node::read_network(&net.manifest().genesis).unwrap();
    let config = chimera_client::Config::new(network, vec![rival.url], rival.token.unwrap());
    let config = chimera_client::Config { patience: std::time::Duration::ZERO, ..config };
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { chimera_client::Client::new(config).unwrap() });
    for partition in ["air+rail", "bus+hotel"] {
        book(&net, partition, partition);
        let mut first = bundle(partition, partition);
        first["wait_ms"] = 30_000.into();
        let outcome = runtime.block_on(client.send(chimera_ops::Request::from_value(first).unwrap())).unwrap();
        assert_eq!(outcome.status, chimera_ops::Status::Committed, "{outcome:?}");
    }
}

#[test]
fn a_key_that_has_served_an_opened_partition_can_be_retired() {
    let net = up("1");
    book(&net, "first", "bus+rail");
    let retired = || net.run("status --retired net/keys/e.card.json", &[]);
    net.run("validators set --ledger bus e=0 d=1", &[]).ok();
    assert!(retired().exits(3).out.contains("it has weight 1 in rail"));
    net.run("validators set --ledger rail e=0 a=1", &[]).ok();
    eventually("the key to be of no use", || (retired().code == 0).then_some(()));
}

#[test]
fn a_marketplace_vouches_for_no_ledger_of_a_partition_that_it_has_not_used() {
    let net = up("2");
    book(&net, "first", "bus+rail");
    let manifest = net.manifest();
    let ask = |gateway: &GatewayEntry, token: &str, question: &str| {
        net.run(question, &["--url", &gateway.url, "--token", token, "--genesis", "net/genesis.json"])
    };
    let rival = &manifest.other_gateways[0];
    let only_operators_agree = |question: &str| {
        for ledger in ["bus", "rail"] {
            let (gateway, token) = (&manifest.operator_gateways[ledger], &manifest.operator_tokens[ledger]);
            let of_one = format!("{question} --ledger {ledger}");
            eventually("the operator's word", || (ask(gateway, token, &of_one).code == 0).then_some(()));
            assert!(ask(gateway, token, question).exits(3).out.contains("this node doesn't follow"));
        }
        let refusal = ask(rival, rival.token.as_ref().unwrap(), question).exits(3);
        assert!(refusal.out.contains("no word of 1 of rail's partitions"), "{refusal:?}");
        eventually("the word of a localnet's operators", || (net.run(question, &[]).code == 0).then_some(()));
    };
    only_operators_agree("status --stop e");
    for change in ["validators set --ledger bus e=0 d=1", "validators set --ledger rail e=0 a=1"] {
        net.run(change, &[]).ok();
    }
    only_operators_agree("status --retired net/keys/e.card.json");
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

#[test]
fn a_gateway_that_has_yet_to_catch_up_does_not_call_its_operators_new_key_unauthorized() {
    let net = up("1");
    book(&net, "first", "air+rail");
    let (control, second) = (net.control(), net.manifest().gateways[1].name.clone());
    run(net.home.path(), "keygen operator air --out new".split(' ')).ok();
    let [old, new] = ["net/keys", "new"].map(|folder| net.path(&format!("{folder}/air.operator.key")));
    let identities = [&old, &new].map(|key| chimera_node::read_key(key).unwrap().identity());
    control.ask(Request::Kill(second.clone())).unwrap();
    std::fs::rename(new, old).unwrap();
    control.ask(Request::Start(second.clone())).unwrap();
    assert_eq!(state(&net, 1, "first", "air+rail"), "booked");
    let request = json!({"op": "attest", "key": "a", "partition": "air+rail", "booking": "first", "ledger": "air",
        "account": "marketplace"});
    assert_eq!(post(&net, (1, "air"), &request).unwrap()["error"]["code"], "unauthorized");

    // Only a clean stop writes out a gateway's log.
    let pid = net.manifest().gateways[1].pid;
    signal(pid, rustix::process::Signal::TERM);
    eventually("its end", || is_gone(pid).then_some(()));
    control.ask(Request::Kill(second.clone())).unwrap();
    operate(&net, "air", json!({"op": "rotate_operator", "key": "k", "ledger": "air", "identities": identities}));
    let validators = || net.manifest().validators.into_iter().map(|validator| validator.name);
    validators().for_each(|name| _ = control.ask(Request::Pause(name)).unwrap());
    std::thread::scope(|scope| {
        scope.spawn(|| net.control().ask(Request::Start(second)).unwrap());
        for _ in 0..20 {
            let answer = eventually("its API", || post(&net, (1, "air"), &request));
            assert_ne!(answer["error"]["code"], "unauthorized");
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
    });
    validators().for_each(|name| _ = control.ask(Request::Resume(name)).unwrap());
    eventually("its outcome", || post(&net, (1, "air"), &request).filter(|answer| answer["status"] == "committed"));
}

#[test]
fn two_ledgers_that_have_replaced_all_validators_unknown_to_each_other_open_a_partition() {
    let net = up_with(APART, "1");
    let control = |request| _ = net.control().ask(request).unwrap();
    let replace = |ledger: &str, old: &str, new: &str| {
        control(Request::AddValidator { name: new.into(), region: None });
        for command in [
            format!("validators set --ledger {ledger} {old}=0 {new}=1"),
            format!("status --retired net/keys/{old}.card.json"),
        ] {
            eventually(&command, || (net.run(&command, &[]).code == 0).then_some(()));
        }
        control(Request::Kill(old.into()));
    };
    control(Request::Kill("b".into()));
    // Only the first validator signs this opening.
    operate(
        &net,
        "air",
        json!({"op": "stock", "key": "x", "ledger": "air", "partition": "air+bus", "pool": "x", "units": "0"}),
    );
    replace("air", "a", "x");
    control(Request::Kill("x".into()));
    control(Request::Start("b".into()));
    replace("bus", "b", "y");
    // The gateway now stands for a marketplace that has never used the partition.
    let gateway = net.manifest().gateways[0].name.clone();
    control(Request::Kill(gateway.clone()));
    for folder in ["air+bus.store", "air+bus.handovers"] {
        std::fs::remove_dir_all(net.path("net/data").join(&gateway).join(folder)).unwrap();
    }
    [gateway, "x".into()].into_iter().for_each(|name| control(Request::Start(name)));
    book(&net, "first", "air+bus");
}

#[test]
fn an_operators_write_in_a_partition_that_its_ledger_has_not_opened_is_invalid() {
    let net = up("1");
    let withdraw =
        json!({"op": "withdraw", "key": "w", "ledger": "air", "partition": "air+bus", "pools": ["x"], "units": [0]});
    for request in [
        withdraw.clone(),
        json!({"op": "move", "key": "w", "ledger": "air", "from": "air+bus", "to": "air", "pools": ["x"], "count": 1}),
        json!({"op": "attest", "key": "w", "ledger": "air", "partition": "air+bus", "booking": "b", "account": "marketplace"}),
    ] {
        let answer = post(&net, (1, "air"), &request).unwrap();
        let error = &answer["error"];
        assert!(answer["key"] == "w" && error["code"] == "invalid" && error["field"] == "partition", "{answer}");
    }
    operate(
        &net,
        "air",
        json!({"op": "stock", "key": "x", "ledger": "air", "partition": "air+bus", "pool": "x", "units": "0"}),
    );
    let manifest = net.manifest();
    assert_eq!(send(&net, &manifest.gateways[1], &manifest.operator_tokens["air"], withdraw)["status"], "committed");
}

#[test]
fn a_partition_that_only_one_ledger_has_opened_is_no_cause_for_a_warning() {
    let net = up("1");
    operate(
        &net,
        "air",
        json!({"op": "stock", "key": "x", "ledger": "air", "partition": "air+bus", "pool": "x", "units": "0"}),
    );
    for url in [net.manifest().gateways[0].url.clone(), net.validator("d").url] {
        let status = eventually("the partition", || {
            Some(net.run("status --json --url", &[&url]).json())
                .filter(|all| all["partitions"].to_string().contains("air+bus"))
        });
        assert!(!status["warnings"].to_string().contains("air+bus"), "{}", status["warnings"]);
    }
}

#[test]
fn a_stocked_partition_that_has_had_no_booking_is_not_said_to_refuse_the_account() {
    let net = up("1");
    for ledger in ["air", "bus"] {
        let stock =
            json!({"op": "stock", "key": "x", "ledger": ledger, "partition": "air+bus", "pool": "x", "units": "0"});
        operate(&net, ledger, stock);
    }
    let status = eventually("the partition", || {
        let status = net.run("status --json --url", &[&net.manifest().gateways[0].url]).json();
        let is_ready = |one: &Value| one["name"] == "air+bus" && one["ready"] == true;
        status["partitions"].as_array()?.iter().any(is_ready).then_some(status)
    });
    assert!(!status.to_string().contains("does not admit"), "{status}");
}

#[test]
fn a_move_out_of_an_opened_partition_is_answered_once_it_has_arrived() {
    let net = up("1");
    for (from, to) in [("air", "air+bus"), ("air+bus", "air+rail"), ("air+rail", "air")] {
        operate(
            &net,
            "air",
            json!({"op": "move", "key": to, "ledger": "air", "from": from, "to": to, "pools": ["seats"], "units": [7]}),
        );
    }
}

fn stock_suites(net: &Net, units: &str, partition: &str) {
    operate(
        net,
        "hotel",
        json!({"op": "stock", "key": units, "ledger": "hotel", "partition": partition, "pool": "suite", "units": units}),
    );
}

#[test]
fn a_marketplaces_pool_command_shows_stock_that_it_has_not_used_and_a_barred_move_is_refused() {
    let net = up_with(APART, "2");
    stock_suites(&net, "0-9", "hotel+rail");
    let shown = net.run("pool --ledger hotel suite --token", &[&net.manifest().token]).ok().out;
    assert!(shown.lines().any(|line| line.starts_with("hotel+rail") && line.contains("10 (0-9)")), "{shown}");
    operate(&net, "hotel", json!({"op": "leave_partner", "key": "l", "ledger": "hotel", "partner": "rail"}));
    net.run("move --all --ledger hotel --from hotel --to hotel+rail", &[]).exits(3);
}

#[test]
fn rebalance_serves_a_partition_that_opens_later_and_does_not_empty_an_unused_one() {
    let net = up_with(APART, "1");
    stock_suites(&net, "10-99", "hotel+rail");
    let mut command = net.command("rebalance --ledger hotel --prefix suite", &[]);
    let _running = Guard(command.stderr(std::fs::File::create(net.path("said")).unwrap()).spawn().unwrap());
    eventually("its start", || std::fs::read_to_string(net.path("said")).unwrap().contains("Following").then_some(()));
    stock_suites(&net, "0", "air+hotel");
    let mut keys = 0..;
    for partner in ["air", "air", "rail"] {
        let legs = [(partner, "seats"), ("hotel", "suite")]
            .map(|(ledger, pool)| json!({"ledger": ledger, "pools": [pool], "count": 1}));
        eventually("a suite", || {
            let outcome = ask(&net, 0, json!({"op": "book", "key": keys.next().unwrap().to_string(), "legs": legs}));
            assert!(partner == "air" || outcome["status"] == "committed", "{outcome}");
            (outcome["status"] == "committed").then_some(())
        });
    }
}
