//! Where a read of several pages goes on.
//!
//! A position is a number in one partition's records or pools, and would skip others in silence anywhere else. So a cursor
//! is `KIND:DIGEST:POSITION`, with a digest of the read that it belongs to. Earlier releases gave the position alone.
//! A search in order of name needs neither, since its cursor is a pool's name, which means the same everywhere.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;

use borsh::BorshSerialize;
use chimera_types::{CHARTERED_FROM, Hash, LEDGERS_PER_PARTITION_MAX, Network, PartitionId};

use crate::{Feed, ListBookings, OpError, Search, nfc};

const FEED: &str = "feed";
const LIST: &str = "list";
const SEARCH: &str = "search";
/// It begins the position in a feed of all partitions.
const ALL: &str = "all";
const DIGEST_BYTES: usize = 6;
/// No network lists this many partitions. [`FeedCursors::day`] stands under this id, so that clients of 0.4.0 take it.
const DAY_ID: PartitionId = PartitionId::listed(CHARTERED_FROM - 1);
const DAY_MS: u64 = 86_400_000;

/// The beginning that all cursors of one read share.
pub struct CursorScope(String);

impl CursorScope {
    fn new(kind: &str, network: &Network, read: impl BorshSerialize) -> CursorScope {
        let digest = Hash::of("chimera/4/cursor", &(network.id(), read));
        CursorScope(format!("{kind}:{}", const_hex::encode(&digest.0[..DIGEST_BYTES])))
    }

    pub fn cursor(&self, position: impl fmt::Display) -> String {
        format!("{}:{position}", self.0)
    }

    /// Fails if the cursor is that of another read.
    pub fn position<'a>(&self, cursor: Option<&'a str>) -> Result<Option<&'a str>, OpError> {
        match cursor.and_then(CursorScope::split) {
            None => Ok(cursor),
            Some((scope, position)) if scope == self.0 => Ok(Some(position)),
            Some(_) => Err(CursorScope::foreign()),
        }
    }

    /// The scope and the position of a cursor that has both.
    pub fn split(cursor: &str) -> Option<(&str, &str)> {
        let (scope, position) = cursor.rsplit_once(':')?;
        let (kind, digest) = scope.split_once(':')?;
        let is_digest =
            digest.len() == 2 * DIGEST_BYTES && digest.bytes().all(|digit| b"0123456789abcdef".contains(&digit));
        ([FEED, LIST, SEARCH].contains(&kind) && is_digest).then_some((scope, position))
    }

    pub fn foreign() -> OpError {
        let problem = "must be an earlier page's `next`, but is that of another read, partition, party or network";
        OpError::invalid("cursor", problem)
    }
}

/// A cursor's position, whichever read it is of.
pub(crate) fn position(cursor: &str) -> &str {
    CursorScope::split(cursor).map_or(cursor, |(_, position)| position)
}

/// The regular expression of the cursors whose positions have this one.
pub(crate) fn pattern(position: &str) -> String {
    format!("^(({FEED}|{LIST}|{SEARCH}):[0-9a-f]{{{}}}:)?({position})$", 2 * DIGEST_BYTES)
}

