//! A ledger loses every disk, and gets back the bookings that others can prove.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use chimera::recover::plan::PlanFile;
use chimera_node::Existing;
use serde_json::{Value, json};

use super::*;

const HOUR_MS: u64 = 3_600_000;

fn booking(key: &str, partition: &str) -> Value {
    let leg = |ledger, pool| json!({"ledger": ledger, "pools": [pool], "count": 1});
    let legs =
        if partition == "hotel" { vec![leg("hotel", "home")] } else { vec![leg("hotel", "room"), leg("rail", "seat")] };
    json!({"op": "book", "key": key, "legs": legs})
}

fn hold(key: &str, partition: &str) -> Value {
    let mut op = booking(key, partition);
    op["hold_ms"] = HOUR_MS.into();
    op
}

fn amendment(op: &str, booking: &str, partition: &str) -> Value {
    json!({"op": op, "key": format!("{op}-{booking}"), "partition": partition, "booking": booking})
}

impl Site {
    /// Nothing if the gateway is gone.
    pub fn post(&self, op: &Value) -> Option<Value> {
        serde_json::from_str(&self.send("account", "/v1/ops", &op.to_string())?).ok()
    }

    fn send(&self, role: &str, path: &str, body: &str) -> Option<String> {
        let [usual, own] = ["account", role].map(|role| self.read(&format!("../{role}.token")));
        let (mut socket, head) = (self.connect(GATEWAY)?, self.head("POST", path).replace(usual.trim(), own.trim()));
        write!(socket, "{head}content-length: {}\r\nconnection: close\r\n\r\n{body}", body.len()).ok()?;
        Some(answer(socket)?.1)
    }

    #[track_caller]
    pub fn settle(&self, op: &Value) -> Value {
        let is_final =
            |outcome: &Value| ["committed", "refused", "ok"].iter().any(|status| outcome["status"] == *status);
        eventually("an outcome", || self.post(op).filter(is_final))
    }

    pub fn carry_through(&mut self, ledger: &str, signers: &[&str]) -> String {
        let plan = &format!("{ledger}.plan");
        self.approve(plan, ledger).ok();
        signers.iter().for_each(|name| drop(self.sign(name, plan).ok()));
        self.finish(plan, signers).ok().out
    }

    /// A move of an empty page changes nothing, but counts as much work.
    pub fn bring_snapshot(&self, from: &str, to: &str) {
        let busywork = |key: u32| {
            let op = json!({"op": "move", "key": format!("{key}"), "ledger": "hotel", "all": true, "page": 9, "from": from, "to": to});
            format!("{op}\n")
        };
        for first in (0..4_500).step_by(30) {
            self.send("hotel", "/v1/stream", &String::from_iter((first..first + 30).map(busywork)));
        }
    }

    pub fn load_lists(&self, ledger: &str) {
        self.load_lists_of(ledger, "plan");
    }

    pub fn load_lists_of(&self, ledger: &str, plan: &str) {
        self.run(ledger, &format!("stock import {ledger}.{plan}.csv --restock")).ok();
        self.run(ledger, &format!("reopen --ledger {ledger} --list {ledger}.{plan}.closed.csv")).ok();
    }
}

