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
