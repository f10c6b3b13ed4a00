//! One connection's UDP socket: it encrypts and sends what the link transmits, and brings the link what arrives.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSliceMut};
use std::net::SocketAddr;
use std::time::{Duration, UNIX_EPOCH};

use mio::Token;
use mio::net::UdpSocket;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};

use crate::cipher::{Cipher, LinkId};
use crate::conditions::Route;
use crate::knocks::{self, Expectation};
use crate::link::{self, Link, PACKET_BYTES, Packets, Violation};
use crate::outbox::Outbox;
use crate::poller::{Poller, Time, Watched};
use crate::{HELD_BYTES_MAX, Lane};

/// The kernel may join the packets of one burst, up to this much.
const JOINED_BYTES_MAX: usize = 64 << 10;
const BYTES_PER_SEND_MAX: usize = 46 * PACKET_BYTES;
const READS_AT_ONCE: usize = 8;
const READS_PER_TURN_MAX: usize = 32;
/// The pause after the socket's send buffer was full.
const SEND_RETRY: Duration = Duration::from_millis(1);

/// Buffers that an endpoint's connections take turns with.
#[derive(Default)]
pub(crate) struct Scratch {
    packets: Packets,
    input: Vec<u8>,
}

struct Socket {
    io: UdpSocket,
    state: UdpSocketState,
    peer: SocketAddr,
    readable: bool,
    is_far: bool,
}

pub(crate) struct Datagrams {
    sealing: Cipher,
    opening: Cipher,
    /// The listener has none until the dialer's first packet has shown its port.
    socket: Option<Socket>,
    expectation: Option<Expectation>,
    /// Packets that the socket had no room for, and when to try again.
    unsent: (VecDeque<Vec<u8>>, Time),
    /// Packets that wait out an injected delay: when each came, its number and its chunks.
    held: VecDeque<(Time, u64, Vec<u8>)>,
}

impl Datagrams {
    pub fn new(session: &[u8; 32], dialed: bool) -> Datagrams {
        link::build_tables();
        Datagrams {
            sealing: Cipher::new(session, dialed),
            opening: Cipher::new(session, !dialed),
            socket: None,
            expectation: None,
            unsent: Default::default(),
            held: VecDeque::new(),
        }
    }

    pub fn expect_knock(&mut self, register: impl FnOnce(LinkId) -> Expectation) {
        self.expectation = Some(register(self.opening.id()));
    }

    /// Replaces any earlier socket, and tells the link.
    pub fn connect(
        &mut self,
        own: SocketAddr,
        peer: SocketAddr,
        link: &mut Link,
        poller: &Poller,
        token: Token,
    ) -> io::Result<()> {
        let mut io = knocks::bind(own)?;
        io.connect(peer)?;
        let state = UdpSocketState::new((&io).into())?;
        // Half of what the kernel reports goes to its own records of the packets.
        let buffer_bytes = state.recv_buffer_size((&io).into())? / 2;
        poller.add(&mut io, Watched::Datagrams(token))?;
        self.socket = Some(Socket { io, state, peer, readable: true, is_far: false });
        link.set_socket(Some(buffer_bytes as u32));
        Ok(())
    }

    pub fn place(&mut self, poller: &mut Poller, token: Token, delay: Duration) -> io::Result<()> {
        let Some(Socket { io, is_far, .. }) = &mut self.socket else { return Ok(()) };
        poller.place(io, Watched::Datagrams(token), is_far, delay)
    }

    pub fn on_readable(&mut self) {
        self.socket.iter_mut().for_each(|socket| socket.readable = true);
    }

    pub fn deadline(&self, link: &Link, delay: Duration) -> Option<Time> {
        let sending = if self.unsent.0.is_empty() { link.deadline() } else { Some(self.unsent.1) };
        sending.into_iter().chain(self.held.front().map(|(came, ..)| *came + delay)).min()
    }

    /// Takes a packet that came to the listening port. Returns whether it is the peer's latest, so that its source is
    /// where the peer is now.
    pub fn on_knock(&mut self, packet: &mut [u8], link: &Link, route: Route, now: Time) -> bool {
        let opened = self.opening.open(packet).filter(|(number, _)| link.is_newest(*number) && !route.loses());
        opened.inspect(|(number, chunks)| self.held.push_back((now, *number, chunks.to_vec()))).is_some()
    }

