//! How connections begin and end.

use std::fmt::Display;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use chimera_types::Identity;
use mio::Token;
use mio::net::TcpStream;

use super::Endpoint;
use crate::connection::{Connection, Stage};
use crate::mailbox::Mail;
use crate::pass::{self, Pass};
use crate::poller::{self, Time, Watched};
use crate::{Conditions, HANDSHAKES_MAX, KEEPALIVE_GAP, UNKNOWN_PEERS_MAX};

const CANDIDATES_MAX: usize = 8;
/// More than a peer's restart causes.
const FAILED_HANDSHAKES_TO_WARN: u64 = 8;
/// Deadlines are checked no more often than this, since that visits every connection.
const SWEEP_GAP_MIN: Duration = Duration::from_millis(50);

impl Endpoint {
    pub(super) fn accept(&mut self, socket: TcpStream, pass: Option<Pass>) {
        let is_good =
            |pass| pass::is_good(&pass, &self.shared.settings.secret, &self.tls.preamble(), |it| self.knows(it));
        if self.is_winding_down || !pass.is_none_or(is_good) {
            return;
        }
        let nameless: Vec<_> = self.connections.iter().filter(|(_, c)| c.peer.is_none()).map(|(t, _)| *t).collect();
        if nameless.len() >= HANDSHAKES_MAX {
            self.remove(nameless[0]);
        }
        if let Err(error) = Connection::accept(&self.tls, socket, poller::now()).and_then(|c| self.add(c)) {
            tracing::debug!(%error, "cannot take a connection");
        }
    }

    pub(super) fn dial(&mut self, identity: Identity) {
        let mailbox = self.mailbox.clone();
        let peer = self.peer(identity);
        if let Ok(addresses) = peer.addresses.iter().map(|address| address.parse()).collect() {
            return self.resolved(identity, addresses);
        }
        // A look-up can block for seconds. With a thread each, one bad name holds up no other peer.
        let names = peer.addresses.clone();
        let look_up = move || {
            let found = names.iter().filter_map(|name| name.to_socket_addrs().ok()).flatten();
            mailbox.post(Mail::Resolved(identity, found.collect()));
        };
        match std::thread::Builder::new().name("resolver".into()).spawn(look_up) {
            Ok(_) => peer.resolving = true,
            Err(error) => self.disconnect(identity, error),
        }
    }

    pub(super) fn resolved(&mut self, identity: Identity, addresses: Vec<SocketAddr>) {
        let peer = self.peer(identity);
        peer.resolving = false;
        let is_unresolved = addresses.is_empty() && !peer.addresses.is_empty();
        match (std::mem::replace(&mut peer.is_unresolved, is_unresolved), is_unresolved) {
            (false, true) => tracing::warn!(names = ?peer.addresses, "a peer's name doesn't resolve"),
            (true, false) => tracing::info!(names = ?peer.addresses, "a peer's name resolves again"),
            _ => {}
        }
        if peer.wants_dial() {
            peer.candidates = addresses.into_iter().take(CANDIDATES_MAX).rev().collect();
            self.dial_next(identity, "it has no address".into());
        }
    }

    /// Tries an address of each family at once, since one family often has no route and doesn't say so.
    fn dial_next(&mut self, identity: Identity, mut reason: String) {
        let make_pass = || pass::make(&self.shared.settings.secret, &identity, &self.tls.preamble());
        let pass = pass::is_needed_for(self.trunk).then(make_pass);
        while let Some(first) = self.peer(identity).candidates.pop() {
            let candidates = &mut self.peer(identity).candidates;
            let other = candidates.iter().rposition(|other| other.is_ipv4() != first.is_ipv4());
            for address in [Some(first), other.map(|place| candidates.remove(place))].into_iter().flatten() {
                match Connection::dial(&self.tls, (identity, pass), address, poller::now()).and_then(|c| self.add(c)) {
                    Ok(token) => self.peer(identity).connections.push(token),
                    Err(error) => reason = error.to_string(),
                }
            }
            if !self.peer(identity).connections.is_empty() {
                return;
            }
        }
        self.disconnect(identity, reason);
    }

    /// A dial has reached a host. The address that was tried beside it goes back to the candidates.
    pub(super) fn end_race(&mut self, identity: Identity) {
        for token in self.peer(identity).connections.clone() {
            if let Some(address) = self.connections.get(&token).and_then(|connection| connection.connecting_to()) {
                self.remove(token);
                self.peer(identity).candidates.push(address);
            }
        }
    }

    fn add(&mut self, mut connection: Connection) -> io::Result<Token> {
        self.last_token.0 += 1;
        self.poller.add(&mut connection.socket, Watched::Stream(self.last_token))?;
        self.next_sweep = self.next_sweep.min(connection.deadline.unwrap_or(Time::MAX));
        self.connections.insert(self.last_token, Box::new(connection));
        Ok(self.last_token)
    }

