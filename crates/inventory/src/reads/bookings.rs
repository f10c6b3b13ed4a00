//! Reads of bookings and accounts, as every ledger has decided them.

use std::collections::{BTreeMap, BTreeSet};

use chimera_ops::codec::Var;
use chimera_ops::wire::{Key, PoolDigest};
use chimera_ops::{AccountStanding, Booking, BookingState, Held, Hold, Listed, Units};
use chimera_types::{Hash, LedgerId};

use crate::inventory::Inventory;
use crate::reads::{Moment, View};
use crate::records::format::{Name, Ordinal, head_of};
use crate::state::mirrored::AccountState;

/// One page of a list of bookings.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct BookingsPage {
    pub bookings: Vec<Listed>,
    /// The next page's `start`, on any replica, if the partition has more.
    pub next: Option<u64>,
}

impl Inventory {
    /// A booking as the blocks have it.
    pub fn read_booking(&self, account: &str, key: &str) -> Booking {
        self.read_booking_at(account, key, 0)
    }

    /// A hold that is overdue at `now_ms` is pending, until it has expired or has lapsed on some side.
    pub fn read_booking_at(&self, account: &str, key: &str, at: impl Into<Moment>) -> Booking {
        let Moment { view, now_ms } = at.into();
        let only = |state| Booking { state, holds: Vec::new(), expires_ms: None, cancel_until_ms: None, terms: None };
        let Some(key) = Key::new(key) else { return only(BookingState::Unknown) };
        let sides = || self.sides.iter().map(|side| &side.decided().summary);
        let is_pending = sides().any(|side| self.awaits_verdict(view, side.book, account, &key));
        let (committed, records) = (self.last_standing(view).0, &self.book.state.records);
        let name = committed.summary.accounts.get(account).map(|&number| Name { account: Var(number.into()), key });
        let found = name.map(|name| records.find(&name, committed.records.end)).unwrap_or_default();
        match found.booking(records) {
            Some((hold, .., BookingState::Held)) if sides().any(|side| side.lapses.contains(hold)) => {
                only(BookingState::Expired)
            }
            Some((_, head, _, BookingState::Held)) if head.hold_until.0 <= now_ms => only(BookingState::Pending),
            _ if is_pending => only(BookingState::Pending),
            Some((_, _, answer, state @ (BookingState::Booked | BookingState::Held))) => Booking {
                state,
                holds: answer.holds.iter().map(|held| self.hold(held)).collect(),
                expires_ms: answer.verdict.expires_ms.filter(|_| state == BookingState::Held),
                cancel_until_ms: (answer.trailer.cancel_until.iter())
                    .filter(|(leg, _)| answer.holds.iter().any(|held| held.leg == *leg))
                    .map(|(_, until_ms)| until_ms.0)
                    .min(),
                terms: answer.trailer.remarks.terms,
            },
            Some((.., state)) => only(state),
            None => only(BookingState::Unknown),
        }
    }

    /// Whether a block up to `tip` that is above the standing ones has a record under this key.
    fn awaits_verdict(&self, view: View, tip: Hash, account: &str, key: &Key) -> bool {
        let (standing, height) = self.last_standing(view);
        let committed = standing.records.end;
        let mark = self.book.mark(&tip).filter(|_| self.book.height(&tip) > Some(height));
        let Some(&number) = mark.and_then(|mark| mark.summary.accounts.get(account)) else { return false };
        let Some((stashes, applied)) = self.book.branch(tip) else { return false };
        let name = Name { account: Var(number.into()), key: key.clone() };
        let mut stashed = stashes.iter().flat_map(|stash| &stash.appended).filter_map(|record| head_of(record));
        self.book.state.records.find(&name, applied.records.end).newest.is_some_and(|newest| newest >= committed)
            || stashed.any(|head| head.name == name)
    }

    pub(crate) fn hold(&self, held: &Held<Var>) -> Hold {
        let pool = self.side(held.ledger).map(|side| side.state.pools.name_text(held.pool.0 as u32));
        let ledger = self.network.ledger(held.ledger).name.clone();
        Hold { leg: held.leg, ledger, pool: pool.unwrap_or_default(), units: held.units.iter().collect() }
    }

    /// The live bookings that have any of these `units` of these pools, with only this ledger's legs, oldest first.
    /// A page looks at one chunk of records at most, and so may be short.
    pub fn list_bookings(
        &self,
        (ledger, pools, units): (LedgerId, &[String], Option<&Units>),
        start: Ordinal,
        limit: usize,
        at: impl Into<Moment>,
    ) -> BookingsPage {
        let at = at.into();
        let (committed, mut page) = (self.last_standing(at.view).0, BookingsPage::default());
        let is_in_use = |name: &&String| {
            [View::Committed, at.view].iter().any(|&view| !self.read_pool(view, ledger, name).booked.is_empty())
        };
        let pools = pools.iter().filter(is_in_use).filter_map(|name| self.pool_number(ledger, &PoolDigest::of(name)));
        let pools: BTreeSet<u64> = pools.map(u64::from).collect();
        if pools.is_empty() {
            return page;
        }
        let is_wanted = |held: &Held<Var>| {
            (held.ledger == ledger && pools.contains(&held.pool.0))
                && units.is_none_or(|units| !units.intersection(&held.units).is_empty())
        };
        let accounts: BTreeMap<u64, &String> =
            committed.summary.accounts.iter().map(|(name, &number)| (number.into(), name)).collect();
        let next = self.book.state.records.visit_bookings(start..committed.records.end, |_, head, answer| {
            let wanted = || answer.holds.iter().filter(|held| is_wanted(held));
            if let Some(&account) = wanted().next().and(accounts.get(&head.name.account.0)) {
                let key = head.name.key.to_string();
                let booking = self.read_legs(ledger, account, &key, at);
                let stands = booking.holds.iter().any(|hold| wanted().any(|held| held.leg == hold.leg));
                if stands || booking.state == BookingState::Pending {
                    let partition = self.network.partition_name(self.partition).into();
                    page.bookings.push(Listed { account: account.clone(), booking: key, partition, details: booking });
                }
            }
            page.bookings.len() < limit
        });
        page.next = Some(next).filter(|&next| next < committed.records.end);
        page
    }

    /// A booking as a ledger's operator may see it.
    pub fn read_legs(&self, ledger: LedgerId, account: &str, key: &str, at: impl Into<Moment>) -> Booking {
        let (mut booking, name) = (self.read_booking_at(account, key, at), &self.network.ledger(ledger).name);
        booking.holds.retain(|hold| hold.ledger == *name);
        Booking { cancel_until_ms: None, ..booking }
    }

    /// Nothing if the ledger has never admitted the account.
    pub fn read_account(&self, ledger: LedgerId, name: &str) -> Option<AccountStanding> {
        let (slot, book) = (self.slot(ledger)?, &self.book.decided().summary);
        let authority = &self.sides[slot].decided().summary.authority;
        let mirrored = book.mirrored.standings.get(&(ledger, name.into())).copied();
        let AccountState { suspended, max_units, units } =
            mirrored.or_else(|| AccountState::of(name, authority, book, (slot, self.sides.len())))?;
        let admitted = authority.accounts.get(name).is_some_and(|account| !account.identities.is_empty());
        Some(AccountStanding { name: name.into(), admitted, suspended, max_units, units })
    }
}
