//! Sends attempts, verifies their certificates, and records each in the history.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant, SystemTime};

use anyhow::Result;
use chimera_client::{Connections, Verifier};
use chimera_harness::{History, Line, Writer};
use chimera_ops::{Outcome, Request};
use chimera_types::Network;
use fastrand::Rng;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::clock::HistoryClock;
use crate::target::{Endpoint, Target, ledgers_of};

/// How long a server may keep an attempt before it answers `pending`.
const WAIT_MS: u64 = 2_000;
/// How long a client waits for any answer.
const PATIENCE: Duration = Duration::from_millis(WAIT_MS + 1_500);
const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// An attempt at a booking, for the figures.
pub struct Sample {
    pub partition: String,
    pub sent_ms: f64,
    pub done_ms: f64,
    /// The status, the error's code, or `overlap`.
    pub answer: String,
    pub height: u64,
}

pub struct Session {
    pub partitions: Vec<String>,
    /// Keeps this run's pools and keys apart from any other's.
    pub run_id: String,
    /// The account that the token stands for, if that is known.
    pub account: Option<String>,
    pub network: Arc<Network>,
    http: Connections,
    verifier: Verifier,
    started: Instant,
    history_clock: Arc<HistoryClock>,
    keys: AtomicU64,
    target: Mutex<Arc<Target>>,
    /// The keys that are known to sign, by gateway and by the operator's ledger, or `None` for the account.
    signers: Mutex<BTreeMap<(String, Option<String>), String>>,
    /// The validators that the current fault hits, which get more than their share of reads.
    victims: Mutex<Vec<String>>,
    /// The writer comes first, since a history waits for that when it is dropped.
    history: Arc<Mutex<Option<(Writer, History)>>>,
    samples: Mutex<Vec<Sample>>,
    /// By key: every write that may have taken effect, and whether its final, full answer is known.
    writes: Mutex<BTreeMap<String, (Value, bool)>>,
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

pub fn is_final(outcome: &Value) -> bool {
    matches!(outcome["status"].as_str(), Some("committed" | "refused" | "ok"))
}

/// The partition that orders a booking.
pub fn partition_of(book: &Value) -> String {
    let mut ledgers: Vec<_> =
        book["legs"].as_array().into_iter().flatten().flat_map(|leg| leg["ledger"].as_str()).collect();
    ledgers.sort_unstable();
    ledgers.dedup();
    ledgers.join("+")
}

impl Session {
    pub fn new(target: Target, history: &Path) -> Result<Arc<Self>> {
        let (network, history) = (target.config()?.verifier.network().clone(), History::create(history, 0)?);
        let accounts: BTreeSet<_> =
            network.genesis().ledgers.iter().flat_map(|ledger| ledger.accounts.keys()).collect();
        Ok(Arc::new(Self {
            account: accounts.first().filter(|_| accounts.len() == 1).map(|name| name.to_string()),
            network: network.clone(),
            partitions: network.partitions().map(|partition| network.partition_name(partition).into()).collect(),
            run_id: format!("{:x}", SystemTime::UNIX_EPOCH.elapsed()?.as_micros()),
            http: target.connections()?,
            verifier: Verifier::new(network),
            started: Instant::now(),
            history_clock: Arc::new(HistoryClock::start()),
            keys: AtomicU64::new(0),
            target: Mutex::new(Arc::new(target)),
            signers: Mutex::default(),
            victims: Mutex::default(),
            history: Arc::new(Mutex::new(Some((history.writer(), history)))),
            samples: Mutex::default(),
            writes: Mutex::default(),
        }))
    }

    /// Another account's session, with the same history, clock and pools. It uses the same keys, which must not clash.
    pub fn beside(&self, account: &str, target: Target) -> Arc<Self> {
        Arc::new(Self {
            partitions: self.partitions.clone(),
            run_id: self.run_id.clone(),
            account: Some(account.into()),
            network: self.network.clone(),
            http: self.http.clone(),
            verifier: Verifier::new(self.network.clone()),
            started: self.started,
            history_clock: self.history_clock.clone(),
            keys: AtomicU64::new(0),
            target: Mutex::new(Arc::new(target)),
            signers: Mutex::default(),
            victims: Mutex::default(),
            history: self.history.clone(),
            samples: Mutex::default(),
            writes: Mutex::default(),
        })
    }

