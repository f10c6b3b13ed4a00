//! Recoveries amid what else may have happened since the backups, or happens between their steps.

use chimera::recover::finishing::settle_on;
use chimera::recover::plan::PlanFile;
use serde_json::json;

use super::{PLAN, units};
use crate::common::{Ran, eventually};
use crate::site::*;

const VOUCHED: &str = "witnesses vouch for every";

pub fn started(validators: &[(&str, u32, u32)]) -> Site {
    let mut site = Site::generate_with(validators);
    site.first_start();
    site
}

impl Site {
    /// The processes are killed together. Each starts on its backup if it has one, and otherwise on nothing.
    pub fn lose(&mut self, names: &[&str]) {
        names.iter().for_each(|name| self.kill(name));
        for name in names {
            let backup = format!("{name}.backup");
            self.replace_disk(name, self.path(&backup).exists().then_some(&backup));
        }
    }

    /// The disk that was thought lost takes the place of the new one.
    fn return_disk(&mut self, name: &str) {
        self.stop(name);
        std::fs::remove_dir_all(self.path(&format!("data/{name}"))).unwrap();
        std::fs::rename(self.path(&format!("{name}.lost")), self.path(&format!("data/{name}"))).unwrap();
        self.start(name);
    }

    fn sign_anew(&mut self, name: &str, plan: &str) -> Ran {
        let words = format!("recover sign {plan} --config {name}.validator.toml --out {plan}.{name} --abandon-earlier");
        self.without(name, &words)
    }

    fn hotels_plan(&mut self, out: &str) -> String {
        self.without("a", &format!("{PLAN} --out {out}")).ok().out
    }
}

#[test]
fn a_hold_that_was_paid_and_rooms_that_were_brought_home_stay_off_sale_until_the_lists_are_loaded() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.run("account", "book --key paid --hold-ms 3600000 hotel:home").ok();
    site.run("account", "book --key ends hotel:home").ok();
    site.back_up("a");
    site.run("account", "confirm paid --partition hotel").ok();
    site.kill("r");
    site.run("hotel", "move --ledger hotel --all --from hotel+rail").ok();
    site.run("account", "book --key at-home hotel:room").ok();
    site.lose(&[GATEWAY, "a"]);
    site.start("r");
    assert!(site.recover("plan", &["a"]).contains(VOUCHED));
    site.await_ready(GATEWAY);

    ["paid", "ends"].iter().for_each(|key| drop(site.run("account", &format!("cancel {key} --partition hotel")).ok()));
    site.run("account", "book hotel:home").exits(3);
    site.run("account", "book hotel:room rail:seat").exits(3);
    let list = |units| {
        format!("ledger,pool,units,partition,pool_encoding,only_for,closed_by\nhotel,home,{units},hotel,,,recovery\n")
    };
    assert_eq!([site.read("plan.closed.csv"), site.read("plan.doubtful.csv")], ["1-1", "0-0"].map(list));
    // The operator has heard of the other sale too late for the plan.
    site.write("stock.csv", site.read("plan.csv").replace(",0-99,", ",1-99,"));
    site.run("hotel", "reopen --ledger hotel --list plan.closed.csv").ok();
    site.run("hotel", "stock import stock.csv --restock").ok();
    assert_eq!([site.free("home", "hotel"), site.free("room", "hotel+rail")], [units(1..100), units(1..100)]);
}

#[test]
fn the_plans_list_can_be_imported_with_a_lone_unit() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    (0..3).for_each(|key| drop(site.run("account", &format!("book --key k{key} hotel:home")).ok()));
    site.run("account", "cancel k1 --partition hotel").ok();
    site.back_up("a");
    // The gateway may know of blocks that the validator has added since its backup.
    site.lose(&[GATEWAY, "a"]);
    site.hotels_plan("plan");
    assert!(site.run("hotel", "stock import plan.csv --dry-run").ok().out.contains("198 units"));
}

