//! Counts what is in flight. The threads that read input ask here, so a refusal costs a partition's thread nothing.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use crate::{CLIENTS, Client, PendingKey, Seat};

/// These bound memory. The work is that of about 40,000 ordinary bookings.
pub const WORK_IN_FLIGHT_MAX: u64 = 500_000;
const BYTES_IN_FLIGHT_MAX: u64 = 32 << 20;
/// An account's operation is bulky beyond this work, which is that of 32 options of a week's stay, and a journey.
pub const BULKY_WORK_MIN: u64 = 256;
/// Bulky operations have this much room of their own, and use no other. The largest goes alone, and so can delay the
/// ordinary ones in its block but never build a queue before them.
const BULKY_WORK_IN_FLIGHT_MAX: u64 = 24_000;
/// What a followed feed keeps while it waits for a change, whatever its page may hold. That makes room for 10,000.
pub const FOLLOWER_WORK: u64 = 50;

/// The gates of one party, the account or a ledger, in one partition.
pub struct Gates {
    /// The account's new bookings, or a ledger's own business. A [`crate::Backlog`] sets its room.
    pub writes: Arc<Gate>,
    /// Only the account uses this.
    pub bulky_writes: Arc<Gate>,
    /// Its other writes, or an operator's joint ones.
    pub settlements: Arc<Gate>,
    /// Anybody's reads of this ledger's pools.
    pub reads: Arc<Gate>,
    /// This party's reads of its bookings, accounts and feed.
    pub own_reads: Arc<Gate>,
}

/// The operations of one kind that are in flight in one partition.
pub struct Gate {
    room: AtomicU64,
    /// Up to this much, a client may still have its share of the room.
    limit: AtomicU64,
    /// Among how many clients the room is shared.
    sharers: AtomicU64,
    active: Usage,
    /// As much room again, for bookings while they wait for other partitions. Those can be many for as long as an outage lasts.
    aside: Usage,
    aside_room: u64,
    operations: AtomicU64,
    refused: AtomicBool,
}

#[derive(Default)]
struct Usage {
    work: AtomicU64,
    bytes: AtomicU64,
    /// Each client's work. Most partitions' gates are never used.
    clients: OnceLock<Box<[AtomicU64; CLIENTS]>>,
}

impl Usage {
    fn work_of(&self, Client(number): Client) -> &AtomicU64 {
        &self.clients.get_or_init(|| Box::new([const { AtomicU64::new(0) }; CLIENTS]))[usize::from(number)]
    }
}

/// An operation's share of a gate, until it is dropped.
pub struct Permit {
    gate: Arc<Gate>,
    client: Client,
    work: u64,
    bytes: u64,
    is_aside: bool,
    /// A write's key is pending for as long as the write has its permit.
    pub key: Option<PendingKey>,
    pub seat: Option<Seat>,
}

impl Default for Gates {
    fn default() -> Gates {
        let (writes, settlements, reads, own_reads) = Default::default();
        Gates { writes, bulky_writes: Gate::with_room(BULKY_WORK_IN_FLIGHT_MAX).into(), settlements, reads, own_reads }
    }
}

impl Gates {
    pub fn writes_in_flight(&self) -> u64 {
        [&self.writes, &self.bulky_writes, &self.settlements].iter().map(|gate| gate.in_flight()).sum()
    }
}

impl Default for Gate {
    fn default() -> Gate {
        Gate::with_room(WORK_IN_FLIGHT_MAX)
    }
}

impl Gate {
    pub fn with_room(work: u64) -> Gate {
        let (active, aside, operations, refused) = Default::default();
        Gate {
            room: work.into(),
            limit: (2 * work).into(),
            sharers: (CLIENTS as u64).into(),
            active,
            aside,
            aside_room: work,
            operations,
            refused,
        }
    }

    /// Whether it would refuse this client now, which is then counted as a refusal. Each client may have its even share
    /// of the room however full the gate is, so all together get at most twice the room.
    pub fn refuses(&self, client: Client) -> bool {
        let room = self.room.load(Relaxed);
        let work = self.active.work.load(Relaxed);
        let refuses = (work >= room && (work >= self.limit.load(Relaxed) || !self.is_within_share(client, room)))
            || self.active.bytes.load(Relaxed) >= BYTES_IN_FLIGHT_MAX;
        if refuses && !self.refused.load(Relaxed) {
            self.refused.store(true, Relaxed);
        }
        refuses
    }

    /// Whether its active work is less than an even share of this much.
    pub(crate) fn is_within_share(&self, client: Client, work: u64) -> bool {
        self.active.work_of(client).load(Relaxed) * self.sharers.load(Relaxed) < work
    }

    /// Admits while there is any room, so that the largest operation has the same chance as the smallest.
    pub fn admit(self: &Arc<Gate>, client: Client, work: u64, bytes: u64) -> Option<Permit> {
        (!self.refuses(client)).then(|| self.enter(client, work, bytes))
    }