#[test]
fn certificates_as_people_keep_them_restore_bundles_that_both_ledgers_have_lost() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("r", 0, 1)]);
    site.first_start();
    let old = site.settle(&hold("paid", "hotel+rail"));
    ["a", "r"].iter().for_each(|name| site.back_up(name));
    let payment = site.settle(&amendment("confirm", "paid", "hotel+rail"));
    let keys = ["pretty", "logged", "tabled", "windows", "quoted", "altered", "torn"];
    let [pretty, logged, tabled, windows, quoted, mut altered, torn] =
        keys.map(|key| site.settle(&booking(key, "hotel+rail")));
    let single = site.settle(&booking("single", "hotel"));
    let mut replacing = booking("instead", "hotel");
    (replacing["replaces"], replacing["legs"]) =
        ("single".into(), json!([{"ledger": "hotel", "pools": ["home"], "units": [7]}]));
    let instead = site.settle(&replacing);

    altered["holds"][0]["units"] = json!([77]);
    std::fs::create_dir_all(site.path("orders/2027")).unwrap();
    site.write("orders/2027/pretty.json", format!("\u{feff}{:#}", json!([old, pretty, single, altered])));
    site.write("orders/2027/notes.txt", "no {certificates} here");
    site.write("orders/payments.log", format!("level=info outcome={:?}", payment.to_string()));
    site.write("orders/python.log", old.to_string().replace('"', "'"));
    let log = json!({"request": replacing, "response": instead});
    site.write(
        "orders/shop.log",
        format!("12:00 INFO booked {logged}\r\n12:01 {log}\r\n12:02 {:.1200}", torn.to_string()),
    );
    site.write("orders/export.csv", format!("id,outcome\n1,\"{}\"\n", tabled.to_string().replace('"', "\"\"")));
    site.write("orders/rows.jsonl", json!({"id": 1, "outcome": quoted.to_string()}).to_string());
    site.write("windows.txt", Vec::from_iter(format!("\u{feff}{windows}").encode_utf16().flat_map(u16::to_le_bytes)));
    site.stop(GATEWAY);
    ["a", "r"].iter().for_each(|name| site.kill(name));
    ["a", "r"].iter().for_each(|name| site.replace_disk(name, Some(&format!("{name}.backup"))));

    eventually("its API", || site.get("a", "/healthz"));
    site.local(&format!("{PLAN} --evidence nowhere")).fails_with("cannot read the evidence nowhere");
    site.without("a", &format!("{PLAN} --evidence genesis.json")).fails_with("genesis.json has no certificate");
    // Its extracts then pass for blocks, with true headers and decisions.
    std::fs::remove_file(site.path(&format!("data/{GATEWAY}/hotel+rail.store/parties"))).unwrap();
    site.without("a", &format!("{PLAN} --evidence data/{GATEWAY}")).fails_with("has been altered");
    let plan = site.without("a", &format!("{PLAN} --out hotel.plan --evidence orders --evidence windows.txt")).ok().out;
    for words in [
        "altered or damaged, and don't match their blocks: 1",
        "rest of its outcome: 2",
        "notes.txt has no certificate",
        "not needed: 1",
        "5 bookings that stand",
    ] {
        assert!(plan.contains(words), "{plan}");
    }
    // A planner that restores what no signer can verify.
    let network = chimera_node::read_network(&site.path("genesis.json")).unwrap();
    let unproven =
        PlanFile { evidence: BTreeMap::new(), ..PlanFile::read(&site.path("hotel.plan"), &network).unwrap() };
    unproven.write(&site.path("forged.plan"), Existing::Refuse).unwrap();
    site.approve("forged.plan", "hotel").ok();
    site.sign("a", "forged.plan").fails_with("restores other bookings than its evidence proves");

    assert!(site.carry_through("hotel", &["a"]).contains("once its other ledgers are back"));
    site.without("r", "recover plan --config r.validator.toml --ledger rail --out rail.plan --evidence hotel.plan")
        .ok();
    site.carry_through("rail", &["r"]);
    site.finish("hotel.plan", &["a"]).ok();
    site.replace_disk(GATEWAY, None);
    site.await_ready(GATEWAY);
    ["hotel", "rail"].iter().for_each(|ledger| site.load_lists(ledger));
    assert_eq!(site.settle(&booking("logged", "hotel+rail"))["holds"], logged["holds"]);
    let states = keys.map(|key| site.state(key, "hotel+rail"));
    assert_eq!(states, ["booked", "booked", "booked", "booked", "booked", "unknown", "unknown"]);
    let states =
        [("paid", "hotel+rail"), ("single", "hotel"), ("instead", "hotel")].map(|(key, at)| site.state(key, at));
    assert_eq!(states, ["booked", "replaced", "booked"]);
    assert_eq!(site.book("next")["holds"][0]["units"], json!([6]));
}

#[test]
fn a_signer_accepts_the_operation_that_the_planner_has_found_for_a_bare_certificate() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.settle(&booking("old", "hotel"));
    site.back_up("a");
    let legs = json!([{"ledger": "hotel", "pools": ["home"], "units": [7]}]);
    let new = site.settle(&json!({"op": "book", "key": "new", "replaces": "old", "legs": legs}));
    site.write("orders.json", new.to_string());
    site.stop(GATEWAY);
    site.kill("a");

    site.replace_disk("a", Some("a.backup"));
    eventually("its API", || site.get("a", "/healthz"));
    site.without("a", &format!("{PLAN} --out hotel.plan --evidence orders.json")).ok();
    site.carry_through("hotel", &["a"]);
    site.replace_disk(GATEWAY, None);
    site.await_ready(GATEWAY);
    assert_eq!(["old", "new"].map(|key| site.state(key, "hotel")), ["replaced", "booked"]);
}

