//! The thread that accepts sockets, reads their preambles and hands them to endpoints, with first datagrams.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Read};
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use mio::net::{TcpListener, TcpStream, UdpSocket};
use mio::{Events, Interest, Poll, Token};

use crate::mailbox::Mail;
use crate::pass::{self, PASS_BYTES, Pass};
use crate::transport::Shared;
use crate::wire::{self, PREAMBLE_BYTES, PROTOCOL, Preamble};
use crate::{HANDSHAKE_TIME_MAX, HANDSHAKES_MAX, Trunk, knocks};

const STOP: Token = Token(0);
const KNOCKS: Token = Token(1);
const LISTENER: Token = Token(2);
/// Room for every validator of a large ledger to dial at once.
const BACKLOG: i32 = 4_096;
const ACCEPTS_PER_TURN_MAX: usize = 32;
/// The pause after `accept` fails, which it does when the process has no descriptor left.
const ACCEPT_RETRY: Duration = Duration::from_millis(100);
const WARNING_GAP: Duration = Duration::from_secs(10);

type Dormant = Box<dyn Fn(Trunk) + Send>;

/// Dropping this closes the listener.
pub struct Listener {
    stop: mio::Waker,
    thread: Option<JoinHandle<()>>,
}

impl Listener {
    pub(crate) fn start(
        shared: Arc<Shared>,
        listener: std::net::TcpListener,
        dormant: Dormant,
    ) -> io::Result<Listener> {
        listener.set_nonblocking(true)?;
        rustix::net::listen(&listener, BACKLOG)?;
        let (poll, mut listener) = (Poll::new()?, TcpListener::from_std(listener));
        poll.registry().register(&mut listener, LISTENER, Interest::READABLE)?;
        let stop = mio::Waker::new(poll.registry(), STOP)?;
        let address = listener.local_addr()?;
        let mut port = knocks::bind(address)
            .inspect_err(|error| tracing::warn!(%address, %error, "cannot listen for UDP, so peers will use TCP"))
            .ok();
        port.iter_mut().try_for_each(|port| poll.registry().register(port, KNOCKS, Interest::READABLE))?;
        let (waiting, next_warning) = (BTreeMap::new(), Instant::now());
        let lobby = Lobby { shared, dormant, poll, listener, port, waiting, last_token: LISTENER, next_warning };
        let thread = std::thread::Builder::new().name("acceptor".into()).spawn(|| lobby.run())?;
        Ok(Listener { stop, thread: Some(thread) })
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        if let (Ok(()), Some(thread)) = (self.stop.wake(), self.thread.take()) {
            let _ = thread.join();
        }
    }
}

struct Waiting {
    socket: TcpStream,
    preamble: Preamble,
    pass: Pass,
    /// Of both.
    filled: usize,
    deadline: Instant,
}

struct Lobby {
    shared: Arc<Shared>,
    dormant: Dormant,
    poll: Poll,
    listener: TcpListener,
    port: Option<UdpSocket>,
    /// Oldest first, since tokens only grow.
    waiting: BTreeMap<Token, Waiting>,
    last_token: Token,
    next_warning: Instant,
}

impl Lobby {
    fn run(mut self) {
        let mut events = Events::with_capacity(HANDSHAKES_MAX);
        loop {
            let more_knocks = self.port.as_ref().is_some_and(|port| self.shared.knocks.pass_on(port));
            let again = more_knocks.then_some(Duration::ZERO).into_iter().chain(self.accept()).min();
            let now = Instant::now();
            self.waiting.retain(|_, waiting| waiting.deadline > now);
            let expiry = self.waiting.values().next().map(|oldest| oldest.deadline - now);
            if let Err(error) = self.poll.poll(&mut events, again.or(expiry)) {
                tracing::debug!(%error, "the acceptor's poll was cut short");
            }
            for event in &events {
                match event.token() {
                    STOP => return,
                    token => self.read(token),
                }
            }
        }
    }

    /// Returns when to try again, if the listener may have more.
    fn accept(&mut self) -> Option<Duration> {
        for _ in 0..ACCEPTS_PER_TURN_MAX {
            match self.listener.accept().and_then(|(socket, _)| self.admit(socket)) {
                Ok(()) => {}
                Err(error) if error.kind() == ErrorKind::WouldBlock => return None,
                Err(error) if error.kind() == ErrorKind::ConnectionAborted => {}
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    return Some(ACCEPT_RETRY);
                }
            }
        }
        Some(Duration::ZERO)
    }

    fn admit(&mut self, mut socket: TcpStream) -> io::Result<()> {
        self.last_token.0 += 1;
        self.poll.registry().register(&mut socket, self.last_token, Interest::READABLE)?;
        if self.waiting.len() >= HANDSHAKES_MAX {
            self.waiting.pop_first();
        }
        let deadline = Instant::now() + HANDSHAKE_TIME_MAX;
        self.waiting.insert(self.last_token, Waiting { socket, preamble: [0; _], pass: [0; _], filled: 0, deadline });
        Ok(())
    }

    /// Anybody can send a preamble, so the log tells of another release only now and then.
    fn refuse(&mut self, Waiting { socket, preamble, .. }: &Waiting) {
        let (from, now) = (socket.peer_addr().ok().map(tracing::field::display), Instant::now());
        match wire::protocol_in(preamble, &self.shared.settings.network).filter(|_| self.next_warning <= now) {
            Some(protocol) => {
                self.next_warning = now + WARNING_GAP;
                let (age, whom) = if protocol < PROTOCOL { ("an older", "it") } else { ("a newer", "this process") };
                tracing::warn!(
                    from,
                    protocol,
                    "refused a peer that runs {age} release, with another protocol; upgrade {whom}"
                );
            }
            None => tracing::debug!(from, "refused another protocol, version or network"),
        }
    }

    fn read(&mut self, token: Token) {
        let Some(mut waiting) = self.waiting.remove(&token) else { return };
        // Another release's preamble may be shorter.
        let is_foreign =
            |bytes: &_| wire::protocol_in(bytes, &self.shared.settings.network).is_some_and(|other| other != PROTOCOL);
        let needs_pass =
            |bytes: &_| wire::trunk_in(bytes, &self.shared.settings.network).is_some_and(pass::is_needed_for);
        while !is_foreign(&waiting.preamble) {
            let room = match waiting.filled.checked_sub(PREAMBLE_BYTES) {
                None => &mut waiting.preamble[waiting.filled..],
                Some(more @ ..PASS_BYTES) if needs_pass(&waiting.preamble) => &mut waiting.pass[more..],
                Some(_) => break,
            };
            match waiting.socket.read(room) {
                Ok(count @ 1..) => waiting.filled += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => {
                    self.waiting.insert(token, waiting);
                    return;
                }
                _ => return,
            }
        }
        let Some(trunk) = wire::trunk_in(&waiting.preamble, &self.shared.settings.network) else {
            return self.refuse(&waiting);
        };
        let mailbox = || self.shared.state().mailboxes.get(&trunk).cloned();
        if mailbox().is_none() {
            (self.dormant)(trunk);
        }
        if let (Some(mailbox), Ok(())) = (mailbox(), self.poll.registry().deregister(&mut waiting.socket)) {
            mailbox.offer(Mail::Accepted(waiting.socket, pass::is_needed_for(trunk).then_some(waiting.pass)));
        }
    }
}
