//! Recoveries on a network whose shared partitions have opened by themselves.

use std::collections::BTreeSet;

use chimera_consensus::Audit;
use chimera_store::Store;
use serde_json::{Value, json};

use crate::common::eventually;
use crate::handovers::{await_handovers, reweigh};
use crate::site::*;

const LEDGERS: [&str; 4] = ["air", "bus", "hotel", "rail"];
const UNITS: usize = 24;

/// The hotel has these validators, and `r` runs the other ledgers. Each ledger has the shared pool `seats`.
pub fn open_site(hotel: &[&str]) -> Site {
    let rows = hotel.iter().map(|&name| (name, "0,0,1,0".into())).chain([("r", "1,1,0,1".into())]);
    let mut site = Site::generate_for(&LEDGERS.join(","), &Vec::from_iter(rows));
    site.start_all();
    for ledger in LEDGERS {
        let rows = format!("ledger,pool,units,partition,shared\n{ledger},seats,0-{},{ledger},true", UNITS - 1);
        site.write("stock.csv", rows);
        site.run(ledger, "stock import stock.csv").ok();
    }
    site
}

fn bundle(key: &str, partition: &str) -> Value {
    let legs = partition.split('+').map(|ledger| json!({"ledger": ledger, "pools": ["seats"], "count": 1}));
    json!({"op": "book", "key": key, "legs": Vec::from_iter(legs)})
}

impl Site {
    pub fn book_in(&self, key: &str, partition: &str) -> Value {
        let outcome = self.settle(&bundle(key, partition));
        assert_eq!(outcome["status"], "committed", "{outcome}");
        outcome
    }

    /// Opens only the hotel's side.
    pub fn stock_suites(&self, partition: &str) {
        self.write("suites.csv", format!("ledger,pool,units,partition\nhotel,suites,0-1,{partition}"));
        self.run("hotel", "stock import suites.csv").ok();
    }

    fn plan_on(&mut self, name: &str, ledger: &str, more: &str) -> crate::common::Ran {
        eventually("its API", || self.get(name, "/healthz"));
        self.without(name, &format!("recover plan --config {name}.validator.toml --ledger {ledger} {more}"))
    }

    /// Recovers every ledger without evidence.
    fn recover_all(&mut self, round: &str) {
        self.recover_all_with(&["a"], round, "");
    }

    fn recover_all_with(&mut self, hotel: &[&str], round: &str, more: &str) {
        for (signers, ledger) in [(hotel, "hotel"), (&["r"], "rail"), (&["r"], "air"), (&["r"], "bus")] {
            eventually("its API", || self.get("r", "/healthz"));
            let file = format!("{ledger}.{round}");
            self.plan_on(signers[0], ledger, &format!("--out {file}{more}")).ok();
            self.approve(&file, ledger).ok();
            signers.iter().for_each(|name| drop(self.sign(name, &file).ok()));
            self.finish(&file, signers).ok();
        }
        self.await_ready(GATEWAY);
        LEDGERS.iter().for_each(|ledger| self.load_lists_of(ledger, round));
    }

    fn refuses_read_after(&self, after: &Value) -> bool {
        let read = json!({"op": "read_booking", "partition": "hotel+rail", "booking": "lost", "after": [after]});
        let is_clear = |answer: &Value| answer["status"] == "ok" || answer["error"]["code"] == "cursor_pruned";
        eventually("an answer", || self.post(&read).filter(is_clear))["status"] != "ok"
    }

    /// These bundles stand, and each of the hotel's other units is sold exactly once, in old partitions and in a new one.
    fn check_sells_the_rest(&self, kept: &[Value]) {
        let mut partitions = vec!["air+bus+hotel+rail"];
        for outcome in kept {
            let [key, partition] = ["key", "partition"].map(|field| outcome[field].as_str().unwrap());
            let anywhere = self.settle(&json!({"op": "read_booking", "booking": key}));
            assert_eq!(anywhere["booking"]["state"], "booked", "{anywhere}");
            let read = self.settle(&json!({"op": "read_booking", "partition": partition, "booking": key}));
            assert_eq!((&read["booking"]["state"], &read["booking"]["holds"]), (&json!("booked"), &outcome["holds"]));
            assert_eq!(self.settle(&bundle(key, partition))["holds"], outcome["holds"]);
            partitions.push(partition);
        }
        let places = (kept.len()..UNITS).zip(partitions.iter().cycle());
        let later = Vec::from_iter(places.map(|(number, at)| self.book_in(&format!("later-{number}"), at)));
        assert_eq!(self.settle(&bundle("one-too-many", "hotel"))["reason"], "sold_out");
        let mut sold = BTreeSet::new();
        for hold in kept.iter().chain(&later).flat_map(|outcome| outcome["holds"].as_array().unwrap()) {
            assert!(sold.insert((hold["ledger"].to_string(), hold["units"].to_string())), "{hold} is sold twice");
        }
    }
}

