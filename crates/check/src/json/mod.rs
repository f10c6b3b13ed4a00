//! A history's lines, as the public interface describes them. Unknown fields are ignored.

mod outcome;
mod request;
mod units;

use serde::Deserialize;

pub use self::outcome::*;
pub use self::request::*;
pub use self::units::*;
use crate::name::Name;

#[derive(Deserialize)]
pub struct Line {
    pub op: Request,
    pub sent_ms: f64,
    pub done_ms: Option<f64>,
    pub outcome: Option<Outcome>,
    /// The account that the client's token stands for, if the client knows it.
    pub account: Option<Name>,
    /// The key with which the gateway signs this write, if the client knows it.
    pub signer: Option<Name>,
}
