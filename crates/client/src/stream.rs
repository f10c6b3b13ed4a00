//! Many operations in flight over `/v1/stream`, each retried and verified like a single one.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use chimera_ops::{Outcome, Request, Status};
use chimera_types::Hash;
use tokio::sync::mpsc;
use tokio::time::{Interval, MissedTickBehavior};

use crate::client::{encode, is_behind};
use crate::feed::FeedStart;
use crate::http::Lines;
use crate::link::{Event, Events, Link, LinkId};
use crate::retry::{Retry, attempt_time_max};
use crate::tokens::Attached;
use crate::turn::{Tour, calls_for_reconnecting};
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
    tour: Tour,
    start: FeedStart,
}

#[derive(Default, Clone)]
struct Gateway {
    /// The connection that takes new operations. Earlier ones stay until they have answered theirs.
    present: Option<LinkId>,
    /// Its last connection failed, and no new one has opened.
    lost: bool,
}

struct Connection<T> {
    link: Link,
    /// By line.
    flights: BTreeMap<u64, Flight<T>>,
    /// Answers that wait for the check of their block's proof.
    unchecked: BTreeMap<Hash, Vec<(Flight<T>, Outcome)>>,
    /// Answers that wait for handovers, in order, since a proof comes only with the first of its block.
    parked: VecDeque<(Flight<T>, Outcome)>,
}

impl<T> Connection<T> {
    fn is_idle(&self) -> bool {
        self.flights.is_empty() && self.unchecked.is_empty() && self.parked.is_empty()
    }
}

/// Operations start at the gateway at which [`Client::send`] would. Nothing moves unless [`Stream::next`] is being awaited.
pub struct Stream<T> {
    client: Client,
    gateways: Vec<Gateway>,
    connections: BTreeMap<LinkId, Connection<T>>,
    /// Where every operation starts, if the client's turn doesn't decide that.
    home: Option<usize>,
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
        let mut tick = tokio::time::interval(TICK);
        tick.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut stream = Stream {
            gateways: vec![Gateway::default(); client.http.gateway_count()],
            connections: BTreeMap::new(),
            home: None,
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
        stream.connection(stream.client.turns.begin(false).first);
        stream
    }

    /// Starts every operation at the first gateway that takes a connection, as so many separate clients would.
    /// A load generator thereby keeps its load on a gateway that fails to serve it.
    pub fn always_from_first_gateway(self) -> Stream<T> {
        Stream { home: Some(0), ..self }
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
        let attached = self.client.prepare(&mut request);
        let (tour, start) = (self.client.turns.begin(request.op.is_read()), FeedStart::of(&request));
        let (call, sent) = (Arc::new(Call { json: encode(&request), request, context }), Instant::now());
        let first = self.home.unwrap_or(tour.first);
        self.launch(first, Flight { call, retry: Retry::new(sent), sent, attached, drops_claims: false, tour, start });
        Ok(())
    }

    /// Ends every operation in flight with a last, lost attempt. Writes among them may still take effect.
    pub fn give_up(&mut self) {
        let patience = std::mem::take(&mut self.patience);
        for (gateway, flight) in std::mem::take(&mut self.retries).into_values() {
            self.launch(gateway, Flight { sent: Instant::now(), ..flight });
        }
        while let Some(&id) = self.connections.keys().next() {
            self.close(id, Err(self.client.http.unreachable(id.gateway, "the client gave up")));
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
            self.connections.values_mut().for_each(|connection| connection.link.flush());
            tokio::select! {
                Some((id, event)) = self.events.1.recv() => self.on_event(id, event),
                _ = self.tick.tick() => self.on_tick(),
            }
        }
        self.try_next()
    }

    fn connection(&mut self, gateway: usize) -> &mut Connection<T> {
        let id = *self.gateways[gateway].present.get_or_insert_with(|| {
            self.serial += 1;
            LinkId { gateway, serial: self.serial }
        });
        self.connections.entry(id).or_insert_with(|| Connection {
            link: Link::open(self.client.clone(), id, self.events.0.clone()),
            flights: BTreeMap::new(),
            unchecked: BTreeMap::new(),
            parked: VecDeque::new(),
        })
    }

    fn of_event(&mut self, id: LinkId) -> &mut Connection<T> {
        self.connections.get_mut(&id).expect("the events of closed connections are dropped")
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
        let stand_in = flight.start.stand_in(&flight.call.request).map(|request| encode(&request));
        let Connection { link, flights, .. } = self.connection(gateway);
        let line = link.write(stand_in.as_ref().unwrap_or(&flight.call.json), attempt_time_max(&flight.call.request));
        flights.insert(line, flight);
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
        self.connections
            .retain(|&id, connection| self.gateways[id.gateway].present == Some(id) || !connection.is_idle());
        let overdue = |flight: &Flight<T>| now - flight.sent > attempt_time_max(&flight.call.request);
        let silent = self.connections.iter().filter(|(_, connection)| connection.flights.values().any(overdue));
        for id in Vec::from_iter(silent.map(|(&id, _)| id)) {
            self.close(id, Err(self.client.http.unreachable(id.gateway, "silent for longer than wait_ms")));
        }
        for gateway in 0..self.gateways.len() {
            if self.gateways[gateway].lost {
                self.connection(gateway);
            }
        }
    }

