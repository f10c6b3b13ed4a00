//! Chimera's HTTP API, and the two processes that serve it: the gateway and the validator. An archive serves only its status.
//!
//! A request is parsed and admitted in `http`, and the `router` takes it to the `service` on its partition's thread.
//! There the `batcher` signs writes in batches, and `queries` holds reads until they may be answered. Answers return
//! through a mailbox (`reply`), and become JSON in `http` again.

// Each group imports only from those above it.

mod budget;
mod config;
mod errors;
mod log;
pub mod status;

mod reply;

mod shared;
pub mod succession;

mod troubles;
mod view;

mod batcher;
mod queries;

mod pulls;
mod workflows;

mod router;

mod spanning;

mod growth;
mod http;
mod service;

mod archive;
mod process;

pub use archive::Archive;
pub use config::*;
pub use http::lines;
pub use http::routes::openapi_document;
pub use http::tokens::Tokens;
pub use log::Log;
pub use process::*;