/// A place in the accounts' records, and one in the operator's.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct FeedCursor {
    pub changes: Bookmark,
    pub moves: Bookmark,
    /// For each of the partition's ledgers, how many recoveries that may have lost blocks the reader has come past.
    pub rewinds: [u8; LEDGERS_PER_PARTITION_MAX],
    /// A digest of those recoveries. Without any it may name an [opening](FeedCursor::take_opening).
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

    pub fn has_passed_recovery(&self) -> bool {
        self.rewinds != [0; _]
    }

    /// Removes the number that tells which opening of its partition it is of. If a recovery has lost one without a trace, the
    /// next has the same id and counts its records anew.
    pub fn take_opening(&mut self) -> Option<u64> {
        (!self.has_passed_recovery() && self.lineage > 0).then(|| std::mem::take(&mut self.lineage))
    }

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

    /// `account` is the one that the node serves.
    pub fn scope(&self, network: &Network, partition: PartitionId, account: Option<&str>) -> CursorScope {
        CursorScope::new(FEED, network, (partition, &self.ledger, account.filter(|_| self.ledger.is_none())))
    }

    /// Only a node knows the account, so this doesn't check the cursor's [scope](Feed::scope).
    pub fn start(&self) -> Result<FeedCursor, OpError> {
        match self.cursor.as_deref().map(position) {
            None => Ok(FeedCursor::START),
            Some(Feed::NOW) => Ok(FeedCursor::NOW),
            Some(text) => text.parse(),
        }
    }

    /// That of a feed of all partitions.
    pub fn scope_of_all(&self, network: &Network, account: Option<&str>) -> CursorScope {
        CursorScope::new(FEED, network, (ALL, &self.ledger, account.filter(|_| self.ledger.is_none())))
    }

    /// Where a feed of all partitions goes on. `None` stands for `now`.
    pub fn starts(&self) -> Result<Option<FeedCursors>, OpError> {
        match self.cursor.as_deref().map(position) {
            Some(Feed::NOW) => Ok(None),
            text => text.unwrap_or(ALL).parse().map(Some),
        }
    }
}

/// A position in each partition that has been read. The others are read from their beginning.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct FeedCursors {
    pub positions: BTreeMap<PartitionId, FeedCursor>,
    /// Its reader misses nothing that the others had before this day. Cursors of 0.4.0 have none.
    day: Option<u64>,
}

impl FeedCursors {
    /// It `is_complete` if it has a position in each of the party's partitions.
    pub fn date(&mut self, now_ms: u64, is_complete: bool) {
        self.day = self.day.filter(|_| !is_complete).or(Some(now_ms / DAY_MS));
    }

    /// Whether a partition that it has yet to read may have lost changes for its reader, by pruning up to that time.
    pub fn is_overtaken(&self, partition: PartitionId, pruned_ms: u64) -> bool {
        !self.positions.contains_key(&partition) && self.day.is_some_and(|day| day <= pruned_ms / DAY_MS)
    }
}

impl FromStr for FeedCursors {
    type Err = OpError;

    fn from_str(text: &str) -> Result<FeedCursors, OpError> {
        let mut parts = text.split([',']);
        parts.next().filter(|&first| first == ALL).ok_or_else(CursorScope::foreign)?;
        let one = |part: &str| part.split_once(['=']).and_then(|(id, at)| id.parse().ok().zip(at.parse().ok()));
        let mut positions: BTreeMap<_, FeedCursor> = parts.map(one).collect::<Option<_>>().ok_or_else(not_a_cursor)?;
        Ok(FeedCursors { day: positions.remove(&DAY_ID).map(|day| day.changes.next), positions })
    }
}

impl fmt::Display for FeedCursors {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(ALL)?;
        self.positions.iter().try_for_each(|(partition, at)| write!(f, ",{partition}={at}"))?;
        self.day.iter().try_for_each(|day| write!(f, ",{DAY_ID}={day}"))
    }
}

fn not_a_cursor() -> OpError {
    OpError::invalid("cursor", "must be `now` or an earlier page's `next`")
}

impl FromStr for FeedCursor {
    type Err = OpError;

