//! Chimera's HTTP API, and the two processes that serve it: the gateway and the validator.
//!
//! A request is parsed and admitted on the HTTP side (`http`), and crosses as a job to the `desk` on its partition's
//! thread. The desk signs writes in batches and holds reads until they may be answered. Answers return through a
//! mailbox (`reply`), and become JSON on the HTTP side again.

pub mod admission;
mod authority;
mod config;
mod console;
mod desk;
mod drain;
mod health;
mod http;
mod inbox;
mod job;
mod log;
mod metrics;
mod office;
mod process;
mod reply;
pub mod status;
mod tokens;

pub use config::*;
pub use http::lines;
pub use log::Log;
pub use process::*;
pub use tokens::Tokens;
