//! Well-behaved peers.

mod common;

use std::net::TcpListener;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use chimera_net::{Conditions, Event, FRAME_BYTES_MAX, Settings, Transport, Trunk};
use chimera_types::{Hash, PartitionId};
use common::*;

#[test]
fn frames_of_every_size_arrive_in_order_when_both_sides_dial_at_once() {
    let (mut a, mut b) = acquainted(Host::new(1), Host::new(2));
    let sizes = [0, 1, 100, 16_384, 0, 131_060, 131_072, 131_073, FRAME_BYTES_MAX, 5, 1 << 20];
    let frames: Vec<Bytes> = sizes.iter().map(|&size| (0..size).map(|i| (i % 251) as u8).collect()).collect();
    for frame in &frames {
        a.send(&b, frame.clone());
        b.send(&a, frame.clone());
    }
    run_until([&mut a, &mut b], |hosts| hosts.iter().all(|host| host.events.len() >= frames.len()));
    assert!(a.frames_from(b.identity) == frames && b.frames_from(a.identity) == frames);
}

#[test]
fn a_process_that_only_dials_is_answered_and_may_use_a_host_name() {
    let (mut gateway, mut validator) = (Host::with(settings(1), false), Host::new(2));
    gateway.endpoint.know(validator.identity, vec![format!("localhost:{}", validator.address.port())]);
    deliver(&mut gateway, &mut validator, "question");
    deliver(&mut validator, &mut gateway, "answer");
}

#[test]
fn known_peers_state_their_versions_and_one_that_is_no_plain_text_is_refused() {
    let running = |number, version: &str| Host::with(Settings { version: version.into(), ..settings(number) }, true);
    let (mut a, mut b) = acquainted(Host::new(1), running(2, "7.1.0-rc.1"));
    let (mut unknown_peer, mut odd) = (running(3, "9.0.0"), running(4, "1\"} evil"));
    unknown_peer.know(&a);
    odd.know(&a);
    deliver(&mut b, &mut a, "one");
    deliver(&mut unknown_peer, &mut a, "two");
    odd.send(&a, "three");
    run_until([&mut a, &mut odd], |[a, odd]| odd.saw_down(a.identity));
    assert_eq!(a.endpoint.census().versions, [(b.identity, "7.1.0-rc.1".into())].into());
    assert_eq!(a.frames_from(odd.identity), [""; 0]);
}

#[test]
fn a_dead_peer_is_reported_after_its_last_frame_and_reached_after_its_restart() {
    let (mut a, mut b) = acquainted(Host::new(1), Host::new(2));
    deliver(&mut a, &mut b, "one");
    run_for([&mut a, &mut b], Duration::from_millis(20));
    b.send(&a, "last");
    b.endpoint.flush();
    let dead = b.identity;
    drop(b);
    run_until([&mut a], |[a]| a.saw_down(dead));
    assert_eq!(a.events, [Event::Frame(dead, "last".into()), Event::Down(dead)]);

    let mut b = Host::new(2);
    a.know(&b);
    deliver(&mut a, &mut b, "two");
}

#[test]
fn a_restarted_peer_replaces_connections_that_never_broke() {
    for old_one_dials in [false, true] {
        let (mut a, mut old) = acquainted(Host::new(1), Host::new(2));
        if old_one_dials {
            deliver(&mut old, &mut a, "one")
        } else {
            deliver(&mut a, &mut old, "one")
        }
        run_for([&mut a, &mut old], Duration::from_millis(20));
        let mut new = Host::new(2);
        new.know(&a);
        deliver(&mut new, &mut a, "back");
        assert!(a.saw_down(new.identity));
        deliver(&mut a, &mut new, "two");
    }
}

#[test]
fn an_ipv6_address_that_never_answers_does_not_hold_up_the_ipv4_one() {
    let Ok(deaf) = TcpListener::bind("[::1]:0") else { return println!("this machine has no IPv6") };
    // A full backlog drops further attempts in silence.
    rustix::net::listen(&deaf, 0).unwrap();
    let _filler = std::net::TcpStream::connect(deaf.local_addr().unwrap()).unwrap();
    let (mut a, mut b, start) = (Host::new(1), Host::new(2), Instant::now());
    a.endpoint.know(b.identity, vec![deaf.local_addr().unwrap().to_string(), b.address.to_string()]);
    deliver(&mut a, &mut b, "one");
    assert!(start.elapsed() < chimera_net::HANDSHAKE_TIME_MAX && a.endpoint.connection_count() == 1);
}

#[test]
fn failed_dials_are_reported_and_paced() {
    let mut a = Host::new(1);
    let nobody = secret(2).identity();
    a.endpoint.know(nobody, Vec::new());
    let start = Instant::now();
    run_until([&mut a], |[a]| {
        a.endpoint.send(nobody, "anyone?".into());
        a.events.len() >= 5
    });
    assert!(a.events.iter().all(|event| *event == Event::Down(nobody)));
    assert!(start.elapsed() >= Duration::from_millis(25 + 50 + 100 + 200));
}