    /// The handshake has proved who is at the other end.
    pub(super) fn opened(&mut self, token: Token, identity: Identity) -> io::Result<()> {
        if identity == self.shared.settings.secret.identity() {
            return Err(io::Error::other("it has this process's own key"));
        }
        if !self.peer(identity).connections.contains(&token) {
            // A peer dials again only once it has given up its earlier connection.
            self.supersede(identity, |earlier| !earlier.dialed);
            self.peer(identity).connections.push(token);
        }
        self.peer(identity).is_sought = false;
        if !self.knows(&identity) {
            self.limit_unknown_peers(identity);
        }
        self.choose_sender(identity);
        self.place(token)
    }

    /// The peer has named its incarnation. Connections to an earlier one are dead, though no packet may say so.
    pub(super) fn greeted(&mut self, token: Token, identity: Identity) {
        let current = self.connections.get(&token).and_then(|connection| connection.greeting.clone());
        self.supersede(identity, |other| other.greeting.is_some() && other.greeting != current);
        let peer = self.peer(identity);
        (peer.backoff, peer.dial_after, peer.failed_handshakes) = (Duration::ZERO, Time::ZERO, 0);
    }

    fn supersede(&mut self, identity: Identity, dead: impl Fn(&Connection) -> bool) {
        let mut tokens = self.peer(identity).connections.clone();
        tokens.retain(|token| self.connections.get(token).is_some_and(|connection| dead(connection)));
        if !tokens.is_empty() {
            tokens.into_iter().for_each(|token| _ = self.remove(token));
            self.report_down(identity, "it connected anew");
        }
    }

    fn choose_sender(&mut self, identity: Identity) {
        let Some(peer) = self.peers.get_mut(&identity) else { return };
        let open = |token: &Token| self.connections.get(token).is_some_and(|c| c.stage == Stage::Open);
        peer.sending_on = peer.sending_on.filter(open).or_else(|| peer.connections.iter().copied().find(open));
        self.to_write.extend(peer.sending_on);
        self.schedule(identity);
    }

    fn place(&mut self, token: Token) -> io::Result<()> {
        let connection = self.connections.get_mut(&token).filter(|connection| connection.stage == Stage::Open);
        let Some(connection) = connection else { return Ok(()) };
        let Some(peer) = connection.peer.and_then(|identity| self.peers.get(&identity)) else { return Ok(()) };
        self.poller.place(&mut connection.socket, Watched::Stream(token), &mut connection.is_far, peer.route.delay)?;
        self.equip(token)
    }

    /// Makes room for a new unknown peer. Those that have left but whose frames remain go first, then the oldest.
    fn limit_unknown_peers(&mut self, newcomer: Identity) {
        self.peers.retain(|_, peer| !peer.is_spent());
        let costly = self.peers.iter().filter(|(id, peer)| **id != newcomer && !peer.known && peer.holds_memory());
        let mut unknown_peers: Vec<_> = costly.map(|(id, peer)| (peer.connections.first().copied(), *id)).collect();
        unknown_peers.sort_unstable();
        for &(_, identity) in unknown_peers.iter().rev().skip(UNKNOWN_PEERS_MAX - 1) {
            self.peer(identity).drop_frames();
            self.disconnect(identity, "there are too many unknown peers");
        }
    }

    pub(super) fn fail(&mut self, token: Token, reason: &dyn Display) {
        let Some(connection) = self.remove(token) else { return };
        let Some(identity) = connection.peer else {
            return tracing::debug!(from = ?connection.socket.peer_addr().ok(), %reason, "a handshake failed");
        };
        if connection.stage != Stage::Handshaking {
            self.disconnect(identity, reason);
        } else if self.peer(identity).connections.is_empty() {
            // A peer may well lack the trunk on which it was only sought.
            if connection.connecting_to().is_none() && !self.peer(identity).outbox.is_empty() {
                self.note_failed_handshake(identity, reason);
            }
            self.dial_next(identity, reason.to_string());
        }
    }

    /// An older release closes the connection without a word, and never dials a gateway, which could learn of it no other way.
    fn note_failed_handshake(&mut self, identity: Identity, reason: &dyn Display) {
        let peer = self.peer(identity);
        peer.failed_handshakes += 1;
        if peer.failed_handshakes == FAILED_HANDSHAKES_TO_WARN {
            tracing::warn!(
                addresses = ?peer.addresses, %reason,
                "every handshake with a peer fails; it may run a release before 0.6.0, have another key or network, or lack this partition"
            );
        }
    }

    /// One side found the connection idle. Nothing is lost, unless the other had just begun a frame.
    pub(super) fn closed_by_peer(&mut self, token: Token) {
        let Some(connection) = self.connections.get_mut(&token) else { return };
        if !connection.is_quiet() {
            return self.fail(token, &"it closed a busy connection");
        }
        self.close(token, poller::now());
        if let Some(identity) = self.remove(token).and_then(|connection| connection.peer) {
            self.choose_sender(identity);
        }
    }

    fn close(&mut self, token: Token, now: Time) {
        let Some(connection) = self.connections.get_mut(&token) else { return };
        connection.close(now);
        if let Some(identity) = connection.peer {
            self.choose_sender(identity);
        }
        self.write(token);
    }

