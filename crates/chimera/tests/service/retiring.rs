//! `status --stop` and `--retired` say yes on evidence, and only on that.

use serde_json::json;

use crate::common::*;
use crate::joining::{approve_by_all, install};
use crate::site::*;

const RETIRED: &str = "status --retired ../keys/a.card.json";

impl Site {
    /// Writes `NAME.json`, which proposes a ledger of that name.
    fn propose_ledger(&self, name: &str, members: &str) -> Ran {
        let cards = format!("--cards {name}.operator.card.json --cards ../keys/marketplace.account.card.json");
        if !self.path(&format!("{name}.operator.key")).exists() {
            self.local(&format!("keygen operator {name}")).ok();
        }
        self.propose("account", &format!("ledger add {name} {members} {cards} --out {name}.json"))
    }

    /// Adds the ledger ferry, of the one validator f, beside hotel and rail.
    fn add_ferry(&mut self) {
        self.configure_validator("f", "ferry");
        self.propose_ledger("ferry", "f=1 --cards f.card.json").ok();
        approve_by_all(self, "ferry.json", &["hotel", "rail"], "");
        self.give_the_gateway_ferrys_key();
        install(self, "ferry.json").ok();
        self.write("../ferry.token", self.local("token add --file tokens.toml --operator ferry").ok().out);
        self.local("validator init --config f.validator.toml").ok();
        self.start("f");
        self.await_ready("f");
        self.await_command("status", 0, "ferry");
    }

    fn replace(&self, ledger: &str, old: &str, new: &str) {
        self.run(ledger, &format!("validators set --ledger {ledger} {old}=0 {new}=1 --card {new}.card.json")).ok();
    }

    /// Waits until this is the only reason against a key's retirement.
    #[track_caller]
    fn await_only_reason(&self, question: &str, text: &str) {
        eventually(&format!("only {text:?} to stand in the way"), || {
            let reasons = self.run("account", &format!("{question} --json")).exits(3).json()["reasons"].clone();
            reasons.as_array()?.iter().all(|reason| reason.as_str().unwrap().contains(text)).then_some(())
        });
    }

    fn restart_with(&mut self, name: &str, role: &str, edit: impl FnOnce(String) -> String) {
        let config = format!("{name}.{role}.toml");
        self.kill(name);
        self.write(&config, edit(self.read(&config)));
        self.start(name);
        self.await_ready(name);
    }
}

#[test]
fn a_key_stays_while_an_approved_ledger_would_start_with_it() {
    let mut site = Site::up(&["a"]);
    site.add_validator("next", "hotel,rail", true);
    site.propose_ledger("ferry", "a=1").ok();
    approve_by_all(&site, "ferry.json", &["hotel", "rail"], "");
    ["hotel", "rail"].iter().for_each(|ledger| site.replace(ledger, "a", "next"));
    site.await_only_reason(RETIRED, "may need it to start");
    site.await_only_reason(&format!("{RETIRED} --proposal ferry.json"), "which needs it to start");
}

#[test]
fn a_node_that_lacks_an_approved_addition_vouches_only_for_itself() {
    let site = Site::up(&FOUR);
    site.propose_ledger("ferry", "a=1").ok();
    approve_by_all(&site, "ferry.json", &["hotel"], "");
    site.await_command("status --stop a", 0, "Safe to stop");
    approve_by_all(&site, "ferry.json", &["rail"], "");
    site.await_command("status --stop a", 3, "an addition that this node has not installed");
    eventually("a's own word", || (site.run_at(site.api("a"), "account", "status --stop a").code == 0).then_some(()));
}

#[test]
fn a_proposal_that_can_never_pass_keeps_no_key_and_none_can_bring_a_retired_one_back() {
    let mut site = Site::up(&["a"]);
    site.add_validator("next", "hotel,rail", true);
    site.propose_ledger("ferry", "a=1").ok();
    approve_by_all(&site, "ferry.json", &["hotel"], "");
    ["hotel", "rail"].iter().for_each(|ledger| site.replace(ledger, "a", "next"));
    site.await_command(&format!("{RETIRED} --proposal ferry.json"), 0, "is retired");

    site.propose_ledger("bus", "a=1 --cards ../keys/a.card.json").fails_with("has replaced or removed");
    site.propose_ledger("bus", "next=1 --cards next.card.json").ok();
    let mut proposal: serde_json::Value = serde_json::from_str(&site.read("bus.json")).unwrap();
    let stale = &serde_json::from_str::<serde_json::Value>(&site.read("../keys/a.card.json")).unwrap()["validator"];
    proposal["addition"]["newcomer"]["set"]["validators"] = json!([{ "card": stale, "weight": 1 }]);
    site.write("bus.json", proposal.to_string());
    site.run("rail", "directory approve bus.json --ledger rail").fails_with("has replaced or removed");
}

