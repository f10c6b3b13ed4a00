//! Endpoints that use real UDP sockets.

mod common;

use std::net::UdpSocket;
use std::time::Duration;

use bytes::Bytes;
use chimera_net::{Event, FRAME_BYTES_MAX, Lane};
use common::*;

fn chat_until(a: &mut Host, b: &mut Host, done: impl Fn(&Host) -> bool) {
    run_until([a, b], |[a, b]| {
        a.send(b, "chat");
        b.send(a, "chat");
        std::thread::sleep(Duration::from_millis(5));
        done(a) && done(b)
    });
}

fn on_datagrams(host: &Host) -> bool {
    host.endpoint.census().on_datagrams.len() == 1
}

fn without_chat(frames: Vec<Bytes>) -> Vec<Bytes> {
    frames.into_iter().filter(|frame| frame != "chat").collect()
}

#[test]
fn frames_of_every_size_arrive_in_order_through_loss() {
    let (_dir, _, mut a, mut b) = far_apart(20.0, 5.0);
    deliver(&mut a, &mut b, "chat");
    chat_until(&mut a, &mut b, on_datagrams);
    let sizes = [0, 1, 100, 1_326, 1_327, 0, 131_073, FRAME_BYTES_MAX, 5, 1 << 20];
    let frames: Vec<Bytes> = sizes.iter().map(|&size| (0..size).map(|i| (i % 251) as u8).collect()).collect();
    for frame in &frames {
        a.send(&b, frame.clone());
        b.send(&a, frame.clone());
    }
    a.endpoint.flush();
    assert!(a.endpoint.is_backlogged(&b.identity));
    let last = frames.last().unwrap();
    run_until([&mut a, &mut b], |[a, b]| {
        a.frames_from(b.identity).contains(last) && b.frames_from(a.identity).contains(last)
    });
    assert!(without_chat(a.frames_from(b.identity)) == frames && without_chat(b.frames_from(a.identity)) == frames);
    run_until([&mut a, &mut b], |[a, b]| !a.endpoint.is_backlogged(&b.identity));
    for traffic in [a.endpoint.traffic(), b.endpoint.traffic()] {
        assert!(
            traffic.datagram_bytes_sent > 1 << 20 && traffic.repairs.rebuilt > 0 && traffic.downs == 0,
            "{traffic:?}"
        );
    }
}

#[test]
fn bulk_frames_take_the_stream() {
    let (_dir, _, mut a, mut b) = far_apart(20.0, 0.01);
    chat_until(&mut a, &mut b, on_datagrams);
    let (piece, before) = (Bytes::from(vec![7; 4 << 20]), a.endpoint.traffic().datagram_bytes_sent);
    a.endpoint.send_in(Lane::Bulk, b.identity, piece.clone());
    run_until([&mut a, &mut b], |[a, b]| b.frames_from(a.identity).contains(&piece));
    assert!(a.endpoint.traffic().datagram_bytes_sent - before < 1 << 20);
}

#[test]
fn blocked_datagrams_lose_nothing_are_reported_and_are_tried_again() {
    let (dir, mut conditions, mut a, mut b) = far_apart(20.0, 0.01);
    deliver(&mut a, &mut b, "chat");
    chat_until(&mut a, &mut b, on_datagrams);
    let mut set_loss = |percent| {
        conditions.loss_percent = percent;
        conditions.write(&dir.path().join("conditions.json")).unwrap();
    };
    set_loss(100.0);
    chat_until(&mut a, &mut b, |host| host.endpoint.census().blocked.len() == 1);
    set_loss(0.01);
    chat_until(&mut a, &mut b, |host| on_datagrams(host) && host.endpoint.census().blocked.is_empty());
    deliver(&mut a, &mut b, "end");
    assert_eq!(b.frames_from(a.identity).len() as u64, a.endpoint.traffic().frames_sent);
    assert!(!a.saw_down(b.identity) && !b.saw_down(a.identity));
}

#[test]
fn a_peer_that_dies_is_reported_and_its_successor_gets_datagrams_too() {
    let (dir, _, mut a, mut b) = far_apart(20.0, 0.01);
    chat_until(&mut a, &mut b, on_datagrams);
    let dead = b.identity;
    drop(b);
    run_until([&mut a], |[a]| a.events.last() == Some(&Event::Down(dead)));
    let conditions = Some(dir.path().join("conditions.json"));
    let (mut a, mut b) = acquainted(a, Host::with(chimera_net::Settings { conditions, ..settings(2) }, true));
    chat_until(&mut a, &mut b, on_datagrams);
}

#[test]
fn unknown_peers_get_no_datagram_and_disturb_none() {
    let (_dir, _, mut a, mut b) = far_apart(20.0, 0.01);
    b.endpoint.forget(&a.identity);
    deliver(&mut a, &mut b, "from an unknown peer");
    run_for([&mut a, &mut b], Duration::from_millis(500));
    assert!(a.endpoint.traffic().datagram_bytes_sent > 0 && b.endpoint.traffic().datagram_bytes_sent == 0);

    b.know(&a);
    chat_until(&mut a, &mut b, on_datagrams);
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for length in (0..3_000).step_by(7) {
        socket.send_to(&vec![length as u8; length], b.address).unwrap();
    }
    deliver(&mut a, &mut b, "still here");
    socket.set_nonblocking(true).unwrap();
    assert!(socket.recv(&mut [0; 16]).is_err() && on_datagrams(&a) && !b.saw_down(a.identity));
}
