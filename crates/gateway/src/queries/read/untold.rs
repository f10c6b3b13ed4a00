//! A shared partition lacks the shared pools that no booking has needed there. A read takes those from the base chain, whose
//! state must then be as fresh as its own partition's.

use chimera_ops::wire::PoolDigest;
use chimera_ops::{After, Consistency, Place};
use chimera_types::{LedgerId, Network};

use super::{Read, Subject};
use crate::view::ReadView;

/// A read that only waits.
pub(super) fn of_base_chain(network: &Network, ledger: LedgerId, after: (&[After], &[Place])) -> Read {
    let subject = Subject::Pool { digest: PoolDigest::of(""), counts: true };
    Read::of(subject, network, (network.base_chain(ledger), Some(ledger)), after)
}

impl Read {
    /// The read that the base chain must have answered before this one takes pools from it, unless any state will do.
    pub fn take_base_read(&mut self, ledger: LedgerId, view: ReadView) -> Option<Read> {
        // One whose partition hasn't opened has passed its barrier on the base chain.
        let needs_barrier = self.consistency == Consistency::Latest && view.partition == self.home;
        let uncited = || needs_barrier.then(|| of_base_chain(view.network, ledger, (&[], &[])));
        let read = self.on_base_chain.take().map(|read| *read).or_else(uncited)?;
        Some(Read { consistency: self.consistency, is_fresh: !needs_barrier, ..read })
    }
}
