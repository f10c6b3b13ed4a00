//! Checks a statement against a feed, that of the account or that of the ledger.

use std::collections::BTreeMap;
use std::ops::Range;

use chimera_types::Hash;

use crate::limits::LEGS_MAX;
use crate::wire::{Key, PoolDigest};
use crate::{BookingState, Change, Details, Hold, Lines, Outcome, Total, Turnover, Units};

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("an outcome has no statement")]
    NoStatement,
    #[error("the earlier statement is of another partition, ledger or account, or is not earlier")]
    Unrelated,
    #[error("a change has a key, a leg or units that no feed shows")]
    Malformed,
    #[error("the statement counts {stated} changes, and the feed brings that to {found}")]
    Count { stated: u64, found: u64 },
    #[error("the feed has as many changes as the statement, but not the same ones in the same order")]
    Hash,
    #[error(
        "a change to another ledger's leg shows units of this ledger that the statement doesn't prove; \
         a bill has no such change, and from an account's own feed it can be left out"
    )]
    Unproven,
}

/// It takes changes one by one, and keeps only a hash for each booking that stands. It verifies no certificate.
pub struct Reckoning<'a> {
    partition: &'a Option<String>,
    stated: &'a Turnover,
    heights: Range<u64>,
    total: Total,
    height: u64,
    lines: Lines,
    /// What each booking has of the ledger, by the changes that were counted.
    standing: BTreeMap<String, Hash>,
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
            standing: BTreeMap::new(),
            flaw: None,
        })
    }

    /// Takes a feed's next change, and passes over one of another partition, account or period.
    ///
    /// An account's feed also has changes to other ledgers' legs. Those may only repeat what counted ones have shown.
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
        let shown = Hash::of("chimera/5/standing", &(change.state, &holds));
        if !change.concerns(ledger) {
            let is_repeat = holds.is_empty() || self.standing.get(&change.booking) == Some(&shown);
            if !(is_repeat && released.is_empty()) {
                self.flaw.get_or_insert(Mismatch::Unproven);
            }
            return;
        }
        match change.state {
            BookingState::Booked | BookingState::Held => self.standing.insert(change.booking.clone(), shown),
            _ => self.standing.remove(&change.booking),
        };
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
        if self.flaw == Some(Mismatch::Malformed) {
            Err(Mismatch::Malformed)
        } else if found.count != stated.count {
            Err(Mismatch::Count { stated: stated.count, found: found.count })
        } else if found.hash != stated.hash {
            Err(Mismatch::Hash)
        } else {
            self.flaw.map_or(Ok(()), Err)
        }
    }
}

impl Change {
    /// Whether this ledger's statements count it, as they do unless it changes only other ledgers' legs.
    pub fn concerns(&self, ledger: &str) -> bool {
        let changed = if self.released.is_empty() { &self.holds } else { &self.released };
        match &self.amended {
            Some(amended) => amended.ledger == ledger,
            None => changed.iter().any(|hold| hold.ledger == ledger),
        }
    }
}

impl Turnover {
    pub(crate) fn total(&self) -> Total {
        Total { count: self.count, hash: self.hash }
    }
}
