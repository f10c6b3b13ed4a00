//! What clients that don't read their answers can make a process hold.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::json;

use crate::cluster::*;

/// Asks for a page on that many HTTP/2 streams with no token, and leaves no room for the answers' bodies.
fn ask_unread(cluster: &Cluster, path: &str, streams: u32) -> TcpStream {
    let frame = |kind: u8, flags: u8, stream: u32, body: &[u8]| {
        [&(body.len() as u32).to_be_bytes()[1..], &[kind, flags], &stream.to_be_bytes(), body].concat()
    };
    let (settings, no_window, headers, whole) = (4, [0, 4, 0, 0, 0, 0], 1, 5);
    let get = [&[0x82, 0x86, 0x04, path.len() as u8], path.as_bytes(), b"\x01\x01x"].concat();
    let mut bytes = [&b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..], &frame(settings, 0, 0, &no_window)].concat();
    bytes.extend((0..streams).flat_map(|number| frame(headers, whole, 2 * number + 1, &get)));
    let mut socket = TcpStream::connect(cluster.address("gateway")).unwrap();
    socket.write_all(&bytes).unwrap();
    socket.set_nonblocking(true).unwrap();
    socket
}

fn is_closed(mut socket: &TcpStream) -> bool {
    !socket.read_to_end(&mut Vec::new()).is_err_and(|error| error.kind() == std::io::ErrorKind::WouldBlock)
}

#[test]
fn the_anonymous_connection_with_most_unread_answers_is_closed() {
    let mut cluster = Cluster::unstarted();
    cluster.start_gateway("gateway", |_| {});
    let modest = ask_unread(&cluster, "/console/booking.js", 10);
    let greedy = [(); 12].map(|()| ask_unread(&cluster, "/console/booking.js", 1_000));
    eventually("a greedy connection is closed", || greedy.iter().any(is_closed));
    assert!(!is_closed(&modest));
    assert_eq!(cluster.call("gateway", "", "/healthz", None).status(), 200);
}

#[test]
fn only_the_newest_anonymous_http2_connections_stay() {
    let mut cluster = Cluster::unstarted();
    cluster.start_gateway("gateway", |_| {});
    let sockets = Vec::from_iter((0..260).map(|_| ask_unread(&cluster, "/healthz", 1)));
    eventually("all but 256 are closed", || sockets.iter().filter(|socket| is_closed(socket)).count() == 4);
}

#[test]
fn reads_of_closed_units_count_toward_a_streams_unread_answers() {
    let cluster = Cluster::start();
    cluster.stock("0-65535");
    cluster.commit(HOTEL, &json!({"op": "close", "key": "c", "ledger": "hotel", "pools": ["room"]}));
    // They wait for one barrier, and are then all answered at once. Each answer takes 380 kB.
    let reads = format!("{}\n", read_rooms(SHARED)).repeat(200);
    let answers = cluster.call("gateway", ACCOUNT, "/v1/stream", Some(&reads)).into_body();
    assert!(answers.contains("overloaded"), "{} bytes were answered", answers.len());
}