#[test]
fn a_gateway_proves_the_bookings_that_only_its_snapshots_have() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.back_up("a");
    site.write("suite.csv", "ledger,pool,units,partition\nhotel,suite,0-1,hotel");
    site.run("hotel", "stock import suite.csv").ok();
    site.run("account", "book --key early hotel:suite").ok();
    let records = |site: &Site| {
        let mut store = Store::open_read_only(&site.path("data/gateway/hotel.store")).ok()?;
        store.recovered().into_iter().map(|at| Record::read(&mut store, at)).collect::<Option<Vec<_>>>()
    };
    let has = |site: &Site, is_it: fn(&Record) -> bool| records(site).is_some_and(|all| all.iter().any(is_it));
    site.bring_snapshot("hotel", "hotel+rail");
    eventually("the validators' word", || {
        has(&site, |record| matches!(record, Record::Endorsement { .. })).then_some(())
    });
    site.stop(GATEWAY);
    site.kill("a");

    // As it would after another snapshot, the log loses its blocks.
    let (kept, path) = (records(&site).unwrap(), site.path("data/gateway/hotel.store"));
    let is_log = |file: &std::path::PathBuf| file.extension().is_some_and(|own| own == "log" || own == "header");
    path.read_dir()
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .filter(is_log)
        .for_each(|file| std::fs::remove_file(file).unwrap());
    let mut store = Store::open(&path, Durability::Synced).unwrap();
    kept.iter()
        .filter(|record| !matches!(record, Record::Block(_)))
        .for_each(|record| _ = record.append_to(&mut store));
    store.close().unwrap();

    site.replace_disk("a", Some("a.backup"));
    eventually("its API", || site.get("a", "/healthz"));
    site.without("a", &format!("{PLAN} --out hotel.plan --evidence data/gateway")).ok();
    site.carry_through("hotel", &["a"]);
    site.replace_disk(GATEWAY, None);
    site.await_ready(GATEWAY);
    site.run("hotel", "stock import suite.csv --restock").ok();
    assert_eq!((site.state("early", "hotel"), site.free("suite", "hotel")), (json!("booked"), json!([1])));
}

#[test]
fn an_amendment_comes_back_with_its_operation_and_its_units_stay_off_sale_without() {
    let mut site = mishaps::started(&[("a", 1, 0), ("r", 0, 1)]);
    site.back_up("a");
    let [told, bare] = [("told", 2), ("bare", 3)].map(|(key, unit)| {
        let booked = site.settle(&booking(key, "hotel"));
        let op = json!({"op": "amend", "key": format!("move-{key}"), "ledger": "hotel", "partition": "hotel", "leg": 0,
            "account": "marketplace", "booking": key, "to": {"pools": ["home"], "units": [unit]}, "reason": "leak"});
        let outcome: Value = serde_json::from_str(&site.send("hotel", "/v1/ops", &op.to_string()).unwrap()).unwrap();
        assert_eq!(outcome["status"], "committed", "{outcome}");
        [booked, outcome, op]
    });
    site.write("orders.json", json!([told, bare[..2]]).to_string());
    site.lose(&["a", GATEWAY]);
    eventually("its API", || site.get("a", "/healthz"));
    let plan = site.without("a", &format!("{PLAN} --out hotel.plan --evidence orders.json")).ok().out;
    assert!(plan.contains("move-bare of the operator") && !plan.contains("move-told"), "{plan}");
    site.carry_through("hotel", &["a"]);
    site.load_lists("hotel");
    let read = site.settle(&json!({"op": "read_booking", "partition": "hotel", "booking": "told"}));
    assert_eq!(read["booking"]["holds"][0]["units"], json!([2]));
    let next = ["one", "two"].map(|key| site.settle(&booking(key, "hotel"))["holds"][0]["units"][0].take());
    assert_eq!(next, [1, 4]);
}

/// Books, holds, confirms and cancels until the network is gone, and keeps every operation with its outcome if that came.
fn trade(site: &Site, client: usize, history: &Mutex<Vec<(Value, Option<Value>)>>, has_struck: &AtomicBool) {
    for number in 0.. {
        let (key, partition) = (&format!("{client}-{number}"), ["hotel", "hotel+rail"][client % 2]);
        let ops = match number % 3 {
            0 => vec![booking(key, partition)],
            1 => vec![hold(key, partition), amendment("confirm", key, partition)],
            _ => vec![booking(key, partition), amendment("cancel", key, partition)],
        };
        for op in ops {
            let attempts =
                std::iter::repeat_with(|| site.post(&op).filter(|outcome| outcome["certificate"].is_object()));
            let outcome = attempts.into_iter().find(|outcome| outcome.is_some() || has_struck.load(Relaxed)).flatten();
            history.lock().unwrap().push((op, outcome.clone()));
            if outcome.is_none() {
                return;
            }
        }
    }
}

