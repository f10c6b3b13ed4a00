//! Judges bookings, moves and withdrawals against the units that were free at their place.

use roaring::RoaringBitmap;

use super::{Side, list, pools_of};
use crate::json::{Chain, Hold, Kind, Leg, Outcome, Request, Status, Units, Wanted};
use crate::keeping::addition;
use crate::keys::{Legs, Write};
use crate::legs::{chosen_option, demand};
use crate::name::Name;
use crate::report::Promise;

/// A move may skip a cancelled unit until a later joint block settles the cancellation. A bundle that was sent this
/// much later is taken to show that one has.
const SETTLING_MS: f64 = 2_000.0;

fn is_for_want_of_units(outcome: &Outcome) -> bool {
    matches!(outcome.reason(), "sold_out" | "unit_unavailable" | "unknown_pool")
}

impl Side<'_> {
    pub(super) fn write(&mut self, number: usize) {
        let write = &self.writes[number];
        let Some(outcome) = write.outcome else { return };
        self.line = write.line;
        let held = self.holds(number).map(|hold| hold.pool);
        pools_of(write, self.ledger).chain(held).for_each(|pool| self.visit(pool));
        if write.chain.ledger.is_none() {
            self.bundled_ms = self.bundled_ms.max(write.sent_ms);
        }
        self.check_retirement(number, outcome);
        match (write.op.op, outcome.status) {
            (Kind::Book, Status::Committed) => self.book(number, write.op, outcome),
            (Kind::Amend, Status::Committed) if write.takes_units() => self.amend(number, write, outcome),
            (Kind::Book | Kind::Amend, _) if write.takes_units() => self.refuse(write, outcome),
            (Kind::Move | Kind::Withdraw, _) => self.send_away(number, write, outcome),
            (Kind::Stock, Status::Committed) if write.op.partition == self.partition => self.stock(number, write.op),
            _ => {}
        }
    }

    fn stock(&mut self, number: usize, op: &Request) {
        let Some(Units(units)) = &op.units else { return };
        for &pool in &op.pools {
            let doubled = self.pool_state(pool).land(units);
            self.pool_state(pool).changed_by = Some(number);
            self.forbid(pool, Promise::UnitsConserved, &doubled, "were stocked while they were here already");
        }
    }

    /// The leg gives up its units, and its booking gets the new ones.
    fn amend(&mut self, number: usize, write: &Write, outcome: &Outcome) {
        if let Some((booking, leg)) = write.amends.zip(write.op.leg) {
            self.holds(booking).for_each(|hold| self.visit(hold.pool));
            self.give_up(booking, Legs::of([leg as u64].into_iter()), Some(number));
            self.book(number, write.op, outcome);
        }
    }

    fn book(&mut self, number: usize, op: &Request, outcome: &Outcome) {
        let (ledger, original) = (self.ledger, self.fates[number].original);
        // Kept units were never free for the other legs.
        let legs = |kept| {
            op.legs.iter().enumerate().filter(move |(_, leg)| leg.ledger == ledger && leg.keep.is_some() == kept)
        };
        for (position, leg) in legs(true).chain(legs(false)) {
            let holds: Vec<_> = self.holds(number).filter(|hold| hold.leg == position).collect();
            for hold in &holds {
                let mut units = hold.set();
                for unit in hold.units.iter().map(|unit| u32::from(*unit)).filter(|_| original.is_some()) {
                    if self.holders.get(&(hold.pool, unit)).copied() == original {
                        units.remove(unit);
                        self.sharers.insert((hold.pool, unit), number);
                    }
                }
                self.see_free(hold.pool, &units, Promise::HeldOnce);
            }
            if let Some(chosen) = chosen_option(op, position, &outcome.holds)
                .filter(|_| leg.keep.is_none() && !op.has_rival_legs() && !self.is_restricted(leg))
            {
                self.check_choice(
                    number,
                    op,
                    leg,
                    chosen,
                    &Vec::from_iter(holds.iter().copied().filter(|hold| op.sells(hold))),
                );
            }
            holds.into_iter().for_each(|hold| self.take(number, hold));
        }
    }

    fn is_restricted(&self, leg: &Leg) -> bool {
        let mut since =
            leg.options.iter().flat_map(|option| &option.pools).filter_map(|pool| self.pool_states[pool].restricted_ms);
        since.any(|restricted_ms| restricted_ms <= self.window.latest_ms)
    }

    fn check_choice(&mut self, number: usize, op: &Request, leg: &Leg, chosen: usize, holds: &[&Hold]) {
        for (position, option) in leg.options[..chosen].iter().enumerate() {
            let was_free = self.is_surely_available(option, &[]) && !self.may_bar_option(number, option, holds);
            self.infer(&option.pools, Promise::LowestUnits, !was_free, || {
                format!("{:?} passed over option {position}, which was free", op.key)
            });
        }
        let option = &leg.options[chosen];
        if option.units.is_some() {
            return;
        }
        for hold in holds {
            let pools = if option.same_units { &option.pools[..] } else { std::slice::from_ref(&hold.pool) };
            let taken: RoaringBitmap = holds.iter().filter(|h| h.pool == hold.pool).flat_map(|h| h.set()).collect();
            let below = self.pool_states[&hold.pool].free.range(..taken.max().unwrap_or_default());
            let is_free_in_all = |unit: &u32| pools.iter().all(|pool| self.pool_states[pool].free.contains(*unit));
            let lower = below.filter(|unit| !taken.contains(*unit)).find(is_free_in_all).unwrap_or(u32::MAX);
            let higher = taken.range(lower..).rfind(|&unit| {
                let saved = pools.iter().filter(|&&pool| self.is_kept(number, pool, unit)).count();
                !self.may_lack_room(number, saved as u64)
            });
            self.infer(pools, Promise::LowestUnits, higher.is_none(), || {
                let higher = higher.unwrap_or_default();
                format!("{:?} took unit {higher} of {} while unit {lower} was free", op.key, hold.pool)
            });
        }
    }

    fn take(&mut self, taker: usize, hold: &Hold) {
        let booking = self.writes[taker].amends.unwrap_or(taker);
        let is_fragile =
            self.fates[booking].fragile_ms.is_finite() || self.writes[booking].may_have_lost(hold, f64::INFINITY);
        let units = || hold.units.iter().map(|unit| u32::from(*unit));
        let own = units().map(|unit| (hold.pool, unit)).filter(|place| self.sharers.get(place) != Some(&booking));
        self.holders.extend(own.map(|place| (place, booking)));
        let pool_state = self.pool_state(hold.pool);
        for unit in units() {
            pool_state.free.remove(unit);
            pool_state.held.insert(unit);
        }
        pool_state.changed_by = Some(taker);
        pool_state.fragile.extend(is_fragile.then_some(booking));
    }

    fn refuse(&mut self, write: &Write, outcome: &Outcome) {
        let op = write.op;
        let Some(failed) = outcome.leg.filter(|leg| is_for_want_of_units(outcome) && *leg < op.legs.len()) else {
            if !matches!(
                outcome.reason(),
                "cancelled" | "given_up" | "not_allowed" | "account_suspended" | "account_limit"
            ) && op.replaces.is_none()
                && self.partition.ledgers().next() == Some(self.ledger)
            {
                self.replay.report.cannot_judge("refusals for another reason than missing units");
            }
            return;
        };
        let ledger = self.ledger;
        let before: Vec<_> = op.legs[..failed].iter().filter(|leg| leg.ledger == ledger).collect();
        for leg in before.iter().filter(|_| op.replaces.is_none()) {
            let pools: Vec<_> = leg.options.iter().flat_map(|option| &option.pools).copied().collect();
            let may_be_free = leg.options.iter().any(|option| self.is_perhaps_available(option));
            self.infer(&pools, Promise::JustifiedRefusals, may_be_free, || {
                format!("{:?} is refused for leg {failed}, but an earlier leg had nothing free", op.key)
            });
        }
        if op.legs[failed].ledger == ledger && self.is_restricted(&op.legs[failed]) {
            return self.replay.report.cannot_judge("refusals on pools with closures or rules");
        }
        let added = addition(self.writes, write, failed);
        let options = if op.keep(failed).is_some() { added.as_slice() } else { &op.legs[failed].options[..] };
        if outcome.reason() == "unknown_pool" && !options.is_empty() && op.legs[failed].ledger == ledger {
            let pools: Vec<_> = options.iter().flat_map(|option| &option.pools).copied().collect();
            let is_empty = |pool| self.pool_states[pool].free.is_empty() && self.pool_states[pool].held.is_empty();
            let may_be_unknown = pools.iter().any(is_empty);
            self.infer(&pools, Promise::JustifiedRefusals, may_be_unknown, || {
                format!("{:?} is refused as unknown_pool, but every pool of leg {failed} has units here", op.key)
            });
        }
        for option in options.iter().filter(|_| op.legs[failed].ledger == ledger) {
            let was_free = self.is_surely_available(option, &before);
            if !was_free && option.pools.iter().any(|pool| !self.pool_states[pool].unknown.is_empty()) {
                self.replay.report.cannot_judge("refusals, as to any stock that the history does not show");
            }
            self.infer(&option.pools, Promise::JustifiedRefusals, !was_free, || {
                format!("{:?} is refused as {}, but leg {failed} was free", op.key, outcome.reason())
            });
        }
    }

    /// Whether the option could be had, whatever the legs `before` it took.
    fn is_surely_available(&self, option: &Wanted, before: &[&Leg]) -> bool {
        let most = |leg: &&Leg, pool| leg.options.iter().map(|other| demand(other, pool)).max().unwrap_or_default();
        let gone = |pool| before.iter().map(|leg| most(leg, pool)).fold(0, u64::saturating_add);
        let free = |pool: &Name| &self.pool_states[pool].free;
        if option.same_units && option.units.is_none() {
            let common = option.pools.iter().map(|pool| free(pool).clone()).reduce(|all, units| all & units);
            let gone = option.pools.iter().map(|pool| gone(*pool)).fold(0, u64::saturating_add);
            let common = common.unwrap_or_default().len().saturating_sub(gone);
            return option.pools.iter().all(|pool| common >= demand(option, *pool));
        }
        option.pools.iter().all(|pool| match &option.units {
            Some(Units(named)) => {
                gone(*pool) == 0 && demand(option, *pool) == named.len() && named.is_subset(free(pool))
            }
            None => free(pool).len().saturating_sub(gone(*pool)) >= demand(option, *pool),
        })
    }

    fn is_perhaps_available(&self, option: &Wanted) -> bool {
        option.pools.iter().all(|pool| {
            let pool_state = &self.pool_states[pool];
            let perhaps = self.loose(*pool) | pool_state.arriving() | &pool_state.free | &pool_state.unknown;
            perhaps.len() >= demand(option, *pool)
                && option.units.as_ref().is_none_or(|named| named.0.is_subset(&perhaps))
        })
    }

    fn send_away(&mut self, number: usize, write: &Write, outcome: &Outcome) {
        let holds: Vec<_> = self.holds(number).collect();
        for hold in &holds {
            let units = hold.set();
            self.see_free(hold.pool, &units, Promise::Moves);
            let pool_state = self.pool_state(hold.pool);
            pool_state.free -= &units;
            pool_state.changed_by = Some(number);
        }
        if outcome.status == Status::Refused && !is_for_want_of_units(outcome) {
            return self.replay.report.cannot_judge("refusals for another reason than missing units");
        }
        if outcome.more || outcome.unsettled {
            return self.replay.report.cannot_judge("free units that a move left, and said so");
        }
        if write.op.same_units || write.op.all_or_none {
            return self.replay.report.cannot_judge("free units that a move with conditions left");
        }
        if outcome.pages == Some(1) && write.op.page.is_none_or(|page| page == 0) {
            let mut pools: Vec<_> = self.pool_states.keys().copied().collect();
            pools.sort_unstable();
            for pool in pools {
                self.visit(pool);
                self.check_none_left(write.op, pool);
            }
        }
        for pool in &write.op.pools {
            let moved: usize = holds.iter().filter(|hold| hold.pool == *pool).map(|hold| hold.units.len()).sum();
            if write.op.count.is_none_or(|count| (moved as u64) < count) {
                self.check_none_left(write.op, *pool);
            }
        }
    }

    fn check_none_left(&mut self, op: &Request, pool: Name) {
        let bundled_ms = self.bundled_ms;
        let pool_state = self.pool_state(pool);
        if pool_state.released_ms + SETTLING_MS < bundled_ms {
            pool_state.released.clear();
        }
        let left = op.units.as_ref().map_or_else(|| pool_state.free.clone(), |Units(named)| named & &pool_state.free);
        let settled = &left - &pool_state.released;
        if !left.is_empty() && (settled.is_empty() || self.is_contended(pool)) {
            return self.replay.report.cannot_judge("free units that a move skipped, as unsettled bundles allow");
        }
        self.infer(&[pool], Promise::Moves, settled.is_empty(), || {
            format!("{:?} left units {} of {pool}, which were free", op.key, list(&settled))
        });
    }

    /// Whether a bundle that is not yet in the order may have held units of the pool, in a block that ended void.
    fn is_contended(&self, pool: Name) -> bool {
        let Some(contenders) = self.contenders.get(&pool) else { return false };
        let sent = contenders.partition_point(|(tried_ms, _)| *tried_ms <= self.window.latest_ms);
        contenders[..sent].last().is_some_and(|(_, highest)| *highest > self.place)
    }

    pub(super) fn gather_contenders(&mut self) {
        // A base chain has no void blocks.
        if self.partition == self.ledger {
            return;
        }
        let on = |chain| self.writes.iter().filter(move |write| write.chain == chain);
        let mut moves_all = false;
        for write in on(Chain { partition: self.partition, ledger: Some(self.ledger) }) {
            moves_all |= write.op.all;
            self.contenders.extend(write.op.pools.iter().map(|pool| (*pool, Vec::new())));
        }
        for write in on(Chain::joint(self.partition)) {
            for pool in pools_of(write, self.ledger) {
                if moves_all || self.contenders.contains_key(&pool) {
                    self.contenders.entry(pool).or_default().push((write.tried_ms, write.place));
                }
            }
        }
        for contenders in self.contenders.values_mut() {
            contenders.sort_by(|a, b| a.0.total_cmp(&b.0));
            contenders.dedup_by(|later, highest| later.1 <= highest.1);
        }
    }
}
