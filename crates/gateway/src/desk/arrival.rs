//! An operator's write is answered once all that it sent has arrived: moved and stocked units can then be sold.

use chimera_ops::{Place, Sent};
use chimera_types::{LedgerId, PartitionId};

use super::Context;
use super::queries::Step;
use crate::job::Task;
use crate::reply::{Answer, Certified};

/// A certified write, which visits each of its destinations' desks in turn.
pub struct Arrival {
    pub source: PartitionId,
    pub certified: Box<Certified>,
    ledger: LedgerId,
    awaited: Vec<Sent>,
}

impl Arrival {
    pub fn new(source: PartitionId, ledger: LedgerId, certified: Box<Certified>) -> Arrival {
        let receipt = certified.receipts.receipt(certified.entry, certified.command);
        let awaited = receipt.map(|receipt| receipt.leaf.verdict.sent().to_vec()).unwrap_or_default();
        Arrival { source, certified, ledger, awaited }
    }

    pub(super) fn step(mut self, context: &Context) -> Step {
        let (app, partition, ledger) = (context.replica.app(), context.partition, Some(self.ledger));
        while let Some(&Sent { to, count }) = self.awaited.last() {
            if to != partition {
                return Step::Forward(to, Task::Arrival(self));
            }
            if app.channel(self.ledger, self.source).received < count {
                return Step::Wait(Task::Arrival(self));
            }
            self.certified.arrivals.push(Place { partition, ledger, height: app.height(ledger) });
            self.awaited.pop();
        }
        Step::Answer(Answer::Certified(self.certified))
    }
}
