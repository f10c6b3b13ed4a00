//! One trunk's connections: the owner's calls, and the loop turn.

mod datagrams;
mod lifecycle;
mod pending;
mod transfer;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use bytes::Bytes;
use chimera_types::{Identity, PartitionId};
use foldhash::HashMap;
use mio::Token;

use self::pending::Pending;
use crate::connection::Connection;
use crate::datagrams::{Datagrams, Scratch};
use crate::link::Repairs;
use crate::mailbox::{Mail, Mailbox};
use crate::peer::Peer;
use crate::poller::{self, Poller, Readiness, Time, Watched};
use crate::tls::Tls;
use crate::transport::Shared;
use crate::wire::Greeting;
use crate::{Conditions, FRAME_BYTES_MAX, HANDSHAKES_MAX, Lane, READ_BYTES, Trunk, Waker, tag, trunk, untag, wire};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Event {
    Frame(Identity, Bytes),
    /// A connection broke or a dial failed, and frames may have been lost either way. The next send dials again.
    Down(Identity),
}

impl Event {
    pub fn peer(&self) -> Identity {
        let (Event::Frame(peer, _) | Event::Down(peer)) = self;
        *peer
    }

    /// What a frame of a common trunk means, and to which partition.
    pub fn of_tagged(from: Identity, frame: &Bytes) -> Option<(PartitionId, Event)> {
        let (partition, frame) = untag(frame)?;
        Some((partition, if frame.is_empty() { Event::Down(from) } else { Event::Frame(from, frame) }))
    }

    fn within(self, partition: PartitionId) -> Option<Event> {
        let Event::Frame(from, frame) = &self else { return Some(self) };
        Event::of_tagged(*from, frame).filter(|(to, _)| *to == partition).map(|(_, event)| event)
    }
}

/// Totals since the endpoint was made. Bytes are those of payloads.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Traffic {
    pub frames_sent: u64,
    pub bytes_sent: u64,
    pub frames_received: u64,
    pub bytes_received: u64,
    pub downs: u64,
    /// The connections on which a peer has stated its version.
    pub greetings: u64,
    /// Whole UDP payloads, with spares, repairs and acknowledgements.
    pub datagram_bytes_sent: u64,
    pub repairs: Repairs,
    /// How often the thread went to the kernel for news.
    pub waits: u64,
}

/// What an endpoint knows of the known peers that it is connected to.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Census {
    /// The version of each one's program, as it stated.
    pub versions: BTreeMap<Identity, String>,
    /// Those with whom frames go in datagrams.
    pub on_datagrams: BTreeSet<Identity>,
    /// Those on other machines with whom frames have had to go by TCP for some seconds.
    pub blocked: BTreeSet<Identity>,
}

pub struct Endpoint {
    shared: Arc<Shared>,
    trunk: Trunk,
    /// The partition that all frames of a common trunk are for, if the owner knows nothing of tags.
    only: Option<PartitionId>,
    is_winding_down: bool,
    tls: Tls,
    greeting: Greeting,
    conditions: Arc<Conditions>,
    poller: Poller,
    mailbox: Mailbox,
    mail: Receiver<Mail>,

    peers: HashMap<Identity, Peer>,
    /// Oldest first, since tokens only grow.
    connections: BTreeMap<Token, Box<Connection>>,
    last_token: Token,

    /// Peers that have something to deliver or to dial, by when.
    agenda: BinaryHeap<Reverse<(Time, Identity)>>,
    /// Connections whose links have something to do, by when.
    timers: BinaryHeap<Reverse<(Time, Token)>>,
    to_read: Pending<Watched>,
    to_write: Pending<Token>,
    /// Connections that a read has left in the middle of a frame. Some may have finished it since.
    mid_frame: BTreeSet<Token>,
    next_sweep: Time,

    readiness: Vec<Readiness>,
    served: Vec<(Identity, bool, bool)>,
    records: Vec<wire::Stamped>,
    frames: Vec<Bytes>,
    scratch: Scratch,
    read_buffer: Vec<u8>,
    write_buffer: Vec<u8>,
    traffic: Traffic,
}

