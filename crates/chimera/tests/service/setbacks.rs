//! A partition that opens by itself ends no process, whatever its name or its folder.

use rustix::process::Signal;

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
