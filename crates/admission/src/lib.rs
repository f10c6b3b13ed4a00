//! Decides what a gateway takes on. Capacity isn't known, and changes with every failure, so all goes by how long work
//! has waited. Work can wait for two things:
//!
//! - For the gateway's own CPU, as unread input. Each stream's [`Door`] then turns lines away after a [`Glance`].
//! - For the validators. A [`Backlog`] sends them only as much as they finish promptly, so that the queue forms in the
//!   gateway. There payments can pass it, clients can take turns, and a booking can still be turned away with no effect.
//!   Where no one partition has a queue, the [`Breadth`] limits how many have bookings at once.
//!
//! A [`Gate`] counts what is in flight, and takes the backlog's verdict to the threads that read input. Nothing here has a
//! clock, so the timed simulator runs the same code. `journal/admission.md` has the figures and the other designs.

mod backlog;
mod breadth;
mod door;
mod gate;
mod glance;
mod keys;
mod queues;
mod turns;
mod window;

pub use backlog::{Backlog, Release};
pub use breadth::{Breadth, Seat};
pub use door::{Door, Pressure};
pub use gate::{BULKY_WORK_MIN, FOLLOWER_WORK, Gate, Gates, Permit, WORK_IN_FLIGHT_MAX};
pub use glance::Glance;
pub use keys::{PendingKey, PendingKeys};
pub use queues::Queues;
pub use window::Sent;

/// The order in which work is turned away.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rank {
    Search,
    Read,
    Booking,
    /// Any other write, such as a confirmation, a cancel or an operator's. It completes or undoes work that has been done.
    Settlement,
}

/// A connection, as one of a fixed number. Those that share a number share their turns.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Client(u8);

const CLIENTS: usize = 64;

impl Client {
    pub fn numbered(connection: u64) -> Client {
        Client((connection % CLIENTS as u64) as u8)
    }
}
