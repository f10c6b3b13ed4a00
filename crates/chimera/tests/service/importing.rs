//! Imports through gateways that don't know of every withdrawal.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use crate::site::*;

fn write_nights(site: &Site, count: u32) {
    let rows: String = (0..count).map(|night| format!("hotel,night/{night},0-9,hotel\n")).collect();
    site.write("nights.csv", format!("ledger,pool,units,partition\n{rows}"));
}

/// A balancer that has `other` serve the feeds. It breaks a connection that has the wrong gateway for a request.
fn balancer(usual: SocketAddr, other: SocketAddr) -> SocketAddr {
    let (listener, wants_feed) = (TcpListener::bind((usual.ip(), 0)).unwrap(), Arc::new(AtomicBool::new(false)));
    let serve = move |mut near: TcpStream| -> io::Result<()> {
        let (is_for_feeds, mut bytes) = (wants_feed.load(Relaxed), [0; 65_536]);
        let mut far = TcpStream::connect(if is_for_feeds { other } else { usual })?;
        let (mut from, mut to) = (far.try_clone()?, near.try_clone()?);
        std::thread::spawn(move || io::copy(&mut from, &mut to));
        while let length @ 1.. = near.read(&mut bytes)? {
            let text = String::from_utf8_lossy(&bytes[..length]);
            if text.contains(r#""op":"#) && text.contains(r#""op":"feed""#) != is_for_feeds {
                wants_feed.store(!is_for_feeds, Relaxed);
                break;
            }
            far.write_all(&bytes[..length])?;
        }
        near.shutdown(Shutdown::Both).and(far.shutdown(Shutdown::Both))
    };
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for (near, serve) in listener.incoming().flatten().zip(std::iter::repeat(serve)) {
            std::thread::spawn(move || serve(near));
        }
    });
    address
}

#[test]
fn a_gateway_that_has_missed_a_withdrawal_gets_nothing_restocked() {
    let mut site = Site::generate(&["a"]);
    site.watch_links(&["a"]);
    site.first_start();
    site.add_gateway("stale");
    let key = site.read("stale.gateway.toml").lines().find(|line| line.starts_with("key")).unwrap().to_owned();
    let config = site.read("gateway.gateway.toml").replace("data/gateway", "data/stale");
    let config = config.replace(config.lines().find(|line| line.starts_with("key")).unwrap(), &key);
    site.write("stale.gateway.toml", config.replace(&site.api(GATEWAY).to_string(), &site.api("stale").to_string()));
    site.watch_links(&["stale"]);
    site.start("stale");
    write_nights(&site, 2);
    site.run("hotel", "stock import nights.csv").ok();
    site.run_at(site.api("stale"), "hotel", "stock import nights.csv").ok();
    site.cut("stale", &["a"]);
    site.await_unready("stale", "");
    site.run("hotel", "withdraw --ledger hotel --partition hotel night/0").ok();

    write_nights(&site, 3);
    let both = balancer(site.api(GATEWAY), site.api("stale"));
    let ran = site.run_at(both, "hotel", "stock import nights.csv --timeout 10");
    site.run("account", "book hotel:night/0").exits(3);
    ran.fails_with("row 2: cannot learn which units have left");
}

#[test]
fn a_gateway_of_some_partitions_adds_new_pools_and_repeats_a_cancel() {
    let mut site = Site::up(&["a"]);
    site.kill(GATEWAY);
    let config = site.read("gateway.gateway.toml").replace("[node]", "[node]\npartitions = ['hotel']");
    site.write("gateway.gateway.toml", config);
    site.start(GATEWAY);
    site.await_ready(GATEWAY);
    for count in [1, 2] {
        write_nights(&site, count);
        site.run("hotel", "stock import nights.csv").ok();
    }
    site.run("account", "book --key order hotel:night/1").ok();
    (0..2).for_each(|_| drop(site.run("account", "cancel order --partition hotel").ok()));
}

