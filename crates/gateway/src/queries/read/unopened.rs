//! A read of a partition that hasn't opened for its reader goes to a base chain.
//!
//! A side has no block until its base chain has opened it. So one that hasn't, by a state as fresh as the read asks for, shows
//! that there is nothing to find, and the read opens nothing. If it has, then others may have units and blocks there. The
//! read then has the partition told of the account, and goes on in it.

use std::collections::BTreeSet;
use std::time::Instant;

use chimera_inventory::View;
use chimera_ops::limits::PAGE_DEFAULT;
use chimera_ops::{
    Booking, BookingState, Consistency, FeedCursor, OpError, Operation, Outcome, Place, PoolCounts, Search, Tally,
    Token,
};
use chimera_types::{LedgerId, Network, PartitionId};

use super::{Progress, Read, Subject, Untold};
use crate::errors;
use crate::reply::{Answer, Source};
use crate::shared::{Known, Shared};
use crate::troubles::shut_out;
use crate::view::ReadView;

impl Read {
    /// The partition that can answer it now: its own, or a base chain that has yet to open that.
    pub fn next_stop(&mut self, shared: &Shared, network: &Network) -> PartitionId {
        let Some(members) = self.home.members() else { return self.home };
        let own = self.only_ledger(network);
        let lacks = |&ledger: &_| match own.filter(|_| self.awaits_introduction.is_none()) {
            Some(own) => own == ledger && !shared.is_shown(ledger, self.home),
            None if !shared.authority.is_gateway() => !shared.is_shown(ledger, self.home),
            None => !shared.sides.has(ledger, Known::Account, self.home),
        };
        let is_fed = |&ledger: &_| !shared.sides.is_left(ledger);
        let mut bases = members.iter().copied().filter(lacks).filter(is_fed).map(|ledger| network.base_chain(ledger));
        let Some(base) = bases.find(|&base| shared.runs(base)) else { return self.home };
        // The token may be that of a booking, or of others' business there. Only the base chain's latest state tells.
        if own.is_none() && self.has_seen_blocks() {
            self.consistency = Consistency::Latest;
        }
        base
    }

    /// The ledger whose items or records it reads. `None` stands for the account's.
    fn only_ledger(&self, network: &Network) -> Option<LedgerId> {
        self.side.or_else(|| network.ledger_named(self.op()?.operator_role()?))
    }

    fn has_seen_blocks(&self) -> bool {
        self.after.iter().any(|place| place.partition == self.home && place.height > 0)
    }

    pub(super) fn step_on_base_chain(mut self, patient: bool, view: ReadView) -> Progress {
        if !view.is_ready(None) || view.is_lagging {
            return Progress::Answer(Answer::error(None, errors::behind()));
        }
        // An addition may have listed these very ledgers, and that partition isn't empty.
        if view.lacks_addition() {
            return Progress::Answer(Answer::error(None, errors::lacks_addition()));
        }
        let next = self.next_stop(view.shared, view.network);
        if next != view.partition {
            (self.is_fresh, self.barrier) = (self.awaits_introduction.is_some() && next != self.home, None);
            return Progress::Forward(next, self);
        }
        if let Some(owner) = self.owner(view).filter(|owner| !view.replica.app().covers(owner)) {
            return self.without_records_of(&owner, view);
        }
        if let (Some(account), Some(members)) = (&view.shared.authority.account, self.home.members())
            && view.replica.app().may_hide(account, &members)
        {
            let mut bases = members.iter().map(|&member| view.network.base_chain(member));
            return match bases.all(|base| view.shared.runs(base) && !view.shared.health.is_turned_away_from(base)) {
                true => Progress::Wait(self),
                false => Progress::Answer(Answer::error(None, shut_out(view.shared, self.home))),
            };
        }
        let is_open = view.network.knows(self.home) && view.replica.app().has_peer(view.ledgers()[0], self.home);
        if is_open || self.awaits_introduction.is_some() {
            let since = *self.awaits_introduction.get_or_insert_with(Instant::now);
            return match crate::introduction::pursue(view.shared, view.network, self.home, since) {
                Ok(()) => Progress::Wait(Read { is_fresh: true, ..self }),
                Err(error) => Progress::Answer(Answer::error(None, error)),
            };
        }
        if self.rests_on_lost_opening(view) {
            let token = Token::new(view.network, [Place::new(self.home, None, 0)]);
            return Progress::Answer(
                Outcome { token: Some(token), ..Outcome::error(None, errors::lost_place()) }.into(),
            );
        }
        let is_awaited = self.only_ledger(view.network).is_some()
            && (self.has_seen_blocks() || !self.deliveries.is_empty() || self.lists_unheard_of_partition(view));
        match (self.nothing(view), &self.subject, self.side) {
            (Err(error), ..) => Progress::Answer(Answer::error(None, error)),
            (Ok(page), ..) if is_awaited || (patient && self.follows()) => {
                // `now` must not move on to the end of the blocks that open the partition.
                if let Subject::Other(op) = &mut self.subject
                    && let Operation::Feed(feed) = &mut **op
                    && !is_awaited
                {
                    feed.cursor = page.next;
                }
                Progress::Wait(Read { is_fresh: true, ..self })
            }
            _ if self.lacks_contact => Progress::Answer(Answer::error(None, errors::behind())),
            (Ok(answer), &Subject::Pool { digest, .. }, Some(ledger)) => {
                Progress::Untold(self, Untold { ledger, pool: digest, stale: None, answer }.into())
            }
            (Ok(page), Subject::Other(_), Some(ledger)) => Progress::Page(self, ledger, View::Decided, page.into()),
            (Ok(answer), ..) => {
                self.ask_base_chain(|| answer.clone()).unwrap_or_else(|| Progress::Answer(answer.into()))
            }
        }
    }

