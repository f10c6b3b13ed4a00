//! Additions that 0.3.0 proposed, in a network whose parties each use their own key, and pass files between them.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};

use chimera_ops::Proposal;
use chimera_types::{Addition, Charter, LedgerId};
use serde_json::{Value, json};

use crate::common::{Ran, eventually};
use crate::site::*;

pub fn approve_by_all(site: &Site, file: &str, ledgers: &[&str], flags: &str) {
    for ledger in ledgers {
        site.run(ledger, &format!("directory approve {file} --ledger {ledger}{flags}")).ok();
    }
}

pub fn install(site: &Site, files: &str) -> crate::common::Ran {
    site.local(&format!("directory install {files} --genesis genesis.json"))
}

impl Site {
    /// Writes the proposal that `ledger add` or `partition add` wrote in 0.3.0.
    pub fn propose(&self, role: &str, command: &str) -> Ran {
        let (command, out) = command.split_once(" --out ").map_or((command, None), |(rest, out)| (rest, Some(out)));
        let (name, network) =
            (command.split(' ').nth(2).unwrap(), chimera_node::read_network(&self.path("genesis.json")).unwrap());
        let out = out.map_or(format!("{name}.proposal.json"), Into::into);
        let (mut ledgers, mut newcomer) =
            (Vec::from_iter(name.split('+').flat_map(|one| network.ledger_named(one))), None);
        if command.starts_with("ledger") {
            ledgers = vec![network.ledgers().len() as LedgerId];
            let ran = self.run(role, &format!("{command} --number {} --out {out}", ledgers[0]));
            let Ok(Charter { ledger, .. }) = serde_json::from_str(&self.read(&out)) else { return ran };
            newcomer = Some(ledger);
        }
        ledgers.sort_unstable();
        let ran = self.run(role, "status --json");
        let shown = ran.json()["ledgers"].clone();
        let present = |ledger: LedgerId| {
            let seen = shown.as_array()?.iter().find(|one| one["name"] == network.ledger(ledger).name)?;
            serde_json::from_value(seen["set"].clone()).ok()
        };
        let sets =
            network.ledger_ids().map(|id| present(id).unwrap_or_else(|| network.newest_set(id).clone())).collect();
        let addition =
            Addition { previous: network.head(), partition: network.partitions().end, ledgers, newcomer, sets };
        self.write(&out, json!(Proposal::new(addition)).to_string());
        ran
    }

    /// The gateway takes ferry's token only once it has read the new directory.
    pub fn await_ferry(&self) {
        self.await_ready("f");
        self.await_log(GATEWAY, "the network has grown");
    }

    pub fn give_the_gateway_ferrys_key(&self) {
        let (config, keys) = (self.read("gateway.gateway.toml"), "[operator_keys]\nferry = 'ferry.operator.key'");
        self.write("gateway.gateway.toml", config.replace("[operator_keys]", keys));
    }
}

