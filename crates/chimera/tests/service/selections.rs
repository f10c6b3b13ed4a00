//! Commands on many pools: repeated, mistyped, very large, and beside a dark ledger.

use chimera::commands::bulk;
use chimera_admission::WORK_IN_FLIGHT_MAX;
use chimera_client::{Client, Config};
use chimera_ops::Request;
use futures_util::FutureExt;
use serde_json::json;

use crate::site::*;

#[test]
fn a_command_that_is_repeated_with_its_key_acts_once_on_each_pool() {
    let site = Site::up(&["a"]);
    let state =
        |key| site.run("account", &format!("booking {key} --partition hotel --json")).json()["booking"]["state"].take();
    let (revoke, close) = (
        "revoke --ledger hotel --prefix home --keep-open --reason price",
        "close --ledger hotel --prefix home --key c",
    );
    site.run("account", "book --key old hotel:home").ok();
    let said = site.run("hotel", revoke).ok().err;
    let key = said.trim().strip_prefix("Sending with --key ").expect("it names its key");
    site.run("hotel", close).ok();
    site.run("hotel", "reopen --ledger hotel home").ok();
    site.run("account", "book --key new hotel:home").ok();
    site.write("stock.csv", "ledger,pool,units,partition\nhotel,home/annex,0-9,hotel");
    site.run("hotel", "stock import stock.csv").ok();

    site.run("hotel", &format!("{revoke} --key {key}")).ok();
    site.run("hotel", close).ok();
    assert_eq!(["old", "new"].map(state), ["revoked", "booked"]);
    site.run("account", "book hotel:home").ok();
}

#[test]
fn a_read_of_a_pool_that_does_not_exist_exits_with_3() {
    let site = Site::up(&["a"]);
    for read in [
        "bookings",
        "pool",
        "bookings --partition hotel+rail",
        "search --partition hotel+rail",
        "revoke --dry-run --prefix",
    ] {
        assert!(!site.run("hotel", &format!("{read} Home --ledger hotel")).exits(3).out.contains("0 bookings"));
        site.run("hotel", &format!("{read} home --ledger hotel")).ok();
    }
}

#[test]
fn a_pattern_that_matches_nothing_exits_with_3() {
    let site = Site::up(&["a"]);
    for command in ["close --prefix", "reopen --containing", "rules --stop-sell --prefix", "close --dry-run --prefix"] {
        site.run("hotel", &format!("{command} Home --ledger hotel")).exits(3);
    }
}

#[test]
fn nothing_is_closed_for_what_the_token_may_not_go_on_to_do() {
    let site = Site::up(&["a"]);
    site.run("account", "book hotel:home").ok();
    let amend = "amend --to room";
    for (limit, command) in
        [("--prefix home", "amend --to home"), ("--writes close", amend), ("--writes close", "revoke")]
    {
        let token = site.local(&format!("token add --file tokens.toml --operator hotel {limit}")).ok().out;
        site.write("../house.token", token);
        crate::common::eventually("the token to count", || (site.run("house", "status").code == 0).then_some(()));
        site.run("house", &format!("{command} --ledger hotel --reason leak home")).fails_with("changed nothing");
        site.run("account", "book hotel:home").ok();
    }
}

