//! One TCP socket, its TLS session, and the link that they carry together with any datagrams.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::SocketAddr;

use bytes::{Buf, Bytes};
use chimera_types::Identity;
use mio::net::TcpStream;
use rustix::net::sockopt;

use crate::datagrams::Datagrams;
use crate::link::{Link, Record};
use crate::outbox::Outbox;
use crate::pass::Pass;
use crate::poller::Time;
use crate::tls::Tls;
use crate::wire::{self, Decoder, Greeting, Stamped};
use crate::{BYTES_PER_TURN_MAX, HANDSHAKE_TIME_MAX, KEEPALIVE_GAP, Lane, SILENCE_MAX};

/// How much is encrypted for one write.
const WRITE_BYTES: usize = 128 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Stage {
    Handshaking,
    Open,
    /// This side has said that it is done, and reads on until the other agrees.
    Closing,
}

pub(crate) struct Connection {
    pub socket: TcpStream,
    session: rustls::Connection,
    pub link: Link,
    /// Present while the peer is one to exchange datagrams with.
    pub datagrams: Option<Datagrams>,
    /// The time of this connection's entry in the endpoint's timers. Entries with other times are void.
    pub scheduled: Option<Time>,
    pub stage: Stage,
    pub dialed: bool,
    /// Whom this side dialed, or who proved its key.
    pub peer: Option<Identity>,
    /// The peer's first record.
    pub greeting: Option<Greeting>,
    /// When the connection breaks unless it has moved on.
    pub deadline: Option<Time>,
    pub last_used: Time,
    /// When bytes last came on the stream.
    heard_at: Time,
    /// The stream's last bytes have ended no record. The decoder sees none until their TLS record is whole.
    is_mid_record: bool,
    /// When bytes were last written to the stream, unless it has been found at rest since.
    written_at: Option<Time>,
    /// What the kernel was last told.
    silence_max: Time,
    /// Whether the socket may have more to read. Readiness is reported only when it changes.
    pub readable: bool,
    pub hung_up: bool,
    pub is_far: bool,
    /// The peer has said that it is done.
    pub peer_closed: bool,
    /// Still to be sent, once the socket has connected to the address.
    preamble: Option<(Vec<u8>, SocketAddr)>,
    decoder: Decoder,
    /// The rest of a frame whose start has been encrypted.
    unfinished: Bytes,
}

impl Connection {
    pub fn dial(
        tls: &Tls,
        (peer, pass): (Identity, Option<Pass>),
        address: SocketAddr,
        now: Time,
    ) -> io::Result<Connection> {
        let session = tls.dial(address.ip()).map_err(io::Error::other)?;
        let connection = Connection::new(TcpStream::connect(address)?, session, now)?;
        let preamble = tls.preamble().into_iter().chain(pass.into_iter().flatten()).collect();
        Ok(Connection { dialed: true, peer: Some(peer), preamble: Some((preamble, address)), ..connection })
    }

    pub fn accept(tls: &Tls, socket: TcpStream, now: Time) -> io::Result<Connection> {
        Connection::new(socket, tls.accept().map_err(io::Error::other)?, now)
    }

    fn new(socket: TcpStream, mut session: rustls::Connection, now: Time) -> io::Result<Connection> {
        socket.set_nodelay(true)?;
        sockopt::set_socket_keepalive(&socket, true)?;
        sockopt::set_tcp_keepidle(&socket, KEEPALIVE_GAP)?;
        sockopt::set_tcp_keepintvl(&socket, SILENCE_MAX / 5)?;
        limit_silence(&socket, SILENCE_MAX)?;
        // `write` gives the session one batch at a time, and only when it is empty.
        session.set_buffer_limit(None);
        Ok(Connection {
            socket,
            session,
            link: Link::default(),
            datagrams: None,
            scheduled: None,
            stage: Stage::Handshaking,
            dialed: false,
            peer: None,
            greeting: None,
            deadline: Some(now + HANDSHAKE_TIME_MAX),
            last_used: now,
            heard_at: now,
            is_mid_record: false,
            written_at: Some(now),
            silence_max: SILENCE_MAX,
            readable: false,
            hung_up: false,
            is_far: false,
            peer_closed: false,
            preamble: None,
            decoder: Decoder::default(),
            unfinished: Bytes::new(),
        })
    }

    /// If the handshake has just finished, checks who answered, greets it and returns it.
    pub fn open(&mut self, tls: &Tls, own: &Greeting) -> io::Result<Option<Identity>> {
        if self.stage != Stage::Handshaking || self.session.is_handshaking() {
            return Ok(None);
        }
        let peer = tls.peer(&self.session).ok_or_else(|| io::Error::other("the session is for something else"))?;
        if *self.peer.get_or_insert(peer) != peer {
            return Err(io::Error::other(format!("another key answered: {peer}")));
        }
        let mut header = Vec::new();
        let greeting = wire::put_header(&mut header, Record::Bulk(own.encode().into()), Time::ZERO);
        self.session.writer().write_all(&[&header, &greeting[..]].concat())?;
        (self.stage, self.deadline) = (Stage::Open, None);
        Ok(Some(peer))
    }

    pub fn connecting_to(&self) -> Option<SocketAddr> {
        self.preamble.as_ref().map(|&(_, address)| address)
    }

    /// A secret that only the two ends of this session have.
    pub fn export_secret(&self) -> io::Result<[u8; 32]> {
        self.session.export_keying_material([0; 32], b"EXPORTER-chimera-datagrams", None).map_err(io::Error::other)
    }

