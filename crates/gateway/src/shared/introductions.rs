//! The opened partitions that reads need, and that have yet to be told of this gateway's account.
//!
//! Validators show a partition only to the parties that it knows, so nothing else would let a read see what others have there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use chimera_ops::Reason;
use chimera_types::{LedgerId, PartitionId};
use parking_lot::Mutex;

/// An introduction that takes longer has met a dark ledger, or was lost.
pub const INTRODUCTION_MAX: Duration = Duration::from_secs(3);
/// A ledger has no more sides, so any further requests are for invented ones.
const ASKED_MAX: usize = chimera_ops::limits::SIDES_MAX;

/// By the ledger whose base chain is to make each.
#[derive(Default)]
pub struct Introductions(Mutex<BTreeMap<LedgerId, Desk>>);

#[derive(Default)]
struct Desk {
    unsent: BTreeSet<PartitionId>,
    asked: BTreeMap<PartitionId, Asked>,
}

struct Asked {
    first: Instant,
    last: Instant,
    /// The latest, with the time of the request that got it.
    refusal: Option<(Instant, Reason)>,
    /// A read has begun since the last request, which was refused.
    is_outdated: bool,
}

impl Introductions {
    /// Returns whether the base chain's service must be woken.
    pub(super) fn ask(&self, ledger: LedgerId, partition: PartitionId) -> bool {
        let (mut desks, now) = (self.0.lock(), Instant::now());
        let desk = desks.entry(ledger).or_default();
        if desk.asked.len() >= ASKED_MAX {
            desk.asked.retain(|_, asked| now < asked.last + INTRODUCTION_MAX);
        }
        let earlier = desk.asked.get(&partition);
        let is_due = earlier
            .map_or(desk.asked.len() < ASKED_MAX, |asked| asked.is_outdated || now >= asked.last + INTRODUCTION_MAX);
        if is_due {
            let first = earlier.map_or(now, |asked| asked.first);
            let refusal = earlier.and_then(|asked| asked.refusal);
            desk.asked.insert(partition, Asked { first, last: now, refusal, is_outdated: false });
            desk.unsent.insert(partition);
        }
        is_due
    }

    pub fn take_unsent(&self, ledger: LedgerId) -> BTreeSet<PartitionId> {
        self.0.lock().get_mut(&ledger).map(|desk| std::mem::take(&mut desk.unsent)).unwrap_or_default()
    }

    pub fn note_refusal(&self, ledger: LedgerId, partition: PartitionId, reason: Reason) {
        if let Some(asked) = self.0.lock().get_mut(&ledger).and_then(|desk| desk.asked.get_mut(&partition)) {
            asked.refusal = Some((asked.last, reason));
        }
    }

    /// A member that has refused the last request.
    pub fn refusal(&self, partition: PartitionId) -> Option<(LedgerId, Reason)> {
        self.find(partition, |ledger, asked| Some((ledger, asked.refusal.filter(|&(at, _)| at == asked.last)?.1)))
    }

    /// A member that has refused a request made since then. The cause of an earlier refusal may have ended, so that
    /// request becomes due again.
    pub fn refusal_since(&self, partition: PartitionId, since: Instant) -> Option<(LedgerId, Reason)> {
        let mut desks = self.0.lock();
        partition.members()?.iter().find_map(|&ledger| {
            let asked = desks.get_mut(&ledger)?.asked.get_mut(&partition)?;
            let (at, reason) = asked.refusal?;
            asked.is_outdated |= at < since && at == asked.last;
            (at >= since).then_some((ledger, reason))
        })
    }

    /// Whether it is still worth waiting for, to a read that can do without.
    pub fn is_under_way(&self, partition: PartitionId) -> bool {
        let is_young = |_, asked: &Asked| (asked.first.elapsed() < INTRODUCTION_MAX).then_some(());
        self.find(partition, is_young).is_some() && self.refusal(partition).is_none()
    }

    fn find<T>(&self, partition: PartitionId, pick: impl Fn(LedgerId, &Asked) -> Option<T>) -> Option<T> {
        let desks = self.0.lock();
        partition.members()?.iter().find_map(|&ledger| pick(ledger, desks.get(&ledger)?.asked.get(&partition)?))
    }
}
