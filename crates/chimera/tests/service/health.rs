//! What the status, `/readyz`, the metrics and the log say of processes that run but can't do their work.

use crate::common::*;
use crate::site::*;

#[test]
fn a_validator_with_a_wrong_clock_or_a_hung_disk_is_named_and_not_counted() {
    let site = Site::up(&FOUR);
    let troubles =
        [("fast-clock", "b has a wrong clock", "clock is wrong"), ("hung-disk", "b has a stuck disk", "disk is stuck")];
    for (trouble, in_status, at_home) in troubles {
        site.await_command("status --stop c", 0, "Safe to stop");
        std::fs::write(site.trouble("b", trouble), "").unwrap();
        site.await_command("status --stop c", 3, in_status);
        site.run("hotel", "status --stop b").ok();
        site.await_unready("b", at_home);
        site.await_log("b", at_home);
        assert_eq!(site.get("a", "/readyz").unwrap().0, 200);
        std::fs::remove_file(site.trouble("b", trouble)).unwrap();
        site.await_ready("b");
    }
}

#[test]
fn a_gateway_is_not_ready_while_its_clock_is_wrong() {
    let site = Site::up(&["a"]);
    std::fs::write(site.trouble(GATEWAY, "fast-clock"), "").unwrap();
    site.await_unready(GATEWAY, "clock is wrong");
    std::fs::remove_file(site.trouble(GATEWAY, "fast-clock")).unwrap();
    site.await_ready(GATEWAY);
}

#[test]
fn a_gateway_with_a_wrong_clock_still_pulls() {
    let site = Site::up(&["a"]);
    site.run("hotel", "rules --ledger hotel home --shared").ok();
    std::fs::write(site.trouble(GATEWAY, "fast-clock"), "").unwrap();
    site.run("account", "book hotel:home rail:seat").ok();
}

#[test]
fn a_gateway_with_a_wrong_clock_judges_the_end_of_sales_by_the_ledgers() {
    let site = Site::up(&["a"]);
    let soon = jiff::Timestamp::now() + std::time::Duration::from_secs(110);
    site.run("hotel", &format!("rules --ledger hotel home --sell-until {soon}")).ok();
    std::fs::write(site.trouble(GATEWAY, "fast-clock"), "").unwrap();
    site.await_unready(GATEWAY, "clock is wrong");
    site.run("account", "available hotel:home").ok();
    assert_eq!(
        site.run("account", "search home --ledger hotel --partition hotel --json").json()["pools"][0]["free"],
        100
    );
}

#[test]
fn a_chain_whose_time_is_ahead_is_named() {
    let site = Site::up(&["a"]);
    std::fs::write(site.trouble("a", "fast-clock"), "").unwrap();
    site.book("tomorrow");
    std::fs::remove_file(site.trouble("a", "fast-clock")).unwrap();
    site.await_command("status", 0, "the time of hotel+rail is 1");
    site.await_log("a", "the time of hotel+rail is 1");
}

#[test]
fn whoever_is_cut_off_says_so_and_is_not_counted() {
    let mut site = Site::generate(&FOUR);
    site.watch_links(&["a", "b", "c", "d", GATEWAY]);
    site.first_start();
    site.cut("b", &["a", "c", "d"]);
    site.await_command("status --stop c", 3, "b is cut off from the other validators");
    site.await_unready("b", "cut off");

    site.cut(GATEWAY, &FOUR);
    site.await_unready(GATEWAY, "cut off");
    let status = site.run("hotel", "status").ok().out;
    assert!(status.contains("this node is cut off") && !status.contains("no quorum"), "{status}");
    ["a", "b", "c", "d", GATEWAY].iter().for_each(|name| site.write_links(name, &[]));
    site.await_command("status --stop c", 0, "Safe to stop");
    site.await_ready(GATEWAY);
}

#[test]
fn a_validator_logs_and_exports_the_loss_of_a_quorum() {
    let mut site = Site::up(&FOUR);
    let await_spare = |site: &Site, weight: &str| {
        let line = format!("chimera_status_spare_weight{{ledger=\"hotel\"}} {weight}");
        eventually(&line, || site.get("a", "/metrics").filter(|answer| answer.1.contains(&line)));
    };
    await_spare(&site, "1");
    ["c", "d"].iter().for_each(|name| site.kill(name));
    await_spare(&site, "-1");
    ["a", GATEWAY].iter().for_each(|name| site.await_log(name, "a ledger has no quorum"));
    site.await_command("status", 0, "and it needs 3. It is missing c, d");
    site.start("c");
    ["a", GATEWAY].iter().for_each(|name| site.await_log(name, "a ledger has its quorum again"));
}