    /// To change a gateway's key, call this while the gateway is down.
    pub fn note_signer(&self, gateway: &str, ledger: Option<&str>, identity: &str) {
        lock(&self.signers).insert((gateway.into(), ledger.map(Into::into)), identity.into());
    }

    fn signer(&self, at: &Endpoint, op: &Value) -> Option<String> {
        op["key"].as_str()?;
        lock(&self.signers).get(&(at.name.clone(), operator_of(op).map(Into::into))).cloned()
    }

    pub fn now_ms(&self) -> f64 {
        self.started.elapsed().as_micros() as f64 / 1e3
    }

    pub fn target(&self) -> Arc<Target> {
        lock(&self.target).clone()
    }

    pub fn retarget(&self, target: Target, victims: &[String]) {
        *lock(&self.target) = Arc::new(target);
        *lock(&self.victims) = victims.to_vec();
    }

    pub fn any_gateway(&self, rng: &mut Rng) -> Endpoint {
        let target = self.target();
        target.gateways[rng.usize(..target.gateways.len())].clone()
    }

    /// A validator of the partition, or now and then a gateway.
    pub fn any_reader(&self, partition: &str, rng: &mut Rng) -> Endpoint {
        let (target, victims, kind) = (self.target(), lock(&self.victims), rng.u8(..4));
        let serving = target.validators.iter().filter(|validator| kind > 0 && validator.serves(partition));
        let (hit, spared): (Vec<_>, Vec<_>) = serving.partition(|validator| victims.contains(&validator.name));
        let among = if kind == 1 && !hit.is_empty() { hit } else { [hit, spared].concat() };
        rng.choice(among).cloned().unwrap_or_else(|| self.any_gateway(rng))
    }

    pub fn samples(&self) -> MutexGuard<'_, Vec<Sample>> {
        lock(&self.samples)
    }

    pub fn writes(&self) -> Vec<(Value, bool)> {
        lock(&self.writes).values().cloned().collect()
    }

    pub fn fresh_key(&self) -> String {
        format!("{}-{}", self.run_id, self.keys.fetch_add(1, Ordering::Relaxed))
    }

    pub fn pool(&self, name: impl std::fmt::Display) -> String {
        format!("faults-{}/{name}", self.run_id)
    }

    /// Makes `op` an operator's operation of that kind on one pool, under a fresh key.
    pub fn order(&self, kind: &str, ledger: &str, pool: &str, mut op: Value) -> Value {
        (op["op"], op["key"]) = (kind.into(), self.fresh_key().into());
        (op["ledger"], op["pools"]) = (ledger.into(), json!([pool]));
        op
    }

    pub fn partitions_of<'a>(&'a self, ledger: &'a str) -> impl Iterator<Item = &'a String> {
        self.partitions.iter().filter(move |partition| ledgers_of(partition).any(|own| own == ledger))
    }

    pub fn ledgers(&self) -> impl Iterator<Item = &String> {
        self.partitions.iter().filter(|partition| !partition.contains('+'))
    }

    /// Each ledger with each of its partitions.
    pub fn sides(&self) -> impl Iterator<Item = (&String, &String)> {
        self.ledgers().flat_map(|ledger| self.partitions_of(ledger).map(move |partition| (ledger, partition)))
    }

    pub async fn get(&self, at: &Endpoint, path: &str) -> Result<Vec<u8>> {
        Ok(self.http.get(&at.url, path, &self.target().token, PATIENCE).await?.into())
    }

    pub async fn status(&self, at: &Endpoint) -> Result<Value> {
        Ok(serde_json::from_slice(&self.get(at, "/v1/status").await?)?)
    }

    /// Repeats `op` through one gateway after another until it has a final answer or `limit` has passed.
    pub async fn insist(&self, op: &Value, tag: &str, limit: Duration, rng: &mut Rng) -> Value {
        let deadline = Instant::now() + limit;
        for tries in 1.. {
            let outcome = self.attempt(&self.any_gateway(rng), op, tag).await;
            if is_final(&outcome) || outcome["error"]["code"] == "key_reused" || Instant::now() >= deadline {
                return outcome;
            }
            tokio::time::sleep(RETRY_PAUSE * tries.min(5)).await;
        }
        Value::Null
    }