impl Site {
    pub fn set_clocks_back(&self, days: u64) {
        for name in ["a", GATEWAY] {
            let file = std::fs::File::options().create(true).append(true).open(self.trouble(name, "seconds-behind"));
            file.unwrap().set_len(days * 86_400).unwrap();
        }
    }

    /// Lets up to 80 days pass, until the hotel's base chain has pruned that pool.
    pub fn await_pruning_of(&self, pool: &str) {
        let is_pruned = |step: u64| {
            self.set_clocks_back(8 * step);
            (0..5).for_each(|_| drop(self.run("account", "book hotel:home").ok()));
            self.run("hotel", &format!("close --dry-run --ledger hotel {pool}")).code == 3
        };
        assert!((0..10).rev().any(is_pruned));
    }
}

#[test]
fn a_list_is_loaded_although_one_of_its_pools_has_been_pruned() {
    let mut site = Site::generate(&["a"]);
    site.set_clocks_back(80);
    site.first_start();
    // The newest 8,192 are never pruned.
    for (prefix, count) in [("past", 512), ("next", 8_400)] {
        let rows: String = (0..count).map(|pool| format!("hotel,{prefix}/{pool:04},0-1,hotel\n")).collect();
        site.write("pools.csv", format!("ledger,pool,units,partition\n{rows}"));
        site.run("hotel", "stock import pools.csv").ok();
    }
    site.write("list.csv", "ledger,pool,units,partition\nhotel,past/0300,0-0,hotel\nhotel,home,0-0,hotel\n");
    site.run("hotel", "close --ledger hotel --list list.csv").ok();
    site.run("hotel", "retire --ledger hotel --prefix past/").ok();
    site.await_pruning_of("past/0300");
    site.run("hotel", "reopen --ledger hotel --list list.csv").ok();
    assert_eq!(site.run("account", "book --json hotel:home").ok().json()["holds"][0]["units"][0], 0);
}

#[test]
fn a_pool_keeps_its_rules_if_one_of_its_rows_fails() {
    let site = Site::up(&["a"]);
    write_nights(&site, 3);
    site.run("hotel", "stock import nights.csv").ok();
    site.run("hotel", "rules --ledger hotel --prefix night/ --max-per-account 2").ok();
    site.run("hotel", "withdraw --ledger hotel --partition hotel --units 9 night/1").ok();
    let rows = ["0,0-19", "0,20-29", "1,0-9", "2,0-9", "2,10-19"].map(|row| format!("hotel,night/{row},hotel,9\n"));
    site.write("nights.csv", format!("ledger,pool,units,partition,max_per_account\n{}", rows.concat()));
    let ran = site.run("hotel", "stock import nights.csv").exits(1);
    let read = |night| {
        let pool = site.run("hotel", &format!("pool night/{night} --ledger hotel --partition hotel --json")).json();
        (pool["rules"]["max_per_account"].as_u64().unwrap(), pool["free"].as_array().unwrap().len())
    };
    assert_eq!([0, 1, 2].map(read), [(2, 10), (2, 9), (9, 20)]);
    assert!(ran.out.contains("1 loaded, 1 already there") && ran.err.contains("3 rows failed"), "{ran:?}");
}

#[test]
fn a_row_is_judged_by_its_pool_and_partner_as_they_are_now() {
    let site = Site::up(&["a"]);
    site.write("suite.csv", "ledger,pool,units,partition,shared\nhotel,suite,0-0,hotel+rail,true");
    site.run("hotel", "partners leave rail --ledger hotel").ok();
    site.run("hotel", "stock import suite.csv").fails_with("1 row failed");
    site.write("more.csv", "ledger,pool,units,partition,shared\nhotel,home,100-101,hotel+rail,true");
    site.run("hotel", "stock import more.csv").fails_with("hotel doesn't allow rail");
    assert!(!site.run("hotel", "pool home --ledger hotel --partition hotel").ok().out.contains("shared"));
    site.run("hotel", "partners allow rail --ledger hotel").ok();
    assert!(site.run("hotel", "stock import suite.csv").ok().out.contains("1 loaded"));
    site.run("account", "book hotel:suite rail:seat").ok();
    site.run("hotel", "retire --ledger hotel suite").ok();
    site.run("hotel", "stock import suite.csv").fails_with("the pool is retired");
}

