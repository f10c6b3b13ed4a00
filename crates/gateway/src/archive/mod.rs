//! A ledger's archive: a process with no vote that keeps every decided block of the ledger's partitions, for a recovery.
//!
//! It follows like a gateway, and executes and stores like a validator. Its HTTP port tells only how far it has got, so
//! that needs no token.

mod watch;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use axum::Router;
use axum::body::Bytes;
use axum::http::{HeaderName, StatusCode, header};
use axum::response::IntoResponse;
use axum::routing::{MethodRouter, get};
use chimera_node::{Handle, Node, PermitFile, read_key, read_network_of};
use chimera_types::LedgerId;
use prometheus_client::encoding::text::encode;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::Serialize;

use self::watch::{Holding, Holdings, Watch};
use crate::config::ArchiveConfig;
use crate::growth;
use crate::http::coalesced::Coalesced;
use crate::http::listen::Listener;
use crate::http::routes::OPEN_METRICS;
use crate::http::seats::Seats;

/// The leader of a partition that is idle gives a sign of life every 15 s.
const LAG_MAX: Duration = Duration::from_secs(60);

/// A running archive. Dropping it stops it.
pub struct Archive {
    node: Node<()>,
}

struct Desk {
    ledger: LedgerId,
    node: Handle<()>,
    holdings: Holdings,
    started: Instant,
}

#[derive(Serialize)]
struct Status {
    role: &'static str,
    ledger: String,
    ready: bool,
    partitions: BTreeMap<String, PartitionStatus>,
}

#[derive(Serialize)]
struct PartitionStatus {
    /// That of the ledger's last decided block.
    height: u64,
    epoch: u32,
    /// How long ago it was last known to have every decided block on its disk.
    lag_seconds: f64,
    trouble: Option<&'static str>,
}

impl Archive {
    /// `file` is where the config is from. The API is served on the current runtime.
    pub async fn start(config: &ArchiveConfig, file: &Path) -> Result<Archive> {
        let (network, identity) = (read_network_of(&config.node)?, read_key(&config.node.key)?.identity());
        ensure!(
            config.node.partitions.is_none(),
            "an archive keeps all of its ledger's partitions; remove `partitions`"
        );
        let role = PermitFile::read_role(&config.permit, &network, &identity)?;
        let ledger = role.archived().context("a permit is for an archive")?;
        let listener = tokio::net::TcpListener::bind(config.api.listen).await;
        let listener = listener.with_context(|| format!("the API cannot listen on {}", config.api.listen))?;
        let holdings = Holdings::default();
        let watched = holdings.clone();
        let watch = move |_, _: &mut _| Watch::new(ledger, watched.clone());
        let node = Node::start_in(network, &config.node, role.clone(), watch)?;

        let (handle, settings) = (node.handle(), config.node.clone());
        growth::follow_directory(node.handle(), file.into(), move |network| {
            handle.grow(network, &settings, role.clone())
        })?;
        let desk = Arc::new(Desk { ledger, node: node.handle(), holdings, started: Instant::now() });
        let router = Router::new()
            .route("/healthz", get(async || "ok\n"))
            .route("/readyz", desk.route(readyz))
            .route("/metrics", desk.route(metrics))
            .route("/v1/status", desk.route(status));
        tracing::info!(address = %listener.local_addr()?, "serving the status");
        let server = Listener { tls: None, router, seats: Seats::new(), drain: Arc::default() };
        tokio::spawn(server.serve(listener, vec![tokio::runtime::Handle::current()]));
        Ok(Archive { node })
    }

    pub fn handle(&self) -> Handle<()> {
        self.node.handle()
    }
}

impl Desk {
    fn route<T: IntoResponse + Clone + Send + 'static>(self: &Arc<Self>, answer: fn(&Desk) -> T) -> MethodRouter {
        let (desk, answers) = (self.clone(), Arc::new(Coalesced::default()));
        get(move || async move { answers.get(|| async move { answer(&desk) }).await })
    }

    fn status(&self) -> Status {
        let (network, holdings) = (self.node.network(), self.holdings.lock());
        let of = |partition| {
            let opening = Holding { trouble: Some("it is reading its disk"), ..Holding::default() };
            let Holding { height, epoch, current_at, trouble } = holdings.get(&partition).cloned().unwrap_or(opening);
            let lag = current_at.unwrap_or(self.started).elapsed();
            let is_behind = current_at.is_none() || lag > LAG_MAX;
            let trouble = trouble.or(is_behind.then_some("it is behind, or reaches no validator or too few"));
            let status = PartitionStatus { height, epoch, lag_seconds: lag.as_secs_f64(), trouble };
            (network.partition_name(partition).into(), status)
        };
        let sides = self.node.running().into_iter().filter(|partition| partition.is_opened());
        let partitions: BTreeMap<_, _> = network.partitions_of(self.ledger).chain(sides).map(of).collect();
        let ready = partitions.values().all(|partition| partition.trouble.is_none());
        Status { role: "archive", ledger: network.ledger(self.ledger).name.clone(), ready, partitions }
    }
}

/// A media type and a body, which all requests share.
type Page = ([(HeaderName, &'static str); 1], Bytes);

fn status(desk: &Desk) -> Page {
    let json = serde_json::to_vec(&desk.status()).expect("a status has a JSON form");
    ([(header::CONTENT_TYPE, "application/json")], json.into())
}

fn readyz(desk: &Desk) -> (StatusCode, String) {
    match desk.status().partitions.into_iter().find_map(|(name, partition)| Some((name, partition.trouble?))) {
        Some((name, trouble)) => (StatusCode::SERVICE_UNAVAILABLE, format!("{name}: {trouble}\n")),
        None => (StatusCode::OK, "ready\n".into()),
    }
}

fn metrics(desk: &Desk) -> Result<Page, StatusCode> {
    let (status, mut registry, mut text) = (desk.status(), Registry::default(), String::new());
    let lags = Family::<[(&str, String); 2], Gauge<f64, AtomicU64>>::default();
    for (name, partition) in status.partitions {
        lags.get_or_create(&[("ledger", status.ledger.clone()), ("partition", name)]).set(partition.lag_seconds);
    }
    let help = "How long ago the archive was last known to have every decided block on its disk";
    registry.register("chimera_archive_lag_seconds", help, lags);
    desk.node.register_metrics(&mut registry);
    encode(&mut text, &registry).map_err(|_| StatusCode::INTERNAL_SERVER_ERROR)?;
    Ok(([(header::CONTENT_TYPE, OPEN_METRICS)], text.into()))
}
