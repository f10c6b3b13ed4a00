//! A client for Chimera's HTTP API.
//!
//! It needs only the genesis to be true. It verifies every certificate, fetches and verifies handovers when the
//! validators have changed, repeats an operation with the same key at the next gateway until it has a final answer,
//! and makes local reads include what it has already seen. [`Client::send`] takes one operation, and
//! combines concurrent calls. A [`Stream`] keeps many in flight on one connection, and reports every attempt.

mod client;
mod combiner;
mod feed;
mod http;
mod lane;
mod link;
mod names;
mod retry;
mod sets;
mod stream;
mod tokens;
mod trust;
mod turn;
mod verifier;

use std::sync::Arc;
use std::time::Duration;

use chimera_ops::VerifyError;
use chimera_types::Network;

pub use client::Client;
pub use http::Connections;
pub use names::pause_lookups;
pub use stream::{Attempt, Call, IN_FLIGHT_MAX, Stream};
pub use tokens::ReadTokens;
pub use verifier::Verifier;

/// Why there is no outcome. After any but `Config`, a write may still take effect: repeat it with the same key.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("{0}")]
    Config(String),
    #[error("no answer from {url}: {cause}")]
    Unreachable { url: String, cause: String },
    #[error("the gateway's answer is not believable: {0}")]
    Unverified(#[from] VerifyError),
    /// A route other than those for operations said no, or a gateway did to a write that an earlier one may have taken.
    #[error("the server answered {status}: {message}")]
    Rejected { status: u16, message: String },
}

/// Clones of one `Config` share the blocks that were verified and the read tokens.
#[derive(Clone)]
pub struct Config {
    /// Base URLs, in order of preference. Validators' URLs serve for reads.
    pub gateways: Vec<String>,
    /// The bearer token.
    pub token: String,
    /// The account that certificates must name. Without it, any account's certificate for the operation passes.
    pub account: Option<String>,
    /// Certificate authorities for HTTPS, in place of the system's.
    pub ca_pem: Option<Vec<u8>>,
    /// No attempt starts later than this after the first. With zero, there is just one.
    pub patience: Duration,
    pub verifier: Arc<Verifier>,
    pub read_tokens: Arc<ReadTokens>,
}

impl Config {
    pub fn new(network: Arc<Network>, gateways: Vec<String>, token: String) -> Config {
        Config {
            gateways,
            token,
            account: None,
            ca_pem: None,
            patience: Duration::from_secs(30),
            read_tokens: Arc::new(ReadTokens::new(network.clone())),
            verifier: Arc::new(Verifier::new(network)),
        }
    }
}

/// Takes a lock whose data is valid after every step, even if another thread panicked with it.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