#[test]
fn partners_show_the_sides_that_have_opened_since_the_backup() {
    let hotel = ["a", "b", "c", "d"];
    let mut site = open_site(&hotel);
    let mut kept = vec![site.book_in("old", "hotel+rail")];
    site.stock_suites("air+bus+hotel");
    site.back_up("a");
    kept.push(site.book_in("lost", "air+hotel"));
    site.run("hotel", "validators set --ledger hotel a=2 b=2 c=2 d=2").ok();
    site.run("bus", "validators set --ledger bus r=2").ok();
    kept.extend([site.book_in("newer", "hotel+rail"), site.book_in("newest", "bus+hotel+rail")]);
    site.lose(&["a", "b", "c", "d", GATEWAY]);

    let plan = site.plan_on("a", "hotel", "--out hotel.plan").ok().out;
    assert!(plan.contains("It takes in air+hotel,") && plan.contains("It takes in bus+hotel+rail,"), "{plan}");
    site.carry_through("hotel", &hotel[..3]);
    site.await_ready(GATEWAY);
    site.load_lists("hotel");
    // The one that hasn't signed runs those sides too, and is needed now.
    site.await_command("status --stop a", 0, "");
    site.kill("a");
    site.check_sells_the_rest(&kept);
    site.run("account", "book air:seats bus:seats hotel:suites").ok();
    assert!(!site.path("data/b/air+hotel.hotel.reclaimed").exists());
}

#[test]
fn an_archive_keeps_every_side_of_its_ledger() {
    let mut site = open_site(&["a", "b"]);
    let mut kept = vec![site.book_in("before", "hotel+rail")];
    site.add_archive("vault", "hotel");
    site.stock_suites("bus+hotel");
    site.run("hotel", "validators set --ledger hotel a=2").ok();
    site.run("air", "validators set --ledger air r=2").ok();
    kept.push(site.book_in("after", "air+hotel"));
    kept.iter().for_each(|outcome| site.await_archived("vault", outcome));
    let copied = site.local("archive copy --config vault.archive.toml --to copy").ok().out;
    assert!(["air+hotel:", "bus+hotel:", "hotel+rail:"].iter().all(|name| copied.contains(name)), "{copied}");

    site.stop("vault");
    site.lose(&["a", "b", GATEWAY]);
    site.plan_on("a", "hotel", "--out hotel.plan --evidence copy").ok();
    site.carry_through("hotel", &["a", "b"]);
    site.await_ready(GATEWAY);
    site.load_lists("hotel");
    site.check_sells_the_rest(&kept);
    site.start("vault");
    site.await_archived("vault", &site.run("account", "book --json bus:seats hotel:suites").ok().json());
}

#[test]
fn evidence_brings_back_partitions_that_all_of_their_ledgers_have_lost() {
    let mut site = open_site(&["a"]);
    ["a", "r"].iter().for_each(|name| site.back_up(name));
    let logged = site.book_in("logged", "hotel+rail");
    site.stop(GATEWAY);
    site.replace_disk(GATEWAY, None);
    std::fs::rename(site.path("gateway.lost"), site.path("shop")).unwrap();
    site.await_ready(GATEWAY);
    let certified = site.book_in("certified", "air+hotel");
    site.write("order.json", certified.to_string());
    site.lose(&["a", "r", GATEWAY]);

    for (name, ledger) in [("a", "hotel"), ("r", "rail"), ("r", "air"), ("r", "bus")] {
        eventually("its API", || site.get("r", "/healthz"));
        site.plan_on(name, ledger, &format!("--out {ledger}.plan --evidence shop --evidence order.json")).ok();
        site.carry_through(ledger, &[name]);
    }
    site.await_ready(GATEWAY);
    LEDGERS.iter().for_each(|ledger| site.load_lists(ledger));
    site.check_sells_the_rest(&[logged, certified]);
}

