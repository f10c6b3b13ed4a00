//! What a peer can cost. An *unknown peer* is one that the endpoint's owner has not marked as known.

use std::time::Duration;

pub const FRAME_BYTES_MAX: usize = 8 << 20;
/// A peer that has more than this waiting for it is disconnected.
pub const SEND_QUEUE_BYTES_MAX: usize = 32 << 20;
/// A peer's socket is left unread while this much of what it sent waits for the owner.
pub const UNDELIVERED_BYTES_MAX: usize = 128 << 10;
/// The same, for a known peer whose frames wait out an injected delay.
pub const HELD_BYTES_MAX: usize = 16 << 20;
/// The most frames of one peer that one poll returns.
pub const FRAMES_PER_TURN_MAX: usize = 64;
/// The most bytes that one poll reads from, or writes to, one socket.
pub const BYTES_PER_TURN_MAX: usize = 512 << 10;

/// Bounds an unknown peer's frames, and what may wait to be sent to it. It may be a new validator that brings the
/// handovers which prove it, and each of those lists a whole set.
pub const UNKNOWN_PEER_BYTES_MAX: usize = 1 << 20;
/// The oldest unknown peer is dropped to make room for another.
pub const UNKNOWN_PEERS_MAX: usize = 32;
/// The least time between two frames of one unknown peer.
pub const UNKNOWN_PEER_FRAME_GAP: Duration = Duration::from_millis(5);
/// How long an unknown peer's large frame waits, unread, for that peer to become known.
pub const UNKNOWN_PEER_GRACE: Duration = Duration::from_secs(2);

/// Accepted sockets that have not proved a key yet. The oldest is dropped to make room for another.
pub const HANDSHAKES_MAX: usize = 256;
pub const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(4);
pub const BACKOFF_MIN: Duration = Duration::from_millis(25);
pub const BACKOFF_MAX: Duration = Duration::from_millis(500);
/// How long the other machine may leave data unacknowledged, or its window shut, before the connection breaks. It has
/// longer behind a long queue.
pub const SILENCE_MAX: Duration = Duration::from_secs(10);
/// How long a stream may be silent before the kernel asks after the other machine. Firewalls forget one in a few minutes.
pub(crate) const KEEPALIVE_GAP: Duration = Duration::from_secs(50);
pub const IDLE_TIME_DEFAULT: Duration = Duration::from_secs(180);

/// What a queued frame counts for besides its bytes, so that empty frames fill a queue too.
pub(crate) const FRAME_OVERHEAD_BYTES: usize = 64;
/// One read. It is below [`UNKNOWN_PEER_BYTES_MAX`], so a frame's length is seen before too much of it is in memory.
pub(crate) const READ_BYTES: usize = 64 << 10;
