//! Many operations in flight over `/v1/stream`, each retried and verified like a single one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use chimera_ops::{Outcome, Request, Status};
use chimera_types::Hash;
use tokio::sync::mpsc;
use tokio::time::{Interval, MissedTickBehavior};

use crate::client::{encode, is_behind};
use crate::http::Lines;
use crate::link::{Event, Events, Link, LinkId};
use crate::retry::{Retry, attempt_time_max};
use crate::tokens::Attached;
use crate::{Client, Error};

/// The most operations that one stream holds.
pub const IN_FLIGHT_MAX: usize = 1 << 18;
const EVENTS_QUEUED_MAX: usize = 256;
/// How often retries are started.
const TICK: Duration = Duration::from_millis(20);
/// How often silent gateways are dropped, and lost ones dialled again.
const SWEEP_EVERY: Duration = Duration::from_millis(500);

/// A submitted operation.
#[derive(Debug)]
pub struct Call<T> {
    /// With the read token that the client added.
    pub request: Request,
    /// The request as it is sent.
    pub json: Vec<u8>,
    pub context: T,
}

/// One try at one gateway, and how it ended.
#[derive(Debug)]
pub struct Attempt<T> {
    pub call: Arc<Call<T>>,
    pub sent: Instant,
    /// When the answer had been verified.
    pub done: Instant,
    pub result: Result<Outcome, Error>,
    /// Whether the operation has left the stream. Otherwise another attempt follows.
    pub last: bool,
    retry: Retry,
}

impl<T> Attempt<T> {
    pub fn is_first(&self) -> bool {
        self.retry.attempts == 1
    }

    /// What [`Client::send`] would return if this were its last attempt.
    pub fn conclusion(self) -> Result<Outcome, Error> {
        self.retry.conclude(&self.call.request, self.result)
    }
}

struct Flight<T> {
    call: Arc<Call<T>>,
    retry: Retry,
    sent: Instant,
    attached: Attached,
    /// No gateway reached the attached claims, so the next attempt goes without them.
    drops_claims: bool,
}

struct Gateway<T> {
    link: Option<Link>,
    /// Its last connection failed, and no new one has opened.
    lost: bool,
    /// By line.
    flights: BTreeMap<u64, Flight<T>>,
    /// Answers that wait for the check of their block's proof.
    unchecked: BTreeMap<Hash, Vec<(Flight<T>, Outcome)>>,
    /// Answers that wait for handovers, in order, since a proof comes only with the first of its block.
    parked: VecDeque<(Flight<T>, Outcome)>,
}

/// Operations go to the first gateway that works. Nothing moves unless [`Stream::next`] is being awaited.
pub struct Stream<T> {
    client: Client,
    gateways: Vec<Gateway<T>>,
    events: (Events, mpsc::Receiver<(LinkId, Event)>),
    /// By when they start and a serial number, with the first gateway to consider.
    retries: BTreeMap<(Instant, u64), (usize, Flight<T>)>,
    ended: VecDeque<Attempt<T>>,
    in_flight: usize,
    patience: Duration,
    serial: u64,
    tick: Interval,
    swept: Instant,
}

impl<T> Stream<T> {
    pub(crate) fn new(client: Client) -> Stream<T> {
        let gateway = |_| Gateway {
            link: None,
            lost: false,
            flights: BTreeMap::new(),
            unchecked: BTreeMap::new(),
            parked: VecDeque::new(),
        };
        let mut tick = tokio::time::interval(TICK);
        tick.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut stream = Stream {
            gateways: (0..client.http.gateway_count()).map(gateway).collect(),
            patience: client.config.patience,
            client,
            events: mpsc::channel(EVENTS_QUEUED_MAX),
            retries: BTreeMap::new(),
            ended: VecDeque::new(),
            in_flight: 0,
            serial: 0,
            tick,
            swept: Instant::now(),
        };
        stream.link(0);
        stream
    }

    /// The operations whose last attempt has not been returned yet.
    pub fn in_flight(&self) -> usize {
        self.in_flight
    }

    /// Adds an operation, or gives the context back if [`IN_FLIGHT_MAX`] are in flight.
    pub fn submit(&mut self, mut request: Request, context: T) -> Result<(), T> {
        if self.in_flight >= IN_FLIGHT_MAX {
            return Err(context);
        }
        self.in_flight += 1;
        let attached = self.client.config.read_tokens.attach(&mut request);
        let (call, now) = (Arc::new(Call { json: encode(&request), request, context }), Instant::now());
        self.launch(0, Flight { call, retry: Retry::new(now), sent: now, attached, drops_claims: false });
        Ok(())
    }