#[test]
fn a_partition_that_its_partner_can_no_longer_approve_keeps_no_key() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.add_ferry();
    site.add_validator("next", "hotel", true);
    site.propose("hotel", "partition add ferry+hotel --out shared.json").ok();
    approve_by_all(&site, "shared.json", &["hotel"], "");
    site.replace("hotel", "a", "next");
    site.await_only_reason(RETIRED, "hotel has approved a partition");
    site.run("ferry", "validators set --ledger ferry f=2").ok();
    site.await_command(RETIRED, 0, "is retired");
}

#[test]
fn a_ledger_uses_a_new_partition_and_retires_a_key_while_its_partner_has_not_started_it() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("b", 3, 0), ("r", 0, 1)]);
    site.first_start();
    site.add_ferry();
    site.propose("hotel", "partition add ferry+hotel --out shared.json").ok();
    approve_by_all(&site, "shared.json", &["ferry", "hotel", "rail"], "");
    site.restart_with("f", "validator", |config| config.replace("[node]", "[node]\npartitions = ['ferry']"));
    site.add_gateway("market");
    site.start("market");
    install(&site, "shared.json").ok();
    site.await_log(GATEWAY, "ferry+hotel");
    site.write("suite.csv", "ledger,pool,units,partition\nhotel,suite,0-9,ferry+hotel");
    site.run("hotel", "stock import suite.csv --timeout 60").ok();
    site.run("account", "book --key guest hotel:home").ok();
    assert!(site.run("hotel", "bookings --ledger hotel home").ok().out.contains("guest"));
    site.run("hotel", "validators set --ledger hotel a=0").ok();
    eventually("the key to retire", || (site.run_at(site.api("market"), "account", RETIRED).code == 0).then_some(()));
}

#[test]
fn a_key_stays_while_a_partner_needs_it_to_find_its_successors() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.add_validator("next", "hotel", true);
    site.kill("r");
    site.replace("hotel", "a", "next");
    site.await_only_reason(RETIRED, "the partners in hotel+rail may know only set 0");
    site.start("r");
    site.await_command(RETIRED, 0, "is retired");
}

#[test]
fn a_ledger_that_the_gateway_has_lost_sight_of_may_have_taken_the_validator_on() {
    let mut site = Site::up(&["a", "b"]);
    site.add_ferry();
    site.add_gateway("sleeper");
    site.restart_with("a", "validator", |config| {
        let lines = config.lines().filter(|line| !line.starts_with("ledgers"));
        lines.collect::<Vec<_>>().join("\n").replace("[node]", "[node]\nledgers = ['hotel', 'rail', 'ferry']")
    });
    site.run("ferry", "validators set --ledger ferry f=0 a=1").ok();
    ["hotel", "rail"]
        .iter()
        .for_each(|ledger| drop(site.run(ledger, &format!("validators set --ledger {ledger} a=0")).ok()));
    site.kill("f");
    std::fs::remove_dir_all(site.path("caches")).unwrap();
    site.start("sleeper");
    site.await_ready("sleeper");
    for question in [RETIRED, "status --stop a"] {
        eventually("ferry to be the only reason", || {
            let ran = site.run_at(site.api("sleeper"), "account", &format!("{question} --json")).exits(3);
            (ran.json()["reasons"] == json!(["this node can't tell whether ferry has taken it on; ask its own API"]))
                .then_some(())
        });
    }
}

#[test]
fn a_validators_own_api_agrees_whatever_other_ledgers_do() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("b", 3, 0), ("r", 0, 1)]);
    site.first_start();
    site.add_ferry();
    for weight in [2, 3] {
        site.run("rail", &format!("validators set --ledger rail r={weight}")).ok();
    }
    // The second time, the command has only the last of rail's sets.
    for _ in 0..2 {
        eventually("a to be spared", || {
            (site.run_at(site.api("a"), "account", "status --stop a").code == 0).then_some(())
        });
    }
    eventually("b to agree", || (site.run_at(site.api("b"), "account", "status --stop a").code == 0).then_some(()));
    site.run_at(site.api("r"), "account", "status --stop a").exits(3);

    let (api, peers) = (format!("{}:18499", site.host), format!("{}:17499", site.host));
    site.local(&format!("keygen validator a --region eu --address {peers} --out new")).ok();
    let files = "--genesis genesis.json --data-dir data/new --tokens tokens.toml --key new/a.key --ledger hotel";
    site.local(&format!("configure validator --out new.validator.toml {files} --listen {peers} --api {api}")).ok();
    site.local("validator init --config new.validator.toml").ok();
    site.start("new");
    site.run("hotel", "validators rotate --ledger hotel --card new/a.card.json").ok();
    eventually("the old key to retire", || {
        (site.run_at(api.parse().unwrap(), "account", RETIRED).code == 0).then_some(())
    });
}

