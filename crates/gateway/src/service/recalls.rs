//! Tells whoever vets a change of validators where the base chain stands, once a quorum has confirmed that.

use std::sync::Arc;

use chimera_ops::wire::Key;
use chimera_types::{LedgerId, ValidatorSet};
use tokio::sync::oneshot;

use crate::view::Context;

/// Is told the latest set, and whether the key is used.
type Asker = oneshot::Sender<(Arc<ValidatorSet>, bool)>;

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
            let _ = sender.send((replica.sets().latest(ledger).clone(), replica.app().has_operator_key(ledger, key)));
        }
        if !self.waiting.is_empty() {
            replica.renew_reads();
        }
    }
}