    /// Ends every operation in flight with a last, lost attempt. Writes among them may still take effect.
    pub fn give_up(&mut self) {
        let patience = std::mem::take(&mut self.patience);
        for (gateway, flight) in std::mem::take(&mut self.retries).into_values() {
            self.launch(gateway, Flight { sent: Instant::now(), ..flight });
        }
        for gateway in 0..self.gateways.len() {
            self.close(gateway, Err(self.client.http.unreachable(gateway, "the client gave up")));
        }
        self.patience = patience;
    }

    /// An attempt that has already ended.
    pub fn try_next(&mut self) -> Option<Attempt<T>> {
        self.ended.pop_front().inspect(|attempt| self.in_flight -= usize::from(attempt.last))
    }

    /// The next attempt to end, or `None` if nothing is in flight. Dropping the future loses nothing.
    pub async fn next(&mut self) -> Option<Attempt<T>> {
        while self.ended.is_empty() && self.in_flight > 0 {
            self.gateways.iter_mut().flat_map(|gateway| &mut gateway.link).for_each(Link::flush);
            tokio::select! {
                Some((id, event)) = self.events.1.recv() => self.on_event(id, event),
                _ = self.tick.tick() => self.on_tick(),
            }
        }
        self.try_next()
    }

    fn link(&mut self, gateway: usize) -> &mut Link {
        self.gateways[gateway].link.get_or_insert_with(|| {
            self.serial += 1;
            Link::open(self.client.clone(), LinkId { gateway, serial: self.serial }, self.events.0.clone())
        })
    }

    fn launch(&mut self, first_choice: usize, mut flight: Flight<T>) {
        // An attempt that the caller still holds must go on showing what was sent.
        if flight.drops_claims
            && let Some(call) = Arc::get_mut(&mut flight.call)
        {
            self.client.config.read_tokens.drop_claims(&mut call.request, std::mem::take(&mut flight.attached));
            (call.json, flight.drops_claims) = (encode(&call.request), false);
        }
        let count = self.gateways.len();
        let mut choices = (first_choice..first_choice + count).map(|choice| choice % count);
        let gateway = choices.find(|&choice| !self.gateways[choice].lost).unwrap_or(first_choice % count);
        let line = self.link(gateway).write(&flight.call.json, attempt_time_max(&flight.call.request));
        self.gateways[gateway].flights.insert(line, flight);
    }

    fn on_tick(&mut self) {
        let now = Instant::now();
        while let Some(entry) = self.retries.first_entry().filter(|entry| entry.key().0 <= now) {
            let (gateway, flight) = entry.remove();
            self.launch(gateway, Flight { sent: now, ..flight });
        }
        if now - self.swept < SWEEP_EVERY {
            return;
        }
        self.swept = now;
        for gateway in 0..self.gateways.len() {
            let overdue = |flight: &Flight<T>| now - flight.sent > attempt_time_max(&flight.call.request);
            if self.gateways[gateway].flights.values().any(overdue) {
                self.close(gateway, Err(self.client.http.unreachable(gateway, "silent for longer than wait_ms")));
            } else if self.gateways[gateway].lost {
                self.link(gateway);
            }
        }
    }

    fn on_event(&mut self, id: LinkId, event: Event) {
        let gateway = id.gateway;
        if self.gateways[gateway].link.as_ref().is_none_or(|link| link.id != id) {
            return;
        }
        let handled = match event {
            Event::Opened => {
                self.gateways[gateway].lost = false;
                Ok(())
            }
            Event::Lines(lines) => Lines::split(&lines).try_for_each(|line| self.on_line(id, line)),
            Event::Answer(number, outcome) => self.on_answer(id, number, *outcome),
            Event::Checked(block) => self.on_checked(id, block),
            Event::Closed(end) => {
                // A gateway that drains has answered these, and they need no other attempt.
                let blocks = Vec::from_iter(self.gateways[gateway].unchecked.keys().copied());
                let judged = blocks.into_iter().try_for_each(|block| self.on_checked(id, block));
                return self.close(gateway, judged.and(*end));
            }
            Event::CaughtUp(fetched) => fetched.and_then(|()| self.on_caught_up(id)),
        };
        if let Err(error) = handled {
            self.close(gateway, Err(error));
        }
    }

    fn on_line(&mut self, id: LinkId, line: &[u8]) -> Result<(), Error> {
        let (number, outcome) = self.client.http.outcome_in_line(id.gateway, line)?;
        if !self.gateways[id.gateway].flights.contains_key(&number) {
            return Err(self.client.http.stray(id.gateway, line));
        }
        self.on_answer(id, number, outcome)
    }

