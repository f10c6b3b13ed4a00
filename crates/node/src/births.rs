//! What it means that a validator has no votes for a side of an opened partition.
//!
//! The key may have cast some on an earlier disk, or in a folder that has been removed. It can't have if it had caught up
//! with the base chain before that opened the side. So the disk records which sides were open when it first caught up, and
//! in which partitions it has logged a vote since. That record follows the votes lazily: if it lags, the disk only looks
//! like an old copy of itself, and those never vote at once. See journal/beginning-a-side.md.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_consensus::Standing;
use chimera_types::{Application, Hash, LedgerId, PartitionId, encode};

use crate::Replica;

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Record {
    /// For each base chain that the disk has caught up with, the sides that were open by then.
    earlier: BTreeMap<LedgerId, BTreeSet<PartitionId>>,
    logged: BTreeSet<PartitionId>,
}

impl Record {
    fn check(&self) -> Hash {
        Hash::of("chimera/4/births", self)
    }
}

#[derive(Default)]
pub struct Births {
    record: Record,
    is_first_disk: bool,
    /// This run of the process has caught up with their base chains.
    current: BTreeSet<LedgerId>,
}

impl Births {
    /// `stored` is the last of [`Births::encode`], if there has been one. If that is damaged, no disk counts as the first.
    pub fn open(stored: Option<&[u8]>, is_first_disk: bool) -> Births {
        let parse =
            |bytes| borsh::from_slice(bytes).ok().filter(|(record, check): &(Record, _)| record.check() == *check);
        let record = stored.map_or(Some(Record::default()), |bytes| parse(bytes).map(|(record, _)| record));
        let is_first_disk = is_first_disk && record.is_some();
        Births { record: record.unwrap_or_default(), is_first_disk, current: BTreeSet::new() }
    }

    pub fn encode(&self) -> Vec<u8> {
        encode(&(&self.record, self.record.check()))
    }

    /// For a side that the base chain has just been seen to list: how a log with no votes for it stands.
    pub fn standing(&self, ledger: LedgerId, side: PartitionId) -> Standing {
        if self.current.contains(&ledger) {
            Standing::Ready
        } else if self.record.earlier.get(&ledger).map_or(self.is_first_disk, |earlier| !earlier.contains(&side)) {
            Standing::Starting
        } else {
            Standing::Lost
        }
    }

    /// If so, an empty folder has lost votes, whatever the standing.
    pub fn has_logged(&self, partition: PartitionId) -> bool {
        self.record.logged.contains(&partition)
    }

    /// The sides to run although `base` may not list them. Nobody mends the base chain of a validator that has left, and a
    /// side that has yet to hand over still needs its votes.
    pub fn left_behind(&self, ledger: LedgerId, base: &Replica) -> Vec<PartitionId> {
        let is_own = |side: &PartitionId| side.members().is_some_and(|members| members.contains(&ledger));
        self.record.logged.iter().copied().take_while(|_| base.has_left()).filter(is_own).collect()
    }

    /// A vote has been synced to the partition's log. Returns whether the record has changed.
    pub fn note_vote(&mut self, partition: PartitionId) -> bool {
        partition.is_opened() && self.record.logged.insert(partition)
    }

    /// Comes after the standings of all the sides that the base chain lists. Returns whether the record has changed.
    pub fn note_base_chain(&mut self, ledger: LedgerId, base: &Replica) -> bool {
        // One that has started over may be behind what this key has seen.
        if !base.has_started(ledger) {
            self.current.remove(&ledger);
            return false;
        }
        let is_news = self.current.insert(ledger) && !self.is_first_disk && !self.record.earlier.contains_key(&ledger);
        if is_news {
            self.record.earlier.insert(ledger, base.app().sides().into_iter().map(|(side, _)| side).collect());
        }
        is_news
    }
}
