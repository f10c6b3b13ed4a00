//! The opened partitions that a process runs, and what an empty log means in each.
//!
//! A validator or an archive learns them from its own ledgers' base chains, after each start anew, and never from a peer.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::Result;
use chimera_consensus::{Now, Standing};
use chimera_types::{Application, LedgerId, PartitionId, SetId};

use crate::launcher::{Birth, Launcher};
use crate::{Hook, Replica};

#[derive(Default)]
pub(crate) struct Sides {
    /// With the sets under which this process's own ledgers have opened them. A gateway has none of those.
    wanted: BTreeMap<PartitionId, BTreeMap<SetId, Standing>>,
    /// That of each base chain's list when it was last read.
    versions: BTreeMap<LedgerId, u64>,
    /// This run of the process has caught up with their base chains, and has started all that those had opened.
    current: BTreeSet<LedgerId>,
}

impl Sides {
    pub fn wants(&self, partition: PartitionId) -> bool {
        self.wanted.contains_key(&partition)
    }

    /// The replica that has been closed may have voted, so the next one can't vote at once.
    pub fn note_closing(&mut self, partition: PartitionId) {
        let standings = self.wanted.get_mut(&partition).into_iter().flat_map(BTreeMap::values_mut);
        standings.filter(|standing| **standing == Standing::Ready).for_each(|standing| *standing = Standing::Starting);
    }
}

impl<H: Hook> Launcher<H> {
    /// Has a gateway follow a partition, if it follows the base chain of one of its ledgers.
    pub fn follow(self: &Arc<Self>, partition: PartitionId) -> Result<()> {
        if !(self.mirrors() && self.shared.duties().may_open(partition)) {
            return Ok(());
        }
        self.sides.lock().wanted.entry(partition).or_default();
        self.start(partition, Birth::Unknown).map(|()| self.open_door(partition))
    }

    /// Starts the sides that a base chain has opened.
    pub fn start_sides(self: &Arc<Self>, ledger: LedgerId, base: &Replica) -> Result<()> {
        let (version, duties) = (base.app().sides_version(), self.shared.duties());
        if self.sides.lock().versions.insert(ledger, version) != Some(version) {
            for (partition, epoch) in base.app().sides().into_iter().filter(|side| duties.may_open(side.0)) {
                let (mut sides, set) = (self.sides.lock(), SetId { ledger, epoch });
                let (standing, birth) = match self.validates() {
                    true if sides.current.contains(&ledger) => (Standing::Ready, Birth::Unvoted),
                    true if self.additions.is_first_disk() => (Standing::Starting, Birth::Unvoted),
                    _ => (Standing::Lost, Birth::Unknown),
                };
                if let Entry::Vacant(side) = sides.wanted.entry(partition).or_default().entry(set) {
                    side.insert(standing);
                    self.start(partition, birth)?;
                    self.open_door(partition);
                    self.bell(partition).inspect(|bell| bell.ring());
                }
            }
        }
        if base.has_started(ledger) {
            self.sides.lock().current.insert(ledger);
        }
        Ok(())
    }

    /// The network has grown, so a side that was passed over may have become known.
    pub fn review_sides(&self) {
        self.sides.lock().versions.clear();
    }

    /// Begins a replica's own sides. Returns whether all could.
    pub fn begin_sides(&self, replica: &mut Replica, now: Now) -> bool {
        let own = self.sides.lock().wanted.get(&replica.sets().partition()).cloned().unwrap_or_default();
        own.into_iter().filter(|&(set, standing)| !replica.begin_side(set, standing, now)).count() == 0
    }
}
