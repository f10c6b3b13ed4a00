//! What every request handler works with.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use chimera_admission::{Gates, PendingKeys, Pressure};
use chimera_types::Horizon;
use prometheus_client::registry::Registry;

use super::coalesced::Coalesced;
use super::metrics::Metrics;
use super::tokens::Keyring;
use crate::changes::Runs;
use crate::router::Router;
use crate::shared::Shared;

pub struct Api {
    pub shared: Arc<Shared>,
    pub router: Arc<Router>,
    pub keyring: Keyring,
    pub metrics: Metrics,
    pub registry: Registry,
    /// It ends TLS itself, so no proxy keeps the public from any route.
    pub is_public: bool,
    pub pending_keys: PendingKeys,
    pub changes: Runs,
    pub pressure: Pressure,
    /// For the reads of several partitions, and the writes whose partition has yet to open.
    pub spanning: Gates,
    /// The streams' doors count their time from here.
    pub started: Instant,
    pub surveys: Surveys,
}

/// The answers that take a look at every partition.
#[derive(Default)]
pub struct Surveys {
    pub readiness: Coalesced<Result<(), String>>,
    pub metrics: Coalesced<Result<Bytes, std::fmt::Error>>,
    /// The usual one, and the thorough one.
    pub status: [Coalesced<Bytes>; 2],
    pub horizon: Coalesced<Horizon>,
}
