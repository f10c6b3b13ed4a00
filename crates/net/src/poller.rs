//! Sleeps until a socket is ready, another thread calls, or a time comes.
//!
//! A delayed frame would cost two wake-ups, one to read it and one to deliver it. So sockets with a long injected
//! delay are in a second, *far* set, which is not watched while the thread will wake anyway before anything that
//! arrives there can be due.

use std::io;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering};
use std::time::Duration;

use mio::event::Source;
use mio::{Events, Interest, Poll, Token};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::time::{ClockId, clock_gettime};

const WAKER: Token = Token(usize::MAX);
const EVENTS_PER_TURN_MAX: usize = 256;
const FAR_DELAY_MIN: Duration = Duration::from_millis(2);
/// Set in the token of a connection's UDP socket.
const DATAGRAMS: usize = 1 << (usize::BITS - 2);

/// A reading of the monotonic clock. Unlike an `Instant`, it means the same to every process on the machine.
pub(crate) type Time = Duration;

pub(crate) fn now() -> Time {
    clock_gettime(ClockId::Monotonic).try_into().unwrap_or_default()
}

const AWAKE: u8 = 0;
const ASLEEP: u8 = 1;
const CALLED: u8 = 2;

/// Makes an endpoint's current or next poll return. It costs a system call only if the endpoint is asleep.
#[derive(Debug, Clone)]
pub struct Waker(Arc<Bell>);

#[derive(Debug)]
struct Bell {
    state: AtomicU8,
    has_work: AtomicBool,
    sleeper: mio::Waker,
}

impl Waker {
    /// Tells the endpoint's owner that there is work for it; see [`crate::Endpoint::take_call`].
    pub fn wake(&self) {
        self.0.has_work.store(true, Ordering::Release);
        self.interrupt();
    }

    /// Only ends the poll, for what the owner looks at after every one.
    pub fn interrupt(&self) {
        if self.swap(CALLED) == ASLEEP
            && let Err(error) = self.0.sleeper.wake()
        {
            tracing::error!(%error, "cannot wake an endpoint's thread");
        }
    }

    fn swap(&self, state: u8) -> u8 {
        self.0.state.swap(state, Ordering::AcqRel)
    }

    pub(crate) fn take_call(&self) -> bool {
        self.0.has_work.swap(false, Ordering::AcqRel)
    }
}

/// One of a connection's two sockets.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Watched {
    /// This comes first, so that a peer's last datagrams are read before the end of its stream.
    Datagrams(Token),
    Stream(Token),
}

impl Watched {
    /// A UDP socket reports that it is writable after every send, so that isn't asked for.
    fn register(self, set: &Poll, socket: &mut impl Source) -> io::Result<()> {
        match self {
            Watched::Datagrams(token) => {
                set.registry().register(socket, Token(token.0 | DATAGRAMS), Interest::READABLE)
            }
            Watched::Stream(token) => set.registry().register(socket, token, Interest::READABLE | Interest::WRITABLE),
        }
    }

    fn of(token: Token) -> Watched {
        if token.0 & DATAGRAMS == 0 { Watched::Stream(token) } else { Watched::Datagrams(Token(token.0 & !DATAGRAMS)) }
    }
}

pub(crate) struct Readiness {
    pub socket: Watched,
    pub readable: bool,
    pub hung_up: bool,
}

pub(crate) struct Poller {
    near: Poll,
    far: Poll,
    events: Events,
    waker: Waker,
    /// The shortest delay that a far socket has had.
    far_delay: Option<Duration>,
    far_scanned: Time,
    hurry_until: Time,
}

impl Poller {
    pub fn new() -> io::Result<Poller> {
        let (near, far) = (Poll::new()?, Poll::new()?);
        let sleeper = mio::Waker::new(near.registry(), WAKER)?;
        let waker = Waker(Arc::new(Bell { state: AWAKE.into(), has_work: false.into(), sleeper }));
        let events = Events::with_capacity(EVENTS_PER_TURN_MAX);
        Ok(Poller { near, far, events, waker, far_delay: None, far_scanned: Time::ZERO, hurry_until: Time::ZERO })
    }

    pub fn waker(&self) -> &Waker {
        &self.waker
    }

    pub fn add(&self, socket: &mut impl Source, name: Watched) -> io::Result<()> {
        name.register(&self.near, socket)
    }

    /// Moves a socket to the set that suits its delay. `is_far` says where it is.
    pub fn place(
        &mut self,
        socket: &mut impl Source,
        name: Watched,
        is_far: &mut bool,
        delay: Duration,
    ) -> io::Result<()> {
        let far = delay >= FAR_DELAY_MIN;
        if far {
            self.far_delay = Some(self.far_delay.map_or(delay, |shortest| shortest.min(delay)));
        }
        if std::mem::replace(is_far, far) != far {
            let (from, to) = if far { (&self.near, &self.far) } else { (&self.far, &self.near) };
            from.registry().deregister(socket)?;
            name.register(to, socket)?;
        }
        Ok(())
    }

    /// Watches the far sockets for a while, since one is in the middle of more than its buffers hold.
    pub fn hurry(&mut self, now: Time) {
        self.hurry_until = now + self.far_delay.unwrap_or_default();
    }

    /// Returns whether the waker was called.
    pub fn wait(&mut self, until: Time, ready: &mut Vec<Readiness>) -> io::Result<bool> {
        let start = now();
        let watch_far =
            self.far_delay.is_some_and(|delay| until > self.far_scanned + delay || start < self.hurry_until);
        let mut called = false;
        let (mut near, mut far) = (true, watch_far);
        if until > start {
            called = self.waker.swap(ASLEEP) == CALLED;
            if !called {
                (near, far) = self.sleep(until - start, watch_far)?;
            }
        }
        called |= self.waker.swap(AWAKE) == CALLED;
        if near {
            scan(&mut self.near, &mut self.events, ready)?;
        }
        let end = now();
        if far || self.far_delay.is_some_and(|delay| end > self.far_scanned + delay / 2) {
            let complete = scan(&mut self.far, &mut self.events, ready)?;
            self.far_scanned = if complete { end } else { Time::ZERO };
        }
        Ok(called)
    }

    /// Waits on the sets themselves with `ppoll`, because `epoll_wait` rounds its timeout up to a millisecond.
    fn sleep(&self, timeout: Duration, watch_far: bool) -> io::Result<(bool, bool)> {
        let sets = [self.near.registry().as_fd(), self.far.registry().as_fd()];
        let mut sets = sets.map(|set| PollFd::from_borrowed_fd(set, PollFlags::IN));
        let timeout = Timespec::try_from(timeout).ok();
        match rustix::event::poll(&mut sets[..1 + usize::from(watch_far)], timeout.as_ref()) {
            Ok(_) | Err(rustix::io::Errno::INTR) => Ok((!sets[0].revents().is_empty(), !sets[1].revents().is_empty())),
            Err(error) => Err(error.into()),
        }
    }
}

/// Returns whether every ready socket was reported.
fn scan(set: &mut Poll, events: &mut Events, ready: &mut Vec<Readiness>) -> io::Result<bool> {
    match set.poll(events, Some(Duration::ZERO)) {
        Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(false),
        result => result?,
    }
    ready.extend(events.iter().filter(|event| event.token() != WAKER).map(|event| {
        let hung_up = event.is_read_closed() || event.is_error();
        Readiness { socket: Watched::of(event.token()), readable: event.is_readable() || hung_up, hung_up }
    }));
    Ok(events.iter().count() < EVENTS_PER_TURN_MAX)
}
