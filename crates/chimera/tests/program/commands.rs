//! What a marketplace and an operator do on a healthy network.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use crate::common::*;
use chimera_node::read_key;
use chimera_ops::Units;
use chimera_types::{Quorum, Scheme, Sets, Signers};
use serde_json::{Value, json};

#[test]
fn the_demo_runs_and_cleans_up() {
    let home = tempfile::tempdir().unwrap();
    let demo = finish(command(home.path()).arg("demo").env("TMPDIR", home.path())).ok();
    assert!(demo.out.contains("the first booking is still there"), "{demo:?}");
    assert_eq!(std::fs::read_dir(home.path()).unwrap().count(), 0);
}

/// The outcome with a fresh aggregate signature by just these validators.
fn signed_by(net: &Net, outcome: &Value, names: &[&str]) -> Value {
    let network = net.control().network().unwrap();
    let partition = network.partition_named(outcome["partition"].as_str().unwrap()).unwrap();
    let secrets: Vec<_> =
        names.iter().map(|name| read_key(&net.path(&format!("net/keys/{name}.key"))).unwrap()).collect();
    let mut quorum: Quorum = serde_json::from_value(outcome["certificate"]["proof"]["quorums"][0].clone()).unwrap();
    let committee = Sets::new(network.clone(), partition).voters(&quorum.statement.ballot).unwrap();
    (quorum.signers, quorum.parts) = (Signers::none(committee.members().len()), Vec::new());
    secrets.iter().for_each(|secret| quorum.signers.insert(committee.index_of(&secret.identity()).unwrap()));
    let digest = quorum.statement.digest(&network, partition);
    let shares: Vec<_> = secrets.iter().map(|secret| secret.share(Scheme::Bls, &digest)).collect();
    quorum.signature = Scheme::Bls.aggregate(shares.iter()).unwrap();
    let mut signed = outcome.clone();
    signed["certificate"]["proof"]["quorums"] = json!([quorum]);
    signed
}

/// The same in parts, as if each ledger's validators had signed a list of 40 blocks.
fn listed_by(net: &Net, outcome: &Value, names: &[&str]) -> Value {
    let network = net.control().network().unwrap();
    let sets = Sets::new(network.clone(), network.partition_named(outcome["partition"].as_str().unwrap()).unwrap());
    let secrets = names.iter().map(|name| read_key(&net.path(&format!("net/keys/{name}.key"))).unwrap());
    let mut listed = outcome.clone();
    let quorums = &mut listed["certificate"]["proof"]["quorums"];
    let statement = serde_json::from_value(quorums[0]["statement"].take()).unwrap();
    *quorums = json!([chimera_types::testing::listed_by(&sets, statement, 40, secrets)]);
    listed
}

