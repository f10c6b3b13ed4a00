//! Shares out the API's connections, so that clients can use up neither the process's files, nor its memory, nor the
//! room for its health checks. A connection is *anonymous* until a valid token comes on it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use chimera_admission::Client;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore};

use crate::budget::{Budget, Holder};

const CLIENTS_MAX: usize = 8_192;
/// The connections that clients with a token can never take.
const ANONYMOUS_MIN: usize = 256;
/// What the requests and unread answers of all clients may take, and those of all anonymous connections.
const CLIENTS_BYTES_MAX: usize = 1 << 30;
const ANONYMOUS_BYTES_MAX: usize = 64 << 20;

pub struct Seats {
    free: Arc<Semaphore>,
    clients_max: usize,
    clients_budget: Arc<Budget>,
    anonymous_budget: Arc<Budget>,
    opened: Instant,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    arrivals: u64,
    /// By order of arrival.
    anonymous: BTreeMap<u64, Arc<Signals>>,
    /// The anonymous ones that have had an answer over HTTP/2.
    multiplexed: BTreeSet<u64>,
    clients: BTreeMap<u64, Arc<Signals>>,
}

#[derive(Default)]
struct Signals {
    is_client: AtomicBool,
    /// When its last request came, or the greatest value once it has been asked to leave.
    used_ms: AtomicU64,
    holder: Arc<Holder>,
    asked_to_leave: Notify,
}

/// One connection's place. It is free again when the last clone is dropped.
pub struct Seat {
    seats: Arc<Seats>,
    number: u64,
    signals: Arc<Signals>,
    _permit: OwnedSemaphorePermit,
}

impl Seats {
    /// Half of the process's files are left for its logs and peers.
    pub fn new() -> Arc<Seats> {
        let files = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
        let total = (files / 2).min(CLIENTS_MAX + ANONYMOUS_MIN);
        let clients_max = total - ANONYMOUS_MIN.min(total / 4);
        if clients_max < CLIENTS_MAX {
            tracing::info!(files, connections = clients_max, "the limit on open files limits the API's connections");
        }
        let free = Arc::new(Semaphore::new(total));
        let [clients_budget, anonymous_budget] = [CLIENTS_BYTES_MAX, ANONYMOUS_BYTES_MAX].map(Budget::new);
        Arc::new(Seats {
            free,
            clients_max,
            clients_budget,
            anonymous_budget,
            opened: Instant::now(),
            state: Mutex::default(),
        })
    }

    /// Closes the oldest anonymous connection if there is no other room.
    pub async fn take(self: &Arc<Self>) -> Arc<Seat> {
        if self.free.available_permits() == 0
            && let Some((_, oldest)) = self.state.lock().anonymous.pop_first()
        {
            oldest.holder.evict();
        }
        let _permit = self.free.clone().acquire_owned().await.expect("the semaphore is never closed");
        let (mut state, signals) = (self.state.lock(), Arc::<Signals>::default());
        signals.holder.join(&self.anonymous_budget);
        state.arrivals += 1;
        let number = state.arrivals;
        state.anonymous.insert(number, signals.clone());
        Arc::new(Seat { seats: self.clone(), number, signals, _permit })
    }

    pub fn has_clients(&self) -> bool {
        !self.state.lock().clients.is_empty()
    }
}

impl Seat {
    /// Notes a request with a valid token, and returns whether there is room for it. If not, the client that has been
    /// quiet for longest is asked to leave, so that a later attempt finds some.
    pub fn admit_client(&self) -> bool {
        self.signals.used_ms.fetch_max(self.seats.opened.elapsed().as_millis() as u64, Relaxed);
        if self.signals.is_client.load(Relaxed) {
            return true;
        }
        let mut state = self.seats.state.lock();
        if state.clients.len() < self.seats.clients_max {
            if let Some(signals) = state.anonymous.remove(&self.number) {
                signals.is_client.store(true, Relaxed);
                signals.holder.join(&self.seats.clients_budget);
                state.multiplexed.remove(&self.number);
                state.clients.insert(self.number, signals);
            }
        } else if let Some(quietest) = state.clients.values().min_by_key(|client| client.used_ms.load(Relaxed)) {
            quietest.used_ms.store(u64::MAX, Relaxed);
            quietest.asked_to_leave.notify_one();
        }
        self.is_client()
    }

    /// Notes an answer over HTTP/2. The library keeps state for each of such a connection's streams that no budget can
    /// see, so only the newest few that are still anonymous stay.
    pub fn note_multiplexed_answer(&self) {
        if self.is_client() {
            return;
        }
        let state = &mut *self.seats.state.lock();
        state.multiplexed.insert(self.number);
        if state.multiplexed.len() > ANONYMOUS_MIN
            && let Some(oldest) = state.multiplexed.pop_first().and_then(|oldest| state.anonymous.remove(&oldest))
        {
            oldest.holder.evict();
        }
    }

    pub fn client(&self) -> Client {
        Client::numbered(self.number)
    }

    pub fn holder(&self) -> &Arc<Holder> {
        &self.signals.holder
    }

    fn is_client(&self) -> bool {
        self.signals.is_client.load(Relaxed)
    }

    /// The connection must close at once.
    pub async fn evicted(&self) {
        self.holder().evicted().await;
    }

    /// The connection must close once its requests are answered.
    pub async fn asked_to_leave(&self) {
        self.signals.asked_to_leave.notified().await;
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut state = self.seats.state.lock();
        state.anonymous.remove(&self.number);
        state.multiplexed.remove(&self.number);
        state.clients.remove(&self.number);
        self.holder().leave();
    }
}
