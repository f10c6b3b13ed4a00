//! A read that has passed its barrier: it waits for its tokens, then for the verdicts that touch its answer.

use std::time::SystemTime;

use chimera_inventory::{Audience, PoolView, View};
use chimera_ops::limits::PAGE_DEFAULT;
use chimera_ops::wire::PoolDigest;
use chimera_ops::{
    Assurance, Author, BookingState, Consistency, ErrorCode, OpError, Operation, Outcome, Places, PoolRules, Request,
    Tally, Units,
};
use chimera_types::{Height, LedgerId};

use crate::errors;
use crate::reply::{Answer, Source};
use crate::view::ReadView;

pub struct Read {
    subject: Subject,
    /// The side that it reads, or `None` for the bookings.
    pub side: Option<LedgerId>,
    /// A ledger that lists its bookings. Its own word will do while it has decided no joint block, since there are none.
    pub lister: Option<LedgerId>,
    pub consistency: Consistency,
    pub assurance: Assurance,
    /// How often a search has started over.
    pub restarts: u8,
    /// It has passed its barrier, and only looks further.
    is_fresh: bool,
    after: Places,
    /// By the clock. Holds that were overdue then don't read as live.
    begun_ms: u64,
    undecided: Option<Undecided>,
}

enum Subject {
    /// The common read, which waits without holding any memory of its own.
    Pool {
        digest: PoolDigest,
        counts: bool,
    },
    Other(Box<Operation>),
}

/// The heights at which a read found part of its answer awaiting a verdict.
#[derive(Clone, Copy)]
struct Undecided {
    /// The side's, the first time. Once that is committed the committed state will do, which spares a read of a busy
    /// pool from chasing ever newer blocks.
    side: Height,
    /// That of the last block that stood for this reader, the last time.
    standing: Height,
}

/// How far a read has come.
pub enum Progress {
    Answer(Answer),
    /// It tries again when the partition has advanced.
    Wait(Read),
    /// It goes on after the partition's other work has had its turn.
    Yield(Read),
    /// A search has found this page of a ledger's pools, in that state.
    Page(Read, LedgerId, View, Box<Outcome>),
}

impl Read {
    pub fn new(request: Request, side: Option<LedgerId>, after: Places) -> Read {
        let (consistency, assurance) = (request.consistency.unwrap_or_default(), request.assurance.unwrap_or_default());
        let subject = match request.op {
            Operation::ReadPool(read) => Subject::Pool { digest: PoolDigest::of(&read.pool), counts: read.counts },
            op => Subject::Other(Box::new(op)),
        };
        let begun_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        let (lister, restarts, is_fresh, undecided) = Default::default();
        Read { subject, side, lister, consistency, assurance, restarts, is_fresh, after, begun_ms, undecided }
    }

    pub fn needs_barrier(&self) -> bool {
        self.consistency == Consistency::Latest && self.restarts == 0 && !self.is_fresh
    }

    /// The ledger that it must be up to date with, if that is one in particular.
    pub fn ledger(&self) -> Option<LedgerId> {
        self.side.or(self.lister)
    }

    /// Whether one ledger's word will do for the bookings, so that a dark partner doesn't hold it up.
    pub fn takes_any_ledger(&self) -> bool {
        self.side.is_none() && self.assurance == Assurance::Overlap
    }

    pub fn is_ready(&self, view: ReadView) -> bool {
        view.is_ready(self.ledger())
            || (self.takes_any_ledger() && view.ledgers().iter().any(|&ledger| view.is_ready(Some(ledger))))
    }

    /// Whether it is local, and short enough to keep the partition's thread waiting.
    pub fn is_inline(&self) -> bool {
        (self.consistency, self.assurance) == (Consistency::Local, Assurance::Full)
            && matches!(self.subject, Subject::Pool { .. })
    }

