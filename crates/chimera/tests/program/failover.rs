//! Commands whose gateways are cut off, hang or have just started.

use std::process::Stdio;

use crate::common::*;
use rustix::process::Signal;
use serde_json::{Value, json};

fn cut_off_the_first_gateway(net: &Net) {
    let gateway = net.manifest().gateways.remove(0);
    net.run("localnet cut", &[&gateway.name]).ok();
    eventually("the cut", || (net.run("status --json --url", &[&gateway.url]).json()["ready"] == false).then_some(()));
}

/// One sale empties hotel+rail, and the base chain has more.
fn net_with_suites() -> Net {
    let net = Net::up(&[]);
    net.write("stock.csv", "ledger,pool,units,partition\nhotel,suite,0-0,hotel+rail\nhotel,suite,1-9,hotel");
    net.run("stock import stock.csv", &[]).ok();
    net
}

fn sell_a_suite(net: &Net, url: &str) {
    net.run("book hotel:suite --url", &[url, &format!("rail:{TRAIN}")]).ok();
}

fn has_free_suites(net: &Net, url: &str) -> bool {
    let ran = net.run("pool suite --json --ledger hotel --partition hotel+rail --url", &[url]);
    // Until the first move the partition may not know the pool.
    assert!(matches!(ran.code, 0 | 3), "{ran:?}");
    ran.json()["free"][0].is_u64()
}

#[test]
fn a_cancel_looks_past_a_gateway_that_is_cut_off_or_hangs() {
    let net = Net::up(&[]);
    let gateways = net.manifest().gateways;
    cut_off_the_first_gateway(&net);
    net.run("book --key order --url", &[&gateways[1].url, &format!("hotel:{ROOM}")]).ok();
    let cancel = || net.run("cancel order --partition rail", &[]);
    assert!(cancel().exits(3).err.contains("stands in hotel."));

    signal(gateways[0].pid, Signal::STOP);
    let ran = cancel();
    signal(gateways[0].pid, Signal::CONT);
    assert!(ran.exits(3).err.contains("stands in hotel."));
}

#[test]
fn a_cancel_does_not_take_a_refused_read_for_no_booking() {
    let net = Net::up(&[]);
    net.bundle("order", "rail");
    net.run("book --key seat", &[&format!("rail:{TRAIN}")]).ok();
    net.run("account remove marketplace --ledger hotel", &[]).ok();
    eventually("a block that the account isn't shown", || {
        net.run("move --ledger hotel --from hotel+rail --count 1", &[ROOM]);
        net.run("booking order --partition hotel+rail", &[]).err.contains("unauthorized").then_some(())
    });
    assert!(net.run("cancel order --partition rail --timeout 5", &[]).exits(4).err.contains("hotel+rail: "));
    (0..2).for_each(|_| drop(net.run("cancel seat --partition rail", &[]).ok()));

    net.run("book --key pair", &[&format!("rail:{TRAIN}"), &format!("rail:{TRAIN}")]).ok();
    let [_, again] = [(); 2].map(|()| net.run("cancel pair --legs 0 --partition rail", &[]).ok());
    assert!(again.err.starts_with("Those legs of pair were released before in rail."), "{again:?}");
}

#[test]
fn the_rebalancer_leaves_a_gateway_that_is_cut_off() {
    let net = net_with_suites();
    let gateways = net.manifest().gateways;
    let (mut rebalance, log) = (net.command("rebalance --ledger hotel", &[]), net.path("rebalance.log"));
    rebalance.stdout(Stdio::null()).stderr(std::fs::File::create(&log).unwrap());
    let _rebalancer = Guard(rebalance.spawn().unwrap());
    eventually("the first round", || std::fs::read_to_string(&log).unwrap().contains("Following").then_some(()));
    cut_off_the_first_gateway(&net);
    sell_a_suite(&net, &gateways[1].url);
    eventually("a move", || has_free_suites(&net, &gateways[1].url).then_some(()));
}

