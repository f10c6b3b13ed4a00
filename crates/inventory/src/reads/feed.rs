//! The feed: what happened to an account's bookings or to a ledger's items, read from the records.

use std::collections::BTreeMap;

use chimera_ops::codec::Var;
use chimera_ops::{Amendment, BookingState, Bookmark, Change, FeedCursor, Held, IntentNote, IntentState, Movement};
use chimera_types::LedgerId;

use crate::inventory::Inventory;
use crate::policy::rewinds::Cut;
use crate::reads::{PAGE_SCAN_MAX, View};
use crate::records::Records;
use crate::records::changed::Changed;
use crate::records::format::{Head, Ordinal, Pruned, Role};
use crate::state::side::Side;

/// A page ends once its records have taken this much extra work, which is a few milliseconds.
const PAGE_WORK_MAX: u64 = 20_000;

/// Whose changes a feed shows.
#[derive(Debug, Clone, Copy)]
pub enum Audience<'a> {
    Account(&'a str),
    /// Every account's, with only this ledger's holds, and its operator's moves.
    Ledger(LedgerId),
}

impl Audience<'_> {
    fn sees(self, ledger: LedgerId) -> bool {
        !matches!(self, Audience::Ledger(own) if own != ledger)
    }
}

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FeedPage {
    pub changes: Vec<Change>,
    pub moves: Vec<Movement>,
    /// The next page's `start`, on any replica.
    pub next: FeedCursor,
    pub more: bool,
    /// If the page is among pruned records: changes up to this time may be missing.
    pub pruned_ms: Option<u64>,
    /// Records were pruned that the cursor's reader has not seen, and does not know to be missing. The page is empty.
    pub is_cursor_pruned: bool,
    /// That is so only if the blocks that have no verdict yet are committed. The page is empty.
    pub awaits_pruning: bool,
    /// The cursor may have passed records that a recovery has dropped, and so would skip their successors. The page is empty.
    pub is_cursor_dropped: bool,
    /// The cursor has come past more recoveries than this replica. The page is empty.
    pub is_cursor_ahead: bool,
}

impl FeedPage {
    /// Notes the gaps that lie beyond a bookmark, of which the `decided` ones are there for good.
    fn face(&mut self, bookmark: Bookmark, pruned: Pruned, decided: Pruned) {
        if bookmark.next < pruned.end {
            self.pruned_ms = self.pruned_ms.max(Some(pruned.time_ms));
            self.is_cursor_pruned |= bookmark.next.max(bookmark.gaps_end) < decided.end;
            self.awaits_pruning |= (decided.end..pruned.end).contains(&bookmark.next.max(bookmark.gaps_end));
        }
    }
}

/// A digest of the first `count` recoveries.
fn lineage(cuts: &[Cut], count: u8) -> u64 {
    cuts.iter()
        .take(count.into())
        .fold(0, |all, cut| all ^ u64::from_le_bytes(std::array::from_fn(|at| cut.plan.0[at])))
}

/// Advances a bookmark toward `end`, for as long as `take` has room for another record. Returns whether some are left.
fn scan(
    (records, end, pruned): (&Records, Ordinal, Pruned),
    Bookmark { next, gaps_end }: &mut Bookmark,
    mut take: impl FnMut(Ordinal, Head) -> bool,
) -> bool {
    if *next == Bookmark::END {
        *next = end;
    }
    let work_max = records.work() + PAGE_WORK_MAX;
    for ordinal in (*next..end).take(PAGE_SCAN_MAX) {
        *next = ordinal + 1;
        if records.head(ordinal).is_some_and(|head| !take(ordinal, head)) || records.work() > work_max {
            break;
        }
    }
    if *gaps_end == Bookmark::END {
        *gaps_end = pruned.end;
    }
    if *gaps_end <= *next {
        *gaps_end = 0;
    }
    *next < end
}

impl Inventory {
    /// Up to `limit` committed changes from `start` on, and moves until they have that many pools. Refusals change
    /// nothing, and are among neither.
    pub fn feed(&self, audience: Audience, start: FeedCursor, limit: usize) -> FeedPage {
        self.feed_in(View::Decided, audience, start, limit)
    }

