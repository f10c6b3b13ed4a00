//! A partition that opens by itself ends no process, whatever its name or its folder.

use std::io::Write;

use rustix::process::Signal;
use serde_json::json;

use crate::common::eventually;
use crate::site::*;

#[test]
fn a_partition_with_the_longest_name_opens_and_one_that_cannot_be_opened_stops_no_other() {
    let ledgers = Vec::from_iter((0..8).map(|number| format!("{number}{}", "x".repeat(31))));
    let mut site = Site::generate_for(&ledgers.join(","), &[("a", ["1"; 8].join(","))]);
    site.start_all();
    let stock = |site: &Site, pool: &str, partition: &str| {
        site.write("stock.csv", format!("ledger,pool,units,partition\n{},{pool},0-9,{partition}", ledgers[0]));
        site.run(&ledgers[0], "stock import stock.csv").ok();
    };
    stock(&site, "first", &ledgers.join("+"));

    site.signal("a", Signal::TERM);
    site.await_exit("a");
    let owner = "data/a/@0+1+2+3+4+5+6+7.store/owner.toml";
    let own = site.read(owner);
    site.write(owner, site.read(&owner.replace("/a/", "/gateway/")));
    site.start("a");
    site.await_log("a", "and keeps trying");
    let is_stalled = || Some(site.get("a", "/metrics")?.1.contains("chimera_status_trouble{kind=\"stalled\"} 1"));
    assert_eq!(is_stalled(), Some(true));
    stock(&site, "second", &ledgers[0]);

    site.write(owner, own);
    stock(&site, "third", &ledgers.join("+"));
    eventually("the trouble's end", || (!is_stalled()?).then_some(()));
}

#[test]
fn a_gateway_answers_a_first_booking_that_needs_a_base_chain_which_it_cannot_open() {
    let mut site = Site::generate_for("air,bus,hotel,rail", &[("a", "1,1,1,1".into())]);
    site.start_all();
    site.kill(GATEWAY);
    let owner = site.path("data/gateway/hotel.store/owner.toml");
    std::fs::remove_file(&owner).unwrap();
    std::os::unix::fs::symlink(&owner, &owner).unwrap();
    site.start(GATEWAY);
    site.await_log(GATEWAY, "and keeps trying");
    site.write("stock.csv", "ledger,pool,units,partition\nair,seat,0-9,air");
    site.run("air", "stock import stock.csv").ok();

    let legs = ["air", "hotel"].map(|ledger| json!({"ledger": ledger, "pools": ["seat"], "count": 1}));
    let body = json!({"op": "book", "key": "k", "legs": legs, "wait_ms": 1_000}).to_string();
    let (mut socket, head) = (site.connect(GATEWAY).unwrap(), site.head("POST", "/v1/ops"));
    write!(socket, "{head}connection: close\r\ncontent-length: {}\r\n\r\n{body}", body.len()).unwrap();
    let said = answer(socket).expect("an answer").1;
    assert!(said.contains("behind") || said.contains("pending"), "{said}");
}

#[test]
fn an_archive_that_has_lost_such_a_partitions_folder_is_not_copied() {
    let mut site = Site::generate_for("air,bus,hotel,rail", &[("a", "1,1,1,1".into())]);
    site.start_all();
    site.add_archive("vault", "hotel");
    site.write("stock.csv", "ledger,pool,units,partition\nhotel,room,0-9,hotel+rail");
    site.run("hotel", "stock import stock.csv").ok();
    eventually("its record", || {
        let births = chimera_node::Births::open(Some(&std::fs::read(site.path("data/vault/births")).ok()?), true);
        births.logged().find(|partition| partition.is_opened())
    });
    site.kill("vault");
    std::fs::remove_dir_all(site.path("data/vault/hotel+rail.store")).unwrap();
    site.local("archive copy --config vault.archive.toml --to copy").fails_with("the folder of hotel+rail is missing");
}
