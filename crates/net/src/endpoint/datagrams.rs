//! Which connections have datagrams, and how those reach the peers' queues.

use std::cmp::Reverse;
use std::io;
use std::net::SocketAddr;

use chimera_types::Identity;
use mio::Token;

use super::Endpoint;
use crate::connection::Stage;
use crate::datagrams::Datagrams;
use crate::link::JUMBO_PACKET_BYTES;
use crate::poller::{self, Time, Watched};

impl Endpoint {
    pub(super) fn equip_peer(&mut self, identity: Identity) {
        for token in self.peer(identity).connections.clone() {
            if let Err(error) = self.equip(token) {
                self.fail(token, &error);
            }
        }
    }

    /// Unknown peers get no datagrams. Nor do peers on this machine: nothing is lost there, and the stream costs less.
    pub(super) fn equip(&mut self, token: Token) -> io::Result<()> {
        let connection = self.connections.get_mut(&token).filter(|connection| connection.stage == Stage::Open);
        let Some(connection) = connection else { return Ok(()) };
        let Some(peer) = connection.peer.and_then(|identity| self.peers.get(&identity)) else { return Ok(()) };
        let (own, other) = (connection.socket.local_addr()?, connection.socket.peer_addr()?);
        let is_local = own.ip() == other.ip() || other.ip().to_canonical().is_loopback();
        if !peer.known && connection.datagrams.take().is_some() {
            connection.link.set_socket(None);
            self.to_write.insert(token);
        } else if peer.known && connection.datagrams.is_none() && (!is_local || peer.route.loss > 0.0) {
            let mut datagrams = Datagrams::new(&connection.export_secret()?, connection.dialed);
            if !connection.dialed {
                datagrams.expect_knock(|id| self.shared.knocks.expect(id, self.mailbox.clone(), token));
            } else {
                // The stream's port, unless it is taken. Ports of their own would run out on a machine with many processes.
                let mut connect = |own| datagrams.connect(own, other, &mut connection.link, &self.poller, token);
                if let Err(error) = connect(own).or_else(|_| connect((own.ip(), 0).into())) {
                    tracing::debug!(%error, "cannot open a UDP socket");
                }
            }
            // A localnet's loss is meant for ordinary packets.
            if !is_local && connection.segment_bytes() >= JUMBO_PACKET_BYTES {
                connection.link.try_jumbo();
            }
            connection.datagrams = Some(datagrams);
            self.to_write.insert(token);
        }
        connection
            .datagrams
            .iter_mut()
            .try_for_each(|datagrams| datagrams.place(&mut self.poller, token, peer.route.delay))
    }

    /// Datagrams go only to the address that the stream has proved, so nobody can aim them at a third party.
    pub(super) fn on_knock(&mut self, token: Token, from: SocketAddr, mut packet: Vec<u8>) {
        let mut answer = || {
            let Some(connection) = self.connections.get_mut(&token) else { return Ok(()) };
            let peer = connection.peer.and_then(|identity| self.peers.get(&identity));
            let Some((peer, datagrams)) = peer.zip(connection.datagrams.as_mut()) else { return Ok(()) };
            let (own, other) = (connection.socket.local_addr()?, connection.socket.peer_addr()?);
            if from.ip() == other.ip() && datagrams.on_knock(&mut packet, &connection.link, peer.route, poller::now()) {
                datagrams.connect(own, from, &mut connection.link, &self.poller, token)?;
                datagrams.place(&mut self.poller, token, peer.route.delay)?;
            }
            io::Result::Ok(())
        };
        if let Err(error) = answer() {
            tracing::debug!(%error, "cannot open a UDP socket");
        }
        self.to_read.insert(Watched::Datagrams(token));
    }

    pub(super) fn read_datagrams(&mut self, token: Token) {
        let Some(connection) = self.connections.get_mut(&token) else { return };
        let Some((identity, peer)) = connection.peer.and_then(|id| Some((id, self.peers.get_mut(&id)?))) else {
            return;
        };
        if !peer.has_room() {
            return;
        }
        let (link, now) = (&mut connection.link, poller::now());
        let receive = |datagrams: &mut Datagrams| datagrams.receive(link, peer.route, &mut self.scratch, now);
        let more = connection.datagrams.as_mut().map_or(Ok(false), receive);
        let more = more.and_then(|more| link.take_frames(&mut self.frames).map(|()| more));
        // Their packets have had any injected delay already.
        let sent = now.saturating_sub(peer.route.delay);
        self.frames.drain(..).for_each(|frame| peer.hold(frame, sent));
        connection.last_used = now;
        self.schedule(identity);
        match more {
            Ok(more) => self.to_read.extend(more.then_some(Watched::Datagrams(token))),
            Err(violation) => return self.fail(token, &violation.0),
        }
        self.to_write.insert(token);
    }

    fn timer_of(&self, token: Token) -> Option<Time> {
        let connection = self.connections.get(&token)?;
        connection.timer(self.peers.get(&connection.peer?).filter(|peer| peer.has_room())?.route.delay)
    }

    pub(super) fn set_timer(&mut self, token: Token) {
        let Some((due, connection)) = self.timer_of(token).zip(self.connections.get_mut(&token)) else { return };
        if connection.scheduled.is_none_or(|scheduled| due < scheduled) {
            connection.scheduled = Some(due);
            self.timers.push(Reverse((due, token)));
        }
    }

    /// Takes the first entry out of the timers, and returns whether it was the one that counts for its connection.
    fn pop_timer(&mut self) -> bool {
        let Some(Reverse((due, token))) = self.timers.pop() else { return false };
        let connection = self.connections.get_mut(&token);
        connection.is_some_and(|connection| connection.scheduled.take_if(|scheduled| *scheduled == due).is_some())
    }

    /// Most timers are put off before they come, so those are set anew here, which saves the thread a wake-up.
    pub(super) fn next_timer(&mut self) -> Time {
        while let Some(&Reverse((due, token))) = self.timers.peek() {
            if self.timer_of(token).is_some_and(|wanted| wanted <= due) {
                return due;
            }
            if self.pop_timer() {
                self.set_timer(token);
            }
        }
        Time::MAX
    }

    pub(super) fn run_timers(&mut self, now: Time) {
        while let Some(&Reverse((_, token))) = self.timers.peek().filter(|Reverse((due, _))| *due <= now) {
            if self.pop_timer() {
                self.to_read.insert(Watched::Datagrams(token));
            }
        }
    }
}