impl Endpoint {
    pub(crate) fn new(shared: Arc<Shared>, trunk: Trunk, only: Option<PartitionId>) -> io::Result<Endpoint> {
        let preamble = wire::preamble(&shared.settings.network, trunk);
        let tls = Tls::new(&shared.settings.secret, preamble).map_err(io::Error::other)?;
        let poller = Poller::new()?;
        let (mailbox, mail) = Mailbox::new(poller.waker().clone());
        let conditions = {
            let mut state = shared.state();
            if state.mailboxes.contains_key(&trunk) {
                return Err(io::Error::other(format!("the trunk {trunk:?} has an endpoint already")));
            }
            state.mailboxes.insert(trunk, mailbox.clone());
            state.conditions.clone()
        };
        let incarnation = RandomState::new().hash_one(poller::now()).to_le_bytes();
        Ok(Endpoint {
            greeting: Greeting { incarnation, version: shared.settings.version.clone() },
            shared,
            trunk,
            only,
            is_winding_down: false,
            tls,
            conditions,
            poller,
            mailbox,
            mail,
            peers: HashMap::default(),
            connections: BTreeMap::new(),
            last_token: Token(0),
            agenda: BinaryHeap::new(),
            timers: BinaryHeap::new(),
            to_read: Pending::new(),
            to_write: Pending::new(),
            mid_frame: BTreeSet::new(),
            next_sweep: Time::ZERO,
            readiness: Vec::new(),
            served: Vec::new(),
            records: Vec::new(),
            frames: Vec::new(),
            scratch: Scratch::default(),
            read_buffer: vec![0; READ_BYTES],
            write_buffer: Vec::new(),
            traffic: Traffic::default(),
        })
    }

    pub fn waker(&self) -> Waker {
        self.poller.waker().clone()
    }

    /// Whether [`Waker::wake`] was called since the last time that this was asked.
    pub fn take_call(&self) -> bool {
        self.poller.waker().take_call()
    }

    pub fn traffic(&self) -> Traffic {
        self.traffic
    }

    pub fn census(&self) -> Census {
        let mut census = Census::default();
        for connection in self.connections.values() {
            let peer = connection.peer.filter(|peer| self.knows(peer));
            let Some((peer, greeting)) = peer.zip(connection.greeting.as_ref()) else { continue };
            census.versions.insert(peer, greeting.version.clone());
            census.on_datagrams.extend(connection.link.uses_datagrams().then_some(peer));
            census.blocked.extend((connection.datagrams.is_some() && connection.link.is_blocked()).then_some(peer));
        }
        census
    }

    pub fn connection_count(&self) -> usize {
        self.connections.len()
    }

    /// Lifts the limits on unknown peers from a peer, and sets where to dial it: `host:port`, tried in order. A peer with
    /// no address is reached only over a connection that it made.
    pub fn know(&mut self, identity: Identity, addresses: Vec<String>) {
        let peer = self.peer(identity);
        (peer.known, peer.addresses) = (true, addresses);
        self.equip_peer(identity);
        self.resume_reading(identity);
        self.schedule(identity);
    }

    pub fn knows(&self, identity: &Identity) -> bool {
        self.peers.get(identity).is_some_and(|peer| peer.known)
    }

    /// Whether the peer has taken a connection, on which a frame would leave at once.
    pub fn is_connected(&self, identity: &Identity) -> bool {
        let connection = self.peers.get(identity).and_then(|peer| self.connections.get(&peer.sending_on?));
        connection.is_some_and(|connection| connection.greeting.is_some())
    }

    /// Dials a known peer once, ahead of need, unless there is a connection.
    pub fn seek(&mut self, identity: Identity) {
        if let Some(peer) = self.peers.get_mut(&identity).filter(|peer| !peer.addresses.is_empty()) {
            peer.is_sought = peer.sending_on.is_none() && !peer.route.cut;
            self.schedule(identity);
        }
    }

