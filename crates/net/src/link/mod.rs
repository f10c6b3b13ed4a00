//! Carries one connection's frames in order, in datagrams where it can and on the stream where it can't.
//!
//! Frames are cut into numbered *parts*, and those into *shards* of one packet each, with enough spares that a loss
//! seldom costs a round trip. A link has no socket, clock or key: its owner brings it packets and records, and calls
//! [`Link::transmit`] after that and at [`Link::deadline`].

mod arrivals;
mod congestion;
mod packet;
mod receiver;
mod redundancy;
mod route;
mod sender;
mod shards;

use std::collections::VecDeque;
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;

use self::arrivals::{Arrivals, GAPS_MAX};
use self::congestion::Congestion;
use self::packet::{Ack, Chunk};
pub use self::packet::{HEADER_BYTES, JUMBO_PACKET_BYTES, PACKET_BYTES, Packets, TAG_BYTES, number_of};
use self::receiver::Receiver;
use self::route::{Route, Step};
use self::sender::{COPY_GAP_MIN, Cargo, Flight, Sender};
pub use self::shards::build_tables;
use self::shards::{Cut, PART_BYTES_MAX};
use crate::SILENCE_MAX;

/// A reading of a monotonic clock.
pub type Time = Duration;

/// How far a sender may be ahead of what the receiver has delivered.
const SPAN_BYTES_MAX: usize = 16 << 20;
const SPAN_PARTS_MAX: usize = 4_096;
/// A packet that has been overtaken for this long counts as lost, unless the path has lately delivered later ones.
const GAP_AGE_MAX: Duration = Duration::from_millis(40);
/// The longest that an acknowledgement waits. Far peers are many, and their spares hardly need it.
const NEAR_ACK_PERIOD: Duration = Duration::from_millis(25);
const FAR_ACK_PERIOD: Duration = Duration::from_millis(100);
/// Allows for a peer whose thread is busy.
const ANSWER_TIME: Duration = Duration::from_millis(15);
/// Twice this is a round trip that no distance explains.
const ROUND_TRIP_PER_SILENCE: Duration = Duration::from_millis(160);
const PACKETS_PER_TURN_MAX: usize = 512;

/// Something that no correct peer does. The connection must end.
#[derive(Debug, PartialEq, Eq)]
pub struct Violation(pub &'static str);

impl From<Violation> for std::io::Error {
    fn from(violation: Violation) -> Self {
        std::io::Error::other(violation.0)
    }
}

/// What goes on the stream.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Record {
    /// A frame that is in no order with the parts.
    Bulk(Bytes),
    Part {
        number: u64,
        bytes: Bytes,
        more: bool,
    },
    Ping,
    Pong,
}

/// Totals that show what loss costs.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Repairs {
    /// Parts that needed their parity.
    pub rebuilt: u64,
    /// Shards that were sent again.
    pub resent: u64,
}

#[derive(Default)]
pub struct Link {
    route: Route,
    sender: Sender,
    receiver: Receiver,
    arrivals: Arrivals,
    congestion: Congestion,
    /// The rest of a frame whose first parts have been cut.
    uncut: Option<Bytes>,
    /// Frames are waiting that the last transmission had no room for.
    is_behind: bool,
    records: VecDeque<Record>,
    owes_pong: bool,
    next_packet: u64,
    last_sent: Time,
    heard_at: Time,
    /// What this side's socket can hold. Without one, nothing is sent in datagrams.
    buffer_bytes: Option<u32>,
    owes_jumbo_probe: bool,
}

impl Link {
    /// Both ends' devices take jumbo packets, so the path is tried with one. If it is lost, or the link ever falls back on
    /// the stream, packets stay small.
    pub fn try_jumbo(&mut self) {
        self.owes_jumbo_probe = true;
    }

    /// The owner has a socket now, or no longer.
    pub fn set_socket(&mut self, buffer_bytes: Option<u32>) {
        self.buffer_bytes = buffer_bytes;
        if buffer_bytes.is_none() {
            self.fall_back();
        }
    }

