//! An operator's write is answered once all that it sent has arrived: moved and stocked units can then be sold.
//! A revocation is answered once committed blocks have carried it out.

use chimera_ops::wire::Key;
use chimera_ops::{OpKind, Place, Sent};
use chimera_types::{Height, LedgerId, Network, PartitionId};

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
    /// For a revocation, the height at which its key was first ordered.
    ordered_at: Option<Height>,
    /// The certificate allows the token a second place in `source`.
    arrives_at_source: bool,
    /// How many orders to revoke the partition in hand had when this one had arrived there.
    orders: Option<u64>,
}

impl Arrival {
    pub(super) fn new(source: PartitionId, ledger: LedgerId, key: Key, certified: Certified) -> Box<Arrival> {
        let receipt = certified.receipts.receipt(certified.entry, certified.command);
        let leaf = receipt.map(|receipt| receipt.leaf).filter(|leaf| leaf.verdict.reason.is_none());
        let revokes = leaf.as_ref().and_then(|leaf| leaf.notes).is_some_and(|notes| notes.op == OpKind::Revoke);
        let ordered_at = leaf.as_ref().filter(|_| revokes).map(|leaf| leaf.height.0);
        let mut awaited = Vec::from_iter(leaf.iter().flat_map(|leaf| leaf.verdict.sent()).copied());
        let arrives_at_source = awaited.iter().any(|sent| sent.to == source);
        awaited.extend((revokes && !arrives_at_source).then_some(Sent { to: source, count: 0 }));
        Box::new(Arrival { source, key, certified, ledger, awaited, ordered_at, arrives_at_source, orders: None })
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
            if let Some(ordered_at) = self.ordered_at {
                // A repeat must not wait for the orders that have come since.
                let (ledger, source, (ordered, done)) = (self.ledger, self.source, app.revocations(self.ledger));
                let height = if to == source { ordered_at } else { 0 };
                let awaited = || app.orders_by(ledger, height, (source, count)).unwrap_or(ordered);
                if done < *self.orders.get_or_insert_with(awaited) {
                    return Step::Wait(self);
                }
            }
            self.orders = None;
            let place = Place { partition, ledger, height: app.height(ledger) };
            self.certified.arrivals.extend((to != self.source || self.arrives_at_source).then_some(place));
            self.awaited.pop();
        }
        Step::Answer(Answer::Certified(self.certified))
    }
}