    /// Takes no more connections, and closes each as soon as that loses nothing, so that no peer sees a break.
    pub fn wind_down(&mut self) {
        (self.is_winding_down, self.next_sweep) = (true, Time::ZERO);
    }

    /// Whether frames that were flushed to a peer still wait for room on the way, so that another would only queue.
    pub fn is_backlogged(&self, identity: &Identity) -> bool {
        let peer = self.peers.get(identity);
        let connection = peer.and_then(|peer| self.connections.get(&peer.sending_on?));
        connection.is_some_and(|connection| connection.has_unsent() || connection.link.is_backlogged())
    }

    /// The peers from whom a frame is on its way in.
    pub fn arriving(&mut self) -> BTreeSet<Identity> {
        let now = poller::now();
        self.mid_frame.retain(|token| self.connections.get(token).is_some_and(|one| one.is_mid_frame()));
        let unfinished = self.mid_frame.iter().map(|token| &self.connections[token]);
        unfinished.filter(|one| !one.has_fallen_silent(now)).filter_map(|one| one.peer).collect()
    }

    /// Makes a peer unknown again.
    pub fn forget(&mut self, identity: &Identity) {
        if let Some(peer) = self.peers.get_mut(identity) {
            (peer.known, peer.addresses) = (false, Vec::new());
            self.equip_peer(*identity);
        }
    }

    /// Queues a prompt frame for the next [`Endpoint::flush`], and dials if need be.
    pub fn send(&mut self, to: Identity, frame: Bytes) {
        self.send_in(Lane::Prompt, to, frame);
    }

    pub fn send_in(&mut self, lane: Lane, to: Identity, frame: Bytes) {
        self.traffic.frames_sent += 1;
        self.traffic.bytes_sent += frame.len() as u64;
        let frame = self.only.map(|partition| tag(partition, &frame)).unwrap_or(frame);
        let sender = trunk::read_tag(&frame).filter(|_| self.trunk == Trunk::Common).map(|(sender, _)| sender);
        let peer = self.peer(to);
        if peer.known
            && peer.is_clogged()
            && let Some(flooded) = peer.outbox.shed()
        {
            peer.outbox.push(Lane::Prompt, Some(flooded), tag(flooded, &[]));
            peer.hold(tag(flooded, &[]), Time::ZERO);
            self.schedule(to);
        }
        let peer = self.peer(to);
        if peer.route.cut {
            peer.lost = true;
        } else if frame.len() > FRAME_BYTES_MAX {
            tracing::error!(bytes = frame.len(), "a message is too large to send");
            self.disconnect(to, "a frame for it is too large");
        } else if peer.is_clogged() {
            self.disconnect(to, "too much is waiting for it");
        } else {
            peer.outbox.push(lane, sender, frame);
            match peer.sending_on {
                Some(token) => self.to_write.insert(token),
                None => self.schedule(to),
            }
        }
    }

    /// Writes what has been queued, with one system call for each peer unless there is a lot.
    pub fn flush(&mut self) {
        self.to_write.begin_round();
        while let Some(token) = self.to_write.next_in_round() {
            self.write(token);
        }
    }

    /// Flushes, and waits until there are events to add, the waker is called or the timeout passes.
    pub fn poll(&mut self, timeout: Option<Duration>, events: &mut Vec<Event>) -> io::Result<()> {
        let end = timeout.map_or(Time::MAX, |timeout| poller::now().saturating_add(timeout));
        let before = events.len();
        loop {
            self.flush();
            let busy = !self.to_read.is_empty() || !self.to_write.is_empty();
            let due = self.agenda.peek().map_or(Time::MAX, |Reverse((due, _))| *due).min(self.next_timer());
            let called = self.wait(if busy { Time::ZERO } else { end.min(due).min(self.next_sweep) })?;
            if called {
                self.read_mail();
            }
            self.run_timers(poller::now());
            self.to_read.begin_round();
            while let Some(socket) = self.to_read.next_in_round() {
                match socket {
                    Watched::Datagrams(token) => self.read_datagrams(token),
                    Watched::Stream(token) => self.read(token),
                }
                let (Watched::Datagrams(token) | Watched::Stream(token)) = socket;
                self.mid_frame.extend(self.connections.get(&token).filter(|one| one.is_mid_frame()).map(|_| token));
            }
            let now = poller::now();
            if now >= self.next_sweep {
                self.sweep(now);
            }
            self.run_agenda(now, events);
            if let Some(partition) = self.only {
                let new = events.split_off(before);
                events.extend(new.into_iter().filter_map(|event| event.within(partition)));
            }
            if called || events.len() > before || now >= end {
                self.count(&events[before..]);
                return Ok(());
            }
        }
    }

