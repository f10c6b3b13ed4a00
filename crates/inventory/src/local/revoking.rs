//! Takes an operator's order to revoke bookings, which joint blocks then carry out.

use std::collections::BTreeMap;

use chimera_ops::codec::Var;
use chimera_ops::wire::{Key, PoolDigest};
use chimera_ops::{Reason, Sent, Units};

use crate::channels::Item;
use crate::local::{Local, Report};
use crate::policy::expiry::EXPIRY_POOLS_MAX;
use crate::policy::orders::{Covered, Order, SentOrder};
use crate::records::format::{Name, Ordinal};
use crate::records::live::{Live, why_not_live};

/// What looking at one chunk of records costs, in the pools that a block may release.
pub const CHUNK_POOLS: usize = EXPIRY_POOLS_MAX / 2;

impl Local<'_> {
    pub fn revoke_pools(
        &mut self,
        pools: &[PoolDigest],
        units: &Units,
        reason: &str,
        report: &mut Report,
    ) -> Result<(), Reason> {
        if self.side.summary.v2.orders.may_repeat_keyless(pools, units, reason) {
            return Err(Reason::Retired);
        }
        let (mut known, mut by_holder) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for &digest in pools {
            let holders = match self.side.pools.find(&digest) {
                Some(pool) => self.side.holders(pool),
                // Its holders are forgotten, and a bundle there outlasts it if another leg's pool is still on sale.
                None if self.side.summary.rules.revokes_pruned_pools() && self.side.look_for_tombstone(&digest) => {
                    self.side.peers()
                }
                None => return Err(Reason::UnknownPool),
            };
            known.extend((!holders.is_empty()).then_some(digest));
            holders.into_iter().for_each(|holder| by_holder.entry(holder).or_default().push(digest));
        }
        for (to, held) in by_holder {
            self.deliver(to, Item::Revoke(held, units.clone(), reason.into()), report);
        }
        if self.side.summary.rules.recovery_compares_policies() && !report.business.sent.is_empty() {
            let (transfers, all) = (report.business.sent.to_vec(), &self.side.pools);
            let order = SentOrder { transfers, pools: known, units: units.clone(), reason: reason.into() };
            let exists = |pool: &PoolDigest| all.find(pool).is_some();
            self.side.summary.v2.orders.note_sent(order, |older| older.pools.iter().any(exists));
        }
        if self.side.summary.rules.remembers_revoked_units() && self.side.summary.mending.plan.is_some() {
            let all = &self.side.pools;
            let own = pools.iter().filter_map(|digest| all.find(digest));
            own.for_each(|pool| self.side.summary.revoked.note(pool, units, all.time_ms));
        }
        self.side.order_revocation(pools, units.clone(), reason.into());
        self.report_order(report);
        Ok(())
    }

    /// An order takes effect here in later blocks, as one that is sent elsewhere does. It needs no transfer.
    fn report_order(&self, report: &mut Report) {
        if self.side.summary.rules.revocations_arrive_at_home() {
            report.business.sent.push(Sent { to: self.partition, count: 0 });
        }
    }

    /// It is put off in a solo block, and when its answer would rest on a block that may yet be voided.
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
        let can_be_voided = self.network.ledgers_of(self.partition).len() > 1;
        let (rules, settled) = (self.side.summary.rules, self.side.summary.settled);
        let is_unsettled =
            |record| can_be_voided && book.records.head(record).is_some_and(|head| head.height.0 > settled);
        let refusal = match Live::find(&book.records, name.clone(), Ordinal::MAX) {
            Ok(live) if live.holds().iter().any(|held| held.ledger == self.side.ledger) => {
                if rules.revokes_settled_bookings() && is_unsettled(live.ordinal) {
                    report.is_put_off = true;
                    return Err(Reason::Unsettled);
                }
                let covered = Covered::Booking { account: account.into(), key: key.clone() };
                self.side.summary.v2.orders.push(Order { covered, reason: reason.into() });
                self.report_order(report);
                return Ok(());
            }
            Ok(live) if live.revoked_legs(&book.records, Some(self.side.ledger)) != 0 => Reason::Revoked,
            Ok(_) => Reason::Cancelled,
            Err((state, _)) => why_not_live(state),
        };
        report.is_put_off = book.records.find(&name, Ordinal::MAX).newest.is_some_and(is_unsettled);
        Err(refusal)
    }
}