fn with_a_newcomer_in_two_ledgers() -> Site {
    let weights = [("a", "0,0,1,0"), ("b", "0,0,3,0"), ("r", "1,1,0,1")];
    let mut site = Site::generate_for("air,bus,hotel,rail", &weights.map(|(name, row)| (name, row.into())));
    site.start_all();
    site.add_gateway_with("hotels", "--operator-key hotel=hotel.operator.key");
    site.start("hotels");
    site.add_validator("n", "hotel,rail", true);
    for ledger in ["hotel", "rail"] {
        site.run(ledger, &format!("validators set --ledger {ledger} n=1 --card n.card.json")).ok();
    }
    site.await_command("status --stop r --ledger rail", 3, "left with weight 1 of 2");
    site
}

fn assert_that_rail_may_need_the_newcomer(site: &Site) {
    let ask = |question: &str| site.run_at(site.api("hotels"), "hotel", question);
    eventually("the hotel's word", || (ask("status --stop n --ledger hotel").code == 0).then_some(()));
    eventually("the doubt", || ask("status --stop n").exits(3).out.contains("doesn't follow rail").then_some(()));
}

#[test]
fn a_validator_stays_for_a_ledger_that_has_yet_to_switch_to_its_new_key() {
    let mut site = with_a_newcomer_in_two_ledgers();
    site.add_successor("n", "next", "hotel,rail");
    site.run("hotel", "validators rotate --ledger hotel --card next.card.json").ok();
    assert_that_rail_may_need_the_newcomer(&site);
    let ask_itself = |question: &str| site.run_at(site.api("next"), "account", question);
    eventually("its word on the hotel", || (ask_itself("status --stop n --ledger hotel").code == 0).then_some(()));
    ask_itself("status --stop n").exits(3);
}

#[test]
fn a_validator_names_a_ledger_that_has_it_although_its_config_omits_that() {
    let mut site = with_a_newcomer_in_two_ledgers();
    site.kill("n");
    let config = site.read("n.validator.toml");
    site.write("n.validator.toml", config.replace(", \"rail\"", ""));
    site.start("n");
    site.await_log("n", "the config omits a ledger");
    assert_that_rail_may_need_the_newcomer(&site);
}

#[test]
fn an_operators_gateway_answers_for_a_validator_that_serves_no_other_ledger() {
    let weights = [("a", "0,0,1,0"), ("b", "0,0,3,0"), ("r", "1,1,0,1")];
    let mut site = Site::generate_for("air,bus,hotel,rail", &weights.map(|(name, row)| (name, row.into())));
    site.start_all();
    site.add_gateway_with("hotels", "--operator-key hotel=hotel.operator.key");
    site.start("hotels");
    let ask = |site: &Site, question: &str| site.run_at(site.api("hotels"), "hotel", question);
    eventually("a to be spared", || (ask(&site, "status --stop a").code == 0).then_some(()));
    ask(&site, "validators set --ledger hotel a=0").ok();
    eventually("its key to retire", || (ask(&site, RETIRED).code == 0).then_some(()));
    site.kill("a");
    assert!(ask(&site, RETIRED).exits(3).out.contains("name them with --ledger"));
    eventually("the hotel's word", || (ask(&site, &format!("{RETIRED} --ledger hotel")).code == 0).then_some(()));
}

#[test]
fn a_validator_may_stop_by_its_own_api_while_its_successors_in_a_former_ledger_vote() {
    let mut site = Site::generate_with(&[("a", 1, 1), ("h", 3, 0), ("r", 0, 3)]);
    site.start_all();
    site.run("hotel", "validators set --ledger hotel a=0").ok();
    site.await_command("status --retired ../keys/a.card.json --ledger hotel", 0, "");
    let await_verdict = |site: &Site, code| {
        let ask = || site.run_at(site.api("a"), "account", "status --stop a");
        eventually("the verdict", || Some(ask()).filter(|ran| ran.code == code))
    };
    site.stop("a");
    site.start("a");
    await_verdict(&site, 0);
    site.kill("h");
    assert!(await_verdict(&site, 3).out.contains("hotel"));
}