    fn wait(&mut self, until: Time) -> io::Result<bool> {
        self.traffic.waits += 1;
        let called = self.poller.wait(until, &mut self.readiness)?;
        for Readiness { socket, readable, hung_up } in self.readiness.drain(..) {
            let (Watched::Datagrams(token) | Watched::Stream(token)) = socket;
            let Some(connection) = self.connections.get_mut(&token) else { continue };
            self.to_read.extend(readable.then_some(socket));
            if socket != Watched::Stream(token) {
                connection.datagrams.iter_mut().for_each(Datagrams::on_readable);
                continue;
            }
            connection.hung_up |= hung_up;
            connection.readable |= readable;
            if connection.has_unsent() {
                self.to_write.insert(token);
            }
        }
        Ok(called)
    }

    fn read_mail(&mut self) {
        for _ in 0..HANDSHAKES_MAX {
            match self.mail.try_recv() {
                Ok(Mail::Accepted(socket, pass)) => self.accept(socket, pass),
                Ok(Mail::Knock(token, from, packet)) => self.on_knock(token, from, packet),
                Ok(Mail::Resolved(identity, addresses)) => self.resolved(identity, addresses),
                Err(_) => break,
            }
        }
        let conditions = self.shared.state().conditions.clone();
        if !Arc::ptr_eq(&conditions, &self.conditions) {
            self.obey(conditions);
        }
    }

    /// Serves each peer that is due once, so that none can crowd out the others.
    fn run_agenda(&mut self, now: Time, events: &mut Vec<Event>) {
        let mut served = std::mem::take(&mut self.served);
        while let Some(&Reverse((due, identity))) = self.agenda.peek().filter(|Reverse((due, _))| *due <= now) {
            self.agenda.pop();
            let Some(peer) = self.peers.get_mut(&identity).filter(|peer| peer.scheduled == Some(due)) else { continue };
            peer.scheduled = None;
            let was_full = !peer.has_room();
            peer.deliver(identity, now, events);
            served.push((identity, was_full, peer.wants_dial() && peer.dial_after <= now));
        }
        for (identity, was_full, dial) in served.drain(..) {
            if was_full {
                self.resume_reading(identity);
            }
            if dial {
                self.dial(identity);
            }
            self.schedule(identity);
        }
        self.served = served;
    }

    fn schedule(&mut self, identity: Identity) {
        let Some(peer) = self.peers.get_mut(&identity) else { return };
        if let Some(due) = peer.due().filter(|&due| peer.scheduled.is_none_or(|scheduled| due < scheduled)) {
            peer.scheduled = Some(due);
            self.agenda.push(Reverse((due, identity)));
        }
    }

    fn peer(&mut self, identity: Identity) -> &mut Peer {
        self.peers.entry(identity).or_insert_with(|| {
            let mut peer = Peer::default();
            peer.route = self.conditions.route(&identity, &self.shared.settings.secret.identity());
            peer
        })
    }

    fn count(&mut self, events: &[Event]) {
        for event in events {
            match event {
                Event::Frame(_, frame) => {
                    self.traffic.frames_received += 1;
                    self.traffic.bytes_received += frame.len() as u64;
                }
                Event::Down(_) => self.traffic.downs += 1,
            }
        }
    }
}

impl Drop for Endpoint {
    fn drop(&mut self) {
        self.shared.state().mailboxes.remove(&self.trunk);
    }
}
