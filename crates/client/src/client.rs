//! One operation at a time, and the checks that every answer goes through.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use chimera_ops::{ErrorCode, Expected, OpError, Operation, Outcome, Request, Status, VerifyError};
use chimera_types::{Network, PartitionId, ProofError};
use futures_util::StreamExt;
use serde::de::DeserializeOwned;

use crate::combiner::Combiner;
use crate::feed::FeedStart;
use crate::http::Http;
use crate::lane::Lane;
use crate::retry::{Budget, Retry, attempt_time_max};
use crate::tokens::{Attached, name_new_ledgers};
use crate::turn::{Turns, calls_for_reconnecting};
use crate::{Config, Error, IN_FLIGHT_MAX, Stream, Verifier, lock};

const GET_WAIT_MAX: Duration = Duration::from_secs(10);

/// When the last fetch of one partition's handovers from one gateway began, and how it ended. It is locked during the next.
type CatchUp = tokio::sync::Mutex<Option<(Instant, Result<(), Error>)>>;
/// By gateway, and by partition if that is known.
type CatchUps = Mutex<HashMap<(usize, Option<PartitionId>), Arc<CatchUp>>>;

/// Cheap to clone. Use it and its clones on one Tokio runtime, which runs their connections.
#[derive(Clone)]
pub struct Client {
    pub(crate) config: Arc<Config>,
    pub(crate) http: Http,
    pub(crate) combiner: Combiner,
    catch_ups: Arc<CatchUps>,
    pub(crate) turns: Arc<Turns>,
    pub(crate) budget: Arc<Budget>,
}

impl Client {
    pub fn new(config: Config) -> Result<Client, Error> {
        let (http, catch_ups, turns) = (Http::new(&config)?, Arc::default(), Arc::default());
        Ok(Client {
            combiner: Combiner::new(http.clone()),
            http,
            config: Arc::new(config),
            catch_ups,
            turns,
            budget: Arc::default(),
        })
    }

    /// The same client with another bearer token, such as an operator's.
    pub fn with_token(&self, token: &str) -> Result<Client, Error> {
        let http = self.http.with_token(token)?;
        Ok(Client { combiner: Combiner::new(http.clone()), http, ..self.clone() })
    }

    /// The same client, with another time for which a request keeps trying.
    pub fn with_patience(&self, patience: Duration) -> Client {
        Client { config: Arc::new(Config { patience, ..Config::clone(&self.config) }), ..self.clone() }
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
        let (request, started) = (request.into(), Instant::now());
        let mut start = FeedStart::of(&request);
        while let Some(stand_in) = start.stand_in(&request) {
            let page = self.insist(stand_in, started).await?;
            if !start.learn(&page) {
                return Ok(page);
            }
        }
        self.insist(request, started).await
    }