    pub fn step(mut self, patient: bool, view: ReadView) -> Progress {
        let (app, partition) = (view.replica.app(), view.partition);
        if self.lister.take_if(|&mut ledger| app.has_traded(ledger)).is_some() {
            self.is_fresh = false;
            return Progress::Yield(self);
        }
        if !self.is_ready(view) || (self.consistency == Consistency::Local && view.is_lagging) {
            return Progress::Answer(Answer::error(None, errors::behind()));
        }
        if self.owner(view).is_some_and(|owner| !app.covers(&owner)) {
            let message = "this gateway has no key for that which the ledgers accept, so it is not shown those records";
            return Progress::Answer(Answer::error(None, OpError::new(ErrorCode::Unauthorized, message)));
        }
        let committed = app.height(None);
        let assured = view.replica.assured().filter(|_| self.assurance == Assurance::Overlap);
        let assured = assured.and_then(|block| Some((block, app.assured_height(&block)?)));
        let standing = assured.map_or(committed, |(_, height)| height);
        let unchanged = patient && self.undecided.is_some_and(|undecided| undecided.standing == standing);
        if unchanged || !self.after.iter().all(|place| app.has_reached(place)) {
            return Progress::Wait(self);
        }
        let (state, ledger) = match self.undecided {
            Some(undecided) if undecided.side <= committed => (View::Committed, None),
            _ => (assured.map_or(View::Decided, |(block, _)| View::Assured(block)), self.side),
        };
        let source = Source { partition, ledger, height: app.height(ledger), committed };
        let (mut answer, awaits_verdict) = self.look(state, source, view);
        // The token still names the committed block, so that it holds up no reader who wants full assurance.
        if let (View::Assured(_), Answer::Ready(outcome)) = (state, &mut answer)
            && outcome.error.is_none()
        {
            outcome.assurance = Some(Assurance::Overlap);
            outcome.height = outcome.height.max(self.side.is_none().then_some(standing));
        }
        if patient && self.consistency == Consistency::Latest && awaits_verdict {
            let side = self.undecided.map_or(source.height, |undecided| undecided.side);
            self.undecided = Some(Undecided { side, standing });
            return Progress::Wait(self);
        }
        if patient && let Some(step) = self.look_further(&answer, view) {
            return step(self);
        }
        match (answer, self.side) {
            (Answer::Ready(page), Some(ledger)) if page.pools.as_ref().is_some_and(|pools| !pools.is_empty()) => {
                Progress::Page(self, ledger, state, page)
            }
            (answer, _) => Progress::Answer(answer),
        }
    }

    /// Moves the cursor past an empty page that the client would rather not get, and says how the read goes on.
    fn look_further(&mut self, answer: &Answer, view: ReadView) -> Option<fn(Read) -> Progress> {
        let (Subject::Other(op), Answer::Ready(page)) = (&mut self.subject, answer) else { return None };
        let step: fn(Read) -> Progress = match &mut **op {
            Operation::Feed(feed) if feed.follow => {
                page.changes.as_ref().filter(|changes| changes.is_empty() && page.moves.iter().all(Vec::is_empty))?;
                feed.cursor.clone_from(&page.next);
                if page.more == Some(true) { Progress::Yield } else { Progress::Wait }
            }
            Operation::ListBookings(list) => {
                page.bookings.as_ref().filter(|bookings| bookings.is_empty())?;
                list.cursor = Some(page.next.clone()?);
                list.start(view.network).ok().filter(|(next, _)| *next == view.partition)?;
                Progress::Yield
            }
            _ => return None,
        };
        (self.is_fresh, self.undecided) = (true, None);
        Some(step)
    }

    /// Whose records it reads, if anybody's.
    fn owner(&self, view: ReadView) -> Option<Author> {
        let Subject::Other(op) = &self.subject else { return None };
        match (op.operator_role(), &**op) {
            (Some(name), _) => view.network.ledger_named(name).map(Author::Operator),
            (None, Operation::Feed(_) | Operation::ReadBooking(_) | Operation::ReadAccount(_)) => {
                view.shared.authority.account.clone().map(Author::Account)
            }
            _ => None,
        }
    }

