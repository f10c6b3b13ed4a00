use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use bytes::Bytes;
use chimera_ops::{ErrorCode, Outcome, Place, ProvenBlock, Request, Token};
use serde_json::json;

use crate::cluster::*;

/// Sends all the lines on one stream, and returns the outcomes in the order in which they came.
fn stream(cluster: &Cluster, query: &str, lines: &[String]) -> Vec<Outcome> {
    let response = cluster.call("gateway", ACCOUNT, &format!("/v1/stream{query}"), Some(&lines.join("\n")));
    response.body().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// Opens a stream whose request never ends.
fn open(cluster: &Cluster) -> TcpStream {
    open_with(cluster, &format!("content-length: {}", 1u64 << 40))
}

fn open_with(cluster: &Cluster, headers: &str) -> TcpStream {
    let mut socket = TcpStream::connect(cluster.address("gateway")).unwrap();
    let head = format!("POST /v1/stream HTTP/1.1\r\nhost: test\r\nauthorization: Bearer {ACCOUNT}\r\n");
    write!(socket, "{head}{headers}\r\n\r\n").unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

#[test]
fn every_line_is_answered_once_and_bad_ones_harm_no_other() {
    let cluster = Cluster::start();
    cluster.stock("0-9");
    let lines = [bundle("a").to_string(), "{".into(), String::new(), "x".repeat(300 << 10), bundle("b").to_string()];
    let mut outcomes = stream(&cluster, "", &lines);
    outcomes.sort_by_key(|outcome| outcome.line);
    let statuses: Vec<_> = outcomes.iter().map(|outcome| (outcome.line.unwrap(), outcome.http_status())).collect();
    assert_eq!(statuses, [(0, 200), (1, 400), (2, 413), (3, 200)]);
    for outcome in outcomes.iter().filter(|outcome| outcome.is_final()) {
        chimera_ops::verify(outcome, None, &cluster.sets("gateway", SHARED)).unwrap();
    }
}

#[test]
fn outcomes_of_a_block_share_its_proof() {
    let cluster = Cluster::start();
    cluster.stock("0-999");
    let book = |number| with(bundle(&format!("b-{number}")), json!({"wait_ms": 60_000})).to_string();
    let lines: Vec<_> = (0..1_500).map(book).collect();
    let (outcomes, sets) = (stream(&cluster, "?share_proofs=true", &lines), cluster.sets("gateway", SHARED));
    let (mut blocks, mut rooms) = (BTreeMap::new(), BTreeSet::new());
    for outcome in &outcomes {
        let certificate = outcome.certificate.as_ref().unwrap();
        if let Some(proof) = &certificate.proof {
            assert!(blocks.insert(certificate.block, ProvenBlock::verify(proof, &sets).unwrap()).is_none());
        }
        let request = Request::parse(lines[outcome.line.unwrap() as usize].as_bytes()).unwrap();
        blocks[&certificate.block].check(outcome, Some(&request.op)).unwrap();
        assert!(outcome.holds.get(1).is_none_or(|room| rooms.insert(room.units[0])));
    }
    assert_eq!((outcomes.len(), rooms.len()), (1_500, 1_000));
}

#[test]
fn a_stream_answers_while_it_is_open_and_follows_revocations() {
    let cluster = Cluster::start();
    let mut socket = open(&cluster);
    let lines = BufReader::new(socket.try_clone().unwrap()).lines();
    let mut outcomes = lines.filter_map(|line| serde_json::from_str::<Outcome>(&line.unwrap()).ok());
    let mut read = || {
        writeln!(socket, "{}", read_rooms(SHARED)).unwrap();
        outcomes.next().unwrap()
    };
    assert_eq!([read(), read()].map(|outcome| (outcome.line, outcome.http_status())), [(Some(0), 200), (Some(1), 200)]);
    cluster.set_account_tokens(&[]);
    eventually("the stream's token is refused", || read().http_status() == 401);
}

fn follow() -> serde_json::Value {
    json!({"op": "feed", "partition": SHARED, "follow": true, "limit": 1_024, "wait_ms": 600_000})
}

#[test]
fn a_waiting_read_shows_nothing_to_a_token_that_was_revoked_meanwhile() {
    let (cluster, other) = (Cluster::start(), "the-token-that-stays");
    cluster.stock("0-9");
    let mut socket = open(&cluster);
    writeln!(socket, "{}\n{}", follow(), read_rooms(SHARED)).unwrap();
    let lines = BufReader::new(socket).lines();
    let mut outcomes = lines.filter_map(|line| serde_json::from_str::<Outcome>(&line.unwrap()).ok());
    assert_eq!(outcomes.next().unwrap().line, Some(1));
    cluster.set_account_tokens(&[other]);
    let later = with(bundle("later"), json!({"wait_ms": 60_000})).to_string();
    assert_eq!(cluster.call("gateway", other, "/v1/ops", Some(&later)).status(), 200);
    let feed = outcomes.next().unwrap();
    assert_eq!((feed.line, feed.http_status(), feed.changes), (Some(0), 401, None));
}

#[test]
fn a_gateway_that_is_cut_off_does_not_say_that_a_followed_feed_is_quiet() {
    let (cluster, feed) = (Cluster::start(), with(follow(), json!({"consistency": "local", "wait_ms": 50})));
    assert_eq!(cluster.send(&feed).changes, Some(Vec::new()));
    cluster.cut_off(&["gateway"]);
    // It is unready sooner if the cut leaves it behind in another partition.
    eventually("the gateway notices", || {
        let readiness = cluster.call("gateway", ACCOUNT, "/readyz", None);
        readiness.status() == 503 && readiness.body().contains("cut off")
    });
    assert_eq!(cluster.send(&feed).error.map(|error| error.code), Some(ErrorCode::Behind));
    assert_eq!(cluster.send(&with(feed, json!({"follow": false}))).changes, Some(Vec::new()));
}

#[test]
fn nor_does_a_process_that_is_cut_off_together_with_some_validators() {
    let (cluster, feed) = (Cluster::start(), with(follow(), json!({"consistency": "local", "wait_ms": 50})));
    let of_hotel = with(feed.clone(), json!({"ledger": "hotel"}));
    for (cut, error, readiness) in [(&["gateway", "h", "s0"][..], Some(ErrorCode::Behind), 503), (&[], None, 200)] {
        cluster.cut_off(cut);
        eventually("the feeds say so", || {
            let answers = [cluster.send(&feed), cluster.post("h", HOTEL, &of_hotel)];
            answers.map(|answer| answer.error.map(|error| error.code)) == [error; 2]
        });
        eventually("the gateway says so", || cluster.call("gateway", "", "/readyz", None).status() == readiness);
    }
}

#[test]
fn nor_does_one_that_is_cut_off_before_it_has_caught_up_with_a_partner() {
    let (mut cluster, feed) = (Cluster::start(), with(follow(), json!({"consistency": "local", "wait_ms": 50})));
    ["h", "r"].iter().for_each(|name| cluster.stop(name));
    cluster.start_validator("h");
    cluster.await_ready("h");
    ["s0", "s1"].iter().for_each(|name| cluster.stop(name));
    let answer = cluster.post("h", HOTEL, &with(feed, json!({"ledger": "hotel"})));
    assert_eq!(answer.error.map(|error| error.code), Some(ErrorCode::Behind));
}

#[test]
fn a_dark_partner_ends_only_its_own_followed_feed() {
    let (cluster, feed) = (Cluster::start(), with(follow(), json!({"consistency": "local", "wait_ms": 50})));
    let of = |token, ledger| cluster.post("gateway", token, &with(feed.clone(), json!({"ledger": ledger})));
    cluster.cut_off(&["r"]);
    eventually("rail's feed fails", || of(RAIL, "rail").error.is_some_and(|error| error.code == ErrorCode::Behind));
    assert_eq!([cluster.send(&feed).changes, of(HOTEL, "hotel").changes], [Some(Vec::new()), Some(Vec::new())]);
    assert_eq!(cluster.call("gateway", "", "/readyz", None).status(), 200);
}

/// Sends a request, and reads no answer.
fn begin(cluster: &Cluster, token: &str, op: &serde_json::Value) -> TcpStream {
    let (mut socket, op) = (TcpStream::connect(cluster.address("gateway")).unwrap(), op.to_string());
    let head = format!("POST /v1/ops HTTP/1.1\r\nauthorization: Bearer {token}");
    write!(socket, "{head}\r\nhost: test\r\ncontent-length: {}\r\n\r\n{op}", op.len()).unwrap();
    socket
}

/// A feed that waits for a block which never comes, and keeps the room for a whole page.
fn out_of_reach(cluster: &Cluster) -> serde_json::Value {
    let token = Token::new(&cluster.network, [Place::new(chimera_types::PartitionId::listed(2), None, 1 << 40)]);
    with(follow(), json!({"after": [token]}))
}

#[test]
fn an_operators_reads_take_no_other_partys_room() {
    let cluster = Cluster::start();
    let (hotel, feed) = (json!({"ledger": "hotel"}), json!({"op": "feed", "partition": SHARED}));
    let _sockets = [(); 120].map(|()| begin(&cluster, HOTEL, &with(out_of_reach(&cluster), hotel.clone())));
    let status = |token, more| cluster.post("gateway", token, &with(feed.clone(), more)).http_status();
    eventually("the hotel's feeds take all of its room", || status(HOTEL, hotel.clone()) == 429);
    assert_eq!([status(ACCOUNT, json!({})), status(RAIL, json!({"ledger": "rail"}))], [200; 2]);
    assert_eq!(cluster.send(&read_rooms(SHARED)).http_status(), 200);
}

#[test]
fn a_feed_that_waits_for_a_change_keeps_no_room_for_a_page() {
    let (cluster, feed) = (Cluster::start(), with(follow(), json!({"consistency": "local"})));
    let _sockets = [(); 150].map(|()| {
        assert_eq!(cluster.send(&with(feed.clone(), json!({"follow": false}))).http_status(), 200);
        begin(&cluster, ACCOUNT, &feed)
    });
}

#[test]
fn the_reads_of_a_client_that_has_hung_up_give_their_room_back() {
    let cluster = Cluster::start();
    let read = json!({"op": "read_booking", "partition": SHARED, "booking": "b"});
    let sockets = [(); 120].map(|()| begin(&cluster, ACCOUNT, &out_of_reach(&cluster)));
    eventually("the feeds take all the room", || cluster.send(&read).http_status() == 429);
    drop(sockets);
    eventually("there is room again", || cluster.send(&read).http_status() == 200);
}

/// Only a whole chunk counts as progress, so a large one would make a slow reader look as if it had stopped.
#[test]
fn a_backlog_of_answers_goes_out_in_small_chunks() {
    let cluster = Cluster::start();
    let mut socket = open(&cluster);
    socket.set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    let junk = format!("{{\"op\":\"{}\"}}\n", "x".repeat(50)).repeat(1 << 10);
    while socket.write_all(junk.as_bytes()).is_ok() {}
    let lines = BufReader::new(socket).lines().map(Result::unwrap);
    let mut total = 0;
    for size in lines.filter_map(|line| usize::from_str_radix(&line, 16).ok()) {
        assert!(size < 100_000, "a chunk has {size} bytes");
        total += size;
        if total > 12 << 20 {
            return;
        }
    }
    panic!("the stream ended after {total} bytes");
}

#[test]
fn a_client_that_never_reads_is_stopped_and_others_are_served() {
    let cluster = Cluster::start();
    cluster.stock("0-65535");
    let mut socket = open(&cluster);
    socket.set_write_timeout(Some(Duration::from_secs(3))).unwrap();
    let burst = format!("{}\n", read_rooms(SHARED)).repeat(1_000);
    // Each answer takes 380 kB, so a server that kept reading would need 380 GB.
    assert!((0..1_000).any(|_| socket.write_all(burst.as_bytes()).is_err()));
    cluster.commit(ACCOUNT, &bundle("served"));
    assert_eq!(at(&cluster.send(&with(read_rooms(SHARED), json!({"counts": true}))), "/booked"), 1);
}

#[test]
fn the_excess_is_turned_away_and_what_was_accepted_commits() {
    let mut cluster = Cluster::start();
    cluster.stock("0-65535");
    let stopped = ["s0", "s1"];
    stopped.iter().for_each(|name| cluster.stop(name));
    let option = json!({"pools": Vec::from_iter((0..31).map(|night| format!("unknown-{night}"))), "count": 1});
    let large = |number| {
        let legs = json!([{"ledger": "hotel", "any_of": vec![&option; 32]}]);
        json!({"op": "book", "key": format!("b-{number}"), "legs": legs, "wait_ms": 0}).to_string()
    };
    let legs = json!([{"ledger": "hotel", "pools": ["room"], "count": 1}]);
    let small = json!({"op": "book", "key": "small", "legs": legs, "wait_ms": 0}).to_string();
    let outcomes = stream(&cluster, "", &(0..1_000).map(large).chain([small]).collect::<Vec<_>>());
    let (accepted, excess): (Vec<_>, Vec<_>) = outcomes.iter().partition(|outcome| outcome.http_status() == 202);
    assert!(!accepted.is_empty() && !excess.is_empty());
    assert!(accepted.iter().any(|outcome| outcome.line == Some(1_000)), "bulky bookings leave room for the others");
    assert!(excess.iter().all(|outcome| outcome.error.as_ref().unwrap().code == ErrorCode::Overloaded));

    stopped.iter().for_each(|name| cluster.start_validator(name));
    let state = |outcome: &Outcome| {
        let read = json!({"op": "read_booking", "partition": "hotel", "booking": outcome.key});
        at(&cluster.send(&read), "/booking/state")
    };
    for outcome in &accepted {
        eventually("an accepted booking has its outcome", || state(outcome) == "refused");
    }
    assert_eq!(state(excess[0]), "unknown");
}

#[test]
fn an_unread_http2_stream_holds_up_no_other() {
    let cluster = Cluster::start();
    cluster.stock("0-9");
    let post = |path: &str| {
        let request = hyper::Request::post(format!("http://test{path}"));
        request.header("authorization", format!("Bearer {ACCOUNT}")).body(()).unwrap()
    };
    let booking = async {
        let socket = tokio::net::TcpStream::connect(cluster.address("gateway")).await.unwrap();
        let handshake = h2::client::Builder::new().initial_connection_window_size(1 << 30).handshake(socket);
        let (mut client, connection) = handshake.await.unwrap();
        tokio::spawn(connection);
        // Each line gets a long error, so the gateway soon stops reading.
        let junk = Bytes::from(format!("{{\"op\":\"{}\"}}\n", "x".repeat(50)).repeat(1 << 10));
        // The second takes whatever window the first has left.
        let mut unread = [(); 2].map(|()| client.send_request(post("/v1/stream"), false).unwrap());
        for (_, lines) in &mut unread {
            loop {
                lines.reserve_capacity(junk.len());
                let room = std::future::poll_fn(|task| lines.poll_capacity(task));
                let Ok(room) = tokio::time::timeout(Duration::from_secs(2), room).await else { break };
                lines.send_data(junk.slice(..room.unwrap().unwrap().min(junk.len())), false).unwrap();
            }
        }
        let (answer, mut body) = client.send_request(post("/v1/ops"), false).unwrap();
        body.send_data(with(bundle("behind"), json!({"wait_ms": 60_000})).to_string().into(), true).unwrap();
        answer.await.unwrap().status()
    };
    assert_eq!(tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap().block_on(booking), 200);
}

/// nginx sends no more of a request once it has the response's head.
#[test]
fn a_request_of_known_length_is_read_whole_before_the_response_begins() {
    let (cluster, line) = (Cluster::start(), format!("{}\n", read_rooms(SHARED)));
    let mut socket = open_with(&cluster, &format!("content-length: {}", 2 * line.len()));
    socket.write_all(line.as_bytes()).unwrap();
    socket.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
    assert!(socket.peek(&mut [0]).is_err(), "the response has begun");
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.write_all(line.as_bytes()).unwrap();
    let lines = BufReader::new(socket).lines().map(Result::unwrap).take_while(|line| line != "0");
    assert_eq!(lines.filter(|line| serde_json::from_str::<Outcome>(line).is_ok()).count(), 2);
}

#[test]
fn a_client_that_waits_to_continue_is_told_to() {
    let cluster = Cluster::start();
    for length in ["content-length: 100", "transfer-encoding: chunked"] {
        let socket = open_with(&cluster, &format!("expect: 100-continue\r\n{length}"));
        assert_eq!(BufReader::new(socket).lines().next().unwrap().unwrap(), "HTTP/1.1 100 Continue");
    }
}

#[test]
fn a_stream_over_http_1_0_ends_in_order_only_if_it_is_whole() {
    let mut cluster = Cluster::unstarted();
    cluster.start_gateway("gateway", |_| {});
    let [mut whole, mut cut] = [3, 1u64 << 40].map(|length| {
        let mut socket = TcpStream::connect(cluster.address("gateway")).unwrap();
        let head = format!("POST /v1/stream HTTP/1.0\r\nauthorization: Bearer {ACCOUNT}\r\ncontent-length: {length}");
        write!(socket, "{head}\r\n\r\n{{}}\n").unwrap();
        socket.read_exact(&mut [0]).unwrap();
        socket
    });
    assert!(std::io::read_to_string(&mut whole).unwrap().contains("invalid"));
    cluster.stop("gateway");
    assert_eq!(cut.read_to_end(&mut Vec::new()).map_err(|error| error.kind()), Err(ErrorKind::ConnectionReset));
}

#[test]
fn an_early_refusal_reaches_a_client_that_first_sends_all_of_its_request() {
    let mut cluster = Cluster::unstarted();
    cluster.start_gateway("gateway", |_| {});
    let (body, long) = (vec![b' '; 32 << 20], "x".repeat(1 << 20));
    for (path, token, status) in
        [("stream", "wrong", 401), ("ops", ACCOUNT, 413), ("none", ACCOUNT, 404), ("ops", &long, 431)]
    {
        let mut socket = TcpStream::connect(cluster.address("gateway")).unwrap();
        let head = format!("POST /v1/{path} HTTP/1.1\r\nhost: test\r\nauthorization: Bearer {token}");
        write!(socket, "{head}\r\ncontent-length: {}\r\n\r\n", body.len()).unwrap();
        socket.write_all(&body).unwrap();
        assert!(std::io::read_to_string(socket).unwrap().starts_with(&format!("HTTP/1.1 {status}")), "{status}");
    }
}