#[test]
fn a_certificate_proves_exactly_its_outcome() {
    let net = Net::up(&[]);
    let legs = [
        json!({"ledger": "rail", "pools": [TRAIN], "count": 2}),
        json!({"ledger": "hotel", "pools": [ROOM], "count": 1}),
    ];
    let mut op = json!({"op": "book", "key": "order-81", "traveler": "t-204", "legs": legs});
    net.write("op.json", &op);
    let outcome = net.run("send op.json --json", &[]).ok().json();
    let verify = |outcome: &Value, flags: &str| {
        net.write("outcome.json", outcome);
        run(net.home.path(), format!("verify outcome.json {flags}").split(' '))
    };
    let own = "--genesis net/genesis.json --op op.json";
    let said = verify(&outcome, own).ok().out;
    assert!(said.contains("units 0-1") && said.contains("a `book` of the account marketplace, in a block of 20"));
    let facts = verify(&outcome, "--genesis net/genesis.json --account marketplace --json").ok().json();
    assert_eq!((&facts["author"], &facts["op"]), (&json!({"account": "marketplace"}), &json!("book")));
    verify(&outcome, &format!("{own} --account rival")).fails_with("not that account's");

    let several = run(net.home.path(), "verify --genesis net/genesis.json op.json outcome.json".split(' ')).exits(1);
    assert!(several.err.contains("op.json: not verified") && several.out.starts_with("outcome.json: Verified"));

    let forge = |pointer: &str, value: Value| {
        let mut forged = outcome.clone();
        *forged.pointer_mut(pointer).unwrap() = value;
        assert_ne!(forged, outcome);
        verify(&forged, "--genesis net/genesis.json").fails_with("not verified");
    };
    forge("/holds/0/units/1", json!(2));
    forge("/holds/1/pool", json!("Graz/Schlossberg/Suite/2027-07-14"));
    forge("/key", json!("order-82"));
    forge("/status", json!("refused"));
    forge("/partition", json!("air+hotel"));
    forge("/certificate", net.bundle("elsewhere", "air")["certificate"].clone());
    // A convoy's quorum has a bitmap in each ledger's part.
    let bitmaps = ["", "/parts/0", "/parts/1"].map(|part| format!("/certificate/proof/quorums/0{part}/signers"));
    let bitmaps = Vec::from_iter(bitmaps.iter().filter_map(|at| Some((at, outcome.pointer(at)?.as_str()?))));
    assert!(!bitmaps.is_empty());
    for (signers, bitmap) in bitmaps {
        let bitmap = u8::from_str_radix(bitmap, 16).unwrap();
        (0..8).for_each(|bit| forge(signers, json!(format!("{:02x}", bitmap ^ (1 << bit)))));
    }
    verify(&signed_by(&net, &outcome, &["core-1", "core-2", "core-3", "rail-1"]), own).ok();
    // A true quorum of the hotel, with a true signature, but two short of rail's.
    verify(&signed_by(&net, &outcome, &["core-1", "core-2", "core-3"]), own).fails_with("too few");
    let mut listed = listed_by(&net, &outcome, &["core-1", "core-2", "core-3", "rail-1"]);
    verify(&listed, own).ok();
    verify(&listed_by(&net, &outcome, &["core-1", "core-2", "core-3"]), own).fails_with("too few");
    let mut with_parts = |change: fn(&mut Vec<Value>)| {
        change(listed["certificate"]["proof"]["quorums"][0]["parts"].as_array_mut().unwrap());
        verify(&listed, own)
    };
    with_parts(|parts| parts[0]["place"]["salt"] = "00".repeat(16).into()).fails_with("signature is wrong");
    with_parts(|parts| parts[0]["place"]["path"] = vec!["00".repeat(32); 10_000].into()).fails_with("fits no list");
    with_parts(|parts| parts.resize(9, parts[1].clone())).fails_with("1 to 8 parts");
    let mut padded = outcome.clone();
    padded["price"] = json!(0);
    verify(&padded, own).fails_with("does not cover");

    let mut genesis: Value = serde_json::from_slice(&std::fs::read(net.path("net/genesis.json")).unwrap()).unwrap();
    genesis["name"] = json!("the same keys, in another network");
    net.write("other.json", genesis);
    verify(&outcome, "--genesis other.json").fails_with("signature is wrong");

    op["legs"][0]["count"] = json!(3);
    net.write("op.json", &op);
    verify(&outcome, own).fails_with("another operation");
    net.run("send op.json", &[]).fails_with("key reused");

    let refusal = net.run("book --json", &[&format!("rail:{TRAIN}"), &format!("hotel@0:{ROOM}")]).exits(3).json();
    assert_eq!((&refusal["reason"], &refusal["leg"]), (&json!("unit_unavailable"), &json!(1)));
    verify(&refusal, "--genesis net/genesis.json").ok();
}

