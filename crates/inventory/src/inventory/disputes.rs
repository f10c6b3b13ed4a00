//! Keeps made-up validator sets from costing pairings.
//!
//! A proof may enclose a partner's set that the destination doesn't have, if that partner has signed two under one
//! number. Each card of it then takes a pairing, and anybody can make up a thousand. So a replica takes such an entry from
//! a peer only when it has its own reason to believe in the dispute: it has carried one itself, or a quorum has ordered
//! one. This only withholds admission and votes, so replicas needn't agree on it.

use std::collections::BTreeSet;
use std::sync::{Mutex, MutexGuard, PoisonError};

use chimera_types::{LedgerId, Quorum};

use crate::local::opened::Opened;

/// The ledgers that are known to have signed rival sets. Relayers add to it while they only read the state.
#[derive(Default)]
pub struct Disputes(Mutex<BTreeSet<LedgerId>>);

fn enclosed<'a>(entry: &'a Opened) -> impl Iterator<Item = LedgerId> + 'a {
    let quorums: &[Quorum] = match entry {
        Opened::Import(import) => import.quorums(),
        Opened::PeerHandover(carried) => std::slice::from_ref(&carried.handover.decision),
        Opened::Handover(handover) => std::slice::from_ref(&handover.decision),
        _ => &[],
    };
    quorums.iter().flat_map(|quorum| &quorum.enclosed).map(|set| set.id.ledger)
}

impl Disputes {
    fn ledgers(&self) -> MutexGuard<'_, BTreeSet<LedgerId>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn believe(&self, entry: &Opened) {
        enclosed(entry).for_each(|ledger| _ = self.ledgers().insert(ledger));
    }

    /// Whether every set that the entry encloses is of a disputed ledger.
    pub fn explain(&self, entry: &Opened) -> bool {
        enclosed(entry).all(|ledger| self.ledgers().contains(&ledger))
    }
}
