//! Reads of bookings and accounts, as every ledger has decided them.

use std::collections::{BTreeMap, BTreeSet};

use chimera_ops::codec::Var;
use chimera_ops::wire::{Key, PoolDigest};
use chimera_ops::{AccountStanding, Booking, BookingState, Held, Hold, Leaf, Listed, OnRevoke, PoolNames, Units};
use chimera_types::{Hash, LedgerId};

use crate::inventory::Inventory;
use crate::reads::feed::Audience;
use crate::reads::{Moment, View};
use crate::records::by_pool::{Search, read_holds};
use crate::records::format::{Answer, Head, Name, Ordinal, Role, head_of};
use crate::records::{Found, Records};

use crate::records::live::Live;
use crate::state::mirrored::AccountState;

/// See [`Search`].
const PAGE_BUDGET: usize = 20_000;

/// One page of a list of bookings.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct BookingsPage {
    pub bookings: Vec<Listed>,
    /// The next page's `start`, on any replica, if the partition has more.
    pub next: Option<u64>,
}

/// When a leg of the booking last got wanted units other than those that it had.
fn last_gain_ms(records: &Records, found: &Found, is_wanted: impl Fn(&Held<Var>) -> bool) -> Option<u64> {
    let booking = found.first.as_ref()?.0;
    let first = records.answer(booking)?;
    let (mut had, mut since_ms) =
        (Vec::from_iter(first.holds.iter().filter(|held| is_wanted(held)).cloned()), first.time_ms.0);
    for (_, amended) in found.amendments(records, booking) {
        let now = Vec::from_iter(amended.holds.into_iter().filter(&is_wanted));
        if now.iter().any(|held| !had.contains(held)) {
            since_ms = amended.moment.0.0;
        }
        had.retain(|held| held.leg != amended.leg);
        had.extend(now);
    }
    Some(since_ms).filter(|&time_ms| time_ms > 0)
}

impl Inventory {
    /// A booking as the blocks have it.
    pub fn read_booking(&self, account: &str, key: &str) -> Booking {
        self.read_booking_at(account, key, View::Decided)
    }

    /// A hold that is overdue is pending, until it has expired or has lapsed on some side. So is its open replacement.
    /// So is a booking that is changing its suppliers, whose new legs may be booked by now.
    pub fn read_booking_at(&self, account: &str, key: &str, at: impl Into<Moment>) -> Booking {
        self.read_booking_as(Audience::Account(account), (account, key), at.into())
    }

