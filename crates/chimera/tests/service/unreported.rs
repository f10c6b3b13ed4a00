//! Commands at a gateway whose status leaves out a busy partition.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::SeqCst;

use serde_json::{Value, json};

use crate::common::*;
use crate::site::*;

/// A proxy, and the number of statuses from which it has yet to leave the partition out.
fn proxy_without(site: &Site, partition: &str, statuses: u32) -> (SocketAddr, Arc<AtomicU32>) {
    let mut status: Value = eventually("a calm status", || {
        let status: Value = serde_json::from_str(&site.run("account", "status --json").out).ok()?;
        (status["ready"] == true && status["moves"] == json!([])).then_some(status)
    });
    status["partitions"].as_array_mut().unwrap().retain(|one| one["name"] != partition);
    (status["ready"], status["unreported"]) = (false.into(), json!([partition]));
    let answer = format!("HTTP/1.1 200 OK\r\ncontent-length: {}\r\n\r\n{status}", status.to_string().len());
    let (gateway, count) = (site.api(GATEWAY), Arc::new(AtomicU32::new(statuses)));
    let left = count.clone();
    let serve = move |mut near: TcpStream| -> io::Result<()> {
        let (mut far, mut bytes) = (TcpStream::connect(gateway)?, [0; 65_536]);
        let (mut from, mut to) = (far.try_clone()?, near.try_clone()?);
        std::thread::spawn(move || io::copy(&mut from, &mut to).and(to.shutdown(Shutdown::Both)));
        while let length @ 1.. = near.read(&mut bytes)? {
            let is_status = bytes[..length].starts_with(b"GET /v1/status");
            if is_status && left.load(SeqCst) > 0 {
                left.fetch_sub(1, SeqCst);
                near.write_all(answer.as_bytes())?;
            } else {
                far.write_all(&bytes[..length])?;
            }
        }
        far.shutdown(Shutdown::Both)
    };
    let listener = TcpListener::bind((site.host, 0)).unwrap();
    let address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for (near, serve) in listener.incoming().flatten().zip(std::iter::repeat(serve)) {
            std::thread::spawn(move || serve(near));
        }
    });
    (address, count)
}

#[test]
fn the_rebalancer_moves_nothing_to_a_partition_that_may_be_solo() {
    let site = Site::up(&["a"]);
    site.write("suites.csv", "ledger,pool,units,partition\nhotel,suite,0-0,hotel+rail\nhotel,suite,1-9,hotel");
    site.run("hotel", "stock import suites.csv").ok();
    site.run("account", "book hotel:suite rail:seat").ok();
    let at_home = || {
        let read = site.run("hotel", "pool suite --json --ledger hotel --partition hotel").ok().json();
        read["free"].as_array().map_or(0, Vec::len)
    };
    let (proxy, left) = proxy_without(&site, "hotel+rail", u32::MAX);
    let rebalance = || site.run_at(proxy, "hotel", "rebalance --ledger hotel --seconds 1");
    eventually("a run of the rebalancer", || (rebalance().code == 0).then_some(()));
    assert_eq!(at_home(), 9);
    left.store(0, SeqCst);
    eventually("a move", || {
        rebalance();
        (at_home() < 9).then_some(())
    });
}

#[test]
fn an_import_calls_units_gone_only_once_every_partition_has_reported_its_moves() {
    let site = Site::up(&["a"]);
    site.run("hotel", "withdraw --ledger hotel --partition hotel --count 1 home").ok();
    site.write("again.csv", "ledger,pool,units,partition\nhotel,home,0-99,hotel");
    let (proxy, left) = proxy_without(&site, "hotel+rail", 12);
    site.run_at(proxy, "hotel", "stock import again.csv --timeout 300").fails_with("have been withdrawn");
    assert_eq!(left.load(SeqCst), 0);
}

#[test]
fn a_busy_partition_passes_neither_for_calm_nor_for_unfollowed() {
    let site = Site::up(&["a"]);
    let (proxy, left) = proxy_without(&site, "hotel", u32::MAX);
    let shown = eventually("a status", || Some(site.run_at(proxy, "account", "status")).filter(|ran| ran.code == 0));
    assert!(shown.out.contains("of hotel are unknown") && !shown.out.contains("No unfinished"), "{shown:?}");

    left.store(3, SeqCst);
    let history = eventually("the history", || {
        Some(site.run_at(proxy, "account", "validators history")).filter(|ran| ran.code == 0)
    });
    assert_eq!(history.json()["partitions"]["hotel"], json!([]));

    // Only the base chain can tell that the command knows all of the ledger's partitions.
    left.store(3, SeqCst);
    site.run_at(proxy, "account", "pool room --ledger hotel --timeout 300").ok();
    assert_eq!(left.load(SeqCst), 0);
}