#[test]
fn the_token_of_a_bundle_is_refused_once_a_recovery_has_lost_its_partition() {
    let mut site = open_site(&["a"]);
    ["a", "r"].iter().for_each(|name| site.back_up(name));
    let lost = site.book_in("lost", "hotel+rail");
    site.lose(&["a", "r", GATEWAY]);
    site.recover_all("plan");
    let is_refused = |after| site.refuses_read_after(after);
    assert_eq!([&lost["token"], &lost["certificate"]].map(is_refused), [true; 2]);
    let new = Vec::from_iter((0..8).map(|number| site.book_in(&format!("new-{number}"), "hotel+rail")));
    let cited = [&lost["token"], &lost["certificate"], &new[0]["token"], &new[7]["token"]];
    assert_eq!(cited.map(is_refused), [true, true, false, false]);
}

#[test]
fn late_evidence_brings_back_the_bundles_of_partitions_whose_openings_a_recovery_has_lost() {
    const ALL: [(&str, &str); 3] = [("a", "hotel"), ("r", "rail"), ("r", "air")];
    let mut site = open_site(&["a"]);
    ["a", "r"].iter().for_each(|name| site.back_up(name));
    let mut kept = vec![site.book_in("logged", "hotel+rail")];
    site.stop(GATEWAY);
    site.replace_disk(GATEWAY, None);
    std::fs::rename(site.path("gateway.lost"), site.path("shop")).unwrap();
    site.await_ready(GATEWAY);
    kept.push(site.book_in("certified", "air+hotel"));
    site.write("order.json", kept[1].to_string());
    site.lose(&["a", "r", GATEWAY]);
    site.recover_all("first");
    // So only one of the two opens again by itself.
    let legs = ["air", "hotel"].map(|ledger| json!({"ledger": ledger, "pools": ["seats"], "units": [UNITS - 1]}));
    let newer = site.settle(&json!({"op": "book", "key": "newer", "legs": legs}));
    assert_eq!(newer["status"], "committed");
    site.run("account", "cancel newer --partition air+hotel").ok();

    site.stop(GATEWAY);
    for step in ["halt", "late"] {
        for (name, ledger) in ALL {
            ["a", "r"].iter().for_each(|name| drop(eventually("its API", || site.get(name, "/healthz"))));
            let file = format!("{ledger}.{step}");
            site.plan_on(name, ledger, &format!("--out {file} --evidence shop --evidence order.json")).ok();
            site.approve(&file, ledger).ok();
            match (site.sign(name, &file), step) {
                (signed, "halt") => signed.fails_with("must first come to rest"),
                (signed, _) => drop(signed.ok()),
            }
        }
    }
    ALL.iter().for_each(|(name, ledger)| drop(site.finish(&format!("{ledger}.late"), &[name]).ok()));
    site.start(GATEWAY);
    site.await_ready(GATEWAY);
    ALL.iter().for_each(|(_, ledger)| site.load_lists_of(ledger, "late"));
    site.check_sells_the_rest(&kept);
    site.plan_on("a", "hotel", "--out again.plan --evidence shop --evidence order.json")
        .fails_with("needs no recovery");
}

/// Loses every disk after a bundle has opened its partition since a recovery from the same backups. Returns that bundle.
fn lost_twice(hotel: &[&str], without_last_votes: &[&str]) -> (Site, Value) {
    let (mut site, all) = (open_site(hotel), [hotel, &["r", GATEWAY]].concat());
    ["a", "r"].iter().for_each(|name| site.back_up(name));
    site.lose(&all);
    site.recover_all_with(hotel, "first", "");
    let lost = site.book_in("lost", "hotel+rail");
    site.stop(GATEWAY);
    for name in &all {
        std::fs::remove_dir_all(site.path(&format!("{name}.lost"))).unwrap();
    }
    let validators = &all[..all.len() - 1];
    validators.iter().for_each(|name| site.kill(name));
    for name in validators {
        if without_last_votes.contains(name) {
            std::fs::remove_dir_all(site.path(&format!("data/{name}.votes"))).unwrap();
        }
        site.replace_disk(name, ["a", "r"].contains(name).then_some(&format!("{name}.backup")));
    }
    site.replace_disk(GATEWAY, None);
    (site, lost)
}

#[test]
#[should_panic(expected = "takes no bundle")]
fn a_partition_opens_again_although_the_last_votes_have_its_opening_between_two_recoveries() {
    let (mut site, _) = lost_twice(&["a"], &[]);
    site.recover_all("second");
    let mut answers = (0..3).filter_map(|_| site.post(&bundle("next", "hotel+rail")));
    assert!(answers.any(|answer| answer["status"] == "committed"), "the combination takes no bundle");
}

