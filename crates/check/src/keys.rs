//! Merges the attempts at each key into one write, and checks that they agree.

use std::fmt;

use foldhash::HashMap;
use rayon::prelude::*;

use crate::amending::Amendments;
use crate::changing::Intent;
use crate::history::{Attempt, History, Reply};
use crate::json::{Chain, Hold, Kind, Outcome, Request, Status};
use crate::name::Name;
use crate::report::{Promise, Report};

/// A place in a chain's order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub height: u64,
    pub index: u32,
}

impl Place {
    pub const NEVER: Self = Self::end_of(u64::MAX);

    /// Where a read of that height stands.
    pub const fn end_of(height: u64) -> Self {
        Self { height, index: u32::MAX }
    }
}

impl fmt::Display for Place {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "height {}", self.height)?;
        if self.index == u32::MAX { Ok(()) } else { write!(f, " index {}", self.index) }
    }
}

/// A set of legs, with a bit for each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Legs(pub u64);

impl Legs {
    pub const ALL: Legs = Legs(u64::MAX);

    pub fn of(numbers: impl Iterator<Item = u64>) -> Legs {
        Legs(numbers.fold(0, |set, number| set | 1 << number.min(63)))
    }

    pub fn named_by(cancel: &Request) -> Legs {
        Legs::of(cancel.legs.iter().flat_map(|leg| leg.number))
    }

    pub fn has(self, hold: &Hold) -> bool {
        self.has_leg(hold.leg)
    }

    pub fn has_leg(self, leg: usize) -> bool {
        self.0 >> leg.min(63) & 1 == 1
    }
}

/// What cancels and revocations have taken from a booking that stayed live.
#[derive(Default)]
pub struct Losses {
    /// In order: where, which legs, and by which write.
    pub known: Vec<(Place, Legs, usize)>,
    /// When such a cancel was first sent that got no answer.
    pub doubt_ms: Option<f64>,
    /// The legs that such cancels name.
    pub doubted: Legs,
    /// By leg, if they are revoked singly: the times of [`Write::revoked_ms`].
    pub revoked_ms: Vec<[f64; 2]>,
    /// When a revocation was answered that ends the booking as soon as no change of suppliers is open.
    pub doomed_ms: Option<f64>,
}

impl Losses {
    /// The legs that had gone by this place.
    pub fn by(&self, place: Place) -> Legs {
        Legs(self.known.iter().filter(|(at, ..)| *at <= place).fold(0, |all, (_, legs, _)| all | legs.0))
    }
}

/// A later deadline for a hold. One that got no answer has no place, and the most that it may have given.
pub struct Extension {
    pub place: Place,
    pub until_ms: u64,
}

/// All that the history knows of one key with one body.
pub struct Write<'h> {
    pub line: usize,
    pub op: &'h Request,
    pub chain: Chain,
    pub outcome: Option<&'h Outcome>,
    /// `NEVER` without an outcome.
    pub place: Place,
    /// Whether it may have taken effect, at a place that the history doesn't show.
    pub is_unresolved: bool,
    /// Whether an attempt was told that another body has its key.
    pub was_called_reused: bool,
    /// For a booking: when the first attempt that may have taken effect was sent without `give_up`, and with it.
    pub wanted_ms: f64,
    pub given_up_ms: f64,
    /// When its first attempt was sent, and when it was last seen open.
    pub attempted_ms: [f64; 2],
    /// When it may first have been put in a block, even one that ended void.
    pub tried_ms: f64,
    /// When the first attempt that may have taken effect was sent.
    pub sent_ms: f64,
    /// When its outcome was first known, with any assurance.
    pub known_ms: f64,
    /// When its outcome was first known with full assurance.
    pub done_ms: f64,
    pub account: Option<Name>,
    /// The key that signed it, if all the attempts that may have taken effect name the same.
    pub signer: Option<Name>,
    /// For a booking of which some legs were cancelled, or may have been revoked.
    pub losses: Option<Box<Losses>>,
    pub amendments: Option<Box<Amendments<'h>>>,
    pub extensions: Vec<Extension>,
    /// For a booking: the changes of suppliers that may have been open on it.
    pub intents: Vec<Intent>,
    /// For an amendment: its booking, if the history has that.
    pub amends: Option<usize>,
    /// The same for a booking that keeps legs.
    pub kept_from: Option<usize>,
    /// For a cancel of some legs: it did not end the booking, and its answer doesn't say that anything else has.
    pub is_partial: bool,
    /// Such a cancel has ended the booking after all, if the other legs had been revoked.
    pub may_be_last: bool,
    /// For a booking: when the first revocation was sent that may cover it, and when one that does was answered.
    pub revoked_ms: [f64; 2],
    /// For a held replacement: when the first confirmation of its original was sent that may have cancelled it.
    pub dropped_ms: f64,
    /// For a hold: from when one ledger may have released it outside the order, by the client's clock.
    pub overdue_ms: f64,
}