#[test]
fn a_ledger_joins_once_every_ledger_has_approved() {
    let mut site = Site::up(&["a"]);
    site.local("keygen operator ferry").ok();
    site.local("keygen operator bus").ok();
    site.configure_validator("f", "ferry");
    let propose = |site: &Site, ledger: &str, out: &str| {
        let cards = format!("--cards f.card.json --cards {ledger}.operator.card.json");
        site.propose("account", &format!("ledger add {ledger} f=1 a=1 {cards} --out {out}")).ok();
    };
    site.propose("account", "ledger add ferry f=1 --cards f.card.json").fails_with("no card for the operator of ferry");

    // A proposal with retired validators is refused.
    propose(&site, "ferry", "stale.json");
    site.run("hotel", "validators set --ledger hotel a=2").ok();
    assert!(
        site.run("hotel", "directory approve stale.json --ledger hotel").exits(3).out.contains("Otherwise drop it")
    );

    // Two ledgers try to join at once, and each gets one approval.
    propose(&site, "ferry", "ferry.json");
    propose(&site, "bus", "bus.json");
    site.write("copy.json", site.read("ferry.json"));
    approve_by_all(&site, "ferry.json", &["hotel"], "");
    approve_by_all(&site, "bus.json", &["rail"], "");
    site.run("hotel", "directory approve ferry.json --ledger rail").exits(1);
    site.run("rail", "directory approve copy.json --ledger rail").exits(3);
    install(&site, "ferry.json").fails_with("lacks the approval of rail");
    install(&site, "ferry.json bus.json").fails_with("rival");
    let [mut forged, bus] =
        ["ferry.json", "bus.json"].map(|file| serde_json::from_str::<Value>(&site.read(file)).unwrap());
    forged["approvals"]["rail"] = bus["approvals"]["rail"].clone();
    site.write("forged.json", forged.to_string());
    install(&site, "forged.json").fails_with("the approval of rail is not valid");
    assert!(!site.path("directory.json").exists());

    approve_by_all(&site, "copy.json", &["rail"], " --replace");
    site.give_the_gateway_ferrys_key();
    install(&site, "ferry.json copy.json").ok();
    site.write("../ferry.token", site.local("token add --file tokens.toml --operator ferry").ok().out);
    site.local("validator init --config f.validator.toml").ok();
    site.start("f");
    site.await_ferry();

    // The newcomer hasn't admitted the marketplace, whose gateway goes on serving.
    site.await_log(GATEWAY, "ferry does not admit");
    assert_eq!(site.get(GATEWAY, "/readyz").unwrap().0, 200);
    site.book("meanwhile");
    site.run("ferry", "account admit marketplace --ledger ferry --card ../keys/marketplace.account.card.json").ok();

    site.propose("ferry", "partition add ferry+hotel").ok();
    approve_by_all(&site, "ferry+hotel.proposal.json", &["ferry", "hotel", "rail"], "");
    install(&site, "ferry+hotel.proposal.json").ok();
    site.await_log(GATEWAY, "ferry+hotel");
    site.write("ferry.csv", "ledger,pool,units,partition\nferry,deck,0-9,ferry+hotel");
    site.run("ferry", "stock import ferry.csv").ok();
    site.run("hotel", "move --ledger hotel room --count 5 --from hotel+rail --to ferry+hotel").ok();
    site.run("account", "book ferry:deck hotel:room").ok();

    // A process never forgets an addition in silence, and a gateway can give the directory back.
    site.kill("f");
    std::fs::create_dir(site.path("elsewhere")).unwrap();
    site.write("elsewhere/genesis.json", site.read("genesis.json"));
    let fetch = format!("--url http://{} --token-file ../account.token", site.api(GATEWAY));
    site.local(&format!("directory install --genesis elsewhere/genesis.json {fetch}")).ok();
    assert_eq!(site.read("elsewhere/directory.json"), site.read("directory.json"));
    site.kill("a");
    site.write("tokens.toml", "");
    std::fs::remove_file(site.path("directory.json")).unwrap();
    site.local("validator --config a.validator.toml").fails_with("which directory.json beside the genesis lacks");
}

/// Ferry has joined, with the validator `f`, and shares no partition yet.
fn site_with_ferry() -> Site {
    let mut site = Site::up(&["a"]);
    site.local("keygen operator ferry").ok();
    site.configure_validator("f", "ferry");
    let cards = ["f", "ferry.operator", "../keys/marketplace.account"].map(|of| format!("--cards {of}.card.json"));
    site.propose("account", &format!("ledger add ferry f=1 {}", cards.join(" "))).ok();
    approve_by_all(&site, "ferry.proposal.json", &["hotel", "rail"], "");
    site.give_the_gateway_ferrys_key();
    install(&site, "ferry.proposal.json").ok();
    site.write("../ferry.token", site.local("token add --file tokens.toml --operator ferry").ok().out);
    site.local("validator init --config f.validator.toml").ok();
    site.start("f");
    site.await_ferry();
    site
}

