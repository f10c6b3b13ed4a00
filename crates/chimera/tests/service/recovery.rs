//! Backups, and the way back for a ledger that has lost too many disks.

mod additions;
mod archives;
mod backups;
mod damage;
mod evidence;
mod former;
mod late;
mod mishaps;
mod partners;
mod refuting;
pub mod sides;
mod tokens;

use std::collections::BTreeSet;
use std::io::Write;
use std::process::{Command, Stdio};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use chimera::recover::plan::{Plan, PlanFile};
use chimera_consensus::Record;
use chimera_inventory::Repair;
use chimera_node::Existing;
use chimera_store::{Durability, Store};
use chimera_types::{Disk, Kind};
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::common::*;
use crate::joining::{approve_by_all, install};
use crate::site::*;

const PLAN: &str = "recover plan --config a.validator.toml --ledger hotel";

impl Site {
    pub fn stop(&mut self, name: &str) {
        self.signal(name, Signal::TERM);
        self.await_exit(name);
    }

    /// Runs a command that needs a validator to be stopped.
    pub fn without(&mut self, name: &str, words: &str) -> Ran {
        self.stop(name);
        // As in the shipped pod, there is no temporary directory.
        let ran = finish(command(&self.path("")).args(words.split(' ')).env("TMPDIR", "/dev/null"));
        self.start(name);
        eventually("its API", || self.get(name, "/healthz"));
        ran
    }

    pub fn back_up(&mut self, name: &str) {
        self.without(name, &format!("validator backup --config {name}.validator.toml --to {name}.backup")).ok();
        self.await_ready(name);
    }

    /// The process must be stopped. It is started on a copy of `backup`, or on nothing.
    pub fn replace_disk(&mut self, name: &str, backup: Option<&str>) {
        std::fs::rename(self.path(&format!("data/{name}")), self.path(&format!("{name}.lost"))).unwrap();
        for backup in backup.iter() {
            finish(Command::new("cp").current_dir(self.path("")).args(["-a", backup, &format!("data/{name}")])).ok();
        }
        self.start(name);
    }

    fn sign(&mut self, name: &str, plan: &str) -> Ran {
        self.without(name, &format!("recover sign {plan} --config {name}.validator.toml --out {plan}.{name}"))
    }

    fn finish(&self, plan: &str, signers: &[&str]) -> Ran {
        let signatures: Vec<_> = signers.iter().map(|name| format!("{plan}.{name}")).collect();
        self.local(&format!("recover finish {plan} {} --genesis genesis.json", signatures.join(" ")))
    }

    fn approve(&self, plan: &str, ledger: &str) -> Ran {
        self.local(&format!("recover approve {plan} --genesis genesis.json --key {ledger}.operator.key"))
    }

    /// Plans on the first of `signers`, and carries that through. Returns the plan in words.
    fn recover(&mut self, plan: &str, signers: &[&str]) -> String {
        self.recover_ledger("hotel", plan, signers)
    }

    fn recover_ledger(&mut self, ledger: &str, plan: &str, signers: &[&str]) -> String {
        let words = format!("recover plan --config {}.validator.toml --ledger {ledger} --out {plan}", signers[0]);
        let shown = self.without(signers[0], &words).ok().out;
        self.approve(plan, ledger).ok();
        signers.iter().for_each(|name| drop(self.sign(name, plan).ok()));
        self.finish(plan, signers).ok();
        shown
    }

    /// The validator loses only its folder of the shared partition.
    fn lose_shared_partition(&mut self, name: &str) {
        // After a kill, the journal would bring so young a log back.
        self.stop(name);
        std::fs::remove_dir_all(self.path(&format!("data/{name}/hotel+rail.store"))).unwrap();
        self.start(name);
    }

