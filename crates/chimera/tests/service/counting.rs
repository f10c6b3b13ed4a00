//! A supplier sends its counts, by the command and from a file.

use serde_json::{Value, json};

use crate::common::Ran;
use crate::site::*;

impl Site {
    fn night(&self, night: u32) -> Value {
        self.run("hotel", &format!("pool night/{night} --ledger hotel --partition hotel --json")).ok().json()
    }

    fn counts(&self, nights: std::ops::Range<u32>) -> Value {
        nights.map(|night| self.night(night)["capacity"]["units"].take()).collect()
    }

    fn import_counts(&self, header: &str, rows: &[&str], flags: &str) -> Ran {
        let rows: String = rows.iter().map(|row| format!("hotel,night/{row}\n")).collect();
        self.write("counts.csv", format!("ledger,pool,{header}\n{rows}"));
        self.run("hotel", format!("stock import counts.csv {flags}").trim_end())
    }
}

#[test]
fn a_file_makes_pools_with_counts_and_a_cancelled_room_is_not_sold_beyond_a_lower_one() {
    let site = Site::up(&["a"]);
    let import = |rows: &[&str]| site.import_counts("capacity,version", rows, "");
    assert!(import(&["0,2,1", "1,2,1", "2,0,1"]).ok().out.contains("3 loaded, 0 already"));
    site.run("account", "book --key one hotel:night/0").ok();
    site.run("account", "book --key two hotel:night/0").ok();
    site.run("account", "book hotel:night/2").exits(3);

    assert!(import(&["0,1,2", "1,2,1", "2,1,2"]).ok().out.contains("2 loaded, 1 already"));
    assert!(
        site.run("hotel", "pool night/0 --ledger hotel").ok().out.contains("Count: 1, of version 2. Nothing is sold")
    );
    site.run("account", "cancel one --partition hotel").ok();
    site.run("account", "book hotel:night/0").exits(3);
    site.run("account", "cancel two --partition hotel").ok();
    site.run("account", "book hotel:night/0 hotel:night/2").ok();
}

#[test]
fn a_late_row_changes_nothing_and_the_others_are_loaded() {
    let site = Site::up(&["a"]);
    site.import_counts("capacity,version", &["0,5,7", "1,5,7", "2,5,1", "3,5,1"], "").ok();
    site.import_counts("capacity,version", &["1,lift,8"], "").ok();
    site.run("hotel", "retire --ledger hotel night/3").ok();
    let ran = site.import_counts("capacity,version", &["0,9,6", "1,9,6", "2,9,6", "3,9,6", "4,lift,6"], "").exits(1);
    assert!(ran.out.contains("1 loaded, 0 already"), "{ran:?}");
    for why in [
        "row 2: the pool has the later version 7, and keeps its count of 5",
        "row 3: a later version has lifted",
        "row 5: the pool is retired",
        "row 6: the ledger has no such pool",
    ] {
        assert!(ran.err.contains(why), "{ran:?}");
    }
    site.import_counts("capacity,version,min_nights", &["0,9,6,2"], "--set-rules").exits(1);
    assert_eq!((site.counts(0..3), &site.night(0)["rules"]), (json!([5, null, 9]), &json!({"shared": true})));
}

#[test]
fn a_pool_with_units_gets_a_count_only_once_it_is_shared() {
    let site = Site::up(&["a"]);
    site.import_counts("units,partition", &["0,0-9,hotel", "1,0-9,hotel+rail", "2,0-9,hotel"], "").ok();
    site.import_counts("capacity,version", &["0,3,1"], "").fails_with("--set-rules");
    site.import_counts("capacity,version", &["0,3,1", "1,3,1"], "--set-rules").ok();

    let count = |words: &str| site.run("hotel", &format!("capacity --ledger hotel {words}"));
    count("--units 4 --version 2 --prefix night/").exits(3).fails_with("on 1 pool\n  night/2");
    count("--units 4 --version 2 night/0 night/9").exits(3).fails_with("1 unknown pool");
    for words in ["--version 2", "--units 4", "--units 65537 --version 2", "--units 4 --lift --version 2"] {
        count(&format!("{words} night/0")).exits(2);
    }
    assert_eq!(site.counts(0..3), json!([3, 3, null]));

    count("--units 6 --version 5 night/0").ok();
    count("--units 4 --version 4 night/0").exits(3);
    count("--units 4 --version 4 night/0 night/1").exits(3).fails_with("higher version");
    assert_eq!(site.counts(0..2), json!([6, 4]));
    count("--lift --version 6 --prefix night/").ok();
    assert_eq!(site.counts(0..2), json!([null, null]));
}

#[test]
fn a_list_restocks_all_but_what_a_count_has_no_room_for() {
    let site = Site::up(&["a"]);
    site.import_counts("capacity,version", &["0,2,1"], "").ok();
    let import = |rows: &[&str], flags| site.import_counts("units,partition", rows, flags);
    import(&["0,5-6,hotel", "1,5-6,hotel"], "").fails_with("row 2: the pool has a count");
    let ran = import(&["0,1-3,hotel", "0,5-6,hotel", "2,5-6,hotel"], "--restock").ok();
    assert!(ran.out.contains("1 loaded") && ran.out.contains("no units beyond that: 2 rows"), "{ran:?}");
    assert_eq!([0, 1, 2].map(|night| site.night(night)["free"].take()), [json!([0, 1]), json!([5, 6]), json!([5, 6])]);
}
