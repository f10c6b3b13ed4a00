//! When an operator's write is in force in one partition. Its answer waits for that, and so does a read with its certificate.

use chimera_ops::{Certificate, OpKind, Place, Sent};
use chimera_types::{Height, LedgerId, PartitionId};

use crate::view::ReadView;

pub struct Delivery {
    pub sent: Sent,
    ledger: LedgerId,
    source: PartitionId,
    /// For a revocation, a height of `source` by which it was ordered.
    ordered_at: Option<Height>,
    /// How many orders to revoke the destination had when this one had arrived there.
    orders: Option<u64>,
}

impl Delivery {
    /// All that a write in `source` has caused. Later blocks carry a revocation out, so that has one in `source` too.
    pub fn all(ledger: LedgerId, source: PartitionId, sent: &[Sent], ordered_at: Option<Height>) -> Vec<Delivery> {
        let is_unlisted = ordered_at.is_some() && sent.iter().all(|sent| sent.to != source);
        let all = sent.iter().copied().chain(is_unlisted.then_some(Sent { to: source, count: 0 }));
        all.map(|sent| Delivery { sent, ledger, source, ordered_at, orders: None }).collect()
    }

    /// The one that a certificate claims for a partition. A false claim only holds up its own read.
    pub fn claimed(certificate: &Certificate, to: PartitionId) -> Option<Delivery> {
        let (ledger, draft) = (certificate.author.operator()?, &certificate.proof.as_ref()?.header.draft);
        let ordered_at = (certificate.op == Some(OpKind::Revoke)).then_some(draft.height);
        Delivery::all(ledger, draft.partition, &certificate.sent, ordered_at).into_iter().find(|one| one.sent.to == to)
    }

    /// A place of the destination that has it, once there is one.
    pub fn place(&mut self, view: ReadView) -> Option<Place> {
        let (app, &mut Delivery { sent: Sent { to, count }, ledger, source, .. }) = (view.replica.app(), &mut *self);
        if !app.has_received(ledger, source, count) {
            return None;
        }
        if let Some(ordered_at) = self.ordered_at {
            // It must not wait for the orders that have come since.
            let (height, (ordered, done)) = (if to == source { ordered_at } else { 0 }, app.revocations(ledger));
            let awaited = || app.orders_by(ledger, height, (source, count)).unwrap_or(ordered);
            if app.height(Some(ledger)) < height || done < *self.orders.get_or_insert_with(awaited) {
                return None;
            }
        }
        Some(app.place_at(Some(ledger), app.height(Some(ledger))))
    }
}