/// The hotel has given up `ferry+hotel` for a rival, and it is installed all the same.
fn site_with_abandoned_partition() -> Site {
    let site = site_with_ferry();
    ["ferry+hotel", "ferry+rail"]
        .iter()
        .for_each(|name| drop(site.propose("ferry", &format!("partition add {name}")).ok()));
    let (first, rival) = ("ferry+hotel.proposal.json", "ferry+rail.proposal.json");
    approve_by_all(&site, first, &["hotel"], "");
    approve_by_all(&site, rival, &["hotel"], " --replace");
    approve_by_all(&site, first, &["ferry", "rail"], "");
    install(&site, first).ok();
    site
}

#[test]
fn a_ledger_can_return_to_an_addition_that_was_installed_after_it_had_given_it_up() {
    let site = site_with_abandoned_partition();
    approve_by_all(&site, "ferry+hotel.proposal.json", &["hotel"], " --replace");
    site.write("more.csv", "ledger,pool,units,partition\nhotel,suite,0-9,ferry+hotel");
    site.await_command("stock import more.csv", 0, "1 row");
}

#[test]
fn nobody_is_unauthorized_in_a_partition_that_has_yet_to_learn_a_ledgers_keys() {
    let (site, partition) = (site_with_abandoned_partition(), "ferry+hotel");
    let legs = ["ferry", "hotel"].map(|ledger| json!({"ledger": ledger, "pools": ["room"], "count": 1}));
    let requests = [
        ("hotel", json!({"op": "feed", "partition": partition, "ledger": "hotel"})),
        ("hotel", json!({"op": "move", "key": "m", "ledger": "hotel", "all": true, "from": partition, "to": "hotel"})),
        ("account", json!({"op": "book", "key": "b", "legs": legs, "wait_ms": 1_000})),
    ];
    let post = |(role, op): &(&str, Value)| {
        let (mut socket, token, body) =
            (site.connect(GATEWAY)?, site.read(&format!("../{role}.token")), op.to_string());
        let head = format!("POST /v1/ops HTTP/1.1\r\nhost: test\r\nauthorization: Bearer {}", token.trim());
        write!(socket, "{head}\r\nconnection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len()).ok()?;
        Some(answer(socket)?.0)
    };
    let ferrys = ("ferry", json!({"op": "feed", "partition": partition, "ledger": "ferry"}));
    // Until the gateway has the addition, it takes these ledgers for ones that have yet to open a partition.
    let is_installed = || site.run("ferry", "status --json").out.contains(r#""ferry+hotel""#);
    eventually("the gateway to run it", || is_installed().then_some(()));
    eventually("the ferry's feed", || post(&ferrys).filter(|&status| status == 200));
    assert_eq!(requests.each_ref().map(post), [Some(503); 3]);
    approve_by_all(&site, "ferry+hotel.proposal.json", &["hotel"], " --replace");
    for request in &requests {
        let status = eventually("an answer", || post(request).filter(|status| ![202, 503].contains(status)));
        assert!([200, 409].contains(&status), "{request:?} is neither served nor refused: {status}");
    }
}

#[test]
fn it_can_do_so_after_a_change_of_its_validators_too() {
    let site = site_with_abandoned_partition();
    site.run("hotel", "validators set --ledger hotel a=2 --force").ok();
    let ran = site.run("hotel", "directory approve ferry+hotel.proposal.json --ledger hotel --replace");
    assert_eq!(ran.code, 0, "the approval is refused");
    site.write("more.csv", "ledger,pool,units,partition\nhotel,suite,0-9,ferry+hotel");
    site.await_command("stock import more.csv", 0, "1 row");
}

#[test]
fn it_can_do_so_after_a_later_addition_too() {
    let site = site_with_abandoned_partition();
    site.propose("ferry", "partition add ferry+rail --out later.json").ok();
    approve_by_all(&site, "later.json", &["ferry", "hotel", "rail"], " --replace");
    install(&site, "later.json").ok();
    site.run("hotel", "directory approve ferry+hotel.proposal.json --ledger hotel --replace").ok();
    site.write("more.csv", "ledger,pool,units,partition\nhotel,suite,0-9,ferry+hotel");
    site.await_command("stock import more.csv", 0, "1 row");
}

#[test]
fn a_command_whose_first_request_fails_still_learns_of_additions() {
    let (site, proxy) = (site_with_ferry(), TcpListener::bind("127.0.0.1:0").unwrap());
    let (url, gateway) = (format!("http://{}", proxy.local_addr().unwrap()), site.api(GATEWAY));
    std::thread::spawn(move || {
        let unbroken = Arc::new(Mutex::new(vec!["GET /v1/directory", "GET /v1/status"]));
        for mut near in proxy.incoming().flatten() {
            let (mut far, unbroken, mut bytes) = (TcpStream::connect(gateway).unwrap(), unbroken.clone(), [0; 4_096]);
            let (mut from, mut to) = (far.try_clone().unwrap(), near.try_clone().unwrap());
            std::thread::spawn(move || std::io::copy(&mut from, &mut to));
            std::thread::spawn(move || {
                while let Ok(count @ 1..) = near.read(&mut bytes)
                    && unbroken.lock().unwrap().extract_if(.., |line| bytes.starts_with(line.as_bytes())).count() == 0
                {
                    far.write_all(&bytes[..count])?;
                }
                near.shutdown(Shutdown::Both)
            });
        }
    });
    std::fs::create_dir(site.path("bare")).unwrap();
    site.write("bare/genesis.json", site.read("genesis.json"));
    let target = format!("--url {url} --genesis bare/genesis.json --token-file ../account.token");
    site.local(&format!("search --ledger ferry --partition ferry {target}")).ok();
    site.local(&format!("pool room --ledger hotel {target}")).ok();
}

#[test]
fn a_gateway_that_lacks_an_added_partition_gives_no_answer_for_all_partitions() {
    let mut site = site_with_ferry();

    // From here on the gateway has a directory of its own.
    site.kill(GATEWAY);
    std::fs::create_dir(site.path("late")).unwrap();
    let copy = |site: &Site, file: &str| site.write(&format!("late/{file}"), site.read(file));
    ["genesis.json", "directory.json"].iter().for_each(|file| copy(&site, file));
    site.write("gateway.gateway.toml", site.read("gateway.gateway.toml").replace("genesis.json", "late/genesis.json"));
    site.start(GATEWAY);
    site.await_ready(GATEWAY);
    site.propose("ferry", "partition add ferry+hotel").ok();
    approve_by_all(&site, "ferry+hotel.proposal.json", &["ferry", "hotel", "rail"], "");
    let counts_elsewhere = || {
        let page = site.run("account", "search home --ledger hotel --partition hotel --json").ok().json();
        page["pools"][0].get("elsewhere").is_some()
    };
    assert!(counts_elsewhere());

    install(&site, "ferry+hotel.proposal.json").ok();
    eventually("the search to leave the others out", || (!counts_elsewhere()).then_some(()));
    site.run("hotel", "bookings --ledger hotel room --timeout 1").fails_with("install the directory");
    site.run("hotel", "bookings --ledger hotel room --partition hotel+rail").ok();
    site.write("more.csv", "ledger,pool,units,partition\nhotel,home,100-109,hotel");
    for (role, words) in [
        ("hotel", "stock import more.csv"),
        ("account", "cancel order --partition hotel"),
        ("account", "pool room --ledger hotel"),
        ("account", "account show --ledger hotel"),
    ] {
        let late =
            format!("--url http://{} --genesis late/genesis.json --token-file ../{role}.token", site.api(GATEWAY));
        site.local(&format!("{words} {late}")).fails_with("install the directory");
    }

    site.local("directory install ferry+hotel.proposal.json --genesis late/genesis.json").ok();
    site.await_command("bookings --ledger hotel room", 0, "0 bookings");
}

#[test]
fn a_key_is_not_retired_while_an_approved_partition_would_start_with_it() {
    let mut site = site_with_ferry();
    site.add_validator("g", "ferry", true);
    site.propose("ferry", "partition add ferry+hotel").ok();
    approve_by_all(&site, "ferry+hotel.proposal.json", &["ferry", "hotel", "rail"], "");

    site.run("ferry", "validators set --ledger ferry f=0 g=1 --card g.card.json").ok();
    let retired = "status --retired f.card.json";
    let answer = eventually("the successor to vote", || {
        Some(site.run("hotel", retired)).filter(|ran| !ran.out.contains("vote") && !ran.out.contains("would be left"))
    });
    assert!(answer.exits(3).out.contains("ferry has approved a partition"));
    install(&site, "ferry+hotel.proposal.json").ok();
    site.await_command(retired, 0, "is retired");
}

#[test]
fn a_cancel_allows_for_a_ledger_that_may_have_joined_unknown_to_the_gateway() {
    let site = Site::up(&["a"]);
    site.local("keygen operator ferry").ok();
    site.propose("account", "ledger add ferry a=1 --cards ferry.operator.card.json").ok();
    let cancel = || site.run("account", "cancel order --partition hotel");
    approve_by_all(&site, "ferry.proposal.json", &["hotel"], "");
    cancel().exits(3);
    approve_by_all(&site, "ferry.proposal.json", &["rail"], "");
    let ran = eventually("the validator's word of the approvals", || Some(cancel()).filter(|ran| ran.code != 3));
    ran.exits(4).fails_with("install the directory");
}

#[test]
fn a_partition_that_the_partner_has_yet_to_join_holds_up_no_booking_of_shared_pools() {
    let mut site = site_with_ferry();
    site.propose("ferry", "partition add ferry+hotel").ok();
    approve_by_all(&site, "ferry+hotel.proposal.json", &["ferry", "hotel", "rail"], "");
    site.kill("f");
    install(&site, "ferry+hotel.proposal.json").ok();
    site.await_log(GATEWAY, "ferry+hotel");
    site.write("rooms.csv", "ledger,pool,units,partition\nhotel,cabin,0-9,ferry+hotel\nhotel,suite,0-0,hotel");
    site.run("hotel", "stock import rooms.csv").ok();
    site.run("hotel", "rules --ledger hotel cabin suite --shared").ok();
    site.add_gateway("agency");
    site.start("agency");
    site.await_ready("agency");
    let book = |words: &str| site.run_at(site.api("agency"), "account", &format!("book --json hotel:{words}"));
    book("suite").ok();
    assert_eq!(book("suite").exits(3).json()["reason"], "sold_out");
    assert_eq!(book("cabin").ok().json()["partition"], "hotel");
}

#[test]
fn a_partition_opens_once_its_proposal_can_never_be_installed_and_is_abandoned() {
    let (site, file) = (site_with_ferry(), "ferry+hotel.proposal.json");
    site.propose("ferry", "partition add ferry+hotel").ok();
    approve_by_all(&site, file, &["hotel"], "");
    let abandon = format!("directory abandon {file} --ledger hotel");
    let has_approved = || site.run("hotel", &abandon).err.contains("may yet be installed").then_some(());
    eventually("the refusal", has_approved);
    site.run("rail", "validators set --ledger rail a=2").ok();
    site.await_command(&abandon, 0, "Committed");
    site.run("hotel", "partners allow ferry --ledger hotel").ok();
    site.write("more.csv", "ledger,pool,units,partition\nhotel,suite,0-9,ferry+hotel");
    site.run("hotel", "stock import more.csv").ok();
    let is_forgotten = || site.run("hotel", &abandon).err.contains("no approval of this proposal").then_some(());
    eventually("the repeat", is_forgotten);
}