    /// Ends all of a peer's connections, so that it hears of the loss too.
    pub(super) fn disconnect(&mut self, identity: Identity, reason: impl Display) {
        for token in self.peer(identity).connections.clone() {
            self.remove(token);
        }
        self.report_down(identity, reason);
    }

    fn report_down(&mut self, identity: Identity, reason: impl Display) {
        tracing::debug!(peer = %identity, %reason, "a peer is down");
        self.peer(identity).go_down(poller::now());
        self.choose_sender(identity);
    }

    fn remove(&mut self, token: Token) -> Option<Box<Connection>> {
        self.mid_frame.remove(&token);
        let connection = self.connections.remove(&token)?;
        if let Some(peer) = connection.peer.and_then(|identity| self.peers.get_mut(&identity)) {
            peer.connections.retain(|&other| other != token);
            peer.sending_on = peer.sending_on.filter(|&other| other != token);
        }
        Some(connection)
    }

    pub(super) fn sweep(&mut self, now: Time) {
        let idle_time = self.shared.settings.idle_time;
        // Nobody can dial a process that doesn't listen, so it keeps its connections.
        let reachable = self.shared.state().listening;
        for token in self.connections.keys().copied().collect::<Vec<_>>() {
            let Some(connection) = self.connections.get_mut(&token) else { continue };
            let quiet = connection.stage == Stage::Open && connection.is_quiet();
            if connection.deadline.is_some_and(|deadline| deadline <= now) {
                self.fail(token, &"it took too long");
            } else if quiet
                && (self.is_winding_down || (reachable && connection.dialed && connection.last_used + idle_time <= now))
            {
                self.close(token, now);
            } else if let Err(error) = connection.notice_rest(now) {
                self.fail(token, &error);
            }
        }
        self.peers.retain(|_, peer| !peer.is_spent());
        let deadlines = self.connections.values().filter_map(|connection| connection.deadline);
        let gap_max = if self.is_winding_down { SWEEP_GAP_MIN } else { (idle_time / 4).min(KEEPALIVE_GAP / 2) };
        self.next_sweep = deadlines.fold(now + gap_max, Time::min).max(now + SWEEP_GAP_MIN);
    }

    /// When a cut heals, connections that lost frames to it break, as they would have on a real network.
    pub(super) fn obey(&mut self, conditions: Arc<Conditions>) {
        let own = self.shared.settings.secret.identity();
        let mut healed = Vec::new();
        for (identity, peer) in &mut self.peers {
            peer.route = conditions.route(identity, &own);
            if !peer.route.cut && std::mem::take(&mut peer.lost) {
                healed.push(*identity);
            }
        }
        self.conditions = conditions;
        healed.into_iter().for_each(|identity| self.disconnect(identity, "a cut has lost frames"));
        for token in self.connections.keys().copied().collect::<Vec<_>>() {
            if let Err(error) = self.place(token) {
                self.fail(token, &error);
            }
        }
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use chimera_types::{Hash, PartitionId, Secret};
    use rustix::net::sockopt;

    use super::*;
    use crate::{Event, SILENCE_MAX, Settings, Transport, Trunk};

    #[test]
    fn a_stream_at_rest_outlasts_lost_keepalives_and_one_in_use_does_not_wait_for_them() {
        let secrets = [1, 2].map(|seed| Secret::from_seed([seed; 32]));
        let peer = secrets[1].identity();
        let transports = secrets.map(|secret| Transport::new(Settings::new(Hash([7; 32]), secret)).unwrap());
        let [mut near, mut far] =
            transports.each_ref().map(|transport| transport.endpoint(Trunk::Own(PartitionId::listed(0))).unwrap());
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        near.know(peer, vec![listener.local_addr().unwrap().to_string()]);
        let _listener = transports[1].listen(listener, |_| {}).unwrap();
        let mut deliver = |near: &mut Endpoint| {
            near.send(peer, vec![0].into());
            let mut events = Vec::new();
            while !events.iter().any(|event| matches!(event, Event::Frame(..))) {
                for end in [&mut *near, &mut far] {
                    end.poll(Some(Duration::from_millis(1)), &mut events).unwrap();
                }
                assert!(!events.iter().any(|event| matches!(event, Event::Down(..))));
            }
        };
        let limits = |near: &Endpoint| {
            let socket = &near.connections.values().next().unwrap().socket;
            let limit = Duration::from_millis(sockopt::tcp_user_timeout(socket).unwrap().into());
            (limit, sockopt::tcp_keepidle(socket).unwrap())
        };

        deliver(&mut near);
        let (written_at, first_keepalive) = (poller::now(), limits(&near).1);
        // This sweep comes just too early.
        near.sweep(written_at + SILENCE_MAX * 9 / 10);
        while near.next_sweep < written_at + first_keepalive {
            near.sweep(near.next_sweep);
        }
        assert_eq!(limits(&near).0, first_keepalive + SILENCE_MAX);
        deliver(&mut near);
        assert_eq!(limits(&near).0, SILENCE_MAX);
    }
}
