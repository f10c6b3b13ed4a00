//! Holds end at their `expires_ms`, in the partition's time.
//!
//! Each hold's answer gives away the time of its block, as `expires_ms` less `hold_ms`. Those times bound the time of
//! every other block, so whether a hold ended early or late is judged without the client's clock.

use std::collections::BTreeMap;

use foldhash::HashMap;

use crate::history::{History, View};
use crate::json::Kind;
use crate::keeping;
use crate::keys::{Extension, Place, Write};
use crate::name::Name;
use crate::report::{Promise, Report};
use crate::rulebook::Rulebook;

/// How far the clocks that time a hold may be from the client's.
pub const CLOCK_SLACK_MS: f64 = 1_000.0;
/// A ledger whose partner is dark releases a hold by itself, but no sooner than this after its deadline. The order has
/// that expiry only after the merge.
const SOLO_RELEASE_MS: f64 = 10_000.0;

/// Gives each hold the time from which it may have been released outside the order.
pub fn mark_overdue(history: &History, writes: &mut [Write]) {
    // A hold's block is no older than its request, so each one bounds how far the partitions' clocks are ahead.
    let ahead_ms = |write: &Write| Some(block_time_ms(write)? as f64 - write.sent_ms);
    let most_ahead_ms = writes.iter().filter_map(ahead_ms).fold(f64::INFINITY, f64::min);
    // No reader shows a hold as held once a ledger may have released it.
    let mut held_at_ms = HashMap::<(Name, &str), f64>::default();
    for read in &history.reads {
        if let View::Booking { key, booking, .. } = &read.view
            && booking.state.as_str() == "held"
        {
            let at_ms = held_at_ms.entry((read.chain.partition, key)).or_insert(read.sent_ms);
            *at_ms = at_ms.max(read.sent_ms);
        }
    }
    for write in writes {
        let Some(hold_ms) = write.hold_ms() else { continue };
        let made_ms = block_time_ms(write).map_or(write.sent_ms, |time_ms| time_ms as f64 - most_ahead_ms);
        let overdue_ms = made_ms + hold_ms as f64 + write.gained_ms()[0] + SOLO_RELEASE_MS - CLOCK_SLACK_MS;
        let held_at_ms = held_at_ms.get(&(write.chain.partition, &*write.op.key));
        write.overdue_ms = held_at_ms.map_or(overdue_ms, |at_ms| overdue_ms.max(*at_ms));
    }
}

/// The time of the block that made a hold.
pub fn block_time_ms(write: &Write) -> Option<u64> {
    Some(write.committed()?.expires_ms?.saturating_sub(write.hold_ms()?))
}

/// An answer shows that a hold had expired at a height, or that it still stood unconfirmed.
#[derive(Clone, Copy)]
pub struct Glimpse<'a> {
    pub partition: Name,
    pub key: &'a str,
    pub height: u64,
    pub has_expired: bool,
    pub line: usize,
    pub done_ms: f64,
}

/// What confirms, cancels, swaps and reads of bookings show.
pub fn glimpses<'a>(history: &'a History, writes: &[Write<'a>]) -> Vec<Glimpse<'a>> {
    let of_write = |write: &Write<'a>| {
        let (outcome, key) = (write.outcome?, write.op.booking.as_deref().or(write.op.replaces.as_deref())?);
        let has_expired = outcome.reason() == "expired" || outcome.effect() == "already_expired";
        let (partition, height, line, done_ms) =
            (write.chain.partition, write.place.height, write.line, write.known_ms);
        (has_expired || matches!(outcome.effect(), "confirmed" | "extended" | "unchanged")).then_some(Glimpse {
            partition,
            key,
            height,
            has_expired,
            line,
            done_ms,
        })
    };
    let holds = writes.iter().filter(|write| write.op.hold_ms.is_some());
    let holds: HashMap<_, _> = holds.map(|write| ((write.chain.partition, &*write.op.key), write)).collect();
    let is_overdue = |partition, key, at_ms| {
        let hold = holds.get(&(partition, key));
        let original = hold.and_then(|hold| holds.get(&(partition, hold.op.original()?)));
        hold.into_iter().chain(original).any(|write| write.overdue_ms <= at_ms)
    };
    let of_reads = history.reads.iter().filter_map(|read| {
        let View::Booking { key, booking, .. } = &read.view else { return None };
        let (partition, height, line, done_ms) = (read.chain.partition, read.height, read.line, read.done_ms);
        let has_expired = booking.state.as_str() == "expired" && !is_overdue(partition, &**key, done_ms);
        (has_expired || booking.state.as_str() == "held").then_some(Glimpse {
            partition,
            key,
            height,
            has_expired,
            line,
            done_ms,
        })
    });
    writes.iter().filter_map(of_write).chain(of_reads).collect()
}

