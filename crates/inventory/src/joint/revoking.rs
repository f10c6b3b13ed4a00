//! Carries out operators' orders to revoke bookings, a step in each block.
//!
//! An order on pools takes a pass over their [index](crate::records::by_pool), unless none of its units is booked. A pass also serves the orders that
//! follow in the queue, so that most of those find nothing left to do.

use std::collections::{BTreeMap, BTreeSet};

use chimera_ops::codec::Var;
use chimera_ops::{Author, BookingState, Held, Reason, Units};
use chimera_types::LedgerId;

use crate::joint::Market;
use crate::local::revoking::CHUNK_POOLS;
use crate::policy::expiry::EXPIRY_POOLS_MAX;
use crate::policy::orders::{Covered, Order, Progress};
use crate::records::by_pool::Search;
use crate::records::format::{Answer, Ordinal, Revocation};
use crate::records::live::{Live, legs_of};
use crate::state::book::Book;

/// A pass takes no further order along once it has this many pools.
const PASS_POOLS_MAX: usize = 4_096;

/// The orders that one pass serves, in their turn. No two have a pool in common.
struct Pass<'a> {
    ledger: LedgerId,
    orders: Vec<(&'a Units, &'a String)>,
    turn_by_pool: BTreeMap<u32, usize>,
}

