//! What the load generator and the fault runs share. The checker reads their histories with code of its own.

mod history;
mod target;

pub use history::{History, Line, Writer};
pub use target::{Endpoint, Target, pair};
