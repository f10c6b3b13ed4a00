//! The Rust client as JSON in and JSON out, on a thread of its own.
//!
//! The Python and TypeScript clients wrap this. So they verify, retry and connect exactly as the Rust one does, and
//! none of that work runs on their event loops.

use std::fmt::Display;
use std::pin::pin;
use std::sync::{Arc, PoisonError, RwLock, RwLockWriteGuard};
use std::time::Duration;

use chimera_client::{Client, Config, Error, ReadTokens, Verifier};
use chimera_ops::{Change, Expected, Outcome, Quote, Reckoning, Request, Token, VerifyError};
use chimera_types::{Hash, Network, ProofError, Secret};
use serde::{Deserialize, Serialize};
use tokio::runtime::Runtime;

#[derive(Debug)]
pub struct Failure {
    /// `config`, `unreachable`, `verify`, `unknown_set` or `doubt`. Each language has an error class for each.
    pub kind: &'static str,
    pub message: String,
}

/// JSON, or why there is none.
pub type Reply = Result<String, Failure>;

fn failure<E: Display>(kind: &'static str) -> impl Fn(E) -> Failure {
    move |error| Failure { kind, message: error.to_string() }
}

impl From<VerifyError> for Failure {
    fn from(error: VerifyError) -> Failure {
        let is_behind = matches!(
            error,
            VerifyError::UnknownPartition | VerifyError::Proof(ProofError::UnknownSet(_) | ProofError::ForgottenSet(_))
        );
        failure(if is_behind { "unknown_set" } else { "verify" })(error)
    }
}

impl From<Error> for Failure {
    fn from(error: Error) -> Failure {
        match error {
            Error::Config(_) => failure("config")(error),
            Error::Unreachable { .. } => failure("unreachable")(error),
            Error::Unverified(error) => error.into(),
            Error::Rejected { .. } => failure("doubt")(format!("{error}. A write may take effect all the same")),
        }
    }
}

fn json(value: &impl Serialize) -> Reply {
    serde_json::to_string(value).map_err(failure("doubt"))
}

/// Shared by whatever may take one of the locks in a [`Knowledge`].
static WORKING: RwLock<()> = RwLock::new(());

