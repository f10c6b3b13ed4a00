//! Units follow demand: a booking's gateway pulls what the booking lacks from the ledger's other partitions.
//!
//! A pull is its source ledger's own business, like a move. It is never voided, takes only settled free units of shared
//! pools, and stores nothing that lasts. See journal/pulls.md.

mod claims;
mod plan;
mod serving;
mod snug;
mod supply;

pub(crate) use self::claims::{Claim, Pulls};
pub use self::plan::{Plan, plan};
pub(crate) use self::supply::Departures;
pub use self::supply::{Supply, Transit};