    pub fn uses_datagrams(&self) -> bool {
        !self.route.is_stream()
    }

    /// Whether the peer has used the stream for some seconds, and datagrams have found no way.
    pub fn is_blocked(&self) -> bool {
        self.route.is_blocked()
    }

    pub fn is_far(&self) -> bool {
        self.congestion.is_far()
    }

    /// Whether no frame is under way in either direction.
    pub fn is_idle(&self) -> bool {
        self.sender.is_idle() && self.receiver.is_idle() && self.uncut.is_none() && self.records.is_empty()
    }

    /// Whether only some parts of a frame have come.
    pub fn is_mid_frame(&self) -> bool {
        !self.receiver.is_idle()
    }

    /// How long the stream's data may go unacknowledged. Behind a long queue two losses in a row outlast [`SILENCE_MAX`], and
    /// a break would lose a frame that took minutes.
    pub fn silence_max(&self) -> Duration {
        SILENCE_MAX * (self.congestion.round_trip().div_duration_f32(ROUND_TRIP_PER_SILENCE) as u32).max(1)
    }

    /// When the last packet came.
    pub fn heard_at(&self) -> Time {
        self.heard_at
    }

    /// Whether the last transmission left something for lack of window.
    pub fn is_backlogged(&self) -> bool {
        self.is_behind || self.sender.has_ready()
    }

    pub fn has_records(&self) -> bool {
        self.owes_pong || !self.records.is_empty()
    }

    /// Whether a packet is later than all so far, and so no replay.
    pub fn is_newest(&self, number: u64) -> bool {
        self.arrivals.is_newest(number)
    }

    /// Those since the last call.
    pub fn take_repairs(&mut self) -> Repairs {
        Repairs { rebuilt: std::mem::take(&mut self.receiver.rebuilt), resent: std::mem::take(&mut self.sender.resent) }
    }

    /// What to write to the stream next. Frames come from `waiting` only while datagrams aren't in use.
    pub fn next_record(&mut self, waiting: impl FnOnce() -> Option<Bytes>) -> Option<Record> {
        if std::mem::take(&mut self.owes_pong) {
            return Some(Record::Pong);
        }
        self.records.pop_front().or_else(|| {
            let bytes = self.route.is_stream().then(waiting)??;
            self.route.on_stream_used();
            Some(Record::Part { number: self.sender.skip(), bytes, more: false })
        })
    }

    pub fn on_record(&mut self, record: Record, frames: &mut Vec<Bytes>, now: Time) -> Result<(), Violation> {
        match record {
            Record::Bulk(frame) => frames.push(frame),
            Record::Part { number, bytes, more } => {
                self.route.on_stream_heard(now);
                self.receiver.on_part(number, bytes, more, frames)?;
            }
            Record::Ping => {
                self.owes_pong = true;
                // A datagram from this side opens the way again, if a NAT has forgotten it.
                self.arrivals.ack_by(now);
            }
            Record::Pong => self.route.on_pong(now),
        }
        Ok(())
    }

    /// Takes the chunks of a packet that is known to be the peer's.
    pub fn on_packet(&mut self, number: u64, mut chunks: &[u8], arrived: Time) -> Result<(), Violation> {
        const MALFORMED: Violation = Violation("a packet is malformed");
        let is_newest = self.is_newest(number);
        if !self.arrivals.admit(number, arrived) {
            return Ok(());
        }
        self.heard_at = arrived;
        while !chunks.is_empty() {
            match Chunk::deserialize(&mut chunks).map_err(|_| MALFORMED)? {
                Chunk::Padding => {
                    self.route.on_peer_probe();
                    break;
                }
                Chunk::Ping => self.arrivals.ack_by(arrived),
                Chunk::Ack(ack) if is_newest => self.on_ack(&ack, arrived)?,
                Chunk::Ack(_) => {}
                Chunk::Shard(shard) => {
                    let data = chunks.split_off(..shard.bytes()).ok_or(MALFORMED)?;
                    self.arrivals.owe_ack(data.len(), self.ack_period(), arrived);
                    self.receiver.on_shard(shard, data)?;
                }
            }
        }
        Ok(())
    }