#[test]
fn a_trip_lives_through_a_cancelled_train() {
    let (net, seat) = (Net::up(&[]), "MR12 Wien-Graz/2027-07-14/2nd");
    let next = "Graz/Harborline/Double/2027-07-15";
    net.run(
        "book --key first --on-revoke leg",
        &[&format!("rail:{seat}"), &format!("hotel=2:{ROOM}"), &format!("hotel=2:{next}")],
    )
    .ok();
    net.run("revoke --ledger rail --keep-open --reason landslide", &[seat]).ok();
    assert!(net.run("feed --partition hotel+rail", &[]).ok().out.contains("has had these revoked by rail: landslide"));
    net.run("close --ledger hotel", &[ROOM]).ok();
    let holds = net
        .run("book --json --key second --replaces first hotel=keep1", &[&format!("rail:{seat}")])
        .ok()
        .json()["holds"]
        .take();
    let part = format!("hotel=keep0@{}:{ROOM}", holds[0]["units"][1]);
    let last = net.run("book --json --key third --replaces second rail=keep1", &[&part]).ok().json()["holds"].take();
    assert_eq!(
        (&last[1]["pool"], &last[1]["units"], last.get(2)),
        (&json!(ROOM), &json!([holds[0]["units"][1]]), None)
    );
    assert!(net.run("book hotel=keep", &[]).exits(2).err.contains("hotel=keep1"));
}

#[test]
fn a_trip_changes_its_suppliers_and_gains_a_night() {
    let (net, next) = (Net::up(&[]), "Graz/Harborline/Double/2027-07-15");
    net.write("flights.csv", "ledger,pool,units,partition\nair,SK88,0-1,air");
    net.run("stock import flights.csv", &[]).ok();
    net.run("book --key first", &[&format!("rail:{TRAIN}"), &format!("hotel:{ROOM}")]).ok();
    let held = net.run("book --key held --hold-ms 9000 --replaces first hotel=keep1 air:SK88", &[]);
    held.fails_with("hold_ms");
    let change = "book --key flight --replaces first hotel=keep1 air:SK88";
    let shown = net.run(change, &[]).ok().out;
    assert!(shown.contains("in air at") && shown.contains("in hotel+rail, has released these\n  rail:"), "{shown}");
    assert!(net.run("feed", &[]).ok().out.contains("has finished the change flight"));

    let outcome = net.run(&format!("{change} --json"), &[]).ok().json();
    let op = json!({"op": "book", "key": "flight", "replaces": {"partition": "hotel+rail", "booking": "first"},
        "legs": [{"ledger": "hotel", "keep": 1}, {"ledger": "air", "pools": ["SK88"], "count": 1}]});
    net.write("op.json", &op);
    let verify = |change: fn(&mut Value)| {
        let mut outcome = outcome.clone();
        change(&mut outcome);
        net.write("outcome.json", &outcome);
        net.run("verify outcome.json --op op.json", &[])
    };
    verify(|_| ()).ok();
    verify(|outcome| outcome["replaced"] = Value::Null).fails_with("lacks the old booking's outcome");
    verify(|outcome| outcome["replaced"]["holds"] = json!([])).fails_with("no such leaf");
    verify(|outcome| outcome["replaced"] = outcome.clone()).fails_with("another change");

    let longer = net.run("book --json --key longer --replaces first", &[&format!("hotel=keep1+:{next}")]).ok().json();
    assert_eq!(
        [&longer["partition"], &longer["holds"][0]["pool"], &longer["holds"][1]["pool"]],
        ["hotel+rail", ROOM, next]
    );
}