    /// Takes a stopped validator's base chain back to just before it learned that a handover was decided.
    fn forget_handover(&self, name: &str) {
        let mut handover = None;
        self.cut_log(name, |record| match record {
            Record::Block(block) if !block.header.results.handovers.is_empty() => {
                handover = Some(block.header.hash());
                true
            }
            Record::Quorum(quorum) => quorum.statement.kind != Kind::TwoA || Some(quorum.statement.block) != handover,
            _ => !matches!(record, Record::Handover(_)),
        });
        std::fs::remove_dir_all(self.path(&format!("data/{name}/hotel.handovers"))).unwrap();
        std::fs::remove_file(self.path(&format!("data/{name}.votes/hotel"))).unwrap();
    }

    /// Ends a stopped validator's base chain before the first record that it doesn't `keep`.
    fn cut_log(&self, name: &str, keep: impl FnMut(&Record) -> bool) {
        let path = self.path(&format!("data/{name}/hotel.store"));
        let mut old = Store::open(&path, Durability::Lazy).unwrap();
        let records = old.recovered().into_iter().map(|at| Record::read(&mut old, at).unwrap());
        let kept: Vec<_> = records.take_while(keep).collect();
        drop(old);
        let files = std::fs::read_dir(&path).unwrap().map(|entry| entry.unwrap().path());
        files.filter(|file| !file.ends_with("owner.toml")).for_each(|file| std::fs::remove_file(file).unwrap());
        let mut new = Store::open(&path, Durability::Synced).unwrap();
        kept.iter().for_each(|record| _ = record.append_to(&mut new));
        new.close().unwrap();
    }

    /// It doesn't wait for the command, which would wait for every partition.
    fn begin_change(&mut self, change: &str) {
        let access = format!("--url http://{} --genesis genesis.json --token-file ../hotel.token", self.api(GATEWAY));
        let words = format!("exec \"$0\" validators set --ledger hotel {change} --card new.card.json --force {access}");
        self.spawn("change", self.shell("change", &words).stdout(Stdio::null()));
    }

    /// The hotel's validators lead one set further on its base chain than in the shared partition, which has stopped.
    fn amid_a_change(change: &str) -> Site {
        let mut site = Site::generate_with(&[("a", 1, 0), ("b", 1, 0), ("c", 1, 0), ("r", 0, 1)]);
        site.first_start();
        site.add_validator("new", "hotel", true);
        site.book("bundle");
        site.run("account", "book --key single hotel:home").ok();
        site.lose_shared_partition("c");
        site.begin_change(change);
        ["a", "b", "c", "new"].iter().for_each(|name| site.await_log(name, "a new validator set took over"));
        site.kill("change");
        site
    }

    /// Nothing is lost, both partitions sell and hand over again, and units cross between them.
    fn check_is_whole(&self) {
        assert_eq!(self.book("later")["holds"][0]["units"], json!([1]));
        assert_eq!(self.run("account", "book --json hotel:home").ok().json()["holds"][0]["units"], json!([1]));
        assert_eq!([self.state("bundle", "hotel+rail"), self.state("single", "hotel")], ["booked", "booked"]);
        self.run("hotel", "move --ledger hotel room --count 8 --from hotel+rail --to hotel").ok();
        assert_eq!(self.free("room", "hotel"), units(2..10));
        assert!(self.run("hotel", "validators set --ledger hotel new=2").ok().out.contains("Every partition"));
    }

    fn state(&self, key: &str, partition: &str) -> Value {
        self.run("account", &format!("booking {key} --partition {partition} --json")).json()["booking"]["state"].clone()
    }

    fn free(&self, pool: &str, partition: &str) -> Value {
        self.run("hotel", &format!("pool {pool} --ledger hotel --partition {partition} --json")).json()["free"].clone()
    }
}

fn units(range: std::ops::Range<u32>) -> Value {
    json!(Vec::from_iter(range))
}

