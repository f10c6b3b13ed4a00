//! A shared partition lacks the shared pools that no booking has needed there. A read takes those from the base chain, whose
//! state must then be as fresh as its own partition's. So it does with the closures and rules of a side that has long been solo.

use chimera_inventory::{PoolView, View};
use chimera_ops::wire::PoolDigest;
use chimera_ops::{After, Consistency, Outcome, Place};
use chimera_types::{LedgerId, Network};

use super::{Read, Subject};
use crate::view::ReadView;

/// The answer to a read of a pool, but for what only the base chain knows.
pub struct Untold {
    pub ledger: LedgerId,
    pub pool: PoolDigest,
    /// What the partition has shown, if it has the pool.
    pub stale: Option<PoolView>,
    pub answer: Outcome,
}

/// A read that only waits.
pub(super) fn of_base_chain(network: &Network, ledger: LedgerId, after: (&[After], &[Place])) -> Read {
    let subject = Subject::Pool { digest: PoolDigest::of(""), counts: true };
    Read::of(subject, network, (network.base_chain(ledger), Some(ledger)), after)
}

impl Read {
    /// The pool that it reads, if the side's view of that is stale.
    pub(super) fn stale_pool(&self, state: View, view: ReadView) -> Option<(PoolDigest, PoolView)> {
        let (app, Subject::Pool { digest, .. }) = (view.replica.app(), &self.subject) else { return None };
        let ledger = self.side.filter(|&ledger| app.is_stale(state, ledger))?;
        Some((*digest, app.read_pool_by_digest(state.at(self.begun_ms), ledger, digest)))
            .filter(|(_, own)| own.is_stale)
    }

    /// The read that the base chain must have answered before this one takes pools from it, unless any state will do.
    pub fn take_base_read(&mut self, ledger: LedgerId, view: ReadView) -> Option<Read> {
        // One whose partition hasn't opened has passed its barrier on the base chain.
        let needs_barrier = self.consistency == Consistency::Latest && view.partition == self.home;
        let uncited = || needs_barrier.then(|| of_base_chain(view.network, ledger, (&[], &[])));
        let read = self.on_base_chain.take().map(|read| *read).or_else(uncited)?;
        Some(Read { consistency: self.consistency, is_fresh: !needs_barrier, ..read })
    }
}