#[test]
fn a_gateways_disk_restores_an_opening_between_two_recoveries_even_after_a_plan_without_it() {
    let (mut site, lost) = lost_twice(&["a", "b"], &[]);
    eventually("its API", || site.get("r", "/healthz"));
    site.plan_on("a", "hotel", "--out discarded").ok();
    site.recover_all_with(&["a", "b"], "second", " --evidence gateway.lost");
    site.check_sells_the_rest(&[lost]);
}

#[test]
fn another_recovery_starts_a_partition_that_the_last_votes_have_stalled() {
    let (mut site, _) = lost_twice(&["a"], &[]);
    site.recover_all("second");
    assert!(site.post(&bundle("next", "hotel+rail")).is_none_or(|answer| answer["status"] != "committed"));
    site.stop(GATEWAY);
    let plans = [("a", "hotel"), ("r", "rail")].map(|(name, ledger)| {
        // The base chain still runs, so the first plan may only bring it to rest.
        let is_finished = |round: &&str| {
            let file = format!("{ledger}.{round}");
            site.plan_on(name, ledger, &format!("--out {file}")).ok();
            site.approve(&file, ledger).ok();
            let (signed, has_signed) = (site.sign(name, &file), site.path(&format!("{file}.{name}")).exists());
            match has_signed {
                true => drop(site.finish(&file, &[name]).ok()),
                false => signed.fails_with("to rest"),
            }
            has_signed
        };
        (ledger, ["third", "fourth"].into_iter().find(is_finished).expect("no plan is signed"))
    });
    site.start(GATEWAY);
    site.await_ready(GATEWAY);
    plans.iter().for_each(|(ledger, round)| site.load_lists_of(ledger, round));
    site.check_sells_the_rest(&[site.book_in("next", "hotel+rail")]);
}

#[test]
fn a_bundle_of_an_opening_between_two_recoveries_from_one_backup_is_known_to_be_lost() {
    let (mut site, lost) = lost_twice(&["a"], &["a", "r"]);
    site.recover_all("second");
    let last = Vec::from_iter((0..8).map(|number| site.book_in(&format!("new-{number}"), "hotel+rail"))).remove(7);
    let cited = [&lost["token"], &lost["certificate"], &last["token"], &last["certificate"]];
    assert_eq!(cited.map(|after| site.refuses_read_after(after)), [true, true, false, false]);
    site.write("order.json", lost.to_string());
    let plan = site.plan_on("a", "hotel", "--out late.plan --evidence order.json").ok().out;
    assert!(plan.contains("bookings that an earlier recovery has lost"), "{plan}");
}

#[test]
fn a_backup_fails_if_an_opened_partition_has_lost_the_handovers_before_its_snapshot() {
    let mut site = open_site(&["a"]);
    site.book_in("first", "hotel+rail");
    reweigh(&site, 1);
    await_handovers(&site);
    site.bring_snapshot("hotel+rail", "hotel");
    eventually("a snapshot", || {
        let audit = Audit::of(&mut Store::open_read_only(&site.path("data/a/hotel+rail.store")).ok()?).ok()?;
        audit.anchors.iter().any(|set| set.epoch == 1).then_some(())
    });
    site.back_up("a");
    site.stop("a");
    std::fs::remove_dir_all(site.path("data/a/hotel+rail.handovers")).unwrap();
    site.local("validator backup --config a.validator.toml --to second").fails_with("a handover of hotel+rail");
}

#[test]
fn a_plan_needs_every_partners_word_and_a_signer_refuses_one_that_omits_a_side() {
    let mut site = open_site(&["a"]);
    site.back_up("a");
    site.book_in("lost", "air+hotel");
    site.lose(&["a", GATEWAY]);
    site.stop("r");
    site.plan_on("a", "hotel", "--without rail").fails_with("lost blocks may have sold units there: air, bus.");
    site.plan_on("a", "hotel", "--out blind.plan --without air --without bus --without rail").ok();
    site.start("r");
    eventually("its API", || site.get("r", "/healthz"));
    site.approve("blind.plan", "hotel").ok();
    site.sign("a", "blind.plan").fails_with("the plan omits the opening of air+hotel");
}

#[test]
fn a_validator_signs_for_sides_that_a_lost_handover_has_kept_it_from_starting() {
    let mut site = open_site(&["a", "b"]);
    let kept = site.book_in("old", "hotel+rail");
    site.back_up("a");
    site.run("hotel", "validators set --ledger hotel a=2").ok();
    ["a", "b"].iter().for_each(|name| site.kill(name));
    site.lose(&[GATEWAY]);
    site.replace_disk("a", Some("a.backup"));
    site.kill("a");
    // So it hears of the handover before it has fetched any block.
    site.replace_disk("b", None);

    site.local("recover plan --config a.validator.toml --ledger hotel --out hotel.plan").ok();
    site.start("a");
    eventually("its API", || site.get("a", "/healthz"));
    site.carry_through("hotel", &["a", "b"]);
    site.load_lists("hotel");
    site.check_sells_the_rest(&[kept]);
}

