//! A rival with a gateway of its own finds nothing of another marketplace's bookings, live or after a start from nothing.

mod partners;
mod rival;

use std::path::Path;

use crate::common::*;
use chimera_client::{Client, Config};
use chimera_localnet::Request;
use chimera_ops::Status;
use chimera_types::Secret;
use rival::Rival;
use serde_json::{Value, json};

/// Every key of the first marketplace has this in it.
const MARK: &str = "confidential";

fn contains(bytes: &[u8], text: &(impl AsRef<[u8]> + ?Sized)) -> bool {
    bytes.windows(text.as_ref().len()).any(|at| at == text.as_ref())
}

fn mentions(path: &Path, text: &(impl AsRef<[u8]> + ?Sized)) -> bool {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| mentions(&entry.path(), text)),
        Err(_) => std::fs::read(path).is_ok_and(|bytes| contains(&bytes, text)),
    }
}

#[test]
fn a_rivals_gateway_keeps_and_shows_only_its_own_bookings() {
    let net = Net::up(&["--marketplaces", "2", "--no-restart"]);
    let rival = net.manifest().other_gateways.remove(0);
    let data = net.path("net/data").join(&rival.name);
    let token = rival.token.clone().unwrap();
    let own = net.bundle(&format!("{MARK}-1"), "rail");

    for round in ["first", "wiped"] {
        net.control().ask(Request::Kill(rival.name.clone())).unwrap();
        if round == "wiped" {
            std::fs::remove_dir_all(&data).unwrap();
        }
        net.control().ask(Request::Start(rival.name.clone())).unwrap();
        let ask =
            |words: &str, more: &[&str]| net.run(&format!("{words} --json --url {} --token {token}", rival.url), more);
        net.bundle(&format!("{MARK}-{round}"), "rail");
        let (key, legs) = (format!("open-{round}"), [format!("rail:{TRAIN}"), format!("hotel:{ROOM}")]);
        ask(&format!("book --key {key}"), &[&legs[0], &legs[1]]).ok();
        eventually("it to be on the disk", || mentions(&data, &key).then_some(()));

        assert!(!mentions(&data, MARK));
        let feed = ask("feed --partition hotel+rail", &[]).ok().out;
        assert!(feed.contains("open-first") && !feed.contains(MARK));
        let read = ask(&format!("booking {MARK}-1 --partition hotel+rail"), &[]).json();
        assert_eq!(read["booking"]["state"], "unknown");
        ask("feed --partition hotel+rail --ledger hotel", &[]).fails_with("unauthorized");
        let rooms = ask("pool --ledger hotel --partition hotel+rail", &[ROOM]).ok().json();
        assert_eq!(rooms["free"].as_array().unwrap().len(), net.free_rooms(ROOM, "hotel+rail"));
    }

    let (manifest, read) = (net.manifest(), format!("booking {MARK}-1 --partition hotel+rail --token {token} --url"));
    for url in [&manifest.gateways[0].url, &manifest.validators[0].url, &manifest.operator_gateways["hotel"].url] {
        net.run(&read, &[url]).fails_with("unauthorized");
    }
    let legs = net.run("feed --partition hotel+rail --ledger hotel --json", &[]).ok().out;
    assert!(legs.contains(MARK) && legs.contains("open-first") && !legs.contains(TRAIN), "{legs}");
    net.assert_kept(&own, &[]);
}

#[test]
fn a_key_that_has_left_a_gateways_config_opens_nothing_more_to_it() {
    let net = Net::up(&["--marketplaces", "2", "--no-restart"]);
    let rival = net.manifest().other_gateways.remove(0);
    let (config, data) = (net.path(&format!("net/config/{}.toml", rival.name)), net.path("net/data").join(&rival.name));
    let plain = std::fs::read_to_string(&config).unwrap();
    let mut with_hotel: toml::Table = plain.parse().unwrap();
    let hotel = std::collections::BTreeMap::from([("hotel", net.path("net/keys/hotel.operator.key"))]);
    with_hotel.insert("operator_keys".into(), toml::Value::try_from(hotel).unwrap());

    for (text, is_shown) in [(with_hotel.to_string(), true), (plain, false)] {
        net.control().ask(Request::Kill(rival.name.clone())).unwrap();
        std::fs::write(&config, text).unwrap();
        net.control().ask(Request::Start(rival.name.clone())).unwrap();
        net.bundle(&format!("{MARK}-{is_shown}"), "rail");
        let words = format!("book --key open-{is_shown} --url {} --token {}", rival.url, rival.token.as_ref().unwrap());
        net.run(&words, &[&format!("rail:{TRAIN}"), &format!("hotel:{ROOM}")]).ok();
        eventually("it to be on the disk", || mentions(&data, &format!("open-{is_shown}")).then_some(()));
        assert_eq!(mentions(&data, MARK), is_shown);
    }
}

