//! Tells whoever vets an operator's write where a chain stands, once a quorum has confirmed that.

use chimera_inventory::Inventory;
use chimera_ops::Author;
use chimera_ops::wire::Key;
use chimera_types::{LedgerId, PartitionId};
use tokio::sync::oneshot;

use crate::router::Recalled;
use crate::view::Context;

type Asker = oneshot::Sender<Recalled>;

#[derive(Default)]
pub(super) struct Recalls {
    /// Each with its read barrier.
    waiting: Vec<(u64, LedgerId, Key, Asker)>,
    consents: Vec<(u64, LedgerId, PartitionId, oneshot::Sender<Option<LedgerId>>)>,
}

/// The ledgers of an addition become partners only once it has started.
fn disallowed(base: &Inventory, ledger: LedgerId, to: PartitionId) -> Option<LedgerId> {
    base.disallowed(to).filter(|_| to.is_opened() || base.peers(ledger).any(|peer| peer == to))
}

impl Recalls {
    pub fn enqueue(&mut self, ledger: LedgerId, key: Key, sender: Asker, context: &mut Context) {
        self.waiting.push((context.replica.begin_read(), ledger, key, sender));
    }

    /// Only a refusal waits for a quorum. A move that overtakes a leaving ends as if it had come first.
    pub fn ask_consent(
        &mut self,
        ledger: LedgerId,
        to: PartitionId,
        sender: oneshot::Sender<Option<LedgerId>>,
        context: &mut Context,
    ) {
        match context.view().is_ready(Some(ledger)) && disallowed(context.replica.app(), ledger, to).is_none() {
            true => _ = sender.send(None),
            false => self.consents.push((context.replica.begin_read(), ledger, to, sender)),
        }
    }

    pub fn turn(&mut self, context: &mut Context) {
        let replica = &mut *context.replica;
        self.waiting.retain(|(.., sender)| !sender.is_closed());
        let fresh = self.waiting.extract_if(.., |(barrier, ledger, ..)| replica.read_is_fresh(*barrier, *ledger));
        for (_, ledger, key, sender) in fresh {
            let app = replica.app();
            let _ = sender.send(Recalled {
                set: replica.sets().latest(ledger).clone(),
                is_repeat: app.has_operator_key(ledger, key),
                charters: app.charters().map(|charter| (charter.clone(), app.deals_with(charter.number()))).collect(),
                sides: app.known_in(&Author::Operator(ledger)),
            });
        }
        self.consents.retain(|(.., sender)| !sender.is_closed());
        let fresh = self.consents.extract_if(.., |(barrier, ledger, ..)| replica.read_is_fresh(*barrier, *ledger));
        fresh.for_each(|(_, ledger, to, sender)| _ = sender.send(disallowed(replica.app(), ledger, to)));
        if !(self.waiting.is_empty() && self.consents.is_empty()) {
            replica.renew_reads();
        }
    }
}