    /// What a packet of the stream can hold, by the devices at both ends.
    pub fn segment_bytes(&self) -> usize {
        socket2::SockRef::from(&self.socket).tcp_mss().map_or(0, |bytes| bytes as usize)
    }

    /// Whether closing it would lose nothing.
    pub fn is_quiet(&self) -> bool {
        self.stage != Stage::Handshaking && !self.has_unsent() && self.expected().is_none() && self.link.is_idle()
    }

    /// When its link or its datagrams next need attention.
    pub fn timer(&self, delay: Time) -> Option<Time> {
        match &self.datagrams {
            Some(datagrams) => datagrams.deadline(&self.link, delay),
            None => self.link.deadline(),
        }
    }

    pub fn close(&mut self, now: Time) {
        self.session.send_close_notify();
        (self.stage, self.deadline) = (Stage::Closing, Some(now + HANDSHAKE_TIME_MAX));
    }

    /// The length of the record that is arriving.
    pub fn expected(&self) -> Option<usize> {
        self.decoder.expected()
    }

    /// Whether a frame has begun to arrive.
    pub fn is_mid_frame(&self) -> bool {
        self.is_mid_record || self.link.is_mid_frame()
    }

    pub fn has_fallen_silent(&self, now: Time) -> bool {
        now >= self.heard_at.max(self.link.heard_at()) + self.link.silence_max()
    }

    pub fn has_unsent(&self) -> bool {
        self.session.wants_write() || !self.unfinished.is_empty()
    }

    /// Reads from the socket once. Records that precede an error are still added.
    pub fn read(&mut self, buffer: &mut [u8], records: &mut Vec<Stamped>, now: Time) -> io::Result<()> {
        let count = match self.socket.read(buffer) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Ok(count) => count,
            Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
            Err(error) => return Err(error),
        };
        // A short read has emptied a stream socket, which saves the call that would say so. An end that came with
        // the data is not reported again, though.
        self.readable = count == buffer.len() || (self.hung_up && count > 0);
        let mut input = &buffer[..count];
        while !input.is_empty() && !self.peer_closed {
            self.session.read_tls(&mut input)?;
            self.peer_closed = self.session.process_new_packets().map_err(io::Error::other)?.peer_has_closed();
            let mut reader = self.session.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                let count = plain.len();
                self.decoder.feed(plain, records)?;
                reader.consume(count);
            }
        }
        if count > 0 {
            (self.heard_at, self.is_mid_record) = (now, records.is_empty() || self.expected().is_some());
        }
        Ok(())
    }

    /// Writes what the session holds, and then the link's records and bulk frames. Returns whether it stopped for the sake of
    /// other sockets, with more to write.
    pub fn write(&mut self, outbox: &mut Outbox, stamp: Time, batch: &mut Vec<u8>) -> io::Result<bool> {
        self.update_silence_max()?;
        for _ in 0..BYTES_PER_TURN_MAX / WRITE_BYTES {
            if !self.drain()? {
                return Ok(false);
            }
            self.fill(outbox, stamp, batch);
            if batch.is_empty() {
                return Ok(false);
            }
            self.session.writer().write_all(batch)?;
        }
        self.drain()
    }

    /// Notes that nothing was written for a while. That must be done before the kernel's first keepalive.
    pub fn notice_rest(&mut self, now: Time) -> io::Result<()> {
        let has_unsent = self.has_unsent();
        self.written_at.take_if(|at| !has_unsent && *at + SILENCE_MAX <= now);
        self.update_silence_max()
    }

    /// Linux has one limit for unacknowledged data and unanswered keepalives. For those it counts from the stream's last
    /// packet, so without the gap the first that is lost would end the connection.
    fn update_silence_max(&mut self) -> io::Result<()> {
        let limit = self.link.silence_max() + self.written_at.map_or(KEEPALIVE_GAP, |_| Time::ZERO);
        if std::mem::replace(&mut self.silence_max, limit) != limit {
            limit_silence(&self.socket, limit)?;
        }
        Ok(())
    }

    fn fill(&mut self, outbox: &mut Outbox, stamp: Time, batch: &mut Vec<u8>) {
        batch.clear();
        while batch.len() < WRITE_BYTES && self.stage == Stage::Open {
            if self.unfinished.is_empty() {
                // Even an empty slice would keep the last frame's memory alive.
                self.unfinished = Bytes::new();
                let record = self.link.next_record(|| outbox.pop(Lane::Prompt));
                let Some(record) = record.or_else(|| outbox.pop(Lane::Bulk).map(Record::Bulk)) else { return };
                self.unfinished = wire::put_header(batch, record, stamp);
            }
            let count = self.unfinished.len().min(WRITE_BYTES.saturating_sub(batch.len()));
            batch.extend_from_slice(&self.unfinished[..count]);
            self.unfinished.advance(count);
        }
    }

    /// Returns whether the socket took everything that the session held.
    fn drain(&mut self) -> io::Result<bool> {
        if self.session.wants_write() {
            self.written_at = Some(self.last_used);
            self.update_silence_max()?;
        }
        let mut drain = || {
            if let Some((preamble, _)) = &self.preamble {
                // A new socket's buffer is empty, so it takes all of this or, until it has connected, nothing.
                self.socket.write_all(preamble)?;
                self.preamble = None;
            }
            while self.session.wants_write() {
                self.session.write_tls(&mut self.socket)?;
            }
            io::Result::Ok(())
        };
        match drain() {
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected) => Ok(false),
            result => result.map(|()| true),
        }
    }
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
fn limit_silence(socket: &TcpStream, limit: Time) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    sockopt::set_tcp_user_timeout(socket, limit.as_millis() as u32)?;
    Ok(())
}
