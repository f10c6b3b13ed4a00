//! How other threads reach a partition, on whichever worker it is.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use chimera_net::{Event, FRAME_BYTES_MAX, UNKNOWN_PEER_BYTES_MAX, Waker};
use chimera_types::{Identity, PartitionId};
use parking_lot::Mutex;

/// The most requests that wait for one partition's hook.
pub const REQUESTS_QUEUED_MAX: usize = 16_384;
/// What an event counts for besides its bytes.
const EVENT_BYTES: usize = 256;

/// A request that no hook will see, handed back.
#[derive(Debug, PartialEq, Eq)]
pub enum Refused<R> {
    Full(R),
    NotRunning(R),
}

/// The partitions that a worker has been asked to visit.
pub(crate) struct Calls {
    pub waker: Waker,
    pub partitions: Mutex<Vec<PartitionId>>,
}

/// Calls a partition from any thread. A call that comes while it is being opened or moved is kept.
#[derive(Clone)]
pub struct Bell(PartitionId, Arc<Mutex<Wire>>);

/// What a visit must include. Each includes those before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Call {
    /// A look at its frames and finished writes, which seldom call for more.
    Look,
    /// Its hook's turn. Most of what clients ask gives the replica nothing to do.
    Serve,
    Turn,
}

#[derive(Default)]
struct Wire {
    worker: Option<Arc<Calls>>,
    /// Set until the next visit.
    call: Option<Call>,
    /// Since when its worker has owed it that visit.
    called_at: Option<Instant>,
    /// It has something to do once its log is synced. A listed vote is sent by the worker, and needs no visit.
    awaits_sync: bool,
}

impl Bell {
    /// Gives the partition a turn.
    pub fn ring(&self) {
        self.call(Call::Turn);
    }

    pub(crate) fn nudge(&self) {
        self.call(Call::Look);
    }

    pub(crate) fn await_sync(&self, awaits_sync: bool) {
        self.1.lock().awaits_sync = awaits_sync;
    }

    pub(crate) fn on_synced(&self) {
        if self.1.lock().awaits_sync {
            self.nudge();
        }
    }

    pub(crate) fn call(&self, call: Call) {
        let mut wire = self.1.lock();
        let earlier = wire.call;
        wire.call = earlier.max(Some(call));
        if let Some(worker) = wire.worker.clone().filter(|_| earlier.is_none()) {
            wire.called_at = Some(Instant::now());
            drop(wire);
            worker.partitions.lock().push(self.0);
            worker.waker.interrupt();
        }
    }

    /// That worker must then visit the partition.
    pub(crate) fn connect(&self, worker: Arc<Calls>) {
        self.1.lock().worker = Some(worker);
    }

    pub(crate) fn answer(&self) -> Call {
        let mut wire = self.1.lock();
        wire.called_at = None;
        wire.call.take().unwrap_or(Call::Look)
    }

    pub(crate) fn called_at(&self) -> Option<Instant> {
        self.1.lock().called_at
    }
}

/// Bounds what is kept of each peer's frames outside the transport. Unknown peers have one allowance together.
#[derive(Default)]
pub(crate) struct Allowances(HashMap<Option<Identity>, usize>);

impl Allowances {
    /// Returns whether the event may be kept.
    pub fn admit(&mut self, event: &Event, is_known: bool) -> bool {
        let used = self.0.entry(is_known.then(|| event.peer())).or_default();
        let has_room = *used < if is_known { FRAME_BYTES_MAX } else { UNKNOWN_PEER_BYTES_MAX };
        *used += weight(event) * usize::from(has_room);
        has_room
    }

    pub fn release(&mut self, event: &Event, is_known: bool) {
        self.0.entry(is_known.then(|| event.peer())).and_modify(|used| *used -= weight(event));
    }
}

pub(crate) fn weight(event: &Event) -> usize {
    EVENT_BYTES + if let Event::Frame(_, frame) = event { frame.len() } else { 0 }
}

pub(crate) struct Mailbox<R> {
    pub bell: Bell,
    /// `None` once the partition has stopped.
    requests: Mutex<Option<VecDeque<R>>>,
    /// What came on its common trunk while it has a worker of its own.
    forwarded: Mutex<Option<(Vec<Event>, Allowances)>>,
    /// A client has been turned away, and will ask again.
    has_haste: AtomicBool,
}

impl<R> Mailbox<R> {
    pub fn new(partition: PartitionId) -> Mailbox<R> {
        let requests = Some(VecDeque::new()).into();
        Mailbox {
            bell: Bell(partition, Arc::default()),
            requests,
            forwarded: Mutex::default(),
            has_haste: false.into(),
        }
    }

    pub fn hasten(&self) {
        if !self.has_haste.swap(true, Relaxed) {
            self.bell.ring();
        }
    }

    pub fn has_haste(&self) -> bool {
        self.has_haste.load(Relaxed)
    }

    pub fn take_haste(&self) -> bool {
        self.has_haste.swap(false, Relaxed)
    }

    pub fn send(&self, request: R) -> Result<(), Refused<R>> {
        match &mut *self.requests.lock() {
            None => return Err(Refused::NotRunning(request)),
            Some(requests) if requests.len() >= REQUESTS_QUEUED_MAX => return Err(Refused::Full(request)),
            Some(requests) => requests.push_back(request),
        }
        self.bell.ring();
        Ok(())
    }

    /// Returns false once the partition has stopped.
    pub fn call_hook(&self) -> bool {
        let is_open = self.requests.lock().is_some();
        self.bell.call(Call::Serve);
        is_open
    }

    pub fn next_request(&self) -> Option<R> {
        self.requests.lock().as_mut()?.pop_front()
    }

    pub fn close(&self) {
        *self.requests.lock() = None;
    }

    /// Returns false if a frame was dropped, since too much of its sender's is waiting.
    pub fn forward(&self, event: Event, is_known: bool) -> bool {
        let mut forwarded = self.forwarded.lock();
        let (events, allowances) = forwarded.get_or_insert_default();
        // A break follows a frame that was sent or admitted, so those are bounded too.
        let is_kept = matches!(event, Event::Down(_)) || allowances.admit(&event, is_known);
        events.extend(is_kept.then_some(event));
        drop(forwarded);
        self.bell.nudge();
        is_kept
    }

    pub fn take_forwarded(&self) -> Vec<Event> {
        self.forwarded.lock().take().map(|(events, _)| events).unwrap_or_default()
    }
}
