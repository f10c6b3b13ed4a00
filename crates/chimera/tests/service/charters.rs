//! A ledger joins with a charter. Each company has its own keys and files, and they pass only the charter between them.

use std::io::Write;

use serde_json::{Value, json};

use crate::common::{Ran, eventually, finish};
use crate::site::*;

const FERRYS: &str = "ferry-gateway";
const MARKETS: &str = "market-gateway";

impl Site {
    /// Moves a process to a company's own copy of the genesis.
    fn move_to(&self, company: &str, config: &str) {
        std::fs::create_dir_all(self.path(company)).unwrap();
        self.write(&format!("{company}/genesis.json"), self.read("genesis.json"));
        self.write(config, self.read(config).replace("genesis.json", &format!("{company}/genesis.json")));
    }

    fn install_at(&self, company: &str, charter: &str) -> Ran {
        self.local(&format!("directory install {charter} --genesis {company}/genesis.json"))
    }

    fn run_as(&self, company: &str, words: &str) -> Ran {
        let (gateway, role) = if company == "ferry" { (FERRYS, "ferry") } else { (MARKETS, "account") };
        let target = format!("--url http://{} --genesis {company}/genesis.json", self.api(gateway));
        self.local(&format!("{words} {target} --token-file ../{role}.token"))
    }

    /// Writes `FILE.json` with no gateway's help.
    pub fn write_charter(&self, name: &str, validator: &str, flags: &str, file: &str) -> Ran {
        self.local(&format!("keygen operator {name}"));
        let cards = [validator, &format!("{name}.operator"), "../keys/marketplace.account"];
        let cards = cards.map(|of| format!("--cards {of}.card.json")).join(" ");
        let validator = validator.rsplit('/').next().unwrap();
        self.local(&format!("ledger add {name} {validator}=1 {cards} {flags} --genesis genesis.json --out {file}.json"))
    }
}

