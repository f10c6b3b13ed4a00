//! `chimera amend` changes only what was selected, and its repeat changes nothing more.

use serde_json::{Value, json};

use crate::common::Ran;
use crate::site::*;

/// The doubles and suites of the last night of July and the first two of August.
fn hotel() -> Site {
    let site = Site::up(&["a"]);
    let rows = ["07-31", "08-01", "08-02"].map(|day| format!("hotel,D/{day},1-9,hotel\nhotel,S/{day},1-5,hotel\n"));
    site.write("stock.csv", format!("ledger,pool,units,partition\n{}", rows.concat()));
    site.run("hotel", "stock import stock.csv").ok();
    site
}

fn book(site: &Site, key: &str, legs: &[(&[&str], u16)]) {
    let legs =
        Vec::from_iter(legs.iter().map(|(pools, room)| json!({"ledger": "hotel", "pools": pools, "units": [room]})));
    site.write("op.json", json!({"op": "book", "key": key, "legs": legs}).to_string());
    site.run("account", "send op.json").ok();
}

fn rooms(site: &Site, key: &str) -> String {
    let read = site.run("account", &format!("booking {key} --partition hotel --json")).ok().json();
    let room = |hold: &Value| format!("{}:{}", hold["pool"].as_str().unwrap(), hold["units"][0]);
    Vec::from_iter(read["booking"]["holds"].as_array().unwrap().iter().map(room)).join(" ")
}

fn amend(site: &Site, words: &str) -> Ran {
    site.run("hotel", &format!("amend --ledger hotel --reason leak {words}"))
}

#[test]
fn a_repeat_leaves_the_held_replacements_of_the_legs_that_it_has_served() {
    let site = hotel();
    site.run("hotel", "rules --ledger hotel --prefix D/ --cancel-until 2020-01-01T00:00:00Z").ok();
    for (key, room, change, legs) in [
        ("waived", 1, "--waive", "hotel:home hotel=keep1"),
        ("marked", 2, "--mark used", "hotel=keep0 hotel=keep1 hotel:home"),
    ] {
        // The second leg keeps its deadline.
        book(&site, key, &[(&["D/08-01"], room), (&["D/08-02"], room)]);
        let words = format!("D/08-01 --units {room} {change}");
        assert_eq!(amend(&site, &words).ok().out, "Amended 1 leg.\n");
        let held = format!("book --key {key}-2 --replaces {key} --hold-ms 600000 {legs}");
        site.run("account", &held).ok();
        let said = amend(&site, &words).out;
        site.run("account", &format!("confirm {key}-2 --partition hotel")).ok();
        assert!(said.starts_with("Amended 0 legs.") && said.ends_with("needed no change.\n"), "{said}");
    }
}

#[test]
fn a_guest_keeps_her_room_in_the_nights_that_are_not_selected() {
    let site = hotel();
    book(&site, "fits", &[(&["D/07-31", "D/08-01"], 5)]);
    book(&site, "stays", &[(&["D/07-31", "D/08-01"], 8)]);
    book(&site, "within", &[(&["D/08-01", "D/08-02"], 9)]);
    let ran = amend(&site, "--prefix D/08 --to S/08 --same-units");
    let now = ["fits", "stays", "within"].map(|key| rooms(&site, key));
    assert_eq!(now, ["D/07-31:5 S/08-01:5", "D/07-31:8 D/08-01:8", "S/08-01:1 S/08-02:1"]);
    assert!(ran.exits(3).out.contains("stays of marketplace in hotel, leg 0 is left"));
}

#[test]
fn no_stay_loses_a_night_and_an_unclear_command_closes_nothing() {
    let site = hotel();
    book(&site, "anna", &[(&["D/08-01", "D/08-02"], 1)]);
    for (words, why) in [
        ("D/08-01 D/08-02 --to S/08-01 --to S/08-02", "which of several named pools"),
        ("--containing 0 --to 1", "more than once"),
        ("D/08-01 --to D/08-01 --keep-open", "at each repeat"),
    ] {
        amend(&site, words).fails_with(why);
    }
    site.run("hotel", "retire --ledger hotel S/07-31").ok();
    assert!(amend(&site, "D/08-01 --to S/07-31").exits(3).err.contains("every new pool is retired"));
    book(&site, "ben", &[(&["D/08-01", "D/08-02"], 2)]);
    assert!(amend(&site, "D/08-01 --to D/08-02").exits(3).out.contains("it has the new pool already"));
    assert_eq!(rooms(&site, "anna"), "D/08-01:1 D/08-02:1");
}