#[test]
fn a_backup_restores_the_data_and_never_the_standing() {
    let mut site = Site::up(&FOUR);
    let before = site.book("before");
    site.local("validator backup --config d.validator.toml --to d.backup").fails_with("another process is using it");
    // It casts no later vote, so only the backup itself can say that it may be old.
    site.stop("d");
    site.local("validator backup --config d.validator.toml --to d.backup").ok();
    site.book("after");
    ["a", "b", "c"].iter().for_each(|name| site.kill(name));
    site.replace_disk("d", Some("d.backup"));
    ["a", "b"].iter().for_each(|name| site.start(name));
    // With an old disk that passed for intact, these three would be a quorum.
    site.await_command("status", 0, "d has lost its latest votes");
    let height = before["height"].as_u64().unwrap();
    let status: Value = serde_json::from_str(&site.get("d", "/v1/status").unwrap().1).unwrap();
    assert!(status["partitions"][2]["height"].as_u64().unwrap() >= height);
    site.start("c");
    site.await_ready("d");
    site.kill("a");
    site.book("with-its-vote");
    for key in ["before", "after"] {
        site.run_at(site.api("d"), "account", &format!("booking {key} --partition hotel+rail")).ok();
    }
}

#[test]
fn half_of_the_disks_are_lost_and_nothing_else_is() {
    let mut site = Site::up(&FOUR);
    site.without("a", PLAN).fails_with("needs no recovery");
    site.await_ready("a");
    site.book("bundle");
    site.run("account", "book --key single hotel:home").ok();
    ["c", "d"].iter().for_each(|name| site.kill(name));
    ["c", "d"].iter().for_each(|name| site.replace_disk(name, None));
    site.await_command("status", 0, "d has lost its latest votes");

    let plan = site.without("a", &format!("{PLAN} --out hotel.plan")).ok().out;
    assert_eq!(plan.matches("no decided block is lost").count(), 2, "{plan}");
    assert!(plan.contains("who must sign: a, b.") && plan.contains("off sale: 0."), "{plan}");
    site.sign("c", "hotel.plan").fails_with("the operator has not approved");
    site.approve("hotel.plan", "rail").fails_with("not a key of the ledger's operator");
    site.approve("hotel.plan", "hotel").ok();
    ["a", "c"].iter().for_each(|name| drop(site.sign(name, "hotel.plan").ok()));
    site.finish("hotel.plan", &["a", "c"]).fails_with("no quorum");
    site.sign("d", "hotel.plan").ok();
    site.finish("hotel.plan", &["a", "c", "d"]).fails_with("witnesses that have not signed: b");
    site.sign("b", "hotel.plan").ok();
    site.finish("hotel.plan", &FOUR).ok();
    assert_eq!(site.run("account", "book --json hotel:home").ok().json()["holds"][0]["units"], json!([1]));

    site.without("d", "recover plan --config d.validator.toml --ledger rail --out rail.plan").ok();
    site.approve("rail.plan", "rail").ok();
    ["a", "b", "c"].iter().for_each(|name| drop(site.sign(name, "rail.plan").ok()));
    site.finish("rail.plan", &["a", "b", "c"]).ok();
    FOUR.iter().for_each(|name| site.await_ready(name));
    assert_eq!(site.book("later")["holds"][0]["units"], json!([1]));
    assert_eq!([site.state("bundle", "hotel+rail"), site.state("single", "hotel")], ["booked", "booked"]);
    site.run("hotel", "move --ledger hotel room --count 8 --from hotel+rail --to hotel").ok();
    assert_eq!(site.free("room", "hotel"), units(2..10));
}