#[test]
fn a_partners_validator_that_has_rejoined_is_a_witness_and_one_that_came_after_its_recovery_is_none() {
    let mut site = started(&[("a", 1, 0), ("e", 0, 1), ("f", 0, 1), ("g", 0, 1), ("h", 0, 1)]);
    for name in ["e", "f", "g"] {
        site.lose(&[name]);
        site.await_ready(name);
    }
    ["a", "e"].iter().for_each(|name| site.back_up(name));
    site.book("certified");
    site.lose(&[GATEWAY, "a"]);
    assert!(site.hotels_plan("first").contains(VOUCHED));

    ["e", "f", "g"].iter().for_each(|name| std::fs::remove_dir_all(site.path(&format!("{name}.lost"))).unwrap());
    [GATEWAY, "a"].iter().for_each(|name| std::fs::remove_dir_all(site.path(&format!("{name}.lost"))).unwrap());
    site.lose(&[GATEWAY, "a", "e", "f", "g", "h"]);
    site.recover_ledger("rail", "rail.plan", &["e", "f", "g"]);
    let plan = site.hotels_plan("second");
    assert!(plan.contains("hotel+rail may have decided blocks") && !plan.contains(VOUCHED), "{plan}");
}

#[test]
fn no_plan_leaves_two_chains_that_can_never_merge() {
    let mut site = started(&[("a", 1, 0), ("e", 0, 3), ("saved", 0, 1)]);
    ["a", "e"].iter().for_each(|name| site.back_up(name));
    (0..5).for_each(|key| drop(site.book(&format!("k{key}"))));
    // Only settled bundles bar a merge, and a freed unit leaves only once its cancellation, and so all of these, are settled.
    site.run("account", "cancel k0 --partition hotel+rail").ok();
    let freed = "move --ledger hotel room --units 0 --all-or-none --from hotel+rail";
    eventually("the freed unit to leave", || (site.run("hotel", freed).code == 0).then_some(()));
    site.run_at(site.api("saved"), "account", "booking k4 --partition hotel+rail").ok();
    site.stop("saved");
    site.lose(&[GATEWAY, "a", "e"]);
    site.without("a", PLAN)
        .fails_with("validators of rail don't answer, and may have bundles that nobody here has: saved");
    site.without("a", &format!("{PLAN} --without saved")).ok();
    site.approve("recovery.plan", "hotel").ok();
    site.sign("a", "recovery.plan").ok();
    site.finish("recovery.plan", &["a"]).ok();
    let plan = "recover plan --config saved.validator.toml --ledger rail --out rail.plan";
    site.local(plan).fails_with("the two chains could never merge");
    site.local(&format!("{plan} --without hotel")).ok();
}

#[test]
fn each_partition_takes_the_operators_key_that_it_knows() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.back_up("a");
    site.local("keygen operator hotel --out new").ok();
    let rotate = "operator rotate --ledger hotel --card new/hotel.operator.card.json";
    site.run("hotel", &format!("{rotate} --card ../keys/hotel.operator.card.json")).ok();
    site.kill(GATEWAY);
    let config = site.read("gateway.gateway.toml");
    site.write("gateway.gateway.toml", config.replace("hotel.operator.key", "new/hotel.operator.key"));
    site.start(GATEWAY);
    site.await_ready(GATEWAY);
    site.run("hotel", rotate).ok();
    site.book("bundle");
    site.lose(&[GATEWAY, "a"]);
    site.hotels_plan("plan");
    assert!(site.approve("plan", "hotel").ok().out.contains("in force in: hotel+rail."));
    site.sign("a", "plan").fails_with("with a key that hotel+rail knows");
    site.approve("plan", "new/hotel").ok();
    site.sign("a", "plan").ok();
    site.finish("plan", &["a"]).ok();
    // The base chain's key is in force again.
    site.kill(GATEWAY);
    site.write("gateway.gateway.toml", config);
    site.start(GATEWAY);
    site.await_ready(GATEWAY);
    site.run("hotel", "stock import plan.csv --restock").ok();
    assert_eq!(site.book("after")["holds"][0]["units"], json!([1]));
}

#[test]
fn an_account_that_the_base_chain_forgot_can_be_admitted_anew_and_shut_out() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.back_up("a");
    ["old", "new"].iter().for_each(|folder| drop(site.local(&format!("keygen account voyago --out {folder}")).ok()));
    let admit = |site: &Site, ledger, folder| {
        site.run(ledger, &format!("account admit voyago --ledger {ledger} --card {folder}/voyago.account.card.json"))
            .ok()
    };
    let read = json!({"op": "read_account", "partition": "hotel+rail", "ledger": "hotel", "account": "voyago"});
    site.write("read.json", read.to_string());
    let await_suspended = |site: &Site, is_suspended: bool| {
        eventually("the account in the shared partition", || {
            let ran = Some(site.run("hotel", "send read.json --json")).filter(|ran| ran.code == 0)?;
            (ran.json()["account"]["suspended"] == is_suspended).then_some(())
        })
    };
    ["hotel", "rail"].iter().for_each(|ledger| drop(admit(&site, ledger, "old")));
    await_suspended(&site, false);
    site.lose(&[GATEWAY, "a"]);
    site.recover("plan", &["a"]);
    site.await_ready(GATEWAY);
    admit(&site, "hotel", "new");
    site.run("hotel", "account suspend voyago --ledger hotel").ok();
    await_suspended(&site, true);
}

