//! A side's own part in [restoring](crate::policy::restoring) bookings: it takes the pages, and at last tidies its pools.

use chimera_ops::limits::POOL_NAME;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Lot, OpKind, Units};
use chimera_types::{Height, PartitionId, encode};

use crate::channels::Item;
use crate::policy::authority::Account;
use crate::policy::restoring::{Page, PoolWork};
use crate::pools::change::Change;
use crate::state::side::{Side, SideSummary};

impl SideSummary {
    pub fn awaits_page(&self, page: &Page) -> bool {
        self.restoring.as_ref().is_some_and(|list| list.awaited == Some(page.hash()))
    }
}

impl Side {
    /// Whether an operation must wait for the bookings. An operator can always shut out a thief, or change its validators.
    /// A partner may never come back, so units that the list has no claim to may leave a shared partition.
    pub fn awaits_bookings_for(&mut self, kind: OpKind) -> bool {
        use OpKind::*;
        let Some(list) = &self.summary.restoring else { return false };
        if !(matches!(kind, Move | Withdraw | Pull | OperatorPull)
            && list.awaited.is_none()
            && self.partition != self.base)
        {
            return !matches!(kind, AdmitAccount | LimitAccount | SuspendAccount | RotateOperator | SetValidators);
        }
        self.put_listed_units_away();
        false
    }

    /// Keeps the list's units from leaving. They come back with their bookings.
    pub(super) fn put_listed_units_away(&mut self) {
        let Some(list) = &mut self.summary.restoring else { return };
        // Only a verdict lets more units leave.
        if list.put_away_at.replace(self.summary.settled) != Some(self.summary.settled) {
            for (name, PoolWork { taken, elsewhere, overruled, .. }) in list.pools.clone().iter() {
                self.put_away(name, &taken.union(elsewhere).union(overruled));
            }
        }
    }

    /// Removes those of the units that are free, and that no merge can give back to a booking.
    fn put_away(&mut self, name: &str, units: &Units) {
        let Some(pool) = self.pools.find(&PoolDigest::of(name)) else { return };
        let (releases, _) = self.pools.releases(pool, self.summary.unsettled_above(0).unwrap_or(self.block_start));
        let unsettled: Units = releases.into_iter().map(|(_, run)| run).collect();
        self.pools.change(pool, Change::Leave, &self.pools.free(pool).intersection(units).without(&unsettled));
    }

    /// For the units of a booking that this ledger would have let stand. The operator's lists may reopen them, and its stock
    /// files restock them, so in the end they are both withdrawn and closed.
    pub fn keep_off_sale(&mut self, name: &str, units: &Units) {
        let takes_all = self.summary.rules.withdraws_overruled_units() && self.summary.restoring.is_some();
        let here = if takes_all { units.clone() } else { self.among_present(name, units) };
        self.withhold(name, &units.without(&here));
        if let Some(list) = self.summary.restoring.as_mut().filter(|_| !here.is_empty()) {
            let work = list.pools.get(name).cloned().unwrap_or_default();
            list.pools.insert_mut(name.into(), PoolWork { overruled: work.overruled.union(&here), ..work });
        }
    }

    fn among_present(&self, name: &str, units: &Units) -> Units {
        self.pools
            .find(&PoolDigest::of(name))
            .map(|pool| self.pools.present(pool).intersection(units))
            .unwrap_or_default()
    }

    pub fn take_page(&mut self, page: Page) {
        if !self.summary.awaits_page(&page) {
            return;
        }
        let bytes = encode(&page).len() as u64;
        let pools = Vec::from_iter(page.pools.into_iter().filter(|(name, _)| POOL_NAME.allows(name.len())));
        for (name, PoolWork { closed, .. }) in pools.iter().filter(|(_, work)| !work.closed.is_empty()) {
            self.withhold(name, closed);
            if let Some(pool) = self.pools.find(&PoolDigest::of(name)) {
                self.edit_doubts(pool, |units| units.union(closed));
            }
        }
        let Some(list) = &mut self.summary.restoring else { return };
        pools.into_iter().for_each(|(name, work)| list.pools.insert_mut(name, work));
        let number = list.stories.size() as u32;
        list.stories.insert_mut(number, page.stories);
        (list.awaited, list.bytes) = (page.next, list.bytes + bytes);
    }

    /// An account whose admission was lost comes back with no keys. Otherwise no gateway would be told of its bookings.
    pub fn remember_account(&mut self, name: &str) -> bool {
        let is_known = |side: &Side| side.summary.authority.accounts.contains_key(name);
        if !is_known(self) {
            self.receive(Item::Account(name.into(), Account::default()));
            if self.partition == self.base && is_known(self) {
                self.seal_from_now_on(name, &Account::default());
            }
        }
        is_known(self)
    }

    /// A withdrawal that follows a partition's news is later than the list, which must not undo it.
    pub fn note_withdrawal(&mut self, source: PartitionId, item: &Item) {
        if let (Item::Withdrawn(Lot { pool, units }), Some(list)) = (item, &mut self.summary.restoring)
            && !self.summary.mending.awaits(source)
        {
            let all = list.withdrawn.get(pool).map_or(units.clone(), |earlier| earlier.union(units));
            list.withdrawn.insert_mut(pool.clone(), all);
        }
    }

    /// Opens the side again, once its list is carried out for good.
    pub fn end_restoring(&mut self, height: Height) {
        // News of withdrawn units may still be on its way, and would take them out of the count again.
        let is_base = self.partition == self.base;
        let awaits_news = is_base && self.summary.mending.is_under_way();
        let Some(list) = self.summary.restoring.take_if(|_| !awaits_news) else { return };
        let mut withdrawn = Vec::new();
        for (name, PoolWork { taken, elsewhere, overruled, .. }) in list.pools.iter() {
            let gone = list.withdrawn.get(name).cloned().unwrap_or_default();
            self.learn_of(&Lot { pool: name.clone(), units: taken.union(&elsewhere.without(&gone)) });
            let Some(pool) = self.pools.find(&PoolDigest::of(name)) else { continue };
            // The base chain counts these as stocked, even if their booking has ended meanwhile.
            self.pools.supply(pool, &taken.without(overruled));
            self.put_away(name, &elsewhere.union(overruled));
            let units = overruled.without(elsewhere).without(&self.among_present(name, overruled));
            if !units.is_empty() {
                let lot = Lot { pool: name.clone(), units: units.clone() };
                let closure = self.summary.rules.withdraws_overruled_units().then(|| Item::Overruled(lot.clone()));
                for news in [Item::Withdrawn(lot)].into_iter().chain(closure) {
                    match is_base {
                        true => self.receive(news),
                        false => _ = self.send(self.base, &news),
                    }
                }
                withdrawn.push((pool, units));
            }
        }
        self.record_withdrawals(height, list.plan, withdrawn);
        if is_base {
            self.restart_caps();
            self.tell_policy(&self.peers());
        }
    }
}