#[test]
fn one_command_moves_a_cancelled_trains_passengers() {
    let net = Net::up(&[]);
    net.write("relief.csv", "ledger,pool,units,partition,shared\nrail,early,0-1,hotel+rail,\nrail,late,0-2,rail,true");
    net.run("stock import relief.csv", &[]).ok();
    let trips = ["a", "b", "c"].map(|key| net.bundle(key, "rail"));
    net.run("book --key alone", &[&format!("rail:{TRAIN}")]).ok();
    net.run("book --key group", &[&format!("rail=4:{TRAIN}"), &format!("hotel:{ROOM}")]).ok();
    let amend = |words: &str| net.run(&format!("amend --ledger rail --reason landslide {words}"), &[TRAIN]);

    amend("--to early --to lat").exits(3);
    assert!(amend("--to early --dry-run").ok().err.contains("Found 5 legs"));
    net.run("book --key unpaid --hold-ms 600000", &[&format!("rail:{TRAIN}")]).ok();
    let said = amend("--to early --to late").exits(3).out;
    for line in
        ["group of marketplace in hotel+rail, leg 0 is left: sold out", "is left: unconfirmed", "Amended 4 legs"]
    {
        assert!(said.contains(line), "{said}");
    }
    net.try_bundle("too-late", "rail").exits(3);
    for (key, trip) in ["a", "b", "c"].iter().zip(&trips) {
        let now = net.run("booking --json --partition hotel+rail", &[key]).ok().json()["booking"]["holds"].take();
        assert!(now[0]["pool"] != TRAIN && now[1] == trip["holds"][1], "{now}");
        assert_eq!(net.bundle(key, "rail")["holds"], trip["holds"]);
    }
    assert!(net.run("feed --partition hotel+rail", &[]).ok().out.contains("leg 0 amended by rail: landslide"));

    net.write("relief.csv", "ledger,pool,units,partition\nrail,late,3-9,rail");
    net.run("stock import relief.csv", &[]).ok();
    assert!(net.run("extend unpaid --hold-ms 900000", &[]).ok().out.contains("Committed, extended"));
    assert!(
        net.run("feed --partition rail --ledger rail", &[])
            .ok()
            .out
            .contains("unpaid of marketplace is now held until")
    );
    net.run("confirm unpaid --partition rail", &[]).ok();
    assert_eq!(amend("--to early --to late").ok().out, "Amended 2 legs.\n");
    assert_eq!(amend("--to early --to late").ok().out, "Amended 0 legs.\n");

    let one = "amend --ledger hotel --partition hotel+rail --account marketplace --booking a --leg 1 --reason arrived";
    net.run(one, &["--mark", "used", "--to", ROOM, "--to-units", "30"]).ok();
    assert!(net.run("booking a --partition hotel+rail", &[]).ok().out.contains("unit 30\n  leg 1: marked used"));
    assert!(net.run("cancel a --partition hotel+rail", &[]).exits(3).out.contains("marked"));
    for (words, legs) in [("", 2), (" --ledger hotel --account marketplace", 1)] {
        net.write("proof.json", net.run(&format!("attest a --json --partition hotel+rail{words}"), &[]).ok().out);
        let proven = net.run("verify proof.json", &[]).ok().out;
        assert!(proven.contains("`attest`") && proven.contains("unit 30") && proven.matches(", unit").count() == legs);
    }
    let later = "amend --ledger hotel --containing 07-14 --to 07-15 --reason flood";
    let statement = "statement --ledger hotel --partition hotel+rail";
    net.write("opening.json", net.run(statement, &["--json", "--check"]).ok().out);
    assert!(net.run("verify opening.json", &[]).ok().out.contains("5 changes between hotel and marketplace"));
    assert_eq!(net.run(later, &[]).ok().out, "Amended 4 legs.\n");
    net.run(statement, &["--account", "marketplaec"]).exits(3);
    let closing = net.run(statement, &["--account", "marketplace", "--since", "opening.json"]).ok();
    assert!(closing.out.contains("9 changes") && closing.err.contains("adds up"), "{}", closing.out);
    assert!(
        net.run(statement, &["--since", "opening.json", "--cursor", "now"]).exits(1).err.contains("brings that to 5")
    );
}