#[test]
fn a_faulty_planner_gets_no_signature_for_repairs_that_are_not_due() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.back_up("a");
    site.run("account", "book --key forgotten hotel:home").ok();
    [GATEWAY, "a"].iter().for_each(|name| site.kill(name));
    site.replace_disk("a", Some("a.backup"));
    site.stop("a");
    site.local(PLAN).ok();

    fn base(plan: &mut Plan) -> &mut Repair {
        &mut plan.parts.values_mut().next().unwrap().repair
    }
    let forgeries: [fn(&mut Plan); 5] = [
        // The operator is shown nothing of this one.
        |plan| base(plan).retire.push("home".into()),
        |plan| plan.units_off_sale = 0,
        |plan| plan.lists[0].extend(b"hotel,suite,0-0,hotel\n"),
        // These two would sell the forgotten booking's unit again.
        |plan| base(plan).withdraw_all = false,
        |plan| {
            plan.is_preliminary = true;
            plan.parts.values_mut().for_each(|part| part.repair = Repair::default());
        },
    ];
    let network = chimera_node::read_network(&site.path("genesis.json")).unwrap();
    for forge in forgeries {
        let mut file = PlanFile::read(&site.path("recovery.plan"), &network).unwrap();
        forge(&mut file.plan);
        file.write(&site.path("forged.plan"), Existing::Replace).unwrap();
        site.approve("forged.plan", "hotel").ok();
        std::fs::remove_file(site.path("forged.plan.csv")).unwrap();
        site.local("recover sign forged.plan --config a.validator.toml --out forged.a").fails_with("make a new plan");
    }
    let list = site.read("recovery.plan.csv");
    site.write("recovery.plan.csv", list.replace("home,0-99", "home,1-100"));
    site.approve("recovery.plan", "hotel").fails_with("recovery.plan.csv is not the list that the plan has");
    std::fs::remove_file(site.path("recovery.plan.csv")).unwrap();
    site.approve("recovery.plan", "hotel").ok();
    assert_eq!(site.read("recovery.plan.csv"), list);
    site.local("recover sign recovery.plan --config a.validator.toml --out true.a").ok();
}

#[test]
fn a_ledger_that_has_only_old_backups_sells_nothing_twice() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("b", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.write("suite.csv", "ledger,pool,units,partition\nhotel,suite,0-0,hotel");
    site.run("hotel", "stock import suite.csv").ok();
    site.run("account", "book --key suite hotel:suite").ok();
    site.run("account", "book --key kept hotel:home").ok();
    ["a", "b"].iter().for_each(|name| site.back_up(name));
    // The base chain forgets all of this, and only the partner remembers its part.
    site.run("hotel", "move --ledger hotel home --count 9 --from hotel --to hotel+rail").ok();
    site.run("hotel", "move --ledger hotel room --count 5 --from hotel+rail --to hotel").ok();
    site.run("account", "book --key bundle hotel:home rail:seat").ok();
    site.run("account", "cancel suite --partition hotel").ok();
    site.run("hotel", "move --ledger hotel suite --count 1 --from hotel --to hotel+rail").ok();
    site.run("account", "book --key suite-again hotel:suite rail:seat").ok();
    for key in ["gone", "gone-2", "gone-3"] {
        site.run("account", &format!("book --key {key} hotel:home")).ok();
    }
    site.await_command("status", 0, "No unfinished moves");
    [GATEWAY, "a", "b"].iter().for_each(|name| site.kill(name));
    site.replace_disk("a", Some("a.backup"));
    site.replace_disk("b", None);
    site.signal("r", Signal::STOP);
    site.without("a", PLAN).fails_with("no quorum of rail answers");
    site.signal("r", Signal::CONT);

    let plan = site.without("a", PLAN).ok().out;
    assert!(
        plan.contains("hotel may have decided blocks after") && plan.contains("witnesses vouch for every bundle"),
        "{plan}"
    );
    assert_eq!(
        site.read("recovery.plan.csv"),
        "ledger,pool,units,partition\nhotel,home,2-99,hotel\nhotel,room,5-99,hotel+rail\nhotel,room,0-4,hotel\n"
    );
    assert!(plan.lines().any(|line| line.contains("suite") && line.contains("booked in two partitions")), "{plan}");
    site.approve("recovery.plan", "hotel").ok();
    ["a", "b"].iter().for_each(|name| drop(site.sign(name, "recovery.plan").ok()));
    site.finish("recovery.plan", &["a", "b"]).ok();

    // The old gateway has decided what the ledger has dropped.
    site.start(GATEWAY);
    site.await_unready(GATEWAY, "has blocks that a recovery has dropped");
    site.kill(GATEWAY);
    site.replace_disk(GATEWAY, None);
    site.await_ready(GATEWAY);
    let states = [("kept", "hotel"), ("bundle", "hotel+rail"), ("gone", "hotel")].map(|(key, at)| site.state(key, at));
    assert_eq!(states, ["booked", "booked", "unknown"]);
    assert_eq!([site.free("home", "hotel"), site.free("home", "hotel+rail")], [json!([]), json!([])]);
    site.run("account", "book hotel:home").exits(3);
    site.run("account", "book hotel:room rail:seat").exits(3);
    site.run("account", "cancel suite --partition hotel").ok();
    assert_eq!(site.run("account", "book --json hotel:suite").exits(3).json()["reason"], "sold_out");

    // The operator has asked the marketplaces, and stocks again all but the three that it sold.
    site.write("again.csv", site.read("recovery.plan.csv").replace("2-99", "13-99"));
    site.run("hotel", "stock import again.csv").fails_with("put them back on sale with --restock");
    site.run("account", "book hotel:home").exits(3);
    site.run("account", "book hotel:room").exits(3);
    site.run("account", "book hotel:room rail:seat").exits(3);
    site.run("hotel", "stock import again.csv --restock").ok();
    site.book("later");
    // Only the unit that is booked twice is barred, and not its pool.
    site.write("suites.csv", "ledger,pool,units,partition\nhotel,suite,1-1,hotel");
    site.run("hotel", "stock import suites.csv").ok();
    assert_eq!(site.run("account", "book --json hotel:suite").ok().json()["holds"][0]["units"], json!([1]));
    site.run("hotel", "move --ledger hotel home --count 2 --from hotel --to hotel+rail").ok();
    site.run("hotel", "move --ledger hotel room --count 1 --from hotel+rail --to hotel").ok();
    assert_eq!([site.free("home", "hotel"), site.free("room", "hotel")], [units(15..100), json!([0, 1, 2, 3, 4, 6])]);

    // A disk that was thought lost comes back.
    site.kill("b");
    std::fs::remove_dir_all(site.path("data/b")).unwrap();
    std::fs::rename(site.path("b.lost"), site.path("data/b")).unwrap();
    site.start("b");
    site.await_unready("b", "has blocks that a recovery has dropped");
    assert!(site.run("hotel", "status").ok().out.contains("hotel has no quorum"));
}

