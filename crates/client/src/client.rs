//! One operation at a time, and the checks that every answer goes through.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use chimera_ops::{Assurance, Author, Operation, Outcome, Request, SetHistory, Status, VerifyError};
use chimera_types::{Network, PartitionId, ProofError, Sets};
use serde::de::DeserializeOwned;

use crate::http::{Http, Reply};
use crate::retry::{Retry, attempt_time_max};
use crate::{Config, Error, IN_FLIGHT_MAX, Stream};

const GET_WAIT_MAX: Duration = Duration::from_secs(10);

/// Cheap to clone. Use it and its clones on one Tokio runtime, which runs their connections.
#[derive(Clone)]
pub struct Client {
    pub(crate) config: Arc<Config>,
    pub(crate) http: Http,
    /// The gateway that last gave a final answer.
    preferred: Arc<AtomicUsize>,
}

impl Client {
    pub fn new(config: Config) -> Result<Client, Error> {
        Ok(Client { http: Http::new(&config)?, config: Arc::new(config), preferred: Arc::default() })
    }

    /// The same client with another bearer token, such as an operator's.
    pub fn with_token(&self, token: &str) -> Result<Client, Error> {
        Ok(Client { http: self.http.with_token(token)?, ..self.clone() })
    }

    pub fn network(&self) -> &Arc<Network> {
        self.config.verifier.network()
    }

    /// Sends an operation until it has a final answer or patience runs out.
    ///
    /// A `committed` or `refused` outcome has been verified. `pending` means that a write may still take effect.
    pub async fn send(&self, request: impl Into<Request>) -> Result<Outcome, Error> {
        let (request, json) = self.prepare(request.into());
        let (json, gateways) = (Bytes::from(json), self.http.gateway_count());
        let (mut retry, mut gateway) = (Retry::new(Instant::now()), self.preferred.load(Relaxed));
        loop {
            let reply = self.http.call(gateway, "/v1/ops", Some(json.clone()), attempt_time_max(&request)).await;
            let retry_after = reply.as_ref().ok().and_then(|reply| reply.retry_after);
            let result = match reply.and_then(|reply| self.outcome_in(gateway, &reply)) {
                Ok(outcome) => self.accept_or_catch_up(gateway, &request, outcome).await,
                Err(error) => Err(error),
            };
            let Some(mut pause) = retry.after(&result, self.config.patience, Instant::now()) else {
                self.preferred.store(gateway, Relaxed);
                return retry.conclude(&request, result);
            };
            // `Retry-After` speaks for one gateway, so it matters once all have been asked.
            if let Some(asked) = retry_after.filter(|_| (retry.attempts as usize).is_multiple_of(gateways)) {
                pause = pause.max(asked).min(retry.time_left(self.config.patience, Instant::now()));
            }
            tokio::time::sleep(pause).await;
            gateway = (gateway + 1) % gateways;
        }
    }

    /// Opens a stream, whose operations each carry a `T` of the caller's.
    pub fn stream<T>(&self) -> Stream<T> {
        Stream::new(self.clone())
    }

    /// Sends many operations with at most `window` in flight, and reports each by its position as it ends.
    pub async fn send_all(
        &self,
        requests: impl IntoIterator<Item = impl Into<Request>>,
        window: usize,
        mut ended: impl FnMut(usize, Result<Outcome, Error>),
    ) {
        let (mut stream, mut requests) = (self.stream(), requests.into_iter().enumerate());
        loop {
            for (position, request) in requests.by_ref().take(window.clamp(1, IN_FLIGHT_MAX) - stream.in_flight()) {
                stream.submit(request.into(), position).expect("the window is within the limit");
            }
            match stream.next().await {
                Some(attempt) if attempt.last => ended(attempt.call.context, attempt.conclusion()),
                Some(_) => {}
                None => return,
            }
        }
    }

    /// Fetches a route such as `/v1/status` from the first gateway that answers. Nothing certifies the answer.
    pub async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T, Error> {
        let (first, gateways) = (self.preferred.load(Relaxed), self.http.gateway_count());
        let mut result = self.get_from(first, path).await;
        for step in 1..gateways {
            if result.is_err() {
                result = self.get_from((first + step) % gateways, path).await;
            }
        }
        result
    }

