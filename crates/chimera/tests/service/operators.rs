//! An operator's commands that could lock it out, end its ledger or lose a booking.

use std::time::Duration;

use rustix::process::Signal;

use crate::common::*;
use crate::site::*;

#[test]
fn admitting_a_wrong_account_key_can_be_undone() {
    let mut site = Site::up(&["a"]);
    site.local("keygen account marketplace --out wrong").ok();
    let admit = |site: &Site, keys| {
        site.run(
            "hotel",
            &format!("account admit marketplace --ledger hotel --card {keys}/marketplace.account.card.json"),
        )
    };
    admit(&site, "wrong").ok();
    site.kill(GATEWAY);
    site.start(GATEWAY);
    admit(&site, "../keys").ok();
    site.run("account", "book hotel:home").ok();
}

#[test]
fn a_gateway_that_slept_through_a_change_of_all_validators_needs_a_seed_in_only_one_ledger() {
    let mut site = Site::up(&["a"]);
    site.add_validator("h", "hotel", true);
    site.add_validator("r", "rail", true);
    site.add_gateway("sleeper");
    site.run("hotel", "validators set --ledger hotel a=0 h=1 --card h.card.json").ok();
    site.run("rail", "validators set --ledger rail a=0 r=1 --card r.card.json").ok();
    site.book("b");
    eventually("the old key to retire", || {
        (site.run("hotel", "status --retired ../keys/a.card.json").code == 0).then_some(())
    });
    site.kill("a");

    let card = &serde_json::from_str::<serde_json::Value>(&site.read("h.card.json")).unwrap()["validator"];
    let seeds = format!("[node]\nseeds = [{{ identity = {}, address = {} }}]", card["identity"], card["address"]);
    site.write("sleeper.gateway.toml", site.read("sleeper.gateway.toml").replace("[node]", &seeds));
    site.start("sleeper");
    site.await_ready("sleeper");
    site.run_at(site.api("sleeper"), "account", "pool seat --ledger rail --partition rail").ok();
}

#[test]
fn a_change_that_leaves_no_running_quorum_is_refused() {
    let mut site = Site::up(&FOUR);
    site.configure_validator("absent", "hotel");
    site.add_validator("lost", "hotel", false);
    site.add_validator("unwilling", "rail", true);
    site.add_validator("sound", "hotel", true);
    let set = |site: &Site, name: &str, weight| {
        site.run("hotel", &format!("validators set --ledger hotel {name}={weight} --card {name}.card.json"))
    };
    for (name, why) in
        [("absent", "doesn't answer"), ("lost", "started without `init`"), ("unwilling", "doesn't answer")]
    {
        let refused = set(&site, name, 2).exits(3);
        assert!(refused.out.contains(&format!("{name} {why}")), "{refused:?}");
    }
    site.kill("d");
    site.run("hotel", "validators set --ledger hotel c=0").exits(3);
    site.run("hotel", "validators set --ledger hotel d=2").exits(3);
    site.local("keygen validator c --region eu --address localhost:1 --out next").ok();
    site.run("hotel", "validators rotate --ledger hotel --card next/c.card.json").exits(3);
    assert!(set(&site, "sound", 9).ok().out.contains("now has validator set 1"));
    site.book("b");
}

#[test]
fn members_that_miss_one_roll_call_are_no_reason_to_refuse_a_change() {
    let site = Site::up(&FOUR);
    for change in ["--require-overlap", "d=2"] {
        ["c", "d"].iter().for_each(|name| site.signal(name, Signal::STOP));
        site.await_command("status", 0, "hotel has no quorum");
        let words =
            format!("validators set --ledger hotel {change} --genesis genesis.json --token-file ../hotel.token");
        let (folder, words) = (site.path(""), format!("{words} --url http://{}", site.api(GATEWAY)));
        let command = std::thread::spawn(move || run(&folder, words.split(' ')));
        std::thread::sleep(Duration::from_secs(2));
        ["c", "d"].iter().for_each(|name| site.signal(name, Signal::CONT));
        command.join().unwrap().ok();
    }
}

#[test]
fn a_partition_that_the_gateway_has_no_word_of_is_not_said_to_have_handed_over() {
    let mut site = Site::up(&["a"]);
    site.kill(GATEWAY);
    let config = site.read("gateway.gateway.toml").replace("[node]", "[node]\npartitions = ['hotel']");
    site.write("gateway.gateway.toml", config);
    site.start(GATEWAY);
    site.await_ready(GATEWAY);
    let report = site.run("hotel", "validators set --ledger hotel a=2 --force --json").ok().json();
    assert_eq!(report["handed_over"], false);
}

#[test]
fn old_validators_are_needed_until_their_successors_have_the_data() {
    let mut site = Site::up(&["a"]);
    let booked = site.book("b");
    site.configure_validator("next", "hotel,rail");
    site.local("validator init --config next.validator.toml").ok();
    for ledger in ["hotel", "rail"] {
        site.run(ledger, &format!("validators set --ledger {ledger} a=0 next=1 --card next.card.json --force")).ok();
    }
    let retired = "status --retired ../keys/a.card.json";
    for question in [retired, "status --stop a"] {
        site.run("hotel", question).exits(3);
    }
    site.start("next");
    site.await_command(retired, 0, "is retired");
    site.kill("a");
    let read = site.run_at(site.api("next"), "account", "booking b --partition hotel+rail --json").ok().json();
    assert_eq!(read["booking"]["holds"], booked["holds"]);
}

#[test]
fn a_change_can_be_repeated_with_its_key() {
    let mut site = Site::generate_with(&[("a", 3, 1), ("b", 1, 0)]);
    site.first_start();
    site.add_validator("r", "hotel,rail", true);
    site.run("rail", "validators set --ledger rail r=1 --card r.card.json").ok();
    let set =
        |change: &str| site.run("hotel", &format!("validators set --ledger hotel {change} --key {change} --json"));
    for _ in 0..2 {
        assert_eq!(["b=0", "r=1", "r=2"].map(|change| set(change).ok().json()["epoch"].clone()), [1, 2, 3]);
    }
    set("never=0").fails_with("never is not a validator of hotel");
    assert_eq!(
        site.run("hotel", "validators set --ledger hotel r=3 --key r=1 --json").json()["error"]["code"],
        "key_reused"
    );
}