pub type Paused = [RwLockWriteGuard<'static, ()>; 2];

/// Waits until no thread holds a lock of any [`Knowledge`] or looks up a name, and keeps it so. A process can then fork.
pub fn pause() -> Paused {
    // Calls go on while a slow look-up ends.
    [chimera_client::pause_lookups(), WORKING.write().unwrap_or_else(PoisonError::into_inner)]
}

fn working() -> impl Drop {
    WORKING.read().unwrap_or_else(PoisonError::into_inner)
}

/// What a client knows of a network: its validator sets, and how far it has seen each chain.
#[derive(Clone)]
pub struct Knowledge {
    verifier: Arc<Verifier>,
    read_tokens: Arc<ReadTokens>,
}

impl Knowledge {
    pub fn new(genesis: &str) -> Result<Knowledge, Failure> {
        let genesis = serde_json::from_str(genesis).map_err(failure("verify"))?;
        let network = Network::new(genesis).map_err(failure("verify"))?;
        Ok(Knowledge {
            read_tokens: Arc::new(ReadTokens::new(network.clone())),
            verifier: Arc::new(Verifier::new(network)),
        })
    }

    pub fn adopt(&self, sets: &str) -> Result<(), Failure> {
        let _working = working();
        let history = serde_json::from_str(sets).map_err(failure("verify"))?;
        Ok(self.verifier.adopt(&history).map_err(VerifyError::Proof)?)
    }

    pub fn accept(&self, charter: &str) -> Result<(), Failure> {
        let _working = working();
        self.verifier.accept(serde_json::from_str(charter).map_err(failure("verify"))?).map_err(failure("verify"))?;
        self.read_tokens.learn_of(self.verifier.network());
        Ok(())
    }

    pub fn trust(&self, checkpoint: &str) -> Result<(), Failure> {
        let _working = working();
        self.verifier.trust(&serde_json::from_str(checkpoint).map_err(failure("verify"))?).map_err(failure("verify"))
    }

    pub fn checkpoint(&self) -> Reply {
        let _working = working();
        json(&self.verifier.checkpoint())
    }

    /// Verifies an outcome, and lists the sets behind it that have retired since.
    pub fn verify(&self, outcome: &str, op: Option<&str>, account: Option<&str>) -> Reply {
        let _working = working();
        let outcome = Outcome::parse_exact(outcome).map_err(failure("verify"))?;
        let request = op.map(|op| Request::parse(op.as_bytes())).transpose().map_err(failure("verify"))?;
        self.verifier
            .check(&outcome, Expected { account, ..request.as_ref().map(Expected::from).unwrap_or_default() })?;
        let retired = outcome.certificate.iter().flat_map(|certificate| self.verifier.retired(certificate));
        let name = |ledger| &self.verifier.network().ledger(ledger).name;
        json(&Vec::from_iter(retired.map(|set| serde_json::json!({ "ledger": name(set.ledger), "epoch": set.epoch }))))
    }

    pub fn note(&self, token: String) {
        let _working = working();
        self.read_tokens.learn_of(self.verifier.network());
        self.read_tokens.note(&Token(token));
    }

    pub fn latest(&self, partition: &str) -> Option<String> {
        let _working = working();
        Some(self.read_tokens.latest(self.verifier.network().combination_named(partition)?)?.0)
    }
}

/// Fails unless a feed's `changes` lead from the `earlier` statement, or from none, to this one.
pub fn reconcile(statement: &str, changes: &str, earlier: Option<&str>, own_feed: bool) -> Result<(), Failure> {
    let outcome = |text| serde_json::from_str::<Outcome>(text).map_err(failure("config"));
    let (statement, earlier) = (outcome(statement)?, earlier.map(outcome).transpose()?);
    let changes: Vec<Change> = serde_json::from_str(changes).map_err(failure("config"))?;
    let mut reckoning = Reckoning::new(&statement, earlier.as_ref()).map_err(failure("config"))?.of_own_feed(own_feed);
    changes.iter().for_each(|change| reckoning.add(change));
    reckoning.finish().map_err(failure("verify"))
}

/// A supplier's key for offers.
pub struct Signer {
    verifier: Arc<Verifier>,
    secret: Secret,
}

impl Signer {
    pub fn new(knowledge: &Knowledge, secret: &str) -> Result<Signer, Failure> {
        // The parser's own message might quote the secret.
        let seed: Hash = secret.trim().parse().map_err(|_| failure("config")("a secret is 64 hexadecimal digits"))?;
        Ok(Signer { verifier: knowledge.verifier.clone(), secret: Secret::from_seed(seed.0) })
    }

    pub fn identity(&self) -> String {
        self.secret.identity().to_string()
    }

    pub fn sign(&self, quote: &str) -> Reply {
        let _working = working();
        let quote: Quote = serde_json::from_str(quote).map_err(failure("config"))?;
        json(&quote.sign(self.verifier.network(), &self.secret).map_err(failure("config"))?)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Settings {
    gateways: Vec<String>,
    token: String,
    account: Option<String>,
    patience_ms: f64,
    ca_pem: Option<String>,
}

/// A client and its thread. Dropping it fails the calls that are open.
pub struct Session {
    client: Client,
    runtime: Option<Runtime>,
    /// The process that has the thread.
    process: u32,
}

impl Session {
    pub fn new(knowledge: &Knowledge, settings: &str) -> Result<Session, Failure> {
        let Settings { gateways, token, account, patience_ms, ca_pem } =
            serde_json::from_str(settings).map_err(failure("config"))?;
        let Knowledge { verifier, read_tokens } = knowledge.clone();
        let patience = Duration::try_from_secs_f64(patience_ms / 1e3).map_err(failure("config"))?;
        let ca_pem = ca_pem.map(String::into_bytes);
        let client = Client::new(Config { gateways, token, account, ca_pem, patience, verifier, read_tokens })?;
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(1).thread_name("chimera-client").enable_all().build();
        Ok(Session { client, runtime: Some(runtime.map_err(failure("config"))?), process: std::process::id() })
    }

    /// Returns at once. `done` is called exactly once, on any thread.
    pub fn send(&self, op: String, done: impl FnOnce(Reply) + Send + 'static) {
        let (client, done) = (self.client.clone(), Completion(Some(done)));
        let call = async move {
            let result = match Request::parse(op.as_bytes()) {
                Ok(request) => client.send(request).await,
                Err(error) => Ok(Outcome::error(key_in(&op).as_deref(), error)),
            };
            done.complete(result.map_err(Failure::from).and_then(|outcome| json(&outcome)));
        };
        let call = async move {
            let mut call = pin!(call);
            std::future::poll_fn(|task| {
                let _working = working();
                call.as_mut().poll(task)
            })
            .await
        };
        self.runtime.as_ref().map(|runtime| runtime.spawn(call));
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        if self.process != std::process::id() {
            // A fork has left the thread behind, and the connections are still the parent's.
            return std::mem::forget((self.runtime.take(), self.client.clone()));
        }
        // Waiting would block the caller's event loop for as long as a name takes to resolve.
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

fn key_in(op: &str) -> Option<String> {
    Some(serde_json::from_str::<serde_json::Value>(op).ok()?["key"].as_str()?.into())
}

/// Answers its caller even if the call is dropped.
struct Completion<F: FnOnce(Reply)>(Option<F>);

impl<F: FnOnce(Reply)> Completion<F> {
    fn complete(mut self, reply: Reply) {
        if let Some(done) = self.0.take() {
            done(reply);
        }
    }
}

impl<F: FnOnce(Reply)> Drop for Completion<F> {
    fn drop(&mut self) {
        if let Some(done) = self.0.take() {
            done(Err(failure("doubt")("the client was closed. A write may take effect all the same")));
        }
    }
}
