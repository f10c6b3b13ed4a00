//! Chimera's HTTP API, and the two processes that serve it: the gateway and the validator. An archive serves only its status.
//!
//! A request is parsed and admitted in `http`, and the `router` takes it to the `service` on its partition's worker.
//! There the `batcher` signs writes in batches, and `queries` holds reads until they may be answered. Answers return
//! through a mailbox (`reply`), and become JSON in `http` again.
//!
//! Each module imports only those above it.
//!
//! | Module | Owns |
//! |---|---|
//! | `reply`, `errors`, `status` | answers, and the mailboxes that take them to a client |
//! | `budget` | the bound on what connections hold in memory |
//! | `hindrances`, `succession` | whether a new validator set would have a running quorum, for `http` and the commands |
//! | `shared`, `troubles` | the network, keys, draining and health, which all threads share |
//! | `view` | how the API reads one partition, at a validator or a follower |
//! | `holders` | which of a pool's holders a request must visit |
//! | `batcher` | one key's writes in a partition, from signed batches to certificates |
//! | `queries` | read barriers, and the reads and feeds that wait |
//! | `workflows`, `pulls` | operations that visit several partitions, such as a search, a move's arrival or a booking that pulls units |
//! | `router` | the way into each partition and its readiness, in a map that can grow |
//! | `changes` | the three writes of a change of suppliers, and the finish of those that were left open |
//! | `service` | one partition's work on its worker, and its polls of the validators for the status |
//! | `http` | connections, tokens, parsing, JSON and metrics |

// Each group imports only from those above it.

mod budget;
mod config;
mod errors;
mod log;
pub mod status;

mod reply;

pub mod hindrances;
mod shared;
pub mod succession;

mod troubles;
mod view;

mod batcher;
mod holders;
mod queries;

mod pulls;
mod workflows;

mod router;

mod introduction;
mod spanning;

mod changes;

mod growth;
mod http;
mod service;

mod archive;
mod process;

pub use archive::Archive;
pub use config::*;
pub use http::limited::Limited;
pub use http::lines;
pub use http::routes::openapi_document;
pub use http::tokens::Tokens;
pub use log::Log;
pub use process::*;