#[test]
fn a_partition_that_still_has_a_quorum_comes_to_rest() {
    let mut site = started(&[("a", 1, 0), ("b", 1, 0), ("c", 1, 0), ("d", 1, 0), ("r", 0, 1)]);
    site.book("before");
    // After a kill, the journal would bring so young a log back.
    ["c", "d"].iter().for_each(|name| site.stop(name));
    for name in ["c", "d"] {
        std::fs::remove_dir_all(site.path(&format!("data/{name}/hotel+rail.store"))).unwrap();
        site.start(name);
    }
    site.hotels_plan("stale");
    site.run("account", "book hotel:home").ok();
    site.kill(GATEWAY);
    site.approve("stale", "hotel").ok();
    site.sign("a", "stale").fails_with("has added blocks since the plan");
    assert_eq!(site.recover("plan", &FOUR).matches("no decided block is lost").count(), 2);
    site.start(GATEWAY);
    site.await_ready(GATEWAY);
    assert_eq!(site.book("after")["holds"][0]["units"], json!([1]));
}

#[test]
fn finish_refuses_a_plan_that_another_has_replaced_or_a_returning_disk_has_overtaken() {
    let mut site = started(&[("a", 3, 0), ("saved", 1, 0), ("r", 0, 1)]);
    site.back_up("a");
    site.run("account", "book --key late hotel:home").ok();
    site.run_at(site.api("saved"), "account", "booking late --partition hotel").ok();
    site.stop("saved");
    site.lose(&[GATEWAY, "a"]);
    let sign = |site: &mut Site, plan: &str, name: &str| drop(site.sign_anew(name, plan).ok());
    for plan in ["first", "second"] {
        site.hotels_plan(plan);
        site.approve(plan, "hotel").ok();
        sign(&mut site, plan, "a");
    }
    site.finish("first", &["a"]).fails_with("finishing both would fork the ledger: a");
    site.start("saved");
    eventually("its API", || site.get("saved", "/healthz"));
    site.finish("second", &["a"]).fails_with("has come back with blocks that this plan would drop");

    site.hotels_plan("third");
    site.approve("third", "hotel").ok();
    ["a", "saved"].iter().for_each(|name| sign(&mut site, "third", name));
    site.finish("third", &["a", "saved"]).ok();
    site.await_ready(GATEWAY);
    assert_eq!(site.state("late", "hotel"), "booked");
    site.finish("second", &["a"]).fails_with("another handover has ended the epoch");
}

#[test]
fn a_gateway_refuses_a_cursor_from_dropped_blocks() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    let read_on = |site: &Site, cursor: serde_json::Value| {
        site.write("feed.json", json!({"op": "feed", "partition": "hotel", "cursor": cursor}).to_string());
        site.run("account", "send feed.json --json")
    };
    site.back_up("a");
    site.run("account", "book hotel:home").ok();
    let dropped = read_on(&site, json!("now")).ok().json()["next"].take();
    site.lose(&[GATEWAY, "a"]);
    site.recover("plan", &["a"]);
    site.await_ready(GATEWAY);
    // The second has come past two recoveries, which a lost chain had.
    for cursor in [dropped, json!("0.0.0.0.2.7")] {
        let refused = read_on(&site, cursor).exits(1);
        assert!((refused.out + &refused.err).contains("a recovery may have dropped changes"));
    }
    let fresh = read_on(&site, json!("now")).ok().json()["next"].take();
    read_on(&site, fresh).ok();
}

#[test]
fn a_new_plan_is_made_when_the_signers_of_the_last_leave_the_returning_disks_no_quorum() {
    let mut site = started(&[("a", 1, 0), ("b", 1, 0), ("r", 0, 1)]);
    site.lose(&["b"]);
    site.hotels_plan("first");
    site.approve("first", "hotel").ok();
    site.sign("a", "first").ok();
    site.return_disk("b");
    site.hotels_plan("second");
    site.approve("second", "hotel").ok();
    ["a", "b"].iter().for_each(|name| drop(site.sign_anew(name, "second").ok()));
    site.finish("second", &["a", "b"]).ok();
    site.book("after");
}

