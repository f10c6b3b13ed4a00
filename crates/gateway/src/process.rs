//! Starts a node together with its API.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use chimera_node::{Node, Role, read_network_of};
use chimera_types::Network;
use prometheus_client::registry::Registry;
use tokio::runtime::{Builder, Runtime};
use tokio::signal::unix::{SignalKind, signal};

use crate::changes::orphans;
use crate::config::{ApiConfig, GatewayConfig, ValidatorConfig};
use crate::growth;
use crate::http::api::Api;
use crate::http::listen::Listener;
use crate::http::metrics::Metrics;
use crate::http::seats::Seats;
use crate::http::tokens::Keyring;
use crate::http::{certificate, routes};
use crate::router::{self, Router};
use crate::service::Service;
use crate::shared::{Authority, Phase, Shared, probe_disk};

const VALIDATOR_WORKERS: usize = 1;
const GATEWAY_WORKERS_MAX: usize = 8;
/// Together these stay under the 10 s after which Docker kills a process.
const DRAIN_MAX: Duration = Duration::from_secs(5);
const CLOSE_MAX: Duration = Duration::from_secs(2);
const HANDOFF_MAX: Duration = Duration::from_secs(1);
const DRAIN_POLL: Duration = Duration::from_millis(10);
const BACKLOG: u32 = 4_096;

/// A running node and its API. Dropping it stops both, and must not happen inside an async runtime.
pub struct Server {
    /// One thread each.
    workers: Vec<Runtime>,
    node: Node<()>,
    address: SocketAddr,
    router: Arc<Router>,
    seats: Arc<Seats>,
}

impl Server {
    pub fn gateway(config: &GatewayConfig) -> Result<Server> {
        Server::gateway_in(read_network_of(&config.node)?, config)
    }

    /// The same from a file. It then takes on the ledgers that are installed or allowed.
    pub fn gateway_from(file: PathBuf) -> Result<Server> {
        // A config is edited before its new ledger is installed, so it must be read after the network.
        let network = read_network_of(&GatewayConfig::read(&file)?.node)?;
        Server::gateway_in(network, &GatewayConfig::read(&file)?)?.following_directory(file)
    }

    fn gateway_in(network: Arc<Network>, config: &GatewayConfig) -> Result<Server> {
        let authority = Authority::of_gateway(config, &network)?;
        ensure!(authority.is_gateway(), "a gateway needs account_key or operator_keys");
        let role = Role::Follower { accounts: authority.keys_to_follow(&network) };
        let workers = std::thread::available_parallelism().map_or(1, usize::from).min(GATEWAY_WORKERS_MAX);
        Server::start(&config.node, role, &config.api, workers, Shared::new(network, authority)?)
    }

    pub fn validator(config: &ValidatorConfig) -> Result<Server> {
        Server::validator_in(read_network_of(&config.node)?, config)
    }

    /// Like [`Server::gateway_from`].
    pub fn validator_from(file: PathBuf) -> Result<Server> {
        let network = read_network_of(&ValidatorConfig::read(&file)?.node)?;
        Server::validator_in(network, &ValidatorConfig::read(&file)?)?.following_directory(file)
    }

    fn validator_in(network: Arc<Network>, config: &ValidatorConfig) -> Result<Server> {
        let authority = Authority::of_validator(config, &network);
        Server::start(&config.node, Role::Validator, &config.api, VALIDATOR_WORKERS, Shared::new(network, authority)?)
    }

