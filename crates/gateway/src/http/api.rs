//! What every request handler works with.

use std::sync::Arc;
use std::time::Instant;

use chimera_admission::{Gates, PendingKeys, Pressure};
use prometheus_client::registry::Registry;

use super::metrics::Metrics;
use super::tokens::Keyring;
use crate::router::Router;
use crate::shared::Shared;

pub struct Api {
    pub shared: Arc<Shared>,
    pub router: Arc<Router>,
    pub keyring: Keyring,
    pub metrics: Metrics,
    pub registry: Registry,
    pub pending_keys: PendingKeys,
    pub pressure: Pressure,
    /// For the reads of several partitions.
    pub spanning: Gates,
    /// The streams' doors count their time from here.
    pub started: Instant,
}