#[test]
fn a_token_with_a_prefix_runs_commands_on_its_own_pools() {
    let site = Site::up(&["a"]);
    site.write("../house.token", site.local("token add --file tokens.toml --operator hotel --prefix night/").ok().out);
    write_nights(&site, 2);
    crate::common::eventually("the token to count", || (site.run("house", "status").code == 0).then_some(()));
    for command in ["stock import nights.csv", "pool --ledger hotel night/0", "bookings --ledger hotel night/0 night/1"]
    {
        site.run("house", command).ok();
    }
    site.run("hotel", "withdraw --ledger hotel --partition hotel night/0").ok();
    write_nights(&site, 3);
    site.run("house", "stock import nights.csv").fails_with("1 row failed");
    site.write("annex.csv", "ledger,pool,units,partition\nhotel,night/1,10-19,hotel");
    assert!(site.run("house", "stock import annex.csv").ok().out.contains("1 loaded"));
}

#[test]
fn a_repeated_import_leaves_the_rules_that_were_changed_since() {
    let site = Site::up(&["a"]);
    let write = |rows: &[&str]| {
        let rows = String::from_iter(rows.iter().map(|row| format!("hotel,night/{row},hotel,8\n")));
        site.write("nights.csv", format!("ledger,pool,units,partition,max_per_account\n{rows}"));
    };
    let cap = |night| {
        let pool = site.run("hotel", &format!("pool night/{night} --ledger hotel --partition hotel --json")).json();
        pool["rules"]["max_per_account"].as_u64().unwrap()
    };
    write(&["0,0-9", "1,0-9"]);
    site.run("hotel", "stock import nights.csv").ok();
    site.run("hotel", "rules --ledger hotel --prefix night/ --stop-sell").ok();
    assert_eq!(site.run("hotel", "stock import nights.csv").ok().out, "2 rows: 0 loaded, 2 already there.\n");

    site.run("hotel", "rules --ledger hotel --prefix night/ --max-per-account 1").ok();
    write(&["0,0-9", "1,0-9", "1,10-19", "2,0-9"]);
    let ran = site.run("hotel", "stock import nights.csv");
    assert_eq!([0, 1, 2].map(cap), [1, 8, 8]);
    assert_eq!(ran.out, "4 rows: 2 loaded, 1 already there.\nThe file's rules have replaced those of 1 pool.\n");
    ran.fails_with(r#"row 2: the units are there, but the pool's rules are {"max_per_account":1"#);
    site.run("hotel", "stock import nights.csv --set-rules").ok();
    assert_eq!(cap(0), 8);
}

#[test]
fn no_pool_is_stocked_again_under_a_name_that_looks_the_same() {
    let site = Site::up(&["a"]);
    let import = |pools: &[String]| {
        let rows = String::from_iter(pools.iter().map(|pool| format!("hotel,{pool},0-9,hotel\n")));
        site.write("pools.csv", format!("ledger,pool,units,partition\n{rows}"));
        site.run("hotel", "stock import pools.csv")
    };
    // Pages of other pools come before, between and after them.
    let others = (0..1_500).flat_map(|night| ["Bad Ischl", "Old Mill", "Wien"].map(|house| format!("{house}/{night}")));
    import(&Vec::from_iter(others.chain(["Old Town/1", "Old\u{a0}Town/2", "\u{200b}Pier"].map(String::from)))).ok();
    let ran = import(&["Old\u{a0}Town/1", "Old Town/2", "Pier", "Old Town/3"].map(String::from));
    assert_eq!(ran.out, "4 rows: 1 loaded, 0 already there.\n");
    ran.fails_with(r#"row 2: the pool "Old\u{a0}Town/1" looks like the ledger's "Old Town/1""#);

    site.write("pools.csv", "ledger,pool,units,partition,pool_encoding\nhotel,\"\"\"Pier\"\"\",0-9,hotel,json");
    site.run("hotel", "stock import pools.csv").ok();
}
