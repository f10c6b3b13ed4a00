//! Moves bytes between streams and peers' queues.

use std::io;

use chimera_types::Identity;
use mio::Token;

use super::Endpoint;
use crate::connection::Stage;
use crate::link::{Record, Violation};
use crate::outbox::Outbox;
use crate::poller::{self, Time, Watched};
use crate::wire::Greeting;
use crate::{BYTES_PER_TURN_MAX, READ_BYTES, UNKNOWN_PEER_BYTES_MAX, UNKNOWN_PEER_GRACE};

impl Endpoint {
    pub(super) fn write(&mut self, token: Token) {
        let Some(connection) = self.connections.get_mut(&token) else { return };
        let peer = connection.peer.and_then(|identity| self.peers.get_mut(&identity));
        let mut nothing = Outbox::default();
        let outbox = peer.filter(|peer| peer.sending_on == Some(token)).map_or(&mut nothing, |peer| &mut peer.outbox);
        let now = poller::now();
        connection.last_used = now;
        if let Some(datagrams) = &mut connection.datagrams {
            self.traffic.datagram_bytes_sent +=
                datagrams.transmit(&mut connection.link, outbox, &mut self.scratch, now);
        }
        let repairs = connection.link.take_repairs();
        self.traffic.repairs.rebuilt += repairs.rebuilt;
        self.traffic.repairs.resent += repairs.resent;
        let stamp = if self.conditions.round_trips_ms.is_empty() { Time::ZERO } else { now };
        let dialing = connection.connecting_to().and(connection.peer);
        let outcome = connection.write(outbox, stamp, &mut self.write_buffer);
        let reached = dialing.filter(|_| connection.connecting_to().is_none());
        match outcome {
            Ok(true) => self.to_write.insert(token),
            Ok(false) if connection.is_far && connection.has_unsent() => self.poller.hurry(now),
            Ok(false) => {}
            Err(error) => self.fail(token, &error),
        }
        reached.into_iter().for_each(|identity| self.end_race(identity));
        self.set_timer(token);
    }

    pub(super) fn read(&mut self, token: Token) {
        let now = poller::now();
        for _ in 0..BYTES_PER_TURN_MAX / READ_BYTES {
            match self.may_read(token, now).then(|| self.read_once(token, now)) {
                Some(Ok(true)) => {}
                Some(Ok(false)) | None => return,
                Some(Err(error)) => return self.fail(token, &error),
            }
        }
        self.to_read.insert(Watched::Stream(token));
    }

    /// Looks again at the sockets that [`Endpoint::may_read`] has left unread.
    pub(super) fn resume_reading(&mut self, identity: Identity) {
        let tokens = self.peers.get(&identity).into_iter().flat_map(|peer| &peer.connections);
        self.to_read.extend(tokens.flat_map(|&token| [Watched::Datagrams(token), Watched::Stream(token)]));
    }

    fn may_read(&mut self, token: Token, now: Time) -> bool {
        let Some(connection) = self.connections.get_mut(&token) else { return false };
        let Some(peer) = connection.peer.and_then(|identity| self.peers.get(&identity)) else {
            return connection.readable;
        };
        // A newcomer may send a large frame right behind the small one that will make it known.
        let too_large = !peer.known && connection.expected().is_some_and(|length| length > UNKNOWN_PEER_BYTES_MAX);
        if connection.stage == Stage::Open {
            connection.deadline = too_large.then(|| connection.deadline.unwrap_or(now + UNKNOWN_PEER_GRACE));
            self.next_sweep = self.next_sweep.min(connection.deadline.unwrap_or(Time::MAX));
        }
        connection.readable && !too_large && peer.has_room()
    }

    /// Returns whether the connection needs another look.
    fn read_once(&mut self, token: Token, now: Time) -> io::Result<bool> {
        let Some(connection) = self.connections.get_mut(&token) else { return Ok(false) };
        self.records.clear();
        let outcome = connection.read(&mut self.read_buffer, &mut self.records, now);
        connection.last_used = now;
        let opened = connection.open(&self.tls, &self.greeting)?;
        if connection.has_unsent() {
            self.to_write.insert(token);
        }
        let unfinished = connection.expected().is_some();
        if unfinished && connection.is_far {
            self.poller.hurry(now);
        }
        let (more, peer_closed) = (connection.readable || unfinished, connection.peer_closed);
        if let Some(identity) = opened {
            self.opened(token, identity)?;
        }
        self.take_records(token, now)?;
        outcome?;
        if peer_closed {
            self.closed_by_peer(token);
        }
        Ok(more)
    }

    fn take_records(&mut self, token: Token, now: Time) -> io::Result<()> {
        let connection = self.connections.get_mut(&token).filter(|_| !self.records.is_empty());
        let Some((identity, connection)) = connection.and_then(|c| Some((c.peer?, c))) else { return Ok(()) };
        if connection.greeting.is_none() {
            let greeting =
                if let Record::Bulk(bytes) = self.records.remove(0).0 { Greeting::decode(&bytes) } else { None };
            connection.greeting = Some(greeting.ok_or_else(|| io::Error::other("its greeting is malformed"))?);
            self.traffic.greetings += 1;
            self.greeted(token, identity);
        }
        let Some((connection, peer)) = self.connections.get_mut(&token).zip(self.peers.get_mut(&identity)) else {
            return Ok(());
        };
        let outcome = self.records.drain(..).try_for_each(|(record, stamp)| {
            connection.link.on_record(record, &mut self.frames, now)?;
            // Only frames count against an unknown peer's limits.
            if self.frames.is_empty() && !peer.known {
                return Err(Violation("an unknown peer sent something else than a frame"));
            }
            self.frames.drain(..).for_each(|frame| peer.hold(frame, stamp.min(now)));
            Ok(())
        });
        if connection.link.has_records() {
            self.to_write.insert(token);
        }
        self.set_timer(token);
        self.schedule(identity);
        Ok(outcome?)
    }
}
