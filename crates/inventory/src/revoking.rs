//! An operator ends bookings, with every leg on every ledger.
//!
//! Its *order* is the ledger's own business, and so is never voided. Joint blocks carry the orders out, in turn and a step
//! at a time, and the book says how far they have come. If a merge voids such blocks, later ones do that work again.

use std::collections::BTreeSet;

use borsh::io::{self, Read, Write};
use borsh::{BorshDeserialize, BorshSerialize};
use chimera_ops::codec::Var;
use chimera_ops::wire::{Key, PoolDigest};
use chimera_ops::{BookingState, Held, Reason, Units};
use chimera_types::{Height, LedgerId, encode};

use crate::Inventory;
use crate::business::{Office, Report};
use crate::channel::Item;
use crate::lifecycle::{EXPIRY_POOLS_MAX, why_not_live};
use crate::live::Live;
use crate::market::Market;
use crate::records::{Name, Ordinal, Revocation};
use crate::side::Side;

/// What looking at one chunk of records costs, in the pools that a block may release.
const CHUNK_POOLS: usize = EXPIRY_POOLS_MAX / 2;
const ORDER_BYTES: u64 = 128;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Covered {
    Booking { account: String, key: Key },
    Units { pools: BTreeSet<u32>, units: Units },
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub struct Order {
    covered: Covered,
    reason: String,
}

/// One side's orders, numbered from 0, from the first that no settled block has carried out.
#[derive(Clone, Default)]
pub struct Orders {
    first: u64,
    queue: rpds::RedBlackTreeMapSync<u64, Order>,
    bytes: u64,
    /// The block at this height had carried out this many. They go once it is settled.
    carried_out: (Height, u64),
}

/// How far the book has come with one side's orders.
#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub done: u64,
    /// The next record to look at for the order in hand.
    next: Ordinal,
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

    fn push(&mut self, order: Order) {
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

impl Side {
    /// A pool that this partition lacks has no bookings here.
    pub fn order_revocation(&mut self, pools: &[PoolDigest], units: Units, reason: String) {
        let pools = pools.iter().filter_map(|digest| self.pools.find(digest)).collect();
        self.summary.v2.orders.push(Order { covered: Covered::Units { pools, units }, reason });
    }
}

impl Office<'_> {
    pub fn revoke_pools(
        &mut self,
        pools: &[PoolDigest],
        units: &Units,
        reason: &str,
        report: &mut Report,
    ) -> Result<(), Reason> {
        let numbers = self.known_pools(pools)?.into_iter();
        let known: Vec<_> =
            numbers.zip(pools).filter(|(pool, _)| !self.side.is_private(*pool)).map(|(_, digest)| *digest).collect();
        for to in self.side.peers().into_iter().filter(|_| !known.is_empty()) {
            self.deliver(to, Item::Revoke(known.clone(), units.clone(), reason.into()), report);
        }
        self.side.order_revocation(pools, units.clone(), reason.into());
        Ok(())
    }

    /// It is put off in a solo block, and when a refusal would rest on a block that may yet be voided.
    pub fn revoke_booking(
        &mut self,
        account: &str,
        key: &Key,
        reason: &str,
        report: &mut Report,
    ) -> Result<(), Reason> {
        let Some(book) = self.book else {
            report.is_put_off = true;
            return Err(Reason::Unsettled);
        };
        let number = book.summary.accounts.get(account).ok_or(Reason::UnknownBooking)?;
        let name = Name { account: Var((*number).into()), key: key.clone() };
        let refusal = match Live::find(&book.records, name.clone(), Ordinal::MAX) {
            Ok(live) if live.holds().iter().any(|held| held.ledger == self.side.ledger) => {
                let covered = Covered::Booking { account: account.into(), key: key.clone() };
                self.side.summary.v2.orders.push(Order { covered, reason: reason.into() });
                return Ok(());
            }
            Ok(_) => Reason::Cancelled,
            Err((state, _)) => why_not_live(state),
        };
        let newest = book.records.find(&name, Ordinal::MAX).newest.and_then(|newest| book.records.head(newest));
        let can_be_voided = self.network.ledgers_of(self.partition).len() > 1;
        report.is_put_off = can_be_voided && newest.is_some_and(|head| head.height.0 > self.side.summary.settled);
        Err(refusal)
    }
}

impl Market<'_> {
    /// At the end of a joint block: goes on with each side's orders.
    pub fn carry_out_orders(&mut self) {
        for slot in 0..self.sides.len() {
            let orders = self.sides[slot].state.summary.v2.orders.clone();
            let (mut progress, mut spent) = (self.book.summary.v2.revoking[slot], 0);
            while spent < EXPIRY_POOLS_MAX
                && let Some(order) = orders.queue.get(&progress.done)
            {
                let next = self.step(self.ledgers[slot], order, progress.next, &mut spent);
                progress =
                    next.map_or(Progress { done: progress.done + 1, next: 0 }, |next| Progress { next, ..progress });
            }
            self.book.summary.v2.revoking[slot] = progress;
            let can_be_voided = self.sides.len() > 1;
            let orders = &mut self.sides[slot].state.summary.v2.orders;
            // A merge's child may have voided the block that is noted. Otherwise that is left to be settled first.
            if orders.first == orders.carried_out.1 && orders.first < progress.done
                || progress.done < orders.carried_out.1
            {
                orders.carried_out = (self.height, progress.done);
            }
            if !can_be_voided {
                orders.settle(self.height);
            }
        }
    }

    /// Returns where to go on, unless the order is carried out. It is once no booking stands that it covers.
    fn step(&mut self, ledger: LedgerId, order: &Order, start: Ordinal, spent: &mut usize) -> Option<Ordinal> {
        let revocation = Revocation { ledger, reason: order.reason.clone() };
        let (pools, units) = match &order.covered {
            Covered::Units { pools, units } => (pools, units),
            Covered::Booking { account, key } => {
                let account = Var((*self.book.summary.accounts.get(account)?).into());
                let booking = self.live(account, key).ok();
                *spent += 1 + booking.map_or(0, |booking| self.revoke(&booking, &revocation));
                return None;
            }
        };
        *spent += 1 + pools.len() * units.runs().len().div_ceil(16);
        let own = self.pools(ledger);
        let is_booked = |&pool: &u32| own.free(pool).intersection(units) != own.present(pool).intersection(units);
        pools.iter().find(|pool| is_booked(pool))?;
        let covers = |holds: &[Held<Var>]| {
            let on_pools = |held: &&Held<Var>| held.ledger == ledger && pools.contains(&(held.pool.0 as u32));
            holds.iter().filter(on_pools).any(|held| !units.intersection(&held.units).is_empty())
        };
        let (mut found, mut planned) = (Vec::new(), *spent);
        let end = self.book.records.len();
        let next = self.book.records.visit_bookings(start..end, |ordinal, _, answer| {
            if covers(&answer.holds) {
                found.push(ordinal);
                planned += answer.holds.len();
            }
            planned < EXPIRY_POOLS_MAX
        });
        *spent += CHUNK_POOLS * (next - start) as usize / crate::storage::CHUNK_ITEMS as usize;
        for ordinal in found {
            let booking = Live::at(&self.book.records, ordinal, Ordinal::MAX).filter(|live| covers(live.holds()));
            *spent += 1 + booking.map_or(0, |booking| self.revoke(&booking, &revocation));
        }
        (next < end).then_some(next)
    }

    /// Returns how many pools the booking had.
    fn revoke(&mut self, booking: &Live, revocation: &Revocation) -> usize {
        self.end_because(booking, BookingState::Revoked, Some(revocation));
        booking.holds().len()
    }
}

impl Inventory {
    /// How many orders to revoke a ledger has decided in this partition, and how many committed blocks have carried out.
    pub fn revocations(&self, ledger: LedgerId) -> (u64, u64) {
        let Some(slot) = self.slot(ledger) else { return (0, 0) };
        (self.sides[slot].decided().summary.v2.orders.count(), self.book.decided().summary.v2.revoking[slot].done)
    }

    pub(crate) fn has_orders_to_carry_out(&self) -> bool {
        let mut sides = self.sides.iter().zip(self.book.state.summary.v2.revoking);
        sides.any(|(side, progress)| progress.done < side.state.summary.v2.orders.count())
    }
}
