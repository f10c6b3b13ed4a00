//! A list of bookings goes through all of a ledger's partitions, and each page may come from another node. None may say which
//! partition is next while it knows of fewer than the request does, by its cursor or by what it cites.

use chimera_ops::{ListBookings, Operation, Place};
use chimera_types::{LedgerId, Network, PartitionId};

use super::Read;
use crate::shared::Known;
use crate::view::ReadView;

/// Whether the ledger is a member of the partition, as far as this network can tell.
pub fn may_be_of(ledger: LedgerId, partition: PartitionId, network: &Network) -> bool {
    match network.knows(partition) {
        true => network.ledgers_of(partition).contains(&ledger),
        false => network.may_have(partition, ledger),
    }
}

/// The list and its ledger, if it names no partition.
pub(super) fn of_all<'a>(op: &'a Operation, network: &Network) -> Option<(&'a ListBookings, LedgerId)> {
    let Operation::ListBookings(list @ ListBookings { partition: None, .. }) = op else { return None };
    Some((list, network.ledger_named(&list.ledger)?))
}

/// The partitions that such a list must go through, since it cites them.
pub(super) fn cited(op: &Operation, network: &Network, places: &[Place]) -> Box<[PartitionId]> {
    let Some((_, ledger)) = of_all(op, network) else { return Box::default() };
    let cited = places.iter().filter(|place| place.height > 0).map(|place| place.partition);
    cited.filter(|&partition| may_be_of(ledger, partition, network)).collect()
}

fn known_count(ledger: LedgerId, view: ReadView) -> usize {
    view.network.partitions_of(ledger).count() + view.shared.sides.count(ledger)
}

impl Read {
    pub(super) fn lists_unheard_of_partition(&self, view: ReadView) -> bool {
        let Some((list, ledger)) = self.op().and_then(|op| of_all(op, view.network)) else { return false };
        let is_known = |&partition: &PartitionId| match partition.is_opened() {
            true => view.shared.sides.has(ledger, Known::Side, partition),
            false => view.network.knows(partition),
        };
        known_count(ledger, view) < list.partition_count() || !self.listed.iter().all(is_known)
    }

    /// The cursor that goes on at this position of its partition, or with none in the next partition.
    pub(super) fn list_cursor(&self, list: &ListBookings, next: Option<u64>, view: ReadView) -> Option<String> {
        let ledger = view.network.ledger_named(&list.ledger)?;
        let known = (view.shared.sides.after(ledger, self.home), known_count(ledger, view));
        list.cursor_after(view.network, self.home, next, known)
    }
}