    /// Adds the frames that packets have completed.
    pub fn take_frames(&mut self, frames: &mut Vec<Bytes>) -> Result<(), Violation> {
        self.receiver.take_frames(frames)
    }

    fn on_ack(&mut self, ack: &Ack, arrived: Time) -> Result<(), Violation> {
        if ack.next_packet > self.next_packet || ack.gaps.len() > GAPS_MAX {
            return Err(Violation("an acknowledgement is malformed"));
        }
        let sent = self.sender.on_ack(ack, arrived);
        let round_trip = |sent| arrived.saturating_sub(sent + Duration::from_micros(ack.delay_us.into()));
        self.congestion.on_ack(ack, sent.map(|sent| (sent, round_trip(sent))), arrived);
        if sent.is_some() {
            self.route.on_timed(ack.next_packet - 1);
        }
        Ok(())
    }

    fn ack_period(&self) -> Duration {
        if self.is_far() { FAR_ACK_PERIOD } else { NEAR_ACK_PERIOD }
    }

    /// By when a packet should have been acknowledged.
    fn timeout(&self) -> Duration {
        self.congestion.slow_round_trip() + self.ack_period() + ANSWER_TIME
    }

    /// A copy that has found no room in a later packet goes at once, since that packet's messages would wait behind a loss.
    fn copy_due(&self) -> Option<Time> {
        let since = self.sender.copy_since()?;
        let has_missed_a_ride = self.last_sent >= since + COPY_GAP_MIN;
        Some(if has_missed_a_ride { since } else { since + self.congestion.redundancy.copy_wait(self.timeout()) })
    }

    fn tail_probe_at(&self) -> Option<Time> {
        (!self.sender.is_idle()).then(|| self.last_sent + self.timeout())
    }

