//! What `search --same-units` counts beside a partition that is closed to the account.

use std::net::{Shutdown, TcpListener};
use std::sync::{Arc, Once};
use std::thread;

use super::outcomes::share;
use super::recalls::{add, close};
use super::*;

fn free_for_both_nights(net: &Net, url: &str) -> Value {
    let search = "search --ledger hotel --partition hotel+rail --same-units --timeout 20 --json monday tuesday";
    net.run(search, &["--url", url, "--token", &net.manifest().token]).ok().json()["free"].take()
}

/// Ten rooms are on the base chain, and five in `air+hotel`. Returns the gateway's URL.
fn stock_rooms(net: &Net) -> String {
    for night in ["monday", "tuesday"] {
        share(net, night, "0-9", "hotel");
        add(net, night, "15-19", "air+hotel");
    }
    let url = net.manifest().gateways[0].url.clone();
    eventually("all rooms", || (free_for_both_nights(net, &url) == 15).then_some(()));
    url
}

/// Returns the URL of a relay, which calls `pause` before it passes on the first `read_pool`.
fn relay(url: &str, pause: impl Fn() + Send + Sync + 'static) -> String {
    let (listener, to) = (TcpListener::bind("127.0.0.1:0").unwrap(), url.trim_start_matches("http://").to_owned());
    let (url, once) = (format!("http://{}", listener.local_addr().unwrap()), Arc::new((Once::new(), pause)));
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let (mut server, once) = (TcpStream::connect(&to).unwrap(), once.clone());
            let (mut answers, mut back) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || std::io::copy(&mut answers, &mut back));
            thread::spawn(move || {
                let mut bytes = [0; 16_384];
                while let Ok(count @ 1..) = client.read(&mut bytes) {
                    if String::from_utf8_lossy(&bytes[..count]).contains("read_pool") {
                        once.0.call_once(&once.1);
                    }
                    server.write_all(&bytes[..count])?;
                }
                server.shutdown(Shutdown::Both)
            });
        }
    });
    url
}

#[test]
fn a_search_for_a_stay_answers_although_a_third_ledger_removes_the_account_meanwhile() {
    let net = Arc::new(up_with(APART, "2"));
    book(&net, "opens", "hotel+rail");
    let weak = Arc::downgrade(&net);
    let url = relay(&stock_rooms(&net), move || close(&weak.upgrade().unwrap(), "air", "air+hotel"));
    assert_eq!(free_for_both_nights(&net, &url), 10);
}

#[test]
fn it_counts_the_base_chains_rooms_beside_a_closed_partition_of_the_genesis() {
    let net = up_with(LISTED, "2");
    let url = stock_rooms(&net);
    close(&net, "air", "air+hotel");
    assert_eq!(free_for_both_nights(&net, &url), 10);
}