    fn read_booking_as(
        &self,
        reader: Audience,
        (account, key): (&str, &str),
        Moment { view, now_ms }: Moment,
    ) -> Booking {
        let Some(key) = Key::new(key) else { return Booking::only(BookingState::Unknown) };
        let sides = || self.sides.iter().map(|side| &side.decided().summary);
        let is_pending = sides().any(|side| self.awaits_verdict(view, side.book, account, &key));
        let (committed, records) = (self.last_standing(view).0, &self.book.state.records);
        let name = committed.summary.accounts.get(account).map(|&number| Name { account: Var(number.into()), key });
        let found = name.as_ref().map(|name| records.find(name, committed.records.end)).unwrap_or_default();
        let (booking, mut expires_ms) = (found.booking(records), None);
        if let Some((hold, .., BookingState::Held)) = booking
            && let Some(hold) = Live::at(records, hold, committed.records.end)
        {
            let original = hold.partner(records, committed.records.end).filter(|partner| hold.replaces(partner));
            let ends = || [&hold].into_iter().chain(original.iter().filter(|original| original.hold_until.0 > 0));
            if ends().any(|hold| sides().any(|side| side.lapses.contains(hold.ordinal))) {
                return Booking::only(BookingState::Expired);
            }
            if ends().any(|hold| now_ms.is_some_and(|now_ms| hold.is_overdue(now_ms))) {
                return Booking::only(BookingState::Pending);
            }
            expires_ms = hold.expires_ms(original.as_ref());
        }
        let is_its_booking = |record| {
            head_of(record).is_some_and(|head| head.role == Role::Booking && Some(&head.name) == name.as_ref())
        };
        match booking {
            _ if is_pending => Booking::only(BookingState::Pending),
            Some((.., BookingState::Booked))
                if matches!(reader, Audience::Account(_)) && found.open_intent().is_some() =>
            {
                Booking::only(BookingState::Pending)
            }
            Some((ordinal, _, answer, state @ (BookingState::Booked | BookingState::Held))) => Booking {
                state,
                holds: answer.holds.iter().map(|held| self.hold(held)).collect(),
                expires_ms,
                replaces: (state == BookingState::Held).then(|| records.original_of(ordinal)).flatten(),
                cancel_until_ms: (answer.trailer.cancel_until.iter())
                    .filter(|(leg, _)| answer.holds.iter().any(|held| held.leg == *leg))
                    .map(|(_, until_ms)| until_ms.0)
                    .min(),
                legs: answer.notes().collect(),
                on_revoke: answer.trailer.legs.are_revoked_singly.then_some(OnRevoke::Leg),
                terms: answer.trailer.remarks.terms,
            },
            Some((.., state)) => Booking::only(state),
            // The records lack what a block has pruned as soon as that is executed, and it may never be committed.
            None if records.lost_since(committed.records).any(|(_, record)| is_its_booking(record)) => {
                Booking::only(BookingState::Pending)
            }
            None => Booking::only(BookingState::Unknown),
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

    /// Adds the names of a leaf's pools, since an operation that keeps legs doesn't have them.
    pub fn name_pools(&self, leaf: &Leaf, names: &mut PoolNames) {
        for held in leaf.holds.iter() {
            if let Some(side) = self.side(held.ledger)
                && let Some(pool) = side.state.pools.find(&held.pool)
            {
                names.push(held.pool, &side.state.pools.name(pool));
            }
        }
    }

    pub(crate) fn hold(&self, held: &Held<Var>) -> Hold {
        let pool = self.side(held.ledger).map(|side| side.state.pools.name_text(held.pool.0 as u32));
        let ledger = self.network.ledger(held.ledger).name.clone();
        Hold { leg: held.leg, ledger, pool: pool.unwrap_or_default(), units: held.units.iter().collect() }
    }

    /// The live bookings that have any of these `units` of these pools, with only this ledger's legs, oldest first.
    /// A page takes a few milliseconds at most, and so may be short. Those whose own blocks await a verdict have no
    /// lasting position, so they all come with the last page.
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
            let shown = [View::Committed, at.view].into_iter().map(|view| self.read_pool(view, ledger, name));
            shown.flat_map(|pool| [pool.booked, pool.pending]).any(|units| !units.is_empty())
        };
        let Some(side) = self.side(ledger) else { return page };
        let number =
            |name: &String| side.state.pools.find_before(self.mark(at.view, side).pools, &PoolDigest::of(name));
        let pools = pools.iter().filter(is_in_use).filter_map(number);
        let pools: BTreeSet<u32> = pools.collect();
        if pools.is_empty() {
            return page;
        }
        let is_wanted = |held: &Held<Var>| {
            (held.ledger == ledger && pools.contains(&(held.pool.0 as u32)))
                && units.is_none_or(|units| !units.intersection(&held.units).is_empty())
        };
        let accounts: BTreeMap<u64, &String> =
            committed.summary.accounts.iter().map(|(name, &number)| (number.into(), name)).collect();
        let records = &self.book.state.records;
        let since_ms = |name: &Name| last_gain_ms(records, &records.find(name, committed.records.end), is_wanted);
        let listed = |account: &str, head: &Head, holds: &[Held<Var>]| {
            let key = holds.iter().any(is_wanted).then(|| head.name.key.to_string())?;
            let details = self.read_legs(ledger, account, &key, at);
            let stands = details.holds.iter().any(|hold| {
                number(&hold.pool).is_some_and(|pool| pools.contains(&pool))
                    && units.is_none_or(|units| !units.intersection(&hold.units.iter().copied().collect()).is_empty())
            });
            let partition = self.network.partition_name(self.partition).into();
            (stands || details.state == BookingState::Pending).then(|| Listed {
                account: account.into(),
                booking: key,
                partition,
                waived_legs: self.waived_legs(&head.name, &details, committed.records.end),
                since_ms: since_ms(&head.name),
                details,
            })
        };
        // A booking that was amended is listed at the first record that gave it such units.
        let is_first = |(ordinal, booking): (Ordinal, Ordinal), head: &Head| {
            ordinal == booking
                || !(records.answer(booking).is_none_or(|first| first.holds.iter().any(is_wanted))
                    || (records.find(&head.name, ordinal).amendments(records, booking))
                        .any(|(_, earlier)| earlier.holds.iter().any(is_wanted)))
        };
        let mut search = Search { ledger, pools: &pools, budget: PAGE_BUDGET, indexed: None };
        let next = records.visit_pools(start..committed.records.end, &mut search, |ordinals, head, holds| {
            let account = accounts.get(&head.name.account.0).filter(|_| is_first(ordinals, head));
            page.bookings.extend(account.and_then(|account| listed(account, head, holds)));
            (page.bookings.len() < limit).then_some(holds.len())
        });
        page.next = Some(next).filter(|&next| next < committed.records.end);
        if page.next.is_none() {
            let mut seen =
                BTreeSet::from_iter(page.bookings.iter().map(|old| (old.account.clone(), old.booking.clone())));
            let mut answer = Answer::default();
            let mut add = |account: &str, head: &Head, record: &[u8]| {
                let booking = read_holds(record, &mut answer).and_then(|_| listed(account, head, &answer.holds));
                page.bookings.extend(booking.filter(|new| seen.insert((new.account.clone(), new.booking.clone()))));
            };
            self.visit_unjudged(at.view, &mut add);
            for (head, record) in
                records.lost_since(committed.records).filter_map(|(_, old)| Some((head_of(old)?, old)))
            {
                accounts.get(&head.name.account.0).into_iter().for_each(|account| add(account, &head, record));
            }
        }
        page
    }