    /// Gives the link the packets that are due. Returns whether the socket may have more.
    pub fn receive(
        &mut self,
        link: &mut Link,
        route: Route,
        scratch: &mut Scratch,
        now: Time,
    ) -> Result<bool, Violation> {
        let mut reads = 0;
        while let Some(socket) = self.socket.as_mut().filter(|socket| socket.readable && reads < READS_PER_TURN_MAX) {
            if scratch.input.is_empty() {
                scratch.input = vec![0; READS_AT_ONCE * JOINED_BYTES_MAX];
            }
            let (buffers, mut metas) =
                (scratch.input.as_chunks_mut::<JOINED_BYTES_MAX>().0, [RecvMeta::default(); READS_AT_ONCE]);
            let mut spaces = buffers.iter_mut();
            let mut slices: [_; READS_AT_ONCE] =
                std::array::from_fn(|_| IoSliceMut::new(spaces.next().map_or(&mut [], |space| space)));
            let outcome = socket.state.recv((&socket.io).into(), &mut slices, &mut metas);
            // Any other error is an ICMP message about an earlier send, and packets may wait behind it.
            socket.readable = outcome
                .as_ref()
                .map_or_else(|error| error.kind() != ErrorKind::WouldBlock, |&count| count == READS_AT_ONCE);
            let (wall, now) = (UNIX_EPOCH.elapsed().unwrap_or_default(), crate::poller::now());
            for (meta, buffer) in metas.iter().zip(buffers).take(outcome.unwrap_or(0)) {
                // The kernel's stamp keeps this thread's own delays out of the round trips.
                let came = now.saturating_sub(wall.saturating_sub(meta.timestamp.unwrap_or(wall)));
                for packet in buffer[..meta.len].chunks_mut(meta.stride.max(1)).filter(|_| !route.loses()) {
                    let Some((number, chunks)) = self.opening.open(packet) else { continue };
                    if route.delay.is_zero() && self.held.is_empty() {
                        link.on_packet(number, chunks, came)?;
                    } else if self.held.len() < HELD_BYTES_MAX / PACKET_BYTES && chunks.len() < PACKET_BYTES {
                        self.held.push_back((came.min(now), number, chunks.to_vec()));
                    }
                }
            }
            reads += READS_AT_ONCE;
        }
        while let Some((came, number, chunks)) = self.held.pop_front_if(|(came, ..)| *came + route.delay <= now) {
            link.on_packet(number, &chunks, came + route.delay)?;
        }
        Ok(self.socket.as_ref().is_some_and(|socket| socket.readable))
    }

    /// Sends what the link has ready, and returns how many bytes that was.
    pub fn transmit(&mut self, link: &mut Link, outbox: &mut Outbox, scratch: &mut Scratch, now: Time) -> u64 {
        let Some(socket) = &self.socket else { return 0 };
        let ((unsent, retry_at), packets) = (&mut self.unsent, &mut scratch.packets);
        *retry_at = now + SEND_RETRY;
        while unsent.pop_front_if(|packet| socket.send(packet, packet.len())).is_some() {}
        if !unsent.is_empty() {
            return 0;
        }
        packets.clear();
        link.transmit(|| outbox.pop(Lane::Prompt), packets, now);
        packets.iter_mut().for_each(|packet| self.sealing.seal(packet));
        // A queue may drop one send whole, parity and all, which only a short path can afford.
        let together = !link.is_far() || socket.peer.ip().is_loopback();
        let most = if together { socket.state.max_gso_segments() } else { 1 };
        let per_send = |length: usize| most.min(BYTES_PER_SEND_MAX / length.max(PACKET_BYTES));
        let mut rest = &packets.bytes[..];
        for run in packets.lengths.chunk_by(|a, b| a == b).flat_map(|run| run.chunks(per_send(run[0]))) {
            let bytes;
            (bytes, rest) = rest.split_at(run.len() * run[0]);
            if !unsent.is_empty() || !socket.send(bytes, run[0]) {
                unsent.extend(bytes.chunks(run[0]).map(<[u8]>::to_vec));
            }
        }
        packets.bytes.len() as u64
    }
}

impl Socket {
    /// Returns false if the packets should be tried again, one by one. After any other error they count as lost.
    fn send(&self, contents: &[u8], packet_bytes: usize) -> bool {
        let transmit =
            Transmit { destination: self.peer, ecn: None, contents, segment_size: Some(packet_bytes), src_ip: None };
        match self.state.try_send((&self.io).into(), &transmit) {
            Ok(()) => true,
            // A device that can't split a send shows that only by failing one.
            Err(error) => error.kind() != ErrorKind::WouldBlock && contents.len() == packet_bytes,
        }
    }
}