    async fn insist(&self, mut request: Request, started: Instant) -> Result<Outcome, Error> {
        let mut attached = self.prepare(&mut request);
        let (mut json, gateways) = (Bytes::from(encode(&request)), self.http.gateway_count());
        let (mut retry, mut tour) = (Retry::new(started), self.turns.begin(request.op.is_read()));
        let mut gateway = tour.first;
        loop {
            let (answer, mut retry_after) =
                self.combiner.post(Lane::of(gateway, &request), json.clone(), attempt_time_max(&request)).await;
            let result = match answer {
                Ok(outcome) => self.accept_or_catch_up(gateway, &request, retry.started, outcome).await,
                Err(error) => Err(error),
            };
            tour.note(gateway, &result);
            if calls_for_reconnecting(&result) {
                self.http.reconnect(gateway);
            }
            let mut pause = retry.after(&result, self.config.patience, Instant::now());
            pause.take_if(|pause| !retry.can_afford(&self.budget, &request.op, &result, *pause));
            if retry.is_out_of_reach(attached, &result, gateways, pause.is_none()) {
                self.config.read_tokens.drop_claims(&mut request, std::mem::take(&mut attached));
                (json, retry_after) = (encode(&request).into(), None);
                pause = retry.restart(self.config.patience, Instant::now());
            }
            let Some(mut pause) = pause else {
                self.turns.end(&tour, gateway, gateways, &result);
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

    /// Adds to a read's `after` what its answer must account for.
    pub(crate) fn prepare(&self, request: &mut Request) -> Attached {
        name_new_ledgers(request, self.network());
        self.config.read_tokens.attach(request)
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
        let (first, gateways) = (self.turns.begin(true).first, self.http.gateway_count());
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
            // Calls share a fetch, but only from one gateway, so a slow one holds up no call to another.
            let (answered, key) = (Instant::now(), (gateway, request.op.partition(self.network()).ok()));
            let catch_up = lock(&self.catch_ups).entry(key).or_default().clone();
            let mut last = catch_up.lock().await;
            verdict = self.accept(request, sent, &mut outcome);
            if is_behind(&verdict) {
                if last.as_ref().is_none_or(|(began, _)| *began < answered) {
                    *last = Some((Instant::now(), self.catch_up(gateway, &request.op, &verdict).await));
                }
                last.iter().try_for_each(|(_, fetched)| fetched.clone())?;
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
        let old = if let Operation::Book(book) = op { book.old_partition(self.network()).ok().flatten() } else { None };
        let own = op.partition(self.network()).ok();
        for partition in own.into_iter().chain(old.filter(|&old| Some(old) != own)) {
            self.follow(Some(gateway), partition).await?;
        }
        Ok(())
    }

    /// Verifies whatever an answer claims to have settled, and remembers its token. `sent` is when the call began.
    pub(crate) fn accept(&self, request: &Request, sent: Instant, outcome: &mut Outcome) -> Result<(), VerifyError> {
        let Config { verifier, account, read_tokens, .. } = &*self.config;
        outcome.line = None;
        match outcome.status {
            // Nothing proves such an answer, so it keeps nothing that could be taken for a result.
            Status::Pending | Status::Error => {
                let Outcome { key, partition, status, error, reason, passed_over, token, .. } = std::mem::take(outcome);
                *outcome = Outcome { key, partition, status, error, reason, passed_over, ..Outcome::default() };
                if outcome.key.as_deref().is_some_and(|key| Some(key) != request.op.key()) {
                    return Err(VerifyError::Operation);
                }
                if let Some(error) =
                    outcome.error.as_mut().filter(|error| request.op.is_beyond_node(error, verifier.network()))
                {
                    *error = OpError::new(
                        ErrorCode::PartitionUnavailable,
                        "the gateway lacks an addition to the network; install the directory there",
                    );
                }
                let is_explained = (status == Status::Error) == outcome.error.is_some();
                if !is_explained {
                    return Err(VerifyError::Outcome("its status and error disagree"));
                }
                let is_loss = outcome.error.as_ref().is_some_and(|error| error.code == ErrorCode::CursorPruned);
                if let Some(token) = token.filter(|_| is_loss && request.op.is_read()) {
                    read_tokens.note_loss(&token, &request.after);
                }
                return Ok(());
            }
            Status::Ok if request.op.is_read() => outcome.certificate = None,
            _ => {
                // One client may send for both an account and an operator.
                let account = account.as_deref().filter(|_| request.op.operator().is_none());
                verifier.verify(outcome, Expected { account, ..request.into() })?
            }
        }
        let retired = outcome.parts().flat_map(|part| &part.certificate).find(|one| verifier.had_retired(one, sent));
        if let Some(certificate) = retired {
            if !certificate.proof.as_ref().is_some_and(|proof| proof.header.draft.partition.is_opened()) {
                return Err(VerifyError::Retired);
            }
            // Such a partition hands over just after its base chain, which is all that a client follows. So this may well be
            // true, and a repeat will have the new set's word for it.
            *outcome = Outcome { key: outcome.key.take(), partition: outcome.partition.take(), ..Outcome::default() };
            return Ok(());
        }
        read_tokens.learn_of(verifier.network());
        if outcome.parts().any(|part| !read_tokens.note_answer(part) && part.is_ahead_of(verifier.network())) {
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