#[test]
fn a_shared_pool_is_pulled_and_sold_only_on_its_suppliers_offer() {
    let (net, terms) = (Net::up(&[]), "07".repeat(32));
    let signer = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/0.1.0/a.key");
    std::fs::copy(signer, net.path("fares.key")).unwrap();
    std::fs::set_permissions(net.path("fares.key"), std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
    net.write("suites.csv", "ledger,pool,units,partition,shared\nhotel,suite,0-3,hotel,true");
    net.run("stock import suites.csv", &[]).ok();
    net.run(
        "rules --ledger hotel suite --offer-keys",
        &[&read_key(&net.path("fares.key")).unwrap().identity().to_string()],
    )
    .ok();
    let offer = "offer hotel:suite --signer fares.key --partition hotel+rail --account marketplace --booking a --leg 1";
    net.write("offer.json", net.run(offer, &["--terms", &terms, "--expires", "2099-01-01T00:00Z"]).ok().out);
    let book = |words| net.run(words, &[&format!("rail:{TRAIN}"), "hotel:suite"]);
    assert!(book("book").exits(3).out.contains("offer keys in leg 1"));
    book("book --key b --offer 1=offer.json").fails_with("an offer isn't signed for");
    book("book --key a --offer 1=offer.json").ok();
    assert!(net.run("bookings --ledger hotel suite", &[]).ok().out.contains(&terms));
    assert!(!net.run("bookings --ledger rail", &[TRAIN]).ok().out.contains(&terms));
    net.run("rules --ledger hotel suite --stop-sell --lift offer_keys", &[]).ok();
    assert!(book("book").exits(3).out.contains("stop sell in leg 1"));
}

#[test]
fn bookings_are_held_confirmed_replaced_and_cancelled() {
    let net = Net::up(&[]);
    let nights = ["hotel:Graz/Harborline/Double/2027-07-14", "hotel:Graz/Harborline/Double/2027-07-15"];
    let state = |key| net.run("booking --json --partition hotel", &[key]).ok().json()["booking"]["state"].clone();
    net.run("book --key stay --hold-ms 600000 --same-units", &nights).ok();
    assert_eq!(state("stay"), "held");
    net.run("confirm stay --partition Hotel", &[]).ok();
    assert_eq!(state("stay"), "booked");
    net.run("book --key shorter --replaces stay", &nights[..1]).ok();
    assert_eq!((state("stay"), net.free_rooms(ROOM, "hotel")), (json!("replaced"), 19));
    for _ in 0..2 {
        assert!(net.run("cancel shorter --partition rail", &[]).exits(3).err.contains("shorter stands in hotel."));
    }
    assert!(net.run("cancel nothing --partition rail", &[]).exits(3).err.contains("No booking was cancelled"));
    let too_late = net.run("book --key shorter --replaces stay --give-up", &nights[..1]);
    assert!(too_late.exits(3).err.contains("--partition hotel"));
    net.run("book --key unsure --give-up", &nights).ok();
    assert_eq!(net.run("book --key unsure --json", &nights).exits(3).json()["reason"], "given_up");
    assert!(net.run("cancel shorter --partition hotel", &[]).ok().out.contains("released"));

    net.run("move --ledger hotel --from hotel --to rail+hotel --count 5", &[ROOM]).ok();
    net.run("withdraw --ledger hotel --partition hotel --units 98-99", &[ROOM]).ok();
    let found = net.run("search --json --ledger hotel --partition hotel --prefix Graz/ --limit 1", &[]).ok().json();
    assert_eq!((&found["pools"][0]["free"], &found["pools"][0]["elsewhere"]["hotel+rail"]), (&json!(13), &json!(45)));
    let feed = net.run("feed --json --partition hotel --ledger hotel", &[]).ok().json();
    let states: Vec<_> =
        feed["changes"].as_array().unwrap().iter().filter_map(|change| change["state"].as_str()).collect();
    assert_eq!((states.len(), &states[..2], states[4]), (5, &["held", "booked"][..], "cancelled"));
    assert!(
        net.run("feed --partition hotel --ledger hotel", &[])
            .ok()
            .out
            .contains(&format!("withdrew these\n  {ROOM}, units 98-99"))
    );
    for cursor in [feed["next"].as_str().unwrap(), "now"] {
        assert!(
            net.run("feed --partition hotel --ledger hotel --cursor", &[cursor]).ok().out.starts_with("To continue")
        );
    }

    let past = "retire --json --ledger hotel --prefix Graz/Harborline/ --containing 2027-07-15";
    let second_night = json!([nights[1].trim_start_matches("hotel:")]);
    assert_eq!(net.run(past, &["--dry-run"]).ok().json()["pools"], second_night);
    assert_eq!(net.run(past, &[]).ok().json()["pools"], second_night);
    assert_eq!(net.run(past, &[]).ok().json()["pools"], json!([]));
    net.run("book", &nights[..1]).ok();
    net.run("retire --ledger hotel", &[ROOM]).ok();
    assert_eq!(net.run("book --json", &nights).exits(3).json()["reason"], "unknown_pool");

    let seat = [&*format!("rail:{TRAIN}")];
    net.run("account suspend marketplace --ledger rail", &[]).ok();
    assert_eq!(net.run("book --json", &seat).exits(3).json()["reason"], "account_suspended");
    net.run("account resume marketplace --ledger rail", &[]).ok();
    net.run("account limit marketplace --ledger rail --max-units 1", &[]).ok();
    net.run("book", &seat).ok();
    assert_eq!(net.run("book --json", &seat).exits(3).json()["reason"], "account_limit");
    let token = net.manifest().token;
    net.run("account limit marketplace --ledger rail --none --token", &[&token]).fails_with("unauthorized");

    run(net.home.path(), "keygen operator rail --out new".split(' ')).ok();
    net.run("operator rotate --ledger air --card new/rail.operator.card.json", &[]).fails_with("not of air.operator");
    net.run("operator rotate --ledger rail --card new/rail.operator.card.json", &[]).fails_with("gateway's own key");
    net.run("operator upgrade --ledger rail", &[]).ok();
    net.run("account limit marketplace --ledger rail --none", &[]).ok();
}

#[test]
fn a_front_desk_learns_whether_a_certificate_still_stands() {
    let net = Net::up(&[]);
    let start = net.run("feed --json --partition hotel+rail --cursor now", &[]).ok().json()["next"].clone();
    let mut follow = net.command("feed --follow --json --partition hotel+rail --cursor", &[start.as_str().unwrap()]);
    let mut follower = Guard(follow.stdout(Stdio::piped()).spawn().unwrap());
    let pages = BufReader::new(follower.0.stdout.take().unwrap()).lines();
    let mut pages = pages.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());

    let terms = "5e".repeat(32);
    let outcome = net.run("book --json --key a --terms", &[&terms, &format!("rail:{TRAIN}"), &format!("hotel:{ROOM}")]);
    net.write("a.json", outcome.ok().out);
    let change = &pages.next().unwrap()["changes"][0];
    assert_eq!((&change["booking"], &change["terms"], change["time_ms"].is_u64()), (&json!("a"), &json!(terms), true));
    net.bundle("b", "air");
    let listed = net.run("bookings --ledger hotel", &[ROOM]).ok().out;
    assert!(
        listed.contains("a of marketplace is booked in hotel+rail") && listed.ends_with("2 bookings\n"),
        "{listed}"
    );
    assert!(!listed.contains(TRAIN));
    net.run("bookings --ledger hotel --token", &[&net.manifest().token, ROOM]).fails_with("unauthorized");
    let units = |whose| net.run("account show --json --ledger rail --partition hotel+rail", whose).ok().json();
    assert_eq!([&units(&[])["account"]["units"], &units(&["marketplace"])["account"]["units"]], [1, 1]);

    assert!(net.run("verify a.json", &[]).ok().out.contains("proves only that the booking was made"));
    assert!(net.run("verify --current a.json", &[]).ok().out.contains("It still stands"));
    net.run("cancel a --partition hotel+rail --legs 0", &[]).ok();
    assert_eq!(pages.next().unwrap()["changes"][0]["released"][0]["pool"], TRAIN);
    net.run("verify --current a.json", &[]).exits(3);
    net.run("verify --current --ledger rail a.json", &[]).exits(3);
    net.run("verify --current --ledger hotel a.json", &[]).ok();
    net.run("cancel a --partition hotel+rail", &[]).ok();
    let ended = net.run("verify --json --current --ledger hotel a.json", &[]).exits(3).json();
    assert_eq!(ended["current"], json!({"stands": false, "state": "cancelled", "holds": []}));
}