#[test]
fn no_other_plan_is_signed_while_a_finish_is_about_to_deliver_its_handovers() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.back_up("a");
    site.lose(&[GATEWAY, "a"]);
    for plan in ["first", "second"] {
        site.hotels_plan(plan);
        site.approve(plan, "hotel").ok();
    }
    site.sign("a", "first").ok();
    let network = chimera_node::read_network(&site.path("genesis.json")).unwrap();
    settle_on(&network, &PlanFile::read(&site.path("first"), &network).unwrap().plan, &[site.path("first.a")]).unwrap();
    site.kill("a");
    site.start("a");
    site.sign_anew("a", "second").fails_with("has begun to carry out another plan");
    site.finish("first", &["a"]).ok();
}

#[test]
fn newcomers_are_no_witnesses_after_a_handover_that_lost_blocks_may_have_replaced() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    site.configure_validator("new", "hotel");
    site.local("validator init --config new.validator.toml").ok();
    // The shared partition could prove the handover, so no disk may keep what that has heard.
    site.stop("r");
    site.begin_change("new=9");
    site.await_log("a", "a new validator set took over");
    ["change", GATEWAY, "a"].iter().for_each(|name| site.kill(name));
    site.forget_handover("a");
    for folder in ["store", "handovers"] {
        std::fs::remove_dir_all(site.path(&format!("data/a/hotel+rail.{folder}"))).ok();
    }
    site.local("validator backup --config a.validator.toml --to a.backup --with-damage").ok();
    site.replace_disk("a", Some("a.backup"));
    ["new", "r"].iter().for_each(|name| site.start(name));

    assert!(site.hotels_plan("first").contains("hotel may have dropped this handover"));
    site.approve("first", "hotel").ok();
    site.sign("a", "first").ok();
    site.finish("first", &["a"]).fails_with("These are missing: new");
    site.sign("new", "first").ok();
    site.finish("first", &["a", "new"]).ok();
    site.hotels_plan("second");
    assert!(site.read("second.csv").contains("hotel,home,0-99,hotel"));
}

/// `saved`, with this weight in the rail, has returned with a handover that the hotel's recovery forgot.
fn site_with_forgotten_handover(weight_in_rail: u32) -> Site {
    let mut site = started(&[("a", 9, 0), ("saved", 1, weight_in_rail), ("r", 0, 1 + 8 * weight_in_rail)]);
    site.back_up("a");
    site.stop("r");
    site.run("hotel", "validators set --ledger hotel saved=2 --force").ok();
    eventually("the shared partition's handover", || {
        let status: serde_json::Value = serde_json::from_str(&site.get("saved", "/v1/status")?.1).ok()?;
        let shared = status["partitions"].as_array()?.iter().find(|partition| partition["name"] == "hotel+rail")?;
        (shared["sides"][0]["epoch"] == 1).then_some(())
    });
    site.stop("saved");
    site.lose(&[GATEWAY, "a"]);
    site.start("r");
    site.recover("plan", &["a"]);
    site.await_ready(GATEWAY);
    site.run("hotel", "stock import plan.csv --restock").ok();
    site.book("before");
    // It meets the partner before its own ledger can tell it.
    site.stop("a");
    site.start("saved");
    site.without("r", "--version");
    site.await_log("r", "two validator sets");
    site.start("a");
    site.await_ready("a");
    site.run("account", "book hotel:home").ok();
    site
}

#[test]
fn a_disk_with_a_handover_that_a_recovery_forgot_ends_no_bundles() {
    let site = site_with_forgotten_handover(0);
    assert_eq!(
        site.run("account", "book --timeout 10 hotel:room rail:seat").code,
        0,
        "the partition's bundles have ended"
    );
}

#[test]
fn such_a_disk_of_both_ledgers_stops_bundles_only_until_it_is_emptied() {
    let mut site = site_with_forgotten_handover(1);
    site.await_unready("saved", "dropped");
    site.lose(&["saved"]);
    site.book("after");
}