    /// The answer, and whether some of it awaits a verdict.
    fn look(&self, state: View, source: Source, view: ReadView) -> (Answer, bool) {
        match (&self.subject, self.side) {
            (Subject::Pool { digest, counts }, Some(ledger)) => {
                let PoolView { free, booked, pending, closed, rules, .. } =
                    view.replica.app().read_pool_by_digest(state.at(self.begun_ms), ledger, digest);
                let (awaits_verdict, units) = (!pending.is_empty(), [free, booked, pending]);
                let rules = Some(rules).filter(|rules| *rules != PoolRules::default());
                if *counts && closed.is_empty() && rules.is_none() && !matches!(state, View::Assured(_)) {
                    return (Answer::Counts(units.map(|units| units.len() as u32), source), awaits_verdict);
                }
                let tally = |units: Units| {
                    if *counts { Tally::Count(units.len() as u32) } else { Tally::Units(units.iter().collect()) }
                };
                let [free, booked, pending] = units.map(tally).map(Some);
                let closed = (!closed.is_empty()).then(|| tally(closed));
                (
                    Outcome { free, booked, pending, closed, rules, ..source.outcome(view.network) }.into(),
                    awaits_verdict,
                )
            }
            (Subject::Other(op), _) => {
                let outcome = self.fill(source, op, state, view);
                let awaits_verdict = outcome.pools.iter().flatten().any(|pool| pool.pending > 0)
                    || outcome.booking.as_ref().is_some_and(|booking| booking.state == BookingState::Pending)
                    || outcome.bookings.iter().flatten().any(|listed| listed.details.state == BookingState::Pending);
                (outcome.into(), awaits_verdict)
            }
            (Subject::Pool { .. }, None) => unreachable!("a pool has a ledger"),
        }
    }

    fn fill(&self, source: Source, op: &Operation, state: View, view: ReadView) -> Outcome {
        let mut outcome = source.outcome(view.network);
        let (app, account) = (view.replica.app(), view.shared.authority.account.as_deref().unwrap_or_default());
        let (network, at) = (view.network, state.at(self.begun_ms));
        let operator = op.operator_role().and_then(|name| network.ledger_named(name));
        match (op, self.side) {
            (Operation::ListBookings(list), _)
                if let (Some(ledger), Ok((_, start))) = (operator, list.start(network)) =>
            {
                let (units, limit) =
                    (list.units.as_ref().and_then(|units| units.parse().ok()), list.limit.unwrap_or(PAGE_DEFAULT));
                let page = app.list_bookings((ledger, &list.pools, units.as_ref()), start, limit as usize, at);
                (outcome.bookings, outcome.next) =
                    (Some(page.bookings), list.cursor_after(network, view.partition, page.next));
                outcome.partition = Some(network.partition_name(view.partition).into());
            }
            (Operation::ReadAccount(read), _) => {
                let name = read.account.as_deref().unwrap_or(account);
                outcome.account = network.ledger_named(&read.ledger).and_then(|ledger| app.read_account(ledger, name));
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
                let page = app.search(at, ledger, search);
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
                let ledger = operator;
                let audience = ledger.map_or(Audience::Account(account), Audience::Ledger);
                let limit = feed.limit.unwrap_or(PAGE_DEFAULT) as usize;
                let page = app.feed_in(state, audience, feed.start().unwrap_or_default(), limit);
                // A solo ledger's moves are in blocks above the committed one.
                if let Some(last) = page.moves.last().filter(|last| last.height > source.height) {
                    outcome = Source { ledger, height: last.height, ..source }.outcome(view.network);
                }
                if page.is_cursor_pruned {
                    let message =
                        "changes after this cursor were pruned; read what is left with no cursor, or go on from `now`";
                    let error = OpError::new(ErrorCode::CursorPruned, message);
                    return Outcome { pruned_ms: page.pruned_ms, ..Outcome::error(None, error) };
                }
                outcome.pruned_ms = page.pruned_ms;
                (outcome.changes, outcome.next, outcome.more) =
                    (Some(page.changes), Some(page.next.to_string()), Some(page.more));
                outcome.moves = ledger.map(|_| page.moves);
            }
            _ => unreachable!("only reads are given to a read"),
        }
        outcome
    }
}
