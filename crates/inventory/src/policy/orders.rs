//! An operator ends bookings, or only its own legs of those that have asked for that.
//!
//! Its *order* is the ledger's own business, and so is never voided. Joint blocks carry the orders out, in turn and a step
//! at a time, and the book says how far they have come. If a merge voids such blocks, later ones do that work again.

use std::collections::BTreeSet;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::wire::{Key, PoolDigest};
use chimera_ops::{Sent, Units};
use chimera_types::{Hash, Height, encode};

use crate::records::format::Ordinal;
use crate::storage::Tree;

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

/// An order that a base chain has sent on. A partition may acknowledge it, and yet lose it before a recovery.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct SentOrder {
    pub transfers: Vec<Sent>,
    pub pools: Vec<PoolDigest>,
    pub units: Units,
    pub reason: String,
}

/// One side's orders, numbered from 0, from the first that no settled block has carried out.
#[derive(Clone, Default)]
pub struct Orders {
    pub first: u64,
    pub queue: rpds::RedBlackTreeMapSync<u64, Order>,
    /// For each booking that is named in the queue, the last order that does.
    by_booking: Tree<(String, Vec<u8>), u64>,
    /// The orders in the queue that name pools.
    on_pools: Tree<u64, ()>,
    bytes: u64,
    /// The block at this height had carried out this many. They go once it is settled.
    pub carried_out: (Height, u64),
    /// On a base chain, until their pools are pruned. The first is the next to be checked for that. Snapshots have them from
    /// rules 3 on.
    pub sent: Tree<u64, SentOrder>,
    /// Those of them whose keys older rules may have pruned, by a digest of their units and reason, and by each pool.
    pub keyless: Tree<(Hash, PoolDigest), ()>,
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
        let number = self.count();
        match order.booking() {
            Some(booking) => self.by_booking.insert_mut(booking, number),
            None => self.on_pools.insert_mut(number, ()),
        }
        self.queue.insert_mut(number, order);
    }

    /// Also looks at two older ones, so that those which aren't `needed` go faster than new ones come.
    pub fn note_sent(&mut self, order: SentOrder, needed: impl Fn(&SentOrder) -> bool) {
        let next = self.sent.last().map_or(0, |(last, _)| last + 1);
        let older = Vec::from_iter(self.sent.iter().take(2).map(|(&at, order)| (at, order.clone())));
        older.iter().for_each(|(at, _)| _ = self.sent.remove_mut(at));
        let kept = older.into_iter().map(|(_, order)| order).filter(needed).chain([order]);
        (next..).zip(kept).for_each(|(at, order)| self.sent.insert_mut(at, order));
    }

    /// Remembers for good the orders all of whose pools are so old that their keys may be gone.
    pub fn note_keyless(&mut self, is_old: impl Fn(&PoolDigest) -> bool) {
        for order in self.sent.values().filter(|order| order.pools.iter().all(&is_old)) {
            let wording = wording(&order.units, &order.reason);
            order.pools.iter().for_each(|&pool| self.keyless.insert_mut((wording, pool), ()));
        }
    }

    pub fn may_repeat_keyless(&self, pools: &[PoolDigest], units: &Units, reason: &str) -> bool {
        let wording = wording(units, reason);
        pools.iter().any(|&pool| self.keyless.contains_key(&(wording, pool)))
    }

    /// Whether an order beyond the first `done` names this booking.
    pub fn names(&self, account: &str, key: &Key, done: u64) -> bool {
        done < self.count() && self.by_booking.get(&name_of(account, key)).is_some_and(|&last| last >= done)
    }

    /// The pools of each order beyond the first `done` that names some.
    pub fn pools_from(&self, done: u64) -> impl Iterator<Item = &BTreeSet<u32>> {
        self.on_pools.range(done..).filter_map(|(number, ())| match &self.queue.get(number)?.covered {
            Covered::Units { pools, .. } => Some(pools),
            Covered::Booking { .. } => None,
        })
    }

    pub fn settle(&mut self, height: Height) {
        while self.carried_out.0 <= height && self.first < self.carried_out.1 {
            self.bytes -= self.queue.get(&self.first).map_or(0, Order::bytes);
            let booking = self.queue.get(&self.first).and_then(Order::booking);
            if let Some(booking) = booking.filter(|booking| self.by_booking.get(booking) == Some(&self.first)) {
                self.by_booking.remove_mut(&booking);
            }
            self.on_pools.remove_mut(&self.first);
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

fn wording(units: &Units, reason: &str) -> Hash {
    Hash::of("chimera/5/order", &(units, reason))
}

fn name_of(account: &str, key: &Key) -> (String, Vec<u8>) {
    (account.into(), key.encoded().into())
}

impl Order {
    fn booking(&self) -> Option<(String, Vec<u8>)> {
        if let Covered::Booking { account, key } = &self.covered { Some(name_of(account, key)) } else { None }
    }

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