#[test]
fn a_final_error_is_not_called_pending() {
    let site = hotel();
    book(&site, "anna", &[(&["D/08-01"], 1)]);
    let token = site.local("token add --file tokens.toml --operator hotel --read-only").ok().out;
    site.write("../reader.token", token);
    crate::common::eventually("the token", || {
        (site.run("reader", "bookings --ledger hotel D/08-01").code == 0).then_some(())
    });
    let said = site.run("reader", "amend --ledger hotel D/08-01 --waive --reason late").exits(1).err;
    assert!(said.contains("unauthorized"), "{said}");
}

#[test]
fn a_repeat_with_its_key_tries_the_refused_legs_and_leaves_a_mark_that_was_lifted_since() {
    let site = hotel();
    book(&site, "anna", &[(&["D/08-01"], 1)]);
    site.run("account", "book --key ben --hold-ms 600000 hotel:D/08-01").ok();
    let first = amend(&site, "D/08-01 --mark used").exits(3);
    let key = first.err.lines().find_map(|line| line.strip_prefix("Sending with --key ")).expect("it names its key");
    assert!(first.out.contains(&format!("repeat the command with --key {key}")), "{first:?}");
    let repeat = || amend(&site, &format!("D/08-01 --mark used --key {key}"));
    repeat().exits(3);
    amend(&site, "--partition hotel --account marketplace --booking anna --leg 0 --mark=").ok();
    site.run("account", "confirm ben --partition hotel").ok();
    repeat().ok();
    let mark = |key| {
        let read = site.run("account", &format!("booking {key} --partition hotel --json")).ok().json();
        read["booking"]["legs"][0]["mark"].clone()
    };
    assert_eq!(["anna", "ben"].map(mark), [Value::Null, json!("used")]);
}

#[test]
fn a_planned_move_does_not_undo_one_that_came_between() {
    let site = hotel();
    book(&site, "anna", &[(&["D/08-01", "D/08-02"], 1)]);
    site.write("planned.json", amend(&site, "D/08-01 --to S/08-01 --keep-open --dry-run --json").ok().out);
    amend(&site, "D/08-02 --to S/08-02 --keep-open").ok();
    site.run("hotel", "send planned.json").exits(3);
    assert_eq!(rooms(&site, "anna"), "D/08-01:1 S/08-02:1");
    amend(&site, "D/08-01 --to S/08-01 --keep-open").ok();
    assert_eq!(rooms(&site, "anna"), "S/08-01:1 S/08-02:1");
}

#[test]
fn a_repeat_does_not_waive_again_what_a_replacement_has_kept() {
    let site = hotel();
    site.run("hotel", "rules --ledger hotel --prefix D/ --cancel-until 2020-01-01T00:00:00Z").ok();
    book(&site, "first", &[(&["D/08-01"], 1)]);
    amend(&site, "D/08-01 --waive --key w").ok();
    site.run("account", "book --key second --replaces first hotel=keep0 hotel:home").ok();
    site.run("account", "book --key third --replaces second --hold-ms 600000 hotel:home").ok();
    amend(&site, "D/08-01 --waive --key w").exits(3);
    site.run("account", "confirm third --partition hotel").ok();
}

#[test]
fn a_repeat_leaves_the_bookings_that_came_after_the_first_run() {
    let site = hotel();
    book(&site, "early", &[(&["D/08-01"], 1)]);
    amend(&site, "D/08-01 --to S/08-01 --keep-open --key k").ok();
    book(&site, "late", &[(&["D/08-01"], 2)]);
    amend(&site, "--partition hotel --account marketplace --booking early --leg 0 --to D/08-01 --to-units 3").ok();
    assert!(amend(&site, "D/08-01 --to S/08-01 --keep-open --key k").exits(3).out.contains("needs another key"));
    assert_eq!(["early", "late"].map(|key| rooms(&site, key)), ["D/08-01:3", "D/08-01:2"]);
}

