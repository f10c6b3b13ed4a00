//! An operator's write is answered once all that it sent has arrived: moved and stocked units can then be sold.
//! A revocation is answered once committed blocks have carried it out.

use chimera_ops::wire::Key;
use chimera_ops::{OpKind, Place, Sent};
use chimera_types::{LedgerId, Network, PartitionId};

use crate::queries::Step;
use crate::reply::{Answer, Certified};
use crate::view::ReadView;

/// A certified write, which visits each of its destinations in turn.
pub struct Arrival {
    source: PartitionId,
    key: Key,
    certified: Certified,
    ledger: LedgerId,
    awaited: Vec<Sent>,
    revokes: bool,
    /// How many orders to revoke the partition in hand had when this one had arrived there.
    orders: Option<u64>,
}

impl Arrival {
    pub(super) fn new(source: PartitionId, ledger: LedgerId, key: Key, certified: Certified) -> Box<Arrival> {
        let receipt = certified.receipts.receipt(certified.entry, certified.command);
        let leaf = receipt.map(|receipt| receipt.leaf).filter(|leaf| leaf.verdict.reason.is_none());
        let revokes = leaf.as_ref().and_then(|leaf| leaf.notes).is_some_and(|notes| notes.op == OpKind::Revoke);
        let sent = leaf.iter().flat_map(|leaf| leaf.verdict.sent()).copied();
        let awaited = sent.chain(revokes.then_some(Sent { to: source, count: 0 })).collect();
        Box::new(Arrival { source, key, certified, ledger, awaited, revokes, orders: None })
    }

    pub(super) fn give_up(&self, network: &Network) -> Answer {
        Answer::pending(network, self.source, &self.key)
    }

    pub(super) fn step(mut self: Box<Self>, view: ReadView) -> Step<Box<Arrival>> {
        let (app, partition, ledger) = (view.replica.app(), view.partition, Some(self.ledger));
        while let Some(&Sent { to, count }) = self.awaited.last() {
            if to != partition {
                return Step::Forward(to, self);
            }
            if app.channel(self.ledger, self.source).received < count {
                return Step::Wait(self);
            }
            let (ordered, done) = app.revocations(self.ledger);
            if self.revokes && done < *self.orders.get_or_insert(ordered) {
                return Step::Wait(self);
            }
            self.orders = None;
            let place = Place { partition, ledger, height: app.height(ledger) };
            self.certified.arrivals.extend((to != self.source).then_some(place));
            self.awaited.pop();
        }
        Step::Answer(Answer::Certified(self.certified))
    }
}
