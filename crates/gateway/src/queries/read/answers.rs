//! Makes a read's answer from one state of the partition.

use chimera_inventory::{Audience, Moment, PoolView, SearchPage, View};
use chimera_ops::limits::PAGE_DEFAULT;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{
    Assurance, BookingState, CursorScope, Feed, OpError, Operation, Outcome, PoolRules, Search, Tally, Token, Units,
};
use chimera_types::LedgerId;

use super::{Read, Subject, feed_scope, feed_start, operator};
use crate::errors;
use crate::reply::{Answer, Source};
use crate::view::ReadView;

impl Read {
    /// The answer with its height and token, and whether some of it awaits a verdict.
    pub(super) fn look(&self, state: View, at: Moment, view: ReadView) -> (Answer, bool) {
        let (app, ledger) = (view.replica.app(), self.side.filter(|_| state != View::Committed));
        let source =
            Source { shown: app.place_at(ledger, app.height(ledger)), committed: app.place_at(None, app.height(None)) };
        let (places, is_assured) =
            (app.partners_places(state, self.side, &self.after), matches!(state, View::Assured(_)));
        let (mut answer, awaits_verdict) = self.show(state, at, source, places.is_empty() && !is_assured, view);
        if let Answer::Ready(outcome) = &mut answer
            && outcome.error.is_none()
        {
            let places = places.iter().map(|place| app.place_at(place.ledger, place.height));
            outcome.token = outcome.token.take().map(|token| places.fold(token, Token::and));
            if is_assured {
                outcome.assurance = Some(Assurance::Overlap);
                outcome.height = outcome.height.max(Some(app.height_in(state, self.side)));
            }
        }
        (answer, awaits_verdict)
    }

    /// An answer `is_plain` if `source` says all about where it is from.
    fn show(&self, state: View, at: Moment, source: Source, is_plain: bool, view: ReadView) -> (Answer, bool) {
        match (&self.subject, self.side) {
            (Subject::Pool { digest, counts }, Some(ledger)) => {
                let PoolView { free, booked, pending, closed, rules, capacity, is_stale, .. } =
                    view.replica.app().read_pool_by_digest(at, ledger, digest);
                let (awaits_verdict, units) = (!pending.is_empty(), [free, booked, pending]);
                let rules = Some(rules).filter(|rules| *rules != PoolRules::default());
                let is_known = || units.iter().any(|units| !units.is_empty()) || self.lacking_pool(view).is_none();
                if *counts && closed.is_empty() && rules.is_none() && is_plain && !is_stale && is_known() {
                    return (Answer::Counts(units.map(|units| units.len() as u32), source), awaits_verdict);
                }
                let tally = |units: Units| Tally::of(&units, *counts);
                let [free, booked, pending] = units.map(tally).map(Some);
                let closed = (!closed.is_empty()).then(|| tally(closed));
                (
                    Outcome { free, booked, pending, closed, rules, capacity, ..source.outcome(view.network) }.into(),
                    awaits_verdict,
                )
            }
            (Subject::Other(op), _) => {
                let outcome = self.fill(source, op, (state, at), view);
                let awaits_verdict = outcome.pools.iter().flatten().any(|pool| pool.pending > 0)
                    || outcome.booking.as_ref().is_some_and(|booking| booking.state == BookingState::Pending)
                    || outcome.bookings.iter().flatten().any(|listed| listed.details.state == BookingState::Pending);
                (outcome.into(), awaits_verdict)
            }
            (Subject::Probe(probe), _) => (source.outcome(view.network).into(), probe(state, at, view)),
            (Subject::Pool { .. }, None) => unreachable!("a pool has a ledger"),
        }
    }