pub fn check(writes: &[Write], glimpses: &[Glimpse], report: &mut Report) {
    let mut holds = HashMap::<(Name, &str), &Write>::default();
    let mut originals = HashMap::<(Name, &str), &str>::default();
    let mut clocks = HashMap::<Name, BTreeMap<u64, u64>>::default();
    // The bounds on how far the partitions' clocks are ahead of the client's.
    let (mut least_ms, mut most_ms) = (f64::NEG_INFINITY, f64::INFINITY);
    for write in writes.iter().filter(|write| write.op.op == Kind::Book) {
        let Some((time_ms, hold_ms)) = block_time_ms(write).zip(write.hold_ms()) else { continue };
        let expires_ms = time_ms + hold_ms;
        holds.insert((write.chain.partition, &write.op.key), write);
        originals.extend(write.op.original().map(|original| ((write.chain.partition, &*write.op.key), original)));
        clocks.entry(write.chain.partition).or_default().insert(write.place.height, time_ms);
        let (least, most) = (time_ms as f64 - write.known_ms, time_ms as f64 - write.sent_ms);
        let fits = least <= most_ms + CLOCK_SLACK_MS && most >= least_ms - CLOCK_SLACK_MS;
        report.require(Promise::ExactExpiry, fits, write.line, || {
            format!("{:?} expires at {expires_ms}, which is not {hold_ms} ms after it was made", write.op.key)
        });
        if fits {
            (least_ms, most_ms) = (least_ms.max(least), most_ms.min(most));
        }
    }
    for &Glimpse { partition, key, height, has_expired, line, .. } in glimpses {
        // A block ends the holds that are due before it extends any.
        let deadline = |key| {
            let [least_ms, most_ms] = holds.get(&(partition, key))?.deadline_before(Place { height, index: 0 })?;
            Some(if has_expired { least_ms } else { most_ms })
        };
        let Some((expires_ms, clock)) = deadline(key).zip(clocks.get(&partition)) else { continue };
        // A replacement also expires with its original.
        let original = originals.get(&(partition, key)).filter(|_| has_expired);
        let inherited = original.and_then(|original| deadline(original));
        let expires_ms = inherited.map_or(expires_ms, |inherited| inherited.min(expires_ms));
        let nearest = if has_expired { clock.range(height..).next() } else { clock.range(..=height).next_back() };
        let Some((at, &time_ms)) = nearest else { continue };
        report.require(Promise::ExactExpiry, has_expired == (time_ms >= expires_ms), line, || {
            let state = if has_expired { "expired" } else { "held" };
            format!(
                "{key:?} lasts until {expires_ms} and is {state} at height {height}, but height {at} is at {time_ms}"
            )
        });
    }
}

/// A held replacement is cut short by its original's expiry or deadline for cancelling, and by nothing else.
pub fn check_replacements(writes: &[Write], rules: &Rulebook, report: &mut Report) {
    let mut replacements = HashMap::<_, Vec<&Write>>::default();
    for write in writes.iter().filter(|write| write.committed().is_some()) {
        write.op.original().into_iter().for_each(|key| replacements.entry((write.chain, key)).or_default().push(write));
    }
    let mut confirms = HashMap::<_, Vec<&Write>>::default();
    for write in writes.iter().filter(|write| write.op.op == Kind::Confirm && write.may_count()) {
        let named = write.op.booking.as_deref().map(|key| (write.chain, key));
        named
            .filter(|key| replacements.contains_key(key))
            .into_iter()
            .for_each(|key| confirms.entry(key).or_default().push(write));
    }
    for (original, made) in writes.iter().filter_map(|write| Some((write, write.committed()?))) {
        let key = (original.chain, &*original.op.key);
        for write in replacements.get(&key).into_iter().flatten() {
            let expires_ms = write.outcome.and_then(|outcome| outcome.expires_ms);
            let precedes = |confirm: &&Write| {
                if confirm.is_unresolved { confirm.sent_ms <= write.known_ms } else { confirm.place < write.place }
            };
            let is_held = made.expires_ms.is_some() && !confirms.get(&key).into_iter().flatten().any(precedes);
            let is_confirmed = confirms
                .get(&key)
                .into_iter()
                .flatten()
                .any(|confirm| confirm.committed().is_some() && precedes(confirm));
            let binds = |leg| {
                keeping::deadlines(writes, rules, original, leg).is_none_or(|all| all.concat().contains(&expires_ms))
            };
            let is_right = match write.hold_ms() == write.op.hold_ms {
                true => !is_held || expires_ms <= original.deadline_before(write.place).map(|[_, most_ms]| most_ms),
                false => {
                    (!is_confirmed && original.may_have_deadline(expires_ms, write.place))
                        || (!is_held && keeping::given_up(write, original).any(binds))
                }
            };
            let outlasts = |later: &Extension| {
                (later.place != Place::NEVER && !confirms.contains_key(&key))
                    && original.deadline_before(later.place).is_some_and(|[_, most_ms]| most_ms < later.until_ms)
            };
            report.require(
                Promise::ExactExpiry,
                is_right && !write.extensions.iter().any(outlasts),
                write.line,
                || format!("the expires_ms of {:?} doesn't fit the deadlines of {:?}", write.op.key, original.op.key),
            );
        }
    }
}
