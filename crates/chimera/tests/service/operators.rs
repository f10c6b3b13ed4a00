//! An operator's commands that could lock it out, end its ledger or lose a booking.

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
