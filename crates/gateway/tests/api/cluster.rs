//! Real validators and gateways of two ledgers, on loopback, in this process.

use std::collections::BTreeMap;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use chimera_gateway::{ApiConfig, GatewayConfig, Server, Tokens, ValidatorConfig};
use chimera_net::{Conditions, Process};
use chimera_node::{Existing, PRIVATE, write_file, write_key};
use chimera_ops::{Outcome, Request, SetHistory, Status};
use chimera_turns::Turn;
use chimera_types::*;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tempfile::TempDir;

pub const ACCOUNT: &str = "the-account-token";
pub const HOTEL: &str = "the-hotel-operator-token";
pub const RAIL: &str = "the-rail-operator-token";
pub const SHARED: &str = "hotel+rail";
pub const PATIENCE: Duration = Duration::from_secs(60);

/// Each validator's weight in hotel and rail.
type Weights = [(&'static str, [u32; 2]); 5];
/// `r` is rail's quorum by itself, so both ledgers go on while it is cut off.
const APART: Weights = [("s0", [1, 1]), ("s1", [1, 1]), ("s2", [1, 1]), ("h", [1, 0]), ("r", [0, 9])];
/// Rail has no quorum without `r`, and the ledgers are connected.
const VALIDATORS: Weights = [("s0", [1, 1]), ("s1", [1, 1]), ("s2", [1, 1]), ("h", [1, 0]), ("r", [0, 2])];

pub struct Cluster {
    servers: BTreeMap<String, Server>,
    peers: BTreeMap<&'static str, SocketAddr>,
    pub network: Arc<Network>,
    pub dir: TempDir,
    _turn: Turn,
}

pub fn secret(name: &str) -> Secret {
    Secret::from_seed(Hash::of("test", name).0)
}

pub fn eventually(what: &str, mut holds: impl FnMut() -> bool) {
    let start = Instant::now();
    while !holds() {
        assert!(start.elapsed() < PATIENCE, "gave up waiting until {what}");
        std::thread::sleep(Duration::from_millis(25));
    }
}

fn genesis(weights: Weights, peers: &BTreeMap<&str, SocketAddr>) -> Genesis {
    let ledger = |(name, id): (&str, LedgerId)| {
        let validator = |(name, weights): (&str, [u32; 2])| Validator {
            card: Card::new(name.into(), "here".into(), peers[name].to_string(), &secret(name)),
            weight: weights[usize::from(id)],
        };
        let validators = weights.into_iter().map(validator).filter(|validator| validator.weight > 0).collect();
        let id = SetId { ledger: id, epoch: 0 };
        let set = Arc::new(ValidatorSet { id, validators, min_margin: MIN_MARGIN_DEFAULT, require_overlap: false });
        let accounts = [("market".into(), secret("market").identity())].into();
        Ledger { name: name.into(), operator: secret(name).identity(), accounts, set }
    };
    Genesis {
        format: GENESIS_FORMAT,
        name: "test".into(),
        ledgers: [("hotel", 0), ("rail", 1)].map(ledger).into(),
        partitions: vec![vec![0], vec![1], vec![0, 1]],
        round_trips_ms: BTreeMap::new(),
    }
}

impl Cluster {
    /// Five validators and a gateway named `gateway`, all ready.
    pub fn start() -> Cluster {
        Cluster::start_with(VALIDATORS)
    }

    pub fn start_apart() -> Cluster {
        Cluster::start_with(APART)
    }

    fn start_with(weights: Weights) -> Cluster {
        let mut cluster = Cluster::unstarted_with(weights);
        for (name, _) in VALIDATORS {
            cluster.start_validator(name);
        }
        cluster.start_gateway("gateway", |_| {});
        cluster.servers.keys().for_each(|name| cluster.await_ready(name));
        cluster
    }

    pub fn unstarted() -> Cluster {
        Cluster::unstarted_with(VALIDATORS)
    }

    fn unstarted_with(weights: Weights) -> Cluster {
        let _turn = Turn::take();
        let filter = tracing_subscriber::EnvFilter::from_default_env();
        // Only a process's first cluster can set the logger.
        let _ = tracing_subscriber::fmt().with_env_filter(filter).with_test_writer().try_init();
        let listeners = VALIDATORS.map(|(name, _)| (name, TcpListener::bind((_turn.host(), 0)).unwrap()));
        let peers = listeners.iter().map(|(name, listener)| (*name, listener.local_addr().unwrap())).collect();
        let (network, dir) = (Network::new(genesis(weights, &peers)).unwrap(), tempfile::tempdir().unwrap());
        std::fs::write(dir.path().join("genesis.json"), serde_json::to_vec(network.genesis()).unwrap()).unwrap();
        let cluster = Cluster { servers: BTreeMap::new(), peers, network, dir, _turn };
        cluster.set_account_tokens(&[ACCOUNT]);
        cluster.set_round_trip_to_r(0.0);
        VALIDATORS.iter().for_each(|(name, _)| chimera_node::initialize(&cluster.node(name)).unwrap());
        cluster
    }

    pub fn set_account_tokens(&self, tokens: &[&str]) {
        let operators = [("hotel", HOTEL), ("rail", RAIL)].map(|(name, token)| (name.into(), vec![token.into()]));
        let tokens = Tokens {
            account: tokens.iter().map(|&token| token.into()).collect(),
            operators: operators.into(),
            limited: Vec::new(),
        };
        let path = self.dir.path().join("tokens.toml");
        write_file(&path, toml::to_string(&tokens).unwrap().as_bytes(), PRIVATE, Existing::Replace).unwrap();
    }

    pub fn set_round_trip_to_r(&self, round_trip_ms: f64) {
        let mut conditions = Conditions::default();
        for (name, _) in VALIDATORS {
            let region = if name == "r" { "far" } else { "near" };
            conditions.processes.insert(secret(name).identity(), Process { name: name.into(), region: region.into() });
        }
        for (from, to) in [("near", "far"), ("far", "near")] {
            conditions.round_trips_ms.insert(from.into(), [(to.into(), round_trip_ms), (from.into(), 0.0)].into());
        }
        conditions.write(&self.dir.path().join("conditions.json")).unwrap();
    }

    /// Cuts these processes off from all others. The round trips stay as they are.
    pub fn cut_off(&self, names: &[&str]) {
        let path = self.dir.path().join("conditions.json");
        let mut conditions = Conditions::read(&path).unwrap();
        for &name in names {
            let process = Process { name: name.into(), region: "anywhere".into() };
            conditions.processes.entry(secret(name).identity()).or_insert(process);
        }
        conditions.cut = names.iter().map(|&name| name.into()).collect();
        conditions.write(&path).unwrap();
    }

    pub fn key(&self, name: &str) -> PathBuf {
        let path = self.dir.path().join(format!("{name}.key"));
        if !path.exists() {
            write_key(&path, &secret(name)).unwrap();
        }
        path
    }

    fn node(&self, name: &str) -> chimera_node::Config {
        let dir = self.dir.path();
        let mut node = chimera_node::Config::new(self.key(name), dir.join("genesis.json"), dir.join(name));
        node.conditions = Some(dir.join("conditions.json"));
        node.listen = self.peers.get(name).copied().unwrap_or(node.listen);
        node
    }

    fn api(&self) -> ApiConfig {
        ApiConfig::new("127.0.0.1:0".parse().unwrap(), self.dir.path().join("tokens.toml"))
    }

    pub fn start_validator(&mut self, name: &str) {
        self.start_validator_in(name, None);
    }

    pub fn start_validator_in(&mut self, name: &str, only: Option<&str>) {
        let node = chimera_node::Config { partitions: only.map(|partition| vec![partition.into()]), ..self.node(name) };
        self.start_node(name, node);
    }

    pub fn start_validator_of(&mut self, name: &str, ledgers: &[&str]) {
        let ledgers = ledgers.iter().map(|&ledger| ledger.into()).collect();
        self.start_node(name, chimera_node::Config { ledgers, ..self.node(name) });
    }

    fn start_node(&mut self, name: &str, node: chimera_node::Config) {
        let server = Server::validator(&ValidatorConfig { node, api: self.api() }).unwrap();
        self.servers.insert(name.into(), server);
    }

    pub fn gateway_config(&self, name: &str) -> GatewayConfig {
        let operator_keys = ["hotel", "rail"].map(|ledger| (ledger.into(), self.key(ledger))).into();
        let (account_key, node, api) = (Some(self.key("market")), self.node(name), self.api());
        GatewayConfig { account_key, traveler_key: None, operator_keys, node, api }
    }

    pub fn start_gateway(&mut self, name: &str, adjust: impl FnOnce(&mut GatewayConfig)) {
        let mut config = self.gateway_config(name);
        adjust(&mut config);
        self.servers.insert(name.into(), Server::gateway(&config).unwrap());
    }

    pub fn stop(&mut self, name: &str) {
        self.servers.remove(name).unwrap();
    }

    pub fn await_ready(&self, name: &str) {
        eventually(&format!("{name} is ready"), || self.call(name, "", "/readyz", None).status() == 200);
    }

    pub fn address(&self, name: &str) -> SocketAddr {
        self.servers[name].address()
    }

    /// A GET, or with a body a POST.
    pub fn call(&self, name: &str, token: &str, path: &str, body: Option<&str>) -> ureq::http::Response<String> {
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = config.timeout_global(Some(2 * PATIENCE)).build().new_agent();
        let (url, bearer) = (format!("http://{}{path}", self.address(name)), format!("Bearer {token}"));
        let response = match body {
            Some(body) => agent.post(url).header("authorization", bearer).send(body),
            None => agent.get(url).header("authorization", bearer).call(),
        };
        response.unwrap().map(|mut body| body.with_config().read_to_string().unwrap())
    }

    pub fn get<T: DeserializeOwned>(&self, name: &str, path: &str) -> T {
        serde_json::from_str(self.call(name, ACCOUNT, path, None).body()).unwrap()
    }

    /// Posts one operation, and checks the HTTP status and any certificate.
    pub fn post(&self, name: &str, token: &str, op: &Value) -> Outcome {
        let mut op = op.clone();
        op.as_object_mut().unwrap().entry("wait_ms").or_insert(json!(PATIENCE.as_millis() as u64));
        let response = self.call(name, token, "/v1/ops", Some(&op.to_string()));
        let outcome: Outcome = serde_json::from_str(response.body()).unwrap();
        assert_eq!(response.status(), outcome.http_status());
        let transient = outcome.error.as_ref().is_some_and(|error| error.code.is_transient());
        assert_eq!(response.headers().contains_key("retry-after"), transient);
        if outcome.is_final() {
            let (request, sets) = (Request::from_value(op).unwrap(), |part: &Outcome| {
                self.sets(name, part.partition.as_deref().unwrap())
            });
            chimera_ops::verify(&Outcome { replaced: None, ..outcome.clone() }, &request, &sets(&outcome)).unwrap();
            outcome.replaced.iter().for_each(|finish| chimera_ops::verify(finish, None, &sets(finish)).unwrap());
            outcome.check_finish(Some(&request.op), &self.network).unwrap();
        }
        outcome
    }

    pub fn sets(&self, name: &str, partition: &str) -> Sets {
        let mut sets = Sets::new(self.network.clone(), self.network.partition_named(partition).unwrap());
        for handover in &self.get::<SetHistory>(name, "/v1/sets").partitions[partition] {
            sets.adopt(handover).unwrap();
        }
        sets
    }

    pub fn send(&self, op: &Value) -> Outcome {
        self.post("gateway", ACCOUNT, op)
    }

    /// Commits a write, repeating it while the error is one that passes, as on a busy machine it may.
    pub fn commit(&self, token: &str, op: &Value) -> Outcome {
        let mut outcome = Outcome::default();
        eventually("a write is answered", || {
            outcome = self.post("gateway", token, op);
            outcome.error.as_ref().is_none_or(|error| !error.code.is_transient())
        });
        assert_eq!(outcome.status, Status::Committed, "{op}: {outcome:?}");
        outcome
    }

    /// Stocks `room` and `seat` in the shared partition.
    pub fn stock(&self, units: &str) {
        for (token, ledger, pool) in [(HOTEL, "hotel", "room"), (RAIL, "rail", "seat")] {
            let op = json!({"op": "stock", "key": pool, "ledger": ledger, "pool": pool, "units": units, "partition": SHARED});
            self.commit(token, &op);
        }
    }
}

pub fn bundle(key: &str) -> Value {
    json!({"op": "book", "key": key, "traveler": "t-1", "legs": [
        {"ledger": "rail", "pools": ["seat"], "count": 1}, {"ledger": "hotel", "pools": ["room"], "count": 1}]})
}

pub fn room_alone(key: &str) -> Value {
    json!({"op": "book", "key": key, "legs": [{"ledger": "hotel", "pools": ["room"], "count": 1}]})
}

pub fn read_rooms(partition: &str) -> Value {
    json!({"op": "read_pool", "partition": partition, "ledger": "hotel", "pool": "room"})
}

pub fn with(mut op: Value, more: Value) -> Value {
    op.as_object_mut().unwrap().extend(more.as_object().unwrap().clone());
    op
}

/// One part of an outcome's JSON.
pub fn at(outcome: &Outcome, pointer: &str) -> Value {
    let json = serde_json::to_value(outcome).unwrap();
    json.pointer(pointer).unwrap_or_else(|| panic!("{json} has no {pointer}")).clone()
}

/// The same for a field that may be left out.
pub fn or_null(outcome: &Outcome, pointer: &str) -> Value {
    json!(outcome).pointer(pointer).cloned().unwrap_or_default()
}