    /// The same for a client that it has just not [refused](Gate::refuses).
    pub fn enter(self: &Arc<Gate>, client: Client, work: u64, bytes: u64) -> Permit {
        self.operations.fetch_add(1, Relaxed);
        let permit = Permit { gate: self.clone(), client, work, bytes, is_aside: false, key: None, seat: None };
        permit.count(AtomicU64::fetch_add);
        permit
    }

    pub fn in_flight(&self) -> u64 {
        self.operations.load(Relaxed)
    }

    pub(crate) fn set_room(&self, work: u64, has_shares: bool) {
        self.limit.store(if has_shares { 2 * self.aside_room } else { work }, Relaxed);
        self.room.store(work, Relaxed);
        if let Some(clients) = self.active.clients.get() {
            let busy = clients.iter().filter(|work| work.load(Relaxed) > 0).count();
            self.sharers.store(busy.max(1) as u64, Relaxed);
        }
    }

    /// Whether it has refused anybody since the last call.
    pub(crate) fn take_refused(&self) -> bool {
        self.refused.swap(false, Relaxed)
    }
}

impl Permit {
    pub fn work(&self) -> u64 {
        self.work
    }

    pub fn client(&self) -> Client {
        self.client
    }

    /// Call it when the write is answered `pending`. Its repeats then never get `overloaded`.
    pub fn keep_key(&mut self) {
        self.key.iter_mut().for_each(|key| key.is_kept = true);
    }

    /// Whether another write with its key is in flight here, or was answered `pending`.
    pub fn has_twin(&self) -> bool {
        self.key.as_ref().is_some_and(PendingKey::has_twin)
    }

    /// Gives back all work beyond this.
    pub fn shrink_to(&mut self, work: u64) {
        self.change(self.work.min(work), self.is_aside);
    }

    /// Leaves its room to others until it resumes, and returns whether it has found room to wait. There too each client may
    /// have its even share, however much the others have.
    pub fn step_aside(&mut self) -> bool {
        let Gate { aside, aside_room, .. } = &*self.gate;
        let has_its_share = aside.work_of(self.client).load(Relaxed) * CLIENTS as u64 >= *aside_room;
        let bounds = if has_its_share { 1 } else { 2 };
        if aside.work.load(Relaxed) < bounds * aside_room && aside.bytes.load(Relaxed) < bounds * BYTES_IN_FLIGHT_MAX {
            self.change(self.work, true);
        }
        self.is_aside
    }

    pub fn resume(&mut self) {
        self.change(self.work, false);
    }

    fn change(&mut self, work: u64, is_aside: bool) {
        if (work, is_aside) != (self.work, self.is_aside) {
            self.count(AtomicU64::fetch_sub);
            (self.work, self.is_aside) = (work, is_aside);
            self.count(AtomicU64::fetch_add);
        }
    }

    fn count(&self, apply: impl Fn(&AtomicU64, u64, std::sync::atomic::Ordering) -> u64) {
        let usage = if self.is_aside { &self.gate.aside } else { &self.gate.active };
        apply(&usage.work, self.work, Relaxed);
        apply(&usage.bytes, self.bytes, Relaxed);
        apply(usage.work_of(self.client), self.work, Relaxed);
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.count(AtomicU64::fetch_sub);
        self.gate.operations.fetch_sub(1, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(gate: &Arc<Gate>, client: u64) -> Vec<Permit> {
        std::iter::from_fn(|| gate.admit(Client::numbered(client), 1_000, 0)).collect()
    }

    #[test]
    fn a_gate_bounds_work_and_bytes_until_permits_are_dropped() {
        let gate = Arc::<Gate>::default();
        let large = gate.admit(Client::default(), 1, BYTES_IN_FLIGHT_MAX).unwrap();
        assert_eq!((gate.in_flight(), fill(&gate, 1).len()), (1, 0));
        drop(large);
        assert_eq!((gate.in_flight(), fill(&gate, 0).len()), (0, 500));
    }

    #[test]
    fn a_client_that_fills_the_room_aside_leaves_the_others_their_shares() {
        let gate = Arc::<Gate>::default();
        let fill = |client| {
            let admit = || gate.admit(Client::numbered(client), 1_000, 0);
            Vec::from_iter(std::iter::from_fn(|| admit().and_then(|mut own| own.step_aside().then_some(own))))
        };
        let permits = Vec::from_iter((0..1_000).map(fill));
        assert_eq!((permits[0].len(), permits[1].len(), gate.in_flight()), (500, 8, 1_000));
    }

    #[test]
    fn a_client_that_fills_it_leaves_the_others_their_shares() {
        let gate = Arc::<Gate>::default();
        let permits = Vec::from_iter((0..1_000).map(|client| fill(&gate, client)));
        assert_eq!((permits[0].len(), permits[1].len(), gate.in_flight()), (500, 8, 1_000));
    }
}