#[test]
fn a_dark_ledger_hides_only_what_needs_it() {
    let mut site = Site::generate_with(&[("h", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.book("trip");
    site.run("account", "book --key stay hotel:home").ok();
    site.kill("r");
    for list in ["bookings", "revoke --dry-run"] {
        assert!(site.run("hotel", &format!("{list} home --ledger hotel")).ok().out.ends_with("1 booking\n"));
    }
    let all = site.run("hotel", "bookings home room --ledger hotel --timeout 1").ok();
    assert!(all.out.contains("stay of marketplace") && all.out.contains("trip of marketplace"), "{all:?}");
    assert!(all.out.ends_with("2 bookings\n") && all.err.contains("Not every ledger of hotel+rail"), "{all:?}");
    let account = site.run("hotel", "account show marketplace --ledger hotel --timeout 1");
    assert!(account.out.contains("admitted"), "{account:?}");
    account.fails_with("cannot read hotel+rail");

    // A list that lacks a partition never passes for a whole one.
    site.run("hotel", "amend home room --ledger hotel --waive --reason storm --timeout 1")
        .fails_with("cannot read hotel+rail");
    let stay = site.run("hotel", "bookings home --ledger hotel --json").ok().json();
    assert_eq!(stay["waived_legs"], json!([0]), "{stay}");
    site.kill("h");
    let none = site.run("hotel", "bookings room --ledger hotel --partition hotel+rail --timeout 1");
    assert!(!none.out.contains("booking"), "{none:?}");
    none.fails_with("partition unavailable");
}

#[test]
fn a_large_closure_sends_no_more_at_once_than_a_gateway_admits() {
    let site = Site::generate(&["a"]);
    let network = chimera_node::read_network(&site.path("genesis.json")).unwrap();
    let pools = Vec::from_iter((0..bulk::POOLS_PER_CHUNK_MAX).map(|night| night.to_string()));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _context = runtime.enter();
    let client =
        Client::new(Config::new(network.clone(), vec![format!("http://{}", site.api(GATEWAY))], "any".into())).unwrap();
    for mut op in [json!({"op": "close"}), json!({"op": "reopen"}), json!({"op": "revoke", "reason": "strike"})] {
        (op["key"], op["ledger"], op["pools"]) = (json!("k"), json!("hotel"), json!(pools));
        let op = Request::parse(op.to_string().as_bytes()).unwrap().op;
        let (work, mut in_flight) = (op.compile(&network, None).unwrap().body.work(), 0);
        let operations = std::iter::repeat_n(op, 1_000).inspect(|_| in_flight += work);
        assert!(bulk::send(&client, operations, |_, _| {}).now_or_never().is_none());
        assert!(in_flight <= WORK_IN_FLIGHT_MAX, "{in_flight}");
    }
}

#[test]
fn a_command_or_a_file_leaves_the_rules_that_it_does_not_name() {
    let site = Site::up(&["a"]);
    site.write("holds.csv", "ledger,pool,units,partition,max_hold_ms,min_pools\nhotel,home,0-99,hotel,500,");
    for (words, rules) in [
        ("rules --ledger hotel home --shared", json!({"shared": true})),
        ("rules --ledger hotel home --min-pools 2", json!({"shared": true, "min_pools": 2})),
        ("stock import holds.csv --set-rules", json!({"shared": true, "max_hold_ms": 500})),
        ("rules --ledger hotel --prefix home --lift shared", json!({"max_hold_ms": 500})),
        ("rules --ledger hotel home --replace --min-pools 3", json!({"min_pools": 3})),
        ("rules --ledger hotel home --none", json!(null)),
    ] {
        site.run("hotel", words).ok();
        let pool = site.run("hotel", "pool home --ledger hotel --partition hotel --json").ok().json();
        assert_eq!(pool["rules"], rules, "{words}");
    }
}

#[test]
fn a_key_acts_once_on_a_pool_however_that_is_selected() {
    let site = Site::up(&["a"]);
    site.write("stock.csv", "ledger,pool,units,partition\nhotel,home/caf\u{e9},0-9,hotel");
    site.run("hotel", "stock import stock.csv").ok();
    let run = |pools: &str| {
        site.run("hotel", &format!("revoke --ledger hotel {pools} --keep-open --reason price --key r")).ok();
        site.run("hotel", &format!("close --ledger hotel {pools} --key c")).ok();
    };
    run("--prefix home");
    site.run("hotel", "reopen --ledger hotel --prefix home").ok();
    site.run("account", "book --key new hotel:home/caf\u{e9}").ok();
    for pools in ["home/caf\u{e9}", "home home/caf\u{e9}", "home/cafe\u{301}"] {
        run(pools);
        let read = site.run("account", "booking new --partition hotel --json").json();
        assert_eq!(read["booking"]["state"], "booked", "{pools}");
        site.run("account", "book hotel:home/caf\u{e9}").ok();
    }
}

#[test]
fn a_command_names_only_the_key_with_which_it_can_be_repeated() {
    let mut site = Site::generate_with(&[("h", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.book("trip");
    let said = site.run("hotel", "close --ledger hotel home").ok().out;
    let key = said.strip_prefix("Committed: key ").and_then(|rest| rest.split(',').next()).unwrap();
    site.run("hotel", "reopen --ledger hotel home").ok();
    site.run("hotel", &format!("close --ledger hotel home --key {key}")).ok();
    site.run("account", "book hotel:home").ok();
    site.run("hotel", "close --ledger hotel home --key=").exits(2);

    site.kill("r");
    let revoke = "revoke --ledger hotel room --keep-open --reason price --key mine --timeout 2";
    let ran = site.run("hotel", revoke).exits(4);
    assert!((ran.out + &ran.err).contains("key mine"));
}

#[test]
fn a_command_repeats_the_one_operation_that_has_its_key() {
    let site = Site::up(&["a"]);
    let op = json!({"op": "revoke", "key": "r", "ledger": "hotel", "pools": ["home"], "reason": "price"});
    site.write("op.json", op.to_string());
    site.run("hotel", "send op.json").ok();
    site.run("account", "book --key new hotel:home").ok();
    site.run("hotel", "revoke --ledger hotel home --reason price --key r").ok();
    site.run("hotel", "revoke --ledger hotel --prefix home --reason price --key r").fails_with("changed nothing");
    assert_eq!(site.run("account", "booking new --partition hotel --json").json()["booking"]["state"], "booked");
    site.run("account", "book hotel:home").ok();

    // This revocation would otherwise take the first closure for its own, and leave the pool on sale.
    site.run("hotel", "close --ledger hotel home --key k").ok();
    site.run("hotel", "reopen --ledger hotel home").ok();
    site.run("hotel", "revoke --ledger hotel home --reason price --key k").exits(1);
    assert_eq!(site.run("account", "booking new --partition hotel --json").json()["booking"]["state"], "booked");
}

#[test]
fn a_cancel_does_not_guess_its_booking_while_a_partition_is_dark() {
    let mut site = Site::generate_with(&[("h", 1, 0), ("r", 0, 1)]);
    site.first_start();
    site.run("account", "book --key twice hotel:home").ok();
    site.kill("r");
    site.run("account", "cancel twice").fails_with("give --partition hotel if");
    assert_eq!(site.run("account", "booking twice --partition hotel --json").json()["booking"]["state"], "booked");
    site.run("account", "cancel twice --partition hotel").ok();
}