#[test]
fn ledgers_recover_on_a_network_that_has_grown_since_their_backups() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.back_up("a");
    site.local("keygen operator ferry").ok();
    ["f", "g"].iter().for_each(|name| site.configure_validator(name, "ferry"));
    let cards = ["f", "g", "ferry.operator", "../keys/marketplace.account"].map(|of| format!("--cards {of}.card.json"));
    site.propose("account", &format!("ledger add ferry f=1 g=1 {}", cards.join(" "))).ok();
    approve_by_all(&site, "ferry.proposal.json", &["hotel", "rail"], "");
    site.give_the_gateway_ferrys_key();
    install(&site, "ferry.proposal.json").ok();
    site.write("../ferry.token", site.local("token add --file tokens.toml --operator ferry").ok().out);
    for name in ["f", "g"] {
        site.local(&format!("validator init --config {name}.validator.toml")).ok();
        site.start(name);
    }
    let approve = |site: &Site, partition: &str| {
        site.propose("account", &format!("partition add {partition}")).ok();
        approve_by_all(site, &format!("{partition}.proposal.json"), &["ferry", "hotel", "rail"], "");
    };
    let add = |site: &Site, partition: &str| {
        install(site, &format!("{partition}.proposal.json")).ok();
        site.await_log(GATEWAY, partition);
    };
    site.await_ferry();
    approve(&site, "ferry+hotel");
    add(&site, "ferry+hotel");
    site.write("ferry.csv", "ledger,pool,units,partition\nferry,deck,0-9,ferry+hotel");
    site.run("ferry", "stock import ferry.csv").ok();
    site.run("hotel", "move --ledger hotel room --count 5 --from hotel+rail --to ferry+hotel").ok();
    site.run("account", "book --key crossing ferry:deck hotel:room").ok();

    // The newcomer loses half of its disks.
    site.kill("g");
    site.replace_disk("g", None);
    let plan = site.recover_ledger("ferry", "ferry.plan", &["f", "g"]);
    assert_eq!(plan.matches("no decided block is lost").count(), 2, "{plan}");
    site.run("account", "book ferry:deck hotel:room").ok();

    // The hotel forgets every addition, the last of which has never heard from it.
    approve(&site, "ferry+hotel+rail");
    site.kill("a");
    add(&site, "ferry+hotel+rail");
    site.kill(GATEWAY);
    site.replace_disk("a", Some("a.backup"));
    site.recover("hotel.plan", &["a"]);
    site.replace_disk(GATEWAY, None);
    site.await_ready(GATEWAY);
    assert_eq!(site.state("crossing", "ferry+hotel"), "booked");
    site.run("hotel", "stock import hotel.plan.csv --restock").ok();
    site.run("account", "book ferry:deck hotel:room").ok();
    site.run("hotel", "move --ledger hotel room --count 2 --from ferry+hotel --to ferry+hotel+rail").ok();
    site.run("hotel", "move --ledger hotel room --count 1 --from ferry+hotel+rail --to hotel").ok();
    site.run("hotel", "move --ledger hotel room --count 1 --from hotel --to ferry+hotel").ok();
    assert_eq!([site.free("room", "ferry+hotel"), site.free("room", "ferry+hotel+rail")], [json!([3]), json!([4])]);
    approve(&site, "ferry+rail");
}