impl<'a> Pass<'a> {
    fn new(ledger: LedgerId, queue: impl Iterator<Item = &'a Order>) -> Pass<'a> {
        let (mut orders, mut turn_by_pool) = (Vec::new(), BTreeMap::new());
        for order in queue {
            let Covered::Units { pools, units } = &order.covered else { break };
            let is_full = turn_by_pool.len().max(orders.len()) >= PASS_POOLS_MAX;
            if is_full || pools.iter().any(|pool| turn_by_pool.contains_key(pool)) {
                break;
            }
            turn_by_pool.extend(pools.iter().map(|&pool| (pool, orders.len())));
            orders.push((units, &order.reason));
        }
        Pass { ledger, orders, turn_by_pool }
    }

    /// The turn of the order that covers these units.
    fn covering(&self, held: &Held<Var>) -> Option<usize> {
        let &turn = self.turn_by_pool.get(&(held.pool.0 as u32)).filter(|_| held.ledger == self.ledger)?;
        (!self.orders[turn].0.intersection(&held.units).is_empty()).then_some(turn)
    }
}

impl Market<'_> {
    /// At the end of a joint block: goes on with each side's orders.
    pub fn carry_out_orders(&mut self) {
        for slot in 0..self.sides.len() {
            let orders = self.sides[slot].state.summary.v2.orders.clone();
            let (mut progress, mut spent) = (self.book.summary.v2.revoking[slot], 0);
            let (rules, bookmark) = (self.book.summary.rules, self.book.summary.restored[slot]);
            let due = match &self.sides[slot].state.summary.restoring {
                Some(list) if rules.revokes_after_lost_changes() && list.has_kept_stories(bookmark) => 0,
                Some(list) => list.older_orders,
                None => u64::MAX,
            };
            while spent < EXPIRY_POOLS_MAX
                && progress.done < due
                && let Some(order) = orders.queue.get(&progress.done)
            {
                let until = if self.book.summary.rules.revokes_in_one_pass() { due } else { progress.done + 1 };
                let later = (progress.done + 1..until).map_while(|number| orders.queue.get(&number));
                let next = self.step(self.ledgers[slot], order, later, progress.next, &mut spent);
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

    /// Puts off the replacement of a booking that an order has yet to reach, since the order would then miss it.
    pub fn await_orders(&self, author: &Author, booking: &Live) -> Result<(), Reason> {
        let Author::Account(account) = author else { return Ok(()) };
        let mut sides = self.sides.iter().zip(self.book.summary.v2.revoking);
        match sides
            .any(|(side, progress)| side.state.summary.v2.orders.names(account, &booking.name.key, progress.done))
        {
            true => Err(Reason::Busy),
            false => Ok(()),
        }
    }

    /// Puts off the keeping or amending of a leg while an order waits that names one of its `own` pools.
    pub fn await_orders_on(&mut self, ledger: LedgerId, own: impl Iterator<Item = u32> + Clone) -> Result<(), Reason> {
        let slot = self.slot(ledger);
        let (side, done) = (&mut self.sides[slot].state, self.book.summary.v2.revoking[slot].done);
        for pools in side.summary.v2.orders.pools_from(done) {
            side.pools.work += own.clone().count().div_ceil(4) as u64;
            if own.clone().any(|pool| pools.contains(&pool)) {
                return Err(Reason::Busy);
            }
        }
        Ok(())
    }

    /// Returns where to go on, unless the order is carried out. It is once no booking stands that it covers.
    fn step<'a>(
        &mut self,
        ledger: LedgerId,
        order: &'a Order,
        later: impl Iterator<Item = &'a Order>,
        start: Ordinal,
        spent: &mut usize,
    ) -> Option<Ordinal> {
        let revocation = Revocation { ledger, reason: order.reason.clone() };
        let (pools, units) = match &order.covered {
            Covered::Units { pools, units } => (pools, units),
            Covered::Booking { account, key } => {
                let account = Var((*self.book.summary.accounts.get(account)?).into());
                let booking = self.live(account, key).ok();
                let covers = |held: &Held<Var>| held.ledger == ledger;
                *spent += 1 + booking.map_or(0, |booking| self.revoke(booking, covers, &revocation));
                return None;
            }
        };
        *spent += 1 + pools.len() * units.runs().len().div_ceil(16);
        let is_open = !self.book.summary.rules.revokes_past_pruned_pools();
        let own = self.pools_mut(ledger);
        own.lookups.met_pruned |= is_open && pools.iter().any(|&pool| own.is_pruned(pool));
        // A pruned pool's units stay in memory for a while, except after a restore.
        let if_pruned = if is_open { own.lookups.pruned_seem_booked } else { Some(false) };
        let is_booked = |pool: u32, units: &Units| {
            let lacks_units = || own.free(pool).intersection(units) != own.present(pool).intersection(units);
            if_pruned.filter(|_| own.is_pruned(pool)).unwrap_or_else(lacks_units)
        };
        let is_done = !pools.iter().any(|&pool| is_booked(pool, units));
        if is_done && start == 0 {
            return None;
        }
        // A pass that has begun goes on for the later orders, which would otherwise start over.
        let pass = Pass::new(ledger, std::iter::once(order).chain(later));
        if is_done && !pass.turn_by_pool.iter().any(|(&pool, &turn)| turn > 0 && is_booked(pool, pass.orders[turn].0)) {
            return None;
        }
        let end = self.book.records.len();
        let (found, next) = self.find_covered(&pass, start, spent);
        for (ordinal, turn) in found {
            let covers = |held: &Held<Var>| pass.covering(held) == Some(turn);
            let revocation = Revocation { ledger, reason: pass.orders[turn].1.clone() };
            let booking =
                Live::at(&self.book.records, ordinal, Ordinal::MAX).filter(|live| live.holds().iter().any(covers));
            *spent += 1 + booking.map_or(0, |booking| self.revoke(booking, covers, &revocation));
        }
        (next < end).then_some(next)
    }

    /// The next bookings that may be covered, each with its order's turn, and where to go on.
    fn find_covered(&self, pass: &Pass, start: Ordinal, spent: &mut usize) -> (Vec<(Ordinal, usize)>, Ordinal) {
        let (Book { summary, records, .. }, mut found, mut planned) = (&*self.book, Vec::new(), 0);
        let mut note = |booking: Ordinal, holds: &[Held<Var>]| {
            let turns = BTreeSet::from_iter(holds.iter().filter_map(|held| pass.covering(held)));
            found.extend(turns.iter().map(|&turn| (booking, turn)));
            let pools = if turns.is_empty() { 0 } else { holds.len() };
            planned += pools;
            (pools, planned)
        };
        let next = if summary.rules.revokes_by_index() {
            let (pools, budget) =
                (pass.turn_by_pool.keys().copied().collect(), EXPIRY_POOLS_MAX.saturating_sub(*spent).max(1));
            let mut search = Search { ledger: pass.ledger, pools: &pools, budget, indexed: Some(summary.indexed) };
            let next = records
                .visit_pools(start..Ordinal::MAX, &mut search, |(_, booking), _, holds| Some(note(booking, holds).0));
            // Revoking them is counted later.
            *spent += (budget - search.budget).saturating_sub(planned);
            next
        } else {
            let has_room = |booking, _: &_, answer: &Answer| *spent + note(booking, &answer.holds).1 < EXPIRY_POOLS_MAX;
            let next = records.visit_bookings(start..records.len(), has_room);
            *spent += CHUNK_POOLS * (next - start) as usize / crate::storage::CHUNK_ITEMS as usize;
            next
        };
        (found, next)
    }

    /// Returns how many pools the booking had.
    fn revoke(&mut self, booking: Live, covers: impl Fn(&Held<Var>) -> bool, revocation: &Revocation) -> usize {
        let (pools, legs) = (booking.holds().len(), legs_of(booking.holds().iter().filter(|held| covers(held))));
        let is_by_leg = booking.answer.trailer.legs.are_revoked_singly && booking.hold_until.0 == 0;
        if !(is_by_leg || self.is_giving_up(&booking, legs)) || legs == booking.legs() {
            self.end_because(&booking, BookingState::Revoked, Some(revocation));
        } else if legs != 0 {
            if let Some(replacement) = self.partner(&booking) {
                self.end_because(&replacement, BookingState::Revoked, Some(revocation));
            }
            self.release_legs(&booking, legs, Some(revocation));
        }
        pools
    }
}
