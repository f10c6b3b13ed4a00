//! `chimera bench` against real processes, with each history judged by `chimera check`.

use std::collections::BTreeSet;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use crate::common::*;
use chimera_localnet::Request;
use rustix::process::Signal;
use serde_json::{Value, json};

const OUTPUT: [&str; 4] = ["--history", "history", "--report", "report"];

fn report(net: &Net, name: &str) -> Value {
    serde_json::from_slice(&std::fs::read(net.path(name)).unwrap()).unwrap()
}

/// The history's lines, once the checker has passed them.
fn checked(net: &Net) -> Vec<Value> {
    run(net.home.path(), ["check", "history"]).ok();
    let history = std::fs::read_to_string(net.path("history")).unwrap();
    history.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Returns once the load is under way.
fn start_load(net: &Net, seconds: u32) -> Guard {
    let mut command = net.command(&format!("bench --workload holiday --rate 100 --seconds {seconds}"), &OUTPUT);
    let log = std::fs::File::create(net.path("log")).unwrap();
    let bench = Guard(command.stdout(Stdio::null()).stderr(log).spawn().unwrap());
    eventually("load", || std::fs::read_to_string(net.path("log")).unwrap().contains("Offering").then_some(()));
    std::thread::sleep(Duration::from_secs(1));
    bench
}

#[test]
fn with_offers_every_leg_is_sold_on_one() {
    let net = Net::up(&[]);
    net.run("bench --workload holiday --rate 100 --seconds 2 --offers", &OUTPUT).ok();
    let history = checked(&net);
    let bookings = || history.iter().filter(|line| line["op"]["op"] == "book");
    assert!(bookings().any(|line| line["outcome"]["status"] == "committed"));
    for line in bookings() {
        assert!(line["op"]["legs"].as_array().unwrap().iter().all(|leg| leg["offer"].is_object()), "{line}");
        // A cancel can overtake its booking.
        assert!(line["outcome"]["status"] != "refused" || line["outcome"]["reason"] == "cancelled", "{line}");
    }
}

#[test]
fn every_workload_runs_on_one_localnet_with_one_seed() {
    let net = Net::up(&[]);
    for workload in ["holiday", "hot-city", "moves", "churn"] {
        let words = format!("bench --workload {workload} --rate 200 --seconds 3 --seed 5 --validator-reads 0.1");
        net.run(&words, &OUTPUT).ok();
        let (report, history) = (report(&net, "report"), checked(&net));
        assert_eq!(
            (&report["offered_per_s"], &report["by_region"]["us-east"]["offered"]),
            (&json!(200.0), &json!(120))
        );
        let tags = report["by_tag"].as_object().unwrap();
        assert!(tags.values().all(|figures| figures["missed"] == 0), "{report}");
        for (tag, figures) in tags {
            assert_eq!(figures["attempts"], history.iter().filter(|line| line["tag"] == **tag).count(), "{tag}");
            assert!(
                tag == "hot"
                    || figures["refused_by_reason"]
                        .as_object()
                        .unwrap()
                        .keys()
                        .all(|why| why == "cancelled" || why == "preempted")
            );
        }
        let audited = history.iter().filter(|line| line["tag"] == "audit");
        let margins = report["validator_changes"].as_array().unwrap().iter().map(|change| &change["margin_percent"]);
        match workload {
            "hot-city" => {
                let rooms = audited.filter(|line| line["op"]["pool"].as_str().unwrap().contains("Festival Inn"));
                assert_eq!(rooms.map(|line| line["outcome"]["booked"].as_array().unwrap().len()).sum::<usize>(), 200);
            }
            "moves" => assert!(tags["move"]["committed_per_s"].as_f64() > Some(0.0)),
            "churn" => {
                let mut has_margin: Vec<_> = margins.map(|margin| margin.as_f64() > Some(0.0)).collect();
                has_margin.dedup();
                assert_eq!(has_margin, [true, false, true]);
            }
            _ => assert!(audited.count() > 1_000),
        }
    }
}

#[test]
fn rush_confirms_expires_moves_and_repeats_with_a_sound_history() {
    let net = Net::up(&["--marketplaces", "3"]);
    net.run("bench --workload rush --rate 300 --seconds 7 --from 3", &OUTPUT).ok();
    let (report, history) = (report(&net, "report"), checked(&net));
    assert_eq!(
        (&report["offered"], &report["missed"], &report["from"]["second"]),
        (&json!(2_100), &json!(0), &json!(3))
    );
    for tag in ["hold", "confirm", "cancel", "mass-cancel", "sale", "retry", "move"] {
        assert!(report["by_tag"][tag]["committed_per_s"].as_f64() > Some(0.0), "{tag}");
    }
    assert_eq!(BTreeSet::from_iter(history.iter().map(|line| line["account"].as_str().unwrap())).len(), 3);
    let refused = history.iter().filter(|line| line["outcome"]["reason"] == "sold_out");
    assert_eq!(BTreeSet::from_iter(refused.map(|line| line["tag"].as_str())), [Some("sale")].into());
    assert!(net.run("feed --partition hotel+rail", &[]).ok().out.contains("expired"));
}

#[test]
fn a_checkout_and_a_flash_sale_are_paid_for_with_sound_histories() {
    let net = Net::up(&[]);
    for (workload, tag, paid) in [("checkout", "hold", "confirm"), ("flash-sale", "crowd", "crowd-payment")] {
        net.run(&format!("bench --workload {workload} --rate 50 --seconds 6"), &OUTPUT).ok();
        let (report, history) = (report(&net, "report"), checked(&net));
        assert_eq!((&report["offered"], &report["by_tag"][tag]["missed"]), (&json!(300), &json!(0)));
        assert!(history.iter().any(|line| line["tag"] == paid && line["outcome"]["effect"] == "confirmed"));
    }
}

#[test]
fn a_generated_network_books_every_combination() {
    let home = tempfile::tempdir().unwrap();
    let file = home.path().join("network.csv");
    std::fs::write(&file, run(home.path(), "localnet generate --ledgers 6 --validators 14".split(' ')).ok().out)
        .unwrap();
    let net = Net::up_empty(&["--network", file.to_str().unwrap(), "--marketplaces", "6"]);
    assert_eq!(net.run("bench --workload combinations --list-unserved", &[]).ok().out, "");

    net.run("bench --workload combinations --rate 50 --seconds 4 --audit-after 0", &OUTPUT).ok();
    let (report, history) = (report(&net, "report"), checked(&net));
    let count = |pointer: &str| report.pointer(pointer).and_then(Value::as_u64).unwrap_or(0);
    let unsent = count("/coverage/popular/unserved_bundles") + count("/coverage/rare/unserved_bundles");
    assert_eq!((count("/offered"), unsent, count("/missed"), count("/marketplaces")), (200, 0, 0, 6), "{report}");
    assert_eq!(report["unserved_percent"], 0.0);
    assert_eq!(count("/pulled/count") + count("/in_place/count"), count("/offered"));
    assert_eq!(count("/by_tag/first-used/pulled/count"), count("/by_tag/first-used/offered"));
    for some in ["by_tag/first-used/offered", "in_place/count", "traffic/blocks/base batch", "traffic/messages/vote"] {
        assert!(count(&format!("/{some}")) > 0, "{some}");
    }
    let is_of_three = |outcome: &Value| outcome["partition"].as_str().is_some_and(|name| name.split('+').count() == 3);
    assert!(history.iter().any(|line| line["op"]["op"] == "book" && is_of_three(&line["outcome"])));
}

#[test]
fn a_killed_gateway_costs_nothing_and_an_interrupt_keeps_the_history() {
    let net = Net::up(&[]);
    let mut bench = start_load(&net, 4);
    net.control().ask(Request::Kill("gateway-us-east".into())).unwrap();
    assert!(bench.0.wait().unwrap().success());
    assert_eq!((&report(&net, "report")["offered"], &report(&net, "report")["missed"]), (&json!(400), &json!(0)));
    assert!(checked(&net).iter().any(|line| line["outcome"]["lost"].is_string()));

    let mut bench = start_load(&net, 100);
    signal(bench.0.id(), Signal::INT);
    assert!(!bench.0.wait().unwrap().success());
    let history = checked(&net);
    let keys: BTreeSet<_> =
        history.iter().filter(|line| line["op"]["op"] == "book").map(|line| line["op"]["key"].as_str()).collect();
    assert!(!keys.is_empty() && report(&net, "report")["offered"] == keys.len());
}

#[test]
fn a_ledger_joins_under_load_while_a_validator_is_down() {
    let net = Net::up(&[]);
    let mut bench = start_load(&net, 10);
    net.control().ask(Request::Kill("core-4".into())).unwrap();
    net.run("ledger add ferry f1=1 core-1=1 core-2=1 core-4=1", &[]).ok();
    net.run("partition add ferry+hotel", &[]).ok();
    // It starts with both additions, beside peers that took them on while they ran. Then it is needed.
    net.control().ask(Request::Start("core-4".into())).unwrap();
    eventually("core-4", || Some(net.run("status --stop core-1", &[])).filter(|ran| ran.code == 0));
    net.control().ask(Request::Kill("core-1".into())).unwrap();
    net.write("ferry.csv", "ledger,pool,units,partition\nferry,deck,0-9,ferry+hotel\nhotel,cabin,0-9,ferry+hotel");
    net.run("stock import ferry.csv", &[]).ok();
    net.run("book ferry:deck hotel:cabin", &[]).ok();
    assert!(bench.0.wait().unwrap().success());
    assert_eq!((&report(&net, "report")["offered"], &report(&net, "report")["missed"]), (&json!(1_000), &json!(0)));
    checked(&net);
}

#[test]
fn a_trace_is_checked_whole_and_then_replayed() {
    let net = Net::up(&[]);
    let legs =
        json!([{"ledger": "rail", "pools": [TRAIN], "count": 1}, {"ledger": "hotel", "pools": [ROOM], "count": 1}]);
    let trace = [
        json!({"at_ms": 250, "region": "eu-west", "tag": "b", "op": "book", "key": "k", "legs": legs}),
        json!({"at_ms": 0, "region": "us-east", "tag": "m", "op": "move", "key": "m", "ledger": "hotel", "pools": [ROOM],
            "count": 1, "from": "air+hotel", "to": "hotel"}),
        json!({"at_ms": 9, "region": "us-west", "tag": "x", "op": "read_booking", "partition": "sea", "booking": "k"}),
    ];
    let text = trace.map(|line| format!("{line}\n")).concat();
    net.write("trace", text.replace("us-west", "mars"));
    net.run("bench --trace trace", &OUTPUT).fails_with("line 3");
    assert!(!net.path("history").exists());

    net.write("trace", text);
    net.run("bench --trace trace --certificates", &OUTPUT).ok();
    let (report, history) = (report(&net, "report"), checked(&net));
    assert_eq!(report["by_tag"]["x"]["missed_by_cause"], json!({"invalid": 1}));
    assert_eq!((&report["offered"], &report["by_tag"]["m"]["missed"]), (&json!(1), &json!(0)));
    let booking = history.iter().rfind(|line| line["tag"] == "b").unwrap();
    assert_eq!((&booking["due_ms"], &booking["region"]), (&json!(250.0), &json!("eu-west")));
    net.write("outcome", &booking["outcome"]);
    run(net.home.path(), ["verify", "--genesis", net.manifest().genesis.to_str().unwrap(), "outcome"]).ok();
}

#[test]
fn generators_with_urls_run_side_by_side_and_merge() {
    let net = Net::up(&[]);
    let manifest = net.manifest();
    let operators: Vec<_> =
        manifest.operator_tokens.iter().map(|(ledger, token)| format!("{ledger}={token}")).collect();
    let start_at = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 20;
    let generators = [1, 2].map(|nth| {
        let words = format!(
            "bench --workload holiday --rate 100 --seconds 1 --generator {nth}/2 --start-at {start_at} \
             --gateway site-{nth}={} --history history-{nth} --report report-{nth} --genesis",
            manifest.gateways[nth].url
        );
        let mut command = command(net.home.path());
        command.args(words.split(' ')).arg(&manifest.genesis).stdout(Stdio::null());
        command.env("CHIMERA_TOKEN", &manifest.token).env("CHIMERA_OPERATOR_TOKENS", operators.join(","));
        Guard(command.spawn().unwrap())
    });
    generators.into_iter().for_each(|mut generator| assert!(generator.0.wait().unwrap().success()));

    run(net.home.path(), "bench --merge report-1 report-2 --report report".split(' ')).ok();
    run(net.home.path(), "bench --merge report-1 report-2 report".split(' ')).fails_with("repeats a generator");
    let merged = report(&net, "report");
    assert_eq!((&merged["offered_per_s"], &merged["by_region"]["site-2"]["offered"]), (&json!(100.0), &json!(50)));
    net.write(
        "history",
        ["history-1", "history-2"].map(|name| std::fs::read_to_string(net.path(name)).unwrap()).concat(),
    );
    assert_eq!(
        checked(&net).iter().filter(|line| line["op"]["op"] == "book" && line["outcome"]["height"].is_u64()).count(),
        100
    );
}

#[test]
fn bookings_cross_a_lossy_network_in_datagrams_and_a_blocked_one_by_tcp() {
    for (loss, is_blocked) in [("5", false), ("100", true)] {
        let net = Net::up(&["--wan", "--loss", loss]);
        net.run("bench --workload holiday --rate 300 --seconds 7", &OUTPUT).ok();
        assert_eq!((report(&net, "report")["missed"].as_u64(), checked(&net).is_empty()), (Some(0), false));
        let status = net.run("status --json", &[]).ok().json();
        assert_eq!(status["peers_without_udp"].as_u64().unwrap() > 0, is_blocked, "{status}");
        assert_eq!(status["warnings"].to_string().contains("UDP"), is_blocked, "{status}");
    }
}
