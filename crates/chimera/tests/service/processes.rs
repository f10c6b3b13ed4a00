//! A process whose log, files or disk fail it, and one that is told to stop.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::Stdio;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::common::*;
use crate::site::*;

fn bundle(key: &str) -> String {
    let legs =
        [("hotel", "room"), ("rail", "seat")].map(|(of, pool)| json!({"ledger": of, "pools": [pool], "count": 1}));
    json!({"op": "book", "key": key, "legs": legs, "wait_ms": 60_000}).to_string()
}

fn post(site: &Site, body: &str) -> TcpStream {
    let mut socket = site.connect(GATEWAY).unwrap();
    write!(socket, "{}content-length: {}\r\n\r\n{body}", site.head("POST", "/v1/ops"), body.len()).unwrap();
    socket
}

fn await_in_flight(site: &Site, count: usize) {
    let line = format!("chimera_status_in_flight{{partition=\"hotel+rail\"}} {count}");
    eventually("writes in flight", || site.get(GATEWAY, "/metrics").filter(|answer| answer.1.contains(&line)));
}

#[test]
fn a_process_outlives_a_hangup() {
    let mut site = Site::up(&["a"]);
    site.signal(GATEWAY, Signal::HUP);
    site.book("after");
    site.signal(GATEWAY, Signal::TERM);
    assert!(site.await_exit(GATEWAY).success());
}

#[test]
fn a_process_outlives_a_full_closed_or_stalled_log() {
    let mut site = Site::up(&["a"]);
    for trouble in ["full", "closed", "stalled"] {
        let (reader, writer) = std::io::pipe().unwrap();
        let _reader = (trouble == "stalled").then_some(reader);
        let mut filler = writer.try_clone().unwrap();
        std::thread::spawn(move || while filler.write_all(&[b'x'; 4_096]).is_ok() {});
        for name in ["a", GATEWAY] {
            site.kill(name);
            let full = || std::fs::File::create("/dev/full").unwrap().into();
            let log: Stdio = if trouble == "full" { full() } else { writer.try_clone().unwrap().into() };
            site.spawn(name, site.process(name, "").stderr(log));
        }
        site.await_ready(GATEWAY);
        site.book(trouble);
        let none_dropped = site.get("a", "/metrics").unwrap().1.contains("chimera_log_lines_dropped_total 0");
        assert_eq!(none_dropped, trouble == "stalled", "with a {trouble} log");
        site.signal("a", Signal::TERM);
        assert!(site.await_exit("a").success());
        site.start("a");
    }
}

#[test]
fn idle_connections_take_neither_the_files_nor_the_room_for_health() {
    let mut site = Site::up(&["a"]);
    site.kill("a");
    site.spawn("a", &mut site.process("a", "ulimit -n 128"));
    site.await_ready("a");
    let use_token = |site: &Site| {
        let mut socket = site.connect("a").unwrap();
        write!(socket, "{}\r\n", site.head("GET", "/v1/sets")).unwrap();
        let mut status = [0; 12];
        socket.read_exact(&mut status).unwrap();
        (socket, status.ends_with(b"200"))
    };
    let (mut client, _) = use_token(&site);
    let _unknown_peers: Vec<_> = (0..300).map(|_| site.connect("a").unwrap()).collect();
    assert_eq!(site.get("a", "/healthz").unwrap().0, 200);
    site.book("among-unknown-peers");
    write!(client, "{}connection: close\r\n\r\n", site.head("GET", "/healthz")).unwrap();
    assert!(std::io::read_to_string(client).unwrap().ends_with("ok\n"), "a client outlasts every unknown peer");

    let clients: Vec<_> = (0..100).map(|_| use_token(&site)).collect();
    assert!(clients.iter().any(|(_, served)| !served));
    assert_eq!(site.get("a", "/healthz").unwrap().0, 200);
    site.book("among-clients");
    eventually("an idle client to make room", || use_token(&site).1.then_some(()));
}

#[test]
fn a_connection_that_is_idle_for_over_a_load_balancers_minute_still_serves() {
    let site = Site::up(&["a"]);
    let mut client = site.connect(GATEWAY).unwrap();
    write!(client, "{}\r\n", site.head("GET", "/v1/me")).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(62));
    write!(client, "{}connection: close\r\n\r\n", site.head("GET", "/healthz")).unwrap();
    assert_eq!(std::io::read_to_string(client).unwrap().matches("HTTP/1.1 200").count(), 2);
}

