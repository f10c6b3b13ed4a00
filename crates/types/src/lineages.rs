//! Each ledger's validator sets as its base chain decided them, held once for a whole process.
//!
//! An epoch has the same set in every partition. So a side that opens in some epoch needs no history of its own: whoever
//! has followed the ledger's base chain that far knows who must sign its opening.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use crate::{Handover, LedgerId, Network, ProofError, SetId, Sets, ValidatorSet};

/// Clones share what they learn.
#[derive(Debug, Clone, Default)]
pub struct Lineages(Arc<Mutex<BTreeMap<LedgerId, Arc<Sets>>>>);

impl Lineages {
    fn lock(&self) -> MutexGuard<'_, BTreeMap<LedgerId, Arc<Sets>>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// The sets of a ledger's base chain, as far as they are known.
    pub fn of(&self, network: &Arc<Network>, ledger: LedgerId) -> Arc<Sets> {
        let first = || Arc::new(Sets::new(network.clone(), network.base_chain(ledger)));
        self.lock().entry(ledger).or_insert_with(first).clone()
    }

    pub fn latest(&self, network: &Arc<Network>, ledger: LedgerId) -> Arc<ValidatorSet> {
        self.of(network, ledger).latest(ledger).clone()
    }

    pub fn get(&self, network: &Arc<Network>, id: SetId) -> Option<Arc<ValidatorSet>> {
        self.of(network, id.ledger).get(id)
    }

    /// Takes the sets of a base chain, unless later ones are known. Those of any other partition are ignored.
    pub fn note(&self, sets: &Sets) {
        let &[ledger] = sets.ledgers() else { return };
        let mut all = self.lock();
        if all.get(&ledger).is_none_or(|known| known.latest(ledger).id <= sets.latest(ledger).id) {
            all.insert(ledger, Arc::new(sets.clone()));
        }
    }

    /// Verifies a handover of a base chain, and adds it. Returns whether it was new.
    pub fn adopt(&self, network: &Arc<Network>, handover: &Arc<Handover>) -> Result<bool, ProofError> {
        let mut sets = Sets::clone(&self.of(network, handover.set.id.ledger));
        sets.adopt(handover).inspect(|_| self.note(&sets))
    }
}
