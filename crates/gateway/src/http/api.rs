//! What every request handler works with.

use std::sync::Arc;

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
}
