#![allow(dead_code, reason = "each test file uses a part")]

use std::net::{SocketAddr, TcpListener, UdpSocket};
use std::time::{Duration, Instant};

use bytes::Bytes;
use chimera_net::{Conditions, Endpoint, Event, Listener, Process, Settings, Transport, Trunk};
use chimera_types::{Hash, Identity, PartitionId, Secret};

pub const NETWORK: Hash = Hash([7; 32]);
const PATIENCE: Duration = Duration::from_secs(30);

pub fn secret(number: u8) -> Secret {
    Secret::from_seed([number; 32])
}

pub fn settings(number: u8) -> Settings {
    Settings::new(NETWORK, secret(number))
}

/// A process with an endpoint for partition 0, and everything that it has been told.
pub struct Host {
    pub identity: Identity,
    pub address: SocketAddr,
    pub endpoint: Endpoint,
    pub events: Vec<Event>,
    pub acceptor: Option<Listener>,
}

impl Host {
    pub fn new(number: u8) -> Host {
        Host::with(settings(number), true)
    }

    pub fn with(settings: Settings, listens: bool) -> Host {
        Host::on(Trunk::Own(PartitionId::listed(0)), settings, listens)
    }

    pub fn on(trunk: Trunk, settings: Settings, listens: bool) -> Host {
        let identity = settings.secret.identity();
        let transport = Transport::new(settings).unwrap();
        let mut listeners = std::iter::repeat_with(|| TcpListener::bind("127.0.0.1:0").unwrap());
        let listener = listeners.find(|listener| UdpSocket::bind(listener.local_addr().unwrap()).is_ok()).unwrap();
        let address = listener.local_addr().unwrap();
        let endpoint = transport.endpoint(trunk).unwrap();
        let acceptor = listens.then(|| transport.listen(listener, |_| {}).unwrap());
        Host { identity, address, endpoint, events: Vec::new(), acceptor }
    }

    pub fn know(&mut self, other: &Host) {
        self.endpoint.know(other.identity, vec![other.address.to_string()]);
    }

    pub fn send(&mut self, to: &Host, frame: impl Into<Bytes>) {
        self.endpoint.send(to.identity, frame.into());
    }

    pub fn turn(&mut self) {
        self.endpoint.poll(Some(Duration::from_micros(200)), &mut self.events).unwrap();
    }

    pub fn frames_from(&self, sender: Identity) -> Vec<Bytes> {
        let frames = self.events.iter().filter_map(|event| match event {
            Event::Frame(from, frame) if *from == sender => Some(frame.clone()),
            _ => None,
        });
        frames.collect()
    }

    pub fn saw_down(&self, peer: Identity) -> bool {
        self.events.contains(&Event::Down(peer))
    }
}

pub fn acquainted(mut a: Host, mut b: Host) -> (Host, Host) {
    a.know(&b);
    b.know(&a);
    (a, b)
}

/// Two hosts in different regions. Any loss makes them use datagrams, though they share a machine.
pub fn far_apart(round_trip_ms: f64, loss_percent: f64) -> (tempfile::TempDir, Conditions, Host, Host) {
    let mut conditions = Conditions { loss_percent, ..Conditions::default() };
    for (number, region, other) in [(1, "east", "west"), (2, "west", "east")] {
        let process = Process { name: format!("v{number}"), region: region.into() };
        conditions.processes.insert(secret(number).identity(), process);
        conditions.round_trips_ms.insert(region.into(), [(other.into(), round_trip_ms)].into());
    }
    let dir = tempfile::tempdir().unwrap();
    let path = dir.path().join("conditions.json");
    conditions.write(&path).unwrap();
    assert_eq!(Conditions::read(&path).unwrap(), conditions);
    let host = |number| Host::with(Settings { conditions: Some(path.clone()), ..settings(number) }, true);
    let (a, b) = acquainted(host(1), host(2));
    (dir, conditions, a, b)
}

#[track_caller]
pub fn run_until<const N: usize>(mut hosts: [&mut Host; N], mut done: impl FnMut(&mut [&mut Host; N]) -> bool) {
    let start = Instant::now();
    while !done(&mut hosts) {
        assert!(start.elapsed() < PATIENCE, "it never happened");
        hosts.iter_mut().for_each(|host| host.turn());
    }
}

pub fn run_for<const N: usize>(hosts: [&mut Host; N], time: Duration) {
    let start = Instant::now();
    run_until(hosts, |_| start.elapsed() > time);
}

/// Sends a frame and runs until it has arrived.
#[track_caller]
pub fn deliver(from: &mut Host, to: &mut Host, frame: &'static str) {
    from.send(to, frame);
    let expected = Event::Frame(from.identity, frame.into());
    run_until([from, to], |[_, to]| to.events.contains(&expected));
}