    /// Of the legs that `shown` has.
    fn waived_legs(&self, name: &Name, shown: &Booking, end: Ordinal) -> Vec<u16> {
        let records = &self.book.state.records;
        let Ok(live) = Live::find(records, name.clone(), end) else { return Vec::new() };
        let legs =
            live.amendments(records, end).into_iter().filter(|amended| amended.waives).map(|amended| amended.leg);
        legs.filter(|&leg| shown.holds.iter().any(|hold| hold.leg == leg)).map(u16::from).collect()
    }

    /// A booking as a ledger's operator may see it.
    pub fn read_legs(&self, ledger: LedgerId, account: &str, key: &str, at: impl Into<Moment>) -> Booking {
        let at = at.into();
        let mut booking = self.read_booking_as(Audience::Ledger(ledger), (account, key), at);
        let name = &self.network.ledger(ledger).name;
        booking.holds.retain(|hold| hold.ledger == *name);
        if booking.holds.is_empty() && matches!(booking.state, BookingState::Booked | BookingState::Held) {
            return Booking::only(self.end_of_legs(ledger, account, key, at.view));
        }
        booking.legs.retain(|note| booking.holds.iter().any(|hold| hold.leg == note.leg));
        Booking { cancel_until_ms: None, ..booking }
    }

    /// Why a booking that stands has no leg on this ledger any more.
    fn end_of_legs(&self, ledger: LedgerId, account: &str, key: &str, view: View) -> BookingState {
        let (committed, records) = (self.last_standing(view).0, &self.book.state.records);
        let was_revoked = committed.summary.accounts.get(account).zip(Key::new(key)).is_some_and(|(&number, key)| {
            let found = records.find(&Name { account: Var(number.into()), key }, committed.records.end);
            found.booking(records).is_some_and(|(booking, ..)| found.revoked_legs(records, booking, Some(ledger)) != 0)
        });
        if was_revoked { BookingState::Revoked } else { BookingState::Cancelled }
    }

    /// Whether the ledger may have changed a cap or a suspension unknown to this mirror, which older rules tell of them only
    /// in joint blocks. Each such change comes from the base chain.
    pub fn may_lack_standings(&self, view: View, ledger: LedgerId) -> bool {
        let is_untold = self.mirror.is_some() && !self.book.decided().summary.rules.tells_standings_when_solo();
        let Some(side) = self.side(ledger).filter(|_| is_untold) else { return false };
        let told = side.mark(&self.standing_block(view)).and_then(|mark| mark.summary.channels.get(&side.state.base));
        told.map_or(0, |channel| channel.head.received) < self.channel_in(view, ledger, side.state.base).received
    }

    /// Nothing if the ledger has never admitted the account.
    pub fn read_account(&self, ledger: LedgerId, name: &str) -> Option<AccountStanding> {
        self.read_account_in(View::Decided, ledger, name)
    }

    /// The same, as of the blocks that count in `view`.
    pub fn read_account_in(&self, view: View, ledger: LedgerId, name: &str) -> Option<AccountStanding> {
        let (slot, book) = (self.slot(ledger)?, &self.last_standing(view).0.summary);
        let side = &self.mark(view, &self.sides[slot]).summary;
        let authority = &side.authority;
        let mirrored = book.mirrored.standings.get(&(ledger, name.into())).copied();
        let AccountState { suspended, max_units, units } =
            mirrored.or_else(|| AccountState::of(name, authority, book, (slot, self.sides.len())))?;
        let (suspended, max_units) = side.told_limits.get(name).copied().unwrap_or((suspended, max_units));
        let admitted = authority.accounts.get(name).is_some_and(|account| !account.identities.is_empty());
        Some(AccountStanding { name: name.into(), admitted, suspended, max_units, units })
    }
}