    /// Whether it cites a block of a side that the latest state of its recovered base chain has yet to open.
    fn rests_on_lost_opening(&self, view: ReadView) -> bool {
        let is_of_side = |place: &Place| {
            (place.partition == self.home && place.height > 0)
                && place.ledger.is_none_or(|own| own == view.ledgers()[0])
        };
        (self.consistency == Consistency::Latest && !self.lacks_contact)
            && (view.replica.app().has_been_cut() && self.after.iter().any(is_of_side))
    }

    /// The answer of a partition that holds nothing.
    fn nothing(&self, view: ReadView) -> Result<Outcome, OpError> {
        let (network, home) = (view.network, self.home);
        let seen = self.after.iter().filter(|place| place.ledger.is_none()).max_by_key(|place| place.height);
        let place = seen.copied().unwrap_or(Place::new(home, None, 0));
        let mut answer = Source { shown: place, committed: place }.outcome(network);
        let op = match &self.subject {
            Subject::Other(op) => &**op,
            Subject::Probe(_) => return Ok(answer),
            Subject::Pool { counts, .. } => {
                let none = || Some(if *counts { Tally::Count(0) } else { Tally::Units(Vec::new()) });
                return Ok(Outcome { free: none(), booked: none(), pending: none(), ..answer });
            }
        };
        match op {
            Operation::Search(search) => {
                let (pools, next) = empty_pools(search);
                (answer.pools, answer.next) = (Some(pools), next);
                answer.free = search.same_units.then_some(Tally::Count(0));
            }
            Operation::ReadBooking(_) => {
                answer.booking = Some(Booking::only(BookingState::Unknown));
            }
            Operation::ListBookings(list) => {
                (answer.bookings, answer.next) = (Some(Vec::new()), self.list_cursor(list, None, view));
                answer.partition = Some(network.partition_name(home).into());
            }
            Operation::Feed(feed) => {
                let scope = feed.scope(network, home, view.shared.authority.account.as_deref());
                let start = scope.position(feed.cursor.as_deref()).and(feed.start())?;
                let next =
                    if [FeedCursor::START, FeedCursor::NOW].contains(&start) { Default::default() } else { start };
                (answer.changes, answer.moves) = (Some(Vec::new()), feed.ledger.as_ref().map(|_| Vec::new()));
                (answer.next, answer.more) = (Some(scope.cursor(next)), Some(false));
            }
            _ => {}
        }
        Ok(answer)
    }
}

/// A page of the pools that a search names, and the cursor of the next.
fn empty_pools(search: &Search) -> (Vec<PoolCounts>, Option<String>) {
    let empty = |pool: &String| {
        let (free, booked, pending, closed, shared, elsewhere, rules, capacity) = Default::default();
        PoolCounts { pool: pool.clone(), free, booked, pending, closed, shared, elsewhere, rules, capacity }
    };
    let names = BTreeSet::from_iter(search.pools.iter().filter(|&name| Some(name) > search.cursor.as_ref()));
    let page = Vec::from_iter(names.iter().copied().take(search.limit.unwrap_or(PAGE_DEFAULT) as usize).map(empty));
    let next = page.last().filter(|_| names.len() > page.len()).map(|last| last.pool.clone());
    (page, next)
}
