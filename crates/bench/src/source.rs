//! What a lane sends, and to whom.

use std::borrow::Cow;
use std::time::Duration;

use chimera_ops::{Operation, Outcome, Request};

pub type Tag = Cow<'static, str>;

/// The tag of a booking that an impatient client sends again. It is not counted as a booking.
pub const REPEAT_TAG: &str = "retry";

/// A sequence of operations. Times count from the start of the load.
pub trait Source: Send {
    /// When the next operation is due, if one is planned.
    fn due(&self) -> Option<Duration>;

    /// Takes the operation that `due` spoke of.
    fn take(&mut self) -> (Request, Tag);

    /// Hears that one of its operations has committed.
    fn committed(&mut self, _op: &Operation, _at: Duration) {}

    fn refused(&mut self, _op: &Operation) {}

    /// Whether a committed booking got units that were stocked in another partition, if its pools are shared.
    fn was_pulled(&self, _booked: &Outcome) -> Option<bool> {
        None
    }
}

/// Whom a client talks to, and as whom.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub enum Route {
    Gateways,
    /// To the gateways, with one attempt for each operation, and apart from the report's bookings.
    Flood,
    /// To the gateways, and apart from the report's bookings.
    Crowd,
    /// The hotel's validators, which have every partition with hotel rooms.
    HotelValidators,
    Operator(String),
}

/// One thread's work. Reads have lanes of their own, so that they never wait behind a pairing.
pub struct Lane {
    /// Where its clients are, and whose: a number among the routes' origins.
    pub origin: usize,
    pub route: Route,
    pub sources: Vec<Box<dyn Source>>,
}