    fn on_event(&mut self, id: LinkId, event: Event) {
        if !self.connections.contains_key(&id) {
            return;
        }
        let handled = match event {
            Event::Opened => {
                self.gateways[id.gateway].lost = false;
                Ok(())
            }
            Event::Lines(lines) => Lines::split(&lines).try_for_each(|line| self.on_line(id, line)),
            Event::Answer(number, outcome) => self.on_answer(id, number, *outcome),
            Event::Checked(block) => self.on_checked(id, block),
            Event::Closed(end) => {
                // A gateway that drains has answered these, and they need no other attempt.
                let blocks = Vec::from_iter(self.of_event(id).unchecked.keys().copied());
                let judged = blocks.into_iter().try_for_each(|block| self.on_checked(id, block));
                return self.close(id, judged.and(*end));
            }
            Event::CaughtUp(fetched) => fetched.and_then(|()| self.on_caught_up(id)),
        };
        if let Err(error) = handled {
            self.close(id, Err(error));
        }
    }

    fn on_line(&mut self, id: LinkId, line: &[u8]) -> Result<(), Error> {
        let (number, outcome) = self.client.http.outcome_in_line(id.gateway, line)?;
        if !self.of_event(id).flights.contains_key(&number) {
            return Err(self.client.http.stray(id.gateway, line));
        }
        self.on_answer(id, number, outcome)
    }

    fn on_answer(&mut self, id: LinkId, number: u64, outcome: Outcome) -> Result<(), Error> {
        let Some(flight) = self.of_event(id).flights.remove(&number) else { return Ok(()) };
        if let Some((certificate, Connection { link, unchecked, .. })) =
            outcome.certificate.as_ref().zip(self.connections.get_mut(&id))
        {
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
        let mut waiting = self.of_event(id).unchecked.remove(&block).into_iter().flatten();
        let judged = waiting.by_ref().try_for_each(|(flight, outcome)| self.judge(id, flight, outcome, true));
        self.of_event(id).parked.extend(waiting);
        judged
    }

    /// Ends the attempt or parks it. An answer that is not believable ends the connection too.
    fn judge(&mut self, id: LinkId, flight: Flight<T>, mut outcome: Outcome, may_park: bool) -> Result<(), Error> {
        if outcome.is_final() && !self.of_event(id).parked.is_empty() {
            self.of_event(id).parked.push_back((flight, outcome));
            return Ok(());
        }
        let verdict = self.client.accept(&flight.call.request, flight.retry.started, &mut outcome);
        if may_park && is_behind(&verdict) {
            let (client, events, op) = (self.client.clone(), self.events.0.clone(), flight.call.request.op.clone());
            tokio::spawn(async move {
                let _ = events.send((id, Event::CaughtUp(client.catch_up(id.gateway, &op, &verdict).await))).await;
            });
            self.of_event(id).parked.push_back((flight, outcome));
            return Ok(());
        }
        self.end(id.gateway, flight, verdict.clone().map(|()| outcome).map_err(Error::from));
        verdict.map_err(|_| self.client.http.unreachable(id.gateway, "dropped for an answer that is not believable"))
    }

    /// The first parked answer has had its chance. Later ones may need yet other handovers.
    fn on_caught_up(&mut self, id: LinkId) -> Result<(), Error> {
        let mut waiting = std::mem::take(&mut self.of_event(id).parked).into_iter();
        let mut judge = |(nth, (flight, outcome))| self.judge(id, flight, outcome, nth > 0);
        let judged = waiting.by_ref().enumerate().try_for_each(&mut judge);
        self.of_event(id).parked.extend(waiting);
        judged
    }

    fn close(&mut self, id @ LinkId { gateway, .. }: LinkId, end: Result<Outcome, Error>) {
        // A refused stream's body is the only outcome that was not verified, so it may be nothing but an error.
        let end = end.and_then(|outcome| match outcome.status {
            Status::Error => Ok(outcome),
            _ => Err(self.client.http.unreachable(gateway, "it refused the stream without an error")),
        });
        let Some(Connection { flights, unchecked, parked, .. }) = self.connections.remove(&id) else { return };
        if self.gateways[gateway].present.is_none_or(|present| present == id) {
            self.gateways[gateway] = Gateway { present: None, lost: true };
        }
        let answered = parked.into_iter().chain(unchecked.into_values().flatten());
        for flight in answered.map(|(flight, _)| flight).chain(flights.into_values()) {
            self.end(gateway, flight, end.clone());
        }
    }

    fn reconnect(&mut self, gateway: usize) {
        let http = &self.client.http;
        http.reconnect(gateway);
        self.gateways[gateway]
            .present
            .take_if(|id| http.has_reconnected_since(gateway, self.connections[id].link.opened));
    }

    fn end(&mut self, gateway: usize, mut flight: Flight<T>, result: Result<Outcome, Error>) {
        let (done, gateways) = (Instant::now(), self.gateways.len());
        flight.tour.note(gateway, &result);
        if result.as_ref().is_ok_and(|answer| flight.start.learn(answer)) {
            return self.launch(gateway, Flight { sent: done, ..flight });
        }
        if calls_for_reconnecting(&result) {
            self.reconnect(gateway);
        }
        let Flight { call, retry, sent, attached, drops_claims, .. } = &mut flight;
        let mut pause = retry.after(&result, self.patience, done);
        pause.take_if(|pause| !retry.can_afford(&self.client.budget, &call.request.op, &result, *pause));
        if !*drops_claims && retry.is_out_of_reach(*attached, &result, gateways, pause.is_none()) {
            self.client.config.read_tokens.drop_claims(&mut call.request.clone(), *attached);
            (pause, *drops_claims) = (retry.restart(self.patience, done), true);
        }
        let attempt = Attempt { call: call.clone(), sent: *sent, done, result, last: pause.is_none(), retry: *retry };
        match pause {
            Some(pause) => {
                self.serial += 1;
                self.retries.insert((done + pause, self.serial), (gateway + 1, flight));
            }
            None => self.client.turns.end(&flight.tour, gateway, gateways, &attempt.result),
        }
        self.ended.push_back(attempt);
    }
}