#[test]
fn disks_are_lost_when_only_the_base_chain_has_changed_its_validators() {
    let mut site = Site::amid_a_change("b=0 new=1");
    site.await_log("new", "ready=true");
    site.kill("c");
    site.replace_disk("c", None);
    let plan = "recover plan --config b.validator.toml --ledger hotel --out early";
    assert!(site.without("b", plan).ok().out.contains("finishes a change"));
    let plan = site.recover("hotel.plan", &["a", "b", "c", "new"]);
    assert_eq!(plan.matches("no decided block is lost").count(), 2, "{plan}");
    assert!(plan.contains("recovers hotel") && plan.contains("unfinished change: a, c, new."), "{plan}");
    site.kill("b");
    site.check_is_whole();
}

#[test]
fn old_validators_finish_a_change_to_wholly_new_ones() {
    let mut site = Site::amid_a_change("a=0 b=0 c=0 new=1");
    site.without("new", "recover plan --config new.validator.toml --ledger hotel").fails_with("not in the present set");
    assert!(site.recover("hotel.plan", &["a", "b", "c"]).contains("finishes a change"));
    site.check_is_whole();
}

#[test]
fn disks_are_lost_while_a_handover_is_undecided() {
    let mut site = Site::amid_a_change("new=1 a=3 b=3 c=4");
    [GATEWAY, "a", "b", "c", "new"].iter().for_each(|name| site.kill(name));
    ["a", "b"].iter().for_each(|name| site.forget_handover(name));
    ["a", "b"].iter().for_each(|name| site.start(name));
    ["c", "new", GATEWAY].iter().for_each(|name| site.replace_disk(name, None));
    let first = site.recover("first.plan", &["a", "b", "c"]);
    assert!(first.contains("finishes a change") && !first.contains("hotel+rail keeps"), "{first}");
    // It may have voted in the new epoch, and forgotten that.
    let second = site.recover("second.plan", &["a", "b", "c"]);
    assert!(second.contains("recovers hotel") && second.matches("must sign: a, b.").count() == 2, "{second}");
    site.check_is_whole();
}

