//! Which partition a read goes to first, and whether that takes it now.

use std::sync::atomic::Ordering::Relaxed;

use chimera_admission::{Client, Permit};
use chimera_ops::OpError;
use chimera_types::{Network, PartitionId};

use super::Router;
use crate::errors;
use crate::queries::{READ_WORK, Read};

impl Router {
    /// The read has an answer of up to so many `items`, and its request had so many `bytes`.
    pub fn admit_read(
        &self,
        read: &mut Read,
        network: &Network,
        client: Client,
        (items, bytes): (u32, u64),
    ) -> Result<(PartitionId, Permit), OpError> {
        let partition = read.next_stop(self.shared(), network);
        if partition.is_opened() && !self.shared().runs(partition) {
            return Err(self.not_ready(partition));
        }
        let (route, side) = (self.route(partition), read.side);
        let reader = read.op().and_then(|op| network.ledger_named(op.operator_role()?));
        read.lister = reader.filter(|_| route.solo.load(Relaxed) && !read.takes_any_ledger());
        read.takes_any_copy = read.seeks_last_known_end() && self.is_held_up_in(network, partition);
        let gates = self.gates(partition, read.ledger()).or_else(|error| {
            if read.takes_any_copy && !route.hangs.load(Relaxed) {
                return Ok(&route.parties[&None].gates);
            }
            let mut ledgers = network.ledgers_of(partition).iter().filter(|_| read.takes_any_ledger());
            let to_appeal =
                route.gates_to_appeal().filter(|_| side.or(reader).is_none() || (read.is_part && reader.is_none()));
            ledgers.find_map(|&ledger| self.gates(partition, Some(ledger)).ok()).or(to_appeal).ok_or(error)
        })?;
        let gate = match route.parties.get(&reader) {
            Some(party) if side.is_none() => &party.gates.own_reads,
            _ => &gates.reads,
        };
        Ok((partition, gate.admit(client, READ_WORK * u64::from(items), bytes).ok_or_else(errors::overloaded)?))
    }
}
