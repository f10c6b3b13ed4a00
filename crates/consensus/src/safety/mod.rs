//! All that agreement rests on. Nothing here reads a clock, sends a message or touches a disk.
//!
//! Rules are cited by their numbers under "Voting" in `docs/internals/protocol.md`. A peer's wrong message is refused.
//! What must hold of this replica's own state is asserted, in release builds too.

pub mod acceptor;
pub(crate) mod certs;
pub(crate) mod chain;
mod durability;
pub(crate) mod listed;
pub(crate) mod read_index;
pub(crate) mod settling;
pub(crate) mod timeliness;
pub(crate) mod tree;
pub(crate) mod voter;