#[test]
fn disks_that_are_lost_under_load_lose_no_certified_booking() {
    let mut site = Site::up(&FOUR);
    for (ledger, rows) in [
        ("hotel", "hotel,many,0-29999,hotel\nhotel,many,30000-59999,hotel+rail"),
        ("rail", "rail,many,0-59999,hotel+rail"),
    ] {
        site.write("many.csv", format!("ledger,pool,units,partition\n{rows}"));
        site.run(ledger, "stock import many.csv").ok();
    }
    let (api, head) = (site.api(GATEWAY), site.head("POST", "/v1/ops"));
    let post = |op: Value| {
        let (mut socket, body) = (std::net::TcpStream::connect(api).ok()?, op.to_string());
        write!(socket, "{head}connection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len()).ok()?;
        serde_json::from_str::<Value>(&answer(socket)?.1).ok()
    };
    let (certified, done) = (Mutex::new(Vec::new()), AtomicBool::new(false));
    let book = |client: usize| {
        let ledgers = &["hotel", "rail"][..1 + client % 2];
        let legs: Vec<_> =
            ledgers.iter().map(|ledger| json!({"ledger": ledger, "pools": ["many"], "count": 1})).collect();
        for number in (0..20_000).take_while(|_| !done.load(Relaxed)) {
            match post(json!({"op": "book", "key": format!("{client}-{number}"), "legs": legs, "wait_ms": 1_000})) {
                Some(outcome) if outcome["status"] == "committed" => certified.lock().unwrap().push(outcome),
                _ => std::thread::sleep(std::time::Duration::from_millis(100)),
            }
        }
    };
    let await_more = || {
        let known = certified.lock().unwrap().len();
        let has_more =
            |partition| certified.lock().unwrap()[known..].iter().filter(|b| b["partition"] == partition).count() > 50;
        eventually("bookings in both partitions", || (has_more("hotel") && has_more("hotel+rail")).then_some(()));
    };
    std::thread::scope(|scope| {
        let _stop = Stop(&done);
        (0..16).for_each(|client| drop(scope.spawn(move || book(client))));
        await_more();
        ["c", "d"].iter().for_each(|name| site.kill(name));
        ["c", "d"].iter().for_each(|name| site.replace_disk(name, None));
        for ledger in ["hotel", "rail"] {
            site.without("c", &format!("recover plan --config c.validator.toml --ledger {ledger} --out {ledger}")).ok();
            site.approve(ledger, ledger).ok();
            ["a", "b", "c"].iter().for_each(|name| drop(site.sign(name, ledger).ok()));
            site.finish(ledger, &["a", "b", "c"]).ok();
        }
        await_more();
    });

    let mut sold = BTreeSet::new();
    for outcome in certified.into_inner().unwrap() {
        let read = json!({"op": "read_booking", "partition": outcome["partition"], "booking": outcome["key"]});
        let booking =
            eventually("a read", || post(read.clone()).filter(|read| read["status"] == "ok"))["booking"].take();
        assert_eq!((&booking["state"], &booking["holds"]), (&json!("booked"), &outcome["holds"]));
        for hold in outcome["holds"].as_array().unwrap() {
            assert!(sold.insert(json!([hold["ledger"], hold["units"]]).to_string()), "{hold} is sold twice");
        }
    }
}

/// Ends the load, however the test ends.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

#[test]
fn the_signer_of_a_plan_that_was_given_up_is_not_counted_as_voting() {
    let mut site = Site::up(&FOUR);
    ["c", "d"].iter().for_each(|name| site.kill(name));
    ["c", "d"].iter().for_each(|name| site.replace_disk(name, None));
    site.without("a", &format!("{PLAN} --out plan")).ok();
    site.approve("plan", "hotel").ok();
    site.sign("a", "plan").ok();
    for name in ["c", "d"] {
        site.stop(name);
        std::fs::remove_dir_all(site.path(&format!("data/{name}"))).unwrap();
        std::fs::rename(site.path(&format!("{name}.lost")), site.path(&format!("data/{name}"))).unwrap();
        site.start(name);
    }
    site.run("account", "book hotel:home --timeout 60").ok();
    site.await_command(
        "status --stop b",
        3,
        "hotel would be left with weight 2 of 4, and needs 3; a has joined a recovery",
    );
    site.run("hotel", "validators set --ledger hotel --min-margin 11").ok();
    site.await_command("status --stop b", 0, "Safe to stop");
}