#[test]
fn a_supplier_closes_rules_and_revokes() {
    let net = Net::up(&[]);
    let state = |key, partition| {
        net.run("booking --json --partition", &[partition, key]).ok().json()["booking"]["state"].clone()
    };
    net.run("close --ledger hotel --prefix Graz/Harborline/Double --units 0-1", &[]).ok();
    assert_eq!(net.bundle("a", "rail")["holds"][1]["units"], json!([2]));
    net.bundle("b", "air");
    net.bundle("c", "air");
    net.run("rules --ledger hotel --min-pools 2 --cancel-until 2020-01-01T00:00:00Z", &[ROOM]).ok();
    assert_eq!(net.try_bundle("short", "rail").exits(3).json()["reason"], "min_pools");
    let pool = net.run("pool --json --ledger hotel --partition hotel+rail", &[ROOM]).ok().json();
    assert_eq!((&pool["closed"], &pool["rules"]["min_pools"]), (&json!([0, 1]), &json!(2)));
    net.run("rules --ledger hotel --none", &[ROOM]).ok();

    let one = "revoke --ledger air --partition air+hotel --account marketplace --reason storm --booking";
    net.run(one, &["c"]).ok();
    assert_eq!([state("b", "air+hotel"), state("c", "air+hotel")], ["booked", "revoked"]);
    assert!(net.run(one, &["c"]).exits(3).out.contains("Refused, revoked"));
    assert!(net.run("revoke --ledger hotel --dry-run", &[ROOM]).ok().out.ends_with("2 bookings\n"));
    net.run("revoke --ledger hotel --reason flood", &[ROOM]).ok();
    assert_eq!([state("a", "hotel+rail"), state("b", "air+hotel")], ["revoked"; 2]);
    assert!(net.run("feed --partition hotel+rail --ledger rail", &[]).ok().out.contains("is revoked by hotel: flood"));
    assert_eq!(net.try_bundle("closed", "rail").exits(3).json()["reason"], "sold_out");
    net.run("reopen --ledger hotel", &[ROOM]).ok();
    assert_eq!(net.bundle("open", "rail")["holds"][1]["units"], json!([0]));
}

