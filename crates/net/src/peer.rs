//! What an endpoint keeps for one identity, across its connections.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use chimera_types::Identity;
use mio::Token;

use crate::conditions::Route;
use crate::outbox::Outbox;
use crate::poller::Time;
use crate::{
    BACKOFF_MAX, BACKOFF_MIN, Event, FRAME_OVERHEAD_BYTES, FRAMES_PER_TURN_MAX, HELD_BYTES_MAX, SEND_QUEUE_BYTES_MAX,
    UNDELIVERED_BYTES_MAX, UNKNOWN_PEER_BYTES_MAX, UNKNOWN_PEER_FRAME_GAP,
};

#[derive(Default)]
pub(crate) struct Peer {
    pub known: bool,
    pub addresses: Vec<String>,
    pub route: Route,
    /// A cut has swallowed something, which is reported when it heals.
    pub lost: bool,

    /// Usually one. When both sides dial at once, each sends on the one that opened first for it, and reads both.
    pub connections: Vec<Token>,
    pub sending_on: Option<Token>,
    /// The owner wants a connection, although it has nothing to send yet.
    pub is_sought: bool,
    pub resolving: bool,
    pub is_unresolved: bool,
    /// How many dials in a row have reached its host, and failed in the handshake.
    pub failed_handshakes: u64,
    /// Where the dial that is under way goes next if it fails, last first.
    pub candidates: Vec<SocketAddr>,
    pub dial_after: Time,
    pub backoff: Duration,

    pub outbox: Outbox,
    /// What the owner is yet to get, and when. `None` is the news that the peer is down.
    inbox: VecDeque<(Time, Option<Bytes>)>,
    inbox_bytes: usize,
    last_delivery: Time,
    /// The time of this peer's entry in the endpoint's agenda. Entries with other times are void.
    pub scheduled: Option<Time>,
}

impl Peer {
    pub fn is_clogged(&self) -> bool {
        self.outbox.bytes() > if self.known { SEND_QUEUE_BYTES_MAX } else { UNKNOWN_PEER_BYTES_MAX }
    }

    pub fn has_room(&self) -> bool {
        let delayed = self.known && !self.route.delay.is_zero();
        self.inbox_bytes < if delayed { HELD_BYTES_MAX } else { UNDELIVERED_BYTES_MAX }
    }

    /// Whether nothing would be missed if the endpoint forgot this peer.
    pub fn is_spent(&self) -> bool {
        let busy = self.known || self.lost || self.resolving;
        !busy && self.connections.is_empty() && self.inbox.is_empty() && self.outbox.is_empty()
    }

    pub fn holds_memory(&self) -> bool {
        !self.connections.is_empty() || self.inbox_bytes > 0
    }

    pub fn wants_dial(&self) -> bool {
        (self.is_sought || !self.outbox.is_empty()) && self.connections.is_empty() && !self.resolving
    }

    pub fn hold(&mut self, payload: Bytes, sent: Time) {
        if self.route.cut {
            self.lost = true;
        } else {
            self.inbox_bytes += payload.len() + FRAME_OVERHEAD_BYTES;
            self.inbox.push_back((sent + self.route.delay, Some(payload)));
        }
    }

    /// Gives up on what was to be sent, and tells the owner so after the frames that have arrived.
    pub fn go_down(&mut self, now: Time) {
        (self.outbox, self.is_sought) = (Outbox::default(), false);
        self.backoff = (self.backoff * 2).clamp(BACKOFF_MIN, BACKOFF_MAX);
        self.dial_after = now + self.backoff;
        if self.route.cut {
            self.lost = true;
        } else if self.inbox.back().is_none_or(|(_, frame)| frame.is_some()) {
            self.inbox.push_back((now + self.route.delay, None));
        }
    }

    pub fn drop_frames(&mut self) {
        (self.inbox, self.inbox_bytes) = (VecDeque::new(), 0);
    }

    fn next_delivery(&self) -> Option<Time> {
        let earliest = if self.known { Time::ZERO } else { self.last_delivery + UNKNOWN_PEER_FRAME_GAP };
        self.inbox.front().map(|(due, _)| earliest.max(*due))
    }

    /// When there is next something to deliver or to dial.
    pub fn due(&self) -> Option<Time> {
        self.next_delivery().into_iter().chain(self.wants_dial().then_some(self.dial_after)).min()
    }

    pub fn deliver(&mut self, identity: Identity, now: Time, events: &mut Vec<Event>) {
        for _ in 0..FRAMES_PER_TURN_MAX {
            let due = self.next_delivery().is_some_and(|due| due <= now);
            let Some((_, frame)) = self.inbox.pop_front_if(|_| due) else { return };
            self.last_delivery = now;
            self.inbox_bytes -= frame.as_ref().map_or(0, |frame| frame.len() + FRAME_OVERHEAD_BYTES);
            events.push(frame.map_or(Event::Down(identity), |frame| Event::Frame(identity, frame)));
        }
    }
}
