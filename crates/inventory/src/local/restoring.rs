//! A side's own part in [restoring](crate::policy::restoring) bookings: it takes the pages, and at last tidies its pools.

use chimera_ops::limits::POOL_NAME;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{Lot, OpKind};
use chimera_types::encode;

use crate::channels::Item;
use crate::policy::authority::Account;
use crate::policy::restoring::{Page, PoolWork};
use crate::pools::change::Change;
use crate::state::side::{Side, SideSummary};

impl SideSummary {
    pub fn awaits_page(&self, page: &Page) -> bool {
        self.restoring.as_ref().is_some_and(|list| list.awaited == Some(page.hash()))
    }

    /// Whether an operator's operation must wait for the bookings. It can always shut out a thief, or change its validators.
    pub fn awaits_bookings_for(&self, kind: OpKind) -> bool {
        use OpKind::{AdmitAccount, LimitAccount, RotateOperator, SetValidators, SuspendAccount};
        self.restoring.is_some()
            && !matches!(kind, AdmitAccount | LimitAccount | SuspendAccount | RotateOperator | SetValidators)
    }
}

impl Side {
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

    /// Opens the side again, once its list is carried out for good.
    pub fn end_restoring(&mut self) {
        // News of withdrawn units may still be on its way, and would take them out of the count again.
        let is_base = self.partition == self.base;
        let awaits_news = is_base && self.summary.mending.is_under_way();
        let Some(list) = self.summary.restoring.take_if(|_| !awaits_news) else { return };
        for (name, PoolWork { taken, elsewhere, .. }) in list.pools.iter() {
            if let Some(pool) = self.pools.find(&PoolDigest::of(name)) {
                let copies = self.removable(pool).intersection(elsewhere);
                self.pools.change(pool, Change::Leave, &copies);
            }
            self.learn_of(&Lot { pool: name.clone(), units: taken.union(elsewhere) });
        }
        if is_base {
            self.restart_caps();
            self.tell_policy(&self.peers());
        }
    }
}
