//! Operations and outcomes, in each form that they take between a client and a ledger.
//!
//! A client's JSON is parsed into a [`Request`]. A gateway compiles a write into a [`wire::Command`] and signs it in a
//! batch. Executing the command gives a [`Leaf`] of the block's Merkle tree, which the gateway turns into an
//! [`Outcome`] with a [`Certificate`], and [`verify`] checks that offline. `FORMAT.md` has the bytes.

mod batch;
mod certificate;
pub mod codec;
mod compile;
mod constraints;
mod cursor;
mod directory;
mod error;
mod hash_text;
mod leaf;
pub mod limits;
mod operation;
mod outcome;
mod pool_rules;
mod pull;
mod reckoning;
mod request;
mod scan;
#[cfg(feature = "openapi")]
mod schema;
pub mod sections;
mod token;
mod total;
mod units;
mod validate;
mod verifier;
pub mod wire;

pub use batch::*;
pub use certificate::*;
pub use compile::*;
pub use constraints::constrain;
pub use cursor::*;
pub use directory::*;
pub use error::*;
pub use leaf::*;
pub use operation::*;
pub use outcome::*;
pub use pool_rules::*;
pub use pull::*;
pub use reckoning::*;
pub use request::*;
pub use token::*;
pub use total::*;
pub use units::*;
pub use validate::UnitList;
pub use verifier::*;