    /// The partition's validator sets, brought up to date and verified.
    pub async fn sets(&self, partition: PartitionId) -> Result<Sets, Error> {
        self.adopt(&self.get(&self.sets_path(partition)).await?)?;
        Ok(Sets::clone(&self.config.verifier.sets(partition)))
    }

    async fn get_from<T: DeserializeOwned>(&self, gateway: usize, path: &str) -> Result<T, Error> {
        let reply = self.http.call(gateway, path, None, GET_WAIT_MAX).await?;
        if reply.status.is_success() {
            return serde_json::from_slice(&reply.body).map_err(|error| self.http.unreachable(gateway, error));
        }
        let message = self.outcome_in(gateway, &reply)?.error.map(|error| error.message).unwrap_or_default();
        Err(Error::Rejected { status: reply.status.as_u16(), message })
    }

    fn sets_path(&self, partition: PartitionId) -> String {
        format!("/v1/sets?partition={}", self.network().partition_name(partition).replace('+', "%2B"))
    }

    fn adopt(&self, handovers: &SetHistory) -> Result<(), Error> {
        Ok(self.config.verifier.adopt(handovers).map_err(VerifyError::Proof)?)
    }

    /// Learns the partition's handovers from the gateway whose certificate needs them.
    pub(crate) async fn catch_up(&self, gateway: usize, partition: PartitionId) -> Result<(), Error> {
        self.adopt(&self.get_from(gateway, &self.sets_path(partition)).await?)
    }

    pub(crate) fn prepare(&self, mut request: Request) -> (Request, Vec<u8>) {
        self.config.read_tokens.attach(&mut request);
        let mut json = Vec::with_capacity(if request.op.is_read() { 256 } else { 512 });
        serde_json::to_writer(&mut json, &request).expect("a request can be written as JSON");
        (request, json)
    }

    pub(crate) fn outcome_in(&self, gateway: usize, reply: &Reply) -> Result<Outcome, Error> {
        let garbled =
            |error| self.http.unreachable(gateway, format!("HTTP {} without an outcome: {error}", reply.status));
        serde_json::from_slice(&reply.body).map_err(garbled)
    }

    async fn accept_or_catch_up(
        &self,
        gateway: usize,
        request: &Request,
        mut outcome: Outcome,
    ) -> Result<Outcome, Error> {
        let mut verdict = self.accept(request, &mut outcome);
        if let Some(partition) = self.lagging_partition(&request.op, &verdict) {
            self.catch_up(gateway, partition).await?;
            verdict = self.accept(request, &mut outcome);
        }
        Ok(verdict.map(|()| outcome)?)
    }

    /// The partition whose newer handovers might change this verdict.
    pub(crate) fn lagging_partition(&self, op: &Operation, verdict: &Result<(), VerifyError>) -> Option<PartitionId> {
        let unknown_set = matches!(verdict, Err(VerifyError::Proof(ProofError::UnknownSet(_))));
        unknown_set.then(|| op.partition(self.network()).ok())?
    }

    /// Verifies whatever an answer claims to have settled, and remembers its token.
    pub(crate) fn accept(&self, request: &Request, outcome: &mut Outcome) -> Result<(), VerifyError> {
        match outcome.status {
            Status::Pending | Status::Error => return Ok(()),
            Status::Ok if request.op.is_read() => {}
            _ => self.config.verifier.verify(outcome, Some(&request.op))?,
        }
        if outcome.assurance == Some(Assurance::Overlap) && request.assurance != Some(Assurance::Overlap) {
            return Err(VerifyError::Assurance);
        }
        if let Some(Author::Account(named)) = outcome.certificate.as_ref().map(|certificate| &certificate.author)
            && self.config.account.as_ref().is_some_and(|account| account != named)
        {
            return Err(VerifyError::Outcome("it is another account's"));
        }
        outcome.token.iter().for_each(|token| self.config.read_tokens.note(token));
        Ok(())
    }
}
