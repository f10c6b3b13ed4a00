//! Where a feed goes on.

use chimera_types::{LEDGERS_PER_PARTITION_MAX, Network, PartitionId};

use std::fmt;

use crate::{Feed, OpError};

/// A place in the accounts' records, and one in the operator's.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct FeedCursor {
    pub changes: Bookmark,
    pub moves: Bookmark,
    /// For each of the partition's ledgers, how many recoveries that may have lost blocks the reader has come past.
    pub rewinds: [u8; LEDGERS_PER_PARTITION_MAX],
    /// A digest of those recoveries.
    pub lineage: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Bookmark {
    pub next: u64,
    /// The reader began when records before this one had been pruned, and knows that it misses some of those.
    pub gaps_end: u64,
}

impl FeedCursor {
    /// The most numbers that its text has.
    pub const NUMBERS: usize = 6;
    /// Whatever is left of the oldest records.
    pub const START: FeedCursor = FeedCursor::both(Bookmark { next: 0, gaps_end: Bookmark::END });
    pub const NOW: FeedCursor = FeedCursor::both(Bookmark { next: Bookmark::END, gaps_end: 0 });

    const fn both(place: Bookmark) -> FeedCursor {
        FeedCursor { changes: place, moves: place, rewinds: [0; _], lineage: 0 }
    }
}

impl Bookmark {
    /// Stands for the end of the records, or of their gaps, wherever that is.
    pub const END: u64 = u64::MAX;
}

impl Feed {
    /// The cursor that skips every change so far.
    pub const NOW: &str = "now";

    pub fn start(&self) -> Result<FeedCursor, OpError> {
        let text = match self.cursor.as_deref() {
            None => return Ok(FeedCursor::START),
            Some(Feed::NOW) => return Ok(FeedCursor::NOW),
            Some(text) => text,
        };
        let (mut numbers, invalid) =
            ([0; FeedCursor::NUMBERS], || OpError::invalid("cursor", "must be `now` or an earlier page's `next`"));
        for (at, part) in text.split('.').enumerate() {
            *numbers.get_mut(at).ok_or_else(invalid)? = part.parse().map_err(|_| invalid())?;
        }
        let bookmark = |at: usize| Bookmark { next: numbers[at], gaps_end: numbers[at + 2] };
        Ok(FeedCursor {
            changes: bookmark(0),
            moves: bookmark(1),
            rewinds: numbers[4].to_le_bytes(),
            lineage: numbers[5],
        })
    }
}

/// Up to six numbers with dots between them. Those at the end that are 0 are left out.
impl fmt::Display for FeedCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rest = [
            self.moves.next,
            self.changes.gaps_end,
            self.moves.gaps_end,
            u64::from_le_bytes(self.rewinds),
            self.lineage,
        ];
        let shown = rest.iter().rposition(|&number| number != 0).map_or(0, |last| last + 1);
        write!(f, "{}", self.changes.next)?;
        rest[..shown].iter().try_for_each(|number| write!(f, ".{number}"))
    }
}

impl crate::ListBookings {
    /// The partitions that it goes through, in order.
    fn partitions(&self, network: &Network) -> Result<Vec<PartitionId>, OpError> {
        let ledger = crate::ledger_named(network, "ledger", &self.ledger)?;
        match &self.partition {
            Some(name) => Ok(vec![crate::compile::partition_named(network, "partition", name, Some(&self.ledger))?]),
            None => Ok(network.partitions().filter(|&id| network.ledgers_of(id).contains(&ledger)).collect()),
        }
    }

    /// The partition of this page, and the position in its records.
    pub fn start(&self, network: &Network) -> Result<(PartitionId, u64), OpError> {
        let partitions = self.partitions(network)?;
        let Some(cursor) = &self.cursor else { return Ok((partitions[0], 0)) };
        let parsed = cursor.split_once('.').and_then(|(id, at)| id.parse().ok().zip(at.parse().ok()));
        let known = parsed.filter(|(partition, _)| partitions.contains(partition));
        known.ok_or_else(|| OpError::invalid("cursor", "must be an earlier page's `next`"))
    }

    /// The cursor that goes on at this position of the partition, or with none, in the next partition.
    pub fn cursor_after(&self, network: &Network, partition: PartitionId, next: Option<u64>) -> Option<String> {
        let following = || self.partitions(network).ok()?.into_iter().find(|&id| id > partition).map(|id| (id, 0));
        next.map(|next| (partition, next)).or_else(following).map(|(partition, at)| format!("{partition}.{at}"))
    }
}