#[test]
fn nothing_reaches_another_key_or_another_network() {
    let impostor = Host::new(3);
    let foreigner = Host::with(Settings::new(Hash([8; 32]), secret(2)), true);
    for mut wrong in [impostor, foreigner] {
        let (mut a, wanted) = (Host::new(1), secret(2).identity());
        a.endpoint.know(wanted, vec![wrong.address.to_string()]);
        a.endpoint.send(wanted, "secret".into());
        run_until([&mut a, &mut wrong], |[a, _]| a.saw_down(wanted));
        run_for([&mut wrong], Duration::from_millis(20));
        assert_eq!(wrong.events, []);
    }
}

#[test]
fn a_connection_wakes_its_dormant_partition_and_no_other() {
    let (mut a, mut b) = (Host::new(1), Host::new(2));
    let (transport, (started, endpoints)) = (Transport::new(settings(2)).unwrap(), mpsc::channel());
    let mut other = transport.endpoint(Trunk::Own(PartitionId::listed(1))).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    b.address = listener.local_addr().unwrap();
    let maker = transport.clone();
    let wake = move |partition| started.send(maker.endpoint(partition).unwrap()).unwrap();
    let _acceptor = transport.listen(listener, wake).unwrap();
    a.know(&b);
    a.send(&b, "wake up");
    run_until([&mut a], |_| endpoints.try_recv().map(|endpoint| b.endpoint = endpoint).is_ok());
    run_until([&mut a, &mut b], |[a, b]| b.frames_from(a.identity) == ["wake up"]);
    other.poll(Some(Duration::ZERO), &mut Vec::new()).unwrap();
    assert_eq!(other.connection_count(), 0);
}

#[test]
fn idle_connections_close_quietly_unless_they_could_not_be_made_again() {
    let brief = |number| Settings { idle_time: Duration::from_millis(200), ..settings(number) };
    let (mut a, mut b) = acquainted(Host::with(brief(1), true), Host::with(brief(2), true));
    let mut gateway = Host::with(brief(3), false);
    gateway.know(&b);
    deliver(&mut gateway, &mut b, "subscribe");
    deliver(&mut a, &mut b, "one");
    run_until([&mut a, &mut b, &mut gateway], |[a, ..]| a.endpoint.connection_count() == 0);
    run_for([&mut a, &mut b, &mut gateway], Duration::from_millis(400));
    assert_eq!(b.endpoint.connection_count(), 1);
    deliver(&mut b, &mut a, "two");
    deliver(&mut b, &mut gateway, "block");
    assert!([a, b, gateway].iter().all(|host| host.endpoint.traffic().downs == 0));
}

#[test]
fn the_waker_ends_a_poll_whether_it_comes_before_or_during_it() {
    let mut a = Host::new(1);
    let waker = a.endpoint.waker();
    waker.wake();
    a.endpoint.poll(None, &mut a.events).unwrap();
    let caller = std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(50));
        waker.wake();
    });
    a.endpoint.poll(None, &mut a.events).unwrap();
    caller.join().unwrap();
    assert_eq!(a.events, []);
}

#[test]
fn delay_runs_from_the_sending_and_holds_back_the_news_of_a_death() {
    let delay = Duration::from_millis(300);
    let (_dir, _, mut a, mut b) = far_apart(600.0, 0.0);
    let start = Instant::now();
    deliver(&mut a, &mut b, "one");
    assert!(start.elapsed() >= delay);

    a.send(&b, "while busy");
    a.endpoint.flush();
    std::thread::sleep(delay);
    b.endpoint.poll(Some(Duration::ZERO), &mut b.events).unwrap();
    assert_eq!(b.frames_from(a.identity), ["one", "while busy"]);

    let (start, dead) = (Instant::now(), a.identity);
    drop(a);
    b.endpoint.poll(None, &mut b.events).unwrap();
    assert!(b.saw_down(dead) && start.elapsed() >= delay);
}

#[test]
fn a_cut_is_silent_and_its_losses_are_reported_when_it_heals() {
    for name in ["v1", "west"] {
        let (dir, mut conditions, mut a, mut b) = far_apart(10.0, 0.0);
        let path = dir.path().join("conditions.json");
        deliver(&mut a, &mut b, "before");
        conditions.cut.insert(name.into());
        conditions.write(&path).unwrap();
        run_for([&mut a, &mut b], Duration::from_secs(1));
        a.send(&b, "lost");
        run_for([&mut a, &mut b], Duration::from_millis(200));
        assert_eq!((a.events.len(), b.events.len()), (0, 1));

        conditions.cut.clear();
        conditions.write(&path).unwrap();
        run_until([&mut a, &mut b], |[a, b]| a.saw_down(b.identity) && b.saw_down(a.identity));
        deliver(&mut a, &mut b, "after");
        assert_eq!(b.frames_from(a.identity), ["before", "after"]);
    }
}

#[test]
fn a_bad_conditions_file_is_refused_by_name() {
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("conditions.json");
    let body = r#""conditions":{"processes":{},"cut":[],"round_trips_ms":{"a":{"b":-1}}}"#;
    for text in ["", &format!(r#"{{"format":1,{body}}}"#), &format!(r#"{{"format":2,{body}}}"#)] {
        std::fs::write(&path, text).unwrap();
        assert!(Conditions::read(&path).unwrap_err().to_string().contains("conditions.json"));
    }
}
