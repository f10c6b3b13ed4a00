//! A rival with a gateway of its own finds nothing of another marketplace's bookings, live or after a start from nothing.

mod common;

use std::path::Path;

use chimera_localnet::Request;
use common::*;

/// Every key of the first marketplace has this in it.
const MARK: &str = "confidential";

fn mentions(path: &Path, text: &str) -> bool {
    match std::fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|entry| mentions(&entry.path(), text)),
        Err(_) => std::fs::read(path).is_ok_and(|bytes| bytes.windows(text.len()).any(|at| at == text.as_bytes())),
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