#[test]
fn a_gateway_whose_account_is_not_admitted_says_so() {
    let mut site = Site::up(&["a"]);
    site.run("hotel", "account remove marketplace --ledger hotel").ok();
    site.add_gateway("own");
    site.start("own");
    let text = "does not admit this gateway's key for the account marketplace";
    site.await_unready("own", text);
    ["own", GATEWAY].iter().for_each(|name| site.await_log(name, text));
    site.run("hotel", "account admit marketplace --ledger hotel --card ../keys/marketplace.account.card.json").ok();
    site.await_ready("own");
}

#[test]
fn two_processes_with_one_key_are_named() {
    let mut site = Site::up(&["a"]);
    ["one", "other"].iter().for_each(|name| site.add_gateway(name));
    site.write("other.gateway.key", site.read("one.gateway.key"));
    ["one", "other"].iter().for_each(|name| site.start(name));
    let text = "another process is running with this node's key";
    ["one", "other"].iter().for_each(|name| site.await_log(name, text));
    eventually("the status", || site.get("one", "/v1/status").filter(|answer| answer.1.contains(text)));
    assert!(!site.read("gateway.log").contains(text));
}

#[test]
fn a_name_that_does_not_resolve_is_logged() {
    let mut site = Site::generate(&["a"]);
    // No resolver is asked about a name with an empty label.
    let seed = format!(
        "[node]\nseeds = [{{ identity = '{}', address = 'no..name:7400' }}]",
        chimera_types::Secret::from_seed([1; 32]).identity()
    );
    site.write("gateway.gateway.toml", site.read("gateway.gateway.toml").replace("[node]", &seed));
    site.start(GATEWAY);
    site.await_log(GATEWAY, "a peer's name doesn't resolve");
}

#[test]
fn two_validators_with_one_key_are_named() {
    let mut site = Site::up(&FOUR);
    site.configure_validator("twin", "hotel,rail");
    site.write("twin.key", site.read("d.key"));
    std::fs::remove_file(site.path("twin.key.unused")).unwrap();
    site.start("twin");
    ["d", "twin"].iter().for_each(|name| site.await_log(name, "another process is running with this node's key"));
}

#[test]
fn a_partition_that_validators_have_yet_to_install_costs_no_ledger_its_quorum() {
    let mut site = Site::up(&["a"]);
    site.local("keygen operator ferry").ok();
    site.propose("account", "ledger add ferry a=1 --cards ferry.operator.card.json").ok();
    let add = |site: &Site, name: &str, ledgers: &[&str], genesis: &str| {
        for ledger in ledgers {
            site.run(ledger, &format!("directory approve {name}.proposal.json --ledger {ledger}")).ok();
        }
        site.local(&format!("directory install {name}.proposal.json --genesis {genesis}")).ok();
    };
    add(&site, "ferry", &["hotel", "rail"], "genesis.json");

    // From here on the gateway has a directory of its own, and acts for the ferry's operator too.
    site.kill(GATEWAY);
    std::fs::create_dir(site.path("own")).unwrap();
    ["genesis.json", "directory.json"].iter().for_each(|file| site.write(&format!("own/{file}"), site.read(file)));
    let config = site.read("gateway.gateway.toml").replace("genesis.json", "own/genesis.json");
    let config = config.replace("[operator_keys]", "[operator_keys]\nferry = 'ferry.operator.key'");
    site.write("gateway.gateway.toml", config);
    site.write("../ferry.token", site.local("token add --file tokens.toml --operator ferry").ok().out);
    site.start(GATEWAY);
    site.await_ready(GATEWAY);
    site.propose("ferry", "partition add ferry+hotel").ok();
    add(&site, "ferry+hotel", &["ferry", "hotel", "rail"], "own/genesis.json");

    eventually("the status has the partition, and every quorum", || {
        let status = site.run("hotel", "status").ok().out;
        (status.contains("catching up with ferry+hotel") && !status.contains("no quorum")).then_some(())
    });
}

#[test]
fn a_validator_that_has_left_a_ledger_is_not_stalled_by_its_next_change() {
    let site = Site::up(&FOUR);
    for change in ["a=0", "b=2"] {
        site.run("hotel", &format!("validators set --ledger hotel {change}")).ok();
    }
    site.run("account", "book hotel:home").ok();
    // A replica is called stalled after 10 s without progress.
    std::thread::sleep(std::time::Duration::from_secs(16));
    let status = site.run_at(site.api("a"), "account", "status --json").ok().json();
    assert!(status["troubles"].as_array().unwrap().iter().all(|one| one["partition"] != "hotel"), "{status}");
}