    fn on_answer(&mut self, id: LinkId, number: u64, outcome: Outcome) -> Result<(), Error> {
        let Some(flight) = self.gateways[id.gateway].flights.remove(&number) else { return Ok(()) };
        let Gateway { link, unchecked, .. } = &mut self.gateways[id.gateway];
        if let Some((certificate, link)) = outcome.certificate.as_ref().zip(link.as_ref()) {
            let block = certificate.block;
            let is_new = || !unchecked.contains_key(&block) && !self.client.config.verifier.has_proof_of(block);
            if let Some(proof) = certificate.proof.as_ref().filter(|_| is_new()) {
                link.check(&self.client, block, proof.clone(), self.events.0.clone());
                unchecked.insert(block, Vec::new());
            }
            if let Some(waiting) = unchecked.get_mut(&block) {
                waiting.push((flight, outcome));
                return Ok(());
            }
        }
        self.judge(id, flight, outcome, true)
    }

    fn on_checked(&mut self, id: LinkId, block: Hash) -> Result<(), Error> {
        let mut waiting = self.gateways[id.gateway].unchecked.remove(&block).into_iter().flatten();
        let judged = waiting.by_ref().try_for_each(|(flight, outcome)| self.judge(id, flight, outcome, true));
        self.gateways[id.gateway].parked.extend(waiting);
        judged
    }

    /// Ends the attempt or parks it. An answer that is not believable ends the connection too.
    fn judge(&mut self, id: LinkId, flight: Flight<T>, mut outcome: Outcome, may_park: bool) -> Result<(), Error> {
        let parked = &mut self.gateways[id.gateway].parked;
        if outcome.is_final() && !parked.is_empty() {
            parked.push_back((flight, outcome));
            return Ok(());
        }
        let verdict = self.client.accept(&flight.call.request, flight.retry.started, &mut outcome);
        if may_park && is_behind(&verdict) {
            let (client, events, op) = (self.client.clone(), self.events.0.clone(), flight.call.request.op.clone());
            tokio::spawn(async move {
                let _ = events.send((id, Event::CaughtUp(client.catch_up(id.gateway, &op, &verdict).await))).await;
            });
            parked.push_back((flight, outcome));
            return Ok(());
        }
        self.end(id.gateway, flight, verdict.clone().map(|()| outcome).map_err(Error::from));
        verdict.map_err(|_| self.client.http.unreachable(id.gateway, "dropped for an answer that is not believable"))
    }

    /// The first parked answer has had its chance. Later ones may need yet other handovers.
    fn on_caught_up(&mut self, id: LinkId) -> Result<(), Error> {
        let mut waiting = std::mem::take(&mut self.gateways[id.gateway].parked).into_iter();
        let mut judge = |(nth, (flight, outcome))| self.judge(id, flight, outcome, nth > 0);
        let judged = waiting.by_ref().enumerate().try_for_each(&mut judge);
        self.gateways[id.gateway].parked.extend(waiting);
        judged
    }

    fn close(&mut self, gateway: usize, end: Result<Outcome, Error>) {
        // A refused stream's body is the only outcome that was not verified, so it may be nothing but an error.
        let end = end.and_then(|outcome| match outcome.status {
            Status::Error => Ok(outcome),
            _ => Err(self.client.http.unreachable(gateway, "it refused the stream without an error")),
        });
        let Gateway { link, lost, flights, unchecked, parked } = &mut self.gateways[gateway];
        (*link, *lost) = (None, true);
        let flights = std::mem::take(flights).into_values();
        let answered = std::mem::take(parked).into_iter().chain(std::mem::take(unchecked).into_values().flatten());
        for flight in answered.map(|(flight, _)| flight).chain(flights) {
            self.end(gateway, flight, end.clone());
        }
    }

    fn end(&mut self, gateway: usize, flight: Flight<T>, result: Result<Outcome, Error>) {
        let (Flight { call, mut retry, sent, attached, mut drops_claims }, done) = (flight, Instant::now());
        let mut pause = retry.after(&result, self.patience, done);
        if attached.has_claims && !drops_claims && retry.is_out_of_reach(&result, self.gateways.len(), pause.is_none())
        {
            self.client.config.read_tokens.drop_claims(&mut call.request.clone(), attached);
            (pause, drops_claims) = (retry.restart(self.patience, done), true);
        }
        if let Some(pause) = pause {
            self.serial += 1;
            let flight = Flight { call: call.clone(), retry, sent, attached, drops_claims };
            self.retries.insert((done + pause, self.serial), (gateway + 1, flight));
        }
        self.ended.push_back(Attempt { call, sent, done, result, last: pause.is_none(), retry });
    }
}