    /// The same, through the last block that stands in `view`.
    pub fn feed_in(&self, view: View, audience: Audience, start: FeedCursor, limit: usize) -> FeedPage {
        let (committed, _) = self.last_standing(view);
        let numbered = committed.summary.accounts.iter().map(|(name, &number)| (Var(number.into()), name.as_str()));
        let accounts: BTreeMap<Var, &str> =
            numbered.filter(|(_, name)| !matches!(audience, Audience::Account(own) if own != *name)).collect();
        let mut page = FeedPage { next: start, is_cursor_ahead: self.is_cursor_ahead(&start), ..FeedPage::default() };
        let side = if let Audience::Ledger(ledger) = audience { self.side(ledger) } else { None };
        // Pruning shows in the records as soon as its block is executed, so the latest state says how far it went.
        let book = &self.book.state;
        page.face(start.changes, book.summary.v2.pruned, committed.summary.v2.pruned);
        if let Some(side) = side {
            page.face(start.moves, side.state.summary.v2.pruned, side.decided().summary.v2.pruned);
        }
        let (mut known, mut passed) = (0, 0);
        for (seen, track) in page.next.rewinds.iter_mut().zip(&self.sides) {
            let ends = &track.decided().summary.rewinds;
            let is_own = matches!(audience, Audience::Ledger(own) if own == track.state.ledger);
            // Only the operator may know where its own records ended.
            let is_beyond = |&Cut { end, .. }: &Cut| {
                (end + 1..Bookmark::END).contains(&start.changes.next)
                    || (is_own && (1..Bookmark::END).contains(&start.moves.next))
            };
            page.is_cursor_dropped |= ends.iter().skip(usize::from(*seen)).any(is_beyond);
            passed ^= lineage(ends, *seen);
            *seen = u8::try_from(ends.len()).unwrap_or(u8::MAX);
            known ^= lineage(ends, *seen);
        }
        page.is_cursor_dropped |= passed != start.lineage && !page.is_cursor_ahead;
        page.next.lineage = known;
        if page.is_cursor_pruned || page.awaits_pruning || page.is_cursor_dropped || page.is_cursor_ahead {
            return page;
        }
        let records = (&book.records, committed.records.end, book.summary.v2.pruned);
        page.more = scan(records, &mut page.next.changes, |ordinal, head| {
            let account = accounts.get(&head.name.account);
            page.changes.extend(account.and_then(|account| self.change(ordinal, &head, account, audience)));
            page.changes.len() < limit
        });
        let Some(side) = side else {
            page.next.moves = Bookmark::default();
            return page;
        };
        let (records, mut pools) = ((&side.state.keys, side.decided().keys.end, side.state.summary.v2.pruned), 0);
        page.more |= scan(records, &mut page.next.moves, |ordinal, head| {
            if let Some(movement) = self.movement(&side.state, ordinal, &head) {
                pools += movement.moved.len();
                page.moves.push(movement);
            }
            pools < limit
        });
        page
    }

    /// See [`FeedPage::is_cursor_ahead`].
    pub fn is_cursor_ahead(&self, cursor: &FeedCursor) -> bool {
        cursor.rewinds.iter().zip(&self.sides).any(|(&seen, side)| side.decided().summary.rewinds.len() < seen.into())
    }

    /// Whether a block that isn't counted, and may be committed, has changes of the audience's bookings.
    pub fn has_unjudged_changes(&self, view: View, audience: Audience) -> bool {
        let mut found = false;
        self.visit_unjudged(view, |account, head, _| {
            let is_own = !matches!(audience, Audience::Account(own) if own != account);
            found |= is_own
                && match head.role {
                    Role::Booking | Role::Status(..) | Role::Legs(..) | Role::Amended(_) | Role::Extended(..) => true,
                    Role::Intent(_) | Role::Finish(..) => matches!(audience, Audience::Account(_)),
                    _ => false,
                };
        });
        found
    }

    /// Whether some ledger has let a hold lapse that no standing block has ended yet. With an audience, only its holds count.
    /// Such a hold reads as expired, and a feed has that only after the merge.
    pub fn has_unrecorded_lapses(&self, view: View, audience: Option<Audience>) -> bool {
        let (standing, height) = self.last_standing(view);
        let is_own = |head: Head| match audience {
            Some(Audience::Account(own)) => {
                standing.summary.accounts.get(own).is_some_and(|&number| head.name.account == Var(number.into()))
            }
            _ => true,
        };
        let counts = |hold| audience.is_none() || self.book.state.records.head(hold).is_some_and(is_own);
        let all = self.sides.iter().map(|side| &side.decided().summary.lapses);
        all.filter(|lapses| lapses.overdue_at_ms(height).is_some()).any(|lapses| lapses.holds_from(0).any(counts))
    }