/// Sends an operator's operations all at once.
fn as_operator(net: &Net, ledger: &str, operations: impl Iterator<Item = Value>) {
    let manifest = net.manifest();
    let gateway = manifest.operator_gateways.get(ledger).unwrap_or(&manifest.gateways[0]).url.clone();
    let config = Config::new(net.control().network().unwrap(), vec![gateway], manifest.operator_tokens[ledger].clone());
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let (client, mut sent) = (Client::new(config).unwrap(), tokio::task::JoinSet::new());
        for mut operation in operations {
            (operation["key"], operation["ledger"]) = (fastrand::u64(..).to_string().into(), ledger.into());
            let (client, request) = (client.clone(), chimera_ops::Request::from_value(operation).unwrap());
            sent.spawn(async move { client.send(request).await.unwrap() });
        }
        sent.join_all().await.iter().for_each(|outcome| assert_eq!(outcome.status, Status::Committed, "{outcome:?}"));
    });
}

#[test]
fn a_rival_that_asks_for_everything_is_sent_nothing_of_another_account() {
    let net = Net::up(&["--marketplaces", "2"]);
    let (network, theirs) = (net.control().network().unwrap(), net.manifest().other_gateways.remove(0));
    let key = |party: &str| chimera_node::read_key(&net.path(&format!("net/keys/{party}.key"))).unwrap();
    let (own, stolen) = (key("marketplace-2.account"), ["marketplace.account", "hotel.operator"].map(key));
    let rival = || Rival::new(&network, network.partition_named("hotel+rail").unwrap(), &own, &stolen);
    let legs = [format!("rail:{TRAIN}"), format!("hotel:{ROOM}")];
    let book_own = |key: &str| {
        let words = format!("book --key {key} --url {} --token {}", theirs.url, theirs.token.as_ref().unwrap());
        net.run(&words, &[&legs[0], &legs[1]]).ok();
    };
    // Finding its own key shows that the search would find another's.
    let pry_until = |rival: &mut Rival, own: &str| {
        eventually(own, || {
            rival.pry();
            contains(&rival.record, own).then_some(())
        })
    };

    net.bundle(&format!("{MARK}-past"), "rail");
    book_own("own-past");
    let mut early = rival();
    pry_until(&mut early, "own-past");
    net.run(&format!("book --key {MARK}-held --hold-ms 60000"), &[&legs[0], &legs[1]]).ok();
    early.pry();
    net.run(&format!("cancel {MARK}-past --key {MARK}-cancel --partition hotel+rail"), &[]).ok();
    book_own("own-live");
    pry_until(&mut early, "own-live");

    // Enough work for a snapshot, which is then offered in place of the first blocks.
    as_operator(
        &net,
        "hotel",
        [json!({"op": "suspend_account", "account": "marketplace-2", "suspended": true})].into_iter(),
    );
    let pools = Vec::from_iter((0..1_000).map(|number| format!("p{number}")));
    as_operator(
        &net,
        "hotel",
        [json!({"op": "stock", "pools": pools, "units": "0-0", "partition": "hotel+rail"})].into_iter(),
    );
    let mut late = rival();
    eventually("a snapshot", || {
        as_operator(&net, "hotel", (0..40).map(|_| json!({"op": "reopen", "pools": pools})));
        late.pry();
        late.has_a_snapshot().then_some(())
    });
    eventually("every piece to be asked for", || {
        late.pry();
        (late.has_tried_a_snapshot() && contains(&late.record, "own-past")).then_some(())
    });

    assert!(mentions(&net.manifest().validators[0].data_dir, MARK));
    for rival in [early, late] {
        assert!(!contains(&rival.record, MARK) && !rival.saw_whole);
    }
}

#[test]
fn a_partners_validators_learn_of_no_account_or_pool_that_is_not_theirs_to_serve() {
    let net = Net::up(&[]);
    let (account, pool) = (format!("{MARK}-account"), format!("{MARK}-pool"));
    let identities = [Secret::from_seed([7; 32]).identity()];
    for operation in [
        json!({"op": "admit_account", "account": account, "identities": identities}),
        json!({"op": "limit_account", "account": account, "max_units": 7}),
        json!({"op": "stock", "pool": pool, "units": "0-9", "partition": "hotel"}),
        json!({"op": "close", "pools": [pool]}),
        json!({"op": "retire", "pools": [pool]}),
    ] {
        as_operator(&net, "hotel", [operation].into_iter());
    }
    let standings = || {
        let lines = net.run(&format!("account show {account} --ledger hotel --json"), &[]).ok().out;
        let row = |line: Value| (line["partition"].as_str().unwrap().to_owned(), line["account"]["max_units"].as_u64());
        Vec::from_iter(lines.lines().map(|line| row(serde_json::from_str(line).unwrap())))
    };
    assert_eq!(standings(), [("hotel".into(), Some(7))]);

    let admission = json!({"op": "admit_account", "account": account, "identities": identities});
    as_operator(&net, "rail", [admission].into_iter());
    eventually("the account to be known where both admit it", || (standings().len() > 1).then_some(()));
    assert_eq!(standings(), [("hotel".into(), Some(7)), ("hotel+rail".into(), Some(7))]);

    net.bundle("the-last-booking", "air");
    let of_air = net.manifest().validators.into_iter().find(|validator| validator.weights.keys().eq(["air"])).unwrap();
    eventually("the airline's validator to have logged all", || {
        mentions(&of_air.data_dir, "the-last-booking").then_some(())
    });
    assert!(!mentions(&of_air.data_dir, MARK));
}