#[test]
fn a_reader_that_leaves_is_no_crash() {
    let (home, (reader, writer)) = (tempfile::tempdir().unwrap(), std::io::pipe().unwrap());
    drop(reader);
    assert_eq!(finish(command(home.path()).args(["keygen", "account", "a"]).stdout(writer)).exits(141).err, "");
}

#[test]
fn an_import_can_be_repeated_and_extended() {
    let net = Net::up(&[]);
    let rows =
        |range: std::ops::Range<u32>| range.map(|n| format!("Hotel;room {n};0-9;rail+hotel\r\n")).collect::<String>();
    let import = |rows: &str| {
        net.write("stock.csv", format!("\u{feff}Summer;;;\r\nLedger;Pool;Units;Partition\r\n{rows}"));
        net.run("stock import stock.csv --json", &[])
    };
    let counts = |ran: Ran| ["loaded", "already_loaded"].map(|field| ran.json()[field].as_u64().unwrap());

    import(&(rows(0..600) + "hotel;bad;9-0;hotel\r\n")).fails_with("row 603");
    net.run("pool --ledger hotel", &["room 0"]).exits(3);
    assert_eq!(counts(import(&rows(0..600)).ok()), [600, 0]);
    net.run("move --ledger hotel --from hotel+rail --count 4", &["room 60"]).ok();
    assert_eq!(counts(import(&rows(0..600)).ok()), [0, 600]);
    assert_eq!(counts(import(&rows(0..700)).ok()), [100, 600]);
    assert_eq!([net.free_rooms("room 60", "hotel+rail"), net.free_rooms("room 699", "hotel+rail")], [6, 10]);
    import("hotel;room 1;0-14;hotel+rail").fails_with("row 3: the ledger has these units but for 10-14");
}