    /// The time up to which accounts' records may have been pruned, if any were.
    pub fn pruned_ms(&self) -> Option<u64> {
        Some(self.book.state.summary.v2.pruned.time_ms).filter(|&time_ms| time_ms > 0)
    }

    fn movement(&self, side: &Side, ordinal: Ordinal, head: &Head) -> Option<Movement> {
        let Role::Release(to) = head.role else { return None };
        let answer = side.keys.answer(ordinal).filter(|answer| answer.verdict.reason.is_none())?;
        Some(Movement {
            partition: None,
            height: head.height.0,
            key: head.name.key.to_string(),
            to: to.map(|to| self.network.partition_name(to).into()),
            moved: answer.holds.iter().map(|held| side.lot(held)).chain(answer.verdict.business?.moved).collect(),
        })
    }

    fn change(&self, ordinal: Ordinal, head: &Head, account: &str, audience: Audience) -> Option<Change> {
        let (records, sees) = (&self.book.state.records, |ledger| audience.sees(ledger));
        let intent = intent_of(records, ordinal, head);
        // A mirror that lacked the account's key for a while can have a finish without its intent.
        let is_shown = intent.is_some() && matches!(audience, Audience::Account(_));
        if matches!(head.role, Role::Intent(_) | Role::Finish(..)) && !is_shown {
            return None;
        }
        let name = |ledger| self.network.ledger(ledger).name.clone();
        let shown =
            |holds: &[Held<Var>]| holds.iter().filter(|held| sees(held.ledger)).map(|held| self.hold(held)).collect();
        let show = |changed: Changed| Change {
            partition: None,
            height: head.height.0,
            account: account.into(),
            booking: head.name.key.to_string(),
            state: changed.state,
            holds: shown(if intent.is_some() && changed.state != BookingState::Booked {
                &[]
            } else {
                &changed.booking.holds
            }),
            time_ms: Some(changed.time_ms).filter(|&time_ms| time_ms > 0),
            extended_to_ms: changed.extended_to_ms,
            released: shown(changed.released.unwrap_or_default()),
            legs: changed.notes(sees).collect(),
            amended: changed.amended.map(|own| Amendment {
                ledger: name(own.ledger),
                leg: own.leg,
                waive: own.waives,
                mark: own.mark.clone(),
            }),
            intent,
            revoked_by: changed.revocation.map(|by| name(by.ledger)),
            reason: changed.reason().map(String::from),
            replaces: hold_of(ordinal, head).and_then(|hold| records.original_of(hold)),
            replaced_by: (changed.state == BookingState::Replaced).then(|| replacer(records, ordinal, head)).flatten(),
            terms: changed.booking.trailer.remarks.terms,
        };
        records.with_change(ordinal, head, |changed| changed.concerns(sees).then(|| show(changed)))?
    }
}

fn intent_of(records: &Records, ordinal: Ordinal, head: &Head) -> Option<IntentNote> {
    let (state, intent) = match head.role {
        Role::Intent(_) => (IntentState::Open, ordinal),
        Role::Finish(state, _, intent) => (state, intent.0),
        _ => return None,
    };
    Some(IntentNote { key: records.intent(intent)?.intention.key.to_string(), state, expires_ms: head.hold_until.0 })
}

/// The hold that a record starts, prolongs, confirms or ends.
fn hold_of(ordinal: Ordinal, head: &Head) -> Option<Ordinal> {
    match head.role {
        Role::Intent(_) | Role::Finish(..) => None,
        _ if head.hold_until.0 == 0 => None,
        Role::Status(_, hold) | Role::Extended(hold, _) => Some(hold.0),
        _ => Some(ordinal),
    }
}

/// A booking's own record, or that of its confirmation, comes right after those of the one or two that it replaces.
fn replacer(records: &Records, replaced: Ordinal, own: &Head) -> Option<String> {
    let mut following = (replaced + 1..records.len().min(replaced + 3)).map_while(|ordinal| records.head(ordinal));
    let replacer = following.find(|head| !matches!(head.role, Role::Status(BookingState::Replaced, _)))?;
    (replacer.name != own.name).then(|| replacer.name.key.to_string())
}
