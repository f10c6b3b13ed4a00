//! The listening UDP port. It gets only a link's first packets, and hands them to the link's endpoint.
//!
//! The endpoint then binds a socket of its own to the same port and connects it to the peer, after which the kernel
//! sorts that peer's packets into it. So a message crosses no thread, and no sender can fill another's buffer.
//! The port never answers anything.

use std::collections::HashMap;
use std::io;
use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use mio::Token;
use mio::net::UdpSocket;
use socket2::{Domain, Socket, Type};

use crate::cipher::LinkId;
use crate::link::PACKET_BYTES;
use crate::mailbox::{Mail, Mailbox};
use crate::poller::{self, Time};

/// What each socket asks for. The kernel gives what its limits allow, and the peer is told how much that is.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
const KNOCKS_PER_TURN_MAX: usize = 256;
/// The least time between two knocks for one link, so that no peer can fill its endpoint's mailbox.
const KNOCK_GAP: Duration = Duration::from_millis(50);

/// Binds a UDP socket whose port others may share, unless the system is to choose the port.
pub(crate) fn bind(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::for_address(address), Type::DGRAM, None)?;
    socket.set_reuse_address(address.port() != 0)?;
    socket.set_nonblocking(true)?;
    socket.set_recv_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.set_send_buffer_size(SOCKET_BUFFER_BYTES)?;
    socket.bind(&address.into())?;
    Ok(UdpSocket::from_std(socket.into()))
}

struct Expected {
    mailbox: Mailbox,
    token: Token,
    next_at: Time,
}

/// The links whose packets the port passes on.
#[derive(Clone, Default)]
pub(crate) struct Knocks(Arc<Mutex<HashMap<LinkId, Expected>>>);

/// Dropping this makes the port ignore the link again.
pub(crate) struct Expectation(Knocks, LinkId);

impl Knocks {
    fn links(&self) -> MutexGuard<'_, HashMap<LinkId, Expected>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn expect(&self, id: LinkId, mailbox: Mailbox, token: Token) -> Expectation {
        self.links().insert(id, Expected { mailbox, token, next_at: Time::ZERO });
        Expectation(self.clone(), id)
    }

    /// Returns whether the port may have more.
    pub fn pass_on(&self, port: &UdpSocket) -> bool {
        let mut buffer = [0; PACKET_BYTES];
        for _ in 0..KNOCKS_PER_TURN_MAX {
            let Ok((length, from)) = port.recv_from(&mut buffer) else { return false };
            let (packet, now, mut links) = (&buffer[..length], poller::now(), self.links());
            if let Some(link) = packet.first_chunk().and_then(|id| links.get_mut(id)).filter(|link| link.next_at <= now)
            {
                link.next_at = now + KNOCK_GAP;
                link.mailbox.offer(Mail::Knock(link.token, from, packet.to_vec()));
            }
        }
        true
    }
}

impl Drop for Expectation {
    fn drop(&mut self) {
        self.0.links().remove(&self.1);
    }
}