#[test]
fn nor_does_a_planned_mark_follow_a_leg_that_has_moved() {
    let site = hotel();
    book(&site, "anna", &[(&["D/08-01"], 1)]);
    site.write("planned.json", amend(&site, "D/08-01 --mark used --dry-run --json").ok().out);
    amend(&site, "D/08-01 --to S/08-01").ok();
    site.run("hotel", "send planned.json").exits(3);
    site.run("account", "cancel anna --partition hotel").ok();
}

#[test]
fn a_run_that_a_dark_partner_leaves_unfinished_is_pending_under_the_key_that_it_has_printed() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.book("trip");
    site.kill("r");
    assert!(amend(&site, "room --waive --timeout 3").exits(4).err.contains("repeat the command with --key"));
}

#[test]
fn a_retired_night_that_is_not_selected_bars_no_move() {
    let site = hotel();
    book(&site, "anna", &[(&["D/07-31", "D/08-01"], 1)]);
    site.run("hotel", "retire --ledger hotel D/07-31").ok();
    amend(&site, "D/08-01 --to S/08-01");
    assert_eq!(rooms(&site, "anna"), "D/07-31:1 S/08-01:1", "the stay hasn't moved");
}

#[test]
fn a_guest_in_the_house_moves_for_the_nights_that_are_left() {
    let site = hotel();
    book(&site, "gone", &[(&["D/07-31"], 9)]);
    book(&site, "anna", &[(&["D/07-31", "D/08-01", "D/08-02"], 8)]);
    book(&site, "ben", &[(&["D/08-01", "D/08-02"], 2)]);
    site.run("hotel", "retire --ledger hotel --containing /07-31").ok();
    for said in ["Amended 1 leg.\n", "Amended 0 legs.\n"] {
        assert_eq!(amend(&site, "--prefix D/ --units 8-9 --to S/ --same-units").ok().out, said);
    }
    site.run("hotel", "close --ledger hotel D/08-02").ok();
    amend(&site, "D/08-01 --to S/08-01").ok();
    let now = ["gone", "anna", "ben"].map(|key| rooms(&site, key));
    assert_eq!(now, ["D/07-31:9", "D/07-31:8 S/08-01:1 S/08-02:1", "S/08-01:2 D/08-02:2"]);
}

#[test]
fn a_leg_that_finds_no_units_in_its_partition_is_told_of_those_in_others() {
    let site = hotel();
    book(&site, "anna", &[(&["D/08-01"], 1)]);
    for words in ["D/08-01", "--partition hotel --account marketplace --booking anna --leg 0 --count 1"] {
        let ran = amend(&site, &format!("{words} --to room")).exits(3);
        assert!(ran.err.contains("room: 100 units free in hotel+rail"), "{ran:?}");
    }
}

#[test]
fn past_nights_that_only_the_base_chain_has_pruned_bar_no_pattern() {
    let mut site = Site::generate(&["a"]);
    site.set_clocks_back(80);
    site.first_start();
    let past = (0..256).flat_map(|night| ["D", "S"].map(|kind| format!("hotel,{kind}/past/{night},0-0,hotel+rail\n")));
    // The newest 8,192 are never pruned.
    let others = (0..8_400).map(|pool| format!("hotel,other/{pool},0-0,hotel\n"));
    let coming = ["D", "S"].map(|kind| format!("hotel,{kind}/next,1-1,hotel\n")).concat();
    for rows in [String::from_iter(past), String::from_iter(others), coming] {
        site.write("pools.csv", format!("ledger,pool,units,partition\n{rows}"));
        site.run("hotel", "stock import pools.csv").ok();
    }
    book(&site, "anna", &[(&["D/next"], 1)]);
    site.run("hotel", "retire --ledger hotel --containing /past/").ok();
    site.await_pruning_of("D/past/99");

    assert!(site.run("hotel", "revoke --ledger hotel --prefix D/ --dry-run").ok().out.contains("anna"));
    assert!(amend(&site, "--prefix D/ --to X/").exits(3).err.contains("1 unknown pool"));
    amend(&site, "--prefix D/ --waive").ok();
    amend(&site, "--prefix D/ --to S/").ok();
    assert_eq!(rooms(&site, "anna"), "S/next:1");
}
