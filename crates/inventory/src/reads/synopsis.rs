//! What a gateway keeps of each partition, so that a read of all of them need visit few.

use chimera_ops::wire::Key;
use chimera_types::{LedgerId, PartitionId};

use crate::inventory::Inventory;
use crate::reads::View;
use crate::records::format::head_of;

impl Inventory {
    /// Shows `visit` the ordinal and key of each record in this range that a mirror has, of whichever party.
    pub fn visit_keys(&self, ordinals: std::ops::Range<u64>, mut visit: impl FnMut(u64, &Key)) {
        let (committed, records) = (self.last_standing(View::Committed).0, &self.book.state.records);
        let mut visit =
            |ordinal, record: &[u8]| head_of(record).into_iter().for_each(|head| visit(ordinal, &head.name.key));
        // The records lack what a block has pruned as soon as that is executed, and it may never be committed.
        let lost = records.lost_since(committed.records).filter(|(ordinal, _)| ordinals.contains(ordinal));
        lost.for_each(|(ordinal, record)| visit(ordinal, record));
        records.for_each_raw(ordinals.start..ordinals.end.min(committed.records.end), visit);
    }

    /// Those of a side's [peers](Inventory::peers) that are listed. A base chain may have thousands of others.
    pub fn listed_peers(&self, ledger: LedgerId) -> impl Iterator<Item = PartitionId> {
        let all = self.side(ledger).into_iter().flat_map(|side| side.decided().summary.peers());
        all.take_while(|peer| !peer.is_opened())
    }

    /// The records before this one may have been pruned.
    pub fn pruned_records(&self) -> u64 {
        self.book.state.summary.v2.pruned.end
    }
}