    fn start(
        node: &chimera_node::Config,
        role: Role,
        api: &ApiConfig,
        workers: usize,
        shared: Shared,
    ) -> Result<Server> {
        let shared = Arc::new(shared);
        let keyring = Keyring::open(&api.tokens, shared.clone())?;
        let tls = api.tls.as_ref().map(|tls| certificate::acceptor(tls, &shared.health)).transpose()?;
        let worker = |_| Builder::new_multi_thread().worker_threads(1).thread_name("api").enable_all().build();
        let workers: Vec<_> =
            (0..api.workers.map_or(workers, NonZeroUsize::get)).map(worker).collect::<Result<_, _>>()?;
        let listener = workers[0].block_on(async { bind(api.listen) });
        let listener = listener.with_context(|| format!("the API cannot listen on {}", api.listen))?;
        let address = listener.local_addr()?;
        if tls.is_none() && !address.ip().is_loopback() {
            tracing::warn!(%address, "the API is open to the network without TLS, so tokens travel in the clear");
        }

        let router = Arc::new(Router::new(shared.clone()));
        let served = router.clone();
        let data_dir = &node.data_dir;
        let node = Node::start_in(shared.network(), node, role, move |partition, replica: &mut _| {
            Service::new(&served, partition, replica)
        })?;
        shared.connect(node.handle());
        probe_disk(Arc::downgrade(&shared.health), data_dir)?;
        workers[0].spawn(router::watch(router.clone()));
        workers[0].spawn(orphans::adopt(router.clone()));
        let mut registry = Registry::default();
        node.handle().register_metrics(&mut registry);
        let metrics = Metrics::register(&mut registry);
        let routes = routes::router(Arc::new(Api {
            shared: shared.clone(),
            router: router.clone(),
            keyring,
            metrics,
            registry,
            is_public: tls.is_some(),
            pending_keys: Default::default(),
            changes: Default::default(),
            pressure: Default::default(),
            spanning: Default::default(),
            started: Instant::now(),
            surveys: Default::default(),
        }));
        let handles = workers.iter().map(|worker| worker.handle().clone()).collect();
        let (seats, drain) = (Seats::new(), shared.drain.clone());
        workers[0].spawn(Listener { tls, router: routes, seats: seats.clone(), drain }.serve(listener, handles));
        tracing::info!(%address, "serving the API");
        Ok(Server { workers, node, address, router, seats })
    }

    /// From now on, takes on what is added to the directory. `config` is the file that the process was started from.
    fn following_directory(self, config: PathBuf) -> Result<Server> {
        let (router, node) = (self.router.clone(), self.node.handle());
        growth::follow_directory(node.clone(), config.clone(), move |network| {
            growth::grow(&router, &node, &config, network)
        })?;
        Ok(self)
    }

    /// Where the API listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Serves until the node fails, or the process is interrupted or terminated and has drained. A second signal ends it
    /// at once.
    pub fn run(self) -> Result<()> {
        let _entered = self.workers[0].enter();
        let (mut interrupts, mut terminations) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        // Tools send this after they have renewed a file. Those are read again anyway.
        let _hangups = signal(SignalKind::hangup())?;
        let (node, router, seats) = (self.node.handle(), self.router.clone(), self.seats.clone());
        self.workers[0].spawn(async move {
            let mut signalled = async || {
                tokio::select! {
                    _ = interrupts.recv() => {}
                    _ = terminations.recv() => {}
                }
            };
            signalled().await;
            tokio::select! {
                () = signalled() => {}
                () = drain(&router, &seats) => {}
            }
            node.stop();
        });
        self.node.handle().wait()
    }
}

/// Returns once others lead in this validator's place and every client has its answers, or each has had its time.
async fn drain(router: &Router, seats: &Seats) {
    tracing::info!("stopping: answering what was accepted");
    let leads = || router.running().into_iter().any(|partition| router.route(partition).leads.load(Relaxed));
    let enter = |phase| {
        router.shared().drain.enter(phase);
        // Dormant partitions have no timer by which they would notice.
        let node = router.shared().node();
        node.inspect(|node| node.running().into_iter().for_each(|partition| _ = node.send(partition, ())));
    };
    enter(Phase::Draining);
    tokio::join!(wait_while(leads, HANDOFF_MAX), wait_while(|| seats.has_clients(), DRAIN_MAX));
    enter(Phase::Closing);
    wait_while(|| seats.has_clients(), CLOSE_MAX).await;
}

async fn wait_while(holds: impl Fn() -> bool, time_max: Duration) {
    let start = Instant::now();
    while holds() && start.elapsed() < time_max {
        tokio::time::sleep(DRAIN_POLL).await;
    }
}

fn bind(address: SocketAddr) -> std::io::Result<tokio::net::TcpListener> {
    let socket = if address.is_ipv4() { tokio::net::TcpSocket::new_v4() } else { tokio::net::TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