    /// When [`Link::take_frames`] or [`Link::transmit`] next has something to do.
    pub fn deadline(&self) -> Option<Time> {
        let ready = self.receiver.has_ready().then_some(Time::ZERO);
        if self.buffer_bytes.is_none() {
            return ready;
        }
        let has_data = self.sender.has_ready() || (self.is_behind && self.sender.has_room());
        let data = if has_data { Some(Time::ZERO) } else { self.copy_due() };
        let paced = data.zip(self.congestion.next_send(self.sender.in_flight())).map(|(due, free)| due.max(free));
        let doubt = self.route.deadline(self.sender.stalled_since(), self.timeout());
        [ready, paced, doubt, self.arrivals.ack_at(), self.route.probe_at(), self.tail_probe_at()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Adds the packets that are due. Frames come from `waiting` only while datagrams are in use, and there is room.
    pub fn transmit(&mut self, mut waiting: impl FnMut() -> Option<Bytes>, out: &mut Packets, now: Time) {
        if self.buffer_bytes.is_none() {
            return;
        }
        match self.route.on_timer(self.sender.stalled_since(), self.timeout(), now) {
            Some(Step::PingStream) => self.records.push_back(Record::Ping),
            Some(Step::FallBack) => self.fall_back(),
            None => {}
        }
        let is_due = |time: Option<Time>| time.is_some_and(|time| time <= now);
        if is_due(self.route.probe_at()) {
            self.sender.forget_old_flights(now);
            self.route.on_probe_sent(self.next_packet, now);
            self.send(out, now, |link, _, out| {
                out.put(&Chunk::Ping);
                link.put_ack(out, now);
                out.pad(out.room());
            });
        }
        if self.uses_datagrams() && std::mem::take(&mut self.owes_jumbo_probe) {
            self.send(out, now, |_, _, out| {
                out.put(&Chunk::Ping);
                out.pad(out.room() + JUMBO_PACKET_BYTES - PACKET_BYTES);
            });
        }
        if is_due(self.tail_probe_at()) {
            if self.sender.probe() {
                self.send(out, now, |link, cargo, out| link.sender.put_ready(cargo, out, now));
            }
            self.send(out, now, |_, _, out| out.put(&Chunk::Ping));
        }
        self.is_behind = self.uses_datagrams();
        while self.uses_datagrams() && out.lengths.len() < PACKETS_PER_TURN_MAX {
            if !self.congestion.may_send(self.sender.in_flight(), now) {
                break;
            }
            if self.next_ready(&mut waiting, now).is_none() && !is_due(self.copy_due()) {
                break;
            }
            self.send(out, now, |link, cargo, out| link.fill(&mut waiting, cargo, out, now));
        }
        if is_due(self.arrivals.ack_at()) {
            out.begin(self.next_packet);
            self.put_ack(out, now);
            out.end();
            self.next_packet += 1;
        }
    }

    /// Makes a packet that the peer must acknowledge.
    fn send(&mut self, out: &mut Packets, now: Time, fill: impl FnOnce(&mut Link, &mut Cargo, &mut Packets)) {
        let mut cargo = Cargo::new();
        out.begin(self.next_packet);
        fill(self, &mut cargo, out);
        let bytes = out.end();
        self.sender.on_sent(Flight { number: self.next_packet, at: now, bytes, cargo });
        self.congestion.on_sent(bytes);
        (self.next_packet, self.last_sent) = (self.next_packet + 1, now);
    }

    /// A shard of a long part has its packet to itself. Short parts share one, with copies and an acknowledgement.
    fn fill(&mut self, waiting: &mut impl FnMut() -> Option<Bytes>, cargo: &mut Cargo, out: &mut Packets, now: Time) {
        while let Some((is_whole, bytes)) = self.next_ready(waiting, now) {
            if !cargo.is_empty() && (!is_whole || bytes > out.room()) {
                break;
            }
            self.sender.put_ready(cargo, out, now);
            if !is_whole {
                return;
            }
        }
        self.sender.put_copies(cargo, out, now);
        if self.arrivals.ack_bytes() <= out.room() {
            self.put_ack(out, now);
        }
    }

    fn put_ack(&mut self, out: &mut Packets, now: Time) {
        if self.arrivals.ack_at().is_some() {
            out.put(&Chunk::Ack(self.arrivals.ack(self.receiver.next(), self.buffer_bytes.unwrap_or(0), now)));
        }
    }

    /// Cuts another part if none is ready. Returns whether the next one fits one packet, and its chunks' length.
    fn next_ready(&mut self, waiting: &mut impl FnMut() -> Option<Bytes>, now: Time) -> Option<(bool, usize)> {
        if self.sender.next_ready().is_none() && self.sender.has_room() {
            let frame = self.uncut.take().or_else(waiting);
            self.is_behind = frame.is_some();
            let mut rest = frame?;
            // Parts of equal length need the fewest spares.
            let part = rest.split_to(rest.len().div_ceil(rest.len().div_ceil(PART_BYTES_MAX).max(1)));
            let spares = |originals| self.congestion.redundancy.spares(originals, self.is_far());
            let cut = Cut::new(part, !rest.is_empty(), self.sender.carries_jumbo(), spares);
            self.uncut = (!rest.is_empty()).then_some(rest);
            self.sender.push(cut, now);
        }
        self.sender.next_ready().map(|cut| (cut.originals == 1, cut.chunk_bytes()))
    }

    fn fall_back(&mut self) {
        self.records.extend(self.sender.abandon().map(|(number, bytes, more)| Record::Part { number, bytes, more }));
        self.records.extend(self.uncut.take().map(|bytes| Record::Part {
            number: self.sender.skip(),
            bytes,
            more: false,
        }));
        (self.route, self.is_behind) = (Route::default(), false);
    }
}
