//! Judges that a block's results don't depend on whether its replica was restored from a snapshot.
//!
//! A run's own restores show that only by luck. Its blocks are so small that their extra work rounds to nothing, and a
//! unit of it hardly ever moves a snapshot. So the decided blocks are executed again, as a chain of their own with tiny
//! budgets, by one inventory that goes through and by one that is restored at random blocks.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use chimera_inventory::{Config, Inventory};
use chimera_types::{Application, Block, Draft, Frozen, Hash, Header, PartitionId};

use crate::dice::Dice;
use crate::world::World;
use crate::{Path, Verdict, ensure};

/// The share of the snapshots that are compared and restored.
const RESTORED_PERCENT: u64 = 15;

fn pieces(frozen: Box<dyn Frozen>) -> Vec<Bytes> {
    frozen.pieces().filter_map(|piece| piece.bytes).collect()
}

impl World {
    pub fn check_restores(&mut self) -> Verdict {
        let mut dice = Dice::new(self.events);
        self.partitions().try_for_each(|partition| self.check_restores_in(partition, &mut dice))
    }

    fn check_restores_in(&mut self, partition: PartitionId, dice: &mut Dice) -> Verdict {
        let (snapshot_work, budget, settles) = (dice.pick(&[1, 700, 3_000]), dice.within(0..4), dice.percent(30));
        let [mut running, mut restored] = [1, 2].map(|seed| {
            let config = Config { snapshot_work, keep_receipts: false, ..self.inventory_config([seed; 16], None) };
            let mut inventory = Inventory::new(self.network.clone(), partition, config);
            inventory.lower_work_budget(budget);
            inventory
        });
        let blocks = self.chains.blocks.iter().filter(|(_, known)| !known.deciders.is_empty());
        let mut blocks: Vec<_> = blocks.filter(|(_, known)| known.block.header.draft.partition == partition).collect();
        blocks.sort_by_key(|(_, known)| known.block.header.draft.height);
        let origin = self.network.origin(partition);
        // Each block's hash in the new chain, and whether it is a merge. `held` has those of the restored inventory.
        let (mut renamed, mut held) = (BTreeMap::from([(origin, (origin, false))]), BTreeSet::from([origin]));
        for (&hash, known) in blocks {
            let Block { header: Header { draft, .. }, entries } = &*known.block;
            let parents: Option<Vec<(Hash, bool)>> =
                draft.links.iter().map(|link| renamed.get(&link.parent).copied()).collect();
            let Some(parents) = parents else { continue };
            // Without its verdicts, all that a chain has done since its last merge stays unsettled.
            let mut draft = Draft { settled: if settles || parents[0].1 { draft.settled } else { 0 }, ..draft.clone() };
            draft.links.iter_mut().zip(&parents).for_each(|(link, parent)| link.parent = parent.0);
            let execution = running.execute(&draft, entries).map_err(|problem| format!("{hash:?} again: {problem}"))?;
            let header = Header { draft, results: execution.results };
            renamed.insert(hash, (header.hash(), header.draft.is_merge()));
            if !parents.iter().all(|(parent, _)| held.contains(parent)) {
                continue;
            }
            let again = restored.execute(&header.draft, entries)?;
            ensure!(
                again.results == header.results && restored.counted_work() == running.counted_work(),
                "a replica that was restored executes {hash:?} differently"
            );
            held.insert(header.hash());
            let is_committed = known.deciders.len() == self.network.ledgers_of(partition).len();
            if let Some(frozen) = execution.frozen.filter(|_| is_committed && dice.percent(RESTORED_PERCENT)) {
                let snapshot = pieces(frozen);
                ensure!(again.frozen.map(pieces).as_ref() == Some(&snapshot), "its snapshot of {hash:?} differs");
                restored.restore(&header, &mut snapshot.into_iter())?;
                held = BTreeSet::from([header.hash()]);
                self.coverage.reach(Path::RestoredAtRandom);
            }
        }
        Ok(())
    }
}