#[test]
fn every_certified_booking_outlasts_the_loss_of_all_disks_under_load_and_churn() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("b", 1, 0), ("c", 1, 0), ("d", 1, 0), ("r", 0, 1)]);
    site.first_start();
    for (ledger, rows) in
        [("hotel", "room,100-29999,hotel+rail\nhotel,home,100-29999,hotel"), ("rail", "seat,100-29999,hotel+rail")]
    {
        site.write("more.csv", format!("ledger,pool,units,partition\n{ledger},{rows}"));
        site.run(ledger, "stock import more.csv").ok();
    }
    site.add_archive("vault", "hotel");
    let (history, has_struck) = (Mutex::new(Vec::new()), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let (site, history, has_struck) = (&site, &history, &has_struck);
        (0..8).for_each(|client| _ = scope.spawn(move || trade(site, client, history, has_struck)));
        let await_more = || {
            let goal = history.lock().unwrap().len() + 200;
            eventually("more bookings", || (history.lock().unwrap().len() >= goal).then_some(()));
        };
        let before = scope.spawn(move || {
            for change in ["a=2 b=2 c=2", "d=2"] {
                await_more();
                site.run("hotel", &format!("validators set --ledger hotel {change}")).ok();
            }
            for partition in ["hotel", "hotel+rail"] {
                site.await_archived("vault", &site.settle(&amendment("cancel", "nothing", partition)));
            }
            // The archive falls behind, so that only the gateway has the last bookings and a handover.
            site.signal("vault", Signal::TERM);
            await_more();
            site.run("hotel", "validators set --ledger hotel a=3 b=3 c=3 d=3").ok();
            await_more();
        });
        let before = before.join();
        FOUR.iter().for_each(|name| site.signal(name, Signal::KILL));
        site.signal(GATEWAY, Signal::TERM);
        has_struck.store(true, Relaxed);
        before.unwrap();
    });
    FOUR.iter().chain(&[GATEWAY, "vault"]).for_each(|name| _ = site.await_exit(name));
    FOUR.iter().for_each(|name| site.replace_disk(name, None));
    eventually("its API", || site.get("a", "/healthz"));
    let plan =
        site.without("a", &format!("{PLAN} --out hotel.plan --evidence data/vault --evidence data/gateway")).ok().out;
    assert!(plan.contains("It restores what the evidence proves"), "{plan}");
    site.carry_through("hotel", &FOUR[..3]);
    site.replace_disk(GATEWAY, None);
    site.await_ready(GATEWAY);
    site.load_lists("hotel");

    // The last operation on each booking tells its state, or if that had no answer, either of two.
    let (mut expected, mut sold) = (BTreeMap::new(), BTreeSet::new());
    for (op, outcome) in history.into_inner().unwrap() {
        let state = [("cancel", "cancelled"), ("confirm", "booked")].into_iter().find(|(name, _)| op["op"] == *name);
        let state = state.map_or(if op["hold_ms"].is_null() { "booked" } else { "held" }, |(_, state)| state);
        assert!(outcome.iter().all(|outcome| outcome["status"] == "committed"), "{outcome:?}");
        match (op["booking"].as_str(), outcome) {
            (None, Some(first)) => {
                _ = expected.insert(op["key"].as_str().unwrap().to_owned(), (op, first, vec![state]))
            }
            (Some(key), Some(_)) => expected.get_mut(key).unwrap().2 = vec![state],
            (Some(key), None) => expected.get_mut(key).unwrap().2.push(state),
            (None, None) => {}
        }
    }
    for (key, (op, first, states)) in &expected {
        let now =
            site.settle(&json!({"op": "read_booking", "partition": first["partition"], "booking": key}))["booking"]
                .take();
        assert!(states.iter().any(|state| now["state"] == *state), "{key} is {now}, and not {states:?}");
        if now["state"] != "cancelled" {
            assert_eq!([&now["holds"], &site.settle(op)["holds"]], [&first["holds"]; 2]);
            assert!(sold.insert((first["holds"][0]["pool"].to_string(), first["holds"][0]["units"][0].as_u64())));
        }
    }
    for (pool, partition) in [("home", "hotel"), ("room", "hotel+rail")] {
        let free = site.free(pool, partition);
        let free = free.as_array().unwrap();
        assert!(free.len() >= 30_000 - expected.len() - 8, "{pool} has only {} units on sale", free.len());
        assert!(free.iter().all(|unit| !sold.contains(&(json!(pool).to_string(), unit.as_u64()))));
    }
}
