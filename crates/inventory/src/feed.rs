//! The feed: what happened to an account's bookings or to a ledger's items, read from the records.

use std::collections::BTreeMap;

use chimera_ops::codec::Var;
use chimera_ops::{Change, FeedCursor, Held, Lot, Movement};
use chimera_types::LedgerId;

use crate::Inventory;
use crate::reads::PAGE_SCAN_MAX;
use crate::records::{Head, Ordinal, Records, Role, first_state};
use crate::side::Side;

/// Whose changes a feed shows.
#[derive(Debug, Clone, Copy)]
pub enum Audience<'a> {
    Account(&'a str),
    /// Every account's, with only this ledger's holds, and its operator's moves.
    Ledger(LedgerId),
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FeedPage {
    pub changes: Vec<Change>,
    pub moves: Vec<Movement>,
    /// The next page's `start`, on any replica.
    pub next: FeedCursor,
    pub more: bool,
}

/// Advances `next` toward `end`, for as long as `take` has room for another record. Returns whether some are left.
fn scan(records: &Records, next: &mut Ordinal, end: Ordinal, mut take: impl FnMut(Ordinal, Head) -> bool) -> bool {
    if *next == FeedCursor::END {
        *next = end;
    }
    for ordinal in (*next..end).take(PAGE_SCAN_MAX) {
        *next = ordinal + 1;
        if records.head(ordinal).is_some_and(|head| !take(ordinal, head)) {
            break;
        }
    }
    *next < end
}

impl Inventory {
    /// Up to `limit` committed changes from `start` on, and moves until they have that many pools. Refusals change
    /// nothing, and are among neither.
    pub fn feed(&self, audience: Audience, start: FeedCursor, limit: usize) -> FeedPage {
        let committed = self.book.decided();
        let numbered = committed.summary.accounts.iter().map(|(name, &number)| (Var(number.into()), name.as_str()));
        let accounts: BTreeMap<Var, &str> =
            numbered.filter(|(_, name)| !matches!(audience, Audience::Account(own) if own != *name)).collect();
        let mut page = FeedPage { next: start, ..FeedPage::default() };
        page.more = scan(&self.book.state.records, &mut page.next.changes, committed.records.end, |ordinal, head| {
            let account = accounts.get(&head.name.account);
            page.changes.extend(account.and_then(|account| self.change(ordinal, &head, account, audience)));
            page.changes.len() < limit
        });
        let Some(side) = (if let Audience::Ledger(ledger) = audience { self.side(ledger) } else { None }) else {
            page.next.moves = 0;
            return page;
        };
        let mut pools = 0;
        page.more |= scan(&side.state.keys, &mut page.next.moves, side.decided().keys.end, |ordinal, head| {
            if let Some(movement) = self.movement(&side.state, ordinal, &head) {
                pools += movement.moved.len();
                page.moves.push(movement);
            }
            pools < limit
        });
        page
    }

    fn movement(&self, side: &Side, ordinal: Ordinal, head: &Head) -> Option<Movement> {
        let Role::Release(to) = head.role else { return None };
        let answer = side.keys.answer(ordinal).filter(|answer| answer.verdict.reason.is_none())?;
        let lot = |held: &Held<Var>| Lot { pool: side.pools.name_text(held.pool.0 as u32), units: held.units.clone() };
        Some(Movement {
            height: head.height.0,
            key: head.name.key.to_string(),
            to: to.map(|to| self.network.partition_name(to).into()),
            moved: answer.holds.iter().map(lot).chain(answer.verdict.business?.moved).collect(),
        })
    }

    fn change(&self, ordinal: Ordinal, head: &Head, account: &str, audience: Audience) -> Option<Change> {
        let (state, booking) = match head.role {
            Role::Booking => (None, ordinal),
            Role::Status(state, booking) => (Some(state), booking.0),
            _ => return None,
        };
        let answer = self.book.state.records.answer(booking).filter(|answer| !answer.holds.is_empty())?;
        let shown = answer.holds.iter().filter(|held| !matches!(audience, Audience::Ledger(own) if own != held.ledger));
        Some(Change {
            height: head.height.0,
            account: account.into(),
            booking: head.name.key.to_string(),
            state: state.unwrap_or_else(|| first_state(&answer)),
            holds: shown.map(|held| self.hold(held)).collect(),
        })
    }
}
