//! Fuzz targets. Each takes any bytes, and panics only if it has found a bug. `README.md` says how to run them.

mod bend;
mod certificates;
mod cluster;
mod datagrams;
mod entries;
mod forge;
#[allow(dead_code, reason = "the inventory's tests use the rest")]
#[path = "../../crates/inventory/tests/inventory/harness.rs"]
mod harness;
mod log;
mod operations;
mod peers;
mod tape;

pub use certificates::certificates;
pub use datagrams::datagrams;
pub use entries::entries;
pub use log::log;
pub use operations::operations;
pub use peers::peers;