/// The ferry runs, and the marketplace has its charter. The first gateway stands for the hotel's, and the railway is dead.
fn site_with_a_ferry() -> Site {
    let mut site = Site::generate_with(&[("a", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.kill("r");
    site.configure_validator("f", "ferry");
    site.write_charter("ferry", "f", "--number 77", "ferry").ok();
    site.add_gateway(MARKETS);
    site.add_gateway_with(FERRYS, "--operator-key ferry=ferry.operator.key");
    site.move_to("ferry", "f.validator.toml");
    site.move_to("ferry", &format!("{FERRYS}.gateway.toml"));
    site.move_to("market", &format!("{MARKETS}.gateway.toml"));
    site.local("validator init --config f.validator.toml").fails_with("install its charter");
    site.install_at("ferry", "ferry.json").ok();
    site.local("validator init --config f.validator.toml").ok();
    for config in ["f.validator.toml", &format!("{FERRYS}.gateway.toml")] {
        site.write(config, site.read(config).replace("tokens.toml", "ferry/tokens.toml"));
    }
    site.write("../ferry.token", site.local("token add --file ferry/tokens.toml --operator ferry").ok().out);
    ["f", FERRYS, MARKETS].iter().for_each(|name| site.start(name));
    site.await_log(MARKETS, "serving the API");
    site.install_at("market", "ferry.json").ok();
    site.await_log(MARKETS, "the network has grown");
    site.await_log(FERRYS, "serving the API");
    site.write("ferry.csv", "ledger,pool,units,partition\nferry,deck,0-9,ferry");
    site.run_as("ferry", "stock import ferry.csv").ok();
    site.run_as("ferry", "rules --ledger ferry deck --shared").ok();
    site.run("hotel", "rules --ledger hotel home --shared").ok();
    site
}

fn allow_each_other(site: &Site) {
    site.run_as("ferry", "partners allow hotel --ledger ferry").ok();
    site.run("hotel", "partners allow ferry.json --ledger hotel").ok();
}

fn post_as_hotel(site: &Site, path: &str, body: &str) -> Option<(u16, String)> {
    let (mut socket, token) = (site.connect(GATEWAY)?, site.read("../hotel.token"));
    let head = format!("POST {path} HTTP/1.1\r\nhost: test\r\nauthorization: Bearer {}", token.trim());
    write!(socket, "{head}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len()).ok()?;
    answer(socket)
}

fn cruise(site: &Site, key: &str) -> Ran {
    site.run_as("market", &format!("book --json --key {key} ferry:deck hotel:home"))
}

#[test]
fn a_gateway_that_lacks_a_charter_denies_no_booking_with_that_ledger() {
    let mut site = site_with_a_ferry();
    allow_each_other(&site);
    cruise(&site, "cruise").ok();
    site.add_gateway("second");
    ["r", "second"].iter().for_each(|name| site.start(name));
    site.await_ready("second");
    site.write("find.json", json!({"op": "read_booking", "booking": "cruise"}).to_string());
    let answer = site.run_at(site.api("second"), "account", "send find.json --timeout 1").json();
    assert!(answer["status"] == "error" && answer["passed_over"].to_string().contains("(unknown)"), "{answer}");
}

#[test]
fn nor_does_its_client_take_its_word_for_a_booking_on_that_ledger_alone() {
    let mut site = site_with_a_ferry();
    site.start("r");
    site.await_ready(GATEWAY);
    site.run_as("market", "book --key crossing ferry:deck").ok();
    let ask = |gateways: &[&str], op: Value| {
        site.write("op.json", op.to_string());
        let urls = String::from_iter(gateways.iter().map(|name| format!(" --url http://{}", site.api(name))));
        let patience_s = if gateways.len() > 1 { 30 } else { 0 };
        let target = format!("--genesis market/genesis.json --token-file ../account.token{urls}");
        site.local(&format!("send op.json --timeout {patience_s} {target}")).json()
    };
    let find = json!({"op": "read_booking", "booking": "crossing"});
    assert_eq!(ask(&[GATEWAY], find.clone())["error"]["code"], "partition_unavailable");
    assert!(ask(&[GATEWAY], json!({"op": "feed"}))["passed_over"].to_string().contains("(unknown)"));
    assert_eq!(ask(&[GATEWAY, MARKETS], find)["booking"]["state"], "booked");
    let none = json!({"op": "read_booking", "booking": "none"});
    assert_eq!(ask(&[GATEWAY, MARKETS], none)["booking"]["state"], "unknown");
}

#[test]
fn nor_that_of_one_with_another_charter_of_that_number() {
    let mut site = site_with_a_ferry();
    site.start("r");
    site.run_as("market", "book --key crossing ferry:deck").ok();
    site.configure_validator("c", "coach");
    site.write_charter("coach", "c", "--number 77", "coach").ok();
    site.add_gateway("second");
    for config in ["c.validator.toml", "second.gateway.toml"] {
        site.move_to("coach", config);
    }
    site.install_at("coach", "coach.json").ok();
    site.local("validator init --config c.validator.toml").ok();
    ["c", "second"].iter().for_each(|name| site.start(name));
    site.await_ready("second");
    site.write("op.json", json!({"op": "read_booking", "booking": "crossing"}).to_string());
    let ask = |company: &str| {
        let target = format!("--genesis {company}/genesis.json --token-file ../account.token");
        site.local(&format!("send op.json --timeout 0 {target} --url http://{}", site.api("second"))).json()
    };
    eventually("it has all of its own partitions", || (ask("coach")["booking"]["state"] == "unknown").then_some(()));
    assert_eq!(ask("market")["error"]["code"], "partition_unavailable");
}

#[test]
fn amend_changes_no_leg_whose_outcome_it_could_not_verify() {
    let site = site_with_a_ferry();
    allow_each_other(&site);
    let booked = cruise(&site, "cruise").ok().json();
    site.write("suites.csv", "ledger,pool,units,partition\nhotel,suite,0-3,hotel");
    site.run("hotel", "stock import suites.csv").ok();
    site.run("hotel", "rules --ledger hotel suite --shared").ok();
    let amend = || site.run("hotel", "amend --ledger hotel home --to suite --reason leak --key k --timeout 10");
    let holds = || site.run_as("market", "booking cruise --partition ferry+hotel --json").ok().json()["booking"].take();
    assert!(amend().exits(1).out.contains("lacks a partner's charter"));
    assert_eq!(holds()["holds"], booked["holds"]);
    site.install_at(".", "ferry.json").ok();
    assert_eq!(amend().ok().out, "Amended 1 leg.\n");
    assert_eq!(holds()["holds"][1]["pool"], "suite");
}

#[test]
fn a_ledger_joins_with_one_partners_consent_while_another_ledger_is_dead() {
    let mut site = site_with_a_ferry();
    site.run_as("market", "book ferry:deck").ok();
    assert_eq!(cruise(&site, "early").json()["error"]["code"], "unauthorized");
    site.run_as("ferry", "partners allow hotel --ledger ferry").ok();
    let legs =
        json!([{"ledger": "ferry", "pools": ["deck"], "count": 1}, {"ledger": "hotel", "pools": ["home"], "count": 1}]);
    site.write("half.json", json!({"op": "book", "key": "half", "legs": legs, "wait_ms": 2_000}).to_string());
    site.run_as("market", "send half.json").fails_with("hotel doesn't serve");
    allow_each_other(&site);
    site.write("cruise.json", cruise(&site, "cruise").ok().out);

    // The hotel's processes were given no file. They remember the ferry, and pass its charter to nobody.
    site.await_log(GATEWAY, "the network has grown");
    assert!(!site.path("charters.json").exists());
    for name in ["a", GATEWAY] {
        site.kill(name);
        site.start(name);
    }
    cruise(&site, "later").ok();
    site.run("hotel", "verify cruise.json --fetch").fails_with("charter");
    site.local("verify cruise.json --genesis market/genesis.json").ok();

    // The same number, name and validators, in another charter.
    site.write_charter("ferry", "f", "--number 77 --min-margin 20", "twin").ok();
    site.move_to("misled", "twin.json");
    site.install_at("misled", "twin.json").ok();
    site.local("verify cruise.json --genesis misled/genesis.json").fails_with("signature");
    site.install_at("market", "twin.json").fails_with("has a ledger ferry already");
    site.write_charter("bus", "f", "--number 77", "bus").ok();
    site.install_at("market", "bus.json").fails_with("bus has the number 77, which ferry has here");
    site.run("hotel", "partners allow bus.json --ledger hotel").fails_with("which ferry has here");

    site.start("r");
    site.await_ready("r");
    site.book("founders");
    assert!(!site.read("r.log").contains("ferry") && !site.path("data/r/known-charters").exists());
}

#[test]
fn processes_get_lost_charters_back_from_their_base_chains_and_pass_over_an_installed_rival() {
    let mut site = site_with_a_ferry();
    allow_each_other(&site);
    cruise(&site, "first").ok();
    site.await_log(GATEWAY, "the network has grown");
    let restart_after = |site: &mut Site, key: &str, mishap: &dyn Fn(&Site)| {
        ["a", GATEWAY].iter().for_each(|name| site.kill(name));
        mishap(site);
        ["a", GATEWAY].iter().for_each(|name| site.start(name));
        cruise(site, key).ok();
        eventually("the gateway", || site.get(GATEWAY, "/healthz"));
    };
    restart_after(&mut site, "repaired", &|site| {
        site.write("data/a/known-charters", site.read("data/a/known-charters").replace("ferry", "ferrx"));
        std::fs::remove_file(site.path("data/gateway/known-charters")).unwrap();
    });
    let has_ferry = |name| site.read(&format!("data/{name}/known-charters")).contains("ferry");
    eventually("both files", || (has_ferry("a") && has_ferry(GATEWAY)).then_some(()));

    restart_after(&mut site, "rivalled", &|site| {
        site.write_charter("bus", "../keys/a", "--number 77", "bus").ok();
        site.write("a.validator.toml", site.read("a.validator.toml").replace("ledgers = [", "ledgers = [\"bus\", "));
        site.install_at(".", "bus.json").ok();
    });
    site.await_log("a", "bus has the number 77, which ferry has here");
}

#[test]
fn a_partners_charter_makes_no_validator_serve_it_and_a_later_disk_needs_its_owners_word() {
    let mut site = Site::up(&FOUR);
    site.write("a.validator.toml", site.read("a.validator.toml").replace("ledgers =", "#"));
    crate::late_directory::replace_machine(&mut site);
    site.write_charter("ferry", "../keys/a", "--min-margin 10", "ferry").ok();
    site.run("hotel", "partners allow ferry.json --ledger hotel").ok();
    site.await_log("a", "the config omits a ledger");
    assert!(!site.path("data/a/ferry.store").exists());

    site.kill("a");
    site.install_at(".", "ferry.json").ok();
    site.local("validator init --config a.validator.toml --ledger ferry").ok();
    site.start("a");
    let refusal = || Some(site.run("account", "book --json ferry:deck")).filter(|ran| ran.code == 3);
    assert_eq!(eventually("the ferry's answer", refusal).json()["reason"], "unknown_pool");
    site.kill("a");
    std::fs::remove_dir_all(site.path("data/a/ferry.store")).unwrap();
    site.local("validator init --config a.validator.toml --ledger ferry").fails_with("has a vote of this key");
}

#[test]
fn a_ledger_leaves_a_partner_returns_and_leaves_it_again_once_that_is_dead() {
    let mut site = site_with_a_ferry();
    allow_each_other(&site);
    site.run("hotel", "partners leave ferry --ledger hotel").fails_with("charter");
    site.install_at(".", "ferry.json").ok();
    site.run("hotel", "partners leave hotel --ledger hotel").fails_with("itself");
    site.write("rooms.csv", "ledger,pool,units,partition\nhotel,cabin,0-3,ferry+hotel\nhotel,spa,0-3,ferry+hotel");
    site.await_log(GATEWAY, "the network has grown");
    site.run("hotel", "stock import rooms.csv").ok();
    let book =
        |site: &Site, key: &str| site.run_as("market", &format!("book --json --key {key} ferry:deck hotel:cabin"));
    let await_at_home = |site: &Site, units: Value| {
        site.write(
            "read.json",
            json!({"op": "read_pool", "partition": "hotel", "ledger": "hotel", "pool": "cabin"}).to_string(),
        );
        eventually("the cabins", || (site.run("hotel", "send read.json --json").json()["free"] == units).then_some(()))
    };
    book(&site, "first").ok();

    site.run("hotel", "partners leave ferry --ledger hotel").ok();
    assert_eq!(book(&site, "barred").json()["reason"], "not_allowed");
    assert_eq!(cruise(&site, "shared").json()["reason"], "not_allowed");
    book(&site, "first").ok();
    await_at_home(&site, json!([1, 2, 3]));

    site.run("hotel", "partners allow ferry --ledger hotel").ok();
    site.run("hotel", "move --ledger hotel --from hotel --to ferry+hotel cabin").ok();
    book(&site, "second").ok();
    site.kill("f");
    site.run("hotel", "partners leave ferry --ledger hotel").ok();
    await_at_home(&site, json!([2, 3]));
    site.run("account", "book hotel=2:cabin").ok();
    site.run("hotel", "revoke --ledger hotel spa --reason flood").ok();
}

#[test]
fn a_recovery_keeps_the_bundles_with_a_partner_whose_consent_is_lost() {
    let mut site = site_with_a_ferry();
    site.back_up("a");
    allow_each_other(&site);
    let first = cruise(&site, "cruise").ok().json();
    site.kill(MARKETS);
    site.install_at(".", "ferry.json").ok();
    site.lose(&["a", GATEWAY]);
    eventually("its API", || site.get("a", "/healthz"));
    let plan = "recover plan --config a.validator.toml --ledger hotel --out hotel.plan --without rail";
    assert!(site.without("a", plan).ok().out.contains("It takes in ferry+hotel"));
    site.carry_through("hotel", &["a"]);
    site.stop("a");
    site.start("a");
    site.replace_disk(MARKETS, None);
    site.run("hotel", "partners allow ferry.json --ledger hotel").ok();
    site.load_lists("hotel");
    assert_eq!(cruise(&site, "cruise").ok().json()["holds"], first["holds"]);
    assert_ne!(cruise(&site, "later").ok().json()["holds"][1], first["holds"][1]);
}

#[test]
fn a_validator_serves_a_ledger_that_is_configured_and_installed_while_it_starts() {
    let mut site = Site::up(&["a"]);
    site.write_charter("ferry", "../keys/a", "--number 77", "ferry").ok();
    ["a", GATEWAY].iter().for_each(|name| site.kill(name));
    site.write("a.validator.toml", site.read("a.validator.toml").replace("[node]", "[node]\nledgers = [\"hotel\"]"));
    // A pipe holds the validator up after it has read its config.
    finish(std::process::Command::new("mkfifo").arg(site.path("charters.json"))).ok();
    site.start("a");
    let mut pipe = std::fs::File::options().write(true).open(site.path("charters.json")).unwrap();
    std::fs::remove_file(site.path("charters.json")).unwrap();
    site.write("a.validator.toml", site.read("a.validator.toml").replace("ledgers = [", "ledgers = [\"ferry\", "));
    site.install_at(".", "ferry.json").ok();
    pipe.write_all(site.read("charters.json").as_bytes()).unwrap();
    drop(pipe);
    eventually("the ferry's folder", || site.path("data/a/ferry.store").exists().then_some(()));
}

#[test]
fn a_marketplace_is_told_if_a_partner_has_allowed_another_charter_than_it_has() {
    let site = site_with_a_ferry();
    site.write_charter("ferry", "f", "--number 77 --min-margin 20", "twin").ok();
    site.run_as("ferry", "partners allow hotel --ledger ferry").ok();
    site.run("hotel", "partners allow twin.json --ledger hotel").ok();
    site.run_as("market", "book ferry:deck hotel:home").fails_with("hotel has another charter of ferry");
    site.run_as("market", "book hotel:home").ok();
}

/// A gateway waits for validators only for some seconds, so a stalled machine gets another try.
#[test]
fn a_marketplace_with_another_charter_than_a_partner_opens_no_side() {
    let opens_nothing = |_| {
        let site = site_with_a_ferry();
        site.write_charter("ferry", "f", "--number 77 --min-margin 20", "twin").ok();
        site.run_as("ferry", "partners allow hotel --ledger ferry").ok();
        site.run("hotel", "partners allow twin.json --ledger hotel").ok();
        let book_apart = || ["ferry:deck", "hotel:home"].map(|leg| site.run_as("market", &format!("book {leg}")).ok());
        book_apart();
        site.run_as("market", "book ferry:deck hotel:home").fails_with("hotel has another charter of ferry");
        // A validator has started any side by the time that its base chain decides another block.
        book_apart();
        ["a", "f"].iter().all(|name| !site.path(&format!("data/{name}/ferry+hotel.store")).exists())
    };
    assert!((0..3).any(opens_nothing));
}

#[test]
fn a_validator_stays_for_a_ledger_whose_charter_neither_the_command_nor_the_node_has() {
    let mut site = Site::generate_with(&[("a", 1, 1), ("b", 3, 3)]);
    site.move_to("ferry", "a.validator.toml");
    site.write_charter("ferry", "../keys/a", "--number 77", "ferry").ok();
    site.install_at("ferry", "ferry.json").ok();
    site.start_all();
    let is_kept = |question: &str| {
        site.await_command(&format!("{question} --ledger hotel --ledger rail"), 0, "hotel and rail");
        site.await_command(question, 3, "lacks the charter or addition of 1 of its ledgers");
    };
    is_kept("status --stop a");
    site.run_at(site.api("a"), "account", "status --stop a").exits(3);
    for ledger in ["hotel", "rail"] {
        site.run(ledger, &format!("validators set --ledger {ledger} a=0")).ok();
    }
    is_kept("status --retired ../keys/a.card.json");
}

#[test]
fn so_it_does_at_its_new_process_while_that_ledger_has_yet_to_switch_keys() {
    let mut site = Site::generate_with(&[("a", 1, 1), ("b", 3, 3)]);
    site.start_all();
    site.add_successor("a", "next", "hotel,rail");
    site.kill("next");
    site.move_to("ferry", "next.validator.toml");
    site.write_charter("ferry", "../keys/a", "--number 77", "ferry").ok();
    site.install_at("ferry", "ferry.json").ok();
    site.write("next.validator.toml", site.read("next.validator.toml").replace(r#""rail""#, r#""rail", "ferry""#));
    site.start("next");
    eventually("its API", || site.get("next", "/healthz"));
    for ledger in ["hotel", "rail"] {
        site.run(ledger, &format!("validators rotate --ledger {ledger} --card next.card.json")).ok();
    }
    let ask = |question| site.run_at(site.api("next"), "account", question);
    eventually("its word", || (ask("status --stop a --ledger hotel --ledger rail").code == 0).then_some(()));
    let said = ask("status --stop a").exits(3).out;
    assert!(said.contains("lacks the charter or addition of 1 of its ledgers"), "{said}");
}

#[test]
fn a_validator_may_stop_although_its_config_names_a_ledger_that_has_never_had_it_until_that_has_its_name() {
    let mut site = Site::generate_with(&[("a", 1, 1), ("b", 3, 3)]);
    site.write_charter("ferry", "../keys/b", "--number 77", "ferry").ok();
    site.install_at(".", "ferry.json").ok();
    let listed = "[node]\nledgers = [\"ferry\", \"hotel\", \"rail\"]";
    site.write("a.validator.toml", site.read("a.validator.toml").replace("[node]", listed));
    site.write("../ferry.token", site.local("token add --file tokens.toml --operator ferry").ok().out);
    site.start_all();
    let ask = |site: &Site| site.run_at(site.api("a"), "account", "status --stop a");
    eventually("its leave", || (ask(&site).code == 0).then_some(()));

    // Another process with its name has most of the weight there.
    site.add_gateway_with(FERRYS, "--operator-key ferry=ferry.operator.key");
    site.add_successor("a", "next", "ferry");
    site.start(FERRYS);
    site.await_ready(FERRYS);
    site.run_at(site.api(FERRYS), "ferry", "validators set --ledger ferry a=3 --card next.card.json").ok();
    let said = ask(&site).exits(3).out;
    assert!(said.contains("ferry"), "{said}");
}

#[test]
fn an_operators_command_does_not_overlook_a_partner_whose_charter_it_lacks() {
    let site = site_with_a_ferry();
    allow_each_other(&site);
    cruise(&site, "cruise").ok();
    let ran = site.run("hotel", "bookings --ledger hotel home");
    assert!(ran.out.contains("cruise") || (ran.code == 1 && ran.err.contains("ferry")), "{ran:?}");
}

#[test]
fn an_operators_gateway_serves_each_step_of_a_partners_base_chain() {
    let site = site_with_a_ferry();
    allow_each_other(&site);
    cruise(&site, "first").ok();
    crate::handovers::reweigh(&site, 1);
    site.write("../account.token", site.read("../ferry.token"));
    let path = "/v1/sets/step?partition=hotel&ledger=hotel&epoch=1";
    eventually("the step", || site.get(FERRYS, path).filter(|answer| answer.0 == 200));
}

#[test]
fn a_move_between_siblings_is_refused_unless_the_ledger_allows_the_destinations_partners() {
    let site = site_with_a_ferry();
    site.install_at(".", "ferry.json").ok();
    site.await_log(GATEWAY, "the network has grown");
    let move_rooms = |key: &str| {
        site.run("hotel", &format!("move --ledger hotel --from hotel+rail --to ferry+hotel --count 2 room --key {key}"))
    };
    move_rooms("early").fails_with("hotel doesn't allow ferry");
    allow_each_other(&site);
    move_rooms("early").ok();
    site.run("hotel", "partners leave ferry --ledger hotel").ok();
    move_rooms("late").fails_with("hotel doesn't allow ferry");
    let twice = json!({"op": "move", "key": "twice", "ledger": "hotel", "pools": ["room"], "count": 2,
        "from": "hotel+rail", "to": "ferry+hotel"});
    let answers = post_as_hotel(&site, "/v1/stream", &format!("{twice}\n{twice}\n")).unwrap().1;
    assert!(answers.contains("doesn't allow ferry") && !answers.contains("committed"), "{answers}");
    move_rooms("early").ok();
}

#[test]
fn an_operator_closes_units_beside_a_partner_whose_charter_its_command_lacks() {
    let mut site = site_with_a_ferry();
    site.start("r");
    allow_each_other(&site);
    cruise(&site, "cruise").ok();
    site.await_log(GATEWAY, "the network has grown");
    site.run("hotel", "close --ledger hotel home --units 50").ok();
    site.await_command("feed --ledger hotel", 0, "cruise");
}

#[test]
fn a_saved_history_verifies_an_opened_partitions_bookings_across_a_change_of_validators() {
    let site = site_with_a_ferry();
    allow_each_other(&site);
    site.write("before.json", cruise(&site, "before").ok().out);
    crate::handovers::reweigh(&site, 1);
    site.write("after.json", cruise(&site, "after").ok().out);
    let verifies = |file| site.local(&format!("verify {file}.json --genesis market/genesis.json --sets sets.json"));
    eventually("a history with the change", || {
        site.write("sets.json", site.run_as("market", "validators history").ok().out);
        ["before", "after"].iter().all(|file| verifies(file).code == 0).then_some(())
    });
}

#[test]
fn an_operators_gateway_on_an_empty_disk_follows_its_partition_with_a_chartered_partner() {
    let mut site = site_with_a_ferry();
    allow_each_other(&site);
    cruise(&site, "cruise").ok();
    let body = json!({"op": "read_pool", "partition": "ferry+hotel", "ledger": "hotel", "pool": "home"}).to_string();
    for _ in 0..3 {
        site.kill(GATEWAY);
        std::fs::remove_dir_all(site.path("data/gateway")).unwrap();
        site.start(GATEWAY);
        let read = || post_as_hotel(&site, "/v1/ops", &body).filter(|answer| answer.0 == 200);
        eventually("the partner's partition", read);
    }
}
