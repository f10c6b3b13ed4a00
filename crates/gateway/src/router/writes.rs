//! Whether a partition takes a write now, and through which gate.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use chimera_admission::{BULKY_WORK_MIN, Gate};
use chimera_ops::{OpError, Operation};
use chimera_types::{LedgerId, Network, PartitionId};

use super::Router;
use crate::errors;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum WriteKind {
    Booking,
    BulkyBooking,
    /// Any other that needs every ledger.
    Settlement,
    OwnBusiness,
}

impl WriteKind {
    pub fn of(op: &Operation) -> WriteKind {
        match op {
            Operation::Book(book) if book.work() > BULKY_WORK_MIN => WriteKind::BulkyBooking,
            Operation::Book(book) if !book.give_up => WriteKind::Booking,
            _ if op.is_joint() => WriteKind::Settlement,
            _ => WriteKind::OwnBusiness,
        }
    }
}

impl Router {
    /// A bundle with a dark ledger can't commit, and what it pulls or opens would cost its partition a solo round and a merge.
    /// If all of its ledgers seem dark, this gateway may be the one that is cut off.
    pub fn require_members(&self, network: &Network, partition: PartitionId) -> Result<(), OpError> {
        let Some(members) = partition.members() else { return Ok(()) };
        let dark = members.iter().filter(|&&ledger| self.route(network.base_chain(ledger)).dark.load(Relaxed));
        if (1..members.len()).contains(&dark.count()) { Err(errors::dark_member()) } else { Ok(()) }
    }

    /// The gate that a write must pass, if the partition takes such writes now.
    pub fn write_gate(
        &self,
        (network, partition): (&Network, PartitionId),
        operator: Option<LedgerId>,
        kind: WriteKind,
    ) -> Result<&Arc<Gate>, OpError> {
        let route = self.route(partition);
        if !route.is_ready(None)
            && let Some(pair) = self.shared.charters.mismatch(&network.ledgers_of(partition))
        {
            return Err(errors::rival_charter(pair.map(|ledger| &*network.ledger(ledger).name)));
        }
        if let Some(gates) = route.gates_to_appeal().filter(|_| operator.is_none()) {
            return Ok(&gates.writes);
        }
        // A side that has opened alone works apart until a bundle has opened the others.
        if kind != WriteKind::OwnBusiness
            && route.solo.load(Relaxed)
            && !(operator.is_none() && self.shared.sides.is_beginning(partition, None))
        {
            self.hasten(partition);
            return Err(errors::solo());
        }
        let gates = self.gates(partition, operator)?;
        Ok(match kind {
            WriteKind::BulkyBooking => &gates.bulky_writes,
            WriteKind::Booking | WriteKind::OwnBusiness => &gates.writes,
            WriteKind::Settlement => &gates.settlements,
        })
    }
}
