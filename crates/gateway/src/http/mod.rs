//! The HTTP side: it parses requests and writes answers, so that the partitions' threads do neither.

mod intake;
pub mod lines;
pub mod listen;
mod render;
pub mod routes;
pub mod seats;
mod stream;

use std::sync::Arc;

use prometheus_client::registry::Registry;

use crate::metrics::Metrics;
use crate::office::Office;
use crate::tokens::Keyring;

pub struct Api {
    pub office: Arc<Office>,
    pub keyring: Keyring,
    pub metrics: Metrics,
    pub registry: Registry,
}