#[test]
fn the_rebalancer_works_at_a_gateway_that_started_while_a_partner_is_dark() {
    let net = net_with_suites();
    let gateway = net.manifest().gateways.remove(0);
    sell_a_suite(&net, &gateway.url);
    net.run("localnet cut air-1 air-2", &[]).ok();
    signal(gateway.pid, Signal::KILL);
    eventually("the gateway's end", || is_gone(gateway.pid).then_some(()));
    assert!(!has_free_suites(&net, &gateway.url));
    let mut rebalance = net.command("rebalance --ledger hotel --url", &[&gateway.url]);
    let mut rebalancer = Guard(rebalance.stdout(Stdio::null()).spawn().unwrap());
    eventually("a move", || {
        assert_eq!(rebalancer.0.try_wait().unwrap(), None);
        has_free_suites(&net, &gateway.url).then_some(())
    });
}

/// Answers each request by its body. Returns the URL.
fn fake_gateway(answer: impl Fn(&str) -> (u16, Value) + Clone + Send + Sync + 'static) -> String {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let listener = runtime.block_on(tokio::net::TcpListener::bind("127.0.0.1:0")).unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let routes = axum::Router::new().fallback(move |body: String| {
        let (code, answer) = answer(&body);
        std::future::ready((axum::http::StatusCode::from_u16(code).unwrap(), answer.to_string()))
    });
    std::thread::spawn(move || runtime.block_on(async { axum::serve(listener, routes).await }));
    url
}

fn error(code: &str) -> Value {
    json!({"status": "error", "error": {"code": code, "message": "catching up"}})
}

/// Serves hotel's feed, but fails with `code` a request for the second page that has `word`.
fn gateway_with_two_pages(net: &Net, word: &'static str, code: &'static str) -> String {
    let last_page = net.run("feed --json --partition hotel", &[]).ok().json();
    let mut first_page = last_page.clone();
    first_page["more"] = true.into();
    fake_gateway(move |request| match (request.contains("cursor"), request.contains(word)) {
        (false, _) => (200, first_page.clone()),
        (true, true) => (503, error(code)),
        (true, false) => (200, last_page.clone()),
    })
}

#[test]
fn a_feed_does_not_end_on_the_word_of_a_gateway_that_is_behind() {
    let net = Net::up(&[]);
    // A balancer that has an older replica serve all but the first page.
    let url = gateway_with_two_pages(&net, "after", "behind");
    net.run("feed --partition hotel --timeout 1 --url", &[&url]).fails_with("behind: catching up");
}

#[test]
fn a_feed_ends_only_on_a_page_that_a_quorum_has_confirmed() {
    let net = Net::up(&[]);
    let url = gateway_with_two_pages(&net, "latest", "partition_unavailable");
    net.run("feed --partition hotel --timeout 1 --url", &[&url]).fails_with("partition unavailable");
}

#[test]
fn a_repeat_that_is_turned_away_for_now_is_no_failure() {
    let net = Net::up(&[]);
    let url = fake_gateway(|_| (503, error("partition_unavailable")));
    let run = |words: &str| net.run(&format!("{words} --timeout 0 --url"), &[&url]);
    for words in [
        "book hotel:any",
        "cancel any --partition hotel",
        "withdraw any --ledger hotel --partition hotel",
        "close --prefix any --ledger hotel",
        "revoke any --reason flood --ledger hotel",
        "account suspend any --ledger hotel",
    ] {
        run(words).exits(1);
        assert!(run(&format!("{words} --key trip")).exits(4).err.contains("an earlier attempt"));
    }
    net.write("op.json", json!({"op": "cancel", "key": "undo", "partition": "hotel", "booking": "trip"}));
    assert_eq!(run("send op.json --json").exits(4).json()["error"]["code"], "partition_unavailable");
}

#[test]
fn a_booking_that_awaits_its_verdict_is_not_said_to_have_fallen() {
    let net = Net::up(&[]);
    net.write("order.json", net.bundle("order", "rail"));
    let read = "booking order --json --partition hotel+rail --ledger hotel --account marketplace";
    let mut answer = net.run(read, &[]).ok().json();
    answer["booking"]["state"] = "pending".into();
    let sets = net.run("validators history", &[]).ok().json();
    let url = fake_gateway(move |body| (200, if body.is_empty() { &sets } else { &answer }.clone()));
    let verdict = net.run("verify order.json --current --json --ledger hotel --url", &[&url]).exits(4).json();
    assert_eq!(
        (&verdict["current"]["state"], verdict["current"].get("stands")),
        (&json!("pending"), Some(&Value::Null))
    );
}
