//! What other threads hand to an endpoint.

use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use chimera_types::Identity;
use mio::Token;
use mio::net::TcpStream;

use crate::pass::Pass;
use crate::{HANDSHAKES_MAX, Waker};

pub(crate) enum Mail {
    /// A socket whose preamble has been read, with the pass that followed it.
    Accepted(TcpStream, Option<Pass>),
    /// A datagram with a connection's link id, from an address that has no socket yet.
    Knock(Token, SocketAddr, Vec<u8>),
    Resolved(Identity, Vec<SocketAddr>),
}

#[derive(Clone)]
pub(crate) struct Mailbox {
    sender: SyncSender<Mail>,
    waker: Waker,
}

impl Mailbox {
    pub fn new(waker: Waker) -> (Mailbox, Receiver<Mail>) {
        let (sender, receiver) = sync_channel(HANDSHAKES_MAX);
        (Mailbox { sender, waker }, receiver)
    }

    /// Drops the mail if the box is full.
    pub fn offer(&self, mail: Mail) {
        if self.sender.try_send(mail).is_ok() {
            self.wake();
        }
    }

    /// Waits for room.
    pub fn post(&self, mail: Mail) {
        if self.sender.send(mail).is_ok() {
            self.wake();
        }
    }

    pub fn wake(&self) {
        self.waker.wake();
    }
}