#[test]
fn a_failed_write_ends_the_process_with_a_code_that_the_units_do_not_restart() {
    let mut site = Site::up(&["a"]);
    std::fs::write(site.trouble("a", "failing-disk"), "").unwrap();
    let _waiting = post(&site, &bundle("b"));
    let code = site.await_exit("a").code().unwrap();
    assert_eq!(code, 74);
    for role in ["validator", "gateway"] {
        let unit = std::fs::read_to_string(format!("{DEPLOY}/chimera-{role}@.service")).unwrap();
        assert!(unit.contains(&format!("\nRestartPreventExitStatus={code}\n")));
    }
}

#[test]
fn sigterm_answers_what_was_accepted_and_turns_the_rest_away() {
    let mut site = Site::up(&["a"]);
    site.signal("a", Signal::STOP);
    let single = post(&site, &bundle("single"));
    let mut stream = site.connect(GATEWAY).unwrap();
    let head = site.head("POST", "/v1/stream");
    write!(stream, "{head}content-length: {}\r\n\r\n{}\n", 1u64 << 40, bundle("line")).unwrap();
    await_in_flight(&site, 2);

    site.signal(GATEWAY, Signal::TERM);
    eventually("/readyz to say so", || site.get(GATEWAY, "/readyz").filter(|answer| answer.1 == "stopping\n"));
    assert_eq!(answer(post(&site, &bundle("late"))).unwrap().0, 503);
    // This is never read, and must not reset the connection.
    writeln!(stream, "{}", bundle("unread")).unwrap();
    site.signal("a", Signal::CONT);
    assert_eq!(answer(single).unwrap().0, 200);
    let response = std::io::read_to_string(stream).unwrap();
    assert!(!response.ends_with("\r\n0\r\n\r\n"), "a response that lacks answers looks complete");
    let lines = response.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    let outcomes: Vec<_> = lines.filter(Value::is_object).map(|line| json!([line["key"], line["status"]])).collect();
    assert_eq!(outcomes, [json!(["line", "committed"])]);
    assert!(site.await_exit(GATEWAY).success());
    site.await_log(GATEWAY, "stopping");
}

#[test]
fn sigterm_turns_away_requests_that_are_only_half_sent() {
    let mut site = Site::up(&["a"]);
    let sockets = ["/v1/ops", "/v1/stream"].map(|path| {
        let (mut socket, mut go_on) = (site.connect(GATEWAY).unwrap(), *b"HTTP/1.1 100 Continue\r\n\r\n");
        write!(socket, "{}expect: 100-continue\r\ncontent-length: 100\r\n\r\n", site.head("POST", path)).unwrap();
        std::io::Read::read_exact(&mut socket, &mut go_on).unwrap();
        socket.write_all(b"{").unwrap();
        socket
    });
    site.signal(GATEWAY, Signal::TERM);
    assert_eq!(sockets.map(|socket| answer(socket).map(|(status, _)| status)), [Some(503); 2]);
    assert!(site.await_exit(GATEWAY).success());
}

#[test]
fn sigterm_answers_pending_where_no_outcome_comes() {
    let mut site = Site::up(&["a"]);
    site.signal("a", Signal::STOP);
    let waiting = post(&site, &bundle("slow"));
    await_in_flight(&site, 1);
    site.signal(GATEWAY, Signal::TERM);
    let (status, body) = answer(waiting).unwrap();
    assert!(status == 202 && body.contains(r#""reason":"busy""#), "{status} {body}");
    assert!(site.await_exit(GATEWAY).success());
}

#[test]
fn a_leader_hands_off_before_it_stops() {
    let mut site = Site::up(&FOUR);
    let leader_at = |site: &Site, name: &str| {
        let status: Value = serde_json::from_str(&site.get(name, "/v1/status").unwrap().1).unwrap();
        status["partitions"][2]["leader"].as_str().unwrap().to_owned()
    };
    let leader = leader_at(&site, GATEWAY);
    site.write(&format!("{leader}.log"), "");
    site.signal(&leader, Signal::TERM);
    assert!(site.await_exit(&leader).success());
    let log = site.read(&format!("{leader}.log"));
    let names_another = |line: &str| {
        line.contains("hotel+rail") && line.contains("leader=") && !line.contains(&format!("\"{leader}\""))
    };
    assert!(log.lines().any(names_another), "{log}");
    site.book("b");
}
