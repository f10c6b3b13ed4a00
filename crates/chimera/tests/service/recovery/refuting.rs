//! Certificates count for more than undecided blocks, and than witnesses.

use super::*;

fn home(key: &str, unit: u16) -> Value {
    json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "pools": ["home"], "units": [unit]}]})
}

impl Site {
    /// Stops every process, and runs a shell's command on their data.
    fn at_rest(&mut self, command: &str) {
        self.names.clone().iter().for_each(|name| self.stop(name));
        finish(Command::new("sh").current_dir(self.path("")).args(["-ec", command])).ok();
    }

    fn restart_all(&mut self) {
        self.names.clone().iter().for_each(|name| self.start(name));
    }
}

#[test]
fn a_plan_drops_an_undecided_block_just_if_a_certificate_refutes_it() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.at_rest("cp -a data early");
    site.restart_all();
    let height = site.settle(&home("anna", 1))["height"].as_u64().unwrap();
    site.at_rest("true");
    site.cut_log("a", |record| {
        !matches!(record, Record::Quorum(quorum) if quorum.statement.kind == Kind::TwoA && quorum.statement.height >= height)
    });
    site.local("validator backup --config a.validator.toml --to a.backup").ok();
    finish(Command::new("sh").current_dir(site.path("")).args(["-ec", "rm -r data; mv early data"])).ok();
    site.restart_all();
    let outcomes = [home("ben", 1), home("anna", 2)].map(|op| site.settle(&op));
    site.write("orders.json", json!(outcomes).to_string());
    [GATEWAY, "a"].iter().for_each(|name| site.kill(name));
    site.replace_disk("a", Some("a.backup"));
    let plan = site.without("a", &format!("{PLAN} --out hotel.plan --evidence orders.json")).ok().out;
    assert!(plan.contains("the evidence shows that others were decided"), "{plan}");

    let network = chimera_node::read_network(&site.path("genesis.json")).unwrap();
    let mut bare = PlanFile::read(&site.path("hotel.plan"), &network).unwrap();
    bare.evidence.clear();
    bare.write(&site.path("bare.plan"), Existing::Refuse).unwrap();
    site.approve("bare.plan", "hotel").ok();
    site.sign("a", "bare.plan").fails_with("that its evidence doesn't refute");

    site.carry_through("hotel", &["a"]);
    site.replace_disk(GATEWAY, None);
    for (op, first) in [home("ben", 1), home("anna", 2)].iter().zip(outcomes) {
        assert_eq!(site.settle(op)["holds"], first["holds"]);
        assert_eq!(site.state(op["key"].as_str().unwrap(), "hotel"), "booked");
    }
}

#[test]
fn a_certificate_refutes_witnesses_that_run_on_old_disks() {
    let mut site = Site::generate_with(&[("a", 1, 0), ("b", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.at_rest("cp -a data early");
    site.restart_all();
    site.write("orders.json", site.settle(&home("anna", 0)).to_string());
    site.at_rest(&format!("rm -r data early/b early/b.votes; mv early data; rm -r data/{GATEWAY}"));
    ["a", "b", "r"].iter().for_each(|name| site.start(name));
    eventually("its API", || site.get("a", "/healthz"));
    let plan = site.without("a", &format!("{PLAN} --out hotel.plan --evidence orders.json")).ok().out;
    assert!(plan.contains("that the witnesses lack") && !plan.contains("no decided block is lost"), "{plan}");
    site.carry_through("hotel", &["a", "b"]);
    site.start(GATEWAY);
    site.await_ready(GATEWAY);
    assert_eq!(site.state("anna", "hotel"), "booked");
    assert!(site.read("hotel.plan.csv").contains("home,1-99"));
}
