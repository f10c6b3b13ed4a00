//! One operation at a time, and the checks that every answer goes through.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use chimera_ops::{Expected, Operation, Outcome, Request, Status, VerifyError};
use chimera_types::{Network, ProofError};
use futures_util::StreamExt;
use serde::de::DeserializeOwned;

use crate::combiner::Combiner;
use crate::http::Http;
use crate::retry::{Retry, attempt_time_max};
use crate::{Config, Error, IN_FLIGHT_MAX, Stream, Verifier};

const GET_WAIT_MAX: Duration = Duration::from_secs(10);
const CATCH_UP_TURN_MAX: Duration = Duration::from_secs(1);

/// Cheap to clone. Use it and its clones on one Tokio runtime, which runs their connections.
#[derive(Clone)]
pub struct Client {
    pub(crate) config: Arc<Config>,
    pub(crate) http: Http,
    pub(crate) combiner: Combiner,
    /// Held while handovers are fetched, so that concurrent calls fetch them once.
    catching_up: Arc<tokio::sync::Mutex<()>>,
    /// The gateway that last gave a final answer.
    preferred: Arc<AtomicUsize>,
}

impl Client {
    pub fn new(config: Config) -> Result<Client, Error> {
        let (http, catching_up, preferred) = (Http::new(&config)?, Arc::default(), Arc::default());
        Ok(Client { combiner: Combiner::new(http.clone()), http, config: Arc::new(config), catching_up, preferred })
    }

    /// The same client with another bearer token, such as an operator's.
    pub fn with_token(&self, token: &str) -> Result<Client, Error> {
        let http = self.http.with_token(token)?;
        Ok(Client { combiner: Combiner::new(http.clone()), http, ..self.clone() })
    }

    pub fn verifier(&self) -> &Arc<Verifier> {
        &self.config.verifier
    }

    pub fn network(&self) -> &Arc<Network> {
        self.config.verifier.network()
    }

    /// Sends an operation until it has a final answer or patience runs out.
    ///
    /// A `committed` or `refused` outcome has been verified. `pending` means that a write may still take effect.
    /// Concurrent calls share requests to the gateway, and the check of each block's signature.
    pub async fn send(&self, request: impl Into<Request>) -> Result<Outcome, Error> {
        let mut request = request.into();
        let mut attached = self.config.read_tokens.attach(&mut request);
        let (mut json, gateways) = (Bytes::from(encode(&request)), self.http.gateway_count());
        let (mut retry, mut gateway) = (Retry::new(Instant::now()), self.preferred.load(Relaxed));
        loop {
            let (answer, mut retry_after) = self.combiner.post(gateway, json.clone(), attempt_time_max(&request)).await;
            let result = match answer {
                Ok(outcome) => self.accept_or_catch_up(gateway, &request, retry.started, outcome).await,
                Err(error) => Err(error),
            };
            let mut pause = retry.after(&result, self.config.patience, Instant::now());
            if attached.has_claims && retry.is_out_of_reach(&result, gateways, pause.is_none()) {
                self.config.read_tokens.drop_claims(&mut request, std::mem::take(&mut attached));
                (json, retry_after) = (encode(&request).into(), None);
                pause = retry.restart(self.config.patience, Instant::now());
            }
            let Some(mut pause) = pause else {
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
        let calls =
            requests.into_iter().enumerate().map(async |(position, request)| (position, self.send(request).await));
        let mut results = futures_util::stream::iter(calls).buffer_unordered(window.clamp(1, IN_FLIGHT_MAX));
        while let Some((position, result)) = results.next().await {
            ended(position, result);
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

    pub(crate) async fn get_from<T: DeserializeOwned>(&self, gateway: usize, path: &str) -> Result<T, Error> {
        let reply = self.http.call(gateway, path, None, GET_WAIT_MAX).await?;
        if reply.status.is_success() {
            return serde_json::from_slice(&reply.body).map_err(|error| self.http.unreachable(gateway, error));
        }
        let message = self.http.outcome_in(gateway, &reply)?.error.map(|error| error.message).unwrap_or_default();
        Err(Error::Rejected { status: reply.status.as_u16(), message })
    }

    async fn accept_or_catch_up(
        &self,
        gateway: usize,
        request: &Request,
        sent: Instant,
        mut outcome: Outcome,
    ) -> Result<Outcome, Error> {
        let mut verdict = self.accept(request, sent, &mut outcome);
        if is_behind(&verdict) {
            // A gateway that is slow to give its handovers must not hold up the calls to others for long.
            let _turn = tokio::time::timeout(CATCH_UP_TURN_MAX, self.catching_up.lock()).await;
            verdict = self.accept(request, sent, &mut outcome);
            if is_behind(&verdict) {
                self.catch_up(gateway, &request.op, &verdict).await?;
                verdict = self.accept(request, sent, &mut outcome);
            }
        }
        Ok(verdict.map(|()| outcome)?)
    }

    /// Learns what an answer's verdict shows to be lacking, from the gateway that gave it.
    pub(crate) async fn catch_up(
        &self,
        gateway: usize,
        op: &Operation,
        verdict: &Result<(), VerifyError>,
    ) -> Result<(), Error> {
        if *verdict == Err(VerifyError::UnknownPartition) {
            self.follow_directory(Some(gateway)).await?;
        }
        match op.partition(self.network()) {
            Ok(partition) => self.follow(Some(gateway), partition).await,
            Err(_) => Ok(()),
        }
    }

    /// Verifies whatever an answer claims to have settled, and remembers its token. `sent` is when the call began.
    pub(crate) fn accept(&self, request: &Request, sent: Instant, outcome: &mut Outcome) -> Result<(), VerifyError> {
        let Config { verifier, account, read_tokens, .. } = &*self.config;
        outcome.line = None;
        match outcome.status {
            // Nothing proves such an answer, so it keeps nothing that could be taken for a result.
            Status::Pending | Status::Error => {
                let Outcome { key, partition, status, error, reason, passed_over, .. } = std::mem::take(outcome);
                *outcome = Outcome { key, partition, status, error, reason, passed_over, ..Outcome::default() };
                let is_explained = (status == Status::Error) == outcome.error.is_some();
                return if is_explained { Ok(()) } else { Err(VerifyError::Outcome("its status and error disagree")) };
            }
            Status::Ok if request.op.is_read() => outcome.certificate = None,
            _ => verifier.verify(outcome, Expected { account: account.as_deref(), ..request.into() })?,
        }
        if outcome.certificate.as_ref().is_some_and(|certificate| verifier.had_retired(certificate, sent)) {
            return Err(VerifyError::Retired);
        }
        read_tokens.learn_of(verifier.network());
        if !read_tokens.note_answer(outcome) && outcome.is_ahead_of(verifier.network()) {
            return Err(VerifyError::UnknownPartition);
        }
        Ok(())
    }
}

/// Whether newer handovers or a newer directory might change this verdict.
pub(crate) fn is_behind(verdict: &Result<(), VerifyError>) -> bool {
    matches!(verdict, Err(VerifyError::Proof(ProofError::UnknownSet(_)) | VerifyError::UnknownPartition))
}

pub(crate) fn encode(request: &Request) -> Vec<u8> {
    let mut json = Vec::with_capacity(if request.op.is_read() { 256 } else { 512 });
    serde_json::to_writer(&mut json, request).expect("a request can be written as JSON");
    json
}
