//! The CSV files that people write: networks, round trips and inventory.

mod counts;
mod inventory;
mod looks;
mod quotes;
mod reader;
mod round_trips;
mod rules;
mod topology;

pub use counts::{Count, UNITS_MAX, VERSION_MAX};
pub use inventory::*;
pub use looks::{look, lookalike_problem};
pub use reader::{Columns, Source};
pub use round_trips::*;
pub use rules::parse_time_ms;
pub use topology::*;
