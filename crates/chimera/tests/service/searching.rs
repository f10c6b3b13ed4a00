//! What `chimera search` says a stay could get.

use crate::site::*;

#[test]
fn same_units_counts_the_shared_units_of_other_partitions() {
    let site = Site::up(&["a"]);
    let rows = "hotel,mon,0-4,hotel\nhotel,mon,5-7,hotel+rail\nhotel,tue,3-9,hotel\nhotel,wed,0-9,hotel";
    site.write("nights.csv", format!("ledger,pool,units,partition\n{rows}\nhotel,wed,10-11,hotel+rail"));
    site.run("hotel", "stock import nights.csv").ok();
    site.run("hotel", "rules --ledger hotel mon tue --shared").ok();
    let in_all = |pools: &str| {
        let words = format!("search --ledger hotel --partition hotel+rail --same-units --json {pools}");
        site.run("account", &words).ok().json()["free"].take()
    };
    // Nothing is pulled of a pool that isn't shared.
    assert_eq!(["mon tue", "mon tue --limit 1", "mon wed", "wed"].map(in_all), [5, 5, 0, 2]);
}