#[test]
fn a_partner_on_an_old_backup_tells_a_planner_that_has_joined_since() {
    let mut site = open_site(&["a"]);
    site.book_in("old", "hotel+rail");
    site.back_up("r");
    site.add_validator("new", "hotel", true);
    site.run("hotel", "validators set --ledger hotel new=1 --card new.card.json --force").ok();
    site.await_ready("new");
    [GATEWAY, "a", "new", "r"].iter().for_each(|name| site.stop(name));
    site.replace_disk("r", Some("r.backup"));

    let config = chimera_gateway::ValidatorConfig::read(&site.path("new.validator.toml")).unwrap().node;
    let [hotel, rail] = [2, 3];
    let mut shown = chimera_node::Shown::new(&config, hotel).unwrap();
    shown.read_lineages(&config.data_dir).unwrap();
    eventually("its answer", || (!shown.ask_around().unwrap().contains(&rail)).then_some(()));
    assert_eq!(
        Vec::from_iter(shown.sides().map(|(side, _)| shown.network.partition_name(side).to_string())),
        ["hotel+rail"]
    );
}

#[test]
#[should_panic(expected = "takes no bundle")]
fn a_partner_that_was_given_up_returns_to_a_partition_that_the_plan_has_missed() {
    let mut site = open_site(&["a"]);
    site.back_up("a");
    site.book_in("lost", "air+hotel");
    site.lose(&["a", GATEWAY]);
    site.stop("r");
    site.plan_on("a", "hotel", "--out hotel.plan --without air --without bus --without rail").ok();
    site.carry_through("hotel", &["a"]);
    site.start("r");
    site.await_ready(GATEWAY);
    site.load_lists("hotel");
    site.book_in("elsewhere", "hotel+rail");
    let mut answers = (0..3).filter_map(|_| site.post(&bundle("next", "air+hotel")));
    assert!(answers.any(|answer| answer["status"] == "committed"), "the combination takes no bundle");
}

#[test]
fn a_late_plan_takes_in_the_partition_that_was_missed_once_the_partner_is_back() {
    let mut site = open_site(&["a"]);
    site.back_up("a");
    let lost = site.book_in("lost", "air+hotel");
    site.lose(&["a", GATEWAY]);
    site.stop("r");
    site.plan_on("a", "hotel", "--out hotel.plan --without air --without bus --without rail").ok();
    site.carry_through("hotel", &["a"]);
    site.start("r");
    site.await_ready(GATEWAY);
    site.load_lists("hotel");

    site.stop(GATEWAY);
    for file in ["hotel.halt", "hotel.late"] {
        eventually("its API", || site.get("r", "/healthz"));
        let plan = site.plan_on("a", "hotel", &format!("--out {file}")).ok().out;
        assert!(plan.contains("It takes in air+hotel,"), "{plan}");
        site.approve(file, "hotel").ok();
        match (site.sign("a", file), file) {
            (signed, "hotel.halt") => signed.fails_with("must first come to rest"),
            (signed, _) => drop(signed.ok()),
        }
    }
    site.finish("hotel.late", &["a"]).ok();
    site.start(GATEWAY);
    site.await_ready(GATEWAY);
    site.load_lists_of("hotel", "late");
    // The side is an epoch behind, and must catch up.
    site.run("hotel", "validators set --ledger hotel a=2").ok();
    site.check_sells_the_rest(&[lost]);
}

#[test]
fn a_gateways_disk_keeps_the_unit_of_a_bundle_with_a_partner_that_is_given_up() {
    let mut site = open_site(&["a"]);
    site.back_up("a");
    let lost = site.book_in("lost", "air+hotel");
    site.stop(GATEWAY);
    site.replace_disk(GATEWAY, None);
    site.lose(&["a"]);
    site.stop("r");
    site.plan_on("a", "hotel", "--out hotel.plan --without air --without bus --without rail --evidence gateway.lost")
        .ok();
    site.carry_through("hotel", &["a"]);
    site.start("r");
    site.await_ready(GATEWAY);
    site.load_lists("hotel");
    for number in 1..UNITS {
        assert_ne!(site.book_in(&format!("later-{number}"), "hotel")["holds"][0]["units"], lost["holds"][1]["units"]);
    }
}
