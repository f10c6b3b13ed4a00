//! Checks a statement against a feed, that of the account or that of the ledger.

use std::ops::Range;

use crate::limits::LEGS_MAX;
use crate::wire::{Key, PoolDigest};
use crate::{Change, Details, Hold, Lines, Outcome, Total, Turnover, Units};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("an outcome has no statement")]
    NoStatement,
    #[error("the earlier statement is of another partition, ledger or account, or is not earlier")]
    Unrelated,
    #[error("a change has a key, a leg or units that no feed shows")]
    Malformed,
    #[error(
        "a change shows the ledger's units beside another's amendment or release, as only the account's own feed may"
    )]
    Uncovered,
    #[error("the statement counts {stated} changes, and the feed brings that to {found}")]
    Count { stated: u64, found: u64 },
    #[error("the feed has as many changes as the statement, but not the same ones in the same order")]
    Hash,
}

/// It takes changes one by one, so any number needs little memory. It verifies no certificate.
pub struct Reckoning<'a> {
    partition: &'a Option<String>,
    stated: &'a Turnover,
    heights: Range<u64>,
    total: Total,
    height: u64,
    lines: Lines,
    is_own_feed: bool,
    flaw: Option<Mismatch>,
}

impl<'a> Reckoning<'a> {
    /// Without an `earlier` one, it needs all changes that the partition has had under rules 4.
    pub fn new(statement: &'a Outcome, earlier: Option<&'a Outcome>) -> Result<Self, Mismatch> {
        let parts =
            |outcome: &'a Outcome| outcome.statement.as_deref().zip(outcome.height).ok_or(Mismatch::NoStatement);
        let ((stated, end), mut start, mut total) = (parts(statement)?, 0, Total::default());
        if let Some(earlier) = earlier {
            let (first, height) = parts(earlier)?;
            let is_same = (&earlier.partition, &first.ledger, &first.account)
                == (&statement.partition, &stated.ledger, &stated.account);
            if !is_same || height > end {
                return Err(Mismatch::Unrelated);
            }
            (start, total) = (height, first.total());
        }
        Ok(Reckoning {
            partition: &statement.partition,
            stated,
            heights: start..end,
            total,
            height: start,
            lines: Lines::default(),
            is_own_feed: false,
            flaw: None,
        })
    }

    /// For changes that the account has read itself. Its feed repeats this ledger's units whenever another's leg changes. No
    /// statement covers those, so a bill must not have them.
    pub fn of_own_feed(self, is_own_feed: bool) -> Self {
        Reckoning { is_own_feed, ..self }
    }

    /// Takes a feed's next change, and passes over one that the statement doesn't cover.
    pub fn add(&mut self, change: &Change) {
        let Turnover { ledger, account, .. } = self.stated;
        let is_here = change.partition.is_none() || change.partition == *self.partition;
        if !(is_here && change.account == *account && self.heights.contains(&change.height)) {
            return;
        }
        let [holds, released] = [&change.holds, &change.released].map(|all| {
            let part =
                |hold: &Hold| (hold.leg, PoolDigest::of(&hold.pool), Units::from_iter(hold.units.iter().copied()));
            Vec::from_iter(all.iter().filter(|hold| hold.ledger == *ledger).map(part))
        });
        let concerns_it = match &change.amended {
            _ if change.intent.is_some() => false,
            Some(amended) => amended.ledger == *ledger,
            None if change.released.is_empty() => !holds.is_empty(),
            None => !released.is_empty(),
        };
        if !concerns_it {
            if !(self.is_own_feed || (holds.is_empty() && released.is_empty())) {
                self.flaw = Some(Mismatch::Uncovered);
            }
            return;
        }
        if change.height != self.height {
            self.total = self.total.after(self.height, &std::mem::take(&mut self.lines));
            self.height = change.height;
        }
        // A line can't tell these from a true change, or can't be written at all.
        let is_tidy = change.holds.iter().chain(&change.released).all(|hold| hold.units.is_sorted_by(|a, b| a < b));
        let Some(booking) =
            Key::new(&change.booking).filter(|_| is_tidy && holds.iter().all(|hold| usize::from(hold.0) < LEGS_MAX))
        else {
            return self.flaw = Some(Mismatch::Malformed);
        };
        let notes = change.legs.iter().filter(|note| holds.iter().chain(&released).any(|hold| hold.0 == note.leg));
        let details = Details {
            terms: change.terms,
            notes: notes.map(|note| (note.leg, note.mark.clone(), note.terms)).collect(),
            released,
            amended: change.amended.as_ref().map(|own| (own.leg, own.waive, own.mark.as_deref())),
            is_revoker: change.revoked_by.as_ref().map(|by| by == ledger),
            reason: change.reason.as_deref(),
            extended_to_ms: change.extended_to_ms,
        };
        let holds = holds.iter().map(|(leg, pool, units)| (*leg, *pool, units));
        self.lines.push((&booking, change.state, change.time_ms.unwrap_or(0)), holds, Some(details));
    }

    pub fn finish(self) -> Result<(), Mismatch> {
        let (found, stated) = (self.total.after(self.height, &self.lines), self.stated.total());
        if let Some(flaw) = self.flaw {
            Err(flaw)
        } else if found.count != stated.count {
            Err(Mismatch::Count { stated: stated.count, found: found.count })
        } else {
            (found.hash == stated.hash).then_some(()).ok_or(Mismatch::Hash)
        }
    }
}

impl Turnover {
    pub(crate) fn total(&self) -> Total {
        Total { count: self.count, hash: self.hash }
    }
}