    /// One attempt and one line of the history. With no believable answer, the outcome is `pending`.
    pub async fn attempt(&self, at: &Endpoint, op: &Value, tag: &str) -> Value {
        let mut op = op.clone();
        op["wait_ms"] = WAIT_MS.into();
        let signer = self.signer(at, &op);
        let (began_ms, sent_ms) = (self.now_ms(), self.history_clock.now_ms());
        let answer = self.post(at, &op).await;
        let (ended_ms, done_ms) = (self.now_ms(), self.history_clock.now_ms());
        let signer = signer.filter(|signer| self.signer(at, &op).as_ref() == Some(signer));
        let mut outcome =
            answer.unwrap_or_else(|error| json!({"status": "pending", "lost": error.root_cause().to_string()}));
        if op["key"].is_string()
            && is_final(&outcome)
            && let Err(error) = self.verify(at, &op, &outcome).await
        {
            // A verifier that could fetch no validator sets has shown nothing against the certificate.
            let unverified = !error.is::<chimera_client::Error>();
            outcome =
                json!({"status": "pending", "lost": format!("{error:#}"), "unverified": unverified, "got": outcome});
        }
        if let Some(fields) = outcome.as_object_mut() {
            fields.remove("certificate");
        }
        self.remember(&op, &outcome, began_ms, ended_ms);
        let (region, account, signer) = (&at.name, self.account.as_deref(), signer.as_deref());
        let line = Line { tag, region, due_ms: sent_ms, sent_ms, done_ms, outcome: &outcome, account, signer };
        let op = op.to_string();
        lock(&self.history).iter_mut().for_each(|(writer, _)| writer.write(op.as_bytes(), &line));
        outcome
    }

    async fn post(&self, at: &Endpoint, op: &Value) -> Result<Value> {
        let target = self.target();
        let operator = operator_of(op);
        let token = operator.and_then(|ledger| target.operator_tokens.get(ledger)).unwrap_or(&target.token);
        let url = operator.and_then(|ledger| target.gateways_of(ledger).next()).unwrap_or(&at.url);
        let body = self.http.post(url, "/v1/ops", token, op.to_string().into(), PATIENCE).await?;
        let outcome: Value = serde_json::from_slice(&body)?;
        anyhow::ensure!(outcome["status"].is_string(), "the answer is no outcome");
        Ok(outcome)
    }

    async fn verify(&self, at: &Endpoint, op: &Value, outcome: &Value) -> Result<()> {
        let (request, outcome) = (Request::from_value(op.clone())?, Outcome::deserialize(outcome)?);
        let partition = request.op.partition(self.verifier.network())?;
        // Unlike a client, this verifies every certificate's own proof, even of a block that is proven already.
        let verify = || chimera_ops::verify(&outcome, &request, &self.verifier.sets(partition));
        if verify().is_err() {
            self.verifier.adopt(&serde_json::from_slice(&self.get(at, "/v1/sets").await?)?)?;
            verify()?;
        }
        Ok(())
    }

    fn remember(&self, op: &Value, outcome: &Value, sent_ms: f64, done_ms: f64) {
        let Some(key) = op["key"].as_str() else { return };
        let is_overlap = outcome["assurance"] == "overlap";
        if outcome["status"] != "error" {
            let mut writes = lock(&self.writes);
            let (_, is_resolved) = writes.entry(key.into()).or_insert_with(|| (op.clone(), false));
            *is_resolved |= is_final(outcome) && !is_overlap;
        }
        if op["op"] == "book" {
            let answer =
                outcome["error"]["code"].as_str().or(is_overlap.then_some("overlap")).or(outcome["status"].as_str());
            let (answer, height) = (answer.unwrap_or_default().into(), outcome["height"].as_u64().unwrap_or_default());
            self.samples().push(Sample { partition: partition_of(op), sent_ms, done_ms, answer, height });
        }
    }

    /// Fails if any line could not be written.
    pub fn close_history(&self) -> Result<()> {
        let Some((writer, history)) = lock(&self.history).take() else { return Ok(()) };
        drop(writer);
        history.finish()
    }
}

/// The ledger whose operator sends this, unless the account does.
fn operator_of(op: &Value) -> Option<&str> {
    let is_of_records = matches!(op["op"].as_str(), Some("feed" | "read_booking" | "list_bookings"));
    let is_accounts = op["op"] == "statement" && op["account"].is_null();
    op["ledger"].as_str().filter(|_| (op["key"].is_string() && !is_accounts) || is_of_records)
}
