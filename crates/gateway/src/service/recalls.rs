//! Tells whoever vets a change of validators or partners where the base chain stands, once a quorum has confirmed that.

use chimera_ops::Author;
use chimera_ops::wire::Key;
use chimera_types::LedgerId;
use tokio::sync::oneshot;

use crate::router::Recalled;
use crate::view::Context;

type Asker = oneshot::Sender<Recalled>;

#[derive(Default)]
pub(super) struct Recalls {
    /// Each with its read barrier.
    waiting: Vec<(u64, LedgerId, Key, Asker)>,
}

impl Recalls {
    pub fn enqueue(&mut self, ledger: LedgerId, key: Key, sender: Asker, context: &mut Context) {
        self.waiting.push((context.replica.begin_read(), ledger, key, sender));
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
        if !self.waiting.is_empty() {
            replica.renew_reads();
        }
    }
}
