//! An operator's write is answered once all that it sent has arrived: moved and stocked units can then be sold.

use chimera_ops::wire::Key;
use chimera_ops::{Place, Sent};
use chimera_types::{LedgerId, PartitionId};

use super::{Step, Vantage};
use crate::job::Task;
use crate::reply::{Answer, Certified};

/// A certified write, which visits each of its destinations' desks in turn.
pub struct Arrival {
    pub source: PartitionId,
    pub key: Key,
    certified: Certified,
    ledger: LedgerId,
    awaited: Vec<Sent>,
}

impl Arrival {
    pub fn new(source: PartitionId, ledger: LedgerId, key: Key, certified: Certified) -> Box<Arrival> {
        let receipt = certified.receipts.receipt(certified.entry, certified.command);
        let awaited = receipt.map(|receipt| receipt.leaf.verdict.sent().to_vec()).unwrap_or_default();
        Box::new(Arrival { source, key, certified, ledger, awaited })
    }

    pub(super) fn step(mut self: Box<Self>, vantage: Vantage) -> Step {
        let (app, partition, ledger) = (vantage.replica.app(), vantage.partition, Some(self.ledger));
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