impl<'h> Write<'h> {
    /// The times between which it got its place.
    pub fn span(&self) -> [f64; 2] {
        [self.sent_ms, self.known_ms]
    }

    /// Whether it has taken effect, or may have.
    pub fn may_count(&self) -> bool {
        self.is_unresolved || self.committed().is_some()
    }

    /// How long a hold lasts. A held replacement may have been given less than it asked for.
    pub fn hold_ms(&self) -> Option<u64> {
        let given = |outcome: &Outcome| outcome.expires_ms?.checked_sub(outcome.time_ms?);
        self.op.original().and(self.committed()).and_then(given).into_iter().chain(self.op.hold_ms).min()
    }

    /// The times of [`Write::revoked_ms`], for revocations of this leg alone.
    pub fn leg_revoked_ms(&self, leg: usize) -> [f64; 2] {
        self.losses.as_ref().and_then(|losses| losses.revoked_ms.get(leg)).copied().unwrap_or([f64::INFINITY; 2])
    }

    /// Whether a revocation may have released the hold's leg alone by this time.
    pub fn may_have_lost(&self, hold: &Hold, by_ms: f64) -> bool {
        let [may_ms, _] = self.leg_revoked_ms(hold.leg);
        may_ms.is_finite() && may_ms <= by_ms
    }

    /// The same, or a cancel or an amendment of that leg which got no answer.
    pub fn may_have_let_go(&self, hold: &Hold, by_ms: f64) -> bool {
        let cancelled_ms = self.losses.as_ref().and_then(|losses| losses.doubt_ms.filter(|_| losses.doubted.has(hold)));
        let first_ms = self.moved_unseen_ms(hold.leg).min(cancelled_ms.unwrap_or(f64::INFINITY));
        self.may_have_lost(hold, by_ms) || (first_ms.is_finite() && first_ms <= by_ms)
    }

    /// See [`Losses::doomed_ms`].
    pub fn is_doomed_by(&self, time_ms: f64) -> bool {
        self.losses.as_ref().and_then(|losses| losses.doomed_ms).is_some_and(|doomed_ms| doomed_ms < time_ms)
    }

    /// Whether no cancel and no revocation can have taken this leg alone before another write.
    pub fn surely_has(&self, leg: usize, before: &Write) -> bool {
        let may_be_cancelled = |losses: &Losses| {
            losses.doubt_ms.is_some_and(|doubt_ms| doubt_ms <= before.known_ms)
                || losses.known.iter().any(|(at, legs, _)| *at < before.place && legs.has_leg(leg))
        };
        !self.losses.as_deref().is_some_and(may_be_cancelled) && before.known_ms < self.leg_revoked_ms(leg)[0]
    }

    /// What it took, if it is committed.
    pub fn holds(&self) -> &'h [Hold] {
        self.committed().map_or(&[], |outcome| &outcome.holds)
    }

    pub fn committed(&self) -> Option<&'h Outcome> {
        self.outcome.filter(|outcome| outcome.status == Status::Committed)
    }
}

/// The numbers of the committed bookings, by their keys.
pub fn bookings_by_key<'h>(writes: &[Write<'h>]) -> HashMap<(Chain, &'h str), usize> {
    let made = writes.iter().enumerate().filter(|(_, write)| write.op.op == Kind::Book && write.committed().is_some());
    made.map(|(number, write)| ((write.chain, &*write.op.key), number)).collect()
}

pub fn merge_attempts<'h>(history: &'h History, report: &mut Report) -> Vec<Write<'h>> {
    let scope = |attempt: &'h Attempt| (&attempt.op.key, attempt.chain.partition, attempt.chain.ledger);
    let mut attempts: Vec<_> = history.attempts.iter().collect();
    attempts.par_sort_unstable_by(|a, b| scope(a).cmp(&scope(b)).then(a.done_ms.total_cmp(&b.done_ms)));
    let mut writes = Vec::new();
    for same_key in attempts.chunk_by(|a, b| scope(a) == scope(b)) {
        merge_key(same_key, &mut writes, report);
    }
    writes
}

