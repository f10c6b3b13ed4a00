//! What each item of a channel does to the side that receives it.

use std::collections::BTreeSet;
use std::sync::Arc;

use chimera_ops::wire::PoolDigest;
use chimera_ops::{Lot, Units};

use crate::channels::Item;
use crate::policy::orders::{Covered, Order};
use crate::pools::change::Change;
use crate::state::side::Side;

impl Side {
    /// Applies an item, whether it came through a channel or is for this very partition.
    pub fn receive(&mut self, item: Item) {
        let pools = &mut self.pools;
        match item {
            Item::Units(lot) => {
                let Some(pool) = self.pool_for(&lot.pool) else { return };
                let pools = &mut self.pools;
                // Twins are gone, so only a ledger beyond its bound sends units that are here. Sorting all those out could
                // cost a pass over each pool.
                if !(self.summary.rules.meters_work() && pools.present(pool).intersects(&lot.units)) {
                    let new = pools.supply(pool, &lot.units);
                    // They count as placed here, unless claims follow or the side has left.
                    let merge = if self.summary.has_left { Units::union } else { Units::without };
                    self.summary.pulled.edit(pool, |pulled| pulled.all = merge(&pulled.all, &new));
                }
            }
            Item::Withdrawn(lot) => {
                if let Some(pool) = pools.find(&PoolDigest::of(&lot.pool))
                    && let Some(issued) = pools.issued(pool).map(|issued| issued.intersection(&lot.units))
                {
                    pools.change(pool, Change::Revoke, &issued);
                }
            }
            Item::Retire(name) => self.retire(&name),
            Item::Onward(to, lot, claims) if self.partition == self.base => self.pass_on(self.resolve(to), lot, claims),
            Item::Onward(..) | Item::EndOfMove(..) | Item::Fence(_) | Item::EndOfNews(_) | Item::Knows(_) => {}
            Item::Account(name, account) => self.set_account(name, account),
            Item::Sealed(sealed) => self.receive_sealed(sealed),
            Item::Unsealed(sealed, key) => {
                self.receive_sealed(sealed);
                self.reveal(&key);
            }
            Item::FirstPolicy(name, _) if pools.find(&PoolDigest::of(&name)).is_some() => {}
            Item::Policy(name, policy) | Item::FirstPolicy(name, policy) => self.replace_policy(&name, policy),
            Item::Operators(identities) => Arc::make_mut(&mut self.summary.authority).operators = identities,
            Item::Close(lot, closes) => self.close(&lot, closes),
            Item::Withheld(lot, spread) => self.hear_of_withholding(&lot, &spread),
            Item::Wanted(wanted) => self.give_up_wanted(&wanted),
            Item::Recall(pools) => pools.iter().for_each(|pool| self.heed_recall(pool)),
            Item::Left(has_left) if self.partition != self.base && self.summary.rules.opens_sides() => {
                (self.summary.has_left, self.summary.next_to_leave) = (has_left, has_left.then_some(0));
            }
            Item::Left(_) | Item::Hush | Item::CatchUp(_) => {}
            Item::CaughtUp(ticket) => self.on_caught_up(ticket),
            Item::Overruled(lot) => self.close_overruled(lot),
            Item::Kept(lot) => self.learn_of(&lot),
            Item::Restated(name, policy) => self.restate(&name, policy),
            Item::PoolRules(pool, rules) => self.set_rules(&pool, rules),
            Item::Revoke(pools, units, reason) => self.order_revocation(&pools, units, reason),
            Item::Claim(digest, unit, claim) => {
                let Some(pool) = pools.find(&digest) else { return };
                if self.partition == self.base && self.summary.rules.charges_pulls_in_vain() {
                    self.summary.v2.pulls.note_passage(&claim);
                }
                self.summary.v2.pulls.note_arrival((pool, unit), claim, pools.time_ms);
                let is_away = self.partition != self.base && !pools.get(pool).is_retired();
                if is_away && self.summary.rules.sends_idle_units_home() {
                    self.summary.pulled.note_arrival(pool, unit, pools.time_ms);
                }
            }
            Item::SpentClaim(digest, unit, claim) => {
                let Some(pool) = pools.find(&digest) else { return };
                self.summary.v2.pulls.note_spent((pool, unit), claim, (pools.time_ms, self.summary.rules));
            }
            Item::Quota(digest, round, news) => self.hear_of_cap(&digest, round, news),
            Item::Open(introduction) => self.meet(*introduction),
            Item::Rules(number) => self.summary.v2.consent = self.summary.v2.consent.max(number),
        }
    }
}

impl Side {
    /// Takes the units that are here already out of an arriving lot, and returns how many runs those were. Two partitions
    /// have a unit that a recovery found booked twice.
    pub fn drop_twins(&self, Lot { pool, units }: &mut Lot) -> usize {
        let pool = self.pools.find(&PoolDigest::of(pool)).filter(|_| self.summary.rules.recovery_closes_taken_units());
        let twins = pool.map(|pool| self.pools.present(pool).intersection(units)).unwrap_or_default();
        if !twins.is_empty() {
            *units = units.without(&twins);
        }
        twins.runs().len()
    }

    /// Has a base chain know a pool that another partition has, and count these units as stocked.
    pub fn learn_of(&mut self, Lot { pool, units }: &Lot) {
        if self.partition == self.base
            && let Some(pool) = self.pool_for(pool).filter(|&pool| !self.pools.get(pool).is_retired())
        {
            let known = self.pools.issued(pool).map(|issued| issued.intersection(units)).unwrap_or_default();
            self.pools.change(pool, Change::Issue, &units.without(&known));
        }
    }

    /// A pool that this partition lacks has no bookings here.
    pub fn order_revocation(&mut self, pools: &[PoolDigest], units: Units, reason: String) {
        let pools = BTreeSet::from_iter(pools.iter().filter_map(|digest| self.pools.find(digest)));
        // Only joint blocks carry orders out, and a partner may never make one.
        if self.is_solo
            && self.summary.rules.opens_sides()
            && self.summary.restoring.is_none()
            && !pools.iter().any(|&pool| self.may_have_bookings(pool))
        {
            return;
        }
        self.summary.v2.orders.push(Order { covered: Covered::Units { pools, units }, reason });
    }

    /// A merge can bring back the bookings that unsettled blocks have ended.
    fn may_have_bookings(&self, pool: u32) -> bool {
        let unsettled = self.summary.unsettled_above(0).unwrap_or(self.block_start);
        self.pools.free(pool).count() < self.pools.present(pool).count()
            || !self.pools.releases(pool, unsettled).0.is_empty()
    }
}
