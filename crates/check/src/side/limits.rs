//! When an account's `max_units` explains why a booking passed over something that was free.

use foldhash::HashMap;

use super::{Event, Side};
use crate::json::{Chain, Hold, Kind, Wanted};
use crate::keys::{Place, Write};
use crate::legs::demand;
use crate::name::Name;
use crate::rulebook::in_force;

impl Side<'_> {
    /// No other client comes between outcomes that follow each other in a block. So whatever an account books in such a
    /// row fitted its limit at its earlier bookings too, unless it gave units back in between.
    pub(super) fn gather_rooms(&mut self) {
        let (mut later, mut next) = (HashMap::<Name, u64>::default(), Place::NEVER);
        for &(place, event) in self.events.iter().rev().filter(|_| !self.limits.is_empty()) {
            let Event::Write(number) = event else { continue };
            let write = &self.writes[number];
            let Some(account) = write.account else { continue };
            if std::mem::replace(&mut next, place) != (Place { index: place.index.saturating_add(1), ..place }) {
                later.clear();
            }
            if write.takes_units() {
                self.rooms.extend(later.get(&account).map(|&room| (number, room)));
            }
            if write.op.op == Kind::Book && write.op.replaces.is_none() {
                *later.entry(account).or_default() +=
                    self.holds(number).map(|hold| hold.units.len() as u64).sum::<u64>();
            } else {
                later.remove(&account);
            }
        }
    }

    /// Whether a held replacement's original has this unit, so that it would add nothing to the account's.
    pub(super) fn is_kept(&self, booking: usize, pool: Name, unit: u32) -> bool {
        self.fates[booking].original.is_some_and(|original| self.holders.get(&(pool, unit)) == Some(&original))
    }

    fn added_by(&self, booking: usize, hold: &Hold) -> u64 {
        hold.units.iter().filter(|&&unit| !self.is_kept(booking, hold.pool, unit.into())).count() as u64
    }

    /// Whether the limit may have left no room for this option in place of a leg's `holds`.
    pub(super) fn may_bar_option(&mut self, booking: usize, option: &Wanted, holds: &[&Hold]) -> bool {
        let most = option.pools.iter().map(|&pool| demand(option, pool)).fold(0, u64::saturating_add);
        self.may_pass_limit(booking, most.saturating_sub(holds.iter().map(|hold| self.added_by(booking, hold)).sum()))
    }

    /// Whether this is a held replacement that may have passed its account's limit with so many `more` units.
    pub(super) fn may_lack_room(&mut self, booking: usize, more: u64) -> bool {
        self.fates[booking].original.is_some() && self.may_pass_limit(booking, more)
    }

    fn may_pass_limit(&mut self, booking: usize, more: u64) -> bool {
        if more == 0 {
            return false;
        }
        let write = &self.writes[booking];
        let may_be_own = |account: Option<Name>| account.zip(write.account).is_none_or(|(one, other)| one == other);
        let own = self.limits.iter().filter(|(account, _)| may_be_own(**account));
        let orders = Vec::from_iter(own.flat_map(|(_, orders)| in_force(orders.iter().copied(), write.span())));
        let Some(limit) = orders.iter().filter_map(|&order| order?.max_units).min() else { return false };
        if orders.len() == 1 && self.rooms.get(&booking).is_some_and(|&room| more <= room) {
            return false;
        }
        let holders = self.holders.values().filter(|&&holder| holder != booking);
        let held = holders.filter(|&&holder| may_be_own(self.writes[holder].account)).count() as u64;
        let added: u64 = self.holds(booking).map(|hold| self.added_by(booking, hold)).sum();
        if more.saturating_add(held + added) > limit.into() {
            return true;
        }
        let may_hold_more = |other: &Write| {
            other.is_unresolved
                && (other.takes_units() && other.chain == Chain::joint(self.partition))
                && may_be_own(other.account)
                && other.sent_ms <= write.known_ms
        };
        let is_open = self.origins.allows_other_clients() || self.writes.iter().any(may_hold_more);
        if is_open {
            self.replay.report.cannot_judge("whether a limit made a booking pass over what was free");
        }
        is_open
    }
}