fn merge_key<'h>(attempts: &[&'h Attempt], writes: &mut Vec<Write<'h>>, report: &mut Report) {
    let finals = || {
        attempts.iter().filter_map(|attempt| match &attempt.reply {
            Reply::Final(outcome) => Some((*attempt, &**outcome)),
            _ => None,
        })
    };
    let Some((first, outcome)) = finals().min_by_key(|(_, outcome)| outcome.is_overlap()) else {
        return merge_unanswered(attempts, writes, report);
    };
    let key = &first.op.key;
    for (other, result) in finals().filter(|(other, _)| other.line != first.line) {
        let same = other.op.body() == first.op.body() && result.result() == outcome.result();
        let promise = if result.is_overlap() { Promise::OverlapUpheld } else { Promise::IdempotentKeys };
        report.require(promise, same, other.line, || {
            format!("key {key:?} has another body or result on line {}", first.line)
        });
    }
    if outcome.is_overlap() {
        report.cannot_judge("overlap answers that no full answer followed (taken as upheld)");
    }
    let same_body: Vec<_> = attempts.iter().copied().filter(|other| other.op.body() == first.op.body()).collect();
    for other in attempts.iter().filter(|other| matches!(other.reply, Reply::Error("key_reused"))) {
        report.require(Promise::IdempotentKeys, other.op.body() != first.op.body(), other.line, || {
            format!("key {key:?} is called reused, but line {} has a result for the same body", first.line)
        });
    }
    let place = Place { height: outcome.height.unwrap_or_default(), index: outcome.index.unwrap_or_default() };
    let known_ms = finals().map(|(attempt, _)| attempt.done_ms).fold(f64::INFINITY, f64::min);
    let done_ms = if outcome.is_overlap() { f64::INFINITY } else { first.done_ms };
    let write = unanswered(first, &same_body);
    let attempted_ms = [write.attempted_ms[0], known_ms];
    writes.push(Write { outcome: Some(outcome), place, known_ms, done_ms, attempted_ms, ..write });
}

/// Any one of the bodies may have taken the key.
fn merge_unanswered<'h>(attempts: &[&'h Attempt], writes: &mut Vec<Write<'h>>, report: &mut Report) {
    let mut rest = attempts.to_vec();
    while let Some(&first) = rest.first() {
        let same_body: Vec<_> = rest.extract_if(.., |other| other.op.body() == first.op.body()).collect();
        let is_unresolved = same_body.iter().any(|attempt| matches!(attempt.reply, Reply::Unknown));
        if is_unresolved {
            report.cannot_judge("operations that never got a final answer");
        }
        writes.push(Write { is_unresolved, ..unanswered(first, &same_body) });
    }
}

fn unanswered<'h>(first: &'h Attempt, attempts: &[&'h Attempt]) -> Write<'h> {
    let first_sent = |counts: fn(&Reply) -> bool| {
        let counted = attempts.iter().filter(|attempt| counts(&attempt.reply));
        counted.map(|attempt| attempt.sent_ms).fold(f64::INFINITY, f64::min)
    };
    let last_seen = |attempt: &&Attempt| if attempt.done_ms.is_finite() { attempt.done_ms } else { attempt.sent_ms };
    let mut effective = attempts.iter().filter(|attempt| !matches!(attempt.reply, Reply::Error(_)));
    let [wanted_ms, given_up_ms] = [false, true].map(|give_up| {
        let alike = effective.clone().filter(|attempt| attempt.op.give_up == give_up);
        alike.map(|attempt| attempt.sent_ms).fold(f64::INFINITY, f64::min)
    });
    Write {
        line: first.line,
        op: &first.op,
        chain: first.chain,
        outcome: None,
        place: Place::NEVER,
        is_unresolved: false,
        was_called_reused: attempts.iter().any(|attempt| matches!(attempt.reply, Reply::Error("key_reused"))),
        wanted_ms,
        given_up_ms,
        attempted_ms: [first_sent(|_| true), attempts.iter().map(last_seen).fold(f64::NEG_INFINITY, f64::max)],
        tried_ms: first_sent(|reply| !matches!(reply, Reply::Error(code) if *code != "partition_unavailable")),
        sent_ms: first_sent(|reply| !matches!(reply, Reply::Error(_))),
        known_ms: f64::INFINITY,
        done_ms: f64::INFINITY,
        account: first.account,
        losses: None,
        amendments: None,
        extensions: Vec::new(),
        intents: Vec::new(),
        amends: None,
        kept_from: None,
        is_partial: false,
        may_be_last: false,
        revoked_ms: [f64::INFINITY; 2],
        dropped_ms: f64::INFINITY,
        overdue_ms: f64::INFINITY,
        signer: first.signer.filter(|signer| effective.all(|attempt| attempt.signer == Some(*signer))),
    }
}