#[test]
fn a_rush_from_one_side_gets_every_room() {
    let net = Net::up(&[]);
    let rows = "hotel,last,0-66,hotel+rail\nhotel,last,67-133,air+hotel\nhotel,last,134-199,hotel";
    net.write("stock.csv", format!("ledger,pool,units,partition\n{rows}"));
    net.run("stock import stock.csv", &[]).ok();
    let log = std::fs::File::create(net.path("rebalancer.log")).unwrap();
    let mut rebalance = net.command("rebalance --ledger hotel", &[]);
    let _rebalancer = Guard(rebalance.stdout(Stdio::null()).stderr(log).spawn().unwrap());
    // It goes by the sales since its first round.
    eventually("the rebalancer", || std::fs::read_to_string(net.path("rebalancer.log")).ok()?.find("Following demand"));

    let mut sold = Vec::new();
    for party in [10; 19].into_iter().chain([1; 10]) {
        let legs = [&*format!("rail:{TRAIN}"), &format!("hotel={party}:last")];
        let booked = eventually("rooms", || Some(net.run("book --json", &legs)).filter(|ran| ran.code == 0)).json();
        sold.extend(booked["holds"][1]["units"].as_array().unwrap().iter().map(|unit| unit.as_u64().unwrap()));
    }
    sold.sort_unstable();
    assert_eq!(sold, (0..200).collect::<Vec<_>>());

    // A room's nights move together. Those of a shared pool need no rebalancer, and a cap holds from the first unit on.
    let nights = |name: &str, rules: &str| {
        let rows = [
            ("1", "0-1", "hotel+rail"),
            ("2", "0-1", "hotel+rail"),
            ("1", "2-4", "air+hotel"),
            ("2", "3-5", "air+hotel"),
        ];
        rows.map(|(night, units, partition)| format!("\nhotel,{name}/{night},{units},{partition},{rules}")).concat()
    };
    let header = "ledger,pool,units,partition,shared,max_per_account";
    net.write("stock.csv", format!("{header}{}{}", nights("own", ","), nights("shared", "true,3")));
    net.run("stock import stock.csv", &[]).ok();
    let stay = |name: &str| {
        net.run(
            "book --json --same-units",
            &[&format!("rail:{TRAIN}"), &format!("hotel:{name}/1"), &format!("hotel:{name}/2")],
        )
    };
    let room = |ran: Ran| ran.json()["holds"][1]["units"][0].as_u64().unwrap();
    assert_eq!(
        [(); 4].map(|()| room(eventually("a room", || Some(stay("own")).filter(|ran| ran.code == 0)))),
        [0, 1, 3, 4]
    );
    assert_eq!([(); 3].map(|()| room(stay("shared").ok())), [0, 1, 3]);
    assert_eq!(stay("shared").json()["reason"], "max_per_account");
}

#[test]
fn withdrawn_rooms_are_not_called_already_there() {
    let net = Net::up(&[]);
    std::fs::write(net.path("rooms.csv"), "ledger,pool,units,partition\nhotel,A,0-9,hotel\nhotel,B,0-4,hotel").unwrap();
    net.run("stock import rooms.csv", &[]).ok();
    for _ in 0..2 {
        net.run("withdraw --ledger hotel --partition hotel A", &[]).ok();
        net.run("stock import rooms.csv", &[]).fails_with("row 2: units 0-9 were loaded before");
        assert_eq!(net.free_rooms("A", "hotel"), 0);
        assert!(net.run("stock import rooms.csv --restock", &[]).ok().out.contains("1 loaded, 1 already there"));
        assert_eq!(net.free_rooms("A", "hotel"), 10);
    }
}

#[test]
fn a_move_or_a_withdrawal_of_any_size_takes_every_free_unit() {
    let net = Net::up(&[]);
    let pools: Vec<_> = (0..700).map(|n| format!("aisle-{n:03}")).collect();
    let (names, units) = (pools.iter().map(String::as_str).collect::<Vec<_>>(), Units::from_iter((0..200).step_by(2)));
    let stock =
        json!({"op": "stock", "key": "s", "ledger": "air", "pools": pools, "units": units, "partition": "air+hotel"});
    net.write("stock.json", &stock);
    net.run("send stock.json", &[]).ok();
    let units = |command: &str, pools: &[&str]| {
        net.run(&format!("{command} --ledger air --json"), pools).ok().json()["units"].clone()
    };
    // One operation takes 65,536 separate ranges, and every unit of at most 64 pools.
    assert_eq!(units("move --from air+hotel --to air --count 60", &names[..]), Value::Null);
    assert_eq!(units("move --from air+hotel --to air", &names[..]), 28_000);
    assert_eq!(units("move --from air --to air+hotel --count 100", &names[..]), 70_000);
    assert!(units("move --from air+hotel --all", &[]).as_u64() >= Some(70_000));
    assert_eq!(units("withdraw --partition air --units 0-199", &names[..]), 70_000);
    net.run("withdraw --ledger air --partition air", &names[..]).exits(3);
}
