//! What it means that a validator has no votes for a side of an opened partition.
//!
//! The key may have cast some on an earlier disk, or in a folder that has been removed. It can't have if it had caught up
//! with the base chain before that opened the side. So the disk records which sides were open when it first caught up, and
//! in which partitions it has logged a vote or a decided block since. That record follows the votes lazily: if it lags, the disk only looks
//! like an old copy of itself, and those never vote at once. See journal/beginning-a-side.md.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use chimera_consensus::{Now, Standing};
use chimera_ops::limits::SIDES_MAX;
use chimera_types::{Application, Hash, Identity, LedgerId, PartitionId, SetId, Sets, ValidatorSet, encode};

use crate::Replica;

/// How far back a validator that has left looks for the sets that it was in.
const FORMER_SETS_MAX: usize = 16;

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
    pub is_damaged: bool,
    /// This run of the process has caught up with their base chains.
    current: BTreeSet<LedgerId>,
    /// Each ledger's latest set, and if that lacks the key, the recent ones that had it.
    former: BTreeMap<LedgerId, (SetId, Vec<Arc<ValidatorSet>>)>,
    knocks: BTreeMap<Identity, BTreeSet<PartitionId>>,
}

impl Births {
    /// `stored` is the last of [`Births::encode`], if there has been one. If that is damaged, no disk counts as the first.
    pub fn open(stored: Option<&[u8]>, is_first_disk: bool) -> Births {
        let parse =
            |bytes| borsh::from_slice(bytes).ok().filter(|(record, check): &(Record, _)| record.check() == *check);
        let record = stored.map_or(Some(Record::default()), |bytes| parse(bytes).map(|(record, _)| record));
        let is_first_disk = is_first_disk && record.is_some();
        Births { is_damaged: record.is_none(), record: record.unwrap_or_default(), is_first_disk, ..Births::default() }
    }

    pub fn encode(&self) -> Vec<u8> {
        encode(&(&self.record, self.record.check()))
    }

    /// For a side that the base chain has just been seen to list: how a log with no votes for it stands.
    pub fn standing(&self, ledger: LedgerId, side: PartitionId) -> Standing {
        if self.current.contains(&ledger) { Standing::Ready } else { self.standing_of_disk(ledger, side) }
    }

    fn standing_of_disk(&self, ledger: LedgerId, side: PartitionId) -> Standing {
        if self.record.earlier.get(&ledger).map_or(self.is_first_disk, |earlier| !earlier.contains(&side)) {
            Standing::Starting
        } else {
            Standing::Lost
        }
    }

    /// If so, an empty folder has lost votes, whatever the standing.
    pub fn has_logged(&self, partition: PartitionId) -> bool {
        self.record.logged.contains(&partition)
    }

    pub fn logged(&self) -> impl Iterator<Item = PartitionId> {
        self.record.logged.iter().copied()
    }

    /// Returns whether it is news that the key has left the ledger.
    ///
    /// Nobody brings such a validator's base chain up to date, or mends it. So that may not list a side which has yet to hand
    /// over, and still needs its votes.
    pub fn note_sets(&mut self, me: &Identity, ledger: LedgerId, sets: &Sets) -> bool {
        let latest = sets.latest(ledger);
        if self.former.get(&ledger).is_some_and(|(id, _)| *id == latest.id) {
            return false;
        }
        let epochs = (0..latest.id.epoch).rev().take(if latest.weight_of(me) > 0 { 0 } else { FORMER_SETS_MAX });
        let served = epochs.filter_map(|epoch| sets.get(SetId { ledger, epoch })).filter(|set| set.weight_of(me) > 0);
        self.former.insert(ledger, (latest.id, served.collect()));
        !self.former[&ledger].1.is_empty()
    }

    fn former_sets(&self, side: PartitionId) -> impl Iterator<Item = &Arc<ValidatorSet>> {
        let sets = self.former.values().flat_map(|(_, sets)| sets);
        sets.filter(move |set| side.members().is_some_and(|members| members.contains(&set.id.ledger)))
    }

    /// The sides of ledgers that the key has left, in which it has voted.
    pub fn left_behind(&self) -> Vec<PartitionId> {
        self.record.logged.iter().copied().filter(|&side| self.former_sets(side).next().is_some()).collect()
    }

    /// A peer has sent a frame for a partition that isn't running. Returns whether a correct fellow from a ledger that the
    /// key has left is now among those who have.
    pub fn on_knock(&mut self, peer: Identity, side: PartitionId) -> bool {
        if self.former_sets(side).any(|set| set.weight_of(&peer) > 0) {
            let knocks = self.knocks.entry(peer).or_default();
            knocks.extend((knocks.len() < SIDES_MAX).then_some(side));
        }
        let peers = || self.knocks.iter().filter(|(_, sides)| sides.contains(&side)).map(|(peer, _)| *peer);
        self.former_sets(side).any(|set| set.has_correct_among(peers()))
    }

    /// Begins the sides of those ledgers on the openings that the replica has verified. Returns whether it has them all.
    pub fn begin_left_sides(&self, replica: &mut Replica, now: Now) -> bool {
        let side = replica.sets().partition();
        let is_unknown = |ledger: &LedgerId| {
            let opening = replica.sets().opening(*ledger).map(|opening| opening.set.id);
            !opening.is_some_and(|set| replica.begin_side(set, self.standing_of_disk(*ledger, side), now))
        };
        self.former_sets(side).map(|set| set.id.ledger).filter(is_unknown).count() == 0
    }

    /// A vote or a decided block has been synced to the partition's log, which backups must then have. Returns whether the record has changed.
    pub fn note_log(&mut self, partition: PartitionId) -> bool {
        self.record.logged.insert(partition)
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