    fn fill(&self, source: Source, op: &Operation, (state, at): (View, Moment), view: ReadView) -> Outcome {
        let mut outcome = source.outcome(view.network);
        let (app, account) = (view.replica.app(), view.shared.authority.account.as_deref().unwrap_or_default());
        let (network, operator) = (view.network, operator(op, view));
        match (op, self.side) {
            (Operation::ListBookings(list), _)
                if let (Some(ledger), Ok((_, start))) = (operator, list.start(network)) =>
            {
                let (units, limit) =
                    (list.units.as_ref().and_then(|units| units.parse().ok()), list.limit.unwrap_or(PAGE_DEFAULT));
                let page = app.list_bookings((ledger, &list.pools, units.as_ref()), start, limit as usize, at);
                (outcome.bookings, outcome.next) = (Some(page.bookings), self.list_cursor(list, page.next, view));
                outcome.partition = Some(network.partition_name(view.partition).into());
            }
            (Operation::ReadAccount(read), _) => {
                let name = read.account.as_deref().unwrap_or(account);
                outcome.account =
                    network.ledger_named(&read.ledger).and_then(|ledger| app.read_account_in(state, ledger, name));
                if outcome.account.is_none() {
                    return Outcome::error(
                        None,
                        OpError::invalid(
                            "account",
                            "this partition knows only the accounts that all of its ledgers have admitted",
                        ),
                    );
                }
            }
            (Operation::Search(search), Some(ledger)) => {
                let page = match search_page(search, ledger, at, view) {
                    Ok(page) => page,
                    Err(error) => return Outcome::error(None, error),
                };
                (outcome.pools, outcome.next) = (Some(page.pools), page.next);
                let in_all = search.same_units.then(|| app.free_in_all(at, ledger, &search.pools));
                outcome.free = in_all.map(|units| Tally::Count(units.len() as u32));
            }
            (Operation::ReadBooking(read), _) => {
                let booking = match operator.zip(read.account.as_deref()) {
                    Some((ledger, account)) => app.read_legs(ledger, account, &read.booking, at),
                    None => app.read_booking_at(account, &read.booking, at),
                };
                let state = outcome.booking.insert(booking).state;
                outcome.pruned_ms =
                    app.pruned_ms().filter(|_| matches!(state, BookingState::Unknown | BookingState::Refused));
            }
            (Operation::Feed(feed), _) => {
                let audience = operator.map_or(Audience::Account(account), Audience::Ledger);
                return feed_page(feed, audience, (state, source), view);
            }
            _ => unreachable!("only reads are given to a read"),
        }
        outcome
    }
}

fn search_page(search: &Search, ledger: LedgerId, at: Moment, view: ReadView) -> Result<SearchPage, OpError> {
    let app = view.replica.app();
    let Some(scope) = search.scope(view.network, view.partition) else {
        // A pool may have any name, even one that looks like a cursor.
        let is_pool =
            |name: &String| search.pools.contains(name) || app.pool_number(ledger, &PoolDigest::of(name)).is_some();
        return match &search.cursor {
            Some(cursor) if CursorScope::split(cursor).is_some() && !is_pool(cursor) => Err(CursorScope::foreign()),
            _ => Ok(app.search(at, ledger, search)),
        };
    };
    // A larger position is among the pools of the base chain.
    let cursor = scope.position(search.cursor.as_deref())?.map(|text| text.parse().unwrap_or(u32::MAX).to_string());
    let page = app.search(at, ledger, &Search { cursor, ..search.clone() });
    Ok(SearchPage { next: page.next.map(|next| scope.cursor(next)), ..page })
}

fn feed_page(feed: &Feed, audience: Audience, (state, mut source): (View, Source), view: ReadView) -> Outcome {
    let (app, limit) = (view.replica.app(), feed.limit.unwrap_or(PAGE_DEFAULT) as usize);
    let (cited, mut page) = match feed_start(feed, view) {
        Ok(mut start) => (start.take_opening(), app.feed_in(state, audience, start, limit)),
        Err(error) => return Outcome::error(None, error),
    };
    // A side that has been recovered knows itself what it has lost.
    if !page.next.has_passed_recovery() {
        let opening = view.opening().or(cited);
        page.is_cursor_dropped |= cited.is_some() && cited != opening;
        page.next.lineage = opening.unwrap_or(0);
    }
    let is_dropped = page.is_cursor_dropped || page.is_cursor_ahead;
    if is_dropped || page.is_cursor_pruned {
        let error = if is_dropped { errors::dropped_cursor() } else { errors::pruned_cursor() };
        return Outcome { pruned_ms: page.pruned_ms, ..Outcome::error(None, error) };
    } else if page.awaits_pruning {
        return Outcome::error(None, errors::behind());
    }
    let ledger = if let Audience::Ledger(ledger) = audience { Some(ledger) } else { None };
    // A solo ledger's moves are in blocks above the committed one.
    if let Some(last) = page.moves.last().filter(|last| last.height > source.shown.height) {
        source.shown = app.place_at(ledger, last.height);
    }
    Outcome {
        pruned_ms: page.pruned_ms,
        changes: Some(page.changes),
        moves: ledger.map(|_| page.moves),
        next: Some(feed_scope(feed, view).cursor(page.next)),
        more: Some(page.more),
        ..source.outcome(view.network)
    }
}