#[test]
fn a_change_of_validators_does_not_count_on_one_with_dropped_blocks() {
    let mut site = started(&[("a", 3, 0), ("saved", 1, 0), ("r", 0, 1)]);
    site.back_up("a");
    site.run("account", "book --key late hotel:home").ok();
    site.run_at(site.api("saved"), "account", "booking late --partition hotel").ok();
    site.stop("saved");
    site.lose(&[GATEWAY, "a"]);
    site.recover("plan", &["a"]);
    site.start("saved");
    site.await_command("status", 0, "saved has blocks that a recovery has dropped");
    site.run("hotel", "validators set --ledger hotel a=1").exits(3);
    site.await_unready("saved", "has dropped");
    assert_eq!(site.get("saved", "/v1/checkpoint").unwrap().0, 503);

    site.run("hotel", "validators set --ledger hotel saved=0").ok();
    for how in ["--dry-run", "--key again"] {
        let ran =
            site.run("hotel", &format!("validators set --ledger hotel saved=3 --card ../keys/saved.card.json {how}"));
        assert!(ran.code == 3 && ran.out.contains("saved has blocks that a recovery has dropped"), "{ran:?}");
    }
}

#[test]
fn a_cap_that_was_changed_and_changed_back_since_the_backup_holds_no_sale_up() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    let cap =
        |site: &Site, most: u32| site.run("hotel", &format!("rules --ledger hotel --max-per-account {most} room")).ok();
    cap(&site, 2);
    site.back_up("a");
    [3, 2].into_iter().for_each(|most| drop(cap(&site, most)));
    site.lose(&[GATEWAY, "a"]);
    site.recover("plan", &["a"]);
    site.await_ready(GATEWAY);
    site.run("hotel", "stock import plan.csv --restock").ok();
    ["first", "second"].iter().for_each(|key| drop(site.book(key)));
    assert_eq!(site.run("account", "book --json hotel:room rail:seat").exits(3).json()["reason"], "max_per_account");
}

#[test]
fn a_second_plan_has_a_lost_sale_taken_out_of_the_first_ones_list() {
    let mut site = started(&[("a", 1, 0), ("r", 0, 1)]);
    let recover = |site: &mut Site, plan: &str| {
        site.lose(&[GATEWAY, "a"]);
        let shown = site.recover(plan, &["a"]);
        ["a.backup", "a.lost", "gateway.lost"].iter().for_each(|old| std::fs::remove_dir_all(site.path(old)).unwrap());
        site.await_ready(GATEWAY);
        shown.contains("an earlier recovery's lists")
    };
    let reopen_and_book = |site: &Site| {
        site.run("hotel", "reopen --ledger hotel home").ok();
        site.run("hotel", "reopen --ledger hotel --list first.closed-twice.csv").ok();
        site.run("account", "cancel early --partition hotel").ok();
        site.run("account", "book --json hotel:home").ok().json()["holds"][0]["units"].take()
    };
    site.run("account", "book --key early hotel=2:home").ok();
    site.run("hotel", "close --ledger hotel home").ok();
    site.back_up("a");
    assert!(!recover(&mut site, "first"));
    site.back_up("a");
    assert_eq!(reopen_and_book(&site), json!([0]));
    if recover(&mut site, "second") {
        site.write("first.closed-twice.csv", site.read("first.closed-twice.csv").replace("0-1", "1-1"));
    }
    assert_eq!(reopen_and_book(&site), json!([1]));
}

/// 0.3.0 kept a network of this format under rules 2 until all had consented, and those rules close no taken unit.
#[test]
fn a_shared_partition_is_recovered_under_the_latest_rules_though_nobody_has_consented() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("r", 0, 1)]);
    let mut genesis: serde_json::Value = serde_json::from_str(&site.read("genesis.json")).unwrap();
    genesis["format"] = 1.into();
    site.write("genesis.json", genesis.to_string());
    site.first_start();
    site.book("taken");
    assert!(site.run("hotel", "operator upgrade --ledger hotel").ok().out.contains("nothing to consent to"));
    site.stop("a");
    site.local("validator backup --config a.validator.toml --to a.backup").ok();
    site.lose(&[GATEWAY]);
    site.replace_disk("a", Some("a.backup"));
    site.recover("plan", &["a"]);
    site.await_ready(GATEWAY);
    site.run("account", "cancel taken --partition hotel+rail").ok();
    site.run("account", "book hotel:room rail:seat").exits(3);
    site.run("hotel", "stock import plan.csv --restock").ok();
    assert_eq!(site.book("later")["holds"][0]["units"], json!([1]));
}
