//! A read that has passed its barrier: it waits for its tokens, then for the verdicts that touch its answer.

use chimera_inventory::{Audience, View};
use chimera_ops::limits::PAGE_DEFAULT;
use chimera_ops::{BookingState, Consistency, Operation, Outcome, Place, Status, Tally, Token, Units};
use chimera_types::{Height, LedgerId};

use super::queries::Step;
use super::{Context, Survey};
use crate::job::{self, Task};
use crate::reply::Answer;

pub struct Read {
    pub op: Operation,
    /// The side that it reads, or `None` for the bookings.
    pub side: Option<LedgerId>,
    pub consistency: Consistency,
    /// How often a search has started over; see [`Survey`].
    pub restarts: u8,
    after: Vec<Place>,
    undecided: Option<Undecided>,
}

/// The heights at which a read found part of its answer awaiting a verdict.
#[derive(Clone, Copy)]
struct Undecided {
    /// The side's, the first time. Once that is committed the committed state will do, which spares a read of a busy
    /// pool from chasing ever newer blocks.
    side: Height,
    /// The committed block's, the last time.
    committed: Height,
}

impl Read {
    pub fn new(op: Operation, side: Option<LedgerId>, consistency: Consistency, after: Vec<Place>) -> Read {
        Read { op, side, consistency, restarts: 0, after, undecided: None }
    }

    pub fn needs_barrier(&self) -> bool {
        self.consistency == Consistency::Latest && self.restarts == 0
    }

    pub(super) fn step(mut self, patient: bool, context: &Context) -> Step {
        let (app, partition) = (context.replica.app(), context.partition);
        if !context.is_ready(self.side) || (self.consistency == Consistency::Local && context.is_lagging()) {
            return Step::Answer(Answer::error(None, job::behind()));
        }
        let committed = app.height(None);
        let unchanged = patient && self.undecided.is_some_and(|undecided| undecided.committed == committed);
        if unchanged || !self.after.iter().all(|place| app.has_reached(place)) {
            return Step::Wait(Task::Read(self));
        }
        let (view, ledger) = match self.undecided {
            Some(undecided) if undecided.side <= committed => (View::Committed, None),
            _ => (View::Decided, self.side),
        };
        let height = app.height(ledger);
        let mut outcome = self.look(view, context);
        if patient && self.consistency == Consistency::Latest && awaits_verdict(&outcome) {
            let side = self.undecided.map_or(height, |undecided| undecided.side);
            self.undecided = Some(Undecided { side, committed });
            return Step::Wait(Task::Read(self));
        }

        // The committed block is named too, since its verdicts are part of the answer.
        let side = (height > committed).then_some(Place { partition, ledger, height });
        let places = side.into_iter().chain([Place { partition, ledger: None, height: committed }]);
        (outcome.height, outcome.token) = (Some(height), Some(Token::new(&context.office.network, places)));
        match self.side.filter(|_| outcome.pools.as_ref().is_some_and(|pools| !pools.is_empty())) {
            Some(ledger) => Survey::begin(self, ledger, view, outcome, context),
            None => Step::Answer(outcome.into()),
        }
    }

    fn look(&self, view: View, context: &Context) -> Outcome {
        let (app, account) = (context.replica.app(), context.office.authority.account.as_deref().unwrap_or_default());
        let mut outcome = Outcome { status: Status::Ok, ..Outcome::default() };
        match (&self.op, self.side) {
            (Operation::ReadPool(read), Some(ledger)) => {
                let pool = app.read_pool(view, ledger, &read.pool);
                let tally = |units: Units| match read.counts {
                    true => Some(Tally::Count(units.len() as u32)),
                    false => Some(Tally::Units(units.iter().collect())),
                };
                [outcome.free, outcome.booked, outcome.pending] = [pool.free, pool.booked, pool.pending].map(tally);
            }
            (Operation::Search(search), Some(ledger)) => {
                let page = app.search(view, ledger, search);
                (outcome.pools, outcome.next) = (Some(page.pools), page.next);
            }
            (Operation::ReadBooking(read), _) => outcome.booking = Some(app.read_booking(account, &read.booking)),
            (Operation::Feed(feed), _) => {
                let ledger = feed.ledger.as_deref().and_then(|name| context.office.network.ledger_named(name));
                let audience = ledger.map_or(Audience::Account(account), Audience::Ledger);
                let limit = feed.limit.unwrap_or(PAGE_DEFAULT) as usize;
                let page = app.feed(audience, feed.start().unwrap_or_default(), limit);
                (outcome.changes, outcome.next, outcome.more) =
                    (Some(page.changes), Some(page.next.to_string()), Some(page.more));
            }
            _ => unreachable!("only reads are given to a read"),
        }
        outcome
    }
}

fn awaits_verdict(outcome: &Outcome) -> bool {
    outcome.pending.as_ref().is_some_and(|pending| pending.count() > 0)
        || outcome.pools.iter().flatten().any(|pool| pool.pending > 0)
        || outcome.booking.as_ref().is_some_and(|booking| booking.state == BookingState::Pending)
}
