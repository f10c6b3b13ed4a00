//! The HTTP side: it parses requests and writes answers, so that the partitions' threads do neither.

pub mod api;
mod caller;
pub mod certificate;
pub mod coalesced;
mod console;
mod detour;
mod ending;
mod intake;
pub mod limited;
pub mod lines;
pub mod listen;
pub mod metrics;
mod render;
mod retirement;
pub mod routes;
pub mod seats;
mod session;
mod sets;
mod status;
mod stream;
pub mod tokens;
mod vetting;
