//! A ledger takes on no partner and no validators that would leave one of its opened partitions without a quorum.

use serde_json::Value;

use crate::common::{Ran, eventually};
use crate::site::*;

const HOTELS: &str = "hotel-gateway";

#[track_caller]
fn assert_says(ran: Ran, text: &str) {
    assert!(ran.code != 0 && (ran.out.contains(text) || ran.err.contains(text)), "{ran:?}");
}

#[test]
fn a_quorum_must_be_able_to_take_each_charter_of_the_ledger() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("r", 1, 1)]);
    site.start_all();
    site.add_gateway_with(HOTELS, "--operator-key hotel=hotel.operator.key");
    site.start(HOTELS);
    site.await_ready(HOTELS);
    for (name, number, file) in [("coach", 77, "coach"), ("ferry", 77, "ferry"), ("coach", 78, "namesake")] {
        site.write_charter(name, "../keys/a", &format!("--number {number}"), file).ok();
    }
    site.run("rail", "partners allow coach.json --ledger rail").ok();
    site.await_log("r", "the network has grown");
    let hotel = |words: &str| site.run_at(site.api(HOTELS), "hotel", &format!("{words} --ledger hotel"));
    assert_says(hotel("partners allow ferry.json"), "r knows another ledger with ferry's name or number");
    assert_says(hotel("partners allow namesake.json"), "r knows another ledger with coach's name or number");

    hotel("validators set a=3").ok();
    hotel("partners allow ferry.json").ok();
    assert_says(hotel("validators set a=1"), "r knows another ledger with ferry's name or number");
    hotel("validators set r=0").ok();
    assert_says(hotel("validators set r=3 --card ../keys/r.card.json"), "ferry's name or number");
}

/// Of four ledgers, the genesis lists only the base chains.
fn site_with_a_side(of: &[&str]) -> Site {
    let rows = [("h", "5,0,0,0"), ("g", "1,0,0,0"), ("k", "1,0,0,0"), ("r", "0,1,1,1")];
    let rows = rows.map(|(name, weights)| (name, weights.into()));
    let mut site = Site::generate_for("hotel,rail,air,bus", &rows);
    site.start_all();
    for ledger in of {
        site.write("stock.csv", format!("ledger,pool,units,partition\n{ledger},p,0-9,air+hotel+rail"));
        site.run(ledger, "stock import stock.csv").ok();
    }
    site
}

#[test]
fn a_newcomer_whose_config_omits_an_opened_partition_does_not_count() {
    let mut site = site_with_a_side(&["rail"]);
    site.configure_validator("n", "rail");
    let listed = "[node]\npartitions = [\"rail\"]";
    site.write("n.validator.toml", site.read("n.validator.toml").replace("[node]", listed));
    site.local("validator init --config n.validator.toml").ok();
    site.start("n");
    eventually("its API", || site.get("n", "/healthz"));
    assert_says(site.run("rail", "validators set --ledger rail n=1 --card n.card.json"), "n omits");
}

#[test]
fn a_newcomer_that_has_repaired_a_partition_without_joint_blocks_does_not_count() {
    let mut site = site_with_a_side(&["hotel", "rail"]);
    let logs = |site: &Site| {
        let files = std::fs::read_dir(site.path("data/g/air+hotel+rail.store")).into_iter().flatten();
        Vec::from_iter(files.map(|file| file.unwrap().path()).filter(|path| path.extension() == Some("log".as_ref())))
    };
    let has_side = |status: &Value| status["partitions"].to_string().contains("air+hotel+rail");
    let await_side = |site: &Site, name| {
        let status = || serde_json::from_str(&site.get(name, "/v1/status")?.1).ok();
        eventually("the side", || status().filter(has_side));
    };
    let network = chimera_node::read_genesis(&site.path("genesis.json")).unwrap();
    let side = network.combination_named("air+hotel+rail").unwrap();
    eventually("a vote", || chimera_node::read_last_votes(&site.path("data/g"), &network, side).unwrap().pop());
    for name in ["g", "k"] {
        await_side(&site, name);
        site.stop(name);
        if name == "g" {
            std::fs::remove_file(logs(&site).into_iter().max().unwrap()).unwrap();
        }
        let config = format!("{name}.validator.toml");
        site.write(&config, site.read(&config).replace("[node]", "[node]\nledgers = [\"hotel\", \"rail\"]"));
        site.start(name);
        await_side(&site, name);
    }
    let add =
        |name| site.run("rail", &format!("validators set --ledger rail {name}=1 --card ../keys/{name}.card.json"));
    assert_says(add("g"), "g has lost records");
    add("k").ok();
}
