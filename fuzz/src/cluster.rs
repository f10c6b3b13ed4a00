//! Three validators and a follower of one partition, with the real inventory and store, on a network in memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use chimera_consensus::{Config, Message, Now, Output, ReadMessage, Reads, Record, Replica, Timing, fakes};
use chimera_inventory::Inventory;
use chimera_store::{Durability, MemoryDirectory, Store};
use chimera_types::{Hash, Header, Identity, PartitionId};

use crate::harness::{ACCOUNT_SEED, NETWORK, inventory, secret};

/// The seeds of the keys that run a replica. The last is the follower.
pub const SEATS: [u8; 4] = [0, 1, 3, 50];
const SNAPSHOT_WORK: u64 = 400;

pub struct Cluster {
    pub partition: PartitionId,
    pub now: Now,
    pub replicas: Vec<Replica<Inventory, Store>>,
    reads: [Reads; 4],
    disks: Vec<MemoryDirectory>,
    /// Sender, receiving seat and message.
    pub in_flight: VecDeque<(Identity, usize, Message)>,
    /// Everything that was sent, and every block that was executed or forged, newest first.
    pub sent: VecDeque<(Identity, Message)>,
    pub blocks: Vec<Header>,
    pub last_of_reads: Option<ReadMessage>,
}

impl Cluster {
    pub fn new(partition: PartitionId) -> Cluster {
        let mut cluster = Cluster {
            partition,
            now: Now { monotonic: Duration::ZERO, wall_ms: 2_000_000 },
            replicas: Vec::new(),
            reads: SEATS.map(|seed| Reads::new(secret(seed).identity(), 0)),
            disks: SEATS.map(|_| MemoryDirectory::default()).into(),
            in_flight: VecDeque::new(),
            sent: VecDeque::new(),
            blocks: Vec::new(),
            last_of_reads: None,
        };
        for seat in 0..SEATS.len() {
            let mut store = cluster.store(seat);
            Record::Born.append_to(&mut store);
            store.close().unwrap();
            cluster.replicas.push(cluster.open(seat));
        }
        cluster
    }

    fn store(&self, seat: usize) -> Store {
        Store::open_in(Arc::new(self.disks[seat].clone()), Durability::Lazy).unwrap()
    }

    fn open(&self, seat: usize) -> Replica<Inventory, Store> {
        let config = Config {
            accounts: Vec::from_iter((seat == SEATS.len() - 1).then(|| secret(ACCOUNT_SEED).clone())),
            nonce: Hash::of("nonce", &(seat as u64, self.sent.len() as u64)),
            timing: Timing { window: 4, ..Timing::default() },
            ..fakes::config(&NETWORK, self.partition, secret(SEATS[seat]), "here")
        };
        Replica::open(config, inventory(self.partition, 1, SNAPSHOT_WORK), self.store(seat), self.now).unwrap()
    }

    /// What a peer has got into the log must not stop the next start either.
    pub fn restart(&mut self, seat: usize, wiped: bool) {
        self.replicas.remove(seat).into_disk().close().unwrap();
        if wiped {
            self.disks[seat] = MemoryDirectory::default();
        }
        self.replicas.insert(seat, self.open(seat));
        self.reads[seat].forget(self.partition);
    }

    pub fn deliver(&mut self, from: Identity, seat: usize, message: Message) {
        self.replicas[seat].receive(from, message, self.now);
        self.turn(seat);
    }

    /// Loses the messages for the seats in the bitmap `deaf`.
    pub fn deliver_next(&mut self, count: usize, deaf: u8) {
        for _ in 0..count {
            let Some((from, seat, message)) = self.in_flight.pop_front() else { return };
            if deaf >> seat & 1 == 0 {
                self.deliver(from, seat, message);
            }
        }
    }

    pub fn wait(&mut self, ms: u64) {
        self.now.monotonic += Duration::from_millis(ms);
        self.now.wall_ms += ms;
        (0..SEATS.len()).for_each(|seat| self.turn(seat));
    }

    pub fn turn(&mut self, seat: usize) {
        let (replica, from) = (&mut self.replicas[seat], secret(SEATS[seat]).identity());
        self.reads[seat].attend(replica, self.now);
        for output in fakes::turn(replica, self.now) {
            match output {
                Output::Row(row) => self.reads[seat].post(row, self.now.monotonic),
                Output::Send { to, message, .. } => {
                    let seats = (0..SEATS.len()).filter(|&seat| to.contains(&secret(SEATS[seat]).identity()));
                    self.in_flight.extend(seats.map(|seat| (from, seat, message.clone())));
                    self.sent.push_front((from, message));
                }
                Output::Executed { block, .. } if !self.blocks.contains(&block.header) => {
                    self.blocks.insert(0, block.header.clone());
                }
                Output::Decided { hash, .. } => drop(replica.proof(&hash)),
                Output::Changed => drop(replica.status()),
                _ => {}
            }
        }
        replica.deadline();
        self.reads[seat].tick(self.now.monotonic);
        self.pass_on_reads(seat);
    }

    pub fn deliver_to_reads(&mut self, from: Identity, seat: usize, message: ReadMessage) {
        self.reads[seat].receive((from, true), message, self.now.monotonic);
        self.pass_on_reads(seat);
    }

    /// Questions and answers take no time.
    fn pass_on_reads(&mut self, seat: usize) {
        for (to, message) in self.reads[seat].take_messages() {
            self.last_of_reads = Some(message.clone());
            if let Some(there) = SEATS.iter().position(|&seed| secret(seed).identity() == to) {
                self.deliver_to_reads(secret(SEATS[seat]).identity(), there, message);
            }
        }
    }
}
