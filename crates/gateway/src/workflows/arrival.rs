//! An operator's write is answered once all that it sent has arrived: moved and stocked units can then be sold.
//! A revocation is answered once committed blocks have carried it out.

use chimera_ops::OpKind;
use chimera_ops::wire::Key;
use chimera_types::{LedgerId, Network, PartitionId};

use crate::queries::{Delivery, Step};
use crate::reply::{Answer, Certified};
use crate::view::ReadView;

/// A certified write, which visits each of its destinations in turn.
pub struct Arrival {
    source: PartitionId,
    key: Key,
    certified: Certified,
    awaited: Vec<Delivery>,
    /// The certificate allows the token a second place in `source`.
    arrives_at_source: bool,
}

impl Arrival {
    pub(super) fn new(source: PartitionId, ledger: LedgerId, key: Key, certified: Certified) -> Box<Arrival> {
        let receipt = certified.receipts.receipt(certified.entry, certified.command);
        let leaf = receipt.map(|receipt| receipt.leaf).filter(|leaf| leaf.verdict.reason.is_none());
        let revokes = leaf.as_ref().and_then(|leaf| leaf.notes).is_some_and(|notes| notes.op == OpKind::Revoke);
        let ordered_at = leaf.as_ref().filter(|_| revokes).map(|leaf| leaf.height.0);
        let sent = leaf.as_ref().map_or(&[][..], |leaf| leaf.verdict.sent());
        let arrives_at_source = sent.iter().any(|sent| sent.to == source);
        let awaited = Delivery::all(ledger, source, sent, ordered_at);
        Box::new(Arrival { source, key, certified, awaited, arrives_at_source })
    }

    pub(super) fn give_up(&self, network: &Network) -> Answer {
        Answer::pending(network, self.source, &self.key)
    }

    pub(super) fn step(mut self: Box<Self>, view: ReadView) -> Step<Box<Arrival>> {
        while let Some(delivery) = self.awaited.last_mut() {
            let to = delivery.sent.to;
            if to != view.partition {
                return Step::Forward(to, self);
            }
            let Some(place) = delivery.place(view) else { return Step::Wait(self) };
            self.certified.arrivals.extend((to != self.source || self.arrives_at_source).then_some(place));
            self.awaited.pop();
        }
        Step::Answer(Answer::Certified(self.certified))
    }
}
