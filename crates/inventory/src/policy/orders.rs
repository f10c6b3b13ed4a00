//! An operator ends bookings, with every leg on every ledger.
//!
//! Its *order* is the ledger's own business, and so is never voided. Joint blocks carry the orders out, in turn and a step
//! at a time, and the book says how far they have come. If a merge voids such blocks, later ones do that work again.

use std::collections::BTreeSet;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::Units;
use chimera_ops::wire::Key;
use chimera_types::{Height, encode};

use crate::records::format::Ordinal;

const ORDER_BYTES: u64 = 128;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub enum Covered {
    Booking { account: String, key: Key },
    Units { pools: BTreeSet<u32>, units: Units },
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Order {
    pub covered: Covered,
    pub reason: String,
}

/// One side's orders, numbered from 0, from the first that no settled block has carried out.
#[derive(Clone, Default)]
pub struct Orders {
    pub first: u64,
    pub queue: rpds::RedBlackTreeMapSync<u64, Order>,
    bytes: u64,
    /// The block at this height had carried out this many. They go once it is settled.
    pub carried_out: (Height, u64),
}

/// How far the book has come with one side's orders.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub done: u64,
    /// The next record to look at for the order in hand.
    pub next: Ordinal,
}

impl Orders {
    /// A gateway is told only how many there have been.
    pub fn counted(count: u64) -> Orders {
        Orders { first: count, ..Orders::default() }
    }

    /// How many the side has ever had.
    pub fn count(&self) -> u64 {
        self.first + self.queue.size() as u64
    }

    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    pub fn push(&mut self, order: Order) {
        self.bytes += order.bytes();
        self.queue.insert_mut(self.count(), order);
    }

    pub fn settle(&mut self, height: Height) {
        while self.carried_out.0 <= height && self.first < self.carried_out.1 {
            self.bytes -= self.queue.get(&self.first).map_or(0, Order::bytes);
            self.queue.remove_mut(&self.first);
            self.first += 1;
        }
    }
}

impl Progress {
    pub fn counted(done: u64) -> Progress {
        Progress { done, next: 0 }
    }
}

impl Order {
    fn bytes(&self) -> u64 {
        ORDER_BYTES + 4 * encode(self).len() as u64
    }
}

impl BorshSerialize for Orders {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        (self.first, self.carried_out, Vec::from_iter(self.queue.values())).serialize(writer)
    }
}

impl BorshDeserialize for Orders {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Orders> {
        let (first, carried_out, queue): (_, _, Vec<Order>) = BorshDeserialize::deserialize_reader(reader)?;
        let mut orders = Orders { first, carried_out, ..Orders::default() };
        queue.into_iter().for_each(|order| orders.push(order));
        Ok(orders)
    }
}