    fn from_str(text: &str) -> Result<FeedCursor, OpError> {
        let mut numbers = [0; FeedCursor::NUMBERS];
        for (at, part) in text.split(['.']).enumerate() {
            *numbers.get_mut(at).ok_or_else(not_a_cursor)? = part.parse().map_err(|_| not_a_cursor())?;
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
        // A cursor has thousands of these, and most are 0.
        rest[..shown]
            .iter()
            .try_for_each(|&number| if number == 0 { f.write_str(".0") } else { write!(f, ".{number}") })
    }
}

impl Search {
    /// A search in order of name has none.
    pub fn scope(&self, network: &Network, partition: PartitionId) -> Option<CursorScope> {
        let text = self.containing.as_ref()?;
        Some(CursorScope::new(SEARCH, network, (partition, &self.ledger, self.beginning(), text)))
    }
}

/// A partition, a position in its records, and a [count](ListBookings::partition_count), which 0.4.0 left out.
fn list_position(text: &str) -> Option<(PartitionId, u64, usize)> {
    let mut parts = text.splitn(3, '.');
    Some((parts.next()?.parse().ok()?, parts.next()?.parse().ok()?, parts.next().unwrap_or("0").parse().ok()?))
}

impl ListBookings {
    /// A position names its partition itself.
    fn scope(&self, network: &Network) -> CursorScope {
        let pools = BTreeSet::from_iter(self.pools.iter().map(|pool| nfc(pool)));
        let units = self.units.as_ref().and_then(|units| units.parse().ok());
        CursorScope::new(LIST, network, (&self.ledger, pools, units))
    }

    /// The listed partitions that it goes through, in order, or the one that it names.
    fn partitions(&self, network: &Network) -> Result<Vec<PartitionId>, OpError> {
        let ledger = crate::ledger_named(network, "ledger", &self.ledger)?;
        match &self.partition {
            Some(name) => Ok(vec![crate::compile::partition_named(network, "partition", name, Some(&self.ledger))?]),
            None => Ok(network.partitions_of(ledger).collect()),
        }
    }

    /// The partition of this page, and the position in its records.
    pub fn start(&self, network: &Network) -> Result<(PartitionId, u64), OpError> {
        let (partitions, ledger) = (self.partitions(network)?, crate::ledger_named(network, "ledger", &self.ledger)?);
        let Some(cursor) = self.scope(network).position(self.cursor.as_deref())? else { return Ok((partitions[0], 0)) };
        let parsed = list_position(cursor).map(|(partition, at, _)| (partition, at));
        let is_opened = |id: PartitionId| id.is_opened() && network.knows(id) && network.may_have(id, ledger);
        let known = parsed.filter(|&(id, _)| partitions.contains(&id) || (self.partition.is_none() && is_opened(id)));
        known.ok_or_else(|| OpError::invalid("cursor", "must be an earlier page's `next`"))
    }

    /// How many of the ledger's partitions the nodes that gave the earlier pages knew of.
    pub fn partition_count(&self) -> usize {
        self.cursor.as_deref().map(position).and_then(list_position).map_or(0, |(.., count)| count)
    }

    /// The cursor that goes on at this position of the partition, or with none, in the next partition. `opened` is the
    /// ledger's next opened one, and those come after the listed ones. This node knows of `count` in all.
    pub fn cursor_after(
        &self,
        network: &Network,
        partition: PartitionId,
        next: Option<u64>,
        (opened, count): (Option<PartitionId>, usize),
    ) -> Option<String> {
        let opened = opened.filter(|_| self.partition.is_none());
        let following = || self.partitions(network).ok()?.into_iter().chain(opened).find(|&id| id > partition);
        let (partition, at) = next.map(|next| (partition, next)).or_else(|| Some((following()?, 0)))?;
        Some(self.scope(network).cursor(format_args!("{partition}.{at}.{count}")))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_pruning_of_changes_since_a_cursor_was_complete_overtakes_it_in_a_new_partition() {
        let mut cursors: FeedCursors = "all,0=5".parse().unwrap();
        cursors.date(100 * DAY_MS + 7, true);
        cursors.date(120 * DAY_MS, false);
        let cursors: FeedCursors = cursors.to_string().parse().unwrap();
        let overtakes = |(partition, day)| cursors.is_overtaken(PartitionId::listed(partition), day * DAY_MS);
        assert_eq!([(1, 99), (1, 100), (0, 100u64)].map(overtakes), [false, true, false]);
    }
}
